//! Three replicas and one nullifier.

use crate::search::*;
use crate::world::insert;

/// Two spends of one ticket race through S1 to S4, while replicas hear of a switch one by one.
#[derive(Clone, Copy, Debug)]
pub struct Replicas {
    /// The second spend is a payout. Otherwise both are calls of the new generation.
    pub payout: bool,
    /// The thief can compute the record's key, as he can if generations share a store key.
    pub thief: bool,
    /// The generation and the flag are read from the decided settlement, and not from the record's claim.
    pub byte_in_settlement: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    Settled(u8),
    Refunded(u8),
    /// The thief's: of the old generation, and filed below the ticket's floor.
    Forged,
}

#[derive(Clone, Copy, Hash, Default)]
pub struct Replica {
    pub switched: bool,
    /// The spend whose terms it keeps.
    pub terms: Option<u8>,
    pub pinned: bool,
    pub promised: u8,
    pub accepted: Option<(u8, Value)>,
    pub decided: Option<Value>,
}

#[derive(Clone, Hash, Default)]
pub struct Shard {
    pub replicas: [Replica; 3],
    /// For each spend, the replicas that granted it and those that accepted its settlement.
    pub grants: [u8; 2],
    pub accepts: [u8; 2],
    pub decided: Vec<Value>,
    /// What was signed with the new key, and whether as a payout.
    pub signed: Vec<(Value, bool)>,
    pub ballot: u8,
}

impl Replicas {
    fn decide(&self, shard: &mut Shard, value: Value, terms: Option<u8>) {
        insert(&mut shard.decided, value);
        let spend = match value {
            Value::Settled(spend) | Value::Refunded(spend) if self.byte_in_settlement => {
                Some(spend)
            }
            Value::Forged if self.byte_in_settlement => None,
            _ => terms,
        };
        if let Some(spend) = spend {
            insert(
                &mut shard.signed,
                (value, self.payout && spend == 1 && matches!(value, Value::Settled(_))),
            );
        }
    }
}

impl Model for Replicas {
    type State = Shard;

    fn start(&self) -> Shard {
        Shard { ballot: 1, ..Shard::default() }
    }

    fn moves(&self, shard: &Shard, emit: Emit<Shard>) {
        for (at, replica) in shard.replicas.iter().enumerate() {
            let change = |replica| {
                let mut next = shard.clone();
                next.replicas[at] = replica;
                next
            };
            if !replica.switched {
                emit(
                    format_args!("replica {at} hears of the revocation and the switch"),
                    change(Replica { switched: true, ..*replica }),
                );
                if self.thief {
                    let planted = Replica {
                        pinned: true,
                        promised: 1,
                        accepted: Some((1, Value::Forged)),
                        ..*replica
                    };
                    emit(
                        format_args!("thief has replica {at} accept an old settlement"),
                        change(planted),
                    );
                }
                continue;
            }
            for spend in 0..2 {
                let (own, bit) = (spend as usize, 1 << at);
                let is_free = replica.terms.is_none() && !replica.pinned;
                if is_free && replica.decided.is_none_or(|value| value == Value::Forged) {
                    let mut next =
                        change(Replica { terms: Some(spend), decided: None, ..*replica });
                    next.grants[own] |= bit;
                    emit(format_args!("replica {at} grants spend {spend}"), next);
                }
                let won =
                    shard.grants[own].count_ones() >= 2 && shard.accepts[own].count_ones() < 2;
                if won && replica.promised == 0 && replica.decided.is_none() {
                    let (terms, accepted) =
                        (replica.terms.or(Some(spend)), Some((0, Value::Settled(spend))));
                    let mut next = change(Replica { terms, accepted, pinned: true, ..*replica });
                    next.accepts[own] |= bit;
                    if next.accepts[own].count_ones() == 2 {
                        self.decide(&mut next, Value::Settled(spend), Some(spend));
                    }
                    emit(
                        format_args!("replica {at} accepts the settlement of spend {spend}"),
                        next,
                    );
                }
            }
            let is_open = replica.terms.is_some() || replica.pinned;
            for value in shard.decided.iter().filter(|_| is_open) {
                let marked =
                    Replica { switched: true, decided: Some(*value), ..Replica::default() };
                emit(format_args!("replica {at} gets the mark {value:?}"), change(marked));
            }
            // S4, with both phases on the same two replicas.
            for (other, peer) in shard.replicas.iter().enumerate() {
                if !is_open
                    || other == at
                    || !peer.switched
                    || peer.decided.is_some()
                    || shard.ballot == 3
                {
                    continue;
                }
                let terms = replica.terms.or(peer.terms);
                let accepted = replica.accepted.max(peer.accepted).map(|(_, value)| value);
                let Some(value) = accepted.or(terms.map(Value::Refunded)) else { continue };
                let mut next = Shard { ballot: shard.ballot + 1, ..shard.clone() };
                for each in [at, other] {
                    let (ballot, each) = (next.ballot, &mut next.replicas[each]);
                    let (terms, accepted) = (each.terms.or(terms), Some((ballot, value)));
                    *each = Replica { terms, accepted, pinned: true, promised: ballot, ..*each };
                }
                self.decide(&mut next, value, terms);
                emit(format_args!("replicas {at} and {other} recover, and decide {value:?}"), next);
            }
        }
    }

    fn broken(&self, shard: &Shard) -> Option<String> {
        let served = shard.grants[0].count_ones() >= 2;
        Some(
            match () {
                _ if shard.signed.iter().any(|(value, _)| *value == Value::Forged) => {
                    "(b) the new key signed a forgery"
                }
                _ if served && shard.signed.iter().any(|(_, voucher)| *voucher) => {
                    "(d) a served call was cashed"
                }
                _ if shard.signed.iter().any(|(value, _)| *value != shard.signed[0].0) => {
                    "(b) one ticket has two refunds"
                }
                _ => return None,
            }
            .into(),
        )
    }
}

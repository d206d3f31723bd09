//! Holds what gateways were told against the promises. It knows nothing of how the store works.

use quietmeter_protocol::{Epoch, Money};
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{Key, Kind, Settlement, ShardAudit, Slot, Terms, Tick, Totals};

/// Ticket `n` has bit `n` of its key set and is charged 2^n, so totals show exactly whom they count.
pub const MAX_TICKETS: usize = 54;

/// A set of tickets, a bit each.
pub type Tickets = u64;

pub type Verdict = Result<(), String>;

pub struct Ticket {
    pub slot: Slot,
    pub born: Epoch,
    /// Every proof of it that has been sent.
    pub spends: Vec<Terms>,
    /// The winner on its spread shard.
    pub ran: Option<Terms>,
    /// What else it may be charged, by way of its home.
    pub owed: Vec<(Terms, Money)>,
    /// The first that any gateway or disk has shown.
    pub settlement: Option<Settlement>,
    /// Whether a gateway could have signed it.
    pub signed: bool,
    /// When a gateway first did.
    pub ended: Option<Tick>,
    /// The gateways' processes that have signed it, and the one that won its claim.
    pub signers: Vec<usize>,
    pub winner: Option<usize>,
    pub orphaned: Option<Tick>,
    /// Claims of it that have yet to end, and whether one was lost with its gateway.
    pub claiming: usize,
    pub interrupted: bool,
    /// Its shard was reopened, and is not said to remember it.
    pub is_given_up: bool,
}

#[derive(Default)]
pub struct Checker {
    pub tickets: Vec<Ticket>,
}

pub fn charge(ticket: usize) -> Money {
    Money::from_nanos(1 << ticket).expect("there are fewer tickets than bits of money")
}

/// What the winner of a claim on these terms settles for.
pub fn due(ticket: usize, terms: &Terms) -> Money {
    if terms.kind == Kind::Payout { terms.reserve } else { charge(ticket) }
}

pub fn ensure(holds: bool, otherwise: impl FnOnce() -> String) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise()) }
}

impl Ticket {
    /// Past the credit lifetime a refund need not be found. Until it is known which proof's epoch the
    /// settlement took, any might be it.
    pub fn is_expired(&self, horizon: Epoch) -> bool {
        let earliest = self.spends.iter().map(|terms| terms.epoch).min();
        self.settlement.as_ref().map(|s| s.epoch).or(earliest).is_some_and(|epoch| epoch < horizon)
    }

    /// What a settlement of it takes from its wallet, whether or not the record shows that (S27).
    pub fn cost(&self, settlement: &Settlement) -> Money {
        let is_source = |it: &&Terms| (it.salt, &it.state) == (settlement.salt, &settlement.state);
        let terms = self.spends.iter().find(is_source);
        terms.map_or(settlement.charge, |terms| terms.reserve.saturating_sub(settlement.refund))
    }

    pub fn is_accepted(&self) -> bool {
        self.ran.is_some() || self.signed
    }
}

impl Checker {
    pub fn issue(&mut self, shard: ShardId, born: Epoch, noise: u64) -> usize {
        let number = self.tickets.len();
        let key = u128::from(noise >> 8) << 56 | 1 << number;
        let bytes: [u8; Key::BYTES] = *key.to_be_bytes().last_chunk().expect("keys are shorter");
        self.tickets.push(Ticket {
            slot: Slot { shard, key: bytes.into() },
            born,
            spends: Vec::new(),
            ran: None,
            owed: Vec::new(),
            settlement: None,
            signed: false,
            ended: None,
            signers: Vec::new(),
            winner: None,
            orphaned: None,
            claiming: 0,
            interrupted: false,
            is_given_up: false,
        });
        number
    }

    pub fn number(slot: Slot) -> usize {
        slot.key.number().trailing_zeros() as usize
    }

    pub fn select(&self, wanted: impl Fn(&Ticket) -> bool) -> Tickets {
        self.tickets.iter().enumerate().filter(|(_, t)| wanted(t)).map(|(n, _)| 1 << n).sum()
    }

    /// `signed_before` says whether the ticket had been signed when this claim began.
    pub fn ran(&mut self, number: usize, terms: Terms, signed_before: bool) -> Verdict {
        let earlier = self.tickets[number].ran.replace(terms);
        ensure(earlier.is_none(), || format!("ticket {number} ran the backend twice"))?;
        ensure(!signed_before, || format!("ticket {number} ran after it had been refunded"))
    }

    pub fn settled(&mut self, number: usize, settlement: &Settlement) -> Verdict {
        let ticket = &mut self.tickets[number];
        // A reopened shard may have lost the refund and kept the winner's accept, or the other way.
        let is_refund =
            ticket.settlement.iter().chain([settlement]).any(|it| ticket.cost(it) == Money::ZERO);
        let first = ticket.settlement.get_or_insert(settlement.clone());
        ensure(first == settlement || ticket.is_given_up && is_refund, || {
            format!("ticket {number} has two settlements")
        })?;
        let is_posted = settlement.kind == Kind::Call && settlement.charge == Money::ZERO;
        let made_of = |terms: &Terms, charge: Money, kind: Kind| {
            let Settlement { salt, ref state, refund, epoch, .. } = *settlement;
            (salt, state, epoch, settlement.kind) == (terms.salt, &terms.state, terms.epoch, kind)
                && (settlement.charge == charge || is_posted)
                && refund.checked_add(charge) == Some(terms.reserve)
        };
        let genuine =
            ticket.ran.as_ref().is_some_and(|terms| made_of(terms, due(number, terms), terms.kind))
                || ticket.owed.iter().any(|(terms, owed)| made_of(terms, *owed, Kind::Call))
                || ticket.spends.iter().any(|terms| made_of(terms, Money::ZERO, Kind::Call));
        ensure(genuine, || {
            format!("ticket {number}'s settlement is neither its charge nor a refund")
        })?;
        // Only a call that lost its second claim is settled with no grant to say that it may post (H5).
        let may_show = settlement.kind == Kind::Payout || !ticket.owed.is_empty();
        ensure(settlement.posting.is_none() && (is_posted || may_show), || {
            format!("ticket {number}'s record shows its charge")
        })
    }

    /// `decided` and `accepted` are as they stood when the audit began. Returns whether its charges are
    /// exactly those of the spends that it counts.
    pub fn audited(
        &self,
        shard: ShardId,
        audit: ShardAudit,
        decided: Tickets,
        accepted: Tickets,
    ) -> Result<bool, String> {
        let here = self.select(|ticket| ticket.slot.shard == shard);
        let counted =
            audit.epochs.values().fold(0, |all, totals| all | members(totals.fingerprint));
        let (missed, open) = (decided & here & !counted, (accepted & here & !counted).count_ones());
        ensure(missed == 0, || format!("an audit missed ticket {}", missed.trailing_zeros()))?;
        ensure(audit.open_claims >= open.into(), || "an audit missed an open claim".into())?;
        let mut epochs = audit.epochs.iter();
        epochs.try_fold(true, |all, (epoch, totals)| {
            Ok(self.check_totals(shard, *epoch, totals, decided)? && all)
        })
    }

    /// An epoch's totals must be exactly those of some settlements of that shard and epoch. Only a
    /// posting that is decided during the audit may be in them without its spend, or the other way (S27).
    fn check_totals(
        &self,
        shard: ShardId,
        epoch: Epoch,
        totals: &Totals,
        decided: Tickets,
    ) -> Result<bool, String> {
        let (mut count, mut charged, mut paid_out, mut recent) = (0, 0, 0, Vec::new());
        let mut counted_recent = 0;
        for (number, ticket) in self.tickets.iter().enumerate() {
            let is_counted = members(totals.fingerprint) >> number & 1 == 1;
            let filed = ticket.settlement.as_ref();
            let Some(filed) = filed.filter(|s| s.epoch == epoch && ticket.slot.shard == shard)
            else {
                ensure(!is_counted, || format!("an audit miscounted ticket {number}"))?;
                continue;
            };
            count += u64::from(is_counted);
            let cost = u128::from(ticket.cost(filed).nanos());
            match filed.kind {
                Kind::Payout => paid_out += cost * u128::from(is_counted),
                _ if decided >> number & 1 == 1 || filed.charge > Money::ZERO => {
                    charged += cost * u128::from(is_counted)
                }
                _ => {
                    counted_recent += cost * u128::from(is_counted);
                    recent.push(cost)
                }
            }
        }
        recent.sort_unstable();
        let adds_up = totals.charged.checked_sub(charged).is_some_and(|it| is_sum(it, &recent));
        ensure(adds_up && (count, paid_out) == (totals.count, totals.paid_out), || {
            format!("an audit's totals for epoch {epoch} are not those of its spends")
        })?;
        Ok(totals.charged == charged + counted_recent)
    }
}

/// Whether some of these amounts, which ascend, add up to `total`.
fn is_sum(total: u128, amounts: &[u128]) -> bool {
    let Some((largest, rest)) = amounts.split_last() else { return total == 0 };
    total <= amounts.iter().sum()
        && (total.checked_sub(*largest).is_some_and(|it| is_sum(it, rest)) || is_sum(total, rest))
}

fn members(fingerprint: u128) -> Tickets {
    fingerprint as u64 & ((1 << 56) - 1)
}

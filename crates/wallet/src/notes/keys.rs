//! The wallet's keys for notes, and the way between the purses' plain values and the cryptography's.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quietmeter_credit::tree::Path;
use quietmeter_credit::{TicketId, WalletSecret};
use quietmeter_notes as crypto;
use quietmeter_notes::{
    Account, Address, Crossing, Entry, Homes, Plan, PublicKeys, Unreadable, Use,
};
use quietmeter_protocol::{
    Epoch, Height, Home, HomeList, Money, Nullifier, RefundTicket, SchnorrTicket,
};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::purses::{
    Draft, Funds, Lead, Mark, Note, Notes, Opening, PageKeys, Purpose, Send, Transfer, label_of,
};

use crate::disk::holding::Holding;
use crate::disk::identity::Identity;

/// What a payout's salt has in place of an amount. Zeros would pass for a spend that leaves nothing.
const PAYOUT: [u8; 7] = *b"paidout";

/// What is wrong with a refund ticket that is signed, and does not open.
pub(super) const FOREIGN: &str = "its state is not this wallet's, or has been altered";

const MARKS: [(Mark, Use); 7] = [
    (Mark::SamePurse, Use::SamePurse),
    (Mark::NewPurse, Use::NewPurse),
    (Mark::Grant, Use::Grant),
    (Mark::Payout, Use::Payout),
    (Mark::Common, Use::Common),
    (Mark::Gate, Use::Gate),
    (Mark::Room, Use::Room),
];

pub(crate) struct Keys {
    secret: WalletSecret,
    pub account: Account,
    pub pages: PageKeys,
    /// Worked out for the longest list so far, which had so many names.
    homes: Arc<Mutex<(usize, Arc<Homes>)>>,
    /// Of a visit to an allowance: what its key is derived from, and its owner's account.
    visit: Option<(u64, Account)>,
}

impl Keys {
    pub fn of(Identity { secret, holding, id, .. }: &Identity) -> Self {
        let account = holding.as_ref().map_or_else(|| Account::of(secret, id), Holding::account);
        Self {
            secret: secret.clone(),
            pages: PageKeys::new(account.key()),
            account,
            visit: None,
            homes: Arc::default(),
        }
    }

    /// Those of a visit to an allowance. They lack the secret, so nothing that a holder writes can spend a deposit.
    pub fn visiting(&self, allowance: u64) -> Self {
        let (account, visit) =
            (self.account.allowance(allowance), Some((allowance, self.account.clone())));
        let secret = WalletSecret::from_bytes(&[0; 32]).expect("it is below the modulus");
        Self {
            secret,
            pages: PageKeys::new(account.key()),
            account,
            visit,
            homes: self.homes.clone(),
        }
    }

    pub fn are_a_visitors(&self) -> bool {
        self.visit.is_some()
    }

    /// The one that a spend of `draft` is written under.
    pub fn account_for(&self, draft: &Draft) -> &Account {
        self.visit
            .as_ref()
            .filter(|_| draft.purpose == Purpose::TakeBack)
            .map_or(&self.account, |it| &it.1)
    }

    /// A visitor's notes come from a holder's pages, which may say one thing and have another in the opening.
    fn note_for(&self, purpose: Purpose, note: &Note) -> Result<crypto::Note> {
        match (opened(note)?, &self.visit) {
            (opened, Some(_)) if plain(&opened) != *note => Err(unreadable()),
            (opened, Some((key, owner))) if purpose == Purpose::TakeBack => {
                Ok(owner.taken_from(*key, &opened))
            }
            (opened, _) => Ok(opened),
        }
    }

    /// The owner's new note, if `ticket` is that of a visit's spend which took `note` back.
    pub fn read_as_taken(
        &self,
        keys: &PublicKeys,
        note: &Note,
        ticket: &RefundTicket,
    ) -> Option<Note> {
        let (owner, taken) =
            (&self.visit.as_ref()?.1, self.note_for(Purpose::TakeBack, note).ok()?);
        let settled = owner.settle(keys, taken.ticket(), note.nullifier, ticket, &Homes::default());
        Some(plain(&settled.ok()?.next))
    }

    /// Has notes at these homes read from now on. A wallet's list only grows.
    pub fn learn(&self, list: &HomeList) {
        let mut known = self.homes.lock();
        if list.homes.len() > known.0 {
            *known = (list.homes.len(), Homes::new(list.homes.iter().map(|it| it.name)).into());
        }
    }

    /// That of a deposit's ticket, or of a gate.
    pub fn nullifier_of_entry(&self, ticket: TicketId) -> Nullifier {
        Entry::deposit(&self.secret, ticket, <_>::default()).nullifier()
    }

    pub fn plan(&self, draft: &Draft, floor: Epoch, height: Height) -> Result<Plan> {
        let (secret, &Draft { epoch, named, reserve, .. }) = (&self.secret, draft);
        let funds = match draft.funds {
            Funds::Note(ref note) => crypto::Funds::Note(self.note_for(draft.purpose, note)?),
            Funds::Deposit { ticket, amount } => {
                crypto::Funds::Entry(Entry::deposit(secret, ticket, amount))
            }
            Funds::Gate { ticket, .. } => {
                crypto::Funds::Entry(Entry::gate(secret, ticket, credit_at_gate(draft)?))
            }
            Funds::Room(ref room) => crypto::Funds::Note(opened(room)?),
            Funds::Bridge { ticket, amount, .. } => {
                crypto::Funds::Entry(Entry::bridge(secret, ticket, amount))
            }
        };
        let transfer = |it: &Transfer| open(&it.opening, crypto::Transfer::from_bytes);
        Ok(Plan {
            funds,
            incoming: draft.incoming.as_ref().map(transfer).transpose()?,
            send: draft.send.as_ref().map(|send| self.send(send)).transpose()?,
            next_home: home(draft.next_home)?,
            reserve,
            payout: (draft.purpose == Purpose::Payout).then_some(PAYOUT),
            scene: crypto::Scene { epoch, named, floor, height },
        })
    }

    fn send(&self, send: &Send) -> Result<crypto::Send> {
        let marked = |mark, label| {
            let (_, purpose) = MARKS.into_iter().find(|it| it.0 == mark).expect("all are listed");
            crypto::Lead::Mark { purpose, label }
        };
        let (amount, to, lead) = match *send {
            Send::Split { count, each, first, home: at, mark } => {
                return Ok(crypto::Send::Split {
                    count,
                    each,
                    first,
                    home: home(at)?,
                    lead: marked(mark, [0; 15]),
                });
            }
            Send::Hold { ref source } => {
                let lead = crypto::Lead::Nullifier(source.nullifier);
                (<_>::default(), opened(source)?.address().clone(), lead)
            }
            Send::Merge { ref target, amount } => (
                amount,
                opened(target)?.address().clone(),
                marked(Mark::SamePurse, label_of(target.nullifier)),
            ),
            Send::Gate { gate, ref room, amount, mark } => {
                let to = match room {
                    Some(room) => opened(room)?.address().clone(),
                    None => Address::of_entry(&self.secret, gate),
                };
                (amount, to, marked(mark, [0; 15]))
            }
            Send::Room { left, ticket } => return Ok(crypto::Send::Room { left, ticket }),
        };
        Ok(crypto::Send::Transfer { amount, to, lead })
    }

    /// What the tree proof of a gate's spend shows. `path` leads to the leaf of `deposit_ticket`.
    pub fn crossing(
        &self,
        draft: &Draft,
        (deposit_ticket, path): (TicketId, Path),
    ) -> Result<Crossing> {
        let (sent, old) = match &draft.funds {
            Funds::Bridge { amount, opening, .. } => {
                let old: (TicketId, SchnorrTicket) =
                    serde_json::from_slice(&opening.0).map_err(|_| unreadable())?;
                (*amount, Some(old))
            }
            _ => (credit_at_gate(draft)?, None),
        };
        let (secret, switch, epoch) = (self.secret.clone(), draft.born, draft.named);
        Ok(Crossing { secret, deposit_ticket, path, switch, epoch, sent, old })
    }

    /// The notes in the refund ticket of `spent`, once all of its receipts are checked (N12).
    pub fn read(
        &self,
        keys: &PublicKeys,
        (spent, nullifier): (TicketId, Nullifier),
        ticket: &RefundTicket,
        proved_in: Option<Epoch>,
    ) -> Result<Notes> {
        let (homes, proved_in) =
            (&self.homes.lock().1.clone(), proved_in.unwrap_or(ticket.refund.epoch));
        let settled =
            self.account.settle_returned(keys, spent, nullifier, ticket, homes, proved_in);
        let crypto::Settled { next, lanes, room, transfer, lead, .. } =
            settled.map_err(|flaw| {
                Error::BadTicket(match flaw {
                    Unreadable::Forged => "it is for another spend, or its signature is wrong",
                    Unreadable::Foreign => FOREIGN,
                })
            })?;
        let transfer = transfer.map(|it| Transfer {
            to: it.to(),
            amount: it.amount(),
            opening: Opening(Bytes::copy_from_slice(&it.to_bytes())),
        });
        let target = match lead {
            Some(crypto::Lead::Mark { label, .. }) if label != [0; 15] => Some(label),
            _ => None,
        };
        let lead = lead.and_then(|lead| match lead {
            crypto::Lead::Nullifier(nullifier) => Some(Lead::Nullifier(nullifier)),
            crypto::Lead::Mark { purpose, .. } => {
                MARKS.into_iter().find(|it| it.1 == purpose).map(|it| Lead::Mark(it.0))
            }
        });
        Ok(Notes {
            next: plain(&next),
            lanes: lanes.iter().map(plain).collect(),
            room: room.as_ref().map(plain),
            transfer,
            lead,
            target,
        })
    }
}

/// What a gate's tree proof vouches for: its transfer, and the room that it leaves.
fn credit_at_gate(draft: &Draft) -> Result<Money> {
    let left = if let Some(Send::Room { left, .. }) = draft.send { left } else { Money::ZERO };
    draft.incoming.as_ref().and_then(|it| it.amount.checked_add(left)).ok_or_else(unreadable)
}

fn plain(note: &crypto::Note) -> Note {
    Note {
        ticket: note.ticket(),
        nullifier: note.nullifier(),
        amount: note.amount(),
        born: note.born(),
        home: note.home().into(),
        opening: Opening(Bytes::copy_from_slice(&note.to_bytes())),
    }
}

fn opened(note: &Note) -> Result<crypto::Note> {
    open(&note.opening, crypto::Note::from_bytes)
}

fn open<T, const N: usize>(opening: &Opening, read: fn(&[u8; N]) -> Option<T>) -> Result<T> {
    opening.0[..].try_into().ok().and_then(read).ok_or_else(unreadable)
}

fn home(number: u64) -> Result<Home> {
    number.try_into().map_err(|_| unreadable())
}

fn unreadable() -> Error {
    Error::Proof("a saved note cannot be read".into())
}

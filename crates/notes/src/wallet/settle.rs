//! Reading a refund ticket. A copy of the wallet reads one just as its sender does (N11).

use quietmeter_credit::TicketId;
use quietmeter_protocol::notes::{Sending, SignedNote, Word};
use quietmeter_protocol::{
    Annex, Element, Epoch, Home, Money, Nullifier, PayoutClaim, RefundTicket, Salt,
};

use super::account::{Contents, TicketKey, Written};
use super::memo::{AMOUNT_BYTES, Memo};
use super::note::Signed;
use super::{Account, Address, Lead, Note, Transfer, number, take};
use crate::PublicKeys;
use crate::group::{Generator, Point, Scalar, decode, decode_scalar};
use crate::message::Message;
use crate::statement::ROOM;

/// The homes that a state may name. [`Home::NONE`] is always one.
#[derive(Clone, Default)]
pub struct Homes(Vec<(Home, Point)>);

/// What a refund ticket gives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settled {
    /// The lane's next ticket.
    pub next: Note,
    /// The first tickets of a split's lanes.
    pub lanes: Vec<Note>,
    /// What a crossing in part has left of its gate. It is no money, and only a plan that leaves room can show it.
    pub room: Option<Note>,
    /// What it sent to another ticket.
    pub transfer: Option<Transfer>,
    /// That of a spend which sent money, unless a later release wrote it.
    pub lead: Option<Lead>,
    /// What its plan had, if it was proved as a payout.
    pub payout: Option<[u8; 7]>,
}

/// Why a refund ticket gives nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// Another gateway may have the right one.
    #[error("it is for another spend, or its signature is wrong")]
    Forged,
    /// Never drop the lane for this. A longer list of homes may still open it.
    #[error(
        "its state is not this account's, has been altered, or names a home that is not listed"
    )]
    Foreign,
}

/// A lane's next state, opened.
struct Opened {
    written: Written,
    left: u64,
    contents: Contents,
    payout: Option<[u8; 7]>,
}

impl Homes {
    /// Give it every home that was ever listed.
    pub fn new(homes: impl IntoIterator<Item = Home>) -> Self {
        let point = |home: Home| (home, Generator::Home.times(&u64::from(home).into()));
        Self(homes.into_iter().map(point).collect())
    }

    /// The one that `state` has beyond `contents`.
    fn find(&self, account: &Account, state: &Point, contents: &Contents) -> Option<Home> {
        let (rest, none) = (state - account.commit(contents), (Home::NONE, Point::default()));
        [&none].into_iter().chain(&self.0).find(|(_, point)| *point == rest).map(|(home, _)| *home)
    }
}

impl Account {
    /// Checks every receipt in the refund ticket of `ticket`, and opens its states.
    pub fn settle(
        &self,
        keys: &PublicKeys,
        ticket: TicketId,
        nullifier: Nullifier,
        refund: &RefundTicket,
        homes: &Homes,
    ) -> Result<Settled, Unreadable> {
        self.read(keys, (ticket, nullifier), refund, homes, refund.refund.epoch)
    }

    /// The same for a payout that was proved in `proved_in`. Only its ticket may name a later epoch.
    pub fn settle_returned(
        &self,
        keys: &PublicKeys,
        ticket: TicketId,
        nullifier: Nullifier,
        refund: &RefundTicket,
        homes: &Homes,
        proved_in: Epoch,
    ) -> Result<Settled, Unreadable> {
        let (settled, epoch) =
            (self.read(keys, (ticket, nullifier), refund, homes, proved_in)?, refund.refund.epoch);
        let is_in_order = epoch == proved_in || epoch > proved_in && settled.payout.is_some();
        is_in_order.then_some(settled).ok_or(Unreadable::Foreign)
    }

    /// What the plan of a payout had, if `claim` is of one that this account proved for `ticket`, and
    /// whose next ticket has no home.
    pub fn read_payout(
        &self,
        ticket: TicketId,
        nullifier: Nullifier,
        claim: &PayoutClaim,
    ) -> Option<[u8; 7]> {
        let (key, written) =
            (self.ticket_key(ticket, nullifier), (claim.salt, claim.state, claim.epoch));
        self.open(&key, written, &Annex::default(), &Homes::default())?.payout
    }

    fn read(
        &self,
        keys: &PublicKeys,
        (ticket, nullifier): (TicketId, Nullifier),
        signed: &RefundTicket,
        homes: &Homes,
        proved_in: Epoch,
    ) -> Result<Settled, Unreadable> {
        let (refund, annex) = (&signed.refund, signed.annex());
        let checked = Some(signed).filter(|_| refund.nullifier == nullifier);
        let (messages, notes) =
            checked.and_then(|it| keys.checked(it)).ok_or(Unreadable::Forged)?;
        let key = self.ticket_key(ticket, nullifier);
        let settle = || {
            let Opened { written, left, contents, payout } =
                self.open(&key, (refund.salt, refund.state, proved_in), &annex, homes)?;
            let next = note(ticket.next()?, left, &contents, &messages[0], &notes[0])?;
            let mut settled =
                Settled { next, lanes: Vec::new(), room: None, transfer: None, lead: None, payout };
            let Some((sending, memo)) = written.memo else { return Some(settled) };

            let Memo { sent, to, lead } = Memo::from_bytes(&memo);
            let mut states = key.sent(&written, sent.into());
            settled.lead = Lead::from_bytes(&lead);
            if sending == Sending::Transfer {
                // Only its target knows its key and home. The lane's own state vouches for it.
                let signed = signed_as(&states[0], &notes[1])?;
                settled.transfer = Some(Transfer { to, amount: Money::from_nanos(sent)?, signed });
                return Some(settled);
            }
            let is_room = settled.lead == Some(Lead::ROOM);
            let mark = if is_room { Generator::Kind.times(&ROOM.into()) } else { Point::default() };
            for (contents, state) in states.iter_mut().zip(annex.states()) {
                contents.home = homes.find(self, &(decode(state)? - mark), contents)?;
            }
            let lane = |(place, contents): (usize, _)| {
                let first = TicketId::first(to.opened(), to.lane() + place as u64 - 1);
                note(first, sent, contents, &messages[place], &notes[place])
            };
            settled.lanes =
                (1..notes.len()).zip(states.iter().cycle()).map(lane).collect::<Option<_>>()?;
            settled.room = settled.lanes.pop_if(|_| is_room);
            Some(settled)
        };
        settle().ok_or(Unreadable::Foreign)
    }

    fn open(
        &self,
        key: &TicketKey,
        (salt, state, epoch): (Salt, Element, Epoch),
        annex: &Annex,
        homes: &Homes,
    ) -> Option<Opened> {
        let (mut pad, point) = (key.pad(state.as_bytes()), decode(state.as_bytes())?);
        let salt = pad.mask(salt.to_le_bytes());
        let memo = annex.sending().zip(annex.memo().map(|memo| pad.mask(*memo)));
        let written = Written { epoch, salt, memo };
        // A payout, or a transfer that empties its lane, has other things in place of an amount. Only one reading
        // gives the state.
        let payout = memo.is_none().then(|| take(&mut &salt[..]));
        let readings = [(number(&salt[..AMOUNT_BYTES]), None), (0, payout)];
        readings.into_iter().find_map(|(left, payout)| {
            let mut contents = key.left(&written, left.into(), annex.states());
            contents.home = homes.find(self, &point, &contents)?;
            Some(Opened { written, left, contents, payout })
        })
    }
}

fn note(
    ticket: TicketId,
    amount: u64,
    contents: &Contents,
    message: &Message,
    note: &SignedNote,
) -> Option<Note> {
    let key: Scalar = *contents.key + message.offset;
    Some(Note {
        address: Address { ticket, home: contents.home, key: key.into() },
        amount: Money::from_nanos(amount)?.checked_add(message.refund)?,
        born: message.epoch,
        signed: signed_as(contents, note)?,
    })
}

fn signed_as(contents: &Contents, [point, exponent, ..]: &[Word; 4]) -> Option<Signed> {
    Some(Signed {
        blind: contents.blind.clone(),
        point: *point,
        exponent: decode_scalar(exponent)?,
    })
}

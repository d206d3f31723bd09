//! What a gateway signs of a record, and the receipt that shows it used the published key.

use curve25519_dalek::traits::VartimeMultiscalarMul;
use quietmeter_protocol::notes::{Sending, SignedNote, Stream, Word};
use quietmeter_protocol::{DecodeError, Epoch, Money, Record, RefundTicket, Signature};

use crate::PublicKeys;
use crate::group::{
    Draw, Generator, Point, SCALAR_BITS, Scalar, decode, decode_scalar, encode_doubles,
};

/// The generators of what a gateway adds to a state, and the bits of each value.
pub const ADDED: [(Generator, usize); 4] = [
    (Generator::Kind, 1),
    (Generator::Key, SCALAR_BITS),
    (Generator::Amount, Money::BITS as usize),
    (Generator::Epoch, Epoch::BITS as usize),
];

/// A state, and what the gateway adds to it before signing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message {
    /// Without this mark, a note would count both as a ticket and as a transfer to itself.
    pub is_transfer: bool,
    pub state: Word,
    /// What a ticket's key has that its wallet could not pick (N2).
    pub offset: Scalar,
    pub refund: Money,
    pub epoch: Epoch,
}

/// The lane's next ticket, and then what was sent.
pub fn messages(Record { refund, annex }: &Record) -> Vec<Message> {
    let ticket = |state: Word, place: u8, amount| Message {
        is_transfer: false,
        state,
        offset: Stream::of("offset", &[refund.nullifier.0.as_bytes(), &state, &[place]]).scalar(),
        refund: amount,
        epoch: refund.epoch,
    };
    let mut messages = vec![ticket(*refund.state.as_bytes(), 0, refund.amount)];
    match annex.sending() {
        Some(Sending::Split(count)) => {
            let lanes = (1..=count).zip(annex.states().iter().cycle());
            messages.extend(lanes.map(|(place, state)| ticket(*state, place, Money::ZERO)));
        }
        Some(Sending::Transfer) => {
            let (state, offset) = (annex.states()[0], Scalar::ZERO);
            messages.push(Message {
                is_transfer: true,
                state,
                offset,
                refund: Money::ZERO,
                epoch: 0,
            });
        }
        None => {}
    }
    messages
}

/// `points` are `A`, and the nonce times `A` and times `G`.
pub fn receipt_challenge(message: &Word, exponent: &Scalar, points: &[Word; 3]) -> Scalar {
    Stream::of("receipt", &[message, exponent.as_bytes(), points.as_flattened()]).scalar()
}

impl Message {
    /// The message is `U`, the state and these.
    pub fn added(&self) -> [(Generator, Scalar); 4] {
        let (kind, refund) = (u8::from(self.is_transfer).into(), self.refund.nanos().into());
        let values = [kind, self.offset, refund, self.epoch.into()];
        std::array::from_fn(|at| (ADDED[at].0, values[at]))
    }

    pub fn id(&self, keys: &PublicKeys) -> Word {
        let (refund, epoch) = (self.refund.nanos().to_le_bytes(), self.epoch.to_le_bytes());
        let kind = [u8::from(self.is_transfer)];
        let parts = [keys.id(), &kind[..], &self.state, self.offset.as_bytes(), &refund, &epoch];
        Stream::of("message", &parts).bytes()
    }

    /// Whether the receipt shows that `note` is this message under the published key. Nothing here is secret.
    pub fn is_signed(&self, keys: &PublicKeys, [point, exponent, c, z]: &SignedNote) -> Option<()> {
        let (exponent, c, z) = (decode_scalar(exponent)?, decode_scalar(c)?, decode_scalar(z)?);
        // Halves, since doubles are encoded together.
        let (of_message, of_base) = (-c.div_by_2(), z.div_by_2());
        let added = self.added().into_iter().filter(|(_, value)| *value != Scalar::ZERO);
        let own = [
            (of_base - of_message * exponent, decode(point)?),
            (of_message, decode(&self.state)? + Generator::Unit.point()),
        ];
        let terms =
            added.map(|(generator, value)| (of_message * value, generator.point())).chain(own);
        let (scalars, points): (Vec<_>, Vec<_>) = terms.unzip();
        let halves = [
            Point::vartime_multiscalar_mul(scalars, points),
            Point::vartime_double_scalar_mul_basepoint(&of_message, keys.notes(), &of_base),
        ];
        let announced = encode_doubles(&halves);
        let points = [*point, announced[0], announced[1]];
        (receipt_challenge(&self.id(keys), &exponent, &points) == c).then_some(())
    }
}

impl PublicKeys {
    /// Fails unless each of the ticket's notes is under this generation's published key (N12).
    /// A note under a key of one wallet's own would name that wallet when it is shown.
    pub fn check(&self, ticket: &RefundTicket) -> Result<(), DecodeError> {
        self.checked(ticket).map(drop).ok_or(DecodeError::Signature)
    }

    pub(crate) fn checked<'a>(
        &self,
        ticket: &'a RefundTicket,
    ) -> Option<(Vec<Message>, &'a [SignedNote])> {
        let Signature::Notes(_, notes) = &ticket.signature else { return None };
        let messages = messages(&ticket.record());
        let are_signed = messages.len() == notes.len()
            && messages.iter().zip(&**notes).all(|(it, note)| it.is_signed(self, note).is_some());
        are_signed.then_some((messages, notes))
    }
}

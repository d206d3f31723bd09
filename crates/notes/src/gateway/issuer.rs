//! Signing records (N9, N10).

use std::hint::black_box;

use quietmeter_curve::Engine;
use quietmeter_protocol::notes::{SignedNote, Stream, Word};
use quietmeter_protocol::{Record, RefundTicket, Signature};
use zeroize::Zeroizing;

use super::arithmetic::{self, Arithmetic, Job, Sum, Term};
use crate::group::{Draw, Generator, Scalar, decode_scalar, encode};
use crate::message::{Message, messages, receipt_challenge};
use crate::{KeyName, SecretKeys};

/// Makes one generation's refund tickets. Whoever has it can mint credit.
pub struct Issuer {
    keys: SecretKeys,
    arithmetic: &'static dyn Arithmetic,
    /// `X`.
    public_key: Word,
}

/// What a message's signature is made from, apart from the key.
struct Derived {
    id: Word,
    exponent: Scalar,
    nonce: Zeroizing<Scalar>,
}

impl Issuer {
    /// Every engine gives the same bytes.
    pub fn new(keys: &SecretKeys, engine: Engine) -> Self {
        Self {
            keys: keys.clone(),
            arithmetic: arithmetic::on(engine),
            public_key: encode(keys.public().notes()),
        }
    }

    /// One ticket for each record, which the store must have decided. A record with a state that no
    /// spend can have proved gives none.
    ///
    /// # Panics
    ///
    /// If the machine has miscomputed a note, which beside the right one would show the key or mint.
    pub fn issue_batch(&self, records: &[Record]) -> Vec<Option<RefundTicket>> {
        let all: Vec<_> = records.iter().map(messages).collect();
        let mut notes = self.sign(&all.concat()).into_iter();
        let ticket = |(record, own): (&Record, &Vec<Message>)| {
            let notes: Vec<_> = notes.by_ref().take(own.len()).collect();
            // A note with another offset would be a second ticket.
            assert!(messages(black_box(record)) == *own, "a message came out wrong");
            // Gateways keep marks of their own as records with a state of zero (W9).
            let is_proved = own.iter().all(|message| message.state != [0; 32]);
            let notes = notes.into_iter().collect::<Option<_>>().filter(|_| is_proved)?;
            Some(RefundTicket {
                refund: record.refund,
                signature: Signature::Notes(record.annex.clone(), notes),
            })
        };
        records.iter().zip(&all).map(ticket).collect()
    }

    fn sign(&self, messages: &[Message]) -> Vec<Option<SignedNote>> {
        let (points, notes) = self.sign_by(messages, |jobs| self.arithmetic.sign(jobs));
        assert!(self.are_right(black_box(messages), &points, &notes), "a note came out wrong");
        notes
    }

    fn sign_by(
        &self,
        messages: &[Message],
        multiply: impl FnOnce(&mut [Job]) -> Vec<Option<[Word; 3]>>,
    ) -> (Vec<Option<[Word; 3]>>, Vec<Option<SignedNote>>) {
        let derived: Vec<_> = messages.iter().map(|it| self.derive(it)).collect();
        let mut inverses =
            Zeroizing::new(Vec::from_iter(derived.iter().map(|it| it.exponent + self.key())));
        Scalar::invert_batch_alloc(&mut inverses);
        let job = |i: usize| {
            let (inverse, nonce) = (&inverses[i], &*derived[i].nonce);
            Job { message: messages[i], factors: [*inverse, inverse * nonce, *nonce].into() }
        };
        let points = multiply(&mut Vec::from_iter((0..messages.len()).map(job)));
        let note =
            |(derived, points): (_, &Option<_>)| Some(self.finish(derived, points.as_ref()?));
        let notes = derived.iter().zip(&points).map(note).collect();
        (points, notes)
    }

    fn key(&self) -> &Scalar {
        self.keys.expose(KeyName::Notes).expect("every generation has it")
    }

    /// One exponent on two messages would let their holder mix them, and one nonce under two
    /// challenges would show the key. So both hash all of the message.
    fn derive(&self, message: &Message) -> Derived {
        let keys = &self.keys;
        let id = message.id(keys.public());
        let mut stream = Stream::of("signing", &[&*keys.seed, &id]);
        Derived { id, exponent: stream.scalar(), nonce: stream.scalar().into() }
    }

    fn finish(&self, Derived { id, exponent, nonce }: &Derived, points: &[Word; 3]) -> SignedNote {
        let c = receipt_challenge(id, exponent, points);
        [points[0], exponent.to_bytes(), c.to_bytes(), (**nonce + c * self.key()).to_bytes()]
    }

    /// Works the hashes and the response out again, and checks all receipts in one sum, as a wallet would.
    fn are_right(
        &self,
        messages: &[Message],
        points: &[Option<[Word; 3]>],
        notes: &[Option<SignedNote>],
    ) -> bool {
        let (mut sum, mut of_key) = (Sum::default(), Scalar::ZERO);
        let term = |point, open| Term { point, open, keyed: None };
        for ((message, points), note) in messages.iter().zip(points).zip(notes) {
            let Some((points, note)) = points.zip(*note) else { continue };
            let derived = self.derive(message);
            let is_same = self.finish(&derived, &points) == note;
            let (true, Some(c), Some(z)) =
                (is_same, decode_scalar(&note[2]), decode_scalar(&note[3]))
            else {
                return false;
            };
            let mut weights = Stream::of("self-check", &[z.as_bytes()]);
            let (first, second) = (weights.short(), weights.short());
            let of_message = -(first * c);
            sum.added.push(term(points[0], first * (z + c * derived.exponent)));
            sum.added.push(term(message.state, of_message));
            sum.subtracted.extend([(points[1], first), (points[2], second)]);
            for (generator, value) in message.added() {
                sum.fixed[generator as usize] += of_message * value;
            }
            sum.fixed[Generator::Unit as usize] += of_message;
            sum.fixed[Generator::Base as usize] += second * z;
            of_key -= second * c;
        }
        sum.added.push(term(self.public_key, of_key));
        sum.subtracted.is_empty() || self.arithmetic.vanish_together(&self.keys, &[&sum])
    }
}

#[cfg(test)]
mod tests;

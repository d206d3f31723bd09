//! The equations of a spend. The wallet and the gateway run this one definition.
//!
//! Each is linear in the secrets and in `one`. With the secrets and 1 it gives the identity. With the
//! nonces and 0 it gives an announcement, and with the responses and the challenge it gives that again.

use quietmeter_protocol::notes::{DIGITS, Sending, Source, Stream, Terms, Version, Word};
use quietmeter_protocol::{Element, Epoch as EpochNumber, Root};

use crate::group::Generator::{self, *};
use crate::group::{Draw, Scalar};
use crate::{KeyName, PublicKeys};

/// The width of each of an amount's [`DIGITS`].
pub const DIGIT_BITS: usize = 16;

/// The multiple of `Y` that marks a state as room (N20). Credit has none, and a gateway adds one to a transfer.
pub const ROOM: u64 = 2;

/// A point that an equation has a multiple of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Of {
    /// One that all spends share.
    Fixed(Generator),
    /// The name of a note's ticket.
    Name,
    /// One of the spend's points, by its place.
    Sent(usize),
    /// The same times a key, which only a gateway can work out. No announcement has it.
    Keyed(usize, KeyName),
}

/// A sum of multiples, under the name of the part that it belongs to.
pub type Equation = (&'static str, Vec<(Of, Scalar)>);

/// All that a spend with these `terms` must satisfy. `window` is [`PublicKeys::window`], and `values`
/// are its secrets, nonces or responses.
pub fn equations(terms: &Terms, window: usize, values: &[Scalar], one: Scalar) -> Vec<Equation> {
    let mut w = Writer {
        version: terms.version,
        values: values[1..].iter(),
        points: terms.states()..,
        one,
        owner: values[0],
        equations: Vec::new(),
    };
    let public = |number: u64| one * Scalar::from(number);
    let (mut credit, home) = (w.value(), public(terms.home.into()));
    let room = terms.has_room.then(|| (Kind, public(ROOM)));

    let (key, index) = if terms.source == Source::Note {
        let (key, age, index) = (w.value(), w.value(), w.value());
        w.push("serial", &[(Of::Name, key)], &[(Name, -one)]);
        w.listed("alive", KeyName::Ages(window), age);
        let born = public(terms.epoch.into()) - age;
        let contents = [(Amount, credit), (Key, key), (Home, home), (Epoch, born), (Index, index)];
        w.shown("carried", KeyName::Notes, &[&contents, room.as_slice()].concat());
        (key, index)
    } else {
        (one * entry_key(&terms.name), Scalar::ZERO)
    };

    // With room, the amount of the transfer depends on what is sent, so that secret comes first.
    let early = terms.has_room.then(|| w.value());
    if terms.has_incoming {
        let (signer, amount) = if terms.takes_old_credit() {
            // It backs all of the credit that does not stay room.
            (KeyName::PreviousNotes, credit - early.unwrap_or_default())
        } else {
            let amount = w.value();
            credit += amount;
            (KeyName::Notes, amount)
        };
        w.shown("transferred", signer, &[(Kind, one), (Amount, amount), (Key, key), (Home, home)]);
    }

    let mut left = credit - public(terms.reserve.nanos());
    if let Some((sending, _)) = terms.sending {
        let sent = early.unwrap_or_else(|| w.value());
        w.ranged("sent in range", sent);
        (1..terms.states()).for_each(|at| w.holds("sent state", at, sent, Scalar::ZERO, room));
        left -= match sending {
            Sending::Transfer => sent,
            Sending::Split(count) => sent * Scalar::from(count),
        };
    }
    w.ranged("left in range", left);
    w.holds("state", 0, left, index + one, None);
    assert_eq!(w.values.len(), 0, "the terms fix the number of values");
    w.equations
}

/// `challenged` is the spend up to its responses, and `root` that of its tree proof, if it has one. `proved`
/// is its epoch, or its generation's last if that is earlier (K3).
pub fn challenge(
    keys: &PublicKeys,
    (version, proved): (Version, EpochNumber),
    root: Option<Root>,
    digest: Element,
    challenged: &[u8],
) -> Scalar {
    let (root, proved) = (root.map_or(Element::default(), |root| root.0), proved.to_le_bytes());
    let parts = [keys.id(), root.as_bytes(), digest.as_bytes(), challenged, &proved];
    // In version 3, only the spend's own epoch and the schedule of switches fix it.
    Stream::of("spend", if version == Version::Three { &parts[..4] } else { &parts }).short()
}

/// From 2^240 and below 2^252. A response that the tree proof shares is then one integer in both
/// groups, and says nothing of its secret.
pub fn is_in_both_groups(response: &Scalar) -> bool {
    (1..1 << 12).contains(&u16::from_le_bytes([response[30], response[31]]))
}

/// The key by which a transfer names the entry with this name.
pub(crate) fn entry_key(name: &Word) -> Scalar {
    Stream::of("entry", &[name]).scalar()
}

struct Writer<'a> {
    version: Version,
    values: std::slice::Iter<'a, Scalar>,
    points: std::ops::RangeFrom<usize>,
    one: Scalar,
    owner: Scalar,
    equations: Vec<Equation>,
}

impl Writer<'_> {
    fn value(&mut self) -> Scalar {
        *self.values.next().expect("the terms fix the number of values")
    }

    fn point(&mut self) -> usize {
        self.points.next().expect("it has no end")
    }

    fn push(&mut self, name: &'static str, own: &[(Of, Scalar)], fixed: &[(Generator, Scalar)]) {
        let fixed = fixed.iter().map(|(generator, value)| (Of::Fixed(*generator), *value));
        self.equations.push((name, own.iter().copied().chain(fixed).collect()));
    }

    fn pair(&mut self, key: KeyName) -> [Of; 2] {
        let at = self.point();
        if self.version.has_unread_points() {
            self.point();
        }
        [Of::Sent(at), Of::Keyed(at, key)]
    }

    /// The published showing of BBS: `x A' = r2 R - e A'` and `r3 R = M`. Folded into one, the two
    /// would pass any contents.
    fn shown(&mut self, name: &'static str, key: KeyName, contents: &[(Generator, Scalar)]) {
        let ([shown, product], message) = (self.pair(key), Of::Sent(self.point()));
        let [e, r2, r3, blind] = [(); 4].map(|()| self.value());
        self.push(name, &[(message, r2), (shown, -e), (product, -self.one)], &[]);
        let common = [(Unit, self.one), (Owner, self.owner), (Blind, blind)];
        self.push(name, &[(message, -r3)], &[&common, contents].concat());
    }

    /// `y D = u G - number D`, where `D` is `u` times the table's entry. `D` is not the identity.
    fn listed(&mut self, name: &'static str, key: KeyName, number: Scalar) {
        let ([shown, product], u) = (self.pair(key), self.value());
        self.push(name, &[(shown, -number), (product, -self.one)], &[(Base, u)]);
    }

    /// `amount` has three digits.
    fn ranged(&mut self, name: &'static str, amount: Scalar) {
        let mut lowest = amount;
        for place in 1..DIGITS {
            let digit = self.value();
            self.listed(name, KeyName::Digits, digit);
            lowest -= digit * Scalar::from(1u64 << (DIGIT_BITS * place));
        }
        self.listed(name, KeyName::Digits, lowest);
    }

    /// The point `state` commits to `amount`, `index` and the owner, and has no kind but `room`.
    fn holds(
        &mut self,
        name: &'static str,
        state: usize,
        amount: Scalar,
        index: Scalar,
        room: Option<(Generator, Scalar)>,
    ) {
        let [key, home, blind] = [(); 3].map(|()| self.value());
        let contents = [
            (Amount, amount),
            (Key, key),
            (Owner, self.owner),
            (Home, home),
            (Blind, blind),
            (Index, index),
        ];
        self.push(name, &[(Of::Sent(state), -self.one)], &[&contents, room.as_slice()].concat());
    }
}

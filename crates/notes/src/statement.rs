//! The equations of a spend. The wallet and the gateway run this one definition.
//!
//! Each is linear in the secrets and in `one`. With the secrets and 1 it gives the identity. With the
//! nonces and 0 it gives an announcement, and with the responses and the challenge it gives that again.

use quietmeter_protocol::notes::{DIGITS, Sending, Source, Stream, Terms, Word};
use quietmeter_protocol::{Element, Root};

use crate::group::Generator::{self, *};
use crate::group::{Draw, Scalar};
use crate::{KeyName, PublicKeys};

/// The width of each of an amount's [`DIGITS`].
pub const DIGIT_BITS: usize = 16;

/// A point that an equation has a multiple of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Of {
    /// One that all spends share.
    Fixed(Generator),
    /// The name of a note's ticket.
    Name,
    /// One of the spend's points, by its place.
    Sent(usize),
}

/// A sum of multiples, under the name of the part that it belongs to.
pub type Equation = (&'static str, Vec<(Of, Scalar)>);

/// The point after this place must be the one at it times this key. No response enters that check.
pub type Product = (&'static str, usize, KeyName);

/// All that a spend with these `terms` must satisfy. `window` is [`PublicKeys::window`], and `values`
/// are its secrets, nonces or responses.
pub fn equations(
    terms: &Terms,
    window: usize,
    values: &[Scalar],
    one: Scalar,
) -> (Vec<Equation>, Vec<Product>) {
    let (points, (equations, products)) = (terms.states().., <_>::default());
    let mut w =
        Writer { values: values[1..].iter(), points, one, owner: values[0], equations, products };
    let public = |number: u64| one * Scalar::from(number);
    let (mut credit, home) = (w.value(), public(terms.home.into()));

    let (key, index) = if terms.source == Source::Note {
        let (key, age, index) = (w.value(), w.value(), w.value());
        w.push("serial", &[(Of::Name, key)], &[(Name, -one)]);
        w.listed("alive", KeyName::Ages(window), age);
        let born = public(terms.epoch.into()) - age;
        let contents = [(Amount, credit), (Key, key), (Home, home), (Epoch, born), (Index, index)];
        w.shown("carried", KeyName::Notes, &contents);
        (key, index)
    } else {
        (one * entry_key(&terms.name), Scalar::ZERO)
    };

    if terms.has_incoming {
        // At a gate the transfer is the credit, which the tree proof caps.
        let (signer, amount) = if terms.source == Source::Gate {
            (KeyName::PreviousNotes, credit)
        } else {
            let amount = w.value();
            credit += amount;
            (KeyName::Notes, amount)
        };
        w.shown("transferred", signer, &[(Kind, one), (Amount, amount), (Key, key), (Home, home)]);
    }

    let mut left = credit - public(terms.reserve.nanos());
    if let Some((sending, _)) = terms.sending {
        let sent = w.value();
        w.ranged("sent in range", sent);
        (1..terms.states()).for_each(|at| w.holds("sent state", at, sent, Scalar::ZERO));
        left -= match sending {
            Sending::Transfer => sent,
            Sending::Split(count) => sent * Scalar::from(count),
        };
    }
    w.ranged("left in range", left);
    w.holds("state", 0, left, index + one);
    assert_eq!(w.values.len(), 0, "the terms fix the number of values");
    (w.equations, w.products)
}

/// `challenged` is the spend up to its responses, and `root` that of its tree proof, if it has one.
pub fn challenge(
    keys: &PublicKeys,
    root: Option<Root>,
    digest: Element,
    challenged: &[u8],
) -> Scalar {
    let root = root.map_or(Element::default(), |root| root.0);
    Stream::of("spend", &[keys.id(), root.as_bytes(), digest.as_bytes(), challenged]).short()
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
    values: std::slice::Iter<'a, Scalar>,
    points: std::ops::RangeFrom<usize>,
    one: Scalar,
    owner: Scalar,
    equations: Vec<Equation>,
    products: Vec<Product>,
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

    fn pair(&mut self, name: &'static str, key: KeyName) -> [Of; 2] {
        let at = self.point();
        self.products.push((name, at, key));
        [at, self.point()].map(Of::Sent)
    }

    /// The published showing of BBS: `x A' = r2 R - e A'` and `r3 R = M`. Folded into one, the two
    /// would pass any contents.
    fn shown(&mut self, name: &'static str, key: KeyName, contents: &[(Generator, Scalar)]) {
        let ([shown, product], message) = (self.pair(name, key), Of::Sent(self.point()));
        let [e, r2, r3, blind] = [(); 4].map(|()| self.value());
        self.push(name, &[(message, r2), (shown, -e), (product, -self.one)], &[]);
        let common = [(Unit, self.one), (Owner, self.owner), (Blind, blind)];
        self.push(name, &[(message, -r3)], &[&common, contents].concat());
    }

    /// `y D = u G - number D`, where `D` is `u` times the table's entry. `D` is not the identity.
    fn listed(&mut self, name: &'static str, key: KeyName, number: Scalar) {
        let ([shown, product], u) = (self.pair(name, key), self.value());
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

    /// The point `state` commits to `amount`, `index` and the owner.
    fn holds(&mut self, name: &'static str, state: usize, amount: Scalar, index: Scalar) {
        let [key, home, blind] = [(); 3].map(|()| self.value());
        let contents = [
            (Amount, amount),
            (Key, key),
            (Owner, self.owner),
            (Home, home),
            (Blind, blind),
            (Index, index),
        ];
        self.push(name, &[(Of::Sent(state), -self.one)], &contents);
    }
}

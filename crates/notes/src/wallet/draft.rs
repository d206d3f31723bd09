//! Making a spend: first its points, and then, for a request, the proof about them.

use curve25519_dalek::traits::MultiscalarMul;
use quietmeter_circuit::ProveError;
use quietmeter_curve::Engine;
use quietmeter_protocol::notes::{COMMITMENT, DIGITS, Stream, Terms, Version, Word, nullifier};
use quietmeter_protocol::{Claim, Element, Epoch, Home, Money, NoteProof, Salt, Spend};
use zeroize::Zeroizing;

use super::account::{Contents, TicketKey, Written};
use super::memo::Memo;
use super::note::Signed;
use super::sums::{Multiples, side_by_side};
use super::tree_proof::Blinded;
use super::{Account, Funds, Lead, Plan, Send, TreeProof};
use crate::PublicKeys;
use crate::group::{
    Draw, Generator, Point, Scalar, decode, encode, encode_doubles, fresh, short_multiple,
};
use crate::statement::{DIGIT_BITS, Equation, Of, ROOM, challenge, equations, is_in_both_groups};
use crate::table::Table;

/// More than any spend has, so that its secrets are never copied to make room.
const MOST_SECRETS: usize = 64;

/// A spend that lacks only its request. It serves once, since two spends that share its points are linked.
pub struct Draft {
    pub(crate) keys: PublicKeys,
    pub(crate) terms: Terms,
    /// [`Scene::named`](super::Scene::named).
    proved: Epoch,
    pub(crate) window: usize,
    /// That of a note, and otherwise the identity.
    pub(crate) name: Point,
    /// In the order in which the statement reads them. So are the secrets.
    pub(crate) points: Vec<Point>,
    pub(crate) secrets: Zeroizing<Vec<Scalar>>,
    pub(crate) tree: Option<Blinded>,
    /// The terms and the points, encoded.
    start: Vec<u8>,
}

/// The states that a spend writes.
struct States {
    written: Written,
    /// The lane's own first.
    contents: Vec<Contents>,
    points: Vec<Point>,
    /// The encoding of the lane's own.
    own: Word,
}

/// The points of a draft that are still to be worked out, which is quicker for all together.
#[derive(Default)]
struct Later {
    multiples: Vec<Multiples>,
    /// Their places, which hold the points to be multiplied.
    places: Vec<usize>,
    products: Vec<(usize, Product)>,
}

/// It is given all points, with the multiples done.
type Product = Box<dyn FnOnce(&[Point]) -> Point>;

impl Later {
    fn fill_in(self, points: &mut [Point]) {
        let words = side_by_side(Engine::detect(), &self.multiples);
        for ((at, multiple), word) in self.places.into_iter().zip(&self.multiples).zip(words) {
            let decoded = |word| decode(&word).expect("it was just encoded");
            points[at] = word.map_or_else(|| points[at] * multiple[0].1, decoded);
        }
        for (at, product) in self.products {
            points[at] = product(points);
        }
    }
}

impl Draft {
    /// Checks only the floor. A plan that is false gives a spend that is.
    pub(crate) fn unchecked(
        version: Version,
        keys: &PublicKeys,
        tables: &[Table],
        account: &Account,
        plan: &Plan,
        tree: Option<&TreeProof>,
        random: &mut Stream,
    ) -> Result<Self, ProveError> {
        let (Plan { funds, scene, .. }, source) = (plan, plan.funds.source());
        let window =
            if source.is_entry() { Some(0) } else { keys.window(scene.epoch, scene.floor) };
        let window = window.ok_or(ProveError::Plan("no lookback gives that floor"))?;
        let (address, point, name) = match funds {
            Funds::Note(note) => {
                let point = note.address.name();
                (note.address.clone(), point, encode(&point))
            }
            Funds::Entry(entry) => (entry.address(), Point::default(), *entry.name.as_bytes()),
        };
        let key = account.ticket_key(address.ticket, nullifier(source, &name));
        let seed: Zeroizing<Word> = random.bytes().into();
        let States { written, contents, points, own } = States::draw(account, &key, plan, &seed);

        let mut pad = key.pad(&own);
        let terms = Terms {
            version,
            salt: Salt::from_le_bytes(pad.mask(written.salt)),
            epoch: scene.epoch,
            floor: scene.floor,
            name,
            source,
            has_incoming: plan.incoming.is_some(),
            has_room: plan.room().is_some(),
            home: address.home,
            reserve: plan.reserve,
            height: tree.map(|_| scene.height),
            sending: written.memo.map(|(sending, memo)| (sending, pad.mask(memo))),
        };
        // A restored snapshot repeats `seed`, and one blinding factor in two spends would link them.
        let proof = tree.map_or(&[0; 32], TreeProof::id);
        let random = &mut key.stream("blinding", &[&*seed, &own, &terms.to_bytes(), proof]);
        let mut secrets = Zeroizing::new(Vec::with_capacity(MOST_SECRETS));
        secrets.extend([account.owner().into(), Scalar::from(funds.credit().nanos())]);
        let tree = tree.map(|tree| tree.blind(random));
        let mut draft = Self {
            keys: keys.clone(),
            terms,
            proved: scene.named,
            window,
            name: point,
            points,
            secrets,
            tree,
            start: Vec::new(),
        };

        let later = &mut Later::default();
        let of_address = |amount: u64, index, signed: &Signed| Contents {
            amount: Scalar::from(amount).into(),
            index,
            key: address.key.clone(),
            home: address.home,
            blind: signed.blind.clone(),
        };
        if let Funds::Note(note) = funds {
            let (age, index) =
                (i128::from(scene.epoch) - i128::from(note.born), address.ticket.index());
            draft.secrets.extend([*address.key, signed(age), index.into()]);
            draft.list(&tables[1 + window], age, later, random)?;
            let state = account.commit(&of_address(note.amount.nanos(), index, &note.signed));
            let added = Generator::Epoch.times(&note.born.into()) + mark_of(plan);
            draft.show(&note.signed, state + added, later, random)?;
        }
        draft.secrets.extend(plan.room().map(|left| Scalar::from(left.nanos())));
        if let Some(transfer) = &plan.incoming {
            let amount = transfer.amount.nanos();
            draft.secrets.extend((!terms.takes_old_credit()).then(|| Scalar::from(amount)));
            let state = account.commit(&of_address(amount, 0, &transfer.signed));
            draft.show(&transfer.signed, state + Generator::Kind.point(), later, random)?;
        }
        if let Some((_, each)) = plan.send.as_ref().map(Send::terms) {
            draft.secrets.extend((!terms.has_room).then(|| Scalar::from(each.nanos())));
            draft.range(&tables[0], each.nanos().into(), later, random)?;
            contents[1..].iter().for_each(|it| draft.hold(it));
        }
        draft.range(&tables[0], plan.left(), later, random)?;
        draft.hold(&contents[0]);
        std::mem::take(later).fill_in(&mut draft.points);
        // A reserve that no gateway would read must not reach `finish`, which cannot fail.
        draft.terms.check().map_err(|_| ProveError::Plan("no spend has its reserve and shape"))?;
        draft.start = draft.encoded();
        Ok(draft)
    }

    /// What the store will keep of its spend, beside the annex.
    pub fn claim(&self) -> Claim {
        let Terms { salt, epoch, floor, ref name, source, reserve, .. } = self.terms;
        let state = Element::from_bytes(encode(&self.points[0])).expect("it was drawn to be one");
        Claim { nullifier: nullifier(source, name), salt, state, reserve, epoch, floor }
    }

    /// The spend, for the request with this digest.
    pub fn finish(self, digest: Element) -> Spend {
        self.finish_with(digest, &mut fresh())
    }

    /// The same with the caller's randomness, which only test vectors should fix.
    pub fn finish_with(self, digest: Element, random: &mut Stream) -> Spend {
        NoteProof::from_bytes(&self.prove_from(&self.start, digest, random))
            .expect("a draft is well formed")
            .into()
    }

    /// For a draft that a test may have changed.
    #[cfg(test)]
    pub(crate) fn prove(&self, digest: Element, random: &mut Stream) -> Vec<u8> {
        self.prove_from(&self.encoded(), digest, random)
    }

    fn encoded(&self) -> Vec<u8> {
        self.terms.to_bytes().into_iter().chain(self.points.iter().flat_map(encode)).collect()
    }

    fn prove_from(&self, start: &[u8], digest: Element, random: &mut Stream) -> Vec<u8> {
        let of = self.tree.as_ref().map(Blinded::of);
        let (root, proof) = (of.map(TreeProof::root), of.map_or(&[0; 32], TreeProof::id));
        let proved = (self.terms.version, self.proved);

        // Two challenges for one nonce would show every secret, and a restored snapshot repeats `random`.
        let subject = challenge(&self.keys, proved, root, digest, start);
        let secrets = Zeroizing::new(Vec::from_iter(self.secrets.iter().map(Scalar::to_bytes)));
        let seed: Zeroizing<Word> = random.bytes().into();
        let random =
            &mut Stream::of("nonces", &[&*seed, subject.as_bytes(), secrets.as_flattened(), proof]);
        let shared = self.terms.shared_responses();
        loop {
            let nonce = |at| if at < shared { below_both_orders(random) } else { random.scalar() };
            let nonces = Zeroizing::new(Vec::from_iter((0..self.secrets.len()).map(nonce)));
            let mut bytes = [start, self.announcements(start, &nonces).as_flattened()].concat();
            let shown =
                self.tree.as_ref().map(|tree| (tree, tree.announce(&nonces[..shared], random)));
            if let Some((_, (showing, _))) = &shown {
                let is_sent =
                    |at: &usize| self.terms.version.has_unread_points() || !COMMITMENT.contains(at);
                bytes.extend((0..showing.len()).filter(is_sent).map(|at| showing[at]));
            }

            let challenge = challenge(&self.keys, proved, root, digest, &bytes);
            let responses =
                nonces.iter().zip(self.secrets.iter()).map(|(nonce, it)| nonce + challenge * it);
            let responses = Zeroizing::new(Vec::from_iter(responses));
            // One in 4,096 is not.
            if responses[..shared].iter().all(is_in_both_groups) {
                bytes.extend(
                    shown
                        .into_iter()
                        .flat_map(|(tree, (_, nonce))| tree.respond(nonce, &challenge)),
                );
                bytes.extend(responses.iter().flat_map(Scalar::to_bytes));
                return bytes;
            }
        }
    }

    /// Each equation at the nonces. Which of its terms are zero depends only on the spend's shape.
    fn announcements(&self, start: &[u8], nonces: &[Scalar]) -> Vec<Word> {
        let mut equations = equations(&self.terms, self.window, nonces, Scalar::ZERO);
        equations.iter_mut().for_each(|(_, terms)| terms.retain(|it| it.1 != Scalar::ZERO));
        let sent: &[Word] = start[start.len() - 32 * self.points.len()..].as_chunks().0;
        let word = |of| match of {
            Of::Fixed(generator) => Generator::words()[generator as usize],
            Of::Name => self.terms.name,
            Of::Sent(at) => sent[at],
            Of::Keyed(..) => unreachable!("no announcement has a multiple of a key"),
        };
        let sum = |(_, terms): &Equation| Vec::from_iter(terms.iter().map(|it| (word(it.0), it.1)));
        let sums = Vec::from_iter(equations.iter().map(sum).map(Multiples::new));
        let words = side_by_side(Engine::detect(), &sums);

        let half = |((_, terms), _): (&Equation, _)| {
            let halves = Zeroizing::new(Vec::from_iter(terms.iter().map(|it| it.1.div_by_2())));
            Point::multiscalar_mul(&*halves, terms.iter().map(|it| self.point(it.0)))
        };
        let rest = equations.iter().zip(&words).filter(|(_, word)| word.is_none());
        let mut rest = encode_doubles(&Vec::from_iter(rest.map(half))).into_iter();
        words
            .iter()
            .map(|word| word.or_else(|| rest.next()).expect("one of them made it"))
            .collect()
    }

    pub(crate) fn point(&self, of: Of) -> Point {
        match of {
            Of::Fixed(generator) => generator.point(),
            Of::Name => self.name,
            Of::Sent(at) => self.points[at],
            Of::Keyed(..) => unreachable!("no announcement has a multiple of a key"),
        }
    }

    /// `contents` is the message that was signed, without `U`.
    fn show(
        &mut self,
        signed: &Signed,
        contents: Point,
        later: &mut Later,
        random: &mut Stream,
    ) -> Result<(), ProveError> {
        let point = decode(&signed.point).ok_or(ProveError::ForeignRefund)?;
        let drawn = Zeroizing::new([random.scalar(), random.scalar()]);
        let ([r1, r2], message) = (&*drawn, contents + Generator::Unit.point());
        let shown = self.multiple(later, (point, signed.point), r1 * r2);
        let factors = Zeroizing::new([-signed.exponent, *r2]);
        // The message's multiple follows the product.
        self.product(later, move |all| {
            Point::multiscalar_mul(*factors, [all[shown], all[shown + 2]])
        });
        self.multiple(later, (message, encode(&message)), *r1);
        self.secrets.extend([signed.exponent, *r2, r1.invert(), *signed.blind]);
        Ok(())
    }

    fn list(
        &mut self,
        table: &Table,
        number: i128,
        later: &mut Later,
        random: &mut Stream,
    ) -> Result<(), ProveError> {
        let entries = table.entries();
        let (number, u) =
            (number.rem_euclid(entries.len() as i128) as u64, Zeroizing::new(random.scalar()));
        let word = entries[number as usize];
        let entry = decode(&word).ok_or(ProveError::Plan("the key file is damaged"))?;
        let shown = self.multiple(later, (entry, word), *u);
        self.secrets.push(*u);
        let bits = usize::BITS - (entries.len() - 1).leading_zeros();
        self.product(later, move |all| {
            Generator::Base.times(&u) - short_multiple(&all[shown], number, bits)
        });
        Ok(())
    }

    /// Keeps the next place for a multiple of a point, and returns that place.
    fn multiple(&mut self, later: &mut Later, (point, word): (Point, Word), by: Scalar) -> usize {
        later.multiples.push(vec![(word, by)].into());
        later.places.push(self.points.len());
        self.points.push(point);
        self.points.len() - 1
    }

    /// The same for the last multiple times the key that a gateway checks it with, if that is sent.
    fn product(&mut self, later: &mut Later, product: impl FnOnce(&[Point]) -> Point + 'static) {
        if self.terms.version.has_unread_points() {
            later.products.push((self.points.len(), Box::new(product)));
            self.points.push(Point::default());
        }
    }

    fn range(
        &mut self,
        digits: &Table,
        amount: i128,
        later: &mut Later,
        random: &mut Stream,
    ) -> Result<(), ProveError> {
        let mask = (1 << DIGIT_BITS) - 1;
        for place in 1..DIGITS {
            let digit = amount >> (DIGIT_BITS * place) & if place + 1 < DIGITS { mask } else { -1 };
            self.secrets.push(signed(digit));
            self.list(digits, digit, later, random)?;
        }
        self.list(digits, amount & mask, later, random)
    }

    fn hold(&mut self, contents: &Contents) {
        self.secrets.extend([*contents.key, u64::from(contents.home).into(), *contents.blind]);
    }
}

impl States {
    /// It draws the salt's nonce until the lane's state is a field element, as the store and the
    /// ledger take every state to be. One in eleven is not.
    ///
    /// Two copies of a wallet that made one and the same spend would each take it for its own. The nonce has only 16
    /// bits, so each half of a merge, for which copies often race, has more chance elsewhere.
    fn draw(account: &Account, key: &TicketKey, plan: &Plan, seed: &Word) -> Self {
        let memo = plan.send.as_ref().map(|send| {
            let (sending, sent) = send.terms();
            let (to, lead) = match send {
                Send::Transfer { to, lead, .. } => (to.ticket, lead),
                Send::Split { first, lead, .. } => (*first, lead),
                Send::Room { ticket, .. } => (*ticket, &Lead::ROOM),
            };
            (sending, Memo { sent: sent.nanos(), to, lead: lead.to_bytes() }.to_bytes())
        });
        let (mut nonces, left) = (key.stream("salt", &[seed]), plan.left().to_le_bytes());
        let fixed: &[u8] = match (&plan.payout, &plan.send) {
            (Some(payout), _) => payout,
            // A reader also tries each salt as that of a spend which leaves nothing.
            (_, Some(Send::Transfer { .. })) if plan.left() == 0 => &[],
            _ => &left[..super::memo::AMOUNT_BYTES],
        };
        loop {
            let mut salt: [u8; 8] = nonces.bytes();
            salt[..fixed.len()].copy_from_slice(fixed);
            let states =
                Self::of(account, key, plan, Written { epoch: plan.scene.named, salt, memo }, seed);
            if Element::from_bytes(states.own).is_some() {
                return states;
            }
        }
    }

    fn of(account: &Account, key: &TicketKey, plan: &Plan, written: Written, seed: &Word) -> Self {
        let each = plan.send.as_ref().map_or(0, |it| it.terms().1.nanos());
        let mut contents = key.sent(&written, each.into());
        for sent in &mut contents {
            sent.home = match &plan.send {
                // A hold sends nothing, so it is never shown, and no reader checks its key.
                Some(Send::Transfer { amount: Money::ZERO, to, lead: Lead::Nullifier(_) }) => {
                    *sent.key = key.stream("hold", &[seed]).scalar();
                    to.home
                }
                Some(Send::Transfer { to, .. }) => {
                    sent.key.clone_from(&to.key);
                    to.home
                }
                Some(Send::Split { home, .. }) => *home,
                Some(Send::Room { .. }) | None => Home::NONE,
            };
        }
        let mut points: Vec<_> =
            contents.iter().map(|it| account.commit(it) + mark_of(plan)).collect();
        let left =
            key.left(&written, signed(plan.left()), &Vec::from_iter(points.iter().map(encode)));
        contents.insert(0, Contents { home: plan.next_home, ..left });
        points.insert(0, account.commit(&contents[0]));
        Self { written, own: encode(&points[0]), contents, points }
    }
}

/// What the note that a plan shows, and the state that it sends, have beyond their contents.
fn mark_of(plan: &Plan) -> Point {
    plan.room().map_or_else(Point::default, |_| Generator::Kind.times(&ROOM.into()))
}

/// Only a false plan has a number that is negative.
pub(crate) fn signed(number: i128) -> Scalar {
    let size = Scalar::from(number.unsigned_abs());
    if number < 0 { -size } else { size }
}

/// Uniform below 2^252.
fn below_both_orders(random: &mut Stream) -> Scalar {
    let mut bytes: Zeroizing<Word> = random.bytes().into();
    bytes[31] &= 15;
    Scalar::from_bytes_mod_order(*bytes)
}

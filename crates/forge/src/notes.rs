//! Makes valid spends of notes for any claim, from a generation's seed and trapdoor.
//!
//! The proof of a spend cannot be simulated, so each is a true one about a note that the forger
//! signs itself. It needs no secrecy, so it keeps all that it can from one spend to the next: the
//! nonces, the showings of table entries, and the tree proof of each root. A gateway does the same
//! work as for an honest spend.

use std::sync::Mutex;

use blstrs::{G1Affine, G2Affine};
use group::CurveAffine;
use quietmeter_circuit::Trapdoor;
use quietmeter_notes::group::{ByteTable, Generator, Point, Scalar, encode, encode_doubles, lift};
use quietmeter_notes::statement::{Of, challenge, equations};
use quietmeter_notes::{Design, KeyName, SecretKeys, TreeStatement};
use quietmeter_protocol::notes::{SHOWING_BYTES, Source, Stream, Terms, Version, Word, nullifier};
use quietmeter_protocol::{Claim, Element, Home, Money, NoteProof, ROOT_WINDOW, Root, Spend};
use quietmeter_scheme::{Forge, Forgery};
use quietmeter_verifier::{Proof, Showing};

/// The places of some secrets of a paid call, and how many it has.
const OWNER: usize = 0;
const CREDIT: usize = 1;
const KEY: usize = 2;
const AGE: usize = 3;
const INDEX: usize = 4;
const AGE_FACTOR: usize = 5;
const EXPONENT: usize = 6;
const R2: usize = 7;
const R3: usize = 8;
const DIGITS: [usize; 2] = [10, 12];
const DIGIT_FACTORS: [usize; 3] = [11, 13, 14];
const NEXT_HOME: usize = 16;
const NEXT_BLIND: usize = 17;
const SECRETS: usize = 18;

/// Of the numbers that tell one ticket, or one state, from another.
const SHORT_BYTES: usize = 12;

/// Forges paid calls and payouts: spends that show one note, and send nothing.
pub struct NoteForger {
    keys: SecretKeys,
    /// All but the credit, the key and the next blind.
    secrets: [Scalar; SECRETS],
    nonces: [Scalar; SECRETS],
    /// For each table of ages, the points and the announcements that every spend has.
    common: Vec<(Vec<Word>, Vec<Word>)>,
    /// This and the next two give halves, since doubles are encoded together.
    names: ByteTable,
    /// Half of a state, with no blind.
    state: (Point, ByteTable),
    /// For a note's message, and for `x` times it: half of its fixed part, and its key, amount, epoch and home.
    messages: [(Point, [ByteTable; 4]); 2],
    tree: Option<TreeForger>,
}

struct TreeForger {
    trapdoor: Trapdoor,
    rows: Vec<blstrs::Scalar>,
    recent: Mutex<Vec<(Root, [u8; SHOWING_BYTES])>>,
}

fn halves(point: Point, bytes: usize) -> ByteTable {
    ByteTable::new(half(point), bytes)
}

fn half(point: Point) -> Point {
    point * Scalar::ONE.div_by_2()
}

fn short(purpose: &str, seed: &Element, attempt: u8) -> Scalar {
    let mut bytes = [0; 32];
    Stream::of(purpose, &[seed.as_bytes(), &[attempt]]).fill(&mut bytes[..SHORT_BYTES]);
    Scalar::from_bytes_mod_order(bytes)
}

impl NoteForger {
    /// `trapdoor` is the one that the generation's file of spends was set up with.
    pub fn new(keys: SecretKeys, trapdoor: &Trapdoor) -> Self {
        use Generator::*;
        let key = |name| keys.expose(name).copied();
        let x = key(KeyName::Notes).expect("every generation has it");
        // With these, `A'` and `R` are the message itself, each `D` is `G`, and nothing is left.
        let mut secrets = [Scalar::ONE; SECRETS];
        [AGE, INDEX, DIGITS[0], DIGITS[1], NEXT_HOME]
            .into_iter()
            .for_each(|at| secrets[at] = Scalar::ZERO);
        DIGIT_FACTORS
            .into_iter()
            .for_each(|at| secrets[at] = key(KeyName::Digits).expect("it has it"));
        secrets[R2] = x + secrets[EXPONENT];
        // With these, the announcements that depend on the ticket are its name and its message.
        let mut nonces = [Scalar::ONE; SECRETS];
        (nonces[EXPONENT], nonces[R3]) = (Scalar::ZERO, Scalar::ZERO);
        nonces[OWNER] = Scalar::from(1u128 << 125) * Scalar::from(1u128 << 125);
        (nonces[AGE_FACTOR], nonces[CREDIT]) = (2u8.into(), 2u8.into());
        DIGIT_FACTORS.into_iter().for_each(|at| nonces[at] = 3u8.into());

        let common = |ages: Scalar| {
            let (base, digits) = (Base.point(), Base.point() * secrets[DIGIT_FACTORS[0]]);
            let points = [
                [base; 2],
                [base * ages, base],
                [base; 2],
                [base, digits],
                [base, digits],
                [base, digits],
            ];
            let points = points.as_flattened();
            let point = |of| match of {
                Of::Fixed(generator) => Generator::point(generator),
                Of::Name | Of::Keyed(..) => base,
                Of::Sent(at) => points[at],
            };
            let claim = Claim {
                nullifier: nullifier(Source::Note, &[0; 32]),
                salt: 0,
                state: 0.into(),
                reserve: Money::ZERO,
                epoch: 0,
                floor: 0,
            };
            let equations = equations(
                &terms(&claim, Default::default(), [0; 32], None),
                0,
                &nonces,
                Scalar::ZERO,
            );
            let announce = |(_, terms): (_, Vec<(Of, Scalar)>)| {
                encode(&terms.iter().map(|(of, it)| point(*of) * it).sum())
            };
            (points.iter().map(encode).collect(), equations.into_iter().map(announce).collect())
        };
        let messages = [Scalar::ONE, x].map(|factor| {
            let fixed = half((Unit.point() + Owner.point() + Blind.point()) * factor);
            (
                fixed,
                [(Key, 32), (Amount, 8), (Epoch, 4), (Home, 7)]
                    .map(|(it, bytes)| halves(it.point() * factor, bytes)),
            )
        });
        let tree = (keys.public().design() == Design::EverySpend).then(|| TreeForger {
            trapdoor: TreeStatement::Member.trapdoor(trapdoor).0,
            rows: TreeStatement::Member.rows(trapdoor),
            recent: Mutex::default(),
        });
        Self {
            common: (0..).map_while(|window| key(KeyName::Ages(window))).map(common).collect(),
            names: halves(Name.point(), SHORT_BYTES),
            state: (
                half(Key.point() + Owner.point() + Index.point()),
                halves(Blind.point(), SHORT_BYTES),
            ),
            keys,
            secrets,
            nonces,
            messages,
            tree,
        }
    }

    fn half_state(&self, blind: &Scalar) -> Point {
        self.state.1.vartime_add(self.state.0, blind.as_bytes())
    }

    /// The blind and the state for a seed, given those of its first attempt.
    fn state(&self, seed: &Element, first: (Scalar, Word)) -> (Scalar, Element) {
        let again = |attempt| {
            let blind = short("forged state", seed, attempt);
            (blind, encode_doubles([&self.half_state(&blind)])[0])
        };
        let mut attempts = [first].into_iter().chain((1..=u8::MAX).map(again));
        attempts
            .find_map(|(blind, state)| Some((blind, Element::from_bytes(state)?)))
            .expect("most are")
    }

    fn finish(&self, forgery: &Forgery, key: Scalar, blind: Scalar, words: &[Word; 4]) -> Spend {
        let (Forgery { claim, height, root, digest, .. }, &[name, state, message, product]) =
            (forgery, words);
        let (public, (blind, state)) =
            (self.keys.public(), self.state(&claim.state, (blind, state)));
        // A floor that no lookback gives is refused before any proof is read.
        let window = public.window(claim.epoch, claim.floor).unwrap_or_default();
        let (mut points, mut announcements) = self.common[window].clone();
        points[0] = *state.as_bytes();
        points[3..6].copy_from_slice(&[message, product, message]);
        (announcements[0], announcements[2]) = (name, message);

        let mut bytes =
            terms(claim, forgery.home, name, self.tree.as_ref().map(|_| *height)).to_bytes();
        bytes.extend_from_slice(points.as_flattened());
        bytes.extend_from_slice(announcements.as_flattened());
        if let Some(tree) = &self.tree {
            bytes.extend(tree.showing(*root, &self.nonces[OWNER]));
        }
        let proved = (Version::Three, claim.epoch);
        let challenge =
            challenge(public, proved, self.tree.as_ref().map(|_| *root), *digest, &bytes);
        if self.tree.is_some() {
            bytes.extend((challenge + Scalar::ONE).to_bytes());
        }
        let mut secrets = self.secrets;
        (secrets[CREDIT], secrets[KEY], secrets[NEXT_BLIND]) =
            (claim.reserve.nanos().into(), key, blind);
        secrets[AGE_FACTOR] =
            *self.keys.expose(KeyName::Ages(window)).expect("it has each window's");
        for (nonce, secret) in self.nonces.iter().zip(secrets) {
            bytes.extend((nonce + challenge * secret).to_bytes());
        }
        NoteProof::from_bytes(&bytes).expect("the claim is one that a spend can have").into()
    }
}

fn terms(claim: &Claim, home: Home, name: Word, height: Option<u64>) -> Terms {
    let Claim { salt, epoch, floor, reserve, .. } = *claim;
    Terms {
        version: Version::Three,
        salt,
        epoch,
        floor,
        name,
        source: Source::Note,
        has_incoming: false,
        has_room: false,
        home,
        reserve,
        height,
        sending: None,
    }
}

impl TreeForger {
    /// `A`, `B`, the owner, the blind and its nonce are all one.
    fn showing(&self, root: Root, owner_nonce: &Scalar) -> [u8; SHOWING_BYTES] {
        let mut recent = self.recent.lock().expect("no forger panics");
        if let Some((_, showing)) = recent.iter().rfind(|(known, _)| *known == root) {
            return *showing;
        }
        let (Trapdoor { alpha, beta, gamma, delta, .. }, rows) = (&self.trapdoor, &self.rows);
        let (one, committed) = (blstrs::Scalar::from(1), rows[5] + rows[7]);
        let public = rows[0] + rows[1] * quietmeter_credit::to_scalar(root.0) + committed;
        let c = (one - alpha * beta - gamma * public)
            * ff::Field::invert(delta).expect("it is not zero");
        let g1 = |log: blstrs::Scalar| G1Affine::from(G1Affine::generator() * log);
        let showing = Showing {
            proof: Proof { a: G1Affine::generator(), b: G2Affine::generator(), c: g1(c) },
            announcement: g1(rows[5] * lift(owner_nonce) + rows[7]),
            commitment: g1(committed),
        };
        if recent.len() > ROOT_WINDOW {
            recent.remove(0);
        }
        recent.push((root, showing.to_bytes()));
        showing.to_bytes()
    }
}

impl Forge for NoteForger {
    fn claim(&self, seeds: &Claim) -> Claim {
        let name = self
            .names
            .vartime_add(Point::default(), short("forged name", &seeds.nullifier.0, 0).as_bytes());
        let blind = short("forged state", &seeds.state, 0);
        let words = encode_doubles([&name, &self.half_state(&blind)]);
        let (_, state) = self.state(&seeds.state, (blind, words[1]));
        Claim { nullifier: nullifier(Source::Note, &words[0]), state, ..*seeds }
    }

    fn spend_all(&self, forgeries: &[Forgery]) -> Vec<Spend> {
        let logs = Vec::from_iter(
            forgeries.iter().map(|it| short("forged name", &it.claim.nullifier.0, 0)),
        );
        let blinds =
            Vec::from_iter(forgeries.iter().map(|it| short("forged state", &it.claim.state, 0)));
        let mut keys = logs.clone();
        Scalar::invert_batch_alloc(&mut keys);
        let halves = forgeries.iter().enumerate().flat_map(|(i, Forgery { claim, home, .. })| {
            let [message, product] =
                self.messages.each_ref().map(|(fixed, [key, amount, epoch, homes])| {
                    let public = amount.vartime_add(*fixed, &claim.reserve.nanos().to_le_bytes());
                    let public = homes.vartime_add(public, &home.to_bytes());
                    key.vartime_add(
                        epoch.vartime_add(public, &claim.epoch.to_le_bytes()),
                        keys[i].as_bytes(),
                    )
                });
            [
                self.names.vartime_add(Point::default(), logs[i].as_bytes()),
                self.half_state(&blinds[i]),
                message,
                product,
            ]
        });
        let words = encode_doubles(&Vec::from_iter(halves));
        let finish = |(i, words)| self.finish(&forgeries[i], keys[i], blinds[i], words);
        words.as_chunks().0.iter().enumerate().map(finish).collect()
    }
}

//! A tree proof that a wallet holds, and the showings that it makes of it.

use std::sync::Arc;

use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};
use ff::Field;
use quietmeter_circuit::tree::{Inputs, Unblinded};
use quietmeter_curve::{Comb, Engine};
use quietmeter_protocol::notes::{SHOWING_BYTES, Source, Stream, Word};
use quietmeter_protocol::{Element, Epoch, Money, Root};
use quietmeter_verifier::{Proof, Showing};
use zeroize::Zeroizing;

use super::take;
use crate::group::{self, lift};

const VERSION: u8 = 1;
/// All but the checksum.
const CONTENT_BYTES: usize = 2 + 32 + 8 + 32 + 16 + 8 + 6 * 96 + 2 * 192;

/// It serves any number of spends under its root, and no two of its showings can be linked. Whoever
/// has it can pass for its owner, though not spend, so it is as secret as a membership. Clones share it.
#[derive(Clone)]
pub struct TreeProof(Arc<Held>);

struct Held {
    source: Source,
    unblinded: Unblinded,
    /// The owner and the credit, each times its row.
    committed: G1Projective,
    /// A hash of all that a showing is made from.
    id: Word,
    combs: Option<Combs>,
}

/// They halve the time of a showing, and take as long to make as about ten.
struct Combs {
    /// By [`InG1`].
    in_g1: [Comb<G1Affine>; 4],
    b: Comb<G2Affine>,
    delta: Comb<G2Affine>,
}

/// The points of G1 that every showing has multiples of.
#[derive(Clone, Copy)]
enum InG1 {
    A,
    Unblinder,
    OwnerRow,
    BlindRow,
}

impl InG1 {
    fn all(unblinded: &Unblinded) -> [G1Affine; 4] {
        [unblinded.proof.a, unblinded.unblinder, unblinded.rows[0], unblinded.rows[2]]
    }
}

impl Held {
    fn new(source: Source, unblinded: Unblinded) -> Self {
        let [.., owner, credit] = unblinded.inputs.to_scalars();
        let committed = unblinded.rows[0] * owner + unblinded.rows[1] * credit;
        let id = checksum(&content(source, &unblinded));
        Self { source, unblinded, committed, id, combs: None }
    }

    fn times(&self, point: InG1, scalar: &Scalar) -> G1Projective {
        match &self.combs {
            Some(combs) => combs.in_g1[point as usize].times(scalar),
            None => InG1::all(&self.unblinded)[point as usize] * scalar,
        }
    }
}

/// One showing, which lacks only its announcement.
pub struct Blinded {
    of: TreeProof,
    proof: Proof,
    commitment: G1Affine,
    blind: Zeroizing<Scalar>,
}

impl TreeProof {
    pub(crate) fn new(source: Source, unblinded: Unblinded) -> Self {
        // An entry's proof is shown once or twice.
        let combs = (source == Source::Note).then(|| {
            let engine = Engine::detect();
            let [b, delta] = Comb::of_each(engine, [unblinded.proof.b, unblinded.delta]);
            Combs { in_g1: Comb::of_each(engine, InG1::all(&unblinded)), b, delta }
        });
        Self(Arc::new(Held { combs, ..Held::new(source, unblinded) }))
    }

    /// The one that its deposit is under.
    pub fn root(&self) -> Root {
        self.inputs().root
    }

    /// They are secret, and hold only in their own generation.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let mut bytes = content(self.0.source, &self.0.unblinded);
        bytes.extend(self.0.id);
        bytes
    }

    /// For bytes that this wallet has saved. `None` if they are damaged. It makes no tables, so it is
    /// quick to read and slower to show.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (mut rest, _) = bytes
            .split_last_chunk()
            .filter(|(content, id)| content.len() == CONTENT_BYTES && checksum(content) == **id)?;
        let rest = &mut rest;
        let [VERSION, source] = take(rest) else { return None };
        let inputs = Inputs {
            root: Root(Element::from_bytes(take(rest))?),
            epoch: Epoch::from_le_bytes(take(rest)),
            floor: Epoch::from_le_bytes(take(rest)),
            name: Element::from_bytes(take(rest))?,
            owner: u128::from_le_bytes(take(rest)),
            credit: Money::from_nanos(u64::from_le_bytes(take(rest)))?,
        };
        let mut g1 = || G1Affine::from_uncompressed_unchecked(&take(rest)).into_option();
        let (a, c, rows, unblinder) = (g1()?, g1()?, [g1()?, g1()?, g1()?], g1()?);
        let mut g2 = || G2Affine::from_uncompressed_unchecked(&take(rest)).into_option();
        let (proof, delta) = (Proof { a, b: g2()?, c }, g2()?);
        let sources = [Source::Note, Source::Deposit, Source::Gate, Source::Bridge];
        let unblinded = Unblinded { inputs, proof, rows, unblinder, delta };
        Some(Self(Arc::new(Held::new(*sources.get(usize::from(source))?, unblinded))))
    }

    /// The same with its tables, for one that was read and will be shown often.
    pub fn with_tables(&self) -> Self {
        Self::new(self.0.source, self.0.unblinded.clone())
    }

    pub(crate) fn source(&self) -> Source {
        self.0.source
    }

    pub(crate) fn inputs(&self) -> &Inputs {
        &self.0.unblinded.inputs
    }

    pub(crate) fn id(&self) -> &Word {
        &self.0.id
    }

    /// `A / r`, `r (B + v delta)` and `C + v A` are uniform among the proofs of the same inputs.
    pub(crate) fn blind(&self, random: &mut Stream) -> Blinded {
        let (held, drawn) = (&self.0, Zeroizing::new([(); 3].map(|()| draw(random))));
        let (Unblinded { proof: Proof { b, c, .. }, delta, .. }, [r, v, blind]) =
            (&held.unblinded, &*drawn);
        let b = match &held.combs {
            Some(combs) => combs.b.times(r) + combs.delta.times(&(r * v)),
            None => (delta * v + b) * r,
        };
        let proof = Proof {
            a: held.times(InG1::A, &r.invert().expect("it is not zero")).into(),
            b: b.into(),
            c: (held.times(InG1::A, v) - held.times(InG1::Unblinder, blind) + c).into(),
        };
        let commitment = (held.committed + held.times(InG1::BlindRow, blind)).into();
        Blinded { of: self.clone(), proof, commitment, blind: (*blind).into() }
    }
}

impl Blinded {
    pub fn of(&self) -> &TreeProof {
        &self.of
    }

    /// The whole showing, and the nonce of its blind. `nonces` are the sigma proof's own, for the owner
    /// and perhaps the credit.
    pub fn announce(
        &self,
        nonces: &[group::Scalar],
        random: &mut Stream,
    ) -> ([u8; SHOWING_BYTES], Zeroizing<Scalar>) {
        let (held, nonce) = (&self.of.0, Zeroizing::new(draw(random)));
        let credit: G1Projective =
            nonces[1..].iter().map(|it| held.unblinded.rows[1] * lift(it)).sum();
        let owner = held.times(InG1::OwnerRow, &lift(&nonces[0]));
        let announcement = (owner + credit + held.times(InG1::BlindRow, &nonce)).into();
        (Showing { proof: self.proof, announcement, commitment: self.commitment }.to_bytes(), nonce)
    }

    /// Two responses for one nonce would show the blind, and so link the owner's spends.
    pub fn respond(&self, nonce: Zeroizing<Scalar>, challenge: &group::Scalar) -> Word {
        (*nonce + lift(challenge) * *self.blind).to_bytes_le()
    }
}

impl PartialEq for TreeProof {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl std::fmt::Debug for TreeProof {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("TreeProof").field(&self.source()).field(&self.root()).finish_non_exhaustive()
    }
}

/// Uniform among those that are not zero.
fn draw(random: &mut Stream) -> Scalar {
    loop {
        let mut bytes: Zeroizing<Word> = random.bytes().into();
        bytes[31] &= 0x7f;
        let drawn = Scalar::from_bytes_le(&bytes).into_option();
        if let Some(scalar) = drawn.filter(|it| *it != Scalar::ZERO) {
            return scalar;
        }
    }
}

fn content(source: Source, unblinded: &Unblinded) -> Zeroizing<Vec<u8>> {
    let Unblinded { inputs, proof: Proof { a, b, c }, rows, unblinder, delta } = unblinded;
    let mut bytes = Zeroizing::new(Vec::with_capacity(CONTENT_BYTES + 32));
    bytes.extend([VERSION, source as u8].iter().chain(inputs.root.0.as_bytes()));
    bytes.extend([inputs.epoch, inputs.floor].map(Epoch::to_le_bytes).as_flattened());
    bytes.extend(inputs.name.as_bytes());
    bytes.extend(inputs.owner.to_le_bytes().iter().chain(&inputs.credit.nanos().to_le_bytes()));
    bytes.extend(
        [a, c].into_iter().chain(rows).chain([unblinder]).flat_map(G1Affine::to_uncompressed),
    );
    bytes.extend([b, delta].into_iter().flat_map(G2Affine::to_uncompressed));
    bytes
}

fn checksum(content: &[u8]) -> Word {
    Stream::of("tree proof", &[content]).bytes()
}

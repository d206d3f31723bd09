//! A deployment in memory, whose gateway judges each spend on every engine.

use std::collections::HashMap;
use std::sync::{LazyLock, OnceLock};

use curve25519_dalek::traits::IsIdentity;
use quietmeter_circuit::Trapdoor;
pub use quietmeter_credit::TicketId;
use quietmeter_credit::tree::{Leaf, MemoryTree, Path};
use quietmeter_credit::{Form, RefundKey, WalletSecret};
use quietmeter_curve::Engine;
pub use quietmeter_protocol::notes::Version;
use quietmeter_protocol::notes::{Source, Stream};
use quietmeter_protocol::{
    Claim, DeploymentId, Element, Epoch, Home, Money, NoteProof, Nullifier, Record, Refund,
    RefundTicket, Root,
};

pub use crate::group::{Generator, Point, Scalar, fresh};
use crate::statement::{Of, equations};
pub use crate::*;

pub const DOLLAR: u64 = 1_000_000_000;
pub const FEE: u64 = 1_000;
pub const DEPLOYMENT: DeploymentId = DeploymentId([9; 32]);
pub const LOOKBACKS: [Epoch; 3] = [1, 31, 365];
pub const LEAD: Lead = Lead::Mark { purpose: Use::SamePurse, label: [0; 15] };

/// That of the last generation of the first scheme.
pub static OLD_KEY: LazyLock<RefundKey> = LazyLock::new(|| RefundKey::from_seed(&[1; 32]));
/// The first generation of notes, in design B and in design C, and the one after it.
pub static LEAN: LazyLock<Generation> = LazyLock::new(|| Generation::new(2, Design::EntriesOnly));
pub static FULL: LazyLock<Generation> = LazyLock::new(|| Generation::new(2, Design::EverySpend));
pub static NEXT: LazyLock<Generation> = LazyLock::new(|| Generation::new(3, Design::EntriesOnly));

pub struct Generation {
    pub number: u8,
    pub first_epoch: Epoch,
    pub file: Vec<u8>,
    pub verifying: Vec<u8>,
    pub keys: SecretKeys,
    pub prover: Prover,
    verifiers: Vec<Verifier>,
    crossing: OnceLock<(CrossingProver, Vec<Verifier>)>,
}

pub struct User {
    pub secret: WalletSecret,
    pub account: Account,
    pub ticket: TicketId,
    pub leaf: u64,
}

pub struct World {
    pub generation: &'static Generation,
    pub epoch: Epoch,
    /// The generation's last, once it has ended.
    pub last_epoch: Epoch,
    /// That of its spends, unless they need a later one.
    pub version: Version,
    pub tree: MemoryTree,
    pub roots: Vec<Root>,
    pub store: HashMap<Nullifier, Record>,
}

pub fn money(nanos: u64) -> Money {
    Money::from_nanos(nanos).unwrap()
}

pub fn digest() -> Element {
    7.into()
}

pub fn home(name: u64) -> Home {
    name.try_into().unwrap()
}

pub fn homes() -> Homes {
    Homes::new([1, 5, (1 << 56) - 1].map(home))
}

pub fn trapdoor(number: u8) -> Trapdoor {
    let [tau, alpha, beta, gamma, delta] =
        [1, 2, 3, 4, 5].map(|it| (100 * u64::from(number) + it).into());
    Trapdoor { tau, alpha, beta, gamma, delta }
}

pub fn split(count: u8, each: u64) -> Option<Send> {
    Some(Send::Split {
        count,
        each: money(each),
        first: TicketId::first(12, 500),
        home: home(5),
        lead: LEAD,
    })
}

pub fn transfer(to: &Address, amount: u64) -> Option<Send> {
    Some(Send::Transfer { amount: money(amount), to: to.clone(), lead: LEAD })
}

/// What a restored snapshot draws, each time.
pub fn repeated() -> Stream {
    Stream::of("snapshot", &[])
}

impl Generation {
    fn new(number: u8, design: Design) -> Self {
        let seed = [number; 32];
        let (file, verifying) = set_up(&seed, &trapdoor(number), design, &LOOKBACKS);
        let public =
            PublicKeys::new(&DEPLOYMENT, &LOOKBACKS, &public_key(&seed), &verifying).unwrap();
        let keys =
            SecretKeys::new(public.clone(), &seed, (number > 2).then_some(&[number - 1; 32]))
                .unwrap();
        let verifier = |engine| Verifier::of_spends(&keys, engine, tree_verifier(engine)).unwrap();
        Self {
            number,
            first_epoch: 10 * (Epoch::from(number) - 1),
            prover: Prover::new(public, file.clone()).unwrap(),
            verifiers: Engine::available().map(verifier).collect(),
            crossing: OnceLock::new(),
            file,
            verifying,
            keys,
        }
    }

    pub fn public(&self) -> &PublicKeys {
        self.keys.public()
    }

    pub fn crossing_statement(&self) -> TreeStatement {
        if self.number > 2 {
            TreeStatement::Gate
        } else {
            TreeStatement::Bridge(*OLD_KEY.public_key())
        }
    }

    pub fn crossing(&self) -> &(CrossingProver, Vec<Verifier>) {
        self.crossing.get_or_init(|| {
            let (file, verifying) =
                set_up_crossing(&trapdoor(self.number), self.crossing_statement());
            let verifier =
                |it| Verifier::of_crossings(&self.keys, &verifying, it, tree_verifier(it)).unwrap();
            let prover = CrossingProver::new(self.crossing_statement(), &verifying, &file).unwrap();
            (prover, Engine::available().map(verifier).collect())
        })
    }

    /// On every engine, which must agree.
    pub fn sign_all(&self, records: &[Record]) -> Vec<Option<RefundTicket>> {
        agreed(
            Engine::available().map(|engine| Issuer::new(&self.keys, engine).issue_batch(records)),
        )
    }

    pub fn sign(&self, record: &Record) -> RefundTicket {
        self.sign_all(std::slice::from_ref(record)).remove(0).unwrap()
    }

    pub fn verify_all(&self, offers: &[Offer], is_crossing: bool) -> Vec<Result<(), Rejection>> {
        let verifiers = if is_crossing { &self.crossing().1 } else { &self.verifiers };
        let in_turn: crate::Beside = &|first, second| (second(), first()).1;
        let each_way =
            |it: &Verifier| [it.verify_sharing(offers, Some(in_turn)), it.verify_batch(offers)];
        agreed(verifiers.iter().flat_map(each_way))
    }
}

fn tree_verifier(
    engine: Engine,
) -> impl Fn(&quietmeter_verifier::VerifyingKey) -> quietmeter_verifier::Verifier {
    move |key| quietmeter_verifier::Verifier::with_engine(key, engine)
}

fn agreed<T: PartialEq + std::fmt::Debug>(mut all: impl Iterator<Item = T>) -> T {
    let first = all.next().unwrap();
    all.for_each(|other| assert_eq!(other, first, "the engines disagree"));
    first
}

impl World {
    pub fn new(generation: &'static Generation) -> Self {
        let (tree, roots, store) = <_>::default();
        Self {
            generation,
            epoch: 12,
            last_epoch: Epoch::MAX,
            version: Version::Three,
            tree,
            roots,
            store,
        }
    }

    /// With a depositor of a dollar, and the note that its deposit's first spend gave.
    pub fn start(generation: &'static Generation) -> (Self, User, Note) {
        let mut world = Self::new(generation);
        let (user, note) = world.open(DOLLAR);
        (world, user, note)
    }

    pub fn deposit(&mut self, amount: u64, opened: Epoch) -> User {
        let secret = WalletSecret::from_bytes(&std::array::from_fn(|i| {
            (i == 0) as u8 * (1 + self.roots.len() as u8)
        }))
        .unwrap();
        let ticket = secret.deposit_ticket(opened, 0);
        let commitment = secret.commitment_in(Form::of(opened, Some(10)), ticket);
        let leaf = self.tree.append(&Leaf { commitment, amount: money(amount) }).unwrap();
        self.roots.push(self.tree.path(leaf).unwrap().root());
        User { account: Account::of(&secret, &DEPLOYMENT), secret, ticket, leaf }
    }

    pub fn open(&mut self, amount: u64) -> (User, Note) {
        let user = self.deposit(amount, self.epoch);
        let (plan, proof) = self.entry(&user);
        let note = self.pay(&user, &plan, Some(&proof), 0).unwrap().next;
        (user, note)
    }

    pub fn path(&self, user: &User) -> Path {
        self.tree.path(user.leaf).unwrap()
    }

    pub fn scene(&self, window: usize) -> Scene {
        let (epoch, height) = (self.epoch, self.roots.len() as u64 - 1);
        let floor = epoch.saturating_sub(LOOKBACKS[window]).max(self.generation.first_epoch);
        Scene { epoch, named: epoch.min(self.last_epoch), floor, height }
    }

    pub fn member(&self, user: &User) -> TreeProof {
        let standing = Standing::Member {
            secret: user.secret.clone(),
            ticket: user.ticket,
            path: self.path(user),
        };
        self.generation.prover.prove_tree(&standing).unwrap()
    }

    pub fn entry(&self, user: &User) -> (Plan, TreeProof) {
        let (secret, ticket, path) = (user.secret.clone(), user.ticket, self.path(user));
        let plan = self.plan_entry(Entry::deposit(&secret, ticket, path.leaf().amount));
        let standing = Standing::Deposit {
            secret,
            ticket,
            path,
            epoch: plan.scene.named,
            floor: plan.scene.floor,
        };
        (plan, self.generation.prover.prove_tree(&standing).unwrap())
    }

    pub fn crossing(&self, user: &User, sent: u64) -> Crossing {
        let (secret, path, switch) =
            (user.secret.clone(), self.path(user), self.generation.first_epoch);
        Crossing {
            secret,
            deposit_ticket: user.ticket,
            path,
            switch,
            epoch: self.epoch,
            sent: money(sent),
            old: None,
        }
    }

    pub fn plan(&self, note: &Note, reserve: u64) -> Plan {
        self.plan_of(Funds::Note(note.clone()), reserve, 0)
    }

    pub fn plan_entry(&self, entry: Entry) -> Plan {
        self.plan_of(Funds::Entry(entry), FEE, 2)
    }

    fn plan_of(&self, funds: Funds, reserve: u64, window: usize) -> Plan {
        let (reserve, scene) = (money(reserve), self.scene(window));
        Plan {
            funds,
            incoming: None,
            send: None,
            next_home: Home::NONE,
            reserve,
            payout: None,
            scene,
        }
    }

    fn version_of(&self, plan: &Plan) -> Version {
        if self.version == Version::Four { self.version } else { plan.version() }
    }

    /// Whether or not the plan is true.
    pub fn draft(&self, user: &User, plan: &Plan, tree: Option<&TreeProof>) -> Draft {
        let (keys, file) = (self.generation.public(), self.generation.prover.file());
        Draft::unchecked(
            self.version_of(plan),
            keys,
            &file.tables,
            &user.account,
            plan,
            tree,
            &mut fresh(),
        )
        .unwrap()
    }

    pub fn offer<'a>(&self, proof: &'a NoteProof) -> Offer<'a> {
        let height = proof.terms().height.unwrap_or_default();
        let root = self.roots.get(height as usize).copied().unwrap_or(Root(1.into()));
        let claim = Claim { epoch: proof.claim().epoch.min(self.last_epoch), ..proof.claim() };
        Offer { proof, claim, root, digest: digest() }
    }

    /// What the parser refuses counts as malformed.
    pub fn verify(&self, bytes: &[u8]) -> Result<NoteProof, Rejection> {
        let proof = NoteProof::from_bytes(bytes).map_err(|_| Rejection::Malformed)?;
        let is_crossing = matches!(proof.terms().source, Source::Gate | Source::Bridge);
        self.generation.verify_all(&[self.offer(&proof)], is_crossing)[0].map(|()| proof)
    }

    pub fn refusal(&self, draft: &Draft) -> Option<Rejection> {
        self.verify(&draft.prove(digest(), &mut fresh())).err()
    }

    /// The parts of the statement that the draft's secrets do not satisfy.
    pub fn broken(&self, draft: &Draft) -> Vec<&'static str> {
        let all = equations(&draft.terms, draft.window, &draft.secrets, Scalar::ONE);
        let point = |of| match of {
            Of::Keyed(at, key) => draft.points[at] * self.generation.keys.expose(key).unwrap(),
            of => draft.point(of),
        };
        let holds = |terms: &[(Of, Scalar)]| {
            terms.iter().map(|(of, it)| point(*of) * it).sum::<Point>().is_identity()
        };
        let mut names: Vec<_> = all.into_iter().filter(|it| !holds(&it.1)).map(|it| it.0).collect();
        names.dedup();
        names
    }

    /// A cheat must break just the part that is meant to stop it, and be refused.
    #[track_caller]
    pub fn fails(&self, draft: &Draft, part: &str) {
        assert_eq!(self.broken(draft), [part]);
        assert_eq!(self.refusal(draft), Some(Rejection::False));
    }

    /// What the store would decide of an honest wallet's spend.
    pub fn record(
        &self,
        user: &User,
        plan: &Plan,
        tree: Option<&TreeProof>,
        charge: u64,
    ) -> Result<Record, Rejection> {
        let draft = self
            .generation
            .prover
            .draft_with(self.version_of(plan), &user.account, plan, tree, &mut fresh())
            .unwrap();
        let (claim, spend) = (draft.claim(), draft.finish(digest()));
        assert_eq!(claim, spend.claim);
        let proof = self.verify(&spend.to_bytes())?;
        Ok(Record {
            refund: Refund::after(&self.offer(&proof).claim, money(charge)).unwrap(),
            annex: spend.annex(),
        })
    }

    /// A whole call, over the wire formats. It panics if the nullifier is spent.
    pub fn pay(
        &mut self,
        user: &User,
        plan: &Plan,
        tree: Option<&TreeProof>,
        charge: u64,
    ) -> Result<Settled, Rejection> {
        let record = self.record(user, plan, tree, charge)?;
        let nullifier = record.refund.nullifier;
        assert!(self.store.insert(nullifier, record).is_none(), "it was spent twice");
        Ok(self.follow(&user.account, plan.funds.ticket(), nullifier).unwrap())
    }

    /// What any copy of the wallet learns from a look-up.
    pub fn follow(
        &self,
        account: &Account,
        ticket: TicketId,
        nullifier: Nullifier,
    ) -> Option<Settled> {
        let signed = self.generation.sign(self.store.get(&nullifier)?).to_string().parse().unwrap();
        account.settle(self.generation.public(), ticket, nullifier, &signed, &homes()).ok()
    }

    /// The note at `place` of a record that has the state of `like`, which is at that place of `own`.
    pub fn resigned(
        &self,
        (record, place): (&Record, usize),
        (own, own_place): (&Record, usize),
        like: &Note,
    ) -> Note {
        let signed = self.generation.sign(record);
        let (messages, notes) = self.generation.public().checked(&signed).unwrap();
        let (before, mut note) = (crate::message::messages(own)[own_place], like.clone());
        *note.address.key += messages[place].offset - before.offset;
        note.amount =
            money(note.amount.nanos() - before.refund.nanos() + messages[place].refund.nanos());
        (note.born, note.signed.point) = (messages[place].epoch, notes[place][0]);
        note.signed.exponent = crate::group::decode_scalar(&notes[place][1]).unwrap();
        note
    }
}

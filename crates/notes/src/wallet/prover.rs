//! A generation's key files, loaded for proving.

use std::sync::OnceLock;

use quietmeter_circuit::ProveError;
use quietmeter_circuit::tree::{Crossing, Inputs, Standing, TreeProver, TreeStatement};
use quietmeter_protocol::notes::{Source, Stream, Version};

use super::{Account, Draft, Funds, Plan, TreeProof};
use crate::files::{SpendFile, crossing_key};
use crate::group::fresh;
use crate::{Design, KeyError, PublicKeys};

/// Makes one generation's spends. Threads should share one.
pub struct Prover {
    keys: PublicKeys,
    file: Vec<u8>,
    /// Of a member and of a deposit. Each is read when it is first needed.
    trees: [OnceLock<Result<TreeProver, KeyError>>; 2],
}

/// Makes the tree proofs of one generation's gates.
pub struct CrossingProver(TreeProver);

impl Prover {
    /// `file` must have passed [`PublicKeys::check_file`], in this process or an earlier one.
    pub fn new(keys: PublicKeys, file: Vec<u8>) -> Result<Self, KeyError> {
        keys.split(&file)?;
        Ok(Self { keys, file, trees: <_>::default() })
    }

    /// Those of its generation.
    pub fn keys(&self) -> &PublicKeys {
        &self.keys
    }

    /// Whether the spend of a note takes one. That of an entry always does.
    pub fn needs_tree_proof(&self) -> bool {
        self.keys.design() == Design::EverySpend
    }

    /// It takes as long as a hundred spends, on the current rayon pool. The proof is checked (N12).
    pub fn prove_tree(&self, standing: &Standing) -> Result<TreeProof, ProveError> {
        let which = usize::from(matches!(standing, Standing::Deposit { .. }));
        let read = || self.keys.tree_key(&self.file(), which).map(TreeProver::new);
        let prover = self.trees[which].get_or_init(read).as_ref();
        let prover = prover.map_err(|_| ProveError::Plan("the key file is damaged"))?;
        Ok(TreeProof::new(prover.statement().source(), prover.prove(standing)?))
    }

    /// Does all of a spend's work that needs no request. `tree` is a member's proof for a note, or
    /// the entry's own, and must be of this generation.
    pub fn draft(
        &self,
        account: &Account,
        plan: &Plan,
        tree: Option<&TreeProof>,
    ) -> Result<Draft, ProveError> {
        self.draft_with(plan.version(), account, plan, tree, &mut fresh())
    }

    /// The same in any version, and with the caller's randomness, which only test vectors should fix.
    pub fn draft_with(
        &self,
        version: Version,
        account: &Account,
        plan: &Plan,
        tree: Option<&TreeProof>,
        random: &mut Stream,
    ) -> Result<Draft, ProveError> {
        plan.check()?;
        let tree = if self.needs_tree_proof() || plan.funds.source() != Source::Note {
            // All showings of a proof of something else would be refused alike, and so be linked.
            let tree = tree.filter(|tree| is_about(tree, account, plan));
            Some(tree.ok_or(ProveError::Plan("the spend has no tree proof of its own"))?)
        } else {
            None
        };
        Draft::unchecked(version, &self.keys, &self.file().tables, account, plan, tree, random)
    }

    pub(crate) fn file(&self) -> SpendFile<'_> {
        self.keys.split(&self.file).expect("its length was checked")
    }
}

fn is_about(tree: &TreeProof, account: &Account, plan: &Plan) -> bool {
    let mut inputs = Inputs::of_member(tree.root(), account.owner());
    if let Funds::Entry(entry) = &plan.funds {
        let (epoch, floor) = (plan.scene.named, plan.scene.floor);
        inputs = Inputs { epoch, floor, name: entry.name, credit: entry.credit, ..inputs };
    }
    tree.source() == plan.funds.source() && *tree.inputs() == inputs
}

impl CrossingProver {
    /// `file` must have passed [`check_crossing_file`](crate::check_crossing_file).
    pub fn new(statement: TreeStatement, verifying: &[u8], file: &[u8]) -> Result<Self, KeyError> {
        Ok(Self(TreeProver::new(crossing_key(statement, verifying, file)?)))
    }

    /// As [`Prover::prove_tree`].
    pub fn prove_tree(&self, crossing: &Crossing) -> Result<TreeProof, ProveError> {
        Ok(TreeProof::new(self.0.statement().source(), self.0.prove_crossing(crossing)?))
    }
}

//! The nodes beside one leaf's way to the root.

use std::array::from_fn;
use std::cmp::Ordering;
use std::sync::LazyLock;

use blstrs::Scalar;
use ff::Field;
use quietmeter_protocol::{Element, Root};
use serde::{Deserialize, Serialize};

use super::tile::Node;
use super::{ARITY, DEPTH, Leaf, ancestor, parent};
use crate::{to_element, to_scalar};

/// For each height, the four nodes that share a parent with a leaf's ancestor.
pub type Families = [[Scalar; ARITY]; DEPTH];

/// The one node at each height, the root's included, that the next leaf will change.
pub(super) type Edge = [Scalar; DEPTH + 1];

/// A node with no deposit under it, by height. An empty leaf is 0, which has no known preimage.
static EMPTY: LazyLock<[Scalar; DEPTH]> = LazyLock::new(|| {
    let mut next = Scalar::ZERO;
    from_fn(|_| {
        let node = next;
        next = parent([node; ARITY]);
        node
    })
});

/// Shows that a deposit is under a root. Only this module builds one, and it checks it first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Written", try_from = "Written")]
pub struct Path {
    pub(super) leaf: Leaf,
    pub(super) families: Box<Families>,
    pub(super) root: Root,
}

impl Path {
    pub fn leaf(&self) -> Leaf {
        self.leaf
    }

    pub fn families(&self) -> &Families {
        &self.families
    }

    pub fn root(&self) -> Root {
        self.root
    }
}

/// A path, as it travels to a prover in another worker.
type Written = (Leaf, [[Element; ARITY]; DEPTH]);

impl From<Path> for Written {
    fn from(path: Path) -> Self {
        (path.leaf, path.families.map(|family| family.map(to_element)))
    }
}

impl TryFrom<Written> for Path {
    type Error = &'static str;

    fn try_from((leaf, families): Written) -> Result<Self, Self::Error> {
        let families = Box::new(families.map(|family| family.map(to_scalar)));
        let up = |node, family: &[Scalar; ARITY]| family.contains(&node).then(|| parent(*family));
        let root = families.iter().try_fold(leaf.hash(), up).ok_or("the path is broken")?;
        Ok(Self { leaf, families, root: Root(to_element(root)) })
    }
}

/// The finished members of each family above the leaf at `index`. They are true of every later tree.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Branch {
    pub index: u64,
    pub finished: [Vec<Element>; DEPTH],
}

impl Branch {
    fn first_position(&self, height: usize) -> u64 {
        ancestor(self.index, height + 1) * ARITY as u64
    }

    /// Keeps `node` if it is the next one missing. What is already known is never replaced.
    pub fn learn(&mut self, node: &Node) {
        if node.height < DEPTH {
            let known = self.finished[node.height].len();
            if known < ARITY && node.position == self.first_position(node.height) + known as u64 {
                self.finished[node.height].push(to_element(node.hash));
            }
        }
    }

    /// The family at `height` in the tree of `size` leaves, whose one changing node is `edge`.
    /// A finished node that was never learned reads as empty, and so fails [`Self::families`].
    pub fn family(&self, height: usize, size: u64, edge: Scalar) -> [Scalar; ARITY] {
        let first = self.first_position(height);
        from_fn(|member| match (first + member as u64).cmp(&ancestor(size, height)) {
            Ordering::Less => {
                self.finished[height].get(member).map_or(EMPTY[height], |node| to_scalar(*node))
            }
            Ordering::Equal => edge,
            Ordering::Greater => EMPTY[height],
        })
    }

    /// All families in the tree of `size` leaves, if each hashes to its place in the next.
    pub fn families(&self, size: u64, edge: &Edge) -> Option<Families> {
        let families: Families = from_fn(|height| self.family(height, size, edge[height]));
        let own = |height: usize| match families.get(height) {
            Some(family) => family[ancestor(self.index, height) as usize % ARITY],
            None => edge[DEPTH],
        };
        (0..DEPTH).all(|height| parent(families[height]) == own(height + 1)).then_some(families)
    }

    /// The path of `leaf`, which must be the leaf at this branch's index.
    pub fn path(&self, leaf: Leaf, size: u64, edge: &Edge) -> Option<Path> {
        let families = Box::new(self.families(size, edge)?);
        let holds_leaf = families[0][self.index as usize % ARITY] == leaf.hash();
        holds_leaf.then(|| Path { leaf, families, root: Root(to_element(edge[DEPTH])) })
    }
}

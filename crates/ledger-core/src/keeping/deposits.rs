//! D10: the keepers hold the deposits and the heads, and a restored ledger takes theirs in place of its own.
//!
//! A keeper's list is of encrypted rows. Its signed record has their hash, by which the keeper checks its disk,
//! and the root and the hash of payments, by which a restored ledger checks what it has taken in.

use std::collections::VecDeque;
use std::io;

use quietmeter_credit::tree::Frontier;
use quietmeter_protocol::{Epoch, Generation, Head, Notices, Root};
use serde::{Deserialize, Serialize};

use super::cipher::{Cipher, Text};
use super::{Record, Wait};
use crate::checkpoints;
use crate::deposit::{Funded, PaymentsHash};
use crate::milestone::Milestone;
use crate::payouts::Tally;
use crate::state::{AppendLeaves, Leaves, State};

/// The size of a lost tree that nobody remembers. No other reaches it.
const UNKNOWN: u64 = u64::MAX;

/// Stands for the first so many deposits, with their payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub size: u64,
    root: Root,
    payments: PaymentsHash,
}

/// What a [`Record`] says of the deposits, to the ledger alone.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub digest: Digest,
    heads: VecDeque<Head>,
    lost_in: Option<Generation>,
}

/// The same as a keeper has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Listing {
    rows: Tally,
    /// Encrypted.
    summary: Vec<u8>,
}

impl Record {
    /// Adds the deposits of `state`, whose record this is. `rows` is the tally of their rows.
    pub fn with_deposits(mut self, state: &State, rows: Tally, cipher: &Cipher) -> Self {
        let digest = state.digest();
        assert_eq!(rows.count, digest.size, "the list has every deposit");
        let summary = Summary { digest, heads: state.heads.clone(), lost_in: state.added.lost_in };
        let text = postcard::to_stdvec(&summary).expect("it is plain data");
        let summary = cipher.encrypt(Text::Summary, self.rank().1, &text);
        self.listing = Some(Listing { rows, summary });
        self
    }

    /// The tally of the rows that a keeper must have synced before it. `None` in a record of format 5 or earlier.
    pub fn rows(&self) -> Option<Tally> {
        self.listing.as_ref().map(|it| it.rows)
    }

    /// While its ledger waited for a rotation: a milestone that no tree reaches unless it has the lost deposits.
    pub(super) fn of_lost_deposits(
        &self,
        summary: &Summary,
        notices: &Notices,
    ) -> Option<Milestone> {
        let waits = summary.lost_in == Some(notices.schedule().of(self.milestone.head.epoch));
        // 0.5.0 did not note what it had lost.
        let missed = self.missed.unwrap_or((UNKNOWN, summary.digest.root));
        waits.then(|| self.milestone.clone().with_tree(missed))
    }

    /// `None` likewise. The record must be this ledger's own.
    pub fn summary(&self, cipher: &Cipher) -> Option<Summary> {
        let text = cipher.decrypt(Text::Summary, self.rank().1, &self.listing.as_ref()?.summary);
        let text = text.expect("the key that signs a record has encrypted it");
        Some(postcard::from_bytes(&text).expect("no earlier release reads a later one's record"))
    }
}

impl State {
    fn digest(&self) -> Digest {
        let size = self.frontier.size();
        Digest { size, root: self.root(), payments: self.added.payments }
    }

    /// The deposits and heads of `record`, if a restored ledger is to take those in place of its own. It keeps its own if
    /// they begin with just those, and its file had confirmed more. The keepers have then lost some, as in an earlier
    /// restore from an older backup.
    pub fn summary_to_take(
        &self,
        record: &Record,
        cipher: &Cipher,
        leaves: &impl Leaves,
    ) -> io::Result<Option<Summary>> {
        let Some(summary) = record.summary(cipher) else { return Ok(None) };
        let (Digest { size, root, .. }, recovery) = (summary.digest, self.added.keeping.recovery);
        let has_more = recovery.is_some_and(|it| !it.is_mixed && it.confirmed > size);
        Ok((!has_more || leaves.root_at(size)? != root).then_some(summary))
    }

    /// The index from which a restored ledger needs the deposits of `source`, unless it has just those. It
    /// first tries to go on from its own, and begins again if they do not lead there.
    pub fn wants_deposits(&self, source: &Digest) -> Option<u64> {
        match self.frontier.size() {
            size if size < source.size => Some(size),
            _ => (self.digest() != *source).then_some(0),
        }
    }

    /// Why the ledger takes no deposit and redeems no voucher, if a restore has lost deposits. What was
    /// drawn from those is credit like any other until a rotation, which caps each wallet at its deposits.
    pub fn wait_for_rotation(&self) -> Option<Wait> {
        (self.added.lost_in == Some(self.generation())).then(|| Wait {
            problem: "the restored ledger has lost deposits, whose credit can be spent until the refund key is \
                      replaced, and it takes no deposit and redeems no voucher until then"
                .into(),
            advice: "If you have a newer backup, restore that first. Otherwise restart the gateways, run `quietmeter \
                     rotate --now`, and have billing send again every deposit since the backup."
                .into(),
        })
    }

    /// The epoch from which a code's lifetime counts, if it was `opened` then. That of a code whose deposit may have been
    /// lost begins again with the rotation, since billing can repeat it only after that.
    pub fn life_begins(&self, opened: Epoch) -> Epoch {
        let rotated = self.added.lost_in.and_then(|it| self.added.schedule.first_epoch(it + 1));
        rotated.filter(|it| *it <= self.head().epoch).map_or(opened, |it| it.max(opened))
    }

    /// Returns whether the page was wanted. Nobody is told of it until all of `source` has come.
    pub(super) fn take_deposits(
        &mut self,
        source: &Digest,
        from: u64,
        page: &[Funded],
        leaves: &mut impl AppendLeaves,
    ) -> io::Result<bool> {
        if self.wants_deposits(source) != Some(from) {
            return Ok(false);
        }
        if from < self.frontier.size() {
            (self.frontier, self.deposited, self.added.payments) = Default::default();
            self.heads = [first_head(self.head().epoch)].into();
            self.added.keeping.replantings += 1;
        }
        for (leaf, payment) in page.iter().take((source.size - from) as usize) {
            self.append(leaf, *payment, leaves)?;
        }
        Ok(true)
    }

    /// Takes the heads of `summary`, whose deposits it has, and of any milestone that was `seen` and that its
    /// tree leads to. Returns the largest tree that it misses of those, and of the head that its own file had `shown`.
    pub(super) fn take_heads(
        &mut self,
        summary: Option<&Summary>,
        seen: &[Milestone],
        shown: Option<Head>,
        leaves: &impl Leaves,
    ) -> io::Result<Option<(u64, Root)>> {
        // An epoch comes only with its notices (K4).
        let (epoch, own) = (self.head().epoch, self.frontier.size());
        let holds = |(size, root)| io::Result::Ok(size <= own && leaves.root_at(size)? == root);
        let heads = shown.into_iter().chain(seen.iter().map(|it| it.head));
        let mut missed = None::<(u64, Root)>;
        for tree in
            heads.map(|it| (it.size, it.root)).chain(seen.iter().filter_map(Milestone::tree))
        {
            if !holds(tree)? && missed.is_none_or(|largest| largest.0 < tree.0) {
                missed = Some(tree);
            }
        }
        if let Some(Summary { digest, heads, lost_in }) = summary {
            assert_eq!(*digest, self.digest(), "it would mint to take any other deposits");
            (self.heads, self.added.lost_in) = (heads.clone(), *lost_in);
        }
        for head in seen.iter().map(|it| it.head) {
            if holds((head.size, head.root))? && head.height >= self.head().height {
                self.heads.retain(|own| own.size < head.size);
                self.admit(head);
            }
        }
        // Wallets may have seen this root with a later checkpoint than any of these heads has.
        self.admit(checkpoints::at_newest(Head { epoch, ..self.head() }));
        Ok(missed)
    }
}

/// That of an empty tree.
pub(crate) fn first_head(epoch: Epoch) -> Head {
    Head { height: 0, root: Frontier::default().root(), size: 0, epoch, checkpoint: 0, ahead: 0 }
}

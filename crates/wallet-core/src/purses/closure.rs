//! The state of one closing (F5).

use quietmeter_protocol::Epoch;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Key;
use super::pace::Backoff;

/// A closing that is under way. Any number of devices may close one purse at once.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Closure {
    /// The page that listed the rest which it began from, if it did.
    pub basis: Option<u64>,
    /// When it began.
    pub epoch: Epoch,
    #[serde(serialize_with = "write_stage", deserialize_with = "read_stage")]
    pub stage: Stage,
    /// The calls of other copies that it has looked up, and the most lanes that it has had.
    pub walked: u32,
    pub lanes: u32,
    #[serde(skip)]
    pub key: Key,
    #[serde(skip)]
    pub pace: Pace,
    #[serde(skip)]
    pub pause: Backoff,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Stage {
    /// Searching for its newest page.
    #[default]
    Find,
    /// Looking up its draw, since it has no page.
    Seed,
    /// Spending its head, so that its holder files no more pages. So many more of the head's spends can be
    /// met before a later page is to be expected.
    Stop(i8),
    /// Searching again, so as to look up as few calls as can be.
    FindAgain,
    /// Following and merging its lanes.
    Sweep,
    /// Merging the lanes that this device knew as the holder. It looks up no call.
    Own,
}

/// How its last step has left it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Pace {
    /// It waits for a call or for the owner's word, or keeps failing.
    #[default]
    HeldUp,
    /// It will finish within moments, so a page waits for it.
    UnderWay,
    /// All that can be moved has been, and a page can say so.
    Finished,
}

impl Closure {
    pub fn is_own(&self) -> bool {
        self.stage == Stage::Own
    }

    /// Until then a page may replace its lanes.
    pub fn is_sweeping(&self) -> bool {
        matches!(self.stage, Stage::Sweep | Stage::Own)
    }

    pub fn is_finished(&self) -> bool {
        self.pace == Pace::Finished
    }
}

/// Records have [`Stage::Own`] as a flag before a sweep.
fn write_stage<S: Serializer>(stage: &Stage, to: S) -> Result<S::Ok, S::Error> {
    if *stage == Stage::Own { (true, Stage::Sweep) } else { (false, *stage) }.serialize(to)
}

fn read_stage<'a, D: Deserializer<'a>>(from: D) -> Result<Stage, D::Error> {
    let (is_own, stage) = Deserialize::deserialize(from)?;
    Ok(if is_own && stage == Stage::Sweep { Stage::Own } else { stage })
}

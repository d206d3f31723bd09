//! Works out the pace of one pool from its calls at all gateways. No clock or socket is involved.
//!
//! The servers keep their own queue. The pace falls so steeply with its length that a few busy addresses or
//! a hundred all keep it short, and never empty.

use std::time::Duration;

/// How often gateways count, tell each other, and are asked by relays.
pub const PERIOD: Duration = Duration::from_millis(100);
/// With every slot taken and no queue, an address may send so many times what the pool can run.
const KEENNESS: f64 = 2.0;
/// The pace falls by this factor for each *span* that a new call would wait: a mean call, or [`LEAST_SPAN`].
const STEEPNESS: f64 = 16.0;
/// In seconds. A change of pace takes about a third of this to show, and a tighter rein would swing.
const LEAST_SPAN: f64 = 0.5;
/// Free slots count as a negative wait, down to this.
const FEWEST_SPANS: f64 = -0.5;
/// Only callers that the pace cannot hold, such as a crowd of new ones, make the wait so long.
const MOST_SPANS: f64 = 4.0;
/// The mean is of about so many calls, or of as many as there are slots.
const MEMORY: f64 = 16.0;

/// A pool's calls at one gateway, or at all.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Load {
    pub open: u32,
    /// Since the last count.
    pub ended: u32,
}

impl Load {
    pub fn plus(self, other: Self) -> Self {
        let (open, ended) =
            (self.open.saturating_add(other.open), self.ended.saturating_add(other.ended));
        Self { open, ended }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Governor {
    /// Recent calls, and the seconds for which they have held slots. No gateway sees when a call leaves the queue.
    ended: f64,
    worked: f64,
    slots: f64,
    open: f64,
}

impl Default for Governor {
    /// It begins as if one call had taken a second.
    fn default() -> Self {
        Self { ended: 1.0, worked: 1.0, slots: 1.0, open: 0.0 }
    }
}

impl Governor {
    /// Comes once a [`PERIOD`]. The pool runs so many calls at once as it has `slots`.
    pub fn count(&mut self, Load { open, ended }: Load, slots: u32) {
        assert!(slots > 0, "a pool has a slot");
        (self.open, self.slots) = (open.into(), slots.into());
        self.worked += self.open.min(self.slots) * PERIOD.as_secs_f64();
        self.ended += f64::from(ended);
        let kept = (MEMORY.max(self.slots) / self.ended).min(1.0);
        (self.ended, self.worked) = (kept * self.ended, kept * self.worked);
    }

    /// In seconds. Calls that are much shorter than a period can all be missed.
    fn mean_call(&self) -> f64 {
        (self.worked / self.ended).max(0.001)
    }

    /// How long a new call would wait.
    fn spans(&self) -> f64 {
        (self.open / self.slots - 1.0) * self.mean_call() / self.mean_call().max(LEAST_SPAN)
    }

    /// Turns a second for each address.
    pub fn pace(&self) -> f64 {
        let slowing = STEEPNESS.powf(self.spans().clamp(FEWEST_SPANS, MOST_SPANS));
        KEENNESS * self.slots / self.mean_call() / slowing
    }

    /// Whether new calls should be refused.
    pub fn is_swamped(&self) -> bool {
        self.spans() > MOST_SPANS
    }
}

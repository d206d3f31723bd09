//! Stretches a node's time limits while the other members are too far away for the usual ones.
//!
//! Limits that allowed for any distance would slow every failover, and Raft's are fixed when it starts.
//! So a node changes its pace by starting again, on the disk that it has just voted with.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use quietmeter_shardmap::majority;
use tokio::time::sleep;

use crate::limits::{
    FAR_FROM, FAR_STRETCH, NEAR_UP_TO, PEER_CALL, ROUNDS_TO_FAR, ROUNDS_TO_NEAR, TOUCH_EVERY,
};
use crate::raft::peers::PeerRequest;
use crate::raft::replica::Replica;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    Near,
    Far,
}

impl Pace {
    /// `limit` is for members that are near.
    pub fn allow(self, limit: Duration) -> Duration {
        match self {
            Self::Near => limit,
            Self::Far => FAR_STRETCH * limit,
        }
    }
}

/// Returns the other pace, once the distance has called for it in round after round.
pub async fn until_outdated(replica: &Replica) -> Pace {
    let (other, trips, rounds) = match replica.peers.pace {
        Pace::Near => (Pace::Far, FAR_FROM..Duration::MAX, ROUNDS_TO_FAR),
        // One node at a time, so that the others serve meanwhile.
        Pace::Far => (Pace::Near, Duration::ZERO..NEAR_UP_TO, rand::random_range(ROUNDS_TO_NEAR)),
    };
    let mut in_a_row = 0;
    while in_a_row < rounds {
        sleep(TOUCH_EVERY).await;
        let trip = round_trip(replica).await;
        in_a_row = if trip.is_some_and(|trip| trips.contains(&trip)) { in_a_row + 1 } else { 0 };
    }
    other
}

/// To the nearest majority. `None` if none answers.
async fn round_trip(replica: &Replica) -> Option<Duration> {
    let (members, asked) = (replica.members(), Instant::now());
    let nearer = majority(members.len()).checked_sub(2)?;
    // A node answers this from memory, also while it rejoins.
    let answers = replica.peers.poll(members, &PeerRequest::Heard, PEER_CALL);
    answers.skip(nearer).next().await.map(|_| asked.elapsed())
}

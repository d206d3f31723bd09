//! The ledger's side of keeping: the wait after a start, and holding answers until they are kept.
//!
//! The rules are in [`quietmeter_ledger_core::keeping`]. Each node hears the keepers for itself, and one that
//! they cannot reach goes by its peers and the log.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use metrics::gauge;
use parking_lot::Mutex;
use quietmeter_ledger_client::limits::ROWS_PER_PAGE;
use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_core::keeping::{DEPOSITS_SINCE, Entry, Hearing, Keeper, Ruling, Wait};
use quietmeter_ledger_core::map::MapGate;
use quietmeter_ledger_core::state::{Change, State};
use quietmeter_shardmap::{Duty, majority};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::duties::calendar::date;
use crate::limits::{
    HEARING, KEEPER_SILENCE, KEPT_ENTRY_DELAY, KEPT_WITHIN, PEER_CALL, PEER_POLL, RETRY,
    ROLL_AFTER, TOUCH_EVERY,
};
use crate::raft::peers::{PeerRequest, unavailable};
use crate::raft::replica::Replica;
use crate::serve::exit;

pub struct Keepers {
    pub hearing: watch::Sender<Hearing>,
    pub map_gate: Mutex<MapGate>,
    /// When each store node was last heard, and how many deposits it holds, if its release holds any.
    callers: Mutex<BTreeMap<String, (Instant, Option<u64>)>>,
}

impl Keepers {
    pub fn new(is_new: bool) -> Self {
        Self {
            hearing: watch::Sender::new(Hearing::new(is_new)),
            map_gate: Mutex::default(),
            callers: Mutex::default(),
        }
    }

    /// Call it once the ledger is known to have all that the store node shows.
    pub fn hear(&self, name: &str, keeper: Keeper, deposits: Option<u64>, state: &State) {
        if state.map.node_named(name).is_some() {
            self.callers.lock().insert(name.to_owned(), (Instant::now(), deposits));
            self.hearing.send_if_modified(|it| it.hear(name, keeper, state));
        }
    }

    /// Whether the ledger can depend on keepers that hold the deposits, with no pause for their copies (D10).
    /// Any store node may be given a keeper's seat, and a silent one may come back on the release that it left with.
    pub fn can_keep(&self, state: &State) -> bool {
        let (callers, seats) = (self.callers.lock(), state.seats());
        let has_copied = |name: &String| {
            let held = callers.get(name).and_then(|(_, deposits)| *deposits);
            held.is_some_and(|held| held.saturating_add(ROWS_PER_PAGE) >= state.frontier.size())
        };
        let mut serving = state.map.nodes().filter(|(_, node)| node.duty == Duty::Serving);
        serving.all(|(_, node)| callers.contains_key(&node.spec.name))
            && callers.values().all(|(_, deposits)| deposits.is_some())
            && seats.iter().filter(|(name, _)| has_copied(name)).count() >= majority(seats.len())
            && seats.iter().all(|(name, _)| has_copied(name) || !callers.contains_key(name))
    }

    pub fn are_awaited(&self) -> bool {
        self.hearing.borrow().is_waiting()
    }

    fn next_roll(&self, state: &State) -> Option<Entry> {
        let callers = self.callers.lock();
        let is_in_touch = |name: &str| {
            callers.get(name).is_some_and(|(at, deposits)| {
                at.elapsed() < ROLL_AFTER && (deposits.is_some() || state.format < DEPOSITS_SINCE)
            })
        };
        self.hearing.borrow().next_roll(state, is_in_touch)
    }

    fn forget_the_silent(&self) {
        let mut callers = self.callers.lock();
        for (name, _) in callers.extract_if(.., |_, (at, _)| at.elapsed() > KEEPER_SILENCE) {
            self.hearing.send_modify(|hearing| hearing.forget(&name));
        }
    }
}

impl Replica {
    /// Fails while this node waits for its keepers (D5, D6), unless that ends in a moment.
    pub async fn check_wait(&self) -> Result<(), Failure> {
        let has_ended = self.when(HEARING, |hearing, _| !hearing.is_waiting()).await;
        if has_ended { Ok(()) } else { Err(unavailable(self.wait())) }
    }

    /// Succeeds once so many facts are kept, if that is soon. Only then may they be revealed (D1).
    pub async fn until_kept(&self, facts: u64) -> Result<(), Failure> {
        self.until(|hearing, state| {
            !hearing.is_waiting() && state.may_reveal(facts, hearing.kept(state))
        })
        .await
        .map(|()| exit::note_wait())
    }

    /// Likewise, and the log says so, by which watchers have the heads and notices among them (D2).
    pub async fn until_shown(&self, facts: u64) -> Result<(), Failure> {
        self.until(|_, state| state.may_reveal(facts, state.added.keeping.kept)).await
    }

    /// Whom this node waits for, given that it does.
    pub fn wait(&self) -> Wait {
        let (state, hearing) = (&self.applied().state, self.keepers.hearing.borrow());
        match hearing.is_waiting().then(|| hearing.ruling(state)) {
            None => hearing.hindrance(state),
            Some(Ruling::Waits(wait)) => wait,
            Some(_) => Wait {
                problem: "the ledger has heard its keepers, and is taking in what they have shown"
                    .into(),
                advice: "Wait.".into(),
            },
        }
    }

    /// Whether no leader may tick just now.
    pub fn stands_still(&self) -> bool {
        self.keepers.are_awaited() || self.applied().state.stands_still()
    }

    async fn until(&self, holds: impl Fn(&Hearing, &State) -> bool) -> Result<(), Failure> {
        let limit = self.paced(self.beside_syncs(KEPT_WITHIN));
        if self.when(limit, holds).await { Ok(()) } else { Err(unavailable(self.wait())) }
    }

    /// Whether something `holds` within `limit`.
    pub async fn when(&self, limit: Duration, holds: impl Fn(&Hearing, &State) -> bool) -> bool {
        let mut hearing = self.keepers.hearing.subscribe();
        let wait = async {
            loop {
                let applied = self.applied();
                if holds(&hearing.borrow_and_update(), &applied.state) {
                    return;
                }
                tokio::select! {
                    _ = hearing.changed() => {}
                    _ = self.applied_when(limit, |newer| newer.last != applied.last) => {}
                }
            }
        };
        timeout(limit, wait).await.is_ok()
    }

    /// The one way in which a node ends its wait on its own evidence. It commits `entry` first.
    pub async fn end_wait(&self, entry: Option<Entry>) -> Result<(), Failure> {
        self.account_for_shown().await?;
        let resumption = self.current().await?.state.resumption(entry.as_ref(), date());
        if let Some(entry) = entry {
            self.forward(Change::Keeping(entry)).await?;
            if self.current().await?.state.is_recovering() {
                return Err(unavailable("the restored ledger does not have all of those lists"));
            }
        }
        for change in resumption {
            self.forward(change).await?;
        }
        // If it has gone on without a keeper, it can then do so again.
        if let Some(roll) = self.keepers.next_roll(&self.current().await?.state) {
            self.forward(Change::Keeping(roll)).await?;
        }
        // No keeper and no watcher may be given a state from before those.
        self.current().await?;
        self.keepers.hearing.send_modify(Hearing::end);
        Ok(())
    }

    async fn follow_the_ruling(&self) -> Result<(), Failure> {
        if self.applied().state.is_recovering() {
            self.hold_for_witnesses().await?;
        }
        let state = &self.current().await?.state;
        let entry = {
            let hearing = self.keepers.hearing.borrow();
            match hearing.ruling(state) {
                Ruling::Ends => None,
                Ruling::Vouched { are_lists_lost } => Some(Entry::Vouched { are_lists_lost }),
                Ruling::AdoptsOwn => Some(hearing.own_adoption(state)),
                // The keeper is asked for its lists when it next calls.
                Ruling::Waits(_) | Ruling::Adopts { .. } => return Ok(()),
            }
        };
        self.end_wait(entry).await
    }

    /// So a node that restarts alone, or that the keepers cannot reach, does not wait for them.
    async fn follow_a_peer(&self) -> Result<(), Failure> {
        if self
            .peers
            .poll(self.members(), &PeerRequest::Witnessed, PEER_CALL)
            .next()
            .await
            .is_some()
        {
            // That one may have committed something first.
            self.current().await?;
            self.keepers.hearing.send_modify(Hearing::end);
        }
        Ok(())
    }
}

/// Returns once this node's wait has ended.
pub async fn await_keepers(replica: &Replica) {
    let by_itself = async {
        loop {
            replica
                .when(PEER_POLL, |it, state| !matches!(it.ruling(state), Ruling::Waits(_)))
                .await;
            let _ = replica.follow_the_ruling().await;
            sleep(RETRY).await;
        }
    };
    let by_a_peer = async {
        loop {
            let _ = replica.follow_a_peer().await;
            sleep(RETRY).await;
        }
    };
    let warn = async {
        loop {
            sleep(KEEPER_SILENCE).await;
            tracing::warn!("{}", replica.wait());
        }
    };
    tokio::select! {
        _ = async { tokio::join!(by_itself, by_a_peer, warn) } => {}
        _ = replica.when(Duration::MAX, |hearing, _| !hearing.is_waiting()) => {}
    }
}

/// Writes into the log how many facts are kept: at once if a head waits for that, and otherwise now and then.
pub async fn record_kept(replica: &Replica) {
    let kept = || {
        let state = &replica.applied().state;
        replica.keepers.hearing.borrow().kept(state)
    };
    loop {
        replica
            .when(Duration::MAX, |hearing, state| hearing.kept(state) > state.added.keeping.kept)
            .await;
        // A follower steps in only if the keepers cannot reach the leader.
        let (known, leads) = (kept(), replica.raft.is_leader());
        let is_recorded = |state: &State| state.added.keeping.kept >= known;
        let is_due = |it: &Hearing, state: &State| {
            is_recorded(state) || leads && state.is_released_by(it.kept(state))
        };
        replica
            .when(
                replica.paced(replica.beside_syncs(if leads {
                    KEPT_ENTRY_DELAY
                } else {
                    PEER_POLL
                })),
                is_due,
            )
            .await;
        if !is_recorded(&replica.applied().state) {
            match replica.forward(Change::Keeping(Entry::Kept(kept().max(known)))).await {
                Ok(_) => drop(replica.when(PEER_CALL, |_, state| is_recorded(state)).await),
                Err(_) => sleep(RETRY).await,
            }
        }
    }
}

/// Has the leader keep a roll for as long as a keeper is silent (D8).
pub async fn tend_roll(replica: &Replica) {
    // Keepers that run have called by then.
    sleep(ROLL_AFTER).await;
    loop {
        if replica.raft.is_leader()
            && !replica.keepers.are_awaited()
            && let Some(entry) = replica.keepers.next_roll(&replica.applied().state)
        {
            let _ = replica.forward(Change::Keeping(entry)).await;
        }
        sleep(TOUCH_EVERY).await;
    }
}

/// Reports whether the keepers hold anything up.
pub async fn watch_keepers(replica: &Replica) {
    loop {
        replica.keepers.forget_the_silent();
        let facts = replica.applied().state.added.keeping.facts;
        let waits = replica.until_kept(facts).await.is_err();
        gauge!("quietmeter_ledger_awaits_keepers").set(u8::from(waits));
        sleep(TOUCH_EVERY).await;
    }
}

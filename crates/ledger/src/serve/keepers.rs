//! Calls from the keepers, and the operator's about them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quietmeter_ledger_client::limits::{
    BATCH, ROWS_PER_MESSAGE, ROWS_PER_PAGE, STUBS_PER_MESSAGE, WATCH_HOLD,
};
use quietmeter_ledger_client::message::{Failure, Response, Success};
use quietmeter_ledger_client::{KeeperAnswer, KeeperQuestion, News, Shown};
use quietmeter_ledger_core::keeping::{
    DEPOSITS_SINCE, Digest, Entry, Hearing, Keeper, ROW_BYTES, Record, Ruling, Standing, Vouching,
};
use quietmeter_ledger_core::payouts::{Stub, Tally};
use quietmeter_ledger_core::state::{Change, State};
use quietmeter_protocol::Chain;
use quietmeter_transport::Role;
use tokio::time::sleep;

use crate::disk::{Applied, Reading};
use crate::duties::witness;
use crate::limits::{HEARING, PEER_CALL};
use crate::node::Node;
use crate::raft::peers::{refused, unavailable};

pub fn is_allowed(role: Role, question: &KeeperQuestion) -> bool {
    match question {
        KeeperQuestion::Show(_)
        | KeeperQuestion::ShowAll(..)
        | KeeperQuestion::Rows(_)
        | KeeperQuestion::HandBackRows { .. }
        | KeeperQuestion::Stubs(_)
        | KeeperQuestion::HandBack { .. } => role == Role::Store,
        KeeperQuestion::Wait | KeeperQuestion::Vouch(_) => role == Role::Operator,
    }
}

pub async fn answer(node: &Node, name: &str, question: KeeperQuestion) -> Response {
    let replica = node.replica()?;
    let answer = match question {
        KeeperQuestion::Show(shown) => show(node, name, shown, None).await?,
        KeeperQuestion::ShowAll(shown, deposits) => show(node, name, shown, Some(deposits)).await?,
        KeeperQuestion::Rows(indexes) => {
            replica.check_wait().await?;
            Some(KeeperAnswer::Rows(rows(node, indexes).await?))
        }
        KeeperQuestion::HandBackRows { record, from, rows } => {
            take_rows(node, &verified(node, &record)?, from, &rows).await.map(|()| None)?
        }
        KeeperQuestion::Stubs(positions) => {
            replica.check_wait().await?;
            Some(KeeperAnswer::Stubs(stubs(node, positions).await?))
        }
        KeeperQuestion::HandBack { record, from, stubs, chain } => {
            take_back(node, &verified(node, &record)?, from, stubs, chain).await.map(|()| None)?
        }
        KeeperQuestion::Wait => {
            let facts = replica.current().await?.state.added.keeping.facts;
            let is_kept = |it: &Hearing, state: &State| !it.is_waiting() && it.kept(state) >= facts;
            let is_kept = replica.when(replica.paced(HEARING), is_kept).await;
            let wait = (!is_kept).then(|| replica.wait());
            Some(KeeperAnswer::Wait(wait.or_else(|| replica.applied().state.wait_for_rotation())))
        }
        KeeperQuestion::Vouch(vouching) => vouch(node, vouching).await.map(|()| None)?,
    };
    Ok(answer.map_or(Success::Done, Success::Keeper))
}

fn verified(node: &Node, signed: &Bytes) -> Result<Record, Failure> {
    let id = node.replica()?.applied().state.deployment;
    Record::verify(signed, &id, &node.config.deployment)
        .ok_or_else(|| refused("this ledger has signed no such record"))
}

/// Hears a store node, and gives it work if any comes soon. It holds so many `deposits`, if its release holds any.
async fn show(
    node: &Node,
    name: &str,
    Shown { record, standing, address, process, stopped, map }: Shown,
    deposits: Option<u64>,
) -> Result<Option<KeeperAnswer>, Failure> {
    let replica = node.replica()?;
    let record = record.map(|signed| verified(node, &signed)).transpose()?;
    if let Some(signed) = map.filter(|_| replica.keepers.are_awaited()) {
        witness::check_map(node, name, &signed).await?;
    }
    let keeper = Keeper { record, standing, process, stopped };
    if let Some(record) = &keeper.record {
        witness::check(node, name, &record.milestone).await?;
    }
    let state = &replica.applied().state;
    // A second process under this name, on an empty disk, must not stand in for the first.
    let listed = state.map.node_named(name).and_then(|id| state.map.node(id));
    let counts =
        keeper.standing > Standing::Empty || listed.is_some_and(|it| it.spec.address == address);
    if counts {
        replica.keepers.hear(name, keeper.clone(), deposits, state);
    }
    if !counts
        || deposits.is_none() && state.format >= DEPOSITS_SINCE
        || !(state.is_recovering() || state.is_given_the_record(name))
    {
        sleep(WATCH_HOLD).await;
        return Ok(None);
    }
    let is_wanted = |hearing: &Hearing, state: &State| {
        keeper.listed().is_some_and(|record| adopts(hearing, state, record).is_some())
    };
    if !replica.when(WATCH_HOLD, |it, state| !it.is_waiting() || is_wanted(it, state)).await {
        return Ok(None);
    }
    let applied = replica.applied();
    let state = &applied.state;
    if replica.keepers.are_awaited() {
        let wanted = match keeper.listed() {
            Some(record) => wanted_deposits(node, &applied, record).await?,
            None => None,
        };
        return Ok(Some(match wanted {
            Some((_, from)) => KeeperAnswer::HandBackRows(from),
            None => KeeperAnswer::HandBack(state.added.payouts.tally),
        }));
    } else if !state.is_given_the_record(name) {
        return Ok(None);
    }
    // Until its record counts on them, a keeper copies the deposits a page at a time, between the facts.
    let size = state.frontier.size();
    let is_behind = state.format < DEPOSITS_SINCE && deposits.is_some_and(|held| held < size);
    let news = news(node, &keeper, if is_behind { Duration::ZERO } else { WATCH_HOLD }).await?;
    let page =
        |from: u64, size: u64| rows(node, from..size.min(from.saturating_add(ROWS_PER_PAGE)));
    Ok(match (news, deposits) {
        (Some((news, applied)), Some(held)) => Some(KeeperAnswer::SyncAll(
            Some(news),
            page(held, applied.state.frontier.size()).await?,
        )),
        (None, Some(held)) if is_behind => {
            Some(KeeperAnswer::SyncAll(None, page(held, size).await?))
        }
        // It would acknowledge deposits that it does not hold.
        (Some((_, applied)), None) if applied.state.format >= DEPOSITS_SINCE => None,
        (news, _) => news.map(|(news, _)| KeeperAnswer::Sync(news)),
    })
}

/// A newer record than the keeper's, with its state, if one comes within `hold`.
async fn news(
    node: &Node,
    keeper: &Keeper,
    hold: Duration,
) -> Result<Option<(News, Arc<Applied>)>, Failure> {
    let replica = node.replica()?;
    let history = replica.applied().state.history;
    let (least, limit) = match keeper.facts_in(history) {
        Some(held) if !keeper.needs_current(history) => (held + 1, hold),
        _ => (replica.current().await?.state.added.keeping.facts, replica.paced(PEER_CALL)),
    };
    let Some((record, signed)) = replica.witnesses.record_with(least, limit).await else {
        return Ok(None);
    };
    replica.account_for_shown().await?;
    let held = keeper.listed().map(|it| &it.milestone).filter(|it| it.history == history);
    let (added, from) = (&signed.state.added, held.map_or(0, |it| it.tally.count));
    let lacks_notices = held.is_none_or(|it| it.notices != added.chain.extent());
    let news = News {
        record,
        extends: held.is_some(),
        stubs: stubs(node, from..added.payouts.tally.count.min(from + BATCH as u64)).await?,
        chain: lacks_notices.then(|| Chain::clone(&added.chain)),
    };
    Ok(Some((news, signed)))
}

async fn rows(node: &Node, indexes: Range<u64>) -> Result<Bytes, Failure> {
    if indexes.end.saturating_sub(indexes.start) > ROWS_PER_MESSAGE {
        return Err(refused(format!("ask for at most {ROWS_PER_MESSAGE} at a time")));
    } else if indexes.end > node.replica()?.applied().state.frontier.size() {
        return Err(unavailable("this node lacks those deposits"));
    }
    node.rows(indexes).await.map(Bytes::from)
}

async fn stubs(node: &Node, positions: Range<u64>) -> Result<Vec<Stub>, Failure> {
    if positions.is_empty() {
        return Ok(Vec::new());
    } else if positions.end - positions.start > STUBS_PER_MESSAGE {
        return Err(refused(format!("ask for at most {STUBS_PER_MESSAGE} at a time")));
    } else if positions.end > node.replica()?.applied().state.added.payouts.tally.count {
        return Err(unavailable("this node lacks that part of the list"));
    }
    node.disk.read(move |disk: &Reading| disk.stubs(positions)).await.map_err(unavailable)
}

/// If a restored ledger is to go on from `record`: whether the lists count as lost all the same.
fn adopts(hearing: &Hearing, state: &State, record: &Record) -> Option<bool> {
    match hearing.ruling(state) {
        Ruling::Adopts { record: best, are_lists_lost } if best.rank() == record.rank() => {
            Some(are_lists_lost)
        }
        _ => None,
    }
}

/// What stands for the deposits of `record`, and the index from which a restored ledger needs them, if it does.
async fn wanted_deposits(
    node: &Node,
    applied: &Arc<Applied>,
    record: &Record,
) -> Result<Option<(Digest, u64)>, Failure> {
    let (own, record, cipher) = (applied.clone(), record.clone(), node.cipher.clone());
    let read = move |disk: &Reading| own.state.summary_to_take(&record, &cipher, &disk.tree()?);
    let source = node.disk.read(read).await.map_err(unavailable)?.map(|it| it.digest);
    Ok(source.and_then(|source| Some((source, applied.state.wants_deposits(&source)?))))
}

/// The ledger goes on only from deposits that lead to the signed record, so a keeper cannot mint (D10).
async fn take_rows(node: &Node, record: &Record, from: u64, rows: &[u8]) -> Result<(), Failure> {
    if rows.len() > ROWS_PER_PAGE as usize * ROW_BYTES {
        return Err(refused(format!("one message holds at most {ROWS_PER_PAGE} deposits")));
    }
    let deposits = node.cipher.deposits(from, rows);
    let deposits = deposits.ok_or_else(|| refused("this ledger has made no such rows"))?;
    let (replica, mut pages) = (node.replica()?, deposits.chunks(BATCH));
    // Even no deposits can be news, to a ledger that has some.
    let first = pages.next().unwrap_or_default();
    for (from, page) in (from..).step_by(BATCH).zip([first].into_iter().chain(pages)) {
        let current = replica.current().await?;
        let state = &current.state;
        if !state.is_recovering() {
            break;
        } else if adopts(&replica.keepers.hearing.borrow(), state, record).is_none() {
            return Err(unavailable("this node has not asked for that list"));
        }
        // Another keeper may have been quicker.
        let wanted = wanted_deposits(node, &current, record).await?;
        if let Some((source, _)) = wanted.filter(|it| it.1 == from) {
            let entry = Entry::TakeDeposits { source, from, deposits: page.to_vec() };
            replica.forward(Change::Keeping(entry)).await?;
        }
    }
    Ok(())
}

/// The record is signed and gives the hash of its list, so a keeper can hold a restore up and no more (D6).
async fn take_back(
    node: &Node,
    record: &Record,
    from: Tally,
    stubs: Vec<Stub>,
    chain: Option<Chain>,
) -> Result<(), Failure> {
    if stubs.len() > BATCH {
        return Err(refused(format!("one message holds at most {BATCH} stubs")));
    }
    let replica = node.replica()?;
    replica.hold_for_witnesses().await?;
    let current = replica.current().await?;
    let state = &current.state;
    if !state.is_recovering() {
        return Ok(());
    }
    let are_lists_lost = adopts(&replica.keepers.hearing.borrow(), state, record);
    let are_lists_lost =
        are_lists_lost.ok_or_else(|| unavailable("this node has not asked for that list"))?;
    let source = record.milestone.tally;
    if state.added.payouts.tally != source {
        replica.forward(Change::Keeping(Entry::Take { source, from, stubs })).await?;
    }
    let Some(chain) = chain else { return Ok(()) };
    let notices = chain.verify(&node.config.deployment).map_err(refused)?;
    if record.milestone.notices.exceeds(chain.extent()) {
        return Err(refused("those are not all the notices of that record"));
    }
    for command in record.holds_for(state) {
        replica.forward(Change::Map(command)).await?;
    }
    let (hearing, own) = (replica.keepers.hearing.borrow().clone(), current.clone());
    let (record, cipher) = (record.clone(), node.cipher.clone());
    let read = move |disk: &Reading| {
        hearing.adoption((&own.state, &disk.tree()?), &record, &notices, are_lists_lost, &cipher)
    };
    let entry = node.disk.read(read).await.map_err(unavailable)?;
    replica.end_wait(Some(entry)).await?;
    tracing::info!(
        deposits = state.frontier.size(),
        payouts = source.count,
        are_lists_lost,
        "the restored ledger has its keepers' lists"
    );
    Ok(())
}

async fn vouch(node: &Node, vouching: Vouching) -> Result<(), Failure> {
    let replica = node.replica()?;
    // Keepers that run have had their say by then.
    replica.hold_for_witnesses().await?;
    let state = &replica.current().await?.state;
    let keeping = &state.added.keeping;
    let is_held_by_roll =
        async || keeping.has_roll() && replica.until_kept(keeping.facts).await.is_err();
    if replica.keepers.are_awaited() {
        let mut taken = Ok(());
        replica
            .keepers
            .hearing
            .send_modify(|hearing| taken = hearing.vouch(vouching.clone(), state));
        taken.map_err(refused)?;
    } else if keeping.is_moving() || is_held_by_roll().await {
        replica.forward(Change::Keeping(Entry::Vouched { are_lists_lost: false })).await?;
    } else {
        return Ok(());
    }
    tracing::warn!(?vouching, "the operator vouches for the keepers");
    replica.check_wait().await
}

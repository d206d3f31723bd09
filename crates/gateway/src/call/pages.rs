//! Files a wallet's page for the winner of a spend that pays for it, and reads pages for anyone (S22).

use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_meter::Quote;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{
    Claim, Epoch, FiledPage, Filing, FilingOutcome, FilingReply, Money, PageName,
};
use quietmeter_store_client::{Named, PageClient, Unavailable, wide};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::pay::{Tender, pay};
use super::quote::quote;
use super::{Context, Payment, built_in};
use crate::exchange::{Caller, NO_STORE, Refusal, ReplyHead, Request};
use crate::http::header;
use crate::load::holder::Holder;
use crate::load::quota::{Quota, Rate, Share};
use crate::{Gateway, limits};

/// The store's pages, and this gateway's limits on them.
pub struct Pages {
    store: PageClient,
    /// Reads and questions about room, which nobody has paid for.
    unpaid: Quota,
    read_bytes: Rate,
    wide_epochs: Mutex<wide::LookUps>,
    started: Instant,
    /// In bytes. Filings share their links with every call, and must not fill them.
    filing: Semaphore,
}

impl Pages {
    pub fn new(store: PageClient) -> Self {
        Self {
            store,
            unpaid: Quota::new(limits::PAGE_READS_IN_FLIGHT),
            read_bytes: Rate::per_second(2 * limits::PAGE_BYTES_READ),
            wide_epochs: Mutex::default(),
            started: Instant::now(),
            filing: Semaphore::new(limits::PAGE_BYTES_IN_FLIGHT),
        }
    }

    fn room<'a>(&'a self, holder: &'a Holder) -> Result<Share<'a>, Refusal> {
        let room = self.unpaid.one(&holder.source().page_reads);
        room.ok_or_else(|| Refusal::overloaded("room for pages"))
    }
}

/// Answers a request to file a page.
pub async fn answer_filing(
    context @ Context { gateway, .. }: &Context,
    request: Request,
    tender: Tender,
    caller: &mut impl Caller,
) -> Result<(), Refusal> {
    // A price table could sell another method at this path.
    if request.head.method != "POST" {
        return Err(Refusal::new(Code::InvalidRequest, "a page is filed by a POST"));
    }
    // Anyone can cause the wait for the page's shard, so no relay is kept waiting for it.
    let (holder, tender) = (&caller.holder().clone(), Tender { in_line: None, ..{ tender } });
    let (mut request, quote, digest, _) = quote(gateway, request, caller).await?;
    let filing = Filing::from_bytes(&std::mem::take(&mut request.body));
    let mut ration = None;
    if let (Ok(_), Ok(filing), Some(Ok(spend))) = (&quote, &filing, &tender.spend) {
        let Claim { nullifier, epoch, floor, .. } = spend.claim;
        let generation = gateway.refunds.generation_of(floor);
        let has_ended = generation < gateway.window.borrow().generation();
        ration = has_ended.then_some(&holder.source().ended_page_bytes);
        let room = match ration.is_none_or(|it| it.until_room(now()).is_zero()) {
            true => check_room(gateway, &filing.name, holder).await,
            false => Err(Refusal::new(Code::RateLimited, "too many pages of an ended generation")),
        };
        if let Err(refusal) = room {
            // A spend that was accepted earlier gets its ticket, whatever has run short since.
            let found = gateway.refunds.find(Some(generation), nullifier, epoch..=epoch, holder);
            return Err(found
                .await?
                .map_or(refusal, |it| Refusal::already_spent(it.refund_ticket)));
        }
    }
    let beyond_base_fee = |it: &Quote| it.price.saturating_sub(it.tariff.built_in().amount);
    let page_price = quote.as_ref().map_or(Money::ZERO, beyond_base_fee);
    let (quote, claimed) = pay(gateway, &mut request.head, tender, quote, digest, caller).await?;
    let ((claimed, _paying), filing) =
        claimed.zip(filing.ok()).expect("only a filing has a quote here, and none is free");
    ration.inspect(|it| it.count_many(now(), filing.page.as_bytes().len()));

    let (epoch, till) = (claimed.claim().epoch, gateway.stats.takings.of(None));
    let payment = Payment::new(context, holder, Some(claimed.into()), quote.tariff, till);
    // A wallet that has had its refund was told that this call will never run (C13).
    let outcome = match gateway.refunds.may_start(&payment).await {
        true => file(gateway, &filing, epoch).await.ok(),
        false => None,
    };
    // A store that fails has earned nothing for keeping the page.
    let unearned = outcome.map_or(page_price, |_| Money::ZERO);
    let reply = FilingReply { outcome: outcome.unwrap_or(FilingOutcome::Unknown) };
    built_in::answer(payment, quote.price.saturating_sub(unearned), &reply, caller).await;
    Ok(())
}

/// Refuses unless the name's shard would take a page now, so that nobody pays for one that it would not.
async fn check_room(gateway: &Gateway, name: &PageName, holder: &Holder) -> Result<(), Refusal> {
    let _room = gateway.pages.room(holder)?;
    gateway.pages.store.check_room(name).await.map_err(refusal)
}

/// Files the page under `epoch`, which the gateway must have seen. A refusal is retryable, and the
/// page may be filed all the same.
pub async fn file(
    gateway: &Gateway,
    filing: &Filing,
    epoch: Epoch,
) -> Result<FilingOutcome, Refusal> {
    let (pages, floor) = (&gateway.pages, gateway.deployment.page_floor(epoch, filing.floor));
    let filing = Filing { floor, ..filing.clone() };
    let room = pages.filing.acquire_many(filing.page.as_bytes().len() as u32);
    let _room =
        timeout(limits::PAGE_WAIT, room).await.or(Err(Refusal::overloaded("time for pages")))?;
    for pause in limits::PAGE_TRIES.map(Duration::from_millis) {
        if !pause.is_zero() {
            sleep(pause).await;
        }
        match pages.store.file(&filing, epoch).await.map_err(refusal)? {
            Named::Page(filed) if filed.page == filing.page => return Ok(FilingOutcome::Filed),
            Named::Page(_) => return Ok(FilingOutcome::Taken),
            Named::InProgress | Named::Free => {}
        }
    }
    Ok(FilingOutcome::Unknown)
}

/// Answers any request for a path below that of filing.
pub async fn answer_read(
    gateway: &Gateway,
    Request { head, mut memory, .. }: Request,
    caller: &mut impl Caller,
) -> Result<(), Refusal> {
    let Some((name, from)) = PageName::at(&head.target).filter(|_| head.method == "GET") else {
        let cause = "a page is read by a GET of its name in lower-case hex, and `?from=` an epoch";
        return Err(Refusal::new(Code::InvalidRequest, cause));
    };
    let holder = caller.holder().clone();
    let found = read(gateway, &name, from, &holder).await?;
    let free = || Refusal::new(Code::NoPage, "no page has been filed under this name since then");
    let body = found.ok_or_else(free)?.to_bytes();
    memory.set(body.len());
    let headers = &[header("content-type", "application/octet-stream"), NO_STORE];
    caller.reply(ReplyHead { status: 200, headers, ticket: None }, &body).await;
    Ok(())
}

/// `None` only if a majority has no such page.
async fn read(
    gateway: &Gateway,
    name: &PageName,
    from: Epoch,
    holder: &Holder,
) -> Result<Option<FiledPage>, Refusal> {
    let (pages, today) = (&gateway.pages, gateway.window.borrow().newest().epoch);
    // An older page may have been followed by another, which a replica that lags would not show (S23).
    let from = from.max(today.saturating_sub(gateway.deployment.lifetime()));
    let (_room, rates) = (pages.room(holder)?, [&holder.source().page_bytes, &pages.read_bytes]);
    let tick = pages.started.elapsed().as_millis() as u64;
    if rates.iter().any(|rate| !rate.until_room(now()).is_zero())
        || !pages.wide_epochs.lock().admit(tick, &(from..=today))
    {
        return Err(Refusal::new(Code::RateLimited, "too many reads of pages"));
    }
    match pages.store.read(name, from).await.map_err(refusal)? {
        Named::Free => Ok(None),
        Named::InProgress => Err(Refusal::new(Code::InProgress, "the page is being filed")),
        Named::Page(filed) => {
            rates.iter().for_each(|rate| rate.count_many(now(), filed.page.as_bytes().len()));
            Ok(Some(filed))
        }
    }
}

/// Always retryable.
fn refusal(cause: Unavailable) -> Refusal {
    let message = match cause {
        Unavailable::Overloaded => {
            "this page's shard is busy, short of room, or still being upgraded".into()
        }
        cause => cause.to_string(),
    };
    Refusal::new(Code::ShardUnavailable, message)
}

fn now() -> std::time::Instant {
    Instant::now().into_std()
}

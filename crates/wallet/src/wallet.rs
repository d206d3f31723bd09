//! The wallet as programs see it.

use std::convert::Infallible;
use std::ops::{Deref, RangeInclusive};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, Method};
use quietmeter_meter::{Api, Kind, PriceTable};
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{
    DeploymentId, DepositCode, Dollars, Epoch, Money, Provider, Spend, Statement,
};
use quietmeter_wallet_core::consent::Price;
use quietmeter_wallet_core::deposits::Rescan;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::options::Options;
use quietmeter_wallet_core::purses::Goal;
use quietmeter_wallet_core::request::conversations::{Conversations, Listener};
use quietmeter_wallet_core::request::{self, ReplyFilter, rpc};
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::history::{Entry, Event};
use quietmeter_wallet_core::words::Words;
use serde::Serialize;
use tokio::sync::OnceCell;
use tokio_util::task::TaskTracker;

use crate::clock::{now, wall};
use crate::disk::history;
use crate::disk::holding::Allowance;
use crate::disk::identity::Identity;
use crate::disk::tickets_due::TicketsDue;
use crate::generations::crossing::Crossing;
use crate::generations::provers::Provers;
use crate::home::{Home, blocking};
use crate::import::{self, Imported, Importer};
use crate::ledger::Ledger;
use crate::limits;
use crate::net::relays::Status;
use crate::net::route::Setup;
use crate::notes::device::Slot;
use crate::notes::goals;
use crate::notes::trees::Trees;
use crate::pay::answer::Answer;
use crate::pay::collect::{collect_or_pay, earlier_answer};
use crate::pay::once::{Caller, Guest};
use crate::pay::tabs::Cap;
use crate::pay::{background, call, caps, free, money};
use crate::platform::{sleep, timeout};
use crate::prices::Prices;
use crate::setup::Origin;
use crate::warnings::Warnings;

/// What to ask of a deployment.
#[derive(Clone, Debug)]
pub struct Request(pub(crate) request::Request);

impl Request {
    /// A `POST` of JSON. `target` is the path with its query.
    pub fn post(target: &str, body: impl Into<Bytes>) -> Result<Self> {
        Ok(Self(request::Request::post(target, body)?))
    }

    /// Of `headers`, only `Content-Type`, `anthropic-version`, `anthropic-beta` and those that the
    /// route lists are sent.
    /// A body that `Content-Encoding` calls `gzip` or `deflate` is decoded, and any other refused.
    pub fn new(method: Method, target: &str, headers: &HeaderMap, body: Bytes) -> Result<Self> {
        Ok(Self(request::Request::new(method, target, headers, body)?))
    }
}

/// Amounts are nano-dollars. All but those that are part of another add up, with the charges, to the deposits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Balance {
    pub balance: u64,
    /// The part of that which is in the purses of other devices. Unless the balance is `collected` they may have spent
    /// some of it, which the balance after [`Wallet::assume_copied`] finds out.
    pub elsewhere: u64,
    /// The reserves of open spends.
    pub pending: u64,
    /// The most that is left in allowances, as [`Wallet::allowances`] or the upkeep last found.
    pub allowed: u64,
    /// Payouts that have not lapsed.
    pub withdrawn: u64,
    /// The part of that which may have lapsed or been voided after all. The provider has forgotten those
    /// payouts, and this copy of the wallet has nothing to remind it with.
    pub withdrawn_in_doubt: u64,
    /// Credit that went unused for longer than its lifetime, or is too small to move to a new refund key.
    pub expired: u64,
    /// The reserves of spends whose refunds were not collected before their lanes expired. Each was
    /// either charged or has expired, and the provider no longer knows which.
    pub unresolved: u64,
    /// The part of those two that a newer state may still be able to spend. It is zero unless this
    /// state is a backup older than the credit lifetime, was rebuilt from the secret, or met expired credit
    /// after [`Wallet::assume_copied`].
    pub out_of_reach: u64,
    /// Credit that cannot be spent because a restored ledger lacks its deposit.
    pub unfunded: u64,
    pub lanes: usize,
    /// The last epoch in which all of the balance can be spent, unless it is renewed, or if that is
    /// earlier the last in which a payout that nobody has redeemed can come back.
    pub last_epoch: Option<Epoch>,
    /// When that epoch begins, at the earliest, in seconds of Unix time.
    pub expires_at: Option<u64>,
    /// The time for taking back the oldest payout that is not known to have been redeemed.
    pub reclaim: Option<Reclaim>,
    /// False if a gateway could not be asked, or another copy of the wallet is in mid-call or has a purse that was
    /// not counted.
    pub collected: bool,
    /// Also false beside a running process of this wallet that has a purse, or if this one has paid in the last ten minutes.
    /// A copy may have paid from their lanes, and asking would link their next calls.
    pub current: bool,
    /// False if another copy of the wallet could have spent or been paid unnoticed.
    /// [`Wallet::assume_copied`] rules that out.
    pub exhaustive: bool,
}

/// When the wallet must run to be sure of a payout that nobody redeems. Times are seconds of Unix time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Reclaim {
    /// An earlier renewal does nothing for it.
    pub from: u64,
    pub until: u64,
}

/// What a request could cost. Both amounts are zero on a free route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct Quote {
    /// The most that the price table allows for it, base fee included.
    pub price: Money,
    /// What is set aside while it runs: the smallest public tier that covers the price. No charge is higher.
    pub reserve: Money,
}

/// A handle on a wallet's directory. Clones share their work, and other processes may use it too.
#[derive(Clone)]
pub struct Wallet(pub(crate) Arc<Inner>, pub(crate) Option<Arc<Cap>>);

#[doc(hidden)]
pub struct Inner {
    pub(crate) home: Home,
    pub(crate) ledger: Ledger,
    pub(crate) prices: Prices,
    pub(crate) provers: Provers,
    pub(crate) importer: Importer,
    /// This process's purses, once it has needed any.
    pub(crate) slot: OnceCell<Arc<Slot>>,
    /// Taken by each order about allowances.
    pub(crate) ordering: tokio::sync::Mutex<()>,
    pub(crate) trees: Trees,
    pub(crate) crossing: Crossing,
    pub(crate) warnings: Warnings,
    /// Counts the calls that are open, or are being stopped.
    pub(crate) pursuits: TaskTracker,
    pub(crate) tickets_due: TicketsDue,
    pub(crate) rpc_calls: rpc::Recent,
    conversations: Conversations,
    /// See [`Wallet::hold_back`].
    pub(crate) held_back: parking_lot::Mutex<Option<quietmeter_protocol::Commitment>>,
    /// See [`Options::share_cache`].
    shared_salt: u128,
}

impl Deref for Wallet {
    type Target = Inner;

    fn deref(&self) -> &Inner {
        &self.0
    }
}

impl Reclaim {
    fn of(epochs: RangeInclusive<Epoch>, date: impl Fn(Epoch) -> u64) -> Self {
        Self { from: date(*epochs.start()), until: date(*epochs.end()) }
    }
}

impl Wallet {
    /// [`Self::init_with`] the default options.
    pub async fn init(dir: &Path, setup: Setup) -> Result<Self> {
        Self::init_with(dir, setup, Options::default()).await
    }

    /// Makes a wallet in `dir`, pinned to the deployment behind the gateways (P3).
    pub async fn init_with(dir: &Path, setup: Setup, options: Options) -> Result<Self> {
        Self::create(dir, Origin::NewSecret, setup, options).await
    }

    /// [`Self::recover_with`] the default options.
    pub async fn recover(dir: &Path, words: &Words, setup: Setup) -> Result<Self> {
        Self::recover_with(dir, words, setup, Options::default()).await
    }

    /// Makes one more device of the wallet that has these `words`, as [`Self::init_with`] makes the first. Its first
    /// [balance](Self::balance) or call finds the money.
    pub async fn recover_with(
        dir: &Path,
        words: &Words,
        setup: Setup,
        options: Options,
    ) -> Result<Self> {
        Self::create(dir, Origin::Words(words), setup, options).await
    }

    /// [`Self::accept_with`] the default options, and the owner's way to the deployment.
    pub async fn accept(dir: &Path, allowance: &Allowance) -> Result<Self> {
        Self::accept_with(dir, allowance, Setup::default(), Options::default()).await
    }

    /// Makes a wallet in `dir` that spends an `allowance`. What `setup` leaves open is as its owner has it.
    pub async fn accept_with(
        dir: &Path,
        allowance: &Allowance,
        setup: Setup,
        options: Options,
    ) -> Result<Self> {
        Self::create(dir, Origin::Allowance(&allowance.holding), allowance.setup(setup), options)
            .await
    }

    async fn create(
        dir: &Path,
        origin: Origin<'_>,
        setup: Setup,
        options: Options,
    ) -> Result<Self> {
        crate::setup::create(dir, origin, &setup, &options).await?;
        let dir = dir.to_owned();
        let wallet = blocking(move || Self::open_with(&dir, options)).await?;
        // Rises are measured from these, or failing that from the first that a later command sees.
        let (_, notices) =
            tokio::join!(wallet.prices.get(Duration::ZERO), wallet.home.fetch_notices());
        // The first call would otherwise wait for the key of a later generation.
        if let Ok(newest @ 1..) = notices.map(|it| it.schedule().newest()) {
            let _ = wallet.provers.keep(newest, Statement::Spend).await;
        }
        Ok(wallet)
    }

    /// Rebuilds each damaged file, and goes on after contradictory heads or one from the future.
    /// Returns what it did.
    ///
    /// Whether any money is out of reach shows only in the next [`Self::balance`].
    pub async fn repair(dir: &Path, options: Options) -> Result<Vec<String>> {
        crate::disk::repair::repair(dir, options).await
    }

    /// [`Self::open_with`] the default options.
    pub fn open(dir: &Path) -> Result<Self> {
        Self::open_with(dir, Options::default())
    }

    /// Opens the wallet in `dir`. It sends nothing.
    pub fn open_with(dir: &Path, options: Options) -> Result<Self> {
        let home = Home::open(dir, options)?;
        let files = &home.files;
        home.state.read(|_| {
            files.sweep();
            Identity::check_public(files, &home.options)
        })?;
        let (ledger, prices) = (Ledger::new(home.clone()), Prices::new(home.clone()));
        let inner = Inner {
            ledger,
            prices,
            provers: Provers::new(home.clone()),
            importer: Importer::default(),
            slot: OnceCell::new(),
            ordering: Default::default(),
            trees: Trees::new(),
            crossing: Crossing::default(),
            warnings: Warnings::default(),
            pursuits: TaskTracker::new(),
            tickets_due: TicketsDue::new(files),
            rpc_calls: rpc::Recent::new(&home.identity.secret.to_bytes()),
            conversations: Conversations::default(),
            held_back: Default::default(),
            shared_salt: rand::random(),
            home,
        };
        Ok(Self(Arc::new(inner), None))
    }

    /// With these and the provider's URL, [`Self::recover`] finds all of the money.
    pub fn words(&self) -> Result<Words> {
        self.home.identity.words()
    }

    /// The id to compare with other users' (P3).
    pub fn deployment_id(&self) -> DeploymentId {
        self.home.identity.id
    }

    /// Sends `request` and pays for it, if it has a price. Returns when the answer begins.
    ///
    /// A request to a model first loses the fields that could identify its sender, and is refused
    /// if it has one that the wallet does not know. JSON-RPC calls travel under other ids (P2).
    pub async fn call(&self, request: &Request) -> Result<Answer> {
        Ok(self.begin_call(&request.0, None).await?.read_ahead())
    }

    /// Waits up to [`limits::STOP_TIME`] for gateways to hear of the calls and answers that were dropped,
    /// and for the wallet's own spends. Call it before the program ends, or each call may run and be charged for up to 30 s more.
    pub async fn finish_stops(&self) {
        self.pursuits.close();
        let _ = timeout(limits::STOP_TIME, self.pursuits.wait()).await;
    }

    /// Ends each MCP stream that only listens, once it has no result left to bring. For a program that is stopping.
    #[doc(hidden)]
    pub fn stop_listening(&self) {
        self.rpc_calls.stop_listening();
    }

    /// [`Self::call`] for a caller that reads ahead by itself.
    #[doc(hidden)]
    pub async fn begin_call(
        &self,
        request: &request::Request,
        guest: Option<&Guest>,
    ) -> Result<Answer> {
        let prices = call::get_ready(self).await?;
        let (asked, mut request) = (request, request.with_plain_headers());
        let is_head = request.method == Method::HEAD;
        if is_head {
            request.method = Method::GET;
        }
        let (options, note) = (&self.home.options, |note| self.home.mention(note));
        let caller = |request: &request::Request, kind| {
            let id = &self.home.identity.id;
            let own = || asked.likeness((&prices, kind), id, options, self.caller_name());
            let likeness = guest.map_or_else(own, |it| it.likeness);
            Caller { guest: guest.cloned(), likeness, digest: request.digest(id) }
        };
        let way = self.home.gateways.way()?;
        let safe_headers = |answer: &Answer, method: &Method, listed: &[String]| {
            let (gateways, keeps_length) = (&way.route.gateways, answer.is_free());
            let filter = ReplyFilter {
                listed,
                table: &prices,
                method,
                status: answer.status,
                options,
                gateways,
                keeps_length,
            };
            filter.apply(&answer.headers, note)
        };
        let quote = match request.quote(&prices) {
            Ok(quote) => quote,
            // It may have been sold when its answer was lost.
            Err(cause) => {
                let Some(mut answer) = earlier_answer(self, &caller(&request, Kind::Free)).await?
                else {
                    return free::refuse_unpriced(self, cause).await;
                };
                answer.headers = safe_headers(&answer, &request.method, &[]);
                return Ok(answer);
            }
        };
        let quietmeter_meter::Quote { kind, price, .. } = quote;
        let request = self.prices.consent.without_handed(&prices, request).await;
        let request = request.anonymous(&prices, kind, options, note)?;
        let is_disguised = kind == Kind::Paid(Api::JsonRpc);
        let request = if is_disguised { request } else { request.unmarked(&self.rpc_calls) };
        match kind {
            // A file that is damaged or full need not stop a call that costs nothing.
            Kind::Free => _ = self.prices.consent.accept_as_free(&prices, &request, &quote).await,
            _ => self.warnings.about_the_crowd(&self.home).await?,
        }
        let mut answer = match kind {
            Kind::Free if is_head => free::call(self, &request).await?.without_body(),
            Kind::Free => free::call(self, &request).await?,
            _ if is_head => return Err(Error::Input("HEAD is only for free routes".into())),
            Kind::Paid(Api::JsonRpc) if let Some(calls) = &quote.calls => {
                let caller = caller(&request.renumbered()?, kind);
                let (request, ids) = request.disguised(&self.rpc_calls, calls)?;
                let paid = collect_or_pay(self, &request, &quote, &caller);
                let answer = match calls.only_unblocks() {
                    true => Box::pin(free::unblock(self, &request, paid)).await?,
                    false => paid.await?,
                };
                answer.restoring(ids, prices.base_fee())
            }
            _ => {
                let (salted, listener) = self.salted(&request, &prices).await?;
                let caller = caller(&request, kind);
                match collect_or_pay(self, &salted, &quote, &caller).await {
                    // The prices have just changed, and no spend is left of this call.
                    Err(Error::FreeRoute) => free::call(self, &request).await?,
                    paid => paid?.heard_by(listener),
                }
            }
        };
        answer.status = request.safe_status(kind, answer.status);
        answer.headers = safe_headers(&answer, &request.method, &quote.reply_headers);
        self.prices.consent.hand_over(&prices, &quote.reply_headers, &mut answer.headers).await;
        self.prices.consent.sent_on.note(&request, answer.status, &answer.headers, price);
        Ok(answer)
    }

    /// A request with a salt for the backend's prompt cache, if it needs one.
    async fn salted(
        &self,
        request: &request::Request,
        prices: &PriceTable,
    ) -> Result<(request::Request, Option<Listener>)> {
        let isolation = request.quote(prices)?.isolation;
        if isolation.is_shared() {
            let (model, path) = (request.model().unwrap_or_default(), request.path());
            self.home.mention(format!(
                "all callers of {model:?} on {path} share one prompt cache, so another can confirm a guess at your prompt"
            ));
        }
        if !isolation.lacks_a_salt() {
            return Ok((request.clone(), None));
        }
        if self.home.options.share_cache {
            return Ok((request.salted(self.shared_salt), None));
        }
        let (own, asked) = (self.clone(), request.clone());
        let turn = move || own.conversations.turn(&asked, now());
        let is_large = request.body.len() > limits::LARGE_UPLOAD;
        let (salt, listener) = if is_large { blocking(turn).await } else { turn() };
        Ok((request.salted(salt), Some(listener)))
    }

    /// What [`Self::call`] would reserve for `request`. It needs no funds, and fetches only the prices.
    pub async fn quote(&self, request: &Request) -> Result<Quote> {
        let (prices, request) =
            (self.prices.get(limits::PRICE_AGE).await?, request.0.with_plain_headers());
        let kind = request.quote(&prices)?.kind;
        // Removing fields and white space shortens the prompt's bound.
        let price = request
            .anonymous(&prices, kind, &self.home.options, drop)?
            .quote(&prices)?
            .worst_case();
        let tier = caps::tier_for(self, price);
        Ok(Quote { price, reserve: if kind == Kind::Free { price } else { tier } })
    }

    /// A spend that pays for exactly `request`, for someone else to send within ten minutes. It
    /// covers each of its headers that the route lists.
    pub async fn sign(&self, request: &Request) -> Result<Spend> {
        let (prices, request) = (call::get_ready(self).await?, &request.0);
        if request.quote(&prices)?.kind == Kind::Free {
            return Err(Error::FreeRoute);
        }
        self.warnings.about_the_crowd(&self.home).await?;
        call::sign(self, &request.with_listed_headers(&prices)).await
    }

    /// Follows the ledger, does the upkeep and keeps proofs ready, until it is dropped.
    pub async fn keep_warm(&self) -> Infallible {
        background::run(self).await
    }

    /// The provider's prices, each with what the owner had accepted. With `accept`, these very
    /// prices are accepted from now on, also by processes that are running.
    pub async fn price_list(&self, accept: bool) -> Result<Vec<Price>> {
        self.prices.list(accept).await
    }

    /// How calls travel now. It sends nothing.
    pub fn status(&self) -> Result<Status> {
        self.home.status()
    }

    /// The same, with the provider's newest list of relays if that can be had.
    pub async fn current_status(&self) -> Result<Status> {
        self.home.follow_relay_list().await?;
        self.home.status()
    }

    /// Consents to some of [`Status::offered_relays`], also for processes that are running. It sends nothing.
    pub async fn accept_relays(&self, urls: &[String]) -> Result<()> {
        self.home.accept_relays(urls.into()).await
    }

    /// The provider's name and checkout link, as last fetched. It sends nothing.
    pub fn provider(&self) -> Result<Provider> {
        self.home.provider()
    }

    /// The same, fetched anew. A wallet with a relay also does so with the prices.
    pub async fn current_provider(&self) -> Result<Provider> {
        self.home.current_provider().await
    }

    /// The error's message, and where to pay if it is for lack of funds.
    pub fn explain(&self, error: &Error) -> String {
        let text = self.home.explain(error);
        match error {
            Error::InsufficientFunds(_) if self.held_back.lock().is_some() => format!(
                "{text}. But first see `quietmeter wallet topup`: an automatic top-up's money is held back for a few hours"
            ),
            _ => text,
        }
    }

    /// A code that has never been funded, for the operator's billing.
    pub async fn deposit_code(&self) -> Result<DepositCode> {
        self.home.identity.check_is_the_owner()?;
        self.ledger.refresh(Duration::ZERO).await?;
        let state = self.home.state.snapshot().await?;
        state.check_pays_by_notes()?;
        let listed = goals::totals(&self.home, &state)?.deposits;
        if listed >= quietmeter_wallet_core::purses::Totals::MOST_DEPOSITS {
            return Err(Error::TooManyDeposits);
        }
        let offer = |state: &mut State| {
            state.deposits.offer(state.notes_since, &mut rand::rng()).ok_or(Error::TooManyCodes)
        };
        let (code, identity) = (self.home.state.change(offer).await?, &self.home.identity);
        Ok(DepositCode::new(&identity.id, identity.commitment(code), code.0))
    }

    /// Collects waiting deposits and refunds, and adds up. It spends nothing, but for a base fee to take back each call
    /// that was given up and has never arrived.
    ///
    /// It shows a gateway one unspent ticket, or after an interrupted call each, and catches up if
    /// another copy has spent any.
    pub async fn balance(&self) -> Result<Balance> {
        self.tickets_due.none_left().await;
        let was_stale = self.home.state.snapshot().await?.slots.books.may_be_stale;
        let collected = self.collect().await;
        let state = self.home.state.snapshot().await?;
        self.warnings.about_the_crowd(&self.home).await?;
        let counted = *collected.as_ref().unwrap_or(&0);
        let is_collected = match collected {
            Ok(_) if state.lanes.is_in_use_by_a_copy() => {
                self.home
                    .options
                    .say("these figures are out of date: another copy is making a call");
                false
            }
            Ok(_) => true,
            // A copy's own figures could be wrong by any amount.
            Err(cause)
                if cause.is_transient()
                    && !state.is_behind()
                    && !state.slots.books.may_be_stale =>
            {
                self.home.options.say(format_args!("these figures may be out of date: {cause}"));
                false
            }
            Err(cause) => return Err(cause),
        };
        let (deployment, epoch) = (&self.home.identity.deployment, state.deposits.epoch());
        let totals = money::totals(&self.home, &state)?;
        if let waiting @ 1.. = state.lanes.kept_back(epoch, deployment.lifetime(), &state.schedule)
        {
            self.home.options.say(format_args!(
                "{} of the balance may be waiting for the credit that is out of reach",
                Dollars(waiting.into())
            ));
        }
        let purses = goals::totals(&self.home, &state)?;
        let reclaim = money::time_to_reclaim(&self.home, &state)?;
        let last_epoch =
            totals.last_epoch.into_iter().chain(reclaim.as_ref().map(|it| *it.end())).min();
        let date = self.dates(epoch);
        let collected = is_collected && purses.elsewhere <= counted;
        let current = collected && self.device().is_none_or(|it| it.has_asked_witnesses(was_stale));
        Ok(Balance {
            balance: totals.balance,
            elsewhere: purses.elsewhere,
            pending: totals.pending,
            allowed: purses.allowed,
            withdrawn: state.lanes.withdrawn() + purses.withdrawn,
            withdrawn_in_doubt: state.lanes.withdrawn_in_doubt() + purses.withdrawn_in_doubt,
            expired: totals.expired,
            unresolved: totals.unresolved,
            out_of_reach: totals.out_of_reach,
            unfunded: state.lanes.unfunded() + purses.unfunded,
            lanes: totals.lanes,
            last_epoch,
            expires_at: last_epoch.map(&date),
            reclaim: reclaim.map(|it| Reclaim::of(it, &date)),
            collected,
            current,
            exhaustive: current
                && totals.out_of_reach == 0
                && (was_stale || purses.lanes <= 1)
                && state.deposits.has_searched_all(),
        })
    }

    /// Counts on from now, in `epoch`, to the same point of another.
    fn dates(&self, epoch: Epoch) -> impl Fn(Epoch) -> u64 {
        let (wall, epoch_ms) = (wall(), self.home.identity.deployment.epoch_ms);
        move |other| {
            let epochs = u64::from(other.saturating_sub(epoch));
            wall.saturating_add(epochs.saturating_mul(epoch_ms)) / 1000
        }
    }

    async fn collect(&self) -> Result<u64> {
        self.look_for_deposits().await?;
        import::follow(self).await?;
        let counted = goals::check(self).await?;
        // That may have shown another device, whose deposits were not looked for.
        match self.ledger.read_backlog().await? {
            0 => Ok(counted),
            _ => Box::pin(self.collect()).await.map(|again| again.max(counted)),
        }
    }

    pub(crate) async fn look_for_deposits(&self) -> Result<()> {
        let found = self.ledger.find_deposits().await?;
        if found == 0 && self.home.state.snapshot().await?.deposits.expects_one() {
            // The deposit may have been confirmed a moment ago, with its root still on the way.
            sleep(limits::DEPOSIT_MOMENT).await;
            self.ledger.refresh(Duration::ZERO).await?;
        }
        Ok(())
    }

    /// Makes the next command look up every lane and search for deposits, as a restored backup does.
    /// Use it after a disk snapshot was restored, or a copy was in use. Gateways can link those look-ups.
    pub async fn assume_copied(&self) -> Result<()> {
        self.home
            .state
            .change(|state| {
                state.fall_behind(Rescan::Everything);
                state.lanes.search_further();
                Ok(())
            })
            .await
    }

    /// Takes back the spends that never arrived, for a base fee each, and says how many there were.
    pub async fn cancel(&self) -> Result<usize> {
        self.ledger.refresh(Duration::ZERO).await?;
        let pending =
            async || Result::<_>::Ok(self.home.state.snapshot().await?.lanes.pending_calls());
        import::follow(self).await?;
        let before = pending().await?;
        if before > 0 {
            import::import(self).await?;
        }
        let of_lanes = before.saturating_sub(pending().await?);
        Ok(of_lanes + goals::pursue(self, Goal::Cancel).await?.cancels)
    }

    /// Collects lost refunds, takes back abandoned spends, renews ageing lanes and moves credit to a
    /// new refund key. Call it now and then, or have [`Self::keep_warm`] do so. Returns the number of base fees paid.
    /// It fails if it had to pass over such credit, because its shard has just failed.
    pub async fn upkeep(&self) -> Result<usize> {
        self.up_to_date().await?;
        self.ledger.notice_other_devices().await?;
        // The purses' credit must not expire for a search or an import that keeps failing.
        let searched = match self.may_overlook_a_deposit(&*self.home.state.snapshot().await?) {
            true => self.ledger.read_backlog().await,
            false => Ok(0),
        };
        let imported = import::import(self).await;
        let of_purses = goals::pursue(self, Goal::Upkeep).await;
        searched?;
        Ok(imported?.base_fees + of_purses?.base_fees)
    }

    /// Does the upkeep, and gives all the credit a whole lifetime from now under the current refund key.
    /// It fails unless that is done. Returns the number of base fees paid, which is about one a lane.
    pub async fn renew(&self) -> Result<usize> {
        self.ledger.refresh(Duration::ZERO).await?;
        let searched = self.ledger.read_all_leaves().await;
        let state = self.caught_up().await?.0;
        state.check_pays_by_notes()?;
        let imported = import::import_all(self).await;
        let of_purses = goals::pursue(self, Goal::Renew).await;
        let fees = imported.as_ref().map_or(0, |it| it.base_fees);
        self.check_none_is_left(imported?).await?;
        let fees = fees + of_purses?.base_fees;
        searched?;
        let purses = goals::totals(&self.home, &*self.home.state.snapshot().await?)?;
        match purses.reclaim {
            Some((from, _)) if from <= state.deposits.epoch() => {
                Err(Error::NotRenewed(purses.unreclaimed))
            }
            _ => Ok(fees),
        }
    }

    /// Brings the money of all purses together, also that of other copies of the wallet, so that the balance is
    /// exact. Returns the number of base fees paid. The provider can link the last calls of those copies.
    pub async fn gather(&self) -> Result<usize> {
        self.ledger.refresh(Duration::ZERO).await?;
        self.ledger.read_all_leaves().await?;
        let fees = self.upkeep().await? + goals::pursue(self, Goal::Gather).await?.base_fees;
        goals::check(self).await.map(|_| fees)
    }

    /// The part of [`Self::balance`] that no early renewal changes. It sends nothing.
    #[doc(hidden)]
    pub async fn reclaim(&self) -> Result<Option<Reclaim>> {
        let state = self.home.state.snapshot().await?;
        let epochs = money::time_to_reclaim(&self.home, &state)?;
        Ok(epochs.map(|it| Reclaim::of(it, self.dates(state.deposits.epoch()))))
    }

    async fn check_none_is_left(&self, Imported { is_done, left, .. }: Imported) -> Result<()> {
        let State { lanes, deposits, schedule, .. } = &*self.home.state.snapshot().await?;
        let (epoch, lifetime) = (deposits.epoch(), self.home.identity.deployment.lifetime());
        match (left, lanes.kept_back(epoch, lifetime, schedule)) {
            (0, _) => is_done.then_some(()).ok_or(Error::InProgress),
            (amount, 0) => Err(Error::NotRenewed(amount)),
            _ => Err(Error::OutOfReach(lanes.totals(epoch, lifetime).out_of_reach)),
        }
    }

    /// [`Self::upkeep`], if it had work at the last heads. Once this process has heads and prices it asks no
    /// gateway about that. Those that the state has may be months old.
    #[doc(hidden)]
    pub async fn tend(&self) -> Result<()> {
        self.ledger.refresh(Duration::MAX).await?;
        self.ledger.notice_other_devices().await?;
        let (fee, state) =
            (self.prices.get(Duration::MAX).await?.base_fee(), self.home.state.snapshot().await?);
        match import::is_due(self, &state, fee) || self.may_overlook_a_deposit(&state) {
            true => self.upkeep().await.map(drop),
            false => goals::pursue(self, Goal::Upkeep).await.map(drop),
        }
    }

    /// A deposit that nobody looks for is not renewed, so the search cannot be put off for good.
    fn may_overlook_a_deposit(&self, state: &State) -> bool {
        state.deposits.backlog_age() >= Some(self.ledger.search_period())
    }

    /// Every deposit, charge and fee, oldest first.
    pub async fn history(&self) -> Result<Vec<Entry>> {
        self.tickets_due.none_left().await;
        let files = self.home.files.clone();
        let mut entries =
            self.home.state.look(move |state| history::entries(&state.history, &files)).await?;
        if self.home.identity.holding.is_some() {
            let recalls = entries.iter_mut().filter(|it| it.event == Event::Allowed);
            recalls.for_each(|it| it.event = Event::Recalled);
        }
        Ok(entries)
    }

    /// Counts the credit that is out of reach as expired. A newer state can still be put back later.
    pub async fn accept_loss(&self) -> Result<()> {
        self.balance().await?;
        self.home.state.note(|lanes| lanes.accept_loss()).await
    }

    /// The prices, with heads that are new enough to prove under.
    pub(crate) async fn up_to_date(&self) -> Result<Arc<PriceTable>> {
        // While the schedule works, no call brings on a fetch.
        let prices_age = limits::PRICE_AGE * if self.ledger.is_scheduled() { 3 } else { 1 };
        let heads = self.ledger.confirm(self.ledger.max_age());
        Ok(tokio::try_join!(biased; heads, self.prices.get(prices_age))?.1)
    }

    /// The same with the state, once every search for deposits that it asks for is over.
    pub(crate) async fn caught_up(&self) -> Result<(Arc<State>, Arc<PriceTable>)> {
        loop {
            let (prices, state) = (self.up_to_date().await?, self.home.state.snapshot().await?);
            state.check_not_halted()?;
            if !state.deposits.needs_rescan() {
                return Ok((state, prices));
            }
            self.forget();
        }
    }

    /// Has the next spend fetch heads and prices again.
    pub(crate) fn forget(&self) {
        self.ledger.forget();
        self.prices.forget();
    }

    /// For when a gateway has refused a spend. If it calls the root stale, this waits for the
    /// schedule: a fetch on the provider's word could be given a root that no other wallet has (R5).
    pub(crate) async fn heed(&self, refusal: Code) {
        match (refusal, self.ledger.is_scheduled()) {
            (Code::StaleRoot | Code::PaymentRequired | Code::InvalidSpend, false) => self.forget(),
            (Code::PaymentRequired | Code::InvalidSpend, true) => self.prices.forget(),
            (Code::TicketBarred, _) => self.home.follow_homes().await,
            (Code::GenerationEnded, false) => self.ledger.forget(),
            (Code::GenerationEnded, true) => self.ledger.next_heads().await,
            (Code::StaleRoot, true) => {
                let note = "a gateway calls a recent root stale: the call waits for the next one";
                self.home.mention(note.into());
                self.ledger.next_heads().await;
            }
            _ => {}
        }
    }
}

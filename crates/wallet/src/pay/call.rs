//! Paying for a request: pricing it, getting a lane for it, and spending.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{Method, Response};
use quietmeter_meter::{Api, Kind, Quote, QuoteError};
use quietmeter_protocol::{Money, Spend};
use serde::de::IgnoredAny;
use tokio::time::{sleep, timeout};

use crate::clock::now;
use crate::core::lanes::{Demand, Plan, Purpose, Scene, Step, Totals};
use crate::disk::desk::Lease;
use crate::disk::state::State;
use crate::error::{Error, Result, Shortfall};
use crate::ledger::heads;
use crate::limits;
use crate::net::gateways::{refusal_in, stranger};
use crate::net::round::Miss;
use crate::net::way::Hop;
use crate::pay::answer::{Answer, Reply, has_media_type};
use crate::pay::deliver::Outcome;
use crate::pay::jobs::Next;
use crate::pay::pacing::{Patience, Tally};
use crate::request::{JSON, Request};
use crate::wallet::Wallet;

impl Wallet {
    /// Sends `request` and pays for it, if it has a price. Returns when the answer begins.
    ///
    /// A request to a model first loses the fields that could identify its sender, and is refused
    /// if it has one that the wallet does not know. JSON-RPC calls travel under other ids (P2).
    pub async fn call(&self, request: &Request) -> Result<Answer> {
        let prices = self.with_key(self.up_to_date()).await?;
        let mut request = request.with_plain_headers();
        if request.method == Method::HEAD {
            request.method = Method::GET;
            return match request.quote(&prices)?.kind {
                Kind::Free => Ok(self.call_free(&request).await?.without_body()),
                _ => Err(Error::Input("HEAD is only for free routes".into())),
            };
        }
        let kind = match request.quote(&prices) {
            Ok(quote) => quote.kind,
            Err(cause) => return self.refuse_unpriced(cause).await,
        };
        // The provider writes the price table, so it alone must not decide what is removed.
        if matches!(kind, Kind::Paid(api) if api.counts_tokens()) || request.is_for_a_model() {
            let is_sold =
                |field: &str| prices.allows(request.method.as_str(), &request.target, field);
            let dropped;
            (request, dropped) = request.without_identifying_fields(&self.options, is_sold)?;
            for field in dropped {
                self.mention(format!(
                    "not sending the field {field}, which could identify you (--allow-field sends it)"
                ));
            }
        }
        match kind {
            Kind::Free => self.call_free(&request).await,
            Kind::Paid(Api::JsonRpc) => {
                let (request, ids) = request.renumbered()?;
                Ok(self.call_paid(&request).await?.restoring(ids))
            }
            _ => self.call_paid(&request).await,
        }
    }

    /// A JSON-RPC client expects to hear of an unknown method in JSON-RPC.
    async fn refuse_unpriced(&self, cause: QuoteError) -> Result<Answer> {
        let Some(reply) = cause.rpc_reply() else { return Err(cause.into()) };
        let (mut head, start) = Response::new(Bytes::copy_from_slice(reply)).into_parts();
        head.headers.insert(CONTENT_TYPE, JSON);
        Ok(Answer::new(self, Reply { head, start, rest: None }, None).await)
    }

    async fn call_paid(&self, request: &Request) -> Result<Answer> {
        let (mut patience, mut unanswered) = (Patience::default(), 0);
        loop {
            let (step, fee, lease) = self.lane_for(request, Purpose::Call, &mut patience).await?;
            match self.spend(step, fee, request).await {
                Ok(Outcome::Answered(reply, sent)) => {
                    return Ok(Answer::new(self, reply, Some(sent)).await.holding(lease));
                }
                Ok(Outcome::Settled(settled)) => match settled.own {
                    Some((attempt, charge))
                        if attempt.is_for(request.digest(&self.identity.id)) =>
                    {
                        if charge != Money::ZERO {
                            return Err(Error::AnswerLost(charge));
                        }
                        unanswered += 1;
                        if unanswered == limits::SPENDS_PER_CALL {
                            return Err(Error::NoProgress);
                        }
                        self.options
                            .say("the call was cut off and refunded in full: sending it again");
                    }
                    _ => {}
                },
                Ok(Outcome::Overtaken) => {}
                Err(cause) => {
                    drop(lease);
                    patience.endure(cause).await?;
                }
            }
        }
    }

    /// A spend that pays for exactly `request`, for someone else to send within ten minutes.
    pub async fn sign(&self, request: &Request) -> Result<Spend> {
        if request.quote(&*self.with_key(self.up_to_date()).await?)?.kind == Kind::Free {
            return Err(Error::Input("this route is free, so there is nothing to sign".into()));
        }
        let mut patience = Patience::default();
        loop {
            let (step, fee, _lease) =
                self.lane_for(request, Purpose::Signed, &mut patience).await?;
            if let Some((draft, spend)) = self.sign_step(step, fee, request).await?
                && self.begin(&draft, &spend, request).await?
            {
                return Ok(spend);
            }
        }
    }

    /// Loads the proving key while `work` waits for the network.
    async fn with_key<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        Ok(tokio::try_join!(biased; self.prover(), work)?.1)
    }

    async fn call_free(&self, request: &Request) -> Result<Answer> {
        let ask = |hop: Hop| async move {
            let reply = self.gateways.exchange(&hop, request.to_http(None), limits::DOCUMENT_BYTES);
            let reply = match hop.relay {
                Some(_) => reply.await?,
                None => self.unless_a_strangers(&hop, reply).await?,
            };
            match refusal_in(reply.body()).filter(|refusal| refusal.retryable) {
                Some(refusal) => Err(Miss::Refused(refusal, None)),
                None => Ok(reply.into_parts()),
            }
        };
        let (head, start) = self.gateways.shuffled()?.first(ask).await?;
        Ok(Answer::new(self, Reply { head, start, rest: None }, None).await)
    }

    /// A free answer that is not sealed has nothing to show where it came from. So whatever gave it
    /// must also show signed heads, which a captive portal cannot.
    async fn unless_a_strangers(
        &self,
        from: &Hop,
        reply: impl Future<Output = Result<Response<Bytes>, Miss>>,
    ) -> Result<Response<Bytes>, Miss> {
        let heads = heads::shown_by(&self.gateways, from, &self.identity.deployment);
        let (reply, _) = tokio::try_join!(reply, heads)?;
        // Heads may have come from behind a balancer that answered the request itself.
        let is_a_page =
            has_media_type(reply.headers(), "text/html") && !reply.status().is_success();
        let is_json = || serde_json::from_slice::<IgnoredAny>(reply.body()).is_ok();
        if is_a_page || reply.status().is_server_error() && !is_json() {
            return Err(stranger(reply.status()).into());
        }
        Ok(reply)
    }

    /// Splits, merges, renews and waits until a lane can pay. Returns its step and the base fee.
    async fn lane_for(
        &self,
        request: &Request,
        purpose: Purpose,
        patience: &mut Patience,
    ) -> Result<(Step, Money, Lease)> {
        let _place = self.desk.join_queue()?;
        let (began, since, mut changes) = (Instant::now(), now(), self.desk.changes());
        let mut shares = self.options.parallel || purpose == Purpose::Signed;
        let (mut quoted, mut search, mut tally) = (None, Search::NotBegun, Tally::default());
        while began.elapsed() < limits::QUEUE_TIME {
            let prices = match self.up_to_date().await {
                Ok(prices) => prices,
                Err(cause) => {
                    patience.endure(cause).await?;
                    continue;
                }
            };
            self.gateways.check_keys()?;
            let cost = match quoted.take().filter(|(table, _)| Arc::ptr_eq(table, &prices)) {
                Some((_, cost)) => cost,
                None => {
                    let quote = request.quote(&prices)?;
                    self.check_consent(&prices, request, &quote).await?;
                    Cost::of(&quote)
                }
            };
            let (price, fee, tier) = (cost.price, prices.base_fee(), self.reserve_for(cost)?);
            quoted = Some((prices, cost));
            let digest = request.digest(&self.identity.id);
            let demand =
                Demand { price, tier, digest, since, shares, queue: 0, prepared: Vec::new() };
            let wallet = self.clone();
            changes.mark_unchanged();
            match self.next(fee, move |state, scene| wallet.decide(state, scene, &demand)).await? {
                Next::Pay { lane, reserve, lease } => {
                    self.proofs.expect(tier);
                    return Ok((Step::Pay { lane, reserve, purpose }, fee, lease));
                }
                Next::Run(jobs) => {
                    tally.count(&jobs, self);
                    match self.run(jobs, fee).await {
                        // The lane is left open, and there may be others.
                        Err(Error::Unsettled | Error::InProgress) => {}
                        Ok(_) => patience.succeeded(),
                        Err(cause) => drop(patience.endure(cause).await?),
                    }
                }
                Next::Wait => {
                    shares = true;
                    if began.elapsed() > limits::QUEUE_NEWS && self.desk.is_due_news() {
                        let queue = self.desk.queue();
                        self.options
                            .say(format_args!("calls waiting for money to come free: {queue}"));
                    }
                    let _ = timeout(limits::POLL, changes.changed()).await;
                }
                Next::Nothing => {
                    match search {
                        Search::NotBegun => {}
                        Search::Awaiting => sleep(limits::DEPOSIT_MOMENT).await,
                        Search::Over => return Err(self.shortfall(&*self.snapshot().await?, cost)),
                    }
                    // A slow look tells only of the moment at which it began.
                    let may_yet_come = began.elapsed() < limits::DEPOSIT_DELAY;
                    self.find_deposits().await?;
                    // Read before the next plan. After it, another call may have found the deposit,
                    // which is then neither expected nor in that plan.
                    let expected = self.snapshot().await?.deposits.expects_one();
                    search = if may_yet_come && expected { Search::Awaiting } else { Search::Over };
                }
            }
        }
        Err(Error::Busy)
    }

    /// The public tier for `price` (P2), or the price itself where no tier will do.
    fn reserve_for(&self, Cost { price, is_mostly_output }: Cost) -> Result<Money> {
        if let Some(cap) = self.options.max_call.filter(|cap| price > *cap) {
            return Err(Error::CallCap { price, cap, is_mostly_output });
        }
        let is_allowed = |tier: &Money| self.options.max_call.is_none_or(|cap| *tier <= cap);
        Ok(self.identity.deployment.tier_for(price).filter(is_allowed).unwrap_or(price))
    }

    /// Built-in calls are capped too, since the provider names their fee.
    pub(crate) fn check_cap(&self, fee: Money) -> Result<()> {
        self.reserve_for(Cost { price: fee, is_mostly_output: false }).map(drop)
    }

    pub(crate) fn decide(&self, state: &State, scene: &Scene, demand: &Demand) -> Result<Plan> {
        let mut tier = demand.tier;
        if let Some(cap) = self.options.max_day {
            let spent = state.history.charged_today(scene.now);
            let (price, room) = (demand.price, cap.nanos().saturating_sub(spent));
            if price.nanos() > room {
                return Err(Error::DayCap { price, spent, cap });
            }
            if tier.nanos() > room {
                tier = price;
            }
            // Open reserves are mostly refunded, so they delay a call and do not refuse it.
            if tier.nanos() + self.desk.reserved() + state.lanes.pending_elsewhere(scene) > room {
                return Ok(Plan::Wait);
            }
        }
        let (queue, prepared) = (self.desk.queue().max(1), self.proofs.lanes_ready(tier));
        Ok(state.lanes.plan(&Demand { tier, queue, prepared, ..*demand }, scene))
    }

    fn shortfall(&self, state: &State, Cost { price, is_mostly_output }: Cost) -> Error {
        let lifetime = self.identity.deployment.lifetime();
        let Totals { balance, pending, expired, out_of_reach, .. } =
            state.lanes.totals(state.deposits.epoch(), lifetime);
        let shortfall = Shortfall {
            price,
            is_mostly_output,
            balance,
            pending,
            expired,
            out_of_reach,
            lifetime,
        };
        Error::InsufficientFunds(shortfall)
    }

    /// Says `note` the first time only.
    pub(crate) fn mention(&self, note: String) {
        let mut mentioned = self.mentioned.lock();
        if mentioned.len() < limits::MENTIONS && mentioned.insert(note.clone()) {
            self.options.say(note);
        }
    }
}

/// The most that a call can cost, and whether a lower output cap would help much.
#[derive(Clone, Copy)]
struct Cost {
    price: Money,
    is_mostly_output: bool,
}

impl Cost {
    fn of(Quote { price, output_price, .. }: &Quote) -> Self {
        Self { price: *price, is_mostly_output: 2 * output_price.nanos() > price.nanos() }
    }
}

/// How far a call that lacks the money has got in looking for a deposit.
enum Search {
    NotBegun,
    Awaiting,
    Over,
}

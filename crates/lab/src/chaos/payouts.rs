//! Lanes that take payouts in every way that a cheat might, and a billing system that redeems them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use http::{Request, header};
use quietmeter_ledger_client::{Error, PayoutSetting, VoucherRefusal};
use quietmeter_protocol::api::{
    BUILT_IN_PATH, Code, ErrorBody, HOME_HEADER, PAYOUT_PATH, REFUNDS_PATH,
};
use quietmeter_protocol::{Claim, Head, Nullifier, PayoutReply, RefundTicket, Voucher};
use serde_json::json;
use tokio::sync::RwLock;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::client::{Client, SILENCE};
use super::history::{Cashing, Event};
use crate::caller::Reading;
use crate::{Lane, Terms};

const HOLD: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(250);

pub struct Payouts {
    client: Arc<Client>,
    /// Billing's own records, which outlive the ledger.
    redeemed: parking_lot::Mutex<Vec<Voucher>>,
    /// Shared by each redemption in flight, since a replay must wait until those are recorded.
    desk: RwLock<()>,
}

/// What one request brought back.
#[derive(Default)]
struct Heard {
    voucher: Option<Voucher>,
    ticket: Option<RefundTicket>,
    code: Option<Code>,
}

impl Payouts {
    pub async fn open(client: Arc<Client>) -> Result<Self> {
        client.operator.open_payouts().await?;
        Ok(Self { client, redeemed: <_>::default(), desk: RwLock::default() })
    }

    /// Does what the manual asks of billing and the operator whenever the ledger has been restored.
    pub async fn resume_when_paused(self: Arc<Self>) {
        let operator = &self.client.operator;
        loop {
            sleep(RETRY_AFTER).await;
            let Ok(status) = operator.ledger.payouts().await else { continue };
            let resume = async {
                let _alone = self.desk.write().await;
                let redeemed = self.redeemed.lock().clone();
                for verdict in operator.ledger.replay_confirmed(&redeemed).await? {
                    verdict?;
                }
                operator.open_payouts().await?;
                let redemptions = Some(redeemed.len() as u64);
                let resumed =
                    operator.ledger.set_payouts(PayoutSetting::Resume { redemptions }).await;
                if matches!(&resumed, Err(Error::Refused(why)) if why.contains("quietmeter rotate"))
                {
                    operator.rotate(false).await?;
                }
                anyhow::Ok(resumed?)
            };
            if status.pause.is_some() && resume.await.is_ok() {
                self.note(Cashing::Resumed);
            }
        }
    }

    /// Offers ticket after ticket as a payout, and follows each to its refund ticket.
    pub async fn withdraw(self: Arc<Self>, mut lane: Lane, stop: CancellationToken) -> Result<()> {
        while !stop.is_cancelled() {
            let (mut vouchers, mut ticket) = (Vec::new(), None);
            while vouchers.is_empty() && ticket.is_none() {
                let Some((claim, head)) = self.offer(&mut lane)? else { return Ok(()) };
                // The very same claim, for a second payee or for a call.
                let rival = if rand::random() { PAYOUT_PATH } else { BUILT_IN_PATH };
                let heard = tokio::join!(
                    self.send(&lane, claim, head, PAYOUT_PATH),
                    self.send(&lane, claim, head, rival)
                );
                for heard in [heard.0?, heard.1?] {
                    vouchers.extend(heard.voucher);
                    ticket = ticket.or(heard.ticket);
                }
                sleep(RETRY_AFTER).await;
            }
            // Billing's hold, in which a rotation may make them lapse.
            sleep(HOLD.mul_f64(rand::random())).await;
            let twice = vouchers.iter().chain(&vouchers).map(|voucher| self.redeem(voucher));
            futures_util::future::try_join_all(twice).await?;
            while ticket.is_none() {
                let heard = self.look_up(&lane).await?;
                if matches!(heard.code, Some(Code::NotSpent | Code::TooOld)) {
                    // A long pause can outlast the record. The checker sees whether this one did.
                    self.note(Cashing::Forgotten {
                        nullifier: lane.nullifier(),
                        at: self.client.history.now(),
                    });
                    return Ok(());
                }
                ticket = heard.ticket;
                sleep(RETRY_AFTER).await;
            }
            lane.redeem(&self.client.mint, &ticket.expect("the loop has ended"))?;
        }
        Ok(())
    }

    /// `None` if the ticket has outlived its lifetime.
    fn offer(&self, lane: &mut Lane) -> Result<Option<(Claim, Head)>> {
        let head = self.client.newest();
        let Some((floor, ..)) = self.client.floor_for(lane, &head) else { return Ok(None) };
        let terms = Terms { head, reserve: "0.05".parse()?, split: false };
        let claim = lane.spend_from(&self.client.mint, (terms, floor), PAYOUT_PATH, b"").claim;
        self.note(Cashing::Offered(claim));
        Ok(Some((claim, head)))
    }

    async fn send(&self, lane: &Lane, claim: Claim, head: Head, target: &str) -> Result<Heard> {
        let body = json!({ "payee": format!("{:x}", rand::random::<u64>()) }).to_string();
        let spend = lane.spend_again(&self.client.mint, claim, &head, target, body.as_bytes());
        let request = Request::post(target)
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::AUTHORIZATION, spend.to_authorization());
        self.exchange(request.body(body.into())?, claim.nullifier).await
    }

    async fn look_up(&self, lane: &Lane) -> Result<Heard> {
        let (nullifier, (first, last)) = (lane.nullifier(), lane.offered().context("unspent")?);
        let target = format!("{REFUNDS_PATH}{}?epoch={last}&from={first}", nullifier.0);
        let request = Request::get(target).header(HOME_HEADER, u64::from(lane.home()));
        self.exchange(request.body(Bytes::new())?, nullifier).await
    }

    async fn exchange(&self, request: Request<Bytes>, nullifier: Nullifier) -> Result<Heard> {
        let (ways, path, mut reply) = (&self.client.ways, request.uri().path().to_owned(), None);
        let request = ways.prepare(ways.any(), request, nullifier.sector());
        _ = timeout(SILENCE, ways.send(request, Reading::Promptly, &mut reply)).await;
        let Some(reply) = reply.filter(|it| it.is_whole && !it.is_outer) else {
            return Ok(Heard::default());
        };
        let ticket = reply.ticket.as_ref().map(|it| anyhow::Ok(it.to_str()?.parse()?));
        let mut heard = Heard { ticket: ticket.transpose()?, ..Heard::default() };
        if let Some(ticket) = heard.ticket.clone() {
            self.client.mint.check(&ticket)?;
            self.note(Cashing::Ticket(ticket, self.client.history.now()));
        }
        if !reply.status.is_success() {
            heard.code = Some(serde_json::from_slice::<ErrorBody>(&reply.body)?.error.code);
        } else if path == BUILT_IN_PATH {
            self.note(Cashing::Served(nullifier));
        } else if path == PAYOUT_PATH {
            let PayoutReply { voucher, .. } = serde_json::from_slice(&reply.body)?;
            self.note(Cashing::Voucher(nullifier, voucher.clone()));
            heard.voucher = Some(voucher);
        }
        Ok(heard)
    }

    /// Asks until the ledger says yes, or no for good.
    async fn redeem(&self, voucher: &Voucher) -> Result<()> {
        loop {
            let in_flight = self.desk.read().await;
            match self.client.operator.ledger.redeem(voucher.clone()).await {
                Err(Error::Unavailable(_))
                | Ok(Err(VoucherRefusal::Paused | VoucherRefusal::Off)) => {}
                Err(cause) => bail!("a redemption failed: {cause}"),
                Ok(verdict) => {
                    let mut redeemed = self.redeemed.lock();
                    if verdict.is_ok() && !redeemed.contains(voucher) {
                        redeemed.push(voucher.clone());
                    }
                    self.note(Cashing::Verdict(voucher.clone(), verdict));
                    return Ok(());
                }
            }
            drop(in_flight);
            sleep(RETRY_AFTER).await;
        }
    }

    fn note(&self, step: Cashing) {
        self.client.history.record(Event::Payout(step));
    }
}

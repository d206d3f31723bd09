//! Keeps asking the ledger, the gateways and the backend what they know, and keeps depositing.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use quietmeter::fetch;
use quietmeter::operator::Operator;
use quietmeter_credit::WalletSecret;
use quietmeter_deploy::NodeRole;
use quietmeter_ledger_client::message::{Request, Success};
use quietmeter_ledger_client::{CodeState, Deposit, DepositRefusal, Error, Receipt};
use quietmeter_protocol::api::HEADS_PATH;
use quietmeter_protocol::{DepositCode, Money, SignedHead};
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::client::Client;
use super::history::{Event, Mark, Standing, Totals};
use super::network::BEHIND;
use super::ways::Prepared;
use crate::caller::Reading;

const POLL: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(3);
const BACKEND_PATIENCE: Duration = Duration::from_secs(60);

pub struct Watch {
    client: Arc<Client>,
    deposits: Mutex<Vec<Deposit>>,
    runs: Mutex<HashMap<Mark, u32>>,
}

impl Watch {
    pub fn new(client: Arc<Client>) -> Self {
        Self { client, deposits: Mutex::default(), runs: Mutex::default() }
    }

    pub async fn follow_ledger(self: Arc<Self>) {
        loop {
            self.read_ledger().await;
            sleep(POLL).await;
        }
    }

    pub async fn read_ledger(&self) {
        let Client { history, operator, .. } = &*self.client;
        let from = history.now();
        let answer = timeout(PATIENCE, operator.ledger.call(&Request::WatchHeads(None))).await;
        if let Ok(Ok(Success::Heads { newest: head, signed })) = answer {
            history.record(Event::Ledger { span: history.since(from), head });
            self.learn(&signed[signed.len().saturating_sub(SignedHead::BYTES)..]).await;
        }
    }

    /// If that needs the ledger and it is away, a later head will do as well.
    async fn learn(&self, head: &[u8]) {
        let deployment = &self.client.operator.cluster.deployment;
        if let Ok(signed) =
            SignedHead::verify(head, &self.client.mint.deployment, &deployment.head_key)
        {
            _ = timeout(PATIENCE, self.client.learn(&signed)).await;
        }
    }

    pub async fn follow_gateway(self: Arc<Self>, gateway: usize) {
        let Client { history, operator, ways, .. } = &*self.client;
        let (node, deployment) = (&ways.gateways[gateway], &operator.cluster.deployment);
        let (id, mut verified) = (deployment.id(), HashMap::new());
        loop {
            sleep(POLL).await;
            let request = http::Request::get(HEADS_PATH).body(<_>::default()).expect("it is valid");
            let (request, mut reply) = (Prepared::direct(gateway, request), None);
            let asked = history.now();
            _ = timeout(PATIENCE, ways.send(request, Reading::Promptly, &mut reply)).await;
            let Some(reply) = reply.filter(|it| it.is_whole && it.status.is_success()) else {
                continue;
            };
            let (mut heads, mut unseen) = (Vec::new(), Vec::new());
            for bytes in reply.body.chunks(SignedHead::BYTES) {
                if !verified.contains_key(bytes) {
                    let Ok(signed) = SignedHead::verify(bytes, &id, &deployment.head_key) else {
                        history.record(Event::Trouble(format!("{} lists a false head", node.name)));
                        return;
                    };
                    verified.insert(bytes.to_vec(), *signed.head());
                    unseen.push(*signed.head());
                }
                heads.push(verified[bytes]);
            }
            let Some(&newest) = heads.last() else { continue };
            let listed = heads.iter().map(|head| head.height).collect::<HashSet<_>>().len();
            history.record(Event::Window {
                gateway: node.name.to_string(),
                span: history.since(asked),
                listed,
                newest,
                unseen,
            });
            self.learn(&reply.body[reply.body.len() - SignedHead::BYTES..]).await;
        }
    }

    /// Repeats each deposit until the ledger decides it, as billing must, and looks back at old ones.
    pub async fn deposit(self: Arc<Self>, stop: CancellationToken) {
        while stop.run_until_cancelled(sleep(POLL)).await.is_some() {
            let (secret, epoch) = (WalletSecret::random(), self.client.newest().epoch);
            let commitment = secret.commitment(secret.deposit_ticket(epoch, 0));
            let code = DepositCode::new(&self.client.mint.deployment, commitment, epoch);
            let amount =
                Money::from_nanos(rand::random_range(1000..1 << 30)).expect("about a dollar");
            let deposit = Deposit { code, amount };
            self.deposits.lock().push(deposit);
            while !self.fund(deposit).await {
                sleep(POLL).await;
            }
            let earlier = *self.deposits.lock().choose(&mut rand::rng()).expect("just pushed");
            match rand::random() {
                true => self.check_code(earlier).await,
                false => drop(self.fund(earlier).await),
            }
        }
    }

    /// Returns whether the ledger decided.
    async fn fund(&self, deposit: Deposit) -> bool {
        let from = self.client.history.now();
        let outcome = self.client.operator.ledger.deposit(deposit).await;
        let standing = match &outcome {
            Ok(Receipt { index, .. }) => {
                Standing::Funded { index: *index, amount: deposit.amount.nanos() }
            }
            Err(Error::Unavailable(_) | Error::Deposit(DepositRefusal::Expired { .. })) => {
                Standing::Unknown
            }
            Err(cause) => {
                self.client.history.record(Event::Trouble(format!("a deposit failed: {cause}")));
                Standing::Unknown
            }
        };
        self.note(deposit, from, standing);
        !matches!(outcome, Err(Error::Unavailable(_)))
    }

    async fn check_code(&self, deposit: Deposit) {
        let from = self.client.history.now();
        let standing = match self.client.operator.ledger.check_code(deposit.code).await {
            Ok(CodeState::Funded { index, amount }) => {
                Standing::Funded { index, amount: amount.nanos() }
            }
            Ok(CodeState::Usable { .. }) => Standing::Unfunded,
            Ok(CodeState::Unusable(_)) | Err(_) => Standing::Unknown,
        };
        self.note(deposit, from, standing);
    }

    pub async fn check_all_codes(&self) {
        let deposits = self.deposits();
        for some in deposits.chunks(16) {
            futures_util::future::join_all(some.iter().map(|it| self.check_code(*it))).await;
        }
    }

    /// The newest that the ledger or a gateway has shown.
    pub fn deposits(&self) -> Vec<Deposit> {
        self.deposits.lock().clone()
    }

    fn note(&self, Deposit { code, amount }: Deposit, from: u64, standing: Standing) {
        let (history, code, amount) = (&self.client.history, code.to_string(), amount.nanos());
        history.record(Event::Deposit { code, amount, span: history.since(from), standing });
    }

    /// Records what the simulated backends have run. They must outlive the run, or they forget.
    pub async fn read_backends(&self) -> Result<()> {
        let Client { history, operator, prefix, .. } = &*self.client;
        let mut runs = HashMap::<Mark, u32>::new();
        for backend in operator.cluster.topology.with_role(NodeRole::Backend) {
            // Its proxy may be closed.
            let url = match backend.bind {
                Some(BEHIND) => format!("http://{BEHIND}:{}/sim/marks", backend.address.port()),
                _ => format!("{}/sim/marks", backend.url()),
            };
            let reply = timeout(BACKEND_PATIENCE, fetch::get(&url)).await?;
            let reply = reply.with_context(|| format!("cannot reach {}", backend.name))?;
            for (mark, count) in serde_json::from_slice::<HashMap<&str, u32>>(reply.body())? {
                if let Some(mark) = mark.strip_prefix(prefix.as_str()) {
                    *runs.entry(mark.parse()?).or_default() += count;
                }
            }
        }
        let mut known = self.runs.lock();
        let changed = runs.into_iter().filter(|(mark, n)| known.insert(*mark, *n) != Some(*n));
        history.record(Event::Ran { at: history.now(), runs: changed.collect() });
        Ok(())
    }
}

pub async fn audit(operator: &Operator) -> Result<Totals> {
    let quietmeter::operator::Audit {
        deposits,
        deposited,
        spends,
        charged,
        open_claims,
        paid_out,
        redeemed,
        ..
    } = operator.audit().await?;
    Ok(Totals { deposits, deposited, spends, charged, open_claims, paid_out, redeemed })
}

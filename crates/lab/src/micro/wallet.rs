//! How long a user waits for a proof.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quietmeter::local::{Program, Shape};
use quietmeter_credit::WalletSecret;
use quietmeter_credit::tree::{Leaf, MemoryTree};
use quietmeter_forge::Throwaway;
use quietmeter_protocol::{Element, Money, Refund, Scheme, Statement};
use quietmeter_scheme::{Design, Recipe, Subject, Tables, Witness};
use quietmeter_wallet::{Options, Request, Setup, Wallet};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

use super::Figures;
use crate::{CHAT, Testbed, chat, eventually};

const PROOFS: usize = 7;
const CALLS: usize = 15;
/// The first calls load the key and teach the wallet which reserve to prepare for.
const WARM_UP_CALLS: usize = 2;
const DEPOSIT_GAP: Duration = Duration::from_millis(500);

fn millis_since(start: Instant, end: Instant) -> f64 {
    (end - start).as_secs_f64() * 1e3
}

/// Each proof has a newly loaded prover, and spends a refund ticket as most calls do.
pub fn prove(figures: &mut Figures) -> Result<()> {
    let recipe = Recipe { scheme: Scheme::Groth16, design: Design::default(), lookbacks: vec![1] };
    let Throwaway { keys, proving_key: bytes, .. } = Throwaway::new(&recipe);
    let (issuer, verifier) = (keys.issuer(), keys.verifier(Statement::Spend, Tables::Full)?);
    let (secret, mut tree) = (WalletSecret::random(), MemoryTree::default());
    let ticket = secret.deposit_ticket(1, 0);
    let index =
        tree.append(&Leaf { commitment: secret.commitment(ticket), amount: "1".parse()? })?;
    let path = tree.path(index).context("the leaf is in the tree")?;
    let (carried, transferred, send, reserve) = (None, None, None, "0.01".parse()?);
    let mut witness = Witness {
        secret,
        ticket,
        deposit_ticket: ticket,
        path,
        carried,
        transferred,
        send,
        reserve,
        epoch: 1,
        floor: 0,
    };

    let mut spend = || -> Result<(f64, f64)> {
        let (digest, start) = (Element::truncating(rand::random()), Instant::now());
        let (prover, loaded) = (keys.public().prover(&bytes)?, Instant::now());
        let ((claim, proof), proved) =
            (prover.prove(&witness, rand::random(), digest)?, Instant::now());
        let subject = Subject { claim, root: witness.path.root(), digest };
        ensure!(verifier.verify_batch(&[(&proof, subject)]) == [true], "a proof was refused");
        let refund = Refund::after(&claim, Money::ZERO).context("nothing is charged")?;
        witness.carried = issuer.issue(&refund).and_then(|ticket| ticket.schnorr());
        witness.ticket = witness.ticket.next().context("the lane is young")?;
        Ok((millis_since(start, loaded), millis_since(loaded, proved)))
    };
    spend()?;
    for (threads, suffix) in [(1, ""), (8, "_8_threads")] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
        let (loading, proving) =
            pool.install(|| (0..PROOFS).map(|_| spend()).collect::<Result<_>>())?;
        figures.add(format!("prove_ms{suffix}"), proving);
        figures.add(format!("load_key_ms{suffix}"), loading);
    }
    Ok(())
}

/// A real wallet, kept warm as `wallet serve` keeps it, pays a real cluster while the root changes.
pub async fn wait(figures: &mut Figures, program: Program) -> Result<()> {
    let testbed = Testbed::start(program, Shape { gateways: 1, ..Shape::default() }).await?;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let setup = Setup::direct([format!("http://{}", listener.local_addr()?)]);
    let (sent, last_sent) = watch::channel(Instant::now());

    let calls = async {
        let directory = testbed.scratch("wallet");
        Wallet::init(&directory, setup).await?;
        let wallet =
            Wallet::open_with(&directory, Options { parallel: true, ..Options::default() })?;
        testbed.operator.deposit(wallet.deposit_code().await?, "1000".parse()?).await?;
        let is_funded = async || Ok((wallet.balance().await?.balance > 0).then_some(()));
        eventually("the wallet sees its deposit", is_funded).await?;
        // A deposit that no checkpoint covers yet must be proved again at every new root.
        let funded_at = testbed.head().await?.height;
        let is_covered = async || Ok((testbed.head().await?.checkpoint >= funded_at).then_some(()));
        eventually("a checkpoint covers the deposit", is_covered).await?;
        tokio::select! {
            result = time_calls(figures, &wallet, &last_sent) => result,
            never = wallet.keep_warm() => match never {},
        }
    };
    let deposits = async {
        loop {
            testbed.lanes(1).await?;
            sleep(DEPOSIT_GAP).await;
        }
    };
    let gateway = testbed.gateways()[0].replace("http://", "");
    tokio::select! {
        result = calls => result,
        result = deposits => result,
        result = relay(listener, gateway, sent) => result,
    }
}

async fn time_calls(
    figures: &mut Figures,
    wallet: &Wallet,
    last_sent: &watch::Receiver<Instant>,
) -> Result<()> {
    let apart = [
        ("wallet_wait_ms", Duration::from_secs(1)),
        ("wallet_wait_ms_back_to_back", Duration::ZERO),
    ];
    for (name, gap) in apart {
        let mut waits = Vec::new();
        for _ in 0..WARM_UP_CALLS + CALLS {
            sleep(gap).await;
            let request =
                Request::post(CHAT, chat(&format!("question {}", rand::random::<u64>())))?;
            let start = Instant::now();
            let mut answer = wallet.call(&request).await?;
            let sent = *last_sent.borrow();
            ensure!(answer.status.is_success() && sent > start, "the call was not served");
            answer.bytes().await?;
            answer.receipt().await?;
            waits.push(millis_since(start, sent));
        }
        figures.add(name, waits.split_off(WARM_UP_CALLS));
    }
    Ok(())
}

/// Stands between wallet and gateway, and notes when each paid call begins to arrive.
async fn relay(listener: TcpListener, gateway: String, sent: watch::Sender<Instant>) -> Result<()> {
    loop {
        let ((mut wallet, _), gateway, sent) =
            (listener.accept().await?, gateway.clone(), sent.clone());
        tokio::spawn(async move {
            let paid_call = format!("POST {CHAT}");
            let mut opening = vec![0; paid_call.len()];
            wallet.read_exact(&mut opening).await?;
            if opening == paid_call.as_bytes() {
                sent.send_replace(Instant::now());
            }
            let mut gateway = TcpStream::connect(gateway).await?;
            [&wallet, &gateway].iter().try_for_each(|stream| stream.set_nodelay(true))?;
            gateway.write_all(&opening).await?;
            copy_bidirectional(&mut wallet, &mut gateway).await
        });
    }
}

//! Getting ready for the calls that are expected: lanes are opened and proofs prepared while no
//! call is waiting.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Money};
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::forecast::Expected;
use quietmeter_wallet_core::lanes::rehearsal::{Asked, payers};
use quietmeter_wallet_core::lanes::{Demand, Plan, Purpose, Scene, Step};
use quietmeter_wallet_core::stored::State;

use super::caps::decide;
use super::jobs::{self, Next};
use crate::platform::proving::by_groth16;
use crate::wallet::Wallet;

/// Makes one proof or does one job, and returns false if none is due.
pub(crate) async fn work(wallet: &Wallet) -> Result<bool> {
    let (lane_leases, proofs) = (&wallet.home.lane_leases, &wallet.proofs);
    let expected = lane_leases.expected();
    // Calls that are waiting now need the cores more.
    if expected.is_empty()
        || lane_leases.queue() > 0
        || !proofs.is_idle()
        || !wallet.ledger.is_fresh()
    {
        return Ok(false);
    }
    by_groth16(get_ready_for(wallet, expected)).await
}

async fn get_ready_for(wallet: &Wallet, expected: Vec<Expected>) -> Result<bool> {
    let (fee, proofs) = (wallet.up_to_date().await?.base_fee(), &wallet.proofs);
    if open_a_lane(wallet, fee, expected.clone()).await? {
        return Ok(true);
    }
    let state = wallet.home.state.snapshot().await?;
    let scene = jobs::scene(wallet, &state, fee);
    proofs.drop_stale(&state, wallet.ledger.fallback());
    for Expected { tier, calls } in expected {
        for (lane, reserve) in payers(calls, &scene, planner(wallet, &state, tier)) {
            let step = Step::Pay { lane, reserve, purpose: Purpose::Call };
            let draft = state.lanes.draft(step, &scene, TicketId::random_lane(scene.epoch));
            if let Some(draft) = draft
                && proofs.prepare(&state, wallet.ledger.fallback(), &draft).await?
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

async fn open_a_lane(wallet: &Wallet, fee: Money, expected: Vec<Expected>) -> Result<bool> {
    let own = wallet.clone();
    let first = move |state: &State, scene: &Scene| {
        let mut plans = expected
            .iter()
            .filter(|_| own.home.options.parallel)
            .map(|it| state.lanes.head_start(it.calls, scene, planner(&own, state, it.tier)));
        Ok(plans.find(|plan| *plan != Plan::Nothing).unwrap_or(Plan::Nothing))
    };
    match jobs::next(wallet, fee, first).await? {
        Next::Run(jobs) => Ok(!jobs::run(wallet, jobs, fee).await?.is_empty()),
        _ => Ok(false),
    }
}

fn planner(wallet: &Wallet, state: &State, tier: Money) -> impl Asked {
    let (digest, shares) = (Element::default(), wallet.home.options.parallel);
    move |queue, scene: &Scene| {
        let (since, prepared) = (scene.now, Vec::new());
        let demand = Demand { price: tier, tier, digest, since, shares, queue, crowd: 1, prepared };
        decide(wallet, state, scene, demand).unwrap_or(Plan::Nothing)
    }
}

//! Wallets that earlier releases wrote must open whole.

use std::fs;
use std::path::{Path, PathBuf};

use quietmeter_protocol::{DepositCode, Money};
use quietmeter_wallet_import::{Purpose, Step, lane_of};
use tempfile::TempDir;

use crate::import::scene;
use crate::notes::goals;
use crate::pay::money;
use crate::{Allowance, Entry, Error, Event, Wallet};

fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(name)
}

pub fn copy_of(name: &str) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(fixture(name)).unwrap().flatten() {
        fs::copy(entry.path(), dir.path().join(entry.file_name())).unwrap();
    }
    dir
}

#[tokio::test]
async fn a_wallet_in_format_1_opens_with_all_that_it_needs_to_spend() {
    let dir = copy_of("format-1");
    let wallet = Wallet::open(dir.path()).unwrap();
    let state = wallet.home.state.snapshot().await.unwrap();
    let totals = state.lanes.totals(1, 365);
    assert_eq!((totals.balance, totals.pending, totals.lanes), (1_496_887_000, 1_000_000, 3));
    assert!(state.is_behind(), "a copy must catch up before it spends");
    let history = wallet.history().await.unwrap();
    assert_eq!((history.len(), &history[0].event), (35, &Event::Deposit));

    let (scene, deposits) = (scene(&wallet, &state, Money::ZERO), &state.deposits);
    let draft = |lane| {
        let step = Step::Turn { lane, purpose: Purpose::Renew };
        state.lanes.draft(step, &scene).unwrap()
    };
    let [used, top_up] = [0, 1].map(|at| draft(lane_of(deposits.paths[at].1)));
    let identity = &wallet.home.identity;
    let opened = identity.open(
        used.ticket.previous().unwrap(),
        &used.carried.unwrap().into(),
        &identity.refund_key,
    );
    assert_eq!(opened.unwrap().left.nanos(), 993_989_000);
    let (_, path) = deposits.path(Some(top_up.ticket), deposits.tracker.frontier()).unwrap();
    assert_eq!(path.root(), deposits.head.unwrap().root);
}

#[tokio::test]
async fn a_wallet_of_0_2_0_keeps_its_money_its_history_and_its_unfunded_code() {
    let dir = copy_of("written-by-0.2.0/busy");
    let code = fs::read_to_string(dir.path().join("unfunded-code")).unwrap();
    let code: DepositCode = code.parse().unwrap();
    // The first turn upgrades it, and the second reads what that wrote.
    for _ in 0..2 {
        let wallet = Wallet::open(dir.path()).unwrap();
        let state = wallet.home.state.snapshot().await.unwrap();
        let totals = state.lanes.totals(1, 365);
        assert_eq!((totals.balance, totals.pending, totals.lanes), (1_477_754_000, 20_000_000, 4));
        let history = wallet.history().await.unwrap();
        assert_eq!((history.len(), history[0].at), (38, 1_799_153_970_287));
        let (head, deposits) = (state.deposits.head.unwrap(), &state.deposits);
        let [awaited] = deposits.pass(&head, &wallet.home.identity.deployment, 1).offered[..]
        else {
            panic!("one code is unfunded")
        };
        assert_eq!(
            DepositCode::new(&wallet.home.identity.id, wallet.home.identity.commitment(awaited), 1),
            code
        );
        for (_, ticket) in &deposits.paths {
            let (_, path) = deposits.path(Some(*ticket), deposits.tracker.frontier()).unwrap();
            assert_eq!(path.root(), head.root);
        }
    }
    assert!(dir.path().join("state.spare").exists());
}

#[tokio::test]
async fn a_wallet_of_0_3_0_keeps_its_money_its_voucher_and_its_gates() {
    let dir = copy_of("written-by-0.3.0/busy");
    let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
    let version = |name| read(name).split(' ').nth(1).unwrap().to_owned();
    assert_eq!(version("state"), "2");
    // The first turn upgrades it, and the second reads what that wrote.
    for _ in 0..2 {
        let wallet = Wallet::open(dir.path()).unwrap();
        let (state, identity) =
            (wallet.home.state.snapshot().await.unwrap(), &wallet.home.identity);
        let totals = state.lanes.totals(2, 365);
        assert_eq!((totals.balance, totals.pending, totals.lanes), (2_244_898_000, 2_000_000, 3));
        assert_eq!((state.lanes.withdrawn(), state.generation()), (250_000_000, 1));
        let voucher = &state.lanes.withdrawal(&"order-17".parse().unwrap()).unwrap().voucher;
        assert_eq!(voucher.as_ref().unwrap().to_string(), read("voucher"));
        let history = wallet.history().await.unwrap();
        assert_eq!((history.len(), history[0].at), (45, 1_799_220_905_015));
        let lanes = serde_json::to_value(&state.lanes).unwrap();
        assert_eq!(lanes["used_gates"].as_array().unwrap().len(), 2);
        assert_eq!(lanes["is_inherited"], true, "it may be a snapshot from before a payout");
        assert_eq!(state.deposits.leaves().len(), 2);
        let head = state.deposits.head.unwrap();
        let [awaited] = state.deposits.pass(&head, &identity.deployment, 1).offered[..] else {
            panic!("one code is unfunded")
        };
        let code = DepositCode::new(&identity.id, identity.commitment(awaited), awaited.0);
        assert_eq!(code.to_string(), read("unfunded-code"));
        // Release 0.3.0 must refuse it from now on, or it would drop the new fields.
        assert_eq!([version("state"), version("state.spare")], ["5", "5"]);
    }
}

#[tokio::test]
async fn a_state_in_format_1_is_not_taken_for_another_wallets() {
    let (busy, fresh) = ("written-by-0.2.0/busy", "written-by-0.2.0/fresh");
    let mixed = |state, secret| {
        let dir = copy_of(state);
        fs::copy(fixture(secret).join("wallet"), dir.path().join("wallet")).unwrap();
        (Wallet::open(dir.path()), dir)
    };
    assert!(matches!(mixed(busy, fresh).0, Err(Error::Foreign(_))));

    // With no deposit it could be anyone's, so the search begins where the secret's own wallet did.
    let (wallet, _dir) = mixed(fresh, "format-1");
    let wallet = wallet.unwrap();
    let deposits = &wallet.home.state.snapshot().await.unwrap().deposits;
    assert!(deposits.needs_rescan() && deposits.head.is_none());
    assert_eq!(*deposits.tracker.frontier(), wallet.home.identity.created.frontier);
}

/// Nothing reads an attempt's time any more.
fn timeless(field: Option<&serde_json::Value>) -> Option<serde_json::Value> {
    let mut field = field?.clone();
    for attempt in field.as_array_mut().into_iter().flatten() {
        attempt.as_object_mut().map(|it| it.remove("at"));
    }
    Some(field)
}

#[tokio::test]
async fn a_wallet_of_0_3_1_keeps_all_that_it_knew_of_its_payouts_and_will_catch_up_once() {
    let dir = copy_of("written-by-0.3.1/payouts");
    let vouchers = fs::read_to_string(dir.path().join("vouchers")).unwrap();
    let text = fs::read_to_string(dir.path().join("state")).unwrap();
    let written: serde_json::Value = serde_json::from_str(text.lines().nth(2).unwrap()).unwrap();
    let written = &written["state"]["lanes"];
    // The first turn upgrades it, and the second reads what that wrote.
    for _ in 0..2 {
        let wallet = Wallet::open(dir.path()).unwrap();
        let lanes = &wallet.home.state.snapshot().await.unwrap().lanes;
        let totals = lanes.totals(1, 365);
        assert_eq!(
            (totals.balance, totals.pending, lanes.withdrawn()),
            (4_298_995_000, 1_000_000, 700_000_000)
        );
        for (payee, voucher) in ["typo", "order-17"].into_iter().zip(vouchers.lines()) {
            let kept = &lanes.withdrawal(&payee.parse().unwrap()).unwrap().voucher;
            assert_eq!(kept.as_ref().unwrap().to_string(), voucher);
        }
        let stored = serde_json::to_value(lanes).unwrap();
        assert_eq!(stored["is_inherited"], true, "it may be a snapshot from before a payout");
        assert_eq!(stored["redeemed_elsewhere"][0]["amount"], 100_000_000);
        assert_eq!(stored["redeemed_elsewhere"], written["redeemed_elsewhere"]);
        for (id, lane) in written["lanes"].as_object().unwrap() {
            for field in [
                "/ticket",
                "/attempts",
                "/incoming",
                "/paid_out",
                "/payout/claim",
                "/payout/counterfoil",
            ] {
                let [kept, written] =
                    [&stored["lanes"][id], lane].map(|it| timeless(it.pointer(field)));
                assert_eq!(kept, written, "{field}");
            }
        }
    }
}

#[tokio::test]
async fn a_wallet_of_0_3_0_keeps_its_accepted_prices() {
    let dir = copy_of("written-by-0.3.0/busy");
    let dearer = quietmeter_meter::SAMPLE_PRICES.replace("$0.000001", "$0.5");
    let table = quietmeter_meter::PriceTable::from_toml(&dearer).unwrap();
    let lines = Wallet::open(dir.path()).unwrap().prices.consent.review(table.into(), false).await;
    let fee = lines.unwrap().remove(0);
    assert_eq!((fee.amount.nanos(), fee.accepted.unwrap().nanos()), (500_000_000, 1000));
}

#[tokio::test]
async fn a_wallet_of_0_3_1_accepts_only_what_it_called_of_a_later_table() {
    let dir = copy_of("written-by-0.3.1/prices");
    let table = quietmeter_meter::PriceTable::from_toml(quietmeter_meter::SAMPLE_PRICES).unwrap();
    let accepted = Wallet::open(dir.path()).unwrap().prices.consent.accepted(&table.into()).await;
    let kept: serde_json::Value = serde_json::from_slice(&accepted.unwrap().to_json()).unwrap();
    assert_eq!(kept["tables"].as_array().unwrap().len(), 2);
    assert_eq!(kept["called"], serde_json::json!({ "1": ["GET /health"] }));
}

fn printed_by_0_4_0(name: &str) -> String {
    fs::read_to_string(fixture("written-by-0.4.0").join(name)).unwrap()
}

#[tokio::test]
async fn the_wallets_of_0_4_0_keep_their_purses_and_their_histories() {
    for name in ["owner", "holder"] {
        let dir = copy_of(&format!("written-by-0.4.0/{name}"));
        let printed = |what| printed_by_0_4_0(&format!("{name}-{what}.json"));
        let balance: serde_json::Value = serde_json::from_str(&printed("balance")).unwrap();
        let history: Vec<Entry> = serde_json::from_str(&printed("history")).unwrap();
        let wallet = Wallet::open(dir.path()).unwrap();
        let state = wallet.home.state.snapshot().await.unwrap();
        let totals = money::totals(&wallet.home, &state).unwrap();
        let purses = goals::totals(&wallet.home, &state).unwrap();
        for (figure, kept) in [
            ("balance", totals.balance),
            ("pending", totals.pending),
            ("allowed", purses.allowed),
            ("withdrawn", purses.withdrawn),
        ] {
            assert_eq!(balance[figure], kept, "{name}: {figure}");
        }
        assert_eq!(balance["lanes"], totals.lanes);
        assert_eq!(wallet.history().await.unwrap(), history);
    }
}

#[tokio::test]
async fn a_wallet_of_0_4_0_keeps_its_words_its_unfunded_code_and_its_allowance() {
    let dir = copy_of("written-by-0.4.0/owner");
    let wallet = Wallet::open(dir.path()).unwrap();
    let words = crate::Words::parse(&printed_by_0_4_0("words")).unwrap();
    assert_eq!(*wallet.words().unwrap().expose(), *words.expose());

    let (state, identity) = (wallet.home.state.snapshot().await.unwrap(), &wallet.home.identity);
    let head = state.deposits.head.unwrap();
    let [awaited] = state.deposits.pass(&head, &identity.deployment, 1).offered[..] else {
        panic!("one code is unfunded")
    };
    let code = DepositCode::new(&identity.id, identity.commitment(awaited), awaited.0);
    assert_eq!(code.to_string(), printed_by_0_4_0("unfunded-code").trim());

    let allowance = Allowance::from_bytes(printed_by_0_4_0("allowance").as_bytes()).unwrap();
    assert_eq!((allowance.number, allowance.deployment), (1, identity.id));
}

//! Turns at a scarce model.

use std::time::Duration;

use quietmeter_protocol::api::{TURN_HEADER, TURN_PATH};
use quietmeter_testkit::until;

use crate::rig::{Rig, Wallet};

/// What a gateway is told of a call that claims a turn in this line.
async fn stamp(rig: &mut Rig, wallet: &Wallet, line: &str) -> Option<String> {
    let (_reply, mut upload) = wallet.open("", &[(TURN_HEADER, line)]);
    upload.send_data("call".into(), true).unwrap();
    let arrival = rig.arrival().await;
    arrival.request.headers().get(TURN_HEADER).map(|it| it.to_str().unwrap().into())
}

#[tokio::test]
async fn each_address_gets_turns_at_the_pace_and_each_turn_stamps_one_call() {
    let mut rig = Rig::start(1).await;
    let (busy, other) = (rig.wallet(1).await, rig.wallet(2).await);
    let [first, second, third] = [0, 1, 2].map(|line| format!("{TURN_PATH}{line}"));
    assert_eq!(busy.get(&first).await, Err(404));
    rig.provider.lock().paces = "1e3 1e-9";
    until("the relay knows the paces", async || busy.get(&first).await.is_ok()).await;
    assert_eq!(busy.get(&third).await, Err(404));

    for _ in 0..2 {
        assert_eq!(stamp(&mut rig, &busy, "1").await, None);
        busy.get(&second).await.unwrap();
        assert_eq!(stamp(&mut rig, &other, "1").await, None);
        assert_eq!(stamp(&mut rig, &busy, "1").await.unwrap(), "1");
    }
    drop(busy);
    let back = rig.wallet(1).await;
    let mut waiting = std::pin::pin!(back.get(&second));
    assert!(tokio::time::timeout(Duration::from_millis(1500), &mut waiting).await.is_err());
    other.get(&second).await.unwrap();
    assert_eq!(stamp(&mut rig, &back, "nonsense").await, None);
    rig.provider.lock().paces = "1e3 1e3";
    assert!(waiting.await.unwrap().ends_with(b"go\n"));
}

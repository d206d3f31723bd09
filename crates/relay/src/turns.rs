//! Turns at the provider's scarce models. A wallet waits for one before it proves its call, and the call is then
//! stamped. The relay holds no call for this: one that has had no turn goes on unstamped, and waits at its gateway.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use quietmeter_turns::Line;
use tokio::time::timeout;

use crate::front::Exchange;
use crate::front::browsers::ANY_ORIGIN;
use crate::refusal::NO_STORE;
use crate::shares::Caller;

const MOST_LINES: usize = 256;
/// A wallet that waits hears so often that the relay is still there.
const BEAT: Duration = Duration::from_secs(1);

/// One line for each scarce pool.
#[derive(Default)]
pub struct Turns(RwLock<Vec<Arc<Line>>>);

impl Turns {
    /// Takes what a gateway has said with its heads.
    pub fn follow(&self, paces: Option<&str>) {
        let mut paces = paces.unwrap_or_default().split_whitespace().take(MOST_LINES);
        let mut lines = self.0.write();
        let count = lines.len().max(paces.clone().count());
        lines.resize_with(count, Arc::default);
        lines.iter().for_each(|line| line.follow(paces.next().and_then(|it| it.parse().ok())));
    }

    pub fn line(&self, number: &str) -> Option<Arc<Line>> {
        self.0.read().get(number.parse::<usize>().ok()?).cloned()
    }

    /// The stamp for a call that is said to have had its turn in the line of this `number`, if that is true.
    pub fn stamp(&self, number: &str, caller: &Caller) -> Option<u16> {
        number.parse().ok().filter(|_| self.line(number).is_some_and(|it| it.redeem(caller.key())))
    }
}

/// Sends a dot at each beat, and ends the reply when the turn has come.
pub async fn grant(line: &Line, caller: &Caller, exchange: &mut impl Exchange) -> Option<()> {
    let kind = ("content-type", &b"text/plain"[..]);
    exchange.begin(200, &[kind, ("cache-control", NO_STORE.as_bytes()), ANY_ORIGIN]);
    let mut granted = pin!(async {
        // Wallets that share an address then alternate.
        let _first_of_its_connection = caller.asking.lock().await;
        line.grant(caller.key()).await
    });
    loop {
        let is_granted = tokio::select! {
            biased;
            () = exchange.hung_up() => return None,
            waited = timeout(BEAT, &mut granted) => waited.is_ok(),
        };
        // One who does not read must not keep its address's place.
        timeout(BEAT, exchange.send(if is_granted { "go\n" } else { "." }, is_granted))
            .await
            .ok()??;
        if is_granted {
            return Some(());
        }
    }
}

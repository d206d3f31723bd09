//! Hearing from relays which homes have fallen silent (H11).

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use http::StatusCode;
use quietmeter_client_core::lookout::POSTS;
use quietmeter_protocol::{Home, HomeList, SilentHomes};

use super::gateways::{Gateways, get};
use super::way::Hop;
use crate::limits;
use crate::platform::{sleep, timeout};

impl Gateways {
    /// Keeps a request open at each of two relays. A browser has too few connections for that.
    pub async fn keep_lookout(&self) -> Infallible {
        if cfg!(unix) {
            join_all((0..POSTS).map(|post| self.keep_post(post))).await;
        }
        std::future::pending().await
    }

    /// Takes in where the homes are, and says whether an open one is named as silent.
    pub fn suspects_any_of(&self, list: &HomeList) -> bool {
        *self.homes.lock() = list.homes.iter().map(|it| (it.region.clone(), it.name)).collect();
        list.open().any(|it| self.lookout.lock().names(it.name))
    }

    pub(super) fn named_home_in(&self, region: &str) -> Option<Home> {
        let home = *self.homes.lock().get(region)?;
        self.lookout.lock().names(home).then_some(home)
    }

    async fn keep_post(&self, post: usize) -> Infallible {
        loop {
            let relay = self.way().ok().and_then(|way| way.posts().into_iter().nth(post));
            let known = self.lookout.lock().0[post].clone();
            let ask = async { Some(self.word_of(relay.as_ref()?, Some(&known)).await) };
            let (word, pause) = match timeout(limits::LOOKOUT_TIME, ask).await {
                Ok(Some(Some(Some(word)))) => (word, limits::LOOKOUT_SPREAD),
                Ok(Some(None)) | Err(_) => {
                    relay.iter().for_each(Hop::failed);
                    (SilentHomes::default(), limits::SILENCE)
                }
                Ok(_) => (SilentHomes::default(), limits::LOOKOUT_TIME),
            };
            self.lookout.lock().0[post] = word;
            // A change wakes all wallets at once.
            sleep(pause.mul_f64(rand::random_range(0.1..1.0))).await;
        }
    }

    /// The homes that a `relay` names, once they differ from those that are `known`. It has no time limit.
    /// `None` if there is no reply, and `Some(None)` for any other, such as that of an earlier release.
    pub(super) async fn word_of(
        &self,
        relay: &Hop,
        known: Option<&SilentHomes>,
    ) -> Option<Option<SilentHomes>> {
        let query = known.map(|it| format!("?unless={it}")).unwrap_or_default();
        let request = get(&format!("{}{query}", SilentHomes::PATH)).ok()?;
        let reply = self.open(relay, 0).await.ok()?.send(request).await.ok()?;
        let (mut head, body) = reply.into_parts();
        let body = body.whole(&mut head, limits::REFUSAL_BYTES, Duration::MAX).await.ok()?;
        let word = || SilentHomes::read(&String::from_utf8_lossy(&body));
        Some((head.status == StatusCode::OK).then(word))
    }
}

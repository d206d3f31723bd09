//! Trying one hop after another, and saying why none of them served.

use std::collections::VecDeque;
use std::time::Duration;

use quietmeter_client_core::error::{Error, Result};
use quietmeter_client_core::relief::Relief;
use quietmeter_credit::tree::TreeError;
use quietmeter_protocol::api::{Code, ErrorDetail};

use crate::net::sealed::shedding_in;
use crate::net::way::Hop;
use crate::platform::sleep;

/// Why one hop did not serve.
pub enum Miss {
    /// Nothing that can be used came from it.
    Unreachable(String),
    /// Its certificate is not trusted, which no better network would mend.
    Distrusted(String),
    /// It refused, and perhaps said after what pause to ask again.
    Refused(ErrorDetail, Option<Duration>),
    /// It still has the request, which should go by this hop as well.
    Hedged(Box<Hop>),
    /// Its tiles are not those of the signed tree.
    Tree(TreeError),
}

impl Miss {
    /// The `refusal` of a gateway that awaits its upgrade, as the outage that it is.
    pub fn not_upgraded(refusal: ErrorDetail, pause: Option<Duration>) -> Self {
        let message = "the provider has yet to upgrade its gateways for this wallet: try again \
                       once it has. No credit is lost";
        let (code, message) = (Code::Overloaded, message.into());
        Self::Refused(ErrorDetail { code, message, retryable: true, ..refusal }, pause)
    }
}

impl From<String> for Miss {
    fn from(cause: String) -> Self {
        Self::Unreachable(cause)
    }
}

impl From<&str> for Miss {
    fn from(cause: &str) -> Self {
        Self::Unreachable(cause.to_owned())
    }
}

impl From<TreeError> for Miss {
    fn from(cause: TreeError) -> Self {
        Self::Tree(cause)
    }
}

/// Tries round after round, for as long as `again` gives a pause. It is told the pause that the
/// latest refusal asked for.
pub async fn persist<T, F>(
    round: impl Fn() -> Result<Round>,
    attempt: impl Fn(Hop) -> F,
    again: impl Fn(Option<Duration>) -> Option<Duration>,
) -> Result<T>
where
    F: Future<Output = Result<T, Miss>>,
{
    loop {
        let mut round = round()?;
        let outcome = round.first(&attempt).await;
        match outcome.is_err().then(|| again(round.pause.max(round.relief.pause()))).flatten() {
            Some(pause) => sleep(pause).await,
            None => return outcome,
        }
    }
}

/// Yields the hops to try for one request, in order.
pub struct Round {
    untried: VecDeque<Hop>,
    is_relayed: bool,
    causes: Vec<String>,
    may_be_the_network: bool,
    /// What a gateway that did answer said or got wrong. It tells more than the silence of others.
    verdict: Option<Error>,
    pause: Option<Duration>,
    relief: Relief,
    /// The region of the spend's home.
    home: Option<String>,
}

impl Iterator for Round {
    type Item = Hop;

    fn next(&mut self) -> Option<Hop> {
        if let (Some(home), Some(Error::Refused(_))) = (&self.home, &self.verdict) {
            self.untried.retain(|hop| !(hop.is_in(home) && hop.is_shunned()));
        }
        self.untried.pop_front()
    }
}

impl Round {
    pub fn new(order: Vec<Hop>) -> Self {
        let (is_relayed, untried) = (order.iter().any(|hop| hop.relay.is_some()), order.into());
        Self {
            untried,
            is_relayed,
            causes: Vec::new(),
            may_be_the_network: false,
            verdict: None,
            pause: None,
            relief: Relief::default(),
            home: None,
        }
    }

    /// A relay of that `region` which fails gets no second try once a gateway has answered (F17). The round
    /// would still be connecting to a lost region long after its home had closed.
    pub fn for_a_home_in(self, region: Option<&str>) -> Self {
        Self { home: region.map(Into::into), ..self }
    }

    pub fn with_last(mut self, suspect: Option<&Hop>) -> Self {
        let is_suspect = |next: &Hop| suspect.is_some_and(|it| it.address == next.address);
        self.untried.make_contiguous().sort_by_key(is_suspect);
        self
    }

    /// Before all the others, and in place of its own first try.
    pub fn try_next(&mut self, hop: Hop) {
        self.untried.retain(|it| it.address != hop.address || it.is_hurried != hop.is_hurried);
        self.untried.push_front(hop);
    }

    /// After all the others.
    pub fn try_again(&mut self, hop: Hop) {
        self.untried.push_back(hop);
    }

    /// The next that is not to be left for later.
    pub fn next_unless(&mut self, must_wait: impl Fn(&Hop) -> bool) -> Option<Hop> {
        let at = self.untried.iter().position(|hop| !must_wait(hop))?;
        self.untried.remove(at)
    }

    /// The first success of `attempt`.
    pub async fn first<T, F>(&mut self, attempt: impl Fn(Hop) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, Miss>>,
    {
        while let Some(gateway) = self.next() {
            match attempt(gateway.clone()).await {
                Ok(value) => return Ok(value),
                Err(miss) => self.missed(&gateway, miss),
            }
        }
        Err(self.error())
    }

    /// Notes a miss. Unless it is a refusal, that gateway is tried last for a while.
    pub fn missed(&mut self, gateway: &Hop, miss: Miss) {
        let url = &gateway.address.url;
        let url = if self.is_relayed { format!("relay {url}") } else { url.clone() };
        self.may_be_the_network |= matches!(miss, Miss::Unreachable(_));
        match miss {
            Miss::Refused(detail, pause) => {
                self.pause = pause.or(self.pause);
                return self.refused(gateway, detail);
            }
            Miss::Hedged(next) => return self.try_next(*next),
            Miss::Tree(cause) => self.verdict = Some(Error::Tree(format!("{url}: {cause}"))),
            Miss::Unreachable(cause) | Miss::Distrusted(cause) => {
                shedding_in(&cause).into_iter().for_each(|it| self.refused(gateway, it));
                let cause = format!("{url}: {cause}");
                self.causes.retain(|earlier| *earlier != cause);
                self.causes.push(cause);
            }
        }
        gateway.failed();
    }

    fn refused(&mut self, by: &Hop, detail: ErrorDetail) {
        let is_spared = self.relief.spares(detail.code, &detail.message);
        let is_over = self.relief.ends_the_round();
        self.untried.retain(|it| !(is_over || is_spared && it.address == by.address));
        // The relays of one region share their gateways, and so their plight.
        self.untried.make_contiguous().sort_by_key(|it| is_spared && it.region == by.region);
        self.verdict = Some(Error::Refused(detail));
    }

    /// Each gateway that could not be used, with the cause.
    pub fn causes(&self) -> &[String] {
        &self.causes
    }

    /// The error of a round in which no gateway served.
    pub fn error(&mut self) -> Error {
        let mut causes = self.causes.join("; ");
        // The package has no such command.
        if self.is_relayed && cfg!(unix) {
            causes += ". The wallet never goes round its relays: `quietmeter wallet gateways` changes them";
        }
        self.verdict.take().unwrap_or(match self.may_be_the_network {
            true => Error::Unreachable(causes),
            false => Error::Distrusted(causes),
        })
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_client_core::options::Options;
    use quietmeter_protocol::api::IN_A_RUSH;

    use super::*;
    use crate::net::route::Route;
    use crate::net::way::Way;

    #[test]
    fn a_call_that_meets_a_rush_tries_one_relay_of_another_region() {
        let relays = ["http://a", "http://b", "http://c", "http://d"];
        let route = serde_json::json!({ "gateways": ["http://g"], "via": { "chosen": relays } });
        let route: Route = serde_json::from_value(route).unwrap();
        let urls = Way::new(&route, None, &Options::default()).unwrap().urls;
        let mut hops = Vec::from_iter(urls.into_iter().flatten());
        for (hop, region) in hops.iter_mut().zip(["west", "west", "east", "north"]) {
            hop.region = Some(region.into());
        }
        let (mut round, mut tried) = (Round::new(hops), String::new());
        while let Some(hop) = round.next() {
            tried += &hop.address.url[7..];
            let refusal = serde_json::json!({ "code": "overloaded", "message": IN_A_RUSH, "retryable": true });
            round.missed(&hop, Miss::Refused(serde_json::from_value(refusal).unwrap(), None));
        }
        assert_eq!(tried, "ac");
    }
}

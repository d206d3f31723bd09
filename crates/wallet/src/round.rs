//! Trying one gateway after another, and saying why none of them served.

use std::time::Duration;

use quietmeter_credit::tree::TreeError;
use quietmeter_protocol::api::ErrorDetail;

use crate::error::{Error, Result};
use crate::gateways::Gateway;

/// Why one gateway did not serve.
#[derive(Debug)]
pub(crate) enum Miss {
    /// Nothing that can be used came from it.
    Unreachable(String),
    /// Its certificate is not trusted, which no better network would mend.
    Distrusted(String),
    /// It refused, and perhaps said after what pause to ask again.
    Refused(ErrorDetail, Option<Duration>),
    /// Its tiles are not those of the signed tree.
    Tree(TreeError),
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

/// Yields the gateways to try for one request, in order.
pub(crate) struct Round {
    untried: std::vec::IntoIter<Gateway>,
    causes: Vec<String>,
    distrusted: usize,
    /// What a gateway that did answer said or got wrong. It tells more than the silence of others.
    verdict: Option<Error>,
    pause: Option<Duration>,
}

impl Iterator for Round {
    type Item = Gateway;

    fn next(&mut self) -> Option<Gateway> {
        self.untried.next()
    }
}

impl Round {
    pub fn new(order: Vec<Gateway>) -> Self {
        let untried = order.into_iter();
        Self { untried, causes: Vec::new(), distrusted: 0, verdict: None, pause: None }
    }

    pub fn with_last(mut self, suspect: Option<&Gateway>) -> Self {
        let is_suspect = |next: &Gateway| suspect.is_some_and(|it| it.address == next.address);
        self.untried.as_mut_slice().sort_by_key(is_suspect);
        self
    }

    /// The first success of `attempt`.
    pub async fn first<T, F>(&mut self, attempt: impl Fn(Gateway) -> F) -> Result<T>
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
    pub fn missed(&mut self, gateway: &Gateway, miss: Miss) {
        let url = &gateway.address.url;
        self.distrusted += usize::from(matches!(miss, Miss::Distrusted(_)));
        match miss {
            Miss::Refused(detail, pause) => {
                self.verdict = Some(Error::Refused(detail));
                self.pause = pause.or(self.pause);
                return;
            }
            Miss::Tree(cause) => self.verdict = Some(Error::Tree(format!("{url}: {cause}"))),
            Miss::Unreachable(cause) | Miss::Distrusted(cause) => {
                self.causes.push(format!("{url}: {cause}"))
            }
        }
        gateway.failed();
    }

    /// The pause that the latest refusal asked for.
    pub fn pause(&self) -> Option<Duration> {
        self.pause
    }

    /// Each gateway that could not be used, with the cause.
    pub fn causes(&self) -> &[String] {
        &self.causes
    }

    /// The error of a round in which no gateway served.
    pub fn error(&mut self) -> Error {
        let causes = self.causes.join("; ");
        self.verdict.take().unwrap_or(match self.distrusted == self.causes.len() {
            true => Error::Distrusted(causes),
            false => Error::Unreachable(causes),
        })
    }
}

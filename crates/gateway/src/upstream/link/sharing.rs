//! Which of a server's HTTP/2 connections a call takes.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_mux::Client;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, timeout};

use crate::limits;

/// A connection that has been silent for longer must answer a ping before it is given a call.
const TRUSTED_SILENCE: Duration = Duration::from_millis(100);
/// Past so many connections on one thread, a call takes one that is held up and does not open another.
const HELD_UP_CONNECTIONS: usize = 16;

/// Which requests share a connection. A server may answer one that it dislikes by closing
/// the whole connection, as nginx does for a long field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Company {
    Paid,
    Unpaid,
}

/// Calls take the first that suits, so the others fall idle and close.
#[derive(Default)]
pub(super) struct Sharing(Vec<Candidate>);

#[derive(Clone)]
pub(super) struct Candidate {
    company: Company,
    client: Arc<Client>,
    /// Its count of reads when its server was found stalled. One call at a time looks into a silence.
    stalled_at: Arc<Mutex<Option<u64>>>,
}

pub(super) enum Sounding {
    Usable(Arc<Client>),
    Silent(Silent),
    GivenUp,
}

/// Other calls wait while this one dials anew. Dropping it gives the connection up.
pub(super) struct Silent {
    client: Arc<Client>,
    stalled_at: OwnedMutexGuard<Option<u64>>,
    is_borne_with: bool,
}

/// The shared connection that a request was written to, and when.
#[derive(Clone, Default)]
pub(crate) struct Written(Option<(Arc<Client>, Instant)>);

impl Written {
    pub(super) fn to(client: &Arc<Client>) -> Self {
        Self(Some((client.clone(), Instant::now())))
    }

    /// As if it had been written now.
    pub fn again(&self) -> Self {
        self.0.as_ref().map(|(client, _)| Self::to(client)).unwrap_or_default()
    }

    /// Whether the connection ends with no word since. The call would then have failed had its caller
    /// stayed, so leaving costs no more than that. A new connection would show nothing sooner, since
    /// another process may answer it.
    pub async fn went_unheard(&self) -> bool {
        let Some((client, at)) = &self.0 else { return false };
        client.sign_of_life(at.elapsed()).await.is_err()
    }
}

impl Sharing {
    /// A server bounds what it holds for one connection. Node.js resets its new streams past 10 MB.
    pub fn choose(&self, company: Company) -> Option<Candidate> {
        let theirs = self.0.iter().filter(|it| it.company == company);
        let usable = theirs.filter(|it| it.client.has_room() && it.client.is_responsive());
        let suits = |at, it: &Candidate| at == HELD_UP_CONNECTIONS || !it.client.holds_a_reply_up();
        (1..).zip(usable).find(|(at, it)| suits(*at, it)).map(|(_, it)| it.clone())
    }

    pub fn add(&mut self, company: Company, client: Arc<Client>) {
        self.0.push(Candidate { company, client, stalled_at: Arc::default() });
    }

    pub fn forget_closed(&mut self) {
        self.0.retain(|it| it.client.is_open());
    }
}

impl Candidate {
    /// A request that is written to a dead connection may have run, for all that anyone can tell, and so fails.
    pub async fn sound(self) -> Sounding {
        let client = self.client.clone();
        // A sign of life frees all calls at once. The lock passes only one in each round of a busy thread.
        tokio::select! {
            biased;
            Ok(()) = client.unasked_sign_of_life(TRUSTED_SILENCE) => match client.is_open() {
                true => Sounding::Usable(client.clone()),
                false => Sounding::GivenUp,
            },
            sounding = self.look_into_silence() => sounding,
        }
    }

    async fn look_into_silence(self) -> Sounding {
        let (client, stalled_at) = (self.client, self.stalled_at.lock_owned().await);
        if !client.is_open() {
            return Sounding::GivenUp;
        }
        let answer = timeout(limits::CROSSING_TIME, client.sign_of_life(TRUSTED_SILENCE));
        if *stalled_at == Some(client.reads()) || answer.await == Ok(Ok(())) {
            return Sounding::Usable(client.clone());
        }
        match client.is_open() {
            true => Sounding::Silent(Silent {
                client: client.clone(),
                stalled_at,
                is_borne_with: false,
            }),
            false => Sounding::GivenUp,
        }
    }
}

impl Silent {
    /// Calls take it unasked until this silence ends.
    pub fn bear_with(mut self) -> Arc<Client> {
        (*self.stalled_at, self.is_borne_with) = (Some(self.client.reads()), true);
        self.client.clone()
    }
}

impl Drop for Silent {
    fn drop(&mut self) {
        if !self.is_borne_with {
            self.client.retire();
        }
    }
}

//! The chain of notices (K1). The wallet keeps the longest that it has seen, and halts on a rival.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use quietmeter_protocol::api::NOTICES_PATH;
use quietmeter_protocol::{Epoch, Generation, Notices, Schedule, SignedHead};
use quietmeter_scheme::{Checker, PublicKeys};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::stored::State;

use crate::disk::files::{Name, failed};
use crate::home::{Home, saving};
use crate::limits;
use crate::platform::{Instant, private, sleep};

/// What a process has read of the chain.
#[derive(Default)]
pub(crate) struct Known {
    notices: Mutex<Arc<Notices>>,
    /// The last one used after generation 0, since reading a key takes longer than checking a signature with it.
    refund_key: Mutex<Option<(Generation, Checker)>>,
    note_keys: Mutex<Option<(Generation, Arc<quietmeter_notes::PublicKeys>)>>,
    has_asked: AtomicBool,
}

impl Home {
    /// A chain that has the switch to `generation`.
    pub async fn notices(&self, generation: Generation) -> Result<Arc<Notices>> {
        let reaches = |notices: &Notices| notices.schedule().newest() >= generation;
        let known = self.known.notices.lock().clone();
        if reaches(&known) {
            return Ok(known);
        }
        let (mut notices, began) = (self.take_in(Vec::new()).await?, Instant::now());
        while !reaches(&notices) {
            if began.elapsed() > limits::DEPOSIT_DELAY {
                return Err(Error::NoNotice(generation));
            }
            notices = self.fetch_notices().await?;
            if !reaches(&notices) {
                sleep(limits::DEPOSIT_MOMENT).await;
            }
        }
        Ok(notices)
    }

    /// Joins the chains of two relays or gateways with the wallet's own.
    pub async fn fetch_notices(&self) -> Result<Arc<Notices>> {
        let shown_by = |hop| async move {
            let bytes = self.gateways.fetch(&hop, NOTICES_PATH, Notices::MAX_BYTES).await?;
            let notices = Notices::verify(&bytes, &self.identity.deployment);
            Ok(notices.map_err(|cause| format!("its notices are refused: {cause}"))?)
        };
        self.take_in(self.gateways.ask(2, shown_by).await?).await
    }

    /// Until a wallet holds the first notice, a thief of the head key could show it a chain of his own.
    /// So one that has none asks, once in each process. No call depends on the answer.
    pub async fn pin_first_notice(&self) -> Result<()> {
        if self.known.has_asked.swap(true, Ordering::Relaxed) || self.files.has(Name::Notices) {
            return Ok(());
        }
        match self.fetch_notices().await {
            Err(fork @ Error::RivalNotices(_)) => Err(fork),
            _ => Ok(()),
        }
    }

    /// The switches up to `head`, which must be saved with it. `held` are those saved before.
    pub async fn schedule_at(&self, head: &SignedHead, held: &Schedule) -> Result<Schedule> {
        let (epoch, generation) = (head.head().epoch, head.generation());
        let schedule = match held.newest() < generation {
            true => self.notices(generation).await?.schedule().clone(),
            false => held.clone(),
        };
        let is_kept = |it| held.first_epoch(it) == schedule.first_epoch(it);
        if (1..=held.newest()).all(is_kept) && schedule.of(epoch) == generation {
            return Ok(schedule);
        }
        let cause =
            format!("a head of epoch {epoch} in generation {generation} does not fit the switches");
        self.halt(cause).await
    }

    /// The first epoch of notes by `schedule`, which is to take the place of the one in `state`.
    pub async fn notes_since(&self, schedule: &Schedule, state: &State) -> Result<Option<Epoch>> {
        // Release 0.3.1 saves a switch to notes like any other, so `None` proves nothing.
        if schedule.newest() > 0 && *schedule == state.schedule && state.notes_since.is_some() {
            return Ok(state.notes_since);
        }
        Ok(self.notices(schedule.newest()).await?.notes_since(&self.identity.deployment))
    }

    /// Those of a generation that has begun.
    pub async fn keys(&self, generation: Generation) -> Result<PublicKeys> {
        let keys = PublicKeys::of(
            &self.identity.deployment,
            &*self.notices(generation).await?,
            generation,
        );
        Ok(keys.expect("a switch follows its notice"))
    }

    /// What checks the refund tickets of `generation`.
    pub async fn refund_key(&self, generation: Generation) -> Result<Checker> {
        if generation == 0 {
            return Ok(self.identity.refund_key.clone());
        }
        let last = self.known.refund_key.lock().clone().filter(|(last, _)| *last == generation);
        if let Some((_, key)) = last {
            return Ok(key);
        }
        let key = self.keys(generation).await?.checker();
        let key = key.map_err(|cause| Error::ProvingKey(cause.to_string()))?;
        *self.known.refund_key.lock() = Some((generation, key.clone()));
        Ok(key)
    }

    /// What checks the receipts of a generation of notes.
    pub async fn note_keys(
        &self,
        generation: Generation,
    ) -> Result<Arc<quietmeter_notes::PublicKeys>> {
        let last = self.known.note_keys.lock().clone().filter(|(last, _)| *last == generation);
        if let Some((_, keys)) = last {
            return Ok(keys);
        }
        let keys = self.keys(generation).await?.notes();
        let keys = Arc::new(keys.map_err(|cause| Error::ProvingKey(cause.to_string()))?);
        *self.known.note_keys.lock() = Some((generation, keys.clone()));
        Ok(keys)
    }

    /// Joins `shown` with the stored chain, and stores what is new. A damaged file is as good as none,
    /// since the chain can be fetched again.
    async fn take_in(&self, shown: Vec<Notices>) -> Result<Arc<Notices>> {
        let home = self.clone();
        let join = move || {
            let (files, deployment) = (&home.files, &home.identity.deployment);
            let stored = files.load(Name::Notices).ok();
            let stored = stored.and_then(|it| Notices::verify(&it.body, deployment).ok());
            let stored = stored.unwrap_or_default();
            let mut joined = stored.clone();
            for other in &shown {
                match joined.merged(other) {
                    Ok(merged) => joined = merged,
                    Err(fork) => {
                        let path = files.beside(Name::Notices, "rival");
                        let both = [joined.to_bytes(), other.to_bytes()].join(&b'\n');
                        private::replace(&path, both).map_err(failed("write", &path))?;
                        return Ok(Err(format!(
                            "{fork}, and both chains are in {}",
                            path.display()
                        )));
                    }
                }
            }
            if joined != stored {
                files.write(Name::Notices, |_| joined.to_bytes())?;
            }
            *home.known.notices.lock() = Arc::new(joined);
            Ok(Ok(home.known.notices.lock().clone()))
        };
        let state = self.state.clone();
        match saving(move || state.locked(join)).await? {
            Ok(notices) => Ok(notices),
            Err(cause) => self.halt(cause).await,
        }
    }

    async fn halt<T>(&self, cause: String) -> Result<T> {
        let saved = Some(cause.clone());
        let halt = |state: &mut State| {
            state.rival_notices = saved;
            Ok(())
        };
        self.state.change(halt).await?;
        Err(Error::RivalNotices(cause))
    }
}

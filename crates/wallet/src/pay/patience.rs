//! How long work is retried.

use quietmeter_protocol::api::Code;
use quietmeter_wallet_core::error::{Error, Result};

use crate::limits;
use crate::platform::{Instant, sleep};

/// Retries what may pass, until it has been failing for [`limits::RETRY_TIME`].
#[derive(Default)]
pub(crate) struct Patience {
    failing_since: Option<Instant>,
    successes: usize,
    has_met_stale_root: bool,
    stale_roots_overcome: usize,
    switches: usize,
    pub has_met_a_home: bool,
}

impl Patience {
    /// Hands the cause back as `Ok` if it is worth another try.
    pub async fn endure(&mut self, cause: Error) -> Result<Error> {
        // A switch is no fault, and the wait for its head and the crossing may be long.
        if cause.code() == Some(Code::GenerationEnded) && self.switches < limits::SWITCHES_PER_CALL
        {
            (self.switches, self.failing_since) = (self.switches + 1, None);
            return Ok(cause);
        }
        let (first, since) =
            (self.failing_since.is_none(), *self.failing_since.get_or_insert_with(Instant::now));
        // The wait for the next scheduled heads may have taken all the time, and they deserve a try.
        let has_new_root = cause.code() == Some(Code::StaleRoot)
            && !std::mem::replace(&mut self.has_met_stale_root, true);
        let time = if self.has_met_a_home { limits::HOME_RETRY_TIME } else { limits::RETRY_TIME };
        let is_over = cause.is_in_a_rush() || since.elapsed() > time && !has_new_root;
        if !cause.is_worth_retrying() || is_over {
            return Err(cause);
        }
        self.successes = 0;
        if !first {
            sleep(limits::RETRY_PAUSE).await;
        }
        Ok(cause)
    }

    /// One success proves little: a look-up that works may alternate with a spend that never does.
    pub fn succeeded(&mut self, has_paid: bool) {
        // A spend has come in time since, so the next stale one deserves its try too.
        if self.has_met_stale_root
            && has_paid
            && self.stale_roots_overcome < limits::STALE_ROOTS_OVERCOME
        {
            self.has_met_stale_root = false;
            self.stale_roots_overcome += 1;
        }
        self.successes += 1;
        if self.successes == limits::RECOVERED_AFTER {
            self.failing_since = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::api::ErrorDetail;

    use super::*;

    fn refusal(code: Code) -> Error {
        let (message, price, rates, payout) = Default::default();
        Error::Refused(ErrorDetail { code, message, retryable: false, price, rates, payout })
    }

    #[tokio::test]
    async fn a_slow_crossing_outlasts_a_few_stale_proofs_if_spends_are_accepted_between_them() {
        for (paid, more) in [(true, limits::STALE_ROOTS_OVERCOME), (false, 0)] {
            let mut patience = Patience::default();
            for stale in 0..=more + 1 {
                patience.failing_since = Instant::now().checked_sub(2 * limits::RETRY_TIME);
                assert_eq!(patience.endure(refusal(Code::StaleRoot)).await.is_ok(), stale <= more);
                patience.succeeded(paid);
            }
        }
    }

    #[tokio::test]
    async fn a_call_outlasts_a_few_switches_however_long_each_takes() {
        let mut patience = Patience::default();
        for switch in 0..=limits::SWITCHES_PER_CALL {
            patience.failing_since = Instant::now().checked_sub(2 * limits::RETRY_TIME);
            let ended = refusal(Code::GenerationEnded);
            assert_eq!(patience.endure(ended).await.is_ok(), switch < limits::SWITCHES_PER_CALL);
        }
    }
}

//! Which model transcribes a Realtime session's audio, and at what rates.

use std::sync::Arc;

use super::Terms;
use crate::rates::Schedule;
use crate::{PriceTable, QuoteError};

/// The name of a model that the session may use. `None` stands for the session's own.
pub(super) type Scribe = Option<String>;

pub(super) struct Scribes {
    opened: Arc<PriceTable>,
    pub today: Arc<PriceTable>,
    /// The app's last choice.
    named: Scribe,
    /// While the server says that it transcribes: the name that it gives.
    pub said: Option<String>,
}

impl Scribes {
    pub fn new(table: Arc<PriceTable>) -> Self {
        Self { opened: table.clone(), today: table, named: None, said: None }
    }

    /// The wallet has agreed only to the session's rates, so no token may cost more than the dearest of those.
    fn rates_at_the_opening(&self, name: &str, opened: &Terms) -> Result<Schedule, QuoteError> {
        let rates = self.opened.model(name).map_err(unlisted)?.schedule();
        let most = opened.realtime().1.highest(u64::MAX).dearest(true, true);
        match rates.highest(u64::MAX).or_dearer(most) == most {
            true => Ok(rates),
            false => Err(refusal("a model that is no dearer than the session's own")),
        }
    }

    /// Takes the app's choice, unless that is not for sale.
    pub fn choose(&mut self, name: &str, opened: &Terms) -> Result<(), QuoteError> {
        self.today.model(name).map_err(unlisted)?;
        self.rates_at_the_opening(name, opened)?;
        self.named = Some(name.into());
        Ok(())
    }

    /// The server's word comes first, since it may have refused the app's last choice.
    pub fn current(&self, opened: &Terms) -> Scribe {
        let said = self.said.clone().filter(|it| self.rates_at_the_opening(it, opened).is_ok());
        said.or(self.named.clone())
    }

    /// As the session was opened, and today.
    pub fn rates(&self, scribe: &Scribe, terms: &[Terms; 2]) -> [Schedule; 2] {
        let own = scribe.as_ref().and_then(|name| {
            let opened = self.rates_at_the_opening(name, &terms[0]).ok()?;
            Some([opened, self.today.model(name).map_or(opened, |it| it.schedule())])
        });
        own.unwrap_or(terms.each_ref().map(|it| *it.realtime().1))
    }
}

fn refusal(expected: &'static str) -> QuoteError {
    QuoteError::Field { name: "transcription.model", expected }
}

fn unlisted(_: QuoteError) -> QuoteError {
    refusal("a model that the price table lists, as it did when the session was opened")
}

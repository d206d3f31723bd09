//! The owner's choices.

use std::fmt;
use std::sync::Arc;

use quietmeter_protocol::Money;

type Progress = Arc<dyn Fn(&str) + Send + Sync>;

/// The owner's choices, which last as long as the `Wallet` value.
#[derive(Clone, Default)]
pub struct Options {
    /// Calls may overlap, so pay a base fee now and then to keep money free for the next one.
    /// Without this, the wallet starts doing so when it sees a call wait.
    pub parallel: bool,
    /// The most that one call may be charged.
    pub max_call: Option<Money>,
    /// No call is made that could take the charges of a day in UTC above this.
    pub max_day: Option<Money>,
    /// Fields of a model request to send besides those that the wallet knows to be harmless.
    pub allow_fields: Vec<String>,
    /// Headers to let through on routes that list them, though they can tag a caller.
    pub allow_headers: Vec<String>,
    /// Removes the fields that the wallet does not know, in place of refusing their request.
    pub drop_unknown_fields: bool,
    /// Gives all calls one prompt cache, in place of one for each conversation. The provider can link them.
    pub share_cache: bool,
    /// Hears about slow work and about anything odd, a sentence at a time.
    pub progress: Option<Progress>,
    /// The name that `wallet add` gave this wallet, if it is one of several.
    pub provider: Option<String>,
}

#[doc(hidden)]
impl Options {
    pub fn allows_header(&self, name: &str) -> bool {
        self.allow_headers.iter().any(|allowed| allowed.eq_ignore_ascii_case(name))
    }

    pub fn say(&self, news: impl fmt::Display) {
        if let Some(progress) = &self.progress {
            progress(&self.about_its_provider(news.to_string()));
        }
    }

    /// A command that is advised would otherwise act on the main wallet, and perhaps pay the wrong provider.
    pub fn about_its_provider(&self, text: String) -> String {
        let Some(name) = &self.provider else { return text };
        let command = format!("`quietmeter wallet --provider {name} ");
        format!("{name}: {}", text.replace("`quietmeter wallet ", &command))
    }
}

//! What the repeat of a lost call gets (U8).

use std::time::Duration;

use crate::limits;

/// What the store has said of the first try's ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FirstTry {
    /// It is running, or has not arrived, or the store cannot be asked.
    Undecided,
    Charged,
    /// It is a job that was refunded in full, or whose cancel may hide a run (H10).
    MayHaveRun,
    /// It never ran, or it only asked a model for text and has cost nothing.
    Harmless,
}

/// What asking gateways for its answer has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    NotMade,
    /// No gateway was heard.
    Unheard,
    /// One that may have the answer did not reply.
    OutOfReach,
    Gone,
}

#[derive(Clone, Copy, Debug)]
pub struct Facts {
    pub first: FirstTry,
    pub search: Search,
    /// Its app had hung up, and so expects to pay again. No gateway heard the stop in time.
    pub was_left: bool,
    /// Since the first repeat that heard a gateway, and yet got no answer.
    pub vain_for: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repeat {
    /// As for a new call.
    Pay,
    /// Ask gateways for the first try's answer.
    Collect,
    /// Tell the app to send the same request again later.
    Defer,
    /// Tell the app that the answer is lost for good. Its next such request is a new call.
    Refuse,
}

pub fn decide(Facts { first, search, was_left, vain_for }: Facts) -> Repeat {
    let give_up = if was_left { Repeat::Pay } else { Repeat::Refuse };
    match (first, search) {
        (FirstTry::Harmless, _) => Repeat::Pay,
        (FirstTry::MayHaveRun, _) | (FirstTry::Charged, Search::Gone) => give_up,
        (_, Search::NotMade) => Repeat::Collect,
        // Nothing could be paid for now either, so waiting locks nobody out.
        (_, Search::Unheard) => Repeat::Defer,
        // A gateway or a shard that has gone for good must not keep a request from ever being served.
        _ if vain_for >= limits::VAIN_REPEATS_TIME => Repeat::Refuse,
        _ => Repeat::Defer,
    }
}

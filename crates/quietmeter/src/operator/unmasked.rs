//! When the store prunes the last records from before notes, whose refunds have no masks (S26).

use std::time::{Duration, SystemTime};

use quietmeter_ledger_client::Calendar;
use quietmeter_protocol::{Deployment, Epoch, Notices, Scheme};
use quietmeter_shardmap::Concern;

use super::status::note;

/// The first epoch of notes, if a generation of another scheme came before it.
pub(super) fn notes_since(deployment: &Deployment, notices: &Notices) -> Option<Epoch> {
    let has_notes = |generation: &_| notices.scheme(deployment, *generation) == Some(Scheme::Notes);
    let first = (0..=notices.schedule().newest()).find(has_notes)?;
    notices.schedule().first_epoch(first).filter(|_| first > 0)
}

/// `None` once every shard has pruned them, which is when the lowest `horizon` has passed them.
pub(super) fn concern(
    notes_since: Epoch,
    lifetime: Epoch,
    horizon: Epoch,
    calendar: &Calendar,
) -> Option<Concern> {
    // Old credit still moves to its gates for a lifetime, and is filed under the epoch in which it does (K3).
    let (last_call, last) = (notes_since - 1, notes_since.saturating_add(lifetime));
    let pruned = |filed: Epoch| {
        let epoch = filed.saturating_add(lifetime).saturating_add(3);
        let start =
            calendar.start_ms(epoch).map(|it| SystemTime::UNIX_EPOCH + Duration::from_millis(it));
        match start.map(|it| humantime::format_rfc3339_seconds(it).to_string()) {
            Some(date) => format!("on {} (epoch {epoch})", &date[..10]),
            None => format!("in epoch {epoch}"),
        }
    };
    let calls = match horizon > last_call {
        true => "have been pruned".into(),
        false => format!("are pruned {}", pruned(last_call)),
    };
    let problem = format!(
        "records from before notes show their refunds: those of calls {calls}, and the last of old credit's moves go {}",
        pruned(last)
    );
    (horizon <= last).then(|| {
        note(problem, "Until then a store node's disk can help to pair a wallet's spends.")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_note_gives_both_dates_until_the_horizon_has_passed_them() {
        let calendar = Calendar { epoch_ms: 86_400_000, starts: [(1, 1)].into() };
        let said =
            |horizon| concern(5, 10, horizon, &calendar).map(|it| it.problem).unwrap_or_default();
        assert!(said(4).contains("are pruned on 1970-01-17 (epoch 17)"), "{}", said(4));
        assert!(
            said(5).contains("have been pruned") && said(15).ends_with("on 1970-01-28 (epoch 28)")
        );
        assert_eq!(said(16), "");
    }
}

//! A steady stream's events, each matched once and kept as only its values.
//!
//! Nearly every event is the last one with another token. When one has taken the long way, through the
//! tagger, the meter and the mask, those of its [`Form`] are known to fare alike. They are *folded* as they
//! arrive, and that code serves the meter, the row's tail and the seal.

use std::cell::RefCell;
use std::sync::Arc;

use quietmeter_meter::events::event_end;
use quietmeter_meter::{Likeness, StreamMeter, Variable};
use quietmeter_seal::{Folded, Form};

use crate::limits::FOLDED_BYTES;

thread_local! {
    static CODE: RefCell<Vec<u8>> = RefCell::default();
}

/// What takes a stream's events as they arrive. Its fields are in the order in which an event needs them.
#[repr(C)]
pub struct Fold {
    /// So many more may be folded. It is zero while there is no form.
    left: u32,
    used: u8,
    /// Its backend's frames are the events themselves.
    takes_frames: bool,
    likeness: Likeness,
    /// Of the events that have come since the last [`Self::drain`]. Nothing else has seen them.
    code: [u8; FOLDED_BYTES],
    /// As the backend writes them.
    form: Form,
}

/// What the events of a [`Fold`] are to the meter and the caller.
pub struct Shown {
    /// With any tags, and without what only the gateway asked for.
    pub form: Arc<Form>,
    likeness: Likeness,
    /// A bit for each of the backend's holes that this form lacks.
    cut: u16,
}

impl Default for Fold {
    fn default() -> Self {
        Self {
            left: 0,
            used: 0,
            takes_frames: false,
            likeness: Likeness::default(),
            code: [0; _],
            form: Form::EMPTY,
        }
    }
}

impl Fold {
    /// So much of its start, with a lock before it, is all that [`Self::drain`] touches.
    pub const DRAINED_BYTES: usize = size_of::<usize>() + std::mem::offset_of!(Self, form);

    /// For more events like the last that `meter` was fed, which came as `raw` and leaves as `shown`.
    pub fn like(raw: &[u8], shown: &[u8], meter: &StreamMeter) -> Option<(Self, Shown)> {
        let form = Form::of(raw)?;
        let shown_form = if raw == shown { form.clone() } else { Form::of(shown)? };
        let [values, shown_values] =
            [(&form, raw), (&shown_form, shown)].map(|(form, mut event)| {
                let mut values = Vec::new();
                form.fit(&mut event, |_, value| values.push(value));
                values
            });
        let variable = |((name, is_string), value)| Variable { name, value, is_string };
        let variables = Vec::from_iter(form.holes().zip(values.iter().copied()).map(variable));
        let (likeness, left) = meter.likeness(&variables)?;
        let cut = if values.len() == shown_values.len() { 0 } else { likeness.counts() };
        let kept = values.iter().enumerate().filter(|(hole, _)| cut >> hole & 1 == 0);
        kept.map(|(_, value)| value).eq(&shown_values).then_some(())?;
        let fold = Self {
            left: left.try_into().unwrap_or(u32::MAX),
            used: 0,
            takes_frames: false,
            likeness,
            code: [0; _],
            form,
        };
        Some((fold, Shown { form: shown_form.into(), likeness, cut }))
    }

    pub fn with_tap(self, takes_frames: bool) -> Self {
        Self { takes_frames, ..self }
    }

    /// Takes no more events. It must have been drained.
    pub fn stop(&mut self) {
        assert!(self.used == 0, "its events would be lost");
        self.left = 0;
    }

    /// Keeps all of `events`, or none.
    pub fn offer(&mut self, events: &[u8]) -> bool {
        CODE.with_borrow_mut(|code| {
            code.clear();
            let room = FOLDED_BYTES - usize::from(self.used);
            let is_kept = self.takes_frames && self.left > 0 && self.fold(events, code, room);
            if is_kept {
                self.code[self.used.into()..][..code.len()].copy_from_slice(code);
                self.used += code.len() as u8;
            }
            is_kept
        })
    }

    /// Appends the code of all of `events`, in up to `room` bytes, or does nothing.
    pub fn fold(&mut self, mut events: &[u8], code: &mut Vec<u8>, room: usize) -> bool {
        let (before, mut left, mut is_alike) = (code.len(), self.left, true);
        while is_alike && !events.is_empty() {
            let mut allows = self.likeness.judge();
            let each = |hole, value| is_alike &= allows(hole, value);
            let fits = left > 0 && self.form.fold(&mut events, code, each).is_some();
            is_alike &= fits && code.len() - before <= room;
            left = left.saturating_sub(1);
        }
        if is_alike {
            self.left = left
        } else {
            code.truncate(before)
        }
        is_alike
    }

    /// Moves the code that it has kept to the end of `code`.
    pub fn drain(&mut self, code: &mut Vec<u8>) {
        code.extend_from_slice(&self.code[..std::mem::take(&mut self.used).into()]);
    }

    /// Appends the backend's own bytes for `code`, for them to take the long way after all.
    pub fn unfold(&self, code: &[u8], raw: &mut Vec<u8>) {
        self.form.unfold(code, raw);
    }
}

impl Shown {
    /// Counts the events of `code`, and gives them as their caller gets them.
    pub fn meter<'a>(
        &'a self,
        code: &'a [u8],
        room: &'a mut Vec<u8>,
        meter: &mut StreamMeter,
    ) -> Folded<'a> {
        Folded::new(&self.form, (code, self.cut), room, |hole, value| {
            meter.take_alike(self.likeness, hole, value)
        })
    }
}

/// The last of some events, if it is whole.
pub fn last_event(mut events: &[u8]) -> Option<&[u8]> {
    loop {
        let event = events.split_off(..event_end(events, 0)?)?;
        if events.is_empty() {
            return Some(event);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use quietmeter_meter::{Flow, PriceTable, SAMPLE_PRICES};

    use super::*;

    /// A path, and its events. `$` is a token, `%` another string and `#` a number, and `+` nine more as a rule.
    const SERVERS: [(&str, &str); 9] = [
        (
            "chat/completions",
            r#"data: {"choices":[{"delta":{"content":"$"}}],"usage":{"prompt_tokens":9,"total_tokens":+,"completion_tokens":#}}"#,
        ),
        (
            "chat/completions",
            r#"data: {"choices":[{"delta":{"content":"$"}}],"usage":{"prompt_tokens":7,"completion_tokens":#,"total_tokens":+}}"#,
        ),
        (
            "chat/completions",
            r#"data: {"created":17990000#,"choices":[{"delta":{"content":"$"}}],"usage":null,"obfuscation":"%"}"#,
        ),
        (
            "chat/completions",
            r#"data: {"choices":[{"delta":{"content":"%","reasoning":"$"},"finish_reason":"%"}],"error":"%"}"#,
        ),
        (
            "chat/completions",
            r#"data: {"choices": [{"delta": {"tool_calls": [{"function": {"arguments": "$"}}]}}], "usage": null}"#,
        ),
        (
            "completions",
            r#"data: {"choices":[{"text":"$"}],"usage":{"prompt_tokens":9,"completion_tokens":#}}"#,
        ),
        ("messages", "event: content_block_delta\ndata: {\"delta\":{\"text\":\"$\"},\"p\":\"%\" }"),
        ("messages", r#"data: {"type":"content_block_delta","delta":{"partial_json":"$"}}"#),
        (
            "responses",
            r#"data: {"type":"response.output_text.delta","delta":"$","sequence_number":#}"#,
        ),
    ];
    const TEXT: &str = r#"( ?[a-z]{1,4}| the|e|:|\\"|\\n|é|usage|timings|stop|error|\\"usage\\":\{\\"|\\"text\\":\\"a){0,2}"#;

    /// Feeds each piece to one meter, and folds what it can for another. Returns how many were folded.
    fn compare(path: &str, cap: u32, pieces: &[String]) -> usize {
        let body = format!(r#"{{"model":"sim","stream":true,"max_tokens":{cap}}}"#);
        let usage = if cap.is_multiple_of(2) { "continuous" } else { "at-end" };
        let prices =
            PriceTable::from_toml(&format!("{SAMPLE_PRICES}stream_usage = '{usage}'")).unwrap();
        let quote = prices.quote("POST", &format!("/v1/{path}"), body.as_bytes());
        let [mut fed, mut folding] =
            [quote.unwrap().tariff; 2].map(|it| StreamMeter::new(it).unwrap());
        let (mut like, mut folded) = (None::<(Fold, Shown)>, 0);
        for piece in pieces.iter().map(String::as_bytes) {
            let (mut expected, mut events, mut code) = Default::default();
            let flow = fed.feed(piece, &mut expected);
            if let Some((fold, shown)) = &mut like
                && fold.fold(piece, &mut code, usize::MAX)
            {
                fold.unfold(&code, &mut events);
                assert!(events == piece && flow == Flow::More);
                (events, folded) =
                    (shown.meter(&code, &mut Vec::new(), &mut folding).unfold(), folded + 1);
            } else {
                assert_eq!(folding.feed(piece, &mut events), flow);
                let lasts = last_event(piece).zip(last_event(&events));
                like = lasts.and_then(|(raw, shown)| Fold::like(raw, shown, &folding));
            }
            let state =
                |it: &StreamMeter| (it.charge(), it.on_hang_up(), it.events(), it.all_events());
            assert_eq!((events, state(&folding)), (expected, state(&fed)));
            if flow != Flow::More {
                return folded;
            }
        }
        assert_eq!(
            (folding.finish(), folding.charge(), folding.was_cut()),
            (fed.finish(), fed.charge(), fed.was_cut())
        );
        folded
    }

    fn event(form: &str, token: &str, other: &str, number: u32) -> String {
        let form = form.replace('+', &(number + 9 + u32::from(number == 77)).to_string());
        form.replace('#', &number.to_string()).replace('%', other).replace('$', token) + "\n\n"
    }

    #[test]
    fn all_but_the_first_event_are_folded_unless_they_have_odd_counts_or_pass_the_cap() {
        for (path, form) in SERVERS {
            let pieces = Vec::from_iter((1..60).map(|number| event(form, " word", "", number)));
            assert_eq!(
                compare(path, 50, &pieces),
                if path == "completions" { 0 } else { 49 },
                "{form}"
            );
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..Default::default() })]

        #[test]
        fn a_folded_event_is_shown_and_charged_as_one_that_is_read(
            (path, form) in prop::sample::select(&SERVERS[..]),
            cap in 16..60u32,
            pieces in prop::collection::vec(prop::collection::vec((TEXT, prop_oneof![8 => "", 1 => TEXT], 0..99u32), 1..3), 1..30),
        ) {
            let piece = |events: &Vec<(String, String, u32)>| events.iter().map(|it| event(form, &it.0, &it.1, it.2)).collect();
            compare(path, cap, &Vec::from_iter(pieces.iter().map(piece)));
        }
    }
}

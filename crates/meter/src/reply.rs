//! Meters any successful reply but a model's event stream, whole or as it passes.

use crate::answer::WITHHELD;
use crate::calls::CallMeter;
use crate::events::without_mark;
use crate::walk::Walker;
use crate::{Calls, Charge, Tariff, UnitMeter, scan};

/// What a reply's `Content-Type` says that it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Label {
    /// One JSON document, of which a part is of no use.
    Json,
    /// Events, or JSON lines.
    Stream,
    /// Sound, an image or a film.
    Media,
    /// Any other text, such as a log or a web page.
    Text,
    Other,
}

impl Label {
    pub fn of(content_type: &[u8]) -> Self {
        let media = content_type.split(|&byte| byte == b';').next().unwrap_or_default();
        let media = String::from_utf8_lossy(media.trim_ascii()).to_ascii_lowercase();
        match media.split_once('/').unwrap_or_default() {
            ("audio" | "image" | "video", _) => Self::Media,
            (_, "stream+json" | "event-stream") => Self::Stream,
            ("application", name) if name == "json" || name.ends_with("+json") => Self::Json,
            (_, name) if name.contains("ndjson") || name.contains("jsonl") => Self::Stream,
            ("text", _) => Self::Text,
            _ => Self::Other,
        }
    }
}

/// What the head of a reply says of its body.
#[derive(Clone, Copy)]
pub struct Head<'a> {
    pub label: Label,
    /// Nothing but the body itself can show that it was cut short.
    pub is_open_ended: bool,
    /// Its `Quietmeter-Units`.
    pub units: Option<&'a [u8]>,
}

/// A reply that is not to be delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Withheld {
    pub cause: &'static str,
    pub charge: Charge,
}

pub struct ReplyMeter {
    tariff: Tariff,
    may_be_cut: bool,
    reader: Reader,
}

enum Reader {
    /// The reply has one price, or is read whole for its tokens.
    Outline(Walker),
    Calls(CallMeter),
    Units(Box<UnitMeter>),
}

impl ReplyMeter {
    /// `calls` and `units_at` are those of the [`crate::Quote`].
    pub fn new(tariff: Tariff, calls: Option<Calls>, units_at: Option<&str>, head: Head) -> Self {
        let is_stream = head.label == Label::Stream;
        let is_json = head.label == Label::Json || (calls.is_some() && !is_stream);
        let reader = match (UnitMeter::new(tariff, units_at, head.units), calls) {
            (Some(meter), _) => Reader::Units(meter.labelled(head.label).into()),
            (_, Some(calls)) => Reader::Calls(CallMeter::new(calls, is_stream)),
            _ => Reader::Outline(Walker::default()),
        };
        Self { tariff, may_be_cut: is_json && head.is_open_ended, reader }
    }

    /// The charge, if the reply's head has settled it.
    pub fn known(&self) -> Option<Charge> {
        match &self.reader {
            Reader::Outline(_) => (!self.tariff.counts_tokens()).then(|| self.tariff.abandoned()),
            Reader::Calls(_) => None,
            Reader::Units(meter) => meter.known(),
        }
    }

    /// Whether the reply will have to be withheld unless what is still to come reports its units.
    pub fn is_unpaid_so_far(&self) -> bool {
        matches!(&self.reader, Reader::Units(meter) if meter.falls_short(meter.charge(None)))
    }

    /// Whether only a trailer could spare it an estimate.
    pub fn is_bound_to_guess(&self) -> bool {
        matches!(&self.reader, Reader::Units(it) if !it.searches() && it.charge(None).is_estimate())
    }

    /// For a reply of which the caller has been sent nothing. `trailer` is its `Quietmeter-Units`.
    pub fn whole(mut self, body: &[u8], trailer: Option<&[u8]>) -> Result<Charge, Withheld> {
        let (json, failed) = (without_mark(body).trim_ascii_start(), self.tariff.failed());
        if self.may_be_cut && matches!(json, [b'{' | b'[', ..]) && scan::value_len(json).is_none() {
            return Err(Withheld { cause: "the backend's reply was cut short", charge: failed });
        }
        match &mut self.reader {
            Reader::Outline(_) if self.tariff.is_past_a_zero_cap(body) => {
                Err(Withheld { cause: "the backend went past the output cap", charge: failed })
            }
            Reader::Outline(_) => match self.tariff.whole(body) {
                charge if charge == failed && self.tariff.may_be_an_answer(body) => {
                    Err(Withheld { cause: WITHHELD, charge })
                }
                charge => Ok(charge),
            },
            Reader::Calls(meter) => {
                meter.feed_whole(body);
                Ok(meter.charge(&self.tariff))
            }
            Reader::Units(meter) => {
                meter.feed(body);
                let charge = meter.finish(trailer);
                let cause = "the backend's answer is withheld, since it reported no units that \
                             this request can be charged for";
                match meter.falls_short(charge) {
                    true => {
                        Err(Withheld { cause, charge: Charge { basis: charge.basis, ..failed } })
                    }
                    false => Ok(charge),
                }
            }
        }
    }

    /// Takes the next bytes of a reply that is passed on as it arrives.
    pub fn feed(&mut self, bytes: &[u8]) {
        match &mut self.reader {
            Reader::Outline(walker) if self.may_be_cut => walker.feed(bytes, |_, _, _| ()),
            Reader::Outline(_) => {}
            Reader::Calls(meter) => meter.feed(bytes),
            Reader::Units(meter) => meter.feed(bytes),
        }
    }

    /// Whether a reply that closes here lacks the end of its JSON.
    pub fn is_cut(&self) -> bool {
        self.may_be_cut
            && match &self.reader {
                Reader::Outline(walker) => walker.is_inside(),
                Reader::Calls(meter) => meter.walker.is_inside(),
                Reader::Units(meter) => meter.is_inside_json(),
            }
    }

    /// The charge if it has ended in good order.
    pub fn ended(mut self, trailer: Option<&[u8]>) -> Charge {
        match &mut self.reader {
            Reader::Calls(meter) => (meter.end(), meter.charge(&self.tariff)).1,
            Reader::Units(meter) => meter.delivered(trailer),
            _ => self.stopped(),
        }
    }

    /// The charge if it stops here because of its caller.
    pub fn stopped(&self) -> Charge {
        match &self.reader {
            Reader::Outline(_) => self.tariff.abandoned(),
            Reader::Calls(meter) => meter.charge(&self.tariff),
            Reader::Units(meter) => meter.charge(None),
        }
    }

    /// The charge if the backend has broken off here.
    pub fn broken(self) -> Charge {
        match self.reader {
            Reader::Units(meter) => meter.broken(),
            Reader::Calls(meter) => meter.broken(&self.tariff),
            _ => self.stopped(),
        }
    }
}

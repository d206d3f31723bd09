//! Meters an event stream as it passes. Only an event that carries counts is read in full.

use std::ops::ControlFlow;

use crate::dialect::{End, Meaning, chat};
use crate::events::{Event, Splitter, without_mark};
use crate::guess::Span;
use crate::tariff::Terms;
use crate::usage::{Carrier, Report};
use crate::{Basis, Charge, HangUp, Tariff, limits, scan};

/// What the gateway does next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Flow {
    More,
    /// The stream's last event and any bytes that came after it, held back so that the refund
    /// ticket can go first. What the backend still sends needs no metering.
    Ended(Vec<u8>),
    /// The backend has passed the output cap that was paid for.
    Overrun,
    /// One event is longer than [`limits::EVENT_BYTES`].
    Oversized,
}

/// Follows one stream, and knows at every byte what it would cost to stop there.
pub struct StreamMeter {
    splitter: Splitter,
    tariff: Tariff,
    tally: Tally,
}

#[derive(Default)]
struct Tally {
    report: Report,
    /// The report is of the whole call, and is not a running count.
    is_final: bool,
    /// The latest count of each choice, from a backend that keeps them apart.
    by_choice: Vec<u64>,
    /// Events that carried output.
    events: u64,
    /// The tokens in those that came after the backend's last count.
    uncounted: Span,
    /// The stream has shown signs of work that its text does not show.
    hides_work: bool,
    ending: Option<Ending>,
}

#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Complete,
    Error,
    Overrun,
    /// The reply was one JSON object after all, which costs this much.
    NoStream(Charge),
}

impl StreamMeter {
    /// `None` if the tariff does not count tokens.
    pub fn new(tariff: Tariff) -> Option<Self> {
        let tally = Tally { hides_work: tariff.terms()?.hides_work, ..Tally::default() };
        Some(Self { splitter: Splitter::default(), tariff, tally })
    }

    /// Takes the backend's next bytes, and appends to `relay` the whole events to pass on.
    pub fn feed(&mut self, bytes: &[u8], relay: &mut Vec<u8>) -> Flow {
        let terms = terms(&self.tariff);
        match self.splitter.feed(bytes, |event| self.tally.take(terms, &Event::read(event), relay))
        {
            ControlFlow::Break(Flow::Ended(mut last)) => {
                last.append(&mut self.splitter.finish());
                Flow::Ended(last)
            }
            ControlFlow::Break(flow) => flow,
            _ if self.splitter.pending() > limits::EVENT_BYTES => Flow::Oversized,
            _ => Flow::More,
        }
    }

    /// The backend ended its reply in good order. Returns what goes after the refund ticket.
    pub fn finish(&mut self) -> Vec<u8> {
        let rest = self.splitter.finish();
        let event = Event::read(&rest);
        if self.tally.events == 0 && without_mark(&rest).trim_ascii_start().starts_with(b"{") {
            self.tally.ending = Some(Ending::NoStream(self.tariff.whole(&rest)));
            return rest;
        }
        if !event.data.is_empty() && scan::value_len(&event.data).is_none() {
            self.broken();
            return rest;
        }
        let mut relay = Vec::new();
        let flow = self.tally.take(terms(&self.tariff), &event, &mut relay);
        self.tally.ending.get_or_insert(Ending::Complete);
        if let ControlFlow::Break(Flow::Ended(last)) = flow { last } else { relay }
    }

    /// The charge if the stream stops here, for whatever reason.
    pub fn charge(&self) -> Charge {
        let (tariff, Tally { report, events, uncounted, ending, .. }) = (&self.tariff, &self.tally);
        let reported = tariff.reported(*report).filter(|_| self.is_counted());
        match (*ending, reported) {
            (Some(Ending::NoStream(charge)), _) => charge,
            (Some(Ending::Overrun), _) => {
                Charge { basis: Basis::Overrun, ..tariff.estimate(*report, u64::MAX) }
            }
            (Some(Ending::Error), _) if *events == 0 => tariff.failed(),
            (_, Some(charge)) => charge,
            (Some(Ending::Complete), _) if *events == 0 && report.output.is_none() => {
                tariff.failed()
            }
            _ => tariff.estimate(*report, uncounted.least),
        }
    }

    /// Whether the backend's report covers all its output, and leaves no rate in doubt.
    fn is_counted(&self) -> bool {
        let Tally { report, events, uncounted, is_final, .. } = self.tally;
        if self.has_ended() {
            return uncounted.least == 0 || report.output >= Some(events);
        }
        let (least, most) = self.tariff.range(report, 0);
        uncounted.least == 0 && (is_final || least == most)
    }

    /// What to do now that the caller has left. After [`HangUp::ReadOn`], ask again after each
    /// [`Self::feed`]: the answer changes as soon as the work is known.
    pub fn on_hang_up(&self) -> HangUp {
        match self.is_work_known() {
            true => HangUp::Cancel,
            false => self.tariff.on_hang_up(),
        }
    }

    /// Whether stopping here charges at least four fifths of the most that the work can have cost.
    fn is_work_known(&self) -> bool {
        let Tally { report, is_final, events, uncounted, hides_work, ending, .. } = self.tally;
        let terms = terms(&self.tariff);
        if (is_final && uncounted.least == 0) || ending == Some(Ending::Complete) {
            return self.tariff.reported(report).is_some() || ending.is_some();
        }
        // Until its first text a model may be reasoning in silence, whatever it has counted so far.
        if events == 0 || report.input.is_none() || hides_work {
            return false;
        }
        let keeps_count = report.output.is_some() && uncounted.least == 0;
        if !keeps_count && !terms.dialect().shows_hidden_output {
            return false;
        }
        let (least, _) = self.tariff.range(report, uncounted.least);
        let (_, most) = self.tariff.range(report, uncounted.most);
        least.nanos() * 5 >= most.nanos() * 4
    }

    /// The memory that it holds for an event that is not whole yet.
    pub fn held_bytes(&self) -> usize {
        self.splitter.pending()
    }

    /// How many events have carried output.
    pub fn events(&self) -> u64 {
        self.tally.events
    }

    /// Whether the backend has sent its whole answer.
    pub fn has_ended(&self) -> bool {
        matches!(self.tally.ending, Some(Ending::Complete | Ending::NoStream(_)))
    }

    /// The backend broke off. That costs only the base fee if no output had come.
    pub fn broken(&mut self) {
        self.tally.ending.get_or_insert(Ending::Error);
    }
}

fn terms(tariff: &Tariff) -> &Terms {
    tariff.terms().expect("a stream meter has a tariff that counts tokens")
}

impl Tally {
    fn take(&mut self, terms: &Terms, event: &Event, relay: &mut Vec<u8>) -> ControlFlow<Flow> {
        let dialect = terms.dialect();
        let meaning = (dialect.event)(event);
        self.hides_work |= meaning.hides_work;
        if let Some(tokens) = meaning.output {
            self.events += 1;
            self.uncounted.least += tokens.least;
            self.uncounted.most += tokens.most;
            let slack = terms.output_bound / 8 + terms.choices * limits::SPARE_EVENTS;
            if self.events > terms.output_bound + slack {
                self.ending = Some(Ending::Overrun);
                return ControlFlow::Break(Flow::Overrun);
            }
        }
        let carrier = meaning.has_counts.then(|| Carrier::read(&event.data, dialect.usage));
        if let Some(carrier) = &carrier {
            self.record(terms, carrier, &meaning);
        }
        if matches!(meaning.end, Some(End::Error | End::LastAndError)) {
            self.ending = Some(Ending::Error);
        }
        if matches!(meaning.end, Some(End::Last | End::LastAndError)) {
            self.ending.get_or_insert(Ending::Complete);
            return ControlFlow::Break(Flow::Ended(event.bytes.to_vec()));
        }
        let is_of_whole_call = carrier.is_some_and(|carrier| carrier.choice.is_none());
        chat::write_as_asked(event, &meaning, is_of_whole_call, terms, relay);
        ControlFlow::Continue(())
    }

    fn record(&mut self, terms: &Terms, carrier: &Carrier, meaning: &Meaning) {
        let (mut report, choices) = (carrier.report, terms.choices as usize);
        if meaning.is_opening {
            report.output = None;
        }
        if let (Some(choice), Some(output)) = (carrier.choice, report.output)
            && choices > 1
        {
            self.by_choice.resize(choices, 0);
            self.by_choice[choice.min(choices - 1)] = output;
            report.output = Some(self.by_choice.iter().fold(0, |sum, n| n.saturating_add(sum)));
        }
        let before = self.report.output.unwrap_or(0);
        self.report = self.report.then(report);
        // A count that stands still while output flows is a placeholder, and counts nothing.
        let has_moved = report.output > Some(before);
        if has_moved {
            self.uncounted = Span::default();
        }
        let closes = carrier.choice.is_none() && meaning.output.is_none() && !meaning.is_opening;
        self.is_final = closes && report.output > Some(0) && self.report.input.is_some();
        if self.is_final {
            self.uncounted = Span::default();
        }
    }
}

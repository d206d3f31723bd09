//! Meters an event stream as it passes. Only an event that carries counts is read in full.

use std::ops::ControlFlow;

use crate::answer::{may_be_a_notice, may_be_an_answer};
use crate::choices::Choices;
use crate::dialect::{End, Meaning, chat};
use crate::events::{Event, Splitter, without_mark};
use crate::guess::Span;
use crate::notice::{NOTICE_BYTES, is_only_a_notice, is_page};
use crate::pieces::Pieces;
use crate::tariff::{Terms, is_one_object};
use crate::usage::{Carrier, Report};
use crate::{Basis, Charge, HangUp, Likeness, Tariff, Variable, limits, scan};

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
    /// The stream has ended while the meter [withholds](StreamMeter::withholds) all that it said.
    Withheld,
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
    choices: Choices,
    /// Events of any kind, and those among them that are in the API's shape.
    all_events: u64,
    own_events: u64,
    /// Before any output: the last event was only a notice, and a foreign one may be an answer.
    ends_in_notice: bool,
    has_foreign_answer: bool,
    /// The first events, while they could be either, and the heartbeats and notices behind them.
    /// Whatever else follows decides that, and frees them.
    in_doubt: Vec<u8>,
    owes_heartbeat: bool,
    /// The last event brought no output, and counts that only an end brings.
    looks_final: bool,
    /// The latest bytes brought output or counts, so the model has done nothing unseen since.
    is_fresh: bool,
    /// Events that carried output.
    events: u64,
    pieces: Pieces,
    /// The tokens in those that came after the backend's last count.
    uncounted: Span,
    /// The stream has shown signs of work that its text does not show.
    hides_work: bool,
    has_sound: bool,
    /// The last event had some text of the only choice, and said nothing else but perhaps a running count.
    ends_in_text: bool,
    ends_in_counts: bool,
    ending: Option<Ending>,
}

#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Complete,
    Error,
    /// The reply closed before the API's own end, and the backend gave no error.
    Cut,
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
        self.tally.is_fresh = false;
        match self.splitter.feed(bytes, |event| self.tally.take(terms, &Event::read(event), relay))
        {
            ControlFlow::Break(Flow::Ended(mut last)) => {
                last.append(&mut self.splitter.finish());
                self.take_late_counts(&last);
                Flow::Ended(last)
            }
            ControlFlow::Break(flow) => flow,
            _ if self.splitter.pending() > limits::EVENT_BYTES => Flow::Oversized,
            _ => Flow::More,
        }
    }

    /// Whether the last bytes that it was fed ended an event that had only text, and perhaps its count.
    pub fn ends_in_text(&self) -> bool {
        self.tally.ends_in_text && self.held_bytes() == 0
    }

    /// What makes an event like that one, and how many such may be [taken](Self::take_alike) before one must be fed.
    /// All but its `variables` must stay the same.
    pub fn likeness(&self, variables: &[Variable]) -> Option<(Likeness, u64)> {
        // So many cannot pass the cap, whatever their text.
        let left = terms(&self.tariff).output_bound.saturating_sub(self.tally.events);
        let report = self.tally.ends_in_counts.then_some(self.tally.report);
        Some((Likeness::of(variables, report).filter(|_| self.ends_in_text() && left > 0)?, left))
    }

    /// In place of [`Self::feed`]: takes the variable with this number, of an event that `likeness` allows.
    #[inline]
    pub fn take_alike(&mut self, likeness: Likeness, number: usize, value: &[u8]) {
        if number == usize::from(likeness.text) {
            let (terms, tally) = (terms(&self.tariff), &mut self.tally);
            debug_assert!(tally.ends_in_text && tally.events < terms.output_bound);
            tally.is_fresh = true;
            tally.all_events += 1;
            tally.own_events += 1;
            tally.count(terms, (terms.dialect().tokens)(value), value);
        } else if let Some(counts) = likeness.counts.filter(|it| number == usize::from(it.output)) {
            let Tally { report, uncounted, .. } = &mut self.tally;
            if std::mem::replace(report, counts.then(*report, value)).output < report.output {
                *uncounted = Span::default();
            }
        }
    }

    /// Whether the stream has ended without its counts, which some servers send after the end.
    pub fn awaits_counts(&self) -> bool {
        self.tally.ending == Some(Ending::Complete) && self.charge().is_estimate()
    }

    /// Looks for them in the stream's last event and all that has come after it.
    pub fn take_late_counts(&mut self, last: &[u8]) {
        if !self.awaits_counts() {
            return;
        }
        let (terms, mut splitter) = (terms(&self.tariff), Splitter::default());
        let mut take = |event: &[u8]| {
            let carrier = Carrier::read(&Event::read(event).data, terms.dialect().usage);
            if carrier.report != Report::default() {
                self.tally.record(terms, &carrier, &Meaning::default());
            }
            ControlFlow::<()>::Continue(())
        };
        _ = splitter.feed(last, &mut take);
        _ = take(&splitter.finish());
    }

    /// The backend closed its reply in good order, as a dead one's proxy does too: see
    /// [`Self::was_cut`]. Returns what is left to pass on, which is never half an event.
    pub fn finish(&mut self) -> Vec<u8> {
        let (rest, terms, tally) = (self.splitter.finish(), terms(&self.tariff), &mut self.tally);
        let (json, mut relay) = (without_mark(&rest).trim_ascii(), Vec::new());
        let is_all = tally.all_events == 0 && tally.in_doubt.is_empty();
        let is_json = is_all && is_one_object(json);
        let is_lines = is_all && !is_json && json.starts_with(b"{\"");
        let event = match is_lines {
            true => Event::of_json(json.rsplit(|byte| *byte == b'\n').next().unwrap_or(json)),
            false if is_json => Event::of_json(json),
            false => Event::read(&rest),
        };
        let is_half = match event.data.is_empty() {
            true if tally.own_events > 0 => {
                event.is_stray || !event.name.is_empty() || json.starts_with(b"data")
            }
            true => !event.name.is_empty(),
            false => scan::value_len(&event.data).is_none(),
        };
        if is_half {
            tally.ending.get_or_insert(Ending::Cut);
            return relay;
        }
        if is_json {
            let charge = self.tariff.whole(&rest);
            let is_withheld = charge == self.tariff.failed() && may_be_an_answer(&rest);
            tally.ending = Some(if is_withheld { Ending::Cut } else { Ending::NoStream(charge) });
            return if is_withheld { relay } else { rest };
        }
        if is_lines {
            let mut lines = json.split(|byte| *byte == b'\n').map(Event::of_json);
            _ = lines.try_for_each(|line| tally.take(terms, &line, &mut Vec::new()));
            relay = if tally.in_doubt.is_empty() { rest.clone() } else { relay };
        } else if let ControlFlow::Break(Flow::Ended(last)) = tally.take(terms, &event, &mut relay)
        {
            relay = last;
        }
        let ending = if tally.is_whole() && tally.in_doubt.is_empty() {
            Ending::Complete
        } else {
            Ending::Cut
        };
        if *tally.ending.get_or_insert(ending) == Ending::Cut && !relay.is_empty() {
            relay.extend_from_slice(b"\n\n");
        }
        relay
    }

    /// Whether [`Self::finish`] found the stream short of its end, with no error to say so.
    pub fn was_cut(&self) -> bool {
        self.tally.ending == Some(Ending::Cut)
    }

    /// Whether it holds back events that may be an answer, and would not be charged as one.
    pub fn withholds(&self) -> bool {
        !self.tally.in_doubt.is_empty()
    }

    /// What to send after [`Self::feed`], so that the caller hears of heartbeats that are held back.
    pub fn heartbeat(&mut self) -> &'static [u8] {
        let is_due = std::mem::take(&mut self.tally.owes_heartbeat) && self.withholds();
        if is_due { b": waiting\n" } else { b"" }
    }

    /// The charge if the stream stops here, for whatever reason.
    pub fn charge(&self) -> Charge {
        let (tariff, Tally { report, events, uncounted, ending, .. }) = (&self.tariff, &self.tally);
        let reported = tariff.reported(*report).filter(|_| self.is_counted());
        match (*ending, reported) {
            (Some(Ending::NoStream(charge)), _) => charge,
            (Some(Ending::Overrun), _) => {
                Charge { basis: Basis::Overrun, ..tariff.unreported(*report, u64::MAX) }
            }
            (Some(Ending::Error | Ending::Cut), _) if *events == 0 => tariff.failed(),
            (_, Some(charge)) if self.tally.choices.are_miscounted => {
                Charge { basis: Basis::Miscounted, ..charge }
            }
            (_, Some(charge)) => charge,
            (Some(Ending::Complete), _) if self.tally.has_no_answer() => tariff.failed(),
            (Some(Ending::Complete), _) => tariff.unreported(*report, uncounted.least),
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
        let knows_input = report.input.is_some() || (terms.shows_all_output && terms.is_only_text);
        if events == 0 || !knows_input || hides_work {
            return false;
        }
        if terms.may_call_tools && !self.tally.is_fresh {
            return false;
        }
        let keeps_count = report.output.is_some() && uncounted.least == 0;
        if !keeps_count && !terms.shows_all_output && !terms.dialect().shows_hidden_output {
            return false;
        }
        let (least, _) = self.tariff.range(report, uncounted.least);
        let (_, most) = self.tariff.range(report, uncounted.most);
        least.nanos() * 5 >= most.nanos() * 4
    }

    /// The memory that it holds for an event that is not whole yet, or is in doubt.
    pub fn held_bytes(&self) -> usize {
        self.splitter.pending() + self.tally.in_doubt.len()
    }

    /// How many events have carried output.
    pub fn events(&self) -> u64 {
        self.tally.events
    }

    /// Whether the answer is spoken, so that a late event would be heard.
    pub fn has_sound(&self) -> bool {
        self.tally.has_sound
    }

    /// How many events of any kind have passed.
    pub fn all_events(&self) -> u64 {
        self.tally.all_events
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
    /// Whether the answer is all there though no last event has come, which not every server sends.
    fn is_whole(&self) -> bool {
        let is_foreign = self.all_events > 0 && self.own_events == 0;
        self.choices.have_finished() || self.is_final || self.looks_final || is_foreign
    }

    fn has_no_answer(&self) -> bool {
        let has_answer = self.events > 0 || self.has_foreign_answer || self.choices.have_finished();
        self.all_events == 0 || (self.ends_in_notice && !has_answer)
    }

    /// True if it cannot tell.
    fn look_for_notice(&mut self, event: &Event, meaning: &Meaning) -> bool {
        let body = if event.data.is_empty() { event.bytes } else { &event.data };
        // Text that goes on and on is an answer.
        let goes_on = self.all_events > self.own_events && !body.starts_with(b"{");
        let is_among_first = meaning.is_foreign && self.all_events - self.own_events < 2;
        let is_notice = if is_among_first { may_be_a_notice } else { is_only_a_notice };
        self.ends_in_notice = !goes_on && meaning.end.is_none() && is_notice(body);
        self.has_foreign_answer |= meaning.is_foreign && !self.ends_in_notice;
        let has_answer = self.has_foreign_answer || self.choices.have_finished();
        is_among_first && self.ends_in_notice && !has_answer && may_be_an_answer(body)
    }

    /// Takes an event's output.
    fn count(&mut self, terms: &Terms, tokens: Span, text: &[u8]) {
        self.events += 1;
        let goes_on = self.pieces.take(text) && self.uncounted.least > 0;
        // Such a server sends each token as it comes.
        let Span { least, most } = match terms.shows_all_output {
            true => Span { most: tokens.least, ..tokens },
            false => Span { least: tokens.least - u64::from(goes_on), ..tokens },
        };
        self.uncounted.least += least;
        self.uncounted.most += most;
    }

    fn take(&mut self, terms: &Terms, event: &Event, relay: &mut Vec<u8>) -> ControlFlow<Flow> {
        let dialect = terms.dialect();
        let meaning = (dialect.event)(event);
        self.hides_work |= meaning.hides_work && !terms.shows_all_output;
        self.has_sound |= meaning.is_sound;
        self.ends_in_text = false;
        self.is_fresh |= meaning.output.is_some() || meaning.has_counts;
        if event.is_stray
            && self.all_events == 0
            && (is_page(event.bytes) || !self.in_doubt.is_empty())
        {
            // A model can be asked for a page. It waits, in case it only pads a stream.
            self.in_doubt.extend_from_slice(event.bytes);
            if self.in_doubt.len() <= limits::EVENT_BYTES {
                return ControlFlow::Continue(());
            }
            self.ending = Some(Ending::Error);
            return ControlFlow::Break(Flow::Withheld);
        }
        let is_keep_alive = event.name == b"ping" || (event.data.is_empty() && !event.is_stray);
        let says_something = !is_keep_alive && !event.data.starts_with(b"[DONE]");
        let mut is_in_doubt = false;
        if says_something {
            if self.events == 0 && meaning.output.is_none() {
                is_in_doubt = self.look_for_notice(event, &meaning);
            }
            self.all_events += 1;
            self.own_events += u64::from(!meaning.is_foreign);
            self.looks_final = false;
            self.choices.follow(&event.data, &meaning, terms.choices as usize);
        }
        if let Some(tokens) = meaning.output {
            self.count(terms, tokens, meaning.text);
            let slack = terms.output_bound / 8 + terms.choices * limits::SPARE_TOKENS;
            if self.pieces.fewest().min(self.events) > terms.output_bound + slack {
                self.ending = Some(Ending::Overrun);
                return ControlFlow::Break(Flow::Overrun);
            }
        }
        let carrier = meaning.has_counts.then(|| Carrier::read(&event.data, dialect.usage));
        if let Some(carrier) = &carrier {
            self.record(terms, carrier, &meaning);
        }
        let stays_in_doubt = !self.in_doubt.is_empty() && (!says_something || self.has_no_answer());
        if (is_in_doubt || stays_in_doubt) && self.events == 0 && self.report == Report::default() {
            if !says_something && (!is_keep_alive || meaning.end.is_some()) {
                self.ending = Some(Ending::Error);
                return ControlFlow::Break(Flow::Withheld);
            }
            // Heartbeats and notices keep their place too, unless they would pile up.
            let waits = is_in_doubt || self.in_doubt.len() + event.bytes.len() <= NOTICE_BYTES;
            self.owes_heartbeat |= waits && !is_in_doubt;
            (if waits { &mut self.in_doubt } else { relay }).extend_from_slice(event.bytes);
            return ControlFlow::Continue(());
        }
        relay.append(&mut self.in_doubt);
        if matches!(meaning.end, Some(End::Error | End::LastAndError)) {
            self.ending = Some(Ending::Error);
        }
        if matches!(meaning.end, Some(End::Last | End::LastAndError)) {
            self.ending.get_or_insert(Ending::Complete);
            return ControlFlow::Break(Flow::Ended(event.bytes.to_vec()));
        }
        let is_of_whole_call = carrier.is_some_and(|carrier| carrier.choice.is_none());
        let Meaning { output, text, has_counts, is_finish, is_foreign, end, .. } = meaning;
        self.ends_in_counts = has_counts;
        self.ends_in_text = (says_something && output.is_some() && !text.is_empty())
            && !(is_of_whole_call || is_finish || is_foreign || end.is_some() || terms.choices > 1);
        chat::write_as_asked(event, &meaning, is_of_whole_call, terms, relay);
        ControlFlow::Continue(())
    }

    fn record(&mut self, terms: &Terms, carrier: &Carrier, meaning: &Meaning) {
        let mut report = carrier.report;
        if meaning.is_opening {
            report.output = None;
        }
        if terms.choices > 1 {
            report.output = report.output.map(|it| self.choices.total(terms, carrier.choice, it));
        }
        let asks_to_run = terms.added.running_usage || terms.added.running_timings;
        self.looks_final = self.report == Report::default()
            && report.output > Some(0)
            && meaning.output.is_none()
            && !asks_to_run;
        let before = self.report.output.unwrap_or(0);
        self.report = self.report.then(report);
        // A count that stands still while output flows is a placeholder, and counts nothing.
        let has_moved = report.output > Some(before);
        if has_moved {
            self.uncounted = Span::default();
        }
        let closes = carrier.choice.is_none() && meaning.output.is_none() && !meaning.is_opening;
        self.looks_final |= closes && report.input > Some(0) && report.output.is_some();
        self.is_final = closes && report.output > Some(0) && self.report.input.is_some();
        if self.is_final {
            self.uncounted = Span::default();
        }
    }
}

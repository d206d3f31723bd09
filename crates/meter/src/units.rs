//! Calls that are sold by the unit: what a request may use, and what its reply says that it did.

use quietmeter_protocol::Money;

use crate::dialect::media::Media;
use crate::notice::{NOTICE_BYTES, is_markup, is_of_an_error, is_only_a_notice};
use crate::reply::Label;
use crate::settings::Settings;
use crate::success::{Job, Success};
use crate::table::{Route, UnreportedStream};
use crate::walk::{Value, Walker};
use crate::{Api, Basis, BodyType, Charge, QuoteError, Tariff};

const MILLION: u64 = 1_000_000;

/// A number of units, in millionths, since seconds come with a fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Units(u64);

impl Units {
    pub const ZERO: Self = Self(0);

    pub fn whole(units: u64) -> Self {
        Self(units.saturating_mul(MILLION))
    }

    pub fn is_whole(self) -> bool {
        self.0.is_multiple_of(MILLION)
    }

    /// A number as JSON writes it, without a sign. One that is too large is above every maximum.
    pub fn read(text: &[u8]) -> Option<Self> {
        let text =
            str::from_utf8(text).ok().filter(|_| text.first().is_some_and(u8::is_ascii_digit))?;
        let fraction = || Some(Self((text.parse::<f64>().ok()? * MILLION as f64).round() as u64));
        text.parse().ok().map(Self::whole).or_else(fraction)
    }

    /// Rounded up to a nano-dollar. `None` is more than any amount.
    pub fn cost(self, unit_price: Money) -> Option<Money> {
        let nanos = (u128::from(self.0) * u128::from(unit_price.nanos())).div_ceil(MILLION.into());
        Money::from_nanos(nanos.try_into().ok()?)
    }
}

/// What metering needs to remember of a request that is sold by the unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct UnitTerms {
    api: Api,
    pub unit_price: Money,
    /// The most that is charged for.
    pub most: Units,
    /// The request asks for just so many.
    pub is_fixed: bool,
    /// What a stream is charged for that ends in good order with no report, unless units are fixed.
    pub if_unreported: Units,
    success: Option<Success>,
    /// A file with no report is its job's result, by the route's word.
    charges_files: bool,
    /// They are the items of a list that a backend could take for a number.
    is_doubtful: bool,
}

/// A request that is sold by the unit, priced.
pub(crate) struct Priced {
    pub terms: UnitTerms,
    pub model: Option<Box<str>>,
    pub body_type: BodyType,
}

pub(crate) fn price(route: &Route, media: &Media, body: &[u8]) -> Result<Priced, QuoteError> {
    let limit = route.max_units.expect("the route was checked");
    let terms = |unit_price, fixed: Option<Units>| UnitTerms {
        api: route.api,
        unit_price,
        most: fixed.unwrap_or(Units::whole(limit)),
        is_fixed: fixed.is_some(),
        if_unreported: match (fixed, route.unreported_stream.unwrap_or_default()) {
            (None, UnreportedStream::Reserve) => Units::whole(limit),
            _ => Units::ZERO,
        },
        success: route.success.as_deref().and_then(Success::parse),
        is_doubtful: false,
        charges_files: route.unreported_file == Some(UnreportedStream::Reserve),
    };
    if let Some(unit_price) = route.unit_price.filter(|_| !route.reads_body()) {
        let terms = terms(unit_price, None);
        return Ok(Priced { terms, model: None, body_type: BodyType::AsSent });
    }
    let request = Settings::parse(body)?;
    if let Some(asked) = (media.unpriced)(&request, route)? {
        return Err(QuoteError::Uncounted { asked, unit: media.unit });
    }
    let fixed = (media.fixed)(&request, route)?;
    if fixed > Some(Units::whole(limit)) {
        return Err(QuoteError::Units { limit, unit: media.unit });
    }
    let is_doubtful = route.request_units.as_ref().is_some_and(|it| request.is_list_of_numbers(it));
    Ok(Priced {
        terms: UnitTerms { is_doubtful, ..terms(unit_price(route, &request)?, fixed) },
        model: request.text("/model")?.map(Into::into),
        body_type: match request {
            Settings::Json(_) => BodyType::Json,
            Settings::Form(form) => BodyType::Form(form.content_type().into()),
        },
    })
}

/// That of the first variant which the request matches, or else the route's own.
pub(crate) fn unit_price(route: &Route, request: &Settings) -> Result<Money, QuoteError> {
    let variant = variant(route, request)?.map(|at| route.variants[at].unit_price);
    variant.or(route.unit_price).ok_or(QuoteError::UnknownVariant)
}

/// The place of the first variant which the request matches.
pub(crate) fn variant(route: &Route, request: &Settings) -> Result<Option<usize>, QuoteError> {
    for (at, variant) in route.variants.iter().enumerate() {
        let misspelled = |name: &String| QuoteError::Setting {
            name: name.clone(),
            expected: "spelled as the price table spells it",
        };
        let (mut is_match, mut respelled) = (true, None);
        for (name, wanted) in &variant.when {
            let given = request.text(&format!("/{name}"))?.unwrap_or_default();
            if given == *wanted {
                continue;
            }
            // A backend may read `HD` as `hd`, or as nothing, so neither price is sure.
            if given.trim().eq_ignore_ascii_case(wanted) {
                return Err(misspelled(name));
            }
            // Nor is it for `5e1`, which one reads as 50 and another as 5.
            match (given.trim().parse::<f64>(), wanted.parse::<f64>()) {
                (Ok(given), Ok(wanted)) if given == wanted => respelled = Some(name),
                _ => is_match = false,
            }
        }
        if is_match {
            return respelled.map_or(Ok(Some(at)), |name| Err(misspelled(name)));
        }
    }
    Ok(None)
}

/// What one place in a reply says of the units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Report {
    #[default]
    Missing,
    Invalid,
    Of(Units),
}

impl Report {
    fn read(text: Option<&[u8]>) -> Self {
        let read = |text: &[u8]| Units::read(text.trim_ascii()).map_or(Self::Invalid, Self::Of);
        text.map_or(Self::Missing, read)
    }

    /// The first that is valid.
    fn or(self, other: Self) -> Self {
        match (self, other) {
            (Self::Of(_), _) | (_, Self::Missing) => self,
            _ => other,
        }
    }
}

impl UnitTerms {
    fn media(&self) -> &'static Media {
        self.api.media().expect("only an API that is sold by the unit has these terms")
    }

    /// `fixed` is due beside the units.
    pub fn charge(&self, fixed: Money, report: Report) -> Charge {
        let asked = if self.is_fixed { self.most } else { Units::ZERO };
        let (units, basis) = match report {
            Report::Of(units) if units > self.most => (self.most, Basis::UnitsOver),
            Report::Of(units) => (units, Basis::Reported),
            Report::Missing if self.media().is_counted_by_request => (asked, Basis::Fixed),
            Report::Missing => (asked, Basis::UnitsMissing),
            Report::Invalid => (asked, Basis::UnitsInvalid),
        };
        let amount = units.cost(self.unit_price).and_then(|cost| fixed.checked_add(cost));
        Charge::new(amount.expect("it is at most the quote"), basis)
    }
}

/// Looks for the units in one successful reply as it passes, and keeps only its start.
pub struct UnitMeter {
    tariff: Tariff,
    terms: UnitTerms,
    label: Label,
    header: Report,
    found: Found,
    /// Only if its label says that it is JSON, events or JSON lines.
    walker: Option<Walker>,
    /// The first bytes after any white space, up to one more than a notice has.
    start: Vec<u8>,
}

/// What the JSON of a reply has said so far.
#[derive(Default)]
struct Found {
    /// Each place to look, best first, with what stood there last.
    pointers: Vec<(String, Report)>,
    items: Option<u64>,
    /// The document and the index of the last item that was counted.
    last_item: (u64, Vec<u8>),
    job: Job,
}

impl Found {
    fn take(&mut self, document: u64, at: &[u8], value: Value, counts_items: bool) {
        let text = match value {
            Value::Scalar(text) => Some(text),
            Value::Compound => None,
        };
        text.inspect(|text| self.job.take(document, at, text));
        let mut steps = at.split(|byte| *byte == b'/').skip(1);
        let (Some(first), second, third) = (steps.next(), steps.next(), steps.next()) else {
            return;
        };
        if at == b"/0" && text == Some(b"DONE") {
            return;
        }
        for (_, report) in self.pointers.iter_mut().filter(|(it, _)| it.as_bytes() == at) {
            *report = text.map_or(Report::Invalid, |text| Report::read(Some(text)));
        }
        let says_something = !matches!(text, None | Some(b"" | b"0" | b"false"));
        let kind = text.filter(|_| at == b"/type").unwrap_or_default();
        if counts_items && (first == b"data" || kind.starts_with(b"image_")) {
            self.items.get_or_insert(0);
        }
        let is_image =
            |key: &[u8]| key == b"id" || !(is_of_an_error(key) || NO_IMAGE.contains(&key));
        let item = match second.filter(|index| index.iter().all(u8::is_ascii_digit)) {
            Some(index) if first == b"data" && says_something && third.is_none_or(is_image) => {
                index
            }
            _ if kind.ends_with(b".completed") => b"",
            _ => return,
        };
        if counts_items && (document, item) != (self.last_item.0, &*self.last_item.1) {
            self.last_item = (document, item.to_vec());
            *self.items.get_or_insert(0) += 1;
        }
    }
}

/// What an item of `data` can have, beside an error, though its image has failed.
const NO_IMAGE: [&[u8]; 5] = [
    b"content_filter_results",
    b"finish_reason",
    b"index",
    b"prompt_filter_results",
    b"revised_prompt",
];

impl UnitMeter {
    /// `pointer` is [`crate::Quote::units_at`], and `header` the value of the reply's
    /// `Quietmeter-Units`. `None` if the tariff does not count units.
    pub fn new(tariff: Tariff, pointer: Option<&str>, header: Option<&[u8]>) -> Option<Self> {
        let terms = *tariff.unit_terms()?;
        let pointers = pointer.iter().chain(terms.media().pointers);
        let pointers = pointers.map(|pointer| ((*pointer).into(), Report::Missing)).collect();
        Some(Self {
            tariff,
            terms,
            label: Label::Stream,
            header: Report::read(header),
            found: Found { pointers, job: Job::new(terms.success), ..Found::default() },
            walker: Some(Walker::framed()),
            start: Vec::new(),
        })
    }

    /// A report is read only in the framing that the `label` names. Any other bytes may be the caller's to choose.
    pub(crate) fn labelled(self, label: Label) -> Self {
        let walker = match label {
            Label::Json => Some(Walker::default()),
            Label::Stream => Some(Walker::framed()),
            Label::Media | Label::Text | Label::Other => None,
        };
        Self { label, walker, ..self }
    }

    /// The charge, if the reply's head has settled it.
    pub fn known(&self) -> Option<Charge> {
        let charge = matches!(self.header, Report::Of(_)).then(|| self.charge(None));
        charge.filter(|charge| !self.falls_short(*charge))
    }

    /// Whether the body could still report the units.
    pub(crate) fn searches(&self) -> bool {
        self.walker.is_some()
            && (self.terms.media().counts_items || !self.found.pointers.is_empty())
    }

    pub(crate) fn is_inside_json(&self) -> bool {
        self.walker.as_ref().is_some_and(Walker::is_inside)
    }

    /// Takes the next bytes of the reply's body.
    pub fn feed(&mut self, bytes: &[u8]) {
        let is_first = self.start.is_empty();
        let start = if is_first { bytes.trim_ascii_start() } else { bytes };
        self.start.extend(start.iter().take(NOTICE_BYTES + 1 - self.start.len()));
        let Self { walker, found, terms, label, .. } = self;
        let counts_items = terms.media().counts_items;
        let has_lines =
            *label == Label::Stream || (*label == Label::Text && terms.success.is_some());
        let is_an_end = |byte: &u8| has_lines && matches!(byte, b'\n' | b'\r');
        for line in bytes.split_inclusive(is_an_end) {
            if let Some(walker) = walker {
                walker.feed(line, |document, at, value| {
                    found.take(document, at, value, counts_items)
                });
            }
            if has_lines {
                found.job.take_bytes(line);
            }
        }
    }

    /// The charge if the backend has broken off here. Only the images that came whole are due.
    pub fn broken(mut self) -> Charge {
        self.found.items = self.found.items.or(self.terms.media().counts_items.then_some(0));
        self.finish(None)
    }

    /// The charge if the reply stops here. `trailer` is the value of its `Quietmeter-Units` trailer.
    pub fn charge(&self, trailer: Option<&[u8]>) -> Charge {
        let in_json = self.found.pointers.iter().map(|(_, report)| *report);
        let items = self.found.items.map(|items| Report::Of(Units::whole(items)));
        let report = [Report::read(trailer)].into_iter().chain(in_json).chain(items);
        match report.fold(self.header, Report::or) {
            Report::Missing if self.found.job.has_failed() || self.is_notice() => {
                self.tariff.failed()
            }
            report => self.terms.charge(self.tariff.fixed, report),
        }
    }

    /// The same if its backend has no more to say. A stream that lacks its declared success has then failed.
    pub(crate) fn finish(&mut self, trailer: Option<&[u8]>) -> Charge {
        self.found.job.end_line();
        let (charge, terms) = (self.charge(trailer), &self.terms);
        let lacks_success = terms.success.is_some() && !self.found.job.has_succeeded();
        match charge.is_estimate() && terms.is_fixed && self.label == Label::Stream && lacks_success
        {
            true => self.tariff.failed(),
            false => charge,
        }
    }

    /// Whether a notice or a web page has come in place of images or speech. Any other job may
    /// truly answer with either.
    fn is_notice(&self) -> bool {
        let Media { counts_items, is_counted_by_request, .. } = *self.terms.media();
        let is_notice = || self.start.len() <= NOTICE_BYTES && is_only_a_notice(&self.start);
        (counts_items || is_counted_by_request)
            && self.label != Label::Media
            && match self.start.first() {
                None => false,
                Some(b'<') => is_markup(&self.start),
                Some(b'{') => is_notice(),
                Some(_) => counts_items && !self.start.contains(&b'{') && is_notice(),
            }
    }

    /// Whether this `charge` leaves the work unpaid, in a way that a caller can bring about.
    pub(crate) fn falls_short(&self, charge: Charge) -> bool {
        self.terms.unit_price > Money::ZERO
            && match charge.basis {
                Basis::UnitsMissing | Basis::UnitsInvalid => !self.terms.is_fixed,
                Basis::UnitsOver => self.terms.is_doubtful,
                _ => false,
            }
    }

    /// The charge for a reply that has reached its caller and ended in good order.
    pub(crate) fn delivered(&mut self, trailer: Option<&[u8]>) -> Charge {
        let (charge, job) = (self.finish(trailer), &self.found.job);
        let is_a_file =
            !matches!(self.label, Label::Stream | Label::Text) && !self.start.is_empty();
        let is_done = (job.has_succeeded() && self.terms.if_unreported > Units::ZERO)
            || (is_a_file && self.terms.charges_files && !job.has_failed());
        match self.falls_short(charge) {
            true if is_done => Charge { amount: self.tariff.price, ..charge },
            true if !self.terms.is_fixed => Charge { basis: charge.basis, ..self.tariff.failed() },
            _ => charge,
        }
    }
}

//! Calls that are sold by the unit: what a request may use, and what its reply says that it did.

use quietmeter_protocol::Money;

use crate::dialect::media::Media;
use crate::settings::Settings;
use crate::table::Route;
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
    is_fixed: bool,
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
    Ok(Priced {
        terms: terms(unit_price(route, &request)?, fixed),
        model: request.text("/model")?.map(Into::into),
        body_type: match request {
            Settings::Json(_) => BodyType::Json,
            Settings::Form(form) => BodyType::Form(form.content_type().into()),
        },
    })
}

/// That of the first variant which the request matches, or else the route's own.
pub(crate) fn unit_price(route: &Route, request: &Settings) -> Result<Money, QuoteError> {
    for variant in &route.variants {
        let mut is_match = true;
        for (name, wanted) in &variant.when {
            let given = request.text(&format!("/{name}"))?.unwrap_or_default();
            // A backend may read `HD` as `hd`, or as nothing, so neither price is sure.
            if given != *wanted && given.trim().eq_ignore_ascii_case(wanted) {
                let expected = "spelled as the price table spells it";
                return Err(QuoteError::Setting { name: name.clone(), expected });
            }
            is_match &= given == *wanted;
        }
        if is_match {
            return Ok(variant.unit_price);
        }
    }
    route.unit_price.ok_or(QuoteError::UnknownVariant)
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

/// Looks for the units in one successful reply as it passes, and keeps none of the reply.
pub struct UnitMeter {
    tariff: Tariff,
    terms: UnitTerms,
    header: Report,
    /// Each place to look in the reply's JSON, best first, with what stood there last.
    pointers: Vec<(String, Report)>,
    items: Option<u64>,
    /// The reply's first document is an error.
    has_error: bool,
    /// Until the reply is known not to be JSON or events.
    walker: Option<Walker>,
    has_begun: bool,
}

impl UnitMeter {
    /// `pointer` is [`crate::Quote::units_at`], and `header` the value of the reply's
    /// `Quietmeter-Units`. `None` if the tariff does not count units.
    pub fn new(tariff: Tariff, pointer: Option<&str>, header: Option<&[u8]>) -> Option<Self> {
        let terms = *tariff.unit_terms()?;
        let pointers = pointer.iter().chain(terms.media().pointers);
        Some(Self {
            tariff,
            terms,
            header: Report::read(header),
            pointers: pointers.map(|pointer| ((*pointer).into(), Report::Missing)).collect(),
            items: None,
            has_error: false,
            walker: Some(Walker::default()),
            has_begun: false,
        })
    }

    /// The charge, if the reply's head has settled it.
    pub fn known(&self) -> Option<Charge> {
        matches!(self.header, Report::Of(_)).then(|| self.charge(None))
    }

    /// Takes the next bytes of the reply's body.
    pub fn feed(&mut self, bytes: &[u8]) {
        // Audio and images are not searched: their bytes are the caller's to choose.
        if let Some(first) = bytes.trim_ascii_start().first().filter(|_| !self.has_begun) {
            self.has_begun = true;
            self.walker.take_if(|_| !b"{[:deir\xef".contains(first));
        }
        let Self { walker: Some(walker), pointers, items, has_error, terms, .. } = self else {
            return;
        };
        let counts_items = terms.media().counts_items;
        walker.feed(bytes, |document, at, value| {
            for (_, report) in pointers.iter_mut().filter(|(it, _)| it.as_bytes() == at) {
                *report = match value {
                    Value::Scalar(text) => Report::read(Some(text)),
                    Value::Compound => Report::Invalid,
                };
            }
            *has_error |= document == 1 && at == b"/error" && value != Value::Scalar(b"false");
            let is_item = match (at.strip_prefix(b"/data/"), value) {
                (Some(index), Value::Compound) => index.iter().all(u8::is_ascii_digit),
                (None, Value::Scalar(name)) => at == b"/type" && name.ends_with(b".completed"),
                _ => false,
            };
            if counts_items && (is_item || (at, value) == (b"/data", Value::Compound)) {
                *items.get_or_insert(0) += u64::from(is_item);
            }
        });
    }

    /// The charge if the backend has broken off here. Only the images that came whole are due.
    pub fn broken(mut self) -> Charge {
        self.items = self.items.or(self.terms.media().counts_items.then_some(0));
        self.charge(None)
    }

    /// The charge if the reply ends here. `trailer` is the value of its `Quietmeter-Units` trailer.
    pub fn charge(&self, trailer: Option<&[u8]>) -> Charge {
        let in_json = self.pointers.iter().map(|(_, report)| *report);
        let items = self.items.map(|items| Report::Of(Units::whole(items)));
        let report = [Report::read(trailer)].into_iter().chain(in_json).chain(items);
        match report.fold(self.header, Report::or) {
            Report::Missing if self.has_error => self.tariff.failed(),
            report => self.terms.charge(self.tariff.fixed, report),
        }
    }
}

//! Bounds the tokens of a model request, and edits it so that the backend keeps to that bound.

use quietmeter_protocol::Money;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

use crate::cap::{Output, Raise};
use crate::content::Survey;
use crate::dialect::{CAPS, CHOICES, Dialect};
use crate::features::Features;
use crate::json::Object;
use crate::table::{Model, Route, Server, StreamUsage};
use crate::tariff::{Added, Terms};
use crate::{Isolation, Places, PriceTable, QuoteError, Usage, guess};

/// What a tokenizer puts around a prompt that has no chat template.
const MARKER_TOKENS: u64 = 2;
/// What the backend's own definition of a tool such as `bash` or `computer` may come to.
const PREDEFINED_TOOL_TOKENS: u64 = 4096;
/// How often a prompt's bytes are reserved for when the backend searches its tools.
const SEARCH_PASSES: u64 = 3;

/// A request to a model, priced.
pub(crate) struct Priced {
    pub model: Box<str>,
    pub terms: Terms,
    /// The most that its tokens cost, and the part of that which a lower cap could save.
    pub most: Money,
    pub for_output: Money,
    pub edited_body: Option<Vec<u8>>,
    pub isolation: Isolation,
    pub places: Places,
    pub only_answers: bool,
    pub added_cap: Option<u64>,
    pub raise: Option<Raise>,
}

/// The tokens that a request's prompts come to at most.
struct Input {
    /// Of all prompts together.
    bound: u64,
    /// Of one prompt, not counting content that the request only names.
    longest: u64,
}

pub(crate) fn price(
    table: &PriceTable,
    route: &Route,
    dialect: &Dialect,
    body: &[u8],
) -> Result<Priced, QuoteError> {
    let request = Object::parse(body)?;
    let missing = QuoteError::Field { name: "model", expected: "given" };
    let name = request.text("model")?.ok_or(missing)?;
    let model = table.model(&name)?;
    let streams = dialect.cap.is_some() && request.get("stream", "true or false")? == Some(true);
    let survey = Survey::of(&request, dialect, model.image_tokens)?;
    let mut features = Features::new(route, model, dialect);
    features.check(&request, streams)?;
    survey.tools.iter().try_for_each(|tools| features.check_tools(tools, 0))?;

    let prompts = prompts(&request, dialect)?;
    let isolation = Isolation::of(&request, route.api, model)?;
    let bytes = isolation.prompt_bytes(body.len()) as u64;
    let input = input(bytes, prompts, &survey, &features, model, dialect);
    let mut edits = Vec::new();
    let (choices, output) = match &dialect.cap {
        None => (0, Output::default()),
        Some(cap) => {
            let output = Output::of(&request, input.longest, (route, model, cap))?;
            let field = route.cap_field.as_deref().unwrap_or(cap.field);
            edits.extend(output.cap.map(|tokens| (field, tokens.to_string())));
            (choices(&request, model, prompts)?, output)
        }
    };
    let caps = request.members().filter(|(key, _)| CAPS.contains(key));
    let has_right_cap = dialect.cap.is_none()
        || caps
            .map(|(key, cap)| (key, cap.get()))
            .eq(edits.iter().map(|(key, cap)| (*key, &**cap)));
    let added = match streams && dialect.has_stream_options {
        true => ask_for_counts(&request, model.stream_usage.unwrap_or_default(), &mut edits)?,
        false => Added::default(),
    };
    edits.reverse();
    let is_edited = !has_right_cap || output.is_added || added != Added::default();

    let schedule = model.schedule();
    let may_hear = survey.has_audio || survey.is_unbounded;
    let rates = schedule.highest(input.bound).dearest(may_hear, features.speaks);
    let cost = |input, output| {
        rates.cost(Usage { input, output, ..Usage::default() }).ok_or(QuoteError::TooDear)
    };
    let mut most = cost(input.bound, output.beside_input * choices)?;
    if output.bound > output.beside_input {
        // Only the context bounds the output, so the shorter the prompt, the longer the answer.
        most = most.max(cost(0, output.bound * choices)?);
    }
    let is_a_vendors = model.server.is_some_and(Server::is_a_vendor);
    let shows_all_output = model.server.is_some() && !is_a_vendors;
    let terms = Terms {
        api: route.api,
        rates: schedule,
        unreported: model.unreported,
        on_hang_up: model.on_hang_up,
        input_guess: guess::tokens(survey.sure_weight),
        likely_input: guess::tokens(survey.sure_weight + survey.likely_weight),
        input_bound: input.bound,
        output_bound: output.bound * choices,
        choices,
        choice_counts: model.choice_counts.unwrap_or_default(),
        streams,
        // Running counts are of one prompt each, so those of a batch tell too little.
        hides_work: ((dialect.asks_for_hidden_work)(&request) && !shows_all_output)
            || features.adds_input
            || features.searches
            || prompts > 1,
        shows_all_output,
        is_only_text: !survey.is_mixed && !survey.is_unbounded,
        has_no_cache: isolation.is_off(),
        may_call_tools: features.has_tools() || request.members().any(|(it, _)| it == "functions"),
        added,
    };
    let edited_body = is_edited.then(|| request.edited(&CAPS, &edits).into_bytes());
    Ok(Priced {
        model: name.into(),
        terms,
        most,
        for_output: most.saturating_sub(cost(input.bound, 0)?),
        places: isolation.places(edited_body.as_deref().unwrap_or(body))?,
        // Stored content and files take an unknown part of the context, and only the vendors take a cap past it.
        raise: (edited_body.as_deref().filter(|_| input.bound <= input.longest || is_a_vendors))
            .and_then(|edited| Raise::of(output, rates.output(), edited)),
        only_answers: !features.acts,
        edited_body,
        isolation,
        added_cap: output.cap.filter(|_| output.is_added),
    })
}

/// No tokenizer makes more than one token of a byte.
fn input(
    bytes: u64,
    prompts: u64,
    survey: &Survey,
    features: &Features,
    model: &Model,
    dialect: &Dialect,
) -> Input {
    let (context, template) = (u64::from(model.context_tokens), u64::from(model.template_tokens));
    let framing = match dialect.batch {
        Some(_) => template.min(MARKER_TOKENS) * prompts,
        None => template + features.predefined * PREDEFINED_TOOL_TOKENS,
    };
    let seen = bytes - survey.media_bytes + survey.media_tokens + framing;
    let bound = match () {
        () if survey.is_unbounded => context * prompts,
        () if features.adds_input => seen.max(context * prompts),
        () if survey.is_mixed => seen.min(context * prompts),
        () => seen,
    };
    // The bytes of an attached file say nothing of its tokens.
    let longest =
        if survey.is_unbounded { survey.text_bytes + survey.media_tokens + framing } else { seen };
    Input { bound: bound * if features.searches { SEARCH_PASSES } else { 1 }, longest }
}

/// How many separate prompts the request holds. A list of numbers is one prompt, given as tokens.
fn prompts(request: &Object, dialect: &Dialect) -> Result<u64, QuoteError> {
    let list = dialect.batch.map(|name| request.raw(name)).transpose()?.flatten();
    let Some(list) = list.map(RawValue::get).filter(|text| text.starts_with('[')) else {
        return Ok(1);
    };
    if list.bytes().all(|byte| b"0123456789,] \t\r\n".contains(&byte) || byte == b'[')
        && !list[1..].contains('[')
    {
        return Ok(1);
    }
    Ok(serde_json::from_str::<Vec<IgnoredAny>>(list)?.len() as u64)
}

/// How many answers the backend will generate.
fn choices(request: &Object, model: &Model, prompts: u64) -> Result<u64, QuoteError> {
    let mut each = 1;
    for name in CHOICES {
        let asked = request.get::<std::num::NonZeroU32>(name, "a whole number above 0")?;
        each = each.max(asked.map_or(1, |asked| u64::from(asked.get())));
    }
    let within = |total: &u64| *total <= u64::from(model.max_choices);
    each.checked_mul(prompts).filter(within).ok_or(QuoteError::Choices(model.max_choices))
}

/// Adds to `edits` what makes this model's backend count the tokens of a stream.
fn ask_for_counts(
    request: &Object,
    how: StreamUsage,
    edits: &mut Vec<(&str, String)>,
) -> Result<Added, QuoteError> {
    let options = request.get::<Object>("stream_options", "an object")?.unwrap_or_default();
    let is_on = |fields: &Object, name| {
        Ok::<_, QuoteError>(fields.get(name, "true or false")? == Some(true))
    };
    let (has_final, has_running) =
        (is_on(&options, "include_usage")?, is_on(&options, "continuous_usage_stats")?);
    let added = Added {
        final_usage: how != StreamUsage::Unasked && !has_final,
        // Running counts only apply once usage is on, so a caller that left it off expects none.
        running_usage: how == StreamUsage::Continuous && !(has_final && has_running),
        running_timings: how == StreamUsage::Timings && !is_on(request, "timings_per_token")?,
    };
    if added.final_usage || added.running_usage {
        let on = [("include_usage", "true".into()), ("continuous_usage_stats", "true".into())];
        let wanted = &on[..1 + usize::from(added.running_usage)];
        edits.push(("stream_options", options.edited(&["continuous_usage_stats"], wanted)));
    }
    if added.running_timings {
        edits.push(("timings_per_token", "true".into()));
    }
    Ok(added)
}

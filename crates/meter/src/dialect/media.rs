//! The APIs that are sold by the unit: OpenAI's images, speech and transcription, and any other.

use crate::QuoteError;
use crate::settings::Settings;
use crate::table::Route;
use crate::units::Units;

/// What the meter knows of one API that is sold by the unit.
pub(crate) struct Media {
    /// What one unit is, for people to read.
    pub unit: &'static str,
    /// The units that a request fixes, if it does.
    pub fixed: fn(&Settings, &Route) -> Result<Option<Units>, QuoteError>,
    /// The first thing in a request that the units may not cover, unless the route allows it.
    pub unpriced: fn(&Settings, &Route) -> Result<Option<String>, QuoteError>,
    /// Where a reply's JSON may give the units, best first.
    pub pointers: &'static [&'static str],
    /// Each item of a reply's `data` is a unit, and so is each event that completes one.
    pub counts_items: bool,
    /// The API has no report, so the request's count is no guess.
    pub is_counted_by_request: bool,
}

/// A `per-unit` route says for itself where to look.
pub(super) const ANY: Media = Media {
    unit: "unit",
    fixed: |request, route| match (&route.request_units, &route.request_text) {
        (Some(pointer), _) => request.number(pointer),
        (_, Some(pointer)) => request.characters(pointer),
        _ => Ok(None),
    },
    unpriced: |_, _| Ok(None),
    pointers: &[],
    counts_items: false,
    is_counted_by_request: false,
};

/// These make more images or frames than `n` says, at OpenAI or at servers that copy it.
const MORE_IMAGES: [&str; 8] = [
    "batch_size",
    "frame_count",
    "n_iter",
    "num_images",
    "num_images_per_prompt",
    "num_outputs",
    "partial_images",
    "svg",
];

pub(super) const IMAGES: Media = Media {
    unit: "image",
    fixed: |request, _| Ok(request.count("/n")?.or(Some(Units::whole(1)))),
    unpriced: |request, route| {
        let mut asked = MORE_IMAGES.into_iter().filter(|name| !route.allows(name));
        Ok(asked.find(|name| request.is_on(name)).map(Into::into))
    },
    counts_items: true,
    ..ANY
};

pub(super) const SPEECH: Media = Media {
    unit: "character",
    fixed: |request, _| {
        let missing = QuoteError::Field { name: "input", expected: "given" };
        request.characters("/input")?.ok_or(missing).map(Some)
    },
    unpriced: |_, _| Ok(None),
    is_counted_by_request: true,
    ..ANY
};

/// No number of bytes bounds the length of compressed audio, so a request fixes nothing.
pub(super) const TRANSCRIPTION: Media = Media {
    unit: "second",
    fixed: |_, _| Ok(None),
    // Plain text, subtitles and streams do not say how long the audio was, and so would be free.
    unpriced: |request, route| {
        let is_json =
            |format: &String| matches!(&**format, "json" | "verbose_json" | "diarized_json");
        let format = request.text("/response_format")?.filter(|format| !is_json(format));
        let stream = request.is_on("stream").then(|| "stream".to_owned());
        Ok(format.into_iter().chain(stream).find(|asked| !route.allows(asked)))
    },
    pointers: &["/usage/seconds", "/duration"],
    ..ANY
};

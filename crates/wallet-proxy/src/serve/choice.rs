//! Which provider a request is for, where there are several.
//!
//! Only the owner's names and pins decide. By its own list of models, a provider could claim a rival's. And a call
//! that fails goes to no other, which would then have a prompt that was not meant for it.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use http::header::{CONTENT_ENCODING, CONTENT_LENGTH, LINK};
use http::{HeaderMap, HeaderValue, Request, Uri};
use percent_encoding::percent_decode_str;
use quietmeter_meter::dialect::headers::is_a_location;
use quietmeter_meter::form::Form;
use quietmeter_wallet_core::error::{Error, Result};
use serde_json::value::RawValue;

use crate::providers::{Name, Providers};

/// Takes the provider's name out of `request`, so that it shows nothing of this choice. It may read files, and unpack a body.
pub(crate) fn choose(providers: &Providers, request: &mut Request<Bytes>) -> Result<Name> {
    let named = |text: &str| {
        let (name, rest) = text.split_at(text.find(['/', '?']).unwrap_or(text.len()));
        let name = name.parse().ok().filter(|it| providers.has(it))?;
        Some((name, rest.to_owned()))
    };
    let target = request.uri().path_and_query().map_or("/", |it| it.as_str()).to_owned();
    if let Some((name, rest)) = target.strip_prefix('/').and_then(named) {
        *request.uri_mut() = uri(&format!("/{}", rest.strip_prefix('/').unwrap_or(&rest)))?;
        return Ok(name);
    }
    if request.headers().contains_key(CONTENT_ENCODING) {
        let (method, body) = (request.method().clone(), request.body().clone());
        *request.body_mut() =
            quietmeter_wallet_core::request::Request::new(method, "/", request.headers(), body)?
                .body;
        request.headers_mut().remove(CONTENT_ENCODING);
    }
    let body = request.body().clone();
    let Some(Mention { model, place }) = in_body(&body).or_else(|| in_target(&target)) else {
        return Ok(Name::default());
    };
    let pins = providers.pins().map_err(|cause| Error::Input(format!("{cause:#}")))?;
    let (name, rest) = match (pins.get(&*model), named(&model)) {
        (Some(name), _) => return Ok(name.clone()),
        (None, Some((name, rest))) if rest.starts_with('/') => (name, rest),
        _ => return Ok(Name::default()),
    };
    let spliced =
        |at: Range<usize>, new: &str| [&body[..at.start], new.as_bytes(), &body[at.end..]].concat();
    match place {
        Place::Json(at) => {
            *request.body_mut() = spliced(at, &serde_json::json!(rest[1..]).to_string()).into()
        }
        Place::Form(at) => *request.body_mut() = spliced(at, &rest[1..]).into(),
        Place::Target(at) => {
            let text = &target[at.clone()];
            let slash =
                ["/", "%2F", "%2f"].iter().filter_map(|it| Some(text.find(it)? + it.len())).min();
            let rest = &target[at.start + slash.expect("it has one, once decoded")..];
            *request.uri_mut() = uri(&[&target[..at.start], rest].concat())?;
        }
    }
    request.headers_mut().remove(CONTENT_LENGTH);
    Ok(name)
}

fn uri(target: &str) -> Result<Uri> {
    target.parse().map_err(|_| Error::Input(format!("`{target}` is not a path")))
}

struct Mention<'a> {
    model: Cow<'a, str>,
    place: Place,
}

enum Place {
    Json(Range<usize>),
    Form(Range<usize>),
    Target(Range<usize>),
}

fn span(whole: &[u8], part: &[u8]) -> Range<usize> {
    let start = part.as_ptr().addr() - whole.as_ptr().addr();
    start..start + part.len()
}

fn in_body(body: &[u8]) -> Option<Mention<'_>> {
    if Form::is_one(body) {
        let text = Form::parse(body).ok()?.parts.iter().find(|it| it.name == "model")?.content;
        return Some(Mention {
            model: str::from_utf8(text).ok()?.into(),
            place: Place::Form(span(body, text)),
        });
    }
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let fields: std::collections::HashMap<Cow<str>, &RawValue> =
        serde_json::from_slice(json).ok()?;
    let text = fields.get("model")?.get();
    Some(Mention {
        model: serde_json::from_str(text).ok()?,
        place: Place::Json(span(body, text.as_bytes())),
    })
}

/// As a Realtime session names it, or a request for its description.
fn in_target(target: &str) -> Option<Mention<'_>> {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let described = path.trim_start_matches("/v1").strip_prefix("/models/");
    let text = described.or_else(|| query.split('&').find_map(|it| it.strip_prefix("model=")))?;
    let place = Place::Target(span(target.as_bytes(), text.as_bytes()));
    Some(Mention { model: percent_decode_str(text).decode_utf8().ok()?, place })
}

/// Makes the links in the reply to a request for `path` lead back to its provider, and to no other.
pub(super) fn confine_links(name: &Name, path: &str, headers: &mut HeaderMap) {
    let confined = |url: &str| {
        let (own, rest) = url.split_at(url.find(['?', '#']).unwrap_or(url.len()));
        let whole = match own.as_bytes() {
            [] => path.to_owned(),
            [b'/', ..] => own.to_owned(),
            _ => format!("{}/{own}", path.rsplit_once('/').unwrap_or_default().0),
        };
        let mut steps = Vec::new();
        for step in whole.split('/').skip(1) {
            match &*percent_decode_str(step).decode_utf8_lossy() {
                "." => {}
                ".." => drop(steps.pop()),
                _ => steps.push(step),
            }
        }
        format!("/{name}/{}{rest}", steps.join("/"))
    };
    let link =
        |text: &str| text.split_once('>').map(|(url, rest)| format!("<{}>{rest}", confined(url)));
    for (header, value) in headers.iter_mut() {
        // The wallet has let only plain references through.
        let text = String::from_utf8_lossy(value.as_bytes());
        let text = match header.as_str() {
            _ if header == LINK => text.split('<').filter_map(link).collect(),
            header if is_a_location(header) => confined(&text),
            _ => continue,
        };
        *value = HeaderValue::try_from(text).expect("it is made of a header's and a path's bytes");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_owners_names_and_pins_choose_and_they_come_off() {
        let dir = tempfile::tempdir().unwrap();
        let (providers, acme) = (Providers::at(dir.path()), "acme".parse().unwrap());
        for name in [&acme, &Name::default()] {
            std::fs::create_dir_all(providers.dir_of(name)).unwrap();
            std::fs::write(providers.dir_of(name).join("wallet"), "").unwrap();
        }
        providers.pin("big", &acme).unwrap();
        let form = |model| {
            format!("--b\r\nContent-Disposition: form-data; name=\"model\"\r\n\r\n{model}\r\n--b--")
        };
        for (asked, expected) in [
            (r#"/x {"a":1.0, "model" : "acme\/m/\"é"}"#, r#"acme /x {"a":1.0, "model" : "m/\"é"}"#),
            (r#"/x {"model":"big"}"#, r#"acme /x {"model":"big"}"#),
            (r#"/x {"model":"meta/big"}"#, r#"default /x {"model":"meta/big"}"#),
            (r#"/x {"model":"acme"}"#, r#"default /x {"model":"acme"}"#),
            (r#"/x {"model":"default/acme/m"}"#, r#"default /x {"model":"acme/m"}"#),
            (r#"/x {"a":{"model":"acme/m"}}"#, r#"default /x {"a":{"model":"acme/m"}}"#),
            (r#"/x {"model":"../acme/m"}"#, r#"default /x {"model":"../acme/m"}"#),
            (r#"/default/x {"model":"big"}"#, r#"default /x {"model":"big"}"#),
            ("/acme/v1/x?y ", "acme /v1/x?y "),
            ("/acme?y ", "acme /?y "),
            ("/acmes/x [", "default /acmes/x ["),
            ("/v1/models/acme%2Fa/b ", "acme /v1/models/a/b "),
            ("/realtime?a&model=acme/m&b ", "acme /realtime?a&model=m&b "),
            (&format!("/x {}", form("acme/m")), &format!("acme /x {}", form("m"))),
        ] {
            let (target, body) = asked.split_once(' ').unwrap();
            let mut request = Request::post(target).body(Bytes::from(body.to_owned())).unwrap();
            let name = choose(&providers, &mut request).unwrap();
            let body = str::from_utf8(request.body()).unwrap();
            assert_eq!(format!("{name} {} {body}", request.uri()), expected);
        }
    }

    #[test]
    fn no_link_leads_to_another_provider() {
        for (header, given, expected) in [
            ("location", "/rival/v1/x?a=/..", "/acme/rival/v1/x?a=/.."),
            ("location", "../../%2E%2e/rival/x", "/acme/rival/x"),
            ("content-location", "./7/", "/acme/v1/7/"),
            ("link", "<?page=2>; rel=next, </a>", "</acme/v1/jobs?page=2>; rel=next, </acme/a>"),
            ("x-other", "/a", "/a"),
        ] {
            let mut headers =
                HeaderMap::from_iter([(header.parse().unwrap(), given.parse().unwrap())]);
            confine_links(&"acme".parse().unwrap(), "/v1/jobs", &mut headers);
            assert_eq!(headers[header], expected);
        }
    }
}

//! Which provider a request is for, where there are several.
//!
//! Only the owner's names and pins decide. By its own list of models, a provider could claim a rival's. And a call
//! that fails goes to no other, which would then have a prompt that was not meant for it.

mod links;
mod mentions;

use std::collections::BTreeSet;

use bytes::Bytes;
use http::header::{CONTENT_ENCODING, CONTENT_LENGTH};
use http::{Request, Uri};
use quietmeter_wallet_core::error::{Error, Result};

pub(super) use self::links::confine_links;
use self::mentions::{Mention, Place};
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
    let mentions = mentions::all(&target, &body);
    if mentions.is_empty() {
        return Ok(Name::default());
    }
    let pins = providers.pins().map_err(|cause| Error::Input(format!("{cause:#}")))?;
    // The provider that a mention names, if any, and whether it does so by a prefix.
    let whose = |it: &Mention| match (it.readings().find_map(|it| pins.get(&it)), named(&it.model))
    {
        (Some(name), _) => Some((name.clone(), false)),
        (None, Some((name, rest))) if rest.starts_with('/') => Some((name, true)),
        _ => None,
    };
    let names_among = |mentions: &[&Mention]| {
        let name = |it: &&Mention| whose(it).map(|it| it.0).or(it.is_sure().then(Name::default));
        BTreeSet::from_iter(mentions.iter().filter_map(name))
    };
    let (mut placed, loose): (Vec<_>, _) = mentions.iter().partition(|it| it.place != Place::Loose);
    let mut names = names_among(&placed);
    if names.is_empty() {
        names = names_among(&loose);
        names.insert(Name::default());
    }
    let name = names.pop_first().expect("it has one");
    if let Some(other) = names.pop_first() {
        return Err(Error::Input(format!(
            "by the models that it names, this request could be meant for {name} or for {other}. \
             Say which, by beginning its path with /{name} or /{other}"
        )));
    }
    placed.retain(|it| whose(it).is_some_and(|(_, has_prefix)| has_prefix));
    if !placed.is_empty() {
        let (target, body) = mentions::without_prefixes(&placed, &target, &body);
        (*request.uri_mut(), *request.body_mut()) = (uri(&target)?, body.into());
        request.headers_mut().remove(CONTENT_LENGTH);
    }
    Ok(name)
}

fn uri(target: &str) -> Result<Uri> {
    target.parse().map_err(|_| Error::Input(format!("`{target}` is not a path")))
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
            (r#"/x {"a":{"model":"m"}}"#, r#"default /x {"a":{"model":"m"}}"#),
            (
                r#"/x {"a":{"model":"m"},"model":"big"}"#,
                r#"acme /x {"a":{"model":"m"},"model":"big"}"#,
            ),
            (r#"/x {"a":NaN,"mod\u0065l":"acme/m"}"#, r#"acme /x {"a":NaN,"mod\u0065l":"m"}"#),
            (
                r#"/x [{"model":"acme/a"},{"model":"big"}]"#,
                r#"acme /x [{"model":"a"},{"model":"big"}]"#,
            ),
            (
                r#"/x {"requests":[{"params":{"model":"acme/a"}},{"model":"models/acme/b"}]}"#,
                r#"acme /x {"requests":[{"params":{"model":"a"}},{"model":"models/b"}]}"#,
            ),
            ("/v1beta/models/big:count?a ", "acme /v1beta/models/big:count?a "),
            ("/v1beta/models/acme/m:count ", "acme /v1beta/models/m:count "),
            ("/v1beta/models/bigger:count ", "default /v1beta/models/bigger:count "),
            ("/models/big:streamGenerateContent ", "acme /models/big:streamGenerateContent "),
            ("/model/big:1/invoke ", "default /model/big:1/invoke "),
            ("/model/big%3A1/invoke ", "default /model/big%3A1/invoke "),
            ("/v1/models/big:70b ", "default /v1/models/big:70b "),
            ("/v1/models/big:latest ", "default /v1/models/big:latest "),
            ("/models/big:1:predict ", "default /models/big:1:predict "),
            ("/model/big/invoke ", "acme /model/big/invoke "),
            ("/deployments/big/chat/completions ", "acme /deployments/big/chat/completions "),
            (r#"/models/run {"model":"big"}"#, r#"acme /models/run {"model":"big"}"#),
            (r#"/x {"requests":[{"model":"big"},{"model":"m"}]}"#, "refused"),
            (r#"/x {"model":"big","model":"m"}"#, "refused"),
            (r#"/x {"a":{"model":"acme/m"}}"#, "refused"),
            (r#"/x {"a":'two words', "model" : "big""#, "refused"),
            ("/x prompt=a+b&model=acme%2Fm", "refused"),
            (
                &format!(
                    "/x {}",
                    form(r#"{"body":{"model":"big"}}"#).replace("name=\"model", "name=\"file")
                ),
                "refused",
            ),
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
            let name = choose(&providers, &mut request);
            let body = str::from_utf8(request.body()).unwrap();
            let sent = name.map_or("refused".into(), |it| format!("{it} {} {body}", request.uri()));
            assert_eq!(sent, expected, "{asked}");
        }
    }
}

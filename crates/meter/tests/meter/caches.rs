//! What keeps callers apart in a backend's prompt cache.

use quietmeter_meter::{PriceTable, Quote, SAMPLE_PRICES};
use serde_json::{Value, json};

const CHAT: &str = "/v1/chat/completions";

/// The quote and what the backend gets, under a model with this setting.
fn sent(
    setting: &str,
    path: &str,
    mut request: Value,
    salt: Option<&str>,
    random: u128,
) -> (Quote, Value) {
    let table =
        PriceTable::from_toml(&SAMPLE_PRICES.replace("prompt_cache = \"salt\"", setting)).unwrap();
    let table = PriceTable::from_json(&table.to_json()).unwrap();
    request["model"] = "sim".into();
    salt.inspect(|salt| request["cache_salt"] = (*salt).into());
    let body = request.to_string().into_bytes();
    let quote = table.quote("POST", path, &body).unwrap();
    let sent = quote.isolation.under(None, random).apply(quote.edited_body.clone().unwrap_or(body));
    (quote, serde_json::from_slice(&sent).unwrap())
}

#[test]
fn by_default_each_salt_begins_the_prompt_with_its_own_line_and_no_vendor_sees_the_field() {
    let part = json!({"type": "text", "text": "hi"});
    let messages = |content: Value| json!({"messages": [{"role": "user", "content": content}, {"content": "more"}]});
    let line = json!({"type": "text", "text": "LINE"});
    for (path, asked, field, expected) in [
        (CHAT, messages("hi".into()), "messages", messages("LINEhi".into())["messages"].take()),
        (
            CHAT,
            messages(json!([part])),
            "messages",
            messages(json!([line, part]))["messages"].take(),
        ),
        (CHAT, messages(Value::Null), "messages", messages("LINE".into())["messages"].take()),
        ("/v1/messages", messages("hi".into()), "system", json!("LINE")),
        ("/v1/messages", json!({"system": []}), "system", json!([line])),
        ("/v1/responses", json!({"instructions": "hi"}), "instructions", json!("LINEhi")),
    ] {
        let lines = [(Some("a"), 1), (Some("a"), 2), (Some("b"), 1), (None, 1), (Some(""), 2)].map(
            |(salt, random)| {
                let got = sent("", path, asked.clone(), salt, random).1;
                let prompt = got[field].to_string();
                let line = prompt[prompt.find("[ref ").unwrap()..][..32].to_owned();
                assert_eq!(prompt.replace(&line, "LINE").parse::<Value>().unwrap(), expected);
                assert!(got.get("cache_salt").is_none());
                line
            },
        );
        assert_eq!(lines[0], lines[1]);
        assert_eq!(std::collections::BTreeSet::from(lines).len(), 4);
    }
}

#[test]
fn a_server_that_heeds_salts_gets_one_with_every_call_and_the_prompt_as_it_was() {
    let fresh = format!("{:032x}", 7);
    for (salt, expected) in [(Some("mine"), "mine"), (None, &fresh), (Some(""), &fresh)] {
        let got =
            sent("prompt_cache = 'salt'", "/v1/completions", json!({"prompt": "hi"}), salt, 7).1;
        assert!(got["cache_salt"] == expected && got["prompt"] == "hi", "{got}");
    }
}

#[test]
fn the_line_is_reserved_for_and_a_salt_is_not_and_a_shared_cache_is_published() {
    let quote = |setting, path, salt| sent(setting, path, json!({}), salt, 0).0;
    let price = |setting, salt| quote(setting, CHAT, salt).price.nanos();
    assert_eq!(
        price("prompt_cache = 'salt'", Some("mine")),
        price("prompt_cache = 'shared'", None)
    );
    assert_eq!(price("", Some("mine")), price("prompt_cache = 'shared'", None) + 31_000);
    let is_shared = |setting, path| quote(setting, path, None).isolation.is_shared();
    assert!(
        is_shared("prompt_cache = 'shared'", CHAT)
            && is_shared("", "/v1/completions")
            && !is_shared("", CHAT)
    );
}

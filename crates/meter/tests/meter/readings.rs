//! What a gateway and a backend, or an operator and a gateway, could read differently.

use crate::*;

const VARIANTS: &str = "[[routes]]\npath = '/x'\napi = 'per-unit'\nunit_price = 1\nmax_units = 1
variants = [{ when = { model = 'a', steps = '50' }, unit_price = 2 }]";

fn part(part: &str) -> String {
    with(&format!(r#""max_tokens":1,"messages":[{{"role":"user","content":[{part}]}}]"#))
}

#[test]
fn an_attachment_with_two_readings_reserves_the_whole_context() {
    for attachment in [
        r#"{"type":"document","source":{"type":"text","type":"url","url":"https://a.test"}}"#,
        r#"{"type":"document","source":{"type":"text","Type":"url","url":"https://a.test"}}"#,
        r#"{"type":"input_audio","input_audio":{"data":"AAAA","d\u0061ta":"https://a.test"}}"#,
        r#"{"type":"input_audio","input_audio":{"data":"https\u003A//a.test"}}"#,
        r#"{"type":"image_url","image_url":{"url":"data:image/png,","url":"https://a.test"}}"#,
        r#"{"type":"image_url","image_url":{"url":"\u0064ata:application/pdf,"}}"#,
    ] {
        let price = quote_under("", CHAT, &part(attachment)).unwrap().price;
        assert_eq!(price.nanos(), BASE_FEE + 200_000_000 + 4000, "{attachment}");
    }
    let escaped = r#"{"type":"input_audio","input_audio":{"data":"AA\u002BA\/"}}"#;
    assert!(quote_under("", CHAT, &part(escaped)).unwrap().price.nanos() < 1_000_000);
}

#[test]
fn a_variants_number_has_one_spelling() {
    let quote = |model, steps| {
        quote_under(VARIANTS, "/x", &format!(r#"{{"model":"{model}","steps":{steps}}}"#))
    };
    for steps in ["50.0", "5e1", "\"050\"", "\" +50\""] {
        assert!(quote("a", steps).unwrap_err().to_string().contains("spelled"), "{steps}");
        assert!(quote("b", steps).is_ok());
    }
    assert!(quote("a", "50").unwrap().price > quote("a", "50.5").unwrap().price);
}

#[test]
fn a_priced_field_of_a_form_is_plain_text() {
    let is_priced = |name, more| {
        let head = format!("Content-Disposition: form-data; name=\"{name}\"{more}");
        quote_under(VARIANTS, "/x", &format!("--b\r\n{head}\r\n\r\na\r\n--b--\r\n")).is_ok()
    };
    for more in [
        "; filename*=UTF-8''a",
        "\r\nContent-Type: application/octet-stream",
        "\r\nContent-Type: text/plain; charset=utf-16le",
    ] {
        assert!(!is_priced("model", more) && is_priced("file", more), "{more}");
    }
    assert!(is_priced("model", "\r\nContent-Type: Text/Plain; charset=\"UTF-8\""));
    assert!(is_priced("model", "\r\nContent-Type: text/plain;charset=ISO-8859-1"));
}

#[test]
fn a_stray_space_in_the_price_file_is_refused() {
    let rpc = "[[routes]]\npath = '/x'\napi = 'json-rpc'\n";
    for text in [
        ANY_MODEL_PRICES.replace('*', "big 1@"),
        format!("{rpc}methods = {{ 'a@' = 1 }}"),
        format!("{rpc}methods = {{ a = 1 }}\nrefused_methods = ['@b']"),
        format!("{rpc}methods = {{ a = 1 }}\nstateful_methods = ['a@']"),
        format!("{rpc}methods = {{ a = 1 }}\nquery = ['beta@']"),
        format!("{VARIANTS}\nunits = '/usage@/seconds'"),
        format!("{VARIANTS}\nrequest_units = '/n@'"),
        VARIANTS.replace("'50'", "'50@'"),
        VARIANTS.replace("steps", "'@steps'"),
        VARIANTS.replace("/x", "/x@"),
        "[[routes]]\npath = '/x'\napi = 'openai-chat'\nallow = ['audio@']".into(),
    ] {
        let read =
            |stray| PriceTable::from_toml(&[SAMPLE_PRICES, &text.replace('@', stray)].concat());
        assert!(read("").is_ok(), "{text}");
        assert!([" ", "\t", "\u{a0}", "\u{200b}"].iter().all(|it| read(it).is_err()), "{text}");
    }
}

#[test]
fn an_encoded_slash_may_stand_in_a_name_but_hides_no_step() {
    let is_routed = |rest| sample_with("").quote("GET", &format!("/v1/models/{rest}"), b"").is_ok();
    assert!(is_routed("org%2Fname"));
    assert!(!["a%2F..%2F..%2Ffiles", "%2Fa", "a%2f.", "%252Fb"].into_iter().any(is_routed));
}

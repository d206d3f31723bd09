//! The two published tables, and the wallets that read each.

use crate::*;

/// What 0.2.0 publishes for the last route and the model of the sample table.
const RELEASED_ROUTE: &str = r#"{"method":"POST","path":"/echo","api":"per-call","price":1000000}"#;
const RELEASED_MODEL: &str = r#"{"input":1000000000,"output":4000000000,"context_tokens":200000,
    "template_tokens":0,"default_output_tokens":4096,"max_output_tokens":1000000,"max_choices":128,
    "unreported":"estimate"}"#;

fn parsed(json: impl AsRef<[u8]>) -> Value {
    serde_json::from_slice(json.as_ref()).unwrap()
}

fn newer_settings() -> String {
    format!("stream_usage = 'timings'\nlong_cache_write = 2\n{LONG_CONTEXT}long_cache_write = 4")
}

#[test]
fn version_1_has_only_what_its_readers_know() {
    let (plain, mut model) = (parsed(sample_with("").to_json()), parsed(RELEASED_MODEL));
    assert_eq!((&plain["version"], &plain["models"]["sim"]), (&json!(1), &model));
    assert_eq!(plain["routes"].as_array().unwrap().last(), Some(&parsed(RELEASED_ROUTE)));

    (model["cache_write"], model["output"]) = (4_000_000_000u64.into(), 6_000_000_000u64.into());
    assert_eq!(parsed(sample_with(&newer_settings()).to_json())["models"]["sim"], model);
}

#[test]
fn a_reserve_that_version_1_justifies_is_accepted() {
    let part = |part: &str| with(&format!(r#""messages":[{{"role":"user","content":[{part}]}}]"#));
    let long = part(&format!(r#"{{"text":"{}"}}"#, "a".repeat(199_000)));
    let image = part(r#"{"type":"image_url","image_url":{"url":"https://example.com/a.png"}}"#);
    for (settings, input_rate, output_rate) in
        [(String::new(), 1000, 4000), (newer_settings(), 4000, 6000)]
    {
        let table = sample_with(&settings);
        let version_1 = PriceTable::from_json(&table.to_json()).unwrap();
        for (body, tokens) in [(&long, long.len()), (&image, 200_000)] {
            let reserve = version_1.quote("POST", CHAT, body.as_bytes()).unwrap().price;
            assert_eq!(reserve.nanos(), BASE_FEE + tokens as u64 * input_rate + 4096 * output_rate);
            let quote = table.quote_paid("POST", CHAT, body.as_bytes(), reserve).unwrap();
            assert!(quote.price <= reserve);
            assert_eq!(sent(&quote, body)["max_tokens"], 4096, "that reserve covers no more");
        }
    }
    let thread = with(r#""max_tokens":1,"thread":{"type":"continue"}"#);
    let small = 3_000_000.try_into().unwrap();
    assert!(
        sample_with("").quote_paid("POST", MESSAGES, thread.as_bytes(), small).unwrap().price
            > small
    );
}

#[test]
fn a_reader_of_version_2_skips_what_it_does_not_know() {
    let table = sample_with(&newer_settings());
    let mut later = parsed(table.to_json_v2());
    later["currency"] = "dollar".into();
    later["routes"][0]["discounts"] = json!(["night"]);
    later["routes"].as_array_mut().unwrap().push(json!({"path": "/render", "api": "by-auction"}));
    later["models"]["sim"]["video_input"] = 7.into();
    later["models"]["sim"]["on_hang_up"] = "ask".into();
    assert_eq!(PriceTable::from_json(later.to_string().as_bytes()).unwrap(), table);
}

#[test]
fn every_amount_has_a_name() {
    let rates = sample_with(&newer_settings()).rates();
    let of = |name: &str| rates.iter().find(|(listed, _)| listed == name).unwrap().1.nanos();
    assert_eq!(of("POST /rpc, method sim_work"), 1_000_000);
    assert_eq!(of("model sim, a million tokens of output above 1000 tokens"), 6_000_000_000);
    assert_eq!(tariff("/echo", "").undelivered().amount.nanos(), 0);
}

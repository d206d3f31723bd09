//! The published table.

use crate::*;

fn parsed(json: impl AsRef<[u8]>) -> Value {
    serde_json::from_slice(json.as_ref()).unwrap()
}

fn newer_settings() -> String {
    format!("stream_usage = 'timings'\nlong_cache_write = 2\n{LONG_CONTEXT}long_cache_write = 4")
}

#[test]
fn a_reader_of_version_2_skips_what_it_does_not_know() {
    let table = sample_with(&newer_settings());
    let mut later = parsed(table.to_json());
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

/// Or else `status` is unhealthy throughout a roll, and wallets suspect that they are being marked.
#[test]
fn a_price_file_is_published_in_the_very_bytes_that_the_last_release_gave_it() {
    let table = PriceTable::from_toml(include_str!("../fixtures/1e89b94a/prices.toml")).unwrap();
    let published = String::from_utf8(table.to_json()).unwrap();
    assert_eq!(published, include_str!("../fixtures/1e89b94a/prices.json"));
}

//! A price table reaches wallets unchanged, and no table that loads
//! can stop a gateway or a wallet.
#![no_main]

use quietmeter_fuzz::check_charge;
use quietmeter_meter::{PriceTable, StreamMeter};

const REQUEST: &[u8] = br#"{"model":"sim","n":2,"method":"sim_ping","stream":true}"#;
const USAGE: &str = r#"{"usage":{"prompt_tokens":4000000000,"completion_tokens":4000000000}}"#;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let from_toml = || PriceTable::from_toml(str::from_utf8(input).ok()?).ok();
    let Some(table) = PriceTable::from_json(input).ok().or_else(from_toml) else { return };
    let published = PriceTable::from_json(&table.to_json()).unwrap();
    assert_eq!(published.to_json(), table.to_json());
    for path in ["/v1/chat/completions", "/v1/embeddings", "/v1/messages", "/rpc", "/echo"] {
        let Ok(quote) = published.quote("POST", path, REQUEST) else { continue };
        check_charge(quote.tariff.whole(USAGE.as_bytes()), &quote);
        if let Some(mut meter) = StreamMeter::new(quote.tariff) {
            meter.feed(format!("data: {{}}\n\ndata: {USAGE}\n\n").as_bytes(), &mut Vec::new());
            check_charge(meter.charge(), &quote);
        }
    }
});

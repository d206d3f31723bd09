//! A reply costs the same, and is relayed the same, however its bytes arrive.
#![no_main]

use std::sync::LazyLock;

use quietmeter_fuzz::{check_charge, however_split};
use quietmeter_meter::{Flow, PriceTable, Quote, SAMPLE_PRICES, StreamMeter};
use quietmeter_wallet_core::answer::TicketFilter;

static QUOTES: LazyLock<[Quote; 5]> = LazyLock::new(|| {
    let two_choices = r#""max_tokens":9,"n":2,"stream_options":{"include_usage":true}"#;
    [
        ("/v1/chat/completions", "at-end", r#""max_tokens":9"#),
        ("/v1/chat/completions", "timings", r#""max_tokens":9"#),
        ("/v1/completions", "continuous", two_choices),
        ("/v1/messages", "at-end", r#""max_tokens":9"#),
        ("/v1/responses", "at-end", r#""max_output_tokens":16"#),
    ]
    .map(|(path, usage, fields)| {
        let prices = format!("{SAMPLE_PRICES}cached_input = 0.1\nstream_usage = '{usage}'");
        let prices = PriceTable::from_toml(&prices).unwrap();
        let body = format!(r#"{{"model":"sim","stream":true,{fields}}}"#);
        prices.quote("POST", path, body.as_bytes()).unwrap()
    })
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for quote in &*QUOTES {
        let (.., charge) = however_split(input, |mut pieces| {
            let (mut meter, mut sent) = (StreamMeter::new(quote.tariff).unwrap(), Vec::new());
            let stop = pieces.by_ref().map(|p| meter.feed(p, &mut sent)).find(|f| *f != Flow::More);
            let if_cut = (meter.charge(), meter.on_hang_up());
            check_charge(if_cut.0, quote);
            let mut end = stop.unwrap_or_else(|| Flow::Ended(meter.finish()));
            if let Flow::Ended(last) = &mut end {
                last.extend(pieces.flatten());
            }
            (sent, end, if_cut, meter.charge())
        });
        check_charge(charge, quote);
        check_charge(quote.tariff.whole(input), quote);
    }

    let (passed, ticket) = however_split(input, |pieces| {
        let (mut filter, mut passed, mut ticket) = (TicketFilter::default(), vec![], None);
        for (bytes, found) in pieces.map(|piece| filter.feed(piece)) {
            passed.extend(bytes);
            ticket = found.or(ticket);
        }
        passed.extend(filter.finish());
        (passed, ticket)
    });
    assert!(ticket.is_some() || passed == input);
});

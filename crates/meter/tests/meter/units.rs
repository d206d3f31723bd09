//! Routes that sell by the unit: their settings, reserves and charges.

use quietmeter_meter::form::Form;
use quietmeter_meter::{BodyType, Head, Label, ReplyMeter, UnitMeter};

use crate::*;

const IMAGES: &str = "/v1/images/generations";
const EDITS: &str = "/v1/images/edits";
const SPEECH: &str = "/v1/audio/speech";
const TRANSCRIPTIONS: &str = "/v1/audio/transcriptions";
const IMAGE: u64 = 40_000_000;
const BY_UNIT: &str = "path = '/x'\napi = 'per-unit'\nunit_price = '$0.001'\nmax_units = 100\n";

fn table(route: &str) -> Result<PriceTable, String> {
    let text = format!("{SAMPLE_PRICES}[[routes]]\n{route}");
    PriceTable::from_toml(&text).map_err(|error| error.to_string())
}

fn quote(settings: &str, path: &str, body: &str) -> Result<Quote, String> {
    let table = table(&format!("{BY_UNIT}{settings}")).unwrap();
    table.quote("POST", path, body.as_bytes()).map_err(|error| error.to_string())
}

fn form(fields: &[(&str, &str)]) -> String {
    let part = |(name, value): &(&str, &str)| {
        format!("--b\r\nContent-Disposition: form-data; name=\"{name}\"\r\n\r\n{value}\r\n")
    };
    fields.iter().map(part).collect::<String>() + "--b--\r\n"
}

/// Beyond the base fee, with the reply fed a byte at a time.
fn charge(quote: &Quote, header: Option<&str>, body: &str, trailer: Option<&str>) -> (u64, Basis) {
    let (pointer, header) = (quote.units_at.as_deref(), header.map(str::as_bytes));
    let mut meter = UnitMeter::new(quote.tariff, pointer, header).unwrap();
    body.as_bytes().chunks(1).for_each(|byte| meter.feed(byte));
    let Charge { amount, basis, .. } = meter.charge(trailer.map(str::as_bytes));
    (amount.nanos() - BASE_FEE, basis)
}

#[test]
fn only_what_the_request_bounds_is_reserved() {
    for (settings, path, body, cost) in [
        ("", "/x?any=1", "not JSON", 100_000_000),
        ("request_units = '/page/size'", "/x", r#"{"page":{"size":7}}"#, 7_000_000),
        ("request_units = '/page/size'", "/x", r#"{"page":null}"#, 100_000_000),
        ("request_units = '/urls'", "/x", r#"{"urls":["a",["b","c"]]}"#, 2_000_000),
        ("request_units = '/seconds'", "/x", &form(&[("seconds", "2.5")]), 2_500_000),
        ("request_text = '/q'", "/x", r#"{"q":"é\ud83d\ude00\n"}"#, 3_000_000),
        ("", IMAGES, r#"{"prompt":"a"}"#, IMAGE),
        ("", IMAGES, r#"{"prompt":"a","n":10}"#, 10 * IMAGE),
        ("", IMAGES, r#"{"prompt":"a","n":2.0}"#, 2 * IMAGE),
        ("", EDITS, &form(&[("prompt", "a"), ("n", "3")]), 3 * IMAGE),
        ("", SPEECH, r#"{"input":"héllo"}"#, 75_000),
        ("", TRANSCRIPTIONS, &form(&[("file", "")]), 360_000_000),
    ] {
        assert_eq!(quote(settings, path, body).unwrap().price.nanos(), BASE_FEE + cost, "{body}");
    }
}

#[test]
fn a_request_that_could_use_more_than_it_seems_to_is_refused() {
    for (path, body, cause) in [
        (IMAGES, r#"{"n":11}"#, "at most 10 images"),
        (IMAGES, r#"{"n":0}"#, "from 1 up"),
        (IMAGES, r#"{"n":-1}"#, "from 1 up"),
        (IMAGES, r#"{"n":"9"}"#, "from 1 up"),
        (IMAGES, r#"{"n":0.000001}"#, "from 1 up"),
        (IMAGES, r#"{"n":1.5}"#, "whole"),
        (IMAGES, r#"{"n":[9]}"#, "whole"),
        (EDITS, &form(&[("n", "10e-1")]), "exponent"),
        ("/x", r#"{"seconds":0.001}"#, "from 1 up"),
        ("/x", r#"{"seconds":0.9999999}"#, "from 1 up"),
        ("/x", r#"{"seconds":[]}"#, "from 1 up"),
        ("/x", &form(&[("seconds", "100E-2")]), "exponent"),
        (IMAGES, r#"{"N":9}"#, "spelling"),
        (IMAGES, r#"{"n":1,"n":9}"#, "twice"),
        (IMAGES, r#"{"numImages":9}"#, "`num_images` has no price"),
        ("/v1/images/generations?n=9", "{}", "query"),
        (EDITS, &form(&[("n", "1"), ("n", "9")]), "once"),
        (EDITS, &form(&[("n[]", "9")]), "once"),
        (EDITS, &form(&[("svg[model]", "m")]), "`svg` has no price"),
        (SPEECH, r#"{"input":["a"]}"#, "a string"),
        (SPEECH, &format!(r#"{{"input":"{}"}}"#, "a".repeat(4097)), "4096 characters"),
        (TRANSCRIPTIONS, &form(&[("response_format", "srt")]), "`srt` has no price"),
        (TRANSCRIPTIONS, &form(&[("stream", "true")]), "`stream` has no price"),
    ] {
        let error = quote("request_units = '/seconds'", path, body).expect_err(body);
        assert!(error.contains(cause), "{cause}: {error}");
    }
}

#[test]
fn a_form_that_parsers_could_read_in_two_ways_is_refused() {
    let good = form(&[("prompt", "a"), ("n", "1")]);
    let body_type = BodyType::Form("multipart/form-data; boundary=b".into());
    assert_eq!(quote("", EDITS, &good).unwrap().body_type, body_type);
    let hidden = "Content-Disposition: form-data; name=\"n\"\r\n\r\n9";
    for (from, to) in [
        ("\r\na\r\n", &*format!("\r\na\n--b\n{hidden}\r\n")),
        ("\r\na\r\n", &format!("\r\na\r\n--b \r\n{hidden}\r\n")),
        ("--b--\r\n", &format!("--b--\r\n--b\r\n{hidden}\r\n--b--")),
        ("--b--\r\n", ""),
        ("name=\"prompt\"", "name=\"prompt\"; name=\"n\""),
        ("name=\"prompt\"", "name=\"prompt\"; name*=utf-8''n"),
        ("name=\"prompt\"", "filename=\"; name=n; \"; name=\"prompt\""),
        ("name=\"prompt\"", "name=\"\\n\""),
        ("name=\"prompt\"", "name=\"%6e\""),
        ("name=\"prompt\"", "name=\"prompt\"\r\n ; name=\"n\""),
        ("name=\"prompt\"", "name=\"prompt\"\r\nContent-Disposition: form-data; name=\"n\""),
        ("name=\"n\"", "name=\"n\"\r\nContent-Transfer-Encoding: base64"),
    ] {
        assert!(Form::parse(good.replacen(from, to, 1).as_bytes()).is_err(), "{to}");
    }
    assert!(Form::parse(form(&[("a", ""); 513]).as_bytes()).is_err());
}

#[test]
fn a_variant_has_its_own_price_and_a_near_miss_has_none() {
    let variants = "variants = [{ when = { model = 'a', quality = '' }, unit_price = '$0.0001' },
        { when = { steps = '4' }, unit_price = '$0.0002' }]";
    let cost = |body| quote(variants, "/x", body).map(|it| (it.price.nanos() - BASE_FEE) / 100);
    assert_eq!(cost(r#"{"model":"a","steps":4}"#), Ok(100_000));
    assert_eq!(cost(r#"{"model":"a","quality":"hd","steps":4}"#), Ok(200_000));
    assert_eq!(cost(r#"{"model":"b"}"#), Ok(1_000_000));
    assert!(cost(r#"{"model":"A"}"#).unwrap_err().contains("spelled"));
    let only = table(&format!("path = '/x'\napi = 'per-unit'\nmax_units = 1\n{variants}")).unwrap();
    assert!(matches!(only.quote("POST", "/x", b"{}"), Err(QuoteError::UnknownVariant)));
    assert!(only.sells("a") && !only.sells("b"));
    assert!(only.rates().iter().any(|(name, _)| name == "POST /x, each unit, steps=4"));
}

#[test]
fn the_report_is_charged_up_to_the_maximum_and_a_bad_one_costs_what_the_request_fixes() {
    let open = quote("units = '/a~1b/1/n'", "/x", "").unwrap();
    let fixed = quote("units = '/a~1b/1/n'\nrequest_units = '/n'", "/x", r#"{"n":5}"#).unwrap();
    let each_place = |report: &str| {
        let json = format!(r#"{{"n":9,"a/b":[{{"n":9}},{{"x":"\"n\":9","n":{report}}}]}}"#);
        let all = [&open, &fixed].map(|quote| {
            let charged = charge(quote, Some(report), "", None);
            assert_eq!(charged, charge(quote, None, "", Some(report)), "{report}");
            for body in [json.clone(), format!("{{}}\n{json}\n"), data("{}") + &data(&json)] {
                assert_eq!(charged, charge(quote, None, &body, None), "{body}");
            }
            charged
        });
        (all[0].0, all[1].0, all[1].1)
    };
    assert_eq!(each_place("3"), (3_000_000, 3_000_000, Basis::Reported));
    assert_eq!(each_place(" 1.1 "), (1_100_000, 1_100_000, Basis::Reported));
    assert_eq!(each_place("0"), (0, 0, Basis::Reported));
    assert_eq!(each_place("6"), (6_000_000, 5_000_000, Basis::UnitsOver));
    for huge in ["101", "1e400", "99999999999999999999999"] {
        assert_eq!(each_place(huge), (100_000_000, 5_000_000, Basis::UnitsOver));
    }
    for bad in ["-1", "NaN", "Infinity", "true", "{}", "[3]", "0x3", "3s"] {
        assert_eq!(each_place(bad), (0, 5_000_000, Basis::UnitsInvalid));
    }
    assert_eq!(charge(&open, None, "{}", None), (0, Basis::UnitsMissing));
    assert_eq!(charge(&fixed, None, "{}", None), (5_000_000, Basis::UnitsMissing));
    assert_eq!(charge(&fixed, Some("x"), "{}", Some("2")), (2_000_000, Basis::Reported));
    assert_eq!(charge(&fixed, None, r#"{"error":{"code":1}}"#, None), (0, Basis::Failed));
}

#[test]
fn each_dialect_finds_its_own_units() {
    let images = quote("", IMAGES, r#"{"n":3}"#).unwrap();
    let two = r#"{"data":[{"url":"a","more":[{}]},{"b64_json":"{}"}]}"#;
    assert_eq!(charge(&images, None, two, None), (2 * IMAGE, Basis::Reported));
    assert_eq!(charge(&images, None, r#"{"data":[]}"#, None), (0, Basis::Reported));
    let event = |name: &str| named(json!({"type": format!("image_generation.{name}")}));
    let events = event("partial_image") + &event("completed");
    assert_eq!(charge(&images, None, &events, None), (IMAGE, Basis::Reported));
    let mut cut = UnitMeter::new(images.tariff, None, None).unwrap();
    cut.feed(event("partial_image").as_bytes());
    assert_eq!(cut.broken().amount.nanos(), BASE_FEE);

    let speech = quote("", SPEECH, r#"{"input":"abcd"}"#).unwrap();
    for label in [Label::Media, Label::Text, Label::Other] {
        let head = Head { label, is_open_ended: false, units: None };
        let charge =
            ReplyMeter::new(speech.tariff, None, None, head).whole(b"RIFF\n{\"error\":1}", None);
        assert_eq!(charge, Ok(Charge::new((BASE_FEE + 60_000).try_into().unwrap(), Basis::Fixed)));
    }

    let heard = quote("", TRANSCRIPTIONS, &form(&[("file", "")])).unwrap();
    let billed = r#"{"duration":8.47,"usage":{"type":"duration","seconds":9}}"#;
    assert_eq!(charge(&heard, None, billed, None), (900_000, Basis::Reported));
    assert_eq!(charge(&heard, None, r#"{"duration":"8.47"}"#, None), (847_000, Basis::Reported));
}

#[test]
fn a_wrong_setting_for_units_headers_or_methods_is_named() {
    let rpc = "path = '/x'\napi = 'json-rpc'\nmethods = { admin_a = 1 }\n";
    for (route, cause) in [
        (BY_UNIT.replace("max_units = 100", ""), "needs `max_units`"),
        (BY_UNIT.replace("unit_price", "price"), "needs a `unit_price`"),
        (BY_UNIT.replace("'per-unit'", "'per-call'\nprice = 1"), "sell by the unit"),
        (format!("{BY_UNIT}units = 'usage.seconds'"), "JSON pointers"),
        (format!("{BY_UNIT}request_units = '/n'\nrequest_text = '/q'"), "or else"),
        (format!("{BY_UNIT}request_headers = ['Authorization']"), "pays for"),
        (format!("{BY_UNIT}request_headers = ['X-HTTP-Method-Override']"), "routes"),
        (format!("{BY_UNIT}reply_headers = ['Quietmeter-Refund']"), "pays for"),
        (format!("{BY_UNIT}reply_headers = ['x-*']"), "no pattern"),
        (format!("{BY_UNIT}refused_methods = ['a']"), "only for json-rpc"),
        (format!("{rpc}refused_methods = ['*_a']"), "at its end"),
        (format!("{rpc}refused_methods = ['admin_*']"), "has a price"),
    ] {
        let error = table(&route).unwrap_err();
        assert!(error.contains(cause), "{cause}: {error}");
    }
}

#[test]
fn a_refused_method_is_not_covered_by_the_price_of_all_others() {
    let route = "path = '/x'\napi = 'json-rpc'\nmethods = { '*' = 1 }\n";
    let table = table(&format!("{route}refused_methods = ['admin_*', 'eth_sign']")).unwrap();
    let quote =
        |method| table.quote("POST", "/x", json!({"method": method}).to_string().as_bytes());
    for method in ["admin_peers", "Admin_peers", "eth_sign", "eth_sign "] {
        assert!(quote(method).unwrap_err().rpc_reply().is_some(), "{method}");
    }
    assert!(!quote("eth_signTransaction").unwrap().calls.unwrap().deal_in_filters());
    assert!(quote("eth_getFilterChanges").unwrap().calls.unwrap().deal_in_filters());
}

#[test]
fn a_routes_lists_are_published() {
    let lists = "request_headers = ['Range', 'accept', 'content-type']\nreply_headers = ['Link']";
    let route = "path = '/x'\napi = 'json-rpc'\nmethods = { '*' = 1 }\n";
    let table = table(&format!("{route}refused_methods = ['a']\n{lists}")).unwrap();
    let published = PriceTable::from_json(&table.to_json()).unwrap();
    assert_eq!(published, table);
    assert_eq!(published.request_headers("POST", "/x?y"), ["accept", "range"]);
}

//! Price files, and requests that try to get more than they reserve for.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quietmeter_meter::Kind;
use quietmeter_protocol::api::BUILT_IN_PATH;

use crate::*;

fn table() -> PriceTable {
    PriceTable::from_toml(SAMPLE_PRICES).unwrap()
}

fn quote(path: &str, body: &str) -> Result<Quote, QuoteError> {
    table().quote("POST", path, body.as_bytes())
}

fn price(input: usize, output: u64) -> u64 {
    BASE_FEE + input as u64 * 1000 + output * 4000
}

#[test]
fn the_published_table_is_the_operators() {
    assert_eq!(PriceTable::from_json(&table().to_json()).unwrap(), table());
    let published: Value = serde_json::from_slice(&table().to_json()).unwrap();
    assert_eq!(published["models"]["sim"]["output"], 4_000_000_000u64);
    let newer = PriceTable::from_json(br#"{"version":3,"other":1}"#).unwrap_err();
    assert!(newer.to_string().contains("version 3"), "{newer}");
}

#[test]
fn a_file_saved_on_windows_or_with_bare_numbers_means_the_same() {
    let windows = format!("\u{feff}{}", SAMPLE_PRICES.replace('\n', "\r\n"));
    let bare = SAMPLE_PRICES.replace("\"$4\"", "4").replace("\"$0.000001\"", "0.000001");
    for text in [windows, bare] {
        assert_eq!(PriceTable::from_toml(&text).unwrap(), table());
    }
}

#[test]
fn a_wrong_setting_is_named() {
    let rate_line = 1 + SAMPLE_PRICES.lines().position(|line| line.contains("\"$4\"")).unwrap();
    let route = |lines: &str| format!("{SAMPLE_PRICES}\n[[routes]]\n{lines}");
    for (text, cause) in [
        (SAMPLE_PRICES.replace("\"$4\"", "\"-4\""), "cannot be negative"),
        (SAMPLE_PRICES.replace("\"$4\"", "\"4,50\""), &*format!("line {rate_line}")),
        (SAMPLE_PRICES.replace("max_choices", "max_choice"), "no setting `models.sim.max_choice`"),
        (SAMPLE_PRICES.replace("200_000", "0"), "model sim"),
        (SAMPLE_PRICES.replace("\"$4\"", "1e-7"), "price of one token"),
        (SAMPLE_PRICES.replace("\"$4\"", "0.000075"), "price of one token"),
        (SAMPLE_PRICES.replace("models.sim", "models.gpt-4.1"), "write [models.\"gpt-4.1\"]"),
        (SAMPLE_PRICES.replace("models.sim", "models.a-1.5-v0.2"), "[models.\"a-1.5-v0.2\"]"),
        (SAMPLE_PRICES.replace("models.sim", "models.'gpt-*'"), "no patterns"),
        (SAMPLE_PRICES.replace("sim_work", "'debug_*'"), "no patterns"),
        (format!("{SAMPLE_PRICES}stream_usage = 'always'"), "`continuous`"),
        (format!("{SAMPLE_PRICES}[models.sim.long_context]"), "two brackets"),
        (format!("{SAMPLE_PRICES}cache_write = 2\n{LONG_CONTEXT}"), "same kinds of rate"),
        (route("path = '/v1/*'\napi = 'per-call'\nprice = 1"), "overlaps"),
        (route("path = '/x'\napi = 'per-call'"), "needs a `price`"),
        (route("path = '/x'\napi = 'free'"), "method GET"),
        (route("path = 'x'\napi = 'per-call'\nprice = 1"), "starts with /"),
        (route("path = '/quietmeter/x'\napi = 'per-call'\nprice = 1"), "gateway's own"),
        (route("path = '/x'\napi = 'openai-chat'\ncap_field = 'max_token'"), "`cap_field`"),
    ] {
        let error = PriceTable::from_toml(&text).unwrap_err().to_string();
        assert!(error.contains(cause), "{cause}: {error}");
    }
}

#[test]
fn a_path_is_refused_only_if_it_could_leave_its_route_and_then_says_why() {
    let get = |rest| table().quote("GET", &format!("/v1/models/{rest}"), b"");
    for rest in [
        "100%25%20wool",
        "a%2Eb",
        "13.3,52.5;13.4,52.6",
        "https://a.example//b",
        "..a",
        "a%5Cb",
        "%23",
    ] {
        assert!(get(rest).is_ok(), "{rest}");
    }
    for rest in
        ["..", "a/%2e%2E/b", ".%09./b", "..%20/b", "..;a/b", "..%3fa", "%25252e.%5cb", "%%32%65./b"]
    {
        assert!(get(rest).unwrap_err().to_string().contains("a segment of only dots"), "{rest}");
    }
    for rest in ["a%00", "a#b", "%252525252e"] {
        assert!(matches!(get(rest), Err(QuoteError::Path(_))), "{rest}");
    }
}

#[test]
fn json_that_a_backend_would_serve_is_priced_and_sent_as_it_was_read() {
    let chat = |text| with(&format!(r#""max_tokens":5,"messages":[{{"content":"{text}"}}]"#));
    for (body, text) in [
        (chat(r"cut \ud83d"), "cut \u{fffd}"),
        (chat(r"\ude00\ud83d\ud83d\ude00 \\ud83d"), "\u{fffd}\u{fffd}😀 \\ud83d"),
        (format!("\u{feff}{}", chat("saved")), "saved"),
    ] {
        assert_eq!(forwarded(CHAT, &body)["messages"][0]["content"], text);
    }
    assert_eq!(forwarded("/v1/audio/speech", r#"{"input":"\ud83d"}"#)["input"], "\u{fffd}");
    assert!(quote(CHAT, &with(r#""first name":1,"año":2,"名前":3"#)).is_ok());
    let refusal = |body: &[u8]| table().quote("POST", CHAT, body).unwrap_err().to_string();
    assert!(refusal(b"{\"model\":\"sim\",\"input\":\"caf\xe9\"}").contains("not UTF-8"));
    assert!(refusal(with(r#""a_b":1,"aB":1"#).as_bytes()).contains(r#""a_b" and "aB""#));
    for key in ["max tokens", " n", "n\u{a0}", "ｎ", "max_token\u{17f}"] {
        assert!(quote(CHAT, &with(&format!(r#""{key}":9"#))).is_err(), "{key}");
    }
}

#[test]
fn only_listed_routes_have_a_price() {
    let get = |target| table().quote("GET", target, b"").map(|quote| quote.kind).ok();
    assert_eq!([get("/v1/models"), get("/v1/models/sim?x=1")], [Some(Kind::Free); 2]);
    for target in [
        CHAT,
        "/v1/files",
        "/v1/modelsX",
        "/v1/models/../files",
        "/v1/models/%2E%2e/files",
        "/v1/models/..%2ffiles",
        "/v1/models/..;/files",
        "/v1/models/%252e%252e/files",
        "/v1/models/x\\..\\..\\files",
    ] {
        assert_eq!(get(target), None, "{target}");
    }
    assert_eq!(table().quote("HEAD", "/v1/models", b"").unwrap().kind, Kind::Free);
    assert!(table().quote("HEAD", "/echo", b"").is_err());
    assert_eq!(quote(BUILT_IN_PATH, "").unwrap().price.nanos(), BASE_FEE);
    assert_eq!(quote("/echo?any=query", "not JSON").unwrap().price.nanos(), BASE_FEE + 1_000_000);
}

#[test]
fn the_price_covers_every_byte_and_every_choice() {
    for (path, members, output) in [
        (CHAT, r#""max_tokens":100"#, 100),
        (CHAT, r#""max_completion_tokens":100,"n":3"#, 300),
        (CHAT, r#""max\u005ftokens":100,"n":null"#, 100),
        (CHAT, r#""n_predict":-1"#, 4096),
        (CHAT, r#""max_tokens":99999999999"#, 1_000_000),
        ("/v1/completions", r#""prompt":["a","b"],"max_tokens":10,"n":2,"best_of":5"#, 100),
        ("/v1/completions", r#""prompt":[1, 2, 3],"max_tokens":10"#, 10),
        ("/v1/completions", r#""prompt":[[1],[2]],"max_tokens":10"#, 20),
        ("/v1/completions", r#""prompt":"a""#, 16),
        ("/v1/embeddings", r#""input":["a","b"]"#, 0),
        ("/v1/responses", r#""max_output_tokens":7"#, 7),
        ("/v1/messages?beta=true", r#""max_tokens":9"#, 9),
    ] {
        let body = with(members);
        assert_eq!(quote(path, &body).unwrap().price.nanos(), price(body.len(), output), "{body}");
    }
}

#[test]
fn the_cap_is_written_in_the_one_field_that_the_backend_reads() {
    let sent = forwarded(CHAT, &with(r#""max_completion_tokens":50,"n_predict":-1,"seed":7"#));
    assert_eq!(sent, json!({"model": "sim", "max_tokens": 50, "seed": 7}));
    assert_eq!(forwarded("/v1/responses", &with(r#""input":"""#))["max_output_tokens"], 4096);
    assert_eq!(quote(CHAT, &with(r#""max_tokens":50"#)).unwrap().edited_body, None);

    let llama =
        SAMPLE_PRICES.replace("\"openai-chat\"", "\"openai-chat\"\ncap_field = \"n_predict\"");
    let body = with(r#""max_tokens":5,"n_predict":9000"#);
    let quote = PriceTable::from_toml(&llama).unwrap().quote("POST", CHAT, body.as_bytes());
    assert_eq!(quote.unwrap().edited_body.unwrap(), br#"{"model":"sim","n_predict":5}"#);
}

#[test]
fn a_stream_always_asks_for_usage() {
    for options in ["", r#","stream_options":null"#, r#","stream_options":{"include_usage":false}"#]
    {
        let sent = forwarded(CHAT, &with(&format!(r#""stream":true{options}"#)));
        assert_eq!(sent["stream_options"], json!({"include_usage": true}));
    }
    assert_eq!(forwarded(CHAT, &with(r#""stream":false"#)).get("stream_options"), None);
}

#[test]
fn a_request_that_a_backend_could_read_otherwise_is_refused() {
    for members in [
        r#""model":"dear""#,
        r#""mod\u0065l":"dear""#,
        r#""MODEL":"dear""#,
        r#""model\u0000":"dear""#,
        r#""max_tokens":1,"max_tokens":9999"#,
        r#""maxTokens":9999"#,
        r#""max_to\u212Aens":9999"#,
        r#""N":100"#,
        r#""n":"100""#,
        r#""n":1e2"#,
        r#""n":0"#,
        r#""n":129"#,
        r#""max_tokens":"9999""#,
        r#""max_tokens":-2"#,
        r#""max_tokens":0"#,
        r#""extra_body":{"model":"dear"}"#,
        r#""extra_body":{"maxTokens":9999}"#,
        r#""stream":1"#,
        r#""stream":"true""#,
        r#""stream":true,"stream_options":{"include_usage":true,"include_usage":false}"#,
        r#""stream":true,"stream_options":{"include_usage":true,"Include_Usage":false}"#,
        r#""tools":[{"type":"function","type":"web_search"}]"#,
        r#""a":1} {"model":"dear""#,
        r#""a":1 /* ,"n":100 */"#,
    ] {
        assert!(quote(CHAT, &with(members)).is_err(), "{members}");
    }
    assert!(matches!(
        quote(&format!("{CHAT}?model=dear"), &with(r#""a":1"#)),
        Err(QuoteError::Query(name)) if name == "model"
    ));
    assert!(matches!(quote(CHAT, r#"{"model":"dear"}"#), Err(QuoteError::UnknownModel)));
}

#[test]
fn a_near_miss_of_a_listed_model_does_not_get_the_price_of_any_other() {
    let table = PriceTable::from_toml(&format!("{SAMPLE_PRICES}{ANY_MODEL_PRICES}")).unwrap();
    let is_priced =
        |name| table.quote("POST", CHAT, json!({"model": name}).to_string().as_bytes()).is_ok();
    assert_eq!(["llama", "SIM", "sim "].map(is_priced), [true, false, false]);
}

#[test]
fn content_that_its_bytes_do_not_bound_reserves_the_whole_context() {
    let content = |part: &str| format!(r#""messages":[{{"role":"user","content":[{part}]}}]"#);
    for (path, members) in [
        (CHAT, content(r#"{"type":"video_url","video_url":{"url":"https://example.com/a.mp4"}}"#)),
        (CHAT, content(r#"{"type":"document_url","document_url":"https://example.com/a.pdf"}"#)),
        (CHAT, content(r#"{"type":"image_url","image_url":"data:application/pdf;base64,AAAA"}"#)),
        ("/v1/messages", r#""thread":{"type":"continue","previous_message_id":"msg_1"}"#.into()),
        (
            "/v1/responses",
            r#""input":[{"type":"reasoning","id":"r","encrypted_content":""}]"#.into(),
        ),
        (CHAT, content(r#"{"type":"file","fil\u0065":{"file_id":"file-1"}}"#)),
        ("/v1/messages", content(r#"{"type":"document","source":{"type":"url","url":"x"}}"#)),
        ("/v1/responses", r#""previous_response_id":"resp_1""#.into()),
        ("/v1/responses", r#""prompt":{"id":"pmpt_1"}"#.into()),
        ("/v1/responses", r#""input":[{"type":"item_reference","id":"msg_1"}]"#.into()),
        ("/v1/responses", r#""input":[{"type":"item_reference","id":"msg_1","name":""}]"#.into()),
        ("/v1/responses", r#""input":[{"id":"msg_1","content":null}]"#.into()),
    ] {
        let body = with(&format!(r#""max_tokens":1,{members}"#));
        assert_eq!(quote(path, &body).unwrap().price.nanos(), price(200_000, 1), "{body}");
    }
    for members in [
        content(r#"{"type":"text","text":"\"image_url\": \"file_id\""}"#),
        content(r#"{"type":"tool_use","id":"t","name":"read","input":{"file":"a"}}"#),
        r#""messages":[{"role":"assistant","audio":null,"tool_calls":[{"id":"c","function":{}}]}]"#
            .into(),
        r#""input":[{"role":"assistant","id":"m","content":"hi"}]"#.into(),
    ] {
        let body = with(&format!(r#""max_tokens":1,{members}"#));
        assert_eq!(quote(CHAT, &body).unwrap().price.nanos(), price(body.len(), 1), "{body}");
    }
}

#[test]
fn json_rpc_is_priced_by_each_calls_method() {
    let (ping, work) = (r#"{"method":"sim_ping"}"#, r#"{"id":1,"method":"sim_work"}"#);
    assert_eq!(quote("/rpc", ping).unwrap().price.nanos(), BASE_FEE + 10_000);
    let batch = format!(" [{ping},{work},{work}]");
    assert_eq!(quote("/rpc", &batch).unwrap().price.nanos(), BASE_FEE + 2_010_000);
    let calls = |count| quote("/rpc", &format!("[{}]", vec![ping; count].join(","))).unwrap().calls;
    assert_eq!([100, 101, 1000].map(|it| calls(it).unwrap().are_too_many()), [false, true, true]);
    for body in [
        "[]",
        &format!("[{}]", [ping; 1001].join(",")),
        &format!("[[{work}]]"),
        &format!("{ping}{work}"),
        &format!("[{ping}][{work}]"),
        r#"{"method":"admin_stop"}"#,
        r#"{"method":"sim_ping","Method":"sim_work"}"#,
    ] {
        assert!(quote("/rpc", body).is_err(), "{body}");
    }
}

#[test]
fn an_oversized_structure_is_refused() {
    let members: Vec<_> = (0..200).map(|index| format!(r#""key{index}":0"#)).collect();
    let tools = format!(r#""tools":[{}]"#, vec!["{}"; 5000].join(","));
    for (members, cause) in [(members.join(","), "128 members"), (tools, "at most 4096")] {
        assert!(quote(CHAT, &with(&members)).unwrap_err().to_string().contains(cause));
    }
}

#[test]
fn a_refusal_never_quotes_a_long_string() {
    let long = format!("\"{}\"", "\x7f".repeat(100_000));
    let fields =
        ["n", "tools", "stream_options", "max_tokens"].map(|key| format!("\"{key}\":{long}"));
    let bodies = fields.map(|field| with(&format!(r#""stream":true,{field}"#)));
    for (path, body) in
        bodies.iter().map(|body| (CHAT, body)).chain([(CHAT, &long), ("/rpc", &long)])
    {
        assert!(quote(path, body).unwrap_err().to_string().len() < 200);
    }
}

#[test]
fn deep_nesting_is_refused_without_overflowing_the_stack() {
    let nested = "[".repeat(1_000_000) + &"]".repeat(1_000_000);
    assert!(quote(CHAT, &with(&format!(r#""messages":{nested}"#))).is_err());
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 4000, ..Default::default() })]

    #[test]
    fn a_changed_price_file_is_refused_or_is_published_as_it_was_read(
        at in 0..SAMPLE_PRICES.len(),
        text in r#"[-0-9$.,_"*/\[\]=# \n]{0,2}"#,
    ) {
        let mut file = SAMPLE_PRICES.to_owned();
        file.replace_range(at..=at, &text);
        if let Ok(table) = PriceTable::from_toml(&file) {
            let published = PriceTable::from_json(&table.to_json()).unwrap();
            let quote = |table: &PriceTable| table.quote("POST", CHAT, with(r#""z":0"#).as_bytes()).ok();
            prop_assert_eq!(quote(&published), quote(&table));
        }
    }

    /// A second parser reads what the backend would be sent, and the price must cover that.
    #[test]
    fn the_forwarded_request_cannot_generate_more_than_was_priced(
        members in r#"("(max_tokens|max_completion_tokens|n_predict|n|N|stream|x)":(-1|0|7|90|1\.5|true|null|"3"|\{\}),){0,4}"z":0"#
    ) {
        let body = with(&members);
        if let Ok(quote) = quote(CHAT, &body) {
            let sent = forwarded(CHAT, &body);
            prop_assert!(sent.get("max_completion_tokens").or(sent.get("n_predict")).is_none());
            let output = sent["max_tokens"].as_u64().unwrap() * sent["n"].as_u64().unwrap_or(1);
            prop_assert!(output > 0);
            prop_assert_eq!(quote.price.nanos(), price(body.len(), output));
        }
    }
}

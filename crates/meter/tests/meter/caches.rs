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
    let mut quote = table.quote("POST", path, &body).unwrap();
    quote.isolation = quote.isolation.under(None, random);
    let sent = quote.take_body(body);
    (quote, serde_json::from_slice(&sent).unwrap())
}

#[test]
fn with_nothing_declared_each_salt_begins_the_prompt_with_its_own_line_and_no_vendor_sees_the_field()
 {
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
    let completion = |setting| quote(setting, "/v1/completions", None).price;
    assert_eq!(completion(""), completion("prompt_cache = 'shared'"));
    let is_shared = |setting, path| quote(setting, path, None).isolation.is_shared();
    assert!(
        is_shared("prompt_cache = 'shared'", CHAT)
            && !is_shared("", "/v1/completions")
            && !is_shared("", CHAT)
    );
}

/// What a vendor gets for a request with these members, with `@` for each line.
fn lined(path: &str, members: &str) -> Option<Value> {
    let table = PriceTable::from_toml(
        &SAMPLE_PRICES.replace("prompt_cache = \"salt\"", "server = 'openai'"),
    )
    .unwrap();
    let body = format!(r#"{{ {members} , "model":"sim"}}"#).into_bytes();
    let mut quote = table.quote("POST", path, &body).ok()?;
    quote.isolation = quote.isolation.under(None, 7);
    let sent = String::from_utf8(quote.take_body(body)).unwrap();
    let line = &sent[sent.find("[ref ").expect(&sent)..][..32];
    Some(sent.replace(line, "@").parse().expect(&sent))
}

#[test]
fn whatever_a_backend_may_put_first_has_the_line() {
    for (path, expected) in [
        (CHAT, r#""messages":[{"id":1,"_id":1,"c\u006fntent":"@hi"}]"#),
        (CHAT, r#""messages":[{"role":"system","content":"@a"},{"role":"user","content":"b"}]"#),
        (CHAT, r#""messages":[{"role":"user","content":"@a"},{"role":"system","content":"@b"}]"#),
        (CHAT, r#""messages":[{"role":"odd","content":"@a"},{"role":"user","content":"@b"}]"#),
        (CHAT, r#""prompt":"@hi""#),
        (
            CHAT,
            r#""tools":[{"function":{"name":"a","description":"@"}},{"function":{"name":"b"}}]"#,
        ),
        (CHAT, r#""response_format":{"json_schema":{"description":"@","schema":{}}}"#),
        ("/v1/messages", r#""tools":[{"type":"bash_20250124"},{"name":"a","description":"@b"}]"#),
        ("/v1/responses", r#""tools":[{"type":"function","name":"a","description":"@b"}]"#),
        ("/v1/completions", r#""prompt":"@hi""#),
        ("/v1/completions", r#""prompt":["@a","@b"],"echo":false"#),
    ] {
        for more in ["", r#""max_tokens":5,"#, r#""cache\u005fsalt" : "a" ,"max_tokens":5,"#] {
            let sent =
                lined(path, &(more.to_owned() + &expected.replace('@', ""))).expect(expected);
            let expected: Value = format!("{{{expected}}}").parse().unwrap();
            expected.as_object().unwrap().iter().for_each(|(key, it)| assert_eq!(sent[key], *it));
            assert!(sent.get("cache_salt").is_none());
        }
    }
}

#[test]
fn a_request_with_no_sure_place_for_the_line_is_refused() {
    for (path, members) in [
        (CHAT, r#""messages":[{"content":"a","Content":"b"}]"#),
        (CHAT, r#""messages":[{"content":"a","content":"b"}]"#),
        (CHAT, r#""messages":[{"content\u0000":"b"}]"#),
        (CHAT, r#""messages":[{"content":{"text":"a"}}]"#),
        (CHAT, r#""messages":[{"role":"user\n[ref 1","content":"a"}]"#),
        (CHAT, r#""messages":["a"]"#),
        (CHAT, r#""messages":"a""#),
        (CHAT, r#""Messages":[{"content":"a"}]"#),
        ("/v1/messages", r#""System":null"#),
        ("/v1/messages", r#""system":0"#),
        ("/v1/responses", r#""Instructions":null"#),
        ("/v1/completions", r#""prompt":[1,2]"#),
        ("/v1/completions", r#""prompt":"a","echo":true"#),
    ] {
        assert_eq!(lined(path, members), None, "{members}");
    }
}

#[test]
fn a_request_with_the_most_keys_gets_its_edits_and_its_line() {
    for keys in 124..=129 {
        let options = String::from_iter((3..keys).map(|at| format!(r#","option{at}":1"#)));
        let sent = lined(CHAT, &format!(r#""stream":true,"messages":[{{}}]{options}"#));
        assert_eq!(
            sent.map(|it| it["messages"][0]["content"] == "@"),
            (keys <= 128).then_some(true)
        );
    }
}

#[test]
fn a_request_that_can_act_does_not_only_answer() {
    let route = "api = \"openai-responses\"";
    let prices = SAMPLE_PRICES.replace(route, &format!("{route}\nallow = ['mcp', 'background']"));
    let table = PriceTable::from_toml(&prices).unwrap();
    for (members, only_answers) in [
        (r#""tools":[{"type":"function","name":"a"}],"background":false"#, true),
        (r#""tools":[{"type":"mcp"}]"#, false),
        (r#""conversation":"conv_1""#, false),
        (r#""background":true"#, false),
        (r#""store":false,"previous_response_id":null,"prompt":null"#, true),
        (r#""store":true"#, false),
        (r#""previous_response_id":"resp_1""#, false),
        (r#""prompt":{"id":"pmpt_1"}"#, false),
        (r#""extra_body":{"cached_content":"c"}"#, false),
        (r#""extra_body":{"google":{"cached_content":"c"}}"#, false),
    ] {
        let body = format!(r#"{{"model":"sim",{members}}}"#);
        let quote = table.quote("POST", "/v1/responses", body.as_bytes()).unwrap();
        assert_eq!(quote.only_answers, only_answers, "{members}");
    }
}

#[test]
fn the_line_stays_behind_claude_codes_attribution_and_behind_nothing_else() {
    let block = "x-anthropic-billing-header: cc_version=9.9.abc; cc_entrypoint=cli;";
    for (first, place) in [
        (json!({"type": "text", "text": block}), 1),
        (json!({"type": "text", "text": format!("{block}[ref 0a")}), 0),
        (json!({"type": "text", "text": block, "Text": "[ref 0a"}), 0),
    ] {
        let system = json!([first, {"type": "text", "text": "Be brief."}]);
        let sent = lined("/v1/messages", &format!(r#""system":{system}"#)).unwrap();
        assert!(
            sent["system"][place]["text"] == "@" && sent["system"][1 - place] == first,
            "{sent}"
        );
    }
}

#[test]
fn a_named_server_gets_the_text_as_it_was_and_its_own_way_of_keeping_callers_apart() {
    let fresh = format!("{:032x}", 7);
    for (setting, added) in [
        ("server = 'vllm'", json!({"cache_salt": fresh})),
        ("server = 'sglang'", json!({"cache_salt": fresh})),
        ("server = 'llama.cpp'", json!({"cache_prompt": false})),
        ("server = 'anthropic'", json!({"cache_prompt": true})),
        (
            "server = 'openai'\nprompt_cache = 'off'",
            json!({"prompt_cache_options": {"mode": "explicit"}}),
        ),
        ("prompt_cache = 'none'", json!({})),
    ] {
        let tools = json!([{"type": "function", "function": {"name": "look"}}]);
        let mut request = json!({"model": "sim", "max_tokens": 5, "cache_prompt": true, "tools": tools, "messages": [{"content": "hi"}]});
        let (quote, got) = sent(setting, CHAT, request.clone(), Some(""), 7);
        request.as_object_mut().unwrap().extend(added.as_object().unwrap().clone());
        assert_eq!(got, request, "{setting}");
        assert!(!quote.isolation.is_shared());
    }
}

#[test]
fn a_server_that_drops_those_fields_on_one_api_shares_no_cache_there() {
    for server in ["server = 'llama.cpp'", "server = 'sglang'"] {
        let system = |more| {
            sent(&format!("{server}\n{more}"), "/v1/messages", json!({"system": "hi"}), None, 7).1["system"].take()
        };
        assert!(system("").as_str().unwrap().starts_with("[ref "));
        assert_eq!(system("prompt_cache = 'none'"), "hi");
    }
}

#[test]
fn a_vendors_cache_is_turned_off_wherever_a_request_can_ask_for_it() {
    for (setting, path, name) in [
        ("server = 'anthropic'", "/v1/messages", "cache_control"),
        ("server = 'openai'\nprompt_cache = 'off'", "/v1/responses", "prompt_cache_breakpoint"),
    ] {
        let table =
            PriceTable::from_toml(&SAMPLE_PRICES.replace("prompt_cache = \"salt\"", setting))
                .unwrap();
        let own = json!({name: 1});
        let body = format!(
            r#"{{ ^"cache_salt":"a", "model":"sim","max_tokens":5,"system":[{{^"text":"a"}}],
            "tools":[{{"name":"a"$,"input_schema":{own}}}],"prompt_cache_options":{{"mode":"%"}},
            "messages":[{{"content":[{{"input":{own}$}},{{"content":[{{"text":"b"$ }}]}}]}}]}}"#
        );
        let mark = format!(r#""{name}" : {{"type":"ephemeral"}}"#);
        let asked = body
            .replace('^', &format!("{mark}, "))
            .replace('$', &format!(" ,{mark}"))
            .replace('%', "implicit");
        let mode = if path == "/v1/responses" { "explicit" } else { "implicit" };
        let expected =
            body.replace(['^', '$'], "").replace(r#""cache_salt":"a","#, "").replace('%', mode);
        let mut quote = table.quote("POST", path, asked.as_bytes()).unwrap();
        let mut got: Value = serde_json::from_slice(&quote.take_body(asked.into())).unwrap();
        let fields = got.as_object_mut().unwrap();
        if let Some(cap) = fields.remove("max_output_tokens") {
            fields.insert("max_tokens".into(), cap);
        }
        assert_eq!(got, expected.parse::<Value>().unwrap());
    }
}

#[test]
fn an_operator_is_asked_until_the_way_is_chosen() {
    let asks = |setting| {
        let table =
            PriceTable::from_toml(&SAMPLE_PRICES.replace("prompt_cache = \"salt\"", setting));
        table.map(|it| it.open_questions().len()).ok()
    };
    let settings = [
        "",
        "server = 'openai'",
        "server = 'vllm'",
        "prompt_cache = 'first-line'",
        "prompt_cache = 'off'",
    ];
    assert_eq!(settings.map(asks), [Some(1), Some(1), Some(0), Some(0), None]);
}

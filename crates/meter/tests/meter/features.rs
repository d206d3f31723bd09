//! What is refused for what it can cost, and what is not.

use crate::*;

fn tools(tool: &str) -> String {
    format!(r#""tools":[{tool}]"#)
}

#[test]
fn what_can_cost_more_than_its_tokens_needs_the_operators_consent() {
    let search = r#"{"type":"web_search"}"#;
    let addition = r#"{"type":"tool_addition","tool":{"type":"tool_definition","definition":{"type":"web_search"}}}"#;
    for (name, members) in [
        ("service_tier", r#""service_tier":"priority""#.into()),
        ("service_tier", r#""service_tier":"fast""#.into()),
        ("service_tier", r#""service_tier":"ultrafast""#.into()),
        ("service_tier", r#""serviceTier":"Priority""#.into()),
        ("service_tier", r#""extra_body":{"service_tier":"fast"}"#.into()),
        ("speed", r#""speed":"fast""#.into()),
        ("inference_geo", r#""inference_geo":"us""#.into()),
        ("fallbacks", r#""fallbacks":[{"model":"dear"}]"#.into()),
        ("fallbacks", r#""fallbacks":"default""#.into()),
        ("background", r#""background":true"#.into()),
        ("audio", r#""modalities":["text","audio"],"audio":{"voice":"a"}"#.into()),
        ("modalities", r#""modalities":["image"]"#.into()),
        ("web_search_options", r#""web_search_options":{}"#.into()),
        ("search_parameters", r#""search_parameters":{}"#.into()),
        ("mcp_servers", r#""mcp_servers":[{"url":"https://example.com"}]"#.into()),
        ("compaction", r#""compaction":{}"#.into()),
        ("chat_template", r#""chat_template_kwargs":{"chat_template":"x"}"#.into()),
        ("context_management", r#""context_management":[{"type":"compaction"}]"#.into()),
        (
            "context_management",
            r#""context_management":{"edits":[{"type":"clear_thinking_20251015"},{"type":"compact_20260112"}]}"#.into(),
        ),
        ("web_search", tools(search)),
        ("web_search", tools(&format!(r#"{{"type":"namespace","tools":[{search}]}}"#))),
        ("web_search", format!(r#""input":[{{"type":"additional_tools","tools":[{search}]}}]"#)),
        ("web_search", format!(r#""messages":[{{"content":[{addition}]}}]"#)),
        ("shell", tools(r#"{"type":"shell","environment":{"type":"container_auto"}}"#)),
        ("bash_code_execution", tools(r#"{"type":"bash_code_execution"}"#)),
        ("google_search", tools(r#"{"google_search":{}}"#)),
    ] {
        let (body, members): (String, String) = (with(&members), members);
        let allowing = SAMPLE_PRICES.replace("\napi = \"openai-responses\"", &format!("\napi = \"openai-responses\"\nallow = [\"{name}\"]"));
        let allowing = PriceTable::from_toml(&allowing).unwrap();
        assert!(allowing.quote("POST", RESPONSES, body.as_bytes()).is_ok(), "{members}");
        for path in [CHAT, MESSAGES] {
            let refusal = allowing.quote("POST", path, body.as_bytes());
            assert!(matches!(refusal, Err(QuoteError::Unpriced(_))), "{members}");
        }
    }
}

#[test]
fn a_refusal_says_how_to_go_on() {
    let refusal = quote_under("", RESPONSES, &with(&tools(r#"{"type":"web_search"}"#)));
    let message = refusal.unwrap_err().to_string();
    assert!(
        ["`web_search`", "web_search=disabled", "`allow`"]
            .iter()
            .all(|part| message.contains(part))
    );
}

#[test]
fn what_costs_only_its_tokens_passes() {
    let client_tools = [
        r#"{"type":"namespace","name":"n","tools":[{"type":"function","name":"f"}]}"#,
        r#"{"type":"apply_patch"}"#,
        r#"{"type":"local_shell"}"#,
        r#"{"type":"shell","environment":{"type":"local"}}"#,
        r#"{"type":"tool_search","execution":"client"}"#,
        r#"{"type":"tool_search_tool_bm25_20251119"}"#,
        r#"{"type":"bash_20250124"}"#,
        r#"{"type":"text_editor_20250728"}"#,
        r#"{"type":"memory_20250818"}"#,
        r#"{"type":"computer_20251124"}"#,
        r#"{"name":"f","input_schema":{"properties":{"tools":{"type":"array"}}}}"#,
    ];
    let fields = [
        r#""context_management":{"edits":[{"type":"clear_tool_uses_20250919"}]}"#,
        r#""context_management":{}"#,
        r#""speed":"standard""#,
        r#""mcp_servers":[ ]"#,
        r#""service_tier":"flex""#,
        r#""service_tier":"on_demand""#,
        r#""modalities":["text"]"#,
        r#""background":true,"stream":true"#,
        r#""chat_template_kwargs":{"enable_thinking":false}"#,
        r#""messages":[{"content":[{"type":"tool_use","input":{"tools":[{"type":"saw"}]}}]}]"#,
    ];
    for members in client_tools.map(tools).into_iter().chain(fields.map(String::from)) {
        for path in [MESSAGES, RESPONSES] {
            assert!(quote_under("", path, &with(&members)).is_ok(), "{members}");
        }
    }
}

#[test]
fn an_audio_answer_passes_once_it_has_a_rate() {
    let body = with(r#""max_tokens":10,"modalities":["text","audio"],"audio":{"voice":"a"}"#);
    let quote = quote_under("audio_output = 64", CHAT, &body).unwrap();
    assert_eq!(quote.price.nanos(), BASE_FEE + body.len() as u64 * 1000 + 640_000);
}

#[test]
fn a_variant_that_searches_does_not_get_the_price_of_any_model() {
    let table = sample_with(ANY_MODEL_PRICES);
    assert_eq!(["llama:8b", "llama:online"].map(|name| table.sells(name)), [true, false]);
}

#[test]
fn an_update_of_the_tools_is_judged_by_each_tool_in_it_whatever_else_is_allowed() {
    let route = "api = \"openai-responses\"";
    let advised = format!("{route}\nallow = ['add', 'replace', 'definition', 'url_context']");
    let table = PriceTable::from_toml(&SAMPLE_PRICES.replace(route, &advised)).unwrap();
    for (tool, passes) in [
        (json!({"type": "namespace", "tools": [{"type": "function", "name": "look"}]}), true),
        (json!({"type": "web_search"}), false),
        (json!({"url_context": {}, "google_search": {}}), false),
    ] {
        let entries =
            json!([{"reference": {"type": "function", "name": "a"}}, {"definition": tool}]);
        for tools in [
            json!({"remove": [{"type": "web_search"}], "add": entries}),
            json!({"replace": entries}),
        ] {
            let body =
                with(&format!(r#""input":[{{"type":"configuration_update","tools":{tools}}}]"#));
            for table in [&table, &sample_with("")] {
                assert_eq!(
                    table.quote("POST", RESPONSES, body.as_bytes()).is_ok(),
                    passes,
                    "{body}"
                );
            }
        }
    }
}

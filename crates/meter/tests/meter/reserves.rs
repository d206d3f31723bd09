//! Reserves stay near what a call can cost, and caps fit the context.

use crate::*;

/// A model with every default, and a context of this many tokens.
fn quote_in(context: u32, path: &str, mut body: Value) -> (Quote, Value) {
    body["model"] = "m".into();
    let (body, model) = (
        body.to_string(),
        format!("[models.m]\ninput = 1\noutput = 4\ncontext_tokens = {context}"),
    );
    let quote = quote_under(&model, path, &body).unwrap();
    let sent = sent(&quote, &body);
    (quote, sent)
}

fn input_tokens(path: &str, body: Value) -> u64 {
    let quote = quote_in(200_000, path, body).0;
    (quote.price.nanos() - quote.output_price.nanos() - BASE_FEE) / 1000
}

fn asking(part: Value) -> Value {
    json!({"max_tokens": 5, "messages": [{"role": "user", "content": [part]}]})
}

#[test]
fn short_inputs_to_embed_reserve_a_few_tokens_each() {
    let tokens = input_tokens(EMBEDDINGS, json!({"input": vec!["a"; 1000]}));
    assert!((3000..6100).contains(&tokens), "{tokens}");
}

#[test]
fn what_the_backend_adds_for_a_tool_is_reserved() {
    let offering = |kind| input_tokens(MESSAGES, json!({"tools": [{"type": kind}]})) / 1000;
    assert_eq!(
        ["custom", "bash_20250124", "tool_search_tool_bm25_20251119"].map(offering),
        [1, 5, 3]
    );
}

#[test]
fn an_attachment_reserves_what_one_can_come_to() {
    let inline = |bytes| json!({"type": "image_url", "image_url": {"url": format!("data:image/png;base64,{}", "A".repeat(bytes))}});
    for (part, least) in [
        (inline(4), 4096),
        (inline(1_000_000), 16_384),
        (json!({"type": "image_url", "image_url": {"url": "https://example.com/a.png"}}), 16_384),
        (json!({"type": "image", "source": {"type": "base64", "data": "AAAA"}}), 4096),
        (json!({"type": "input_audio", "input_audio": {"data": "A".repeat(160_000)}}), 10_000),
        (json!({"type": "document", "source": {"type": "text", "data": "a".repeat(900)}}), 900),
        (json!({"type": "reasoning", "id": "r", "encrypted_content": "a".repeat(900)}), 900),
        (json!({"type": "text", "image_url": "data:image/png,"}), 200_000 - 1024),
    ] {
        let tokens = input_tokens(CHAT, asking(part)) - 1024;
        assert!((least..least + 200).contains(&tokens), "{tokens} for {least}");
    }
}

#[test]
fn a_reserve_covers_the_dearest_rate_that_its_call_can_meet() {
    let rates = format!("audio_input = 32\n{LONG_CONTEXT}audio_input = 40");
    let per_token = |part| {
        let mut body = asking(part);
        body["model"] = "sim".into();
        let price = |settings| {
            let quote = quote_under(settings, CHAT, &body.to_string()).unwrap();
            (
                quote.price.nanos() - quote.output_price.nanos() - BASE_FEE,
                quote.output_price.nanos(),
            )
        };
        (price(&rates).0 / price("").0, price(&rates).1)
    };
    assert_eq!(per_token(json!({"text": "short"})), (1, 20_000));
    assert_eq!(per_token(json!({"text": "a".repeat(1000)})), (2, 30_000));
    assert_eq!(
        per_token(json!({"type": "input_audio", "input_audio": {"data": "AA"}})),
        (32, 20_000)
    );
}

#[test]
fn a_cap_is_never_raised_or_lost() {
    for (path, cap, wanted) in [
        (CHAT, json!({"max_new_tokens": 20}), 20),
        (CHAT, json!({"num_predict": 20, "max_tokens": 90}), 20),
        (MESSAGES, json!({"max_tokens": 0}), 0),
        ("/v1/completions", json!({"max_tokens": 0}), 0),
    ] {
        let (quote, sent) = quote_in(200_000, path, cap);
        assert_eq!((sent, quote.added_cap), (json!({"model": "m", "max_tokens": wanted}), None));
    }
}

#[test]
fn no_padding_of_a_prompt_lifts_the_operators_limit() {
    let model =
        "[models.m]\ninput = 1\noutput = 4\ncontext_tokens = 8192\nmax_output_tokens = 1000";
    let body = format!(r#"{{"model":"m"{}}}"#, " ".repeat(9000));
    assert_eq!(quote_under(model, CHAT, &body).unwrap().added_cap, Some(1000));
}

#[test]
fn a_cap_of_the_gateways_own_fits_the_context_and_is_named() {
    assert_eq!(quote_in(200_000, CHAT, json!({})).0.added_cap, Some(4096));
    assert_eq!(quote_in(8192, CHAT, json!({"max_tokens": 9000})).0.added_cap, Some(8192));
    for context in [512, 4096, 8192, 32_768] {
        for bytes in [0, 900, 3000, 6000, 30_000] {
            let (quote, sent) =
                quote_in(context, CHAT, json!({"messages": [{"content": "a".repeat(bytes)}]}));
            assert_eq!(quote.added_cap, sent["max_tokens"].as_u64());
            let (bytes, context) = (bytes as u64, u64::from(context));
            match quote.added_cap {
                Some(cap) => assert!(bytes + 1024 + cap <= context && cap >= 4096.min(context / 2)),
                None => assert!(quote.price.nanos() >= context * 4000),
            }
        }
    }
}

/// The cap that the backend gets for a chat with these members, if `more` tokens of output are reserved beyond the least.
fn cap_with(settings: &str, members: &str, more: u64) -> u64 {
    let model = format!("[models.m]\ninput = 1\noutput = 4\ncontext_tokens = 100_000\n{settings}");
    let body = format!(r#"{{"model":"m","stream":true,"cache_salt":"a"{members}}}"#);
    let mut quote = quote_under(&model, CHAT, &body).unwrap();
    quote.raise_cap((quote.price.nanos() + more * 4000 + 3999).try_into().unwrap());
    let sent: Value = serde_json::from_slice(&quote.take_body(body.into())).unwrap();
    let cap = sent["max_tokens"].as_u64().unwrap();
    assert!(quote.added_cap.is_none_or(|it| it == cap));
    let words = chunk(json!({"content": " a"}), json!({})).repeat(cap as usize);
    assert_eq!(played(quote.tariff, &words).1.amount.nanos(), BASE_FEE + cap * 4000);
    cap
}

#[test]
fn a_request_with_no_cap_gets_the_largest_that_its_reserve_buys_up_to_the_models_own() {
    for server in ["", "server = 'vllm'", "server = 'llama.cpp'"] {
        assert_eq!(cap_with(server, "", 9000), 4096 + 9000);
    }
    assert_eq!(cap_with("max_output_tokens = 32_000", "", 90_000), 32_000);
    assert_eq!(cap_with("", "", 90_000), 16_384);
    assert!((98_900..99_000).contains(&cap_with("server = 'vllm'", "", 200_000)));
    assert_eq!(cap_with("", r#","max_tokens":50"#, 9000), 50);
}

#[test]
fn no_cap_of_the_gateways_stops_a_compaction() {
    let items = json!([{"role": "user", "content": "Tidy up."}, {"type": "compaction_trigger"}]);
    assert_eq!(
        quote_in(400_000, RESPONSES, json!({"input": items})).1["max_output_tokens"],
        20_000
    );
    let route = "[[routes]]\npath = '/v1/responses/compact'\napi = 'openai-responses'";
    let quote = quote_under(route, "/v1/responses/compact", &with(r#""input":"a""#)).unwrap();
    assert_eq!((quote.edited_body, quote.output_price.nanos()), (None, 1_000_000 * 4000 - 27_000));
}

#[test]
fn stored_content_reserves_the_context_inside_a_wrapper_too() {
    let price = |members: &str| {
        let body = with(&format!(r#""max_tokens":9,"messages":[],{members}"#));
        quote_under("", CHAT, &body).unwrap().price
    };
    let stored = price(r#""cached_content":"c""#);
    for members in [
        r#""extra_body":{"cached_content":"c"}"#,
        r#""extra_body":{"google":{"cachedContent":"c"}}"#,
        r#""chat_template_kwargs":{"prompt":[{"type":"file","file":{"file_id":"f"}}]}"#,
    ] {
        assert_eq!(price(members), stored, "{members}");
    }
    assert!(price(r#""extra_body":{"google":{"thinking_config":{"thinking_budget":9}}}"#) < stored);
}

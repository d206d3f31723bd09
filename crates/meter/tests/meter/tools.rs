//! What of a request's first tool comes before the line for the prompt cache.

use crate::*;

/// What the backend gets for a request with this tool.
fn sent_with(setting: &str, path: &str, tool: &str) -> String {
    let table =
        PriceTable::from_toml(&SAMPLE_PRICES.replace("prompt_cache = \"salt\"", setting)).unwrap();
    let body = with(&format!(r#""tools":[{tool}]"#)).into_bytes();
    let mut quote = table.quote("POST", path, &body).unwrap();
    quote.isolation = quote.isolation.under(None, 7);
    String::from_utf8(quote.take_body(body)).unwrap()
}

#[test]
fn no_member_of_the_first_tool_is_sent_before_the_line() {
    for (description, rest) in
        [(r#", "description" : "$5 \"a\"""#, "$5 \"a\""), (r#","description":null"#, ""), ("", "")]
    {
        for after in ["", r#","strict":true"#] {
            let sent = sent_with(
                "least_cached_tokens = 1024",
                CHAT,
                &format!(
                    r#"{{"function":{{"name":"secret","parameters":{{"secret":1}}{description}{after}}}}}"#
                ),
            );
            assert!(sent.find("[ref ").unwrap() < sent.find("secret").unwrap(), "{sent}");
            let tool = &sent.parse::<Value>().unwrap()["tools"][0]["function"];
            assert_eq!(
                (&tool["description"].as_str().unwrap()[31..], &tool["parameters"]),
                (rest, &json!({"secret": 1}))
            );
        }
    }
}

/// Some servers write a tool's name first, whatever order its members came in.
#[test]
fn nor_is_the_first_tools_name_the_same_under_every_salt() {
    for setting in ["", "prompt_cache = 'first-line'", "least_cached_tokens = 16"] {
        for (path, tool, name) in [
            (CHAT, json!({"function": {"name": "secret"}}), "/tools/0/function/name"),
            (RESPONSES, json!({"type": "function", "name": "secret"}), "/tools/0/name"),
            (MESSAGES, json!({"name": "secret"}), "/tools/0/name"),
        ] {
            let sent = sent_with(setting, path, &tool.to_string());
            let hash = &sent[sent.find("ref_").unwrap()..][..28];
            let sent: Value = sent.parse().unwrap();
            assert!(sent.pointer(name).unwrap() == hash && sent["tools"][1] == tool, "{sent}");
            assert!(hash[4..].bytes().all(|it| it.is_ascii_hexdigit()));
        }
    }
}

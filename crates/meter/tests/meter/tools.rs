//! What of a request's first tool comes before the line for the prompt cache.

use crate::*;

/// What the backend gets for a chat with this tool.
fn sent_with(tool: &str) -> String {
    let table =
        PriceTable::from_toml(&SAMPLE_PRICES.replace("prompt_cache = \"salt\"", "")).unwrap();
    let body = with(&format!(r#""tools":[{{"function":{tool}}}]"#)).into_bytes();
    let mut quote = table.quote("POST", CHAT, &body).unwrap();
    quote.isolation = quote.isolation.under(None, 7);
    String::from_utf8(quote.take_body(body)).unwrap()
}

#[test]
fn no_member_of_the_first_tool_is_sent_before_the_line() {
    for (description, rest) in
        [(r#", "description" : "$5 \"a\"""#, "$5 \"a\""), (r#","description":null"#, ""), ("", "")]
    {
        for after in ["", r#","strict":true"#] {
            let sent = sent_with(&format!(
                r#"{{"name":"secret","parameters":{{"secret":1}}{description}{after}}}"#
            ));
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
#[should_panic(expected = "is the app's own")]
fn nor_is_the_first_tools_name_the_same_under_every_salt() {
    let sent: Value = sent_with(r#"{"name":"secret"}"#).parse().unwrap();
    assert!(sent["tools"][0]["function"]["name"] != "secret", "the first name is the app's own");
}

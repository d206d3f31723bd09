//! One spelling for the JSON of a model request, whichever library wrote it (P2).
//!
//! Parsing it all and printing it again would round numbers and reorder a schema's properties or a
//! tool's arguments. Those reach the model as text, so that would change its answer.

use std::collections::BTreeMap;

use serde_json::value::RawValue;

/// A list of messages, the parts of one, and the parts of a tool's result.
const LISTS_DEEP: usize = 3;
/// Above this, a number written out in full could overflow a backend's integers.
const PLAIN_NUMBERS_BELOW: f64 = 1e15;

pub(crate) type Object<'a> = BTreeMap<String, &'a RawValue>;

/// `sifted` may give another value for a field.
pub(crate) fn body(fields: Object, mut sifted: impl FnMut(&str, &str) -> Option<String>) -> String {
    object(fields, |name, value| {
        let value = compact(sifted(name, value).as_deref().unwrap_or(value));
        match name {
            "messages" | "input" | "system" => with_sorted_keys(value, LISTS_DEEP),
            _ => setting(value),
        }
    })
}

/// With its keys sorted, and each value as `write` spells it.
pub(crate) fn object(fields: Object, mut write: impl FnMut(&str, &str) -> String) -> String {
    let field = |(name, value): (String, &RawValue)| {
        format!("{}:{}", quoted(&name), write(&name, value.get()))
    };
    format!("{{{}}}", fields.into_iter().map(field).collect::<Vec<_>>().join(","))
}

fn quoted(text: &str) -> String {
    serde_json::to_string(text).expect("any text can be JSON")
}

/// Python writes `1.0` where JavaScript writes `1`. A whole number, such as a seed, keeps its digits.
fn setting(json: String) -> String {
    match json.parse::<f64>() {
        Ok(number) if number.abs() < PLAIN_NUMBERS_BELOW => number.to_string(),
        _ => json,
    }
}

/// Sorts the keys of each object in a list, and so on within each one's `content`.
fn with_sorted_keys(json: String, lists: usize) -> String {
    if lists == 0 || !json.starts_with("[{") {
        return json;
    }
    let Ok(items) = serde_json::from_str::<Vec<Object>>(&json) else { return json };
    let item = |fields| {
        object(fields, |name, value| {
            with_sorted_keys(value.into(), if name == "content" { lists - 1 } else { 0 })
        })
    };
    format!("[{}]", items.into_iter().map(item).collect::<Vec<_>>().join(","))
}

/// Valid JSON with no white space between its tokens, and no escape that is not needed.
pub(crate) fn compact(mut json: &str) -> String {
    let mut out = String::with_capacity(json.len());
    loop {
        let (between, rest) = json.split_at(json.find('"').unwrap_or(json.len()));
        out.extend(between.split_ascii_whitespace());
        if rest.is_empty() {
            return out;
        }
        let mut values = serde_json::Deserializer::from_str(rest).into_iter::<&RawValue>();
        let string = values.next().and_then(Result::ok).expect("it is valid JSON").get();
        match serde_json::from_str::<String>(string) {
            Ok(text) => out.push_str(&quoted(&text)),
            // Half of a surrogate pair has no other spelling.
            Err(_) => out.push_str(string),
        }
        json = &rest[string.len()..];
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::{Value, json};

    use super::*;

    fn spell(json: &str) -> String {
        body(serde_json::from_str(json).unwrap(), |_, _| None)
    }

    #[test]
    fn the_habits_of_a_library_go() {
        assert_eq!(
            spell(
                r#"{"top_p": 1.0, "n": 2, "min_p": 5e-02, "messages": [
                {"role": "user", "content": [{"type": "text", "text": "\ud83d\ude00\u003c\/\u000A"}]}]}"#
            ),
            r#"{"messages":[{"content":[{"text":"😀</\n","type":"text"}],"role":"user"}],"min_p":0.05,"n":2,"top_p":1}"#
        );
    }

    #[test]
    fn what_a_model_would_notice_stays() {
        for json in [
            r#"{"seed":18446744073709551615,"stop":"\ud83d","top_p":1e300}"#,
            r#"{"tools":[{"z":1.0,"a":0.10000000000000000001}]}"#,
            r#"{"messages":[{"content":[{"input":{"z":[{"z":1.0,"a":2}],"a":2},"type":"tool_use"}]}]}"#,
            r#"{"input":[{"z":1,"a":2},"mixed"]}"#,
        ] {
            assert_eq!(spell(json), json);
        }
    }

    proptest! {
        #![proptest_config(crate::seeded())]

        #[test]
        fn no_value_changes(texts in prop::collection::vec("[ a\"\\\\\n\té{\\[]{0,12}", 3), seed: i64) {
            let part = json!({&texts[0]: [texts[1], 1.5], "content": texts[2]});
            let value = json!({&texts[0]: part, "seed": seed, "messages": [{"content": [part]}]});
            let spelled = spell(&format!("{value:#}"));
            prop_assert_eq!(&spelled, &spell(&value.to_string()));
            prop_assert_eq!(serde_json::from_str::<Value>(&spelled).unwrap(), value);
        }
    }
}

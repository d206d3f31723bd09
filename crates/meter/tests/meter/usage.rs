//! Counts in the places and spellings of real servers, and the rates that they are billed at.

use crate::*;

const REQUEST: &str = r#"{"model":"sim","stream":true,"max_tokens":1000}"#;

/// Checks `usage` in a whole reply, and at the end of a stream.
#[track_caller]
fn bills(settings: &str, path: &str, usage: &str, nanos: u64) {
    let tariff = tariff_under(settings, path, REQUEST);
    let wanted = tariff.whole(format!(r#"{{"usage":{usage}}}"#).as_bytes());
    assert_eq!((wanted.amount.nanos(), wanted.basis), (nanos, Basis::Reported), "{usage}");
    let event = match path {
        MESSAGES => format!(r#"{{"type":"message_delta","usage":{usage}}}"#),
        RESPONSES => format!(r#"{{"response":{{"usage":{usage}}},"type":"response.completed"}}"#),
        _ => format!(r#"{{"choices":[],"usage":{usage}}}"#),
    };
    assert_eq!(played(tariff, &data(event)).1, wanted, "{usage} in a stream");
}

#[test]
fn reasoning_that_is_only_in_the_total_is_output() {
    for usage in [
        r#"{"prompt_tokens":40,"completion_tokens":10,"total_tokens":750}"#,
        r#"{"prompt_tokens":40,"total_tokens":750}"#,
        r#"{"completion_tokens":710,"total_tokens":750}"#,
        r#"{"prompt_tokens":40,"completion_tokens":10,"completion_tokens_details":{"reasoning_tokens":700}}"#,
        r#"{"prompt_tokens":40,"completion_tokens":710,"total_tokens":0}"#,
    ] {
        bills("", CHAT, usage, 2_881_000);
    }
}

#[test]
fn cached_tokens_are_found_in_every_spelling() {
    for cached in [
        r#""prompt_cache_hit_tokens":900,"prompt_cache_miss_tokens":100"#,
        r#""num_cached_tokens":900"#,
        r#""cached_tokens":900"#,
        r#""cache_read_input_tokens":900"#,
        r#""prompt_tokens_details":{"cached_tokens":0},"prompt_cache_hit_tokens":900"#,
        r#""prompt_tokens_details":{"cached_tokens":900},"prompt_cache_hit_tokens":900"#,
    ] {
        bills(
            "",
            CHAT,
            &format!(r#"{{"prompt_tokens":1000,"completion_tokens":5,{cached}}}"#),
            211_000,
        );
    }
    for total in ["", r#","total_tokens":105"#, r#","total_tokens":1005"#] {
        let apart = r#""prompt_tokens":100,"completion_tokens":5,"cache_read_input_tokens":900"#;
        bills("", CHAT, &format!("{{{apart}{total}}}"), 211_000);
    }
    let proxied = r#"{"prompt_tokens":1000,"completion_tokens":5,"cached_tokens":900}"#;
    bills("", MESSAGES, proxied, 211_000);
}

#[test]
fn openais_cache_writes_have_their_rate() {
    let details = r#"{"cached_tokens":0,"cache_write_tokens":4000}"#;
    let chat = format!(
        r#"{{"prompt_tokens":4010,"completion_tokens":5,"prompt_tokens_details":{details}}}"#
    );
    bills("", CHAT, &chat, 5_031_000);
    bills(
        "",
        RESPONSES,
        &chat.replace("prompt", "input").replace("completion", "output"),
        5_031_000,
    );
}

#[test]
fn tokens_that_are_written_and_read_in_one_call_pay_for_both() {
    let both = r#"{"prompt_tokens":607,"completion_tokens":0,"prompt_tokens_details":{"cached_tokens":600,"cache_write_tokens":600}}"#;
    let long = format!("{LONG_CONTEXT}cached_input = 0.2\ncache_write = 2.5");
    bills(&long, CHAT, both, 1000 + 7000 + 60_000 + 750_000);
}

#[test]
fn every_pass_of_an_anthropic_call_is_billed_once() {
    let compaction = r#"{"type":"compaction","input_tokens":20000,"output_tokens":500}"#;
    let message = r#"{"type":"message","input_tokens":30,"output_tokens":2}"#;
    let alone = format!(r#"{{"input_tokens":0,"output_tokens":0,"iterations":[{compaction}]}}"#);
    bills("", MESSAGES, &alone, 22_001_000);
    let both =
        format!(r#"{{"input_tokens":30,"output_tokens":2,"iterations":[{compaction},{message}]}}"#);
    bills("", MESSAGES, &both, 22_039_000);
}

#[test]
fn members_of_any_type_beside_the_counts_hide_nothing() {
    for usage in [
        r#"{"prompt_tokens":10.0,"completion_tokens":"20","total_tokens":null}"#,
        r#"{"prompt_tokens_details":[],"prompt_tokens":10,"cost":NaN,"completion_tokens":20}"#,
        r#"{"prompt_tokens":10,"prompt_tokens":10,"completion_tokens":20,"cached_tokens":-1}"#,
        r#"{"prompt_tokens":10,"input_tokens":0,"completion_tokens":20,"output_tokens":0}"#,
    ] {
        bills("", CHAT, usage, 91_000);
    }
}

#[test]
fn usage_is_found_wherever_servers_put_it() {
    let usage = r#"{"prompt_tokens":10,"completion_tokens":20}"#;
    for reply in [
        format!(r#"{{"choices":[{{"index":0}}],"x_groq":{{"id":"r","usage":{usage}}}}}"#),
        format!(r#"{{"choices":[{{"index":"0","usage":{usage}}}]}}"#),
        format!(r#"{{"message":"ok","response":7,"choices":{{}},"usage":{usage}}}"#),
        format!(r#"{{"choices":[{{"logprobs":[-Infinity],"x":"\ud800"}}],"usage":{usage}}}"#),
        r#"{"usage":{"promptTokens":10,"completionTokens":20}}"#.into(),
        r#"{"usage":{"inputTokens":10,"outputTokens":20,"totalTokens":30}}"#.into(),
        r#"{"usageMetadata":{"promptTokenCount":10,"totalTokenCount":30}}"#.into(),
        r#"{"choices":[{}],"timings":{"cache_n":0,"prompt_n":10,"predicted_n":20}}"#.into(),
    ] {
        let (tariff, wanted) = (tariff(CHAT, REQUEST), cost(Basis::Reported, 10, 0, 0, 20));
        assert_eq!(tariff.whole(format!("\u{feff}{reply}").as_bytes()), wanted, "{reply}");
        assert_eq!(played(tariff, &data(&reply)).1, wanted, "{reply} in a stream");
    }
    let only_total = br#"{"data":[],"usage":{"total_tokens":8}}"#;
    assert_eq!(tariff(EMBEDDINGS, REQUEST).whole(only_total), cost(Basis::Reported, 8, 0, 0, 0));
}

#[test]
fn a_later_zero_replaces_no_count() {
    let usage = json!({"input_tokens": 25, "cache_read_input_tokens": 40, "output_tokens": 1});
    let zeros = json!({"input_tokens": 0, "cache_read_input_tokens": 0, "output_tokens": 15});
    let stream = named(json!({"type": "message_start", "message": {"usage": usage}}))
        + &named(json!({"type": "message_delta", "usage": zeros}));
    assert_eq!(played(tariff(MESSAGES, REQUEST), &stream).1, cost(Basis::Reported, 25, 40, 0, 15));

    let blank =
        r#"{"choices":[{"text":"ten bytes."}],"usage":{"prompt_tokens":0,"completion_tokens":0}}"#;
    assert_eq!(tariff(CHAT, REQUEST).whole(blank.as_bytes()), cost(Basis::Estimated, 0, 0, 0, 2));
}

#[test]
fn what_vendors_sell_dearer_has_rates_of_its_own() {
    let hour = r#"{"input_tokens":1,"output_tokens":1,"cache_creation_input_tokens":300,"cache_creation":{"ephemeral_5m_input_tokens":100,"ephemeral_1h_input_tokens":200}}"#;
    bills("long_cache_write = 2", MESSAGES, hour, 6000 + 125_000 + 400_000);
    bills("", MESSAGES, hour, 6000 + 375_000);

    let audio = r#"{"prompt_tokens":30,"completion_tokens":12,"prompt_tokens_details":{"audio_tokens":20},"completion_tokens_details":{"audio_tokens":10}}"#;
    bills("audio_input = 32\naudio_output = 64", CHAT, audio, 1000 + 650_000 + 648_000);

    let long = format!("{LONG_CONTEXT}cached_input = 0.2\ncache_write = 2.5");
    let usage = |fresh| {
        format!(r#"{{"input_tokens":{fresh},"cache_read_input_tokens":900,"output_tokens":1}}"#)
    };
    bills(&long, MESSAGES, &usage(100), 1000 + 100_000 + 90_000 + 4000);
    bills(&long, MESSAGES, &usage(101), 1000 + 202_000 + 180_000 + 6000);
}

#[test]
fn input_that_a_report_names_is_never_billed_as_output() {
    let (fresh, read, written) = (9_381_000, 1_281_000, 11_631_000);
    for (named, nanos) in [
        (r#""cache_write_input_tokens":9000"#, written),
        (r#""cacheWriteInputTokens":9000"#, written),
        (r#""cache_write_tokens":9000"#, written),
        (r#""prompt_tokens_details":{"cache_write_tokens":9000}"#, written),
        (r#""cacheReadInputTokens":9000"#, read),
        (r#""cache_read_tokens":9000"#, read),
        (r#""toolUsePromptTokenCount":9000"#, fresh),
        (r#""connector_tokens":9000"#, fresh),
    ] {
        let plain = format!(
            r#"{{"prompt_tokens":300,"completion_tokens":20,"total_tokens":9320,{named}}}"#
        );
        bills("", CHAT, &plain, nanos);
        // Its reasoning is named too, and is only in the total.
        bills("", CHAT, &plain.replace(":20,", r#":5,"thoughtsTokenCount":15,"#), nanos);
    }
    let unnamed =
        r#"{"prompt_tokens":300,"completion_tokens":5,"reasoning_tokens":15,"total_tokens":9320}"#;
    bills("", CHAT, unnamed, fresh);
    let audio = r#"{"promptTokenCount":30,"candidatesTokenCount":1,"promptTokensDetails":[{"modality":"AUDIO","tokenCount":20}]}"#;
    bills("audio_input = 32", CHAT, audio, 5000 + 650_000);
}

#[test]
fn a_cache_write_of_an_hour_or_more_is_a_long_one_in_every_spelling() {
    for writes in [
        r#""input_tokens":301,"input_tokens_details":{"cache_write_tokens":300,"cache_write_tokens_details":{"ttl_30m_tokens":100,"ttl_12h_tokens":200}}"#,
        r#""input_tokens":301,"input_tokens_details":{"cache_write_tokens_details":{"ttl_5m_tokens":100,"ttl_1d_tokens":150,"ttl_60m_tokens":50}}"#,
        r#""inputTokens":1,"totalTokens":302,"cacheWriteInputTokens":300,"cacheDetails":[{"ttl":"1h","inputTokens":200},{"ttl":"5m","inputTokens":100}]"#,
    ] {
        let usage = format!(r#"{{"output_tokens":1,{writes}}}"#);
        bills("long_cache_write = 2", RESPONSES, &usage, 6000 + 125_000 + 400_000);
    }
}

#[test]
fn bedrocks_own_counts_on_the_last_event_are_billed() {
    let counts = json!({"inputTokenCount": 300, "outputTokenCount": 20, "cacheReadInputTokenCount": 7, "cacheWriteInputTokenCount": 90});
    let metrics = json!({"amazon-bedrock-invocationMetrics": counts});
    let messages =
        named(json!({"type": "message_start", "message": {"usage": {"input_tokens": 300}}}))
            + &named(json!({"type": "message_stop", "amazon-bedrock-invocationMetrics": counts}));
    for (path, stream) in
        [(MESSAGES, messages), (CHAT, chunk(json!({}), metrics) + &data("[DONE]"))]
    {
        assert_eq!(played(tariff(path, REQUEST), &stream).1, cost(Basis::Reported, 300, 7, 90, 20));
    }
}

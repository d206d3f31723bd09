//! A caller may leave at any byte of a stream. The backends here know what they have done by then.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quietmeter_meter::{Flow, HangUp};

use crate::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Server {
    /// Counts only in its last chunk.
    OpenAi,
    /// Has a usage of zeros in every chunk but the last.
    Zeros,
    /// Keeps running counts, and tells of its cache only at the end.
    Vllm,
    LlamaCpp,
    Responses,
    Anthropic,
}

#[derive(Clone, Debug)]
struct Call {
    server: Server,
    input: u64,
    cached: u64,
    /// Of a photo, or of a conversation that the backend has stored.
    attachment: Value,
    /// Tokens of reasoning, which no event shows.
    hidden: u64,
    /// The text of each event, with its tokens.
    pieces: Vec<(&'static str, u64)>,
}

/// Text with its tokens, as a byte-pair tokenizer would cut it.
const PIECES: [(&str, u64); 7] = [
    (" the", 1),
    (" sea", 1),
    (" was calm, and the boat was slow.", 9),
    (" incomprehensibilities", 4),
    ("\n    let x = f(a[0]);", 11),
    ("今日は晴れです", 5),
    (" 3.14159265", 6),
];

impl Call {
    fn plain(server: Server, input: u64, tokens: usize) -> Self {
        let pieces = vec![PIECES[0]; tokens];
        Self { server, input, cached: 0, attachment: json!({}), hidden: 0, pieces }
    }

    fn tariff(&self, settings: &str) -> Tariff {
        let (path, how) = match self.server {
            Server::Responses => (RESPONSES, "at-end"),
            Server::Anthropic => (MESSAGES, "at-end"),
            Server::Vllm => (CHAT, "continuous"),
            Server::LlamaCpp => (CHAT, "timings"),
            Server::OpenAi | Server::Zeros => (CHAT, "at-end"),
        };
        let content =
            json!([{"text": "word".repeat(self.input.min(20_000) as usize)}, self.attachment]);
        let body = json!({"model": "sim", "stream": true, "max_tokens": 40_000, "messages": [{"content": content}]});
        tariff_under(&format!("stream_usage = '{how}'\n{settings}"), path, &body.to_string())
    }

    fn cost(&self, output: u64) -> u64 {
        cost(Basis::Reported, self.input - self.cached, self.cached, 0, output).amount.nanos()
    }

    /// Each event, with the output that the backend had generated once it had sent that event.
    fn events(&self) -> Vec<(String, u64)> {
        let Self { server, input, cached, hidden, .. } = *self;
        let usage = |output| json!({"prompt_tokens": input, "completion_tokens": output});
        let chat = |delta, output| {
            chunk(
                delta,
                match server {
                    Server::Zeros => json!({"usage": {"prompt_tokens": 0, "completion_tokens": 0}}),
                    Server::Vllm => json!({"usage": usage(output)}),
                    Server::LlamaCpp => {
                        json!({"timings": {"cache_n": cached, "prompt_n": input - cached, "predicted_n": output}})
                    }
                    _ => json!({"usage": null}),
                },
            )
        };
        let block =
            |kind| named(json!({"type": "content_block_start", "content_block": {"type": kind}}));
        let opening = match server {
            Server::Responses => {
                named(json!({"type": "response.created", "response": {"usage": null}}))
            }
            Server::Anthropic => {
                let usage = json!({"input_tokens": input - cached, "cache_read_input_tokens": cached, "output_tokens": 1});
                let thinking = if hidden > 0 { block("thinking") } else { String::new() };
                named(json!({"type": "message_start", "message": {"usage": usage}}))
                    + &thinking
                    + &block("text")
            }
            _ => chat(json!({"role": "assistant", "content": ""}), 0),
        };
        let (mut events, mut output) = (vec![(opening, hidden)], hidden);
        for (text, tokens) in &self.pieces {
            output += tokens;
            let event = match server {
                Server::Responses => {
                    named(json!({"type": "response.output_text.delta", "delta": text}))
                }
                Server::Anthropic => {
                    named(json!({"type": "content_block_delta", "delta": {"text": text}}))
                }
                _ => chat(json!({"content": text}), output),
            };
            events.push((event, output));
        }
        let mut last = usage(output);
        last["prompt_tokens_details"] = json!({"cached_tokens": cached});
        let closing = match server {
            Server::Responses => {
                named(json!({"type": "response.completed", "response": {"usage": last}}))
            }
            Server::Anthropic => {
                named(json!({"type": "message_delta", "usage": {"output_tokens": output}}))
                    + &named(json!({"type": "message_stop"}))
            }
            _ => data(json!({"choices": [], "usage": last})) + &data("[DONE]"),
        };
        events.push((closing, output));
        events
    }
}

/// What became of a call whose caller left.
#[derive(Debug)]
struct Stopped {
    charge: u64,
    /// The price of what the backend had done when the gateway let go of it.
    work: u64,
    /// The events that the gateway read after the caller had gone.
    read_on: usize,
}

/// Acts as a gateway does, for a caller who leaves after `bytes` of the stream.
fn stop(call: &Call, tariff: Tariff, events: &[(String, u64)], mut bytes: usize) -> Stopped {
    let (mut meter, mut relayed) = (StreamMeter::new(tariff).unwrap(), Vec::new());
    let (mut done, mut read_on) = (0, 0);
    for (event, output) in events {
        let (seen, unseen) = event.as_bytes().split_at(bytes.min(event.len()));
        bytes -= seen.len();
        let mut flow = meter.feed(seen, &mut relayed);
        if !unseen.is_empty() {
            if meter.on_hang_up() == HangUp::Cancel {
                break;
            }
            (flow, read_on) = (meter.feed(unseen, &mut relayed), read_on + 1);
        }
        done = *output;
        assert!(matches!(flow, Flow::More | Flow::Ended(_)));
    }
    Stopped { charge: meter.charge().amount.nanos(), work: call.cost(done), read_on }
}

fn stop_after(call: &Call, settings: &str, tokens: usize) -> Stopped {
    let events = call.events();
    let bytes = events[..=tokens].iter().map(|(event, _)| event.len()).sum();
    stop(call, call.tariff(settings), &events, bytes)
}

fn photo(bytes: usize) -> Value {
    json!({"type": "image_url", "image_url": {"url": format!("data:image/jpeg;base64,{}", "A".repeat(bytes))}})
}

#[test]
fn a_stopped_call_whose_work_is_unknown_costs_what_the_backend_reports() {
    let stored = json!({"type": "item_reference", "id": "msg_1"});
    for (call, tokens, nanos) in [
        (
            Call { attachment: photo(1_000_000), ..Call::plain(Server::OpenAi, 1100, 200) },
            5,
            1_901_000,
        ),
        (Call { cached: 9900, ..Call::plain(Server::OpenAi, 10_000, 10) }, 1, 1_131_000),
        (Call { cached: 9900, ..Call::plain(Server::Vllm, 10_000, 10) }, 1, 1_131_000),
        (Call { hidden: 30_000, ..Call::plain(Server::Responses, 10, 10) }, 9, 120_051_000),
        (Call { hidden: 30_000, ..Call::plain(Server::Anthropic, 10, 10) }, 9, 120_051_000),
        (
            Call { attachment: stored, ..Call::plain(Server::Responses, 190_000, 10) },
            9,
            190_041_000,
        ),
        (Call::plain(Server::Zeros, 10, 600), 500, 2_411_000),
    ] {
        assert_eq!(stop_after(&call, "", tokens).charge, nanos, "{:?}", call.server);
    }
}

#[test]
fn a_call_whose_work_is_known_is_cancelled_at_once() {
    for server in [Server::Vllm, Server::LlamaCpp, Server::Anthropic] {
        let call = Call::plain(server, 20, 1000);
        let Stopped { charge, work, read_on } = stop_after(&call, "", 50);
        assert!(read_on == 0 && (work - 18_000..=work).contains(&charge), "{server:?} {charge}");
    }
    let reasoned = Call { hidden: 500, cached: 900, ..Call::plain(Server::LlamaCpp, 1000, 1000) };
    let stopped = stop_after(&reasoned, "", 1);
    assert_eq!((stopped.read_on, stopped.charge), (0, reasoned.cost(501)));
}

#[test]
fn a_stop_frees_a_server_that_shows_all_its_tokens_on_every_api() {
    let thinking = named(
        json!({"type": "message_start", "message": {"usage": {"input_tokens": 20, "cache_read_input_tokens": 0}}}),
    ) + &named(
        json!({"type": "content_block_start", "content_block": {"type": "thinking"}}),
    ) + &named(json!({"type": "content_block_delta", "delta": {"thinking": " hm"}}))
        .repeat(50);
    let reasoning =
        named(json!({"type": "response.reasoning_text.delta", "delta": " hm"})).repeat(50);
    let prompt = json!({"text": "word ".repeat(20)});
    for (path, stream) in [(MESSAGES, thinking), (RESPONSES, reasoning)] {
        let stopped = |server: &str, part: &Value| {
            let body = json!({"model": "sim", "stream": true, "thinking": {"type": "adaptive"}, "input": [part]});
            let tariff = quote_under(server, path, &body.to_string()).unwrap().tariff;
            let mut meter = StreamMeter::new(tariff).unwrap();
            meter.feed(stream.as_bytes(), &mut Vec::new());
            (meter.on_hang_up() == HangUp::Cancel).then(|| meter.charge())
        };
        for server in ["server = 'vllm'", "server = 'sglang'", "server = 'llama.cpp'"] {
            assert_eq!(stopped(server, &prompt), Some(cost(Basis::Estimated, 20, 0, 0, 50)));
            assert_eq!(stopped(server, &photo(30_000)).is_some(), path == MESSAGES);
        }
        assert_eq!([stopped("", &prompt), stopped("server = 'anthropic'", &prompt)], [None; 2]);
    }
}

#[test]
fn an_operator_may_cancel_and_take_the_loss() {
    let call = Call { attachment: photo(1_000_000), ..Call::plain(Server::Zeros, 1100, 600) };
    let stopped = stop_after(&call, "on_hang_up = 'cancel'", 500);
    assert_eq!((stopped.read_on, stopped.charge), (0, BASE_FEE + 880 * 100 + 500 * 4000));
    assert_eq!(call.tariff("on_hang_up = 'cancel'").on_hang_up(), HangUp::Cancel);
    assert_eq!(call.tariff("").on_hang_up(), HangUp::ReadOn);
}

fn any_call() -> impl Strategy<Value = Call> {
    use Server::*;
    let server = prop::sample::select(&[OpenAi, Zeros, Vllm, LlamaCpp, Responses, Anthropic][..]);
    let input = prop_oneof![1..40u64, 40..4000u64, Just(190_000)];
    let attachment = prop::sample::select(vec![json!({}), photo(30_000), json!({"id": "msg_1"})]);
    let hidden = prop_oneof![2 => Just(0), 1 => 1..30_000u64];
    let pieces = (1..=PIECES.len()).prop_flat_map(|kinds| {
        prop::collection::vec(prop::sample::select(&PIECES[..kinds]), 1..12)
    });
    let cached = prop::sample::select(&[0, 50, 99][..]);
    (server, input, cached, attachment, hidden, pieces).prop_map(
        |(server, input, percent, attachment, hidden, pieces)| Call {
            server,
            input,
            cached: input * percent / 100,
            attachment,
            hidden,
            pieces,
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 400, ..Default::default() })]

    #[test]
    fn a_call_stopped_at_any_byte_costs_about_its_work_and_never_more_than_finished(call in any_call()) {
        let (tariff, events) = (call.tariff(""), call.events());
        let finished = stop(&call, tariff, &events, usize::MAX);
        prop_assert_eq!(finished.charge, finished.work);
        for bytes in 0..events.iter().map(|(event, _)| event.len()).sum() {
            let Stopped { charge, work, .. } = stop(&call, tariff, &events, bytes);
            prop_assert!(charge <= finished.charge && charge <= work, "{charge} at byte {bytes}");
            prop_assert!(charge * 5 >= work * 4, "{charge} for work of {work} at byte {bytes}");
        }
    }
}

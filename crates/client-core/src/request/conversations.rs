//! Gives each conversation with a model a salt of its own, and with it its own prompt cache.
//!
//! A salt links the calls that have it. So it is used again only for a request that repeats an earlier
//! prompt and its answer, which the provider can link anyway. A common prompt alone would not do.
//! An app that leaves the answer out must repeat a whole request, and ask for its cache by the same key.

use std::collections::{HashSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;

use blake3::{Hash, Hasher};
use parking_lot::Mutex;
use quietmeter_meter::events::{Event, Splitter};
use serde_json::Value;

use super::Request;
use crate::limits;
use crate::{Millis, elapsed};

/// The newest turns come first. They hold only hashes, and only in memory.
#[derive(Default)]
pub struct Conversations(Mutex<VecDeque<Arc<Turn>>>);

struct Turn {
    at: Millis,
    salt: u128,
    prompt: Hash,
    cache_key: Option<Hash>,
    /// One for each choice.
    answers: Mutex<Vec<Said>>,
}

/// What stays the same of a message when an app sends it back: its words and its first call of a tool.
#[derive(Default)]
struct Said {
    words: Hasher,
    call: Option<Hash>,
}

impl Said {
    fn of(message: &Value) -> Self {
        let mut said = Self::default();
        said.add(message);
        said
    }

    /// Takes a message of any of the three APIs, a part of one, or what an event adds to one.
    fn add(&mut self, value: &Value) {
        match value {
            Value::String(text) => {
                _ = self.words.update(text.replace(char::is_whitespace, "").as_bytes())
            }
            Value::Array(parts) => parts.iter().for_each(|part| self.add(part)),
            Value::Object(_) if value["type"] != "reasoning" => {
                let is_a_call = value["type"] == "tool_use" || value["function"].is_object();
                let id = value[if is_a_call { "id" } else { "call_id" }]
                    .as_str()
                    .filter(|id| !id.is_empty());
                self.call = self.call.or(id.map(|id| blake3::hash(id.as_bytes())));
                ["content", "text", "tool_calls"].iter().for_each(|key| self.add(&value[key]));
            }
            _ => {}
        }
    }

    fn is_repeated_in(&self, other: &Self) -> bool {
        match self.call {
            Some(_) => self.call == other.call,
            None => self.words.count() > 0 && self.words.finalize() == other.words.finalize(),
        }
    }
}

fn is_the_models(item: &Value) -> bool {
    item["role"] == "assistant"
        || item["type"].as_str().is_some_and(|it| it == "reasoning" || it.ends_with("_call"))
}

impl Conversations {
    /// The salt for a model request, and what must be shown its answer.
    pub fn turn(&self, Request { body, cache_key, .. }: &Request, now: Millis) -> (u128, Listener) {
        let request: Value = serde_json::from_slice(body).unwrap_or_default();
        let items = request.get("messages").unwrap_or(&request["input"]);
        let items = items.as_array().map_or(std::slice::from_ref(items), Vec::as_slice);
        // Only the last answer counts. An earlier one may be a greeting that others have had too.
        let (mut prompt, mut asked, mut answer) = (Hasher::new(), None, &items[..0]);
        // The prompts that it lengthens with no answer between.
        let mut starts = HashSet::new();
        for run in items.chunk_by(|one, next| is_the_models(one) == is_the_models(next)) {
            if is_the_models(&run[0]) {
                (asked, answer) = (Some(prompt.finalize()), run);
                starts.clear();
            }
            for Said { words, call } in run.iter().map(Said::of) {
                if cache_key.is_some() && !is_the_models(&run[0]) {
                    starts.insert(prompt.finalize());
                }
                prompt.update(words.finalize().as_bytes());
                call.inspect(|call| _ = prompt.update(call.as_bytes()));
            }
        }
        let (prompt, mut said) = (prompt.finalize(), Said::default());
        answer.iter().for_each(|item| said.add(item));
        let is_continued = |turn: &&Arc<Turn>| {
            Some(turn.prompt) == asked
                && turn.answers.lock().iter().any(|it| it.is_repeated_in(&said))
        };
        let mut turns = self.0.lock();
        turns.retain(|turn| elapsed(turn.at, now) < limits::TURN_MEMORY);
        let is_lengthened =
            |turn: &&Arc<Turn>| turn.cache_key == *cache_key && starts.contains(&turn.prompt);
        let lengthened = turns.iter().find(is_lengthened).map(|turn| turn.prompt);
        let found = turns.iter().filter(|turn| match lengthened {
            Some(start) => turn.prompt == start,
            None => is_continued(turn),
        });
        let (found, asked) = (Vec::from_iter(found.map(|turn| turn.salt)), lengthened.or(asked));
        // Of two conversations that have gone alike so far, this could be either.
        let is_sole = |salt: &u128| found.iter().all(|it| it == salt);
        // A request that has gone on in another way may have been another conversation's.
        let has_not_parted = |salt: &u128| {
            let newest = turns.iter().find(|turn| turn.salt == *salt);
            newest.is_some_and(|turn| Some(turn.prompt) == asked || turn.prompt == prompt)
        };
        let salt = found.first().copied().filter(is_sole).filter(has_not_parted);
        let salt = salt.unwrap_or_else(rand::random);
        let turn = Arc::new(Turn {
            at: now,
            salt,
            prompt,
            cache_key: *cache_key,
            answers: Mutex::default(),
        });
        turns.truncate(limits::TURNS - 1);
        turns.push_front(turn.clone());
        (salt, Listener { turn, held: Vec::new(), events: Splitter::default() })
    }
}

/// Notes a turn's answer as it passes, since an app may go on as soon as it has the last word.
pub struct Listener {
    turn: Arc<Turn>,
    /// The start of a reply that is no stream.
    held: Vec<u8>,
    events: Splitter,
}

impl Listener {
    /// Takes the next piece, or `None` at the end.
    pub fn hear(&mut self, piece: Option<&[u8]>, is_a_stream: bool) {
        let Self { turn, held, events } = self;
        match piece {
            Some(piece) if is_a_stream => {
                let _ = events.feed(piece, |event| {
                    turn.note(&Event::read(event).data);
                    ControlFlow::<()>::Continue(())
                });
                if events.pending() > limits::HELD_REPLY_BYTES {
                    events.finish();
                }
            }
            Some(piece) if held.len() < limits::HELD_REPLY_BYTES => held.extend_from_slice(piece),
            Some(_) => {}
            None if is_a_stream => turn.note(&Event::read(&events.finish()).data),
            None => turn.note(&std::mem::take(held)),
        }
    }
}

impl Turn {
    fn note(&self, json: &[u8]) {
        let Ok(reply) = &serde_json::from_slice::<Value>(json) else { return };
        let mut answers = self.answers.lock();
        let mut add = |choice: u64, said: &Value| {
            let choice = choice.min(limits::TURN_CHOICES) as usize;
            let count = answers.len().max(choice + 1);
            answers.resize_with(count, Said::default);
            answers[choice].add(said);
        };
        for choice in reply["choices"].as_array().into_iter().flatten() {
            add(
                choice["index"].as_u64().unwrap_or(0),
                choice.get("delta").unwrap_or(&choice["message"]),
            );
        }
        match reply["type"].as_str() {
            Some("message") => add(0, reply),
            Some("content_block_start") => add(0, &reply["content_block"]),
            Some("content_block_delta") => add(0, &reply["delta"]),
            Some("response.output_item.done") => add(0, &reply["item"]),
            Some(_) => {}
            None => add(0, &reply["output"]),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// A `reply` that is a list stands for a stream's events.
    fn salt(all: &Conversations, request: Value, reply: &Value, now: Millis) -> u128 {
        let request = Request::post("/", request.to_string()).unwrap();
        let request = request.scrubbed(&Default::default()).unwrap().0;
        let (salt, mut listener) = all.turn(&request, now);
        let event = |data| format!("event: e\r\ndata: {data}\r\n\r\n");
        let text =
            reply.as_array().map_or(format!("{reply:#}\n"), |all| all.iter().map(event).collect());
        text.as_bytes()
            .chunks(7)
            .map(Some)
            .chain([None])
            .for_each(|piece| listener.hear(piece, reply.is_array()));
        salt
    }

    #[test]
    fn a_salt_is_used_again_only_after_its_own_prompt_and_answer() {
        let said = json!({"role": "assistant", "content": "It is so."});
        let parts =
            json!({"type": "message", "role": "assistant", "content": [{"text": "It is so.\n"}]});
        let calls = json!({"role": "assistant", "tool_calls": [{"id": "c1", "function": {}}]});
        let (call, uses) = (
            json!({"type": "function_call", "call_id": "c1"}),
            json!({"type": "tool_use", "id": "c1"}),
        );
        let thought = json!({"type": "reasoning", "content": [{"text": "Hm."}]});
        let delta = |delta: &Value| json!({"choices": [{"delta": delta}]});
        let text = |text| json!({"type": "content_block_delta", "delta": {"text": text}});
        let done = |item: &Value| json!({"type": "response.output_item.done", "item": item});
        for (list, reply, repeated) in [
            ("messages", json!({"choices": [{"index": 1, "message": said}]}), &parts),
            (
                "messages",
                json!([delta(&json!({"content": "It i"})), delta(&json!({"content": "s so."}))]),
                &said,
            ),
            ("messages", json!([delta(&calls)]), &calls),
            ("messages", parts.clone(), &said),
            ("messages", json!([text("It is"), text(" so.")]), &parts),
            (
                "messages",
                json!([{"type": "content_block_start", "content_block": uses}]),
                &json!({"role": "assistant", "content": [uses]}),
            ),
            ("input", json!({"output": [thought, parts]}), &said),
            ("input", json!([done(&thought), done(&call)]), &call),
        ] {
            let (all, none) = (Conversations::default(), &Value::Null);
            let user = |text| json!({"role": "user", "content": text});
            let next = |first, answer: &Value| json!({list: [user(first), answer, user("And?")]});
            let first = salt(&all, json!({list: [user("Is it?")]}), &reply, 0);
            assert_eq!(first, salt(&all, next("Is it?", repeated), none, 0), "{reply}");
            assert_ne!(first, salt(&all, next("Was it?", repeated), none, 0));
            assert_ne!(
                first,
                salt(
                    &all,
                    next("Is it?", &json!({"role": "assistant", "content": "No."})),
                    none,
                    0
                )
            );

            let twin = salt(&all, json!({list: [user("Is it?")]}), &reply, 1);
            let either = salt(&all, next("Is it?", repeated), none, 1);
            assert!(twin != first && either != first && either != twin);
            assert_eq!(twin, salt(&all, next("Is it?", repeated), none, 3_600_000));
        }
    }

    /// The salt of a chat in which the user has said `texts`, and every answer is the same.
    fn chat(all: &Conversations, texts: &[&str]) -> u128 {
        let stock = json!({"role": "assistant", "content": "Hello!"});
        let turn = |text| [stock.clone(), json!({"role": "user", "content": text})];
        let messages = Vec::from_iter(texts.iter().flat_map(turn).skip(1));
        salt(all, json!({"messages": messages}), &json!({"choices": [{"message": stock}]}), 0)
    }

    #[test]
    fn a_forgotten_conversation_does_not_take_the_salt_of_one_that_began_alike() {
        let all = Conversations::default();
        let anns = chat(&all, &["hi"]);
        assert_ne!(anns, chat(&all, &["hi", "A secret", "More of it"]));
        assert_eq!(anns, chat(&all, &["hi", "I am Ann"]));
    }

    #[test]
    fn a_prompt_that_grows_without_its_answers_keeps_its_salt_only_under_the_apps_own_key() {
        let all = Conversations::default();
        let ask = |key: Option<&str>, texts: &[&str]| {
            let messages =
                Vec::from_iter(texts.iter().map(|it| json!({"role": "user", "content": it})));
            salt(&all, json!({"messages": messages, "prompt_cache_key": key}), &Value::Null, 0)
        };
        assert_ne!(ask(None, &["a"]), ask(None, &["a", "b"]));
        assert_ne!(ask(Some("k"), &["c"]), ask(Some("l"), &["c", "d"]));
        assert_ne!(ask(Some("k"), &["e"]), ask(Some("k"), &["e"]));
        assert_ne!(ask(Some("k"), &["f", "g"]), ask(Some("k"), &["f", "h"]));
        let first = ask(Some("k"), &["i"]);
        assert_eq!(
            [first; 2],
            [ask(Some("k"), &["i", "j"]), ask(Some("k"), &["i", "j", "k", "l"])]
        );
        assert_ne!(first, ask(Some("k"), &["i", "m"]), "only one branch keeps it");
    }

    #[test]
    fn where_conversations_part_only_one_keeps_the_salt() {
        let all = Conversations::default();
        let anns = chat(&all, &["hi"]);
        assert_eq!(anns, chat(&all, &["hi", "Help me"]));
        assert_ne!(anns, chat(&all, &["hi", "A secret"]));
        assert_eq!(anns, chat(&all, &["hi", "Help me"]), "a retry keeps its cache");
        assert_eq!(anns, chat(&all, &["hi", "Help me", "I am Ann"]));
        assert_ne!(anns, chat(&all, &["hi", "Help me", "A secret"]));
    }
}

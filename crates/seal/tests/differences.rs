//! Event streams as differences: that they read back, what they save, and what their sizes show (R6).

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quietmeter_protocol::{DeploymentId, HeadKey};
use quietmeter_seal::{
    Decoder, Error, Folded, Form, KeySecret, OpeningKey, Part, ReplyReader, ReplyWriter,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const EVENTS: &str = "text/event-stream; charset=utf-8";
/// Under this type the same bytes travel as they do to a caller that has not asked.
const PLAIN: &str = "text/plain";
const TEXT: &str = r#"The| harbour|master|'s| log| for| |19|87| reads|:| \"|Fog| until| noon|,| then| south|-westerly|.\"|\n\n|```|rust|\n|fn| main|()| {\n|   | println|!(\"|{}|\",| path|.join|(\"\\\\|\"));\n|}| Zürich|の|天気| 🌫| internationalisation|\u00e9| responsibilities"#;

/// Writes the event with this number and token.
type Server = fn(usize, &str) -> String;

/// In the manner of vLLM, OpenAI, llama.cpp, Anthropic, and the responses API.
const SERVERS: [Server; 5] = [
    |_, token| chunk("", &format!(r#""content":"{token}""#), ""),
    |number, token| {
        let noise = &"q8ZrTn4Wm1xKd0Lp7VbHs2Je"[number % 8..][..16 - token.len() % 16];
        let more = r#""service_tier":"default","system_fingerprint":"fp_0c1d2e3f4a","#;
        chunk(more, &format!(r#""content":"{token}""#), &format!(r#","obfuscation":"{noise}""#))
    },
    |number, token| {
        let time = (1_799_000_095 + number / 30).to_string();
        chunk("", &format!(r#""content":"{token}""#), "").replace("1799000000", &time)
    },
    |number, token| {
        let delta = format!(r#""index":0,"delta":{{"type":"text_delta","text":"{token}"}}"#);
        let spaces = " ".repeat(number * 7 % 16);
        format!(
            "event: content_block_delta\ndata: {{\"type\":\"content_block_delta\",{delta}{spaces}}}\n\n"
        )
    },
    |number, token| {
        let (name, id) =
            ("response.output_text.delta", "msg_5f0c9a7e3b1d4c6f8a2e0b9d7c5a3f1e5f0c9a7e3b1d4c6f");
        format!(
            "event: {name}\r\ndata: {{\"type\": \"{name}\", \"content_index\": 0, \"delta\": \"{token}\", \"item_id\": \"{id}\", \
             \"logprobs\": [], \"output_index\": 0, \"sequence_number\": {number}}}\r\n\r\n"
        )
    },
];

fn chunk(before: &str, delta: &str, after: &str) -> String {
    format!(
        "data: {{\"id\":\"chatcmpl-7d1f0b3c9a2e4f68\",\"object\":\"chat.completion.chunk\",\"created\":1799000000,\
         \"model\":\"fernhollow-large-2\",{before}\"choices\":[{{\"index\":0,\"delta\":{{{delta}}},\"logprobs\":null,\
         \"finish_reason\":null}}]{after}}}\n\n"
    )
}

fn begun(kind: &str) -> (ReplyWriter, ReplyReader) {
    static KEY: LazyLock<OpeningKey> = LazyLock::new(|| {
        let (id, head) = (DeploymentId([7; 32]), HeadKey::from_seed(&[1; 32]));
        OpeningKey::new(&KeySecret::generate(1, 99, &head, &id), &id, &head.public()).unwrap()
    });
    let (sealed, mut reader) = KEY.public().seal("GET", "/", [], b"");
    let mut writer = KEY.open(sealed).unwrap().1;
    writer.head(200, [("content-type", kind.as_bytes())]);
    reader.feed(&writer.piece(&[])).unwrap();
    (writer, reader)
}

fn body(parts: Vec<Part>) -> Vec<u8> {
    parts
        .into_iter()
        .flat_map(|it| if let Part::Body(bytes) = it { bytes } else { vec![] })
        .collect()
}

/// The size of each piece, which must read back at once.
fn sizes(kind: &str, pieces: &[String]) -> Vec<usize> {
    let (mut writer, mut reader) = begun(kind);
    let size = |piece: &String| {
        let sealed = writer.piece(piece.as_bytes());
        assert!(body(reader.feed(&sealed).unwrap()) == piece.as_bytes(), "{piece}");
        sealed.len()
    };
    pieces.iter().map(size).collect()
}

/// So many events of random tokens in each piece.
fn chat(server: Server, counts: &[usize], random: &mut StdRng) -> Vec<String> {
    let (tokens, mut numbers) = (Vec::from_iter(TEXT.split('|')), 0..);
    let mut event = || server(numbers.next().unwrap(), tokens.choose(random).unwrap());
    counts.iter().map(|count| (0..*count).map(|_| event()).collect()).collect()
}

#[test]
fn a_gathered_chat_takes_under_a_third_of_its_plain_bytes() {
    let mut random = StdRng::seed_from_u64(1);
    for (number, server) in SERVERS.into_iter().enumerate() {
        let counts =
            Vec::from_iter((0..100).map(|at| if at < 2 { 1 } else { random.random_range(3..=4) }));
        let total = |kind, pieces: &[String]| sizes(kind, pieces).iter().sum::<usize>();
        for (counts, most) in [(counts, 0.31), (vec![1; 310], 0.54)] {
            let pieces = chat(server, &counts, &mut random);
            let (plain, shrunk) = (total(PLAIN, &pieces), total(EVENTS, &pieces));
            println!("server {number}, {} pieces: {shrunk} bytes for {plain}", counts.len());
            assert!(shrunk as f64 <= most * plain as f64);
        }
    }
}

/// Whatever the relay sees now, it could have worked out from the sizes that it saw before.
#[test]
fn the_plain_sizes_of_a_chat_determine_its_sizes_as_differences() {
    let mut random = StdRng::seed_from_u64(2);
    for (server, most) in SERVERS.into_iter().flat_map(|it| [1, 3, 7].map(|most| (it, most))) {
        let counts = Vec::from_iter((0..40).map(|_| random.random_range(1..=most)));
        let mut seen = HashMap::new();
        for _ in 0..60 {
            let pieces = chat(server, &counts, &mut random);
            let shrunk = sizes(EVENTS, &pieces);
            assert_eq!(seen.entry(sizes(PLAIN, &pieces)).or_insert(shrunk.clone()), &shrunk);
        }
        assert!(seen.len() < 50, "too few chats were compared");
    }
}

#[test]
fn no_size_shows_a_tokens_length_or_that_it_repeats_even_where_the_form_changes() {
    for (around, tool) in (0..128).zip((0..).map(|it| "n".repeat(it))) {
        let stream = |tokens: [&str; 3]| {
            let model = format!(r#""provider":"{}","#, "p".repeat(around));
            let deltas = [r#""reasoning":"#, r#""content":"#, &format!(r#""{tool}":"#)];
            let events =
                deltas.iter().flat_map(|delta| tokens.map(|it| format!(r#"{delta}"{it}""#)));
            let events = ["\"role\":\"assistant\"".into()].into_iter().chain(events);
            let pieces = Vec::from_iter(events.map(|delta| chunk(&model, &delta, "")));
            (sizes(PLAIN, &pieces), sizes(EVENTS, &pieces))
        };
        let (usual, long) = (stream(["a", "b", "c"]), "x".repeat(95));
        for tokens in
            [["a", "a", "a"], [&long[..40], "a", &long], [&long[..80]; 3], ["", &long, ""]]
        {
            let other = stream(tokens);
            assert!(other.0 != usual.0 || other.1 == usual.1, "{around} {tokens:?}");
        }
    }
}

#[test]
fn long_tokens_show_only_a_few_times() {
    let (mut random, mut lengths) = (StdRng::seed_from_u64(3), vec![1, 1, 300]);
    lengths.extend((0..300).map(|_| random.random_range(20..380)));
    let pieces = Vec::from_iter(lengths.iter().map(|it| SERVERS[0](0, &"x".repeat(*it))));
    let [plain, shrunk] = [PLAIN, EVENTS].map(|kind| {
        let mut sizes = sizes(kind, &pieces);
        (sizes.dedup(), sizes).1
    });
    assert!(plain.len() == 2 && shrunk.len() <= 6, "{plain:?} {shrunk:?}");
}

#[test]
fn what_is_no_models_text_or_has_a_tokens_shape_keeps_its_plain_sizes() {
    let servers: [Server; 4] = [
        |_, token| {
            format!(
                "data: {{\"jsonrpc\":\"2.0\",\"method\":\"log\",\"params\":{{\"data\":\"{token}\"}}}}\n\n"
            )
        },
        |_, token| {
            SERVERS[0](0, token)
                .replace("null,", &format!(r#"{{"top_logprobs":[{{"{token}":-0.5}}]}},"#))
        },
        |_, token| chunk("", &format!(r#""content":"{token}","bytes":{:?}"#, token.as_bytes()), ""),
        |_, token| SERVERS[0](0, token)[9..].into(),
    ];
    for server in servers {
        let pieces = chat(server, &[1, 1, 1, 2, 5, 1, 1, 3], &mut StdRng::seed_from_u64(4));
        assert_eq!(sizes(EVENTS, &pieces), sizes(PLAIN, &pieces));
    }
}

#[test]
fn folded_events_leave_as_the_same_events_would() {
    for (server, kind) in SERVERS.into_iter().flat_map(|it| [(it, EVENTS), (it, PLAIN)]) {
        let pieces = chat(server, &[1, 2, 7, 1, 40, 3], &mut StdRng::seed_from_u64(5));
        let (form, (mut writer, mut reader)) =
            (Arc::new(Form::of(pieces[0].as_bytes()).unwrap()), begun(kind));
        for (piece, size) in pieces.iter().zip(sizes(kind, &pieces)) {
            let (mut rest, mut code, mut sealed) = (piece.as_bytes(), Vec::new(), Vec::new());
            while form.fold(&mut rest, &mut code, |_, _| ()).is_some() {}
            let room = &mut Vec::new();
            let events = Folded::new(&form, (&code, 0), room, |_, _| ());
            assert!(rest.is_empty() && events.length == piece.len());
            writer.folded_into(events, &mut Vec::new(), &mut sealed);
            assert!(
                sealed.len() == size && body(reader.feed(&sealed).unwrap()) == piece.as_bytes()
            );
        }
    }
}

#[test]
fn false_code_is_refused_and_short_code_cannot_stand_for_much() {
    let decode = |code: &[u8]| Decoder::default().feed(code, &mut Vec::new(), 9999);
    let form = |bytes: &[u8]| {
        [&[2, 0, 0, 0x40 | (bytes.len() >> 8) as u8, bytes.len() as u8], bytes].concat()
    };
    assert_eq!(decode(&[form(&[b'a'; 600]), vec![1; 16]].concat()), Ok(()));
    for code in [
        [form(&[b'a'; 600]), vec![1; 17]].concat(),
        form(&[b'a'; 637]),
        form(&[0xff; 13]),
        [form(b"abc"), vec![2, 2, 2, 0]].concat(),
        vec![2, 1, 0, 0],
        [form(&[0xff]), vec![1, 0x7f, 0xff], vec![b'a'; 4200]].concat(),
    ] {
        assert!(matches!(decode(&code), Err(Error::Malformed(_))), "{code:?}");
    }
}

#[test]
fn an_event_with_a_holes_own_byte_in_that_place_reads_back() {
    for (server, marks) in SERVERS.into_iter().flat_map(|it| (1..8).map(move |marks| (it, marks))) {
        let (usual, mut odd) = (server(1, "a").into_bytes(), server(1, "#").into_bytes());
        let brace = odd.iter().rposition(|it| *it == b'}').unwrap();
        let places = [
            brace,
            odd.iter().position(|it| *it == b'#').unwrap(),
            odd.iter()
                .position(|it| *it == b'#')
                .unwrap()
                .min(odd.windows(4).position(|it| it == b"1799").unwrap_or(99) + 8),
        ];
        for (bit, (at, mark)) in places.into_iter().zip([0xfd, 0xff, 0xfe]).enumerate() {
            (marks >> bit & 1 == 1)
                .then(|| odd.splice(at..at + usize::from(bit == 1), [mark]).count());
        }
        let (mut writer, mut reader) = begun(EVENTS);
        for piece in [&usual, &odd, &usual, &[&usual[..], &odd, &usual].concat()] {
            assert!(body(reader.feed(&writer.piece(piece)).unwrap()) == *piece);
        }
    }
}

/// Events of any server, some of them cut or spoilt, and other bytes.
fn pieces() -> impl Strategy<Value = Vec<Vec<u8>>> {
    let spoil =
        prop::option::weighted(0.3, (any::<usize>(), 0..3usize, r#"["\\{}\[\]:, 1e\n]{0,3}"#));
    let event = (0..5usize, 0..999usize, r#"([a-c\\"{} ]|\PC){0,9}"#, spoil).prop_map(
        |(server, number, token, spoil)| {
            let mut event = SERVERS[server](number, &token).into_bytes();
            if let Some((at, cut, other)) = spoil {
                let at = at % (event.len() - cut);
                event.splice(
                    at..at + cut,
                    other
                        .replace('e', "\u{7f}")
                        .bytes()
                        .map(|it| if it == 0x7f { 0xff } else { it }),
                );
            }
            event
        },
    );
    let run = (
        prop_oneof![9 => event, 1 => vec(any::<u8>(), 0..300)],
        prop_oneof![30 => 1..4usize, 1 => 50..400usize],
    );
    vec(
        vec(run.prop_map(|(event, times)| event.repeat(times)), 0..5).prop_map(|it| it.concat()),
        1..12,
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 400, ..Default::default() })]

    #[test]
    fn any_stream_reads_back_however_it_is_split(mut pieces in pieces(), step in 1..3000usize) {
        let ((mut writer, mut reader), whole) = (begun(EVENTS), pieces.concat());
        let last = pieces.pop().unwrap();
        let mut sealed = Vec::from_iter(pieces.iter().flat_map(|piece| writer.piece(piece)));
        sealed.extend(writer.end(&last, []));
        let mut read = Vec::from_iter(sealed.chunks(step).flat_map(|it| body(reader.feed(it).unwrap())));
        read.extend(body(reader.finish().unwrap()));
        prop_assert!(read == whole);
    }

    #[test]
    fn any_code_has_one_reading(code in vec(prop_oneof![0..6u8, 0xfdu8.., any::<u8>()], 0..60)) {
        let [whole, split] = [99, 1].map(|step| {
            let (mut decoder, mut events) = (Decoder::default(), Vec::new());
            let fed = code.chunks(step).try_for_each(|it| decoder.feed(it, &mut events, 999));
            fed.map(|()| (events, decoder.is_between_records()))
        });
        prop_assert_eq!(whole, split);
    }
}

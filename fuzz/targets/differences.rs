//! Any event stream reads back from its differences, and any code has one reading.
#![no_main]

use std::sync::LazyLock;

use quietmeter_fuzz::however_split;
use quietmeter_protocol::{DeploymentId, HeadKey};
use quietmeter_seal::{Decoder, KeySecret, OpeningKey, Part};

static KEY: LazyLock<OpeningKey> = LazyLock::new(|| {
    let (id, head) = (DeploymentId([7; 32]), HeadKey::from_seed(&[1; 32]));
    OpeningKey::new(&KeySecret::generate(1, 99, &head, &id), &id, &head.public()).unwrap()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    _ = however_split(input, |mut pieces| {
        let (mut decoder, mut events) = (Decoder::default(), Vec::new());
        pieces.try_for_each(|it| decoder.feed(it, &mut events, 1 << 16)).map(|()| events)
    });

    let (sealed, mut reader) = KEY.public().seal("GET", "/", [], b"");
    let mut writer = KEY.open(sealed).unwrap().1;
    writer.head(200, [("content-type", &b"text/event-stream"[..])]);
    for piece in input.split(|byte| *byte == b'|').filter(|it| !it.is_empty()) {
        let parts = reader.feed(&writer.piece(piece)).unwrap();
        assert!(parts.last() == Some(&Part::Body(piece.into())));
    }
});

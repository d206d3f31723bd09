//! Sealed messages against the `ohttp` and `bhttp` crates, against a relay that alters them, and by size.

use std::collections::BTreeSet;
use std::io::Cursor;
use std::time::Duration;

use bhttp::{Message, Mode};
use futures_util::{AsyncReadExt, AsyncWriteExt, FutureExt};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quietmeter_protocol::{DeploymentId, Document, HeadKey};
use quietmeter_seal::{
    Error, KeySecret, OpeningKey, Part, ReplyReader, ReplyWriter, SealingKey, sealed_limit,
    verify_prices,
};

const ID: DeploymentId = DeploymentId([7; 32]);
const JSON: [(&str, &[u8]); 1] = [("content-type", b"application/json")];
const TICKET: [(&str, &[u8]); 1] = [("quietmeter-refund", b"ticket")];

fn head_key() -> HeadKey {
    HeadKey::from_seed(&[1; 32])
}

fn key(number: u64) -> OpeningKey {
    let secret = KeySecret::generate(number, 99, &head_key(), &ID);
    OpeningKey::new(&secret, &ID, &head_key().public()).unwrap()
}

fn exchange(key: &OpeningKey) -> (ReplyWriter, ReplyReader) {
    let (sealed, reader) = key.public().seal("GET", "/", [], b"");
    (key.open(sealed).unwrap().1, reader)
}

/// What leaves for each piece, and then for the end.
fn write(mut writer: ReplyWriter, pieces: &[Vec<u8>]) -> Vec<Vec<u8>> {
    writer.head(200, JSON);
    let mut sent: Vec<_> = pieces.iter().map(|piece| writer.piece(piece)).collect();
    sent.push(writer.end(b"!", TICKET));
    sent
}

fn body(parts: &[Part]) -> Vec<u8> {
    let pieces = parts.iter().filter_map(|part| match part {
        Part::Body(piece) => Some(&piece[..]),
        _ => None,
    });
    pieces.collect::<Vec<_>>().concat()
}

fn read(mut reader: ReplyReader, sealed: &[u8], step: usize) -> Result<Vec<Part>, Error> {
    let mut parts = Vec::new();
    for bytes in sealed.chunks(step) {
        parts.extend(reader.feed(bytes)?);
    }
    parts.extend(reader.finish()?);
    Ok(parts)
}

fn at_once<T>(work: impl Future<Output = std::io::Result<T>>) -> T {
    work.now_or_never().unwrap().unwrap()
}

fn pieces() -> impl Strategy<Value = Vec<Vec<u8>>> {
    let length = prop_oneof![4 => 0..40usize, 4 => 40..700usize, 1 => 16_000..34_000usize];
    vec(length.prop_flat_map(|length| vec(any::<u8>(), length)), 0..6)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 96, ..Default::default() })]

    #[test]
    fn another_client_is_understood_and_understands(pieces in pieces(), has_length: bool, step in 200..20_000usize) {
        let (key, content) = (key(300), pieces.concat());
        let mut request = Message::request("POST".into(), "https".into(), "a".into(), "/v1?q".into());
        request.put_header("Content-Type", "text/plain");
        request.write_content(&content);
        let mut text = Vec::new();
        let mode = if has_length { Mode::KnownLength } else { Mode::IndeterminateLength };
        request.write_bhttp(mode, &mut text).unwrap();
        let client = ohttp::ClientRequest::from_encoded_config_list(&key.public().to_ohttp_keys());
        let mut sealed = Vec::new();
        let mut client = client.unwrap().encapsulate_stream(&mut sealed).unwrap();
        text.chunks(step).for_each(|chunk| at_once(client.write_all(chunk)));
        at_once(client.close());
        let (sender, receiver) = std::sync::mpsc::channel();
        let mut response = client.response(Later(receiver, Cursor::default())).unwrap();
        drop(client);

        let (opened, writer) = key.open(sealed).unwrap();
        prop_assert_eq!((&opened.method[..], &opened.target[..]), ("POST", "/v1?q"));
        prop_assert_eq!(opened.headers, [("content-type".into(), b"text/plain".into())]);
        prop_assert_eq!(&opened.body, &content);

        sender.send(write(writer, &pieces).concat()).unwrap();
        let mut text = Vec::new();
        at_once(response.read_to_end(&mut text));
        let reply = Message::read_bhttp(&mut Cursor::new(&text[..])).unwrap();
        prop_assert_eq!(reply.control().status().unwrap().code(), 200);
        prop_assert_eq!(reply.content(), [&content[..], b"!"].concat());
        prop_assert_eq!(reply.trailer().get(b"quietmeter-refund"), Some(&b"ticket"[..]));
    }

    #[test]
    fn a_reply_reads_the_same_however_it_is_split(pieces in pieces(), step in 1..3000usize) {
        let (writer, reader) = exchange(&key(1));
        let parts = read(reader, &write(writer, &pieces).concat(), step).unwrap();
        let owned = |[(name, value)]: [(&str, &[u8]); 1]| vec![(name.into(), value.into())];
        let ends = [Part::Head { status: 200, headers: owned(JSON) }, Part::End { trailers: owned(TICKET) }];
        prop_assert!([parts.first(), parts.last()] == ends.each_ref().map(Some));
        prop_assert_eq!(body(&parts), [&pieces.concat()[..], b"!"].concat());
    }

    #[test]
    fn each_piece_can_be_read_as_soon_as_it_is_sent(pieces in pieces()) {
        let (writer, mut reader) = exchange(&key(1));
        for (piece, sent) in pieces.iter().zip(write(writer, &pieces)) {
            prop_assert_eq!(&body(&reader.feed(&sent).unwrap()), piece);
        }
    }
}

/// A source whose bytes are known only after its reader has been made.
struct Later(std::sync::mpsc::Receiver<Vec<u8>>, Cursor<Vec<u8>>);

impl futures_util::AsyncRead for Later {
    fn poll_read(
        mut self: std::pin::Pin<&mut Self>,
        _: &mut std::task::Context<'_>,
        into: &mut [u8],
    ) -> std::task::Poll<std::io::Result<usize>> {
        if let Ok(bytes) = self.0.try_recv() {
            self.1 = Cursor::new(bytes);
        }
        std::io::Read::read(&mut self.1, into).into()
    }
}

#[test]
fn another_gateway_opens_a_wallet_s_request() {
    use ohttp::hpke::{Aead, Kdf, Kem};
    let suite = ohttp::SymmetricSuite::new(Kdf::HkdfSha256, Aead::Aes128Gcm);
    let config = ohttp::KeyConfig::new(9, Kem::XWing, vec![suite]).unwrap();
    let content =
        [&9u64.to_le_bytes()[..], &[0; 8 + 32], &config.encode().unwrap()[3..1219]].concat();
    let document = Document::SealingKey.sign(&head_key(), &ID, &content);
    let key = SealingKey::verify(&document, &ID, &head_key().public()).unwrap();
    let server = ohttp::Server::new(config).unwrap();
    for body in [vec![], vec![5; 50_000]] {
        let ((sealed, _), mut text) = (key.seal("PUT", "/a", JSON, &body), Vec::new());
        at_once(server.clone().decapsulate_stream(&sealed[..]).read_to_end(&mut text));
        let request = Message::read_bhttp(&mut Cursor::new(&text[..])).unwrap();
        assert_eq!((request.control().path(), request.content()), (Some(&b"/a"[..]), &body[..]));
    }
}

#[test]
fn a_request_that_is_altered_or_cut_anywhere_does_not_open() {
    let key = key(1);
    let (sealed, _) = key.public().seal("POST", "/", JSON, &[1; 20_000]);
    assert!(key.open(sealed.clone()).is_ok() && self::key(1).open(sealed.clone()).is_err());
    // Every byte of the header, of the first length and around the end of the first chunk.
    let edges = (0..8).chain(1090..1140).chain(17_520..17_540);
    for at in edges.chain((0..sealed.len()).step_by(97)) {
        let mut changed = sealed.clone();
        changed[at] ^= 0x10;
        assert!(key.open(changed).is_err() && key.open(sealed[..at].into()).is_err(), "{at}");
    }
    // The first chunk, passed off as the last.
    let early_end = [&sealed[..1127], &[0], &sealed[1131..17_531]].concat();
    assert_eq!(key.open(early_end).err(), Some(Error::Altered));
}

#[test]
fn a_reply_that_is_altered_cut_reordered_or_another_s_never_ends_well() {
    let (key, pieces) = (key(1), [vec![1; 100], vec![2; 100], vec![3; 100]]);
    let fails = |change: &dyn Fn(Vec<Vec<u8>>) -> Vec<u8>| {
        let (writer, reader) = exchange(&key);
        read(reader, &change(write(writer, &pieces)), 64).is_err()
    };
    assert!(!fails(&|sent| sent.concat()));
    for at in 0..write(exchange(&key).0, &pieces).concat().len() {
        assert!(fails(&|sent| sent.concat()[..at].into()), "{at}");
        let flip = |(place, byte)| if place == at { byte ^ 1 } else { byte };
        assert!(fails(&|sent| sent.concat().into_iter().enumerate().map(flip).collect()), "{at}");
    }
    for order in [&[0, 2, 1, 3][..], &[0, 1, 3], &[0, 1, 1, 2, 3]] {
        assert!(fails(&|sent| order.iter().flat_map(|at| sent[*at].clone()).collect()));
    }
    assert!(fails(&|_| write(exchange(&key).0, &pieces).concat()));
}

#[test]
fn a_replayed_request_gets_a_reply_under_another_key() {
    let key = key(1);
    let (sealed, _) = key.public().seal("GET", "/", [], b"");
    let [first, second] =
        [(); 2].map(|()| write(key.open(sealed.clone()).unwrap().1, &[]).concat());
    assert_ne!(first[100..], second[100..]);
}

#[test]
fn requests_have_few_sizes_and_stay_within_the_limit() {
    let key = key(1);
    let size = |bytes| key.public().seal("POST", "/", JSON, &vec![0; bytes]).0.len();
    assert_eq!(size(0), size(3900));
    assert_eq!((0..100_000).step_by(499).map(size).collect::<BTreeSet<_>>().len(), 6);
    assert!([0, 1 << 20, 3 << 20].iter().all(|bytes| size(*bytes) <= sealed_limit(bytes + 100)));
}

#[test]
fn a_stream_s_sizes_do_not_show_the_lengths_of_its_tokens() {
    let key = key(1);
    for around_token in 40..400 {
        let event = |token: usize| vec![b'x'; around_token + token];
        let events: Vec<_> = [3, 1, 14, 2, 60, 7, 1, 33].map(event).into();
        let sizes: Vec<_> = write(exchange(&key).0, &events).iter().map(Vec::len).collect();
        // The first also carries the head, and the last is the end.
        let sizes: BTreeSet<_> = sizes[1..events.len()].iter().collect();
        assert_eq!(sizes.len(), 1, "{around_token}: {sizes:?}");
    }
}

#[test]
fn prices_hold_only_under_a_key_of_this_deployment() {
    let (key, public) = (key(4), head_key().public());
    let signed = key.sign_prices(b"{}");
    assert_eq!(verify_prices(&signed, &ID, &public), Ok((key.public().clone(), &b"{}"[..])));
    assert!(verify_prices(&signed, &ID, &HeadKey::from_seed(&[2; 32]).public()).is_err());
    let other = self::key(4).sign_prices(b"{}");
    let split = key.public().document().len();
    assert!(verify_prices(&[&signed[..split], &other[split..]].concat(), &ID, &public).is_err());
}

#[test]
fn keys_follow_each_other_no_faster_than_periods_pass() {
    let (earlier, hour) = (key(10), Duration::from_secs(3600));
    let follows = |later: &OpeningKey, hours: u32| {
        later.public().may_follow(earlier.public(), hour * hours, hour)
    };
    assert!(follows(&earlier, 0) && follows(&key(11), 0) && follows(&key(14), 3));
    assert!(!follows(&key(10), 0) && !follows(&key(9), 5) && !follows(&key(12), 0));
}

#[test]
fn requests_that_are_opened_together_do_not_affect_each_other() {
    let key = key(1);
    let seal = |number: usize| {
        let mut sealed = key.public().seal("POST", "/", JSON, &[number as u8]).0;
        match number % 5 {
            1 => sealed.truncate(500),
            // A point of low order.
            3 => sealed[1095..1127].fill(0),
            _ => {}
        }
        sealed
    };
    for (number, opened) in key.open_all((0..23).map(seal).collect()).into_iter().enumerate() {
        let expected = match number % 5 {
            1 => Err(Error::Truncated),
            3 => Err(Error::Altered),
            _ => Ok(vec![number as u8]),
        };
        assert_eq!(opened.map(|(request, _)| request.body), expected);
    }
}

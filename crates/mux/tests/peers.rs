//! Both ends against the `h2` crate, against each other, and against peers that break the rules.

use std::future::pending;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use h2::RecvStream;
use http::HeaderMap;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quietmeter_mux::{
    Client, Error, Fields, Room, SWEPT_BYTES, Settings, Stream, Sweep, connect, serve, serve_within,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter, DuplexStream, duplex};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

const SETTINGS: Settings = Settings {
    streams: 50,
    window: 100_000,
    idle: Duration::from_secs(600),
    silence: Duration::from_secs(6),
    gather: Duration::from_millis(10),
};
const POST: [(&str, &[u8]); 4] =
    [(":method", b"POST"), (":scheme", b"http"), (":authority", b"a"), (":path", b"/")];
const OK: [(&str, &[u8]); 1] = [(":status", b"200")];
/// A client's preface and empty settings.
const HELLO: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

struct Server {
    requests: mpsc::UnboundedReceiver<(Fields, Stream)>,
    stop: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

fn server(pipe_bytes: usize) -> (DuplexStream, Server) {
    let ((near, far), (begun, requests)) = (duplex(pipe_bytes), mpsc::unbounded_channel());
    let (stop, stopped) = oneshot::channel();
    let stopped = async {
        if stopped.await.is_err() {
            pending().await
        }
    };
    let accept = move |head, stream| drop(begun.send((head, stream)));
    (
        near,
        Server {
            requests,
            stop,
            task: tokio::spawn(serve(far, Vec::new(), SETTINGS, stopped, accept)),
        },
    )
}

fn client(socket: DuplexStream) -> Client {
    let (client, driver) = connect(socket, SETTINGS);
    tokio::spawn(driver);
    client
}

fn pair() -> (Client, Server) {
    let (socket, server) = server(4096);
    (client(socket), server)
}

impl Server {
    async fn next(&mut self) -> Stream {
        self.requests.recv().await.unwrap().1
    }
}

async fn read_all(stream: &mut Stream) -> Result<Vec<u8>, Error> {
    let mut body = Vec::new();
    while stream.read(&mut body).await? {}
    Ok(body)
}

async fn read_theirs(body: &mut RecvStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let Some(data) = body.data().await {
        let data = data.unwrap();
        body.flow_control().release_capacity(data.len()).unwrap();
        bytes.extend(data);
    }
    bytes
}

fn paused<T>(work: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    runtime.block_on(async { timeout(Duration::from_secs(3000), work).await.expect("it hangs") })
}

/// Headers, of which some repeat and so come from HPACK's table, and the length of a body.
fn messages() -> impl Strategy<Value = Vec<(Vec<(String, String)>, usize)>> {
    let value = prop_oneof![8 => "[ab]", 8 => "[!-~]{0,300}", 1 => "[a-z]{4000,4400}"];
    let length = prop_oneof![Just(0), 1..100usize, 16_000..300_000usize];
    vec((vec(("x-[a-c]|accept", value), 0..5), length), 1..12)
}

fn map(headers: &[(String, String)]) -> HeaderMap {
    headers.iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap())).collect()
}

fn plain(fields: &Fields) -> impl Iterator<Item = (&str, &[u8])> {
    fields.iter().filter(|(name, _)| !name.starts_with(':'))
}

fn body(length: usize) -> Vec<u8> {
    (0..length).map(|at| (at % 251) as u8).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 64, ..Default::default() })]

    #[test]
    fn another_client_gets_its_requests_back(messages in messages(), pipe in 100..40_000usize, window in 500..200_000u32, table in 0..5000u32) {
        paused(async {
            let (socket, mut server) = server(pipe);
            tokio::spawn(async move {
                while let Some((head, mut stream)) = server.requests.recv().await {
                    tokio::spawn(async move {
                        let body = read_all(&mut stream).await.unwrap();
                        stream.send_fields(OK.into_iter().chain(plain(&head)), false).unwrap();
                        stream.send(&body, false).await.unwrap();
                        stream.send_fields([("path", head.get(":path").unwrap())], true).unwrap();
                    });
                }
            });
            let mut settings = h2::client::Builder::new();
            let (sender, driver) = settings.initial_window_size(window).header_table_size(table).handshake(socket).await.unwrap();
            tokio::spawn(driver);
            join_all(messages.iter().map(async |(headers, length)| {
                let mut request = http::Request::post("http://a/b?c").body(()).unwrap();
                *request.headers_mut() = map(headers);
                let (reply, mut upload) = sender.clone().ready().await.unwrap().send_request(request, false).unwrap();
                upload.send_data(Bytes::from(body(*length)), true).unwrap();
                let (head, mut reply) = reply.await.unwrap().into_parts();
                assert!(head.headers == map(headers) && read_theirs(&mut reply).await == body(*length));
                assert_eq!(reply.trailers().await.unwrap().unwrap()["path"], "/b?c");
            })).await;
        });
    }

    #[test]
    fn another_server_s_replies_are_read(messages in messages(), pipe in 100..40_000usize, window in 500..200_000u32) {
        paused(async {
            let (near, far) = duplex(pipe);
            tokio::spawn(async move {
                let mut settings = h2::server::Builder::new();
                let mut server = settings.initial_window_size(window).handshake(far).await.unwrap();
                while let Some(Ok((request, mut respond))) = server.accept().await {
                    tokio::spawn(async move {
                        let (head, mut upload) = request.into_parts();
                        let (body, mut reply) = (read_theirs(&mut upload).await, http::Response::new(()));
                        *reply.headers_mut() = head.headers;
                        let mut reply = respond.send_response(reply, false).unwrap();
                        reply.send_data(Bytes::from(body), false).unwrap();
                        reply.send_trailers(map(&[("last".into(), "word".into())])).unwrap();
                    });
                }
            });
            let client = client(near);
            join_all(messages.iter().map(async |(headers, length)| {
                let fields = headers.iter().map(|(name, value)| (&name[..], value.as_bytes()));
                let mut stream = client.request(POST.into_iter().chain(fields), false).unwrap();
                stream.send(&body(*length), true).await.unwrap();
                let head = stream.head().await.unwrap();
                let got: Vec<_> = plain(&head).map(|(name, value)| (name.into(), str::from_utf8(value).unwrap().into())).collect();
                assert!(head.status() == Some(200) && map(&got) == map(headers));
                assert!(read_all(&mut stream).await.unwrap() == body(*length));
                assert_eq!(stream.trailers().unwrap().text("last"), Some("word"));
            })).await;
        });
    }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload]
        .concat()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 3000, ..Default::default() })]

    #[test]
    fn no_frames_make_either_end_panic_or_hang(
        frames in vec((0..10u8, prop_oneof![Just(4), Just(5), any::<u8>()], prop_oneof![0..6u32, Just(1)], prop_oneof![vec(0..9u8, 4), vec(any::<u8>(), 0..14), Just(vec![0x88])]), 0..8),
    ) {
        let frames: Vec<_> = frames.iter().flat_map(|(kind, flags, id, payload)| frame(*kind, *flags, *id, payload)).collect();
        paused(async {
            let (mut socket, mut server) = server(1 << 16);
            socket.write_all(&[HELLO, &frame(1, 4, 1, &[0x83]), &frames].concat()).await.unwrap();
            _ = read_all(&mut server.next().await).await;
            server.task.await.unwrap();

            let (near, mut far) = duplex(1 << 16);
            let (client, driver) = connect(near, SETTINGS);
            let mut stream = client.request(POST, true).unwrap();
            far.write_all(&[&HELLO[24..], &frames].concat()).await.unwrap();
            _ = tokio::join!(driver, async { (stream.head().await.is_ok(), read_all(&mut stream).await) });
        });
    }
}

#[test]
fn a_reader_that_stalls_holds_one_window_and_delays_nobody() {
    paused(async {
        let (client, mut server) = pair();
        let (mut slow, mut quick) =
            (client.request(POST, true).unwrap(), client.request(POST, true).unwrap());
        let (mut to_slow, mut to_quick, long) =
            (server.next().await, server.next().await, body(1 << 20));
        for stream in [&mut to_slow, &mut to_quick] {
            stream.send_fields(OK, false).unwrap();
        }
        let mut sending = Box::pin(to_slow.send(&long, true));
        assert!(timeout(Duration::from_secs(60), &mut sending).await.is_err());
        let (sent, read) = tokio::join!(to_quick.send(&long, true), read_all(&mut quick));
        assert!(sent.is_ok() && read.unwrap() == long);
        let mut held = Vec::new();
        slow.read(&mut held).await.unwrap();
        assert_eq!(held.len(), SETTINGS.window as usize);
        let (sent, rest) = tokio::join!(sending, read_all(&mut slow));
        assert!(sent.is_ok() && [held, rest.unwrap()].concat() == long);
    });
}

#[test]
fn bytes_that_can_wait_leave_after_the_gathering_or_with_others_that_cannot() {
    paused(async {
        let (client, mut server) = pair();
        let (mut stream, mut reply) = (client.request(POST, true).unwrap(), server.next().await);
        reply.send_fields(OK, false).unwrap();
        stream.head().await.unwrap();
        for (is_hurried, wait) in
            [(false, SETTINGS.gather), (true, Duration::ZERO), (false, SETTINGS.gather)]
        {
            let sent = Instant::now();
            assert_eq!(reply.try_send(&mut &b"event"[..], false, true), Ok(true));
            if is_hurried {
                reply.send(b"first byte", false).await.unwrap();
            }
            stream.read(&mut Vec::new()).await.unwrap();
            assert_eq!(sent.elapsed(), wait);
        }
    });
}

#[test]
fn dropping_a_stream_resets_it_and_a_whole_early_reply_still_arrives() {
    paused(async {
        let (client, mut server) = pair();
        drop(client.request(POST, true).unwrap());
        assert_eq!(server.next().await.closed().await, Error::Reset);
        for is_whole in [false, true] {
            let (mut stream, mut reply) =
                (client.request(POST, false).unwrap(), server.next().await);
            reply.send_fields(OK, false).unwrap();
            reply.send(b"no", is_whole).await.unwrap();
            drop(reply);
            assert_eq!(stream.send(&body(1 << 20), true).await, Err(Error::Reset));
            assert!(stream.head().await.is_ok());
            assert_eq!(
                read_all(&mut stream).await,
                if is_whole { Ok(b"no".into()) } else { Err(Error::Reset) }
            );
        }
    });
}

#[test]
fn streams_that_were_reset_count_until_their_work_has_ended() {
    paused(async {
        let (client, mut server) = pair();
        let mut running = Vec::new();
        for _ in 0..SETTINGS.streams {
            drop(client.request(POST, true).unwrap());
            running.push(server.next().await);
        }
        assert_eq!(client.request(POST, true).unwrap().head().await.err(), Some(Error::Refused));
        running.pop();
        let _taken = (client.request(POST, true).unwrap(), server.next().await);
    });
}

#[test]
fn a_stopping_server_answers_what_was_on_its_way_and_then_closes() {
    paused(async {
        let (client, mut server) = pair();
        sleep(Duration::from_millis(1)).await;
        server.stop.send(()).unwrap();
        let mut stream = client.request(POST, true).unwrap();
        let mut reply = server.requests.recv().await.unwrap().1;
        sleep(Duration::from_secs(100)).await;
        assert!(!client.is_open() && client.request(POST, true).is_err());
        reply.send_fields(OK, true).unwrap();
        drop(reply);
        assert!(stream.head().await.is_ok());
        server.task.await.unwrap();
    });
}

#[test]
fn a_silent_peer_is_given_up_and_an_idle_one_is_kept_for_its_time() {
    paused(async {
        let ((near, _frozen), began) = (duplex(1 << 16), Instant::now());
        let silent = client(near);
        assert_eq!(silent.request(POST, true).unwrap().head().await.err(), Some(Error::Lost));
        assert_eq!(began.elapsed().as_secs(), 7);

        let (client, server) = pair();
        sleep(SETTINGS.idle - SETTINGS.silence).await;
        assert!(client.is_open() && client.is_responsive());
        server.task.await.unwrap();
        assert!(!client.is_open());
    });
}

#[test]
fn a_peer_cannot_make_a_server_hold_much_for_little() {
    let long_field = [&[0x40, 1, b'x', 0x7f, 0xa1, 0x1e][..], &[b'x'; 4000]].concat();
    // Each head has 20 kB, and takes 14 bytes to send.
    let heads = (1..40).flat_map(|id| frame(1, 4, 2 * id + 1, &[0xbe; 5]));
    let recalled = frame(1, 4, 1, &long_field).into_iter().chain(heads).collect();
    let unread_answers = frame(6, 0, 0, &[0; 8]).repeat(50_000);
    for flood in [recalled, unread_answers] {
        paused(async {
            let ((mut socket, server), began) = (server(1 << 16), Instant::now());
            _ = socket.write_all(&[HELLO, &flood].concat()).await;
            server.task.await.unwrap();
            assert!(began.elapsed() < SETTINGS.silence);
        });
    }
}

#[test]
fn a_client_that_repeats_a_long_header_for_ever_is_served() {
    paused(async {
        let (socket, mut server) = server(1 << 16);
        let (sender, driver) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(driver);
        for _ in 0..1000 {
            let request = http::Request::get("http://a/").header("x-a", "a".repeat(2000)).body(());
            let mut sender = sender.clone().ready().await.unwrap();
            let (reply, _) = sender.send_request(request.unwrap(), true).unwrap();
            server.next().await.send_fields(OK, true).unwrap();
            assert_eq!(reply.await.unwrap().status(), 200);
        }
    });
}

#[test]
fn a_peer_that_floods_or_overruns_is_cut_off() {
    let repeat = |first: Vec<u8>, again: Vec<u8>| [first, again.repeat(1 << 20)].concat();
    let window = |bytes: u8| frame(4, 0, 0, &[0, 4, 0, 0, 0, bytes]);
    for flood in [
        repeat(Vec::new(), frame(6, 0, 0, &[0; 8])),
        repeat(frame(1, 0, 1, &[0x83]), frame(9, 0, 1, &[0x83])),
        repeat(frame(1, 0, 1, &[0x83]), frame(9, 0, 1, &[])),
        repeat(Vec::new(), [window(1), window(2)].concat()),
    ] {
        paused(async {
            let ((mut socket, server), began) = (server(1 << 16), Instant::now());
            _ = socket.write_all(&[HELLO, &flood].concat()).await;
            server.task.await.unwrap();
            assert!(began.elapsed() < SETTINGS.silence);
        });
    }
    paused(async {
        let (mut socket, mut server) = server(1 << 20);
        // A field of 4,000 bytes, named a hundred times; a line break; and a body past its window.
        let bomb = [&[0x40, 1, b'x', 0x7f, 0xa1, 0x1e][..], &[b'x'; 4000], &[0xbe; 100]].concat();
        let frames =
            [frame(1, 4, 1, &bomb), frame(1, 4, 3, b"\0\x01x\x02\r\n"), frame(1, 4, 5, &[0xbe])];
        let overrun = frame(0, 0, 5, &[0; 16_000]).repeat(7);
        socket.write_all(&[HELLO, &frames.concat(), &overrun].concat()).await.unwrap();
        let (head, mut stream) = server.requests.recv().await.unwrap();
        assert_eq!(
            (head.get("x").map(<[u8]>::len), stream.closed().await),
            (Some(4000), Error::Reset)
        );
        let mut answers = Vec::new();
        socket.read_to_end(&mut answers).await.unwrap();
        let resets =
            [(1, 1), (3, 1), (5, 3)].map(|(id, code)| frame(3, 0, id, &[0, 0, 0, code])).concat();
        assert!(answers.windows(resets.len()).any(|bytes| bytes == resets));
    });
}

#[test]
fn open_streams_make_no_room_for_unread_answers_to_pings() {
    paused(async {
        let ((mut socket, server), began) = (server(1 << 12), Instant::now());
        let heads = (0..SETTINGS.streams).flat_map(|id| frame(1, 4, 2 * id + 1, &[0x83]));
        // Their answers would fit in what is allowed for the streams' heads and data.
        let pings = frame(6, 0, 0, &[0; 8]).repeat(15_000);
        _ = socket.write_all(&[HELLO, &Vec::from_iter(heads), &pings].concat()).await;
        server.task.await.unwrap();
        assert!(began.elapsed() < SETTINGS.silence);
    });
}

/// Shows what its connection holds, and stops it from reading while that is over a limit.
struct Gauge(watch::Sender<usize>, usize);

impl Room for Gauge {
    fn may_hold(&mut self, _: &Context, bytes: usize) -> bool {
        self.0.send(bytes).is_ok()
    }

    fn may_read_on(&mut self) -> bool {
        *self.0.borrow() <= self.1
    }
}

/// A client, and the server's end of each of its requests. The server's socket needs flushing, as TLS does.
fn pair_within(
    pipe_bytes: usize,
    room: impl Room + Send + 'static,
) -> (Client, mpsc::UnboundedReceiver<Stream>) {
    let ((near, far), (begun, requests)) = (duplex(pipe_bytes), mpsc::unbounded_channel());
    let accept = move |_, stream| drop(begun.send(stream));
    tokio::spawn(serve_within(BufWriter::new(far), Vec::new(), SETTINGS, pending(), accept, room));
    (client(near), requests)
}

#[test]
fn a_server_is_told_what_is_unread_and_can_stop_more_from_coming() {
    paused(async {
        let (gauge, held) = watch::channel(0);
        let (client, mut requests) = pair_within(4096, Gauge(gauge, 200_000));
        for _ in 0..20 {
            let mut upload = client.request(POST, false).unwrap();
            tokio::spawn(
                async move { (upload.send(&body(50_000), true).await, upload.closed().await) },
            );
            sleep(SETTINGS.gather).await;
        }
        sleep(SETTINGS.silence / 2).await;
        assert!((200_000..350_000).contains(&*held.borrow()), "{held:?}");
        for _ in 0..20 {
            assert_eq!(read_all(&mut requests.recv().await.unwrap()).await, Ok(body(50_000)));
        }
        sleep(SETTINGS.silence / 2).await;
        assert!(*held.borrow() < 10_000, "{held:?}");
    });
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 48, ..Default::default() })]

    #[test]
    fn spliced_data_arrives_whole_and_in_order_and_small_pieces_need_no_task(
        pieces in vec((1..30_000usize, 0..3u64), 1..60),
        pipe in 100..40_000usize,
        reader_pause in 0..200u64,
        sweep_pause in 0..900u64,
    ) {
        paused(async {
            let ((link, mut gateway), (wallet, mut requests)) = (pair(), pair_within(pipe, ()));
            let (mut reply, mut inner) = (wallet.request(POST, true).unwrap(), link.request(POST, true).unwrap());
            let (mut outer, mut source) = (requests.recv().await.unwrap(), gateway.next().await);
            let pieces = [pieces, vec![(1, 500); 200]].concat();
            let whole = body(pieces.iter().map(|(bytes, _)| bytes).sum());
            let sending = async {
                let mut rest = &whole[..];
                source.send_fields(OK, false).unwrap();
                for (bytes, pause) in &pieces {
                    source.send(rest.split_off(..*bytes).unwrap(), false).await.unwrap();
                    sleep(Duration::from_millis(*pause)).await;
                }
                source.send(&[], true).await.unwrap();
            };
            let passing = async {
                outer.send_fields(OK, false).unwrap();
                let sweep = Arc::new(Sweep::default());
                inner.splice_to(&outer, &sweep);
                tokio::spawn(async move {
                    loop {
                        sweep.write_for(Duration::ZERO).await;
                        sleep(Duration::from_millis(sweep_pause)).await;
                    }
                });
                let (mut piece, mut single_bytes) = (Vec::new(), 0);
                while inner.read(&mut piece).await.unwrap() {
                    single_bytes += usize::from(piece.len() == 1);
                    outer.send(&std::mem::take(&mut piece), false).await.unwrap();
                }
                outer.send(&[], true).await.unwrap();
                single_bytes
            };
            let reading = async {
                let mut all = Vec::new();
                while reply.read(&mut all).await.unwrap() {
                    sleep(Duration::from_millis(reader_pause)).await;
                }
                all
            };
            let ((), single_bytes, all) = tokio::join!(sending, passing, reading);
            assert!(all == whole && single_bytes < 20, "{single_bytes}");
        });
    }
}

#[test]
fn a_tap_gets_frames_in_order_with_its_window_and_hears_of_the_end() {
    /// What it has taken or been read, and whether it has heard of the end.
    #[derive(Default)]
    struct Picky(std::sync::Mutex<(Vec<u8>, bool)>);

    impl quietmeter_mux::Tap for Picky {
        fn offer(&self, data: &[u8]) -> bool {
            (!data[0].is_multiple_of(100)).then(|| self.0.lock().unwrap().0.extend(data)).is_some()
        }

        fn ended(&self) {
            self.0.lock().unwrap().1 = true;
        }
    }

    paused(async {
        let ((client, mut server), tap) = (pair(), std::sync::Arc::<Picky>::default());
        let (mut reply, mut source) = (client.request(POST, true).unwrap(), server.next().await);
        let whole = Vec::from_iter((0..=255).flat_map(|byte| [byte; 1500]));
        source.send_fields(OK, false).unwrap();
        reply.tap(tap.clone());
        let sending = async {
            for frame in whole.chunks(1500) {
                source.send(frame, false).await.unwrap();
                sleep(Duration::from_millis(u64::from(frame[0] % 2))).await;
            }
            assert!(!tap.0.lock().unwrap().1);
            source.send(&[], true).await.unwrap();
        };
        let reading = async {
            let (mut piece, mut bytes) = (Vec::new(), 0);
            while reply.read(&mut piece).await.unwrap() {
                bytes += piece.len();
                tap.0.lock().unwrap().0.append(&mut piece);
            }
            bytes
        };
        let ((), read) = tokio::join!(sending, reading);
        assert!(*tap.0.lock().unwrap() == (whole, true) && read < 20_000, "{read}");
    });
}

#[test]
fn steady_pieces_wait_for_the_sweep_in_one_place_and_first_long_and_last_ones_do_not() {
    paused(async {
        let ((link, mut gateway), (wallet, mut requests)) = (pair(), pair_within(1 << 16, ()));
        let (mut reply, mut inner) =
            (wallet.request(POST, true).unwrap(), link.request(POST, true).unwrap());
        let (mut outer, mut source) = (requests.recv().await.unwrap(), gateway.next().await);
        let sweep = Arc::new(Sweep::default());
        source.send_fields(OK, false).and(outer.send_fields(OK, false)).unwrap();
        inner.splice_to(&outer, &sweep);
        tokio::spawn(async move { outer.send(&read_all(&mut inner).await?, true).await });
        // Sends pieces, and says how many bytes have come out since it last looked.
        let mut pass = async |pieces: &[usize], ends| {
            for bytes in pieces {
                sleep(SETTINGS.gather).await;
                source.send(&body(*bytes), ends).await.unwrap();
            }
            sleep(SETTINGS.gather).await;
            let mut came = Vec::new();
            _ = timeout(SETTINGS.gather, reply.read(&mut came)).await;
            came.len()
        };
        assert_eq!(pass(&[7], false).await, 7);
        assert_eq!((pass(&[10, 20, 30], false).await, sweep.backlog().0), (0, 1));
        sweep.write_for(Duration::ZERO).await;
        assert_eq!((pass(&[], false).await, sweep.backlog().0), (60, 0));
        assert_eq!(pass(&[1, SWEPT_BYTES], false).await, 1 + SWEPT_BYTES);
        assert_eq!(pass(&[2], false).await, 0);
        assert_eq!(pass(&[3], true).await, 5);
    });
}

#[test]
fn after_a_refusal_a_body_waits_until_the_server_wants_it() {
    paused(async {
        let (client, mut server) = pair();
        let mut arrive = async || {
            let mut upload = client.request(POST, false).unwrap();
            tokio::spawn(
                async move { (upload.send(&body(50_000), true).await, upload.closed().await) },
            );
            let mut request = server.next().await;
            sleep(SETTINGS.gather).await;
            let mut came = Vec::new();
            request.read(&mut came).await.unwrap();
            (request, came)
        };
        let mut narrow_ones = 0;
        // More rounds than the client would bear changes of its window.
        for _ in 0..50 {
            arrive().await.0.narrow_uploads();
            sleep(SETTINGS.gather).await;
            let (mut request, mut came) = arrive().await;
            narrow_ones += usize::from(came.len() == 1024);
            request.restore_uploads();
            came.extend(read_all(&mut request).await.unwrap());
            assert_eq!(came, body(50_000));
        }
        assert_eq!(narrow_ones, 16);
    });
}

#[test]
fn the_h2_crate_bears_a_narrow_window_and_no_upload_under_way_gets_one() {
    paused(async {
        let (socket, mut server) = server(4096);
        let (mut client, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        let mut begin = async || {
            let request = http::Request::post("http://a/").body(()).unwrap();
            (client.send_request(request, false).unwrap(), server.next().await)
        };
        let ((_reply, mut upload), mut running) = begin().await;
        begin().await.1.narrow_uploads();
        sleep(SETTINGS.gather).await;
        upload.send_data(body(50_000).into(), true).unwrap();
        assert_eq!(read_all(&mut running).await, Ok(body(50_000)));

        begin().await.1.narrow_uploads();
        sleep(SETTINGS.gather).await;
        let ((reply, mut upload), mut refused) = begin().await;
        upload.send_data(body(50_000).into(), true).unwrap();
        refused.send_fields([(":status", &b"503"[..])], false).unwrap();
        refused.send(b"why", true).await.unwrap();
        drop(refused);
        sleep(SETTINGS.gather).await;
        let mut why = reply.await.unwrap().into_body();
        assert_eq!(why.data().await.unwrap().unwrap(), "why");
        assert!(why.data().await.is_none());

        let (((_reply, mut upload), mut request), mut came) = (begin().await, Vec::new());
        upload.send_data(body(50_000).into(), true).unwrap();
        sleep(SETTINGS.gather).await;
        assert!(request.read(&mut came).await.unwrap() && came.len() == 1024);
        request.restore_uploads();
        assert_eq!(read_all(&mut request).await.unwrap().len(), 50_000 - 1024);
    });
}

#[test]
fn a_server_that_drains_waits_for_a_slow_peer_to_take_its_last_bytes() {
    paused(async {
        let ((near, slow), (far, mut server)) = (duplex(4096), server(4096));
        let ((mut up, mut down_to), (mut down, mut up_to)) =
            (tokio::io::split(slow), tokio::io::split(far));
        tokio::spawn(async move { tokio::io::copy(&mut up, &mut up_to).await });
        tokio::spawn(async move {
            let mut piece = [0; 1000];
            while let Ok(length @ 1..) = down.read(&mut piece).await {
                sleep(Duration::from_millis(300)).await;
                _ = down_to.write_all(&piece[..length]).await;
            }
        });
        let client = client(near);
        let mut asking = client.request(POST, true).unwrap();
        let mut answering = server.next().await;
        server.stop.send(()).unwrap();
        sleep(Duration::from_secs(2)).await;
        answering.send_fields(OK, false).unwrap();
        answering.send(&[7; 60_000], true).await.unwrap();
        drop(answering);
        assert_eq!(read_all(&mut asking).await.map(|body| body.len()), Ok(60_000));
    });
}

#[test]
fn a_patient_client_keeps_its_streams_through_a_long_silence_and_no_longer() {
    paused(async {
        let (near, _silent) = duplex(4096);
        let (client, began) = (client(near), Instant::now());
        client.keep_streams_through(10 * SETTINGS.silence);
        assert_eq!(client.request(POST, true).unwrap().closed().await, Error::Lost);
        assert_eq!(began.elapsed().as_secs() / SETTINGS.silence.as_secs(), 10);
    });
}

#[test]
fn nor_does_it_keep_pinging_a_server_that_works_in_silence() {
    paused(async {
        let (near, far) = duplex(1 << 16);
        let (client, (mut heard, mut said)) = (client(near), tokio::io::split(far));
        client.keep_streams_through(10 * SETTINGS.silence);
        let mut asking = client.request(POST, true).unwrap();
        said.write_all(&frame(4, 0, 0, &[])).await.unwrap();
        let mut pings = 0;
        let answer_pings = async {
            let mut bytes = [0; 4096];
            loop {
                let length = heard.read(&mut bytes).await.unwrap();
                if bytes[..length].ends_with(&frame(6, 0, 0, &[0; 8])) {
                    pings += 1;
                    said.write_all(&frame(6, 1, 0, &[0; 8])).await.unwrap();
                }
            }
        };
        tokio::select! {
            _ = asking.closed() => panic!("the call was lost"),
            _ = timeout(12 * SETTINGS.silence, answer_pings) => {}
        }
        assert_eq!(pings, 2);
    });
}

#[test]
fn a_download_is_held_up_at_its_server_even_while_it_is_read_and_a_chat_is_not() {
    paused(async {
        for (piece, is_held_up) in [(100, false), (60_000, true)] {
            let (client, mut server) = pair();
            let mut asking = client.request(POST, true).unwrap();
            let mut answering = server.next().await;
            answering.send_fields(OK, false).unwrap();
            let answer = async {
                for _ in 0..240_000 / piece {
                    answering.send(&vec![7; piece], false).await.unwrap();
                    sleep(Duration::from_millis(20)).await;
                }
                assert_eq!(client.holds_a_reply_up(), is_held_up);
                answering.send(&[], true).await.unwrap();
            };
            assert!(tokio::join!(read_all(&mut asking), answer).0.is_ok());
            assert!(!client.holds_a_reply_up());
        }
    });
}

struct Patient;

impl Room for Patient {
    fn may_hold(&mut self, _: &Context, _: usize) -> bool {
        true
    }

    fn may_read_on(&mut self) -> bool {
        true
    }

    fn patience(&self) -> Duration {
        10 * SETTINGS.silence
    }
}

#[test]
fn a_patient_server_bears_a_long_silence_and_no_longer() {
    paused(async {
        let ((mut near, far), began) = (duplex(4096), Instant::now());
        near.write_all(HELLO).await.unwrap();
        serve_within(far, Vec::new(), SETTINGS, pending(), |_, _| {}, Patient).await;
        assert_eq!(began.elapsed().as_secs() / SETTINGS.silence.as_secs(), 10);
    });
}

#[test]
fn a_widened_stream_takes_that_much_more_before_it_is_read() {
    paused(async {
        let ((client, mut server), body) = (pair(), vec![7; 10 * SETTINGS.window as usize]);
        let mut stream = client.request(POST, true).unwrap();
        stream.widen(9 * SETTINGS.window);
        let mut theirs = server.next().await;
        theirs.send_fields(OK, false).unwrap();
        theirs.send(&body, true).await.unwrap();
        assert!(read_all(&mut stream).await == Ok(body));
    });
}

#[tokio::test(start_paused = true)]
async fn a_reply_brings_only_its_opening_until_it_is_read() {
    let (socket, mut server) = server(4096);
    let (client, driver) = quietmeter_mux::connect_narrowly(socket, SETTINGS, 20_000);
    tokio::spawn(driver);
    let (mut asked, mut served) = (client.request(POST, true).unwrap(), server.next().await);
    served.send_fields(OK, false).unwrap();
    tokio::spawn(async move { served.send(&vec![0; 1 << 20], true).await });
    for window in [20_000, 100_000, 100_000] {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(asked.unread(), window);
        asked.read(&mut Vec::new()).await.unwrap();
    }
}

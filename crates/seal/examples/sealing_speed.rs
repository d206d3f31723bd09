//! What sealing costs a gateway and a wallet, in time and in bytes, beside the `ohttp` crate.

use std::hint::black_box;
use std::time::Instant;

use futures_util::{AsyncReadExt, AsyncWriteExt, FutureExt};
use ohttp::hpke::{Aead, Kdf, Kem};
use quietmeter_protocol::{DeploymentId, HeadKey};
use quietmeter_seal::{KeySecret, OpeningKey};

/// The best of five rounds, in microseconds.
fn time<T>(mut work: impl FnMut() -> T) -> f64 {
    let round = |_| {
        let started = Instant::now();
        (0..1000).for_each(|_| drop(black_box(work())));
        started.elapsed().as_secs_f64() * 1e3
    };
    (0..5).map(round).fold(f64::MAX, f64::min)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (head_key, id) = (HeadKey::from_seed(&[1; 32]), DeploymentId([2; 32]));
    let key =
        OpeningKey::new(&KeySecret::generate(1, 99, &head_key, &id), &id, &head_key.public())?;
    for bytes in [1 << 10, 100_000] {
        let body = vec![b'x'; bytes];
        let seal = || key.public().seal("POST", "/v1/chat/completions", [], &body).0;
        let sealed = seal();
        let (sealing, opening) = (time(seal), time(|| key.open(sealed.clone())));
        let together = time(|| key.open_all(vec![sealed.clone(); 8])) / 8.0;
        println!("{bytes} bytes, eight together: open {together:.1} µs each");
        println!("{bytes} bytes: {} sealed; seal {sealing:.1} µs, open {opening:.1}", sealed.len());
    }
    let (_, mut writer) = key.open(key.public().seal("GET", "/", [], b"").0)?;
    writer.piece(&[0; 200]);
    let sealed = writer.piece(&[0; 200]).len();
    println!("an event of 200 bytes: {sealed} sealed; {:.2} µs", time(|| writer.piece(&[0; 200])));

    let suite = ohttp::SymmetricSuite::new(Kdf::HkdfSha256, Aead::Aes128Gcm);
    let config = ohttp::KeyConfig::new(1, Kem::XWing, vec![suite])?;
    let mut sealed = Vec::new();
    let client = ohttp::ClientRequest::from_encoded_config(&config.encode()?)?;
    let mut client = client.encapsulate_stream(&mut sealed)?;
    client.write_all(&[0; 2048]).now_or_never().transpose()?;
    client.close().now_or_never().transpose()?;
    drop(client);
    let server = ohttp::Server::new(config)?;
    let open = || {
        server.clone().decapsulate_stream(&sealed[..]).read_to_end(&mut Vec::new()).now_or_never()
    };
    assert!(matches!(open(), Some(Ok(2048))));
    println!("the ohttp crate: open {:.1} µs", time(open));
    Ok(())
}

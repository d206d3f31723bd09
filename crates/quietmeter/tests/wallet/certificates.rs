//! What a wallet and a relay make of the certificates that they are told to trust.

use std::fs;

use quietmeter::local::Shape;
use quietmeter_deploy::Tls;
use rcgen::{CertificateParams, DnType, IsCa, Issuer, KeyPair};

use super::*;

fn of_a_server(name: &str) -> Result<CertificateParams> {
    let mut params = CertificateParams::new([name.into()])?;
    params.is_ca = IsCa::ExplicitNoCa;
    params.distinguished_name.push(DnType::CommonName, name);
    Ok(params)
}

#[tokio::test]
async fn a_servers_certificate_vouches_for_no_other_and_a_relay_follows_its_file() -> Result<()> {
    let files = tempfile::tempdir()?;
    let [chain, key_file, named] = ["chain", "key", "named"].map(|it| files.path().join(it));
    let (signer, signers_key, key) =
        (of_a_server("signer.invalid")?, KeyPair::generate()?, KeyPair::generate()?);
    fs::write(&named, signer.self_signed(&signers_key)?.pem())?;
    let shown = of_a_server("127.0.0.1")?.signed_by(&key, &Issuer::new(signer, signers_key))?;
    fs::write(&chain, shown.pem())?;
    fs::write(&key_file, key.serialize_pem())?;
    let tls = Some(Tls { chain: chain.clone(), key: key_file });
    let testbed = common::start(Shape { tls, relays: 0, ..Shape::default() }).await;
    let (cli, gateway) = (Cli(testbed.scratch("w")), &testbed.gateways()[0]);
    let init = async |ca: &Path| {
        cli.run(&["init", gateway, "--direct", "--ca", ca.to_str().unwrap()]).await
    };
    assert_fails_with(init(&named).await, "from nobody whom the wallet trusts");
    init(&chain).await?;

    let mut relay = Command::new(env!("CARGO_BIN_EXE_quietmeter"));
    relay.args(["relay", "--listen", "127.0.0.1:0", "--threads", "1", gateway, "--ca"]).arg(&named);
    let mut relay =
        relay.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn()?;
    let mut log = BufReader::new(relay.stderr.take().unwrap()).lines();
    let mut said = BufReader::new(relay.stdout.take().unwrap()).lines();
    let follows = async {
        while !log.next_line().await?.context("it ended")?.contains("UnknownIssuer") {}
        fs::write(&named, shown.pem())?;
        said.next_line().await?.context("it ended")
    };
    let line = tokio::time::timeout(quietmeter_testkit::PATIENCE, follows).await??;
    assert!(line.starts_with("ready "));
    Ok(())
}

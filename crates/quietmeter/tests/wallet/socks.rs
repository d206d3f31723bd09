//! A SOCKS5 proxy that accepts any user name, and resolves every host to a port on loopback.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// A connection as the proxy saw it.
pub struct Tunnel {
    pub credentials: Vec<u8>,
    pub host: String,
    pub client_hello: Vec<u8>,
}

type Seen = Arc<Mutex<Vec<Tunnel>>>;

/// Returns its address and its record.
pub async fn start(
    port_of: impl Fn(&str) -> u16 + Clone + Send + 'static,
) -> Result<(String, Seen)> {
    let (listener, seen) = (TcpListener::bind("127.0.0.1:0").await?, Seen::default());
    let (address, record) = (listener.local_addr()?.to_string(), seen.clone());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(tunnel(client, port_of.clone(), record.clone()));
        }
    });
    Ok((address, seen))
}

async fn field(client: &mut TcpStream, skip: usize) -> Result<Vec<u8>> {
    client.read_exact(&mut vec![0; skip]).await?;
    let mut bytes = vec![0; client.read_u8().await?.into()];
    client.read_exact(&mut bytes).await?;
    Ok(bytes)
}

async fn tunnel(mut client: TcpStream, port_of: impl Fn(&str) -> u16, seen: Seen) -> Result<()> {
    field(&mut client, 1).await?;
    client.write_all(&[5, 2]).await?;
    let credentials = [field(&mut client, 1).await?, field(&mut client, 0).await?].concat();
    client.write_all(&[1, 0]).await?;
    let host = String::from_utf8(field(&mut client, 4).await?)?;
    client.read_u16().await?;
    let port = port_of(&host);
    let mut gateway = TcpStream::connect(("127.0.0.1", port)).await?;
    client.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).await?;
    let mut client_hello = vec![0; 4096];
    let length = client.peek(&mut client_hello).await?;
    client_hello.truncate(length);
    seen.lock().unwrap().push(Tunnel { credentials, host, client_hello });
    Ok(tokio::io::copy_bidirectional(&mut client, &mut gateway).await.map(drop)?)
}

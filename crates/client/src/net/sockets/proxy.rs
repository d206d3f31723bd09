//! Reaching an address: through the wallet's SOCKS5 proxy, the environment's proxy, or neither.

use std::sync::Once;

use bytes::Bytes;
use http::header::{HOST, PROXY_AUTHORIZATION};
use http_body_util::Empty;
use hyper::client::conn::http1;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use quietmeter_client_core::address::Address;
use quietmeter_client_core::options::Options;
use quietmeter_protocol::port_in;
use tokio::net::{TcpStream, ToSocketAddrs};
use tokio_socks::tcp::Socks5Stream;

use super::{Io, describe};
use crate::platform;

pub(super) struct Proxies {
    socks5: Option<String>,
    /// The variable that applies to `http://` URLs and to `https://` ones, each with its value.
    named: [Option<(&'static str, String)>; 2],
    no_proxy: String,
    options: Options,
    passed_over: Once,
}

impl Proxies {
    /// Whichever variable names a proxy, the owner expects to be seen only through it.
    pub fn new(
        socks5: Option<String>,
        variable: impl Fn(&str) -> Option<String>,
        options: &Options,
    ) -> Self {
        let value = |name: &str| {
            let spellings = [name.to_ascii_lowercase(), name.to_owned()].into_iter();
            spellings.filter_map(|name| variable(&name)).find(|value| !value.trim().is_empty())
        };
        let first = |names: [&'static str; 3]| {
            names.into_iter().find_map(|name| Some((name, value(name)?.trim().to_owned())))
        };
        let named = [
            first(["HTTP_PROXY", "ALL_PROXY", "HTTPS_PROXY"]),
            first(["HTTPS_PROXY", "ALL_PROXY", "HTTP_PROXY"]),
        ];
        let no_proxy = value("NO_PROXY").unwrap_or_default();
        Self { socks5, named, no_proxy, options: options.clone(), passed_over: Once::new() }
    }

    /// The environment's proxy for `to`, with its variable. One that cannot be used is an error.
    pub fn named_for(&self, to: &Address) -> Result<Option<(&'static str, Intercept)>, String> {
        let Some((name, value)) = &self.named[usize::from(to.tls)] else { return Ok(None) };
        let url = to.url.parse().map_err(describe)?;
        let through = |proxy: &str| {
            Matcher::builder().all(proxy).no(self.no_proxy.as_str()).build_lossy().intercept(&url)
        };
        if through("http://any").is_none() {
            return Ok(None);
        }
        if to.is_on_this_machine() {
            let note =
                format!("not using the proxy in {name} for {}, which is this machine", to.host);
            self.passed_over.call_once(|| self.options.say(note));
            return Ok(None);
        }
        let usable = through(value).filter(|proxy| {
            matches!(proxy.uri().scheme_str(), Some("http" | "socks5" | "socks5h"))
        });
        let unusable = || format!("{name} must be an http:// or socks5:// URL, or be unset");
        let proxy = usable.ok_or_else(unusable)?;
        // The matcher has dropped an unreadable port, so it is looked for in the variable itself.
        let address = value.split_once("://").map_or(&**value, |(_, address)| address);
        port_in(address.split(['/', '?', '#']).next().unwrap_or_default())
            .map_err(|cause| format!("the proxy in {name} cannot be used: {cause}"))?;
        Ok(Some((name, proxy)))
    }

    pub fn has_one_for(&self, to: &Address) -> bool {
        self.socks5.is_some() || matches!(self.named_for(to), Ok(Some(_)))
    }

    pub async fn reach(&self, to: &Address) -> Result<Box<dyn Io>, String> {
        if let Some(proxy) = &self.socks5 {
            let tunnel = async { socks5(tcp(proxy).await?, None, to).await };
            return tunnel.await.map_err(|cause| format!("SOCKS5 proxy {proxy}: {cause}"));
        }
        let Some((name, proxy)) = self.named_for(to)? else {
            return Ok(Box::new(tcp((to.host.as_str(), to.port)).await?));
        };
        let (url, is_http) = (proxy.uri(), proxy.uri().scheme_str() == Some("http"));
        let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
        let port = url.port_u16().unwrap_or(if is_http { 80 } else { 1080 });
        let tunnel = async {
            let stream = tcp((host, port)).await?;
            match is_http {
                true => connect(stream, &proxy, to).await,
                false => socks5(stream, proxy.raw_auth(), to).await,
            }
        };
        tunnel.await.map_err(|cause| format!("the proxy in {name}: {cause}"))
    }
}

async fn tcp(to: impl ToSocketAddrs) -> Result<TcpStream, String> {
    let stream = quietmeter_dial::connect(to).await.map_err(describe)?;
    stream.set_nodelay(true).map_err(describe)?;
    platform::hold_little_unsent(&stream).map_err(describe)?;
    platform::keep_alive(&stream).map_err(describe)?;
    Ok(stream)
}

/// Tor gives each pair of credentials its own circuit. The proxy resolves the name.
async fn socks5(
    proxy: TcpStream,
    credentials: Option<(&str, &str)>,
    to: &Address,
) -> Result<Box<dyn Io>, String> {
    let fresh = [(); 2].map(|()| hex::encode(rand::random::<[u8; 16]>()));
    let (user, password) = credentials.unwrap_or((&fresh[0], &fresh[1]));
    let target = (to.host.as_str(), to.port);
    let stream = Socks5Stream::connect_with_password_and_socket(proxy, target, user, password);
    Ok(Box::new(stream.await.map_err(|cause| cause.to_string())?.into_inner()))
}

/// A tunnel, even for `http://`, so that the proxy adds no header.
async fn connect(
    stream: TcpStream,
    proxy: &Intercept,
    to: &Address,
) -> Result<Box<dyn Io>, String> {
    let (mut sender, driver) = http1::handshake(TokioIo::new(stream)).await.map_err(describe)?;
    tokio::spawn(driver.with_upgrades());
    let host = if to.host.contains(':') { format!("[{}]", to.host) } else { to.host.clone() };
    let target = format!("{host}:{}", to.port);
    let mut request = http::Request::connect(&target).header(HOST, &target);
    if let Some(credentials) = proxy.basic_auth() {
        request = request.header(PROXY_AUTHORIZATION, credentials);
    }
    let request = request.body(Empty::<Bytes>::new()).map_err(describe)?;
    let reply = sender.send_request(request).await.map_err(describe)?;
    if !reply.status().is_success() {
        return Err(format!("it answered {}", reply.status()));
    }
    Ok(Box::new(TokioIo::new(hyper::upgrade::on(reply).await.map_err(describe)?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn proxy_for(url: &str, environment: &[(&str, &str)]) -> Result<Option<String>, String> {
        let variable = |name: &str| {
            environment.iter().find(|(set, _)| *set == name).map(|(_, value)| value.to_string())
        };
        let proxies = Proxies::new(None, variable, &Options::default());
        let found = proxies.named_for(&Address::parse(url).unwrap())?;
        Ok(found.map(|(_, proxy)| proxy.uri().to_string()))
    }

    #[test]
    fn a_proxy_is_used_or_refused_unless_the_host_is_exempt() {
        let both = [("https_proxy", "s:1"), ("HTTP_PROXY", "http://p:2"), ("HTTPS_PROXY", "")];
        assert_eq!(proxy_for("https://g", &both), Ok(Some("http://s:1/".into())));
        assert_eq!(proxy_for("http://g", &both), Ok(Some("http://p:2/".into())));
        assert_eq!(proxy_for("http://g", &both[..1]), Ok(Some("http://s:1/".into())));
        assert_eq!(proxy_for("http://127.0.0.1:1", &both), Ok(None));
        assert_eq!(proxy_for("https://a.g", &[both[0], ("no_proxy", "x, .g")]), Ok(None));
        for unusable in
            ["socks4://p", "https://p", "ftp://p", "two words", "p:80800", "socks5://p:9o50"]
        {
            let refusal = proxy_for("https://g", &[("ALL_PROXY", unusable)]).unwrap_err();
            assert!(refusal.contains("ALL_PROXY"), "{unusable}");
        }
    }
}

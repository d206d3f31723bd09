//! `wallet call` and `wallet sign`: one request, described as it would be to curl.

use std::io::{self, IsTerminal, Read};

use anyhow::{Context, bail, ensure};
use http::header::{CONTENT_TYPE, LOCATION};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use quietmeter_meter::form::Part;
use quietmeter_wallet::{Bytes, Options, Request, Wallet, limits};
use quietmeter_wallet_core::request::{JSON, form};
use tokio::io::AsyncWriteExt;

use super::show::basis;
use super::{explained, print, say, upkeep};
use crate::providers::{Name, Providers};
use crate::serve::choice::choose;
use crate::unix::Interrupts;

#[derive(Debug, clap::Args)]
pub(super) struct RequestArgs {
    /// Such as /v1/chat/completions, with any query
    path: String,
    /// The body. @FILE reads it from a file, and @- from stdin
    #[arg(long, short, value_name = "BODY", allow_hyphen_values = true)]
    data: Option<String>,
    /// [default: POST with a body, and GET without]
    #[arg(long, short = 'X', value_parser = method)]
    method: Option<Method>,
    /// Such as 'Content-Type: audio/wav'. Without that one, a body is JSON. May be repeated
    #[arg(long, short = 'H', value_name = "NAME: VALUE", value_parser = header)]
    header: Vec<(HeaderName, HeaderValue)>,
}

#[derive(Debug, clap::Args)]
pub(super) struct CallArgs {
    #[command(flatten)]
    request: RequestArgs,
    /// A field of a multipart form, in place of --data. NAME=@FILE uploads a file. May be repeated
    #[arg(long, short = 'F', value_name = "NAME=VALUE", conflicts_with = "data")]
    form: Vec<String>,
    /// Print the status and headers on stderr, also of an answer whose body is all that matters
    #[arg(long, short = 'i')]
    show_headers: bool,
}

fn method(typed: &str) -> anyhow::Result<Method> {
    Ok(typed.to_ascii_uppercase().parse()?)
}

fn header(typed: &str) -> anyhow::Result<(HeaderName, HeaderValue)> {
    let (name, value) = typed.split_once(':').context("a header is typed as 'NAME: VALUE'")?;
    Ok((name.trim().parse()?, value.trim().parse()?))
}

/// The text itself, or what `@FILE` or `@-` holds. Reading stops just past the limit on a request.
fn contents(typed: &str) -> anyhow::Result<Vec<u8>> {
    let Some(path) = typed.strip_prefix('@') else { return Ok(typed.into()) };
    let (mut bytes, most) = (Vec::new(), limits::REQUEST_BYTES as u64 + 1);
    let read = match path {
        "-" => io::stdin().take(most).read_to_end(&mut bytes),
        _ => std::fs::File::open(path).and_then(|file| file.take(most).read_to_end(&mut bytes)),
    };
    read.with_context(|| format!("cannot read {path}"))?;
    Ok(bytes)
}

/// A form's content type and body.
fn multipart(fields: &[String]) -> anyhow::Result<(HeaderValue, Vec<u8>)> {
    let mut read = Vec::new();
    for field in fields {
        let (name, value) = field.split_once('=').context("a field is typed as NAME=VALUE")?;
        read.push((name, value.strip_prefix('@').map(str::as_bytes), contents(value)?));
    }
    let parts = read.iter().map(|(name, file_name, content)| Part {
        name,
        file_name: *file_name,
        content_type: None,
        content,
    });
    Ok(form::write(&parts.collect::<Vec<_>>()))
}

impl RequestArgs {
    /// With `providers`, it also says which of them the request names.
    pub fn read(
        self,
        form: &[String],
        providers: Option<&Providers>,
    ) -> anyhow::Result<(Name, Request)> {
        let mut headers = HeaderMap::from_iter(self.header);
        let body = if form.is_empty() {
            self.data.as_deref().map(contents).transpose()?
        } else {
            let (content_type, body) = multipart(form)?;
            headers.insert(CONTENT_TYPE, content_type);
            Some(body)
        };
        if let Some(body) = &body {
            let is_json = *headers.entry(CONTENT_TYPE).or_insert(JSON) == JSON;
            ensure!(
                !is_json || !body.starts_with("\u{feff}".as_bytes()),
                "the body starts with a byte order mark, which JSON does not allow. Save it as plain UTF-8"
            );
        }
        let method = self.method.unwrap_or(if body.is_some() { Method::POST } else { Method::GET });
        let body = Bytes::from(body.unwrap_or_default());
        let as_typed = Request::new(method.clone(), &self.path, &headers, body.clone())?;
        let Some(providers) = providers.filter(|it| it.may_be_several()) else {
            return Ok((Name::default(), as_typed));
        };
        let mut request = http::Request::builder().uri(self.path.replace(' ', "%20")).body(body)?;
        *request.headers_mut() = headers;
        let name = choose(providers, &mut request)?;
        let (head, body) = request.into_parts();
        Ok((name, Request::new(method, &head.uri.to_string(), &head.headers, body)?))
    }
}

/// Whether what was paid for may be at an address that only a header gives, as with a job's result.
fn may_point_elsewhere(status: StatusCode, headers: &HeaderMap) -> bool {
    matches!(status.as_u16(), 201 | 202 | 300..400) || headers.contains_key(LOCATION)
}

fn show_head(status: StatusCode, headers: &HeaderMap) {
    say(&format!("status {status}"));
    for (name, value) in headers {
        say(&format!("{name}: {}", value.as_bytes().escape_ascii()));
    }
}

impl CallArgs {
    /// Unless a provider is `chosen`, the request goes where a proxy would send it.
    pub async fn run(
        self,
        providers: &Providers,
        chosen: Option<Name>,
        options: Options,
    ) -> anyhow::Result<()> {
        let (named, request) =
            self.request.read(&self.form, chosen.is_none().then_some(providers))?;
        let name = providers.expect(chosen.unwrap_or(named))?;
        let options = Options { provider: name.if_added(), ..options };
        let wallet = &Wallet::open_with(&providers.dir_of(&name), options)?;
        let mut interrupts = Interrupts::catch()?;
        let outcome = tokio::select! {
            outcome = Self::make(wallet, &request, self.show_headers) => Ok(outcome),
            signal = interrupts.next() => Err(signal),
        };
        let outcome = tokio::select! {
            () = wallet.finish_stops() => outcome,
            signal = interrupts.next() => Err(signal),
        };
        outcome.unwrap_or_else(|signal| Interrupts::die_of(signal))
    }

    async fn make(wallet: &Wallet, request: &Request, shows_headers: bool) -> anyhow::Result<()> {
        let answer = wallet.call(request).await;
        let mut answer = answer.map_err(|cause| explained(wallet, cause))?;
        let shows_headers = shows_headers || may_point_elsewhere(answer.status, &answer.headers);
        if shows_headers {
            show_head(answer.status, &answer.headers);
        }
        let (status, mut ends_line, mut is_empty) = (answer.status, true, true);
        let printed = async {
            let mut stdout = tokio::io::stdout();
            while let Some(chunk) = answer.chunk().await? {
                let written = async { stdout.write_all(&chunk).await.and(stdout.flush().await) };
                written.await.context("cannot write to stdout")?;
                ends_line = chunk.ends_with(b"\n");
                is_empty &= chunk.is_empty();
            }
            anyhow::Ok(())
        };
        let printed = printed.await;
        if !ends_line && io::stdout().is_terminal() {
            print("")?;
        }
        if is_empty && !shows_headers {
            show_head(status, &answer.headers);
        }
        let is_sent_on = status.is_redirection() && answer.headers.contains_key(LOCATION);
        if !answer.is_free() {
            match answer.receipt().await {
                Ok(receipt) => {
                    say(&format!("charged {}{}", receipt.charge, basis(receipt.estimated)))
                }
                Err(cause) => say(&cause.to_string()),
            }
        }
        printed?;
        upkeep(wallet).await;
        if is_sent_on {
            bail!(
                "the answer has status {status}. Call its `location`, printed above, since a repeat of this request would run again"
            );
        }
        if !status.is_success() {
            bail!("the answer, printed above, has status {status}");
        }
        Ok(())
    }
}

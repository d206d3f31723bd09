//! The price file that a local cluster starts with.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::join_all;
use http::Request;
use http::header::{AUTHORIZATION, SERVER};
use quietmeter_deploy::{Topology, files};
use quietmeter_meter::SAMPLE_PRICES;
use serde_json::Value;

use crate::fetch;

const PATIENCE: Duration = Duration::from_secs(2);
const USUAL_CONTEXT_TOKENS: u64 = 128_000;

/// What the price file has to say of a backend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Server {
    /// It does not say what it is.
    #[default]
    Other,
    /// It counts as vLLM does.
    Simulated,
    /// It refuses or ignores `cache_salt`, as Ollama and most vendors do.
    Vendor,
    /// The price file's `server` has this `name` for it.
    Known { name: &'static str, context_tokens: Option<u64> },
}

impl Server {
    /// Asks the server at `url` what it is. One that does not say is [`Self::Other`].
    pub async fn at(url: &str, key: Option<&str>) -> Self {
        let known = |name| Self::Known { name, context_tokens: None };
        if let Some(rest) = url.strip_prefix("https://") {
            return match rest.split(['/', ':']).next() {
                Some("api.openai.com") => known("openai"),
                Some("api.anthropic.com") => known("anthropic"),
                _ => Self::Vendor,
            };
        }
        let list = tokio::time::timeout(PATIENCE, list_models(url, key)).await;
        list.ok().and_then(Result::ok).map(|list| Self::of(&list)).unwrap_or_default()
    }

    /// Asks each of a pool's servers. `None` if there is none.
    pub async fn of_pool(
        urls: impl IntoIterator<Item = &String>,
        key_file: Option<&Path>,
    ) -> Option<Self> {
        let key = key_file.and_then(|file| files::read_text(file).ok());
        let all = join_all(urls.into_iter().map(|url| Self::at(url, key.as_deref()))).await;
        all.into_iter().reduce(Self::beside)
    }

    /// What holds for a pool of both.
    fn beside(self, other: Self) -> Self {
        match (self, other) {
            (
                Self::Known { name, context_tokens },
                Self::Known { name: other, context_tokens: more },
            ) if name == other => {
                Self::Known { name, context_tokens: context_tokens.into_iter().chain(more).min() }
            }
            _ if self.may_heed_salts() && other.may_heed_salts() => Self::Other,
            _ => Self::Vendor,
        }
    }

    fn may_heed_salts(self) -> bool {
        matches!(self, Self::Other | Self::Simulated | Self::Known { name: "vllm", .. })
    }

    fn of(list: &http::Response<Bytes>) -> Self {
        let body: Value = serde_json::from_slice(list.body()).unwrap_or_default();
        let model = &body["data"][0];
        // llama.cpp lists nothing while it loads a model.
        let server = list.headers().get(SERVER).and_then(|name| name.to_str().ok());
        let name = match model["owned_by"].as_str().or(server) {
            Some("llamacpp" | "llama.cpp") => "llama.cpp",
            Some("vllm") => "vllm",
            Some("sglang") => "sglang",
            Some("openai" | "system") => "openai",
            Some("library") => return Self::Vendor,
            _ => return Self::Other,
        };
        let context = model["max_model_len"].as_u64().or(model["meta"]["n_ctx"].as_u64());
        Self::Known { name, context_tokens: context.filter(|tokens| *tokens > 0) }
    }

    /// The sample prices for this server. With `any_model`, every name is priced like `sim`.
    pub(super) fn price_file(self, any_model: bool) -> String {
        let salt = SAMPLE_PRICES.split_inclusive('\n').find(|it| it.starts_with("prompt_cache"));
        let salt = salt.expect("the sample has this setting");
        let (settings, context) = match self {
            Self::Other => (format!("{salt}stream_usage = \"at-end\"\n"), None),
            Self::Simulated => (format!("{salt}stream_usage = \"continuous\"\n"), None),
            Self::Vendor => (String::new(), None),
            Self::Known { name, context_tokens } => {
                (format!("server = \"{name}\"\n"), context_tokens)
            }
        };
        let sample = SAMPLE_PRICES.replace(salt, &settings);
        if !any_model {
            // The simulated backend reports the seconds of every transcription.
            return sample.replace("# allow = ", "allow = ");
        }
        let sample = match self {
            // llama.cpp answers to the name `sim` too, and counts only one choice of several.
            Self::Known { name: "llama.cpp", .. } => sample.replace("max_choices = 128\n", ""),
            // These count each choice apart. Of any other, the cheaper reading is taken.
            Self::Simulated | Self::Known { name: "vllm" | "sglang", .. } => sample,
            _ => sample.replace("counts = \"each\"", "counts = \"total\""),
        };
        let context = context.unwrap_or(USUAL_CONTEXT_TOKENS);
        format!(
            "{sample}\n[models.\"*\"]\ninput = \"$1\"\noutput = \"$4\"\ncontext_tokens = {context}\n{settings}"
        )
    }
}

/// Prices a real backend that has taken another's place. Returns false, and changes nothing, unless the
/// price file is gone or still the simulated backend's.
pub async fn reprice(topology: &Topology) -> Result<bool> {
    let (path, backend) = (&topology.prices, &topology.backend);
    if path.exists() && files::read_text(path)? != Server::Simulated.price_file(false) {
        return Ok(false);
    }
    let server = Server::of_pool(&backend.url.0, backend.key_file.as_deref()).await;
    files::write(path, server.unwrap_or_default().price_file(true)).map(|()| true)
}

async fn list_models(url: &str, key: Option<&str>) -> Result<http::Response<Bytes>> {
    let base = url.trim_end_matches('/').trim_end_matches("/v1");
    let mut request = Request::get(format!("{base}/v1/models"));
    if let Some(key) = key {
        request = request.header(AUTHORIZATION, format!("Bearer {}", key.trim()));
    }
    fetch::send(request.body(Bytes::new())?).await
}

#[cfg(test)]
mod tests {
    use quietmeter_meter::PriceTable;

    use super::*;

    #[test]
    fn llama_cpp_sells_one_choice_under_any_name() {
        let sells_two = |server: Server| {
            let prices = PriceTable::from_toml(&server.price_file(true)).unwrap();
            prices.quote("POST", crate::local::CHAT, br#"{"model":"sim","n":2}"#).is_ok()
        };
        let llama = Server::Known { name: "llama.cpp", context_tokens: None };
        assert!(sells_two(Server::Other) && !sells_two(llama));
    }

    #[test]
    fn only_a_server_that_keeps_running_counts_is_asked_for_them() {
        for (server, list, added, cap) in [
            ("llama.cpp", r#"{"error":"Loading model"}"#, "timings_per_token", 4096),
            (
                "",
                r#"{"data":[{"owned_by":"llamacpp","meta":{"n_ctx":4096}}]}"#,
                "timings_per_token",
                3045,
            ),
            (
                "uvicorn",
                r#"{"data":[{"owned_by":"vllm","max_model_len":4096}]}"#,
                "continuous_usage_stats",
                3045,
            ),
            (
                "cloudflare",
                r#"{"data":[{"owned_by":"openai"}]}"#,
                r#"{"include_usage":true},"max"#,
                4096,
            ),
        ] {
            let list = http::Response::builder().header(SERVER, server).body(list.into()).unwrap();
            let prices = PriceTable::from_toml(&Server::of(&list).price_file(true)).unwrap();
            let quote = prices
                .quote("POST", crate::local::CHAT, br#"{"model":"m","stream":true}"#)
                .unwrap();
            assert_eq!(quote.added_cap, Some(cap));
            assert!(String::from_utf8(quote.edited_body.unwrap()).unwrap().contains(added));
        }
    }
}

//! Making, recovering and opening a wallet.

use std::path::Path;
use std::sync::Arc;

use quietmeter_wallet::hosting::{Desk, Host, saving};
use quietmeter_wallet::{self as library, Error, Money, Words};
use serde::Deserialize;
use tokio_util::sync::CancellationToken;
use wasm_bindgen::prelude::*;

use crate::{Failure, as_a_task, bad_input, parse, say};

#[derive(Deserialize)]
struct Opening {
    options: Options,
    setup: Option<Setup>,
    words: Option<String>,
}

/// A cap whose name is mistyped must not pass for none.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
struct Options {
    max_call: Option<Money>,
    max_day: Option<Money>,
    allow_fields: Vec<String>,
    allow_headers: Vec<String>,
    drop_unknown_fields: bool,
    share_cache: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Setup {
    relays: Vec<String>,
    deployment: String,
    #[serde(default)]
    only_these_relays: bool,
    #[serde(default)]
    near: bool,
}

/// An open wallet, which is kept warm as a proxy's is.
#[wasm_bindgen]
#[derive(Clone)]
pub struct Wallet {
    pub(crate) inner: library::Wallet,
    pub(crate) desk: Arc<Desk>,
    /// For an app that has lost answers with another opening of this wallet, and may repeat their requests.
    pub(crate) heir: Arc<Desk>,
    /// It stops all calls.
    pub(crate) closing: CancellationToken,
}

#[wasm_bindgen]
impl Wallet {
    /// Takes the JSON of an `Opening`.
    pub async fn open(opening: String) -> Result<Wallet, Failure> {
        let Opening { options, setup, words } = parse(&opening)?;
        let words = words.as_deref().map(Words::parse).transpose();
        let words = words.map_err(|cause| Failure::new("bad_words", cause))?;
        let setup = setup.map(Setup::read).transpose()?;
        Ok(as_a_task(open(options.read(), setup, words)).await?)
    }

    /// Its id.
    pub fn deployment(&self) -> String {
        self.inner.deployment_id().to_string()
    }
}

async fn open(
    options: library::Options,
    setup: Option<library::Setup>,
    words: Option<Words>,
) -> Result<Wallet, Error> {
    let dir = Path::new("");
    // The first transaction brings the files.
    saving(|| Ok(())).await?;
    let inner = match (setup, words) {
        (Some(setup), None) => library::Wallet::init_with(dir, setup, options).await?,
        (setup, words) => {
            if let Some((setup, words)) = setup.zip(words) {
                recover(dir, &words, setup, options.clone()).await?;
            }
            saving(|| library::Wallet::open_with(dir, options)).await?
        }
    };
    let (host, closing) = (Host::new(&inner, false, true), CancellationToken::new());
    let (own, desk) = (inner.clone(), Arc::new(Desk::new(&inner, host.clone())));
    tokio::spawn(closing.clone().run_until_cancelled_owned(async move {
        let keep_saving = async {
            let _ = host.take_over().await.inspect_err(|cause| own.options().say(cause));
            host.keep_saving().await
        };
        tokio::join!(own.keep_warm(), keep_saving, own.keep_adopting())
    }));
    let heir = Arc::new(Desk::new(&inner, Host::new(&inner, true, true)));
    Ok(Wallet { inner, desk, heir, closing })
}

/// Finds the money as the command does, for no fee. A wallet that stays would begin its upkeep before it knew what
/// other devices have done already.
async fn recover(
    dir: &Path,
    words: &Words,
    setup: library::Setup,
    options: library::Options,
) -> Result<(), Error> {
    let options = library::Options { parallel: false, ..options };
    let wallet = library::Wallet::recover_with(dir, words, setup, options).await?;
    // The wallet exists by now, so it is opened even if the search fails. The next balance goes on with that.
    let _ = wallet.balance().await.inspect_err(|cause| wallet.options().say(cause));
    wallet.finish_stops().await;
    Ok(())
}

impl Options {
    fn read(self) -> library::Options {
        let Self {
            max_call,
            max_day,
            allow_fields,
            allow_headers,
            drop_unknown_fields,
            share_cache,
        } = self;
        library::Options {
            parallel: true,
            max_call,
            max_day,
            allow_fields,
            allow_headers,
            drop_unknown_fields,
            share_cache,
            progress: Some(Arc::new(say)),
            provider: None,
        }
    }
}

impl Setup {
    fn read(self) -> Result<library::Setup, Error> {
        let deployment =
            self.deployment.parse().map_err(|_| bad_input("`deployment` is no deployment's id"))?;
        let relays = if self.only_these_relays { self.relays.clone() } else { Vec::new() };
        Ok(library::Setup {
            deployment: Some(deployment),
            relays,
            near: self.near,
            ..library::Setup::new(self.relays)
        })
    }
}

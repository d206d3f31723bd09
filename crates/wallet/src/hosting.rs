//! What the proxy and the npm package need besides the library's interface. This, and every method that
//! is hidden from the documentation, may change in any release.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use quietmeter_meter::PriceTable;
use quietmeter_protocol::{Deployment, DepositCode, Money};
use quietmeter_wallet_core::consent::Price;
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::stored::State;
use serde::Serialize;
use sha2::{Digest, Sha256};

pub use crate::desk::{Content, Desk, Refusal, Step};
use crate::disk::files::Files;
use crate::disk::identity::Identity;
use crate::home::Home;
pub use crate::home::{blocking, saving};
use crate::notes::goals;
pub use crate::pay::bookmark::Bookmark;
use crate::pay::money;
pub use crate::pay::once::{Guest, Host, Stay};
use crate::platform::sleep;
#[cfg(target_family = "wasm")]
pub use crate::platform::web::run;
use crate::{Options, Status, Wallet, Words, limits};
pub use quietmeter_client::address::Address;
#[cfg(unix)]
pub use quietmeter_client::platform::hold_little_unsent;
pub use quietmeter_client::read_ahead::read_ahead;

/// The figures of a [`crate::Balance`] that calls change, as they were last saved.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct KnownBalance {
    pub balance: u64,
    pub pending: u64,
    pub elsewhere: u64,
    /// False until a recovery has found the money. The figures could be wrong by any amount then.
    pub counted: bool,
    /// What this process has paid for built-in calls.
    pub fees: u64,
}

/// [`Wallet::words`], from nothing but the file that holds the secret.
pub fn words_of(dir: &Path) -> Result<Words> {
    Identity::load(&Files::at(dir))?.words()
}

/// Fails if no wallet could be made in `dir`, before anybody has typed words for one.
pub fn check_vacant(dir: &Path) -> Result<()> {
    crate::setup::check_vacant(&Files::at(dir))
}

/// [`Wallet::status`] of a wallet whose state may be damaged.
pub fn status_of(dir: &Path, options: Options) -> Result<Status> {
    Home::open(dir, options)?.status()
}

#[doc(hidden)]
impl Wallet {
    pub fn dir(&self) -> &Path {
        self.home.files.dir()
    }

    pub fn options(&self) -> &Options {
        &self.home.options
    }

    pub fn deployment(&self) -> &Deployment {
        &self.home.identity.deployment
    }

    /// The last prices, however old. Only a process that has none fetches them.
    pub async fn known_prices(&self) -> Result<Arc<PriceTable>> {
        self.prices.get(Duration::MAX).await
    }

    /// The newest code that this copy has handed out, if that is unpaid and of this epoch. Or else a new one.
    pub async fn unpaid_code(&self) -> Result<DepositCode> {
        self.ledger.find_deposits().await?;
        let identity = &self.home.identity;
        let newest = move |state: &Arc<State>| Ok(state.deposits.fresh_code());
        match self.home.state.look(newest).await? {
            Some(code) => Ok(DepositCode::new(&identity.id, identity.commitment(code), code.0)),
            None => self.deposit_code().await,
        }
    }

    /// It sends nothing.
    pub async fn known_balance(&self) -> Result<KnownBalance> {
        let state = self.home.state.snapshot().await?;
        let (totals, books) = (money::totals(&self.home, &state)?, &state.slots.books);
        Ok(KnownBalance {
            balance: totals.balance,
            pending: totals.pending,
            elsewhere: goals::totals(&self.home, &state)?.elsewhere,
            counted: !state.is_behind() && !books.may_be_stale && !books.must_count,
            fees: self.device().map_or(0, |it| it.fees_paid()),
        })
    }

    /// The price of one built-in call, by the last prices.
    pub async fn base_fee(&self) -> Result<Money> {
        Ok(self.known_prices().await?.base_fee())
    }

    /// Takes over the open calls of each process that ends, and so collects their refunds. A command's signed spends
    /// would pass for such calls, so this is for wallets that no command opens.
    pub async fn keep_adopting(&self) -> Infallible {
        loop {
            sleep(limits::ORPHAN_PERIOD).await;
            // Upkeep reports a state that cannot be used.
            let _ = self.adopt_orphaned_calls().await;
        }
    }

    async fn adopt_orphaned_calls(&self) -> Result<()> {
        let (state, Some(device)) = (self.home.state.snapshot().await?, self.device()) else {
            return Ok(());
        };
        if state.slots.reserved_besides(Some(device.slot.id)) > 0 {
            device.adopt_free_slots().await?;
        }
        Ok(())
    }

    /// The lines of the provider's prices, and a hash of the whole table, which says more than they do. It is
    /// accepted if `accepts` that hash.
    pub async fn hashed_prices(
        &self,
        accepts: impl FnOnce(&str) -> bool,
    ) -> Result<(Vec<Price>, String)> {
        let table = self.prices.get(Duration::ZERO).await?;
        let hash = hex::encode(Sha256::digest(table.to_json()));
        Ok((self.prices.consent.review(table, accepts(&hash)).await?, hash))
    }

    /// Loads and checks the current proving key.
    pub async fn load_prover(&self) -> Result<()> {
        self.provers.load_current().await
    }
}

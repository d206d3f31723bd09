//! The files that format 3 kept for calls whose apps were waiting at a proxy.

use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::stored::envelope::Contents;
use quietmeter_wallet_core::stored::old_calls::OldCalls;

use super::files::{Files, Name};
use crate::platform::fs;

const PREFIX: &str = "call-";

/// Those files, with what the state file `name` says of them.
pub(super) fn read(files: &Files, name: Name, contents: &Contents) -> Result<OldCalls> {
    let notes =
        files.beside_the_locks(PREFIX).filter_map(|(_, path)| fs::read_to_string(path).ok());
    Ok(OldCalls { saved: files.parse(name, contents)?, notes: notes.collect() })
}

/// Call once all that the files say is in a saved state.
pub(crate) fn sweep(files: &Files) {
    files.beside_the_locks(PREFIX).for_each(|(_, path)| _ = fs::remove_file(path));
}

#[cfg(test)]
mod tests {
    use quietmeter_meter::{Kind, PriceTable, SAMPLE_PRICES};
    use quietmeter_wallet_core::once::Effect;
    use quietmeter_wallet_core::request::Request;

    use super::*;
    use crate::disk::old_formats::copy_of;
    use crate::pay::once::{Caller, Host};
    use crate::{Error, Wallet};

    #[tokio::test]
    async fn the_repeats_that_0_3_1_expected_are_still_known() -> Result<(), Error> {
        let dir = copy_of("calls-of-0.3.1");
        let files = Files::at(dir.path());
        files.prepare()?;
        for name in ["call-open", "call-answered"] {
            fs::rename(dir.path().join(name), files.lock_path(name)).unwrap();
        }
        Host::new(&Wallet::open(dir.path())?, true, true).take_over().await?;
        assert_eq!(files.beside_the_locks(PREFIX).count(), 0);

        let wallet = Wallet::open(dir.path())?;
        let (host, id) = (Host::new(&wallet, true, true), wallet.deployment_id());
        let table = PriceTable::from_toml(SAMPLE_PRICES).unwrap();
        let ask = async |job: &str| {
            let request = Request::post("/job", format!(r#"{{"job": "{job}"}}"#))?;
            let likeness = request.likeness((&table, Kind::Free), &id, wallet.options(), "");
            let stay = host.receive(likeness, None, false);
            let caller =
                Caller { guest: Some(stay.guest.clone()), likeness, digest: request.digest(&id) };
            let effect = caller.ask(&wallet, true).await?;
            Ok(if let Effect::Decide(ticket) = effect { Some(ticket) } else { None })
        };
        assert!(matches!(ask("answered").await, Err(Error::Repeated)));
        assert_eq!((ask("answered").await?, ask("new").await?), (None, None));
        let (open, refused) = (ask("open").await?.unwrap(), ask("refused").await?.unwrap());
        let lanes = &wallet.home.state.snapshot().await?.lanes;
        assert!(open != refused && lanes.is_next(open) && lanes.is_next(refused));
        Ok(())
    }
}

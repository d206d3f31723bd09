//! The files in which 0.5.0 kept what collects a lost answer.
//!
//! Each is named by the likeness of its request, and has one line: `1 UNTIL TOKEN TURN 0 [GATEWAY]`.

use std::path::Path;

use quietmeter_protocol::{Element, Resume};

use super::files::Files;
use crate::clock::wall;
use crate::limits;
use crate::platform::fs;

const PREFIX: &str = "uncollected-";

/// It gave a `GET` only ten minutes, and went by a date that may have been wrong. So each gets a day more.
fn parse(path: &Path) -> Option<Resume> {
    let text = fs::read_to_string(path).ok()?;
    let (until, resume) = text.strip_suffix('\n')?.strip_prefix("1 ")?.split_once(' ')?;
    let is_recent =
        quietmeter_wallet_core::elapsed(until.parse().ok()?, wall()) < limits::COLLECTING_TIME;
    Resume::parse(resume.as_bytes()).filter(|_| is_recent)
}

pub(super) fn read(files: &Files) -> impl Iterator<Item = (Element, Resume)> {
    files
        .beside_the_locks(PREFIX)
        .filter_map(|(name, path)| Some((name.parse().ok()?, parse(&path)?)))
}

pub(super) fn are_there(files: &Files) -> bool {
    files.beside_the_locks(PREFIX).next().is_some()
}

/// Call once all that the files say is in a saved state.
pub(crate) fn sweep(files: &Files) {
    files.beside_the_locks(PREFIX).for_each(|(_, path)| _ = fs::remove_file(path));
}

#[cfg(test)]
mod tests {
    use http::header::CONTENT_TYPE;
    use http::{HeaderMap, Method};
    use quietmeter_client::resume::TURNS;
    use quietmeter_meter::{Kind, PriceTable, SAMPLE_PRICES};
    use quietmeter_wallet_core::once::Effect;
    use quietmeter_wallet_core::request::{JSON, Request};

    use super::*;
    use crate::disk::old_formats::copy_of;
    use crate::pay::once::{Caller, Host};
    use crate::{Error, Wallet};

    #[tokio::test]
    async fn each_answer_that_0_5_0_has_lost_is_collected_once_and_above_its_turns()
    -> Result<(), Error> {
        let dir = copy_of("losses-of-0.5.0");
        let files = Files::at(dir.path());
        files.prepare()?;
        for name in fs::read_dir(dir.path()).unwrap().flatten().map(|it| it.file_name()) {
            let Some(name) = name.to_str().filter(|it| it.starts_with(PREFIX)) else { continue };
            // Its day has not passed, whenever this runs.
            let text = fs::read_to_string(dir.path().join(name)).unwrap();
            let resume = text.splitn(3, ' ').last().unwrap();
            fs::write(files.lock_path(name), format!("1 {} {resume}", wall())).unwrap();
        }
        let mut lost = Vec::from_iter(read(&files).map(|(_, resume)| resume));
        Host::new(&Wallet::open(dir.path())?, true, true).take_over().await?;
        assert!(lost.len() == 3 && !are_there(&files));

        let wallet = Wallet::open(dir.path())?;
        let (host, id) = (Host::new(&wallet, true, true), wallet.deployment_id());
        let table = PriceTable::from_toml(SAMPLE_PRICES).unwrap();
        for (name, target) in [("plain", "/job"), ("named", "/job?a=1"), ("command", "/job")] {
            let mut headers = HeaderMap::from_iter([(CONTENT_TYPE, JSON)]);
            (name == "named")
                .then(|| headers.insert("idempotency-key", "order-1".parse().unwrap()));
            let body = format!(r#"{{"name": "{name}"}}"#);
            let request = Request::new(Method::POST, target, &headers, body.into())?;
            let likeness =
                request.likeness((&table, Kind::Free), &id, wallet.options(), "a token's name");
            for effect in [Effect::Collect, Effect::Pay] {
                let stay = host.receive(likeness, None, false);
                let caller = Caller {
                    guest: Some(stay.guest.clone()),
                    likeness,
                    digest: request.digest(&id),
                };
                assert_eq!(caller.ask(&wallet, true).await?, effect, "{name}");
                if let Some(taken) =
                    wallet.home.state.snapshot().await?.once.taken(stay.guest.visit)
                {
                    lost.retain(|it| {
                        it.token != taken.resume.token || it.turn + TURNS / 2 > taken.resume.turn
                    });
                }
            }
        }
        assert!(lost.is_empty());
        Ok(())
    }
}

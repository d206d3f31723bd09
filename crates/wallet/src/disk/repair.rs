//! Rebuilding a wallet from whatever is left of it. Nothing that might hold money is destroyed.

use std::path::{Path, PathBuf};

use quietmeter_protocol::{Notices, Schedule, Statement};
use quietmeter_wallet_core::deposits::Rescan;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::options::Options;
use quietmeter_wallet_core::stored::{State, copies, envelope};
use rayon::prelude::*;
use zeroize::Zeroizing;

use crate::disk::files::{Files, Name, failed};
use crate::disk::history;
use crate::disk::identity::Identity;
use crate::disk::lock::Lock;
use crate::disk::state_file::{self, Saved};
use crate::home::{Home, blocking, saving};
use crate::ledger::Ledger;
use crate::limits;
use crate::net::introduce::checked_proving_key;
use crate::platform::fs;

/// Replaces the proving key of generation 0, and returns it.
pub(crate) async fn fetch_the_first_key_again(home: &Home) -> Result<Vec<u8>> {
    let Home { gateways, identity, options, state, files, .. } = home.clone();
    let which = (&Notices::default(), 0, Statement::Spend);
    let key = checked_proving_key(&gateways, &identity.deployment, which, &options).await?;
    let name = Name::of_new_key(0, Statement::Spend);
    saving(move || state.locked(|| files.write(name, |_| &key)).map(|_| key.into())).await
}

/// Returns what it did, a phrase for each thing.
pub(crate) async fn repair(dir: &Path, options: Options) -> Result<Vec<String>> {
    let (files, told) = (Files::at(dir), options.clone());
    let mut done = Vec::from_iter(blocking(move || repair_secret(&files, &told)).await?);
    let home = Home::open(dir, options)?;
    let own = home.clone();
    done.extend(blocking(move || repair_state(&own)).await?);

    let (files, identity) = (&home.files, &home.identity);
    if let Err(Error::Damaged { .. }) = identity.proving_key(files) {
        fetch_the_first_key_again(&home).await?;
        done.push("fetched the proving key again".into());
    }
    if let Err(Error::Damaged { .. }) =
        home.state.read(|state| history::entries(&state.history, files))
    {
        let files = files.clone();
        let start = move |state: &mut State| history::start_again(&mut state.history, &files);
        done.push(format!("started a new history{}", and_kept(home.state.change(start).await?)));
    }
    let halted = home.state.snapshot().await?;
    if halted.rival_notices.is_some() {
        let (kept, path) = (files.keep(Name::Notices)?, files.path(Name::Notices));
        kept.as_ref()
            .map(|_| fs::remove_file(&path).map_err(failed("remove", &path)))
            .transpose()?;
        done.push(format!("forgot the notices seen so far{}", and_kept(kept)));
    }
    if halted.check_not_halted().is_err()
        || Ledger::new(home.clone()).holds_a_head_from_the_future().await
    {
        let created = identity.created.clone();
        let forget = move |state: &mut State| {
            let (fork, _) = (state.fork.take(), state.head.take());
            if state.rival_notices.take().is_some() {
                state.schedule = Schedule::default();
            }
            state.deposits.start_over(&created);
            state.deposits.was_contradicted = fork.is_some();
            Ok(())
        };
        home.state.change(forget).await?;
        done.push("forgot the deposit tree seen so far".into());
    }
    Ok(done)
}

/// Goes on from the best copy of the state, or failing that from the secret.
fn repair_state(home: &Home) -> Result<Option<String>> {
    let files = &home.files;
    // The search can take a minute, so it is made without the lock.
    let mut others = other_copies(home)?;
    home.state.locked(|| {
        let present = home.state.peek(Name::State);
        if !matches!(present, Ok(_) | Err(Error::Damaged { .. } | Error::Foreign(_))) {
            return present.map(|_| None);
        }
        let all: Vec<_> = present.iter().chain(others.iter().map(|(_, state)| state)).collect();
        let saves = all.iter().map(|state| state.saves + 1).max().unwrap_or(0);
        let best = match copies::best(&all, home.identity.deployment.lifetime()) {
            Some(0) if present.is_ok() => return Ok(None),
            best => best.map(|at| others.swap_remove(at - usize::from(present.is_ok()))),
        };
        let stranded = held_by_another(files, &present).filter(|_| best.is_none());
        if home.state.peek(Name::Spare).is_err() {
            files.keep(Name::Spare)?;
        }
        let kept = files.keep(Name::State)?;
        let (source, mut state, rescan) = match best {
            Some((path, state)) => (path.display().to_string(), state, Rescan::SinceCopied),
            None => ("the secret".into(), home.identity.first_state(), Rescan::Everything),
        };
        state.saves = saves;
        state.fall_behind(rescan);
        state_file::save(files, &mut state)?;
        match stranded.zip(kept.clone()) {
            Some((held, kept)) => Err(Error::OthersMoney { kept, held }),
            None => Ok(Some(format!("rebuilt the state from {source}{}", and_kept(kept)))),
        }
    })
}

/// This wallet's states that can be read or mended, apart from an intact `state`.
fn other_copies(home: &Home) -> Result<Vec<(PathBuf, State)>> {
    let (files, kind) = (&home.files, Name::State.kind());
    let own = |path: &PathBuf, read: &dyn Fn(&[u8]) -> Option<envelope::Contents>| {
        let contents = read(&fs::read(path).ok()?)?;
        Some((path.clone(), home.state.parse(Name::State, contents).ok()?.state))
    };
    let intact = |path: &PathBuf| own(path, &|bytes| envelope::unwrap(kind, bytes).ok());
    let current = [Name::State, Name::Spare].map(|name| files.path(name));
    let mut copies: Vec<_> = current.iter().filter_map(intact).collect();
    let knows_no_spend =
        copies.iter().all(|(_, state)| state.lanes.progress() == 0 && state.slots.is_blank());
    copies.retain(|(path, _)| *path != current[0]);
    if knows_no_spend {
        let mended = |bytes: &[u8]| {
            envelope::unwrap(kind, bytes).err()?;
            home.options.say("looking for a single bad byte in a damaged state");
            mend(kind, bytes)
        };
        // Release 0.2.0 moved a damaged state to the last of these, and began again from nothing.
        let damaged = [&current[..], &[files.beside(Name::State, "damaged")]].concat();
        copies.extend(damaged.iter().filter_map(|path| own(path, &mended)));
    }
    copies.extend(kept_states(files)?.iter().filter_map(intact));
    Ok(copies)
}

fn kept_states(files: &Files) -> Result<Vec<PathBuf>> {
    let pattern = files.beside(Name::State, "kept-");
    let dir = pattern.parent().unwrap_or(files.dir());
    let entries = fs::read_dir(dir).map_err(failed("list", dir))?;
    let is_kept = |path: &PathBuf| {
        path.as_os_str().as_encoded_bytes().starts_with(pattern.as_os_str().as_encoded_bytes())
    };
    Ok(entries.flatten().map(|entry| entry.path()).filter(is_kept).collect())
}

/// The money in the state file, if `present` shows it to be another wallet's.
fn held_by_another(files: &Files, present: &Result<State>) -> Option<u64> {
    let Err(Error::Foreign(_)) = present else { return None };
    let anyones = Files::at(files.dir());
    let saved = Saved::parse(&anyones, Name::State, &anyones.load(Name::State).ok()?).ok()?;
    Some(saved.state.lanes.held().saturating_add_signed(saved.state.slots.books.held))
        .filter(|held| *held > 0)
}

fn repair_secret(files: &Files, options: &Options) -> Result<Option<String>> {
    let Err(Error::Damaged { path, cause, .. }) = Identity::load(files) else { return Ok(None) };
    let remains = files.bytes(Name::Wallet, &files.open(Name::Wallet)?).unwrap_or_default();
    let mended = || Identity::parse(files, &mend(Name::Wallet.kind(), &remains)?).ok();
    let Some(identity) = Identity::salvage(files, &remains).or_else(mended) else {
        let remedy = "The secret cannot be made out in it, so the money is out of reach until you \
            put back a copy of this file, from a backup of any age, or `recover` from the words in a new \
            directory. Keep the other files";
        return Err(Error::Damaged { path, cause, remedy });
    };
    files.prepare()?;
    let _held = Lock::new(files, options).take()?;
    let kept = files.keep(Name::Wallet)?;
    identity.save(files)?;
    Ok(Some(format!("rebuilt the file that holds the secret{}", and_kept(kept))))
}

fn and_kept(kept: Option<PathBuf>) -> String {
    kept.map(|path| format!(", and kept the old file as {}", path.display())).unwrap_or_default()
}

/// Puts right a file of text in which one byte has gone bad, by trying each change until the checksum
/// fits. The work grows with the square of the file's length.
fn mend(kind: &str, bytes: &[u8]) -> Option<envelope::Contents> {
    if bytes.len() > limits::MENDED_BYTES {
        return None;
    }
    let search = |guesses: &(dyn Fn(u8) -> Vec<u8> + Sync)| {
        (0..bytes.len()).into_par_iter().find_map_any(|at| {
            let mut changed = Zeroizing::new(bytes.to_vec());
            guesses(bytes[at]).into_iter().find_map(|guess| {
                changed[at] = guess;
                envelope::unwrap_exactly(kind, &changed).ok()
            })
        })
    };
    search(&|byte| (0..8).map(|bit| byte ^ 1 << bit).collect())
        .or_else(|| search(&|_| (b' '..=b'~').chain([b'\n']).collect()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;

    use super::envelope::{Contents, Owner, STATE_VERSION, unwrap, wrap};
    use super::mend;

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..Default::default()
        })]

        #[test]
        fn one_bad_byte_is_never_believed_and_always_mended(
            body in "[!-~]{1,60}",
            at: Index,
            byte: u8,
        ) {
            let (owner, body) = (Owner("0123".into()), body.into_bytes());
            let mut file = wrap("state", &owner, &body).to_vec();
            let contents = Contents { owner: Some(owner), version: STATE_VERSION, body: body.into() };
            *at.get_mut(&mut file) = byte;
            let read = unwrap("state", &file).ok().or_else(|| mend("state", &file));
            prop_assert_eq!(read, Some(contents));
        }
    }
}

//! The append-only file of the history's older entries, which the state vouches for.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::stored::envelope::{MAGIC, VERSION};
use quietmeter_wallet_core::stored::history::{Entry, History};

use crate::clock::reading;
use crate::disk::files::{Files, Name, failed, open_private};
use crate::limits;
use crate::platform::fs::{self, File};
use crate::platform::{FileExt, private};

fn extended(sum: u32, bytes: &[u8]) -> u32 {
    let mut sum = crc32fast::Hasher::new_with_initial(sum);
    sum.update(bytes);
    sum.finalize()
}

/// Moves the recent entries to the file, if there are many. The state must be saved next.
pub fn file_away(history: &mut History, files: &Files) -> Result<()> {
    if history.recent.len() < limits::RECENT_HISTORY {
        return Ok(());
    }
    let path = files.path(Name::History);
    match ends_as_filed(history, &path) {
        Ok(true) => {}
        // It is deleted, damaged or somebody else's, which must not stop payments.
        Ok(false) => drop(start_again(history, files)?),
        // It may be whole, so the entries stay in the state until it can be read.
        Err(_) => return Ok(()),
    }
    let mut lines = Vec::new();
    if history.filed.0 == 0 {
        lines.extend(format!("{MAGIC} {VERSION} history of {}\n", files.owner().0).bytes());
    }
    for entry in &history.recent {
        serde_json::to_writer(&mut lines, entry).expect("it has no maps");
        lines.push(b'\n');
    }
    let file = open_private(&path)?;
    file.set_len(history.filed.0)
        .and_then(|()| file.write_all_at(&lines, history.filed.0))
        .and_then(|()| file.sync_data())
        .map_err(failed("write", &path))?;
    history.before_last = history.filed;
    history.filed = (history.filed.0 + lines.len() as u64, extended(history.filed.1, &lines));
    history.recent.clear();
    Ok(())
}

/// Reads only the last entries, so that saving takes no longer as the history grows.
fn ends_as_filed(history: &History, path: &Path) -> io::Result<bool> {
    let ((start, before), (end, sum)) = (history.before_last, history.filed);
    let mut last = vec![0; (end - start) as usize];
    match File::open(path).and_then(|file| file.read_exact_at(&mut last, start)) {
        Err(cause) if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
            Ok(false)
        }
        read => read.map(|()| end > 0 && extended(before, &last) == sum),
    }
}

/// Empties the history file, and returns where its contents were kept. The state must be saved next.
pub fn start_again(history: &mut History, files: &Files) -> Result<Option<PathBuf>> {
    let (kept, path) = (files.keep(Name::History)?, files.path(Name::History));
    private::replace(&path, "").map_err(failed("write", &path))?;
    (history.filed, history.before_last) = Default::default();
    Ok(kept)
}

/// Oldest first.
pub fn entries(history: &History, files: &Files) -> Result<Vec<Entry>> {
    Ok(history.made_whole(stored(history, files)?, &reading()))
}

fn stored(history: &History, files: &Files) -> Result<Vec<Entry>> {
    let path = files.path(Name::History);
    let bytes = match fs::read(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(history.recent.clone()),
        other => other.map_err(|cause| files.damaged(Name::History, cause))?,
    };
    let lines = bytes.get(..history.filed.0 as usize);
    let lines =
        lines.filter(|lines| crc32fast::hash(lines) == history.filed.1).ok_or_else(|| {
            files.damaged(
                Name::History,
                "its checksum does not match, so it was cut short or altered",
            )
        })?;
    let lines = lines.split_inclusive(|byte| *byte == b'\n');
    let filed =
        lines.filter(|line| !line.starts_with(MAGIC.as_bytes())).map(serde_json::from_slice);
    let all = filed.chain(history.recent.iter().cloned().map(Ok));
    all.collect::<Result<_, _>>().map_err(|cause| files.damaged(Name::History, cause))
}

#[cfg(test)]
mod tests {
    use quietmeter_wallet_core::stored::envelope::Owner;
    use quietmeter_wallet_core::stored::history::Event;

    use super::*;

    #[test]
    fn a_file_that_cannot_be_read_for_a_while_loses_no_entry_and_stops_no_save() {
        let dir = tempfile::tempdir().unwrap();
        let files = Files::at(dir.path()).of(Owner("someone".into()));
        let (path, aside) = (files.path(Name::History), dir.path().join("aside"));
        let mut history = History::default();
        let mut file_some = || {
            (0..limits::RECENT_HISTORY).for_each(|_| history.record(Event::Deposit, 1, &reading()));
            file_away(&mut history, &files).unwrap();
        };
        file_some();
        // A read of a directory fails for every user, as one of a failing drive does.
        fs::rename(&path, &aside).and_then(|()| fs::create_dir(&path)).unwrap();
        file_some();
        let _ = fs::remove_dir(&path);
        fs::rename(&aside, &path).unwrap();
        file_some();
        assert_eq!(entries(&history, &files).unwrap().len(), 3 * limits::RECENT_HISTORY);
    }
}

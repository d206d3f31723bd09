//! The wallet's own record of where its money went. It never leaves the machine.
//!
//! An entry is saved in the same write as the change that it describes, so a crash neither loses
//! nor repeats one. From there, entries move to an append-only file that the state vouches for.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use quietmeter_meter::Tokens;
use quietmeter_protocol::Payee;
use serde::{Deserialize, Serialize};

use crate::clock::wall;
use crate::core::lanes::{Lanes, Millis, Purpose};
use crate::disk::envelope::{MAGIC, VERSION};
use crate::disk::files::{Files, Name, failed, open_private};
use crate::error::Result;
use crate::limits;
use crate::unix::FileExt;

const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Milliseconds of Unix time.
    pub at: u64,
    #[serde(flatten)]
    pub event: Event,
    /// Nano-dollars.
    pub amount: u64,
    /// The gateway said that its backend had not counted all that this call was charged for.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub estimated: bool,
    /// The model that a call's request named.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
    /// The prompt's tokens, if the backend counted them and the answer was read to its end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub input_tokens: Option<u64>,
    /// The answer's, likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub output_tokens: Option<u64>,
}

/// What a gateway says of a charge beside its refund ticket. None of it is signed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Remarks {
    pub estimated: bool,
    pub tokens: Option<Tokens>,
}

impl Entry {
    fn new(at: u64, event: Event, amount: u64) -> Self {
        let (estimated, model, input_tokens, output_tokens) = Default::default();
        Self { at, event, amount, estimated, model, input_tokens, output_tokens }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Event {
    Deposit,
    Call {
        path: String,
    },
    /// The base fee of a built-in call.
    Fee {
        purpose: Purpose,
    },
    Expired,
    /// The reserve of a spend whose lane expired before its refund was collected.
    Unresolved,
    /// Credit that was written off as expired, and then found where another copy had moved it.
    Recovered,
    /// All that another copy of the wallet was charged, as found by catching up.
    OtherCopy,
    /// Money that left as a voucher. The payee is unknown if another copy of the wallet chose it.
    Payout {
        payee: Option<Payee>,
    },
    /// Such money that came back, since its voucher can no longer be redeemed.
    Lapsed {
        payee: Option<Payee>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    recent: Vec<Entry>,
    /// The length and CRC-32 of the history file. Bytes past that length are a crash's leftovers.
    filed: (u64, u32),
    /// Where the entries that were filed last begin, and the CRC-32 of all before them.
    #[serde(default)]
    before_last: (u64, u32),
    /// Deposits less everything else, over all entries ever.
    net: i64,
    /// What that came to with the last deposit. It is zero until a deposit is made under this release.
    #[serde(default)]
    pub after_last_deposit: u64,
    /// When the day of the last charge ends on the steady clock, and what was charged on it. So
    /// setting the date neither starts a new day nor brings back an old one.
    today: (Millis, u64),
}

fn extended(sum: u32, bytes: &[u8]) -> u32 {
    let mut sum = crc32fast::Hasher::new_with_initial(sum);
    sum.update(bytes);
    sum.finalize()
}

impl History {
    pub fn record(&mut self, event: Event, amount: u64, now: Millis) {
        self.enter(Entry::new(wall(), event, amount), now);
    }

    pub fn record_charge(
        &mut self,
        event: Event,
        amount: u64,
        (model, remarks): (Option<String>, Remarks),
        now: Millis,
    ) {
        let Remarks { estimated, tokens } = remarks;
        let (input_tokens, output_tokens) = tokens.map(|it| (it.input, it.output)).unzip();
        let plain = Entry::new(wall(), event, amount);
        self.enter(Entry { estimated, model, input_tokens, output_tokens, ..plain }, now);
    }

    fn enter(&mut self, entry: Entry, now: Millis) {
        let Entry { at, ref event, amount, .. } = entry;
        let is_credit = matches!(event, Event::Deposit | Event::Lapsed { .. } | Event::Recovered);
        self.net += if is_credit { amount as i64 } else { -(amount as i64) };
        if *event == Event::Deposit {
            self.after_last_deposit = self.net.try_into().unwrap_or(0);
        }
        if matches!(event, Event::Call { .. } | Event::Fee { .. }) {
            if now >= self.today.0 {
                self.today = (now + DAY_MS - at % DAY_MS, 0);
            }
            self.today.1 += amount;
        }
        self.recent.push(entry);
    }

    /// Format 1 has the day's number, in place of the date at which it ends.
    pub fn upgrade_from_format_1(&mut self) {
        self.today.0 = (self.today.0 + 1).saturating_mul(DAY_MS);
    }

    /// Moves its time to another steady clock, which reads `now`.
    pub fn retime(&mut self, carry: impl Fn(Millis) -> Millis, now: Millis) {
        self.today.0 = carry(self.today.0).min(now + DAY_MS);
    }

    /// Accounts for any difference between the entries and the money that `lanes` hold.
    pub fn reconcile(&mut self, lanes: &mut Lanes, now: Millis) {
        if let expired @ 1.. = lanes.take_unbooked() {
            self.record(Event::Expired, expired, now);
        }
        let missing = self.net - lanes.held() as i64;
        let (event, amount) = match missing {
            0.. => (Event::OtherCopy, missing.unsigned_abs()),
            _ => (Event::Recovered, lanes.recover(missing.unsigned_abs())),
        };
        if amount > 0 {
            self.record(event, amount, now);
        }
    }

    /// It grows with each entry.
    pub fn extent(&self) -> (u64, usize) {
        (self.filed.0, self.recent.len())
    }

    pub fn charged_today(&self, now: Millis) -> u64 {
        if now < self.today.0 { self.today.1 } else { 0 }
    }

    /// Moves the recent entries to the file, if there are many. The state must be saved next.
    pub fn file_away(&mut self, files: &Files) -> Result<()> {
        if self.recent.len() < limits::RECENT_HISTORY {
            return Ok(());
        }
        let path = files.path(Name::History);
        match self.ends_as_filed(&path) {
            Ok(true) => {}
            // It is deleted, damaged or somebody else's, which must not stop payments.
            Ok(false) => drop(self.start_again(files)?),
            // It may be whole, so the entries stay in the state until it can be read.
            Err(_) => return Ok(()),
        }
        let mut lines = Vec::new();
        if self.filed.0 == 0 {
            lines.extend(format!("{MAGIC} {VERSION} history of {}\n", files.owner().0).bytes());
        }
        for entry in &self.recent {
            serde_json::to_writer(&mut lines, entry).expect("it has no maps");
            lines.push(b'\n');
        }
        let file = open_private(&path)?;
        file.set_len(self.filed.0)
            .and_then(|()| file.write_all_at(&lines, self.filed.0))
            .and_then(|()| file.sync_data())
            .map_err(failed("write", &path))?;
        self.before_last = self.filed;
        self.filed = (self.filed.0 + lines.len() as u64, extended(self.filed.1, &lines));
        self.recent.clear();
        Ok(())
    }

    /// Reads only the last entries, so that saving takes no longer as the history grows.
    fn ends_as_filed(&self, path: &Path) -> io::Result<bool> {
        let ((start, before), (end, sum)) = (self.before_last, self.filed);
        let mut last = vec![0; (end - start) as usize];
        match File::open(path).and_then(|file| file.read_exact_at(&mut last, start)) {
            Err(cause)
                if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) =>
            {
                Ok(false)
            }
            read => read.map(|()| end > 0 && extended(before, &last) == sum),
        }
    }

    /// Empties the history file, and returns where its contents were kept. The state must be saved next.
    pub fn start_again(&mut self, files: &Files) -> Result<Option<PathBuf>> {
        let (kept, path) = (files.keep(Name::History)?, files.path(Name::History));
        quietmeter_files::replace(&path, "").map_err(failed("write", &path))?;
        (self.filed, self.before_last) = Default::default();
        Ok(kept)
    }

    /// Oldest first.
    pub fn entries(&self, files: &Files) -> Result<Vec<Entry>> {
        let path = files.path(Name::History);
        let bytes = match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(self.recent.clone()),
            other => other.map_err(|cause| files.damaged(Name::History, cause))?,
        };
        let lines = bytes.get(..self.filed.0 as usize);
        let lines =
            lines.filter(|lines| crc32fast::hash(lines) == self.filed.1).ok_or_else(|| {
                files.damaged(
                    Name::History,
                    "its checksum does not match, so it was cut short or altered",
                )
            })?;
        let lines = lines.split_inclusive(|byte| *byte == b'\n');
        let filed =
            lines.filter(|line| !line.starts_with(MAGIC.as_bytes())).map(serde_json::from_slice);
        let all = filed.chain(self.recent.iter().cloned().map(Ok));
        all.collect::<Result<_, _>>().map_err(|cause| files.damaged(Name::History, cause))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::envelope::Owner;

    #[test]
    fn a_file_that_cannot_be_read_for_a_while_loses_no_entry_and_stops_no_save() {
        let dir = tempfile::tempdir().unwrap();
        let files = Files::at(dir.path()).of(Owner("someone".into()));
        let (path, aside) = (files.path(Name::History), dir.path().join("aside"));
        let mut history = History::default();
        let mut file_some = || {
            (0..limits::RECENT_HISTORY).for_each(|_| history.record(Event::Deposit, 1, 0));
            history.file_away(&files).unwrap();
        };
        file_some();
        // A read of a directory fails for every user, as one of a failing drive does.
        fs::rename(&path, &aside).and_then(|()| fs::create_dir(&path)).unwrap();
        file_some();
        let _ = fs::remove_dir(&path);
        fs::rename(&aside, &path).unwrap();
        file_some();
        assert_eq!(history.entries(&files).unwrap().len(), 3 * limits::RECENT_HISTORY);
    }

    #[test]
    fn a_day_ends_at_its_midnight_whatever_the_date_is_set_to_meanwhile() {
        let (mut history, evening) = (History::default(), 20_000 * DAY_MS - 1_000);
        let mut charge = |at, now| {
            history.enter(Entry::new(at, Event::Call { path: "/".into() }, 1), now);
            history.charged_today(now)
        };
        assert_eq!(charge(evening, 5_000), 1);
        assert_eq!(charge(evening + 9 * DAY_MS, 5_100), 2);
        assert_eq!(charge(0, 5_999), 3);
        assert_eq!(charge(evening + 1_000, 6_000), 1);
        assert_eq!([DAY_MS - 1, DAY_MS].map(|on| history.charged_today(6_000 + on)), [1, 0]);
    }
}

//! Following the files of a bundle that may change under a running node.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;

const PERIOD: Duration = Duration::from_secs(1);

/// Calls `apply` now and whenever one of `paths` changes. If it fails, what was in force stays,
/// and it is tried again: it may need other files, which a copy has yet to bring.
pub fn follow(
    what: &'static str,
    paths: Vec<PathBuf>,
    mut apply: impl FnMut() -> Result<()> + Send + 'static,
) {
    let failed = metrics::gauge!("quietmeter_reload_failed", "file" => what);
    tokio::spawn(async move {
        let (mut seen, mut has_failed) = (None, false);
        loop {
            // Taken before the files are read, so a change in between is noticed next time.
            let stamps: Vec<_> = paths.iter().map(stamp).collect();
            let has_changed = seen.as_ref() != Some(&stamps);
            if has_changed || has_failed {
                let outcome = apply();
                has_failed = outcome.is_err();
                failed.set(u8::from(has_failed));
                match outcome {
                    Ok(()) => tracing::info!(what, "loaded"),
                    Err(_) if !has_changed => {}
                    Err(error) => tracing::error!(what, "keeping the earlier one: {error:#}"),
                }
                seen = Some(stamps);
            }
            tokio::time::sleep(PERIOD).await;
        }
    });
}

/// A hash of the contents. A date and a length say nothing, since images give all files one date.
fn stamp(path: &PathBuf) -> Option<u64> {
    let contents = std::fs::read(path).ok()?;
    Some(BuildHasherDefault::<DefaultHasher>::default().hash_one(contents))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_new_file_with_the_same_length_and_date_is_loaded() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("prices.toml");
        let write = |text| {
            fs::write(&path, text)?;
            File::open(&path)?.set_modified(std::time::UNIX_EPOCH)
        };
        write("fee = 1")?;
        let (source, (loaded, loads)) = (path.clone(), std::sync::mpsc::channel());
        follow(
            "prices",
            vec![path.clone()],
            move || Ok(loaded.send(fs::read_to_string(&source)?)?),
        );
        tokio::time::sleep(3 * PERIOD).await;
        write("fee = 2")?;
        tokio::time::sleep(3 * PERIOD).await;
        assert_eq!(loads.try_iter().collect::<Vec<_>>(), ["fee = 1", "fee = 2"]);
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn a_load_that_failed_is_tried_again_until_it_succeeds() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let (late, (loaded, loads)) = (directory.path().join("late"), std::sync::mpsc::channel());
        let needed = late.clone();
        follow("generations", Vec::new(), move || Ok(loaded.send(fs::read_to_string(&needed)?)?));
        tokio::time::sleep(3 * PERIOD).await;
        fs::write(late, "here")?;
        tokio::time::sleep(3 * PERIOD).await;
        assert_eq!(loads.try_iter().collect::<Vec<_>>(), ["here"]);
        Ok(())
    }
}

//! Makes private directories and replaces files durably, for every part of Quietmeter.
//!
//! What is made here is for its owner alone, and survives a power cut once the call returns.
//! A symbolic link is followed and stays a link. A command run with `sudo` locks nobody out: a
//! replaced file keeps its owner, and what is new in a private directory takes that directory's.

use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, Metadata, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

/// The permissions of the group and of everyone else.
const OTHERS: u32 = 0o077;

/// Makes a directory and its missing parents. One that exists is left as it is: see [`restrict`].
pub fn make_private_dir(path: &Path) -> io::Result<()> {
    make_dirs(path, adopt)
}

/// The same, for the user who owns `theirs`, unless that is root. One that exists is made private, so that
/// what is made in it goes to its owner.
pub fn make_private_dir_for(path: &Path, theirs: &Path) -> io::Result<()> {
    match fs::metadata(theirs)? {
        like if like.uid() == 0 => make_private_dir(path)?,
        like => make_dirs(path, |made, _| give(made, &like))?,
    }
    match fs::metadata(path)?.uid() {
        // Its group may be what lets the user in.
        0 => Ok(()),
        _ => restrict(path)
            .or_else(|it| if it.kind() == ErrorKind::PermissionDenied { Ok(()) } else { Err(it) }),
    }
}

fn make_dirs(path: &Path, hand_over: impl Fn(&File, &Path) -> io::Result<()>) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing: Vec<_> = path.ancestors().take_while(|ancestor| !ancestor.is_dir()).collect();
    for directory in missing.into_iter().rev() {
        match DirBuilder::new().mode(0o700).create(directory) {
            Ok(()) => hand_over(&File::open(directory)?, directory)?,
            // Another process was quicker.
            Err(_) if directory.is_dir() => {}
            Err(cause) => return Err(cause),
        }
        // A synced file is still lost with a directory whose own entry was never synced.
        sync_parent(directory)?;
    }
    Ok(())
}

/// Takes back whatever access others have to a file or directory, if it exists.
pub fn restrict(path: &Path) -> io::Result<()> {
    match fs::metadata(path) {
        Ok(found) if found.mode() & OTHERS != 0 => {
            fs::set_permissions(path, Permissions::from_mode(found.mode() & 0o700))
        }
        Err(cause) if cause.kind() != ErrorKind::NotFound => Err(cause),
        _ => Ok(()),
    }
}

/// Opens a file to read and write in place, such as a lock or a log, and makes it if it is missing.
/// Nothing is synced.
pub fn open_private(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(0o600);
    match options.open(path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => {}
        opened => return opened,
    }
    let file = options.create(true).open(resolve(path)?)?;
    adopt(&file, path)?;
    Ok(file)
}

/// Makes or replaces a file all at once: a reader, or a restart, finds the old contents or the new.
pub fn replace(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let draft = Draft::of(path)?;
    draft.file().write_all(contents.as_ref())?;
    draft.replace().map(drop)
}

/// Makes a file all at once, and fails with [`ErrorKind::AlreadyExists`] if there is one.
pub fn create(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let draft = Draft::of(path)?;
    draft.file().write_all(contents.as_ref())?;
    draft.create().map(drop)
}

/// Makes it durable that `path` was made, renamed or removed.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(parent(&std::path::absolute(path)?))?.sync_all()
}

/// The next contents of a file, for a writer that needs more than [`replace`]. Dropping it leaves
/// the file as it was.
pub struct Draft {
    draft: NamedTempFile,
    target: PathBuf,
}

impl Draft {
    /// An empty draft beside the file that `path` names or links to. Its directory must exist.
    pub fn of(path: &Path) -> io::Result<Self> {
        let target = resolve(path)?;
        let draft = NamedTempFile::with_prefix_in(draft_prefix(&target), parent(&target))?;
        match fs::metadata(&target) {
            Ok(replaced) => give(draft.as_file(), &replaced)?,
            Err(_) => adopt(draft.as_file(), &target)?,
        }
        Ok(Self { draft, target })
    }

    /// Deletes the drafts of `path` that killed processes left. Nobody else may be writing one.
    pub fn remove_leftovers(path: &Path) -> io::Result<()> {
        let target = resolve(path)?;
        let prefix = draft_prefix(&target);
        for entry in fs::read_dir(parent(&target))? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(prefix.as_encoded_bytes()) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    /// The open draft, to write to.
    pub fn file(&self) -> &File {
        self.draft.as_file()
    }

    /// Where the draft is, for a library that opens files by name.
    pub fn path(&self) -> &Path {
        self.draft.path()
    }

    /// Puts the draft in the file's place, and returns it still open.
    pub fn replace(self) -> io::Result<File> {
        self.file().sync_all()?;
        let file = self.draft.persist(&self.target)?;
        sync_parent(&self.target).map(|()| file)
    }

    /// As [`Self::replace`], but fails with [`ErrorKind::AlreadyExists`] if the file exists.
    pub fn create(self) -> io::Result<File> {
        self.file().sync_all()?;
        let file = self.draft.persist_noclobber(&self.target)?;
        sync_parent(&self.target).map(|()| file)
    }
}

/// The absolute path of the file that `path` names or links to.
///
/// A link that leads nowhere is an error. Its drive may be locked or unplugged, and to write through
/// it or over it would put the contents where the link was made to keep them from.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    if !path.is_symlink() {
        return std::path::absolute(path);
    }
    fs::canonicalize(path).map_err(|cause| match fs::read_link(path) {
        Ok(to) => io::Error::other(format!(
            "it is a link to {}, which cannot be reached ({cause}): mount that drive, or remove \
             the link",
            to.display()
        )),
        Err(_) => cause,
    })
}

fn parent(absolute: &Path) -> &Path {
    absolute.parent().unwrap_or(absolute)
}

fn draft_prefix(target: &Path) -> OsString {
    let mut prefix = OsString::from(".");
    prefix.push(target.file_name().unwrap_or_default());
    prefix.push(".draft-");
    prefix
}

/// Gives `made` to the owner of the directory that holds `path`, if that directory is theirs alone.
fn adopt(made: &File, path: &Path) -> io::Result<()> {
    let directory = fs::metadata(parent(&std::path::absolute(path)?))?;
    if directory.mode() & OTHERS == 0 { give(made, &directory) } else { Ok(()) }
}

fn give(made: &File, like: &Metadata) -> io::Result<()> {
    if made.metadata()?.uid() == like.uid() {
        return Ok(());
    }
    match fchown(made, Some(like.uid()), Some(like.gid())) {
        // Only root may give a file away. Anyone else who can write here keeps what they write.
        Err(cause) if cause.kind() == ErrorKind::PermissionDenied => Ok(()),
        given => given,
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{chown, symlink};

    use super::*;

    fn mode(path: &Path) -> u32 {
        fs::metadata(path).unwrap().mode() & 0o777
    }

    #[test]
    fn what_is_made_is_private_and_what_was_there_is_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        fs::set_permissions(&dir, Permissions::from_mode(0o755)).unwrap();
        let deep = dir.path().join("a/b");
        make_private_dir(&deep).unwrap();
        make_private_dir(dir.path()).unwrap();
        create(&deep.join("key"), "old").unwrap();
        assert_eq!(create(&deep.join("key"), "new").unwrap_err().kind(), ErrorKind::AlreadyExists);
        assert_eq!(fs::read(deep.join("key")).unwrap(), b"old");
        assert!(make_private_dir(&deep.join("key")).is_err());
        let modes = ["", "a", "a/b", "a/b/key"].map(|name| mode(&dir.path().join(name)));
        assert_eq!(modes, [0o755, 0o700, 0o700, 0o600]);
        restrict(dir.path()).unwrap();
        assert_eq!(mode(dir.path()), 0o700);
    }

    #[test]
    fn a_link_stays_a_link_and_one_that_leads_nowhere_is_refused() {
        let (dir, drive) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (link, file) = (dir.path().join("key"), drive.path().join("key"));
        symlink(&file, &link).unwrap();
        assert!(replace(&link, "new").unwrap_err().to_string().contains("mount that drive"));
        assert!(open_private(&link).is_err() && !file.exists());
        fs::write(&file, "old").unwrap();
        replace(&link, "new").unwrap();
        assert!(link.is_symlink());
        assert_eq!(fs::read(file).unwrap(), b"new");
    }

    #[test]
    fn a_draft_that_is_dropped_or_left_behind_changes_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("key");
        replace(&path, "old").unwrap();
        drop(Draft::of(&path).unwrap());
        std::mem::forget(Draft::of(&path).unwrap());
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 2);
        Draft::remove_leftovers(&path).unwrap();
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);
        assert_eq!(fs::read(path).unwrap(), b"old");
    }

    #[test]
    fn a_directory_is_made_for_the_owner_of_another() {
        let dir = tempfile::tempdir().unwrap();
        let at = |name| dir.path().join(name);
        replace(&at("theirs"), "").unwrap();
        // Only root can give files away. For anyone else, the owner is their own.
        let _ = chown(at("theirs"), Some(1001), None);
        make_private_dir_for(&at("a/b"), &at("theirs")).unwrap();
        let owner = |name| fs::metadata(at(name)).unwrap().uid();
        assert_eq!(["a", "a/b"].map(owner), [owner("theirs"); 2]);

        fs::set_permissions(at("a/b"), Permissions::from_mode(0o755)).unwrap();
        make_private_dir_for(&at("a/b"), dir.path()).unwrap();
        create(&at("a/b/file"), "").unwrap();
        assert_eq!(owner("a/b/file"), owner("theirs"));
    }

    #[test]
    fn root_leaves_another_users_files_theirs() {
        let dir = tempfile::tempdir().unwrap();
        restrict(dir.path()).unwrap();
        let at = |name| dir.path().join(name);
        replace(&at("old"), "").unwrap();
        // Only root can give files away. For anyone else, the owner to keep is their own.
        let _ = chown(at("old"), Some(1001), None).and_then(|()| chown(&dir, Some(1002), None));
        let owner = |name| fs::metadata(at(name)).unwrap().uid();
        let (of_file, of_dir) = (owner("old"), owner(""));
        replace(&at("old"), "new").unwrap();
        make_private_dir(&at("locks")).unwrap();
        open_private(&at("locks/state")).unwrap();
        replace(&at("new"), "").unwrap();
        assert_eq!(owner("old"), of_file);
        assert_eq!(["locks", "locks/state", "new"].map(owner), [of_dir; 3]);
    }
}

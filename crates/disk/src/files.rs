//! The few file operations that the engine uses, as traits so that tests can cut the power.

use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs, io};

use serde::{Deserialize, Serialize};

use crate::OpenError;
use crate::limits::BLOCK_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileKind {
    Log,
    Table,
    Sealed,
    /// A log or a catalogue whose first frame is not yet synced.
    Temporary,
    /// Second names, which keep a file from being deleted while a repair is under way.
    LogAside,
    TableAside,
    SealedAside,
    /// The sealed files and pruned epochs that logs need not repeat.
    Catalogue,
    CatalogueAside,
}

impl FileKind {
    const ALL: [Self; 9] = [
        Self::Log,
        Self::Table,
        Self::Sealed,
        Self::Temporary,
        Self::LogAside,
        Self::TableAside,
        Self::SealedAside,
        Self::Catalogue,
        Self::CatalogueAside,
    ];

    /// What a file of this kind is called when it is set aside, if it ever is.
    pub fn aside(self) -> Option<Self> {
        match self {
            Self::Log => Some(Self::LogAside),
            Self::Table => Some(Self::TableAside),
            Self::Sealed => Some(Self::SealedAside),
            Self::Catalogue => Some(Self::CatalogueAside),
            _ => None,
        }
    }

    pub fn is_aside(self) -> bool {
        matches!(self, Self::LogAside | Self::TableAside | Self::SealedAside | Self::CatalogueAside)
    }

    fn extension(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Table => "table",
            Self::Sealed => "sealed",
            Self::Temporary => "tmp",
            Self::LogAside => "log.aside",
            Self::TableAside => "table.aside",
            Self::SealedAside => "sealed.aside",
            Self::Catalogue => "catalogue",
            Self::CatalogueAside => "catalogue.aside",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileName {
    pub number: u64,
    pub kind: FileKind,
}

impl FileName {
    /// `None` for a file that the engine did not make, and so never touches.
    pub fn parse(text: &str) -> Option<Self> {
        let number = text.split_once('.')?.0.parse().ok()?;
        FileKind::ALL
            .map(|kind| Self { number, kind })
            .into_iter()
            .find(|name| name.to_string() == text)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:010}.{}", self.number, self.kind.extension())
    }
}

/// The bytes of a file system that this process may still fill, and all that it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    pub free: u64,
    pub total: u64,
}

/// A power cut may undo any creation, link, renaming or removal since the last [`Directory::sync`].
pub trait Directory: Send + Sync {
    fn list(&self) -> io::Result<Vec<FileName>>;
    fn create(&self, name: FileName) -> io::Result<Arc<dyn File>>;
    fn open(&self, name: FileName) -> io::Result<Arc<dyn File>>;
    fn rename(&self, from: FileName, to: FileName) -> io::Result<()>;
    /// Gives a file a second name.
    fn link(&self, from: FileName, to: FileName) -> io::Result<()>;
    /// Handles that are already open keep working.
    fn remove(&self, name: FileName) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    fn space(&self) -> io::Result<Space>;
}

/// A power cut may undo any part of any write since the last [`File::sync`].
pub trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;
    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    fn write_zeros(&self, offset: u64, bytes: u64) -> io::Result<()> {
        self.write(offset, &vec![0; bytes as usize])
    }
    /// Hints that the next read of this range should come from the device, not from a cache. A
    /// length of zero reaches to the end of the file.
    fn uncache(&self, _offset: u64, _bytes: u64) {}
}

/// A real directory, locked against other processes for as long as this value lives.
pub struct LockedDirectory {
    path: PathBuf,
    handle: fs::File,
}

impl LockedDirectory {
    pub fn open(path: &Path) -> Result<Self, OpenError> {
        let path = std::path::absolute(path)?;
        quietmeter_files::make_private_dir(&path)?;
        let handle = fs::File::open(&path)?;
        match handle.try_lock() {
            Ok(()) => Ok(Self { path, handle }),
            Err(fs::TryLockError::WouldBlock) => Err(OpenError::InUse),
            Err(fs::TryLockError::Error(error)) => Err(error.into()),
        }
    }

    fn path_of(&self, name: FileName) -> PathBuf {
        self.path.join(name.to_string())
    }
}

impl Directory for LockedDirectory {
    fn list(&self) -> io::Result<Vec<FileName>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            names.extend(entry?.file_name().to_str().and_then(FileName::parse));
        }
        Ok(names)
    }

    fn create(&self, name: FileName) -> io::Result<Arc<dyn File>> {
        let mut options = fs::File::options();
        // The directory may be a volume that its group can list.
        options.read(true).write(true).create_new(true).mode(0o600);
        Ok(Arc::new(options.open(self.path_of(name))?))
    }

    fn open(&self, name: FileName) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(fs::File::open(self.path_of(name))?))
    }

    fn rename(&self, from: FileName, to: FileName) -> io::Result<()> {
        fs::rename(self.path_of(from), self.path_of(to))
    }

    fn link(&self, from: FileName, to: FileName) -> io::Result<()> {
        fs::hard_link(self.path_of(from), self.path_of(to))
    }

    fn remove(&self, name: FileName) -> io::Result<()> {
        fs::remove_file(self.path_of(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn space(&self) -> io::Result<Space> {
        let counts = rustix::fs::fstatvfs(&self.handle)?;
        let [free, total] = [counts.f_bavail, counts.f_blocks].map(|n| n * counts.f_frsize);
        Ok(Space { free, total })
    }
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(into, offset)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    /// Linux caches one large write as one large unit, and then counts all of it as written again
    /// for every small append to it.
    fn write_zeros(&self, offset: u64, bytes: u64) -> io::Result<()> {
        let end = offset + bytes;
        (offset..end).step_by(BLOCK_BYTES).try_for_each(|at| {
            self.write_all_at(&[0; BLOCK_BYTES][..BLOCK_BYTES.min((end - at) as usize)], at)
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn uncache(&self, offset: u64, bytes: u64) {
        let _hint =
            rustix::fs::fadvise(self, offset, bytes.try_into().ok(), rustix::fs::Advice::DontNeed);
    }
}

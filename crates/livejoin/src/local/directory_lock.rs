//! The lock that a supervisor holds on its data directory.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};

const LOCK_FILE_NAME: &str = "lock";

/// Returns the directory's absolute path, and the file whose lock lasts until it is closed.
pub(super) fn lock_data_directory(directory: &Path) -> anyhow::Result<(PathBuf, File)> {
    let open_lock_file = || {
        create_durable_directory(&std::path::absolute(directory)?)?;
        std::io::Result::Ok((directory.canonicalize()?, File::create(directory.join(LOCK_FILE_NAME))?))
    };
    let (directory, lock) =
        open_lock_file().with_context(|| format!("cannot use the data directory {}", directory.display()))?;
    loop {
        match lock.try_lock() {
            Ok(()) => return Ok((directory, lock)),
            Err(TryLockError::WouldBlock) if is_data_directory_locked(&directory)? => {
                bail!("another `livejoin up` is using the data directory {}", directory.display())
            }
            // Another command holds the shared lock of `is_data_directory_locked`.
            Err(TryLockError::WouldBlock) => std::thread::yield_now(),
            Err(TryLockError::Error(error)) => {
                return Err(error).context(format!("cannot lock {}", directory.display()));
            }
        }
    }
}

/// Returns whether a supervisor holds the lock of `directory`.
pub(super) fn is_data_directory_locked(directory: &Path) -> anyhow::Result<bool> {
    let path = directory.join(LOCK_FILE_NAME);
    match File::open(&path).map_err(TryLockError::Error).and_then(|file| file.try_lock_shared()) {
        Ok(()) => Ok(false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) if error.kind() == ErrorKind::NotFound => Ok(false),
        Err(TryLockError::Error(error)) => Err(error).context(format!("cannot test the lock {}", path.display())),
    }
}

/// Creates the absolute `path` and its missing ancestors, and syncs their entries, so that a power loss cannot remove
/// the log with them.
fn create_durable_directory(path: &Path) -> std::io::Result<()> {
    let missing_paths: Vec<&Path> = path.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
    fs::create_dir_all(path)?;
    missing_paths.into_iter().filter_map(Path::parent).try_for_each(|parent| File::open(parent)?.sync_all())
}

//! Access to storage for state machines: blocking file operations, run as jobs outside the event loop.

mod directory;
mod memory;

use std::io;
use std::sync::{Arc, mpsc};

pub use directory::{DirectoryConfig, DirectoryDisk, LaneConfig, get_descriptor_limit};
pub use memory::{DiskLimits, MemoryDisk};

/// A flat directory. Every change is durable when its method returns, unless [`DirectoryConfig::is_durable`] is false.
pub trait FileSystem {
    fn list_files(&self) -> io::Result<Vec<String>>;

    fn get_file_bytes(&self, name: &str) -> io::Result<u64>;

    /// Returns the disk space that this process may still use.
    fn get_free_bytes(&self) -> io::Result<u64>;

    /// Reads `length` bytes at `offset`, or fewer if the file ends first.
    fn read_file(&self, name: &str, offset: u64, length: u64) -> io::Result<Vec<u8>>;

    /// Opens an existing file for many reads.
    fn open_file(&self, _name: &str) -> io::Result<Arc<dyn FileReader>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Returns `None` instead of waiting for the disk, and after any error, which `open_file` then reports.
    fn try_open_cached_file(&self, _name: &str) -> Option<Arc<dyn FileReader>> {
        None
    }

    /// Asks that the next reads of the file come from the disk, and not from a cache.
    fn evict_cached_file(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }

    /// Creates or replaces a file with the concatenated `slices`. After a crash it has either its old or its new content.
    /// A failed write leaves no temporary file.
    fn write_file(&self, name: &str, slices: &[&[u8]]) -> io::Result<()>;

    /// Overwrites or extends the file, and creates it if it is absent. `offset` is at most its length. A crash may leave
    /// any part of `bytes`.
    fn write_range(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Replaces `new_name` if it exists.
    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()>;

    fn truncate_file(&self, name: &str, length: u64) -> io::Result<()>;

    fn remove_file(&self, name: &str) -> io::Result<()>;
}

/// Jobs of different lanes never wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Short appends, such as those that acknowledgements wait for.
    Journal,
    /// Short reads.
    Fetch,
    /// Loads and copies of whole streams or shards.
    Load,
    /// Flushes, compaction, scrubbing and deletions.
    Maintenance,
}

pub type Job = Box<dyn FnOnce(&dyn FileSystem) + Send>;

/// An open file, which any number of threads read at once.
pub trait FileReader: Send + Sync {
    /// Fills `bytes` from `offset` on, and blocks meanwhile. Fails if the file ends first.
    fn read_range(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;

    /// Fills `bytes` from the kernel's cache. Returns false instead of waiting for the disk, and after any error, which
    /// `read_range` then reports.
    fn try_read_cached_range(&self, _offset: u64, _bytes: &mut [u8]) -> bool {
        false
    }
}

pub trait Disk: Send {
    /// Gives blocking access, which the server uses only while it starts.
    fn get_file_system(&self) -> &dyn FileSystem;

    /// Opens the file `name`, which `write_range` may create later. It must then not be replaced or removed.
    fn open_reader(&self, _name: &str) -> io::Result<Box<dyn FileReader>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Runs `job` later. Jobs may complete in any order. The server must be polled after each one.
    fn submit_job(&self, lane: Lane, job: Job);
}

/// The future result of a job.
pub struct JobHandle<T>(mpsc::Receiver<T>);

impl<T: Send + 'static> JobHandle<T> {
    pub fn submit(disk: &dyn Disk, lane: Lane, job: impl FnOnce(&dyn FileSystem) -> T + Send + 'static) -> Self {
        let (sender, receiver) = mpsc::sync_channel(1);
        disk.submit_job(lane, Box::new(move |file_system| _ = sender.send(job(file_system))));
        Self(receiver)
    }

    /// Empties `slot` and returns the result if its job has completed.
    pub fn take_result(slot: &mut Option<Self>) -> Option<T> {
        let result = slot.as_ref()?.0.try_recv().ok()?;
        *slot = None;
        Some(result)
    }
}

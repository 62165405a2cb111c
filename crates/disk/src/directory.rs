//! A real directory, served by worker threads.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use super::{Disk, FileReader, FileSystem, Job, Lane};

const LOCK_FILE_NAME: &str = "lock";
const TEMPORARY_SUFFIX: &str = ".tmp";
/// A file is written and synced in pieces of this size, so that a journal write queues behind at most one of them.
const WRITE_CHUNK_BYTES: usize = 512 << 10;

#[derive(Clone, Copy, Debug)]
pub struct DirectoryConfig {
    /// The kind of process that uses the directory, for error messages.
    pub owner_name: &'static str,
    /// Whether changes are synced. Otherwise a power loss may undo or tear any of them.
    pub is_durable: bool,
    /// Whether the kernel may read more of a file than was asked for. On some disks that is megabytes per small read.
    pub reads_ahead: bool,
    /// In the order of [`Lane`].
    pub lanes: [LaneConfig; 4],
}

#[derive(Clone, Copy, Debug)]
pub struct LaneConfig {
    pub thread_name: &'static str,
    pub thread_count: usize,
    pub nice_increment: i32,
}

/// Returns how many files the process may have open.
pub fn get_descriptor_limit() -> usize {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}

/// Holds an exclusive lock on its directory. Dropping it waits for the submitted jobs.
pub struct DirectoryDisk {
    directory: Arc<Directory>,
    queues: Vec<mpsc::Sender<Job>>,
    workers: Vec<thread::JoinHandle<()>>,
}

impl DirectoryDisk {
    /// Creates `path` if it is absent. A worker calls `on_completion` after each job.
    pub fn open(
        path: &Path,
        config: DirectoryConfig,
        on_completion: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let directory = Arc::new(Directory::open(path, config)?);
        let on_completion = Arc::new(on_completion);
        let (mut queues, mut workers) = (Vec::new(), Vec::new());
        for LaneConfig { thread_name, thread_count, nice_increment } in config.lanes {
            // A worker of this channel sleeps at once. One that first yields, as crossbeam's do, can be runnable behind
            // another thread for a whole time slice when its next job arrives (journal/commit-rounds.md).
            let (sender, receiver) = mpsc::channel::<Job>();
            let receiver = Arc::new(Mutex::new(receiver));
            for _ in 0..thread_count {
                let (receiver, directory, on_completion) = (receiver.clone(), directory.clone(), on_completion.clone());
                workers.push(thread::Builder::new().name(thread_name.to_owned()).spawn(move || {
                    // Elsewhere the nice value belongs to the whole process.
                    if cfg!(target_os = "linux") {
                        _ = rustix::process::nice(nice_increment);
                    }
                    let receive_job = || receiver.lock().expect("receiving does not panic").recv().ok();
                    while let Some(job) = receive_job() {
                        job(&*directory);
                        on_completion();
                    }
                })?);
            }
            queues.push(sender);
        }
        Ok(Self { directory, queues, workers })
    }
}

impl Drop for DirectoryDisk {
    fn drop(&mut self) {
        self.queues.clear();
        self.workers.drain(..).for_each(|worker| _ = worker.join());
    }
}

impl Disk for DirectoryDisk {
    fn get_file_system(&self) -> &dyn FileSystem {
        &*self.directory
    }

    fn open_reader(&self, name: &str) -> io::Result<Box<dyn FileReader>> {
        self.directory.open_for_writing(name)?;
        Ok(Box::new(self.directory.open_for_reading(name)?))
    }

    fn submit_job(&self, lane: Lane, job: Job) {
        self.queues[lane as usize].send(job).expect("workers run until the disk is dropped");
    }
}

impl FileReader for File {
    fn read_range(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(bytes, offset)
    }

    #[cfg(target_os = "linux")]
    fn try_read_cached_range(&self, offset: u64, bytes: &mut [u8]) -> bool {
        let length = bytes.len();
        let buffers = &mut [io::IoSliceMut::new(bytes)];
        rustix::io::preadv2(self, buffers, offset, rustix::io::ReadWriteFlags::NOWAIT) == Ok(length)
    }
}

struct Directory {
    path: PathBuf,
    handle: File,
    is_durable: bool,
    reads_ahead: bool,
    /// The file of the latest `write_range`, kept open for the next one.
    written_file: Mutex<Option<(String, File)>>,
    owner_name: &'static str,
    lock: Mutex<File>,
}

fn create_directory(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)
}

fn lock_directory(path: &Path, owner_name: &str) -> io::Result<File> {
    let lock = File::create(path.join(LOCK_FILE_NAME))?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::other(format!("another {owner_name} uses this directory")),
        TryLockError::Error(error) => error,
    })?;
    Ok(lock)
}

impl Directory {
    fn open(
        path: &Path,
        DirectoryConfig { owner_name, is_durable, reads_ahead, .. }: DirectoryConfig,
    ) -> io::Result<Self> {
        let path = &std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        create_directory(path)?;
        let path = path.canonicalize()?;
        // The entry of each created directory is in its parent.
        for ancestor in path.ancestors().skip(1).take(missing_count.max(1)) {
            File::open(ancestor)?.sync_all()?;
        }
        let lock = lock_directory(&path, owner_name)?;
        let directory = Self {
            handle: File::open(&path)?,
            path,
            is_durable,
            reads_ahead,
            written_file: Mutex::default(),
            owner_name,
            lock: Mutex::new(lock),
        };
        for name in directory.list_files()? {
            if name.ends_with(TEMPORARY_SUFFIX) {
                fs::remove_file(directory.path.join(name))?;
            } else if is_durable && directory.path.join(&name).is_file() {
                // A file that was just restored from a backup may exist only in the page cache.
                File::open(directory.path.join(name))?.sync_all()?;
            }
        }
        // A killed process may have left a rename that is visible but not durable.
        directory.handle.sync_all()?;
        Ok(directory)
    }

    fn sync_data(&self, file: &File) -> io::Result<()> {
        if self.is_durable { file.sync_data() } else { Ok(()) }
    }

    fn sync_entries(&self) -> io::Result<()> {
        if self.is_durable { self.handle.sync_all() } else { Ok(()) }
    }

    fn write_slices(&self, path: &Path, slices: &[&[u8]]) -> io::Result<()> {
        let (mut file, mut chunk) = (File::create(path)?, Vec::with_capacity(WRITE_CHUNK_BYTES));
        for mut slice in slices.iter().copied() {
            while let Some(piece) = slice.split_off(..WRITE_CHUNK_BYTES - chunk.len()) {
                chunk.extend_from_slice(piece);
                file.write_all(&chunk)?;
                self.sync_data(&file)?;
                chunk.clear();
            }
            chunk.extend_from_slice(slice);
        }
        file.write_all(&chunk)?;
        self.sync_data(&file)
    }

    fn open_for_reading(&self, name: &str) -> io::Result<File> {
        self.limit_read_ahead(File::open(self.path.join(name))?)
    }

    fn limit_read_ahead(&self, file: File) -> io::Result<File> {
        if !self.reads_ahead {
            #[cfg(target_os = "linux")]
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random)?;
        }
        Ok(file)
    }

    fn open_for_writing(&self, name: &str) -> io::Result<File> {
        self.restore_cache_directory()?;
        File::options().create(true).truncate(false).write(true).open(self.path.join(name))
    }

    /// Creates a removed directory again, unless it is durable. The owner of a cache detects the lost files by itself.
    fn restore_cache_directory(&self) -> io::Result<()> {
        if self.is_durable {
            return Ok(());
        }
        let mut lock = self.lock.lock().expect("no holder panics");
        if !self.path.try_exists()? {
            create_directory(&self.path)?;
            *lock = lock_directory(&self.path, self.owner_name)?;
        }
        Ok(())
    }
}

impl FileSystem for Directory {
    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn get_file_bytes(&self, name: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.path.join(name))?.len())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.handle)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn read_file(&self, name: &str, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let file = self.open_for_reading(name)?;
        let mut bytes = vec![0; length.min(file.metadata()?.len().saturating_sub(offset)) as usize];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        let file = self.open_for_reading(name)?;
        // An update of the access time could make `try_read_cached_range` wait for the file system's journal. Only the
        // file's owner may prevent it.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::NOATIME);
        Ok(Arc::new(file))
    }

    #[cfg(target_os = "linux")]
    fn try_open_cached_file(&self, name: &str) -> Option<Arc<dyn FileReader>> {
        use rustix::fs::{Mode, OFlags, ResolveFlags};

        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
        let file = rustix::fs::openat2(&self.handle, name, flags, Mode::empty(), ResolveFlags::CACHED).ok()?;
        Some(Arc::new(self.limit_read_ahead(file.into()).ok()?))
    }

    #[cfg(target_os = "linux")]
    fn evict_cached_file(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::fadvise(File::open(self.path.join(name))?, 0, None, rustix::fs::Advice::DontNeed)?)
    }

    fn write_file(&self, name: &str, slices: &[&[u8]]) -> io::Result<()> {
        self.restore_cache_directory()?;
        let temporary_path = self.path.join(format!("{name}{TEMPORARY_SUFFIX}"));
        self.write_slices(&temporary_path, slices)
            .and_then(|()| fs::rename(&temporary_path, self.path.join(name)))
            // If the removal fails too, the next `open` repeats it.
            .inspect_err(|_| _ = fs::remove_file(&temporary_path))?;
        self.sync_entries()
    }

    fn write_range(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if !self.is_durable {
            // Several threads write different files at once, so `written_file` would only make them wait.
            return self.open_for_writing(name)?.write_all_at(bytes, offset);
        }
        let mut written_file = self.written_file.lock().expect("a write does not panic");
        let (_, file) = match &mut *written_file {
            Some(open_file) if open_file.0 == name => open_file,
            slot => {
                let file = self.open_for_writing(name)?;
                self.handle.sync_all()?;
                slot.insert((name.to_owned(), file))
            }
        };
        file.write_all_at(bytes, offset)?;
        file.sync_data()
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(name), self.path.join(new_name))?;
        self.sync_entries()
    }

    fn truncate_file(&self, name: &str, length: u64) -> io::Result<()> {
        let file = File::options().write(true).open(self.path.join(name))?;
        file.set_len(length)?;
        file.sync_all()
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))?;
        self.sync_entries()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::io::{ReadWriteFlags, preadv2};

    use super::*;

    #[test]
    fn read_a_cached_range_only_if_the_file_has_all_of_it() {
        let lanes = [LaneConfig { thread_name: "disk", thread_count: 1, nice_increment: 0 }; 4];
        let config = DirectoryConfig { owner_name: "node", is_durable: false, reads_ahead: false, lanes };
        let root = tempfile::tempdir().unwrap();
        let directory = Directory::open(root.path(), config).unwrap();
        directory.write_range("file", 0, b"abcdef").unwrap();
        // Some file systems, such as tmpfs, refuse every read that must not wait.
        let file = File::open(root.path().join("file")).unwrap();
        let is_supported = preadv2(file, &mut [io::IoSliceMut::new(&mut [0])], 0, ReadWriteFlags::NOWAIT).is_ok();
        let (reader, mut bytes) = (directory.open_file("file").unwrap(), [0; 4]);
        assert_eq!(reader.try_read_cached_range(2, &mut bytes).then_some(&bytes), is_supported.then_some(b"cdef"));
        assert!(!reader.try_read_cached_range(2, &mut [0; 5]));
        assert!(directory.try_open_cached_file("absent").is_none());
    }
}

//! A real directory, served by worker threads.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use super::{Disk, FileSystem, Job, Lane};

const LOCK_FILE_NAME: &str = "lock";
const TEMPORARY_SUFFIX: &str = ".tmp";
/// A file is written and synced in pieces of this size, so that a journal write queues behind at most one of them.
const WRITE_CHUNK_BYTES: usize = 512 << 10;

/// The name, thread count and nice increment of each lane, in the order of `Lane`. The jobs of the last two run for
/// hundreds of milliseconds, and must not keep the event loop or the journal from a core.
const LANES: [(&str, usize, i32); 4] =
    [("log-journal", 1, 0), ("log-fetch", 2, 0), ("log-load", 4, 5), ("log-maintain", 3, 5)];

/// Holds an exclusive lock on its directory. Dropping it waits for the submitted jobs.
pub struct DirectoryDisk {
    directory: Arc<Directory>,
    queues: Vec<mpsc::Sender<Job>>,
    workers: Vec<thread::JoinHandle<()>>,
}

impl DirectoryDisk {
    /// Creates `path` if it is absent. A worker calls `on_completion` after each job.
    pub fn open(path: &Path, on_completion: impl Fn() + Send + Sync + 'static) -> io::Result<Self> {
        let directory = Arc::new(Directory::open(path)?);
        let on_completion = Arc::new(on_completion);
        let (mut queues, mut workers) = (Vec::new(), Vec::new());
        for (name, thread_count, nice_increment) in LANES {
            let (sender, receiver) = mpsc::channel::<Job>();
            let receiver = Arc::new(Mutex::new(receiver));
            for _ in 0..thread_count {
                let (receiver, directory, on_completion) = (receiver.clone(), directory.clone(), on_completion.clone());
                let receive_job = move || receiver.lock().expect("no job runs under the lock").recv();
                workers.push(thread::Builder::new().name(name.to_owned()).spawn(move || {
                    // Elsewhere the nice value belongs to the whole process.
                    if cfg!(target_os = "linux") {
                        _ = rustix::process::nice(nice_increment);
                    }
                    while let Ok(job) = receive_job() {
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

    fn submit_job(&self, lane: Lane, job: Job) {
        self.queues[lane as usize].send(job).expect("workers run until the disk is dropped");
    }
}

struct Directory {
    path: PathBuf,
    handle: File,
    /// The file of the latest `write_range`, kept open for the next one.
    written_file: Mutex<Option<(String, File)>>,
    _lock: File,
}

impl Directory {
    fn open(path: &Path) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let path = path.canonicalize()?;
        File::open(path.parent().unwrap_or(&path))?.sync_all()?;
        let lock = File::create(path.join(LOCK_FILE_NAME))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another log server uses this directory"),
            TryLockError::Error(error) => error,
        })?;
        let directory = Self { handle: File::open(&path)?, path, written_file: Mutex::default(), _lock: lock };
        for name in directory.list_files()? {
            if name.ends_with(TEMPORARY_SUFFIX) {
                fs::remove_file(directory.path.join(name))?;
            } else if directory.path.join(&name).is_file() {
                // A file that was just restored from a backup may exist only in the page cache.
                File::open(directory.path.join(name))?.sync_all()?;
            }
        }
        // A killed process may have left a rename that is visible but not durable.
        directory.handle.sync_all()?;
        Ok(directory)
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
        let file = File::open(self.path.join(name))?;
        let mut bytes = vec![0; length.min(file.metadata()?.len().saturating_sub(offset)) as usize];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn write_file(&self, name: &str, slices: &[&[u8]]) -> io::Result<()> {
        let temporary_path = self.path.join(format!("{name}{TEMPORARY_SUFFIX}"));
        let (mut file, mut chunk) = (File::create(&temporary_path)?, Vec::with_capacity(WRITE_CHUNK_BYTES));
        for mut slice in slices.iter().copied() {
            while let Some(piece) = slice.split_off(..WRITE_CHUNK_BYTES - chunk.len()) {
                chunk.extend_from_slice(piece);
                file.write_all(&chunk)?;
                file.sync_data()?;
                chunk.clear();
            }
            chunk.extend_from_slice(slice);
        }
        file.write_all(&chunk)?;
        file.sync_data()?;
        fs::rename(temporary_path, self.path.join(name))?;
        self.handle.sync_all()
    }

    fn write_range(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut written_file = self.written_file.lock().expect("a write does not panic");
        let (_, file) = match &mut *written_file {
            Some(open_file) if open_file.0 == name => open_file,
            slot => {
                let file = File::options().create(true).truncate(false).write(true).open(self.path.join(name))?;
                self.handle.sync_all()?;
                slot.insert((name.to_owned(), file))
            }
        };
        file.write_all_at(bytes, offset)?;
        file.sync_data()
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(name), self.path.join(new_name))?;
        self.handle.sync_all()
    }

    fn truncate_file(&self, name: &str, length: u64) -> io::Result<()> {
        let file = File::options().write(true).open(self.path.join(name))?;
        file.set_len(length)?;
        file.sync_all()
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))?;
        self.handle.sync_all()
    }
}

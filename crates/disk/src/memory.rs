//! A deterministic in-memory disk with fault injection, for simulations.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rand::Rng;

use super::{Disk, FileReader, FileSystem, Job, Lane};

/// A handle to a disk; clones share it. A job runs only when the owner of the simulation calls [`Self::run_job`].
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

#[derive(Default)]
struct DiskState {
    files: BTreeMap<String, Vec<u8>>,
    jobs: Vec<Job>,
    is_full: bool,
    are_files_cached: bool,
    capacity_bytes: Option<usize>,
    unusable_bytes: usize,
    power_loss: Option<PowerLoss>,
    limits: Option<DiskLimits>,
    /// The bytes that the latest job has read or written.
    transferred_bytes: usize,
}

/// The speed of a slow disk.
#[derive(Clone, Copy, Debug)]
pub struct DiskLimits {
    pub bytes_per_second: u32,
    pub job_delay: Duration,
}

#[derive(Clone, Copy)]
struct PowerLoss {
    /// The changes that still complete.
    remaining_change_count: u32,
    /// How much of an interrupted `write_range` reaches the disk.
    torn_fraction: f64,
}

impl MemoryDisk {
    pub fn get_queued_job_count(&self) -> usize {
        self.lock_state().jobs.len()
    }

    /// Runs the queued job at `index`, where 0 is the oldest. Any order is valid. Poll the server afterwards.
    pub fn run_job(&self, index: usize) {
        let job = self.lock_state().jobs.remove(index);
        self.lock_state().transferred_bytes = 0;
        job(self);
    }

    /// Decides whether `try_open_cached_file` and `try_read_cached_range` succeed. By default they do not, and with
    /// `DiskLimits` reads never do.
    pub fn set_files_cached(&self, are_files_cached: bool) {
        self.lock_state().are_files_cached = are_files_cached;
    }

    pub fn set_limits(&self, limits: Option<DiskLimits>) {
        self.lock_state().limits = limits;
    }

    /// Returns how long the owner must delay the next job to keep the `DiskLimits`. A job's size is known only once it
    /// has run, so its transfer time delays its successor.
    pub fn get_job_delay(&self) -> Duration {
        let state = self.lock_state();
        state.limits.map_or(Duration::ZERO, |limits| {
            limits.job_delay + Duration::from_secs(state.transferred_bytes as u64) / limits.bytes_per_second
        })
    }

    /// Interrupts every queued job at a random point, which loses or tears its writes. Drop the server first.
    pub fn crash(&self, random: &mut impl Rng) {
        while self.get_queued_job_count() > 0 {
            let remaining_change_count = random.random_range(0..3);
            self.lock_state().power_loss = Some(PowerLoss { remaining_change_count, torn_fraction: random.random() });
            self.run_job(0);
        }
        self.lock_state().power_loss = None;
    }

    /// Returns an independent disk with the present files, to be used later as an old disk.
    pub fn copy_files(&self) -> Self {
        let files = self.lock_state().files.clone();
        Self(Arc::new(Mutex::new(DiskState { files, ..DiskState::default() })))
    }

    /// Flips a random bit of a random file, and returns that file's name.
    pub fn corrupt_random_file(&self, random: &mut impl Rng) -> Option<String> {
        let mut state = self.lock_state();
        let mut files: Vec<_> = state.files.iter_mut().filter(|(_, bytes)| !bytes.is_empty()).collect();
        let (name, bytes) = (!files.is_empty()).then(|| files.swap_remove(random.random_range(0..files.len())))?;
        let offset = random.random_range(0..bytes.len());
        bytes[offset] ^= 1 << random.random_range(0..8);
        Some(name.clone())
    }

    /// While `is_full` holds, every write fails with `StorageFull`, and `write_range` leaves half of its bytes.
    pub fn set_full(&self, is_full: bool) {
        self.lock_state().is_full = is_full;
    }

    /// A write that would make the files exceed `capacity_bytes` fails as on a full disk.
    pub fn set_capacity(&self, capacity_bytes: Option<usize>) {
        self.lock_state().capacity_bytes = capacity_bytes;
    }

    /// Makes `get_free_bytes` report `unusable_bytes` more than a write can use, as under a quota or beside another writer.
    pub fn set_unusable_bytes(&self, unusable_bytes: usize) {
        self.lock_state().unusable_bytes = unusable_bytes;
    }

    pub fn get_used_bytes(&self) -> usize {
        self.lock_state().get_used_bytes()
    }

    fn lock_state(&self) -> MutexGuard<'_, DiskState> {
        self.0.lock().expect("no job runs under the lock")
    }
}

impl DiskState {
    fn check_power(&mut self) -> io::Result<()> {
        let Some(PowerLoss { remaining_change_count, .. }) = &mut self.power_loss else { return Ok(()) };
        *remaining_change_count = remaining_change_count.checked_sub(1).ok_or(io::ErrorKind::Interrupted)?;
        Ok(())
    }

    fn get_used_bytes(&self) -> usize {
        self.files.values().map(Vec::len).sum()
    }

    fn get_free_bytes(&self) -> usize {
        match self.capacity_bytes {
            _ if self.is_full => 0,
            Some(capacity_bytes) => capacity_bytes.saturating_sub(self.get_used_bytes()),
            None => usize::MAX,
        }
    }

    fn check_write(&mut self, added_bytes: usize) -> io::Result<()> {
        if self.is_full || added_bytes > self.get_free_bytes() {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            self.check_power()
        }
    }
}

impl Disk for MemoryDisk {
    fn get_file_system(&self) -> &dyn FileSystem {
        self
    }

    fn open_reader(&self, name: &str) -> io::Result<Box<dyn FileReader>> {
        Ok(Box::new(MemoryFile { disk: self.clone(), name: name.to_owned() }))
    }

    fn submit_job(&self, _lane: Lane, job: Job) {
        self.lock_state().jobs.push(job);
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    name: String,
}

impl FileReader for MemoryFile {
    fn read_range(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.disk.read_file(&self.name, offset, bytes.len() as u64)?.as_slice().read_exact(bytes)
    }

    fn try_read_cached_range(&self, offset: u64, bytes: &mut [u8]) -> bool {
        let state = self.disk.lock_state();
        let file = state.files.get(&self.name).filter(|_| state.are_files_cached && state.limits.is_none());
        file.and_then(|file| file.get(offset as usize..)?.read_exact(bytes).ok()).is_some()
    }
}

impl FileSystem for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.lock_state().files.keys().cloned().collect())
    }

    fn get_file_bytes(&self, name: &str) -> io::Result<u64> {
        Ok(self.lock_state().files.get(name).ok_or(io::ErrorKind::NotFound)?.len() as u64)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let state = self.lock_state();
        Ok(state.get_free_bytes().saturating_add(state.unusable_bytes) as u64)
    }

    fn read_file(&self, name: &str, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut state = self.lock_state();
        let bytes = state.files.get(name).ok_or(io::ErrorKind::NotFound)?.get(offset as usize..).unwrap_or_default();
        let bytes = bytes[..bytes.len().min(length as usize)].to_vec();
        state.transferred_bytes += bytes.len();
        Ok(bytes)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        self.get_file_bytes(name)?;
        Ok(Arc::new(MemoryFile { disk: self.clone(), name: name.to_owned() }))
    }

    fn try_open_cached_file(&self, name: &str) -> Option<Arc<dyn FileReader>> {
        let are_files_cached = self.lock_state().are_files_cached;
        self.open_file(name).ok().filter(|_| are_files_cached)
    }

    fn write_file(&self, name: &str, slices: &[&[u8]]) -> io::Result<()> {
        let mut state = self.lock_state();
        let byte_count = slices.iter().map(|slice| slice.len()).sum();
        state.check_write(byte_count)?;
        state.transferred_bytes += byte_count;
        state.files.insert(name.to_owned(), slices.concat());
        Ok(())
    }

    fn write_range(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.lock_state();
        state.transferred_bytes += bytes.len();
        let file_bytes = state.files.get(name).map_or(0, Vec::len);
        let result = state.check_write((offset as usize + bytes.len()).saturating_sub(file_bytes));
        let fraction = if result.is_ok() { 1.0 } else { state.power_loss.map_or(0.5, |loss| loss.torn_fraction) };
        let length = (bytes.len() as f64 * fraction) as usize;
        let (file, range) =
            (state.files.entry(name.to_owned()).or_default(), offset as usize..offset as usize + length);
        file.resize(file.len().max(range.end), 0);
        file[range].copy_from_slice(&bytes[..length]);
        result
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.lock_state();
        state.check_power()?;
        let bytes = state.files.remove(name).ok_or(io::ErrorKind::NotFound)?;
        state.files.insert(new_name.to_owned(), bytes);
        Ok(())
    }

    fn truncate_file(&self, name: &str, length: u64) -> io::Result<()> {
        self.lock_state().files.get_mut(name).ok_or(io::ErrorKind::NotFound)?.truncate(length as usize);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.lock_state();
        state.check_power()?;
        state.files.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }
}

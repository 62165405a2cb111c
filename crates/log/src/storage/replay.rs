//! Reads a data directory at start: the checkpoint, the record files, the journal, and the data files' block lists.
//!
//! A torn last frame is truncated. With peers, a corrupt journal is truncated too, which leaves an old disk, and a lost
//! data file opens gaps. A lost checkpoint leads to a `Quarantine`. Without peers all three are refused.

use std::collections::BTreeSet;

use livejoin_protocol::replication::Gap;

use super::block_index::BlockIndex;
use super::checkpoint::{CHECKPOINT_FILE_NAME, Checkpoint, list_numbered_files, remove_files};
use super::data_file::{DATA_FILE_PREFIX, DataFile};
use super::frame::{decode_frame, has_later_frame};
use super::journal::{Event, JOURNAL_FILE_PREFIX, Journal, compute_journal_seed, format_journal_file_name};
use super::parts::PartStore;
use super::quarantine::{Quarantine, is_directory_new};
use super::record_file::restore_records;
use super::scratch::SCRATCH_FILE_PREFIX;
use super::{Storage, apply_event};
use crate::consensus::RecordLog;
use crate::{Disk, FileSystem, LogConfig, LogError, LogMetrics};

struct Replay<'a> {
    file_system: &'a dyn FileSystem,
    config: &'a LogConfig,
    metrics: &'a LogMetrics,
    log: RecordLog,
    parts: PartStore,
    data_file_numbers: BTreeSet<u64>,
    /// The highest number ever listed. Numbers are not reused, so that an old journal never names a newer file.
    last_file_number: u64,
}

/// `new_salt` is random for each start. It becomes the salt of a directory that is empty or must be rebuilt.
pub fn open_storage(
    disk: Box<dyn Disk>,
    config: &LogConfig,
    metrics: &LogMetrics,
    new_salt: u64,
) -> Result<(Storage, RecordLog), LogError> {
    let file_system = disk.get_file_system();
    let Checkpoint { layout, journal_number, journal_salt, mut log, inventory, data_file_numbers, epochs } =
        match read_or_create_checkpoint(file_system, config, new_salt) {
            Err(error) if error.is_data_loss() && config.has_peers() => {
                return open_for_rebuild(disk, config, metrics, new_salt, error);
            }
            result => result?,
        };
    if layout != config.get_layout() {
        return Err(LogError::LayoutMismatch { stored: layout, configured: config.get_layout() });
    }
    log.restore_epochs(epochs);
    let quarantine = Quarantine::read_state(file_system)?;
    let flushed_entry_index = restore_records(file_system, &mut log, journal_salt, config, metrics)?;
    let last_file_number = data_file_numbers.iter().copied().max().unwrap_or(0);
    let (parts, data_file_numbers) = (PartStore::new(inventory), data_file_numbers.into_iter().collect());
    let mut replay = Replay { file_system, config, metrics, log, parts, data_file_numbers, last_file_number };
    let journal = replay.replay_journal(journal_number, journal_salt)?;
    let (blocks, lost_numbers) = replay.read_data_files()?;
    let Replay { mut log, parts, data_file_numbers, last_file_number, .. } = replay;
    remove_files(file_system, DATA_FILE_PREFIX, |number| {
        !data_file_numbers.contains(&number) || lost_numbers.contains(&number)
    })?;
    remove_files(file_system, SCRATCH_FILE_PREFIX, |_| true)?;

    let storage = Storage::new(disk, config, metrics, journal, parts, blocks, last_file_number + 1);
    let mut storage = Storage { quarantine, flushed_entry_index, incarnation: new_salt, ..storage };
    let through_index = log.get_state().head.index;
    if !lost_numbers.is_empty() {
        for shard in config.list_stored_shards() {
            storage.record_event(&mut log, Event::GapOpened(Gap::for_shard(shard, 0, through_index)));
        }
        storage.record_event(&mut log, Event::FilesChanged { added: None, removed: lost_numbers });
    }
    storage.update_file_list(None);
    Ok((storage, log))
}

fn read_or_create_checkpoint(
    file_system: &dyn FileSystem,
    config: &LogConfig,
    journal_salt: u64,
) -> Result<Checkpoint, LogError> {
    match Checkpoint::read(file_system) {
        Err(LogError::MissingFile { .. }) if is_directory_new(file_system)? => {
            tracing::info!("the data directory has no {CHECKPOINT_FILE_NAME}; starting empty");
            let checkpoint = Checkpoint::create_empty(config.get_layout(), journal_salt);
            checkpoint.write(file_system)?;
            Ok(checkpoint)
        }
        result => result,
    }
}

/// Returns an empty storage for a directory whose checkpoint was lost to `cause`, and changes no file.
fn open_for_rebuild(
    disk: Box<dyn Disk>,
    config: &LogConfig,
    metrics: &LogMetrics,
    new_salt: u64,
    cause: LogError,
) -> Result<(Storage, RecordLog), LogError> {
    let checkpoint = Checkpoint::create_empty(config.get_layout(), new_salt);
    let journal = Journal::new(new_salt, checkpoint.journal_number, 0, 0);
    let quarantine = Quarantine::plan_rebuild(disk.get_file_system(), checkpoint, cause)?;
    metrics.corruptions.inc();
    let storage = Storage::new(disk, config, metrics, journal, PartStore::default(), BlockIndex::default(), 1);
    Ok((Storage { quarantine, incarnation: new_salt, ..storage }, RecordLog::default()))
}

impl Replay<'_> {
    fn replay_journal(&mut self, first_number: u64, salt: u64) -> Result<Journal, LogError> {
        let files = list_numbered_files(self.file_system, JOURNAL_FILE_PREFIX)?;
        let last_number = files.last().map_or(0, |(number, _)| *number);
        let (mut number, mut written_bytes) = (first_number, 0);
        while number <= last_number {
            let seed = compute_journal_seed(salt, number);
            let (valid_bytes, has_ended) = self.replay_journal_file(number, seed, number == last_number)?;
            written_bytes += valid_bytes;
            if !has_ended {
                return Ok(Journal::new(salt, number, valid_bytes, written_bytes));
            }
            number += 1;
        }
        Ok(Journal::new(salt, number, 0, written_bytes))
    }

    /// Returns the length of the valid frames, and whether they end with `Event::FileEnded`.
    fn replay_journal_file(&mut self, number: u64, seed: u64, is_last: bool) -> Result<(usize, bool), LogError> {
        let name = format_journal_file_name(number);
        let bytes = match self.file_system.read_file(&name, 0, u64::MAX).map_err(LogError::wrap_io("read", &name)) {
            Ok(bytes) => bytes,
            Err(error) => return self.discard_journal_after(number, error).map(|()| (0, false)),
        };
        let (mut offset, mut has_ended) = (0, false);
        let mut last_frame_offset = None;
        while !has_ended {
            match decode_frame::<Vec<Event>>(&name, &bytes, offset, seed) {
                Ok((events, end_offset)) => {
                    last_frame_offset = Some(offset);
                    (offset, has_ended) = (end_offset, matches!(events.last(), Some(Event::FileEnded)));
                    events.into_iter().try_for_each(|event| self.replay_event(event))?;
                }
                // The end of the journal, possibly with a torn write.
                Err(error) if error.is_data_loss() && is_last && !has_later_frame(&bytes[offset..], seed) => break,
                Err(error) => {
                    self.discard_journal_after(number, error)?;
                    break;
                }
            }
        }
        // Also for an intact file: a killed process may have left its last frame unsynced.
        self.file_system.truncate_file(&name, offset as u64).map_err(LogError::wrap_io("truncate", &name))?;
        // After a failed fsync, Linux marks the pages clean and keeps them cached, so the frame reads as valid although
        // no later fsync writes it. A server exits at its first failed write, so only the last frame can be affected.
        if let Some(frame_offset) = last_frame_offset.filter(|_| is_last) {
            let result = self.file_system.write_range(&name, frame_offset as u64, &bytes[frame_offset..offset]);
            result.map_err(LogError::wrap_io("write", &name))?;
        }
        Ok((offset, has_ended))
    }

    fn discard_journal_after(&self, last_number: u64, error: LogError) -> Result<(), LogError> {
        self.tolerate_data_loss(error)?;
        remove_files(self.file_system, JOURNAL_FILE_PREFIX, |number| number > last_number)
    }

    fn replay_event(&mut self, event: Event) -> Result<(), LogError> {
        match event {
            Event::Applied(entry_index) => {
                while self.log.get_applied_id().index < entry_index {
                    self.log.apply_next_entry(&mut self.parts, self.config)?;
                }
            }
            Event::FilesChanged { added, removed } => {
                self.last_file_number = self.last_file_number.max(added.unwrap_or(0));
                self.data_file_numbers.extend(added);
                removed.iter().for_each(|number| _ = self.data_file_numbers.remove(number));
            }
            event => apply_event(&mut self.log, &mut self.parts, self.config, event),
        }
        Ok(())
    }

    /// Returns the index, and the numbers of the files that are missing or corrupt.
    fn read_data_files(&self) -> Result<(BlockIndex, Vec<u64>), LogError> {
        let (mut blocks, mut lost_numbers) = (BlockIndex::default(), Vec::new());
        // Newest first, so that superseded blocks never enter the index.
        for &number in self.data_file_numbers.iter().rev() {
            match DataFile::read(self.file_system, number) {
                Ok(file) => blocks.add_file(&file),
                Err(error) => {
                    self.tolerate_data_loss(error)?;
                    lost_numbers.push(number);
                }
            }
        }
        Ok((blocks, lost_numbers))
    }

    fn tolerate_data_loss(&self, error: LogError) -> Result<(), LogError> {
        super::tolerate_data_loss(error, self.config, self.metrics)
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use livejoin_protocol::record::LogTopology;

    use super::*;
    use crate::consensus::Vote;
    use crate::storage::frame::encode_frame_into;
    use crate::{Job, Lane, MemoryDisk};

    const SALT: u64 = 7;

    /// Reads come from `cache`. Only what is written through this type also reaches `medium`.
    struct CachedDisk {
        cache: MemoryDisk,
        medium: MemoryDisk,
    }

    impl CachedDisk {
        fn change_both(&self, change: impl Fn(&MemoryDisk) -> io::Result<()>) -> io::Result<()> {
            change(&self.cache).and_then(|()| change(&self.medium))
        }
    }

    impl Disk for CachedDisk {
        fn get_file_system(&self) -> &dyn FileSystem {
            self
        }

        fn submit_job(&self, _lane: Lane, job: Job) {
            job(self);
        }
    }

    impl FileSystem for CachedDisk {
        fn list_files(&self) -> io::Result<Vec<String>> {
            self.cache.list_files()
        }

        fn get_file_bytes(&self, name: &str) -> io::Result<u64> {
            self.cache.get_file_bytes(name)
        }

        fn get_free_bytes(&self) -> io::Result<u64> {
            self.cache.get_free_bytes()
        }

        fn read_file(&self, name: &str, offset: u64, length: u64) -> io::Result<Vec<u8>> {
            self.cache.read_file(name, offset, length)
        }

        fn write_file(&self, name: &str, slices: &[&[u8]]) -> io::Result<()> {
            self.change_both(|disk| disk.write_file(name, slices))
        }

        fn write_range(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
            self.change_both(|disk| disk.write_range(name, offset, bytes))
        }

        fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
            self.change_both(|disk| disk.rename_file(name, new_name))
        }

        fn truncate_file(&self, name: &str, length: u64) -> io::Result<()> {
            self.change_both(|disk| disk.truncate_file(name, length))
        }

        fn remove_file(&self, name: &str) -> io::Result<()> {
            self.change_both(|disk| disk.remove_file(name))
        }
    }

    fn read_stored_term(disk: impl Disk + 'static) -> u64 {
        let config = LogConfig::new(LogTopology { servers: vec!["log-0".into()], shard_count: 1 }, 0);
        open_storage(Box::new(disk), &config, &LogMetrics::default(), SALT).unwrap().1.vote.term
    }

    #[test]
    fn keep_across_a_power_loss_what_a_restart_read_after_a_failed_fsync() {
        let cache = MemoryDisk::default();
        assert_eq!(read_stored_term(cache.clone()), 0);
        let medium = cache.copy_files();
        let events = vec![Event::Vote(Vote { term: 5, candidate_id: 1 })];
        let mut frame = Vec::new();
        encode_frame_into(&events, compute_journal_seed(SALT, 1), &mut frame);
        cache.write_range(&format_journal_file_name(1), 0, &frame).unwrap();
        medium.write_range(&format_journal_file_name(1), 0, &vec![0; frame.len()]).unwrap();

        assert_eq!(read_stored_term(CachedDisk { cache, medium: medium.clone() }), 5);
        assert_eq!(read_stored_term(medium), 5);
    }
}

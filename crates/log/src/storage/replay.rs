//! Reads a data directory at start: the checkpoint, the record files, the journal, and the data files' block lists.
//!
//! A torn last frame is truncated. A journal is damaged if it ends before a later frame or before the `Watermark`. With
//! peers, the server then keeps the intact prefix and resets its term, so that recovery treats it like an empty disk. A
//! lost data file opens gaps, and a lost checkpoint leads to a rebuild. Without peers all three are refused. Whatever is
//! discarded for damage is kept in the `Quarantine`.

use std::collections::BTreeSet;

use livejoin_protocol::replication::{Gap, ServerLayout, VoterRegistry};

use super::block_index::BlockIndex;
use super::checkpoint::{CHECKPOINT_FILE_NAME, Checkpoint, list_file_names, list_numbered_files, remove_files};
use super::data_file::{DATA_FILE_PREFIX, DataFile};
use super::frame::{decode_frame, encode_frame_into, has_later_frame};
use super::identity::Identity;
use super::journal::{
    Event, JOURNAL_FILE_PREFIX, Journal, RetentionProgress, compute_journal_seed, format_journal_file_name,
    remove_spare_file,
};
use super::parts::{PartStore, get_first_id_after};
use super::quarantine::{Quarantine, QuarantineGeneration, is_directory_new};
use super::record_file::restore_records;
use super::scratch::SCRATCH_FILE_PREFIX;
use super::space::measure_free_bytes;
use super::watermark::{JournalPosition, Watermark};
use super::{Storage, apply_event};
use crate::consensus::{CleanStop, RecordLog, Vote};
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
    registry: VoterRegistry,
    clean_stop: Option<CleanStop>,
    retention_progress: RetentionProgress,
    salt: u64,
    /// The end of the replayed frames, and their size.
    end: JournalPosition,
    replayed_bytes: usize,
    /// The start and the bytes of the last replayed frame.
    last_frame: Option<(JournalPosition, Vec<u8>)>,
}

/// `new_salt` is random for each start. It becomes the salt of a directory that is empty or must be rebuilt.
pub fn open_storage(
    disk: Box<dyn Disk>,
    config: &LogConfig,
    metrics: &LogMetrics,
    new_salt: u64,
) -> Result<(Storage, RecordLog), LogError> {
    let file_system = disk.get_file_system();
    let checkpoint = match read_or_create_checkpoint(file_system, config, new_salt) {
        Err(error) if error.is_data_loss() && config.has_peers() => {
            return open_for_rebuild(disk, config, metrics, new_salt, error);
        }
        result => result?,
    };
    let Checkpoint { journal_salt: salt, mut log, data_file_numbers, .. } = checkpoint;
    check_layout(checkpoint.layout, config)?;
    if measure_free_bytes(file_system)? < config.get_reserved_disk_bytes() {
        remove_spare_file(file_system)?;
    }
    log.restore_epochs(checkpoint.epochs);
    let flushed_entry_index = restore_records(file_system, &mut log, salt, config, metrics)?;
    let mut replay = Replay {
        file_system,
        config,
        metrics,
        log,
        parts: PartStore::new(checkpoint.inventory),
        last_file_number: data_file_numbers.iter().copied().max().unwrap_or(0),
        data_file_numbers: data_file_numbers.into_iter().collect(),
        registry: checkpoint.registry,
        clean_stop: None,
        retention_progress: RetentionProgress::default(),
        salt,
        end: JournalPosition { file_number: checkpoint.journal_number, offset: 0 },
        replayed_bytes: 0,
        last_frame: None,
    };
    let journal = replay.replay_journal(checkpoint.is_converted)?;
    let (blocks, lost_numbers) = replay.read_data_files()?;
    replay.discard_unused_data_files(&lost_numbers)?;
    let Replay { mut log, parts, last_file_number, registry, clean_stop, retention_progress, .. } = replay;
    remove_files(file_system, SCRATCH_FILE_PREFIX, |_| true)?;

    let (quarantine, identity) = (Quarantine::read_state(file_system)?, Identity::read_file(file_system)?);
    let storage = Storage::new(disk, config, metrics, journal, parts, blocks, last_file_number + 1)?;
    let mut storage = Storage {
        quarantine,
        identity,
        clean_stop,
        registry,
        retention_progress,
        flushed_entry_index,
        incarnation: new_salt,
        ..storage
    };
    let through_index = log.get_state().head.index;
    if !lost_numbers.is_empty() {
        for shard in config.list_stored_shards() {
            storage.record_event(&mut log, Event::GapOpened(Gap::for_shard(shard, 0, through_index)));
        }
        storage.record_event(&mut log, Event::FilesChanged { added: None, removed: lost_numbers });
    }
    let missing_ids: Vec<_> = storage.parts.list_missing_parts(get_first_id_after(0)).collect();
    missing_ids.into_iter().for_each(|id| storage.remove_merged_missing_part(id));
    storage.update_file_list(None);
    Ok((storage, log))
}

fn check_layout(stored: ServerLayout, config: &LogConfig) -> Result<(), LogError> {
    let configured = config.get_layout();
    if stored == configured { Ok(()) } else { Err(LogError::LayoutMismatch { stored, configured }) }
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
            checkpoint.initialize_directory(file_system)?;
            Ok(checkpoint)
        }
        result => result,
    }
}

/// Returns an empty storage for a directory that `cause` has made unusable, and changes no file.
pub fn open_for_rebuild(
    disk: Box<dyn Disk>,
    config: &LogConfig,
    metrics: &LogMetrics,
    new_salt: u64,
    cause: LogError,
) -> Result<(Storage, RecordLog), LogError> {
    let checkpoint = Checkpoint::create_empty(config.get_layout(), new_salt);
    let end = JournalPosition { file_number: checkpoint.journal_number, offset: 0 };
    let journal = Journal::new(new_salt, end, Watermark::default(), 0, config);
    let identity = Identity::read_file(disk.get_file_system())?;
    identity.map_or(Ok(()), |identity| check_layout(identity.layout, config))?;
    let quarantine = Quarantine::plan_rebuild(disk.get_file_system(), checkpoint, cause)?;
    metrics.corruptions.inc();
    let storage = Storage::new(disk, config, metrics, journal, PartStore::default(), BlockIndex::default(), 1)?;
    Ok((Storage { quarantine, identity, incarnation: new_salt, ..storage }, RecordLog::default()))
}

impl Replay<'_> {
    fn replay_journal(&mut self, may_lack_watermark: bool) -> Result<Journal, LogError> {
        let watermark = match self.replay_journal_files().and_then(|()| self.check_watermark(may_lack_watermark)) {
            Ok(watermark) => {
                self.sync_journal_end()?;
                watermark
            }
            Err(error) if error.is_data_loss() => {
                self.discard_journal_end(error)?;
                None
            }
            Err(error) => return Err(error),
        };
        let watermark = watermark.map_or_else(|| Watermark::create_file(self.file_system, self.end, self.salt), Ok)?;
        Ok(Journal::new(self.salt, self.end, watermark, self.replayed_bytes, self.config))
    }

    /// Changes no file.
    fn replay_journal_files(&mut self) -> Result<(), LogError> {
        let files = list_numbered_files(self.file_system, JOURNAL_FILE_PREFIX)?;
        let last_number = files.last().map_or(0, |(number, _)| *number);
        while self.end.file_number <= last_number && self.replay_journal_file(self.end.file_number == last_number)? {
            self.end = JournalPosition { file_number: self.end.file_number + 1, offset: 0 };
        }
        Ok(())
    }

    /// Returns whether the valid frames end with `Event::FileEnded`.
    fn replay_journal_file(&mut self, is_last: bool) -> Result<bool, LogError> {
        let name = format_journal_file_name(self.end.file_number);
        let seed = compute_journal_seed(self.salt, self.end.file_number);
        let bytes = self.file_system.read_file(&name, 0, u64::MAX).map_err(LogError::wrap_io("read", &name))?;
        loop {
            let offset = self.end.offset;
            let (events, end_offset) = match decode_frame::<Vec<Event>>(&name, &bytes, offset, seed) {
                // The end of the journal, possibly with a torn write.
                Err(error) if error.is_data_loss() && is_last && !has_later_frame(&bytes[offset..], seed) => {
                    return Ok(false);
                }
                result => result?,
            };
            self.last_frame = Some((self.end, bytes[offset..end_offset].to_vec()));
            self.replayed_bytes += end_offset - offset;
            self.end.offset = end_offset;
            let has_ended = matches!(events.last(), Some(Event::FileEnded));
            events.into_iter().try_for_each(|event| self.replay_event(event))?;
            if has_ended {
                return Ok(true);
            }
        }
    }

    /// Fails if the replayed frames end before the watermark.
    fn check_watermark(&self, may_be_absent: bool) -> Result<Option<Watermark>, LogError> {
        let watermark = match Watermark::read_file(self.file_system, self.salt) {
            Err(LogError::MissingFile { .. }) if may_be_absent => return Ok(None),
            result => result?,
        };
        if watermark.position <= self.end {
            return Ok(Some(watermark));
        }
        let file_name = format_journal_file_name(self.end.file_number);
        self.file_system.get_file_bytes(&file_name).map_err(LogError::wrap_io("read", &file_name))?;
        Err(LogError::Corrupt { file_name, offset: self.end.offset as u64 })
    }

    /// Removes a torn write, and makes the replayed frames durable.
    fn sync_journal_end(&self) -> Result<(), LogError> {
        let name = format_journal_file_name(self.end.file_number);
        if list_file_names(self.file_system)?.contains(&name) {
            let result = self.file_system.truncate_file(&name, self.end.offset as u64);
            result.map_err(LogError::wrap_io("truncate", &name))?;
        }
        // After a failed fsync, Linux marks the pages clean and keeps them cached, so the frame reads as valid although
        // no later fsync writes it. A server exits at its first failed write, so only the last frame can be affected.
        let Some((start, frame)) = &self.last_frame else { return Ok(()) };
        let name = format_journal_file_name(start.file_number);
        self.file_system.write_range(&name, start.offset as u64, frame).map_err(LogError::wrap_io("write", &name))
    }

    /// Quarantines what follows the replayed frames, and resets the term. The damage stays detectable until that is durable.
    fn discard_journal_end(&mut self, cause: LogError) -> Result<(), LogError> {
        if !self.config.has_peers() && !self.config.accepts_data_loss {
            return Err(LogError::JournalLoss { cause: cause.into() });
        }
        tracing::error!(%cause, "quarantining the rest of the journal");
        self.metrics.corruptions.inc();
        let (file_system, JournalPosition { file_number, offset }) = (self.file_system, self.end);
        let name = format_journal_file_name(file_number);
        let bytes = match file_system.read_file(&name, 0, u64::MAX).map_err(LogError::wrap_io("read", &name)) {
            Err(LogError::MissingFile { .. }) => Vec::new(),
            result => result?,
        };
        let generation = QuarantineGeneration::find_next(file_system)?;
        generation.write_copy(file_system, &name, &bytes)?;

        self.log.vote = Vote::default();
        let mut frame = Vec::new();
        encode_frame_into(&vec![Event::Vote(self.log.vote)], compute_journal_seed(self.salt, file_number), &mut frame);
        file_system.write_file(&name, &[&bytes[..offset], &frame]).map_err(LogError::wrap_io("write", &name))?;
        self.end.offset += frame.len();
        let files = list_numbered_files(file_system, JOURNAL_FILE_PREFIX)?;
        let mut later_files = files.iter().filter(|(number, _)| *number > file_number);
        later_files.try_for_each(|(_, name)| generation.move_file(file_system, name))
    }

    /// An unlisted file remains from an interrupted job, unless a damaged journal has listed it.
    fn discard_unused_data_files(&self, lost_numbers: &[u64]) -> Result<(), LogError> {
        let is_unused = |number| !self.data_file_numbers.contains(&number) || lost_numbers.contains(&number);
        if lost_numbers.is_empty() && !Quarantine::read_state(self.file_system)?.is_rebuilding() {
            return remove_files(self.file_system, DATA_FILE_PREFIX, is_unused);
        }
        let generation = QuarantineGeneration::find_next(self.file_system)?;
        let files = list_numbered_files(self.file_system, DATA_FILE_PREFIX)?;
        let mut unused_files = files.iter().filter(|(number, _)| is_unused(*number));
        unused_files.try_for_each(|(_, name)| generation.move_file(self.file_system, name))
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
            Event::Registry(registry) => self.registry = registry,
            Event::Format3Registry(registry) => self.registry = registry.into(),
            Event::RetentionProgress(progress) => self.retention_progress = progress,
            Event::Stopped(clean_stop) => self.clean_stop = Some(clean_stop),
            event => apply_event(&mut self.log, &mut self.parts, self.config, event),
        }
        Ok(())
    }

    /// Returns the index, and the numbers of the files that are missing or corrupt.
    fn read_data_files(&self) -> Result<(BlockIndex, Vec<u64>), LogError> {
        let (mut files, mut lost_numbers) = (Vec::new(), Vec::new());
        for &number in &self.data_file_numbers {
            match DataFile::read(self.file_system, number) {
                Ok(file) => files.push(file),
                Err(error) => {
                    self.tolerate_data_loss(error)?;
                    lost_numbers.push(number);
                }
            }
        }
        let mut blocks = BlockIndex::default();
        blocks.add_files(&files);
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

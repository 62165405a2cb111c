//! The checkpoint file, and the flush that replaces it so that old journal files can be recycled.

use std::sync::Arc;

use livejoin_progress::EpochHistory;
use livejoin_protocol::replication::{Gap, ServerLayout, VoterRegistry};
use serde::{Deserialize, Serialize};

use super::data_file::{DataFile, DataFileBuilder, split_parts};
use super::format_2::{self, ShardGap};
use super::format_3;
use super::frame::{FILE_SEED, decode_frame, encode_frame, parse_header};
use super::journal::recycle_journal_files;
use super::parts::{Inventory, Memtable};
use super::record_file::{remove_trimmed_record_files, write_record_file};
use super::watermark::{JournalPosition, Watermark};
use crate::consensus::{EntryRange, RecordLog};
use crate::{FileSystem, LogError};

pub const CHECKPOINT_FILE_NAME: &str = "checkpoint";

/// The durable state at the start of journal file `journal_number`.
#[derive(Serialize, Deserialize)]
pub struct Checkpoint<StoredGap = Gap, Epochs = EpochHistory, Registry = VoterRegistry> {
    pub layout: ServerLayout,
    pub journal_number: u64,
    /// Random, so that the contents of a row cannot pass for a frame in a recycled journal file.
    pub journal_salt: u64,
    pub log: RecordLog,
    pub inventory: Inventory<StoredGap>,
    pub data_file_numbers: Vec<u64>,
    pub epochs: Epochs,
    pub registry: Registry,
    /// Whether it was read from format version 2, whose directories have no `Watermark`.
    #[serde(skip)]
    pub is_converted: bool,
}

impl Checkpoint {
    pub fn create_empty(layout: ServerLayout, journal_salt: u64) -> Self {
        let (log, inventory, data_file_numbers, epochs, registry) = Default::default();
        Self {
            layout,
            journal_number: 1,
            journal_salt,
            log,
            inventory,
            data_file_numbers,
            epochs,
            registry,
            is_converted: false,
        }
    }

    pub fn read(file_system: &dyn FileSystem) -> Result<Self, LogError> {
        let bytes = file_system.read_file(CHECKPOINT_FILE_NAME, 0, u64::MAX);
        let bytes = bytes.map_err(LogError::wrap_io("read", CHECKPOINT_FILE_NAME))?;
        let format_version = parse_header(&bytes, FILE_SEED).map(|header| header.format_version);
        if format_version == Some(format_3::FORMAT_VERSION) {
            let Checkpoint::<Gap, EpochHistory, format_3::VoterRegistry> {
                layout,
                journal_number,
                journal_salt,
                log,
                inventory,
                data_file_numbers,
                epochs,
                registry,
                is_converted,
            } = decode_frame(CHECKPOINT_FILE_NAME, &bytes, 0, FILE_SEED)?.0;
            let registry = registry.into();
            return Ok(Self {
                layout,
                journal_number,
                journal_salt,
                log,
                inventory,
                data_file_numbers,
                epochs,
                registry,
                is_converted,
            });
        }
        if format_version != Some(format_2::FORMAT_VERSION) {
            return Ok(decode_frame(CHECKPOINT_FILE_NAME, &bytes, 0, FILE_SEED)?.0);
        }
        let Checkpoint::<ShardGap, (), ()> {
            layout,
            journal_number,
            journal_salt,
            log,
            inventory,
            data_file_numbers,
            ..
        } = decode_frame(CHECKPOINT_FILE_NAME, &bytes, 0, FILE_SEED)?.0;
        let (inventory, epochs) = (inventory.convert_gaps(), EpochHistory::default());
        Ok(Self {
            layout,
            journal_number,
            journal_salt,
            log,
            inventory,
            data_file_numbers,
            epochs,
            registry: VoterRegistry::default(),
            is_converted: true,
        })
    }

    /// Writes the first checkpoint of a directory, and the files that must exist beside it.
    pub fn initialize_directory(&self, file_system: &dyn FileSystem) -> Result<(), LogError> {
        Watermark::create_file(file_system, JournalPosition::default(), self.journal_salt)?;
        self.write(file_system)
    }

    pub fn write(&self, file_system: &dyn FileSystem) -> Result<(), LogError> {
        let result = file_system.write_file(CHECKPOINT_FILE_NAME, &[&encode_frame(self)]);
        result.map_err(LogError::wrap_io("write", CHECKPOINT_FILE_NAME))
    }
}

pub struct Flush {
    /// Lists `data_file_number`.
    pub checkpoint: Checkpoint,
    pub data_file_number: u64,
    pub block_bytes: usize,
    pub memtable: Arc<Memtable>,
    /// Freed by the job, since it holds many allocations.
    pub evicted_memtable: Arc<Memtable>,
    /// The entries that were applied since the previous flush.
    pub applied_entries: EntryRange,
    /// The server no longer retains the entries up to this index.
    pub trimmed_entry_index: u64,
}

impl Flush {
    /// The checkpoint's replacement is the commit point: before it, a restart deletes the new data and record files.
    pub fn run(self, file_system: &dyn FileSystem) -> Result<DataFile, LogError> {
        drop(self.evicted_memtable);
        let mut streams: Vec<_> = self.memtable.iter().collect();
        streams.sort_unstable_by_key(|(stream, _)| **stream);
        let mut builder = DataFileBuilder::default();
        for (stream, parts) in streams {
            split_parts(parts, self.block_bytes).for_each(|parts| builder.add_parts(*stream, parts));
        }
        let file = builder.write_file(file_system, self.data_file_number)?;
        write_record_file(file_system, &self.applied_entries, self.checkpoint.journal_salt)?;
        self.checkpoint.write(file_system)?;
        recycle_journal_files(file_system, self.checkpoint.journal_number)?;
        remove_trimmed_record_files(file_system, self.trimmed_entry_index)?;
        Ok(file)
    }
}

pub fn format_file_name(prefix: &str, number: u64) -> String {
    format!("{prefix}{number:010}")
}

pub fn list_file_names(file_system: &dyn FileSystem) -> Result<Vec<String>, LogError> {
    file_system.list_files().map_err(LogError::wrap_io("list", "the data directory"))
}

/// Returns the number and name of each file with `prefix`, in ascending order.
pub fn list_numbered_files(file_system: &dyn FileSystem, prefix: &str) -> Result<Vec<(u64, String)>, LogError> {
    let parse_name = |name: String| Some((name.strip_prefix(prefix)?.parse().ok()?, name));
    let mut files: Vec<_> = list_file_names(file_system)?.into_iter().filter_map(parse_name).collect();
    files.sort_unstable();
    Ok(files)
}

/// Removes the files with `prefix` whose number matches `predicate`, the newest first.
pub fn remove_files(
    file_system: &dyn FileSystem,
    prefix: &str,
    predicate: impl Fn(u64) -> bool,
) -> Result<(), LogError> {
    for (_, name) in list_numbered_files(file_system, prefix)?.iter().rev().filter(|(number, _)| predicate(*number)) {
        file_system.remove_file(name).map_err(LogError::wrap_io("remove", name))?;
    }
    Ok(())
}

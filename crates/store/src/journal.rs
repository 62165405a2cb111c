//! Keeps the recent changes of all inputs on disk, so that a later process need not fetch those that its bases lack.
//!
//! Each file has the records of one `WRITE_INTERVAL`, as intervals: all changes of one input between two versions. An interval
//! states a fact about the log, which holds whatever has happened to the input's bases since. So files are deleted by age alone,
//! and any record or file may be missing. A later process uses the intervals that continue a base without a gap.
//!
//! A file is a checksum, seeded with the format version and the log's identity, a `Header` in postcard's format, and the changes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_data::{Change, ChangeReader, InputId, append_change};
use livejoin_disk::Lane;
use livejoin_progress::{Version, VersionInterval, VersionProof};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

use crate::StoreConfig;
use crate::catalog::FoundInput;
use crate::file::{FORMAT_VERSION, JobContext};
use crate::jobs::{Completion, Jobs};
use crate::layout::{Layout, RowFormat};
use crate::manifest::Recovery;

const FILE_NAME_PREFIX: &str = "changes-";
const WRITE_INTERVAL: Duration = Duration::from_millis(500);
/// The records of one file take at most one part in this many of `StoreConfig::journal_bytes_max`, so a bulk write is not copied.
const FILE_BYTES_DIVISOR: usize = 32;

/// The changes of `input` in one record, in order. It has no other change above `previous`.
pub struct JournalRecord {
    pub input: InputId,
    pub previous: Version,
    pub version: Version,
    pub changes: Bytes,
}

/// All changes of `input` in `interval`, in order, with at least the columns of its base.
pub struct JournalInterval {
    pub input: InputId,
    pub interval: VersionInterval,
    pub changes: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Header {
    head: Version,
    proof: VersionProof,
    intervals: Vec<IntervalHeader>,
}

#[derive(Serialize, Deserialize)]
struct IntervalHeader {
    input: InputId,
    previous: Version,
    version: Version,
    format: RowFormat,
    byte_count: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct JournalFile {
    number: u64,
    byte_count: usize,
}

/// The memory of a write, which the next one reuses. A job's thread would otherwise fault it in each time.
#[derive(Default)]
pub(crate) struct WriteBuffers {
    records: Vec<JournalRecord>,
    changes: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Journal {
    checksum_seed: u64,
    records: Vec<JournalRecord>,
    /// Empty.
    spare_buffers: WriteBuffers,
    record_bytes: usize,
    write_due_at: Option<Instant>,
    is_writing: bool,
    /// Oldest first, each with the time of its deletion.
    files: VecDeque<(JournalFile, Instant)>,
    file_bytes: usize,
    next_file_number: u64,
}

impl Journal {
    pub fn set_identity(&mut self, identity: [u8; 16]) {
        self.checksum_seed = compute_checksum_seed(identity);
        self.take_records();
    }

    /// Ignores `record` if too many wait for the disk.
    #[inline]
    pub fn add_record(&mut self, record: JournalRecord, config: &StoreConfig, now: Instant) {
        let record_bytes = self.record_bytes + size_of::<JournalRecord>() + record.changes.len();
        if record_bytes <= config.journal_bytes_max / FILE_BYTES_DIVISOR {
            self.record_bytes = record_bytes;
            self.records.push(record);
            self.write_due_at.get_or_insert(now + WRITE_INTERVAL);
        }
    }

    pub fn is_write_due(&self, now: Instant) -> bool {
        !self.is_writing && self.write_due_at.is_some_and(|time| time <= now)
    }

    pub fn take_records(&mut self) -> Vec<JournalRecord> {
        self.record_bytes = 0;
        self.write_due_at = None;
        std::mem::replace(&mut self.records, std::mem::take(&mut self.spare_buffers.records))
    }

    /// `records` must be at or below `head`. Those of an input that `layouts` lacks are dropped.
    pub fn submit_write(
        &mut self,
        records: Vec<JournalRecord>,
        layouts: BTreeMap<InputId, Arc<Layout>>,
        (head, proof): (Version, VersionProof),
        jobs: &Jobs,
    ) {
        let (number, checksum_seed) = (self.next_file_number, self.checksum_seed);
        self.next_file_number += 1;
        self.is_writing = true;
        let mut buffers = WriteBuffers { records, ..std::mem::take(&mut self.spare_buffers) };
        jobs.submit(Lane::Journal, move |context| {
            let WriteBuffers { records, changes } = &mut buffers;
            let intervals = encode_intervals(records, &layouts, changes);
            let header = postcard::to_vec(&Header { head, proof, intervals }).expect("a header is serializable");
            let mut hasher = Xxh3::with_seed(checksum_seed);
            hasher.update(&header);
            hasher.update(changes);
            let slices = [&hasher.digest().to_le_bytes()[..], &header, changes];
            let result = context.file_system.write_file(&format_file_name(number), &slices);
            let file = result.ok().map(|()| JournalFile { number, byte_count: slices.iter().map(|it| it.len()).sum() });
            context.shared.config.metrics.written_bytes.inc_by(file.map_or(0, |file| file.byte_count as u64));
            clear_buffer(records);
            clear_buffer(changes);
            Completion::JournalWritten(file, buffers)
        });
    }

    /// A failed write has no `file`, and is not retried.
    pub fn finish_write(
        &mut self,
        file: Option<JournalFile>,
        buffers: WriteBuffers,
        config: &StoreConfig,
        now: Instant,
    ) {
        self.is_writing = false;
        self.spare_buffers = buffers;
        self.add_files(file, config, now);
    }

    pub fn add_files(&mut self, files: impl IntoIterator<Item = JournalFile>, config: &StoreConfig, now: Instant) {
        for file in files {
            self.next_file_number = self.next_file_number.max(file.number.saturating_add(1));
            self.file_bytes += file.byte_count;
            config.metrics.disk_bytes.inc_by(file.byte_count as i64);
            self.files.push_back((file, now + config.journal_retention));
        }
    }

    /// Deletes the files that expire by `time`, and more until the others fit `StoreConfig::journal_bytes_max`.
    pub fn expire_files(&mut self, time: Instant, jobs: &Jobs) {
        let config = &jobs.shared.config;
        let mut numbers = Vec::new();
        while let Some((file, _)) =
            self.files.pop_front_if(|(_, expires_at)| *expires_at <= time || self.file_bytes > config.journal_bytes_max)
        {
            self.file_bytes -= file.byte_count;
            config.metrics.disk_bytes.dec_by(file.byte_count as i64);
            numbers.push(file.number);
        }
        if !numbers.is_empty() {
            if self.files.is_empty() {
                self.spare_buffers = WriteBuffers::default();
                self.records.shrink_to_fit();
            }
            jobs.submit(Lane::Journal, move |context| {
                numbers.into_iter().for_each(|number| _ = context.file_system.remove_file(&format_file_name(number)));
                Completion::JournalExpired
            });
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let expiration = self.files.front().map(|(_, expires_at)| *expires_at);
        expiration.into_iter().chain(self.write_due_at.filter(|_| !self.is_writing)).min()
    }
}

/// Frees the capacity that a burst has left.
fn clear_buffer<T>(buffer: &mut Vec<T>) {
    if buffer.capacity() > 8 * buffer.len() {
        *buffer = Vec::new();
    }
    buffer.clear();
}

/// Joins the consecutive records of each input, and appends their changes with only the columns of its layout.
fn encode_intervals(
    records: &mut [JournalRecord],
    layouts: &BTreeMap<InputId, Arc<Layout>>,
    changes: &mut Vec<u8>,
) -> Vec<IntervalHeader> {
    records.sort_unstable_by_key(|record| (record.input, record.version));
    let (mut intervals, mut row_buffer) = (Vec::new(), Vec::new());
    for records in records.chunk_by(|left, right| left.input == right.input && left.version == right.previous) {
        let JournalRecord { input, previous, .. } = records[0];
        let Some(layout) = layouts.get(&input) else { continue };
        let start = changes.len();
        for Change { position, key, row } in records.iter().flat_map(|record| ChangeReader::new(&record.changes)) {
            let row = row.map(|row| layout.source.select_columns(row, &mut row_buffer));
            append_change(changes, Change { position, key, row });
        }
        let (version, format) = (records[records.len() - 1].version, layout.format.clone());
        intervals.push(IntervalHeader { input, previous, version, format, byte_count: changes.len() - start });
    }
    intervals
}

/// Adds the files of an earlier process to `recovery`, and those of their intervals that end above a base, oldest first.
pub(crate) fn recover_journal(recovery: &mut Recovery, identity: [u8; 16], context: JobContext<'_>) {
    let JobContext { file_system, shared, .. } = context;
    let names = file_system.list_files().unwrap_or_default();
    let mut numbers = Vec::from_iter(names.iter().filter_map(|it| it.strip_prefix(FILE_NAME_PREFIX)?.parse().ok()));
    numbers.sort_unstable();
    let mut remaining_bytes = shared.config.journal_bytes_max;
    for number in numbers {
        let bytes = file_system.read_file(&format_file_name(number), 0, u64::MAX).unwrap_or_default();
        shared.config.metrics.read_bytes.inc_by(bytes.len() as u64);
        recovery.journal_files.push(JournalFile { number, byte_count: bytes.len() });
        let Some((Header { head, proof, intervals }, mut unread)) = decode_file(&bytes, identity) else { continue };
        for IntervalHeader { input, previous, version, format, byte_count } in intervals {
            let changes = unread.split_off(..byte_count).expect("a verified file is well formed");
            if byte_count <= remaining_bytes && prepare_base(recovery, input, version, format) {
                remaining_bytes -= byte_count;
                let interval = VersionInterval { previous, version, head, proof };
                recovery.intervals.push(JournalInterval { input, interval, changes: Bytes::copy_from_slice(changes) });
            }
        }
    }
}

/// Returns whether `input` has a base below `version` with at most the columns of `format`. An empty base has any columns, so
/// it is limited to those of `format`.
fn prepare_base(recovery: &mut Recovery, input: InputId, version: Version, format: RowFormat) -> bool {
    if let Some(found) = recovery.inputs.get(&input) {
        return found.base.version.version < version && format.is_superset(&found.format);
    }
    let Some(&base) = recovery.empty_inputs.get(&input).filter(|base| base.version < version) else { return false };
    recovery.empty_inputs.remove(&input);
    recovery.inputs.insert(input, FoundInput::without_rows(input, Arc::new(format), base));
    true
}

fn decode_file(bytes: &[u8], identity: [u8; 16]) -> Option<(Header, &[u8])> {
    let (checksum, content) = bytes.split_first_chunk()?;
    let is_intact = xxh3_64_with_seed(content, compute_checksum_seed(identity)) == u64::from_le_bytes(*checksum);
    is_intact.then(|| postcard::take_from_bytes(content).ok())?
}

fn compute_checksum_seed(identity: [u8; 16]) -> u64 {
    xxh3_64(&[&FORMAT_VERSION.to_le_bytes()[..], &identity].concat())
}

fn format_file_name(number: u64) -> String {
    format!("{FILE_NAME_PREFIX}{number}")
}

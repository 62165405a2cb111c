//! Answers read requests: at once if the store or the kernel has cached their blocks, and otherwise in batches on the
//! disk's threads.
//!
//! Even in a burst, handing a read to a thread costs the polling thread about as much as reading cached blocks itself
//! (journal/store-reads.md). On a busy machine each wake-up also waits for a core, while the update that needs the rows holds
//! back the engine's frontier (journal/peak-tail.md).

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use livejoin_data::{Change, InputId, append_change};
use livejoin_dataflow::{IndexEntry, ReadRequest, ReadResponse};
use livejoin_disk::Lane;

use crate::BaseHandle;
use crate::base_cursor::BaseCursor;
use crate::error::Result;
use crate::file::{JobContext, SharedState};
use crate::jobs::{Completion, Jobs};
use crate::key_cursor::KeyStart;
use crate::layer::{IndexRun, Layers};
use crate::layout::{KeyedRow, append_key_prefix};
use crate::merged_cursor::MergedEntry;

/// A job with this many keys takes no further input, so that cold inputs are read in parallel.
const JOB_KEYS_TARGET: usize = 8;
const JOB_KEYS_MAX: usize = 128;
/// While this many jobs have not ended, only urgent reads start. That keeps the threads busy, and their queue short.
const RUNNING_JOBS_TARGET: usize = 64;
/// The reads that start in one poll.
const STARTED_READS_MAX: usize = 512;
/// The rows of a key end after the one that exceeds it, and a response ends after such a key.
pub(crate) const RESPONSE_BYTES_TARGET: usize = 128 << 10;
/// Decides how many leaves of a large key one system call reads.
const EXPECTED_ENTRY_BYTES: u64 = 256;
/// Saves most of the reallocations of a response.
const EXPECTED_KEY_BYTES: usize = 768;
/// The fuel after which a poll starts no further read. One unit is about 40 ns, the time to copy one entry.
const POLL_FUEL_TARGET: usize = 4096;
/// A read that needs more continues in a job.
const READ_FUEL_MAX: usize = 8192;
const SEEK_FUEL: usize = 4;
/// A read that misses the kernel's cache has submitted a request to the disk.
const MISS_FUEL: usize = 128;

pub(crate) struct Read {
    pub request: ReadRequest,
    /// `None` for the current base.
    pub base: Option<BaseHandle>,
    /// The load of the input that was current when the read was requested.
    pub load_id: Option<u64>,
    /// Whether `try_read_cached` has failed, so that it needs a job.
    pub has_missed: bool,
}

pub(crate) struct CompletedRead {
    pub read: Read,
    pub layers: Layers,
    pub result: Result<ReadResponse>,
}

/// The reads that one poll has started.
#[derive(Default)]
pub(crate) struct ReadRound {
    read_count: usize,
    spent_fuel: usize,
    /// Those that need a job.
    seeks: Vec<Seek>,
}

/// The reads that are not in a job.
#[derive(Default)]
pub(crate) struct ReadQueue {
    urgent: VecDeque<Read>,
    /// The other reads that can start, oldest first.
    ordinary: VecDeque<Read>,
    running_job_count: usize,
    /// The reads in those jobs.
    running_read_count: usize,
    /// While this many reads are running, only urgent ones start. `None` sets no limit.
    pub running_read_count_max: Option<usize>,
    /// One batch per job that has not started, the urgent ones first. A job takes the first when it starts.
    batches: Arc<Mutex<VecDeque<Vec<Seek>>>>,
    /// Reads that wait for a load, for an index or for the retry of a write.
    waiting: BTreeMap<InputId, Vec<Read>>,
    /// The inputs with a job that builds an index. A second one would occupy a thread only to wait for the first.
    pub indexing_inputs: BTreeSet<InputId>,
}

impl ReadQueue {
    pub fn push_read(&mut self, read: Read) {
        if read.request.is_urgent { self.urgent.push_back(read) } else { self.ordinary.push_back(read) }
    }

    /// Returns the next read that may start in `round`, the urgent ones first.
    pub fn pop_startable_read(&mut self, round: &mut ReadRound) -> Option<Read> {
        if round.spent_fuel >= POLL_FUEL_TARGET || round.read_count >= STARTED_READS_MAX {
            return None;
        }
        let has_room = self.running_job_count < RUNNING_JOBS_TARGET && round.read_count < self.count_free_reads();
        round.read_count += 1;
        self.urgent.pop_front().or_else(|| self.ordinary.pop_front_if(|_| has_room))
    }

    pub fn has_startable_reads(&self) -> bool {
        let has_room = self.running_job_count < RUNNING_JOBS_TARGET && self.count_free_reads() > 0;
        !self.urgent.is_empty() || (has_room && !self.ordinary.is_empty())
    }

    fn count_free_reads(&self) -> usize {
        self.running_read_count_max.map_or(usize::MAX, |count_max| count_max.saturating_sub(self.running_read_count))
    }

    pub fn finish_job(&mut self, read_count: usize) {
        self.running_job_count -= 1;
        self.running_read_count -= read_count;
    }

    pub fn suspend_read(&mut self, read: Read) {
        self.waiting.entry(read.request.input).or_default().push(read);
    }

    pub fn resume_reads(&mut self, input: InputId) {
        self.waiting.remove(&input).into_iter().flatten().for_each(|read| self.push_read(read));
    }

    /// Starts `read` on the `layers` of its base. Returns it if it has needed no job.
    pub fn start_read(
        &mut self,
        read: Read,
        layers: Layers,
        round: &mut ReadRound,
        jobs: &Jobs,
    ) -> Option<CompletedRead> {
        if layers.iter().any(|layer| !layer.is_readable(&read.request.index, &jobs.shared.config)) {
            if self.indexing_inputs.insert(read.request.input) {
                let seek = Seek { read, layers };
                jobs.submit(Lane::Load, move |context| Completion::Index(seek.complete(context)));
            } else {
                self.suspend_read(read);
            }
            return None;
        }
        let (seek, fuel) = (Seek { read, layers }, Cell::new(READ_FUEL_MAX));
        let result = (!seek.read.has_missed).then(|| seek.read_rows(jobs.create_nonblocking_context(&fuel)));
        round.spent_fuel += READ_FUEL_MAX - fuel.get();
        if let Some(result @ Ok(_)) = result {
            return Some(seek.attach_result(result, &jobs.shared));
        }
        round.spent_fuel += MISS_FUEL;
        round.seeks.push(seek);
        None
    }

    /// Returns the answer to `read` if the blocks of its `layers` are cached, and otherwise queues it.
    pub fn try_read_cached(&mut self, read: Read, layers: Layers, jobs: &Jobs) -> Option<CompletedRead> {
        // A miss submits a request to the disk, so the limit on the jobs applies.
        let may_start = (read.request.is_urgent || self.running_job_count < RUNNING_JOBS_TARGET)
            && layers.iter().all(|layer| layer.is_readable(&read.request.index, &jobs.shared.config));
        let (seek, fuel) = (Seek { read, layers }, Cell::new(READ_FUEL_MAX));
        match may_start.then(|| seek.read_rows(jobs.create_nonblocking_context(&fuel))) {
            Some(result @ Ok(_)) => return Some(seek.attach_result(result, &jobs.shared)),
            result => self.push_read(Read { has_missed: result.is_some(), ..seek.read }),
        }
        None
    }

    /// Submits the reads of `round` that need a job.
    pub fn finish_round(&mut self, ReadRound { mut seeks, .. }: ReadRound, jobs: &Jobs) {
        // Reads of one run become neighbors, so that one thread waits for its blocks.
        seeks.sort_unstable_by(|left, right| left.get_sort_key().cmp(&right.get_sort_key()));
        let mut batch: Vec<Seek> = Vec::new();
        let mut batch_key_count = 0;
        for seek in seeks {
            let is_same_input = batch.last().is_some_and(|last| last.read.request.input == seek.read.request.input);
            let follows_urgent =
                batch.last().is_some_and(|last| last.read.request.is_urgent && !seek.read.request.is_urgent);
            if follows_urgent || batch_key_count >= if is_same_input { JOB_KEYS_MAX } else { JOB_KEYS_TARGET } {
                self.submit_batch(std::mem::take(&mut batch), jobs);
                batch_key_count = 0;
            }
            batch_key_count += seek.read.request.starts.len();
            batch.push(seek);
        }
        if !batch.is_empty() {
            self.submit_batch(batch, jobs);
        }
    }

    fn submit_batch(&mut self, batch: Vec<Seek>, jobs: &Jobs) {
        self.running_job_count += 1;
        self.running_read_count += batch.len();
        let is_urgent = |batch: &Vec<Seek>| batch[0].read.request.is_urgent;
        let mut queue = self.batches.lock().expect("no holder panics");
        let index = if is_urgent(&batch) { queue.partition_point(is_urgent) } else { queue.len() };
        queue.insert(index, batch);
        drop(queue);
        let batches = self.batches.clone();
        jobs.submit(Lane::Fetch, move |context| {
            let batch = batches.lock().expect("no holder panics").pop_front().expect("each job has a batch");
            Completion::Reads(batch.into_iter().map(|seek| seek.complete(context)).collect())
        });
    }
}

struct Seek {
    read: Read,
    layers: Layers,
}

impl Seek {
    fn get_sort_key(&self) -> impl Ord {
        let request = &self.read.request;
        (!request.is_urgent, request.input, request.index.get_fingerprint())
    }

    fn complete(self, context: JobContext<'_>) -> CompletedRead {
        let result = self.read_rows(context);
        self.attach_result(result, context.shared)
    }

    fn attach_result(self, result: Result<ReadResponse>, shared: &SharedState) -> CompletedRead {
        shared.config.metrics.reads.inc_by(result.as_ref().map_or(1, |response| response.iter_ranges().len() as u64));
        CompletedRead { result, read: self.read, layers: self.layers }
    }

    /// Reads the keys in the order of the runs, with one cursor.
    fn read_rows(&self, context: JobContext<'_>) -> Result<ReadResponse> {
        let starts = &self.read.request.starts;
        let mut entry_keys = Vec::with_capacity(starts.iter().map(count_entry_key_bytes_max).sum());
        let mut ranges: Vec<_> = starts.iter().map(|start| append_entry_key(&mut entry_keys, start)).zip(0..).collect();
        ranges.sort_unstable_by_key(|(range, start_index)| (&entry_keys[range.clone()], *start_index));
        let key_starts: Vec<_> = ranges.iter().map(|(range, _)| KeyStart::new(&entry_keys[range.clone()])).collect();
        let mut response = ReadResponse::default();
        response.rows.reserve((starts.len() * EXPECTED_KEY_BYTES).min(RESPONSE_BYTES_TARGET));
        let mut cursor = self.create_cursor(context)?;
        for (number, (_, start_index)) in ranges.iter().enumerate() {
            context.consume_fuel(SEEK_FUEL * self.layers.len())?;
            cursor.seek(&key_starts[number..])?;
            let next_position =
                self.append_rows(&mut cursor, key_starts[number].prefix, &mut response.rows, context)?;
            response.finish_range(*start_index, next_position);
            if response.rows.len() >= RESPONSE_BYTES_TARGET {
                break;
            }
        }
        Ok(response)
    }

    fn create_cursor<'a>(&'a self, context: JobContext<'a>) -> Result<BaseCursor<'a>> {
        let ReadRequest { index, row_count, starts, .. } = &self.read.request;
        let key_bytes = (*row_count as u64).saturating_mul(EXPECTED_ENTRY_BYTES);
        let mut cursor = BaseCursor::new(index, self.layers.len());
        for layer in self.layers.iter() {
            let replaced_ids = layer.load_replaced_ids(context)?;
            match layer.find_run(index) {
                Some(run) => cursor.push_run(run, replaced_ids, key_bytes, context),
                None if layer.can_collect_rows(index, &context.shared.config) => {
                    let ids = starts.iter().map(|start| index.compute_row_id(&start.key)).collect();
                    cursor.push_entries(layer.collect_rows(&ids, index, context)?, replaced_ids);
                }
                None => {
                    let run = IndexRun::new(index, layer.get_or_build_run(index, context)?);
                    cursor.push_run(run, replaced_ids, key_bytes, context);
                }
            }
        }
        for layer in self.read.base.iter().flat_map(|base| base.0.changes.iter()) {
            cursor.push_run(layer.get_run(index), None, key_bytes, context);
        }
        Ok(cursor)
    }

    /// Appends the next rows of the key with `prefix` to `rows`, and returns the position of the first one that is left.
    fn append_rows(
        &self,
        cursor: &mut BaseCursor<'_>,
        prefix: &[u8],
        rows: &mut Vec<u8>,
        context: JobContext<'_>,
    ) -> Result<Option<Vec<u8>>> {
        let history = self.read.base.as_ref().map(|base| &*base.0);
        let rows_end_max = rows.len() + RESPONSE_BYTES_TARGET;
        let mut row_count = 0;
        while let Some(MergedEntry { entry, layer_index, is_replaced }) = cursor.get_entry() {
            let position = &entry.key[prefix.len()..];
            context.consume_fuel(1)?;
            if is_replaced {
                self.layers[layer_index].skipped_row_count.fetch_add(1, Ordering::Relaxed);
            } else if let Some(position) = history.map_or(Some(position), |it| it.select_version(layer_index, position))
            {
                if row_count >= self.read.request.row_count.max(1) || rows.len() >= rows_end_max {
                    return Ok(Some(position.to_vec()));
                }
                let KeyedRow { primary_key, row } = KeyedRow::decode(entry.value);
                append_change(rows, Change { position: 0, key: primary_key, row: Some(row) });
                row_count += 1;
            }
            cursor.advance()?;
        }
        Ok(None)
    }
}

fn count_entry_key_bytes_max(start: &IndexEntry) -> usize {
    size_of::<u32>() + start.key.len() + start.position.len()
}

/// Returns the range of the appended bytes.
fn append_entry_key(output: &mut Vec<u8>, IndexEntry { key, position }: &IndexEntry) -> Range<usize> {
    let start = output.len();
    append_key_prefix(output, key);
    output.extend_from_slice(position);
    start..output.len()
}

//! Answers read requests: at once if the store or the kernel has cached their blocks, and otherwise in batches on the
//! disk's threads.
//!
//! Waking a thread and being woken by it costs more than a read of cached blocks. On a busy machine each wake-up also waits
//! for a core, while the update that needs the rows holds back the engine's frontier (journal/peak-tail.md).

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use livejoin_data::{Change, InputId, append_change};
use livejoin_dataflow::{IndexEntry, ReadRequest, ReadResponse};
use livejoin_disk::Lane;

use crate::error::Result;
use crate::file::{JobContext, SharedState};
use crate::jobs::{Completion, Jobs};
use crate::layer::{Layers, RunKind};
use crate::layout::{KeyedRow, append_key_prefix, get_key_prefix};
use crate::merged_cursor::{MergedCursor, MergedEntry};
use crate::run::RunCursor;
use crate::{BaseHandle, StoreError};

/// A job with this many keys takes no further input, so that cold inputs are read in parallel.
const JOB_KEYS_TARGET: usize = 8;
const JOB_KEYS_MAX: usize = 128;
/// While this many jobs have not ended, only urgent reads start. That keeps the threads busy, and their queue short.
const RUNNING_JOBS_TARGET: usize = 64;
/// The reads that are not urgent and start in one poll.
const STARTED_READS_MAX: usize = 512;
/// The rows of a key end after the one that exceeds it, and a response ends after such a key.
pub(crate) const RESPONSE_BYTES_TARGET: usize = 128 << 10;
/// The entries that one poll reads from cached blocks itself, and the number of them that a seek in one layer counts as.
const IMMEDIATE_ENTRIES_MAX: usize = 4096;
const ENTRIES_PER_SEEK: usize = 8;
/// The blocks that it reads from the kernel's cache and decodes, at about 20 µs each.
const IMMEDIATE_BLOCK_COUNT_MAX: usize = 16;
/// From this many new keys or running jobs on, it answers only the urgent ones itself.
const BURST_KEY_COUNT_MIN: usize = 256;
const BURST_JOB_COUNT_MIN: usize = 4;

pub(crate) struct Read {
    pub request: ReadRequest,
    /// `None` for the current base.
    pub base: Option<BaseHandle>,
    /// The load of the input that was current when the read was requested.
    pub load_id: Option<u64>,
}

pub(crate) struct CompletedRead {
    pub read: Read,
    pub layers: Layers,
    pub result: Result<ReadResponse>,
}

/// The reads that are not in a job.
#[derive(Default)]
pub(crate) struct ReadQueue {
    urgent: Vec<Read>,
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
        if read.request.is_urgent { self.urgent.push(read) } else { self.ordinary.push_back(read) }
    }

    /// Returns the reads that may start, the urgent ones first.
    pub fn take_startable_reads(&mut self) -> Vec<Read> {
        let mut reads = std::mem::take(&mut self.urgent);
        if self.has_startable_reads() {
            let read_count = self.ordinary.len().min(STARTED_READS_MAX).min(self.count_free_reads());
            reads.extend(self.ordinary.drain(..read_count));
        }
        reads
    }

    pub fn has_startable_reads(&self) -> bool {
        !self.ordinary.is_empty() && self.running_job_count < RUNNING_JOBS_TARGET && self.count_free_reads() > 0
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

    /// Submits `reads`, each with the layers of its base. Returns those that have needed no job.
    pub fn submit_reads(&mut self, reads: Vec<(Read, Layers)>, jobs: &Jobs) -> Vec<CompletedRead> {
        let mut completed_reads = Vec::new();
        let mut seeks = Vec::new();
        let mut fuel = IMMEDIATE_ENTRIES_MAX;
        let block_budget = Cell::new(IMMEDIATE_BLOCK_COUNT_MAX);
        // So many reads mean that the polling thread is the bottleneck.
        let key_count: usize = reads.iter().map(|(read, _)| read.request.starts.len()).sum();
        let is_burst = key_count >= BURST_KEY_COUNT_MIN || self.running_job_count >= BURST_JOB_COUNT_MIN;
        for (read, layers) in reads {
            let input = read.request.input;
            if layers.iter().all(|layer| layer.find_run(&read.request.index).is_some()) {
                let seek = Seek { read, layers };
                let is_immediate =
                    seek.read.request.is_urgent || (!is_burst && seek.read.request.starts.len() < JOB_KEYS_TARGET);
                match is_immediate.then(|| seek.read_rows(jobs.create_nonblocking_context(&block_budget), &mut fuel)) {
                    Some(Ok(response)) => completed_reads.push(seek.attach_result(Ok(response), &jobs.shared)),
                    Some(Err(_)) | None => seeks.push(seek),
                }
            } else if self.indexing_inputs.insert(input) {
                let seek = Seek { read, layers };
                jobs.submit(Lane::Load, move |context| Completion::Index(seek.complete(context)));
            } else {
                self.suspend_read(read);
            }
        }
        // Reads of one run become neighbors, so that one thread decodes its blocks.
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
        completed_reads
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
        let result = self.read_rows(context, &mut { usize::MAX });
        self.attach_result(result, context.shared)
    }

    fn attach_result(self, result: Result<ReadResponse>, shared: &SharedState) -> CompletedRead {
        shared.config.metrics.reads.inc_by(result.as_ref().map_or(1, |response| response.iter_ranges().len() as u64));
        CompletedRead { result, read: self.read, layers: self.layers }
    }

    /// Reads the keys in the order of the runs, with one cursor. Subtracts the visited entries from `fuel`, and fails if
    /// that is not enough.
    fn read_rows(&self, context: JobContext<'_>, fuel: &mut usize) -> Result<ReadResponse> {
        let ReadRequest { index, starts, .. } = &self.read.request;
        *fuel = fuel.checked_sub(ENTRIES_PER_SEEK * self.layers.len() * starts.len()).ok_or(StoreError::NotCached)?;
        let mut entry_keys: Vec<_> = starts.iter().map(encode_entry_key).zip(0..).collect();
        entry_keys.sort_unstable();
        // The cursor of a shared run holds only one key.
        let has_own_runs =
            self.layers.iter().all(|it| it.find_run(index).is_none_or(|run| run.kind != RunKind::Shared));
        let mut response = ReadResponse::default();
        let mut cursor = MergedCursor::default();
        let mut previous_prefix = None;
        for (start, start_index) in &entry_keys {
            let prefix = get_key_prefix(start);
            // The cursor may have passed a second start in the same key.
            match previous_prefix.replace(prefix).is_some_and(|previous| has_own_runs && previous != prefix) {
                true => cursor.seek_forward(start, context)?,
                false => cursor = self.create_cursor(start, context)?,
            }
            let next_position = self.append_rows(&mut cursor, prefix, &mut response.rows, context, fuel)?;
            response.finish_range(*start_index, next_position);
            if response.rows.len() >= RESPONSE_BYTES_TARGET {
                break;
            }
        }
        Ok(response)
    }

    fn create_cursor(&self, start: &[u8], context: JobContext<'_>) -> Result<MergedCursor> {
        let index = &self.read.request.index;
        let mut cursor = MergedCursor::default();
        for layer in self.layers.iter() {
            cursor.push_layer(layer.seek_entry(index, start, context)?, layer.load_replaced_ids(context)?);
        }
        for layer in self.read.base.iter().flat_map(|base| base.0.changes.iter()) {
            cursor.push_layer(RunCursor::seek(layer.get_run(index), start, context)?, None);
        }
        Ok(cursor)
    }

    /// Appends the next rows of the key with `prefix` to `rows`, and returns the position of the first one that is left.
    fn append_rows(
        &self,
        cursor: &mut MergedCursor,
        prefix: &[u8],
        rows: &mut Vec<u8>,
        context: JobContext<'_>,
        fuel: &mut usize,
    ) -> Result<Option<Vec<u8>>> {
        let history = self.read.base.as_ref().map(|base| &*base.0);
        let rows_end_max = rows.len() + RESPONSE_BYTES_TARGET;
        let mut row_count = 0;
        while let Some(MergedEntry { entry, layer_index, is_replaced }) = cursor.get_entry()
            && let Some(position) = entry.key.strip_prefix(prefix)
        {
            *fuel = fuel.checked_sub(1).ok_or(StoreError::NotCached)?;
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
            cursor.advance(context)?;
        }
        Ok(None)
    }
}

fn encode_entry_key(IndexEntry { key, position }: &IndexEntry) -> Vec<u8> {
    let mut entry_key = Vec::with_capacity(1 + key.len() + position.len());
    append_key_prefix(&mut entry_key, key);
    entry_key.extend_from_slice(position);
    entry_key
}

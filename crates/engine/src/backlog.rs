//! Applies a record with many changes to its input in slices, so that it does not delay other inputs.
//!
//! Until its last slice is applied, the input's frontier stays below the record, exactly as if a part were missing.
//! Later records of that input wait behind it. Beyond the byte bound, the oldest records are applied at once.

use std::collections::VecDeque;

use bytes::Bytes;
use livejoin_data::{ChangeReader, InputId, append_change, merge_changes};
use livejoin_dataflow::{Dataflow, DataflowError};
use livejoin_progress::{Frontier, Frontiers, Version};
use livejoin_reader::LogReader;

/// A record is sliced if it has more than this many bytes per row of a slice.
const BYTES_PER_ROW: usize = 64;

struct QueuedRecord {
    previous: Version,
    version: Version,
    /// The changes that are not applied yet.
    changes: Bytes,
    is_started: bool,
}

pub(crate) struct Backlog {
    /// In round-robin order. No queue is empty, and few inputs have one at a time.
    queues: VecDeque<(InputId, VecDeque<QueuedRecord>)>,
    queued_bytes: usize,
    queued_bytes_max: usize,
    slice_rows_max: usize,
}

impl Backlog {
    pub fn new(slice_rows_max: usize, queued_bytes_max: usize) -> Self {
        Self { queues: VecDeque::new(), queued_bytes: 0, queued_bytes_max, slice_rows_max }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.queued_bytes > self.queued_bytes_max
    }

    /// Queues a record if it is large, or if an earlier one of `input` is queued. Returns whether it did.
    #[inline]
    pub fn try_queue(&mut self, input: InputId, (previous, version): (Version, Version), parts: &[Bytes]) -> bool {
        let index = self.queues.iter().position(|queue| queue.0 == input);
        if index.is_none() && parts.iter().map(Bytes::len).sum::<usize>() / BYTES_PER_ROW < self.slice_rows_max {
            return false;
        }
        let record = QueuedRecord { previous, version, changes: merge_parts(parts), is_started: false };
        self.queued_bytes += size_of::<QueuedRecord>() + record.changes.len();
        match index {
            Some(index) => self.queues[index].1.push_back(record),
            None => self.queues.push_back((input, [record].into())),
        }
        true
    }

    /// Applies one slice of the next input. After an error, that input's records are discarded.
    pub fn apply_slice(&mut self, dataflow: &mut Dataflow) -> Result<(), (InputId, DataflowError)> {
        let Some((input, records)) = self.queues.front_mut() else { return Ok(()) };
        let (input, mut row_count) = (*input, 0);
        while row_count < self.slice_rows_max
            && let Some(QueuedRecord { previous, version, changes, is_started }) = records.front_mut()
        {
            let mut reader = ChangeReader::new(changes);
            let slice = reader.by_ref().take(self.slice_rows_max - row_count).inspect(|_| row_count += 1);
            let result = match std::mem::replace(is_started, true) {
                false => dataflow.apply_changes(input, *previous, *version, slice),
                true => dataflow.extend_changes(input, *previous, *version, slice),
            };
            if let Err(error) = result {
                self.remove_input(input);
                return Err((input, error));
            }
            self.queued_bytes -= changes.split_to(changes.len() - reader.get_remaining_bytes()).len();
            if records.pop_front_if(|record| record.changes.is_empty()).is_some() {
                self.queued_bytes -= size_of::<QueuedRecord>();
            }
        }
        let queue = self.queues.pop_front();
        self.queues.extend(queue.filter(|(_, records)| !records.is_empty()));
        Ok(())
    }

    pub fn remove_input(&mut self, input: InputId) {
        let index = self.queues.iter().position(|queue| queue.0 == input);
        for record in index.and_then(|index| self.queues.remove(index)).into_iter().flat_map(|queue| queue.1) {
            self.queued_bytes -= size_of::<QueuedRecord>() + record.changes.len();
        }
    }

    /// Returns the inputs with queued records, and the frontier of what is applied to each.
    pub fn iter_frontiers(&self) -> impl Iterator<Item = (InputId, Frontier)> {
        self.queues.iter().map(|(input, records)| (*input, Frontier::after(records[0].previous)))
    }

    /// Returns the frontiers of the changes that the dataflow has received.
    pub fn get_applied_frontiers<'a>(&'a self, reader: &'a LogReader) -> impl Frontiers<InputId> + 'a {
        move |input: InputId| {
            let queued = self.iter_frontiers().find(|queued| queued.0 == input);
            queued.map_or_else(|| reader.get_frontier(input), |(_, frontier)| frontier)
        }
    }
}

pub(crate) fn merge_parts(parts: &[Bytes]) -> Bytes {
    if let [part] = parts {
        return part.clone();
    }
    let mut bytes = Vec::with_capacity(parts.iter().map(Bytes::len).sum());
    merge_changes(parts.iter().map(Bytes::as_ref)).into_iter().for_each(|change| append_change(&mut bytes, change));
    bytes.into()
}

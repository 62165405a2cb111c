//! Threads that take work off a replica's thread. They change its speed and none of its results, so a simulation
//! runs without them.

use std::io;

use livejoin_data::{Change, StreamId};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::store::{SLAB_BYTES, SlabSource};
use crate::{RowAccess, RowStore, prefetch_memory};

/// Fewer changes are not worth waking the thread pool for.
const PARALLEL_CHANGE_COUNT_MIN: usize = 1024;

/// 16 MiB: about 0.1 s of a bulk load.
const SPARE_SLAB_COUNT: usize = 128;

/// The threads end when this and its replica are dropped.
pub struct ReplicaWorkers {
    thread_pool: ThreadPool,
    pub(crate) slab_source: SlabSource,
}

impl ReplicaWorkers {
    /// Starts `thread_count` threads that compress the rows of large messages, and one that takes the page faults of
    /// new memory, which cost 1 to 8 ms per huge page in a virtual machine.
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let (sender, slab_source) = crossbeam_channel::bounded(SPARE_SLAB_COUNT);
        let allocate_slab = || {
            let mut bytes = vec![1; SLAB_BYTES];
            bytes.clear();
            bytes
        };
        let supply_slabs = move || while sender.send(allocate_slab()).is_ok() {};
        std::thread::Builder::new().name("row-memory".to_owned()).spawn(supply_slabs)?;
        let builder = ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "row-compress".to_owned());
        Ok(Self { thread_pool: builder.build().map_err(io::Error::other)?, slab_source })
    }

    /// Returns one result per batch of `RowStore::PREFETCH_ROW_COUNT` changes, or none if there are few.
    pub(crate) fn compress_new_rows(
        &self,
        store: &RowStore,
        changes: &[(StreamId, Change<'_>)],
    ) -> Vec<CompressedBatch> {
        if changes.len() < PARALLEL_CHANGE_COUNT_MIN {
            return Vec::new();
        }
        let batches = changes.par_chunks(RowStore::PREFETCH_ROW_COUNT);
        self.thread_pool.install(|| batches.map(|batch| CompressedBatch::new(store, batch)).collect())
    }
}

/// The compressed rows of those changes whose key the store lacks.
pub(crate) struct CompressedBatch {
    bytes: Vec<u8>,
    /// The row of change `i` lies between offsets `i` and `i + 1`, and is empty if it was not compressed.
    offsets: Vec<usize>,
}

impl CompressedBatch {
    fn new(store: &RowStore, changes: &[(StreamId, Change<'_>)]) -> Self {
        store.prefetch_rows(changes.iter().map(|(stream, change)| RowAccess::new(*stream, change.key)));
        let row_bytes = changes.iter().filter_map(|(_, change)| change.row).map(<[u8]>::len).sum();
        let (mut bytes, mut offsets) = (Vec::with_capacity(row_bytes), vec![0]);
        for (StreamId { table, .. }, change) in changes {
            let new_row = change.row.filter(|_| store.find_row(*table, change.key).is_none());
            bytes.extend(new_row.and_then(|row| store.get_codec().compress_row(*table, row)).unwrap_or_default());
            offsets.push(bytes.len());
        }
        Self { bytes, offsets }
    }

    /// Another core has written them.
    pub fn prefetch_rows(&self) {
        prefetch_memory(&self.offsets);
        self.bytes.chunks(1024).for_each(prefetch_memory);
    }

    pub fn get_row(&self, index: usize) -> Option<&[u8]> {
        Some(&self.bytes[self.offsets[index]..self.offsets[index + 1]]).filter(|row| !row.is_empty())
    }
}

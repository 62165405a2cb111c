//! Threads that take work off a replica's thread. They change its speed and none of its results, so a simulation
//! runs without them.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use livejoin_data::{ChangeReader, StreamId};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::store::{SLAB_BYTES, SlabSource};
use crate::{RowCodec, RowStore, prefetch_memory};

/// Smaller parts come from ordinary transactions, whose updates are stored uncompressed.
pub(crate) const PART_BYTES_MIN: usize = 8 << 10;

/// The share of one thread. Less is not worth waking it for.
const THREAD_BYTES_MIN: usize = 48 << 10;

/// 16 MiB: about 0.1 s of a bulk load.
const SPARE_SLAB_COUNT: usize = 128;

const THREAD_COUNT_MAX: usize = 8;

/// The threads end when this and its replica are dropped.
pub struct ReplicaWorkers {
    thread_pool: ThreadPool,
    pub(crate) slab_source: SlabSource,
}

impl ReplicaWorkers {
    /// Returns a `thread_count` for `start` that leaves one core to the state machine, and one to the sockets.
    pub fn choose_thread_count() -> io::Result<usize> {
        Ok(std::thread::available_parallelism()?.get().saturating_sub(2).clamp(1, THREAD_COUNT_MAX))
    }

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

    /// Starts to compress the rows of those `parts` that have `part_bytes_min`. Returns `None` if there are few.
    pub(crate) fn start_compression(
        &self,
        codec: &Arc<RowCodec>,
        parts: &[(StreamId, Bytes)],
        part_bytes_min: usize,
    ) -> Option<Arc<Compression>> {
        let large_bytes: usize = parts.iter().map(|(_, bytes)| bytes.len()).filter(|&it| it >= part_bytes_min).sum();
        let thread_count = (large_bytes / THREAD_BYTES_MIN).min(self.thread_pool.current_num_threads());
        let compression = (thread_count > 0).then(|| Arc::new(Compression::new(codec, parts, part_bytes_min)))?;
        for compression in std::iter::repeat_n(compression.clone(), thread_count) {
            self.thread_pool.spawn(move || compression.compress_batches());
        }
        Some(compression)
    }
}

/// Compresses batches of `RowStore::PREFETCH_ROW_COUNT` changes ahead of the thread that applies them. That thread never
/// waits, since a worker may not get a core for milliseconds: while a result is not there, it compresses
/// later batches, and only then repeats the worker's batch.
pub(crate) struct Compression {
    codec: Arc<RowCodec>,
    parts: Vec<(StreamId, Bytes)>,
    /// The index of each change's part, and the range of its row there. The range is empty if the row is skipped.
    rows: Vec<(usize, Range<usize>)>,
    batches: Vec<OnceLock<CompressedBatch>>,
    /// The first batch that no thread has started.
    next_index: AtomicUsize,
}

impl Compression {
    fn new(codec: &Arc<RowCodec>, parts: &[(StreamId, Bytes)], part_bytes_min: usize) -> Self {
        let mut rows = Vec::new();
        for (part_index, (_, bytes)) in parts.iter().enumerate() {
            let get_range = |row: &[u8]| {
                let start = row.as_ptr().addr() - bytes.as_ptr().addr();
                start..start + row.len()
            };
            let part_rows = ChangeReader::new(bytes).map(|change| change.row.filter(|_| bytes.len() >= part_bytes_min));
            rows.extend(part_rows.map(|row| (part_index, row.map_or(0..0, get_range))));
        }
        let batches = rows.chunks(RowStore::PREFETCH_ROW_COUNT).map(|_| OnceLock::new()).collect();
        Self { codec: codec.clone(), parts: parts.to_vec(), rows, batches, next_index: AtomicUsize::new(0) }
    }

    fn compress_batches(&self) {
        while self.compress_next_batch() {}
    }

    /// Returns `false` if every batch has been started.
    fn compress_next_batch(&self) -> bool {
        let index = self.next_index.fetch_add(1, Ordering::Relaxed);
        let Some(rows) = self.rows.chunks(RowStore::PREFETCH_ROW_COUNT).nth(index) else { return false };
        let (mut bytes, mut offsets) = (Vec::new(), vec![0]);
        let get_table = |(part_index, _): &(usize, Range<usize>)| self.parts[*part_index].0.table;
        for table_rows in rows.chunk_by(|left, right| get_table(left) == get_table(right)) {
            let rows = table_rows.iter().map(|(part_index, range)| &self.parts[*part_index].1[range.clone()]);
            self.codec.compress_rows(get_table(&table_rows[0]), rows, &mut bytes, &mut offsets);
        }
        _ = self.batches[index].set(CompressedBatch { bytes, offsets });
        true
    }

    /// Compresses unstarted batches until the one at `index` is ready. Returns `None` if none is left before that.
    pub fn take_batch(&self, index: usize) -> Option<&CompressedBatch> {
        while self.batches[index].get().is_none() && self.compress_next_batch() {}
        self.batches[index].get().inspect(|batch| batch.bytes.chunks(1024).for_each(prefetch_memory))
    }
}

pub(crate) struct CompressedBatch {
    bytes: Vec<u8>,
    /// The row of change `i` lies between offsets `i` and `i + 1`, and is empty if it was not compressed.
    offsets: Vec<u64>,
}

impl CompressedBatch {
    pub fn get_row(&self, index: usize) -> Option<&[u8]> {
        Some(&self.bytes[self.offsets[index] as usize..self.offsets[index + 1] as usize]).filter(|row| !row.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::{Change, PartitionId, TableId, append_change};

    use super::*;

    #[test]
    fn align_compressed_rows_with_the_changes_of_all_parts() {
        let stream = StreamId { table: TableId(1), partition: PartitionId(0) };
        let encode_part = |keys: Range<u32>| {
            let mut bytes = Vec::new();
            for key in keys {
                let row = format!("row {key} of a table whose text is long enough to be compressed").repeat(2);
                let row = (key % 7 != 0).then_some(row.as_bytes());
                append_change(&mut bytes, Change { position: 1, key: &key.to_be_bytes(), row });
            }
            (stream, Bytes::from(bytes))
        };
        let (mut store, parts) = (RowStore::new(1), [0..3, 3..4000, 4000..4010, 4010..4200].map(encode_part));
        store.set_tables(&[stream.table]);
        let changes: Vec<_> = parts.iter().flat_map(|(_, bytes)| ChangeReader::new(bytes)).collect();
        changes.iter().for_each(|&change| store.apply_change(stream, change));
        let compression = Compression::new(store.get_codec(), &parts, PART_BYTES_MIN);
        compression.compress_batches();
        for (index, change) in changes.iter().enumerate() {
            let row = change.row.filter(|_| matches!(index, 3..4000 | 4010..));
            let expected = row.map(|row| store.get_codec().compress_row(stream.table, row).unwrap());
            let batch = compression.take_batch(index / RowStore::PREFETCH_ROW_COUNT).unwrap();
            assert_eq!(batch.get_row(index % RowStore::PREFETCH_ROW_COUNT), expected.as_deref(), "change {index}");
        }
    }

    #[test]
    fn compress_small_parts_of_several_tables_while_a_worker_is_stalled() {
        let (mut store, tables) = (RowStore::new(1), [1, 2, 3].map(TableId));
        store.set_tables(&tables);
        let encode_part = |table: TableId, row_count: u32| {
            let mut bytes = Vec::new();
            for key in 0..row_count {
                let row = format!("the text of row {key} in {table:?}").repeat(key as usize % 8);
                append_change(&mut bytes, Change { position: 1, key: &key.to_be_bytes(), row: Some(row.as_bytes()) });
            }
            (StreamId { table, partition: PartitionId(0) }, Bytes::from(bytes))
        };
        // The second table gets no symbol table.
        for (stream, bytes) in [tables[0], tables[2]].map(|table| encode_part(table, 4000)) {
            ChangeReader::new(&bytes).for_each(|change| store.apply_change(stream, change));
            assert!(store.get_codec().compress_row(stream.table, &[0; 100]).is_some());
        }
        let parts = tables.map(|table| encode_part(table, 100));
        let compression = Compression::new(store.get_codec(), &parts, 0);
        // A worker has started batch 0 and does not finish it.
        compression.next_index.store(1, Ordering::Relaxed);
        assert!(compression.take_batch(0).is_none());
        let changes = parts.iter().flat_map(|(stream, bytes)| ChangeReader::new(bytes).map(|it| (stream.table, it)));
        for (index, (table, change)) in changes.enumerate().skip(RowStore::PREFETCH_ROW_COUNT) {
            let expected = store.get_codec().compress_row(table, change.row.unwrap());
            let batch = compression.take_batch(index / RowStore::PREFETCH_ROW_COUNT).unwrap();
            assert_eq!(batch.get_row(index % RowStore::PREFETCH_ROW_COUNT), expected.as_deref(), "change {index}");
        }
    }
}

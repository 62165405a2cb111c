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
const PART_BYTES_MIN: usize = 8 << 10;

/// The share of one thread. Less is not worth waking it for.
const THREAD_BYTES_MIN: usize = 48 << 10;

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

    /// Starts to compress the rows of the large ones of `parts`. Returns `None` if there are few.
    pub(crate) fn start_compression(
        &self,
        codec: &Arc<RowCodec>,
        parts: &[(StreamId, Bytes)],
    ) -> Option<Arc<Compression>> {
        let large_bytes: usize = parts.iter().map(|(_, bytes)| bytes.len()).filter(|&it| it >= PART_BYTES_MIN).sum();
        let thread_count = (large_bytes / THREAD_BYTES_MIN).min(self.thread_pool.current_num_threads());
        let compression = (thread_count > 0).then(|| Arc::new(Compression::new(codec, parts)))?;
        for compression in std::iter::repeat_n(compression.clone(), thread_count) {
            self.thread_pool.spawn(move || compression.compress_batches());
        }
        Some(compression)
    }
}

/// Compresses batches of `RowStore::PREFETCH_ROW_COUNT` changes ahead of the thread that applies them. That thread never
/// waits, since a worker may not get a core for milliseconds: it compresses a batch itself if the result is not there.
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
    fn new(codec: &Arc<RowCodec>, parts: &[(StreamId, Bytes)]) -> Self {
        let mut rows = Vec::new();
        for (part_index, (_, bytes)) in parts.iter().enumerate() {
            let get_range = |row: &[u8]| {
                let start = row.as_ptr().addr() - bytes.as_ptr().addr();
                start..start + row.len()
            };
            let part_rows = ChangeReader::new(bytes).map(|change| change.row.filter(|_| bytes.len() >= PART_BYTES_MIN));
            rows.extend(part_rows.map(|row| (part_index, row.map_or(0..0, get_range))));
        }
        let batches = rows.chunks(RowStore::PREFETCH_ROW_COUNT).map(|_| OnceLock::new()).collect();
        Self { codec: codec.clone(), parts: parts.to_vec(), rows, batches, next_index: AtomicUsize::new(0) }
    }

    fn compress_batches(&self) {
        loop {
            let index = self.next_index.fetch_add(1, Ordering::Relaxed);
            let Some(rows) = self.rows.chunks(RowStore::PREFETCH_ROW_COUNT).nth(index) else { return };
            let mut bytes = Vec::with_capacity(rows.iter().map(|(_, range)| range.len()).sum());
            let mut offsets = vec![0];
            for (part_index, range) in rows {
                let (stream, part) = &self.parts[*part_index];
                bytes.extend(self.codec.compress_row(stream.table, &part[range.clone()]).unwrap_or_default());
                offsets.push(bytes.len());
            }
            _ = self.batches[index].set(CompressedBatch { bytes, offsets });
        }
    }

    /// Returns the batch at `index` if it is ready. Otherwise no worker starts it any more.
    pub fn take_batch(&self, index: usize) -> Option<&CompressedBatch> {
        self.next_index.fetch_max(index + 1, Ordering::Relaxed);
        self.batches[index].get().inspect(|batch| batch.bytes.chunks(1024).for_each(prefetch_memory))
    }
}

pub(crate) struct CompressedBatch {
    bytes: Vec<u8>,
    /// The row of change `i` lies between offsets `i` and `i + 1`, and is empty if it was not compressed.
    offsets: Vec<usize>,
}

impl CompressedBatch {
    pub fn get_row(&self, index: usize) -> Option<&[u8]> {
        Some(&self.bytes[self.offsets[index]..self.offsets[index + 1]]).filter(|row| !row.is_empty())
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
        let compression = Compression::new(store.get_codec(), &parts);
        compression.compress_batches();
        for (index, change) in changes.iter().enumerate() {
            let row = change.row.filter(|_| matches!(index, 3..4000 | 4010..));
            let expected = row.map(|row| store.get_codec().compress_row(stream.table, row).unwrap());
            let batch = compression.take_batch(index / RowStore::PREFETCH_ROW_COUNT).unwrap();
            assert_eq!(batch.get_row(index % RowStore::PREFETCH_ROW_COUNT), expected.as_deref(), "change {index}");
        }
    }
}

//! Rows of a snapshot, prepared on any thread, so that the writer's thread only has to store and copy them.

use std::borrow::Cow;
use std::ops::Range;

use livejoin_data::{Change, ChangeReader, PartitionId, StreamId, TableId, append_change};

use crate::{LoadRouter, LoadedRow, LogWriter, RowCodec, WriterReplica};

/// How one table's rows are stored in the log.
pub trait LoadedTable {
    fn get_id(&self) -> TableId;
    fn get_partition(&self, row: &[u8]) -> PartitionId;
    /// Returns `row` without the values that only the writer stores.
    fn get_logged_row<'a>(&self, row: &'a [u8]) -> Cow<'a, [u8]>;
}

/// Encoded changes at position 0, which the commit's position replaces.
#[derive(Default)]
struct ChangeBuffer {
    bytes: Vec<u8>,
    /// The stream and the bytes of each change.
    changes: Vec<(StreamId, Range<usize>)>,
}

impl ChangeBuffer {
    fn add_row(&mut self, stream: StreamId, LoadedRow { key, row }: LoadedRow<'_>) {
        let start = self.bytes.len();
        append_change(&mut self.bytes, Change { position: 0, key, row: Some(row) });
        self.changes.push((stream, start..self.bytes.len()));
    }

    /// Makes the changes of each stream adjacent, so that the log writer moves them as one run.
    fn sort_by_stream(mut self) -> Self {
        self.changes.sort_by_key(|(stream, _)| *stream);
        let mut bytes = Vec::with_capacity(self.bytes.len());
        for (_, range) in &mut self.changes {
            let start = bytes.len();
            bytes.extend_from_slice(&self.bytes[range.clone()]);
            *range = start..bytes.len();
        }
        Self { bytes, ..self }
    }

    fn iterate_changes(&self, position: u64) -> impl Iterator<Item = (StreamId, Change<'_>)> {
        let changes = ChangeReader::new(&self.bytes).map(move |change| Change { position, ..change });
        self.changes.iter().map(|(stream, _)| *stream).zip(changes)
    }
}

pub struct LoadBatch {
    stored: ChangeBuffer,
    /// The compressed form of stored row `i` lies between offsets `i` and `i + 1`, and is empty if it has none.
    compressed_bytes: Vec<u8>,
    compressed_offsets: Vec<u64>,
    /// With the copies in routings.
    logged: ChangeBuffer,
}

impl LoadBatch {
    /// `codec` is any earlier result of `RowStore::get_codec` since `table` was created.
    pub fn build(table: &impl LoadedTable, rows: &[LoadedRow<'_>], router: &LoadRouter, codec: &RowCodec) -> Self {
        let (mut stored, mut logged) = (ChangeBuffer::default(), ChangeBuffer::default());
        let byte_count: usize = rows.iter().map(|it| size_of::<u64>() + it.key.len() + it.row.len()).sum();
        stored.bytes.reserve(byte_count);
        logged.bytes.reserve(2 * byte_count);
        for &LoadedRow { key, row } in rows {
            let stream = StreamId { table: table.get_id(), partition: table.get_partition(row) };
            stored.add_row(stream, LoadedRow { key, row });
            logged.add_row(stream, LoadedRow { key, row: &table.get_logged_row(row) });
        }
        router.route_rows(table.get_id(), rows, |stream, copy| logged.add_row(stream, copy));
        let (mut compressed_bytes, mut compressed_offsets) = (Vec::new(), vec![0]);
        codec.compress_rows(
            table.get_id(),
            rows.iter().map(|it| it.row),
            &mut compressed_bytes,
            &mut compressed_offsets,
        );
        Self { stored, compressed_bytes, compressed_offsets, logged: logged.sort_by_stream() }
    }

    pub fn get_row_count(&self) -> usize {
        self.stored.changes.len()
    }

    /// Adds the rows, whose keys must be new, to `replica` and to the newest commit of `writer`.
    ///
    /// They get no before-images: a writer that goes back drops every table that the log's application does not name.
    pub fn write_rows(&self, replica: &mut WriterReplica, writer: &mut LogWriter) {
        let (store, position) = (replica.get_contents_mut().store, writer.get_version().position);
        for ((stream, change), offsets) in self.stored.iterate_changes(position).zip(self.compressed_offsets.windows(2))
        {
            let compressed_row = &self.compressed_bytes[offsets[0] as usize..offsets[1] as usize];
            store.insert_row(stream, change, Some(compressed_row).filter(|row| !row.is_empty()));
        }
        self.logged.iterate_changes(position).for_each(|(stream, change)| writer.add_change(stream, change));
    }
}

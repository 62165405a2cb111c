//! Turns the old and the new partition of a source row into changes of a routing.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{Change, PartitionId, StreamId, TableId};

use super::commit_images::RowImages;
use super::graph::{Output, RouteGraph, RowSource};
use crate::key_queue::KeyQueue;
use crate::store::KeyedRow;

/// The partitions of a row before and after a commit. `None` if the row did not exist, or had no route value.
#[derive(Clone, Copy)]
pub(super) struct Move {
    pub old_partition: Option<PartitionId>,
    pub new_partition: Option<PartitionId>,
}

/// What a step of a commit or of a backfill reads and writes.
pub(super) struct Step<'a, AddChange> {
    pub graph: &'a RouteGraph,
    pub rows: RowSource<'a>,
    pub output: &'a mut RoutedOutput,
    pub add_change: &'a mut AddChange,
}

#[derive(Default)]
pub(super) struct RoutedOutput {
    position: u64,
    /// The keys that the commit at `position` has written to routings with a backfill, which must not repeat them.
    written_keys: BTreeSet<(StreamId, Vec<u8>)>,
    /// By routing: the keys whose row in a partition may differ from the log's. No queue is empty.
    pub deferred_keys: BTreeMap<TableId, KeyQueue>,
    row: Vec<u8>,
}

impl RoutedOutput {
    pub fn forget_written_keys(&mut self) {
        self.written_keys.clear();
    }

    #[inline]
    pub fn set_position(&mut self, position: u64) {
        if std::mem::replace(&mut self.position, position) != position {
            self.written_keys.clear();
        }
    }

    pub fn write_change(
        &mut self,
        output: &Output,
        images: &RowImages<'_>,
        Move { old_partition, new_partition }: Move,
        add_change: &mut impl FnMut(StreamId, Change<'_>),
    ) {
        let new_partition = new_partition.filter(|_| !output.columns.is_empty());
        // A backfill needs even an equal row: it may have got a new row id, below those that are still to be visited.
        if !output.needs_backfill
            && old_partition == new_partition
            && images.old_row.zip(images.new_row).is_some_and(|(old, new)| output.columns.are_rows_equal(old, new))
        {
            return;
        }
        let old_partition = old_partition.filter(|_| old_partition != new_partition);
        if output.is_deferred {
            for partition in old_partition.into_iter().chain(new_partition) {
                self.deferred_keys.entry(output.id).or_default().push_key(partition, images.key);
            }
            return;
        }
        if output.needs_backfill {
            let streams = old_partition.into_iter().chain(new_partition).map(|it| output.get_stream(it));
            self.written_keys.extend(streams.map(|stream| (stream, images.key.to_vec())));
        }
        if let Some(partition) = old_partition {
            self.write_row(output, partition, images.key, None, add_change);
        }
        if let Some(partition) = new_partition {
            self.write_row(output, partition, images.key, images.new_row, add_change);
        }
    }

    pub fn write_backfilled_row(
        &mut self,
        output: &Output,
        source: &KeyedRow<'_>,
        partition: PartitionId,
        add_change: &mut impl FnMut(StreamId, Change<'_>),
    ) {
        if self.written_keys.is_empty()
            || !self.written_keys.contains(&(output.get_stream(partition), source.key.to_vec()))
        {
            let row = (!output.columns.is_empty()).then_some(&*source.row);
            self.write_row(output, partition, &source.key, row, add_change);
        }
    }

    pub fn write_row(
        &mut self,
        output: &Output,
        partition: PartitionId,
        key: &[u8],
        source_row: Option<&[u8]>,
        add_change: &mut impl FnMut(StreamId, Change<'_>),
    ) {
        if let Some(source_row) = source_row {
            output.columns.write_projection(&mut self.row, source_row);
        }
        let row = source_row.map(|_| self.row.as_slice());
        add_change(output.get_stream(partition), Change { position: self.position, key, row });
    }
}

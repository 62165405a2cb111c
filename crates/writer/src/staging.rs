//! Changes one table by more than a record can hold, while commits to the other tables continue.
//!
//! A stage applies each write to the replica at once, and remembers only its stream and key. Later commits each carry a
//! bounded number of those keys, with the rows that they have by then. Until the stage is finished, the table's rows in
//! the log are exact at no version, so the owner either stages a new table id that no application names, or marks the
//! table as waiting. One deploy then makes the table visible.
//!
//! A *backfill* fills a new table from a copy of the upstream at one version, and from the writes above that version.
//! They may arrive in any order: a copied row never replaces a written or deleted one.
//!
//! The routings through a staged table are deferred with it: see `Router::set_table_deferred`.
//!
//! A stage is not durable. After an interruption, the owner starts again under another table id.

use std::collections::{BTreeSet, VecDeque};

use livejoin_data::{Change, PartitionId, StreamId, TableId};

use crate::key_queue::KeyQueue;
use crate::{RowStore, WriterReplica};

/// A new row of a table, with the partition that holds it.
#[derive(Clone, Copy, Debug)]
pub struct PartitionedRow<'a> {
    pub partition: PartitionId,
    pub row: &'a [u8],
}

pub struct TableStage {
    table: TableId,
    stream_count: u32,
    /// Drained before `changed_keys`, so that the last change of a row that moved between partitions is its put.
    truncated_tables: VecDeque<TruncatedTable>,
    changed_keys: KeyQueue,
    /// The keys that writes have deleted. `Some` while copied rows may arrive.
    deleted_keys: Option<BTreeSet<Vec<u8>>>,
}

/// The rows that a truncation removed from the replica, and that the log still has.
struct TruncatedTable {
    rows: RowStore,
    partition: PartitionId,
    next_page_id: usize,
    keys: KeyQueue,
}

impl TableStage {
    /// Starts to change `table`, which the replica has.
    pub fn start_update(replica: &mut WriterReplica, table: TableId, stream_count: u32) -> Self {
        replica.mark_table_unlogged(table);
        Self {
            table,
            stream_count,
            truncated_tables: VecDeque::new(),
            changed_keys: KeyQueue::default(),
            deleted_keys: None,
        }
    }

    /// Creates the empty `table` in the replica. The backfill lasts until `finish_copy`.
    pub fn start_backfill(replica: &mut WriterReplica, table: TableId, stream_count: u32) -> Self {
        let stage = Self::start_update(replica, table, stream_count);
        replica.get_unlogged_store(table).create_table(table);
        Self { deleted_keys: Some(BTreeSet::new()), ..stage }
    }

    /// Puts `row` under `key`, or deletes the key.
    pub fn write_row(&mut self, replica: &mut WriterReplica, key: &[u8], row: Option<PartitionedRow<'_>>) {
        let old_partition = replica.get_store().find_row(self.table, key).map(|(partition, _)| partition);
        if let Some(partition) = old_partition.filter(|old| row.is_none_or(|row| row.partition != *old)) {
            self.apply_change(replica, partition, key, None);
        }
        match (row, &mut self.deleted_keys) {
            (Some(PartitionedRow { partition, row }), _) => self.apply_change(replica, partition, key, Some(row)),
            (None, Some(deleted_keys)) => _ = deleted_keys.insert(key.to_vec()),
            (None, None) => {}
        }
    }

    /// Adds a row of the copy, unless `write_row` was called with `key`. Requires an unfinished backfill.
    pub fn add_copied_row(&mut self, replica: &mut WriterReplica, key: &[u8], row: PartitionedRow<'_>) {
        let deleted_keys = self.deleted_keys.as_ref().expect("the copy is not finished");
        if !deleted_keys.contains(key) && replica.get_store().find_row(self.table, key).is_none() {
            self.apply_change(replica, row.partition, key, Some(row.row));
        }
    }

    pub fn finish_copy(&mut self) {
        self.deleted_keys = None;
    }

    /// Deletes every row, in constant time. Requires that no copy is in progress.
    ///
    /// The router does not see this, so the owner must remove the routings through the table.
    pub fn truncate_table(&mut self, replica: &mut WriterReplica) {
        assert!(self.deleted_keys.is_none(), "table {} is truncated during its copy", self.table.0);
        let rows = replica.get_unlogged_store(self.table).split_table(self.table);
        self.truncated_tables.push_back(TruncatedTable {
            rows,
            partition: PartitionId(0),
            next_page_id: 0,
            keys: KeyQueue::default(),
        });
    }

    fn apply_change(&mut self, replica: &mut WriterReplica, partition: PartitionId, key: &[u8], row: Option<&[u8]>) {
        replica.apply_unlogged_change(StreamId { table: self.table, partition }, Change { position: 0, key, row });
        self.changed_keys.push_key(partition, key);
    }

    /// Returns the number of writes that the log lacks, apart from truncations.
    pub fn get_pending_count(&self) -> usize {
        self.changed_keys.get_length()
    }

    /// Returns whether the writer has every write so far.
    pub fn is_flushed(&self) -> bool {
        self.truncated_tables.is_empty() && self.changed_keys.get_length() == 0
    }

    /// Passes about `bytes_target` of changes to `add_change`, for the commit at `position`, which must have no other change
    /// of the table. Returns their bytes.
    pub fn pop_changes(
        &mut self,
        store: &RowStore,
        position: u64,
        bytes_target: usize,
        mut add_change: impl FnMut(StreamId, Change<'_>),
    ) -> usize {
        // A commit has at most one change per stream and key.
        let mut added_keys = BTreeSet::new();
        let mut byte_count = 0;
        while byte_count < bytes_target
            && let Some(entry) = self.pop_key()
        {
            if added_keys.contains(&entry) {
                continue;
            }
            let (partition, key) = &entry;
            let stored = store.get_row(self.table, key).filter(|stored| stored.partition == *partition);
            let row = stored.as_ref().map(|stored| &*stored.row);
            add_change(StreamId { table: self.table, partition: *partition }, Change { position, key, row });
            byte_count += size_of::<Change<'_>>() + key.len() + row.map_or(0, <[u8]>::len);
            added_keys.insert(entry);
        }
        byte_count
    }

    fn pop_key(&mut self) -> Option<(PartitionId, Vec<u8>)> {
        while let Some(truncated) = self.truncated_tables.front_mut() {
            if let Some(entry) = truncated.keys.pop_key() {
                return Some(entry);
            }
            if truncated.partition.0 == self.stream_count {
                self.truncated_tables.pop_front();
                continue;
            }
            let stream = StreamId { table: self.table, partition: truncated.partition };
            if let Some((page_id, keys)) = truncated.rows.find_page(stream, truncated.next_page_id) {
                keys.for_each(|key| truncated.keys.push_key(stream.partition, &key));
                truncated.next_page_id = page_id + 1;
            } else {
                truncated.partition.0 += 1;
                truncated.next_page_id = 0;
            }
        }
        self.changed_keys.pop_key()
    }

    /// Ends a flushed stage. From the writer's newest `position` on, the log and the replica have the same rows.
    pub fn finish_stage(self, replica: &mut WriterReplica, position: u64) {
        assert!(self.is_flushed() && self.deleted_keys.is_none(), "the stage of table {} is incomplete", self.table.0);
        let store = replica.get_unlogged_store(self.table);
        for partition in (0..self.stream_count).map(PartitionId) {
            store.set_last_change_position(StreamId { table: self.table, partition }, position);
        }
        replica.mark_table_logged(self.table, position);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use livejoin_reader::ReaderConfig;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const TABLE: TableId = TableId(1);
    const STREAM_COUNT: u32 = 3;

    /// By key: the partition and the value.
    type Rows = BTreeMap<u8, (u32, u8)>;

    /// Applies one commit of `stage` to `rows`, as an engine does that merges all streams of the table by key.
    fn flush_commit(stage: &mut TableStage, replica: &WriterReplica, bytes_target: usize, rows: &mut Rows) {
        let mut changes = BTreeMap::new();
        stage.pop_changes(replica.get_store(), 1, bytes_target, |stream, change| {
            let entry = (change.row.is_some(), stream.partition.0, change.key[0]);
            assert_eq!(changes.insert(entry, change.row.map(|row| row[0])), None);
        });
        for ((_, partition, key), value) in changes {
            match value {
                Some(value) => rows.insert(key, (partition, value)),
                None => rows.remove(&key),
            };
        }
    }

    #[test]
    fn converge_for_any_interleaving_of_copied_rows_writes_truncations_and_commits() {
        for seed in 0..300 {
            let mut random = StdRng::seed_from_u64(seed);
            let config = ReaderConfig { log_servers: vec!["log".to_owned()], seed, pending_bytes_max: 0 };
            let mut replica = WriterReplica::create_detached(config);
            let mut stage = TableStage::start_backfill(&mut replica, TABLE, STREAM_COUNT);
            let mut uncopied_rows: Rows = (0..12).map(|key| (key, (random.random_range(0..STREAM_COUNT), 0))).collect();
            let mut expected_rows = uncopied_rows.clone();
            let mut logged_rows = Rows::new();
            for value in 1..100 {
                let key = random.random_range(0..16);
                let partition = random.random_range(0..STREAM_COUNT);
                match random.random_range(0..20) {
                    0 if uncopied_rows.is_empty() => {
                        stage.finish_copy();
                        stage.truncate_table(&mut replica);
                        expected_rows.clear();
                    }
                    0..4 => {
                        stage.write_row(&mut replica, &[key], None);
                        expected_rows.remove(&key);
                    }
                    4..12 => {
                        let row = PartitionedRow { partition: PartitionId(partition), row: &[value] };
                        stage.write_row(&mut replica, &[key], Some(row));
                        expected_rows.insert(key, (partition, value));
                    }
                    _ => flush_commit(&mut stage, &replica, random.random_range(1..150), &mut logged_rows),
                }
                if value % 4 == 0
                    && let Some((key, (partition, value))) = uncopied_rows.pop_first()
                {
                    let row = PartitionedRow { partition: PartitionId(partition), row: &[value] };
                    stage.add_copied_row(&mut replica, &[key], row);
                }
            }
            while !stage.is_flushed() {
                flush_commit(&mut stage, &replica, 100, &mut logged_rows);
            }
            assert_eq!(logged_rows, expected_rows, "seed {seed}");
        }
    }
}

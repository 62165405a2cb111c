//! The rows of one PostgreSQL table under one table id, and the changes that are on their way there.
//!
//! A transaction's writes normally wait in memory, and reach the replica and the log with its commit. If they are too many,
//! they become [`LargeWrites`]. During a backfill, and from its own large truncation on, a transaction *spills* instead: it writes
//! to the replica at once, through a [`TableStage`]. From the commit of a spilled transaction until the stage is flushed, the
//! copy is *behind*, and no query may read it.
//!
//! An `Err` names why the rows can no longer be made exact. The owner then discards the copy.

use std::borrow::Cow;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};
use std::sync::Arc;

use livejoin_data::{Bump, Change, Row, StreamId, TableId, WaitingStreams};
use livejoin_writer::{
    Footprint, LogWriter, PartitionedRow, RouteMove, RowAccess, RowReplacement, RowStore, SpilledWrites, TableStage,
    UpcomingChange, WriterReplica,
};
use pg_walstream::ColumnInfo;

use super::backfill::{Backfill, CopySnapshot};
use super::contention::KeyContention;
use super::converter::{ConvertedChange, ConvertedRow, RowConverter, RowConverters, has_unchanged_cell};
use super::large_writes::{CommittedRows, LargeWrites};
use super::membership::{NewAttachments, UnconfirmedPartitions};
use super::writes::{ROW_OVERHEAD_BYTES, RedoEntry, TableWrites, Write};
use crate::decoder::{Commit, TransactionId};
use crate::event_trigger::RelationReport;
use crate::mapping::TableMapping;
use crate::revision::TableRevision;
use crate::row_change::RowChange;
use crate::rows::STALE_VALUE_CAUSE;
use crate::visibility::XidSnapshot;

/// A transaction that changes more rows of one table is applied in slices. Otherwise it is one record for the engines.
const BUFFERED_ROW_COUNT_MAX: usize = 50_000;

/// The size of a slice of `LargeWrites`.
const SLICE_BYTES_TARGET: usize = 1 << 20;

/// A row of a snapshot.
pub(crate) struct CopiedRow {
    pub key: Vec<u8>,
    pub row: Vec<u8>,
    /// See `TableMapping::verify_generated_value`.
    pub has_stale_value: bool,
}

impl CopiedRow {
    /// Prefetches the next `rows` of `table`, if `index` starts a batch.
    pub fn prefetch_batch(replica: &WriterReplica, table: TableId, rows: &[Self], index: usize) {
        if index.is_multiple_of(RowStore::PREFETCH_ROW_COUNT) {
            let batch = rows[index..].iter().take(RowStore::PREFETCH_ROW_COUNT);
            replica.get_store().prefetch_rows(batch.map(|row| RowAccess {
                table,
                key: &row.key,
                insert_partition: None,
            }));
        }
    }
}

pub(super) struct TableCopy {
    pub id: TableId,
    /// Whether the deployed application names it. Otherwise it is staged, to replace the live copy.
    pub is_live: bool,
    /// See `Table::original_id`.
    pub original_id: Option<TableId>,
    /// The copy that it has replaced, if that had the same rows.
    pub predecessor_id: Option<TableId>,
    pub mapping: Arc<TableMapping>,
    pub revision: Arc<TableRevision>,
    unconfirmed_partitions: UnconfirmedPartitions,
    /// By the id of the open transaction.
    new_attachments: BTreeMap<u32, NewAttachments>,
    pub converters: RowConverters,
    /// By the id of the open transaction.
    buffers: BTreeMap<u32, TableWrites>,
    /// By the id of the open transaction, which then has no buffer.
    large_writes: BTreeMap<u32, LargeWrites>,
    /// Those of committed transactions, in the order of their commits. Their slices pass through `stage`, if any.
    unapplied: VecDeque<LargeWrites>,
    /// The large writes that have arrived while `has_queued_transactions` holds, minus the slices since.
    excess_write_count: usize,
    /// The writes of the newest commit that the replica and the log still lack.
    committed_writes: btree_map::IntoIter<Vec<u8>, Write>,
    /// Buffers on their way to `stage`. Like `committed_writes`, they are applied before the next message.
    spilled_writes: Vec<btree_map::IntoIter<Vec<u8>, Write>>,
    /// The open transactions that have written to `stage`.
    spilled_xids: BTreeSet<u32>,
    contention: KeyContention,
    stage: Option<TableStage>,
    backfill: Option<Backfill>,
    is_behind: bool,
    /// Whether `stage` has a truncation, which the router does not see.
    is_truncated: bool,
    /// Whether a row has had a column's first unreadable value since the last commit.
    has_first_unreadable_value: bool,
}

impl TableCopy {
    /// Creates the live copy whose rows the replica has under `id`.
    pub fn new(id: TableId, mapping: Arc<TableMapping>, revision: TableRevision) -> Self {
        Self {
            id,
            is_live: true,
            original_id: None,
            predecessor_id: None,
            mapping,
            revision: Arc::new(revision),
            unconfirmed_partitions: UnconfirmedPartitions::default(),
            new_attachments: BTreeMap::new(),
            converters: RowConverters::default(),
            buffers: BTreeMap::new(),
            large_writes: BTreeMap::new(),
            unapplied: VecDeque::new(),
            excess_write_count: 0,
            committed_writes: Default::default(),
            spilled_writes: Vec::new(),
            spilled_xids: BTreeSet::new(),
            contention: KeyContention::default(),
            stage: None,
            backfill: None,
            is_behind: false,
            is_truncated: false,
            has_first_unreadable_value: false,
        }
    }

    pub fn start_backfill(
        replica: &mut WriterReplica,
        id: TableId,
        mapping: Arc<TableMapping>,
        snapshot: CopySnapshot,
    ) -> Self {
        Self {
            is_live: false,
            stage: Some(TableStage::start_backfill(replica, id, mapping.stream_count)),
            backfill: Some(Backfill::new(snapshot)),
            is_behind: true,
            ..Self::new(id, mapping.clone(), TableRevision::new(&mapping))
        }
    }

    pub fn get_name(&self) -> &str {
        &self.mapping.table.name
    }

    /// Returns why the rows in the log are not known to be exact at its newest position.
    pub fn find_wait_reason(&self) -> Option<&'static str> {
        self.find_table_wait_reason().or((!self.unapplied.is_empty()).then_some(WaitingStreams::REASON))
    }

    /// As `find_wait_reason`, if that is not confined to `list_unapplied_footprints`.
    pub fn find_table_wait_reason(&self) -> Option<&'static str> {
        if self.is_behind {
            Some(WaitingStreams::REASON)
        } else {
            (!self.unconfirmed_partitions.is_empty()).then_some("a partition is being attached to it")
        }
    }

    pub fn list_unapplied_footprints(&self) -> impl Iterator<Item = &Footprint> {
        self.unapplied.iter().map(|large| &large.footprint)
    }

    /// Returns whether the replica and the log have all committed writes, and no others.
    pub fn is_logged(&self) -> bool {
        self.stage.is_none() && self.unapplied.is_empty()
    }

    /// A routing through a staged table is not exact, so its queries must already be waiting.
    pub fn is_routable(&self) -> bool {
        self.is_live && !self.is_truncated && (self.stage.is_none() || self.is_behind)
    }

    /// Returns whether the catalog has a partition whose report the stream has not delivered.
    pub fn has_unreported_partition(&self) -> bool {
        self.mapping.upstream.relations.len() > self.revision.relations.len()
    }

    /// Returns whether the copy needs a further commit to make progress.
    pub fn needs_commit(&self) -> bool {
        let has_changes = self.stage.as_ref().is_some_and(|stage| !stage.is_flushed());
        let can_finish = self.spilled_xids.is_empty() && self.backfill.as_ref().is_none_or(|it| it.is_copied);
        self.is_behind && (has_changes || can_finish) || !self.unapplied.is_empty()
    }

    pub fn get_pending_count(&self) -> usize {
        self.stage.as_ref().map_or(0, TableStage::get_pending_count)
    }

    pub fn list_relation_ids(&self) -> impl Iterator<Item = u32> {
        self.revision.relations.keys().copied().chain(self.unconfirmed_partitions.list_ids())
    }

    fn has_relation(&self, id: u32) -> bool {
        self.revision.relations.contains_key(&id) || self.unconfirmed_partitions.list_ids().any(|other| other == id)
    }

    /// Continues under `mapping`, which may store fewer columns.
    pub fn set_mapping(&mut self, mapping: &Arc<TableMapping>) -> Result<(), String> {
        let revision = self.revision.advance_to(mapping)?;
        // The rows of a running copy, and its patches, have the old columns.
        if self.backfill.is_some() && mapping.copied_columns != self.mapping.copied_columns {
            return Err("queries read other columns than its copy has".to_owned());
        }
        if !self.is_logged() && !revision.has_key_of(&self.revision) {
            return Err("its primary key was rebuilt while its rows were staged".to_owned());
        }
        let has_unlogged_rows = !self.is_logged() || !self.buffers.is_empty() || !self.large_writes.is_empty();
        if has_unlogged_rows && !self.mapping.private_columns.is_subset(&mapping.private_columns) {
            return Err("its pending rows have the input of a generated column that is no longer read".to_owned());
        }
        self.revision = Arc::new(revision);
        self.mapping = mapping.clone();
        self.converters.clear();
        Ok(())
    }

    /// `snapshot` is that of the newest catalog check.
    pub fn confirm_partitions(&mut self, snapshot: &XidSnapshot) -> Result<(), String> {
        if self.unconfirmed_partitions.is_empty() {
            return Ok(());
        }
        self.unconfirmed_partitions.confirm_partitions(&self.mapping, snapshot, Arc::make_mut(&mut self.revision))
    }

    /// Returns whether the copy's snapshot already has the changes of the transaction `xid`.
    fn is_copied(&self, xid: u32) -> bool {
        self.backfill.as_ref().is_some_and(|backfill| backfill.snapshot.xids.has_ended(xid))
    }

    /// Applies the reports of one statement. Returns whether the copy got a new partition.
    pub fn apply_reports(&mut self, xid: u32, reports: &[RelationReport], publication: &str) -> Result<bool, String> {
        self.new_attachments.get(&xid).map_or(Ok(()), |attachments| attachments.check_attached(reports))?;
        reports
            .iter()
            .try_fold(false, |is_extended, report| Ok(self.apply_report(xid, report, publication)? || is_extended))
    }

    fn apply_report(&mut self, xid: u32, report: &RelationReport, publication: &str) -> Result<bool, String> {
        let is_known = self.has_relation(report.id);
        if self.is_copied(xid) || !(is_known || report.parent_ids.iter().any(|&id| self.has_relation(id))) {
            return Ok(false);
        }
        report.check_published(publication)?;
        if !is_known {
            self.unconfirmed_partitions.add_report(&self.mapping, report, xid)?;
            self.new_attachments.entry(xid).or_default().add_report(report);
        }
        Ok(!is_known)
    }

    /// Takes `change.converted`, if it is from this copy's converter.
    pub fn apply_row_change(
        &mut self,
        replica: &mut WriterReplica,
        writer: TransactionId,
        change: &mut RowChange,
        columns: &[ColumnInfo],
        arena: &Bump,
    ) -> Result<(), String> {
        if self.is_copied(writer.xid) {
            return Ok(());
        }
        let converter = match self.converters.entry(change.relation_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(RowConverter::build(&self.mapping, change.relation_id, columns)?.into())
            }
        };
        let converted =
            match change.converted.take_if(|it| converter.has_converted(it) && !self.revision.has_stale_values) {
                Some(packed) => Some(packed.unpack()),
                None => self.convert_change(replica, writer.xid, change, arena)?,
            };
        let Some(ConvertedChange { removed_key, new_row }) = converted else { return Ok(()) };
        if let Some(ConvertedRow { key, row, null_columns }) = &new_row {
            self.check_nulls(null_columns)?;
            self.has_first_unreadable_value |= self.revision.record_unreadable_values(&self.mapping, row)?;
            if change.is_insert || removed_key.is_some() {
                self.inspect_new_key(replica.get_store(), writer.xid, key)?;
            }
        }
        if let Some(key) = removed_key {
            self.write_row(replica, writer, key, None);
        }
        if let Some(ConvertedRow { key, row, .. }) = new_row {
            self.write_row(replica, writer, key, Some(row));
        }
        self.limit_buffer(replica, writer.xid);
        Ok(())
    }

    /// Converts `change` with the row that it replaces. Returns `None` if the backfill has yet to deliver that row, and
    /// has got the change as a patch.
    fn convert_change(
        &mut self,
        replica: &mut WriterReplica,
        xid: u32,
        change: &RowChange,
        arena: &Bump,
    ) -> Result<Option<ConvertedChange>, String> {
        let converter = &self.converters[&change.relation_id];
        let cells = change.get_new_tuple().map(|tuple| converter.list_cells(change, tuple, arena));
        let has_unchanged_cell = cells.is_some_and(has_unchanged_cell);
        let mut old_row = None;
        if let Some(cells) = cells.filter(|_| has_unchanged_cell || self.revision.has_stale_values) {
            let old_key = converter.encode_old_key(change, arena)?;
            old_row = self.get_row(replica.get_store(), xid, &old_key).map(Cow::into_owned);
            if old_row.is_none()
                && has_unchanged_cell
                && let (Some(backfill @ Backfill { is_copied: false, .. }), Some(stage)) =
                    (&mut self.backfill, &mut self.stage)
            {
                let new_key = converter.encode_key(cells, arena)?;
                if new_key != old_key {
                    self.contention
                        .contending_xids
                        .extend(replica.get_store().find_row(self.id, &new_key).map(|_| xid));
                    self.contention.add_unverified_key(xid, &new_key);
                }
                [&old_key, &new_key].into_iter().for_each(|key| self.contention.record_write(xid, key));
                stage.write_row(replica, &old_key, None);
                stage.write_row(replica, &new_key, None);
                backfill.add_patch(&old_key, new_key, cells);
                self.spilled_xids.insert(xid);
                return Ok(None);
            }
        }
        let old_row = old_row.as_deref().map(Row::new);
        let converted = converter.convert_change(change, cells, old_row, arena)?;
        if let Some((old_row, new_row)) =
            old_row.zip(converted.new_row.as_ref()).filter(|_| self.revision.has_stale_values)
        {
            self.mapping.check_stale_values(old_row, Row::new(&new_row.row), has_unchanged_cell)?;
        }
        Ok(Some(converted))
    }

    fn get_committed_rows<'a>(&'a self, store: &'a RowStore) -> CommittedRows<'a> {
        CommittedRows { store, table: self.id, unapplied: &self.unapplied }
    }

    /// Returns the row as the open transaction `xid` sees it.
    fn get_row<'a>(&'a self, store: &'a RowStore, xid: u32, key: &[u8]) -> Option<Cow<'a, [u8]>> {
        let rows = self.get_committed_rows(store);
        match self.large_writes.get(&xid).and_then(|large| large.writes.get_write(key)) {
            Some(write) => write.map(Cow::Owned),
            None => self.buffers.get(&xid).map_or_else(|| rows.get_row(key), |writes| writes.get_row(rows, key)),
        }
    }

    /// Forgets each witness whose value neither the committed rows nor an open transaction has any more.
    pub fn check_witnesses(&mut self, store: &RowStore) {
        let mut revision = self.revision.clone();
        revision.retain_witnesses(|key, index| {
            let open_rows =
                self.buffers.keys().chain(self.large_writes.keys()).map(|&xid| self.get_row(store, xid, key));
            let mut rows = open_rows.chain([self.get_committed_rows(store).get_row(key)]).flatten();
            rows.any(|row| Row::new(&row).get_encoded(index).is_unreadable())
        });
        self.revision = revision;
    }

    /// Lists the writes of the large transactions, open or not.
    pub fn list_spilled_writes(&self) -> impl Iterator<Item = &SpilledWrites> {
        self.large_writes.values().chain(&self.unapplied).map(|large| &large.writes)
    }

    /// Must precede the write by which the transaction `xid` adds `key`.
    fn inspect_new_key(&mut self, store: &RowStore, xid: u32, key: &[u8]) -> Result<(), String> {
        let has_row = self.get_row(store, xid, key).is_some();
        if has_row && self.mapping.upstream.is_partitioned() {
            return Err("two rows may have had the same primary key".to_owned());
        }
        if has_row
            || self.buffers.iter().any(|(other, writes)| *other != xid && writes.rows.contains_key(key))
            || self.large_writes.iter().any(|(other, large)| *other != xid && large.writes.get_write(key).is_some())
        {
            let open_xids = self.buffers.keys().chain(self.large_writes.keys()).chain(&self.spilled_xids);
            self.contention.contending_xids.extend(open_xids.chain([&xid]));
        }
        if self.backfill.as_ref().is_some_and(|backfill| !backfill.is_copied) {
            self.contention.add_unverified_key(xid, key);
        }
        Ok(())
    }

    /// Fails if `stage` has a row that its open transaction has not locked. Must precede each commit.
    pub fn check_stage(&self, rollback_xids: &BTreeSet<u32>) -> Result<(), String> {
        if !self.spilled_xids.is_disjoint(rollback_xids) {
            Err("a savepoint of a large transaction was rolled back".to_owned())
        } else if !self.spilled_xids.is_disjoint(&self.contention.contending_xids) {
            Err("a large transaction and another one have written the same key".to_owned())
        } else {
            Ok(())
        }
    }

    fn limit_buffer(&mut self, replica: &WriterReplica, xid: u32) {
        if self.buffers.get(&xid).is_some_and(|writes| writes.rows.len() > BUFFERED_ROW_COUNT_MAX) {
            self.spill_transaction(replica, xid);
        }
    }

    /// Plans rely on `NOT NULL`, which may have been dropped and set again between two catalog checks.
    fn check_nulls(&self, null_columns: &[u16]) -> Result<(), String> {
        match null_columns
            .iter()
            .map(|&index| usize::from(index))
            .find(|index| !self.revision.columns[index].is_nullable)
        {
            Some(index) => Err(format!("column \"{}\" had a NULL", self.mapping.table.columns[index].name)),
            None => Ok(()),
        }
    }

    fn write_row(&mut self, replica: &mut WriterReplica, writer: TransactionId, key: Vec<u8>, write: Write) {
        self.contention.record_write(writer.xid, &key);
        if let Some(backfill) = &mut self.backfill {
            backfill.remove_patch(&key);
            self.spilled_xids.insert(writer.xid);
        }
        if self.spilled_xids.contains(&writer.xid) {
            self.stage_row(replica, &key, write.as_deref());
        } else if self.large_writes.contains_key(&writer.xid) {
            self.write_large_row(replica, RedoEntry { writer, key, write: Some(write) });
        } else {
            let writes = self.buffers.entry(writer.xid).or_default();
            writes.is_contending = self.contention.contending_xids.contains(&writer.xid);
            writes.write_row(
                CommittedRows { store: replica.get_store(), table: self.id, unapplied: &self.unapplied },
                writer,
                key,
                write,
            );
        }
    }

    fn write_large_row(&mut self, replica: &WriterReplica, RedoEntry { writer, key, write }: RedoEntry) {
        let old_row =
            CommittedRows { store: replica.get_store(), table: self.id, unapplied: &self.unapplied }.get_row(&key);
        let is_contending = self.contention.contending_xids.contains(&writer.xid);
        let large = self.large_writes.get_mut(&writer.xid).expect("the transaction is large");
        let write = write.filter(|write| is_contending || write.as_deref() != old_row.as_deref());
        write
            .iter()
            .for_each(|write| large.mark_write(replica, &self.mapping, old_row.as_deref(), write, is_contending));
        large.set_write(writer, &key, write);
        self.excess_write_count = if self.has_queued_transactions() { self.excess_write_count + 1 } else { 0 };
    }

    fn stage_row(&mut self, replica: &mut WriterReplica, key: &[u8], row: Option<&[u8]>) {
        let row = row.map(|row| PartitionedRow { partition: self.mapping.get_partition(row), row });
        self.stage.as_mut().expect("the copy has a stage").write_row(replica, key, row);
    }

    /// A truncation of at most `bytes_max` is buffered as deletes.
    pub fn apply_truncation(
        &mut self,
        replica: &mut WriterReplica,
        writer: TransactionId,
        relation_ids: &[u32],
        bytes_max: usize,
    ) -> Result<(), String> {
        if self.is_copied(writer.xid) || !relation_ids.iter().any(|&id| self.has_relation(id)) {
            return Ok(());
        }
        let relation_ids = BTreeSet::from_iter(relation_ids);
        let is_complete = self.unconfirmed_partitions.is_empty()
            && self.revision.relations.iter().all(|(id, it)| it.file_id.is_none() || relation_ids.contains(id));
        // Stored rows do not record which of PostgreSQL's partitions holds them.
        if !is_complete {
            return Err("some of its partitions were truncated".to_owned());
        }
        if self.backfill.is_some() {
            return Err("it was truncated during its copy".to_owned());
        }
        // While the whole table waits, the truncation can replace the rest of a large transaction.
        let replaces_unapplied = self.is_behind && !std::mem::take(&mut self.unapplied).is_empty();
        if !self.unapplied.is_empty() || self.large_writes.keys().any(|xid| *xid != writer.xid) {
            return Err("it was truncated while a large transaction was applied to it".to_owned());
        }
        let store = replica.get_store();
        if self.large_writes.remove(&writer.xid).is_some()
            || replaces_unapplied
            || self.spilled_xids.contains(&writer.xid)
            || store.get_row_count(self.id) > BUFFERED_ROW_COUNT_MAX.min(bytes_max / ROW_OVERHEAD_BYTES)
        {
            self.buffers.remove(&writer.xid);
            self.spilled_xids.insert(writer.xid);
            let start_stage = || TableStage::start_update(replica, self.id, self.mapping.stream_count);
            self.stage.get_or_insert_with(start_stage).truncate_table(replica);
            tracing::info!(table = self.get_name(), xid = writer.xid, "a large truncation is staged");
            self.is_truncated = true;
            return Ok(());
        }
        let writes = self.buffers.entry(writer.xid).or_default();
        let stored_keys = self.mapping.list_streams(self.id).flat_map(|stream| store.iterate_keys(stream));
        let keys: Vec<_> = writes.rows.keys().cloned().chain(stored_keys.map(Cow::into_owned)).collect();
        let rows = CommittedRows { store, table: self.id, unapplied: &self.unapplied };
        keys.into_iter().for_each(|key| writes.write_row(rows, writer, key, None));
        Ok(())
    }

    /// Lists the open transactions that have buffered writes, with their bytes.
    pub fn list_buffers(&self) -> impl Iterator<Item = (u32, usize)> {
        self.buffers.iter().map(|(xid, writes)| (*xid, writes.byte_count))
    }

    /// Moves the writes of the open transaction `xid` out of memory, and its further writes go there too. The owner then
    /// calls `continue_writes` until `has_pending_writes` is false.
    pub fn spill_transaction(&mut self, replica: &WriterReplica, xid: u32) {
        tracing::info!(table = self.get_name(), xid, "a large transaction is staged");
        // A stage that has only committed writes must be able to finish while `xid` is open.
        if self.backfill.is_some() || !self.spilled_xids.is_empty() {
            self.spilled_xids.insert(xid);
            self.stage_buffer(xid);
        } else if let Some(buffer) = self.buffers.remove(&xid) {
            self.large_writes.insert(xid, LargeWrites::new(replica, self.id, xid, buffer));
        }
    }

    fn stage_buffer(&mut self, xid: u32) {
        self.spilled_writes.extend(self.buffers.remove(&xid).map(|writes| writes.rows.into_iter()));
    }

    pub fn abort_transaction(&mut self, aborted: TransactionId) -> Result<(), String> {
        if self.spilled_xids.contains(&aborted.xid) {
            return Err("a large transaction was rolled back".to_owned());
        }
        if aborted.subtransaction_xid == aborted.xid {
            self.buffers.remove(&aborted.xid);
            self.large_writes.remove(&aborted.xid);
            self.new_attachments.remove(&aborted.xid);
            self.contention.end_transaction(aborted.xid);
        } else if let Some(writes) = self.buffers.get_mut(&aborted.xid) {
            writes.abort_subtransaction(aborted.subtransaction_xid);
        } else if let Some(large) = self.large_writes.get_mut(&aborted.xid) {
            large.abort_subtransaction(aborted.subtransaction_xid);
        }
        Ok(())
    }

    /// Must precede `start_commit` and the deploy before it. Returns whether the copy needs that deploy: it has
    /// fallen behind, or has a column's first unreadable value.
    ///
    /// While a spilled transaction runs, it locks its rows, so other commits pass it. One that `snapshot` reports as
    /// ended may have been aborted by a crash, which the stream reports late. No commit passes it in a routed table,
    /// since routes would be resolved through its uncommitted rows.
    pub fn prepare_commit(&mut self, replica: &WriterReplica, xid: u32, snapshot: &XidSnapshot) -> bool {
        let has_ended = self.spilled_xids.iter().any(|&spilled| spilled == xid || snapshot.has_ended(spilled));
        let has_deferred_routing = self.stage.is_some() && replica.get_router().is_table_routed(self.id);
        let has_fallen_behind = (has_ended || has_deferred_routing) && !std::mem::replace(&mut self.is_behind, true);
        std::mem::take(&mut self.has_first_unreadable_value) || has_fallen_behind
    }

    /// Makes the large writes of the committing transaction `xid` unapplied, and adds a slice of up to `row_count_max`
    /// unapplied writes to its buffer. Returns whether the footprints need a deploy.
    pub fn prepare_large_writes(&mut self, replica: &WriterReplica, xid: u32, row_count_max: usize) -> bool {
        let large = self.large_writes.remove(&xid);
        let has_new_footprint = large.is_some();
        self.unapplied.extend(large);
        if self.unapplied.is_empty() {
            return false;
        }
        let rows = &mut self.buffers.entry(xid).or_default().rows;
        for large in &mut self.unapplied {
            rows.keys().for_each(|key| large.writes.remove_key(key));
        }
        let slice = self.unapplied[0].writes.take_writes(row_count_max, SLICE_BYTES_TARGET);
        prefetch_changes(
            replica,
            slice.iter().map(|(key, _)| UpcomingChange { table: self.id, key, inserted_row: None }),
        );
        self.excess_write_count = self.excess_write_count.saturating_sub(slice.len());
        rows.extend(slice);
        has_new_footprint
    }

    pub fn has_queued_transactions(&self) -> bool {
        self.unapplied.len() > 1
    }

    /// Returns whether the commit of `xid` would lengthen a queue of large transactions that arrive faster than their slices.
    pub fn needs_slices_before(&self, xid: u32) -> bool {
        self.excess_write_count > 0 && self.has_queued_transactions() && self.large_writes.contains_key(&xid)
    }

    pub fn has_footprint(&self) -> bool {
        !self.large_writes.is_empty() || !self.unapplied.is_empty()
    }

    /// Lists the keys and rows that the commit of `xid` applies at once.
    pub fn list_buffered_writes(&self, xid: u32) -> impl Iterator<Item = (TableId, &[u8], Option<&[u8]>)> {
        let rows = self.buffers.get(&xid).into_iter().flat_map(|writes| &writes.rows);
        rows.map(|(key, write)| (self.id, &key[..], write.as_deref()))
    }

    /// Calls `Footprint::follow_moves`. Returns whether the footprints need a deploy.
    pub fn follow_moves(&mut self, replica: &WriterReplica, moves: &[RouteMove]) -> bool {
        let router = replica.get_router();
        self.large_writes.values_mut().for_each(|large| _ = large.footprint.follow_moves(router, moves, false));
        self.unapplied
            .iter_mut()
            .fold(false, |has_grown, large| large.footprint.follow_moves(router, moves, true) | has_grown)
    }

    /// The owner then calls `continue_writes` until `has_pending_writes` is false. Returns whether a footprint has ended.
    pub fn start_commit(&mut self, commit: &Commit) -> bool {
        let xid = commit.transaction_id;
        self.spilled_xids.remove(&xid);
        self.new_attachments.remove(&xid);
        self.contention.end_transaction(xid);
        self.backfill.take_if(|backfill| backfill.is_copied && commit.end_lsn >= backfill.snapshot.lsn_max);
        if self.is_behind {
            self.stage_buffer(xid);
        } else {
            self.committed_writes = self.buffers.remove(&xid).unwrap_or_default().rows.into_iter();
        }
        self.unapplied.pop_front_if(|large| large.writes.is_exhausted()).is_some()
    }

    /// Returns whether `commit` is the first from which the collations of the mapping are known to apply.
    pub fn finish_collation_change(&mut self, commit: &Commit) -> bool {
        let is_finished = self.revision.collation_change_lsn.is_some_and(|lsn| lsn <= commit.end_lsn);
        if is_finished {
            Arc::make_mut(&mut self.revision).collation_change_lsn = None;
        }
        is_finished
    }

    pub fn has_pending_writes(&self) -> bool {
        self.committed_writes.len() > 0
            || !self.spilled_writes.is_empty()
            || self.large_writes.values().any(LargeWrites::has_redo_entries)
    }

    /// Stages up to `row_count_max` writes, or adds them to the newest commit of `writer`. Returns the number of changes
    /// that it added there.
    pub fn continue_writes(
        &mut self,
        replica: &mut WriterReplica,
        writer: &mut LogWriter,
        row_count_max: usize,
    ) -> u64 {
        if let Some(large) = self.large_writes.values_mut().find(|large| large.has_redo_entries()) {
            let entries = large.take_redo_entries(row_count_max);
            prefetch_changes(
                replica,
                entries.iter().map(|it| UpcomingChange { table: self.id, key: &it.key, inserted_row: None }),
            );
            entries.into_iter().for_each(|entry| self.write_large_row(replica, entry));
            return 0;
        }
        // The order of the buffers matters only where `check_stage` fails.
        if let Some(mut writes) = self.spilled_writes.pop() {
            writes
                .by_ref()
                .take(row_count_max)
                .for_each(|(key, write)| self.stage_row(replica, &key, write.as_deref()));
            self.spilled_writes.extend(Some(writes).filter(|writes| writes.len() > 0));
            return 0;
        }
        let position = writer.get_version().position;
        let mut change_count = 0;
        for (key, write) in self.committed_writes.by_ref().take(row_count_max) {
            let new_row =
                write.as_deref().map(|row| PartitionedRow { partition: self.mapping.get_partition(row), row });
            let replacement = RowReplacement::look_up_key(replica.get_store(), self.id, &key, new_row);
            replica.replace_row(replacement, position, |stream, change| {
                add_logged_change(&self.mapping, writer, stream, change);
                change_count += 1;
            });
        }
        change_count
    }

    /// Adds up to about `bytes_target` of staged changes to the newest commit of `writer`, and returns their bytes.
    pub fn flush_stage(&mut self, replica: &mut WriterReplica, writer: &mut LogWriter, bytes_target: usize) -> usize {
        let Some(stage) = self.stage.as_mut().filter(|_| self.is_behind) else { return 0 };
        let position = writer.get_version().position;
        let add_change = |stream, change: Change<'_>| add_logged_change(&self.mapping, writer, stream, change);
        let byte_count = stage.pop_changes(replica.get_store(), position, bytes_target, add_change);
        let is_complete =
            self.spilled_xids.is_empty() && self.backfill.is_none() && !replica.get_router().has_deferred_rows(self.id);
        if let Some(stage) = self.stage.take_if(|stage| is_complete && stage.is_flushed()) {
            stage.finish_stage(replica, writer.get_version().position);
            self.is_behind = false;
            self.is_truncated = false;
        }
        byte_count
    }

    pub fn add_copied_rows(&mut self, replica: &mut WriterReplica, rows: &[CopiedRow]) -> Result<(), String> {
        let (Some(backfill), Some(stage)) = (&mut self.backfill, &mut self.stage) else {
            unreachable!("a copy delivers no rows after its end");
        };
        let mapping = &self.mapping;
        for (index, CopiedRow { key, row, has_stale_value }) in rows.iter().enumerate() {
            CopiedRow::prefetch_batch(replica, self.id, rows, index);
            self.revision.record_unreadable_values(mapping, row)?;
            stage.add_copied_row(replica, key, PartitionedRow { partition: mapping.get_partition(row), row });
            if *has_stale_value {
                Arc::make_mut(&mut self.revision).has_stale_values = true;
                // The stream may have replaced the row before the copy has delivered it.
                if replica.get_store().get_row(self.id, key).is_none_or(|stored| *stored.row != **row) {
                    return Err(STALE_VALUE_CAUSE.to_owned());
                }
            }
            if let Some(patch) = backfill.take_patch(key) {
                let row = &mapping.encode_row(|index| patch.get_cell(index), Some(Row::new(row)), &Bump::new())?;
                self.revision.record_unreadable_values(mapping, row)?;
                let patched_row = PartitionedRow { partition: mapping.get_partition(row), row };
                stage.write_row(replica, &mapping.extract_key(row), Some(patched_row));
            }
        }
        Ok(())
    }

    pub fn finish_copy(&mut self) -> Result<(), String> {
        let (Some(backfill), Some(stage)) = (&mut self.backfill, &mut self.stage) else {
            unreachable!("a copy ends once");
        };
        if backfill.has_patches() {
            return Err("its copy lacks a row that was updated later".to_owned());
        }
        backfill.is_copied = true;
        stage.finish_copy();
        Ok(())
    }
}

/// Prefetches the rows that applying and routing `changes` will read.
pub(super) fn prefetch_changes<'a>(replica: &WriterReplica, changes: impl Iterator<Item = UpcomingChange<'a>> + Clone) {
    let accesses = changes.clone().map(|it| RowAccess { table: it.table, key: it.key, insert_partition: None });
    replica.get_store().prefetch_rows(accesses);
    replica.get_store().prepare_inserts(changes.clone().filter_map(|it| Some((it.table, it.inserted_row?))));
    replica.get_router().prefetch_lookups(replica.get_store(), changes);
}

fn add_logged_change(mapping: &TableMapping, writer: &mut LogWriter, stream: StreamId, change: Change<'_>) {
    let row = change.row.map(|row| mapping.remove_private_values(row));
    writer.add_change(stream, Change { row: row.as_deref(), ..change });
}

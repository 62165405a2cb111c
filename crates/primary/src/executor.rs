//! The serial step of every transaction.
//!
//! A transaction changes the row store when it gets its position, before it is committed, so that the next one need
//! not wait for the log. The undo log takes the store back if the epoch ends first.

use std::sync::Arc;
use std::time::Instant;

use livejoin_data::{Change, Schema};
use livejoin_progress::Version;
use livejoin_writer::{LogWriter, RowAccess, RowStore, UndoLog, prefetch_memory};

use crate::idempotency::{Buckets, EXPIRED_KEYS_PER_COMMIT, IdempotencyKey, append_version};
use crate::transaction::{NetChange, Operations, WriteSet};
use crate::{ApiError, Transaction};

pub(crate) enum Execution {
    Applied { version: Version, operation_count: usize },
    Replayed(Version),
    Rejected(ApiError),
}

pub(crate) struct Executor {
    pub undo_log: UndoLog,
    write_set: WriteSet,
    buckets: Buckets,
    version_row: Vec<u8>,
}

/// What a transaction reads and writes.
pub(crate) struct Context<'a> {
    pub schema: &'a Arc<Schema>,
    pub store: &'a mut RowStore,
    pub writer: &'a mut LogWriter,
    pub now: Instant,
}

impl Executor {
    /// Creates the executor of a store that is at `position`.
    pub fn new(position: u64, seed: u64, now: Instant) -> Self {
        let (undo_log, write_set) = (UndoLog::new(position), WriteSet::new(seed));
        Self { undo_log, write_set, buckets: Buckets::new(now), version_row: Vec::new() }
    }

    pub fn execute_transaction(
        &mut self,
        context: &mut Context<'_>,
        transaction: &mut Transaction,
        required_timeline: Option<u32>,
    ) -> Execution {
        let prepared = transaction.get_prepared(context.schema);
        if let Some(version) = prepared.idempotency_key.and_then(|key| key.find_version(context.store)) {
            return Execution::Replayed(version);
        }
        let version = context.writer.get_version();
        if let Some(timeline) = required_timeline.filter(|&timeline| timeline != version.timeline) {
            return Execution::Rejected(ApiError::TimelineNotCurrent { timeline, version });
        }
        match prepared.operations {
            Ok(operations) => self.commit_operations(context, operations, prepared.idempotency_key),
            Err(error) => Execution::Rejected(error.clone()),
        }
    }

    fn commit_operations(
        &mut self,
        context: &mut Context<'_>,
        operations: &Operations,
        idempotency_key: Option<IdempotencyKey>,
    ) -> Execution {
        if let Err(error) = self.write_set.execute_operations(context.schema, context.store, operations) {
            return Execution::Rejected(error);
        }
        let version = context.writer.add_commit(context.writer.get_version().position + 1);
        self.apply_write_set(context, operations);
        if let Some(key) = idempotency_key {
            let stream = self.buckets.choose_stream(context.store, context.now);
            self.version_row.clear();
            append_version(&mut self.version_row, version);
            let change = NetChange { stream, key: &key.0, row: Some(&self.version_row), compressed_row: None };
            apply_change(context, &mut self.undo_log, change);
        }
        for _ in 0..EXPIRED_KEYS_PER_COMMIT {
            if let Some((stream, key)) = self.buckets.take_expired_key(context.store, context.now) {
                let change = NetChange { stream, key: &key.0, row: None, compressed_row: None };
                apply_change(context, &mut self.undo_log, change);
            }
        }
        Execution::Applied { version, operation_count: operations.get_count() }
    }

    fn apply_write_set(&mut self, context: &mut Context<'_>, operations: &Operations) {
        let key_count = self.write_set.get_key_count();
        for start in (0..key_count).step_by(RowStore::PREFETCH_ROW_COUNT) {
            let keys = start..key_count.min(start + RowStore::PREFETCH_ROW_COUNT);
            // The memory of a large transaction's first rows has left the cache again.
            if key_count > RowStore::PREFETCH_ROW_COUNT {
                let mut accesses = Vec::with_capacity(keys.len());
                self.write_set.visit_changes(operations, keys.clone(), |change| {
                    change.row.into_iter().chain(change.compressed_row).for_each(prefetch_memory);
                    accesses.push(RowAccess::new(change.stream, change.key));
                });
                context.store.prefetch_rows(accesses.into_iter());
            }
            self.write_set.visit_changes(operations, keys, |change| apply_change(context, &mut self.undo_log, change));
        }
    }
}

/// Adds a change to the writer's newest commit.
fn apply_change(context: &mut Context<'_>, undo_log: &mut UndoLog, net_change: NetChange<'_>) {
    let NetChange { stream, key, row, compressed_row } = net_change;
    let change = Change { position: context.writer.get_version().position, key, row };
    undo_log.apply_change(context.store, stream, change, compressed_row);
    context.writer.add_change(stream, change);
}

//! The serial step of every transaction.
//!
//! A transaction changes the row store when it gets its position, before it is committed, so that the next one need
//! not wait for the log. The undo log takes the store back if the epoch ends first.

use std::sync::Arc;
use std::time::Instant;

use livejoin_data::{Change, Schema};
use livejoin_progress::Version;
use livejoin_writer::{LogWriter, RowStore, UndoLog};

use crate::idempotency::{Buckets, EXPIRED_KEYS_PER_COMMIT, IdempotencyKey, encode_version};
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
        Self { undo_log: UndoLog::new(position), write_set: WriteSet::new(seed), buckets: Buckets::new(now) }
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
        // The memory of a large transaction's first rows has left the cache again.
        let mut upcoming = self.write_set.iterate_changes(operations).map(NetChange::get_access);
        let is_large = operations.get_count() > RowStore::PREFETCH_ROW_COUNT;
        for (index, change) in self.write_set.iterate_changes(operations).enumerate() {
            if is_large && index % RowStore::PREFETCH_ROW_COUNT == 0 {
                context.store.prefetch_rows(upcoming.by_ref().take(RowStore::PREFETCH_ROW_COUNT));
            }
            apply_change(context, &mut self.undo_log, change);
        }
        if let Some(key) = idempotency_key {
            let stream = self.buckets.choose_stream(context.store, context.now);
            let after = Some(&encode_version(version)[..]);
            let change = NetChange { stream, key: &key.0, before: None, after, compressed_after: None };
            apply_change(context, &mut self.undo_log, change);
        }
        for _ in 0..EXPIRED_KEYS_PER_COMMIT {
            if let Some((stream, key, row)) = self.buckets.take_expired_key(context.store, context.now) {
                let change = NetChange { stream, key: &key.0, before: Some(&row), after: None, compressed_after: None };
                apply_change(context, &mut self.undo_log, change);
            }
        }
        Execution::Applied { version, operation_count: operations.get_count() }
    }
}

/// Adds a change to the writer's newest commit.
fn apply_change(context: &mut Context<'_>, undo_log: &mut UndoLog, net_change: NetChange<'_>) {
    let NetChange { stream, key, before, after, compressed_after } = net_change;
    let change = Change { position: context.writer.get_version().position, key, row: after };
    undo_log.add_before_image(stream, Change { row: before, ..change });
    context.store.apply_compressed_change(stream, change, compressed_after);
    context.writer.add_change(stream, change);
}

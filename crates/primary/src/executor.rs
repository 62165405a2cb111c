//! The serial step of every transaction.
//!
//! A transaction changes the row store when it gets its position, before it is committed, so that the next one need
//! not wait for the log. The undo log takes the store back if the epoch ends first.
//!
//! A large transaction is executed in slices. No other one runs in between, but heartbeats and the acknowledgements of
//! earlier commits are handled, so its size cannot cost the writer its lease.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use livejoin_data::{Change, Schema, StreamId};
use livejoin_progress::Version;
use livejoin_writer::{
    ClockUpdate, KeyBuckets, LogWriter, MutationId, OpenCommit, Router, RowReplacement, RowStore, UndoLog,
    delete_expired_keys, update_clock,
};

use crate::idempotency::IdempotentRequest;
use crate::transaction::{Operations, WriteSet};
use crate::{ApiError, Precondition, Transaction};

/// The operations that one call validates, and the keys that it changes: about 5 ms of work.
const SLICE_ROW_COUNT: usize = 128 * RowStore::PREFETCH_ROW_COUNT;

/// At this many, the rejections that await the next commit get a commit of their own.
const UNSTORED_REJECTION_COUNT_MAX: usize = 1024;

#[derive(Clone, Copy)]
enum Progress {
    Validating {
        operation_index: usize,
    },
    /// The transaction has its position, and some of its changes are in the store.
    Applying {
        key_index: usize,
    },
    /// All changes are in the store, and the router has moved some of the descendants of the changed rows.
    Routing,
}

pub(crate) enum Execution {
    /// The same transaction must be executed again, before any other change to the store or the writer.
    Suspended,
    Applied {
        version: Version,
        operation_count: usize,
    },
    Replayed(Version),
    Rejected(ApiError),
}

pub(crate) struct Executor {
    write_set: WriteSet,
    pub buckets: KeyBuckets,
    /// By idempotency key: the rows of the pipelined transactions that were rejected since the last commit.
    unstored_rejections: BTreeMap<[u8; 16], Vec<u8>>,
    /// Present once a stream that a rewind does not end by itself has had a rejection. No stored rejection of such a stream is
    /// above this position.
    rejection_position_max: Option<u64>,
    version_row: Vec<u8>,
    suspended: Option<Progress>,
}

/// What a transaction reads and writes.
pub(crate) struct Context<'a> {
    pub schema: &'a Arc<Schema>,
    pub store: &'a mut RowStore,
    pub undo_log: &'a mut UndoLog,
    pub writer: &'a mut LogWriter,
    pub router: &'a mut Router,
    pub now: Instant,
    /// The next commit takes it.
    pub clock_update: Option<ClockUpdate>,
}

impl OpenCommit for Context<'_> {
    fn get_version(&self) -> Version {
        self.writer.get_version()
    }

    fn get_schema(&self) -> &Schema {
        self.schema
    }

    fn get_store(&self) -> &RowStore {
        self.store
    }

    fn replace_row(&mut self, replacement: RowReplacement<'_>) {
        let Self { store, undo_log, writer, router, .. } = self;
        let position = writer.get_version().position;
        replacement
            .apply_changes(store, undo_log, router, position, |stream, change| writer.add_change(stream, change));
    }

    fn add_log_change(&mut self, stream: StreamId, change: Change<'_>) {
        self.writer.add_change(stream, change);
    }
}

/// Only those of pipelines are stored. A primary of version 12 would not move their keys to the current bucket.
fn stores_rejections(context: &Context<'_>, precondition: Precondition) -> bool {
    precondition.generation.is_some() && context.schema.cluster_version >= 13
}

impl Executor {
    pub fn new(store: &RowStore, now: Instant) -> Self {
        Self {
            write_set: WriteSet::default(),
            buckets: KeyBuckets::new(store, now),
            unstored_rejections: BTreeMap::new(),
            rejection_position_max: None,
            version_row: Vec::new(),
            suspended: None,
        }
    }

    pub fn is_suspended(&self) -> bool {
        self.suspended.is_some()
    }

    /// Forgets what it has derived from the commits above `position`. Returns whether that may include the rejection of an open
    /// stream. Such a stream must end, since a resend would otherwise execute that transaction after its successors.
    pub fn handle_rewind(&mut self, position: u64) -> bool {
        self.buckets.forget_copies();
        let has_unstored_rejection = !std::mem::take(&mut self.unstored_rejections).is_empty();
        self.rejection_position_max.take_if(|max| has_unstored_rejection || *max > position).is_some()
    }

    /// Must be called at the start of each poll.
    pub fn observe_commits(&mut self, committed_version: Version, now: Instant) {
        self.buckets.observe_commits(committed_version, now);
    }

    pub fn execute_transaction(
        &mut self,
        context: &mut Context<'_>,
        transaction: &mut Transaction,
        precondition: Precondition,
    ) -> Execution {
        let execution = self.execute_or_replay(context, transaction, precondition);
        // A replayed rejection counts too, since the commit that stored it is not known.
        if matches!(execution, Execution::Rejected(_))
            && transaction.get_prepared(context.schema).idempotency_key.is_some()
            && stores_rejections(context, precondition)
            && precondition.timeline.is_none()
        {
            self.rejection_position_max = Some(context.writer.get_version().position);
        }
        execution
    }

    fn execute_or_replay(
        &mut self,
        context: &mut Context<'_>,
        transaction: &mut Transaction,
        precondition: Precondition,
    ) -> Execution {
        let prepared = transaction.get_prepared(context.schema);
        if let Some(outcome) = prepared.idempotency_key.and_then(|request| request.find_outcome(context.store)) {
            return outcome.map_or_else(Execution::Rejected, Execution::Replayed);
        }
        let version = context.writer.get_version();
        if let Some(timeline) = precondition.timeline.filter(|&timeline| timeline != version.timeline) {
            return Execution::Rejected(ApiError::TimelineNotCurrent { timeline, version });
        }
        let execution = match prepared.operations {
            Ok(operations) => self.commit_operations(context, operations, prepared.idempotency_key),
            Err(error) => Execution::Rejected(error.clone()),
        };
        if let (Execution::Rejected(error), Some(request)) = (&execution, prepared.idempotency_key)
            && stores_rejections(context, precondition)
        {
            self.unstored_rejections.insert(request.key.0, request.encode_rejection(error));
            if self.unstored_rejections.len() >= UNSTORED_REJECTION_COUNT_MAX {
                context.writer.add_commit(version.position + 1);
                self.update_system_rows(context, None, None);
            }
        }
        execution
    }

    fn commit_operations(
        &mut self,
        context: &mut Context<'_>,
        operations: &Operations,
        idempotency_key: Option<IdempotentRequest>,
    ) -> Execution {
        let get_slice = |start: usize, count: usize| start..count.min(start + SLICE_ROW_COUNT);
        let key_index = match self.suspended.take().unwrap_or(Progress::Validating { operation_index: 0 }) {
            Progress::Applying { key_index } => key_index,
            Progress::Routing => self.write_set.get_key_count(),
            Progress::Validating { operation_index } => {
                let slice = get_slice(operation_index, operations.get_count());
                if let Err(error) =
                    self.write_set.execute_operations(context.schema, context.store, operations, slice.clone())
                {
                    return Execution::Rejected(error);
                }
                if slice.end < operations.get_count() {
                    self.suspended = Some(Progress::Validating { operation_index: slice.end });
                    return Execution::Suspended;
                }
                context.writer.add_commit(context.writer.get_version().position + 1);
                if let Some(update) = context.clock_update.take() {
                    update_clock(context.store, context.undo_log, context.writer, update);
                }
                0
            }
        };
        let keys = get_slice(key_index, self.write_set.get_key_count());
        self.suspended =
            (keys.end < self.write_set.get_key_count()).then_some(Progress::Applying { key_index: keys.end });
        self.apply_write_set(context, operations, keys);
        if !self.is_suspended() && !resolve_routes(context) {
            self.suspended = Some(Progress::Routing);
        }
        context.writer.set_commit_incomplete(self.is_suspended());
        if self.is_suspended() {
            return Execution::Suspended;
        }
        self.update_system_rows(context, idempotency_key, operations.mutation_id);
        Execution::Applied { version: context.writer.get_version(), operation_count: operations.get_count() }
    }

    fn update_system_rows(
        &mut self,
        context: &mut Context<'_>,
        idempotency_key: Option<IdempotentRequest>,
        mutation_id: Option<MutationId>,
    ) {
        let now = context.now;
        let mut key_count = usize::from(idempotency_key.is_some()) + usize::from(mutation_id.is_some());
        if !self.unstored_rejections.is_empty()
            && let Some(position_max) = &mut self.rejection_position_max
        {
            *position_max = context.writer.get_version().position;
        }
        while let Some((key, row)) = self.unstored_rejections.pop_first() {
            if idempotency_key.is_none_or(|request| request.key.0 != key) {
                self.buckets.write_key(context, &key, &row, now);
                key_count += 1;
            }
        }
        if let Some(request) = idempotency_key {
            self.version_row.clear();
            request.append_row(&mut self.version_row, context.writer.get_version());
            self.buckets.write_key(context, &request.key.0, &self.version_row, now);
        }
        if let Some(id) = mutation_id {
            id.write_rows(context, &mut self.buckets, now);
        }
        delete_expired_keys(context, &mut self.buckets, key_count, now);
    }

    fn apply_write_set(&mut self, context: &mut Context<'_>, operations: &Operations, slice: Range<usize>) {
        for start in slice.clone().step_by(RowStore::PREFETCH_ROW_COUNT) {
            let keys = start..slice.end.min(start + RowStore::PREFETCH_ROW_COUNT);
            // The memory of a large transaction's first rows has left the cache again.
            if self.write_set.get_key_count() > RowStore::PREFETCH_ROW_COUNT {
                self.write_set.prefetch_changes(context.store, operations, keys.clone());
                self.write_set.restore_updated_rows(context.schema, context.store, operations, keys.clone());
            }
            self.write_set.visit_changes(operations, keys, |replacement| context.replace_row(replacement));
        }
    }
}

/// Adds a slice of the changes of routings to the writer's newest commit. Returns whether it was the last.
fn resolve_routes(Context { store, writer, router, .. }: &mut Context<'_>) -> bool {
    let position = writer.get_version().position;
    router.resolve_commit(store, position, SLICE_ROW_COUNT, |stream, change| writer.add_change(stream, change))
}

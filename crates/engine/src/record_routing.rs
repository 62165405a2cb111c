//! The only path by which the records of a loaded input reach the dataflow.
//!
//! They can wait in three stages. From the oldest records to the newest, those are the input's queue in the
//! [backlog](crate::backlog), its [deferred records](crate::deferred_records), and the changes that it keeps while it is
//! passive. A record enters a stage, or the dataflow, only while all later stages are empty, so the log's order is preserved.

use std::time::Instant;

use bytes::Bytes;
use livejoin_data::{InputId, StreamId};

use crate::backlog::VersionRange;
use crate::deferred_records::DeferredRecord;
use crate::replica::EngineReplica;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RecordKind {
    /// Changes that the reader has just delivered.
    New,
    /// The changes that an input has kept while it was passive.
    Kept,
    /// It has no parts.
    Rewind,
}

impl EngineReplica {
    /// Appends a record behind all earlier ones of `input`. Returns false only for a `RecordKind::New` that is neither kept nor
    /// deferred, which the caller must pass to `apply_record`.
    #[inline]
    pub fn route_record(
        &mut self,
        input: InputId,
        range: VersionRange,
        parts: &[Bytes],
        kind: RecordKind,
        now: Instant,
    ) -> bool {
        if kind == RecordKind::Rewind {
            self.activate_input(input, now);
        } else if self.bases.as_mut().is_some_and(|it| it.try_keep_record(&self.dataflow, input, range, parts, now)) {
            return true;
        }
        if let InputId::Stream(stream) = input {
            if self.try_defer_record(stream, range, parts, kind) {
                return true;
            }
            self.backlog.queue_deferred_records(stream.partition);
        }
        match kind {
            RecordKind::New => return false,
            RecordKind::Kept => self.backlog.queue_changes(input, range, parts),
            RecordKind::Rewind => self.backlog.queue_rewind(input, range),
        }
        true
    }

    pub fn activate_input(&mut self, input: InputId, now: Instant) {
        let Some(bases) = &mut self.bases else { return };
        for segment in bases.activate_input(&mut self.dataflow, input, now) {
            self.route_record(input, segment.range, &segment.changes, RecordKind::Kept, now);
        }
    }

    /// Defers a record unless its partition is served or it does not fit. Returns whether it did. The order of the records does
    /// not depend on this decision.
    #[inline]
    fn try_defer_record(&mut self, stream: StreamId, range: VersionRange, parts: &[Bytes], kind: RecordKind) -> bool {
        let is_standby = match self.views.partitions.get(&stream.partition) {
            Some(views) => views.served_count == 0,
            None if matches!(kind, RecordKind::Kept | RecordKind::Rewind) => true,
            None => self.backlog.deferred.has_partition(stream.partition),
        };
        if !is_standby {
            return false;
        }
        let Self { backlog, dataflow, .. } = self;
        let changes = match (kind, parts) {
            (RecordKind::Rewind, _) => None,
            (RecordKind::New, [part]) if backlog.is_record_large(part.len()) => return false,
            (_, [part]) if backlog.can_defer(part.len()) => Some(part.clone()),
            _ => return false,
        };
        // Kept changes are old, but have not waited.
        let standby_version = dataflow.get_standby_version();
        backlog.deferred.add_record(stream, DeferredRecord { range, changes }, range.version.max(standby_version));
        if kind == RecordKind::Kept {
            // No view of the input can start below them.
            backlog.deferred.expedite_records(stream.partition, range.version, standby_version);
        }
        true
    }
}

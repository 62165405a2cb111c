//! Computes the answer to a resume.
//!
//! A resume point is a handle and a version. The engine recomputes the view at the part of that version that survives
//! all rewinds, and honors the resume only if the checksum equals the handle's. So a difference is never applied to
//! other rows than it was computed from, whatever happened to the log, and a subscription is reset after a rewind
//! exactly when it showed a discarded change. A recent resume point needs no evaluation: the view's deltas since then
//! start from its checksum.

use livejoin_dataflow::{Delta, PlanId, ViewId};
use livejoin_progress::Version;
use livejoin_protocol::view::{FetchKind, Handle, ResetReason};

use super::state::PendingFetch;
use crate::past_results::{PastResult, PastTables};
use crate::recent_events::DeltaMerge;
use crate::replica::EngineReplica;

/// Recent deltas answer a resume if their merge has at most one part in this many of a slice. Like deltas, they wait for no turn.
const MERGED_BYTES_DIVISOR: usize = 16;

/// What a resume keeps between its attempts.
#[derive(Default)]
pub(super) struct ResumeProgress {
    step: ResumeStep,
    /// The tables from which the next past result is computed.
    tables: PastTables,
    /// A position and the result there, until an attempt consumes it.
    past_result: Option<Box<(u64, PastResult)>>,
}

/// The past result with which the handle is compared. Only a resume across the copy of a table leaves `Initial`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum ResumeStep {
    /// The result at the resume position: from the replaced tables, if they are known.
    #[default]
    Initial,
    /// The result at the resume position, after that of the replaced tables has differed.
    CurrentTables,
    /// The result at which the copy became complete. If it differs too, the answer is a reset with `reset_reason`.
    CopyPosition { reset_reason: ResetReason },
}

impl ResumeProgress {
    pub fn get_tables(&self) -> PastTables {
        self.tables
    }

    /// Without a `result`, the next attempt requests it again.
    pub fn set_past_result(&mut self, position: u64, result: Option<PastResult>) {
        self.past_result = result.map(|result| Box::new((position, result)));
    }

    /// Returns whether the engine had no memory for the past result.
    pub fn is_refused(&self) -> bool {
        matches!(self.past_result.as_deref(), Some((_, PastResult::Refused)))
    }

    fn take_past_result(&mut self, position: u64) -> Result<PastResult, MissingResult> {
        self.past_result.take().filter(|past| past.0 == position).map(|past| past.1).ok_or(MissingResult)
    }

    fn start_step(&mut self, step: ResumeStep) {
        self.step = step;
        self.tables = PastTables::Current;
    }
}

/// A resume point of this log, for a view that is at `version`.
pub(super) struct Resume {
    pub plan: PlanId,
    pub view: ViewId,
    pub version: Version,
    pub handle: Handle,
    pub resume_version: Version,
    /// The newest position of `resume_version` that `version` still contains, or that of a later copy of a table.
    pub position: u64,
}

/// The answer needs the result at `Resume::position`, from the tables of `ResumeProgress::get_tables`.
pub(super) struct MissingResult;

impl Resume {
    fn get_current_handle(&self, replica: &mut EngineReplica) -> Handle {
        let checksum = replica.dataflow.get_checksum(self.view);
        replica.views.get_query(self.plan.fingerprint).encoder.create_handle(checksum)
    }

    /// Returns whether the client has the current result, from a version that has survived. That needs no past result.
    pub fn is_unchanged(&self, replica: &mut EngineReplica) -> bool {
        self.resume_version == Version::new(self.version.timeline, self.position)
            && self.handle == self.get_current_handle(replica)
    }

    /// Merges the view's deltas since the resume point, if it has survived, they are still buffered, and their merge is small.
    pub fn merge_recent_deltas(&self, replica: &mut EngineReplica) -> DeltaMerge {
        if self.resume_version != Version::new(self.version.timeline, self.position) {
            return DeltaMerge::Unavailable;
        }
        let bytes_max = replica.dataflow.get_limits().get_slice_bytes_max() / MERGED_BYTES_DIVISOR;
        match replica.views.merge_deltas_after(self.view, self.resume_version, bytes_max) {
            DeltaMerge::Complete { previous_checksum: checksum, change }
                if self.handle != (Handle { checksum, ..change.handle }) =>
            {
                DeltaMerge::Unavailable
            }
            merge => merge,
        }
    }

    /// A reset has no difference.
    ///
    /// The copy of a table has no history, so the replaced table is read if the engine knows it. Otherwise a difference
    /// is exact from any result with the handle's checksum, and that is often the one at which the copy became complete.
    pub fn compute_answer(
        &mut self,
        replica: &mut EngineReplica,
        fetch: &mut PendingFetch,
    ) -> Result<(FetchKind, Option<Delta>), MissingResult> {
        let copy_position = replica.application.get_schema().complete_position;
        let spans_copy = self.resume_version.timeline == self.version.timeline
            && (self.position + 1..=self.version.position).contains(&copy_position);
        if !spans_copy {
            return self.compare_past_result(replica, fetch);
        }
        if fetch.resume_progress.step == ResumeStep::Initial && self.needs_replaced_tables(replica) {
            fetch.resume_progress.tables = PastTables::Replaced;
            let past_result = fetch.resume_progress.take_past_result(self.position)?;
            fetch.resume_progress.start_step(ResumeStep::CurrentTables);
            if let PastResult::Rows(rows) = past_result
                && rows.checksum == self.handle.checksum
            {
                return Ok(self.compute_difference(replica, &rows));
            }
        }
        if fetch.resume_progress.tables == PastTables::Replaced {
            fetch.resume_progress.tables = PastTables::WithoutLaterRoutings;
        }
        let reset_reason = match fetch.resume_progress.step {
            ResumeStep::CopyPosition { reset_reason } => reset_reason,
            ResumeStep::Initial | ResumeStep::CurrentTables => match self.compare_past_result(replica, fetch)? {
                (FetchKind::Reset(reset_reason), _) => {
                    fetch.resume_progress.start_step(ResumeStep::CopyPosition { reset_reason });
                    reset_reason
                }
                answer => return Ok(answer),
            },
        };
        self.position = copy_position;
        Ok(match self.compare_past_result(replica, fetch)? {
            (FetchKind::Reset(_), _) => (FetchKind::Reset(reset_reason), None),
            answer => answer,
        })
    }

    /// Returns whether the result has changed since a surviving version at which its query read a table that is now replaced.
    fn needs_replaced_tables(&self, replica: &mut EngineReplica) -> bool {
        let current_handle = self.get_current_handle(replica);
        self.position == self.resume_version.position
            && self.handle.query_tag == current_handle.query_tag
            && self.handle != current_handle
            && replica
                .past_results
                .applications
                .find_copy_position(&replica.application, self.plan, self.position)
                .is_some()
    }

    fn compute_difference(&self, replica: &EngineReplica, past_rows: &Delta) -> (FetchKind, Option<Delta>) {
        (FetchKind::Resumed, Some(Delta::between(past_rows, &replica.dataflow.get_result(self.view))))
    }

    fn compare_past_result(
        &self,
        replica: &mut EngineReplica,
        fetch: &mut PendingFetch,
    ) -> Result<(FetchKind, Option<Delta>), MissingResult> {
        let current_handle = self.get_current_handle(replica);
        let is_rewound = self.position < self.resume_version.position;
        let is_rewound_before_reload = is_rewound && self.position < replica.application.get_schema().complete_position;
        if self.handle.query_tag != current_handle.query_tag {
            let reason = if is_rewound_before_reload { ResetReason::Rewind } else { ResetReason::QueryChanged };
            return Ok((FetchKind::Reset(reason), None));
        }
        let is_before_copy = self.position < replica.application.get_complete_position(self.plan.fingerprint);
        let is_rewound_before_copy = is_rewound && is_before_copy;
        // Incomplete tables can equal the discarded result by chance, which would not prove that it has survived.
        if is_rewound_before_copy {
            if is_rewound_before_reload {
                return Ok((FetchKind::Reset(ResetReason::Rewind), None));
            }
            // Only routings are incomplete, so the past result must come from their tables.
            if fetch.resume_progress.tables == PastTables::Current {
                fetch.resume_progress.tables = PastTables::WithoutLaterRoutings;
                fetch.resume_progress.past_result = None;
            }
        }
        let past_version = Version::new(self.version.timeline, self.position);
        let known_checksum = replica.views.get_past_checksum_mut(self.view).filter(|past| past.0 == past_version);
        // `known_checksum` may come from an incomplete routing.
        let is_proven = !is_rewound_before_copy && known_checksum.is_some_and(|past| past.1 == current_handle.checksum);
        if self.handle == current_handle && (self.position == self.resume_version.position || is_proven) {
            return Ok((FetchKind::Resumed, Some(replica.dataflow.get_empty_delta(self.view))));
        }
        // Unless a fork has discarded the client's version, its rows are not this view's: it sent another view's handle
        // or other claims, or a table was copied since.
        let reset = FetchKind::Reset(match (is_rewound, is_before_copy) {
            (true, _) => ResetReason::Rewind,
            (false, true) => ResetReason::QueryChanged,
            (false, false) => ResetReason::Expired,
        });
        // A routing may have lacked rows at the position, or only a column that another query reads.
        let may_lack_routed_rows =
            is_before_copy && fetch.resume_progress.tables == PastTables::Current && self.has_later_routing(replica);
        if known_checksum.is_some_and(|past| past.1 != self.handle.checksum) {
            return Ok((reset, None));
        }
        let past_result = fetch.resume_progress.take_past_result(self.position)?;
        if may_lack_routed_rows
            && !matches!(&past_result, PastResult::Rows(rows) if rows.checksum == self.handle.checksum)
        {
            fetch.resume_progress.tables = PastTables::WithoutLaterRoutings;
            return Err(MissingResult);
        }
        let rows = match past_result {
            PastResult::Rows(rows) => rows,
            PastResult::Failed => return Ok((reset, None)),
            PastResult::Refused => unreachable!("a refused fetch computes no answer"),
            PastResult::Expired if is_rewound_before_copy => return Ok((reset, None)),
            PastResult::Expired => return Ok((FetchKind::Reset(ResetReason::Expired), None)),
        };
        *replica.views.get_past_checksum_mut(self.view) = Some((past_version, rows.checksum));
        if rows.checksum != self.handle.checksum {
            return Ok((reset, None));
        }
        Ok(self.compute_difference(replica, &rows))
    }

    /// Returns whether the view reads a routing that was completed after `position`.
    fn has_later_routing(&self, replica: &EngineReplica) -> bool {
        let schema = replica.application.get_schema();
        let inputs = replica.views.queries[&self.plan.fingerprint].query.get_inputs(self.plan.partition);
        let mut routings = inputs.into_iter().filter_map(|input| schema.get_routing(input.get_table()));
        routings.any(|routing| routing.complete_position > self.position)
    }
}

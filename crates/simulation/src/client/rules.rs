//! What a gateway may send, given the committed history: results, resets and errors.
//!
//! After a restore from a backup, any reset is allowed. Where `History::check_version_is_new` lets one version name a lost
//! record and a new one, a result must be exact for one of them, and come with a reset if that same record requires one.

use std::time::Duration;

use livejoin_progress::Version;
use livejoin_protocol::client::error_code;
use livejoin_protocol::timing::STALENESS_THRESHOLD;
use livejoin_protocol::view::ResetReason;

use crate::model::{Deployment, History, Query, RecordId, ResultRow, View};

pub struct Rules<'a> {
    pub history: &'a History,
    pub now: Duration,
    pub partition_count: u32,
    /// How long a resume token must be honored, less the time that clock jumps have skipped.
    pub resume_window: Duration,
    /// Whether a message below a frontier was injected.
    pub has_late_message: bool,
}

/// One step of a subscription.
pub struct Transition<'a> {
    pub view: View,
    pub old_version: Version,
    pub old_rows: &'a [ResultRow],
    pub new_version: Version,
    pub reset: Option<ResetReason>,
}

impl Rules<'_> {
    /// Returns why `rows` cannot be shown for `view` at record `id`, if they cannot.
    pub fn find_result_error(&self, view: View, id: RecordId, rows: &[ResultRow]) -> Option<String> {
        let record = &self.history.records[id];
        let (database, version) = (self.history.get_database(record), record.point.version);
        if view.get_definition(record.deployment).is_none() {
            return Some(format!("wrong result: {view:?} is not defined at {version}"));
        }
        if !view.is_allowed(database, record.deployment) {
            return Some(format!("guard leak: {view:?} is forbidden at {version}"));
        }
        let expected = view.evaluate_query(database, record.deployment);
        let format_rows = |rows| serde_json::json!(rows).to_string();
        (expected.as_deref() != Some(rows)).then(|| {
            let (actual, expected) = (format_rows(Some(rows)), format_rows(expected.as_deref()));
            format!("wrong result: {view:?} at {version} is {actual}, expected {expected}")
        })
    }

    /// Checks that `rows` are the result at `version`, and returns the record that ends there.
    pub fn check_result(&self, view: View, version: Version, rows: &[ResultRow]) -> RecordId {
        let mut message = format!("uncommitted version: no committed record ends at {version}");
        for &id in self.history.find_records(version) {
            match self.find_result_error(view, id, rows) {
                Some(error) => message = error,
                None => return id,
            }
        }
        panic!("{message}");
    }

    /// Returns the lowest version that may count as current at `time`.
    fn find_required_version(&self, time: Duration) -> Version {
        self.history.find_upstream_version(time.saturating_sub(STALENESS_THRESHOLD))
    }

    /// Checks the `version` of a message without `stale` that a gateway wrote at `time` or later.
    pub fn check_current_version(&self, version: Version, time: Duration) {
        let required_version = self.find_required_version(time);
        assert!(version >= required_version, "false current: {version} lacks {required_version} at {time:?}");
    }

    /// Checks the `rows` that a client held when a gateway wrote `current`, at `time` or later.
    pub fn check_current_rows(&self, view: View, rows: &[ResultRow], time: Duration) {
        let required_version = self.find_required_version(time);
        let mut current_records = self
            .history
            .chain
            .iter()
            .rev()
            .take_while(|&&id| self.history.records[id].point.version >= required_version);
        let is_result = |&id: &RecordId| self.find_result_error(view, id, rows).is_none();
        assert!(
            self.history.has_lost_records || current_records.any(is_result),
            "false current: the rows of {view:?} are over {STALENESS_THRESHOLD:?} old at {time:?}"
        );
    }

    /// Checks `rows` and the reset of `transition` against one record that ends at its new version, and returns that record.
    pub fn check_transition(&self, transition: &Transition<'_>, rows: &[ResultRow]) -> RecordId {
        let Transition { view, new_version, reset, .. } = *transition;
        let is_consistent = |&id: &RecordId| {
            self.find_result_error(view, id, rows).is_none()
                && (reset.is_some() || !Interval::new(self.history, transition, id).requires_reset())
        };
        let record = self.history.find_records(new_version).iter().copied().find(is_consistent);
        let record = record.unwrap_or_else(|| self.check_result(view, new_version, rows));
        self.check_reset(transition, record);
        record
    }

    /// Checks that the query ends with `code` at some version from `minimum_version` on.
    pub fn check_error(&self, view: View, minimum_version: Version, code: &str) {
        let minimum_version = if self.history.has_lost_records { Version::INITIAL } else { minimum_version };
        let is_justified = self.history.list_records_from(minimum_version).any(|record| {
            let (database, deployment) = (self.history.get_database(record), record.deployment);
            match code {
                error_code::FORBIDDEN => {
                    let previous_version = record.previous.map(|id| self.history.records[id].point.version);
                    let commits = self.history.list_commit_ancestors(record.commit).map(|(_, commit)| commit);
                    let databases = commits.take_while(|it| Some(it.version) > previous_version).map(|it| &it.database);
                    databases.chain([database]).any(|database| !view.is_allowed(database, deployment))
                }
                error_code::UNKNOWN_QUERY => view.get_definition(deployment).is_none(),
                error_code::QUERY_FAILED => view.evaluate_query(database, deployment).is_none(),
                _ => false,
            }
        });
        assert!(
            is_justified,
            "unjustified error: {view:?} got {code}, but no version from {minimum_version} causes it"
        );
    }

    /// Checks that `rows` are the result at one record that ends at `version` and contains `minimum_version`.
    pub fn check_answer(&self, view: View, version: Version, minimum_version: Version, rows: &[ResultRow]) {
        self.check_result(view, version, rows);
        let is_consistent = |&id: &RecordId| {
            let mut records =
                self.history.list_record_ancestors(id).take_while(|it| it.point.version > minimum_version);
            self.find_result_error(view, id, rows).is_none()
                && (self.history.is_postgres || !self.history.is_version_lost(minimum_version, id))
                && !records.any(|it| it.is_fork && it.point.version.position < minimum_version.position)
        };
        let is_contained = version >= minimum_version && self.history.find_records(version).iter().any(is_consistent);
        assert!(is_contained, "version order: {version} lacks {minimum_version}");
        assert!(
            !self.history.lacks_upstream_commit(version, minimum_version),
            "version order: PostgreSQL has lost {minimum_version} before {version}"
        );
    }

    pub fn check_unknown_outcome(&self, version: Version) {
        assert!(self.history.is_postgres, "unjustified error: the log proves the outcome of {version}");
        let has_fork = self.history.list_records_from(Version::new(version.timeline + 1, 0)).next().is_some();
        let has_cause = has_fork || !self.history.divergence_lsns.is_empty();
        assert!(has_cause, "unjustified error: the outcome of {version} is unknown without a reload or a loss of WAL");
    }

    pub fn check_rewound(&self, version: Version) {
        if self.history.is_postgres {
            let is_lost = self.history.is_lost_upstream(version);
            return assert!(is_lost, "unjustified error: {version} was reported as rewound, but PostgreSQL has it");
        }
        let mut later_timelines = self.history.list_records_from(Version::new(version.timeline + 1, 0));
        let is_discarded =
            later_timelines.any(|record| record.is_fork && record.point.version.position < version.position);
        let mut records = self.history.records.iter().enumerate();
        let is_lost = records.any(|(id, record)| {
            let is_next = record.previous.is_some_and(|id| self.history.records[id].point.version < version);
            is_next && record.point.version > version && self.history.is_version_lost(version, id)
        });
        assert!(
            is_discarded || is_lost,
            "unjustified error: {version} was reported as rewound, but no fork discards it"
        );
    }

    /// Checks that the subscription was reset if it had to be, and otherwise only for a reason that holds.
    fn check_reset(&self, transition: &Transition<'_>, new_record: RecordId) {
        let Transition { view, old_version, new_version, reset, .. } = *transition;
        let interval = Interval::new(self.history, transition, new_record);
        match reset {
            None => assert!(
                !interval.requires_reset(),
                "missing reset: {view:?} moved from {old_version} to {new_version} without one"
            ),
            Some(reason) => {
                let is_expired = || interval.get_superseded_time() + self.resume_window <= self.now;
                let is_allowed = match reason {
                    ResetReason::Rewind => {
                        interval.is_discarded()
                            && (interval.has_touched_stream(self.partition_count)
                                || interval.has_later_routing() && is_expired())
                    }
                    ResetReason::QueryChanged => interval.has_changed_query(),
                    ResetReason::Expired => is_expired(),
                    ResetReason::FrontierViolation => self.has_late_message,
                    ResetReason::UnknownHistory => false,
                };
                assert!(
                    is_allowed || self.history.has_lost_records,
                    "forbidden reset: {view:?} got {reason:?} between {old_version} and {new_version}"
                );
            }
        }
    }
}

/// The records that a transition passes.
struct Interval<'a> {
    history: &'a History,
    transition: &'a Transition<'a>,
    new_record: RecordId,
    /// The newest position of the old version that the new version contains.
    surviving_position: u64,
}

impl<'a> Interval<'a> {
    fn new(history: &'a History, transition: &'a Transition<'a>, new_record: RecordId) -> Self {
        let mut interval =
            Self { history, transition, new_record, surviving_position: transition.old_version.position };
        let fork_positions = interval.list_forks().map(|(position, _)| position);
        interval.surviving_position = fork_positions.fold(interval.surviving_position, u64::min);
        interval
    }

    /// Returns the position of each fork, and the record before it.
    fn list_forks(&self) -> impl Iterator<Item = (u64, RecordId)> + use<'a> {
        let (records, old_version) = (self.history.list_record_ancestors(self.new_record), self.transition.old_version);
        let forks =
            records.take_while(move |record| record.point.version > old_version).filter(|record| record.is_fork);
        forks.filter_map(|fork| Some((fork.point.version.position, fork.previous?)))
    }

    fn is_discarded(&self) -> bool {
        self.surviving_position < self.transition.old_version.position
    }

    fn requires_reset(&self) -> bool {
        let (history, Transition { view, old_version, old_rows, .. }) = (self.history, self.transition);
        let record = &history.records[self.new_record];
        let is_query_changed = |&id: &RecordId| {
            view.get_definition(history.records[id].deployment) != view.get_definition(record.deployment)
        };
        let is_result_discarded = || {
            let surviving_commit = &history.commits[history.find_commit_at(record.commit, self.surviving_position)];
            view.evaluate_query(&surviving_commit.database, record.deployment).as_deref() != Some(old_rows)
        };
        history.find_records(*old_version).iter().all(is_query_changed) || self.is_discarded() && is_result_discarded()
    }

    /// A PostgreSQL source may write a commit's changes at later positions, so any stream may be touched there. So may
    /// the clock.
    fn has_touched_stream(&self, partition_count: u32) -> bool {
        self.history.is_postgres
            || self.transition.view.query == Query::Overdue
            || self.list_forks().any(|(position, previous)| {
                let commits = self.history.list_commit_ancestors(self.history.records[previous].commit);
                let discarded = commits.take_while(|(_, commit)| commit.version.position > position);
                let mut changes = discarded.flat_map(|(_, commit)| &commit.changes);
                changes.any(|&(table, team_id)| self.transition.view.reads_stream(table, team_id, partition_count))
            })
    }

    /// Returns whether the view may read a routing that lacks the rows at the surviving position.
    fn has_later_routing(&self) -> bool {
        let deployment = self.history.records[self.new_record].deployment;
        self.transition.view.get_routing_position(deployment) > self.surviving_position
    }

    fn has_changed_query(&self) -> bool {
        let view = self.transition.view;
        let describe_query =
            |deployment: Deployment| (view.get_definition(deployment), view.list_table_ids(deployment));
        let description = describe_query(self.history.records[self.new_record].deployment);
        self.list_deployments().any(|deployment| describe_query(deployment) != description)
    }

    /// Returns the deployment at each record from the new version back to the old one.
    fn list_deployments(&self) -> impl Iterator<Item = Deployment> {
        let records = self.history.list_record_ancestors(self.new_record);
        records.take_while(|record| record.point.version >= self.transition.old_version).map(|record| record.deployment)
    }

    /// Returns when the log first moved past the old version, or past its surviving position if it was discarded.
    fn get_superseded_time(&self) -> Duration {
        let is_later = |version: Version| match self.is_discarded() {
            true => version.position > self.surviving_position,
            false => version > self.transition.old_version,
        };
        let later_records = self.history.list_record_ancestors(self.new_record).filter(|it| is_later(it.point.version));
        later_records.map(|record| record.committed_at).min().unwrap_or(Duration::MAX / 2)
    }
}

#[cfg(test)]
mod tests {
    use livejoin_protocol::record::{Record, RecordBody};
    use livejoin_protocol::writer::{WriterRequest, WriterResponse};

    use super::*;
    use crate::model::Variant;

    fn commit_record(history: &mut History, version: (u32, u64), variant: Variant) {
        let (previous, version) = (history.get_head().point, Version::from(version));
        let record = Record {
            writer_epoch: 1,
            previous,
            version,
            unix_time_us: history.records.len() as u64,
            body: if version.timeline > previous.version.timeline {
                RecordBody::Fork
            } else {
                RecordBody::Commits(Vec::new())
            },
        };
        let head = record.compute_point();
        history.observe_message(&WriterRequest::Append { record, holders: Vec::new() }.into(), Duration::ZERO);
        history.observe_message(&WriterResponse::Committed { head }.into(), Duration::ZERO);
        history.records.last_mut().unwrap().deployment.variant = variant;
    }

    fn create_rules(history: &History) -> Rules<'_> {
        Rules {
            history,
            now: Duration::ZERO,
            partition_count: 1,
            resume_window: Duration::ZERO,
            has_late_message: false,
        }
    }

    /// Answers a query for at least [1, 2] at [2, 3], which names a lost record and a new one.
    fn check_ambiguous_answer(fork_positions: [u64; 2]) {
        let mut history = History::default();
        history.is_postgres = true;
        commit_record(&mut history, (1, 2), Variant::default());
        let record_count = history.chain.len();
        history.has_lost_records = true;
        for fork_position in fork_positions {
            history.chain.truncate(record_count);
            commit_record(&mut history, (2, fork_position), Variant::default());
            commit_record(&mut history, (2, 3), Variant::default());
        }
        let view = View { query: Query::Board, team_id: 0, user_id: 0 };
        create_rules(&history).check_answer(view, Version::new(2, 3), Version::new(1, 2), &[]);
    }

    #[test]
    fn accept_an_answer_if_only_the_lost_record_lacks_the_minimum_version() {
        check_ambiguous_answer([1, 2]);
    }

    #[test]
    #[should_panic(expected = "lacks [1, 2]")]
    fn refuse_an_answer_if_both_records_lack_the_minimum_version() {
        check_ambiguous_answer([1, 1]);
    }

    #[test]
    #[should_panic(expected = "no fork discards it")]
    fn refuse_rewound_for_a_skipped_timeline_without_a_restore() {
        let mut history = History::default();
        commit_record(&mut history, (1, 2), Variant::default());
        commit_record(&mut history, (3, 2), Variant::default());
        create_rules(&history).check_rewound(Version::new(2, 2));
    }

    #[test]
    #[should_panic(expected = "version reused")]
    fn refuse_a_record_that_issues_a_lost_version() {
        let mut history = History::default();
        commit_record(&mut history, (1, 2), Variant::default());
        history.restore_chain(vec![0]);
        commit_record(&mut history, (1, 3), Variant::default());
    }

    #[test]
    #[should_panic(expected = "version reused")]
    fn refuse_a_record_that_issues_a_lost_version_after_a_rewind() {
        let mut history = History::default();
        commit_record(&mut history, (1, 2), Variant::default());
        let restored_chain = history.chain.clone();
        let rewind_and_commit = |history: &mut History, fork_position| {
            commit_record(history, (2, fork_position), Variant::default());
            commit_record(history, (2, 3), Variant::default());
        };
        rewind_and_commit(&mut history, 1);
        history.restore_chain(restored_chain);
        rewind_and_commit(&mut history, 2);
    }

    /// Moves an empty board, without a reset, to a version that names a lost record and a new one.
    fn check_ambiguous_transition(lost_variant: Variant, new_variant: Variant) {
        let mut history = History::default();
        history.is_postgres = true;
        commit_record(&mut history, (1, 1), Variant::default());
        commit_record(&mut history, (1, 2), lost_variant);
        history.chain.pop();
        history.has_lost_records = true;
        commit_record(&mut history, (1, 2), new_variant);
        let rules = create_rules(&history);
        let view = View { query: Query::Board, team_id: 0, user_id: 0 };
        let (old_version, new_version) = (Version::new(1, 1), Version::new(1, 2));
        let transition = Transition { view, old_version, old_rows: &[], new_version, reset: None };
        assert_eq!(rules.check_transition(&transition, &[]), history.get_head_id());
    }

    #[test]
    fn require_no_reset_if_only_the_lost_record_changed_the_query() {
        check_ambiguous_transition(Variant::ALL_CHANGES, Variant::default());
    }

    #[test]
    #[should_panic(expected = "missing reset")]
    fn require_a_reset_if_both_records_changed_the_query() {
        check_ambiguous_transition(Variant::ALL_CHANGES, Variant::ALL_CHANGES);
    }
}

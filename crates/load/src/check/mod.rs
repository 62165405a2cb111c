//! Compares every result of every subscription with the model, and measures the latency of each delivery. No I/O.
//!
//! A tab can see a commit before the writer has its acknowledgement, and only the acknowledgement gives its version.
//! Observations therefore wait in a queue until every commit generated before them is acknowledged. The queue holds the
//! observations of one acknowledgement latency; the writer's timeout bounds it.

mod commits;
mod guards;
mod observation;
mod streams;
#[cfg(test)]
mod tests;
mod views;

use std::collections::VecDeque;

use anyhow::Context;
use livejoin_progress::Version;
use slab::Slab;

use crate::model::{Digest, Model, Sequence, View};
use crate::statistics::{Recorder, Schedule, Statistics, get_or_extend};
use crate::workload::Shard;
use commits::{Commit, CommitLog};
use guards::UnexplainedDenial;
pub use observation::Observation;
use observation::SubscriptionState;
use streams::StreamActivity;
use views::ViewHistories;

/// A commit counts toward the achieved rate if it is acknowledged at most this long after the window.
const ACK_GRACE_PERIOD_US: u64 = 1_000_000;

/// Identifies a subscription from `open_subscription` to `close_subscription`.
#[derive(Clone, Copy)]
pub struct SubscriptionKey(usize);

enum Event {
    Observed(SubscriptionKey, Observation),
    Denied(SubscriptionKey),
    Closed { key: SubscriptionKey, time_us: u64 },
}

pub struct Checker {
    pub model: Model,
    pub recorder: Recorder,
    /// For each team, the index of the engine that serves it while all are healthy.
    pub engine_indexes: Vec<usize>,
    commits: CommitLog,
    views: ViewHistories,
    streams: StreamActivity,
    subscriptions: Slab<SubscriptionState>,
    /// Each with the last sequence that had been generated when it occurred.
    events: VecDeque<(Sequence, Event)>,
    unexplained_denials: Vec<UnexplainedDenial>,
    timeline: u32,
    /// Other workers may submit this shard's commits before this one has generated them.
    has_other_writers: bool,
}

impl Checker {
    /// Creates a checker for a `model` that holds the shard's rows as of `load_version`.
    pub fn new(shard: &Shard, model: Model, load_version: Version) -> Self {
        Self {
            model,
            recorder: Recorder { schedule: Schedule::UNMEASURED, statistics: Statistics::default() },
            engine_indexes: vec![0; shard.teams.len()],
            commits: CommitLog::new(load_version),
            views: ViewHistories::new(shard.teams.len()),
            streams: StreamActivity::new(shard.teams.iter().map(|team| team.partition).collect()),
            subscriptions: Slab::new(),
            events: VecDeque::new(),
            unexplained_denials: Vec::new(),
            timeline: load_version.timeline,
            has_other_writers: shard.is_replicated,
        }
    }

    pub fn get_timeline(&self) -> u32 {
        self.timeline
    }

    pub fn get_acknowledged_version(&self) -> Version {
        self.commits.get_acknowledged_version()
    }

    /// Ends the model's current transaction, which was due at `scheduled_time_us`.
    pub fn finish_transaction(&mut self, scheduled_time_us: u64) {
        let write_set = self.model.finish_transaction();
        let touches_idle_stream = self.streams.record_transaction(&write_set, scheduled_time_us, &mut self.recorder);
        self.commits.append_commit(Commit::new(scheduled_time_us, touches_idle_stream));
        self.views.apply_write_set(&self.model, &write_set, self.commits.get_first_sequence());
    }

    /// Applies the acknowledgement of the oldest unacknowledged transaction. An error means that a commit was lost.
    ///
    /// It arrived in the socket at `arrival_time_us`, and was read at `time_us`.
    pub fn handle_acknowledgement(
        &mut self,
        version: Version,
        arrival_time_us: u64,
        time_us: u64,
    ) -> anyhow::Result<()> {
        let previous_version = self.commits.get_acknowledged_version();
        anyhow::ensure!(
            version > previous_version,
            "the commit after {previous_version} was acknowledged at {version}"
        );
        if self.complete_oldest_commit(version, arrival_time_us, time_us) {
            let is_on_time = time_us <= self.recorder.schedule.end_us + ACK_GRACE_PERIOD_US;
            self.recorder.statistics.workload.commit_count += u64::from(is_on_time);
        }
        self.process_events();
        self.commits.drop_expired_commits(time_us);
        self.model.set_retained_sequence(self.commits.get_first_sequence());
        Ok(())
    }

    /// Gives the oldest unacknowledged commit its version, and returns whether it belongs to the measured window.
    fn complete_oldest_commit(&mut self, version: Version, arrival_time_us: u64, time_us: u64) -> bool {
        let commit = self.commits.acknowledge_commit(version, arrival_time_us);
        let is_measured = self.recorder.schedule.is_measured(commit.scheduled_time_us);
        if is_measured {
            let [latency_us, read_latency_us] =
                [arrival_time_us, time_us].map(|end_us| end_us.saturating_sub(commit.scheduled_time_us));
            self.recorder.statistics.ack_latency.record_value(latency_us);
            self.recorder.statistics.ack_read_latency.record_value(read_latency_us);
            if let Some((second, phase)) = self.recorder.get_periods(time_us) {
                second.ack_latency.record_value(latency_us);
                phase.ack_latency.record_value(read_latency_us);
            }
        }
        is_measured
    }

    /// Makes the model follow a rewind, and returns whether the unacknowledged transactions are still valid.
    ///
    /// They are if every acknowledged commit survives: a retry then returns the surviving version or commits anew.
    pub fn handle_fork(&mut self, fork: Version, time_us: u64) -> anyhow::Result<bool> {
        let surviving_sequence = self.commits.find_surviving_commit(fork);
        let surviving_sequence =
            surviving_sequence.with_context(|| format!("fork {fork} precedes the model's history"))?;
        for team in 0..self.model.get_team_count() {
            if self.model.get_last_change(team) > surviving_sequence {
                self.streams.mark_rewound(team, fork.timeline);
            }
        }
        self.timeline = fork.timeline;
        self.commits.mark_ambiguous_versions(fork);
        let rewound_count = self.commits.get_acknowledged_sequence() - surviving_sequence;
        if rewound_count > 0 {
            self.recorder.statistics.checks.rewound_commit_count += rewound_count;
            while self.commits.has_unacknowledged_commits() {
                // No result can have this version, which sorts just before the fork.
                let is_measured =
                    self.complete_oldest_commit(Version::new(fork.timeline - 1, u64::MAX), time_us, time_us);
                self.recorder.statistics.workload.cancelled_commit_count += u64::from(is_measured);
            }
            self.revert_model(surviving_sequence, fork, time_us);
            self.explain_denials_by_rewind();
        }
        self.process_events();
        Ok(rewound_count == 0)
    }

    /// Reverts the only unacknowledged transaction, which the primary has refused.
    pub fn handle_refused_transaction(&mut self, time_us: u64) {
        let version = self.commits.get_acknowledged_version();
        let surviving_sequence = self.commits.get_acknowledged_sequence();
        assert_eq!(
            self.model.get_sequence(),
            surviving_sequence + 1,
            "a later transaction may depend on the refused one"
        );
        // Both get the previous commit's version, which then resolves to the state after the reversal.
        self.commits.acknowledge_commit(version, time_us);
        self.revert_model(surviving_sequence, version, time_us);
        self.process_events();
    }

    /// Restores the state at `sequence` by a transaction of the model's own, which is acknowledged at `version`.
    fn revert_model(&mut self, sequence: Sequence, version: Version, time_us: u64) {
        self.model.revert_to(sequence);
        let write_set = self.model.finish_transaction();
        self.commits.append_commit(Commit { is_rewind: true, ..Commit::new(time_us, false) });
        self.commits.acknowledge_commit(version, time_us);
        self.views.apply_write_set(&self.model, &write_set, self.commits.get_first_sequence());
    }

    /// Declares that every commit of the run is acknowledged.
    pub fn finish_commits(&mut self) {
        self.has_other_writers = false;
        self.process_events();
    }

    pub fn open_subscription(&mut self, team: usize, view: View) -> SubscriptionKey {
        let view_id = self.views.acquire_view(&self.model, team, view);
        SubscriptionKey(self.subscriptions.insert(SubscriptionState::new(view_id)))
    }

    pub fn close_subscription(&mut self, key: SubscriptionKey, time_us: u64) {
        self.enqueue_event(Event::Closed { key, time_us });
    }

    /// Closes a subscription that the service ended with `forbidden`.
    pub fn deny_subscription(&mut self, key: SubscriptionKey, time_us: u64) {
        self.enqueue_event(Event::Denied(key));
        self.close_subscription(key, time_us);
    }

    pub fn observe_result(&mut self, key: SubscriptionKey, observation: Observation) {
        self.enqueue_event(Event::Observed(key, observation));
    }

    fn enqueue_event(&mut self, event: Event) {
        self.events.push_back((self.model.get_sequence(), event));
        self.process_events();
    }

    fn process_events(&mut self) {
        let (acknowledged_sequence, timeline) = (self.commits.get_acknowledged_sequence(), self.timeline);
        let version_max = self.has_other_writers.then(|| self.commits.get_acknowledged_version());
        let is_resolvable = |(sequence, event): &mut (Sequence, Event)| {
            *sequence <= acknowledged_sequence
                && match event {
                    Event::Observed(_, Observation { version, .. }) => {
                        version.timeline <= timeline && version_max.is_none_or(|version_max| *version <= version_max)
                    }
                    Event::Denied(_) | Event::Closed { .. } => true,
                }
        };
        while let Some((_, event)) = self.events.pop_front_if(is_resolvable) {
            match event {
                Event::Observed(key, observation) => self.check_observation(key, &observation),
                Event::Denied(key) => self.check_denial(key),
                Event::Closed { key, time_us } => self.remove_subscription(key, time_us),
            }
        }
    }

    /// Returns whether some observation is not checked yet.
    pub fn has_pending_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Returns whether a tab has seen a timeline whose fork the checker does not know yet.
    pub fn is_awaiting_fork(&self) -> bool {
        matches!(self.events.front(), Some((_, Event::Observed(_, observation))) if observation.version.timeline > self.timeline)
    }

    /// Returns whether the last checked result of the subscription contains every commit that changed it.
    pub fn is_current(&self, key: SubscriptionKey) -> bool {
        let subscription = &self.subscriptions[key.0];
        subscription.version.is_some()
            && subscription.digest == self.views.get_history(subscription.view_id).get_latest_digest()
    }

    pub fn record_missing_delivery(&mut self, key: SubscriptionKey) {
        let (name, version) = (self.describe_subscription(key), self.subscriptions[key.0].version);
        self.recorder.statistics.checks.missing_delivery_count += 1;
        self.recorder.record_error(|| match version {
            Some(version) => format!("{name}: a change after {version} was never delivered"),
            None => format!("{name}: no first result arrived"),
        });
    }

    /// Compares the final result with a recomputation that is independent of the recorded history.
    pub fn check_final_result(&mut self, key: SubscriptionKey, digest: Digest) {
        let history = self.views.get_history(self.subscriptions[key.0].view_id);
        let (query_index, expected) =
            (history.view.get_query_index(), self.model.get_team(history.team).evaluate_view(history.view));
        let counts = &mut self.recorder.statistics.final_counts;
        *get_or_extend(&mut counts.subscription_counts, query_index) += 1;
        *get_or_extend(&mut counts.result_row_counts, query_index) += u64::from(digest.row_count);
        self.compare_digests(key, digest, expected, || "the final result".to_owned());
        self.record_recovery(key);
    }

    /// Leaves the counts of the checks, which progress messages continue to report.
    pub fn take_statistics(&mut self) -> Statistics {
        self.record_unexplained_denials();
        let remainder = Statistics { checks: self.recorder.statistics.checks.clone(), ..Statistics::default() };
        let mut statistics = std::mem::replace(&mut self.recorder.statistics, remainder);
        statistics.final_counts.view_count = self.views.get_view_count() as u64;
        self.streams.add_final_counts(self.recorder.schedule.end_us, &mut statistics.final_counts);
        statistics
    }

    fn describe_subscription(&self, key: SubscriptionKey) -> String {
        let history = self.views.get_history(self.subscriptions[key.0].view_id);
        let (team, query) = (self.model.get_team(history.team), history.view.get_query_name());
        let user = match history.view {
            View::MyIssues { user } | View::Inbox { user } | View::WatchedIssues { user } => {
                format!(", user {}", team.get_id(user))
            }
            _ => String::new(),
        };
        format!("{query} {:.200} of team {}{user}", history.view.format_params(team).get(), team.id)
    }
}

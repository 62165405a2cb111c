//! The log as writers observed it, and the checks that need only the primary API's answers.

use std::collections::{BTreeMap, HashMap};

use serde::Deserialize;
use serde_json::Value;

use super::deadlines::{Deadlines, RECOVERY_LIMIT};
use super::{Guarantee, Report};
use crate::event::{Entry, Event, Response, Version, parse_version};

pub struct Commit {
    key: i64,
    pub operations: Vec<Value>,
    pub sent_time: f64,
    pub acknowledged_time: f64,
}

/// A transaction whose outcome is not yet definite.
struct Call<'a> {
    key: i64,
    operations: &'a [Value],
    sent_time: f64,
    /// The newest version that was acknowledged at `sent_time`.
    preceding_version: Version,
    has_indeterminate_attempt: bool,
}

#[derive(Default)]
pub struct CommitLog {
    pub commits: BTreeMap<Version, Commit>,
    /// The first version of each timeline after the first, ascending.
    pub forks: Vec<Version>,
    /// Times at which the newest acknowledged version rose, with that version.
    acknowledged_versions: Vec<(f64, Version)>,
    versions_by_key: HashMap<i64, Version>,
    /// Per call with an indeterminate attempt: its `preceding_version`, and the lowest timeline of its outcome.
    indeterminate_calls: Vec<(Version, u32)>,
}

impl CommitLog {
    pub fn build(entries: &[Entry], deadlines: &Deadlines, report: &mut Report) -> Self {
        let mut log = Self { forks: collect_forks(entries), ..Self::default() };
        let mut calls = HashMap::new();
        for &Entry { time, ref event } in entries {
            match event {
                Event::TransactionSent { writer, key, operations } => {
                    let preceding_version = log.get_acknowledged_version(time);
                    let call = Call {
                        key: *key,
                        operations,
                        sent_time: time,
                        preceding_version,
                        has_indeterminate_attempt: false,
                    };
                    calls.insert(writer, call);
                }
                Event::TransactionAnswered { writer, response } if response.is_indeterminate() => {
                    report.increment_count("indeterminate_attempts");
                    calls.entry(writer).and_modify(|call| call.has_indeterminate_attempt = true);
                }
                Event::TransactionAnswered { writer, response } => {
                    let Some(call) = calls.remove(writer) else { continue };
                    report.record_duration(
                        "acknowledgement_since_healing",
                        deadlines.get_time_since_healing(call.sent_time, time),
                    );
                    if time > deadlines.get_deadline(call.sent_time, RECOVERY_LIMIT) {
                        let description = format!("transaction {} was sent at {:.3} s", call.key, call.sent_time);
                        report.add_violation(Guarantee::Availability, time, description);
                    }
                    log.add_outcome(call, response, time, report);
                }
                Event::StatusAnswered { sent_time, response } => {
                    let expected = log.get_acknowledged_version(*sent_time);
                    if let Some(version) =
                        parse_version(&response.body["version"]).filter(|version| *version < expected)
                    {
                        let description = format!("the status is {version:?} after {expected:?} was acknowledged");
                        report.add_violation(Guarantee::Durability, time, description);
                    }
                }
                _ => {}
            }
        }
        for call in calls.values() {
            report.add_violation(
                Guarantee::Availability,
                call.sent_time,
                format!("transaction {} has no outcome", call.key),
            );
        }
        log.check_forks(entries, report);
        log
    }

    fn add_outcome(&mut self, call: Call, response: &Response, time: f64, report: &mut Report) {
        let Call { key, preceding_version, .. } = call;
        let version = parse_version(&response.body["version"]);
        if call.has_indeterminate_attempt {
            // A rejection has no version, and may be the first answer from the next timeline.
            let timeline = version.map_or(self.get_acknowledged_version(time).0 + 1, |version| version.0);
            self.indeterminate_calls.push((preceding_version, timeline));
        }
        if let Some(&first_version) = self.versions_by_key.get(&key) {
            report.increment_count("repeated_transactions");
            if version == Some(first_version) && self.is_included(first_version, preceding_version.0) {
                return;
            }
            if version == Some(first_version)
                || self.is_included(first_version, version.map_or(u32::MAX, |version| version.0))
            {
                let description =
                    format!("transaction {key} committed at {first_version:?}; its retry got {response:?}");
                report.add_violation(Guarantee::Idempotency, time, description);
            }
        }
        let Some(version) = version else {
            report.increment_count("rejected_transactions");
            // Only the operation on `notes` can conflict, and it is the last.
            if response.status != 409 || call.operations.last().is_none_or(|operation| operation["table"] != "notes") {
                report.add_violation(Guarantee::Availability, time, format!("transaction {key} got {response:?}"));
            }
            return;
        };
        report.increment_count("commits");
        if !self.is_included(version, u32::MAX) {
            report.increment_count("discarded_commits");
        }
        if version <= preceding_version {
            let description = format!("transaction {key} got {version:?} after {preceding_version:?} was acknowledged");
            report.add_violation(Guarantee::CommitOrder, time, description);
        }
        let commit =
            Commit { key, operations: call.operations.to_vec(), sent_time: call.sent_time, acknowledged_time: time };
        if let Some(other) = self.commits.insert(version, commit).filter(|other| other.key != key) {
            let description = format!("transactions {} and {key} both got {version:?}", other.key);
            report.add_violation(Guarantee::CommitOrder, time, description);
        }
        self.versions_by_key.insert(key, version);
        if version > self.get_acknowledged_version(time) {
            self.acknowledged_versions.push((time, version));
        }
    }

    /// Matches each fork with a request of its own, so that a loss of commits cannot pass as a rewind.
    fn check_forks(&self, entries: &[Entry], report: &mut Report) {
        let mut unmatched_forks = self.forks.clone();
        let mut indeterminate_requests = Vec::new();
        let mut request = None;
        for entry in entries {
            match &entry.event {
                Event::RewindSent { .. } | Event::FailoverSent { .. } => request = Some(entry),
                Event::ForkAnswered { response } if response.is_indeterminate() => {
                    indeterminate_requests.extend(request)
                }
                Event::ForkAnswered { response } => {
                    let version = parse_version(&response.body["version"]);
                    unmatched_forks.retain(|&fork| {
                        version != Some(fork) || !request.is_some_and(|request| self.is_fork_requested(fork, request))
                    });
                }
                _ => {}
            }
        }
        for fork in unmatched_forks {
            match indeterminate_requests.iter().position(|request| self.is_fork_requested(fork, request)) {
                Some(index) => drop(indeterminate_requests.remove(index)),
                None => {
                    report.add_violation(Guarantee::Durability, 0.0, format!("no request explains the fork {fork:?}"))
                }
            }
        }
        report.counts.insert("forks", self.forks.len() as u64);
    }

    fn is_fork_requested(&self, fork: Version, request: &Entry) -> bool {
        match request.event {
            Event::RewindSent { target } => fork.0 > target.0 && fork.1 == target.1,
            Event::FailoverSent { lag } => {
                let head = self.get_acknowledged_version(request.time);
                lag > 0 && fork.0 > head.0 && fork.1 + lag >= self.get_surviving_version(head, fork.0 - 1).1
            }
            _ => false,
        }
    }

    /// Returns the newest version that a writer had received at `time`.
    fn get_acknowledged_version(&self, time: f64) -> Version {
        let count = self.acknowledged_versions.partition_point(|(acknowledged_time, _)| *acknowledged_time <= time);
        self.acknowledged_versions[..count].last().map_or((1, 0), |(_, version)| *version)
    }

    /// Returns the time at which a writer first received a version at or above `fork`, or infinity.
    pub fn get_fork_time(&self, fork: Version) -> f64 {
        let index = self.acknowledged_versions.partition_point(|(_, version)| *version < fork);
        self.acknowledged_versions.get(index).map_or(f64::INFINITY, |(time, _)| *time)
    }

    /// Returns the newest version in the history of `version` that is also in the history of `timeline`.
    pub fn get_surviving_version(&self, version: Version, timeline: u32) -> Version {
        let later_forks = self.forks.iter().filter(|fork| version.0 < fork.0 && fork.0 <= timeline);
        later_forks.min_by_key(|fork| fork.1).filter(|fork| fork.1 < version.1).copied().unwrap_or(version)
    }

    /// Returns whether no fork up to `timeline` discarded `version`.
    pub fn is_included(&self, version: Version, timeline: u32) -> bool {
        self.get_surviving_version(version, timeline) == version
    }

    /// Returns whether the database at `version` may contain a commit whose version no writer learned.
    ///
    /// That takes an attempt without an answer, and then a rewind that discards its commit before the retry.
    pub fn is_indeterminate(&self, version: Version) -> bool {
        self.indeterminate_calls.iter().any(|&(preceding_version, outcome_timeline)| {
            preceding_version < version && version.0 < outcome_timeline && !self.is_included(version, outcome_timeline)
        })
    }
}

/// Returns the forks of the newest status, and a later one whose request was answered before the cluster failed.
fn collect_forks(entries: &[Entry]) -> Vec<Version> {
    let mut forks: Vec<Version> = Vec::new();
    for entry in entries {
        match &entry.event {
            Event::StatusAnswered { response, .. } => {
                forks = Vec::deserialize(&response.body["forks"]).unwrap_or(forks)
            }
            Event::ForkAnswered { response } => {
                let timeline = forks.last().map_or(1, |fork| fork.0);
                forks.extend(parse_version(&response.body["version"]).filter(|version| version.0 > timeline));
            }
            _ => {}
        }
    }
    forks
}

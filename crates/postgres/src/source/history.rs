//! Remembers which commits a failover or a restore of PostgreSQL may have lost, so that none of them is confirmed.
//!
//! A server that has lost WAL writes other commits at the same LSNs. So an LSN names a commit only together with the *run*
//! of the server that returned it, which its start time identifies.

use std::collections::VecDeque;

use livejoin_progress::Version;
use livejoin_protocol::record::LogState;
use serde::{Deserialize, Serialize};

use super::{ServerIdentity, Snapshot, Source};
use crate::decoder::Commit;
use crate::session::wal_proof::WalProof;

/// Above every real position, and exact as a JavaScript number.
const UNREACHED_POSITION: u64 = (1 << 53) - (1 << 32);

/// An LSN of an older run counts as lost.
const EARLIER_RUN_COUNT_MAX: usize = 16;

/// The default size of a WAL file. A server that has the file of a switch point then also has a sampled commit.
const SAMPLE_INTERVAL_BYTES: u64 = 16 << 20;
const SAMPLED_COMMIT_COUNT_MAX: usize = 80;
/// Of the samples that are not the first of their `SAMPLE_INTERVAL_BYTES`, so that reconnects evict no older WAL.
const FURTHER_SAMPLE_COUNT_MAX: usize = 16;

/// For this long after a reload, an LSN without a run is refused up to the end of the lost WAL. The new server may need days
/// to pass that end, so afterwards such an LSN above the snapshot is taken for one of its own.
const AMBIGUITY_DURATION_US: u64 = 600_000_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct History {
    /// The run that the log follows. `None` if it is not known.
    server_start_us: Option<i64>,
    /// The oldest first.
    earlier_runs: VecDeque<EarlierRun>,
    losses: Vec<Loss>,
    /// Recent commits by which `session::wal_proof` recognizes the log's history, the oldest first.
    #[serde(default)]
    pub sampled_commits: VecDeque<SampledCommit>,
    /// Set from the start of a reload to its end.
    pub reload: Option<PendingReload>,
}

/// A commit of the log's history.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SampledCommit {
    #[serde(flatten)]
    pub commit: Commit,
    #[serde(default)]
    run: CommitRun,
    /// No later commit of the log's history ends at or below this LSN. 0 if that is not known.
    #[serde(default)]
    covered_lsn: u64,
}

/// The run that wrote a commit.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
enum CommitRun {
    /// The last run that had started at the commit's time, which must be from the server's own clock.
    #[default]
    AtCommitTime,
    /// With the run's `server_start_us`.
    Known(i64),
    Unknown,
}

impl SampledCommit {
    pub fn new(commit: Commit) -> Self {
        Self { commit, run: CommitRun::Unknown, covered_lsn: 0 }
    }

    /// Returns the LSN up to which a server that has this commit has every commit of the log's history.
    pub fn get_covered_lsn(&self) -> u64 {
        self.covered_lsn.max(self.commit.end_lsn)
    }

    fn get_interval_index(&self) -> u64 {
        self.commit.start_lsn / SAMPLE_INTERVAL_BYTES
    }

    /// Returns whether the run `server_start_us` wrote the commit, provided that no later run did.
    fn is_of_run(&self, server_start_us: i64) -> bool {
        match self.run {
            CommitRun::AtCommitTime => server_start_us <= self.commit.get_unix_time_us(),
            CommitRun::Known(time) => server_start_us == time,
            CommitRun::Unknown => false,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct EarlierRun {
    server_start_us: i64,
    /// The database has the run's commits up to this LSN.
    surviving_lsn: u64,
}

/// WAL that may be lost, above `surviving_lsn`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Loss {
    surviving_lsn: u64,
    /// The last LSN that the log had. The lost WAL may have been longer.
    head_lsn: u64,
    /// Of the snapshot that followed the loss.
    snapshot_lsn: u64,
    snapshot_unix_time_us: u64,
}

/// The server whose rows the log has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FollowedServer {
    pub identity: ServerIdentity,
    /// The LSN of the newest position that came from it.
    pub head_lsn: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PendingReload {
    pub server: FollowedServer,
    /// The database provably has the log's commits up to this LSN.
    surviving_lsn: u64,
    /// The run that has lowered `surviving_lsn` last.
    #[serde(default)]
    compared_server_start_us: Option<i64>,
    snapshot_position: u64,
    lsn_offset: u64,
}

impl PendingReload {
    /// The log had followed `snapshot` up to `head_position`.
    pub fn new(snapshot: &Snapshot, head_position: u64) -> Self {
        Self {
            server: FollowedServer { identity: snapshot.server, head_lsn: head_position - snapshot.lsn_offset },
            surviving_lsn: u64::MAX,
            compared_server_start_us: None,
            snapshot_position: snapshot.position,
            lsn_offset: snapshot.lsn_offset,
        }
    }
}

impl History {
    /// Keeps `commit` if it is the first of its run, of its `SAMPLE_INTERVAL_BYTES`, after a loss or from `run_lsn` on, and returns
    /// whether it did. The current run has written the WAL from `run_lsn` on. The crash of a backend ends a proof below that LSN.
    pub fn sample_commit(&mut self, commit: Commit, may_have_origin: bool, run_lsn: u64) -> bool {
        let is_current = commit.start_lsn >= run_lsn || self.is_commit_of_current_run(&commit);
        let run = match self.server_start_us {
            Some(server_start_us) if is_current => CommitRun::Known(server_start_us),
            _ if may_have_origin => CommitRun::Unknown,
            _ => CommitRun::AtCommitTime,
        };
        let sample = SampledCommit { run, ..SampledCommit::new(commit) };
        let get_group = |it: &SampledCommit| {
            (it.get_interval_index(), it.commit.start_lsn >= run_lsn, self.is_sample_of_current_run(it))
        };
        let last = self.sampled_commits.back().filter(|last| last.commit.end_lsn > self.get_last_loss_lsn());
        let is_due = last.is_none_or(|last| get_group(last) != get_group(&sample));
        if is_due {
            self.insert_sample(self.sampled_commits.len(), sample);
        }
        is_due
    }

    fn insert_sample(&mut self, index: usize, sample: SampledCommit) {
        self.sampled_commits.insert(index, sample);
        let samples = &mut self.sampled_commits;
        let is_further =
            |&index: &usize| samples[index].get_interval_index() == samples[index - 1].get_interval_index();
        let further_indexes = Vec::from_iter((1..samples.len()).filter(is_further));
        if samples.len() > SAMPLED_COMMIT_COUNT_MAX {
            samples.remove(if further_indexes.len() > FURTHER_SAMPLE_COUNT_MAX { further_indexes[0] } else { 0 });
        }
    }

    /// Keeps `anchor` if the log continues from it with another run, `next_server_start_us`, which may be a copy of the server.
    pub fn sample_last_commit_of_run(&mut self, anchor: Commit, next_server_start_us: Option<i64>) {
        if let Some(server_start_us) = self.server_start_us.filter(|_| self.server_start_us != next_server_start_us)
            && self.is_commit_of_current_run(&anchor)
            && self.sampled_commits.back().is_some_and(|last| last.commit.end_lsn < anchor.end_lsn)
        {
            let sample = SampledCommit { run: CommitRun::Known(server_start_us), ..SampledCommit::new(anchor) };
            self.insert_sample(self.sampled_commits.len(), sample);
        }
    }

    /// Keeps `commit`, which is the last one of the log's history that ends at or below `covered_lsn`.
    fn sample_last_common_commit(&mut self, commit: Commit, covered_lsn: u64) {
        let index = self.sampled_commits.partition_point(|it| it.commit.end_lsn < commit.end_lsn);
        match self.sampled_commits.get_mut(index).filter(|it| it.commit.end_lsn == commit.end_lsn) {
            Some(sample) => sample.covered_lsn = covered_lsn,
            None => self.insert_sample(index, SampledCommit { covered_lsn, ..SampledCommit::new(commit) }),
        }
    }

    /// Returns the newest sample that ends at or below `lsn`.
    fn find_sample(&self, lsn: u64) -> Option<&SampledCommit> {
        self.sampled_commits.iter().rfind(|it| it.commit.end_lsn <= lsn)
    }

    fn get_last_loss_lsn(&self) -> u64 {
        self.losses.last().map_or(0, |loss| loss.surviving_lsn)
    }

    /// Continues with the run `server_start_us`, which has the commits of the previous one up to `surviving_lsn`.
    pub fn set_run(&mut self, server_start_us: Option<i64>, surviving_lsn: u64) {
        let previous = std::mem::replace(&mut self.server_start_us, server_start_us);
        if let Some(server_start_us) = previous.filter(|_| previous != server_start_us) {
            self.earlier_runs.push_back(EarlierRun { server_start_us, surviving_lsn });
        }
        if self.earlier_runs.len() > EARLIER_RUN_COUNT_MAX {
            self.earlier_runs.pop_front();
        }
    }

    /// Returns whether the run that the log follows is known to have written `commit`, since it wrote a sample at or below it.
    pub fn is_commit_of_current_run(&self, commit: &Commit) -> bool {
        // A promoted standby has started before the last commits of the former primary.
        let sample = self.find_sample(commit.end_lsn).filter(|it| it.commit.end_lsn > self.get_last_loss_lsn());
        sample.is_some_and(|sample| self.is_sample_of_current_run(sample))
    }

    fn is_sample_of_current_run(&self, sample: &SampledCommit) -> bool {
        self.server_start_us.is_none_or(|server_start_us| sample.is_of_run(server_start_us))
    }

    pub fn is_run_known(&self) -> bool {
        self.server_start_us.is_some()
    }

    /// Returns whether the pending reload has a result for the run `server_start_us`. A second comparison would prove less,
    /// since the reload drops the slot, and the server then removes WAL.
    fn is_compared(&self, server_start_us: Option<i64>) -> bool {
        server_start_us.is_some() && self.reload.is_some_and(|it| it.compared_server_start_us == server_start_us)
    }

    /// Returns whether the WAL of the run `server_start_us` is worth reading for a reload.
    pub fn needs_wal_proof(&self, server_start_us: i64) -> bool {
        self.server_start_us != Some(server_start_us) && !self.is_compared(Some(server_start_us))
    }

    /// Records which commits of the log the run `server_start_us` provably has. `estimated_lsn` is `Reload::surviving_lsn`.
    /// Returns the LSN at which the log forks.
    pub fn compare_run(&mut self, server_start_us: Option<i64>, estimated_lsn: u64, proof: WalProof) -> u64 {
        if self.is_compared(server_start_us) {
            return estimated_lsn;
        }
        if proof.is_same_run && !self.is_run_known() {
            self.server_start_us = server_start_us;
        }
        let is_other_run = self.server_start_us != server_start_us;
        let trusted_lsn = match estimated_lsn {
            // A restore may have preceded a failover, and an operator may have created or advanced the slot since.
            _ if is_other_run || proof.switch_lsn.is_some() => 0,
            u64::MAX => return estimated_lsn,
            // A slot above an earlier loss may have been restored together with the WAL that was lost.
            slot_lsn => self.losses.iter().map(|loss| loss.surviving_lsn).fold(slot_lsn, u64::min),
        };
        let mut proven_lsn = self.limit_proven_lsn(proof.proven_lsn);
        // A run that the log has left may have gone back with a restored memory image, which leaves no record in the WAL.
        if self.earlier_runs.iter().any(|run| Some(run.server_start_us) == server_start_us) {
            proven_lsn = proven_lsn.min(self.find_sample(proven_lsn).map_or(0, SampledCommit::get_covered_lsn));
        }
        if let Some(commit) = proof.last_commit.filter(|commit| commit.end_lsn <= proven_lsn) {
            self.sample_last_common_commit(commit, proven_lsn);
        }
        if let Some(reload) = &mut self.reload {
            reload.surviving_lsn = reload.surviving_lsn.min(trusted_lsn.max(proven_lsn));
            reload.compared_server_start_us = server_start_us;
        }
        estimated_lsn.max(proven_lsn)
    }

    /// Returns the position above which the commits of the earlier timelines may be missing from the new snapshot.
    pub fn finish_reload(&mut self, server_start_us: Option<i64>, snapshot_lsn: u64, unix_time_us: u64) -> Option<u64> {
        let Some(reload) = self.reload.take() else {
            self.set_run(server_start_us, 0);
            return None;
        };
        let surviving_lsn = reload.surviving_lsn;
        self.set_run(server_start_us, surviving_lsn);
        if surviving_lsn == u64::MAX {
            return None;
        }
        self.earlier_runs.iter_mut().for_each(|run| run.surviving_lsn = run.surviving_lsn.min(surviving_lsn));
        self.sampled_commits.retain(|it| it.commit.end_lsn <= surviving_lsn);
        let head_lsn = reload.server.head_lsn;
        self.losses.push(Loss { surviving_lsn, head_lsn, snapshot_lsn, snapshot_unix_time_us: unix_time_us });
        // Below the replaced snapshot, the offset is not known, and is at least 0.
        let position = surviving_lsn + reload.lsn_offset;
        Some(if position >= reload.snapshot_position { position } else { surviving_lsn })
    }

    /// Returns the LSN up to which WAL that was read up to `proven_lsn` is the log's. Unless it has a commit from after a
    /// loss, it may be the WAL that was lost.
    fn limit_proven_lsn(&self, proven_lsn: u64) -> u64 {
        let sample = self.find_sample(proven_lsn);
        let proven_lsn = sample.map_or(proven_lsn, |sample| proven_lsn.min(self.find_followed_lsn(sample)));
        let commit_lsn = sample.map(|sample| sample.commit.end_lsn);
        let later_losses = self.losses.iter().rev().take_while(|loss| commit_lsn <= Some(loss.surviving_lsn));
        later_losses.map(|loss| loss.surviving_lsn).fold(proven_lsn, u64::min)
    }

    /// Returns the LSN up to which the log has followed the run that wrote `sample`. The stream may have continued with
    /// commits of a run to which no session was connected.
    fn find_followed_lsn(&self, sample: &SampledCommit) -> u64 {
        if self.is_sample_of_current_run(sample) {
            return u64::MAX;
        }
        let run = self.earlier_runs.iter().rfind(|run| sample.is_of_run(run.server_start_us));
        run.map_or(0, |run| run.surviving_lsn).max(sample.get_covered_lsn())
    }

    /// `server_start_us` must not be the current run.
    fn may_be_lost(&self, lsn: u64, server_start_us: Option<i64>, unix_time_us: u64) -> bool {
        if let Some(time) = server_start_us {
            return !self.earlier_runs.iter().any(|run| run.server_start_us == time && lsn <= run.surviving_lsn);
        }
        self.losses.iter().any(|loss| {
            let is_recent = unix_time_us < loss.snapshot_unix_time_us + AMBIGUITY_DURATION_US;
            lsn > loss.surviving_lsn && (lsn <= loss.snapshot_lsn || is_recent && lsn <= loss.head_lsn)
        })
    }
}

/// A request for the version that includes the commits up to `lsn`.
#[derive(Clone, Copy)]
pub(crate) struct LsnRequest {
    pub lsn: u64,
    /// The run that returned `lsn`, if the caller has named it.
    pub server_start_us: Option<i64>,
    pub probe: Option<PrimaryProbe>,
}

/// The primary that a new connection has reached after a request arrived.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct PrimaryProbe {
    server_start_us: i64,
    insert_lsn: u64,
}

pub(crate) enum LsnOutcome {
    NeedsProbe,
    /// The source does not follow the current primary.
    Unavailable,
    /// The log has not committed the LSN yet, and until then a failover can lose it unnoticed.
    Pending,
    /// A committed version that includes the LSN or, if the LSN may be lost, one that a fork has discarded.
    Resolved(Version),
    /// The LSN may be lost, and no version is discarded.
    Lost,
}

impl Source {
    pub fn resolve_lsn(&self, request: LsnRequest, unix_time_us: u64) -> LsnOutcome {
        let (Some(active), Some((state, snapshot))) = (&self.active, self.get_streaming_state()) else {
            return LsnOutcome::Unavailable;
        };
        let (history, LsnRequest { lsn, server_start_us, probe }) = (&active.origin.history, request);
        if server_start_us.is_none() || server_start_us != history.server_start_us {
            let Some(probe) = probe else { return LsnOutcome::NeedsProbe };
            if Some(probe.server_start_us) != history.server_start_us {
                return LsnOutcome::Unavailable;
            }
            if lsn > probe.insert_lsn || history.may_be_lost(lsn, server_start_us, unix_time_us) {
                return find_discarded_version(state).map_or(LsnOutcome::Lost, LsnOutcome::Resolved);
            }
        }
        let position = lsn.saturating_add(snapshot.lsn_offset).max(snapshot.position);
        let version = Version::new(state.head.version.timeline, position);
        if version <= state.head.version { LsnOutcome::Resolved(version) } else { LsnOutcome::Pending }
    }
}

/// Returns a version that the newest fork has discarded, and that no tab has passed before it learns of the fork.
fn find_discarded_version(state: &LogState) -> Option<Version> {
    let (_, earlier_forks) = state.timelines.get_forks().split_last()?;
    let timeline = earlier_forks.last().unwrap_or(&Version::INITIAL).timeline;
    Some(Version::new(timeline, UNREACHED_POSITION))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pending_reload() -> PendingReload {
        PendingReload {
            server: FollowedServer { identity: ServerIdentity { system_id: 1, timeline: 1 }, head_lsn: 500 },
            surviving_lsn: u64::MAX,
            compared_server_start_us: None,
            snapshot_position: 0,
            lsn_offset: 0,
        }
    }

    fn create_commit(end_lsn: u64, time_us: i64) -> Commit {
        Commit { start_lsn: end_lsn - 40, end_lsn, transaction_id: 7, time_us }
    }

    fn create_proof(switch_lsn: Option<u64>, proven_lsn: u64) -> WalProof {
        WalProof { switch_lsn, proven_lsn, ..WalProof::default() }
    }

    #[test]
    fn attribute_a_commit_with_an_old_origin_time_to_the_run_of_its_lsn() {
        let mut history = History::default();
        history.set_run(Some(create_commit(100, 10).get_unix_time_us()), 0);
        history.set_run(Some(create_commit(200, 30).get_unix_time_us()), 150);
        // The first commit precedes the run despite its time, and the last one is in the backlog of a later session.
        for (commit, run_lsn, is_current) in [
            (create_commit(300, 40), 800, false),
            (create_commit(900, 20), 800, true),
            (create_commit(1000, 20), 2000, true),
        ] {
            history.sample_commit(commit, true, run_lsn);
            assert_eq!(history.is_commit_of_current_run(&commit), is_current, "{commit:?}");
        }
        assert_eq!([500, 1500].map(|lsn| history.limit_proven_lsn(lsn)), [300, 1500]);
    }

    #[test]
    fn sample_the_first_commit_of_each_session_without_evicting_older_wal() {
        let mut history = History::default();
        history.set_run(Some(1), 0);
        history.sample_commit(create_commit(100, 10), false, 0);
        for run_lsn in (1..200).map(|index| SAMPLE_INTERVAL_BYTES + index * 1000) {
            let samples =
                [100, 200].map(|offset| history.sample_commit(create_commit(run_lsn + offset, 20), false, run_lsn));
            assert_eq!(samples, [true, false]);
        }
        let samples = &history.sampled_commits;
        assert_eq!((samples.len(), samples[0].commit.end_lsn), (SAMPLED_COMMIT_COUNT_MAX, 100));
    }

    #[test]
    #[should_panic(expected = "N1010: reconnects evict the first sample of a run")]
    fn keep_the_first_sample_of_a_run_after_many_sessions() {
        let mut history = History::default();
        history.set_run(Some(1), 0);
        history.sample_commit(create_commit(100, 10), false, 0);
        history.set_run(Some(2), 150);
        assert!(history.sample_commit(create_commit(300, 20), false, 200));
        for run_lsn in (1..100).map(|index| index * 1000) {
            history.sample_commit(create_commit(run_lsn + 100, 30), false, run_lsn);
        }
        let has_sample = history.sampled_commits.iter().any(|sample| sample.commit.end_lsn == 300);
        assert!(has_sample, "N1010: reconnects evict the first sample of a run");
    }

    /// The log moves from run 1 to its copy at LSN 500, and back. Returns the surviving position.
    fn return_from_a_copy() -> Option<u64> {
        let mut history = History::default();
        history.set_run(Some(1), 0);
        history.sample_commit(create_commit(100, 10), false, 0);
        history.sample_last_commit_of_run(create_commit(400, 20), Some(2));
        history.set_run(Some(2), 500);
        history.sample_commit(create_commit(1000, 30), false, 600);
        history.reload = Some(create_pending_reload());
        history.compare_run(Some(1), 0, create_proof(None, 900));
        history.finish_reload(Some(1), 1100, 0)
    }

    #[test]
    fn prove_the_last_anchor_of_a_run_after_a_return_from_its_copy() {
        assert!((Some(400)..=Some(500)).contains(&return_from_a_copy()));
    }

    #[test]
    #[should_panic(expected = "N954: a common LSN above the anchor is rewound")]
    fn prove_the_wal_above_the_anchor_after_a_return_from_a_copy() {
        assert_eq!(return_from_a_copy(), Some(500), "N954: a common LSN above the anchor is rewound");
    }

    #[test]
    fn attribute_a_stored_sample_without_a_run_by_its_time() {
        let json = r#"{"server_start_us":1,"earlier_runs":[],"losses":[],"reload":null,
            "sampled_commits":[{"start_lsn":60,"end_lsn":100,"transaction_id":7,"time_us":10}]}"#;
        let history: History = serde_json::from_str(json).unwrap();
        assert!(history.is_commit_of_current_run(&create_commit(200, 20)));
    }

    #[test]
    fn prove_only_the_found_commits_of_a_run_that_the_log_has_left() {
        // In the second case, a memory image of run 1 lacks the commit at 400, and has other WAL up to 900.
        for (proven_lsn, expected_position) in [(900, 500), (350, 100)] {
            let mut history = History::default();
            history.set_run(Some(1), 0);
            history.sample_commit(create_commit(100, 10), false, 0);
            history.reload = Some(create_pending_reload());
            let proof = WalProof { last_commit: Some(create_commit(400, 20)), ..create_proof(Some(500), 500) };
            history.compare_run(Some(2), 500, proof);
            history.finish_reload(Some(2), 1000, 0);
            history.reload = Some(create_pending_reload());
            history.compare_run(Some(1), 0, create_proof(None, proven_lsn));
            assert_eq!(history.finish_reload(Some(1), 1100, 0), Some(expected_position));
        }
    }

    #[test]
    fn end_a_proof_where_the_log_has_left_its_run() {
        let mut history = History::default();
        let commits = [create_commit(100, 10), create_commit(200, 20), create_commit(900, 30)];
        history.set_run(Some(commits[0].get_unix_time_us()), 0);
        history.sample_commit(commits[0], false, u64::MAX);
        // The second commit is from a run between the two that the log has followed.
        history.set_run(Some(commits[2].get_unix_time_us()), 150);
        commits[1..].iter().for_each(|&commit| _ = history.sample_commit(commit, false, u64::MAX));
        assert_eq!([500, 950].map(|lsn| history.limit_proven_lsn(lsn)), [150, 950]);
    }

    #[test]
    fn prove_the_commits_of_a_standby_that_started_before_the_last_sample() {
        let mut history = History::default();
        history.set_run(Some(1), 0);
        history.sample_commit(create_commit(100, 10), false, u64::MAX);
        history.reload = Some(create_pending_reload());
        history.compare_run(Some(2), 500, create_proof(Some(500), 500));
        history.finish_reload(Some(2), 600, 0);
        history.sample_commit(create_commit(700, 20), false, u64::MAX);
        assert_eq!(history.limit_proven_lsn(800), 800);
    }

    #[test]
    fn trust_only_the_proven_wal_if_the_checkpoint_names_no_run() {
        for (proven_lsn, is_same_run, expected_position) in
            [(0, false, Some(0)), (300, false, Some(300)), (600, true, None)]
        {
            let mut history = History { reload: Some(create_pending_reload()), ..History::default() };
            history.compare_run(Some(1), u64::MAX, WalProof { is_same_run, ..create_proof(None, proven_lsn) });
            assert_eq!(history.finish_reload(Some(1), 700, 0), expected_position);
        }
    }

    #[test]
    fn credit_no_run_with_wal_that_an_earlier_restore_has_discarded() {
        let mut history = History::default();
        history.set_run(Some(1), 0);
        // Run 2 is a restore to LSN 100, and run 3 the promoted standby of run 1.
        for (run, proven_lsn, snapshot_lsn) in [(2, 100, 200), (3, 500, 600)] {
            history.reload = Some(create_pending_reload());
            let proof = create_proof(Some(proven_lsn), proven_lsn);
            history.compare_run(Some(run), proven_lsn, proof);
            history.finish_reload(Some(run), snapshot_lsn, 0);
        }
        assert!(history.may_be_lost(300, Some(2), 0));
        assert!(!history.may_be_lost(100, Some(1), 0));
    }
}

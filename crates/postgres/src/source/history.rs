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
const SAMPLED_COMMIT_COUNT_MAX: usize = 64;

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
    pub sampled_commits: VecDeque<Commit>,
    /// Set from the start of a reload to its end.
    pub reload: Option<PendingReload>,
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
    /// Returns whether `commit` is the first of its run, of its `SAMPLE_INTERVAL_BYTES` or after a loss.
    pub fn is_sample_due(&self, commit: &Commit) -> bool {
        let get_group =
            |commit: &Commit| (commit.start_lsn / SAMPLE_INTERVAL_BYTES, self.is_commit_of_current_run(commit));
        // A promoted standby has started before the last commits of the former primary.
        let lost_lsn = self.losses.last().map_or(0, |loss| loss.surviving_lsn);
        self.sampled_commits.back().is_none_or(|last| last.end_lsn <= lost_lsn || get_group(last) != get_group(commit))
    }

    /// Keeps `commit` if `is_sample_due`, and returns whether it did. Its time must be from the server's own clock.
    pub fn sample_commit(&mut self, commit: Commit) -> bool {
        if !self.is_sample_due(&commit) {
            return false;
        }
        if self.sampled_commits.len() == SAMPLED_COMMIT_COUNT_MAX {
            self.sampled_commits.pop_front();
        }
        self.sampled_commits.push_back(commit);
        true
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

    /// Returns whether the run that the log follows had started at the time of `commit`.
    pub fn is_commit_of_current_run(&self, commit: &Commit) -> bool {
        self.server_start_us <= Some(commit.get_unix_time_us())
    }

    pub fn is_run_known(&self) -> bool {
        self.server_start_us.is_some()
    }

    /// Returns whether the pending reload has a result for the run `server_start_us`. A second comparison would prove less,
    /// since the reload drops the slot, and the server then removes WAL.
    fn is_compared(&self, server_start_us: Option<i64>) -> bool {
        server_start_us.is_some() && self.reload.is_some_and(|it| it.compared_server_start_us == server_start_us)
    }

    /// Returns whether the WAL of the run `server_start_us` is worth reading for a reload. A run that the log has followed
    /// can only have gone back with a restored memory image, which leaves no record in the WAL.
    pub fn needs_wal_proof(&self, server_start_us: i64) -> bool {
        self.server_start_us != Some(server_start_us)
            && self.earlier_runs.iter().all(|run| run.server_start_us != server_start_us)
            && !self.is_compared(Some(server_start_us))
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
        let proven_lsn = self.limit_proven_lsn(proof.proven_lsn);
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
        self.sampled_commits.retain(|commit| commit.end_lsn <= surviving_lsn);
        let head_lsn = reload.server.head_lsn;
        self.losses.push(Loss { surviving_lsn, head_lsn, snapshot_lsn, snapshot_unix_time_us: unix_time_us });
        // Below the replaced snapshot, the offset is not known, and is at least 0.
        let position = surviving_lsn + reload.lsn_offset;
        Some(if position >= reload.snapshot_position { position } else { surviving_lsn })
    }

    /// Returns the LSN up to which WAL that was read up to `proven_lsn` is the log's. Unless it has a commit from after a
    /// loss, it may be the WAL that was lost.
    fn limit_proven_lsn(&self, proven_lsn: u64) -> u64 {
        let commit = self.sampled_commits.iter().rfind(|commit| commit.end_lsn <= proven_lsn);
        let proven_lsn = commit.map_or(proven_lsn, |commit| proven_lsn.min(self.find_followed_lsn(commit)));
        let commit_lsn = commit.map(|commit| commit.end_lsn);
        let later_losses = self.losses.iter().rev().take_while(|loss| commit_lsn <= Some(loss.surviving_lsn));
        later_losses.map(|loss| loss.surviving_lsn).fold(proven_lsn, u64::min)
    }

    /// Returns the LSN up to which the log has followed the run that wrote `commit`. The stream may have continued with
    /// commits of a run to which no session was connected.
    fn find_followed_lsn(&self, commit: &Commit) -> u64 {
        if self.is_commit_of_current_run(commit) {
            return u64::MAX;
        }
        let run = self.earlier_runs.iter().rfind(|run| run.server_start_us <= commit.get_unix_time_us());
        run.map_or(0, |run| run.surviving_lsn).max(commit.end_lsn)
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

    #[test]
    #[should_panic(expected = "N846: an old origin time excludes the anchor from its run")]
    fn attribute_a_commit_with_an_old_origin_time_to_the_run_of_its_lsn() {
        let mut history = History::default();
        history.set_run(Some(create_commit(100, 10).get_unix_time_us()), 0);
        history.set_run(Some(create_commit(200, 30).get_unix_time_us()), 150);
        let is_current = history.is_commit_of_current_run(&create_commit(900, 20));
        assert!(is_current, "N846: an old origin time excludes the anchor from its run");
    }

    #[test]
    fn end_a_proof_where_the_log_has_left_its_run() {
        let mut history = History::default();
        let commits = [create_commit(100, 10), create_commit(200, 20), create_commit(900, 30)];
        history.set_run(Some(commits[0].get_unix_time_us()), 0);
        history.sample_commit(commits[0]);
        // The second commit is from a run between the two that the log has followed.
        history.set_run(Some(commits[2].get_unix_time_us()), 150);
        commits[1..].iter().for_each(|&commit| _ = history.sample_commit(commit));
        assert_eq!([500, 950].map(|lsn| history.limit_proven_lsn(lsn)), [150, 950]);
    }

    #[test]
    fn prove_the_commits_of_a_standby_that_started_before_the_last_sample() {
        let mut history = History::default();
        history.set_run(Some(1), 0);
        history.sample_commit(create_commit(100, 10));
        history.reload = Some(create_pending_reload());
        history.compare_run(Some(2), 500, WalProof { switch_lsn: Some(500), proven_lsn: 500, is_same_run: false });
        history.finish_reload(Some(2), 600, 0);
        history.sample_commit(create_commit(700, 20));
        assert_eq!(history.limit_proven_lsn(800), 800);
    }

    #[test]
    fn trust_only_the_proven_wal_if_the_checkpoint_names_no_run() {
        for (proven_lsn, is_same_run, expected_position) in
            [(0, false, Some(0)), (300, false, Some(300)), (600, true, None)]
        {
            let mut history = History { reload: Some(create_pending_reload()), ..History::default() };
            history.compare_run(Some(1), u64::MAX, WalProof { switch_lsn: None, proven_lsn, is_same_run });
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
            let proof = WalProof { switch_lsn: Some(proven_lsn), proven_lsn, is_same_run: false };
            history.compare_run(Some(run), proven_lsn, proof);
            history.finish_reload(Some(run), snapshot_lsn, 0);
        }
        assert!(history.may_be_lost(300, Some(2), 0));
        assert!(!history.may_be_lost(100, Some(1), 0));
    }
}

//! Stretches Raft's election timeout, so that voters with slow disks can finish an election.
//!
//! A candidate's request waits for its own disk, and the answer for the voter's. With a fixed timeout below their sum,
//! every candidate would give up before its votes arrive.

/// A candidate waits this much longer for each earlier candidacy since it last knew a leader.
const BACKOFF_TICK_COUNT: u32 = 10;
const BACKOFF_STEP_COUNT_MAX: u32 = 20;

#[derive(Default)]
pub struct ElectionTimer {
    /// The term of the latest candidacy.
    term: u64,
    candidacy_count: u32,
    skipped_tick_count: u32,
}

impl ElectionTimer {
    /// Returns whether a tick counts toward the timeout of this server's candidacy in `term`.
    pub fn admit_candidate_tick(&mut self, term: u64) -> bool {
        if std::mem::replace(&mut self.term, term) != term {
            self.candidacy_count += 1;
            self.skipped_tick_count = 0;
        }
        let step_count = self.candidacy_count.saturating_sub(1).min(BACKOFF_STEP_COUNT_MAX);
        let is_skipped = self.skipped_tick_count < step_count * BACKOFF_TICK_COUNT;
        self.skipped_tick_count += u32::from(is_skipped);
        !is_skipped
    }

    pub fn reset_backoff(&mut self) {
        self.candidacy_count = 0;
    }
}

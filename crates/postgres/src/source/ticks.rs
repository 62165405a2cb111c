//! Derives the time that `now()` returns from PostgreSQL's commit timestamps.
//!
//! A transaction commits after its own `now()`, so a row with `DEFAULT now()` is never in the future at its version. A tick is
//! a marker, which has a position and a timestamp like any commit. The source's own clock decides when to request one.

use std::time::Instant;

use livejoin_writer::{ClockUpdate, TICK_INTERVAL, read_clock};

use super::ingest::Ingest;
use crate::decoder::{Commit, CommitKind};

/// 2000-01-01, from which PostgreSQL counts.
const POSTGRES_EPOCH_UNIX_US: i64 = 946_684_800_000_000;

/// When the source last received a commit or requested a tick.
#[derive(Default)]
pub(super) struct TickTimer(Option<Instant>);

impl Commit {
    fn get_unix_time_us(&self) -> i64 {
        self.time_us.saturating_add(POSTGRES_EPOCH_UNIX_US)
    }
}

impl Ingest<'_> {
    /// Returns the value of `now()` for `commit`. A replication origin can give a commit any timestamp, also without a
    /// message that says so. So only PostgreSQL's own clock moves the time back, and it is the upper bound.
    pub(super) fn get_clock_unix_time_us(&self, commit: &Commit, kind: CommitKind) -> i64 {
        let send_time_us = kind.send_time_us.saturating_add(POSTGRES_EPOCH_UNIX_US);
        let previous_time_us = read_clock(self.replica.get_store())
            .or_else(|| self.replica.get_application()?.initial_time_us)
            .unwrap_or(0);
        commit.get_unix_time_us().max(previous_time_us).min(send_time_us)
    }

    /// Gives the writer's newest commit the time of `commit`, if a query reads it.
    pub(super) fn write_commit_time(&mut self, commit: &Commit, kind: CommitKind) {
        if !self.replica.has_clock_readers() {
            return self.replica.update_clock(self.writer, ClockUpdate::Clear);
        }
        self.replica.advance_clock(self.writer, self.get_clock_unix_time_us(commit, kind));
        // An origin's time can be behind PostgreSQL's, so it postpones no tick.
        if !kind.may_have_origin {
            self.active.tick_timer.0 = Some(self.environment.get_time());
        }
    }

    /// Returns true at most once per `TICK_INTERVAL`.
    pub(super) fn take_tick_request(&mut self) -> bool {
        let (now, timer) = (self.environment.get_time(), &mut self.active.tick_timer.0);
        let is_due = self.replica.has_clock_readers() && timer.is_none_or(|time| now >= time + TICK_INTERVAL);
        if is_due {
            *timer = Some(now);
        }
        is_due
    }
}

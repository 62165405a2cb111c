//! Writes the time that `now()` returns.
//!
//! While a deployed query reads the time, each commit carries its own, and a *tick* is a commit that changes nothing else.
//! Otherwise the next commit deletes the row, so a rewind never finds a time that is older than the rows beside it.

use std::time::Duration;

use livejoin_data::{CLOCK_KEY, CLOCK_STREAM, CLOCK_TABLE, Change, Row, decode_clock_row, encode_clock_row};
use livejoin_sql::Application;

use crate::{LogWriter, ReplicaContents, RowStore, UndoLog, WriterReplica};

/// The longest time without a change of the clock, while the writer is healthy.
pub const TICK_INTERVAL: Duration = Duration::from_millis(500);

/// Times are rounded up to this, so that a busy database changes the clock at most 1,000 times per second.
const RESOLUTION_US: i64 = 1000;

/// The time waits for a clock that is behind it by at most this much, as after a change of the writer. It follows a larger step.
const CLOCK_SKEW_MAX_US: i64 = 2_000_000;

/// What a commit does to the time.
#[derive(Clone, Copy)]
pub enum ClockUpdate {
    Set {
        unix_time_us: i64,
    },
    /// No query reads the time.
    Clear,
}

/// Returns whether `unix_time_us` is after `stored_time_us`, or so far before it that the clock was set back.
pub fn has_clock_moved(stored_time_us: i64, unix_time_us: i64) -> bool {
    !(stored_time_us.saturating_sub(CLOCK_SKEW_MAX_US)..=stored_time_us).contains(&unix_time_us)
}

/// Returns the Unix time in microseconds of the newest commit in `store`.
pub fn read_clock(store: &RowStore) -> Option<i64> {
    decode_clock_row(Row::new(&store.get_row(CLOCK_TABLE, CLOCK_KEY)?.row))
}

/// Applies `update` in the newest commit of `writer`.
pub fn update_clock(store: &mut RowStore, undo_log: &mut UndoLog, writer: &mut LogWriter, update: ClockUpdate) {
    let row = match update {
        ClockUpdate::Set { unix_time_us }
            if read_clock(store).is_none_or(|time| has_clock_moved(time, unix_time_us)) =>
        {
            Some(encode_clock_row(unix_time_us + (-unix_time_us).rem_euclid(RESOLUTION_US)))
        }
        ClockUpdate::Clear if store.get_row_count(CLOCK_TABLE) > 0 => None,
        _ => return,
    };
    let change = Change { position: writer.get_version().position, key: CLOCK_KEY, row: row.as_deref() };
    undo_log.apply_change(store, CLOCK_STREAM, change, None);
    writer.add_change(CLOCK_STREAM, change);
}

impl WriterReplica {
    /// Returns whether a query of the deployed application reads the time.
    pub fn has_clock_readers(&self) -> bool {
        self.get_application().is_some_and(|application| application.reads_clock())
    }

    /// Must precede the deploy of `application`. The value stays while any query reads the time, so running views never see it change.
    pub fn set_initial_time(&self, application: &mut Application, unix_time_us: u64) {
        let current_time_us = self.get_application().and_then(|current| current.initial_time_us);
        let time_us = current_time_us.or_else(|| read_clock(self.get_store())).unwrap_or(unix_time_us as i64);
        application.initial_time_us = application.reads_clock().then_some(time_us);
    }

    /// Calls [`update_clock`]. Requires a detached replica.
    pub fn update_clock(&mut self, writer: &mut LogWriter, update: ClockUpdate) {
        let ReplicaContents { store, undo_log, .. } = self.get_contents_mut();
        update_clock(store, undo_log, writer, update);
    }

    pub fn advance_clock(&mut self, writer: &mut LogWriter, unix_time_us: i64) {
        self.update_clock(writer, ClockUpdate::Set { unix_time_us });
    }
}

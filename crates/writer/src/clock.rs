//! Writes the time that `now()` returns.
//!
//! While a deployed query reads the time, each commit carries its own, and a *tick* is a commit that changes nothing else.
//! The stored time is the lower bound of the next, so it never decreases within a history, whichever writer continues it.

use std::time::Duration;

use livejoin_data::{CLOCK_KEY, CLOCK_STREAM, CLOCK_TABLE, Change, Row, decode_clock_row, encode_clock_row};

use crate::{LogWriter, Replica, ReplicaContents, RowStore, UndoLog};

/// The longest time without a change of the clock, while the writer is healthy.
pub const TICK_INTERVAL: Duration = Duration::from_millis(500);

/// Times are rounded up to this, so that a busy database changes the clock at most 1,000 times per second.
const RESOLUTION_US: i64 = 1000;

/// Returns the Unix time in microseconds of the newest commit in `store`.
pub fn read_clock(store: &RowStore) -> Option<i64> {
    decode_clock_row(Row::new(&store.get_row(CLOCK_TABLE, CLOCK_KEY)?.row))
}

/// Makes the time of the newest commit of `writer` at least `unix_time_us`.
pub fn advance_clock(store: &mut RowStore, undo_log: &mut UndoLog, writer: &mut LogWriter, unix_time_us: i64) {
    if read_clock(store).is_none_or(|time| time < unix_time_us) {
        let row = encode_clock_row(unix_time_us + (-unix_time_us).rem_euclid(RESOLUTION_US));
        let change = Change { position: writer.get_version().position, key: CLOCK_KEY, row: Some(&row) };
        undo_log.apply_change(store, CLOCK_STREAM, change, None);
        writer.add_change(CLOCK_STREAM, change);
    }
}

impl Replica {
    /// Returns whether a query of the deployed application reads the time.
    pub fn has_clock_readers(&self) -> bool {
        self.get_application().is_some_and(|application| application.reads_clock())
    }

    /// Calls [`advance_clock`]. Requires a detached replica.
    pub fn advance_clock(&mut self, writer: &mut LogWriter, unix_time_us: i64) {
        let ReplicaContents { store, undo_log, .. } = self.get_contents_mut();
        advance_clock(store, undo_log, writer, unix_time_us);
    }
}

//! The offline checker.
//!
//! It orders the acknowledged commits by version, replays them in SQLite to compute each subscribed view at every
//! version, and then replays each tab's messages against those results. The whole history is held in memory.

mod benchmark;
mod commits;
mod deadlines;
mod faults;
mod oracle;
mod queries;
mod report;
mod rows;
mod tabs;

use std::ops::Range;

use anyhow::{Result, bail};

pub use self::benchmark::{BenchmarkReport, check_benchmark};
use self::commits::CommitLog;
use self::deadlines::Deadlines;
pub use self::faults::{Fault, parse_faults};
use self::oracle::Oracle;
pub use self::report::{Guarantee, Report};
use crate::event::{Entry, Event, FORMAT_VERSION};

/// What the checks of tabs and one-shot queries compare with.
struct Reference {
    log: CommitLog,
    oracle: Oracle,
    deadlines: Deadlines,
}

/// Returns the Unix times at which the recorder started and finished.
pub fn get_recording_period(entries: &[Entry]) -> Result<Range<f64>> {
    let Some(Event::Started { format_version: FORMAT_VERSION, unix_time }) = entries.first().map(|entry| &entry.event)
    else {
        bail!("the history does not start with a `started` event of format version {FORMAT_VERSION}");
    };
    let Some(Entry { event: Event::Finished { .. }, time }) = entries.last() else {
        bail!("the history does not end with a `finished` event");
    };
    Ok(*unix_time..unix_time + time)
}

/// Checks `entries`. `fault_intervals` are pairs of Unix times; they extend deadlines, and excuse no wrong result.
pub fn check_history(entries: &[Entry], fault_intervals: &[(f64, f64)]) -> Result<Report> {
    let mut report = Report::default();
    let deadlines = Deadlines::new(get_recording_period(entries)?.start, fault_intervals);
    let log = CommitLog::build(entries, &deadlines, &mut report);
    let oracle = Oracle::build(entries, &log, &mut report)?;
    let reference = Reference { log, oracle, deadlines };
    tabs::check_tabs(entries, &reference, &mut report);
    queries::check_queries(entries, &reference, &mut report);
    Ok(report)
}

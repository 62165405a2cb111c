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
mod reconnects;
mod report;
mod rows;
mod tabs;

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, bail};
use reqwest::Url;

pub use self::benchmark::{BenchmarkReport, check_benchmark, check_benchmark_strictly};
use self::commits::CommitLog;
use self::deadlines::Deadlines;
pub use self::faults::{Fault, parse_faults};
use self::faults::{find_destruction_time, list_gateway_intervals, list_writer_intervals};
use self::oracle::Oracle;
pub use self::report::{Guarantee, Report};
use crate::event::{Entry, Event, FORMAT_VERSION};

/// What the checks of tabs and one-shot queries compare with.
struct Reference {
    log: CommitLog,
    oracle: Oracle,
    /// Every fault extends these.
    deadlines: Deadlines,
    /// In the strict check, the deadlines of the tabs and one-shot queries of each gateway URL.
    gateway_deadlines: BTreeMap<String, Deadlines>,
}

impl Reference {
    /// `writer_intervals` are those of `fault_intervals` that extend the deadlines of acknowledgements.
    fn build(
        entries: &[Entry],
        fault_intervals: &[(f64, f64)],
        writer_intervals: &[(f64, f64)],
        report: &mut Report,
    ) -> Result<Self> {
        let start_unix_time = get_recording_period(entries)?.start;
        let deadlines = Deadlines::new(start_unix_time, fault_intervals);
        let log = CommitLog::build(entries, &Deadlines::new(start_unix_time, writer_intervals), report);
        let oracle = Oracle::build(entries, &log, report)?;
        Ok(Self { log, oracle, deadlines, gateway_deadlines: BTreeMap::new() })
    }

    fn get_gateway_deadlines(&self, url: &str) -> &Deadlines {
        self.gateway_deadlines.get(url).unwrap_or(&self.deadlines)
    }
}

fn parse_gateway_host(url: &str) -> Result<String> {
    let parsed_url = Url::parse(url).with_context(|| format!("the gateway URL {url:?} is invalid"))?;
    Ok(parsed_url.host_str().unwrap_or_default().to_owned())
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
    let reference = Reference::build(entries, fault_intervals, fault_intervals, &mut report)?;
    tabs::check_tabs(entries, &reference, &mut report);
    queries::check_queries(entries, &reference, &mut report);
    Ok(report)
}

/// As `check_history`, but a fault extends only the deadlines of requests that it leaves without healthy nodes, and the
/// time that a tab takes to reconnect counts too.
pub fn check_history_strictly(entries: &[Entry], faults: &[Fault]) -> Result<Report> {
    let mut report = Report::default();
    let fault_intervals: Vec<_> = faults.iter().map(Fault::get_interval).collect();
    let mut reference = Reference::build(entries, &fault_intervals, &list_writer_intervals(faults), &mut report)?;
    let start_unix_time = get_recording_period(entries)?.start;
    let mut destruction_times = BTreeMap::new();
    for entry in entries {
        if let Event::Connected { url, .. } | Event::ConnectFailed { url, .. } | Event::QueryAnswered { url, .. } =
            &entry.event
            && !reference.gateway_deadlines.contains_key(url)
        {
            let host = &parse_gateway_host(url)?;
            destruction_times
                .extend(find_destruction_time(faults, host).map(|time| (url.clone(), time - start_unix_time)));
            let intervals = list_gateway_intervals(faults, host);
            reference.gateway_deadlines.insert(url.clone(), Deadlines::new(start_unix_time, &intervals));
        }
    }
    tabs::check_tabs(entries, &reference, &mut report);
    reconnects::check_reconnects(entries, &reference, &destruction_times, &mut report);
    queries::check_queries(entries, &reference, &mut report);
    Ok(report)
}

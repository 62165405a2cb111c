//! The faults file, and the situations whose time limit exceeds `RECOVERY_LIMIT`.

use anyhow::{Context, Result, bail, ensure};

use super::deadlines::RECOVERY_LIMIT;

/// From the restart of all machines until everything that their loss delayed has completed.
const COLD_START_LIMIT: f64 = 60.0;
/// Exceeds the time after which a tab of the benchmark closes a silent connection.
const BENCHMARK_SILENCE_TIMEOUT: f64 = 30.0;

#[derive(Clone, Copy, Debug)]
enum FaultKind {
    Ordinary,
    ColdStart,
    /// A gateway's machine vanished without closing its connections.
    SilentGateway,
}

/// A fault that was in force between two Unix times.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    start: f64,
    end: f64,
    kind: FaultKind,
}

impl Fault {
    /// Returns the interval from whose end `RECOVERY_LIMIT` counts.
    pub fn get_interval(&self) -> (f64, f64) {
        match self.kind {
            FaultKind::ColdStart => (self.start, self.end + COLD_START_LIMIT - RECOVERY_LIMIT),
            FaultKind::Ordinary | FaultKind::SilentGateway => (self.start, self.end),
        }
    }

    /// As `get_interval`, for the benchmark's deliveries and disconnects.
    pub(super) fn get_benchmark_tab_interval(&self) -> (f64, f64) {
        match self.kind {
            FaultKind::SilentGateway => (self.start, self.end + BENCHMARK_SILENCE_TIMEOUT),
            FaultKind::Ordinary | FaultKind::ColdStart => self.get_interval(),
        }
    }
}

/// Parses one fault `START END [kind=KIND]` per line. Further words on a line are a comment.
pub fn parse_faults(text: &str) -> Result<Vec<Fault>> {
    text.lines().filter(|line| !line.trim().is_empty()).map(parse_fault).collect()
}

fn parse_fault(line: &str) -> Result<Fault> {
    let mut words = line.split_whitespace();
    let mut parse_time = || words.next()?.parse().ok().filter(|time: &f64| time.is_finite());
    let (start, end) =
        parse_time().zip(parse_time()).with_context(|| format!("expected two Unix times, found {line:?}"))?;
    ensure!(start <= end, "END precedes START in {line:?}");
    let kind = match words.next().and_then(|word| word.strip_prefix("kind=")) {
        None => FaultKind::Ordinary,
        Some("cold-start") => FaultKind::ColdStart,
        Some("silent-gateway") => FaultKind::SilentGateway,
        Some(kind) => bail!("kind is {kind:?}; expected cold-start or silent-gateway"),
    };
    Ok(Fault { start, end, kind })
}

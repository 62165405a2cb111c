use std::collections::BTreeMap;

use serde::Serialize;

const EXAMPLE_COUNT_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Guarantee {
    /// A result equals the query on the database at its version.
    ExactResult,
    IncreasingVersions,
    /// A message is well-formed, and its difference applies to the rows that the client holds.
    ExactDifference,
    /// An acknowledged commit stays unless a requested rewind discards it, and no other commit appears.
    Durability,
    Idempotency,
    /// Commits have distinct versions, in an order that respects real time.
    CommitOrder,
    DeliveryDeadline,
    /// A tab that lost its connection resumes within the time limit of the fault. Only the strict check has it.
    ResumeDeadline,
    RequiredReset,
    ForbiddenReset,
    Guard,
    ReadYourWrites,
    /// Requests are answered without an unexpected error while no fault is in force.
    Availability,
    /// The benchmark passed its own checks, and measured during the whole history and every recovery.
    BenchmarkRun,
}

/// A second in which the benchmark missed a deadline.
#[derive(Debug, Serialize)]
pub struct LateSecond {
    /// The start of the second, on the history's clock.
    pub time: f64,
    pub description: String,
}

#[derive(Debug, Default, Serialize)]
pub struct Violations {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// How often each case occurred, which shows what a run without violations has covered.
    pub counts: BTreeMap<&'static str, u64>,
    pub maximum_seconds: BTreeMap<&'static str, f64>,
    pub violations: BTreeMap<Guarantee, Violations>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub late_benchmark_seconds: Vec<LateSecond>,
}

impl Report {
    pub(super) fn increment_count(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }

    pub(super) fn record_duration(&mut self, name: &'static str, seconds: f64) {
        let maximum = self.maximum_seconds.entry(name).or_default();
        *maximum = maximum.max((seconds * 1000.0).ceil() / 1000.0);
    }

    pub(super) fn add_violation(&mut self, guarantee: Guarantee, time: f64, description: String) {
        let violations = self.violations.entry(guarantee).or_default();
        violations.count += 1;
        if violations.examples.len() < EXAMPLE_COUNT_MAX {
            violations.examples.push(format!("at {time:.3} s: {description:.1000}"));
        }
    }
}

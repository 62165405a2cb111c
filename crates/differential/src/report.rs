//! What a run compared, and the differences that it found.

use std::fmt;

use crate::QueryCase;

/// A result is the outcome of one view at one version.
#[derive(Debug, Default)]
pub struct Report {
    pub failures: Vec<String>,
    pub query_count: usize,
    /// Refused by both systems.
    pub invalid_query_count: usize,
    /// Refused because of a documented limit.
    pub over_limit_query_count: usize,
    /// Accepted with equal types, and not replayed because no result changes.
    pub discarded_query_count: usize,
    pub compared_query_count: usize,
    /// Queries with at least one non-empty result.
    pub non_empty_query_count: usize,
    /// Queries with at least one result that differs from the one before.
    pub changed_query_count: usize,
    /// Queries that read a routing, and those among them that read one through a parent.
    pub routed_query_count: usize,
    pub parent_routed_query_count: usize,
    /// Queries that read a routing which has a row in several partitions.
    pub fan_out_query_count: usize,
    pub result_count: usize,
    pub non_empty_result_count: usize,
    pub changed_result_count: usize,
    /// Results that match only under SQL equality, such as `1.0` and `1.00` as the key of a group.
    pub equivalent_result_count: usize,
    /// Results that are the same run-time error in both systems.
    pub error_result_count: usize,
    /// Results of queries with order-dependent errors that failed only in PostgreSQL. They are compared with the rows
    /// of `QueryCase::infallible_sql`.
    pub postgres_error_count: usize,
    /// Results beyond PostgreSQL's statement timeout and a size limit of a view.
    pub skipped_result_count: usize,
}

impl Report {
    pub(crate) fn add_failure(&mut self, case: &QueryCase, message: impl fmt::Display) {
        self.failures.push(format!("{message}\n  {}", case.sql));
    }

    pub fn merge_report(mut self, other: Self) -> Self {
        self.failures.extend(other.failures);
        self.query_count += other.query_count;
        self.invalid_query_count += other.invalid_query_count;
        self.over_limit_query_count += other.over_limit_query_count;
        self.discarded_query_count += other.discarded_query_count;
        self.compared_query_count += other.compared_query_count;
        self.non_empty_query_count += other.non_empty_query_count;
        self.changed_query_count += other.changed_query_count;
        self.routed_query_count += other.routed_query_count;
        self.parent_routed_query_count += other.parent_routed_query_count;
        self.fan_out_query_count += other.fan_out_query_count;
        self.result_count += other.result_count;
        self.non_empty_result_count += other.non_empty_result_count;
        self.changed_result_count += other.changed_result_count;
        self.equivalent_result_count += other.equivalent_result_count;
        self.error_result_count += other.error_result_count;
        self.postgres_error_count += other.postgres_error_count;
        self.skipped_result_count += other.skipped_result_count;
        self
    }

    /// Panics with the shortest failures, if there are any.
    #[track_caller]
    pub fn assert_no_failures(&self) {
        const SHOWN_FAILURE_COUNT: usize = 30;
        let mut failures: Vec<&str> = self.failures.iter().map(String::as_str).collect();
        failures.sort_by_key(|failure| failure.len());
        failures.truncate(SHOWN_FAILURE_COUNT);
        assert!(failures.is_empty(), "{} queries failed:\n{}", self.failures.len(), failures.join("\n"));
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, count, total_count) in [
            ("queries", self.query_count, self.query_count),
            ("  refused by both systems", self.invalid_query_count, self.query_count),
            ("  refused by a size limit", self.over_limit_query_count, self.query_count),
            ("  failed", self.failures.len(), self.query_count),
            ("  discarded as constant", self.discarded_query_count, self.query_count),
            ("  compared", self.compared_query_count, self.query_count),
            ("    with a non-empty result", self.non_empty_query_count, self.compared_query_count),
            ("    with a changed result", self.changed_query_count, self.compared_query_count),
            ("    through a routing", self.routed_query_count, self.compared_query_count),
            ("      by a parent", self.parent_routed_query_count, self.compared_query_count),
            ("      with a fan-out", self.fan_out_query_count, self.compared_query_count),
            ("results", self.result_count, self.result_count),
            ("  non-empty", self.non_empty_result_count, self.result_count),
            ("  changed", self.changed_result_count, self.result_count),
            ("  equal but not identical", self.equivalent_result_count, self.result_count),
            ("  error in both systems", self.error_result_count, self.result_count),
            ("  order-dependent error in PostgreSQL", self.postgres_error_count, self.result_count),
            ("  skipped as too large", self.skipped_result_count, self.result_count),
        ] {
            writeln!(formatter, "{label:<40}{count:>10}{:>8.2}%", 100.0 * count as f64 / total_count.max(1) as f64)?;
        }
        Ok(())
    }
}

//! Derives the work of an engine's poll from its status, so that a simulated engine can be saturated.

use std::collections::BTreeMap;

use serde_json::Value;

#[derive(Default)]
pub(crate) struct WorkMeter {
    indexed_row_count: u64,
    /// By query name. A status omits the queries without views, whose counts remain.
    processed_row_counts: BTreeMap<String, u64>,
}

impl WorkMeter {
    /// Returns the rows that arrangements have gained and that plans have processed since the previous `status`.
    pub fn count_new_rows(&mut self, status: &Value) -> u32 {
        let mut row_count = replace_count(&mut self.indexed_row_count, &status["row_count"]);
        for query in status["queries"].as_array().into_iter().flatten() {
            let previous_count = self.processed_row_counts.entry(query["name"].to_string()).or_default();
            row_count += replace_count(previous_count, &query["processed_row_count"]);
        }
        row_count as u32
    }
}

/// Stores `value` in `count`, and returns the increase.
fn replace_count(count: &mut u64, value: &Value) -> u64 {
    let new_count = value.as_u64().unwrap_or(0);
    new_count.saturating_sub(std::mem::replace(count, new_count))
}

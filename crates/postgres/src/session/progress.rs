//! Reports the progress of a copy: as a bar on a terminal, and as periodic log lines elsewhere.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const LOG_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct Progress {
    bar: ProgressBar,
    logged_at: Instant,
}

impl Progress {
    /// For the snapshot. Only one copy at a time may have a bar.
    pub fn with_bar(estimated_row_count: u64) -> Self {
        let style = ProgressStyle::with_template("snapshot {wide_bar} {human_pos}/{human_len} rows, {eta} left, {msg}");
        let bar = ProgressBar::new(estimated_row_count).with_style(style.expect("the template is valid"));
        Self { bar: bar.with_finish(ProgressFinish::AndClear), logged_at: Instant::now() }
    }

    pub fn without_bar(estimated_row_count: u64) -> Self {
        let bar = ProgressBar::hidden();
        bar.set_length(estimated_row_count);
        Self { bar, logged_at: Instant::now() }
    }

    pub fn add_rows(&mut self, table_name: &str, added_count: usize) {
        self.bar.inc(added_count as u64);
        self.bar.set_message(table_name.to_owned());
        if self.bar.is_hidden() && self.logged_at.elapsed() >= LOG_INTERVAL {
            self.logged_at = Instant::now();
            let (row_count, estimated_row_count) = (self.bar.position(), self.bar.length());
            let remaining_s = self.estimate_remaining_time().map(|time| time.as_secs());
            tracing::info!(table = table_name, row_count, estimated_row_count, remaining_s, "copying rows");
        }
    }

    /// Returns `None` once the copy has passed PostgreSQL's estimate, which is 0 for a table that was never analyzed.
    pub fn estimate_remaining_time(&self) -> Option<Duration> {
        (self.bar.length() >= Some(self.bar.position())).then(|| self.bar.eta())
    }
}

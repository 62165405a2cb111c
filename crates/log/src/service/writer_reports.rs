//! Keeps the newest `WriterReport` of each writer, also of one that has stopped, for the other writers.

use livejoin_cluster::{Environment, LinkId};
use livejoin_protocol::writer::{WriterReport, WriterResponse};

/// Beyond this, the report that has not changed for longest is dropped.
const REPORT_COUNT_MAX: usize = 256;

#[derive(Default)]
pub struct WriterReports {
    reports: Vec<WriterReport>,
    change_count: u64,
}

impl WriterReports {
    pub fn add_report(&mut self, report: WriterReport) {
        if !self.reports.contains(&report) {
            self.reports.retain(|other| other.writer_name != report.writer_name);
            self.reports.push(report);
            self.reports.drain(..self.reports.len().saturating_sub(REPORT_COUNT_MAX));
            self.change_count += 1;
        }
    }

    /// Sends the reports unless `link` has them. `sent_change_count` is the link's state, and starts at 0.
    pub fn send_changes(&self, environment: &mut dyn Environment, link: LinkId, sent_change_count: &mut u64) {
        if std::mem::replace(sent_change_count, self.change_count) != self.change_count {
            environment.send_message(link, WriterResponse::Reports(self.reports.clone()).into());
        }
    }
}

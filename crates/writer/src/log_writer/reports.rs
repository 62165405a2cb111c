//! What this writer tells the other writers of its log, and what it has heard from them.

use std::collections::BTreeSet;

use livejoin_protocol::writer::{WriterReport, WriterRequest};

#[derive(Default)]
pub(super) struct Reports {
    /// A writer without an application directory reports nothing.
    pub directory_checksum: Option<u64>,
    /// See [`WriterReport::is_directory_outdated`]. An earlier process with the same name and files may have set it.
    pub is_directory_outdated: bool,
    /// Of the directories that writers have reported since this one started, also those that they have replaced since.
    pub reported_checksums: BTreeSet<u64>,
    /// The highest of all writers. Each repeats it, so it is lost only once all writers and log servers have restarted.
    pub answered_timeline: u32,
}

impl Reports {
    pub fn create_request(&self, writer_name: &str) -> Option<WriterRequest> {
        Some(WriterRequest::Report(WriterReport {
            writer_name: writer_name.to_owned(),
            directory_checksum: self.directory_checksum?,
            is_directory_outdated: self.is_directory_outdated,
            answered_timeline: self.answered_timeline,
        }))
    }

    pub fn add_reports(&mut self, writer_name: &str, reports: &[WriterReport]) {
        for report in reports {
            if report.writer_name == writer_name && Some(report.directory_checksum) == self.directory_checksum {
                self.is_directory_outdated |= report.is_directory_outdated;
            }
            self.reported_checksums.insert(report.directory_checksum);
            self.answered_timeline = self.answered_timeline.max(report.answered_timeline);
        }
    }

    /// Forgets what belongs to a log that has been replaced.
    pub fn clear_log_state(&mut self) {
        *self = Self { directory_checksum: self.directory_checksum, ..Self::default() };
    }
}

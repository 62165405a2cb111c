//! Keeps the newest `WriterReport` of each writer, also of one that has stopped, for the other writers.
//!
//! The checksums are also stored, so that a deploy supersedes the directory of a writer that stopped before a restart.

use livejoin_cluster::{Environment, LinkId};
use livejoin_protocol::writer::{WriterReport, WriterResponse};

use crate::disk::JobHandle;
use crate::storage::{DirectoryChecksum, Storage, write_directory_checksums};
use crate::{FileSystem, Lane};

/// Beyond this, the report that has not changed for longest is dropped.
const REPORT_COUNT_MAX: usize = 256;

#[derive(Default)]
pub struct WriterReports {
    reports: Vec<WriterReport>,
    change_count: u64,
    stored_checksums: Vec<DirectoryChecksum>,
    write_job: Option<JobHandle<()>>,
}

impl WriterReports {
    pub fn restore(stored_checksums: Vec<DirectoryChecksum>) -> Self {
        let create_report = |stored: &DirectoryChecksum| WriterReport {
            writer_name: stored.writer_name.clone(),
            directory_checksum: stored.checksum,
            is_directory_outdated: stored.is_outdated,
            answered_timeline: 0,
        };
        let reports: Vec<_> = stored_checksums.iter().map(create_report).collect();
        Self { change_count: reports.len() as u64, reports, stored_checksums, write_job: None }
    }

    /// Starts at most one write at a time, so it must be called repeatedly.
    pub fn store_checksums(&mut self, storage: &Storage) {
        JobHandle::take_result(&mut self.write_job);
        let create_checksum = |report: &WriterReport| DirectoryChecksum {
            writer_name: report.writer_name.clone(),
            checksum: report.directory_checksum,
            is_outdated: report.is_directory_outdated,
        };
        let checksums: Vec<_> = self.reports.iter().map(create_checksum).collect();
        if checksums != self.stored_checksums && self.write_job.is_none() && storage.quarantine.is_directory_writable()
        {
            self.stored_checksums.clone_from(&checksums);
            let job = move |file_system: &dyn FileSystem| write_directory_checksums(file_system, &checksums);
            self.write_job = Some(storage.submit_job(Lane::Maintenance, job));
        }
    }

    pub fn add_report(&mut self, mut report: WriterReport) {
        let is_same_directory = |other: &&WriterReport| {
            other.writer_name == report.writer_name && other.directory_checksum == report.directory_checksum
        };
        report.is_directory_outdated |=
            self.reports.iter().filter(is_same_directory).any(|it| it.is_directory_outdated);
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

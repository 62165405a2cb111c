//! Keeps the manifest up to date, with one job at a time, and deletes the files that it no longer needs.

mod format;
mod recovery;

use std::io;
use std::sync::mpsc;
use std::time::Instant;

pub(crate) use format::{InputRecord, Record, RecordBuffer};
use format::{ManifestContent, ManifestEnd, encode_header};
use livejoin_disk::Lane;
pub(crate) use recovery::Recovery;
use recovery::{read_manifest, recover_inputs};

use crate::catalog::Catalog;
use crate::file::{FORMAT_VERSION, JobContext, format_file_name};
use crate::jobs::{Completion, Jobs};

const FILE_NAME: &str = "manifest";
/// The manifest is rewritten without its outdated records when it has grown to this many times its size.
const GROWTH_FACTOR_MAX: u64 = 4;
const REWRITTEN_BYTES_MIN: u64 = 64 << 10;

pub(crate) enum ManifestCompletion {
    Recovered(Recovery),
    Written(ManifestFile),
    /// The file is as before, and still needs the records.
    Failed(RecordBuffer, io::Error),
    /// The file does not hold what was written to it.
    Corrupt,
}

#[derive(Clone, Copy)]
pub(crate) struct ManifestFile {
    end: ManifestEnd,
    /// The file's length after it was last written whole.
    initial_bytes: u64,
}

pub(crate) struct ManifestWriter {
    identity: [u8; 16],
    /// `None` if the next write must replace the file.
    file: Option<ManifestFile>,
    is_job_running: bool,
    /// Whether the running job was started for an earlier identity.
    is_job_outdated: bool,
    next_write_at: Option<Instant>,
    unused_files: Vec<u64>,
    unused_file_receiver: mpsc::Receiver<u64>,
}

impl ManifestWriter {
    pub fn new(identity: [u8; 16], unused_file_receiver: mpsc::Receiver<u64>, jobs: &Jobs) -> Self {
        jobs.submit(Lane::Journal, move |context| {
            Completion::Manifest(ManifestCompletion::Recovered(recover_inputs(identity, context)))
        });
        Self {
            identity,
            file: None,
            is_job_running: true,
            is_job_outdated: false,
            next_write_at: None,
            unused_files: Vec::new(),
            unused_file_receiver,
        }
    }

    /// Starts an empty manifest.
    pub fn replace_identity(&mut self, identity: [u8; 16]) {
        self.identity = identity;
        self.file = None;
        self.is_job_outdated = self.is_job_running;
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.next_write_at.filter(|_| !self.is_job_running)
    }

    pub fn poll(&mut self, now: Instant, catalog: &mut Catalog, jobs: &Jobs) {
        self.unused_files.extend(self.unused_file_receiver.try_iter());
        if self.is_job_running || (catalog.records.is_empty() && self.unused_files.is_empty()) {
            return;
        }
        if now < *self.next_write_at.get_or_insert(now + jobs.shared.config.manifest_interval) {
            return;
        }
        self.next_write_at = None;
        self.is_job_running = true;
        let records = std::mem::take(&mut catalog.records);
        let unused_files = std::mem::take(&mut self.unused_files);
        let Self { identity, file, .. } = *self;
        jobs.submit(Lane::Journal, move |context| {
            let completion = write_records(file, identity, records, context);
            // The files go even if the manifest still names them, since a full disk may need their space first.
            unused_files.into_iter().for_each(|number| _ = context.file_system.remove_file(&format_file_name(number)));
            Completion::Manifest(completion)
        });
    }

    /// Returns the inputs of an earlier process, if the job was the one that reads them.
    pub fn handle_completion(
        &mut self,
        completion: ManifestCompletion,
        catalog: &mut Catalog,
        jobs: &Jobs,
    ) -> Option<Recovery> {
        self.is_job_running = false;
        let is_outdated = std::mem::take(&mut self.is_job_outdated);
        match completion {
            ManifestCompletion::Recovered(_) if is_outdated => return Some(Recovery::default()),
            _ if is_outdated => {}
            ManifestCompletion::Recovered(recovery) => return Some(recovery),
            ManifestCompletion::Written(file) => self.file = Some(file),
            ManifestCompletion::Failed(mut records, error) => {
                tracing::warn!(%error, "cannot write the manifest of the store");
                jobs.shared.config.metrics.write_errors.inc();
                records.0.append(&mut catalog.records.0);
                catalog.records = records;
            }
            ManifestCompletion::Corrupt => {
                self.file = None;
                catalog.record_all_inputs();
            }
        }
        None
    }
}

fn write_records(
    file: Option<ManifestFile>,
    identity: [u8; 16],
    records: RecordBuffer,
    context: JobContext<'_>,
) -> ManifestCompletion {
    let result = match file {
        None => replace_file(identity, &[&records], context),
        Some(file) if file.end.offset > (file.initial_bytes * GROWTH_FACTOR_MAX).max(REWRITTEN_BYTES_MIN) => {
            let content = ManifestContent::decode(&read_manifest(context), identity);
            if content.end != Some(file.end) {
                return ManifestCompletion::Corrupt;
            }
            replace_file(identity, &[&content.encode(), &records], context)
        }
        Some(mut file) => {
            let offset = file.end.offset;
            context.file_system.write_range(FILE_NAME, offset, &file.end.encode_frame(&records)).map(|()| file)
        }
    };
    result.map_or_else(|error| ManifestCompletion::Failed(records, error), ManifestCompletion::Written)
}

fn replace_file(identity: [u8; 16], frames: &[&RecordBuffer], context: JobContext<'_>) -> io::Result<ManifestFile> {
    let mut bytes = encode_header(FORMAT_VERSION, identity);
    let mut end = ManifestEnd::from_header(&bytes);
    frames.iter().for_each(|records| bytes.extend(end.encode_frame(records)));
    context.file_system.write_file(FILE_NAME, &[&bytes])?;
    Ok(ManifestFile { end, initial_bytes: end.offset })
}

//! Runs work on the disk's threads, and collects the results in the order of their completion.

use std::cell::Cell;
use std::sync::{Arc, mpsc};

use livejoin_data::InputId;
use livejoin_disk::{Disk, Lane};

use crate::error::Result;
use crate::file::{JobContext, SharedState};
use crate::history::{HistoryId, HistoryOutput};
use crate::journal::{JournalFile, WriteBuffers};
use crate::layer::{Layer, Layers};
use crate::load::{Chunk, WrittenChunk};
use crate::manifest::ManifestCompletion;
use crate::merge::MergedLayers;
use crate::read::CompletedRead;

pub(crate) enum Completion {
    Manifest(ManifestCompletion),
    JournalWritten(Option<JournalFile>, WriteBuffers),
    JournalExpired,
    Reads(Vec<CompletedRead>),
    /// A read for which an index had to be built.
    Index(CompletedRead),
    /// A job of `IndexBuilds`.
    IndexBuild {
        input: InputId,
        result: Result<bool>,
    },
    Chunk {
        input: InputId,
        load_id: u64,
        chunk: Chunk,
        result: Result<WrittenChunk>,
    },
    Load {
        input: InputId,
        load_id: u64,
        result: Result<Layers>,
    },
    History {
        id: HistoryId,
        chunk_bytes: usize,
        result: Result<HistoryOutput>,
    },
    Merge {
        input: InputId,
        job_id: u64,
        result: Result<MergedLayers>,
    },
    Compaction {
        input: InputId,
        job_id: u64,
        result: Result<Option<Arc<Layer>>>,
    },
}

pub(crate) struct Jobs {
    pub shared: Arc<SharedState>,
    disk: Box<dyn Disk>,
    sender: mpsc::Sender<Completion>,
    receiver: mpsc::Receiver<Completion>,
}

impl Jobs {
    pub fn new(disk: Box<dyn Disk>, shared: SharedState) -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { shared: Arc::new(shared), disk, sender, receiver }
    }

    pub fn submit(&self, lane: Lane, job: impl FnOnce(JobContext<'_>) -> Completion + Send + 'static) {
        let shared = self.shared.clone();
        let sender = self.sender.clone();
        self.disk.submit_job(
            lane,
            Box::new(move |file_system| {
                _ = sender.send(job(JobContext { file_system, shared: &shared, immediate_fuel: None }))
            }),
        );
    }

    /// Returns a context for work on the caller's thread.
    pub fn create_nonblocking_context<'a>(&'a self, fuel: &'a Cell<usize>) -> JobContext<'a> {
        JobContext { file_system: self.disk.get_file_system(), shared: &self.shared, immediate_fuel: Some(fuel) }
    }

    pub fn take_completion(&self) -> Option<Completion> {
        self.receiver.try_recv().ok()
    }
}

impl Drop for Jobs {
    fn drop(&mut self) {
        self.shared.stop_jobs();
    }
}

//! A disk that outlives the storage which uses it, so that a server can start over without a new process.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::{Disk, FileSystem, Job, Lane};

#[derive(Clone)]
pub struct SharedDisk {
    disk: Arc<dyn Disk + Sync>,
    unfinished_job_count: Arc<AtomicUsize>,
}

impl SharedDisk {
    pub fn new(disk: impl Disk + Sync + 'static) -> Self {
        Self { disk: Arc::new(disk), unfinished_job_count: Arc::default() }
    }

    pub fn has_unfinished_jobs(&self) -> bool {
        self.unfinished_job_count.load(Ordering::Acquire) > 0
    }
}

impl Disk for SharedDisk {
    fn get_file_system(&self) -> &dyn FileSystem {
        self.disk.get_file_system()
    }

    fn submit_job(&self, lane: Lane, job: Job) {
        let unfinished_job_count = self.unfinished_job_count.clone();
        unfinished_job_count.fetch_add(1, Ordering::Relaxed);
        let counted_job: Job = Box::new(move |file_system| {
            job(file_system);
            unfinished_job_count.fetch_sub(1, Ordering::Release);
        });
        self.disk.submit_job(lane, counted_job);
    }
}

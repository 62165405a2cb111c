//! Builds the indexes that a deploy or an upgrade has added before their first read, so that a failover need not wait.
//!
//! One job runs at a time, and sorts one layer for one index. A read builds what it still lacks, so a failed job neither
//! pauses the other writes nor fails its input.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_data::InputId;
use livejoin_dataflow::StoredIndex;
use livejoin_disk::Lane;

use crate::StoreError;
use crate::catalog::Catalog;
use crate::error::Result;
use crate::jobs::{Completion, Jobs};
use crate::layer::Layer;

/// A job needs this many times the size of its layer as free space. Its sort writes the rows twice, and the rest remains for
/// merges and for other users of the disk.
const FREE_SPACE_FACTOR: u64 = 4;
const RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct IndexBuilds {
    /// The inputs that lacked a run when they were scheduled.
    inputs: BTreeSet<InputId>,
    /// The inputs whose last job had no space. They wait for `retry_at`, and the others continue.
    postponed_inputs: BTreeSet<InputId>,
    is_job_running: bool,
    retry_at: Option<Instant>,
}

impl IndexBuilds {
    /// Must follow each change of the layout of `input`, and each job that wrote layers with an earlier layout.
    pub fn schedule_input(&mut self, input: InputId, catalog: &Catalog) {
        self.inputs.extend(find_missing_run(input, catalog).map(|_| input));
    }

    pub fn get_retry_time(&self) -> Option<Instant> {
        self.retry_at
    }

    pub fn submit_job(&mut self, now: Instant, catalog: &Catalog, jobs: &Jobs) {
        if self.retry_at.take_if(|time| *time <= now).is_some() {
            self.inputs.append(&mut self.postponed_inputs);
        }
        while !self.is_job_running
            && let Some(input) = self.inputs.pop_first()
        {
            let Some((layer, index)) =
                find_missing_run(input, catalog).filter(|_| !self.postponed_inputs.contains(&input))
            else {
                continue;
            };
            self.is_job_running = true;
            // A read of this index waits for the job, so the job has the priority of that read.
            jobs.submit(Lane::Load, move |context| {
                let required_bytes = layer.get_file_bytes().saturating_mul(FREE_SPACE_FACTOR);
                let has_space = context.file_system.get_free_bytes().is_ok_and(|bytes| bytes >= required_bytes);
                let result = if has_space { layer.get_or_build_run(&index, context).map(|_| true) } else { Ok(false) };
                Completion::IndexBuild { input, result }
            });
        }
    }

    fn postpone_input(&mut self, input: InputId, now: Instant) {
        self.postponed_inputs.insert(input);
        self.retry_at.get_or_insert(now + RETRY_DELAY);
    }

    /// `result` is `Ok(false)` if the disk had too little free space.
    pub fn complete_job(&mut self, input: InputId, result: Result<bool>, now: Instant, catalog: &mut Catalog) {
        self.is_job_running = false;
        match result {
            Ok(true) => catalog.record_input(input),
            Ok(false) => {
                tracing::warn!(?input, retry_delay = ?RETRY_DELAY, "too little free disk space to build a new index");
                self.postpone_input(input, now);
            }
            Err(cause @ StoreError::Write { .. }) => {
                tracing::warn!(?input, %cause, retry_delay = ?RETRY_DELAY, "cannot write a new index");
                self.postpone_input(input, now);
            }
            Err(cause) => return tracing::warn!(?input, %cause, "cannot read the rows for a new index"),
        }
        self.schedule_input(input, catalog);
    }
}

/// Returns a layer of the current base of `input`, and an index of its layout for which that layer has no run.
fn find_missing_run(input: InputId, catalog: &Catalog) -> Option<(Arc<Layer>, StoredIndex)> {
    let (layout, layers) = (catalog.find_layout(input)?, catalog.find_layers(input)?);
    layout.indexes.iter().find_map(|index| {
        let layer = layers.iter().find(|layer| layer.find_run(index).is_none())?;
        Some((layer.clone(), index.clone()))
    })
}

//! Schedules merges and compactions.
//!
//! An input has at most one of each at a time. A compaction rewrites a range of layers, and merges meanwhile work above
//! that range, so neither changes the other's layers.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use livejoin_data::InputId;
use livejoin_disk::Lane;

use crate::catalog::{Base, Catalog};
use crate::error::Result;
use crate::jobs::{Completion, Jobs};
use crate::layer::{Layer, Layers};
use crate::merge::{LayerRewrite, MergedLayers, NetChanges, find_compaction_start, merge_changes};
use crate::{BaseVersion, StoreConfig};

/// Keeps the threads busy between two polls, and bounds the work that a full disk wastes.
const MERGE_JOBS_MAX: usize = 8;
/// Leaves threads of the lane to merges.
const COMPACTION_JOBS_MAX: usize = 2;

struct Compaction {
    job_id: u64,
    range: Range<usize>,
}

struct PendingMerge {
    parts: Vec<Bytes>,
    version: BaseVersion,
}

#[derive(Default)]
struct InputWork {
    /// A merge stays here until it has succeeded.
    changes: VecDeque<Arc<PendingMerge>>,
    merge_job_id: Option<u64>,
    compaction: Option<Compaction>,
    is_in_merge_queue: bool,
    is_in_compaction_queue: bool,
}

#[derive(Default)]
pub(crate) struct MergeQueue {
    inputs: BTreeMap<InputId, InputWork>,
    merge_queue: VecDeque<InputId>,
    compaction_queue: VecDeque<InputId>,
    merge_job_count: usize,
    compaction_job_count: usize,
    pending_merge_count: usize,
    last_job_id: u64,
}

impl MergeQueue {
    pub fn push_changes(&mut self, input: InputId, parts: Vec<Bytes>, version: BaseVersion) {
        let merge = PendingMerge { parts, version };
        self.inputs.entry(input).or_default().changes.push_back(Arc::new(merge));
        self.pending_merge_count += 1;
    }

    pub fn remove_input(&mut self, input: InputId) {
        self.pending_merge_count -= self.inputs.remove(&input).map_or(0, |work| work.changes.len());
    }

    /// Queues the work that a loaded input needs next.
    pub fn schedule_input(&mut self, input: InputId, catalog: &Catalog) {
        let Some(layers) = catalog.find_layout(input).and(catalog.find_layers(input)) else { return };
        let work = self.inputs.entry(input).or_default();
        if work.merge_job_id.is_some() {
            return;
        }
        if !work.is_in_compaction_queue && work.compaction.is_none() && find_compaction_start(layers).is_some() {
            work.is_in_compaction_queue = true;
            self.compaction_queue.push_back(input);
        }
        if !work.is_in_merge_queue && !work.changes.is_empty() {
            work.is_in_merge_queue = true;
            self.merge_queue.push_back(input);
        }
        if !work.is_in_merge_queue && !work.is_in_compaction_queue && work.compaction.is_none() {
            self.inputs.remove(&input);
        }
    }

    /// Returns the input of each merge that has ended without a job, because it had no changes.
    pub fn submit_jobs(&mut self, now: Instant, catalog: &mut Catalog, jobs: &Jobs) -> Vec<InputId> {
        while self.compaction_job_count < COMPACTION_JOBS_MAX
            && let Some(input) = self.compaction_queue.pop_front()
        {
            self.submit_compaction(input, catalog, jobs);
            self.schedule_input(input, catalog);
        }
        let mut merged_inputs = Vec::new();
        while self.merge_job_count < MERGE_JOBS_MAX
            && let Some(input) = self.merge_queue.pop_front()
        {
            let Some(work) = self.inputs.get_mut(&input).filter(|work| work.is_in_merge_queue) else { continue };
            work.is_in_merge_queue = false;
            if work.changes[0].parts.iter().all(Bytes::is_empty) {
                let layers = get_layers(catalog, input).clone();
                self.replace_base(input, layers, now, catalog, &jobs.shared.config);
                self.schedule_input(input, catalog);
                merged_inputs.push(input);
            } else {
                self.submit_merge(input, catalog, jobs);
            }
        }
        jobs.shared.config.metrics.pending_merges.set(self.pending_merge_count as i64);
        jobs.shared.config.metrics.running_compactions.set(self.compaction_job_count as i64);
        merged_inputs
    }

    /// Returns `None` if the input has been removed since the job started.
    pub fn complete_merge(
        &mut self,
        input: InputId,
        job_id: u64,
        result: Result<MergedLayers>,
        now: Instant,
        catalog: &mut Catalog,
        config: &StoreConfig,
    ) -> Option<Result<()>> {
        self.merge_job_count -= 1;
        self.inputs.get_mut(&input)?.merge_job_id.take_if(|id| *id == job_id)?;
        Some(result.map(|MergedLayers { absorbed_layer_count, layers: new_layers }| {
            let layers = get_layers(catalog, input);
            let layers = replace_layers(layers, layers.len() - absorbed_layer_count..layers.len(), &new_layers);
            self.replace_base(input, layers, now, catalog, config);
        }))
    }

    pub fn complete_compaction(
        &mut self,
        input: InputId,
        job_id: u64,
        result: Result<Option<Arc<Layer>>>,
        catalog: &mut Catalog,
        config: &StoreConfig,
    ) -> Result<()> {
        self.compaction_job_count -= 1;
        let compaction = self.inputs.get_mut(&input).and_then(|work| work.compaction.take_if(|it| it.job_id == job_id));
        if let Some(Compaction { range, .. }) = compaction {
            catalog.set_layers(input, replace_layers(get_layers(catalog, input), range, result?.as_slice()));
            config.metrics.compactions.inc();
        }
        Ok(())
    }

    fn submit_merge(&mut self, input: InputId, catalog: &Catalog, jobs: &Jobs) {
        self.merge_job_count += 1;
        self.last_job_id += 1;
        let job_id = self.last_job_id;
        let work = self.inputs.get_mut(&input).expect("a queued merge has work");
        work.merge_job_id = Some(job_id);
        let first_absorbable = work.compaction.as_ref().map_or(0, |compaction| compaction.range.end);
        let changes = work.changes[0].clone();
        let layout = catalog.find_layout(input).expect("only an adopted input is queued").clone();
        let layers = get_layers(catalog, input).clone();
        jobs.submit(Lane::Maintenance, move |context| {
            let result = merge_changes(&layout, &layers, first_absorbable, &changes.parts, context);
            Completion::Merge { input, job_id, result }
        });
    }

    fn submit_compaction(&mut self, input: InputId, catalog: &Catalog, jobs: &Jobs) {
        let Some(work) = self.inputs.get_mut(&input).filter(|work| work.is_in_compaction_queue) else { return };
        work.is_in_compaction_queue = false;
        let layers = get_layers(catalog, input).clone();
        // A running merge may absorb any layer. Its end schedules the compaction again.
        let Some(start) = find_compaction_start(&layers).filter(|_| work.merge_job_id.is_none()) else { return };
        self.compaction_job_count += 1;
        self.last_job_id += 1;
        let job_id = self.last_job_id;
        work.compaction = Some(Compaction { job_id, range: start..layers.len() });
        let layout = catalog.find_layout(input).expect("only an adopted input is queued").clone();
        jobs.submit(Lane::Maintenance, move |context| {
            let changes = NetChanges::default();
            let rewrite = LayerRewrite {
                layout: &layout,
                layers: &layers[start..],
                changes: &changes,
                replacing_ids: None,
                is_bottom: start == 0,
            };
            Completion::Compaction { input, job_id, result: rewrite.write_file(context) }
        });
    }

    /// Ends the oldest merge of `input`.
    fn replace_base(
        &mut self,
        input: InputId,
        layers: Layers,
        now: Instant,
        catalog: &mut Catalog,
        config: &StoreConfig,
    ) {
        let changes = self.inputs.get_mut(&input).and_then(|work| work.changes.pop_front());
        let base = Base { version: changes.expect("a merge has its changes").version, layers };
        catalog.replace_base(input, base, now, config);
        self.pending_merge_count -= 1;
        config.metrics.merges.inc();
    }
}

fn get_layers(catalog: &Catalog, input: InputId) -> &Layers {
    catalog.find_layers(input).expect("the work of an input ends with it")
}

fn replace_layers(layers: &Layers, range: Range<usize>, replacement: &[Arc<Layer>]) -> Layers {
    layers[..range.start].iter().chain(replacement).chain(&layers[range.end..]).cloned().collect()
}

//! Prefetch hints for the state of a circuit, in the order of their dependencies. None has any other effect.

use slab::Slab;
use smallvec::SmallVec;

use super::{Circuit, Resources};
use crate::arrangement::{Arrangement, IndexKey};
use crate::collections::{BATCH_LENGTH, prefetch_front, prefetch_value};
use crate::hash::KeyedHasher;
use crate::operator::Buffers;
use crate::operator::delta_join::{LeftProbes, RightProbes};
use crate::operator::scan::Scan;
use crate::program::StepKind;
use crate::tuple::RowChange;

/// Scans, each with the hash of a key that an update changes.
pub(crate) type ScanProbes<'a> = SmallVec<[(&'a Scan, u32); 4 * BATCH_LENGTH]>;

impl Circuit {
    #[inline]
    pub fn prefetch_operators(&self, resources: &Resources) {
        self.inputs.iter().for_each(|input| prefetch_value(&resources.arrangements[input.arrangement]));
        prefetch_front(&self.scans);
        prefetch_front(&self.delta_joins);
        self.bindings.prefetch_scopes();
    }

    #[inline]
    pub fn prefetch_bindings(&self, resources: &Resources) {
        for input in &self.inputs {
            resources.arrangements[input.arrangement].history.prefetch_end();
            resources.arrangements[input.arrangement].prefetch_indexes();
        }
        self.scans.iter().for_each(Scan::prefetch_bindings);
        self.bindings.prefetch_views();
    }

    /// Covers the next batch of each input.
    #[inline]
    pub fn prefetch_updated_rows(&self, resources: &Resources) {
        for input in &self.inputs {
            resources.arrangements[input.arrangement].history.prefetch_rows(input.get_next_batch());
        }
    }

    /// Adds the keys that the next batch of each input changes in the lookups of delta joins, and in scans.
    #[inline]
    pub fn add_right_probes<'a>(
        &'a self,
        join_probes: &mut RightProbes<'a>,
        scan_probes: &mut ScanProbes<'a>,
        resources: &mut Resources,
    ) {
        for (input, definition) in self.inputs.iter().zip(&self.program.inputs) {
            let history = &resources.arrangements[input.arrangement].history;
            for update in history.iter_relevant_updates(input.get_next_batch(), definition.layout.get_read_columns()) {
                // Most updates keep their keys.
                let Some(row) = update.new.as_ref().or(update.old.as_ref()) else { continue };
                let mut hash_key = |key: &IndexKey| key.hash_row(row, &resources.hasher, &mut resources.buffers.bytes);
                for &(step, lookup_index) in &definition.readers {
                    match self.program.steps[step].kind {
                        StepKind::DeltaJoin(join) => {
                            let hash = hash_key(&self.program.delta_joins[join].lookups[lookup_index].index.key);
                            join_probes.add_key(&self.delta_joins[join], lookup_index, hash);
                        }
                        StepKind::Scan(scan) => {
                            scan_probes.push((&self.scans[scan], hash_key(&self.program.scans[scan].index.key)));
                        }
                        _ => {}
                    }
                }
            }
        }
    }

    /// Adds the next batch of the first step that has work, if that is a delta join.
    #[inline]
    pub fn add_left_probes<'a>(
        &'a self,
        probes: &mut LeftProbes<'a>,
        arrangements: &'a Slab<Arrangement>,
        buffers: &mut Buffers,
        hasher: &KeyedHasher,
    ) {
        let mut steps = self.program.steps.iter().zip(&self.queues);
        if let Some((step, queue)) = steps.find(|(_, queue)| queue.has_work())
            && let StepKind::DeltaJoin(join) = step.kind
        {
            let join = (&self.delta_joins[join], &self.program.delta_joins[join]);
            let keys = buffers.left_keys.get_or_insert_default();
            keys.compute_keys(join.1, queue.changes.iter(), (&self.bindings, step.output_scope), hasher);
            probes.add_changes(join, queue.changes.iter(), keys, (&self.inputs[..], arrangements));
        }
    }

    /// Returns the changes of root bindings, if they are complete and at most one batch.
    #[inline]
    pub fn iter_small_output(&self) -> Option<impl Iterator<Item = &RowChange>> {
        let changes = &self.queues[self.program.steps.len()].changes;
        (!self.has_work() && changes.len() <= BATCH_LENGTH).then(|| changes.iter())
    }
}

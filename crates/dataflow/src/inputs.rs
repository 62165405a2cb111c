//! The set of arrangements: loading, updates, layouts and compaction.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{Change, InputId, PartitionId, Schema};
use livejoin_progress::Version;
use rustc_hash::FxHashMap;

use crate::arrangement::{Arrangement, ChangeBatch, Layout, RecordId, Residency};
use crate::circuit::Resources;
use crate::collections::{Slot, prefetch_value};
use crate::compaction::Compactor;
use crate::empty_input::EmptyInput;
use crate::program::{InputKind, Program};
use crate::storage::UnmergedChanges;
use crate::tuple::Source;
use crate::{DataflowError, Limits};

#[derive(Default)]
pub(crate) struct Inputs {
    /// Keys into [`Resources::arrangements`].
    arrangements: FxHashMap<InputId, usize>,
    /// The loaded inputs that get an arrangement at their first use.
    empty_inputs: BTreeMap<InputId, EmptyInput>,
    layouts: FxHashMap<InputKind, Arc<Layout>>,
    /// The inputs whose indexes still follow an earlier application.
    unindexed_inputs: Vec<InputId>,
    compactor: Compactor,
    history_bytes: usize,
    /// The rows of removed inputs. Later steps free them, since an input can have millions.
    discarded_rows: Vec<Vec<Source>>,
    /// Must be applied before an arrangement is read, compacted or removed.
    staged_changes: ChangeBatch,
}

/// Returns the columns and indexes that `programs` need of each input.
pub(crate) fn merge_layouts<'a>(programs: impl Iterator<Item = &'a Program>) -> FxHashMap<InputKind, Arc<Layout>> {
    let mut layouts = FxHashMap::<InputKind, Layout>::default();
    for program in programs {
        program.inputs.iter().for_each(|input| layouts.entry(input.kind).or_default().merge(&input.layout));
        for (kind, layout) in program.shapes.iter().flat_map(|shapes| &shapes.layouts) {
            layouts.entry(*kind).or_default().merge(layout);
        }
    }
    layouts.into_iter().map(|(kind, layout)| (kind, Arc::new(layout))).collect()
}

impl Inputs {
    /// Each input that `programs` or a pending deploy of `schema` read loses the columns that neither reads. Any other input keeps
    /// all, since it may be read again.
    pub fn set_programs<'a>(
        &mut self,
        programs: impl Iterator<Item = &'a Program>,
        schema: &Schema,
        resources: &mut Resources,
    ) {
        self.apply_staged_changes(resources);
        self.layouts = merge_layouts(programs);
        for input in &schema.upcoming_inputs {
            let layout = self.layouts.entry(InputKind { table: input.table, is_confined: input.is_confined });
            Arc::make_mut(layout.or_default()).add_columns(input.columns.iter().copied());
        }
        self.unindexed_inputs = self.arrangements.keys().copied().collect();
        // The streams of a table share their layouts. An entry keeps its key's address from being reused.
        let mut intersections = FxHashMap::default();
        let mut narrow_layout = |input: InputId, previous: &Arc<Layout>| {
            let kind = InputKind::from_input(input);
            let Some(layout) = self.layouts.get(&kind) else { return previous.clone() };
            if previous.has_columns_of(layout) {
                return layout.clone();
            }
            let create_entry = || (previous.clone(), Arc::new(layout.intersect_columns(previous)));
            intersections.entry((kind, Arc::as_ptr(previous))).or_insert_with(create_entry).1.clone()
        };
        for (&input, &number) in &self.arrangements {
            let arrangement = &mut resources.arrangements[number];
            arrangement.narrow_layout(narrow_layout(input, arrangement.get_readable_layout()));
        }
        for (&input, empty_input) in &mut self.empty_inputs {
            empty_input.layout = narrow_layout(input, &empty_input.layout);
        }
    }

    pub fn find_arrangement(&self, input: InputId) -> Option<usize> {
        self.arrangements.get(&input).copied()
    }

    /// As `find_arrangement`, and creates the arrangement of an empty input.
    #[inline]
    pub fn ensure_arrangement(&mut self, input: InputId, resources: &mut Resources) -> Option<usize> {
        self.find_arrangement(input).or_else(|| self.expand_empty_input(input, resources))
    }

    #[cold]
    fn expand_empty_input(&mut self, input: InputId, resources: &mut Resources) -> Option<usize> {
        let arrangement = self.empty_inputs.remove(&input)?.into_arrangement(input, resources);
        let arrangement = resources.arrangements.insert(arrangement);
        self.arrangements.insert(input, arrangement);
        Some(arrangement)
    }

    /// Panics unless `input` is loading or loaded.
    pub fn get_readable_layout(&self, input: InputId, resources: &Resources) -> Arc<Layout> {
        match self.find_arrangement(input) {
            Some(arrangement) => resources.arrangements[arrangement].get_readable_layout().clone(),
            None => self.empty_inputs[&input].layout.clone(),
        }
    }

    pub fn get_input_count(&self) -> usize {
        self.arrangements.len() + self.empty_inputs.len()
    }

    pub fn get_history_bytes(&self) -> usize {
        self.history_bytes
    }

    pub fn get_oldest_history_version(&self) -> Option<Version> {
        self.compactor.get_oldest_version()
    }

    pub fn list_stale_inputs(&self, resources: &Resources) -> Vec<InputId> {
        let is_stale = |it: &InputId| !self.get_readable_layout(*it, resources).has_columns_of(&self.get_layout(*it));
        let mut stale_inputs: Vec<_> =
            self.arrangements.keys().chain(self.empty_inputs.keys()).copied().filter(is_stale).collect();
        stale_inputs.sort_unstable();
        stale_inputs
    }

    /// Returns the arrangement of each input of `program`, if they are all loaded and hold the columns that it reads.
    pub fn resolve_inputs(
        &mut self,
        program: &Program,
        partition: PartitionId,
        resources: &mut Resources,
    ) -> Result<Vec<usize>, DataflowError> {
        let arrangements = program.inputs.iter().map(|definition| {
            let input = definition.kind.get_input(partition);
            let (arrangement, _) = self.find_loaded(input, resources)?;
            let has_columns =
                resources.arrangements[arrangement].get_readable_layout().has_columns_of(&definition.layout);
            has_columns.then_some(arrangement).ok_or(DataflowError::StaleInput { input })
        });
        arrangements.collect()
    }

    pub fn load_rows<'a>(&mut self, input: InputId, rows: impl Iterator<Item = Change<'a>>, resources: &mut Resources) {
        let arrangement = self.ensure_loading(input, resources);
        rows.for_each(|row| self.stage_change(arrangement, None, row, resources));
        self.apply_staged_changes(resources);
    }

    /// Removes an arrangement that belongs to no input. Later steps free its rows.
    pub fn discard_arrangement(&mut self, arrangement: usize, resources: &mut Resources) {
        self.discarded_rows.push(resources.arrangements.remove(arrangement).into_rows());
    }

    pub fn queue_index_update(&mut self, input: InputId) {
        self.unindexed_inputs.push(input);
    }

    pub fn finish_load(&mut self, input: InputId, version: Version, oldest_position: u64, resources: &mut Resources) {
        let arrangement = self.ensure_loading(input, resources);
        if matches!(input, InputId::Stream(_)) && resources.arrangements[arrangement].get_row_count() == 0 {
            self.arrangements.remove(&input);
            let layout = resources.arrangements.remove(arrangement).get_readable_layout().clone();
            self.empty_inputs.insert(input, EmptyInput { layout, version, oldest_position, is_base_complete: None });
        } else {
            resources.arrangements[arrangement].finish_load(version, oldest_position);
        }
    }

    pub fn attach_base(&mut self, input: InputId, is_complete: bool, resources: &mut Resources) {
        if let Some(empty_input) = self.empty_inputs.get_mut(&input) {
            empty_input.is_base_complete = Some(is_complete);
            return;
        }
        let (arrangement, _) = self.find_loaded(input, resources).expect("a base is attached to a loaded input");
        let arrangement = &mut resources.arrangements[arrangement];
        assert!(
            arrangement.history.get_end() == 0 && arrangement.readers.is_empty(),
            "input {input:?} is already in use"
        );
        arrangement.attach_base(Residency::new(input, is_complete, resources.shared_residency.clone()));
    }

    pub fn start_merge(&mut self, input: InputId, resources: &mut Resources) -> Option<UnmergedChanges> {
        let arrangement = self.ensure_arrangement(input, resources)?;
        resources.arrangements[arrangement].start_merge()
    }

    /// Discards about `update_count` of the oldest updates of `input`, and none above `through`. Returns whether its history is empty.
    pub fn compact_input(
        &mut self,
        input: InputId,
        update_count: usize,
        through: Option<Version>,
        resources: &mut Resources,
    ) -> bool {
        self.apply_staged_changes(resources);
        let arrangement = self.ensure_arrangement(input, resources).expect("the input is loaded");
        let arrangement = &mut resources.arrangements[arrangement];
        if let Some(version) = arrangement.history.find_version_of_prefix(update_count) {
            let version = through.map_or(version, |through| version.min(through));
            self.history_bytes -= self.compactor.compact_arrangement(arrangement, version);
        }
        arrangement.history.get_first_record_version().is_none()
    }

    pub fn skip_changes(&mut self, input: InputId, version: Version, oldest_position: u64, resources: &mut Resources) {
        let arrangement = self.ensure_arrangement(input, resources).expect("the input is loaded");
        let arrangement = &mut resources.arrangements[arrangement];
        assert!(
            arrangement.history.get_first_record_version().is_none() && arrangement.readers.is_empty(),
            "input {input:?} is in use"
        );
        let empty_arrangement = arrangement.create_empty_copy();
        self.discarded_rows.push(std::mem::replace(arrangement, empty_arrangement).into_rows());
        arrangement.finish_load(version, oldest_position);
        self.attach_base(input, false, resources);
    }

    pub fn finish_merge(&mut self, input: InputId, resources: &mut Resources) {
        self.apply_staged_changes(resources);
        let arrangement = self.ensure_arrangement(input, resources).expect("the input is loaded");
        resources.arrangements[arrangement].finish_merge();
    }

    pub fn remove_input(&mut self, input: InputId, resources: &mut Resources) {
        self.apply_staged_changes(resources);
        self.empty_inputs.remove(&input);
        if let Some(arrangement) = self.arrangements.remove(&input) {
            let arrangement = resources.arrangements.remove(arrangement);
            self.history_bytes -= arrangement.history.get_retained_bytes();
            self.discarded_rows.push(arrangement.into_rows());
        }
    }

    /// Returns the encoded changes that restore the rows of `input` at `position`, which the caller must apply next.
    pub fn start_rewind(
        &mut self,
        input: InputId,
        position: u64,
        limits: &Limits,
        resources: &mut Resources,
    ) -> Result<Vec<u8>, DataflowError> {
        self.apply_staged_changes(resources);
        let (arrangement, _) = self.find_loaded(input, resources)?;
        if !resources.arrangements[arrangement].require_old_rows(position, limits, &resources.hasher) {
            return Err(DataflowError::AwaitingRows { input });
        }
        resources.arrangements[arrangement].start_rewind(position).ok_or(DataflowError::NotRetained { input, position })
    }

    /// Makes `version` the newest one of `input`, and returns its arrangement.
    #[inline]
    pub fn start_record(
        &mut self,
        input: InputId,
        version: Version,
        resources: &mut Resources,
    ) -> Result<usize, DataflowError> {
        let (arrangement, newest_version) = self.find_loaded(input, resources)?;
        if version <= newest_version {
            return Err(DataflowError::UpdateBelowFrontier { input, version, newest_version });
        }
        resources.arrangements[arrangement].newest_version = Some(version);
        Ok(arrangement)
    }

    /// Stages changes of the newest record, and visits the instances that they may affect.
    #[inline]
    pub fn apply_changes<'a>(
        &mut self,
        arrangement: usize,
        record: RecordId,
        changes: impl Iterator<Item = Change<'a>>,
        resources: &mut Resources,
        mut visit_instance: impl FnMut(Slot),
    ) {
        let mut changes = changes.peekable();
        if changes.peek().is_none() {
            return;
        }
        // Changes that are still staged lie above this cursor, but an arrangement with watchers has none.
        let start = resources.arrangements[arrangement].history.get_end();
        self.compactor.add_record(arrangement, &mut resources.arrangements[arrangement], record.version);
        changes.for_each(|change| self.stage_change(arrangement, Some(record), change, resources));
        resources.arrangements[arrangement].readers.iter().copied().for_each(&mut visit_instance);
        // Watchers are found by the keys of the old rows too.
        if resources.arrangements[arrangement].has_watchers() {
            self.apply_staged_changes(resources);
            resources.arrangements[arrangement].visit_watchers(start, &resources.hasher, visit_instance);
        }
    }

    pub fn apply_staged_changes(&mut self, resources: &mut Resources) {
        self.history_bytes += self.staged_changes.apply_staged(&mut resources.arrangements, &resources.hasher);
    }

    #[inline]
    fn stage_change(
        &mut self,
        arrangement: usize,
        record: Option<RecordId>,
        change: Change<'_>,
        resources: &mut Resources,
    ) {
        let target = (arrangement, &resources.arrangements[arrangement]);
        self.staged_changes.stage_change(target, record, change, &resources.hasher);
        if self.staged_changes.is_full() {
            self.apply_staged_changes(resources);
        }
    }

    pub fn compact(&mut self, through: Version, history_bytes_max: usize, resources: &mut Resources) {
        self.apply_staged_changes(resources);
        self.compactor.compact_histories(
            &mut resources.arrangements,
            through,
            &mut self.history_bytes,
            history_bytes_max,
        );
    }

    /// Brings indexes up to the current application, for about `fuel` rows.
    pub fn update_indexes(&mut self, resources: &mut Resources, mut fuel: usize) {
        while let Some(&input) = self.unindexed_inputs.last().filter(|_| fuel > 0) {
            if let Some(arrangement) = self.find_arrangement(input) {
                let (layout, readable_layout) = (self.get_layout(input), self.get_readable_layout(input, resources));
                let is_stale = !readable_layout.has_columns_of(&layout);
                resources.arrangements[arrangement].replace_indexes(if is_stale { &readable_layout } else { &layout });
                if !resources.arrangements[arrangement].build_indexes(&resources.hasher, &mut fuel) {
                    return;
                }
            }
            self.unindexed_inputs.pop();
            fuel = fuel.saturating_sub(self.get_layout(input).iter_indexes().count().max(1));
        }
    }

    /// Frees up to `row_count_max` rows of removed inputs.
    pub fn free_discarded_rows(&mut self, mut row_count_max: usize) {
        while let Some(rows) = self.discarded_rows.pop_if(|rows| rows.len() <= row_count_max) {
            row_count_max -= rows.len();
        }
        if let Some(rows) = self.discarded_rows.last_mut() {
            rows.truncate(rows.len() - row_count_max);
        }
    }

    pub fn has_discarded_rows(&self) -> bool {
        !self.discarded_rows.is_empty()
    }

    pub fn has_background_work(&self) -> bool {
        !self.unindexed_inputs.is_empty() || self.has_discarded_rows()
    }

    pub fn get_layout(&self, input: InputId) -> Arc<Layout> {
        self.layouts.get(&InputKind::from_input(input)).cloned().unwrap_or_default()
    }

    /// Returns the arrangement of a loaded input, and its newest version.
    #[inline]
    pub fn find_loaded(
        &mut self,
        input: InputId,
        resources: &mut Resources,
    ) -> Result<(usize, Version), DataflowError> {
        let arrangement = self.ensure_arrangement(input, resources);
        let newest_version = arrangement.and_then(|arrangement| {
            prefetch_value(&resources.arrangements[arrangement]);
            resources.arrangements[arrangement].newest_version
        });
        arrangement.zip(newest_version).ok_or(DataflowError::InputNotLoaded { input })
    }

    fn ensure_loading(&mut self, input: InputId, resources: &mut Resources) -> usize {
        assert!(self.find_loaded(input, resources).is_err(), "input {input:?} must be dropped before it is reloaded");
        let layout = self.get_layout(input);
        *self.arrangements.entry(input).or_insert_with(|| resources.arrangements.insert(Arrangement::new(layout)))
    }
}

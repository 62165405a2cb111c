//! The set of arrangements: loading, updates, layouts and compaction.

use std::collections::VecDeque;
use std::rc::Rc;

use livejoin_data::{Change, InputId, PartitionId};
use livejoin_progress::Version;
use rustc_hash::FxHashMap;

use crate::DataflowError;
use crate::arrangement::{Arrangement, ChangeBatch, History, Layout, RecordId};
use crate::circuit::Resources;
use crate::collections::{BATCH_LENGTH, Slot, prefetch_value};
use crate::program::{InputKind, Program};
use crate::stored_row::StoredRow;
use crate::tuple::Source;

const RELEASED_ROWS_PER_BATCH: usize = 4 * BATCH_LENGTH;
const RETAINED_RELEASED_ROWS_MAX: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Inputs {
    /// Keys into [`Resources::arrangements`].
    arrangements: FxHashMap<InputId, usize>,
    layouts: FxHashMap<InputKind, Rc<Layout>>,
    /// The inputs whose indexes still follow an earlier application.
    unindexed_inputs: Vec<InputId>,
    /// Every retained record of every input, in arrival order, with its arrangement. If that key was reused, the entry
    /// compacts another input through the same version, which is always allowed.
    compaction_queue: VecDeque<(Version, usize)>,
    /// The old and new row of each discarded update. Empty between compactions.
    released_rows: Vec<[Option<StoredRow>; 2]>,
    history_bytes: usize,
    /// The rows of removed inputs. Later steps free them, since an input can have millions.
    discarded_rows: Vec<Vec<Source>>,
    /// Must be applied before an arrangement is read, compacted or removed.
    staged_changes: ChangeBatch,
}

impl Inputs {
    pub fn set_programs<'a>(&mut self, programs: impl Iterator<Item = &'a Program>) {
        let mut layouts = FxHashMap::<InputKind, Layout>::default();
        for input in programs.flat_map(|program| &program.inputs) {
            layouts.entry(input.kind).or_default().merge(&input.layout);
        }
        self.layouts = layouts.into_iter().map(|(kind, layout)| (kind, Rc::new(layout))).collect();
        self.unindexed_inputs = self.arrangements.keys().copied().collect();
    }

    pub fn find_arrangement(&self, input: InputId) -> Option<usize> {
        self.arrangements.get(&input).copied()
    }

    pub fn get_history_bytes(&self) -> usize {
        self.history_bytes
    }

    pub fn list_stale_inputs(&self, resources: &Resources) -> Vec<InputId> {
        let stale_inputs = self.arrangements.iter().filter(|&(&input, &arrangement)| {
            !resources.arrangements[arrangement].get_layout().has_columns_of(&self.get_layout(input))
        });
        let mut stale_inputs: Vec<_> = stale_inputs.map(|(&input, _)| input).collect();
        stale_inputs.sort_unstable();
        stale_inputs
    }

    /// Returns the arrangement of each input of `program`, if they are all loaded and hold the columns that it reads.
    pub fn resolve_inputs(
        &self,
        program: &Program,
        partition: PartitionId,
        resources: &Resources,
    ) -> Result<Vec<usize>, DataflowError> {
        let arrangements = program.inputs.iter().map(|definition| {
            let input = definition.kind.get_input(partition);
            let (arrangement, _) = self.find_loaded(input, resources)?;
            let has_columns = resources.arrangements[arrangement].get_layout().has_columns_of(&definition.layout);
            has_columns.then_some(arrangement).ok_or(DataflowError::StaleInput { input })
        });
        arrangements.collect()
    }

    pub fn load_rows<'a>(&mut self, input: InputId, rows: impl Iterator<Item = Change<'a>>, resources: &mut Resources) {
        let arrangement = self.ensure_loading(input, resources);
        rows.for_each(|row| self.stage_change(arrangement, None, row, resources));
        self.apply_staged_changes(resources);
    }

    pub fn finish_load(&mut self, input: InputId, version: Version, oldest_position: u64, resources: &mut Resources) {
        let arrangement = self.ensure_loading(input, resources);
        resources.arrangements[arrangement].newest_version = Some(version);
        resources.arrangements[arrangement].history = History::new(version, oldest_position);
    }

    pub fn remove_input(&mut self, input: InputId, resources: &mut Resources) {
        self.apply_staged_changes(resources);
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
        resources: &mut Resources,
    ) -> Result<Vec<u8>, DataflowError> {
        self.apply_staged_changes(resources);
        let (arrangement, _) = self.find_loaded(input, resources)?;
        resources.arrangements[arrangement].start_rewind(position).ok_or(DataflowError::NotRetained { input, position })
    }

    /// Makes `version` the newest one of `input`, and returns its arrangement.
    #[inline]
    pub fn start_record(
        &self,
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
        self.compaction_queue.push_back((record.version, arrangement));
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
        let is_due = |version: Version, history_bytes: usize| version <= through || history_bytes > history_bytes_max;
        loop {
            let records = self.compaction_queue.iter().take(2 * BATCH_LENGTH);
            let records = records.take_while(|record| is_due(record.0, self.history_bytes));
            let arrangements = records.clone().filter_map(|record| resources.arrangements.get(record.1));
            let record_count = records.count();
            if record_count == 0 {
                return;
            }
            arrangements.clone().for_each(prefetch_value);
            arrangements.for_each(|arrangement| {
                arrangement.history.prefetch_start();
                arrangement.prefetch_indexes();
            });
            for _ in 0..record_count {
                if let Some((version, key)) = self.compaction_queue.pop_front_if(|it| is_due(it.0, self.history_bytes))
                    && let Some(arrangement) = resources.arrangements.get_mut(key)
                {
                    self.history_bytes -= arrangement.compact(version, &mut self.released_rows);
                }
            }
            // Dropping a row reads its reference count.
            while !self.released_rows.is_empty() {
                let start = self.released_rows.len().saturating_sub(RELEASED_ROWS_PER_BATCH);
                self.released_rows[start..].as_flattened().iter().flatten().for_each(StoredRow::prefetch);
                self.released_rows.truncate(start);
            }
            self.released_rows.shrink_to(RETAINED_RELEASED_ROWS_MAX);
        }
    }

    /// Brings the indexes of one input up to the current application. Returns its row count, or `None` if none is left.
    pub fn update_next_indexes(&mut self, resources: &mut Resources) -> Option<usize> {
        let input = self.unindexed_inputs.pop()?;
        let Some(arrangement) = self.find_arrangement(input) else { return Some(0) };
        resources.arrangements[arrangement].replace_indexes(&self.get_layout(input), &resources.hasher);
        Some(resources.arrangements[arrangement].get_row_count())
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

    pub fn has_background_work(&self) -> bool {
        !self.unindexed_inputs.is_empty() || !self.discarded_rows.is_empty()
    }

    fn get_layout(&self, input: InputId) -> Rc<Layout> {
        self.layouts.get(&InputKind::from_input(input)).cloned().unwrap_or_default()
    }

    /// Returns the arrangement of a loaded input, and its newest version.
    #[inline]
    pub fn find_loaded(&self, input: InputId, resources: &Resources) -> Result<(usize, Version), DataflowError> {
        let arrangement = self.find_arrangement(input);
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

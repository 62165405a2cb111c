//! Layers, and the runs that are added to one when an index is first needed.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use livejoin_dataflow::{RowId, StoredIndex};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::StoreConfig;
use crate::block::{Block, Entry};
use crate::error::Result;
use crate::file::{FileWriter, JobContext};
use crate::layout::{EntryEncoder, KeyedRow, get_row_id};
use crate::merged_cursor::MergedCursor;
use crate::row_locator::{collect_rows, compute_locator_fingerprint, encode_id_key, push_locator};
use crate::run::{Run, RunCursor, RunWriter};

/// A layer of few but wide rows is sorted once, instead of being scanned by each read.
const SCANNED_BYTES_MAX: u64 = 32 << 20;

/// The layers of a base, from the bottom to the top.
pub(crate) type Layers = Arc<[Arc<Layer>]>;

/// How a run relates to the index that it serves.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RunKind {
    FilteredRows,
    AllRows,
    /// It belongs to another index with the same key and all rows. Each key is small, so a read filters and sorts it.
    Shared,
}

#[derive(Clone)]
pub(crate) struct IndexRun {
    pub fingerprint: u64,
    pub kind: RunKind,
    pub run: Run,
}

impl IndexRun {
    pub fn new(index: &StoredIndex, run: Run) -> Self {
        let kind = if index.has_all_rows() { RunKind::AllRows } else { RunKind::FilteredRows };
        Self { fingerprint: index.get_fingerprint(), kind, run }
    }
}

/// Row ids in memory, which count toward the store's memory while they exist.
pub(crate) struct IdSet {
    ids: FxHashSet<RowId>,
    total_bytes: Arc<AtomicU64>,
}

impl IdSet {
    pub fn new(ids: FxHashSet<RowId>, context: JobContext<'_>) -> Self {
        let set = Self { ids, total_bytes: context.shared.id_bytes.clone() };
        set.total_bytes.fetch_add(set.get_allocated_bytes(), Ordering::Relaxed);
        set
    }

    #[inline]
    pub fn contains(&self, id: RowId) -> bool {
        self.ids.contains(&id)
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = RowId> {
        self.ids.iter().copied()
    }

    fn get_allocated_bytes(&self) -> u64 {
        (self.ids.capacity() * (size_of::<RowId>() + 1)) as u64
    }
}

impl Drop for IdSet {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.get_allocated_bytes(), Ordering::Relaxed);
    }
}

/// Its rows never change.
pub(crate) struct Layer {
    /// Has all rows. Its file holds all runs that were written with the layer.
    complete_run: Run,
    /// The run that locates its entries, if the layer is large.
    locator_run: Option<Run>,
    runs: Mutex<Vec<IndexRun>>,
    /// Held while a run is built, so that it is built once.
    build_lock: Mutex<()>,
    /// The ids of the rows that this layer hides in lower layers. Some may have no such row.
    pub replaced_id_run: Option<Run>,
    replaced_ids: OnceLock<Arc<IdSet>>,
    /// The ids of its own rows, if it is large. That is the locator run, unless protocol version 12 wrote the layer.
    pub row_id_run: Option<Run>,
    /// How often reads have passed over a row of this layer that a higher one hides.
    pub skipped_row_count: AtomicU64,
}

impl Layer {
    /// Returns `None` if no run has all rows.
    pub fn new(runs: Vec<IndexRun>, replaced_id_run: Option<Run>, row_id_run: Option<Run>) -> Option<Self> {
        let complete_run = runs.iter().find(|run| run.kind == RunKind::AllRows)?;
        let locator_fingerprint = compute_locator_fingerprint(complete_run.fingerprint);
        Some(Self {
            complete_run: complete_run.run.clone(),
            locator_run: runs.iter().find(|run| run.fingerprint == locator_fingerprint).map(|run| run.run.clone()),
            runs: Mutex::new(runs),
            build_lock: Mutex::default(),
            replaced_id_run,
            replaced_ids: OnceLock::new(),
            row_id_run,
            skipped_row_count: AtomicU64::new(0),
        })
    }

    /// Returns the number of rows that this layer holds or deletes, at least.
    pub fn get_change_count(&self) -> u64 {
        self.complete_run.entry_count.max(self.replaced_id_run.as_ref().map_or(0, |run| run.entry_count))
    }

    pub fn get_row_count(&self) -> u64 {
        self.complete_run.entry_count
    }

    pub fn get_file_bytes(&self) -> u64 {
        self.complete_run.file.get_length()
    }

    /// Includes the indexes that were built later. Counts each file once, however many runs it has.
    pub fn get_total_file_bytes(&self) -> u64 {
        let runs = self.lock_runs();
        let files = runs.iter().map(|index| &index.run.file).chain([&self.complete_run.file]);
        BTreeMap::from_iter(files.map(|file| (file.number, file.get_length()))).into_values().sum()
    }

    pub fn lock_runs(&self) -> MutexGuard<'_, Vec<IndexRun>> {
        self.runs.lock().expect("no code panics under the lock")
    }

    /// Returns whether a read of `index` needs no build.
    pub fn is_readable(&self, index: &StoredIndex, config: &StoreConfig) -> bool {
        self.can_collect_rows(index, config)
            || self.lock_runs().iter().any(|run| run.fingerprint == index.get_fingerprint())
    }

    /// Returns whether `collect_rows` can stand in for a run of `index`.
    pub fn can_collect_rows(&self, index: &StoredIndex, config: &StoreConfig) -> bool {
        let is_small =
            || self.get_row_count() < config.large_row_count_min && self.get_file_bytes() <= SCANNED_BYTES_MAX;
        index.is_primary() && (self.locator_run.is_some() || is_small())
    }

    /// Returns the sorted entries that the rows with `ids` have in `index`.
    pub fn collect_rows(&self, ids: &FxHashSet<RowId>, index: &StoredIndex, context: JobContext<'_>) -> Result<Block> {
        collect_rows(self.complete_run.clone(), self.locator_run.clone(), ids, index, context)
    }

    pub fn find_run(&self, index: &StoredIndex) -> Option<IndexRun> {
        self.lock_runs().iter().find(|run| run.fingerprint == index.get_fingerprint()).cloned()
    }

    /// Returns a run in the order of `index`.
    pub fn get_or_build_run(&self, index: &StoredIndex, context: JobContext<'_>) -> Result<Run> {
        let find_own_run = || self.find_run(index).filter(|run| run.kind != RunKind::Shared).map(|run| run.run);
        if let Some(run) = find_own_run() {
            return Ok(run);
        }
        let _guard = self.build_lock.lock().expect("a build does not panic");
        if let Some(run) = find_own_run() {
            return Ok(run);
        }
        let mut encoder = EntryEncoder::default();
        let push_row =
            |entry: Entry<'_>, entries: &mut _| encoder.push_row(index, KeyedRow::decode(entry.value), entries);
        let run = write_run_file(sort_run(self.complete_run.clone(), push_row, context)?, context)?;
        let mut runs = self.lock_runs();
        runs.retain(|run| run.fingerprint != index.get_fingerprint());
        runs.push(IndexRun::new(index, run.clone()));
        context.shared.config.metrics.index_builds.inc();
        Ok(run)
    }

    /// Returns cursors that together have the locators of this layer's entries in `index`.
    pub fn scan_locators(&self, index: &StoredIndex, context: JobContext<'_>) -> Result<Vec<RunCursor>> {
        let fingerprint = compute_locator_fingerprint(index.get_fingerprint());
        let run = self.lock_runs().iter().find(|run| run.fingerprint == fingerprint).map(|run| run.run.clone());
        match run {
            Some(run) => Ok(vec![RunCursor::scan(run, context)?]),
            None => sort_run(self.get_or_build_run(index, context)?, push_locator, context),
        }
    }

    /// Returns a cursor over the ids of this layer's rows, in ascending order.
    pub fn scan_row_ids(&self, context: JobContext<'_>) -> Result<RunCursor> {
        if let Some(run) = &self.row_id_run {
            return RunCursor::scan(run.clone(), context);
        }
        let mut ids = Vec::new();
        let mut cursor = RunCursor::scan(self.complete_run.clone(), context)?;
        while let Some(entry) = cursor.get_entry() {
            ids.push(get_row_id(entry.key));
            cursor.advance(context)?;
        }
        Ok(sort_row_ids(ids))
    }

    /// Keeps the ids in memory for later reads.
    pub fn load_replaced_ids(&self, context: JobContext<'_>) -> Result<Option<Arc<IdSet>>> {
        let ids = self.read_replaced_ids(context)?;
        Ok(ids.map(|ids| self.replaced_ids.get_or_init(|| ids).clone()))
    }

    pub fn read_replaced_ids(&self, context: JobContext<'_>) -> Result<Option<Arc<IdSet>>> {
        let (Some(run), None) = (&self.replaced_id_run, self.replaced_ids.get()) else {
            return Ok(self.replaced_ids.get().cloned());
        };
        let mut ids = FxHashSet::default();
        let mut cursor = RunCursor::scan(run.clone(), context)?;
        while let Some(entry) = cursor.get_entry() {
            ids.insert(get_row_id(entry.key));
            cursor.advance(context)?;
        }
        Ok(Some(Arc::new(IdSet::new(ids, context))))
    }
}

/// Returns a cursor over `ids` as the entries of an index with an empty key, no order and no values.
fn sort_row_ids(mut ids: Vec<RowId>) -> RunCursor {
    ids.sort_unstable();
    let mut entries = Block::default();
    ids.into_iter().for_each(|id| entries.push_entry(Entry { key: &encode_id_key(id), value: &[] }));
    RunCursor::from_entries(entries)
}

pub(crate) fn write_id_run(mut ids: Vec<RowId>, file: &mut FileWriter<'_>) -> Result<Run> {
    ids.sort_unstable();
    ids.dedup();
    let mut writer = RunWriter::new(file);
    for id in ids {
        writer.append_entry(Entry { key: &id.to_be_bytes(), value: &[] })?;
    }
    writer.finish_run()
}

/// Returns cursors that together have the entries which `push_entry` derives from those of `source`, by an external sort.
fn sort_run(
    source: Run,
    mut push_entry: impl FnMut(Entry<'_>, &mut Block),
    context: JobContext<'_>,
) -> Result<Vec<RunCursor>> {
    let mut entries = Block::default();
    let mut spilled_runs = Vec::new();
    let mut cursor = RunCursor::scan(source, context)?;
    while let Some(entry) = cursor.get_entry() {
        push_entry(entry, &mut entries);
        if entries.get_entry_bytes() >= context.shared.config.sorted_bytes_max {
            spilled_runs.push(write_run_file(vec![RunCursor::from_entries(std::mem::take(&mut entries))], context)?);
        }
        cursor.advance(context)?;
    }
    let mut cursors = spilled_runs.into_iter().map(|run| RunCursor::scan(run, context)).collect::<Result<Vec<_>>>()?;
    cursors.push(RunCursor::from_entries(entries));
    Ok(cursors)
}

fn write_run_file(cursors: Vec<RunCursor>, context: JobContext<'_>) -> Result<Run> {
    let mut file = FileWriter::new(context);
    let run = MergedCursor::from_iter(cursors).write_run(&mut file)?.run;
    file.finish_file()?;
    Ok(run)
}

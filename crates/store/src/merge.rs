//! Writes layers, and chooses which ones to rewrite.
//!
//! A layer is rewritten once those above it hold a quarter as many changes. So a base has a logarithmic number of layers,
//! a change is rewritten about three times per layer, and at most a quarter of a base's rows have their ids in memory.
//! A large merge lists only the ids that do replace a row, so a bulk insert adds none while its compactions lag behind.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use livejoin_data::{Change, ChangeReader};
use livejoin_dataflow::{RowId, StoredIndex};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::StoreConfig;
use crate::block::Block;
use crate::error::Result;
use crate::file::{FileWriter, JobContext};
use crate::layer::{IdSet, IndexRun, Layer, RunKind, write_id_run};
use crate::layout::{EntryEncoder, KeyedRow, Layout, get_row_id};
use crate::merged_cursor::{MergedCursor, WrittenRun};
use crate::row_locator::{compute_locator_fingerprint, push_locator};
use crate::run::{Run, RunCursor};

const LAYER_SIZE_RATIO: u64 = 4;
/// Indexes with the same key share one run if no key has more blocks than this.
const SHARED_KEY_BLOCKS_MAX: usize = 8;
/// Rewriting a row in all indexes costs about as much as skipping it this many times.
const SKIPS_PER_REWRITE: u64 = 16;
/// Merging a change costs about as much as scanning this many row ids.
const SCANNED_IDS_PER_CHANGE_MAX: u64 = 256;
/// The typical size of the key and the lengths of an entry.
const EXPECTED_KEY_BYTES: usize = 40;

/// The last change of each row.
#[derive(Default)]
pub(crate) struct NetChanges<'a> {
    /// In the order of their source, which keeps the memory accesses of a pass sequential. `None` is a delete.
    rows: Vec<Option<KeyedRow<'a>>>,
    indexes_by_id: FxHashMap<RowId, usize>,
}

impl<'a> NetChanges<'a> {
    pub fn new(source: impl Iterator<Item = Change<'a>>, layout: &Layout) -> Self {
        let mut changes = Self::default();
        for Change { key, row, .. } in source {
            if let Some(earlier) = changes.indexes_by_id.insert(layout.source.compute_row_id(key), changes.rows.len()) {
                changes.rows[earlier] = None;
            }
            changes.rows.push(row.map(|row| KeyedRow { primary_key: key, row }));
        }
        changes
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = RowId> {
        self.indexes_by_id.keys().copied()
    }

    fn encode_entries(&self, index: &StoredIndex, layout: &Layout) -> Block {
        let mut encoder = EntryEncoder::default();
        let row_bytes: usize = self.rows.iter().flatten().map(|row| row.primary_key.len() + row.row.len()).sum();
        let mut entries = Block::with_capacity(self.rows.len(), row_bytes + self.rows.len() * EXPECTED_KEY_BYTES);
        let mut buffer = Vec::new();
        for &KeyedRow { primary_key, row } in self.rows.iter().flatten() {
            let row = layout.source.select_columns(row, &mut buffer);
            encoder.push_row(index, KeyedRow { primary_key, row }, &mut entries);
        }
        entries
    }
}

/// Combines consecutive layers, and changes above them, into one layer.
pub(crate) struct LayerRewrite<'a> {
    pub layout: &'a Layout,
    pub layers: &'a [Arc<Layer>],
    pub changes: &'a NetChanges<'a>,
    /// If present, no other id of `changes` is that of a lower row.
    pub replacing_ids: Option<&'a FxHashSet<RowId>>,
    /// Whether the result has no lower rows to hide.
    pub is_bottom: bool,
}

impl LayerRewrite<'_> {
    /// Returns `None`, and leaves no file, if the layer would neither hold nor hide a row.
    pub fn write_file(&self, context: JobContext<'_>) -> Result<Option<Arc<Layer>>> {
        let mut file = FileWriter::new(context);
        let layer = self.write_layer(&mut file)?;
        if layer.get_change_count() == 0 {
            return Ok(None);
        }
        file.finish_file()?;
        Ok(Some(layer))
    }

    pub fn write_layer(&self, file: &mut FileWriter<'_>) -> Result<Arc<Layer>> {
        let context = file.context;
        let id_sets = self.layers.iter().map(|layer| layer.read_replaced_ids(context)).collect::<Result<Vec<_>>>()?;
        let changed_ids =
            (!self.layers.is_empty()).then(|| Arc::new(IdSet::new(self.changes.iter_ids().collect(), context)));
        let large_row_count_min = context.shared.config.large_row_count_min;
        let lower_row_count: u64 = self.layers.iter().map(|layer| layer.get_row_count()).sum();
        let mut changed_locators = Block::default();
        let mut runs = Vec::new();
        let mut shareable_runs: Vec<(&StoredIndex, Run)> = Vec::new();
        for index in &self.layout.indexes {
            if let Some((_, run)) = shareable_runs.iter().find(|(owner, _)| owner.has_same_key(index)) {
                runs.push(IndexRun { fingerprint: index.get_fingerprint(), kind: RunKind::Shared, run: run.clone() });
                continue;
            }
            let mut cursor = MergedCursor::default();
            for (layer, ids) in self.layers.iter().zip(&id_sets) {
                cursor.push_layer(RunCursor::scan(layer.get_or_build_run(index, context)?, context)?, ids.clone());
            }
            let entries = self.changes.encode_entries(index, self.layout);
            let row_count_max = lower_row_count + entries.get_entry_count() as u64;
            if runs.is_empty() && row_count_max >= large_row_count_min {
                entries.iter_entries().for_each(|entry| push_locator(entry, &mut changed_locators));
            }
            cursor.push_layer(RunCursor::from_entries(entries), changed_ids.clone());
            // Upper layers hold few of the rows, and are rewritten so often that compression would double the cost of a change.
            if runs.is_empty() && self.is_bottom && row_count_max >= context.shared.config.compressed_row_count_min {
                cursor.start_compression(file)?;
            }
            let WrittenRun { run, largest_key_bytes } = cursor.write_run(file)?;
            if index.has_all_rows() && largest_key_bytes <= SHARED_KEY_BLOCKS_MAX * context.shared.config.block_bytes {
                shareable_runs.push((index, run.clone()));
            }
            runs.push(IndexRun::new(index, run));
        }
        file.leaf_encoder = None;
        let mut row_id_run = None;
        if runs[0].run.entry_count >= large_row_count_min {
            let mut cursor = MergedCursor::default();
            for (layer, ids) in self.layers.iter().zip(&id_sets) {
                let mut ids = ids.clone();
                let scans = layer.scan_locators(&self.layout.indexes[0], context)?;
                scans.into_iter().for_each(|scan| cursor.push_layer(scan, ids.take()));
            }
            cursor.push_layer(RunCursor::from_entries(changed_locators), changed_ids);
            let run = row_id_run.insert(cursor.write_run(file)?.run).clone();
            let fingerprint = compute_locator_fingerprint(runs[0].fingerprint);
            runs.push(IndexRun { fingerprint, kind: RunKind::FilteredRows, run });
        }
        let new_ids = self.changes.iter_ids().filter(|id| self.replacing_ids.is_none_or(|ids| ids.contains(id)));
        let ids = id_sets.iter().flatten().flat_map(|ids| ids.iter_ids()).chain(new_ids);
        let ids: Vec<RowId> = if self.is_bottom { Vec::new() } else { ids.collect() };
        let replaced_id_run = (!ids.is_empty()).then(|| write_id_run(ids, file)).transpose()?;
        Ok(Arc::new(Layer::new(runs, replaced_id_run, row_id_run).expect("a layout has an index with all rows")))
    }
}

pub(crate) struct MergedLayers {
    /// The number of top layers that `layers` replace.
    pub absorbed_layer_count: usize,
    pub layers: Vec<Arc<Layer>>,
}

/// Writes the changes in `parts` as new top layers, together with the small ones of `layers[first_absorbable..]`. Sorts
/// about `StoreConfig::sorted_bytes_max` at a time.
pub(crate) fn merge_changes(
    layout: &Layout,
    layers: &[Arc<Layer>],
    first_absorbable: usize,
    parts: &[Bytes],
    context: JobContext<'_>,
) -> Result<MergedLayers> {
    let config = &context.shared.config;
    let replacing_ids = find_replacing_ids(layout, layers, parts, context)?;
    let mut stack = layers.to_vec();
    let mut kept_count = layers.len();
    let mut changes = parts.iter().flat_map(|part| ChangeReader::new(part)).peekable();
    while changes.peek().is_some() {
        let mut chunk_bytes = 0;
        let chunk = NetChanges::new(
            std::iter::from_fn(|| {
                let change = changes.next_if(|_| chunk_bytes < config.sorted_bytes_max)?;
                chunk_bytes += change.key.len() + change.row.map_or(0, <[u8]>::len);
                Some(change)
            }),
            layout,
        );
        let change_count = chunk.indexes_by_id.len() as u64;
        let start = stack.len() - count_absorbed_layers(&stack[first_absorbable..], change_count, config);
        let rewrite = LayerRewrite {
            layout,
            layers: &stack[start..],
            changes: &chunk,
            replacing_ids: replacing_ids.as_ref(),
            is_bottom: start == 0,
        };
        let layer = rewrite.write_file(context)?;
        stack.splice(start.., layer);
        kept_count = kept_count.min(start);
    }
    Ok(MergedLayers { absorbed_layer_count: layers.len() - kept_count, layers: stack.split_off(kept_count) })
}

/// Returns the ids of the changes in `parts` that repeat, or that a row of `layers` has. Returns `None` if the changes are
/// too few to justify a scan of all ids.
fn find_replacing_ids(
    layout: &Layout,
    layers: &[Arc<Layer>],
    parts: &[Bytes],
    context: JobContext<'_>,
) -> Result<Option<FxHashSet<RowId>>> {
    let changes = parts.iter().flat_map(|part| ChangeReader::new(part));
    let row_count: u64 = layers.iter().map(|layer| layer.get_row_count()).sum();
    let change_count_min = context.shared.config.large_row_count_min.max(row_count / SCANNED_IDS_PER_CHANGE_MAX);
    if (changes.clone().count() as u64) < change_count_min {
        return Ok(None);
    }
    let mut ids: Vec<RowId> = changes.map(|change| layout.source.compute_row_id(change.key)).collect();
    ids.sort_unstable();
    let mut replacing_ids: FxHashSet<RowId> =
        ids.windows(2).filter(|pair| pair[0] == pair[1]).map(|pair| pair[0]).collect();
    for layer in layers {
        let mut cursor = layer.scan_row_ids(context)?;
        let mut index = 0;
        while let Some((entry, &id)) = cursor.get_entry().zip(ids.get(index)) {
            let row_id = get_row_id(entry.key);
            if row_id < id {
                cursor.advance(context)?;
            } else {
                replacing_ids.extend((row_id == id).then_some(id));
                index += 1;
            }
        }
    }
    Ok(Some(replacing_ids))
}

fn count_absorbed_layers(layers: &[Arc<Layer>], mut change_count: u64, config: &StoreConfig) -> usize {
    let mut bytes = 0;
    let is_absorbed = |layer: &&Arc<Layer>| {
        let is_due = change_count * LAYER_SIZE_RATIO >= layer.get_change_count();
        change_count += layer.get_change_count();
        bytes += layer.get_file_bytes();
        (is_due || layer.get_file_bytes() <= config.small_layer_bytes_max) && bytes <= config.merged_bytes_max
    };
    layers.iter().rev().take_while(is_absorbed).count()
}

/// Returns the index of the lowest layer that should be rewritten together with all above it.
pub(crate) fn find_compaction_start(layers: &[Arc<Layer>]) -> Option<usize> {
    let mut upper_change_count: u64 = layers.iter().map(|layer| layer.get_change_count()).sum();
    layers.iter().position(|layer| {
        upper_change_count -= layer.get_change_count();
        let skipped_row_count = layer.skipped_row_count.load(Ordering::Relaxed);
        let accrued_cost = upper_change_count * LAYER_SIZE_RATIO + skipped_row_count / SKIPS_PER_REWRITE;
        upper_change_count > 0 && accrued_cost >= layer.get_change_count()
    })
}

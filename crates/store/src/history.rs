//! Makes an input readable at a range of past positions.
//!
//! A *history* is a base with the later changes above it. The base is an old one of the catalog, or rows from the log. The
//! changes are in runs that hold every version of a row, so a read selects the versions of its `as_of`. Memory holds 32 bytes
//! per change, and no row. A history is not in the manifest, and its files are deleted with its last handle.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use livejoin_data::{Change, ChangeReader};
use livejoin_dataflow::{RowId, StoredIndex};
use livejoin_disk::Lane;

use crate::block::{Block, Entry};
use crate::error::Result;
use crate::file::{FileWriter, JobContext};
use crate::jobs::{Completion, Jobs};
use crate::layer::{IndexRun, Layers};
use crate::layout::{EntryEncoder, KeyedRow, Layout, get_row_id};
use crate::load::{WrittenChunk, stack_chunks, write_chunk};
use crate::merged_cursor::MergedCursor;
use crate::run::RunCursor;

/// Distinguishes the changes of one `ChangeLayer`, in the order of their arrival. It follows the key of each entry.
type ChangeNumber = u32;

/// Keeps the rows of an input readable. Clones are equal, and the results of two other calls are not.
#[derive(Clone)]
pub struct BaseHandle(pub(crate) Arc<History>);

impl BaseHandle {
    pub(crate) fn new(layers: Layers) -> Self {
        Self(Arc::new(History { layers, changes: Arc::default(), positions: 0..=u64::MAX }))
    }

    /// Returns a handle whose reads ignore the changes above `as_of`.
    pub fn with_as_of(&self, as_of: u64) -> Self {
        Self(Arc::new(History { positions: *self.0.positions.start()..=as_of, ..History::clone(&self.0) }))
    }
}

impl PartialEq for BaseHandle {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

#[derive(Clone)]
pub(crate) struct History {
    pub layers: Layers,
    pub changes: Arc<[ChangeLayer]>,
    /// The positions of the changes that apply to `layers`.
    positions: RangeInclusive<u64>,
}

impl History {
    /// Returns `key` without its change number, if it is that of the visible version of its row. `layer_index` counts
    /// `layers` and then `changes`.
    pub fn select_version<'a>(&self, layer_index: usize, key: &'a [u8]) -> Option<&'a [u8]> {
        let Some(change_index) = layer_index.checked_sub(self.layers.len()) else {
            return self.find_last_change(get_row_id(key)).is_none().then_some(key);
        };
        let (key, number) = key.split_last_chunk().expect("a verified entry is well formed");
        let change = (change_index, ChangeNumber::from_be_bytes(*number));
        (self.find_last_change(get_row_id(key)) == Some(change)).then_some(key)
    }

    /// At one position a put follows a delete, as in `livejoin_data::merge_changes`. Of repeated changes, the last counts.
    fn find_last_change(&self, id: RowId) -> Option<(usize, ChangeNumber)> {
        let candidates = self.changes.iter().enumerate().filter_map(|(change_index, layer)| {
            let count = layer.versions.partition_point(|it| (it.id, it.position) <= (id, *self.positions.end()));
            let last = layer.versions[..count].last()?;
            let order = (last.position, last.is_put, change_index, last.number);
            (last.id == id && self.positions.contains(&last.position)).then_some(order)
        });
        candidates.max().map(|(.., change_index, number)| (change_index, number))
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct RowVersion {
    id: RowId,
    position: u64,
    is_put: bool,
    number: ChangeNumber,
}

/// One chunk of changes.
pub(crate) struct ChangeLayer {
    /// Every put, in the order of each index.
    runs: Vec<IndexRun>,
    /// Every put and delete, sorted.
    versions: Box<[RowVersion]>,
}

impl ChangeLayer {
    pub fn get_run(&self, index: &StoredIndex) -> IndexRun {
        let run = self.runs.iter().find(|run| run.fingerprint == index.get_fingerprint());
        run.expect("a history is read only by the indexes of its layout").clone()
    }
}

fn write_changes(parts: &[Bytes], layout: &Layout, context: JobContext<'_>) -> Result<ChangeLayer> {
    let changes = || parts.iter().flat_map(|part| ChangeReader::new(part)).zip(0 as ChangeNumber..);
    let mut file = FileWriter::new(context);
    let mut encoder = EntryEncoder::default();
    let mut row_buffer = Vec::new();
    let mut runs = Vec::new();
    for index in &layout.indexes {
        let mut entries = Block::default();
        for (Change { key: primary_key, row, .. }, number) in changes() {
            let Some(row) = row.map(|row| layout.source.select_columns(row, &mut row_buffer)) else { continue };
            if let Some(Entry { key, value }) = encoder.encode_row(index, KeyedRow { primary_key, row }) {
                entries.push_entry(Entry { key: &[key, &number.to_be_bytes()].concat(), value });
            }
        }
        let run = MergedCursor::from_iter([RunCursor::from_entries(entries)]).write_run(&mut file)?.run;
        runs.push(IndexRun::new(index, run));
    }
    file.finish_file()?;
    let create_version = |(Change { key, position, row }, number)| RowVersion {
        id: layout.source.compute_row_id(key),
        position,
        is_put: row.is_some(),
        number,
    };
    let mut versions: Box<[_]> = changes().map(create_version).collect();
    versions.sort_unstable();
    Ok(ChangeLayer { runs, versions })
}

/// Identifies a history until it is written. The caller chooses it, and never reuses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HistoryId(pub u64);

/// Both are encoded by `livejoin_data::append_change`, in any order, and may be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryPart {
    Rows,
    Changes,
}

/// The rows to which the changes of a history apply.
pub enum HistoryStart {
    Base(BaseHandle),
    /// Those of `HistoryPart::Rows`, which contain every change at or below `position`.
    Rows {
        position: u64,
    },
}

pub(crate) enum HistoryOutput {
    Rows(usize, WrittenChunk),
    Changes(usize, ChangeLayer),
    StackedRows(Layers),
}

#[derive(Default)]
struct OpenChunk {
    parts: Vec<Bytes>,
    bytes: usize,
}

struct HistoryLoad {
    layout: Arc<Layout>,
    /// Indexed by `HistoryPart`.
    open_chunks: [OpenChunk; 2],
    closed_chunk_count: usize,
    rows: BTreeMap<usize, WrittenChunk>,
    changes: BTreeMap<usize, ChangeLayer>,
    /// Set when all parts have arrived.
    start: Option<HistoryStart>,
}

#[derive(Default)]
pub(crate) struct HistoryLoads {
    loads: BTreeMap<HistoryId, HistoryLoad>,
    open_bytes: usize,
    /// The bytes of all closed chunks that are not written.
    pub queued_bytes: usize,
    pub finished_loads: Vec<(HistoryId, Result<BaseHandle>)>,
}

impl HistoryLoads {
    pub fn start_load(&mut self, id: HistoryId, layout: Arc<Layout>) {
        let (open_chunks, rows, changes) = Default::default();
        let load = HistoryLoad { layout, open_chunks, closed_chunk_count: 0, rows, changes, start: None };
        self.loads.insert(id, load);
    }

    /// Closes the largest open chunk once all of them hold `StoreConfig::sorted_bytes_max`.
    pub fn add_part(&mut self, id: HistoryId, kind: HistoryPart, part: Bytes, jobs: &Jobs) {
        let Some(load) = self.loads.get_mut(&id) else { return };
        self.open_bytes += part.len();
        load.open_chunks[kind as usize].bytes += part.len();
        load.open_chunks[kind as usize].parts.push(part);
        if self.open_bytes >= jobs.shared.config.sorted_bytes_max {
            let chunks = self.loads.keys().flat_map(|id| [(*id, HistoryPart::Rows), (*id, HistoryPart::Changes)]);
            let largest = chunks.max_by_key(|(id, kind)| self.loads[id].open_chunks[*kind as usize].bytes);
            largest.into_iter().for_each(|(id, kind)| self.close_chunk(id, kind, jobs));
        }
    }

    pub fn finish_load(&mut self, id: HistoryId, start: HistoryStart, jobs: &Jobs) {
        let Some(load) = self.loads.get_mut(&id) else { return };
        load.start = Some(start);
        self.close_chunk(id, HistoryPart::Rows, jobs);
        self.close_chunk(id, HistoryPart::Changes, jobs);
        self.combine_chunks(id, jobs);
    }

    pub fn remove_load(&mut self, id: HistoryId) {
        let chunks = self.loads.remove(&id).into_iter().flat_map(|load| load.open_chunks);
        self.open_bytes -= chunks.map(|chunk| chunk.bytes).sum::<usize>();
    }

    pub fn remove_all_loads(&mut self) {
        self.loads.clear();
        self.open_bytes = 0;
    }

    pub fn complete_job(&mut self, id: HistoryId, chunk_bytes: usize, result: Result<HistoryOutput>, jobs: &Jobs) {
        self.queued_bytes -= chunk_bytes;
        let Some(load) = self.loads.get_mut(&id) else { return };
        match result {
            Ok(HistoryOutput::Rows(index, chunk)) => _ = load.rows.insert(index, chunk),
            Ok(HistoryOutput::Changes(index, layer)) => _ = load.changes.insert(index, layer),
            Ok(HistoryOutput::StackedRows(layers)) => return self.create_handle(id, layers),
            Err(error) => {
                self.remove_load(id);
                return self.finished_loads.push((id, Err(error)));
            }
        }
        self.combine_chunks(id, jobs);
    }

    fn close_chunk(&mut self, id: HistoryId, kind: HistoryPart, jobs: &Jobs) {
        let Some(load) = self.loads.get_mut(&id).filter(|load| load.open_chunks[kind as usize].bytes > 0) else {
            return;
        };
        let OpenChunk { parts, bytes: chunk_bytes } = std::mem::take(&mut load.open_chunks[kind as usize]);
        self.open_bytes -= chunk_bytes;
        self.queued_bytes += chunk_bytes;
        let index = load.closed_chunk_count;
        load.closed_chunk_count += 1;
        let is_only_chunk = index == 0 && load.start.is_some();
        let layout = load.layout.clone();
        jobs.submit(Lane::Load, move |context| {
            let result = match kind {
                HistoryPart::Rows => {
                    write_chunk(&parts, &layout, is_only_chunk, context).map(|chunk| HistoryOutput::Rows(index, chunk))
                }
                HistoryPart::Changes => {
                    write_changes(&parts, &layout, context).map(|layer| HistoryOutput::Changes(index, layer))
                }
            };
            Completion::History { id, chunk_bytes, result }
        });
    }

    /// Does nothing until all chunks are written.
    fn combine_chunks(&mut self, id: HistoryId, jobs: &Jobs) {
        let load = &self.loads[&id];
        match load.start.as_ref().filter(|_| load.rows.len() + load.changes.len() == load.closed_chunk_count) {
            None => {}
            Some(HistoryStart::Base(base)) => self.create_handle(id, base.0.layers.clone()),
            Some(HistoryStart::Rows { .. }) if load.rows.len() <= 1 => {
                self.create_handle(id, load.rows.values().map(|chunk| chunk.layer.clone()).collect());
            }
            Some(HistoryStart::Rows { .. }) => {
                let chunks = load.rows.values().cloned().collect();
                jobs.submit(Lane::Load, move |context| {
                    let result = stack_chunks(chunks, context).map(HistoryOutput::StackedRows);
                    Completion::History { id, chunk_bytes: 0, result }
                });
            }
        }
    }

    fn create_handle(&mut self, id: HistoryId, layers: Layers) {
        let load = self.loads.remove(&id).expect("only an existing load ends");
        let first_position = if let Some(HistoryStart::Rows { position }) = load.start { position + 1 } else { 0 };
        let history =
            History { layers, changes: load.changes.into_values().collect(), positions: first_position..=u64::MAX };
        self.finished_loads.push((id, Ok(BaseHandle(Arc::new(history)))));
    }
}

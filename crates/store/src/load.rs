//! Loads in bounded memory.
//!
//! Each chunk of the arriving rows becomes a layer, so chunks are sorted in parallel and while later ones arrive. The base
//! is readable as soon as the last one is written, and a compaction then combines them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use livejoin_data::{ChangeReader, InputId};
use livejoin_dataflow::RowId;
use livejoin_disk::Lane;
use rustc_hash::FxHashMap;

use crate::BaseVersion;
use crate::error::Result;
use crate::file::{FileWriter, JobContext};
use crate::jobs::{Completion, Jobs};
use crate::layer::{Layer, Layers, write_id_run};
use crate::layout::{Layout, get_row_id};
use crate::merge::{LayerRewrite, NetChanges};
use crate::run::{Run, RunCursor};

/// The ids that are compared at once. Their hash table fits the processor's cache.
const IDS_PER_RANGE: u64 = 8192;

#[derive(Default)]
pub(crate) struct Chunk {
    index: usize,
    parts: Vec<Bytes>,
    bytes: usize,
}

#[derive(Clone)]
pub(crate) struct WrittenChunk {
    pub layer: Arc<Layer>,
    /// The ids of the layer's rows, unless it is the only chunk.
    id_run: Option<Run>,
}

pub(crate) struct Load {
    /// Tells the jobs of this load from those of an earlier one.
    pub id: u64,
    pub layout: Arc<Layout>,
    /// Set when all rows have arrived.
    pub version: Option<BaseVersion>,
    open_chunk: Chunk,
    queued_chunks: VecDeque<Chunk>,
    written_chunks: BTreeMap<usize, WrittenChunk>,
    /// Whether the job that follows the last chunk is running.
    pub is_finishing: bool,
    /// Whether the input keeps its current base meanwhile.
    pub is_replacement: bool,
    /// The result of a replacement, until the caller takes it.
    pub replacement_layers: Option<Layers>,
}

#[derive(Default)]
pub(crate) struct Loads {
    loads: BTreeMap<InputId, Load>,
    last_load_id: u64,
    /// The bytes of all open chunks.
    open_bytes: usize,
    /// The bytes of all closed chunks that are not written.
    queued_bytes: usize,
}

impl Loads {
    pub fn start_load(&mut self, input: InputId, layout: Arc<Layout>, is_replacement: bool) {
        let load = Load {
            id: self.create_load_id(),
            layout,
            version: None,
            open_chunk: Chunk::default(),
            queued_chunks: VecDeque::new(),
            written_chunks: BTreeMap::new(),
            is_finishing: false,
            is_replacement,
            replacement_layers: None,
        };
        self.loads.insert(input, load);
    }

    pub fn create_load_id(&mut self) -> u64 {
        self.last_load_id += 1;
        self.last_load_id
    }

    pub fn find_load(&mut self, input: InputId) -> Option<&mut Load> {
        self.loads.get_mut(&input)
    }

    /// Ignores a replacement.
    pub fn find_load_id(&self, input: InputId) -> Option<u64> {
        Some(self.loads.get(&input).filter(|load| !load.is_replacement)?.id)
    }

    pub fn iter_inputs(&self) -> impl Iterator<Item = InputId> {
        self.loads.keys().copied()
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Returns the input of the chunk that this call has closed, if any. Open chunks hold at most twice `chunk_bytes`.
    pub fn add_rows(&mut self, input: InputId, rows: Bytes, chunk_bytes: usize) -> Option<InputId> {
        let chunk = &mut self.loads.get_mut(&input)?.open_chunk;
        self.open_bytes += rows.len();
        chunk.bytes += rows.len();
        chunk.parts.push(rows);
        let closed_input = if chunk.bytes >= chunk_bytes {
            input
        } else if self.open_bytes >= 2 * chunk_bytes {
            *self.loads.iter().max_by_key(|(_, load)| load.open_chunk.bytes)?.0
        } else {
            return None;
        };
        self.close_chunk(closed_input);
        Some(closed_input)
    }

    /// Returns the layers if no further job is needed.
    pub fn finish_load(&mut self, input: InputId, version: BaseVersion) -> Option<Layers> {
        self.loads.get_mut(&input)?.version = Some(version);
        self.close_chunk(input);
        self.loads[&input].find_finished_layers()
    }

    pub fn remove_load(&mut self, input: InputId) -> Option<Load> {
        let load = self.loads.remove(&input)?;
        self.open_bytes -= load.open_chunk.bytes;
        self.queued_bytes -= load.queued_chunks.iter().map(|chunk| chunk.bytes).sum::<usize>();
        Some(load)
    }

    /// Queues `chunk` again after an error.
    pub fn complete_chunk(
        &mut self,
        input: InputId,
        load_id: u64,
        chunk: Chunk,
        result: Result<WrittenChunk>,
    ) -> Result<()> {
        match (self.loads.get_mut(&input).filter(|load| load.id == load_id), result) {
            (Some(load), Ok(written)) => _ = load.written_chunks.insert(chunk.index, written),
            (Some(load), Err(error)) => {
                load.queued_chunks.push_back(chunk);
                return Err(error);
            }
            (None, _) => {}
        }
        self.queued_bytes -= chunk.bytes;
        Ok(())
    }

    fn close_chunk(&mut self, input: InputId) {
        let Some(load) = self.loads.get_mut(&input).filter(|load| load.open_chunk.bytes > 0) else { return };
        self.open_bytes -= load.open_chunk.bytes;
        self.queued_bytes += load.open_chunk.bytes;
        let next_chunk = Chunk { index: load.open_chunk.index + 1, ..Chunk::default() };
        load.queued_chunks.push_back(std::mem::replace(&mut load.open_chunk, next_chunk));
    }
}

impl Load {
    /// Returns the layers if the load has ended with too few chunks for a key to be in two.
    pub fn find_finished_layers(&self) -> Option<Layers> {
        (self.are_chunks_written() && self.written_chunks.len() <= 1)
            .then(|| self.written_chunks.values().map(|chunk| chunk.layer.clone()).collect())
    }

    pub fn submit_jobs(&mut self, input: InputId, jobs: &Jobs) {
        let load_id = self.id;
        let is_only_chunk = self.version.is_some() && self.open_chunk.index == 1;
        for chunk in self.queued_chunks.drain(..) {
            let layout = self.layout.clone();
            jobs.submit(Lane::Load, move |context| {
                let result = write_chunk(&chunk.parts, &layout, is_only_chunk, context);
                Completion::Chunk { input, load_id, chunk, result }
            });
        }
        if self.are_chunks_written() && !self.is_finishing {
            self.is_finishing = true;
            let chunks: Vec<_> = self.written_chunks.values().cloned().collect();
            jobs.submit(Lane::Load, move |context| {
                let result = stack_chunks(chunks, context);
                Completion::Load { input, load_id, result }
            });
        }
    }

    fn are_chunks_written(&self) -> bool {
        self.version.is_some() && self.written_chunks.len() == self.open_chunk.index
    }
}

pub(crate) fn write_chunk(
    parts: &[Bytes],
    layout: &Layout,
    is_only_chunk: bool,
    context: JobContext<'_>,
) -> Result<WrittenChunk> {
    let changes = NetChanges::new(parts.iter().flat_map(|part| ChangeReader::new(part)), layout);
    let mut file = FileWriter::new(context);
    let layer = LayerRewrite { layout, layers: &[], changes: &changes, replacing_ids: None, is_bottom: true }
        .write_layer(&mut file)?;
    let id_run = (!is_only_chunk).then(|| write_id_run(changes.iter_ids().collect(), &mut file)).transpose()?;
    file.finish_file()?;
    Ok(WrittenChunk { layer, id_run })
}

/// Returns the layers of `chunks`, each of which hides the earlier rows with its keys. Memory holds only repeated keys.
pub(crate) fn stack_chunks(chunks: Vec<WrittenChunk>, context: JobContext<'_>) -> Result<Layers> {
    let repeated_ids = find_repeated_ids(&chunks, context)?;
    let stack_chunk = |(chunk, ids): (WrittenChunk, Vec<RowId>)| {
        if ids.is_empty() {
            return Ok(chunk.layer);
        }
        let mut file = FileWriter::new(context);
        let id_run = write_id_run(ids, &mut file)?;
        file.finish_file()?;
        let layer = Layer::new(chunk.layer.lock_runs().clone(), Some(id_run), chunk.layer.row_id_run.clone());
        Ok(Arc::new(layer.expect("the runs are those of a layer")))
    };
    chunks.into_iter().zip(repeated_ids).map(stack_chunk).collect()
}

/// Returns, for each chunk, the ids that it has last and that an earlier chunk has too.
fn find_repeated_ids(chunks: &[WrittenChunk], context: JobContext<'_>) -> Result<Vec<Vec<RowId>>> {
    let id_runs = chunks.iter().map(|chunk| chunk.id_run.clone().expect("one of several chunks has its ids"));
    let range_count = id_runs.clone().map(|run| run.entry_count).sum::<u64>() / IDS_PER_RANGE + 1;
    let mut cursors = id_runs.map(|run| RunCursor::scan(run, context)).collect::<Result<Vec<_>>>()?;
    let mut repeated_ids = vec![Vec::new(); chunks.len()];
    let mut last_chunks: FxHashMap<RowId, usize> = FxHashMap::default();
    // Ids are uniformly distributed, so equal ranges of them have similar sizes.
    for range_number in 1..=range_count {
        let last_id = RowId::MAX - RowId::MAX / RowId::from(range_count) * RowId::from(range_count - range_number);
        last_chunks.clear();
        for (chunk_index, cursor) in cursors.iter_mut().enumerate().rev() {
            while let Some(id) = cursor.get_entry().map(|entry| get_row_id(entry.key)).filter(|&id| id <= last_id) {
                let last_chunk = *last_chunks.entry(id).or_insert(chunk_index);
                if last_chunk != chunk_index {
                    repeated_ids[last_chunk].push(id);
                }
                cursor.advance(context)?;
            }
        }
    }
    Ok(repeated_ids)
}

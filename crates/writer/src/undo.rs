//! Before-images of recent changes, which take a row store back to an earlier position without reading the log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use livejoin_data::{Change, ChangeReader, StreamId, append_change};

use crate::store::Entry;
use crate::{KeyLookup, RowAccess, RowStore, prefetch_memory};

const CHUNK_BYTES: usize = 256 << 10;

/// A chunk's memory has left the cache since its last use, so it is requested this far ahead of the writes.
const PREFETCH_DISTANCE_BYTES: usize = 1024;

#[derive(Clone, Copy)]
struct Origin {
    stream: StreamId,
    is_compressed: bool,
}

struct Chunk {
    /// Each change restores the row that its key had before its position, in the form in which it was stored.
    changes: Vec<u8>,
    /// One per change.
    origins: Vec<Origin>,
    position_max: u64,
}

impl Chunk {
    fn iterate_images(&self) -> impl Iterator<Item = (Origin, Change<'_>)> {
        self.origins.iter().copied().zip(ChangeReader::new(&self.changes))
    }

    fn is_full(&self) -> bool {
        self.changes.len() + size_of_val(&self.origins[..]) >= CHUNK_BYTES
    }
}

/// Holds all uncommitted changes, whose size the log writer bounds, and the newest committed ones up to a byte limit.
///
/// The changes of one stream must be added in position order. Those of different streams may interleave in any way.
pub struct UndoLog {
    chunks: VecDeque<Chunk>,
    /// The oldest position that can be restored.
    oldest_position: u64,
}

impl UndoLog {
    /// Creates the undo log of a store that is at `position`.
    pub fn new(position: u64) -> Self {
        Self { chunks: VecDeque::new(), oldest_position: position }
    }

    /// Calls [`RowStore::apply_compressed_change`], and records the row that it replaces.
    pub fn apply_change(
        &mut self,
        store: &mut RowStore,
        stream: StreamId,
        change: Change<'_>,
        compressed_row: Option<&[u8]>,
    ) {
        let lookup = store.look_up_key_in(stream.table, change.key, Some(stream.partition));
        self.apply_located_change(store, stream, change, lookup, compressed_row);
    }

    /// As `apply_change`. `lookup` is that of the change's key in `stream`.
    pub(crate) fn apply_located_change(
        &mut self,
        store: &mut RowStore,
        stream: StreamId,
        change: Change<'_>,
        lookup: KeyLookup,
        compressed_row: Option<&[u8]>,
    ) {
        store.apply_observed_change(stream, change, lookup, compressed_row, |before| {
            let origin = Origin { stream, is_compressed: before.is_some_and(|entry| entry.is_compressed) };
            self.add_stored_image(origin, Change { row: before.map(|entry| entry.row), ..change });
        });
    }

    /// Records that the commit at `before.position` replaced `before.row`, which is `None` for an insert.
    fn add_stored_image(&mut self, origin: Origin, before: Change<'_>) {
        if self.chunks.back().is_none_or(Chunk::is_full) {
            let (changes, origins) = self.chunks.back().map_or((0, 0), |it| (it.changes.len(), it.origins.len()));
            let changes = Vec::with_capacity(changes.min(CHUNK_BYTES) * 9 / 8);
            self.chunks.push_back(Chunk { changes, origins: Vec::with_capacity(origins * 9 / 8), position_max: 0 });
        }
        let chunk = self.chunks.back_mut().expect("a chunk was just added");
        let start = chunk.changes.len();
        append_change(&mut chunk.changes, before);
        let upcoming = PREFETCH_DISTANCE_BYTES..PREFETCH_DISTANCE_BYTES + chunk.changes.len() - start;
        prefetch_memory(chunk.changes.spare_capacity_mut().get(upcoming).unwrap_or_default());
        let upcoming = PREFETCH_DISTANCE_BYTES / 4 / size_of::<Origin>();
        prefetch_memory(chunk.origins.spare_capacity_mut().get(upcoming..=upcoming).unwrap_or_default());
        chunk.origins.push(origin);
        chunk.position_max = chunk.position_max.max(before.position);
    }

    /// Drops the oldest before-images at or below `committed_position` while more than about `bytes_max` are held.
    pub fn trim_history(&mut self, committed_position: u64, bytes_max: usize) {
        while self.chunks.len() * CHUNK_BYTES > bytes_max
            && let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.position_max <= committed_position)
        {
            self.oldest_position = self.oldest_position.max(chunk.position_max);
        }
    }

    pub fn can_restore(&self, position: u64) -> bool {
        position >= self.oldest_position
    }

    /// Undoes the changes above `position` in `store`. Requires `can_restore(position)`.
    pub fn restore_position(&mut self, store: &mut RowStore, position: u64) {
        self.restore_streams(store, position, |_| true);
    }

    /// As `restore_position`, but only forgets the changes of a stream for which `is_restored` returns false.
    fn restore_streams(&mut self, store: &mut RowStore, position: u64, is_restored: impl Fn(StreamId) -> bool) {
        assert!(self.can_restore(position), "position {position} is below the undo log at {}", self.oldest_position);
        let Some(first_index) = self.chunks.iter().position(|chunk| chunk.position_max > position) else { return };
        let chunks = self.chunks.split_off(first_index);
        for chunk in chunks.iter().rev() {
            let images =
                chunk.iterate_images().filter(|(origin, it)| it.position > position && is_restored(origin.stream));
            let mut images: Vec<_> = images.collect();
            images.reverse();
            images.chunks(RowStore::PREFETCH_ROW_COUNT).for_each(|batch| restore_images(store, batch, position));
        }
        let retained = chunks.iter().flat_map(Chunk::iterate_images).filter(|(_, image)| image.position <= position);
        retained.for_each(|(origin, image)| self.add_stored_image(origin, image));
    }
}

fn restore_images(store: &mut RowStore, images: &[(Origin, Change<'_>)], position: u64) {
    store.prefetch_rows(images.iter().map(|(origin, image)| RowAccess::new(origin.stream, image.key)));
    for &(Origin { stream, is_compressed }, Change { key, row, .. }) in images {
        store.restore_entry(stream, position, key, row.map(|row| Entry { key, row, is_compressed }));
    }
}

/// The undo log of a replica, whose streams are loaded at different positions. It holds the changes that the replica
/// read from the log and those that its owner made, so the history survives every change of role.
pub(crate) struct ReplicaUndoLog {
    pub log: UndoLog,
    bytes_max: usize,
    /// The last change that each stream's load included. Nothing up to it has a before-image.
    loaded_positions: BTreeMap<StreamId, u64>,
}

impl ReplicaUndoLog {
    pub fn new(bytes_max: usize) -> Self {
        Self { log: UndoLog::new(0), bytes_max, loaded_positions: BTreeMap::new() }
    }

    /// Forgets everything. The store is at `position`.
    pub fn reset_history(&mut self, position: u64) {
        (self.log, self.loaded_positions) = (UndoLog::new(position), BTreeMap::new());
    }

    pub fn trim_history(&mut self, committed_position: u64) {
        self.log.trim_history(committed_position, self.bytes_max);
    }

    pub fn handle_loaded(&mut self, stream: StreamId, last_change_position: u64) {
        self.loaded_positions.insert(stream, last_change_position);
    }

    /// Returns whether every stream of `store` can be taken back to `position`.
    pub fn can_restore(&self, store: &RowStore, position: u64) -> bool {
        let needs_reload = |(stream, loaded): (&StreamId, &u64)| *loaded > position && store.has_table(stream.table);
        self.log.can_restore(position) && !self.loaded_positions.iter().any(needs_reload)
    }

    /// Takes `streams` back to the `position` of a fork. Returns those that must be reloaded instead.
    pub fn rewind_streams(
        &mut self,
        store: &mut RowStore,
        position: u64,
        streams: BTreeSet<StreamId>,
    ) -> BTreeSet<StreamId> {
        if !self.log.can_restore(position) {
            // The streams that the fork leaves alone have no change above it.
            self.reset_history(position);
            return streams;
        }
        let can_restore =
            |stream: &StreamId| self.loaded_positions.get(stream).is_none_or(|loaded| *loaded <= position);
        let (restored, reloaded): (BTreeSet<_>, _) = streams.into_iter().partition(can_restore);
        self.log.restore_streams(store, position, |stream| restored.contains(&stream));
        reloaded
    }
}

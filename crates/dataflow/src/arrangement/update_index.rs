//! The updates of a history by key, for reads that lag far behind. Built by the first such read, so that applying an
//! update never maintains it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::history::{Cursor, History};
use super::{IndexDefinition, SortPosition};
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;

/// Indexing one update by its sort position costs as much as reading this many rows.
const WORK_PER_UPDATE: usize = 4;

#[derive(Default)]
pub(super) struct UpdateIndex {
    range: Range<Cursor>,
    /// The cursors in `range` by the key hashes of their old and new rows, ascending.
    cursors: FxHashMap<u32, SmallVec<[Cursor; 2]>>,
    /// By the hash of a large key.
    sorted_updates: FxHashMap<u32, SortedUpdates>,
}

/// The updates in `range` of one key, by the positions that they change.
pub(super) struct SortedUpdates {
    range: Range<Cursor>,
    /// Each update with the row that was at the position before it, ascending by cursor.
    pub previous_rows: BTreeMap<SortPosition, VecDeque<(Cursor, Option<StoredRow>)>>,
}

/// What is needed to find the keys and positions of the rows in a history.
#[derive(Clone, Copy)]
pub(super) struct IndexedHistory<'a> {
    pub history: &'a History,
    pub definition: &'a IndexDefinition,
    pub hasher: &'a KeyedHasher,
}

/// Returns whether extending `range` up to `cursor` costs more than what `range` already covers.
fn is_far_ahead(cursor: Cursor, range: &Range<Cursor>, history: &History) -> bool {
    range.end < history.get_start() || cursor > range.end + (range.end - range.start)
}

impl UpdateIndex {
    /// Returns whether half of it is compacted, which amortizes building it again.
    pub fn is_outdated(&self, history_start: Cursor) -> bool {
        history_start >= self.range.start.midpoint(self.range.end)
    }

    /// Returns the updates from `cursor` on whose old or new row has a key with `hash`, ascending.
    pub fn list_updates(&mut self, source: IndexedHistory<'_>, cursor: Cursor, hash: u32) -> &[Cursor] {
        self.cover_updates(source, cursor);
        find_cursors(&self.cursors, hash, cursor..Cursor::MAX)
    }

    /// Sorts the updates of a large key from `cursor` on, and subtracts the work from `fuel`. Returns `None` if that ran
    /// out first.
    pub fn sort_updates(
        &mut self,
        source: IndexedHistory<'_>,
        cursor: Cursor,
        hash: u32,
        fuel: &mut usize,
    ) -> Option<&SortedUpdates> {
        let is_reusable = |sorted: &&SortedUpdates| !is_far_ahead(cursor, &sorted.range, source.history);
        let covered_end = self.sorted_updates.get(&hash).filter(is_reusable).map(|sorted| sorted.range.end);
        if covered_end.is_none() {
            self.sorted_updates.insert(hash, SortedUpdates { range: cursor..cursor, previous_rows: BTreeMap::new() });
        }
        self.cover_updates(source, covered_end.unwrap_or(cursor).min(cursor));
        let sorted = self.sorted_updates.get_mut(&hash).expect("inserted above");
        let mut buffer = Vec::new();
        let earlier = find_cursors(&self.cursors, hash, cursor..sorted.range.start).iter().rev();
        let later = find_cursors(&self.cursors, hash, sorted.range.end..Cursor::MAX);
        for &update in earlier.chain(later) {
            if *fuel == 0 {
                return None;
            }
            *fuel = fuel.saturating_sub(WORK_PER_UPDATE);
            sorted.add_update(source, update, hash, &mut buffer);
        }
        sorted.range = sorted.range.start.min(cursor)..source.history.get_end();
        Some(sorted)
    }

    /// Indexes the old row of an update that had none.
    pub fn add_old_row(&mut self, IndexedHistory { history, definition, hasher }: IndexedHistory<'_>, cursor: Cursor) {
        let (row, mut buffer) = (history.get_update(cursor).old.as_ref().expect("the update is resolved"), Vec::new());
        let hash = definition.key.hash_row(row, hasher, &mut buffer);
        if self.range.contains(&cursor) {
            let cursors = self.cursors.entry(hash).or_default();
            if let Err(index) = cursors.binary_search(&cursor) {
                cursors.insert(index, cursor);
            }
        }
        if let Some(sorted) = self.sorted_updates.get_mut(&hash).filter(|sorted| sorted.range.contains(&cursor))
            && definition.contains_row(row)
        {
            let rows = sorted.previous_rows.entry(definition.compute_position(row, hasher, &mut buffer)).or_default();
            match rows.binary_search_by_key(&cursor, |(update, _)| *update) {
                Ok(index) => rows[index].1 = Some(row.clone()),
                Err(index) => rows.insert(index, (cursor, Some(row.clone()))),
            }
        }
    }

    fn cover_updates(&mut self, IndexedHistory { history, definition, hasher }: IndexedHistory<'_>, cursor: Cursor) {
        if cursor < self.range.start {
            // At least doubling the range makes repeated rebuilds cost O(range) in all.
            let start = cursor.saturating_sub(history.get_end() - cursor).max(history.get_start());
            self.range = start..start;
            self.cursors.clear();
        } else if is_far_ahead(cursor, &self.range, history) {
            self.range = cursor..cursor;
            self.cursors.clear();
        }
        let mut buffer = Vec::new();
        for cursor in self.range.end..history.get_end() {
            let update = history.get_update(cursor);
            let [old_hash, new_hash] =
                [&update.old, &update.new].map(|row| Some(definition.key.hash_row(row.as_ref()?, hasher, &mut buffer)));
            for hash in old_hash.into_iter().chain(new_hash.filter(|_| new_hash != old_hash)) {
                self.cursors.entry(hash).or_default().push(cursor);
            }
        }
        self.range.end = history.get_end();
    }
}

fn find_cursors(cursors: &FxHashMap<u32, SmallVec<[Cursor; 2]>>, hash: u32, range: Range<Cursor>) -> &[Cursor] {
    let cursors = cursors.get(&hash).map_or(&[][..], SmallVec::as_slice);
    let cursors = &cursors[cursors.partition_point(|&cursor| cursor < range.start)..];
    &cursors[..cursors.partition_point(|&cursor| cursor < range.end)]
}

impl SortedUpdates {
    /// Adds the update of the key that is next below or above `self.range`.
    fn add_update(&mut self, source: IndexedHistory<'_>, cursor: Cursor, hash: u32, buffer: &mut Vec<u8>) {
        let IndexedHistory { history, definition, hasher } = source;
        let update = history.get_update(cursor);
        let [old_position, new_position] = [&update.old, &update.new].map(|row| {
            let row = row.as_ref().filter(|row| definition.contains_row(row))?;
            (definition.key.hash_row(row, hasher, buffer) == hash)
                .then(|| definition.compute_position(row, hasher, buffer))
        });
        let new_position = new_position.filter(|position| old_position.as_ref() != Some(position));
        let is_earlier = cursor < self.range.start;
        for (position, row) in [(old_position, update.old.clone()), (new_position, None)] {
            let Some(position) = position else { continue };
            let rows = self.previous_rows.entry(position).or_default();
            if is_earlier { rows.push_front((cursor, row)) } else { rows.push_back((cursor, row)) }
        }
        self.range = self.range.start.min(cursor)..self.range.end.max(cursor + 1);
    }
}

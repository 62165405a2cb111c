//! Reads the rows of one key in the index's order, at any cursor, in steps of bounded work.

use std::cmp::Ordering;
use std::ops::{Bound, ControlFlow};

use super::index::Index;
use super::update_index::IndexedHistory;
use super::{Arrangement, Cursor, KeyDemand, LoadedRange, SortPosition};
use crate::collections::prefetch_element;
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;

/// A read that can be suspended. Only `start` changes between its steps.
pub(crate) struct RangeRead<'a> {
    /// The read also visits rows of other keys with the same hash, and may visit rows that the index omits.
    pub demand: KeyDemand<'a>,
    pub cursor: Cursor,
    /// An inclusive lower bound, which a step raises to the first position that it has not visited.
    pub start: &'a mut SortPosition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadOutcome {
    /// No row is left.
    Exhausted,
    /// The visitor refused the row at `start`.
    Stopped,
    OutOfFuel,
    /// The rows from `start` on are not in memory, and have been requested.
    Blocked,
}

impl ReadOutcome {
    pub fn is_finished(self) -> bool {
        matches!(self, Self::Exhausted | Self::Stopped)
    }
}

/// Receives a row with its position. Returns the work that it did, or refuses the row.
pub(crate) type RowVisitor<'a> = dyn FnMut(&[u8], &StoredRow) -> ControlFlow<(), usize> + 'a;

impl Arrangement {
    /// Performs one step of `read`, and subtracts its work from `fuel`. A large key costs a search plus the visited rows.
    pub fn read_range(
        &mut self,
        read: RangeRead<'_>,
        hasher: &KeyedHasher,
        fuel: &mut usize,
        visit: &mut RowVisitor<'_>,
    ) -> ReadOutcome {
        let RangeRead { demand, cursor, start } = read;
        if !self.build_index(demand.index_number, hasher, fuel) {
            return ReadOutcome::OutOfFuel;
        }
        loop {
            let Ok(filled) = self.require_position(demand, start, hasher) else { return ReadOutcome::Blocked };
            let (read, range) = (RangeRead { demand, cursor, start }, LoadedRange { end: filled.end });
            if let Some(outcome) = self.read_loaded_range(read, range, hasher, fuel, visit) {
                return outcome;
            }
        }
    }

    /// As `read_range`, within one range of a built index. Returns `None` if the read has to continue in the next range.
    pub fn read_loaded_range(
        &mut self,
        RangeRead { demand, cursor, start }: RangeRead<'_>,
        LoadedRange { end }: LoadedRange,
        hasher: &KeyedHasher,
        fuel: &mut usize,
        visit: &mut RowVisitor<'_>,
    ) -> Option<ReadOutcome> {
        let is_loaded = |position: &[u8]| end.as_ref().is_none_or(|end| position < &end[..]);
        let is_counted = self.are_narrow_rows_sufficient(demand.counted_columns);
        let visit = &mut |position: &[u8], row: &StoredRow| match is_loaded(position) {
            true if row.is_narrow() && !is_counted => ControlFlow::Continue(1),
            true => visit(position, row),
            false => ControlFlow::Break(()),
        };
        let read = RangeRead { demand, cursor, start };
        let hash = demand.key.hash as u32;
        let outcome = match self.get_index(demand.index_number).large_keys.contains_key(&hash) {
            true => self.read_large_key(read, hash, hasher, fuel, visit),
            false => self.read_small_key(read, hash, hasher, fuel, visit),
        };
        let is_beyond_range = outcome == ReadOutcome::Exhausted || !is_loaded(start);
        let Some(end) = end.filter(|_| is_beyond_range) else { return Some(outcome) };
        *start = end;
        None
    }

    fn read_large_key(
        &mut self,
        RangeRead { demand: KeyDemand { index_number, row_count, .. }, cursor, start }: RangeRead<'_>,
        hash: u32,
        hasher: &KeyedHasher,
        fuel: &mut usize,
        visit: &mut RowVisitor<'_>,
    ) -> ReadOutcome {
        let Index { definition, large_keys, updates, .. } = self.indexes[index_number].as_mut().expect("it is built");
        let mut sorted_updates = None;
        if cursor < self.history.get_end() {
            let source = IndexedHistory { history: &self.history, definition, hasher };
            sorted_updates = updates.get_or_insert_default().sort_updates(source, cursor, hash, fuel);
            if sorted_updates.is_none() {
                return ReadOutcome::OutOfFuel;
            }
        }
        let bounds = (Bound::Included(&*start), Bound::Unbounded);
        let newest = large_keys[&hash].range::<SortPosition, _>(bounds);
        // Neighbors in the order are not neighbors in memory.
        let slots = newest.clone().take(row_count.min(*fuel)).map(|(_, &slot)| slot);
        slots.clone().for_each(|slot| prefetch_element(&self.rows, slot));
        slots.flat_map(|slot| &self.rows[slot as usize]).for_each(StoredRow::prefetch);
        let mut newest = newest.peekable();
        let changed = sorted_updates.map(|updates| updates.previous_rows.range::<SortPosition, _>(bounds));
        let mut changed = changed.into_iter().flatten().peekable();
        // The row at a position is the one before its first update from `cursor` on, or else the newest one.
        let rows = std::iter::from_fn(|| {
            let ordering = match (newest.peek(), changed.peek()) {
                (Some((left, _)), Some((right, _))) => left.cmp(right),
                (Some(_), None) => Ordering::Less,
                (None, _) => Ordering::Greater,
            };
            let newest =
                newest.next_if(|_| ordering.is_le()).map(|(position, &slot)| (position, &self.rows[slot as usize]));
            let Some((position, updates)) = changed.next_if(|_| ordering.is_ge()) else {
                return newest.map(|(position, row)| (position, row.as_ref()));
            };
            let previous = updates.get(updates.partition_point(|(update, _)| *update < cursor)).map(|(_, row)| row);
            Some((position, previous.or(newest.map(|(_, row)| row)).and_then(Option::as_ref)))
        });
        visit_sorted_rows(rows, start, fuel, visit)
    }

    fn read_small_key(
        &mut self,
        RangeRead { demand: KeyDemand { index_number, .. }, cursor, start }: RangeRead<'_>,
        hash: u32,
        hasher: &KeyedHasher,
        fuel: &mut usize,
        visit: &mut RowVisitor<'_>,
    ) -> ReadOutcome {
        let (definition, mut rows, mut buffer) =
            (self.get_index(index_number).definition.clone(), Vec::new(), Vec::new());
        self.visit_rows(index_number, hash, cursor, hasher, |row| {
            // A later version of a row can have another key and the same position, which would end a step within it.
            if definition.key.hash_row(row, hasher, &mut buffer) == hash {
                rows.push((definition.compute_position(row, hasher, &mut buffer), row.clone()));
            }
        });
        // The sort is charged afterwards, so that every step visits a row.
        let sort_work = rows.len();
        rows.retain(|(position, _)| position >= start);
        rows.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        let outcome = visit_sorted_rows(rows.iter().map(|(position, row)| (position, Some(row))), start, fuel, visit);
        *fuel = fuel.saturating_sub(sort_work);
        outcome
    }
}

/// A position has no row if that was inserted after the read's cursor.
fn visit_sorted_rows<'a>(
    rows: impl Iterator<Item = (&'a SortPosition, Option<&'a StoredRow>)>,
    start: &mut SortPosition,
    fuel: &mut usize,
    visit: &mut RowVisitor<'_>,
) -> ReadOutcome {
    for (index, (position, row)) in rows.enumerate() {
        let outcome = match row {
            _ if *fuel == 0 && index > 0 => ControlFlow::Break(ReadOutcome::OutOfFuel),
            Some(row) => visit(position, row).map_break(|()| ReadOutcome::Stopped),
            None => ControlFlow::Continue(1),
        };
        match outcome {
            ControlFlow::Continue(work) => *fuel = fuel.saturating_sub(work),
            ControlFlow::Break(outcome) => {
                start.clone_from(position);
                return outcome;
            }
        }
    }
    ReadOutcome::Exhausted
}

//! Reads the large keys of a left change in steps, while the change stays at the front of its queue.

use std::ops::ControlFlow;
use std::rc::Rc;

use super::lookup::test_right_filter;
use super::multi_row::{emit_match, split_left_change};
use super::{DeltaJoin, DeltaJoinDefinition, Lookup, LookupKind};
use crate::arrangement::{Cursor, RangeRead, ReadOutcome, SortPosition};
use crate::collections::Slot;
use crate::operator::{Context, InputReader};
use crate::stored_row::StoredRow;
use crate::tuple::{RowChange, Source};

/// A left change has one pass per lookup, or for [`LookupKind::Rows`] one for its old key and one for its new key.
pub(super) struct LargeKeyRead {
    pub binding: Slot,
    /// The number of rows that each finished pass found, or `None` if it left the key to `apply_left_change`.
    row_counts: Vec<Option<i64>>,
    /// The next position of the unfinished pass, and its rows so far.
    progress: Option<(SortPosition, i64)>,
    /// The matches of the unfinished pass, if it is to become a [`KeySnapshot`].
    matches: Vec<StoredRow>,
    /// What the unfinished pass reads instead of the arrangement.
    snapshot: Option<Rc<KeySnapshot>>,
}

/// All rows of a large key at a cursor that has later updates.
///
/// A record that inserts many rows on both sides would otherwise pass over the later right rows once per left row.
/// That yields nothing, so no row limit would stop it.
pub(super) struct KeySnapshot {
    key: Vec<u8>,
    cursor: Cursor,
    rows: Vec<StoredRow>,
}

impl DeltaJoin {
    #[inline]
    pub fn may_read_large_key(&self, definition: &DeltaJoinDefinition, inputs: &mut InputReader<'_>) -> bool {
        let mut lookups = definition.lookups.iter().zip(&self.indexes);
        self.large_key_read.is_some()
            || lookups.any(|(lookup, index)| !inputs.get_input(lookup.input).0.has_only_small_keys(index.index_number))
    }

    /// Counts the large keys of `change` or emits their matches, and subtracts the work from `fuel`. Returns whether it
    /// has finished. Until then it must be called with the same change.
    pub fn read_large_keys(
        &mut self,
        definition: &DeltaJoinDefinition,
        change: &RowChange,
        inputs: &mut InputReader<'_>,
        fuel: &mut usize,
        context: &mut Context<'_>,
    ) -> bool {
        let create_read = || {
            Box::new(LargeKeyRead {
                binding: change.binding,
                row_counts: Vec::new(),
                progress: None,
                matches: Vec::new(),
                snapshot: None,
            })
        };
        let mut read = self.large_key_read.take().unwrap_or_else(create_read);
        let is_finished = match definition.lookups[0].kind {
            LookupKind::Rows => self.emit_large_keys(&definition.lookups[0], &mut read, change, inputs, fuel, context),
            _ => self.count_large_keys(definition, &mut read, change, inputs, fuel, context),
        };
        self.large_key_read = Some(read);
        is_finished
    }

    /// Returns the result of a pass of `read_large_keys`.
    #[inline]
    pub(super) fn get_large_row_count(&self, pass: usize) -> Option<i64> {
        *self.large_key_read.as_ref()?.row_counts.get(pass)?
    }

    fn count_large_keys(
        &self,
        definition: &DeltaJoinDefinition,
        read: &mut LargeKeyRead,
        change: &RowChange,
        inputs: &mut InputReader<'_>,
        fuel: &mut usize,
        context: &mut Context<'_>,
    ) -> bool {
        for (pass, lookup) in definition.lookups.iter().enumerate().skip(read.row_counts.len()) {
            let is_repeated = |new: &&_| !change.old.as_ref().is_some_and(|old| lookup.is_left_unchanged(old, new));
            let key =
                change.new.as_deref().filter(is_repeated).and_then(|new| encode_key(lookup, change, new, context));
            let (LookupKind::Count { filter }, Some(key)) = (&lookup.kind, key) else {
                read.row_counts.push(None);
                continue;
            };
            let (arrangement, cursor) = inputs.get_input(lookup.input);
            let (index_number, key) = (self.indexes[pass].index_number, context.hasher.hash_key(&key));
            if read.progress.is_none() {
                let known_count = self.find_known_count(definition, pass, key, cursor, context);
                if known_count.is_some() || arrangement.is_key_small(index_number, key.hash as u32) {
                    read.row_counts.push(known_count);
                    continue;
                }
            }
            let (start, count) = read.progress.get_or_insert_default();
            let range = RangeRead { demand: lookup.create_demand(index_number, key), cursor, start };
            let outcome = arrangement.read_range(range, context.hasher, fuel, &mut |_, row| {
                let has_key = lookup.index.key.has_key(row, key.bytes, &mut context.buffers.bytes);
                *count += i64::from(has_key && test_right_filter(filter, row, &context.buffers.arena));
                ControlFlow::Continue(1)
            });
            if !read.finish_pass(outcome) {
                return false;
            }
        }
        true
    }

    /// Performs both passes if either key is large, since the old matches must be retracted first.
    fn emit_large_keys(
        &mut self,
        lookup: &Lookup,
        read: &mut LargeKeyRead,
        change: &RowChange,
        inputs: &mut InputReader<'_>,
        fuel: &mut usize,
        context: &mut Context<'_>,
    ) -> bool {
        let (arrangement, cursor) = inputs.get_input(lookup.input);
        let (index_number, hasher) = (self.indexes[0].index_number, context.hasher);
        let passes = split_left_change(lookup, change.old.as_deref(), change.new.as_deref());
        let keys = passes.map(|(old, new)| encode_key(lookup, change, new.or(old)?, context));
        let is_small = |key: &Vec<u8>| arrangement.is_key_small(index_number, hasher.hash_bytes(key) as u32);
        if read.row_counts.is_empty() && read.progress.is_none() && keys.iter().flatten().all(is_small) {
            return true;
        }
        for (left, key) in passes.into_iter().zip(keys).skip(read.row_counts.len()) {
            let Some(key) = key else {
                read.row_counts.push(None);
                continue;
            };
            if read.progress.is_none() {
                read.snapshot = self.key_snapshot.clone().filter(|it| it.key == key && it.cursor == cursor);
            }
            let (start, count) = read.progress.get_or_insert_default();
            let emit_row = |row: &StoredRow, context: &mut Context<'_>| {
                emit_match(change.binding, change.id, left, Some(row), context);
            };
            let outcome = if let Some(snapshot) = &read.snapshot {
                let remaining_rows = &snapshot.rows[*count as usize..];
                let rows = &remaining_rows[..remaining_rows.len().min((*fuel).max(1))];
                rows.iter().for_each(|row| emit_row(row, context));
                *count += rows.len() as i64;
                *fuel = fuel.saturating_sub(rows.len());
                if rows.len() < remaining_rows.len() { ReadOutcome::OutOfFuel } else { ReadOutcome::Exhausted }
            } else {
                let has_later_updates = cursor < arrangement.history.get_end();
                let range =
                    RangeRead { demand: lookup.create_demand(index_number, hasher.hash_key(&key)), cursor, start };
                let outcome = arrangement.read_range(range, hasher, fuel, &mut |_, row| {
                    if lookup.index.key.has_key(row, &key, &mut context.buffers.bytes) {
                        *count += 1;
                        emit_row(row, context);
                        read.matches.extend(has_later_updates.then(|| row.clone()));
                    }
                    ControlFlow::Continue(1)
                });
                if outcome == ReadOutcome::Exhausted {
                    // Rows are missing if the later updates arrived during the read.
                    let rows = std::mem::take(&mut read.matches);
                    let is_complete = has_later_updates && rows.len() == *count as usize;
                    self.key_snapshot = is_complete.then(|| Rc::new(KeySnapshot { key, cursor, rows }));
                }
                outcome
            };
            if !read.finish_pass(outcome) {
                return false;
            }
        }
        true
    }
}

impl LargeKeyRead {
    /// Returns whether `outcome` ends the unfinished pass.
    fn finish_pass(&mut self, outcome: ReadOutcome) -> bool {
        let finished = self.progress.take_if(|_| outcome == ReadOutcome::Exhausted);
        self.row_counts.extend(finished.map(|(_, row_count)| Some(row_count)));
        self.progress.is_none()
    }
}

fn encode_key(lookup: &Lookup, change: &RowChange, left: &[Source], context: &mut Context<'_>) -> Option<Vec<u8>> {
    let environment = context.bindings.get_environment(context.scope, change.binding, left);
    lookup.encode_key(environment, &mut context.buffers.bytes, &context.buffers.arena).map(<[u8]>::to_vec)
}

//! The rows of one partition, with their prefixes and their emitted results.
//!
//! A change marks its position. A flush then has two phases:
//!
//! 1. From each mark, in ascending order, it computes each row's [`Prefix`] from the previous one, until a row after
//!    the mark keeps the prefix that it had. The rows up to the next mark are then right too.
//! 2. It computes the results of the rows that phase 1 visited and of those that read them, and emits those that differ.
//!
//! Pending work is recorded by sort position, not by index, so further changes may arrive between any two batches.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::Datum;
use livejoin_sql::plan::Ranking;

use super::definition::{Function, Prefix, RunningState, WindowDefinition};
use crate::arrangement::SortPosition;
use crate::collections::{Sequence, Slot};
use crate::operator::aggregate::AggregateState;
use crate::operator::errors::append_result;
use crate::operator::sorted_rows::{RowOrder, SortedRow, SortedRows};
use crate::operator::{Buffers, Context, INSERT, RETRACT};
use crate::stored_row::StoredRow;
use crate::tuple::{RowChange, RowId, Source, Tuple, copy_tuple};

/// The rows that one call of `flush_batch` visits.
const BATCH_ROW_COUNT: usize = if cfg!(test) { 2 } else { 16 };

pub(super) struct PartitionContext<'a, 'b> {
    pub definition: &'a WindowDefinition,
    pub binding: Slot,
    /// The greatest ranking of an emitted row.
    pub limit: usize,
    pub context: &'a mut Context<'b>,
}

/// What the operator has emitted for a row.
#[derive(Clone, Default)]
enum Output {
    #[default]
    Nothing,
    Results(StoredRow),
}

#[derive(Clone, Default)]
struct RowState {
    /// `None` beyond the limit, and until phase 1 reaches a new row.
    prefix: Option<Prefix>,
    output: Output,
}

#[derive(Clone)]
pub(super) struct Partition {
    rows: SortedRows,
    /// One per row.
    states: Sequence<RowState>,
    /// The positions at which phase 1 starts. The empty position precedes all rows.
    marks: BTreeSet<SortPosition>,
    /// The first and the last position of each range of rows that phase 2 visits. They may overlap.
    stale_ranges: BTreeMap<SortPosition, SortPosition>,
    /// True until the first flush. One mark then covers all rows.
    is_new: bool,
    total_states: Vec<AggregateState>,
    /// The results of the aggregates over the whole partition, as of the last flush.
    totals: Output,
    are_totals_stale: bool,
}

impl Partition {
    pub fn new(definition: &WindowDefinition) -> Self {
        Self {
            rows: SortedRows::default(),
            states: Sequence::default(),
            marks: BTreeSet::from([SortPosition::new()]),
            stale_ranges: BTreeMap::new(),
            is_new: true,
            total_states: definition.totals.iter().map(|aggregate| aggregate.create_state()).collect(),
            totals: Output::Nothing,
            are_totals_stale: false,
        }
    }

    pub fn get_rows(&self) -> &SortedRows {
        &self.rows
    }

    pub fn is_dirty(&self) -> bool {
        self.are_totals_stale || !self.marks.is_empty() || !self.stale_ranges.is_empty()
    }

    /// Returns how many first rows, with their peers, determine the output. The partition must not be dirty.
    pub fn count_required_rows(&self, definition: &WindowDefinition, limit: usize) -> usize {
        if limit == 0 || definition.limit.as_ref().is_none_or(|limit| limit.ranking != Ranking::DenseRank) {
            return limit;
        }
        let is_earlier = |prefix: &Prefix| prefix.get_ranking(Ranking::DenseRank) < limit;
        1 + self.states.find_partition_point(|state| state.prefix.as_ref().is_some_and(is_earlier))
    }

    pub fn apply_change(&mut self, RowChange { id, old, new, .. }: RowChange, window: &mut PartitionContext<'_, '_>) {
        let WindowDefinition { order, operands, .. } = window.definition;
        let mut output = Output::Nothing;
        if let Some(old) = &old {
            let (index, _) = order.find_index(&self.rows, id, old, window.context.buffers);
            let is_equivalent =
                |new: &&Tuple| order.is_unchanged(old, new) && operands.iter().all(|it| it.is_unchanged(old, new));
            if let Some(new) = new.as_ref().filter(is_equivalent) {
                self.rows.get_mut(index).expect("an updated row was inserted before").tuple = copy_tuple(new);
                let output = &self.get_state(index).output;
                return window.context.emit(window.binding, id, output.extend_tuple(old), output.extend_tuple(new));
            }
            let row = self.rows.remove(index);
            output = self.states.remove(index).output;
            self.record_change(&row, RETRACT, window);
        }
        // An updated row keeps its results until the flush, so that later joins keep their state for it.
        let [old_output, new_output] = [&old, &new].map(|tuple| output.extend_tuple(tuple.as_ref()?));
        window.context.emit(window.binding, id, old_output, new_output);
        let Some(tuple) = new else { return output.count(RETRACT, window) };
        let (index, sort_prefix) = order.find_index(&self.rows, id, &tuple, window.context.buffers);
        let row = SortedRow { sort_prefix, id, tuple };
        self.record_change(&row, INSERT, window);
        self.rows.insert(index, row);
        self.states.insert(index, RowState { prefix: None, output });
    }

    /// Performs a bounded part of the work that makes the partition dirty.
    pub fn flush_batch(&mut self, window: &mut PartitionContext<'_, '_>) {
        self.is_new = false;
        window.context.bindings.add_work(window.context.scope, window.binding, || 1);
        if std::mem::take(&mut self.are_totals_stale) {
            self.update_totals(window);
        } else if let Some(mark) = self.marks.pop_first() {
            window.context.buffers.computed_bytes += mark.len();
            self.update_prefixes(&mark, window);
        } else if let Some((first, last)) = self.stale_ranges.pop_first() {
            window.context.buffers.computed_bytes += first.len();
            self.update_outputs(&first, last, window);
        }
    }

    fn get_row(&self, index: usize) -> &SortedRow {
        self.rows.get(index).expect("the index is that of a row")
    }

    fn get_state(&self, index: usize) -> &RowState {
        self.states.get(index).expect("each row has a state")
    }

    fn record_change(&mut self, row: &SortedRow, weight: i64, window: &mut PartitionContext<'_, '_>) {
        let PartitionContext { definition, binding, context, .. } = window;
        for (aggregate, state) in definition.totals.iter().zip(&mut self.total_states) {
            let environment = context.bindings.get_environment(context.scope, *binding, &row.tuple);
            let stored_bytes = aggregate.update_state(state, row.id, weight, environment, context.buffers);
            context.count_bytes(*binding, stored_bytes, weight);
            self.are_totals_stale = true;
        }
        if self.is_new {
            return;
        }
        let position = definition.order.compute_position(row);
        // The row's peers keep their rank, which would end phase 1 before the rows whose rank changes.
        if definition.uses_ranking(Ranking::Rank) {
            self.marks.insert(replace_row_id(&position, RowId::MAX));
        }
        self.marks.insert(position);
    }

    fn update_totals(&mut self, window: &mut PartitionContext<'_, '_>) {
        let Buffers { bytes, arena, .. } = &mut *window.context.buffers;
        bytes.clear();
        arena.reset();
        for (aggregate, state) in window.definition.totals.iter().zip(&self.total_states) {
            append_result(bytes, aggregate.compute_result(state, arena));
        }
        let totals = if self.rows.len() == 0 { Output::Nothing } else { Output::Results(StoredRow::new(bytes, &[])) };
        if !totals.is_equal(&self.totals) {
            window.context.count_bytes(window.binding, self.totals.get_length(), RETRACT);
            window.context.count_bytes(window.binding, totals.get_length(), INSERT);
            self.totals = totals;
            self.add_stale_range(0..self.rows.len(), &window.definition.order);
        }
    }

    /// Runs one batch of phase 1.
    fn update_prefixes(&mut self, mark: &SortPosition, window: &mut PartitionContext<'_, '_>) {
        let (definition, buffers) = (window.definition, &mut *window.context.buffers);
        let order = &definition.order;
        let start = self.find_position(mark, order, buffers);
        // The row at the mark may be new, and its lack of a prefix then says nothing about the later rows.
        let is_marked = self.rows.get(start).is_some_and(|row| order.compute_position(row) == *mark);
        let mut end = start;
        while end < self.rows.len() {
            let prefix = self.compute_prefix(end, definition, window.limit, buffers);
            let state = self.states.get_mut(end).expect("each row has a state");
            if state.prefix == prefix && end >= start + usize::from(is_marked) {
                break;
            }
            state.prefix = prefix;
            end += 1;
            if end - start == BATCH_ROW_COUNT {
                self.marks.insert(order.compute_position(self.get_row(end - 1)));
                break;
            }
        }
        let mut first_reader = start.saturating_sub(definition.get_reach(1));
        if definition.reads_later_peers() {
            first_reader = first_reader.min(self.find_position(&replace_row_id(mark, 0), order, buffers));
        }
        self.add_stale_range(first_reader..self.rows.len().min(end + definition.get_reach(-1)), order);
    }

    fn compute_prefix(
        &self,
        index: usize,
        definition: &WindowDefinition,
        limit: usize,
        buffers: &mut Buffers,
    ) -> Option<Prefix> {
        let previous = if index == 0 { None } else { Some(self.get_state(index - 1).prefix.as_ref()?) };
        let row = self.get_row(index);
        let is_peer = || are_peers(self.get_row(index - 1), row, &definition.order, buffers);
        let prefix = definition.extend_prefix(previous, index, &row.tuple, is_peer);
        definition.limit.as_ref().is_none_or(|it| prefix.get_ranking(it.ranking) <= limit).then_some(prefix)
    }

    fn add_stale_range(&mut self, indexes: std::ops::Range<usize>, order: &RowOrder) {
        if !indexes.is_empty() {
            let [first, last] =
                [indexes.start, indexes.end - 1].map(|index| order.compute_position(self.get_row(index)));
            self.insert_stale_range(first, last);
        }
    }

    fn insert_stale_range(&mut self, first: SortPosition, last: SortPosition) {
        let stored_last = self.stale_ranges.entry(first).or_default();
        *stored_last = last.max(std::mem::take(stored_last));
    }

    /// Runs one batch of phase 2.
    fn update_outputs(&mut self, first: &SortPosition, mut last: SortPosition, window: &mut PartitionContext<'_, '_>) {
        let order = &window.definition.order;
        let start = self.find_position(first, order, window.context.buffers);
        // One result of a moving frame already reads many rows.
        let batch_row_count = if window.definition.has_moving_frame() { 1 } else { BATCH_ROW_COUNT };
        let mut peers_end = 0;
        for index in start..self.rows.len() {
            let position = order.compute_position(self.get_row(index));
            // Merging the ranges that start here visits each row once.
            while let Some(entry) = self.stale_ranges.first_entry().filter(|entry| *entry.key() <= position) {
                last = last.max(entry.remove());
            }
            if position > last {
                return;
            }
            if index - start == batch_row_count {
                return self.insert_stale_range(position, last);
            }
            if window.definition.reads_later_peers() && index >= peers_end {
                peers_end = self.find_peers_end(index, &position, order, window.context.buffers);
            }
            let output = self.compute_output(index, peers_end, window);
            self.replace_output(index, output, window);
        }
    }

    /// `peers_end` is the index after the row's last peer, if a function reads that.
    fn compute_output(&self, index: usize, peers_end: usize, window: &mut PartitionContext<'_, '_>) -> Output {
        let Some(prefix) = &self.get_state(index).prefix else { return Output::Nothing };
        if !window.definition.totals.is_empty() {
            return self.totals.clone();
        }
        let Buffers { bytes, arena, .. } = &mut *window.context.buffers;
        bytes.clear();
        arena.reset();
        for function in &window.definition.functions {
            let result = match *function {
                Function::Ranking(ranking) => Ok(Datum::Integer(prefix.get_ranking(ranking) as i64)),
                Function::Neighbor { argument, offset, default } => {
                    let neighbor = index.checked_add_signed(offset).and_then(|index| self.rows.get(index));
                    let value = neighbor.map(|row| argument.read(&row.tuple));
                    let value = value.or_else(|| Some(default?.read(&self.get_row(index).tuple)));
                    value.map_or(Ok(Datum::Null), |value| value.try_decode())
                }
                Function::Moving { ref aggregate, ref offsets } => {
                    let mut state = RunningState::new(aggregate);
                    let frame = index.saturating_add_signed(*offsets.start())
                        ..(index + 1).saturating_add_signed(*offsets.end());
                    self.rows.visit_range(frame, &mut |row| state.add_row(aggregate, &row.tuple));
                    append_result(bytes, state.compute_result(arena));
                    continue;
                }
                Function::Running { index: number, includes_peers } => {
                    let last =
                        if includes_peers { self.get_state(peers_end - 1).prefix.as_ref() } else { Some(prefix) };
                    last.expect("a limit keeps all peers or none").running_states[number].compute_result(arena)
                }
            };
            append_result(bytes, result);
        }
        Output::Results(StoredRow::new(bytes, &[]))
    }

    fn replace_output(&mut self, index: usize, output: Output, window: &mut PartitionContext<'_, '_>) {
        let stored = &mut self.states.get_mut(index).expect("each row has a state").output;
        if !stored.is_equal(&output) {
            let row = self.rows.get(index).expect("the index is that of a row");
            window.context.emit(
                window.binding,
                row.id,
                stored.extend_tuple(&row.tuple),
                output.extend_tuple(&row.tuple),
            );
            stored.count(RETRACT, window);
            output.count(INSERT, window);
            *stored = output;
        }
    }

    /// Returns the index of the first row at or after `position`.
    fn find_position(&self, position: &SortPosition, order: &RowOrder, buffers: &mut Buffers) -> usize {
        let Some((sort_key, id)) = position.split_last_chunk() else { return 0 };
        order.find_encoded_index(&self.rows, RowId::from_be_bytes(*id), sort_key, &mut buffers.other_bytes)
    }

    /// Returns the index after the last peer of the row at `index`, which has `position`.
    fn find_peers_end(&self, index: usize, position: &SortPosition, order: &RowOrder, buffers: &mut Buffers) -> usize {
        match self.rows.get(index + 1) {
            Some(next) if are_peers(self.get_row(index), next, order, buffers) => {
                self.find_position(&replace_row_id(position, RowId::MAX), order, buffers)
            }
            _ => index + 1,
        }
    }
}

/// Returns the position that a peer with `id` would have. The empty position stays empty.
fn replace_row_id(position: &SortPosition, id: RowId) -> SortPosition {
    let mut position = position.clone();
    if let Some(stored_id) = position.last_chunk_mut() {
        *stored_id = id.to_be_bytes();
    }
    position
}

fn are_peers(left: &SortedRow, right: &SortedRow, order: &RowOrder, buffers: &mut Buffers) -> bool {
    if left.sort_prefix != right.sort_prefix {
        return false;
    }
    order.is_unchanged(&left.tuple, &right.tuple) || {
        for (key, row) in [(&mut buffers.bytes, left), (&mut buffers.other_bytes, right)] {
            key.clear();
            order.append_sort_key(key, &row.tuple);
        }
        buffers.bytes == buffers.other_bytes
    }
}

impl Output {
    fn is_equal(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Nothing, Self::Nothing) => true,
            (Self::Results(left), Self::Results(right)) => {
                left.get_address() == right.get_address()
                    || left.get_values().as_bytes() == right.get_values().as_bytes()
            }
            _ => false,
        }
    }

    fn get_length(&self) -> usize {
        if let Self::Results(results) = self { results.get_values().as_bytes().len() } else { 0 }
    }

    /// Returns the emitted form of the input row `tuple`.
    fn extend_tuple(&self, tuple: &[Source]) -> Option<Tuple> {
        let Self::Results(results) = self else { return None };
        let mut tuple = copy_tuple(tuple);
        tuple.push(Some(results.clone()));
        Some(tuple)
    }

    /// Counts the bytes that only this row stores.
    fn count(&self, weight: i64, window: &mut PartitionContext<'_, '_>) {
        if window.definition.totals.is_empty() {
            window.context.count_bytes(window.binding, self.get_length(), weight);
        }
    }
}

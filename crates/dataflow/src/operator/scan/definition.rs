//! The immutable part of a scan: which rows a binding selects.

use std::ops::Range;
use std::sync::Arc;

use livejoin_data::{EvaluationError, append_key};
use smallvec::SmallVec;

use super::RangeCondition;
use super::bounds::{PositionBounds, compute_bounds};
use super::range_condition::classify_columns;
use crate::arrangement::{ColumnSet, IndexDefinition, KeyDemand};
use crate::collections::{Interval, Slot};
use crate::hash::HashedKey;
use crate::operator::errors::create_error_row;
use crate::operator::top_k::WindowBounds;
use crate::operator::{Buffers, Context};
use crate::stored_row::StoredRow;
use crate::tuple::{Environment, Location, Scalar, Source, Tuple, copy_tuple, create_tuple};

/// A filter that reads this many bytes of a row costs as much as one more row.
const FILTERED_BYTES_PER_WORK: usize = 128;

pub(super) type Key = SmallVec<[u8; 16]>;

#[derive(Clone)]
pub(crate) struct ScanDefinition {
    /// An index into the program's scans.
    pub number: usize,
    /// An index into the program's inputs.
    pub input: usize,
    pub index: Arc<IndexDefinition>,
    /// One expression over the binding and any left row per column of the index's key.
    pub key: Vec<Scalar>,
    /// The number of sources in each left row, if the scan is the right side of a join and has a [`PageTarget`].
    pub left_width: Option<usize>,
    /// Everything that the plan reads of a row.
    pub columns: ColumnSet,
    /// The scan also emits a row on which it fails. A later operator evaluates it again, and marks that row as undecided.
    pub filter: Option<Scalar>,
    /// Whether `filter` may read an error value in a stored row.
    pub filters_unreadable_values: bool,
    /// Whether the sort key of a page can fail where `filter` bounds it. The read then starts at the first row.
    pub is_unbounded: bool,
    pub share: RowShare,
    /// If set, a key that fails yields one row with this many error values. Otherwise it yields none.
    pub error_column_count: Option<usize>,
    /// See [`find_gate`].
    pub gate: Option<Scalar>,
    /// Derived from `filter`.
    pub range_condition: Option<RangeCondition>,
    /// Without a page, the conjuncts of `filter` that limit a read to an interval of the index's order.
    pub read_conditions: Vec<Scalar>,
    pub page: Option<PageDefinition>,
    /// Whether its rows count toward the limit on intermediate rows. False if no later operator stores them.
    pub are_rows_counted: bool,
}

/// Which rows of its table a scan emits. Those in which a bounded value fails have a scan of their own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RowShare {
    All,
    /// The next scan emits the failed rows, to the same consumer.
    Bounded,
    /// It receives its updates together with the previous scan.
    Failed,
}

/// Limits a scan to the first rows in the order of its index.
#[derive(Clone)]
pub(crate) struct PageDefinition {
    pub bounds: WindowBounds,
    /// `None` if the scan emits exactly the rows within `bounds`. Otherwise it emits as many first rows as it takes for
    /// the target to have those.
    pub target: Option<PageTarget>,
    /// See `Limits::dense_read_work_max`.
    pub dense_work_max: usize,
    /// See `Limits::merged_row_percent`.
    pub merged_row_percent: usize,
}

/// A `TopK` above the scan and above any filters and joins, whose order starts with that of the scan.
#[derive(Clone, Copy)]
pub(crate) struct PageTarget {
    /// An index into the program's operators.
    pub operator: usize,
    /// Whether the target also orders ties as the scan does. Otherwise it needs all rows with a sort key, or none.
    pub has_same_tie_order: bool,
}

/// Returns the conjuncts of `filter` that read only the binding. A binding for which they are false reads no row.
pub(crate) fn find_gate(filter: &Scalar) -> Option<Scalar> {
    let conjuncts = filter.clone().into_conjuncts().into_iter();
    let gates: Vec<_> = conjuncts.filter(|it| !classify_columns(it).reads_row).collect();
    (!gates.is_empty()).then(|| Scalar::new_and(gates))
}

impl ScanDefinition {
    #[inline]
    pub(super) fn has_same_bindings(&self, old: &StoredRow, new: &StoredRow, buffer: &mut Vec<u8>) -> bool {
        self.index.key.is_unchanged(old, new) && self.compute_point(old, buffer) == self.compute_point(new, buffer)
    }

    #[inline]
    pub(super) fn compute_point(&self, row: &StoredRow, buffer: &mut Vec<u8>) -> u128 {
        self.range_condition.as_ref().map_or(0, |condition| condition.compute_point(row, buffer))
    }

    /// Returns the indexes of the rows that `binding` emits at first, unless there are none.
    #[inline]
    pub(super) fn compute_range(&self, binding: Slot, context: &mut Context<'_>) -> Option<Range<usize>> {
        let Some(page) = &self.page else { return Some(0..usize::MAX) };
        let range = page.bounds.compute_range(binding, context).filter(|range| !range.is_empty())?;
        // The margin spares most targets a second read after their joins have dropped a few rows.
        Some(if page.target.is_some() { 0..range.end.saturating_add(range.end / 2 + 1) } else { range })
    }

    /// Returns the key and the interval of `binding`, unless no row can match or the key fails.
    #[inline]
    pub(super) fn compute_lookup(&self, binding: Slot, context: &mut Context<'_>) -> Option<(Key, Interval)> {
        let key = self.compute_key(binding, &[], context)?;
        let Some((condition, filter)) = self.range_condition.as_ref().zip(self.filter.as_ref()) else {
            return Some((key, 0..=0));
        };
        let environment = context.bindings.get_environment(context.scope, binding, &[]);
        Some((key, condition.compute_interval(filter, environment, context.buffers)?))
    }

    /// Returns the key of a `left` row, unless no row can match or the key fails.
    #[inline]
    pub(super) fn compute_key(&self, binding: Slot, left: &[Source], context: &mut Context<'_>) -> Option<Key> {
        self.evaluate_key(context.bindings.get_environment(context.scope, binding, left), context.buffers).ok()?
    }

    /// Returns `left` with a row of error values, which stands for any row of the table, if its key fails.
    pub(super) fn join_error_row(&self, binding: Slot, left: &[Source], context: &mut Context<'_>) -> Option<Tuple> {
        let column_count = self.error_column_count?;
        let environment = context.bindings.get_environment(context.scope, binding, left);
        let error = self.evaluate_key(environment, context.buffers).err()?;
        let mut tuple = copy_tuple(left);
        tuple.push(Some(create_error_row(&error, column_count)));
        Some(tuple)
    }

    #[inline]
    fn evaluate_key(
        &self,
        environment: Environment<'_>,
        buffers: &mut Buffers,
    ) -> Result<Option<Key>, EvaluationError> {
        buffers.arena.reset();
        if self.gate.as_ref().is_some_and(|gate| environment.evaluate_predicate(gate, &buffers.arena) == Ok(false)) {
            return Ok(None);
        }
        buffers.bytes.clear();
        for scalar in &self.key {
            if let Some(value) = scalar.as_column().map(|&it| environment.read(it)).filter(|it| !it.is_null()) {
                value.append_key(&mut buffers.bytes);
                continue;
            }
            match environment.evaluate(scalar, &buffers.arena)? {
                datum if datum.is_null() => return Ok(None),
                datum => append_key(&mut buffers.bytes, datum),
            }
        }
        Ok(Some(Key::from_slice(&buffers.bytes)))
    }

    /// Describes a read that expects to use `row_count` rows of `key`.
    #[inline]
    pub(super) fn create_demand<'a>(&self, index_number: usize, key: HashedKey<'a>, row_count: usize) -> KeyDemand<'a> {
        KeyDemand::new(index_number, key, row_count.min(self.index.requested_rows_max))
    }

    pub(super) fn compute_bounds(&self, binding: Slot, context: &Context<'_>) -> PositionBounds {
        let environment = context.bindings.get_environment(context.scope, binding, &[]);
        let compute = |predicate: &Scalar| compute_bounds(predicate, self.index.get_order(), environment);
        match &self.filter {
            Some(filter) if self.page.is_some() && !self.is_unbounded => compute(filter),
            _ if self.read_conditions.is_empty() => PositionBounds::default(),
            _ => compute(&Scalar::new_and(self.read_conditions.clone())),
        }
    }

    /// Tests a row that a read has visited. It must select the same rows as an update does.
    #[inline]
    pub(super) fn select_row(
        &self,
        binding: Slot,
        key: &[u8],
        interval: &Interval,
        row: &StoredRow,
        context: &mut Context<'_>,
    ) -> Option<Tuple> {
        let buffer = &mut context.buffers.bytes;
        let is_candidate =
            interval.contains(&self.compute_point(row, buffer)) && self.index.key.has_key(row, key, buffer);
        is_candidate.then(|| self.filter_row(binding, row, context)).flatten()
    }

    #[inline]
    pub(super) fn filter_row(&self, binding: Slot, row: &StoredRow, context: &mut Context<'_>) -> Option<Tuple> {
        let work = self.estimate_work(binding, row, context);
        context.bindings.add_work(context.scope, binding, || work);
        let tuple = create_tuple(row.clone());
        let is_selected = self
            .filter
            .as_ref()
            .is_none_or(|filter| context.evaluate_predicate(filter, binding, &tuple).unwrap_or(true));
        is_selected.then_some(tuple)
    }

    /// Returns whether the filter reads the same values in two versions of a row.
    pub(super) fn is_filter_unchanged(&self, old: &StoredRow, new: &StoredRow) -> bool {
        let mut is_unchanged = true;
        let mut compare_column = |location: &Location, _| {
            is_unchanged &= location.is_in_binding()
                || old.get_column(location.column).as_bytes() == new.get_column(location.column).as_bytes();
        };
        self.filter.iter().for_each(|filter| filter.visit_columns(&mut compare_column));
        is_unchanged
    }

    /// Returns the cost of testing `row`, as a number of short rows.
    #[inline]
    pub(super) fn estimate_work(&self, binding: Slot, row: &StoredRow, context: &Context<'_>) -> usize {
        // The filter also reads its binding, which may hold a long pattern or array.
        let get_binding_bytes = || context.bindings.get_values(context.scope, binding).map_or(0, <[u8]>::len);
        1 + self
            .filter
            .as_ref()
            .map_or(0, |_| (row.get_allocated_bytes() + get_binding_bytes()) / FILTERED_BYTES_PER_WORK)
    }

    #[inline]
    pub(super) fn count_rows(&self, binding: Slot, difference: i32, context: &mut Context<'_>) {
        if self.are_rows_counted {
            context.bindings.add_row_count(context.scope, binding, difference);
        } else {
            context.bindings.add_uncounted_rows(context.scope, binding, difference);
        }
    }
}

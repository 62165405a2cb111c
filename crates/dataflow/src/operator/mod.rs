//! The incremental operators.
//!
//! An operator serves all bindings of its scope. It turns a sequence of row changes into another, and is correct for
//! any interleaving of its inputs: the scheduling order affects only the amount of transient work.

pub(crate) mod aggregate;
pub(crate) mod compare_time;
pub(crate) mod consolidate;
pub(crate) mod delta_join;
pub(crate) mod errors;
pub(crate) mod filter;
pub(crate) mod join;
pub(crate) mod join_keys;
pub(crate) mod max_one_row;
pub(crate) mod project;
pub(crate) mod recursion;
pub(crate) mod reduce;
mod result_rows;
mod row_table;
pub(crate) mod scan;
pub(crate) mod sorted_rows;
pub(crate) mod thresholds;
pub(crate) mod time_window;
pub(crate) mod top_k;
pub(crate) mod unreadable;
pub(crate) mod values;
pub(crate) mod view_result;
pub(crate) mod window;
pub(crate) mod window_functions;

use std::collections::VecDeque;
use std::ops::Range;

use bumpalo::Bump;
use livejoin_data::EvaluationError;
use slab::Slab;

use self::delta_join::LeftKeys;
use self::sorted_rows::LimitedRows;
use self::thresholds::Thresholds;
use crate::ViewError;
use crate::arrangement::{Arrangement, Cursor};
use crate::bindings::{Bindings, ScopeId};
use crate::collections::{BATCH_LENGTH, Slot};
use crate::hash::KeyedHasher;
use crate::tuple::{Environment, RowChange, RowId, Scalar, Source, Tuple};

/// An operator with one input queue. Scans and joins have other interfaces.
pub(crate) trait Operator {
    /// Returns whether the operator needs `add_binding` and `remove_binding`.
    fn has_state(&self) -> bool {
        true
    }

    /// Precedes every change of `binding`.
    fn add_binding(&mut self, _binding: Slot, _context: &mut Context<'_>) {}

    /// Discards the state of `binding` without output, including deferred output.
    fn remove_binding(&mut self, _binding: Slot) {}

    /// Frees up to `count_max` items of a binding whose removal follows, if freeing all at once is slow. Returns their number.
    fn free_items(&mut self, _binding: Slot, _count_max: usize) -> usize {
        0
    }

    fn apply_change(&mut self, change: RowChange, context: &mut Context<'_>);

    /// Emits one unit of the output that the operator defers until its input is drained. Returns false if none is left.
    fn flush(&mut self, _context: &mut Context<'_>) -> bool {
        false
    }

    /// Moves the changes that a recursion feeds back to `queue`. Returns whether there were any.
    fn take_feedback(&mut self, _queue: &mut VecDeque<RowChange>) -> bool {
        false
    }

    /// Returns what the circuit has to advance with the time. `flush` then handles the crossed slots.
    fn get_thresholds(&mut self) -> &mut [Thresholds] {
        &mut []
    }

    /// Makes `flush` renew all windows with a shorter horizon, if the operator is a `TimeWindow`.
    fn shorten_windows(&mut self) {}

    /// Returns the sorted input rows of `binding`, if the operator needs only the first of them.
    fn get_window(&self, _binding: Slot) -> Option<LimitedRows<'_>> {
        None
    }
}

/// Temporary storage that all operators share. No content outlives one call.
#[derive(Default)]
pub(crate) struct Buffers {
    pub bytes: Vec<u8>,
    pub other_bytes: Vec<u8>,
    /// The key of a changed row, while its consumers use the other buffers.
    pub key: Vec<u8>,
    pub arena: Bump,
    /// Boxed, since a delta join takes it while it uses the other buffers.
    pub left_keys: Option<Box<LeftKeys>>,
    /// The bytes that an operator has computed for the current change, which its chunk counts as work.
    pub computed_bytes: usize,
}

pub(crate) struct CircuitInput {
    pub arrangement: usize,
    /// The instance, if only the updates of the keys that it watches concern it.
    pub watcher: Option<Slot>,
    /// The updates left to feed. Operators read the arrangement at `pending.start`.
    pub pending: Range<Cursor>,
}

impl CircuitInput {
    /// Returns the updates to feed next.
    #[inline]
    pub fn get_next_batch(&self) -> Range<Cursor> {
        self.pending.start..self.pending.end.min(self.pending.start + BATCH_LENGTH as Cursor)
    }
}

/// The inputs of one circuit.
pub(crate) struct InputReader<'a> {
    pub inputs: &'a [CircuitInput],
    pub arrangements: &'a mut Slab<Arrangement>,
}

impl InputReader<'_> {
    /// Returns the arrangement of the program's `input`, and the cursor at which operators must read it.
    #[inline]
    pub fn get_input(&mut self, input: usize) -> (&mut Arrangement, Cursor) {
        let input = &self.inputs[input];
        (&mut self.arrangements[input.arrangement], input.pending.start)
    }
}

pub(crate) struct Context<'a> {
    /// The scope of the operator's output.
    pub scope: ScopeId,
    pub bindings: &'a mut Bindings,
    pub output: &'a mut VecDeque<RowChange>,
    pub buffers: &'a mut Buffers,
    pub hasher: &'a KeyedHasher,
}

/// The computed bytes that count as one intermediate row.
pub(crate) const BYTES_PER_ROW: usize = 256;

/// The weight of a change's old row.
pub(crate) const RETRACT: i64 = -1;
/// The weight of a change's new row.
pub(crate) const INSERT: i64 = 1;

impl Context<'_> {
    #[inline(always)]
    pub fn emit(&mut self, binding: Slot, id: RowId, old: Option<Tuple>, new: Option<Tuple>) {
        if old.is_some() || new.is_some() {
            self.output.push_back(RowChange::new(binding, id, old, new));
        }
    }

    /// Emits a change that counts toward the limit on intermediate rows.
    #[inline(always)]
    pub fn emit_counted(&mut self, binding: Slot, id: RowId, old: Option<Tuple>, new: Option<Tuple>) {
        self.bindings.add_row_count(self.scope, binding, i32::from(new.is_some()) - i32::from(old.is_some()));
        self.emit(binding, id, old, new);
    }

    /// Counts `bytes` that an operator computed or copied toward the limit on intermediate rows, with `weight`.
    #[inline]
    pub fn count_bytes(&mut self, binding: Slot, bytes: usize, weight: i64) {
        self.bindings.add_row_count(self.scope, binding, (bytes / BYTES_PER_ROW) as i32 * weight as i32);
    }

    #[inline]
    pub fn evaluate_predicate(
        &mut self,
        predicate: &Scalar,
        binding: Slot,
        tuple: &[Source],
    ) -> Result<bool, EvaluationError> {
        self.buffers.arena.reset();
        self.bindings.get_environment(self.scope, binding, tuple).evaluate_predicate(predicate, &self.buffers.arena)
    }

    /// Runs `compute` on `tuple`. If it fails, counts the error with `weight`, which fails all views that demand `binding`.
    #[inline]
    pub fn try_compute<T>(
        &mut self,
        binding: Slot,
        tuple: &[Source],
        weight: i64,
        compute: impl FnOnce(Environment<'_>, &mut Buffers) -> Result<T, ViewError>,
    ) -> Option<T> {
        self.buffers.arena.reset();
        let result = compute(self.bindings.get_environment(self.scope, binding, tuple), self.buffers);
        result.map_err(|error| self.bindings.add_error(self.scope, binding, error, weight)).ok()
    }
}

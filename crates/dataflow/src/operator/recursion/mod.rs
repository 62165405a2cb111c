//! `WITH RECURSIVE`, as a loop in the circuit.
//!
//! This operator receives the rows of the base and of the recursive term. It passes each to its consumer, and feeds the
//! columns that the recursive term reads back to that term's first step. A sweep therefore advances a change by one
//! level, and the term's joins are ordinary operators that read, wait for the disk and yield like any other.
//!
//! With `UNION ALL`, a row's id derives from its whole ancestry. Each row thus has one derivation, retracting it
//! retracts its descendants, and this operator needs no state. A change costs O(1) per row that it changes.
//! For `UNION`, see [`distinct`].
//!
//! The descendants of an undecided row are undecided. So are those of a row that closes a cycle: they repeat the cycle
//! once, and stand for all its later repetitions.

mod distinct;

use std::collections::VecDeque;
use std::rc::Rc;

use livejoin_data::{Datum, EvaluationError, append_datum};

use self::distinct::DistinctRows;
use super::errors::append_result;
use super::{Context, INSERT, Operator, RETRACT};
use crate::ViewError;
use crate::collections::Slot;
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;
use crate::tuple::{Location, RowChange, Source, Tuple, create_tuple};

/// The most steps that may lead to a row.
pub(crate) const RECURSION_DEPTH_MAX: i64 = if cfg!(test) { 40 } else { 1_000 };

/// An input row is one source: the query's columns, its depth, its checkpoint and its row error. A row that is fed back
/// has the `read_columns`, and then the depth and the checkpoint of its successors.
pub(crate) struct RecursionDefinition {
    pub name: Box<str>,
    /// The last is the row error, as in `deciding_columns`.
    pub read_columns: Vec<Location>,
    /// See [`livejoin_sql::plan::RecursionColumn::is_deciding`].
    pub deciding_columns: Vec<Location>,
    /// The columns that the consumer reads.
    pub output_columns: Vec<Location>,
    pub depth: Location,
    /// The hash of the deciding columns of one ancestor, which changes at each power of two of the depth. By Brent's
    /// algorithm, a cycle meets it again within three times the steps that it took to close the cycle.
    pub checkpoint: Location,
}

#[derive(Clone)]
pub(crate) struct Recursion {
    definition: Rc<RecursionDefinition>,
    /// `None` for `UNION ALL`.
    distinct_rows: Option<DistinctRows>,
    feedback: Feedback,
}

/// The changes for the recursive term that the circuit has not taken yet.
#[derive(Default)]
struct Feedback(VecDeque<RowChange>);

impl Clone for Feedback {
    fn clone(&self) -> Self {
        assert!(self.0.is_empty(), "only an unused operator is cloned");
        Self::default()
    }
}

impl Feedback {
    /// Drops a change that the recursive term cannot observe. That ends the propagation of an update.
    fn push_change(&mut self, change: RowChange) {
        fn get_bytes(tuple: &Option<Tuple>) -> Option<&[u8]> {
            Some(tuple.as_ref()?[0].as_ref()?.get_values().as_bytes())
        }
        if get_bytes(&change.old) != get_bytes(&change.new) {
            self.0.push_back(change);
        }
    }
}

fn read_integer(location: Location, tuple: &[Source]) -> i64 {
    location.read(tuple).decode().as_integer().expect("the depth and the checkpoint are integers")
}

impl RecursionDefinition {
    fn check_depth(&self, depth: i64) -> Result<(), ViewError> {
        if depth > RECURSION_DEPTH_MAX {
            return Err(ViewError::RecursionTooDeep { name: self.name.clone(), limit: RECURSION_DEPTH_MAX });
        }
        Ok(())
    }

    /// Returns the row from which the recursive term continues after `tuple`, for `UNION ALL`.
    fn continue_path(&self, binding: Slot, tuple: &[Source], weight: i64, context: &mut Context<'_>) -> Option<Tuple> {
        let hasher = context.hasher;
        context.try_compute(binding, tuple, weight, |_, buffers| {
            let (depth, checkpoint) = (read_integer(self.depth, tuple), read_integer(self.checkpoint, tuple));
            encode_columns(&self.deciding_columns, tuple, &mut buffers.bytes);
            let hash = hasher.hash_bytes(&buffers.bytes) as i64;
            if depth > 0 && hash == checkpoint {
                return Ok(self.repeat_cycle(tuple, depth, &mut buffers.bytes, hasher));
            }
            self.check_depth(depth)?;
            let checkpoint = if (depth as u64 + 1).is_power_of_two() { hash } else { checkpoint };
            encode_columns(&self.read_columns, tuple, &mut buffers.bytes);
            Ok(Some(finish_feedback_row(&mut buffers.bytes, depth, checkpoint)))
        })?
    }

    /// Returns the undecided row that continues after `tuple`, which closes a cycle, unless `tuple` is undecided too.
    #[cold]
    fn repeat_cycle(&self, tuple: &[Source], depth: i64, bytes: &mut Vec<u8>, hasher: &KeyedHasher) -> Option<Tuple> {
        if self.read_columns.last()?.read(tuple).is_unreadable() {
            return None;
        }
        let message = format!(
            "recursive query \"{}\" never ends, because its rows form a cycle; use UNION, or stop at a row that is \
             already on the path",
            self.name
        );
        let encode_with_error = |columns: &[Location], bytes: &mut Vec<u8>| {
            encode_columns(&columns[..columns.len() - 1], tuple, bytes);
            append_result(bytes, Err(EvaluationError::from_messages(&message, "")));
        };
        encode_with_error(&self.deciding_columns, bytes);
        let checkpoint = hasher.hash_bytes(bytes) as i64;
        encode_with_error(&self.read_columns, bytes);
        Some(finish_feedback_row(bytes, depth, checkpoint))
    }
}

fn encode_columns(columns: &[Location], tuple: &[Source], bytes: &mut Vec<u8>) {
    bytes.clear();
    columns.iter().for_each(|location| bytes.extend_from_slice(location.read(tuple).as_bytes()));
}

/// `bytes` hold the read columns of a row at `depth`.
fn finish_feedback_row(bytes: &mut Vec<u8>, depth: i64, checkpoint: i64) -> Tuple {
    append_datum(bytes, Datum::Integer(depth + 1));
    append_datum(bytes, Datum::Integer(checkpoint));
    create_tuple(StoredRow::new(bytes, &[]))
}

impl Recursion {
    pub fn new(definition: RecursionDefinition, is_distinct: bool) -> Self {
        let distinct_rows = is_distinct.then(DistinctRows::default);
        Self { definition: Rc::new(definition), distinct_rows, feedback: Feedback::default() }
    }
}

impl Operator for Recursion {
    fn has_state(&self) -> bool {
        self.distinct_rows.is_some()
    }

    fn remove_binding(&mut self, binding: Slot) {
        self.distinct_rows.iter_mut().for_each(|rows| rows.remove_binding(binding));
    }

    fn apply_change(&mut self, change: RowChange, context: &mut Context<'_>) {
        let (definition, binding, id) = (&*self.definition, change.binding, change.id);
        if let Some(rows) = &mut self.distinct_rows {
            rows.apply_change(definition, &change, &mut self.feedback, context);
        } else {
            let old = change.old.as_ref().and_then(|tuple| definition.continue_path(binding, tuple, RETRACT, context));
            let new = change.new.as_ref().and_then(|tuple| definition.continue_path(binding, tuple, INSERT, context));
            self.feedback.push_change(RowChange::new(binding, id, old, new));
        }
        let is_unchanged = (change.old.as_ref().zip(change.new.as_ref()))
            .is_some_and(|(old, new)| definition.output_columns.iter().all(|it| it.is_unchanged(old, new)));
        if !is_unchanged {
            context.emit_counted(binding, id, change.old, change.new);
        }
    }

    fn flush(&mut self, context: &mut Context<'_>) -> bool {
        let Self { definition, distinct_rows, feedback } = self;
        distinct_rows.as_mut().is_some_and(|rows| rows.flush_row(definition, feedback, context))
    }

    fn take_feedback(&mut self, queue: &mut VecDeque<RowChange>) -> bool {
        self.distinct_rows.iter_mut().for_each(DistinctRows::confirm_retractions);
        let has_feedback = !self.feedback.0.is_empty();
        queue.extend(std::mem::take(&mut self.feedback.0));
        has_feedback
    }
}

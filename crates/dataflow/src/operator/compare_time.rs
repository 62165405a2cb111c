//! Appends the outcome of a comparison with a time bound to each row, and updates it when the bound crosses the row's value.
//!
//! A binding holds a window that contains the bound for as long as any view demands that binding. So the outcome is constant
//! for a row outside the window, and only the rows inside are stored. A change or a crossing costs O(log n).

use std::rc::Rc;
use std::slice;

use livejoin_data::{Comparison, Datum, encode_row};

use super::errors::create_error_row;
use super::row_table::{RowHeader, RowTable};
use super::thresholds::{BoundParameters, Point, ScopedBound, Side, Thresholds};
use super::{Context, Operator};
use crate::collections::{NO_SLOT, Slot, get_or_grow};
use crate::stored_row::StoredRow;
use crate::tuple::{Location, RowChange, RowId, Scalar, Source, Tuple, copy_tuple};

pub(crate) struct CompareTimeDefinition {
    pub operand: Scalar,
    /// Neither `=` nor `<>`.
    pub comparison: Comparison,
    pub low: Location,
    pub high: Location,
}

/// Where a row's threshold lies relative to the window.
enum Placement {
    /// The operand or the bound is NULL, or the operand fails. Holds the outcome.
    Unknown(Source),
    Outside {
        is_passed: bool,
    },
    Inside(Crossing),
}

#[derive(Clone)]
struct Crossing {
    parameters: BoundParameters,
    threshold: Point,
    /// Whether the bound was above `threshold` when the row was last emitted.
    is_passed: bool,
}

#[derive(Clone)]
pub(crate) struct CompareTime {
    definition: Rc<CompareTimeDefinition>,
    /// The appended source before and after the bound passes a row's threshold.
    outcomes: [StoredRow; 2],
    rows: RowTable,
    /// By slot of `rows`.
    crossings: Vec<Option<Crossing>>,
    thresholds: Thresholds,
}

impl CompareTime {
    /// `width` is the number of sources in each input tuple.
    pub fn new(definition: CompareTimeDefinition, bound: ScopedBound, width: usize) -> Self {
        let is_true_at_first = matches!(definition.comparison, Comparison::Greater | Comparison::GreaterOrEqual);
        Self {
            definition: Rc::new(definition),
            outcomes: [is_true_at_first, !is_true_at_first].map(|it| StoredRow::new(&encode_row([it.into()]), &[])),
            rows: RowTable::new(width, false),
            crossings: Vec::new(),
            thresholds: Thresholds::new(bound),
        }
    }

    fn place_row(&self, binding: Slot, tuple: &[Source], context: &mut Context<'_>) -> Placement {
        let CompareTimeDefinition { operand, comparison, low, high } = &*self.definition;
        context.buffers.arena.reset();
        let environment = context.bindings.get_environment(context.scope, binding, tuple);
        let value = match environment.evaluate(operand, &context.buffers.arena) {
            _ if environment.read(*low).is_null() => return Placement::Unknown(None),
            Ok(Datum::Null) => return Placement::Unknown(None),
            Err(error) => return Placement::Unknown(Some(create_error_row(&error, 1))),
            Ok(value) => value,
        };
        let side =
            if matches!(comparison, Comparison::Greater | Comparison::LessOrEqual) { Side::Below } else { Side::Above };
        let (bound, buffer) = (&self.thresholds.bound, &mut context.buffers.bytes);
        let threshold = bound.expression.encode_point(value, side, buffer);
        let mut encode_end =
            |end: &Location| bound.expression.encode_point(environment.read(*end).decode(), Side::At, buffer);
        if threshold < encode_end(low) {
            Placement::Outside { is_passed: true }
        } else if threshold > encode_end(high) {
            Placement::Outside { is_passed: false }
        } else {
            Placement::Inside(Crossing { parameters: bound.read_parameters(environment), threshold, is_passed: false })
        }
    }

    fn append_outcome(&self, tuple: Tuple, is_passed: bool) -> Tuple {
        append_source(tuple, Some(self.outcomes[usize::from(is_passed)].clone()))
    }

    fn insert_row(&mut self, binding: Slot, id: RowId, tuple: Tuple, context: &mut Context<'_>) -> Tuple {
        let is_passed = match self.place_row(binding, &tuple, context) {
            Placement::Unknown(outcome) => return append_source(tuple, outcome),
            Placement::Outside { is_passed } => is_passed,
            Placement::Inside(crossing) => {
                let slot = self.rows.insert_row(RowHeader { id, binding, right_binding: NO_SLOT }, &tuple);
                let is_passed =
                    self.thresholds.insert(&crossing.parameters, crossing.threshold.clone(), slot, context.buffers);
                *get_or_grow(&mut self.crossings, slot) = Some(Crossing { is_passed, ..crossing });
                context.bindings.add_row_count(context.scope, binding, 1);
                is_passed
            }
        };
        self.append_outcome(tuple, is_passed)
    }

    fn retract_row(&mut self, binding: Slot, id: RowId, tuple: Tuple, context: &mut Context<'_>) -> Tuple {
        let is_passed = match self.place_row(binding, &tuple, context) {
            Placement::Unknown(outcome) => return append_source(tuple, outcome),
            Placement::Outside { is_passed } => is_passed,
            Placement::Inside(_) => {
                context.bindings.add_row_count(context.scope, binding, -1);
                self.remove_slot(self.rows.find_slot(binding, id))
            }
        };
        self.append_outcome(tuple, is_passed)
    }

    /// Returns the row's `Crossing::is_passed`.
    fn remove_slot(&mut self, slot: Slot) -> bool {
        let crossing = self.crossings[slot as usize].take().expect("a stored row has a crossing");
        self.thresholds.remove(&crossing.parameters, crossing.threshold, slot);
        self.rows.remove_row(slot);
        crossing.is_passed
    }
}

fn append_source(mut tuple: Tuple, source: Source) -> Tuple {
    tuple.push(source);
    tuple
}

impl Operator for CompareTime {
    fn remove_binding(&mut self, binding: Slot) {
        while let Some(slot) = self.rows.get_first_slot(binding) {
            self.remove_slot(slot);
        }
    }

    fn apply_change(&mut self, RowChange { binding, id, old, new, .. }: RowChange, context: &mut Context<'_>) {
        let old = old.map(|tuple| self.retract_row(binding, id, tuple, context));
        let new = new.map(|tuple| self.insert_row(binding, id, tuple, context));
        context.emit(binding, id, old, new);
    }

    fn flush(&mut self, context: &mut Context<'_>) -> bool {
        let Some(slot) = self.thresholds.crossed_slots.pop() else { return false };
        let Some(crossing) = &mut self.crossings[slot as usize] else { return true };
        let is_passed = self.thresholds.is_passed(&crossing.parameters, &crossing.threshold);
        if std::mem::replace(&mut crossing.is_passed, is_passed) != is_passed {
            let RowHeader { id, binding, .. } = self.rows.get_header(slot);
            let [old, new] =
                [!is_passed, is_passed].map(|it| self.append_outcome(copy_tuple(self.rows.get_sources(slot)), it));
            context.bindings.add_work(context.scope, binding, || 1);
            context.emit(binding, id, Some(old), Some(new));
        }
        true
    }

    fn get_thresholds(&mut self) -> &mut [Thresholds] {
        slice::from_mut(&mut self.thresholds)
    }
}

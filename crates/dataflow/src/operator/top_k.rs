//! `ORDER BY` with `LIMIT` and `OFFSET`, per binding.

use std::ops::Range;
use std::rc::Rc;

use bumpalo::Bump;
use livejoin_data::EvaluationError;

use super::errors::RowErrors;
use super::sorted_rows::{LimitedRows, RowOrder};
use super::window::Window;
use super::{Context, Operator};
use crate::collections::{Slot, get_or_grow};
use crate::tuple::{Environment, RowChange, Scalar};

/// `LIMIT` and `OFFSET`, as expressions over the binding.
#[derive(Clone)]
pub(crate) struct WindowBounds {
    pub limit: Option<Scalar>,
    pub offset: Option<Scalar>,
    /// Whether the rows before the offset are emitted too, for a later operator to skip.
    pub keeps_skipped_rows: bool,
}

impl WindowBounds {
    /// Returns the indexes of the rows to emit, unless a bound is invalid. Another operator yields that error.
    #[inline]
    pub fn compute_range(&self, binding: Slot, context: &mut Context<'_>) -> Option<Range<usize>> {
        context.buffers.arena.reset();
        self.evaluate_range(context.bindings.get_environment(context.scope, binding, &[]), &context.buffers.arena).ok()
    }

    #[inline]
    pub fn evaluate_range(&self, environment: Environment<'_>, arena: &Bump) -> Result<Range<usize>, EvaluationError> {
        let evaluate_bound = |scalar: &Option<Scalar>, clause: &str| {
            let Some(scalar) = scalar else { return Ok(None) };
            let Some(value) = environment.evaluate(scalar, arena)?.as_integer() else { return Ok(None) };
            let create_error = |_| {
                let rule = format!("{clause} must not be negative");
                EvaluationError::from_messages(&format!("{rule}, but is {value}"), &rule)
            };
            usize::try_from(value).map(Some).map_err(create_error)
        };
        let offset = evaluate_bound(&self.offset, "OFFSET")?.unwrap_or(0);
        let limit = evaluate_bound(&self.limit, "LIMIT")?.unwrap_or(usize::MAX);
        Ok(if self.keeps_skipped_rows && limit > 0 { 0 } else { offset }..offset.saturating_add(limit))
    }
}

pub(crate) struct TopKDefinition {
    pub order: RowOrder,
    pub bounds: WindowBounds,
    /// The scans that read only as many rows as this operator needs, as indexes into the program's scans.
    pub paged_scans: Vec<usize>,
    pub undecided_rows: UndecidedRows,
}

/// How the operator treats [undecided rows](super::errors).
pub(crate) enum UndecidedRows {
    /// Like other rows.
    Sorted,
    /// The query accepts any rows, and `order` only puts the undecided ones last. So `EXISTS` is true, like `OR`, if any
    /// row matches.
    Avoided(RowErrors),
    /// The bounds do not apply to them, since each may stand for more rows than the offset skips.
    Forwarded(RowErrors),
}

#[derive(Clone)]
pub(crate) struct TopK {
    definition: Rc<TopKDefinition>,
    /// The empty order.
    id_order: RowOrder,
    /// By binding.
    windows: Vec<Window>,
    /// The range of each binding that has not been flushed yet.
    new_ranges: Vec<(Slot, Range<usize>)>,
}

impl TopK {
    pub fn new(definition: TopKDefinition) -> Self {
        Self {
            definition: Rc::new(definition),
            id_order: RowOrder::default(),
            windows: Vec::new(),
            new_ranges: Vec::new(),
        }
    }
}

impl Operator for TopK {
    fn add_binding(&mut self, binding: Slot, context: &mut Context<'_>) {
        get_or_grow(&mut self.windows, binding);
        let range = self.definition.bounds.compute_range(binding, context);
        self.new_ranges.extend(range.map(|range| (binding, range)));
    }

    fn remove_binding(&mut self, binding: Slot) {
        *get_or_grow(&mut self.windows, binding) = Window::default();
        self.new_ranges.retain(|(new_binding, _)| *new_binding != binding);
    }

    fn apply_change(&mut self, mut change: RowChange, context: &mut Context<'_>) {
        for &scan in &self.definition.paged_scans {
            context.bindings.mark_page_unsettled(scan, change.binding);
        }
        let (window, order) = (&mut self.windows[change.binding as usize], &self.definition.order);
        let UndecidedRows::Forwarded(errors) = &self.definition.undecided_rows else {
            return window.apply_change(order, change, context);
        };
        let (binding, id) = (change.binding, change.id);
        let [old, new] =
            [&mut change.old, &mut change.new].map(|it| it.take_if(|row| errors.find_error(row).is_some()));
        context.emit(binding, id, old, None);
        if change.old.is_some() || change.new.is_some() {
            window.apply_change(order, change, context);
        }
        context.emit(binding, id, None, new);
    }

    fn flush(&mut self, context: &mut Context<'_>) -> bool {
        let Some((binding, range)) = self.new_ranges.pop() else { return false };
        self.windows[binding as usize].emit_range(binding, range, context);
        true
    }

    fn get_window(&self, binding: Slot) -> Option<LimitedRows<'_>> {
        let window = self.windows.get(binding as usize)?;
        let rows = window.get_rows();
        let (order, sorted_count) = match &self.definition.undecided_rows {
            UndecidedRows::Sorted | UndecidedRows::Forwarded(_) => (&self.definition.order, rows.len()),
            // Only the decided rows are in the order of the pages, which is that of the row ids.
            UndecidedRows::Avoided(errors) => {
                (&self.id_order, rows.find_partition_point(|row| errors.find_error(&row.tuple).is_none()))
            }
        };
        Some(LimitedRows { order, rows, sorted_count, required_count: window.get_range().end })
    }
}

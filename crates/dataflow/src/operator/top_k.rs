//! `ORDER BY` with `LIMIT` and `OFFSET`, per binding.

use std::ops::Range;
use std::rc::Rc;

use super::sorted_rows::{LimitedRows, RowOrder};
use super::window::Window;
use super::{Context, INSERT, Operator};
use crate::ViewError;
use crate::collections::{Slot, get_or_grow};
use crate::tuple::{RowChange, Scalar};

/// `LIMIT` and `OFFSET`, as expressions over the binding.
#[derive(Clone)]
pub(crate) struct WindowBounds {
    pub limit: Option<Scalar>,
    pub offset: Option<Scalar>,
}

impl WindowBounds {
    /// Returns the indexes of the rows to emit, or counts an error.
    #[inline]
    pub fn compute_range(&self, binding: Slot, context: &mut Context<'_>) -> Option<Range<usize>> {
        context.try_compute(binding, &[], INSERT, |environment, buffers| {
            let evaluate_bound = |scalar: &Option<Scalar>, clause| -> Result<_, ViewError> {
                let Some(scalar) = scalar else { return Ok(None) };
                let value = environment.evaluate(scalar, &buffers.arena)?.as_integer();
                value
                    .map(|value| usize::try_from(value).or(Err(ViewError::NegativeWindow { clause, value })))
                    .transpose()
            };
            let offset = evaluate_bound(&self.offset, "OFFSET")?.unwrap_or(0);
            let limit = evaluate_bound(&self.limit, "LIMIT")?.unwrap_or(usize::MAX);
            Ok(offset..offset.saturating_add(limit))
        })
    }
}

pub(crate) struct TopKDefinition {
    pub order: RowOrder,
    pub bounds: WindowBounds,
    /// The scans that read only as many rows as this operator needs, as indexes into the program's scans.
    pub paged_scans: Vec<usize>,
}

#[derive(Clone)]
pub(crate) struct TopK {
    definition: Rc<TopKDefinition>,
    /// By binding.
    windows: Vec<Window>,
    /// The range of each binding that has not been flushed yet.
    new_ranges: Vec<(Slot, Range<usize>)>,
}

impl TopK {
    pub fn new(definition: TopKDefinition) -> Self {
        Self { definition: Rc::new(definition), windows: Vec::new(), new_ranges: Vec::new() }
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

    fn apply_change(&mut self, change: RowChange, context: &mut Context<'_>) {
        for &scan in &self.definition.paged_scans {
            context.bindings.mark_page_unsettled(scan, change.binding);
        }
        self.windows[change.binding as usize].apply_change(&self.definition.order, change, context);
    }

    fn flush(&mut self, context: &mut Context<'_>) -> bool {
        let Some((binding, range)) = self.new_ranges.pop() else { return false };
        self.windows[binding as usize].emit_range(binding, range, context);
        true
    }

    fn get_window(&self, binding: Slot) -> Option<LimitedRows<'_>> {
        let window = self.windows.get(binding as usize)?;
        Some(LimitedRows {
            order: &self.definition.order,
            rows: window.get_rows(),
            required_count: window.get_range().end,
        })
    }
}

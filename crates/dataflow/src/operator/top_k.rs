//! `ORDER BY` with `LIMIT` and `OFFSET`, per binding.

use std::ops::Range;
use std::rc::Rc;

use super::sorted_rows::RowOrder;
use super::window::Window;
use super::{Context, INSERT, Operator};
use crate::ViewError;
use crate::collections::{Slot, get_or_grow};
use crate::tuple::{RowChange, Scalar};

pub(crate) struct TopKDefinition {
    pub order: RowOrder,
    pub limit: Option<Scalar>,
    pub offset: Option<Scalar>,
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
        let range = context.try_compute(binding, &[], INSERT, |environment, buffers| {
            let evaluate_bound = |scalar: &Option<Scalar>, clause| -> Result<_, ViewError> {
                let Some(scalar) = scalar else { return Ok(None) };
                let value = environment.evaluate(scalar, &buffers.arena)?.as_integer();
                value
                    .map(|value| usize::try_from(value).or(Err(ViewError::NegativeWindow { clause, value })))
                    .transpose()
            };
            let offset = evaluate_bound(&self.definition.offset, "OFFSET")?.unwrap_or(0);
            let limit = evaluate_bound(&self.definition.limit, "LIMIT")?.unwrap_or(usize::MAX);
            Ok(offset..offset.saturating_add(limit))
        });
        self.new_ranges.extend(range.map(|range| (binding, range)));
    }

    fn remove_binding(&mut self, binding: Slot) {
        *get_or_grow(&mut self.windows, binding) = Window::default();
        self.new_ranges.retain(|(new_binding, _)| *new_binding != binding);
    }

    fn apply_change(&mut self, change: RowChange, context: &mut Context<'_>) {
        self.windows[change.binding as usize].apply_change(&self.definition.order, change, context);
    }

    fn flush(&mut self, context: &mut Context<'_>) -> bool {
        let Some((binding, range)) = self.new_ranges.pop() else { return false };
        self.windows[binding as usize].emit_range(binding, range, context);
        true
    }
}

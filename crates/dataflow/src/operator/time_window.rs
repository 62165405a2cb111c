//! One row per view, with a low and a high value around each of its time bounds.
//!
//! The rest of the plan is joined to this row, so a *renewal*, which replaces it, evaluates the view again. The result does
//! not depend on the window, and replicas may choose different ones. A window covers the time from its renewal to a horizon.
//! A longer one is renewed less often, and makes scans read more rows that have not entered yet or have expired.

use livejoin_data::{Datum, EvaluationError, append_datum};

use super::thresholds::{BoundExpression, BoundParameters, Point, ScopedBound, Side, Thresholds};
use super::{Buffers, Context, INSERT, Operator};
use crate::collections::{Slot, get_or_grow};
use crate::stored_row::StoredRow;
use crate::tuple::{RowChange, SINGLE_ROW_ID, create_tuple};

const SECOND_US: i64 = 1_000_000;

/// A view's horizon is up to twice as far, by a hash of its parameters, so that views of one age are not renewed at once.
const INITIAL_HORIZON_US: i64 = 900 * SECOND_US;
const HORIZON_US_MIN: i64 = 10 * SECOND_US;
const HORIZON_US_MAX: i64 = 86_400 * SECOND_US;
const HORIZON_FACTOR: i64 = 4;

/// How often the horizon is doubled to include the next value of a bound such as `current_date`: to years.
const STEP_SEARCH_COUNT_MAX: u32 = 24;

/// The part of a window for one bound.
#[derive(Clone)]
struct Extent {
    parameters: BoundParameters,
    start: Point,
    end: Point,
}

#[derive(Clone)]
struct Window {
    /// `None` if a bound has failed.
    row: Option<StoredRow>,
    /// One per bound, or none if one has failed.
    extents: Vec<Extent>,
    horizon_us: i64,
}

#[derive(Clone)]
pub(crate) struct TimeWindow {
    /// One per bound. A slot is a binding.
    thresholds: Vec<Thresholds>,
    windows: Vec<Option<Window>>,
    /// The bindings to renew with a shorter horizon.
    crowded_bindings: Vec<Slot>,
}

impl TimeWindow {
    pub fn new(bounds: impl Iterator<Item = ScopedBound>) -> Self {
        Self { thresholds: bounds.map(Thresholds::new).collect(), windows: Vec::new(), crowded_bindings: Vec::new() }
    }

    /// Emits a new row for `binding` in place of `old`.
    fn create_window(&mut self, binding: Slot, old: Option<StoredRow>, horizon_us: i64, context: &mut Context<'_>) {
        let hash = context.hasher.hash_bytes(context.bindings.get_values(context.scope, binding).unwrap_or_default());
        let duration_us = horizon_us + (hash as u64 % horizon_us as u64) as i64;
        let computed = context.try_compute(binding, &[], INSERT, |environment, buffers| {
            let (mut values, mut extents) = (Vec::new(), Vec::new());
            for thresholds in &self.thresholds {
                let (bound, time) = (&thresholds.bound, thresholds.get_time());
                let parameters = bound.read_parameters(environment);
                extents.push(compute_extent(&bound.expression, parameters, time, duration_us, &mut values, buffers)?);
            }
            Ok((Some(StoredRow::new(&values, &[])), extents))
        });
        let (row, extents) = computed.unwrap_or_default();
        for (thresholds, Extent { parameters, start, end }) in self.thresholds.iter_mut().zip(&extents) {
            thresholds.insert(parameters, start.clone(), binding, context.buffers);
            thresholds.insert(parameters, end.clone(), binding, context.buffers);
        }
        context.emit_counted(binding, SINGLE_ROW_ID, old.map(create_tuple), row.clone().map(create_tuple));
        *get_or_grow(&mut self.windows, binding) = Some(Window { row, extents, horizon_us });
    }

    fn take_window(&mut self, binding: Slot) -> Option<Window> {
        let mut window = self.windows.get_mut(binding as usize)?.take()?;
        for (thresholds, Extent { parameters, start, end }) in self.thresholds.iter_mut().zip(window.extents.drain(..))
        {
            thresholds.remove(&parameters, start, binding);
            thresholds.remove(&parameters, end, binding);
        }
        Some(window)
    }

    fn renew_window(&mut self, binding: Slot, scale_horizon: fn(i64) -> i64, context: &mut Context<'_>) {
        if let Some(Window { row, horizon_us, .. }) = self.take_window(binding) {
            self.create_window(binding, row, scale_horizon(horizon_us).clamp(HORIZON_US_MIN, HORIZON_US_MAX), context);
        }
    }

    fn has_bound_left(&self, binding: Slot) -> bool {
        let extents = self.windows[binding as usize].iter().flat_map(|window| &window.extents);
        self.thresholds.iter().zip(extents).any(|(thresholds, Extent { parameters, start, end })| {
            !thresholds.is_passed(parameters, start) || thresholds.is_passed(parameters, end)
        })
    }
}

/// Returns an extent that contains the bound at `time`, and most likely for `duration_us`. Appends its ends to `values`.
fn compute_extent(
    expression: &BoundExpression,
    parameters: BoundParameters,
    time: Option<i64>,
    duration_us: i64,
    values: &mut Vec<u8>,
    Buffers { arena, bytes, .. }: &mut Buffers,
) -> Result<Extent, EvaluationError> {
    let current = expression.evaluate(&parameters, time, arena)?;
    let current_point = expression.encode_point(current, Side::At, bytes);
    let [mut low, mut high]: [Datum<'_>; 2] = [current; 2];
    // A window that ended with the current date would renew all views at the next midnight.
    for doubling_count in (0..STEP_SEARCH_COUNT_MAX).filter(|_| !current.is_null()) {
        let later = expression.evaluate(&parameters, time.map(|time| time + (duration_us << doubling_count)), arena);
        let Some(later) = later.ok().filter(|later| !later.is_null()) else { break };
        let later_point = expression.encode_point(later, Side::At, bytes);
        if later_point != current_point {
            *(if later_point < current_point { &mut low } else { &mut high }) = later;
            break;
        }
    }
    append_datum(values, low);
    append_datum(values, high);
    let (start, end) =
        (expression.encode_point(low, Side::Below, bytes), expression.encode_point(high, Side::Above, bytes));
    Ok(Extent { parameters, start, end })
}

impl Operator for TimeWindow {
    fn add_binding(&mut self, binding: Slot, context: &mut Context<'_>) {
        self.create_window(binding, None, INITIAL_HORIZON_US, context);
    }

    fn remove_binding(&mut self, binding: Slot) {
        self.take_window(binding);
    }

    fn apply_change(&mut self, _: RowChange, _: &mut Context<'_>) {
        unreachable!("TimeWindow has no input");
    }

    fn flush(&mut self, context: &mut Context<'_>) -> bool {
        if let Some(binding) = self.crowded_bindings.pop() {
            self.renew_window(binding, |horizon_us| horizon_us / HORIZON_FACTOR, context);
            return true;
        }
        let Some(binding) = self.thresholds.iter_mut().find_map(|it| it.crossed_slots.pop()) else { return false };
        if self.has_bound_left(binding) {
            self.renew_window(binding, |horizon_us| horizon_us * HORIZON_FACTOR, context);
        }
        true
    }

    fn get_thresholds(&mut self) -> &mut [Thresholds] {
        &mut self.thresholds
    }

    fn shorten_windows(&mut self) {
        self.crowded_bindings = (0..self.windows.len() as Slot).collect();
    }
}

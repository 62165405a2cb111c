//! The values of a time bound at which an operator's output changes.
//!
//! Thresholds are values of the bound, not times. `now() - interval '1 month'` and local times sometimes move backward, and so
//! does the time itself at a rewind; none of that is a special case here.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::rc::Rc;

use bumpalo::Bump;
use livejoin_data::{Datum, EvaluationError, Expr, Row, SortOrder, append_sort_key};
use smallvec::SmallVec;

use crate::collections::Slot;
use crate::tuple::{Environment, Location};

/// A sort key followed by a [`Side`]. The empty point stands for an error, and is below all others.
pub(crate) type Point = SmallVec<[u8; 16]>;

/// Thresholds lie between values, so a bound is never equal to one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    Below,
    At,
    Above,
}

/// The encoded values of the parameters that a bound reads.
pub(crate) type BoundParameters = SmallVec<[u8; 24]>;

/// An expression over the time (`None`) and the columns of its [`BoundParameters`].
pub(crate) struct BoundExpression(pub Expr<Option<usize>>);

impl BoundExpression {
    /// `time` is the Unix time in microseconds, or `None` if the log has none.
    pub fn evaluate<'a>(
        &'a self,
        parameters: &'a [u8],
        time: Option<i64>,
        arena: &'a Bump,
    ) -> Result<Datum<'a>, EvaluationError> {
        let time = time.map_or(Datum::Null, Datum::TimestampTz);
        self.0.evaluate(&|column: &Option<usize>| column.map_or(time, |index| Row::new(parameters).get(index)), arena)
    }

    pub fn encode_point(&self, value: Datum<'_>, side: Side, buffer: &mut Vec<u8>) -> Point {
        buffer.clear();
        append_sort_key(buffer, value, &self.0.data_type, SortOrder::ASCENDING);
        buffer.push(side as u8);
        Point::from_slice(buffer)
    }

    pub fn compute_point(&self, parameters: &[u8], time: Option<i64>, buffers: &mut super::Buffers) -> Point {
        buffers.arena.reset();
        let value = self.evaluate(parameters, time, &buffers.arena);
        value.map(|value| self.encode_point(value, Side::At, &mut buffers.bytes)).unwrap_or_default()
    }
}

/// A bound as one scope sees it.
#[derive(Clone)]
pub(crate) struct ScopedBound {
    pub expression: Rc<BoundExpression>,
    pub parameter_locations: Rc<[Location]>,
}

impl ScopedBound {
    pub fn read_parameters(&self, environment: Environment<'_>) -> BoundParameters {
        self.parameter_locations.iter().flat_map(|&location| environment.read(location).as_bytes()).copied().collect()
    }
}

/// The values that a bound can take without crossing a threshold. Both ends are exclusive.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct StableInterval {
    pub start: Option<Point>,
    pub end: Option<Point>,
}

impl StableInterval {
    pub fn contains(&self, point: &Point) -> bool {
        self.start.as_ref().is_none_or(|start| start < point) && self.end.as_ref().is_none_or(|end| point < end)
    }
}

/// The thresholds of all bindings whose parameters give the bound the same value. Never empty.
#[derive(Clone)]
struct Group {
    /// The bound's value at `Thresholds::time`.
    point: Point,
    thresholds: BTreeSet<(Point, Slot)>,
}

/// The thresholds of one operator for one bound. The operator defines what a slot names.
#[derive(Clone)]
pub(crate) struct Thresholds {
    pub bound: ScopedBound,
    time: Option<i64>,
    groups: BTreeMap<BoundParameters, Group>,
    /// The slots whose threshold the bound has crossed. May list a slot that was removed or reused since.
    pub crossed_slots: Vec<Slot>,
}

impl Thresholds {
    pub fn new(bound: ScopedBound) -> Self {
        Self { bound, time: None, groups: BTreeMap::new(), crossed_slots: Vec::new() }
    }

    pub fn get_time(&self) -> Option<i64> {
        self.time
    }

    /// Returns whether the bound is above `threshold`.
    pub fn insert(
        &mut self,
        parameters: &BoundParameters,
        threshold: Point,
        slot: Slot,
        buffers: &mut super::Buffers,
    ) -> bool {
        let group = self.groups.entry(parameters.clone()).or_insert_with(|| Group {
            point: self.bound.expression.compute_point(parameters, self.time, buffers),
            thresholds: BTreeSet::new(),
        });
        let is_passed = group.point > threshold;
        group.thresholds.insert((threshold, slot));
        is_passed
    }

    pub fn remove(&mut self, parameters: &BoundParameters, threshold: Point, slot: Slot) {
        let group = self.groups.get_mut(parameters).expect("a threshold is in the group of its parameters");
        group.thresholds.remove(&(threshold, slot));
        if group.thresholds.is_empty() {
            self.groups.remove(parameters);
        }
    }

    /// Returns whether the bound is above `threshold`, which must be present.
    pub fn is_passed(&self, parameters: &BoundParameters, threshold: &Point) -> bool {
        self.groups[parameters].point > *threshold
    }

    /// Moves the bound, and adds to `crossed_slots`. It evaluates the bound once per group.
    pub fn set_time(&mut self, time: Option<i64>, buffers: &mut super::Buffers) {
        if std::mem::replace(&mut self.time, time) == time {
            return;
        }
        for (parameters, group) in &mut self.groups {
            let point = self.bound.expression.compute_point(parameters, time, buffers);
            let previous = std::mem::replace(&mut group.point, point.clone());
            let (start, end) = if previous < point { (previous, point) } else { (point, previous) };
            self.crossed_slots.extend(group.thresholds.range((start, 0)..(end, 0)).map(|(_, slot)| *slot));
        }
    }

    pub fn iter_stable_intervals(&self) -> impl Iterator<Item = (&BoundParameters, StableInterval)> {
        self.groups.iter().map(|(parameters, Group { point, thresholds })| {
            let get_point = |(point, _): &(Point, Slot)| point.clone();
            let start = thresholds.range(..(point.clone(), 0)).next_back().map(get_point);
            let end = thresholds.range((Excluded((point.clone(), 0)), Unbounded)).next().map(get_point);
            (parameters, StableInterval { start, end })
        })
    }
}

//! Finds the intervals that contain a point, in O(levels × log n + matches).
//!
//! An interval belongs to the smallest aligned power-of-two block that contains it, and therefore spans that block's
//! midpoint. For a point in the lower half of a block, only the intervals' starts matter, and in the upper half only
//! their ends. A query reads one sorted range per block size in use: one for intervals that are open on one side.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::{Slot, add_count};

pub(crate) type Interval = RangeInclusive<u128>;

/// (group, level, endpoint, slot). A block at level `n` holds 2^n points.
type Endpoint = (u32, u32, u128, Slot);

#[derive(Default)]
pub(crate) struct IntervalIndex {
    starts: BTreeSet<Endpoint>,
    ends: BTreeSet<Endpoint>,
    /// By (group, level).
    interval_counts: BTreeMap<(u32, u32), i64>,
}

fn get_level(interval: &Interval) -> u32 {
    u128::BITS - (interval.start() ^ interval.end()).leading_zeros()
}

impl IntervalIndex {
    /// Adds a non-empty `interval` to `group`.
    pub fn insert(&mut self, group: u32, interval: &Interval, slot: Slot) {
        let level = get_level(interval);
        self.starts.insert((group, level, *interval.start(), slot));
        self.ends.insert((group, level, *interval.end(), slot));
        add_count(&mut self.interval_counts, (group, level), 1);
    }

    pub fn remove(&mut self, group: u32, interval: &Interval, slot: Slot) {
        let level = get_level(interval);
        self.starts.remove(&(group, level, *interval.start(), slot));
        self.ends.remove(&(group, level, *interval.end(), slot));
        add_count(&mut self.interval_counts, (group, level), -1);
    }

    pub fn iter_containing(&self, group: u32, point: u128) -> impl Iterator<Item = Slot> {
        self.interval_counts.range((group, 0)..=(group, u128::BITS)).flat_map(move |(&(_, level), _)| {
            let offset_mask = u128::MAX.unbounded_shr(u128::BITS - level);
            let (endpoints, low, high) = match point & offset_mask <= offset_mask / 2 {
                true => (&self.starts, point & !offset_mask, point),
                false => (&self.ends, point, point | offset_mask),
            };
            endpoints.range((group, level, low, 0)..=(group, level, high, Slot::MAX)).map(|endpoint| endpoint.3)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn find_exactly_the_containing_intervals() {
        let rng = &mut StdRng::seed_from_u64(1);
        let points: Vec<u128> = (0..40).flat_map(|offset| [offset, u128::MAX - offset, rng.random()]).collect();
        let (mut index, mut intervals) = (IntervalIndex::default(), BTreeMap::new());
        for _ in 0..2000 {
            let slot = rng.random_range(0..200);
            let [first, second, point] = [(); 3].map(|()| *points.choose(rng).unwrap());
            let interval = first.min(second)..=first.max(second);
            if let Some(previous) = intervals.insert(slot, interval.clone()) {
                index.remove(slot % 2, &previous, slot);
            }
            index.insert(slot % 2, &interval, slot);
            let expected = intervals.iter().filter(|&(slot, interval)| slot % 2 == 0 && interval.contains(&point));
            let expected: BTreeSet<_> = expected.map(|(&slot, _)| slot).collect();
            assert_eq!(index.iter_containing(0, point).collect::<BTreeSet<_>>(), expected);
        }
    }
}

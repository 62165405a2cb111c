//! Spreads the views of a hot partition over several engines, so that one tenant can use many cores.
//!
//! Engines report how many views of a partition they have. From their sum, each gateway derives the same number of
//! engines, and from a hash of a view the same engine. Gateways that disagree only compute a view twice.

use std::collections::BTreeMap;

use livejoin_cluster::{Member, Placement};
use livejoin_data::PartitionId;
use livejoin_protocol::Address;
use livejoin_protocol::view::{AvailabilityReport, PARTITION_LOAD_MAX};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::catalog::ViewSpec;

/// Each of these engines stores the partition and applies all its changes.
const ENGINE_COUNT_MAX: usize = 8;

/// A partition leaves engines only once the others would have at most one part in this many of their limit.
const SHRINK_DIVISOR: usize = 4;

/// The views of a partition that share a route.
pub(super) type Bucket = u8;

#[derive(Default)]
pub(super) struct Spreads {
    /// Only the partitions with more than one engine.
    engine_counts: BTreeMap<PartitionId, usize>,
}

impl Spreads {
    /// Returns whether the number of engines has changed for any partition.
    pub fn update_engine_counts<'a>(&mut self, reports: impl Iterator<Item = &'a AvailabilityReport>) -> bool {
        let mut loads: BTreeMap<_, usize> = BTreeMap::new();
        for (partition, load) in reports.flat_map(|report| &report.partition_loads) {
            *loads.entry(*partition).or_default() += load;
        }
        let engine_counts = loads.into_iter().filter_map(|(partition, load)| {
            let required_count = load.div_ceil(PARTITION_LOAD_MAX).min(ENGINE_COUNT_MAX);
            let kept_count = (load * SHRINK_DIVISOR).div_ceil(PARTITION_LOAD_MAX);
            let count =
                self.engine_counts.get(&partition).map_or(1, |count| kept_count.min(*count)).max(required_count);
            (count > 1).then_some((partition, count))
        });
        let engine_counts = engine_counts.collect();
        std::mem::replace(&mut self.engine_counts, engine_counts) != self.engine_counts
    }

    /// Returns `None` unless the partition of `view` is spread.
    pub fn find_bucket(&self, view: &ViewSpec) -> Option<Bucket> {
        let is_spread = view.is_confined && self.engine_counts.contains_key(&view.partition);
        is_spread.then(|| xxh3_64_with_seed(&view.parameters, view.query_fingerprint) as Bucket)
    }

    /// Returns the engines of `partition`, the first choice for `bucket` first. One more engine takes only its own share.
    pub fn rank_engines<'a>(
        &self,
        placement: &'a Placement,
        partition: PartitionId,
        bucket: Bucket,
    ) -> Vec<&'a Member> {
        let mut engines =
            placement.list_spread_engines(partition, self.engine_counts.get(&partition).map_or(0, |it| *it));
        engines.sort_by_key(|engine| xxh3_64_with_seed(engine.name.as_bytes(), bucket.into()));
        engines
    }

    /// Returns each spread partition with each of its engines.
    pub fn list_leases(&self, placement: &Placement) -> Vec<(PartitionId, Address)> {
        let leases = self.engine_counts.iter().flat_map(|(&partition, &count)| {
            let engines = placement.list_spread_engines(partition, count).into_iter();
            engines.map(move |engine| (partition, engine.address.clone()))
        });
        leases.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn add_engines_at_the_limit_and_remove_them_far_below_it() {
        let (mut spreads, partition) = (Spreads::default(), PartitionId(3));
        for (loads, expected_count) in
            [([8, 0], 1), ([9, 0], 2), ([2, 2], 2), ([13, 13], 4), ([3, 3], 3), ([1, 1], 1), ([99, 0], 8)]
        {
            let reports = loads
                .map(|load| AvailabilityReport { partition_loads: [(partition, load)].into(), ..Default::default() });
            spreads.update_engine_counts(reports.iter());
            assert_eq!(spreads.engine_counts.get(&partition).unwrap_or(&1), &expected_count, "{loads:?}");
        }
    }
}

//! The acknowledged commits and the results that the views received.

use std::time::{Duration, Instant};

use livejoin_progress::Version;

pub const LIST_COUNT: usize = 30_000;
pub const LIST_LENGTH: usize = 5;
pub const SHARED_PRODUCT_ID: usize = 0;
const SHOWN_PRODUCT_COUNT: usize = 1 + LIST_COUNT * (LIST_LENGTH - 1);

/// Returns the shared product, followed by products that only `list` has.
pub fn list_product_ids(list: usize) -> [usize; LIST_LENGTH] {
    std::array::from_fn(|index| if index == 0 { SHARED_PRODUCT_ID } else { list * (LIST_LENGTH - 1) + index })
}

pub struct Commit {
    pub product_id: usize,
    pub price: u64,
    pub version: Version,
    pub acknowledged_at: Instant,
}

pub struct Observation {
    pub version: Version,
    pub prices: Vec<u64>,
    pub received_at: Instant,
}

pub struct History {
    /// Indexed by product id, and sorted by version.
    commits: Vec<Vec<Commit>>,
    /// Indexed by list, and sorted by version.
    observations: Vec<Vec<Observation>>,
}

impl History {
    pub fn new() -> Self {
        Self {
            commits: (0..SHOWN_PRODUCT_COUNT).map(|_| Vec::new()).collect(),
            observations: (0..LIST_COUNT).map(|_| Vec::new()).collect(),
        }
    }

    /// Keeps those of `commits` whose product is on a list.
    pub fn add_commits(&mut self, commits: impl IntoIterator<Item = Commit>) {
        for commit in commits.into_iter().filter(|commit| commit.product_id < SHOWN_PRODUCT_COUNT) {
            let product_commits = &mut self.commits[commit.product_id];
            product_commits.insert(product_commits.partition_point(|other| other.version < commit.version), commit);
        }
    }

    pub fn add_observation(&mut self, list: usize, observation: Observation) {
        self.observations[list].push(observation);
    }

    fn iterate_commits(&self, list: usize) -> impl Iterator<Item = &Commit> {
        list_product_ids(list).into_iter().flat_map(|id| &self.commits[id])
    }

    fn find_delivery(&self, list: usize, commit: &Commit) -> Option<&Observation> {
        self.observations[list].iter().find(|observation| observation.version >= commit.version)
    }

    pub fn count_stale_lists(&self) -> usize {
        let is_stale = |list: &usize| self.iterate_commits(*list).any(|it| self.find_delivery(*list, it).is_none());
        (0..LIST_COUNT).filter(is_stale).count()
    }

    /// Asserts that each result has the prices as of its version. Results from during the bulk load are skipped.
    pub fn check_results(&self) {
        let load_version = self.commits[SHARED_PRODUCT_ID][0].version;
        let mut result_count = 0;
        for (list, observations) in self.observations.iter().enumerate() {
            for Observation { version, prices, .. } in observations.iter().filter(|it| it.version >= load_version) {
                let get_price =
                    |id: usize| self.commits[id].iter().rfind(|it| it.version <= *version).map_or(0, |it| it.price);
                assert_eq!(*prices, list_product_ids(list).map(get_price), "list {list} at {version}");
                result_count += 1;
            }
        }
        println!("{result_count} results are right");
    }

    /// Prints the times from acknowledgement to delivery of the commits since `start_time`. No list may be stale.
    pub fn print_latencies(&self, start_time: Instant) {
        for (name, is_shared) in [("products of one view", false), ("the product of all views", true)] {
            let mut latencies: Vec<Duration> = Vec::new();
            for list in 0..LIST_COUNT {
                let commits = self.iterate_commits(list).filter(|commit| commit.acknowledged_at >= start_time);
                for commit in commits.filter(|commit| (commit.product_id == SHARED_PRODUCT_ID) == is_shared) {
                    let delivery = self.find_delivery(list, commit).expect("no list is stale");
                    latencies.push(delivery.received_at.saturating_duration_since(commit.acknowledged_at));
                }
            }
            latencies.sort_unstable();
            let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
            println!("{} deliveries of {name}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", latencies.len());
        }
    }
}

//! Bounds the work that fan-out routes cause, whatever the distribution of the rows.
//!
//! Each route has a token bucket. A lookup of a key earns work, and each referrer that is visited and each copy that is
//! written spends one unit. So a few widely referenced rows pass among many others, but not a table full of them.

use super::graph::{NodeId, RouteGraph};

pub(super) const BACKFILLED_COPY_WORK: usize = 3;

/// Decides between a routing and replication for the table of a fan-out route. `journal/fan-out.md` has the reasons.
#[derive(Clone, Copy, Debug)]
pub struct FanOutLimits {
    /// A smaller table is replicated. With a finite budget it must be positive: a snapshot cannot resume after an overflow.
    pub row_count_min: usize,
    /// A table is replicated if the table of its referrers has more than this many times its rows.
    pub referrers_per_row_max: usize,
    /// The work that a lookup earns.
    pub work_per_lookup: i64,
    /// The size of the bucket. A route that empties it is rejected, and one that owes as much again overflows.
    pub burst_work_max: i64,
    /// Bounds the copies that one commit writes to routings of any kind, since a log server buffers at most 1 GiB of
    /// uncommitted parts. A commit that exceeds it overflows.
    pub commit_bytes_max: usize,
}

impl FanOutLimits {
    /// Routes every table, also an empty one.
    pub const UNLIMITED: Self = Self {
        row_count_min: 0,
        referrers_per_row_max: usize::MAX,
        work_per_lookup: 0,
        burst_work_max: i64::MAX / 2,
        commit_bytes_max: usize::MAX,
    };
}

impl Default for FanOutLimits {
    fn default() -> Self {
        Self {
            row_count_min: 50_000,
            referrers_per_row_max: 4,
            work_per_lookup: 16,
            burst_work_max: 1 << 20,
            commit_bytes_max: 640 << 20,
        }
    }
}

struct Bucket {
    balance: i64,
    /// Whether queries may read a routing that includes the node's route.
    is_in_use: bool,
    has_overflowed: bool,
}

#[derive(Default)]
pub(super) struct Budgets {
    limits: FanOutLimits,
    /// By node.
    buckets: Vec<Bucket>,
    /// The nodes whose balance has been negative, until the owner takes them.
    pub exhausted_nodes: Vec<NodeId>,
    /// Whether a node that is in use has overflowed.
    pub has_visible_overflow: bool,
}

impl Budgets {
    pub fn new(graph: &RouteGraph, limits: FanOutLimits) -> Self {
        let create_bucket =
            |node| Bucket { balance: limits.burst_work_max, is_in_use: graph.is_in_use(node), has_overflowed: false };
        Self { limits, buckets: (0..graph.nodes.len()).map(create_bucket).collect(), ..Self::default() }
    }

    /// Also fills the buckets.
    pub fn set_limits(&mut self, limits: FanOutLimits) {
        self.limits = limits;
        self.buckets.iter_mut().for_each(|bucket| bucket.balance = limits.burst_work_max);
    }

    pub fn credit_lookup(&mut self, node: NodeId) {
        let balance = &mut self.buckets[node].balance;
        *balance = self.limits.burst_work_max.min(*balance + self.limits.work_per_lookup);
    }

    pub fn debit_work(&mut self, node: NodeId, work: usize) {
        let bucket = &mut self.buckets[node];
        bucket.balance -= work as i64;
        if bucket.balance < 0 && !self.exhausted_nodes.contains(&node) {
            self.exhausted_nodes.push(node);
        }
        bucket.has_overflowed |= bucket.balance < -self.limits.burst_work_max;
        self.has_visible_overflow |= bucket.has_overflowed && bucket.is_in_use;
    }

    /// A backfill has a stricter budget, since rejecting its routing disturbs no query yet.
    pub fn debit_backfill(&mut self, node: NodeId, copy_count: usize) {
        self.debit_work(node, BACKFILLED_COPY_WORK * copy_count);
    }

    /// The work of such a node is skipped, so the routings that include its route are wrong from then on.
    pub fn has_overflowed(&self, node: NodeId) -> bool {
        self.buckets[node].has_overflowed
    }
}

//! Keeps an engine within its memory pool: admitted work finishes, and other work is refused in time.
//!
//! No update and no answer of the store waits for memory, so nothing can deadlock. Instead the engine takes memory back, in
//! this order: cached rows, closed views, unused capacity and standbys; then [hydrations]; and last the live views of the [largest tenants].
//! Work is refused, or a view ended, only after a [`Reclamation`] has freed all that no client needs, or once that is too late.
//!
//! [largest tenants]: tenants

mod hydrations;
mod reclamation;
mod tenants;

use std::time::{Duration, Instant};

use livejoin_cluster::{MemoryPool, Priority};
use livejoin_dataflow::ViewId;
use livejoin_progress::Version;
use livejoin_protocol::client::error_code;
use livejoin_protocol::view::EndCause;

use self::hydrations::HydrationLimiter;
use self::reclamation::Reclamation;
use self::tenants::TenantLimiter;
use crate::engine::Engine;
use crate::gateways::Gateways;
use crate::replica::EngineReplica;

/// Work waits this long for memory before it is refused. A gateway makes two attempts, which together take less than 5 s.
pub(crate) const MEMORY_WAIT_TIMEOUT: Duration = Duration::from_millis(2300);

/// A review is due after this time while memory is short, and whenever the pool has grown by one part in this many.
const REVIEW_INTERVAL: Duration = Duration::from_millis(10);
const REVIEW_GROWTH_DIVISOR: usize = 256;

#[derive(Default)]
pub(crate) struct MemoryState {
    /// Whether it has logged a warning since caches last had room.
    has_warned: bool,
    /// The lowest use of the pool since the last review.
    lowest_used_bytes: usize,
    review_due_at: Option<Instant>,
    pub reclamation: Reclamation,
    hydrations: HydrationLimiter,
    tenants: TenantLimiter,
}

/// Returns the end of a view that gets no memory. No gateway waits for a standby, so that ends without an error.
pub(crate) fn create_refusal(priority: Priority, version: Version, consequence: &str) -> EndCause {
    if priority <= Priority::Cache {
        return EndCause::Overloaded;
    }
    let message = format!("the engine is at its memory budget (--memory-bytes-max), and {consequence}");
    EndCause::Failed { version, code: error_code::UNAVAILABLE.to_owned(), message }
}

impl Engine {
    pub fn get_memory_pool(&self) -> &MemoryPool {
        &self.config.memory_pool
    }

    /// Pauses, continues or ends views according to the use of the pool. Returns when to call again.
    pub(crate) fn review_memory(&mut self, now: Instant) -> Option<Instant> {
        let Self { config, reader, replica: Some(replica), gateways, fetches, memory, .. } = self else { return None };
        let pool = &config.memory_pool;
        let used_bytes = pool.get_used_bytes();
        memory.lowest_used_bytes = memory.lowest_used_bytes.min(used_bytes);
        let has_grown = used_bytes - memory.lowest_used_bytes > pool.get_capacity_bytes() / REVIEW_GROWTH_DIVISOR;
        if !has_grown && memory.review_due_at.map_or(pool.has_room(Priority::Cache), |time| now < time) {
            return memory.review_due_at;
        }
        memory.lowest_used_bytes = used_bytes;
        memory.has_warned &= !pool.has_room(Priority::Cache);
        if !pool.has_room(Priority::FirstResult) && !std::mem::replace(&mut memory.has_warned, true) {
            tracing::warn!(used_bytes, "at the memory budget");
        }
        let is_reclaimed = memory.reclamation.is_complete(replica, now);
        let version = reader.get_committed_frontier().get_complete_version();
        let context =
            &mut MemoryContext { pool, replica, gateways, version, is_reclaimed, has_ended_views: false, now };
        let mut needs_memory = memory.hydrations.limit_hydrations(context, fetches);
        let blocked_tenants = memory.hydrations.list_blocked_tenants(context);
        needs_memory |= memory.tenants.limit_tenants(context, fetches, &blocked_tenants);
        memory.hydrations.refuse_blocked_hydrations(context);
        if context.has_ended_views || !needs_memory {
            memory.reclamation.cancel();
        }
        if needs_memory {
            memory.reclamation.ensure_started(replica, pool, now);
        }
        let is_short = needs_memory || memory.hydrations.has_paused_hydrations() || !pool.has_room(Priority::Cache);
        memory.review_due_at = is_short.then_some(now + REVIEW_INTERVAL);
        memory.review_due_at
    }
}

/// What one review reads and changes.
struct MemoryContext<'a> {
    pool: &'a MemoryPool,
    replica: &'a mut EngineReplica,
    gateways: &'a mut Gateways,
    /// That of the views' failures.
    version: Version,
    /// Whether memory holds nothing that no client needs.
    is_reclaimed: bool,
    has_ended_views: bool,
    now: Instant,
}

impl MemoryContext<'_> {
    /// Tells the subscribers of a view that the dataflow has dropped.
    fn end_view(&mut self, view: ViewId, consequence: &str) {
        let cause = create_refusal(self.replica.views.get_view_priority(view), self.version, consequence);
        let metrics = &self.replica.metrics;
        if cause == EndCause::Overloaded { &metrics.dropped_standbys } else { &metrics.failed_views }.inc();
        self.replica.views.end_view(self.gateways, view, &cause);
        self.has_ended_views = true;
        self.is_reclaimed = false;
    }
}

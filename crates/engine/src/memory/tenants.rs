//! Ends the live views of the largest tenants, where nothing else can give way.
//!
//! That is so when updates have grown the views beyond the pool, and when one tenant holds so much of it that the views of
//! others are refused.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use livejoin_cluster::Priority;
use livejoin_dataflow::{Dataflow, Tenant, ViewId};

use super::MemoryContext;
use crate::fetches::Fetches;

/// One round frees one part in this many of the pool. As much growth beyond the pool starts one without a reclamation.
const ROUND_BYTES_DIVISOR: usize = 20;
/// A tenant with one part in this many of the pool gives way to others. If all views have less, they are not the cause.
const LARGE_SHARE_DIVISOR: usize = 4;
/// A round ends at least one part in this many of a tenant's operator state. A reclamation would not rebuild its lanes for less.
const OPERATOR_BYTES_DIVISOR: usize = 3;
/// An estimate visits every view, so one that has ended no view is repeated only after this time.
const ESTIMATE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct TenantLimiter {
    /// The use of the pool at the last round, if that was beyond its capacity.
    round_used_bytes: usize,
    next_estimate_at: Option<Instant>,
}

struct TenantViews {
    tenant: Tenant,
    bytes: usize,
    operator_bytes: usize,
    /// With their bytes and operator bytes, the largest first.
    views: Vec<(ViewId, usize, usize)>,
}

impl TenantLimiter {
    /// Returns whether a reclamation is needed. The hydrations of `blocked_tenants` wait for memory.
    pub fn limit_tenants(
        &mut self,
        context: &mut MemoryContext<'_>,
        fetches: &mut Fetches,
        blocked_tenants: &[Tenant],
    ) -> bool {
        let pool = context.pool;
        let (used_bytes, capacity_bytes) = (pool.get_used_bytes(), pool.get_capacity_bytes());
        let round_bytes = capacity_bytes / ROUND_BYTES_DIVISOR;
        let is_full = !pool.has_room(Priority::Update);
        self.round_used_bytes = self.round_used_bytes.min(used_bytes).max(capacity_bytes);
        let refused_tenants = fetches.iter_memory_waiters().filter(|_| !pool.has_room(Priority::FirstResult));
        let mut waiting_tenants = refused_tenants.chain(blocked_tenants).peekable();
        if !is_full && waiting_tenants.peek().is_none() {
            return false;
        }
        let is_due = context.is_reclaimed && self.next_estimate_at.is_none_or(|time| time <= context.now);
        // The hydrations that have just ended may have caused the growth.
        if context.has_ended_views {
            self.round_used_bytes = used_bytes;
        } else if is_due || used_bytes > self.round_used_bytes + round_bytes {
            self.round_used_bytes = used_bytes;
            self.next_estimate_at = Some(context.now + ESTIMATE_INTERVAL);
            let mut tenants = list_tenant_views(&context.replica.dataflow);
            // The estimates assume the largest index entries.
            let estimated_bytes: usize = tenants.iter().map(|tenant| tenant.bytes).sum();
            let overestimate = (estimated_bytes as f64 / used_bytes as f64).max(1.0);
            let scale_bytes = |bytes: usize| (bytes as f64 * overestimate) as usize;
            let large_bytes_min = scale_bytes(capacity_bytes / LARGE_SHARE_DIVISOR);
            let waiting_tenants = BTreeSet::from_iter(waiting_tenants);
            if !is_full {
                // A tenant with half the bytes of the largest is as much the cause.
                let peers = tenants.iter().take_while(|peer| peer.bytes > tenants[0].bytes / 2);
                let waiting_peer_count = peers.filter(|peer| waiting_tenants.contains(&peer.tenant)).count();
                tenants.truncate(usize::from(waiting_tenants.len() > waiting_peer_count));
            }
            if let Some(largest) = tenants.first().filter(|largest| largest.bytes >= large_bytes_min) {
                fetches.memory_gate.demote_tenant(largest.tenant.clone(), context.now);
            }
            if tenants.iter().map(|tenant| tenant.bytes).sum::<usize>() >= large_bytes_min {
                end_largest_views(
                    context,
                    tenants,
                    scale_bytes(round_bytes + used_bytes.saturating_sub(capacity_bytes)),
                );
            }
        }
        true
    }
}

/// Returns the largest tenant first.
fn list_tenant_views(dataflow: &Dataflow) -> Vec<TenantViews> {
    let mut views_by_tenant = BTreeMap::<&Tenant, Vec<(ViewId, usize, usize)>>::new();
    for size in dataflow.estimate_view_sizes() {
        views_by_tenant.entry(size.tenant).or_default().push((size.view, size.bytes, size.operator_bytes));
    }
    let mut tenants = Vec::from_iter(views_by_tenant.into_iter().map(|(tenant, mut views)| {
        views.sort_by_key(|(_, bytes, _)| Reverse(*bytes));
        let operator_bytes = views.iter().map(|(_, _, bytes)| bytes).sum();
        TenantViews {
            tenant: tenant.clone(),
            bytes: views.iter().map(|(_, bytes, _)| bytes).sum(),
            operator_bytes,
            views,
        }
    }));
    tenants.sort_by_key(|tenant| Reverse(tenant.bytes));
    tenants
}

/// Ends views in the order of `tenants` until they have `excess_bytes`, and ending them frees the capacity of operators.
fn end_largest_views(context: &mut MemoryContext<'_>, tenants: Vec<TenantViews>, mut excess_bytes: usize) {
    let Some(TenantViews { tenant, bytes: tenant_bytes, operator_bytes, .. }) = tenants.first() else { return };
    // The other bytes return without a rebuild.
    let mut excess_operator_bytes =
        if *operator_bytes > tenant_bytes / 2 { operator_bytes / OPERATOR_BYTES_DIVISOR } else { 0 };
    tracing::warn!(%tenant, tenant_bytes, "ending the largest views at the memory budget");
    for (view, bytes, operator_bytes) in tenants.into_iter().flat_map(|tenant| tenant.views) {
        context.replica.dataflow.drop_view(view);
        context.end_view(view, "this tenant's views were its largest");
        excess_bytes = excess_bytes.saturating_sub(bytes);
        excess_operator_bytes = excess_operator_bytes.saturating_sub(operator_bytes);
        if excess_bytes == 0 && excess_operator_bytes == 0 {
            return;
        }
    }
}

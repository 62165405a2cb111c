//! Which share of the memory pool the new view of a fetch needs, and how long the fetch waits for it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_cluster::Priority;
use livejoin_dataflow::Tenant;

use super::state::{PendingFetch, get_fetch_priority};
use crate::memory::MEMORY_WAIT_TIMEOUT;

/// A gateway has only a few fetches of a tenant in flight, so their waits add up. After this many refusals in a row, the
/// tenant's next ones do not wait.
const AWAITED_REFUSAL_COUNT_MAX: usize = 8;
/// For this long after a tenant's views have ended for their size, their resumes cannot take the memory back.
const DEMOTION_DURATION: Duration = Duration::from_secs(60);

#[derive(PartialEq, Eq)]
pub(super) enum WaitDecision {
    Wait,
    Refuse,
    /// The tenant's other waiting fetches must be woken, to be refused too.
    RefuseAll,
}

#[derive(Default)]
pub(crate) struct MemoryGate {
    /// The number of each tenant's recent refusals.
    refusal_counts: BTreeMap<Tenant, usize>,
    /// The counts start again after a whole `MEMORY_WAIT_TIMEOUT` without a refusal, and at the latest at `counts_expire_at`.
    refused_at: Option<Instant>,
    counts_expire_at: Option<Instant>,
    demotion_ends: BTreeMap<Tenant, Instant>,
}

impl MemoryGate {
    /// Admits the new views of `tenant` only while caches have room.
    pub fn demote_tenant(&mut self, tenant: Tenant, now: Instant) {
        self.demotion_ends.retain(|_, end| now < *end);
        self.demotion_ends.insert(tenant, now + DEMOTION_DURATION);
    }

    pub fn get_priority_max(&self, tenant: &Tenant, now: Instant) -> Priority {
        if self.demotion_ends.get(tenant).is_some_and(|end| now < *end) { Priority::Cache } else { Priority::Update }
    }

    pub(super) fn get_priority(&self, fetch: &PendingFetch, now: Instant) -> Priority {
        get_fetch_priority(&fetch.request).min(self.get_priority_max(&fetch.tenant, now))
    }

    /// Decides for a fetch that finds no room, and counts its refusal.
    pub(super) fn request_wait(&mut self, fetch: &PendingFetch, now: Instant) -> WaitDecision {
        if self.refused_at.is_some_and(|time| time + MEMORY_WAIT_TIMEOUT <= now) || self.counts_expire_at <= Some(now) {
            self.refusal_counts.clear();
            self.refused_at = None;
            self.counts_expire_at = Some(now + DEMOTION_DURATION);
        }
        let refusal_count = self.refusal_counts.get(&fetch.tenant).copied().unwrap_or(0);
        if now < fetch.get_memory_deadline() && refusal_count < AWAITED_REFUSAL_COUNT_MAX {
            return WaitDecision::Wait;
        }
        if fetch.request.is_standby {
            return WaitDecision::Refuse;
        }
        self.refusal_counts.insert(fetch.tenant.clone(), refusal_count + 1);
        self.refused_at = Some(now);
        if refusal_count + 1 == AWAITED_REFUSAL_COUNT_MAX { WaitDecision::RefuseAll } else { WaitDecision::Refuse }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demote_only_the_named_tenant_and_only_for_a_while() {
        let (mut gate, fetches) = (MemoryGate::default(), [0, 1].map(PendingFetch::create_resume));
        let now = fetches[0].received_at;
        gate.demote_tenant(fetches[0].tenant.clone(), now);
        assert_eq!(fetches.each_ref().map(|fetch| gate.get_priority(fetch, now)), [Priority::Cache, Priority::Resume]);
        assert_eq!(gate.get_priority(&fetches[0], now + DEMOTION_DURATION), Priority::Resume);
    }
}

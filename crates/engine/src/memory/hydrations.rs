//! Admits hydrations by their memory, which is known only while they run.
//!
//! While all of them together are small beside the free bytes, all run. Otherwise the large ones take turns, by priority and
//! then by age, so that some finish instead of all filling the pool halfway. For the same reason the large views of one hydration
//! then run one at a time.
//!
//! A large hydration leaves as many bytes free as it has taken, up to a twentieth of the pool, so it never takes the room of
//! small ones. One that lacks them is *blocked*, with those behind it: they pause for a reclamation, and are then refused.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_cluster::Priority;
use livejoin_dataflow::{Hydration, HydrationId, HydrationState, Tenant};

use super::{MEMORY_WAIT_TIMEOUT, MemoryContext};
use crate::fetches::Fetches;

/// A hydration is large from one part in this many of the pool on, or from these bytes if they are more.
const LARGE_BYTES_DIVISOR: usize = 2048;
const LARGE_BYTES_MIN: usize = 64 << 10;
const MARGIN_DIVISOR: usize = 20;
/// While turns are needed, a hydration is split from one part in this many of the free bytes on, and again whenever it has
/// grown by that part of the pool.
const SPLIT_BYTES_DIVISOR: usize = 32;
/// This many large hydrations have a turn at once. Since those may wait for their inputs, one more gets a turn per interval.
const ADMITTED_COUNT_MAX: usize = 4;
const ADMISSION_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct HydrationLimiter {
    /// Until then, after a hydration was blocked, memory is *short*: only one has a turn, and the others get deadlines.
    shortage_end: Option<Instant>,
    /// A hydration that has to pause after its deadline is refused. A turn does not lift that, since the reclamation during a
    /// pause can evict what the turn has read ahead.
    deadlines: BTreeMap<HydrationId, Instant>,
    /// When a hydration last got a turn.
    admitted_at: Option<Instant>,
    has_paused_hydrations: bool,
    /// Valid only within one review, and until a view ends.
    blocked: Vec<(Priority, Hydration)>,
}

impl HydrationLimiter {
    pub fn has_paused_hydrations(&self) -> bool {
        self.has_paused_hydrations
    }

    /// Returns whether a hydration waits for a reclamation.
    pub fn limit_hydrations(&mut self, context: &mut MemoryContext<'_>, fetches: &Fetches) -> bool {
        let (pool, now) = (context.pool, context.now);
        let hydrations = list_large_hydrations(context, fetches);
        let rebuild_bytes = context.replica.dataflow.estimate_rebuild_bytes();
        let total_bytes: usize = hydrations.iter().map(|(_, hydration)| hydration.bytes).sum();
        let previous_deadlines = std::mem::take(&mut self.deadlines);
        let (mut blocked, mut admitted_count) = (Vec::new(), 0);
        self.has_paused_hydrations = false;
        for (priority, hydration) in hydrations {
            let free_bytes = pool.get_free_bytes(priority).saturating_sub(rebuild_bytes);
            let is_blocked =
                !blocked.is_empty() || free_bytes < hydration.bytes.min(pool.get_capacity_bytes() / MARGIN_DIVISOR);
            if is_blocked && priority > Priority::Cache {
                self.shortage_end = Some(now + MEMORY_WAIT_TIMEOUT);
            }
            let state = match hydration.state {
                _ if is_blocked => HydrationState::Paused,
                HydrationState::Admitted => HydrationState::Admitted,
                _ if total_bytes < free_bytes / 2 => HydrationState::Started,
                _ => self.request_turn(admitted_count, now),
            };
            let is_paused = state == HydrationState::Paused;
            let new_deadline = (is_blocked || is_paused && self.is_short(now)).then_some(now + MEMORY_WAIT_TIMEOUT);
            let deadline = previous_deadlines.get(&hydration.id).copied().or(new_deadline);
            let is_unstoppable = hydration.state == HydrationState::Paused && !hydration.can_pause;
            if (is_paused && deadline.is_some_and(|time| time <= now))
                || (is_unstoppable && free_bytes == 0)
                || !pool.has_room(Priority::Update)
            {
                refuse_hydration(context, &hydration);
                continue;
            }
            self.deadlines.extend(deadline.map(|time| (hydration.id, time)));
            blocked.extend(is_blocked.then_some((priority, hydration)));
            admitted_count += usize::from(state == HydrationState::Admitted);
            self.has_paused_hydrations |= is_paused;
            context.replica.dataflow.set_hydration_state(hydration.id, state);
            if total_bytes >= free_bytes / 2 && hydration.bytes >= free_bytes / SPLIT_BYTES_DIVISOR {
                context.replica.dataflow.split_hydration(hydration.id, pool.get_capacity_bytes() / SPLIT_BYTES_DIVISOR);
            }
        }
        self.blocked = blocked;
        !self.blocked.is_empty()
    }

    /// Returns the tenants whose clients wait for a blocked hydration, possibly with repetitions.
    pub fn list_blocked_tenants(&self, context: &MemoryContext<'_>) -> Vec<Tenant> {
        let hydrations = self.blocked.iter().filter(|(priority, _)| *priority > Priority::Cache);
        let views = hydrations.flat_map(|(_, hydration)| context.replica.dataflow.iter_unfinished_views(hydration.id));
        views.map(|(_, tenant)| tenant.clone()).collect()
    }

    /// Refuses blocked hydrations if nothing else can give way.
    pub fn refuse_blocked_hydrations(&mut self, context: &mut MemoryContext<'_>) {
        let blocked = std::mem::take(&mut self.blocked);
        if context.is_reclaimed {
            select_refused_hydrations(blocked).iter().for_each(|(_, hydration)| refuse_hydration(context, hydration));
        }
    }

    fn is_short(&self, now: Instant) -> bool {
        self.shortage_end.is_some_and(|end| now < end)
    }

    /// Returns the state of a hydration before which `admitted_count` others have a turn.
    fn request_turn(&mut self, admitted_count: usize, now: Instant) -> HydrationState {
        let is_turn_due = self.admitted_at.is_none_or(|time| time + ADMISSION_INTERVAL <= now);
        if admitted_count > 0 && (self.is_short(now) || (admitted_count >= ADMITTED_COUNT_MAX && !is_turn_due)) {
            return HydrationState::Paused;
        }
        self.admitted_at = Some(now);
        HydrationState::Admitted
    }
}

/// Returns the hydrations in the order of their turns. Once the pool is full, all count as large.
fn list_large_hydrations(
    MemoryContext { pool, replica, now, .. }: &MemoryContext<'_>,
    fetches: &Fetches,
) -> Vec<(Priority, Hydration)> {
    let large_bytes_min = LARGE_BYTES_MIN.max(pool.get_capacity_bytes() / LARGE_BYTES_DIVISOR);
    let is_large = |hydration: &Hydration| {
        hydration.bytes >= large_bytes_min
            || hydration.state == HydrationState::Paused
            || !pool.has_room(Priority::Update)
    };
    let attach_priority = |hydration: Hydration| {
        let views = replica.dataflow.iter_unfinished_views(hydration.id);
        let priorities = views.map(|(view, tenant)| {
            replica.views.get_view_priority(view).min(fetches.memory_gate.get_priority_max(tenant, *now))
        });
        (priorities.fold(Priority::Cache, Priority::max), hydration)
    };
    let mut hydrations =
        Vec::from_iter(replica.dataflow.list_hydrations().into_iter().filter(is_large).map(attach_priority));
    hydrations.sort_by_key(|(priority, _)| Reverse(*priority));
    hydrations
}

/// Of the `blocked` hydrations with the lowest priority, returns the largest if it has half of their bytes, and otherwise all.
fn select_refused_hydrations(mut blocked: Vec<(Priority, Hydration)>) -> Vec<(Priority, Hydration)> {
    let lowest_priority = blocked.iter().map(|(priority, _)| *priority).min();
    blocked.retain(|(priority, _)| Some(*priority) == lowest_priority);
    let total_bytes: usize = blocked.iter().map(|(_, hydration)| hydration.bytes).sum();
    blocked.iter().find(|(_, hydration)| hydration.bytes > total_bytes / 2).map(|it| vec![*it]).unwrap_or(blocked)
}

fn refuse_hydration(context: &mut MemoryContext<'_>, hydration: &Hydration) {
    for view in context.replica.dataflow.cancel_hydration(hydration.id) {
        context.end_view(view, "has no room for the rows of this view");
    }
}

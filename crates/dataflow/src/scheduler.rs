//! Tracks the plan instances that have work. An idle instance appears nowhere, and a blocked one is not polled.
//!
//! An instance that has used a whole quantum without catching up *yields*: it waits for a turn of its tenant. Woken
//! instances mostly have little to do and run first, so their delay does not grow with the long work of others. A
//! new instance has no updates to deliver, and starts with a turn of its tenant.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use livejoin_data::InputId;
use livejoin_progress::{Frontiers, Version};

use crate::collections::{Slot, get_or_grow};
use crate::{FairQueue, Tenant, Turn};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Idle,
    Ready,
    Yielded,
    Blocked(InputId, Version),
    AwaitingRows,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// By instance.
    states: Vec<State>,
    /// In round-robin order. May list an instance that was removed.
    ready: VecDeque<Slot>,
    /// Lists exactly the yielded instances, and those that were removed while they had yielded.
    yielded: FairQueue<(Slot, u32)>,
    /// By instance: counts its yields, which tells its entry in `yielded` from those of a removed instance.
    yield_counts: Vec<u32>,
    /// The instances that wait for each input's frontier to pass a version.
    blocked: BTreeMap<InputId, BTreeSet<(Version, Slot)>>,
    awaiting_rows: BTreeSet<Slot>,
}

impl Scheduler {
    #[inline]
    pub fn set_ready(&mut self, instance: Slot) {
        if !matches!(get_or_grow(&mut self.states, instance), State::Ready | State::Yielded) {
            self.set_idle(instance);
            self.states[instance as usize] = State::Ready;
            self.ready.push_back(instance);
        }
    }

    #[inline]
    pub fn set_idle(&mut self, instance: Slot) {
        match std::mem::take(get_or_grow(&mut self.states, instance)) {
            State::Blocked(input, version) => {
                let instances = self.blocked.get_mut(&input).expect("a blocked instance is listed");
                instances.remove(&(version, instance));
                if instances.is_empty() {
                    self.blocked.remove(&input);
                }
            }
            State::AwaitingRows => _ = self.awaiting_rows.remove(&instance),
            State::Idle | State::Ready | State::Yielded => {}
        }
    }

    pub fn set_yielded(&mut self, instance: Slot, tenant: Tenant) {
        self.set_idle(instance);
        self.states[instance as usize] = State::Yielded;
        let yield_count = get_or_grow(&mut self.yield_counts, instance);
        *yield_count = yield_count.wrapping_add(1);
        self.yielded.push_back(tenant, (instance, *yield_count));
    }

    /// Returns the next yielded instance of the tenant whose turn it is. The instance becomes idle.
    pub fn start_turn(&mut self) -> Option<(Turn, Slot)> {
        loop {
            let turn = self.yielded.start_turn()?;
            while let Some(entry) = self.yielded.pop_item(&turn) {
                if self.is_entry_current(entry) {
                    self.states[entry.0 as usize] = State::Idle;
                    return Some((turn, entry.0));
                }
            }
            self.yielded.finish_turn(turn, 0);
        }
    }

    /// Must follow the `set_yielded` of an instance that still has work.
    pub fn finish_turn(&mut self, turn: Turn, work: usize) {
        self.yielded.finish_turn(turn, work);
    }

    pub fn iter_yielded(&self) -> impl Iterator<Item = Slot> {
        self.yielded.iter_items().filter(|&&entry| self.is_entry_current(entry)).map(|&(instance, _)| instance)
    }

    fn is_entry_current(&self, (instance, yield_count): (Slot, u32)) -> bool {
        self.states[instance as usize] == State::Yielded && self.yield_counts[instance as usize] == yield_count
    }

    pub fn has_yielded(&self) -> bool {
        !self.yielded.is_empty()
    }

    pub fn set_blocked(&mut self, instance: Slot, input: InputId, version: Version) {
        self.states[instance as usize] = State::Blocked(input, version);
        self.blocked.entry(input).or_default().insert((version, instance));
    }

    pub fn set_awaiting_rows(&mut self, instance: Slot) {
        self.states[instance as usize] = State::AwaitingRows;
        self.awaiting_rows.insert(instance);
    }

    pub fn is_awaiting_rows(&self, instance: Slot) -> bool {
        self.states[instance as usize] == State::AwaitingRows
    }

    /// Makes ready the instances whose input has advanced. Costs one frontier lookup per input that blocks any.
    pub fn poll_blocked(&mut self, frontiers: &impl Frontiers<InputId>) {
        self.blocked.retain(|&input, instances| {
            let frontier = frontiers.get_frontier(input);
            while let Some(&(_, instance)) = instances.first().filter(|first| frontier.is_version_complete(first.0)) {
                instances.pop_first();
                self.states[instance as usize] = State::Ready;
                self.ready.push_back(instance);
            }
            !instances.is_empty()
        });
    }

    /// Returns the next ready instance, which becomes idle.
    #[inline]
    pub fn pop_ready(&mut self) -> Option<Slot> {
        loop {
            let instance = self.ready.pop_front()?;
            if self.states[instance as usize] == State::Ready {
                self.states[instance as usize] = State::Idle;
                return Some(instance);
            }
        }
    }

    /// Returns the ready instances in the order in which they run, possibly with repetitions.
    #[inline]
    pub fn iter_ready(&self) -> impl Iterator<Item = Slot> {
        self.ready.iter().copied().filter(|&instance| self.states[instance as usize] == State::Ready)
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Returns an upper bound on the length of `iter_active`.
    pub fn get_active_count(&self) -> usize {
        self.ready.len()
            + self.yielded.get_length()
            + self.awaiting_rows.len()
            + self.blocked.values().map(BTreeSet::len).sum::<usize>()
    }

    /// Returns the instances that are not idle, possibly with repetitions.
    pub fn iter_active(&self) -> impl Iterator<Item = Slot> {
        let blocked = self.blocked.values().flatten().map(|&(_, instance)| instance);
        self.iter_ready().chain(self.iter_yielded()).chain(blocked).chain(self.awaiting_rows.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_turns_to_tenants_and_not_to_instances() {
        let mut scheduler = Scheduler::default();
        (0..3).for_each(|instance| scheduler.set_yielded(instance, "a".into()));
        // Instance 1 is removed, and another tenant's instance takes its slot.
        scheduler.set_idle(1);
        scheduler.set_yielded(1, "b".into());
        scheduler.set_ready(2);
        assert_eq!(scheduler.pop_ready(), None);
        let take_turn = |_| {
            let (turn, instance) = scheduler.start_turn().unwrap();
            scheduler.set_yielded(instance, if instance == 1 { "b" } else { "a" }.into());
            scheduler.finish_turn(turn, 100);
            instance
        };
        assert_eq!((0..6).map(take_turn).collect::<Vec<_>>(), [0, 1, 2, 1, 0, 1]);
    }
}

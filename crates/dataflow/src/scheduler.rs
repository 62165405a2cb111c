//! Tracks the plan instances that have work. An idle instance appears nowhere, and a blocked one is not polled.
//!
//! An instance that has used a whole quantum without catching up *yields*: it waits for a turn of its tenant. Woken
//! instances mostly have little to do and run first, so their delay does not grow with the long work of others. A
//! new instance has no updates to deliver, and starts with a turn of its tenant.
//!
//! An instance that has only standbys is in a queue of its own, and never yields.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use livejoin_data::InputId;
use livejoin_progress::{Frontiers, Version};

use crate::collections::{Slot, get_or_grow};
use crate::{FairQueue, Tenant, Turn};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Class {
    /// Some consumer waits for the instance's events.
    #[default]
    Served,
    Standby,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Idle,
    Ready,
    Yielded,
    Blocked(InputId, Version),
    AwaitingRows,
    /// Its next record is above the version through which standbys run.
    Deferred,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// By instance.
    states: Vec<State>,
    /// By instance.
    classes: Vec<Class>,
    /// By class, in round-robin order. May list an instance that was removed or has changed its class.
    ready: [VecDeque<Slot>; 2],
    /// With the version of their next record. May list an instance that is no longer deferred.
    deferred: BinaryHeap<Reverse<(Version, Slot)>>,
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
            self.ready[*get_or_grow(&mut self.classes, instance) as usize].push_back(instance);
        }
    }

    /// Like `set_ready`, but ahead of the other instances of its class.
    pub fn set_ready_first(&mut self, instance: Slot) {
        self.set_idle(instance);
        self.states[instance as usize] = State::Ready;
        self.ready[self.get_class(instance) as usize].push_front(instance);
    }

    /// Handles a record at `version` that has become the next one of `instance`.
    #[inline]
    pub fn add_record(&mut self, instance: Slot, version: Version) {
        match (self.get_class(instance), self.states[instance as usize]) {
            (Class::Standby, State::Idle) => self.set_deferred(instance, version),
            _ => self.set_ready(instance),
        }
    }

    #[inline]
    pub fn get_class(&self, instance: Slot) -> Class {
        self.classes.get(instance as usize).copied().unwrap_or_default()
    }

    pub fn set_class(&mut self, instance: Slot, class: Class) {
        if std::mem::replace(get_or_grow(&mut self.classes, instance), class) != class
            && matches!(get_or_grow(&mut self.states, instance), State::Ready | State::Yielded | State::Deferred)
        {
            self.set_idle(instance);
            self.set_ready(instance);
        }
    }

    pub fn remove_instance(&mut self, instance: Slot) {
        self.set_idle(instance);
        self.set_class(instance, Class::default());
    }

    pub fn set_deferred(&mut self, instance: Slot, version: Version) {
        self.states[instance as usize] = State::Deferred;
        self.deferred.push(Reverse((version, instance)));
    }

    /// Makes ready the deferred instances whose next record is at or below `version`.
    pub fn poll_deferred(&mut self, version: Version) {
        while let Some(&Reverse((_, instance))) = self.deferred.peek().filter(|Reverse(entry)| entry.0 <= version) {
            self.deferred.pop();
            if self.states[instance as usize] == State::Deferred {
                self.set_ready(instance);
            }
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
            State::Idle | State::Ready | State::Yielded | State::Deferred => {}
        }
    }

    pub fn set_yielded(&mut self, instance: Slot, tenant: Tenant) {
        self.set_idle(instance);
        if *get_or_grow(&mut self.classes, instance) == Class::Standby {
            return self.set_ready(instance);
        }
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
                self.ready[self.classes[instance as usize] as usize].push_back(instance);
            }
            !instances.is_empty()
        });
    }

    /// Returns the next ready instance of `class`, which becomes idle.
    #[inline]
    pub fn pop_ready(&mut self, class: Class) -> Option<Slot> {
        loop {
            let instance = self.ready[class as usize].pop_front()?;
            if self.is_ready(instance, class) {
                self.states[instance as usize] = State::Idle;
                return Some(instance);
            }
        }
    }

    /// Returns the ready instances of `class` in the order in which they run, possibly with repetitions.
    #[inline]
    pub fn iter_ready(&self, class: Class) -> impl Iterator<Item = Slot> {
        self.ready[class as usize].iter().copied().filter(move |&instance| self.is_ready(instance, class))
    }

    #[inline]
    fn is_ready(&self, instance: Slot, class: Class) -> bool {
        self.states[instance as usize] == State::Ready && self.classes[instance as usize] == class
    }

    /// Returns an upper bound on the length of `iter_ready`.
    pub fn get_ready_count(&self, class: Class) -> usize {
        self.ready[class as usize].len()
    }

    pub fn has_ready(&self, class: Class) -> bool {
        !self.ready[class as usize].is_empty()
    }

    /// Returns an upper bound on the length of `iter_active`.
    pub fn get_active_count(&self) -> usize {
        self.ready[Class::Served as usize].len()
            + self.yielded.get_length()
            + self.awaiting_rows.len()
            + self.blocked.values().map(BTreeSet::len).sum::<usize>()
    }

    /// Returns the served instances that are not idle, possibly with repetitions.
    pub fn iter_active(&self) -> impl Iterator<Item = Slot> {
        let blocked = self.blocked.values().flatten().map(|&(_, instance)| instance);
        let waiting = blocked.chain(self.awaiting_rows.iter().copied());
        let served_waiting = waiting.filter(|&instance| self.get_class(instance) == Class::Served);
        self.iter_ready(Class::Served).chain(self.iter_yielded()).chain(served_waiting)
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
        assert_eq!(scheduler.pop_ready(Class::Served), None);
        let take_turn = |_| {
            let (turn, instance) = scheduler.start_turn().unwrap();
            scheduler.set_yielded(instance, if instance == 1 { "b" } else { "a" }.into());
            scheduler.finish_turn(turn, 100);
            instance
        };
        assert_eq!((0..6).map(take_turn).collect::<Vec<_>>(), [0, 1, 2, 1, 0, 1]);
    }
}

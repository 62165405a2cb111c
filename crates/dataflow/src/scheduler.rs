//! Tracks the plan instances that have work. An idle instance appears nowhere, and a blocked one is not polled.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use livejoin_data::InputId;
use livejoin_progress::{Frontiers, Version};

use crate::collections::{Slot, get_or_grow};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Idle,
    Ready,
    Blocked(InputId, Version),
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// By instance.
    states: Vec<State>,
    /// In round-robin order. May list an instance that was removed.
    ready: VecDeque<Slot>,
    /// The instances that wait for each input's frontier to pass a version.
    blocked: BTreeMap<InputId, BTreeSet<(Version, Slot)>>,
}

impl Scheduler {
    #[inline]
    pub fn set_ready(&mut self, instance: Slot) {
        if *get_or_grow(&mut self.states, instance) != State::Ready {
            self.set_idle(instance);
            self.states[instance as usize] = State::Ready;
            self.ready.push_back(instance);
        }
    }

    #[inline]
    pub fn set_idle(&mut self, instance: Slot) {
        if let State::Blocked(input, version) = std::mem::take(get_or_grow(&mut self.states, instance))
            && let Some(instances) = self.blocked.get_mut(&input)
        {
            instances.remove(&(version, instance));
            if instances.is_empty() {
                self.blocked.remove(&input);
            }
        }
    }

    pub fn set_blocked(&mut self, instance: Slot, input: InputId, version: Version) {
        self.states[instance as usize] = State::Blocked(input, version);
        self.blocked.entry(input).or_default().insert((version, instance));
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

    /// Returns the ready and blocked instances, possibly with repetitions.
    pub fn iter_active(&self) -> impl Iterator<Item = Slot> {
        self.iter_ready().chain(self.blocked.values().flatten().map(|&(_, instance)| instance))
    }
}

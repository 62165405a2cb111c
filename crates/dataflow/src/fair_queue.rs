//! A queue per tenant, served so that all waiting tenants get the same measured work: start-time fair queueing.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

/// The name of those whose views share one part of an engine's work.
pub type Tenant = Rc<str>;

/// A tenant waits for at most one turn of each other tenant. One that overruns its turn waits longer for the next.
pub struct FairQueue<Item> {
    /// A queue is empty only during its tenant's turn.
    queues: BTreeMap<Tenant, VecDeque<Item>>,
    /// The waiting tenants by the virtual time of their next turn, and then by arrival.
    turns: BTreeMap<(u64, u64), Tenant>,
    virtual_time: u64,
    arrival_count: u64,
    length: usize,
}

/// The right to pop the items of one tenant. It must be passed to [`FairQueue::finish_turn`].
#[must_use]
pub struct Turn(Tenant);

impl Turn {
    pub fn get_tenant(&self) -> &Tenant {
        &self.0
    }
}

impl<Item> Default for FairQueue<Item> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), turns: BTreeMap::new(), virtual_time: 0, arrival_count: 0, length: 0 }
    }
}

impl<Item> FairQueue<Item> {
    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    fn has_tenant(&self, tenant: &str) -> bool {
        self.queues.contains_key(tenant)
    }

    pub fn iter_items(&self) -> impl Iterator<Item = &Item> {
        self.queues.values().flatten()
    }

    pub fn push_back(&mut self, tenant: Tenant, item: Item) {
        self.reserve_item(tenant).push_back(item);
    }

    pub fn start_turn(&mut self) -> Option<Turn> {
        let ((virtual_time, _), tenant) = self.turns.pop_first()?;
        self.virtual_time = self.virtual_time.max(virtual_time);
        Some(Turn(tenant))
    }

    /// Returns `None` only after the first call in a turn.
    pub fn pop_item(&mut self, turn: &Turn) -> Option<Item> {
        self.queues.get_mut(&turn.0)?.pop_front().inspect(|_| self.length -= 1)
    }

    /// Charges the tenant `work`, in any unit that all turns share.
    pub fn finish_turn(&mut self, Turn(tenant): Turn, work: usize) {
        if self.queues[&tenant].is_empty() {
            self.queues.remove(&tenant);
            // Otherwise a stream of tenants with one turn each would starve those that have been charged.
            self.virtual_time += (work / (self.turns.len() + 1)).max(1) as u64;
        } else {
            self.add_turn(tenant, self.virtual_time + work as u64);
        }
    }

    fn reserve_item(&mut self, tenant: Tenant) -> &mut VecDeque<Item> {
        if !self.has_tenant(&tenant) {
            self.add_turn(tenant.clone(), self.virtual_time);
        }
        self.length += 1;
        self.queues.entry(tenant).or_default()
    }

    fn add_turn(&mut self, tenant: Tenant, virtual_time: u64) {
        self.arrival_count += 1;
        self.turns.insert((virtual_time, self.arrival_count), tenant);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves `count` items, each of which is its own work.
    fn serve_items(queue: &mut FairQueue<usize>, count: usize) -> Vec<usize> {
        let serve_item = |_| {
            let turn = queue.start_turn().unwrap();
            let work = queue.pop_item(&turn).unwrap();
            queue.finish_turn(turn, work);
            work
        };
        (0..count).map(serve_item).collect()
    }

    #[test]
    fn share_work_equally_whatever_the_number_and_cost_of_items() {
        let mut queue = FairQueue::default();
        (0..1000).for_each(|_| queue.push_back("large".into(), 30));
        assert_eq!(serve_items(&mut queue, 2), [30, 30]);
        (0..6).for_each(|_| queue.push_back("small".into(), 10));
        assert_eq!(serve_items(&mut queue, 9), [10, 10, 10, 30, 10, 10, 10, 30, 30]);
        assert!(!queue.has_tenant("small"));
    }
}

//! Decides which inputs the engine keeps loaded.
//!
//! The inputs of owned partitions are loaded in the background, so that a failover rebuilds views from memory. Any
//! other input is leased when a fetch asks for it, because the gateway's placement may differ from the engine's, or
//! when a gateway spreads the views of a hot partition.
//!
//! An engine gains partitions when another one fails, which is also when it has to rebuild that engine's views, and gains
//! all of them while it is isolated. So an engine that has served views defers these loads, and runs a few at a time.
//! An engine that restarts may be the first to return, so it defers the partitions that its disk lacks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use livejoin_data::{InputId, PartitionId, Schema};
use livejoin_dataflow::Dataflow;
use livejoin_protocol::timing::{DEFERRED_LOAD_DELAY, INPUT_LEASE};
use livejoin_reader::{InputSource, LogReader, Priority};
use livejoin_sql::Application;
use rustc_hash::FxHashSet;

use crate::ownership::Ownership;

/// Bounds the time that one poll spends freeing rows.
const RELEASE_COUNT_MAX: usize = 16;
/// The number of deferred inputs that start to load at a time, once no other load is active.
const DEFERRED_LOAD_COUNT_MAX: usize = 4;

pub(crate) fn create_source(schema: &Schema, input: InputId) -> InputSource {
    create_past_source(schema, input, u64::MAX)
}

/// Returns where the log has the rows of `input` at `position`.
pub(crate) fn create_past_source(schema: &Schema, input: InputId, position: u64) -> InputSource {
    let table = schema.get_table(input.get_table());
    let is_partitioned = match table {
        Some(table) => table.partition_column.is_some(),
        None => schema.upcoming_inputs.iter().any(|it| it.has_input(input) && it.is_partitioned),
    };
    // A routing has no copies, although its table may.
    let copy = table.filter(|table| table.id == input.get_table()).and_then(|table| table.find_copy(position));
    InputSource { input, partition_count: if is_partitioned { schema.partition_count } else { 1 }, copy }
}

fn find_partition(input: InputId) -> Option<PartitionId> {
    if let InputId::Stream(stream) = input { Some(stream.partition) } else { None }
}

/// Invariant: the reader follows exactly the leased inputs, and the owned ones that are not deferred.
#[derive(Default)]
pub(crate) struct InputManager {
    ownership: Ownership,
    is_ownership_set: bool,
    /// The partitions of which an earlier process has left a base.
    stored_partitions: BTreeSet<PartitionId>,
    /// When each input that is followed but not owned expires.
    leases: BTreeMap<InputId, Instant>,
    /// The leases in time order. One that no longer matches `leases` is skipped.
    expirations: VecDeque<(InputId, Instant)>,
    /// The owned inputs that are not loaded.
    loading: FxHashSet<InputId>,
    /// The owned inputs that the reader does not follow yet, and when to start loading them.
    deferred: BTreeSet<InputId>,
    deferred_until: Option<Instant>,
    /// Inputs that lack columns of the current application: waiting, needed by a fetch, and being reloaded.
    stale: BTreeSet<InputId>,
    urgently_stale: Vec<InputId>,
    reloading: BTreeSet<InputId>,
    /// The partitions in which a stream has been added, loaded, invalidated or released.
    changed_partitions: BTreeSet<PartitionId>,
    /// The inputs with such a change or a cancelled reload, for the fetches that wait for them.
    changed_inputs: Vec<InputId>,
}

impl InputManager {
    pub fn get_loading_count(&self) -> usize {
        self.loading.len()
    }

    /// Returns the number of inputs that lack columns of the current application.
    pub fn get_stale_count(&self) -> usize {
        self.stale.len() + self.urgently_stale.len() + self.reloading.len()
    }

    /// Takes the inputs of which an earlier process has left a base.
    pub fn set_stored_inputs(&mut self, inputs: impl Iterator<Item = InputId>) {
        self.stored_partitions = inputs.filter_map(find_partition).collect();
    }

    /// Returns whether the engine has restarted from its disk, and `set_owned_partitions` has not been called yet.
    pub fn has_unassigned_bases(&self) -> bool {
        !self.stored_partitions.is_empty() && !self.is_ownership_set
    }

    /// Returns whether `set_owned_partitions` has been called, and all owned inputs are loaded.
    pub fn has_loaded_ownership(&self) -> bool {
        self.is_ownership_set && self.loading.is_empty()
    }

    pub fn has_partitions(&self, partitions: &[PartitionId]) -> bool {
        self.ownership.has_partitions(partitions)
    }

    /// Returns the streams of `partition` that are loaded or will be.
    pub fn list_streams(&self, partition: PartitionId) -> impl Iterator<Item = InputId> {
        self.ownership.list_streams(partition).filter(|input| self.is_input_required(*input))
    }

    /// Returns whether `input` is owned or leased.
    pub fn is_input_required(&self, input: InputId) -> bool {
        self.ownership.contains(input) || self.leases.contains_key(&input)
    }

    pub fn take_changed_partitions(&mut self) -> BTreeSet<PartitionId> {
        std::mem::take(&mut self.changed_partitions)
    }

    pub fn has_changed_inputs(&self) -> bool {
        !self.changed_inputs.is_empty()
    }

    pub fn take_changed_inputs(&mut self) -> Vec<InputId> {
        std::mem::take(&mut self.changed_inputs)
    }

    /// The cost follows the inputs that the engine gains and loses.
    pub fn set_owned_partitions(
        &mut self,
        reader: &mut LogReader,
        application: &Application,
        partitions: &[PartitionId],
        has_served: bool,
        now: Instant,
    ) {
        let previous = std::mem::replace(&mut self.ownership, Ownership::new(application, partitions));
        self.is_ownership_set = true;
        for input in previous.list_difference(&self.ownership) {
            self.record_change(input);
            self.loading.remove(&input);
            if !self.deferred.remove(&input) {
                self.extend_lease(input, now);
            }
        }
        for input in self.ownership.list_difference(&previous) {
            self.record_change(input);
            self.loading.extend((!reader.is_input_loaded(input)).then_some(input));
            let is_new_partition = !self.stored_partitions.is_empty()
                && find_partition(input).is_some_and(|partition| !self.stored_partitions.contains(&partition));
            match self.leases.remove(&input) {
                Some(_) => {}
                None if has_served || is_new_partition => _ = self.deferred.insert(input),
                None => reader.follow_input(create_source(application.get_schema(), input), Priority::Background),
            }
        }
        self.deferred_until =
            (!self.deferred.is_empty()).then(|| self.deferred_until.unwrap_or(now + DEFERRED_LOAD_DELAY));
    }

    /// Returns whether `input` is loaded, and otherwise loads it ahead of the background inputs.
    pub fn require_input(&mut self, reader: &mut LogReader, schema: &Schema, input: InputId, now: Instant) -> bool {
        if reader.is_input_loaded(input) {
            return true;
        }
        self.deferred.remove(&input);
        if !self.ownership.contains(input) && !self.leases.contains_key(&input) {
            self.extend_lease(input, now);
        }
        reader.follow_input(create_source(schema, input), Priority::Urgent);
        false
    }

    /// Loads the streams of `partition` in the background, or extends their leases.
    pub fn lease_partition(&mut self, reader: &mut LogReader, schema: &Schema, partition: PartitionId, now: Instant) {
        let streams = self.ownership.list_streams(partition).filter(|input| !self.ownership.contains(*input));
        streams.collect::<Vec<_>>().into_iter().for_each(|input| self.lease_input(reader, schema, input, now));
    }

    /// Loads `input`, which must not be owned, in the background, or extends its lease.
    pub fn lease_input(&mut self, reader: &mut LogReader, schema: &Schema, input: InputId, now: Instant) {
        if !self.leases.contains_key(&input) {
            reader.follow_input(create_source(schema, input), Priority::Background);
        }
        self.extend_lease(input, now);
    }

    pub fn get_ownership(&self) -> &Ownership {
        &self.ownership
    }

    pub fn iter_leased_inputs(&self) -> impl Iterator<Item = InputId> {
        self.leases.keys().copied()
    }

    pub fn handle_input_loaded(&mut self, input: InputId) {
        self.record_change(input);
        self.loading.remove(&input);
        self.reloading.remove(&input);
    }

    pub fn handle_input_invalidated(&mut self, input: InputId) {
        self.record_change(input);
        self.remove_stale_input(input);
        if self.ownership.contains(input) {
            self.loading.insert(input);
        }
    }

    pub fn set_stale_inputs(&mut self, inputs: impl IntoIterator<Item = InputId>) {
        self.stale = inputs.into_iter().filter(|input| !self.reloading.contains(input)).collect();
        // The deploy wakes all fetches, which then repeat their requests.
        self.urgently_stale.clear();
    }

    pub fn expedite_reload(&mut self, input: InputId) {
        self.urgently_stale.extend(self.stale.take(&input));
    }

    /// For the partitions of an engine that has not returned, whose failover has ended by now.
    pub fn expedite_deferred_loads(&mut self, now: Instant) {
        self.deferred_until = self.deferred_until.map(|time| time.min(now));
    }

    /// Keeps further deferred loads from starting before `end`.
    pub fn postpone_deferred_loads(&mut self, end: Instant) {
        self.deferred_until = self.deferred_until.map(|time| time.max(end));
    }

    /// Starts the next deferred loads if they are due and the reader has no other. Returns when to call again.
    pub fn start_deferred_loads(&mut self, reader: &mut LogReader, schema: &Schema, now: Instant) -> Option<Instant> {
        if now < self.deferred_until? {
            return self.deferred_until;
        }
        if !reader.has_active_loads() {
            for _ in 0..DEFERRED_LOAD_COUNT_MAX {
                let Some(input) = self.deferred.pop_first() else { break };
                reader.follow_input(create_source(schema, input), Priority::Background);
            }
        }
        self.deferred_until.take_if(|_| self.deferred.is_empty());
        None
    }

    /// Returns the next stale input for the caller to reload: one that a fetch needs, or any other if it `has_room`.
    pub fn pop_stale_input(&mut self, has_room: bool) -> Option<InputId> {
        let input = self.urgently_stale.pop().or_else(|| has_room.then(|| self.stale.pop_first())?)?;
        self.reloading.insert(input);
        Some(input)
    }

    /// Queues `input` again after its reload was cancelled. A deploy then replaces the queue.
    pub fn handle_reload_cancelled(&mut self, input: InputId) {
        self.reloading.remove(&input);
        self.stale.insert(input);
        self.changed_inputs.push(input);
    }

    /// Stops following a few expired inputs that have no plan, and returns them for the caller to discard. An input for which
    /// `is_awaited` holds stays, since a fetch whose loads outlast `INPUT_LEASE` would otherwise restart them for ever.
    pub fn release_expired_inputs(
        &mut self,
        reader: &mut LogReader,
        dataflow: &Dataflow,
        is_awaited: impl Fn(InputId) -> bool,
        now: Instant,
    ) -> Vec<InputId> {
        let mut released_inputs = Vec::new();
        for _ in 0..RELEASE_COUNT_MAX {
            let Some((input, time)) = self.expirations.pop_front_if(|(_, time)| *time <= now) else { break };
            if self.leases.get(&input) != Some(&time) {
                continue;
            }
            if dataflow.list_readers(input).is_empty() && !is_awaited(input) {
                self.record_change(input);
                self.leases.remove(&input);
                self.remove_stale_input(input);
                reader.unfollow_input(input);
                released_inputs.push(input);
            } else {
                self.extend_lease(input, now);
            }
        }
        released_inputs
    }

    pub fn get_next_expiration(&self) -> Option<Instant> {
        self.expirations.front().map(|(_, time)| *time)
    }

    fn remove_stale_input(&mut self, input: InputId) {
        self.stale.remove(&input);
        self.urgently_stale.retain(|other| *other != input);
        self.reloading.remove(&input);
    }

    fn record_change(&mut self, input: InputId) {
        self.changed_inputs.push(input);
        self.changed_partitions.extend(find_partition(input));
    }

    fn extend_lease(&mut self, input: InputId, now: Instant) {
        self.record_change(input);
        self.leases.insert(input, now + INPUT_LEASE);
        self.expirations.push_back((input, now + INPUT_LEASE));
    }
}

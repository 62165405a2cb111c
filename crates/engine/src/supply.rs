//! Decides which inputs the engine keeps loaded.
//!
//! The inputs of owned partitions are loaded in the background, so that a failover rebuilds views from memory. Any
//! other input is loaded when a fetch asks for it, because the gateway's placement may differ from the engine's.
//!
//! An engine gains partitions when another one fails, which is also when it has to rebuild that engine's views, and gains
//! all of them while it is isolated. So an engine that has served views defers these loads, and runs a few at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use livejoin_data::{InputId, PartitionId, Schema};
use livejoin_dataflow::Dataflow;
use livejoin_reader::{InputSource, InvalidationCause, LogReader, Priority};
use livejoin_sql::{Application, Query};

use crate::backlog::Backlog;

/// An input that is not owned is released once it has had no plan for this long. A restarting engine is back sooner.
const RELEASE_DELAY: Duration = Duration::from_secs(30);
/// Bounds the time that one poll spends freeing rows.
const RELEASE_COUNT_MAX: usize = 16;
/// The number of inputs that are reloaded at a time after a deploy has added columns to them.
const RELOAD_COUNT_MAX: usize = 4;
/// An engine that has served views starts to load new partitions after this time, which exceeds a failover.
const DEFERRED_LOAD_DELAY: Duration = Duration::from_secs(5);
/// The number of deferred inputs that start to load at a time, once no other load is active.
const DEFERRED_LOAD_COUNT_MAX: usize = 4;

pub(crate) fn create_source(schema: &Schema, input: InputId) -> InputSource {
    let is_partitioned = schema.get_table(input.get_table()).is_some_and(|table| table.partition_column.is_some());
    InputSource { input, partition_count: if is_partitioned { schema.partition_count } else { 1 } }
}

/// All views of a query without a confined scan are routed to one partition.
fn has_views_in(query: &Query, partition: PartitionId) -> bool {
    query.partition_value.is_some() || query.get_partition(&[]) == partition
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tenure {
    Owned,
    Until(Instant),
}

#[derive(Default)]
pub(crate) struct Supply {
    followed: BTreeMap<InputId, Tenure>,
    /// The `Tenure::Until` entries in time order. One that no longer matches `followed` is skipped.
    expirations: VecDeque<(InputId, Instant)>,
    /// The owned inputs that are not loaded.
    loading: BTreeSet<InputId>,
    /// The owned inputs that the reader does not follow yet, and when to start loading them.
    deferred: BTreeMap<InputId, InputSource>,
    deferred_until: Option<Instant>,
    /// Inputs that lack columns of the current application: waiting, needed by a fetch, and being reloaded.
    stale: BTreeSet<InputId>,
    urgently_stale: Vec<InputId>,
    reloading: BTreeSet<InputId>,
    /// Whether an input has been added, loaded, invalidated or released since `take_change_flag`.
    has_changed: bool,
}

impl Supply {
    pub fn get_loading_count(&self) -> usize {
        self.loading.len()
    }

    pub fn get_followed_count(&self) -> usize {
        self.followed.len()
    }

    /// Returns the inputs that are loaded or will be.
    pub fn list_inputs(&self) -> impl Iterator<Item = InputId> {
        self.followed.keys().chain(self.deferred.keys()).copied()
    }

    pub fn take_change_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    pub fn set_owned_partitions(
        &mut self,
        reader: &mut LogReader,
        application: &Application,
        partitions: &[PartitionId],
        has_served: bool,
        now: Instant,
    ) {
        let mut owned = BTreeSet::new();
        self.deferred.clear();
        self.has_changed = true;
        for &partition in partitions {
            let queries = application.list_queries().iter().filter(|query| has_views_in(query, partition));
            for input in queries.flat_map(|query| query.get_inputs(partition)).filter(|input| owned.insert(*input)) {
                let source = create_source(application.get_schema(), input);
                match self.followed.get_mut(&input) {
                    Some(tenure) => *tenure = Tenure::Owned,
                    None if has_served => _ = self.deferred.insert(input, source),
                    None => self.follow_owned_input(reader, source),
                }
            }
        }
        self.deferred_until =
            (!self.deferred.is_empty()).then(|| self.deferred_until.unwrap_or(now + DEFERRED_LOAD_DELAY));
        let is_disowned = |(input, tenure): &(&InputId, &Tenure)| **tenure == Tenure::Owned && !owned.contains(*input);
        for input in self.followed.iter().filter(is_disowned).map(|(input, _)| *input).collect::<Vec<_>>() {
            self.extend_tenure(input, now);
        }
        self.loading = owned.into_iter().filter(|input| !reader.is_input_loaded(*input)).collect();
    }

    /// Returns whether `input` is loaded, and otherwise loads it ahead of the background inputs.
    pub fn require_input(&mut self, reader: &mut LogReader, schema: &Schema, input: InputId, now: Instant) -> bool {
        if reader.is_input_loaded(input) {
            return true;
        }
        if self.deferred.remove(&input).is_some() {
            self.followed.insert(input, Tenure::Owned);
        } else if !self.followed.contains_key(&input) {
            self.extend_tenure(input, now);
        }
        reader.follow_input(create_source(schema, input), Priority::Urgent);
        false
    }

    pub fn handle_input_loaded(&mut self, input: InputId) {
        self.has_changed = true;
        self.loading.remove(&input);
        self.reloading.remove(&input);
    }

    pub fn handle_input_invalidated(&mut self, input: InputId) {
        self.has_changed = true;
        self.stale.remove(&input);
        if self.followed.get(&input) == Some(&Tenure::Owned) {
            self.loading.insert(input);
        }
    }

    pub fn set_stale_inputs(&mut self, inputs: impl IntoIterator<Item = InputId>) {
        self.stale = inputs.into_iter().collect();
    }

    pub fn expedite_reload(&mut self, input: InputId) {
        self.urgently_stale.extend(self.stale.take(&input));
    }

    /// Starts the next deferred loads if they are due and the reader has no other. Returns when to call again.
    pub fn start_deferred_loads(&mut self, reader: &mut LogReader, now: Instant) -> Option<Instant> {
        if now < self.deferred_until? {
            return self.deferred_until;
        }
        if !reader.has_active_loads() {
            for _ in 0..DEFERRED_LOAD_COUNT_MAX {
                let Some((_, source)) = self.deferred.pop_first() else { break };
                self.follow_owned_input(reader, source);
            }
        }
        self.deferred_until.take_if(|_| self.deferred.is_empty());
        None
    }

    /// Releases expired inputs and reloads stale ones, a few per call. Returns when to call again.
    ///
    /// A reload discards the input's frontier, so the reader's events must be applied before the dataflow runs again.
    pub fn poll(
        &mut self,
        reader: &mut LogReader,
        dataflow: &mut Dataflow,
        backlog: &mut Backlog,
        now: Instant,
    ) -> Option<Instant> {
        while let Some(input) = self.urgently_stale.pop() {
            self.start_reload(reader, input);
        }
        while self.reloading.len() < RELOAD_COUNT_MAX
            && let Some(input) = self.stale.pop_first()
        {
            self.start_reload(reader, input);
        }
        for _ in 0..RELEASE_COUNT_MAX {
            let Some((input, time)) = self.expirations.pop_front_if(|(_, time)| *time <= now) else { break };
            if self.followed.get(&input) != Some(&Tenure::Until(time)) {
                continue;
            }
            if dataflow.list_readers(input).is_empty() {
                self.has_changed = true;
                self.followed.remove(&input);
                self.stale.remove(&input);
                self.reloading.remove(&input);
                reader.unfollow_input(input);
                backlog.remove_input(input);
                let ended_views = dataflow.drop_input(input);
                assert!(ended_views.is_empty(), "input {input:?} has views but no plan");
            } else {
                self.extend_tenure(input, now);
            }
        }
        self.expirations.front().map(|(_, time)| *time)
    }

    fn follow_owned_input(&mut self, reader: &mut LogReader, source: InputSource) {
        self.followed.insert(source.input, Tenure::Owned);
        reader.follow_input(source, Priority::Background);
    }

    fn start_reload(&mut self, reader: &mut LogReader, input: InputId) {
        self.reloading.insert(input);
        reader.reload_input(input, InvalidationCause::Requested);
    }

    fn extend_tenure(&mut self, input: InputId, now: Instant) {
        self.followed.insert(input, Tenure::Until(now + RELEASE_DELAY));
        self.expirations.push_back((input, now + RELEASE_DELAY));
    }
}

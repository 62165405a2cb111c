//! Tells gateways which partitions and whole tables the engine can serve without waiting for the log or its disk, and
//! which partitions have many views.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use livejoin_cluster::{MemoryPool, Priority};
use livejoin_data::{InputId, PartitionId, TableId};
use livejoin_protocol::view::{Availability, AvailabilityReport, PARTITION_LOAD_MAX};
use livejoin_reader::LogReader;

use crate::bases::Bases;
use crate::load::LoadLevel;
use crate::replica::EngineReplica;

const UPDATE_INTERVAL: Duration = Duration::from_millis(200);
/// How long a part must be missing for its input to be reported as delayed, and as unavailable.
const DELAYED_STALL_MIN: Duration = Duration::from_millis(100);
const UNAVAILABLE_STALL_MIN: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(crate) struct AvailabilityReporter {
    pub report: AvailabilityReport,
    /// The partitions that had a stalled stream at the last update.
    stalled_partitions: BTreeSet<PartitionId>,
    next_update_at: Option<Instant>,
    /// The tables that queries have read so far.
    known_tables: BTreeSet<TableId>,
    /// The streams of new tables that have yet to load. They only delay a partition that was available: moving its views would
    /// interrupt those of the other tables. Gateways ask the other replica for the fetches that wait.
    first_loads: BTreeSet<InputId>,
}

impl AvailabilityReporter {
    /// Returns whether `report` has changed. Visits the streams of a partition only after a load or during a stall.
    pub fn update_report(
        &mut self,
        replica: &mut EngineReplica,
        reader: &LogReader,
        memory_pool: &MemoryPool,
        now: Instant,
    ) -> bool {
        if Some(now) < self.next_update_at {
            return false;
        }
        self.next_update_at = Some(now + UPDATE_INTERVAL);
        let stalls = find_stalls(replica, reader, now);
        let has_overdue_standbys = replica.has_overdue_standbys();
        let EngineReplica { application, inputs, views, dataflow, load_level, .. } = replica;
        let mut changed_partitions = inputs.take_changed_partitions();
        let mut new_tables = BTreeSet::new();
        for &partition in &changed_partitions {
            for input in inputs.list_streams(partition).filter(|it| !self.known_tables.contains(&it.get_table())) {
                new_tables.insert(input.get_table());
                if self.report.partitions.contains_key(&partition) {
                    self.first_loads.insert(input);
                }
            }
        }
        self.known_tables.append(&mut new_tables);
        self.first_loads.retain(|&input| inputs.is_input_required(input) && !reader.is_input_loaded(input));
        let get_availability = |input| match stalls.get(&input) {
            Some(&availability) => availability,
            None if reader.is_input_loaded(input) => Availability::Current,
            None if self.first_loads.contains(&input) => Availability::Delayed,
            None => Availability::Unavailable,
        };

        changed_partitions.append(&mut self.stalled_partitions);
        for input in stalls.keys() {
            if let InputId::Stream(stream) = input {
                self.stalled_partitions.insert(stream.partition);
            }
        }
        let is_behind = *load_level >= LoadLevel::Recovering;
        // An engine without time for its standbys has none to serve them either.
        let is_busy = is_behind || has_overdue_standbys;
        let refuses_standbys = is_behind || !memory_pool.has_room(Priority::Standby);
        let mut has_changed =
            std::mem::replace(&mut self.report.refuses_standbys, refuses_standbys) != refuses_standbys;
        has_changed |= std::mem::replace(&mut self.report.is_busy, is_busy) != is_busy;
        let has_fetch_backlog = *load_level == LoadLevel::FetchBacklog;
        has_changed |= std::mem::replace(&mut self.report.has_fetch_backlog, has_fetch_backlog) != has_fetch_backlog;
        for &partition in changed_partitions.union(&self.stalled_partitions) {
            let worst = inputs.list_streams(partition).map(get_availability).max();
            let previous = match worst.filter(|worst| *worst < Availability::Unavailable) {
                Some(availability) => self.report.partitions.insert(partition, availability),
                None => self.report.partitions.remove(&partition),
            };
            has_changed |= previous.unwrap_or(Availability::Unavailable) != worst.unwrap_or(Availability::Unavailable);
        }

        let queries = application.list_queries().iter().filter_map(|query| {
            let tables = query.get_inputs(PartitionId(0)).into_iter().filter(|it| matches!(it, InputId::Table(_)));
            let worst = tables.map(get_availability).max().filter(|worst| *worst > Availability::Current)?;
            Some((query.fingerprint, worst))
        });
        let previous_queries = std::mem::replace(&mut self.report.queries, queries.collect());

        // The counts include standbys, of which an engine has about as many as it serves views.
        let views_max = 2 * dataflow.get_limits().partition_views_max;
        let loads = views
            .partitions
            .iter()
            .map(|(partition, views)| (*partition, views.view_count * PARTITION_LOAD_MAX / views_max));
        let previous_loads =
            std::mem::replace(&mut self.report.partition_loads, loads.filter(|(_, load)| *load > 0).collect());
        has_changed || previous_queries != self.report.queries || previous_loads != self.report.partition_loads
    }
}

/// Returns the inputs that wait for a part from the log, or for rows from the disk.
fn find_stalls(replica: &EngineReplica, reader: &LogReader, now: Instant) -> BTreeMap<InputId, Availability> {
    let missing_parts = reader.get_stalled_inputs().map(|stalled| (stalled.input, stalled.since));
    // The reads of a backlog of fetches delay each other, which is no reason to move live views to another cold replica.
    let is_sorting = |input: &InputId| replica.bases.as_ref().is_some_and(|bases| bases.is_sorting(*input));
    let reads = replica.bases.iter().flat_map(Bases::list_awaited_inputs);
    let waits =
        missing_parts.chain(reads.filter(|(input, _)| replica.load_level == LoadLevel::Current || is_sorting(input)));
    let mut stalls = BTreeMap::new();
    for (input, since) in waits.filter(|(_, since)| *since + DELAYED_STALL_MIN <= now) {
        let stall = stalls.entry(input).or_insert(Availability::Delayed);
        if since + UNAVAILABLE_STALL_MIN <= now {
            *stall = Availability::Unavailable;
        }
    }
    // Views move to a leased input only once it can serve them, since another engine serves them until then.
    let sorting_inputs = replica.inputs.iter_leased_inputs().filter(is_sorting);
    stalls.extend(sorting_inputs.map(|input| (input, Availability::Unavailable)));
    stalls
}

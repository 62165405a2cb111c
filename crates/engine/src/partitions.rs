//! Tells gateways which partitions the engine can serve without waiting for the log.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_data::{InputId, PartitionId};
use livejoin_protocol::view::PartitionReport;
use livejoin_reader::LogReader;
use livejoin_sql::Application;

use crate::supply::Supply;

const UPDATE_INTERVAL: Duration = Duration::from_millis(200);
/// How long a part must be missing for its partition to be reported as delayed, and to be omitted.
const DELAYED_STALL_MIN: Duration = Duration::from_millis(100);
const OMITTED_STALL_MIN: Duration = Duration::from_millis(800);

/// From best to worst. A partition has the worst state of its streams.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    Current,
    Delayed,
    Omitted,
}

#[derive(Default)]
pub(crate) struct Partitions {
    pub report: PartitionReport,
    had_stalls: bool,
    next_update_at: Option<Instant>,
}

impl Partitions {
    /// Returns whether `report` has changed. Visits the inputs only after a load or during a stall.
    pub fn update_report(
        &mut self,
        application: &Application,
        supply: &mut Supply,
        reader: &LogReader,
        now: Instant,
    ) -> bool {
        if Some(now) < self.next_update_at {
            return false;
        }
        self.next_update_at = Some(now + UPDATE_INTERVAL);
        let stalled_inputs = reader.get_stalled_inputs().filter(|stalled| stalled.since + DELAYED_STALL_MIN <= now);
        let get_state = |since| if since + OMITTED_STALL_MIN <= now { State::Omitted } else { State::Delayed };
        let stalls: Vec<_> = stalled_inputs.map(|stalled| (stalled.input, get_state(stalled.since))).collect();
        let had_stalls = std::mem::replace(&mut self.had_stalls, !stalls.is_empty());
        if !(supply.take_change_flag() || had_stalls || self.had_stalls) {
            return false;
        }
        let get_state = |input| (input, if reader.is_input_loaded(input) { State::Current } else { State::Omitted });
        let report = build_report(application, supply.list_inputs().map(get_state).chain(stalls).collect());
        std::mem::replace(&mut self.report, report) != self.report
    }
}

/// `input_states` may list an input twice.
fn build_report(application: &Application, input_states: Vec<(InputId, State)>) -> PartitionReport {
    let mut states = BTreeMap::<PartitionId, State>::new();
    let mut add_state = |partition, state: State| {
        states.entry(partition).and_modify(|worst| *worst = state.max(*worst)).or_insert(state);
    };
    for &(input, state) in &input_states {
        if let InputId::Stream(stream) = input {
            add_state(stream.partition, state);
        }
    }
    // Without a confined scan no input is a stream, and a partition has the worst state of the tables of its queries.
    let queries = application.list_queries();
    if queries.iter().all(|query| query.partition_value.is_none()) {
        for query in queries {
            let partition = query.get_partition(&[]);
            add_state(partition, State::Current);
            for input in query.get_inputs(partition) {
                let worst_state = input_states.iter().filter(|entry| entry.0 == input).map(|entry| entry.1).max();
                add_state(partition, worst_state.unwrap_or(State::Omitted));
            }
        }
    }
    let list_partitions = |state| states.iter().filter(|entry| *entry.1 == state).map(|entry| *entry.0).collect();
    PartitionReport { current: list_partitions(State::Current), delayed: list_partitions(State::Delayed) }
}

#[cfg(test)]
mod tests {
    use livejoin_sql::ApplicationSource;

    use super::*;

    #[test]
    fn report_the_partition_of_an_application_without_partitioning() {
        let source = ApplicationSource {
            schema_sql: "CREATE TABLE notes (id bigint PRIMARY KEY)".to_owned(),
            queries_sql: "-- name: notes\nSELECT id FROM notes;".to_owned(),
            config_toml: None,
        };
        let application = Application::compile(&source, None).unwrap();
        let input = application.list_queries()[0].get_inputs(PartitionId(0))[0];
        for (states, expected_counts) in [
            (&[State::Current][..], (1, 0)),
            (&[State::Current, State::Delayed], (0, 1)),
            (&[State::Omitted], (0, 0)),
            (&[], (0, 0)),
        ] {
            let report = build_report(&application, states.iter().map(|state| (input, *state)).collect());
            assert_eq!((report.current.len(), report.delayed.len()), expected_counts);
        }
    }
}

//! Tells gateways which partitions the engine can serve without waiting for the log.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_data::{InputId, PartitionId};
use livejoin_protocol::view::PartitionReport;
use livejoin_reader::LogReader;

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
    pub fn update_report(&mut self, supply: &mut Supply, reader: &LogReader, now: Instant) -> bool {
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
        let mut states = BTreeMap::<PartitionId, State>::new();
        for (input, state) in supply.list_inputs().map(get_state).chain(stalls) {
            if let InputId::Stream(stream) = input {
                states.entry(stream.partition).and_modify(|worst| *worst = state.max(*worst)).or_insert(state);
            }
        }
        let list_partitions = |state| states.iter().filter(|entry| *entry.1 == state).map(|entry| *entry.0).collect();
        let report =
            PartitionReport { current: list_partitions(State::Current), delayed: list_partitions(State::Delayed) };
        std::mem::replace(&mut self.report, report) != self.report
    }
}

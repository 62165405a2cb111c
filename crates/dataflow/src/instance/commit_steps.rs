//! Feeds a record to the circuit of a guard one commit at a time.
//!
//! A record may delete a guard's last row and restore it, which leaves no delta. Between two steps the circuit has no
//! work, so a view's result plus its output so far is its result at that commit. Only the row count is read there: the
//! results still change once per record.

use std::collections::BTreeMap;

use livejoin_progress::Version;

use super::Sink;
use super::results::ResultTarget;
use super::views::ViewState;
use crate::ViewEvent;
use crate::circuit::{Circuit, Resources};
use crate::collections::Slot;

/// Sets the inputs, which must have no pending updates, to the next commit of the record at `version` that may affect
/// the circuit. Without one, moves them to the end of the record and returns false.
pub(super) fn select_next_commit(circuit: &mut Circuit, version: Version, resources: &mut Resources) -> bool {
    let clock_index = circuit.program.clock.as_ref().map(|clock| clock.input);
    let next_positions = circuit.inputs.iter().enumerate().filter_map(|(index, input)| {
        let arrangement = &mut resources.arrangements[input.arrangement];
        let mut updates = input.pending.end..arrangement.history.find_updates(version).end;
        let cursor = match input.watcher.filter(|_| Some(index) != clock_index) {
            Some(instance) => arrangement.find_watched_update(instance, updates, &resources.hasher),
            None => updates.next(),
        };
        Some(arrangement.history.get_update(cursor?).position)
    });
    let position = next_positions.min();
    for input in &mut circuit.inputs {
        let history = &resources.arrangements[input.arrangement].history;
        let end = history.find_updates(version).end;
        input.pending = match position {
            Some(position) => input.pending.end..history.find_commit_end(input.pending.end..end, position),
            None => end..end,
        };
    }
    position.is_some()
}

/// Reports the live views whose last row the output from `start_index` on has removed. Returns the work.
pub(super) fn report_emptied_views(target: &mut ResultTarget<'_>, start_index: usize, sink: &mut Sink<'_>) -> usize {
    let output = target.circuit.get_output();
    let deletes = output.iter().skip(start_index).filter(|change| change.new.is_none());
    let mut row_count_changes: BTreeMap<Slot, i64> = deletes.map(|change| (change.binding, 0)).collect();
    if row_count_changes.is_empty() {
        return 0;
    }
    for change in output.iter() {
        row_count_changes.entry(change.binding).and_modify(|sum| *sum += i64::from(change.get_row_count_change()));
    }
    for (binding, row_count_change) in row_count_changes {
        if let Some(view) = target.views.get_view(binding).filter(|view| view.state == ViewState::Live)
            && i64::from(view.result.build_empty_delta().row_count) + row_count_change == 0
        {
            sink(view.id, ViewEvent::Emptied { version: target.task.version });
        }
    }
    output.len()
}

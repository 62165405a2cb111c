//! Gives the time operators of a circuit the time of each record, and finds the next tick that concerns them.
//!
//! The clock is an input whose updates are not fed. A circuit reads its row at the end of every record that it processes, and
//! skips the records in which no bound crosses a threshold.

use livejoin_data::{CLOCK_KEY, decode_clock_row};
use livejoin_progress::Version;

use super::{Circuit, Resources};
use crate::arrangement::{Arrangement, Cursor, KeyDemand, RecordId, Update};
use crate::clock_watchers::BoundWatch;
use crate::hash::KeyedHasher;
use crate::program::StepKind;

/// Windows are shortened after this many crossings, plus one per `ROWS_PER_CROSSING` rows that a renewal processes. That bounds
/// both the expired rows that a view holds, and the cost of renewals per crossing.
const CROSSING_COUNT_MIN: usize = if cfg!(test) { 2 } else { 256 };
const ROWS_PER_CROSSING: usize = 4;

#[derive(Default)]
pub(super) struct CircuitClock {
    /// Whether the operators have the time of the running record or hydration.
    has_time: bool,
    /// Whether the running task creates or renews a window.
    is_renewing: bool,
    /// The most work of such a task, and the number of crossings, since the windows were last shortened.
    renewal_work_max: usize,
    crossing_count: usize,
}

/// Returns the time after `update` of the clock.
pub(crate) fn get_updated_time(update: &Update) -> Option<i64> {
    decode_clock_row(update.new.as_ref()?.get_values())
}

impl Circuit {
    #[inline]
    pub fn reads_clock(&self) -> bool {
        self.clock.is_some()
    }

    /// Must precede all other work of a record or hydration. Returns false while the clock's row is read from the disk.
    #[inline]
    pub fn require_time(&mut self, resources: &mut Resources) -> bool {
        self.clock.as_ref().is_none_or(|clock| clock.has_time) || self.read_time(resources)
    }

    /// Makes `require_time` read the time again, for the next commit of the running record.
    pub fn forget_time(&mut self) {
        self.clock.iter_mut().for_each(|clock| clock.has_time = false);
    }

    fn read_time(&mut self, Resources { arrangements, buffers, hasher, clock_watchers, .. }: &mut Resources) -> bool {
        let (clock, definition) =
            self.clock.as_mut().zip(self.program.clock.as_ref()).expect("the plan reads the clock");
        let input = &mut self.inputs[definition.input];
        let arrangement = &mut arrangements[input.arrangement];
        let index_number = arrangement.ensure_index(&definition.index);
        let Some(time) = require_time_at(arrangement, index_number, input.pending.end, hasher) else { return false };
        input.pending.start = input.pending.end;
        clock.has_time = true;

        let renewal_work = clock.renewal_work_max.max(self.bindings.get_total_row_count());
        let is_crowded = clock.crossing_count > CROSSING_COUNT_MIN + renewal_work / ROWS_PER_CROSSING;
        if is_crowded {
            clock.crossing_count = 0;
            clock.renewal_work_max = 0;
        }
        for &step in &definition.steps {
            let StepKind::Operator(operator) = self.program.steps[step].kind else { unreachable!("it has thresholds") };
            let mut crossing_count = 0;
            for thresholds in self.operators[operator].get_thresholds() {
                thresholds.set_time(time.or(clock_watchers.initial_time_us), buffers);
                crossing_count += thresholds.crossed_slots.len();
            }
            if is_crowded {
                self.operators[operator].shorten_windows();
            }
            clock.crossing_count += crossing_count;
            self.queues[step].may_have_deferred_output |= is_crowded || crossing_count > 0;
            self.has_queued_work |= is_crowded || crossing_count > 0;
        }
        clock.is_renewing = self.queues[definition.steps[0]].has_work();
        true
    }

    /// Ends the task at `version`, and watches the clock from there on. Returns the first record before `limit` in which a
    /// bound crosses a threshold.
    pub(super) fn find_next_tick(
        &mut self,
        version: Version,
        limit: Option<RecordId>,
        Resources { arrangements, buffers, clock_watchers, .. }: &mut Resources,
    ) -> Option<RecordId> {
        let (clock, definition) = self.clock.as_mut().zip(self.program.clock.as_ref())?;
        clock.has_time = false;
        if clock.is_renewing {
            clock.renewal_work_max = clock.renewal_work_max.max(self.task_work);
        }
        let mut watches = Vec::new();
        for &step in &definition.steps {
            let StepKind::Operator(operator) = self.program.steps[step].kind else { unreachable!("it has thresholds") };
            for thresholds in self.operators[operator].get_thresholds() {
                watches.extend(thresholds.iter_stable_intervals().map(|(parameters, interval)| BoundWatch {
                    expression: thresholds.bound.expression.clone(),
                    parameters: parameters.clone(),
                    interval,
                }));
            }
        }
        let input = &self.inputs[definition.input];
        let history = &arrangements[input.arrangement].history;
        let records =
            std::iter::successors(history.find_record_after(version), |it| history.find_record_after(it.version));
        let tick = records.take_while(|record| limit.is_none_or(|limit| *record < limit)).find(|record| {
            let time = get_updated_time(history.get_update(history.find_updates(record.version).end - 1));
            !watches.iter().all(|watch| watch.contains_time(time.or(clock_watchers.initial_time_us), buffers))
        });
        clock_watchers.set_watches(input.watcher.expect("an instance with records watches the clock"), watches);
        tick
    }
}

/// Returns the time at `cursor`, which is `None` if the clock has no row there. Otherwise requests the row.
fn require_time_at(
    arrangement: &mut Arrangement,
    index_number: usize,
    cursor: Cursor,
    hasher: &KeyedHasher,
) -> Option<Option<i64>> {
    if cursor > arrangement.history.get_start() {
        return Some(get_updated_time(arrangement.history.get_update(cursor - 1)));
    }
    let key = hasher.hash_key(CLOCK_KEY);
    arrangement.require_key(KeyDemand::new(index_number, key, 1), hasher).ok()?;
    let mut time = None;
    arrangement.visit_rows(index_number, key.hash as u32, cursor, hasher, |row| {
        time = decode_clock_row(row.get_values());
    });
    Some(time)
}

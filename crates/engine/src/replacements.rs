//! Adds the columns that a deploy reads to a loaded input, without ending its views.
//!
//! A *replacement* reads a snapshot of the input at its frontier. The dataflow widens the rows in memory with it, and the store
//! writes it beside the current base, which it then replaces. The input receives its records as usual throughout.
//!
//! A rewind of the input starts the replacement again, since it restores rows that lack the columns. A stored input needs room
//! for a second base. Where that is lacking, the input is dropped and loaded again.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_data::{ChangeReader, InputId, TableId};
use livejoin_dataflow::{StoredLayout, WideningOutcome};
use livejoin_progress::{Frontiers, Version};
use livejoin_reader::{InvalidationCause, LogReader, SnapshotId, SnapshotOutcome};
use livejoin_store::{BaseVersion, ReplacementBase};

use crate::input_manager::create_source;
use crate::load::LoadLevel;
use crate::replica::{EngineReplica, STEP_ROW_COUNT};

/// No replacement starts in the background while this many are being loaded.
const LOADING_COUNT_MAX: usize = 4;
/// The time for which a written base waits for the plans that need older records. Standbys trail the log by up to 2 s.
const LAGGING_PLAN_TIMEOUT: Duration = Duration::from_secs(3);
const LAGGING_PLAN_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A longer pause of the input suspends its replacement.
const PAUSE_DURATION_MAX: Duration = Duration::from_millis(300);
/// A suspended replacement starts again once its input has not been paused for this long.
const SUSPENSION_DURATION: Duration = Duration::from_secs(2);
/// No replacement is suspended later than this after its first suspension. A deploy waits 20 s for its progress.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(15);
/// After rewinds have cancelled this many attempts of a replacement, its input is reloaded, which no rewind cancels.
const REWOUND_ATTEMPT_COUNT_MAX: u32 = 3;

/// Returns how many inputs may be loaded in the background for a deploy.
pub(crate) fn get_loading_count_max(level: LoadLevel) -> usize {
    match level {
        LoadLevel::Current => LOADING_COUNT_MAX,
        LoadLevel::FetchBacklog | LoadLevel::Recovering => 1,
        LoadLevel::Behind | LoadLevel::Overloaded => 0,
    }
}

/// The states are in the order of their transitions. An engine without a store skips `Writing` and `AwaitingPlans`.
enum ReplacementState {
    /// The input has been paused for its unmerged changes, and no merge starts in the states below.
    Suspended {
        until: Instant,
    },
    /// The input has not reached the newest deploy and fork, or its first base is still being written.
    AwaitingInput,
    /// The dataflow has a widening from here on. It has yet to receive the records up to its version, or to visit its history.
    Preparing(Version),
    Loading(Version, SnapshotId),
    Writing(BaseVersion),
    /// A base must not be newer than the history, which plans that lag still read.
    AwaitingPlans {
        version: BaseVersion,
        base: ReplacementBase,
        check_at: Instant,
        deadline: Instant,
    },
    /// The dataflow reads the rows that it has taken from the previous base during the load.
    Finishing(BaseVersion),
}

struct Replacement {
    layout: StoredLayout,
    state: ReplacementState,
    /// Present while the input is paused.
    paused_at: Option<Instant>,
    first_suspended_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Replacements {
    inputs: BTreeMap<InputId, Replacement>,
    /// The attempts that rewinds have cancelled since the input's last replacement ended.
    rewound_attempt_counts: BTreeMap<InputId, u32>,
    /// The size of all snapshots so far, from which a writer sees that its deploy makes progress.
    pub loaded_bytes: u64,
}

impl Replacements {
    pub fn has_input(&self, input: InputId) -> bool {
        self.inputs.contains_key(&input)
    }

    pub fn has_snapshot(&self, input: InputId, snapshot: SnapshotId) -> bool {
        self.inputs.get(&input).is_some_and(|it| matches!(it.state, ReplacementState::Loading(_, id) if id == snapshot))
    }

    fn count_loading_inputs(&self) -> usize {
        use ReplacementState::{Loading, Preparing, Suspended, Writing};
        self.inputs
            .values()
            .filter(|it| matches!(it.state, Suspended { .. } | Preparing(_) | Loading(..) | Writing(_)))
            .count()
    }

    fn list_inputs(&self, predicate: impl Fn(InputId, &Replacement) -> bool) -> Vec<InputId> {
        self.inputs.iter().filter(|(input, it)| predicate(**input, it)).map(|(input, _)| *input).collect()
    }
}

impl ReplacementState {
    fn find_version(&self) -> Option<Version> {
        match self {
            Self::Suspended { .. } | Self::AwaitingInput => None,
            Self::Preparing(version) | Self::Loading(version, _) => Some(*version),
            Self::Writing(base) | Self::AwaitingPlans { version: base, .. } | Self::Finishing(base) => {
                Some(base.version)
            }
        }
    }
}

impl EngineReplica {
    /// Starts and advances replacements. Returns when to call again.
    ///
    /// This may reload an input, so the reader's events must be applied before the dataflow runs again.
    pub fn replace_stale_inputs(&mut self, reader: &mut LogReader, now: Instant) -> Option<Instant> {
        let mut deadline = None;
        let mut free_count =
            get_loading_count_max(self.load_level).saturating_sub(self.replacements.count_loading_inputs());
        while let Some(input) = self.inputs.pop_stale_input(free_count > 0) {
            free_count = free_count.saturating_sub(1);
            let attempt_count = self.replacements.rewound_attempt_counts.get(&input).copied().unwrap_or(0);
            if reader.is_input_loaded(input) && attempt_count < REWOUND_ATTEMPT_COUNT_MAX {
                let layout = self.dataflow.get_stored_layout(input);
                let replacement = Replacement {
                    layout,
                    state: ReplacementState::AwaitingInput,
                    paused_at: None,
                    first_suspended_at: None,
                };
                self.replacements.inputs.entry(input).or_insert(replacement);
            } else {
                self.replacements.rewound_attempt_counts.remove(&input);
                reader.reload_input(input, InvalidationCause::Requested);
            }
        }
        let mut fuel = STEP_ROW_COUNT;
        // An input that is not loaded has an invalidation among the reader's events.
        for input in self.replacements.list_inputs(|input, _| reader.is_input_loaded(input)) {
            self.suspend_replacement(reader, input, now);
            deadline = deadline.into_iter().chain(self.advance_replacement(reader, input, &mut fuel, now)).min();
        }
        deadline
    }

    /// Discards the work of a replacement that keeps `input` paused, if only a pending deploy needs it.
    fn suspend_replacement(&mut self, reader: &mut LogReader, input: InputId, now: Instant) {
        let Replacement { layout, state, paused_at, first_suspended_at } =
            self.replacements.inputs.get_mut(&input).expect("it is listed");
        let is_paused = self.bases.as_ref().is_some_and(|bases| bases.is_paused(input));
        *paused_at = is_paused.then(|| paused_at.unwrap_or(now));
        let is_due = match state {
            ReplacementState::Suspended { .. } => is_paused,
            ReplacementState::AwaitingPlans { .. } | ReplacementState::Finishing(_) => false,
            _ => paused_at.is_some_and(|time| now >= time + PAUSE_DURATION_MAX),
        };
        let suspended_at = first_suspended_at.unwrap_or(now);
        if is_due
            && now < suspended_at + SUSPENSION_TIMEOUT
            && self.application.get_schema().upcoming_inputs.iter().any(|it| it.has_input(input))
        {
            let (layout, state) = (layout.clone(), ReplacementState::Suspended { until: now + SUSPENSION_DURATION });
            self.cancel_replacement(reader, input);
            let replacement = Replacement { layout, state, paused_at: None, first_suspended_at: Some(suspended_at) };
            self.replacements.inputs.insert(input, replacement);
        }
    }

    /// Makes at most one transition. Returns when to call again, unless an event of the reader or the store has to come first.
    fn advance_replacement(
        &mut self,
        reader: &mut LogReader,
        input: InputId,
        fuel: &mut usize,
        now: Instant,
    ) -> Option<Instant> {
        let Self { replacements, dataflow, backlog, bases, .. } = self;
        let Replacement { layout, state, .. } = replacements.inputs.get_mut(&input).expect("it is listed");
        let is_writing = matches!(state, ReplacementState::Loading(..) | ReplacementState::Writing(_));
        if is_writing && bases.as_mut().is_some_and(|bases| bases.get_store_mut().lacks_room_for_replacements()) {
            tracing::warn!(?input, "no room for a second base: dropping the input before its reload");
            self.abandon_replacement(reader, input);
            return Some(now);
        }
        match state {
            ReplacementState::Suspended { until } if now < *until => return Some(*until),
            ReplacementState::Suspended { .. } => *state = ReplacementState::AwaitingInput,
            ReplacementState::AwaitingInput => {
                let version = reader.get_frontier(input).get_complete_version();
                if version < self.newest_fork.max(self.newest_deploy_version)
                    || bases.as_mut().is_some_and(|bases| !bases.start_replacement(input, layout))
                {
                    return None;
                }
                *state = ReplacementState::Preparing(version);
                dataflow.start_widening(input, version);
                self.activate_input(input, now);
                if let InputId::Stream(stream) = input {
                    self.backlog.queue_deferred_records(stream.partition);
                }
            }
            ReplacementState::Preparing(version) => {
                if backlog.is_record_queued(input, *version) {
                    return None;
                }
                if dataflow.prepare_widening(input, fuel) {
                    let source = create_source(self.application.get_schema(), input);
                    *state = ReplacementState::Loading(*version, reader.read_snapshot([source], *version, None));
                }
            }
            ReplacementState::Loading(..) => return None,
            ReplacementState::Writing(version) => {
                let base = bases.as_mut()?.get_store_mut().take_replacement(input)?;
                let deadline = now + LAGGING_PLAN_TIMEOUT;
                *state = ReplacementState::AwaitingPlans { version: *version, base, check_at: now, deadline };
            }
            ReplacementState::AwaitingPlans { version, check_at, deadline, .. } => {
                if now < *check_at {
                    return Some(*check_at);
                }
                let bases = bases.as_mut().filter(|bases| !bases.is_merging(input))?;
                if now < *deadline && dataflow.are_earlier_records_needed(input, &backlog.get_applied_frontiers(reader))
                {
                    *check_at = now + LAGGING_PLAN_CHECK_INTERVAL;
                    return Some(*check_at);
                }
                if dataflow.discard_earlier_records(input, fuel) {
                    let next_state = ReplacementState::Finishing(*version);
                    let ReplacementState::AwaitingPlans { base, .. } = std::mem::replace(state, next_state) else {
                        unreachable!("matched above")
                    };
                    bases.apply_replacement(dataflow, input, base, now);
                }
            }
            ReplacementState::Finishing(base) => match dataflow.try_finish_widening(input, base.last_change_position) {
                WideningOutcome::AwaitingRows => return None,
                WideningOutcome::Finished => {
                    replacements.inputs.remove(&input);
                    replacements.rewound_attempt_counts.remove(&input);
                    bases.iter_mut().for_each(|bases| bases.end_replacement(dataflow, input));
                    self.metrics.loaded_inputs.inc();
                    self.inputs.handle_input_loaded(input);
                }
                WideningOutcome::Mismatch => {
                    tracing::error!(?input, "a snapshot contradicts the rows in memory: reloading the input");
                    self.abandon_replacement(reader, input);
                }
            },
        }
        Some(now)
    }

    pub fn load_replacement_rows(&mut self, input: InputId, rows: Bytes) {
        self.replacements.loaded_bytes += rows.len() as u64;
        self.dataflow.widen_rows(input, ChangeReader::new(&rows));
        self.bases.iter_mut().for_each(|bases| bases.get_store_mut().add_rows(input, rows.clone()));
    }

    pub fn finish_replacement_load(&mut self, reader: &mut LogReader, input: InputId, outcome: SnapshotOutcome) {
        let SnapshotOutcome::Complete { last_change_position } = outcome else {
            return self.abandon_replacement(reader, input);
        };
        let state = &mut self.replacements.inputs.get_mut(&input).expect("it has a snapshot").state;
        let version = state.find_version().expect("a snapshot has a version");
        let base = BaseVersion { version, last_change_position, proof: reader.create_proof(input, version) };
        *state = match &mut self.bases {
            Some(bases) => {
                bases.get_store_mut().finish_load(input, base);
                ReplacementState::Writing(base)
            }
            None => ReplacementState::Finishing(base),
        };
    }

    /// After a deploy, cancels the replacements whose columns are not those of the application.
    pub fn cancel_outdated_replacements(&mut self, reader: &mut LogReader) {
        let is_outdated =
            |input, it: &Replacement| it.layout.list_columns() != self.dataflow.get_stored_layout(input).list_columns();
        self.replacements
            .list_inputs(is_outdated)
            .into_iter()
            .for_each(|input| self.requeue_replacement(reader, input));
    }

    pub fn cancel_table_replacements(&mut self, reader: &mut LogReader, table: TableId) {
        let inputs = self.replacements.list_inputs(|input, _| input.get_table() == table);
        inputs.into_iter().for_each(|input| self.requeue_replacement(reader, input));
    }

    /// Cancels the replacements whose version `fork` has discarded.
    pub fn cancel_discarded_replacements(&mut self, reader: &mut LogReader, fork: Version) {
        let is_discarded = |_, it: &Replacement| it.state.find_version().is_some_and(|it| it.position > fork.position);
        self.replacements.list_inputs(is_discarded).into_iter().for_each(|it| self.requeue_after_rewind(reader, it));
    }

    /// Calls `requeue_replacement`, and counts the attempt that a rewind has cancelled.
    pub fn requeue_after_rewind(&mut self, reader: &mut LogReader, input: InputId) {
        if self.replacements.inputs.get(&input).is_some_and(|it| it.state.find_version().is_some()) {
            *self.replacements.rewound_attempt_counts.entry(input).or_default() += 1;
        }
        self.requeue_replacement(reader, input);
    }

    /// Starts the replacement of `input` again later, if it has one.
    fn requeue_replacement(&mut self, reader: &mut LogReader, input: InputId) {
        if self.cancel_replacement(reader, input) {
            self.inputs.handle_reload_cancelled(input);
        }
    }

    fn abandon_replacement(&mut self, reader: &mut LogReader, input: InputId) {
        self.cancel_replacement(reader, input);
        reader.reload_input(input, InvalidationCause::Requested);
    }

    /// Returns whether `input` had a replacement.
    pub fn cancel_replacement(&mut self, reader: &mut LogReader, input: InputId) -> bool {
        let Some(Replacement { state, .. }) = self.replacements.inputs.remove(&input) else { return false };
        if let ReplacementState::Loading(_, snapshot) = state {
            reader.cancel_snapshot(snapshot);
        }
        if state.find_version().is_some() {
            self.dataflow.cancel_widening(input);
            self.bases.iter_mut().for_each(|bases| bases.end_replacement(&self.dataflow, input));
        }
        true
    }
}

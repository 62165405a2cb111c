//! How far an instance has come through the versions of its inputs, and which task it runs next.
//!
//! This is where operators are gated. A record enters the circuit only once the frontier of every input has passed it.
//! An instance that lags stores nothing but the id of its next record.

use livejoin_data::InputId;
use livejoin_progress::Version;

use super::Outcome;
use super::views::Views;
use crate::arrangement::RecordId;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TaskKind {
    /// Applies one record to the live views, or several as one.
    Record,
    /// Computes first results, or a part of them.
    Hydration,
    /// Computes all views again, instead of applying the records.
    Skip,
    /// Computes all views again in new operators, which frees the capacity of the old ones. It changes no result.
    Rebuild,
}

#[derive(Clone, Copy)]
pub(super) struct Task {
    pub kind: TaskKind,
    pub version: Version,
    /// If present, the views have no result between this version and `version`.
    pub gap_start: Option<Version>,
}

/// The versions that all inputs of an instance can serve.
#[derive(Clone, Copy)]
pub(super) struct InputBounds {
    /// The oldest version from which every history can replay.
    pub oldest_version: Version,
    /// The oldest version at which views can be computed. It is at or above `oldest_version`.
    pub oldest_readable_version: Version,
    /// The newest complete version and an input that has no later one. `None` for a plan without inputs.
    pub lowest_frontier: Option<(Version, InputId)>,
    /// Present if the instance has only standbys: it defers the records above this version.
    pub standby_version: Option<Version>,
}

pub(super) struct Progress {
    pub running_task: Option<Task>,
    /// The version of the newest finished record or started hydration.
    completed_version: Version,
    /// The oldest unfinished record that may affect a live view.
    next_record: Option<RecordId>,
    /// The work of hydrations minus that of records, while both waited. The one that has had less runs next.
    hydration_surplus: isize,
    /// Whether `next_record` may lack a record that the running hydration will have to process.
    is_next_record_incomplete: bool,
}

impl Progress {
    pub fn new() -> Self {
        Self {
            running_task: None,
            completed_version: Version::INITIAL,
            next_record: None,
            hydration_surplus: 0,
            is_next_record_incomplete: false,
        }
    }

    /// Notes a record that changed an input. Returns whether it is now the next record.
    #[inline]
    pub fn add_record(&mut self, record: RecordId) -> bool {
        let is_next = self.next_record.is_none_or(|next| record.version < next.version);
        if is_next {
            self.next_record = Some(record);
        }
        is_next
    }

    /// Returns whether the results of `views` may be behind the frontiers of the inputs.
    pub fn is_pending(&self, views: &Views) -> bool {
        self.running_task.is_some() || (self.next_record.is_some() && views.has_started_views())
    }

    pub fn has_record_through(&self, version: Version) -> bool {
        self.next_record.is_some_and(|record| record.version <= version)
    }

    /// Returns the newest version up to `frontier` at which the results are known to be exact.
    pub fn limit_to_completed(&self, frontier: Version) -> Version {
        if self.is_next_record_incomplete {
            return self.completed_version;
        }
        self.next_record.map_or(frontier, |next| next.previous.min(frontier)).max(self.completed_version)
    }

    /// Returns whether a record is left, whether or not it can start.
    #[inline]
    pub fn has_next_record(&mut self, views: &Views) -> bool {
        self.next_record = self.next_record.filter(|_| views.has_started_views());
        self.next_record.is_some()
    }

    /// Returns whether the live views would advance toward `frontier` if the running hydration stopped.
    pub fn is_hydration_delaying(&self, frontier: Version) -> bool {
        self.limit_to_completed(frontier) < frontier
    }

    /// Returns the next record or hydration, or why none can start. If neither is left, returns a rebuild, and
    /// also before a record if `is_rebuild_urgent`.
    #[inline]
    pub fn choose_task(
        &self,
        needs_hydration: bool,
        is_rebuild_urgent: bool,
        bounds: InputBounds,
    ) -> Result<Task, Outcome> {
        let InputBounds { oldest_version, oldest_readable_version, lowest_frontier, standby_version } = bounds;
        let frontier = lowest_frontier.map_or(Version::INITIAL, |(frontier, _)| frontier);
        let record_version = self.next_record.map(|record| record.version);
        let readable_version =
            Some(self.limit_to_completed(frontier)).filter(|&version| version >= oldest_readable_version);
        if (record_version.is_none() || is_rebuild_urgent && readable_version.is_some()) && !needs_hydration {
            let version = readable_version.ok_or(Outcome::Idle)?;
            return Ok(Task { kind: TaskKind::Rebuild, version, gap_start: None });
        }
        let hydration_version = readable_version.filter(|_| needs_hydration);
        let is_deferred = |version| standby_version.is_some_and(|standby_version| version > standby_version);
        let task = match (record_version.filter(|&version| version <= frontier), hydration_version) {
            (Some(version), _) if version <= oldest_version => return Err(Outcome::Invalidated),
            (Some(version), None) if is_deferred(version) => return Err(Outcome::Deferred { version }),
            (Some(version), hydration)
                if (self.hydration_surplus >= 0 && !is_deferred(version)) || hydration.is_none() =>
            {
                Task { kind: TaskKind::Record, version, gap_start: None }
            }
            (_, Some(version)) => Task { kind: TaskKind::Hydration, version, gap_start: None },
            (_, None) => {
                let versions = record_version.into_iter().chain(needs_hydration.then_some(oldest_readable_version));
                let (version, (_, input)) = versions.min().zip(lowest_frontier).expect("only an input can block");
                return Err(Outcome::Blocked { input, version });
            }
        };
        Ok(task)
    }

    /// `watches_keys` tells whether records wake the instance only for the keys that it has read.
    #[inline]
    pub fn start_task(&mut self, task: Task, views: &Views, watches_keys: bool) {
        if matches!(task.kind, TaskKind::Hydration | TaskKind::Rebuild) {
            self.completed_version = task.version;
            self.is_next_record_incomplete = watches_keys || !views.has_started_views();
        }
        self.running_task = Some(task);
    }

    #[inline]
    pub fn finish_task(&mut self, version: Version, next_record: Option<RecordId>) {
        self.running_task = None;
        self.is_next_record_incomplete = false;
        self.completed_version = version;
        self.next_record = next_record;
    }

    /// Charges a finished task, if the other kind waits. Live views never owe more than `work_max`.
    #[inline]
    pub fn charge_task(&mut self, kind: TaskKind, work: usize, views: &Views, work_max: usize) {
        self.hydration_surplus = match kind {
            // A hydration without work waits for the disk.
            TaskKind::Hydration if self.next_record.is_some() && work > 0 => {
                self.hydration_surplus.saturating_add_unsigned(work)
            }
            TaskKind::Record | TaskKind::Skip if views.needs_hydration() => {
                self.hydration_surplus.saturating_sub_unsigned(work.max(1)).max(-(work_max as isize))
            }
            _ => 0,
        };
    }
}

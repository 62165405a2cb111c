//! An unanswered fetch, and what it waits for. ARCHITECTURE.md has a table of the states.

use std::time::{Duration, Instant};

use livejoin_cluster::{LinkId, Priority};
use livejoin_data::InputId;
use livejoin_dataflow::{Lane, PlanId, Tenant, ViewId};
use livejoin_progress::Version;
use livejoin_protocol::view::Fetch;

use super::answer::SlicedAnswer;
use super::resume::ResumeProgress;
use crate::gateways::Subscriber;
use crate::memory::MEMORY_WAIT_TIMEOUT;

/// A fetch is in progress for at most this time after its start, since its input may be stalled.
pub(super) const IN_PROGRESS_DURATION_MAX: Duration = Duration::from_millis(250);

/// Increases with the time of arrival, and is never reused within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FetchId(pub u64);

pub(crate) struct PendingFetch {
    pub(super) id: FetchId,
    pub request: Fetch,
    pub(super) tenant: Tenant,
    pub(super) subscriber: Subscriber,
    pub received_at: Instant,
    /// When the engine began to work on it, which it does only once it has reached the fetch's version.
    pub(super) started_at: Option<Instant>,
    /// When its last attempt found its view without a result.
    pub(super) hydration_awaited_at: Option<Instant>,
    pub(super) resume_progress: ResumeProgress,
}

impl PendingFetch {
    pub(super) fn new(id: FetchId, link: LinkId, mut request: Fetch, received_at: Instant) -> Self {
        Self {
            id,
            tenant: Tenant::from(std::mem::take(&mut request.tenant)),
            subscriber: Subscriber { link, view: request.view },
            request,
            received_at,
            started_at: None,
            hydration_awaited_at: None,
            resume_progress: ResumeProgress::default(),
        }
    }

    /// Returns a resume with a tenant of its own.
    #[cfg(test)]
    pub(super) fn create_resume(request_id: u64) -> Self {
        let handle = livejoin_protocol::view::Handle { log_tag: 0, query_tag: 0, checksum: 0 };
        let request = Fetch {
            request_id,
            view: livejoin_protocol::view::ViewId(request_id),
            query_fingerprint: 0,
            parameters: Default::default(),
            minimum_version: Version::INITIAL,
            resume: Some((handle, Version::INITIAL)),
            tenant: request_id.to_string(),
            is_standby: false,
        };
        Self::new(FetchId(request_id), LinkId(0), request, Instant::now())
    }

    /// Returns the time from which it is refused instead of waiting for memory.
    pub(super) fn get_memory_deadline(&self) -> Instant {
        self.received_at + MEMORY_WAIT_TIMEOUT
    }

    pub(super) fn is_in_progress(&self, now: Instant) -> bool {
        self.started_at.is_some_and(|time| now < time + IN_PROGRESS_DURATION_MAX)
    }
}

pub(super) fn get_fetch_priority(request: &Fetch) -> Priority {
    match request.resume {
        _ if request.is_standby => Priority::Standby,
        Some(_) => Priority::Resume,
        None => Priority::FirstResult,
    }
}

/// A state records only why the last attempt stopped. The next attempt checks every precondition again, so an early
/// wake-up is harmless, and a rewind or a deploy needs no transitions of its own.
pub(super) enum FetchState {
    /// In the `FetchQueue`.
    Queued,
    /// Within an attempt. No fetch has this state between polls.
    Running,
    /// Until `blocker` ends. `version` is what a frontier must reach, and `Version::INITIAL` for any other blocker.
    Blocked { blocker: Blocker, version: Version },
    /// Its filters and order have no plan yet, and a poll plans only one such shape.
    AwaitingPlanner,
    /// `PastResults` computes the result at its resume point.
    ReadingPastResult,
    /// The send window of its link is full, or other results wait for it.
    AwaitingSendWindow,
    /// Its result is large, and those are encoded one at a time.
    AwaitingEncoder,
    /// Its result is encoded one slice per poll, while the view's instance is paused.
    Encoding(Box<SlicedAnswer>),
}

/// A precondition of an answer. All fetches with the same blocker share one check or one event.
///
/// The variants before `InputLoad` are thresholds of values that are computed on demand: a poll compares each with its
/// first waiter. The others end with an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Blocker {
    /// The engine has not reached the version. That of a resume may not exist, which `HeadConfirmation` detects.
    LogFrontier,
    /// The memory pool has no room for this priority. The wait ends at `PendingFetch::get_memory_deadline`.
    Memory(Priority),
    /// The store is not open yet.
    Store,
    InputFrontier(InputId),
    /// The view has a result, but its lane is behind or within an update.
    LaneFrontier(PlanId, Lane),
    /// The link has too many unsent bytes.
    LinkBacklog {
        link: LinkId,
        is_result_large: bool,
    },
    /// The input is not loaded, or lacks a column of the query.
    InputLoad(InputId),
    /// The view has no result yet.
    Hydration(ViewId),
}

impl Blocker {
    pub fn is_threshold(self) -> bool {
        !matches!(self, Self::InputLoad(_) | Self::Hydration(_))
    }
}

//! Asks the log whether the version of a resume exists. Any client can send a version that does not, and until its answer
//! the fetch occupies one of its gateway's fetch slots.

use std::time::{Duration, Instant};

use livejoin_progress::Version;

use super::table::FetchTable;

/// A resume waits this long for its version before the log is asked.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(20);
/// A request for the log's head is repeated after this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(250);
/// A resume version above the head waits this long for a writer, whose gap may show that the log has lost it.
const POSITION_GAP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct HeadRequest {
    id: u64,
    sent_at: Instant,
}

/// Covers every record that was committed before `requested_at`.
#[derive(Clone, Copy)]
struct ConfirmedHead {
    version: Version,
    requested_at: Instant,
    /// Whether the next record may store a `PositionGap`.
    may_precede_gap: bool,
}

#[derive(Default)]
pub(super) struct HeadConfirmation {
    request: Option<HeadRequest>,
    head: Option<ConfirmedHead>,
}

impl HeadConfirmation {
    /// Returns `None` while no resume waits for the log.
    pub fn get_next_request_time(&self, table: &FetchTable) -> Option<Instant> {
        let first_received_at = table.find_unconfirmed_resume(None)?;
        let Some(request) = self.request else { return Some(first_received_at + CONFIRMATION_DELAY) };
        let timeout_at = request.sent_at + CONFIRMATION_TIMEOUT;
        if self.head.is_none_or(|head| head.requested_at != request.sent_at) {
            return Some(timeout_at);
        }
        // An answer that covers a resume has shown that its version exists, so the engine is only behind.
        let covered_time = (first_received_at < request.sent_at).then_some(timeout_at);
        let uncovered_time = table.find_unconfirmed_resume(Some(request.sent_at)).map(|time| time + CONFIRMATION_DELAY);
        covered_time.into_iter().chain(uncovered_time).min()
    }

    pub fn record_request(&mut self, id: u64, now: Instant) {
        self.request = Some(HeadRequest { id, sent_at: now });
    }

    /// Returns whether `request_id` is that of the newest request.
    pub fn record_head(&mut self, request_id: u64, version: Version, may_precede_gap: bool) -> bool {
        let Some(request) = self.request.filter(|request| request.id == request_id) else { return false };
        self.head = Some(ConfirmedHead { version, requested_at: request.sent_at, may_precede_gap });
        true
    }

    /// Returns whether the log has proven that it lacks `version`, which a client held at `received_at`.
    pub fn is_version_unknown(&self, version: Version, received_at: Instant) -> bool {
        self.head.is_some_and(|head| {
            let may_be_in_gap = head.may_precede_gap && head.version.timeline == version.timeline;
            let delay = if may_be_in_gap { POSITION_GAP_TIMEOUT } else { Duration::ZERO };
            received_at + delay < head.requested_at && head.version < version
        })
    }
}

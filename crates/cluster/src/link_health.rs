//! Tells a slow link from a dead one, for every role that opens links. The environment reports only a closed link.
//!
//! These timeouts decide whom to ask and when to reconnect. No frontier or acknowledgement depends on them.

use std::time::{Duration, Instant};

use livejoin_protocol::timing::{FIRST_MESSAGE_TIMEOUT, ROUND_TRIP_TIME_MAX, VIEW_LINK_EXPIRY_TIMEOUT};

use crate::{Environment, LinkId};

/// The time between a failure of a link and the next attempt to connect.
pub const RECONNECT_DELAY: Duration = Duration::from_millis(100);

/// What the owner of a link expects from its peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkKind {
    /// A response to each request: from a writer or a log server to a log server.
    Requests,
    /// Regular heartbeats, from a reader to a log server. Another server can continue at once.
    LogFeed,
    /// Regular heartbeats, from a gateway to an engine. Closing the link costs a fetch for each of its views.
    ViewFeed,
}

impl LinkKind {
    /// Returns the silence after which a link is `LinkStatus::Overdue`.
    pub const fn get_overdue_timeout(self) -> Duration {
        match self {
            Self::Requests => ROUND_TRIP_TIME_MAX.checked_div(2).unwrap(),
            Self::LogFeed | Self::ViewFeed => ROUND_TRIP_TIME_MAX,
        }
    }

    /// Returns the silence after which a link in `state` is `LinkStatus::Expired`.
    fn get_expiry_timeout(self, state: LinkState) -> Duration {
        match (self, state) {
            (_, LinkState::Handshaking) => FIRST_MESSAGE_TIMEOUT,
            (Self::Requests, _) => 2 * ROUND_TRIP_TIME_MAX,
            (Self::LogFeed, _) | (Self::ViewFeed, LinkState::Connecting) => ROUND_TRIP_TIME_MAX,
            (Self::ViewFeed, LinkState::Established) => VIEW_LINK_EXPIRY_TIMEOUT,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LinkState {
    /// The peer's machine has not accepted the link.
    Connecting,
    /// The machine has accepted it, which it also does for a paused process. No message has arrived.
    Handshaking,
    Established,
}

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkStatus {
    /// No expected message is late. That includes a new link.
    Responsive,
    /// The owner should prefer other peers, and keep the link.
    Overdue,
    /// The owner should close the link, since its TCP connection may never recover.
    Expired,
}

#[derive(Clone, Copy, Debug)]
pub struct LinkHealth {
    id: LinkId,
    kind: LinkKind,
    state: LinkState,
    /// Since when bytes are expected and none have arrived. `None` while no request is unanswered.
    silent_since: Option<Instant>,
}

impl LinkHealth {
    pub fn new(id: LinkId, kind: LinkKind, opened_at: Instant) -> Self {
        Self { id, kind, state: LinkState::Connecting, silent_since: (kind != LinkKind::Requests).then_some(opened_at) }
    }

    pub fn get_id(&self) -> LinkId {
        self.id
    }

    /// Returns whether a message has arrived.
    pub fn is_established(&self) -> bool {
        self.state == LinkState::Established
    }

    pub fn is_expecting_message(&self) -> bool {
        self.silent_since.is_some()
    }

    pub fn record_request(&mut self, now: Instant) {
        self.silent_since.get_or_insert(now);
    }

    pub fn record_message(&mut self, now: Instant) {
        self.state = LinkState::Established;
        self.silent_since = (self.kind != LinkKind::Requests).then_some(now);
    }

    /// Reads the progress that is no message: an accepted connection, and the bytes of an incomplete message.
    pub fn observe_transport(&mut self, environment: &dyn Environment) {
        self.record_progress(environment.is_link_accepted(self.id), environment.get_partial_receive_time(self.id));
    }

    fn record_progress(&mut self, is_accepted: bool, partial_receive_time: Option<Instant>) {
        if is_accepted && self.state == LinkState::Connecting {
            self.state = LinkState::Handshaking;
        }
        self.silent_since = self.silent_since.map(|since| partial_receive_time.map_or(since, |time| time.max(since)));
    }

    /// Subtracts from the silence a `pause` of this process that ended at `now`, since messages may still be unread.
    pub fn exclude_own_pause(&mut self, pause: Duration, now: Instant) {
        self.silent_since = self.silent_since.map(|since| since + pause.min(now - since));
    }

    pub fn get_silence(&self, now: Instant) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn get_status(&self, now: Instant) -> LinkStatus {
        match self.get_silence(now) {
            silence if silence >= self.kind.get_expiry_timeout(self.state) => LinkStatus::Expired,
            silence if silence >= self.kind.get_overdue_timeout() => LinkStatus::Overdue,
            _ => LinkStatus::Responsive,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the milliseconds from `start` until `link` is at least overdue, and until it has expired.
    fn measure_timeouts_ms(link: &LinkHealth, start: Instant) -> [Option<u64>; 2] {
        let find_time_ms =
            |status| (0..10_000).find(|ms| link.get_status(start + Duration::from_millis(*ms)) >= status);
        [LinkStatus::Overdue, LinkStatus::Expired].map(find_time_ms)
    }

    #[test]
    fn apply_the_timeouts_of_each_kind_and_state() {
        for (kind, overdue_ms, [connecting_ms, established_ms]) in [
            (LinkKind::Requests, 500, [2000, 2000]),
            (LinkKind::LogFeed, 1000, [1000, 1000]),
            (LinkKind::ViewFeed, 1000, [1000, 4000]),
        ] {
            let start = Instant::now();
            let mut link = LinkHealth::new(LinkId(1), kind, start);
            link.record_request(start);
            assert_eq!(measure_timeouts_ms(&link, start), [overdue_ms, connecting_ms].map(Some), "{kind:?}");
            link.record_progress(true, None);
            assert_eq!(measure_timeouts_ms(&link, start), [overdue_ms, 5000].map(Some), "{kind:?}");
            link.record_message(start);
            link.record_request(start);
            link.record_progress(true, None);
            assert_eq!(measure_timeouts_ms(&link, start), [overdue_ms, established_ms].map(Some), "{kind:?}");
        }
    }

    #[test]
    fn measure_silence_from_the_oldest_unanswered_request() {
        let start = Instant::now();
        let mut link = LinkHealth::new(LinkId(1), LinkKind::Requests, start);
        link.record_message(start);
        link.record_progress(true, Some(start));
        assert_eq!(measure_timeouts_ms(&link, start), [None, None]);
        link.record_request(start + Duration::from_secs(1));
        link.record_request(start + Duration::from_secs(2));
        assert_eq!(measure_timeouts_ms(&link, start), [Some(1500), Some(3000)]);
    }

    #[test]
    fn count_neither_an_incomplete_message_nor_an_own_pause_as_silence() {
        let start = Instant::now();
        let mut link = LinkHealth::new(LinkId(1), LinkKind::LogFeed, start);
        link.record_message(start);
        link.record_progress(true, Some(start + Duration::from_secs(2)));
        assert_eq!(measure_timeouts_ms(&link, start), [Some(3000); 2]);
        link.exclude_own_pause(Duration::from_secs(3), start + Duration::from_millis(5500));
        assert_eq!(measure_timeouts_ms(&link, start), [Some(6000); 2]);
    }
}

//! When the engine of a link last made progress. These times decide only whom to ask: a wrong decision costs fetches, never
//! a right answer.

use std::time::{Duration, Instant};

use livejoin_cluster::LinkKind;

/// An engine is stalled once its frontier has stayed behind another one for as long as its link may be silent.
pub(super) const LAG_TIMEOUT: Duration = LinkKind::ViewFeed.get_overdue_timeout();

/// What the engine has reported about its contact with the log.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LogContact {
    /// No batch has said that it follows the log.
    Unconfirmed,
    Following,
    Lost,
}

pub struct EngineProgress {
    log_contact: LogContact,
    /// When `log_contact` was last known to be `Following`, or else when the link was opened. A report holds for as long as
    /// the next one is arriving.
    followed_log_at: Instant,
    /// When the frontier last changed, or else when the link was opened.
    advanced_at: Instant,
    /// When bytes of an incomplete message or batch last arrived.
    partial_receive_time: Option<Instant>,
    /// When a tick last found a slow transfer of chunks.
    slow_transfer_at: Option<Instant>,
}

impl EngineProgress {
    pub(super) fn new(opened_at: Instant) -> Self {
        Self {
            log_contact: LogContact::Unconfirmed,
            followed_log_at: opened_at,
            advanced_at: opened_at,
            partial_receive_time: None,
            slow_transfer_at: None,
        }
    }

    pub(super) fn record_advance(&mut self, now: Instant) {
        self.advanced_at = now;
    }

    pub(super) fn record_log_contact(&mut self, is_following_log: bool, now: Instant) {
        if is_following_log {
            self.log_contact = LogContact::Following;
            self.followed_log_at = now;
        } else if self.log_contact == LogContact::Following {
            self.log_contact = LogContact::Lost;
        }
    }

    pub(super) fn record_partial_receive(&mut self, time: Instant) {
        self.partial_receive_time = self.partial_receive_time.max(Some(time));
        if self.is_following_log() {
            self.followed_log_at = self.followed_log_at.max(time);
        }
    }

    pub(super) fn record_slow_transfer(&mut self, now: Instant) {
        self.slow_transfer_at = Some(now);
    }

    pub(super) fn exclude_own_pause(&mut self, now: Instant) {
        self.followed_log_at = now;
    }

    /// As in the newest batch.
    pub(super) fn is_following_log(&self) -> bool {
        self.log_contact == LogContact::Following
    }

    pub(super) fn get_log_followed_time(&self) -> Option<Instant> {
        (self.log_contact != LogContact::Unconfirmed).then_some(self.followed_log_at)
    }

    pub(super) fn is_log_report_overdue(&self, now: Instant) -> bool {
        now >= self.followed_log_at + LAG_TIMEOUT
    }

    /// Returns whether a batch is arriving from an engine that follows the log, so that any lag may be the network's.
    pub fn is_transferring(&self, now: Instant) -> bool {
        self.is_following_log() && self.partial_receive_time.is_some_and(|time| now < time + LAG_TIMEOUT)
    }

    pub(super) fn is_advancing(&self, now: Instant) -> bool {
        now < self.advanced_at + LAG_TIMEOUT || self.is_transferring(now)
    }

    pub fn get_slow_transfer_time(&self) -> Option<Instant> {
        self.slow_transfer_at
    }
}

//! Makes a failover with a lag idempotent.
//!
//! Its fork would discard a stored row, but keeps the application. So a deploy first stores the key and the intended fork
//! there. The fork is the commit point: a retry finds the intent, and the log has that fork or not.
//!
//! Without a key, a request is a retry if the last failover had its lag and no caller has got that result. The primary that
//! delivers a result reports it to the other writers. One that finds the fork at the log's head without such a report stores
//! a retry deadline, before any other record. A fork that is followed by records and has no deadline was thus answered.
//!
//! The report and the response cannot be atomic. The report comes second, so that a fault between them discards less, never more.

use std::time::{Duration, Instant};

use livejoin_cluster::Environment;
use livejoin_progress::Version;
use livejoin_sql::{Application, FailoverIntent};
use livejoin_writer::withdraw_routings;
use xxhash_rust::xxh3::xxh3_64;

use super::Primary;
use super::control::Barrier;
use crate::{ApiError, Outcome};

const INTENT_COUNT_MAX: usize = 100;
const RETRY_WINDOW: Duration = Duration::from_secs(300);

/// The longest time for which commits wait for the confirmation of a delivery. A later one is ignored.
pub(crate) const DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);

/// The result of a failover that is being written to its caller. Meanwhile the primary keeps its epoch and adds no record.
pub(super) struct Delivery {
    fork: Version,
    deadline: Instant,
    needs_step_down: bool,
}

fn get_fork(intent: &FailoverIntent) -> Version {
    Version::new(intent.fork_timeline, intent.fork_position)
}

impl<Caller> Primary<Caller> {
    /// Returns `None` if it has started to store the intent, after which the request must be executed again.
    pub(super) fn continue_failover(
        &mut self,
        environment: &dyn Environment,
        lag_origin: u64,
        lag: u64,
        key: Option<&[u8]>,
    ) -> Option<Outcome> {
        let current = self.node.replica.get_application().expect("an application is deployed").clone();
        let (head, key_hash) = (self.node.writer.get_version(), key.map(xxh3_64));
        let mut fork_position = lag_origin.saturating_sub(lag);
        if let Some(intent) = current.writer_state.failovers.iter().find(|intent| intent.key_hash == key_hash) {
            let fork = get_fork(intent);
            if key.is_some() && self.node.writer.get_committed_state().timelines.get_forks().contains(&fork) {
                return Some(if intent.lag == lag {
                    Ok(fork)
                } else {
                    Err(ApiError::IdempotencyKeyReused { version: fork })
                });
            }
            let is_retry_expected = intent.retry_deadline_us.is_some_and(|time| environment.get_unix_time_us() < time);
            if intent.lag == lag && is_retry_expected && !self.is_failover_answered(intent) {
                self.get_active_mut().barrier = Some(Barrier::RepeatedFailover { fork });
                return Some(Ok(fork));
            }
            // After further commits, the stored fork would discard more than `lag` of them.
            let last_version = current.writer_state.position_gaps.skip_trailing_gaps(head);
            if intent.lag == lag
                && last_version.timeline < fork.timeline
                && last_version.position == intent.record_position
            {
                if fork.timeline == self.node.writer.get_next_timeline() {
                    return Some(Ok(self.start_fork(environment, fork, true)));
                }
                // The log has restarted, so the intent is stored again with another timeline.
                fork_position = fork.position;
            }
        }
        if self.is_expired(fork_position) {
            return Some(Err(ApiError::PositionNotRetained { position: fork_position, version: head }));
        }
        let mut application = match withdraw_routings(current.get_schema(), fork_position) {
            Some(schema) => current.replace_schema(schema),
            None => Application::clone(&current),
        };
        let intents = &mut application.writer_state.failovers;
        intents.retain(|intent| intent.key_hash.is_some() && intent.key_hash != key_hash);
        let record_position = self.get_deploy_position();
        intents.push(FailoverIntent {
            key_hash,
            lag,
            fork_timeline: self.node.writer.get_next_timeline(),
            fork_position,
            record_position,
            retry_deadline_us: None,
        });
        intents.drain(..intents.len().saturating_sub(INTENT_COUNT_MAX + usize::from(key.is_none())));
        self.start_deploy(environment, application);
        None
    }

    /// Makes the result of a failover count as delivered only after `confirm_delivery`. By default it does once it can be polled.
    pub fn require_delivery_confirmation(&mut self) {
        self.is_delivery_confirmation_required = true;
    }

    /// Reports that the response of a failover, with `version`, has reached its caller's socket.
    pub fn confirm_delivery(&mut self, environment: &mut dyn Environment, version: Version) {
        self.expire_delivery(environment);
        if self.delivery.as_ref().is_some_and(|delivery| delivery.fork == version) {
            self.node.writer.report_answered_failover(environment, version.timeline);
            self.end_delivery(environment);
        }
    }

    pub(super) fn start_delivery(&mut self, environment: &mut dyn Environment, fork: Version, needs_step_down: bool) {
        self.delivery = Some(Delivery { fork, deadline: environment.get_time() + DELIVERY_TIMEOUT, needs_step_down });
        if !self.is_delivery_confirmation_required {
            self.confirm_delivery(environment, fork);
        }
    }

    /// Ends a delivery whose deadline has passed or whose epoch has ended.
    pub(super) fn expire_delivery(&mut self, environment: &mut dyn Environment) {
        let is_expired = |delivery: &Delivery| environment.get_time() >= delivery.deadline;
        if self.delivery.as_ref().is_some_and(|it| is_expired(it) || self.node.writer.get_epoch().is_none()) {
            self.end_delivery(environment);
        }
    }

    fn end_delivery(&mut self, environment: &mut dyn Environment) {
        let needs_step_down = self.delivery.take().is_some_and(|delivery| delivery.needs_step_down);
        if needs_step_down && self.node.writer.get_epoch().is_some() {
            self.step_down(environment);
        }
    }

    fn is_failover_answered(&self, intent: &FailoverIntent) -> bool {
        intent.fork_timeline <= self.node.writer.get_answered_timeline()
    }

    /// Returns whether the newest record is the fork of a failover without a key, whose caller may not have got the result,
    /// or whether a stored deadline is obsolete because the retry has been answered.
    pub(super) fn needs_retry_deadline_update(&self) -> bool {
        let intent = self.node.replica.get_application().and_then(|current| current.writer_state.failovers.last());
        intent.is_some_and(|intent| {
            if self.is_failover_answered(intent) {
                return intent.retry_deadline_us.is_some();
            }
            get_fork(intent) == self.node.writer.get_version() && intent.key_hash.is_none()
        })
    }

    /// Returns the current application, with the deadline set or removed if `needs_retry_deadline_update` holds.
    pub(super) fn copy_application_with_retry_deadline(&self, environment: &dyn Environment) -> Application {
        let mut application =
            Application::clone(self.node.replica.get_application().expect("an application is deployed"));
        if let Some(intent) =
            application.writer_state.failovers.last_mut().filter(|_| self.needs_retry_deadline_update())
        {
            let deadline_us = environment.get_unix_time_us() + RETRY_WINDOW.as_micros() as u64;
            intent.retry_deadline_us = (!self.is_failover_answered(intent)).then_some(deadline_us);
        }
        application
    }
}

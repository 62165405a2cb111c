//! Decides whether a gateway leaves its log for the one that an engine reports.
//!
//! An engine that has lost contact with a replaced log keeps reporting that log. So a switch needs evidence that the
//! other log is the current one. Until then, results wait.
//!
//! An engine with a wrong list of log servers follows a log that has a quorum and a writer. Nothing in its context tells that
//! log from a new database, or from a backup that was restored elsewhere. So the gateway adopts only a log that its own log servers confirm.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_protocol::timing::{FIRST_MESSAGE_TIMEOUT, ROUND_TRIP_TIME_MAX};
use livejoin_protocol::view::LogContext;

/// How long a `ConfiguredLog` holds.
const CHECK_VALIDITY_PERIOD: Duration = Duration::from_millis(1500);

/// For this long after a context of another log, checks are repeated. It exceeds the time until the next context of a
/// refused engine, which takes five round trips.
const RECHECK_PERIOD: Duration = FIRST_MESSAGE_TIMEOUT.saturating_add(ROUND_TRIP_TIME_MAX);

/// Another check starts once the last one has this age.
const RECHECK_DELAY: Duration = Duration::from_millis(300);

/// What the log servers in the gateway's `--log-servers` report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConfiguredLog {
    /// Two of them hold this log, or the only one does.
    Confirmed { tag: u32 },
    /// Too few of them answer, or they disagree.
    Unconfirmed,
}

#[derive(Default)]
pub(crate) struct LogSuccession {
    pub superseded_tags: BTreeSet<u32>,
    /// Whether the gateway's driver asks the log servers.
    pub is_check_enabled: bool,
    /// The end of the current `RECHECK_PERIOD`.
    recheck_until: Option<Instant>,
    /// The outcome of the newest check, and its time.
    last_check: Option<(ConfiguredLog, Instant)>,
}

impl LogSuccession {
    pub fn record_check(&mut self, log: ConfiguredLog, now: Instant) {
        self.last_check = Some((log, now));
    }

    pub fn is_check_due(&self, now: Instant) -> bool {
        Some(now) < self.recheck_until && self.last_check.is_none_or(|(_, time)| time + RECHECK_DELAY <= now)
    }

    pub fn can_choose_first_log(&self) -> bool {
        !self.is_check_enabled || self.last_check.is_some_and(|(log, _)| log != ConfiguredLog::Unconfirmed)
    }

    /// Returns why the log servers do not allow the gateway to adopt the log of `next` yet, if they do not.
    pub fn verify_log(
        &mut self,
        current: Option<&LogContext>,
        next: &LogContext,
        now: Instant,
    ) -> Result<(), &'static str> {
        if !self.is_check_enabled {
            return Ok(());
        }
        self.recheck_until = current.map(|_| now + RECHECK_PERIOD);
        // Before the first log, each check starts when the previous one ends, and can take longer than the period.
        let is_valid = |time| current.is_none() || now < time + CHECK_VALIDITY_PERIOD;
        let Some((log, _)) = self.last_check.filter(|&(_, time)| is_valid(time)) else {
            return Err("the servers in --log-servers have yet to report their log");
        };
        match log {
            ConfiguredLog::Confirmed { tag } if tag == next.log_tag => Ok(()),
            ConfiguredLog::Confirmed { .. } => Err("the servers in --log-servers hold another log"),
            ConfiguredLog::Unconfirmed => Err("too few of the servers in --log-servers report that log"),
        }
    }

    /// Records a switch from `current` to `next`, or returns why the gateway must not make it.
    pub fn switch_log(&mut self, current: &LogContext, next: &LogContext) -> Result<(), &'static str> {
        let is_later_timeline = next.version.timeline > current.version.timeline;
        let is_return = self.superseded_tags.contains(&next.log_tag);
        if !next.is_following_log {
            return Err("it has no contact with that log");
        }
        // Only the operator moves the writers back to an earlier log, for example to abandon a restore.
        if !next.has_writer && (!is_later_timeline || is_return) {
            return Err("that log has no writer");
        }
        let is_new_database = !is_return && next.version.timeline == Version::INITIAL.timeline;
        if !is_later_timeline && !is_new_database {
            return Err("that log has yet to fork above the timeline that clients have seen");
        }
        self.superseded_tags.insert(current.log_tag);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_context(log_tag: u32, timeline: u32) -> LogContext {
        LogContext {
            log_tag,
            version: Version::new(timeline, 0),
            timelines: Default::default(),
            application: Default::default(),
            is_following_log: true,
            has_writer: true,
            previous_deploy_version: Version::INITIAL,
        }
    }

    fn is_log_accepted(log: ConfiguredLog, current: Option<LogContext>, next: LogContext) -> bool {
        let (mut succession, now) = (LogSuccession { is_check_enabled: true, ..Default::default() }, Instant::now());
        succession.record_check(log, now);
        succession.verify_log(current.as_ref(), &next, now).is_ok()
    }

    #[test]
    fn adopt_a_first_log_only_if_the_log_servers_confirm_it() {
        let logs =
            [ConfiguredLog::Confirmed { tag: 1 }, ConfiguredLog::Confirmed { tag: 2 }, ConfiguredLog::Unconfirmed];
        assert_eq!(logs.map(|log| is_log_accepted(log, None, create_context(1, 1))), [true, false, false]);
    }

    #[test]
    fn expire_a_check_only_after_the_first_log() {
        let (mut succession, now) = (LogSuccession { is_check_enabled: true, ..Default::default() }, Instant::now());
        succession.record_check(ConfiguredLog::Confirmed { tag: 1 }, now);
        let (next, expired_at) = (create_context(1, 1), now + CHECK_VALIDITY_PERIOD);
        assert_eq!(succession.verify_log(None, &next, expired_at), Ok(()));
        assert!(succession.verify_log(Some(&create_context(2, 1)), &next, expired_at).is_err());
    }

    #[test]
    fn keep_a_check_valid_until_the_next_context_of_a_distant_engine() {
        let (mut succession, start) = (LogSuccession { is_check_enabled: true, ..Default::default() }, Instant::now());
        let (current, next) = (create_context(1, 1), create_context(2, 1));
        assert!(succession.verify_log(Some(&current), &next, start).is_err());
        let mut now = start;
        while now < start + Duration::from_millis(5150) {
            now += Duration::from_millis(50);
            if succession.is_check_due(now) {
                succession.record_check(ConfiguredLog::Confirmed { tag: 2 }, now);
            }
        }
        assert_eq!(succession.verify_log(Some(&current), &next, now), Ok(()));
        assert!(!succession.is_check_due(now + RECHECK_PERIOD));
    }
}

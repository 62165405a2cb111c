//! The one measure of an engine's load, computed once per poll. It decides only which work is admitted, never a frontier.
//!
//! An engine that catches up after a pause is behind, and needs only to admit less. One that loses further time is
//! overloaded, and must drop work. The writer's clock distinguishes them. Only its differences are used, so its offset is irrelevant.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use livejoin_protocol::timing::{DELIVERY_LIMIT, scale_duration};

use crate::replica::EngineReplica;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The rest of a longer gap between two samples is a pause of the process, which less work would not have shortened.
const SAMPLE_GAP_MAX: Duration = SAMPLE_INTERVAL.saturating_mul(4);

/// The engine is behind if it lacks a record that a log server had reported this many samples ago.
const BEHIND_SAMPLE_COUNT: usize = 2;

/// The engine is also behind if so many plans and inputs are overdue that a few expensive tenants are not the cause: the upper
/// bound, or half as many as it serves views.
const OVERDUE_COUNT_RANGE: RangeInclusive<usize> = 8..=32;

const BUSY_DURATION_MAX: Duration = Duration::from_secs(5);

const LOST_DURATION_MAX: Duration = scale_duration(DELIVERY_LIMIT, 1, 2);

/// Each level also has the consequences of the lower ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LoadLevel {
    #[default]
    Current,
    /// Many first results or resumes wait for their start. No standby starts, no live view changes its lane, and deferred
    /// loads and eviction are postponed.
    FetchBacklog,
    /// The engine has been current for less time than it was behind. Gateways learn that it is busy, and open no standby.
    Recovering,
    /// Records or served plans are overdue.
    Behind,
    /// The lag behind the log has grown by `LOST_DURATION_MAX`. The engine drops standbys.
    Overloaded,
}

#[derive(Clone, Copy)]
pub(crate) struct LagSample {
    pub sampled_at: Instant,
    /// The highest record index that any log server has reported.
    pub reported_index: u64,
    pub received_index: u64,
    /// The writer's clock at the newest received record.
    pub record_unix_time_us: u64,
    /// See [`EngineReplica::has_overdue_updates`].
    pub has_overdue_updates: bool,
}

#[derive(Default)]
pub(crate) struct LoadMeter {
    /// The newest `BEHIND_SAMPLE_COUNT`, oldest first.
    samples: VecDeque<LagSample>,
    /// Present while the engine is behind: how much its lag has grown from its minimum since then.
    lost_duration: Option<Duration>,
    /// Grows while the engine is behind, and falls as fast while it is current.
    busy_duration: Duration,
}

impl LoadMeter {
    pub fn is_sample_due(&self, now: Instant) -> bool {
        self.samples.back().is_none_or(|sample| sample.sampled_at + SAMPLE_INTERVAL <= now)
    }

    pub fn add_sample(&mut self, sample: LagSample) {
        let is_behind = self.samples.front().is_some_and(|oldest| sample.received_index < oldest.reported_index);
        self.lost_duration = is_behind.then(|| {
            let Some((lost_duration, previous)) = self.lost_duration.zip(self.samples.back()) else {
                return Duration::ZERO;
            };
            match sample.record_unix_time_us.saturating_sub(previous.record_unix_time_us) {
                // The engine waits for the log, so less work would not help.
                0 => lost_duration,
                advance_us => (lost_duration + SAMPLE_GAP_MAX.min(sample.sampled_at - previous.sampled_at))
                    .saturating_sub(Duration::from_micros(advance_us)),
            }
        });
        let elapsed = self.samples.back().map_or(Duration::ZERO, |previous| sample.sampled_at - previous.sampled_at);
        if self.samples.len() == BEHIND_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
        self.busy_duration = match self.is_behind_log() || self.has_overdue_updates() {
            false => self.busy_duration.saturating_sub(elapsed),
            true => BUSY_DURATION_MAX.min(self.busy_duration + elapsed),
        };
    }

    fn has_overdue_updates(&self) -> bool {
        self.samples.back().is_some_and(|sample| sample.has_overdue_updates)
    }

    pub fn is_behind_log(&self) -> bool {
        self.lost_duration.is_some()
    }

    pub fn compute_level(&self, has_fetch_backlog: bool) -> LoadLevel {
        match self.lost_duration {
            Some(duration) if duration >= LOST_DURATION_MAX => LoadLevel::Overloaded,
            Some(_) => LoadLevel::Behind,
            None if self.has_overdue_updates() => LoadLevel::Behind,
            None if !self.busy_duration.is_zero() => LoadLevel::Recovering,
            None if has_fetch_backlog => LoadLevel::FetchBacklog,
            None => LoadLevel::Current,
        }
    }
}

impl EngineReplica {
    /// Returns whether many served plans and queued inputs are overdue, and wait only for the engine's thread.
    pub fn has_overdue_updates(&mut self, now: Instant) -> bool {
        let count_max =
            (self.views.get_view_count() / 2).clamp(*OVERDUE_COUNT_RANGE.start(), *OVERDUE_COUNT_RANGE.end());
        let overdue_version = self.find_overdue_version(now);
        let input_count = self.backlog.count_overdue_inputs(overdue_version, count_max);
        input_count + self.dataflow.count_overdue_instances(count_max) >= count_max
    }
}

#[cfg(test)]
mod tests {
    use super::LoadLevel::{Behind, Current, Overloaded, Recovering};
    use super::*;

    /// The log has one record per millisecond for 20 s. `get_received_index` maps the elapsed milliseconds to the engine's
    /// newest record, or to `None` while the engine is paused. Returns the levels without repetitions.
    fn list_levels(get_received_index: impl Fn(u64) -> Option<u64>) -> Vec<LoadLevel> {
        let mut lag = LoadMeter::default();
        let start = Instant::now();
        let mut levels = Vec::from_iter((0..20_000).step_by(100).filter_map(|elapsed_ms| {
            let received_index = get_received_index(elapsed_ms)?.min(elapsed_ms);
            lag.add_sample(LagSample {
                sampled_at: start + Duration::from_millis(elapsed_ms),
                reported_index: elapsed_ms,
                received_index,
                record_unix_time_us: 1000 * received_index,
                has_overdue_updates: false,
            });
            Some(lag.compute_level(false))
        }));
        levels.dedup();
        levels
    }

    #[test]
    fn report_an_overload_until_the_engine_has_caught_up() {
        let levels = list_levels(|elapsed_ms| Some((elapsed_ms / 2).max((2 * elapsed_ms).saturating_sub(9000))));
        assert_eq!(levels, [Current, Behind, Overloaded, Behind, Recovering, Current]);
    }

    #[test]
    fn report_no_overload_for_a_pause_of_an_engine_that_was_behind() {
        let levels = list_levels(|elapsed_ms| match elapsed_ms {
            ..1000 => Some(elapsed_ms.saturating_sub(500)),
            1000..4000 => None,
            _ => Some(2 * elapsed_ms - 7500),
        });
        assert_eq!(levels, [Current, Behind, Recovering, Current]);
    }

    #[test]
    fn stay_busy_for_as_long_as_many_plans_were_overdue() {
        let (mut lag, start) = (LoadMeter::default(), Instant::now());
        let busy_samples = Vec::from_iter((0..50).filter(|&index| {
            lag.add_sample(LagSample {
                sampled_at: start + index * SAMPLE_INTERVAL,
                reported_index: 0,
                received_index: 0,
                record_unix_time_us: 0,
                has_overdue_updates: (10..20).contains(&index),
            });
            lag.compute_level(true) >= Recovering
        }));
        assert_eq!(busy_samples, Vec::from_iter(10..29));
    }

    #[test]
    fn report_no_overload_for_a_constant_delay_a_pause_or_a_stalled_feed() {
        assert_eq!(list_levels(|elapsed_ms| Some(elapsed_ms.saturating_sub(50))), [Current]);
        let catch_up_after_pause = |elapsed_ms: u64| match elapsed_ms {
            ..1000 => Some(elapsed_ms),
            1000..6000 => None,
            _ => Some(2 * elapsed_ms - 11_000),
        };
        assert_eq!(list_levels(catch_up_after_pause), [Current, Behind, Recovering, Current]);
        assert_eq!(list_levels(|_| Some(1000)), [Current, Behind]);
    }
}

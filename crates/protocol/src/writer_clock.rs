//! Estimates when an attestation was sent, on the clock of the node that receives it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::attestation::Attestation;

/// The transit time of an attestation is measured against the fastest one of this period. A longer period would detect
/// a constant queueing delay for longer, and would report a step of the writer's clock as a delay for longer.
const CLOCK_WINDOW: Duration = Duration::from_secs(60);

/// A doubtful offset is replaced once attestations have arrived for this long without their delay falling by
/// `DELAY_TOLERANCE`. The delay is constant after a step of a clock, and falls while a backlog is relayed.
const CALIBRATION_PERIOD: Duration = Duration::from_secs(1);
const DELAY_TOLERANCE: Duration = Duration::from_millis(100);

/// After this long without an attestation, at a log server too, the offset is doubtful: the writer's clock may have stopped meanwhile.
/// A shorter interval may be the start of a constant delay on the links, which must be reported.
pub(crate) const RECALIBRATION_TIMEOUT: Duration = Duration::from_secs(5);

/// The most that the interval between two attestations adds to `ClockSample::observed_duration`.
const SAMPLE_INTERVAL_MAX: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
struct ClockSample {
    sent_at_ms: u64,
    /// The latest local time that can correspond to `sent_at_ms`.
    upper_bound: Instant,
    /// For how long attestations had been arriving. It excludes pauses and outages, so that they expire no sample.
    observed_duration: Duration,
}

impl ClockSample {
    fn extrapolate_time(&self, sent_at_ms: u64) -> Instant {
        self.upper_bound + Duration::from_millis(sent_at_ms - self.sent_at_ms)
    }
}

/// Converts times of the writer's clock in one epoch, whose offset from the gateway's clock is unknown.
#[derive(Default)]
struct EpochClock {
    /// The attestations of `CLOCK_WINDOW`. Each one was slower than those before it, so the first one gives the best bound
    /// for a later attestation.
    samples: VecDeque<ClockSample>,
    /// Whether the offset is doubtful, because `samples` may overstate the delay.
    is_calibrating: bool,
    /// The sample at which the current `CALIBRATION_PERIOD` began.
    calibration_start: Option<ClockSample>,
    /// The part of the current `CALIBRATION_PERIOD` that elapsed in earlier epochs.
    inherited_duration: Duration,
}

impl EpochClock {
    /// Returns the next epoch's clock, which assumes, until it is calibrated, that the epoch began at `started_at`.
    /// It continues an unfinished calibration, so that the gaps between short epochs do not accumulate as delay.
    fn create_successor(&self, started_at: Instant) -> Self {
        let calibration = self.calibration_start.zip(self.samples.back()).filter(|_| self.is_calibrating);
        let inherited_duration =
            calibration.map_or(Duration::ZERO, |(start, last)| self.compute_calibration_duration(start, *last));
        Self::create_doubtful(0, started_at, inherited_duration)
    }

    /// Returns a clock that assumes, until it is calibrated, that `sent_at_ms` corresponds to the local time `sent_at`.
    fn create_doubtful(sent_at_ms: u64, sent_at: Instant, inherited_duration: Duration) -> Self {
        let sample = ClockSample { sent_at_ms, upper_bound: sent_at, observed_duration: Duration::ZERO };
        Self { samples: [sample].into(), is_calibrating: true, calibration_start: None, inherited_duration }
    }

    fn restart_calibration(&mut self) {
        self.is_calibrating = true;
        self.calibration_start = None;
        self.inherited_duration = Duration::ZERO;
    }

    fn compute_calibration_duration(&self, start: ClockSample, end: ClockSample) -> Duration {
        self.inherited_duration + (end.observed_duration - start.observed_duration)
    }

    /// Returns the local time of `sent_at_ms`, which is at least that of every earlier sample and not after `upper_bound`.
    fn convert_time(&mut self, sent_at_ms: u64, upper_bound: Instant, can_end_calibration: bool) -> Instant {
        let observed_duration = self.samples.back().map_or(Duration::ZERO, |last| {
            let interval =
                last.extrapolate_time(sent_at_ms).min(upper_bound).saturating_duration_since(last.upper_bound);
            last.observed_duration + interval.min(SAMPLE_INTERVAL_MAX)
        });
        let sample = ClockSample { sent_at_ms, upper_bound, observed_duration };
        while self.samples.pop_front_if(|first| first.observed_duration + CLOCK_WINDOW < observed_duration).is_some() {}
        while self.samples.pop_back_if(|last| last.extrapolate_time(sent_at_ms) >= upper_bound).is_some() {}
        self.samples.push_back(sample);
        if self.is_calibrating {
            self.calibrate_offset(sample, can_end_calibration);
        }
        self.samples[0].extrapolate_time(sent_at_ms)
    }

    fn calibrate_offset(&mut self, sample: ClockSample, can_end_calibration: bool) {
        let start = *self.calibration_start.get_or_insert(sample);
        if start.extrapolate_time(sample.sent_at_ms) > sample.upper_bound + DELAY_TOLERANCE {
            (self.calibration_start, self.inherited_duration) = (Some(sample), Duration::ZERO);
        } else if can_end_calibration
            && sample.sent_at_ms > start.sent_at_ms
            && self.compute_calibration_duration(start, sample) >= CALIBRATION_PERIOD
        {
            self.samples.retain(|other| other.sent_at_ms > start.sent_at_ms);
            self.is_calibrating = false;
        }
    }
}

/// An attestation with its times on the local clock.
#[derive(Clone, Copy)]
pub struct ReceivedAttestation {
    pub attestation: Attestation,
    /// An estimate, which is at least `Attestation::held_ms` before `received_at`.
    pub sent_at: Instant,
    pub received_at: Instant,
}

/// Follows the writer's clock through a node's attestations, across epochs.
#[derive(Default)]
pub struct WriterClock {
    newest: Option<ReceivedAttestation>,
    epoch_clock: EpochClock,
    /// When the node's first pause began. It is used only for the first attestation.
    paused_at: Option<Instant>,
}

impl WriterClock {
    pub fn get_newest_attestation(&self) -> Option<ReceivedAttestation> {
        self.newest
    }

    pub fn is_calibrating(&self) -> bool {
        self.epoch_clock.is_calibrating
    }

    /// Makes `attestation` the newest one and returns its estimated send time, unless its clock has produced a later one.
    /// The caller decides whether an attestation of another clock is newer. It clears `can_end_calibration` if the link may
    /// have delayed `attestation`, so that this delay is not adopted as an offset.
    pub fn record_attestation(
        &mut self,
        attestation: Attestation,
        now: Instant,
        can_end_calibration: bool,
    ) -> Option<Instant> {
        let upper_bound = now.checked_sub(Duration::from_millis(attestation.held_ms.into()))?;
        let relayed_time = upper_bound.checked_sub(Duration::from_millis(attestation.queued_ms.into()))?;
        match self.newest {
            None => {
                // One sample does not bound the time in queues. Until a calibration ends, it is assumed to be the relays'
                // estimate, or the time since the node's pause began.
                let sent_at = self.paused_at.map_or(relayed_time, |paused_at| paused_at.min(relayed_time));
                if sent_at + DELAY_TOLERANCE < upper_bound {
                    self.epoch_clock = EpochClock::create_doubtful(attestation.sent_at_ms, sent_at, Duration::ZERO);
                }
            }
            Some(newest) if newest.attestation.has_same_clock(&attestation) => {
                if attestation.sent_at_ms <= newest.attestation.sent_at_ms {
                    return None;
                }
                if now >= newest.received_at + RECALIBRATION_TIMEOUT
                    && attestation.resumed_at_ms > newest.attestation.sent_at_ms
                {
                    self.epoch_clock.restart_calibration();
                }
            }
            // The log has been restored, or the attestation is from before the newest one and was queued.
            Some(newest) if attestation.epoch <= newest.attestation.epoch => {
                let sent_at = relayed_time.min(newest.sent_at + Duration::from_millis(attestation.sent_at_ms));
                self.epoch_clock = EpochClock::create_doubtful(attestation.sent_at_ms, sent_at, Duration::ZERO);
            }
            // The first attestation of an epoch may have been queued since the previous epoch ended.
            Some(newest) => self.epoch_clock = self.epoch_clock.create_successor(newest.sent_at),
        }
        let sent_at = self.epoch_clock.convert_time(attestation.sent_at_ms, upper_bound, can_end_calibration);
        self.newest = Some(ReceivedAttestation { attestation, sent_at, received_at: now });
        Some(sent_at)
    }

    /// Reports that the node has not run since `paused_at`, or that its own clock has stepped. The offset of the writer's
    /// clock is measured again, and the previous one applies meanwhile.
    pub fn handle_pause(&mut self, paused_at: Instant) {
        self.paused_at.get_or_insert(paused_at);
        self.epoch_clock.restart_calibration();
    }
}

//! Measures the time that `Instant` misses.
//!
//! `CLOCK_MONOTONIC` stops while the machine is suspended, and `CLOCK_BOOTTIME` continues. A hypervisor can stop both,
//! and then steps the guest's wall clock. So the larger advance of the two counts. Any other forward step of the wall clock
//! counts too, which only makes results seem older until the next round trip.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A smaller change of an offset may be the time between two readings. It counts once further ones have added to it.
const OFFSET_TOLERANCE_MS: i64 = 50;

/// How far each clock is ahead of `CLOCK_MONOTONIC`.
#[derive(Clone, Copy)]
pub(super) struct ClockOffsets {
    boot_ms: i64,
    wall_ms: i64,
}

pub(super) fn read_clock_offsets() -> ClockOffsets {
    let [boot_ms, wall_ms, monotonic_ms] = [ClockId::Boottime, ClockId::Realtime, ClockId::Monotonic]
        .map(clock_gettime)
        .map(|time| time.tv_sec * 1000 + time.tv_nsec / 1_000_000);
    ClockOffsets { boot_ms: boot_ms - monotonic_ms, wall_ms: wall_ms - monotonic_ms }
}

pub(super) struct SuspensionClock {
    offsets: ClockOffsets,
    suspended_duration: Duration,
}

impl SuspensionClock {
    pub fn new(offsets: ClockOffsets) -> Self {
        Self { offsets, suspended_duration: Duration::ZERO }
    }

    /// Returns the total since `new`, which never decreases.
    pub fn measure_suspended_duration(&mut self, offsets: ClockOffsets) -> Duration {
        let steps_ms = [offsets.boot_ms - self.offsets.boot_ms, offsets.wall_ms - self.offsets.wall_ms];
        if steps_ms.iter().any(|step_ms| step_ms.abs() > OFFSET_TOLERANCE_MS) {
            self.offsets = offsets;
            self.suspended_duration += Duration::from_millis(steps_ms.into_iter().fold(0, i64::max) as u64);
        }
        self.suspended_duration
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_the_larger_advance_of_the_boot_clock_and_the_wall_clock() {
        let mut clock = SuspensionClock::new(ClockOffsets { boot_ms: 0, wall_ms: 0 });
        for (event, boot_ms, wall_ms, expected_ms) in [
            ("jitter", -1, -1, 0),
            ("jitter", 1, 1, 0),
            ("suspended machine", 40_000, 40_000, 40_000),
            ("backward step of the wall clock", 40_000, -60_000, 40_000),
            ("paused guest", 40_000, -55_000, 45_000),
            ("suspension with a backward step", 43_000, -70_000, 48_000),
        ] {
            let duration = clock.measure_suspended_duration(ClockOffsets { boot_ms, wall_ms });
            assert_eq!(duration.as_millis(), expected_ms, "after the event {event:?}");
        }
    }
}

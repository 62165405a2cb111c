//! The timelines, writer epochs and Raft terms that a log skips after an accepted loss, since the lost records may have them.

use std::time::Duration;

use livejoin_protocol::replication::VoterRegistry;
use livejoin_protocol::writer::{EPOCH_COUNTER_BITS, get_restart_number};

/// A voter joins Raft this long after it has accepted a loss, so that any later restore reads a greater Unix time.
pub const ACCEPTED_LOSS_DELAY: Duration = Duration::from_secs(1);
/// Each of three voters raises the restart number, which can then be two seconds ahead of their clocks.
const RESTART_NUMBER_LEAD_MAX: Duration = Duration::from_secs(3);
/// The minimum, which does not depend on the clock.
const SKIPPED_TIMELINE_COUNT: u32 = 999;
/// Leaves a million epochs and terms for each timeline, and keeps both exact as JSON numbers.
const COUNTER_BITS_PER_TIMELINE: u32 = EPOCH_COUNTER_BITS;

/// Returns the timeline above which a log on `timeline` forks. Only the clock distinguishes two restores of one copy.
pub fn compute_lost_timeline(timeline: u32, unix_time_us: u64) -> u32 {
    let unix_time_s = Duration::from_micros(unix_time_us).as_secs() as u32;
    (timeline + SKIPPED_TIMELINE_COUNT).max(unix_time_s.saturating_sub(1))
}

/// Returns the next `VoterRegistry::restart_number`. The clock puts its epochs above those of any lost records.
pub fn compute_restart_number(registry: VoterRegistry, unix_time_us: u64) -> u64 {
    let unix_time_s = Duration::from_micros(unix_time_us).as_secs() as u32;
    (registry.restart_number + 1).max(registry.lost_timeline.max(unix_time_s).into())
}

/// Returns whether any later restore gets a higher restart number than that of `writer_epoch`, which can then be a new timeline.
/// `waited` bounds the wait for a clock that is behind.
pub fn is_restart_number_final(writer_epoch: u64, unix_time_us: u64, waited: Duration) -> bool {
    get_restart_number(writer_epoch) < Duration::from_micros(unix_time_us).as_secs()
        || waited >= RESTART_NUMBER_LEAD_MAX
}

/// Returns an upper bound of the writer epochs and Raft terms of the timelines through `lost_timeline`.
pub fn compute_lost_counter_max(lost_timeline: u32) -> u64 {
    u64::from(lost_timeline) << COUNTER_BITS_PER_TIMELINE
}

/// Returns whether a loss may have been accepted between the two terms.
pub fn has_skipped_terms(previous_term: u64, term: u64) -> bool {
    term >> COUNTER_BITS_PER_TIMELINE > previous_term >> COUNTER_BITS_PER_TIMELINE
}

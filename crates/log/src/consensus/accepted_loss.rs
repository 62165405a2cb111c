//! The timelines, writer epochs and Raft terms that a log skips after an accepted loss, since the lost records may have them.
//!
//! Only the clock distinguishes two restores of one copy. With correct clocks, every timeline is below the Unix time in seconds
//! when it starts, so that time is above all lost ones.

use std::time::Duration;

use livejoin_protocol::replication::VoterRegistry;
use livejoin_protocol::writer::EPOCH_COUNTER_BITS;

/// A voter joins Raft this long after it has accepted a loss, so that any later restore reads a greater Unix time.
pub const ACCEPTED_LOSS_DELAY: Duration = Duration::from_secs(1);
/// A clock that is further behind a timeline counts as wrong. Each of three voters raises the restart number, which can so lead by this much.
const TIMELINE_LEAD_MAX_S: u32 = 2;
/// So does a clock below this time, in 2001, as after a start without a real-time clock.
const UNIX_TIME_MIN_S: u32 = 1_000_000_000;
/// The timelines that are skipped if the clock is wrong.
const SKIPPED_TIMELINE_COUNT: u32 = 999;
/// Leaves a million epochs and terms for each timeline, and keeps both exact as JSON numbers.
const COUNTER_BITS_PER_TIMELINE: u32 = EPOCH_COUNTER_BITS;

/// Returns the timeline above which a log on `timeline` forks.
pub fn compute_lost_timeline(timeline: u32, unix_time_us: u64) -> u32 {
    let unix_time_s = Duration::from_micros(unix_time_us).as_secs() as u32;
    let is_clock_wrong = unix_time_s < UNIX_TIME_MIN_S || timeline.saturating_sub(unix_time_s) > TIMELINE_LEAD_MAX_S;
    (timeline + if is_clock_wrong { SKIPPED_TIMELINE_COUNT } else { 0 }).max(unix_time_s.saturating_sub(1))
}

/// Returns whether a fork to `timeline` must wait until the clock has passed it, which takes at most 3 s.
pub fn is_fork_early(timeline: u32, unix_time_us: u64) -> bool {
    let unix_time_s = Duration::from_micros(unix_time_us).as_secs() as u32;
    timeline.checked_sub(unix_time_s).is_some_and(|lead_s| lead_s <= TIMELINE_LEAD_MAX_S)
}

/// Returns the next `VoterRegistry::restart_number`. The clock puts its epochs above those of any lost records.
pub fn compute_restart_number(registry: VoterRegistry, unix_time_us: u64) -> u64 {
    let unix_time_s = Duration::from_micros(unix_time_us).as_secs() as u32;
    (registry.restart_number + 1).max(registry.lost_timeline.max(unix_time_s).into())
}

/// Returns whether a voter must wait before it registers `restart_number`, which takes at most 3 s.
///
/// A requested fork takes that number as its timeline, so its lead must stay within the range of `is_fork_early`. If the number that
/// it replaces leads by over twice as much, some voter's clock is wrong.
pub fn is_restart_number_early(restart_number: u64, unix_time_us: u64) -> bool {
    let unix_time_s = Duration::from_micros(unix_time_us).as_secs();
    let lead_max_s = u64::from(TIMELINE_LEAD_MAX_S);
    let early_leads_s = lead_max_s + 1..=2 * lead_max_s + 1;
    unix_time_s >= UNIX_TIME_MIN_S.into() && early_leads_s.contains(&restart_number.saturating_sub(unix_time_s))
}

/// Returns an upper bound of the writer epochs and Raft terms of the timelines through `lost_timeline`.
pub fn compute_lost_counter_max(lost_timeline: u32) -> u64 {
    u64::from(lost_timeline) << COUNTER_BITS_PER_TIMELINE
}

/// Returns whether a loss may have been accepted between the two terms.
pub fn has_skipped_terms(previous_term: u64, term: u64) -> bool {
    term >> COUNTER_BITS_PER_TIMELINE > previous_term >> COUNTER_BITS_PER_TIMELINE
}

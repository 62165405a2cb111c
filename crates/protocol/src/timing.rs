//! The timeouts that depend on each other, derived from a few base values.
//!
//! None of them decides a frontier or an acknowledgement. The assertions at the end state the orderings that liveness
//! and `DELIVERY_LIMIT` need. A timeout that only one module depends on is declared in that module.

use std::time::Duration;

use crate::record::REPLICA_COUNT;

// Base values.

/// The promised time from a commit to its delivery, while the nodes involved are healthy.
pub const DELIVERY_LIMIT: Duration = Duration::from_secs(2);
/// The longest round trip of a usable link. A feed is overdue after a silence of this length.
pub const ROUND_TRIP_TIME_MAX: Duration = Duration::from_secs(1);
/// A node sends at most one probe per interval, however many it receives.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The active writer sends `Heartbeat` to every log server this often.
pub const WRITER_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A log server sends a `FeedBatch` at least this often on every link on which it has received a request.
pub const FEED_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// An engine sends a `ViewBatch` at least this often on every link, once it has sent `Context`.
pub const VIEW_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// The unit of Raft's timers.
pub const CONSENSUS_TICK_INTERVAL: Duration = Duration::from_millis(50);

// Links.

/// The first message on a link arrives after five round trips.
pub const FIRST_MESSAGE_TIMEOUT: Duration = ROUND_TRIP_TIME_MAX.saturating_mul(5);
/// A gateway closes an established link to an engine after this silence.
pub const VIEW_LINK_EXPIRY_TIMEOUT: Duration = ROUND_TRIP_TIME_MAX.saturating_mul(4);
/// A node closes any link whose peer has accepted no byte for this long, and an engine that of a gateway which has sent none.
pub const SILENT_PEER_TIMEOUT: Duration = ROUND_TRIP_TIME_MAX.saturating_mul(20);

// The log and its writer.

/// A leader without a quorum for this long steps down, and a follower ignores candidates for this long after contact.
pub const LEADER_LEASE_TICK_COUNT: usize = 10;
pub const LEADER_LEASE: Duration = CONSENSUS_TICK_INTERVAL.saturating_mul(LEADER_LEASE_TICK_COUNT as u32);
/// A running leader without a quorum steps down within two leases, which is half of this time.
pub const STEP_DOWN_TIMEOUT: Duration = LEADER_LEASE.saturating_mul(4);
/// The leader refuses a new epoch while it has heard from the active writer within this time.
pub const WRITER_LEASE: Duration = WRITER_HEARTBEAT_INTERVAL.saturating_mul(10);
/// What remains of the lease once the active writer's link has closed. A live writer reconnects at its next heartbeat.
pub const WRITER_RECONNECT_TIMEOUT: Duration = WRITER_HEARTBEAT_INTERVAL.saturating_mul(3);

// Readers of the log.

/// A log server that has not reached a record this long after another server reported it is behind.
pub const FEED_LAG_TIMEOUT: Duration = FEED_HEARTBEAT_INTERVAL.saturating_mul(2);
/// A reader measures another replica for this long before it leaves a slow server whose bytes are arriving.
pub const SAMPLE_DURATION: Duration = scale_duration(DELIVERY_LIMIT, 1, 8);
/// After an election the leader is healthy first. The followers report that with their next heartbeats.
pub const FOLLOWER_REPORT_TIMEOUT: Duration = FEED_HEARTBEAT_INTERVAL.saturating_add(CONSENSUS_TICK_INTERVAL);

// Gateways and engines.

/// An engine is lagging after this silence. A false detection costs only promotions, so this is just above a heartbeat.
pub const ENGINE_SILENCE_MAX: Duration = VIEW_HEARTBEAT_INTERVAL.saturating_add(PROBE_INTERVAL);
/// It is also lagging after it has been behind another engine for this long. The frontier of an engine with idle inputs
/// advances only with the heartbeats of its log feed.
pub const FRONTIER_LAG_MAX: Duration = ENGINE_SILENCE_MAX.saturating_add(FEED_HEARTBEAT_INTERVAL);
/// A gateway repeats its request for a partition that the engine does not own this often.
pub const INPUT_LEASE_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// An input that is not owned is released once it has had no plan for this long. A restarting engine is back sooner.
pub const INPUT_LEASE: Duration = INPUT_LEASE_RENEWAL_INTERVAL.saturating_mul(30);
/// An engine that has served views starts to load new partitions after this time, which exceeds a failover.
pub const DEFERRED_LOAD_DELAY: Duration = VIEW_LINK_EXPIRY_TIMEOUT.saturating_add(ROUND_TRIP_TIME_MAX);
/// An engine that leaves the member list without a drain keeps its partitions for this long, since a supervisor restarts it sooner.
pub const ENGINE_ABSENCE_TIMEOUT: Duration = DEFERRED_LOAD_DELAY;
/// The same after a drain, which may be followed by the download of an image and the start of a container.
pub const DRAINED_ENGINE_ABSENCE_TIMEOUT: Duration = INPUT_LEASE;
/// If it returns by then, it keeps them until it is ready, or until the whole restart has taken this long.
pub const ENGINE_RESTART_TIMEOUT: Duration = INPUT_LEASE.saturating_mul(4);

// Staleness.

/// A connection that is further behind the upstream than this is stale.
pub const STALENESS_THRESHOLD: Duration = DELIVERY_LIMIT;
/// A subscription that lags by this much is suspended, in time for the others to stay below `STALENESS_THRESHOLD`.
/// A stale connection is current again below it.
pub const LAG_THRESHOLD: Duration = scale_duration(DELIVERY_LIMIT, 3, 4);
/// A suspended subscription rejoins below this lag. The distance from `LAG_THRESHOLD` prevents flapping.
pub const REJOIN_LAG: Duration = scale_duration(DELIVERY_LIMIT, 1, 2);
/// A writer whose heartbeat, or whose observation of the upstream, has this age is the main cause of a stale result.
pub const WRITER_LAG_THRESHOLD: Duration = scale_duration(LAG_THRESHOLD, 1, 2);
/// A gateway that is cut off from the cluster for this long is isolated. Exceeds the restart of an only engine.
pub const ISOLATION_TIMEOUT: Duration = scale_duration(DELIVERY_LIMIT, 5, 4);

/// Returns a voter's fixed election timeout. raft-rs draws from an unseeded generator, so it gets a range of one
/// value; different values per voter prevent repeated split votes.
pub const fn get_election_tick_count(server_index: usize) -> usize {
    LEADER_LEASE_TICK_COUNT + 2 + 3 * server_index
}

/// Returns `duration * numerator / denominator`, in a constant.
pub const fn scale_duration(duration: Duration, numerator: u32, denominator: u32) -> Duration {
    duration.saturating_mul(numerator).checked_div(denominator).expect("denominator is not 0")
}

/// Fails the build unless the sum of `terms` is less than `limit`.
const fn assert_sum_below(terms: &[Duration], limit: Duration) {
    match terms {
        [] => assert!(!limit.is_zero(), "the sum of terms must be less than limit"),
        [first, rest @ ..] => assert_sum_below(rest, limit.saturating_sub(*first)),
    }
}

const _: () = {
    let election_timeout = CONSENSUS_TICK_INTERVAL.saturating_mul(get_election_tick_count(REPLICA_COUNT - 1) as u32);

    // One late heartbeat makes no feed overdue.
    assert_sum_below(&[FEED_HEARTBEAT_INTERVAL; 2], ROUND_TRIP_TIME_MAX);
    assert_sum_below(&[VIEW_HEARTBEAT_INTERVAL; 2], ROUND_TRIP_TIME_MAX);
    // A log server sends its heartbeats on ticks.
    assert_sum_below(&[CONSENSUS_TICK_INTERVAL; 2], FEED_HEARTBEAT_INTERVAL);
    // A healthy, idle service is current: a probe waits at the gateway and the engine, and its answer for two heartbeats.
    assert_sum_below(&[PROBE_INTERVAL, PROBE_INTERVAL, FEED_HEARTBEAT_INTERVAL, VIEW_HEARTBEAT_INTERVAL], REJOIN_LAG);
    // A gateway promotes standbys before it suspends a subscription, and before it closes the link.
    assert_sum_below(&[FRONTIER_LAG_MAX, VIEW_HEARTBEAT_INTERVAL], LAG_THRESHOLD);
    assert_sum_below(&[FRONTIER_LAG_MAX], VIEW_LINK_EXPIRY_TIMEOUT);
    // An engine sends its ping after half of the timeout. A running gateway has closed a broken link by then.
    assert_sum_below(&[VIEW_LINK_EXPIRY_TIMEOUT; 2], SILENT_PEER_TIMEOUT);
    // A reader that leaves a slow log server, even during a transfer, still delivers in time.
    assert_sum_below(&[FEED_LAG_TIMEOUT, SAMPLE_DURATION, FEED_LAG_TIMEOUT, VIEW_HEARTBEAT_INTERVAL], DELIVERY_LIMIT);
    // The loss of the log's leader, or of the writer, is detected in time for a delivery.
    assert_sum_below(&[election_timeout, FOLLOWER_REPORT_TIMEOUT, VIEW_HEARTBEAT_INTERVAL], DELIVERY_LIMIT);
    assert_sum_below(&[WRITER_LEASE, FEED_HEARTBEAT_INTERVAL, VIEW_HEARTBEAT_INTERVAL], DELIVERY_LIMIT);
    // An election isolates no gateway, even if its first round fails.
    assert_sum_below(&[election_timeout, election_timeout, FOLLOWER_REPORT_TIMEOUT], ISOLATION_TIMEOUT);
    // A gateway learns that the writer is the cause before it reports staleness, and not from a reconnect.
    assert_sum_below(&[WRITER_LAG_THRESHOLD, FEED_HEARTBEAT_INTERVAL, VIEW_HEARTBEAT_INTERVAL], STALENESS_THRESHOLD);
    assert_sum_below(&[WRITER_RECONNECT_TIMEOUT], WRITER_LAG_THRESHOLD);
    // A leased input outlasts the replacement of the link that renews it.
    assert_sum_below(&[INPUT_LEASE_RENEWAL_INTERVAL, VIEW_LINK_EXPIRY_TIMEOUT, FIRST_MESSAGE_TIMEOUT], INPUT_LEASE);
};

//! The order, pace and targets of the moves by which a gateway that shuts down hands over its WebSockets.
//!
//! A tab closes its connection once it has resumed elsewhere. So the unfinished moves measure how fast the other gateways and
//! the engines take tabs, and a window of them sets the pace.
//!
//! Among the ready gateways with the lowest `LagLevel`, tabs go to the one with the fewest connections. In a rolling restart that
//! is the one that has just restarted, so a tab moves about once, and not to a gateway whose turn is still to come.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::ConnectionId;

/// The WebSockets are asked to move over at least this many ticks, unless they are few.
const TICK_COUNT_MIN: usize = 100;
const STEP_CONNECTION_COUNT_MIN: usize = 50;

/// The unfinished moves are at most those of this many ticks.
const WINDOW_TICK_COUNT: usize = 10;

/// A connection that is still open this long after it was asked to move is closed. Its tab may be frozen.
const MOVE_TIMEOUT: Duration = Duration::from_secs(5);

/// A gateway that has just become ready is reported within this time, by gossip and then by a poll.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

/// Another gateway that is ready.
pub(crate) struct ReadyPeer {
    pub name: String,
    pub connection_count: u64,
    pub lag_level: u8,
}

/// Returns the connection counts of the `peers` with the lowest `lag_level`, by name.
pub(crate) fn select_targets(mut peers: Vec<ReadyPeer>) -> BTreeMap<String, u64> {
    let lowest_level = peers.iter().map(|peer| peer.lag_level).min();
    peers.retain(|peer| Some(peer.lag_level) == lowest_level);
    peers.into_iter().map(|peer| (peer.name, peer.connection_count)).collect()
}

pub(crate) struct Drain {
    /// The WebSockets that have not been asked to move.
    waiting_connections: Vec<ConnectionId>,
    /// Those that have, each with its deadline.
    moving_connections: VecDeque<(ConnectionId, Instant)>,
    step_connection_count: usize,
    /// The result of `select_targets`. `None` until they are first reported.
    pub peer_loads: Option<BTreeMap<String, u64>>,
    /// Until then, no move starts without a target. `None` before the first tick.
    peer_deadline: Option<Instant>,
    /// Set one tick after the last connection was closed, so that its close frame is written.
    pub is_finished: bool,
}

impl Drain {
    /// Neighbors in `connections` move to the same gateway.
    pub fn new(connections: Vec<ConnectionId>, has_peers: bool) -> Self {
        Self {
            step_connection_count: connections.len().div_ceil(TICK_COUNT_MIN).max(STEP_CONNECTION_COUNT_MIN),
            waiting_connections: connections,
            moving_connections: VecDeque::new(),
            peer_loads: (!has_peers).then(BTreeMap::new),
            peer_deadline: None,
            is_finished: false,
        }
    }

    /// Returns the connections to close: those whose move has timed out, or has no gateway left to go to.
    pub fn take_failed_moves(&mut self, is_open: impl Fn(ConnectionId) -> bool, now: Instant) -> Vec<ConnectionId> {
        self.moving_connections.retain(|(id, _)| is_open(*id));
        let has_target = self.peer_loads.as_ref().is_some_and(|loads| !loads.is_empty());
        let failed_count = self.moving_connections.partition_point(|(_, deadline)| *deadline <= now || !has_target);
        self.moving_connections.drain(..failed_count).map(|(id, _)| id).collect()
    }

    /// For a gateway that has nothing to deliver while it waits.
    pub fn expire_peer_timeout(&mut self, now: Instant) {
        self.peer_deadline = Some(now);
    }

    /// Returns the connections that move in this tick, and the name of their target if any gateway is ready.
    pub fn start_moves(&mut self, now: Instant) -> (Vec<ConnectionId>, Option<String>) {
        let has_timed_out = now >= *self.peer_deadline.get_or_insert(now + PEER_TIMEOUT);
        let peer_loads = self.peer_loads.as_mut().filter(|loads| !loads.is_empty() || has_timed_out);
        let Some(peer_loads) = peer_loads else { return Default::default() };
        let free_count = WINDOW_TICK_COUNT * self.step_connection_count - self.moving_connections.len();
        let move_count = self.step_connection_count.min(free_count).min(self.waiting_connections.len());
        let ids = self.waiting_connections.split_off(self.waiting_connections.len() - move_count);
        self.moving_connections.extend(ids.iter().map(|id| (*id, now + MOVE_TIMEOUT)));
        let target_name = peer_loads.iter_mut().min_by_key(|(_, load)| **load).map(|(name, load)| {
            *load += move_count as u64;
            name.clone()
        });
        (ids, target_name)
    }
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;

    use super::*;

    fn create_drain(connection_count: usize, peer_loads: &[(&str, u64)]) -> Drain {
        let mut connections = SlotMap::<ConnectionId, ()>::default();
        let mut drain = Drain::new((0..connection_count).map(|_| connections.insert(())).collect(), true);
        assert_eq!(drain.start_moves(Instant::now()), (Vec::new(), None), "the peers' loads are unknown");
        drain.peer_loads = Some(peer_loads.iter().map(|&(name, load)| (name.to_owned(), load)).collect());
        drain
    }

    #[test]
    fn fill_the_emptiest_peer_first() {
        let mut drain = create_drain(1000, &[("a", 120), ("b", 0)]);
        let targets = Vec::from_iter((0..5).flat_map(|_| drain.start_moves(Instant::now()).1));
        assert_eq!(targets, ["b", "b", "b", "a", "b"]);
    }

    #[test]
    fn skip_a_lagging_peer_unless_all_peers_lag_as_much() {
        for (lag_levels, expected_name) in [([0, 0], "b"), ([0, 1], "a"), ([2, 3], "a"), ([2, 2], "b"), ([3, 3], "b")] {
            let peers =
                [("a", 120), ("b", 0)].into_iter().zip(lag_levels).map(|((name, connection_count), lag_level)| {
                    ReadyPeer { name: name.to_owned(), connection_count, lag_level }
                });
            let mut drain = create_drain(10, &[]);
            drain.peer_loads = Some(select_targets(peers.collect()));
            assert_eq!(drain.start_moves(Instant::now()).1.as_deref(), Some(expected_name), "{lag_levels:?}");
        }
    }

    /// A gateway learns of a ready peer by gossip, and by a poll every 250 ms.
    #[test]
    fn move_connections_to_a_peer_that_is_reported_just_after_the_start() {
        let (mut connections, now) = (SlotMap::<ConnectionId, ()>::default(), Instant::now());
        let ids = vec![connections.insert(())];
        let mut drain = Drain::new(ids.clone(), false);
        drain.start_moves(now);
        drain.peer_loads = Some(BTreeMap::from([("a".to_owned(), 0)]));
        assert_eq!(
            drain.start_moves(now + Duration::from_millis(300)),
            (ids, Some("a".to_owned())),
            "T6: a drain does not wait for a gateway that has just become ready"
        );
    }

    #[test]
    fn start_further_moves_only_as_earlier_ones_finish_or_time_out() {
        let (mut drain, now) = (create_drain(2000, &[("a", 0)]), Instant::now());
        let start_all_moves = |drain: &mut Drain| Vec::from_iter((0..100).flat_map(|_| drain.start_moves(now).0));
        let ids = start_all_moves(&mut drain);
        assert_eq!(ids.len(), 500);
        assert_eq!(drain.take_failed_moves(|id| !ids[..30].contains(&id), now), []);
        assert_eq!(start_all_moves(&mut drain).len(), 30);
        assert_eq!(drain.take_failed_moves(|_| true, now + MOVE_TIMEOUT).len(), 500);
        assert_eq!(start_all_moves(&mut drain).len(), 500);
    }
}

//! The order and the delays of a client's attempts to connect, as in the TypeScript client: the gateways of the newest
//! `route` message, and then each of its URLs in turn.

use std::collections::VecDeque;
use std::time::Duration;

use rand::seq::SliceRandom;
use serde::Deserialize;

const BACKOFF_INITIAL: Duration = Duration::from_secs(1);
const BACKOFF_MAX: Duration = Duration::from_secs(15);
/// A handshake of this age is joined by one with the next gateway, until this many attempts have failed.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const HEDGED_FAILURE_COUNT_MAX: u32 = 6;

/// The members of a `route` message.
#[derive(Deserialize)]
pub(crate) struct Route {
    gateways: Vec<RouteEntry>,
    #[serde(default, rename = "move")]
    should_move: bool,
}

#[derive(Deserialize)]
struct RouteEntry {
    name: String,
    host: Option<String>,
}

/// Where and how to connect.
pub(crate) struct Attempt {
    pub url_index: usize,
    /// Lets a load balancer choose that gateway.
    pub gateway_name: Option<String>,
    /// How often all gateways have failed.
    pub round_count: u32,
    /// The member of `hello`.
    pub move_count: u32,
}

#[derive(Default)]
pub(crate) struct GatewayOrder {
    /// The least recently tried one first. Empty before the first attempt.
    url_indexes: VecDeque<u16>,
    route: Vec<RouteEntry>,
    /// The first entry of `route` that has not been tried.
    route_index: usize,
    failure_count: u32,
    move_count: u32,
    /// Whether the current connection's gateway has asked for a move.
    pub is_move_requested: bool,
}

impl GatewayOrder {
    pub fn set_route(&mut self, route: Route) {
        self.route = route.gateways;
        self.restore_route();
        self.move_count += u32::from(route.should_move && !self.is_move_requested);
        self.is_move_requested |= route.should_move;
    }

    pub fn restore_route(&mut self) {
        self.route_index = 0;
    }

    /// Returns `None` if the next URL is in `busy_url_indexes`. A single URL is taken for a load balancer that reaches every gateway.
    pub fn take_attempt(&mut self, urls: &[String], busy_url_indexes: &[usize]) -> Option<Attempt> {
        if self.url_indexes.is_empty() {
            self.url_indexes.extend(0..urls.len() as u16);
            self.url_indexes.make_contiguous().shuffle(&mut rand::rng());
        }
        let target =
            self.route.iter().enumerate().skip(self.route_index).find_map(|(index, RouteEntry { host, .. })| {
                let is_match =
                    |it: &u16| urls.len() == 1 || urls[usize::from(*it)].split('/').nth(2) == host.as_deref();
                Some((self.url_indexes.iter().position(is_match)?, index))
            });
        let (rank, route_index) = target.unzip();
        if busy_url_indexes.contains(&self.url_indexes[rank.unwrap_or(0)].into()) {
            return None;
        }
        self.route_index = route_index.map_or(self.route.len(), |index| index + 1);
        let gateway_name = route_index.map(|index| self.route[index].name.clone());
        let url_index = self.url_indexes.remove(rank.unwrap_or(0)).expect("`urls` is not empty");
        self.url_indexes.push_back(url_index);
        Some(Attempt {
            url_index: url_index.into(),
            gateway_name,
            round_count: self.count_rounds(),
            move_count: self.move_count,
        })
    }

    /// Returns how long after the start of a handshake the next one starts beside it.
    pub fn get_hedge_delay(&self) -> Option<Duration> {
        (self.failure_count < HEDGED_FAILURE_COUNT_MAX).then_some(HEDGE_DELAY)
    }

    /// Returns the delay before the next attempt: with full jitter, and doubled each time that all gateways have failed.
    pub fn record_failure(&mut self) -> Duration {
        let delay_max = BACKOFF_INITIAL.saturating_mul(1 << self.count_rounds().min(8)).min(BACKOFF_MAX);
        self.failure_count += u32::from(!self.is_move_requested);
        delay_max.mul_f64(rand::random())
    }

    /// As `record_failure`, without a delay in the first round.
    pub fn record_timeout(&mut self) -> Duration {
        let round_count = self.count_rounds();
        self.record_failure() * round_count.min(1)
    }

    pub fn record_success(&mut self) {
        self.failure_count = 0;
    }

    pub fn count_rounds(&self) -> u32 {
        self.failure_count / self.url_indexes.len().max(1) as u32
    }
}

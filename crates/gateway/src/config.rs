//! The limits and pacing of a gateway.

use std::time::Duration;

use clap::Args;
use livejoin_cluster::MemoryPool;

const DEFAULT: GatewayConfig = GatewayConfig {
    max_connections: 16_384,
    max_subject_connections: None,
    max_unsent_bytes: 1 << 30,
    max_subscriptions: 256,
    max_message_bytes: 256 << 10,
    max_request_rate: 200,
    min_update_interval_ms: 0,
    max_reset_delay_ms: 700,
    max_fetches_in_flight: 128,
    max_view_buffer_bytes: 1 << 20,
    max_buffer_bytes: 256 << 20,
    cache_results: false,
    no_affinity: false,
};

#[derive(Args, Clone, Copy, Debug)]
#[command(next_help_heading = "Limits")]
pub struct GatewayConfig {
    /// WebSockets and one-shot queries at a time; further ones get status 503
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT.max_connections)]
    pub max_connections: usize,

    /// Connections of one token subject; by default as many as remain free, so at most half of --max-connections
    #[arg(long, value_name = "COUNT")]
    pub max_subject_connections: Option<usize>,

    /// Results that clients have not read yet; one token subject may hold as much as remains free
    #[arg(long, value_name = "BYTES", default_value_t = DEFAULT.max_unsent_bytes)]
    pub max_unsent_bytes: usize,

    /// Subscriptions per connection
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT.max_subscriptions)]
    pub max_subscriptions: usize,

    /// Size of a client's message or request body
    #[arg(long, value_name = "BYTES", default_value_t = DEFAULT.max_message_bytes)]
    pub max_message_bytes: usize,

    /// Requests per second and connection, averaged over 5 s; each entry of a `subscribe` counts as one
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT.max_request_rate)]
    pub max_request_rate: u32,

    /// Shortest time between two updates of one connection; a change on a quiet connection is sent at once
    // The commit interval already limits the rate. Pacing saves messages, but its timers cost as much CPU as they do.
    // Raise it for clients that are slow to render. See journal/gateway-fan-out.md.
    #[arg(long, env = "LIVEJOIN_MIN_UPDATE_INTERVAL_MS", value_name = "MILLISECONDS")]
    #[arg(default_value_t = DEFAULT.min_update_interval_ms)]
    pub min_update_interval_ms: u16,

    /// Time over which a large burst of resets is spread, so that the network does not drop its packets
    #[arg(long, value_name = "MILLISECONDS", default_value_t = DEFAULT.max_reset_delay_ms)]
    pub max_reset_delay_ms: u16,

    /// First results and resumes that one engine computes at a time; further ones wait in the gateway
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT.max_fetches_in_flight)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub max_fetches_in_flight: u16,

    /// Deltas of one view held for stalled connections; beyond it they later fetch one difference
    #[arg(long, value_name = "BYTES", default_value_t = DEFAULT.max_view_buffer_bytes)]
    pub max_view_buffer_bytes: usize,

    /// The same limit over all views; --cache-results holds at most as much again
    #[arg(long, value_name = "BYTES", default_value_t = DEFAULT.max_buffer_bytes)]
    pub max_buffer_bytes: usize,

    /// Keep each open view's whole result until it changes, and answer new subscriptions from it
    // Saves the fetch when a view is already open on this gateway. Off because few are, unless a team's tabs are routed
    // to one gateway, and it holds the results in memory. Turn it on for large, rarely changing, widely shared views.
    // See journal/gateway-result-cache.md.
    #[arg(long, env = "LIVEJOIN_CACHE_RESULTS")]
    pub cache_results: bool,

    /// Serve each new tab here, instead of sending it to the gateway that has its partition's other tabs
    #[arg(long, env = "LIVEJOIN_NO_AFFINITY")]
    pub no_affinity: bool,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        DEFAULT
    }
}

impl GatewayConfig {
    /// Lowers the limit on unsent results to its share of `pool`.
    pub(crate) fn fit_buffers(self, pool: &MemoryPool) -> Self {
        Self { max_unsent_bytes: self.max_unsent_bytes.min(pool.get_capacity_bytes() / 2), ..self }
    }

    pub(crate) fn get_update_interval(&self) -> Duration {
        Duration::from_millis(self.min_update_interval_ms.into())
    }
}

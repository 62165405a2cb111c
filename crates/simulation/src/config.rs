//! The size, limits and load of a simulated cluster.

use std::time::Duration;

use livejoin_cluster::MemoryPool;
use livejoin_dataflow::Limits;
use livejoin_gateway::GatewayConfig;
use livejoin_test_network::Conditions;
use livejoin_writer::FanOutLimits;
use rand::Rng;
use rand::seq::IndexedRandom;

/// What the nodes with the role of a primary are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Upstream {
    /// Simulated primaries
    Primary,
    /// PostgreSQL sources, which follow a modeled server
    Postgres,
}

#[derive(Clone, Debug)]
pub struct SimulationConfig {
    pub upstream: Upstream,
    pub log_server_count: usize,
    pub primary_count: usize,
    pub engine_count: usize,
    pub gateway_count: usize,
    pub shard_count: u32,
    pub partition_count: u32,
    pub team_count: i64,
    pub tab_count: usize,
    /// Whether clients also choose the queries that read routings or the time.
    pub has_routed_views: bool,
    pub fan_out_limits: FanOutLimits,
    /// If set, engines load the further columns of any table before a deploy, which is approved at the next multiple of this interval.
    pub approval_interval: Option<Duration>,
    /// Transactions arrive in bursts, so that a record covers several commits.
    pub bursts_per_second: f64,
    /// How often each tab subscribes, unsubscribes, syncs, queries or reconnects.
    pub tab_actions_per_second: f64,
    pub conditions: Conditions,
    /// The longest time that a node is busy after a round of work, during which its input accumulates.
    pub busy_duration_max: Duration,
    /// The time that an engine is busy for each row that a round of work has indexed or processed.
    pub engine_row_duration: Duration,
    pub disk_delay_max: Duration,
    pub retention: Duration,
    pub flush_bytes: usize,
    pub record_bytes_max: usize,
    pub undo_bytes_max: usize,
    pub history_bytes_max: usize,
    /// An engine pauses its inputs while more changes await its disk. If absent, it follows `history_bytes_max`.
    pub unwritten_bytes_max: Option<usize>,
    pub pending_bytes_max: usize,
    pub standby_interval: Duration,
    /// The memory of the concurrent evaluations of resumes.
    pub resume_bytes_max: Option<usize>,
    /// That of a PostgreSQL source. With `None`, the seed of each process selects it.
    pub transaction_bytes_max: Option<usize>,
    /// The pool of the engines that start from now on, which they share. If absent, each has the default pool.
    pub engine_memory_pool: Option<MemoryPool>,
    /// The probability that an engine starts without a store.
    pub in_memory_probability: f64,
    /// Results are small here, so only a low limit gives tenants lanes of their own.
    pub shared_work_max: usize,
    /// With 0, a view skips records whenever it has several to process.
    pub skip_gain_min: usize,
    pub partition_views_max: usize,
    /// If absent, each engine draws its own.
    pub slice_rows_max: Option<usize>,
    pub gateway: GatewayConfig,
}

impl Default for SimulationConfig {
    /// Has the product's default limits.
    fn default() -> Self {
        Self {
            upstream: Upstream::Primary,
            log_server_count: 3,
            primary_count: 2,
            engine_count: 3,
            gateway_count: 2,
            shard_count: 8,
            partition_count: 4,
            team_count: 4,
            tab_count: 6,
            has_routed_views: false,
            fan_out_limits: FanOutLimits::default(),
            approval_interval: None,
            bursts_per_second: 20.0,
            tab_actions_per_second: 0.0,
            conditions: Conditions::default(),
            busy_duration_max: Duration::from_micros(100),
            engine_row_duration: Duration::ZERO,
            disk_delay_max: Duration::from_millis(2),
            retention: Duration::from_secs(360),
            flush_bytes: 32 << 20,
            record_bytes_max: 64 << 20,
            undo_bytes_max: 128 << 20,
            history_bytes_max: 256 << 20,
            unwritten_bytes_max: None,
            resume_bytes_max: None,
            transaction_bytes_max: None,
            engine_memory_pool: None,
            pending_bytes_max: 256 << 20,
            standby_interval: livejoin_engine::STANDBY_INTERVAL,
            in_memory_probability: 0.25,
            shared_work_max: Limits::default().shared_work_max,
            skip_gain_min: Limits::default().skip_gain_min,
            partition_views_max: Limits::default().partition_views_max,
            slice_rows_max: None,
            gateway: GatewayConfig::default(),
        }
    }
}

impl SimulationConfig {
    /// Makes each limit either the default or so low that a few seconds of load reach it.
    pub fn generate(random: &mut impl Rng) -> Self {
        let default = Self::default();
        let convert_ms = Duration::from_millis;
        let shared_work_max = choose_value(random, &[4, 16, 64, default.shared_work_max]);
        Self {
            upstream: default.upstream,
            log_server_count: choose_value(random, &[3, 3, 5]),
            primary_count: choose_value(random, &[1, 2, 2, 2]),
            engine_count: random.random_range(1..=4),
            gateway_count: random.random_range(1..=3),
            shard_count: choose_value(random, &[1, 5, 8, 8]),
            partition_count: choose_value(random, &[1, 3, 6]),
            team_count: random.random_range(2..=5),
            tab_count: random.random_range(2..=6),
            has_routed_views: true,
            fan_out_limits: generate_fan_out_limits(random),
            approval_interval: [4, 64].contains(&shared_work_max).then_some(convert_ms(1500)),
            bursts_per_second: choose_value(random, &[1.0, 5.0, 15.0, 30.0]),
            tab_actions_per_second: choose_value(random, &[0.1, 0.5, 3.0]),
            conditions: Conditions {
                delay_max: convert_ms(choose_value(random, &[0, 1, 5, 20])),
                long_delay_probability: choose_value(random, &[0.0, 0.002, 0.02]),
                frame_fault_probability: 0.0,
                queued_bytes_factor: choose_value(random, &[1, 1, 20_000]),
            },
            busy_duration_max: Duration::from_micros(choose_value(random, &[100, 1000, 5000])),
            engine_row_duration: default.engine_row_duration,
            disk_delay_max: convert_ms(choose_value(random, &[1, 5, 40])),
            retention: choose_value(random, &[convert_ms(1500), convert_ms(4000), default.retention]),
            flush_bytes: choose_value(random, &[3000, 20_000, default.flush_bytes]),
            record_bytes_max: choose_value(random, &[3000, 20_000, default.record_bytes_max]),
            undo_bytes_max: choose_value(random, &[0, 2000, default.undo_bytes_max]),
            history_bytes_max: choose_value(random, &[500, 5000, default.history_bytes_max]),
            unwritten_bytes_max: None,
            resume_bytes_max: None,
            transaction_bytes_max: None,
            engine_memory_pool: None,
            pending_bytes_max: choose_value(random, &[1000, 10_000, default.pending_bytes_max]),
            in_memory_probability: default.in_memory_probability,
            shared_work_max,
            skip_gain_min: if shared_work_max == 16 { 0 } else { default.skip_gain_min },
            partition_views_max: if shared_work_max == 64 { 1 } else { default.partition_views_max },
            standby_interval: if shared_work_max == 4 { convert_ms(50) } else { default.standby_interval },
            slice_rows_max: None,
            gateway: GatewayConfig {
                min_update_interval_ms: choose_value(random, &[0, 4, 100]),
                max_fetches_in_flight: choose_value(random, &[2, 128]),
                max_view_buffer_bytes: choose_value(random, &[300, default.gateway.max_view_buffer_bytes]),
                max_buffer_bytes: choose_value(random, &[3000, default.gateway.max_buffer_bytes]),
                ..default.gateway
            },
        }
    }
}

pub(crate) fn choose_value<Value: Copy>(random: &mut impl Rng, values: &[Value]) -> Value {
    *values.choose(random).expect("values is not empty")
}

/// With low limits, a fan-out routing is built while its table grows, and may then be rejected or overflow.
fn generate_fan_out_limits(random: &mut impl Rng) -> FanOutLimits {
    let low_limits = FanOutLimits {
        row_count_min: choose_value(random, &[1, 3]),
        referrers_per_row_max: 100,
        work_per_lookup: choose_value(random, &[2, 6]),
        burst_work_max: choose_value(random, &[3, 20]),
        ..FanOutLimits::UNLIMITED
    };
    choose_value(random, &[FanOutLimits::UNLIMITED, low_limits])
}

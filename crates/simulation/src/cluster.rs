//! The real state machines on simulated hosts. A host runs when input arrives, a disk job ends or a deadline passes.

use std::ops::Range;
use std::time::Duration;

use livejoin_cluster::{Environment, Node, Priority, Reservation, Role};
use livejoin_dataflow::Limits;
use livejoin_engine::{Engine, EngineConfig, EngineMetrics, StorageConfig};
use livejoin_gateway::{Authenticator, Gateway, GatewayMetrics};
use livejoin_log::{LogConfig, LogError, LogMetrics, LogServer, MemoryDisk};
use livejoin_postgres::simulated::{SimulatedSource, SimulatedSourceConfig};
use livejoin_primary::{Primary, PrimaryConfig, PrimaryMetrics};
use livejoin_protocol::Address;
use livejoin_protocol::record::LogTopology;
use livejoin_store::{Store, StoreConfig};
use livejoin_test_network::{Endpoint, Network, get_address};
use livejoin_writer::{ApprovalConfig, FanOutLimits};
use prometheus_client::registry::Registry;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::client::{JWT_SECRET, Sockets};
use crate::model::Variant;
use crate::postgres::{Server, SourceProcess};
use crate::work_meter::WorkMeter;
use crate::{SimulationConfig, Upstream};

const BUSY_DURATION_MIN: Duration = Duration::from_micros(20);
/// A writer runs at least once in this time.
const APPROVAL_WINDOW: Duration = Duration::from_millis(200);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

pub enum Process {
    Log(Box<LogServer>),
    Primary(Box<Primary>),
    Source(Box<SourceProcess>),
    Engine(Box<Engine>),
    Gateway(Box<Gateway<Sockets>>),
}

impl Process {
    pub fn get_node_mut(&mut self) -> &mut dyn Node {
        match self {
            Self::Log(node) => node.as_mut(),
            Self::Primary(node) => node.as_mut(),
            Self::Source(process) => &mut process.source,
            Self::Engine(node) => node.as_mut(),
            Self::Gateway(node) => node.as_mut(),
        }
    }
}

pub struct Host {
    pub name: String,
    pub role: Role,
    pub process: Option<Process>,
    /// Counts the starts of the process.
    pub start_count: u64,
    pub is_paused: bool,
    /// Whether the process has been ready since its start.
    pub has_been_ready: bool,
    /// Present while the process is draining.
    pub drain_deadline: Option<Duration>,
    pub disk: MemoryDisk,
    pub is_disk_stalled: bool,
    /// Whether the process can read its files without a job, unless the disk is stalled or slow.
    has_page_cache: bool,
    pub log_metrics: LogMetrics,
    disk_job_time: Option<Duration>,
    poll_time: Duration,
    busy_until: Duration,
    work_meter: WorkMeter,
}

pub struct Cluster {
    pub config: SimulationConfig,
    pub network: Network,
    /// Indexed by node: log servers, primaries, engines, gateways.
    pub hosts: Vec<Host>,
    /// Idle unless the upstream is PostgreSQL.
    pub postgres: Server,
    /// Shared by all engines.
    pub engine_metrics: EngineMetrics,
    /// Shared by all gateways.
    pub gateway_metrics: GatewayMetrics,
}

impl Cluster {
    /// Applies to the running writers. Those that start later take the limits of `config`.
    pub fn set_fan_out_limits(&mut self, limits: FanOutLimits) {
        for host in &mut self.hosts {
            match &mut host.process {
                Some(Process::Primary(primary)) => primary.set_fan_out_limits(limits),
                Some(Process::Source(process)) => process.source.set_fan_out_limits(limits),
                _ => {}
            }
        }
    }

    pub fn start(config: SimulationConfig, seed: u64) -> Self {
        let roles = [
            (Role::Log, config.log_server_count),
            (Role::Primary, config.primary_count),
            (Role::Engine, config.engine_count),
            (Role::Gateway, config.gateway_count),
        ];
        let hosts: Vec<_> = roles
            .into_iter()
            .flat_map(|(role, count)| {
                (0..count).map(move |index| Host::new(format!("{}-{index}", role.get_name()), role))
            })
            .collect();
        let mut network = Network::new(seed, hosts.len(), config.conditions);
        network.sent_messages = Some(Vec::new());
        let gateway_metrics = GatewayMetrics::register(&mut Registry::default());
        let mut cluster = Self {
            config,
            network,
            hosts,
            postgres: Server::default(),
            engine_metrics: EngineMetrics::default(),
            gateway_metrics,
        };
        (0..cluster.hosts.len()).for_each(|node| cluster.start_process(node).expect("an empty disk opens"));
        cluster
    }

    pub fn list_nodes(&self, role: Role) -> Range<usize> {
        let start = self.hosts.iter().position(|host| host.role == role).expect("every role has a host");
        start..start + self.hosts[start..].iter().take_while(|host| host.role == role).count()
    }

    pub fn choose_node(&mut self, role: Role) -> usize {
        let nodes = self.list_nodes(role);
        self.network.random.random_range(nodes)
    }

    pub fn get_topology(&self) -> LogTopology {
        LogTopology { servers: self.list_log_addresses(), shard_count: self.config.shard_count }
    }

    fn list_log_addresses(&self) -> Vec<Address> {
        self.list_nodes(Role::Log).map(get_address).collect()
    }

    pub fn start_process(&mut self, node: usize) -> Result<(), LogError> {
        let process = self.create_process(node)?;
        let host = &mut self.hosts[node];
        (host.process, host.poll_time) = (Some(process), self.network.now);
        host.start_count += 1;
        self.network.connect_node(node);
        Ok(())
    }

    fn create_process(&mut self, node: usize) -> Result<Process, LogError> {
        let (config, host, log_servers) = (&self.config, &self.hosts[node], self.list_log_addresses());
        let (name, seed) = (host.name.clone(), self.network.random.random());
        let SimulationConfig { retention, flush_bytes, record_bytes_max, undo_bytes_max, .. } = *config;
        let SimulationConfig { history_bytes_max, pending_bytes_max, .. } = *config;
        let approval_config = config.approval_interval.map(|_| ApprovalConfig { preloaded_row_count_min: 0 });
        Ok(match host.role {
            Role::Log => {
                let default = LogConfig::new(self.get_topology(), node);
                let config = LogConfig { retention, flush_bytes, record_bytes_max, ..default };
                let random = &mut self.network.random;
                Process::Log(LogServer::open(config, host.disk.clone(), host.log_metrics.clone(), random)?.into())
            }
            Role::Primary if config.upstream == Upstream::Postgres => {
                let directory = Variant::default().create_upstream_source(config.partition_count);
                // The low limits make transactions of a few rows count as large.
                let transaction_bytes_max =
                    config.transaction_bytes_max.unwrap_or([300, 1000, 64 << 20][seed as usize % 3]);
                let disk = Box::new(host.disk.clone());
                let source_config =
                    SimulatedSourceConfig { name, log_servers, seed, directory, transaction_bytes_max, disk };
                let mut source = SimulatedSource::new(source_config);
                source.set_fan_out_limits(config.fan_out_limits);
                source.approval_config = approval_config;
                Process::Source(SourceProcess::new(source, StdRng::seed_from_u64(seed)).into())
            }
            Role::Primary => {
                let source = Variant::default().create_source(config.partition_count);
                let primary_config =
                    PrimaryConfig { undo_bytes_max, ..PrimaryConfig::new(name, log_servers, source, seed) };
                let mut primary = Primary::new(primary_config, PrimaryMetrics::default());
                primary.set_fan_out_limits(config.fan_out_limits);
                approval_config.into_iter().for_each(|config| primary.enable_approvals(config, |_| false));
                Process::Primary(primary.into())
            }
            Role::Engine => {
                // Results are small here, so only short slices make engines yield within them.
                let slice_rows_max = config.slice_rows_max.unwrap_or([1, 3, 1024][seed as usize % 3]);
                let SimulationConfig { shared_work_max, skip_gain_min, partition_views_max, .. } = *config;
                let dense_read_work_max = shared_work_max / 16;
                let limits = Limits {
                    slice_rows_max,
                    shared_work_max,
                    skip_gain_min,
                    dense_read_work_max,
                    partition_views_max,
                    ..Limits::default()
                };
                // Rows are merged and evicted as early as possible, so that views keep reading them again.
                let merge_delay = Duration::from_millis([0, 500][seed as usize / 3 % 2]);
                let passive_delay = Duration::from_millis([100, 2000][seed as usize / 24 % 2]);
                let storage = StorageConfig {
                    cache_bytes: 0,
                    passive_delay,
                    merge_delay,
                    unmerged_bytes_max: history_bytes_max,
                    unwritten_bytes_max: config.unwritten_bytes_max.unwrap_or(history_bytes_max.max(500)),
                    queued_bytes_max: 500,
                    resume_bytes_max: config.resume_bytes_max.unwrap_or(usize::MAX),
                };
                let is_in_memory = ((seed / 6 % 4) as f64) < 4.0 * config.in_memory_probability;
                let store =
                    (!is_in_memory).then(|| Store::new(Box::new(host.disk.clone()), create_small_store_config()));
                let config = EngineConfig {
                    name,
                    log_servers,
                    seed,
                    history_bytes_max,
                    standby_interval: config.standby_interval,
                    pending_bytes_max,
                    limits,
                    memory_pool: config.engine_memory_pool.clone().unwrap_or_default(),
                    storage,
                };
                self.hosts[node].has_page_cache = seed / 48 % 2 == 0;
                Process::Engine(Engine::new(config, store, self.engine_metrics.clone()).into())
            }
            Role::Gateway => {
                let mut authenticator = Authenticator::new(Vec::new(), Vec::new());
                authenticator.add_secret(JWT_SECRET).expect("the secret is long enough");
                let (metrics, now) = (self.gateway_metrics.clone(), self.network.get_endpoint(node).get_time());
                let gateway = Gateway::new(config.gateway, authenticator, metrics, Sockets::default(), seed, now);
                Process::Gateway(gateway.into())
            }
        })
    }

    /// Ends the process of `node`, and loses or tears the writes that its disk has not finished.
    pub fn crash_process(&mut self, node: usize, is_power_loss: bool) {
        let host = &mut self.hosts[node];
        let (disk, start_count) = (host.disk.clone(), host.start_count);
        *host = Host { disk, start_count, ..Host::new(host.name.clone(), host.role) };
        host.disk.crash(&mut self.network.random);
        self.network.disconnect_node(node, is_power_loss);
    }

    /// Also ends the delay of the job that is running.
    pub fn remove_disk_limits(&mut self, node: usize) {
        let (host, latest_time) = (&mut self.hosts[node], self.network.now + self.config.disk_delay_max);
        host.disk.set_limits(None);
        host.disk_job_time = host.disk_job_time.map(|time| time.min(latest_time));
    }

    /// Returns the log server that leads in the highest term.
    pub fn find_log_leader(&self) -> Option<usize> {
        let is_leader =
            |node: &usize| matches!(&self.hosts[*node].process, Some(Process::Log(server)) if server.is_leader());
        self.list_nodes(Role::Log).filter(is_leader).max_by_key(|node| self.hosts[*node].log_metrics.term.get())
    }

    pub fn drain_process(&mut self, node: usize) {
        if self.hosts[node].drain_deadline.is_none()
            && let Some((process, mut endpoint)) = self.access_process(node)
        {
            process.get_node_mut().start_draining(&mut endpoint);
            self.hosts[node].drain_deadline = Some(self.network.now + DRAIN_TIMEOUT);
        }
    }

    /// Leaves no running engine memory for work of `priority`, until the reservations are dropped.
    pub fn exhaust_engine_memory(&mut self, priority: Priority) -> Vec<Reservation> {
        let nodes = self.list_nodes(Role::Engine);
        let reserve_free_bytes = |node| {
            let (Process::Engine(engine), _) = self.access_process(node)? else { unreachable!("{node} is an engine") };
            let pool = engine.get_memory_pool();
            Some(pool.reserve_bytes(pool.get_free_bytes(priority)))
        };
        nodes.filter_map(reserve_free_bytes).collect()
    }

    /// Returns the process of `node` unless it is down or paused, and schedules the poll that follows any input.
    pub fn access_process(&mut self, node: usize) -> Option<(&mut Process, Endpoint<'_>)> {
        let host = Some(&mut self.hosts[node]).filter(|host| !host.is_paused)?;
        host.poll_time = self.network.now;
        Some((host.process.as_mut()?, self.network.get_endpoint(node)))
    }

    pub fn is_ready(&mut self, node: usize) -> bool {
        self.hosts[node].process.as_mut().is_some_and(|process| process.get_node_mut().is_ready())
    }

    /// Returns the host that runs next, and when.
    pub fn find_next_run(&self) -> Option<(Duration, usize)> {
        let running_hosts = self.hosts.iter().enumerate().filter(|(_, host)| host.process.is_some() && !host.is_paused);
        let get_run_time = |(node, host): (usize, &Host)| {
            let input_times =
                [self.network.get_next_arrival(node), host.disk_job_time.filter(|_| !host.is_disk_stalled)];
            (input_times.into_iter().flatten().fold(host.poll_time, Duration::min).max(host.busy_until), node)
        };
        running_hosts.map(get_run_time).min()
    }

    /// Applies the input of `node` and polls it.
    pub fn run_host(&mut self, node: usize) {
        self.approve_deploy(node);
        let (host, now) = (&mut self.hosts[node], self.network.now);
        let _span = tracing::error_span!("host", name = %host.name, ?now).entered();
        if let Some(Process::Source(process)) = &mut host.process {
            process.run_session(&self.network.get_endpoint(node), &mut self.postgres);
        }
        let state_machine = host.process.as_mut().expect("only a started host runs").get_node_mut();
        if !host.is_disk_stalled && host.disk_job_time.take_if(|time| *time <= now).is_some() {
            host.disk.run_job(self.network.random.random_range(0..host.disk.get_queued_job_count()));
        }
        host.disk.set_files_cached(host.has_page_cache && !host.is_disk_stalled);
        self.network.deliver_messages(node, state_machine);
        let mut endpoint = self.network.get_endpoint(node);
        host.poll_time = now + state_machine.poll(&mut endpoint).saturating_duration_since(endpoint.get_time());
        host.has_been_ready |= state_machine.is_ready();
        let mut work_duration = Duration::ZERO;
        if host.role == Role::Engine && !self.config.engine_row_duration.is_zero() {
            let row_count = host.work_meter.count_new_rows(&state_machine.get_status(&endpoint));
            work_duration = self.config.engine_row_duration * row_count;
        }
        let random = &mut self.network.random;
        host.busy_until = now + work_duration + random.random_range(BUSY_DURATION_MIN..=self.config.busy_duration_max);
        if host.disk_job_time.is_none() && host.disk.get_queued_job_count() > 0 {
            let delay = host.disk.get_job_delay() + random.random_range(Duration::ZERO..=self.config.disk_delay_max);
            host.disk_job_time = Some(now + delay);
        }
        if host.drain_deadline.is_some_and(|deadline| deadline <= now || state_machine.is_drained()) {
            self.crash_process(node, false);
        } else if let Some(Process::Log(server)) = &host.process
            && let Some(failure) = server.get_failure()
        {
            let is_disk_full =
                matches!(failure, LogError::Io { cause, .. } if cause.kind() == std::io::ErrorKind::StorageFull);
            assert!(is_disk_full, "{} failed: {failure}", host.name);
            self.crash_process(node, false);
        }
    }

    /// Does the work of a writer's I/O shell, with a timer instead of the engines' reports.
    fn approve_deploy(&mut self, node: usize) {
        let Some(interval) = self.config.approval_interval else { return };
        if self.network.now.as_millis() % interval.as_millis() >= APPROVAL_WINDOW.as_millis() {
            return;
        }
        match &mut self.hosts[node].process {
            Some(Process::Primary(primary)) => {
                if let Some(deploy) = primary.take_prepared_deploy() {
                    primary.answer_prepared_deploy(deploy.version, Ok(()));
                }
            }
            Some(Process::Source(process)) => process.source.approve_deploy(&self.network.get_endpoint(node)),
            _ => {}
        }
    }

    /// Returns null while the process is down.
    pub fn get_status(&mut self, node: usize) -> serde_json::Value {
        let state_machine = self.hosts[node].process.as_mut().map(Process::get_node_mut);
        state_machine.map(|it| it.get_status(&self.network.get_endpoint(node))).unwrap_or_default()
    }

    pub fn describe_hosts(&mut self) -> String {
        let nodes = 0..self.hosts.len();
        let describe_host = |node: usize| {
            let (is_ready, status) = (self.is_ready(node), self.get_status(node));
            format!("{}: is_ready={is_ready} {status}\n", self.hosts[node].name)
        };
        nodes.map(describe_host).collect()
    }
}

impl Host {
    fn new(name: String, role: Role) -> Self {
        Self {
            name,
            role,
            process: None,
            start_count: 0,
            is_paused: false,
            has_been_ready: false,
            drain_deadline: None,
            disk: MemoryDisk::default(),
            is_disk_stalled: false,
            has_page_cache: false,
            log_metrics: LogMetrics::default(),
            disk_job_time: None,
            poll_time: Duration::ZERO,
            busy_until: Duration::ZERO,
            work_meter: WorkMeter::default(),
        }
    }
}

/// Makes the few rows of a simulation span several blocks, sorted chunks and layers.
fn create_small_store_config() -> StoreConfig {
    StoreConfig {
        block_bytes: 128,
        cache_bytes: 4096,
        open_file_count_max: 8,
        sorted_bytes_max: 1024,
        small_layer_bytes_max: 256,
        merged_bytes_max: 2048,
        large_row_count_min: 5,
        compressed_row_count_min: 60,
        manifest_interval: Duration::from_millis(100),
        ..StoreConfig::default()
    }
}

//! Log servers, two writers and one reader per server, advanced in steps of one millisecond.
//!
//! Nodes are numbered: the servers, then their readers, then the writers, and then a replacement.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, Node};
use livejoin_log::{FileSystem, LogConfig, LogError, LogMetrics, LogServer, MemoryDisk};
use livejoin_protocol::reader::LoadOutcome;
use livejoin_protocol::record::LogTopology;
use rand::Rng;

use crate::model::Model;
use crate::reader::Reader;
use crate::writer::Writer;
use livejoin_test_network::{Conditions, Endpoint, Network, get_address};

/// Contents by file name.
pub type Files = BTreeMap<String, Vec<u8>>;

pub struct Host {
    pub config: LogConfig,
    pub disk: MemoryDisk,
    pub metrics: LogMetrics,
    pub server: Option<LogServer>,
    /// Whether the disk's jobs wait.
    pub is_disk_stalled: bool,
    /// Since when the disk has worked on its next job.
    job_started_at: Duration,
    deadline: Instant,
}

pub struct Cluster {
    pub network: Network,
    pub model: Model,
    pub hosts: Vec<Host>,
    /// A further machine, which has the server index of one of `hosts`.
    pub replacement: Option<Host>,
    pub readers: Vec<Reader>,
    pub writers: Vec<Writer>,
    pub paused_nodes: BTreeSet<usize>,
}

impl Cluster {
    /// Uses limits so low that a few seconds cover flushes, compaction and trimming.
    pub fn start(seed: u64, server_count: usize) -> Self {
        Self::start_with_config(seed, server_count, |_| {})
    }

    pub fn start_with_config(seed: u64, server_count: usize, adjust_config: impl FnOnce(&mut LogConfig)) -> Self {
        let topology = LogTopology { servers: (0..server_count).map(get_address).collect(), shard_count: 5 };
        // Every message counts as large, so that pacing is exercised.
        let conditions = Conditions {
            delay_max: Duration::from_millis(2),
            long_delay_probability: 0.005,
            queued_bytes_factor: 4096,
            ..Conditions::default()
        };
        let mut network = Network::new(seed, 2 * server_count + 3, conditions);
        let deadline = network.get_endpoint(0).get_time();
        let mut limits = LogConfig {
            retention: Duration::from_millis(network.random.random_range(500..3000)),
            flush_bytes: network.random.random_range(2_000..20_000),
            record_bytes_max: network.random.random_range(2_000..60_000),
            ..LogConfig::new(topology.clone(), 0)
        };
        adjust_config(&mut limits);
        let build_host = |server_index| {
            let (config, (disk, metrics)) = (LogConfig { server_index, ..limits.clone() }, Default::default());
            Host {
                config,
                disk,
                metrics,
                server: None,
                is_disk_stalled: false,
                job_started_at: Duration::ZERO,
                deadline,
            }
        };
        let hosts = (0..server_count).map(build_host).collect();
        let readers = (0..server_count).map(|server| Reader::new(server, topology.clone())).collect();
        let writers = ["first", "second"].map(|name| Writer::new(name, topology.clone())).into();
        let mut cluster = Self {
            network,
            model: Model::default(),
            hosts,
            replacement: None,
            readers,
            writers,
            paused_nodes: BTreeSet::new(),
        };
        (0..server_count).for_each(|index| cluster.start_server(index).unwrap());
        cluster
    }

    pub fn get_writer_node(&self, index: usize) -> usize {
        2 * self.hosts.len() + index
    }

    pub fn start_server(&mut self, index: usize) -> Result<(), LogError> {
        let Host { config, disk, metrics, server, .. } = &mut self.hosts[index];
        *server = Some(LogServer::open(config.clone(), disk.clone(), metrics.clone(), &mut self.network.random)?);
        self.network.connect_node(index);
        Ok(())
    }

    pub fn get_replacement_node(&self) -> usize {
        self.get_writer_node(self.writers.len())
    }

    /// Starts or restarts the replacement of server `index`. Its disk is empty at first.
    pub fn start_replacement(&mut self, index: usize) {
        let (node, mut config) = (self.get_replacement_node(), self.hosts[index].config.clone());
        config.topology.servers[index] = get_address(node);
        let disk = self.replacement.take().map(|host| host.disk).unwrap_or_default();
        disk.crash(&mut self.network.random);
        self.network.disconnect_node(node, false);
        self.network.connect_node(node);
        let (metrics, deadline) = (LogMetrics::default(), self.hosts[index].deadline);
        let server =
            Some(LogServer::open(config.clone(), disk.clone(), metrics.clone(), &mut self.network.random).unwrap());
        self.replacement = Some(Host {
            config,
            disk,
            metrics,
            server,
            is_disk_stalled: false,
            job_started_at: Duration::ZERO,
            deadline,
        });
    }

    pub fn crash_server(&mut self, index: usize) {
        self.hosts[index].server = None;
        self.hosts[index].disk.crash(&mut self.network.random);
        self.network.disconnect_node(index, false);
    }

    pub fn list_files(&self, index: usize, prefix: &str) -> Vec<String> {
        self.hosts[index].disk.list_files().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
    }

    pub fn read_files(&self, index: usize, prefix: &str) -> Files {
        let read_file = |name: String| (name.clone(), self.hosts[index].disk.read_file(&name, 0, u64::MAX).unwrap());
        self.list_files(index, prefix).into_iter().map(read_file).collect()
    }

    pub fn is_ready(&self, index: usize) -> bool {
        self.hosts[index].server.as_ref().is_some_and(LogServer::is_ready)
    }

    pub fn get_failure(&self, index: usize) -> Option<String> {
        self.hosts[index].server.as_ref()?.get_failure().map(LogError::to_string)
    }

    pub fn find_leader(&self) -> Option<usize> {
        self.hosts.iter().position(|host| host.server.as_ref().is_some_and(LogServer::is_leader))
    }

    fn run_server(&mut self, node: usize) {
        let host = self.hosts.get_mut(node).or(self.replacement.as_mut());
        let Some(Host { disk, server: Some(server), is_disk_stalled, job_started_at, deadline, .. }) = host else {
            return;
        };
        let mut endpoint = Endpoint { network: &mut self.network, node };
        let mut has_input = false;
        let now = endpoint.network.now;
        if disk.get_queued_job_count() == 0 {
            *job_started_at = now;
        }
        while !*is_disk_stalled
            && disk.get_queued_job_count() > 0
            && *job_started_at + disk.get_job_delay() <= now
            && endpoint.network.random.random_ratio(1, 2)
        {
            disk.run_job(endpoint.network.random.random_range(0..disk.get_queued_job_count()));
            *job_started_at = now;
            has_input = true;
        }
        has_input |= endpoint.network.deliver_messages(node, server);
        if has_input || *deadline <= endpoint.get_time() {
            *deadline = server.poll(&mut endpoint);
        }
    }

    fn run_step(&mut self) {
        self.network.now += Duration::from_millis(1);
        let server_count = self.hosts.len();
        for node in 0..=self.get_replacement_node() {
            if self.paused_nodes.contains(&node) {
                continue;
            } else if node < server_count || node == self.get_replacement_node() {
                self.run_server(node);
            } else if let Some(reader) = self.readers.get_mut(node - server_count) {
                while let Some((_, message)) = self.network.receive_message(node) {
                    reader.handle_message(&mut self.model, message);
                }
                reader.run_step(&mut Endpoint { network: &mut self.network, node }, &self.model);
            } else {
                let writer = &mut self.writers[node - 2 * server_count];
                while let Some((link, message)) = self.network.receive_message(node) {
                    writer.handle_message(&mut self.model, link, message);
                }
                writer.run_step(&mut Endpoint { network: &mut self.network, node }, &mut self.model);
            }
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_step());
    }

    /// Returns the simulated milliseconds until `condition` held.
    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> u64 {
        for elapsed_ms in 0..30_000 {
            if condition(self) {
                return elapsed_ms;
            }
            self.run_step();
        }
        panic!("timed out; the servers report {:#?}", self.list_statuses());
    }

    pub fn list_statuses(&mut self) -> Vec<serde_json::Value> {
        let endpoint = Endpoint { network: &mut self.network, node: 0 };
        self.hosts.iter().flat_map(|host| &host.server).map(|server| server.get_status(&endpoint)).collect()
    }

    #[track_caller]
    pub fn wait_until_ready(&mut self) {
        self.run_until(|cluster| (0..cluster.hosts.len()).all(|index| cluster.is_ready(index)));
    }

    #[track_caller]
    pub fn wait_for_quarantine_removal(&mut self) {
        self.run_until(|cluster| {
            (0..cluster.hosts.len()).all(|index| cluster.list_files(index, "quarantine-").is_empty())
        });
    }

    #[track_caller]
    pub fn wait_for_commits(&mut self, record_count: u64) -> u64 {
        let target_index = self.model.get_head().index + record_count;
        self.run_until(|cluster| cluster.model.get_head().index >= target_index)
    }

    /// Returns the outcome of a checked load of all streams of `server` at record `index`.
    #[track_caller]
    pub fn load_streams(&mut self, server: usize, index: u64) -> LoadOutcome {
        self.readers[server].is_generating = false;
        self.run_until(|cluster| cluster.readers[server].is_idle());
        let mut endpoint = Endpoint { network: &mut self.network, node: self.hosts.len() + server };
        self.readers[server].load_streams(
            &mut endpoint,
            &self.model,
            index,
            self.model.get_point(index).version.position,
        );
        self.run_until(|cluster| cluster.readers[server].is_idle());
        self.readers[server].is_generating = true;
        *self.readers[server].load_outcomes.last().unwrap()
    }

    /// Waits until no record is in flight.
    #[track_caller]
    pub fn stop_writers(&mut self) {
        self.writers.iter_mut().for_each(|writer| writer.is_generating = false);
        self.run_until(|cluster| cluster.writers.iter().all(|writer| writer.in_flight.is_empty()));
        self.run_for(300);
    }

    /// Checks that the log accepts records, that every feed reaches the head, and that every replica holds all rows.
    #[track_caller]
    pub fn verify_convergence(&mut self) {
        self.wait_for_commits(20);
        self.stop_writers();
        let head = self.model.get_head();
        self.run_until(|cluster| {
            cluster.readers.iter().all(|reader| reader.resume.is_some_and(|(_, point)| point == head))
        });
        for server in 0..self.hosts.len() {
            // A load may be the first to find a corrupt block.
            let is_complete = (0..10).any(|_| {
                self.wait_until_ready();
                self.load_streams(server, head.index) == LoadOutcome::Complete
            });
            assert!(is_complete, "server {server} cannot load its streams: {:#?}", self.list_statuses());
        }
        self.writers.iter_mut().for_each(|writer| writer.is_generating = true);
    }
}

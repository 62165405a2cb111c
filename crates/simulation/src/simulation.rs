//! The event loop that joins the cluster, its clients and the model. A failed check panics.

use std::collections::BTreeMap;
use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_data::StreamId;
use livejoin_protocol::Message;
use livejoin_protocol::writer::WriterRequest;

use crate::client::{OneShotClient, Rules, Tab};
use crate::cluster::{Cluster, Process};
use crate::membership::Membership;
use crate::model::{History, View};
use crate::writers::Writers;
use crate::{SimulationConfig, Upstream, postgres};

/// Tabs, writers and membership act at this interval; nodes run at any time.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(10);

/// How long a cluster without faults may take for any step of its recovery.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub message_count: u64,
    pub byte_count: u64,
}

pub struct Simulation {
    pub cluster: Cluster,
    pub history: History,
    pub writers: Writers,
    pub tabs: Vec<Tab>,
    /// If present, every message between nodes is appended to it.
    pub recorded_messages: Option<Vec<Message>>,
    pub(crate) one_shot_client: OneShotClient,
    pub(crate) membership: Membership,
    /// The sum of all jumps of the log servers' monotonic clocks, by which retention may end early.
    pub(crate) skipped_retention: Duration,
    pub(crate) has_late_message: bool,
    pub(crate) log_liveness_check_count: u64,
    /// By the nodes of sender and recipient.
    traffic: BTreeMap<(usize, usize), Traffic>,
    next_tick_time: Duration,
}

impl Simulation {
    /// Starts every node. No transaction or subscription exists yet.
    pub fn new(config: SimulationConfig, seed: u64) -> Self {
        let mut cluster = Cluster::start(config, seed);
        let mut history = History::default();
        history.is_postgres = cluster.config.upstream == Upstream::Postgres;
        let create_tab = |_| Tab::new(View::generate_user_id(&mut cluster.network.random));
        Self {
            tabs: (0..cluster.config.tab_count).map(create_tab).collect(),
            cluster,
            history,
            writers: Writers::default(),
            recorded_messages: None,
            one_shot_client: OneShotClient::default(),
            membership: Membership::default(),
            skipped_retention: Duration::ZERO,
            has_late_message: false,
            log_liveness_check_count: 0,
            traffic: BTreeMap::new(),
            next_tick_time: Duration::ZERO,
        }
    }

    pub fn get_time(&self) -> Duration {
        self.cluster.network.now
    }

    /// Returns everything that nodes of role `sender` have sent to nodes of role `recipient`.
    pub fn get_traffic(&self, sender: Role, recipient: Role) -> Traffic {
        let get_role = |node: usize| self.cluster.hosts[node].role;
        let entries =
            self.traffic.iter().filter(|((from, to), _)| (get_role(*from), get_role(*to)) == (sender, recipient));
        entries.fold(Traffic::default(), |sum, (_, traffic)| Traffic {
            message_count: sum.message_count + traffic.message_count,
            byte_count: sum.byte_count + traffic.byte_count,
        })
    }

    /// Keeps the data of `streams` from engine `node`, as if their shards were unreachable.
    pub fn set_withheld_streams(&mut self, node: usize, streams: &[StreamId]) {
        if let Some((Process::Engine(engine), _)) = self.cluster.access_process(node) {
            engine.set_withheld_streams(streams.iter().copied());
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.get_time() + duration;
        while self.get_time() < end {
            self.run_tick();
        }
    }

    /// Runs until `find_unmet_condition` returns `None`, and panics with its last answer after `RECOVERY_TIMEOUT`.
    pub fn run_until_satisfied(&mut self, mut find_unmet_condition: impl FnMut(&mut Self) -> Option<String>) {
        let deadline = self.get_time() + RECOVERY_TIMEOUT;
        while let Some(condition) = find_unmet_condition(self) {
            assert!(self.get_time() < deadline, "no recovery: {condition}\n{}", self.cluster.describe_hosts());
            self.run_for(5 * TICK_INTERVAL);
        }
    }

    pub fn wait_until_ready(&mut self) {
        self.run_until_satisfied(|Self { cluster, .. }| {
            let node = (0..cluster.hosts.len()).find(|&node| !cluster.is_ready(node))?;
            Some(format!("{} is not ready", cluster.hosts[node].name))
        });
    }

    /// Stops the load, and checks that the log accepts a transaction and that every tab then shows the log's head:
    /// first by itself, and then at the head's very version when it asks for that.
    pub fn verify_convergence(&mut self) {
        self.writers.is_generating = false;
        self.cluster.config.tab_actions_per_second = 0.0;
        self.commit_last_transaction();
        self.wait_until_ready();
        self.run_until_satisfied(Self::find_stale_tab);
        let version = self.history.get_head().point.version;
        self.tabs.iter_mut().for_each(|tab| tab.request_sync(version));
        self.run_until_satisfied(Self::find_stale_tab);
    }

    fn commit_last_transaction(&mut self) {
        if self.history.is_postgres {
            let cluster = &mut self.cluster;
            postgres::commit_transaction(&mut cluster.postgres, cluster.config.team_count, &mut cluster.network.random);
            return self.run_until_satisfied(|it| postgres::find_source_lag(&it.cluster.postgres, &it.history));
        }
        self.writers.generate_transaction(&mut self.cluster, &mut self.history);
        self.run_until_satisfied(|it| {
            (it.writers.get_pending_count() > 0).then(|| "transactions are pending".to_owned())
        });
    }

    /// Returns why tab `index` does not show the log's head, if it does not.
    pub fn find_staleness(&self, index: usize) -> Option<String> {
        self.tabs[index].find_staleness(&self.create_rules(&self.history))
    }

    fn find_stale_tab(&mut self) -> Option<String> {
        (0..self.tabs.len()).find_map(|index| Some(format!("tab {index} is stale: {}", self.find_staleness(index)?)))
    }

    fn create_rules<'a>(&self, history: &'a History) -> Rules<'a> {
        Rules {
            history,
            now: self.get_time(),
            partition_count: self.cluster.config.partition_count,
            resume_window: self.cluster.config.retention.saturating_sub(self.skipped_retention),
            has_late_message: self.has_late_message,
        }
    }

    pub(crate) fn run_tick(&mut self) {
        self.next_tick_time += TICK_INTERVAL;
        while let Some((time, node)) = self.cluster.find_next_run().filter(|(time, _)| *time < self.next_tick_time) {
            self.cluster.network.now = time.max(self.get_time());
            self.cluster.run_host(node);
            let head_index = self.cluster.hosts[node].log_metrics.head_index.get() as usize;
            self.history.observe_applied_index(head_index, self.cluster.network.now);
            self.observe_messages();
        }
        self.cluster.network.now = self.next_tick_time;
        self.membership.run_tick(&mut self.cluster);
        match self.cluster.config.upstream {
            Upstream::Primary => self.writers.run_tick(&mut self.cluster, &mut self.history),
            Upstream::Postgres => postgres::run_load(&mut self.cluster, self.writers.is_generating),
        }
        let (rules, actions_per_second) =
            (self.create_rules(&self.history), self.cluster.config.tab_actions_per_second);
        for (index, tab) in self.tabs.iter_mut().enumerate() {
            let _span = tracing::error_span!("tab", index, now = ?rules.now).entered();
            tab.run_tick(&mut self.cluster, &rules, actions_per_second);
        }
        self.one_shot_client.run_tick(&mut self.cluster, &rules, actions_per_second);
        self.observe_messages();
    }

    fn observe_messages(&mut self) {
        let now = self.get_time();
        self.history.divergence_lsns.clone_from(&self.cluster.postgres.divergence_lsns);
        for sent in self.cluster.network.sent_messages.iter_mut().flat_map(|messages| messages.drain(..)) {
            if let Some(Process::Source(process)) = &self.cluster.hosts[sent.sender].process
                && let Message::WriterRequest(
                    WriterRequest::Append { record, .. }
                    | WriterRequest::AppendWhenStored(record)
                    | WriterRequest::AppendWithParts { record, .. },
                ) = &sent.message
                && let Some(state) = process.find_expected_state(&self.cluster.postgres, record.version)
            {
                self.history.upstream_states.entry(record.compute_point().hash).or_insert(state);
            }
            self.history.observe_message(&sent.message, now);
            let traffic = self.traffic.entry((sent.sender, sent.recipient)).or_default();
            traffic.message_count += 1;
            traffic.byte_count += sent.byte_count as u64;
            if let Some(messages) = &mut self.recorded_messages {
                messages.push(sent.message);
            }
        }
    }
}

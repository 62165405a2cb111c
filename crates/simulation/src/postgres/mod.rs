//! PostgreSQL as the cluster's upstream: a modeled server, its load, and its faults.

mod catalog;
mod connection;
mod pgoutput;
mod server;
mod wal;

use std::rc::Rc;
use std::time::Duration;

use livejoin_cluster::{Environment, Role};
use livejoin_postgres::simulated::SimulatedSource;
use livejoin_progress::Version;
use rand::Rng;
use rand::rngs::StdRng;

use self::connection::{Client, Connection};
pub(crate) use self::server::Server;
pub use self::wal::{POSTGRES_EPOCH_UNIX_US, UpstreamCommit};
use crate::cluster::{Cluster, Process};
use crate::config::choose_value;
use crate::faults::Fault;
use crate::model::{Column, Deployment, ExpectedRecord, History, Table, Variant, generate_transaction};
use crate::simulation::TICK_INTERVAL;

/// A source and its connection.
pub struct SourceProcess {
    pub source: SimulatedSource,
    client: Client,
    /// Separate from the network's generator, which the source's environment borrows.
    random: StdRng,
}

impl SourceProcess {
    pub(crate) fn new(source: SimulatedSource, random: StdRng) -> Self {
        Self { source, client: Client::default(), random }
    }

    pub(crate) fn run_session(&mut self, environment: &dyn Environment, server: &mut Server) {
        let mut connection = Connection { server, client: &mut self.client, random: &mut self.random };
        self.source.run_session(environment, &mut connection);
    }

    pub(crate) fn find_expected_state(&self, server: &Server, version: Version) -> Option<ExpectedRecord> {
        self.client.find_expected_state(server, version)
    }
}

/// Runs the application's load for one tick. Without `is_generating`, it only ends what has been started.
pub(crate) fn run_load(cluster: &mut Cluster, is_generating: bool) {
    let (config, server, random) = (&cluster.config, &mut cluster.postgres, &mut cluster.network.random);
    if server.is_down {
        return;
    }
    if random.random_ratio(1, 3) {
        server.make_commits_visible();
    }
    let burst_probability = (config.bursts_per_second * TICK_INTERVAL.as_secs_f64()).min(1.0);
    let long_probability = if server.has_long_transaction() { 0.1 } else { f64::from(is_generating) * 0.003 };
    if random.random_bool(long_probability) {
        server.advance_long_transaction(config.team_count, random);
    }
    if is_generating && random.random_bool(burst_probability) {
        for _ in 0..choose_value(random, &[1, 1, 2, 4]) {
            commit_transaction(server, config.team_count, random);
        }
    }
}

pub(crate) fn commit_transaction(server: &mut Server, team_count: i64, random: &mut StdRng) {
    if random.random_ratio(1, 10) {
        server.append_other_record(choose_value(random, &[64, 64, 300 << 10]));
    }
    let database = &server.get_wal().get_last_commit().database;
    server.commit_operations(&generate_transaction(database, Deployment::UPSTREAM, team_count, random));
}

/// Returns why the log's head does not show the server's newest rows, if it does not.
pub(crate) fn find_source_lag(server: &Server, history: &History) -> Option<String> {
    let head = history.get_head();
    let applied = history.commits[head.commit].upstream_commit.as_ref();
    let mut unapplied = server.get_wal().get_last_commit().list_ancestors();
    let is_applied = |commit: &Rc<UpstreamCommit>| applied.is_some_and(|applied| Rc::ptr_eq(applied, commit));
    // A source keeps committing markers while it deletes replaced rows.
    let newest = unapplied.find(|commit| is_applied(commit) || !commit.is_marker()).expect("the first is no marker");
    if server.has_long_transaction() || !is_applied(newest) {
        return Some(format!("the log lacks the commit that ends at LSN {}", newest.end_lsn));
    }
    head.deployment.has_waiting_table.then(|| "a table is waiting".to_owned())
}

#[derive(Clone, Copy, Debug)]
enum ServerFault {
    Disconnect,
    Crash,
    DropSlot,
    AdvanceSlot,
    /// A standby that may lack commits is promoted. It has a synchronized slot, or none.
    Promote {
        has_slot: bool,
    },
    /// The server continues from an older copy of its disk, on the same timeline.
    RestoreDisk,
    RewriteColumn,
    AlterColumn,
    Truncate,
    Deploy,
}

/// Injects the counterpart of `fault`, which is a request to the simulated primary.
pub(crate) fn inject_fault(cluster: &mut Cluster, fault: Fault, now: Duration) {
    use ServerFault::{
        AdvanceSlot, AlterColumn, Crash, Deploy, Disconnect, DropSlot, Promote, RestoreDisk, RewriteColumn, Truncate,
    };
    let (server, random) = (&mut cluster.postgres, &mut cluster.network.random);
    let candidates: &[ServerFault] = match fault {
        Fault::Rewind => &[Promote { has_slot: true }, Promote { has_slot: false }, RestoreDisk, Disconnect, Crash],
        Fault::Failover => &[Disconnect, Crash, DropSlot, AdvanceSlot],
        _ => &[Deploy, Deploy, RewriteColumn, RewriteColumn, AlterColumn, Truncate],
    };
    let fault = choose_value(random, candidates);
    let lost_count = choose_value(random, &[0, 1, 4, 20, 100]);
    let columns = [(Table::Comments, Column::Score), (Table::Users, Column::Name), (Table::Priorities, Column::Weight)];
    let (table, column) = choose_value(random, &columns);
    tracing::warn!(?now, ?fault, lost_count, ?table, lsn = server.get_wal().get_end_lsn(), "injecting into PostgreSQL");
    match fault {
        Disconnect => server.close_connections(),
        Crash => server.crash_server(),
        DropSlot => {
            server.close_connections();
            server.slot = None;
        }
        AdvanceSlot => server.advance_slot(),
        Promote { has_slot } => {
            server.lose_records(lost_count, true);
            server.slot.take_if(|_| !has_slot);
        }
        RestoreDisk => server.lose_records(lost_count, false),
        RewriteColumn => server.rewrite_column(table, column),
        AlterColumn => server.alter_column(table),
        Truncate => server.truncate_table(table),
        Deploy => request_deploy(cluster),
    }
}

fn request_deploy(cluster: &mut Cluster) {
    let source = Variant::generate(&mut cluster.network.random).create_upstream_source(cluster.config.partition_count);
    for node in cluster.list_nodes(Role::Primary) {
        if let Some((Process::Source(process), endpoint)) = cluster.access_process(node) {
            process.source.request_deploy(&endpoint, source.clone());
        }
    }
}

//! Commits transactions one at a time, and records PostgreSQL's result after each as the expected one.

use std::collections::BTreeMap;

use livejoin_progress::Version;
use livejoin_test_postgres::postgres::Client;

use crate::cluster::{Cluster, SMALL_CLUSTER, get_json};
use crate::database::{Database, query_flush_lsn, query_integer, query_rows, read_commit_lsns};
use crate::recorder::{Recorder, Rows, check_sync, wait_for_result_position};

/// The short timeout of `sync_to_version` would be a limit on the speed of a transaction with more WAL.
const SMALL_TRANSACTION_BYTES_MAX: u64 = 64 << 10;

pub struct Script {
    pub recorder: Recorder,
    pub cluster: Cluster,
    pub client: Client,
    pub database: Database,
    pub query_sql: &'static str,
    /// By the end LSN of each commit.
    pub expected_results: BTreeMap<u64, Rows>,
}

impl Script {
    pub fn start(schema_sql: &str, query_sql: &'static str, arguments: &[&str]) -> Self {
        let database = Database::start(schema_sql);
        let cluster = Cluster::start(&database.server.get_url(), query_sql, &[SMALL_CLUSTER, arguments].concat());
        Self::attach(database, cluster, query_sql)
    }

    pub fn attach(database: Database, cluster: Cluster, query_sql: &'static str) -> Self {
        let mut client = database.server.connect();
        let expected_results = BTreeMap::from([(0, query_rows(&mut client, query_sql))]);
        Self { recorder: Recorder::start(&cluster), cluster, client, database, query_sql, expected_results }
    }

    /// Returns the commit's end LSN.
    pub fn commit_transaction(&mut self, sql: &str) -> u64 {
        let start_lsn = query_flush_lsn(&mut self.client);
        let xid = query_integer(&mut self.client, &format!("BEGIN; {sql}; SELECT txid_current(); COMMIT"));
        let lsn = read_commit_lsns(&mut self.client, start_lsn)[&(xid as u32)];
        self.expected_results.insert(lsn, query_rows(&mut self.client, self.query_sql));
        lsn
    }

    /// Commits `sql`, which must arrive at its own LSN without a copy or a reset.
    #[track_caller]
    pub fn check_followed(&mut self, sql: &str) {
        self.check_followed_commit(sql, false);
    }

    /// As `check_followed`, for a transaction that has little WAL but moves many rows of a routing.
    #[track_caller]
    pub fn check_followed_move(&mut self, sql: &str) {
        self.check_followed_commit(sql, true);
    }

    #[track_caller]
    fn check_followed_commit(&mut self, sql: &str, moves_many_rows: bool) {
        let (timeline, reset_count) = (self.cluster.get_timeline(), self.recorder.get_reset_count());
        let copy_count = self.cluster.count_copies();
        let start_lsn = query_flush_lsn(&mut self.client);
        let lsn = self.commit_transaction(sql);
        if moves_many_rows || lsn - start_lsn > SMALL_TRANSACTION_BYTES_MAX {
            wait_for_result_position(&self.cluster, lsn);
        }
        check_sync(&self.cluster, Version::new(timeline, lsn));
        self.recorder.wait_for_rows(&self.cluster, &self.expected_results[&lsn]);
        assert_eq!((self.cluster.get_timeline(), self.recorder.get_reset_count()), (timeline, reset_count), "{sql}");
        assert_eq!(self.cluster.count_copies(), copy_count, "{sql}");
    }

    /// Commits `statements` as one transaction each, which must lead to a copy of a table, but to no reload.
    #[track_caller]
    pub fn check_copied(&mut self, statements: &[&str]) {
        self.check_copied_after(|script| statements.iter().map(|sql| script.commit_transaction(sql)).max().unwrap());
    }

    /// As `check_copied`. `commit_changes` returns the end LSN of its last commit.
    #[track_caller]
    pub fn check_copied_after(&mut self, commit_changes: impl FnOnce(&mut Self) -> u64) {
        let count_switches = |cluster: &Cluster| cluster.read_file("up.log").matches("switching to the copy").count();
        let (timeline, switch_count) = (self.cluster.get_timeline(), count_switches(&self.cluster));
        let copy_count = self.cluster.count_copies();
        let lsn = commit_changes(self);
        self.cluster.wait_until("a table is copied", || self.cluster.count_copies() > copy_count);
        self.cluster.wait_until("the copy is live", || count_switches(&self.cluster) > switch_count);
        self.wait_until_settled(lsn);
        assert_eq!(self.cluster.get_timeline(), timeline);
    }

    /// Waits until the subscription has the rows at `lsn`, and returns false if the source reports a waiting table first.
    pub fn is_delivered_without_waiting(&self, lsn: u64) -> bool {
        let source = self.cluster.wait_for_source("streaming");
        let status_url = format!("{}/v1/node", source["http_url"].as_str().unwrap());
        self.cluster.wait_for("the commit is delivered or a table waits", || {
            let is_waiting = !get_json(&status_url)?["status"]["waiting_tables"].as_object()?.is_empty();
            let is_delivered = self.recorder.get_rows() == self.expected_results[&lsn];
            (is_delivered || is_waiting).then_some(is_delivered)
        })
    }

    /// Waits until no table waits at or above `lsn`, and the subscription has had the resets that this implies.
    pub fn wait_until_settled(&self, lsn: u64) {
        wait_for_result_position(&self.cluster, lsn);
        let log = self.cluster.read_file("up.log");
        let deploy_count = log.matches("switching to the copy").count();
        if let Some(line) = log.split("switching to the copy").last().filter(|_| deploy_count > 0) {
            let line = line.lines().find(|line| line.contains("deploying an application")).unwrap();
            let version =
                serde_json::from_str::<serde_json::Value>(line).unwrap()["version"].as_str().unwrap().to_owned();
            let position: u64 =
                version.split(|it: char| !it.is_ascii_digit()).rfind(|it| !it.is_empty()).unwrap().parse().unwrap();
            self.cluster
                .wait_until("the subscription has the copy", || self.recorder.get_version().position >= position);
        }
        self.recorder.wait_for_rows(&self.cluster, self.expected_results.last_key_value().unwrap().1);
    }

    /// Calls `commit_changes`, which returns the end LSN of its last commit and must lead to a reload of all tables.
    #[track_caller]
    pub fn check_reloaded_after(&mut self, commit_changes: impl FnOnce(&mut Self) -> u64) {
        let (timeline, reset_count) = (self.recorder.get_version().timeline, self.recorder.get_reset_count());
        let lsn = commit_changes(self);
        self.cluster.wait_until("a later snapshot is streaming", || {
            let version = self.cluster.wait_for_status("").version;
            version.timeline > timeline && version.position >= lsn
        });
        self.cluster.wait_until("a reset arrives", || self.recorder.get_reset_count() > reset_count);
        let (timeline, snapshot) = self.cluster.list_snapshots().pop_last().unwrap();
        let snapshot_version = Version::new(timeline, snapshot.position);
        self.cluster
            .wait_until("the subscription has the snapshot", || self.recorder.get_version() >= snapshot_version);
        self.recorder.wait_for_rows(&self.cluster, &self.expected_results[&lsn]);
    }

    pub fn check_results(self) -> (Database, Cluster) {
        let get_rows = |_, lsn| self.expected_results.range(..=lsn).next_back().unwrap().1.clone();
        self.recorder.check_results(&self.cluster, get_rows);
        (self.database, self.cluster)
    }
}

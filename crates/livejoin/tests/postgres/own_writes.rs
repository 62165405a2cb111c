//! Reading one's own writes around a failover, after which the same LSNs name other commits.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use livejoin_progress::Version;
use livejoin_runtime::ReservedPort;
use livejoin_test_postgres::TestPostgres;
use serde_json::{Value, json};

use crate::cluster::{Cluster, SMALL_CLUSTER, block_on, create_http_client, create_token};
use crate::database::{Database, query_status_parameters};
use crate::recorder::sync_to_version;
use crate::url_target::start_forwarder;

struct Failover {
    cluster: Cluster,
    primary: Database,
    /// A stopped copy of the primary, with its slot.
    standby: TestPostgres,
    standby_port: ReservedPort,
    url_target: Arc<Mutex<SocketAddr>>,
}

impl Failover {
    fn start() -> Self {
        let primary = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)");
        let url_target = Arc::new(Mutex::new(primary.port.get_address()));
        let url = format!("postgresql://postgres@{}/postgres", start_forwarder(url_target.clone()));
        let cluster = Cluster::start(&url, "SELECT id::integer FROM items ORDER BY id", SMALL_CLUSTER);
        primary.server.stop("fast");
        let standby = primary.server.create_disk_copy();
        primary.server.resume();
        Self { cluster, primary, standby, standby_port: ReservedPort::reserve(0).unwrap(), url_target }
    }

    /// The former primary keeps running.
    fn promote_standby(&mut self) {
        self.standby.write_file("standby.signal", b"");
        self.standby.resume_on_port(self.standby_port.get_address().port());
        self.standby.run_program("pg_ctl", &["promote"]);
    }

    fn move_url(&self) {
        *self.url_target.lock().unwrap() = self.standby_port.get_address();
    }

    fn get_sync_version(&self, parameters: &str) -> Version {
        self.cluster.wait_for_status(parameters).sync_version.unwrap()
    }

    /// Returns the rows, or `None` for `rewound`.
    fn query_rows(&self, minimum_version: Version) -> Option<Value> {
        self.cluster.wait_for("the query is answered", || {
            let request = create_http_client().post(format!("{}/v1/query", self.cluster.get_gateway_url()));
            let request = request
                .bearer_auth(create_token())
                .json(&json!({"query": "result", "minimum_version": minimum_version}));
            let response: Value = block_on(async { request.send().await?.json().await }).ok()?;
            let is_final = response["rows"].is_array() || response["error"]["code"] == "rewound";
            is_final.then(|| response.get("rows").cloned())
        })
    }
}

/// Returns the parameters of `/v1/status` for the commit, with and without `server_start`.
fn insert_row(server: &TestPostgres, id: u32, padding_bytes: usize) -> [String; 2] {
    let mut client = server.connect();
    let padding_sql = format!("SELECT pg_logical_emit_message(false, 'test', repeat(' ', {padding_bytes}))");
    client.batch_execute(&format!("{padding_sql}; INSERT INTO items VALUES ({id}, 1)")).unwrap();
    let parameters = query_status_parameters(&mut client);
    [parameters.clone(), parameters.split_once('&').unwrap().0.to_owned()]
}

#[test]
fn confirm_neither_a_lost_commit_nor_one_of_a_server_that_is_not_followed() {
    let mut failover = Failover::start();
    let lost_parameters = insert_row(&failover.primary.server, 1, 100_000);
    for parameters in &lost_parameters {
        assert_eq!(failover.query_rows(failover.get_sync_version(parameters)), Some(json!([[1]])));
    }
    failover.promote_standby();
    let [exact_parameters, bare_parameters] = insert_row(&failover.standby, 2, 0);
    failover.move_url();
    assert_eq!(failover.query_rows(failover.get_sync_version(&bare_parameters)), None);
    assert_eq!(failover.query_rows(failover.get_sync_version(&exact_parameters)), Some(json!([[2]])));
    for parameters in &lost_parameters {
        assert_eq!(failover.query_rows(failover.get_sync_version(parameters)), None, "{parameters}");
    }
    for parameters in insert_row(&failover.standby, 3, 0) {
        assert_eq!(failover.query_rows(failover.get_sync_version(&parameters)), Some(json!([[2], [3]])));
    }
}

#[test]
fn report_a_lost_commit_below_the_snapshot_as_rewound() {
    let mut failover = Failover::start();
    let kept_version = failover.get_sync_version("?lsn=0/1");
    let lost_version = failover.get_sync_version(&insert_row(&failover.primary.server, 1, 0)[0]);
    failover.primary.execute("DROP PUBLICATION livejoin");
    failover.cluster.wait_for_timeline_above(lost_version.timeline);
    failover.primary.server.stop("immediate");
    failover.promote_standby();
    let [parameters, _] = insert_row(&failover.standby, 2, 0);
    failover.move_url();
    assert_eq!(failover.query_rows(failover.get_sync_version(&parameters)), Some(json!([[2]])));
    assert_eq!(failover.query_rows(lost_version), None);
    assert_eq!(sync_to_version(&failover.cluster, lost_version)["type"], "rewound");
    assert_eq!(failover.query_rows(kept_version), Some(json!([[2]])));
}

#[test]
fn fork_after_a_failover_that_keeps_the_slot_and_loses_an_undelivered_commit() {
    let mut failover = Failover::start();
    let side_port = ReservedPort::reserve(0).unwrap();
    failover.get_sync_version(&insert_row(&failover.primary.server, 1, 0)[0]);
    let server = &mut failover.primary.server;
    server.stop("fast");
    failover.standby = server.create_disk_copy();
    server.resume_on_port(side_port.get_address().port());
    insert_row(server, 2, 0);
    let lost_version = Version::new(1, crate::database::query_flush_lsn(&mut server.connect()));
    failover.promote_standby();
    let [parameters, _] = insert_row(&failover.standby, 3, 100_000);
    failover.move_url();
    assert_eq!(failover.query_rows(failover.get_sync_version(&parameters)), Some(json!([[1], [3]])));
    assert_eq!(failover.query_rows(lost_version), None);
}

#[test]
fn resolve_an_ambiguous_lsn_to_no_version_that_a_lagging_tab_has_passed() {
    let mut failover = Failover::start();
    let [lost_parameters, _] = insert_row(&failover.primary.server, 1, 100_000);
    let tab_version = failover.get_sync_version(&lost_parameters);
    failover.promote_standby();
    let [_, bare_parameters] = insert_row(&failover.standby, 2, 0);
    failover.move_url();
    assert!(failover.get_sync_version(&bare_parameters) > tab_version);
}

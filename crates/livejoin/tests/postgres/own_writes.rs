//! Reading one's own writes by mutation ids, also around a failover, after which the same LSNs name other commits.

use std::cell::OnceCell;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use livejoin_progress::Version;
use livejoin_runtime::ReservedPort;
use livejoin_test_postgres::TestPostgres;
use serde_json::{Value, json};

use crate::cluster::{ADMIN_TOKEN, Cluster, SMALL_CLUSTER, block_on, create_command, create_http_client, create_token};
use crate::database::{Database, query_flush_lsn, query_integer};
use crate::recorder::sync_to_version;
use crate::restores::{insert_row, query_rows_at_version};
use crate::url_target::start_forwarder;

pub struct Mutation {
    id: String,
    /// The source's first answer.
    version: OnceCell<Result<Version, Value>>,
}

impl Mutation {
    pub fn create() -> Self {
        static NEXT_INDEX: AtomicU32 = AtomicU32::new(0);
        Self { id: format!("mutation ü&{}", NEXT_INDEX.fetch_add(1, Ordering::Relaxed)), version: OnceCell::new() }
    }

    /// Returns the statement that gives a transaction this id.
    pub fn format_sql(&self) -> String {
        format!("SELECT pg_logical_emit_message(true, 'livejoin.mutation', '{}')", self.id)
    }

    /// Returns `sync_version`, or the code of the source's error.
    pub fn request_version(&self, cluster: &Cluster) -> Result<Version, Value> {
        let status = request_status(cluster, "mutation_id", &self.id)?;
        assert_eq!(status["mutation_id"], *self.id);
        Ok(serde_json::from_value(status["sync_version"].clone()).unwrap())
    }

    pub fn get_version(&self, cluster: &Cluster) -> Version {
        self.version.get_or_init(|| self.request_version(cluster)).clone().unwrap()
    }

    /// Returns the rows at or above the commit, or an error code. The source must still confirm what the gateway does.
    pub fn query_rows(&self, cluster: &Cluster) -> Value {
        let version = self.version.get_or_init(|| self.request_version(cluster));
        let answer = version.clone().map_or_else(|code| code, |version| query_rows_at_version(cluster, version));
        assert!(!answer.is_array() || self.request_version(cluster) == *version);
        answer
    }
}

/// Returns the active source's status, or the code of its error.
fn request_status(cluster: &Cluster, name: &str, value: &str) -> Result<Value, Value> {
    cluster.wait_for("a source is streaming", || {
        cluster.list_nodes().iter().filter(|node| node["role"] == "primary").find_map(|node| {
            let url = format!("{}/v1/status", node["http_url"].as_str().unwrap());
            let url = reqwest::Url::parse_with_params(&url, [(name, value)]).unwrap();
            let request = create_http_client().get(url).bearer_auth(ADMIN_TOKEN).timeout(Duration::from_secs(30));
            let status: Value = block_on(async { request.send().await?.json().await }).ok()?;
            match &status["error"]["code"] {
                Value::Null => Some(Ok(status)),
                code => (code != "unavailable").then(|| Err(code.clone())),
            }
        })
    })
}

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
}

#[test]
fn keep_mutation_ids_across_a_takeover_a_restart_and_a_reload() {
    let Failover { mut cluster, primary, .. } = Failover::start();
    let mutation = insert_row(&primary.server, 1, 0);
    assert_eq!(mutation.query_rows(&cluster), json!([[1]]));
    cluster.kill_source(|| {});
    assert_eq!(mutation.query_rows(&cluster), json!([[1]]));
    cluster.restart("SELECT id::integer FROM items ORDER BY id", || {});
    assert_eq!(mutation.query_rows(&cluster), json!([[1]]));
    primary.execute("DROP PUBLICATION livejoin");
    cluster.wait_for_timeline_above(1);
    assert_eq!(mutation.query_rows(&cluster), json!([[1]]));
}

#[test]
fn confirm_only_the_ids_of_committed_transactions() {
    let Failover { cluster, primary, .. } = Failover::start();
    let [streamed, aborted, untransactional] = [(); 3].map(|()| Mutation::create());
    let padding_sql = "SELECT pg_logical_emit_message(true, 'test', repeat(' ', 20000000))";
    primary.execute(&format!("BEGIN; {}; {padding_sql}; ROLLBACK", aborted.format_sql()));
    primary.execute(&untransactional.format_sql().replace("true", "false"));
    primary.execute(&format!("{}; {padding_sql}", streamed.format_sql()));
    assert_eq!(streamed.query_rows(&cluster), json!([]));
    for mutation in [aborted, untransactional] {
        assert_eq!(mutation.query_rows(&cluster), "outcome_unknown");
    }
    for (name, value) in
        [("lsn", "0/1"), ("mutation_id", ""), ("mutation_id", "\u{fffd}"), ("mutation_id", &"x".repeat(257))]
    {
        assert_eq!(request_status(&cluster, name, value), Err(json!("invalid_request")), "{name}={value}");
    }
}

/// Commits `kept_sql` and a rolled-back savepoint with an id and `savepoint_sql`, which PostgreSQL has streamed before the
/// rollback. Returns the source's answer for that id.
fn request_rolled_back_id(kept_sql: &str, savepoint_sql: &str) -> Result<Version, Value> {
    let database = Database::start(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, body text);
        ALTER TABLE items ALTER body SET STORAGE EXTERNAL;
        CREATE TABLE unpublished (LIKE items INCLUDING ALL)",
    );
    let cluster = Cluster::start(&database.server.get_url(), "SELECT id FROM items", SMALL_CLUSTER);
    let (mutation, mut client) = (Mutation::create(), database.server.connect());
    let id_sql = mutation.format_sql();
    client.batch_execute(&format!("BEGIN; {kept_sql}; SAVEPOINT import; {id_sql}; {savepoint_sql}")).unwrap();
    let mut observer = database.server.connect();
    observer.batch_execute("SELECT pg_logical_emit_message(true, 'test', '')").unwrap();
    let flush_lsn = query_flush_lsn(&mut observer);
    let sent_sql = format!("SELECT count(*) FROM pg_stat_replication WHERE sent_lsn - '0/0' >= {flush_lsn}");
    cluster.wait_until("the savepoint is streamed", || query_integer(&mut observer, &sent_sql) > 0);
    client.batch_execute("ROLLBACK TO import; COMMIT").unwrap();
    let later_mutation = Mutation::create();
    database.execute(&later_mutation.format_sql());
    cluster.wait_until("the log has a later commit", || later_mutation.request_version(&cluster).is_ok());
    mutation.request_version(&cluster)
}

/// PostgreSQL spills this statement's changes to disk, and then sends no Stream Abort for their savepoint.
fn format_spilled_insert(table_name: &str) -> String {
    format!("INSERT INTO {table_name} SELECT id, 1, repeat('x', 64000) FROM generate_series(1, 350) id")
}

#[test]
fn confirm_no_id_of_a_rolled_back_savepoint_that_was_streamed() {
    let padding_sql = "SELECT pg_logical_emit_message(true, 'test', repeat(' ', 20000000))";
    assert_eq!(request_rolled_back_id("", padding_sql), Err(json!("outcome_unknown")));
}

#[test]
fn confirm_no_id_of_a_rolled_back_savepoint_that_was_spilled() {
    for kept_sql in ["", "INSERT INTO items VALUES (0)"] {
        let answer = request_rolled_back_id(kept_sql, &format_spilled_insert("items"));
        assert_eq!(answer, Err(json!("outcome_unknown")), "kept_sql: {kept_sql}");
    }
}

#[test]
fn confirm_no_id_of_a_rolled_back_savepoint_that_was_spilled_without_published_rows() {
    let answer = request_rolled_back_id("", &format_spilled_insert("unpublished"));
    assert_eq!(answer, Err(json!("outcome_unknown")));
}

#[test]
fn confirm_a_streamed_id_if_no_transaction_was_aborted_or_a_row_follows_it() {
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)");
    let cluster = Cluster::start(&database.server.get_url(), "SELECT id FROM items", SMALL_CLUSTER);
    let (last, followed, mut client) = (Mutation::create(), Mutation::create(), database.server.connect());
    let begin_sql = "BEGIN; SELECT pg_logical_emit_message(true, 'test', repeat(' ', 20000000))";
    client.batch_execute(&format!("{begin_sql}; SAVEPOINT kept; {}; COMMIT", last.format_sql())).unwrap();
    assert_eq!(last.query_rows(&cluster), json!([]));
    client.batch_execute(begin_sql).unwrap();
    database.execute("BEGIN; INSERT INTO items VALUES (2); ROLLBACK");
    client.batch_execute(&format!("{}; INSERT INTO items VALUES (1); COMMIT", followed.format_sql())).unwrap();
    assert_eq!(followed.query_rows(&cluster), json!([[1]]));
}

#[test]
fn confirm_no_lost_commit_after_the_new_primary_has_passed_its_lsn() {
    let mut failover = Failover::start();
    let lost = insert_row(&failover.primary.server, 1, 100_000);
    assert_eq!(lost.query_rows(&failover.cluster), json!([[1]]));
    failover.promote_standby();
    failover.move_url();
    failover.cluster.wait_for_timeline_above(1);
    assert_eq!(insert_row(&failover.standby, 2, 1 << 20).query_rows(&failover.cluster), json!([[2]]));
    assert_eq!(lost.query_rows(&failover.cluster), "rewound");
    assert_eq!(lost.request_version(&failover.cluster), Err(json!("outcome_unknown")));
}

/// Commits the row `id` as the mutation `id` of a client of its own, and returns its version.
fn commit_client_mutation(cluster: &Cluster, server: &TestPostgres, id: u32) -> Version {
    let mutation = Mutation { id: format!("{}:{id}", format_client_id(id)), version: OnceCell::new() };
    server.connect().batch_execute(&format!("INSERT INTO items VALUES ({id}, 1); {}", mutation.format_sql())).unwrap();
    mutation.get_version(cluster)
}

fn format_client_id(id: u32) -> String {
    format!("00000000-0000-4000-8000-{id:012}")
}

/// Returns the `ids` that `livejoin.mutations` confirms at or above `version`.
fn list_confirmed_ids(cluster: &Cluster, ids: RangeInclusive<u32>, version: Version) -> Vec<u32> {
    let is_confirmed = |id: &u32| {
        let params = json!({"client_id": format_client_id(*id)});
        let body = json!({"query": "livejoin.mutations", "params": params, "minimum_version": version});
        cluster.wait_for("the query is answered", || {
            let request = create_http_client().post(format!("{}/v1/query", cluster.get_gateway_url()));
            let request = request.bearer_auth(create_token()).json(&body);
            let response: Value = block_on(async { request.send().await?.json().await }).ok()?;
            Some(!response["rows"].as_array()?.is_empty())
        })
    };
    ids.filter(is_confirmed).collect()
}

#[test]
fn list_no_mutation_of_a_lost_commit_that_the_log_keeps() {
    let mut failover = Failover::start();
    commit_client_mutation(&failover.cluster, &failover.primary.server, 1);
    // No fork goes below the snapshot of this reload.
    failover.primary.execute("DROP PUBLICATION livejoin");
    failover.cluster.wait_for_timeline_above(1);
    let version = commit_client_mutation(&failover.cluster, &failover.primary.server, 2);
    assert_eq!(list_confirmed_ids(&failover.cluster, 1..=3, version), [1, 2]);
    failover.primary.server.stop("immediate");
    failover.promote_standby();
    failover.move_url();
    failover.cluster.wait_for_timeline_above(version.timeline);
    let version = commit_client_mutation(&failover.cluster, &failover.standby, 3);
    assert_eq!(query_rows_at_version(&failover.cluster, version), json!([[3]]));
    assert_eq!(list_confirmed_ids(&failover.cluster, 1..=3, version), [3]);
}

#[test]
fn list_the_mutations_from_before_a_change_of_the_partition_count() {
    let Failover { cluster, primary, .. } = Failover::start();
    (1..=4).for_each(|id| _ = commit_client_mutation(&cluster, &primary.server, id));
    std::fs::write(cluster.get_path("livejoin.toml"), "[partitioning]\ncolumn = \"team_id\"\ncount = 37").unwrap();
    let output = create_command(&cluster.get_path("")).args(["deploy", "--app", "."]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let version = commit_client_mutation(&cluster, &primary.server, 5);
    assert_eq!(list_confirmed_ids(&cluster, 1..=5, version), [1, 2, 3, 4, 5]);
}

#[test]
fn list_the_surviving_mutations_after_a_failover_to_before_a_change_of_the_partition_count() {
    let mut failover = Failover::start();
    (1..=4).for_each(|id| _ = commit_client_mutation(&failover.cluster, &failover.primary.server, id));
    failover.primary.server.stop("fast");
    failover.standby = failover.primary.server.create_disk_copy();
    failover.primary.server.resume();
    let Failover { cluster, primary, .. } = &failover;
    commit_client_mutation(cluster, &primary.server, 5);
    std::fs::write(cluster.get_path("livejoin.toml"), "[partitioning]\ncolumn = \"team_id\"\ncount = 37").unwrap();
    let output = create_command(&cluster.get_path("")).args(["deploy", "--app", "."]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let timeline = commit_client_mutation(cluster, &primary.server, 6).timeline;
    primary.server.stop("immediate");
    failover.promote_standby();
    failover.move_url();
    failover.cluster.wait_for_timeline_above(timeline);
    let version = commit_client_mutation(&failover.cluster, &failover.standby, 7);
    assert_eq!(list_confirmed_ids(&failover.cluster, 5..=7, version), [7]);
    assert_eq!(
        list_confirmed_ids(&failover.cluster, 1..=4, version),
        [1, 2, 3, 4],
        "WRONG3: a failover discards the copies of mutation rows in their new partitions"
    );
}

#[test]
fn refuse_a_lost_commit_below_the_snapshot() {
    let mut failover = Failover::start();
    let lost = insert_row(&failover.primary.server, 1, 0);
    let lost_version = lost.get_version(&failover.cluster);
    let kept_version = Version::new(1, failover.cluster.list_snapshots()[&1].position);
    failover.primary.execute("DROP PUBLICATION livejoin");
    failover.cluster.wait_for_timeline_above(1);
    let timeline = failover.cluster.get_timeline();
    failover.primary.server.stop("immediate");
    failover.promote_standby();
    insert_row(&failover.standby, 2, 0);
    failover.move_url();
    failover.cluster.wait_for_timeline_above(timeline);
    assert_eq!(insert_row(&failover.standby, 3, 0).query_rows(&failover.cluster), json!([[2], [3]]));
    assert_eq!(lost.query_rows(&failover.cluster), "outcome_unknown");
    assert_eq!(lost.request_version(&failover.cluster), Err(json!("outcome_unknown")));
    assert_eq!(sync_to_version(&failover.cluster, lost_version)["type"], "outcome_unknown");
    assert_eq!(query_rows_at_version(&failover.cluster, kept_version), json!([[2], [3]]));
}

#[test]
fn fork_after_a_failover_that_keeps_the_slot_and_loses_an_undelivered_commit() {
    let mut failover = Failover::start();
    let side_port = ReservedPort::reserve(0).unwrap();
    insert_row(&failover.primary.server, 1, 0).get_version(&failover.cluster);
    let server = &mut failover.primary.server;
    server.stop("fast");
    failover.standby = server.create_disk_copy();
    server.resume_on_port(side_port.get_address().port());
    let lost = insert_row(server, 2, 0);
    let lost_version = Version::new(1, query_flush_lsn(&mut server.connect()));
    failover.promote_standby();
    failover.move_url();
    failover.cluster.wait_for_timeline_above(1);
    assert_eq!(insert_row(&failover.standby, 3, 100_000).query_rows(&failover.cluster), json!([[1], [3]]));
    assert_eq!(lost.query_rows(&failover.cluster), "outcome_unknown");
    assert!(query_rows_at_version(&failover.cluster, lost_version).is_string());
}

//! Failovers while no source runs, with and without an earlier restore of the primary's disk, and a restore of the log's.

use std::process::Command;
use std::sync::{Arc, Mutex};

use livejoin_runtime::ReservedPort;
use livejoin_test_postgres::TestPostgres;
use serde_json::{Value, json};

use crate::cluster::{Cluster, SMALL_CLUSTER, block_on, create_http_client, create_token};
use crate::database::{Database, query_flush_lsn, query_integer, query_rows, query_status_parameters};
use crate::recorder::{Recorder, sync_to_version, wait_for_result_position};
use crate::url_target::start_rewriting_forwarder;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);";
const QUERY: &str = "SELECT id::integer FROM items ORDER BY id";

/// Writes `padding_bytes` of WAL before the row. Returns the parameters of `/v1/status` for the commit.
pub fn insert_row(database: &Database, id: u32, padding_bytes: usize) -> String {
    let mut client = database.server.connect();
    let padding_sql = format!("SELECT pg_logical_emit_message(false, 'test', repeat(' ', {padding_bytes}))");
    client.batch_execute(&format!("{padding_sql}; INSERT INTO items VALUES ({id}, 1)")).unwrap();
    query_status_parameters(&mut client)
}

pub fn create_disk_copy(database: &Database) -> TestPostgres {
    database.server.stop("fast");
    let copy = database.server.create_disk_copy();
    database.server.resume();
    copy
}

/// Replaces the database's server with the stopped `standby`, on a new PostgreSQL timeline.
pub fn promote_standby(database: &mut Database, mut standby: TestPostgres) {
    database.server.stop("fast");
    let side_port = ReservedPort::reserve(0).unwrap();
    standby.write_file("standby.signal", b"");
    standby.resume_on_port(side_port.get_address().port());
    standby.run_program("pg_ctl", &["promote"]);
    standby.stop("fast");
    standby.resume_on_port(database.port.get_address().port());
    database.server = standby;
}

/// Returns the rows at or above the commit that `status_parameters` name, or `None` for `rewound`.
pub fn query_rows_after_commit(cluster: &Cluster, status_parameters: &str) -> Option<Value> {
    let body = json!({"query": "result", "minimum_version": cluster.wait_for_status(status_parameters).sync_version});
    cluster.wait_for("the query is answered", || {
        let request = create_http_client().post(format!("{}/v1/query", cluster.get_gateway_url()));
        let request = request.bearer_auth(create_token()).json(&body);
        let response: Value = block_on(async { request.send().await?.json().await }).ok()?;
        let is_final = response["rows"].is_array() || response["error"]["code"] == "rewound";
        is_final.then(|| response.get("rows").cloned())
    })
}

/// Restores the disk, promotes a standby of it, and returns `query_rows_after_commit` for the commit that the restore lost.
fn query_commit_lost_before_failover(
    configure_standby: fn(&TestPostgres),
    rewrite_bytes: fn(&mut [u8]),
) -> Option<Value> {
    let mut database = Database::start(SCHEMA);
    let copy = create_disk_copy(&database);
    let address = start_rewriting_forwarder(Arc::new(Mutex::new(database.port.get_address())), rewrite_bytes);
    let mut cluster = Cluster::start(&format!("postgresql://postgres@{address}/postgres"), QUERY, SMALL_CLUSTER);
    let lost_parameters = insert_row(&database, 1, 0);
    assert_eq!(query_rows_after_commit(&cluster, &lost_parameters), Some(json!([[1]])));
    cluster.restart(QUERY, || {
        database.server.stop("fast");
        database.server = copy;
        database.server.resume_on_port(database.port.get_address().port());
        insert_row(&database, 2, 4 << 20);
        let standby = create_disk_copy(&database);
        configure_standby(&standby);
        promote_standby(&mut database, standby);
    });
    assert_eq!(query_rows_after_commit(&cluster, &insert_row(&database, 3, 0)), Some(json!([[2], [3]])));
    query_rows_after_commit(&cluster, &lost_parameters)
}

#[test]
fn report_a_commit_that_a_restore_lost_before_a_failover_as_rewound() {
    assert_eq!(query_commit_lost_before_failover(|_| {}, |_| {}), None);
}

#[test]
fn report_a_lost_commit_as_rewound_if_the_new_primary_has_no_free_wal_sender() {
    let limit_senders =
        |standby: &TestPostgres| standby.append_settings(&[("max_wal_senders", "1"), ("hot_standby", "off")]);
    assert_eq!(query_commit_lost_before_failover(limit_senders, |_| {}), None);
}

#[test]
fn report_a_lost_commit_as_rewound_if_the_new_primary_refuses_physical_replication() {
    let corrupt_command = |bytes: &mut [u8]| {
        if let Some(index) = bytes.windows(8).position(|word| word == b"PHYSICAL") {
            bytes[index] = b'X';
        }
    };
    assert_eq!(query_commit_lost_before_failover(|_| {}, corrupt_command), None);
}

/// Commits row 1, copies the disk, and commits row 2 and `lost_padding_bytes` of WAL. `prepare_standby` gets the copy, and
/// returns the server that is promoted. Only the first commit may be confirmed.
fn check_partial_survival(lost_padding_bytes: usize, prepare_standby: fn(&mut Database, TestPostgres) -> TestPostgres) {
    let mut database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let kept_parameters = insert_row(&database, 1, 100_000);
    assert_eq!(query_rows_after_commit(&cluster, &kept_parameters), Some(json!([[1]])));
    let copy = create_disk_copy(&database);
    let lost_parameters = insert_row(&database, 2, 0);
    assert!(query_rows_after_commit(&cluster, &insert_row(&database, 3, lost_padding_bytes)).is_some());
    cluster.restart(QUERY, || {
        let standby = prepare_standby(&mut database, copy);
        promote_standby(&mut database, standby);
    });
    let expected_rows = query_rows_after_commit(&cluster, &insert_row(&database, 5, 0));
    assert!(expected_rows.is_some());
    assert_eq!(query_rows_after_commit(&cluster, &lost_parameters), None);
    assert_eq!(query_rows_after_commit(&cluster, &kept_parameters), expected_rows);
}

#[test]
fn confirm_the_commits_that_a_lagging_standby_has() {
    check_partial_survival(0, |_, copy| copy);
}

#[test]
fn confirm_only_the_commits_before_a_restore_whose_standby_is_promoted_below_the_head_of_the_log() {
    check_partial_survival(4 << 20, |database, copy| {
        database.server.stop("fast");
        database.server = copy;
        database.server.resume_on_port(database.port.get_address().port());
        insert_row(database, 4, 1 << 20);
        create_disk_copy(database)
    });
}

#[test]
fn confirm_the_commits_below_the_switch_point_if_the_server_has_one_wal_sender() {
    check_partial_survival(0, |_, copy| {
        copy.append_settings(&[("max_wal_senders", "1"), ("hot_standby", "off")]);
        copy
    });
}

#[test]
fn report_a_version_that_a_restore_of_the_log_lost_as_rewound() {
    let database = Database::start(SCHEMA);
    let mut client = database.server.connect();
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let (log_directory, backup_directory) = (cluster.get_path("state/log-0"), cluster.get_path("backup"));
    cluster.restart(QUERY, || {
        assert!(Command::new("cp").arg("-a").args([&log_directory, &backup_directory]).status().unwrap().success());
    });
    database.execute("INSERT INTO items VALUES (1, 1)");
    wait_for_result_position(&cluster, query_flush_lsn(&mut client));
    let lost_version = cluster.wait_for_status("").version;
    wait_for_slot(&cluster, &database, lost_version.position);
    cluster.restart(QUERY, || {
        std::fs::remove_dir_all(&log_directory).unwrap();
        std::fs::rename(&backup_directory, &log_directory).unwrap();
    });
    Recorder::start(&cluster).wait_for_rows(&cluster, &query_rows(&mut client, QUERY));
    assert_eq!(sync_to_version(&cluster, lost_version)["type"], "rewound");
}

fn wait_for_slot(cluster: &Cluster, database: &Database, lsn: u64) {
    let mut client = database.server.connect();
    cluster.wait_until("the slot has passed the LSN", || {
        database.execute("SELECT pg_logical_emit_message(true, 'test', '')");
        query_integer(&mut client, "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots") > lsn
    });
}

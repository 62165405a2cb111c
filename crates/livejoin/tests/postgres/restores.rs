//! Failovers and restores of the primary's disk while no source runs, and a restore of the log's disk.

use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

use livejoin_load::client::ResetReason;
use livejoin_progress::Version;
use livejoin_runtime::ReservedPort;
use livejoin_test_postgres::TestPostgres;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::{Cluster, SMALL_CLUSTER, block_on, create_http_client, create_token, pause_process, send_signal};
use crate::database::{Database, query_flush_lsn, query_integer, query_rows};
use crate::own_writes::Mutation;
use crate::recorder::{
    Recorder, create_subscribe_message, exchange_messages, sync_to_version, wait_for_result_position,
};
use crate::script::Script;
use crate::snapshot_races::OpenTransaction;
use crate::url_target::{start_forwarder, start_rewriting_forwarder};

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);";
const QUERY: &str = "SELECT id::integer FROM items ORDER BY id";

/// Writes `padding_bytes` of WAL before the row.
pub fn insert_row(server: &TestPostgres, id: u32, padding_bytes: usize) -> Mutation {
    let mutation = Mutation::create();
    let padding_sql = format!("SELECT pg_logical_emit_message(false, 'test', repeat(' ', {padding_bytes}))");
    let sql = format!("{padding_sql}; INSERT INTO items VALUES ({id}, 1); {}", mutation.format_sql());
    server.connect().batch_execute(&sql).unwrap();
    mutation
}

pub fn create_disk_copy(database: &Database) -> TestPostgres {
    database.server.stop("fast");
    let copy = database.server.create_disk_copy();
    database.server.resume();
    copy
}

fn restore_disk(database: &mut Database, copy: TestPostgres) {
    database.server.stop("fast");
    database.server = copy;
    database.server.resume_on_port(database.port.get_address().port());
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

/// Returns the rows, or the code by which the gateway refuses `minimum_version`.
pub fn query_rows_at_version(cluster: &Cluster, minimum_version: Version) -> Value {
    let body = json!({"query": "result", "minimum_version": minimum_version});
    cluster.wait_for("the query is answered", || {
        let request = create_http_client().post(format!("{}/v1/query", cluster.get_gateway_url()));
        let request = request.bearer_auth(create_token()).json(&body);
        let response: Value = block_on(async { request.send().await?.json().await }).ok()?;
        let code = Some(&response["error"]["code"]).filter(|code| *code == "rewound" || *code == "outcome_unknown");
        response.get("rows").or(code).cloned()
    })
}

/// Restores the disk, promotes a standby of it, and returns `Mutation::query_rows` for the commit that the restore lost.
fn query_commit_lost_before_failover(configure_standby: fn(&TestPostgres), rewrite_bytes: fn(&mut [u8])) -> Value {
    let mut database = Database::start(SCHEMA);
    let copy = create_disk_copy(&database);
    let address = start_rewriting_forwarder(Arc::new(Mutex::new(database.port.get_address())), rewrite_bytes);
    let mut cluster = Cluster::start(&format!("postgresql://postgres@{address}/postgres"), QUERY, SMALL_CLUSTER);
    let lost_mutation = insert_row(&database.server, 1, 0);
    assert_eq!(lost_mutation.query_rows(&cluster), json!([[1]]));
    cluster.restart(QUERY, || {
        restore_disk(&mut database, copy);
        insert_row(&database.server, 2, 4 << 20);
        let standby = create_disk_copy(&database);
        configure_standby(&standby);
        promote_standby(&mut database, standby);
    });
    assert_eq!(insert_row(&database.server, 3, 0).query_rows(&cluster), json!([[2], [3]]));
    lost_mutation.query_rows(&cluster)
}

#[test]
fn report_a_commit_that_a_restore_lost_before_a_failover_as_rewound() {
    assert_eq!(query_commit_lost_before_failover(|_| {}, |_| {}), "rewound");
}

#[test]
fn report_a_lost_commit_as_rewound_if_the_new_primary_has_no_free_wal_sender() {
    let limit_senders =
        |standby: &TestPostgres| standby.append_settings(&[("max_wal_senders", "1"), ("hot_standby", "off")]);
    assert_eq!(query_commit_lost_before_failover(limit_senders, |_| {}), "rewound");
}

#[test]
fn report_an_unknown_outcome_if_the_new_primary_refuses_physical_replication() {
    assert_eq!(query_commit_lost_before_failover(|_| {}, corrupt_physical_replication_command), "outcome_unknown");
}

#[test]
fn reload_if_physical_replication_gets_no_response() {
    let block_command = |bytes: &mut [u8]| {
        while bytes.windows(8).any(|word| word == b"PHYSICAL") {
            std::thread::park();
        }
    };
    assert_eq!(query_commit_lost_before_failover(|_| {}, block_command), "outcome_unknown");
}

fn corrupt_physical_replication_command(bytes: &mut [u8]) {
    if let Some(index) = bytes.windows(8).position(|word| word == b"PHYSICAL") {
        bytes[index] = b'X';
    }
}

/// Commits row 1, copies the disk, and commits row 2 and `lost_padding_bytes` of WAL. `prepare_standby` gets the copy, and
/// returns the server that is promoted. Only the first commit may be confirmed.
fn check_partial_survival(lost_padding_bytes: usize, prepare_standby: fn(&mut Database, TestPostgres) -> TestPostgres) {
    let mut database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let kept_mutation = insert_row(&database.server, 1, 100_000);
    assert_eq!(kept_mutation.query_rows(&cluster), json!([[1]]));
    let copy = create_disk_copy(&database);
    let lost_mutation = insert_row(&database.server, 2, 0);
    lost_mutation.get_version(&cluster);
    assert!(insert_row(&database.server, 3, lost_padding_bytes).query_rows(&cluster).is_array());
    cluster.restart(QUERY, || {
        let standby = prepare_standby(&mut database, copy);
        promote_standby(&mut database, standby);
    });
    let expected_rows = insert_row(&database.server, 5, 0).query_rows(&cluster);
    assert!(expected_rows.is_array());
    assert_eq!(lost_mutation.query_rows(&cluster), "rewound");
    assert_eq!(kept_mutation.query_rows(&cluster), expected_rows);
}

#[test]
fn confirm_the_commits_that_a_lagging_standby_has() {
    check_partial_survival(0, |_, copy| copy);
}

#[test]
fn confirm_only_the_commits_before_a_restore_whose_standby_is_promoted_below_the_head_of_the_log() {
    check_partial_survival(4 << 20, |database, copy| {
        restore_disk(database, copy);
        insert_row(&database.server, 4, 1 << 20);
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
fn report_an_unknown_outcome_for_a_version_that_only_the_log_has_lost() {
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
    assert_eq!(sync_to_version(&cluster, lost_version)["type"], "outcome_unknown");
}

/// Returns a disk copy whose slot has passed every commit so far.
fn create_disk_copy_with_current_slot(cluster: &Cluster, database: &Database) -> TestPostgres {
    let lsn = query_flush_lsn(&mut database.server.connect());
    wait_for_slot(cluster, database, lsn);
    // Before PostgreSQL 17, a shutdown does not save the position of the slot. An advance does.
    cluster.kill_source(|| {
        let sql = "SELECT pg_replication_slot_advance(slot_name, confirmed_flush_lsn) FROM pg_replication_slots";
        cluster.wait_until("the slot is saved", || database.server.connect().batch_execute(sql).is_ok());
    });
    create_disk_copy(database)
}

/// Restores an older disk, commits there, and restores a newer disk of the original server. The log's head is then
/// `padding_bytes` above that commit, and the newer disk's WAL ends about 4 MiB above it.
/// Returns `Mutation::query_rows` for a commit that both disks have.
fn check_commit_between_two_restores(padding_bytes: usize, rewrite_bytes: fn(&mut [u8]), expected_code: &str) -> Value {
    let mut database = Database::start(SCHEMA);
    let address = start_rewriting_forwarder(Arc::new(Mutex::new(database.port.get_address())), rewrite_bytes);
    let mut cluster = Cluster::start(&format!("postgresql://postgres@{address}/postgres"), QUERY, SMALL_CLUSTER);
    let kept_mutation = insert_row(&database.server, 1, 0);
    let older_copy = create_disk_copy_with_current_slot(&cluster, &database);
    insert_row(&database.server, 2, 5 << 20);
    let newer_copy = create_disk_copy_with_current_slot(&cluster, &database);
    cluster.restart(QUERY, || restore_disk(&mut database, older_copy));
    let lost_mutation = insert_row(&database.server, 3, 0);
    assert_eq!(lost_mutation.query_rows(&cluster), json!([[1], [3]]));
    let lost_version = lost_mutation.get_version(&cluster);
    assert!(insert_row(&database.server, 4, padding_bytes).query_rows(&cluster).is_array());
    cluster.restart(QUERY, || {
        restore_disk(&mut database, newer_copy);
        insert_row(&database.server, 5, 2 << 20);
    });
    let expected_rows = insert_row(&database.server, 6, 0).query_rows(&cluster);
    assert_eq!(expected_rows, json!([[1], [2], [5], [6]]));
    assert_eq!(lost_mutation.query_rows(&cluster), expected_code);
    assert_eq!(sync_to_version(&cluster, lost_version)["type"], expected_code);
    kept_mutation.query_rows(&cluster)
}

#[test]
fn report_a_commit_between_two_restores_as_rewound() {
    assert_eq!(check_commit_between_two_restores(8 << 20, |_| {}, "rewound"), json!([[1], [2], [5], [6]]));
}

#[test]
fn refuse_a_commit_between_two_restores_after_a_failed_replay_without_physical_replication() {
    check_commit_between_two_restores(5 << 20, corrupt_physical_replication_command, "outcome_unknown");
}

#[test]
fn confirm_a_commit_between_two_restores_if_the_second_disk_has_it() {
    let mut database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let mut kept_mutations = Vec::new();
    for kept_id in [1, 2] {
        kept_mutations.push(insert_row(&database.server, kept_id, 0));
        assert!(kept_mutations.last().unwrap().query_rows(&cluster).is_array());
        let copy = create_disk_copy(&database);
        let lost_mutation = insert_row(&database.server, 10, 4 << 20);
        assert!(lost_mutation.query_rows(&cluster).is_array());
        cluster.restart(QUERY, || restore_disk(&mut database, copy));
        assert_eq!(lost_mutation.query_rows(&cluster), "rewound");
    }
    for mutation in kept_mutations {
        assert_eq!(mutation.query_rows(&cluster), json!([[1], [2]]));
    }
}

/// Restores a disk, drops its slot, and runs `statements`. Returns `Mutation::query_rows` for a commit that the disk has.
fn query_commit_kept_without_slot(statements: &[&str]) -> Value {
    let mut database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let kept_mutation = insert_row(&database.server, 1, 0);
    assert_eq!(kept_mutation.query_rows(&cluster), json!([[1]]));
    let copy = create_disk_copy(&database);
    let lost_mutation = insert_row(&database.server, 3, 0);
    assert!(lost_mutation.query_rows(&cluster).is_array());
    cluster.restart(QUERY, || {
        restore_disk(&mut database, copy);
        database.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
        insert_row(&database.server, 2, 1 << 20);
        statements.iter().for_each(|sql| database.execute(sql));
    });
    assert_eq!(insert_row(&database.server, 4, 0).query_rows(&cluster), json!([[1], [2], [4]]));
    assert!(lost_mutation.query_rows(&cluster).is_string());
    kept_mutation.query_rows(&cluster)
}

#[test]
fn confirm_a_restored_commit_without_a_slot() {
    assert_eq!(query_commit_kept_without_slot(&[]), json!([[1], [2], [4]]));
}

#[test]
fn report_an_unknown_outcome_for_a_restored_commit_whose_wal_is_removed() {
    let settings = ["ALTER SYSTEM SET wal_keep_size = 0", "SELECT pg_reload_conf()"];
    let removal = ["SELECT pg_switch_wal()", "CHECKPOINT"];
    assert_eq!(query_commit_kept_without_slot(&[settings, removal, removal].concat()), "outcome_unknown");
}

#[test]
fn report_a_lost_commit_below_a_slot_that_was_created_after_the_restore_as_rewound() {
    let mut database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let copy = create_disk_copy(&database);
    let lost_mutation = insert_row(&database.server, 1, 0);
    lost_mutation.get_version(&cluster);
    assert!(insert_row(&database.server, 2, 4 << 20).query_rows(&cluster).is_array());
    cluster.restart(QUERY, || {
        restore_disk(&mut database, copy);
        insert_row(&database.server, 3, 1 << 20);
        database.execute("SELECT pg_drop_replication_slot('livejoin')");
        database.execute("SELECT pg_create_logical_replication_slot('livejoin', 'pgoutput')");
    });
    assert_eq!(insert_row(&database.server, 4, 0).query_rows(&cluster), json!([[3], [4]]));
    assert_eq!(lost_mutation.query_rows(&cluster), "rewound");
}

/// Copies the disk while every process of the server is paused, so that its run continues afterwards.
fn create_disk_snapshot(database: &Database) -> TestPostgres {
    let mut client = database.server.connect();
    let pid_sql = r"SELECT split_part(pg_read_file('postmaster.pid'), E'\n', 1)";
    let postmaster = json!({"pid": query_integer(&mut client, pid_sql)});
    pause_process(&postmaster);
    let rows = client.query("SELECT pid FROM pg_stat_activity", &[]).unwrap();
    let backends = Vec::from_iter(rows.iter().map(|row| json!({"pid": row.get::<_, i32>(0)})));
    backends.iter().for_each(|process| send_signal(process, Signal::STOP));
    let copy = database.server.create_disk_copy();
    backends.iter().chain([&postmaster]).for_each(|process| send_signal(process, Signal::CONT));
    std::fs::remove_file(copy.get_data_directory().join("postmaster.pid")).unwrap();
    copy
}

#[test]
fn report_a_lost_commit_of_an_unpublished_table_as_rewound() {
    let mut database = Database::start(&format!("{SCHEMA} CREATE TABLE notes (id bigint PRIMARY KEY)"));
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    insert_row(&database.server, 1, 0).get_version(&cluster);
    let (copy, lost_mutation) = (create_disk_snapshot(&database), Mutation::create());
    database.execute(&format!("INSERT INTO notes VALUES (1); {}", lost_mutation.format_sql()));
    assert_eq!(lost_mutation.query_rows(&cluster), json!([[1]]));
    cluster.restart(QUERY, || {
        restore_disk(&mut database, copy);
        insert_row(&database.server, 2, 1 << 20);
    });
    assert_eq!(insert_row(&database.server, 3, 0).query_rows(&cluster), json!([[1], [2], [3]]));
    assert_eq!(lost_mutation.query_rows(&cluster), "rewound");
}

/// A commit that precedes the snapshot of a reload is never decoded. `--standby-delay` stands for a slow grant of the epoch.
#[test]
fn confirm_a_commit_that_follows_the_start_of_a_cluster_whose_source_is_still_a_standby() {
    let mut database = Database::start(SCHEMA);
    let arguments = [SMALL_CLUSTER, &["--primary-arg=--standby-delay=3s"]].concat();
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, &arguments);
    let copy = create_disk_copy(&database);
    insert_row(&database.server, 1, 0).get_version(&cluster);
    cluster.restart(QUERY, || {
        restore_disk(&mut database, copy);
        insert_row(&database.server, 2, 1 << 20);
    });
    assert_eq!(insert_row(&database.server, 3, 0).query_rows(&cluster), json!([[2], [3]]));
}

/// Replaces the query message of a physical `START_REPLICATION` with a Terminate message. Returns whether it did.
fn close_physical_replication_connection(bytes: &mut [u8]) -> bool {
    let has_command = bytes[0] == b'Q' && bytes.windows(8).any(|word| word == b"PHYSICAL");
    if has_command {
        bytes[0] = b'X';
    }
    has_command
}

#[test]
fn repeat_a_scan_of_the_wal_whose_connection_is_closed() {
    static CLOSED_COUNT: AtomicU32 = AtomicU32::new(0);
    let rewrite_bytes = |bytes: &mut [u8]| {
        if CLOSED_COUNT.load(Ordering::SeqCst) < 2 && close_physical_replication_connection(bytes) {
            CLOSED_COUNT.fetch_add(1, Ordering::SeqCst);
        }
    };
    assert_eq!(query_commit_lost_before_failover(|_| {}, rewrite_bytes), "rewound");
    assert_eq!(CLOSED_COUNT.load(Ordering::SeqCst), 2);
}

#[test]
fn report_a_lost_commit_as_rewound_after_a_commit_whose_origin_is_ahead() {
    let mut database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let kept_mutation = Mutation::create();
    database.commit_with_origin(
        "1 hour",
        &format!("SELECT pg_switch_wal(); INSERT INTO items VALUES (1, 1); {}", kept_mutation.format_sql()),
    );
    assert_eq!(kept_mutation.query_rows(&cluster), json!([[1]]));
    let mut newer_copy = None;
    cluster.restart(QUERY, || {
        let older_copy = create_disk_snapshot(&database);
        insert_row(&database.server, 2, 200_000);
        newer_copy = Some(create_disk_copy(&database));
        restore_disk(&mut database, older_copy);
    });
    let lost_mutation = insert_row(&database.server, 3, 0);
    lost_mutation.get_version(&cluster);
    assert!(insert_row(&database.server, 4, 1 << 20).query_rows(&cluster).is_array());
    cluster.restart(QUERY, || restore_disk(&mut database, newer_copy.unwrap()));
    assert_eq!(insert_row(&database.server, 5, 0).query_rows(&cluster), json!([[1], [2], [5]]));
    assert_eq!(lost_mutation.query_rows(&cluster), "rewound");
}

#[test]
fn confirm_a_commit_with_an_origin_after_a_switchover() {
    let mut database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let kept_mutation = Mutation::create();
    database
        .commit_with_origin("-1 second", &format!("INSERT INTO items VALUES (1, 1); {}", kept_mutation.format_sql()));
    assert_eq!(kept_mutation.query_rows(&cluster), json!([[1]]));
    cluster.restart(QUERY, || {
        let standby = create_disk_copy(&database);
        promote_standby(&mut database, standby);
    });
    assert_eq!(kept_mutation.query_rows(&cluster), json!([[1]]));
}

#[test]
fn confirm_a_streamed_commit_that_is_the_last_of_a_promoted_standby_after_a_checkpoint() {
    let mut database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let (kept_mutation, mut standby) = (Mutation::create(), None);
    cluster.kill_source(|| {
        database.execute(&format!(
            "SELECT pg_switch_wal(), pg_logical_emit_message(true, 'test', repeat(' ', 40000000));
            INSERT INTO items VALUES (1, 1); {}",
            kept_mutation.format_sql()
        ));
        standby = Some(create_disk_snapshot(&database));
    });
    assert_eq!(insert_row(&database.server, 2, 0).query_rows(&cluster), json!([[1], [2]]));
    cluster.restart(QUERY, || {
        let standby = standby.unwrap();
        std::fs::remove_dir_all(standby.get_data_directory().join("pg_replslot/livejoin")).unwrap();
        standby.append_settings(&[("wal_keep_size", "0")]);
        promote_standby(&mut database, standby);
    });
    assert_eq!(kept_mutation.query_rows(&cluster), json!([[1]]));
}

#[test]
fn confirm_a_common_commit_after_a_return_to_the_original_primary() {
    for restarts_original in [false, true] {
        let database = Database::start(SCHEMA);
        let target = Arc::new(Mutex::new(database.port.get_address()));
        let url = format!("postgresql://postgres@{}/postgres", start_forwarder(target.clone()));
        let cluster = Cluster::start(&url, QUERY, SMALL_CLUSTER);
        let get_version = |primary: &Database, id| insert_row(&primary.server, id, 0).get_version(&cluster);
        let kept_version = get_version(&database, 1);
        let mut standby = create_disk_snapshot(&database);
        let port = ReservedPort::reserve(0).unwrap();
        standby.write_file("standby.signal", b"");
        standby.resume_on_port(port.get_address().port());
        standby.run_program("pg_ctl", &["promote"]);
        let promoted = Database { server: standby, port };
        get_version(&database, 2);
        let timeline = cluster.get_timeline();
        cluster.kill_source(|| *target.lock().unwrap() = promoted.port.get_address());
        cluster.wait_for_timeline_above(timeline);
        let lost_version = get_version(&promoted, 3);
        assert_eq!(query_rows_at_version(&cluster, lost_version), json!([[1], [3]]));
        insert_row(&database.server, 4, 4 << 20);
        if restarts_original {
            database.server.stop("fast");
            database.server.resume();
        }
        let timeline = cluster.get_timeline();
        cluster.kill_source(|| *target.lock().unwrap() = database.port.get_address());
        cluster.wait_for_timeline_above(timeline);
        let expected_rows = json!([[1], [2], [4], [5]]);
        assert_eq!(query_rows_at_version(&cluster, get_version(&database, 5)), expected_rows);
        assert_eq!(query_rows_at_version(&cluster, kept_version), expected_rows);
        assert_eq!(query_rows_at_version(&cluster, lost_version), "rewound");
    }
}

#[test]
fn confirm_a_commit_before_a_restart_if_only_the_publication_causes_a_reload() {
    let database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let kept_mutation = insert_row(&database.server, 1, 0);
    assert_eq!(kept_mutation.query_rows(&cluster), json!([[1]]));
    cluster.restart(QUERY, || {
        database.server.stop("fast");
        database.server.resume();
        database.execute("DROP PUBLICATION livejoin");
    });
    assert_eq!(kept_mutation.query_rows(&cluster), json!([[1]]));
}

#[test]
fn confirm_a_commit_after_the_crash_of_a_backend_that_a_lagging_standby_has() {
    let mut database = Database::start(SCHEMA);
    let mut cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let count_starts = || database.server.read_log().matches("ready to accept connections").count();
    let (start_count, mut client) = (count_starts(), database.server.connect());
    send_signal(&json!({"pid": query_integer(&mut client, "SELECT pg_backend_pid()")}), Signal::KILL);
    cluster.wait_until("PostgreSQL has recovered", || count_starts() > start_count);
    // The second commit follows the marker of the new session.
    assert!(insert_row(&database.server, 1, 0).query_rows(&cluster).is_array());
    let kept_mutation = insert_row(&database.server, 2, 0);
    assert!(kept_mutation.query_rows(&cluster).is_array());
    let standby = create_disk_snapshot(&database);
    assert!(insert_row(&database.server, 3, 0).query_rows(&cluster).is_array());
    cluster.restart(QUERY, || promote_standby(&mut database, standby));
    assert_eq!(kept_mutation.query_rows(&cluster), json!([[1], [2]]));
}

#[test]
fn continue_after_a_restart_without_physical_replication() {
    let database = Database::start(&format!("{SCHEMA} CREATE TABLE notes (id bigint)"));
    let target = Arc::new(Mutex::new(database.port.get_address()));
    let address = start_rewriting_forwarder(target, corrupt_physical_replication_command);
    let cluster = Cluster::start(&format!("postgresql://postgres@{address}/postgres"), QUERY, SMALL_CLUSTER);
    let mutation = insert_row(&database.server, 1, 0);
    for (shutdown_mode, row_count) in [("fast", 1000), ("immediate", 1000), ("fast", 200_000)] {
        database.execute(&format!("INSERT INTO notes SELECT generate_series(1, {row_count})"));
        wait_for_result_position(&cluster, query_flush_lsn(&mut database.server.connect()));
        database.server.stop(shutdown_mode);
        database.server.resume();
        assert_eq!(mutation.query_rows(&cluster), json!([[1]]));
    }
    assert_eq!(insert_row(&database.server, 2, 0).query_rows(&cluster), json!([[1], [2]]));
    assert_eq!(cluster.count_copies(), 1);
}

#[test]
fn keep_the_proof_of_an_interrupted_reload() {
    static REFUSES_WAL: AtomicBool = AtomicBool::new(false);
    let rewrite_bytes = |bytes: &mut [u8]| {
        if REFUSES_WAL.load(Ordering::SeqCst) {
            corrupt_physical_replication_command(bytes);
        }
    };
    let mut database = Database::start(SCHEMA);
    let target = Arc::new(Mutex::new(database.port.get_address()));
    let address = start_rewriting_forwarder(target.clone(), rewrite_bytes);
    let cluster = Cluster::start(&format!("postgresql://postgres@{address}/postgres"), QUERY, SMALL_CLUSTER);
    let kept_mutation = insert_row(&database.server, 1, 0);
    assert!(kept_mutation.query_rows(&cluster).is_array());
    let target_guard = target.lock().unwrap();
    let standby = create_disk_copy(&database);
    promote_standby(&mut database, standby);
    let mut transaction = OpenTransaction::start(&database, "SELECT txid_current()");
    drop(target_guard);
    transaction.wait_for_blocked_source(&cluster);
    REFUSES_WAL.store(true, Ordering::SeqCst);
    database.execute("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE backend_type = 'walsender'");
    transaction.commit();
    assert_eq!(kept_mutation.query_rows(&cluster), json!([[1]]));
}

fn wait_for_slot(cluster: &Cluster, database: &Database, lsn: u64) {
    let mut client = database.server.connect();
    cluster.wait_until("the slot has passed the LSN", || {
        database.execute("SELECT pg_logical_emit_message(true, 'test', '')");
        query_integer(&mut client, "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots") > lsn
    });
}

#[test]
fn leave_a_dropped_publication_to_pg_restore() {
    let mut script = Script::start(SCHEMA, QUERY, &["--primary-arg=--migration-timeout=0s"]);
    script.check_reloaded_after(|script| {
        script.client.batch_execute("SET application_name = pg_restore; DROP PUBLICATION livejoin").unwrap();
        script.cluster.wait_for_log_message("waiting for a restore");
        script.commit_transaction("CREATE PUBLICATION livejoin");
        let lsn =
            script.commit_transaction("ALTER PUBLICATION livejoin ADD TABLE items; INSERT INTO items VALUES (2, 1)");
        script.client.batch_execute("RESET application_name").unwrap();
        lsn
    });
    script.check_results();
}

#[test]
fn keep_the_subscriptions_of_a_table_that_is_briefly_absent_during_a_reload() {
    let mut script = Script::start(SCHEMA, QUERY, &["--primary-arg=--migration-timeout=60s"]);
    script.check_reloaded_after(|script| {
        // The new slot waits for this transaction.
        script.client.batch_execute("BEGIN; SELECT txid_current()").unwrap();
        script.database.execute("DROP PUBLICATION livejoin; CREATE PUBLICATION livejoin");
        script.cluster.wait_for_log_message("forking the log for a reload");
        script.client.batch_execute("DROP TABLE items; COMMIT").unwrap();
        script.cluster.wait_for_log_message("the reload waits for the next transaction of a migration");
        let publish_sql = "ALTER PUBLICATION livejoin ADD TABLE items";
        script.commit_transaction(&format!("{SCHEMA} INSERT INTO items VALUES (2, 1); {publish_sql}"))
    });
    assert_eq!(script.recorder.get_refusal(), None);
}

#[test]
fn restore_no_deleted_row_during_the_reload_from_another_cluster() {
    let mut script = Script::start(&format!("{SCHEMA} INSERT INTO items VALUES (1, 1), (2, 1)"), QUERY, &[]);
    script.check_followed("DELETE FROM items WHERE id = 1");
    let successor = Database::start(&format!("{SCHEMA} INSERT INTO items VALUES (2, 1)"));
    successor.server.stop("fast");
    let mut writer = None;
    let (cluster, database) = (&script.cluster, &mut script.database);
    cluster.kill_source(|| {
        database.server.stop("immediate");
        database.server = successor.server;
        database.server.resume_on_port(database.port.get_address().port());
        writer = Some(OpenTransaction::start(database, "INSERT INTO items VALUES (3, 1)"));
    });
    let mut writer = writer.unwrap();
    writer.wait_for_blocked_source(cluster);
    let late_recorder = Recorder::start(cluster);
    cluster.wait_until("a result follows the fork", || Recorder::start(cluster).get_version().timeline > 1);
    assert_eq!(Recorder::start(cluster).get_rows(), [["2"]]);
    writer.commit();
    late_recorder.wait_for_rows(cluster, &vec![vec!["2".to_owned()], vec!["3".to_owned()]]);
    late_recorder.check_rows(|rows| assert_ne!(rows[0], ["1"]));
}

/// The promoted copy repeats the revocation, as logical replication would.
#[test]
fn restore_no_revoked_access_during_the_reload_from_a_clone() {
    let mut database = Database::start(&format!(
        "{SCHEMA} INSERT INTO items VALUES (1, 1);
        CREATE TABLE members (user_id text PRIMARY KEY); INSERT INTO members VALUES ('1')"
    ));
    let queries_sql = format!(
        "{QUERY};\n-- name: is_member\nSELECT 1 FROM members WHERE user_id = :jwt_sub;
        \n-- name: guarded\n-- allow: is_member\n{QUERY};
        \n-- name: gated\nSELECT id FROM items WHERE EXISTS (SELECT 1 FROM members WHERE user_id = :jwt_sub);
        \n-- name: shared\nSELECT id FROM items WHERE EXISTS (SELECT 1 FROM members)"
    );
    let cluster = Cluster::start(&database.server.get_url(), &queries_sql, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    let run_query = |name: &str| {
        let request = create_http_client().post(format!("{}/v1/query", cluster.get_gateway_url()));
        let request = request.bearer_auth(create_token()).json(&json!({"query": name}));
        block_on(async { request.send().await?.json::<Value>().await })
    };
    let copy = create_disk_copy(&database);
    database.execute("DELETE FROM members; INSERT INTO items VALUES (2, 1)");
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), QUERY));
    let (lost_version, mut writer) = (recorder.get_version(), None);
    cluster.kill_source(|| {
        promote_standby(&mut database, copy);
        database.execute("DELETE FROM members");
        writer = Some(OpenTransaction::start(&database, "INSERT INTO items VALUES (3, 1)"));
    });
    writer.as_mut().unwrap().wait_for_blocked_source(&cluster);
    assert_eq!(sync_to_version(&cluster, lost_version)["type"], "rewound");
    for name in ["guarded", "gated", "shared"] {
        let result = run_query(name);
        assert!(
            result.as_ref().is_err_and(reqwest::Error::is_timeout),
            "{name} did not wait for the reload: {result:?}"
        );
    }
    assert_eq!(recorder.get_rows(), [["1"], ["2"]]);
    writer.unwrap().commit();
    cluster.wait_until("the query is forbidden", || {
        run_query("guarded").is_ok_and(|response| response["error"]["code"] == "forbidden")
    });
    for name in ["gated", "shared"] {
        assert_eq!(cluster.wait_for("the query is answered", || run_query(name).ok())["rows"], json!([]), "{name}");
    }
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), QUERY));
}

#[test]
fn name_the_rewind_in_the_reset_of_a_result_that_showed_a_lost_commit() {
    let mut database = Database::start(SCHEMA);
    let cluster = Cluster::start(&database.server.get_url(), QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    let subscribe = |resume| {
        exchange_messages(&cluster, &[create_subscribe_message(resume)], |response| response["type"] == "subscribed")
    };
    let copy = create_disk_copy(&database);
    database.execute("INSERT INTO items VALUES (1, 1)");
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), QUERY));
    let lost_response = subscribe(Value::Null);
    cluster.kill_source(|| {
        promote_standby(&mut database, copy);
        database.execute("INSERT INTO items VALUES (2, 1)");
    });
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), QUERY));
    assert_eq!(recorder.list_reset_reasons(), [ResetReason::Rewind]);
    let token = json!({"handle": lost_response["results"][0]["handle"], "version": lost_response["version"]});
    assert_eq!(subscribe(token)["results"][0]["reset"], "rewind");
}

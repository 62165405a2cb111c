//! Crashes and broken histories under concurrent writers.

use std::collections::BTreeMap;

use livejoin_progress::Version;
use livejoin_runtime::ReservedPort;
use livejoin_test_postgres::TestPostgres;
use rustix::process::Signal;

use crate::cluster::{Cluster, send_signal};
use crate::database::{Database, query_flush_lsn, query_integer, query_rows, query_text};
use crate::own_writes::Mutation;
use crate::recorder::{Recorder, check_sync, sync_to_version};
use crate::script::Script;
use crate::stored_rows::count_tables_with_rows;
use crate::workload::{History, QUERY_SQL, SCHEMA_SQL, Writers};

const UPDATE_COUNT: usize = 50;
const REPLICATED_TABLE_COUNT: usize = 3;

fn wait_for_cleanup(cluster: &Cluster) {
    cluster.wait_until("the log has no rows of earlier snapshots", || {
        count_tables_with_rows(&cluster.get_client_options()) == REPLICATED_TABLE_COUNT
    });
}

struct Scenario {
    writers: Writers,
    recorder: Recorder,
    cluster: Cluster,
    database: Database,
    /// The first timeline of the log that follows the current server, and that server's LSN when it took over.
    start: (u32, u64),
    /// The histories of earlier servers, by first timeline.
    histories: BTreeMap<u32, History>,
}

impl Scenario {
    /// The writers already run during the first snapshot.
    fn start(archived_count: usize, arguments: &[&str]) -> Self {
        let database =
            Database::start(&format!("{SCHEMA_SQL} INSERT INTO archive SELECT generate_series(1, {archived_count})"));
        let (url, start_lsn) = (database.server.get_url(), query_flush_lsn(&mut database.server.connect()));
        let writers = Writers::start(&url);
        let cluster = Cluster::start(&url, QUERY_SQL, arguments);
        let recorder = Recorder::start(&cluster);
        let scenario = Self { writers, recorder, cluster, database, start: (1, start_lsn), histories: BTreeMap::new() };
        scenario.wait_for_updates();
        scenario
    }

    fn wait_for_updates(&self) {
        self.recorder.wait_for_updates(&self.cluster, UPDATE_COUNT);
    }

    /// Crashes the server, and moves `replacement` to its address after `prepare` has run on it at another one.
    ///
    /// Returns a version that the subscription had seen, and that the replacement lacks.
    fn replace_server(&mut self, mut replacement: TestPostgres, prepare: impl FnOnce(&TestPostgres)) -> Version {
        self.wait_for_updates();
        let (timeline, side_port) = (self.cluster.get_timeline(), ReservedPort::reserve(0).unwrap());
        let lost_version = self.recorder.get_version();
        let server = &mut self.database.server;
        server.stop("immediate");
        server.resume_on_port(side_port.get_address().port());
        self.histories.insert(self.start.0, History::read(&mut server.connect(), self.start.1));
        server.stop("immediate");

        replacement.resume_on_port(side_port.get_address().port());
        prepare(&replacement);
        self.start = (timeline + 1, query_flush_lsn(&mut replacement.connect()));
        replacement.stop("fast");
        replacement.resume_on_port(self.database.port.get_address().port());
        self.database.server = replacement;
        self.wait_for_reload(timeline);
        lost_version
    }

    fn wait_for_reload(&self, old_timeline: u32) {
        self.cluster.wait_for_timeline_above(old_timeline);
        self.wait_for_updates();
        assert!(self.recorder.get_reset_count() > 0);
    }

    /// Stops the writers, waits for PostgreSQL's own result, and checks everything that was recorded.
    fn check_results(mut self) {
        drop(self.writers);
        let mut client = self.database.server.connect();
        self.recorder.wait_for_rows(&self.cluster, &query_rows(&mut client, QUERY_SQL));
        self.histories.insert(self.start.0, History::read(&mut client, self.start.1));
        let get_rows = |timeline, lsn| self.histories.range(..=timeline).next_back().unwrap().1.get_rows(lsn);
        self.recorder.check_results(&self.cluster, get_rows);
        wait_for_cleanup(&self.cluster);
    }
}

#[test]
fn continue_without_a_reset_after_crashes_of_every_kind() {
    let scenario = Scenario::start(100, &[]);
    let Scenario { cluster, database: Database { server, .. }, .. } = &scenario;
    let kill_nodes = |prefix: &str| {
        let nodes = cluster.list_nodes();
        let matching = nodes.iter().filter(|node| node["name"].as_str().unwrap().starts_with(prefix));
        matching.for_each(|node| send_signal(node, Signal::KILL));
    };
    let restart_server = |mode| {
        server.stop(mode);
        server.resume();
    };
    let faults: [&dyn Fn(); 8] = [
        &|| send_signal(&cluster.wait_for_source("streaming"), Signal::KILL),
        &|| kill_nodes("log-0"),
        &|| restart_server("immediate"),
        &|| kill_nodes("primary"),
        &|| kill_nodes("log"),
        &|| restart_server("fast"),
        // The paused source still holds the slot, and only the standby can deliver these updates.
        &|| {
            let source = cluster.wait_for_source("streaming");
            send_signal(&source, Signal::STOP);
            scenario.wait_for_updates();
            send_signal(&source, Signal::CONT);
            cluster.wait_for_source("standby");
        },
        &|| {
            kill_nodes("log");
            kill_nodes("primary");
            restart_server("immediate");
        },
    ];
    for inject_fault in faults {
        inject_fault();
        scenario.wait_for_updates();
        cluster.wait_for_readiness();
    }
    assert_eq!((cluster.get_timeline(), scenario.recorder.get_reset_count()), (1, 0));
    scenario.check_results();
}

#[test]
fn rewind_to_the_switch_point_of_a_promoted_standby() {
    let mut scenario = Scenario::start(100, &[]);
    let (mut standby, port) =
        (scenario.database.server.create_base_backup(&["--write-recovery-conf"]), ReservedPort::reserve(0).unwrap());
    standby.resume_on_port(port.get_address().port());
    scenario.wait_for_updates();
    let replayed_lsn = query_integer(&mut standby.connect(), "SELECT pg_last_wal_replay_lsn() - '0/0'");
    standby.stop("fast");

    let lost_version = scenario.replace_server(standby, |standby| _ = standby.run_program("pg_ctl", &["promote"]));
    let status = scenario.cluster.wait_for_status("");
    assert!((replayed_lsn..lost_version.position).contains(&status.forks[0].position), "forks: {:?}", status.forks);
    assert_eq!(status.lsn_offset, 0);
    assert_eq!(sync_to_version(&scenario.cluster, lost_version)["type"], "rewound");

    // On a promoted server the replay position is frozen, and the flush position must be used.
    let mut client = scenario.database.server.connect();
    let version = Version::new(status.version.timeline, query_flush_lsn(&mut client));
    check_sync(&scenario.cluster, version);
    scenario.check_results();
}

#[test]
fn offset_positions_after_a_restore_to_a_point_that_the_log_no_longer_retains() {
    let mut scenario = Scenario::start(100, &["--log-arg=--retention=1s"]);
    let server = &scenario.database.server;
    let backup = server.create_base_backup(&[]);
    scenario.wait_for_updates();
    scenario.database.execute("SELECT pg_create_restore_point('target')");
    (0..3).for_each(|_| scenario.database.execute("CREATE TABLE t (); DROP TABLE t; SELECT pg_switch_wal()"));
    std::thread::sleep(std::time::Duration::from_secs(3));
    let restore_command = format!("cp {}/pg_wal/%f %p", server.get_data_directory().display());
    backup.append_settings(&[("restore_command", &restore_command), ("recovery_target_name", "target")]);
    backup.append_settings(&[("recovery_target_action", "promote"), ("hot_standby", "on")]);
    backup.write_file("recovery.signal", b"");

    let lost_version = scenario.replace_server(backup, |server| {
        let mut client = server.connect();
        while query_text(&mut client, "SELECT pg_is_in_recovery()") == "t" {
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    });
    let mut client = scenario.database.server.connect();
    let (start_lsn, mutation) = (query_flush_lsn(&mut client), Mutation::create());
    scenario.database.execute(&mutation.format_sql());
    let (version, lsn_offset) =
        (mutation.get_version(&scenario.cluster), scenario.cluster.wait_for_status("").lsn_offset);
    assert!(lsn_offset > 0);
    assert!((start_lsn + 1..=query_flush_lsn(&mut client)).contains(&(version.position - lsn_offset)));
    check_sync(&scenario.cluster, version);
    assert_eq!(sync_to_version(&scenario.cluster, lost_version)["type"], "rewound");
    scenario.check_results();
}

#[test]
fn detect_a_restored_disk_copy_whose_wal_has_passed_the_log() {
    let mut scenario = Scenario::start(100, &[]);
    let server = &scenario.database.server;
    server.stop("fast");
    let copy = server.create_disk_copy();
    server.resume();
    scenario.cluster.wait_for_readiness();

    // The system id, the timeline, the slot and the end of the WAL all look right.
    let lost_version = scenario.replace_server(copy, |server| {
        let sql = "UPDATE issues SET score = -1; CREATE TABLE filler AS SELECT generate_series(1, 500000)";
        server.connect().batch_execute(sql).unwrap();
    });
    scenario.cluster.wait_for_log_message("the slot did not replay the commit");
    assert_eq!(sync_to_version(&scenario.cluster, lost_version)["type"], "rewound");
    scenario.check_results();
}

#[test]
fn reload_after_a_slot_was_advanced_or_lost_even_if_the_snapshot_is_interrupted() {
    let scenario = Scenario::start(200_000, &[]);
    let Scenario { cluster, database, .. } = &scenario;
    let mut client = database.server.connect();
    let mut alter_slot = |call: &str| {
        let sql = format!("SELECT pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots; SELECT {call}");
        cluster.wait_until("the slot is free", || client.batch_execute(&sql).is_ok());
    };
    alter_slot("pg_sleep(0.02), pg_replication_slot_advance('livejoin', pg_current_wal_flush_lsn())");
    scenario.wait_for_reload(1);

    // Tables are copied in name order, so the snapshot stops after `archive` and `issues` have been staged.
    let (timeline, mut blocker) = (cluster.get_timeline(), database.server.connect());
    let mut writer = database.server.connect();
    writer.batch_execute("BEGIN; SELECT txid_current()").unwrap();
    alter_slot("pg_drop_replication_slot('livejoin')");
    let wait_for_query = |client: &mut _, pattern: &str| {
        let sql = format!(
            "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '{pattern}' AND backend_type = 'walsender'"
        );
        cluster.wait_until(pattern, || query_integer(client, &sql) > 0);
    };
    wait_for_query(&mut client, "CREATE_REPLICATION_SLOT%");
    writer.batch_execute("COMMIT").unwrap();
    wait_for_query(&mut client, "FETCH%");
    blocker.batch_execute("BEGIN; LOCK users").unwrap();
    send_signal(&cluster.wait_for_source("loading"), Signal::KILL);
    blocker.batch_execute("ROLLBACK").unwrap();
    scenario.wait_for_reload(timeline + 1);
    assert!(!cluster.list_snapshots().contains_key(&(timeline + 1)));
    scenario.check_results();
}

#[test]
fn delete_replaced_rows_after_a_crash_at_the_end_of_a_reload() {
    // The interval delays the first record after the deploy, so the source has neither a checkpoint nor a delete in the log.
    let mut script = Script::start(SCHEMA_SQL, QUERY_SQL, &["--primary-arg=--commit-interval=2s"]);
    script.check_reloaded_after(|script| {
        let source = script.cluster.wait_for_source("streaming");
        let lsn = script.commit_transaction("DROP PUBLICATION livejoin; UPDATE users SET score = 1");
        script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
        send_signal(&source, Signal::KILL);
        lsn
    });
    script.check_followed("INSERT INTO archive VALUES (1)");
    wait_for_cleanup(&script.cluster);
    script.check_results();
}

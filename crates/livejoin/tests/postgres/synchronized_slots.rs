//! Failovers to a streaming standby. It synchronizes the slot from PostgreSQL 17 on, and otherwise has none.

use livejoin_test_postgres::TestPostgres;

use crate::cluster::get_json;
use crate::database::{query_flush_lsn, query_integer};
use crate::restores::{insert_row, query_rows_at_version};
use crate::script::Script;

struct Failover {
    script: Script,
    standby: TestPostgres,
    has_synchronized_slot: bool,
}

impl Failover {
    fn start() -> Self {
        let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)";
        let mut script = Script::start(schema_sql, "SELECT id::integer FROM items ORDER BY id", &[]);
        let mut standby = script.database.server.create_base_backup(&["--create-slot", "--slot=standby"]);
        let url = script.database.server.get_url();
        standby.append_settings(&[
            ("primary_conninfo", &url),
            ("primary_slot_name", "standby"),
            ("hot_standby_feedback", "on"),
        ]);
        let has_synchronized_slot = query_integer(&mut script.client, "SHOW server_version_num") >= 170_000;
        if has_synchronized_slot {
            standby.append_settings(&[("sync_replication_slots", "on")]);
        }
        standby.write_file("standby.signal", b"");
        standby.resume_on_reserved_port();
        if has_synchronized_slot {
            let mut client = standby.connect();
            script.cluster.wait_until("the standby has a persistent slot", || {
                // The primary's slot has to advance past the position at which the standby has created its own.
                script.database.execute("SELECT pg_log_standby_snapshot(), pg_logical_emit_message(true, 'test', '')");
                let count_sql = "SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary";
                query_integer(&mut client, count_sql) == 1
            });
        }
        script.check_followed("INSERT INTO items VALUES (1, 1)");
        Self { script, standby, has_synchronized_slot }
    }

    fn wait_for_replay(&self) {
        let lsn = query_flush_lsn(&mut self.script.database.server.connect());
        self.script.cluster.wait_until("the standby has replayed the WAL", || {
            query_integer(&mut self.standby.connect(), "SELECT pg_last_wal_replay_lsn() - '0/0'") >= lsn
        });
    }

    /// Moves the promoted standby to the port of the stopped primary.
    fn replace_primary(self) -> Script {
        let Self { mut script, mut standby, .. } = self;
        standby.stop("fast");
        standby.resume_on_port(script.database.port.get_address().port());
        script.client = standby.connect();
        script.database.server = standby;
        script
    }
}

#[test]
fn continue_after_a_lossless_failover_only_on_a_synchronized_slot() {
    let failover = Failover::start();
    let has_synchronized_slot = failover.has_synchronized_slot;
    failover.script.database.server.stop("fast");
    failover.standby.run_program("pg_ctl", &["promote"]);
    let mut script = failover.replace_primary();
    if has_synchronized_slot {
        script.cluster.wait_for_source("streaming");
        script.check_followed("INSERT INTO items VALUES (2, 1)");
    } else {
        let lsn = script.commit_transaction("INSERT INTO items VALUES (2, 1)");
        script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    }
    script.cluster.kill_source(|| {});
    script.check_followed("INSERT INTO items VALUES (3, 1)");
    assert_eq!(script.recorder.get_reset_count() == 0, has_synchronized_slot);
    script.check_results();
}

#[test]
fn rewind_after_a_failover_that_loses_a_delivered_commit() {
    let failover = Failover::start();
    failover.wait_for_replay();
    failover.standby.run_program("pg_ctl", &["promote"]);
    let lost_version = insert_row(&failover.script.database.server, 2, 0).get_version(&failover.script.cluster);
    failover.script.database.server.stop("immediate");
    // The new timeline's WAL passes the log's head before the source connects.
    insert_row(&failover.standby, 3, 1 << 20);
    let script = failover.replace_primary();
    script.recorder.wait_for_rows(&script.cluster, &vec![vec!["1".to_owned()], vec!["3".to_owned()]]);
    assert_eq!(query_rows_at_version(&script.cluster, lost_version), "rewound");
}

#[test]
fn reload_after_a_failover_that_loses_only_a_catalog_change() {
    let failover = Failover::start();
    if !failover.has_synchronized_slot {
        return;
    }
    let (database, cluster) = (&failover.script.database, &failover.script.cluster);
    // The stream then delivers nothing that the standby lacks, but the catalog checks still read the old primary.
    database.execute("ALTER SYSTEM SET synchronized_standby_slots = 'standby'");
    database.execute("SELECT pg_reload_conf()");
    cluster.kill_source(|| {});
    cluster.wait_for_source("streaming");
    failover.standby.run_program("pg_ctl", &["promote"]);
    database.execute("ALTER TABLE items ALTER id TYPE bigint USING id + 10");
    cluster.wait_until("the source has read the catalog", || {
        let source_url = cluster.wait_for_source("streaming")["http_url"].as_str().unwrap().to_owned();
        get_json(&format!("{source_url}/v1/node"))
            .is_some_and(|node| node["status"]["waiting_tables"]["items"].is_string())
    });
    let timeline = cluster.get_timeline();
    database.server.stop("immediate");
    insert_row(&failover.standby, 3, 0);
    let script = failover.replace_primary();
    script.cluster.wait_for_timeline_above(timeline);
    script.recorder.wait_for_rows(&script.cluster, &vec![vec!["1".to_owned()], vec!["3".to_owned()]]);
}

//! Queries that compare with `now()`, whose time is that of PostgreSQL's commits.

use rustix::process::Signal;

use crate::cluster::{Cluster, SMALL_CLUSTER, send_signal};
use crate::database::{Database, query_flush_lsn, query_rows};
use crate::own_writes::Mutation;
use crate::recorder::{Recorder, check_sync, wait_for_result_position};

const SCHEMA: &str = "CREATE TABLE items (
    id integer PRIMARY KEY, team_id integer, created_at timestamptz DEFAULT now(), due_at timestamp)";

#[test]
fn move_rows_into_a_window_while_the_database_is_quiet_and_across_a_failover() {
    let database = Database::start(&format!("{SCHEMA}; ALTER DATABASE postgres SET TimeZone = 'Asia/Kathmandu'"));
    database.execute(
        "INSERT INTO items (id, due_at) VALUES (1, now() - interval '1 hour'), (2, now() + interval '1 hour')",
    );
    let query_sql = "SELECT id FROM items WHERE due_at < now() ORDER BY id";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, &["--log-servers=1", "--engines=1"]);
    let recorder = Recorder::start(&cluster);
    assert_eq!(recorder.get_rows(), [["1"]]);
    let mut expected = recorder.get_rows();
    for id in [3, 4] {
        database.execute(&format!("INSERT INTO items (id, due_at) VALUES ({id}, now() + interval '2 seconds')"));
        if id == 4 {
            send_signal(&cluster.wait_for_source("streaming"), Signal::KILL);
        }
        expected.push(vec![id.to_string()]);
        recorder.wait_for_rows(&cluster, &expected);
        assert_eq!(query_rows(&mut database.server.connect(), query_sql), expected, "row {id} has entered early");
    }
    assert_eq!((recorder.get_reset_count(), cluster.list_snapshots().len()), (0, 1));
}

#[test]
fn show_a_row_with_a_default_time_at_the_version_of_its_commit() {
    let database = Database::start(SCHEMA);
    let query_sql = "SELECT count(*), count(*) FILTER (WHERE created_at <= now()) AS past_count FROM items";
    let mut cluster = Cluster::start(&database.server.get_url(), "SELECT id, created_at FROM items", SMALL_CLUSTER);
    database.execute("INSERT INTO items VALUES (0)");
    // The clock starts with the deploy of its first reader.
    cluster.restart(query_sql, || {});
    let (recorder, mut client) = (Recorder::start(&cluster), database.server.connect());
    for id in 1..=20 {
        let mutation = Mutation::create();
        client.batch_execute(&format!("INSERT INTO items VALUES ({id}); {}", mutation.format_sql())).unwrap();
        let version = mutation.get_version(&cluster);
        check_sync(&cluster, version);
    }
    recorder.wait_for_rows(&cluster, &vec![vec!["21".to_owned(); 2]]);
    recorder.check_rows(|rows| assert_eq!(rows[0][0], rows[0][1]));
}

fn check_recent_row_of_origin(insert_sql: &str) {
    let database = Database::start(SCHEMA);
    let query_sql = "SELECT id FROM items WHERE created_at > now() - interval '1 hour'";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    database.commit_with_origin("2 hours", insert_sql);
    wait_for_result_position(&cluster, query_flush_lsn(&mut database.server.connect()));
    assert_eq!(Recorder::start(&cluster).get_rows(), [["1"]]);
}

#[test]
fn keep_recent_rows_after_a_commit_whose_origin_is_ahead() {
    check_recent_row_of_origin("INSERT INTO items VALUES (1)");
}

#[test]
fn keep_recent_rows_after_a_streamed_commit_without_an_origin_message() {
    check_recent_row_of_origin(
        "SELECT pg_logical_emit_message(true, 'test', repeat(' ', 40000000)); INSERT INTO items VALUES (1)",
    );
}

#[test]
fn keep_recent_rows_after_a_migration_between_commits_whose_origin_is_ahead() {
    let database = Database::start(SCHEMA);
    let query_sql = "SELECT id FROM items WHERE created_at > now() - interval '1 hour'";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    let update_sql = "SELECT pg_replication_origin_xact_setup('0/1', now() + interval '2 hours');
        UPDATE items SET team_id = 1; COMMIT;";
    let migration_sql = "ALTER TABLE items ADD note text; INSERT INTO items VALUES (1); COMMIT;";
    database.commit_with_origin("2 hours", &format!("{migration_sql} {}", update_sql.repeat(200)));
    wait_for_result_position(&cluster, query_flush_lsn(&mut database.server.connect()));
    assert_eq!(Recorder::start(&cluster).get_rows(), [["1"]]);
}

/// PostgreSQL sends no `Origin` message for the transaction that creates its own origin.
#[test]
fn keep_recent_rows_after_an_infinite_origin_time_without_an_origin_message() {
    let database = Database::start(SCHEMA);
    let query_sql = "SELECT id FROM items WHERE created_at > now() - interval '1 hour'";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    for (id, time) in [(1, "infinity"), (2, "-infinity"), (3, "tomorrow 23:00")] {
        database.execute(&format!(
            "INSERT INTO items VALUES ({id});
            SELECT pg_replication_origin_create('{id}'), pg_replication_origin_session_setup('{id}'),
                pg_replication_origin_xact_setup('0/1', '{time}')"
        ));
    }
    wait_for_result_position(&cluster, query_flush_lsn(&mut database.server.connect()));
    assert_eq!(Recorder::start(&cluster).get_rows().len(), 3);
    assert!(!cluster.read_file("up.log").contains("panicked"));
}

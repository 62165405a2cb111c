//! Two standbys of one primary that are both promoted. Without a WAL archive, both get the timeline id 2.

use std::sync::{Arc, Mutex};

use livejoin_runtime::ReservedPort;
use serde_json::json;

use crate::cluster::{Cluster, SMALL_CLUSTER};
use crate::database::{Database, query_integer, query_rows};
use crate::recorder::Recorder;
use crate::restores::insert_row;
use crate::url_target::start_forwarder;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint); INSERT INTO items VALUES (1, 1)";
const QUERY: &str = "SELECT id::integer FROM items ORDER BY id";

fn start_siblings() -> [Database; 2] {
    let primary = Database::start(SCHEMA);
    let standbys = [(); 2].map(|()| primary.server.create_base_backup(&[]));
    primary.server.stop("fast");
    standbys.map(|mut server| {
        let port = ReservedPort::reserve(0).unwrap();
        server.write_file("standby.signal", b"");
        server.resume_on_port(port.get_address().port());
        server.run_program("pg_ctl", &["promote"]);
        let timeline_sql = "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)";
        assert_eq!(query_integer(&mut server.connect(), timeline_sql), 2);
        Database { server, port }
    })
}

fn build_url(databases: &[Database; 2]) -> String {
    let [first, second] = databases.each_ref().map(|database| database.port.get_address());
    format!("postgresql://postgres@{first},{second}/postgres?target_session_attrs=read-write")
}

#[test]
fn restore_no_deleted_row_from_another_host_with_the_same_timeline_id() {
    let siblings = start_siblings();
    let [followed, other] = &siblings;
    insert_row(&other.server, 9, 4 << 20);
    let mut cluster = Cluster::start(&build_url(&siblings), QUERY, SMALL_CLUSTER);
    followed.execute("DELETE FROM items");
    assert_eq!(insert_row(&followed.server, 2, 0).query_rows(&cluster), json!([[2]]));
    // The next source knows the followed host only from the log.
    cluster.restart(QUERY, || {});
    let recorder = Recorder::start(&cluster);
    followed.server.stop("fast");
    cluster.wait_until("the source has refused the other host", || {
        assert_eq!(recorder.get_rows(), [["2"]]);
        cluster.read_file("up.log").contains("has the same timeline")
    });
    followed.server.resume();
    insert_row(&followed.server, 3, 0);
    recorder.wait_for_rows(&cluster, &query_rows(&mut followed.server.connect(), QUERY));
    recorder.check_rows(|rows| assert_eq!(rows[0], ["2"]));
    assert_eq!(recorder.get_reset_count(), 0);
}

#[test]
fn return_to_the_followed_host_although_a_refused_one_precedes_it() {
    let siblings = start_siblings();
    let [other, followed] = &siblings;
    // With this slot and the longer WAL, only the stream shows that the other host lacks the log's commits.
    other.execute("CREATE PUBLICATION livejoin FOR TABLE items");
    other.execute("SELECT pg_create_logical_replication_slot('livejoin', 'pgoutput')");
    insert_row(&other.server, 9, 4 << 20);
    other.server.stop("fast");
    let cluster = Cluster::start(&build_url(&siblings), QUERY, SMALL_CLUSTER);
    followed.execute("DELETE FROM items");
    assert_eq!(insert_row(&followed.server, 2, 0).query_rows(&cluster), json!([[2]]));
    let recorder = Recorder::start(&cluster);
    followed.server.stop("fast");
    other.server.resume();
    cluster.wait_until("the source has refused the other host", || {
        cluster.read_file("up.log").contains("has the same timeline")
    });
    followed.server.resume();
    insert_row(&followed.server, 3, 0);
    recorder.wait_for_rows(&cluster, &query_rows(&mut followed.server.connect(), QUERY));
    recorder.check_rows(|rows| assert_eq!(rows[0], ["2"]));
    assert_eq!(recorder.get_reset_count(), 0);
}

#[test]
#[should_panic(expected = "T3801: a host without logical decoding keeps the source from the followed one")]
fn return_to_the_followed_host_although_one_without_logical_decoding_precedes_it() {
    let siblings = start_siblings();
    let [other, followed] = &siblings;
    other.server.stop("fast");
    other.server.append_settings(&[("wal_level", "replica")]);
    let cluster = Cluster::start(&build_url(&siblings), QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    cluster.kill_source(|| {
        other.server.resume();
        insert_row(&followed.server, 2, 0);
    });
    let is_delivered = || recorder.get_rows().len() == 2;
    cluster.wait_until("the commit is delivered or the source has tried the other host again", || {
        is_delivered() || cluster.read_file("up.log").matches("wal_level is replica").count() >= 3
    });
    assert!(is_delivered(), "T3801: a host without logical decoding keeps the source from the followed one");
}

#[test]
fn reload_from_the_same_server_through_another_host_after_the_loss_of_the_slot() {
    let database = Database::start(SCHEMA);
    let closed_port = ReservedPort::reserve(0).unwrap();
    let target = Arc::new(Mutex::new(closed_port.get_address()));
    let hosts = format!("{},{}", start_forwarder(target.clone()), database.port.get_address());
    let mut cluster = Cluster::start(&format!("postgresql://postgres@{hosts}/postgres"), QUERY, SMALL_CLUSTER);
    assert_eq!(insert_row(&database.server, 2, 0).query_rows(&cluster), json!([[1], [2]]));
    cluster.restart(QUERY, || {
        database.server.stop("fast");
        database.server.resume();
        database.execute("SELECT pg_drop_replication_slot('livejoin')");
        *target.lock().unwrap() = database.port.get_address();
    });
    assert_eq!(insert_row(&database.server, 3, 0).query_rows(&cluster), json!([[1], [2], [3]]));
}

#[test]
fn confirm_no_commit_of_the_other_server_when_one_address_moves_within_a_timeline_id() {
    let [first, second] = start_siblings();
    let target = Arc::new(Mutex::new(first.port.get_address()));
    let url = format!("postgresql://postgres@{}/postgres", start_forwarder(target.clone()));
    let cluster = Cluster::start(&url, QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    // After the second move, the server has this log's slot, and its WAL ends above the log's head.
    for (old, new, lost_id, padding_bytes) in [(&first, &second, 10, 2 << 20), (&second, &first, 20, 8 << 20)] {
        let lost_mutation = insert_row(&old.server, lost_id, 0);
        assert!(lost_mutation.query_rows(&cluster).is_array());
        insert_row(&new.server, lost_id + 1, padding_bytes);
        *target.lock().unwrap() = new.port.get_address();
        recorder.wait_for_rows(&cluster, &query_rows(&mut new.server.connect(), QUERY));
        let answer = lost_mutation.query_rows(&cluster);
        assert!(answer == "rewound" || answer == "outcome_unknown", "{answer}");
    }
    recorder.check_rows(|rows| {
        let has_any_id = |ids: [&str; 2]| rows.iter().any(|row| ids.contains(&row[0].as_str()));
        assert!(!has_any_id(["10", "21"]) || !has_any_id(["11", "20"]), "rows of both servers: {rows:?}");
    });
}

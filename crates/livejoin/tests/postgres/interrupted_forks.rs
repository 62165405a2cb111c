//! The source is killed between the fork of a lossy failover and its next record, so that the log's checkpoint is the one
//! that the fork has restored.

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{Cluster, SMALL_CLUSTER, get_json, pause_process, send_signal};
use crate::database::{Database, query_rows};
use crate::recorder::{Recorder, query_result_version};
use crate::restores::{create_disk_copy, insert_row, promote_standby};
use crate::snapshot_races::OpenTransaction;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint); INSERT INTO items VALUES (1, 1)";
const QUERY: &str = "SELECT id::integer FROM items ORDER BY id";

/// A session takes this lock in shared mode after its last request to the log before the fork. It ends the earlier
/// holders of its own role.
const SLOT_LOCK_SQL: &str = "SELECT pg_advisory_xact_lock(x'6c697665'::integer, hashtext('livejoin'))";

#[test]
fn serve_no_rewound_row_after_a_crash_between_the_fork_and_the_claim_of_the_slot() {
    let mut database = Database::start(&format!("{SCHEMA}; CREATE ROLE source LOGIN SUPERUSER"));
    let cluster = Cluster::start(&database.server.get_url().replace("postgres@", "source@"), QUERY, SMALL_CLUSTER);
    let kept_mutation = insert_row(&database.server, 2, 0);
    assert_eq!(kept_mutation.query_rows(&cluster), json!([[1], [2]]));
    let copy = create_disk_copy(&database);
    database.execute("DELETE FROM items WHERE id = 1");
    let lost_mutation = insert_row(&database.server, 3, 0);
    assert_eq!(lost_mutation.query_rows(&cluster), json!([[2], [3]]));
    let recorder = Recorder::start(&cluster);
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), QUERY));
    let mut transactions = None;
    cluster.kill_source(|| {
        promote_standby(&mut database, copy);
        database.execute("SELECT pg_drop_replication_slot('livejoin'); DELETE FROM items WHERE id = 1");
        let start_transaction = |sql| OpenTransaction::start(&database, sql);
        transactions = Some([SLOT_LOCK_SQL, "INSERT INTO items VALUES (4, 1)"].map(start_transaction));
    });
    let [mut slot_lock, mut writer] = transactions.unwrap();

    // The fork waits in the socket of the paused log server, so the source cannot claim the slot.
    slot_lock.wait_for_blocked_source(&cluster);
    let find_node = |role| cluster.list_nodes().into_iter().find(|node| node["role"] == role).unwrap();
    let (log_server, source) = (find_node("log"), find_node("primary"));
    pause_process(&log_server);
    slot_lock.commit();
    cluster.wait_for_log_message("forking the log for a reload");
    let status_url = format!("{}/v1/node", source["http_url"].as_str().unwrap());
    cluster.wait_for("the source has finished the step that sends the fork", || get_json(&status_url));
    send_signal(&source, Signal::KILL);
    send_signal(&log_server, Signal::CONT);

    writer.wait_for_blocked_source(&cluster);
    assert_eq!(query_result_version(&cluster), None);
    writer.commit();
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), QUERY));
    recorder.check_rows(|rows| assert_eq!(rows[0], ["2"]));
    // The second attempt has no proof of the loss, and the fork has discarded the row of the newest surviving anchor.
    let [lost_answer, kept_answer] = [lost_mutation, kept_mutation].map(|mutation| mutation.query_rows(&cluster));
    assert!(lost_answer == "rewound" || lost_answer == "outcome_unknown", "{lost_answer}");
    assert!(kept_answer == json!([[2], [4]]) || kept_answer == "outcome_unknown", "{kept_answer}");
}

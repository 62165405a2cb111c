//! The cluster version with a PostgreSQL source.

use livejoin_progress::{ProtocolRange, ProtocolVersion};

use crate::cluster::{Release, create_command, get_json};
use crate::script::Script;

fn get_cluster_version(script: &Script) -> ProtocolVersion {
    let log_server = script.cluster.list_nodes().into_iter().find(|node| node["role"] == "log").unwrap();
    let url = format!("{}/v1/node", log_server["http_url"].as_str().unwrap());
    let fetch_version = || serde_json::from_value(get_json(&url)?["cluster_version"].take()).ok();
    script.cluster.wait_for("the log server has an application", fetch_version)
}

#[test]
fn raise_the_cluster_version_only_on_request_and_keep_it() {
    const QUERY: &str = "SELECT id FROM items WHERE team_id = 1 ORDER BY id";
    let mut script = Script::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint)", QUERY, &[]);
    let old_version = ProtocolRange::get_supported().max;
    script.check_followed("INSERT INTO items VALUES (1, 1)");

    let (database, mut cluster) = script.check_results();
    cluster.release = Release::Next;
    cluster.restart(QUERY, || {});
    let mut script = Script::attach(database, cluster, QUERY);
    script.check_followed("ALTER TABLE items ADD title text; INSERT INTO items VALUES (2, 1)");
    assert_eq!(get_cluster_version(&script), old_version);

    let output = create_command(&script.cluster.get_path(".")).arg("finalize-upgrade").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(get_cluster_version(&script), old_version + 1);
    script.check_followed("INSERT INTO items VALUES (3, 1)");
    assert_eq!(script.recorder.get_reset_count(), 0);

    let (database, mut cluster) = script.check_results();
    let drop_slot = || {
        let sql = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE plugin = 'pgoutput'";
        database.server.connect().batch_execute(sql).unwrap();
    };
    cluster.restart(QUERY, drop_slot);
    cluster.wait_until("all tables are copied again", || cluster.list_snapshots().len() == 2);
    assert_eq!(get_cluster_version(&Script::attach(database, cluster, QUERY)), old_version + 1);
}

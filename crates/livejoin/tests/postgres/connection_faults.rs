//! A refused connection stops no stream, and a source that cannot reach PostgreSQL hands over.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crate::cluster::{Cluster, SMALL_CLUSTER, get_json};
use crate::database::{Database, query_integer, try_connect};
use crate::leases::{ProxyState, start_proxy};
use crate::script::Script;

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint);
    CREATE ROLE source LOGIN REPLICATION; GRANT SELECT ON items TO source; CREATE PUBLICATION livejoin FOR TABLE items";
const QUERY: &str = "SELECT id FROM items ORDER BY id";
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

fn start_script() -> Script {
    let database = Database::start(SCHEMA);
    let url = format!("postgresql://source@{}/postgres", database.port.get_address());
    let cluster = Cluster::start(&url, QUERY, SMALL_CLUSTER);
    Script::attach(database, cluster, QUERY)
}

fn find_source_error(cluster: &Cluster) -> Option<String> {
    let source = cluster.list_nodes().into_iter().find(|node| node["role"] == "primary")?;
    let report = get_json(&format!("{}/v1/node", source["http_url"].as_str()?))?;
    report["status"]["error"].as_str().map(str::to_owned)
}

fn start_standby(script: &Script) -> tokio::process::Child {
    let process = script.cluster.spawn_source(&script.database.server.get_url());
    let url = format!("{}/v1/cluster", script.cluster.list_nodes()[0]["http_url"].as_str().unwrap());
    script.cluster.wait_until("the standby is ready", || {
        let nodes = get_json(&url).and_then(|snapshot| snapshot["nodes"].as_array().cloned()).unwrap_or_default();
        nodes.iter().any(|node| node["mode"] == "standby" && node["state"] == "ready")
    });
    process
}

#[test]
fn keep_streaming_while_the_application_has_every_connection() {
    let mut script = start_script();
    let url = script.database.server.get_url();
    let mut clients = Vec::new();
    let count_refusals = |script: &Script| script.database.server.read_log().matches("too many clients").count();
    let deadline_sql = "SELECT extract(epoch FROM now() - pg_postmaster_start_time())::bigint";
    // Two periodic probes, and the time for which a failed one is repeated.
    let end_s = query_integer(&mut script.client, deadline_sql) + 12;
    while query_integer(&mut script.client, deadline_sql) < end_s {
        clients.extend(std::iter::from_fn(|| try_connect(&url)));
        script.check_followed("INSERT INTO items SELECT count(*), 1 FROM items");
        assert_eq!(find_source_error(&script.cluster), None);
    }
    assert!(count_refusals(&script) > 0);
    assert!(!script.cluster.read_file("up.log").contains("pausing the stream"));
}

#[test]
fn keep_streaming_while_the_login_is_refused_until_a_standby_can_connect() {
    let mut script = start_script();
    script.database.execute("ALTER ROLE source NOLOGIN");
    let error = script.cluster.wait_for("the source reports the refusal", || find_source_error(&script.cluster));
    assert!(error.contains("not permitted to log in"), "{error}");
    let lsn = script.commit_transaction("INSERT INTO items VALUES (1, 1)");
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    let url = format!("{}/v1/cluster", script.cluster.list_nodes()[0]["http_url"].as_str().unwrap());
    script.cluster.wait_until("the results count as stale", || {
        get_json(&url).is_some_and(|snapshot| snapshot["problems"].to_string().contains("Results are stale"))
    });
    assert!(!script.cluster.read_file("up.log").contains("reconnecting to PostgreSQL"));

    let _standby = script.cluster.spawn_source(&script.database.server.get_url());
    let sql = "SELECT count(*) FROM pg_stat_replication WHERE usename = 'postgres' AND state = 'streaming'";
    script.cluster.wait_until("the standby streams", || query_integer(&mut script.client, sql) > 0);
    let lsn = script.commit_transaction("INSERT INTO items VALUES (2, 1)");
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    assert_eq!(script.recorder.get_reset_count(), 0);
}

#[test]
fn hand_over_when_the_active_source_is_cut_off_from_postgres() {
    let (database, proxy) = (Database::start(SCHEMA), Arc::<ProxyState>::default());
    let url = format!("postgresql://postgres@{}/postgres", start_proxy(database.port.get_address(), proxy.clone()));
    let mut script = Script::attach(database, Cluster::start(&url, QUERY, SMALL_CLUSTER), QUERY);
    let _standby = start_standby(&script);
    proxy.drops_traffic.store(true, Ordering::SeqCst);
    let started_at = Instant::now();
    let lsn = script.commit_transaction("INSERT INTO items VALUES (1, 1)");
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    assert!(started_at.elapsed() < RECOVERY_TIMEOUT, "the commit arrived after {:?}", started_at.elapsed());
    proxy.drops_traffic.store(false, Ordering::SeqCst);
}

#[test]
fn hand_over_when_the_active_source_is_cut_off_during_a_snapshot() {
    let (database, proxy) = (Database::start(SCHEMA), Arc::<ProxyState>::default());
    let url = format!("postgresql://postgres@{}/postgres", start_proxy(database.port.get_address(), proxy.clone()));
    let script = Script::attach(database, Cluster::start(&url, QUERY, SMALL_CLUSTER), QUERY);
    let _standby = start_standby(&script);
    proxy.expected_statements.lock().unwrap().push("DECLARE snapshot");
    // This interval starts before every timeout of the source, so a delay of this thread cannot hide the bug.
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    script.database.execute("DROP PUBLICATION livejoin; CREATE PUBLICATION livejoin FOR TABLE items");
    script.cluster.wait_until("the snapshot is cut off", || proxy.drops_traffic.load(Ordering::SeqCst));
    script.database.execute("INSERT INTO items VALUES (1, 1)");
    script.cluster.wait_until("the commit or its deadline arrives", || {
        !script.recorder.get_rows().is_empty() || Instant::now() >= deadline
    });
    let is_in_time = Instant::now() < deadline;
    proxy.drops_traffic.store(false, Ordering::SeqCst);
    assert!(is_in_time, "PG8: the timeouts of the sockets decide the handover during a snapshot");
}

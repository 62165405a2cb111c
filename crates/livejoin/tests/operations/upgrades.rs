//! A rolling upgrade to the next release, its rollback and its finalization.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::backup::get_version;
use crate::cluster::{Cluster, Release, wait_until};
use crate::raw_writer::commit_records;
use crate::run_test;
use crate::traffic::Traffic;

const FIRST_NAMES: [&str; 4] = ["log-0", "primary-0", "engine-0", "gateway-0"];
const OTHER_NAMES: [&str; 5] = ["log-1", "log-2", "primary-1", "engine-1", "gateway-1"];

async fn replace_nodes(cluster: &mut Cluster, traffic: &mut Traffic, names: &[&str], release: Release, signal: Signal) {
    cluster.release = release;
    for name in names {
        cluster.stop_node(name, signal).await;
        cluster.start_nodes(&[name]).await;
    }
    traffic.wait_for_progress().await;
}

async fn get_cluster_version(cluster: &Cluster) -> Value {
    cluster.get_json("log-0", "/v1/node").await["cluster_version"].take()
}

async fn get_newest_protocol(cluster: &Cluster) -> Value {
    cluster.get_json("log-0", "/v1/node").await["protocol_range"]["max"].take()
}

#[test]
fn upgrade_with_a_rollback_halfway_and_keep_the_cluster_version() {
    run_test(async {
        let names = ["primary-0", "primary-1", "engine-0", "engine-1", "gateway-0", "gateway-1"];
        let mut cluster = Cluster::start_cluster(&names).await;
        let mut traffic = Traffic::start_traffic(&cluster).await;
        let old_version = get_newest_protocol(&cluster).await;

        replace_nodes(&mut cluster, &mut traffic, &FIRST_NAMES, Release::Next, Signal::TERM).await;
        let new_version = get_newest_protocol(&cluster).await;
        let error = cluster.run_command("finalize-upgrade").await.unwrap_err();
        assert!(error.contains(&format!("protocol {new_version} yet: {}", OTHER_NAMES.join(", "))), "{error}");
        // A deploy by an upgraded writer must remain readable for the other nodes.
        replace_nodes(&mut cluster, &mut traffic, &["primary-1"], Release::Current, Signal::TERM).await;
        cluster.run_command("deploy --app=.").await.unwrap();
        let status = cluster.run_command("status").await.unwrap();
        assert!(status.contains(&format!("cluster version: {old_version}")), "{status}");
        let new_ranges = status.split_whitespace().filter(|cell| cell.ends_with(&format!("-{new_version}")));
        assert_eq!(new_ranges.count(), FIRST_NAMES.len(), "{status}");

        replace_nodes(&mut cluster, &mut traffic, &FIRST_NAMES, Release::Current, Signal::KILL).await;
        let all_names = [&OTHER_NAMES[..], &FIRST_NAMES].concat();
        replace_nodes(&mut cluster, &mut traffic, &all_names, Release::Next, Signal::TERM).await;
        assert_eq!(get_cluster_version(&cluster).await, old_version);

        cluster.stop_node("primary-1", Signal::TERM).await;
        let old_position = get_version(&cluster).await.position;
        let expected_output = Ok(format!("The cluster version is {new_version}.\n"));
        assert_eq!(cluster.run_command("finalize-upgrade").await, expected_output);
        traffic.wait_for_progress().await;
        replace_nodes(&mut cluster, &mut traffic, &FIRST_NAMES, Release::Next, Signal::KILL).await;
        assert_eq!(get_cluster_version(&cluster).await, new_version);
        assert_eq!(traffic.get_observations().resets, []);
        drop(traffic);

        cluster.run_command(&format!("rewind --position={old_position}")).await.unwrap();
        cluster.run_command("backup --output=backup").await.unwrap();
        cluster.stop_node("primary-0", Signal::KILL).await;
        cluster.replace_log().await;
        cluster.run_command("restore --input=backup").await.unwrap();
        wait_until("the log is restored", async || !get_cluster_version(&cluster).await.is_null()).await;
        assert_eq!(get_cluster_version(&cluster).await, new_version);

        cluster.release = Release::Current;
        let error = cluster.run_command("engine --name=engine-2").await.unwrap_err();
        assert!(error.contains(&format!("this node is too old: the cluster version is {new_version}")), "{error}");
    });
}

#[test]
fn report_an_undecodable_application_without_a_panic() {
    const ENGINE_ERROR: &str = "cannot run the log's application: the encoded application is malformed";
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "gateway-0"]).await;
        let _traffic = Traffic::start_traffic(&cluster).await;
        cluster.stop_node("primary-0", Signal::TERM).await;
        commit_records(&cluster, |writer, environment| {
            writer.add_deploy(environment, writer.get_version().position + 1, "\x02not JSON".into());
        })
        .await;
        cluster.spawn_node("primary-0");
        let has_errors = async || {
            let logs = cluster.read_logs();
            assert!(!logs.contains("panicked"));
            logs.contains(ENGINE_ERROR) && logs.contains("cannot decode the log's application")
        };
        wait_until("the engine and the primary report the application", has_errors).await;
        let error = cluster.run_command("engine --name=engine-1").await.unwrap_err();
        assert!(error.contains(ENGINE_ERROR), "{error}");
        assert_eq!(cluster.get_json("primary-0", "/v1/node").await["is_ready"], false);
    });
}

#[test]
fn refuse_to_finalize_after_a_rolling_upgrade_beside_a_failed_node() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "gateway-0"]).await;
        let is_listed = async || cluster.run_command("status --all").await.is_ok_and(|text| text.contains("gateway-0"));
        wait_until("the other nodes know gateway-0", is_listed).await;
        cluster.stop_node("gateway-0", Signal::KILL).await;
        let has_failed = async |cluster: &Cluster, name: &str| {
            cluster.get_json(name, "/v1/cluster").await["failed_nodes"] == json!(["gateway-0"])
        };
        wait_until("gateway-0 has failed", async || has_failed(&cluster, "log-0").await).await;
        cluster.release = Release::Next;
        for name in ["engine-0", "log-0", "log-1", "log-2", "primary-0"] {
            cluster.stop_node(name, Signal::TERM).await;
            cluster.start_nodes(&[name]).await;
            wait_until(&format!("{name} knows the failure"), async || has_failed(&cluster, name).await).await;
        }
        let error = cluster.run_command("finalize-upgrade").await.unwrap_err();
        assert!(error.contains("gateway-0"), "{error}");
        cluster.start_nodes(&["gateway-0"]).await;
        wait_until("the upgrade is finalized", async || cluster.run_command("finalize-upgrade").await.is_ok()).await;
    });
}

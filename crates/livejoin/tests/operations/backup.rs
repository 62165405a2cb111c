//! Backup and restore.

use livejoin_load::client::ResetReason;
use livejoin_progress::Version;
use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{Cluster, wait_until};
use crate::run_test;
use crate::traffic::{OWNER_COUNT, Traffic};

async fn get_version(cluster: &Cluster) -> Version {
    serde_json::from_value(cluster.get_json("primary-0", "/v1/status").await["version"].take()).unwrap()
}

/// Starts a new timeline without discarding a commit.
async fn fork_log(cluster: &Cluster, traffic: &mut Traffic) {
    traffic.stop_writer().await;
    let position = get_version(cluster).await.position;
    cluster.run_command(&format!("rewind --position={position}")).await.unwrap();
    let last_id = traffic.get_observations().acknowledged_id;
    traffic.start_writer(cluster, last_id);
    traffic.wait_for_progress().await;
}

async fn query_at_version(cluster: &Cluster, version: Version) -> u16 {
    let token = cluster.run_command("token").await.unwrap();
    let request = cluster.client.post(cluster.get_client_url("gateway-0") + "/v1/query").bearer_auth(token.trim());
    let body = json!({"query": "totals", "params": {"owner_id": 1}, "minimum_version": version});
    request.json(&body).send().await.unwrap().status().as_u16()
}

#[test]
fn reset_connected_clients_at_a_higher_version_after_a_restore() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "engine-1", "gateway-0"]).await;
        let mut traffic = Traffic::start_traffic(&cluster).await;
        fork_log(&cluster, &mut traffic).await;
        let before_backup = traffic.get_observations();
        cluster.run_command("backup --output=backup").await.unwrap();
        let highest_backup_id = traffic.get_observations().acknowledged_id + 1;
        // The backup does not know the lost log's last timeline.
        fork_log(&cluster, &mut traffic).await;
        assert!(cluster.run_command("restore --input=backup").await.unwrap_err().contains("the log is not empty"));

        traffic.stop_writer().await;
        let lost_version = get_version(&cluster).await;
        cluster.stop_node("primary-0", Signal::KILL).await;
        cluster.replace_log().await;
        let backup = std::fs::read(cluster.get_path("backup")).unwrap();
        std::fs::write(cluster.get_path("truncated"), &backup[..backup.len() - 1]).unwrap();
        assert!(cluster.run_command("restore --input=truncated").await.unwrap_err().contains("is truncated"));
        assert!(cluster.run_command("restore --input=backup --timeline=2").await.unwrap_err().contains("is not above"));
        cluster.run_command("restore --input=backup").await.unwrap();
        cluster.start_nodes(&["primary-0"]).await;

        wait_until("the client has the restored log", async || traffic.get_observations().version > Some(lost_version))
            .await;
        let restored = traffic.get_observations();
        assert!(restored.resets.ends_with(&[ResetReason::UnknownHistory; OWNER_COUNT as usize]), "{restored:?}");
        assert!((before_backup.acknowledged_id..=highest_backup_id).contains(&restored.delivered_id), "{restored:?}");
        assert_eq!(query_at_version(&cluster, before_backup.version.unwrap()).await, 200);
        assert_eq!(query_at_version(&cluster, lost_version).await, 409);

        // Repeating the last note of the backup succeeds only if its idempotency key was restored.
        traffic.start_writer(&cluster, restored.delivered_id - 1);
        traffic.wait_for_progress().await;
    });
}

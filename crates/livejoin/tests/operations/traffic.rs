//! A writer that inserts notes 1, 2, 3 and so on, and a client that checks every version that it receives.
//!
//! The notes are spread over owners, and so over partitions. At a consistent version without a lost commit, the counts
//! of all owners add up to the highest id.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use livejoin_load::client::{ClientEvent, LiveClient, Outcome, ResetReason};
use livejoin_progress::Version;
use serde_json::json;
use tokio::task::JoinSet;

use crate::cluster::{Cluster, SECRET, wait_until};

pub const OWNER_COUNT: u64 = 32;
const COMMIT_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Debug, Default)]
pub struct Observations {
    pub acknowledged_id: u64,
    pub delivered_id: u64,
    pub version: Option<Version>,
    /// One per subscription and reconnect.
    pub resume_count: usize,
    pub resets: Vec<ResetReason>,
}

#[derive(Default)]
pub struct Traffic {
    observations: Rc<RefCell<Observations>>,
    writer: JoinSet<()>,
    client: JoinSet<()>,
}

impl Traffic {
    pub async fn start_traffic(cluster: &Cluster) -> Self {
        let mut traffic = Self::default();
        let token = livejoin_load::sign_token(SECRET, Default::default(), Duration::from_secs(3600)).unwrap();
        let urls = cluster.list_names("gateway").map(|name| cluster.get_client_url(name)).collect();
        traffic.client.spawn_local(check_results(LiveClient::new(urls, token), traffic.observations.clone()));
        traffic.start_writer(cluster, 0);
        traffic.wait_for_progress().await;
        traffic
    }

    /// Inserts the notes above `last_id`, and retries each across the primaries.
    pub fn start_writer(&mut self, cluster: &Cluster, last_id: u64) {
        let urls: Vec<_> = cluster.list_names("primary").map(|name| cluster.get_http_url(name)).collect();
        let (client, observations) = (cluster.client.clone(), self.observations.clone());
        observations.borrow_mut().acknowledged_id = last_id;
        self.writer.spawn_local(async move {
            let mut url_index = 0;
            loop {
                let id = observations.borrow().acknowledged_id + 1;
                let operation =
                    json!({"op": "insert", "table": "notes", "row": {"id": id, "owner_id": id % OWNER_COUNT}});
                let request = client.post(format!("{}/v1/transactions", urls[url_index % urls.len()]));
                let request = request.bearer_auth(SECRET).header("Idempotency-Key", id);
                match request.json(&json!({"operations": [operation]})).send().await.map(|it| it.status().as_u16()) {
                    Ok(200) => observations.borrow_mut().acknowledged_id = id,
                    Ok(503) | Err(_) => url_index += 1,
                    Ok(status) => panic!("note {id} got status {status}"),
                }
                tokio::time::sleep(COMMIT_INTERVAL).await;
            }
        });
    }

    pub async fn stop_writer(&mut self) {
        self.writer.shutdown().await;
    }

    /// Panics if the writer or the client has failed.
    pub fn get_observations(&mut self) -> Observations {
        for tasks in [&mut self.writer, &mut self.client] {
            tasks.try_join_next().transpose().unwrap();
        }
        self.observations.borrow().clone()
    }

    /// Waits until every subscription has received a commit that was made after this call.
    pub async fn wait_for_progress(&mut self) {
        let expected_id = self.get_observations().acknowledged_id + 1 + OWNER_COUNT;
        wait_until("new commits are delivered", async || self.get_observations().delivered_id >= expected_id).await;
    }
}

async fn check_results(mut client: LiveClient, observations: Rc<RefCell<Observations>>) {
    let ids: Vec<_> = (0..OWNER_COUNT).map(|owner| client.subscribe("totals", &json!({"owner_id": owner}))).collect();
    loop {
        let event = client.receive_update().await.unwrap();
        let ClientEvent::Advanced(version) = event else {
            assert!(matches!(event, ClientEvent::Error { id: None, .. }), "{event:?}");
            continue;
        };
        let mut observations = observations.borrow_mut();
        assert!(Some(version) >= observations.version, "{version} follows {:?}", observations.version);
        let (mut note_count, mut highest_id) = (0, 0);
        for subscription in ids.iter().map(|id| client.get_subscription(*id).unwrap()) {
            let [count, id] = subscription.result.get_cells() else { panic!("expected one row of two columns") };
            (note_count, highest_id) = (note_count + count.as_u64().unwrap(), highest_id.max(id.as_u64().unwrap_or(0)));
            match subscription.outcome {
                Outcome::Resumed => observations.resume_count += 1,
                Outcome::Reset(reason) => observations.resets.push(reason),
                _ => {}
            }
        }
        assert_eq!(note_count, highest_id, "at version {version}");
        (observations.version, observations.delivered_id) = (Some(version), highest_id);
    }
}

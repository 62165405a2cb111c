//! The operator's view, and the protection of the endpoints that serve it.

use std::fs;

use livejoin_monitor::{DelayCause, NodeState, Snapshot};
use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::{Cluster, QUERIES, SCHEMA, wait_until};
use crate::run_test;
use crate::traffic::Traffic;

async fn wait_for_snapshot(cluster: &Cluster, description: &str, condition: impl Fn(&Snapshot) -> bool) -> Snapshot {
    let mut snapshot = None;
    let is_satisfied = async || {
        condition(snapshot.insert(serde_json::from_value(cluster.get_json("primary-0", "/v1/cluster").await).unwrap()))
    };
    wait_until(description, is_satisfied).await;
    snapshot.unwrap()
}

async fn withhold_streams(cluster: &Cluster, streams: Value) {
    let request = cluster.create_request(Method::PUT, "engine-0", "/v1/faults/withheld-streams");
    request.json(&streams).send().await.unwrap().error_for_status().unwrap();
}

#[test]
fn name_the_stream_and_shard_that_a_view_waits_on() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "gateway-0"]).await;
        let mut traffic = Traffic::start_traffic(&cluster).await;
        let snapshot = wait_for_snapshot(&cluster, "all figures are measured", |snapshot| {
            let figures = snapshot.history.last().unwrap();
            snapshot.problems.is_empty() && figures.commit_latency.is_some() && figures.delivery_latency.is_some()
        });
        let snapshot = snapshot.await;
        assert_eq!(
            (snapshot.nodes.len(), &*snapshot.queries[0].name, snapshot.queries[0].view_count),
            (6, "totals", 32)
        );
        assert!(snapshot.queries[0].rows_per_s > 0.0);

        let partition = livejoin_data::get_partition(1.into(), 16).0;
        withhold_streams(&cluster, json!([{"table": "notes", "partition": partition}])).await;
        let is_reported =
            |snapshot: &Snapshot| snapshot.problems.iter().any(|it| it.message.contains("wait for streams"));
        let snapshot = wait_for_snapshot(&cluster, "the stream is reported", is_reported).await;
        let stream = &snapshot.delayed_streams[0];
        assert_eq!((&*stream.table, stream.partition, stream.shard), ("notes", partition, partition + 1));
        assert_eq!(
            (stream.cause, &*stream.engines[0], &*stream.queries[0]),
            (DelayCause::MissingPart, "engine-0", "totals")
        );
        assert!(snapshot.shard_lag_ms[stream.shard as usize] >= 1000);
        let text = cluster.run_command("status").await.unwrap();
        assert!(text.contains(&format!("notes partition {partition} (shard {})", stream.shard)), "{text}");
        assert!(cluster.run_command("status --check").await.is_err());

        traffic.stop_writer().await;
        cluster.run_command("rewind --position=0").await.unwrap();
        withhold_streams(&cluster, json!([])).await;
        let is_recovered = |snapshot: &Snapshot| snapshot.problems.is_empty() && snapshot.reset_counts["rewind"] > 0;
        wait_for_snapshot(&cluster, "the resets are counted", is_recovered).await;

        // The changed query reads a new column, so its view waits for rows instead of a part.
        withhold_streams(&cluster, json!([{"table": "notes", "partition": partition}])).await;
        fs::write(cluster.get_path("schema.sql"), SCHEMA.replace(");", ", title text);")).unwrap();
        fs::write(cluster.get_path("queries.sql"), QUERIES.replace(";", " AND title IS NULL;")).unwrap();
        cluster.run_command("deploy --app=.").await.unwrap();
        let is_loading = |snapshot: &Snapshot| {
            let mut streams = snapshot.delayed_streams.iter();
            streams.any(|it| (it.cause, it.partition) == (DelayCause::Loading, partition) && it.queries == ["totals"])
        };
        wait_for_snapshot(&cluster, "the load is reported", is_loading).await;
        withhold_streams(&cluster, json!([])).await;
        wait_for_snapshot(&cluster, "the load has ended", |snapshot| snapshot.problems.is_empty()).await;

        cluster.stop_node("log-2", Signal::KILL).await;
        let snapshot =
            wait_for_snapshot(&cluster, "log-2 is stopped", |it| it.nodes[2].state == NodeState::Stopped).await;
        assert!(snapshot.problems.iter().any(|problem| problem.message.contains("index 2")), "{:?}", snapshot.problems);
    });
}

#[test]
fn trust_a_self_signed_certificate_that_is_marked_as_an_authority() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0"]).await;
        let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        let key = rcgen::KeyPair::generate().unwrap();
        std::fs::write(cluster.get_path("tls.crt"), parameters.self_signed(&key).unwrap().pem()).unwrap();
        std::fs::write(cluster.get_path("tls.key"), key.serialize_pem()).unwrap();
        cluster.client = reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true).build().unwrap();
        cluster.start_nodes(&["engine-0"]).await;
        let url = cluster.get_http_url("engine-0");
        cluster.run_command(&format!("status --url={url}")).await.unwrap();
        let other_name_url = url.replace("127.0.0.1", "localhost");
        let message = cluster.run_command(&format!("status --url={other_name_url}")).await.unwrap_err();
        assert!(message.contains("not valid for name"), "{message}");
    });
}

#[test]
fn require_tls_and_the_admin_token() {
    run_test(async {
        let cluster = Cluster::start_cluster(&["primary-0"]).await;
        for name in ["log-0", "primary-0"] {
            let url = cluster.get_http_url(name);
            // A client that never starts its handshake must not delay the others.
            let _silent_stream = tokio::net::TcpStream::connect(url.trim_start_matches("https://")).await.unwrap();
            let response = cluster.client.get(format!("{url}/v1/cluster")).bearer_auth("wrong").send().await;
            assert_eq!(response.unwrap().status(), 401);
            let page = cluster.client.get(&url).send().await.unwrap().text().await.unwrap();
            assert!(page.contains("LIVEJOIN_ADMIN_TOKEN"), "{page}");
            assert!(cluster.client.get(url.replace("https", "http") + "/healthz").send().await.is_err());
        }
        let other_identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        std::fs::write(cluster.get_path("other.crt"), other_identity.cert.pem()).unwrap();
        let message = cluster.run_command("status --ca-certificate=other.crt").await.unwrap_err();
        assert!(message.contains("invalid peer certificate"), "{message}");
        assert!(cluster.run_command("status").await.unwrap().contains("No engine is ready"));
    });
}

//! The cost of a busy reference table that the views of all partitions join.
//!
//! Usage: `cargo bench -p livejoin --bench reference_table -- [OPTIONS]`. Each view shows the prices of a list's five
//! products. Commits set the price of a random product, and one sets that of the product which all lists have. Every
//! result is compared with the acknowledged commits.

mod history;
#[path = "../../tests/support/mod.rs"]
mod support;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use clap::Parser;
use futures_util::future::join_all;
use history::{Commit, History, LIST_COUNT, LIST_LENGTH, Observation, SHARED_PRODUCT_ID, list_product_ids};
use livejoin_load::client::{ClientEvent, LiveClient, Outcome};
use livejoin_progress::Version;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::{Value, json};
use support::{SECRET, Supervisor, build_update, create_http_client, create_token};
use tokio::task::JoinSet;

const VIEWS_PER_CONNECTION: usize = 100;
const LOAD_BATCH_ROW_COUNT: usize = 10_000;
const COMMIT_INTERVAL: Duration = Duration::from_millis(2);
const COMMIT_COUNT: u32 = 15_000;
const SHARED_COMMIT_INDEX: u32 = 5_000;
const RESTART_COMMIT_INDEX: u32 = 7_500;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(300);
const SCHEMA: &str = "
    CREATE TABLE products (id bigint PRIMARY KEY, price bigint NOT NULL, name text NOT NULL);
    CREATE TABLE items (id bigint PRIMARY KEY, list_id bigint NOT NULL, product_id bigint NOT NULL)";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Routing {
    /// `livejoin.toml` divides `items` into 10,000 partitions
    Configured,
    /// No `livejoin.toml`
    Derived,
    /// No `livejoin.toml`, and a condition that confines no scan
    Unconfined,
}

#[derive(Debug, Parser)]
struct Options {
    /// The `livejoin` executable that runs the cluster
    #[arg(long, default_value = env!("CARGO_BIN_EXE_livejoin"))]
    binary: PathBuf,
    #[arg(long, default_value = "configured")]
    routing: Routing,
    /// The rows of the reference table. The views show the first 120,001
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(120_001..))]
    product_count: u32,
    #[arg(long, default_value_t = 3)]
    engines: usize,
    /// Kill an engine after half of the commits
    #[arg(long)]
    restart_engine: bool,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone)]
struct Primary {
    url: String,
    http_client: reqwest::Client,
}

impl Primary {
    async fn post_request(&self, path: &str, body: Value) -> Version {
        let request = self.http_client.post(format!("{}{path}", self.url)).bearer_auth(SECRET).json(&body);
        let mut answer: Value = request.send().await.unwrap().error_for_status().unwrap().json().await.unwrap();
        serde_json::from_value(answer["version"].take()).unwrap()
    }

    async fn load_rows(&self, table: &str, columns: [&str; 3], mut rows: impl Iterator<Item = Value>) {
        while let batch @ [_, ..] = Vec::from_iter(rows.by_ref().take(LOAD_BATCH_ROW_COUNT)).as_slice() {
            self.post_request("/v1/load", json!({"table": table, "columns": columns, "rows": batch})).await;
        }
    }

    async fn set_price(self, product_id: usize, price: u64) -> Commit {
        let operation = build_update("products", product_id as i64, json!({"price": price}));
        let version = self.post_request("/v1/transactions", json!({"operations": [operation]})).await;
        Commit { product_id, price, version, acknowledged_at: Instant::now() }
    }
}

async fn start_cluster(options: &Options, directory: &Path) -> Supervisor {
    let condition = if options.routing == Routing::Unconfined { "= ANY(:list)" } else { "= :list" };
    let query = format!(
        "-- name: prices\nSELECT p.price, p.name FROM items i JOIN products p ON p.id = i.product_id
         WHERE i.list_id {condition} ORDER BY i.id;"
    );
    std::fs::write(directory.join("schema.sql"), SCHEMA).unwrap();
    std::fs::write(directory.join("queries.sql"), query).unwrap();
    if options.routing == Routing::Configured {
        std::fs::write(directory.join("livejoin.toml"), "[partitioning]\ncolumn = \"list_id\"\ncount = 10000").unwrap();
    }
    let mut command = Command::new(&options.binary);
    command.envs([("LIVEJOIN_JWT_SECRET", SECRET), ("LIVEJOIN_ADMIN_TOKEN", SECRET)]);
    command.args(["up", "--primaries=1", "--gateways=1", "--app"]).arg(directory);
    command.arg(format!("--engines={}", options.engines));
    Supervisor::start_cluster(&mut command, directory).await
}

/// Subscribes to the lists from `first_list` on, and records their results until the task is aborted.
async fn run_connection(gateway_url: String, routing: Routing, first_list: usize, history: Arc<Mutex<History>>) {
    let mut client = LiveClient::new(vec![gateway_url], create_token(json!({"sub": first_list.to_string()})));
    let lists = first_list..first_list + VIEWS_PER_CONNECTION;
    let create_params =
        |list| json!({"list": if routing == Routing::Unconfined { json!([list]) } else { json!(list) }});
    let ids = Vec::from_iter(lists.clone().map(|list| client.subscribe("prices", &create_params(list))));
    loop {
        let event = client.receive_update().await.unwrap();
        let ClientEvent::Advanced(version) = event else { panic!("lists {lists:?} received {event:?}") };
        let received_at = Instant::now();
        for (list, id) in lists.clone().zip(&ids) {
            let subscription = client.get_subscription(*id).unwrap();
            assert!(!matches!(subscription.outcome, Outcome::Reset(_)), "list {list} was reset at {version}");
            if !matches!(subscription.outcome, Outcome::Skipped | Outcome::Unchanged) {
                let prices = subscription.result.iterate_rows().map(|row| row[0].as_u64().unwrap()).collect();
                history.lock().unwrap().add_observation(list, Observation { version, prices, received_at });
            }
        }
    }
}

/// Waits until every view shows all recorded commits, and returns the time that took.
async fn wait_until_current(history: &Mutex<History>, connections: &mut JoinSet<()>) -> Duration {
    let started_at = Instant::now();
    while let stale_count @ 1.. = { history.lock().unwrap().count_stale_lists() } {
        assert!(started_at.elapsed() < DRAIN_TIMEOUT, "{stale_count} views are stale after {DRAIN_TIMEOUT:?}");
        assert!(connections.try_join_next().is_none(), "a connection failed");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    started_at.elapsed()
}

/// Commits at a fixed rate, whatever the cluster does. A price is the commit's number, and initially 0.
async fn generate_commits(options: &Options, primary: &Primary, supervisor: &Supervisor) -> Vec<Commit> {
    let mut random = SmallRng::seed_from_u64(1);
    let mut requests = JoinSet::new();
    let mut interval = tokio::time::interval(COMMIT_INTERVAL);
    for index in 0..COMMIT_COUNT {
        interval.tick().await;
        let random_id = random.random_range(1..options.product_count as usize);
        let product_id = if index == SHARED_COMMIT_INDEX { SHARED_PRODUCT_ID } else { random_id };
        requests.spawn(primary.clone().set_price(product_id, u64::from(index) + 1));
        if options.restart_engine && index == RESTART_COMMIT_INDEX {
            supervisor.send_signal(&["engine-0"], Signal::KILL);
        }
    }
    requests.join_all().await
}

/// Returns the metric `name` of each engine. It is 0 for an engine that does not have it.
async fn fetch_engine_metric(manifest: &Value, name: &str) -> Vec<f64> {
    let engines = manifest["nodes"].as_array().unwrap().iter().filter(|node| node["role"] == "engine");
    join_all(engines.map(async |node| {
        let url = format!("{}/metrics", node["http_url"].as_str().unwrap());
        let metrics = create_http_client().get(url).send().await.unwrap().text().await.unwrap();
        metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0.0)
    }))
    .await
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let options = Options::parse();
    let directory = tempfile::tempdir().unwrap();
    let supervisor = start_cluster(&options, directory.path()).await;
    let manifest = supervisor.read_manifest();
    let get_url = |key: &str| manifest[key][0].as_str().unwrap().to_owned();
    let primary = Primary { url: get_url("primary_urls"), http_client: create_http_client() };
    let products = (0..options.product_count).map(|id| json!([id, 0, format!("{id:0100}")]));
    primary.load_rows("products", ["id", "price", "name"], products).await;
    let create_item = |id: usize| json!([id, id / LIST_LENGTH, list_product_ids(id / LIST_LENGTH)[id % LIST_LENGTH]]);
    primary.load_rows("items", ["id", "list_id", "product_id"], (0..LIST_COUNT * LIST_LENGTH).map(create_item)).await;

    // This commit also brings up to date the first results that predate the end of the load.
    let history = Arc::new(Mutex::new(History::new()));
    let first_commit = primary.clone().set_price(SHARED_PRODUCT_ID, u64::from(COMMIT_COUNT) + 1).await;
    history.lock().unwrap().add_commits([first_commit]);
    let mut connections = JoinSet::new();
    for first_list in (0..LIST_COUNT).step_by(VIEWS_PER_CONNECTION) {
        connections.spawn(run_connection(get_url("gateway_urls"), options.routing, first_list, history.clone()));
    }
    let open_time = wait_until_current(&history, &mut connections).await;

    let start_cpu_seconds = fetch_engine_metric(&manifest, "process_cpu_seconds_total").await;
    let started_at = Instant::now();
    let commits = generate_commits(&options, &primary, &supervisor).await;
    history.lock().unwrap().add_commits(commits);
    let drain_time = wait_until_current(&history, &mut connections).await;

    let mut cpu_seconds = fetch_engine_metric(&manifest, "process_cpu_seconds_total").await;
    // The counter of a restarted engine starts at 0.
    for (end, start) in cpu_seconds.iter_mut().zip(start_cpu_seconds).skip(options.restart_engine.into()) {
        *end -= start;
    }
    println!("{options:?}");
    println!("First results took {open_time:.1?}. The views were current {drain_time:.1?} after the last commit");
    history.lock().unwrap().check_results();
    history.lock().unwrap().print_latencies(started_at);
    println!("CPU seconds by engine: {cpu_seconds:.2?}");
    println!("Views by engine: {:.0?}", fetch_engine_metric(&manifest, "livejoin_engine_views").await);
    for name in ["process_resident_memory_bytes", "livejoin_store_disk_bytes", "livejoin_store_written_bytes_total"] {
        let mebibytes = fetch_engine_metric(&manifest, name).await.into_iter().map(|bytes| bytes / f64::from(1 << 20));
        println!("{name} by engine, in MiB: {:.0?}", Vec::from_iter(mebibytes));
    }
}

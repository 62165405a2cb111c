//! A primary and its log servers as threads of this process, with real sockets and files.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use clap::{Args, FromArgMatches};
use livejoin_cluster::{Node, Role};
use livejoin_runtime::{NodeRuntime, ReservedPort, block_on_local};
use reqwest::{Client, RequestBuilder};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};

pub const SECRET: &str = "0123456789abcdef";
pub const SCHEMA_SQL: &str = "CREATE TABLE notes (id bigint PRIMARY KEY, team_id bigint, priority integer, body text);";
pub const QUERIES_SQL: &str = "-- name: notes\nSELECT id FROM notes;";
pub const CONFIG_TOML: &str = "[partitioning]\ncolumn = \"team_id\"\ncount = 10000\n";

pub type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

pub struct TestPrimary {
    pub address: String,
    pub client: Client,
    /// The options with which a further node joins the cluster.
    common_arguments: String,
    _directory: TempDir,
    _ports: Vec<ReservedPort>,
}

fn parse_options<Options: Args + FromArgMatches>(arguments: &str) -> Options {
    let command = Options::augment_args(clap::Command::new("test").no_binary_name(true));
    Options::from_arg_matches(&command.get_matches_from(arguments.split_whitespace())).unwrap()
}

fn spawn_node(name: &str, run: impl FnOnce() -> anyhow::Result<()> + Send + 'static) -> JoinHandle<()> {
    std::thread::Builder::new().name(name.to_owned()).spawn(|| run().expect("the node failed")).unwrap()
}

impl TestPrimary {
    /// The nodes end with the process. The primary's state machine runs on the thread named `primary`.
    pub async fn start(log_server_count: usize, primary_arguments: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in [("schema.sql", SCHEMA_SQL), ("queries.sql", QUERIES_SQL), ("livejoin.toml", CONFIG_TOML)] {
            std::fs::write(directory.path().join(name), text).unwrap();
        }
        let ports: Vec<_> = (0..=log_server_count).map(|_| ReservedPort::reserve(0).unwrap()).collect();
        let mut addresses: Vec<_> = ports.iter().map(|port| port.get_address().to_string()).collect();
        let (address, path) = (addresses.pop().unwrap(), directory.path().display());
        std::fs::write(directory.path().join("secret"), SECRET).unwrap();
        let common = format!(
            "--log-servers {} --cluster-secret-file {path}/secret --admin-token-file {path}/secret",
            addresses.join(",")
        );
        let mut nodes = Vec::new();
        for (index, address) in addresses.iter().enumerate() {
            let arguments = format!(
                "{common} --name log-{index} --listen {address} --server-index {index} --data-dir {path}/{index} --create-log"
            );
            nodes.push(spawn_node("log", move || {
                block_on_local(livejoin_log::run_log_server(parse_options(&arguments)))
            }));
        }
        let arguments = format!("{common} --name primary --http-listen {address} --app {path} {primary_arguments}");
        nodes.push(spawn_node("primary", move || {
            block_on_local(livejoin_primary::run_primary(parse_options(&arguments)))
        }));

        let (client, deadline) = (Client::new(), Instant::now() + Duration::from_secs(30));
        while !client.get(format!("http://{address}/readyz")).send().await.is_ok_and(|it| it.status() == 200) {
            assert!(!nodes.iter().any(JoinHandle::is_finished), "a node exited before the primary was ready");
            assert!(Instant::now() < deadline, "the primary did not become ready");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Self { address, client, common_arguments: common, _directory: directory, _ports: ports }
    }

    /// Starts `node` as a gateway named `gateway`.
    pub fn start_gateway(&self, node: impl Node + Send + 'static) {
        let arguments = format!("{} --name gateway", self.common_arguments);
        spawn_node("gateway", move || {
            block_on_local(async {
                let runtime = NodeRuntime::new(&parse_options(&arguments), Role::Gateway, node, Default::default())?;
                runtime.run_until(std::future::pending()).await
            })
        });
    }

    pub fn create_post(&self, path: &str) -> RequestBuilder {
        self.client.post(format!("http://{}/v1/{path}", self.address))
    }

    pub async fn open_stream(&self, query: &str) -> Socket {
        let mut request = format!("ws://{}/v1/transactions/stream{query}", self.address).into_client_request().unwrap();
        request.headers_mut().insert("authorization", format!("Bearer {SECRET}").parse().unwrap());
        tokio_tungstenite::connect_async_with_config(request, None, true).await.unwrap().0
    }
}

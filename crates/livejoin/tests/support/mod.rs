//! A local cluster with one node per role, and a client of it. Each test binary uses a part of this module.

#![allow(dead_code)]

mod supervisor;

use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use livejoin_load::client::{ClientEvent, LiveClient, Outcome};
use livejoin_load::sign_token;
use livejoin_progress::Version;
use livejoin_sql::ApplicationSource;
use serde_json::{Value, json};
use tempfile::TempDir;

pub use self::supervisor::Supervisor;

pub const SECRET: &str = "a secret of at least thirty-two bytes";
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub manifest: Value,
    pub supervisor: Supervisor,
    directory: TempDir,
    http_client: reqwest::Client,
}

pub fn create_http_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap()
}

pub fn create_token(claims: Value) -> String {
    sign_token(SECRET, serde_json::from_value(claims).unwrap(), Duration::from_secs(3600)).unwrap()
}

/// Writes `source` to `directory`, and returns a command that runs the binary there.
fn create_command(directory: &Path, source: &ApplicationSource) -> Command {
    let ApplicationSource { schema_sql, queries_sql, config_toml } = source;
    let files = [("schema.sql", schema_sql), ("queries.sql", queries_sql)];
    for (name, text) in files.into_iter().chain(config_toml.iter().map(|text| ("livejoin.toml", text))) {
        std::fs::write(directory.join(name), text).unwrap();
    }
    let mut command = Command::new(env!("CARGO_BIN_EXE_livejoin"));
    command.envs([("LIVEJOIN_JWT_SECRET", SECRET), ("LIVEJOIN_ADMIN_TOKEN", SECRET)]).current_dir(directory);
    command
}

impl Cluster {
    pub async fn start(directory: TempDir, source: &ApplicationSource, gateway_arguments: &[String]) -> Self {
        let arguments = gateway_arguments.iter().map(|argument| format!("--gateway-arg={argument}"));
        Self::start_with_arguments(directory, source, &Vec::from_iter(arguments.chain(["--engines=1".to_owned()])))
            .await
    }

    /// `arguments` are further options of `up`.
    pub async fn start_with_arguments(directory: TempDir, source: &ApplicationSource, arguments: &[String]) -> Self {
        let mut command = create_command(directory.path(), source);
        command.args(["up", "--app=.", "--log-servers=1", "--primaries=1"]).args(arguments);
        let supervisor = Supervisor::start_cluster(&mut command, directory.path()).await;
        Self { manifest: supervisor.read_manifest(), supervisor, directory, http_client: create_http_client() }
    }

    pub fn get_gateway_url(&self) -> &str {
        self.manifest["gateway_urls"][0].as_str().unwrap()
    }

    /// Runs a command of the binary against this cluster, and returns its standard output.
    pub fn run_command(&self, arguments: &[&str]) -> String {
        let mut command = Command::new(env!("CARGO_BIN_EXE_livejoin"));
        command.envs([("LIVEJOIN_JWT_SECRET", SECRET), ("LIVEJOIN_ADMIN_TOKEN", SECRET)]);
        let output = command.args(arguments).current_dir(self.directory.path()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Runs `livejoin deploy`.
    pub async fn deploy_application(&self, source: &ApplicationSource) -> Output {
        self.deploy_with_options(source, &[]).await
    }

    pub async fn deploy_with_options(&self, source: &ApplicationSource, options: &[&str]) -> Output {
        let mut command = tokio::process::Command::from(create_command(self.directory.path(), source));
        command.args(["deploy", "--app=.", "--data-dir=state"]).args(options).output().await.unwrap()
    }

    /// Returns the version, or the `error` object.
    pub async fn post_to_primary(&self, path: &str, body: String) -> Result<Version, Value> {
        let url = format!("{}{path}", self.manifest["primary_urls"][0].as_str().unwrap());
        let response = self.http_client.post(url).bearer_auth(SECRET).body(body).send().await.unwrap();
        let mut answer: Value = response.json().await.unwrap();
        serde_json::from_value(answer["version"].take()).map_err(|_| answer["error"].take())
    }

    pub async fn submit_operations(&self, operations: impl IntoIterator<Item = Value>) -> Result<Version, Value> {
        self.post_to_primary("/v1/transactions", json!({"operations": Vec::from_iter(operations)}).to_string()).await
    }

    pub async fn commit_operations(&self, operations: impl IntoIterator<Item = Value>) -> Version {
        self.submit_operations(operations).await.unwrap()
    }

    /// Returns the body of the answer to a one-shot query.
    pub async fn run_query(&self, claims: Value, request: Value) -> String {
        let url = format!("{}/v1/query", self.get_gateway_url());
        let request = self.http_client.post(url).bearer_auth(create_token(claims)).json(&request);
        request.send().await.unwrap().text().await.unwrap()
    }

    pub fn connect_client(&self, claims: Value) -> Client {
        let live_client = LiveClient::new(vec![self.get_gateway_url().to_owned()], create_token(claims));
        Client { live_client, histories: BTreeMap::new() }
    }
}

pub fn build_insert(table: &str, row: Value) -> Value {
    json!({"op": "insert", "table": table, "row": row})
}

pub fn build_update(table: &str, id: i64, set: Value) -> Value {
    json!({"op": "update", "table": table, "key": {"id": id}, "set": set})
}

pub fn build_delete(table: &str, key: Value) -> Value {
    json!({"op": "delete", "table": table, "key": key})
}

/// Everything that one subscription received.
#[derive(Debug, Default)]
pub struct History {
    /// The version, what the message did, and the rows after it.
    pub results: Vec<(Version, Outcome, Value)>,
    /// The code and message that ended the subscription.
    pub error: Option<(String, String)>,
}

impl History {
    pub fn get_rows(&self) -> &Value {
        &self
            .results
            .last()
            .unwrap_or_else(|| panic!("the subscription has no result; its error is {:?}", self.error))
            .2
    }

    pub fn get_error_code(&self) -> Option<&str> {
        self.error.as_ref().map(|(code, _)| code.as_str())
    }
}

pub struct Client {
    live_client: LiveClient,
    pub histories: BTreeMap<u32, History>,
}

impl Client {
    pub fn subscribe(&mut self, query: &str, params: Value) -> u32 {
        let id = self.live_client.subscribe(query, &params);
        self.histories.insert(id, History::default());
        id
    }

    /// Receives until each subscription has ended or is at `version` or above. An update follows a commit promptly
    /// only if the commit changes a result.
    pub async fn receive_through(&mut self, version: Version) {
        let is_behind = |it: &History| it.error.is_none() && it.results.last().is_none_or(|result| result.0 < version);
        while self.histories.values().any(is_behind) {
            self.receive_message().await;
        }
    }

    pub async fn receive_message(&mut self) {
        match tokio::time::timeout(TIMEOUT, self.live_client.receive_update()).await.unwrap().unwrap() {
            ClientEvent::Advanced(version) => {
                for (&id, history) in &mut self.histories {
                    let subscription = self.live_client.get_subscription(id);
                    if let Some(subscription) = subscription.filter(|it| it.outcome != Outcome::Skipped) {
                        let rows = json!(Vec::from_iter(subscription.result.iterate_rows()));
                        history.results.push((version, subscription.outcome, rows));
                    }
                }
            }
            ClientEvent::Error { id, code, message } => {
                let id = id.unwrap_or_else(|| panic!("the connection ended with {code}: {message}"));
                self.histories.get_mut(&id).unwrap().error = Some((code, message));
            }
            ClientEvent::Ignored => {}
        }
    }
}

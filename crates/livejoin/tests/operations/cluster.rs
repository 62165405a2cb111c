//! A cluster whose nodes are started one by one, as an operator would. Links and HTTP endpoints use TLS.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use livejoin_runtime::ReservedPort;
use reqwest::{Certificate, Client, Method, RequestBuilder};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::{Child, Command};

pub const SECRET: &str = "a-test-secret-of-at-least-32-bytes";
const BINARY: &str = env!("CARGO_BIN_EXE_livejoin");
const TIMEOUT: Duration = Duration::from_secs(60);
const LOG_NAMES: [&str; 3] = ["log-0", "log-1", "log-2"];

pub const SCHEMA: &str = "CREATE TABLE notes (id bigint PRIMARY KEY, owner_id bigint NOT NULL);";
pub const QUERIES: &str = "-- name: totals\nSELECT count(*), max(id) FROM notes WHERE owner_id = :owner_id;\n";
const CONFIGURATION: &str = "[partitioning]\ncolumn = \"owner_id\"\ncount = 16\n";

/// A node's ports stay the same across its restarts.
struct Ports {
    link: ReservedPort,
    http: ReservedPort,
    client: ReservedPort,
}

#[derive(Clone, Copy)]
pub enum Release {
    Current,
    /// The binary in `LIVEJOIN_NEXT_BINARY`, or else this one with one more protocol version.
    Next,
}

impl Release {
    fn create_command(self) -> Command {
        let (binary, variable) = match (self, std::env::var_os("LIVEJOIN_NEXT_BINARY")) {
            (Self::Next, Some(binary)) => (binary, None),
            (Self::Next, None) => (BINARY.into(), Some(("LIVEJOIN_TEST_NEXT_RELEASE", "1"))),
            (Self::Current, _) => (BINARY.into(), None),
        };
        let mut command = Command::new(binary);
        command.env_clear().envs(variable);
        command
    }
}

/// Dropping it kills the nodes, and prints their logs if the test has failed.
pub struct Cluster {
    processes: BTreeMap<String, Child>,
    ports: BTreeMap<String, Ports>,
    directory: TempDir,
    pub client: Client,
    /// What new processes run.
    pub release: Release,
    /// Whether log servers start with `--accept-data-loss`.
    pub accepts_data_loss: bool,
    /// The only log server that new processes list, instead of the cluster's three.
    pub single_log_name: Option<&'static str>,
}

impl Cluster {
    /// Starts three log servers, and then the nodes `names`, each of which begins with its role.
    pub async fn start_cluster(names: &[&str]) -> Self {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let certificate = Certificate::from_der(identity.cert.der()).unwrap();
        let client = Client::builder().no_proxy().tls_certs_only([certificate]).timeout(TIMEOUT).build().unwrap();
        let mut cluster = Self {
            processes: BTreeMap::new(),
            ports: BTreeMap::new(),
            directory: TempDir::new().unwrap(),
            client,
            release: Release::Current,
            accepts_data_loss: false,
            single_log_name: None,
        };
        let (certificate, key) = (identity.cert.pem(), identity.signing_key.serialize_pem());
        let application = [("schema.sql", SCHEMA), ("queries.sql", QUERIES), ("livejoin.toml", CONFIGURATION)];
        for (name, contents) in application.into_iter().chain([("tls.crt", &*certificate), ("tls.key", &*key)]) {
            fs::write(cluster.get_path(name), contents).unwrap();
        }
        LOG_NAMES.into_iter().for_each(|name| cluster.reserve_ports(name));
        cluster.start_nodes(&[&LOG_NAMES, names].concat()).await;
        cluster
    }

    fn reserve_ports(&mut self, name: &str) {
        let reserve_port = || ReservedPort::reserve(0).unwrap();
        let create_ports = || Ports { link: reserve_port(), http: reserve_port(), client: reserve_port() };
        self.ports.entry(name.to_owned()).or_insert_with(create_ports);
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn get_http_url(&self, name: &str) -> String {
        format!("https://{}", self.ports[name].http.get_address())
    }

    pub fn get_client_url(&self, name: &str) -> String {
        format!("http://{}", self.ports[name].client.get_address())
    }

    pub fn list_names(&self, role: &str) -> impl Iterator<Item = &str> {
        self.ports.keys().map(String::as_str).filter(move |name| name.starts_with(role))
    }

    pub fn list_log_servers(&self) -> Vec<String> {
        let names = self.single_log_name.map_or(LOG_NAMES.to_vec(), |name| vec![name]);
        names.into_iter().map(|name| self.get_link_address(name)).collect()
    }

    pub fn get_link_address(&self, name: &str) -> String {
        self.ports[name].link.get_address().to_string()
    }

    pub fn create_command(&self, command_line: &str) -> Command {
        let log_servers = self.list_log_servers().join(",");
        let primary_urls: Vec<_> = self.list_names("primary").map(|name| self.get_http_url(name)).collect();
        let mut command = self.release.create_command();
        command.args(command_line.split(' ')).current_dir(self.directory.path()).kill_on_drop(true);
        command.envs(["CLUSTER_SECRET", "ADMIN_TOKEN", "JWT_SECRET"].map(|name| (format!("LIVEJOIN_{name}"), SECRET)));
        command.envs([
            ("LIVEJOIN_LOG_SERVERS", &*log_servers),
            ("LIVEJOIN_ADMIN_URL", &primary_urls.join(",")),
            ("LIVEJOIN_LINK_ENCRYPTION", "always"),
            ("LIVEJOIN_HTTP_TLS_CERTIFICATE", "tls.crt"),
            ("LIVEJOIN_HTTP_TLS_KEY", "tls.key"),
            ("LIVEJOIN_CA_CERTIFICATE", "tls.crt"),
        ]);
        command
    }

    /// Returns the standard output of a successful command, and otherwise its standard error.
    pub async fn run_command(&self, command_line: &str) -> Result<String, String> {
        let output = self.create_command(command_line).output().await.unwrap();
        let decode_text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(decode_text(output.stdout)) } else { Err(decode_text(output.stderr)) }
    }

    pub fn spawn_node(&mut self, name: &str) {
        self.reserve_ports(name);
        let Ports { link, http, client } = &self.ports[name];
        let (role, index) = name.split_once('-').unwrap();
        let role_options = match role {
            "log" => format!("--server-index={index} --data-dir={name} --create-log"),
            "primary" => "--app=.".to_owned(),
            "engine" => "--fault-injection".to_owned(),
            _ => format!("--client-listen={}", client.get_address()),
        };
        let addresses = format!("--listen={} --http-listen={}", link.get_address(), http.get_address());
        let mut command =
            self.create_command(&format!("{role} --name={name} --machine=machine-{index} {addresses} {role_options}"));
        command.args((role == "log" && self.accepts_data_loss).then_some("--accept-data-loss"));
        let log_file = File::options().create(true).append(true).open(self.get_path("nodes.log")).unwrap();
        self.processes.insert(name.to_owned(), command.stderr(log_file).spawn().unwrap());
    }

    /// Starts the nodes, and waits until they are ready.
    pub async fn start_nodes(&mut self, names: &[&str]) {
        names.iter().for_each(|name| self.spawn_node(name));
        for name in names {
            let is_ready = async || {
                let response = self.create_request(Method::GET, name, "/readyz").send().await;
                response.is_ok_and(|response| response.status().is_success())
            };
            wait_until(&format!("{name} is ready"), is_ready).await;
        }
    }

    /// Sends `signal`, and waits for the node to exit.
    pub async fn stop_node(&mut self, name: &str, signal: Signal) {
        let mut process = self.processes.remove(name).unwrap();
        kill_process(Pid::from_raw(process.id().unwrap() as i32).unwrap(), signal).unwrap();
        let status = process.wait().await.unwrap();
        assert_eq!(status.success(), signal == Signal::TERM, "{name} exited with {status}");
    }

    /// Replaces all log servers by empty ones.
    pub async fn replace_log(&mut self) {
        for name in LOG_NAMES {
            self.stop_node(name, Signal::KILL).await;
            fs::remove_dir_all(self.get_path(name)).unwrap();
        }
        self.start_nodes(&LOG_NAMES).await;
    }

    /// As `replace_log`, at addresses that only the nodes which start from now on know.
    pub async fn move_log(&mut self) {
        for name in LOG_NAMES {
            let old_ports = self.ports.remove(name).unwrap();
            self.ports.insert(format!("former-{name}"), old_ports);
            self.reserve_ports(name);
        }
        self.replace_log().await;
    }

    pub fn create_request(&self, method: Method, name: &str, path: &str) -> RequestBuilder {
        self.client.request(method, self.get_http_url(name) + path).bearer_auth(SECRET)
    }

    pub async fn get_json(&self, name: &str, path: &str) -> Value {
        self.create_request(Method::GET, name, path).send().await.unwrap().json().await.unwrap()
    }

    pub fn read_logs(&self) -> String {
        fs::read_to_string(self.get_path("nodes.log")).unwrap_or_default()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.read_logs());
        }
    }
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

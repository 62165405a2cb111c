//! `livejoin up --postgres`, with one query named `result`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_runtime::{ClientOptions, LinkEncryption};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::TempDir;

pub const JWT_SECRET: &str = "a secret of at least thirty-two bytes";
pub const ADMIN_TOKEN: &str = "an admin token for tests";
pub const PARTITION_COUNT: u32 = 4;
const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

/// One node per role.
pub const SMALL_CLUSTER: &[&str] = &["--log-servers=1", "--primaries=1", "--engines=1"];

pub struct Cluster {
    directory: TempDir,
    arguments: Vec<String>,
    process: Option<Child>,
    /// Applies from the next restart on.
    pub release: Release,
}

/// The newest protocol version that the nodes support. Only a debug build can lower or raise it.
#[derive(Clone, Copy, PartialEq, Eq)]
#[cfg_attr(not(debug_assertions), expect(dead_code))]
pub enum Release {
    Previous,
    Current,
    Next,
}

#[derive(Deserialize)]
pub struct Status {
    pub version: Version,
    pub forks: Vec<Version>,
    pub lsn_offset: u64,
}

/// Where a snapshot became visible.
#[derive(Clone, Copy, Deserialize)]
pub struct Snapshot {
    pub timeline: u32,
    pub position: u64,
    pub lsn_offset: u64,
}

pub fn create_application(query_sql: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    write_query(directory.path(), query_sql);
    let settings = format!("[partitioning]\ncolumn = \"team_id\"\ncount = {PARTITION_COUNT}\n");
    fs::write(directory.path().join("livejoin.toml"), settings).unwrap();
    directory
}

pub fn write_query(directory: &Path, query_sql: &str) {
    fs::write(directory.join("queries.sql"), format!("-- name: result\n{query_sql};\n")).unwrap();
}

pub fn create_command(directory: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_livejoin"));
    command.current_dir(directory).env_clear();
    command.envs([("LIVEJOIN_JWT_SECRET", JWT_SECRET), ("LIVEJOIN_ADMIN_TOKEN", ADMIN_TOKEN)]);
    command
}

pub fn create_token() -> String {
    let claims = serde_json::Map::from_iter([("sub".to_owned(), json!("1"))]);
    livejoin_load::sign_token(JWT_SECRET, claims, Duration::from_secs(3600)).unwrap()
}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

pub fn create_http_client() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(2)).build().unwrap()
}

pub fn get_json(url: &str) -> Option<Value> {
    block_on(async {
        let response = create_http_client().get(url).bearer_auth(ADMIN_TOKEN).send().await.ok()?;
        response.error_for_status().ok()?.json().await.ok()
    })
}

pub fn get_text(url: &str) -> String {
    block_on(async { create_http_client().get(url).bearer_auth(ADMIN_TOKEN).send().await?.text().await }).unwrap()
}

pub fn send_signal(node: &Value, signal: Signal) {
    kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
}

/// Returns whether every thread of the process `pid` has `state`, as in `/proc/PID/status`.
pub fn has_process_state(pid: u64, state: &str) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut statuses = threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
    statuses.all(|status| status.contains(&format!("({state})")))
}

/// `kill` returns before the signal is delivered, and until then the threads of `process` continue.
pub fn pause_process(process: &Value) {
    send_signal(process, Signal::STOP);
    let pid = process["pid"].as_u64().unwrap();
    wait_for_value("the process is stopped", || has_process_state(pid, "stopped").then_some(()));
}

#[track_caller]
fn wait_for_value<T>(description: &str, mut find_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        if let Some(value) = find_value() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

impl Cluster {
    pub fn start(url: &str, query_sql: &str, arguments: &[&str]) -> Self {
        let cluster = Self::spawn(create_application(query_sql), url, arguments);
        cluster.wait_for_manifest();
        cluster
    }

    pub fn spawn(directory: TempDir, url: &str, arguments: &[&str]) -> Self {
        Self::spawn_release(directory, url, arguments, Release::Current)
    }

    pub fn spawn_release(directory: TempDir, url: &str, arguments: &[&str], release: Release) -> Self {
        Self::spawn_with_arguments(directory, &[&["--postgres", url], arguments].concat(), release)
    }

    /// Without `--postgres` in `arguments`, the upstream is the simulated primary.
    pub fn spawn_with_arguments(directory: TempDir, arguments: &[&str], release: Release) -> Self {
        let arguments = [&["up", "--app=.", "--port=0", "--log-format=json"], arguments].concat();
        let mut cluster =
            Self { directory, arguments: arguments.into_iter().map(str::to_owned).collect(), process: None, release };
        cluster.spawn_process();
        cluster
    }

    fn spawn_process(&mut self) {
        let log_file = File::options().create(true).append(true).open(self.directory.path().join("up.log")).unwrap();
        let mut command = create_command(self.directory.path());
        command.envs(match self.release {
            Release::Previous => Some(("LIVEJOIN_TEST_PREVIOUS_RELEASE", "1")),
            Release::Current => None,
            Release::Next => Some(("LIVEJOIN_TEST_NEXT_RELEASE", "1")),
        });
        self.process = Some(command.args(&self.arguments).stderr(log_file).spawn().unwrap());
    }

    fn stop_process(&mut self) {
        if let Some(mut process) = self.process.take() {
            _ = kill_process(Pid::from_child(&process), Signal::TERM);
            _ = process.wait();
        }
    }

    /// Stops every node, calls `while_stopped`, and starts the cluster on the same log with another query.
    pub fn restart(&mut self, query_sql: &str, while_stopped: impl FnOnce()) {
        let directory = self.get_path("");
        self.restart_with_files(|| {
            while_stopped();
            write_query(&directory, query_sql);
        });
    }

    /// As `restart`, with the queries that the directory has.
    pub fn restart_with_files(&mut self, while_stopped: impl FnOnce()) {
        self.stop_process();
        while_stopped();
        self.spawn_process();
        self.wait_for_manifest();
    }

    pub fn wait_for_manifest(&self) {
        self.wait_until("cluster.json exists", || self.directory.path().join("state/cluster.json").exists());
    }

    pub fn get_path(&self, path: &str) -> PathBuf {
        self.directory.path().join(path)
    }

    pub fn read_file(&self, path: &str) -> String {
        fs::read_to_string(self.directory.path().join(path)).unwrap()
    }

    pub fn read_manifest(&self) -> Value {
        serde_json::from_str(&self.read_file("state/cluster.json")).unwrap()
    }

    pub fn get_gateway_url(&self) -> String {
        self.read_manifest()["gateway_urls"][0].as_str().unwrap().to_owned()
    }

    pub fn list_nodes(&self) -> Vec<Value> {
        self.read_manifest()["nodes"].as_array().unwrap().clone()
    }

    pub fn get_client_options(&self) -> ClientOptions {
        let url = format!("{}/v1/members", self.list_nodes()[0]["http_url"].as_str().unwrap());
        let response = self.wait_for("a node lists the members", || get_json(&url));
        let members = response["members"].as_array().unwrap().iter().filter(|member| member["role"] == "log");
        ClientOptions {
            log_servers: members.map(|member| member["address"].as_str().unwrap().to_owned()).collect(),
            cluster_secret: self.read_cluster_secret().parse().unwrap(),
            link_encryption: LinkEncryption::Remote,
        }
    }

    /// Starts a further source with its own `url`. It stops when the result is dropped.
    pub fn spawn_source(&self, url: &str) -> tokio::process::Child {
        let options = self.get_client_options();
        let log_file = File::options().append(true).open(self.get_path("up.log")).unwrap();
        let mut command = tokio::process::Command::from(create_command(self.directory.path()));
        command.args(["postgres-source", "--name=further-source", "--app=.", "--log-format=json", "--postgres", url]);
        command.args(["--log-servers", &options.log_servers.join(",")]);
        command.env("LIVEJOIN_CLUSTER_SECRET", self.read_cluster_secret());
        block_on(async { command.stderr(log_file).kill_on_drop(true).spawn() }).unwrap()
    }

    fn read_cluster_secret(&self) -> String {
        let secrets = self.read_file("state/secrets.env");
        secrets.lines().find_map(|line| line.strip_prefix("export LIVEJOIN_CLUSTER_SECRET=")).unwrap().to_owned()
    }

    /// Returns a source whose `state` is the given one.
    pub fn wait_for_source(&self, state: &str) -> Value {
        self.wait_for(&format!("a source is {state}"), || {
            self.list_nodes().into_iter().filter(|node| node["role"] == "primary").find(|node| {
                let status = get_json(&format!("{}/v1/node", node["http_url"].as_str().unwrap()));
                status.is_some_and(|status| status.to_string().contains(&format!("\"state\":\"{state}\"")))
            })
        })
    }

    pub fn pause_node(&self, node: &Value) {
        pause_process(node);
    }

    /// Kills the active source after `while_paused`, which it does not notice.
    pub fn kill_source(&self, while_paused: impl FnOnce()) {
        let source = self.wait_for_source("streaming");
        self.pause_node(&source);
        while_paused();
        send_signal(&source, Signal::KILL);
    }

    pub fn wait_for_readiness(&self) {
        let is_ready = |node: &Value| {
            let url = format!("{}/readyz", node["http_url"].as_str().unwrap());
            block_on(async { create_http_client().get(url).send().await.is_ok_and(|it| it.status().is_success()) })
        };
        self.wait_until("every node is ready", || self.list_nodes().iter().all(is_ready));
    }

    /// Returns `None` unless a source is streaming. `query` is the URL's query string.
    pub fn find_status(&self, query: &str) -> Option<Status> {
        let urls = self.read_manifest()["primary_urls"].as_array().unwrap().clone();
        let status = urls.iter().find_map(|url| get_json(&format!("{}/v1/status{query}", url.as_str().unwrap())))?;
        Some(serde_json::from_value(status).unwrap())
    }

    pub fn wait_for_status(&self, query: &str) -> Status {
        self.wait_for("a source is streaming", || self.find_status(query))
    }

    pub fn get_timeline(&self) -> u32 {
        self.wait_for_status("").version.timeline
    }

    /// Returns how often the sources have started to copy one table or all of them.
    pub fn count_copies(&self) -> usize {
        let log = self.read_file("up.log");
        log.matches("\"copying a table\"").count() + log.matches("creating the replication slot").count()
    }

    pub fn wait_for_timeline_above(&self, timeline: u32) {
        self.wait_until(&format!("the timeline is above {timeline}"), || self.get_timeline() > timeline);
    }

    /// Returns the newest snapshot of each timeline.
    pub fn list_snapshots(&self) -> BTreeMap<u32, Snapshot> {
        let log = self.read_file("up.log");
        let lines = log.lines().filter(|line| line.contains("the snapshot is complete"));
        lines.map(|line| serde_json::from_str::<Snapshot>(line).unwrap()).map(|it| (it.timeline, it)).collect()
    }

    pub fn wait_for_log_message(&self, message: &str) {
        self.wait_until(&format!("the log contains {message:?}"), || self.read_file("up.log").contains(message));
    }

    #[track_caller]
    pub fn wait_until(&self, description: &str, mut condition: impl FnMut() -> bool) {
        self.wait_for(description, || condition().then_some(()));
    }

    #[track_caller]
    pub fn wait_for<T>(&self, description: &str, find_value: impl FnMut() -> Option<T>) -> T {
        wait_for_value(description, find_value)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.read_file("up.log"));
        }
        self.stop_process();
    }
}

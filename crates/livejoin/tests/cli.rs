//! Runs the binary as a user would, with clusters on loopback.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

const SCHEMA: &str = "CREATE TABLE notes (id bigint PRIMARY KEY, owner_id bigint NOT NULL, body text NOT NULL);";
const QUERIES: &str = "-- name: my_notes\nSELECT id, body FROM notes WHERE owner_id = :jwt_sub ORDER BY id;\n";
const UP_COMMAND_LINE: &str = "up --app . --port 0";

/// A working directory that holds an application. The data directory is its `state` subdirectory.
struct Project(TempDir);

impl Project {
    fn create() -> Self {
        let directory = TempDir::new().unwrap();
        fs::write(directory.path().join("schema.sql"), SCHEMA).unwrap();
        fs::write(directory.path().join("queries.sql"), QUERIES).unwrap();
        Self(directory)
    }

    fn get_path(&self) -> &Path {
        self.0.path()
    }

    fn build_command(&self, command_line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_livejoin"));
        command.args(command_line.split(' ')).current_dir(self.get_path()).env_clear();
        command
    }

    fn run_command(&self, command_line: &str) -> String {
        let output = self.build_command(command_line).output().unwrap();
        assert!(output.status.success(), "{command_line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn check_failure(&self, command_line: &str, expected_message: &str) {
        let output = self.build_command(command_line).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_message), "{command_line}: {message}");
    }

    fn start_cluster(&self, command_line: &str) -> Process {
        let log_file = File::create(self.get_path().join("up.log")).unwrap();
        let process = Process(self.build_command(command_line).stderr(log_file).spawn().unwrap());
        self.wait_until("cluster.json exists", || self.get_path().join("state/cluster.json").exists());
        process
    }

    fn read_manifest(&self) -> Value {
        serde_json::from_slice(&fs::read(self.get_path().join("state/cluster.json")).unwrap()).unwrap()
    }

    fn list_nodes(&self) -> Vec<Value> {
        self.read_manifest()["nodes"].as_array().unwrap().clone()
    }

    #[track_caller]
    fn wait_until(&self, description: &str, mut condition: impl FnMut() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !condition() {
            assert!(Instant::now() < deadline, "timed out waiting until {description}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Tries the primaries in turn until one commits the note.
    fn insert_note(&self, id: u64, body: &str) {
        let secrets = fs::read_to_string(self.get_path().join("state/secrets.env")).unwrap();
        let admin_token = secrets.lines().find_map(|line| line.strip_prefix("export LIVEJOIN_ADMIN_TOKEN=")).unwrap();
        let operation = json!({"op": "insert", "table": "notes", "row": {"id": id, "owner_id": 7, "body": body}});
        let manifest = self.read_manifest();
        let mut urls = manifest["primary_urls"].as_array().unwrap().iter().cycle();
        self.wait_until("a primary commits", || {
            let url = format!("{}/v1/transactions", urls.next().unwrap().as_str().unwrap());
            is_successful(|client| {
                client
                    .post(url)
                    .bearer_auth(admin_token)
                    .header("Idempotency-Key", id)
                    .json(&json!({"operations": [operation]}))
            })
        });
    }
}

impl Drop for Project {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", fs::read_to_string(self.get_path().join("up.log")).unwrap_or_default());
        }
    }
}

/// Killed on drop.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn is_successful(build_request: impl FnOnce(reqwest::Client) -> reqwest::RequestBuilder) -> bool {
    let client = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(5)).build().unwrap();
    let response = livejoin_runtime::block_on_local(async { Ok(build_request(client).send().await?) });
    response.is_ok_and(|response| response.status().is_success())
}

fn send_signal(pid: u64, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A zombie has an empty command line.
fn is_running(node: &Value) -> bool {
    fs::read(format!("/proc/{}/cmdline", node["pid"])).is_ok_and(|command_line| !command_line.is_empty())
}

fn parse_rows(line: &str) -> Value {
    serde_json::from_str::<Value>(line).unwrap()["rows"].take()
}

#[test]
fn keep_subscription_current_while_each_role_restarts() {
    let project = Project::create();
    let _cluster = project.start_cluster(UP_COMMAND_LINE);
    let mut subscriber =
        Process(project.build_command("subscribe my_notes --claim sub=7").stdout(Stdio::piped()).spawn().unwrap());
    let mut results =
        BufReader::new(subscriber.0.stdout.take().unwrap()).lines().map(|line| parse_rows(&line.unwrap()));
    assert_eq!(results.next(), Some(json!([])));

    let mut expected_rows = Vec::new();
    for (id, role) in (1..).zip(["log", "primary", "engine", "gateway"]) {
        let find_node = || project.list_nodes().into_iter().find(|node| node["role"] == role).unwrap();
        let node = find_node();
        send_signal(node["pid"].as_u64().unwrap(), Signal::KILL);
        project.wait_until("the manifest has a new pid", || find_node()["pid"] != node["pid"]);
        let readiness_url = format!("{}/readyz", node["http_url"].as_str().unwrap());
        project.wait_until("the node is ready on its previous port", || {
            is_successful(|client| client.get(&readiness_url))
        });

        project.insert_note(id, role);
        expected_rows.push(json!([id, role]));
        let expected = Value::from(expected_rows.clone());
        assert!(results.by_ref().take(2).any(|rows| rows == expected), "after the restart of a {role} node");
    }
}

#[test]
fn move_subscription_away_from_a_frozen_gateway() {
    let project = Project::create();
    let _cluster = project.start_cluster("up --app . --port 0 --log-servers 1 --primaries 1 --engines 1 --gateways 2");
    let mut subscriber =
        Process(project.build_command("subscribe my_notes --claim sub=7").stdout(Stdio::piped()).spawn().unwrap());
    let lines = BufReader::new(subscriber.0.stdout.take().unwrap()).lines();
    let mut row_counts = lines.map(|line| parse_rows(&line.unwrap()).as_array().unwrap().len() as u64);
    assert_eq!(row_counts.next(), Some(0));

    // The subscriber is connected to one of the two.
    for (id, node) in (1..).zip(project.list_nodes().into_iter().filter(|node| node["role"] == "gateway")) {
        send_signal(node["pid"].as_u64().unwrap(), Signal::STOP);
        project.insert_note(id, "during the pause");
        assert!(row_counts.any(|row_count| row_count == id));
        send_signal(node["pid"].as_u64().unwrap(), Signal::CONT);
    }
}

#[test]
fn show_a_table_on_a_terminal_after_a_slow_handshake() {
    let project = Project::create();
    let _cluster = project.start_cluster(UP_COMMAND_LINE);
    project.insert_note(1, "first-note");
    let gateway_address = project.read_manifest()["gateway_urls"][0].as_str().unwrap().replace("http://", "");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for client in listener.incoming().map(Result::unwrap) {
            std::thread::sleep(Duration::from_millis(200));
            let gateway = std::net::TcpStream::connect(&gateway_address).unwrap();
            for (mut input, mut output) in
                [(client.try_clone().unwrap(), gateway.try_clone().unwrap()), (gateway, client)]
            {
                std::thread::spawn(move || std::io::copy(&mut input, &mut output));
            }
        }
    });
    let command_line = format!(
        "stty rows 24 columns 80; exec {} subscribe my_notes --claim sub=7 --url {url}",
        env!("CARGO_BIN_EXE_livejoin")
    );
    let mut command = Command::new("script");
    command.args(["--quiet", "--flush", "--command", &command_line, "terminal.log"]).current_dir(project.get_path());
    let _terminal = Process(command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap());
    let read_output = || fs::read(project.get_path().join("terminal.log")).unwrap_or_default();
    project.wait_until("the row is drawn", || String::from_utf8_lossy(&read_output()).contains("first-note"));
}

#[test]
fn report_staleness_while_the_primary_or_the_gateway_is_frozen() {
    let project = Project::create();
    let _cluster = project.start_cluster("up --app . --port 0 --log-servers 1 --primaries 1 --engines 1");
    let [output_path, log_path] = ["results", "subscribe.log"].map(|name| project.get_path().join(name));
    let mut command = project.build_command("subscribe my_notes --claim sub=7");
    command.stdout(File::create(&output_path).unwrap()).stderr(File::create(&log_path).unwrap());
    let _subscriber = Process(command.spawn().unwrap());
    let wait_for_message = |message: &str| {
        project.wait_until(message, || {
            fs::read_to_string(&log_path).unwrap().lines().last().is_some_and(|line| line.contains(message))
        });
    };
    project.wait_until("the first result is printed", || fs::metadata(&output_path).unwrap().len() > 0);
    for role in ["primary", "gateway"] {
        let pid = project.list_nodes().iter().find(|node| node["role"] == role).unwrap()["pid"].as_u64().unwrap();
        send_signal(pid, Signal::STOP);
        wait_for_message("the result is stale");
        if role == "primary" {
            project.wait_until("a new result has the member stale", || {
                project.run_command("subscribe my_notes --claim sub=7 --count 1").contains(r#""stale":{"cause":"#)
            });
        }
        send_signal(pid, Signal::CONT);
        wait_for_message("the result is current");
    }
}

#[test]
fn refuse_the_manifest_in_a_copy_of_a_running_cluster() {
    let project = Project::create();
    let _cluster = project.start_cluster("up --app . --port 0 --log-servers 1 --primaries 1 --engines 1");
    fs::create_dir(project.get_path().join("copy")).unwrap();
    for name in ["cluster.json", "secrets.env", "lock"] {
        fs::copy(project.get_path().join("state").join(name), project.get_path().join("copy").join(name)).unwrap();
    }
    for command in ["rewind --position 0", "failover", "deploy --app .", "status"] {
        project.check_failure(&format!("{command} --data-dir copy"), "no `livejoin up` is running");
    }
    project.run_command("rewind --position 0");
}

#[test]
fn send_no_admin_token_to_the_proxy_of_the_environment() {
    let project = Project::create();
    let _cluster = project.start_cluster(UP_COMMAND_LINE);
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    proxy.set_nonblocking(true).unwrap();
    let proxy_url = format!("http://{}", proxy.local_addr().unwrap());
    for (command_line, variable) in [("status", "http_proxy"), ("deploy --app .", "ALL_PROXY")] {
        let output = project.build_command(command_line).env(variable, &proxy_url).output().unwrap();
        assert!(proxy.accept().is_err(), "{command_line} has connected to {variable}");
        assert!(output.status.success(), "{command_line}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn read_a_secret_from_a_file_and_refuse_it_as_an_argument() {
    let secret = "a-test-secret-of-at-least-32-bytes";
    let project = Project::create();
    for option in
        ["gateway --cluster-secret", "gateway --admin-token", "gateway --jwt-secret", "postgres-source --status-token"]
    {
        project.check_failure(&format!("{option}={secret}"), "unexpected argument");
    }
    fs::write(project.get_path().join("token"), format!("\u{feff}{secret}\r\n")).unwrap();
    let _cluster = project.start_cluster(
        "up --app . --port 0 --log-servers 1 --primaries 1 --engines 1 --engine-arg=--admin-token-file=token",
    );
    let engine = project.list_nodes().into_iter().find(|node| node["role"] == "engine").unwrap();
    let url = format!("{}/v1/node", engine["http_url"].as_str().unwrap());
    project.wait_until("the engine accepts the token", || is_successful(|client| client.get(&url).bearer_auth(secret)));
}

#[test]
fn wait_for_an_active_primary_that_has_another_admin_token() {
    let secret = "a-test-secret-of-at-least-32-bytes";
    let project = Project::create();
    fs::write(project.get_path().join("token"), secret).unwrap();
    let primary_arguments = "--primaries 1 --primary-arg=--admin-token-file=token --primary-arg=--standby-delay=2s";
    let _cluster = project.start_cluster(&format!("{UP_COMMAND_LINE} --log-servers 1 --engines 1 {primary_arguments}"));
    let url = format!("{}/v1/status", project.read_manifest()["primary_urls"][0].as_str().unwrap());
    assert!(is_successful(|client| client.get(&url).bearer_auth(secret)), "the primary is not active");
}

#[test]
fn require_a_certificate_or_allow_plaintext_on_a_non_loopback_address() {
    let project = Project::create();
    for (options, expected_message) in [
        ("--http-listen=0.0.0.0:0 --client-listen=127.0.0.1:0", "set --http-tls-certificate, or --allow-plaintext"),
        ("--client-listen=0.0.0.0:0", "set --tls-certificate, or --allow-plaintext"),
        ("--http-listen=0.0.0.0:0 --client-listen=0.0.0.0:0 --allow-plaintext", "listening"),
    ] {
        let log_port = livejoin_runtime::ReservedPort::reserve(0).unwrap();
        let mut command = project
            .build_command(&format!("gateway --name=gateway-0 --log-servers={} {options}", log_port.get_address()));
        let secret = format!("{:032x}", rand::random::<u128>());
        command.envs(["LIVEJOIN_CLUSTER_SECRET", "LIVEJOIN_JWT_SECRET"].map(|name| (name, &secret)));
        let mut gateway = Process(command.stderr(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(gateway.0.stderr.take().unwrap()).lines().map(Result::unwrap);
        let line = lines.find(|line| line.starts_with("error") || line.contains("listening")).unwrap();
        assert!(line.contains(expected_message), "{options}: {line}");
    }
}

#[test]
fn create_no_second_log_in_the_data_directory_of_up() {
    let project = Project::create();
    let _cluster = project.start_cluster("up --app . --port 0 --log-servers 1 --primaries 1 --engines 1");
    let server = project.list_nodes().into_iter().find(|node| node["role"] == "log").unwrap();
    let pid = Pid::from_raw(server["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    fs::rename(project.get_path().join("state/log-0"), project.get_path().join("unmounted")).unwrap();
    kill_process(pid, Signal::KILL).unwrap();
    let read_log = || fs::read_to_string(project.get_path().join("up.log")).unwrap();
    project.wait_until("the log server waits for its directory", || read_log().contains("--create-log"));
    assert!(!is_successful(|client| client.get(format!("{}/readyz", server["http_url"].as_str().unwrap()))));
}

#[test]
fn start_a_log_server_from_an_environment_file_with_spaces_and_crlf() {
    let project = Project::create();
    let [link_port, http_port] = [0, 0].map(|port| livejoin_runtime::ReservedPort::reserve(port).unwrap());
    let mut command = project.build_command("log --name=log-0");
    command.stderr(File::create(project.get_path().join("up.log")).unwrap()).envs([
        ("LIVEJOIN_LOG_SERVERS", format!(" {} \r", link_port.get_address()).as_str()),
        ("LIVEJOIN_LISTEN", &format!("{}\r", link_port.get_address())),
        ("LIVEJOIN_HTTP_LISTEN", &format!("{}\r", http_port.get_address())),
        ("LIVEJOIN_SERVER_INDEX", "0\r"),
        ("LIVEJOIN_CREATE_LOG", "true\r"),
        ("LIVEJOIN_DATA_DIR", "log\r"),
        ("LIVEJOIN_CLUSTER_SECRET", "a-test-cluster-secret\r"),
        ("LIVEJOIN_ADMIN_TOKEN", "a-test-admin-token\r"),
    ]);
    let mut server = Process(command.spawn().unwrap());
    let url = format!("http://{}/v1/node", http_port.get_address());
    project.wait_until("the server accepts the admin token", || {
        assert_eq!(server.0.try_wait().unwrap(), None);
        is_successful(|client| client.get(&url).bearer_auth("a-test-admin-token"))
    });
    assert!(project.get_path().join("log").is_dir());
}

#[test]
fn keep_data_and_secrets_across_restart_of_cluster() {
    let project = Project::create();
    let mut cluster = project.start_cluster(UP_COMMAND_LINE);
    project.insert_note(1, "durable");
    let token = project.run_command("token sub=7");
    let secrets_mode = fs::metadata(project.get_path().join("state/secrets.env")).unwrap().permissions().mode();
    assert_eq!(secrets_mode & 0o777, 0o600);
    project.check_failure(UP_COMMAND_LINE, "another `livejoin up` is using the data directory");
    project.check_failure("subscribe my_note --claim sub=7", "did you mean \"my_notes\"?");

    let nodes = project.list_nodes();
    send_signal(cluster.0.id().into(), Signal::TERM);
    assert!(cluster.0.wait().unwrap().success());
    assert!(!nodes.iter().any(is_running));
    project.check_failure("subscribe my_notes", "is `livejoin up` running");

    let _cluster = project.start_cluster(UP_COMMAND_LINE);
    let output = project.run_command(&format!("subscribe my_notes --count 1 --token {}", token.trim()));
    assert_eq!(parse_rows(&output), json!([[1, "durable"]]));
}

#[test]
fn kill_nodes_when_supervisor_is_killed() {
    let project = Project::create();
    let cluster = project.start_cluster("up --app . --port 0 --log-servers 1 --primaries 1 --engines 1");
    let nodes = project.list_nodes();
    assert_eq!(nodes.iter().filter(|node| is_running(node)).count(), 4);
    drop(cluster);
    project.wait_until("all nodes have exited", || !nodes.iter().any(is_running));
}

#[test]
fn report_invalid_configuration() {
    let project = Project::create();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    project.check_failure(
        &format!("up --app . --port {}", port - 1),
        &format!("port {port} for primary-0 is not available"),
    );
    project.check_failure("up --app . --port 65535", "leaves no port");
    project.check_failure("up --app missing", "cannot read missing/schema.sql");
    project.check_failure("up --app . --port 0 --engine-arg=--unknown", "failed to start: exit status: 2");
    project.check_failure("token sub", "expected NAME=VALUE");
}

#[test]
fn report_application_error_before_creating_data_directory() {
    let project = Project::create();
    fs::write(project.get_path().join("queries.sql"), "-- name: my_notes\nSELECT id,\n       bodi FROM notes;\n")
        .unwrap();
    project.check_failure(UP_COMMAND_LINE, "./queries.sql:3:8: ");
    assert!(!project.get_path().join("state").exists());
}

#[test]
fn show_changing_board_in_demo() {
    let output = Project::create().run_command("demo --port 0 --count 3");
    let results: Vec<_> = output.lines().map(parse_rows).collect();
    assert_eq!(results.len(), 3);
    assert!(results[0] != json!([]) && results[0] != results[1], "{output}");
}

#[test]
fn print_completions_with_subcommands() {
    assert!(Project::create().run_command("completions bash").contains("--log-servers"));
}

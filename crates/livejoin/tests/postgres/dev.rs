//! `livejoin dev`.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::database::Database;
use crate::unprivileged_role::start_with_unprivileged_role;

struct DevProcess<'a> {
    process: Child,
    directory: &'a Path,
}

fn create_command(directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_livejoin"));
    command.current_dir(directory).args(arguments);
    command
}

impl<'a> DevProcess<'a> {
    fn start(directory: &'a Path, arguments: &[&str]) -> Self {
        let mut command = create_command(directory, &["dev", "--port=0", "--output=src/queries.ts"]);
        command.args(arguments).stderr(fs::File::create(directory.join("dev.log")).unwrap());
        Self { process: command.spawn().unwrap(), directory }
    }

    #[track_caller]
    fn wait_for_text(&self, file_name: &str, expected: &str) {
        self.wait_for_any_text(file_name, &[expected]);
    }

    /// Returns the file once it contains one of `expected`.
    #[track_caller]
    fn wait_for_any_text(&self, file_name: &str, expected: &[&str]) -> String {
        let read_file = |name| fs::read_to_string(self.directory.join(name)).unwrap_or_default();
        let deadline = Instant::now() + Duration::from_secs(60);
        while !expected.iter().any(|text| read_file(file_name).contains(text)) {
            assert!(Instant::now() < deadline, "{file_name} lacks {expected:?}:\n{}", read_file("dev.log"));
            std::thread::sleep(Duration::from_millis(20));
        }
        read_file(file_name)
    }

    fn read_rows(&self) -> Value {
        let Output { stdout, .. } =
            create_command(self.directory, &["subscribe", "items", "--count=1"]).output().unwrap();
        serde_json::from_slice::<Value>(&stdout).unwrap()["rows"].take()
    }
}

impl Drop for DevProcess<'_> {
    fn drop(&mut self) {
        _ = kill_process(Pid::from_child(&self.process), Signal::TERM);
        _ = self.process.wait();
    }
}

fn write_query(directory: &Path, select_list: &str) {
    fs::create_dir_all(directory.join("queries")).unwrap();
    fs::write(directory.join("queries/items.sql"), format!("-- name: items\nSELECT {select_list} FROM items;"))
        .unwrap();
}

#[test]
fn follow_edits_and_migrations_and_start_again_without_the_state() {
    let database = Database::start("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)");
    let (temporary_directory, url) = (tempfile::tempdir().unwrap(), database.server.get_url());
    let directory = temporary_directory.path();
    write_query(directory, "id");
    let dev = DevProcess::start(directory, &["--postgres", &url]);
    dev.wait_for_text("dev.log", "livejoin is ready");
    write_query(directory, "id, rank");
    dev.wait_for_text("dev.log", "queries/items.sql:2:12: column \"rank\" does not exist");
    assert_eq!(dev.read_rows(), json!([[1]]));
    database.execute("ALTER TABLE items ADD rank int NOT NULL DEFAULT 7");
    dev.wait_for_text("src/queries.ts", "readonly rank: number");
    assert_eq!(dev.read_rows(), json!([[1, 7]]));

    drop(dev);
    fs::remove_dir_all(directory.join("state")).unwrap();
    let dev = DevProcess::start(directory, &["--postgres", &url]);
    dev.wait_for_text("dev.log", "livejoin is ready");
    assert_eq!(dev.read_rows(), json!([[1, 7]]));
}

#[test]
fn start_with_the_role_of_the_readme() {
    let (_database, url) = start_with_unprivileged_role("");
    let directory = tempfile::tempdir().unwrap();
    write_query(directory.path(), "id");
    let dev = DevProcess::start(directory.path(), &["--postgres", &url]);
    let log = dev.wait_for_any_text("dev.log", &["livejoin is ready", "once this is corrected"]);
    assert!(
        log.contains("livejoin is ready"),
        "TOOL20: dev fails with the role and the publication of the README: {log}"
    );
}

#[test]
fn start_once_the_files_compile_and_deploy_breaking_edits() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    fs::write(directory.join("schema.sql"), "CREATE TABLE items (id int PRIMARY KEY);").unwrap();
    write_query(directory, "missing");
    let dev = DevProcess::start(directory, &[]);
    dev.wait_for_text("dev.log", "queries/items.sql:2:8");
    write_query(directory, "count(*) AS total");
    dev.wait_for_text("dev.log", "livejoin is ready");
    write_query(directory, "max(id) AS highest");
    dev.wait_for_text("src/queries.ts", "readonly highest");
    assert_eq!(dev.read_rows(), json!([[null]]));
}

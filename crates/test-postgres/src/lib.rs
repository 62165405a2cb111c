//! A private PostgreSQL server for tests and the benchmark, with collation C, UTF-8 and time zone UTC.
//!
//! The server listens on a free loopback port and keeps its files in a temporary directory. It is stopped and its
//! files are removed when [`TestPostgres`] is dropped or the test process ends, even by SIGKILL. Failures panic.

use std::fs;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

pub use postgres;
use postgres::{Client, NoTls, SimpleQueryMessage};
use socket2::{Domain, Socket, Type};

/// The user and group `nobody`, used when tests run as root, which PostgreSQL refuses.
const UNPRIVILEGED_ID: u32 = 65534;
const DEFAULT_SETTINGS: [(&str, &str); 5] = [
    ("listen_addresses", "127.0.0.1"),
    ("unix_socket_directories", ""),
    ("timezone", "UTC"),
    ("fsync", "off"),
    ("jit", "off"),
];

pub struct TestPostgres {
    binary_directory: PathBuf,
    root_directory: PathBuf,
    runs_as_nobody: bool,
    port: u16,
    /// Bound but not listening, so the server can listen on its port and no automatic `bind` or `connect` gets it.
    port_reservation: Socket,
    /// Cleans up when its standard input closes.
    cleanup_process: Child,
}

impl TestPostgres {
    pub fn start() -> Self {
        Self::start_with_settings(&[])
    }

    /// Starts a server with additional `postgresql.conf` settings, such as `("wal_level", "logical")`.
    pub fn start_with_settings(settings: &[(&str, &str)]) -> Self {
        Self::start_with_collation("C", settings)
    }

    /// Starts a server whose default collation is `name`: `C`, or one that `initdb` imports, such as `en_US.utf8` or
    /// `de-x-icu`. A libc locale must be installed.
    pub fn start_with_collation(name: &str, settings: &[(&str, &str)]) -> Self {
        let mut server = Self::create_directory();
        let locale_arguments = match name.strip_suffix("-x-icu") {
            Some(locale) => vec!["--locale=C", "--locale-provider=icu", "--icu-locale", locale],
            None => vec!["--locale", name],
        };
        let arguments = ["--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-sync"];
        server.run_program("initdb", &[&arguments, locale_arguments.as_slice()].concat());
        server.append_settings(&DEFAULT_SETTINGS);
        server.append_settings(settings);
        server.resume_on_reserved_port();
        server
    }

    fn create_directory() -> Self {
        let binary_directory =
            find_binary_directory().expect("these tests need PostgreSQL's server programs: apt-get install postgresql");
        let root_directory = tempfile::Builder::new().prefix("livejoin-postgres-").tempdir();
        let root_directory = root_directory.expect("the temporary directory is writable").keep();
        let runs_as_nobody = root_directory.metadata().is_ok_and(|metadata| metadata.uid() == 0);
        if runs_as_nobody {
            chown(&root_directory, Some(UNPRIVILEGED_ID), Some(UNPRIVILEGED_ID)).expect("root can change owners");
        }
        let cleanup_process = create_command(Path::new("sh"), &root_directory, runs_as_nobody)
            .args(["-c", r#"read -r _; "$0" stop --mode=immediate; rm -rf "$1""#])
            .args([&binary_directory.join("pg_ctl"), &root_directory])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .expect("sh is installed");
        let port_reservation = reserve_port().expect("a loopback port is free");
        Self { binary_directory, root_directory, runs_as_nobody, port: 0, port_reservation, cleanup_process }
    }

    /// Returns the URL of the database `postgres`, for the superuser `postgres`.
    pub fn get_url(&self) -> String {
        format!("postgresql://postgres@127.0.0.1:{}/postgres", self.port)
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.root_directory.join("data")
    }

    pub fn get_program_path(&self, name: &str) -> PathBuf {
        self.binary_directory.join(name)
    }

    /// Opens a blocking connection. Async tests pass [`Self::get_url`] to `tokio_postgres` instead.
    pub fn connect(&self) -> Client {
        Client::connect(&self.get_url(), NoTls).expect("the server accepts connections")
    }

    /// Stops the server with the `pg_ctl` shutdown `mode`: `fast`, or `immediate` to simulate a crash.
    pub fn stop(&self, mode: &str) {
        self.run_program("pg_ctl", &["stop", "--mode", mode]);
    }

    /// Starts a stopped server on the same port.
    pub fn resume(&self) {
        self.run_program("pg_ctl", &["start", "--log=log"]);
    }

    /// Starts a stopped server on `port`, which another server may have used before.
    pub fn resume_on_port(&mut self, port: u16) {
        self.port = port;
        self.append_settings(&[("port", &port.to_string())]);
        self.resume();
    }

    /// Starts a stopped server on the port that it has reserved, and returns that.
    pub fn resume_on_reserved_port(&mut self) -> u16 {
        let address = self.port_reservation.local_addr().ok().and_then(|address| address.as_socket());
        self.resume_on_port(address.expect("the socket is bound").port());
        self.port
    }

    /// Returns a stopped server with a base backup of this running one. `arguments` are those of `pg_basebackup`.
    pub fn create_base_backup(&self, arguments: &[&str]) -> Self {
        let backup = Self::create_directory();
        let destination = format!("--pgdata={}", backup.get_data_directory().display());
        self.run_program("pg_basebackup", &[&[&destination, "--checkpoint=fast", "--no-sync"], arguments].concat());
        backup
    }

    /// Returns a stopped server with a copy of every file of this stopped one, including its replication slots.
    pub fn create_disk_copy(&self) -> Self {
        let copy = Self::create_directory();
        let status = Command::new("cp").arg("-a").args([self.get_data_directory(), copy.get_data_directory()]).status();
        assert!(status.is_ok_and(|status| status.success()), "cp failed");
        copy
    }

    /// Writes a file that only the server's user can read, at `path` in the data directory.
    pub fn write_file(&self, path: &str, contents: &[u8]) {
        let path = self.get_data_directory().join(path);
        let file = fs::OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&path);
        file.and_then(|mut file| file.write_all(contents)).expect("the data directory is writable");
        if self.runs_as_nobody {
            chown(&path, Some(UNPRIVILEGED_ID), Some(UNPRIVILEGED_ID)).expect("root can change owners");
        }
    }

    /// Appends to `postgresql.conf`. The settings apply from the next start.
    pub fn append_settings(&self, settings: &[(&str, &str)]) {
        let text: String = settings.iter().map(|(name, value)| format!("{name} = '{value}'\n")).collect();
        let file = fs::OpenOptions::new().append(true).open(self.get_data_directory().join("postgresql.conf"));
        file.and_then(|mut file| file.write_all(text.as_bytes())).expect("postgresql.conf is writable");
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.root_directory.join("log")).unwrap_or_default()
    }

    /// Runs a PostgreSQL program, such as `pg_dump`, against this server and returns its standard output.
    pub fn run_program(&self, name: &str, arguments: &[&str]) -> String {
        let output = self.create_command(name).args(arguments).output().expect("PostgreSQL's programs are installed");
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{name} {arguments:?} failed: {error}\n{}", self.read_log());
        String::from_utf8_lossy(&output.stdout).into_owned()
    }

    fn create_command(&self, name: &str) -> Command {
        let mut command = create_command(&self.get_program_path(name), &self.root_directory, self.runs_as_nobody);
        command.envs([("PGHOST", "127.0.0.1"), ("PGUSER", "postgres"), ("PGDATABASE", "postgres")]);
        command.envs((self.port != 0).then(|| ("PGPORT", self.port.to_string())));
        command
    }
}

impl Drop for TestPostgres {
    fn drop(&mut self) {
        // `wait` closes the standard input first. Its failure is ignored because a test may already be panicking.
        let _ = self.cleanup_process.wait();
    }
}

fn reserve_port() -> std::io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
    Ok(socket)
}

/// The environment is cleared, so that the caller's `PG*` variables cannot direct a program at another server.
fn create_command(program: &Path, root_directory: &Path, runs_as_nobody: bool) -> Command {
    let mut command = Command::new(program);
    command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    command.current_dir(root_directory).env("PGDATA", root_directory.join("data"));
    if runs_as_nobody {
        command.uid(UNPRIVILEGED_ID).gid(UNPRIVILEGED_ID);
    }
    command
}

/// Returns the directory that `pg_config` reports, or else that of the newest version in Debian's layout. The variable
/// `PG_CONFIG` selects another `pg_config`.
pub fn find_binary_directory() -> Option<PathBuf> {
    let output = Command::new(std::env::var_os("PG_CONFIG").unwrap_or("pg_config".into())).arg("--bindir").output();
    let configured = output.map(|output| PathBuf::from(String::from_utf8_lossy(&output.stdout).trim()));
    let packaged =
        fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten().map(|entry| entry.path().join("bin"));
    let has_server = |directory: &PathBuf| directory.join("initdb").is_file();
    configured.ok().filter(has_server).or_else(|| packaged.filter(has_server).max())
}

/// Runs `sql` and returns all result rows, with each value in its text form.
pub fn query_text_rows(client: &mut Client, sql: &str) -> Result<Vec<Vec<Option<String>>>, postgres::Error> {
    let rows = client.simple_query(sql)?.into_iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|index| row.get(index).map(str::to_owned)).collect()),
        _ => None,
    });
    Ok(rows.collect())
}

/// Quotes `text` as an SQL string literal.
pub fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn apply_settings_survive_a_crash_and_clean_up() {
        let server = TestPostgres::start_with_settings(&[("wal_level", "logical")]);
        server.connect().batch_execute("CREATE TABLE t AS SELECT current_setting('wal_level')").unwrap();
        server.stop("immediate");
        server.resume();
        assert_eq!(query_text_rows(&mut server.connect(), "TABLE t").unwrap(), [[Some("logical".to_owned())]]);
        assert!(server.run_program("pg_dump", &["--schema-only"]).contains("CREATE TABLE public.t"));
        let root_directory = server.root_directory.clone();
        drop(server);
        assert!(!root_directory.exists());
    }
}

//! PostgreSQL as the upstream of the benchmark.

mod connection;
mod database;
mod monitor;
mod standby;

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use anyhow::{Context, ensure};
pub use connection::{Answer, CommitConnection};
pub use database::{Database, copy_batch, emit_marker};
pub use monitor::{PostgresMonitor, PostgresSample};
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres::{Client, Config, NoTls};

const PASSWORD_VARIABLE: &str = "PGPASSWORD";
const DEFAULT_PORT: u16 = 5432;

/// A database that is reached over TCP without TLS.
#[derive(Clone)]
pub struct DatabaseAddress {
    host: String,
    /// The primary is at one of them.
    ports: Vec<u16>,
    user: String,
    password: String,
    name: String,
}

impl DatabaseAddress {
    fn create_config(&self) -> Config {
        let mut config = Config::new();
        for &port in &self.ports {
            config.host(&self.host).port(port);
        }
        config.user(&self.user).password(&self.password).dbname(&self.name);
        config.target_session_attrs(TargetSessionAttrs::ReadWrite);
        config
    }

    pub async fn connect_client(&self) -> anyhow::Result<Client> {
        let connected = self.create_config().connect(NoTls).await;
        let (client, connection) = connected.with_context(|| format!("cannot connect to {self:?}"))?;
        tokio::spawn(connection);
        Ok(client)
    }

    fn has_standby(&self) -> bool {
        self.ports.len() > 1
    }

    /// Adds `--postgres`, with the password in the environment.
    pub fn add_arguments(&self, command: &mut tokio::process::Command) {
        command.arg(format!("--postgres={self:?}")).env(PASSWORD_VARIABLE, &self.password);
    }
}

/// Formats a connection string without the password.
impl fmt::Debug for DatabaseAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [host, user, name] =
            [&self.host, &self.user, &self.name].map(|text| text.replace('\\', r"\\").replace('\'', r"\'"));
        let hosts = vec![host; self.ports.len()].join(",");
        let ports = Vec::from_iter(self.ports.iter().map(u16::to_string)).join(",");
        write!(formatter, "host='{hosts}' port={ports} user='{user}' dbname='{name}' ")?;
        write!(formatter, "sslmode=disable target_session_attrs=read-write")
    }
}

impl FromStr for DatabaseAddress {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let config: Config = text.parse()?;
        let mut hosts = config.get_hosts().to_vec();
        hosts.dedup();
        let ([Host::Tcp(host)], Some(user)) = (&hosts[..], config.get_user()) else {
            anyhow::bail!("expected a user and one TCP host, as in postgresql://postgres@127.0.0.1/postgres");
        };
        let is_local = host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback());
        ensure!(
            config.get_ssl_mode() == SslMode::Disable || is_local && config.get_ssl_mode() == SslMode::Prefer,
            "the benchmark does not use TLS; add sslmode=disable to accept that"
        );
        let password = config.get_password().map(|bytes| String::from_utf8_lossy(bytes).into_owned());
        Ok(Self {
            host: host.clone(),
            ports: if config.get_ports().is_empty() { vec![DEFAULT_PORT] } else { config.get_ports().to_vec() },
            user: user.to_owned(),
            password: password.or_else(|| std::env::var(PASSWORD_VARIABLE).ok()).unwrap_or_default(),
            name: config.get_dbname().unwrap_or(user).to_owned(),
        })
    }
}

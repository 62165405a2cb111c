//! PostgreSQL as the upstream of the benchmark.

mod connection;
mod database;
mod monitor;

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use anyhow::{Context, ensure};
pub use connection::CommitConnection;
pub use database::{Database, copy_batch, emit_marker};
pub use monitor::{PostgresMonitor, PostgresSample};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::{Client, Config, NoTls};

const PASSWORD_VARIABLE: &str = "PGPASSWORD";
const DEFAULT_PORT: u16 = 5432;

/// A database that is reached over TCP without TLS.
#[derive(Clone)]
pub struct DatabaseAddress {
    host: String,
    port: u16,
    user: String,
    password: String,
    name: String,
}

impl DatabaseAddress {
    fn create_config(&self) -> Config {
        let mut config = Config::new();
        config.host(&self.host).port(self.port).user(&self.user).password(&self.password).dbname(&self.name);
        config
    }

    pub async fn connect_client(&self) -> anyhow::Result<Client> {
        let connected = self.create_config().connect(NoTls).await;
        let (client, connection) = connected.with_context(|| format!("cannot connect to {self:?}"))?;
        tokio::spawn(connection);
        Ok(client)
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
        write!(formatter, "host='{host}' port={} user='{user}' dbname='{name}' sslmode=disable", self.port)
    }
}

impl FromStr for DatabaseAddress {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let config: Config = text.parse()?;
        let ([Host::Tcp(host)], Some(user)) = (config.get_hosts(), config.get_user()) else {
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
            port: config.get_ports().first().copied().unwrap_or(DEFAULT_PORT),
            user: user.to_owned(),
            password: password.or_else(|| std::env::var(PASSWORD_VARIABLE).ok()).unwrap_or_default(),
            name: config.get_dbname().unwrap_or(user).to_owned(),
        })
    }
}

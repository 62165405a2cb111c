//! The database of one run. It is always new, so the benchmark changes no data of a server that it is given.

use std::fmt::Write;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::SinkExt;
use futures_util::future::OptionFuture;
use livejoin_test_postgres::{TestPostgres, find_binary_directory};
use serde::Deserialize;
use serde_json::Value;
use tokio_postgres::Client;

use super::{DatabaseAddress, standby};
use crate::workload::Schema;

/// For the sources, their copies and the monitor.
const SPARE_CONNECTION_COUNT: usize = 100;

const ACCESS_RULES: &[u8] = b"host all,replication all 127.0.0.1/32 scram-sha-256\n";

pub struct Database {
    pub address: DatabaseAddress,
    /// Another database of the same server.
    admin_client: Client,
    /// The first primary, and then any standby. Empty for a given server.
    servers: Arc<Vec<TestPostgres>>,
}

impl Database {
    /// Creates an empty database on the server of `given_address`, or else on a private one.
    pub async fn create(
        given_address: Option<&DatabaseAddress>,
        connection_count: usize,
        has_standby: bool,
    ) -> anyhow::Result<Self> {
        let (servers, admin_address) = match given_address {
            Some(address) => (Vec::new(), address.clone()),
            None => start_servers(connection_count, has_standby).await?,
        };
        let admin_client = admin_address.connect_client().await?;
        for (name, expected) in [("fsync", "on"), ("autovacuum", "on"), ("wal_level", "logical")] {
            let value: String = admin_client.query_one("SELECT current_setting($1)", &[&name]).await?.get(0);
            ensure!(value == expected, "PostgreSQL has {name} = {value}, but the benchmark needs {expected}");
        }
        let name = format!("livejoin_bench_{:016x}", rand::random::<u64>());
        let statement =
            format!("CREATE DATABASE {name} TEMPLATE template0 ENCODING UTF8 LOCALE 'C' LOCALE_PROVIDER libc");
        admin_client.batch_execute(&statement).await.context("cannot create the benchmark's database")?;
        Ok(Self { address: DatabaseAddress { name, ..admin_address }, admin_client, servers: Arc::new(servers) })
    }

    pub async fn create_tables(&self, schema: Schema) -> anyhow::Result<()> {
        Ok(self.address.connect_client().await?.batch_execute(&schema.format_postgres_ddl()).await?)
    }

    pub fn get_slot_name(&self) -> &str {
        &self.address.name
    }

    /// Returns the id of the first server that runs. Returns `None` for a given server, which may be on another machine.
    pub fn read_postmaster_pid(&self) -> Option<u32> {
        self.servers.iter().find_map(|server| {
            let path = server.get_data_directory().join("postmaster.pid");
            std::fs::read_to_string(path).ok()?.lines().next()?.parse().ok()
        })
    }

    /// Waits until a failover would keep the source's slot, if there is a standby.
    pub async fn wait_for_standby(&self, client: &Client) -> anyhow::Result<()> {
        if self.servers.len() > 1 { standby::wait_for_slot(&self.address, client).await } else { Ok(()) }
    }

    /// Crashes the primary, and promotes the standby.
    pub async fn promote_standby(&self) -> anyhow::Result<()> {
        let servers = self.servers.clone();
        let promote = move || {
            servers[0].stop("immediate");
            servers[1].run_program("pg_ctl", &["promote"]);
        };
        Ok(tokio::task::spawn_blocking(promote).await?)
    }

    /// Stops a private server. On a given one, drops the database, and with it the slot, and the replication origins.
    pub async fn remove_database(self) -> anyhow::Result<()> {
        let name = &self.address.name;
        let statements = [
            format!("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = '{name}'"),
            format!("DROP DATABASE {name} WITH (FORCE)"),
            format!("SELECT pg_replication_origin_drop(roname) FROM pg_replication_origin WHERE roname ^@ '{name}_'"),
        ];
        for statement in statements.iter().filter(|_| self.servers.is_empty()) {
            self.admin_client.batch_execute(statement).await.with_context(|| format!("cannot run {statement}"))?;
        }
        Ok(())
    }
}

async fn start_servers(
    connection_count: usize,
    has_standby: bool,
) -> anyhow::Result<(Vec<TestPostgres>, DatabaseAddress)> {
    ensure!(find_binary_directory().is_some(), "--upstream postgres needs PostgreSQL's server programs, or --postgres");
    let count_max = (connection_count + SPARE_CONNECTION_COUNT).to_string();
    let server = TestPostgres::start_with_settings(&[
        ("fsync", "on"),
        ("wal_level", "logical"),
        ("shared_buffers", "4GB"),
        ("max_wal_size", "16GB"),
    ]);
    let password = format!("{:032x}", rand::random::<u128>());
    let mut address = DatabaseAddress { password, ..server.get_url().parse()? };
    let client = address.connect_client().await?;
    client.batch_execute(&format!("ALTER ROLE postgres PASSWORD '{}'", address.password)).await?;
    // `max_replication_slots` limits the origins before PostgreSQL 18.
    let names = ["max_connections", "max_replication_slots", "max_active_replication_origins"].as_slice();
    for row in client.query("SELECT name FROM pg_settings WHERE name = ANY($1)", &[&names]).await? {
        client.batch_execute(&format!("ALTER SYSTEM SET {} = {count_max}", row.get::<_, &str>(0))).await?;
    }
    let standby = OptionFuture::from(has_standby.then(|| standby::start_standby(&server, &mut address, ACCESS_RULES)));
    let standby = standby.await.transpose()?;
    server.write_file("pg_hba.conf", ACCESS_RULES);
    server.stop("fast");
    server.resume();
    Ok(([server].into_iter().chain(standby).collect(), address))
}

/// Commits a logical message, and returns an LSN above every earlier commit, which the source will pass.
pub async fn emit_marker(client: &Client) -> anyhow::Result<u64> {
    let row = client.query_one("SELECT (pg_logical_emit_message(true, 'bench', '') - '0/0')::bigint", &[]).await?;
    Ok(row.get::<_, i64>(0).cast_unsigned())
}

/// Stores the rows of `body`, which is a request for the simulated primary's `/v1/load`.
pub async fn copy_batch(client: &Client, body: &[u8]) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct LoadRequest {
        table: String,
        columns: Vec<String>,
        rows: Vec<Vec<Value>>,
    }
    let LoadRequest { table, columns, rows } = serde_json::from_slice(body)?;
    let mut csv = String::with_capacity(body.len());
    for row in rows {
        for (index, value) in row.iter().enumerate() {
            match value {
                Value::Null => {}
                Value::String(text) => write!(csv, "\"{}\"", text.replace('"', "\"\""))?,
                number => write!(csv, "{number}")?,
            }
            csv.push(if index + 1 == row.len() { '\n' } else { ',' });
        }
    }
    let statement = format!("COPY {table} ({}) FROM STDIN (FORMAT csv)", columns.join(", "));
    let mut sink = std::pin::pin!(client.copy_in(&statement).await?);
    sink.send(Bytes::from(csv)).await?;
    sink.finish().await?;
    Ok(())
}

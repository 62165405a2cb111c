//! A synchronous standby that keeps a copy of the source's slot, for the fault `failover`.

use std::time::Duration;

use anyhow::{Context, ensure};
use livejoin_test_postgres::TestPostgres;
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, NoTls};

use super::{DatabaseAddress, emit_marker};

/// Of the physical slot, and of the connection that uses it.
const STANDBY_NAME: &str = "standby";

const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// `primary` must still accept connections without a password. Adds the standby's port to `address`.
pub(super) async fn start_standby(
    primary: &TestPostgres,
    address: &mut DatabaseAddress,
    access_rules: &[u8],
) -> anyhow::Result<TestPostgres> {
    let client = address.connect_client().await?;
    let version: i32 = client.query_one("SELECT current_setting('server_version_num')::int", &[]).await?.get(0);
    ensure!(
        version >= 170_000,
        "the fault failover needs PostgreSQL 17 or later, not {}; set PG_CONFIG to its pg_config",
        version / 10_000
    );
    let mut standby = primary.create_base_backup(&["--create-slot", &format!("--slot={STANDBY_NAME}")]);
    let DatabaseAddress { host, ports, user, password, name } = &*address;
    let port = ports[0];
    let primary_conninfo = format!(
        "host={host} port={port} user={user} password={password} dbname={name} application_name={STANDBY_NAME}"
    );
    standby.append_settings(&[
        ("primary_conninfo", &primary_conninfo),
        ("primary_slot_name", STANDBY_NAME),
        ("hot_standby_feedback", "on"),
        ("sync_replication_slots", "on"),
    ]);
    standby.write_file("standby.signal", b"");
    standby.write_file("pg_hba.conf", access_rules);
    address.ports.push(standby.resume_on_reserved_port());
    for name in ["synchronous_standby_names", "synchronized_standby_slots"] {
        client.batch_execute(&format!("ALTER SYSTEM SET {name} = '{STANDBY_NAME}'")).await?;
    }
    Ok(standby)
}

/// Waits until the standby's copy of the slot would survive a promotion. That needs WAL, which `primary_client` writes.
pub(super) async fn wait_for_slot(address: &DatabaseAddress, primary_client: &Client) -> anyhow::Result<()> {
    let mut config = tokio_postgres::Config::new();
    config.host(&address.host).port(address.ports[1]).user(&address.user).password(&address.password);
    let (client, connection) = config.dbname("postgres").connect(NoTls).await?;
    tokio::spawn(connection);
    let poll_slot = async {
        while client.query("SELECT FROM pg_replication_slots WHERE synced AND NOT temporary", &[]).await?.is_empty() {
            primary_client.batch_execute("SELECT pg_log_standby_snapshot()").await?;
            emit_marker(primary_client).await?;
            // The signal wakes the worker that synchronizes slots, which otherwise sleeps for up to 30 s.
            client.batch_execute("SELECT pg_reload_conf()").await?;
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    };
    timeout(SYNCHRONIZATION_TIMEOUT, poll_slot).await.context("the standby has not synchronized the slot")?
}

//! Marks the backends that work for a slot, with a shared advisory lock.
//!
//! The slot itself names a backend only while it streams. The lock lets a source end the backends of its predecessors,
//! and lets `remove-slot` notice a source that is copying a snapshot.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::connection::Connection;
use crate::error::{Result, SourceError};
use crate::setup::{LOCK_NOT_AVAILABLE, SlotName};

/// The first key of the lock: "live" in ASCII. The second is the hash of the slot's name.
const LOCK_CLASS: u32 = 0x6c69_7665;
const INSUFFICIENT_PRIVILEGE: &str = "42501";

const TERMINATE_TIMEOUT: Duration = Duration::from_secs(5);
const TERMINATE_INTERVAL: Duration = Duration::from_millis(10);

/// The backends of a source that has just stopped exit within this time.
const EXCLUSIVE_LOCK_TIMEOUT_MS: u32 = 1000;

/// Holds the lock until `connection` closes.
pub(super) async fn lock_slot_shared(connection: &mut Connection, name: &SlotName) -> Result<()> {
    let sql = format!("SELECT pg_advisory_lock_shared({LOCK_CLASS}, hashtext('{}'))", name.as_str());
    ignore_missing_privilege(connection.execute(&sql).await.map(drop))
}

/// Keeps sources from using the slot until `connection` closes, or returns a backend of a source that uses it.
pub(crate) async fn lock_slot_exclusively(connection: &mut Connection, name: &SlotName) -> Result<Option<u32>> {
    let sql = format!(
        "SET LOCAL lock_timeout = {EXCLUSIVE_LOCK_TIMEOUT_MS}; SELECT pg_advisory_lock({LOCK_CLASS}, hashtext('{}'))",
        name.as_str()
    );
    loop {
        match connection.execute(&sql).await {
            Err(error) if error.get_sql_state() == Some(LOCK_NOT_AVAILABLE) => {}
            result => return ignore_missing_privilege(result.map(drop)).map(|()| None),
        }
        let pid_sql = format!("SELECT coalesce(to_json(min(pid)), 'null') FROM ({}) holders", build_holders_sql(name));
        if let Some(pid) = connection.query_json(&pid_sql).await? {
            return Ok(Some(pid));
        }
    }
}

/// Ends the backends of the slot that are older than `control`, and `sender_pid` while it streams from the slot.
///
/// The log must have confirmed this source's epoch after `control` was opened. The backends of a successor are then
/// newer, however long this source has been paused since.
pub(super) async fn terminate_predecessors(
    control: &mut Connection,
    name: &SlotName,
    sender_pid: Option<u32>,
) -> Result<()> {
    let sql = format!(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE pid IN (SELECT active_pid FROM pg_replication_slots WHERE active_pid = {})
            OR pid IN ({}) AND usename = session_user
                AND backend_start < (SELECT backend_start FROM pg_stat_activity WHERE pid = pg_backend_pid())",
        sender_pid.unwrap_or(0),
        build_holders_sql(name)
    );
    // A backend whose socket is full blocks again on the message of its termination, until a further signal.
    let deadline = Instant::now() + TERMINATE_TIMEOUT;
    while control.execute(&sql).await?.get_row_count() > 0 && Instant::now() < deadline {
        sleep(TERMINATE_INTERVAL).await;
    }
    Ok(())
}

fn build_holders_sql(name: &SlotName) -> String {
    format!(
        "SELECT pid FROM pg_locks
        WHERE locktype = 'advisory' AND granted AND (classid, objid, objsubid) = ({LOCK_CLASS}, hashtext('{}')::oid, 2)
            AND database = (SELECT oid FROM pg_database WHERE datname = current_database())",
        name.as_str()
    )
}

/// A role that may not take advisory locks still works, since its leases expire.
fn ignore_missing_privilege(result: Result<(), SourceError>) -> Result<()> {
    result.or_else(|error| if error.get_sql_state() == Some(INSUFFICIENT_PRIVILEGE) { Ok(()) } else { Err(error) })
}

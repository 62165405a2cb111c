//! Removes the objects that sources have created in a database.

use anyhow::{Context, ensure};

use crate::connection::{Connection, PostgresUrl, quote_identifier};
use crate::event_trigger::TRIGGER_NAME;
use crate::server::URL_VARIABLE;
use crate::session::slot_lock::lock_slot_exclusively;
use crate::setup::{SlotName, read_slot};

const INSUFFICIENT_PRIVILEGE: &str = "42501";

#[derive(Debug, clap::Args)]
pub struct RemovalOptions {
    /// URL of the database; prefer the environment variable, since other users can read process arguments
    #[arg(long, env = URL_VARIABLE, value_name = "URL", hide_env_values = true)]
    postgres: PostgresUrl,

    /// Name of the replication slot and of the publication
    #[arg(long, env = "LIVEJOIN_POSTGRES_SLOT", value_name = "NAME", default_value = SlotName::DEFAULT)]
    postgres_slot: SlotName,
}

/// Drops the slot, the publication and the event trigger, and prints each. Objects that do not exist are skipped.
///
/// Only the slot retains WAL. For any other object that the role does not own, it prints the owner's statement.
pub async fn remove_slot(options: RemovalOptions) -> anyhow::Result<()> {
    let mut connection = Connection::open_for_queries(&options.postgres, "livejoin-remove-slot").await?;
    let name = options.postgres_slot.as_str();
    let source_pid = lock_slot_exclusively(&mut connection, &options.postgres_slot).await?;
    let slot = read_slot(&mut connection, &options.postgres_slot).await?;
    let is_compatible = slot.as_ref().is_none_or(|slot| slot.is_compatible);
    ensure!(is_compatible, "slot \"{name}\" belongs to another database or plugin");
    if let Some(pid) = slot.as_ref().and_then(|slot| slot.active_pid).or(source_pid) {
        anyhow::bail!("slot \"{name}\" is in use by backend {pid}; stop all sources first");
    }
    match slot {
        Some(_) => {
            let sql = format!("SELECT pg_drop_replication_slot('{name}')");
            let result = connection.execute(&sql).await;
            result.with_context(|| format!("cannot drop slot \"{name}\"; as a role that may, run: {sql};"))?;
            println!("dropped slot \"{name}\"");
        }
        None => println!("slot \"{name}\" does not exist"),
    }
    let sql = format!(
        "SELECT json_build_array(
            EXISTS (SELECT FROM pg_publication WHERE pubname = '{name}'),
            (SELECT evtfoid::regprocedure FROM pg_event_trigger WHERE evtname = '{TRIGGER_NAME}'),
            (SELECT min(slot_name) FROM pg_replication_slots WHERE database = current_database() AND plugin = 'pgoutput'))"
    );
    let (has_publication, trigger_function, other_slot_name): (bool, Option<String>, Option<String>) =
        connection.query_json(&sql).await?;
    if has_publication {
        let sql = format!("DROP PUBLICATION {}", quote_identifier(name));
        drop_owned_object(&mut connection, "publication", name, &sql).await?;
    }
    match (trigger_function, other_slot_name) {
        (Some(function), None) => {
            let sql = format!("DROP FUNCTION {function} CASCADE");
            drop_owned_object(&mut connection, "event trigger", TRIGGER_NAME, &sql).await?;
        }
        (Some(_), Some(slot_name)) => {
            println!("kept event trigger \"{TRIGGER_NAME}\", since slot \"{slot_name}\" may belong to another cluster");
        }
        (None, _) => {}
    }
    Ok(())
}

async fn drop_owned_object(connection: &mut Connection, kind: &str, name: &str, sql: &str) -> anyhow::Result<()> {
    match connection.execute(sql).await {
        Ok(_) => println!("dropped {kind} \"{name}\""),
        Err(error) if error.get_sql_state() == Some(INSUFFICIENT_PRIVILEGE) => {
            println!("kept {kind} \"{name}\", which another role owns; to drop it, run as that role: {sql};");
        }
        Err(error) => return Err(error).with_context(|| format!("cannot drop {kind} \"{name}\" with: {sql};")),
    }
    Ok(())
}

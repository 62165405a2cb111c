//! What PostgreSQL must provide: settings, a publication, a slot and, for partitioned tables, an event trigger.
//! Every refusal names its remedy.

use std::str::FromStr;

use serde::Deserialize;

use crate::autovacuum::cancel_autovacuums;
use crate::catalog::CatalogTable;
use crate::connection::{Connection, quote_identifier, wrap_in_role_path};
use crate::error::{Result, SourceError};
use crate::event_trigger::INSTALL_SQL;
use crate::mapping::Mapping;

const MAJOR_VERSION_MIN: u32 = 15;
/// By major version. Before the preceding minor version, logical decoding loses the changes of a table that is published
/// while a transaction writes to it. In the preceding one, the fix can exhaust the WAL sender's memory.
const MINOR_VERSIONS_MIN: [(u32, u32); 3] = [(15, 14), (16, 10), (17, 6)];
/// Publishing locks the tables one by one. While it waits for one, DDL on another queues behind it, and writes behind
/// that DDL.
const LOCK_TIMEOUT_MS: u32 = 200;
pub(crate) const LOCK_NOT_AVAILABLE: &str = "55P03";
/// The start of the error of a publication change that may succeed when it is repeated.
pub(crate) const LOCKED_TABLE_MESSAGE: &str = "another session has locked a table";
const DUPLICATE_OBJECT: &str = "42710";
const NAME_BYTES_MAX: usize = 63;

/// The name of the replication slot, and that of its publication. They need no escaping in SQL.
#[derive(Clone, Debug)]
pub struct SlotName {
    name: String,
    has_default_publication: bool,
}

impl SlotName {
    pub const DEFAULT: &str = "livejoin";
    /// A slot whose name starts with this belongs to a development cluster.
    pub const DEVELOPMENT_PREFIX: &str = "livejoin_dev";

    pub fn as_str(&self) -> &str {
        &self.name
    }

    pub fn is_for_development(&self) -> bool {
        self.name.starts_with(Self::DEVELOPMENT_PREFIX)
    }

    pub(crate) fn get_publication_name(&self) -> &str {
        if self.has_default_publication { Self::DEFAULT } else { &self.name }
    }

    /// A development cluster whose role cannot create a publication reads the default one, if it cannot alter that either.
    /// So it never removes a table that another cluster reads.
    pub(crate) async fn resolve_publication(&self, connection: &mut Connection) -> Result<Self> {
        let sql = format!(
            "SELECT to_json(NOT has_database_privilege(current_database(), 'CREATE')
                AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = '{}')
                AND EXISTS (SELECT FROM pg_publication WHERE pubname = '{}' AND NOT pg_has_role(pubowner, 'USAGE')))",
            self.name,
            Self::DEFAULT
        );
        let has_default_publication = self.is_for_development() && connection.query_json(&sql).await?;
        Ok(Self { name: self.name.clone(), has_default_publication })
    }
}

impl FromStr for SlotName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
        if text.len() <= NAME_BYTES_MAX && text.starts_with(char::is_lowercase) && text.bytes().all(is_allowed) {
            return Ok(Self { name: text.to_owned(), has_default_publication: false });
        }
        Err(format!(
            "expected a lowercase letter, then lowercase letters, digits or underscores: {NAME_BYTES_MAX} at most"
        ))
    }
}

#[derive(Debug, Deserialize)]
pub(crate) struct Slot {
    /// `None` if the slot has lost WAL that it needs.
    pub confirmed_lsn: Option<u64>,
    pub active_pid: Option<u32>,
    pub holder_name: Option<String>,
    /// Whether PostgreSQL 17 or later has synchronized it from a former primary. A slot whose file was copied to a standby
    /// may have lost the catalog rows that decoding needs.
    pub is_synchronized: bool,
    /// Whether standbys may synchronize it. `None` before PostgreSQL 17.
    pub has_failover: Option<bool>,
    /// Whether it is a `pgoutput` slot of this database.
    pub is_compatible: bool,
}

#[derive(Debug, Deserialize)]
struct ServerSettings {
    wal_level: String,
    is_in_recovery: bool,
    free_slot_count: i64,
}

pub(crate) async fn check_version(connection: &mut Connection) -> Result<()> {
    check_version_number(connection.query_json("SHOW server_version_num").await?)
}

fn check_version_number(version_number: u32) -> Result<()> {
    let (major, minor) = (version_number / 10_000, version_number % 10_000);
    if major < MAJOR_VERSION_MIN {
        return Err(SourceError::Setup(format!(
            "the server is PostgreSQL {major}; {MAJOR_VERSION_MIN} or newer is required"
        )));
    }
    match MINOR_VERSIONS_MIN.into_iter().find(|&(listed_major, _)| listed_major == major) {
        Some((_, minor_min)) if minor < minor_min => Err(SourceError::Setup(format!(
            "the server is PostgreSQL {major}.{minor}, whose logical decoding can lose changes or fail after DDL; \
             update it to {major}.{minor_min} or newer"
        ))),
        _ => Ok(()),
    }
}

/// Turns `track_counts` on for `connection`, or fails. The catalog checks count the index entries of deleted rows with it.
pub(crate) async fn enable_statistics(connection: &mut Connection) -> Result<()> {
    let sql = "SELECT CASE WHEN has_parameter_privilege('track_counts', 'SET')
        THEN set_config('track_counts', 'on', false) ELSE current_setting('track_counts') END";
    if connection.query_text(sql).await? == "on" {
        return Ok(());
    }
    Err(SourceError::Setup("track_counts is off; as a superuser, run ALTER ROLE ... SET track_counts = on".to_owned()))
}

pub(crate) async fn read_slot(connection: &mut Connection, name: &SlotName) -> Result<Option<Slot>> {
    let sql = format!(
        "SELECT coalesce((
            SELECT json_build_object(
                'confirmed_lsn', CASE WHEN wal_status <> 'lost' THEN confirmed_flush_lsn - '0/0' END,
                'active_pid', active_pid,
                'holder_name', (SELECT application_name FROM pg_stat_activity WHERE pid = active_pid),
                'is_synchronized', to_jsonb(slot) -> 'synced' = 'true' IS TRUE,
                'has_failover', to_jsonb(slot) -> 'failover',
                'is_compatible', coalesce(plugin = 'pgoutput' AND database = current_database(), false))
            FROM pg_replication_slots slot WHERE slot_name = '{}'), 'null')",
        name.as_str()
    );
    connection.query_json(&sql).await
}

/// Checks the server's settings, and returns the slot if it exists.
pub(crate) async fn check_server(connection: &mut Connection, slot_name: &SlotName) -> Result<Option<Slot>> {
    check_version(connection).await?;
    let name = slot_name.as_str();
    let slot = read_slot(connection, slot_name).await?;
    let sql = "SELECT json_build_object(
            'wal_level', current_setting('wal_level'),
            'is_in_recovery', pg_is_in_recovery(),
            'free_slot_count', current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots))";
    let settings: ServerSettings = connection.query_json(sql).await?;
    let mut problems = Vec::from_iter(enable_statistics(connection).await.err().map(|error| error.to_string()));
    if settings.wal_level != "logical" {
        let level = settings.wal_level;
        problems
            .push(format!("wal_level is {level}; run ALTER SYSTEM SET wal_level = logical, and restart PostgreSQL"));
    }
    if settings.is_in_recovery {
        problems.push("the server is a standby or is recovering; the URL must name the primary".to_owned());
    }
    if slot.is_none() && settings.free_slot_count <= 0 {
        problems.push("no replication slot is free; raise max_replication_slots, and restart PostgreSQL".to_owned());
    }
    if slot.as_ref().is_some_and(|slot| !slot.is_compatible) {
        problems.push(format!("slot \"{name}\" belongs to another database or plugin; choose another --postgres-slot"));
    }
    if problems.is_empty() { Ok(slot) } else { Err(SourceError::Setup(problems.join("\n"))) }
}

/// Makes `Mapping::is_published` true for the next reading of the catalog.
pub(crate) async fn publish_tables(connection: &mut Connection, mapping: &Mapping, name: &SlotName) -> Result<()> {
    let tables: Vec<_> = mapping.list_replicable_tables().map(|mapping| &mapping.upstream).collect();
    publish_listed_tables(connection, mapping, &tables, name).await
}

pub(crate) async fn publish_listed_tables(
    connection: &mut Connection,
    mapping: &Mapping,
    tables: &[&CatalogTable],
    name: &SlotName,
) -> Result<()> {
    if mapping.publication.as_ref().is_some_and(|publication| !publication.is_complete) {
        return Err(SourceError::Setup(format!(
            "publication {} must publish insert, update, delete and truncate, with no row filter, column list \
             or publish_via_partition_root; drop it, or choose another --postgres-slot",
            quote_identifier(name.get_publication_name())
        )));
    }
    extend_publication(connection, tables, name, mapping.publication.is_some()).await?;
    install_event_trigger(connection, tables).await
}

/// Makes `table.is_published()` true for the next reading of the catalog. The publication must exist.
pub(crate) async fn publish_table(connection: &mut Connection, table: &CatalogTable, name: &SlotName) -> Result<()> {
    extend_publication(connection, &[table], name, true).await?;
    install_event_trigger(connection, &[table]).await
}

async fn install_event_trigger(connection: &mut Connection, tables: &[&CatalogTable]) -> Result<()> {
    let Some(table) = tables.iter().find(|table| table.lacks_event_trigger) else { return Ok(()) };
    connection.execute(&wrap_in_role_path(INSTALL_SQL)).await.map(drop).map_err(|error| {
        SourceError::Setup(format!(
            "table \"{}\" is partitioned or has had children, which requires an event trigger: {error}\n\
             As a superuser, run:\n{INSTALL_SQL}",
            table.name
        ))
    })
}

/// Creates the publication, or adds the tables that it lacks.
async fn extend_publication(
    connection: &mut Connection,
    tables: &[&CatalogTable],
    name: &SlotName,
    has_publication: bool,
) -> Result<()> {
    let name = quote_identifier(name.get_publication_name());
    let unpublished_tables = tables.iter().filter(|table| !has_publication || !table.is_in_publication());
    let tables: Vec<_> = unpublished_tables.map(|table| table.qualified_name.as_str()).collect();
    let sql = match (has_publication, tables.join(", ")) {
        (true, tables) if tables.is_empty() => return Ok(()),
        (true, tables) => format!("ALTER PUBLICATION {name} ADD TABLE {tables}"),
        (false, tables) if tables.is_empty() => format!("CREATE PUBLICATION {name}"),
        (false, tables) => format!("CREATE PUBLICATION {name} FOR TABLE {tables}"),
    };
    let result = alter_publication(connection, &sql, &tables).await;
    result.map_err(|error| {
        // `tables` were read before an earlier attempt published them.
        if error.get_sql_state() == Some(DUPLICATE_OBJECT) {
            return SourceError::CatalogChanged;
        }
        if error.get_sql_state() == Some(LOCK_NOT_AVAILABLE) {
            return SourceError::Setup(format!("{LOCKED_TABLE_MESSAGE}, so this must be retried: {sql};"));
        }
        SourceError::Setup(format!(
            "cannot publish the tables: {error}\n\
             As a role that owns them and has CREATE on the database, run: {sql};"
        ))
    })
}

/// Runs `sql`, which locks the tables with `qualified_names`.
async fn alter_publication(connection: &mut Connection, sql: &str, qualified_names: &[&str]) -> Result<()> {
    cancel_autovacuums(connection, qualified_names).await?;
    connection.execute(&format!("SET LOCAL lock_timeout = {LOCK_TIMEOUT_MS}; {sql}")).await.map(drop)
}

pub(crate) async fn unpublish_table(connection: &mut Connection, qualified_name: &str, name: &SlotName) -> Result<()> {
    let sql =
        format!("ALTER PUBLICATION {} DROP TABLE ONLY {qualified_name}", quote_identifier(name.get_publication_name()));
    let result = alter_publication(connection, &sql, &[qualified_name]).await;
    result.map_err(|error| SourceError::Setup(format!("{error}\nAs the publication's owner, run: {sql};")))?;
    tracing::info!(table = qualified_name, "removed a table from the publication");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_the_versions_without_the_fixes_of_logical_decoding() {
        for (version_number, expected_remedy) in [
            (140_019, "15 or newer"),
            (150_000, "15.14 or newer"),
            (150_013, "15.14 or newer"),
            (160_009, "16.10 or newer"),
            (170_005, "17.6 or newer"),
        ] {
            let message = check_version_number(version_number).unwrap_err().to_string();
            assert!(message.contains(expected_remedy), "{message}");
        }
        for version_number in [150_014, 160_010, 170_006, 180_000] {
            check_version_number(version_number).unwrap();
        }
    }
}

//! What PostgreSQL must provide: settings, a publication, a slot and, for partitioned tables, an event trigger.
//! Every refusal names its remedy.

use std::str::FromStr;

use livejoin_data::Schema;
use livejoin_sql::{Application, ApplicationSource};
use serde::Deserialize;

use crate::catalog::Catalog;
use crate::connection::{Connection, PostgresUrl, quote_identifier};
use crate::error::{Result, SourceError};
use crate::event_trigger::INSTALL_SQL;
use crate::mapping::Mapping;

const SERVER_VERSION_MIN: i32 = 150_000;
const NAME_BYTES_MAX: usize = 63;

/// The name of the replication slot and of the publication. It needs no escaping in SQL.
#[derive(Clone, Debug)]
pub struct SlotName(String);

impl SlotName {
    pub const DEFAULT: &str = "livejoin";

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for SlotName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
        if text.len() <= NAME_BYTES_MAX && text.starts_with(char::is_lowercase) && text.bytes().all(is_allowed) {
            return Ok(Self(text.to_owned()));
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
    /// Whether it is a `pgoutput` slot of this database.
    is_compatible: bool,
}

#[derive(Debug, Deserialize)]
struct ServerSettings {
    wal_level: String,
    is_in_recovery: bool,
    free_slot_count: i64,
    synchronous_standby_names: String,
    slot: Option<Slot>,
}

/// Checks the server's settings, and returns the slot if it exists.
pub(crate) async fn check_server(connection: &mut Connection, slot_name: &SlotName) -> Result<Option<Slot>> {
    let (version, name) = (connection.client.server_version(), slot_name.as_str());
    if version < SERVER_VERSION_MIN {
        return Err(SourceError::Setup(format!(
            "the server is PostgreSQL {}; 15 or newer is required",
            version / 10_000
        )));
    }
    let sql = format!(
        "SELECT json_build_object(
            'wal_level', current_setting('wal_level'),
            'is_in_recovery', pg_is_in_recovery(),
            'free_slot_count', current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots),
            'synchronous_standby_names', current_setting('synchronous_standby_names'),
            'slot', (
                SELECT json_build_object(
                    'confirmed_lsn', CASE WHEN wal_status <> 'lost' THEN confirmed_flush_lsn - '0/0' END,
                    'active_pid', active_pid,
                    'holder_name', (SELECT application_name FROM pg_stat_activity WHERE pid = active_pid),
                    'is_compatible', coalesce(plugin = 'pgoutput' AND database = current_database(), false))
                FROM pg_replication_slots WHERE slot_name = '{name}'))"
    );
    let settings: ServerSettings = connection.query_json(&sql).await?;
    let message = if settings.wal_level != "logical" {
        format!("wal_level is {}; run ALTER SYSTEM SET wal_level = logical, and restart PostgreSQL", settings.wal_level)
    } else if settings.is_in_recovery {
        "the server is a standby or is recovering; the URL must name the primary".to_owned()
    } else if settings.slot.is_none() && settings.free_slot_count <= 0 {
        "no replication slot is free; raise max_replication_slots, and restart PostgreSQL".to_owned()
    } else if settings.slot.as_ref().is_some_and(|slot| !slot.is_compatible) {
        format!("slot \"{name}\" belongs to another database or plugin; choose another --postgres-slot")
    } else if settings.synchronous_standby_names.contains('*') {
        "synchronous_standby_names contains *, so commits could wait for this source, which always leaves the newest \
         commit unconfirmed; list the standbys by name"
            .to_owned()
    } else {
        return Ok(settings.slot);
    };
    Err(SourceError::Setup(message))
}

/// Makes `Mapping::is_published` true for the next reading of the catalog.
pub(crate) async fn publish_tables(connection: &mut Connection, mapping: &Mapping, name: &SlotName) -> Result<()> {
    extend_publication(connection, mapping, name).await?;
    let Some(table) = mapping.find_table_without_event_trigger() else { return Ok(()) };
    connection.execute(INSTALL_SQL).await.map(drop).map_err(|error| {
        SourceError::Setup(format!(
            "table \"{}\" is partitioned or has had children, which requires an event trigger: {error}\n\
             As a superuser, run:\n{INSTALL_SQL}",
            table.name
        ))
    })
}

/// Creates the publication, or adds the tables that it lacks. It is never narrowed.
async fn extend_publication(connection: &mut Connection, mapping: &Mapping, name: &SlotName) -> Result<()> {
    let name = quote_identifier(name.as_str());
    let tables: Vec<_> = mapping.list_unpublished_tables().map(|table| table.qualified_name.as_str()).collect();
    let sql = match (&mapping.publication, tables.join(", ")) {
        (Some(publication), _) if !publication.is_complete => {
            return Err(SourceError::Setup(format!(
                "publication {name} must publish insert, update, delete and truncate, with no row filter, column list \
                 or publish_via_partition_root; drop it, or choose another --postgres-slot"
            )));
        }
        (Some(_), tables) if tables.is_empty() => return Ok(()),
        (Some(_), tables) => format!("ALTER PUBLICATION {name} ADD TABLE {tables}"),
        (None, tables) if tables.is_empty() => format!("CREATE PUBLICATION {name}"),
        (None, tables) => format!("CREATE PUBLICATION {name} FOR TABLE {tables}"),
    };
    connection.execute(&sql).await.map(drop).map_err(|error| {
        SourceError::Setup(format!(
            "cannot publish the tables: {error}\n\
             As a role that owns them and has CREATE on the database, run: {sql};"
        ))
    })
}

pub struct CheckReport {
    pub application: Application,
    pub replicated_table_names: Vec<String>,
    pub warnings: Vec<String>,
}

/// Tests everything that a source needs from the database at `url`, and leaves no change behind.
pub async fn check_database(
    url: &PostgresUrl,
    slot_name: &SlotName,
    source: &ApplicationSource,
) -> anyhow::Result<CheckReport> {
    const APPLICATION_NAME: &str = "livejoin-check";
    let mut connection = Connection::open_for_queries(url, APPLICATION_NAME).await?;
    let slot = check_server(&mut connection, slot_name).await?;
    Connection::open_for_replication(url, APPLICATION_NAME).await?;
    let mapping = Mapping::build(Catalog::read(&mut connection, slot_name).await?, source, &Schema::default())?;
    connection.execute("BEGIN").await?;
    publish_tables(&mut connection, &mapping, slot_name).await?;
    connection.execute("ROLLBACK").await?;

    let replicated_table_names: Vec<_> = mapping.tables.iter().map(|mapping| mapping.table.name.clone()).collect();
    let mut warnings = Vec::new();
    if let Some(pid) = slot.and_then(|slot| slot.active_pid) {
        warnings.push(format!("slot \"{}\" is in use by backend {pid}", slot_name.as_str()));
    }
    if connection.query_text("SHOW max_slot_wal_keep_size").await? == "-1" {
        warnings.push(
            "max_slot_wal_keep_size is not set, so the slot keeps WAL without limit while no source runs".to_owned(),
        );
    }
    Ok(CheckReport { application: Application::clone(&mapping.application), replicated_table_names, warnings })
}

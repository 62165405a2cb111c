//! Tests everything that a source needs from a database, and reports all problems at once.

use std::collections::BTreeMap;

use livejoin_data::Schema;
use livejoin_sql::{Application, ApplicationSource, LEGACY_CLUSTER_VERSION, UNFINALIZED_REFUSAL};

use crate::catalog::{Catalog, CatalogTable};
use crate::connection::{Connection, PostgresUrl};
use crate::error::{Result, SourceError};
use crate::mapping::Mapping;
use crate::setup::{SlotName, check_server, check_version, publish_listed_tables};
use crate::shadowing::ShadowingCheck;

const APPLICATION_NAME: &str = "livejoin-check";

pub struct CheckReport {
    pub application: Application,
    pub replicated_table_names: Vec<String>,
    /// PostgreSQL's estimates, by the name of the table.
    pub row_counts: BTreeMap<String, u64>,
    pub warnings: Vec<String>,
}

#[derive(Default)]
struct Problems(Vec<String>);

impl Problems {
    fn take_value<T>(&mut self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.0.push(error.to_string())).ok()
    }
}

/// Leaves no change behind.
pub async fn check_database(
    url: &PostgresUrl,
    slot_name: &SlotName,
    source: &ApplicationSource,
) -> anyhow::Result<CheckReport> {
    let mut connection = Connection::open_for_queries(url, APPLICATION_NAME).await?;
    check_version(&mut connection).await?;
    let slot_name = &slot_name.resolve_publication(&mut connection).await?;
    let mut problems = Problems::default();
    let slot = problems.take_value(check_server(&mut connection, slot_name).await).flatten();
    problems.take_value(Connection::open_for_replication(url, APPLICATION_NAME).await);
    problems.take_value(check_function_privileges(&mut connection).await);
    let catalog = Catalog::read(&mut connection, slot_name, source).await;
    let mapping = problems.take_value(catalog.and_then(|it| Mapping::build_partial(it, source, &Schema::default())));
    if let Some(mapping) = &mapping {
        problems.take_value(mapping.check_complete(source));
        problems.take_value(ShadowingCheck::default().check_queries(&mut connection, &mapping.application).await);
        problems.take_value(try_publishing(&mut connection, mapping, slot_name).await);
    }
    let Some(mapping) = mapping.filter(|_| problems.0.is_empty()) else {
        return Err(SourceError::Setup(problems.0.join("\n")).into());
    };

    let replicated_table_names: Vec<_> = mapping.tables.iter().map(|mapping| mapping.table.name.clone()).collect();
    let mut warnings = Vec::new();
    if slot.is_some() {
        let previous = Schema { cluster_version: LEGACY_CLUSTER_VERSION, ..Schema::default() };
        let mixed =
            Mapping::build_partial(Catalog::read(&mut connection, slot_name, source).await?, source, &previous)?;
        let queries = mixed.application.list_refused_queries().iter().filter(|it| it.is_awaiting_finalization());
        warnings.extend(queries.map(|query| {
            format!("during an upgrade from protocol {LEGACY_CLUSTER_VERSION}, query \"{}\" is unavailable: {UNFINALIZED_REFUSAL}", query.name)
        }));
    }
    if let Some(pid) = slot.and_then(|slot| slot.active_pid) {
        warnings.push(format!("slot \"{}\" is in use by backend {pid}", slot_name.as_str()));
    }
    if connection.query_text("SHOW max_slot_wal_keep_size").await? == "-1" {
        warnings.push(
            "max_slot_wal_keep_size is not set, so the slot keeps WAL without limit while no source runs".to_owned(),
        );
    }
    let row_counts = mapping.tables.iter().map(|it| (it.table.name.clone(), it.upstream.estimated_row_count)).collect();
    Ok(CheckReport {
        application: Application::clone(&mapping.application),
        replicated_table_names,
        row_counts,
        warnings,
    })
}

/// Compiles `source` as a source that has deployed it would now. A query that the catalog no longer supports is refused alone.
pub async fn compile_against_catalog(
    url: &PostgresUrl,
    slot_name: &SlotName,
    source: &ApplicationSource,
) -> anyhow::Result<Application> {
    let mut connection = Connection::open_for_queries(url, APPLICATION_NAME).await?;
    let catalog = Catalog::read(&mut connection, slot_name, source).await?;
    Ok(Application::clone(&Mapping::build_partial(catalog, source, &Schema::default())?.application))
}

/// Drops the slot `name` if it belongs to the database at `url`, and no connection uses it.
pub async fn drop_inactive_slot(url: &PostgresUrl, name: &SlotName) -> anyhow::Result<()> {
    let sql = format!(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
        WHERE slot_name = '{}' AND database = current_database() AND NOT active",
        name.as_str()
    );
    Connection::open_for_queries(url, APPLICATION_NAME).await?.execute(&sql).await?;
    Ok(())
}

/// Covers the administration functions that a source calls and the other checks do not.
async fn check_function_privileges(connection: &mut Connection) -> Result<()> {
    let sql = "SELECT string_agg(oid::regprocedure::text, ', ') FROM pg_proc
        WHERE pronamespace = 'pg_catalog'::regnamespace AND NOT has_function_privilege(oid, 'EXECUTE')
            AND 'bytea'::regtype <> ALL(proargtypes::oid[])
            AND proname IN ('pg_logical_emit_message', 'pg_drop_replication_slot', 'pg_terminate_backend',
                'pg_current_wal_flush_lsn', 'pg_current_snapshot', 'pg_xact_status', 'pg_blocking_pids',
                'pg_relation_size', 'pg_relation_filenode')";
    let Some(names) = connection.execute(sql).await?.get_value(0, 0) else { return Ok(()) };
    Err(SourceError::Setup(format!("the role lacks a privilege; run GRANT EXECUTE ON FUNCTION {names} TO ...")))
}

/// Includes the tables that only lack a privilege, so that the printed statement is complete.
async fn try_publishing(connection: &mut Connection, mapping: &Mapping, slot_name: &SlotName) -> Result<()> {
    let is_publishable = |table: &&CatalogTable| {
        !table.has_inheritance && table.list_storage_relations().all(|it| it.is_logged && it.has_usable_identity)
    };
    let tables: Vec<_> = mapping.tables.iter().map(|mapping| &mapping.upstream).filter(is_publishable).collect();
    connection.execute("BEGIN").await?;
    let result = publish_listed_tables(connection, mapping, &tables, slot_name).await;
    connection.execute("ROLLBACK").await?;
    result
}

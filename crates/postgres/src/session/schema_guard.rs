//! Keeps a schema change from ever showing stale rows.
//!
//! Logical replication does not report DDL, and a rewrite can change every row without one message. Polling the catalog
//! would leave a window of wrong results. Instead, each batch of messages is checked after it has been received and
//! before it is applied: if the catalog is unchanged then, no change committed at or below the batch's LSNs.
//!
//! A commit can be decoded before other sessions see it, and until then it looks like a transaction in progress. The
//! `xmax` of a compared catalog row names such a transaction. The check waits briefly for it to end, or to be idle, which
//! proves that it has not committed. Otherwise it reports the row's table or dependency as altered, and only its queries
//! wait. It takes no lock on a replicated table.
//!
//! An insert of a catalog row has no such trace. A new column or first inheritance child also updates the table's row, no
//! row can hold a new enum label before it is visible, and the event trigger reports a new partition or row filter. A new
//! relation changes no query, since a table name keeps the schema that it was deployed with.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::check_budget::CheckBudget;
use super::revert_guard::{INDEX_SCAN_SETTINGS_SQL, RevertGuard, TableStates};
use super::role_cache::RoleCache;
use super::target::build_role_settings_sql;
use crate::catalog::expand_sql;
use crate::connection::{Connection, QueryResult, format_id_array, get_text, quote_literal};
use crate::definitions::fill_template;
use crate::dependencies::{DependencyId, DependencyStates, OVERLOADS_DEPENDENCY_ID, WatchedDependencies};
use crate::error::{Result, SourceError};
use crate::mapping::Mapping;
use crate::setup::SlotName;
use crate::shadowing::build_overload_items_sql;
use crate::tables::CatalogCheck;

const PENDING_CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// How long all tables wait for a transaction that has altered one. Most migrations end sooner, and cause no deploy.
const PENDING_CHANGE_WAIT_MAX: Duration = Duration::from_millis(600);

/// An SQL condition: a transaction that may own `id` is not idle. Without the role pg_read_all_stats, the state of another
/// role's session is NULL.
///
/// No view names the parent of a subtransaction, which can be any older transaction. But unless `id` is among
/// `:unlocked_xids`, its change matters only if the parent has a lock for DDL on one of `:object_ids`.
const MAY_BE_COMMITTING_SQL: &str = "EXISTS (
    SELECT FROM (
        SELECT backend_xid, state, pid FROM pg_stat_activity UNION ALL SELECT transaction, NULL, 0 FROM pg_prepared_xacts) owners
    WHERE coalesce(state, '') NOT LIKE 'idle in transaction%' AND (backend_xid = id::xid
        OR age(backend_xid) > age(id::xid) AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_xid = id::xid)
            AND (id = ANY(:unlocked_xids) OR pid IN (
                SELECT coalesce(l.pid, 0) FROM pg_locks l WHERE granted AND relation = ANY(:object_ids)
                    AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')))))";

/// The object of the catalog rows that every table depends on.
const ALL_TABLES_OBJECT_ID: u32 = 0;
/// The object of the rows of `overload_items.sql`, on which a query of any table may depend.
const OVERLOADS_OBJECT_ID: u32 = 1;

pub(super) struct SchemaGuard {
    /// The watched tables, by the id of each of their relations and enums.
    table_ids: BTreeMap<u32, BTreeSet<u32>>,
    dependencies: WatchedDependencies,
    /// The newest result of `hidden_rows.sql`.
    hidden_rows: Option<DependencyStates>,
    /// Those results that have differed from their predecessor, until they are taken.
    hidden_row_updates: Vec<DependencyStates>,
    role_cache: RoleCache,
    /// `fingerprint.sql`, followed by the column of `role_lookups.sql`.
    check_sql: String,
    fingerprint: String,
    object_hashes_sql: String,
    object_hashes: BTreeMap<u32, String>,
    pub reverts: RevertGuard,
    pub budget: CheckBudget,
    /// The hash of the table states from before the last call of `RevertGuard::check_tables`.
    checked_states_hash: String,
    /// The transactions that have exceeded `PENDING_CHANGE_WAIT_MAX`.
    slow_xids: BTreeSet<String>,
}

/// A transaction that has updated or deleted a catalog row of an object.
#[derive(Deserialize)]
struct PendingChange {
    /// The text of an `xid8`.
    xid: String,
    object_id: u32,
    /// Whether every change of the row that affects replication locks the relation `object_id`. `GRANT` does neither.
    requires_lock: bool,
}

pub(super) struct GuardOutcome {
    pub check: CatalogCheck,
    /// Whether the catalog differs from the one that the guard was read with.
    pub has_changed: bool,
    pub role_settings_hash: String,
}

impl SchemaGuard {
    /// Must run in the transaction that has read the catalog of `mappings`.
    pub async fn read(
        connection: &mut Connection,
        mappings: &[&Mapping],
        publication: &SlotName,
        table_states: TableStates,
    ) -> Result<Self> {
        let mut table_ids: BTreeMap<u32, BTreeSet<u32>> = BTreeMap::new();
        let tables = &Vec::from_iter(mappings.iter().flat_map(|mapping| &mapping.tables).cloned());
        let (mut relation_ids, mut enum_ids) = (BTreeSet::new(), BTreeSet::new());
        for mapping in tables {
            let types = mapping.list_stored_columns().map(|index| &mapping.upstream.get_column(index).data_type);
            let enums = types.filter(|data_type| data_type.labels.is_some()).map(|data_type| data_type.id);
            let relations = mapping.upstream.relations.iter().map(|relation| relation.id);
            let enums = enums.inspect(|id| _ = enum_ids.insert(*id));
            let relations = relations.inspect(|id| _ = relation_ids.insert(*id));
            for object_id in relations.chain(enums).chain([ALL_TABLES_OBJECT_ID, OVERLOADS_OBJECT_ID]) {
                table_ids.entry(object_id).or_default().insert(mapping.upstream.id);
            }
        }
        // A query of any table may cast to an enum that no replicated column has.
        for &id in mappings.iter().flat_map(|mapping| &mapping.named_enum_ids) {
            if enum_ids.insert(id) {
                table_ids.insert(id, tables.iter().map(|mapping| mapping.upstream.id).collect());
            }
        }
        let reverts = RevertGuard::new(tables, publication, table_states);
        let dependencies = WatchedDependencies::new(mappings);
        let relation_ids = format_id_array(relation_ids.into_iter());
        let applications = mappings.iter().map(|mapping| &*mapping.application);
        let (overload_items_sql, hidden_overload_count_sql) =
            build_overload_items_sql(connection, applications).await?;
        let items_sql = expand_sql(include_str!("fingerprint_items.sql"), publication)
            .replace(":relation_ids", &relation_ids)
            .replace(":substitute_ids", &format_id_array(mappings.iter().flat_map(|it| list_substitute_ids(it))))
            .replace(":overload_items", &overload_items_sql)
            .replace(":enum_ids", &format_id_array(enum_ids.into_iter()))
            .replace(":definition_items", &dependencies.build_items_sql(connection).await?);
        let fingerprint_sql = include_str!("fingerprint.sql")
            .replace(":relation_ids", &relation_ids)
            .replace(":full_xid", include_str!("full_xid.sql"))
            .replace(":table_states", &reverts.build_summary_sql())
            .replace(":role_settings", &build_role_settings_sql());
        let values = [
            (":hidden_overload_count", hidden_overload_count_sql),
            (":hidden_rows", dependencies.build_hidden_rows_sql()),
            (":fingerprint_items", items_sql.clone()),
        ];
        let fingerprint_sql = fill_template(&fingerprint_sql, &values);
        // Only a check may look the roles up, since that removes the trace of a change.
        let role_lookups_sql = dependencies.build_role_lookups_sql(connection).await?;
        let check_sql = format!("SELECT *, {role_lookups_sql} FROM (\n{fingerprint_sql}\n) fingerprint");
        let object_hashes_sql = format!(
            "SELECT coalesce(json_object_agg(object_id, hash), '{{}}') FROM (
                SELECT object_id, sum(hashtextextended(item, 0))::text AS hash FROM\n{items_sql}
                WHERE item IS NOT NULL GROUP BY object_id) objects"
        );
        Ok(Self {
            table_ids,
            dependencies,
            hidden_rows: None,
            hidden_row_updates: Vec::new(),
            fingerprint: connection.query_text(&fingerprint_sql).await?,
            role_cache: RoleCache::default(),
            check_sql,
            object_hashes: connection.query_json(&object_hashes_sql).await?,
            object_hashes_sql,
            reverts,
            budget: CheckBudget::new(Instant::now()),
            checked_states_hash: String::new(),
            slow_xids: BTreeSet::new(),
        })
    }

    pub fn get_fingerprint(&self) -> &str {
        &self.fingerprint
    }

    /// Returns a hash of the visible catalog rows of each dependency, as the guard was read.
    pub fn list_dependency_revisions(&self) -> DependencyStates {
        let object_ids = self.dependencies.list_object_ids();
        self.dependencies
            .select_states(object_ids.map(|id| (id, self.object_hashes.get(&id).cloned().unwrap_or_default())))
    }

    /// Returns the results of `hidden_rows.sql` that are new since the last call, the oldest first.
    pub fn take_hidden_row_updates(&mut self) -> Vec<DependencyStates> {
        std::mem::take(&mut self.hidden_row_updates)
    }

    pub fn get_overload_revision(&self) -> &str {
        self.object_hashes.get(&OVERLOADS_OBJECT_ID).map_or("", String::as_str)
    }

    /// Must precede the checks on the same connection.
    pub async fn prepare_statement(&self, connection: &mut Connection) -> Result<()> {
        let sql = format!("DEALLOCATE ALL; PREPARE read_fingerprint AS {}", self.check_sql);
        connection.execute(&sql).await.map(drop)
    }

    /// Continues as `successor`, which was read later.
    pub async fn replace_with(&mut self, connection: &mut Connection, successor: Self) -> Result<()> {
        let (slow_xids, role_cache) = (std::mem::take(&mut self.slow_xids), std::mem::take(&mut self.role_cache));
        *self = Self { slow_xids, role_cache, ..successor };
        self.prepare_statement(connection).await?;
        self.check_reverts(connection).await
    }

    /// Finds every change of the tables' definitions that was flushed to the WAL before this call: it is either visible,
    /// or its table or dependency is reported as altered.
    pub async fn check_catalog(&mut self, connection: &mut Connection) -> Result<GuardOutcome> {
        let mut result = self.read_fingerprint(connection).await?;
        let changes = parse_pending_changes(&result)?;
        self.slow_xids.retain(|xid| changes.iter().any(|change| change.xid == *xid));
        let mut check = CatalogCheck::default();
        if !changes.is_empty() {
            // Later transactions commit above the batch, and waiting for them too might never end.
            let undecided_xids = self.wait_for_decision(connection, &changes).await?;
            result = self.read_fingerprint(connection).await?;
            // A transaction may have altered more between the first read and the batch's last commit.
            let changes = changes.into_iter().chain(parse_pending_changes(&result)?);
            let objects = changes.filter(|change| undecided_xids.contains(&change.xid)).map(|change| change.object_id);
            self.mark_altered(objects, &mut check);
        }
        check.snapshot = get_text(&result, 0, 3)?.parse()?;
        check.unix_time_us = get_text(&result, 0, 8)?.parse().ok();
        Ok(GuardOutcome {
            check,
            has_changed: get_text(&result, 0, 0)? != self.fingerprint,
            role_settings_hash: get_text(&result, 0, 4)?,
        })
    }

    /// Returns the transactions among `changes` that may have committed without being visible.
    async fn wait_for_decision(
        &mut self,
        connection: &mut Connection,
        changes: &[PendingChange],
    ) -> Result<BTreeSet<String>> {
        let deadline = Instant::now() + PENDING_CHANGE_WAIT_MAX;
        let mut xids: BTreeSet<String> = changes.iter().map(|change| change.xid.clone()).collect();
        let unlocked_changes = changes.iter().filter(|change| !change.requires_lock);
        let filter_sql = MAY_BE_COMMITTING_SQL
            .replace(":unlocked_xids", &format_xid_array(unlocked_changes.map(|change| &change.xid)))
            .replace(":object_ids", &format_id_array(changes.iter().map(|change| change.object_id)));
        loop {
            xids = select_running_xids(connection, &xids, &filter_sql).await?;
            if xids.is_subset(&self.slow_xids) {
                return Ok(xids);
            }
            if Instant::now() >= deadline {
                tracing::info!(?xids, "waiting for a transaction that changes the definition of a replicated table");
                self.slow_xids.extend(xids.iter().cloned());
                return Ok(xids);
            }
            sleep(PENDING_CHANGE_POLL_INTERVAL).await;
        }
    }

    fn mark_altered(&self, object_ids: impl Iterator<Item = u32>, check: &mut CatalogCheck) {
        for id in object_ids {
            check.altered_table_ids.extend(self.table_ids.get(&id).into_iter().flatten());
            check.altered_dependency_ids.extend(self.dependencies.find_dependency_id(id));
        }
    }

    /// Marks the tables and dependencies as altered whose catalog rows differ from those that the guard was read with.
    /// Returns the ids of those dependencies.
    pub async fn mark_changed_objects(
        &self,
        connection: &mut Connection,
        check: &mut CatalogCheck,
    ) -> Result<BTreeSet<DependencyId>> {
        let hashes: BTreeMap<u32, String> = connection.query_json(&self.object_hashes_sql).await?;
        let object_ids = self.table_ids.keys().copied().chain(self.dependencies.list_object_ids());
        let changed_ids = object_ids.filter(|id| hashes.get(id) != self.object_hashes.get(id));
        let changed_ids = Vec::from_iter(changed_ids);
        self.mark_altered(changed_ids.iter().copied(), check);
        Ok(changed_ids.into_iter().filter_map(|id| self.dependencies.find_dependency_id(id)).collect())
    }

    /// For a reload: returns the tables that have changed since the guard was read, or may have.
    pub async fn list_suspect_tables(&mut self, connection: &mut Connection) -> Result<BTreeSet<u32>> {
        let mut check = self.check_catalog(connection).await?.check;
        self.mark_changed_objects(connection, &mut check).await?;
        let mut ids = check.altered_table_ids;
        ids.extend(self.reverts.take_suspects().into_iter().map(|(id, _)| id));
        Ok(ids)
    }

    async fn read_fingerprint(&mut self, connection: &mut Connection) -> Result<QueryResult> {
        let result = connection.execute(&format!("{INDEX_SCAN_SETTINGS_SQL}; EXECUTE read_fingerprint")).await?;
        let duration_us = get_text(&result, 0, 7)?.parse().unwrap_or_default();
        self.budget.record_check(Duration::from_micros(duration_us), Instant::now());
        let mut texts: BTreeMap<u32, String> = parse_column(&result, 5)?;
        // The previous row version of such a role is a hidden row. The time makes its text differ from any earlier one.
        for object_id in self.role_cache.record_lookups(parse_column(&result, 9)?) {
            texts.insert(object_id, format!("evicted before {}", get_text(&result, 0, 8)?));
        }
        let mut hidden_rows = self.dependencies.select_states(texts);
        hidden_rows.extend(result.get_value(0, 6).map(|count| (OVERLOADS_DEPENDENCY_ID, count)));
        if self.hidden_rows.as_ref() != Some(&hidden_rows) {
            self.hidden_row_updates.push(hidden_rows.clone());
            self.hidden_rows = Some(hidden_rows);
        }
        let states_hash = get_text(&result, 0, 2)?;
        if states_hash != self.checked_states_hash {
            self.reverts.check_tables(connection).await?;
            self.checked_states_hash = states_hash;
        }
        Ok(result)
    }

    /// Advances the `RevertGuard`. It waits for no transaction, so the caller may hold table locks.
    pub async fn check_reverts(&mut self, connection: &mut Connection) -> Result<()> {
        self.read_fingerprint(connection).await.map(drop)
    }
}

/// Returns the ids of the tables that are read in the absence of the table that their name was deployed with.
fn list_substitute_ids(mapping: &Mapping) -> impl Iterator<Item = u32> {
    let names = mapping.application.get_schema().names.as_ref();
    (mapping.tables.iter().map(|table| &table.upstream))
        .filter(move |table| names.is_some_and(|it| it.absent_table_schemas.contains_key(&table.sql_name.name)))
        .map(|table| table.id)
}

fn parse_column<T: DeserializeOwned>(result: &QueryResult, index: usize) -> Result<T> {
    serde_json::from_str(&get_text(result, 0, index)?).map_err(|error| SourceError::Response(error.to_string()))
}

fn parse_pending_changes(result: &QueryResult) -> Result<Vec<PendingChange>> {
    let changes = result.get_bytes(0, 1).map(serde_json::from_slice).transpose();
    Ok(changes.map_err(|error| SourceError::Response(error.to_string()))?.unwrap_or_default())
}

/// Returns those of `xids` that are in progress and satisfy `filter`, an SQL condition on the `xid8` named `id`.
async fn select_running_xids(
    connection: &mut Connection,
    xids: &BTreeSet<String>,
    filter: &str,
) -> Result<BTreeSet<String>> {
    let ids = format_xid_array(xids.iter());
    let sql = format!(
        "SELECT coalesce(json_agg(id), '[]') FROM unnest({ids}) id
        WHERE pg_xact_status(id) = 'in progress' AND {filter}"
    );
    connection.query_json(&sql).await
}

fn format_xid_array<'a>(xids: impl Iterator<Item = &'a String>) -> String {
    format!("string_to_array({}, ' ')::xid8[]", quote_literal(&Vec::from_iter(xids.map(String::as_str)).join(" ")))
}

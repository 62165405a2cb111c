//! Finds reverted changes whose only trace in the catalog is a deleted row, or a row version that maintenance changes too.
//!
//! **A first inheritance child** sets `relhassubclass`, and after the child is gone, `ANALYZE` clears it. Between two
//! observations of a table, each of these facts proves that this did not happen unnoticed:
//!
//! 1. Its `pg_class` row has the same version, or one that the transaction in the earlier `xmax` wrote. A child that was
//!    visible at a commit needs two transactions.
//! 2. It was not analyzed. `ANALYZE` increments its counter in shared memory before it clears the flag. A session without
//!    `track_counts` does not, so the index of `pg_inherits` must also have no entry of a deleted child.
//! 3. The event trigger was enabled throughout, so the stream reports the child.
//! 4. The file of `pg_inherits` is empty. The slot's `catalog_xmin` keeps the deleted row of the child in it.
//!
//! The first two hold only if the flag was clear at the earlier observation.
//!
//! **Two schemas that swap their names** and swap back both get a new row version. That matters if the other one has a
//! relation with the table's name.
//!
//! **A relation that shadows the table** and is dropped again leaves an entry in the index of relation or schema names, which
//! the slot's `catalog_xmin` keeps until the source has passed the change. A larger count shows a new entry, but an equal
//! one proves nothing once a counted entry may have been removed or become visible. Then any entry counts as new.
//!
//! Unlike a revision, the compared state moves with each observation, so maintenance at different times is no match.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::name_guard::{ENTRY_COUNT_SQL, NameGuard, PROBE_SETTINGS_SQL};
use crate::catalog::expand_sql;
use crate::connection::{Connection, format_id_array};
use crate::error::Result;
use crate::mapping::TableMapping;
use crate::setup::{SlotName, enable_statistics};

/// Bounds the cost of each batch's check in a database with one schema per tenant. `check_tables` has no limit.
const SAME_NAME_COUNT_MAX: usize = 8;

const RETIRE_TIMEOUT: Duration = Duration::from_secs(1);

/// By the id of the table, which is no partition.
pub(crate) type TableStates = BTreeMap<u32, TableState>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TableState {
    row_xmin: String,
    row_xmax: String,
    has_subclass: bool,
    /// `None` if the server collects no statistics.
    analyze_revision: Option<String>,
    event_trigger_revision: Option<String>,
    schema_xmin: String,
    /// A hash of the other relations with the table's name, and of the row versions of their schemas.
    same_name_revision: Option<i64>,
    #[serde(default)]
    hidden_entries: HiddenEntries,
}

/// The entries in the catalog's indexes whose rows are deleted or not yet committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct HiddenEntries {
    child_count: u64,
    /// Of the schemas that precede the table's on the search path, and of their relations with its name.
    name_count: u64,
    /// The entries of `name_count` count as kept while `Horizon::oldest_xid` is at most this. 0 if it is not known.
    #[serde(default)]
    retention_xid: i64,
    /// The open transactions whose commit may make one of them visible.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    writer_xids: BTreeSet<u32>,
}

#[derive(Default, Deserialize)]
struct Horizon {
    /// No catalog row that this transaction or a later one has deleted has been removed.
    oldest_xid: i64,
    /// No transaction from this id on has ended.
    end_xid: i64,
    /// Only top-level transactions.
    running_xids: BTreeSet<u32>,
}

impl Horizon {
    async fn read(connection: &mut Connection) -> Result<Self> {
        connection.query_json(&include_str!("horizon.sql").replace(":full_xid", include_str!("full_xid.sql"))).await
    }

    /// Sends no query if `states` have no hidden name.
    async fn read_for_states(connection: &mut Connection, states: &TableStates) -> Result<Self> {
        if has_hidden_name(states) { Self::read(connection).await } else { Ok(Self::default()) }
    }
}

fn has_hidden_name(states: &TableStates) -> bool {
    states.values().any(|state| state.hidden_entries.name_count > 0)
}

impl HiddenEntries {
    /// Returns how many entries of `name_count` count as hidden entries at `horizon`.
    fn count_kept_names(&self, horizon: &Horizon) -> u64 {
        let is_kept = horizon.oldest_xid <= self.retention_xid && self.writer_xids.is_subset(&horizon.running_xids);
        if is_kept { self.name_count } else { 0 }
    }

    /// Takes over what `old` shows of the entries of `self`, so that unrelated transactions cause no further copy. A
    /// transaction below `counted_xid` has deleted no entry that `old` lacks.
    fn narrow_bounds(&mut self, old: &Self, counted_xid: i64, horizon: &Horizon) {
        if self.name_count == 0 {
            return;
        }
        let deleter_xid_min = if old.name_count == 0 { counted_xid } else { old.retention_xid };
        self.retention_xid = self.retention_xid.max(deleter_xid_min);
        if self.name_count <= old.name_count {
            self.writer_xids = &old.writer_xids & &horizon.running_xids;
            // The entries have caused a second copy. A lagging slot would cause another with each advance.
            if horizon.oldest_xid > old.retention_xid {
                self.retention_xid = self.retention_xid.max(horizon.end_xid);
            }
        }
    }
}

impl TableState {
    fn excludes_child_since(&self, old: &Self) -> bool {
        let is_unchanged = |new: &Option<String>, old| new.is_some() && new == old;
        let has_one_writer_at_most = [&old.row_xmin, &old.row_xmax].contains(&&self.row_xmin);
        let is_unanalyzed =
            is_unchanged(&self.analyze_revision, &old.analyze_revision) && self.hidden_entries.child_count == 0;
        !old.has_subclass && (has_one_writer_at_most || is_unanalyzed)
            || is_unchanged(&self.event_trigger_revision, &old.event_trigger_revision)
    }

    fn excludes_schema_swap_since(&self, old: &Self) -> bool {
        self.schema_xmin == old.schema_xmin || self.same_name_revision == old.same_name_revision
    }
}

pub(super) struct RevertGuard {
    /// An SQL expression with the placeholder `:same_name_count_max`.
    states_sql: String,
    hidden_entries_sql: String,
    /// The newest observation.
    states: TableStates,
    /// The tables that may have had a reverted change, with its description.
    suspects: Vec<(u32, &'static str)>,
    is_updated: bool,
    /// `states` has counted every entry that a transaction below this id has deleted.
    counted_xid: i64,
}

impl RevertGuard {
    pub fn new(tables: &[Arc<TableMapping>], publication: &SlotName, states: TableStates) -> Self {
        let table_ids = format_id_array(tables.iter().map(|table| table.upstream.id));
        let states_sql = expand_sql(include_str!("table_states.sql"), publication).replace(":table_ids", &table_ids);
        let entries_sql = expand_sql(include_str!("hidden_entries.sql"), publication)
            .replace(":table_ids", &table_ids)
            .replace(":name_entry_count", ENTRY_COUNT_SQL);
        // The first scan retires the entries of aborted transactions.
        let hidden_entries_sql = format!("{PROBE_SETTINGS_SQL}; {entries_sql}; {entries_sql}");
        Self { states_sql, hidden_entries_sql, states, suspects: Vec::new(), is_updated: false, counted_xid: 0 }
    }

    /// Returns the states with which a guard covers the time from this call on.
    pub async fn read_initial_states(
        connection: &mut Connection,
        tables: &[Arc<TableMapping>],
        publication: &SlotName,
    ) -> Result<TableStates> {
        Ok(Self::new(tables, publication, TableStates::new()).read_states(connection).await?.0)
    }

    /// Returns an SQL expression whose value changes whenever `check_tables` could find a suspect.
    pub fn build_summary_sql(&self) -> String {
        self.states_sql.replace(":same_name_count_max", &SAME_NAME_COUNT_MAX.to_string())
    }

    pub fn get_states(&self) -> &TableStates {
        &self.states
    }

    /// Returns the states for the checkpoint, if they have changed since the last call.
    pub fn take_update(&mut self) -> Option<TableStates> {
        std::mem::take(&mut self.is_updated).then(|| self.states.clone())
    }

    /// Returns the tables whose stored rows must be discarded before the result of `take_update` is stored.
    pub fn take_suspects(&mut self) -> Vec<(u32, &'static str)> {
        std::mem::take(&mut self.suspects)
    }

    /// Returns whether an entry of the newest observation may be gone, so that an equal count proves nothing.
    pub async fn may_have_lost_name(&self, connection: &mut Connection) -> Result<bool> {
        let horizon = Horizon::read_for_states(connection, &self.states).await?;
        let mut entries = self.states.values().map(|state| &state.hidden_entries);
        Ok(entries.any(|it| it.count_kept_names(&horizon) < it.name_count))
    }

    /// Records that a snapshot whose oldest running transaction is `xid` has shown no entry that the guard has not counted.
    pub fn set_counted_xid(&mut self, xid: i64) {
        self.counted_xid = xid;
    }

    /// Scans the entries on a new connection. An older backend may have cached a horizon at which its scans retire none. A
    /// failure can cause a needless copy.
    async fn retire_entries(&self, connection: &Connection) {
        let url = connection.get_url();
        let scan = async {
            Connection::open_for_queries(url, "livejoin-probe").await?.execute(&self.hidden_entries_sql).await
        };
        _ = tokio::time::timeout(RETIRE_TIMEOUT, scan).await;
    }

    /// `connection` must be outside a transaction, in which PostgreSQL would cache the statistics.
    pub async fn check_tables(&mut self, connection: &mut Connection) -> Result<()> {
        if self.may_have_lost_name(connection).await? {
            self.retire_entries(connection).await;
        }
        let (mut next_states, current_states) = self.read_states(connection).await?;
        let horizon = Horizon::read_for_states(connection, &self.states).await?;
        // A reload of the server's configuration can turn them off for a role that cannot set them.
        enable_statistics(connection).await?;
        for (id, state) in &current_states {
            let old = self.states.get(id);
            if !old.is_some_and(|old| state.excludes_child_since(old))
                && connection.query_text("SELECT pg_relation_size('pg_inherits')").await? != "0"
            {
                self.suspects.push((*id, "it was altered and analyzed, and may have had an inheritance child"));
            }
            if old.is_some_and(|old| !state.excludes_schema_swap_since(old)) {
                self.suspects.push((*id, "its schema may have been swapped with another"));
            }
            let Some(TableState { hidden_entries: old_entries, .. }) = old else { continue };
            if state.hidden_entries.name_count > old_entries.count_kept_names(&horizon) {
                self.suspects.push((*id, "another table may have shadowed it on the search path"));
            }
            let next_state = next_states.get_mut(id).expect("both results have the same tables");
            next_state.hidden_entries.narrow_bounds(old_entries, self.counted_xid, &horizon);
        }
        self.is_updated |= next_states != self.states;
        self.states = next_states;
        Ok(())
    }

    /// Returns one catalog snapshot twice: with statistics from before it, to start an interval, and with statistics
    /// from after it, to end one. Statistics are not transactional, so an `ANALYZE` in between counts for both intervals.
    async fn read_states(&self, connection: &mut Connection) -> Result<(TableStates, TableStates)> {
        let sql = format!("SELECT {}", self.states_sql.replace(":same_name_count_max", "ALL"));
        let mut earlier_states: TableStates = connection.query_json(&sql).await?;
        let mut end_states: TableStates = connection.query_json(&sql).await?;
        let mut entries = self.read_hidden_entries(connection).await?;
        for (id, state) in &mut end_states {
            state.hidden_entries = entries.remove(id).unwrap_or_default();
        }
        let mut start_states = end_states.clone();
        for (id, state) in &mut start_states {
            state.analyze_revision = earlier_states.remove(id).and_then(|earlier| earlier.analyze_revision);
        }
        Ok((start_states, end_states))
    }

    async fn read_hidden_entries(&self, connection: &mut Connection) -> Result<BTreeMap<u32, HiddenEntries>> {
        let mut entries: BTreeMap<u32, HiddenEntries> = connection.query_json(&self.hidden_entries_sql).await?;
        if entries.values().all(|it| it.name_count == 0) {
            return Ok(entries);
        }
        let (writer_xids, horizon) = (NameGuard::list_writers(connection).await?, Horizon::read(connection).await?);
        let writer_xids = writer_xids.iter().filter_map(|xid| Some(xid.parse::<u64>().ok()? as u32));
        let writer_xids = BTreeSet::from_iter(writer_xids.filter(|xid| horizon.running_xids.contains(xid)));
        // This scan retires the entries below `horizon`.
        entries = connection.query_json(&self.hidden_entries_sql).await?;
        for table_entries in entries.values_mut().filter(|it| it.name_count > 0) {
            table_entries.retention_xid = horizon.oldest_xid;
            table_entries.writer_xids.clone_from(&writer_xids);
        }
        Ok(entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_horizon(oldest_xid: i64) -> Horizon {
        Horizon { oldest_xid, end_xid: 1000, ..Horizon::default() }
    }

    /// Returns the observation of one entry after the horizon has advanced from 100 to 200.
    fn observe_entry_after_an_advance() -> HiddenEntries {
        let [old, mut new] =
            [100, 200].map(|retention_xid| HiddenEntries { name_count: 1, retention_xid, ..HiddenEntries::default() });
        assert_eq!(old.count_kept_names(&create_horizon(200)), 0);
        new.narrow_bounds(&old, 0, &create_horizon(200));
        new
    }

    #[test]
    fn distrust_a_count_only_once_while_a_lagging_slot_advances() {
        let entries = observe_entry_after_an_advance();
        assert_eq!([300, 1000, 1001].map(|xid| entries.count_kept_names(&create_horizon(xid))), [1, 1, 0]);
    }

    #[test]
    #[should_panic(expected = "A7: an entry that may have been removed counts as kept")]
    fn distrust_a_count_after_a_lagging_slot_has_passed_the_deleting_transaction() {
        let deleter_xid = 500;
        let kept_count = observe_entry_after_an_advance().count_kept_names(&create_horizon(deleter_xid + 1));
        assert_eq!(kept_count, 0, "A7: an entry that may have been removed counts as kept");
    }
}

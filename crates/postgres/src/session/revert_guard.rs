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
//! Unlike a revision, the compared state moves with each observation, so maintenance at different times is no match.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::catalog::expand_sql;
use crate::connection::{Connection, format_id_array};
use crate::error::Result;
use crate::mapping::TableMapping;
use crate::setup::{SlotName, enable_statistics};

/// Bounds the cost of each batch's check in a database with one schema per tenant. `check_tables` has no limit.
const SAME_NAME_COUNT_MAX: usize = 8;

/// Forces plain index scans for the rest of the transaction. Only those retire dead index entries.
pub(super) const INDEX_SCAN_SETTINGS_SQL: &str = "SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off";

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
    /// The inheritance children that are deleted or not yet committed. Only that of the newest observation is read.
    #[serde(default)]
    hidden_child_count: u64,
}

impl TableState {
    fn excludes_child_since(&self, old: &Self) -> bool {
        let is_unchanged = |new: &Option<String>, old| new.is_some() && new == old;
        let has_one_writer_at_most = [&old.row_xmin, &old.row_xmax].contains(&&self.row_xmin);
        let is_unanalyzed = is_unchanged(&self.analyze_revision, &old.analyze_revision) && self.hidden_child_count == 0;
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
    hidden_children_sql: String,
    /// The newest observation.
    states: TableStates,
    /// The tables that may have had a reverted change, with its description.
    suspects: Vec<(u32, &'static str)>,
    is_updated: bool,
}

impl RevertGuard {
    pub fn new(tables: &[Arc<TableMapping>], publication: &SlotName, states: TableStates) -> Self {
        let table_ids = format_id_array(tables.iter().map(|table| table.upstream.id));
        let states_sql = expand_sql(include_str!("table_states.sql"), publication).replace(":table_ids", &table_ids);
        let children_sql = include_str!("hidden_children.sql").replace(":table_ids", &table_ids);
        // The first scan retires the entries of aborted transactions.
        let hidden_children_sql = format!("{INDEX_SCAN_SETTINGS_SQL}; {children_sql}; {children_sql}");
        Self { states_sql, hidden_children_sql, states, suspects: Vec::new(), is_updated: false }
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

    /// `connection` must be outside a transaction, in which PostgreSQL would cache the statistics.
    pub async fn check_tables(&mut self, connection: &mut Connection) -> Result<()> {
        let (next_states, current_states) = self.read_states(connection).await?;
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
        let mut child_counts: BTreeMap<u32, u64> = connection.query_json(&self.hidden_children_sql).await?;
        for (id, state) in &mut end_states {
            state.hidden_child_count = child_counts.remove(id).unwrap_or_default();
        }
        let mut start_states = end_states.clone();
        for (id, state) in &mut start_states {
            state.analyze_revision = earlier_states.remove(id).and_then(|earlier| earlier.analyze_revision);
        }
        Ok((start_states, end_states))
    }
}

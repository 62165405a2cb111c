//! Delays the queries whose lookups could miss a row, since an index holds an unreadable value where it holds NULL.
//!
//! The row is stored, so the table's other queries continue. Its revision names one such row, the *witness*. Once that has
//! changed, only a copy of the table can show that no other is left.

use livejoin_sql::Query;

use super::{Tables, WaitReasons};
use crate::indexed_columns::list_query_key_columns;
use crate::mapping::{Mapping, TableMapping};
use crate::revision::TableRevision;

const WAIT_REASON: &str = "a column by which it looks rows up has an unreadable value";

/// Returns the columns by which `query` could miss one of the rows that `revision` describes.
fn list_affected_columns(query: &Query, table: &TableMapping, revision: &TableRevision) -> Vec<usize> {
    let mut columns = revision.list_unreadable_key_columns(table);
    if !columns.is_empty() {
        let key_columns = list_query_key_columns(query, &table.table);
        columns.retain(|index| key_columns.contains(index));
    }
    columns
}

/// `find_revision` describes the stored rows of a table of `mapping`.
pub(crate) fn list_lookup_waits<'a>(
    mapping: &Mapping,
    find_revision: impl Fn(&TableMapping) -> Option<&'a TableRevision>,
) -> WaitReasons {
    let mut reasons = WaitReasons::new();
    for (table, revision) in mapping.tables.iter().filter_map(|table| Some((table, find_revision(table)?))) {
        if !revision.list_unreadable_key_columns(table).is_empty() {
            let queries = mapping.application.list_queries().iter();
            let affected_queries = queries.filter(|query| !list_affected_columns(query, table, revision).is_empty());
            reasons.extend(affected_queries.map(|query| (query.name.clone(), WAIT_REASON)));
        }
    }
    reasons
}

impl Tables {
    /// Returns the error of the pending deploy, if a query that it adds or changes could not be served.
    pub fn find_unreadable_target_value(&self) -> Option<String> {
        let (target, current) = (self.mappings.target.as_ref()?, &self.mappings.current.application);
        let queries = target.application.list_queries().iter();
        let new_queries =
            Vec::from_iter(queries.filter(|it| current.get_query_by_fingerprint(it.fingerprint).is_none()));
        target.tables.iter().find_map(|table| {
            let name = &table.table.name;
            let live = self.find_copy(name, true).filter(|_| self.find_copy_cause(table).is_none());
            let revision = &self.find_copy(name, false).or(live)?.revision;
            let mut columns = new_queries.iter().flat_map(|query| list_affected_columns(query, table, revision));
            columns.find_map(|index| revision.describe_witness(index, table))
        })
    }
}

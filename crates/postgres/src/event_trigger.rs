//! The event trigger that a partitioned table requires, and the messages that it adds to the replication stream.
//!
//! A partition that is attached and dropped again leaves no catalog row behind, and neither does a row filter that is
//! added to a partition and removed. No catalog check can find them afterwards, so the trigger describes the affected
//! tables in the transaction that changes them. The removal of a known partition is left to the catalog check.

use serde::Deserialize;

use crate::error::Reload;
use crate::mapping::Mapping;

/// Installs or replaces the trigger. The names in it are `TRIGGER_NAME` and `MESSAGE_PREFIX`.
pub(crate) const INSTALL_SQL: &str = include_str!("event_trigger.sql");
pub(crate) const TRIGGER_NAME: &str = "livejoin_report_ddl";
pub(crate) const MESSAGE_PREFIX: &str = "livejoin-ddl-1";

/// A table after a statement that changed it or its parent.
#[derive(Deserialize)]
struct RelationReport {
    id: u32,
    parent_ids: Vec<u32>,
    is_unlogged: bool,
    /// The publications that have a row filter or a column list for it.
    filtering_publications: Vec<String>,
}

/// Fails if the message `content` shows that the stream no longer has all rows of a table of `mapping`.
pub(crate) fn check_message(mapping: &Mapping, content: &[u8]) -> Result<(), Reload> {
    let reports: Vec<RelationReport> = serde_json::from_slice(content)
        .map_err(|error| Reload::new(format!("a message with prefix {MESSAGE_PREFIX} is malformed: {error}")))?;
    let is_replicated = |&id: &u32| mapping.find_table_index(id).is_some();
    for RelationReport { id, parent_ids, is_unlogged, filtering_publications } in &reports {
        let is_filtered = mapping.publication.as_ref().is_some_and(|it| filtering_publications.contains(&it.name));
        let change = match is_replicated(id) {
            false if parent_ids.iter().any(is_replicated) => "became a child of a replicated table",
            true if *is_unlogged => "became unlogged",
            true if is_filtered => "got a row filter or a column list in the publication",
            _ => continue,
        };
        return Err(Reload::new(format!("relation {id} {change}")));
    }
    Ok(())
}

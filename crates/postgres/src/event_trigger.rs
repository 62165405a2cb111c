//! The event trigger that a partitioned table requires, and the messages that it adds to the replication stream.
//!
//! A partition that is attached and dropped again leaves no catalog row behind, and neither does a row filter that is
//! added to a partition and removed. No catalog check can find them afterwards, so the trigger describes the affected
//! tables in the transaction that changes them. The removal of a known partition is left to the catalog check.

use serde::Deserialize;

/// Installs or replaces the trigger. The names in it are `TRIGGER_NAME` and `MESSAGE_PREFIX`.
pub(crate) const INSTALL_SQL: &str = include_str!("event_trigger.sql");
pub(crate) const TRIGGER_NAME: &str = "livejoin_report_ddl";
pub(crate) const MESSAGE_PREFIX: &str = "livejoin-ddl-1";

/// A table after a statement that changed it or its parent.
#[derive(Deserialize)]
pub(crate) struct RelationReport {
    pub id: u32,
    pub parent_ids: Vec<u32>,
    is_unlogged: bool,
    /// The publications that have a row filter or a column list for it.
    filtering_publications: Vec<String>,
    /// Whether the transaction has attached it as a partition that has never had a row or a partition of its own.
    /// The first release's trigger lacks this field and the next.
    #[serde(default)]
    pub is_empty_partition: bool,
    #[serde(default)]
    pub attachment_xid: Option<String>,
}

pub(crate) fn parse_reports(content: &[u8]) -> Result<Vec<RelationReport>, String> {
    serde_json::from_slice(content)
        .map_err(|error| format!("a message with prefix {MESSAGE_PREFIX} is malformed: {error}"))
}

impl RelationReport {
    /// Fails if the stream of `publication` lacks changes of the relation from now on.
    pub fn check_published(&self, publication: &str) -> Result<(), String> {
        if self.is_unlogged {
            Err(format!("relation {} became unlogged", self.id))
        } else if self.filtering_publications.iter().any(|name| name == publication) {
            Err(format!("relation {} got a row filter or a column list in the publication", self.id))
        } else {
            Ok(())
        }
    }
}

//! The two SQL schemas that can store the workload's data.

use serde::Serialize;

use super::{BOARDS_FILES, NORMALIZED_FILES};
use crate::model::Table;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Schema {
    /// Every table has `team_id`, which is the partition column
    Boards,
    /// No partition column and no `livejoin.toml`; with guards, labels, watchers, and issues that change project
    Normalized,
}

impl Schema {
    /// Returns the tables, with the indexes that PostgreSQL itself would need for the queries.
    pub fn format_postgres_ddl(self) -> String {
        let (files, further_keys) = match self {
            Self::Boards => (BOARDS_FILES.as_slice(), "users (team_id)"),
            Self::Normalized => (NORMALIZED_FILES.as_slice(), "watchers (user_id)"),
        };
        let keys = ["issues (project_id)", "issues (assignee_id)", "comments (issue_id)", further_keys];
        let (_, tables) = files.iter().find(|(name, _)| *name == "schema.sql").expect("each application has a schema");
        format!("{tables}{}", keys.map(|key| format!("CREATE INDEX ON {key};")).concat())
    }

    /// Returns the tables that transactions change.
    pub fn list_written_tables(self) -> &'static [Table] {
        match self {
            Self::Boards => &[Table::Users, Table::Issues, Table::Comments],
            Self::Normalized => &[Table::Users, Table::Issues, Table::Comments, Table::IssueLabels, Table::Watchers],
        }
    }

    /// Returns the columns of `table` in the order in which `RowGenerator` writes them.
    pub(super) fn list_columns(self, table: Table) -> Vec<&'static str> {
        let mut columns = match table {
            Table::Users => vec!["id", "display_name", "avatar_url"],
            Table::Issues => vec!["id", "project_id", "assignee_id", "status", "priority", "title", "description"],
            Table::Comments => vec!["id", "issue_id", "author_id", "body"],
            Table::Memberships => vec!["team_id", "user_id"],
            Table::Projects => vec!["id", "team_id", "name"],
            Table::Labels => vec!["id", "name"],
            Table::IssueLabels => vec!["issue_id", "label_id"],
            Table::Watchers => vec!["issue_id", "user_id"],
        };
        if self == Self::Boards {
            columns.insert(1, "team_id");
        }
        columns
    }
}

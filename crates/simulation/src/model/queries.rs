//! The application's queries, evaluated from scratch by nested loops.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::Rng;
use serde_json::{Value, json};

use super::database::Column::{AssigneeId, Id, IssueId, Name, Priority, Score, TeamId, UserId, Weight};
use super::database::{Row, USER_COUNT, format_name};
use super::{Database, Deployment, Table};
use crate::config::choose_value;

pub type ResultRow = Vec<Value>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// Joins three streams, with an aggregate and a limit. Deploys change it.
    Board,
    IssueCounts,
    /// Joins a stream with an unpartitioned table.
    Weights,
    /// Reads every partition of a table.
    TeamScores,
    /// Deploys add and remove its guard.
    Roster,
    /// Always has a guard, and may have equal rows.
    PrivateComments,
    /// Fails while a score is zero. Deploys remove it.
    Ratios,
    Constant,
}

/// A query, its parameter, and the user that its guard checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct View {
    pub query: Query,
    pub team_id: i64,
    pub user_id: i64,
}

impl View {
    pub fn generate_user_id(random: &mut impl Rng) -> i64 {
        random.random_range(0..USER_COUNT)
    }

    pub fn generate(user_id: i64, team_count: i64, random: &mut impl Rng) -> Self {
        use Query::{Board, Constant, IssueCounts, PrivateComments, Ratios, Roster, TeamScores, Weights};
        let queries =
            [Board, Board, Board, IssueCounts, Weights, TeamScores, Roster, PrivateComments, Ratios, Constant];
        Self { query: choose_value(random, &queries), team_id: random.random_range(0..team_count), user_id }
    }

    pub fn get_name(self) -> &'static str {
        ["board", "issue_counts", "weights", "team_scores", "roster", "private_comments", "ratios", "constant"]
            [self.query as usize]
    }

    pub fn encode_parameters(self) -> Value {
        if matches!(self.query, Query::TeamScores | Query::Constant) {
            json!({})
        } else {
            json!({"team_id": self.team_id})
        }
    }

    pub fn is_ordered(self) -> bool {
        matches!(self.query, Query::Board | Query::TeamScores | Query::Roster)
    }

    pub fn list_tables(self) -> &'static [Table] {
        match self.query {
            Query::Board => &[Table::Issues, Table::Users, Table::Comments],
            Query::IssueCounts => &[Table::Issues],
            Query::Weights => &[Table::Issues, Table::Priorities],
            Query::TeamScores | Query::PrivateComments | Query::Ratios => &[Table::Comments],
            Query::Roster => &[Table::Users],
            Query::Constant => &[],
        }
    }

    /// Returns whether the query reads the stream that holds the rows of `team_id` in `table`.
    pub fn reads_stream(self, table: Table, team_id: i64, partition_count: u32) -> bool {
        let is_own_stream =
            table.get_stream(team_id, partition_count) == table.get_stream(self.team_id, partition_count);
        self.list_tables().contains(&table) && (is_own_stream || self.query == Query::TeamScores)
    }

    /// Returns a value that differs between two deployments exactly if the query does, or `None` if it is not defined.
    pub fn get_definition(self, deployment: Deployment) -> Option<(usize, u32)> {
        let Deployment { variant, estimate_generation } = deployment;
        match self.query {
            Query::Board => {
                Some((variant.get_board_limit(), if variant.has_estimates() { estimate_generation } else { 0 }))
            }
            Query::Roster => Some((variant.has_roster_guard().into(), 0)),
            Query::Ratios => variant.has_ratios().then_some((0, 0)),
            _ => Some((0, 0)),
        }
    }

    pub fn is_allowed(self, database: &Database, deployment: Deployment) -> bool {
        let has_guard = self.query == Query::PrivateComments
            || self.query == Query::Roster && deployment.variant.has_roster_guard();
        !has_guard
            || self.list_team_rows(database, Table::Members).any(|row| row.get_value(UserId) == Some(self.user_id))
    }

    fn list_team_rows(self, database: &Database, table: Table) -> impl Iterator<Item = &Row> {
        database.list_rows(table).filter(move |row| row.get_value(TeamId) == Some(self.team_id))
    }

    /// Returns the result, normalized by `sort_unordered_rows`, or `None` if the query fails.
    pub fn evaluate_query(self, database: &Database, deployment: Deployment) -> Option<Vec<ResultRow>> {
        let list_rows = |table| self.list_team_rows(database, table);
        let create_row = |values: [Option<i64>; 2]| values.map(|value| json!(value)).to_vec();
        let mut rows: Vec<ResultRow> = match self.query {
            Query::Board => self.evaluate_board(database, deployment),
            Query::IssueCounts => {
                let counts = sum_by_key(list_rows(Table::Issues).map(|issue| (issue.get_value(Priority), Some(1))));
                counts.into_iter().map(create_row).collect()
            }
            Query::Weights => {
                let join_weight = |issue: &Row| {
                    let mut priorities = database.list_rows(Table::Priorities);
                    let priority = priorities.find(|priority| priority.get_value(Id) == issue.get_value(Priority))?;
                    Some(create_row([issue.get_value(Id), priority.get_value(Weight)]))
                };
                list_rows(Table::Issues).filter_map(join_weight).collect()
            }
            Query::TeamScores => {
                let comments = database.list_rows(Table::Comments);
                let mut scores = sum_by_key(comments.map(|row| (row.get_value(TeamId), row.get_value(Score))));
                scores.sort_by_key(|&[team_id, score]| (Reverse(score), team_id));
                scores.into_iter().map(create_row).collect()
            }
            Query::Roster => {
                let get_sort_key = |user: &Row| (user.get_value(Name).map(format_name), user.get_value(Id));
                let mut users: Vec<_> = list_rows(Table::Users).map(get_sort_key).collect();
                users.sort();
                users.into_iter().map(|(name, id)| vec![json!(id), json!(name)]).collect()
            }
            Query::PrivateComments => list_rows(Table::Comments)
                .map(|row| create_row([row.get_value(IssueId), row.get_value(Score)]))
                .collect(),
            Query::Ratios => {
                let compute_ratio = |row: &Row| {
                    Some(create_row([row.get_value(Id), Some(600_i64.checked_div(row.get_value(Score)?)?)]))
                };
                list_rows(Table::Comments).map(compute_ratio).collect::<Option<_>>()?
            }
            Query::Constant => vec![vec![json!(1)]],
        };
        self.sort_unordered_rows(&mut rows);
        Some(rows)
    }

    /// Makes two results of a query without `ORDER BY` comparable. Such results hold only integers.
    pub fn sort_unordered_rows(self, rows: &mut [ResultRow]) {
        if !self.is_ordered() {
            rows.sort_by(|left, right| left.iter().map(Value::as_i64).cmp(right.iter().map(Value::as_i64)));
        }
    }

    fn evaluate_board(self, database: &Database, deployment: Deployment) -> Vec<ResultRow> {
        let list_rows = |table| self.list_team_rows(database, table);
        let mut issues: Vec<_> = list_rows(Table::Issues).collect();
        issues.sort_by_key(|issue| (Reverse(issue.get_value(Priority)), issue.get_value(Id)));
        let create_row = |issue: &Row| {
            let assignee = list_rows(Table::Users).find(|user| user.get_value(Id) == issue.get_value(AssigneeId));
            let name = assignee.and_then(|user| user.get_value(Name)).map(format_name);
            let comments = list_rows(Table::Comments).filter(|row| row.get_value(IssueId) == issue.get_value(Id));
            let values =
                [json!(issue.get_value(Id)), json!(issue.get_value(Priority)), json!(name), json!(comments.count())];
            let estimate = deployment.variant.has_estimates().then(|| json!(issue.get_estimate(deployment)));
            values.into_iter().chain(estimate).collect()
        };
        issues.into_iter().take(deployment.variant.get_board_limit()).map(create_row).collect()
    }
}

fn sum_by_key(entries: impl Iterator<Item = (Option<i64>, Option<i64>)>) -> Vec<[Option<i64>; 2]> {
    let mut sums = BTreeMap::new();
    entries.for_each(|(key, value)| *sums.entry(key).or_insert(0) += value.unwrap_or(0));
    sums.into_iter().map(|(key, sum)| [key, Some(sum)]).collect()
}

//! The application's queries, evaluated from scratch by nested loops.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use serde_json::{Value, json};

use super::database::Column::{AssigneeId, Id, IssueId, Name, Priority, Score, TeamId, UserId, Weight};
use super::database::{Column, Row, USER_COUNT, format_name};
use super::{Database, Deployment, Table};
use crate::config::{SimulationConfig, choose_value};

pub type ResultRow = Vec<Value>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// Joins three streams, with an aggregate and a limit. Deploys change it.
    Board,
    IssueCounts,
    /// Window functions: the first rows per group, with their numbers and a total.
    RankedIssues,
    /// A recursive query over a graph with cycles.
    LinkedIssues,
    /// Joins a stream with an unpartitioned table, which a writer may route through the issues.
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
    /// Compares with a bound that repeats every 10 s of the log's time. Deploys add and remove it.
    Overdue,
    /// Routes comments by the team of their issue, whatever their own. Deploys change its columns.
    Threads,
    /// Routes issues and their comments by a column other than the partition column.
    Triage,
    /// Routes through two levels of parents. Deploys remove it.
    Inbox,
    /// Routes issues and their comments to every team that has commented on them.
    Related,
}

impl Query {
    pub const ROUTED: [Self; 5] = [Self::Threads, Self::Triage, Self::Inbox, Self::Related, Self::Weights];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Board => "board",
            Self::IssueCounts => "issue_counts",
            Self::RankedIssues => "ranked_issues",
            Self::LinkedIssues => "linked_issues",
            Self::Weights => "weights",
            Self::TeamScores => "team_scores",
            Self::Roster => "roster",
            Self::PrivateComments => "private_comments",
            Self::Ratios => "ratios",
            Self::Constant => "constant",
            Self::Overdue => "overdue",
            Self::Threads => "threads",
            Self::Triage => "triage",
            Self::Inbox => "inbox",
            Self::Related => "related",
        }
    }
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

    pub fn generate(user_id: i64, config: &SimulationConfig, random: &mut impl Rng) -> Self {
        use Query::{Board, Constant, IssueCounts, PrivateComments, Ratios, Roster, TeamScores, Weights};
        let queries: &[Query] = match config.has_routed_views && random.random_bool(0.4) {
            true => &Query::ROUTED,
            false if config.has_routed_views && random.random_bool(0.2) => &[Query::Overdue],
            false => {
                &[Board, Board, Board, IssueCounts, Weights, TeamScores, Roster, PrivateComments, Ratios, Constant]
            }
        };
        let mut query = choose_value(random, queries);
        if query == Board && config.has_routed_views {
            query = choose_value(random, &[Board, Board, Query::RankedIssues, Query::LinkedIssues]);
        }
        Self { query, team_id: random.random_range(0..config.team_count), user_id }
    }

    pub fn encode_parameters(self) -> Value {
        match self.query {
            Query::TeamScores | Query::Constant => json!({}),
            Query::Triage => json!({"priority": self.team_id}),
            _ => json!({"team_id": self.team_id}),
        }
    }

    /// Returns the newest position from which a routing that the view reads is complete, or 0 if it reads none.
    pub fn get_routing_position(self, deployment: Deployment) -> u64 {
        let index = Query::ROUTED.iter().position(|&query| query == self.query);
        index.map_or(0, |index| deployment.routing_positions[index])
    }

    pub fn is_ordered(self) -> bool {
        matches!(
            self.query,
            Query::Board | Query::TeamScores | Query::Roster | Query::RankedIssues | Query::LinkedIssues
        )
    }

    pub fn list_tables(self) -> &'static [Table] {
        match self.query {
            Query::Threads | Query::Triage | Query::Related => &[Table::Issues, Table::Comments],
            Query::Board | Query::Inbox => &[Table::Issues, Table::Users, Table::Comments],
            Query::IssueCounts | Query::RankedIssues | Query::LinkedIssues => &[Table::Issues],
            Query::Weights => &[Table::Issues, Table::Priorities],
            Query::TeamScores | Query::PrivateComments | Query::Ratios | Query::Overdue => &[Table::Comments],
            Query::Roster => &[Table::Users],
            Query::Constant => &[],
        }
    }

    /// Returns whether the query may read a change of the stream that holds the rows of `team_id` in `table`.
    pub fn reads_stream(self, table: Table, team_id: i64, partition_count: u32) -> bool {
        let is_own_stream =
            table.get_stream(team_id, partition_count) == table.get_stream(self.team_id, partition_count);
        let reads_other_teams =
            self.query == Query::TeamScores || Query::ROUTED.contains(&self.query) && self.query != Query::Weights;
        self.list_tables().contains(&table) && (is_own_stream || reads_other_teams)
    }

    /// Returns a value that differs between two deployments exactly if the query does, or `None` if it is not defined.
    pub fn get_definition(self, deployment: Deployment) -> Option<(usize, u32)> {
        let Deployment { variant, estimate_generation, .. } = deployment;
        match self.query {
            Query::Board => {
                Some((variant.get_board_limit(), if variant.has_estimates() { estimate_generation } else { 0 }))
            }
            Query::Roster => Some((variant.has_roster_guard().into(), 0)),
            Query::Overdue => variant.has_overdue().then_some((0, 0)),
            Query::Ratios => variant.has_ratios().then_some((0, 0)),
            Query::Threads => Some((variant.has_comment_teams().into(), 0)),
            Query::Inbox => variant.has_inbox().then_some((0, 0)),
            _ => Some((0, 0)),
        }
    }

    /// Returns the ids of the tables that the query or a guard of it may read.
    pub fn list_table_ids(self, deployment: Deployment) -> Vec<u32> {
        let guard_table = matches!(self.query, Query::PrivateComments | Query::Roster).then_some(Table::Members);
        self.list_tables()
            .iter()
            .copied()
            .chain(guard_table)
            .map(|table| deployment.table_ids[table as usize])
            .collect()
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
    pub fn evaluate_query<'a>(self, database: &'a Database, deployment: Deployment) -> Option<Vec<ResultRow>> {
        let list_rows = |table| self.list_team_rows(database, table);
        let create_row = |values: [Option<i64>; 2]| values.map(|value| json!(value)).to_vec();
        let mut rows: Vec<ResultRow> = match self.query {
            Query::Board => self.evaluate_board(database, deployment),
            Query::IssueCounts => {
                let counts = sum_by_key(list_rows(Table::Issues).map(|issue| (issue.get_value(Priority), Some(1))));
                counts.into_iter().map(create_row).collect()
            }
            Query::RankedIssues => rank_issues(&Vec::from_iter(list_rows(Table::Issues))),
            Query::LinkedIssues => link_issues(&Vec::from_iter(list_rows(Table::Issues))),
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
            Query::Overdue => {
                let bound = database.unix_time_us.or(deployment.initial_time_us).map(|time| time / 250_000 % 40);
                let comments = list_rows(Table::Comments).filter(|row| row.get_value(Score) < bound);
                comments.map(|row| create_row([row.get_value(Id), row.get_value(Score)])).collect()
            }
            Query::Threads => {
                let column = if deployment.variant.has_comment_teams() { TeamId } else { Score };
                let list_thread = |issue| {
                    let comments = list_children(database, issue, Table::Comments, IssueId);
                    comments.map(move |comment| create_row([issue.get_value(Id), comment.get_value(column)]))
                };
                list_rows(Table::Issues).flat_map(list_thread).collect()
            }
            Query::Triage => {
                let count_comments = |issue| list_children(database, issue, Table::Comments, IssueId).count() as i64;
                let issues =
                    database.list_rows(Table::Issues).filter(|it| it.get_value(Priority) == Some(self.team_id));
                issues.map(|issue| create_row([issue.get_value(Id), Some(count_comments(issue))])).collect()
            }
            Query::Related => {
                let list_related = |own: &'a Row| {
                    let issues =
                        database.list_rows(Table::Issues).filter(|it| it.get_value(Id) == own.get_value(IssueId));
                    issues.flat_map(move |issue| {
                        let comments = list_children(database, issue, Table::Comments, IssueId);
                        comments.map(move |comment| create_row([issue.get_value(Priority), comment.get_value(Score)]))
                    })
                };
                list_rows(Table::Comments).flat_map(list_related).collect()
            }
            Query::Inbox => {
                let list_inbox = |user| {
                    let issues = list_children(database, user, Table::Issues, AssigneeId);
                    let comments = issues.flat_map(|issue| list_children(database, issue, Table::Comments, IssueId));
                    comments.map(move |comment| create_row([user.get_value(Id), comment.get_value(Score)]))
                };
                list_rows(Table::Users).flat_map(list_inbox).collect()
            }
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

/// `issues` are in the order of their ids.
fn rank_issues(issues: &[&Row]) -> Vec<ResultRow> {
    let get_sort_key = |issue: &Row| (issue.get_value(Priority), issue.get_value(Id));
    let create_row = |issue: &&Row| {
        let group = issues.iter().filter(|other| other.get_value(AssigneeId) == issue.get_value(AssigneeId));
        let position = group.filter(|other| get_sort_key(other) <= get_sort_key(issue)).count();
        (position <= 2).then(|| vec![json!(issue.get_value(Id)), json!(position), json!(issues.len())])
    };
    issues.iter().filter_map(create_row).collect()
}

/// `issues` are in the order of their ids.
fn link_issues(issues: &[&Row]) -> Vec<ResultRow> {
    let mut priorities = BTreeSet::from([Some(0)]);
    loop {
        let linked = issues.iter().filter(|issue| priorities.contains(&issue.get_value(Priority)));
        let ids: Vec<i64> = linked.filter_map(|issue| issue.get_value(Id)).collect();
        let priority_count = priorities.len();
        priorities.extend(ids.iter().map(|id| Some(id % 8)));
        if priorities.len() == priority_count {
            return ids.into_iter().map(|id| vec![json!(id)]).collect();
        }
    }
}

fn list_children<'a>(
    database: &'a Database,
    parent: &Row,
    table: Table,
    column: Column,
) -> impl Iterator<Item = &'a Row> {
    let parent_id = parent.get_value(Id);
    database.list_rows(table).filter(move |row| row.get_value(column) == parent_id)
}

fn sum_by_key(entries: impl Iterator<Item = (Option<i64>, Option<i64>)>) -> Vec<[Option<i64>; 2]> {
    let mut sums = BTreeMap::new();
    entries.for_each(|(key, value)| *sums.entry(key).or_insert(0) += value.unwrap_or(0));
    sums.into_iter().map(|(key, sum)| [key, Some(sum)]).collect()
}

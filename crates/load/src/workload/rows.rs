//! New rows, as JSON for the primary and as changes for the model. Text exists only in the JSON.

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Geometric};
use serde::Serialize;

use super::plan::{TeamPlan, draw_lognormal};
use super::text::{TextKind, generate_text};
use crate::model::{Change, Comment, Issue, Status, Table, Team, User, ValueHash};

/// The median of a lognormal distribution with a mean of 80.
const OPEN_ISSUES_MEDIAN: f64 = 67.0;
const OPEN_ISSUES_SIGMA: f64 = 0.6;
const CLOSED_ISSUES_PER_OPEN_ISSUE: f64 = 1.5;
const COMMENTS_PER_ISSUE: f64 = 3.0;
const ASSIGNED_SHARE: f64 = 0.7;

fn list_columns(table: Table) -> &'static [&'static str] {
    match table {
        Table::Users => &["id", "team_id", "display_name", "avatar_url"],
        Table::Issues => &["id", "team_id", "project_id", "assignee_id", "status", "priority", "title", "description"],
        Table::Comments => &["id", "team_id", "issue_id", "author_id", "body"],
    }
}

/// Appends the values of one row to `output`, as a JSON array or object.
pub struct RowWriter<'a> {
    output: &'a mut Vec<u8>,
    is_object: bool,
    value_count: usize,
}

impl<'a> RowWriter<'a> {
    pub fn new(output: &'a mut Vec<u8>, is_object: bool) -> Self {
        output.push(if is_object { b'{' } else { b'[' });
        Self { output, is_object, value_count: 0 }
    }

    pub fn write_value(&mut self, column: &str, value: impl Serialize) {
        if self.value_count > 0 {
            self.output.push(b',');
        }
        self.value_count += 1;
        if self.is_object {
            self.output.push(b'"');
            self.output.extend_from_slice(column.as_bytes());
            self.output.extend_from_slice(b"\":");
        }
        serde_json::to_writer(&mut *self.output, &value).expect("scalars serialize to JSON");
    }
}

impl Drop for RowWriter<'_> {
    fn drop(&mut self) {
        self.output.push(if self.is_object { b'}' } else { b']' });
    }
}

/// Draws rows, and writes their columns in the order of `list_columns`.
pub struct RowGenerator {
    pub random: SmallRng,
    text: String,
}

impl RowGenerator {
    pub fn new(random: SmallRng) -> Self {
        Self { random, text: String::new() }
    }

    pub(super) fn write_text(&mut self, row: &mut RowWriter<'_>, column: &str, kind: TextKind) -> ValueHash {
        generate_text(kind, &mut self.random, &mut self.text);
        row.write_value(column, &self.text);
        ValueHash::from_text(&self.text)
    }

    pub(super) fn draw_assignee(&mut self, team: &Team) -> Option<u16> {
        self.random.random_bool(ASSIGNED_SHARE).then(|| self.random.random_range(..team.get_user_count()))
    }

    pub(super) fn draw_open_status(&mut self) -> Status {
        Status::OPEN[self.random.random_range(..Status::OPEN.len())]
    }

    pub(super) fn draw_priority(&mut self) -> u8 {
        self.random.random_range(0..5)
    }

    pub(super) fn write_profile(&mut self, row: &mut RowWriter<'_>, index: u16) -> Change {
        let display_name = self.write_text(row, "display_name", TextKind::DisplayName);
        let avatar_url = self.write_text(row, "avatar_url", TextKind::AvatarUrl);
        Change::User { index, user: User { display_name, avatar_url } }
    }

    pub(super) fn write_issue(
        &mut self,
        row: &mut RowWriter<'_>,
        team: &mut Team,
        project: u16,
        status: Status,
    ) -> Change {
        let (number, assignee, priority) = (team.allocate_number(), self.draw_assignee(team), self.draw_priority());
        row.write_value("id", team.get_id(number));
        row.write_value("team_id", team.id);
        row.write_value("project_id", team.get_id(project));
        row.write_value("assignee_id", assignee.map(|user| team.get_id(user)));
        row.write_value("status", status.get_name());
        row.write_value("priority", priority);
        let title = self.write_text(row, "title", TextKind::Title);
        self.write_text(row, "description", TextKind::Description);
        Change::Issue { number, issue: Some(Issue { project, assignee, title, status, priority }) }
    }

    pub(super) fn write_comment(&mut self, row: &mut RowWriter<'_>, team: &mut Team, issue_number: u32) -> Change {
        let (number, author) = (team.allocate_number(), self.random.random_range(..team.get_user_count()));
        row.write_value("id", team.get_id(number));
        row.write_value("team_id", team.id);
        row.write_value("issue_id", team.get_id(issue_number));
        row.write_value("author_id", team.get_id(author));
        let body = self.write_text(row, "body", TextKind::CommentBody);
        Change::InsertComment { issue_number, comment: Comment { number, author, body } }
    }

    /// Generates the users of `team`.
    pub fn populate_users(&mut self, team: &mut Team, batches: &mut LoadBatches) {
        for index in 0..team.get_user_count() {
            let mut row = batches.start_row(Table::Users);
            row.write_value("id", team.get_id(index));
            row.write_value("team_id", team.id);
            team.apply_change(self.write_profile(&mut row, index));
        }
    }

    /// Generates the issues and comments of `project`. It gets at least one open and one closed issue.
    pub fn populate_project(
        &mut self,
        team: &mut Team,
        plan: &TeamPlan,
        project: u16,
        history_scale: f64,
        batches: &mut LoadBatches,
    ) {
        let project_plan = &plan.projects[usize::from(project)];
        let is_used = project_plan.tab_count > 0 || project_plan.commit_rate > 0.0;
        let size = draw_lognormal(&mut self.random, OPEN_ISSUES_MEDIAN, OPEN_ISSUES_SIGMA);
        let open_count = (size * if is_used { 1.0 } else { history_scale }).round().max(1.0) as usize;
        let closed_count = (size * CLOSED_ISSUES_PER_OPEN_ISSUE * history_scale).round().max(1.0) as usize;
        let comment_counts = Geometric::new(1.0 / (1.0 + COMMENTS_PER_ISSUE)).expect("the probability is valid");
        for index in 0..closed_count + open_count {
            let status = if index < closed_count { Status::Done } else { self.draw_open_status() };
            let change = self.write_issue(&mut batches.start_row(Table::Issues), team, project, status);
            team.apply_change(change);
            let issue_number = change.get_issue_number().expect("the change inserts an issue");
            for _ in 0..comment_counts.sample(&mut self.random) {
                let change = self.write_comment(&mut batches.start_row(Table::Comments), team, issue_number);
                team.apply_change(change);
            }
        }
    }
}

/// The rows that await a bulk load request, by table.
#[derive(Default)]
pub struct LoadBatches {
    batches: [(usize, Vec<u8>); Table::ALL.len()],
}

impl LoadBatches {
    fn start_row(&mut self, table: Table) -> RowWriter<'_> {
        let (row_count, body) = &mut self.batches[table as usize];
        if *row_count == 0 {
            let header = format!(r#"{{"table":"{}","columns":{:?},"rows":["#, table.get_name(), list_columns(table));
            body.extend_from_slice(header.as_bytes());
        } else {
            body.push(b',');
        }
        *row_count += 1;
        RowWriter::new(body, false)
    }

    /// Removes a batch of at least `row_count_min` rows, and returns its row count and request body.
    pub fn take_batch(&mut self, row_count_min: usize) -> Option<(usize, Vec<u8>)> {
        let (row_count, mut body) = std::mem::take(self.batches.iter_mut().find(|batch| batch.0 >= row_count_min)?);
        body.extend_from_slice(b"]}");
        Some((row_count, body))
    }
}

//! New rows, as JSON for the primary and as changes for the model. Text exists only in the JSON.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Geometric};
use serde::Serialize;

use super::plan::{ProjectPlan, Shard, TeamPlan, draw_lognormal};
use super::schema::Schema;
use super::tenant::Tenant;
use super::text::{TextKind, generate_text};
use crate::model::{
    Association, Change, Comment, Issue, LABEL_COUNT, PAGED_PROJECT, SEARCH_TERM_COUNT, Status, Table, Team, User,
    ValueHash, format_label_name, format_search_term,
};

/// The median of a lognormal distribution with a mean of 80.
const OPEN_ISSUES_MEDIAN: f64 = 67.0;
const OPEN_ISSUES_SIGMA: f64 = 0.6;
const CLOSED_ISSUES_PER_OPEN_ISSUE: f64 = 1.5;
const COMMENTS_PER_ISSUE: f64 = 3.0;
const ASSIGNED_SHARE: f64 = 0.7;
/// The probability that an issue has a given label.
const LABEL_PROBABILITY: f64 = 0.2;
const WATCHERS_PER_ISSUE_MAX: usize = 2;

fn get_open_issue_scale(project: &ProjectPlan, history_scale: f64) -> f64 {
    if project.tab_count > 0 || project.commit_rate > 0.0 { 1.0 } else { history_scale }
}

/// Returns the expected number of the issues of `project`.
pub(super) fn estimate_issue_count(project: &ProjectPlan, history_scale: f64) -> f64 {
    let mean_size = OPEN_ISSUES_MEDIAN * (OPEN_ISSUES_SIGMA.powi(2) / 2.0).exp();
    let factor = get_open_issue_scale(project, history_scale) + CLOSED_ISSUES_PER_OPEN_ISSUE * history_scale;
    if project.paged_issue_count > 0 { project.paged_issue_count.into() } else { mean_size * factor }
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

fn write_partition_column(row: &mut RowWriter<'_>, team: &Team) {
    if !team.is_normalized() {
        row.write_value("team_id", team.id);
    }
}

/// Writes the columns of a row of `issue_labels` or `watchers`, which are also its primary key.
pub(super) fn write_association(row: &mut RowWriter<'_>, team: &Team, issue_number: u32, association: Association) {
    row.write_value("issue_id", team.get_id(issue_number));
    match association {
        Association::Label { label } => row.write_value("label_id", team.get_id(label)),
        Association::Watcher { user } => row.write_value("user_id", team.get_id(user)),
    }
}

/// Generates the memberships, projects and labels of `team`, which only the normalized schema stores.
pub fn populate_normalized_tables(team: &Team, batches: &mut LoadBatches) {
    for user in 0..team.get_user_count() {
        let mut row = batches.start_row(Table::Memberships);
        row.write_value("team_id", team.id);
        row.write_value("user_id", team.get_id(user));
    }
    for project in 0..team.get_project_count() {
        let mut row = batches.start_row(Table::Projects);
        row.write_value("id", team.get_id(project));
        row.write_value("team_id", team.id);
        row.write_value("name", format!("Project {project}"));
    }
    for label in 0..LABEL_COUNT {
        let mut row = batches.start_row(Table::Labels);
        row.write_value("id", team.get_id(label));
        row.write_value("name", format_label_name(team.id, label));
    }
}

/// Draws rows, and writes their columns in the order of `Schema::list_columns`.
pub struct RowGenerator {
    pub random: SmallRng,
    /// Is separate from `random`, so that both schemas start with the same users, issues and comments.
    association_random: SmallRng,
    text: String,
    tenant: Option<Tenant>,
}

impl RowGenerator {
    pub fn new(random: SmallRng, shard: &Shard) -> Self {
        let association_random = SmallRng::seed_from_u64(random.clone().random());
        Self { random, association_random, text: String::new(), tenant: shard.tenant }
    }

    pub(super) fn write_text(&mut self, row: &mut RowWriter<'_>, column: &str, kind: TextKind) -> ValueHash {
        generate_text(kind, &mut self.random, &mut self.text);
        row.write_value(column, &self.text);
        ValueHash::from_text(&self.text)
    }

    /// Returns the title's hash and its search term, which only the titles of a variant's tenant have.
    pub(super) fn write_title(&mut self, row: &mut RowWriter<'_>) -> (ValueHash, u16) {
        let padding_bytes = match self.tenant {
            None => return (self.write_text(row, "title", TextKind::Title), 0),
            Some(Tenant::GiantTeam) => 0,
            Some(Tenant::Antagonist(plan)) => plan.title_padding_bytes,
        };
        generate_text(TextKind::Title, &mut self.random, &mut self.text);
        let term = self.random.random_range(..SEARCH_TERM_COUNT);
        self.text.extend([&"a".repeat(padding_bytes), " ", &format_search_term(term)]);
        row.write_value("title", &self.text);
        (ValueHash::from_text(&self.text), term)
    }

    /// An antagonist's issues have no description and no comments, which its queries do not read.
    fn is_antagonist(&self) -> bool {
        matches!(self.tenant, Some(Tenant::Antagonist(_)))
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

    /// Draws the labels and the watchers of an issue. The set is empty unless the schema is normalized.
    pub(super) fn draw_associations(&mut self, team: &Team) -> BTreeSet<Association> {
        let mut associations = BTreeSet::new();
        if team.is_normalized() {
            let random = &mut self.association_random;
            let labels = (0..LABEL_COUNT).filter(|_| random.random_bool(LABEL_PROBABILITY));
            associations.extend(labels.map(|label| Association::Label { label }));
            for _ in 0..random.random_range(0..=WATCHERS_PER_ISSUE_MAX) {
                associations.insert(Association::Watcher { user: random.random_range(..team.get_user_count()) });
            }
        }
        associations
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
        write_partition_column(row, team);
        row.write_value("project_id", team.get_id(project));
        row.write_value("assignee_id", assignee.map(|user| team.get_id(user)));
        row.write_value("status", status.get_name());
        row.write_value("priority", priority);
        let (title, search_term) = self.write_title(row);
        if self.is_antagonist() {
            row.write_value("description", ());
        } else {
            self.write_text(row, "description", TextKind::Description);
        }
        Change::Issue { number, issue: Some(Issue { project, assignee, title, search_term, status, priority }) }
    }

    pub(super) fn write_comment(&mut self, row: &mut RowWriter<'_>, team: &mut Team, issue_number: u32) -> Change {
        let (number, author) = (team.allocate_number(), self.random.random_range(..team.get_user_count()));
        row.write_value("id", team.get_id(number));
        write_partition_column(row, team);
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
            write_partition_column(&mut row, team);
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
        let open_scale = get_open_issue_scale(&plan.projects[usize::from(project)], history_scale);
        let size = draw_lognormal(&mut self.random, OPEN_ISSUES_MEDIAN, OPEN_ISSUES_SIGMA);
        let open_count = (size * open_scale).round().max(1.0) as usize;
        let closed_count = (size * CLOSED_ISSUES_PER_OPEN_ISSUE * history_scale).round().max(1.0) as usize;
        for index in 0..closed_count + open_count {
            self.populate_issue(team, project, index < closed_count, batches);
        }
    }

    /// Generates the `index`th issue of the paged project. Closed and open issues alternate.
    pub fn populate_paged_issue(&mut self, team: &mut Team, index: u32, batches: &mut LoadBatches) {
        self.populate_issue(team, PAGED_PROJECT, index.is_multiple_of(2), batches);
    }

    fn populate_issue(&mut self, team: &mut Team, project: u16, is_closed: bool, batches: &mut LoadBatches) {
        let status = if is_closed { Status::Done } else { self.draw_open_status() };
        let change = self.write_issue(&mut batches.start_row(Table::Issues), team, project, status);
        team.apply_change(change);
        let issue_number = change.get_issue_number().expect("the change inserts an issue");
        let comment_counts = Geometric::new(1.0 / (1.0 + COMMENTS_PER_ISSUE)).expect("the probability is valid");
        for _ in 0..if self.is_antagonist() { 0 } else { comment_counts.sample(&mut self.random) } {
            let change = self.write_comment(&mut batches.start_row(Table::Comments), team, issue_number);
            team.apply_change(change);
        }
        for association in self.draw_associations(team) {
            write_association(&mut batches.start_row(association.get_table()), team, issue_number, association);
            team.apply_change(Change::InsertAssociation { issue_number, association });
        }
    }
}

/// The rows that await a bulk load request, by table.
pub struct LoadBatches {
    schema: Schema,
    batches: [(usize, Vec<u8>); Table::ALL.len()],
}

impl LoadBatches {
    pub fn new(schema: Schema) -> Self {
        Self { schema, batches: Default::default() }
    }

    fn start_row(&mut self, table: Table) -> RowWriter<'_> {
        let (row_count, body) = &mut self.batches[table as usize];
        if *row_count == 0 {
            let columns = self.schema.list_columns(table);
            let header = format!(r#"{{"table":"{}","columns":{columns:?},"rows":["#, table.get_name());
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

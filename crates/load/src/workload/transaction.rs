//! The transaction mix. Each operation is applied to the model as it is written, so it is valid at its turn.
//!
//! The mix averages 3 rows, half of it spans streams, and every insert is paired with a delete in the same project, so
//! result sizes stay constant over a run of any length.

use std::collections::BTreeSet;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::plan::Shard;
use super::rows::{RowGenerator, RowWriter, write_association};
use crate::model::{Association, Change, Issue, Model, PAGED_PROJECT, Status, Table};

/// The share of people's commits that edit a profile.
const PROFILE_EDIT_SHARE: f64 = 0.01;
/// With the normalized schema, the share of the commits in which two issues exchange their projects.
const MOVE_SHARE: f64 = 0.02;
/// With the normalized schema, the share of the other commits that also replace the labels and watchers of an issue.
const ASSOCIATION_EDIT_SHARE: f64 = 0.05;

/// The project that a transaction writes to. `team` indexes the shard's teams.
#[derive(Clone, Copy)]
pub struct Target {
    pub team: usize,
    pub project: u16,
    pub is_automated: bool,
}

pub struct TransactionGenerator {
    rows: RowGenerator,
    /// The comma-separated operations of the current transaction.
    operations: Vec<u8>,
}

impl TransactionGenerator {
    pub fn new(random: SmallRng, shard: &Shard) -> Self {
        Self { rows: RowGenerator::new(random, shard), operations: Vec::new() }
    }

    /// Returns the operations written since the last call, as one line of the primary's transaction stream.
    pub fn take_transaction(&mut self, idempotency_key: std::fmt::Arguments<'_>) -> String {
        let operations = str::from_utf8(&self.operations).expect("JSON is UTF-8");
        let line = format!(r#"{{"operations":[{operations}],"idempotency_key":"{idempotency_key}"}}"#);
        self.operations.clear();
        line
    }

    /// Writes one transaction of the mix, at the project that `draw_target` returns.
    pub fn write_transaction(&mut self, model: &mut Model, mut draw_target: impl FnMut() -> Target) {
        let target = draw_target();
        if !target.is_automated && self.rows.random.random_bool(PROFILE_EDIT_SHARE) {
            return self.edit_profile(model, target.team);
        }
        let issue_number = self.choose_open_issue(model, target);
        let team = model.get_team(target.team);
        if team.is_normalized() && team.get_project_count() > 1 && self.rows.random.random_bool(MOVE_SHARE) {
            return self.exchange_projects(model, target, issue_number);
        }
        if team.is_normalized() && self.rows.random.random_bool(ASSOCIATION_EDIT_SHARE) {
            let associations = self.rows.draw_associations(team);
            self.set_associations(model, target.team, issue_number, associations);
        }
        match self.rows.random.random_range(0..100) {
            0..22 => self.edit_issue(model, target.team, issue_number),
            22..36 => {
                for _ in 0..self.rows.random.random_range(2..=6) {
                    let issue_number = self.choose_open_issue(model, target);
                    self.edit_issue(model, target.team, issue_number);
                }
            }
            36..48 => self.replace_comment(model, target, issue_number),
            48..81 => {
                self.advance_issue(model, target.team, issue_number);
                self.replace_comment(model, target, issue_number);
            }
            81..90 => self.replace_issue(model, target, issue_number),
            90..98 => {
                self.replace_comment(model, target, issue_number);
                self.swap_open_and_closed_issue(model, target, issue_number);
            }
            _ => {
                self.edit_issue(model, target.team, issue_number);
                let other_target = (0..8).map(|_| draw_target()).find(|other| other.team != target.team);
                let other_target = other_target.unwrap_or(target);
                let other_number = self.choose_open_issue(model, other_target);
                self.edit_issue(model, other_target.team, other_number);
            }
        }
    }

    /// Writes a transaction that sets the priority of `row_count` issues of consecutive projects, from `target` on.
    pub fn write_bulk_transaction(&mut self, model: &mut Model, target: Target, row_count: usize) {
        let team_count = model.get_team_count();
        let teams = (0..team_count).map(|offset| (target.team + offset) % team_count);
        let issues =
            teams.flat_map(|team| model.get_team(team).iterate_issue_numbers().map(move |number| (team, number)));
        for (team, number) in issues.take(row_count).collect::<Vec<_>>() {
            self.update_issue(model, team, number, |rows, row, issue| {
                issue.priority = rows.draw_priority();
                row.write_value("priority", issue.priority);
            });
        }
    }

    /// Writes a transaction that inserts `row_count` issues into the paged project of the first team.
    pub fn write_import(&mut self, model: &mut Model, row_count: usize) {
        for _ in 0..row_count {
            self.insert_issue(model, 0, PAGED_PROJECT);
        }
    }

    /// Writes a transaction that replaces the title of every issue of the first team.
    pub fn write_title_updates(&mut self, model: &mut Model) {
        for number in model.get_team(0).iterate_issue_numbers().collect::<Vec<_>>() {
            self.replace_title(model, 0, number);
        }
    }

    fn replace_title(&mut self, model: &mut Model, team: usize, number: u32) {
        self.update_issue(model, team, number, |rows, row, issue| {
            (issue.title, issue.search_term) = rows.write_title(row);
        });
    }

    fn insert_issue(&mut self, model: &mut Model, team: usize, project: u16) -> Change {
        let status = self.rows.draw_open_status();
        self.write_operation(model, team, "insert", Table::Issues, None, |rows, output, model| {
            rows.write_issue(&mut start_values(output, "row"), model.get_team_mut(team), project, status)
        })
    }

    fn choose_open_issue(&mut self, model: &Model, target: Target) -> u32 {
        let numbers = model.get_team(target.team).list_open_issues(target.project);
        *numbers.choose(&mut self.rows.random).expect("every project has an open issue")
    }

    fn edit_profile(&mut self, model: &mut Model, team: usize) {
        let index = self.rows.random.random_range(..model.get_team(team).get_user_count());
        self.write_operation(model, team, "update", Table::Users, Some(index.into()), |rows, output, _| {
            rows.write_profile(&mut start_values(output, "set"), index)
        });
    }

    fn edit_issue(&mut self, model: &mut Model, team: usize, number: u32) {
        let assignee = self.rows.draw_assignee(model.get_team(team));
        let assignee_id = assignee.map(|user| model.get_team(team).get_id(user));
        match self.rows.random.random_range(0..10) {
            0..6 => self.advance_issue(model, team, number),
            6..8 => self.update_issue(model, team, number, |_, row, issue| {
                issue.assignee = assignee;
                row.write_value("assignee_id", assignee_id);
            }),
            8 => self.update_issue(model, team, number, |rows, row, issue| {
                issue.priority = rows.draw_priority();
                row.write_value("priority", issue.priority);
            }),
            _ => self.replace_title(model, team, number),
        }
    }

    /// Moves an open issue to the next open status.
    fn advance_issue(&mut self, model: &mut Model, team: usize, number: u32) {
        self.set_status(model, team, number, |status| Status::OPEN[(status as usize + 1) % Status::OPEN.len()]);
    }

    fn set_status(&mut self, model: &mut Model, team: usize, number: u32, map_status: impl FnOnce(Status) -> Status) {
        self.update_issue(model, team, number, |_, row, issue| {
            issue.status = map_status(issue.status);
            row.write_value("status", issue.status.get_name());
        });
    }

    fn swap_open_and_closed_issue(&mut self, model: &mut Model, target: Target, open_number: u32) {
        let closed_numbers = model.get_team(target.team).list_closed_issues(target.project);
        let closed_number = *closed_numbers.choose(&mut self.rows.random).expect("every project has a closed issue");
        let status = self.rows.draw_open_status();
        self.set_status(model, target.team, closed_number, |_| status);
        self.set_status(model, target.team, open_number, |_| Status::Done);
    }

    /// Adds a comment to `issue_number`, and deletes the oldest comment of a random open issue that has one.
    fn replace_comment(&mut self, model: &mut Model, target: Target, issue_number: u32) {
        self.insert_comment(model, target.team, issue_number);
        let has_comments = |number: &u32| !model.get_team(target.team).list_comments(*number).is_empty();
        let other_number = (0..8).map(|_| self.choose_open_issue(model, target)).find(has_comments);
        self.delete_oldest_comment(model, target.team, other_number.unwrap_or(issue_number));
    }

    /// Deletes an issue with its comments and associations, and creates one with as many comments.
    fn replace_issue(&mut self, model: &mut Model, Target { team, project, .. }: Target, number: u32) {
        let change = self.insert_issue(model, team, project);
        let new_number = change.get_issue_number().expect("the change inserts an issue");
        for _ in 0..model.get_team(team).list_comments(number).len() {
            self.insert_comment(model, team, new_number);
            self.delete_oldest_comment(model, team, number);
        }
        let associations = self.rows.draw_associations(model.get_team(team));
        self.set_associations(model, team, new_number, associations);
        self.set_associations(model, team, number, BTreeSet::new());
        let change = Change::Issue { number, issue: None };
        self.write_operation(model, team, "delete", Table::Issues, Some(number), |_, _, _| change);
    }

    /// Moves the open issue `number` to another project of its team, and an open issue of that project to `target`.
    fn exchange_projects(&mut self, model: &mut Model, target: Target, number: u32) {
        let project_count = model.get_team(target.team).get_project_count();
        let other_project = (target.project + self.rows.random.random_range(1..project_count)) % project_count;
        let other_number = self.choose_open_issue(model, Target { project: other_project, ..target });
        self.set_project(model, target.team, number, other_project);
        self.set_project(model, target.team, other_number, target.project);
    }

    fn set_project(&mut self, model: &mut Model, team: usize, number: u32, project: u16) {
        let project_id = model.get_team(team).get_id(project);
        self.update_issue(model, team, number, |_, row, issue| {
            issue.project = project;
            row.write_value("project_id", project_id);
        });
    }

    /// Deletes and inserts rows until `associations` are the labels and watchers of `issue_number`.
    fn set_associations(
        &mut self,
        model: &mut Model,
        team: usize,
        issue_number: u32,
        associations: BTreeSet<Association>,
    ) {
        let previous_associations =
            BTreeSet::from_iter(model.get_team(team).list_associations(issue_number).iter().copied());
        for &association in previous_associations.difference(&associations) {
            self.write_operation(model, team, "delete", association.get_table(), None, |_, output, model| {
                write_association(&mut start_values(output, "key"), model.get_team(team), issue_number, association);
                Change::DeleteAssociation { issue_number, association }
            });
        }
        for &association in associations.difference(&previous_associations) {
            self.write_operation(model, team, "insert", association.get_table(), None, |_, output, model| {
                write_association(&mut start_values(output, "row"), model.get_team(team), issue_number, association);
                Change::InsertAssociation { issue_number, association }
            });
        }
    }

    fn insert_comment(&mut self, model: &mut Model, team: usize, issue_number: u32) {
        self.write_operation(model, team, "insert", Table::Comments, None, |rows, output, model| {
            rows.write_comment(&mut start_values(output, "row"), model.get_team_mut(team), issue_number)
        });
    }

    fn delete_oldest_comment(&mut self, model: &mut Model, team: usize, issue_number: u32) {
        let number = model.get_team(team).list_comments(issue_number)[0].number;
        let change = Change::DeleteComment { issue_number, number };
        self.write_operation(model, team, "delete", Table::Comments, Some(number), |_, _, _| change);
    }

    fn update_issue(
        &mut self,
        model: &mut Model,
        team: usize,
        number: u32,
        set_columns: impl FnOnce(&mut RowGenerator, &mut RowWriter<'_>, &mut Issue),
    ) {
        let mut issue = *model.get_team(team).get_issue(number).expect("the updated issue exists");
        self.write_operation(model, team, "update", Table::Issues, Some(number), |rows, output, _| {
            set_columns(rows, &mut start_values(output, "set"), &mut issue);
            Change::Issue { number, issue: Some(issue) }
        });
    }

    /// Writes one operation, whose values come from `write_values`, and applies the change that it returns.
    fn write_operation(
        &mut self,
        model: &mut Model,
        team: usize,
        kind: &str,
        table: Table,
        key_number: Option<u32>,
        write_values: impl FnOnce(&mut RowGenerator, &mut Vec<u8>, &mut Model) -> Change,
    ) -> Change {
        let output = &mut self.operations;
        let separator = if output.is_empty() { "" } else { "," };
        for text in [separator, r#"{"op":""#, kind, r#"","table":""#, table.get_name(), "\""] {
            output.extend_from_slice(text.as_bytes());
        }
        if let Some(number) = key_number {
            start_values(output, "key").write_value("id", model.get_team(team).get_id(number));
        }
        let change = write_values(&mut self.rows, output, model);
        output.push(b'}');
        model.apply_change(team, change);
        change
    }
}

/// Starts the object member `name` of an operation.
fn start_values<'a>(output: &'a mut Vec<u8>, name: &str) -> RowWriter<'a> {
    for text in [",\"", name, "\":"] {
        output.extend_from_slice(text.as_bytes());
    }
    RowWriter::new(output, true)
}

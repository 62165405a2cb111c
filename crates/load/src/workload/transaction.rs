//! The transaction mix. Each operation is applied to the model as it is written, so it is valid at its turn.
//!
//! The mix averages 3 rows, half of it spans streams, and every insert is paired with a delete in the same project, so
//! result sizes stay constant over a run of any length.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::rows::{RowGenerator, RowWriter};
use super::text::TextKind;
use crate::model::{Change, Issue, Model, Status, Table};

/// The share of people's commits that edit a profile.
const PROFILE_EDIT_SHARE: f64 = 0.01;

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
    pub fn new(random: SmallRng) -> Self {
        Self { rows: RowGenerator::new(random), operations: Vec::new() }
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
            _ => self.update_issue(model, team, number, |rows, row, issue| {
                issue.title = rows.write_text(row, "title", TextKind::Title);
            }),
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

    /// Deletes an issue with its comments, and creates one with as many comments.
    fn replace_issue(&mut self, model: &mut Model, Target { team, project, .. }: Target, number: u32) {
        let status = self.rows.draw_open_status();
        let change = self.write_operation(model, team, "insert", Table::Issues, None, |rows, output, model| {
            rows.write_issue(&mut start_values(output, "row"), model.get_team_mut(team), project, status)
        });
        for _ in 0..model.get_team(team).list_comments(number).len() {
            self.insert_comment(model, team, change.get_issue_number().expect("the change inserts an issue"));
            self.delete_oldest_comment(model, team, number);
        }
        let change = Change::Issue { number, issue: None };
        self.write_operation(model, team, "delete", Table::Issues, Some(number), |_, _, _| change);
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

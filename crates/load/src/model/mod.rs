//! The expected content of the database for one shard, with enough undo information to evaluate views in the past.
//!
//! Transactions are applied when they are generated, before the primary has seen them, and are numbered in that order
//! from 1. The state at sequence 0 is the bulk-loaded data.

mod digest;
mod query;
mod team;

use std::collections::VecDeque;

use rustc_hash::FxHashSet;

pub use digest::{Digest, ValueHash};
pub use query::View;
pub use team::{Change, Comment, Issue, Status, Table, Team, User};

/// The number of a transaction within its shard.
pub type Sequence = u64;

/// What the changes of one transaction touched. Teams are given by index.
#[derive(Default)]
pub struct WriteSet {
    /// The table of each changed row.
    pub rows: Vec<(usize, Table)>,
    /// The views that may have changed, except through a profile.
    pub views: Vec<(usize, View)>,
}

#[derive(Default)]
struct UndoLog {
    /// The inverse of each retained change, oldest first.
    changes: VecDeque<(Sequence, Change)>,
    last_sequence: Sequence,
}

pub struct Model {
    teams: Vec<Team>,
    undo_logs: Vec<UndoLog>,
    /// The last finished transaction.
    sequence: Sequence,
    /// States at and after this sequence can be restored.
    retained_sequence: Sequence,
    write_set: WriteSet,
}

impl Model {
    pub fn new(teams: Vec<Team>) -> Self {
        let undo_logs = teams.iter().map(|_| UndoLog::default()).collect();
        Self { teams, undo_logs, sequence: 0, retained_sequence: 0, write_set: WriteSet::default() }
    }

    pub fn get_sequence(&self) -> Sequence {
        self.sequence
    }

    pub fn get_team_count(&self) -> usize {
        self.teams.len()
    }

    pub fn get_team(&self, team: usize) -> &Team {
        &self.teams[team]
    }

    /// Returns a team for allocating numbers. Its rows must be changed through `apply_change`.
    pub fn get_team_mut(&mut self, team: usize) -> &mut Team {
        &mut self.teams[team]
    }

    /// Returns the last transaction that changed `team`.
    pub fn get_last_change(&self, team: usize) -> Sequence {
        self.undo_logs[team].last_sequence
    }

    /// Allows discarding the undo information for the states before `sequence`.
    pub fn set_retained_sequence(&mut self, sequence: Sequence) {
        self.retained_sequence = sequence;
    }

    /// Applies one change of the current transaction.
    pub fn apply_change(&mut self, team: usize, change: Change) {
        self.add_affected_views(team, change);
        let inverse = self.teams[team].apply_change(change);
        self.add_affected_views(team, change);
        self.write_set.rows.push((team, change.get_table()));
        let undo_log = &mut self.undo_logs[team];
        while undo_log.changes.pop_front_if(|(sequence, _)| *sequence <= self.retained_sequence).is_some() {}
        undo_log.last_sequence = self.sequence + 1;
        undo_log.changes.push_back((self.sequence + 1, inverse));
    }

    fn add_affected_views(&mut self, team: usize, change: Change) {
        let Some(number) = change.get_issue_number() else { return };
        if let Some(issue) = self.teams[team].get_issue(number) {
            self.write_set.views.extend(View::iterate_for_issue(number, *issue).map(|view| (team, view)));
        }
    }

    /// Ends the current transaction, which gets the next sequence.
    pub fn finish_transaction(&mut self) -> WriteSet {
        self.sequence += 1;
        let mut write_set = std::mem::take(&mut self.write_set);
        write_set.views.sort_unstable();
        write_set.views.dedup();
        write_set
    }

    /// Restores the state at `sequence`, by applying the inverse changes as part of the current transaction.
    pub fn revert_to(&mut self, sequence: Sequence) {
        for team in 0..self.teams.len() {
            for (_, inverse) in self.list_inverse_changes(team, sequence) {
                self.apply_change(team, inverse);
            }
        }
    }

    /// Returns the digest of `view` at `first_sequence`, followed by its digest after each transaction that changed it.
    pub fn evaluate_history(
        &mut self,
        team: usize,
        view: View,
        first_sequence: Sequence,
    ) -> VecDeque<(Sequence, Digest)> {
        let mut changes = self.list_inverse_changes(team, first_sequence);
        let team = &mut self.teams[team];
        retain_changes_of_view(&mut changes, team, view);
        changes.iter_mut().for_each(|(_, change)| *change = team.apply_change(*change));
        changes.reverse();
        let mut history = VecDeque::from([(first_sequence, team.evaluate_view(view))]);
        for transaction in changes.chunk_by(|left, right| left.0 == right.0) {
            for (_, change) in transaction {
                team.apply_change(*change);
            }
            let digest = team.evaluate_view(view);
            if history[history.len() - 1].1 != digest {
                history.push_back((transaction[0].0, digest));
            }
        }
        history
    }

    /// Returns the inverses of the changes to `team` after `sequence`, newest first.
    fn list_inverse_changes(&self, team: usize, sequence: Sequence) -> Vec<(Sequence, Change)> {
        assert!(sequence >= self.retained_sequence, "sequence {sequence} is below {}", self.retained_sequence);
        self.undo_logs[team].changes.iter().rev().take_while(|entry| entry.0 > sequence).copied().collect()
    }
}

/// Keeps the inverse `changes` of users, and of the issues that `view` can depend on now or after any of them. Changes of
/// different issues commute, so the others need not be undone to evaluate `view`.
fn retain_changes_of_view(changes: &mut Vec<(Sequence, Change)>, team: &Team, view: View) {
    let is_in_view = |number, issue: &Issue| View::iterate_for_issue(number, *issue).any(|other| other == view);
    let get_former_number = |&(_, change): &(Sequence, Change)| match change {
        Change::Issue { number, issue: Some(issue) } if is_in_view(number, &issue) => Some(number),
        _ => None,
    };
    let former_numbers: FxHashSet<u32> = changes.iter().filter_map(get_former_number).collect();
    let is_relevant = |number| match view {
        View::IssueDetail { issue_number } => number == issue_number,
        _ => former_numbers.contains(&number) || team.get_issue(number).is_some_and(|issue| is_in_view(number, issue)),
    };
    changes.retain(|(_, change)| change.get_issue_number().is_none_or(is_relevant));
}

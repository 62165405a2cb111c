//! The expected content of the database for one shard, with enough undo information to evaluate views in the past.
//!
//! Transactions are applied when they are generated, before the primary has seen them, and are numbered in that order
//! from 1. The state at sequence 0 is the bulk-loaded data.

mod association;
mod digest;
mod page;
mod query;
mod team;

use std::collections::VecDeque;
use std::ops::RangeFrom;

use rustc_hash::FxHashSet;

pub use association::{Association, LABEL_COUNT, format_label_name};
pub use digest::{Digest, ValueHash};
pub use page::{PAGED_PROJECT, Page, PageRange, SEARCH_TERM_COUNT, format_search_term};
pub use query::View;
pub use team::{Change, Comment, Issue, Status, Table, Team, User};

/// The number of a transaction within its shard.
pub type Sequence = u64;

/// The digest of a view from each sequence on.
pub type History = VecDeque<(Sequence, Digest)>;

/// Among the rows of this many pages, the history of a page is tried first.
const PAGE_HISTORY_WIDTH: usize = 10;

/// What the changes of one transaction touched. Teams are given by index.
#[derive(Default)]
pub struct WriteSet {
    /// The table of each changed row.
    pub rows: Vec<(usize, Table)>,
    /// The views that may have changed, except through a profile, and except pages.
    pub views: Vec<(usize, View)>,
    /// The former and the new states of the changed issues of a paged project, with their numbers.
    pub paged_issues: Vec<(u32, Issue)>,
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
            let watchers = self.teams[team].list_associations(number).iter().filter_map(|entry| entry.get_watcher());
            self.write_set.views.extend(watchers.map(|user| (team, View::WatchedIssues { user })));
            if matches!(change, Change::Issue { .. }) && self.teams[team].is_project_paged(issue.project) {
                self.write_set.paged_issues.push((number, *issue));
            }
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
            let changes = self.undo_logs[team].changes.range(self.find_inverse_changes(team, sequence));
            for (_, inverse) in Vec::from_iter(changes.rev().copied()) {
                self.apply_change(team, inverse);
            }
        }
    }

    /// Returns the digest of `view` at `first_sequence`, followed by its digest after each transaction that changed it.
    pub fn evaluate_history(&mut self, team: usize, view: View, first_sequence: Sequence) -> History {
        let changes = self.find_inverse_changes(team, first_sequence);
        let changes = &self.undo_logs[team].changes.make_contiguous()[changes];
        let team = &mut self.teams[team];
        let is_in_view = |number, issue: &Issue| View::iterate_for_issue(number, *issue).any(|other| other == view);
        let changes = match view {
            View::Page(page) => return evaluate_page_history(team, page, changes, first_sequence),
            View::IssueDetail { issue_number } => select_changes(changes, |number| number == issue_number),
            View::WatchedIssues { user } => select_changes_of_watcher(changes, team, user),
            View::Board { project } | View::StatusCounts { project } => {
                let numbers = team.list_open_issues(project).iter().chain(team.list_closed_issues(project));
                select_changes_of_view(changes, numbers.copied(), is_in_view)
            }
            View::MyIssues { user } | View::Inbox { user } => {
                select_changes_of_view(changes, team.issues_by_assignee[usize::from(user)].iter().copied(), is_in_view)
            }
        };
        replay_changes(team, changes, first_sequence, |team| team.evaluate_view(view))
    }

    /// Returns the indexes in the undo log of `team` of the changes after `sequence`.
    fn find_inverse_changes(&self, team: usize, sequence: Sequence) -> RangeFrom<usize> {
        assert!(sequence >= self.retained_sequence, "sequence {sequence} is below {}", self.retained_sequence);
        self.undo_logs[team].changes.partition_point(|entry| entry.0 <= sequence)..
    }
}

/// Undoes the inverse `changes`, which start with the newest, and calls `evaluate` then and after redoing each transaction.
fn replay_changes(
    team: &mut Team,
    mut changes: Vec<(Sequence, Change)>,
    first_sequence: Sequence,
    mut evaluate: impl FnMut(&Team) -> Digest,
) -> History {
    changes.iter_mut().for_each(|(_, change)| *change = team.apply_change(*change));
    changes.reverse();
    let mut history = VecDeque::from([(first_sequence, evaluate(team))]);
    for transaction in changes.chunk_by(|left, right| left.0 == right.0) {
        for (_, change) in transaction {
            team.apply_change(*change);
        }
        let digest = evaluate(team);
        if history[history.len() - 1].1 != digest {
            history.push_back((transaction[0].0, digest));
        }
    }
    history
}

/// Replays only the issues near the page, since a transaction may have changed the whole project. That is exact if the
/// page never extends beyond them.
fn evaluate_page_history(
    team: &mut Team,
    page: Page,
    changes: &[(Sequence, Change)],
    first_sequence: Sequence,
) -> History {
    let near_range = team.widen_page(page, PAGE_HISTORY_WIDTH);
    let mut replay_range = |range: PageRange| {
        let changes = select_changes_of_view(changes, team.iterate_page_range(range), |number, issue| {
            range.contains_issue(number, issue)
        });
        let mut is_exact = true;
        let history = replay_changes(team, changes, first_sequence, |team| {
            let (digest, page_range) = team.evaluate_page(page);
            is_exact &= page_range.last_key <= range.last_key;
            digest
        });
        is_exact.then_some(history)
    };
    let history = replay_range(near_range).or_else(|| replay_range(PageRange::create_unbounded(page)));
    history.expect("no page extends beyond an unbounded range")
}

/// Returns the inverse `changes` of users, and of the issues that are in the view now or satisfy `is_in_view` after any of them. Changes
/// of different issues commute, so the others need not be undone to evaluate the view.
fn select_changes_of_view(
    changes: &[(Sequence, Change)],
    present_numbers: impl Iterator<Item = u32>,
    is_in_view: impl Fn(u32, &Issue) -> bool,
) -> Vec<(Sequence, Change)> {
    let get_former_number = |&(_, change): &(Sequence, Change)| match change {
        Change::Issue { number, issue: Some(issue) } if is_in_view(number, &issue) => Some(number),
        _ => None,
    };
    let numbers: FxHashSet<u32> = changes.iter().filter_map(get_former_number).chain(present_numbers).collect();
    select_changes(changes, |number| numbers.contains(&number))
}

/// Returns the inverse `changes` of the issues that `user` watches now or after any of them.
fn select_changes_of_watcher(changes: &[(Sequence, Change)], team: &Team, user: u16) -> Vec<(Sequence, Change)> {
    let watcher = Association::Watcher { user };
    let get_former_number = |&(_, change): &(Sequence, Change)| match change {
        Change::InsertAssociation { issue_number, association } if association == watcher => Some(issue_number),
        _ => None,
    };
    let former_numbers: FxHashSet<u32> = changes.iter().filter_map(get_former_number).collect();
    select_changes(changes, |number| {
        former_numbers.contains(&number) || team.list_associations(number).contains(&watcher)
    })
}

/// Reverses the order, so that the newest change is first.
fn select_changes(changes: &[(Sequence, Change)], is_issue_selected: impl Fn(u32) -> bool) -> Vec<(Sequence, Change)> {
    changes
        .iter()
        .rev()
        .filter(|(_, change)| change.get_issue_number().is_none_or(&is_issue_selected))
        .copied()
        .collect()
}

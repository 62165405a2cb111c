//! The rows of one team. Users and projects are identified by their index, issues and comments by their number.

use rustc_hash::FxHashMap;

use super::association::{Association, Associations};
use super::digest::ValueHash;
use super::page::{PAGED_PROJECT, SortedIssues};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Users,
    Issues,
    Comments,
    // Only the normalized schema has the following tables.
    Memberships,
    Projects,
    Labels,
    IssueLabels,
    Watchers,
}

impl Table {
    pub const ALL: [Self; 8] = [
        Self::Users,
        Self::Issues,
        Self::Comments,
        Self::Memberships,
        Self::Projects,
        Self::Labels,
        Self::IssueLabels,
        Self::Watchers,
    ];

    pub fn get_name(self) -> &'static str {
        ["users", "issues", "comments", "memberships", "projects", "labels", "issue_labels", "watchers"][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Status {
    Backlog,
    Todo,
    Active,
    Blocked,
    Review,
    Done,
}

impl Status {
    pub const OPEN: [Self; 5] = [Self::Backlog, Self::Todo, Self::Active, Self::Blocked, Self::Review];
    pub const NAMES: [&str; 6] = ["backlog", "todo", "active", "blocked", "review", "done"];

    pub fn get_name(self) -> &'static str {
        Self::NAMES[self as usize]
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct User {
    pub display_name: ValueHash,
    pub avatar_url: ValueHash,
}

#[derive(Clone, Copy, Debug)]
pub struct Issue {
    pub project: u16,
    pub assignee: Option<u16>,
    pub title: ValueHash,
    /// The term that the title ends in, in a team with a paged project.
    pub search_term: u16,
    pub status: Status,
    pub priority: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct Comment {
    pub number: u32,
    pub author: u16,
    pub body: ValueHash,
}

/// A change of one row. An issue exists before its comments and associations are inserted, and until they are deleted.
#[derive(Clone, Copy, Debug)]
pub enum Change {
    User { index: u16, user: User },
    Issue { number: u32, issue: Option<Issue> },
    InsertComment { issue_number: u32, comment: Comment },
    DeleteComment { issue_number: u32, number: u32 },
    InsertAssociation { issue_number: u32, association: Association },
    DeleteAssociation { issue_number: u32, association: Association },
}

impl Change {
    pub fn get_table(self) -> Table {
        match self {
            Self::User { .. } => Table::Users,
            Self::Issue { .. } => Table::Issues,
            Self::InsertComment { .. } | Self::DeleteComment { .. } => Table::Comments,
            Self::InsertAssociation { association, .. } | Self::DeleteAssociation { association, .. } => {
                association.get_table()
            }
        }
    }

    pub fn get_issue_number(self) -> Option<u32> {
        match self {
            Self::User { .. } => None,
            Self::Issue { number, .. } => Some(number),
            Self::InsertComment { issue_number, .. }
            | Self::DeleteComment { issue_number, .. }
            | Self::InsertAssociation { issue_number, .. }
            | Self::DeleteAssociation { issue_number, .. } => Some(issue_number),
        }
    }
}

pub(super) struct IssueEntry {
    pub issue: Issue,
    /// In ascending order of number.
    pub comments: Vec<Comment>,
}

#[derive(Clone, Default)]
struct ProjectIssues {
    open_numbers: Vec<u32>,
    closed_numbers: Vec<u32>,
}

pub struct Team {
    pub id: u64,
    id_stride: u64,
    id_offset: u64,
    /// Never decreases, so a row that a rewind discarded does not share its id with a later one.
    next_number: u32,
    pub(super) users: Vec<User>,
    pub(super) issues: FxHashMap<u32, IssueEntry>,
    pub(super) issues_by_assignee: Vec<Vec<u32>>,
    issues_by_project: Vec<ProjectIssues>,
    /// `None` unless the team has a paged project.
    pub(super) sorted_issues: Option<Box<SortedIssues>>,
    /// `None` unless the schema is normalized.
    pub(super) associations: Option<Box<Associations>>,
}

impl Team {
    pub fn new(id: u64, id_stride: u64, id_offset: u64, user_count: usize, project_count: usize) -> Self {
        Self {
            id,
            id_stride,
            id_offset,
            next_number: 0,
            users: vec![User::default(); user_count],
            issues: FxHashMap::default(),
            issues_by_assignee: vec![Vec::new(); user_count],
            issues_by_project: vec![ProjectIssues::default(); project_count],
            sorted_issues: None,
            associations: None,
        }
    }

    /// Makes `PAGED_PROJECT` a paged project. It must have no issue yet.
    pub fn enable_pages(&mut self) {
        self.sorted_issues = Some(Box::default());
    }

    /// Gives the team the labels, watchers and guards of the normalized schema.
    pub fn enable_normalized_schema(&mut self) {
        self.associations = Some(Box::new(Associations::new(self.id, self.users.len())));
    }

    pub fn is_normalized(&self) -> bool {
        self.associations.is_some()
    }

    pub fn is_project_paged(&self, project: u16) -> bool {
        project == PAGED_PROJECT && self.sorted_issues.is_some()
    }

    /// Returns the database id of this team's user, project, label, issue or comment `number`. Ids increase with numbers.
    pub fn get_id(&self, number: impl Into<u64>) -> u64 {
        number.into() * self.id_stride + self.id_offset + self.id
    }

    pub fn allocate_number(&mut self) -> u32 {
        self.next_number += 1;
        self.next_number
    }

    pub fn get_user_count(&self) -> u16 {
        self.users.len() as u16
    }

    pub fn get_project_count(&self) -> u16 {
        self.issues_by_project.len() as u16
    }

    pub fn list_associations(&self, issue_number: u32) -> &[Association] {
        self.associations.as_ref().map_or(&[], |associations| associations.list_for_issue(issue_number))
    }

    pub fn get_issue(&self, number: u32) -> Option<&Issue> {
        self.issues.get(&number).map(|entry| &entry.issue)
    }

    pub fn list_comments(&self, issue_number: u32) -> &[Comment] {
        self.issues.get(&issue_number).map_or(&[], |entry| &entry.comments)
    }

    pub fn list_open_issues(&self, project: u16) -> &[u32] {
        &self.issues_by_project[usize::from(project)].open_numbers
    }

    pub fn list_closed_issues(&self, project: u16) -> &[u32] {
        &self.issues_by_project[usize::from(project)].closed_numbers
    }

    pub fn iterate_issue_numbers(&self) -> impl Iterator<Item = u32> {
        self.issues_by_project
            .iter()
            .flat_map(|issues| issues.open_numbers.iter().chain(&issues.closed_numbers))
            .copied()
    }

    /// Applies `change` and returns the change that reverts it.
    pub fn apply_change(&mut self, change: Change) -> Change {
        match change {
            Change::User { index, user } => {
                Change::User { index, user: std::mem::replace(&mut self.users[usize::from(index)], user) }
            }
            Change::Issue { number, issue } => Change::Issue { number, issue: self.replace_issue(number, issue) },
            Change::InsertComment { issue_number, comment } => {
                let comments = self.get_comments_mut(issue_number);
                comments.insert(comments.partition_point(|other| other.number < comment.number), comment);
                Change::DeleteComment { issue_number, number: comment.number }
            }
            Change::DeleteComment { issue_number, number } => {
                let comments = self.get_comments_mut(issue_number);
                let comment = comments.remove(comments.partition_point(|other| other.number < number));
                Change::InsertComment { issue_number, comment }
            }
            Change::InsertAssociation { issue_number, association } => {
                self.get_associations_mut().insert_association(issue_number, association);
                Change::DeleteAssociation { issue_number, association }
            }
            Change::DeleteAssociation { issue_number, association } => {
                self.get_associations_mut().delete_association(issue_number, association);
                Change::InsertAssociation { issue_number, association }
            }
        }
    }

    fn get_associations_mut(&mut self) -> &mut Associations {
        self.associations.as_mut().expect("only the normalized schema has associations")
    }

    fn get_comments_mut(&mut self, issue_number: u32) -> &mut Vec<Comment> {
        &mut self.issues.get_mut(&issue_number).expect("a comment's issue exists").comments
    }

    fn replace_issue(&mut self, number: u32, issue: Option<Issue>) -> Option<Issue> {
        let (previous_issue, comments) = self.issues.remove(&number).map(|entry| (entry.issue, entry.comments)).unzip();
        let get_index_keys = |issue: Issue| (issue.project, issue.status == Status::Done, issue.assignee);
        if previous_issue.map(get_index_keys) != issue.map(get_index_keys) {
            let find_index = |numbers: &[u32]| numbers.partition_point(|other| *other < number);
            if let Some(previous_issue) = previous_issue {
                self.update_indexes(previous_issue, |numbers| _ = numbers.remove(find_index(numbers)));
            }
            if let Some(issue) = issue {
                self.update_indexes(issue, |numbers| numbers.insert(find_index(numbers), number));
            }
        }
        if let Some(sorted_issues) = &mut self.sorted_issues {
            sorted_issues.replace_issue(number, previous_issue, issue);
        }
        if let Some(issue) = issue {
            self.issues.insert(number, IssueEntry { issue, comments: comments.unwrap_or_default() });
        }
        previous_issue
    }

    /// Calls `update_index` with each index entry of `issue`. Entries are sorted, so reverting a change restores them.
    fn update_indexes(&mut self, issue: Issue, update_index: impl Fn(&mut Vec<u32>)) {
        let issues = &mut self.issues_by_project[usize::from(issue.project)];
        update_index(if issue.status == Status::Done { &mut issues.closed_numbers } else { &mut issues.open_numbers });
        if let Some(assignee) = issue.assignee {
            update_index(&mut self.issues_by_assignee[usize::from(assignee)]);
        }
    }
}

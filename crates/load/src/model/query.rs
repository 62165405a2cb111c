//! The queries of Wuxi Boards, written by hand. Each is recomputed from the team's rows, never incrementally.

use std::cmp::Reverse;

use serde_json::value::RawValue;

use super::association::Associations;
use super::digest::{Digest, ValueHash};
use super::page::Page;
use super::team::{Issue, IssueEntry, Status, Team};

const BOARD_ROW_COUNT_MAX: usize = 500;
const INBOX_ROW_COUNT_MAX: usize = 20;

/// One query with its parameter, within one team.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum View {
    Board { project: u16 },
    StatusCounts { project: u16 },
    IssueDetail { issue_number: u32 },
    MyIssues { user: u16 },
    Inbox { user: u16 },
    WatchedIssues { user: u16 },
    Page(Page),
}

impl View {
    /// The queries of the default workload, and the one that the normalized schema adds.
    pub const QUERY_NAMES: [&str; 6] =
        ["board", "status_counts", "issue_detail", "my_issues", "inbox", "watched_issues"];

    pub fn get_query_name(self) -> &'static str {
        match self {
            Self::Page(page) => Page::QUERY_NAMES[page.get_query_index()],
            _ => Self::QUERY_NAMES[self.get_query_index()],
        }
    }

    /// Returns the index of the view's query in `QUERY_NAMES`, which those of pages follow.
    pub fn get_query_index(self) -> usize {
        match self {
            Self::Board { .. } => 0,
            Self::StatusCounts { .. } => 1,
            Self::IssueDetail { .. } => 2,
            Self::MyIssues { .. } => 3,
            Self::Inbox { .. } => 4,
            Self::WatchedIssues { .. } => 5,
            Self::Page(page) => Self::QUERY_NAMES.len() + page.get_query_index(),
        }
    }

    /// Returns the `params` of a subscription. The team and the user come from the token.
    pub fn format_params(self, team: &Team) -> Box<RawValue> {
        let json = match self {
            Self::Board { project } | Self::StatusCounts { project } => {
                format!(r#"{{"project_id":{}}}"#, team.get_id(project))
            }
            Self::IssueDetail { issue_number } => format!(r#"{{"issue_id":{}}}"#, team.get_id(issue_number)),
            Self::MyIssues { .. } | Self::Inbox { .. } | Self::WatchedIssues { .. } => "{}".to_owned(),
            Self::Page(page) => page.create_params(team).to_string(),
        };
        RawValue::from_string(json).expect("the parameters are valid JSON")
    }

    /// Returns the views whose result can depend on `issue`, its comments or its labels, except pages and watched issues.
    pub(super) fn iterate_for_issue(
        issue_number: u32,
        Issue { project, assignee, .. }: Issue,
    ) -> impl Iterator<Item = Self> {
        let assignee_views = assignee.into_iter().flat_map(|user| [Self::MyIssues { user }, Self::Inbox { user }]);
        [Self::Board { project }, Self::StatusCounts { project }, Self::IssueDetail { issue_number }]
            .into_iter()
            .chain(assignee_views)
    }
}

impl Team {
    pub fn evaluate_view(&self, view: View) -> Digest {
        match view {
            View::Board { project } => match &self.associations {
                None => hash_rows(self.evaluate_board(project), true),
                Some(associations) => hash_rows(self.evaluate_labeled_board(project, associations), true),
            },
            View::StatusCounts { project } => hash_rows(self.evaluate_status_counts(project), false),
            View::IssueDetail { issue_number } if self.is_normalized() && self.get_issue(issue_number).is_none() => {
                Digest::FORBIDDEN
            }
            View::IssueDetail { issue_number } => hash_rows(self.evaluate_issue_detail(issue_number), true),
            View::MyIssues { user } => hash_rows(self.evaluate_my_issues(user), true),
            View::Inbox { user } => hash_rows(self.evaluate_inbox(user), true),
            View::WatchedIssues { user } => hash_rows(self.evaluate_watched_issues(user), true),
            View::Page(page) => self.evaluate_page(page).0,
        }
    }

    fn evaluate_board(&self, project: u16) -> Vec<[ValueHash; 7]> {
        self.iterate_board_issues(project).map(|(number, entry)| self.create_board_row(number, entry)).collect()
    }

    fn evaluate_labeled_board(&self, project: u16, associations: &Associations) -> Vec<[ValueHash; 8]> {
        let create_row = |(number, entry): (u32, &IssueEntry)| {
            let [id, title, status, priority, name, avatar_url, comment_count] = self.create_board_row(number, entry);
            [id, title, status, priority, name, avatar_url, comment_count, associations.hash_label_names(number)]
        };
        self.iterate_board_issues(project).map(create_row).collect()
    }

    fn iterate_board_issues(&self, project: u16) -> impl Iterator<Item = (u32, &IssueEntry)> {
        self.sort_open_issues(self.list_open_issues(project)).take(BOARD_ROW_COUNT_MAX)
    }

    fn create_board_row(&self, number: u32, IssueEntry { issue, comments }: &IssueEntry) -> [ValueHash; 7] {
        let assignee = issue.assignee.map(|user| self.users[usize::from(user)]);
        [
            self.hash_id(number),
            issue.title,
            ValueHash::from_text(issue.status.get_name()),
            ValueHash::from_integer(issue.priority.into()),
            assignee.map_or(ValueHash::NULL, |user| user.display_name),
            assignee.map_or(ValueHash::NULL, |user| user.avatar_url),
            ValueHash::from_integer(comments.len() as u64),
        ]
    }

    fn evaluate_status_counts(&self, project: u16) -> Vec<[ValueHash; 2]> {
        let mut counts = [0; Status::NAMES.len()];
        counts[Status::Done as usize] = self.list_closed_issues(project).len() as u64;
        for number in self.list_open_issues(project) {
            counts[self.issues[number].issue.status as usize] += 1;
        }
        let groups = Status::NAMES.into_iter().zip(counts).filter(|(_, count)| *count > 0);
        groups.map(|(name, count)| [ValueHash::from_text(name), ValueHash::from_integer(count)]).collect()
    }

    fn evaluate_issue_detail(&self, issue_number: u32) -> Vec<[ValueHash; 4]> {
        let Some(IssueEntry { issue, comments }) = self.issues.get(&issue_number) else { return Vec::new() };
        if comments.is_empty() {
            return vec![[issue.title, ValueHash::NULL, ValueHash::NULL, ValueHash::NULL]];
        }
        let newest_comments = comments.iter().rev().take(50);
        newest_comments
            .map(|comment| [issue.title, self.hash_id(comment.number), comment.body, self.get_name(comment.author)])
            .collect()
    }

    fn evaluate_my_issues(&self, user: u16) -> Vec<[ValueHash; 5]> {
        let create_row = |(number, IssueEntry { issue, .. }): (u32, &IssueEntry)| {
            let status = ValueHash::from_text(issue.status.get_name());
            let priority = ValueHash::from_integer(issue.priority.into());
            [self.hash_id(number), self.hash_id(issue.project), issue.title, status, priority]
        };
        self.sort_open_issues(&self.issues_by_assignee[usize::from(user)]).take(50).map(create_row).collect()
    }

    fn evaluate_inbox(&self, user: u16) -> Vec<[ValueHash; 4]> {
        let mut matches = Vec::with_capacity(128);
        for number in &self.issues_by_assignee[usize::from(user)] {
            let IssueEntry { issue, comments } = &self.issues[number];
            matches.extend(
                comments.iter().filter(|comment| comment.author != user).map(|comment| (*comment, issue.title)),
            );
        }
        if matches.len() > INBOX_ROW_COUNT_MAX {
            matches.select_nth_unstable_by_key(INBOX_ROW_COUNT_MAX, |(comment, _)| Reverse(comment.number));
            matches.truncate(INBOX_ROW_COUNT_MAX);
        }
        matches.sort_unstable_by_key(|(comment, _)| Reverse(comment.number));
        matches
            .into_iter()
            .map(|(comment, title)| [self.hash_id(comment.number), title, comment.body, self.get_name(comment.author)])
            .collect()
    }

    fn evaluate_watched_issues(&self, user: u16) -> Vec<[ValueHash; 4]> {
        let associations = self.associations.as_ref().expect("only the normalized schema has watchers");
        let create_row = |number: &u32| {
            let IssueEntry { issue, comments } = &self.issues[number];
            let status = ValueHash::from_text(issue.status.get_name());
            [self.hash_id(*number), issue.title, status, ValueHash::from_integer(comments.len() as u64)]
        };
        associations.get_watched_issues(user).iter().rev().take(50).map(create_row).collect()
    }

    /// Returns the open issues among `numbers`, ordered by priority, then id.
    fn sort_open_issues(&self, numbers: &[u32]) -> impl Iterator<Item = (u32, &IssueEntry)> {
        let mut issues: Vec<_> = numbers.iter().map(|number| (*number, &self.issues[number])).collect();
        issues.retain(|(_, entry)| entry.issue.status != Status::Done);
        issues.sort_unstable_by_key(|(number, entry)| u64::from(entry.issue.priority) << 32 | u64::from(*number));
        issues.into_iter()
    }

    pub(super) fn hash_id(&self, number: impl Into<u64>) -> ValueHash {
        ValueHash::from_integer(self.get_id(number))
    }

    fn get_name(&self, user: u16) -> ValueHash {
        self.users[usize::from(user)].display_name
    }
}

fn hash_rows<const COLUMN_COUNT: usize>(rows: Vec<[ValueHash; COLUMN_COUNT]>, is_ordered: bool) -> Digest {
    Digest::from_cells(rows.as_flattened(), COLUMN_COUNT, is_ordered)
}

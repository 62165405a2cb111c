//! Pages of one large project: cursors in three orders, filters and searches.
//!
//! The model keeps that project's issues sorted in each order, so a page is recomputed by a scan from its cursor. A
//! filter that few issues pass has a list of its own, since a large transaction recomputes thousands of pages.

use std::collections::BTreeMap;
use std::ops::Bound;

use rustc_hash::FxHashMap;
use serde_json::{Value, json};

use super::digest::{Digest, ValueHash};
use super::team::{Issue, Status, Team};

/// The index of the paged project in its team.
pub const PAGED_PROJECT: u16 = 0;
/// A title of a team with a paged project ends in one of this many search terms.
pub const SEARCH_TERM_COUNT: u16 = 1_000;
const PAGE_ROW_COUNT: usize = 50;
const LONG_PATTERN_BYTES: usize = 50_000;
/// The order of `ORDER BY status`, which is the same in every collation.
const SORTED_STATUSES: [Status; 6] =
    [Status::Active, Status::Backlog, Status::Blocked, Status::Done, Status::Review, Status::Todo];

/// A row's position in an order. Pages list rows by ascending key.
pub type SortKey = u64;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Order {
    Newest,
    Priority,
    Status,
}

impl Order {
    fn compute_key(self, number: u32, priority: u8, status: Status) -> SortKey {
        let get_status_rank = || SORTED_STATUSES.iter().take_while(|other| **other != status).count();
        match self {
            Self::Newest => u64::from(!number),
            Self::Priority => u64::from(priority) << 32 | u64::from(number),
            Self::Status => (get_status_rank() as u64) << 32 | u64::from(number),
        }
    }
}

/// Some or all issues of the paged project, in one order.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum IssueList {
    All(Order),
    SearchTerm(u16),
    Assignee(u16),
}

impl IssueList {
    fn iterate_for_issue(issue: Issue) -> impl Iterator<Item = Self> {
        let complete_lists = [Order::Newest, Order::Priority, Order::Status].map(Self::All);
        complete_lists
            .into_iter()
            .chain([Self::SearchTerm(issue.search_term)])
            .chain(issue.assignee.map(Self::Assignee))
    }

    fn get_order(self) -> Order {
        match self {
            Self::All(order) => order,
            Self::SearchTerm(_) => Order::Newest,
            Self::Assignee(_) => Order::Priority,
        }
    }
}

/// The rows after a cursor, which is the sort columns and the number of the previous page's last issue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Page {
    Newest {
        number: u32,
        status_filter: Option<Status>,
    },
    /// Lists only open issues.
    ByPriority {
        priority: u8,
        number: u32,
        assignee_filter: Option<u16>,
    },
    ByStatus {
        status: Status,
        number: u32,
        priority_max: u8,
    },
    /// A `term` of `SEARCH_TERM_COUNT` or above is in no title.
    Search {
        term: u16,
    },
    /// A search for a long run of a title's padding and then `term`, which never follows the padding.
    LongSearch {
        term: u16,
    },
    /// Every issue, without a limit.
    Export,
}

/// Returns the word that the titles with `term` end in. No other word contains it.
pub fn format_search_term(term: u16) -> String {
    format!("ref-{term:04}")
}

impl Page {
    pub const QUERY_NAMES: [&str; 5] = ["newest_page", "priority_page", "status_page", "search", "export"];

    /// Returns the index of the page's query in `QUERY_NAMES`.
    pub(super) fn get_query_index(self) -> usize {
        match self {
            Self::Newest { .. } => 0,
            Self::ByPriority { .. } => 1,
            Self::ByStatus { .. } => 2,
            Self::Search { .. } | Self::LongSearch { .. } => 3,
            Self::Export => 4,
        }
    }

    pub(super) fn create_params(self, team: &Team) -> Value {
        let mut params = match self {
            Self::Newest { number, status_filter } => {
                json!({"id": team.get_id(number), "status": status_filter.map(Status::get_name)})
            }
            Self::ByPriority { priority, number, assignee_filter } => {
                let assignee_id = assignee_filter.map(|user| team.get_id(user));
                json!({"priority": priority, "id": team.get_id(number), "assignee_id": assignee_id})
            }
            Self::ByStatus { status, number, priority_max } => {
                json!({"status": status.get_name(), "id": team.get_id(number), "priority_max": priority_max})
            }
            Self::Search { term } => json!({"text": format_search_term(term).to_uppercase()}),
            Self::LongSearch { term } => json!({"text": format!("{}{term}", "a".repeat(LONG_PATTERN_BYTES))}),
            Self::Export => json!({}),
        };
        params["project_id"] = team.get_id(PAGED_PROJECT).into();
        params
    }

    /// Returns the shortest list that has all rows of the page, in their order.
    fn get_list(self) -> IssueList {
        match self {
            Self::ByPriority { assignee_filter: Some(user), .. } => IssueList::Assignee(user),
            Self::ByPriority { .. } => IssueList::All(Order::Priority),
            Self::ByStatus { .. } => IssueList::All(Order::Status),
            Self::Search { term } => IssueList::SearchTerm(term),
            _ => IssueList::All(Order::Newest),
        }
    }

    /// Returns the exclusive lower bound of the page's keys.
    fn get_cursor_key(self) -> SortKey {
        match self {
            Self::Newest { number, .. } => Order::Newest.compute_key(number, 0, Status::Done),
            Self::ByPriority { priority, number, .. } => Order::Priority.compute_key(number, priority, Status::Done),
            Self::ByStatus { status, number, .. } => Order::Status.compute_key(number, 0, status),
            Self::Search { .. } | Self::LongSearch { .. } | Self::Export => 0,
        }
    }

    fn get_row_count_max(self) -> usize {
        if self == Self::Export { usize::MAX } else { PAGE_ROW_COUNT }
    }

    fn passes_filter(self, issue: &Issue) -> bool {
        match self {
            Self::Newest { status_filter, .. } => status_filter.is_none_or(|status| issue.status == status),
            Self::ByPriority { assignee_filter, .. } => {
                issue.status != Status::Done && assignee_filter.is_none_or(|user| issue.assignee == Some(user))
            }
            Self::ByStatus { priority_max, .. } => issue.priority <= priority_max,
            Self::Search { term } => issue.search_term == term,
            Self::LongSearch { .. } => false,
            Self::Export => true,
        }
    }
}

/// A page with the key up to which a row can enter or leave it.
#[derive(Clone, Copy)]
pub struct PageRange {
    page: Page,
    /// Inclusive. It is `SortKey::MAX` unless the page is full.
    pub last_key: SortKey,
}

impl PageRange {
    pub fn create_unbounded(page: Page) -> Self {
        Self { page, last_key: SortKey::MAX }
    }

    pub fn contains_issue(&self, number: u32, issue: &Issue) -> bool {
        let compute_key = || self.page.get_list().get_order().compute_key(number, issue.priority, issue.status);
        issue.project == PAGED_PROJECT
            && self.page.passes_filter(issue)
            && (self.page.get_cursor_key() + 1..=self.last_key).contains(&compute_key())
    }
}

/// The issues of the paged project with their numbers, in each list.
#[derive(Default)]
pub(super) struct SortedIssues(FxHashMap<IssueList, BTreeMap<SortKey, (u32, Issue)>>);

impl SortedIssues {
    pub fn replace_issue(&mut self, number: u32, previous_issue: Option<Issue>, issue: Option<Issue>) {
        let is_paged = |issue: &Issue| issue.project == PAGED_PROJECT;
        if let Some(previous) = previous_issue.filter(is_paged) {
            for list in IssueList::iterate_for_issue(previous) {
                let key = list.get_order().compute_key(number, previous.priority, previous.status);
                self.0.entry(list).or_default().remove(&key);
            }
        }
        if let Some(issue) = issue.filter(is_paged) {
            for list in IssueList::iterate_for_issue(issue) {
                let key = list.get_order().compute_key(number, issue.priority, issue.status);
                self.0.entry(list).or_default().insert(key, (number, issue));
            }
        }
    }
}

impl Team {
    pub fn evaluate_page(&self, page: Page) -> (Digest, PageRange) {
        let mut range = PageRange::create_unbounded(page);
        let mut cells = Vec::new();
        for (index, (key, (number, issue))) in self.scan_page(page).take(page.get_row_count_max()).enumerate() {
            let status = ValueHash::from_text(issue.status.get_name());
            cells.extend([self.hash_id(*number), issue.title, status, ValueHash::from_integer(issue.priority.into())]);
            if index + 1 == page.get_row_count_max() {
                range.last_key = *key;
            }
        }
        (Digest::from_cells(&cells, 4, true), range)
    }

    /// Returns the range that `page` would have if it held `factor` times as many rows.
    pub(super) fn widen_page(&self, page: Page, factor: usize) -> PageRange {
        let last_row = self.scan_page(page).nth(page.get_row_count_max().saturating_mul(factor));
        PageRange { page, last_key: last_row.map_or(SortKey::MAX, |(key, _)| *key) }
    }

    pub(super) fn iterate_page_range(&self, range: PageRange) -> impl Iterator<Item = u32> {
        self.scan_page(range.page).take_while(move |(key, _)| **key <= range.last_key).map(|(_, (number, _))| *number)
    }

    fn scan_page(&self, page: Page) -> impl Iterator<Item = (&SortKey, &(u32, Issue))> {
        let sorted_issues = self.sorted_issues.as_ref().expect("only a team with a paged project has pages");
        let keys = (Bound::Excluded(page.get_cursor_key()), Bound::Unbounded);
        let later_issues = sorted_issues.0.get(&page.get_list()).into_iter().flat_map(move |issues| issues.range(keys));
        later_issues.filter(move |(_, (_, issue))| page.passes_filter(issue))
    }
}

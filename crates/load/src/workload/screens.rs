//! The views that a tab subscribes to.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::model::{PAGED_PROJECT, Page, SEARCH_TERM_COUNT, Status, Team, View};

/// The number of views that every tab has.
pub const TAB_VIEW_COUNT: usize = 5;
/// The first views of a tab belong to its project. With the normalized schema they have guards.
pub const PROJECT_VIEW_COUNT: usize = 3;
/// Includes the list of watched issues.
pub const TAB_VIEW_COUNT_MAX: usize = TAB_VIEW_COUNT + 1;
/// With the normalized schema, the tabs of one user in this many list the issues that the user watches.
const USERS_PER_WATCH_LIST: u64 = 10;
/// A tab opens the issue with the most comments among this many, since people read the discussed ones.
const ISSUE_CANDIDATE_COUNT: usize = 6;
const FIRST_PAGE_SHARE: f64 = 0.25;
const FILTERED_SHARE: f64 = 0.5;
/// The share of the tabs on a paged project whose second list is a search.
const SEARCH_SHARE: f64 = 0.25;

/// Draws the views of a tab. A navigation replaces the first one, and a change of project the first three.
pub fn draw_tab_views(team: &Team, project: u16, user: u16, random: &mut SmallRng) -> Vec<View> {
    let candidates = (0..ISSUE_CANDIDATE_COUNT).filter_map(|_| team.list_open_issues(project).choose(random));
    let issue_number = candidates.max_by_key(|number| team.list_comments(**number).len());
    let detail = View::IssueDetail { issue_number: *issue_number.expect("every project has an open issue") };
    let [first, second, third] = if team.is_project_paged(project) {
        let search =
            random.random_bool(SEARCH_SHARE).then(|| Page::Search { term: random.random_range(..SEARCH_TERM_COUNT) });
        let second_page = search.unwrap_or_else(|| draw_page(team, random));
        [View::Page(draw_page(team, random)), View::Page(second_page), detail]
    } else {
        [detail, View::Board { project }, View::StatusCounts { project }]
    };
    let mut views = vec![first, second, third, View::MyIssues { user }, View::Inbox { user }];
    if team.is_normalized() && (team.id + u64::from(user)).is_multiple_of(USERS_PER_WATCH_LIST) {
        views.push(View::WatchedIssues { user });
    }
    views
}

/// Draws an order, a filter, and a cursor that is the start or a random issue.
pub(super) fn draw_page(team: &Team, random: &mut SmallRng) -> Page {
    let number = *team.list_open_issues(PAGED_PROJECT).choose(random).expect("every project has an open issue");
    let issue = team.get_issue(number).expect("a listed issue exists");
    let is_first = random.random_bool(FIRST_PAGE_SHARE);
    let is_filtered = random.random_bool(FILTERED_SHARE);
    match random.random_range(0..3) {
        0 => Page::Newest {
            number: if is_first { u32::MAX } else { number },
            status_filter: Status::OPEN.choose(random).copied().filter(|_| is_filtered),
        },
        1 => Page::ByPriority {
            priority: if is_first { 0 } else { issue.priority },
            number: if is_first { 0 } else { number },
            assignee_filter: issue.assignee.filter(|_| is_filtered),
        },
        _ => Page::ByStatus {
            status: issue.status,
            number: if is_first { 0 } else { number },
            priority_max: if is_filtered { random.random_range(0..4) } else { 4 },
        },
    }
}

//! The demo's sample data. Every team has the same members and issues; the page shows one team.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

pub const TEAM_COUNT: u64 = 20;
pub const FEATURED_TEAM_ID: u64 = 1;
pub const PROJECT_ID: u64 = 1;
pub const VIEWER_ID: u64 = get_row_id(FEATURED_TEAM_ID, 0);

const IDS_PER_TEAM: u64 = 100;
pub const INITIAL_ID_MAX: u64 = (TEAM_COUNT + 1) * IDS_PER_TEAM;
pub const INITIAL_COMMENT_COUNT: usize = 40;
pub const PRIORITY_COUNT: u64 = 4;
pub const STATUSES: [&str; 5] = ["backlog", "todo", "in_progress", "in_review", "done"];

pub const MEMBER_NAMES: [&str; 6] = ["Mei Lin", "Omar Haddad", "Priya Nair", "Jonas Weber", "Sofia Rossi", "Tao Zhang"];

/// Titles and descriptions.
pub const ISSUES: [(&str, &str); 24] = [
    ("Crash when saving an empty filter", "Clear every condition of a saved filter, then press Save."),
    ("Drag and drop on touch screens", "A long press should pick a card up without scrolling the column."),
    ("Export a board as CSV", "One row per issue, with the columns that the current view shows."),
    ("Search misses Chinese titles", "A search for 看板 finds nothing, although three titles contain it."),
    ("Single sign-on with SAML", "Start with sign-in that the identity provider initiates."),
    ("Dark theme for the editor", "Code blocks and mentions still use the light palette."),
    ("Digest emails arrive twice", "It affects members of more than one team."),
    ("Keyboard shortcut to assign", "Pressing A on a selected card should open the member list."),
    ("Slow first load of large projects", "The bundle blocks rendering for 2 s on a mid-range phone."),
    ("Retry failed webhooks", "Use exponential backoff, and give up after 24 hours."),
    ("Paste images into comments", "Upload in the background, with a placeholder meanwhile."),
    ("Due dates shift by one day", "Dates are converted to UTC before they are stored."),
    ("Audit log for administrators", "Record changes of roles, tokens and billing details."),
    ("Archive finished projects", "Archived projects stay readable and leave the sidebar."),
    ("Labels lose their color on import", "The importer drops colors in the short hexadecimal form."),
    ("Bulk edit from the list view", "Status, assignee and priority, for up to 500 issues."),
    ("Screen reader skips column titles", "Each column needs a heading and an accessible name."),
    ("Rate limits for the public API", "Return 429 with a Retry-After header."),
    ("Invoice shows the wrong currency", "Teams that moved region keep their earlier symbol."),
    ("Templates for new issues", "Offer a bug report and a feature request by default."),
    ("Link pull requests to issues", "Match the issue key in a branch name or title."),
    ("Undo after deleting a comment", "Show an Undo button for ten seconds."),
    ("Onboarding checklist", "Invite a member, create a project, and import issues."),
    ("Session expires while typing", "Keep the draft, and sign in again in a dialog."),
];

pub const COMMENT_BODIES: [&str; 12] = [
    "I can reproduce this on staging.",
    "A draft is up for review.",
    "Two more customers asked for this today.",
    "Could we split this into two issues?",
    "I added a regression test.",
    "The design is ready; see the project brief.",
    "This is blocked until the migration has run.",
    "Looks good to me.",
    "It only happens in Safari.",
    "I will pick this up after the release.",
    "The documentation needs an update too.",
    "Verified on the latest build.",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Table {
    Issues,
    Comments,
    Users,
}

/// Returns the id of a team's initial row number `index`, in any table.
pub const fn get_row_id(team_id: u64, index: usize) -> u64 {
    team_id * IDS_PER_TEAM + index as u64 + 1
}

pub fn build_insert(table: Table, row: Value) -> Value {
    json!({"op": "insert", "table": table, "row": row})
}

pub fn build_issue_update(issue_id: u64, values: Value) -> Value {
    json!({"op": "update", "table": Table::Issues, "key": {"id": issue_id}, "set": values})
}

pub fn build_comment_insert(id: u64, team_id: u64, issue_id: u64, author_id: u64, body: &str) -> Value {
    let row = json!({"id": id, "team_id": team_id, "issue_id": issue_id, "author_id": author_id, "body": body});
    build_insert(Table::Comments, row)
}

pub fn list_initial_operations() -> Vec<Value> {
    let mut operations = Vec::new();
    for team_id in 1..=TEAM_COUNT {
        let get_member_id = |index: usize| get_row_id(team_id, index % MEMBER_NAMES.len());
        for (index, name) in MEMBER_NAMES.into_iter().enumerate() {
            let row = json!({"id": get_member_id(index), "team_id": team_id, "display_name": name});
            operations.push(build_insert(Table::Users, row));
        }
        for (index, (title, description)) in ISSUES.into_iter().enumerate() {
            let row = json!({
                "id": get_row_id(team_id, index),
                "team_id": team_id,
                "project_id": PROJECT_ID,
                "assignee_id": (index % 7 != 5).then(|| get_member_id(index)),
                "title": title,
                "description": description,
                "status": STATUSES[index % STATUSES.len()],
                "priority": index as u64 % PRIORITY_COUNT,
            });
            operations.push(build_insert(Table::Issues, row));
        }
        operations.extend((0..INITIAL_COMMENT_COUNT).map(|index| {
            let issue_id = get_row_id(team_id, index * 7 % (ISSUES.len() - 5));
            let body = COMMENT_BODIES[index % COMMENT_BODIES.len()];
            build_comment_insert(get_row_id(team_id, index), team_id, issue_id, get_member_id(index), body)
        }));
    }
    operations
}

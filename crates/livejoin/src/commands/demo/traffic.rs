//! Simulated members, who move, assign and comment on the initial issues.
//!
//! No transaction depends on a row's current values, so the traffic continues through edits from the page, rewinds
//! and withheld streams. It never changes a title or a description.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use rand::Rng;
use serde_json::{Value, json};

use super::Demo;
use super::data::{
    COMMENT_BODIES, FEATURED_TEAM_ID, INITIAL_COMMENT_COUNT, ISSUES, MEMBER_NAMES, PRIORITY_COUNT, STATUSES,
    TEAM_COUNT, Table, build_comment_insert, build_issue_update, get_row_id,
};

const COMMIT_INTERVAL: Duration = Duration::from_millis(50);
/// The featured team gets one commit in this many: a rate that a person can follow.
const FEATURED_COMMIT_PERIOD: u64 = 12;
/// Beyond this many simulated comments, each new one replaces the oldest.
const COMMENT_COUNT_MAX: usize = INITIAL_COMMENT_COUNT * TEAM_COUNT as usize;

pub async fn generate_traffic(demo: &Demo) -> Infallible {
    let mut ticks = tokio::time::interval(COMMIT_INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut commit_count, mut comment_ids) = (0, VecDeque::new());
    loop {
        ticks.tick().await;
        if demo.lock_state().is_traffic_paused {
            continue;
        }
        commit_count += 1;
        let is_featured = commit_count % FEATURED_COMMIT_PERIOD == 0;
        let team_id =
            if is_featured { FEATURED_TEAM_ID } else { rand::random_range(FEATURED_TEAM_ID + 1..=TEAM_COUNT) };
        let comment_id = rand::random_bool(0.5).then(|| demo.lock_state().allocate_id());
        let mut operations = draw_operations(&mut rand::rng(), team_id, comment_id);
        if comment_ids.len() >= COMMENT_COUNT_MAX {
            operations.push(json!({"op": "delete", "table": Table::Comments, "key": {"id": comment_ids.pop_front()}}));
        }
        match demo.commit_operations(operations).await {
            Ok(_) => comment_ids.extend(comment_id),
            // A node was killed, or a rewind has already removed the oldest comment.
            Err(error) => tracing::debug!("skipped a simulated transaction: {error:#}"),
        }
    }
}

/// Returns an edit of one issue. With `comment_id`, the same transaction also comments on that issue.
fn draw_operations(random: &mut impl Rng, team_id: u64, comment_id: Option<u64>) -> Vec<Value> {
    let issue_id = get_row_id(team_id, random.random_range(..ISSUES.len()));
    let member_id = get_row_id(team_id, random.random_range(..MEMBER_NAMES.len()));
    let values = match random.random_range(0..10) {
        0..6 => json!({"status": STATUSES[random.random_range(..STATUSES.len())]}),
        6..9 => json!({"assignee_id": random.random_bool(0.85).then_some(member_id)}),
        _ => json!({"priority": random.random_range(0..PRIORITY_COUNT)}),
    };
    let body = COMMENT_BODIES[random.random_range(..COMMENT_BODIES.len())];
    let comment = comment_id.map(|id| build_comment_insert(id, team_id, issue_id, member_id, body));
    [build_issue_update(issue_id, values)].into_iter().chain(comment).collect()
}

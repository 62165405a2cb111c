//! The page's writes. Like any application's backend, it validates them, commits them with the page's mutation id,
//! and returns the version.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::Demo;
use super::data::{
    FEATURED_TEAM_ID, MEMBER_NAMES, PRIORITY_COUNT, PROJECT_ID, STATUSES, Table, VIEWER_ID, build_comment_insert,
    build_insert, build_issue_update, get_row_id,
};
use super::web::{ApiError, ApiResult};
use crate::commands::primary_client::find_active_primary;

const TITLE_LENGTH_MAX: usize = 200;
const TEXT_LENGTH_MAX: usize = 5_000;

#[derive(Deserialize)]
pub struct NewIssue {
    title: String,
    status: String,
}

#[derive(Deserialize)]
pub struct NewComment {
    body: String,
}

#[derive(Deserialize)]
pub struct Mutation {
    mutation_id: Option<String>,
}

pub async fn create_issue(
    State(demo): State<Arc<Demo>>,
    Query(mutation): Query<Mutation>,
    Json(issue): Json<NewIssue>,
) -> ApiResult {
    let mut row = json!({"title": issue.title, "status": issue.status, "priority": 2});
    validate_values(row.as_object().expect("the row is an object"))?;
    row["id"] = demo.allocate_id().into();
    row["team_id"] = FEATURED_TEAM_ID.into();
    row["project_id"] = PROJECT_ID.into();
    commit_operation(&demo, mutation, build_insert(Table::Issues, row)).await
}

pub async fn update_issue(
    State(demo): State<Arc<Demo>>,
    Path(issue_id): Path<u64>,
    Query(mutation): Query<Mutation>,
    Json(values): Json<Map<String, Value>>,
) -> ApiResult {
    validate_values(&values)?;
    commit_operation(&demo, mutation, build_issue_update(issue_id, values.into())).await
}

pub async fn create_comment(
    State(demo): State<Arc<Demo>>,
    Path(issue_id): Path<u64>,
    Query(mutation): Query<Mutation>,
    Json(NewComment { body }): Json<NewComment>,
) -> ApiResult {
    if !is_valid_text(&body, TEXT_LENGTH_MAX) {
        return Err(ApiError::InvalidRequest(format!("body must have 1 to {TEXT_LENGTH_MAX} characters")));
    }
    let insert = build_comment_insert(demo.allocate_id(), FEATURED_TEAM_ID, issue_id, VIEWER_ID, &body);
    commit_operation(&demo, mutation, insert).await
}

async fn commit_operation(demo: &Demo, Mutation { mutation_id }: Mutation, operation: Value) -> ApiResult {
    let transaction = json!({"operations": [operation], "mutation_id": mutation_id});
    let version = find_active_primary(&demo.primaries).await?.post_request("transactions", transaction).await?;
    Ok(Json(json!({"version": version})))
}

fn validate_values(values: &Map<String, Value>) -> Result<(), ApiError> {
    for (column, value) in values {
        let is_text = |length_max| value.as_str().is_some_and(|text| is_valid_text(text, length_max));
        let is_member = || (0..MEMBER_NAMES.len()).any(|index| *value == get_row_id(FEATURED_TEAM_ID, index));
        let requirement = match column.as_str() {
            "title" if is_text(TITLE_LENGTH_MAX) => continue,
            "title" => format!("must have 1 to {TITLE_LENGTH_MAX} characters"),
            "description" if value.is_null() || is_text(TEXT_LENGTH_MAX) => continue,
            "description" => format!("must be null or have 1 to {TEXT_LENGTH_MAX} characters"),
            "status" if STATUSES.iter().any(|status| value == status) => continue,
            "status" => format!("must be one of {}", STATUSES.join(", ")),
            "priority" if value.as_u64().is_some_and(|priority| priority < PRIORITY_COUNT) => continue,
            "priority" => format!("must be an integer from 0 to {}", PRIORITY_COUNT - 1),
            "assignee_id" if value.is_null() || is_member() => continue,
            "assignee_id" => "must be null or the id of a team member".to_owned(),
            _ => "is not an editable column".to_owned(),
        };
        return Err(ApiError::InvalidRequest(format!("{column} {requirement}")));
    }
    Ok(())
}

fn is_valid_text(text: &str, length_max: usize) -> bool {
    !text.trim().is_empty() && text.chars().count() <= length_max
}

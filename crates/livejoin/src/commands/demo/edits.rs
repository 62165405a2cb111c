//! The page's writes. Like any application's backend, it validates them, commits them with the page's mutation id,
//! and returns the version. A retry creates no second row, and a delayed request does not overwrite a later one.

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
use crate::commands::primary_client::{Refusal, find_active_primary};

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
    /// `CLIENT:SEQUENCE`, which differs in each attempt.
    mutation_id: Option<String>,
    /// The same in all attempts to create one row.
    creation_key: Option<String>,
}

pub async fn create_issue(
    State(demo): State<Arc<Demo>>,
    Query(mutation): Query<Mutation>,
    Json(issue): Json<NewIssue>,
) -> ApiResult {
    let mut row = json!({"title": issue.title, "status": issue.status, "priority": 2});
    validate_values(row.as_object().expect("the row is an object"))?;
    row["id"] = get_or_allocate_id(&demo, &mutation).into();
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
    let insert =
        build_comment_insert(get_or_allocate_id(&demo, &mutation), FEATURED_TEAM_ID, issue_id, VIEWER_ID, &body);
    commit_operation(&demo, mutation, insert).await
}

fn get_or_allocate_id(demo: &Demo, mutation: &Mutation) -> u64 {
    let mut state = demo.lock_state();
    let Some(key) = &mutation.creation_key else { return state.allocate_id() };
    let id = state.row_ids_by_creation_key.get(key).copied().unwrap_or_else(|| state.allocate_id());
    state.row_ids_by_creation_key.insert(key.clone(), id);
    id
}

async fn commit_operation(demo: &Demo, Mutation { mutation_id, .. }: Mutation, operation: Value) -> ApiResult {
    let primary = find_active_primary(&demo.primaries).await?;
    if let Some(mutation_id) = &mutation_id {
        check_write_order(demo, mutation_id)?;
    }
    let commit_operations = |operations| {
        primary.post_request("transactions", json!({"operations": operations, "mutation_id": mutation_id}))
    };
    let version = match commit_operations(vec![operation]).await {
        // An earlier attempt has inserted the row. As with `ON CONFLICT DO NOTHING`, the mutation id still commits.
        Err(error) if error.downcast_ref::<Refusal>().is_some_and(|refusal| refusal.code == "duplicate_key") => {
            commit_operations(Vec::new()).await?
        }
        result => result?,
    };
    Ok(Json(json!({"version": version})))
}

/// A tab sends one write at a time. So it has already reported the failure of a write that arrives after a later one.
fn check_write_order(demo: &Demo, mutation_id: &str) -> Result<(), ApiError> {
    let Some((client_id, Ok(sequence))) = mutation_id.rsplit_once(':').map(|(id, text)| (id, text.parse())) else {
        return Err(ApiError::InvalidRequest(format!("mutation_id must be CLIENT:SEQUENCE, got {mutation_id:?}")));
    };
    let mut state = demo.lock_state();
    let last_sequence = state.last_sequences_by_client.entry(client_id.to_owned()).or_default();
    if sequence < *last_sequence {
        return Err(ApiError::InvalidRequest(format!("mutation {sequence} arrived after mutation {last_sequence}")));
    }
    *last_sequence = sequence;
    Ok(())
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

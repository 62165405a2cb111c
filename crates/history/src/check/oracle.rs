//! Expected results: SQLite applies the commits in version order, and reruns each view whose inputs a commit touches.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use rusqlite::types::{Value as SqlValue, ValueRef};
use rusqlite::{Connection, OptionalExtension, params_from_iter};
use serde_json::{Value, json};

use super::commits::{Commit, CommitLog};
use super::rows::format_rows;
use super::{Guarantee, Report};
use crate::FINAL_QUERY;
use crate::event::{Claims, Entry, Event, Version};

const SCHEMA: &str = include_str!("../../application/schema.sql");
const QUERIES: &str = include_str!("../../application/queries.sql");
const INDEXES: &str = "CREATE INDEX accounts_by_team ON accounts (team_id, id);
                       CREATE INDEX tasks_by_team ON tasks (team_id, id);
                       CREATE INDEX notes_by_task ON notes (team_id, task_id);
                       CREATE INDEX members_by_team ON members (team_id);
                       CREATE INDEX receipts_by_team ON receipts (team_id, id);";

/// The state of a view from `version` until the next snapshot.
pub struct Snapshot {
    pub version: Version,
    /// The rows as `format_rows` writes them, or `None` if the guard returns no row.
    pub rows: Option<Rc<str>>,
    /// `None` if the snapshot belongs to the start of a timeline, not to a commit.
    pub acknowledged_time: Option<f64>,
}

pub struct View {
    pub sql: String,
    guard_sql: Option<String>,
    /// `None` if the view reads all teams.
    team_id: Option<i64>,
    pub is_ordered: bool,
    /// Ascending, with one snapshot per fork and per commit that touches an input, whether or not the rows changed.
    snapshots: Vec<Snapshot>,
}

impl View {
    /// Returns the view of the object `request`, which has `query` and `params`. The parameters are inlined.
    fn new(request: &Value, claims: Claims) -> Self {
        let bind_parameters = |sql: &str| {
            let sql = sql
                .replace(":jwt_team_id", &claims.team_id.to_string())
                .replace(":jwt_sub", &claims.user_id.to_string());
            let params = request["params"].as_object().into_iter().flatten();
            params
                .fold(sql, |sql, (name, value)| sql.replace(&format!(":{name}"), &value.to_string().replace('"', "'")))
        };
        let sql = get_query_text(request["query"].as_str().unwrap_or_default());
        let guard_name = sql.strip_prefix("-- allow: ").and_then(|text| text.lines().next());
        Self {
            sql: bind_parameters(sql),
            guard_sql: guard_name.map(|name| bind_parameters(get_query_text(name))),
            team_id: sql.contains(":jwt_team_id").then_some(claims.team_id),
            is_ordered: sql.contains("ORDER BY"),
            snapshots: Vec::new(),
        }
    }

    fn get_key(&self) -> (String, Option<String>) {
        (self.sql.clone(), self.guard_sql.clone())
    }

    /// Returns the snapshot that holds at `version`, followed by all later ones.
    pub fn list_snapshots_from(&self, version: Version) -> &[Snapshot] {
        &self.snapshots[self.snapshots.partition_point(|snapshot| snapshot.version <= version).saturating_sub(1)..]
    }

    pub fn get_rows(&self, version: Version) -> Option<&str> {
        self.list_snapshots_from(version)[0].rows.as_deref()
    }

    fn is_reading(&self, (table, team_id): &Stream) -> bool {
        (self.team_id.is_none() || team_id.is_none() || self.team_id == *team_id)
            && [&self.sql].into_iter().chain(&self.guard_sql).any(|sql| sql.contains(&format!(" {table}")))
    }

    fn add_snapshot(&mut self, database: &Connection, version: Version, acknowledged_time: Option<f64>) -> Result<()> {
        let guard_rows = self.guard_sql.as_ref().map(|sql| run_query(database, sql)).transpose()?;
        let rows = match guard_rows {
            Some(rows) if rows.is_empty() => None,
            _ => Some(Rc::from(format_rows(&run_query(database, &self.sql)?, self.is_ordered))),
        };
        let previous_rows = self.snapshots.last().map(|snapshot| &snapshot.rows);
        let rows = previous_rows.filter(|previous_rows| **previous_rows == rows).cloned().unwrap_or(rows);
        self.snapshots.push(Snapshot { version, rows, acknowledged_time });
        Ok(())
    }
}

/// A table, and a team unless the table is unpartitioned.
type Stream = (String, Option<i64>);

pub struct Oracle {
    views: BTreeMap<(String, Option<String>), View>,
    /// After `build`, the database at the newest version.
    database: Connection,
}

impl Oracle {
    pub fn build(entries: &[Entry], log: &CommitLog, report: &mut Report) -> Result<Self> {
        let database = Connection::open_in_memory()?;
        database.set_prepared_statement_cache_capacity(4096);
        database.execute_batch(&format!("{SCHEMA} {INDEXES} BEGIN;"))?;
        let mut oracle = Self { views: collect_views(entries), database };
        // The first position that each open savepoint undoes, ascending.
        let mut savepoint_positions: Vec<u64> = Vec::new();
        let mut previous_position = 0;
        let timeline_starts = [&(1, 0)].into_iter().chain(&log.forks);
        for &(timeline, fork_position) in timeline_starts {
            let kept_count = savepoint_positions.partition_point(|position| *position <= fork_position);
            if let Some(position) = savepoint_positions.split_off(kept_count).first() {
                oracle.database.execute_batch(&format!("ROLLBACK TO s{position}; RELEASE s{position};"))?;
                previous_position = savepoint_positions.last().copied().unwrap_or(0);
            }
            for view in oracle.views.values_mut() {
                view.add_snapshot(&oracle.database, (timeline, fork_position), None)?;
            }
            for (&version, commit) in log.commits.range((timeline, 0)..(timeline + 1, 0)) {
                if log.forks.iter().any(|fork| (previous_position..version.1).contains(&fork.1)) {
                    oracle.database.execute_batch(&format!("SAVEPOINT s{};", version.1))?;
                    savepoint_positions.push(version.1);
                }
                previous_position = version.1;
                oracle.apply_commit(version, commit, log, report)?;
            }
        }
        Ok(oracle)
    }

    fn apply_commit(&mut self, version: Version, commit: &Commit, log: &CommitLog, report: &mut Report) -> Result<()> {
        let mut streams = BTreeSet::new();
        for operation in &commit.operations {
            if let Err(error) = apply_operation(&self.database, operation, &mut streams)
                && !log.is_indeterminate(version)
            {
                let description =
                    format!("commit {version:?} conflicts with the earlier commits: {operation}: {error}");
                report.add_violation(Guarantee::Durability, commit.acknowledged_time, description);
            }
        }
        for view in self.views.values_mut() {
            if streams.iter().any(|stream| view.is_reading(stream)) {
                view.add_snapshot(&self.database, version, Some(commit.acknowledged_time))?;
            }
        }
        Ok(())
    }

    /// `request` must be part of the entries that built this oracle.
    pub fn get_view(&self, request: &Value, claims: Claims) -> &View {
        &self.views[&View::new(request, claims).get_key()]
    }

    pub fn compute_final_rows(&self, request: &Value, claims: Claims) -> Result<Vec<Value>> {
        run_query(&self.database, &View::new(request, claims).sql)
    }
}

fn get_query_text(name: &str) -> &'static str {
    QUERIES.split("-- name: ").find_map(|text| text.strip_prefix(name)?.strip_prefix('\n')).unwrap_or_default().trim()
}

fn collect_views(entries: &[Entry]) -> BTreeMap<(String, Option<String>), View> {
    let mut claims_by_tab = BTreeMap::new();
    let mut views = BTreeMap::new();
    let mut add_view = |request: &Value, claims: Claims| {
        let view = View::new(request, claims);
        views.insert(view.get_key(), view);
    };
    for entry in entries {
        match &entry.event {
            Event::Connected { tab, claims, .. } => drop(claims_by_tab.insert(tab, *claims)),
            Event::MessageSent { tab, message } => {
                let requests = message["subscriptions"].as_array().into_iter().flatten();
                requests.for_each(|request| add_view(request, claims_by_tab[tab]));
            }
            Event::QueryAnswered { claims, request, .. } if request["query"] != FINAL_QUERY => {
                add_view(request, *claims)
            }
            _ => {}
        }
    }
    views
}

fn run_query(database: &Connection, sql: &str) -> Result<Vec<Value>> {
    let mut statement = database.prepare_cached(sql)?;
    let column_count = statement.column_count();
    let convert_value = |value: ValueRef| match value {
        ValueRef::Integer(integer) => json!(integer),
        ValueRef::Real(real) => json!(real),
        ValueRef::Text(text) | ValueRef::Blob(text) => json!(String::from_utf8_lossy(text)),
        ValueRef::Null => Value::Null,
    };
    let rows = statement
        .query_map([], |row| (0..column_count).map(|index| row.get_ref(index).map(convert_value)).collect())?;
    Ok(rows.collect::<Result<_, _>>()?)
}

/// Applies `operation`, and adds the streams of the old and the new row to `streams`.
fn apply_operation(database: &Connection, operation: &Value, streams: &mut BTreeSet<Stream>) -> Result<()> {
    let table = operation["table"].as_str().context("`table` is missing")?;
    let values = operation.get("row").or(operation.get("set")).and_then(Value::as_object).cloned().unwrap_or_default();
    let columns = values.keys().cloned().collect::<Vec<_>>().join(", ");
    let placeholders = vec!["?"; values.len()].join(", ");
    let sql = match operation["op"].as_str() {
        Some("insert") => format!("INSERT INTO {table} ({columns}) VALUES ({placeholders})"),
        Some("update") => format!("UPDATE {table} SET ({columns}) = ({placeholders}) WHERE id = ?"),
        _ => format!("DELETE FROM {table} WHERE id = ?"),
    };
    let id = operation["key"].get("id");
    if table == "labels" {
        streams.insert((table.to_owned(), None));
    } else {
        let mut statement = database.prepare_cached(&format!("SELECT team_id FROM {table} WHERE id = ?"))?;
        let old_team_id = statement.query_row([id.and_then(Value::as_i64)], |row| row.get(0)).optional()?;
        let team_ids = old_team_id.into_iter().chain(values.get("team_id").and_then(Value::as_i64));
        streams.extend(team_ids.map(|team_id| (table.to_owned(), Some(team_id))));
    }
    let parameters = values.values().chain(id).map(|value| match value {
        Value::String(text) => SqlValue::Text(text.clone()),
        _ => value.as_i64().into(),
    });
    ensure!(database.prepare_cached(&sql)?.execute(params_from_iter(parameters))? == 1, "the key does not exist");
    Ok(())
}

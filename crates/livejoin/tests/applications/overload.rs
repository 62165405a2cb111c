//! Two engines whose memory pools are full, under a seeded mix of first results, imports, resumes, deploys and restarts.

use std::collections::BTreeMap;
use std::time::Duration;

use livejoin_load::client::{ClientEvent, LiveClient, Outcome};
use livejoin_sql::ApplicationSource;
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::create_source;
use crate::memory::read_status_mib;
use crate::support::{Cluster, TIMEOUT, build_insert, create_token};

/// Its pool has 40% of it, so the two engines have room for the views of about 30 teams.
const BUDGET_MIB: usize = 256;
const TEAM_COUNT: usize = 48;
const TEAM_ROW_COUNT: usize = 1500;
const BODY_BYTES: usize = 3000;
/// These teams keep their tabs after the overload.
const REMAINING_TEAM_COUNT: usize = 8;
const IMPORT_BATCH_COUNT: usize = 60;
const IMPORT_BATCH_ROW_COUNT: usize = 10_000;
/// A refusal takes up to 5 s. The rest is for the restart of an engine, and for the views before this one.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);

const SCHEMA: &str = "
CREATE TABLE issues (id bigint PRIMARY KEY, team_id bigint NOT NULL, body text NOT NULL, rank bigint, project_id bigint);
CREATE TABLE events (id bigint PRIMARY KEY, team_id bigint NOT NULL, day bigint NOT NULL, rank bigint NOT NULL);";
const QUERIES: &str = "
-- name: issue_totals
SELECT count(*), sum(length(body)) FROM issues WHERE team_id = :jwt_team_id;
-- name: newest_event
-- order: day = day
-- order: rank = rank
SELECT id FROM events WHERE team_id = :jwt_team_id ORDER BY :order, id DESC LIMIT 1;";
const FURTHER_COLUMN_QUERY: &str = "
-- name: issue_ranks
SELECT rank FROM issues WHERE team_id = :jwt_team_id AND id = :id;";

#[derive(Clone, Copy, Debug)]
enum Action {
    ImportRows,
    DeployColumn,
    RestartEngines,
    RestartGateway,
}

#[derive(Clone, Debug, Default)]
struct TabState {
    /// `None` from a request until its result.
    rows: Option<Value>,
    refusal_count: usize,
}

/// One subscription, which is requested again after each refusal.
struct Tab {
    name: String,
    state: watch::Receiver<TabState>,
    task: JoinHandle<()>,
}

impl Tab {
    fn open(cluster: &Cluster, query: &'static str, team_id: usize) -> Self {
        let token = create_token(json!({"team_id": team_id, "sub": team_id.to_string()}));
        let client = LiveClient::new(vec![cluster.get_gateway_url().to_owned()], token);
        let (sender, state) = watch::channel(TabState::default());
        Self {
            name: format!("{query} of team {team_id}"),
            state,
            task: tokio::spawn(follow_query(client, query, sender)),
        }
    }

    async fn wait_for_state(&mut self, deadline: Instant, is_expected: impl FnMut(&TabState) -> bool) -> TabState {
        let outcome =
            timeout_at(deadline, self.state.wait_for(is_expected)).await.map(|it| it.map(|state| state.clone()));
        let state = outcome.unwrap_or_else(|_| panic!("{} has remained at {:?}", self.name, *self.state.borrow()));
        state.expect("the tab's task has panicked")
    }
}

impl Drop for Tab {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn follow_query(mut client: LiveClient, query: &str, sender: watch::Sender<TabState>) {
    loop {
        let id = client.subscribe(query, &json!({}));
        let mut event =
            timeout(ANSWER_TIMEOUT, client.receive_update()).await.expect("a request has no answer").unwrap();
        while let ClientEvent::Advanced(_) = event {
            if let Some(subscription) = client.get_subscription(id).filter(|it| it.outcome != Outcome::Skipped) {
                sender
                    .send_modify(|state| state.rows = Some(json!(Vec::from_iter(subscription.result.iterate_rows()))));
            }
            event = client.receive_update().await.unwrap();
        }
        assert!(matches!(&event, ClientEvent::Error { id: Some(_), code, .. } if code == "unavailable"), "{event:?}");
        sender.send_modify(|state| *state = TabState { rows: None, refusal_count: state.refusal_count + 1 });
        sleep(RETRY_DELAY).await;
    }
}

fn create_application(queries: &str) -> ApplicationSource {
    let config_toml = Some("[partitioning]\ncolumn = \"team_id\"\ncount = 64".to_owned());
    ApplicationSource { config_toml, ..create_source(SCHEMA, queries) }
}

async fn load_rows(cluster: &Cluster, table: &str, columns: &[&str], rows: impl Iterator<Item = String>) {
    let rows = Vec::from_iter(rows).join(",");
    let request = format!(r#"{{"table": "{table}", "columns": {}, "rows": [{rows}]}}"#, json!(columns));
    cluster.post_to_primary("/v1/load", request).await.unwrap();
}

/// Returns the process id of each node of `role`, by its name.
fn list_processes(cluster: &Cluster, role: &str) -> BTreeMap<String, u64> {
    let manifest = cluster.supervisor.read_manifest();
    let nodes = manifest["nodes"].as_array().unwrap().iter().filter(|node| node["role"] == role);
    nodes.filter_map(|node| Some((node["name"].as_str()?.to_owned(), node["pid"].as_u64()?))).collect()
}

fn check_engines(cluster: &Cluster, expected_engines: &BTreeMap<String, u64>) {
    assert_eq!(list_processes(cluster, "engine"), *expected_engines, "an engine has exited");
    for (name, process_id) in expected_engines {
        // The code of a debug build is large, and a container can reclaim its pages.
        let peak_mib = read_status_mib(*process_id, "VmHWM:") - read_status_mib(*process_id, "RssFile:");
        assert!(peak_mib <= BUDGET_MIB, "{name} peaked at {peak_mib} MiB");
    }
}

/// Kills all nodes of `role`, and returns their new processes.
async fn restart_nodes(cluster: &Cluster, role: &str) -> BTreeMap<String, u64> {
    let previous = list_processes(cluster, role);
    cluster.supervisor.send_signal(&Vec::from_iter(previous.keys().map(String::as_str)), Signal::KILL);
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let processes = list_processes(cluster, role);
        if previous.iter().all(|(name, id)| processes.get(name).is_some_and(|new_id| new_id != id)) {
            return processes;
        }
        assert!(Instant::now() < deadline, "the nodes of role {role} have not restarted");
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answer_every_request_at_a_full_pool_and_recover_afterwards() {
    let arguments = ["--engines=2".to_owned(), format!("--engine-arg=--memory-bytes-max={BUDGET_MIB}MiB")];
    let cluster =
        Cluster::start_with_arguments(TempDir::new().unwrap(), &create_application(QUERIES), &arguments).await;
    let mut engines = list_processes(&cluster, "engine");
    let body = "x".repeat(BODY_BYTES);
    for team_id in 0..TEAM_COUNT {
        let rows = (team_id * TEAM_ROW_COUNT..).take(TEAM_ROW_COUNT).map(|id| format!(r#"[{id},{team_id},"{body}"]"#));
        load_rows(&cluster, "issues", &["id", "team_id", "body"], rows).await;
    }
    let mut page = Tab::open(&cluster, "newest_event", 0);
    page.wait_for_state(Instant::now() + TIMEOUT, |state| state.rows.is_some()).await;

    let mut tabs = Vec::from_iter((0..TEAM_COUNT).map(|team_id| Tab::open(&cluster, "issue_totals", team_id)));
    let mut first_states = Vec::new();
    for tab in &mut tabs {
        first_states
            .push(tab.wait_for_state(Instant::now() + TIMEOUT, |it| it.rows.is_some() || it.refusal_count > 0).await);
    }
    let result_count = first_states.iter().filter(|state| state.refusal_count == 0).count();
    assert!((REMAINING_TEAM_COUNT..TEAM_COUNT).contains(&result_count), "{result_count} views have had room");

    let mut actions = [Action::ImportRows, Action::DeployColumn, Action::RestartEngines, Action::RestartGateway];
    let seed = std::env::var("LIVEJOIN_OVERLOAD_SEED").map_or(1, |seed| seed.parse().unwrap());
    let random = &mut StdRng::seed_from_u64(seed);
    actions.shuffle(random);
    let event_count = IMPORT_BATCH_COUNT * IMPORT_BATCH_ROW_COUNT;
    for action in actions {
        check_engines(&cluster, &engines);
        match action {
            Action::ImportRows => {
                for start in (0..event_count).step_by(IMPORT_BATCH_ROW_COUNT) {
                    let rows = (start..).take(IMPORT_BATCH_ROW_COUNT).map(|id| format!("[{id},0,-{id},-{id}]"));
                    load_rows(&cluster, "events", &["id", "team_id", "day", "rank"], rows).await;
                }
            }
            Action::DeployColumn => {
                let output =
                    cluster.deploy_application(&create_application(&[QUERIES, FURTHER_COLUMN_QUERY].concat())).await;
                assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            }
            Action::RestartEngines => engines = restart_nodes(&cluster, "engine").await,
            Action::RestartGateway => _ = restart_nodes(&cluster, "gateway").await,
        }
        // The next action meets this one's work at a random stage.
        sleep(Duration::from_millis(random.random_range(500..3000))).await;
    }

    assert!(tabs.iter().all(|tab| !tab.task.is_finished()), "a tab has failed");
    tabs.truncate(REMAINING_TEAM_COUNT);
    let create_issue =
        |team_id: usize| build_insert("issues", json!({"id": -1 - team_id as i64, "team_id": team_id, "body": ""}));
    cluster.commit_operations((0..REMAINING_TEAM_COUNT).map(create_issue)).await;
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    let expected_rows = Some(json!([[TEAM_ROW_COUNT + 1, TEAM_ROW_COUNT * BODY_BYTES]]));
    for tab in &mut tabs {
        tab.wait_for_state(deadline, |state| state.rows == expected_rows).await;
    }
    page.wait_for_state(deadline, |state| state.rows == Some(json!([[event_count - 1]]))).await;
    check_engines(&cluster, &engines);
}

#[tokio::test]
async fn end_the_views_of_a_tenant_that_fills_the_pool() {
    const PROJECT_COUNT: usize = 2000;
    const PROJECT_ROW_COUNT: usize = 20;
    const TAB_VIEW_COUNT: usize = 100;
    let queries = "
-- name: project_totals
SELECT count(*), sum(length(body)) FROM issues WHERE team_id = :jwt_team_id AND project_id = :project_id;";
    let arguments = ["--engines=1".to_owned(), format!("--engine-arg=--memory-bytes-max={BUDGET_MIB}MiB")];
    let cluster =
        Cluster::start_with_arguments(TempDir::new().unwrap(), &create_application(queries), &arguments).await;
    let body = "x".repeat(BODY_BYTES);
    for start in (0..PROJECT_COUNT * PROJECT_ROW_COUNT).step_by(1000) {
        let rows = (start..).take(1000).map(|id| format!(r#"[{id},0,{},"{body}"]"#, id / PROJECT_ROW_COUNT));
        load_rows(&cluster, "issues", &["id", "team_id", "project_id", "body"], rows).await;
    }
    let version = cluster.commit_operations([]).await;
    let mut clients = Vec::new();
    for start in (0..PROJECT_COUNT).step_by(TAB_VIEW_COUNT) {
        let mut client = cluster.connect_client(json!({"team_id": 0, "sub": start.to_string()}));
        (start..).take(TAB_VIEW_COUNT).for_each(|id| _ = client.subscribe("project_totals", json!({"project_id": id})));
        client.receive_through(version).await;
        let is_refused = client.histories.values().any(|history| history.get_error_code() == Some("unavailable"));
        clients.push(client);
        if is_refused {
            break;
        }
    }
    assert!(clients.len() < PROJECT_COUNT / TAB_VIEW_COUNT, "all views have had room");

    let deadline = Instant::now() + ANSWER_TIMEOUT;
    let request = json!({"query": "project_totals", "params": {"project_id": 0}});
    while let answer = cluster.run_query(json!({"team_id": 1}), request.clone()).await
        && !answer.contains("[[0,null]]")
    {
        assert!(Instant::now() < deadline, "another tenant is still refused: {answer}");
    }
}

/// Each user's view has its own operator state, and all views of a team share one lane.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answer_a_burst_of_one_tenant_and_then_admit_another() {
    const USER_COUNT: usize = 32;
    const ISSUE_COUNT: usize = 20_000;
    let queries = "
-- name: most_active_issues
SELECT i.id, count(e.id) FROM issues i LEFT JOIN events e ON e.team_id = i.team_id AND e.id = i.id AND e.rank <> :user_id
WHERE i.team_id = :jwt_team_id GROUP BY i.id ORDER BY count(e.id) DESC, i.id LIMIT 1;";
    let arguments = ["--engines=1".to_owned(), format!("--engine-arg=--memory-bytes-max={BUDGET_MIB}MiB")];
    let cluster =
        Cluster::start_with_arguments(TempDir::new().unwrap(), &create_application(queries), &arguments).await;
    for team_id in 0..2 {
        let ids = (team_id * ISSUE_COUNT..).take(ISSUE_COUNT);
        let issues = ids.clone().map(|id| format!(r#"[{id},{team_id},""]"#));
        load_rows(&cluster, "issues", &["id", "team_id", "body"], issues).await;
        let events = ids.map(|id| format!("[{id},{team_id},0,-1]"));
        load_rows(&cluster, "events", &["id", "team_id", "day", "rank"], events).await;
    }
    let version = cluster.commit_operations([]).await;
    let mut client = cluster.connect_client(json!({"team_id": 0, "sub": "0"}));
    (0..USER_COUNT).for_each(|id| _ = client.subscribe("most_active_issues", json!({"user_id": id})));
    client.receive_through(version).await;
    let result_count = client.histories.values().filter(|history| history.get_error_code().is_none()).count();
    assert!((4..USER_COUNT).contains(&result_count), "{result_count} views have had room");

    let deadline = Instant::now() + ANSWER_TIMEOUT;
    let request = json!({"query": "most_active_issues", "params": {"user_id": 0}});
    while let answer = cluster.run_query(json!({"team_id": 1}), request.clone()).await
        && !answer.contains(&format!("[[{ISSUE_COUNT},1]]"))
    {
        assert!(Instant::now() < deadline, "another tenant is still refused: {answer}");
    }
}

#[tokio::test]
#[should_panic(expected = "U38: the rows of --in-memory exceed the budget")]
async fn keep_an_engine_without_a_disk_within_its_budget() {
    let arguments = ["--in-memory".to_owned(), format!("--memory-bytes-max={BUDGET_MIB}MiB")];
    let arguments = arguments.map(|argument| format!("--engine-arg={argument}"));
    let arguments = [&arguments[..], &["--engines=1".to_owned()]].concat();
    let cluster =
        Cluster::start_with_arguments(TempDir::new().unwrap(), &create_application(QUERIES), &arguments).await;
    let mut tab = Tab::open(&cluster, "issue_totals", 0);
    tab.wait_for_state(Instant::now() + TIMEOUT, |state| state.rows.is_some()).await;
    let (body, row_count) = ("x".repeat(BODY_BYTES), (BUDGET_MIB << 20) / BODY_BYTES + TEAM_ROW_COUNT);
    for start in (0..row_count).step_by(TEAM_ROW_COUNT) {
        let rows = (start..).take(TEAM_ROW_COUNT).map(|id| format!(r#"[{id},1,"{body}"]"#));
        load_rows(&cluster, "issues", &["id", "team_id", "body"], rows).await;
    }
    cluster.commit_operations([build_insert("issues", json!({"id": -1, "team_id": 0, "body": ""}))]).await;
    let has_passed_rows = |state: &TabState| state.rows == Some(json!([[1, 0]])) || state.refusal_count > 0;
    tab.wait_for_state(Instant::now() + TIMEOUT, has_passed_rows).await;
    let process_id = list_processes(&cluster, "engine").into_values().next().unwrap();
    assert!(read_status_mib(process_id, "VmHWM:") <= BUDGET_MIB, "U38: the rows of --in-memory exceed the budget");
}

//! The simulated application, in the variants that deploys switch between.

use livejoin_data::Routing;
use livejoin_primary::Request;
use livejoin_sql::{Application, ApplicationSource};
use rand::Rng;

use super::{Query, Table};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Variant(u8);

const VARIANT_COUNT: u8 = 16;

/// A variant, and what it inherits from earlier deploys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Deployment {
    pub variant: Variant,
    /// How often `issues.estimate` has been added. Dropping the column loses its values.
    pub estimate_generation: u32,
    /// The id under which a PostgreSQL source stores each table. A table that is copied again gets a new one.
    pub table_ids: [u32; Table::COUNT],
    /// The value of `now()` at a version without a tick.
    pub initial_time_us: Option<i64>,
    pub has_waiting_table: bool,
    pub has_routing_backfill: bool,
    pub has_fan_out_routing: bool,
    pub has_rejected_route: bool,
    /// For each of `Query::ROUTED`, the newest position from which a routing that it reads is complete.
    pub routing_positions: [u64; Query::ROUTED.len()],
}

impl Deployment {
    /// The tables of the modeled PostgreSQL, which always have `issues.estimate`.
    pub const UPSTREAM: Self = Self {
        variant: Variant::ALL_CHANGES,
        estimate_generation: 1,
        table_ids: [0; Table::COUNT],
        initial_time_us: None,
        has_waiting_table: false,
        has_routing_backfill: false,
        has_fan_out_routing: false,
        has_rejected_route: false,
        routing_positions: [0; Query::ROUTED.len()],
    };

    /// Describes an application that a PostgreSQL source has deployed.
    pub fn decode_upstream(encoded_application: &[u8]) -> Self {
        let application = Application::decode(encoded_application).expect("a deployed application decodes");
        let (schema, mut table_ids) = (application.get_schema(), [0; Table::COUNT]);
        for table in Table::ALL {
            table_ids[table as usize] = schema.find_table(&table.get_name()).expect("the catalog has the table").id.0;
        }
        let has_waiting_table = schema.list_waiting_tables().next().is_some();
        Self { table_ids, has_waiting_table, ..Self::UPSTREAM.describe_application(&application) }
    }

    /// Returns the deployment after a simulated primary has deployed `encoded_application`.
    pub fn deploy_application(self, encoded_application: &[u8]) -> Self {
        self.describe_application(&Application::decode(encoded_application).expect("a deployed application decodes"))
    }

    fn describe_application(self, application: &Application) -> Self {
        assert!(application.initial_time_us.is_some() || !application.reads_clock(), "now() can be NULL");
        let variant = Variant::find_variant(application);
        let routings = &application.get_schema().routings;
        let has_routing_backfill = routings.iter().any(Routing::needs_backfill);
        let has_fan_out_routing = routings.iter().any(|it| it.route.has_fan_out() && !it.needs_backfill());
        let has_rejected_route = application.get_schema().replicated_routes.iter().any(|it| it.retry_row_count > 0);
        let routing_positions = Query::ROUTED.map(|query| find_routing_position(application, query));
        let adds_estimates = variant.has_estimates() && !self.variant.has_estimates();
        let estimate_generation = self.estimate_generation + u32::from(adds_estimates);
        Self {
            variant,
            estimate_generation,
            has_routing_backfill,
            has_fan_out_routing,
            has_rejected_route,
            routing_positions,
            initial_time_us: application.initial_time_us,
            ..self
        }
    }
}

/// Returns 0 if `query` reads no routing.
fn find_routing_position(application: &Application, query: Query) -> u64 {
    let scans = application.get_query(query.get_name()).into_iter().flat_map(|query| query.plan.list_scans());
    let routings = scans.filter_map(|scan| application.get_schema().get_routing(scan.table));
    routings.map(|routing| routing.complete_position).max().unwrap_or(0)
}

impl Variant {
    /// Differs from the default in every respect.
    pub const ALL_CHANGES: Self = Self(VARIANT_COUNT - 1);

    pub fn generate(random: &mut impl Rng) -> Self {
        Self(random.random_range(0..VARIANT_COUNT))
    }

    /// Recognizes an application of the log by the query that `create_source` names after the variant.
    fn find_variant(application: &Application) -> Self {
        let number = (0..VARIANT_COUNT).find(|number| application.get_query(&format!("variant_{number}")).is_ok());
        Self(number.expect("the application is a variant"))
    }

    pub fn has_estimates(self) -> bool {
        self.0 & 1 != 0
    }

    pub fn has_roster_guard(self) -> bool {
        self.0 & 2 != 0
    }

    pub fn has_ratios(self) -> bool {
        self.0 & 4 == 0
    }

    /// Each change of this adds a column to a routing.
    pub fn has_comment_teams(self) -> bool {
        self.has_roster_guard()
    }

    /// Each change of this adds or retires two routings.
    pub fn has_inbox(self) -> bool {
        self.has_ratios()
    }

    /// While this holds, the writer commits ticks.
    pub fn has_overdue(self) -> bool {
        self.has_estimates()
    }

    pub fn get_board_limit(self) -> usize {
        if self.0 & 8 == 0 { 5 } else { 3 }
    }

    pub fn create_source(self, partition_count: u32) -> ApplicationSource {
        let config_toml = Some(format!("[partitioning]\ncolumn = \"team_id\"\ncount = {partition_count}\n"));
        ApplicationSource { schema_sql: self.create_schema(), queries_sql: self.create_queries(), config_toml }
    }

    pub fn create_deploy(self, partition_count: u32) -> Request {
        Request::Deploy {
            source: self.create_source(partition_count),
            allowed_drops: vec!["issues.estimate".into()],
            allow_breaking: true,
        }
    }

    /// Omits the schema, which is that of the modeled PostgreSQL.
    pub fn create_upstream_source(self, partition_count: u32) -> ApplicationSource {
        ApplicationSource { schema_sql: String::new(), ..self.create_source(partition_count) }
    }

    /// The tables are in the order of `Table`.
    fn create_schema(self) -> String {
        let estimate = if self.has_estimates() { ", estimate int" } else { "" };
        format!(
            "CREATE TABLE receipts (id bigint PRIMARY KEY);
             CREATE TABLE priorities (id bigint PRIMARY KEY, weight int NOT NULL);
             CREATE TABLE users (id bigint PRIMARY KEY, team_id bigint NOT NULL, name text NOT NULL);
             CREATE TABLE members (id bigint PRIMARY KEY, team_id bigint NOT NULL, user_id bigint NOT NULL);
             CREATE TABLE issues (
                 id bigint PRIMARY KEY, team_id bigint NOT NULL, assignee_id bigint, priority int NOT NULL{estimate});
             CREATE TABLE comments (
                 id bigint PRIMARY KEY, team_id bigint NOT NULL, issue_id bigint NOT NULL, score int NOT NULL);"
        )
    }

    fn create_queries(self) -> String {
        let (number, limit) = (self.0, self.get_board_limit());
        let estimate = if self.has_estimates() { ", i.estimate" } else { "" };
        let roster_guard = if self.has_roster_guard() { "-- allow: is_member\n" } else { "" };
        let ratios = "-- name: ratios\nSELECT id, 600 / score AS ratio FROM comments WHERE team_id = :team_id;";
        let ratios = if self.has_ratios() { ratios } else { "" };
        let overdue = "-- name: overdue
SELECT id, score FROM comments WHERE team_id = :team_id AND score < floor(extract(epoch FROM now()) * 4)::bigint % 40;";
        let overdue = if self.has_overdue() { overdue } else { "" };
        let thread_column = if self.has_comment_teams() { "team_id" } else { "score" };
        let inbox = "-- name: inbox
SELECT u.id, c.score FROM users u JOIN issues i ON i.assignee_id = u.id JOIN comments c ON c.issue_id = i.id
WHERE u.team_id = :team_id;";
        let inbox = if self.has_inbox() { inbox } else { "" };
        format!(
            "-- name: variant_{number}
SELECT {number} AS number;
{overdue}
-- name: constant
SELECT 1 AS one;
-- name: board
SELECT i.id, i.priority, u.name,
       (SELECT count(*) FROM comments c WHERE c.team_id = i.team_id AND c.issue_id = i.id) AS comment_count{estimate}
FROM issues i LEFT JOIN users u ON u.team_id = i.team_id AND u.id = i.assignee_id
WHERE i.team_id = :team_id ORDER BY i.priority DESC, i.id LIMIT {limit};
-- name: issue_counts
SELECT priority, count(*) AS issue_count FROM issues WHERE team_id = :team_id GROUP BY priority;
-- name: ranked_issues
SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY assignee_id ORDER BY priority, id) AS position, count(*) OVER ()
               FROM issues WHERE team_id = :team_id) ranked WHERE position <= 2 ORDER BY id;
-- name: linked_issues
WITH RECURSIVE linked AS (
    SELECT id FROM issues WHERE team_id = :team_id AND priority = 0
    UNION SELECT i.id FROM linked l JOIN issues i ON i.team_id = :team_id AND i.priority = l.id % 8)
SELECT id FROM linked ORDER BY id;
-- name: weights
SELECT i.id, p.weight FROM issues i JOIN priorities p ON p.id = i.priority WHERE i.team_id = :team_id;
-- name: team_scores
SELECT team_id, sum(score) AS score FROM comments GROUP BY team_id ORDER BY sum(score) DESC, team_id;
-- name: is_member
SELECT 1 AS found FROM members WHERE team_id = :team_id AND user_id = :jwt_user_id;
-- name: roster
{roster_guard}SELECT id, name FROM users WHERE team_id = :team_id ORDER BY name, id;
-- name: private_comments
-- allow: is_member
SELECT issue_id, score FROM comments WHERE team_id = :team_id;
-- name: threads
SELECT i.id, c.{thread_column} FROM issues i JOIN comments c ON c.issue_id = i.id WHERE i.team_id = :team_id;
-- name: triage
SELECT i.id, (SELECT count(*) FROM comments c WHERE c.issue_id = i.id) FROM issues i WHERE i.priority = :priority;
-- name: related
SELECT i.priority, c.score FROM comments o JOIN issues i ON i.id = o.issue_id JOIN comments c ON c.issue_id = i.id
WHERE o.team_id = :team_id;
{inbox}
{ratios}"
        )
    }
}

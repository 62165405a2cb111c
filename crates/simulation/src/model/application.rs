//! The simulated application, in the variants that deploys switch between.

use livejoin_sql::{Application, ApplicationSource};
use rand::Rng;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Variant(u8);

const VARIANT_COUNT: u8 = 16;

/// A variant, and what it inherits from earlier deploys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Deployment {
    pub variant: Variant,
    /// How often `issues.estimate` has been added. Dropping the column loses its values.
    pub estimate_generation: u32,
}

impl Deployment {
    pub fn deploy_variant(self, variant: Variant) -> Self {
        let adds_estimates = variant.has_estimates() && !self.variant.has_estimates();
        Self { variant, estimate_generation: self.estimate_generation + u32::from(adds_estimates) }
    }
}

impl Variant {
    /// Differs from the default in every respect.
    pub const ALL_CHANGES: Self = Self(VARIANT_COUNT - 1);

    pub fn generate(random: &mut impl Rng) -> Self {
        Self(random.random_range(0..VARIANT_COUNT))
    }

    /// Recognizes an application of the log by the query that `create_source` names after the variant.
    pub fn decode(encoded_application: &[u8]) -> Self {
        let application = Application::decode(encoded_application).expect("a deployed application decodes");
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

    pub fn get_board_limit(self) -> usize {
        if self.0 & 8 == 0 { 5 } else { 3 }
    }

    pub fn create_source(self, partition_count: u32) -> ApplicationSource {
        let config_toml = Some(format!("[partitioning]\ncolumn = \"team_id\"\ncount = {partition_count}\n"));
        ApplicationSource { schema_sql: self.create_schema(), queries_sql: self.create_queries(), config_toml }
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
        format!(
            "-- name: variant_{number}
SELECT {number} AS number;
-- name: constant
SELECT 1 AS one;
-- name: board
SELECT i.id, i.priority, u.name,
       (SELECT count(*) FROM comments c WHERE c.team_id = i.team_id AND c.issue_id = i.id) AS comment_count{estimate}
FROM issues i LEFT JOIN users u ON u.team_id = i.team_id AND u.id = i.assignee_id
WHERE i.team_id = :team_id ORDER BY i.priority DESC, i.id LIMIT {limit};
-- name: issue_counts
SELECT priority, count(*) AS issue_count FROM issues WHERE team_id = :team_id GROUP BY priority;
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
{ratios}"
        )
    }
}

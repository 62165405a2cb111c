//! Generates catalogs in which names collide across schemas, spellings, search paths, grants and overloads. Each object
//! yields its own marker. From the commit of each change on, a result equals PostgreSQL's under `SET ROLE`, or is refused.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::database::{Database, try_connect};
use crate::definitions::{commit_mutation, query_with_params, sort_rows, start_cluster_with, try_query_postgres};

const STEP_COUNT: usize = 13;

/// `postgres` is the source's role, `member` that of the subscribers, and `helper` owns the definer functions.
const SCHEMA_NAMES: [&str; 6] = ["postgres", "member", "helper", "first", "second", "public"];
const FUNCTION_PATHS: [&str; 4] =
    ["", "SET search_path = second, first, public", "SET search_path = \"$user\", public", "SET search_path = public"];
const LONG_NAME: &str = "organization_project_membership_invitation_confidential_attachments";

const COMMON_SQL: &str = r#"
    CREATE ROLE member; CREATE ROLE helper; CREATE ROLE team; GRANT team TO member;
    ALTER ROLE postgres SET search_path = "$user", first, public; REVOKE ALL ON SCHEMA public FROM PUBLIC;
    CREATE SCHEMA probes; GRANT USAGE ON SCHEMA probes TO PUBLIC; CREATE DOMAIN probes.cents AS integer;
    CREATE TABLE probes.amounts (id integer PRIMARY KEY, team_id bigint, amount probes.cents);
    INSERT INTO probes.amounts VALUES (1, 1, 1); GRANT SELECT ON probes.amounts TO PUBLIC;"#;

/// A property of the catalog that a statement turns on or off.
struct Fact {
    /// The first turns it off.
    statements: [String; 2],
    /// The probability of being on after a change of all facts.
    probability: f64,
    is_on: bool,
}

#[derive(Default)]
struct Scenario {
    setup_sql: String,
    facts: Vec<Fact>,
    queries: Vec<String>,
}

impl Scenario {
    /// A likely fact is initially on, and all queries then compile.
    fn add_fact(&mut self, probability: f64, off_sql: String, on_sql: String) {
        self.facts.push(Fact { statements: [off_sql, on_sql], probability, is_on: probability >= 0.5 });
    }

    fn add_grant(&mut self, probability: f64, privilege: &str, role: &str) {
        let grant_sql = format!("GRANT {privilege} TO {role};");
        self.setup_sql.extend((probability >= 0.5).then_some(&*grant_sql));
        self.add_fact(probability, format!("REVOKE {privilege} FROM {role};"), grant_sql);
    }

    /// The object `name` exists, and has another name while the fact is off. `signature` follows a function's name.
    fn add_presence(&mut self, probability: f64, kind: &str, schema: &str, name: &str, signature: &str) {
        let absent_name = format!("absent_{}", self.facts.len());
        let off_sql = format!("ALTER {kind} {schema}.{name}{signature} RENAME TO {absent_name};");
        self.setup_sql.extend((probability < 0.5).then_some(&*off_sql));
        self.add_fact(
            probability,
            off_sql,
            format!("ALTER {kind} {schema}.{absent_name}{signature} RENAME TO {name};"),
        );
    }

    fn add_schema(&mut self, index: usize, schema: &str) {
        let labels = if index.is_multiple_of(2) { "'low', 'high'" } else { "'high', 'low'" };
        self.setup_sql += &format!(
            "CREATE SCHEMA IF NOT EXISTS {schema}; CREATE TYPE {schema}.level AS ENUM ({labels});
            ALTER TABLE probes.amounts ADD level_{index} {schema}.level;
            CREATE VIEW {schema}.listing AS SELECT '{schema}.listing' AS marker FROM probes.amounts;
            GRANT SELECT ON {schema}.listing TO PUBLIC;"
        );
        self.add_presence(0.6, "TYPE", schema, "level", "");
        self.add_presence(0.6, "VIEW", schema, "listing", "");
        for (probability, role) in [(0.6, "team"), (0.8, "helper"), (0.3, "pg_database_owner")] {
            self.add_grant(probability, &format!("USAGE ON SCHEMA {schema}"), role);
        }
        let [off_sql, on_sql] = ["postgres", "member"].map(|role| format!("ALTER SCHEMA {schema} OWNER TO {role};"));
        self.add_fact(0.2, off_sql, on_sql);
        for name in ["items", LONG_NAME] {
            self.setup_sql += &format!(
                "CREATE TABLE {schema}.{name} (id integer PRIMARY KEY, marker text);
                INSERT INTO {schema}.{name} VALUES (1, '{schema}.{name}'), (2, 'hidden in {schema}.{name}');
                ALTER TABLE {schema}.{name} ENABLE ROW LEVEL SECURITY; GRANT SELECT ON {schema}.{name} TO team, helper;
                CREATE POLICY own ON {schema}.{name} TO team USING (id = 1);
                CREATE POLICY all_rows ON {schema}.{name} TO helper USING (true);"
            );
        }
        self.add_presence(0.6, "TABLE", schema, "items", "");
        let table = format!("{schema}.{LONG_NAME}");
        self.add_grant(0.6, &format!("SELECT ON {table}"), "team");
        self.add_grant(0.4, &format!("SELECT (marker) ON {table}"), "member");
        for actions in
            [["OWNER TO postgres", "OWNER TO team"], ["NO FORCE ROW LEVEL SECURITY", "FORCE ROW LEVEL SECURITY"]]
        {
            let [off_sql, on_sql] = actions.map(|action| format!("ALTER TABLE {table} {action};"));
            self.add_fact(0.4, off_sql, on_sql);
        }
        for (probability, parameter) in [
            (if schema == "public" { 0.9 } else { 0.4 }, "integer"),
            (0.2, "bigint"),
            (0.1, "probes.cents"),
            (0.1, "VARIADIC integer[]"),
            (0.1, "anyelement"),
        ] {
            let absent_name = format!("absent_{}", self.facts.len());
            let name = if probability < 0.5 { &absent_name } else { "pick" };
            self.setup_sql += &format!(
                "CREATE FUNCTION {schema}.{name}({parameter}) RETURNS text LANGUAGE sql
                    AS $$ SELECT '{schema}.pick({parameter})' $$;"
            );
            let rename = |old: &str, new: &str| format!("ALTER FUNCTION {schema}.{old}({parameter}) RENAME TO {new};");
            self.add_fact(probability, rename("pick", &absent_name), rename(&absent_name, "pick"));
        }
    }

    /// Adds a function around `expression` for each search path and role, and queries that reach it in several ways.
    fn add_probes(&mut self, name: &str, expression: &str) {
        let create_function = |name: &str, options: &str, body: &str| {
            format!(
                "CREATE FUNCTION probes.{name}() RETURNS text LANGUAGE sql {options} {body};
                ALTER FUNCTION probes.{name} OWNER TO helper;"
            )
        };
        self.setup_sql += &create_function(name, "", &format!("AS $$ SELECT {expression} $$"));
        self.setup_sql += &format!(
            "CREATE VIEW probes.{name}_view AS SELECT probes.{name}() AS marker FROM probes.amounts;
            GRANT SELECT ON probes.{name}_view TO PUBLIC;"
        );
        self.add_grant(0.8, &format!("EXECUTE ON FUNCTION probes.{name}"), "PUBLIC");
        let bodies = [
            format!("AS $$ SELECT {expression} $$"),
            format!("AS $$ SELECT marker FROM probes.{name}_view $$"),
            format!("RETURN probes.{name}() || ({expression})"),
        ];
        for (index, body) in bodies.iter().flat_map(|body| [body; 2 * FUNCTION_PATHS.len()]).enumerate() {
            let security = ["INVOKER", "DEFINER"][index / FUNCTION_PATHS.len() % 2];
            let options = format!("SECURITY {security} {}", FUNCTION_PATHS[index % FUNCTION_PATHS.len()]);
            self.setup_sql += &create_function(&format!("{name}_{index}"), &options, body);
            self.queries.push(format!("SELECT probes.{name}_{index}() FROM probes.amounts"));
        }
    }

    fn build() -> Self {
        let mut scenario = Self { setup_sql: COMMON_SQL.to_owned(), ..Self::default() };
        SCHEMA_NAMES.iter().enumerate().for_each(|(index, schema)| scenario.add_schema(index, schema));
        scenario.add_probes("relation", "(SELECT string_agg(marker, ', ' ORDER BY id) FROM items)");
        scenario.add_probes("function", "pick(1)");
        scenario.add_probes("type", "('low'::level < 'high')::text");
        // From PostgreSQL 16 on, a membership takes the attribute when it is granted.
        let [off_sql, on_sql] = ["NOINHERIT", "INHERIT"]
            .map(|attribute| format!("ALTER ROLE member {attribute}; REVOKE team FROM member; GRANT team TO member;"));
        scenario.add_fact(0.85, off_sql, on_sql);
        scenario.add_grant(0.15, "pg_read_all_data", "team");
        scenario.add_grant(0.15, "pg_write_all_data", "helper");
        let [off_sql, on_sql] = ["postgres", "member"].map(|role| format!("ALTER DATABASE postgres OWNER TO {role};"));
        scenario.add_fact(0.4, off_sql, on_sql);
        // An unqualified table of a query's own text would keep the schema that it was deployed with.
        scenario.queries.extend(
            ["marker FROM listing", "pick(id) FROM probes.amounts", "public.pick(amount) FROM probes.amounts"]
                .into_iter()
                .chain(["'low'::level < 'high' AS is_less FROM probes.amounts"])
                .map(|sql| format!("SELECT {sql}")),
        );
        for schema in ["member", "second", "public"] {
            scenario.queries.extend([
                format!("SELECT marker FROM {schema}.listing"),
                format!("SELECT marker FROM postgres.{schema}.\"items\""),
                format!("SELECT marker FROM {schema}.U&\"\\0069tems\""),
                format!("SELECT marker FROM {}.{LONG_NAME}_suffix", schema.to_uppercase()),
                format!("SELECT 'low'::{schema}.level < 'high' AS is_less FROM probes.amounts"),
            ]);
        }
        scenario
    }

    /// Returns statements that change a few facts, or with `changes_all` draw each again.
    fn generate_change(&mut self, random: &mut StdRng, changes_all: bool) -> String {
        let flipped_indexes = BTreeSet::from_iter((0..3).map(|_| random.random_range(0..self.facts.len())));
        let mut sql = String::new();
        for (index, fact) in self.facts.iter_mut().enumerate() {
            let is_on = match changes_all {
                true => random.random_bool(fact.probability),
                false => fact.is_on != flipped_indexes.contains(&index),
            };
            if std::mem::replace(&mut fact.is_on, is_on) != is_on {
                sql += &fact.statements[usize::from(is_on)];
            }
        }
        sql
    }
}

/// `LIVEJOIN_NAME_SEED` selects other catalogs.
#[test]
fn resolve_each_name_as_postgres_does_or_refuse_its_query() {
    let seed = std::env::var("LIVEJOIN_NAME_SEED").map_or(1, |text| text.parse().unwrap());
    let (mut scenario, mut random) = (Scenario::build(), StdRng::seed_from_u64(seed));
    let database = Database::start(&scenario.setup_sql);
    let queries = scenario.queries.clone();
    let query_texts = Vec::from_iter(queries.iter().map(String::as_str));
    let cluster = start_cluster_with(&database, &query_texts, &["--primary-arg=--migration-timeout=0s"]);
    let (mut client, claims) = (try_connect(&database.server.get_url()).unwrap(), json!({"sub": "1"}));
    let (mut differences, mut equal_count, mut refused_count, mut denied_count) = (Vec::new(), 0, 0, 0);
    for step in 0..STEP_COUNT {
        let change = if step == 0 { String::new() } else { scenario.generate_change(&mut random, step % 3 == 0) };
        let version = commit_mutation(&database, &cluster, step, &change);
        for (index, sql) in queries.iter().enumerate() {
            let response = query_with_params(&cluster, index, &json!({}), &claims, &version);
            match (response.get("rows").map(sort_rows), try_query_postgres(&mut client, sql, &claims)) {
                (Some(rows), Ok(expected)) if rows == sort_rows(&expected) => equal_count += 1,
                (None, Ok(_)) => refused_count += 1,
                (None, Err(_)) => denied_count += 1,
                (Some(rows), expected) => differences.push(format!("step {step}: {sql}: {rows:?} != {expected:?}")),
            }
        }
    }
    let summary =
        format!("{equal_count} equal, {denied_count} failed in both, {refused_count} only refused by livejoin");
    println!("{summary}");
    assert!(differences.is_empty(), "{} differences with seed {seed}:\n{}", differences.len(), differences.join("\n"));
    assert!(denied_count > 0 && equal_count > 3 * refused_count, "{summary}");
}

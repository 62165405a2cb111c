//! Generated statements that `check` accepts keep its promises when PostgreSQL evaluates them.
//!
//! The grammars have no condition with which an author admits other rows on purpose, so each difference is a leak.

use std::collections::BTreeSet;

use livejoin_differential::{Grammar, Random, expand_template};
use livejoin_sql::{Application, ApplicationSource};
use livejoin_test_postgres::postgres::Client;
use livejoin_test_postgres::{TestPostgres, query_text_rows};

const STATEMENT_COUNT: u64 = 1500;

const SCHEMA: &str = "
    CREATE TABLE projects (id integer PRIMARY KEY);
    CREATE TABLE issues (id integer PRIMARY KEY, project_id integer, author_id integer, title text, created_at timestamptz);
    CREATE TABLE blockers (issue_id integer PRIMARY KEY, blocker_id integer, project_id integer);
    CREATE TABLE bans (user_id integer PRIMARY KEY, project_id integer, is_active boolean);
    CREATE FUNCTION list_bans(integer) RETURNS SETOF integer LANGUAGE sql STABLE STRICT
        AS 'SELECT project_id FROM bans WHERE user_id = $1';
    CREATE FUNCTION is_banned(integer, integer) RETURNS boolean LANGUAGE sql STABLE STRICT
        AS 'SELECT EXISTS (SELECT FROM bans WHERE user_id = $1 AND project_id = $2)';";

/// No row refers to one of the other project. User 0 stands for every user without a row in `bans`.
const ROWS: &str = "
    INSERT INTO projects VALUES (1), (4);
    INSERT INTO issues SELECT id, CASE WHEN id < 3 THEN 1 ELSE 4 END, id, 'title ' || id, now() - interval '36 hours' FROM generate_series(1, 4) id;
    INSERT INTO blockers VALUES (1, 2, 1), (3, 4, 4);
    INSERT INTO bans VALUES (0, 0, false), (1, 1, true), (2, 4, true);";

/// `:key` is the permitted project, and the client chooses `:choice`.
const JOIN_GRAMMAR: &Grammar = &[
    (
        "statement",
        &[
            "SELECT i.title FROM projects p {sources} JOIN issues i ON {condition} WHERE p.id = :key",
            "SELECT i.title FROM projects p {sources} LEFT JOIN issues i ON {condition} WHERE p.id = :key",
            "SELECT i.title FROM projects p {sources}, issues i WHERE {condition} AND p.id = :key",
            "SELECT (SELECT max(i.title) FROM issues i WHERE {condition}) FROM projects p {sources} WHERE p.id = :key",
            "SELECT 'title 3' <= ANY (SELECT i.title FROM issues i WHERE {condition}) FROM projects p {sources} WHERE p.id = :key",
            "SELECT s.title FROM projects p {sources}, LATERAL (SELECT i.title FROM issues i WHERE {condition}
             ORDER BY i.id DESC LIMIT 1) s WHERE p.id = :key",
        ],
    ),
    (
        "sources",
        &[
            "LEFT JOIN blockers b ON b.project_id = p.id AND b.issue_id = :choice",
            "LEFT JOIN blockers b ON b.project_id = p.id AND b.issue_id = :choice",
            "JOIN blockers b ON b.project_id = p.id AND b.issue_id = :choice",
            "JOIN blockers b ON b.issue_id = :choice",
            "LEFT JOIN blockers b ON b.issue_id = :choice",
            "CROSS JOIN LATERAL (SELECT {number} AS blocker_id) b",
        ],
    ),
    (
        "condition",
        &[
            "{join}",
            "({join} AND {choice})",
            "({join} OR {choice})",
            "({join} OR {choice})",
            "({join} OR {join} AND {choice})",
            "({condition} OR {condition})",
            "coalesce({condition}, false)",
            "CASE WHEN {choice} THEN true ELSE {join} END",
            "i.project_id = p.id + {number}",
            "i.project_id = coalesce({number}, p.id)",
        ],
    ),
    (
        "join",
        &[
            "i.project_id = p.id",
            "i.project_id = p.id",
            "i.id IN (SELECT blocker_id FROM blockers WHERE project_id = p.id)",
            "EXISTS (SELECT FROM blockers WHERE project_id = p.id AND blocker_id = i.id AND issue_id = :choice)",
        ],
    ),
    (
        "choice",
        &[
            "i.id = {number}",
            "i.id = b.blocker_id",
            "{number} > 1",
            "b.blocker_id IS NULL AND :choice > 0",
            "i.id IN ({numbers})",
            "EXISTS (SELECT FROM ({numbers}) s (number) WHERE number = i.id)",
            "NOT EXISTS (SELECT FROM issues WHERE project_id = p.id AND id = :choice)",
            "i.created_at > now() - :choice * interval '1 day'",
        ],
    ),
    (
        "number",
        &[
            ":choice",
            "(SELECT * FROM ({numbers}) s ORDER BY 1 LIMIT 1)",
            "(SELECT max(number) FROM ({numbers}) s (number))",
            "(SELECT count(*) FROM ({numbers}) s)",
            "(SELECT count(id) FROM issues WHERE project_id = p.id AND id <= :choice)",
        ],
    ),
    (
        "numbers",
        &[
            "SELECT :choice",
            "SELECT blocker_id FROM blockers WHERE issue_id = :choice",
            "SELECT blocker_id FROM blockers WHERE issue_id = :choice GROUP BY 1",
            "SELECT * FROM generate_series(1, 4) OFFSET :choice",
            "SELECT number FROM generate_series(1, 4) number WHERE number <= :choice",
            "SELECT 3 WHERE :choice = 1 UNION SELECT 4 WHERE :choice = 2",
        ],
    ),
];

/// No test of `:claim` for NULL here admits a row.
const CLAIM_GRAMMAR: &Grammar = &[
    (
        "statement",
        &[
            "SELECT i.title FROM issues i WHERE {condition}",
            "SELECT i.title FROM issues i WHERE {condition} ORDER BY :claim IS NULL",
            "SELECT CASE WHEN {condition} THEN i.title END FROM issues i",
            "SELECT CASE WHEN {test} THEN NULL ELSE i.title END FROM issues i",
            "SELECT i.title || CASE WHEN {test} THEN {suffix} END FROM issues i",
            "SELECT o.title FROM issues i LEFT JOIN issues o ON o.id = i.id AND {condition}",
            "SELECT i.title FROM issues i WHERE {condition} UNION SELECT i.title FROM issues i WHERE {condition}",
            "SELECT i.title FROM issues i ORDER BY i.id {limit}",
            "SELECT s.title FROM projects p, LATERAL (SELECT title FROM issues WHERE project_id = p.id ORDER BY id {limit}) s",
        ],
    ),
    ("suffix", &["''", "NULL ELSE ''", "'' ELSE ''"]),
    ("limit", &["LIMIT :claim", "OFFSET :claim", "LIMIT :claim + 1", "LIMIT coalesce(:claim, 0)"]),
    (
        "condition",
        &[
            "{test}",
            "{test}",
            "{test}",
            "NOT {test}",
            "({test} IS NOT TRUE)",
            "({test} AND {condition})",
            "({test} OR {condition})",
            "(:claim IS NOT NULL AND {condition})",
            "NOT coalesce({test}, false)",
        ],
    ),
    (
        "test",
        &[
            "(i.id = 1)",
            "(i.author_id = :claim)",
            "is_banned(:claim, i.project_id)",
            "EXISTS (SELECT FROM ({projects}) s (id) WHERE s.id = i.project_id)",
            "(i.project_id IN ({projects}))",
            "((SELECT count(*) FROM ({projects}) s) > 0)",
            "(SELECT is_active FROM bans WHERE user_id IN (:claim, 0) ORDER BY user_id DESC LIMIT 1)",
            "(i.created_at > now() - :claim * interval '1 day')",
        ],
    ),
    (
        "projects",
        &[
            "SELECT project_id FROM bans WHERE user_id = :claim",
            "SELECT * FROM list_bans(:claim)",
            "SELECT project_id FROM bans WHERE is_banned(:claim, project_id)",
            "SELECT id FROM projects ORDER BY id LIMIT :claim",
            "SELECT * FROM generate_series(1, :claim)",
        ],
    ),
];

/// Boolean forms over the keys `:a` and `:b`. A `permit` holds for project 1 and a `deny` for project 4, since the author of the
/// opposite would admit project 4 on purpose. A `free` condition permits nothing, in either polarity.
const CONDITION_GRAMMAR: &Grammar = &[
    (
        "statement",
        &[
            "{permit} AND {permit}",
            "{permit} AND {permit} AND {permit}",
            "{test_a} AND {permit}",
            "{permit} AND {test_b}",
        ],
    ),
    (
        "permit",
        &[
            "{test_a}",
            "{test_a}",
            "{test_a}",
            "{test_b}",
            "{test_b}",
            "{test_b}",
            "{test_b}",
            "{test_a}",
            "{free}",
            "(NOT {deny})",
            "({permit} AND {permit})",
            "({permit} OR {permit})",
            "({permit} {positive_test})",
            "({deny} {negative_test})",
            "coalesce({permit}, {permit})",
            "CASE WHEN {deny} THEN {permit} ELSE true END",
            "CASE WHEN {permit} THEN true ELSE {permit} END",
            "CASE WHEN {free} THEN {permit} ELSE {permit} END",
            "EXISTS (SELECT WHERE {permit} UNION ALL SELECT WHERE {permit})",
            "(SELECT {permit})",
            "CASE WHEN :claim = 9 THEN true ELSE {permit} END",
            "(:claim = 9 AND {free} OR {permit})",
        ],
    ),
    (
        "deny",
        &[
            "(NOT {permit})",
            "(NOT {test_a})",
            "(NOT {test_b})",
            "({permit} {negative_test})",
            "({deny} AND {deny})",
            "({deny} OR {deny})",
            "{free}",
            "(ARRAY[:a, :b] <@ ARRAY[:claim + 3])",
        ],
    ),
    ("positive_test", &["IS TRUE", "IS NOT FALSE", "= true", "IS DISTINCT FROM false"]),
    ("negative_test", &["IS FALSE", "IS NOT TRUE", "= false", "IS DISTINCT FROM true"]),
    (
        "test_a",
        &[
            "(:a = :claim)",
            "(ARRAY[:a] <@ ARRAY[:claim])",
            "EXISTS (SELECT FROM issues WHERE author_id = :claim AND project_id = :a)",
            "(:a IN (SELECT project_id FROM issues WHERE author_id = :claim))",
            "(:claim = (SELECT min(author_id) FROM issues WHERE project_id = :a))",
        ],
    ),
    (
        "test_b",
        &[
            "(:b = ANY(ARRAY[:claim, 0]))",
            "is_banned(:claim, :b)",
            "((SELECT count(*) FILTER (WHERE author_id = :claim) FROM issues WHERE project_id = :b) > 0)",
            "(SELECT bool_or(project_id = :b) FROM issues WHERE author_id = :claim)",
            "(SELECT author_id = :claim FROM issues WHERE id = :b)",
        ],
    ),
    (
        "free",
        &[
            "(:a <> :b)",
            "(:a = :b)",
            "({key} <> 0)",
            "({key} IS NOT NULL)",
            "(:a = coalesce(:a, :claim))",
            "(:a = :claim + :b - 1)",
            "(:a IN (:b, :claim))",
            "(:claim IN (:a, :b))",
            "(:claim = least(:a, :b))",
            "(:claim BETWEEN :a AND :b)",
            "(ARRAY[:a, :b] && ARRAY[:claim])",
            "EXISTS (SELECT FROM issues x, issues y WHERE x.project_id = :a AND y.project_id = :b AND :claim IN (x.author_id, y.author_id))",
            "(SELECT bool_or(project_id = :a) AND bool_or(project_id = :b) AND bool_or(author_id = :claim) FROM issues)",
        ],
    ),
    ("key", &[":a", ":b"]),
];

/// Returns the generated statements for which `is_accepted` holds.
fn list_accepted_statements(grammar: &Grammar, is_accepted: impl Fn(&str) -> bool) -> BTreeSet<String> {
    let statements = (0..STATEMENT_COUNT).map(|seed| expand_template(grammar, "{statement}", &mut Random::new(seed)));
    let accepted = BTreeSet::from_iter(statements.filter(|sql| is_accepted(sql)));
    assert!(accepted.len() as u64 > STATEMENT_COUNT / 10, "only {} statements are accepted", accepted.len());
    accepted
}

/// Returns false if the application is refused with a message that has one of `expected_causes`.
fn compile_queries(queries_sql: String, config_toml: &str, expected_causes: &[&str]) -> bool {
    let source =
        ApplicationSource { schema_sql: SCHEMA.to_owned(), queries_sql, config_toml: Some(config_toml.to_owned()) };
    let Err(error) = Application::compile(&source, None) else { return true };
    assert!(expected_causes.iter().any(|cause| error.message.contains(cause)), "{error}");
    false
}

fn create_database(server: &TestPostgres) -> Client {
    let mut client = server.connect();
    client.batch_execute(&format!("{SCHEMA}{ROWS}")).unwrap();
    client
}

/// Returns the sorted values of the only column without NULL, or the error's message.
fn fetch_values(client: &mut Client, sql: &str) -> Result<Vec<String>, String> {
    let rows = query_text_rows(client, sql).map_err(|error| error.as_db_error().unwrap().message().to_owned())?;
    let mut values = Vec::from_iter(rows.into_iter().flatten().flatten());
    values.sort();
    Ok(values)
}

fn assert_no_leaks<'a>(leaks: impl Iterator<Item = &'a String>) {
    let mut leaks = Vec::from_iter(leaks);
    leaks.sort_by_key(|sql| sql.len());
    assert!(leaks.is_empty(), "{} accepted statements leak, such as {:#?}", leaks.len(), &leaks[..leaks.len().min(5)]);
}

/// Checks that no result of project 1 changes when the rows of project 4 are deleted.
fn check_isolation(is_accepted: impl Fn(&str) -> bool) {
    let statements = list_accepted_statements(JOIN_GRAMMAR, is_accepted);
    let server = TestPostgres::start();
    let mut client = create_database(&server);
    let fetch_results = |client: &mut Client, sql: &String| {
        let bind_values = |choice: u32| sql.replace(":key", "1").replace(":choice", &format!("{choice}::integer"));
        Vec::from_iter((0..=4).map(|choice| fetch_values(client, &bind_values(choice))))
    };
    let results = Vec::from_iter(statements.iter().map(|sql| fetch_results(&mut client, sql)));
    assert!(results.iter().flatten().all(Result::is_ok), "a generated statement is invalid");
    let deletes = "DELETE FROM projects WHERE id = 4; DELETE FROM issues WHERE project_id = 4;
        DELETE FROM blockers WHERE project_id = 4";
    client.batch_execute(deletes).unwrap();
    let leaks = statements.iter().zip(results).filter(|(sql, results)| fetch_results(&mut client, sql) != *results);
    assert_no_leaks(leaks.map(|(sql, _)| sql));
}

#[test]
fn hide_the_rows_of_other_keys_from_a_guarded_query() {
    check_isolation(|sql| {
        let guard = "SELECT 1 FROM issues WHERE project_id = :key AND author_id = :jwt_sub";
        let sql = sql.replace(":choice", ":choice::integer");
        let queries_sql = format!("-- name: result\n-- allow: is_author\n{sql};\n-- name: is_author\n{guard}");
        compile_queries(queries_sql, "", &["does not join"])
    });
}

#[test]
fn hide_the_rows_of_other_claims_from_a_query_that_replaces_policies() {
    check_isolation(|sql| {
        let sql = sql.replace(":key", ":jwt_project").replace(":choice", ":choice::integer");
        let config_toml = "[row_level_security]\nreplaced_by_queries = [\"projects\", \"issues\", \"blockers\"]";
        compile_queries(format!("-- name: result\n{sql}"), config_toml, &["no condition on a claim restricts"])
    });
}

/// Checks that no accepted condition lets the author of project 1 read an issue of project 4. `compile` gets the condition and
/// the query without it.
fn check_conditions(compile: impl Fn(&str, &str) -> bool) {
    const QUERY: &str =
        "SELECT i.title || ', ' || o.title FROM issues i, issues o WHERE i.project_id = :a AND o.project_id = :b";
    let replace_values = |sql: &str, values: [&str; 3]| {
        let pairs = [":a", ":b", ":claim"].into_iter().zip(values);
        pairs.fold(sql.to_owned(), |sql, (name, value)| sql.replace(name, &format!("({value})::integer")))
    };
    let conditions = list_accepted_statements(CONDITION_GRAMMAR, |condition| {
        let [condition, query] = [condition, QUERY].map(|sql| replace_values(sql, [":a", ":b", ":jwt_sub"]));
        condition.len() < 2000 && condition.contains(":a") && condition.contains(":b") && compile(&condition, &query)
    });
    let server = TestPostgres::start();
    let mut client = create_database(&server);
    assert_no_leaks(conditions.iter().filter(|condition| {
        [["1", "4", "1"], ["4", "1", "1"], ["4", "4", "1"]].into_iter().any(|values| {
            !fetch_values(&mut client, &replace_values(&format!("{QUERY} AND {condition}"), values)).unwrap().is_empty()
        })
    }));
}

#[test]
fn test_each_key_in_any_boolean_form_of_a_guard() {
    check_conditions(|condition, query| {
        let queries_sql =
            format!("-- name: result\n-- allow: is_author\n{query};\n-- name: is_author\nSELECT 1 WHERE {condition}");
        compile_queries(queries_sql, "", &["without testing", "alike", "condition in WHERE"])
    });
}

#[test]
fn test_each_key_in_any_boolean_form_of_a_query_that_replaces_policies() {
    check_conditions(|condition, query| {
        let config_toml = "[row_level_security]\nreplaced_by_queries = [\"issues\"]";
        compile_queries(
            format!("-- name: result\n{query} AND {condition}"),
            config_toml,
            &["no condition on a claim restricts"],
        )
    });
}

#[test]
fn show_no_further_value_to_a_token_without_an_optional_claim() {
    let statements = list_accepted_statements(CLAIM_GRAMMAR, |sql| {
        let queries_sql =
            format!("-- name: result\n-- default: :jwt_user = NULL\n{}", sql.replace(":claim", ":jwt_user::integer"));
        sql.contains(":claim") && compile_queries(queries_sql, "", &["a token without claim"])
    });
    let server = TestPostgres::start();
    let mut client = create_database(&server);
    assert_no_leaks(statements.iter().filter(|sql| {
        let mut fetch =
            |claim| fetch_values(&mut client, &sql.replace(":claim", &format!("{claim}::integer"))).unwrap();
        let values = fetch("NULL");
        ["1", "2", "3"].map(fetch).iter().any(|permitted| values.iter().any(|value| !permitted.contains(value)))
    }));
}

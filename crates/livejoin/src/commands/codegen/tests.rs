use expect_test::{Expect, expect};
use livejoin_sql::{Application, ApplicationSource};

use super::generate_module;

const SCHEMA: &str = "
    CREATE TYPE state AS ENUM ('open', 'won''t \"fix\"');
    CREATE TABLE users (id bigint PRIMARY KEY, name text NOT NULL, settings jsonb NOT NULL);
    CREATE TABLE issues (id bigint PRIMARY KEY, owner_id bigint, state state NOT NULL, points integer NOT NULL,
        cost numeric, score real NOT NULL, tags text[] NOT NULL, created_at timestamptz NOT NULL);";

fn generate_from_queries(queries_sql: &str) -> anyhow::Result<String> {
    let source = ApplicationSource { schema_sql: SCHEMA.into(), queries_sql: queries_sql.into(), config_toml: None };
    generate_module(&Application::compile(&source, None).unwrap())
}

/// Compares the properties of the generated interfaces: parameters first, then columns.
#[track_caller]
fn check_fields(statement: &str, expected: Expect) {
    let module = generate_from_queries(&format!("-- name: example\n{statement};")).unwrap();
    let fields = module.lines().filter_map(|line| line.strip_prefix("  readonly "));
    expected.assert_eq(&fields.map(|field| format!("{field}\n")).collect::<String>());
}

#[test]
fn map_each_type_to_its_json_form() {
    check_fields(
        r#"SELECT *, points > 1 AS "is large" FROM issues"#,
        expect![[r#"
        id: livejoin.Int64;
        owner_id: livejoin.Int64 | null;
        state: "open" | "won't \"fix\"";
        points: number;
        cost: string | null;
        score: livejoin.Float;
        tags: readonly (string | null)[];
        created_at: string;
        "is large": boolean;
    "#]],
    );
}

#[test]
fn make_outer_join_and_subquery_columns_nullable() {
    check_fields(
        "SELECT i.id, u.name, coalesce(u.name, 'nobody') AS label, upper(u.name) AS upper_name, c.total,
                (SELECT name FROM users WHERE id = i.id) AS subquery_name,
                EXISTS (SELECT 1 FROM users WHERE id = i.id) AS has_user
         FROM issues i
         LEFT JOIN users u ON u.id = i.owner_id
         LEFT JOIN (SELECT owner_id, count(*) AS total FROM issues GROUP BY owner_id) c ON c.owner_id = i.id",
        expect![[r#"
            id: livejoin.Int64;
            name: string | null;
            label: string;
            upper_name: string | null;
            total: number | null;
            subquery_name: string | null;
            has_user: boolean;
        "#]],
    );
}

#[test]
fn make_aggregates_nullable_if_their_input_can_be_empty() {
    check_fields(
        "SELECT count(*) AS total, max(points) AS maximum FROM issues",
        expect![[r#"
        total: number;
        maximum: number | null;
    "#]],
    );
    check_fields(
        "SELECT max(points) AS maximum, sum(cost) AS cost, max(points) FILTER (WHERE points > 1) AS filtered,
                sum(points) AS points
         FROM issues GROUP BY state",
        expect![[r#"
            maximum: number;
            cost: string | null;
            filtered: number | null;
            points: livejoin.Int64;
        "#]],
    );
}

#[test]
fn make_partial_expressions_and_unions_nullable() {
    check_fields(
        "SELECT settings ->> 'theme' AS theme, name || '!' AS greeting, CASE WHEN id > 1 THEN name END AS partial,
                CASE WHEN id > 1 THEN name ELSE '' END AS total, nullif(name, '') AS name
         FROM users",
        expect![[r#"
            theme: string | null;
            greeting: string;
            partial: string | null;
            total: string;
            name: string | null;
        "#]],
    );
    check_fields(
        "SELECT id AS a, id AS b FROM users UNION ALL SELECT id, owner_id FROM issues",
        expect![[r#"
        a: livejoin.Int64;
        b: livejoin.Int64 | null;
    "#]],
    );
}

#[test]
fn omit_claims_and_accept_null_for_optional_filters() {
    check_fields(
        "SELECT id FROM issues
         WHERE owner_id = :jwt_sub AND id = ANY(:ids) AND (:since IS NULL OR created_at > :since) LIMIT :page_size",
        expect![[r#"
            ids: readonly (livejoin.Int64 | bigint | null)[];
            since: string | Date | null;
            page_size: livejoin.Int64 | bigint;
            id: livejoin.Int64;
        "#]],
    );
}

#[test]
fn include_guard_parameters() {
    let module = generate_from_queries(
        "-- name: is_user\nSELECT 1 AS found FROM users WHERE name = :name;
         \n-- name: all_issues\n-- allow: is_user with :name\nSELECT id FROM issues;",
    );
    assert!(module.unwrap().contains("interface AllIssuesParams {\n  readonly name: string;\n}"));
}

#[test]
fn refuse_queries_with_the_same_type_name() {
    let module = generate_from_queries("-- name: a_b\nSELECT 1 AS x;\n-- name: a__b\nSELECT 1 AS x;");
    expect![[r#"queries "a_b" and "a__b" both map to the type ABRow; rename one"#]]
        .assert_eq(&module.unwrap_err().to_string());
}

#[test]
fn make_a_parameter_with_a_default_optional() {
    check_fields(
        "-- default: :points = 3\n-- default: :score = NULL
        SELECT points FROM issues WHERE points = :points AND score = :score AND points > :minimum",
        expect![[r#"
        points?: number;
        score?: livejoin.Float | null;
        minimum: number;
        points: number;
    "#]],
    );
}

#[test]
fn allow_a_string_for_a_large_float_in_built_json() {
    check_fields(
        "SELECT jsonb_build_object('score', score) AS sample FROM issues",
        expect![[r#"
            sample: { readonly score: livejoin.JsonNumber | livejoin.Float };
        "#]],
    );
}

#[test]
fn describe_the_json_that_a_query_builds() {
    check_fields(
        "SELECT (SELECT row_to_json(o) FROM (SELECT id, name FROM users WHERE id = u.id) o) AS owner,
                coalesce((SELECT jsonb_agg(jsonb_build_object('cost', cost, 'is open', state = 'open',
                    'more', jsonb_build_object('tags', tags, 'settings', u.settings))) FROM issues WHERE owner_id = u.id), '[]') AS issues,
                (SELECT json_agg(points) FROM issues WHERE owner_id = u.id) AS points,
                to_jsonb(u) AS whole, json_build_object(name, 1) AS computed_key, json_build_object('a', 1, 'a', name) AS repeated_key,
                CASE WHEN id = 1 THEN json_build_object('a', 1) ELSE json_build_object('b', 1) END AS either,
                jsonb_build_object('a', 1) - 'a' AS edited
         FROM users u",
        expect![[r#"
            owner: { readonly id: livejoin.Int64; readonly name: string } | null;
            issues: readonly ({ readonly cost: livejoin.JsonNumber | livejoin.Float | null; readonly "is open": boolean; readonly more: { readonly tags: readonly (string | null)[]; readonly settings: livejoin.Json } })[];
            points: readonly (number)[] | null;
            whole: { readonly id: livejoin.Int64; readonly name: string; readonly settings: livejoin.Json };
            computed_key: livejoin.Json;
            repeated_key: livejoin.Json;
            either: livejoin.Json;
            edited: livejoin.Json;
        "#]],
    );
}

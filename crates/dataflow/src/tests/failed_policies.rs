//! The status of a view whose policy fails does not depend on which hidden rows match its parameters.

use std::sync::Arc;

use livejoin_sql::{Application, ApplicationSource};

use super::fixture::{Fixture, Residence, SCHEMA};
use crate::Limits;

const QUERIES: &[&str] = &[
    "SELECT id FROM issues WHERE team_id = :team AND title ILIKE :value",
    "SELECT id FROM issues WHERE team_id = :team AND title >= :value ORDER BY title, id LIMIT 2",
    "SELECT count(*) FROM issues WHERE team_id = :team AND title = :value",
    "SELECT c.id FROM comments c WHERE team_id = :team
     AND NOT EXISTS (SELECT FROM issues WHERE id = issue_id AND team_id = :team AND title LIKE :value)",
    "SELECT id FROM issues WHERE team_id = :team AND CASE WHEN title LIKE :value THEN 1 / (id - id) = 1 END",
    "SELECT id FROM own_issues WHERE team_id = :team AND title ILIKE :value",
    "SELECT id FROM list_issues() WHERE team_id = :team AND title ILIKE :value",
];

/// A user's id is the Unix time of the expiry.
const UNEXPIRED_POLICY: &str =
    "team_id = (SELECT team_id FROM users WHERE name = $user AND id > extract(epoch FROM now())::bigint)";

/// The last one matches nothing.
const PROBES: [&str; 3] = ["secret", "s%", "z%"];

/// `$user` stands for the claim, as text. The user `1` has the name `single` and the manager `2`, and the users `2` and `3`
/// have the name `double`.
fn create_fixture(policy: &str, query: &str) -> Fixture {
    let policy = policy.replace("$user", "current_setting('app.user')");
    let source = ApplicationSource {
        schema_sql: format!(
            "{SCHEMA} GRANT SELECT ON users, issues, comments TO member; ALTER TABLE issues ENABLE ROW LEVEL SECURITY;
            CREATE FUNCTION is_member(team bigint) RETURNS boolean LANGUAGE sql STABLE
                AS $$SELECT count(*) > 0 FROM users WHERE team_id = team AND id = current_setting('app.user')::bigint$$;
            CREATE FUNCTION list_teams() RETURNS SETOF bigint LANGUAGE sql STABLE SECURITY DEFINER
                AS $$SELECT team_id FROM users WHERE id = current_setting('app.user')::bigint$$;
            CREATE FUNCTION try_cast(value text) RETURNS bigint LANGUAGE sql AS $$SELECT value::bigint WHERE value < ':'$$;
            CREATE POLICY visible ON issues USING ({policy});
            CREATE VIEW own_issues WITH (security_barrier) AS
                SELECT *, current_setting('app.user')::uuid AS unread FROM issues WHERE {policy};
            CREATE FUNCTION list_issues() RETURNS SETOF issues LANGUAGE sql STABLE SECURITY DEFINER
                AS $$SELECT * FROM issues WHERE {policy}$$;
            GRANT SELECT ON own_issues TO member"
        ),
        queries_sql: format!("-- name: main\n{query}"),
        config_toml: Some(
            "[partitioning]\ncolumn = 'team_id'\ncount = 2
            [row_level_security]\nrole = 'member'\nsettings = { 'app.user' = 'sub' }"
                .to_owned(),
        ),
    };
    let application = Application::compile(&source, None).unwrap_or_else(|error| panic!("{error}"));
    let mut fixture = Fixture::new(Arc::new(application), Limits::default());
    fixture.commit(
        "put users 1 1 single 2; put users 2 1 double; put users 3 3 double;
        put issues 1 2 1 9 open 1 secret; put comments 1 2 1 9 text; tick 0",
    );
    fixture
}

/// Opens a view of team 2, and returns its error.
fn find_error(fixture: &mut Fixture, user: &str, probe: &str) -> Option<String> {
    fixture.create_view("main", |name| match name {
        "team" => "2".to_owned(),
        "value" => probe.to_owned(),
        _ => format!(r#"{{"sub": "{user}"}}"#),
    });
    fixture.run_until_idle();
    fixture.failures.pop().map(|(_, _, error)| error.get_client_message())
}

/// Returns the error that all probes share, or the errors of each if they differ.
fn find_common_error(policy: &str, query: &str, user: &str) -> Result<Option<String>, [Option<String>; 3]> {
    let mut fixture = create_fixture(policy, query);
    let errors = PROBES.map(|probe| find_error(&mut fixture, user, probe));
    if errors.iter().all(|error| *error == errors[0]) { Ok(errors[0].clone()) } else { Err(errors) }
}

#[test]
fn fail_for_all_parameters_if_a_policy_fails_for_the_subscriber() {
    for (policy, failing_user, valid_user) in [
        ("team_id = (SELECT team_id FROM users WHERE name = $user)", "double", "single"),
        ("priority = 0 OR team_id = (SELECT team_id FROM users WHERE name = $user)", "double", "single"),
        (
            "EXISTS (SELECT FROM comments WHERE issue_id = issues.id AND author_id = (SELECT id FROM users WHERE name = $user))",
            "double",
            "single",
        ),
        ("team_id = (SELECT name::bigint FROM users WHERE id = $user::bigint)", "1", "7"),
        ("team_id = (SELECT name FROM users WHERE id = $user::bigint)::bigint", "1", "7"),
        ("team_id IN (SELECT team_id FROM users WHERE id = $user::bigint)", "text", "1"),
        ("team_id = ANY (ARRAY(SELECT team_id FROM users WHERE id = $user::bigint))", "text", "1"),
        ("priority < 0 OR assignee_id = $user::bigint", "text", "1"),
        ("CASE WHEN priority > 0 THEN assignee_id = coalesce(NULL, $user::bigint) END", "text", "1"),
        ("$user <> 'guest' AND (priority < 0 OR assignee_id = $user::bigint)", "text", "guest"),
        ("is_member(team_id)", "text", "1"),
        (UNEXPIRED_POLICY, "double", "single"),
        (
            "team_id IN (WITH RECURSIVE tree (id) AS (SELECT (SELECT team_id FROM users WHERE name = $user)
            UNION SELECT users.id FROM users JOIN tree ON manager_id = tree.id) SELECT id FROM tree)",
            "double",
            "nobody",
        ),
        ("priority < 0 OR assignee_id IN (SELECT $user::bigint FROM users)", "text", "1"),
        ("assignee_id IN (SELECT $user::bigint UNION ALL SELECT manager_id FROM users WHERE id = 1)", "text", "1"),
        ("assignee_id = (SELECT $user::bigint FROM comments WHERE id = issues.id)", "text", "1"),
    ] {
        for query in QUERIES {
            let error = find_common_error(policy, query, failing_user);
            assert!(matches!(error, Ok(Some(_))), "{policy}\n{query}\n{error:?}");
            assert_eq!(find_common_error(policy, query, valid_user), Ok(None), "{policy}\n{query}");
        }
    }
}

#[test]
fn skip_a_failure_that_the_claims_make_irrelevant() {
    for (policy, user) in [
        ("$user = 'guest' AND priority < 0 OR $user <> 'guest' AND assignee_id = $user::bigint", "guest"),
        ("$user = 'admin' OR is_member(team_id)", "admin"),
        ("team_id = 1 OR assignee_id = try_cast($user)", "guest"),
        ("team_id = 1 OR assignee_id IN (SELECT $user::bigint WHERE $user <> 'guest')", "guest"),
        ("CASE WHEN $user <> 'guest' THEN team_id IN (SELECT list_teams()) ELSE team_id = 1 END", "guest"),
        ("assignee_id = CASE WHEN $user <> 'guest' THEN $user::bigint END", "guest"),
        ("assignee_id = coalesce((SELECT id FROM users WHERE name = $user), $user::bigint)", "single"),
        (
            "EXISTS (SELECT FROM users WHERE name = $user AND id = 3) OR team_id = (SELECT team_id FROM users WHERE name = $user)",
            "double",
        ),
    ] {
        // The division fails for each visible row.
        for query in QUERIES.iter().filter(|query| !query.contains("1 /")) {
            assert_eq!(find_common_error(policy, query, user), Ok(None), "{policy}\n{query}");
        }
    }
}

#[test]
fn fail_an_empty_view_at_the_commit_that_makes_its_policy_fail() {
    for residence in [Residence::Memory, Residence::Stored] {
        let mut fixture = create_fixture("team_id = (SELECT team_id FROM users WHERE name = $user)", QUERIES[0]);
        fixture.residence = residence;
        assert_eq!(find_error(&mut fixture, "single", "z%"), None);
        fixture.commit("put users 4 2 single; delete users 1");
        assert_eq!(fixture.failures, []);
        fixture.commit("put users 5 1 single");
        assert_eq!(fixture.failures.len(), 1);
    }
}

#[test]
fn fail_an_empty_view_at_the_tick_that_makes_its_policy_fail() {
    let mut fixture = create_fixture(UNEXPIRED_POLICY, QUERIES[0]);
    fixture.commit("tick 2");
    assert_eq!(find_error(&mut fixture, "double", "z%"), None);
    for statements in ["tick 100000", "put users 3 2 double", "tick 3", "tick 2"] {
        fixture.commit(statements);
        assert_eq!(fixture.failures, []);
    }
    fixture.commit("tick 1");
    assert_eq!(fixture.failures.len(), 1);
}

#[test]
fn read_no_further_table_for_a_policy_that_fails_only_on_a_claim() {
    for policy in [
        "team_id = (SELECT team_id FROM users WHERE id = $user::bigint)",
        "team_id = $user::bigint AND (SELECT name FROM users WHERE id = 1 AND team_id = $user::bigint) = 'admin'",
    ] {
        let fixture = create_fixture(policy, QUERIES[0]);
        let checks = &fixture.application.get_query("main").unwrap().plan.policy_checks;
        assert!(matches!(&checks[..], [check] if check.list_scans().is_empty()), "{policy}");
    }
}

#[test]
#[should_panic(expected = "T2701: ")]
fn fail_for_all_parameters_if_a_policy_fails_on_a_row_of_a_correlated_subquery() {
    let policy = "EXISTS (SELECT FROM users WHERE name = $user AND name::bigint = issues.project_id)";
    let error = find_common_error(policy, QUERIES[0], "single");
    assert!(error.is_ok(), "T2701: the status depends on a hidden row: {error:?}");
}

#[test]
#[should_panic(expected = "T3403: ")]
fn fail_for_all_parameters_if_the_pattern_in_a_claim_is_invalid() {
    // The claim is JSON, so the pattern ends with one backslash.
    let error = find_common_error("title LIKE $user", QUERIES[0], r"s\\");
    assert!(error.is_ok(), "T3403: the status depends on a hidden row: {error:?}");
}

#[test]
#[should_panic(expected = "T3404: ")]
fn answer_if_no_row_reaches_the_failing_part_of_a_policy() {
    // No issue has a negative priority, so PostgreSQL never evaluates the scalar subquery.
    let policy = "team_id IN (SELECT team_id FROM users WHERE name = $user)
        OR (priority < 0 AND team_id = (SELECT team_id FROM users WHERE name = $user))";
    assert_eq!(find_common_error(policy, QUERIES[0], "single"), Ok(None));
    assert_eq!(find_common_error(policy, QUERIES[0], "double"), Ok(None), "T3404: the policy check fails the view");
}

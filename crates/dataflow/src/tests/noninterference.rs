//! Changing only another tenant's rows, also to values that fail, changes neither the rows nor the status of a view.

use std::sync::Arc;

use livejoin_progress::{Frontier, Version};
use livejoin_sql::Application;
use rand::prelude::*;

use super::fixture::{Fixture, Residence, compile_application, permit_unreadable_values};
use super::pages::Project;
use crate::{Limits, ViewEvent};

/// Each restricts `s` to team 1, of which user 1 is the only member.
const TENANT_CONDITIONS: &[&str] = &[
    "s.team_id = :user",
    "s.team_id + 0 = :user",
    "s.team_id IN (SELECT team_id FROM users WHERE id = :user)",
    "EXISTS (SELECT FROM users u WHERE u.team_id + 0 = s.team_id AND u.id = :user)",
    "(SELECT max(id) FROM users u WHERE u.team_id = s.team_id) = :user",
    "NOT EXISTS (SELECT FROM users u WHERE u.team_id = s.team_id AND u.id <> :user)",
];

const STATEMENTS: &[&str] = &[
    "SELECT id, title::int FROM issues s WHERE 6 / priority > 1 AND $tenant",
    "SELECT id FROM issues s WHERE title > :user::bigint::text AND $tenant",
    "SELECT id FROM issues s WHERE title LIKE '%2%' AND $tenant ORDER BY id LIMIT 2",
    "SELECT id FROM issues s WHERE $tenant ORDER BY title, id LIMIT 2",
    "SELECT id FROM issues s WHERE title >= '2' AND $tenant ORDER BY title, id LIMIT 2",
    "SELECT id FROM issues s WHERE title::int > 1 AND $tenant ORDER BY title::int DESC, id LIMIT 2 OFFSET 1",
    "SELECT id, n FROM issues s, generate_series(1, title::int) n WHERE n > 1 AND $tenant",
    "SELECT s.id, l.name FROM issues s FULL JOIN labels l ON l.id = s.title::int WHERE s.id > 0 AND $tenant",
    "SELECT min(title), max(title), count(title) FROM issues s WHERE $tenant",
    "SELECT total FROM (SELECT team_id, sum(title::int) AS total FROM issues GROUP BY 1) s WHERE $tenant",
    "SELECT n FROM (SELECT team_id, count(*) AS n FROM issues WHERE title::int > 1 GROUP BY 1) s WHERE $tenant",
    "SELECT n FROM (SELECT team_id, count(*) AS n FROM issues GROUP BY 1, title::int HAVING count(*) > 1) s WHERE $tenant",
    "SELECT ids FROM (SELECT team_id, array_agg(id ORDER BY title::int, id) AS ids FROM issues GROUP BY 1) s WHERE $tenant",
    "SELECT sum(title::int) FILTER (WHERE $tenant) FROM issues s",
    "SELECT n FROM (SELECT team_id, title::int AS n FROM issues UNION SELECT team_id, 1 FROM comments WHERE body::int > 1) s
     WHERE $tenant",
    "SELECT id, n FROM (SELECT *, row_number() OVER (PARTITION BY team_id ORDER BY title::int, id) AS n FROM issues) s
     WHERE n <= 2 AND $tenant",
    "SELECT n, m, k FROM (
       SELECT team_id, sum(title::int) OVER w AS n, lag(title::int) OVER w AS m, count(*) OVER (PARTITION BY team_id) AS k
       FROM issues WHERE 6 / priority > 1 WINDOW w AS (PARTITION BY team_id ORDER BY id)) s WHERE $tenant",
    "SELECT id FROM (SELECT DISTINCT ON (team_id) * FROM issues ORDER BY team_id, title::int, id) s WHERE $tenant",
    "SELECT s.id FROM users m, LATERAL (
       SELECT * FROM issues WHERE team_id = m.team_id AND title::int > 1 ORDER BY id LIMIT 2) s WHERE $tenant",
    "SELECT c.id FROM issues s, LATERAL (SELECT id FROM comments WHERE issue_id = s.id ORDER BY id LIMIT s.priority - 1) c
     WHERE $tenant",
    "SELECT s.id, c.id AS comment_id FROM issues s LEFT JOIN comments c ON c.issue_id = s.id AND c.body::int > 1
     WHERE (c.id IS NULL OR c.author_id > 0) AND $tenant",
    "SELECT s.id, l.name FROM issues s JOIN labels l ON l.id = s.title::int WHERE $tenant",
    "SELECT s.id, l.name FROM issues s JOIN labels l ON l.id IN (s.title::int, 1) WHERE $tenant",
    "SELECT s.id FROM issues i JOIN comments s ON s.issue_id = i.id AND s.author_id = i.title::int
     WHERE i.project_id = 1 AND $tenant",
    "SELECT c.id FROM issues s JOIN comments c ON c.issue_id = s.id WHERE s.project_id = 1 AND c.body > '1' AND $tenant
     ORDER BY c.body, c.id LIMIT 2",
    "SELECT l.id FROM (SELECT team_id, max(title::bigint) AS n FROM issues GROUP BY 1) s
     JOIN (SELECT id FROM labels ORDER BY id LIMIT 3) l ON l.id = s.n WHERE $tenant",
    "SELECT id FROM issues s WHERE title::int IN (SELECT team_id FROM users WHERE id = :user) AND $tenant OR id = 0",
    "SELECT id FROM issues s
     WHERE NOT ((SELECT id FROM labels WHERE id = s.priority OR s.priority = 0) = 1 OR NOT ($tenant))",
    "WITH RECURSIVE tree AS (
       SELECT id, team_id, 0 AS depth FROM issues
       UNION ALL SELECT i.id, i.team_id, depth + 1 FROM tree JOIN issues i ON i.assignee_id = tree.id WHERE i.title::int > 0)
     SELECT id, depth FROM tree s WHERE $tenant ORDER BY 1, 2",
    "WITH RECURSIVE numbers AS (
       SELECT team_id, title::int AS last, 0 AS n FROM issues UNION SELECT team_id, last, n + 1 FROM numbers WHERE n < last)
     SELECT n FROM numbers s WHERE $tenant ORDER BY 1",
    "SELECT id FROM (SELECT DISTINCT ON (team_id, assignee_id) * FROM issues WHERE title::int > 1
       ORDER BY team_id, assignee_id, id) s WHERE $tenant",
    "SELECT s.id FROM users m, LATERAL (
       SELECT * FROM (SELECT id, team_id, title FROM issues UNION ALL SELECT -id, team_id, body FROM comments) texts
       WHERE team_id = m.team_id ORDER BY title::int, id LIMIT 2) s WHERE $tenant",
    "SELECT s.id FROM users m, LATERAL (
       SELECT * FROM issues WHERE team_id = m.team_id ORDER BY title::int, id LIMIT 1 OFFSET 1) s WHERE $tenant",
    "WITH RECURSIVE chain AS (
       SELECT id, team_id, title, 0 AS depth FROM issues UNION ALL SELECT i.id, i.team_id, i.title, depth + 1
       FROM chain JOIN issues i ON i.team_id = chain.team_id AND i.id = chain.title::int WHERE depth < 2)
     SELECT id, depth FROM chain s WHERE $tenant ORDER BY 1, 2",
    "SELECT id FROM issues s WHERE CASE WHEN id = 0 THEN true ELSE title::int > 1 AND nullif($tenant, false) END",
    "SELECT id FROM issues s WHERE (title::int > 1 AND nullif($tenant, false)) = true",
];

/// The rows of a team have ids of its parity, and refer only to each other. Without `invalid_texts`, none fails.
fn generate_record(team: u32, invalid_texts: &[&str], rng: &mut StdRng) -> String {
    let texts = [&["1", "2", "3", "NULL"], invalid_texts].concat();
    let is_valid = invalid_texts.is_empty();
    let generate_statement = |_| {
        let [id, other_id] = [(); 2].map(|()| 2 * rng.random_range(0..5) + team);
        let parent_id = if is_valid && other_id >= id { 0 } else { other_id };
        let text = texts.choose(rng).unwrap();
        let number = rng.random_range(u32::from(is_valid)..4);
        match rng.random_range(0..8) {
            0 => format!("delete issues {id};"),
            1 => format!("delete comments {id};"),
            2..5 => format!("put issues {id} {team} 1 {parent_id} open {number} {text};"),
            _ => format!("put comments {id} {team} {other_id} {number} {text};"),
        }
    };
    (0..6).map(generate_statement).collect()
}

/// The fixture compares each version with an evaluation from scratch. Returns whether the view fails once its own rows
/// are invalid.
fn check_noninterference(application: &Arc<Application>, invalid_texts: &[&str], rng: &mut StdRng) -> bool {
    let mut fixture = Fixture::new(application.clone(), Limits::default());
    fixture.residence = *[Residence::Memory, Residence::Stored].choose(rng).unwrap();
    fixture.commit("put users 1 1; put users 2 2; put labels 1 1; put labels 2 2; put labels 3 3");
    for _ in 0..3 {
        fixture.commit(&(generate_record(1, &[], rng) + &generate_record(2, invalid_texts, rng)));
    }
    let view = fixture.subscribe("main", "user=1");
    for _ in 0..5 {
        fixture.commit(&generate_record(1, &[], rng));
        assert_eq!(fixture.failures, []);
        let (record, expected_rows) = (fixture.database.get_newest_record(), fixture.dataflow.get_result(view));
        fixture.commit(&generate_record(2, invalid_texts, rng));
        assert_eq!(fixture.failures, []);
        assert_eq!(fixture.dataflow.get_result(view), expected_rows);
        assert!(fixture.check_resume(view, record));
    }
    for _ in 0..20 {
        fixture.commit(&generate_record(1, invalid_texts, rng));
        if fixture.subscriptions.is_empty() {
            fixture.subscribe("main", "user=1");
        }
    }
    !fixture.failures.is_empty()
}

fn check_statements(invalid_texts: &[&str]) {
    let seed_count = std::env::var("LIVEJOIN_SEED_COUNT").map_or(2, |count| count.parse().unwrap());
    for statement in STATEMENTS {
        let mut failure_count = 0;
        for (condition, condition_number) in TENANT_CONDITIONS.iter().zip(0..) {
            let sql = statement.replace("$tenant", condition);
            let application = compile_application(&format!("-- name: main\n{sql};"));
            let application =
                if invalid_texts.contains(&"?") { permit_unreadable_values(&application) } else { application };
            for seed in (0..seed_count).map(|seed| seed * 10 + condition_number) {
                println!("seed {seed}, query {sql}");
                let rng = &mut StdRng::seed_from_u64(seed);
                failure_count += usize::from(check_noninterference(&application, invalid_texts, rng));
            }
        }
        assert!(failure_count > 0 || !invalid_texts.contains(&"?"), "no invalid row of its own fails {statement}");
    }
}

#[test]
fn ignore_the_failing_expressions_of_another_tenant() {
    check_statements(&["secret", "99999999999"]);
}

#[test]
fn ignore_the_unreadable_values_of_another_tenant() {
    check_statements(&["?", "secret"]);
}

/// Issue 1 is undecided. Each query rejects that row itself, and has a result that depends on it.
#[test]
fn fail_if_a_rejected_undecided_row_affects_other_rows() {
    const SELECTED: &str = "FROM issues WHERE 1 / (id - 1) < 9 AND id > 0";
    const RANKED: &str = "(SELECT id, team_id, row_number() OVER (PARTITION BY team_id ORDER BY id) AS n $selected) s";
    for template in [
        "SELECT id $selected ORDER BY id LIMIT 1 OFFSET 1",
        "SELECT id FROM (SELECT id $selected ORDER BY id LIMIT 1) s WHERE id > 1",
        "SELECT id FROM (SELECT id FROM issues ORDER BY 1 / (id - 1) LIMIT 1) s WHERE id <> 1",
        "SELECT n FROM $ranked WHERE id > 1",
        "SELECT id, n FROM $ranked ORDER BY team_id LIMIT 1",
        "SELECT EXISTS (SELECT FROM $ranked WHERE id = 2 AND n = 2)",
        "SELECT DISTINCT team_id FROM $ranked WHERE id = 2 AND n = 2",
        "SELECT count(*) FROM issues GROUP BY 1 / (id - 1) HAVING count(*) > 1",
        "SELECT c.id FROM comments c LEFT JOIN issues i ON i.team_id = c.team_id AND 1 / (i.id - 1) > 9 WHERE i.id IS NULL",
    ] {
        let sql = template.replace("$ranked", RANKED).replace("$selected", SELECTED);
        assert_eq!(list_error_messages(&sql), ["division by zero"], "{sql}");
    }
}

/// The key of issue 1 fails, and could match any number of rows.
#[test]
fn fail_for_an_undecided_row_before_the_offset() {
    let sql =
        "SELECT j.id FROM issues i JOIN issues j ON j.project_id = 1 / (i.id - 1) WHERE i.id = 1 ORDER BY 1 OFFSET 1";
    assert_eq!(list_error_messages(sql), ["division by zero"]);
}

/// The key of issue 1 fails. `FILTER` rejects that row, but `count(*)` of its group includes it.
#[test]
fn fail_for_a_failed_group_key_whose_row_a_filter_clause_rejects() {
    let sql = "SELECT count(*) FROM issues GROUP BY 0 / (id - 1) HAVING count(*) FILTER (WHERE id > 1) > 0";
    assert_eq!(list_error_messages(sql), ["division by zero"]);
}

#[test]
fn quote_no_value_of_a_row_whose_tenant_condition_fails() {
    for sql in [
        "SELECT id FROM issues WHERE title::int = (SELECT min(id) FROM issues)",
        "SELECT bool_or(title::int IN (team_id, 7)) FROM issues",
        "SELECT i.id FROM issues i LEFT JOIN issues j ON j.team_id = i.team_id AND j.priority = i.title::int",
        "SELECT own.id FROM issues own JOIN issues other ON other.title::int = own.id WHERE own.id < 2",
        "SELECT n FROM (SELECT title::int AS team, count(*) AS n FROM issues GROUP BY 1) s WHERE team = (SELECT min(id) FROM issues)",
    ] {
        let messages = list_error_messages(sql);
        assert!(messages.len() == 1 && !messages[0].contains("title"), "{sql}: {messages:?}");
    }
}

#[test]
fn quote_no_value_of_a_row_whose_error_hides_its_tenant() {
    for sql in [
        "SELECT id FROM (SELECT * FROM issues ORDER BY title::int LIMIT 5) s WHERE project_id = 2",
        "SELECT i.id FROM issues i JOIN comments c ON c.id = i.title::int WHERE i.id = 1 AND c.author_id > 2",
        "SELECT id FROM issues WHERE title::int > 1 AND project_id + 0 = (SELECT id FROM comments)",
    ] {
        let messages = list_error_messages(sql);
        assert!(messages.len() == 1 && !messages[0].contains("title"), "{sql}: {messages:?}");
    }
}

/// Every title starts with `title`.
#[test]
fn quote_no_stored_value_in_any_operator_or_function() {
    let casts = ["int", "numeric", "float8", "boolean", "uuid", "date", "timestamptz", "interval", "jsonb", "int[]"];
    let calls = [
        "date_trunc(title, date '2024-01-01')",
        "timestamptz '2024-01-01' AT TIME ZONE title",
        "('\"' || title || '\"\n\"' || title)::int",
    ];
    let statements = [
        "SELECT $ FROM issues",
        "SELECT id FROM issues WHERE ($) IS NULL OR team_id = -1",
        "SELECT count($) FROM issues",
        "SELECT lag($) OVER (ORDER BY id) FROM issues",
        "SELECT (SELECT $ FROM issues WHERE id = 1)",
    ];
    for expression in casts.map(|name| format!("title::{name}")).into_iter().chain(calls.map(str::to_owned)) {
        for sql in statements.map(|statement| statement.replace('$', &expression)) {
            let messages = list_error_messages(&sql);
            assert!(messages.len() == 1 && !messages[0].contains("title"), "{sql}: {messages:?}");
        }
    }
    let expected = "value ... is out of range for type smallint (the engine's log has the values)";
    assert_eq!(list_error_messages("SELECT (id + 77777)::text::smallint FROM issues"), [expected]);
}

/// Issue 1 is not in project 2, but its failed value decides the result. PostgreSQL fails too, with every plan.
#[test]
fn fail_without_a_value_if_another_tenant_decides_the_result() {
    for sql in [
        "SELECT i.id FROM issues i JOIN issues j ON j.id = i.title::int WHERE i.id = 1 AND j.project_id = 2",
        "SELECT n FROM (SELECT id, rank() OVER (ORDER BY title::int) AS n FROM issues) s WHERE id = 2",
    ] {
        let messages = list_error_messages(sql);
        assert!(messages.len() == 1 && !messages[0].contains("title"), "{sql}: {messages:?}");
    }
}

fn list_error_messages(sql: &str) -> Vec<String> {
    let mut project = Project::new(sql, 20);
    project.open_view(&[]);
    let mut messages = Vec::new();
    let mut add_message = |_, event: ViewEvent<'_>| {
        if let ViewEvent::Failed { error, .. } = event {
            messages.push(error.get_client_message());
        }
    };
    while project.dataflow.step(&|_| Frontier::after(Version::INITIAL), usize::MAX, &mut add_message) {}
    messages
}

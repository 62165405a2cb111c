//! An unreadable value fails a view only if no later join or condition excludes its row.

use livejoin_data::{Bump, Datum, Schema, build_unreadable, encode_row};
use livejoin_progress::{Frontier, Version};

use super::fixture::{Fixture, compile_application, permit_unreadable_values};
use super::pages::Project;
use crate::{Limits, ViewEvent};

/// Further tables, and a condition that restricts the comment `c` to the authors whom `:manager` manages.
const TENANT_CONDITIONS: &[(&str, &str)] = &[
    (", users u", "u.id = c.author_id AND u.manager_id = :manager"),
    (", users u", "u.id = c.author_id AND u.manager_id + 0 = :manager"),
    (" LEFT JOIN users u ON u.id = c.author_id", "coalesce(u.manager_id, 0) = :manager"),
    (", users u, users m", "u.id = c.author_id AND m.id = u.manager_id AND m.team_id + 0 = :manager"),
    ("", "c.author_id IN (SELECT id FROM users WHERE manager_id = :manager)"),
    ("", "(SELECT manager_id FROM users WHERE id = c.author_id) = :manager"),
    ("", "NOT EXISTS (SELECT FROM users WHERE id = c.author_id AND manager_id <> :manager)"),
];

/// Returns whether the view of manager 2 fails, before and after the author of the unreadable comment 1 moves to it.
fn list_failures(sql: &str) -> [bool; 2] {
    let encode_user = |id: i64, manager_id: i64| encode_row([id.into(), id.into(), Datum::Null, manager_id.into()]);
    let application = compile_application(&format!("-- name: main\n{sql};"));
    let mut schema = Schema::clone(application.get_schema());
    schema.tables.iter_mut().for_each(|table| table.has_unreadable_values = table.name == "comments");
    let mut project = Project::from_application(application.replace_schema(schema).into(), 2);
    project.load_table("users", 1..3, |id| encode_user(id, 1));
    let mut comment = encode_row([Datum::Integer(1); 4]);
    comment.extend_from_slice(build_unreadable("too large", 0, &Bump::new()).as_bytes());
    project.apply_record("comments", [(1, Some(comment))]);
    project.apply_record("users", [(1, Some(encode_user(1, 2)))]);
    project.open_view(&[2]);
    [1, 2].map(|position| {
        let frontier = Frontier::after(Version { position, ..Version::INITIAL });
        let mut has_failed = false;
        let mut sink = |_, event: ViewEvent<'_>| has_failed |= matches!(event, ViewEvent::Failed { .. });
        while project.dataflow.step(&|_| frontier, 1, &mut sink) {}
        has_failed
    })
}

fn list_wrong_statements(templates: &[&str]) -> Vec<String> {
    let statements = templates.iter().flat_map(|template| {
        TENANT_CONDITIONS
            .iter()
            .map(|(tables, condition)| template.replace("$tables", tables).replace("$tenant", condition))
    });
    statements.filter(|sql| list_failures(sql) != [false, true]).collect()
}

#[test]
fn fail_only_once_the_tenant_condition_includes_the_unreadable_row() {
    let templates = [
        "SELECT c.body FROM comments c $tables WHERE c.id = 1 AND $tenant",
        "SELECT c.body FROM comments c $tables WHERE c.issue_id = 1 AND $tenant ORDER BY c.id LIMIT 5",
        "SELECT length(c.body) FROM comments c $tables WHERE c.issue_id = 1 AND $tenant",
        "SELECT c.body FROM issues i JOIN comments c ON c.id = i.project_id $tables WHERE i.id = 1 AND $tenant",
        "SELECT c.body FROM issues i JOIN comments c ON c.issue_id = i.project_id $tables WHERE i.id = 1 AND $tenant",
    ];
    assert_eq!(list_wrong_statements(&templates), [""; 0]);
}

#[test]
fn fail_if_only_the_unreadable_value_excludes_its_row() {
    for sql in [
        "SELECT c.id FROM comments c, users u WHERE c.id = 1 AND u.id = :manager AND coalesce(u.name, '') < c.body",
        "SELECT c.id FROM comments c, users u WHERE c.id = 1 AND u.id = length(c.body) AND u.team_id < :manager",
        "SELECT id FROM comments c WHERE id = 1 AND (SELECT count(*) FROM users WHERE c.body > id::text) = :manager",
        "SELECT c.id FROM (SELECT * FROM comments ORDER BY body LIMIT 1) c, users u
         WHERE u.id = c.author_id AND u.manager_id + 0 = :manager",
    ] {
        assert_eq!(list_failures(sql), [true, false], "{sql}");
    }
}

#[test]
fn ignore_a_condition_on_an_unreadable_row_that_a_later_join_excludes() {
    let templates = [
        "SELECT c.id FROM comments c $tables WHERE c.id = 1 AND c.body > 'a' AND $tenant",
        "SELECT c.id FROM comments c $tables WHERE c.issue_id = 1 AND c.body LIKE '%a%' AND $tenant",
        "SELECT c.id FROM issues i JOIN comments c ON c.id = i.project_id $tables
         WHERE i.id = 1 AND c.body <> 'a' AND $tenant",
        "SELECT c.id FROM issues i JOIN comments c ON c.issue_id = i.project_id $tables
         WHERE i.id = 1 AND c.body <> i.title AND $tenant",
    ];
    assert_eq!(list_wrong_statements(&templates), [""; 0]);
}

#[test]
fn ignore_an_unreadable_row_of_a_nested_subquery_that_an_outer_operand_excludes() {
    let sql = "SELECT u.id FROM users u
        WHERE (EXISTS (SELECT FROM comments c WHERE c.author_id = u.id AND c.issue_id <> :jwt_sub AND c.body::int > 3)
               OR (SELECT name::boolean FROM users WHERE id = :jwt_sub))
              AND u.manager_id = :jwt_sub
           OR u.name = 'public'";
    assert_eq!(list_failures(sql), [false, true]);
}

#[test]
fn ignore_an_order_on_an_unreadable_row_that_a_later_join_excludes() {
    let template = "SELECT c.id FROM comments c $tables WHERE c.issue_id = 1 AND $tenant ORDER BY c.body LIMIT 5";
    let is_ignored = list_wrong_statements(&[template]).is_empty();
    assert!(is_ignored, "X1: an order on an unreadable value fails a view whose join excludes its row");
}

/// The row matches by its title, so its priority does not fail the view. It has another scan while that is unreadable.
#[test]
fn update_a_row_whose_bounded_value_becomes_readable_or_unreadable() {
    let sql = "-- name: main\nSELECT id, status FROM issues WHERE team_id = :team AND (title > :title OR (:title IS NULL AND priority = 1))";
    for suffix in [" ORDER BY title, id LIMIT 3", ""] {
        let application = permit_unreadable_values(&compile_application(&format!("{sql}{suffix};")));
        let mut fixture = Fixture::new(application, Limits::default());
        fixture.commit("put issues 1 1 1 1 open ? b");
        let view = fixture.subscribe("main", "team=1 title=a");
        for (statements, expected) in [
            ("put issues 1 1 1 1 done 1 b", "1 done"),
            ("put issues 1 1 1 1 open ? b", "1 open"),
            ("put issues 1 1 1 1 done 1 b; put issues 1 1 1 1 closed ? c", "1 closed"),
        ] {
            fixture.commit(statements);
            assert_eq!(fixture.format_result(view), expected);
        }
    }
}

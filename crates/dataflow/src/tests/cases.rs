//! Faults that other view maintenance systems have shipped. Each step is a record and the expected result after it.

use super::fixture::Fixture;
use crate::ViewId;

#[track_caller]
fn check_results(sql: &str, steps: &[(&str, &str)]) -> (Fixture, ViewId) {
    let mut fixture = Fixture::from_query(sql);
    let view = fixture.subscribe("main", "");
    for (statements, expected) in steps {
        fixture.commit(statements);
        assert_eq!(fixture.format_result(view), *expected, "after {statements:?}");
    }
    (fixture, view)
}

const ASSIGNEES: &str = "SELECT i.id, u.name FROM issues i JOIN users u ON u.id = i.assignee_id";
const NEWEST_LABELS: &str = "SELECT id, name FROM labels ORDER BY id DESC LIMIT 2";

#[test]
fn never_join_null_with_null() {
    check_results(
        "SELECT i.id FROM issues i JOIN comments c ON c.author_id = i.assignee_id",
        &[("put issues 1 1 1 NULL; put comments 1 1 1 NULL", "")],
    );
}

#[test]
fn follow_a_join_key_to_and_from_null() {
    check_results(
        ASSIGNEES,
        &[("put users 7 1 ann; put issues 1 1 1", ""), ("put issues 1 1 1 7", "1 ann"), ("put issues 1 1 1", "")],
    );
}

#[test]
fn filter_after_a_left_join() {
    check_results(
        "SELECT i.id FROM issues i LEFT JOIN users u ON u.id = i.assignee_id WHERE u.name IS NULL",
        &[("put users 7 1; put issues 1 1 1 7; put issues 2 1", "1; 2"), ("put users 7 1 ann", "2")],
    );
}

#[test]
fn keep_a_row_while_one_match_remains() {
    check_results(
        "SELECT id FROM issues i WHERE EXISTS (SELECT 1 FROM comments c WHERE c.issue_id = i.id)",
        &[
            ("put issues 1 1; put comments 1 1 1; put comments 2 1 1", "1"),
            ("delete comments 1", "1"),
            ("delete comments 2", ""),
        ],
    );
}

#[test]
fn change_both_sides_of_a_join_at_once() {
    check_results(
        ASSIGNEES,
        &[
            ("put users 7 1 ann; put issues 1 1 1 7; put issues 2 1 1 8", "1 ann"),
            ("delete users 7; put users 8 1 bo; delete issues 2; put issues 3 1 1 7; put issues 4 1 1 8", "4 bo"),
        ],
    );
}

#[test]
fn retract_a_row_that_leaves_a_self_join() {
    check_results(
        "SELECT u.id FROM users u JOIN users m ON m.id = u.manager_id WHERE m.name = 'admin'",
        &[("put users 1 1 admin 1; put users 2 1 bo 1", "1; 2"), ("put users 1 1 guest 1", "")],
    );
}

#[test]
fn deliver_rows_that_join_a_filtered_table_after_the_first_result() {
    check_results(
        "SELECT i.id FROM issues i JOIN users u ON u.id = i.assignee_id AND u.name = 'ann'",
        &[("put users 7 1 ann; put issues 1 1 1 7", "1"), ("put issues 2 1 1 7", "1; 2")],
    );
}

#[test]
fn hide_a_later_commit_from_an_earlier_one() {
    let (mut fixture, view) = check_results(ASSIGNEES, &[("put users 7 1 ann", "")]);
    fixture.database.commit("put issues 1 1 1 7");
    fixture.commit("put users 7 1 anna");
    let [(_, first), (_, second)] = fixture.subscriptions[&view].deltas.as_slice() else { panic!("expected 2 deltas") };
    assert_eq!(format!("{:?}", first.iter_inserted().next().unwrap().1), "[1, 'ann']");
    assert_eq!(second.iter_updated().len(), 1);
}

#[test]
fn edit_the_last_row_of_a_full_window() {
    check_results(
        NEWEST_LABELS,
        &[("put labels 1 a; put labels 2 b; put labels 3 c", "3 c; 2 b"), ("put labels 2 x", "3 c; 2 x")],
    );
}

#[test]
fn page_from_a_null_sort_value() {
    check_results(
        "SELECT id FROM labels WHERE (name IS NULL AND id > 1) OR name IS NOT NULL ORDER BY name NULLS FIRST, id LIMIT 2",
        &[("put labels 1; put labels 2; put labels 3; put labels 4 a", "2; 3"), ("put labels 2 b", "3; 4")],
    );
}

#[test]
fn delete_from_a_short_window() {
    check_results(NEWEST_LABELS, &[("put labels 1 a", "1 a"), ("delete labels 1", "")]);
}

#[test]
fn refill_a_full_window() {
    check_results(
        NEWEST_LABELS,
        &[("put labels 1 a; put labels 2 b; put labels 3 c", "3 c; 2 b"), ("delete labels 3", "2 b; 1 a")],
    );
}

#[test]
fn filter_and_sort_text_by_code_point() {
    check_results(
        "SELECT name FROM labels WHERE name > 'a' AND name NOT ILIKE 'Σ%' ORDER BY name",
        &[("put labels 1 😀; put labels 2 ｡; put labels 3 Σα; put labels 4 B; put labels 5 b", "b; ｡; 😀")],
    );
}

#[test]
fn count_zero_after_the_last_delete_only_without_grouping() {
    let steps = |last| [("put comments 1 1 1", "1"), ("delete comments 1", last)];
    check_results("SELECT COUNT(*) FROM comments", &steps("0"));
    check_results("SELECT COUNT(*) FROM comments GROUP BY issue_id", &steps(""));
}

#[test]
fn restore_an_emptied_group() {
    check_results(
        "SELECT COUNT(*) FROM comments GROUP BY issue_id",
        &[
            ("put comments 1 1 1; put comments 2 1 1", "2"),
            ("delete comments 1", "1"),
            ("delete comments 2", ""),
            ("put comments 3 1 1", "1"),
        ],
    );
}

#[test]
fn send_a_primary_key_update_as_a_delete_and_an_insert() {
    let (fixture, view) =
        check_results(NEWEST_LABELS, &[("put labels 1 a", "1 a"), ("delete labels 1; put labels 2 a", "2 a")]);
    let (_, delta) = &fixture.subscriptions[&view].deltas[1];
    assert_eq!((delta.deleted.len(), delta.iter_inserted().len()), (1, 1));
}

#[test]
fn send_a_reassignment_as_an_update_of_one_column() {
    let (fixture, view) = check_results(
        "SELECT i.id, u.name FROM issues i LEFT JOIN users u ON u.id = i.assignee_id",
        &[("put users 7 1 ann; put issues 1 1", "1 NULL"), ("put issues 1 1 1 7", "1 ann")],
    );
    let (_, delta) = &fixture.subscriptions[&view].deltas[1];
    let columns: Vec<_> = delta.iter_updated().flat_map(|(_, columns)| columns).collect();
    assert_eq!((columns, delta.deleted.len()), (vec![(1, "ann".into())], 0));
}

#[test]
fn send_nothing_when_a_hidden_sort_key_changes_without_moving_its_row() {
    let (fixture, view) = check_results(
        "SELECT id FROM labels ORDER BY name",
        &[("put labels 1 a; put labels 2 x", "1; 2"), ("put labels 1 b", "1; 2"), ("put labels 1 y", "2; 1")],
    );
    assert_eq!(fixture.subscriptions[&view].deltas.len(), 2);
}

#[test]
fn show_a_group_key_as_one_of_its_rows_spells_it() {
    check_results(
        "SELECT points, COUNT(*) FROM issues GROUP BY points",
        &[
            ("put issues 1 1 1 1 open 1 a 1.50", "1.50 1"),
            ("put issues 2 1 1 1 open 1 a 1.5; delete issues 1", "1.5 1"),
        ],
    );
}

#[test]
fn compare_values_by_equality_and_not_by_encoding() {
    for (condition, expected) in [("points = 1", "1; 2"), ("points <> 1", "3"), ("priority <> 5 AND title <> 'b'", "1")]
    {
        let sql = format!("SELECT id FROM issues WHERE {condition} ORDER BY id");
        let mut fixture = Fixture::from_query(&sql);
        let view = fixture.subscribe("main", "");
        fixture.commit("put issues 1 1 1 7 open 1 a 1; put issues 2 1 1 7 open NULL a 1.0");
        fixture.commit("put issues 3 1 1 7 open 1 NULL 2; put issues 4 1 1 7 open 5 a NULL");
        assert_eq!(fixture.format_result(view), expected, "{condition}");
    }
}

//! `WITH RECURSIVE`: cycles, the limit on the depth, and the work of a change.

use livejoin_data::{Datum, encode_row};

use super::fixture::{Fixture, compile_application};
use super::pages::Project;
use crate::operator::recursion::RECURSION_DEPTH_MAX;
use crate::{Limits, ViewError};

/// `depth` is the expression for the depth of a child.
fn create_tree_query(union: &str, depth: &str) -> String {
    format!(
        "WITH RECURSIVE tree AS (SELECT id, 0 AS depth FROM users WHERE id = :id
         {union} SELECT u.id, {depth} FROM tree JOIN users u ON u.manager_id = tree.id) SELECT * FROM tree ORDER BY id"
    )
}

#[test]
fn fail_only_the_view_that_reaches_a_cycle() {
    for (union, expected_message) in [("UNION ALL", "never ends"), ("UNION", "exceeds the limit of 40 iterations")] {
        let mut fixture = Fixture::from_query(&create_tree_query(union, "depth + 1"));
        fixture.commit("put users 1 1 a; put users 2 1 b 1; put users 3 1 c 2; put users 4 1 d 2");
        let [root_view, leaf_view] = ["id=1", "id=4"].map(|id| fixture.subscribe("main", id));
        fixture.commit("put users 1 1 a 3; put users 5 1 e 4");
        let failures: Vec<_> = fixture
            .failures
            .iter()
            .map(|(view, _, error)| (*view, error.to_string().contains(expected_message)))
            .collect();
        assert_eq!(failures, [(root_view, true)]);
        assert_eq!(fixture.format_result(leaf_view), "4 0; 5 1");
    }
}

#[test]
fn ignore_a_cycle_that_exists_only_within_a_commit() {
    let mut fixture = Fixture::from_query(&create_tree_query("UNION ALL", "depth + 1"));
    fixture.commit("put users 1 1 a; put users 2 1 b 1; put users 3 1 c 2");
    let view = fixture.subscribe("main", "id=1");
    let other_changes: String = (10..60).map(|id| format!("put users {id} 1;")).collect();
    fixture.commit(&format!("put users 1 1 a 3; {other_changes} put users 3 1 c"));
    assert_eq!(fixture.format_result(view), "1 0; 2 1");
}

#[test]
fn retract_a_cycle_once_no_path_leads_to_it() {
    let mut fixture = Fixture::from_query(
        "WITH RECURSIVE graph (id) AS (SELECT 1::bigint
         UNION SELECT label_id FROM graph JOIN issue_labels ON issue_id = graph.id) SELECT * FROM graph ORDER BY id",
    );
    let view = fixture.subscribe("main", "");
    // A row is an edge from its first to its second value. Its primary key has them in reverse order.
    for (statements, expected) in [
        ("put issue_labels 1 2 1; put issue_labels 2 3 1; put issue_labels 3 2 1; put issue_labels 3 3 1", "1; 2; 3"),
        ("put issue_labels 1 4 1; put issue_labels 4 3 1; delete issue_labels 2 1", "1; 2; 3; 4"),
        ("delete issue_labels 3 4", "1; 4"),
    ] {
        fixture.commit(statements);
        assert_eq!(fixture.format_result(view), expected, "after {statements}");
    }
}

#[test]
fn accept_exactly_the_limit_on_the_depth() {
    for union in ["UNION ALL", "UNION"] {
        let mut fixture = Fixture::from_query(&format!(
            "WITH RECURSIVE numbers (n) AS (SELECT 0 {union} SELECT n + 1 FROM numbers WHERE n < :last) SELECT max(n) FROM numbers"
        ));
        let view = fixture.subscribe("main", &format!("last={RECURSION_DEPTH_MAX}"));
        assert_eq!(fixture.format_result(view), RECURSION_DEPTH_MAX.to_string());
        fixture.subscribe("main", &format!("last={}", RECURSION_DEPTH_MAX + 1));
        assert!(matches!(fixture.failures[..], [(_, _, ViewError::RecursionTooDeep { .. })]), "{union}");
    }
}

#[test]
fn visit_only_the_rows_of_a_tree_that_change() {
    // `assignee_id` refers to the parent in a binary tree of the issues 1 to 1,023.
    let encode_node = |id: i64, parent_id: i64, title: &str| {
        (
            id,
            Some(encode_row([id.into(), 1.into(), 1.into(), parent_id.into(), Datum::Null, Datum::Null, title.into()])),
        )
    };
    for union in ["UNION ALL", "UNION"] {
        let sql = format!(
            "WITH RECURSIVE tree AS (SELECT id, title FROM issues WHERE id = :id
             {union} SELECT i.id, i.title FROM tree JOIN issues i ON i.assignee_id = tree.id) SELECT * FROM tree"
        );
        let mut project = Project::new(&sql, 20_000);
        project.apply_record("issues", (1..1024).map(|id| encode_node(id, id / 2, "a")));
        let view = project.open_view(&[1]);
        project.run();
        assert_eq!(project.list_first_column(view).len(), 1023);
        assert!(project.step_work_max < 1000, "{union}: {}", project.step_work_max);
        // A new title of the root, a new leaf, and a move of three rows to another depth.
        for (node, work_max) in
            [(encode_node(1, 0, "b"), 20), (encode_node(1024, 700, "a"), 20), (encode_node(300, 2, "a"), 100)]
        {
            project.apply_record("issues", [node]);
            let work = project.run();
            assert!(work <= work_max, "{union}: {work} is more than {work_max}");
        }
    }
}

#[test]
fn stop_an_exponential_number_of_paths_at_the_limit_on_rows() {
    let sql = "-- name: main\nWITH RECURSIVE paths (length) AS (SELECT 0
               UNION ALL SELECT length + 1 FROM paths, labels WHERE length < :length) SELECT count(*) FROM paths";
    let mut fixture =
        Fixture::new(compile_application(sql), Limits { intermediate_rows_max: 1000, ..Limits::default() });
    fixture.commit("put labels 1; put labels 2");
    let [short_view, long_view] = ["length=3", "length=39"].map(|length| fixture.subscribe("main", length));
    assert!(
        matches!(fixture.failures[..], [(view, _, ViewError::TooManyIntermediateRows { .. })] if view == long_view)
    );
    assert_eq!(fixture.format_result(short_view), "15");
}

#[test]
fn compute_a_recursion_once_for_all_rows_that_it_excludes() {
    let mut project = Project::new(
        "WITH RECURSIVE tree (id) AS (SELECT :id::bigint UNION ALL SELECT i.id FROM tree JOIN issues i ON i.project_id = tree.id AND i.id > 9)
         SELECT count(*) FROM comments c WHERE NOT EXISTS (SELECT 1 FROM tree WHERE tree.id = c.id)",
        1000,
    );
    let view = project.open_view(&[1]);
    let work = project.run();
    assert_eq!(project.list_first_column(view), [9]);
    assert!(work < 20_000, "{work}");
}

#[test]
fn bound_the_work_of_a_record_whose_partial_states_have_many_paths() {
    const NODE_COUNT: i64 = 40;
    let sql = "-- name: main\nWITH RECURSIVE paths (id) AS (SELECT 0::bigint
               UNION ALL SELECT label_id FROM paths JOIN issue_labels ON issue_id = paths.id) SELECT count(*) FROM paths";
    let limits =
        Limits { intermediate_rows_max: 200_000, shared_work_max: 1000, slice_rows_max: 1024, ..Limits::default() };
    let mut fixture = Fixture::new(compile_application(sql), limits);
    let format_edges = |distance| -> String {
        (0..NODE_COUNT - distance).map(|source| format!("put issue_labels {source} {} 1;", source + distance)).collect()
    };
    fixture.commit(&format_edges(1));
    let view = fixture.subscribe("main", "");
    let shortcuts = format_edges(2).replacen("put issue_labels 0 2 1;", "", 1);
    fixture.commit(&format!("{shortcuts} delete issue_labels 1 0"));
    assert_eq!(fixture.format_result(view), "1");
    let work = fixture.dataflow.get_processed_row_count(fixture.application.list_queries()[0].fingerprint);
    assert!(work < 50_000, "{work}");
}

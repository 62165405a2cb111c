//! Run-time errors and limits end only the views that they affect.

use livejoin_data::EvaluationError;
use livejoin_progress::{Frontier, Version};

use super::database::get_record_version;
use super::fixture::{Fixture, compile_application};
use super::pages::Project;
use crate::{Limits, ViewError};

const QUOTIENTS: &str = "
    SELECT i.id, 6 / (i.priority - u.manager_id) AS quotient
    FROM issues i JOIN users u ON u.id = i.assignee_id WHERE i.project_id = :project";

#[test]
fn ignore_an_error_that_exists_only_between_old_and_new_rows() {
    let mut fixture = Fixture::from_query(QUOTIENTS);
    let view = fixture.subscribe("main", "project=1");
    fixture.commit("put users 7 1 ann 1; put issues 1 1 1 7 open 2");
    fixture.commit("put users 7 1 ann 2; put issues 1 1 1 7 open 1");
    fixture.commit("put issues 1 1 1 7 open 2; put issues 1 1 1 7 open 5");
    assert_eq!(fixture.format_result(view), "1 2");
}

#[test]
fn fail_only_the_view_that_divides_by_zero() {
    let mut fixture = Fixture::from_query(QUOTIENTS);
    let [failing, healthy] = ["project=1", "project=2"].map(|arguments| fixture.subscribe("main", arguments));
    fixture.commit("put users 7 1 ann 1; put issues 1 1 1 7 open 2; put issues 2 1 2 7 open 4");
    fixture.commit("put users 7 1 ann 2");
    assert_eq!(
        fixture.failures,
        [(failing, get_record_version(2), EvaluationError::from_messages("division by zero", "").into())]
    );
    assert_eq!(fixture.format_result(healthy), "2 3");
}

/// Gives project 1 many issues, and project 2 one, both before and after the views exist.
fn check_limit(sql: &str, limits: Limits, expected_error: ViewError) {
    let statements: String = (0..200).map(|id| format!("put issues {id} 1 1 7 open {id} title;")).collect();
    for is_hydrating in [false, true] {
        let mut fixture = Fixture::new(compile_application(&format!("-- name: main\n{sql};")), limits);
        fixture.commit("put issues 1000 1 2 8 open 1 title");
        let healthy = fixture.subscribe("main", "project=2");
        let baseline = fixture.dataflow.get_statistics();
        if !is_hydrating {
            fixture.subscribe("main", "project=1");
        }
        fixture.commit(&statements);
        if is_hydrating {
            fixture.subscribe("main", "project=1");
        }
        assert_eq!(fixture.failures.iter().map(|failure| &failure.2).collect::<Vec<_>>(), [&expected_error]);
        assert_eq!(fixture.dataflow.get_statistics().intermediate_row_count, baseline.intermediate_row_count);
        fixture.commit("delete issues 1000; delete issues 0");
        assert_eq!(fixture.subscriptions[&healthy].deltas.len(), 1);
    }
}

const TITLES: &str = "SELECT title FROM issues WHERE project_id = :project";

#[test]
fn fail_a_result_with_too_many_rows() {
    check_limit(
        TITLES,
        Limits { result_rows_max: 199, ..Limits::default() },
        ViewError::TooManyResultRows { limit: 199 },
    );
}

#[test]
fn fail_a_result_with_too_many_bytes() {
    check_limit(
        TITLES,
        Limits { result_bytes_max: 500, ..Limits::default() },
        ViewError::ResultTooLarge { limit: 500 },
    );
}

#[test]
fn fail_a_scan_with_too_many_rows() {
    let limits = Limits { intermediate_rows_max: 100, ..Limits::default() };
    check_limit(TITLES, limits, ViewError::TooManyIntermediateRows { limit: 100 });
}

#[test]
fn stop_a_join_long_before_it_yields_its_billions_of_rows() {
    let limits = Limits { intermediate_rows_max: 5000, ..Limits::default() };
    let sql = "
        SELECT COUNT(*) FROM issues a JOIN issues b ON b.assignee_id = a.assignee_id
        JOIN issues c ON c.assignee_id = b.assignee_id JOIN issues d ON d.assignee_id = c.assignee_id
        WHERE a.project_id = :project";
    check_limit(sql, limits, ViewError::TooManyIntermediateRows { limit: 5000 });
}

#[test]
fn charge_a_view_for_all_its_subqueries() {
    let limits = Limits { intermediate_rows_max: 5000, ..Limits::default() };
    let sql = "
        SELECT (SELECT COUNT(DISTINCT b.id) FROM issues b WHERE b.assignee_id = a.assignee_id AND b.priority <> a.priority) AS id
        FROM issues a WHERE a.project_id = :project";
    check_limit(sql, limits, ViewError::TooManyIntermediateRows { limit: 5000 });
}

#[test]
fn charge_a_view_for_large_computed_values() {
    let limits = Limits { intermediate_rows_max: 1000, ..Limits::default() };
    for sql in [
        "SELECT repeat(title, 1000) FROM issues WHERE project_id = :project",
        "SELECT max(repeat(title, 1000) || id) FROM issues WHERE project_id = :project",
    ] {
        check_limit(sql, limits, ViewError::TooManyIntermediateRows { limit: 1000 });
    }
}

#[test]
fn release_the_charge_for_computed_values_with_their_rows() {
    let mut fixture = Fixture::from_query(
        "SELECT repeat(status, 300), string_agg(repeat(title, 300), '' ORDER BY id) FROM issues GROUP BY 1",
    );
    fixture.subscribe("main", "");
    let baseline = fixture.dataflow.get_statistics().intermediate_row_count;
    fixture.commit("put issues 1 1 1 7 open 1 first; put issues 2 1 1 7 open 1 second");
    fixture.commit("put issues 1 1 1 7 closed 1 renamed");
    assert!(fixture.dataflow.get_statistics().intermediate_row_count > baseline + 40);
    fixture.commit("delete issues 1; delete issues 2");
    assert_eq!(fixture.dataflow.get_statistics().intermediate_row_count, baseline);
}

#[test]
fn fail_a_view_that_grows_by_one_row_per_record() {
    let limits = Limits { intermediate_rows_max: 20, ..Limits::default() };
    let mut fixture = Fixture::new(compile_application(&format!("-- name: main\n{TITLES};")), limits);
    let view = fixture.subscribe("main", "project=1");
    (0..30).for_each(|id| fixture.commit(&format!("put issues {id} 1 1 7 open 1 title")));
    assert_eq!(fixture.failures, [(view, get_record_version(21), ViewError::TooManyIntermediateRows { limit: 20 })]);
}

#[test]
fn encode_a_delta_of_few_wide_rows_in_several_steps() {
    let limits = Limits { slice_rows_max: 64, ..Limits::default() };
    let mut delta = crate::Delta::default();
    let row = livejoin_data::encode_row(["x".repeat(limits.get_slice_bytes_max() / 2).as_str().into()]);
    (0..10).for_each(|key| {
        delta.add_inserted_row(
            crate::IndexedKey { key: [key; 12], index: key.into() },
            livejoin_data::Row::new(&row).iter_encoded(),
        )
    });
    assert_eq!(delta.find_slice_length(&limits), Some(2));
}

#[test]
fn reach_the_row_limit_promptly_when_one_record_fills_both_sides_of_a_join() {
    const ROW_COUNT: u64 = 2000;
    let limits = Limits { intermediate_rows_max: 20_000, slice_rows_max: 32, ..Limits::default() };
    let application = compile_application("-- name: main\nSELECT COUNT(*) FROM issues, users;");
    let fingerprint = application.get_query("main").unwrap().fingerprint;
    let mut fixture = Fixture::new(application, limits);
    fixture.commit("put users 9000 1 ann 1");
    fixture.subscribe("main", "");
    let format_statements = |id| format!("put issues {id} 1 1 7 open 1 title; put users {id} 1 ann 1;");
    fixture.commit(&(0..ROW_COUNT).map(format_statements).collect::<String>());
    assert_eq!(fixture.failures[0].2, ViewError::TooManyIntermediateRows { limit: 20_000 });
    let work = fixture.dataflow.get_processed_row_count(fingerprint);
    assert!(work < 50 * ROW_COUNT, "{work}");
}

#[test]
fn keep_a_view_that_exceeds_the_row_limit_only_within_a_record() {
    let limits = Limits { intermediate_rows_max: 1000, ..Limits::default() };
    let sql =
        "SELECT i.id, u.name FROM issues i JOIN users u ON u.manager_id = i.priority WHERE i.project_id = :project";
    let format_each = |template: &str| (1..100).map(|id| template.replace('#', &id.to_string())).collect::<String>();
    let mut fixture = Fixture::new(compile_application(&format!("-- name: main\n{sql};")), limits);
    fixture.commit("put users 0 1 ann 1; put issues 0 1 1 7 open 1; put issues 1000 1 2 7 open 1");
    fixture.commit(&format_each("put issues # 1 1 7 open 1;"));
    let views = ["project=1", "project=2"].map(|arguments| fixture.subscribe("main", arguments));
    for (template, expected_row_counts) in [
        ("delete issues #; put users # 1 ann 1;", [100, 100]),
        ("delete users #; put issues # 1 1 7 open 1;", [100, 1]),
    ] {
        fixture.commit(&format_each(template));
        assert_eq!(fixture.failures, []);
        assert_eq!(views.map(|view| fixture.dataflow.get_result(view).row_count), expected_row_counts);
    }
}

#[test]
fn keep_a_result_at_the_byte_limit_when_every_value_changes() {
    let sql = "-- name: main\nSELECT status, title FROM issues;";
    let result_bytes_max = livejoin_data::encode_row(["open".into(), "old".into()]).len();
    let mut fixture = Fixture::new(compile_application(sql), Limits { result_bytes_max, ..Limits::default() });
    fixture.commit("put issues 1 1 1 7 open 1 old");
    let view = fixture.subscribe("main", "");
    fixture.commit("put issues 1 1 1 7 done 1 new");
    assert_eq!(fixture.failures, []);
    fixture.commit("put issues 1 1 1 7 open 1 long");
    assert_eq!(
        fixture.failures,
        [(view, get_record_version(3), ViewError::ResultTooLarge { limit: result_bytes_max })]
    );
}

/// The two keys have the same 64-bit XXH3 hash under a seed from the fixture's secret. The search took 2^32 hashes.
#[test]
fn keep_two_rows_whose_ids_collide() {
    let mut fixture = Fixture::from_query("SELECT name FROM users ORDER BY name");
    let view = fixture.subscribe("main", "");
    fixture.commit("put users 6393530091555669257 1 ann 1; put users 5016971454383618214 1 bob 1");
    assert_eq!(fixture.format_result(view), "ann; bob");
}

#[test]
fn sort_by_a_long_joined_key_in_many_steps() {
    const ROW_COUNT: i64 = 200;
    let source = "FROM users u JOIN issues i ON i.team_id = u.team_id";
    for sql in [
        format!("SELECT i.id {source} ORDER BY u.name, i.id"),
        format!("SELECT sum(id) FROM (SELECT i.id {source} ORDER BY u.name, i.id + u.id OFFSET 1) s"),
        format!("SELECT count(*) OVER (PARTITION BY u.name, i.id) {source}"),
        format!("SELECT rank() OVER (ORDER BY u.name, i.id) {source} ORDER BY 1"),
    ] {
        let mut project = Project::new(&sql, ROW_COUNT);
        let user = livejoin_data::encode_row([1.into(), 1.into(), "x".repeat(100_000).as_str().into()]);
        project.load_table("users", 1..2, |_| user.clone());
        project.open_view(&[]);
        let frontier = Frontier::after(Version::INITIAL);
        let has_work = || project.dataflow.step(&|_| frontier, 1, &mut |_, _| {});
        let step_count = std::iter::repeat_with(has_work).take_while(|has_work| *has_work).count();
        assert!(step_count >= ROW_COUNT as usize / 2, "{sql}: {step_count} steps");
    }
}

#[test]
fn ignore_an_invalid_value_in_a_union_row_that_a_subquery_excludes() {
    let mut fixture = Fixture::from_query(
        "SELECT number FROM (SELECT team_id, title::int AS number FROM issues UNION ALL SELECT 1, 1) s
         WHERE (SELECT max(id) FROM users u WHERE u.team_id = s.team_id) = :user",
    );
    fixture.subscribe("main", "user=7");
    fixture.commit("put users 7 1 ann; put issues 1 2 1 7 open 1 secret");
    assert!(fixture.failures.is_empty());
    fixture.commit("put users 7 2 ann");
    assert_eq!(fixture.failures.len(), 1);
}

#[test]
fn ignore_an_invalid_value_in_a_group_that_a_subquery_excludes() {
    let mut fixture = Fixture::from_query(
        "SELECT total FROM (SELECT team_id, sum(title::int) AS total FROM issues GROUP BY team_id) s
         WHERE (SELECT max(id) FROM users u WHERE u.team_id = s.team_id) = :user",
    );
    fixture.subscribe("main", "user=7");
    fixture.commit("put users 7 1 ann; put issues 1 2 1 7 open 1 secret");
    assert!(fixture.failures.is_empty(), "X1: an aggregate evaluates its argument before an outer condition");
}

/// Returns the errors of a view on 200 issues and one user, whose name has 100 kB.
fn list_failures_with_a_long_name(sql: &str) -> Vec<ViewError> {
    let mut project = Project::new(sql, 200);
    let user = livejoin_data::encode_row([1.into(), 1.into(), "x".repeat(100_000).as_str().into()]);
    project.load_table("users", 1..2, |_| user.clone());
    project.open_view(&[]);
    let mut failures = Vec::new();
    while project.dataflow.step(&|_| Frontier::after(Version::INITIAL), 1, &mut |_, event| {
        if let crate::ViewEvent::Failed { error, .. } = event {
            failures.push(error);
        }
    }) {}
    failures
}

#[test]
fn charge_a_view_for_each_copy_of_a_long_joined_value() {
    let source = "FROM users u JOIN issues i ON i.team_id = u.team_id";
    let queries = [
        format!("SELECT (SELECT count(*) FROM comments c WHERE c.issue_id = i.id AND c.body < u.name) {source}"),
        format!("SELECT count(*) {source} GROUP BY u.name, i.priority + i.id"),
        String::from(
            "WITH RECURSIVE r AS (SELECT 1 AS n, name FROM users UNION ALL SELECT n + 1, name FROM r WHERE n < 50)
             SELECT sum(length(name)) FROM r"
        ),
        format!(
            "WITH RECURSIVE r AS (SELECT i.id, u.name {source} UNION SELECT c.id, r.name FROM r JOIN comments c ON c.issue_id = r.id)
             SELECT count(*) FROM r"
        ),
    ];
    let expected = [ViewError::TooManyIntermediateRows { limit: 5000 }];
    let uncharged: Vec<_> = queries.iter().filter(|sql| list_failures_with_a_long_name(sql) != expected).collect();
    assert!(uncharged.is_empty(), "{uncharged:#?}");
}

#[test]
fn build_a_result_with_many_columns_in_more_steps() {
    let count_steps = |column_count: usize| {
        let columns: Vec<_> = (0..column_count).map(|index| format!("priority AS c{index}")).collect();
        let mut project = Project::new(&format!("SELECT {} FROM issues", columns.join(", ")), 400);
        project.open_view(&[]);
        let has_work = || project.dataflow.step(&|_| Frontier::after(Version::INITIAL), 1, &mut |_, _| {});
        std::iter::repeat_with(has_work).take_while(|has_work| *has_work).count()
    };
    let [narrow_count, wide_count] = [1, 1500].map(count_steps);
    assert!(wide_count > 5 * narrow_count, "{narrow_count} and {wide_count} steps");
}

#[test]
fn evaluate_an_uncorrelated_subquery_once() {
    let top_ten = "(SELECT id FROM issues ORDER BY priority DESC LIMIT 10)";
    let child_count = "(SELECT count(*) FROM issues c WHERE c.assignee_id = i.id
                        AND c.priority > (SELECT avg(priority) FROM issues))";
    for (sql, expected_count) in [
        (format!("SELECT count(*) FROM issues WHERE id NOT IN {top_ten}"), 190),
        (format!("SELECT count(t.id) FROM issues i LEFT JOIN {top_ten} t ON t.id = i.id"), 10),
        (format!("SELECT count(*) FROM issues i WHERE {child_count} = 0"), 200),
    ] {
        let mut project = Project::new(&sql, 200);
        let view = project.open_view(&[]);
        let work = project.run();
        assert_eq!(project.list_first_column(view), [expected_count], "{sql}");
        assert!(work < 200 * 100, "{sql}: {work}");
    }
}

#[test]
fn bound_the_output_of_a_record_that_changes_a_shared_count_many_times() {
    let sql = "SELECT (SELECT count(*) FROM issues WHERE project_id = :project) AS total, id
               FROM issues WHERE project_id = :project ORDER BY id LIMIT 500";
    let mut project = Project::new(sql, 1000);
    let view = project.open_view(&[1]);
    project.run();
    project.change_issues(1000..2000, true);
    let work = project.run();
    assert_eq!(project.list_first_column(view), [2000; 500]);
    assert!(work < 100_000, "{work}");
}

#[test]
fn bound_the_work_of_a_record_whose_changes_of_a_shared_count_are_absorbed() {
    let count = "(SELECT count(*) FROM issues WHERE project_id = :project)";
    let page = "(SELECT id FROM issues WHERE project_id = :project ORDER BY id LIMIT 500) i";
    for (sql, expected) in [
        (format!("SELECT id + {count} FROM {page} ORDER BY 1 LIMIT 1"), 2000),
        (format!("SELECT max(id + {count}) FROM {page}"), 2499),
        (format!("SELECT count(*) FROM {page} WHERE id + 1600 < {count}"), 400),
    ] {
        let mut project = Project::new(&sql, 1000);
        let view = project.open_view(&[1]);
        project.run();
        project.change_issues(1000..2000, true);
        let work = project.run();
        assert_eq!(project.list_first_column(view), [expected]);
        assert!(work < 250_000, "{sql}: {work}");
    }
}

#[test]
fn count_the_copy_of_a_long_key_in_each_scan_of_a_subquery() {
    let count_rows = |name_length: usize| {
        let sql = "SELECT i.id FROM users u JOIN issues i ON i.team_id = u.team_id
                   WHERE NOT EXISTS (SELECT FROM issues k WHERE k.priority = i.id AND k.title = u.name)";
        let mut project = Project::new(sql, 10);
        let user = livejoin_data::encode_row([1.into(), 1.into(), "x".repeat(name_length).as_str().into()]);
        project.load_table("users", 1..2, |_| user.clone());
        project.open_view(&[]);
        project.run();
        project.dataflow.get_statistics().intermediate_row_count
    };
    assert_eq!(count_rows(100 * 256) - count_rows(1), 2 * 10 * 100);
}

#[test]
fn free_dropped_views_in_steps() {
    let sql = "SELECT sum((SELECT max(k.id + :offset) FROM issues k WHERE k.id = i.id))::bigint FROM issues i";
    let mut project = Project::new(sql, 500);
    let count_rows = |project: &Project| project.dataflow.get_statistics().intermediate_row_count;
    let views = Vec::from_iter((0..40).map(|offset| project.open_view(&[offset])));
    project.run();
    let view_row_count = count_rows(&project) / 40;
    views[1..].iter().for_each(|&view| project.dataflow.drop_view(view));
    let row_count = count_rows(&project);
    assert!(row_count > 10 * view_row_count, "drop_view has freed all but {row_count} rows");
    project.dataflow.step(&|_| Frontier::after(Version::INITIAL), 1, &mut |_, _| {});
    assert!((1..=view_row_count).contains(&(row_count - count_rows(&project))));

    // The state of these views has been freed partly or not at all.
    let reopened_views = Vec::from_iter((30..40).map(|offset| (offset, project.open_view(&[offset]))));
    project.change_issues(2..500, false);
    project.run();
    for (offset, view) in reopened_views.into_iter().chain([(0, views[0])]) {
        assert_eq!(project.list_first_column(view), [1 + 2 * offset]);
    }
    assert!(count_rows(&project) < 100);
}

#[test]
fn free_the_views_that_one_record_fails_in_steps() {
    let sql = "SELECT sum((SELECT max(k.id + :offset) FROM issues k WHERE k.id = i.id) / (i.id - 500)) FROM issues i";
    let mut project = Project::new(sql, 500);
    (0..40).for_each(|offset| _ = project.open_view(&[offset]));
    project.run();
    let initial_row_count = project.dataflow.get_statistics().intermediate_row_count;
    project.change_issues(500..501, true);
    let frontier = Frontier::after(Version { position: 1, ..Version::INITIAL });
    let mut row_count = initial_row_count;
    while row_count > 0 {
        let has_work = project.dataflow.step(&|_| frontier, 1, &mut |_, _| {});
        let previous_row_count =
            std::mem::replace(&mut row_count, project.dataflow.get_statistics().intermediate_row_count);
        assert!(previous_row_count < row_count + initial_row_count / 10, "one step frees many views");
        assert!(has_work || row_count == 0);
    }
    assert_eq!(project.dataflow.get_statistics().view_count, 0);
}

#[test]
fn free_the_window_partitions_of_one_view_in_steps() {
    let sql = "SELECT max(r + :offset) FROM (SELECT rank() OVER (PARTITION BY id + 1 ORDER BY title) r FROM issues) s";
    let mut project = Project::new(sql, 1000);
    let views = Vec::from_iter((0..40).map(|offset| project.open_view(&[offset])));
    project.run();
    project.dataflow.drop_view(views[0]);
    let has_work = || project.dataflow.step(&|_| Frontier::after(Version::INITIAL), 1, &mut |_, _| {});
    assert!(std::iter::repeat_with(has_work).take(8).all(|has_work| has_work), "8 steps have freed 1,000 partitions");
    let view = project.open_view(&[0]);
    project.run();
    assert_eq!(project.list_first_column(view), [1]);
}

/// Returns the work of `apply_record` for a view that was opened before small records inserted `issue_count` issues.
fn measure_work_after_growth(sql: &str, issue_count: i64, apply_record: impl Fn(&mut Project)) -> u64 {
    let mut project = Project::new(sql, 0);
    project.open_view(&[1]);
    project.run();
    for first_id in (0..issue_count).step_by(1000) {
        project.change_issues(first_id..first_id + 1000, true);
        project.run();
    }
    apply_record(&mut project);
    project.run()
}

#[test]
fn update_an_aggregate_incrementally_after_its_table_has_grown() {
    let branches = (0..8).map(|it| format!("SELECT priority + {it} AS value FROM issues WHERE project_id = :project"));
    let sql = format!("SELECT sum(value * 2) FROM ({}) f GROUP BY value", Vec::from_iter(branches).join(" UNION ALL "));
    for is_put in [true, false] {
        let ids = if is_put { 100_000..105_000 } else { 0..5000 };
        let [small, large] = [6000, 30_000].map(|issue_count| {
            measure_work_after_growth(&sql, issue_count, |project| project.change_issues(ids.clone(), is_put))
        });
        assert_eq!(small, large, "is_put: {is_put}");
    }
}

#[test]
fn evaluate_only_the_new_subqueries_after_their_table_has_grown() {
    let sql = "SELECT (SELECT sum(i.priority + c.id) FROM issues i WHERE i.project_id = :project) FROM comments c";
    let mut project = Project::new(sql, 0);
    let insert_comments = |project: &mut Project, ids: std::ops::Range<i64>| {
        let rows = ids.map(|id| (id, Some(livejoin_data::encode_row([id.into(), 1.into(), 1.into()]))));
        project.apply_record("comments", rows);
        project.run()
    };
    project.open_view(&[1]);
    project.run();
    insert_comments(&mut project, 0..200);
    for first_id in (0..2000).step_by(50) {
        project.change_issues(first_id..first_id + 50, true);
        project.run();
    }
    let subquery_work = insert_comments(&mut project, 200..201);
    let work = insert_comments(&mut project, 201..241);
    assert!(work < 50 * subquery_work, "{work} for 40 subqueries, {subquery_work} for one");
}

/// Returns a query in which 20 rows show the number of issues that satisfy `condition`.
fn format_shared_count_query(condition: &str) -> String {
    let count = format!("(SELECT count(*) FROM issues WHERE project_id = :project AND {condition})");
    format!("SELECT max(id + {count}) FROM (SELECT id FROM issues WHERE project_id = :project ORDER BY id LIMIT 20) i")
}

#[test]
fn update_a_count_lookup_incrementally_after_its_table_has_grown() {
    let [small, large] = [100_000, 200_000].map(|issue_count| {
        let insert_issues = |project: &mut Project| project.change_issues(300_000..304_000, true);
        measure_work_after_growth(&format_shared_count_query("true"), issue_count, insert_issues)
    });
    assert_eq!(small, large);
}

#[test]
fn correct_the_estimate_after_a_restart_that_read_many_filtered_rows() {
    let [small, large] = [100_000, 200_000].map(|issue_count| {
        measure_work_after_growth(
            &format_shared_count_query("greatest(id, priority) >= 300000"),
            issue_count,
            |project| {
                project.change_issues(300_000..304_000, true);
                project.run();
                project.change_issues(304_000..308_000, true);
            },
        )
    });
    assert_eq!(small, large);
}

//! The work of a window function follows the rows whose results it shows or changes.

use livejoin_data::{Datum, encode_row};

use super::fixture::Fixture;
use super::pages::{Project, check_constant_cost};

const ISSUES: &str = "FROM issues WHERE project_id = :project";

#[test]
fn read_only_a_page_below_a_limit_on_a_ranking() {
    for (function, expected) in [("row_number", 3), ("rank", 4), ("dense_rank", 6)] {
        let ranked = format!("SELECT id, {function}() OVER (ORDER BY id / 2) AS number {ISSUES}");
        assert_eq!(
            check_constant_cost(&format!("SELECT * FROM ({ranked}) r WHERE number <= :n"), &[1, 3]).len(),
            expected
        );
    }
    let leaders = format!("SELECT rank() OVER (ORDER BY priority) {ISSUES} ORDER BY priority, id LIMIT 2");
    assert_eq!(check_constant_cost(&leaders, &[1]), [1, 1]);
    let next_ids = format!("SELECT lead(id, 2) OVER (ORDER BY id) {ISSUES} ORDER BY id LIMIT 2 OFFSET 1");
    assert_eq!(check_constant_cost(&next_ids, &[1]), [3, 4]);
    let running_sum = format!("SELECT (sum(id) OVER (ORDER BY id))::bigint {ISSUES} ORDER BY id LIMIT 3 OFFSET 2");
    assert_eq!(check_constant_cost(&running_sum, &[1]), [3, 6, 10]);
}

#[test]
fn read_one_page_per_row_of_a_parent_table() {
    let sql = "SELECT DISTINCT ON (p.id) i.id FROM comments p JOIN issues i ON i.project_id = p.team_id
               WHERE p.id IN (:n, 11) ORDER BY p.id, i.id DESC";
    assert_eq!(check_constant_cost(sql, &[10]), [39_999, 39_999]);
}

#[test]
fn keep_only_the_shown_rows_of_groups_and_totals() {
    let ranked = format!("SELECT id, row_number() OVER (PARTITION BY status ORDER BY id) AS number {ISSUES}");
    for (sql, expected) in [
        (format!("SELECT id FROM ({ranked}) r WHERE number < 3"), &[1, 2, 0, 1000][..]),
        (format!("SELECT count(*) OVER () {ISSUES} ORDER BY id LIMIT 2"), &[40_000, 40_000]),
        (format!("SELECT count(*) OVER (PARTITION BY status) {ISSUES} ORDER BY id LIMIT 2"), &[40, 39_960]),
    ] {
        let mut project = Project::new(&sql, 40_000);
        let view = project.open_view(&[1]);
        project.run();
        assert_eq!(project.list_first_column(view), expected, "{sql}");
        assert!(project.dataflow.get_statistics().intermediate_row_count < 50, "{sql}");
        assert!(project.step_work_max < 1000, "{sql}: {}", project.step_work_max);
        project.change_issues(1..2, false);
        assert!(project.run() < 100, "{sql}");
    }
}

/// Returns the work of giving issue 2,001 of 4,000 a `priority` and a `title`. Its priority was 1.
fn measure_update(call: &str, priority: i64, title: &str) -> u64 {
    let mut project = Project::new(&format!("SELECT id, title, {call} {ISSUES}"), 4000);
    project.open_view(&[1]);
    project.run();
    let row = encode_row([2001.into(), 1.into(), 1.into(), Datum::Null, "done".into(), priority.into(), title.into()]);
    project.apply_record("issues", [(2001, Some(row))]);
    let work = project.run();
    assert!(project.step_work_max < 1000, "{call}: {}", project.step_work_max);
    work
}

#[test]
fn visit_only_the_rows_whose_results_change() {
    for (call, priority, expected_work) in [
        ("row_number() OVER (ORDER BY priority, id)", 1, 1..10),
        ("sum(priority) OVER (ORDER BY id)", 1, 1..10),
        ("row_number() OVER (ORDER BY id + 3 * priority, id)", 2, 1..40),
        ("lag(priority) OVER (ORDER BY id)", 2, 1..20),
        ("lead(id) OVER (ORDER BY priority, id)", 4, 1..20),
        ("avg(priority) OVER (ORDER BY id ROWS 6 PRECEDING)", 2, 1..40),
        ("dense_rank() OVER (ORDER BY priority)", 4, 1..20),
        ("max(priority) OVER (ORDER BY id)", 2, 1..20),
        ("count(*) OVER (PARTITION BY status), max(priority) OVER ()", 2, 1..20),
        // The 800 rows of priority 2 move up, and no other rank changes.
        ("rank() OVER (ORDER BY priority)", 2, 400..2000),
        ("sum(priority) OVER (ORDER BY id)", 2, 2000..5000),
    ] {
        let work = measure_update(call, priority, "renamed");
        assert!(expected_work.contains(&work), "{call}: {work}");
    }
}

#[test]
fn break_ties_independently_of_the_order_of_changes() {
    let sql = format!("SELECT id, row_number() OVER (ORDER BY priority), lag(id) OVER (PARTITION BY status) {ISSUES}");
    let results = [[10..20, 20..50], [30..50, 10..30]].map(|records| {
        let mut project = Project::new(&sql, 10);
        let view = project.open_view(&[1]);
        for ids in records {
            project.run();
            project.change_issues(ids, true);
        }
        project.run();
        project.dataflow.get_result(view)
    });
    assert_eq!(results[0], results[1]);
}

#[test]
fn send_a_renumbered_row_as_an_update_of_its_number() {
    let mut fixture = Fixture::from_query("SELECT name, row_number() OVER (ORDER BY name) FROM labels");
    let view = fixture.subscribe("main", "");
    fixture.commit("put labels 1 a; put labels 2 c");
    fixture.commit("put labels 3 b");
    let (_, delta) = &fixture.subscriptions[&view].deltas[1];
    let columns: Vec<_> = delta.iter_updated().flat_map(|(_, columns)| columns).collect();
    assert_eq!((columns, delta.iter_inserted().len()), (vec![(1, 3.into())], 1));
}

#[test]
fn compute_a_window_once_for_all_rows_that_look_into_it() {
    let ranked = "(SELECT id, rank() OVER (ORDER BY id DESC) FROM issues) ranked";
    for sql in [
        format!("SELECT rank FROM {ranked} WHERE id = :id"),
        format!("SELECT rank FROM comments c LEFT JOIN {ranked} ON ranked.id = c.issue_id WHERE c.id * 10 = :id"),
        format!(
            "SELECT max(rank) FILTER (WHERE c.id * 10 = :id) FROM comments c LEFT JOIN {ranked} ON ranked.id = c.issue_id"
        ),
        format!(
            "SELECT rank FROM (SELECT issue_id FROM comments LIMIT 500) c JOIN {ranked} ON id = issue_id ORDER BY id <> :id LIMIT 1"
        ),
    ] {
        let mut project = Project::new(&sql, 1000);
        let view = project.open_view(&[10]);
        let first_work = project.run();
        assert_eq!(project.list_first_column(view), [990], "{sql}");
        assert!(first_work < 10_000, "{sql}: {first_work}");
    }
}

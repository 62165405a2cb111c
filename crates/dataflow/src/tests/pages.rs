//! The work and memory of a view follow what it shows, not the rows that share its key.

use std::ops::Range;
use std::sync::Arc;

use livejoin_data::{Change, Datum, InputId, encode_key, encode_row};
use livejoin_progress::{Frontier, Version};
use livejoin_sql::{Application, Query};

use super::fixture::{Fixture, compile_application, evaluate_in_memory};
use crate::{Dataflow, DataflowError, Limits, PlanId, ViewEvent, ViewId};

/// One query over a project with many issues, without the reference's cost. Every tenth issue has a comment.
pub struct Project {
    query: Arc<Query>,
    application: Arc<Application>,
    pub dataflow: Dataflow,
    version: Version,
    /// The most work that one step has done with one unit of fuel.
    pub step_work_max: u64,
}

fn encode_issue(id: i64) -> Vec<u8> {
    let (status, title) = (if id % 1000 == 0 { "open" } else { "done" }, format!("title {}", id % 7));
    encode_row([id.into(), 1.into(), 1.into(), Datum::Null, status.into(), (id % 5).into(), title.as_str().into()])
}

impl Project {
    pub fn new(sql: &str, issue_count: i64) -> Self {
        Self::from_application(compile_application(&format!("-- name: main\n{sql};")), issue_count)
    }

    pub fn from_application(application: Arc<Application>, issue_count: i64) -> Self {
        let limits = Limits { slice_rows_max: 64, intermediate_rows_max: 5000, ..Limits::default() };
        let mut project = Self {
            query: application.list_queries()[0].clone(),
            dataflow: Dataflow::new(application.clone(), [7; 16], limits),
            application,
            version: Version::INITIAL,
            step_work_max: 0,
        };
        let encode_comment = |id: i64| encode_row([id.into(), 1.into(), (id * 10).into()]);
        project.load_table("issues", 0..issue_count, encode_issue);
        project.load_table("comments", 0..issue_count / 10, encode_comment);
        project
    }

    fn get_input(&self, table: &str) -> InputId {
        InputId::Table(self.application.get_schema().find_table(table).unwrap().id)
    }

    pub fn load_table(&mut self, table: &str, ids: Range<i64>, encode: impl Fn(i64) -> Vec<u8>) {
        for id in ids {
            let (key, row) = (encode_key([id.into()]), encode(id));
            self.dataflow.load_rows(self.get_input(table), [Change { position: 0, key: &key, row: Some(&row) }]);
        }
        self.dataflow.finish_load(self.get_input(table), self.version, 0);
    }

    /// Applies one record, and processes nothing.
    pub fn change_issues(&mut self, ids: Range<i64>, is_put: bool) {
        self.apply_record("issues", ids.map(|id| (id, is_put.then(|| encode_issue(id)))));
    }

    /// Each of `rows` is an id and its new row, if any.
    pub fn apply_record(&mut self, table: &str, rows: impl IntoIterator<Item = (i64, Option<Vec<u8>>)>) {
        let (previous, input) = (self.version, self.get_input(table));
        self.version.position += 1;
        let rows: Vec<_> = rows.into_iter().map(|(id, row)| (encode_key([id.into()]), row)).collect();
        let position = self.version.position;
        let changes = rows.iter().map(|(key, row)| Change { position, key, row: row.as_deref() });
        self.dataflow.apply_changes(input, previous, self.version, changes).unwrap();
    }

    pub fn open_view(&mut self, arguments: &[i64]) -> ViewId {
        self.create_view(encode_row(arguments.iter().map(|&value| value.into()))).unwrap()
    }

    pub fn open_view_with_json(&mut self, params: &str) -> ViewId {
        self.try_open_view(params).unwrap()
    }

    pub fn try_open_view(&mut self, params: &str) -> Result<ViewId, DataflowError> {
        self.create_view(
            self.query.bind_parameters(&serde_json::from_str(params).unwrap(), &Default::default()).unwrap(),
        )
    }

    fn create_view(&mut self, parameters: Vec<u8>) -> Result<ViewId, DataflowError> {
        let plan = PlanId { fingerprint: self.query.fingerprint, partition: self.query.get_partition(&parameters) };
        self.dataflow.create_view(plan, &parameters, &"".into())
    }

    /// Runs until no work is left, and returns the work.
    pub fn run(&mut self) -> u64 {
        let (frontier, fingerprint) = (Frontier::after(self.version), self.query.fingerprint);
        let start = self.dataflow.get_processed_row_count(fingerprint);
        loop {
            let previous = self.dataflow.get_processed_row_count(fingerprint);
            let sink = &mut |_, event: ViewEvent<'_>| assert!(!matches!(event, ViewEvent::Failed { .. }), "{event:?}");
            let has_work = self.dataflow.step(&|_| frontier, 1, sink);
            let work = self.dataflow.get_processed_row_count(fingerprint);
            self.step_work_max = self.step_work_max.max(work - previous);
            if !has_work {
                return work - start;
            }
        }
    }

    pub fn list_first_column(&self, view: ViewId) -> Vec<i64> {
        let result = self.dataflow.get_result(view);
        result.iter_inserted().map(|(_, row)| row.get(0).as_integer().unwrap()).collect()
    }
}

/// Returns the first column of a view's result, and checks that ten times the issues cost no more work or state.
pub fn check_constant_cost(sql: &str, arguments: &[i64]) -> Vec<i64> {
    let [small, large] = [4000, 40_000].map(|issue_count| {
        let mut project = Project::new(sql, issue_count);
        let view = project.open_view(arguments);
        (project.run(), project.dataflow.get_statistics().intermediate_row_count, project.list_first_column(view))
    });
    assert!(large.0 <= small.0 + small.0 / 2 && large.1 <= small.1, "{sql}: {small:?} against {large:?}");
    assert!(small.0 < 1000, "{sql}: {small:?}");
    large.2
}

#[test]
fn read_only_the_rows_of_a_page_in_either_direction() {
    let issues = "SELECT id FROM issues WHERE project_id = :project";
    assert_eq!(check_constant_cost(&format!("{issues} ORDER BY id DESC LIMIT 2"), &[1]), [39_999, 39_998]);
    assert_eq!(check_constant_cost(&format!("{issues} ORDER BY priority, id LIMIT :n OFFSET 3"), &[1, 2]), [15, 20]);
    assert_eq!(check_constant_cost(&format!("{issues} ORDER BY title DESC, id LIMIT 2"), &[1]), [6, 13]);
    assert_eq!(check_constant_cost(&format!("{issues} ORDER BY priority = 3 DESC, id LIMIT 2"), &[1]), [3, 8]);
    assert_eq!(check_constant_cost(&format!("{issues} ORDER BY priority LIMIT 2"), &[1]).len(), 2);
    assert_eq!(check_constant_cost("SELECT id FROM issues LIMIT 2", &[]).len(), 2);
}

#[test]
fn start_a_page_at_its_cursor_and_end_it_at_its_bound() {
    for (condition, order, expected) in [
        ("id > :id", "id", &[3001, 3002][..]),
        ("(:id::bigint IS NULL OR id < :id)", "id DESC", &[2999, 2998]),
        ("(priority, id) > (3, :id)", "priority, id", &[3003, 3008]),
        ("(priority, id) <= (1, :id)", "priority DESC, id DESC", &[2996, 2991]),
        ("(priority < 2 OR priority = 2 AND id > :id)", "priority DESC, id", &[3002, 3007]),
        ("id BETWEEN :id AND :id", "id", &[3000]),
        ("id > :id AND id < 10", "id", &[]),
    ] {
        let sql = format!("SELECT id FROM issues WHERE project_id = :project AND {condition} ORDER BY {order} LIMIT 2");
        assert_eq!(check_constant_cost(&sql, &[1, 3000]), expected, "{sql}");
    }
}

#[test]
fn stop_a_filtered_or_joined_page_when_it_is_full() {
    for (clauses, expected) in [
        ("WHERE i.project_id = :project AND i.status = 'open'", [0, 1000]),
        ("WHERE i.project_id = :project AND i.title ILIKE '%' || '3' || '%'", [3, 10]),
        ("WHERE i.project_id = :project AND i.priority >= :project", [1, 2]),
        ("WHERE i.project_id = :project AND EXISTS (SELECT 1 FROM comments c WHERE c.issue_id = i.id)", [0, 10]),
        ("JOIN comments c ON c.issue_id = i.id WHERE i.project_id = :project", [0, 10]),
    ] {
        let comment_count = "(SELECT count(*) FROM comments d WHERE d.issue_id = i.id)";
        let sql = format!("SELECT i.id, {comment_count} FROM issues i {clauses} ORDER BY i.id LIMIT 2");
        assert_eq!(check_constant_cost(&sql, &[1]), expected, "{sql}");
    }
}

const PAGE: &str = "SELECT id FROM issues WHERE project_id = :project AND id < :id ORDER BY id DESC LIMIT 10";

#[test]
fn refill_a_page_after_its_rows_are_deleted() {
    let mut project = Project::new(PAGE, 20_000);
    let view = project.open_view(&[1, 20_000]);
    project.run();
    for end in (19_000..=20_000).rev().step_by(7) {
        project.change_issues(end - 7..end, false);
        assert!(project.run() < 100);
        assert_eq!(project.list_first_column(view), Vec::from_iter((end - 17..end - 7).rev()));
    }
}

#[test]
fn visit_only_the_pages_that_a_change_falls_into() {
    let measure_work = |view_count: i64| {
        let mut project = Project::new(PAGE, 20_000);
        (1..=view_count).for_each(|page| _ = project.open_view(&[1, page * 20]));
        project.run();
        project.change_issues(15..16, false);
        project.change_issues(20_000..20_100, true);
        project.run()
    };
    assert_eq!(measure_work(900), measure_work(3));
}

#[test]
fn read_pages_again_instead_of_replaying_a_large_transaction_to_each() {
    let mut project = Project::new(PAGE, 1000);
    let views: Vec<_> = (0..100).map(|index| project.open_view(&[1, 1_000_000 + index])).collect();
    project.run();
    project.change_issues(1000..31_000, true);
    let work = project.run();
    assert!(work < 5 * 30_000, "{work}");
    assert_eq!(project.list_first_column(views[99]), Vec::from_iter((30_990..31_000).rev()));
}

#[test]
fn route_a_large_update_of_unfiltered_columns_only_to_the_searches_that_hold_its_rows() {
    let search =
        "SELECT priority FROM issues WHERE project_id = :project AND id % 5000 = :remainder ORDER BY id LIMIT 10";
    let mut project = Project::new(search, 10_000);
    let views: Vec<_> = (0..100).map(|remainder| project.open_view(&[1, remainder])).collect();
    project.run();
    let encode =
        |id: i64| encode_row([id.into(), 1.into(), 1.into(), Datum::Null, "open".into(), id.into(), "".into()]);
    project.apply_record("issues", (0..10_000).rev().map(|id| (id, Some(encode(id)))));
    let work = project.run();
    assert!(work < 3 * 10_000, "{work}");
    assert_eq!(project.list_first_column(views[99]), [99, 5099]);
}

#[test]
fn route_a_change_only_to_the_searches_whose_text_it_may_contain() {
    let sql = "SELECT id FROM issues WHERE project_id = :project
               AND (title ILIKE '%Item ' || :number::bigint || '.%' OR status LIKE :number::bigint || '%') ORDER BY id LIMIT 10";
    let [few_work, many_work] = [50, 500].map(|search_count| {
        let mut project = Project::new(sql, 100);
        let views = Vec::from_iter((100..100 + search_count).map(|number| project.open_view(&[1, number])));
        project.run();
        for id in 1000..1050 {
            let title = format!("Fix ITEM {}.", id - 900);
            let row = [id.into(), 1.into(), 1.into(), Datum::Null, "open".into(), 0.into(), title.as_str().into()];
            project.apply_record("issues", [(id, Some(encode_row(row)))]);
        }
        let work = project.run();
        assert_eq!(project.list_first_column(views[49]), [1049]);
        work
    });
    assert!(many_work < 2 * few_work && many_work < 50 * 50, "{many_work} against {few_work}");
}

#[test]
fn share_one_read_among_searches_that_start_together() {
    let sql = "SELECT id FROM issues WHERE project_id = :project AND title ILIKE '%item ' || :number::bigint ORDER BY id LIMIT 10";
    let [single_work, batch_work] = [1, 32].map(|search_count| {
        let mut project = Project::new(sql, 5000);
        (0..search_count).for_each(|number| _ = project.open_view(&[1, number]));
        project.run()
    });
    assert!(batch_work < 3 * single_work, "{batch_work} against {single_work}");
}

#[test]
fn compute_a_page_again_instead_of_feeding_it_a_far_larger_transaction() {
    let sql = "-- name: main\nSELECT id FROM issues WHERE team_id = :team ORDER BY id DESC LIMIT 2;";
    let mut fixture = Fixture::new(compile_application(sql), Limits { shared_work_max: 100, ..Limits::default() });
    let view = fixture.subscribe("main", "team=1");
    fixture.commit(&(0..2000).map(|id| format!("put issues {id} 1;")).collect::<String>());
    let work = fixture.dataflow.get_processed_row_count(fixture.subscriptions[&view].query.fingerprint);
    assert!(work < 100, "{work}");
    assert_eq!(fixture.format_result(view), "1999; 1998");
}

#[test]
fn read_a_past_page_without_reading_its_key() {
    let mut project = Project::new(PAGE, 40_000);
    (0..20).for_each(|record| project.change_issues(39_999 - record..40_000 - record, false));
    let (parameters, fingerprint) = (encode_row([1.into(), 50_000.into()]), project.query.fingerprint);
    let plan = PlanId { fingerprint, partition: project.query.get_partition(&parameters) };
    let rows = evaluate_in_memory(&mut project.dataflow, plan, &parameters, Version::INITIAL.position + 5);
    assert_eq!(rows.iter_inserted().next().unwrap().1.get(0).as_integer(), Some(39_994));
    assert!(project.dataflow.get_processed_row_count(fingerprint) < 200);
}

#[test]
fn read_a_large_key_in_bounded_steps_and_count_it_beyond_the_row_limit() {
    for (sql, expected) in [
        ("SELECT count(*) FROM issues WHERE project_id = :project", &[40_000][..]),
        ("SELECT count(*) FROM issues WHERE project_id = :project GROUP BY status ORDER BY 1", &[40, 39_960]),
        ("SELECT id FROM issues WHERE project_id = :project AND title LIKE '%absent%' ORDER BY id LIMIT 5", &[]),
        (
            "SELECT (SELECT count(*) FROM issues i WHERE i.project_id = c.id) FROM comments c WHERE c.id = :id",
            &[40_000],
        ),
        ("SELECT count(*) FROM issues i JOIN comments c ON c.team_id = i.project_id WHERE i.id = :id", &[4000]),
    ] {
        let mut project = Project::new(sql, 40_000);
        let view = project.open_view(&[1]);
        project.run();
        assert_eq!(project.list_first_column(view), expected, "{sql}");
        assert!(project.step_work_max < 1000, "{sql}: {}", project.step_work_max);
    }
}

#[test]
fn build_the_index_of_a_new_query_in_bounded_steps() {
    let columns = "-- name: columns\nSELECT id, project_id FROM issues;";
    let mut project = Project::new("SELECT id, project_id FROM issues", 20_000);
    project.application = compile_application(&format!("-- name: main\n{PAGE};\n{columns}"));
    project.query = project.application.list_queries()[0].clone();
    project.dataflow.set_application(project.application.clone());
    let view = project.open_view(&[1, 30_000]);
    assert!(project.dataflow.step(&|_| Frontier::after(project.version), 5000, &mut |_, _| {}));
    project.change_issues(10..20_005, true);
    project.change_issues(19_995..20_003, false);
    project.run();
    assert_eq!(project.list_first_column(view)[..3], [20_004, 20_003, 19_994]);
    assert!(project.step_work_max < 1000, "{}", project.step_work_max);
}

/// Comment 10 has `team_id` 1 and `issue_id` 100. As a parent it stands for the project, whose id is also 1.
const PARENT_JOIN: &str = "comments p JOIN issues i ON i.project_id = p.team_id";

#[test]
fn limit_the_table_that_orders_a_join() {
    for (clauses, expected) in [
        (format!("{PARENT_JOIN} WHERE p.id = :n ORDER BY i.id LIMIT 2"), [0, 1]),
        (format!("{PARENT_JOIN} WHERE p.id = :n AND i.id > 2000 + :n ORDER BY i.id LIMIT 2 OFFSET :n"), [2021, 2022]),
        (format!("{PARENT_JOIN} WHERE p.id = ANY(ARRAY[:n::bigint, 11]) ORDER BY i.id LIMIT 2 OFFSET 1"), [0, 1]),
        (format!("{PARENT_JOIN} WHERE p.id IN (:n, 11) ORDER BY p.id, i.id LIMIT 2"), [0, 1]),
        (
            format!("{PARENT_JOIN} JOIN comments c ON c.id = i.id - 5 WHERE p.id IN (:n, 11) ORDER BY i.id LIMIT 2"),
            [5, 5],
        ),
        (
            "comments p LEFT JOIN issues i ON i.project_id = p.team_id WHERE p.id = :n ORDER BY i.id LIMIT 2".into(),
            [0, 1],
        ),
        (
            "issues i WHERE project_id IN (SELECT team_id FROM comments WHERE id = :n) ORDER BY id LIMIT 2".into(),
            [0, 1],
        ),
        ("issues i WHERE EXISTS (SELECT 1 FROM comments WHERE id = :n) ORDER BY priority, id LIMIT 2".into(), [0, 5]),
        ("comments c JOIN issues i ON i.id = c.issue_id ORDER BY i.id LIMIT 2 OFFSET :n - 10".into(), [0, 10]),
    ] {
        let sql = format!("SELECT i.id FROM {clauses}");
        assert_eq!(check_constant_cost(&sql, &[10]), expected, "{sql}");
    }
}

#[test]
fn limit_each_lookup_and_each_branch_of_a_union() {
    for (sql, expected) in [
        ("SELECT id FROM issues WHERE priority IN (:n, 4) ORDER BY id LIMIT 3", [3, 4, 8]),
        ("SELECT id FROM issues WHERE priority = :n OR project_id = :n ORDER BY id LIMIT 3", [3, 8, 13]),
        ("SELECT priority FROM issues WHERE priority = :n OR project_id = :n - 2 ORDER BY 1 LIMIT 3", [0, 0, 0]),
        (
            "SELECT i.id FROM issues i JOIN comments c ON c.id = i.id - 5
             WHERE i.priority = :n OR i.project_id = :n ORDER BY i.id LIMIT 3",
            [8, 13, 18],
        ),
        (
            "SELECT id FROM issues WHERE priority = :n UNION ALL SELECT issue_id FROM comments ORDER BY 1 LIMIT 3",
            [0, 3, 8],
        ),
    ] {
        assert_eq!(check_constant_cost(sql, &[3]), expected, "{sql}");
    }
}

#[test]
fn limit_the_groups_of_a_primary_key() {
    for join in ["JOIN", "LEFT JOIN"] {
        let source = format!("issues i {join} comments c ON c.issue_id = i.id WHERE i.project_id = :project");
        let sql = format!("SELECT count(c.id) FROM {source} GROUP BY i.id ORDER BY i.id LIMIT 1");
        assert_eq!(check_constant_cost(&sql, &[1]), [1], "{sql}");
    }
}

#[test]
fn index_an_order_by_an_expression_that_can_fail() {
    for (order, expected) in
        [("lower(title) DESC", [6, 13]), ("-priority", [4, 9]), ("status || title DESC", [1000, 8000])]
    {
        let sql =
            format!("SELECT id FROM issues WHERE project_id = :project AND id < 9000 ORDER BY {order}, id LIMIT 2");
        assert_eq!(check_constant_cost(&sql, &[1]), expected, "{sql}");
    }
}

#[test]
fn look_up_the_value_of_an_optional_filter() {
    let sql = "SELECT id FROM issues WHERE project_id = 1 AND (nullif(:user::bigint, 0) IS NULL OR assignee_id = nullif(:user, 0))
               AND (nullif(:priority::bigint, 0) IS NULL OR priority = nullif(:priority, 0)) ORDER BY id LIMIT 2";
    for (arguments, expected) in [([0, 0], &[0, 1][..]), ([0, 3], &[3, 8]), ([0, 9], &[]), ([7, 3], &[])] {
        assert_eq!(check_constant_cost(sql, &arguments), expected, "{arguments:?}");
    }
}

#[test]
fn use_a_scalar_subquery_as_a_key_or_bound() {
    let subquery = "(SELECT id FROM comments WHERE issue_id = :n)";
    assert_eq!(check_constant_cost(&format!("SELECT id FROM comments WHERE issue_id = {subquery}"), &[100]), [1]);
    let page = format!("SELECT id FROM issues WHERE id > coalesce({subquery}, 0) ORDER BY id LIMIT 2");
    assert_eq!(check_constant_cost(&page, &[3990]), [400, 401]);
}

#[test]
fn read_one_row_for_min_max_and_exists() {
    let issues = "FROM issues i WHERE i.project_id = :project";
    let children = "FROM issues i WHERE i.project_id = p.team_id";
    for (sql, expected) in [
        (format!("SELECT max(id) {issues}"), &[39_999][..]),
        (format!("SELECT max(priority) - min(id) FILTER (WHERE priority > 2) {issues}"), &[1]),
        (format!("SELECT (SELECT max(priority) {children}) FROM comments p WHERE id = :n"), &[4]),
        (format!("SELECT max(i.id) FROM {PARENT_JOIN} WHERE p.id = :n"), &[39_999]),
        (format!("SELECT max(i.id) FROM {PARENT_JOIN} WHERE p.id = :n GROUP BY p.id"), &[39_999]),
        (format!("SELECT 7 WHERE EXISTS (SELECT 1 {issues})"), &[7]),
        (format!("SELECT id FROM comments p WHERE id = :n AND EXISTS (SELECT 1 {children})"), &[1]),
        (format!("SELECT id FROM comments p WHERE id = :n AND NOT EXISTS (SELECT 1 {children})"), &[]),
    ] {
        assert_eq!(check_constant_cost(&sql, &[1]), expected, "{sql}");
    }
}

#[test]
fn update_a_parent_without_regrouping_its_children() {
    let left_join = "comments p LEFT JOIN issues i ON i.project_id = p.team_id WHERE p.id = :n";
    let parent_lookup = "issues i LEFT JOIN comments p ON p.id = i.project_id WHERE i.project_id = :n";
    for (sql, expected) in [
        (format!("SELECT count(*), p.issue_id FROM {PARENT_JOIN} WHERE p.id IN (:n, 2) GROUP BY 2"), &[40_000; 2][..]),
        (format!("SELECT sum(i.priority) FROM {parent_lookup} GROUP BY p.issue_id"), &[80_000]),
        (format!("SELECT count(i.id) FROM {left_join} GROUP BY p.issue_id, i.status ORDER BY 1"), &[40, 39_960]),
        (format!("SELECT count(*) FROM {PARENT_JOIN} WHERE p.id = :n AND p.issue_id < 50"), &[0]),
    ] {
        let mut project = Project::new(&sql, 40_000);
        let view = project.open_view(&[1]);
        project.run();
        project.apply_record("comments", [(1, Some(encode_row([1.into(), 1.into(), 77.into()])))]);
        let work = project.run();
        assert!(work < 100, "{sql}: {work}");
        assert_eq!(project.list_first_column(view), expected, "{sql}");
    }
}

#[test]
fn keep_only_the_matches_of_pages_with_a_range_on_another_column() {
    let sql = "SELECT id FROM issues WHERE project_id = 1 AND id >= :bound ORDER BY priority, title LIMIT 10";
    let [small, large] = [4000, 40_000].map(|issue_count| {
        let mut project = Project::new(sql, issue_count);
        (0..100).for_each(|index| _ = project.open_view(&[index * issue_count / 200]));
        let read_work = project.run();
        project.change_issues(issue_count..issue_count + 100, true);
        (read_work, project.run(), project.dataflow.get_statistics().intermediate_row_count)
    });
    assert!(large.0 < 100 * 100 && large.1 <= small.1 && large.2 == 100 * 10, "{small:?} against {large:?}");
}

#[test]
fn read_only_the_range_that_a_scan_without_a_limit_selects() {
    let issues = "FROM issues WHERE project_id = 1";
    let later_issues = "FROM issues i WHERE i.project_id = p.team_id AND i.id > p.issue_id";
    for (sql, expected) in [
        (format!("SELECT id {issues} AND id BETWEEN :n AND :n + 1 ORDER BY id"), &[300, 301][..]),
        (format!("SELECT count(*) {issues} AND (:n::bigint IS NULL OR id < :n) AND title LIKE '%3'"), &[43]),
        (
            format!("SELECT (SELECT count(*) {later_issues} AND i.id <= p.issue_id + 9) FROM comments p WHERE id = :n"),
            &[9],
        ),
        (format!("SELECT id FROM comments p WHERE id = :n AND EXISTS (SELECT 1 {later_issues} * 1000)"), &[]),
    ] {
        assert_eq!(check_constant_cost(&sql, &[300]), expected, "{sql}");
    }
}

#[test]
fn index_each_order_that_a_parameter_selects() {
    let sql = "SELECT id FROM issues WHERE project_id = 1
               ORDER BY CASE WHEN :order = 1 THEN priority END DESC, CASE :order WHEN 2 THEN title END DESC, id LIMIT 2";
    for (order, expected) in [(1, [4, 9]), (2, [6, 13]), (3, [0, 1])] {
        assert_eq!(check_constant_cost(sql, &[order]), expected, "order {order}");
    }
}

#[test]
fn keep_a_joined_page_small_through_large_transactions() {
    let sql = format!("SELECT i.id FROM {PARENT_JOIN} WHERE p.id IN (:n, 11) ORDER BY i.id DESC LIMIT 4");
    let mut project = Project::new(&sql, 1000);
    let view = project.open_view(&[10]);
    project.run();
    project.change_issues(1000..31_000, true);
    project.run();
    assert_eq!(project.list_first_column(view), [30_999, 30_999, 30_998, 30_998]);
    project.change_issues(500..31_000, false);
    project.run();
    assert_eq!(project.list_first_column(view), [499, 499, 498, 498]);
    assert!(project.step_work_max < 1000, "{}", project.step_work_max);
}

#[test]
fn count_the_length_of_a_pattern_as_work() {
    let sql = "SELECT id FROM issues WHERE title LIKE :pattern ORDER BY id LIMIT 5";
    let [short, long] = [10, 12_800].map(|length| {
        let mut project = Project::new(sql, 1000);
        let parameters = encode_row(["x".repeat(length).as_str().into()]);
        let plan =
            PlanId { fingerprint: project.query.fingerprint, partition: project.query.get_partition(&parameters) };
        project.dataflow.create_view(plan, &parameters, &"".into()).unwrap();
        let sink = &mut |_, _: ViewEvent<'_>| {};
        (0..).take_while(|_| project.dataflow.step(&|_| Frontier::after(project.version), 1, sink)).count()
    });
    assert!(long > 20 * short, "{short} steps against {long}");
}

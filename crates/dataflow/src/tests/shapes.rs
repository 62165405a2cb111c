//! Declared filters and orders.

use super::pages::Project;

const SQL: &str = "-- filter: status = i.status
    -- filter: priority = i.priority
    -- filter: title = i.title
    -- filter: comment = EXISTS (SELECT FROM comments c WHERE c.issue_id = i.id AND c.id = :value)
    -- filter: team = EXISTS (SELECT FROM comments c WHERE c.issue_id = i.id AND c.team_id = :value)
    -- order: priority = i.priority
    -- order: title = i.title
    SELECT id FROM issues i WHERE project_id = 1 AND :filter ORDER BY :order, id LIMIT 2";

#[test]
fn read_a_page_by_its_order_or_by_a_selective_filter() {
    let cases = [
        ("{}", &[0, 1][..]),
        (r#"{"order": [{"priority": "desc"}]}"#, &[4, 9]),
        (r#"{"order": [{"title": "asc"}], "filter": {"not": {"priority": {"in": [0, 2]}}}}"#, &[14, 21]),
        (r#"{"filter": {"status": {"eq": "open"}}}"#, &[0, 1000]),
        (r#"{"filter": {"status": {"in": ["open", "none"]}, "title": {"ilike": "%6"}}}"#, &[1000, 8000]),
        (r#"{"filter": {"status": {"eq": "done"}, "priority": {"gt": 2}}}"#, &[3, 4]),
        (r#"{"filter": {"team": 2}, "order": [{"priority": "desc"}]}"#, &[]),
        (r#"{"filter": {"comment": 300}, "order": [{"title": "desc"}, {"priority": "asc"}]}"#, &[3000]),
    ];
    let mut projects = [10_000, 40_000].map(|issue_count| Project::new(SQL, issue_count));
    for (params, expected) in cases {
        let [small, large] = projects.each_mut().map(|project| {
            let view = project.open_view_with_json(params);
            let work = project.run();
            assert_eq!(project.list_first_column(view), expected, "{params}");
            work
        });
        assert!(large <= small + small / 2 && small < 1000, "{params}: {small} rows against {large}");
    }
}

#[test]
fn share_a_view_between_equal_filters_in_any_notation() {
    let mut project = Project::new(SQL, 10);
    let views = [
        r#"{"filter": {"priority": {"gt": 1, "lt": 4}, "or": [{"comment": 1}, {"comment": 2}]}, "order": []}"#,
        r#"{"filter": {"and": [{"or": [{"comment": "2"}, {"and": [{"comment": "1"}]}]}, {"priority": {"lt": 4}}, {"priority": {"gt": 1}}]}}"#,
    ];
    assert_eq!(project.open_view_with_json(views[0]), project.open_view_with_json(views[1]));
}

#[test]
fn maintain_more_shapes_than_the_cache_retains() {
    let mut project = Project::new(SQL, 10);
    let mut open_shape = |number: usize| {
        let false_tests = r#", {"title": {"is_null": true}}"#.repeat(number / 20)
            + &r#", {"priority": {"lt": 0}}"#.repeat(number % 20);
        let filter = format!(r#"{{"or": [{{"priority": {{"eq": 2}}}}{false_tests}]}}"#);
        project.open_view_with_json(&format!(r#"{{"filter": {filter}}}"#))
    };
    let views = Vec::from_iter((0..300).map(&mut open_shape));
    project.run();
    project.change_issues(2..3, false);
    project.run();
    views.into_iter().for_each(|view| assert_eq!(project.list_first_column(view), [7]));
}

#[test]
#[should_panic(expected = "TOOL16: no deployed index serves two declared orders over a FULL JOIN")]
fn serve_two_declared_orders_over_a_full_join() {
    let sql = "-- order: priority = i.priority
        -- order: title = i.title
        -- order: team = c.team_id
        SELECT i.id, c.team_id FROM issues i FULL JOIN comments c ON c.issue_id = i.id
        WHERE i.project_id = :project_id ORDER BY :order, i.id LIMIT 50";
    let mut project = Project::new(sql, 10);
    project.open_view_with_json(r#"{"project_id": 1, "order": [{"priority": "desc"}]}"#);
    let view = project.try_open_view(r#"{"project_id": 1, "order": [{"priority": "desc"}, {"title": "asc"}]}"#);
    assert!(view.is_ok(), "TOOL16: no deployed index serves two declared orders over a FULL JOIN: {view:?}");
}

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

/// Returns each order by one or two of `names`, and those by three that start with the first.
fn list_orders(names: &[&'static str]) -> Vec<Vec<(&'static str, &'static str)>> {
    let mut orders = vec![Vec::new()];
    for length in 0..3 {
        for order in orders.clone().into_iter().filter(|order: &Vec<(&str, &str)>| order.len() == length) {
            let unused_names = names.iter().filter(|name| order.iter().all(|(used_name, _)| used_name != *name));
            let keys = unused_names.flat_map(|name| [(*name, "asc"), (*name, "desc")]);
            orders
                .extend(keys.filter(|_| length < 2 || order[0].0 == names[0]).map(|key| [&order[..], &[key]].concat()));
        }
    }
    orders
}

#[test]
fn serve_every_declared_order_over_outer_joins_and_unions() {
    let sources = [
        "issues i FULL JOIN comments c ON c.issue_id = i.id",
        "issues i LEFT JOIN comments c ON c.issue_id = i.id",
        "issues i JOIN comments c ON c.issue_id = i.id",
        "comments c RIGHT JOIN issues i ON c.issue_id = i.id",
        "(SELECT * FROM issues WHERE priority < 2 UNION ALL SELECT * FROM issues WHERE priority > 2) i
         LEFT JOIN comments c ON c.issue_id = i.id",
    ];
    let fields = [("priority", "i.priority"), ("title", "i.title"), ("team", "c.team_id"), ("comment", "c.id")];
    let filters = [
        ("{}", "true"),
        (r#"{"status": {"eq": "done"}}"#, "i.status = 'done'"),
        (r#"{"team": {"eq": 1}}"#, "c.team_id + 0 = 1"),
    ];
    let declarations = String::from_iter(fields.map(|(name, column)| format!("-- order: {name} = {column}\n")));
    for source in sources {
        let format_query = |filter: &str, order: &str| {
            format!("SELECT i.id FROM {source} WHERE i.project_id = 1 AND {filter} ORDER BY {order} i.id LIMIT 5")
        };
        let query = format_query(":filter", ":order,");
        let sql = format!("-- filter: status = i.status\n-- filter: team = c.team_id\n{declarations}{query}");
        let mut project = Project::new(&sql, 40);
        for (order, (filter_json, filter_sql)) in
            list_orders(&fields.map(|(name, _)| name)).iter().flat_map(|order| filters.map(|it| (order, it)))
        {
            let keys = Vec::from_iter(order.iter().map(|(name, direction)| format!(r#"{{"{name}": "{direction}"}}"#)));
            let params = format!(r#"{{"filter": {filter_json}, "order": [{}]}}"#, keys.join(","));
            let view = project.try_open_view(&params).unwrap_or_else(|error| panic!("{source}: {params}: {error}"));
            project.run();
            let find_column = |name| fields.iter().find(|field| field.0 == name).unwrap().1;
            let order_sql =
                String::from_iter(order.iter().map(|(name, direction)| format!("{} {direction},", find_column(*name))));
            let mut fixed_project = Project::new(&format_query(filter_sql, &order_sql), 40);
            let fixed_view = fixed_project.open_view(&[]);
            fixed_project.run();
            assert_eq!(
                project.list_first_column(view),
                fixed_project.list_first_column(fixed_view),
                "{source}: {params}"
            );
        }
    }
}

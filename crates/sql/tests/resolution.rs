//! Consequences of type resolution that a comparison with PostgreSQL's results cannot show.

use livejoin_sql::{Application, ApplicationSource};

const SCHEMA: &str = "
    CREATE TABLE issues (id bigint PRIMARY KEY, assignee_id bigint, value text, due_on date, created_at timestamptz);
    CREATE TABLE users (id integer PRIMARY KEY);";

fn compile_statement(statement: &str) -> Application {
    let queries_sql = format!("-- name: result\n{statement}");
    let source = ApplicationSource { schema_sql: SCHEMA.to_owned(), queries_sql, config_toml: None };
    Application::compile(&source, None).unwrap_or_else(|error| panic!("{statement}: {error}"))
}

#[test]
fn look_up_each_item_of_an_in_list() {
    for items in
        ["i.assignee_id, 1, 2", "i.assignee_id, NULL", "i.assignee_id, :a, :b", "i.assignee_id, i.value::bigint"]
    {
        let application =
            compile_statement(&format!("SELECT u.id FROM issues i JOIN users u ON u.id IN ({items}) WHERE i.id = :id"));
        let explanation = application.get_query("result").unwrap().explain(application.get_schema());
        assert!(explanation.contains("Scan users u by id ="), "{explanation}");
    }
}

#[test]
fn infer_parameter_types_that_postgres_cannot_determine() {
    for (statement, expected) in [
        ("SELECT json_build_object('id', :id) FROM issues WHERE id = :id::bigint", "bigint"),
        ("SELECT concat('#', :id) FROM issues WHERE id = :id::bigint", "bigint"),
        ("SELECT to_jsonb(:id) FROM issues WHERE id = :id::bigint", "bigint"),
        ("SELECT to_json(ROW(:id, 1)) FROM issues WHERE id = :id::bigint", "bigint"),
        ("SELECT json_agg(:id) FROM issues WHERE id = :id::bigint", "bigint"),
        ("SELECT cardinality(:ids) FROM issues WHERE id = ANY(:ids::bigint[])", "bigint[]"),
        ("SELECT '#' || :id FROM issues WHERE id = :id::bigint", "text"),
        ("SELECT concat(:label), id > :id FROM issues WHERE :id > 0", "text, bigint"),
        ("SELECT id FROM issues WHERE :day IN ('2024-01-01', due_on)", "date"),
        ("SELECT id FROM issues WHERE :id IN (0, assignee_id)", "bigint"),
    ] {
        let application = compile_statement(statement);
        let plan = &application.get_query("result").unwrap().plan;
        let types = plan.variables[..plan.parameters.len()].iter().map(|parameter| parameter.data_type.to_string());
        assert_eq!(Vec::from_iter(types).join(", "), expected, "{statement}");
    }
}

#[test]
fn read_a_range_with_fallible_bounds_before_another_join() {
    let application = compile_statement(
        "SELECT other.id FROM issues i
         JOIN issues other ON other.created_at BETWEEN i.created_at - interval '1 hour' AND i.created_at + interval '1 hour'
         JOIN users u ON u.id = other.assignee_id + 1 WHERE i.id = :id",
    );
    let explanation = application.get_query("result").unwrap().explain(application.get_schema());
    assert!(explanation.contains("RangeScan issues other"), "{explanation}");
}

#[test]
fn keep_the_stored_table_of_each_schema_in_any_order_of_declarations() {
    let compile_schemas = |schema_names: &[&str], previous: Option<&Application>| {
        let declare_table = |name| format!("SET search_path TO {name}; CREATE TABLE issues (id int PRIMARY KEY);");
        let schema_sql = schema_names.iter().map(declare_table).collect();
        Application::compile(&ApplicationSource { schema_sql, queries_sql: String::new(), config_toml: None }, previous)
            .unwrap()
    };
    let find_table = |application: &Application, schema_name: &str| {
        let schema = application.get_schema();
        let name = schema.names.as_ref().unwrap().find_table(&[schema_name.to_owned(), "issues".to_owned()]).unwrap();
        (name.key.clone(), schema.find_table(&name.key).unwrap().id)
    };
    let first = compile_schemas(&["public"], None);
    let second = compile_schemas(&["archive", "public"], Some(&first));
    assert_eq!(find_table(&second, "public"), find_table(&first, "public"));
    assert_ne!(find_table(&second, "archive").1, find_table(&first, "public").1);
    for schema_names in [&["public", "archive"][..], &["archive", "public"], &["archive"], &["public"]] {
        let third = compile_schemas(schema_names, Some(&second));
        schema_names.iter().for_each(|name| assert_eq!(find_table(&third, name), find_table(&second, name)));
    }
}

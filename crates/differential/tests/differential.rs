//! `LIVEJOIN_TEST_SEED` selects the first seed, and `LIVEJOIN_TEST_SCALE` multiplies the number of scenarios.

use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use livejoin_differential::{
    Arguments, QueryCase, Random, Report, Scenario, generate_arguments, generate_function_scenario,
    generate_hierarchy_scenario, generate_policy_scenario, generate_scenario, generate_time_scenario,
    generate_transactions, run_scenario,
};
use livejoin_sql::{Application, ApplicationSource, CompileError};
use livejoin_test_postgres::TestPostgres;

const QUERIES_PER_SCENARIO: usize = 50;
const THREAD_COUNT_MAX: usize = 8;

static SERVER: LazyLock<TestPostgres> = LazyLock::new(TestPostgres::start);

fn read_number(variable: &str) -> u64 {
    std::env::var(variable).map_or(1, |text| text.parse().unwrap_or_else(|_| panic!("{variable} is not a number")))
}

fn run_scenarios(scenario_count: u64, create_scenario: impl Fn(u64) -> Scenario + Sync) -> Report {
    run_scenarios_on(&SERVER, scenario_count, create_scenario)
}

fn run_scenarios_on(
    server: &TestPostgres,
    scenario_count: u64,
    create_scenario: impl Fn(u64) -> Scenario + Sync,
) -> Report {
    let first_seed = read_number("LIVEJOIN_TEST_SEED");
    let (next_seed, end_seed) =
        (AtomicU64::new(first_seed), first_seed + scenario_count * read_number("LIVEJOIN_TEST_SCALE"));
    let run_worker = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        let reports =
            seeds.take_while(|&seed| seed < end_seed).map(|seed| run_scenario(server, &create_scenario(seed)));
        reports.fold(Report::default(), Report::merge_report)
    };
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(THREAD_COUNT_MAX);
    let report = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_worker)).collect();
        workers.into_iter().map(|worker| worker.join().unwrap()).fold(Report::default(), Report::merge_report)
    });
    println!("{report}");
    report.assert_no_failures();
    report
}

#[test]
fn match_postgres_on_generated_queries() {
    let report = run_scenarios(60, |seed| generate_scenario(seed, QUERIES_PER_SCENARIO));
    assert!(report.compared_query_count * 2 > report.query_count, "too many queries are refused or discarded");
    assert!(report.non_empty_result_count * 2 > report.result_count, "too many results are empty");
    assert!(report.changed_result_count * 3 > report.result_count, "too few results change");
}

#[test]
fn match_postgres_through_routings_while_parents_move() {
    let report = run_scenarios(24, |seed| generate_hierarchy_scenario(seed, QUERIES_PER_SCENARIO));
    assert!(report.compared_query_count * 2 > report.query_count, "too many queries are refused or discarded");
    assert!(report.parent_routed_query_count * 2 > report.compared_query_count, "too few queries follow a parent");
    assert!(report.fan_out_query_count * 4 > report.compared_query_count, "too few queries follow referrers");
}

#[test]
fn match_postgres_on_calls_of_generated_functions() {
    let report = run_scenarios(12, |seed| generate_function_scenario(seed, QUERIES_PER_SCENARIO));
    assert_eq!(report.compared_query_count, report.query_count);
    assert!(report.non_empty_result_count * 2 > report.result_count, "too many results are empty");
}

#[test]
fn match_postgres_under_generated_policies() {
    let report = run_scenarios(16, |seed| generate_policy_scenario(seed, QUERIES_PER_SCENARIO));
    assert!(report.compared_query_count * 2 > report.query_count, "too many queries are refused or discarded");
    assert!(report.changed_query_count * 2 > report.compared_query_count, "too few results change");
}

#[test]
fn match_postgres_while_the_time_moves() {
    let report = run_scenarios(24, |seed| generate_time_scenario(seed, QUERIES_PER_SCENARIO));
    assert!(report.compared_query_count * 2 > report.query_count, "too many queries are refused or discarded");
    assert!(report.changed_query_count * 2 > report.compared_query_count, "too few results change");
}

#[test]
fn match_postgres_on_generated_queries_under_each_collation() {
    for (index, name) in (1..).zip(["en_US.utf8", "en-US-x-icu", "tr-x-icu"]) {
        let server = TestPostgres::start_with_collation(name, &[]);
        let report = run_scenarios_on(&server, 12, |seed| Scenario {
            default_collation: Some(name),
            ..generate_scenario(seed + (index << 32), QUERIES_PER_SCENARIO)
        });
        assert!(report.compared_query_count * 2 > report.query_count, "too many queries are refused under {name}");
    }
}

#[test]
fn match_postgres_on_each_query_of_the_tracker() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tracker");
    let source = ApplicationSource::read_directory(&directory).unwrap();
    let application = Application::compile(&source, None).unwrap();
    for (query, text) in application.list_queries().iter().zip(source.queries_sql.split("-- name: ").skip(1)) {
        let sql = text.lines().skip(1).filter(|line| !line.starts_with("--")).collect::<Vec<_>>().join("\n");
        // Most filters of the search are optional, and a row must pass all of them.
        let null_percent = if query.name == "issue_search" { 65 } else { 10 };
        println!("{}", query.name);
        let report = run_scenarios(2, |seed| {
            let random = &mut Random::new(seed);
            let views = (0..30).map(|_| generate_arguments(random, &query.parameters, null_percent)).collect();
            Scenario {
                seed,
                time_zone: (seed % 2 == 0).then_some("America/Los_Angeles"),
                prefers_changing_views: false,
                schema_sql: source.schema_sql.clone(),
                config_toml: source.config_toml.clone(),
                default_collation: None,
                transactions: generate_transactions(random, application.get_schema(), 30, 12),
                queries: vec![QueryCase { sql: sql.clone(), views, ..QueryCase::default() }],
            }
        });
        assert!(report.changed_query_count > 0, "no result of query {} changes", query.name);
    }
}

/// Each paragraph of the file is a comment, a schema, one line per transaction, and a query.
#[test]
fn match_postgres_on_regression_cases() {
    for case in include_str!("regressions.sql").split("\n\n") {
        let lines: Vec<_> = case.lines().filter(|line| !line.starts_with("--")).collect();
        let [schema_sql, transactions @ .., sql] = lines.as_slice() else { panic!("malformed case: {case}") };
        let scenario = Scenario {
            schema_sql: schema_sql.to_string(),
            transactions: transactions.iter().map(|statements| vec![statements.to_string()]).collect(),
            queries: vec![QueryCase { sql: sql.to_string(), views: vec![Arguments::new()], ..QueryCase::default() }],
            ..Scenario::default()
        };
        let report = run_scenario(&SERVER, &scenario);
        report.assert_no_failures();
        assert_eq!(report.compared_query_count, 1, "{case}");
    }
}

/// Generated expressions are fully parenthesized, so they do not test the parser's precedence.
#[test]
fn match_postgres_or_refuse_without_parentheses() {
    let integer_operators = (&["", "- ", "~ "][..], &["+", "-", "*", "%", "^", "&", "|", "#", "<<", "<"][..]);
    let boolean_operators = (&["", "NOT "][..], &["AND", "OR", "<", "IS DISTINCT FROM", "IS NULL =", "IN (p) <"][..]);
    let mut statements = vec![
        "(SELECT id FROM items ORDER BY id LIMIT 2) OFFSET 1".to_owned(),
        "((SELECT id FROM items OFFSET 1)) ORDER BY id DESC".to_owned(),
    ];
    for ((prefixes, operators), [a, b, c]) in
        [(integer_operators, ["a", "b", "c"]), (boolean_operators, ["p", "EXISTS (SELECT 1 WHERE q)", "r"])]
    {
        let operations = operators.iter().flat_map(|operator| prefixes.iter().map(move |prefix| (operator, prefix)));
        for (first, prefix) in operations {
            for second in operators {
                statements.push(format!("SELECT id, {prefix}{a} {first} {b} {second} {c} AS value FROM items"));
                statements.push(format!("SELECT id, {a} {first} {prefix}{b} {second} {c} AS value FROM items"));
            }
        }
    }
    let rows = "(1, 7, 3, 2, true, false, true), (2, 2, 5, 1, false, true, false), (3, 5, 2, 3, false, false, NULL)";
    let create_case = |sql| QueryCase { sql, views: vec![Arguments::new()], ..QueryCase::default() };
    let scenario = Scenario {
        schema_sql: "CREATE TABLE items (id int PRIMARY KEY, a int, b int, c int, p bool, q bool, r bool)".to_owned(),
        transactions: vec![vec![format!("INSERT INTO items VALUES {rows}")]],
        queries: statements.into_iter().map(create_case).collect(),
        ..Scenario::default()
    };
    let mut report = run_scenario(&SERVER, &scenario);
    // livejoin also accepts chains such as `p < q < r`, which PostgreSQL's grammar excludes.
    let accepted_messages = ["needs parentheses", "has its own LIMIT", "only PostgreSQL refuses the query: syntax"];
    report.failures.retain(|failure| accepted_messages.iter().all(|message| !failure.contains(message)));
    report.assert_no_failures();
    assert!(report.compared_query_count * 2 > report.query_count, "too many queries are refused");
}

#[test]
fn load_a_real_dump_and_refuse_only_queries_that_need_unsupported_objects() {
    let server = TestPostgres::start();
    server.connect().batch_execute(include_str!("legacy_schema.sql")).unwrap();
    let schema_sql = server.run_program("pg_dump", &["--schema-only"]);
    let compile_query = |sql: &str| {
        let (schema_sql, queries_sql) = (schema_sql.clone(), format!("-- name: main\n{sql}"));
        let application =
            Application::compile(&ApplicationSource { schema_sql, queries_sql, config_toml: None }, None)?;
        Ok(Application::decode(&application.encode()).unwrap())
    };
    for sql in [
        r#"SELECT a.id, "displayName", is_internal, s.country FROM "Accounts" a JOIN sessions s ON s.account_id = a.id"#,
        r#"SELECT id FROM sessions s WHERE NOT EXISTS (SELECT * FROM "Accounts" WHERE id = s.account_id)"#,
        r#"SELECT name FROM "Accounts" AS a (key, image, name)"#,
        "SELECT key FROM cache",
        r#"SELECT id FROM "Accounts" ORDER BY sorted_name"#,
    ] {
        compile_query(sql).unwrap_or_else(|error: CompileError| panic!("{error}"));
    }
    for (sql, expected_message) in [
        (r#"SELECT * FROM "Accounts""#, r#"column "avatar" of table "Accounts" cannot be used: type "bit varying""#),
        (r#"SELECT (SELECT country FROM "Accounts") FROM sessions"#, r#"type "character""#),
        (r#"SELECT 1 FROM "Accounts" NATURAL JOIN sessions"#, r#"column "country" of table "Accounts" cannot be used"#),
        ("SELECT payload FROM audit.events", r#"table "audit.events" cannot be used: it has no primary key"#),
        ("SELECT reason FROM blocked_hosts", r#"its primary key has column "address", whose type "inet""#),
        ("SELECT name FROM vehicles", "table inheritance is not supported"),
    ] {
        let message = compile_query(sql).map(drop).unwrap_err().message;
        assert!(message.contains(expected_message), "{sql}: {message}");
    }
}

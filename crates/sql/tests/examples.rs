//! Snapshots of the plans of the example applications. `UPDATE_EXPECT=1 cargo test` rewrites them.

use std::path::Path;

use expect_test::{ExpectFile, expect_file};
use livejoin_sql::{Application, ApplicationSource};

fn check_example(name: &str, expected: &ExpectFile) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples").join(name);
    let source = ApplicationSource::read_directory(&directory).unwrap();
    let application = Application::compile(&source, None).unwrap_or_else(|error| panic!("{error}"));
    let queries = application.list_queries();
    assert!(queries.iter().flat_map(|query| query.plan.list_scans()).all(|scan| scan.is_confined));
    assert_eq!(Application::decode(&application.encode()).unwrap().list_queries(), queries);
    let explanations: Vec<String> = queries.iter().map(|query| query.explain(application.get_schema())).collect();
    expected.assert_eq(&explanations.join("\n"));
}

#[test]
fn plan_the_boards_example() {
    check_example("boards", &expect_file!["expected/boards.txt"]);
}

#[test]
fn plan_the_tracker_example() {
    check_example("tracker", &expect_file!["expected/tracker.txt"]);
}

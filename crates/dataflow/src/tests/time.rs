//! What ticks cost. The seeded schedules of `properties` cover their exactness.

use livejoin_data::CLOCK_INPUT;
use livejoin_sql::Application;

use super::fixture::{Fixture, compile_application};

/// `priority` is a Unix time in seconds.
fn create_fixture(sql: &str, priorities: impl Iterator<Item = i64>) -> Fixture {
    let mut fixture = Fixture::from_query(&sql.replace("SECONDS", "extract(epoch FROM now())::integer"));
    let rows = priorities.zip(0..).map(|(priority, id)| format!("put issues {id} 1 {} 7 open {priority};", id % 50));
    fixture.commit(&(rows.collect::<String>() + "tick 0"));
    fixture
}

fn get_work(fixture: &Fixture) -> u64 {
    fixture.dataflow.get_processed_row_count(fixture.application.list_queries()[0].fingerprint)
}

/// Returns the number of instances that a tick wakes, and the rows that they process.
fn measure_tick(fixture: &mut Fixture, seconds: i64) -> (usize, u64) {
    let previous_work = get_work(fixture);
    fixture.database.commit(&format!("tick {seconds}"));
    fixture.deliver_record(CLOCK_INPUT);
    let woken_count = fixture.dataflow.get_active_instance_count();
    fixture.deliver_except(&[]);
    fixture.run_until_idle();
    (woken_count, get_work(fixture) - previous_work)
}

#[test]
fn wake_only_the_views_in_which_a_row_enters_or_expires() {
    let sql = "SELECT id FROM issues WHERE project_id = :project AND priority BETWEEN SECONDS - 5 AND SECONDS";
    let mut fixture = create_fixture(sql, (0..50).map(|index| 10 + 10 * index));
    let views: Vec<_> = (0..50).map(|project| fixture.subscribe("main", &format!("project={project}"))).collect();
    assert_eq!(measure_tick(&mut fixture, 9), (0, 0));

    for (seconds, expected) in [(10, "0"), (16, ""), (15, "0"), (9, "")] {
        let (woken_count, work) = measure_tick(&mut fixture, seconds);
        assert!(woken_count == 1 && work < 30, "{woken_count} instances did {work} work at {seconds}");
        assert_eq!(fixture.format_result(views[0]), expected);
        assert_eq!(measure_tick(&mut fixture, seconds), (0, 0));
    }
}

#[test]
fn read_and_keep_only_a_page_of_a_large_key() {
    for condition in [
        "> SECONDS ORDER BY priority",
        "< SECONDS ORDER BY priority DESC",
        "> SECONDS + 1790000 ORDER BY priority DESC",
    ] {
        let sql = format!("SELECT id FROM issues WHERE team_id = :team AND priority {condition} LIMIT 5");
        let mut fixture = create_fixture(&sql, (-500..500).map(|hour| 3600 * hour + 1));
        fixture.subscribe("main", "team=1");
        let tick_work = measure_tick(&mut fixture, 2).1;
        let row_count = fixture.dataflow.get_statistics().intermediate_row_count;
        assert!(get_work(&fixture) < 300 && tick_work < 100 && row_count < 40, "{sql}: {tick_work}, {row_count}");
    }
}

#[test]
fn update_an_aggregate_without_reading_its_rows_again() {
    let sql = "SELECT count(*) FILTER (WHERE priority < SECONDS) FROM issues WHERE team_id = :team";
    let mut fixture = create_fixture(sql, (-500..500).map(|index| 100 * index));
    let view = fixture.subscribe("main", "team=1");
    let work: u64 = (1..=5).map(|index| measure_tick(&mut fixture, 100 * index).1).sum();
    assert_eq!(fixture.format_result(view), "505");
    assert!(work < 100 && fixture.dataflow.get_statistics().intermediate_row_count < 30, "{work}");
}

#[test]
fn release_the_expired_rows_of_a_short_window() {
    let mut fixture =
        create_fixture("SELECT count(*) FROM issues WHERE team_id = :team AND priority > SECONDS - 10", 0..0);
    let view = fixture.subscribe("main", "team=1");
    (1..300).for_each(|second| fixture.commit(&format!("put issues {second} 1 1 7 open {second}; tick {second}")));
    assert_eq!(fixture.format_result(view), "10");
    assert!(fixture.dataflow.get_statistics().intermediate_row_count < 100);
}

#[test]
fn release_the_expired_rows_that_a_page_has_passed_over() {
    let sql = "SELECT id FROM issues WHERE team_id = :team AND priority > SECONDS ORDER BY priority LIMIT 2";
    let mut fixture = create_fixture(sql, 0..250);
    fixture.subscribe("main", "team=1");
    for second in 1..200 {
        measure_tick(&mut fixture, second);
        let row_count = fixture.dataflow.get_statistics().intermediate_row_count;
        assert!(row_count < 120, "{row_count} rows at {second}");
    }
}

#[test]
fn use_the_initial_time_of_the_application_while_the_clock_has_no_row() {
    let sql =
        "-- name: main\nSELECT id FROM issues WHERE team_id = 1 AND priority < extract(epoch FROM now())::integer;";
    let mut application = Application::clone(&compile_application(sql));
    application.initial_time_us = Some(15_000_000);
    let mut fixture = Fixture::new(application.into(), Default::default());
    fixture.commit("put issues 1 1 1 7 open 10; put issues 2 1 1 7 open 20");
    let view = fixture.subscribe("main", "");
    for (statement, expected_row_count) in [("put issues 3 1 1 7 open 90", 1), ("tick 25", 2), ("tick NULL", 1)] {
        fixture.commit(statement);
        assert_eq!(fixture.format_result(view).matches(char::is_numeric).count(), expected_row_count, "{statement}");
    }
}

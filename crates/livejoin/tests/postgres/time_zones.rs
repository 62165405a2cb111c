//! The database's `TimeZone`, named zones, and the other settings that results depend on.

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application, create_command, write_query};
use crate::database::{Database, query_rows};
use crate::recorder::Recorder;
use crate::setup::{check_refusal, run_check};

const SCHEMA: &str = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, created_at timestamptz, zone text);
    INSERT INTO items VALUES (1, 1, '2024-03-10 07:30Z', 'UTC'), (2, 1, '2024-03-10 10:30Z', 'Asia/Kathmandu'),
        (3, 1, '2024-07-01 22:30Z', 'pdt'), (4, 1, '2424-07-01 22:30Z', 'UTC+3');";

#[test]
fn count_by_the_days_of_the_database_and_follow_each_change_of_its_zone() {
    let query_sql =
        "SELECT created_at::date AS day, count(*), count(*) FILTER (WHERE created_at >= date '2024-03-10') AS late,
        min(created_at)::text AS first, json_agg(created_at + interval '1 day' ORDER BY id)::text AS next
        FROM items GROUP BY 1 ORDER BY 1";
    let database = Database::start(&format!("{SCHEMA} ALTER DATABASE postgres SET TimeZone = 'America/Los_Angeles'"));
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    let mut expected = query_rows(&mut database.server.connect(), query_sql);
    assert_eq!(expected[0][..3], ["2024-03-09", "1", "0"]);
    recorder.wait_for_rows(&cluster, &expected);
    // `CET` is also an abbreviation, which has no daylight saving time.
    for statements in [
        &["ALTER ROLE postgres SET TimeZone = 'CET'"][..],
        &[
            "ALTER ROLE postgres RESET TimeZone; ALTER DATABASE postgres RESET TimeZone",
            "ALTER SYSTEM SET TimeZone = 'AAA-3:30BBB,M3.1.0,M10.5.0'",
            "SELECT pg_reload_conf()",
        ],
    ] {
        statements.iter().for_each(|sql| database.execute(sql));
        let previous = expected;
        expected = cluster.wait_for("the new zone applies", || {
            let rows = query_rows(&mut database.server.connect(), query_sql);
            (rows != previous && !rows[0][3].ends_with("+00")).then_some(rows)
        });
        recorder.wait_for_rows(&cluster, &expected);
    }
    assert_eq!(cluster.list_snapshots().len(), 1, "a change of the zone copies no table");
}

#[test]
fn convert_with_every_zone_of_the_database() {
    let database = Database::start(&format!(
        "{SCHEMA} INSERT INTO items SELECT 10 + row_number() OVER (), 1, instant, name
        FROM pg_timezone_names, unnest('{{1700-07-01, 1944-06-06, 2000-10-10, 2024-03-31 01:30, 2080-02-01, 2999-07-01}}'::timestamptz[]) instant
        WHERE name NOT LIKE 'posix/%'"
    ));
    let query_sql = "SELECT id, (created_at AT TIME ZONE zone)::text AS local_time,
        (created_at AT TIME ZONE 'Europe/Berlin' AT TIME ZONE zone)::text AS instant,
        date_trunc('day', created_at, zone)::text AS midnight FROM items ORDER BY id";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    Recorder::start(&cluster).wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), query_sql));
}

#[test]
fn follow_a_period_of_one_day_that_only_the_zone_of_the_database_has() {
    let database = Database::start(&format!(
        "{SCHEMA} ALTER DATABASE postgres SET TimeZone = 'AAA0BBB,J100/0,J101/1';
        UPDATE items SET created_at = timestamptz '2020-04-10 12:00Z' + id * interval '1 year'"
    ));
    let query_sql = "SELECT created_at::text FROM items ORDER BY id";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    assert_eq!(Recorder::start(&cluster).get_rows(), query_rows(&mut database.server.connect(), query_sql));
}

#[test]
fn compute_a_generated_column_with_a_named_zone() {
    let database = Database::start(&format!(
        "{SCHEMA} ALTER TABLE items ADD day date GENERATED ALWAYS AS ((created_at AT TIME ZONE 'Asia/Tokyo')::date) STORED"
    ));
    let query_sql = "SELECT id, day FROM items ORDER BY id";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    Recorder::start(&cluster).wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), query_sql));
}

#[test]
fn refuse_only_the_queries_that_depend_on_an_unsupported_setting() {
    let database = Database::start(SCHEMA);
    let url = database.server.get_url();
    for (setting, expression) in [
        ("DateStyle = German", "'at ' || created_at"),
        ("IntervalStyle = iso_8601", "json_build_array(created_at - created_at)"),
        ("IntervalStyle = sql_standard", "created_at + interval '-1 day 2 hours'"),
        ("extra_float_digits = 0", "(id / 3.0::float8)::text"),
        ("transform_null_equals = on", "zone = NULL"),
        ("standard_conforming_strings = off", r"zone || '\n'"),
        ("array_nulls = off", "'{a,NULL}'::text[]"),
        ("array_nulls = off", "$${NULL}$$::text[]"),
        ("array_nulls = off", "ARRAY[zone] = E'{NULL}'"),
    ] {
        database.execute(&format!("ALTER DATABASE postgres SET {setting}"));
        let name = setting.split(' ').next().unwrap();
        check_refusal(&format!("SELECT {expression} AS value FROM items"), &url, &format!("the database's {name}"));
    }
    let query_sql = "SELECT to_json(created_at), created_at - created_at AS age, id / 3.0::float8 AS third FROM items";
    let (is_successful, output) = run_check(create_application(query_sql).path(), &url);
    assert!(is_successful, "{output}");
    for zone in ["Europe/Berln", "MSK"] {
        check_refusal(
            &format!("SELECT created_at AT TIME ZONE '{zone}' FROM items"),
            &url,
            "not recognized; use a name",
        );
    }
}

#[test]
fn cast_text_to_an_array_without_array_nulls() {
    let setup_sql = "ALTER DATABASE postgres SET array_nulls = off; UPDATE items SET zone = '{a,Null}'";
    let database = Database::start(&format!("{SCHEMA} {setup_sql}"));
    let query_sql = "SELECT zone::text[] FROM items";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    assert_eq!(Recorder::start(&cluster).get_rows(), query_rows(&mut database.server.connect(), query_sql));
}

/// PostgreSQL 18 changed this result.
#[test]
fn extract_the_quarter_of_a_negative_interval_as_the_database_does() {
    let query_sql = "SELECT extract(quarter FROM id * interval '-4 mons') AS quarter FROM items ORDER BY id";
    let database = Database::start(SCHEMA);
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    Recorder::start(&cluster).wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), query_sql));
}

#[test]
fn show_ranges_that_are_declared_as_text_in_the_zone_of_the_database() {
    let database = Database::start(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, during tstzrange, shifts tstzrange[], spans tstzmultirange);
        INSERT INTO items SELECT id, 1, during, ARRAY[during, NULL], CASE WHEN during IS NOT NULL THEN tstzmultirange(during) END
        FROM unnest(ARRAY['[2024-03-10 07:30Z,2024-03-10 10:30:00.25Z)', '(,1800-01-01Z]', '[0044-03-15 00:00Z BC,infinity)',
            'empty', NULL]::tstzrange[]) WITH ORDINALITY ranges (during, id);
        ALTER DATABASE postgres SET TimeZone = 'America/Los_Angeles'",
    );
    let query_sql = "SELECT items.*, during::text AS cast_text, to_json(during)::text AS json_text,
        (SELECT json_agg(other.during)::text FROM items other WHERE other.id = items.id) AS aggregate FROM items ORDER BY id";
    let schema_sql =
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, during text, shifts text, spans text);";
    let application = create_application(query_sql);
    std::fs::write(application.path().join("schema.sql"), schema_sql).unwrap();
    let cluster = Cluster::spawn(application, &database.server.get_url(), SMALL_CLUSTER);
    cluster.wait_for_manifest();
    let recorder = Recorder::start(&cluster);
    let reference_sql = query_sql.replace("items.*", "id, team_id, during, shifts::text, spans");
    let expected = query_rows(&mut database.server.connect(), &reference_sql);
    assert_eq!(expected[0][2], r#"["2024-03-09 23:30:00-08","2024-03-10 03:30:00.25-07")"#);
    recorder.wait_for_rows(&cluster, &expected);
    database.execute("ALTER DATABASE postgres SET TimeZone = 'Asia/Kathmandu'");
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), &reference_sql));
}

#[test]
fn measure_only_the_new_zone_for_a_deploy_beside_a_computed_zone() {
    let database = Database::start(&format!("{SCHEMA} ALTER ROLE postgres SET log_statement = 'all'"));
    let query_sql = "SELECT (created_at AT TIME ZONE zone)::text AS local FROM items WHERE id < 4 ORDER BY id";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    let count_measurements = || database.server.read_log().matches("\"asia/kathmandu\"").count();
    let initial_count = count_measurements();
    assert!(initial_count > 0);
    let query_sql = query_sql.replace(" FROM", ", (created_at AT TIME ZONE 'Europe/Berlin')::text AS berlin FROM");
    write_query(&cluster.get_path(""), &query_sql);
    assert!(create_command(&cluster.get_path("")).args(["deploy", "--app=."]).output().unwrap().status.success());
    Recorder::start(&cluster).wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), &query_sql));
    assert_eq!(count_measurements(), initial_count);
}

#[test]
fn measure_all_zones_for_a_deploy_on_a_connection_that_the_stream_does_not_wait_for() {
    let database = Database::start(&format!("{SCHEMA} ALTER ROLE postgres SET log_statement = 'all'"));
    database.execute("ALTER SYSTEM SET log_line_prefix = 'application %a: '");
    database.execute("SELECT pg_reload_conf()");
    let cluster = Cluster::start(&database.server.get_url(), "SELECT created_at, zone FROM items", SMALL_CLUSTER);
    write_query(&cluster.get_path(""), "SELECT created_at AT TIME ZONE zone AS local FROM items");
    assert!(create_command(&cluster.get_path("")).args(["deploy", "--app=."]).output().unwrap().status.success());
    let log = database.server.read_log();
    let entries = log.split("\napplication ").filter(|entry| entry.contains("\"asia/kathmandu\""));
    // The coarse measurement, and the complete one.
    assert_eq!(Vec::from_iter(entries.map(|entry| entry.split_once(':').unwrap().0)), ["livejoin-probe"; 2]);
}

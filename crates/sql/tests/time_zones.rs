//! How the database's time zone reaches parameters, fingerprints, plans and the stored application.

use std::sync::Arc;

use livejoin_data::{Row, Schema, ZoneRules};
use livejoin_sql::{Application, ApplicationSource};

const SCHEMA: &str = "CREATE TABLE events (id bigint PRIMARY KEY, created_at timestamptz, zone text);";

fn compile_in_zone(zone_name: &str, statement: &str) -> Application {
    let source = ApplicationSource { schema_sql: SCHEMA.to_owned(), ..ApplicationSource::default() };
    let mut schema = Schema::clone(Application::compile(&source, None).unwrap().get_schema());
    Arc::make_mut(&mut schema.settings).time_zone = ZoneRules::from_library_zone(zone_name).unwrap();
    Application::compile_queries(schema, &format!("-- name: main\n{statement}")).unwrap()
}

#[test]
fn change_only_the_fingerprints_that_depend_on_the_zone() {
    for (expression, expected_change) in [
        ("created_at", false),
        ("created_at AT TIME ZONE 'Europe/Berlin'", false),
        ("created_at - created_at", false),
        ("created_at::date", true),
        ("created_at > '2024-01-01'", true),
        ("created_at > :since", true),
        ("json_agg(created_at)", true),
        ("timestamptz '2024-01-01'::text", true),
    ] {
        let statement = format!("SELECT {expression} AS value FROM events");
        let [utc, tokyo, lima] = ["UTC", "Asia/Tokyo", "America/Lima"]
            .map(|zone_name| compile_in_zone(zone_name, &statement).list_queries()[0].fingerprint);
        assert_eq!([utc != tokyo, tokyo != lima], [expected_change; 2], "{expression}");
    }
}

#[test]
fn read_a_parameter_without_an_offset_as_local_time() {
    let application = compile_in_zone("Asia/Tokyo", "SELECT id FROM events WHERE created_at = ANY(:times)");
    let params = serde_json::from_str(r#"{"times": ["2024-01-01T09:00", "2024-01-01T09:00Z", null]}"#).unwrap();
    let row = application.list_queries()[0].bind_parameters(&params, &Default::default()).unwrap();
    assert_eq!(Row::new(&row).get(0).to_string(), r#"{"2024-01-01 00:00:00+00","2024-01-01 09:00:00+00",NULL}"#);
}

#[test]
fn look_up_an_instant_by_a_date() {
    let application = compile_in_zone("Asia/Tokyo", "SELECT id FROM events WHERE created_at = :day::date");
    let explanation = application.list_queries()[0].explain(application.get_schema());
    assert!(explanation.contains("Scan events by created_at = :day::timestamp with time zone"), "{explanation}");
}

#[test]
fn decode_with_the_stored_rules_instead_of_the_library() {
    let application = compile_in_zone("UTC", "SELECT timestamptz '2024-01-01' AT TIME ZONE 'Asia/Tokyo' AS value");
    let stored = String::from_utf8(application.encode()).unwrap().replace(",32400]", ",36000]");
    let decoded = Application::decode(stored.as_bytes()).unwrap();
    let query = &decoded.list_queries()[0];
    assert!(query.explain(decoded.get_schema()).contains("2024-01-01 10:00:00"));
    assert_ne!(query.fingerprint, application.list_queries()[0].fingerprint);
}

#[test]
fn store_every_zone_only_for_a_computed_name() {
    let get_size = |zone: &str| {
        compile_in_zone("UTC", &format!("SELECT created_at AT TIME ZONE {zone} FROM events")).encode().len()
    };
    let [named_size, computed_size] = ["'Europe/Berlin'", "zone"].map(get_size);
    println!("one zone: {named_size} bytes; all zones: {computed_size} bytes");
    assert!(named_size < 8 << 10 && computed_size < 1 << 20);
}

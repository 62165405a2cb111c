//! Collation derivation, refusals, fingerprints, and nodes whose library differs.

use livejoin_data::{CollationDefinition, ForeignType, Schema, TextCast};
use livejoin_sql::{Application, ApplicationSource, CompileError};

const SCHEMA_SQL: &str = r#"
    CREATE TABLE users (id bigint PRIMARY KEY, name text, code text COLLATE "C", nickname text COLLATE "sv-x-icu",
        login text COLLATE "und-u-ks-level2-x-icu", email text, document jsonb)"#;

/// `login` is nondeterministic, and `email` is `citext`.
fn build_schema(default_collation: &str) -> Schema {
    let source = ApplicationSource { schema_sql: SCHEMA_SQL.into(), ..ApplicationSource::default() };
    let mut schema = Schema::clone(Application::compile(&source, None).unwrap().get_schema());
    schema.collations.default = CollationDefinition::from_system_name(default_collation).unwrap();
    schema.collations.named.get_mut("und-u-ks-level2-x-icu").unwrap().is_nondeterministic = true;
    schema.tables[0].columns[5].foreign_type =
        Some(ForeignType { name: "citext".into(), text_cast: TextCast::Unchanged, is_json_string: true });
    schema
}

fn compile_statement(schema: &Schema, sql: &str) -> Result<Application, CompileError> {
    Application::compile_queries(schema.clone(), &format!("-- name: main\n{sql}"))
}

#[test]
fn refuse_every_comparison_of_a_nondeterministic_or_foreign_column() {
    let schema = build_schema("en_US");
    for template in [
        "SELECT id FROM users WHERE @ = :value",
        "SELECT id FROM users WHERE @ IN ('a', 'b')",
        "SELECT id FROM users WHERE @ = ANY(:values)",
        "SELECT id FROM users WHERE @ IS DISTINCT FROM 'a'",
        "SELECT id FROM users WHERE (id, @) > (1, 'a')",
        "SELECT id FROM users WHERE @ LIKE 'a%'",
        "SELECT id FROM users WHERE @ ILIKE ANY('{a}')",
        "SELECT id FROM users WHERE 'a' IN (SELECT @ FROM users)",
        "SELECT id FROM users WHERE name NOT IN (SELECT @ FROM users)",
        "SELECT id FROM users WHERE (SELECT @ FROM users LIMIT 1) = 'a'",
        "SELECT id FROM users WHERE 'a' = ANY(ARRAY(SELECT @ FROM users))",
        "SELECT id FROM users WHERE coalesce(@, NULL) = 'a'",
        "SELECT id FROM users WHERE ARRAY[@] @> '{a}'",
        "SELECT id FROM users ORDER BY @",
        "SELECT CASE @ WHEN 'a' THEN 1 END FROM users",
        "SELECT nullif(@, 'a') FROM users",
        "SELECT strpos(@, 'a') FROM users",
        "SELECT DISTINCT @ FROM users",
        "SELECT count(*) FROM users GROUP BY @",
        "SELECT count(DISTINCT @) FROM users",
        "SELECT min(@) FROM users",
        "SELECT array_agg(id ORDER BY @) FROM users",
        "SELECT name FROM users UNION SELECT @ FROM users",
        "SELECT 1 FROM (SELECT @ AS v FROM users UNION ALL SELECT NULL) u WHERE v = 'a'",
        "SELECT 1 FROM users a JOIN users b USING (@)",
        "WITH u AS (SELECT @ AS v FROM users) SELECT 1 FROM u JOIN users ON v = name",
    ] {
        for (column, cause) in [("login", "nondeterministic collation"), ("email", "it has type citext")] {
            let sql = template.replace("@>", "\0").replace('@', column).replace('\0', "@>");
            let message = compile_statement(&schema, &sql).map(drop).expect_err(&sql).message;
            assert!(message.contains(cause), "{sql}: {message}");
        }
    }
}

#[test]
fn show_a_nondeterministic_or_foreign_column() {
    let schema = build_schema("en_US");
    for template in [
        "SELECT @, CASE WHEN id > 1 THEN @ END AS masked FROM users WHERE @ IS NOT NULL",
        "SELECT id, @ FROM users GROUP BY id",
        "SELECT json_agg(json_build_object('value', @)), array_agg(@), count(@) FROM users",
        "SELECT @ FROM users UNION ALL SELECT @ FROM users",
        r#"SELECT id FROM users WHERE lower(@) COLLATE "default" = :value ORDER BY @::text COLLATE "C""#,
    ] {
        compile_statement(&schema, &template.replace('@', "login")).unwrap();
        compile_statement(&schema, &template.replace('@', "email")).unwrap();
    }
}

#[test]
fn refuse_a_conflict_of_collations_only_where_one_is_needed() {
    let schema = build_schema("en_US");
    let find_message = |sql| compile_statement(&schema, sql).err().map(|error| error.message).unwrap_or_default();
    assert_eq!(find_message("SELECT code || nickname FROM users"), "");
    assert_eq!(find_message(r#"SELECT id FROM users ORDER BY code || nickname COLLATE "C""#), "");
    assert!(find_message("SELECT id FROM users ORDER BY code || nickname").contains("add COLLATE"));
    assert!(find_message(r#"SELECT name COLLATE "C" || name COLLATE "sv-x-icu" FROM users"#).contains("mismatch"));
    assert!(find_message(r#"SELECT id COLLATE "C" FROM users"#).contains("not supported by type bigint"));
}

#[test]
fn plan_an_explicit_c_collation_as_a_column_of_that_collation() {
    let schema = build_schema("en_US");
    let explain = |sql| compile_statement(&schema, sql).unwrap().list_queries()[0].explain(&schema);
    let plan = explain(r#"SELECT id FROM users WHERE name COLLATE "C" = :value ORDER BY nickname COLLATE "C" LIMIT 5"#);
    assert!(!plan.contains("COLLATE") && !plan.contains("Map") && !plan.contains("every row is read"), "{plan}");
    assert!(explain("SELECT id FROM users ORDER BY document").contains(r#"document COLLATE "en_US.utf8""#));
}

#[test]
fn change_the_fingerprint_only_of_a_query_that_uses_the_changed_collation() {
    let schemas = ["en_US", "en-US-x-icu"].map(build_schema);
    for (sql, is_changed) in [
        ("SELECT id FROM users ORDER BY name", true),
        ("SELECT lower('É')", true),
        ("SELECT max(name) FROM users", true),
        ("SELECT name FROM users WHERE name = :name ORDER BY nickname", false),
    ] {
        let [old, new] = schemas.each_ref().map(|it| compile_statement(it, sql).unwrap().list_queries()[0].fingerprint);
        assert_eq!(old != new, is_changed, "{sql}");
    }
}

#[test]
fn decode_an_application_whose_collation_differs_without_its_collated_queries() {
    let schema = build_schema("en_US");
    let queries_sql = "-- name: sorted\nSELECT id FROM users ORDER BY name;\n-- name: plain\nSELECT name FROM users;";
    let encoded = Application::compile_queries(schema.clone(), queries_sql).unwrap().encode();
    assert!(Application::decode(&encoded).unwrap().find_collation_mismatch().is_none());

    let checksum = schema.collations.default.probe_checksum.unwrap().to_string();
    let application =
        Application::decode(String::from_utf8(encoded).unwrap().replace(&checksum, "1").as_bytes()).unwrap();
    assert_eq!(application.find_collation_mismatch().unwrap().name, "sorted");
    assert!(application.get_query("sorted").unwrap_err().to_string().contains("differently from the database"));
    assert!(application.get_query("plain").is_ok());
}

#[test]
fn refuse_to_convert_a_foreign_text_form_that_a_setting_changes() {
    use livejoin_data::Setting::{DateStyle, ExtraFloatDigits};
    for (type_name, setting, value) in [("daterange", DateStyle, "German, DMY"), ("point", ExtraFloatDigits, "0")] {
        let mut schema = build_schema("en_US");
        schema.tables[0].columns[5].foreign_type.as_mut().unwrap().name = type_name.into();
        let default_schema = schema.clone();
        std::sync::Arc::make_mut(&mut schema.settings).unsupported_values.insert(setting, value.into());
        compile_statement(&schema, "SELECT email, email IS NULL AS is_null FROM users").unwrap();
        for expression in ["email::text", "to_json(email)", "json_agg(email)", "array_agg(email)", "to_json(users)"] {
            let sql = format!("SELECT {expression} FROM users");
            compile_statement(&default_schema, &sql).unwrap();
            let error = compile_statement(&schema, &sql).map(drop).expect_err(expression).to_string();
            assert!(error.contains(setting.get_name()), "{error}");
        }
    }
}

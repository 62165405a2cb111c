use livejoin_sql::{Application, ApplicationSource};

#[test]
fn refuse_more_streams_than_a_writer_can_follow() {
    let compile_tables = |table_count: usize| {
        let source = ApplicationSource {
            schema_sql: (0..table_count).map(|index| format!("CREATE TABLE t{index} (id int PRIMARY KEY);")).collect(),
            queries_sql: String::new(),
            config_toml: Some("[partitioning]\ncolumn = \"id\"\ncount = 1000000".to_owned()),
        };
        Application::compile(&source, None).map(|_| ())
    };
    compile_tables(3).unwrap();
    let message = compile_tables(4).unwrap_err().to_string();
    assert!(message.contains("4000000 streams, which exceeds the limit of 3999000"), "{message}");
}

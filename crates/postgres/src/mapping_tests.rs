//! Tests of the decisions that follow from one reading of a real catalog.

use livejoin_data::Schema;
use livejoin_sql::ApplicationSource;
use livejoin_test_postgres::TestPostgres;

use crate::catalog::Catalog;
use crate::connection::Connection;
use crate::error::SourceError;
use crate::mapping::Mapping;
use crate::setup::publish_table;

fn check_mapping(check: impl AsyncFnOnce(&mut Connection, Mapping)) {
    let server = TestPostgres::start();
    let sql = "CREATE PUBLICATION test; CREATE TABLE items (id integer PRIMARY KEY);
        CREATE TABLE timers (id integer PRIMARY KEY, exact interval, rounded interval(0) GENERATED ALWAYS AS (exact) STORED)";
    server.connect().batch_execute(sql).unwrap();
    let queries_sql = "-- name: result\nSELECT rounded FROM items JOIN timers ON items.id = timers.id;".to_owned();
    let source = ApplicationSource { queries_sql, ..ApplicationSource::default() };
    let run_check = async {
        let mut connection = Connection::open_for_queries(&server.get_url().parse()?, "test").await?;
        let catalog = Catalog::read(&mut connection, &"test".parse().unwrap(), &source).await?;
        check(&mut connection, Mapping::build(catalog, &source, &Schema::default())?).await;
        Ok(())
    };
    livejoin_runtime::block_on_local(run_check).unwrap();
}

#[test]
fn keep_no_rows_of_the_first_release_that_have_a_generated_interval_with_a_modifier() {
    check_mapping(async |_, mapping| {
        assert_eq!(Vec::from_iter(mapping.list_upgradable_tables().map(|it| it.table.name.as_str())), ["items"]);
    });
}

#[test]
fn report_no_setup_error_for_a_table_that_an_earlier_attempt_published() {
    check_mapping(async |connection, mapping| {
        let (table, name) = (&mapping.tables[0].upstream, "test".parse().unwrap());
        publish_table(connection, table, &name).await.unwrap();
        let result = publish_table(connection, table, &name).await;
        assert!(matches!(result, Err(SourceError::CatalogChanged)), "{result:?}");
    });
}

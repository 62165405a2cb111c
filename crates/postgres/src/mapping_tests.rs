//! Tests of the decisions that follow from one reading of a real catalog.

use livejoin_data::Schema;
use livejoin_sql::ApplicationSource;
use livejoin_test_postgres::TestPostgres;

use crate::catalog::Catalog;
use crate::connection::Connection;
use crate::error::SourceError;
use crate::mapping::Mapping;
use crate::revision::TableRevision;
use crate::setup::publish_table;

fn check_mapping(setup_sql: &str, check: impl AsyncFnOnce(&mut Connection, Mapping)) {
    let server = TestPostgres::start();
    let sql = "CREATE PUBLICATION test; CREATE TABLE items (id integer PRIMARY KEY);
        CREATE TABLE timers (id integer PRIMARY KEY, exact interval, rounded interval(0) GENERATED ALWAYS AS (exact) STORED);
        CREATE TABLE prices (id integer PRIMARY KEY, net numeric, gross numeric GENERATED ALWAYS AS (net * 1.19) STORED)";
    server.connect().batch_execute(&format!("{sql}; {setup_sql}")).unwrap();
    let queries_sql =
        "-- name: result\nSELECT rounded, gross FROM items JOIN timers USING (id) JOIN prices USING (id);".to_owned();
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
fn keep_no_rows_of_the_first_release_that_have_a_stored_generated_column() {
    check_mapping("", async |_, mapping| {
        assert_eq!(Vec::from_iter(mapping.list_upgradable_tables().map(|it| it.table.name.as_str())), ["items"]);
    });
}

#[test]
fn keep_no_rows_of_an_earlier_revision_format() {
    check_mapping("ALTER PUBLICATION test ADD TABLE items, prices", async |_, mapping| {
        for name in ["items", "prices"] {
            let table = mapping.find_table(name).unwrap();
            let mut json = serde_json::to_value(TableRevision::new(table)).unwrap();
            let advance_revision = |json| serde_json::from_value::<TableRevision>(json).unwrap().advance_to(table);
            assert!(advance_revision(json.clone()).is_ok());
            json.as_object_mut().unwrap().remove("has_verified_values");
            assert!(advance_revision(json).is_err(), "{name}");
        }
    });
}

#[test]
fn report_no_setup_error_for_a_table_that_an_earlier_attempt_published() {
    check_mapping("", async |connection, mapping| {
        let (table, name) = (&mapping.tables[0].upstream, "test".parse().unwrap());
        publish_table(connection, table, &name).await.unwrap();
        let result = publish_table(connection, table, &name).await;
        assert!(matches!(result, Err(SourceError::CatalogChanged)), "{result:?}");
    });
}

#[test]
fn read_a_catalog_whose_column_is_dropped_after_the_snapshot() {
    check_mapping("ALTER TABLE items ADD note text", async |connection, mapping| {
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT").await.unwrap();
        let mut other_connection = Connection::open_for_queries(connection.get_url(), "test").await.unwrap();
        other_connection.execute("ALTER TABLE public.items DROP note").await.unwrap();
        // A lock makes the session process the invalidation of its catalog cache.
        connection.execute("SELECT FROM public.items").await.unwrap();
        let queries_sql = mapping.application.get_queries_sql().to_owned();
        let source = ApplicationSource { queries_sql, ..ApplicationSource::default() };
        let catalog = Catalog::read(connection, &"test".parse().unwrap(), &source).await.unwrap();
        assert_eq!(catalog.tables.iter().find(|table| table.name == "items").unwrap().columns.len(), 2);
    });
}

#[test]
fn round_only_a_parameter_that_is_compared_with_an_array_of_a_domain() {
    let setup_sql = "CREATE DOMAIN price AS numeric(4, 1); CREATE DOMAIN price_list AS numeric(4, 1)[];
        ALTER TABLE items ADD prices price[], ADD costs numeric(4, 1)[], ADD list price_list, ADD price price";
    check_mapping(setup_sql, async |_, mapping| {
        let schema = mapping.application.get_schema();
        for (column, is_rounded) in [("prices", true), ("costs", false), ("list", false), ("price", false)] {
            let queries_sql = format!("-- name: result\nSELECT id FROM items WHERE {column} = :value");
            let application = livejoin_sql::Application::compile_queries(schema.clone(), &queries_sql).unwrap();
            let explanation = application.list_queries()[0].explain(schema);
            assert_eq!(explanation.contains("numeric(4,1)"), is_rounded, "{explanation}");
        }
    });
}

#[test]
fn compile_the_queries_again_only_if_the_catalog_has_changed_for_them() {
    check_mapping("", async |connection, known| {
        let queries_sql = known.application.get_queries_sql().to_owned();
        let source = ApplicationSource { queries_sql, ..ApplicationSource::default() };
        for (sql, is_shared) in
            [("TRUNCATE public.items", true), ("ALTER TABLE public.prices ALTER gross SET NOT NULL", false)]
        {
            connection.execute(sql).await.unwrap();
            let catalog = Catalog::read(connection, &"test".parse().unwrap(), &source).await.unwrap();
            let mapping =
                Mapping::rebuild_partial(catalog, &source, known.application.get_schema(), Some(&known)).unwrap();
            let [old, new] = [&known, &mapping].map(|it| &it.application.list_queries()[0]);
            assert_eq!(std::sync::Arc::ptr_eq(old, new), is_shared, "{sql}");
        }
    });
}

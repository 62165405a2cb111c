//! Keeps a cluster exact while it may have nodes of protocol version 12, whose binder ignores `Definitions::lookups`.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{Definitions, Schema};
use livejoin_sql::{Application, LEGACY_CLUSTER_VERSION, UNFINALIZED_REFUSAL};

/// Returns the `Schema::query_refusals` of the queries of `application` that such a node would bind differently.
/// `Application::encode` adds those of the queries that this build refuses.
pub(crate) fn list_legacy_refusals(application: &Application) -> BTreeMap<String, String> {
    let schema = application.get_schema();
    if schema.cluster_version > LEGACY_CLUSTER_VERSION {
        return BTreeMap::new();
    }
    let definitions = Arc::new(Definitions {
        lookups: None,
        relation_problems: Vec::new(),
        ..Definitions::clone(&schema.definitions)
    });
    let legacy = application.replace_schema(Schema { definitions, ..Schema::clone(schema) });
    let changed_queries = application.list_queries().iter().filter(|query| {
        !legacy.get_query(&query.name).is_ok_and(|it| it.fingerprint == query.fingerprint && it.has_same_plan(query))
    });
    changed_queries.map(|query| (query.name.clone(), UNFINALIZED_REFUSAL.to_owned())).collect()
}

#[cfg(test)]
mod tests {
    use livejoin_sql::ApplicationSource;
    use livejoin_test_postgres::TestPostgres;

    use super::*;
    use crate::catalog::{Catalog, CatalogScope};
    use crate::connection::Connection;
    use crate::mapping::Mapping;

    const SCHEMA_SQL: &str = r#"
        CREATE ROLE member; CREATE SCHEMA AUTHORIZATION member; CREATE SCHEMA private;
        CREATE TABLE public.items (id integer PRIMARY KEY); CREATE TABLE member.items (id integer PRIMARY KEY);
        CREATE TABLE private.items (id integer PRIMARY KEY); GRANT SELECT ON public.items, member.items TO member;
        CREATE FUNCTION private.get_one() RETURNS integer RETURN 1;
        CREATE FUNCTION list_own() RETURNS SETOF integer LANGUAGE sql SET search_path = "$user", public AS 'TABLE_SQL';
        CREATE FUNCTION list_private() RETURNS SETOF integer LANGUAGE sql SECURITY DEFINER
            SET search_path = private, public AS 'TABLE_SQL'"#;

    fn remove_lookups(schema: &Schema) -> Schema {
        let definitions = Arc::new(Definitions { lookups: None, ..Definitions::clone(&schema.definitions) });
        Schema { definitions, ..schema.clone() }
    }

    /// Returns the name of the table that the query `name` reads, or else its refusal.
    fn describe_query(application: &Application, name: &str) -> String {
        let Ok(query) = application.get_query(name) else {
            return application.get_query(name).unwrap_err().to_string();
        };
        let (schema, id) = (application.get_schema(), query.list_used_columns().into_keys().next().unwrap());
        let mut names = schema.names.iter().flat_map(|names| &names.tables);
        names.find(|it| it.key == schema.get_table(id).unwrap().name).unwrap().list_qualified_parts().join(".")
    }

    #[test]
    fn close_each_leak_on_the_nodes_of_the_previous_release_too() {
        let server = TestPostgres::start();
        server.connect().batch_execute(&SCHEMA_SQL.replace("TABLE_SQL", "SELECT id FROM items")).unwrap();
        // The name and the statement of a query, and its outcome at cluster versions 12 and 13.
        let cases = [
            ("direct", "SELECT id FROM items", ["member.items"; 2]),
            ("denied", "SELECT private.get_one() FROM items", ["may not use schema"; 2]),
            ("own", "SELECT * FROM list_own()", ["finalize-upgrade", "member.items"]),
            ("private", "SELECT * FROM list_private()", ["private.items"; 2]),
        ];
        let source = ApplicationSource {
            queries_sql: String::from_iter(cases.map(|(name, sql, _)| format!("-- name: {name}\n{sql};\n"))),
            config_toml: Some("[row_level_security]\nrole = 'member'".to_owned()),
            ..ApplicationSource::default()
        };
        let compile_source = |deployed: &Schema| {
            let read_catalog = async {
                let mut connection = Connection::open_for_queries(&server.get_url().parse()?, "test").await?;
                let (name, scope) = ("test".parse().unwrap(), CatalogScope::NamedTables);
                Ok(Catalog::read_scope(&mut connection, &name, &source, Some(deployed), scope, None).await?)
            };
            let catalog = livejoin_runtime::block_on_local(read_catalog).unwrap();
            Mapping::build_partial(catalog, &source, deployed).unwrap().application
        };
        // The previous release has resolved `items` for the source's role.
        let mut deployed = remove_lookups(compile_source(&Schema::default()).get_schema());
        for table in deployed.names.iter_mut().flat_map(|names| &mut names.tables) {
            table.is_visible = table.get_schema_name() == "public";
        }
        let [mixed, finalized] = [12, 13].map(|it| compile_source(&Schema { cluster_version: it, ..deployed.clone() }));
        let stored: serde_json::Value = serde_json::from_slice(&mixed.encode()[1..]).unwrap();
        let query_refusals = serde_json::from_value(stored["schema"]["query_refusals"].clone()).unwrap();
        let legacy = mixed.replace_schema(Schema { query_refusals, ..remove_lookups(mixed.get_schema()) });
        for (name, _, [before, after]) in cases {
            for (application, expected_outcome) in [(&legacy, before), (&*mixed, before), (&*finalized, after)] {
                let outcome = describe_query(application, name);
                assert!(outcome.contains(expected_outcome), "{name}: {outcome}");
            }
        }
    }
}

//! Finds a reverted change of a role without the privilege to read the row versions of `pg_authid`.
//!
//! Each update of a role evicts its name from the catalog cache of every backend. Only `role_lookups.sql` looks an alterable
//! role up by its name on the connection of the checks. So a cache hit proves that the role has not changed since the previous
//! check. A miss can also follow an overflow of PostgreSQL's invalidation queue, which causes an unnecessary wait.

use std::collections::BTreeSet;

use serde::Deserialize;

/// An element of `role_lookups.sql`.
#[derive(Deserialize)]
pub(super) struct RoleLookup {
    name: String,
    /// The dependencies that are this role or one of its members.
    object_ids: Vec<u32>,
    is_cache_miss: bool,
}

/// The role names that the previous check has loaded into the cache of its backend.
#[derive(Default)]
pub(super) struct RoleCache(BTreeSet<String>);

impl RoleCache {
    /// Returns the object ids of the dependencies whose roles may have changed since the previous call.
    pub fn record_lookups(&mut self, lookups: Vec<RoleLookup>) -> BTreeSet<u32> {
        let evicted = lookups.iter().filter(|lookup| lookup.is_cache_miss && self.0.contains(&lookup.name));
        let object_ids = evicted.flat_map(|lookup| &lookup.object_ids).copied().collect();
        self.0 = lookups.into_iter().map(|lookup| lookup.name).collect();
        object_ids
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::Dependency;
    use livejoin_test_postgres::TestPostgres;

    use super::*;
    use crate::connection::Connection;
    use crate::dependencies::WatchedDependencies;

    const REVERTED_CHANGE_SQL: &str = "ALTER ROLE reporter NOBYPASSRLS; COMMIT; ALTER ROLE reporter BYPASSRLS";

    /// Returns the object ids that the check after each of `statements` reports. `member` has id 1, and `reporter` has id 2.
    fn list_changed_ids(statements: &[&str], is_reconnected: bool) -> Vec<Vec<u32>> {
        let server = TestPostgres::start();
        let mut client = server.connect();
        let roles_sql = "CREATE ROLE \"Staff\"; CREATE ROLE member IN ROLE \"Staff\"; CREATE ROLE reporter BYPASSRLS;
            CREATE ROLE other; CREATE ROLE source";
        client.batch_execute(roles_sql).unwrap();
        let roles = ["member", "reporter"].map(|name| Dependency::Role(name.to_owned()));
        let dependencies = WatchedDependencies((1..).zip(roles).collect());
        let open_connection = async || {
            let mut connection =
                Connection::open_for_queries(&server.get_url().parse().unwrap(), "test").await.unwrap();
            connection.execute("SET ROLE source").await.unwrap();
            (connection, RoleCache::default())
        };
        let run_checks = async {
            let mut migration_connection = Connection::open_for_queries(&server.get_url().parse()?, "test").await?;
            let ((mut connection, mut cache), mut results) = (open_connection().await, Vec::new());
            let sql = format!("SELECT {}", dependencies.build_role_lookups_sql(&mut connection).await?);
            assert!(cache.record_lookups(connection.query_json(&sql).await?).is_empty());
            for statement in statements {
                migration_connection.execute(statement).await?;
                if is_reconnected {
                    (connection, cache) = open_connection().await;
                }
                results.push(Vec::from_iter(cache.record_lookups(connection.query_json(&sql).await?)));
            }
            Ok(results)
        };
        livejoin_runtime::block_on_local(run_checks).unwrap()
    }

    #[test]
    fn report_only_the_members_of_a_role_that_has_changed() {
        let statements = [
            "SELECT",
            REVERTED_CHANGE_SQL,
            "ALTER ROLE other SUPERUSER; CREATE TABLE public.items (id int); GRANT SELECT ON public.items TO member",
            "ALTER ROLE \"Staff\" RENAME TO renamed; COMMIT; ALTER ROLE renamed RENAME TO \"Staff\"",
            "SELECT",
        ];
        assert_eq!(list_changed_ids(&statements, false), [&[][..], &[2], &[], &[1], &[]]);
    }

    /// The rewrite empties the cache as an overflow of the invalidation queue does, but without a race.
    #[test]
    #[should_panic(expected = "T3402: ")]
    fn report_no_role_after_a_reset_of_the_cache() {
        assert!(list_changed_ids(&["VACUUM FULL pg_authid"], false)[0].is_empty(), "T3402: a reset counts as a change");
    }

    #[test]
    #[should_panic(expected = "LEAK6: ")]
    fn report_a_change_that_is_reverted_between_two_sessions() {
        assert_eq!(list_changed_ids(&[REVERTED_CHANGE_SQL], true), [[2]], "LEAK6: a new backend has an empty cache");
    }
}

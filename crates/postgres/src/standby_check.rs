//! Tests whether a standby could take over: it must reach the log's database, and the queries that it would run must
//! compile there.
//!
//! The check commits nothing, so it cannot disturb the active source.

use std::sync::Arc;
use std::time::Duration;

use livejoin_data::Schema;
use livejoin_runtime::RemoteHandle;
use livejoin_sql::ApplicationSource;

use crate::catalog::{Catalog, CatalogScope};
use crate::connection::{Connection, PostgresUrl};
use crate::error::{Result, SourceError};
use crate::mapping::Mapping;
use crate::setup::{LOCK_NOT_AVAILABLE, SlotName, check_server};
use crate::shadowing::ShadowingCheck;
use crate::source::Source;

const APPLICATION_NAME: &str = "livejoin-standby";
const STATE_POLL_INTERVAL: Duration = Duration::from_millis(25);
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const FAILED_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CHECK_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) struct StandbyCheck {
    pub url: PostgresUrl,
    pub slot_name: SlotName,
    /// That of the previous check, whose queries the next one may share.
    pub known_mapping: Option<Mapping>,
}

impl StandbyCheck {
    /// Reports a result to the source periodically, while it is a standby. Returns when the node has stopped.
    pub async fn repeat_checks(mut self, handle: RemoteHandle<Source>) {
        while let Ok(needs_check) = handle.call(|source, _| source.needs_standby_check()).await {
            if !needs_check {
                tokio::time::sleep(STATE_POLL_INTERVAL).await;
                continue;
            }
            let files = handle.call(|source, _| source.find_files_to_check()).await.ok().flatten();
            let result = match tokio::time::timeout(CHECK_TIMEOUT, self.check_upstream(files)).await {
                Ok(result) => result.map_err(|error| error.to_string()),
                Err(_) => Err(format!("PostgreSQL did not answer within {CHECK_TIMEOUT:?}")),
            };
            let interval = if result.is_ok() { CHECK_INTERVAL } else { FAILED_CHECK_INTERVAL };
            _ = handle.send(move |source, _| source.set_standby_check(result)).await;
            tokio::time::sleep(interval).await;
        }
    }

    async fn check_upstream(&mut self, files: Option<(ApplicationSource, Arc<Schema>)>) -> Result<()> {
        let mut connection = Connection::open_for_queries(&self.url, APPLICATION_NAME).await?;
        if check_server(&mut connection, &self.slot_name).await?.is_none() {
            let name = self.slot_name.as_str();
            return Err(SourceError::Setup(format!(
                "slot \"{name}\" does not exist; --postgres and --postgres-slot must be those of the active source"
            )));
        }
        Connection::open_for_replication(&self.url, APPLICATION_NAME).await?;
        let Some((files, deployed)) = files else { return Ok(()) };
        connection.execute("SET lock_timeout = 1").await?;
        match self.check_files(&mut connection, &files, &deployed).await {
            // A takeover does not wait for locks either.
            Err(error) if error.get_sql_state() == Some(LOCK_NOT_AVAILABLE) => Ok(()),
            result => result,
        }
    }

    async fn check_files(
        &mut self,
        connection: &mut Connection,
        files: &ApplicationSource,
        deployed: &Schema,
    ) -> Result<()> {
        let catalog =
            Catalog::read_scope(connection, &self.slot_name, files, Some(deployed), CatalogScope::AllTables, None)
                .await?;
        // A takeover compiles at the log's cluster version, which may accept queries that a later one refuses.
        let previous = Schema { cluster_version: deployed.cluster_version, ..Schema::default() };
        let mapping = Mapping::rebuild_partial(catalog, files, &previous, self.known_mapping.as_ref())?;
        let mapping = self.known_mapping.insert(mapping);
        mapping.check_servable(files)?;
        ShadowingCheck::skip_parse_trees().check_queries(connection, &mapping.application).await
    }
}

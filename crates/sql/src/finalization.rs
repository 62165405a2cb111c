//! Decides whether raising the cluster version, which cannot be undone, would end subscriptions or keep a leak.

use std::collections::BTreeMap;
use std::fmt;

use livejoin_data::Schema;
use livejoin_progress::{ProtocolRange, ProtocolVersion};

use crate::application::{Application, RefusedQuery};
use crate::binder::COLLATION_MISMATCH_TEXT;
use crate::row_security::{list_unrestricted_queries, may_replace_policies};

/// The cluster version that admits nodes of `540a432`.
pub const LEGACY_CLUSTER_VERSION: ProtocolVersion = 12;

/// The first cluster version at which no writer skips an access clause of `schema.sql`, or accepts an unrestricted query.
pub(crate) const CHECKED_FILES_VERSION: ProtocolVersion = 13;

/// Why a query is refused only until the cluster version is raised.
pub const UNFINALIZED_REFUSAL: &str =
    "the previous release resolves one of its names differently from PostgreSQL; run `livejoin finalize-upgrade`";

impl RefusedQuery {
    pub fn is_awaiting_finalization(&self) -> bool {
        self.cause.message.contains(UNFINALIZED_REFUSAL)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FinalizationError {
    #[error(transparent)]
    RefusedQueries(UpgradeRefusals),
    #[error(
        "an earlier release deployed this application without applying all of its access rules, and the log does not store \
         schema.sql or livejoin.toml. Nothing has changed. Run `livejoin deploy` with this release, even if the files are \
         unchanged, and then repeat `livejoin finalize-upgrade`."
    )]
    UncheckedFiles,
}

/// The served queries that `cluster_version` refuses.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct UpgradeRefusals {
    cluster_version: ProtocolVersion,
    /// By query name. Never empty.
    causes: BTreeMap<String, String>,
}

impl fmt::Display for UpgradeRefusals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "cluster version {} refuses these deployed queries:", self.cluster_version)?;
        self.causes.iter().try_for_each(|(name, cause)| writeln!(formatter, "  query \"{name}\": {cause}"))?;
        formatter.write_str(
            "Nothing has changed. Deploy corrected queries first, and then repeat `livejoin finalize-upgrade`. If that \
             deploy refuses another query until the finalization, rewrite that query, or omit it and deploy it afterwards.",
        )
    }
}

impl Application {
    /// Returns whether a node of `540a432` in the same cluster may compile a query that this build refuses.
    pub fn has_disputed_queries(&self) -> bool {
        !self.has_stored_refusals && self.list_disputed_queries().next().is_some()
    }

    /// Lists the queries that this build refuses, and that `540a432` may compile with the same schema.
    fn list_disputed_queries(&self) -> impl Iterator<Item = &RefusedQuery> {
        let schema = self.get_schema();
        self.list_refused_queries().iter().filter(|query| {
            schema.cluster_version <= LEGACY_CLUSTER_VERSION
                && !schema.query_refusals.contains_key(&query.name)
                // Such a refusal depends on the machine. Stored, it would keep every node from being ready.
                && !query.cause.message.contains(COLLATION_MISMATCH_TEXT)
        })
    }

    /// Lists the disputed queries whose columns the log may lack, and which `540a432` must therefore refuse too.
    ///
    /// The simulated primary logs every column, and after a rollback it would keep a stored refusal until the next deploy.
    pub(crate) fn list_unreplicated_queries(&self) -> impl Iterator<Item = &RefusedQuery> {
        self.list_disputed_queries().filter(|_| self.is_from_postgres())
    }

    /// Returns the same queries at the newest cluster version, or `None` if they have that version.
    pub(crate) fn compile_finalized(&self) -> Option<Self> {
        let cluster_version = ProtocolRange::get_supported().max;
        (cluster_version > self.get_schema().cluster_version)
            .then(|| self.replace_schema(Schema { cluster_version, ..Schema::clone(self.get_schema()) }))
    }

    /// Returns an addition to the error of a deploy, if some queries are refused only until the upgrade is finalized.
    pub fn format_finalization_hint(&self) -> Option<String> {
        self.list_refused_queries().first()?;
        let next = self.compile_finalized()?;
        let names = self.list_refused_queries().iter().map(|refused| refused.name.as_str());
        let names = Vec::from_iter(names.filter(|name| next.get_query(name).is_ok()));
        let hint = "these queries are accepted once `livejoin finalize-upgrade` has run";
        (!names.is_empty()).then(|| format!("{hint}: {}", names.join(", ")))
    }

    /// Returns whether an earlier release has compiled files with access rules that are not stored, and so cannot be checked again.
    /// `next` has the same queries at a higher cluster version.
    fn has_unchecked_files(&self, next: &Self) -> bool {
        self.get_schema().cluster_version < CHECKED_FILES_VERSION
            && !self.has_checked_files
            && !self.is_from_postgres()
            && (self.get_schema().definitions.subscriber.is_some() || may_replace_policies(next))
    }

    /// Fails if a query that compiles at the present cluster version is refused at `cluster_version`, or might be with its files.
    pub fn check_cluster_version(&self, cluster_version: ProtocolVersion) -> Result<(), FinalizationError> {
        if cluster_version <= self.get_schema().cluster_version {
            return Ok(());
        }
        let next = self.replace_schema(Schema { cluster_version, ..Schema::clone(self.get_schema()) });
        let refusals = next.list_refused_queries().iter().map(|it| (it.name.clone(), it.cause.clone()));
        // A PostgreSQL source compiles its stored files again. If they are invalid, the cluster version cannot rise.
        let source = self.writer_state.source.as_ref();
        let unrestricted_queries = source.and_then(|it| list_unrestricted_queries(it, &next).ok()).unwrap_or_default();
        let causes = refusals.chain(unrestricted_queries).filter(|(name, _)| self.get_query(name).is_ok());
        let causes = BTreeMap::from_iter(causes.map(|(name, cause)| (name, cause.message)));
        if !causes.is_empty() {
            return Err(FinalizationError::RefusedQueries(UpgradeRefusals { cluster_version, causes }));
        }
        if self.has_unchecked_files(&next) { Err(FinalizationError::UncheckedFiles) } else { Ok(()) }
    }
}

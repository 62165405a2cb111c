//! Decides whether raising the cluster version, which cannot be undone, would end subscriptions.

use std::collections::BTreeMap;
use std::fmt;

use livejoin_data::Schema;
use livejoin_progress::{ProtocolRange, ProtocolVersion};

use crate::application::{Application, RefusedQuery};
use crate::row_security::list_unrestricted_queries;

/// Why a query is refused only until the cluster version is raised.
pub const UNFINALIZED_REFUSAL: &str =
    "the previous release resolves one of its names differently from PostgreSQL; run `livejoin finalize-upgrade`";

impl RefusedQuery {
    pub fn is_awaiting_finalization(&self) -> bool {
        self.cause.message.contains(UNFINALIZED_REFUSAL)
    }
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
    /// Returns an addition to the error of a deploy, if some queries are refused only until the upgrade is finalized.
    pub fn format_finalization_hint(&self) -> Option<String> {
        let cluster_version = ProtocolRange::get_supported().max;
        if self.list_refused_queries().is_empty() || cluster_version <= self.get_schema().cluster_version {
            return None;
        }
        let next = self.replace_schema(Schema { cluster_version, ..Schema::clone(self.get_schema()) });
        let names = self.list_refused_queries().iter().map(|refused| refused.name.as_str());
        let names = Vec::from_iter(names.filter(|name| next.get_query(name).is_ok()));
        let hint = "these queries are accepted once `livejoin finalize-upgrade` has run";
        (!names.is_empty()).then(|| format!("{hint}: {}", names.join(", ")))
    }

    /// Fails if a query that compiles at the present cluster version is refused at `cluster_version`.
    pub fn check_cluster_version(&self, cluster_version: ProtocolVersion) -> Result<(), UpgradeRefusals> {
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
        if causes.is_empty() { Ok(()) } else { Err(UpgradeRefusals { cluster_version, causes }) }
    }
}

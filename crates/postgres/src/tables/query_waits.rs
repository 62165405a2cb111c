//! Lets a query publish only the versions at which its views, functions, policies and privileges are proven.
//!
//! The catalog is read ahead of the stream, and only its newest state is known. Two consecutive observations prove the
//! commits between them if a dependency has the same row versions in both, and no row has come and gone. Otherwise its
//! queries wait until the log has reached the later observation.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{Dependency, Schema};
use livejoin_sql::{Application, Query};
use serde::{Deserialize, Serialize};

use super::{CatalogCheck, Mappings};
use crate::dependencies::{DependencyId, DependencyStates, OVERLOADS_DEPENDENCY_ID, compute_dependency_id};

/// The first cluster version whose gateways read `Schema::waiting_queries`.
const QUERY_WAIT_CLUSTER_VERSION: u8 = 13;

pub(crate) const UNPROVEN_REASON: &str = "a view, function, policy or privilege may have changed";

/// Why each query waits, by its name.
pub(crate) type WaitReasons = BTreeMap<String, &'static str>;

/// What one observation shows besides the definitions themselves.
#[derive(Default)]
pub(crate) struct CatalogEvidence {
    /// Of the visible catalog rows of each dependency.
    pub dependency_revisions: DependencyStates,
    /// Of the rows of `overload_items.sql`.
    pub overload_revision: String,
    /// The deployed queries that a lock has kept from being tested for overloads.
    pub untested_query_names: BTreeSet<String>,
}

/// The part of `QueryWaits` that the checkpoint stores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DefinitionHistory {
    /// Of the visible rows, at the newest observation.
    revisions: DependencyStates,
    /// The result of `hidden_rows.sql` at the newest observation.
    hidden_rows: DependencyStates,
    /// Of the newest observation.
    #[serde(default)]
    overload_revision: String,
    /// The queries that have not been tested for overloads since those, or the queries' definitions, changed.
    #[serde(default)]
    untested_query_names: BTreeSet<String>,
    /// The dependencies that a check has seen with other rows than `revisions` describes.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    changed_dependency_ids: BTreeSet<DependencyId>,
    /// By the name of a query: the LSN from which its definitions are proven, until the log has reached that.
    valid_from_lsns: BTreeMap<String, u64>,
}

pub(super) struct QueryWaits {
    history: DefinitionHistory,
    is_history_updated: bool,
    /// Of the queries that compiled at the newest observation.
    fingerprints: BTreeSet<u64>,
    /// The same for the pending deploy.
    target_fingerprints: BTreeSet<u64>,
    /// The pending deploy waits until the log has reached this LSN. The deployed queries stay live meanwhile.
    target_valid_from_lsn: Option<u64>,
}

fn list_fingerprints(application: &Application) -> BTreeSet<u64> {
    application.list_queries().iter().map(|query| query.fingerprint).collect()
}

fn has_dependency(query: &Query, is_selected: impl Fn(DependencyId) -> bool) -> bool {
    query.list_dependencies().map(compute_dependency_id).chain([OVERLOADS_DEPENDENCY_ID]).any(is_selected)
}

fn has_name(query: &Query, names: &BTreeSet<String>) -> bool {
    [query].into_iter().chain(query.guard.as_deref()).any(|query| names.contains(&query.name))
}

impl QueryWaits {
    /// `catalog_lsn` is that of the session's first observation. A promoted standby may never reach a higher one of `history`.
    pub fn new(mut history: DefinitionHistory, deployed: &Application, catalog_lsn: u64) -> Self {
        history.valid_from_lsns.values_mut().for_each(|lsn| *lsn = catalog_lsn.min(*lsn));
        Self {
            history,
            is_history_updated: false,
            fingerprints: list_fingerprints(deployed),
            target_fingerprints: BTreeSet::new(),
            target_valid_from_lsn: None,
        }
    }

    /// Returns the history for the checkpoint, if it has changed since the last call.
    pub fn take_update(&mut self) -> Option<DefinitionHistory> {
        std::mem::take(&mut self.is_history_updated).then(|| self.history.clone())
    }

    pub fn needs_commit(&self) -> bool {
        !self.history.valid_from_lsns.is_empty() || self.is_target_unproven()
    }

    pub fn is_target_unproven(&self) -> bool {
        self.target_valid_from_lsn.is_some()
    }

    /// Makes the queries of `mappings` that satisfy `is_unproven` wait until `lsn`. Returns whether one is deployed.
    fn delay_queries(&mut self, mappings: &Mappings, lsn: u64, is_unproven: impl Fn(&Query) -> bool) -> bool {
        let mut target_queries = mappings.target.iter().flat_map(|target| target.application.list_queries());
        if target_queries.any(|query| is_unproven(query)) {
            self.target_valid_from_lsn = self.target_valid_from_lsn.max(Some(lsn));
        }
        let mut has_delayed = false;
        for query in mappings.current.application.list_queries().iter().filter(|query| is_unproven(query)) {
            let valid_from_lsn = self.history.valid_from_lsns.entry(query.name.clone()).or_default();
            *valid_from_lsn = lsn.max(*valid_from_lsn);
            has_delayed = true;
        }
        self.is_history_updated |= has_delayed;
        has_delayed
    }

    /// Takes the observation from which `mappings` were compiled.
    pub fn observe_catalog(&mut self, mappings: &Mappings, evidence: CatalogEvidence) {
        let old_history = self.history.clone();
        let application = &mappings.current.application;
        let old_fingerprints = std::mem::replace(&mut self.fingerprints, list_fingerprints(application));
        let target_fingerprints = mappings.target.as_ref().map(|target| list_fingerprints(&target.application));
        let old_target_fingerprints =
            std::mem::replace(&mut self.target_fingerprints, target_fingerprints.unwrap_or_default());
        let has_changed = |query: &Query| {
            let is_current = application.get_query_by_fingerprint(query.fingerprint).is_some();
            let known_fingerprints = if is_current { &old_fingerprints } else { &old_target_fingerprints };
            !known_fingerprints.contains(&query.fingerprint)
                || has_dependency(query, |id| evidence.dependency_revisions.get(&id) != old_history.revisions.get(&id))
                || has_dependency(query, |id| old_history.changed_dependency_ids.contains(&id))
        };
        // A query keeps the result of its last test while nothing changes.
        let mut untested_names = evidence.untested_query_names;
        untested_names.retain(|name| {
            evidence.overload_revision != old_history.overload_revision
                || old_history.untested_query_names.contains(name)
                || application.get_query(name).is_ok_and(|query| has_changed(query))
        });
        let tested_names = &old_history.untested_query_names - &untested_names;
        let lsn = mappings.get_newest().catalog_lsn.max(mappings.current.catalog_lsn);
        self.delay_queries(mappings, lsn, |query| has_changed(query) || has_name(query, &tested_names));
        self.history.revisions = evidence.dependency_revisions;
        self.history.changed_dependency_ids.clear();
        self.history.overload_revision = evidence.overload_revision;
        self.history.untested_query_names = untested_names;
        self.is_history_updated |= self.history != old_history;
    }

    /// Takes the result of `hidden_rows.sql`, which was read before `lsn`. Returns whether a deployed query has to wait.
    ///
    /// The slot keeps the rows that were deleted since the previous observation, so a dependency without any is proven. Any
    /// other difference counts, since an old row that vanishes can offset a new one.
    pub fn observe_hidden_rows(&mut self, mappings: &Mappings, hidden_rows: DependencyStates, lsn: u64) -> bool {
        let old_rows = std::mem::replace(&mut self.history.hidden_rows, hidden_rows.clone());
        self.is_history_updated |= hidden_rows != old_rows;
        let has_changed = |id| hidden_rows.get(&id).is_some_and(|rows| old_rows.get(&id) != Some(rows));
        self.delay_queries(mappings, lsn, |query| has_dependency(query, has_changed))
    }

    /// Takes the dependencies that have changed while `observe_catalog` is postponed. Returns whether one is new.
    ///
    /// A reverted role attribute may restore the revision, so their queries wait for the next `observe_catalog` and its LSN.
    pub fn observe_changed_dependencies(&mut self, ids: BTreeSet<DependencyId>) -> bool {
        let has_new_id = !ids.is_subset(&self.history.changed_dependency_ids);
        self.history.changed_dependency_ids.extend(ids);
        self.is_history_updated |= has_new_id;
        has_new_id
    }

    /// Takes a time without checks that ends at `lsn`. Returns whether a deployed query has to wait.
    pub fn observe_gap(&mut self, mappings: &Mappings, lsn: u64) -> bool {
        // A role attribute may have no visible row version, and an equal count of hidden rows may be of other rows.
        let hidden_rows = self.history.hidden_rows.clone();
        self.delay_queries(mappings, lsn, |query| {
            query.list_dependencies().any(|dependency| matches!(dependency, Dependency::Role(_)))
                || has_dependency(query, |id| hidden_rows.contains_key(&id))
        })
    }

    /// Takes the application that the current mapping has been deployed as, whose fingerprints have the ids of the live copies.
    pub fn set_deployed_application(&mut self, application: &Application) {
        self.fingerprints = list_fingerprints(application);
    }

    /// Must precede each commit, while the log is at `head_lsn`. Returns whether a wait has ended.
    pub fn end_waits(&mut self, head_lsn: u64) -> bool {
        let has_ended = self.history.valid_from_lsns.extract_if(.., |_, lsn| *lsn <= head_lsn).count() > 0;
        self.is_history_updated |= has_ended;
        self.target_valid_from_lsn.take_if(|lsn| *lsn <= head_lsn).is_some() || has_ended
    }

    /// `application` is that of the current mapping.
    pub fn list_wait_reasons(&self, application: &Application, check: &CatalogCheck) -> WaitReasons {
        let is_altered =
            |id| check.altered_dependency_ids.contains(&id) || self.history.changed_dependency_ids.contains(&id);
        let find_reason = |query: &Query| {
            if self.history.valid_from_lsns.contains_key(&query.name) {
                Some(UNPROVEN_REASON)
            } else if has_dependency(query, is_altered) {
                Some("a migration is changing a view, function, policy or privilege")
            } else {
                let is_untested = has_name(query, &self.history.untested_query_names);
                is_untested.then_some("a lock keeps it from being tested for overloads")
            }
        };
        application.list_queries().iter().filter_map(|query| Some((query.name.clone(), find_reason(query)?))).collect()
    }
}

pub(super) fn has_query_waits(schema: &Schema) -> bool {
    schema.cluster_version >= QUERY_WAIT_CLUSTER_VERSION
}

/// Makes the queries of `application` that have `reasons` wait in `schema`, which has the same names of tables.
///
/// Without `has_query_waits`, one table of each query waits instead: one that does so already, or has the fewest readers.
pub(crate) fn add_query_waits(schema: &mut Schema, application: &Application, reasons: WaitReasons) {
    if has_query_waits(schema) {
        return schema.waiting_queries.extend(reasons.into_iter().map(|(name, reason)| (name, reason.to_owned())));
    }
    let list_table_names = |query: &Query| {
        let queries = [query].into_iter().chain(query.guard.as_deref());
        let tables = queries.flat_map(|query| query.list_used_columns().into_keys());
        BTreeSet::from_iter(tables.filter_map(|id| Some(application.get_schema().get_table(id)?.name.as_str())))
    };
    let mut reader_counts: BTreeMap<&str, usize> = BTreeMap::new();
    for name in application.list_queries().iter().flat_map(|query| list_table_names(query)) {
        *reader_counts.entry(name).or_default() += 1;
    }
    for (name, reason) in reasons {
        let table_names = application.get_query(&name).map(|query| list_table_names(query)).unwrap_or_default();
        let tables = schema.tables.iter_mut().filter(|table| table_names.contains(table.name.as_str()));
        if let Some(table) =
            tables.min_by_key(|table| (table.wait_reason.is_none(), reader_counts[table.name.as_str()]))
        {
            table.wait_reason.get_or_insert_with(|| reason.to_owned());
        }
    }
}

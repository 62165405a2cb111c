//! Keeps the routings in the log equal to a function of their tables, in every commit. No I/O.
//!
//! The writer stores no routed row. It computes a row's partitions before and after a commit by following the row's
//! parents and referrers, and finds the descendants of a moved row through the row store's child indexes. So a router has no
//! durable state, and the undo log, standbys and loads need not know about routings.
//!
//! Invariant: at every position, each row of a routing in the log has a source row, and is in a partition of its route.
//! A routing that is not complete may lack rows and columns. A *backfill* adds them. A rejected fan-out routing may have
//! any rows, and is removed before a query reads those.
//!
//! The exception is a routing through a staged table, which is *deferred*: as for that table, the router remembers only
//! keys, and later commits carry their rows. No query reads it meanwhile, since each also reads the staged table.

mod backfills;
mod budget;
mod commit_images;
mod deploy;
mod fan_out;
mod footprint;
mod graph;
mod load;
mod moves;
mod output;
mod partition_table;
mod prefetch;
mod references;
mod selection;
mod suspension;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use livejoin_data::{Change, Route, Routing, Schema, StreamId, TableId};

use self::backfills::Backfills;
pub use self::budget::FanOutLimits;
use self::commit_images::{CommitImages, RowImages};
pub use self::deploy::RoutingDeploy;
use self::fan_out::FanOutResolver;
pub use self::footprint::{Footprint, RouteMove};
use self::graph::{RouteGraph, RowSource};
pub use self::load::{LoadRouter, LoadedRow};
use self::moves::MoveResolver;
use self::output::{RoutedOutput, Step};
use self::prefetch::Prefetcher;
pub use self::prefetch::UpcomingChange;
use self::selection::FanOutSelection;
use crate::{KeyLookup, RowStore};

/// An upper estimate of the encoded position and lengths of a change.
const CHANGE_OVERHEAD_BYTES: usize = 16;

/// Converts the row limit of one call of `resolve_commit` into a limit on the size of its copies.
const SLICE_BYTES_PER_ROW: usize = 1024;

/// For each commit, the owner calls `observe_change` before it applies a change to the store, and after the last one
/// calls `resolve_commit` until that returns true.
pub struct Router {
    seed: u64,
    schema: Arc<Schema>,
    graph: RouteGraph,
    prefetcher: Prefetcher,
    selection: FanOutSelection,
    /// The routings that were already rejected at `set_schema`. The router does not maintain them.
    abandoned_routings: BTreeSet<TableId>,
    backfills: Backfills,
    deferred_tables: BTreeSet<TableId>,
    images: CommitImages,
    moves: MoveResolver,
    fan_out: FanOutResolver,
    output: RoutedOutput,
    /// The size of the copies that the unresolved commit has written.
    commit_bytes: usize,
    is_commit_too_large: bool,
    key: Vec<u8>,
}

impl Router {
    /// Creates a router without routings. `seed` keys its hashes.
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            schema: Arc::default(),
            graph: RouteGraph::default(),
            prefetcher: Prefetcher::default(),
            selection: FanOutSelection::default(),
            abandoned_routings: BTreeSet::new(),
            backfills: Backfills::default(),
            deferred_tables: BTreeSet::new(),
            images: CommitImages::new(seed),
            moves: MoveResolver::default(),
            fan_out: FanOutResolver::default(),
            output: RoutedOutput::default(),
            commit_bytes: 0,
            is_commit_too_large: false,
            key: Vec::new(),
        }
    }

    pub fn set_fan_out_limits(&mut self, limits: FanOutLimits) {
        self.selection.limits = limits;
        self.fan_out.references.budgets.set_limits(limits);
    }

    /// Forgets the routings and an unresolved commit, but not which routes were rejected.
    pub fn reset_routings(&mut self) {
        *self = Self { selection: std::mem::take(&mut self.selection), ..Self::new(self.seed) };
        self.selection.apply_schema(&self.schema);
    }

    /// Ends the suspension of routes after a commit that was too large, once it is due.
    pub fn poll_suspension(&mut self, now: Instant) {
        self.selection.poll_suspension(now);
    }

    /// Returns whether a deploy would add or remove a fan-out routing. After `set_schema`, the owner must check this
    /// before it commits another change of a table.
    pub fn is_fan_out_change_due(&self, store: &RowStore) -> bool {
        self.selection.is_change_due(&self.schema, store)
    }

    /// Returns whether a routing that queries read has exceeded its budget by too much to be finished, or a commit
    /// has exceeded `FanOutLimits::commit_bytes_max`. The owner must then discard what it has not sent to the log, and
    /// call `reset_routings`.
    pub fn has_overflowed(&self) -> bool {
        self.fan_out.references.budgets.has_visible_overflow || self.is_commit_too_large
    }

    #[cold]
    fn suspend_changed_routings(&mut self) {
        tracing::warn!(
            commit_bytes_max = self.selection.limits.commit_bytes_max,
            "the copies of one commit are too large; removing their routings for a while"
        );
        self.is_commit_too_large = true;
        let images = (0..).map_while(|index| self.images.get_images(index));
        let changed_tables: BTreeSet<TableId> = images.map(|images| images.table).collect();
        for routing in &self.schema.routings {
            if routing.route.list_tables().any(|table| changed_tables.contains(&table)) {
                self.selection.suspend_routing(routing);
            }
        }
    }

    fn reject_exhausted_routes(&mut self, store: &RowStore) {
        for node in self.fan_out.references.budgets.exhausted_nodes.drain(..) {
            self.selection.reject_route(&self.graph.nodes[node].route, &self.schema, store);
        }
    }

    /// As `set_schema`, at the start of an epoch. The previous writer may have committed an overflow of a fan-out routing
    /// that no query read, and ended before it removed that. A backfill deletes no stale row, so all such routings are
    /// built again under new ids.
    pub fn inherit_schema(&mut self, schema: &Arc<Schema>, store: &RowStore) {
        let unread_routings =
            schema.routings.iter().filter(|it| it.route.has_fan_out() && it.complete_columns.is_empty());
        unread_routings.for_each(|routing| self.selection.reject_routing(routing));
        self.set_schema(schema, store);
    }

    /// Continues with the routings of `schema`, between two commits. A backfill whose columns are the same goes on.
    ///
    /// `store` must have the built child indexes of each routing that has rows in the log.
    pub fn set_schema(&mut self, schema: &Arc<Schema>, store: &RowStore) {
        if self.has_overflowed() {
            return;
        }
        assert!(self.images.is_empty(), "the schema changes within a commit");
        self.selection.apply_schema(schema);
        let rejected_routings = schema.routings.iter().filter(|it| self.selection.is_routing_rejected(it));
        self.abandoned_routings = rejected_routings.map(|routing| routing.id).collect();
        self.output.deferred_keys.retain(|id, _| schema.get_routing(*id).is_some());
        for routing in schema.routings.iter().filter(|routing| !routing.complete_columns.is_empty()) {
            assert!(store.can_find_children(&routing.route), "routing {} lacks a child index", routing.id.0);
        }
        let old_schema = std::mem::replace(&mut self.schema, schema.clone());
        self.backfills.replace_schema(&old_schema, schema);
        self.backfills.start_indexed(schema, store);
        self.rebuild_graph();
    }

    /// Must follow a rewind of the store, which may have discarded commits of a backfill.
    pub fn restart_backfills(&mut self) {
        self.backfills.restart_all();
        self.output.forget_written_keys();
        self.fan_out = FanOutResolver::new(&self.graph, self.selection.limits);
    }

    fn rebuild_graph(&mut self) {
        let is_active = |routing: &&Routing| {
            !self.backfills.is_awaiting_indexes(routing.id) && !self.abandoned_routings.contains(&routing.id)
        };
        self.graph = RouteGraph::new(self.schema.routings.iter().filter(is_active), self.schema.partition_count);
        self.graph.set_deferred_tables(&self.deferred_tables);
        self.fan_out = FanOutResolver::new(&self.graph, self.selection.limits);
        self.prefetcher = Prefetcher::new(&self.graph);
    }

    pub fn get_schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// Starts or ends deferring the routings through `table`. Ending it requires that `has_deferred_rows` is false.
    pub fn set_table_deferred(&mut self, table: TableId, is_deferred: bool) {
        if is_deferred {
            self.deferred_tables.insert(table);
        } else {
            assert!(!self.has_deferred_rows(table), "a routing through table {} is not flushed", table.0);
            self.deferred_tables.remove(&table);
        }
        self.graph.set_deferred_tables(&self.deferred_tables);
    }

    pub fn is_table_deferred(&self, table: TableId) -> bool {
        self.deferred_tables.contains(&table)
    }

    /// Returns whether the route of a routing includes `table`.
    pub fn is_table_routed(&self, table: TableId) -> bool {
        self.schema.routings.iter().any(|routing| routing.route.list_tables().any(|other| other == table))
    }

    pub fn has_any_deferred_rows(&self) -> bool {
        !self.output.deferred_keys.is_empty()
    }

    /// Returns whether the log lacks changes of a routing through `table`.
    pub fn has_deferred_rows(&self, table: TableId) -> bool {
        let mut routings = self.output.deferred_keys.keys().filter_map(|id| self.schema.get_routing(*id));
        routings.any(|routing| routing.route.list_tables().any(|other| other == table))
    }

    /// Adds about `bytes_target` of deferred changes to the commit at `position`, once per commit.
    pub fn flush_deferred_rows(
        &mut self,
        store: &RowStore,
        position: u64,
        bytes_target: usize,
        mut add_change: impl FnMut(StreamId, Change<'_>),
    ) {
        self.output.set_position(position);
        let mut rows = RowSource { store, images: &self.images, key: &mut self.key };
        let mut deferred_keys = std::mem::take(&mut self.output.deferred_keys);
        let mut byte_count = 0;
        for (id, keys) in &mut deferred_keys {
            let (node, output) = self.graph.find_output(*id).expect("a routing with changes is active");
            // A commit has at most one change per stream and key.
            let mut added_keys = BTreeSet::new();
            while byte_count < bytes_target
                && let Some((partition, key)) = keys.pop_key()
            {
                let source = store.get_row(self.graph.nodes[node].route.table, &key).map(|stored| stored.row);
                byte_count += size_of::<Change<'_>>() + key.len() + source.as_ref().map_or(0, |row| row.len());
                let references = &mut self.fan_out.references;
                let is_in_partition =
                    |row: &&[u8]| references.list_partitions(&self.graph, node, row, &mut rows).contains(&partition);
                let row = source.as_deref().filter(|_| !output.columns.is_empty()).filter(is_in_partition);
                if added_keys.insert((partition, key.clone())) {
                    self.output.write_row(output, partition, &key, row, &mut add_change);
                }
            }
        }
        deferred_keys.retain(|_, keys| keys.get_length() > 0);
        self.output.deferred_keys = deferred_keys;
        self.reject_exhausted_routes(store);
    }

    /// Loads the memory that routing `changes` will need into the cache. Their own rows should be there already.
    pub fn prefetch_lookups<'a>(&self, store: &RowStore, changes: impl Iterator<Item = UpcomingChange<'a>>) {
        self.prefetcher.prefetch_lookups(store, changes);
    }

    /// Records that the newest commit is about to set `key` of `table` to `new_row`, or to delete it.
    #[inline]
    pub fn observe_change(&mut self, store: &RowStore, table: TableId, key: &[u8], new_row: Option<&[u8]>) {
        if self.graph.tables.contains_key(&table) {
            self.observe_located_change(store, table, store.look_up_key(table, key), key, new_row);
        }
    }

    /// As `observe_change`. `lookup` is that of `key`.
    #[inline]
    pub(crate) fn observe_located_change(
        &mut self,
        store: &RowStore,
        table: TableId,
        lookup: KeyLookup,
        key: &[u8],
        new_row: Option<&[u8]>,
    ) {
        let Some(routed_table) = self.graph.tables.get(&table) else { return };
        let mut add_images = |old_row: Option<&[u8]>| {
            if !old_row.zip(new_row).is_some_and(|(old, new)| routed_table.columns.are_rows_equal(old, new)) {
                self.images.add_change(RowImages { table, key, old_row, new_row });
            }
        };
        if store.read_located_row(table, lookup, |old_row| add_images(Some(old_row))).is_none() {
            add_images(None);
        }
    }

    /// Passes the changes of routings that the commit at `position` causes to `add_change`, at most one per stream and
    /// key. Returns false after about `row_count_max` rows, or fewer large ones; `store` must then not change before the
    /// next call. Never returns true while `has_overflowed`.
    #[inline]
    pub fn resolve_commit(
        &mut self,
        store: &RowStore,
        position: u64,
        row_count_max: usize,
        mut add_change: impl FnMut(StreamId, Change<'_>),
    ) -> bool {
        if self.images.is_empty() {
            return !self.has_overflowed();
        }
        self.output.set_position(position);
        let mut row_count = 0;
        let commit_bytes_end = self.commit_bytes.saturating_add(row_count_max.saturating_mul(SLICE_BYTES_PER_ROW));
        while row_count < row_count_max && self.commit_bytes < commit_bytes_end && !self.has_overflowed() {
            if self.commit_bytes > self.selection.limits.commit_bytes_max {
                self.suspend_changed_routings();
                break;
            }
            row_count += 1;
            let mut add_change = |stream, change: Change<'_>| {
                self.commit_bytes += CHANGE_OVERHEAD_BYTES + change.key.len() + change.row.map_or(0, <[u8]>::len);
                add_change(stream, change);
            };
            let rows = RowSource { store, images: &self.images, key: &mut self.key };
            let mut step = Step { graph: &self.graph, rows, output: &mut self.output, add_change: &mut add_change };
            if self.moves.resolve_next(&mut step, &mut self.fan_out) {
                continue;
            }
            let Some(copy_count) = self.fan_out.resolve_next(&mut step) else {
                self.images.clear_entries();
                self.moves.finish_commit();
                self.commit_bytes = 0;
                return true;
            };
            row_count += copy_count;
            self.reject_exhausted_routes(store);
        }
        false
    }

    /// Returns whether `continue_backfills` has work left, possibly after `WriterReplica::build_child_indexes`.
    pub fn has_unfinished_backfill(&self) -> bool {
        self.backfills.list_unfinished().next().is_some()
    }

    /// As `has_unfinished_backfill`, without the backfills that wait for a staged table.
    pub fn can_continue_backfill(&self) -> bool {
        let is_deferred = |id: TableId| self.graph.find_output(id).is_some_and(|(_, output)| output.is_deferred);
        !self.backfills.list_unfinished().all(is_deferred)
    }

    /// Returns whether a deploy would complete or remove a routing.
    pub fn has_finished_backfill(&self) -> bool {
        self.backfills.has_finished()
    }

    /// Returns whether `route` stays replicated, or has a routing in which the log holds `columns` of every row.
    pub fn is_route_settled(&self, route: &Route, columns: &BTreeSet<usize>) -> bool {
        let is_built = |routing: &Routing| {
            let built_columns =
                if self.is_backfill_finished(routing) { &routing.columns } else { &routing.complete_columns };
            built_columns.is_superset(columns)
        };
        self.schema.find_routing(route).is_some_and(is_built)
            || self.schema.replicated_routes.iter().any(|it| it.route == *route)
    }

    fn is_backfill_finished(&self, routing: &Routing) -> bool {
        self.backfills.is_finished(routing.id)
            && self.schema.get_routing(routing.id).is_some_and(|own| own.columns == routing.columns)
    }

    /// Adds about `bytes_target` of backfilled rows to the commit at `position`, which must be resolved and get no
    /// further change of a table.
    pub fn continue_backfills(
        &mut self,
        store: &RowStore,
        position: u64,
        bytes_target: usize,
        mut add_change: impl FnMut(StreamId, Change<'_>),
    ) {
        if self.has_overflowed() {
            return;
        }
        assert!(self.images.is_empty(), "the commit at position {position} is not resolved");
        if self.backfills.start_indexed(&self.schema, store) {
            self.rebuild_graph();
        }
        self.output.set_position(position);
        let rows = RowSource { store, images: &self.images, key: &mut self.key };
        let mut step = Step { graph: &self.graph, rows, output: &mut self.output, add_change: &mut add_change };
        self.backfills.visit_rows(&mut step, &mut self.fan_out.references, &self.prefetcher, bytes_target);
        self.reject_exhausted_routes(store);
    }
}

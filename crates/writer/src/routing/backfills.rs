//! Completes routings by visiting every source row, in ordinary commits.
//!
//! A backfill only repeats what the log has or should have, so a new writer, or one that has rewound, starts it again. The
//! backfill of a retired routing deletes its rows instead.

use std::collections::BTreeMap;

use livejoin_data::{Change, Routing, Schema, StreamId, TableId};

use super::output::Step;
use super::prefetch::{Prefetcher, UpcomingChange};
use super::references::References;
use crate::RowStore;
use crate::store::{KeyedRow, RowId};

/// Decides how many rows are prefetched for the rest of a step.
const ROW_BYTES_ESTIMATE: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Backfill {
    /// The router ignores the routing, which has no row in the log yet.
    AwaitingIndexes,
    Visiting {
        next_row: RowId,
    },
    Finished,
}

/// By the id of the routing.
#[derive(Default)]
pub(super) struct Backfills(BTreeMap<TableId, Backfill>);

impl Backfills {
    /// Continues the backfills whose route and columns are the same in both schemas.
    pub fn replace_schema(&mut self, old_schema: &Schema, schema: &Schema) {
        let get_backfill = |routing: &Routing| {
            let is_same = |old: &Routing| old.columns == routing.columns && old.route == routing.route;
            let old_backfill =
                self.0.get(&routing.id).filter(|_| old_schema.get_routing(routing.id).is_some_and(is_same));
            (routing.id, old_backfill.copied().unwrap_or(Backfill::AwaitingIndexes))
        };
        self.0 = schema.routings.iter().filter(|routing| routing.needs_backfill()).map(get_backfill).collect();
    }

    /// Starts the backfills whose child indexes are built. Returns whether there was one.
    pub fn start_indexed(&mut self, schema: &Schema, store: &RowStore) -> bool {
        let mut has_started = false;
        for (id, backfill) in self.0.iter_mut().filter(|(_, it)| **it == Backfill::AwaitingIndexes) {
            if store.can_find_children(&schema.get_routing(*id).expect("a backfill has a routing").route) {
                *backfill = Backfill::Visiting { next_row: RowId(0) };
                has_started = true;
            }
        }
        has_started
    }

    pub fn restart_all(&mut self) {
        for backfill in self.0.values_mut().filter(|backfill| **backfill != Backfill::AwaitingIndexes) {
            *backfill = Backfill::Visiting { next_row: RowId(0) };
        }
    }

    pub fn is_awaiting_indexes(&self, id: TableId) -> bool {
        self.0.get(&id) == Some(&Backfill::AwaitingIndexes)
    }

    pub fn is_finished(&self, id: TableId) -> bool {
        self.0.get(&id) == Some(&Backfill::Finished)
    }

    pub fn has_finished(&self) -> bool {
        self.0.values().any(|backfill| *backfill == Backfill::Finished)
    }

    pub fn list_unfinished(&self) -> impl Iterator<Item = TableId> {
        self.0.iter().filter(|(_, backfill)| **backfill != Backfill::Finished).map(|(id, _)| *id)
    }

    /// Writes about `bytes_target` of rows.
    pub fn visit_rows(
        &mut self,
        step: &mut Step<'_, impl FnMut(StreamId, Change<'_>)>,
        references: &mut References,
        prefetcher: &Prefetcher,
        bytes_target: usize,
    ) {
        let (graph, store) = (step.graph, step.rows.store);
        let mut byte_count = 0;
        for (id, backfill) in &mut self.0 {
            let Some((node, output)) = graph.find_output(*id).filter(|(_, it)| !it.is_deferred) else { continue };
            let table = graph.nodes[node].route.table;
            let mut upcoming_rows = Vec::new().into_iter();
            while let Backfill::Visiting { next_row } = *backfill
                && byte_count < bytes_target
            {
                if upcoming_rows.len() == 0 {
                    upcoming_rows =
                        read_rows(store, prefetcher, table, next_row, bytes_target - byte_count).into_iter();
                }
                let Some((row_id, source)) = upcoming_rows.next() else {
                    *backfill = Backfill::Finished;
                    break;
                };
                *backfill = Backfill::Visiting { next_row: RowId(row_id.0 + 1) };
                let partitions = references.list_partitions(graph, node, &source.row, &mut step.rows);
                if graph.nodes[node].has_fan_out {
                    references.budgets.debit_backfill(node, partitions.len());
                }
                byte_count += (size_of::<Change<'_>>() + source.key.len() + source.row.len()) * partitions.len().max(1);
                for partition in partitions {
                    step.output.write_backfilled_row(output, &source, partition, step.add_change);
                }
            }
        }
    }
}

/// Returns the next rows of `table` from `start` on, about `bytes_target` at most, and prefetches their routes.
fn read_rows<'a>(
    store: &'a RowStore,
    prefetcher: &Prefetcher,
    table: TableId,
    start: RowId,
    bytes_target: usize,
) -> Vec<(RowId, KeyedRow<'a>)> {
    let row_count_max = bytes_target.div_ceil(ROW_BYTES_ESTIMATE).min(store.get_prefetch_row_count());
    let (mut rows, mut byte_count) = (Vec::new(), 0);
    for id in store.prefetch_rows_from(table, start, row_count_max) {
        let source = store.get_row_by_id(table, id);
        byte_count += source.row.len();
        rows.push((id, source));
        if byte_count >= bytes_target {
            break;
        }
    }
    let changes = rows.iter().map(|(_, it)| UpcomingChange { table, key: &it.key, inserted_row: Some(&it.row) });
    prefetcher.prefetch_lookups(store, changes);
    rows
}

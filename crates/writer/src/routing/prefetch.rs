//! Prefetches the parents and referrers that the router will look up, for many changes at once.
//!
//! It covers the first hop of each route. Further ancestors have fewer rows, which tend to be in the cache.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use livejoin_data::{RouteHop, TableId};

use super::graph::RouteGraph;
use crate::store::{ChildAccess, write_parent_key};
use crate::{RowAccess, RowStore};

/// A change that is about to be applied.
#[derive(Clone, Copy)]
pub struct UpcomingChange<'a> {
    pub table: TableId,
    pub key: &'a [u8],
    /// `None` for an update or a delete, whose lookups follow from the stored row.
    pub inserted_row: Option<&'a [u8]>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Parent(TableId),
    Children { table: TableId, columns: Vec<usize>, reads_rows: bool },
}

/// The lookups of one table, by the columns that form their key. `None` stands for the primary key.
type TableLookups = BTreeMap<Option<Vec<usize>>, BTreeSet<Target>>;

#[derive(Default)]
pub(super) struct Prefetcher {
    tables: BTreeMap<TableId, TableLookups>,
}

impl Prefetcher {
    pub fn new(graph: &RouteGraph) -> Self {
        let find_referrers = |hop: &RouteHop| {
            let columns = hop.fan_out.as_ref()?.referrer_columns.clone();
            Some(Target::Children { table: hop.table, columns, reads_rows: true })
        };
        let mut tables: BTreeMap<TableId, TableLookups> = BTreeMap::new();
        for route in graph.nodes.iter().map(|node| &node.route) {
            let Some(hop) = route.hops.first() else { continue };
            let key_columns = (!hop.starts_at_primary_key()).then(|| hop.columns.clone());
            let targets = tables.entry(route.table).or_default().entry(key_columns.clone()).or_default();
            targets.extend(key_columns.map(|columns| Target::Children {
                table: route.table,
                columns,
                reads_rows: false,
            }));
            targets.insert(find_referrers(hop).unwrap_or(Target::Parent(hop.table)));
            // The referrers of a parent have the same key.
            let next_hop = route.hops.get(1).filter(|next| hop.fan_out.is_none() && next.starts_at_primary_key());
            targets.extend(next_hop.and_then(find_referrers));
        }
        Self { tables }
    }

    pub fn prefetch_lookups<'a>(&self, store: &RowStore, changes: impl Iterator<Item = UpcomingChange<'a>>) {
        if self.tables.is_empty() {
            return;
        }
        let (mut key, mut keys) = (Vec::new(), Vec::new());
        let mut lookups: Vec<(&Target, Range<usize>)> = Vec::new();
        for change in changes {
            for (columns, targets) in self.tables.get(&change.table).into_iter().flatten() {
                let start = keys.len();
                if let Some(columns) = columns {
                    let mut write_key = |row: &[u8]| write_parent_key(&mut key, columns, row);
                    let has_key = match change.inserted_row {
                        Some(row) => write_key(row),
                        None => store.read_row(change.table, change.key, write_key) == Some(true),
                    };
                    if !has_key {
                        continue;
                    }
                    keys.extend_from_slice(&key);
                } else {
                    keys.extend_from_slice(change.key);
                }
                lookups.extend(targets.iter().map(|target| (target, start..keys.len())));
            }
        }
        let parents = lookups.iter().filter_map(|(target, range)| match target {
            Target::Parent(table) => {
                Some(RowAccess { table: *table, key: &keys[range.clone()], insert_partition: None })
            }
            Target::Children { .. } => None,
        });
        let children = lookups.iter().filter_map(|(target, range)| match target {
            Target::Parent(_) => None,
            &&Target::Children { table, ref columns, reads_rows } => {
                Some(ChildAccess { table, columns, parent_key: &keys[range.clone()], reads_rows })
            }
        });
        store.prefetch_relatives(parents, children);
    }
}

//! Routings: additional copies of a table in the log, each partitioned by the key through which queries reach its rows.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::TableId;

/// Maps each row of `table` to a set of values: those of `column` in the rows that `hops` lead to, or in the row itself.
///
/// A NULL leads nowhere, and is no value. A route without a fan-out hop gives a row at most one value.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Route {
    pub table: TableId,
    /// The first starts at `table`, and each other at the table of the previous one.
    // The name in stored applications and fingerprints.
    #[serde(rename = "links")]
    pub hops: Vec<RouteHop>,
    /// A column index in the last of these tables.
    pub column: usize,
}

/// An equality between columns of a row and columns of the rows of `table`. No foreign key need declare it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RouteHop {
    /// The column indexes of the row at which the hop starts, in the order of those that they are compared with.
    pub columns: Vec<usize>,
    pub table: TableId,
    /// `None` for a hop to a *parent*, which compares with the primary key of `table`.
    pub fan_out: Option<FanOut>,
}

/// Describes a hop that leads to any number of rows, the *referrers*.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FanOut {
    pub referrer_columns: Vec<usize>,
    /// Whether `RouteHop::columns` is the primary key of its table, in key order.
    pub starts_at_primary_key: bool,
}

/// The rows of `route.table`, each in the partitions of its route values.
///
/// A row keeps its key and its column indexes. Every commit updates the routing together with its tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routing {
    /// Names its streams. It is drawn from the same sequence as the ids of tables.
    pub id: TableId,
    pub route: Route,
    /// The columns that the writer copies; the others are NULL. Empty while the rows of an unused routing are deleted.
    pub columns: BTreeSet<usize>,
    /// The subset of `columns` that queries may read. Empty until the log has every row.
    pub complete_columns: BTreeSet<usize>,
    /// `complete_columns` holds from this position on (inclusive). `withdraw_columns` must precede a fork below it.
    pub complete_position: u64,
    /// The lower positions from which some of `complete_columns` hold. Empty below cluster version 13.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub earlier_positions: BTreeMap<usize, u64>,
}

/// A fan-out route that has no routing, because replicating its table costs less. Queries read the table instead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicatedRoute {
    pub route: Route,
    /// If a routing has exceeded its budget: the row count of `route.table` at which to try again. Otherwise 0.
    pub retry_row_count: usize,
}

impl Route {
    /// Returns the route of the first hop's table, or `None` if the value is in the row itself.
    pub fn get_joined_route(&self) -> Option<Self> {
        let (first, others) = self.hops.split_first()?;
        Some(Self { table: first.table, hops: others.to_vec(), column: self.column })
    }

    /// Returns the same route over other tables, or `None` if `find_table` returns that for one.
    pub fn replace_tables(&self, find_table: impl Fn(TableId) -> Option<TableId>) -> Option<Self> {
        let hops = self.hops.iter().map(|hop| Some(RouteHop { table: find_table(hop.table)?, ..hop.clone() }));
        Some(Self { hops: hops.collect::<Option<_>>()?, table: find_table(self.table)?, column: self.column })
    }

    /// Returns whether a row can be in several partitions.
    pub fn has_fan_out(&self) -> bool {
        self.hops.iter().any(|hop| hop.fan_out.is_some())
    }

    /// Returns whether this route is `other`, or leads to it.
    pub fn includes_route(&self, other: &Self) -> bool {
        self.column == other.column
            && self.hops.ends_with(&other.hops)
            && self.list_tables().nth(self.hops.len() - other.hops.len()) == Some(other.table)
    }

    /// Returns the columns of `table` on which a row's values depend.
    pub fn get_own_columns(&self) -> &[usize] {
        self.hops.first().map_or(std::slice::from_ref(&self.column), |hop| &hop.columns)
    }

    /// Returns `table`, and then the table of each hop.
    pub fn list_tables(&self) -> impl Iterator<Item = TableId> + Clone {
        std::iter::once(self.table).chain(self.hops.iter().map(|hop| hop.table))
    }

    /// Returns each side of a hop that is not a primary key, as a table and its columns. A writer indexes those.
    pub fn list_child_indexes(&self) -> impl Iterator<Item = (TableId, &[usize])> {
        self.list_tables().zip(&self.hops).flat_map(|(table, hop)| {
            let start = (!hop.starts_at_primary_key()).then_some((table, hop.columns.as_slice()));
            let end = hop.fan_out.as_ref().map(|fan_out| (hop.table, fan_out.referrer_columns.as_slice()));
            start.into_iter().chain(end)
        })
    }
}

impl RouteHop {
    pub fn starts_at_primary_key(&self) -> bool {
        self.fan_out.as_ref().is_some_and(|fan_out| fan_out.starts_at_primary_key)
    }
}

impl Routing {
    pub fn is_retired(&self) -> bool {
        self.columns.is_empty()
    }

    /// Returns whether queries may read some of its columns.
    pub fn is_readable(&self) -> bool {
        !self.complete_columns.is_empty()
    }

    /// Returns the position from which one of `complete_columns` holds.
    pub fn get_column_position(&self, column: usize) -> u64 {
        self.earlier_positions.get(&column).copied().unwrap_or(self.complete_position)
    }

    /// Keeps only the complete columns that hold at `position`, which is below `complete_position`.
    pub fn withdraw_columns(&mut self, position: u64) {
        self.earlier_positions.retain(|_, column_position| *column_position <= position);
        self.complete_columns = self.earlier_positions.keys().copied().collect();
        self.complete_position = self.earlier_positions.values().copied().max().unwrap_or(self.complete_position);
        self.earlier_positions.retain(|_, column_position| *column_position < self.complete_position);
    }

    /// Returns whether the writer has to visit every row: to copy it, to add columns, or to delete it.
    pub fn needs_backfill(&self) -> bool {
        self.is_retired() || self.complete_columns != self.columns
    }
}

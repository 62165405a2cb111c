//! Lets a scan that needs no order, or only that of one column, read the ordered index of a page with the same key, which spares an index.

use livejoin_data::{DataType, Table};
use livejoin_sql::plan::{self, Node, SortKey};
use livejoin_sql::{Application, PagedScan, ScanRange};

use super::InputKind;
use crate::operator::sorted_rows::{RowOrder, SortColumn};
use crate::tuple::{Location, Scalar};

struct SharedOrder {
    input: InputKind,
    key_columns: Vec<usize>,
    order: RowOrder,
}

/// The orders of the pages of one application that index all rows by plain columns.
#[derive(Default)]
pub(crate) struct SharedOrders(Vec<SharedOrder>);

impl SharedOrders {
    pub fn from_application(application: &Application) -> Self {
        Self::from_plans(application.list_queries().iter().flat_map(|query| query.list_plans()))
    }

    pub fn from_plans<'a>(plans: impl Iterator<Item = &'a plan::Plan>) -> Self {
        let mut orders = Vec::new();
        for plan in plans {
            let mut stack: Vec<&Node> = plan.iter_roots().collect();
            while let Some(node) = stack.pop() {
                let pages = node.list_paged_scans(plan).into_iter();
                orders.extend(pages.filter_map(|page| find_shared_order(&page)));
                stack.extend(node.list_inputs());
            }
        }
        Self(orders)
    }

    /// Returns an order for the key of `scan` in which any `range` is an interval. It ties the query to no column that a
    /// migration could change without changing the query.
    pub fn find_order(&self, scan: &plan::Scan, table: &Table, range: Option<&ScanRange>) -> Option<RowOrder> {
        let (input, key_columns) = (InputKind::from_scan(scan), list_key_columns(scan));
        let is_usable = |order: &RowOrder| {
            let columns: Vec<_> = order.list_locations().iter().map(|location| location.column as usize).collect();
            columns.iter().all(|it| table.primary_key.contains(it) || scan.columns.iter().any(|(other, _)| other == it))
                && range.is_none_or(|range| range.column == columns[0] && range.key.collation.is_c())
        };
        let candidates = self.0.iter().filter(|shared| shared.input == input && shared.key_columns == key_columns);
        candidates.map(|shared| &shared.order).find(|order| is_usable(order)).cloned()
    }
}

/// Returns the order by the table column `column`.
pub(super) fn compile_sort_column(column: usize, data_type: &DataType, key: &SortKey) -> SortColumn {
    SortColumn::new(Scalar::new_column(Location { source: 0, column: column as u32 }, data_type.clone()), key)
}

fn list_key_columns(scan: &plan::Scan) -> Vec<usize> {
    scan.key.iter().map(|(column, _)| *column).collect()
}

fn find_shared_order(page: &PagedScan<'_>) -> Option<SharedOrder> {
    let compile_key = |(value, key): &(plan::Scalar, SortKey)| {
        let (column, _) = page.scan.columns.iter().find(|(_, variable)| Some(variable) == value.as_column())?;
        key.collation.is_c().then(|| compile_sort_column(*column, &value.data_type, key))
    };
    let order = RowOrder(page.order.iter().map(compile_key).collect::<Option<_>>()?);
    let is_shared = !order.0.is_empty() && page.list_index_conditions().is_empty();
    is_shared.then(|| SharedOrder {
        input: InputKind::from_scan(page.scan),
        key_columns: list_key_columns(page.scan),
        order,
    })
}

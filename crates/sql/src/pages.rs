//! Finds the scans that determine the order of a `TopK`, so that they read only the first rows of their keys.

use crate::plan::{JoinKind, Node, Operator, Plan, Scalar, Scan, SortKey};
use crate::relation::VariableSet;
use crate::scalar::ScalarExt;

/// A sort key with more nodes than this is not indexed. Nested derived tables can double its size at each level.
const SORT_KEY_SIZE_MAX: usize = 200;

/// A scan below a `TopK`, with only filters, maps, joins and unions in between. It is leftmost, or else the right side of
/// a leftmost join.
pub struct PagedScan<'a> {
    pub scan: &'a Scan,
    /// The leading keys of the order that depend only on the scanned row, each with its value as an expression of it.
    pub order: Vec<(Scalar, SortKey)>,
    /// Whether `order` is the whole order, and each row of the `TopK` has the id of its scanned row.
    pub has_same_tie_order: bool,
}

impl PagedScan<'_> {
    /// Returns the conditions that are the same for every binding. The index omits the rows that fail them, so that a
    /// page of open issues skips none of the closed ones.
    pub fn list_index_conditions(&self) -> Vec<Scalar> {
        let conditions = self.scan.filter.iter().cloned().flat_map(Scalar::into_conjuncts);
        conditions.filter(|it| self.scan.defines_all_variables(it) && !it.is_fallible()).collect()
    }
}

impl Node {
    /// Returns the paged scans of a `TopK` with a limit, or of a window with a limit and one partition, left to right.
    /// Any other node has none.
    pub fn list_paged_scans(&self, plan: &Plan) -> Vec<PagedScan<'_>> {
        let (input, order, needs_ties) = match &self.operator {
            Operator::TopK { is_implied: true, .. } if !plan.are_implied_orders_indexed => return Vec::new(),
            Operator::TopK { input, order, limit: Some(_), .. } => (input, order, false),
            Operator::Window { input, window } if window.limit.is_some() && window.partition.is_empty() => {
                (input, &window.order, true)
            }
            _ => return Vec::new(),
        };
        if !plan.is_order_indexed && plan.order.iter().flatten().any(|key| order.contains(key)) {
            return Vec::new();
        }
        // A value of the binding is the same in all rows.
        let keys = order.iter().filter(|key| input.columns.contains(&key.column));
        let order = keys.map(|key| (plan.build_reference(key.column), *key)).collect();
        let mut scans = Vec::new();
        collect_paged_scans(input, order, !needs_ties, plan, &mut scans);
        scans
    }
}

/// `keeps_tie_order` is false once `order` has lost a key, or a row's id has changed.
fn collect_paged_scans<'a>(
    node: &'a Node,
    mut order: Vec<(Scalar, SortKey)>,
    keeps_tie_order: bool,
    plan: &Plan,
    scans: &mut Vec<PagedScan<'a>>,
) {
    let key_count = order.len();
    match &node.operator {
        Operator::Scan(scan) => {
            let order: Vec<_> = order.into_iter().take_while(|(value, _)| scan.defines_all_variables(value)).collect();
            let has_same_tie_order = keeps_tie_order && order.len() == key_count;
            let has_row_key = order.iter().any(|(value, _)| !value.list_variables().is_empty());
            if !node.has_at_most_one_row && (has_same_tie_order || has_row_key) {
                scans.push(PagedScan { scan, order, has_same_tie_order });
            }
        }
        Operator::Filter { input, .. } | Operator::CompareTime { input, .. } => {
            collect_paged_scans(input, order, keeps_tie_order, plan, scans)
        }
        Operator::Map { input, columns } => {
            let find_definition = |variable| Some(columns.iter().find(|(other, _)| *other == variable)?.1.clone());
            order.iter_mut().for_each(|(value, _)| value.substitute_variables(&find_definition));
            order.truncate(order.iter().take_while(|(value, _)| value.count_nodes() <= SORT_KEY_SIZE_MAX).count());
            let keeps_tie_order = keeps_tie_order && order.len() == key_count;
            collect_paged_scans(input, order, keeps_tie_order, plan, scans);
        }
        Operator::Join { kind, left, right } => {
            let scan_count = scans.len();
            if *kind == JoinKind::Inner && can_merge_keys(right, &left.columns.iter().copied().collect()) {
                collect_paged_scans(right, order.clone(), false, plan, scans);
            }
            if scans.len() > scan_count {
                return;
            }
            collect_paged_scans(left, order, keeps_tie_order && right.has_at_most_one_row, plan, scans);
        }
        Operator::UnionAll { branches, outputs } => {
            for (branch, columns) in branches {
                let find_column =
                    |variable| Some(plan.build_reference(columns[outputs.iter().position(|it| *it == variable)?]));
                let mut order = order.clone();
                order.iter_mut().for_each(|(value, _)| value.substitute_variables(&find_column));
                collect_paged_scans(branch, order, false, plan, scans);
            }
        }
        _ => {}
    }
}

/// Returns whether one page can span the keys that the left rows of a join look up in `right`.
pub(crate) fn can_merge_keys(right: &Node, left_columns: &VariableSet) -> bool {
    let Operator::Scan(scan) = &right.operator else { return false };
    !scan.key.iter().any(|(_, value)| value.is_fallible())
        && scan.filter.iter().all(|filter| filter.list_variables().is_disjoint(left_columns))
}

impl Scan {
    /// Returns whether `expression` reads nothing but the scanned row.
    fn defines_all_variables(&self, expression: &Scalar) -> bool {
        expression.list_variables().iter().all(|variable| self.columns.iter().any(|(_, column)| column == variable))
    }
}

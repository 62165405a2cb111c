//! Moves each limit to the scans that determine its order, where the executor reads only the first rows.
//!
//! The executor itself applies a limit to its leftmost scans, and to a joined scan that leads the order (see
//! [`crate::pages`]). For any other right side of a join, this pass adds a limit:
//! the first `n` rows of a join contain at most the first `n` matches of each left row.

use livejoin_data::{DataType, Datum, Function, Schema, resolve_operator};

use super::lower::build_node;
use super::pipeline::{Pipeline, Step};
use super::prune::{prune_node, take_node};
use super::uniqueness::is_single_row_limit;
use crate::pages::can_merge_keys;
use crate::plan::{JoinKind, Node, Operator, Scalar, SortKey, Variable};
use crate::relation::{VariableSet, Variables};
use crate::scalar::ScalarExt;

/// Stands for no limit. The sum of two does not overflow.
const ROW_COUNT_MAX: i64 = 1 << 60;

pub(super) struct LimitPushdown<'a> {
    pub schema: &'a Schema,
    pub variables: &'a mut Variables,
}

/// The arguments of a `TopK` that has a limit.
#[derive(Clone)]
pub(super) struct Window {
    pub order: Vec<SortKey>,
    pub limit: Scalar,
    pub offset: Option<Scalar>,
    pub is_implied: bool,
}

impl Window {
    pub fn from_first_row(order: Vec<SortKey>) -> Self {
        Self { order, limit: build_row_count(1), offset: None, is_implied: false }
    }

    /// Builds a node whose columns and bindings the prune pass fills in.
    pub fn apply_to(self, input: Node) -> Node {
        let Self { order, limit, offset, is_implied } = self;
        let has_at_most_one_row = input.has_at_most_one_row || is_single_row_limit(Some(&limit));
        build_node(
            Operator::TopK { input: Box::new(input), order, limit: Some(limit), offset, is_implied },
            has_at_most_one_row,
        )
    }

    /// Returns the window without an offset that ends at the same row. An invalid bound is left to this window's error.
    pub fn include_offset(&self, order: Vec<SortKey>) -> Self {
        let Some(offset) = &self.offset else { return Self { order, is_implied: true, ..self.clone() } };
        let apply_bound =
            |function, value, bound| Scalar::new_call(function, vec![value, build_row_count(bound)], DataType::BigInt);
        // Both functions ignore NULL, which is no limit and an offset of zero.
        let limit = apply_bound(Function::Greatest, apply_bound(Function::Least, self.limit.clone(), ROW_COUNT_MAX), 0);
        let offset = apply_bound(Function::Least, apply_bound(Function::Greatest, offset.clone(), 0), ROW_COUNT_MAX);
        Self {
            order,
            limit: resolve_operator("+", vec![limit, offset]).expect("both are bigint"),
            offset: None,
            is_implied: true,
        }
    }

    fn accepts_any_rows(&self) -> bool {
        self.order.is_empty() && self.offset.is_none()
    }

    /// Returns whether the window has the first row of every input, and its bounds cannot fail.
    fn is_constant_prefix(&self) -> bool {
        self.offset.is_none() && self.limit.as_integer_literal().is_some_and(|limit| limit > 0)
    }
}

pub(super) fn build_row_count(count: i64) -> Scalar {
    Scalar::new_literal(Datum::Integer(count), DataType::BigInt)
}

impl LimitPushdown<'_> {
    /// Rewrites the pruned `node` from the top down. The result is pruned too.
    pub fn rewrite_node(&mut self, node: &mut Node) {
        let required = node.columns.iter().copied().collect();
        if let Operator::TopK { input, order, limit: Some(limit), offset, is_implied } = &mut node.operator {
            let window =
                Window { order: order.clone(), limit: limit.clone(), offset: offset.clone(), is_implied: *is_implied };
            let has_at_most_one_row = node.has_at_most_one_row;
            *node = prune_node(self.push_window(window, take_node(input).into()), &required);
            node.has_at_most_one_row |= has_at_most_one_row;
        } else if self.limit_aggregate_input(node) {
            *node = prune_node(take_node(node), &required);
        }
        node.list_inputs_mut().into_iter().for_each(|input| self.rewrite_node(input));
    }

    fn push_window(&mut self, mut window: Window, mut input: Pipeline) -> Node {
        self.prepare_scan(&mut window, &mut input);
        self.prepare_union(&mut window, &mut input);
        let Some((index, order)) = find_ordering_join(&input, &window.order) else {
            return window.apply_to(input.into_node());
        };
        let mut later_steps = input.steps.split_off(index + 1);
        let Some(Step::Join(kind, right)) = input.steps.pop() else { unreachable!("step {index} is a join") };
        let has_one_left_row = input.source.has_at_most_one_row && !input.steps.iter().any(Step::can_multiply_rows);
        let is_leading = order.first().is_some_and(|key| window.order.first() == Some(key));
        if kind == JoinKind::Inner
            && is_leading
            && !has_one_left_row
            && let Some(mut right) = self.take_mergeable_scan(&input, &right, &mut later_steps)
        {
            window
                .order
                .extend(build_missing_keys(self.add_primary_key(&mut right).unwrap_or_default(), &window.order));
            input.steps.push(Step::Join(kind, right));
            input.steps.extend(later_steps);
            return window.apply_to(input.into_node());
        }
        let keeps_later_steps = can_precede(&right, &later_steps, &order);
        let mut right = Pipeline::from(right);
        if !keeps_later_steps {
            right.extend(later_steps.drain(..));
        }
        let is_replaced =
            has_one_left_row && window.is_constant_prefix() && !later_steps.iter().any(Step::can_multiply_rows);
        let mut inner_window = window.include_offset(order);
        inner_window.is_implied = window.is_implied || !is_replaced;
        if !is_replaced && !window.accepts_any_rows() {
            let tie_breakers = self.list_tie_breakers(&mut right, &window.order);
            inner_window.order.extend(&tie_breakers);
            window.order.extend(tie_breakers);
        }
        input.steps.push(Step::Join(kind, inner_window.apply_to(right.into_node())));
        input.steps.extend(later_steps);
        if is_replaced { input.into_node() } else { window.apply_to(input.into_node()) }
    }

    /// Returns `right` with the filter above its join, if one page can then span its keys. A bound that depends on the
    /// left row, or an optional filter, needs a page per key instead.
    fn take_mergeable_scan(&self, left: &Pipeline, right: &Node, later_steps: &mut Vec<Step>) -> Option<Node> {
        let filter =
            if let Some(Step::Filter(predicate)) = later_steps.first() { Some(predicate.clone()) } else { None };
        let mut right = Pipeline::from(right.clone());
        right.extend(filter.clone().map(Step::Filter));
        let right = right.into_node();
        let Operator::Scan(scan) = &right.operator else { return None };
        let is_mergeable = can_merge_keys(&right, &left.list_columns()) && self.list_optional_keys(scan).is_empty();
        later_steps.drain(..usize::from(is_mergeable && filter.is_some()));
        is_mergeable.then_some(right)
    }

    /// Gives a leftmost scan the indexes that let it skip rows.
    fn prepare_scan(&mut self, window: &mut Window, input: &mut Pipeline) {
        let Operator::Scan(scan) = &input.source.operator else { return };
        if window.order.is_empty() {
            let range = scan.find_range().filter(|_| !input.source.has_at_most_one_row);
            return window.order.extend(range.map(|range| range.key));
        }
        // The prune pass removes these columns unless the order gets them.
        let primary_key = self.add_primary_key(&mut input.source).unwrap_or_default();
        if self.split_order_choices(&window.order, input) {
            window.order.extend(build_missing_keys(primary_key, &window.order));
        } else {
            self.split_optional_filters(&mut input.source);
        }
    }

    /// The scans of a union read all rows that tie with the last one, so an order becomes total where it can. Without
    /// an order, any rows of each branch will do.
    fn prepare_union(&mut self, window: &mut Window, input: &mut Pipeline) {
        let Operator::UnionAll { branches, outputs } = &input.source.operator else { return };
        let is_union_column = |key: &SortKey| outputs.contains(&key.column);
        let has_join = branches.iter().any(|(branch, _)| branch.list_scans().len() > 1 || has_elements(branch));
        let is_pushed = (window.accepts_any_rows() || has_join)
            && window.order.iter().all(is_union_column)
            && !input.steps.iter().any(Step::can_drop_rows);
        let is_leading = |key: &SortKey| input.list_origins(key.column).is_disjoint(&input.list_joined_columns(0));
        if !is_pushed && window.order.iter().all(is_leading) {
            let tie_breakers = self.add_primary_key(&mut input.source).unwrap_or_default();
            window.order.extend(build_missing_keys(tie_breakers, &window.order));
        }
        let Operator::UnionAll { branches, outputs } = &mut input.source.operator else { unreachable!("see above") };
        for (branch, columns) in branches.iter_mut().filter(|(branch, _)| is_pushed && !branch.has_at_most_one_row) {
            let rename_key = |key: &SortKey| {
                let index = outputs.iter().position(|output| *output == key.column).expect("it is a union column");
                SortKey { column: columns[index], ..*key }
            };
            *branch = window.include_offset(window.order.iter().map(rename_key).collect()).apply_to(take_node(branch));
        }
    }

    /// Returns the keys that make `order` total on the rows of `input`, as far as primary keys can. A limit above and one
    /// below a join would otherwise break ties differently, and consecutive pages would overlap.
    fn list_tie_breakers(&mut self, input: &mut Pipeline, order: &[SortKey]) -> Vec<SortKey> {
        let mut columns = self.add_primary_key(&mut input.source).unwrap_or_default();
        for step in &mut input.steps {
            if let Step::Join(_, right) = step {
                columns.extend(self.add_primary_key(right).unwrap_or_default());
            }
        }
        build_missing_keys(columns, order)
    }

    /// Returns columns that identify the rows of a scan, or of a union of scans of one table. Adds them if necessary.
    fn add_primary_key(&mut self, node: &mut Node) -> Option<Vec<Variable>> {
        let scans = node.list_scans();
        let (first, table) = (scans.first()?, self.schema.get_table(scans.first()?.table)?);
        let is_scan = |node: &Node| matches!(node.operator, Operator::Scan(_));
        let is_union =
            matches!(node.operator, Operator::UnionAll { .. }) && node.list_inputs().into_iter().all(is_scan);
        if node.has_at_most_one_row || !(is_scan(node) || is_union) || scans.iter().any(|it| it.table != first.table) {
            return None;
        }
        let is_keyed = |index: &usize| scans.iter().all(|scan| scan.key.iter().any(|(other, _)| other == index));
        let indexes: Vec<usize> = table.primary_key.iter().copied().filter(|index| !is_keyed(index)).collect();
        Some(indexes.into_iter().map(|index| self.ensure_column(node, index)).collect())
    }

    /// Returns the variable for the table column `index` of a scan, or of a union of scans.
    fn ensure_column(&mut self, node: &mut Node, index: usize) -> Variable {
        match &mut node.operator {
            Operator::Scan(scan) => {
                if let Some((_, variable)) = scan.columns.iter().find(|(other, _)| *other == index) {
                    return *variable;
                }
                let column = &self.schema.get_table(scan.table).expect("a scanned table exists").columns[index];
                let name = format!("{}.{}", scan.alias, column.name);
                let variable = self.variables.create_variable(name, column.data_type.clone());
                scan.columns.push((index, variable));
                scan.columns.sort();
                variable
            }
            Operator::UnionAll { branches, outputs } => {
                let added: Vec<_> = branches.iter_mut().map(|(branch, _)| self.ensure_column(branch, index)).collect();
                let is_output =
                    |position: &usize| branches.iter().zip(&added).all(|(it, added)| it.1[*position] == *added);
                if let Some(position) = (0..outputs.len()).find(is_output) {
                    return outputs[position];
                }
                branches.iter_mut().zip(&added).for_each(|((_, columns), variable)| columns.push(*variable));
                *outputs.push_mut(self.variables.copy_variable(added[0]))
            }
            _ => unreachable!("the caller has checked the operator"),
        }
    }
}

fn build_missing_keys(columns: Vec<Variable>, order: &[SortKey]) -> Vec<SortKey> {
    let is_missing = |column: &Variable| order.iter().all(|key| key.column != *column);
    columns.into_iter().filter(is_missing).map(SortKey::new_ascending).collect()
}

fn has_elements(node: &Node) -> bool {
    matches!(node.operator, Operator::Elements { .. }) || node.list_inputs().into_iter().any(has_elements)
}

/// Returns whether a limit on `node` can shorten the read of a scan.
pub(super) fn has_limitable_scan(node: &Node) -> bool {
    !node.has_at_most_one_row
        && match node.operator {
            Operator::Scan(_) => true,
            Operator::Reduce { .. } | Operator::TopK { .. } | Operator::Window { .. } | Operator::Recursion(_) => false,
            _ => node.list_inputs().into_iter().any(has_limitable_scan),
        }
}

/// Returns the first join whose right side leads the order among the rows of one left row, and the keys of that order.
fn find_ordering_join(input: &Pipeline, order: &[SortKey]) -> Option<(usize, Vec<SortKey>)> {
    input.steps.iter().enumerate().find_map(|(index, step)| {
        let Step::Join(kind, right) = step else { return None };
        let joined_columns = input.list_joined_columns(index);
        let is_varying = |key: &SortKey| !input.list_origins(key.column).is_disjoint(&joined_columns);
        let order: Vec<_> = order.iter().copied().filter(is_varying).collect();
        let right_columns: VariableSet = right.columns.iter().copied().collect();
        let is_leading = order.first().is_none_or(|key| input.list_origins(key.column).is_subset(&right_columns));
        // The row of NULLs of an outer join has to pass the later steps, so they cannot enter its right side.
        let is_valid = *kind == JoinKind::Inner || can_precede(right, &input.steps[index + 1..], &order);
        (has_limitable_scan(right) && is_leading && is_valid).then_some((index, order))
    })
}

/// Returns whether a limit in `order` on `right` alone is valid before `later_steps`.
fn can_precede(right: &Node, later_steps: &[Step], order: &[SortKey]) -> bool {
    order.iter().all(|key| right.columns.contains(&key.column)) && !later_steps.iter().any(Step::can_drop_rows)
}

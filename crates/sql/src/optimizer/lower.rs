//! Orders the items of each block greedily, and applies each predicate as soon as its variables are defined.
//!
//! A predicate that joins an item to earlier ones enters that item, through groupings and unions down to a scan.
//! A derived table is thus computed only for the keys that a view needs.

use livejoin_data::Schema;

use super::conditions::{Conditions, KnownValues};
use super::cost::are_all_keyed;
use super::partial_aggregates::has_one_form_per_value;
use super::scan::{find_array_lookup, split_keyed_disjunction};
use super::uniqueness::{is_block_unique, is_item_unique, is_single_row_limit};
use crate::plan::{JoinKind, Node, Operator, Scalar, Variable, Window};
use crate::relation::{Block, Item, Reduce, TopK, VariableSet, Variables};
use crate::scalar::{self, ScalarExt};
use crate::window::list_common_partition_columns;

pub(super) struct Lowering<'a> {
    pub schema: &'a Schema,
    pub variables: &'a mut Variables,
    pub known_values: KnownValues,
    /// The first sort key of each window so far.
    ordering_columns: VariableSet,
}

/// The table that orders a window wins a tie, since the window then reads only its first rows. Against a more selective
/// table it loses: a rare match would make it read its whole key.
const ORDERING_TABLE_WEIGHT: f64 = 0.999;

/// When an item joins. Earlier stages can only reduce the rows that later ones see.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    /// Inner joins and filtering lookups, by estimated row count.
    Selective(f64),
    /// Needed to decide which rows exist, but able to multiply rows.
    Required,
    /// Only extends the surviving rows.
    Extending,
}

impl<'a> Lowering<'a> {
    pub fn new(schema: &'a Schema, variables: &'a mut Variables) -> Self {
        Self { schema, variables, known_values: KnownValues::new(), ordering_columns: VariableSet::new() }
    }

    pub fn lower_block(&mut self, block: Block) -> Node {
        let has_at_most_one_row = is_block_unique(self.schema, &block, &VariableSet::new());
        let mut unbound = block.list_outputs();
        let mut conditions = Conditions::new(&block.items, block.predicates);
        let mut items = block.items;
        let mut source = build_node(Operator::SingleRow, true);
        if let Some(Item::PreviousRows(columns)) = items.extract_if(.., |it| matches!(it, Item::PreviousRows(_))).next()
        {
            unbound.retain(|variable| !columns.contains(variable));
            source = build_node(Operator::PreviousRows { columns }, false);
        }
        let gate = conditions.take_ready(&unbound, &self.known_values, self.variables);
        let mut node = build_filter(source, gate);
        while !items.is_empty() {
            let item = items.remove(self.select_next_item(&items, &conditions, &unbound));
            unbound = &unbound - &item.list_outputs();
            let predicates = conditions.take_ready(&unbound, &self.known_values, self.variables);
            node = self.join_item(node, item, predicates);
        }
        node.has_at_most_one_row |= has_at_most_one_row;
        node
    }

    fn select_next_item(&self, items: &[Item], conditions: &Conditions, unbound: &VariableSet) -> usize {
        let mut required = conditions.list_variables();
        let mut candidates = Vec::new();
        // An item precedes the items that read its columns, and the earliest item wins a tie.
        for (index, item) in items.iter().enumerate().rev() {
            let free_variables = item.list_free_variables();
            let is_required = !item.is_never_empty() || !item.list_outputs().is_disjoint(&required);
            if is_required {
                required.extend(&free_variables);
            }
            if !free_variables.is_disjoint(unbound) {
                continue;
            }
            // A single row that depends on no other item can supply a key or a bound.
            let is_single_row = is_item_unique(self.schema, item, &VariableSet::new());
            let stage = if !is_required {
                Stage::Extending
            } else if item.is_never_empty() && !is_single_row {
                Stage::Required
            } else {
                let is_ordering = matches!(item, Item::Table(reference) if !reference.list_outputs().is_disjoint(&self.ordering_columns));
                let weight = if is_ordering { ORDERING_TABLE_WEIGHT } else { 1.0 };
                let row_count = self.estimate_candidate(item, conditions, unbound);
                Stage::Selective(if row_count > 2.0 { row_count * weight } else { row_count })
            };
            candidates.push((stage, index));
        }
        candidates.sort_by(|first, second| first.partial_cmp(second).expect("an estimate is not NaN"));
        let (_, best_index) = *candidates.first().expect("the first item reads no column of a later one");
        best_index
    }

    fn join_item(&mut self, left: Node, item: Item, mut predicates: Vec<Scalar>) -> Node {
        let outputs = item.list_outputs();
        let joined = match item {
            Item::Map(variable, expression) => build_map(left, variable, expression),
            Item::Left { input, gate } => {
                let gate = build_filter(build_node(Operator::SingleRow, true), Vec::from_iter(gate));
                let right = build_join(JoinKind::Inner, gate, self.lower_block(input));
                self.known_values.retain(|variable, _| !outputs.contains(variable));
                build_join(JoinKind::Left, left, right)
            }
            Item::Table(reference) => {
                // A filter on outer columns stays above the join, so that left rows share one instance per key.
                let is_shareable = !left.has_at_most_one_row;
                let is_scanned = |predicate: &mut Scalar| {
                    !is_shareable || predicate.list_variables().is_subset(&outputs) || is_key(predicate, &outputs)
                };
                let right = self.lower_table(reference, predicates.extract_if(.., is_scanned).collect());
                build_join(JoinKind::Inner, left, right)
            }
            Item::Reduce(reduce) => {
                build_join(JoinKind::Inner, left, self.lower_reduce(reduce, &outputs, &mut predicates))
            }
            Item::Unnest(unnest) => build_join(JoinKind::Inner, left, build_node(Operator::Unnest(unnest), false)),
            Item::TopK(top_k) => build_join(JoinKind::Inner, left, self.lower_top_k(top_k)),
            Item::UnionAll { branches, outputs: union_outputs } => {
                let pushed: Vec<_> = predicates.extract_if(.., |p| is_pushable(p, &outputs, &outputs)).collect();
                build_join(JoinKind::Inner, left, self.lower_union(branches, union_outputs, &pushed))
            }
            Item::MaxOneRow(input) => {
                let right = build_node(Operator::MaxOneRow { input: Box::new(self.lower_block(input)) }, true);
                // Several rows replace the columns by error values.
                self.known_values.retain(|variable, _| !outputs.contains(variable));
                build_join(JoinKind::Inner, left, right)
            }
            Item::Windows { input, windows } => {
                build_join(JoinKind::Inner, left, self.lower_windows(input, windows, &outputs, &mut predicates))
            }
            Item::Recursion(recursion) => {
                build_join(JoinKind::Inner, left, self.lower_recursion(*recursion, &outputs, &mut predicates))
            }
            Item::PreviousRows(_) => unreachable!("the previous rows are the source of their block"),
            Item::Semi(_) => unreachable!("the rewrite pass replaces every semi-join"),
        };
        // A window or a grouping may already have equated its columns with the same parameter.
        predicates.retain(|predicate| {
            !predicate.as_lookup(&outputs).is_some_and(|(column, value)| self.known_values.get(&column) == Some(value))
        });
        build_filter(joined, predicates)
    }

    /// Takes the predicates on the group key out of `predicates`, and applies them below the grouping.
    fn lower_reduce(&mut self, reduce: Reduce, outputs: &VariableSet, predicates: &mut Vec<Scalar>) -> Node {
        let Reduce { mut input, group_key, mut aggregates } = reduce;
        let key_columns = group_key.iter().copied().collect();
        let has_one_group = are_all_keyed(&key_columns, outputs, predicates);
        if !group_key.is_empty() {
            input
                .predicates
                .extend(predicates.extract_if(.., |predicate| is_pushable(predicate, outputs, &key_columns)));
        }
        let input_columns = input.list_outputs();
        for aggregate in &mut aggregates {
            aggregate.order.retain(|key| input_columns.contains(&key.column));
        }
        let input = Box::new(self.lower_block(input));
        let has_at_most_one_row = has_one_group || input.has_at_most_one_row;
        build_node(Operator::Reduce { input, group_key, aggregates }, has_at_most_one_row)
    }

    fn lower_top_k(&mut self, TopK { input, order, limit, offset }: TopK) -> Node {
        self.ordering_columns.extend(order.first().map(|key| key.column));
        let input = self.lower_block(input);
        let is_limit_positive = limit.as_ref().and_then(Scalar::as_integer_literal).is_some_and(|limit| limit > 0);
        if input.has_at_most_one_row && offset.is_none() && is_limit_positive {
            return input;
        }
        let has_at_most_one_row = input.has_at_most_one_row || is_single_row_limit(limit.as_ref());
        build_node(
            Operator::TopK { input: Box::new(input), order, limit, offset, is_implied: false },
            has_at_most_one_row,
        )
    }

    /// Takes the predicates that select whole partitions out of `predicates`, and applies them below the windows.
    fn lower_windows(
        &mut self,
        mut input: Block,
        windows: Vec<Window>,
        outputs: &VariableSet,
        predicates: &mut Vec<Scalar>,
    ) -> Node {
        let columns = list_common_partition_columns(&windows);
        let is_pushed = |predicate: &mut Scalar| is_key_condition(predicate, outputs, &columns, self.variables);
        input.predicates.extend(predicates.extract_if(.., is_pushed));
        let limited_windows = windows.iter().filter(|window| window.limit.is_some());
        self.ordering_columns.extend(limited_windows.filter_map(|window| Some(window.order.first()?.column)));
        windows.into_iter().fold(self.lower_block(input), |input, window| {
            let has_at_most_one_row = input.has_at_most_one_row;
            build_node(Operator::Window { input: Box::new(input), window }, has_at_most_one_row)
        })
    }

    fn lower_union(
        &mut self,
        branches: Vec<(Block, Vec<Variable>)>,
        outputs: Vec<Variable>,
        pushed: &[Scalar],
    ) -> Node {
        let lower_branch = |(mut branch, columns): (Block, Vec<Variable>)| {
            branch.predicates.extend(rename_for_branch(pushed, &outputs, &columns, self.variables));
            (self.lower_block(branch), columns)
        };
        let branches: Vec<_> = branches.into_iter().map(lower_branch).collect();
        for (index, output) in outputs.iter().enumerate() {
            let mut values = branches.iter().map(|(_, columns)| self.known_values.get(&columns[index]));
            if let Some(value) = values.next().flatten().filter(|first| values.all(|value| value == Some(first))) {
                self.known_values.insert(*output, value.clone());
            }
        }
        build_node(Operator::UnionAll { branches, outputs }, false)
    }
}

pub(super) fn is_key(predicate: &Scalar, outputs: &VariableSet) -> bool {
    predicate.as_lookup(outputs).is_some()
        || find_array_lookup(predicate, outputs).is_some()
        || split_keyed_disjunction(predicate, outputs).is_some()
}

/// Returns whether `predicate` reads only `columns` among an item's `outputs`.
pub(super) fn is_pushable(predicate: &Scalar, outputs: &VariableSet, columns: &VariableSet) -> bool {
    (&predicate.list_variables() & outputs).is_subset(columns)
}

/// Returns whether `predicate` is pushable, and has one result for all rows that are equal in `columns`.
pub(super) fn is_key_condition(
    predicate: &Scalar,
    outputs: &VariableSet,
    columns: &VariableSet,
    variables: &Variables,
) -> bool {
    let has_one_form = |column: &Variable| has_one_form_per_value(&variables.get_info(*column).data_type);
    is_pushable(predicate, outputs, columns)
        && (predicate.as_lookup(outputs).is_some()
            || predicate.list_variables().intersection(columns).all(has_one_form))
}

/// Restates `predicates` over a union's `outputs` in terms of one branch's `columns`.
pub(super) fn rename_for_branch(
    predicates: &[Scalar],
    outputs: &[Variable],
    columns: &[Variable],
    variables: &Variables,
) -> Vec<Scalar> {
    let find_column = |variable| Some(variables.build_reference(columns[outputs.iter().position(|v| *v == variable)?]));
    let mut predicates = predicates.to_vec();
    predicates.iter_mut().for_each(|predicate| predicate.substitute_variables(&find_column));
    predicates
}

/// Creates a node whose columns and bindings the prune pass fills in.
pub(super) fn build_node(operator: Operator, has_at_most_one_row: bool) -> Node {
    Node { operator, columns: Vec::new(), has_at_most_one_row, bindings: Vec::new() }
}

pub(super) fn build_join(kind: JoinKind, left: Node, right: Node) -> Node {
    if kind == JoinKind::Inner && left.operator == Operator::SingleRow {
        return right;
    }
    let has_at_most_one_row = left.has_at_most_one_row && right.has_at_most_one_row;
    build_node(Operator::Join { kind, left: Box::new(left), right: Box::new(right) }, has_at_most_one_row)
}

fn build_filter(input: Node, predicates: Vec<Scalar>) -> Node {
    let Some(predicate) = scalar::join_predicates(predicates) else { return input };
    let has_at_most_one_row = input.has_at_most_one_row;
    build_node(Operator::Filter { input: Box::new(input), predicate }, has_at_most_one_row)
}

fn build_map(mut input: Node, variable: Variable, expression: Scalar) -> Node {
    let references = expression.list_variables();
    if let Operator::Map { columns, .. } = &mut input.operator
        && columns.iter().all(|(column, _)| !references.contains(column))
    {
        columns.push((variable, expression));
        return input;
    }
    let has_at_most_one_row = input.has_at_most_one_row;
    build_node(Operator::Map { input: Box::new(input), columns: vec![(variable, expression)] }, has_at_most_one_row)
}

//! The columns on which a bound statement's result can depend, whichever plan computes it.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::TableId;

use crate::binder::BoundStatement;
use crate::plan::{Scalar, Variable, Window};
use crate::relation::{Block, Item, TableReference, VariableSet};
use crate::scalar::ScalarExt;

/// Returns each table of `statement` with the indexes of those columns. A column that a subquery selects, as with `*`, counts
/// only if the enclosing query uses it.
pub(crate) fn list_referenced_columns(statement: &BoundStatement) -> BTreeMap<TableId, BTreeSet<usize>> {
    let mut graph = DependencyGraph::default();
    graph.roots.extend(statement.columns.iter().map(|(_, variable)| *variable));
    graph.roots.extend(statement.order.iter().flatten().map(|key| key.column));
    graph.add_block(&statement.block);
    let mut reachable = VariableSet::new();
    while let Some(variable) = graph.roots.pop() {
        reachable.insert(variable);
        graph.roots.extend(graph.operands.remove(&variable).unwrap_or_default());
    }
    let mut tables: BTreeMap<TableId, BTreeSet<usize>> = BTreeMap::new();
    for reference in graph.tables {
        let columns = reference.columns.iter().filter(|(_, variable)| reachable.contains(variable));
        tables.entry(reference.table).or_default().extend(columns.map(|(index, _)| *index));
    }
    tables
}

#[derive(Default)]
struct DependencyGraph<'a> {
    /// The variables that are selected, or that decide which rows exist.
    roots: Vec<Variable>,
    /// By computed variable.
    operands: BTreeMap<Variable, Vec<Variable>>,
    tables: Vec<&'a TableReference>,
}

impl<'a> DependencyGraph<'a> {
    fn add_block(&mut self, block: &'a Block) {
        self.add_roots(&block.predicates);
        for item in &block.items {
            self.add_item(item);
            item.list_inputs().into_iter().for_each(|input| self.add_block(input));
        }
    }

    fn add_roots(&mut self, scalars: impl IntoIterator<Item = &'a Scalar>) {
        self.roots.extend(scalars.into_iter().flat_map(Scalar::list_variables));
    }

    fn add_operands(&mut self, output: Variable, operands: impl IntoIterator<Item = Variable>) {
        self.operands.entry(output).or_default().extend(operands);
    }

    fn add_item(&mut self, item: &'a Item) {
        match item {
            Item::Table(reference) => self.tables.push(reference),
            Item::Map(output, scalar) => self.add_operands(*output, scalar.list_variables()),
            Item::Unnest(unnest) => self.add_roots(unnest.list_arrays()),
            Item::Left { gate, .. } => self.add_roots(gate),
            Item::Reduce(reduce) => {
                self.roots.extend(&reduce.group_key);
                for aggregate in &reduce.aggregates {
                    self.add_operands(aggregate.output, aggregate.list_scalars().flat_map(Scalar::list_variables));
                    self.add_operands(aggregate.output, aggregate.order.iter().map(|key| key.column));
                }
            }
            Item::TopK(top_k) => {
                self.roots.extend(top_k.order.iter().map(|key| key.column));
                self.add_roots(top_k.limit.iter().chain(&top_k.offset));
            }
            Item::UnionAll { branches, outputs } => {
                for (output, column) in branches.iter().flat_map(|(_, columns)| outputs.iter().zip(columns)) {
                    self.add_operands(*output, [*column]);
                }
            }
            Item::Windows { windows, .. } => {
                self.roots.extend(windows.iter().flat_map(Window::list_operands));
                self.add_roots(windows.iter().flat_map(|window| &window.limit).map(|limit| &limit.count));
            }
            Item::Recursion(recursion) => {
                for column in &recursion.columns {
                    self.add_operands(column.output, [column.base, column.step]);
                    self.add_operands(column.previous, [column.output]);
                }
            }
            Item::Semi(_) | Item::MaxOneRow(_) | Item::PreviousRows(_) => {}
        }
    }
}

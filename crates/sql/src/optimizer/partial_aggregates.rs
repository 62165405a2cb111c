//! Aggregates the rows of one side of a join before the join, grouped by the columns that the rest reads.
//!
//! The join then sees one row per group, so a change of a parent row moves one partial result instead of all children.

use std::cmp::Reverse;

use livejoin_data::{AggregateFunction, DataType, Datum, Function, resolve_cast, resolve_operator};

use super::rewrite::{Rewriter, remove_ignored_null_row};
use super::uniqueness::is_block_unique;
use crate::plan::{Aggregate, Scalar, Variable};
use crate::relation::{Block, Item, Reduce, VariableSet};
use crate::scalar::ScalarExt;

/// The input of a `Reduce`, divided into one item with its computed columns and conditions, and the rest.
struct Split {
    children: Block,
    rest: Block,
    /// The position of `children` among the items of `rest`.
    index: usize,
    /// The columns of `children` that `rest` or the group key reads.
    group_key: VariableSet,
}

impl Rewriter<'_> {
    /// Returns a block that is equivalent to `reduce`.
    pub(super) fn aggregate_before_joins(&mut self, reduce: Reduce) -> Block {
        // A sole `min` or `max` reads only the first row of the join.
        let is_extreme = |it: &Aggregate| matches!(it.function, AggregateFunction::Min | AggregateFunction::Max);
        let needs_one_row = reduce.group_key.is_empty() && matches!(&reduce.aggregates[..], [it] if is_extreme(it));
        let is_applicable = !needs_one_row
            && reduce.input.items.iter().filter(|item| !matches!(item, Item::Map(..))).count() > 1
            && reduce.aggregates.iter().all(is_decomposable);
        let splits =
            (0..reduce.input.items.len()).filter(|_| is_applicable).filter_map(|it| self.split_input(&reduce, it));
        // If `count(*)` leaves a choice, the item with the fewest group keys and conditions likely has the most rows.
        let best_split = splits.min_by_key(|split| {
            let key_count = reduce.group_key.iter().filter(|variable| split.group_key.contains(variable)).count();
            (key_count, split.children.predicates.len(), Reverse(split.index))
        });
        let Some(Split { mut children, mut rest, index, group_key }) = best_split else {
            return Item::Reduce(reduce).into();
        };
        let mut stages = Stages::default();
        reduce.aggregates.into_iter().for_each(|aggregate| self.decompose_aggregate(aggregate, &mut stages));
        // An outer join can move above the aggregation if its row of NULLs has only NULL in the group key.
        let is_unwrapped = group_key.is_subset(&children.items[0].list_outputs())
            && remove_ignored_null_row(&mut children, &stages.partial);
        let needs_null_row = is_unwrapped && !group_key.is_empty();
        let group_key = Vec::from_iter(group_key);
        let partial = Item::Reduce(Reduce { input: children, group_key, aggregates: stages.partial });
        rest.items
            .insert(index, if needs_null_row { Item::Left { input: partial.into(), gate: None } } else { partial });
        let total = Item::Reduce(Reduce { input: rest, group_key: reduce.group_key, aggregates: stages.total });
        Block { items: [vec![total], stages.results].concat(), predicates: Vec::new() }
    }

    /// Splits off the item at `index`, if the aggregates read no other item and a group can have several of its rows.
    fn split_input(&self, reduce: &Reduce, index: usize) -> Option<Split> {
        let (item, outputs) = (&reduce.input.items[index], reduce.input.list_outputs());
        if !matches!(item, Item::Table(_) | Item::Left { gate: None, .. }) {
            return None;
        }
        let mut children = Block::from(item.clone());
        let mut rest = Block { items: reduce.input.items[..index].to_vec(), predicates: Vec::new() };
        let reads_only = |expression: &Scalar, children: &Block| {
            (&expression.list_variables() & &outputs).is_subset(&children.list_outputs())
        };
        for item in &reduce.input.items[index + 1..] {
            let is_child = matches!(item, Item::Map(_, value) if reads_only(value, &children) && !value.can_fail());
            if is_child { &mut children } else { &mut rest }.items.push(item.clone());
        }
        let child_outputs = children.list_outputs();
        let is_child_predicate = |predicate: &Scalar| {
            matches!(item, Item::Table(_))
                && reads_only(predicate, &children)
                && !predicate.list_variables().is_disjoint(&child_outputs)
        };
        let (child_predicates, predicates) = reduce.input.predicates.iter().cloned().partition(is_child_predicate);
        children.predicates = child_predicates;
        rest.predicates = predicates;
        let read_variables = rest.list_free_variables().into_iter().chain(reduce.group_key.iter().copied());
        let group_key: VariableSet = read_variables.filter(|variable| child_outputs.contains(variable)).collect();
        let is_valid = reduce.aggregates.iter().flat_map(Aggregate::list_scalars).all(|it| reads_only(it, &children))
            // Without a key, the aggregation has a row even if its input has none.
            && (!group_key.is_empty() || item.is_never_empty())
            && group_key.iter().all(|variable| has_one_form_per_value(&self.variables.get_info(*variable).data_type))
            && !is_block_unique(self.schema, &children, &group_key);
        is_valid.then_some(Split { children, rest, index, group_key })
    }

    fn decompose_aggregate(&mut self, aggregate: Aggregate, stages: &mut Stages) {
        use AggregateFunction::{Avg, Count, Sum};
        let result = match aggregate.function {
            Count => {
                let operands = vec![self.add_stages(&aggregate, Count, stages), build_zero()];
                Ok(Scalar::new_call(Function::Coalesce, operands, DataType::Numeric(None)))
            }
            Avg => resolve_operator("/", [Sum, Count].map(|it| self.add_stages(&aggregate, it, stages)).into()),
            _ => Ok(self.add_stages(&aggregate, aggregate.function.clone(), stages)),
        };
        let result = result.and_then(|it| resolve_cast(it, &self.variables.get_info(aggregate.output).data_type));
        stages.results.push(Item::Map(aggregate.output, result.expect("the operands are numeric or have that type")));
    }

    /// Adds both stages of `function` over the argument of `aggregate`, and returns the total.
    fn add_stages(&mut self, aggregate: &Aggregate, function: AggregateFunction, stages: &mut Stages) -> Scalar {
        let total_function =
            if function == AggregateFunction::Count { AggregateFunction::Sum } else { function.clone() };
        let partial = self.create_output("partial", &function, aggregate.argument.as_ref());
        let argument = Some(self.variables.build_reference(partial));
        let total = self.create_output("total", &total_function, argument.as_ref());
        let template = Aggregate { order: Vec::new(), ..aggregate.clone() };
        stages.partial.push(Aggregate { output: partial, function, ..template.clone() });
        stages.total.push(Aggregate { output: total, function: total_function, argument, filter: None, ..template });
        self.variables.build_reference(total)
    }

    fn create_output(&mut self, name: &str, function: &AggregateFunction, argument: Option<&Scalar>) -> Variable {
        let data_type = argument.map_or(Some(DataType::BigInt), |it| function.get_result_type(&it.data_type));
        self.variables.create_variable(name, data_type.expect("a decomposable aggregate accepts its own results"))
    }
}

#[derive(Default)]
struct Stages {
    partial: Vec<Aggregate>,
    total: Vec<Aggregate>,
    /// One `Map` per original aggregate.
    results: Vec<Item>,
}

fn build_zero() -> Scalar {
    Scalar::new_literal(Datum::Numeric(b"0"), DataType::Numeric(None))
}

/// An argument that can fail is excluded, because it would be evaluated on rows that the join drops.
fn is_decomposable(aggregate: &Aggregate) -> bool {
    use AggregateFunction::{Avg, BoolAnd, BoolOr, Count, Max, Min, Sum};
    let is_exact = |it: &Scalar| it.data_type.is_integer() || matches!(it.data_type, DataType::Numeric(_));
    let has_total = match aggregate.function {
        Count | Min | Max | BoolAnd | BoolOr => true,
        Sum | Avg => aggregate.argument.as_ref().is_some_and(is_exact),
        _ => false,
    };
    has_total && !aggregate.is_distinct && !aggregate.list_scalars().any(Scalar::can_fail)
}

/// Returns whether no expression can distinguish equal values, as a cast to text does for 1.0 and 1.00.
pub(super) fn has_one_form_per_value(data_type: &DataType) -> bool {
    use DataType::{Boolean, Date, Enum, Timestamp, TimestampTz, Uuid};
    data_type.is_integer()
        || data_type.is_string()
        || matches!(data_type, Boolean | Uuid | Enum(_) | Date | Timestamp(_) | TimestampTz(_))
}

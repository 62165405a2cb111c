//! Evaluates a plan from scratch with nested loops. It shares no code with the operators.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use livejoin_data::{
    Accumulator, AggregateFunction, Bump, CLOCK_TABLE, Collation, DataType, Datum, Function, Row, Value,
};
use livejoin_sql::plan::{
    Aggregate, JoinKind, Node, Operator, Plan, Recursion, RecursionColumn, Scalar, Scan, SortKey, Variable,
};

use super::database::Snapshot;
use crate::operator::recursion::RECURSION_DEPTH_MAX;

pub type Rows = Vec<Vec<Value>>;

/// The query has a run-time error.
#[derive(Debug, PartialEq)]
pub struct Failure;

/// The values of a row's columns and of its bindings.
pub type Assignment = BTreeMap<Variable, Value>;

pub fn evaluate_plan(plan: &Plan, parameters: &[u8], snapshot: &Snapshot) -> Result<Rows, Failure> {
    let bindings = plan.parameters.iter().copied().zip(Row::new(parameters).iter().map(Value::new)).collect();
    let evaluator = Evaluator { plan, snapshot };
    let mut rows = evaluator.evaluate_node(&plan.root, &bindings)?;
    evaluator.sort_rows(&mut rows, plan.order.as_deref().unwrap_or_default());
    Ok(rows.iter().map(|row| plan.output.iter().map(|variable| row[variable].clone()).collect()).collect())
}

pub fn evaluate_scalar(scalar: &Scalar, row: &Assignment) -> Result<Value, Failure> {
    scalar.evaluate(&|variable| row[variable].as_datum(), &Bump::new()).map(Value::new).or(Err(Failure))
}

fn filter_rows(rows: Vec<Assignment>, predicate: Option<&Scalar>) -> Result<Vec<Assignment>, Failure> {
    let Some(predicate) = predicate else { return Ok(rows) };
    let rows = rows.into_iter().map(|row| Ok(evaluate_scalar(predicate, &row)?.as_datum().is_true().then_some(row)));
    rows.filter_map(Result::transpose).collect()
}

fn extend_row(row: &Assignment, columns: impl IntoIterator<Item = (Variable, Value)>) -> Assignment {
    row.clone().into_iter().chain(columns).collect()
}

pub fn is_not_distinct(left: &Value, right: &Value) -> bool {
    left.as_datum().compare(right.as_datum()).is_eq()
}

pub struct Evaluator<'a> {
    plan: &'a Plan,
    snapshot: &'a Snapshot,
}

impl Evaluator<'_> {
    fn evaluate_node(&self, node: &Node, bindings: &Assignment) -> Result<Vec<Assignment>, Failure> {
        let evaluate_input = |input: &Node| self.evaluate_node(input, bindings);
        match &node.operator {
            Operator::Scan(scan) => self.evaluate_scan(scan, bindings),
            Operator::SingleRow | Operator::PreviousRows { .. } => Ok(vec![bindings.clone()]),
            Operator::Elements { array, output } => {
                let array = evaluate_scalar(array, bindings)?;
                let elements = array.as_datum().as_array().unwrap_or_default().iter().filter(|it| !it.is_null());
                let mut elements: Vec<_> = elements.map(Value::new).collect();
                elements.sort();
                elements.dedup();
                Ok(elements.into_iter().map(|element| extend_row(bindings, [(*output, element)])).collect())
            }
            Operator::Filter { input, predicate } => filter_rows(evaluate_input(input)?, Some(predicate)),
            Operator::Map { input, columns } => {
                let map_row = |row: Assignment| {
                    let values =
                        columns.iter().map(|(variable, scalar)| Ok((*variable, evaluate_scalar(scalar, &row)?)));
                    Ok(extend_row(&row, values.collect::<Result<Vec<_>, _>>()?))
                };
                evaluate_input(input)?.into_iter().map(map_row).collect()
            }
            Operator::Join { kind, left, right } => {
                let mut rows = Vec::new();
                for left_row in evaluate_input(left)? {
                    let matches = self.evaluate_node(right, &left_row)?;
                    if matches.is_empty() && *kind == JoinKind::Left {
                        rows.push(extend_row(&left_row, right.columns.iter().map(|&it| (it, Value::new(Datum::Null)))));
                    }
                    rows.extend(matches);
                }
                Ok(rows)
            }
            Operator::Reduce { input, group_key, aggregates } => {
                self.evaluate_reduce(evaluate_input(input)?, group_key, aggregates, bindings)
            }
            Operator::TopK { input, order, limit, offset } => {
                let evaluate_bound = |scalar: &Option<Scalar>, default: usize| {
                    let value = scalar.as_ref().map(|scalar| evaluate_scalar(scalar, bindings)).transpose()?;
                    let integer = value.and_then(|value| value.as_datum().as_integer());
                    integer.map_or(Ok(default), |integer| usize::try_from(integer).or(Err(Failure)))
                };
                let mut rows = evaluate_input(input)?;
                self.sort_rows(&mut rows, order);
                Ok(rows.into_iter().skip(evaluate_bound(offset, 0)?).take(evaluate_bound(limit, usize::MAX)?).collect())
            }
            Operator::UnionAll { branches, outputs } => {
                let mut rows = Vec::new();
                for (branch, columns) in branches {
                    for row in evaluate_input(branch)? {
                        let values = columns.iter().map(|column| row[column].clone());
                        rows.push(extend_row(bindings, outputs.iter().copied().zip(values)));
                    }
                }
                Ok(rows)
            }
            Operator::TimeWindow { bounds } => {
                let time = self.snapshot.iter_rows(CLOCK_TABLE).next().map_or(Datum::Null, |row| row.get(0));
                let mut row = extend_row(bindings, [(bounds[0].now, Value::new(time))]);
                for bound in bounds {
                    let value = evaluate_scalar(&bound.value, &row)?;
                    row.extend([(bound.low, value.clone()), (bound.high, value)]);
                }
                Ok(vec![row])
            }
            Operator::CompareTime { input, comparison } => {
                let operands = vec![comparison.operand.clone(), comparison.bound.value.clone()];
                let predicate = Scalar::new_call(Function::Compare(comparison.comparison), operands, DataType::Boolean);
                let compare = |row: &Assignment| evaluate_scalar(&predicate, row).unwrap_or(Value::new(Datum::Null));
                Ok(evaluate_input(input)?
                    .iter()
                    .map(|row| extend_row(row, [(comparison.output, compare(row))]))
                    .collect())
            }
            Operator::MaxOneRow { input } => Some(evaluate_input(input)?).filter(|rows| rows.len() <= 1).ok_or(Failure),
            Operator::Window { input, window } => self.evaluate_window(evaluate_input(input)?, window, bindings),
            Operator::Recursion(recursion) => self.evaluate_recursion(recursion, bindings),
        }
    }

    /// Evaluates the step once per previous row, with that row among the bindings.
    fn evaluate_recursion(&self, recursion: &Recursion, bindings: &Assignment) -> Result<Vec<Assignment>, Failure> {
        type Selector = fn(&RecursionColumn) -> Variable;
        let read_values = |row: &Assignment, select: Selector| -> Vec<Value> {
            recursion.columns.iter().map(|column| row[&select(column)].clone()).collect()
        };
        let assign_values = |values: &[Value], select: Selector| {
            extend_row(bindings, recursion.columns.iter().map(select).zip(values.to_vec()))
        };
        let base_rows = self.evaluate_node(&recursion.base, bindings)?;
        let mut level: Rows = base_rows.iter().map(|row| read_values(row, |column| column.base)).collect();
        let (mut output, mut known_rows) = (Vec::new(), Rows::new());
        for depth in 0..=RECURSION_DEPTH_MAX {
            for values in std::mem::take(&mut level) {
                let is_equal = |known: &Vec<Value>| known.iter().zip(&values).all(|(a, b)| is_not_distinct(a, b));
                if recursion.is_distinct && known_rows.iter().any(is_equal) {
                    continue;
                }
                let row = assign_values(&values, |column| column.output);
                output.push(extend_row(&row, [(recursion.depth, Value::new(depth))]));
                let next_rows =
                    self.evaluate_node(&recursion.step, &assign_values(&values, |column| column.previous))?;
                level.extend(next_rows.iter().map(|row| read_values(row, |column| column.step)));
                known_rows.push(values);
            }
        }
        if level.is_empty() { Ok(output) } else { Err(Failure) }
    }

    fn evaluate_scan(&self, scan: &Scan, bindings: &Assignment) -> Result<Vec<Assignment>, Failure> {
        let mut rows: Vec<_> = self.snapshot.iter_rows(scan.table).collect();
        for (column, scalar) in &scan.key {
            let value = evaluate_scalar(scalar, bindings)?;
            rows.retain(|row| !value.as_datum().is_null() && row.get(*column).compare(value.as_datum()).is_eq());
        }
        let rows = rows.iter().map(|row| {
            extend_row(bindings, scan.columns.iter().map(|&(column, variable)| (variable, Value::new(row.get(column)))))
        });
        filter_rows(rows.collect(), scan.filter.as_ref())
    }

    fn evaluate_reduce(
        &self,
        mut rows: Vec<Assignment>,
        group_key: &[Variable],
        aggregates: &[Aggregate],
        bindings: &Assignment,
    ) -> Result<Vec<Assignment>, Failure> {
        let order: Vec<_> = group_key
            .iter()
            .map(|&column| SortKey { column, is_descending: false, is_nulls_first: false, collation: Collation::C })
            .collect();
        self.sort_rows(&mut rows, &order);
        let groups = rows.chunk_by(|left, right| group_key.iter().all(|key| is_not_distinct(&left[key], &right[key])));
        let groups = if group_key.is_empty() { vec![rows.as_slice()] } else { groups.collect() };
        let reduce_group = |group: &[Assignment]| {
            let mut row = extend_row(bindings, group_key.iter().map(|key| (*key, group[0][key].clone())));
            for aggregate in aggregates {
                row.insert(aggregate.output, self.evaluate_aggregate(aggregate, group)?);
            }
            Ok(row)
        };
        groups.into_iter().map(reduce_group).collect()
    }

    pub fn evaluate_aggregate(&self, aggregate: &Aggregate, group: &[Assignment]) -> Result<Value, Failure> {
        let mut rows = filter_rows(group.to_vec(), aggregate.filter.as_ref())?;
        self.sort_rows(&mut rows, &aggregate.order);
        let argument = aggregate.argument.clone().unwrap_or(Scalar::new_boolean(true));
        let mut values = rows.iter().map(|row| evaluate_scalar(&argument, row)).collect::<Result<Vec<_>, _>>()?;
        if aggregate.order.is_empty() {
            values.sort_by(|left, right| {
                left.as_datum().compare_collated(right.as_datum(), &argument.data_type, aggregate.collation)
            });
        }
        if aggregate.is_distinct {
            values.dedup_by(|left, right| is_not_distinct(left, right));
        }
        compute_aggregate(&aggregate.function, &argument.data_type, &values)
    }

    pub fn sort_rows(&self, rows: &mut [Assignment], order: &[SortKey]) {
        let compare_column = |key: &SortKey, left: Datum<'_>, right: Datum<'_>| {
            let is_null = left.is_null() || right.is_null();
            let ordering = left.compare_collated(right, self.plan.get_type(key.column), key.collation);
            if (is_null && key.is_nulls_first) || (!is_null && key.is_descending) {
                ordering.reverse()
            } else {
                ordering
            }
        };
        rows.sort_by(|left, right| {
            let orderings = order
                .iter()
                .map(|key| compare_column(key, left[&key.column].as_datum(), right[&key.column].as_datum()));
            orderings.fold(Ordering::Equal, Ordering::then)
        });
    }
}

fn compute_aggregate(function: &AggregateFunction, data_type: &DataType, values: &[Value]) -> Result<Value, Failure> {
    let (datums, arena) = (values.iter().map(Value::as_datum), Bump::new());
    let result = match Accumulator::new(function, data_type) {
        Some(mut accumulator) => {
            datums.for_each(|datum| accumulator.update(datum, 1));
            accumulator.finish(&arena)
        }
        None => function.finish_ordered(datums, &arena),
    };
    result.map(Value::new).or(Err(Failure))
}

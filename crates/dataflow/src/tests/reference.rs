//! Evaluates a plan from scratch with nested loops. It shares no code with the operators.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use livejoin_data::{
    Accumulator, AggregateFunction, Bump, CLOCK_TABLE, Collation, DataType, Datum, EvaluationError, Function, Row,
    Value,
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

/// The key of an assignment that only an undecided row has.
const UNDECIDED: Variable = Variable(u32::MAX);

pub fn evaluate_plan(plan: &Plan, parameters: &[u8], snapshot: &Snapshot) -> Result<Rows, Failure> {
    let bindings = plan.parameters.iter().copied().zip(Row::new(parameters).iter().map(Value::new)).collect();
    let evaluator = Evaluator { plan, snapshot };
    check_view_bounds(&plan.root, &bindings)?;
    for check in &plan.policy_checks {
        if !evaluator.evaluate_node(check, &bindings)?.is_empty() {
            return Err(Failure);
        }
    }
    let order = plan.order.as_deref().unwrap_or_default();
    let mut rows = evaluator.evaluate_node(&plan.root, &bindings)?;
    check_keys(&mut rows, plan.output.iter().copied().chain(order.iter().map(|key| key.column)));
    if rows.iter().any(is_undecided) {
        return Err(Failure);
    }
    evaluator.sort_rows(&mut rows, order);
    Ok(rows.iter().map(|row| plan.output.iter().map(|variable| row[variable].clone()).collect()).collect())
}

/// Fails for an invalid limit or offset that reads only `parameters`.
fn check_view_bounds(node: &Node, parameters: &Assignment) -> Result<(), Failure> {
    let bounds: Vec<&Scalar> = match &node.operator {
        Operator::TopK { limit, offset, .. } => limit.iter().chain(offset).collect(),
        Operator::Window { window, .. } => window.limit.iter().map(|limit| &limit.count).collect(),
        _ => Vec::new(),
    };
    for bound in bounds {
        let mut reads_row = false;
        bound.visit_columns(&mut |variable, _| reads_row |= !parameters.contains_key(variable));
        if !reads_row {
            evaluate_bound(Some(bound), 0, parameters).ok_or(Failure)?;
        }
    }
    node.list_inputs().into_iter().try_for_each(|input| check_view_bounds(input, parameters))
}

pub fn evaluate_bound(bound: Option<&Scalar>, default: usize, bindings: &Assignment) -> Option<usize> {
    let Some(value) = bound.map(|bound| evaluate_scalar(bound, bindings)) else { return Some(default) };
    value.as_encoded().try_decode().ok()?.as_integer().map_or(Some(default), |integer| usize::try_from(integer).ok())
}

fn create_error() -> Value {
    EvaluationError::DivisionByZero.into()
}

fn is_error(value: &Value) -> bool {
    value.as_encoded().is_unreadable()
}

fn is_undecided(row: &Assignment) -> bool {
    row.contains_key(&UNDECIDED)
}

fn assign_errors(row: &Assignment, columns: &[Variable]) -> Assignment {
    extend_row(row, columns.iter().map(|&column| (column, create_error())))
}

pub fn create_undecided_row(bindings: &Assignment, columns: &[Variable]) -> Assignment {
    assign_errors(bindings, &[columns, &[UNDECIDED]].concat())
}

/// Makes each row undecided in which one of `keys` is an error.
pub fn check_keys(rows: &mut [Assignment], keys: impl Iterator<Item = Variable> + Clone) {
    for row in rows.iter_mut().filter(|row| keys.clone().any(|key| is_error(&row[&key]))) {
        row.insert(UNDECIDED, create_error());
    }
}

/// Lets each undecided row of a limit or window stand for all rows with the same `partition` values.
pub fn spread_errors(rows: &mut [Assignment], node: &Node, partition: &[Variable]) {
    let kept_columns = [&node.list_fixed_variables(&Scalar::is_fallible), partition].concat();
    let columns: Vec<_> = node.columns.iter().copied().filter(|column| !kept_columns.contains(column)).collect();
    rows.iter_mut().filter(|row| is_undecided(row)).for_each(|row| *row = assign_errors(row, &columns));
}

pub fn evaluate_scalar(scalar: &Scalar, row: &Assignment) -> Value {
    scalar.evaluate(&|variable| row[variable].as_encoded(), &Bump::new()).map_or_else(|_| create_error(), Value::new)
}

fn filter_rows(rows: Vec<Assignment>, predicate: Option<&Scalar>) -> Vec<Assignment> {
    let Some(predicate) = predicate else { return rows };
    let filter_row = |row: Assignment| match predicate.evaluate_predicate(&|it| row[it].as_encoded(), &Bump::new()) {
        Ok(is_true) => is_true.then_some(row),
        Err(_) => Some(create_undecided_row(&row, &[])),
    };
    rows.into_iter().filter_map(filter_row).collect()
}

fn extend_row(row: &Assignment, columns: impl IntoIterator<Item = (Variable, Value)>) -> Assignment {
    row.clone().into_iter().chain(columns).collect()
}

pub fn is_not_distinct(left: &Value, right: &Value) -> bool {
    is_error(left) == is_error(right) && left.as_datum().compare(right.as_datum()).is_eq()
}

pub struct Evaluator<'a> {
    plan: &'a Plan,
    snapshot: &'a Snapshot,
}

impl Evaluator<'_> {
    fn evaluate_node(&self, node: &Node, bindings: &Assignment) -> Result<Vec<Assignment>, Failure> {
        let evaluate_input = |input: &Node| self.evaluate_node(input, bindings);
        match &node.operator {
            Operator::Scan(scan) => Ok(self.evaluate_scan(scan, bindings)),
            Operator::SingleRow | Operator::PreviousRows { .. } => Ok(vec![bindings.clone()]),
            Operator::Unnest(unnest) => {
                let arrays = Vec::from_iter(unnest.list_arrays().into_iter().map(|it| evaluate_scalar(it, bindings)));
                if arrays.iter().any(is_error) {
                    return Ok(vec![create_undecided_row(bindings, &unnest.list_outputs())]);
                }
                let arrays = Vec::from_iter(arrays.iter().map(|it| it.as_datum().as_array().unwrap_or_default()));
                let build_row = |index: usize| {
                    let elements = arrays.iter().map(|array| array.iter().nth(index).unwrap_or(Datum::Null));
                    let values = elements.chain([Datum::Integer(index as i64 + 1)]).map(Value::new);
                    extend_row(bindings, unnest.list_outputs().into_iter().zip(values))
                };
                Ok((0..arrays.iter().map(|array| array.iter().count()).max().unwrap()).map(build_row).collect())
            }
            Operator::Elements { array, output } => {
                let array = evaluate_scalar(array, bindings);
                if is_error(&array) {
                    return Ok(vec![create_undecided_row(bindings, &[*output])]);
                }
                let elements = array.as_datum().as_array().unwrap_or_default().iter().filter(|it| !it.is_null());
                let mut elements: Vec<_> = elements.map(Value::new).collect();
                elements.sort();
                elements.dedup();
                Ok(elements.into_iter().map(|element| extend_row(bindings, [(*output, element)])).collect())
            }
            Operator::Filter { input, predicate } => Ok(filter_rows(evaluate_input(input)?, Some(predicate))),
            Operator::Map { input, columns } => {
                let map_row = |row: Assignment| {
                    extend_row(
                        &row,
                        columns.iter().map(|(variable, scalar)| (*variable, evaluate_scalar(scalar, &row))),
                    )
                };
                Ok(evaluate_input(input)?.into_iter().map(map_row).collect())
            }
            Operator::Join { kind, left, right } => {
                let mut rows = Vec::new();
                for mut left_row in evaluate_input(left)? {
                    let left_error = left_row.remove_entry(&UNDECIDED);
                    let mut matches = self.evaluate_node(right, &left_row)?;
                    if *kind == JoinKind::Left {
                        for row in matches.iter_mut().filter(|row| is_undecided(row)) {
                            *row =
                                assign_errors(if right.has_at_most_one_row { &left_row } else { row }, &right.columns);
                        }
                        let nulls = right.columns.iter().map(|&it| (it, Value::new(Datum::Null)));
                        matches.extend(matches.is_empty().then(|| extend_row(&left_row, nulls)));
                    }
                    rows.extend(matches.iter().map(|row| extend_row(row, left_error.clone())));
                }
                Ok(rows)
            }
            Operator::Reduce { input, group_key, aggregates } => {
                Ok(self.evaluate_reduce(evaluate_input(input)?, group_key, aggregates, bindings))
            }
            Operator::TopK { input, order, limit, offset, is_implied } => {
                let offset = evaluate_bound(offset.as_ref(), 0, bindings);
                let Some((offset, limit)) = offset.zip(evaluate_bound(limit.as_ref(), usize::MAX, bindings)) else {
                    return Ok(vec![create_undecided_row(bindings, &node.columns)]);
                };
                let mut rows = evaluate_input(input)?;
                rows.sort_by_key(is_undecided);
                self.sort_rows(&mut rows, order);
                rows.truncate(if limit == 0 { 0 } else { offset.saturating_add(limit) });
                check_keys(&mut rows, order.iter().map(|key| key.column));
                rows.sort_by_key(is_undecided);
                if !is_implied {
                    spread_errors(&mut rows, node, &[]);
                }
                let skipped_count = offset.min(rows.partition_point(|row| !is_undecided(row)));
                Ok(rows.split_off(skipped_count))
            }
            Operator::UnionAll { branches, outputs } => {
                let mut rows = Vec::new();
                for (branch, columns) in branches {
                    for row in evaluate_input(branch)? {
                        let values = columns.iter().map(|column| row[column].clone());
                        let row_error = row.get(&UNDECIDED).map(|error| (UNDECIDED, error.clone()));
                        rows.push(extend_row(bindings, outputs.iter().copied().zip(values).chain(row_error)));
                    }
                }
                Ok(rows)
            }
            Operator::TimeWindow { bounds } => {
                let initial_time = self.snapshot.initial_time_us.map_or(Datum::Null, Datum::TimestampTz);
                let time = self.snapshot.iter_rows(CLOCK_TABLE).next().map_or(initial_time, |row| row.get(0));
                let mut row = extend_row(bindings, [(bounds[0].now, Value::new(time))]);
                for bound in bounds {
                    let value = Some(evaluate_scalar(&bound.value, &row)).filter(|it| !is_error(it)).ok_or(Failure)?;
                    row.extend([(bound.low, value.clone()), (bound.high, value)]);
                }
                Ok(vec![row])
            }
            Operator::CompareTime { input, comparison } => {
                let operands = vec![comparison.operand.clone(), comparison.bound.value.clone()];
                let predicate = Scalar::new_call(Function::Compare(comparison.comparison), operands, DataType::Boolean);
                let compare = |row: &Assignment| match row[&comparison.bound.low].as_datum() {
                    Datum::Null => Value::new(Datum::Null),
                    _ => evaluate_scalar(&predicate, row),
                };
                Ok(evaluate_input(input)?
                    .iter()
                    .map(|row| extend_row(row, [(comparison.output, compare(row))]))
                    .collect())
            }
            Operator::MaxOneRow { input } => {
                let rows = evaluate_input(input)?;
                Ok(if rows.len() > 1 { vec![assign_errors(bindings, &node.columns)] } else { rows })
            }
            Operator::Window { input, window } => {
                Ok(self.evaluate_window(evaluate_input(input)?, node, window, bindings))
            }
            Operator::Recursion(recursion) => self.evaluate_recursion(recursion, bindings),
        }
    }

    /// Evaluates the step once per previous row, with that row among the bindings. If `UNION ALL` does not end, the rows
    /// of the later half of its iterations are undecided.
    fn evaluate_recursion(&self, recursion: &Recursion, bindings: &Assignment) -> Result<Vec<Assignment>, Failure> {
        type Selector = fn(&RecursionColumn) -> Variable;
        let read_values = |row: &Assignment, select: Selector| -> Vec<Value> {
            recursion
                .columns
                .iter()
                .map(|column| row[&select(column)].clone())
                .chain(row.get(&UNDECIDED).cloned())
                .collect()
        };
        let assign_values = |values: &[Value], select: Selector| {
            extend_row(bindings, recursion.columns.iter().map(select).chain([UNDECIDED]).zip(values.to_vec()))
        };
        let base_rows = self.evaluate_node(&recursion.base, bindings)?;
        let mut level: Rows = base_rows.iter().map(|row| read_values(row, |column| column.base)).collect();
        let (mut output, mut known_rows) = (Vec::new(), Rows::new());
        for depth in 0..=RECURSION_DEPTH_MAX {
            for values in std::mem::take(&mut level) {
                let is_equal = |known: &Vec<Value>| {
                    known.len() == values.len() && known.iter().zip(&values).all(|(a, b)| is_not_distinct(a, b))
                };
                if recursion.is_distinct && known_rows.iter().any(is_equal) {
                    continue;
                }
                let row = assign_values(&values, |column| column.output);
                output.push(extend_row(&row, [(recursion.depth, Value::new(depth))]));
                let next_rows =
                    self.evaluate_node(&recursion.step, &assign_values(&values, |column| column.previous))?;
                // A failed condition does not end a recursion.
                let next_rows = next_rows.iter().filter(|row| !is_undecided(row) || depth < RECURSION_DEPTH_MAX / 2);
                level.extend(next_rows.map(|row| read_values(row, |column| column.step)));
                known_rows.push(values);
            }
        }
        if !level.is_empty() {
            if recursion.is_distinct {
                return Err(Failure);
            }
            let is_late =
                |row: &&mut Assignment| row[&recursion.depth].as_datum().as_integer() > Some(RECURSION_DEPTH_MAX / 2);
            output.iter_mut().filter(is_late).for_each(|row| *row = create_undecided_row(row, &[]));
        }
        Ok(output)
    }

    fn evaluate_scan(&self, scan: &Scan, bindings: &Assignment) -> Vec<Assignment> {
        let mut key = scan.key.clone();
        let mut bindings = bindings.clone();
        let has_failed = |scalar: &Scalar| is_error(&evaluate_scalar(scalar, &bindings));
        if key.iter().any(|(_, scalar)| has_failed(scalar)) {
            key = scan.list_infallible_key(&has_failed);
            bindings = create_undecided_row(&bindings, &Vec::from_iter(scan.columns.iter().map(|column| column.1)));
            if key.is_empty() {
                return filter_rows(vec![bindings], scan.filter.as_ref());
            }
        }
        let mut rows: Vec<_> = self.snapshot.iter_rows(scan.table).collect();
        for (column, scalar) in &key {
            let value = evaluate_scalar(scalar, &bindings);
            rows.retain(|row| !value.as_datum().is_null() && row.get(*column).compare(value.as_datum()).is_eq());
        }
        let rows = rows.iter().map(|row| {
            extend_row(
                &bindings,
                scan.columns.iter().map(|&(column, variable)| (variable, row.get_encoded(column).into())),
            )
        });
        filter_rows(rows.collect(), scan.filter.as_ref())
    }

    fn evaluate_reduce(
        &self,
        mut rows: Vec<Assignment>,
        group_key: &[Variable],
        aggregates: &[Aggregate],
        bindings: &Assignment,
    ) -> Vec<Assignment> {
        check_keys(&mut rows, group_key.iter().copied());
        let order: Vec<_> = group_key
            .iter()
            .map(|&column| SortKey { column, is_descending: false, is_nulls_first: false, collation: Collation::C })
            .collect();
        self.sort_rows(&mut rows, &order);
        let groups = rows.chunk_by(|left, right| group_key.iter().all(|key| is_not_distinct(&left[key], &right[key])));
        let groups = if group_key.is_empty() { vec![rows.as_slice()] } else { groups.collect() };
        let reduce_group = |group: &[Assignment]| {
            let mut row = extend_row(bindings, group_key.iter().map(|key| (*key, group[0][key].clone())));
            let has_failed_key = group_key.iter().any(|key| is_error(&row[key]));
            for aggregate in aggregates {
                let value = if has_failed_key { create_error() } else { self.evaluate_aggregate(aggregate, group) };
                row.insert(aggregate.output, value);
            }
            let is_group_undecided = !group_key.is_empty() && group.iter().all(is_undecided);
            if is_group_undecided { create_undecided_row(&row, &[]) } else { row }
        };
        groups.into_iter().map(reduce_group).collect()
    }

    pub fn evaluate_aggregate(&self, aggregate: &Aggregate, group: &[Assignment]) -> Value {
        let mut rows = filter_rows(group.to_vec(), aggregate.filter.as_ref());
        check_keys(&mut rows, aggregate.order.iter().map(|key| key.column));
        self.sort_rows(&mut rows, &aggregate.order);
        let argument = aggregate.argument.clone().unwrap_or(Scalar::new_boolean(true));
        let mut values = rows.iter().map(|row| evaluate_scalar(&argument, row)).collect::<Vec<_>>();
        if rows.iter().any(is_undecided) || values.iter().any(is_error) {
            return create_error();
        }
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
        let compare_column = |key: &SortKey, left: &Value, right: &Value| {
            if is_error(left) || is_error(right) {
                let is_first = |value: &Value| is_error(value) || key.is_nulls_first && value.as_datum().is_null();
                return is_first(right).cmp(&is_first(left));
            }
            let (left, right) = (left.as_datum(), right.as_datum());
            let is_null = left.is_null() || right.is_null();
            let ordering = left.compare_collated(right, self.plan.get_type(key.column), key.collation);
            if (is_null && key.is_nulls_first) || (!is_null && key.is_descending) {
                ordering.reverse()
            } else {
                ordering
            }
        };
        rows.sort_by(|left, right| {
            let orderings = order.iter().map(|key| compare_column(key, &left[&key.column], &right[&key.column]));
            orderings.fold(Ordering::Equal, Ordering::then)
        });
    }
}

fn compute_aggregate(function: &AggregateFunction, data_type: &DataType, values: &[Value]) -> Value {
    let (datums, arena) = (values.iter().map(Value::as_datum), Bump::new());
    let result = match Accumulator::new(function, data_type) {
        Some(mut accumulator) => {
            datums.for_each(|datum| accumulator.update(datum, 1));
            accumulator.finish(&arena)
        }
        None => function.finish_ordered(datums, &arena),
    };
    result.map_or_else(|_| create_error(), Value::new)
}

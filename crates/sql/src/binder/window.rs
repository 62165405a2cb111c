//! Calls of window functions, the `WINDOW` clause and `DISTINCT ON`.
//!
//! An operand of a window function is evaluated after grouping, like a selected column. Until its column exists, the
//! call refers to it by a placeholder variable.

use std::collections::BTreeMap;

use livejoin_data::{
    Accumulator, AggregateCall, AggregateFunction, Collation, DataType, Datum, Function, is_aggregate,
};
use sqlparser::ast::{
    Expr, Ident, NamedWindowDefinition, NamedWindowExpr, WindowFrame, WindowFrameBound, WindowFrameUnits, WindowSpec,
    WindowType,
};
use sqlparser::tokenizer::Location;

use super::aggregate::AggregateSyntax;
use super::collation::find_uncollated_column;
use super::expression::ExpressionBinder;
use super::query::OutputColumn;
use super::scope::get_name;
use super::select::Target;
use super::syntax::{derive_column_name, fold_number};
use super::whole_row::resolve_row_aggregate;
use super::{Binder, attach_location, unify_types};
use crate::error::{Result, bail};
use crate::limits::{FRAME_OFFSET_MAX, NEIGHBOR_OFFSET_MAX};
use crate::plan::{Aggregate, Frame, Ranking, Scalar, SortKey, Variable, Window, WindowCall, WindowFunction};
use crate::relation::{Block, Item, VariableSet};
use crate::scalar::{self, ScalarExt};

/// The window functions that PostgreSQL has and that are not supported, each with an equivalent.
const REWRITES: [(&str, &str); 5] = [
    ("last_value", "first_value with the reverse order"),
    ("nth_value", "max(value) FILTER (WHERE number = n) OVER (...) around a subquery that selects row_number()"),
    ("ntile", "(row_number() OVER (...) - 1) * n / count(*) OVER (...) + 1, which spreads the larger buckets evenly"),
    ("percent_rank", "(rank() OVER (...) - 1)::float8 / greatest(count(*) OVER (...) - 1, 1)"),
    ("cume_dist", "count(*) OVER (... ORDER BY ...)::float8 / count(*) OVER (...)"),
];

/// Returns whether `name` is a function that can be called only with `OVER`.
pub(super) fn is_window_function(name: &str) -> bool {
    Ranking::ALL.iter().any(|ranking| ranking.get_name() == name)
        || ["lag", "lead", "first_value"].contains(&name)
        || REWRITES.iter().any(|(other, _)| *other == name)
}

/// The window functions of one `SELECT`, collected while its select list, `ORDER BY` and `DISTINCT ON` are bound.
#[derive(Default)]
pub(super) struct WindowCalls {
    /// The `WINDOW` clause. No definition refers to another.
    definitions: Vec<(String, WindowSpec)>,
    pub operands: Vec<Target>,
    /// One per operand.
    placeholders: Vec<Variable>,
    /// One per call.
    windows: Vec<Window>,
}

impl WindowCalls {
    pub fn from_definitions(definitions: &[NamedWindowDefinition], location: Location) -> Result<Self> {
        let mut calls = Self::default();
        for NamedWindowDefinition(identifier, definition) in definitions {
            let name = get_name(identifier);
            let NamedWindowExpr::WindowSpec(specification) = definition else {
                bail!(identifier.span.start, "the definition of window \"{name}\" needs parentheses");
            };
            if calls.definitions.iter().any(|(other, _)| *other == name) {
                bail!(identifier.span.start, "window \"{name}\" is already defined");
            }
            calls.definitions.push((name, calls.merge_definition(specification, location)?));
        }
        Ok(calls)
    }

    pub fn list_outputs(&self) -> VariableSet {
        self.windows.iter().flat_map(Window::list_outputs).collect()
    }

    /// Returns the outputs of the calls whose arguments read one of `variables`.
    pub fn list_dependent_outputs(&self, variables: &VariableSet) -> VariableSet {
        let operands = self.placeholders.iter().zip(&self.operands);
        let dependent_operands = operands.filter(|(_, operand)| !operand.value.list_variables().is_disjoint(variables));
        let placeholders: VariableSet = dependent_operands.map(|(placeholder, _)| *placeholder).collect();
        let is_dependent =
            |call: &&WindowCall| call.function.list_operands().iter().any(|it| placeholders.contains(it));
        self.windows.iter().flat_map(|window| &window.calls).filter(is_dependent).map(|call| call.output).collect()
    }

    fn find_definition(&self, identifier: &Ident) -> Result<&WindowSpec> {
        let name = get_name(identifier);
        match self.definitions.iter().find(|(other, _)| *other == name) {
            Some((_, specification)) => Ok(specification),
            None => bail!(identifier.span.start, "window \"{name}\" does not exist"),
        }
    }

    /// Returns `specification` with the clauses of the window that it names.
    fn merge_definition(&self, specification: &WindowSpec, location: Location) -> Result<WindowSpec> {
        let Some(name) = &specification.window_name else { return Ok(specification.clone()) };
        let base = self.find_definition(name)?;
        if !specification.partition_by.is_empty() {
            bail!(location, "cannot override the PARTITION BY clause of window \"{}\"", get_name(name));
        }
        if !specification.order_by.is_empty() && !base.order_by.is_empty() {
            bail!(location, "cannot override the ORDER BY clause of window \"{}\"", get_name(name));
        }
        if base.window_frame.is_some() {
            bail!(location, "cannot copy window \"{}\", which has a frame; omit the parentheses", get_name(name));
        }
        Ok(WindowSpec {
            window_name: None,
            partition_by: base.partition_by.clone(),
            order_by: [&base.order_by[..], &specification.order_by].concat(),
            window_frame: specification.window_frame.clone(),
        })
    }
}

impl ExpressionBinder<'_, '_> {
    pub(super) fn bind_window_call(&mut self, syntax: &AggregateSyntax<'_>, over: &WindowType) -> Result<Scalar> {
        let location = self.binder.location;
        let Some(mut calls) = self.window_calls.take() else {
            bail!(
                location,
                "window functions are allowed only in the select list and in ORDER BY, and not in the operands of an \
                 aggregate or of another window function; compute {} in a subquery",
                syntax.name
            );
        };
        if syntax.is_distinct || !syntax.order_by.is_empty() {
            bail!(location, "a window function takes neither DISTINCT nor ORDER BY among its arguments");
        }
        let specification = match over {
            WindowType::NamedWindow(name) => calls.find_definition(name)?.clone(),
            WindowType::WindowSpec(specification) => calls.merge_definition(specification, location)?,
        };
        // An enclosing CASE does not prevent the evaluation of the operands.
        let outer_items = std::mem::take(&mut self.items);
        let outer_guards = std::mem::take(&mut self.guards);
        let mut operands = OperandBinder { binder: self, calls: &mut calls, location };
        let frame = read_frame(&specification, location)?;
        let (function, data_type) = operands.bind_function(syntax, frame)?;
        if let WindowFunction::Aggregate(aggregate, _) = &function {
            let (is_ordered, argument) = (!specification.order_by.is_empty(), aggregate.argument.as_ref());
            operands.binder.binder.check_float_order(
                &aggregate.function,
                &data_type,
                is_ordered,
                argument,
                location,
            )?;
        }
        let mut window = operands.bind_keys(&specification)?;
        self.items = outer_items;
        self.guards = outer_guards;

        let is_same_call = |other: &&Window| {
            other.partition == window.partition && other.order == window.order && other.calls[0].function == function
        };
        let output = calls.windows.iter().find(is_same_call).map(|other| other.calls[0].output).unwrap_or_else(|| {
            // The result is one of the operands, or computed from them, and takes their collation.
            let operands = function.list_operands().into_iter().map(|it| self.binder.variables.build_reference(it));
            let any_operand = Scalar::new_call(Function::Coalesce, operands.collect(), data_type.clone());
            let output = self.binder.define_aggregate_output(syntax.name, data_type, Some(&any_operand));
            window.calls.push(WindowCall { output, function });
            calls.windows.push(window);
            output
        });
        self.window_calls = Some(calls);
        Ok(self.binder.variables.build_reference(output))
    }

    /// Checks the definitions that no call uses, and returns the calls. Later expressions cannot add any.
    pub(super) fn finish_window_calls(&mut self) -> Result<WindowCalls> {
        let mut calls = self.window_calls.take().expect("binding a window function restores the calls");
        for (_, specification) in std::mem::take(&mut calls.definitions) {
            let location = self.binder.location;
            OperandBinder { binder: self, calls: &mut calls, location }.bind_keys(&specification)?;
        }
        Ok(calls)
    }
}

/// Binds the operands of one call.
struct OperandBinder<'c, 'b, 'a> {
    binder: &'c mut ExpressionBinder<'b, 'a>,
    calls: &'c mut WindowCalls,
    location: Location,
}

impl OperandBinder<'_, '_, '_> {
    /// Returns the placeholder for `value`, which was bound from `expression`.
    fn add_operand(&mut self, expression: &Expr, mut value: Scalar) -> Variable {
        if value.data_type == DataType::Unknown {
            value.data_type = DataType::Text;
        }
        let target = self.binder.finish_target(expression, derive_column_name(expression), value);
        let is_equal = |other: &Target| target.items.is_empty() && other.value == target.value;
        if let Some(index) = self.calls.operands.iter().position(is_equal) {
            return self.calls.placeholders[index];
        }
        let binder = &mut *self.binder.binder;
        let placeholder = binder.variables.create_variable(&target.name, target.value.data_type.clone());
        binder.collations.define_computed_column(placeholder, &target.value);
        binder.inherit_sorting(placeholder, &target.value);
        self.calls.operands.push(target);
        self.calls.placeholders.push(placeholder);
        placeholder
    }

    fn bind_operand(&mut self, expression: &Expr) -> Result<Variable> {
        let value = self.binder.bind_expression(expression)?;
        Ok(self.add_operand(expression, value))
    }

    /// Returns a window without calls.
    fn bind_keys(&mut self, specification: &WindowSpec) -> Result<Window> {
        let mut window = Window { partition: Vec::new(), order: Vec::new(), calls: Vec::new(), limit: None };
        let untyped_parameters = self.binder.binder.list_untyped_parameters();
        for expression in &specification.partition_by {
            let column = self.bind_operand(expression)?;
            self.binder.binder.check_comparable(column, "PARTITION BY", self.binder.get_location(expression))?;
            window.partition.push(column);
        }
        for element in &specification.order_by {
            let column = self.bind_operand(&element.expr)?;
            let location = self.binder.get_location(&element.expr);
            window.order.push(self.binder.binder.build_sort_key(element, column, location)?);
        }
        self.binder.binder.postpone_parameter_types(untyped_parameters);
        Ok(window)
    }

    fn bind_function(&mut self, syntax: &AggregateSyntax<'_>, frame: Frame) -> Result<(WindowFunction, DataType)> {
        let (name, location) = (syntax.name, self.location);
        if is_aggregate(name) {
            return self.bind_aggregate(syntax, frame);
        }
        if let Some((_, rewrite)) = REWRITES.iter().find(|(other, _)| *other == name) {
            bail!(location, "window function {name} is not supported; use {rewrite}");
        }
        if !is_window_function(name) {
            bail!(location, "OVER needs a window function or a supported aggregate function, and {name} is neither");
        }
        if syntax.filter.is_some() {
            bail!(location, "FILTER needs an aggregate function, and {name} is not one");
        }
        match (name, &syntax.arguments[..]) {
            (_, []) if let Some(ranking) = Ranking::ALL.into_iter().find(|it| it.get_name() == name) => {
                Ok((WindowFunction::Ranking(ranking), DataType::BigInt))
            }
            ("first_value", [_]) if matches!(frame, Frame::Moving { .. }) => {
                bail!(location, "first_value over a moving frame is not supported; use lag or lead")
            }
            ("first_value", [argument]) => {
                let argument = self.bind_operand(argument)?;
                Ok((WindowFunction::FirstValue(argument), self.get_result_type(argument)))
            }
            ("lag" | "lead", [argument, rest @ ..]) if rest.len() <= 2 => {
                let distance = rest.first().map_or(Ok(1), |distance| self.bind_distance(name, distance))?;
                self.bind_neighbor(
                    name,
                    argument,
                    if name == "lag" { -distance } else { distance },
                    rest.get(1).copied(),
                )
            }
            (_, arguments) => {
                bail!(location, "window function {name} has the wrong number of arguments, {}", arguments.len())
            }
        }
    }

    fn get_result_type(&self, argument: Variable) -> DataType {
        self.binder.binder.variables.get_info(argument).data_type.strip_modifiers()
    }

    fn bind_distance(&mut self, name: &str, expression: &Expr) -> Result<isize> {
        let value = self.binder.bind_expression(expression)?;
        match value.as_integer_literal().filter(|it| it.unsigned_abs() <= NEIGHBOR_OFFSET_MAX) {
            Some(distance) if value.data_type != DataType::BigInt => Ok(distance as isize),
            _ => bail!(
                self.binder.get_location(expression),
                "the offset of {name} must be an integer literal of at most {NEIGHBOR_OFFSET_MAX}; for another offset, \
                 use a subquery with ORDER BY, OFFSET and LIMIT 1"
            ),
        }
    }

    fn bind_neighbor(
        &mut self,
        name: &str,
        argument: &Expr,
        offset: isize,
        default: Option<&Expr>,
    ) -> Result<(WindowFunction, DataType)> {
        let expressions: Vec<&Expr> = [argument].into_iter().chain(default).collect();
        let values = self.binder.bind_expressions(expressions.iter().copied())?;
        let binder = &mut *self.binder.binder;
        binder.collations.merge_branches(name, &values).map_err(attach_location(self.location))?;
        let values = unify_types(name, values).map_err(attach_location(self.location))?;
        values.iter().for_each(|value| binder.record_parameter_types(value));
        // The first operand takes the subqueries of both.
        let columns: Vec<Variable> = expressions
            .into_iter()
            .zip(values)
            .map(|(expression, value)| self.add_operand(expression, value))
            .collect();
        let function = WindowFunction::Neighbor { argument: columns[0], offset, default: columns.get(1).copied() };
        Ok((function, self.get_result_type(columns[0])))
    }

    fn bind_aggregate(&mut self, syntax: &AggregateSyntax<'_>, frame: Frame) -> Result<(WindowFunction, DataType)> {
        let location = self.location;
        let untyped_parameters = self.binder.binder.list_untyped_parameters();
        let mut filter = None;
        if let Some(expression) = syntax.filter {
            let mut filter_binder = ExpressionBinder::new(self.binder.binder, self.binder.scope, "FILTER");
            let condition = filter_binder.bind_boolean(expression, "FILTER")?;
            self.binder.items = filter_binder.items;
            filter = Some(self.add_operand(expression, condition.clone()));
            self.binder.guards.push(condition);
        }
        // PostgreSQL analyzes the arguments before `FILTER`.
        let filter_types = self.binder.binder.take_parameter_types(untyped_parameters);
        let (arguments, is_row) = self.binder.bind_aggregate_arguments(syntax)?;
        self.binder.binder.apply_parameter_types(filter_types);
        self.binder.guards.pop();
        let AggregateCall { function, argument, data_type } =
            resolve_row_aggregate(syntax.name, arguments, is_row, location)?;
        let is_incremental = matches!(function, AggregateFunction::Min | AggregateFunction::Max)
            || Accumulator::new(&function, &DataType::BigInt).is_some();
        if frame != Frame::Partition && !is_incremental {
            bail!(
                location,
                "{} is supported only over a whole partition; with ORDER BY, use the frame \
                 ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
                syntax.name
            );
        }
        let mut collation = Collation::C;
        let mut column = None;
        if let Some(mut argument) = argument {
            let binder = &mut *self.binder.binder;
            binder.record_parameter_types(&argument);
            binder.settings.bind_aggregate_argument(&function, &mut argument).map_err(attach_location(location))?;
            let resolved = binder.collations.resolve_aggregate_collation(&function, &argument, false);
            collation = resolved.map_err(attach_location(location))?;
            column = Some(self.add_operand(syntax.arguments[0], argument));
        }
        let build_reference = |column| self.binder.binder.variables.build_reference(column);
        let aggregate = Aggregate {
            output: Variable(0),
            function,
            argument: column.map(build_reference),
            is_distinct: false,
            filter: filter.map(build_reference),
            collation,
            order: Vec::new(),
        };
        Ok((WindowFunction::Aggregate(aggregate, frame), data_type))
    }
}

fn read_frame(specification: &WindowSpec, location: Location) -> Result<Frame> {
    let WindowFrame { units, start_bound, end_bound } = specification.window_frame.clone().unwrap_or_default();
    if units == WindowFrameUnits::Groups && specification.order_by.is_empty() {
        bail!(location, "a GROUPS frame needs an ORDER BY clause");
    }
    match (start_bound, end_bound.unwrap_or(WindowFrameBound::CurrentRow)) {
        (WindowFrameBound::Preceding(None), WindowFrameBound::Following(None)) => Ok(Frame::Partition),
        (WindowFrameBound::Preceding(None), WindowFrameBound::CurrentRow) => Ok(match units {
            WindowFrameUnits::Rows => Frame::CurrentRow,
            _ if specification.order_by.is_empty() => Frame::Partition,
            _ => Frame::LastPeer,
        }),
        (start, end) => match (units, read_frame_offset(&start), read_frame_offset(&end)) {
            (WindowFrameUnits::Rows, Some(first), Some(last)) if first <= last => Ok(Frame::Moving { first, last }),
            _ => bail!(
                location,
                "a frame must go from UNBOUNDED PRECEDING to CURRENT ROW or UNBOUNDED FOLLOWING, or be a ROWS frame with \
                 ascending literal offsets of at most {FRAME_OFFSET_MAX}; for any other, use a correlated subquery"
            ),
        },
    }
}

/// Returns the offset of a supported bound of a moving frame from the current row.
fn read_frame_offset(bound: &WindowFrameBound) -> Option<isize> {
    let (distance, sign) = match bound {
        WindowFrameBound::CurrentRow => return Some(0),
        WindowFrameBound::Preceding(distance) => (distance.as_deref()?, -1),
        WindowFrameBound::Following(distance) => (distance.as_deref()?, 1),
    };
    let distance = fold_number(distance)?.parse::<u64>().ok().filter(|distance| *distance <= FRAME_OFFSET_MAX)?;
    Some(sign * distance as isize)
}

impl Binder<'_> {
    /// Adds the windows of `calls` to `block`, which has `input_order`, and lets `targets` share the columns of equal
    /// operands. Returns the order that the rows then inherit.
    pub(super) fn apply_window_calls(
        &mut self,
        calls: WindowCalls,
        block: &mut Block,
        input_order: Vec<SortKey>,
        targets: &mut [Target],
    ) -> Result<Vec<SortKey>> {
        if calls.windows.is_empty() {
            return Ok(input_order);
        }
        let mut columns = BTreeMap::new();
        for (operand, placeholder) in calls.operands.into_iter().zip(calls.placeholders) {
            block.items.extend(operand.items);
            let column = self.define_column(block, &operand.name, operand.value.clone());
            for target in targets.iter_mut().filter(|target| target.value == operand.value) {
                target.value = self.variables.build_reference(column);
            }
            columns.insert(placeholder, column);
        }
        let mut windows: Vec<Window> = Vec::new();
        let mut sort_orders: Vec<Vec<SortKey>> = Vec::new();
        for mut window in calls.windows {
            window.rename_operands(&|placeholder| columns[&placeholder]);
            let sort_order = self.build_sort_order(&window)?;
            sort_orders.extend((!sort_order.is_empty() && !sort_orders.contains(&sort_order)).then_some(sort_order));
            normalize_window(&mut window, block, &input_order);
            let is_compatible = |other: &&mut Window| {
                other.partition == window.partition
                    && other.order == window.order
                    && other.reads_whole_partition() == window.reads_whole_partition()
            };
            match windows.iter_mut().find(is_compatible) {
                Some(other) => other.calls.extend(window.calls),
                None => {
                    self.count_relation(self.location)?;
                    windows.push(window);
                }
            }
        }
        *block = Item::Windows { input: std::mem::take(block), windows }.into();
        // PostgreSQL sorts once per window, unless the order of one starts with that of another.
        let longest_order = sort_orders.iter().max_by_key(|order| order.len()).unwrap_or(&input_order);
        let is_sorted_once = sort_orders.iter().all(|order| longest_order.starts_with(order));
        Ok(if is_sorted_once { longest_order.clone() } else { Vec::new() })
    }

    /// Returns the order in which PostgreSQL evaluates `window`.
    fn build_sort_order(&mut self, window: &Window) -> Result<Vec<SortKey>> {
        let mut order = Vec::new();
        for &column in &window.partition {
            let key = window.order.iter().find(|key| key.column == column).copied();
            order.push(key.map_or_else(|| self.build_ascending_key(column, "PARTITION BY", self.location), Ok)?);
        }
        order.extend(window.order.iter().filter(|key| !window.partition.contains(&key.column)));
        Ok(order)
    }

    /// Keeps the first row of each value of `keys` in `order`, or in `input_order` if it has no other keys. As in PostgreSQL,
    /// `order` is extended by the keys that it lacks.
    pub(super) fn apply_distinct_on(
        &mut self,
        block: &mut Block,
        keys: &[&OutputColumn],
        order: &mut Vec<SortKey>,
        input_order: Vec<SortKey>,
    ) -> Result<()> {
        let partition: Vec<Variable> = keys.iter().map(|key| find_uncollated_column(block, key.variable)).collect();
        let prefix_length = order.iter().take_while(|key| partition.contains(&key.column)).count();
        let other_keys = order[prefix_length..].to_vec();
        for (key, &column) in keys.iter().zip(&partition) {
            if order[..prefix_length].iter().all(|other| other.column != column) {
                if !other_keys.is_empty() {
                    bail!(key.location, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
                }
                order.push(SortKey { column, ..self.build_ascending_key(key.variable, "DISTINCT ON", key.location)? });
            }
        }
        let output = self.variables.create_variable("row_number", DataType::BigInt);
        let calls = vec![WindowCall { output, function: WindowFunction::Ranking(Ranking::RowNumber) }];
        let mut window = Window { partition, order: other_keys, calls, limit: None };
        normalize_window(&mut window, block, &input_order);
        *block = Item::Windows { input: std::mem::take(block), windows: vec![window] }.into();
        let one = Scalar::new_literal(Datum::Integer(1), DataType::BigInt);
        block.add_predicate(scalar::build_equality(&self.variables.build_reference(output), &one));
        Ok(())
    }
}

/// Removes the redundant keys of a window with one call, and gives the call `input_order` if it has no order.
fn normalize_window(window: &mut Window, block: &Block, input_order: &[SortKey]) {
    window.partition.iter_mut().for_each(|column| *column = find_uncollated_column(block, *column));
    window.partition.sort();
    window.partition.dedup();
    let function = &mut window.calls[0].function;
    // Without ORDER BY, all rows are peers.
    let compares_peers = matches!(function, WindowFunction::Ranking(Ranking::Rank | Ranking::DenseRank));
    if window.order.is_empty() && !compares_peers {
        window.order = input_order.to_vec();
    }
    window.order.iter_mut().for_each(|key| key.column = find_uncollated_column(block, key.column));
    window.order.retain(|key| !window.partition.contains(&key.column));
    if let WindowFunction::Aggregate(aggregate, Frame::Partition) = function {
        let order = std::mem::take(&mut window.order);
        aggregate.order = if aggregate.function.depends_on_order() { order } else { Vec::new() };
    }
}

//! Decides whether a guard tests the very value that its query reads, and not a class of values such as all spellings.
//!
//! A function *folds* a value unless it is known to keep distinct values distinct, or to select one of several stored ones.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{AggregateFunction, DataType, Function};

use super::PROOF_VERSION;
use super::definitions::{add_derived_columns, list_expressions, list_nested_items};
use crate::binder::BoundStatement;
use crate::plan::{Scalar, Variable};
use crate::relation::{Item, VariableSet};
use crate::scalar::ScalarExt;

/// With constants as their other arguments, these are injective.
const EMBEDDING_FUNCTIONS: &[&str] = &[
    "||",
    "concat",
    "to_json",
    "to_jsonb",
    "jsonb_build_array",
    "jsonb_build_object",
    "array_append",
    "array_prepend",
];
#[rustfmt::skip]
const SELECTING_FUNCTIONS: &[&str] = &[
    "->", "->>", "#>", "#>>", "[]", "json_array_elements value", "jsonb_array_elements value",
    "json_array_elements_text value", "jsonb_array_elements_text value",
];
const PREFIX_FUNCTIONS: &[&str] = &["starts_with", "^@"];
/// A guard compares these with a count, besides testing the elements.
const ARRAY_SIZE_FUNCTIONS: &[&str] = &["cardinality", "array_length"];

/// The folding functions that a stored value passes through before it is compared with a key.
pub(super) type KeyForm = Vec<String>;

pub(super) struct KeyComparisons<'a> {
    statement: &'a BoundStatement,
    /// The parameter, and the columns that are computed from it.
    key_values: VariableSet,
    computed_columns: BTreeMap<Variable, &'a Scalar>,
    /// Those of each column that is computed from others.
    operands: BTreeMap<Variable, VariableSet>,
}

impl<'a> KeyComparisons<'a> {
    pub fn new(statement: &'a BoundStatement, parameter: Variable) -> Self {
        let items = list_nested_items(&statement.block);
        let (mut computed_columns, mut definitions) = (BTreeMap::new(), Vec::new());
        for item in items {
            if statement.cluster_version < PROOF_VERSION && matches!(item, Item::Reduce(_) | Item::Windows { .. }) {
                continue;
            } else if let Item::Reduce(reduce) = item {
                // A filter or a count selects rows, and supplies no value.
                for aggregate in reduce.aggregates.iter().filter(|it| it.function != AggregateFunction::Count) {
                    computed_columns.extend(aggregate.argument.iter().map(|it| (aggregate.output, it)));
                    definitions
                        .extend(aggregate.argument.iter().map(|it| (aggregate.output, list_value_variables(it))));
                }
                continue;
            } else if let Item::Map(column, value) = item {
                computed_columns.insert(*column, value);
            }
            definitions.extend(item.list_definitions());
        }
        let key_values = add_derived_columns([parameter].into(), &definitions);
        Self { statement, key_values, computed_columns, operands: definitions.into_iter().collect() }
    }

    /// Returns a function that folds the parameter before a comparison with another variable.
    pub fn find_parameter_folding(&self) -> Option<String> {
        self.list_comparisons().into_iter().find_map(|(function, operands)| {
            let name = get_predicate(function).get_name();
            let is_pattern = self.is_key(&operands[1])
                && (name.trim_start_matches('!').starts_with('~') || PREFIX_FUNCTIONS.contains(&name));
            let key_foldings = operands.iter().filter(|it| self.is_key(it)).flat_map(|it| self.list_foldings(it));
            key_foldings.chain((is_pattern || name.ends_with("~*")).then(|| "a pattern".to_owned())).next()
        })
    }

    /// Returns the form of each stored value that is tested for equality with the parameter.
    pub fn list_stored_forms(&self) -> BTreeSet<KeyForm> {
        let is_equality = |function: &Function| ["=", "IS DISTINCT FROM"].contains(&get_predicate(function).get_name());
        let operands = self.list_comparisons().into_iter().filter(|it| is_equality(it.0)).flat_map(|it| it.1);
        let is_stored = |it: &&Scalar| !self.is_key(it) && !self.statement.variables.is_view_constant(it);
        operands.filter(is_stored).map(|operand| self.list_foldings(operand)).collect()
    }

    /// Returns the conditions that have the parameter in one operand, and another variable.
    fn list_comparisons(&self) -> Vec<(&'a Function, &'a [Scalar])> {
        let (mut comparisons, mut stack) = (Vec::new(), list_expressions(&self.statement.block));
        while let Some(expression) = stack.pop() {
            let Some((function, operands)) = expression.as_call() else { continue };
            if (expression.data_type == DataType::Boolean || *function == Function::NullIf)
                && operands.len() == 2
                && operands.iter().any(|operand| self.is_key(operand))
                && !expression.list_variables().is_subset(&self.key_values)
            {
                comparisons.push((function, operands));
            }
            stack.extend(operands);
        }
        comparisons
    }

    fn is_key(&self, operand: &Scalar) -> bool {
        operand.data_type != DataType::Boolean && !operand.list_variables().is_disjoint(&self.key_values)
    }

    fn list_foldings(&self, expression: &Scalar) -> KeyForm {
        let (mut variables, mut stack) = (VariableSet::new(), Vec::from_iter(expression.list_variables()));
        while let Some(variable) = stack.pop() {
            let is_condition = self.statement.variables.get_info(variable).data_type == DataType::Boolean;
            if !is_condition && variables.insert(variable) {
                stack.extend(self.operands.get(&variable).into_iter().flatten());
            }
        }
        let definitions = variables.iter().filter_map(|variable| self.computed_columns.get(variable).copied());
        let (mut foldings, mut stack) = (Vec::new(), Vec::from_iter(definitions.chain([expression])));
        while let Some(expression) = stack.pop() {
            let is_value = expression.data_type != DataType::Boolean && !expression.list_variables().is_empty();
            let Some((function, operands)) = expression.as_call().filter(|_| is_value) else { continue };
            let name = function.get_name();
            match function {
                _ if ARRAY_SIZE_FUNCTIONS.contains(&name) => continue,
                _ if function.is_cast() && is_injective_cast(&operands[0].data_type, &expression.data_type) => {}
                _ if function.is_cast()
                    && is_parsing(&operands[0].data_type, &expression.data_type)
                    && !self.is_key(expression) => {}
                _ if function.is_cast() => foldings.push(format!("a cast to {}", expression.data_type)),
                Function::Array | Function::Case | Function::Coalesce | Function::NullIf => {}
                // The guard must also pass for each element alone.
                _ if name == "[]" && operands[0].data_type.get_element_type().is_some() => {}
                // A segment of a path names its owner, as a prefix does.
                _ if name == "split_part"
                    && operands[1..].iter().all(|it| it.as_literal().is_some())
                    && self.is_key(&operands[0]) => {}
                _ if EMBEDDING_FUNCTIONS.contains(&name) => {}
                _ if SELECTING_FUNCTIONS.contains(&name) && !self.is_key(&operands[0]) => {}
                _ => foldings.push(name.to_owned()),
            }
            stack.extend(operands);
        }
        foldings
    }
}

/// Returns the variables of `value` outside its conditions.
fn list_value_variables(value: &Scalar) -> VariableSet {
    match value.as_call() {
        _ if value.data_type == DataType::Boolean => VariableSet::new(),
        Some((_, operands)) => operands.iter().flat_map(list_value_variables).collect(),
        None => value.list_variables(),
    }
}

pub(super) fn get_predicate(function: &Function) -> &Function {
    if let Function::Any(predicate) | Function::All(predicate) = function { predicate } else { function }
}

/// Returns whether the cast reads a key from its text. All stored spellings then mean that key.
fn is_parsing(source: &DataType, target: &DataType) -> bool {
    (source.is_string() || *source == DataType::Jsonb) && !target.is_string()
}

fn is_injective_cast(source: &DataType, target: &DataType) -> bool {
    match (source, target) {
        (DataType::Array(source), DataType::Array(target)) => is_injective_cast(source, target),
        (_, DataType::Text | DataType::Varchar(None) | DataType::Enum(_)) => true,
        (DataType::Date, DataType::Timestamp(_) | DataType::TimestampTz(_)) => true,
        // A narrowing cast fails instead of wrapping.
        _ if source.is_integer() => target.is_integer() || *target == DataType::Numeric(None),
        _ => source.strip_modifiers() == *target,
    }
}

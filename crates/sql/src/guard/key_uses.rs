//! Decides whether a statement uses a parameter only as a key.
//!
//! A *key condition* is `column = :p` or `column = ANY(:p)`, where `column` is an expression of stored columns. A table
//! with such a column is *keyed*. A parameter is a key if key conditions restrict the statement's rows, and its other
//! expressions read no column but those of keyed tables, so that they only describe rows that are already selected.
//!
//! The analysis reads the bound statement, so the accepted forms do not depend on the optimizer.

use livejoin_data::{DataType, Function};

use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item, Reduce, TopK, VariableSet};
use crate::scalar::ScalarExt;

/// `parameters` are all parameters and claims of the statement `block`.
pub(super) fn is_used_as_key(block: &Block, parameters: &[Variable], parameter: Variable) -> bool {
    let mut analysis = KeyAnalysis {
        parameter,
        table_columns: Vec::new(),
        stored_columns: VariableSet::new(),
        key_columns: VariableSet::new(),
        key_conditions: Vec::new(),
    };
    let restriction = analysis.analyze_block(block);
    let keyed_tables = analysis.table_columns.iter().filter(|columns| !columns.is_disjoint(&analysis.key_columns));
    let allowed_operands: VariableSet = keyed_tables.flatten().chain(parameters).copied().collect();
    let is_other_use = |expression: &Scalar| {
        analysis.reads_parameter(expression)
            && !expression.list_variables().is_subset(&allowed_operands)
            && !analysis.key_conditions.iter().any(|condition| std::ptr::eq(*condition, expression))
    };
    restriction != Restriction::Unrestricted
        && !block.predicates.iter().any(is_other_use)
        && !block.items.iter().any(|item| item.has_scalar(&is_other_use))
}

/// How the key restricts the rows of a relation. An inner join has the greatest restriction of its inputs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Restriction {
    /// It reads only rows that the key selects, but can have a row without any, as `VALUES` or a bare `count(*)` does.
    Optional,
    /// It has stored rows that the key does not select.
    Unrestricted,
    /// Each row requires a stored row that the key selects.
    Required,
}

impl Restriction {
    /// Returns the restriction of the union of two relations.
    fn compute_union(self, other: Self) -> Self {
        if other == Self::Unrestricted || self == Self::Unrestricted { Self::Unrestricted } else { self.min(other) }
    }
}

struct KeyAnalysis<'a> {
    parameter: Variable,
    /// One set per table reference.
    table_columns: Vec<VariableSet>,
    /// The columns of tables, and those that are computed from such columns alone.
    stored_columns: VariableSet,
    /// The columns of the key conditions.
    key_columns: VariableSet,
    key_conditions: Vec<&'a Scalar>,
}

impl<'a> KeyAnalysis<'a> {
    fn analyze_block(&mut self, block: &'a Block) -> Restriction {
        let restrictions = block.items.iter().map(|item| self.analyze_item(item));
        let mut restriction = restrictions.max().unwrap_or(Restriction::Optional);
        for predicate in &block.predicates {
            if let Some(columns) = self.find_key_columns(predicate) {
                self.key_columns.extend(columns);
                self.key_conditions.push(predicate);
                restriction = Restriction::Required;
            }
        }
        restriction
    }

    fn analyze_item(&mut self, item: &'a Item) -> Restriction {
        match item {
            Item::Table(reference) => {
                self.stored_columns.extend(reference.list_outputs());
                self.table_columns.push(reference.list_outputs());
                Restriction::Unrestricted
            }
            Item::Map(column, expression) => {
                if self.is_stored(expression) {
                    self.stored_columns.insert(*column);
                }
                Restriction::Optional
            }
            Item::Left { input, .. } | Item::Reduce(Reduce { input, .. }) => {
                let restriction = self.analyze_block(input);
                if item.is_never_empty() { restriction.compute_union(Restriction::Optional) } else { restriction }
            }
            Item::Semi(input)
            | Item::MaxOneRow(input)
            | Item::TopK(TopK { input, .. })
            | Item::Windows { input, .. } => self.analyze_block(input),
            Item::UnionAll { branches, outputs } => {
                let restrictions = branches.iter().map(|(branch, _)| self.analyze_block(branch));
                let restriction = restrictions.fold(Restriction::Required, Restriction::compute_union);
                for (index, output) in outputs.iter().enumerate() {
                    if branches.iter().all(|(_, columns)| self.stored_columns.contains(&columns[index])) {
                        self.stored_columns.insert(*output);
                    }
                }
                restriction
            }
            // The recursive term is joined with rows that descend from those of the base.
            Item::Recursion(recursion) => {
                match (self.analyze_block(&recursion.base), self.analyze_block(&recursion.step)) {
                    (Restriction::Required, _) => Restriction::Required,
                    (base, step) => base.compute_union(step),
                }
            }
            Item::PreviousRows(_) | Item::Unnest(_) => Restriction::Optional,
        }
    }

    /// Returns the compared columns, if `predicate` implies one of its key conditions and has no other use of the key.
    fn find_key_columns(&self, predicate: &Scalar) -> Option<VariableSet> {
        let operands: Vec<&Scalar> = match predicate.as_call()? {
            (Function::Or, operands) => operands.iter().collect(),
            (Function::And, operands) => operands.iter().filter(|operand| self.reads_parameter(operand)).collect(),
            _ => return self.find_compared_value(predicate).map(Scalar::list_variables),
        };
        let column_sets: Option<Vec<VariableSet>> = operands.into_iter().map(|it| self.find_key_columns(it)).collect();
        Some(VariableSet::from_iter(column_sets?.into_iter().flatten())).filter(|columns| !columns.is_empty())
    }

    /// Returns `column` if `predicate` is a key condition.
    fn find_compared_value<'s>(&self, predicate: &'s Scalar) -> Option<&'s Scalar> {
        let is_parameter = |operand: &Scalar| operand.as_variable() == Some(self.parameter);
        let value = match (predicate.as_equality(), predicate.as_array_membership()) {
            (Some((value, key) | (key, value)), _) if is_parameter(key) => value,
            (_, Some((value, array))) if is_parameter(strip_array_widening(array)) => value,
            _ => return None,
        };
        // A whole array is one key, for which a guard of each element would be wrong.
        Some(value).filter(|value| self.is_stored(value) && value.data_type.get_element_type().is_none())
    }

    /// No parameter may take part, or a client could choose the rows that equal a permitted key.
    fn is_stored(&self, expression: &Scalar) -> bool {
        let variables = expression.list_variables();
        !variables.is_empty() && variables.is_subset(&self.stored_columns)
    }

    fn reads_parameter(&self, expression: &Scalar) -> bool {
        expression.list_variables().contains(&self.parameter)
    }
}

fn strip_array_widening(array: &Scalar) -> &Scalar {
    match array.as_call() {
        Some((Function::Cast, [source]))
            if let (DataType::Array(source_type), DataType::Array(target_type)) =
                (&source.data_type, &array.data_type)
                && super::is_parsed_alike(source_type, target_type) =>
        {
            source
        }
        _ => array,
    }
}

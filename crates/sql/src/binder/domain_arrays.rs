//! Untyped literals and parameters beside an array of a domain that rounds, such as one over `numeric(4, 1)`.
//!
//! PostgreSQL gives such a value the column's type, and the input function of a domain applies its type modifier. Here a
//! domain is its base type, so it is unknown which expressions keep it. A value that is compared directly with the column
//! is rounded. Any other that could be rounded needs a cast, which gives it the same type in both systems.

use livejoin_data::{DataType, ExprKind, Function, encode_row, resolve_cast};
use sqlparser::ast::{BinaryOperator, Expr, InTarget};
use sqlparser::tokenizer::Location;

use super::syntax::strip_parentheses;
use super::{Binder, attach_location};
use crate::error::{Result, bail};
use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item, VariableSet};
use crate::scalar::ScalarExt;

#[derive(Default)]
pub(super) struct DomainArrays {
    pub columns: VariableSet,
    /// The `columns` that also stand for their cast to the base type, which computes nothing here.
    cast_columns: VariableSet,
    /// Each literal and each use of a parameter, in the order of binding.
    inputs: Vec<Input>,
}

struct Input {
    value: Scalar,
    location: Location,
    typing: Typing,
}

#[derive(Clone, Copy, PartialEq)]
enum Typing {
    Inferred,
    /// Inferred below a function of an array, which may give it the element's type.
    InferredElement,
    Cast,
    Rounded,
}

impl DomainArrays {
    pub fn count_inputs(&self) -> usize {
        self.inputs.len()
    }
}

impl Binder<'_> {
    /// `value` is the bound form of `expression`, whose inputs start at `input_index`.
    pub(super) fn round_domain_operands(
        &mut self,
        expression: &Expr,
        value: &mut Scalar,
        input_index: usize,
    ) -> Result<()> {
        let typing = match expression {
            Expr::Value(_) => {
                let input = Input { value: value.clone(), location: self.location, typing: Typing::Inferred };
                self.domain_arrays.inputs.push(input);
                return Ok(());
            }
            _ if self.domain_arrays.columns.is_empty() && !matches!(expression, Expr::Cast { .. }) => return Ok(()),
            Expr::Cast { expr, .. } if is_value(expr) => Typing::Cast,
            Expr::Cast { .. } => {
                self.domain_arrays.cast_columns.extend(value.as_variable());
                return Ok(());
            }
            Expr::Function(_) if has_array_argument(value) => Typing::InferredElement,
            _ if is_direct_comparison(expression) && self.round_arguments(value)? => Typing::Rounded,
            _ => return Ok(()),
        };
        for input in self.domain_arrays.inputs[input_index..].iter_mut().filter(|it| it.typing == Typing::Inferred) {
            input.typing = typing;
        }
        Ok(())
    }

    /// Returns whether an argument was rounded.
    fn round_arguments(&mut self, predicate: &mut Scalar) -> Result<bool> {
        let is_boolean = predicate.data_type == DataType::Boolean;
        let previous_count = self.rounded_comparison_count;
        match &mut predicate.kind {
            ExprKind::Call(Function::And | Function::Or | Function::Not, operands) => {
                operands.iter_mut().try_for_each(|operand| self.round_arguments(operand).map(drop))?;
            }
            ExprKind::Call(_, arguments) if is_boolean && arguments.len() == 2 => {
                let DomainArrays { columns, cast_columns, .. } = &self.domain_arrays;
                let mut variables = arguments.iter().flat_map(Scalar::list_variables);
                let column = variables.find(|it| columns.contains(it) && !cast_columns.contains(it));
                let data_type = column.map(|column| self.variables.get_info(column).data_type.clone());
                let Some(data_type) = data_type.filter(|it| !has_unknown_modifier(it)) else { return Ok(false) };
                for argument in arguments.iter_mut().filter(|argument| self.variables.is_view_constant(argument)) {
                    *argument = resolve_cast(argument.clone(), &data_type).map_err(attach_location(self.location))?;
                    self.rounded_comparison_count += 1;
                }
            }
            _ => {}
        }
        Ok(self.rounded_comparison_count > previous_count)
    }

    /// Fails if PostgreSQL may round a literal or parameter of the statement `block` that is not rounded here.
    pub(super) fn check_domain_inputs(&self, block: &Block) -> Result<()> {
        let DomainArrays { columns, inputs, .. } = &self.domain_arrays;
        let rounded_inputs = inputs.iter().filter(|input| input.typing == Typing::Rounded);
        let rounded_parameters: VariableSet = rounded_inputs.filter_map(|input| input.value.as_variable()).collect();
        for column in columns.iter().filter(|column| may_be_operand(block, **column)) {
            let info = self.variables.get_info(*column);
            let element_type = info.data_type.get_element_type().expect("the column is an array");
            let is_ambiguous = |Input { value, typing, .. }: &&Input| match typing {
                Typing::Inferred => may_round(value, &info.data_type),
                Typing::InferredElement => may_round(value, &info.data_type) || may_round(value, element_type),
                Typing::Cast => value.as_variable().is_some_and(|parameter| rounded_parameters.contains(&parameter)),
                Typing::Rounded => false,
            };
            if let Some(input) = inputs.iter().find(is_ambiguous) {
                let (name, base_type) = (&info.name, element_type.strip_modifiers());
                bail!(
                    input.location,
                    "PostgreSQL may round this value like the elements of {name}, which is an array of a domain; cast \
                     the column and each use of the value to the base type, as in {name}::{base_type}[]"
                );
            }
        }
        Ok(())
    }
}

fn is_value(expression: &Expr) -> bool {
    matches!(strip_parentheses(expression), Expr::Value(_))
}

fn has_array_argument(value: &Scalar) -> bool {
    value.as_call().is_some_and(|(_, arguments)| arguments.iter().any(|it| it.data_type.get_element_type().is_some()))
}

/// Returns whether `expression` applies an operator to nothing but columns, literals and parameters.
fn is_direct_comparison(expression: &Expr) -> bool {
    let operands: Vec<&Expr> = match expression {
        Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => return false,
        Expr::BinaryOp { left, right, .. }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => {
            vec![left, right]
        }
        Expr::In { expr, target: InTarget::List(list), .. } => list.iter().chain([&**expr]).collect(),
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        _ => return false,
    };
    let is_column = |it: &Expr| matches!(strip_parentheses(it), Expr::Identifier(_) | Expr::CompoundIdentifier(_));
    operands.into_iter().all(|operand| is_column(operand) || is_value(operand))
}

/// Returns false only if no value can take its type from `column`.
fn may_be_operand(block: &Block, column: Variable) -> bool {
    let reads_column = |value: &Scalar| value.list_variables().contains(&column);
    block.predicates.iter().any(reads_column)
        || block.items.iter().any(|item| item.has_scalar(&reads_column) || unifies_column_types(item))
}

fn unifies_column_types(item: &Item) -> bool {
    matches!(item, Item::UnionAll { .. } | Item::Recursion(_) | Item::Windows { .. })
        || item.list_inputs().into_iter().flat_map(|input| &input.items).any(unifies_column_types)
}

/// Returns whether the literal or parameter `value` may differ between `data_type` and that type without modifiers.
fn may_round(value: &Scalar, data_type: &DataType) -> bool {
    let base_type = data_type.strip_modifiers();
    let Some(datum) = value.as_literal() else { return value.data_type.strip_modifiers() == base_type };
    let encode_as = |target: &DataType| Some(encode_row(resolve_cast(value.clone(), target).ok()?.as_literal()));
    value.data_type == DataType::Unknown
        && !datum.is_null()
        && encode_as(&base_type).is_some_and(|base_value| {
            // A cast that depends on the session's settings has no value yet.
            base_value.is_empty() || has_unknown_modifier(data_type) || encode_as(data_type) != Some(base_value)
        })
}

/// The fields of an interval, as in `interval day`, are not part of a [`DataType`].
fn has_unknown_modifier(data_type: &DataType) -> bool {
    matches!(data_type.get_element_type().unwrap_or(data_type), DataType::Interval)
}

/// A `varchar(n)` is left out, since its input function changes no value that can match.
pub(super) fn has_rounded_elements(data_type: &DataType) -> bool {
    data_type
        .get_element_type()
        .is_some_and(|it| has_unknown_modifier(it) || !it.is_string() && it.strip_modifiers() != *it)
}

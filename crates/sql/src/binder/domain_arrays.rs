//! Rounds a literal or parameter that is compared with an array of a domain, such as one over `numeric(4, 1)`.
//!
//! PostgreSQL gives that operand the column's type, and the input function of a domain applies its type modifier.

use livejoin_data::{DataType, ExprKind, Function, resolve_cast};
use sqlparser::ast::{BinaryOperator, Expr, InTarget};

use super::syntax::strip_parentheses;
use super::{Binder, attach_location};
use crate::error::Result;
use crate::plan::Scalar;
use crate::scalar::ScalarExt;

impl Binder<'_> {
    /// `value` is the bound form of `expression`.
    pub(super) fn round_domain_operands(&mut self, expression: &Expr, value: &mut Scalar) -> Result<()> {
        if self.domain_array_columns.is_empty() {
            return Ok(());
        }
        let operands = match expression {
            Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => return Ok(()),
            Expr::BinaryOp { left, right, .. }
            | Expr::IsDistinctFrom(left, right)
            | Expr::IsNotDistinctFrom(left, right) => vec![left, right],
            Expr::In { expr, target: InTarget::List(_), .. } | Expr::Between { expr, .. } => vec![expr],
            _ => return Ok(()),
        };
        // A cast of the column selects the operator of the base type.
        let is_column = |it: &Expr| matches!(strip_parentheses(it), Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        let is_value = |it: &Expr| matches!(strip_parentheses(it), Expr::Value(_));
        if operands.iter().all(|it| is_column(it) || is_value(it)) { self.round_arguments(value) } else { Ok(()) }
    }

    fn round_arguments(&mut self, predicate: &mut Scalar) -> Result<()> {
        let is_boolean = predicate.data_type == DataType::Boolean;
        match &mut predicate.kind {
            ExprKind::Call(Function::And | Function::Or | Function::Not, operands) => {
                operands.iter_mut().try_for_each(|operand| self.round_arguments(operand))
            }
            ExprKind::Call(_, arguments) if is_boolean && arguments.len() == 2 => {
                let mut columns = arguments.iter().flat_map(Scalar::list_variables);
                let Some(column) = columns.find(|column| self.domain_array_columns.contains(column)) else {
                    return Ok(());
                };
                let data_type = self.variables.get_info(column).data_type.clone();
                for argument in arguments.iter_mut().filter(|argument| self.variables.is_view_constant(argument)) {
                    *argument = resolve_cast(argument.clone(), &data_type).map_err(attach_location(self.location))?;
                    self.rounded_comparison_count += 1;
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

/// A `varchar(n)` is left out, since its input function changes no value that can match.
pub(super) fn has_rounded_elements(data_type: &DataType) -> bool {
    data_type.get_element_type().is_some_and(|it| !it.is_string() && it.strip_modifiers() != *it)
}

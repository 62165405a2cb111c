//! Formats expressions as SQL, for plan explanations.

use std::fmt::{self, Display, Formatter};

use super::{Comparison, Expr, ExprKind, Function};

impl Function {
    pub fn get_name(&self) -> &str {
        match self {
            Self::And => "AND",
            Self::Or => "OR",
            Self::Not => "NOT",
            Self::IsError => "is_error",
            Self::IsNull => "IS NULL",
            Self::IsDistinctFrom => "IS DISTINCT FROM",
            Self::Compare(comparison) => Comparison::get_symbol(*comparison),
            Self::Any(_) => "ANY",
            Self::All(_) => "ALL",
            Self::Case => "CASE",
            Self::Coalesce => "coalesce",
            Self::NullIf => "nullif",
            Self::Greatest => "greatest",
            Self::Least => "least",
            Self::Array => "ARRAY",
            Self::Cast => "CAST",
            Self::Configured(function) => function.get_name(),
            Self::Collated(function, _) => function.get_name(),
            Self::Collate(_) => "COLLATE",
            Self::Builtin(builtin) => &builtin.signature.name,
        }
    }

    fn is_operator(&self) -> bool {
        matches!(self, Self::And | Self::Or | Self::Not | Self::IsNull | Self::IsDistinctFrom)
            || matches!(self, Self::Any(_) | Self::All(_))
            || !self.get_name().starts_with(char::is_alphabetic)
    }
}

/// Formats an operand, in parentheses if it is itself an operator call.
fn format_operand<C: Display>(operand: &Expr<C>) -> impl Display {
    fmt::from_fn(move |formatter| match operand.as_call() {
        Some((function, _)) if function.is_operator() => write!(formatter, "({operand})"),
        _ => write!(formatter, "{operand}"),
    })
}

fn join_items(items: impl Iterator<Item = impl Display>, separator: &str) -> String {
    items.map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}

impl<C: Display> Display for Expr<C> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (function, arguments) = match &self.kind {
            ExprKind::Column(column) => return column.fmt(formatter),
            ExprKind::Literal(value) => return write!(formatter, "{value:?}"),
            ExprKind::Call(function, arguments) => (function, arguments.as_slice()),
        };
        let name = function.get_name();
        match (function, arguments) {
            (_, [source]) if function.is_cast() => write!(formatter, "{}::{}", format_operand(source), self.data_type),
            (Function::Collated(_, collation), [left, right]) if function.is_operator() => {
                write!(formatter, "{} {name} {} COLLATE {collation}", format_operand(left), format_operand(right))
            }
            (Function::Collated(_, collation), _) => {
                write!(formatter, "{name}({} COLLATE {collation})", join_items(arguments.iter(), ", "))
            }
            (Function::IsNull, [operand]) => write!(formatter, "{} {name}", format_operand(operand)),
            (Function::Any(predicate) | Function::All(predicate), [left, array]) => {
                write!(formatter, "{} {} {name}({array})", format_operand(left), predicate.get_name())
            }
            (Function::Case, [branches @ .., otherwise]) => {
                let branches = branches.chunks(2).map(|branch| format!("WHEN {} THEN {}", branch[0], branch[1]));
                write!(formatter, "CASE {} ELSE {otherwise} END", join_items(branches, " "))
            }
            (Function::Array, _) => write!(formatter, "ARRAY[{}]", join_items(arguments.iter(), ", ")),
            (_, [container, index]) if name == "[]" => write!(formatter, "{}[{index}]", format_operand(container)),
            (_, [operand]) if function.is_operator() => write!(formatter, "{name} {}", format_operand(operand)),
            _ if function.is_operator() => {
                formatter.write_str(&join_items(arguments.iter().map(format_operand), &format!(" {name} ")))
            }
            _ => write!(formatter, "{name}({})", join_items(arguments.iter(), ", ")),
        }
    }
}

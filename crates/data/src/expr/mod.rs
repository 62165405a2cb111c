//! Typed scalar expressions.

mod cast;
mod coercion;
mod collated;
mod display;
mod evaluate;
mod overload;
mod resolve;
mod settings;

use bumpalo::Bump;

pub(crate) use cast::cast_datum;
pub use coercion::{
    coerce_implicitly, find_common_type, resolve_assignment, resolve_cast, resolve_condition, resolve_default,
};
pub use collated::CollatedFunction;
pub(crate) use overload::Signature;
pub(crate) use resolve::create_undefined_error;
pub use resolve::{
    is_builtin_function, resolve_array, resolve_case, resolve_function, resolve_in_list, resolve_operator,
    resolve_quantified,
};
pub use settings::{ConfiguredFunction, SettingsBinder};

use crate::functions::{Builtin, may_exceed_containment_budget};
use crate::{Collation, DataType, Datum, EvaluationError, TypeError, Value, parse_text};

/// A well-typed expression over column references of type `C`. Build it with the `resolve_*` functions.
///
/// A parameter is a column. If its type is [`DataType::Unknown`], resolution stores the inferred type in its node.
/// Operations recurse, so the caller bounds the depth.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Expr<C> {
    pub kind: ExprKind<C>,
    pub data_type: DataType,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ExprKind<C> {
    Column(C),
    Literal(Value),
    Call(Function, Vec<Expr<C>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Function {
    /// Any number of arguments, evaluated from left to right until one is false.
    And,
    /// Any number of arguments, evaluated from left to right until one is true.
    Or,
    Not,
    /// True if its argument fails, and otherwise false. No SQL syntax creates it.
    IsError,
    IsNull,
    IsDistinctFrom,
    /// Both arguments have the same representation, so `=` agrees with equality of their keys.
    Compare(Comparison),
    /// Applies a binary predicate to the first argument and each element of the second.
    Any(Box<Function>),
    All(Box<Function>),
    /// Arguments are pairs of condition and result, followed by the `ELSE` result.
    Case,
    Coalesce,
    NullIf,
    Greatest,
    Least,
    Array,
    /// Converts its argument to the type of the call.
    Cast,
    Builtin(&'static Builtin),
    /// A cast or built-in function that [`SettingsBinder`] has bound to the database's settings.
    Configured(Box<ConfiguredFunction>),
    /// Replaces a function above where its collation is not `C`.
    Collated(CollatedFunction, Collation),
    /// Returns its argument. Only the binder uses it; no plan contains it.
    Collate(CollationMarker),
}

/// The collation of the result of [`Function::Collate`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum CollationMarker {
    /// That of the argument, which is cast from a foreign type to text.
    Text,
    /// Merged from the implicit collations with these names. Without any, that of the database.
    Implicit(Box<[Box<str>]>),
    /// `COLLATE name`.
    Explicit(Box<str>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    pub fn get_symbol(self) -> &'static str {
        match self {
            Self::Equal => "=",
            Self::NotEqual => "<>",
            Self::Less => "<",
            Self::LessOrEqual => "<=",
            Self::Greater => ">",
            Self::GreaterOrEqual => ">=",
        }
    }

    /// Returns the comparison that holds for `b, a` exactly if this one holds for `a, b`.
    pub fn swap_operands(self) -> Self {
        match self {
            Self::Less => Self::Greater,
            Self::LessOrEqual => Self::GreaterOrEqual,
            Self::Greater => Self::Less,
            Self::GreaterOrEqual => Self::LessOrEqual,
            Self::Equal | Self::NotEqual => self,
        }
    }

    pub fn negate(self) -> Self {
        match self {
            Self::Equal => Self::NotEqual,
            Self::NotEqual => Self::Equal,
            Self::Less => Self::GreaterOrEqual,
            Self::LessOrEqual => Self::Greater,
            Self::Greater => Self::LessOrEqual,
            Self::GreaterOrEqual => Self::Less,
        }
    }

    fn from_symbol(symbol: &str) -> Option<Self> {
        [Self::Equal, Self::NotEqual, Self::Less, Self::LessOrEqual, Self::Greater, Self::GreaterOrEqual]
            .into_iter()
            .find(|comparison| comparison.get_symbol() == symbol)
            .or((symbol == "!=").then_some(Self::NotEqual))
    }
}

impl Function {
    /// Makes this function, or its predicate, use `collation`. `collated` is its [`CollatedFunction::from_function`].
    pub fn set_collation(&mut self, collated: CollatedFunction, collation: Collation) {
        match self {
            _ if collation.is_c() => {}
            Self::Any(predicate) | Self::All(predicate) => predicate.set_collation(collated, collation),
            _ => *self = Self::Collated(collated, collation),
        }
    }

    /// Returns whether the result is NULL whenever any argument is NULL.
    pub fn is_strict(&self) -> bool {
        match self {
            Self::Not | Self::Compare(_) | Self::Cast | Self::Configured(_) | Self::Collate(_) => true,
            Self::Collated(function, _) => !matches!(function, CollatedFunction::Greatest | CollatedFunction::Least),
            Self::Builtin(builtin) => builtin.is_strict,
            _ => false,
        }
    }

    /// Returns whether the function is a cast, whether or not it reads the settings.
    pub fn is_cast(&self) -> bool {
        *self == Self::Cast || matches!(self, Self::Configured(function) if function.is_cast())
    }

    /// Returns false only if no argument values make the function itself fail.
    pub fn is_fallible(&self) -> bool {
        match self {
            Self::Cast | Self::Array | Self::Configured(_) | Self::Collated(CollatedFunction::ILike { .. }, _) => true,
            Self::Any(predicate) | Self::All(predicate) => predicate.is_fallible(),
            Self::Builtin(builtin) => builtin.is_fallible,
            _ => false,
        }
    }
}

impl<C> Expr<C> {
    pub fn new_column(column: C, data_type: DataType) -> Self {
        Self { kind: ExprKind::Column(column), data_type }
    }

    pub fn new_literal(datum: Datum<'_>, data_type: DataType) -> Self {
        Self { kind: ExprKind::Literal(Value::new(datum)), data_type }
    }

    pub fn new_boolean(value: bool) -> Self {
        Self::new_literal(value.into(), DataType::Boolean)
    }

    /// Creates an untyped NULL.
    pub fn new_null() -> Self {
        Self::new_literal(Datum::Null, DataType::Unknown)
    }

    /// Creates an untyped string literal.
    pub fn new_string(text: &str) -> Self {
        Self::new_literal(text.into(), DataType::Unknown)
    }

    /// Creates a literal of the first type among integer, bigint and numeric that can represent `text`.
    pub fn new_number(text: &str) -> Result<Self, TypeError> {
        let data_type = match text.parse::<i64>() {
            Ok(value) if i32::try_from(value).is_ok() => DataType::Integer,
            Ok(_) => DataType::BigInt,
            Err(_) => DataType::Numeric(None),
        };
        Ok(Self::new_literal(parse_text(text, &data_type, &Bump::new())?, data_type))
    }

    /// Creates a call without checking types. A call on literals becomes a literal, unless its evaluation fails or
    /// depends on the settings or a collation.
    pub fn new_call(function: Function, arguments: Vec<Self>, data_type: DataType) -> Self {
        let needs_collation =
            arguments.first().is_some_and(|it| CollatedFunction::from_function(&function, &it.data_type).is_some())
                || matches!(function, Function::Builtin(builtin) if builtin.is_regex_operator());
        let mut call = Self { kind: ExprKind::Call(function, arguments), data_type };
        if !needs_collation && !call.depends_on_settings() {
            _ = call.fold_constant();
        }
        call
    }

    /// Replaces a call on literals, other than a `COLLATE` marker, by its value. Returns whether it did.
    pub fn fold_constant(&mut self) -> Result<bool, EvaluationError> {
        let is_constant = self.as_call().is_some_and(|(function, arguments)| {
            !matches!(function, Function::Collate(_)) && arguments.iter().all(|it| it.as_literal().is_some())
        });
        if is_constant {
            self.kind = ExprKind::Literal(Value::new(self.evaluate(&|_| Datum::Null, &Bump::new())?));
        }
        Ok(is_constant)
    }

    /// Creates the conjunction of boolean operands, flattening nested conjunctions.
    pub fn new_and(operands: Vec<Self>) -> Self {
        Self::new_connective(Function::And, operands)
    }

    /// Creates the disjunction of boolean operands, flattening nested disjunctions.
    pub fn new_or(operands: Vec<Self>) -> Self {
        Self::new_connective(Function::Or, operands)
    }

    fn new_connective(connective: Function, operands: Vec<Self>) -> Self {
        let operands: Vec<Self> = operands.into_iter().flat_map(|operand| operand.into_operands(&connective)).collect();
        match <[Self; 1]>::try_from(operands) {
            Ok([operand]) => operand,
            Err(operands) => Self::new_call(connective, operands, DataType::Boolean),
        }
    }

    pub fn new_not(operand: Self) -> Self {
        Self::new_call(Function::Not, vec![operand], DataType::Boolean)
    }

    pub fn new_is_null(operand: Self) -> Self {
        Self::new_call(Function::IsNull, vec![operand], DataType::Boolean)
    }

    pub fn as_column(&self) -> Option<&C> {
        if let ExprKind::Column(column) = &self.kind { Some(column) } else { None }
    }

    pub fn as_literal(&self) -> Option<Datum<'_>> {
        if let ExprKind::Literal(value) = &self.kind { Some(value.as_datum()) } else { None }
    }

    pub fn as_call(&self) -> Option<(&Function, &[Self])> {
        if let ExprKind::Call(function, arguments) = &self.kind { Some((function, arguments)) } else { None }
    }

    /// Returns the operands of a top-level `AND`, or the expression itself.
    pub fn into_conjuncts(self) -> Vec<Self> {
        self.into_operands(&Function::And)
    }

    fn into_operands(self, connective: &Function) -> Vec<Self> {
        match self.kind {
            ExprKind::Call(function, operands) if function == *connective => operands,
            _ => vec![self],
        }
    }

    /// Returns the expressions that [`Self::evaluate_list`] evaluates.
    pub fn get_list_operands(&self) -> &[Self] {
        if let Some((Function::Array, elements)) = self.as_call() { elements } else { std::slice::from_ref(self) }
    }

    /// Returns false only if evaluation succeeds for all column values other than error values.
    pub fn is_fallible(&self) -> bool {
        self.as_call().is_some_and(|(function, arguments)| match (function, arguments) {
            (Function::IsError, _) => false,
            (Function::Any(_) | Function::All(_), [left, list]) => {
                function.is_fallible() || left.is_fallible() || list.get_list_operands().iter().any(Self::is_fallible)
            }
            (_, [source]) if function.is_cast() && coercion::is_infallible_cast(&source.data_type, &self.data_type) => {
                source.is_fallible()
            }
            (Function::Builtin(builtin), _) if may_exceed_containment_budget(builtin.get_name(), arguments) => true,
            _ => function.is_fallible() || arguments.iter().any(Self::is_fallible),
        })
    }

    /// Calls `visit` for each column reference, from left to right.
    pub fn visit_columns<'a>(&'a self, visit: &mut impl FnMut(&'a C, &'a DataType)) {
        match &self.kind {
            ExprKind::Column(column) => visit(column, &self.data_type),
            ExprKind::Literal(_) => {}
            ExprKind::Call(_, arguments) => arguments.iter().for_each(|argument| argument.visit_columns(visit)),
        }
    }

    pub fn map_columns<D>(&self, map: &mut impl FnMut(&C) -> D) -> Expr<D> {
        self.substitute_columns(&mut |column, data_type| Expr::new_column(map(column), data_type.clone()))
    }

    /// Replaces each column reference by an expression of the same type.
    pub fn substitute_columns<D>(&self, substitute: &mut impl FnMut(&C, &DataType) -> Expr<D>) -> Expr<D> {
        let kind = match &self.kind {
            ExprKind::Column(column) => return substitute(column, &self.data_type),
            ExprKind::Literal(value) => ExprKind::Literal(value.clone()),
            ExprKind::Call(function, arguments) => ExprKind::Call(
                function.clone(),
                arguments.iter().map(|argument| argument.substitute_columns(substitute)).collect(),
            ),
        };
        Expr { kind, data_type: self.data_type.clone() }
    }
}

//! Constructors that check types, select overloads, insert implicit casts and infer the types of untyped operands.

use super::coercion::{Category, classify_type, coerce_argument};
use super::overload::{Instance, select_overloads};
use super::{Comparison, Expr, Function, find_common_type, resolve_cast, resolve_condition};
use crate::{DataType, TypeError, functions};

type Resolved<C> = Result<Expr<C>, TypeError>;

/// Functions whose result depends on the time, the session or a random source.
const VOLATILE_FUNCTIONS: &str = "now current_timestamp current_date current_time localtime localtimestamp \
    clock_timestamp statement_timestamp transaction_timestamp timeofday random gen_random_uuid uuid_generate_v4 \
    nextval currval lastval setval current_user session_user current_role current_setting txid_current";

/// Resolves a prefix, postfix or binary operator.
///
/// `name` is a PostgreSQL symbol (`~~` is `LIKE` and `~~*` is `ILIKE`), `[]` for a subscript, `AND`, `OR`, `NOT`, or
/// `IS [NOT]` followed by `NULL`, `TRUE`, `FALSE`, `UNKNOWN` or `DISTINCT FROM`.
pub fn resolve_operator<C>(name: &str, mut arguments: Vec<Expr<C>>) -> Resolved<C> {
    let resolve_conditions = |arguments: Vec<_>| -> Result<Vec<_>, _> {
        arguments.into_iter().map(|argument| resolve_condition(argument, name)).collect()
    };
    if let Some(test) = name.strip_prefix("IS NOT ") {
        return resolve_operator(&format!("IS {test}"), arguments).map(Expr::new_not);
    }
    if let ("[]", [array, index]) = (name, arguments.as_slice())
        && array.data_type.get_element_type().is_some()
        && classify_type(&index.data_type).0 == Category::Number
    {
        let index = resolve_cast(arguments.remove(1), &DataType::Integer)?;
        arguments.push(index);
    }
    // PostgreSQL would concatenate bytes, whereas the overload for any type concatenates text forms.
    if name == "||" && arguments.iter().any(|argument| argument.data_type == DataType::Bytea) {
        return Err(create_undefined_error(name, &list_types(&arguments), true));
    }
    let function = match (name, arguments.len()) {
        ("AND", _) => return resolve_conditions(arguments).map(Expr::new_and),
        ("OR", _) => return resolve_conditions(arguments).map(Expr::new_or),
        ("IS NULL", 1) => Function::IsNull,
        ("NOT" | "IS UNKNOWN", 1) => {
            arguments = resolve_conditions(arguments)?;
            if name == "NOT" { Function::Not } else { Function::IsNull }
        }
        ("IS TRUE" | "IS FALSE", 1) => {
            arguments = resolve_conditions(arguments)?;
            arguments.push(Expr::new_boolean(name == "IS TRUE"));
            return resolve_operator("IS NOT DISTINCT FROM", arguments);
        }
        ("IS DISTINCT FROM", 2) => {
            arguments = coerce_equality_operands(arguments)?;
            Function::IsDistinctFrom
        }
        _ => {
            let (function, mut instance) = select_operator(name, list_types(&arguments))?;
            // Unlike a function, a subscript keeps the modifiers of the element type.
            if name == "[]"
                && let Some(element_type) = arguments[0].data_type.get_element_type()
            {
                instance.result_type = element_type.clone();
            }
            return create_call(function, instance, arguments);
        }
    };
    Ok(Expr::new_call(function, arguments, DataType::Boolean))
}

/// Resolves a call of the scalar function with the lowercase `name`, including `coalesce` and similar forms.
///
/// Special syntax maps to `extract(field, source)`, `strpos`, `substring`, `btrim`, `ltrim`, `rtrim`,
/// `like_escape(pattern, escape)` and `timezone(zone, source)`.
pub fn resolve_function<C: Clone>(name: &str, mut arguments: Vec<Expr<C>>) -> Resolved<C> {
    let name = name.strip_prefix("pg_catalog.").unwrap_or(name);
    if VOLATILE_FUNCTIONS.split_ascii_whitespace().any(|volatile_name| volatile_name == name) {
        return Err(TypeError::Volatile(format!("volatile function {name}")));
    }
    match (name, arguments.len()) {
        ("coalesce" | "greatest" | "least", 1..) => {
            let data_type = find_common_type(&name.to_uppercase(), &list_types(&arguments))?;
            let function = match name {
                "coalesce" => Function::Coalesce,
                _ if !data_type.is_comparable() => return Err(create_undefined_error(name, &[data_type], false)),
                "greatest" => Function::Greatest,
                _ => Function::Least,
            };
            Ok(Expr::new_call(function, coerce_arguments(arguments, &data_type)?, data_type))
        }
        ("nullif", 2) => resolve_null_if(arguments),
        (_, 1) if let Ok(target) = DataType::from_name(name, &[]) => resolve_cast(arguments.remove(0), &target),
        _ => {
            let (function, instance) = select_builtin(name, &list_types(&arguments), false)?;
            create_call(function, instance, arguments)
        }
    }
}

/// The result has the type of the first argument, after any conversion that PostgreSQL's `=` operator needs.
/// Returns whether a built-in function or aggregate has the unqualified `name`.
pub fn is_builtin_function(name: &str) -> bool {
    ["coalesce", "greatest", "least", "nullif", "now", "current_setting", "row_to_json"].contains(&name)
        || crate::is_aggregate(name)
        || !functions::find_overloads(name).is_empty()
}

fn resolve_null_if<C: Clone>(arguments: Vec<Expr<C>>) -> Resolved<C> {
    let first_type = arguments[0].data_type.clone();
    // A local time that a transition skips does not survive a conversion to UTC and back.
    if let (DataType::Date | DataType::Timestamp(_), DataType::TimestampTz(_)) = (&first_type, &arguments[1].data_type)
    {
        let first = arguments[0].clone();
        return resolve_case(vec![(resolve_operator("=", arguments)?, Expr::new_null())], Some(first));
    }
    let arguments = coerce_equality_operands(arguments)?;
    let operand_type = arguments[0].data_type.clone();
    let call = Expr::new_call(Function::NullIf, arguments, operand_type);
    match classify_type(&first_type).0 {
        Category::String => resolve_cast(call, &DataType::Text),
        category if category == Category::DateTime || first_type == DataType::Real => resolve_cast(call, &first_type),
        _ => Ok(call),
    }
}

/// Resolves a searched `CASE` from its pairs of condition and result.
pub fn resolve_case<C>(branches: Vec<(Expr<C>, Expr<C>)>, otherwise: Option<Expr<C>>) -> Resolved<C> {
    let otherwise = otherwise.unwrap_or_else(Expr::new_null);
    let result_types = branches.iter().map(|(_, result)| &result.data_type);
    let data_type = find_common_type("CASE", [&otherwise.data_type].into_iter().chain(result_types))?;
    let mut arguments = Vec::new();
    for (condition, result) in branches {
        arguments.extend([resolve_condition(condition, "CASE/WHEN")?, coerce_argument(result, &data_type)?]);
    }
    arguments.push(coerce_argument(otherwise, &data_type)?);
    Ok(Expr::new_call(Function::Case, arguments, data_type))
}

/// Resolves `operand IN (items)` to a disjunction of equalities.
///
/// As in PostgreSQL, two or more items that read no column of the current query level take a common type with `operand`,
/// and become `= ANY(ARRAY[...])`. Each item for which `reads_column` holds selects its own operator.
pub fn resolve_in_list<C: Clone>(
    mut operand: Expr<C>,
    mut items: Vec<Expr<C>>,
    reads_column: impl Fn(&Expr<C>) -> bool,
) -> Resolved<C> {
    // PostgreSQL refuses an untyped parameter for which the separate comparisons imply different types.
    if operand.data_type == DataType::Unknown
        && operand.as_column().is_some()
        && let Ok(data_type) = find_common_type("IN", &list_types(&items))
        && !data_type.is_string()
    {
        operand.data_type = data_type.strip_modifiers();
    }
    let constants = items.iter().filter(|item| !reads_column(item));
    let types: Vec<_> = [&operand].into_iter().chain(constants).map(|expression| &expression.data_type).collect();
    let mut comparisons = Vec::new();
    if types.len() > 2
        && let Ok(data_type) = find_common_type("IN", types).map(|data_type| data_type.strip_modifiers())
        && data_type.get_element_type().is_none()
    {
        let elements = coerce_arguments(items.extract_if(.., |item| !reads_column(item)).collect(), &data_type)?;
        let array = Expr::new_call(Function::Array, elements, data_type.into_array());
        comparisons.push(resolve_quantified("=", false, operand.clone(), array)?);
    }
    for item in items {
        comparisons.push(resolve_operator("=", vec![operand.clone(), item])?);
    }
    Ok(Expr::new_or(comparisons))
}

/// Resolves `operand operator ANY(array)`, or `ALL(array)` if `is_all`.
pub fn resolve_quantified<C>(operator: &str, is_all: bool, operand: Expr<C>, array: Expr<C>) -> Resolved<C> {
    let element_type = match &array.data_type {
        DataType::Unknown => DataType::Unknown,
        DataType::Array(element_type) => (**element_type).clone(),
        other => return Err(TypeError::Mismatch(format!("ANY and ALL require an array, not type {other}"))),
    };
    let (predicate, mut instance) = select_operator(operator, vec![operand.data_type.clone(), element_type])?;
    if instance.result_type != DataType::Boolean || instance.parameter_types[1].get_element_type().is_some() {
        return Err(TypeError::Mismatch(format!("ANY and ALL require operator {operator} to compare scalar values")));
    }
    instance.parameter_types[1] = instance.parameter_types[1].clone().into_array();
    let function = if is_all { Function::All(predicate.into()) } else { Function::Any(predicate.into()) };
    create_call(function, instance, vec![operand, array])
}

/// Resolves `ARRAY[elements]`. `cast_type` is the target of a cast that is applied directly to the constructor.
pub fn resolve_array<C>(elements: Vec<Expr<C>>, cast_type: Option<&DataType>) -> Resolved<C> {
    if elements.iter().any(|element| element.data_type.get_element_type().is_some()) {
        return Err(TypeError::Mismatch("an array of arrays is not supported; use jsonb".into()));
    }
    if let Some(element_type) = cast_type.and_then(DataType::get_element_type) {
        let elements = elements.into_iter().map(|element| resolve_cast(element, element_type));
        return Ok(Expr::new_call(
            Function::Array,
            elements.collect::<Result<_, _>>()?,
            element_type.clone().into_array(),
        ));
    }
    if elements.is_empty() {
        return Err(TypeError::Mismatch("cannot determine type of empty array; cast it, as in ARRAY[]::text[]".into()));
    }
    let element_type = find_common_type("ARRAY", &list_types(&elements))?;
    Ok(Expr::new_call(Function::Array, coerce_arguments(elements, &element_type)?, element_type.into_array()))
}

fn list_types<C>(arguments: &[Expr<C>]) -> Vec<DataType> {
    arguments.iter().map(|argument| argument.data_type.clone()).collect()
}

fn coerce_arguments<C>(arguments: Vec<Expr<C>>, target: &DataType) -> Result<Vec<Expr<C>>, TypeError> {
    arguments.into_iter().map(|argument| coerce_argument(argument, target)).collect()
}

fn coerce_equality_operands<C>(operands: Vec<Expr<C>>) -> Result<Vec<Expr<C>>, TypeError> {
    let (_, instance) = select_operator("=", list_types(&operands))?;
    coerce_arguments(operands, &instance.parameter_types[0])
}

fn create_call<C>(function: Function, instance: Instance, arguments: Vec<Expr<C>>) -> Resolved<C> {
    let arguments = arguments
        .into_iter()
        .zip(&instance.parameter_types)
        .map(|(argument, target)| coerce_argument(argument, target));
    Ok(Expr::new_call(function, arguments.collect::<Result<_, _>>()?, instance.result_type))
}

fn select_operator(name: &str, mut types: Vec<DataType>) -> Result<(Function, Instance), TypeError> {
    // PostgreSQL's cross-type operators combine real with any other number type in double precision.
    if let [left, right] = types.as_slice()
        && [left, right].iter().all(|data_type| classify_type(data_type).0 == Category::Number)
        && (*left == DataType::Real) != (*right == DataType::Real)
    {
        types = vec![DataType::Double; 2];
    }
    let Some(comparison) = Comparison::from_symbol(name).filter(|_| types.len() == 2) else {
        return select_builtin(name, &types, true);
    };
    let common_type = find_common_type(name, &types).ok().filter(DataType::is_comparable);
    let common_type = common_type.ok_or_else(|| create_undefined_error(name, &types, true))?;
    let operand_type = if common_type.is_string() { DataType::Text } else { common_type.strip_modifiers() };
    Ok((
        Function::Compare(comparison),
        Instance { parameter_types: vec![operand_type; 2], result_type: DataType::Boolean },
    ))
}

fn select_builtin(name: &str, types: &[DataType], is_operator: bool) -> Result<(Function, Instance), TypeError> {
    let builtin = match select_overloads(functions::find_overloads(name), types, is_operator)[..] {
        [] => return Err(create_undefined_error(name, types, is_operator)),
        [builtin] => builtin,
        _ => return Err(TypeError::Ambiguous(describe_call(name, types, is_operator))),
    };
    let instance = builtin.signature.instantiate(types).expect("selected overloads accept the arguments");
    if let Some(hint) = builtin.unsupported_hint {
        let call = describe_call(name, &instance.parameter_types, is_operator);
        return Err(TypeError::Mismatch(format!("{call} is not supported; {hint}")));
    }
    Ok((Function::Builtin(builtin), instance))
}

pub(crate) fn create_undefined_error(name: &str, types: &[DataType], is_operator: bool) -> TypeError {
    TypeError::Undefined(describe_call(name, types, is_operator))
}

fn describe_call(name: &str, types: &[DataType], is_operator: bool) -> String {
    let type_names: Vec<String> = types.iter().map(|data_type| data_type.strip_modifiers().to_string()).collect();
    match type_names.as_slice() {
        [operand] if is_operator => format!("operator {name} {operand}"),
        [left, right] if is_operator => format!("operator {left} {name} {right}"),
        _ => format!("function {name}({})", type_names.join(", ")),
    }
}

//! Behavior of expressions and aggregates that a comparison with PostgreSQL does not cover.

use livejoin_data::*;

type Scalar = Expr<&'static str>;

fn create_parameter() -> Scalar {
    Expr::new_column("p", DataType::Unknown)
}

fn create_column(type_name: &str) -> Scalar {
    Expr::new_column("c", DataType::from_name(type_name, &[]).unwrap())
}

fn create_number(text: &str) -> Scalar {
    Expr::new_number(text).unwrap()
}

#[test]
fn infer_parameter_types() {
    for (expression, expected) in [
        (resolve_operator("=", vec![create_column("int8"), create_parameter()]), "bigint"),
        (resolve_operator("<", vec![create_parameter(), create_column("varchar")]), "text"),
        (resolve_operator("||", vec![Expr::new_string("%"), create_parameter()]), "text"),
        (resolve_operator("@>", vec![create_column("jsonb"), create_parameter()]), "jsonb"),
        (resolve_operator("IS NULL", vec![create_parameter()]), "unknown"),
        (resolve_quantified("=", false, create_column("uuid"), create_parameter()), "uuid[]"),
        (resolve_in_list(create_column("date"), vec![create_parameter(), Expr::new_null()], |_| false), "date"),
        (resolve_function("coalesce", vec![create_parameter(), create_number("1")]), "integer"),
        (resolve_cast(create_parameter(), &DataType::Numeric(Some((4, 2)))), "numeric"),
    ] {
        let mut types = Vec::new();
        expression
            .unwrap()
            .visit_columns(&mut |name, data_type| types.extend((*name == "p").then(|| data_type.to_string())));
        assert_eq!(types, [expected]);
    }
}

#[test]
fn insert_only_casts_that_change_values_and_fold_constants() {
    let sum = resolve_operator("+", vec![create_number("1"), create_number("0.5")]).unwrap();
    for (expression, expected) in [
        (resolve_operator("=", vec![create_column("int4"), create_column("int8")]), "c = c"),
        (resolve_operator("=", vec![create_column("varchar"), create_column("text")]), "c = c"),
        (resolve_operator("<", vec![create_column("int4"), sum]), "c::numeric < 1.5"),
        (
            resolve_in_list(create_column("int8"), vec![create_number("1"), Expr::new_string("2")], |_| false),
            "c = ANY('{1,2}')",
        ),
        (resolve_operator("IS NOT NULL", vec![create_column("int4")]), "NOT (c IS NULL)"),
        (resolve_operator("/", vec![create_number("1"), create_number("0")]), "1 / 0"),
    ] {
        assert_eq!(expression.unwrap().to_string(), expected);
    }
}

#[test]
fn name_the_cause_of_type_errors() {
    for (expression, expected) in [
        (
            resolve_operator("=", vec![create_column("text"), create_number("1")]),
            "operator text = integer does not exist",
        ),
        (
            resolve_operator("+", vec![create_parameter(), create_parameter()]),
            "operator unknown + unknown is not unique",
        ),
        (
            resolve_operator("=", vec![create_column("int4"), Expr::new_string("x")]),
            "invalid input syntax for type integer",
        ),
        (resolve_function("now", vec![]), "volatile function now is not supported"),
        (resolve_function("ln", vec![create_number("2.0")]), "function ln(numeric) is not supported; cast"),
        (resolve_condition(create_number("1"), "WHERE"), "argument of WHERE must be type boolean, not type integer"),
    ] {
        let message = expression.unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn skip_operands_that_cannot_affect_the_result() {
    let quotient = resolve_operator("/", vec![create_number("1"), create_column("int4")]).unwrap();
    let is_zero = resolve_operator("=", vec![create_column("int4"), create_number("0")]).unwrap();
    let evaluate = |expression: Scalar| expression.evaluate(&|_| Datum::Integer(0), &Bump::new()).map(Value::new);
    assert_eq!(evaluate(quotient.clone()), Err(EvaluationError::DivisionByZero));
    assert_eq!(
        evaluate(Expr::new_or(vec![is_zero.clone(), Expr::new_is_null(quotient.clone())])),
        Ok(Value::new(true))
    );
    assert_eq!(
        evaluate(resolve_case(vec![(is_zero, create_number("7"))], Some(quotient.clone())).unwrap()),
        Ok(Value::new(7))
    );
    assert_eq!(
        evaluate(resolve_function("coalesce", vec![create_column("int4"), quotient]).unwrap()),
        Ok(Value::new(0))
    );
}

/// Backtracking to every `%` would try more than 10^30 alignments.
#[test]
fn match_a_pattern_with_many_wildcards() {
    let (text, pattern) = ("a".repeat(1000), format!("{}b", "%a".repeat(20)));
    let expression: Scalar = resolve_operator("~~", vec![Expr::new_string(&text), Expr::new_string(&pattern)]).unwrap();
    assert_eq!(expression.as_literal(), Some(false.into()));
}

#[test]
fn apply_column_modifiers_to_defaults() {
    let resolve = |default: Scalar, target| resolve_default(default, &target).map(|value| value.as_datum().to_string());
    assert_eq!(resolve(create_number("1"), DataType::Numeric(Some((4, 2)))).unwrap(), "1.00");
    assert_eq!(resolve(Expr::new_string("{}"), DataType::Text.into_array()).unwrap(), "{}");
    assert!(resolve(Expr::new_string("abc"), DataType::Varchar(Some(2))).is_err());
    assert!(resolve(Expr::new_boolean(true), DataType::Integer).is_err());
    assert!(resolve(create_column("int4"), DataType::Integer).is_err());
}

#[test]
fn sum_floats_exactly_and_recover_from_overflow() {
    let mut sum = Accumulator::new(&AggregateFunction::Sum, &DataType::Double).unwrap();
    let mut apply_update = |value: f64, weight| {
        sum.update(Datum::Double(value), weight);
        sum.finish(&Bump::new()).map_or_else(|error| error.to_string(), |datum| datum.to_string())
    };
    assert_eq!(apply_update(0.1, 10), "1");
    assert_eq!(apply_update(1e308, 2), "value out of range: overflow");
    assert_eq!(apply_update(f64::NAN, 1), "NaN");
    assert_eq!(apply_update(1e308, -2), "NaN");
    assert_eq!(apply_update(f64::NAN, -1), "1");
    assert_eq!(apply_update(5e-324, 1), "1");
    assert_eq!(apply_update(0.1, -10), "5e-324");
    assert_eq!(apply_update(5e-324, -1), "NULL");
}

/// The expected values are those of PostgreSQL 15 and 18.
#[test]
fn follow_the_version_of_the_database() {
    let cast_text = |text, data_type| resolve_cast(Scalar::new_string(text), &data_type).unwrap();
    let quarter =
        resolve_function("extract", vec![Expr::new_string("quarter"), cast_text("-4 mons", DataType::Interval)]);
    let null_cast = resolve_cast(cast_text("null", DataType::Jsonb), &DataType::Integer);
    for (expression, expected) in [(quarter, [Some("0"), Some("-2")]), (null_cast, [None, Some("NULL")])] {
        let results = [false, true].map(|has_version_18_rules| {
            let (mut expression, arena) = (expression.clone().unwrap(), Bump::new());
            let settings = SessionSettings { has_version_18_rules, ..SessionSettings::default() };
            SettingsBinder::new(settings.into()).bind_expression(&mut expression).unwrap();
            expression.evaluate(&|_| Datum::Null, &arena).ok().map(|datum| datum.to_string())
        });
        assert_eq!(results.each_ref().map(Option::as_deref), expected);
    }
}

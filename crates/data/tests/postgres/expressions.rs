//! Every operator, function and cast, on combinations of argument types: the same calls resolve as in PostgreSQL, to
//! the same type, and give the same value or an error.

use std::sync::Arc;

use livejoin_data::*;
use rand::seq::IndexedRandom;

use crate::oracle::{Oracle, Outcome, TIME_ZONES};
use crate::values::{Operand, choose_text, create_operand, generate_operand, generate_text, list_types};

type Resolver = Box<dyn Fn(Vec<Expr<usize>>) -> Result<Expr<usize>, TypeError>>;

/// An SQL template with the placeholders `$0` to `$2`, and the equivalent constructor call.
struct Construct {
    template: String,
    resolve: Resolver,
}

impl Construct {
    fn new(
        template: impl Into<String>,
        resolve: impl Fn(Vec<Expr<usize>>) -> Result<Expr<usize>, TypeError> + 'static,
    ) -> Self {
        Self { template: template.into(), resolve: Box::new(resolve) }
    }

    fn from_operator(template: String, name: &'static str) -> Self {
        Self::new(template, move |arguments| resolve_operator(name, arguments))
    }

    fn count_arguments(&self) -> usize {
        self.template.matches('$').count()
    }

    /// Typed operands are columns, and untyped operands are literals.
    fn resolve_operands(
        &self,
        operands: &[Operand],
        settings: &Arc<SessionSettings>,
    ) -> Result<Expr<usize>, TypeError> {
        let arguments = operands.iter().enumerate().map(|(index, operand)| match &operand.data_type {
            DataType::Unknown => Expr::new_literal(operand.value.as_datum(), DataType::Unknown),
            data_type => Expr::new_column(index, data_type.clone()),
        });
        let mut expression = (self.resolve)(arguments.collect())?;
        SettingsBinder::new(settings.clone()).bind_expression(&mut expression)?;
        Ok(expression)
    }
}

/// Generates operands. An untyped literal gets the text of a value of the type that resolution infers for it.
fn generate_operands(oracle: &mut Oracle, types: &[DataType], inferred_types: &[DataType]) -> Vec<Operand> {
    let generate = |(data_type, inferred_type): (&DataType, &DataType)| match data_type {
        DataType::Unknown => create_operand(Some(&generate_text(&mut oracle.random, inferred_type)), data_type),
        // The text of a stored value has an offset, so the session's zone does not change it.
        _ if matches!(data_type.get_element_type().unwrap_or(data_type), DataType::TimestampTz(_)) => {
            let value = generate_operand(&mut oracle.random, data_type).value;
            let text = (!value.as_datum().is_null()).then(|| value.as_datum().to_string());
            create_operand(text.as_deref(), data_type)
        }
        _ => generate_operand(&mut oracle.random, data_type),
    };
    types.iter().zip(inferred_types).map(generate).collect()
}

/// Resolves `construct` on parameters. Returns their inferred types, or `None` if the call is refused.
fn infer_types(construct: &Construct, types: &[DataType]) -> Option<Vec<DataType>> {
    let parameters = types.iter().cloned().enumerate().map(|(index, data_type)| Expr::new_column(index, data_type));
    let mut inferred_types = types.to_vec();
    (construct.resolve)(parameters.collect())
        .ok()?
        .visit_columns(&mut |&index, data_type| inferred_types[index] = data_type.clone());
    Some(inferred_types)
}

fn check_call(oracle: &mut Oracle, construct: &Construct, operands: &[Operand]) {
    let mut sql = construct.template.clone();
    for (index, operand) in operands.iter().enumerate() {
        sql = sql.replace(&format!("${index}"), &operand.sql);
    }
    let arena = Bump::new();
    let (actual, message) = match construct.resolve_operands(operands, &oracle.settings) {
        Ok(expression) => {
            let result = expression.evaluate(&|&index| operands[index].value.as_datum(), &arena);
            assert!(result.is_ok() || expression.is_fallible(), "{sql} failed, but is marked infallible");
            let message = result.as_ref().err().map(ToString::to_string);
            (Outcome::from_result(result, &expression.data_type), message)
        }
        Err(error) => (error.clone().into(), Some(error.to_string())),
    };
    // PostgreSQL's own limits are far higher, and it would spend seconds on such a value.
    let exceeds_limit = |message: &str| message.contains("exceeds the limit") || message.contains("overflows numeric");
    if message.as_deref().is_some_and(|message| exceeds_limit(message) || message.contains("is not supported;")) {
        return;
    }
    let expected = oracle.evaluate_expression(&sql, "");
    // A constant that fails for every finite value is refused, whereas PostgreSQL fails only when it meets such a value.
    let has_no_finite_value = operands.iter().any(|it| it.sql.contains("NULL") || it.sql.contains("infinity"));
    let is_constant_error =
        |message: &str| ["unit ", "time zone ", "the stride"].iter().any(|it| message.starts_with(it));
    if has_no_finite_value && message.as_deref().is_some_and(is_constant_error) {
        return;
    }
    if !is_documented_difference(message.as_deref().unwrap_or_default(), operands, &actual, &expected) {
        oracle.compare_results(
            &construct.template,
            &format!("{sql} {}", message.unwrap_or_default()),
            actual,
            expected,
        );
    }
}

/// The differences that docs/reference/types.md lists.
fn is_documented_difference(message: &str, operands: &[Operand], actual: &Outcome, expected: &Outcome) -> bool {
    let has_operand = |data_type: DataType| operands.iter().any(|operand| operand.data_type == data_type);
    let has_untyped_operand = has_operand(DataType::Unknown);
    match (actual, expected) {
        // PostgreSQL has more types, so an untyped operand is more often ambiguous, or is read as one of those types.
        (_, Outcome::TypeError) | (Outcome::TypeError, Outcome::EvaluationError) if has_untyped_operand => true,
        (_, Outcome::TypeError) => {
            has_operand(DataType::Integer.into_array()) && has_operand(DataType::Numeric(None).into_array())
        }
        // PostgreSQL 17 added infinite intervals, which livejoin cannot hold.
        (Outcome::EvaluationError, Outcome::Value { type_name, text: Some(text) }) if type_name == "interval" => {
            text.ends_with("infinity")
        }
        // A result beyond the last supported year must fail, and for that reason.
        (Outcome::EvaluationError, Outcome::Value { type_name, text: Some(text) }) => {
            let year = text.split('-').next().and_then(|year| year.parse::<u32>().ok());
            (type_name.starts_with("timestamp") || type_name == "date")
                && year > Some(200_000)
                && message.contains("out of range")
        }
        _ => false,
    }
}

fn check_constructs(constructs: impl IntoIterator<Item = Construct>) {
    let mut oracle = Oracle::connect();
    let all_types = [list_types(), vec![DataType::Unknown]].concat();
    constructs.into_iter().for_each(|construct| check_construct(&mut oracle, &construct, &all_types, 200));
    oracle.assert_no_differences();
}

/// Compares `accepted_count` calls that resolve, and a few that are refused.
fn check_construct(oracle: &mut Oracle, construct: &Construct, all_types: &[DataType], accepted_count: usize) {
    let mut combinations = vec![Vec::new()];
    for _ in 0..construct.count_arguments() {
        let extend = |prefix: &Vec<DataType>| {
            all_types.iter().map(|next| [prefix, &[next.clone()][..]].concat()).collect::<Vec<_>>()
        };
        combinations = combinations.iter().flat_map(extend).collect();
    }
    let (accepted, refused): (Vec<_>, Vec<_>) =
        combinations.into_iter().partition(|types| infer_types(construct, types).is_some());
    assert!(!accepted.is_empty(), "{} accepts no argument types", construct.template);
    for (combinations, sample_count) in [(&accepted, accepted_count), (&refused, accepted_count * 3 / 20)] {
        for _ in 0..sample_count * oracle.scale {
            let Some(types) = combinations.choose(&mut oracle.random) else { break };
            let operands = generate_operands(oracle, types, &infer_types(construct, types).unwrap_or(types.clone()));
            check_call(oracle, construct, &operands);
        }
    }
}

fn list_binary_operators(names: &'static str) -> impl Iterator<Item = Construct> {
    names.split(' ').map(|name| Construct::from_operator(format!("$0 {name} $1"), name))
}

/// Parses a list of `name/arities`, where each digit is one number of arguments.
fn list_functions(list: &'static str) -> impl Iterator<Item = Construct> {
    list.split_ascii_whitespace().flat_map(|entry| {
        let (name, arities) = entry.split_once('/').unwrap();
        arities.bytes().map(move |arity| {
            let arguments = ["$0", "$1", "$2"][..usize::from(arity - b'0')].join(", ");
            Construct::new(format!("{name}({arguments})"), move |arguments| resolve_function(name, arguments))
        })
    })
}

#[test]
fn match_comparisons_and_logic() {
    let postfix = ["IS NULL", "IS NOT NULL", "IS TRUE", "IS NOT TRUE", "IS FALSE", "IS NOT FALSE", "IS UNKNOWN"];
    let others = [
        Construct::from_operator("NOT $0".into(), "NOT"),
        Construct::from_operator("$0 IS DISTINCT FROM $1".into(), "IS DISTINCT FROM"),
        Construct::from_operator("$0 IS NOT DISTINCT FROM $1".into(), "IS NOT DISTINCT FROM"),
    ];
    let postfix = postfix.map(|name| Construct::from_operator(format!("$0 {name}"), name));
    check_constructs(list_binary_operators("= <> != < <= > >= AND OR").chain(postfix).chain(others));
}

#[test]
fn match_conditional_expressions() {
    let quantified =
        [("=", false), ("<", false), ("<>", true), (">=", true), ("~~*", false)].map(|(operator, is_all)| {
            Construct::new(format!("$0 {operator} {}($1)", if is_all { "ALL" } else { "ANY" }), move |mut arguments| {
                resolve_quantified(operator, is_all, arguments.remove(0), arguments.remove(0))
            })
        });
    let others = [
        Construct::new("CASE WHEN $0 THEN $1 ELSE $2 END", |mut arguments| {
            resolve_case(vec![(arguments.remove(0), arguments.remove(0))], arguments.pop())
        }),
        Construct::new("$0 IN ($1, $2)", |mut arguments| resolve_in_list(arguments.remove(0), arguments, |_| false)),
        Construct::new("ARRAY[$0, $1]", |arguments| resolve_array(arguments, None)),
    ];
    check_constructs(list_functions("coalesce/2 nullif/2 greatest/2 least/3").chain(quantified).chain(others));
}

#[test]
fn match_arithmetic_operators() {
    let prefix = ["-", "+", "~"].map(|name| Construct::from_operator(format!("{name} $0"), name));
    check_constructs(list_binary_operators("+ + + - - - * * / / % ^ & | # << >>").chain(prefix));
}

#[test]
fn match_mathematical_functions() {
    check_constructs(list_functions(
        "abs/1 ceil/1 ceiling/1 floor/1 round/12 trunc/12 sign/1 sqrt/1 exp/1 ln/1 log/1 power/2 mod/2 div/2 pi/0",
    ));
}

#[test]
fn match_string_functions() {
    let escape = Construct::new("$0 LIKE $1 ESCAPE $2", |mut arguments| {
        resolve_operator("~~", vec![arguments.remove(0), resolve_function("like_escape", arguments)?])
    });
    let functions = list_functions(
        "concat/13 concat_ws/3 length/1 char_length/1 octet_length/1 strpos/2 starts_with/2 ascii/1 substr/23 \
         substring/23 left/2 right/2 btrim/12 ltrim/12 rtrim/12 split_part/3 lower/1 upper/1 initcap/1 reverse/1 \
         replace/3 translate/3 repeat/2 lpad/23 rpad/23 chr/1 md5/1",
    );
    check_constructs(list_binary_operators("|| || ~~ ~~ ~~* !~~ !~~* ^@").chain(functions).chain([escape]));
}

fn list_time_functions() -> impl Iterator<Item = Construct> {
    let units = "microseconds milliseconds second minute hour day week month quarter year decade century millennium \
                 epoch dow isodow doy isoyear timezone timezone_hour timezone_minute";
    let with_field = |template: String, name: &'static str, field: &'static str| {
        Construct::new(template, move |mut arguments| {
            resolve_function(name, vec![Expr::new_string(field), arguments.remove(0)])
        })
    };
    let fields = units.split_ascii_whitespace().flat_map(move |unit| {
        [
            with_field(format!("extract({unit} FROM $0)"), "extract", unit),
            with_field(format!("date_part('{unit}', $0)"), "date_part", unit),
            with_field(format!("date_trunc('{unit}', $0)"), "date_trunc", unit),
        ]
    });
    list_functions("isfinite/1 date_bin/3 date/1").chain(fields)
}

#[test]
fn match_date_and_time_functions() {
    check_constructs(list_time_functions().chain(list_templates()).chain(list_functions("to_timestamp/1 make_date/3")));
}

fn list_time_types() -> Vec<DataType> {
    use DataType::*;
    vec![Date, Timestamp(None), TimestampTz(None), Interval, TimestampTz(None).into_array(), Text, Unknown]
}

#[test]
fn match_named_time_zones() {
    let names = TIME_ZONES
        .into_iter()
        .chain("UTC europe/BERLIN CET pdt UTC+3 -05:30 <+03>-3:0:1 7 Etc/GMT-14 No/Where +0530".split(' '));
    let mut oracle = Oracle::connect();
    oracle.set_time_zone(TIME_ZONES[0]);
    for zone in names {
        let conversion = Construct::new(format!("$0 AT TIME ZONE '{zone}'"), move |mut arguments| {
            resolve_function("timezone", vec![Expr::new_string(zone), arguments.remove(0)])
        });
        let truncations = ["hour", "day", "month"].map(|unit| {
            Construct::new(format!("date_trunc('{unit}', $0, '{zone}')"), move |mut arguments| {
                resolve_function(
                    "date_trunc",
                    vec![Expr::new_string(unit), arguments.remove(0), Expr::new_string(zone)],
                )
            })
        });
        check_construct(&mut oracle, &conversion, &list_time_types(), 200);
        truncations.iter().for_each(|construct| check_construct(&mut oracle, construct, &list_time_types(), 50));
    }
    let by_interval = Construct::new("timezone($0, $1)", |arguments| resolve_function("timezone", arguments));
    check_construct(&mut oracle, &by_interval, &list_time_types()[..4], 200);
    oracle.assert_no_differences();
}

#[test]
fn match_expressions_under_other_time_zones() {
    let targets =
        list_time_types().into_iter().filter(|target| !matches!(target, DataType::Unknown | DataType::Interval));
    let arrays = [DataType::Text, DataType::Date].map(DataType::into_array);
    let casts =
        targets.chain(arrays).chain([DataType::Varchar(Some(21)), DataType::TimestampTz(Some(0))]).map(create_cast);
    let functions = list_functions(
        "coalesce/2 nullif/2 greatest/2 concat/2 concat_ws/3 array_to_string/2 to_json/1 to_jsonb/1 array_to_json/1 \
         json_build_object/2 jsonb_build_array/2 array_append/2",
    );
    let operators = list_binary_operators("= < >= + + + - - - || ||");
    let constructs =
        Vec::from_iter(casts.chain(functions).chain(operators).chain(list_time_functions()).chain(list_templates()));
    let mut oracle = Oracle::connect();
    for zone in TIME_ZONES {
        oracle.set_time_zone(zone);
        constructs.iter().for_each(|construct| check_construct(&mut oracle, construct, &list_time_types(), 40));
    }
    oracle.assert_no_differences();
}

/// The library's abbreviations are PostgreSQL's.
#[test]
fn match_abbreviations() {
    let mut oracle = Oracle::connect();
    let sql = "SELECT abbrev || ' ' || extract(epoch FROM utc_offset)::int FROM pg_timezone_abbrevs";
    for row in oracle.query_column(sql) {
        let (name, offset) = row.split_once(' ').unwrap();
        if let Some(actual) = ZoneRules::from_library_name(name) {
            oracle.compare_results("abbreviation", name, actual, ZoneRules::from_offset(offset.parse().unwrap()));
        }
    }
    oracle.assert_no_differences();
}

fn list_templates() -> impl Iterator<Item = Construct> {
    let templates = [
        r#"YYYY-MM-DD"T"HH24:MI:SS.MS"Z" US yy q"#,
        "Day, FMDay DY dy Dy Month FMMonth MONTH mon Mon FMDD FMHH12 hh:mi am PM FMMS FMUS FMSS FMYY FMYYYY",
        r#"IW WW DDD D ID é \" \\ "a\"b\\" FM- "open"#,
        "OF FMOF TZH:TZM FF1 FF4 FMFF6 SSSS FMSSSSS J W RM rm FMRM FX CC FMCC AD b.c. A.M. p.m. IDDD FMIDDD",
        "Y,YYY YYY Y IYYY IYY IY I FMIYYY FMYYY DDth FMDDTH MSth HH24th Monthth DDSP CCth Y,YYYth",
        "",
    ];
    templates.into_iter().map(|template| {
        Construct::new(format!("to_char($0, '{template}')"), move |mut arguments| {
            resolve_function("to_char", vec![arguments.remove(0), Expr::new_string(template)])
        })
    })
}

#[test]
fn match_array_and_json_functions() {
    let functions = list_functions(
        "cardinality/1 array_length/2 array_lower/2 array_upper/2 array_position/2 array_remove/2 array_cat/2 \
         array_append/2 array_prepend/2 array_to_string/23 string_to_array/23 to_json/1 to_jsonb/1 array_to_json/1 \
         json_build_object/02 jsonb_build_object/2 json_build_array/02 jsonb_build_array/3 json_typeof/1 \
         jsonb_typeof/1 json_array_length/1 jsonb_array_length/1 jsonb_extract_path/23 json_extract_path_text/2",
    );
    let subscript = Construct::from_operator("($0)[$1]".into(), "[]");
    check_constructs(list_binary_operators("@> <@ && -> ->> #> #>> ? ?| ?&").chain(functions).chain([subscript]));
}

#[test]
fn match_casts() {
    use DataType::*;
    let modified =
        [Numeric(Some((6, 2))), Numeric(Some((3, -1))), Varchar(Some(2)), Timestamp(Some(0)), TimestampTz(Some(3))];
    let arrays = [Varchar(Some(2)), Double, Date, Jsonb].map(DataType::into_array);
    check_constructs(list_types().into_iter().chain(modified).chain(arrays).map(create_cast));
}

fn create_cast(target: DataType) -> Construct {
    Construct::new(format!("$0::{target}"), move |mut arguments| resolve_cast(arguments.remove(0), &target))
}

/// Mutated input is either refused, or parsed to the same value as in PostgreSQL, which accepts more date formats.
#[test]
fn accept_no_input_that_postgres_reads_differently() {
    let mut oracle = Oracle::connect();
    for data_type in list_types() {
        for _ in 0..2000 * oracle.scale {
            let mut characters: Vec<String> =
                generate_text(&mut oracle.random, &data_type).chars().map(String::from).collect();
            characters.push(String::new());
            let index = rand::Rng::random_range(&mut oracle.random, 0..characters.len());
            characters[index] = choose_text(&mut oracle.random, "||| |0|9|99|-|+|.|e|:|,|\"|\\|{|}|é");
            let (text, arena) = (characters.concat(), Bump::new());
            if let Ok(datum) = parse_text(&text, &data_type, &arena) {
                let sql = create_operand(Some(&text), &data_type).sql;
                let expected = oracle.evaluate_expression(&sql, "");
                oracle.compare_results(
                    &data_type.to_string(),
                    &sql,
                    Outcome::from_result(Ok(datum), &data_type),
                    expected,
                );
            }
        }
    }
    oracle.assert_no_differences();
}

#[test]
fn match_every_short_like_pattern() {
    let mut oracle = Oracle::connect();
    let mut patterns = vec![String::new()];
    for construct in list_binary_operators("~~ ~~* ~~ ~~* ~~") {
        patterns = patterns.iter().flat_map(|it| ["a", "%", "_", "\\"].map(|next| format!("{it}{next}"))).collect();
        for pattern in &patterns {
            for text in ["", "a", "é", "aa", "ba", "a\\", "aba"] {
                let operands = [text, pattern].map(|it| create_operand(Some(it), &DataType::Text));
                check_call(&mut oracle, &construct, &operands);
            }
        }
    }
    oracle.assert_no_differences();
}

#[test]
fn match_intervals_with_punctuation_between_their_fields() {
    let mut oracle = Oracle::connect();
    let templates = "1 day? 2 hours|1 day?2:03:04|?1 day?|1? day|1?2:03|?5?|1 hour? ago?|1h?30m|?|?P1D|P1D?|-?1 day|\
        1-2?3 4:05|-1-11?|1-12?|1-2? 3 mons|1 year? 0-1|1 day ? -2 hours";
    for template in templates.split('|') {
        for punctuation in r##"!"#$%&'()*,;<=>?@[\]^_`{|}~"##.chars() {
            let text = template.replace('?', &punctuation.to_string());
            check_call(&mut oracle, &create_cast(DataType::Interval), &[create_operand(Some(&text), &DataType::Text)]);
        }
    }
    oracle.assert_no_differences();
}

#[test]
fn match_times_up_to_the_last_supported_year() {
    let mut oracle = Oracle::connect();
    for zone in ["UTC", TIME_ZONES[0], TIME_ZONES[1]] {
        oracle.set_time_zone(zone);
        for data_type in &list_time_types()[..3] {
            let time = create_operand(Some("200000-12-30 12:00Z"), data_type);
            for construct in list_time_functions().chain(list_templates()).filter(|it| it.count_arguments() == 1) {
                check_call(&mut oracle, &construct, std::slice::from_ref(&time));
            }
            for text in ["1 day", "3 days", "1 mon", "90000 years", "100000 years", "204000 years"] {
                let operands = [time.clone(), create_operand(Some(text), &DataType::Interval)];
                list_binary_operators("+ -").for_each(|construct| check_call(&mut oracle, &construct, &operands));
            }
            for text in ["200000-12-31", "200001-01-02", "294276-12-30", "5874897-12-31", "5874898-01-01"] {
                check_call(
                    &mut oracle,
                    &create_cast(data_type.clone()),
                    &[create_operand(Some(text), &DataType::Text)],
                );
            }
        }
    }
    oracle.assert_no_differences();
}

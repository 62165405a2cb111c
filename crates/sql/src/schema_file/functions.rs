//! Reads the signatures and options of the functions of `schema.sql`. An option that is not understood refuses the calls.

use livejoin_data::{FunctionDefinition, FunctionParameter};
use sqlparser::tokenizer::Token;

use super::names::DeclaredNames;
use super::roles::{OWNER_ROLE, read_switch};
use crate::error::Result;
use crate::tokens::{Cursor, format_tokens, get_string_value, quote_identifier};

#[rustfmt::skip]
const FUNCTION_OPTIONS: &[&str] = &[
    "language", "as", "return", "begin atomic", "set", "reset", "strict", "returns", "called", "security", "external",
    "immutable", "stable", "volatile", "leakproof", "not", "parallel", "cost", "rows", "support", "transform", "window",
];

const SKIPPED_OPTIONS: &[&str] =
    &["immutable", "stable", "volatile", "leakproof", "not leakproof", "external", "restrict"];

/// The second words of type names, which distinguish `double precision` from a parameter `double`.
const TYPE_CONTINUATIONS: &[&str] = &["precision", "varying", "with", "without", "array"];

/// Reads `[name] type [DEFAULT expression]`.
fn read_parameter(mut cursor: Cursor<'_>) -> Result<FunctionParameter> {
    let mut declaration =
        cursor.read_until(|rest| rest.peek_token() == &Token::Eq || rest.starts_with_any(&["default"]));
    let mut after_name = declaration;
    after_name.read_token();
    let has_name = matches!(after_name.peek_token(), Token::Word(_)) && !after_name.starts_with_any(TYPE_CONTINUATIONS);
    let name = if has_name { declaration.read_identifier()? } else { String::new() };
    declaration.consume_any(&["in", "out", "inout", "variadic"]);
    let default = cursor.tokens.get(1..).map(format_tokens);
    Ok(FunctionParameter { name, type_name: format_tokens(declaration.tokens), default })
}

/// Reads the list of parameters into `function`. A parameter's mode may precede or follow its name.
pub(super) fn read_parameters(cursor: &mut Cursor<'_>, function: &mut FunctionDefinition) -> Result<()> {
    for mut element in cursor.read_list()? {
        let mut after_first = element;
        after_first.read_token();
        let has_mode = |mode| element.starts_with_any(&[mode]) || after_first.starts_with_any(&[mode]);
        let is_inout = has_mode("inout") || has_mode("in out");
        if has_mode("variadic") || is_inout {
            function.problem = Some("it has a VARIADIC or INOUT parameter".to_owned());
        }
        function.is_variadic |= has_mode("variadic");
        let is_output = has_mode("out") && !is_inout;
        element.consume_any(&["in out", "in", "out", "variadic", "inout"]);
        if is_output { &mut function.columns } else { &mut function.parameters }.push(read_parameter(element)?);
    }
    Ok(())
}

/// `cursor` is after `CREATE FUNCTION`.
pub(super) fn read_function(mut cursor: Cursor<'_>, names: &DeclaredNames) -> Result<FunctionDefinition> {
    let mut function = FunctionDefinition { name: names.read_new_name(&mut cursor)?, ..FunctionDefinition::default() };
    read_parameters(&mut cursor, &mut function)?;
    apply_options(cursor, &mut function, names)?;
    if let [column] = &function.columns[..] {
        function.return_type.clone_from(&column.type_name);
    }
    Ok(function)
}

/// Applies the options of `CREATE FUNCTION` or `ALTER FUNCTION`. Any owner marks `SECURITY DEFINER`.
pub(super) fn apply_options(
    mut cursor: Cursor<'_>,
    function: &mut FunctionDefinition,
    names: &DeclaredNames,
) -> Result<()> {
    let read_value = |cursor: &mut Cursor<'_>| {
        format_tokens(cursor.read_expression_until(|rest| rest.starts_with_any(FUNCTION_OPTIONS)).tokens)
    };
    while !cursor.is_empty() {
        let mut problem = None;
        if cursor.consume_keywords("returns null on null input") {
            function.is_strict = true;
        } else if let Some(is_strict) = read_switch(&mut cursor, "strict", "called on null input") {
            function.is_strict = is_strict;
        } else if cursor.consume_keywords("returns table") {
            function.returns_set = true;
            function.columns = cursor.read_list()?.into_iter().map(read_parameter).collect::<Result<_>>()?;
        } else if cursor.consume_keywords("returns") {
            function.returns_set = cursor.consume_keywords("setof");
            function.return_type = read_value(&mut cursor);
        } else if let Some(is_definer) = read_switch(&mut cursor, "security definer", "security invoker") {
            function.owner = is_definer.then(|| OWNER_ROLE.to_owned());
        } else if cursor.consume_any(&["reset search_path", "reset all"]) {
            function.search_path = None;
        } else if cursor.consume_keywords("set search_path from current") {
            let schema_names = names.list_searched_schemas().into_iter().map(quote_identifier);
            function.search_path = Some(Vec::from_iter(schema_names).join(", "));
        } else if cursor.consume_keywords("set search_path") {
            cursor.read_token();
            function.search_path = (!cursor.consume_keywords("default")).then(|| read_value(&mut cursor));
        } else if cursor.consume_keywords("set") {
            problem = Some(format!("it sets {}", cursor.read_token()));
        } else if cursor.consume_keywords("language") {
            let language = cursor.read_token().to_string().trim_matches(['"', '\'']).to_lowercase();
            problem = (language != "sql").then(|| format!("its language is {language}, not sql"));
        } else if cursor.consume_keywords("as") {
            function.body = get_string_value(cursor.read_token()).unwrap_or_default().to_owned();
        } else if cursor.starts_with_any(&["return", "begin atomic"]) {
            function.body = format_tokens(std::mem::take(&mut cursor.tokens));
        } else if cursor.consume_any(&["parallel", "cost", "rows"]) {
            cursor.read_token();
        } else if cursor.consume_any(&["support", "reset"]) {
            cursor.read_name_parts()?;
        } else if !cursor.consume_any(SKIPPED_OPTIONS) {
            problem = Some(format!("its option \"{}\" is not supported", cursor.read_token()));
        }
        function.problem = function.problem.take().or(problem);
    }
    Ok(())
}

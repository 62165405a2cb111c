//! Decides whether a `CREATE` or `ALTER` of an object that is not read can change access.

use livejoin_data::truncate_name;
use sqlparser::tokenizer::{Location, Token};

use super::objects::NameScope;
use crate::error::Result;
use crate::tokens::Cursor;
use crate::type_name::read_type_name;

/// A query either does not depend on one of these, or is refused when it names one.
#[rustfmt::skip]
const HARMLESS_KINDS: &[&str] = &[
    "index", "unique index", "trigger", "constraint trigger", "rule", "extension", "user mapping", "publication",
    "subscription", "statistics", "collation", "operator class", "operator family", "text search", "foreign data wrapper",
    "server", "language", "procedural language", "tablespace", "access method", "conversion", "default conversion",
    "transform", "trusted", "large object",
];

/// These share their names with tables or with functions.
const NAMED_KINDS: &[&str] =
    &["sequence", "recursive view", "materialized view", "foreign table", "aggregate", "procedure"];

/// The statements about these are read elsewhere, so one that arrives here has an unknown form.
const READ_KINDS: &[&str] =
    &["view", "function", "routine", "policy", "schema", "role", "user", "group", "default privileges", "foreign"];

const COMPARISON_SYMBOLS: &[&str] = &["=", "<>", "!=", "<", "<=", ">", ">="];

/// Each of these types has its own built-in comparisons, and none with a type of another category. `varchar`, enums and
/// arrays borrow theirs, so PostgreSQL would prefer a user-defined operator with such an operand.
#[rustfmt::skip]
const OPERAND_CATEGORIES: &[&[&str]] = &[
    &["text"], &["uuid"], &["boolean", "bool"],
    &["smallint", "int2", "integer", "int", "int4", "bigint", "int8", "numeric", "real", "float4", "double precision", "float8"],
    &["date", "timestamp", "timestamp without time zone", "timestamptz", "timestamp with time zone"],
];

/// What a skipped statement changes in PostgreSQL.
pub(super) enum Effect {
    /// A relation or routine of this name, which can hide another one.
    Name(String),
    Operator(String),
    /// A function converts between two supported types.
    Cast,
    /// The same, only where a statement asks for it. It has the name of its user-defined target type, which a call can use.
    ExplicitCast(String),
    /// A role becomes a member of `pg_database_owner`.
    DatabaseOwner,
    /// `\connect` after an object, which may be in another database than the later statements.
    Connection,
    /// A function runs at each later statement.
    EventTrigger,
    Unknown,
}

pub(super) struct SkippedStatement {
    pub location: Location,
    pub effect: Effect,
}

/// `cursor` is after `CREATE` or `ALTER`. Returns `None` for a harmless statement.
pub(super) fn read_effect(mut cursor: Cursor<'_>, is_creation: bool, scope: NameScope<'_>) -> Result<Option<Effect>> {
    let new_name = super::table::find_clause(cursor, "rename to");
    Ok(if !is_creation && cursor.consume_any(&["index if exists", "index"]) {
        // `ALTER INDEX` also renames a table.
        let is_table = scope.names.names.find_table(&cursor.read_name_parts()?).is_some();
        is_table.then_some(Effect::Unknown)
    } else if cursor.consume_any(HARMLESS_KINDS) {
        None
    } else if cursor.consume_any(NAMED_KINDS) {
        cursor.consume_keywords("if not exists");
        let parts = new_name.or(is_creation.then_some(cursor)).and_then(|mut it| it.read_name_parts().ok());
        parts.and_then(|parts| Some(Effect::Name(truncate_name(parts.last()?).to_owned())))
    } else if cursor.consume_keywords("operator") {
        let name = cursor.read_until(|rest| rest.peek_token() == &Token::LParen).tokens;
        let symbol = name.rsplit(|it| it.token == Token::Period).next().unwrap_or_default();
        let symbol: String = symbol.iter().map(|it| it.token.to_string()).collect();
        let options = cursor.read_list().unwrap_or_default().into_iter();
        let operands = Vec::from_iter(options.filter_map(|mut option| {
            (option.consume_any(&["leftarg", "rightarg"]) && option.consume_token(&Token::Eq)).then_some(option)
        }));
        let has_foreign_operand = operands
            .iter()
            .copied()
            .any(|mut it| it.read_name_parts().is_ok_and(|parts| scope.is_foreign_type(&parts)));
        (is_creation && !has_foreign_operand && !is_mixed_comparison(&symbol, &operands, scope))
            .then_some(Effect::Operator(symbol))
    } else if cursor.consume_keywords("cast") {
        let is_explicit = !cursor.has_keywords("as implicit") && !cursor.has_keywords("as assignment");
        let types = { cursor }.read_list().unwrap_or_default();
        let last_word = types.iter().flat_map(|it| it.tokens).rev().find_map(|it| match &it.token {
            Token::Word(word) => {
                Some(if word.quote_style.is_some() { word.value.clone() } else { word.value.to_lowercase() })
            }
            _ => None,
        });
        // `||` and the JSON functions apply even an explicit cast to a built-in type.
        let effect = last_word
            .filter(|word| is_explicit && scope.user_types.get(word).is_some())
            .map_or(Effect::Cast, Effect::ExplicitCast);
        let mut is_supported = || {
            cursor.read_token();
            read_type_name(&mut cursor, scope.user_types).is_ok()
        };
        // The types follow "(" and AS.
        (is_supported() && is_supported() && !cursor.has_keywords("with inout")).then_some(effect)
    } else if cursor.consume_keywords("database") {
        cursor.has_keywords("owner").then_some(Effect::DatabaseOwner)
    } else if cursor.consume_keywords("event trigger") {
        is_creation.then_some(Effect::EventTrigger)
    } else if cursor.starts_with_any(READ_KINDS) {
        Some(Effect::Unknown)
    } else {
        return Err(cursor.create_syntax_error("TABLE, TYPE, INDEX or another kind of permanent object"));
    })
}

/// Returns whether the operator `symbol` compares `operands` of two `OPERAND_CATEGORIES`. No accepted expression selects
/// it: the binder refuses such a pair of types, and PostgreSQL prefers a built-in operator for an untyped operand.
fn is_mixed_comparison(symbol: &str, operands: &[Cursor<'_>], scope: NameScope<'_>) -> bool {
    let find_category = |operand: &Cursor<'_>| {
        let mut operand = *operand;
        let words = operand.read_until(|_| false).tokens.iter().map(|it| it.token.to_string().to_ascii_lowercase());
        let name = Vec::from_iter(words).join(" ");
        let index = OPERAND_CATEGORIES.iter().position(|names| names.contains(&name.as_str()));
        index.filter(|_| !scope.user_types.contains_key(&name))
    };
    let [left, right] = operands else { return false };
    COMPARISON_SYMBOLS.contains(&symbol) && find_category(left).zip(find_category(right)).is_some_and(|(a, b)| a != b)
}

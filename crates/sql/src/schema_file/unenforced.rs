//! Names the declarations of `schema.sql` that PostgreSQL applies to writes, and the simulated primary does not.

use sqlparser::tokenizer::{Location, Token};

use super::table::TableDefinition;
use crate::error::{Result, SqlError};
use crate::tokens::Cursor;

/// Each is reserved, or has several words, so it cannot be an unquoted name.
#[rustfmt::skip]
const TABLE_CLAUSES: &[&str] = &[
    "unique", "check", "references", "exclude using", "on delete cascade", "on delete set null", "on delete set default",
    "on update cascade", "on update set null", "on update set default",
];

const DOMAIN_CLAUSES: &[&str] = &["check", "not null", "default"];

/// Returns a warning for each such declaration in `statement`.
pub(super) fn list_unenforced_clauses(mut statement: Cursor<'_>) -> Result<Vec<SqlError>> {
    let location = statement.get_location();
    let is_creation = statement.consume_keywords("create");
    if !is_creation && !statement.consume_keywords("alter") {
        return Ok(Vec::new());
    }
    statement.consume_any(&["or replace", "unlogged"]);
    let (kind, clauses) = if statement.consume_keywords("table") {
        ("table", TABLE_CLAUSES)
    } else if statement.consume_keywords("domain") {
        ("domain", DOMAIN_CLAUSES)
    } else {
        return Ok(Vec::from_iter(is_creation.then(|| describe_table_object(statement, location)).flatten()));
    };
    statement.consume_any(&["if not exists", "if exists"]);
    statement.consume_keywords("only");
    let owner = format!("{kind} \"{}\"", statement.read_qualified_name()?);
    let mut warnings = Vec::new();
    while !statement.is_empty() {
        let location = statement.get_location();
        let clause = if let Some(clause) = clauses.iter().find(|clause| statement.consume_keywords(clause)) {
            clause.trim_end_matches(" using")
        } else if statement.consume_keywords("exclude") {
            if statement.peek_token() != &Token::LParen {
                continue;
            }
            "exclude"
        } else {
            statement.read_token();
            continue;
        };
        warnings.push(create_warning(location, &format!("{} of {owner}", clause.to_uppercase())));
        // The expression of a CHECK may contain NOT NULL.
        statement.skip_list()?;
    }
    Ok(warnings)
}

/// Describes a unique index, a trigger or a rule. `statement` starts at the kind of object.
fn describe_table_object(mut statement: Cursor<'_>, location: Location) -> Option<SqlError> {
    let kinds = ["unique index", "trigger", "constraint trigger", "rule"];
    let kind = kinds.into_iter().find(|kind| statement.consume_keywords(kind))?;
    let preposition = if kind == "rule" { "to" } else { "on" };
    statement.read_until(|rest| rest.starts_with_any(&[preposition]));
    statement.consume_keywords(preposition).then_some(())?;
    statement.consume_keywords("only");
    let table_name = statement.read_qualified_name().ok()?;
    Some(create_warning(location, &format!("{} of table \"{table_name}\"", kind.to_uppercase())))
}

/// Returns a warning for each nullable column whose value PostgreSQL would compute.
pub(super) fn list_computed_defaults(table: &TableDefinition) -> impl Iterator<Item = SqlError> {
    let definitions = table.columns.iter().filter(|it| it.column.has_computed_default && it.column.is_nullable);
    definitions.map(|definition| {
        let message = format!(
            "the simulated primary does not compute column \"{}\" of table \"{}\"; an insert that omits it is refused",
            definition.column.name, table.name
        );
        SqlError::new(definition.location, message)
    })
}

fn create_warning(location: Location, subject: &str) -> SqlError {
    SqlError::new(location, format!("the simulated primary ignores this {subject}"))
}

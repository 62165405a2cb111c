//! `CREATE TABLE` and the actions of `ALTER TABLE`.

use std::collections::BTreeSet;

use livejoin_data::{Collations, Column, DataType};
use sqlparser::tokenizer::{Location, Token};

use crate::binder::evaluate_default;
use crate::error::{Result, SqlError, bail, format_suggestion};
use crate::tokens::Cursor;
use crate::type_name::{UserTypes, read_type_name};

#[rustfmt::skip]
const COLUMN_CONSTRAINT_KEYWORDS: &[&str] = &[
    "constraint", "not null", "null", "primary", "unique", "check", "references", "default", "generated", "collate",
    "deferrable", "not deferrable", "initially",
];

/// Clauses that affect only storage, or which rows the primary database accepts, and one that is read beforehand.
#[rustfmt::skip]
const SKIPPED_COLUMN_CLAUSES: &[&str] = &[
    "null", "unique nulls not distinct", "unique nulls distinct", "unique", "check", "no inherit", "deferrable",
    "not deferrable", "initially deferred", "initially immediate", "match full", "match simple", "stored", "virtual",
    "with", "include", "primary key",
];

#[rustfmt::skip]
const SKIPPED_TABLE_ACTIONS: &[&str] = &[
    "owner to", "replica identity", "enable", "disable", "force", "no force", "cluster on", "validate constraint",
    "alter constraint",
];

pub(super) const INHERITANCE_CAUSE: &str = "table inheritance is not supported";

pub(super) struct TableDefinition {
    pub name: String,
    pub location: Location,
    pub columns: Vec<ColumnDefinition>,
    pub primary_key: Vec<String>,
    pub unsupported_columns: Vec<UnsupportedColumn>,
    /// Why the whole table cannot be stored.
    pub unsupported_cause: Option<String>,
    /// The parts of the names after `INHERITS`.
    pub parent_names: Vec<Vec<String>>,
    pub has_partition_clause: bool,
    /// The columns that are declared as an array of an enum or a domain.
    pub user_type_array_names: Vec<String>,
}

pub(super) struct UnsupportedColumn {
    pub name: String,
    /// Among all declared columns.
    pub index: usize,
    pub cause: SqlError,
}

pub(super) struct ColumnDefinition {
    pub column: Column,
    pub location: Location,
    /// The column's enum or domain, as written, unless the column has a `DEFAULT` of its own.
    pub default_type_name: Option<String>,
}

impl TableDefinition {
    /// Parses what follows the table's name in `CREATE TABLE`.
    pub fn parse(name: String, location: Location, mut cursor: Cursor<'_>, user_types: &UserTypes) -> Result<Self> {
        if cursor.starts_with_any(&["as"]) {
            bail!(cursor.get_location(), "CREATE TABLE must list the columns of table \"{name}\"");
        }
        let (columns, primary_key, unsupported_columns, unsupported_cause, parent_names) = Default::default();
        let mut table = Self {
            name,
            location,
            columns,
            primary_key,
            unsupported_columns,
            unsupported_cause,
            parent_names,
            has_partition_clause: false,
            user_type_array_names: Vec::new(),
        };
        if cursor.starts_with_any(&["of"]) {
            table.unsupported_cause = Some("typed tables are not supported".to_owned());
            return Ok(table);
        }
        let elements = cursor.read_list()?;
        if cursor.consume_keywords("inherits") {
            table.parent_names = cursor.read_list()?.iter_mut().map(Cursor::read_name_parts).collect::<Result<_>>()?;
            table.unsupported_cause = Some(INHERITANCE_CAUSE.to_owned());
            return Ok(table);
        }
        // A constraint may precede the columns that it names.
        let (constraints, columns): (Vec<_>, Vec<_>) = elements.into_iter().partition(is_table_constraint);
        columns.into_iter().try_for_each(|element| table.add_column(element, user_types))?;
        constraints.into_iter().try_for_each(|element| table.add_constraint(element))?;
        while !cursor.is_empty() {
            table.has_partition_clause |= cursor.starts_with_any(&["partition"]);
            if cursor.consume_any(&["partition by", "using", "tablespace"]) {
                cursor.read_identifier()?;
            } else if !cursor.consume_any(&["without oids", "with"]) {
                return Err(cursor.create_syntax_error("\";\""));
            }
            cursor.skip_list()?;
        }
        Ok(table)
    }

    pub fn list_declared_names(&self) -> BTreeSet<String> {
        let names = self.columns.iter().map(|definition| &definition.column.name);
        names.chain(self.unsupported_columns.iter().map(|column| &column.name)).cloned().collect()
    }

    /// Applies one comma-separated action of `ALTER TABLE`.
    pub fn apply_action(&mut self, mut cursor: Cursor<'_>, user_types: &UserTypes) -> Result<()> {
        let location = cursor.get_location();
        if self.unsupported_cause.is_some() || cursor.consume_any(SKIPPED_TABLE_ACTIONS) {
            return Ok(());
        }
        if cursor.consume_keywords("add") {
            if is_table_constraint(&cursor) {
                return self.add_constraint(cursor);
            }
            cursor.consume_any(&["column if not exists", "column"]);
            return self.add_column(cursor, user_types);
        }
        if cursor.consume_any(&["alter column", "alter"]) {
            if self.find_unsupported_column(cursor).is_some() {
                return Ok(());
            }
            let definition = self.read_column(&mut cursor)?;
            if cursor.consume_keywords("set default") {
                return definition.set_default(cursor, user_types);
            } else if cursor.consume_keywords("set not null") {
                definition.column.is_nullable = false;
                return cursor.expect_end("\",\" or \";\"");
            } else if cursor.consume_keywords("add generated") {
                definition.column.has_computed_default = true;
                return Ok(());
            } else if cursor.consume_any(&["set statistics", "set storage", "set compression"]) {
                return Ok(());
            }
        }
        if cursor.consume_any(&["set", "reset"]) && cursor.read_list().is_ok() {
            return Ok(());
        }
        bail!(location, "this ALTER TABLE action is not supported; edit the definition of table \"{}\"", self.name)
    }

    /// Returns the unsupported column that the next token of `cursor` names.
    fn find_unsupported_column(&self, mut cursor: Cursor<'_>) -> Option<&UnsupportedColumn> {
        let name = cursor.read_identifier().ok()?;
        self.unsupported_columns.iter().find(|column| column.name == name)
    }

    fn read_column(&mut self, cursor: &mut Cursor<'_>) -> Result<&mut ColumnDefinition> {
        let location = cursor.get_location();
        let name = cursor.read_identifier()?;
        let Some(index) = self.columns.iter().position(|definition| definition.column.name == name) else {
            let names = self.columns.iter().map(|definition| definition.column.name.as_str());
            bail!(location, "table \"{}\" has no column \"{name}\"{}", self.name, format_suggestion(&name, names));
        };
        Ok(&mut self.columns[index])
    }

    fn add_constraint(&mut self, mut cursor: Cursor<'_>) -> Result<()> {
        if cursor.consume_keywords("constraint") {
            cursor.read_identifier()?;
        }
        let location = cursor.get_location();
        if cursor.consume_keywords("primary key") {
            self.set_primary_key(location, cursor.read_list()?)?;
        } else if cursor.consume_keywords("not null") {
            if self.find_unsupported_column(cursor).is_none() {
                self.read_column(&mut cursor)?.column.is_nullable = false;
            }
        } else if !cursor.consume_any(&["unique", "check", "foreign key", "exclude"]) {
            return Err(cursor.create_syntax_error("a table constraint"));
        }
        Ok(())
    }

    fn set_primary_key(&mut self, location: Location, elements: Vec<Cursor<'_>>) -> Result<()> {
        if !self.primary_key.is_empty() {
            bail!(location, "table \"{}\" has more than one primary key", self.name);
        }
        if let Some(UnsupportedColumn { name, cause, .. }) =
            elements.iter().find_map(|it| self.find_unsupported_column(*it))
        {
            self.unsupported_cause = Some(format!("its primary key has column \"{name}\", whose {}", cause.message));
            return Ok(());
        }
        for mut element in elements {
            let column = &mut self.read_column(&mut element)?.column;
            element.expect_end("\",\" or \")\"")?;
            if !column.data_type.is_comparable() {
                bail!(location, "column \"{}\" of type {} cannot be in a primary key", column.name, column.data_type);
            }
            column.is_nullable = false;
            let name = column.name.clone();
            if self.primary_key.contains(&name) {
                bail!(location, "column \"{name}\" appears twice in the primary key");
            }
            self.primary_key.push(name);
        }
        Ok(())
    }

    fn add_column(&mut self, mut cursor: Cursor<'_>, user_types: &UserTypes) -> Result<()> {
        let location = cursor.get_location();
        if cursor.starts_with_any(&["like"]) {
            bail!(location, "CREATE TABLE with LIKE is not supported; list the columns");
        }
        let name_cursor = Cursor::new(cursor.tokens.get(..1).unwrap_or_default());
        let name = cursor.read_identifier()?;
        if self.find_unsupported_column(name_cursor).is_some()
            || self.columns.iter().any(|definition| definition.column.name == name)
        {
            bail!(location, "column \"{name}\" of table \"{}\" is already defined", self.name);
        }
        let is_serial =
            cursor.starts_with_any(&["serial", "smallserial", "bigserial", "serial2", "serial4", "serial8"]);
        let is_primary_key = find_clause(cursor, "primary key").is_some();
        if !matches!(cursor.peek_token(), Token::Word(_)) || cursor.starts_with_any(COLUMN_CONSTRAINT_KEYWORDS) {
            return Err(cursor.create_syntax_error("a type"));
        }
        let type_name = { cursor }.read_name_parts().ok().map(|parts| parts.join("."));
        let user_type = type_name.as_ref().and_then(|name| user_types.get(name));
        match read_column_type(&mut cursor, user_types) {
            Ok(ColumnType { data_type, collation }) => {
                if user_type.is_some() && data_type.get_element_type() == user_type {
                    self.user_type_array_names.push(name.clone());
                }
                let default_type_name = type_name.filter(|_| user_type == Some(&data_type));
                let column = Column {
                    is_nullable: !is_serial,
                    has_computed_default: is_serial,
                    collation,
                    ..Column::new(name, data_type)
                };
                let mut definition = ColumnDefinition { column, location, default_type_name };
                while !cursor.is_empty() {
                    definition.read_clause(&mut cursor, user_types)?;
                }
                self.columns.push(definition);
            }
            Err(cause) => {
                let index = self.columns.len() + self.unsupported_columns.len();
                self.unsupported_columns.push(UnsupportedColumn { name, index, cause });
            }
        }
        if is_primary_key { self.set_primary_key(location, vec![name_cursor]) } else { Ok(()) }
    }
}

impl ColumnDefinition {
    fn read_clause(&mut self, cursor: &mut Cursor<'_>, user_types: &UserTypes) -> Result<()> {
        if cursor.consume_keywords("not null") {
            self.column.is_nullable = false;
        } else if cursor.consume_keywords("default") {
            // The expression has at least one token, which may be NULL.
            let expression = cursor.read_expression_until(|rest| rest.starts_with_any(COLUMN_CONSTRAINT_KEYWORDS));
            self.set_default(expression, user_types)?;
        } else if cursor.consume_any(&["generated always as", "generated by default as"]) {
            self.column.has_computed_default = true;
            self.column.is_nullable &= !cursor.consume_keywords("identity");
        } else if cursor.consume_any(&["collate", "constraint", "references", "storage", "compression"]) {
            cursor.read_qualified_name()?;
        } else if cursor.consume_any(&["on delete", "on update"]) {
            cursor.consume_any(&["cascade", "restrict", "no action", "set null", "set default"]);
        } else if !cursor.consume_any(SKIPPED_COLUMN_CLAUSES) {
            return Err(cursor.create_syntax_error("a column constraint, \",\" or \")\""));
        }
        cursor.skip_list()
    }

    fn set_default(&mut self, expression: Cursor<'_>, user_types: &UserTypes) -> Result<()> {
        if expression.is_empty() {
            return Err(expression.create_syntax_error("an expression"));
        }
        let value = evaluate_default(expression.tokens, &self.column.data_type, user_types)?;
        self.default_type_name = None;
        self.column.has_computed_default = value.is_none();
        self.column.default = value.filter(|value| !value.as_datum().is_null());
        Ok(())
    }
}

/// Returns what follows `keywords` outside parentheses.
pub(super) fn find_clause<'a>(mut cursor: Cursor<'a>, keywords: &str) -> Option<Cursor<'a>> {
    cursor.read_until(|rest| rest.starts_with_any(&[keywords]));
    cursor.consume_keywords(keywords).then_some(cursor)
}

pub(super) struct ColumnType {
    pub data_type: DataType,
    /// From the column's `COLLATE` clause. `None` for the default.
    pub collation: Option<String>,
}

/// Fails if livejoin does not implement the type.
pub(super) fn read_column_type(cursor: &mut Cursor<'_>, user_types: &UserTypes) -> Result<ColumnType> {
    let data_type = read_type_name(cursor, user_types)?;
    if data_type == DataType::Interval && cursor.starts_with_any(&["year", "month", "day", "hour", "minute", "second"])
    {
        bail!(cursor.get_location(), "type interval with fields is not supported");
    }
    let collation = find_clause(*cursor, "collate").map(|mut clause| clause.read_qualified_name()).transpose()?;
    if collation.is_some() && !data_type.is_collatable() {
        bail!(cursor.get_location(), "collations are not supported by type {data_type}");
    }
    Ok(ColumnType { data_type, collation: collation.filter(|name| name != Collations::DEFAULT_NAME) })
}

fn is_table_constraint(cursor: &Cursor<'_>) -> bool {
    let mut rest = *cursor;
    cursor.starts_with_any(&[
        "constraint",
        "primary key",
        "unique",
        "check",
        "foreign key",
        "exclude using",
        "not null",
    ]) || rest.consume_keywords("exclude") && rest.read_list().is_ok()
}

//! Reads `schema.sql`, written by hand or by `pg_dump --schema-only`.
//!
//! Only tables, enums, domains and what [`definitions`] reads determine a result. Statements about other objects are recognized by their first
//! keywords and skipped, so their syntax does not need a parser. A statement that changes a table in a way that is
//! not understood is refused, and so is, with a subscriber role, one about roles, privileges, views or functions. A table or column that cannot be stored is left out, and refused only where it is used.

mod bindings;
mod definitions;
mod evolution;
mod functions;
mod names;
mod objects;
mod privileges;
mod roles;
mod settings;
mod skipped;
mod table;
mod text;
mod unenforced;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use livejoin_data::{
    Collations, ColumnAddition, DataType, Definitions, EnumType, FunctionDefinition, Names, Schema, Subscriber,
    UnsupportedObject, truncate_name,
};
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Whitespace};

pub(crate) use self::evolution::build_schema;
pub use self::evolution::check_stream_count;
use self::names::DeclaredNames;
use self::objects::{NameScope, ObjectId, ObjectKind};
use self::settings::Session;
use self::skipped::{Effect, SkippedStatement};
use self::table::{ColumnType, INHERITANCE_CAUSE, TableDefinition, UnsupportedColumn, read_column_type};
use self::text::DefinitionText;
use crate::error::{Result, SqlError, bail};
use crate::names::parse_name;
use crate::tokens::{Cursor, tokenize_text, tokenize_without_whitespace};
use crate::type_name::{UserTypes, index_user_types};

#[rustfmt::skip]
const SKIPPED_COMMANDS: &[&str] = &[
    "set", "reset", "select", "comment", "begin", "start", "commit", "end", "security label",
    "analyze", "refresh",
];

const TABLE_STATEMENTS: &[&str] = &["create table", "alter table", "create policy"];

#[rustfmt::skip]
const ACCESS_STATEMENTS: &[&str] = &[
    "grant", "revoke", "alter view", "alter policy", "alter function", "alter role", "create role", "create or replace",
    "drop policy",
];

/// The `psql` meta-commands that neither add statements nor skip any.
const SKIPPED_META_COMMANDS: &[&str] =
    &["restrict", "unrestrict", "connect", "c", "set", "unset", "echo", "encoding", "timing"];

/// The tables and types of `schema.sql`, before ids are assigned.
#[derive(Default)]
pub(crate) struct SchemaFile {
    tables: Vec<TableDefinition>,
    unsupported: Vec<(Location, UnsupportedObject)>,
    declared_names: DeclaredNames,
    session: Session,
    definitions: definitions::DeclaredDefinitions,
    types_by_key: BTreeMap<String, DataType>,
    user_types: UserTypes,
    /// The entries of `types_by_key` that are domains with a default.
    types_with_default: BTreeMap<String, DataType>,
    /// The tables that enable row level security, directly or on a partition, with the statement's location.
    pub row_security_tables: BTreeMap<String, Location>,
    /// The parent of each PostgreSQL partition, through which the partition's rows are read.
    partition_parents: BTreeMap<String, String>,
    /// Accepted declarations whose effect a reader could wrongly rely on.
    pub warnings: Vec<SqlError>,
}

impl SchemaFile {
    /// The tables of `previous` keep their keys.
    pub fn parse(text: &str, previous: &Schema) -> Result<Self> {
        let file = Self::parse_with_names(text, DeclaredNames::default())?;
        file.declared_names.reserve_stored_keys(previous).map_or(Ok(file), |names| Self::parse_with_names(text, names))
    }

    fn parse_with_names(text: &str, declared_names: DeclaredNames) -> Result<Self> {
        let mut file = Self { declared_names, ..Self::default() };
        let tokens = tokenize_text(text)?;
        file.definitions.changes.dump_range = find_dump_range(&tokens);
        let mut connections = list_connections(&tokens).into_iter().peekable();
        let tokens = strip_meta_commands(tokens, &mut file.definitions.access_errors);
        let mut cursor = Cursor::new(&tokens);
        while !cursor.is_empty() {
            while let Some(location) = connections.next_if(|location| *location < cursor.get_location()) {
                file.apply_connection(location)?;
            }
            let statement = read_statement(&mut cursor);
            file.apply_statement(statement)?;
            file.warnings.extend(unenforced::list_unenforced_clauses(statement)?);
        }
        connections.try_for_each(|location| file.apply_connection(location))?;
        file.tables.retain(|table| !file.partition_parents.contains_key(&table.name));
        while let Some((name, parent)) = file.partition_parents.iter().find(|(name, parent)| {
            file.row_security_tables.contains_key(*name) && !file.row_security_tables.contains_key(*parent)
        }) {
            file.row_security_tables.insert(parent.clone(), file.row_security_tables[name]);
        }
        let types_with_default = file.index_types_with_default();
        for definition in file.tables.iter_mut().flat_map(|table| &mut table.columns) {
            definition.column.has_computed_default |=
                definition.default_type_name.as_ref().is_some_and(|name| types_with_default.contains_key(name));
        }
        file.warnings.extend(file.tables.iter().flat_map(unenforced::list_computed_defaults));
        Ok(file)
    }

    /// Applies `\connect`, which starts a session. The objects that precede it may be in another database.
    fn apply_connection(&mut self, location: Location) -> Result<()> {
        let has_objects = self.definitions.privileges.list_objects().any(|it| it.kind != ObjectKind::Schema);
        if self.definitions.privileges.has_changes || has_objects {
            let message = "\\connect is supported only before the first table, view, function and privilege; remove it";
            self.definitions.access_errors.push(SqlError::new(location, message));
        }
        if has_objects {
            let statement = skipped::SkippedStatement { location, effect: skipped::Effect::Connection };
            self.definitions.changes.skipped_statements.push(statement);
        }
        let statements = ["COMMIT", "RESET SESSION AUTHORIZATION", "RESET ROLE", "RESET ALL"];
        statements.into_iter().try_for_each(|sql| self.apply_statement(Cursor::new(&tokenize_without_whitespace(sql)?)))
    }

    fn index_types_with_default(&self) -> UserTypes {
        index_user_types(&self.get_names().types, &self.types_with_default)
    }

    /// Moves the tables and columns that cannot be stored to `unsupported`.
    pub fn separate_unsupported(&mut self, partition_column: Option<&str>, previous: &Schema) {
        let parent_names: Vec<_> = self
            .tables
            .iter()
            .flat_map(|table| &table.parent_names)
            .map(|parts| self.declared_names.resolve_table(parts))
            .collect();
        for mut table in std::mem::take(&mut self.tables) {
            evolution::keep_omitted_columns(&mut table, previous);
            let unsupported_partition_column =
                table.unsupported_columns.iter().find(|column| Some(&*column.name) == partition_column);
            let cause = (table.unsupported_cause.take())
                .or_else(|| parent_names.contains(&table.name).then(|| INHERITANCE_CAUSE.to_owned()))
                .or_else(|| table.primary_key.is_empty().then(|| "it has no primary key".to_owned()))
                .or_else(|| {
                    unsupported_partition_column.map(|it| format!("in its partition column, {}", it.cause.message))
                });
            if let Some(cause) = cause {
                self.unsupported.push((table.location, UnsupportedObject::Table { table: table.name, cause }));
                continue;
            }
            for UnsupportedColumn { name: column, index, cause } in table.unsupported_columns.drain(..) {
                let object =
                    UnsupportedObject::Column { table: table.name.clone(), column, index, cause: cause.message };
                self.unsupported.push((cause.location, object));
            }
            self.tables.push(table);
        }
        self.warnings.extend(self.unsupported.iter().map(|(location, object)| SqlError::new(*location, object)));
    }

    pub fn list_column_names(&self) -> impl Iterator<Item = &str> {
        self.tables.iter().flat_map(|table| &table.columns).map(|definition| definition.column.name.as_str())
    }

    pub fn build_definitions(&self, subscriber: Option<Subscriber>) -> Result<Definitions> {
        let scope = NameScope { names: &self.declared_names, user_types: &self.user_types };
        self.definitions.build_definitions(scope, subscriber)
    }

    /// Fails if the query with `tokens` could use a user-defined operator, or an overload of a built-in function.
    pub fn check_query(&self, tokens: Vec<TokenWithSpan>, definitions: &Definitions, location: Location) -> Result<()> {
        let scope = NameScope { names: &self.declared_names, user_types: &self.user_types };
        let can_apply = |function: &&FunctionDefinition| {
            !function.parameters.iter().any(|it| {
                it.default.is_none() && parse_name(&it.type_name).is_some_and(|parts| scope.is_foreign_type(&parts))
            })
        };
        let functions = Vec::from_iter(definitions.functions.iter().filter(can_apply));
        self.definitions.changes.check_query(&DefinitionText::from_tokens(tokens), &functions, location)
    }

    pub fn get_names(&self) -> &Names {
        &self.declared_names.names
    }

    fn read_table_key(&self, cursor: &mut Cursor<'_>) -> Result<String> {
        Ok(self.declared_names.resolve_table(&cursor.read_name_parts()?))
    }

    fn index_types(&mut self) {
        self.user_types = index_user_types(&self.get_names().types, &self.types_by_key);
    }

    fn find_table(&self, name: &str) -> Option<usize> {
        self.tables.iter().position(|table| table.name == name)
    }

    fn apply_statement(&mut self, mut cursor: Cursor<'_>) -> Result<()> {
        self.check_event_triggers(cursor);
        self.check_user_schema(cursor);
        if cursor.is_empty() || self.apply_definition(cursor)? {
            Ok(())
        } else if self.session.apply_statement(cursor, &mut self.declared_names, &mut self.definitions.access_errors)? {
            self.index_types();
            Ok(())
        } else if cursor.consume_any(SKIPPED_COMMANDS) {
            Ok(())
        } else if cursor.consume_keywords("create") {
            cursor.consume_any(&["or replace", "unlogged"]);
            self.create_object(cursor)
        } else if cursor.consume_keywords("alter table") {
            self.alter_table(cursor)
        } else if cursor.consume_any(&["alter type", "alter domain"]) {
            let name = cursor.read_name_parts()?.join(".");
            if self.user_types.contains_key(&name) && !cursor.starts_with_any(&["owner to", "add constraint"]) {
                bail!(cursor.get_location(), "altering type \"{name}\" is not supported; edit its definition");
            }
            Ok(())
        } else if cursor.consume_keywords("alter") {
            self.skip_object(cursor, false)
        } else if cursor.consume_keywords("drop") {
            self.check_drop(cursor)
        } else {
            Err(cursor.create_syntax_error("a schema statement such as CREATE TABLE"))
        }
    }

    /// Returns whether `statement` concerns a view, a function, a policy, a role or a privilege.
    fn apply_definition(&mut self, statement: Cursor<'_>) -> Result<bool> {
        if !statement.starts_with_any(SKIPPED_COMMANDS) {
            check_semicolon(statement, TABLE_STATEMENTS)?;
        }
        let scope = NameScope { names: &self.declared_names, user_types: &self.user_types };
        let is_applied = self.definitions.apply_statement(statement, scope)?;
        if !is_applied {
            let errors = [TABLE_STATEMENTS, ACCESS_STATEMENTS].map(|it| check_semicolon(statement, it).err());
            self.definitions.access_errors.extend(errors.into_iter().flatten());
        }
        Ok(is_applied)
    }

    /// `cursor` is after `CREATE` or `ALTER`.
    fn skip_object(&mut self, cursor: Cursor<'_>, is_creation: bool) -> Result<()> {
        let scope = NameScope { names: &self.declared_names, user_types: &self.user_types };
        let (location, effect) = (cursor.get_location(), skipped::read_effect(cursor, is_creation, scope)?);
        self.definitions.changes.skipped_statements.extend(effect.map(|effect| SkippedStatement { location, effect }));
        Ok(())
    }

    /// Under `SET ROLE`, PostgreSQL creates and searches names in the schema of the role's name first.
    fn check_user_schema(&mut self, statement: Cursor<'_>) {
        let (location, role) = (statement.get_location(), self.definitions.roles.get_current_role());
        let schema = ObjectId::new_schema(role);
        if !self.session.omits_user_schema
            && !statement.is_empty()
            && !statement.starts_with_any(SKIPPED_COMMANDS)
            && !self.definitions.changes.is_in_dump(location)
            && self.definitions.privileges.list_objects().any(|object| *object == schema)
        {
            let message =
                format!("\"$user\" in the search path is not applied to role \"{role}\"; write SET search_path");
            self.definitions.access_errors.push(SqlError::new(location, message));
        }
    }

    /// An event trigger can secure each new object. `pg_dump` creates one after the objects.
    fn check_event_triggers(&mut self, statement: Cursor<'_>) {
        let mut skipped_statements = self.definitions.changes.skipped_statements.iter();
        if statement.starts_with_any(&["create", "alter table", "grant"])
            && !statement.starts_with_any(&["create event trigger"])
            && !self.definitions.changes.is_in_dump(statement.get_location())
            && let Some(trigger) = skipped_statements.find(|it| matches!(it.effect, Effect::EventTrigger))
        {
            let message = "this event trigger is not run for the statements after it; move it to the end of the file";
            self.definitions.access_errors.push(SqlError::new(trigger.location, message));
        }
    }

    fn create_object(&mut self, mut cursor: Cursor<'_>) -> Result<()> {
        if cursor.consume_keywords("table") {
            self.create_table(cursor)
        } else if cursor.consume_keywords("type") {
            self.create_type(cursor)
        } else if cursor.consume_keywords("domain") {
            let name = self.declared_names.declare_type(&mut cursor)?;
            cursor.consume_keywords("as");
            let base_name = { cursor }.read_name_parts().unwrap_or_default().join(".");
            let has_default = table::find_clause(cursor, "default").is_some()
                || self.index_types_with_default().contains_key(&base_name);
            // A domain over an unsupported type or collation is reported where a column uses it.
            if let Ok(ColumnType { data_type: base_type, collation }) = read_column_type(&mut cursor, &self.user_types)
                && collation.is_none_or(|name| Collations::is_c_name(&name))
            {
                self.types_with_default.extend(has_default.then(|| (name.clone(), base_type.clone())));
                self.types_by_key.insert(name, base_type);
            }
            self.index_types();
            Ok(())
        } else {
            self.skip_object(cursor, true)
        }
    }

    fn create_table(&mut self, mut cursor: Cursor<'_>) -> Result<()> {
        let is_optional = cursor.consume_keywords("if not exists");
        let location = cursor.get_location();
        let object_name = self.declared_names.declare_table(&mut cursor)?;
        self.definitions.create_object(ObjectId::new_relation(&object_name));
        let name = object_name.key;
        match self.find_table(&name) {
            Some(_) if is_optional => return Ok(()),
            Some(_) => bail!(location, "table \"{name}\" is already defined"),
            None if cursor.consume_keywords("partition of") => {
                let parent_name = self.read_table_key(&mut cursor)?;
                self.partition_parents.insert(name, parent_name);
                return Ok(());
            }
            None => {}
        }
        let table = TableDefinition::parse(name, location, cursor, &self.user_types)?;
        self.declared_names.names.partition_parent_keys.extend(table.has_partition_clause.then(|| table.name.clone()));
        self.tables.push(table);
        Ok(())
    }

    fn create_type(&mut self, mut cursor: Cursor<'_>) -> Result<()> {
        let location = cursor.get_location();
        let name = self.declared_names.declare_type(&mut cursor)?;
        if !cursor.consume_keywords("as enum") {
            self.index_types();
            return Ok(());
        }
        let mut labels = Vec::new();
        for mut element in cursor.read_list()? {
            let (Token::SingleQuotedString(label) | Token::EscapedStringLiteral(label)) = element.peek_token() else {
                return Err(element.create_syntax_error("a quoted enum label"));
            };
            if labels.contains(label) {
                bail!(element.get_location(), "enum label \"{label}\" is used more than once");
            }
            labels.push(label.clone());
            element.read_token();
            element.expect_end("\",\" or \")\"")?;
        }
        let enum_type = DataType::Enum(Arc::new(EnumType { name: name.clone(), labels }));
        if self.types_by_key.insert(name.clone(), enum_type).is_some() {
            bail!(location, "type \"{name}\" is already defined");
        }
        self.index_types();
        cursor.expect_end("\";\"")
    }

    fn alter_table(&mut self, mut cursor: Cursor<'_>) -> Result<()> {
        let is_optional = cursor.consume_keywords("if exists");
        cursor.consume_keywords("only");
        let location = cursor.get_location();
        let scope = NameScope { names: &self.declared_names, user_types: &self.user_types };
        let is_restricting =
            ["enable row level security", "force row level security"].iter().any(|it| cursor.has_keywords(it));
        let relation = match is_restricting && !is_optional {
            true => self.definitions.read_restricted_table(&mut { cursor }, scope)?,
            false => self.definitions.read_object(ObjectKind::Relation, &mut { cursor }, scope)?,
        };
        let name = self.read_table_key(&mut cursor)?;
        for mut action in cursor.read_elements() {
            relation.iter().for_each(|relation| self.definitions.alter_relation(relation, action));
            if action.starts_with_any(&["enable row level security"]) {
                self.row_security_tables.insert(name.clone(), action.get_location());
            } else if action.starts_with_any(&["disable row level security"]) {
                self.row_security_tables.remove(&name);
            }
            let Some(index) = self.find_table(&name) else {
                // `pg_dump` also alters sequences and views this way, and with `--clean`, tables that come later.
                if !is_optional && action.starts_with_any(&["add"]) {
                    bail!(location, "table \"{name}\" does not exist");
                }
                continue;
            };
            if action.consume_keywords("attach partition") {
                let partition_name = self.read_table_key(&mut action)?;
                self.partition_parents.insert(partition_name, name.clone());
            } else {
                let previous_names = self.tables[index].list_declared_names();
                self.tables[index].apply_action(action, &self.user_types)?;
                let names = &self.tables[index].list_declared_names() - &previous_names;
                if !names.is_empty() && self.definitions.has_definitions() {
                    let column_names = names.iter().map(|name| truncate_name(name).to_owned()).collect();
                    self.definitions
                        .changes
                        .column_additions
                        .push(ColumnAddition::Table { key: name.clone(), column_names });
                }
            }
        }
        Ok(())
    }

    /// Accepts the `DROP` statements that precede the definitions in the output of `pg_dump --clean`.
    fn check_drop(&mut self, mut cursor: Cursor<'_>) -> Result<()> {
        if cursor.has_keywords("cascade")
            && cursor.consume_any(&["type if exists", "type", "domain if exists", "domain"])
        {
            let (location, name) = (cursor.get_location(), cursor.read_name_parts()?.join("."));
            if self.user_types.contains_key(&name) {
                let message = format!("dropping type \"{name}\" with CASCADE is not supported; remove its definition");
                self.definitions.access_errors.push(SqlError::new(location, message));
            }
        } else if cursor.consume_any(&["table if exists", "table"]) {
            for mut element in cursor.read_elements() {
                let location = element.get_location();
                let name = self.read_table_key(&mut element)?;
                if self.find_table(&name).is_some() {
                    bail!(location, "dropping table \"{name}\" is not supported; remove its definition");
                }
            }
        }
        Ok(())
    }
}

/// Returns the range between the first and the last comment of `pg_dump`.
fn find_dump_range(tokens: &[TokenWithSpan]) -> Option<Range<Location>> {
    let find_comment = |text: &str| {
        tokens.iter().find_map(|token| match &token.token {
            Token::Whitespace(Whitespace::SingleLineComment { comment, .. }) => {
                (comment.trim() == text).then_some(token.span.start)
            }
            _ => None,
        })
    };
    Some(find_comment("PostgreSQL database dump")?..find_comment("PostgreSQL database dump complete")?)
}

/// Returns the location of each `\connect`.
fn list_connections(tokens: &[TokenWithSpan]) -> Vec<Location> {
    let is_connection = |pair: &&[TokenWithSpan]| {
        pair[0].token == Token::Backslash && Cursor::new(&pair[1..]).starts_with_any(&["connect", "c"])
    };
    tokens.windows(2).filter(is_connection).map(|pair| pair[0].span.start).collect()
}

/// Fails if a missing semicolon hides one of `hidden_statements` in the statement at `cursor`.
fn check_semicolon(mut cursor: Cursor<'_>, hidden_statements: &[&str]) -> Result<()> {
    if cursor.starts_with_any(&["create table", "create unlogged", "alter table"]) {
        return Ok(());
    }
    cursor.read_token();
    cursor.read_until(|cursor| cursor.starts_with_any(hidden_statements));
    cursor.expect_end("\";\"")
}

/// Removes whitespace, comments and `psql` meta-commands, which extend from a backslash to the end of its line. Appends an
/// error to `errors` for each that is not known to be harmless.
fn strip_meta_commands(mut tokens: Vec<TokenWithSpan>, errors: &mut Vec<SqlError>) -> Vec<TokenWithSpan> {
    for pair in tokens.windows(2).filter(|pair| pair[0].token == Token::Backslash) {
        if !Cursor::new(&pair[1..]).starts_with_any(SKIPPED_META_COMMANDS) {
            let message = format!("the psql command \\{} is not run; write its effect as statements", pair[1].token);
            errors.push(SqlError::new(pair[0].span.start, message));
        }
    }
    let mut meta_command_line = None;
    tokens.retain(|token| {
        if token.token == Token::Backslash {
            meta_command_line = Some(token.span.start.line);
        }
        meta_command_line != Some(token.span.start.line) && !matches!(token.token, Token::Whitespace(_))
    });
    tokens
}

/// Reads one statement and its semicolon. The `BEGIN ATOMIC` body of a function contains semicolons of its own.
fn read_statement<'a>(cursor: &mut Cursor<'a>) -> Cursor<'a> {
    let tokens = cursor.tokens;
    let mut statement = cursor
        .read_until(|cursor| cursor.peek_token() == &Token::SemiColon || cursor.starts_with_any(&["begin atomic"]));
    if cursor.consume_keywords("begin atomic") {
        while !cursor.is_empty() && !cursor.consume_keywords("end") {
            cursor.read_until(|cursor| cursor.peek_token() == &Token::SemiColon);
            cursor.read_token();
        }
    }
    statement.tokens = &tokens[..tokens.len() - cursor.tokens.len()];
    cursor.consume_token(&Token::SemiColon);
    statement
}

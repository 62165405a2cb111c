//! Name resolution.

use livejoin_data::{Schema, truncate_name};
use sqlparser::ast::{Cte, Ident};

use super::whole_row::RowSource;
use crate::error::{Result, bail, format_suggestion};
use crate::names::find_table_key;
use crate::plan::Variable;
use crate::tokens::fold_identifier;

pub(super) fn get_name(identifier: &Ident) -> String {
    truncate_name(&fold_identifier(&identifier.value, identifier.quote_style)).to_owned()
}

#[derive(Clone)]
pub(super) struct NamedColumn {
    pub name: String,
    pub variable: Variable,
}

#[derive(Clone)]
pub(super) struct NamedRelation {
    pub name: String,
    /// The `Table::name` of a table without an alias, which a reference may qualify with its schema.
    pub table_key: Option<String>,
    pub columns: Vec<NamedColumn>,
    pub source: RowSource,
}

/// The names that a `FROM` clause, or a part of one, defines.
#[derive(Clone, Default)]
pub(super) struct Namespace {
    /// For qualified references.
    pub relations: Vec<NamedRelation>,
    /// For unqualified references and `*`. A `USING` column appears once.
    pub columns: Vec<NamedColumn>,
}

static EMPTY_NAMESPACE: Namespace = Namespace { relations: Vec::new(), columns: Vec::new() };

/// One level of visible names. Inner levels hide outer ones.
#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    pub namespace: &'a Namespace,
    common_tables: &'a [Cte],
    /// Whether the definitions of `common_tables` see all of them, instead of only the earlier ones.
    pub is_recursive: bool,
    parent: Option<&'a Scope<'a>>,
}

impl<'a> Scope<'a> {
    pub const ROOT: Self = Self { namespace: &EMPTY_NAMESPACE, common_tables: &[], is_recursive: false, parent: None };

    pub fn nest_namespace(&'a self, namespace: &'a Namespace) -> Self {
        Self { namespace, common_tables: &[], is_recursive: false, parent: Some(self) }
    }

    pub fn nest_common_tables(&'a self, common_tables: &'a [Cte], is_recursive: bool) -> Self {
        Self { namespace: &EMPTY_NAMESPACE, common_tables, is_recursive, parent: Some(self) }
    }

    fn list_levels(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |scope| scope.parent.copied())
    }

    /// Returns the `WITH` query of this name, and the scope of its definition.
    pub fn find_common_table(self, name: &str) -> Option<(&'a Cte, Self)> {
        self.list_levels().find_map(|scope| {
            let index = scope.common_tables.iter().position(|table| get_name(&table.alias.name) == name)?;
            let visible_tables = if scope.is_recursive { scope.common_tables } else { &scope.common_tables[..index] };
            Some((&scope.common_tables[index], Self { common_tables: visible_tables, ..scope }))
        })
    }

    fn list_relations(self) -> impl Iterator<Item = &'a NamedRelation> {
        self.list_levels().flat_map(|scope| &scope.namespace.relations)
    }

    pub fn find_relation(self, name: &str) -> Option<&'a [NamedColumn]> {
        self.list_relations().find(|relation| relation.name == name).map(|relation| relation.columns.as_slice())
    }

    /// `qualifier` is an alias or a table name, optionally after its schema. It must not be empty.
    pub fn resolve_relation(self, qualifier: &[&Ident], schema: &Schema) -> Result<&'a [NamedColumn]> {
        Ok(&self.resolve_named_relation(qualifier, schema)?.columns)
    }

    pub fn resolve_named_relation(self, qualifier: &[&Ident], schema: &Schema) -> Result<&'a NamedRelation> {
        let location = qualifier[0].span.start;
        let parts: Vec<String> = qualifier.iter().copied().map(get_name).collect();
        let table_key = find_table_key(schema, &parts);
        let is_match = |relation: &&NamedRelation| match parts.as_slice() {
            [.., name] if parts.len() == 1 || schema.names.is_none() => relation.name == *name,
            _ => table_key.is_some() && relation.table_key == table_key,
        };
        let name = parts.join(".");
        for scope in self.list_levels() {
            match scope.namespace.relations.iter().filter(is_match).collect::<Vec<_>>()[..] {
                [] => {}
                [relation] => return Ok(relation),
                _ => bail!(location, "table reference \"{name}\" is ambiguous; qualify it with its schema"),
            }
        }
        let suggestion = format_suggestion(&name, self.list_relations().map(|relation| relation.name.as_str()));
        bail!(location, "no table or alias \"{name}\" is visible in this part of the query{suggestion}");
    }

    pub fn find_column(self, identifier: &Ident) -> Result<Option<Variable>> {
        self.list_levels().find_map(|scope| find_column(&scope.namespace.columns, identifier).transpose()).transpose()
    }

    pub fn resolve_column(self, qualifier: &[&Ident], identifier: &Ident, schema: &Schema) -> Result<Variable> {
        let (variable, candidates): (_, Vec<&NamedColumn>) = match qualifier {
            [_, ..] => {
                let columns = self.resolve_relation(qualifier, schema)?;
                (find_column(columns, identifier)?, columns.iter().collect())
            }
            [] => {
                (self.find_column(identifier)?, self.list_levels().flat_map(|scope| &scope.namespace.columns).collect())
            }
        };
        let Some(variable) = variable else {
            let name = get_name(identifier);
            let prefix = qualifier.iter().map(|part| get_name(part) + ".").collect::<String>();
            let suggestion = format_suggestion(&name, candidates.iter().map(|column| column.name.as_str()));
            bail!(identifier.span.start, "column \"{prefix}{name}\" does not exist{suggestion}");
        };
        Ok(variable)
    }
}

pub(super) fn find_column(columns: &[NamedColumn], identifier: &Ident) -> Result<Option<Variable>> {
    let name = get_name(identifier);
    let mut matches = columns.iter().filter(|column| column.name == name).map(|column| column.variable);
    let variable = matches.next();
    if matches.next().is_some() {
        bail!(identifier.span.start, "column reference \"{name}\" is ambiguous; qualify it with a table or alias");
    }
    Ok(variable)
}

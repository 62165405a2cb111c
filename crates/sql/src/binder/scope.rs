//! Name resolution.

use sqlparser::ast::{Cte, Ident};

use crate::error::{Result, bail, format_suggestion};
use crate::plan::Variable;
use crate::tokens::fold_identifier;

pub(super) fn get_name(identifier: &Ident) -> String {
    fold_identifier(&identifier.value, identifier.quote_style)
}

#[derive(Clone)]
pub(super) struct NamedColumn {
    pub name: String,
    pub variable: Variable,
}

/// The names that a `FROM` clause, or a part of one, defines.
#[derive(Clone, Default)]
pub(super) struct Namespace {
    /// For qualified references.
    pub relations: Vec<(String, Vec<NamedColumn>)>,
    /// For unqualified references and `*`. A `USING` column appears once.
    pub columns: Vec<NamedColumn>,
}

static EMPTY_NAMESPACE: Namespace = Namespace { relations: Vec::new(), columns: Vec::new() };

/// One level of visible names. Inner levels hide outer ones.
#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    pub namespace: &'a Namespace,
    common_tables: &'a [Cte],
    parent: Option<&'a Scope<'a>>,
}

impl<'a> Scope<'a> {
    pub const ROOT: Self = Self { namespace: &EMPTY_NAMESPACE, common_tables: &[], parent: None };

    pub fn nest_namespace(&'a self, namespace: &'a Namespace) -> Self {
        Self { namespace, common_tables: &[], parent: Some(self) }
    }

    pub fn nest_common_tables(&'a self, common_tables: &'a [Cte]) -> Self {
        Self { namespace: &EMPTY_NAMESPACE, common_tables, parent: Some(self) }
    }

    fn list_levels(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |scope| scope.parent.copied())
    }

    /// Returns the `WITH` query of this name, and the scope of its definition.
    pub fn find_common_table(self, name: &str) -> Option<(&'a Cte, Self)> {
        self.list_levels().find_map(|scope| {
            let index = scope.common_tables.iter().position(|table| get_name(&table.alias.name) == name)?;
            Some((&scope.common_tables[index], Self { common_tables: &scope.common_tables[..index], ..scope }))
        })
    }

    pub fn find_relation(self, name: &str) -> Option<&'a [NamedColumn]> {
        let mut relations = self.list_levels().flat_map(|scope| &scope.namespace.relations);
        relations.find(|(relation_name, _)| relation_name == name).map(|(_, columns)| columns.as_slice())
    }

    pub fn resolve_relation(self, identifier: &Ident) -> Result<&'a [NamedColumn]> {
        let name = get_name(identifier);
        let Some(columns) = self.find_relation(&name) else {
            let names = self.list_levels().flat_map(|scope| &scope.namespace.relations).map(|(name, _)| name.as_str());
            let suggestion = format_suggestion(&name, names);
            bail!(
                identifier.span.start,
                "no table or alias \"{name}\" is visible in this part of the query{suggestion}"
            );
        };
        Ok(columns)
    }

    pub fn find_column(self, identifier: &Ident) -> Result<Option<Variable>> {
        self.list_levels().find_map(|scope| find_column(&scope.namespace.columns, identifier).transpose()).transpose()
    }

    pub fn resolve_column(self, qualifier: Option<&Ident>, identifier: &Ident) -> Result<Variable> {
        let (variable, candidates): (_, Vec<&NamedColumn>) = match qualifier {
            Some(qualifier) => {
                let columns = self.resolve_relation(qualifier)?;
                (find_column(columns, identifier)?, columns.iter().collect())
            }
            None => {
                (self.find_column(identifier)?, self.list_levels().flat_map(|scope| &scope.namespace.columns).collect())
            }
        };
        let Some(variable) = variable else {
            let name = get_name(identifier);
            let prefix = qualifier.map(|qualifier| get_name(qualifier) + ".").unwrap_or_default();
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

//! Resolves the names of relations, functions, types and collations as PostgreSQL does for the current role and search path.
//!
//! With a catalog, each step needs an answer in [`NameLookups`], and is recorded as a [`Dependency`] that the source watches.
//! Without one, the schema lists every object, and every schema is usable.

use std::collections::BTreeSet;

use livejoin_data::{
    BUILTIN_SCHEMA_NAME, DataType, Dependency, FunctionDefinition, NameLookups, ObjectKind, expand_search_path,
};
use sqlparser::tokenizer::Token;

use super::definitions::Context;
use super::scope::NamedColumn;
use super::{Binder, attach_location};
use crate::error::{Result, bail};
use crate::names::parse_search_path;
use crate::tokens::{Cursor, is_parsed_body, join_name, tokenize_without_whitespace};
use crate::type_name::{UserTypes, parse_type_name};

/// The first words of the type names that PostgreSQL's grammar resolves without a lookup.
#[rustfmt::skip]
const TYPE_KEYWORDS: &[&str] = &[
    "bigint", "boolean", "char", "character", "dec", "decimal", "double precision", "float", "int", "integer", "interval",
    "numeric", "real", "smallint", "timestamp", "varchar",
];

/// What the binding of a statement has looked up in the catalog.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct UsedLookups {
    pub dependencies: BTreeSet<Dependency>,
    /// The index of each inlined function whose body is a string, with the schemas that the body searches.
    pub string_bodies: BTreeSet<(usize, Vec<String>)>,
}

impl<'a> Binder<'a> {
    pub(super) fn get_lookups(&self) -> Option<&'a NameLookups> {
        self.schema.definitions.lookups.as_ref()
    }

    /// Returns whether names must resolve as on the nodes of protocol version 12, which may still share the cluster.
    pub(super) fn has_legacy_resolution(&self) -> bool {
        self.get_lookups().is_none() && self.schema.cluster_version < 13
    }

    pub(super) fn record_dependency(&self, dependency: Dependency) {
        self.used_lookups.borrow_mut().dependencies.insert(dependency);
    }

    /// Returns the context of a view, a policy or a default, whose names PostgreSQL resolved when it was created.
    pub(super) fn create_parsed_context(&self, view_owner: Option<&'a str>) -> Context<'a> {
        let context = &self.inlining.context;
        let search_path = context.search_path.filter(|_| !self.has_legacy_resolution());
        Context { view_owner, search_path, is_parsed: true, arguments: None, ..*context }
    }

    /// Returns the context of the body of `function`, without its arguments. Fails unless the current role may call it.
    pub(super) fn create_body_context(&self, function: &'a FunctionDefinition) -> Result<Context<'a>> {
        let caller = &self.inlining.context;
        if let Some(role) = caller.current_role {
            self.record_role(role)?;
            if function.denied_roles.iter().any(|it| it == role) {
                bail!(
                    self.location,
                    "permission denied: role \"{role}\" may not execute function {}",
                    function.name.key
                );
            }
            if !caller.is_parsed && function.roles_without_usage.iter().any(|it| it == role) {
                let schema_name = function.name.get_schema_name();
                bail!(self.location, "permission denied: role \"{role}\" may not use schema \"{schema_name}\"");
            }
        }
        let context = Context {
            current_role: caller.current_role.map(|role| function.owner.as_deref().unwrap_or(role)),
            definer: function.owner.as_deref().or(caller.definer),
            view_owner: None,
            search_path: function.search_path.as_deref().or(caller.search_path),
            is_parsed: is_parsed_body(&function.body) && !self.has_legacy_resolution(),
            arguments: None,
        };
        if let Some(lookups) = self.get_lookups().filter(|_| !context.is_parsed) {
            let index =
                self.schema.definitions.functions.element_offset(function).expect("the schema has the function");
            let schema_names = self.list_searched_schemas(lookups, &context)?;
            self.used_lookups.borrow_mut().string_bodies.insert((index, schema_names));
        }
        Ok(context)
    }

    /// Fails unless the current role may call each built-in function `name`. The types of a call select no overload here.
    pub(super) fn check_builtin_privilege(&self, name: &str) -> Result<()> {
        let objects = self.get_lookups().and_then(|lookups| lookups.get_objects(name).ok());
        let Some((objects, role)) = objects.zip(self.inlining.context.current_role) else { return Ok(()) };
        self.record_role(role)?;
        if objects.builtin_denied_roles.iter().any(|it| it == role) {
            bail!(
                self.location,
                "permission denied: role \"{role}\" may not execute function {BUILTIN_SCHEMA_NAME}.{name}"
            );
        }
        Ok(())
    }

    /// Records that the result depends on the privileges of `role`.
    pub(super) fn record_role(&self, role: &str) -> Result<()> {
        self.record_dependency(Dependency::Role(role.to_owned()));
        self.get_lookups().map_or(Ok(()), |lookups| lookups.check_role(role)).map_err(attach_location(self.location))
    }

    fn list_searched_schemas(&self, lookups: &NameLookups, context: &Context<'_>) -> Result<Vec<String>> {
        let role = context.definer.or(context.current_role).unwrap_or(&lookups.source_role);
        let search_path = context.search_path.unwrap_or(&lookups.search_path);
        self.record_role(role)?;
        for name in expand_search_path(search_path, role).into_iter().filter(|name| name != BUILTIN_SCHEMA_NAME) {
            self.record_dependency(Dependency::Schema(name));
        }
        lookups.list_searched_schemas(search_path, role).map_err(attach_location(self.location))
    }

    /// Returns the schemas in which `parts` finds an object of `kind`, in the order of the search. Only a function can have
    /// several. Returns `None` if [`livejoin_data::ObjectName::is_named`] decides instead.
    pub(super) fn look_up_name(
        &self,
        context: &Context<'_>,
        kind: ObjectKind,
        parts: &[String],
    ) -> Result<Option<Vec<String>>> {
        let Some(lookups) = self.get_lookups() else { return Ok(self.look_up_declared_name(context, kind, parts)) };
        let database = self.schema.names.as_ref().and_then(|names| names.database.as_ref());
        let (searched_schemas, name) = match parts {
            [name] if context.is_parsed => (vec![BUILTIN_SCHEMA_NAME.to_owned()], name),
            [name] => (self.list_searched_schemas(lookups, context)?, name),
            [prefix @ .., schema_name, name] if prefix.is_empty() || prefix.iter().eq(database) => {
                self.check_schema_usage(lookups, context, schema_name)?;
                (vec![schema_name.clone()], name)
            }
            _ => return Ok(Some(Vec::new())),
        };
        let objects = lookups.get_objects(name).map_err(attach_location(self.location))?;
        let mut schema_names = Vec::new();
        for schema_name in searched_schemas {
            if kind == ObjectKind::Function || schema_name != BUILTIN_SCHEMA_NAME {
                self.record_dependency(kind.create_dependency(&schema_name, name));
            }
            if objects.count_objects(kind, &schema_name) > 0 {
                schema_names.push(schema_name);
                if kind != ObjectKind::Function {
                    break;
                }
            }
        }
        Ok(Some(schema_names))
    }

    /// PostgreSQL requires `USAGE` only where it looks a name up, which is not in a parsed definition.
    fn check_schema_usage(&self, lookups: &NameLookups, context: &Context<'_>, schema_name: &str) -> Result<()> {
        if schema_name == BUILTIN_SCHEMA_NAME {
            return Ok(());
        }
        self.record_dependency(Dependency::Schema(schema_name.to_owned()));
        lookups.get_objects(schema_name).map_err(attach_location(self.location))?;
        let Some(role) = context.current_role.filter(|_| !context.is_parsed) else { return Ok(()) };
        self.record_role(role)?;
        if lookups.find_schema_usage(schema_name, role).map_err(attach_location(self.location))? == Some(false) {
            bail!(self.location, "permission denied: role \"{role}\" may not use schema \"{schema_name}\"");
        }
        Ok(())
    }

    /// As [`Self::look_up_name`], without a catalog.
    fn look_up_declared_name(&self, context: &Context<'_>, kind: ObjectKind, parts: &[String]) -> Option<Vec<String>> {
        let (Some(search_path), [name], false) = (context.search_path, parts, context.is_parsed) else { return None };
        let (definitions, names) = (&self.schema.definitions, self.schema.names.iter());
        let objects = match kind {
            ObjectKind::Relation => {
                Vec::from_iter(definitions.views.iter().map(|view| &view.name).chain(names.flat_map(|it| &it.tables)))
            }
            ObjectKind::Function => Vec::from_iter(definitions.functions.iter().map(|function| &function.name)),
            ObjectKind::Type if self.has_legacy_resolution() => return None,
            ObjectKind::Type => Vec::from_iter(names.flat_map(|it| &it.types)),
            ObjectKind::Collation => return None,
        };
        let user_name = context.current_role.filter(|_| !self.has_legacy_resolution()).unwrap_or("$user");
        let schema_names = parse_search_path(search_path).into_iter();
        let schema_names = schema_names.map(|it| if it == "$user" { user_name.to_owned() } else { it });
        let has_object = |it: &String| objects.iter().any(|object| object.is_named(&[it.clone(), name.clone()]));
        Some(schema_names.filter(has_object).collect())
    }

    /// Returns a name of the relation that `parts` refers to in `context`, for `ObjectName::is_named`. It is empty if no
    /// relation is found.
    pub(super) fn resolve_relation_name(&self, context: &Context<'_>, parts: &[String]) -> Result<Vec<String>> {
        // A table of the query's own text keeps the schema that it was deployed with.
        let names = self.schema.names.as_ref().filter(|_| self.get_lookups().is_some() && context.is_query_text());
        let parts = match names.and_then(|names| names.find_table(parts)) {
            Some(_) if context.current_role.is_none() => return Ok(parts.to_vec()),
            Some(table) => {
                // The role may regain `USAGE` on the deployed schema.
                let absent_schema = names.and_then(|names| names.absent_table_schemas.get(&table.name));
                absent_schema.into_iter().for_each(|name| self.record_dependency(Dependency::Schema(name.clone())));
                &table.list_qualified_parts()[..]
            }
            None => parts,
        };
        let Some(schema_names) = self.look_up_name(context, ObjectKind::Relation, parts)? else {
            return Ok(parts.to_vec());
        };
        Ok(Vec::from_iter(schema_names.first().zip(parts.last()).into_iter().flat_map(<[_; 2]>::from).cloned()))
    }

    /// In a string body, appends to `columns` those of the table `table_key` that `schema.sql` omits. A reference to one
    /// then fails, instead of finding a parameter or an outer column.
    pub(super) fn add_undeclared_columns(&mut self, table_key: &str, columns: &mut Vec<NamedColumn>) {
        let context = &self.inlining.context;
        let lookups = self.get_lookups().filter(|_| !context.is_parsed && !context.is_query_text());
        for name in lookups.and_then(|lookups| lookups.undeclared_columns.get(table_key)).into_iter().flatten() {
            if columns.iter().all(|column| column.name != *name) {
                let variable = self.variables.create_variable(name, DataType::Unknown);
                let message = format!("schema.sql does not declare column \"{name}\" of table \"{table_key}\"");
                self.inlining.undeclared_columns.insert(variable, message);
                columns.push(NamedColumn { name: name.clone(), variable });
            }
        }
    }

    /// Returns the key in [`livejoin_data::Collations`] of the collation that `parts` refers to in the current context.
    pub(super) fn resolve_collation_name(&self, parts: &[String]) -> Result<String> {
        let (Some(lookups), Some(name)) = (self.get_lookups(), parts.last()) else { return Ok(join_name(parts)) };
        let context = &self.inlining.context;
        let objects = lookups.get_objects(name).map_err(attach_location(self.location))?;
        // No other schema can hide it, so the query does not depend on the search path.
        let is_builtin = parts.len() == 1
            && expand_search_path(context.search_path.unwrap_or(&lookups.search_path), "")[0] == BUILTIN_SCHEMA_NAME
            && objects.count_objects(ObjectKind::Collation, BUILTIN_SCHEMA_NAME) > 0;
        let schema_name = match is_builtin {
            true => Some(BUILTIN_SCHEMA_NAME.to_owned()),
            false => self.look_up_name(context, ObjectKind::Collation, parts)?.into_iter().flatten().next(),
        };
        let Some(schema_name) = schema_name else {
            bail!(self.location, "collation \"{}\" does not exist", parts.join("."));
        };
        // An unqualified key is that of the source's search path, which the collations of columns have too.
        let (qualified_name, collations) = (format!("{schema_name}.{name}"), &self.schema.collations);
        let is_visible = match collations.find_definition(&qualified_name) {
            Some(definition) => collations.find_definition(name) == Some(definition),
            None => schema_name == BUILTIN_SCHEMA_NAME,
        };
        Ok(if is_visible { name.clone() } else { qualified_name })
    }

    /// `text` may have modifiers and array bounds.
    pub(super) fn resolve_type_name(&self, context: &Context<'_>, text: &str) -> Result<DataType> {
        let parse_with = |user_types: &UserTypes| {
            parse_type_name(text, user_types).map_err(|error| error.message).map_err(attach_location(self.location))
        };
        let tokens = tokenize_without_whitespace(text).unwrap_or_default();
        let Ok(parts) = Cursor::new(&tokens).read_name_parts() else { return parse_with(self.user_types) };
        let builtin_type = parse_with(&UserTypes::new());
        let search_path = context.search_path.or(self.get_lookups().map(|lookups| &*lookups.search_path));
        let is_builtin_first = context.is_parsed
            || expand_search_path(search_path.unwrap_or_default(), "")[0] == BUILTIN_SCHEMA_NAME
            || Cursor::new(&tokens).starts_with_any(TYPE_KEYWORDS)
                && tokens.get(1).is_none_or(|it| it.token != Token::Period);
        // `pg_catalog` has no serial types.
        if builtin_type.is_ok() && is_builtin_first && !parts[0].contains("serial") && !self.has_legacy_resolution() {
            return builtin_type;
        }
        let Some(schema_names) = self.look_up_name(context, ObjectKind::Type, &parts)? else {
            return parse_with(self.user_types);
        };
        let Some(schema_name) = schema_names.first().filter(|it| *it != BUILTIN_SCHEMA_NAME) else {
            return builtin_type;
        };
        let qualified_parts = [schema_name.clone(), parts[parts.len() - 1].clone()];
        let object = self.schema.names.iter().flat_map(|names| &names.types).find(|it| it.is_named(&qualified_parts));
        match object.and_then(|object| self.user_types.get(&object.list_qualified_parts().join("."))) {
            Some(data_type) => parse_with(&UserTypes::from([(parts.join("."), data_type.clone())])),
            None => bail!(self.location, "type \"{}\" does not exist or is not supported", parts.join(".")),
        }
    }
}

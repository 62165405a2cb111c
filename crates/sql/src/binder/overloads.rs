//! Finds the user-defined function that a call names, and the types of its signature.

use livejoin_data::{BUILTIN_SCHEMA_NAME, DataType, FunctionDefinition, ObjectKind, is_builtin_function};
use sqlparser::ast;
use sqlparser::tokenizer::Location;

use super::syntax::read_name_parts;
use super::{Binder, attach_location};
use crate::error::{Result, bail};
use crate::plan::Scalar;

/// A function that accepts the number and the labels of a call's arguments, with the result of [`assign_arguments`].
type Candidate<'a> = (&'a FunctionDefinition, Vec<Option<Scalar>>);

impl<'a> Binder<'a> {
    /// Returns the user-defined overloads that `name` can refer to, in the order of the search path.
    pub(super) fn list_functions(&self, name: &ast::ObjectName) -> Result<Vec<&'a FunctionDefinition>> {
        let (parts, context) = (read_name_parts(name, self.location)?, &self.inlining.context);
        let get_objects = |name| self.get_lookups().map(|lookups| lookups.get_objects(name)).transpose();
        let name = parts.last().expect("a name has a part");
        let is_builtin = parts.len() == 1
            && (is_builtin_function(name)
                || get_objects(name).is_ok_and(|it| it.is_some_and(|it| it.has_builtin_function)));
        if is_builtin || parts.len() > 1 && parts[parts.len() - 2] == BUILTIN_SCHEMA_NAME {
            self.check_builtin_privilege(name)?;
        }
        // A source asks PostgreSQL whether a query or a function's body uses an overload of a built-in function.
        if is_builtin && (self.get_lookups().is_some() || context.arguments.is_none()) {
            return Ok(Vec::new());
        }
        let list_named = |parts: &[String]| {
            Vec::from_iter(self.schema.definitions.functions.iter().filter(|function| function.name.is_named(parts)))
        };
        let schema_names = self.look_up_name(context, ObjectKind::Function, &parts)?;
        let mut functions = if schema_names.is_none() { list_named(&parts) } else { Vec::new() };
        for schema_name in schema_names.into_iter().flatten() {
            let overloads = list_named(&[schema_name.clone(), name.clone()]);
            let objects = get_objects(name).map_err(attach_location(self.location))?;
            if objects.is_some_and(|it| it.count_objects(ObjectKind::Function, &schema_name) != overloads.len()) {
                bail!(
                    self.location,
                    "function {schema_name}.{name} is not supported: an aggregate, a window function or a procedure has that name"
                );
            }
            functions.extend(overloads);
        }
        if is_builtin && !functions.is_empty() {
            bail!(self.location, "function {name} is both built-in and user-defined; qualify it with its schema");
        }
        Ok(functions)
    }

    /// A function's signature has no type modifiers.
    pub(super) fn resolve_signature_type(&self, type_name: &str) -> Result<DataType> {
        Ok(self.resolve_type_name(&self.create_parsed_context(None), type_name)?.strip_modifiers())
    }

    /// Returns the overload among `functions` that accepts `values`, which may have labels. Fails unless PostgreSQL
    /// provably selects the same one.
    pub(super) fn select_overload(
        &self,
        functions: &[&'a FunctionDefinition],
        values: &[(Option<String>, Scalar)],
        location: Location,
    ) -> Result<Candidate<'a>> {
        let name = &functions[0].name;
        let mut candidates: Vec<Candidate<'a>> = Vec::new();
        for (function, assigned) in functions.iter().filter_map(|it| Some((*it, assign_arguments(it, values)?))) {
            // Only a catalog gives the order of the schemas, and one spelling of each type.
            let is_hiding = |(earlier, _): &Candidate<'_>| {
                earlier.name.schema != function.name.schema
                    && list_argument_types(earlier, values).eq(list_argument_types(function, values))
            };
            if self.get_lookups().is_none() || !candidates.iter().any(is_hiding) {
                candidates.push((function, assigned));
            }
        }
        let (exact, inexact): (Vec<_>, Vec<_>) =
            candidates.into_iter().partition(|(function, _)| self.compare_types(function, values, |_, _| false));
        let rival = self.find_rival(functions, &inexact, values, !exact.is_empty());
        let types = Vec::from_iter(values.iter().map(|(_, value)| value.data_type.to_string())).join(", ");
        if let Some(rival) = rival.filter(|_| !self.has_legacy_resolution()) {
            bail!(location, "function {}({types}) is not supported, because PostgreSQL may select {rival}", name.key);
        }
        match <[_; 1]>::try_from(if exact.is_empty() { inexact } else { exact }) {
            Ok([candidate]) => Ok(candidate),
            Err(_) => {
                bail!(location, "function {}({types}) does not exist or is not unique; cast its arguments", name.key)
            }
        }
    }

    /// Returns whether each of `values` has the type of its parameter. `may_match` decides for an unsupported type.
    fn compare_types(
        &self,
        function: &FunctionDefinition,
        values: &[(Option<String>, Scalar)],
        may_match: impl Fn(&str, &DataType) -> bool,
    ) -> bool {
        list_argument_types(function, values).zip(values).all(|(type_name, (_, Scalar { data_type, .. }))| {
            let parameter_type = self.resolve_signature_type(type_name);
            parameter_type.map_or_else(|_| may_match(type_name, data_type), |it| it == data_type.strip_modifiers())
        })
    }

    /// Describes what PostgreSQL may prefer to the overload that the types of `values` select.
    fn find_rival(
        &self,
        functions: &[&FunctionDefinition],
        inexact: &[Candidate<'_>],
        values: &[(Option<String>, Scalar)],
        has_exact_match: bool,
    ) -> Option<String> {
        let accepts_count = |function: &FunctionDefinition| {
            function.parameters.iter().filter(|parameter| parameter.default.is_none()).count() <= values.len()
        };
        if functions.len() > 1 && functions.iter().any(|function| function.is_variadic && accepts_count(function)) {
            return Some("its VARIADIC overload".to_owned());
        }
        if !has_exact_match {
            // Each table has a type too, which is no target of a cast in this syntax.
            let objects = self.get_lookups()?.get_objects(&functions[0].name.name).ok()?;
            let is_type_name = objects.type_schemas.iter().any(|it| !objects.relation_schemas.contains(it));
            return (values.len() == 1 && is_type_name).then(|| "a cast to the type of that name".to_owned());
        }
        // A value may belong to a domain, whose name the catalog prints with its schema. Text may stand for any type.
        let may_match = |type_name: &str, value_type: &DataType| {
            let is_builtin = self.get_lookups().is_some() && !type_name.contains('.');
            !is_builtin || value_type.is_string() || value_type.get_element_type().is_some()
        };
        let (function, _) = inexact.iter().find(|(function, _)| self.compare_types(function, values, may_match))?;
        Some(format!("its overload for ({})", Vec::from_iter(list_argument_types(function, values)).join(", ")))
    }
}

/// Returns the index of the parameter of `function` that gets the argument at `index`, which may have `label`.
fn find_parameter_index(function: &FunctionDefinition, index: usize, label: Option<&String>) -> Option<usize> {
    label.map_or(Some(index), |label| function.parameters.iter().position(|parameter| parameter.name == *label))
}

/// Returns the type of the parameter of each of `values`, which [`assign_arguments`] accepts.
fn list_argument_types<'f>(
    function: &'f FunctionDefinition,
    values: &[(Option<String>, Scalar)],
) -> impl Iterator<Item = &'f str> {
    let labels = values.iter().map(|(label, _)| label.as_ref()).enumerate();
    let indexes = labels.filter_map(|(index, label)| find_parameter_index(function, index, label));
    indexes.map(|index| function.parameters[index].type_name.as_str())
}

/// Returns the value of each parameter of `function`, or `None` for its default. Fails if `values` do not fit.
fn assign_arguments(function: &FunctionDefinition, values: &[(Option<String>, Scalar)]) -> Option<Vec<Option<Scalar>>> {
    let mut assigned = vec![None; function.parameters.len()];
    for (index, (label, value)) in values.iter().enumerate() {
        let index = find_parameter_index(function, index, label.as_ref())?;
        assigned.get_mut(index)?.replace(value.clone()).is_none().then_some(())?;
    }
    let mut pairs = function.parameters.iter().zip(&assigned);
    pairs.all(|(parameter, value)| value.is_some() || parameter.default.is_some()).then_some(assigned)
}

//! Finds the user-defined function that a call names, and the types of its signature.

use livejoin_data::{DataType, FunctionDefinition, is_builtin_function};
use sqlparser::ast;
use sqlparser::tokenizer::Location;

use super::syntax::read_name_parts;
use super::{Binder, attach_location};
use crate::error::{Result, bail};
use crate::plan::Scalar;
use crate::type_name::parse_type_name;

impl<'a> Binder<'a> {
    /// Returns the overloads that `name` can refer to. `pg_catalog` precedes every search path.
    pub(super) fn list_functions(&self, name: &ast::ObjectName) -> Result<Vec<&'a FunctionDefinition>> {
        let (parts, context) = (read_name_parts(name, self.location)?, &self.inlining.context);
        let functions = context.list_named(&self.schema.definitions.functions, |it| &it.name, &parts);
        match &parts[..] {
            // PostgreSQL tests the overloads of a query for the source, but not those of a function's body.
            [name] if is_builtin_function(name) && context.arguments.is_some() && !functions.is_empty() => {
                bail!(self.location, "function {name} is both built-in and user-defined; qualify it with its schema")
            }
            [name] if is_builtin_function(name) => Ok(Vec::new()),
            _ => Ok(functions),
        }
    }

    /// A function's signature has no type modifiers.
    pub(super) fn resolve_signature_type(&self, type_name: &str) -> Result<DataType> {
        let data_type = parse_type_name(type_name, self.user_types).map_err(|error| error.message);
        Ok(data_type.map_err(attach_location(self.location))?.strip_modifiers())
    }

    /// Returns the overload among `functions` that accepts `values`, which may have labels, and the result of [`assign_arguments`].
    pub(super) fn select_overload(
        &self,
        functions: &[&'a FunctionDefinition],
        values: &[(Option<String>, Scalar)],
        location: Location,
    ) -> Result<(&'a FunctionDefinition, Vec<Option<Scalar>>)> {
        let name = &functions[0].name;
        let mut candidates =
            Vec::from_iter(functions.iter().filter_map(|it| Some((*it, assign_arguments(it, values)?))));
        if candidates.len() > 1 {
            let has_exact_types = |function: &FunctionDefinition, assigned: &[Option<Scalar>]| {
                function.parameters.iter().zip(assigned).all(|(parameter, value)| {
                    let data_type = self.resolve_signature_type(&parameter.type_name).ok();
                    value.as_ref().is_none_or(|value| Some(value.data_type.strip_modifiers()) == data_type)
                })
            };
            candidates.retain(|(function, assigned)| has_exact_types(function, assigned));
        }
        let Ok([(function, assigned)]) = <[_; 1]>::try_from(candidates) else {
            let types = Vec::from_iter(values.iter().map(|(_, value)| value.data_type.to_string())).join(", ");
            bail!(location, "function {}({types}) does not exist or is not unique; cast its arguments", name.key);
        };
        Ok((function, assigned))
    }
}

/// Returns the value of each parameter of `function`, or `None` for its default. Fails if `values` do not fit.
fn assign_arguments(function: &FunctionDefinition, values: &[(Option<String>, Scalar)]) -> Option<Vec<Option<Scalar>>> {
    let mut assigned = vec![None; function.parameters.len()];
    for (index, (label, value)) in values.iter().enumerate() {
        let index = label.as_ref().map_or(Some(index), |it| function.parameters.iter().position(|p| p.name == *it))?;
        assigned.get_mut(index)?.replace(value.clone()).is_none().then_some(())?;
    }
    let mut pairs = function.parameters.iter().zip(&assigned);
    pairs.all(|(parameter, value)| value.is_some() || parameter.default.is_some()).then_some(assigned)
}

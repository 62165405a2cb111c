//! Functions in `FROM`, such as `unnest` and `generate_series`.

use livejoin_data::{DataType, SetColumn, resolve_set_function};
use sqlparser::ast::{Expr, FunctionArg, ObjectName, TableAlias, TableFactor};

use super::expression::ExpressionBinder;
use super::from::BoundFrom;
use super::scope::{NamedColumn, NamedRelation, Scope, get_name};
use super::syntax::{list_arguments, read_name_parts};
use super::{Binder, attach_location};
use crate::error::{Result, bail};
use crate::plan::Unnest;
use crate::relation::Item;

pub(super) struct SetCall<'a> {
    name: String,
    arguments: Vec<&'a Expr>,
    has_ordinality: bool,
    pub alias: &'a Option<TableAlias>,
}

impl Binder<'_> {
    /// Returns `None` unless `factor` is a function call.
    pub(super) fn read_set_call<'a>(&self, factor: &'a TableFactor) -> Result<Option<SetCall<'a>>> {
        let read_call = |name: &ObjectName, arguments: &'a [FunctionArg], has_ordinality: bool, alias| {
            let name = read_name_parts(name, self.location)?.join(".");
            let Some(arguments) = list_arguments(arguments) else {
                bail!(self.location, "named arguments and * are not supported in a call of function {name}");
            };
            let name = name.strip_prefix("pg_catalog.").unwrap_or(&name).to_owned();
            Ok(Some(SetCall { name, arguments, has_ordinality, alias }))
        };
        match factor {
            TableFactor::Table {
                name,
                args: Some(list),
                with_ordinality,
                alias,
                sample: None,
                inheritance: None,
                ..
            } => read_call(name, &list.args, *with_ordinality, alias),
            TableFactor::Function { name, args, with_ordinality, alias, .. } => {
                read_call(name, args, *with_ordinality, alias)
            }
            TableFactor::UNNEST { array_exprs, with_ordinality, alias, with_offset: false, .. } => {
                let (name, arguments) = ("unnest".to_owned(), array_exprs.iter().collect());
                Ok(Some(SetCall { name, arguments, has_ordinality: *with_ordinality, alias }))
            }
            _ => Ok(None),
        }
    }

    /// The arguments see the preceding elements of the `FROM` clause in `lateral_scope`, also without `LATERAL`.
    pub(super) fn bind_set_call(&mut self, call: &SetCall<'_>, lateral_scope: Scope<'_>) -> Result<BoundFrom> {
        let location = self.location;
        self.count_relation(location)?;
        let mut from = BoundFrom::default();
        let mut binder = ExpressionBinder::new(self, lateral_scope, "functions in FROM");
        let arguments = binder.bind_expressions(call.arguments.iter().copied())?;
        from.block.items = binder.items;
        let set_columns = resolve_set_function(&call.name, arguments).map_err(attach_location(location))?;
        let relation_name = call.alias.as_ref().map_or_else(|| call.name.clone(), |alias| get_name(&alias.name));
        let default_name = if set_columns.len() == 1 { &relation_name } else { &call.name };
        let mut columns = Vec::new();
        for SetColumn { name, array } in set_columns {
            let name = name.unwrap_or(default_name);
            self.record_parameter_types(&array);
            let array = self.assign_collations(array, location)?;
            let element_type = array.data_type.get_element_type().expect("a column of a set is an array");
            let variable = self.variables.create_variable(name, element_type.clone());
            self.collations.define_element(variable, &array).map_err(attach_location(location))?;
            self.inherit_sorting(variable, &array);
            if self.is_sorted_collection(&array) {
                self.sorted_columns.insert(variable);
            }
            // Later passes of the binder visit the expressions of a `Map`.
            let array = self.define_column(&mut from.block, "array", array);
            columns.push((variable, self.variables.build_reference(array)));
            from.namespace.columns.push(NamedColumn { name: name.to_owned(), variable });
        }
        let ordinal = self.variables.create_variable("ordinality", DataType::BigInt);
        from.block.items.push(Item::Unnest(Unnest { columns, ordinal }));
        from.order = vec![self.build_ascending_key(ordinal, "ORDER BY", location)?];
        let ordinal_column = NamedColumn { name: "ordinality".to_owned(), variable: ordinal };
        from.namespace.columns.extend(call.has_ordinality.then_some(ordinal_column));
        let columns = from.namespace.columns.clone();
        let source = self.define_function_source(&columns, columns.len() == 1);
        from.namespace.relations.push(NamedRelation { name: relation_name, table_key: None, columns, source });
        Ok(from)
    }
}

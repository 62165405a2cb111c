//! Gives the arguments and the results of an inlined call the types and collations that they have in PostgreSQL.
//!
//! They follow from the function's signature and from the call site. No property of the body leaves it.

use livejoin_data::{DataType, FunctionDefinition, Table, coerce_implicitly, resolve_assignment};
use livejoin_progress::ProtocolVersion;

use super::derivation::Derivation;
use super::{Binder, SetColumnNames, attach_location};
use crate::error::{Result, bail};
use crate::names::{find_table_key, parse_name};
use crate::plan::Scalar;

/// The first cluster version in which a body's collation and scale stay within it, and a function's alias is its value.
pub(super) const SIGNATURE_VERSION: ProtocolVersion = 13;

/// One column of a function's result, as its signature declares it.
pub(super) struct DeclaredResult {
    /// `None` if the call site names it.
    pub name: Option<String>,
    pub data_type: DataType,
    derivation: Derivation,
}

/// The result of a call.
pub(super) enum ResultShape {
    Value(DeclaredResult),
    /// Several `OUT` parameters, or the row of a table.
    Row(Vec<DeclaredResult>),
}

impl<'a> Binder<'a> {
    fn resolve_declared_type(&mut self, type_name: &str) -> Result<DataType> {
        self.resolve_signature_type(type_name).map(|data_type| self.record_type(data_type))
    }

    pub(super) fn find_result_table(&self, function: &FunctionDefinition) -> Option<&'a Table> {
        let parts = parse_name(&function.return_type).filter(|_| function.columns.is_empty())?;
        let parts = self.resolve_relation_name(&self.create_parsed_context(None), &parts).ok()?;
        self.schema.find_table(&find_table_key(self.schema, &parts)?)
    }

    pub(super) fn returns_row(&self, function: &FunctionDefinition) -> bool {
        function.columns.len() > 1 || self.find_result_table(function).is_some()
    }

    /// `input` is the collation of the call's arguments together.
    pub(super) fn resolve_result_shape(
        &mut self,
        function: &FunctionDefinition,
        input: &Derivation,
    ) -> Result<ResultShape> {
        // An `OUT` parameter without a name gives a column with an empty one at cluster version 12.
        let replaces_empty_names = self.set_column_names == SetColumnNames::Alias;
        let needs_default_name = |name: &str| name.is_empty() && replaces_empty_names;
        if function.columns.len() > 1 {
            let columns = function.columns.iter().zip(1..).map(|(column, number)| {
                let name =
                    if needs_default_name(&column.name) { format!("column{number}") } else { column.name.clone() };
                let data_type = self.resolve_declared_type(&column.type_name)?;
                Ok(DeclaredResult { name: Some(name), data_type, derivation: Derivation::Default })
            });
            return columns.collect::<Result<_>>().map(ResultShape::Row);
        }
        let (schema, column) = (self.schema, function.columns.first());
        if let Some(table) = self.find_result_table(function) {
            let columns = table.list_columns().map(|(_, column)| DeclaredResult {
                name: Some(column.name.clone()),
                data_type: self.record_type(column.data_type.clone()),
                derivation: Derivation::from_column(column, &schema.settings),
            });
            return Ok(ResultShape::Row(columns.collect()));
        }
        let data_type = self.resolve_declared_type(column.map_or(&function.return_type, |it| &it.type_name))?;
        let derivation = if data_type.is_collatable() { input.clone() } else { Derivation::Default };
        let name = column.map(|it| it.name.clone()).filter(|name| !needs_default_name(name));
        Ok(ResultShape::Value(DeclaredResult { name, data_type, derivation }))
    }

    /// Returns the collation that PostgreSQL passes to a call with the explicit `arguments`.
    pub(super) fn derive_input_collation<'s>(&self, arguments: impl Iterator<Item = &'s Scalar>) -> Result<Derivation> {
        let input = Derivation::merge_all(arguments.map(|it| self.collations.derive_collation(it))).convert_to_text();
        input.check_explicit_conflict().map_err(attach_location(self.location))?;
        Ok(input)
    }

    /// Returns the value of a parameter of type `type_name` within a body whose parameters have `derivation`.
    pub(super) fn convert_argument(
        &mut self,
        value: Scalar,
        type_name: &str,
        derivation: &Derivation,
    ) -> Result<Scalar> {
        let (data_type, location) = (self.resolve_declared_type(type_name)?, self.location);
        let value = self.convert_foreign_value(value, &data_type)?;
        let value = coerce_implicitly(value, &data_type).map_err(attach_location(location))?;
        self.record_parameter_types(&value);
        Ok(self.replace_collation(value, derivation))
    }

    /// Returns the `value` that a body selects for `result`, after PostgreSQL's assignment cast.
    pub(super) fn convert_result(&mut self, value: Scalar, result: &DeclaredResult) -> Result<Scalar> {
        let DeclaredResult { name, data_type, derivation } = result;
        let is_exact = self.schema.cluster_version >= SIGNATURE_VERSION;
        if let Derivation::Foreign(column) = derivation {
            if is_exact && !column.is_interchangeable_with(&self.collations.derive_collation(&value)) {
                let (name, type_name) = (name.as_deref().unwrap_or_default(), &column.foreign_type.name);
                bail!(self.location, "result column \"{name}\" of type {type_name} must be a column of that type");
            }
            return Ok(value);
        }
        let mut value = self.convert_foreign_value(value, data_type)?;
        // A modifier that the declared type lacks changes no value, and a cast would hide the column from an index.
        let value_type = value.data_type.strip_modifiers();
        if value_type != *data_type && (is_exact || value_type != data_type.strip_modifiers()) {
            value = resolve_assignment(value, data_type).map_err(attach_location(self.location))?;
        }
        Ok(self.replace_collation(value, derivation))
    }

    /// A signature has only built-in types, to which PostgreSQL converts a foreign type by that type's own cast.
    fn convert_foreign_value(&self, value: Scalar, data_type: &DataType) -> Result<Scalar> {
        if self.schema.cluster_version < SIGNATURE_VERSION {
            return Ok(value);
        }
        self.collations.prepare_cast(value, data_type).map_err(attach_location(self.location))
    }

    fn replace_collation(&self, value: Scalar, derivation: &Derivation) -> Scalar {
        if self.schema.cluster_version < SIGNATURE_VERSION {
            return value;
        }
        self.collations.replace_derivation(value, derivation)
    }
}

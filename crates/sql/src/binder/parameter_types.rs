//! The order in which the first pass types parameters. It matters if two uses of a parameter imply different types.

use livejoin_data::{DataType, Function};

use super::Binder;
use crate::plan::{Scalar, Variable};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ClauseOrder {
    /// That of PostgreSQL's analysis: `WITH`, `FROM`, the select list, `WHERE`, `HAVING`, `ORDER BY`, `GROUP BY`,
    /// `DISTINCT ON`, `OFFSET`, `LIMIT` and window definitions. The subquery of `IN` precedes the left operand.
    Postgres,
    /// `WHERE` precedes the select list, and a `WITH` query is bound where it is used.
    Evaluation,
}

impl Binder<'_> {
    pub(super) fn list_untyped_parameters(&self) -> Vec<Variable> {
        let parameters = (0..self.variables.parameter_count as u32).map(Variable);
        parameters.filter(|parameter| self.variables.get_info(*parameter).data_type == DataType::Unknown).collect()
    }

    /// Records the untyped parameters that became text only because the function of `call` accepts any type.
    pub(super) fn record_polymorphic_arguments(&mut self, call: &Scalar) {
        let Some((Function::Builtin(builtin), arguments)) = call.as_call() else { return };
        for (index, argument) in arguments.iter().enumerate() {
            // The operator has an overload for text, which PostgreSQL selects.
            if builtin.is_polymorphic_parameter(index) && builtin.get_name() != "||" {
                self.record_polymorphic_argument(argument);
            }
        }
    }

    pub(super) fn record_polymorphic_argument(&mut self, argument: &Scalar) {
        let element_type = argument.data_type.get_element_type().unwrap_or(&argument.data_type);
        if let Some(&parameter) = argument.as_column()
            && self.variables.get_info(parameter).data_type == DataType::Unknown
            && matches!(element_type, DataType::Text | DataType::Unknown)
        {
            self.indeterminate_parameters.insert(parameter);
        }
    }

    /// Undoes the inference of `parameters` by a construct that PostgreSQL analyzes later than the binder does.
    pub(super) fn postpone_parameter_types(&mut self, parameters: Vec<Variable>) {
        let types = self.take_parameter_types(parameters);
        self.postponed_types.extend(types);
    }

    /// As [`Self::postpone_parameter_types`], but returns the types for [`Self::apply_parameter_types`].
    pub(super) fn take_parameter_types(&mut self, parameters: Vec<Variable>) -> Vec<(Variable, DataType)> {
        let mut types = Vec::new();
        for parameter in parameters.into_iter().filter(|_| self.clause_order == ClauseOrder::Postgres) {
            let data_type = &mut self.variables.infos[parameter.get_index()].data_type;
            if *data_type != DataType::Unknown {
                types.push((parameter, std::mem::replace(data_type, DataType::Unknown)));
            }
        }
        types
    }

    /// Applies and removes the postponed types from index `start` on.
    pub(super) fn apply_postponed_types(&mut self, start: usize) {
        let types = self.postponed_types.split_off(start);
        self.apply_parameter_types(types);
    }

    /// Assigns `types` to those of their parameters that have no type yet.
    pub(super) fn apply_parameter_types(&mut self, types: Vec<(Variable, DataType)>) {
        for (parameter, data_type) in types {
            self.record_parameter_types(&Scalar::new_column(parameter, data_type));
        }
    }
}

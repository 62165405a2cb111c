//! The order in which the first pass types parameters. It matters if two uses of a parameter imply different types.

use livejoin_data::DataType;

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

    /// Undoes the inference of `parameters` by a construct that PostgreSQL analyzes later than the binder does.
    pub(super) fn postpone_parameter_types(&mut self, parameters: Vec<Variable>) {
        for parameter in parameters.into_iter().filter(|_| self.clause_order == ClauseOrder::Postgres) {
            let data_type = &mut self.variables.infos[parameter.get_index()].data_type;
            if *data_type != DataType::Unknown {
                self.postponed_types.push((parameter, std::mem::replace(data_type, DataType::Unknown)));
            }
        }
    }

    /// Applies and removes the postponed types from index `start` on.
    pub(super) fn apply_postponed_types(&mut self, start: usize) {
        for (parameter, data_type) in self.postponed_types.split_off(start) {
            self.record_parameter_types(&Scalar::new_column(parameter, data_type));
        }
    }
}

//! Tracks which variables can be error values, and adds the operators of [`crate::operator::errors`] only where needed.

use std::rc::Rc;

use livejoin_data::{DataType, EvaluationError, Expr, Function};
use livejoin_sql::plan::{self, Node, Variable};

use super::compiler::{Compiler, Relation, Scope};
use crate::operator::errors::{ErrorColumns, FallibleFilter, RaiseErrors, SpreadErrors};
use crate::operator::max_one_row::MaxOneRow;
use crate::operator::unreadable::DescribeUnreadable;
use crate::tuple::{Location, Scalar};

pub(super) fn build_is_error<C>(value: Expr<C>) -> Expr<C> {
    Expr::new_call(Function::IsError, vec![value], DataType::Boolean)
}

impl<'a> Compiler<'a> {
    /// The nodes that define the variables of `scalar` must be compiled.
    pub(super) fn can_fail(&self, scalar: &plan::Scalar) -> bool {
        let mut can_fail = scalar.is_fallible();
        scalar.visit_columns(&mut |variable, _| can_fail |= self.fallible_variables.contains(variable));
        can_fail
    }

    /// Records that `variable` is an error value if `value` fails.
    pub(super) fn define_variable(&mut self, variable: Variable, value: &plan::Scalar) {
        if self.can_fail(value) {
            self.fallible_variables.insert(variable);
        }
    }

    /// Returns the locations of those `variables` that can be error values.
    pub(super) fn locate_fallible(
        &self,
        variables: impl IntoIterator<Item = Variable>,
        relation: &Relation<'_>,
    ) -> Vec<Location> {
        let variables = variables.into_iter().filter(|variable| self.fallible_variables.contains(variable));
        variables.map(|variable| relation.locate(variable)).collect()
    }

    /// Compiles `node` with [`Compiler::is_filtered_later`] set to `is_filtered_later`.
    pub(super) fn compile_input(&mut self, node: &'a Node, scope: Scope<'a>, is_filtered_later: bool) -> Relation<'a> {
        let outer_value = std::mem::replace(&mut self.is_filtered_later, is_filtered_later);
        let relation = self.compile_node(node, scope);
        self.is_filtered_later = outer_value;
        relation
    }

    pub(super) fn add_fallible_filter(&mut self, mut relation: Relation<'a>, predicate: Scalar) -> Relation<'a> {
        relation.row_errors.0.push(Location { source: relation.shape.width as u32, column: 0 });
        relation.add_source([]);
        self.add_operator(relation, FallibleFilter { predicate: Rc::new(predicate) })
    }

    /// Makes each row undecided in which one of `keys` is an error value.
    pub(super) fn check_keys(
        &mut self,
        relation: Relation<'a>,
        keys: impl IntoIterator<Item = Variable>,
    ) -> Relation<'a> {
        let build_check = |location| {
            let is_null = Scalar::new_is_null(Scalar::new_column(location, DataType::Unknown));
            Scalar::new_not(Scalar::new_is_null(is_null))
        };
        let checks: Vec<_> = self.locate_fallible(keys, &relation).into_iter().map(build_check).collect();
        if checks.is_empty() { relation } else { self.add_fallible_filter(relation, Scalar::new_and(checks)) }
    }

    /// Returns the row errors of `relation` and its `columns` except `kept_columns`, which can then be error values.
    pub(super) fn select_error_columns(
        &mut self,
        relation: &Relation<'_>,
        columns: &[Variable],
        kept_columns: &[Variable],
    ) -> ErrorColumns {
        let kept_locations: Vec<_> = kept_columns.iter().filter_map(|column| relation.locations.get(column)).collect();
        let mut locations = relation.row_errors.0.clone();
        for &column in columns.iter().filter(|&&column| !kept_locations.contains(&&relation.locate(column))) {
            self.fallible_variables.insert(column);
            locations.push(relation.locate(column));
        }
        ErrorColumns { width: relation.shape.width, locations: locations.into() }
    }

    /// Replaces `columns` except `kept_columns` by the error in each undecided row.
    pub(super) fn spread_errors(
        &mut self,
        relation: Relation<'a>,
        columns: &[Variable],
        kept_columns: &[Variable],
    ) -> Relation<'a> {
        if relation.row_errors.is_empty() || columns.iter().all(|column| kept_columns.contains(column)) {
            return relation;
        }
        let columns = self.select_error_columns(&relation, columns, kept_columns);
        let row_errors = relation.row_errors.clone();
        self.add_operator(relation, SpreadErrors { row_errors, columns })
    }

    /// Lets each undecided row of a limit or window `node` stand for all rows with the same `partition` values.
    pub(super) fn spread_over_partition(
        &mut self,
        relation: Relation<'a>,
        node: &Node,
        partition: &[Variable],
    ) -> Relation<'a> {
        if !self.is_filtered_later {
            return relation;
        }
        let mut kept_columns = node.list_fixed_variables(&|scalar| self.can_fail(scalar));
        kept_columns.extend(partition);
        self.spread_errors(relation, &node.columns, &kept_columns)
    }

    /// The planner's guarantee of at most one row holds for the decided rows at versions, whereas that of a shape always
    /// holds. Without such a guarantee, several rows yield `cardinality_error` in `columns`.
    pub(super) fn ensure_single_row(
        &mut self,
        mut relation: Relation<'a>,
        columns: &[Variable],
        cardinality_error: Option<&str>,
    ) -> Relation<'a> {
        if std::mem::replace(&mut relation.shape.is_single_row, true) {
            return relation;
        }
        let can_fail = cardinality_error.is_some() || !relation.row_errors.is_empty();
        let columns = self.select_error_columns(&relation, if can_fail { columns } else { &[] }, &[]);
        let error = cardinality_error.map(|message| EvaluationError::from_messages(message, ""));
        let operator = MaxOneRow::new(columns, relation.row_errors.clone(), error);
        self.add_operator(relation, operator)
    }

    /// Returns the columns of `scan` in which the source may have stored an error value.
    pub(super) fn list_unreadable_columns(&self, scan: &plan::Scan) -> Vec<(usize, Variable)> {
        let table = self.schema.get_table(scan.get_source_table()).expect("a scanned table exists");
        scan.columns.iter().copied().filter(|(column, _)| table.may_be_unreadable(*column)).collect()
    }

    /// The last source of `relation` must be a row of `scan`.
    pub(super) fn describe_unreadable_values(&mut self, relation: Relation<'a>, scan: &plan::Scan) -> Relation<'a> {
        let columns: Rc<[u32]> = self.list_unreadable_columns(scan).iter().map(|(column, _)| *column as u32).collect();
        if columns.is_empty() {
            return relation;
        }
        self.add_operator(relation, DescribeUnreadable { table: Rc::new(self.get_table(scan).clone()), columns })
    }

    /// Fails a view for an undecided row of `root`, and for an error value that it shows or is ordered by.
    pub(super) fn raise_errors(&mut self, root: Relation<'a>) -> Relation<'a> {
        let sort_columns = self.plan.order.iter().flatten().map(|key| key.column);
        let values = self.locate_fallible(self.plan.output.iter().copied().chain(sort_columns), &root);
        if values.is_empty() && root.row_errors.is_empty() {
            return root;
        }
        let operator = RaiseErrors { row_errors: root.row_errors.clone(), columns: values.into() };
        self.add_operator(root, operator)
    }
}

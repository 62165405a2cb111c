//! Compiles `LIMIT` and `OFFSET`, and limits the scans below them to their first rows.

use std::rc::Rc;

use livejoin_data::SortOrder;
use livejoin_sql::PagedScan;
use livejoin_sql::plan::{self, Node};

use super::compiler::{Compiler, Relation, Scope};
use super::errors::build_is_error;
use crate::operator::scan::PageTarget;
use crate::operator::sorted_rows::SortColumn;
use crate::operator::top_k::{TopK, TopKDefinition, UndecidedRows, WindowBounds};
use crate::operator::values::Values;
use crate::tuple::Scalar;

/// Limits a scan to its first rows.
pub(super) struct PageDemand<'a> {
    pub pattern: PagedScan<'a>,
    pub bounds: WindowBounds,
    /// An index into the program's scans, once the scan is compiled.
    pub scan_number: Option<usize>,
}

/// `LIMIT` and `OFFSET` in a plan.
#[derive(Clone, Copy)]
pub(super) struct PlanBounds<'a> {
    pub limit: Option<&'a plan::Scalar>,
    pub offset: Option<&'a plan::Scalar>,
}

/// Returns the sort column that puts the undecided rows of `relation` last, or first if `order` is descending.
pub(super) fn build_undecided_order(relation: &Relation<'_>, order: SortOrder) -> SortColumn {
    SortColumn { value: build_is_error(relation.row_errors.build_error()), order }
}

impl<'a> Compiler<'a> {
    pub(super) fn is_paged(&self, scan: &plan::Scan) -> bool {
        self.page_demands.iter().any(|demand| std::ptr::eq(demand.pattern.scan, scan))
    }

    /// An undecided row beyond the limit affects no other. One before the offset shifts the window, so a second operator
    /// applies the offset, and never skips that row.
    pub(super) fn compile_top_k(&mut self, node: &'a Node, scope: Scope<'a>) -> Relation<'a> {
        let plan::Operator::TopK { input, order: keys, limit, offset, is_implied } = &node.operator else {
            unreachable!("the caller has matched the operator")
        };
        let plan_bounds = PlanBounds { limit: limit.as_ref(), offset: offset.as_ref() };
        let bounds = self.resolve_bounds(plan_bounds, scope);
        let first_scan = self.program.scans.len();
        let (mut relation, demands) = self.compile_paged_input(input, node.list_paged_scans(self.plan), &bounds, scope);
        let order = self.compile_order(keys, &relation);
        let sort_columns = || keys.iter().map(|key| key.column);
        let has_undecided_rows = !relation.row_errors.is_empty();
        let has_fallible_order = !self.locate_fallible(sort_columns(), &relation).is_empty();
        let keeps_skipped_rows = offset.is_some() && (has_undecided_rows || has_fallible_order);
        let avoided_errors = (has_undecided_rows && order.0.is_empty() && !relation.has_dependent_rows)
            .then(|| relation.row_errors.clone());
        let is_page_exact = matches!(input.operator, plan::Operator::Scan(_))
            && demands.len() == self.program.scans.len() - first_scan
            && !keeps_skipped_rows
            && avoided_errors.is_none();
        if !is_page_exact {
            let mut order = order.clone();
            if avoided_errors.is_some() {
                order.0.push(build_undecided_order(&relation, SortOrder::ASCENDING));
            } else if relation.has_dependent_rows {
                order.0.push(build_undecided_order(&relation, SortOrder::DESCENDING));
            }
            let bounds = WindowBounds { keeps_skipped_rows, ..bounds.clone() };
            let undecided_rows = avoided_errors.map_or(UndecidedRows::Sorted, UndecidedRows::Avoided);
            let definition = TopKDefinition { order, bounds, paged_scans: self.attach_pages(demands), undecided_rows };
            relation = self.add_operator(relation, TopK::new(definition));
        }
        relation = self.check_keys(relation, sort_columns());
        if keeps_skipped_rows {
            let undecided_rows = UndecidedRows::Forwarded(relation.row_errors.clone());
            let definition = TopKDefinition { order, bounds, paged_scans: Vec::new(), undecided_rows };
            relation.has_dependent_rows = true;
            relation = self.add_operator(relation, TopK::new(definition));
        }
        if *is_implied {
            return relation;
        }
        let relation = self.spread_over_partition(relation, node, &[]);
        self.check_bounds(relation, node, plan_bounds)
    }

    pub(super) fn resolve_bounds(&self, bounds: PlanBounds<'_>, scope: Scope<'a>) -> WindowBounds {
        let resolve_bound = |bound| self.create_relation(scope).resolve(bound);
        WindowBounds {
            limit: bounds.limit.map(resolve_bound),
            offset: bounds.offset.map(resolve_bound),
            keeps_skipped_rows: false,
        }
    }

    /// Invalid `bounds` that read only parameters fail the view, whatever its rows. Others give `node` an undecided row.
    pub(super) fn check_bounds(&mut self, relation: Relation<'a>, node: &Node, bounds: PlanBounds<'_>) -> Relation<'a> {
        let list_scalars = || bounds.limit.into_iter().chain(bounds.offset);
        if list_scalars().all(|it| it.as_literal().is_some_and(|value| value.as_integer().unwrap_or(0) >= 0)) {
            return relation;
        }
        let mut reads_row = false;
        for scalar in list_scalars() {
            scalar.visit_columns(&mut |variable, _| reads_row |= !self.plan.parameters.contains(variable));
        }
        if !reads_row {
            self.view_bounds.push(self.resolve_bounds(bounds, self.get_root_scope()));
            return relation;
        }
        let mut relation = self.add_fallible_filter(relation, Scalar::new_boolean(true));
        let columns = self.select_error_columns(&relation, &node.columns, &[]);
        let error_row = Values::InvalidBounds(Rc::new(self.resolve_bounds(bounds, relation.scope)), columns);
        relation.producers.extend(self.add_operator(self.create_relation(relation.scope), error_row).producers);
        relation
    }

    /// Compiles `input`, and limits its scans that `patterns` name to their first rows.
    pub(super) fn compile_paged_input(
        &mut self,
        input: &'a Node,
        patterns: Vec<PagedScan<'a>>,
        bounds: &WindowBounds,
        scope: Scope<'a>,
    ) -> (Relation<'a>, Vec<PageDemand<'a>>) {
        let first_demand = self.page_demands.len();
        let create_demand = |pattern| PageDemand { pattern, bounds: bounds.clone(), scan_number: None };
        self.page_demands.extend(patterns.into_iter().map(create_demand));
        let input = self.compile_input(input, scope, true);
        (input, self.page_demands.split_off(first_demand))
    }

    /// Lets the pages of `demands` follow the operator that is added next. Returns the numbers of their scans.
    pub(super) fn attach_pages(&mut self, demands: Vec<PageDemand<'_>>) -> Vec<usize> {
        let operator = self.program.operator_factories.len();
        let attach_scan = |demand: PageDemand<'_>| {
            let number = demand.scan_number.expect("a paged scan is never part of a delta join");
            let scan = Rc::get_mut(&mut self.program.scans[number]).expect("no instance exists yet");
            let target = PageTarget { operator, has_same_tie_order: demand.pattern.has_same_tie_order };
            scan.page.as_mut().expect("the demand made it a page").target = Some(target);
            number
        };
        demands.into_iter().map(attach_scan).collect()
    }
}

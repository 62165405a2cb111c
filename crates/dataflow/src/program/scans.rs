//! Compiles scans with their indexes, and the `TopK` operators that limit them.

use std::rc::Rc;
use std::sync::Arc;

use livejoin_data::{Comparison, DataType, Function};
use livejoin_sql::plan;
use livejoin_sql::{PagedScan, ScanRange};

use super::compiler::{Compiler, Relation, Scope};
use super::errors::build_is_error;
use super::shared_orders::compile_sort_column;
use super::{InputKind, StepKind};
use crate::Limits;
use crate::arrangement::{IndexDefinition, IndexKey};
use crate::operator::scan::{
    PageDefinition, RangeCondition, RowShare, ScanDefinition, find_gate, list_bounded_operands,
};
use crate::operator::sorted_rows::{RowOrder, SortColumn};
use crate::tuple::Scalar;

/// What the operators above the next compiled scan need of it.
#[derive(Clone, Copy, Default)]
pub(super) enum ScanDemand {
    #[default]
    AllRows,
    /// All rows, of which none is stored.
    Accumulation,
}

impl<'a> Compiler<'a> {
    /// Only a paged scan can have a `left` input, with whose rows it joins its own.
    ///
    /// A key that fails may equal that of any row. The other equalities of the scan then find the possible matches.
    /// Without such equalities, one row of error values stands for all rows.
    pub(super) fn compile_scan(
        &mut self,
        scan: &plan::Scan,
        scope: Scope<'a>,
        left: Option<Relation<'a>>,
    ) -> Relation<'a> {
        let fallible_keys: Vec<_> = scan.key.iter().map(|it| it.1.clone()).filter(|it| self.can_fail(it)).collect();
        // In the root scope, the key reads only parameters, so no row of another table decides whether it fails.
        let needs_fallback = !fallible_keys.is_empty() && left.is_none() && !scope.is_root();
        let fallback = needs_fallback.then(|| self.build_fallback_scan(scan, &fallible_keys)).flatten();
        let has_error_row = !fallible_keys.is_empty() && fallback.is_none();
        let mut relation = self.add_scan_steps(scan, scope, left, has_error_row);
        if let Some(fallback) = &fallback {
            let mut matches = self.add_scan_steps(fallback, scope, None, false);
            if relation.shape.is_single_row {
                let varying_columns = scan.columns.iter().filter(|it| !fallback.key.iter().any(|key| key.0 == it.0));
                let variables: Vec<_> = varying_columns.map(|(_, variable)| *variable).collect();
                matches = self.ensure_single_row(matches, &variables, Some("the key of a lookup has failed"));
            }
            relation.producers.extend(matches.producers);
        }
        let relation = self.describe_unreadable_values(relation, scan);
        if has_error_row {
            self.fallible_variables.extend(scan.columns.iter().map(|(_, variable)| *variable));
        }
        // A join's key fails like the comparison that it replaces, whose message quotes no value.
        let key_tests = fallible_keys.into_iter().map(|key| match fallback {
            Some(_) => {
                plan::Scalar::new_call(Function::Compare(Comparison::Equal), vec![key.clone(), key], DataType::Boolean)
            }
            None => plan::Scalar::new_not(plan::Scalar::new_is_null(key)),
        });
        let predicate = plan::Scalar::new_and(key_tests.chain(scan.filter.clone()).collect());
        let resolved = relation.resolve(&predicate);
        if self.can_fail(&predicate) { self.add_fallible_filter(relation, resolved) } else { relation }
    }

    /// Returns the scan that replaces `scan` for each binding in which one of its `fallible_keys` fails.
    fn build_fallback_scan(&self, scan: &plan::Scan, fallible_keys: &[plan::Scalar]) -> Option<plan::Scan> {
        let key = Some(scan.list_infallible_key(&|scalar| self.can_fail(scalar))).filter(|key| !key.is_empty())?;
        let gate = plan::Scalar::new_or(fallible_keys.iter().cloned().map(build_is_error).collect());
        let filter = plan::Scalar::new_and([gate].into_iter().chain(scan.filter.clone()).collect());
        Some(plan::Scan { key, filter: Some(filter), ..scan.clone() })
    }

    /// Adds the steps that yield the rows which the key of `scan` selects and its filter does not reject.
    ///
    /// An error value could lie in any range. So if the filter bounds a value that can fail, the rows in which it fails
    /// have a partial index and a step of their own.
    fn add_scan_steps(
        &mut self,
        scan: &plan::Scan,
        scope: Scope<'a>,
        left: Option<Relation<'a>>,
        has_error_row: bool,
    ) -> Relation<'a> {
        let left_width = left.as_ref().map(|left| left.shape.width);
        let mut relation = left.unwrap_or_else(|| self.create_relation(scope));
        let mut definition = self.define_scan(scan, &relation, left_width);
        relation.add_source(scan.columns.iter().copied());
        relation.shape.is_single_row = definition.index.key == IndexKey::Primary;

        let has_failed_bound = self.build_failed_bound_test(scan, &definition);
        definition.is_unbounded = has_failed_bound.is_some() && left_width.is_some();
        let mut failed_rows = None;
        if let Some(has_failed_bound) = has_failed_bound.filter(|_| left_width.is_none()) {
            let filter = definition.filter.take();
            let restrict_filter = |test| Some(Scalar::new_and(filter.iter().cloned().chain([test]).collect()));
            let index = IndexDefinition::new(
                definition.index.key.clone(),
                Some(has_failed_bound.clone()),
                RowOrder::default(),
                &self.program.output.limits,
            );
            failed_rows = Some(ScanDefinition {
                number: definition.number + 1,
                index: self.add_index(scan, index).1,
                filter: restrict_filter(has_failed_bound.clone()),
                range_condition: None,
                read_conditions: Vec::new(),
                page: None,
                share: RowShare::Failed,
                ..definition.clone()
            });
            definition.filter = restrict_filter(Scalar::new_not(has_failed_bound));
            definition.share = RowShare::Bounded;
        }
        definition.error_column_count = has_error_row.then(|| self.get_table(scan).columns.len());
        self.add_scan_step(&mut relation, definition);
        if let Some(definition) = failed_rows {
            let mut failed_rows = self.create_relation(scope);
            self.add_scan_step(&mut failed_rows, definition);
            relation.producers.extend(failed_rows.producers);
        }
        relation
    }

    /// Returns a predicate that is true if a value fails by which `definition` may skip a row, unless none can.
    fn build_failed_bound_test(&self, scan: &plan::Scan, definition: &ScanDefinition) -> Option<Scalar> {
        let filter = definition.filter.as_ref().filter(|_| definition.index.key != IndexKey::Primary)?;
        let unreadable_columns = self.list_unreadable_columns(scan);
        let is_unreadable = |column: u32| unreadable_columns.iter().any(|it| it.0 == column as usize);
        let mut tests = Vec::new();
        for operand in list_bounded_operands(filter) {
            let mut can_fail = operand.is_fallible();
            operand.visit_columns(&mut |location, _| can_fail |= is_unreadable(location.column));
            let is_sort_key = definition.index.get_order().0.iter().any(|column| column.value == *operand);
            let is_indexed = is_sort_key || operand.as_column().is_some() && definition.range_condition.is_some();
            let test = build_is_error(operand.clone());
            if can_fail && is_indexed && !tests.contains(&test) {
                tests.push(test);
            }
        }
        (!tests.is_empty()).then(|| Scalar::new_or(tests))
    }

    fn add_scan_step(&mut self, relation: &mut Relation<'a>, definition: ScanDefinition) {
        let step = self.add_step(relation, StepKind::Scan(definition.number), true);
        self.program.inputs[definition.input].readers.push((step, 0));
        self.program.scan_steps.push(step);
        self.program.scans.push(Rc::new(definition));
    }

    /// Defines the next scan of the program, whose key reads `left`.
    fn define_scan(&mut self, scan: &plan::Scan, left: &Relation<'a>, left_width: Option<usize>) -> ScanDefinition {
        let (index_key, key) = self.compile_key(scan, left);
        // The index and the filter see only the scanned row.
        let mut row = self.create_relation(left.scope);
        row.add_source(scan.columns.iter().copied());
        let is_primary = index_key == IndexKey::Primary;

        let demand = std::mem::take(&mut self.scan_demand);
        let range = scan.find_range().filter(|_| !is_primary && !self.is_paged(scan));
        let limits = &self.program.output.limits;
        let number = self.program.scans.len();
        let (index, page) = match self.page_demands.iter_mut().find(|it| std::ptr::eq(it.pattern.scan, scan)) {
            Some(demand) => {
                demand.scan_number = Some(number);
                let page = PageDefinition {
                    bounds: demand.bounds.clone(),
                    target: None,
                    dense_work_max: limits.dense_read_work_max,
                    merged_row_percent: limits.merged_row_percent,
                };
                (compile_page_index(index_key, &demand.pattern, &row, limits), Some(page))
            }
            None => (self.compile_unpaged_index(scan, index_key, range.as_ref()), None),
        };
        let (input, index) = self.add_index(scan, index);
        let unreadable_columns = self.list_unreadable_columns(scan);
        let mut filters_unreadable_values = false;
        if let Some(filter) = &scan.filter {
            filter.visit_columns(&mut |variable, _| {
                filters_unreadable_values |= unreadable_columns.iter().any(|column| column.1 == *variable);
            });
        }
        let filter = scan.filter.as_ref().map(|filter| row.resolve(filter));
        let ranged_filter = filter.as_ref().filter(|_| !is_primary && left_width.is_none());
        ScanDefinition {
            number,
            input,
            index,
            key,
            left_width,
            columns: scan.columns.iter().map(|(column, _)| *column).collect(),
            gate: filter.as_ref().and_then(find_gate),
            range_condition: ranged_filter.and_then(RangeCondition::from_filter),
            filter,
            filters_unreadable_values,
            is_unbounded: false,
            share: RowShare::All,
            error_column_count: None,
            read_conditions: range.iter().flat_map(|range| &range.conditions).map(|it| row.resolve(it)).collect(),
            page,
            are_rows_counted: !matches!(demand, ScanDemand::Accumulation),
        }
    }

    /// Returns the columns by which `scan` selects rows, and their values as expressions over `relation`.
    pub(super) fn compile_key(&self, scan: &plan::Scan, relation: &Relation<'_>) -> (IndexKey, Vec<Scalar>) {
        let mut key: Vec<_> = scan.key.iter().collect();
        let index_key = if self.is_primary_lookup(scan) {
            key.sort_by_key(|(column, _)| self.get_table(scan).primary_key.iter().position(|it| it == column));
            IndexKey::Primary
        } else {
            IndexKey::from_columns(key.iter().map(|(column, _)| *column).collect(), self.get_table(scan))
        };
        (index_key, key.into_iter().map(|(_, scalar)| relation.resolve(scalar)).collect())
    }

    pub(super) fn compile_unpaged_index(
        &self,
        scan: &plan::Scan,
        key: IndexKey,
        range: Option<&ScanRange>,
    ) -> IndexDefinition {
        let compile_range =
            |range: &ScanRange| compile_sort_column(range.column, self.plan.get_type(range.key.column), &range.key);
        let shared_order = self.shared_orders.find_order(scan, self.get_table(scan), range);
        let order = shared_order.unwrap_or_else(|| RowOrder(range.map(compile_range).into_iter().collect()));
        IndexDefinition::new(key, None, order, &self.program.output.limits)
    }

    /// Adds the input of `scan` to the program, with an index. Returns the input's number.
    pub(super) fn add_index(&mut self, scan: &plan::Scan, index: IndexDefinition) -> (usize, Arc<IndexDefinition>) {
        let (input, index) = (self.ensure_input(InputKind::from_scan(scan)), Arc::new(index));
        let order_columns = index.get_order().list_locations().into_iter().map(|location| location.column as usize);
        let columns = scan.columns.iter().map(|(column, _)| *column).chain(order_columns);
        self.program.inputs[input].layout.add_scan(columns, &index);
        (input, index)
    }

    pub(super) fn is_primary_lookup(&self, scan: &plan::Scan) -> bool {
        let primary_key = &self.get_table(scan).primary_key;
        scan.key.len() == primary_key.len() && scan.key.iter().all(|(column, _)| primary_key.contains(column))
    }
}

fn compile_page_index(
    key: IndexKey,
    pattern: &PagedScan<'_>,
    relation: &Relation<'_>,
    limits: &Limits,
) -> IndexDefinition {
    let conditions = pattern.list_index_conditions();
    let filter = (!conditions.is_empty()).then(|| relation.resolve(&plan::Scalar::new_and(conditions)));
    let order = pattern.order.iter().map(|(value, key)| SortColumn::new(relation.resolve(value), key));
    IndexDefinition::new(key, filter, RowOrder(order.collect()), limits)
}

//! Compiles scans with their indexes, and the `TopK` operators that limit them.

use std::rc::Rc;
use std::sync::Arc;

use livejoin_sql::plan::{self, Node, SortKey};
use livejoin_sql::{PagedScan, ScanRange};

use super::compiler::{Compiler, Relation, Scope};
use super::shared_orders::compile_sort_column;
use super::{InputKind, StepKind};
use crate::Limits;
use crate::arrangement::{IndexDefinition, IndexKey};
use crate::operator::scan::{PageDefinition, PageTarget, RangeCondition, ScanDefinition, find_gate};
use crate::operator::sorted_rows::{RowOrder, SortColumn};
use crate::operator::top_k::{TopK, TopKDefinition, WindowBounds};
use crate::tuple::Scalar;

/// What the operators above the next compiled scan need of it.
#[derive(Clone, Copy, Default)]
pub(super) enum ScanDemand {
    #[default]
    AllRows,
    /// All rows, of which none is stored.
    Accumulation,
}

/// Limits a scan to its first rows.
pub(super) struct PageDemand<'a> {
    pattern: PagedScan<'a>,
    bounds: WindowBounds,
    /// An index into the program's scans, once the scan is compiled.
    scan_number: Option<usize>,
}

impl<'a> Compiler<'a> {
    pub(super) fn is_paged(&self, scan: &plan::Scan) -> bool {
        self.page_demands.iter().any(|demand| std::ptr::eq(demand.pattern.scan, scan))
    }

    /// Only a paged scan can have a `left` input, with whose rows it joins its own.
    pub(super) fn compile_scan(
        &mut self,
        scan: &plan::Scan,
        scope: Scope<'a>,
        left: Option<Relation<'a>>,
    ) -> Relation<'a> {
        let left_width = left.as_ref().map(|left| left.shape.width);
        let mut relation = left.unwrap_or_else(|| self.create_relation(scope));
        let (index_key, key) = self.compile_key(scan, &relation);
        // The index and the filter see only the scanned row.
        let mut row = self.create_relation(scope);
        row.add_source(scan.columns.iter().copied());
        let is_primary = index_key == IndexKey::Primary;
        relation.add_source(scan.columns.iter().copied());
        relation.shape.is_single_row = is_primary;

        let demand = std::mem::take(&mut self.scan_demand);
        let are_rows_counted = !matches!(demand, ScanDemand::Accumulation);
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
                };
                (compile_page_index(index_key, &demand.pattern, &row, limits), Some(page))
            }
            None => (self.compile_unpaged_index(scan, index_key, range.as_ref()), None),
        };
        let (input, index) = self.add_index(scan, index);
        let step = self.add_step(&mut relation, StepKind::Scan(number), true);
        self.program.inputs[input].readers.push((step, 0));
        self.program.scan_steps.push(step);

        let predicate = scan.filter.as_ref().map(|filter| row.resolve(filter));
        let range_condition =
            predicate.as_ref().filter(|_| !is_primary && left_width.is_none()).and_then(RangeCondition::from_filter);
        let gate = predicate.as_ref().and_then(find_gate);
        let filter = predicate.map(|predicate| self.create_filter(predicate));
        let error_filter = scan.filter.as_ref().filter(|filter| page.is_some() && filter.is_fallible());
        let error_filter = error_filter.map(|filter| self.create_filter(relation.resolve(filter)));
        let columns = scan.columns.iter().map(|(column, _)| *column).collect();
        let definition = ScanDefinition {
            number,
            input,
            index,
            key,
            left_width,
            columns,
            filter,
            gate,
            range_condition,
            read_conditions: range.iter().flat_map(|range| &range.conditions).map(|it| row.resolve(it)).collect(),
            page,
            are_rows_counted,
        };
        self.program.scans.push(Rc::new(definition));
        match error_filter {
            Some(filter) => self.add_operator(relation, filter),
            None => relation,
        }
    }

    pub(super) fn compile_top_k(
        &mut self,
        node: &'a Node,
        input: &'a Node,
        order: &[SortKey],
        [limit, offset]: [&Option<plan::Scalar>; 2],
        scope: Scope<'a>,
    ) -> Relation<'a> {
        let bindings = self.create_relation(scope);
        let [limit, offset] = [limit, offset].map(|bound| bound.as_ref().map(|it| bindings.resolve(it)));
        let bounds = WindowBounds { limit, offset };
        let patterns = node.list_paged_scans(self.plan);
        let is_exact = matches!(input.operator, plan::Operator::Scan(_))
            // Before an offset, a row on which the filter fails would take an index without being emitted.
            && patterns.first().is_some_and(|pattern| {
                bounds.offset.is_none() || !pattern.scan.filter.as_ref().is_some_and(plan::Scalar::is_fallible)
            });
        let (input, demands) = self.compile_paged_input(input, patterns, &bounds, scope);
        if is_exact {
            return input;
        }
        let paged_scans = self.attach_pages(demands);
        let order = self.compile_order(order, &input);
        self.add_operator(input, TopK::new(TopKDefinition { order, bounds, paged_scans }))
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
        let input = self.compile_node(input, scope);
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
    pub(super) fn add_index(&mut self, scan: &plan::Scan, mut index: IndexDefinition) -> (usize, Arc<IndexDefinition>) {
        if self.get_table(scan).has_unreadable_values {
            index.add_unreadable_index(&self.program.output.limits);
        }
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

//! Translates a [`Plan`] to a [`Program`], and resolves each variable to its location in a tuple or binding.

use std::rc::Rc;

use livejoin_data::{Accumulator, DataType, ExprKind, Schema, Table};
use livejoin_sql::Query;
use livejoin_sql::plan::{self, JoinKind, Node, Plan, SortKey, Variable};
use livejoin_sql::{JoinKey, KeyedJoin};
use rustc_hash::FxHashMap;

use super::scans::{PageDemand, ScanDemand};
use super::{InputKind, Program, ProgramInput, SharedOrders, Step, StepId, StepKind};
use crate::Limits;
use crate::arrangement::Layout;
use crate::bindings::{ROOT_SCOPE, ScopeId};
use crate::hash::KeyedHasher;
use crate::operator::Operator;
use crate::operator::aggregate::AggregateDefinition;
use crate::operator::filter::Filter;
use crate::operator::join::{Join, Shape};
use crate::operator::join_keys::JoinKeys;
use crate::operator::max_one_row::MaxOneRow;
use crate::operator::project::Project;
use crate::operator::reduce::{Reduce, ReduceDefinition};
use crate::operator::sorted_rows::{RowOrder, SortColumn};
use crate::operator::values::Values;
use crate::operator::view_result::OutputDefinition;
use crate::tuple::{Location, Scalar};

pub(crate) fn compile_program(
    query: &Query,
    schema: &Schema,
    shared_orders: &SharedOrders,
    limits: Limits,
    hasher: KeyedHasher,
) -> Program {
    let plan = &query.plan;
    let is_ordered = plan.order.is_some();
    let program = Program {
        steps: Vec::new(),
        inputs: Vec::new(),
        stateful_steps: vec![Vec::new()],
        scans: Vec::new(),
        scan_steps: Vec::new(),
        delta_joins: Vec::new(),
        joins: Vec::new(),
        operator_factories: Vec::new(),
        clock: None,
        has_parameters: !plan.parameters.is_empty(),
        may_fail_on_excluded_rows: plan.may_fail_on_excluded_rows,
        may_read_foreign_rows: plan.may_read_foreign_rows,
        is_guard: Default::default(),
        processed_row_count: Default::default(),
        output: OutputDefinition {
            columns: Vec::new(),
            order: RowOrder::default(),
            is_ordered,
            signature_hash: query.signature_hash,
            limits,
            hasher,
        },
    };
    let mut compiler =
        Compiler { plan, schema, shared_orders, program, scan_demand: ScanDemand::AllRows, page_demands: Vec::new() };
    let root = compiler.compile_node(&plan.root, Scope { id: ROOT_SCOPE, variables: &plan.parameters });
    compiler.connect(&root, compiler.program.steps.len());
    compiler.program.output.columns = plan.output.iter().map(|&variable| root.locate(variable)).collect();
    compiler.program.output.order = compiler.compile_order(plan.order.as_deref().unwrap_or_default(), &root);
    compiler.program
}

/// Returns whether `node` stores no rows: it has only scans, filters, maps and unions.
fn is_mapped_scan(node: &Node) -> bool {
    match &node.operator {
        plan::Operator::Filter { input, .. }
        | plan::Operator::Map { input, .. }
        | plan::Operator::CompareTime { input, .. } => is_mapped_scan(input),
        plan::Operator::UnionAll { branches, .. } => branches.iter().all(|(branch, _)| is_mapped_scan(branch)),
        operator => matches!(operator, plan::Operator::Scan(_)),
    }
}

/// Returns whether `node` aggregates or limits its input. Such a node never reads the previous rows of a recursion.
fn is_summary(node: &Node) -> bool {
    match &node.operator {
        plan::Operator::Filter { input, .. } | plan::Operator::Map { input, .. } => is_summary(input),
        plan::Operator::Reduce { .. } | plan::Operator::TopK { .. } | plan::Operator::MaxOneRow { .. } => true,
        _ => false,
    }
}

/// Returns whether `aggregate` stores none of its inputs.
fn is_accumulated(aggregate: &plan::Aggregate) -> bool {
    let data_type = aggregate.argument.as_ref().map_or(&DataType::Boolean, |argument| &argument.data_type);
    !aggregate.is_distinct && Accumulator::new(&aggregate.function, data_type).is_some()
}

pub(super) struct Compiler<'a> {
    pub plan: &'a Plan,
    schema: &'a Schema,
    pub shared_orders: &'a SharedOrders,
    pub program: Program,
    /// Set by an operator directly before it compiles an input whose leftmost node is a scan.
    pub scan_demand: ScanDemand,
    /// The paged scans of the enclosing `TopK` operators.
    pub page_demands: Vec<PageDemand<'a>>,
}

#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    id: ScopeId,
    /// The values of a binding, in order.
    variables: &'a [Variable],
}

/// The output of a compiled subplan.
pub(super) struct Relation<'a> {
    pub scope: Scope<'a>,
    first_step: StepId,
    /// The steps whose consumer is not connected yet.
    pub producers: Vec<StepId>,
    pub shape: Shape,
    locations: FxHashMap<Variable, Location>,
}

impl Relation<'_> {
    pub fn locate(&self, variable: Variable) -> Location {
        self.locations.get(&variable).copied().unwrap_or_else(|| {
            let column = self.scope.variables.iter().position(|&bound| bound == variable);
            Location { source: Location::BINDING_SOURCE, column: column.expect("a variable is defined") as u32 }
        })
    }

    pub fn resolve(&self, scalar: &plan::Scalar) -> Scalar {
        scalar.map_columns(&mut |&variable| self.locate(variable))
    }

    /// Appends a source that holds each variable at the given column.
    pub fn add_source(&mut self, columns: impl IntoIterator<Item = (usize, Variable)>) {
        let source = self.shape.width as u32;
        let locate = |(column, variable): (usize, Variable)| (variable, Location { source, column: column as u32 });
        self.locations.extend(columns.into_iter().map(locate));
        self.shape.width += 1;
    }

    /// Replaces the tuple with one source that holds `variables`.
    pub fn replace_sources(&mut self, variables: impl IntoIterator<Item = Variable>, is_single_row: bool) {
        self.locations.clear();
        self.shape = Shape { width: 0, is_single_row };
        self.add_source(variables.into_iter().enumerate());
    }
}

impl<'a> Compiler<'a> {
    pub fn compile_node(&mut self, node: &'a Node, scope: Scope<'a>) -> Relation<'a> {
        match &node.operator {
            plan::Operator::Scan(scan) => self.compile_scan(scan, scope, None),
            plan::Operator::SingleRow => self.add_operator(self.create_relation(scope), Values::SingleRow),
            plan::Operator::Elements { array, output } => {
                let mut relation = self.create_relation(scope);
                let values = Values::Elements(Rc::new(relation.resolve(array)));
                relation.replace_sources([*output], false);
                self.add_operator(relation, values)
            }
            plan::Operator::Filter { input, predicate } => {
                let input = self.compile_keyed_join(node, scope).unwrap_or_else(|| self.compile_node(input, scope));
                let filter = self.create_filter(input.resolve(predicate));
                self.add_operator(input, filter)
            }
            plan::Operator::Map { input, columns } => self.compile_map(input, columns, scope),
            plan::Operator::Join { kind, left, right } => self.compile_join(*kind, left, right, scope),
            plan::Operator::Reduce { input, group_key, aggregates } => {
                self.compile_reduce(input, group_key, aggregates, scope)
            }
            plan::Operator::TopK { input, order, limit, offset } => {
                self.compile_top_k(node, input, order, [limit, offset], scope)
            }
            plan::Operator::UnionAll { branches, outputs } => self.compile_union(branches, outputs, scope),
            plan::Operator::TimeWindow { bounds } => self.compile_time_window(bounds, scope),
            plan::Operator::CompareTime { input, comparison } => self.compile_time_comparison(input, comparison, scope),
            plan::Operator::MaxOneRow { input } => {
                let input = self.compile_node(input, scope);
                self.ensure_single_row(input)
            }
            plan::Operator::Window { input, window } => self.compile_window(node, input, window, scope),
            plan::Operator::Recursion(recursion) => self.compile_recursion(node, recursion, scope),
            plan::Operator::PreviousRows { .. } => self.compile_previous_rows(node, scope),
        }
    }

    pub fn get_table(&self, scan: &plan::Scan) -> &'a Table {
        self.schema.get_table(scan.table).expect("a scanned table exists")
    }

    pub fn create_filter(&self, predicate: Scalar) -> Filter {
        Filter { predicate: Rc::new(predicate), keeps_undecided_rows: self.may_read_foreign_unreadable_values() }
    }

    pub fn may_read_foreign_unreadable_values(&self) -> bool {
        let has_unreadable_values = |scan: &plan::Scan| {
            self.schema.get_table(scan.get_source_table()).is_some_and(|table| table.has_unreadable_values)
        };
        self.plan.may_read_foreign_rows && self.plan.list_scans().into_iter().any(has_unreadable_values)
    }

    fn compile_map(&mut self, input: &'a Node, columns: &[(Variable, plan::Scalar)], scope: Scope<'a>) -> Relation<'a> {
        let mut relation = self.compile_node(input, scope);
        let (mut variables, mut scalars) = (Vec::new(), Vec::new());
        for (variable, scalar) in columns {
            let scalar = relation.resolve(scalar);
            match scalar.kind {
                // A value of the binding is copied, since it must outlive this scope.
                ExprKind::Column(location) if !location.is_in_binding() => {
                    relation.locations.insert(*variable, location);
                }
                _ => {
                    variables.push(*variable);
                    scalars.push(scalar);
                }
            }
        }
        if scalars.is_empty() {
            return relation;
        }
        relation.add_source(variables.into_iter().enumerate());
        self.add_operator(relation, Project { columns: scalars.into(), union_branch: None })
    }

    fn compile_join(&mut self, kind: JoinKind, left: &'a Node, right_node: &'a Node, scope: Scope<'a>) -> Relation<'a> {
        let left = self.compile_left_side(left, scope);
        if let plan::Operator::Scan(scan) = &right_node.operator
            && self.is_paged(scan)
        {
            return self.compile_scan(scan, scope, Some(left));
        }
        if let Some(pattern) = self.match_lookup(right_node) {
            return self.compile_delta_join(kind, left, right_node, pattern);
        }
        self.compile_general_join(kind, left, right_node, &[])
    }

    /// An uncorrelated scalar subquery at the start of a correlated one gets its own scope, which all outer rows share.
    fn compile_left_side(&mut self, node: &'a Node, scope: Scope<'a>) -> Relation<'a> {
        let is_correlated = |variables: &[Variable]| variables.iter().any(|it| !self.plan.parameters.contains(it));
        let is_shared = node.has_at_most_one_row
            && is_summary(node)
            && is_correlated(scope.variables)
            && !is_correlated(&node.bindings)
            && !node.list_scans().into_iter().any(|scan| self.is_paged(scan));
        if !is_shared {
            return self.compile_node(node, scope);
        }
        let single_row = self.add_operator(self.create_relation(scope), Values::SingleRow);
        self.compile_general_join(JoinKind::Inner, single_row, node, &[])
    }

    /// Compiles the input of `filter` as a join that is indexed by the filter's equalities, if it has that form.
    fn compile_keyed_join(&mut self, filter: &'a Node, scope: Scope<'a>) -> Option<Relation<'a>> {
        // A page must stay in the scope of the operator that limits it.
        let is_movable = |join: &KeyedJoin<'_>| !join.right.list_scans().into_iter().any(|scan| self.is_paged(scan));
        let KeyedJoin { left, right, keys } = filter.find_keyed_join().filter(is_movable)?;
        let left = match left {
            Some(left) => self.compile_node(left, scope),
            None => self.add_operator(self.create_relation(scope), Values::SingleRow),
        };
        Some(self.compile_general_join(JoinKind::Inner, left, right, &keys))
    }

    fn compile_general_join(
        &mut self,
        kind: JoinKind,
        mut left: Relation<'a>,
        right_node: &'a Node,
        keys: &[JoinKey],
    ) -> Relation<'a> {
        let scope = left.scope;
        let right_scope = Scope { id: self.program.stateful_steps.len(), variables: &right_node.bindings };
        let join_index = right_scope.id - 1;
        self.program.stateful_steps.push(Vec::new());
        let demand_step = self.add_step(&mut left, StepKind::JoinDemand(join_index), false);

        let mut right = self.compile_node(right_node, right_scope);
        if right_node.has_at_most_one_row {
            right = self.ensure_single_row(right);
        }
        let right_step = self.add_step(&mut right, StepKind::JoinRight(join_index), true);
        self.program.steps[right_step].output_scope = scope.id;
        let left_step = self.add_step(&mut left, StepKind::JoinLeft(join_index), true);
        self.program.steps[left_step].first_awaited_step = demand_step + 1;
        left.producers.push(right_step);

        let binding_locations = right_scope.variables.iter().map(|&variable| left.locate(variable)).collect();
        let is_left_join = kind == JoinKind::Left;
        let mut join =
            Join::new((scope.id, left.shape), (right_scope.id, right.shape), is_left_join, binding_locations);
        if !keys.is_empty() && !right.shape.is_single_row {
            let left_columns = keys.iter().map(|key| left.locate(key.left)).collect();
            let right_columns = keys.iter().map(|key| right.locate(key.right)).collect();
            join.keys = Some(Box::new(JoinKeys::new(left_columns, right_columns)));
        }
        // The joins inside the right side have higher numbers, and were added first.
        let later_count = self.program.stateful_steps.len() - 1 - right_scope.id;
        self.program.joins.insert(self.program.joins.len() - later_count, join);

        for (variable, Location { source, column }) in right.locations {
            left.locations.insert(variable, Location { source: source + left.shape.width as u32, column });
        }
        left.shape.width += right.shape.width;
        left.shape.is_single_row &= right.shape.is_single_row;
        left
    }

    fn compile_reduce(
        &mut self,
        input: &'a Node,
        group_key: &[Variable],
        aggregates: &[plan::Aggregate],
        scope: Scope<'a>,
    ) -> Relation<'a> {
        let is_accumulation = is_mapped_scan(input) && aggregates.iter().all(is_accumulated);
        if is_accumulation {
            self.scan_demand = ScanDemand::Accumulation;
        }
        let mut relation = self.compile_node(input, scope);
        let reduce = Reduce::new(ReduceDefinition {
            group_key: group_key.iter().map(|&variable| relation.locate(variable)).collect(),
            aggregates: aggregates.iter().map(|aggregate| self.compile_aggregate(aggregate, &relation)).collect(),
            are_groups_counted: is_accumulation,
        });
        let outputs = group_key.iter().copied().chain(aggregates.iter().map(|aggregate| aggregate.output));
        relation.replace_sources(outputs, group_key.is_empty());
        self.add_operator(relation, reduce)
    }

    pub fn compile_aggregate(&self, aggregate: &plan::Aggregate, input: &Relation<'_>) -> AggregateDefinition {
        AggregateDefinition {
            function: aggregate.function.clone(),
            argument: aggregate.argument.as_ref().map(|argument| input.resolve(argument)),
            collation: aggregate.collation,
            is_distinct: aggregate.is_distinct,
            filter: aggregate.filter.as_ref().map(|filter| input.resolve(filter)),
            order: self.compile_order(&aggregate.order, input),
        }
    }

    /// The branches all feed the consumer's queue, so the union itself needs no operator.
    fn compile_union(
        &mut self,
        branches: &'a [(Node, Vec<Variable>)],
        outputs: &[Variable],
        scope: Scope<'a>,
    ) -> Relation<'a> {
        let mut union = self.create_relation(scope);
        union.replace_sources(outputs.iter().copied(), false);
        let scan_demand = self.scan_demand;
        for ((branch, variables), branch_number) in branches.iter().zip(0..) {
            self.scan_demand = scan_demand;
            let branch = self.compile_node(branch, scope);
            let columns = variables.iter().map(|&variable| Scalar {
                kind: ExprKind::Column(branch.locate(variable)),
                data_type: self.plan.get_type(variable).clone(),
            });
            let project = Project { columns: columns.collect(), union_branch: Some(branch_number) };
            union.producers.extend(self.add_operator(branch, project).producers);
        }
        union
    }

    pub fn compile_order(&self, keys: &[SortKey], relation: &Relation<'_>) -> RowOrder {
        // A value of the binding is the same in all rows.
        let keys = keys.iter().filter(|key| !relation.locate(key.column).is_in_binding());
        let compile_key = |key: &SortKey| {
            SortColumn::new(
                Scalar::new_column(relation.locate(key.column), self.plan.get_type(key.column).clone()),
                key,
            )
        };
        RowOrder(keys.map(compile_key).collect())
    }

    /// The planner's guarantee of at most one row holds at versions, whereas [`Shape`]'s also holds between them.
    fn ensure_single_row(&mut self, mut relation: Relation<'a>) -> Relation<'a> {
        if std::mem::replace(&mut relation.shape.is_single_row, true) {
            return relation;
        }
        let operator = MaxOneRow::new(relation.shape.width);
        self.add_operator(relation, operator)
    }

    pub fn ensure_input(&mut self, kind: InputKind) -> usize {
        let inputs = &mut self.program.inputs;
        inputs.iter().position(|input| input.kind == kind).unwrap_or_else(|| {
            let table = self.schema.get_table(kind.table).expect("a scanned table exists").clone();
            inputs.push(ProgramInput { kind, table, layout: Layout::default(), readers: Vec::new() });
            inputs.len() - 1
        })
    }

    pub fn create_relation(&self, scope: Scope<'a>) -> Relation<'a> {
        let (first_step, shape) = (self.program.steps.len(), Shape { width: 0, is_single_row: true });
        Relation { scope, first_step, producers: Vec::new(), shape, locations: FxHashMap::default() }
    }

    pub fn add_operator(
        &mut self,
        mut relation: Relation<'a>,
        operator: impl Operator + Clone + 'static,
    ) -> Relation<'a> {
        self.add_step(&mut relation, StepKind::Operator(self.program.operator_factories.len()), operator.has_state());
        self.program.operator_factories.push(Box::new(move || Box::new(operator.clone())));
        relation
    }

    /// Appends a step that consumes `relation` and becomes its producer.
    pub fn add_step(&mut self, relation: &mut Relation<'_>, kind: StepKind, has_state: bool) -> StepId {
        let (step, scope) = (self.program.steps.len(), relation.scope.id);
        self.connect(relation, step);
        relation.producers = vec![step];
        let first_awaited_step = relation.first_step;
        self.program.steps.push(Step {
            kind,
            input_scope: scope,
            output_scope: scope,
            consumer: 0,
            feedback_consumer: None,
            first_awaited_step,
        });
        self.program.stateful_steps[scope].extend(has_state.then_some(step));
        step
    }

    fn connect(&mut self, relation: &Relation<'_>, consumer: StepId) {
        relation.producers.iter().for_each(|&producer| self.program.steps[producer].consumer = consumer);
    }
}

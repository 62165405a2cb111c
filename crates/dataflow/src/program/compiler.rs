//! Translates a [`Plan`] to a [`Program`], and resolves each variable to its location in a tuple or binding.

use std::rc::Rc;

use livejoin_data::{ExprKind, Schema, Table};
use livejoin_sql::Query;
use livejoin_sql::plan::{self, JoinKind, Node, Plan, SortKey, Variable};
use livejoin_sql::{JoinKey, KeyedJoin};
use rustc_hash::{FxHashMap, FxHashSet};

use super::limits::PageDemand;
use super::scans::ScanDemand;
use super::{InputKind, Program, ProgramInput, SharedOrders, Step, StepId, StepKind};
use crate::Limits;
use crate::arrangement::Layout;
use crate::bindings::{ROOT_SCOPE, ScopeId};
use crate::hash::KeyedHasher;
use crate::operator::Operator;
use crate::operator::errors::{RaisePolicyError, RowErrors};
use crate::operator::filter::Filter;
use crate::operator::join::{Join, Shape};
use crate::operator::join_keys::JoinKeys;
use crate::operator::project::Project;
use crate::operator::sorted_rows::{RowOrder, SortColumn};
use crate::operator::top_k::WindowBounds;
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
    let mut fallible_previous_columns = FxHashSet::default();
    loop {
        let mut compiler = Compiler {
            plan,
            schema,
            shared_orders,
            program: create_empty_program(query, limits, hasher),
            scan_demand: ScanDemand::AllRows,
            page_demands: Vec::new(),
            fallible_variables: fallible_previous_columns.clone(),
            is_filtered_later: false,
            fallible_previous_columns: fallible_previous_columns.clone(),
            view_bounds: Vec::new(),
        };
        compiler.compile_root();
        if compiler.fallible_previous_columns == fallible_previous_columns {
            let shapes = super::shapes::ShapePrograms::new(query, schema, limits, hasher);
            return Program { shapes, ..compiler.program };
        }
        fallible_previous_columns = compiler.fallible_previous_columns;
    }
}

fn create_empty_program(query: &Query, limits: Limits, hasher: KeyedHasher) -> Program {
    let plan = &query.plan;
    let is_ordered = plan.order.is_some();
    Program {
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
        is_guard: Default::default(),
        processed_row_count: Default::default(),
        shapes: None,
        output: OutputDefinition {
            columns: Vec::new(),
            order: RowOrder::default(),
            is_ordered,
            signature_hash: query.signature_hash,
            limits,
            hasher,
        },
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

pub(super) struct Compiler<'a> {
    pub plan: &'a Plan,
    pub schema: &'a Schema,
    pub shared_orders: &'a SharedOrders,
    pub program: Program,
    /// Set by an operator directly before it compiles an input whose leftmost node is a scan.
    pub scan_demand: ScanDemand,
    /// The paged scans of the enclosing `TopK` operators.
    pub page_demands: Vec<PageDemand<'a>>,
    /// The variables that can be error values.
    pub fallible_variables: FxHashSet<Variable>,
    /// Whether an operator above the current node can drop an undecided row.
    pub is_filtered_later: bool,
    /// The inputs of recursive terms that can be error values. Compilation repeats until it finds no further one.
    pub fallible_previous_columns: FxHashSet<Variable>,
    /// The limits and offsets that read only parameters, resolved in the root scope.
    pub view_bounds: Vec<WindowBounds>,
}

#[derive(Clone, Copy)]
pub(super) struct Scope<'a> {
    id: ScopeId,
    /// The values of a binding, in order.
    variables: &'a [Variable],
}

impl Scope<'_> {
    pub fn is_root(self) -> bool {
        self.id == ROOT_SCOPE
    }
}

/// The output of a compiled subplan.
pub(super) struct Relation<'a> {
    pub scope: Scope<'a>,
    first_step: StepId,
    /// The steps whose consumer is not connected yet.
    pub producers: Vec<StepId>,
    pub shape: Shape,
    pub locations: FxHashMap<Variable, Location>,
    pub row_errors: RowErrors,
    /// Whether an undecided row can make other rows wrong, as it shifts their ranks. They then never take its place.
    pub has_dependent_rows: bool,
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
        self.row_errors.0.clear();
        self.shape = Shape { width: 0, is_single_row };
        self.add_source(variables.into_iter().enumerate());
    }
}

impl<'a> Compiler<'a> {
    pub fn get_root_scope(&self) -> Scope<'a> {
        Scope { id: ROOT_SCOPE, variables: &self.plan.parameters }
    }

    fn compile_root(&mut self) {
        let (plan, scope) = (self.plan, self.get_root_scope());
        for scan in plan.list_scans() {
            self.fallible_variables.extend(self.list_unreadable_columns(scan).into_iter().map(|column| column.1));
        }
        let root = self.compile_node(&plan.root, scope);
        let mut root = self.raise_errors(root);
        for node in &plan.policy_checks {
            let check = self.compile_node(node, scope);
            let operator = RaisePolicyError(check.row_errors.clone());
            root.producers.extend(self.add_operator(check, operator).producers);
        }
        for bounds in std::mem::take(&mut self.view_bounds) {
            let check = self.add_operator(self.create_relation(scope), Values::CheckBounds(Rc::new(bounds)));
            root.producers.extend(check.producers);
        }
        self.connect(&root, self.program.steps.len());
        self.program.output.columns = plan.output.iter().map(|&variable| root.locate(variable)).collect();
        self.program.output.order = self.compile_order(plan.order.as_deref().unwrap_or_default(), &root);
    }

    pub fn compile_node(&mut self, node: &'a Node, scope: Scope<'a>) -> Relation<'a> {
        match &node.operator {
            plan::Operator::Scan(scan) => self.compile_scan(scan, scope, None),
            plan::Operator::SingleRow => self.add_operator(self.create_relation(scope), Values::SingleRow),
            plan::Operator::Elements { array, output } => {
                let mut relation = self.create_relation(scope);
                let values = Values::Elements(Rc::new(relation.resolve(array)));
                relation.replace_sources([*output], false);
                if array.get_list_operands().iter().any(|operand| self.can_fail(operand)) {
                    self.fallible_variables.insert(*output);
                    relation.row_errors.0.push(Location { source: 0, column: 1 });
                }
                self.add_operator(relation, values)
            }
            plan::Operator::Unnest(unnest) => self.compile_unnest(unnest, scope),
            plan::Operator::Filter { input, predicate } => self.compile_filter(node, input, predicate, scope),
            plan::Operator::Map { input, columns } => self.compile_map(input, columns, scope),
            plan::Operator::Join { kind, left, right } => self.compile_join(*kind, left, right, scope),
            plan::Operator::Reduce { input, group_key, aggregates } => {
                self.compile_reduce(input, group_key, aggregates, scope)
            }
            plan::Operator::TopK { .. } => self.compile_top_k(node, scope),
            plan::Operator::UnionAll { branches, outputs } => self.compile_union(branches, outputs, scope),
            plan::Operator::TimeWindow { bounds } => self.compile_time_window(bounds, scope),
            plan::Operator::CompareTime { input, comparison } => self.compile_time_comparison(input, comparison, scope),
            plan::Operator::MaxOneRow { input } => {
                let input = self.compile_node(input, scope);
                let error = "more than one row returned by a subquery used as an expression";
                self.ensure_single_row(input, &node.columns, Some(error))
            }
            plan::Operator::Window { input, window } => self.compile_window(node, input, window, scope),
            plan::Operator::Recursion(recursion) => self.compile_recursion(node, recursion, scope),
            plan::Operator::PreviousRows { .. } => self.compile_previous_rows(node, scope),
        }
    }

    pub fn get_table(&self, scan: &plan::Scan) -> &'a Table {
        self.schema.get_table(scan.table).expect("a scanned table exists")
    }

    fn compile_unnest(&mut self, unnest: &plan::Unnest, scope: Scope<'a>) -> Relation<'a> {
        let mut relation = self.create_relation(scope);
        let (arrays, outputs) = (unnest.list_arrays(), unnest.list_outputs());
        let values = Values::Unnest(arrays.iter().map(|array| relation.resolve(array)).collect());
        relation.replace_sources(outputs.iter().copied(), false);
        if arrays.iter().any(|array| self.can_fail(array)) {
            relation.row_errors.0.push(Location { source: 0, column: outputs.len() as u32 });
            self.fallible_variables.extend(outputs);
        }
        self.add_operator(relation, values)
    }

    fn compile_filter(
        &mut self,
        node: &'a Node,
        input: &'a Node,
        predicate: &plan::Scalar,
        scope: Scope<'a>,
    ) -> Relation<'a> {
        let is_filtered_later = std::mem::replace(&mut self.is_filtered_later, true);
        let input = self.compile_keyed_join(node, scope).unwrap_or_else(|| self.compile_node(input, scope));
        self.is_filtered_later = is_filtered_later;
        let resolved = input.resolve(predicate);
        match self.can_fail(predicate) {
            true => self.add_fallible_filter(input, resolved),
            false => self.add_operator(input, Filter { predicate: Rc::new(resolved) }),
        }
    }

    fn compile_map(&mut self, input: &'a Node, columns: &[(Variable, plan::Scalar)], scope: Scope<'a>) -> Relation<'a> {
        let mut relation = self.compile_node(input, scope);
        let (mut variables, mut scalars) = (Vec::new(), Vec::new());
        for (variable, scalar) in columns {
            self.define_variable(*variable, scalar);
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
        let is_filtered_later = self.is_filtered_later;
        self.is_filtered_later |= kind == JoinKind::Inner && !right_node.is_never_empty();
        let left = self.compile_left_side(left, scope);
        self.is_filtered_later = is_filtered_later;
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

        let mut right = self.compile_right_side(kind, right_node, right_scope);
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

        let left_width = left.shape.width as u32;
        let shift_location = |location: Location| Location { source: location.source + left_width, ..location };
        left.locations.extend(right.locations.into_iter().map(|(variable, it)| (variable, shift_location(it))));
        left.row_errors.0.extend(right.row_errors.0.into_iter().map(shift_location));
        left.has_dependent_rows |= right.has_dependent_rows && !right.shape.is_single_row;
        left.shape.width += right.shape.width;
        left.shape.is_single_row &= right.shape.is_single_row;
        left
    }

    /// An undecided match of an outer join also stands for the row of NULLs. If it is the only possible match, the joined
    /// row exists either way, and only its right columns are errors.
    fn compile_right_side(&mut self, kind: JoinKind, node: &'a Node, scope: Scope<'a>) -> Relation<'a> {
        let mut right = self.compile_input(node, scope, kind == JoinKind::Inner && self.is_filtered_later);
        if node.has_at_most_one_row {
            let mut kept_columns = node.list_fixed_variables(&|scalar| self.can_fail(scalar));
            kept_columns.retain(|column| !self.fallible_variables.contains(column));
            let columns: Vec<_> = node.columns.iter().copied().filter(|it| !kept_columns.contains(it)).collect();
            right = self.ensure_single_row(right, &columns, None);
        }
        if kind == JoinKind::Left && (right.shape.is_single_row || self.is_filtered_later) {
            right = self.spread_errors(right, &node.columns, &[]);
            if right.shape.is_single_row {
                right.row_errors.0.clear();
            }
        }
        right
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
            for (output, variable) in outputs.iter().zip(variables) {
                self.fallible_variables.extend(self.fallible_variables.contains(variable).then_some(*output));
            }
            let columns = variables.iter().map(|&variable| Scalar {
                kind: ExprKind::Column(branch.locate(variable)),
                data_type: self.plan.get_type(variable).clone(),
            });
            let row_error = (!branch.row_errors.is_empty()).then(|| branch.row_errors.build_error());
            union.has_dependent_rows |= branch.has_dependent_rows;
            if row_error.is_some() {
                union.row_errors.0 = vec![Location { source: 0, column: outputs.len() as u32 }];
            }
            let project = Project { columns: columns.chain(row_error).collect(), union_branch: Some(branch_number) };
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

    pub fn ensure_input(&mut self, kind: InputKind) -> usize {
        let inputs = &mut self.program.inputs;
        inputs.iter().position(|input| input.kind == kind).unwrap_or_else(|| {
            inputs.push(ProgramInput { kind, layout: Layout::default(), readers: Vec::new() });
            inputs.len() - 1
        })
    }

    pub fn create_relation(&self, scope: Scope<'a>) -> Relation<'a> {
        let (first_step, shape) = (self.program.steps.len(), Shape { width: 0, is_single_row: true });
        Relation {
            scope,
            first_step,
            producers: Vec::new(),
            shape,
            locations: FxHashMap::default(),
            row_errors: RowErrors::default(),
            has_dependent_rows: false,
        }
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

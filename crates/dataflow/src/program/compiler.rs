//! Translates a [`Plan`] to a [`Program`], and resolves each variable to its location in a tuple or binding.

use std::rc::Rc;

use livejoin_data::{ExprKind, Schema, SortOrder, Table};
use livejoin_sql::plan::{self, JoinKind, Node, Plan, SortKey, Variable};
use rustc_hash::FxHashMap;

use super::{InputKind, Program, ProgramInput, Step, StepId, StepKind};
use crate::Limits;
use crate::arrangement::{IndexKey, Layout};
use crate::bindings::{ROOT_SCOPE, ScopeId};
use crate::hash::KeyedHasher;
use crate::operator::Operator;
use crate::operator::aggregate::AggregateDefinition;
use crate::operator::filter::Filter;
use crate::operator::join::{Join, Shape};
use crate::operator::max_one_row::MaxOneRow;
use crate::operator::project::Project;
use crate::operator::range_condition::RangeCondition;
use crate::operator::reduce::{Reduce, ReduceDefinition};
use crate::operator::scan::ScanDefinition;
use crate::operator::sorted_rows::{RowOrder, SortColumn};
use crate::operator::top_k::{TopK, TopKDefinition};
use crate::operator::values::Values;
use crate::operator::view_result::OutputDefinition;
use crate::operator::window::ScanLimit;
use crate::tuple::{Location, Scalar};

pub(crate) fn compile_program(plan: &Plan, schema: &Schema, limits: Limits, hasher: KeyedHasher) -> Program {
    let is_ordered = plan.order.is_some();
    let program = Program {
        steps: Vec::new(),
        inputs: Vec::new(),
        stateful_steps: vec![Vec::new()],
        scans: Vec::new(),
        delta_joins: Vec::new(),
        joins: Vec::new(),
        operator_factories: Vec::new(),
        processed_row_count: Default::default(),
        output: OutputDefinition { columns: Vec::new(), order: RowOrder::default(), is_ordered, limits, hasher },
    };
    let mut compiler = Compiler { plan, schema, program };
    let root = compiler.compile_node(&plan.root, Scope { id: ROOT_SCOPE, variables: &plan.parameters });
    compiler.connect(&root, compiler.program.steps.len());
    compiler.program.output.columns = plan.output.iter().map(|&variable| root.locate(variable)).collect();
    compiler.program.output.order = compiler.compile_order(plan.order.as_deref().unwrap_or_default(), &root);
    compiler.program
}

/// Returns the row count of a window that `scan` can apply itself.
fn find_scan_limit(scan: &plan::Scan, limit: &Option<plan::Scalar>, offset: &Option<plan::Scalar>) -> Option<usize> {
    let row_count = usize::try_from(limit.as_ref()?.as_literal()?.as_integer()?).ok()?;
    (offset.is_none() && !scan.filter.as_ref().is_some_and(plan::Scalar::is_fallible)).then_some(row_count)
}

pub(super) struct Compiler<'a> {
    plan: &'a Plan,
    schema: &'a Schema,
    pub program: Program,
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
    fn replace_sources(&mut self, variables: impl IntoIterator<Item = Variable>, is_single_row: bool) {
        self.locations.clear();
        self.shape = Shape { width: 0, is_single_row };
        self.add_source(variables.into_iter().enumerate());
    }
}

impl<'a> Compiler<'a> {
    fn compile_node(&mut self, node: &'a Node, scope: Scope<'a>) -> Relation<'a> {
        match &node.operator {
            plan::Operator::Scan(scan) => self.compile_scan(scan, None, scope),
            plan::Operator::SingleRow => self.add_operator(self.create_relation(scope), Values::SingleRow),
            plan::Operator::Elements { array, output } => {
                let mut relation = self.create_relation(scope);
                let values = Values::Elements(Rc::new(relation.resolve(array)));
                relation.replace_sources([*output], false);
                self.add_operator(relation, values)
            }
            plan::Operator::Filter { input, predicate } => {
                let input = self.compile_node(input, scope);
                let filter = Filter { predicate: Rc::new(input.resolve(predicate)) };
                self.add_operator(input, filter)
            }
            plan::Operator::Map { input, columns } => self.compile_map(input, columns, scope),
            plan::Operator::Join { kind, left, right } => self.compile_join(*kind, left, right, scope),
            plan::Operator::Reduce { input, group_key, aggregates } => {
                self.compile_reduce(input, group_key, aggregates, scope)
            }
            plan::Operator::TopK { input, order, limit, offset } => {
                if let plan::Operator::Scan(scan) = &input.operator
                    && let Some(row_count) = find_scan_limit(scan, limit, offset)
                {
                    return self.compile_scan(scan, Some((order, row_count)), scope);
                }
                let input = self.compile_node(input, scope);
                let [limit, offset] = [limit, offset].map(|bound| bound.as_ref().map(|it| input.resolve(it)));
                let top_k = TopK::new(TopKDefinition { order: self.compile_order(order, &input), limit, offset });
                self.add_operator(input, top_k)
            }
            plan::Operator::UnionAll { branches, outputs } => self.compile_union(branches, outputs, scope),
            plan::Operator::MaxOneRow { input } => {
                let input = self.compile_node(input, scope);
                self.ensure_single_row(input)
            }
        }
    }

    fn compile_scan(
        &mut self,
        scan: &plan::Scan,
        limit: Option<(&[SortKey], usize)>,
        scope: Scope<'a>,
    ) -> Relation<'a> {
        let mut relation = self.create_relation(scope);
        let (input, index_key, key) = self.compile_access_path(scan, &relation);
        let is_primary = index_key == IndexKey::Primary;
        relation.add_source(scan.columns.iter().copied());
        relation.shape.is_single_row = is_primary;

        let scan_index = self.program.scans.len();
        let step = self.add_step(&mut relation, StepKind::Scan(scan_index), true);
        self.program.inputs[input].readers.push((step, 0));
        let predicate = scan.filter.as_ref().map(|filter| relation.resolve(filter));
        let limit =
            limit.map(|(order, row_count)| ScanLimit { order: self.compile_order(order, &relation), row_count });
        self.program.scans.push(Rc::new(ScanDefinition {
            input,
            index_key,
            key,
            columns: scan.columns.iter().map(|(column, _)| *column).collect(),
            range_condition: predicate.as_ref().filter(|_| !is_primary).and_then(RangeCondition::from_filter),
            filter: predicate.map(|predicate| Filter { predicate: Rc::new(predicate) }),
            limit,
            row_count_max: self.program.output.limits.intermediate_rows_max,
        }));
        relation
    }

    /// Adds the input and index of `scan` to the program. Returns them, and the key as expressions over `relation`.
    pub fn compile_access_path(
        &mut self,
        scan: &plan::Scan,
        relation: &Relation<'_>,
    ) -> (usize, IndexKey, Vec<Scalar>) {
        let mut key: Vec<_> = scan.key.iter().collect();
        let index_key = if self.is_primary_lookup(scan) {
            key.sort_by_key(|(column, _)| self.get_table(scan).primary_key.iter().position(|it| it == column));
            IndexKey::Primary
        } else {
            IndexKey::from_columns(key.iter().map(|(column, _)| *column).collect(), self.get_table(scan))
        };
        let input = self.ensure_input(InputKind { table: scan.table, is_confined: scan.is_confined });
        self.program.inputs[input].layout.add_scan(scan.columns.iter().map(|(column, _)| *column), &index_key);
        (input, index_key, key.into_iter().map(|(_, scalar)| relation.resolve(scalar)).collect())
    }

    pub fn is_primary_lookup(&self, scan: &plan::Scan) -> bool {
        let primary_key = &self.get_table(scan).primary_key;
        scan.key.len() == primary_key.len() && scan.key.iter().all(|(column, _)| primary_key.contains(column))
    }

    pub fn get_table(&self, scan: &plan::Scan) -> &'a Table {
        self.schema.get_table(scan.table).expect("a scanned table exists")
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
        let mut left = self.compile_node(left, scope);
        if let Some(pattern) = self.match_lookup(right_node) {
            return self.compile_delta_join(kind, left, right_node, pattern);
        }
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
        let join = Join::new((scope.id, left.shape), (right_scope.id, right.shape), is_left_join, binding_locations);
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
        let mut relation = self.compile_node(input, scope);
        let compile_aggregate = |aggregate: &plan::Aggregate| AggregateDefinition {
            function: aggregate.function.clone(),
            argument: aggregate.argument.as_ref().map(|argument| relation.resolve(argument)),
            is_distinct: aggregate.is_distinct,
            filter: aggregate.filter.as_ref().map(|filter| relation.resolve(filter)),
            order: self.compile_order(&aggregate.order, &relation),
        };
        let reduce = Reduce::new(ReduceDefinition {
            group_key: group_key.iter().map(|&variable| relation.locate(variable)).collect(),
            aggregates: aggregates.iter().map(compile_aggregate).collect(),
        });
        let outputs = group_key.iter().copied().chain(aggregates.iter().map(|aggregate| aggregate.output));
        relation.replace_sources(outputs, group_key.is_empty());
        self.add_operator(relation, reduce)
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
        for ((branch, variables), branch_number) in branches.iter().zip(0..) {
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

    fn compile_order(&self, keys: &[SortKey], relation: &Relation<'_>) -> RowOrder {
        let columns = keys.iter().map(|key| SortColumn {
            location: relation.locate(key.column),
            data_type: self.plan.get_type(key.column).clone(),
            order: SortOrder { descending: key.is_descending, nulls_first: key.is_nulls_first },
        });
        // A value of the binding is the same in all rows.
        RowOrder(columns.filter(|column| !column.location.is_in_binding()).collect())
    }

    /// The planner's guarantee of at most one row holds at versions, whereas [`Shape`]'s also holds between them.
    fn ensure_single_row(&mut self, mut relation: Relation<'a>) -> Relation<'a> {
        if std::mem::replace(&mut relation.shape.is_single_row, true) {
            return relation;
        }
        let operator = MaxOneRow::new(relation.shape.width);
        self.add_operator(relation, operator)
    }

    fn ensure_input(&mut self, kind: InputKind) -> usize {
        let inputs = &mut self.program.inputs;
        inputs.iter().position(|input| input.kind == kind).unwrap_or_else(|| {
            inputs.push(ProgramInput { kind, layout: Layout::default(), readers: Vec::new() });
            inputs.len() - 1
        })
    }

    pub fn create_relation(&self, scope: Scope<'a>) -> Relation<'a> {
        let (first_step, shape) = (self.program.steps.len(), Shape { width: 0, is_single_row: true });
        Relation { scope, first_step, producers: Vec::new(), shape, locations: FxHashMap::default() }
    }

    fn add_operator(&mut self, mut relation: Relation<'a>, operator: impl Operator + Clone + 'static) -> Relation<'a> {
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
            first_awaited_step,
        });
        self.program.stateful_steps[scope].extend(has_state.then_some(step));
        step
    }

    fn connect(&mut self, relation: &Relation<'_>, consumer: StepId) {
        relation.producers.iter().for_each(|&producer| self.program.steps[producer].consumer = consumer);
    }
}

//! Finds the tables of a statement whose rows do not depend on any value that a guard has tested or a token has signed.
//!
//! Those values are *joined*. A condition that reads a joined value joins one other relation, unless a client can change its
//! outcome with an untested parameter. The analysis repeats that to a fixed point.

use livejoin_data::{Comparison, Function};

use super::PROOF_VERSION;
use super::definitions::{list_nested_items, split_quantified_subquery};
use super::dependencies::Dependencies;
use super::normal_form::{Condition, Normalizer};
use super::proofs::{Ways, intersect_ways, list_ways};
use crate::binder::BoundStatement;
use crate::plan::Scalar;
use crate::relation::{Block, Item, TableReference, VariableSet};
use crate::scalar::{ScalarExt, split_conjunction, strip_is_true};
use crate::window::WindowFunction;

/// Returns the tables that are joined to none of the `tested` parameters and claims of a guarded `statement`. Omits those that a
/// policy reads: it has no parameter, and only removes rows of its own table.
pub(super) fn list_unjoined_tables(statement: &BoundStatement, tested: VariableSet) -> Vec<&TableReference> {
    let mut tables = analyze_statement(statement, tested, false);
    tables.retain(|table| table.list_outputs().is_disjoint(&statement.variables.policy_variables));
    tables
}

/// Returns the tables that no claim restricts, in a `statement` without a guard. Its own conditions can act as one.
pub(crate) fn list_unrestricted_tables(statement: &BoundStatement) -> Vec<&TableReference> {
    let claims = statement.variables.list_parameters().into_iter().filter(|it| statement.variables.is_claim(*it));
    let mut tables = analyze_statement(statement, claims.collect(), true);
    // A table that a policy reads keeps its own policies.
    if statement.cluster_version >= PROOF_VERSION {
        tables.retain(|table| table.list_outputs().is_disjoint(&statement.variables.policy_variables));
    }
    tables
}

fn analyze_statement(statement: &BoundStatement, tested: VariableSet, accepts_gates: bool) -> Vec<&TableReference> {
    let gates = if accepts_gates { list_gates(statement, &tested) } else { Vec::new() };
    let mut analysis = JoinAnalysis {
        dependencies: &Dependencies::new(statement, &tested),
        parameters: &statement.variables.list_parameters(),
        tested: &tested,
        gates: &gates,
        accepts_gates,
        refuses_exclusions: statement.cluster_version >= PROOF_VERSION,
        follows_subqueries: true,
        joined: tested.clone(),
    };
    analysis.analyze_to_fixed_point(&statement.block, &VariableSet::new());
    list_tables_outside(&statement.block, &statement.block, &analysis.joined)
}

/// A condition of `block` that reads a claim.
struct Gate<'a> {
    block: &'a Block,
    /// The parameters and stored columns that each way of it proves. There is none if it admits all rows or no row.
    ways: Ways,
}

fn list_gates<'a>(statement: &'a BoundStatement, claims: &VariableSet) -> Vec<Gate<'a>> {
    let keys = &statement.variables.list_parameters() - claims;
    let is_array = |key: &_| statement.variables.get_info(*key).data_type.get_element_type().is_some();
    let normalizer = Normalizer::new(statement, keys.clone(), keys.iter().copied().filter(is_array).collect());
    let blocks = list_nested_items(&statement.block).into_iter().flat_map(Item::list_inputs).chain([&statement.block]);
    let mut gates = Vec::new();
    for block in blocks {
        let conditions = normalizer.convert_conjuncts(block).into_iter().filter(|it| !it.subjects.is_disjoint(claims));
        // Those that read no row of the block are its guard together. Each other can restrict only the rows that it reads.
        let (guards, filters): (Vec<_>, Vec<_>) = conditions.partition(|it| (&it.subjects - claims).is_subset(&keys));
        let admits_all = guards.iter().any(|it| it.subjects.is_subset(claims) && !it.compared.is_empty());
        let ways = list_ways(&normalizer, &Condition::new_and(guards, VariableSet::new()), true);
        gates.push(Gate { block, ways: if admits_all { Ways::new() } else { ways } });
        for filter in &filters {
            let list_columns = |way: &VariableSet| way.iter().flat_map(|it| normalizer.list_columns(*it)).collect();
            gates.push(Gate { block, ways: list_ways(&normalizer, filter, true).iter().map(list_columns).collect() });
        }
    }
    gates
}

/// Returns the tables of `block` without a `joined` column. Skips the uncorrelated copy of a subquery with which an `IN` of
/// `statement` tests for NULL.
fn list_tables_outside<'a>(statement: &Block, block: &'a Block, joined: &VariableSet) -> Vec<&'a TableReference> {
    let is_null_test = |item: &Item| {
        let outputs = item.list_outputs();
        let is_match = |expression: &Scalar| has_null_test(expression, &outputs);
        statement.predicates.iter().any(is_match) || statement.items.iter().any(|item| item.has_scalar(&is_match))
    };
    let list_tables = |item: &'a Item| match item {
        Item::Table(table) => Vec::from_iter(table.list_outputs().is_disjoint(joined).then_some(table)),
        _ if item.is_scalar_subquery() && is_null_test(item) => Vec::new(),
        _ => item.list_inputs().into_iter().flat_map(|input| list_tables_outside(statement, input, joined)).collect(),
    };
    block.items.iter().flat_map(list_tables).collect()
}

/// Returns whether a quantified subquery in `expression` reads `columns` in its test for NULL, and nowhere else.
fn has_null_test(expression: &Scalar, columns: &VariableSet) -> bool {
    let is_among = |test: &Scalar| test.as_variable().is_some_and(|variable| columns.contains(&variable));
    split_quantified_subquery(expression).is_some_and(|(has_match, test)| {
        is_among(test.as_disjunction().map_or(test, |it| &it[0])) && !is_among(has_match)
    }) || expression.as_call().is_some_and(|(_, operands)| operands.iter().any(|it| has_null_test(it, columns)))
}

#[derive(Clone)]
struct JoinAnalysis<'a> {
    dependencies: &'a Dependencies<'a>,
    parameters: &'a VariableSet,
    tested: &'a VariableSet,
    gates: &'a [Gate<'a>],
    /// Whether a *gate*, which is a condition on claims that reads no row of its block, acts as the guard of that block.
    accepts_gates: bool,
    /// Whether a condition such as `<>` joins no table.
    refuses_exclusions: bool,
    /// False within a subquery below `OR`, or within one alternative of a gate, which bounds the time of the analysis.
    follows_subqueries: bool,
    joined: VariableSet,
}

impl JoinAnalysis<'_> {
    fn analyze_to_fixed_point(&mut self, block: &Block, excluded: &VariableSet) {
        loop {
            let joined_count = self.joined.len();
            self.analyze_block(block, excluded.clone());
            if self.joined.len() == joined_count {
                return;
            }
        }
    }

    /// The conditions of `block` do not restrict the rows that supply the `excluded` columns.
    fn analyze_block(&mut self, block: &Block, mut excluded: VariableSet) {
        excluded.extend(list_nested_items(block).into_iter().flat_map(list_unpartitioned_columns));
        let gated_parameters = if self.accepts_gates { self.apply_gates(block, &excluded) } else { VariableSet::new() };
        for predicate in &block.predicates {
            if !(self.refuses_exclusions && self.is_exclusion(predicate)) {
                self.join_columns(&self.list_joined_operands(predicate, block), &excluded);
            }
            self.join_columns(&self.list_compared_subqueries(predicate, block), &excluded);
        }
        let mut conditions = Vec::from_iter(&block.predicates);
        for item in block.items.iter().rev() {
            let is_inner_join = match item {
                Item::Left { input, .. } if conditions.iter().any(|it| it.is_null_rejecting(&item.list_outputs())) => {
                    conditions.extend(&input.predicates);
                    true
                }
                Item::UnionAll { .. } | Item::Recursion(_) => false,
                _ => !item.is_never_empty(),
            };
            let outer_columns = if is_inner_join { VariableSet::new() } else { item.list_free_variables() };
            self.analyze_item(item, &(&excluded | &outer_columns));
        }
        self.joined = &self.joined - &gated_parameters;
    }

    fn analyze_item(&mut self, item: &Item, excluded: &VariableSet) {
        if matches!(item, Item::Table(_)) && !item.list_outputs().is_disjoint(&self.joined) {
            self.joined.extend(item.list_outputs());
        }
        let definitions = item.list_definitions();
        for (column, operands) in &definitions {
            // Each branch of a union has rows of its own.
            let is_union = matches!(item, Item::UnionAll { .. } | Item::Recursion(_));
            // A condition on an aggregate restricts neither the rows that another one reads, nor those that a client selects.
            let is_opaque = matches!(item, Item::Reduce(_))
                && (definitions.len() > 1 || self.dependencies.influenced.contains(column));
            let source_count = self.list_sources(operands).len();
            if self.joined.contains(column) {
                if is_union || source_count <= 1 && !is_opaque {
                    self.join_columns(operands, excluded);
                }
            } else if self.dependencies.joinable.contains(column)
                && (operands & &self.dependencies.joinable).is_subset(&self.joined)
                && source_count == 0
                && !self.dependencies.is_chosen_total(*column)
            {
                self.joined.insert(*column);
            }
        }
        // `ANY` and `ALL` compare the rows of their subquery in such filters.
        if let Item::Reduce(reduce) = item
            && reduce.group_key.is_empty()
            && let Some(filters) = reduce.aggregates.iter().map(|it| it.filter.as_ref()).collect::<Option<Vec<_>>>()
        {
            let operands = filters.into_iter().map(|filter| self.list_joined_operands(filter, &reduce.input));
            self.join_columns(&operands.reduce(|left, right| &left & &right).unwrap_or_default(), excluded);
        }
        for input in item.list_inputs() {
            self.analyze_block(input, excluded - &list_unpartitioned_columns(item));
        }
    }

    fn join_columns(&mut self, columns: &VariableSet, excluded: &VariableSet) {
        self.joined.extend(&(columns & &self.dependencies.joinable) - excluded);
    }

    fn list_sources(&self, variables: &VariableSet) -> VariableSet {
        self.dependencies.list_sources(variables, &self.joined)
    }

    /// Returns whether `variables` include a value that a client sets freely.
    fn has_untested(&self, variables: &VariableSet) -> bool {
        let is_gated = |variable| self.parameters.contains(variable) && self.joined.contains(variable);
        variables.intersection(&self.dependencies.untested).any(|variable| !is_gated(variable))
    }

    /// Returns the joined values among `variables` that a client can select, or replace by NULL.
    fn list_selectable(&self, variables: &VariableSet) -> VariableSet {
        &(variables & &self.joined) & &self.dependencies.influenced
    }

    /// Returns the variables of `expression`, without the tested values that it only tests for NULL.
    fn list_compared_variables(&self, expression: &Scalar) -> VariableSet {
        match expression.as_call() {
            Some((Function::IsNull, [operand])) => &operand.list_variables() - self.tested,
            Some((_, operands)) => operands.iter().flat_map(|it| self.list_compared_variables(it)).collect(),
            None => expression.list_variables(),
        }
    }

    /// Returns whether a condition on `variables` relates at most one relation to a joined value, whatever a client sends.
    fn is_join(&self, variables: &VariableSet) -> bool {
        !variables.is_disjoint(&self.joined) && !self.has_untested(variables) && self.list_sources(variables).len() <= 1
    }

    /// Returns the variables that `predicate` of `block` relates to a joined one, for all values of the untested parameters.
    fn list_joined_operands(&self, predicate: &Scalar, block: &Block) -> VariableSet {
        if let Some(alternatives) = strip_is_true(predicate).as_disjunction() {
            return self.list_common_operands(alternatives, block);
        }
        let variables = self.list_compared_variables(predicate);
        if self.is_join(&variables) && self.needs_value_of_each(predicate, &self.list_selectable(&variables)) {
            return variables;
        }
        let arguments = self.list_arguments(predicate, block);
        if self.is_join(&arguments) && self.list_selectable(&arguments).is_empty() {
            arguments
        } else {
            VariableSet::new()
        }
    }

    /// Returns whether `predicate` only excludes some values of a table's column, as `<>` does, and so keeps all other rows.
    fn is_exclusion(&self, predicate: &Scalar) -> bool {
        let is_comparison = |function: &Function, comparison| *function == Function::Compare(comparison);
        let operands = match strip_is_true(predicate).as_call() {
            Some((Function::Compare(Comparison::NotEqual) | Function::IsDistinctFrom, operands)) => operands,
            Some((Function::All(function), operands)) if is_comparison(function, Comparison::NotEqual) => operands,
            Some((Function::Not, [negated])) => match negated.as_call() {
                Some((Function::Compare(Comparison::Equal), operands)) => operands,
                Some((Function::Any(function), operands)) if is_comparison(function, Comparison::Equal) => operands,
                _ => return false,
            },
            _ => return false,
        };
        let sources = operands.iter().flat_map(|operand| self.list_sources(&operand.list_variables()));
        sources.into_iter().any(|source| self.dependencies.is_stored(source))
    }

    /// Returns the scalar subqueries that `predicate` only compares with joined values, as the cursor of a page. Such a
    /// subquery adds no row to the alternatives that do not read it.
    fn list_compared_subqueries(&self, predicate: &Scalar, block: &Block) -> VariableSet {
        let mut columns = &predicate.list_variables() & &self.dependencies.operand_subqueries;
        let mut stack = vec![predicate];
        while let Some(condition) = stack.pop().filter(|_| !columns.is_empty()) {
            match strip_is_true(condition).as_call() {
                Some((Function::And | Function::Or, operands)) => stack.extend(operands),
                _ => columns = &columns - &(&condition.list_variables() - &self.list_joined_operands(condition, block)),
            }
        }
        columns
    }

    /// Returns the variables of `predicate`. With gates, any subquery on a claim restricts the rows that it is correlated with.
    fn list_arguments(&self, predicate: &Scalar, block: &Block) -> VariableSet {
        let variables = self.list_compared_variables(predicate);
        if self.accepts_gates { list_subquery_arguments(block, variables) } else { variables }
    }

    /// Returns the variables of the relations that each of `alternatives` joins, or admits whatever a client sends.
    fn list_common_operands(&self, alternatives: &[Scalar], block: &Block) -> VariableSet {
        let (mut operands, mut source_sets, mut reads_joined) = (VariableSet::new(), Vec::new(), false);
        for alternative in alternatives {
            let list_operands = |it| &self.list_joined_operands(it, block) | &self.list_subquery_operands(it);
            let mut variables =
                VariableSet::from_iter(split_conjunction(alternative.clone()).iter().flat_map(list_operands));
            let is_join = !self.list_sources(&variables).is_empty();
            if !is_join {
                variables = self.list_arguments(alternative, block);
            }
            reads_joined |= is_join || !variables.is_disjoint(&self.joined);
            let sources = self.list_sources(&variables);
            let is_fixed = !self.has_untested(&variables) && self.list_selectable(&variables).is_empty();
            // `OR :jwt_is_admin` admits all rows. With gates, so may one row that a claim selects.
            let admits_all = sources.is_empty()
                && self.dependencies.list_sources(&variables, self.tested).len() <= usize::from(self.accepts_gates);
            match sources.len() {
                _ if is_join => source_sets.push(sources),
                0 if is_fixed && admits_all => {}
                // The author admits these rows for every client, as with `OR project_id IS NULL`.
                1 if is_fixed => source_sets.push(sources),
                _ => return VariableSet::new(),
            }
            operands.extend(variables);
        }
        let sources = source_sets.into_iter().reduce(|left, right| &left & &right).unwrap_or_default();
        operands.retain(|operand| {
            let own_sources = self.list_sources(&[*operand].into());
            reads_joined && !own_sources.is_empty() && own_sources.is_subset(&sources)
        });
        operands
    }

    /// Returns whether a NULL among `selectable` cannot make `predicate` true for all rows, as in `column = value`.
    fn needs_value_of_each(&self, predicate: &Scalar, selectable: &VariableSet) -> bool {
        let is_one_side = |operand: &Scalar| {
            let variables = operand.list_variables();
            variables.is_disjoint(selectable) || self.list_sources(&variables).is_empty()
        };
        let is_key = |side: &Scalar| side.as_variable().is_some_and(|it| selectable.iter().eq([&it]));
        match strip_is_true(predicate).as_call() {
            // A gate has tested only the parameter's own value.
            _ if !selectable.is_disjoint(self.parameters) => predicate
                .as_equality()
                .or(predicate.as_array_membership())
                .is_some_and(|it| is_key(it.0) || is_key(it.1)),
            Some((Function::Not, [operand])) if let Some((Function::IsDistinctFrom, sides)) = operand.as_call() => {
                sides.iter().all(is_one_side)
            }
            Some((Function::Compare(_) | Function::Any(_), sides)) if sides.iter().all(is_one_side) => true,
            _ => selectable.iter().all(|variable| predicate.is_null_rejecting(&[*variable].into())),
        }
    }

    /// Returns the outer columns that `condition` joins through `EXISTS` or `IN`.
    fn list_subquery_operands(&self, condition: &Scalar) -> VariableSet {
        let subquery = self.dependencies.find_required_subquery(condition).filter(|_| self.follows_subqueries);
        let Some(subquery) = subquery else { return VariableSet::new() };
        let mut analysis = Self { follows_subqueries: false, ..self.clone() };
        analysis.analyze_to_fixed_point(subquery, &VariableSet::new());
        &subquery.list_free_variables() & &analysis.joined
    }

    /// Joins all tables of `block` if it has a gate on claims alone. Returns the parameters that its conditions test against
    /// a claim, which are joined only within `block`.
    fn apply_gates(&mut self, block: &Block, excluded: &VariableSet) -> VariableSet {
        let mut gated = VariableSet::new();
        for Gate { ways, .. } in self.gates.iter().filter(|gate| std::ptr::eq(gate.block, block)) {
            if ways.is_empty() {
                let tables = list_nested_items(block).into_iter().filter(|item| matches!(item, Item::Table(_)));
                self.joined.extend(tables.flat_map(Item::list_outputs));
            }
            let common = intersect_ways(ways);
            gated.extend(&common & self.parameters);
            self.join_columns(&(&common - self.parameters), excluded);
            if self.follows_subqueries && ways.len() > 1 && ways.iter().all(|way| way.is_subset(self.parameters)) {
                let joined_sets = ways.iter().map(|parameters| {
                    let joined = &self.joined | parameters;
                    let mut analysis = Self { follows_subqueries: false, joined, ..self.clone() };
                    analysis.analyze_to_fixed_point(block, excluded);
                    &analysis.joined - self.parameters
                });
                self.joined.extend(intersect_ways(&Vec::from_iter(joined_sets)));
            }
        }
        for (left, right) in block.predicates.iter().filter_map(Scalar::as_equality) {
            for (parameter, value) in [(left, right), (right, left)] {
                let variables = value.list_variables();
                let is_joined = self.is_join(&variables) && self.list_sources(&variables).is_empty();
                gated.extend(parameter.as_variable().filter(|it| is_joined && self.parameters.contains(it)));
            }
        }
        let gated = &gated - &self.joined;
        self.joined.extend(&gated);
        gated
    }
}

/// Replaces each of `variables` that `block` computes by the variables that it is a function of.
fn list_subquery_arguments(block: &Block, mut variables: VariableSet) -> VariableSet {
    for item in block.items.iter().rev() {
        let definitions = match item {
            Item::Map(..) => item.list_definitions(),
            Item::Reduce(reduce) if !reduce.group_key.is_empty() => item.list_definitions(),
            _ if matches!(item, Item::Reduce(_)) || item.is_scalar_subquery() => {
                let free_variables = item.list_free_variables();
                item.list_outputs().into_iter().map(|output| (output, free_variables.clone())).collect()
            }
            _ => continue,
        };
        for (column, operands) in definitions {
            if variables.remove(&column) {
                variables.extend(operands);
            }
        }
    }
    variables
}

/// Returns the input columns of a window that are not in its partition key. A later condition on one of them keeps the
/// values that the window has read from the other rows. A rank has no such value.
fn list_unpartitioned_columns(item: &Item) -> VariableSet {
    let Item::Windows { input, windows } = item else { return VariableSet::new() };
    (windows.iter())
        .filter(|window| window.calls.iter().any(|call| !matches!(call.function, WindowFunction::Ranking(_))))
        .flat_map(|window| input.list_outputs().into_iter().filter(|column| !window.partition.contains(column)))
        .collect()
}

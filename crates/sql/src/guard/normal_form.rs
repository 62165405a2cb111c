//! Converts a condition to negation normal form under SQL's three values.
//!
//! The result is implied by the condition. Its leaves keep only which *subjects* they read and equate. A subject is a parameter,
//! a claim, the current row of a table, or a column that no expression defines. A form that is not understood equates nothing.

use std::collections::BTreeMap;

use livejoin_data::{AggregateFunction, Comparison, DataType, Datum, Function};

use super::definitions::{list_expressions, list_nested_items, split_quantified_subquery};
use super::key_forms::get_predicate;
use crate::binder::BoundStatement;
use crate::plan::{Aggregate, Scalar, Variable};
use crate::relation::{Block, Item, Reduce, TopK, VariableSet};
use crate::scalar::{ScalarExt, strip_widening};

/// Further subexpressions of one condition become leaves.
const NODE_COUNT_MAX: usize = 2000;

#[derive(Default)]
pub(super) struct Condition {
    pub kind: ConditionKind,
    /// The subjects that it reads and does not define.
    pub subjects: VariableSet,
    /// Those of which it selects values. It does not by excluding NULL or a constant, nor for a mixed key or a whole array.
    pub compared: VariableSet,
    /// Whether the author has written it as a positive test of claims alone, without a subquery, or it has such a conjunct.
    pub is_claim_test: bool,
}

pub(super) enum ConditionKind {
    /// `operands` hold for some row of each of `tables`.
    And {
        operands: Vec<Condition>,
        tables: VariableSet,
    },
    Or(Vec<Condition>),
    Leaf(Vec<Equality>),
}

impl Default for ConditionKind {
    fn default() -> Self {
        Self::Leaf(Vec::new())
    }
}

/// A value of `target` equals, or is contained in, one that is computed from `sources`.
pub(super) struct Equality {
    pub sources: VariableSet,
    pub target: Variable,
}

impl Condition {
    pub fn new_and(operands: Vec<Self>, tables: VariableSet) -> Self {
        let collect = |get: fn(&Self) -> &VariableSet| &operands.iter().flat_map(get).copied().collect() - &tables;
        let (subjects, compared) = (collect(|it| &it.subjects), collect(|it| &it.compared));
        let is_claim_test = operands.iter().any(|operand| operand.is_claim_test);
        match operands.iter().any(Self::is_never_true) {
            true => Self::new_or(Vec::new()),
            false => Self { kind: ConditionKind::And { operands, tables }, subjects, compared, is_claim_test },
        }
    }

    fn new_or(mut branches: Vec<Self>) -> Self {
        branches.retain(|branch| !branch.is_never_true());
        if branches.len() == 1 {
            return branches.remove(0);
        }
        let subjects = VariableSet::from_iter(branches.iter().flat_map(|it| it.subjects.clone()));
        let compared = &subjects - &branches.iter().flat_map(|it| &it.subjects - &it.compared).collect();
        Self { kind: ConditionKind::Or(branches), subjects, compared, is_claim_test: false }
    }

    fn is_never_true(&self) -> bool {
        matches!(&self.kind, ConditionKind::Or(branches) if branches.is_empty())
    }
}

/// The values of a boolean expression that satisfy a condition.
#[derive(Clone, Copy, PartialEq)]
struct Outcome {
    value: bool,
    includes_null: bool,
}

impl Outcome {
    const TRUE: Self = Self { value: true, includes_null: false };
    const NOT_TRUE: Self = Self { value: false, includes_null: true };
}

/// The conjuncts of a condition, and the tables whose rows they share.
#[derive(Default)]
struct Conjunction {
    operands: Vec<Condition>,
    tables: VariableSet,
}

#[derive(Clone)]
pub(super) struct Normalizer<'a> {
    statement: &'a BoundStatement,
    /// The parameters that a client chooses. All others are treated as claims.
    pub keys: VariableSet,
    /// The keys that the statement compares with themselves, or for which an expression can select a claim.
    mixed_keys: VariableSet,
    /// The array keys of which one permitted element says nothing about the others.
    whole_arrays: VariableSet,
    /// The table that stores each column, or the item that computes it.
    items: BTreeMap<Variable, &'a Item>,
    /// The outer joins and subqueries that each column passes, outermost first. It is NULL if one of them lacks a row.
    outer_joins: BTreeMap<Variable, Vec<&'a Item>>,
    /// The outer joins, and the aggregates, whose input is known to have a row.
    matched_joins: Vec<&'a Item>,
    matched_aggregates: VariableSet,
    node_count: usize,
}

impl<'a> Normalizer<'a> {
    pub fn new(statement: &'a BoundStatement, keys: VariableSet, whole_arrays: VariableSet) -> Self {
        let (mut items, mut outer_joins) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for item in list_nested_items(&statement.block) {
            for output in item.list_outputs() {
                items.entry(output).or_insert(item);
                if let Item::Left { .. } = item {
                    outer_joins.entry(output).or_default().insert(0, item);
                }
            }
        }
        let mut normalizer = Self {
            statement,
            keys,
            mixed_keys: VariableSet::new(),
            whole_arrays,
            items,
            outer_joins,
            matched_joins: Vec::new(),
            matched_aggregates: VariableSet::new(),
            node_count: 0,
        };
        normalizer.mixed_keys = normalizer.list_mixed_keys();
        normalizer
    }

    pub fn is_claim(&self, subject: Variable) -> bool {
        subject.get_index() < self.statement.variables.parameter_count && !self.keys.contains(&subject)
    }

    /// Returns the columns of the table that is `subject`.
    pub fn list_columns(&self, subject: Variable) -> VariableSet {
        let table = self.items.get(&subject).filter(|item| matches!(item, Item::Table(_)));
        table.map(|table| table.list_outputs()).unwrap_or_default()
    }

    /// Returns the condition that the statement has a row.
    pub fn convert_statement(&self) -> Condition {
        self.clone().convert_block(&self.statement.block)
    }

    /// Returns each predicate and semi-join of `block`, for the rows that reach it.
    pub fn convert_conjuncts(&self, block: &'a Block) -> Vec<Condition> {
        let mut scope = self.clone();
        let encloses_block = |item: &&Item| {
            let mut inputs = item.list_inputs();
            inputs.extend(inputs.clone().into_iter().flat_map(list_nested_items).flat_map(Item::list_inputs));
            matches!(item, Item::Left { .. }) && inputs.into_iter().any(|input| std::ptr::eq(input, block))
        };
        scope.matched_joins.extend(list_nested_items(&self.statement.block).into_iter().filter(encloses_block));
        let predicates = block.predicates.iter().map(|it| scope.clone().convert_scalar(it, Outcome::TRUE));
        let semi_joins =
            block.items.iter().filter_map(|it| if let Item::Semi(input) = it { Some(input) } else { None });
        predicates.chain(semi_joins.map(|input| scope.clone().convert_block(input))).collect()
    }

    fn convert_block(&mut self, block: &'a Block) -> Condition {
        let mut conjunction = Conjunction::default();
        self.add_block(block, &mut conjunction);
        Condition::new_and(conjunction.operands, conjunction.tables)
    }

    /// Adds what holds for each row of `block`.
    fn add_block(&mut self, block: &'a Block, conjunction: &mut Conjunction) {
        for item in &block.items {
            match item {
                _ if item.is_never_empty() => {}
                Item::Table(table) => conjunction.tables.extend(table.list_outputs().first()),
                Item::Semi(input) => conjunction.operands.push(self.convert_block(input)),
                Item::Reduce(Reduce { input, .. })
                | Item::TopK(TopK { input, .. })
                | Item::MaxOneRow(input)
                | Item::Windows { input, .. } => self.add_block(input, conjunction),
                Item::UnionAll { branches, outputs } => {
                    let branches =
                        branches.iter().map(|(branch, columns)| self.convert_branch(branch, columns, outputs));
                    conjunction.operands.push(Condition::new_or(branches.collect()));
                }
                _ => {}
            }
            if !item.is_never_empty() && !matches!(item, Item::Semi(_) | Item::UnionAll { .. }) {
                // An order, a limit or a recursion selects rows too.
                let mut variables =
                    VariableSet::from_iter(item.list_scalars().iter().flat_map(|it| it.list_variables()));
                match item {
                    Item::TopK(TopK { offset: Some(_), .. }) => variables.extend(item.list_free_variables()),
                    Item::TopK(top_k) => variables.extend(top_k.order.iter().map(|key| key.column)),
                    Item::Recursion(_) => variables.extend(item.list_free_variables()),
                    _ => {}
                }
                conjunction.operands.push(self.build_leaf(variables));
            }
            if matches!(item, Item::UnionAll { .. } | Item::Recursion(_)) {
                conjunction.tables.extend(item.list_outputs());
            }
        }
        conjunction.operands.extend(block.predicates.iter().map(|it| self.convert_scalar(it, Outcome::TRUE)));
    }

    /// Returns the condition that `branch` of a union supplies its `outputs` from `columns`.
    fn convert_branch(&mut self, branch: &'a Block, columns: &[Variable], outputs: &[Variable]) -> Condition {
        let mut conjunction = Conjunction::default();
        self.add_block(branch, &mut conjunction);
        for (&column, &output) in columns.iter().zip(outputs).filter(|(it, _)| !self.list_subjects([**it]).is_empty()) {
            let mut leaf = self.build_leaf([column, output].into());
            let [column, output] = [column, output].map(|it| self.statement.variables.build_reference(it));
            let equalities = [self.find_equality(&column, &output, true), self.find_equality(&output, &column, true)];
            leaf.kind = ConditionKind::Leaf(equalities.into_iter().flatten().collect());
            conjunction.operands.push(leaf);
        }
        Condition::new_and(conjunction.operands, conjunction.tables)
    }

    fn convert_scalar(&mut self, expression: &Scalar, outcome: Outcome) -> Condition {
        self.node_count += 1;
        if let Some(datum) = expression.as_literal() {
            let holds = if datum.is_null() { outcome.includes_null } else { datum == Datum::from(outcome.value) };
            return if holds { Condition::default() } else { Condition::new_or(Vec::new()) };
        } else if self.node_count > NODE_COUNT_MAX {
            return Condition { compared: VariableSet::new(), ..self.build_leaf(expression.list_variables()) };
        }
        let Outcome { value, includes_null } = outcome;
        let as_boolean = |operand: &Scalar| [false, true].into_iter().find(|it| *operand == Scalar::new_boolean(*it));
        match expression.as_call() {
            Some((function @ (Function::And | Function::Or), operands)) => {
                let operands = operands.iter().map(|operand| self.convert_scalar(operand, outcome)).collect();
                match (*function == Function::And) == value {
                    true => Condition::new_and(operands, VariableSet::new()),
                    false => Condition::new_or(operands),
                }
            }
            Some((Function::Not, [operand])) => self.convert_scalar(operand, Outcome { value: !value, includes_null }),
            Some((Function::Coalesce, [operand, default])) if let Some(default) = as_boolean(default) => {
                self.convert_scalar(operand, Outcome { value, includes_null: default == value })
            }
            Some((Function::Compare(Comparison::Equal), [operand, other])) if let Some(other) = as_boolean(other) => {
                self.convert_scalar(operand, Outcome { value: value == other, includes_null })
            }
            Some((Function::IsDistinctFrom, [operand, other])) if let Some(other) = as_boolean(other) => {
                self.convert_scalar(operand, Outcome { value: value != other, includes_null: value })
            }
            // The test for NULL of `IN (query)` is not the author's.
            _ if let Some((has_match, _)) = split_quantified_subquery(expression) => match outcome {
                Outcome::TRUE => self.convert_scalar(has_match, outcome),
                _ => self.build_leaf(expression.list_variables()),
            },
            Some((Function::Case | Function::Coalesce, _)) => {
                self.convert_selection(expression, |this, result| this.convert_scalar(result, outcome))
            }
            None if let Some(definition) = self.find_definition(expression) => self.convert_scalar(definition, outcome),
            _ => self.convert_test(expression, outcome),
        }
    }

    /// Returns the condition that `selection`, a `CASE` or `COALESCE`, has a result which satisfies `convert_result`.
    fn convert_selection(
        &mut self,
        selection: &Scalar,
        convert_result: impl Fn(&mut Self, &Scalar) -> Condition,
    ) -> Condition {
        let (function, operands) = selection.as_call().expect("the selection is a call");
        let (last, earlier) = operands.split_last().expect("the selection has an operand");
        let mut condition = convert_result(self, last);
        for pair in earlier.chunks(if *function == Function::Case { 2 } else { 1 }).rev() {
            let (test, result) = match pair {
                [test, result] => (test.clone(), result),
                _ => (Scalar::new_not(Scalar::new_is_null(pair[0].clone())), &pair[0]),
            };
            let selected = vec![self.convert_scalar(&test, Outcome::TRUE), convert_result(self, result)];
            let skipped = vec![self.convert_scalar(&test, Outcome::NOT_TRUE), condition];
            condition =
                Condition::new_or([selected, skipped].map(|it| Condition::new_and(it, VariableSet::new())).into());
        }
        condition
    }

    /// Converts `test`, which has no boolean operator at its top, together with the rows of the subqueries that it needs.
    fn convert_test(&mut self, test: &Scalar, outcome: Outcome) -> Condition {
        let (variables, mut conjunction) = (test.list_variables(), Conjunction::default());
        let needs_value = |variable: Variable| match test.as_call() {
            Some((Function::IsNull, [operand])) => !outcome.value && operand.is_null_propagating(&[variable].into()),
            Some((Function::Any(_), [_, array])) if array.is_null_propagating(&[variable].into()) => {
                !outcome.includes_null
            }
            _ if outcome == Outcome::TRUE => test.is_null_rejecting(&[variable].into()),
            _ => !outcome.includes_null && test.is_null_propagating(&[variable].into()),
        };
        let find_needed_join = |variable: &Variable| {
            let join = self.find_unmatched_join(*variable)?;
            let Item::Left { input, .. } = join else { return None };
            // No expression reads a subquery whose gate is false.
            let has_row = input.predicates.is_empty() && input.items.iter().all(Item::is_never_empty);
            (has_row || needs_value(*variable)).then_some((join, input))
        };
        if let Some((join, input)) = variables.iter().find_map(find_needed_join) {
            self.matched_joins.push(join);
            self.add_block(input, &mut conjunction);
            conjunction.operands.push(self.convert_scalar(test, outcome));
            self.matched_joins.pop();
        } else if let [(reduce, aggregate)] =
            Vec::from_iter(variables.iter().filter_map(|it| self.find_aggregate(*it)))[..]
            && self.matched_aggregates.is_disjoint(&variables)
            && self.find_unmatched_join(aggregate.output).is_none()
            && match aggregate.function {
                AggregateFunction::Count => excludes_count(test, outcome.value, 0),
                _ => needs_value(aggregate.output),
            }
        {
            self.matched_aggregates.insert(aggregate.output);
            self.add_block(&reduce.input, &mut conjunction);
            let is_true_argument =
                aggregate.function == AggregateFunction::BoolOr && test.as_call().is_none() && outcome.value;
            let conditions = aggregate.filter.iter().chain(aggregate.argument.iter().filter(|_| is_true_argument));
            conjunction.operands.extend(conditions.map(|it| self.convert_scalar(it, Outcome::TRUE)));
            if aggregate.function == AggregateFunction::Count {
                // A higher bound also depends on the outer joins and on the other operands of the aggregate.
                let variables = self.items[&aggregate.output].list_free_variables();
                conjunction.operands.extend(excludes_count(test, outcome.value, 1).then(|| self.build_leaf(variables)));
            } else if !is_true_argument {
                conjunction.operands.push(self.convert_comparison(test, outcome));
            }
            self.matched_aggregates.remove(&aggregate.output);
        } else {
            return self.convert_comparison(test, outcome);
        }
        Condition::new_and(conjunction.operands, conjunction.tables)
    }

    fn convert_comparison(&mut self, test: &Scalar, outcome: Outcome) -> Condition {
        let mut leaf = self.build_leaf(test.list_variables());
        let inputs = self.list_subjects(test.list_variables());
        let is_match = test
            .as_call()
            .is_none_or(|(function, _)| ["=", "@>", "<@", "?"].contains(&get_predicate(function).get_name()));
        leaf.is_claim_test =
            is_match && outcome == Outcome::TRUE && !inputs.is_empty() && inputs.iter().all(|it| self.is_claim(*it));
        let (function, left, right) = match test.as_call() {
            Some((function, [left, right])) => (function, left, right),
            Some((Function::IsNull, [operand]))
                if inputs.iter().all(|it| self.keys.contains(it) || self.is_claim(*it)) =>
            {
                // A NULL key selects no row, whereas a function such as `array_position` is NULL for some values.
                let selects_values = outcome.value || !self.is_parameter(operand);
                leaf.compared.retain(|subject| selects_values && self.keys.contains(subject));
                let key = self.resolve_value(operand).as_variable();
                leaf.compared.extend(key.filter(|it| outcome.value && self.keys.contains(it)));
                return leaf;
            }
            _ => return leaf,
        };
        let convert_pair = |this: &mut Self, function: &Function, left: &Scalar, right: &Scalar| {
            let comparison = Scalar::new_call(function.clone(), vec![left.clone(), right.clone()], DataType::Boolean);
            // The author has not written this comparison, so it states nothing about a claim.
            match strip_widening(left) == strip_widening(right) {
                true => Condition::default(),
                false => Condition { is_claim_test: false, ..this.convert_scalar(&comparison, outcome) },
            }
        };
        let [left, right] = [left, right].map(|operand| self.resolve_value(operand));
        let is_selection =
            |operand: &Scalar| matches!(operand.as_call(), Some((Function::Case | Function::Coalesce, _)));
        if is_selection(left) {
            return self.convert_selection(left, |this, result| convert_pair(this, function, result, right));
        } else if is_selection(right) {
            return self.convert_selection(right, |this, result| convert_pair(this, function, left, result));
        } else if let (Function::Any(predicate) | Function::All(predicate), Some((Function::Array, elements))) =
            (function, right.as_call())
            && !right.list_variables().is_empty()
        {
            let operands = elements.iter().map(|element| convert_pair(self, predicate, left, element)).collect();
            return match matches!(function, Function::All(_)) == outcome.value {
                true => Condition::new_and(operands, VariableSet::new()),
                false => Condition::new_or(operands),
            };
        }
        if outcome.value && searches_empty_array(function, left, right) {
            return Condition::new_or(Vec::new());
        }
        let (predicate, is_element) = match function {
            Function::Any(predicate) if outcome.value => (&**predicate, true),
            Function::All(predicate) if !outcome.value => (&**predicate, true),
            _ => (function, false),
        };
        let equalities = match (predicate.get_name(), outcome.value) {
            ("=", false) | ("<>" | "IS DISTINCT FROM", true) => {
                if leaf.subjects.len() == 1 {
                    leaf.compared.retain(|subject| !self.keys.contains(subject));
                }
                Vec::new()
            }
            _ if outcome.includes_null && *predicate != Function::IsDistinctFrom => Vec::new(),
            ("=", true) | ("<>" | "IS DISTINCT FROM", false) => {
                vec![self.find_equality(left, right, true), self.find_equality(right, left, !is_element)]
            }
            (name @ ("<@" | "@>"), true) => {
                let (content, container) = if name == "<@" { (left, right) } else { (right, left) };
                let elements = list_elements(content).into_iter();
                let list_equalities =
                    |it| [self.find_equality(it, container, true), self.find_equality(container, it, false)];
                elements.flat_map(list_equalities).collect()
            }
            ("&&" | "?" | "?|", true) => {
                vec![self.find_equality(left, right, false), self.find_equality(right, left, false)]
            }
            // The pattern's author permits a class of values.
            ("~~" | "^@" | "starts_with", true)
                if self.list_subjects(right.list_variables()).is_disjoint(&self.keys) =>
            {
                vec![self.find_equality(left, right, false), self.find_equality(right, left, false)]
            }
            _ => Vec::new(),
        };
        Condition { kind: ConditionKind::Leaf(equalities.into_iter().flatten().collect()), ..leaf }
    }

    /// Returns what it proves about the only subject of `side`, besides claims, that it matches `other`.
    /// `is_whole` tells whether each element of `side` does.
    fn find_equality(&self, side: &Scalar, other: &Scalar, is_whole: bool) -> Option<Equality> {
        let [subjects, sources] = [side, other].map(|operand| self.list_subjects(operand.list_variables()));
        let (claims, targets): (VariableSet, VariableSet) = subjects.iter().partition(|it| self.is_claim(**it));
        let target = *targets.first().filter(|_| targets.len() == 1)?;
        let is_subject = self.resolve_value(side).as_variable() == Some(target);
        // Another element of the array can match instead of the key.
        let has_other_elements = side.data_type.get_element_type().is_some()
            && self.keys.contains(&target)
            && !matches!(list_elements(self.resolve_value(side))[..],
                [element] if element.data_type.get_element_type().is_none() || self.is_parameter(element));
        let is_equality = !sources.is_empty()
            && (is_whole || !has_other_elements)
            && sources.is_disjoint(&subjects)
            && (sources.len() == 1 || sources.is_disjoint(&self.keys))
            && (side.data_type != DataType::Boolean || is_subject)
            && (claims.is_empty() || !self.mixed_keys.contains(&target))
            && (is_whole && self.is_parameter(side) || !self.whole_arrays.contains(&target));
        is_equality.then(|| Equality { sources: &sources | &claims, target })
    }

    /// Returns whether `value` is a parameter, or its cast.
    fn is_parameter(&self, value: &Scalar) -> bool {
        match self.resolve_value(value).as_call() {
            Some((function, [operand])) if function.is_cast() => self.is_parameter(operand),
            Some(_) => false,
            None => self.statement.variables.is_view_constant(self.resolve_value(value)),
        }
    }

    /// Returns a leaf that reads `variables`, and all that selects the rows of their subqueries.
    fn build_leaf(&self, variables: VariableSet) -> Condition {
        let subjects = self.expand_variables(variables, |variable| {
            let reduce = self.find_aggregate(variable).filter(|_| !self.matched_aggregates.contains(&variable));
            match (self.find_unmatched_join(variable), reduce) {
                (Some(join), _) => Some(join.list_free_variables()),
                (_, Some((reduce, _))) => {
                    Some(self.items[&variable].list_free_variables().iter().chain(&reduce.group_key).copied().collect())
                }
                _ => match self.items.get(&variable) {
                    Some(Item::Reduce(_)) => Some(self.list_operands(variable).unwrap_or_default()),
                    Some(Item::Windows { windows, .. }) => {
                        Some(windows.iter().flat_map(|it| it.list_operands()).collect())
                    }
                    _ => self.list_operands(variable),
                },
            }
        });
        let compared = &(&subjects - &self.mixed_keys) - &self.whole_arrays;
        Condition { subjects, compared, ..Condition::default() }
    }

    /// Returns the subjects that supply the values of `variables`.
    fn list_subjects(&self, variables: impl IntoIterator<Item = Variable>) -> VariableSet {
        let list_operands = |it| self.list_operands(it).filter(|_| self.find_unmatched_join(it).is_none());
        self.expand_variables(variables, list_operands)
    }

    /// Replaces each variable by the result of `expand` until that is `None`, and then each stored column by its table.
    fn expand_variables(
        &self,
        variables: impl IntoIterator<Item = Variable>,
        expand: impl Fn(Variable) -> Option<VariableSet>,
    ) -> VariableSet {
        let (mut subjects, mut visited, mut stack) =
            (VariableSet::new(), VariableSet::new(), Vec::from_iter(variables));
        while let Some(variable) = stack.pop() {
            if visited.insert(variable) && Some(variable) != self.statement.clock.now {
                match expand(variable) {
                    Some(operands) => stack.extend(operands),
                    None => _ = subjects.insert(self.list_columns(variable).first().copied().unwrap_or(variable)),
                }
            }
        }
        subjects
    }

    /// Returns the variables from which the value of `variable` is computed within one row.
    fn list_operands(&self, variable: Variable) -> Option<VariableSet> {
        use AggregateFunction::{ArrayAgg, Max, Min};
        match self.items.get(&variable) {
            Some(item @ (Item::Map(..) | Item::Unnest(_))) => Some(item.list_free_variables()),
            Some(Item::Reduce(_)) if self.matched_aggregates.contains(&variable) => {
                let (_, aggregate) = self.find_aggregate(variable)?;
                aggregate
                    .argument
                    .as_ref()
                    .filter(|_| matches!(aggregate.function, ArrayAgg | Max | Min))
                    .map(Scalar::list_variables)
            }
            Some(_) => None,
            None => self.statement.clock.bounds.iter().find(|it| it.0 == variable).map(|it| it.1.list_variables()),
        }
    }

    fn find_unmatched_join(&self, variable: Variable) -> Option<&'a Item> {
        let is_unmatched = |join: &&Item| !self.matched_joins.iter().any(|it| std::ptr::eq(*it, *join));
        self.outer_joins.get(&variable)?.iter().copied().find(is_unmatched)
    }

    fn find_aggregate(&self, variable: Variable) -> Option<(&'a Reduce, &'a Aggregate)> {
        let Item::Reduce(reduce) = self.items.get(&variable)? else { return None };
        Some((reduce, reduce.aggregates.iter().find(|aggregate| aggregate.output == variable)?))
    }

    /// Returns the expression of `reference`, if that is a computed column which no outer join can replace by NULL.
    fn find_definition(&self, reference: &Scalar) -> Option<&'a Scalar> {
        let variable = reference.as_variable().filter(|it| self.find_unmatched_join(*it).is_none())?;
        if let Item::Map(_, definition) = self.items.get(&variable)? { Some(definition) } else { None }
    }

    fn resolve_value<'s>(&self, value: &'s Scalar) -> &'s Scalar
    where
        'a: 's,
    {
        let value = strip_widening(value);
        self.find_definition(value).map_or(value, |definition| self.resolve_value(definition))
    }

    fn list_mixed_keys(&self) -> VariableSet {
        let (mut mixed_keys, mut stack) = (VariableSet::new(), list_expressions(&self.statement.block));
        while let Some(expression) = stack.pop() {
            let Some((function, operands)) = expression.as_call() else { continue };
            stack.extend(operands);
            let values = operands.iter().filter(|operand| operand.data_type != DataType::Boolean);
            let subjects =
                values.flat_map(|it| self.expand_variables(it.list_variables(), |it| self.list_operands(it)));
            let (subjects, name) = (Vec::from_iter(subjects), function.get_name());
            let selects_claim = ["CASE", "coalesce", "greatest", "least"].contains(&name)
                && subjects.iter().any(|subject| self.is_claim(*subject));
            let is_repeated =
                |key| expression.data_type == DataType::Boolean && subjects.iter().filter(|it| *it == key).count() > 1;
            mixed_keys
                .extend(subjects.iter().filter(|it| self.keys.contains(it) && (selects_claim || is_repeated(*it))));
        }
        mixed_keys
    }
}

/// Returns whether `test`, which reads one count, cannot have `value` for `row_count`.
fn excludes_count(test: &Scalar, value: bool, row_count: i64) -> bool {
    let Some((Function::Compare(comparison), [left, right])) = test.as_call() else { return false };
    let read_integer = |operand: &Scalar| operand.as_variable().map(|_| row_count).or(operand.as_integer_literal());
    let (Some(left_value), Some(right_value)) = (read_integer(left), read_integer(right)) else { return false };
    let result = match comparison {
        Comparison::Equal => left_value == right_value,
        Comparison::NotEqual => left_value != right_value,
        Comparison::Less => left_value < right_value,
        Comparison::LessOrEqual => left_value <= right_value,
        Comparison::Greater => left_value > right_value,
        Comparison::GreaterOrEqual => left_value >= right_value,
    };
    test.list_variables().len() == 1 && result != value
}

/// Returns whether the call is false because it needs an element of the empty array, which `ARRAY(query)` is without a row.
fn searches_empty_array(function: &Function, left: &Scalar, right: &Scalar) -> bool {
    let is_empty =
        |array: &Scalar| array.as_literal().and_then(Datum::as_array).is_some_and(|it| it.count_values() == 0);
    let has_element = |array: &Scalar| matches!(array.as_call(), Some((Function::Array, [first, ..])) if first.data_type.get_element_type().is_none());
    match function {
        Function::Any(_) => is_empty(right),
        _ if function.get_name() == "<@" => has_element(left) && is_empty(right),
        _ => function.get_name() == "@>" && is_empty(left) && has_element(right),
    }
}

/// Returns the values that the constructors at the top of `content` combine.
fn list_elements(content: &Scalar) -> Vec<&Scalar> {
    match content.as_call() {
        Some((function, elements))
            if *function == Function::Array
                || matches!(function.get_name(), "jsonb_build_array" | "jsonb_build_object") =>
        {
            elements.iter().flat_map(list_elements).collect()
        }
        _ => vec![content],
    }
}

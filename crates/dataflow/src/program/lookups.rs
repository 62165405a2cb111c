//! Recognizes the joins whose right side is one lookup in an arrangement, and compiles them to delta joins.

use livejoin_data::AggregateFunction;
use livejoin_sql::plan::{self, JoinKind, Node, Variable};

use super::StepKind;
use super::compiler::{Compiler, Relation};
use crate::arrangement::IndexKey;
use crate::operator::delta_join::{CountRows, DeltaJoinDefinition, Lookup, LookupKind};
use crate::tuple::Location;

/// The Cargo feature `stored-joins` makes every join store its right side, so a left change never reads an arrangement
/// for a key that is already demanded. It is off because the board query is then slower and needs more memory (see
/// `journal/operators.md`). Turn it on to compare the two designs, or to test the general join on every query.
const ARE_DELTA_JOINS_ENABLED: bool = !cfg!(feature = "stored-joins");

/// The right side of a join that a [`Lookup`] can evaluate.
pub(super) struct LookupPattern<'a> {
    scan: &'a plan::Scan,
    /// The count's variable, and the conditions of a counted row.
    count: Option<(Variable, Vec<plan::Scalar>)>,
}

impl<'a> Compiler<'a> {
    pub(super) fn match_lookup(&self, right: &'a Node) -> Option<LookupPattern<'a>> {
        let pattern = match &right.operator {
            // With a filter, a left change could read many more rows than it emits.
            plan::Operator::Scan(scan) => {
                let is_unfiltered = scan.filter.is_none() && !right.has_at_most_one_row;
                (is_unfiltered || self.is_primary_lookup(scan)).then_some(LookupPattern { scan, count: None })
            }
            plan::Operator::Reduce { input, group_key, aggregates } => match (&input.operator, &aggregates[..]) {
                (plan::Operator::Scan(scan), [aggregate]) if group_key.is_empty() => self.match_count(scan, aggregate),
                _ => None,
            },
            _ => None,
        }?;
        let keys = pattern.scan.key.iter().map(|(_, scalar)| scalar);
        let mut scalars = keys.chain(&pattern.scan.filter).chain(pattern.count.iter().flat_map(|count| &count.1));
        (ARE_DELTA_JOINS_ENABLED && !scalars.any(|scalar| self.can_fail(scalar))).then_some(pattern)
    }

    pub(super) fn compile_delta_join(
        &mut self,
        kind: JoinKind,
        mut relation: Relation<'a>,
        right: &Node,
        LookupPattern { scan, count }: LookupPattern<'a>,
    ) -> Relation<'a> {
        let (left, is_inner) = (relation.shape, kind == JoinKind::Inner && count.is_none());
        let left_locations = right.bindings.iter().map(|&variable| relation.locate(variable));
        let left_locations = left_locations.filter(|location: &Location| !location.is_in_binding()).collect();
        let (index_key, key) = self.compile_key(scan, &relation);
        let (input, index) = self.add_index(scan, self.compile_unpaged_index(scan, index_key, None));
        let kind = if let Some((output, conditions)) = count {
            relation.add_source([(0, output)]);
            let mut counted = self.create_relation(relation.scope);
            counted.add_source(scan.columns.iter().copied());
            let filter = (!conditions.is_empty()).then(|| counted.resolve(&plan::Scalar::new_and(conditions)));
            LookupKind::Count { filter }
        } else if index.key == IndexKey::Primary {
            relation.add_source(scan.columns.iter().copied());
            LookupKind::Row { filter: scan.filter.as_ref().map(|filter| relation.resolve(filter)) }
        } else {
            relation.add_source(scan.columns.iter().copied());
            relation.shape.is_single_row = false;
            LookupKind::Rows
        };
        let right_columns = scan.columns.iter().map(|(column, _)| *column).collect();
        let has_right_row = !matches!(kind, LookupKind::Count { .. });
        let counted_columns = (!has_right_row)
            .then(|| index.get_column_mask().unite_with(scan.columns.iter().map(|(column, _)| *column).collect()));
        counted_columns.into_iter().for_each(|columns| self.program.inputs[input].layout.add_count(columns));
        let lookup = Lookup { kind, input, index, key, left_locations, right_columns, counted_columns, is_inner };

        let (join, step) = self.find_appendable_join(&relation, &lookup).unwrap_or_else(|| {
            let join = self.program.delta_joins.len();
            let definition = DeltaJoinDefinition { left, lookups: Vec::new(), count_rows: CountRows::default() };
            self.program.delta_joins.push(definition);
            (join, self.add_step(&mut relation, StepKind::DeltaJoin(join), true))
        });
        let lookups = &mut self.program.delta_joins[join].lookups;
        self.program.inputs[input].readers.push((step, lookups.len()));
        lookups.push(lookup);
        if has_right_row { self.describe_unreadable_values(relation, scan) } else { relation }
    }

    /// Left rows with one key share their count, so its conditions must not depend on them.
    fn match_count(&self, scan: &'a plan::Scan, aggregate: &plan::Aggregate) -> Option<LookupPattern<'a>> {
        let find_column = |variable: &Variable| scan.columns.iter().find(|it| it.1 == *variable).map(|it| it.0);
        let primary_key = &self.get_table(scan).primary_key;
        let is_key_column =
            |it: &plan::Scalar| it.as_column().and_then(find_column).is_some_and(|it| primary_key.contains(&it));
        let nullable_argument = aggregate.argument.clone().filter(|argument| !is_key_column(argument));
        let is_not_null = nullable_argument.map(|argument| plan::Scalar::new_not(plan::Scalar::new_is_null(argument)));
        let conditions: Vec<_> =
            [scan.filter.clone(), aggregate.filter.clone(), is_not_null].into_iter().flatten().collect();
        let mut is_correlated = false;
        for condition in &conditions {
            condition.visit_columns(&mut |variable, _| is_correlated |= find_column(variable).is_none());
        }
        (aggregate.function == AggregateFunction::Count && !aggregate.is_distinct && !is_correlated)
            .then_some(LookupPattern { scan, count: Some((aggregate.output, conditions)) })
    }

    /// Returns the delta join that produces `relation` and its step, if it can take `lookup`.
    fn find_appendable_join(&self, relation: &Relation<'_>, lookup: &Lookup) -> Option<(usize, usize)> {
        let &[step] = &relation.producers[..] else { return None };
        let StepKind::DeltaJoin(join) = self.program.steps[step].kind else { return None };
        self.program.delta_joins[join].can_append(lookup).then_some((join, step))
    }
}

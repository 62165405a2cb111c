//! Proves which scans need only the view's partition, of their table or of a routing.
//!
//! The proof is relative to one expression over parameters, the partition value. It finds a route for a scan such that
//! every row that can affect the result has the partition value among its route values. There are three rules.
//!
//! **Own column.** A variable is *pinned* if each of its values is NULL or equals the partition value. A scan that
//! equates a column with a pinned variable or the partition value defines a pinned variable, and is routed by that
//! column: no row equals NULL. Outer joins preserve the property, because they only add NULL.
//!
//! **Parent.** A scan that equates columns with the whole primary key of a routed row is routed through that row. The
//! row must exist whenever the scan matters: either one of the compared values is NULL without it, or the scan is on the
//! right side of a join in which each left row stems from it.
//!
//! **Referrer.** A scan that equates columns with any other columns of a routed row is routed through all rows that have
//! those values, of which that row is one. One of the compared values must be NULL without it.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{DataType, FanOut, Route, RouteHop, Schema, Table};

use crate::plan::{JoinKind, Node, Operator, Recursion, Scalar, Scan, Variable};
use crate::relation::{VariableSet, Variables};
use crate::scalar::ScalarExt;

#[derive(Clone, Copy)]
pub(crate) enum PartitionChoice<'a> {
    /// The value with the highest `Score`.
    Best,
    Fixed(Option<&'a Scalar>),
}

/// Marks the scans for the partition value of `choice`, and returns that value.
///
/// The choice does not depend on `schema.routings`, so a view keeps its partition while they are built.
pub(super) fn confine_scans(
    root: &mut Node,
    schema: &Schema,
    variables: &Variables,
    choice: PartitionChoice<'_>,
) -> Option<Scalar> {
    if let PartitionChoice::Fixed(value) = choice {
        return value.inspect(|value| _ = Analysis::new(schema, variables, value).visit_node(root, &[])).cloned();
    }
    let mut candidates: Vec<Scalar> = Vec::new();
    for (_, value) in root.list_scans().into_iter().flat_map(Scan::list_equalities) {
        if variables.is_view_constant(&value) && !candidates.contains(&value) {
            candidates.push(value);
        }
    }
    let mut mark_scans = |partition_value: &Scalar| {
        let mut analysis = Analysis::new(schema, variables, partition_value);
        analysis.visit_node(root, &[]);
        let has_first_scan = root.list_scans().first().is_some_and(|scan| !scan.is_replicated());
        Score { has_first_scan, ..analysis.score }
    };
    let best = candidates.into_iter().rev().max_by_key(&mut mark_scans)?;
    (mark_scans(&best).scan_count > 0).then_some(best)
}

/// Ranks partition values. The fields are compared in order, and the counts are of scans that need one partition.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Score {
    /// Without the lookups by primary key, of which an engine keeps only the watched rows in memory.
    multi_row_scan_count: usize,
    /// The scans that `livejoin.toml` confines, which need no copy.
    declared_scan_count: usize,
    scan_count: usize,
    /// Lookups lead from the first scan to its parents, which tend to have fewer rows and changes.
    has_first_scan: bool,
    /// Without statistics, the name and the type of a column suggest whether it has many distinct values.
    has_identifier_name: bool,
    has_identifier_type: bool,
    /// Many queries use the same claim, so they share routings and engines.
    is_claim: bool,
}

/// A value that a scan compares a column with.
#[derive(Clone, PartialEq)]
enum Term {
    Variable(Variable),
    Expression(Scalar),
}

impl From<&Scalar> for Term {
    fn from(value: &Scalar) -> Self {
        value.as_variable().map_or_else(|| Self::Expression(value.clone()), Self::Variable)
    }
}

/// What is known about each row of a scan whose route value is the partition value.
#[derive(Clone)]
struct RoutedRow {
    route: Route,
    /// By column index: the terms that are NULL or equal to that column.
    column_terms: BTreeMap<usize, Vec<Term>>,
    /// The variables that are NULL unless the row exists.
    witnesses: VariableSet,
}

impl RoutedRow {
    fn is_witness(&self, term: &Term) -> bool {
        matches!(term, Term::Variable(variable) if self.witnesses.contains(variable))
    }

    /// Returns the columns that `equalities` tie to `primary_key`, if the row exists whenever they are true.
    fn match_key(
        &self,
        primary_key: &[usize],
        equalities: &[(usize, Term)],
        is_known_to_exist: bool,
    ) -> Option<Vec<usize>> {
        let find_equality = |key_index: &usize| {
            let terms = self.column_terms.get(key_index)?;
            equalities.iter().filter(|(_, term)| terms.contains(term)).min_by_key(|(_, term)| !self.is_witness(term))
        };
        let matches = primary_key.iter().map(find_equality).collect::<Option<Vec<_>>>()?;
        let exists = is_known_to_exist || matches.iter().any(|(_, term)| self.is_witness(term));
        exists.then(|| matches.iter().map(|(index, _)| *index).collect())
    }

    /// Returns the hop from a row of `table` that satisfies `equalities` to this row and those with the same values.
    fn match_referrer(&self, table: &Table, equalities: &[(usize, Term)]) -> Option<RouteHop> {
        let mut referrer_columns = BTreeMap::new();
        let mut has_witness = false;
        for (index, term) in equalities {
            if let Some((&referrer_index, _)) = self.column_terms.iter().find(|(_, terms)| terms.contains(term)) {
                referrer_columns.insert(*index, referrer_index);
                has_witness |= self.is_witness(term) && has_many_values(&table.columns[*index].data_type);
            }
        }
        let starts_at_primary_key = table.primary_key.iter().all(|index| referrer_columns.contains_key(index));
        let columns =
            if starts_at_primary_key { table.primary_key.clone() } else { referrer_columns.keys().copied().collect() };
        let referrer_columns = columns.iter().map(|index| referrer_columns[index]).collect();
        let fan_out = Some(FanOut { referrer_columns, starts_at_primary_key });
        has_witness.then_some(RouteHop { columns, table: self.route.table, fan_out })
    }

    /// Returns the route of `table` whose first hop is `hop`, which leads to this row.
    fn extend_route(&self, table: &Table, hop: RouteHop) -> Route {
        let hops = std::iter::once(hop).chain(self.route.hops.iter().cloned()).collect();
        Route { table: table.id, hops, column: self.route.column }
    }

    /// Records that `alias` is NULL or equal to `variable`.
    fn add_alias(&mut self, alias: Variable, variable: Variable) {
        for terms in self.column_terms.values_mut().filter(|terms| terms.contains(&Term::Variable(variable))) {
            terms.push(Term::Variable(alias));
        }
        if self.witnesses.contains(&variable) {
            self.witnesses.insert(alias);
        }
    }

    /// Keeps what also holds for `other`.
    fn intersect_with(&mut self, other: &Self) {
        for (index, terms) in &mut self.column_terms {
            terms.retain(|term| other.column_terms.get(index).is_some_and(|other_terms| other_terms.contains(term)));
        }
        self.witnesses = &self.witnesses & &other.witnesses;
    }
}

fn has_many_values(data_type: &DataType) -> bool {
    !matches!(data_type, DataType::Boolean | DataType::Enum(_))
}

/// An index into `Analysis::routed_rows`.
type RoutedRowId = usize;

#[derive(Clone)]
struct Analysis<'a> {
    schema: &'a Schema,
    partition_value: &'a Scalar,
    /// False for a constant, a boolean and an enum, which would put all rows into a few partitions.
    is_routable: bool,
    pinned: VariableSet,
    routed_rows: Vec<RoutedRow>,
    score: Score,
}

impl<'a> Analysis<'a> {
    fn new(schema: &'a Schema, variables: &Variables, partition_value: &'a Scalar) -> Self {
        let parameters = partition_value.list_variables();
        let data_type = &partition_value.data_type;
        Self {
            schema,
            partition_value,
            is_routable: !parameters.is_empty() && has_many_values(data_type),
            pinned: VariableSet::new(),
            routed_rows: Vec::new(),
            score: Score {
                has_identifier_type: data_type.is_integer() || *data_type == DataType::Uuid,
                is_claim: parameters.iter().any(|variable| variables.is_claim(*variable)),
                ..Score::default()
            },
        }
    }

    fn is_pinned(&self, expression: &Scalar) -> bool {
        expression == self.partition_value
            || expression.as_variable().is_some_and(|variable| self.pinned.contains(&variable))
    }

    /// `existing_rows` exist whenever `node` is evaluated. Returns the rows from which every row of `node` stems.
    fn visit_node(&mut self, node: &mut Node, existing_rows: &[RoutedRowId]) -> Vec<RoutedRowId> {
        match &mut node.operator {
            Operator::Scan(scan) => Vec::from_iter(self.visit_scan(scan, existing_rows)),
            Operator::SingleRow
            | Operator::Elements { .. }
            | Operator::Unnest(_)
            | Operator::PreviousRows { .. }
            | Operator::TimeWindow { .. } => Vec::new(),
            Operator::Map { input, columns } => {
                let source_rows = self.visit_node(input, existing_rows);
                for (alias, expression) in columns {
                    if self.is_pinned(expression) {
                        self.pinned.insert(*alias);
                    }
                    if let Some(variable) = expression.as_variable() {
                        self.routed_rows.iter_mut().for_each(|row| row.add_alias(*alias, variable));
                    }
                }
                source_rows
            }
            Operator::Reduce { input, group_key, .. } => {
                let source_rows = self.visit_node(input, existing_rows);
                if group_key.is_empty() { Vec::new() } else { source_rows }
            }
            Operator::Filter { input, .. }
            | Operator::TopK { input, .. }
            | Operator::Window { input, .. }
            | Operator::CompareTime { input, .. }
            | Operator::MaxOneRow { input } => self.visit_node(input, existing_rows),
            Operator::Join { kind, left, right } => {
                let left_rows = self.visit_node(left, existing_rows);
                let right_rows = self.visit_node(right, &[existing_rows, &left_rows].concat());
                if *kind == JoinKind::Inner { [left_rows, right_rows].concat() } else { left_rows }
            }
            Operator::UnionAll { branches, outputs } => {
                self.visit_union(branches, outputs, existing_rows);
                Vec::new()
            }
            Operator::Recursion(recursion) => {
                self.visit_recursion(recursion, existing_rows);
                Vec::new()
            }
        }
    }

    /// By induction, a column is pinned if it is in the base, and a step keeps it so. No previous row is routed.
    fn visit_recursion(&mut self, recursion: &mut Recursion, existing_rows: &[RoutedRowId]) {
        self.visit_node(&mut recursion.base, existing_rows);
        let mut columns = recursion.columns.clone();
        columns.retain(|column| self.pinned.contains(&column.base));
        loop {
            let mut attempt = self.clone();
            attempt.pinned.extend(columns.iter().flat_map(|column| [column.previous, column.output]));
            attempt.visit_node(&mut recursion.step, existing_rows);
            if columns.extract_if(.., |column| !attempt.pinned.contains(&column.step)).count() == 0 {
                return *self = attempt;
            }
        }
    }

    fn visit_union(
        &mut self,
        branches: &mut [(Node, Vec<Variable>)],
        outputs: &[Variable],
        existing_rows: &[RoutedRowId],
    ) {
        let mut common_rows: Option<Vec<RoutedRow>> = None;
        for (branch, columns) in branches.iter_mut() {
            let first_id = self.routed_rows.len();
            self.visit_node(branch, existing_rows);
            let mut branch_rows = self.routed_rows.split_off(first_id);
            for row in &mut branch_rows {
                outputs.iter().zip(&*columns).for_each(|(output, column)| row.add_alias(*output, *column));
            }
            common_rows.get_or_insert_with(|| branch_rows.clone()).retain_mut(|row| {
                let other = branch_rows.iter().find(|other| other.route == row.route);
                other.inspect(|other| row.intersect_with(other)).is_some()
            });
        }
        self.routed_rows.extend(common_rows.into_iter().flatten());
        for (index, output) in outputs.iter().enumerate() {
            if branches.iter().all(|(_, columns)| self.pinned.contains(&columns[index])) {
                self.pinned.insert(*output);
            }
        }
    }

    fn visit_scan(&mut self, scan: &mut Scan, existing_rows: &[RoutedRowId]) -> Option<RoutedRowId> {
        let table = self.schema.get_table(scan.table).expect("the plan was built from this schema");
        let equalities = scan.list_equalities();
        let pinned_equalities = equalities.iter().filter(|(_, value)| self.is_pinned(value));
        let pinned_indexes: BTreeSet<usize> = pinned_equalities.map(|(index, _)| *index).collect();
        let pinned_columns = scan.columns.iter().filter(|(index, _)| pinned_indexes.contains(index));
        self.pinned.extend(pinned_columns.map(|(_, variable)| *variable));

        let equalities: Vec<_> = equalities.iter().map(|(index, value)| (*index, Term::from(value))).collect();
        let declared_column = table.partition_column.filter(|index| pinned_indexes.contains(index));
        let own_column = declared_column.or(pinned_indexes.first().copied().filter(|_| self.is_routable));
        let route = match own_column {
            Some(column) => Some(Route { table: table.id, hops: Vec::new(), column }),
            None => self.find_joined_route(table, &equalities, existing_rows),
        };
        let route = route.filter(|_| declared_column.is_some() || self.schema.partition_count > 1);
        let is_declared = |route: &Route| route.hops.is_empty() && table.partition_column == Some(route.column);
        scan.is_confined = route.as_ref().is_some_and(is_declared);
        scan.route = route.clone().filter(|_| !scan.is_confined);
        let route = route?;

        let is_keyed = |index: &usize| scan.key.iter().any(|(key_index, _)| key_index == index);
        // A writer may decline a fan-out.
        if !route.has_fan_out() {
            self.score.multi_row_scan_count += usize::from(!table.primary_key.iter().all(is_keyed));
            self.score.declared_scan_count += usize::from(scan.is_confined);
            self.score.scan_count += 1;
        }
        self.score.has_identifier_name |=
            own_column.is_some_and(|index| table.columns[index].name.to_ascii_lowercase().ends_with("id"));

        let variables = scan.columns.iter().map(|(index, variable)| (*index, Term::Variable(*variable)));
        let mut column_terms: BTreeMap<usize, Vec<Term>> = BTreeMap::new();
        variables.chain(equalities).for_each(|(index, term)| column_terms.entry(index).or_default().push(term));
        self.routed_rows.push(RoutedRow {
            route,
            column_terms,
            witnesses: scan.columns.iter().map(|(_, variable)| *variable).collect(),
        });
        Some(self.routed_rows.len() - 1)
    }

    /// Returns the route of `table` through a routed row that has the fewest fan-out hops, and then the fewest hops.
    fn find_joined_route(
        &self,
        table: &Table,
        equalities: &[(usize, Term)],
        existing_rows: &[RoutedRowId],
    ) -> Option<Route> {
        let routes = self.routed_rows.iter().enumerate().filter_map(|(id, row)| {
            let joined_table = self.schema.get_table(row.route.table).expect("the plan was built from this schema");
            let hop = match row.match_key(&joined_table.primary_key, equalities, existing_rows.contains(&id)) {
                Some(columns) if joined_table.id == table.id && columns == table.primary_key => {
                    return Some(row.route.clone());
                }
                Some(columns) => RouteHop { columns, table: joined_table.id, fan_out: None },
                None => row.match_referrer(table, equalities)?,
            };
            Some(row.extend_route(table, hop))
        });
        routes.min_by_key(|route| (route.hops.iter().filter(|hop| hop.fan_out.is_some()).count(), route.hops.len()))
    }
}

//! Describes a query's plan, indexes and streams as text.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{Schema, Table};

use crate::plan::{Aggregate, JoinKind, Node, Operator, Scalar, Scan, SortKey, Variable};
use crate::query::Query;

impl Query {
    /// Returns the text of `livejoin explain`. `schema` is the schema of the query's application.
    pub fn explain(&self, schema: &Schema) -> String {
        let explainer = Explainer::new(self, schema);
        let mut lines = vec![format!("query {}", self.name)];
        let mut add_section = |title: &str, entries: Vec<String>| {
            lines.extend((!entries.is_empty()).then(|| format!("{title}:")));
            lines.extend(entries.into_iter().map(|entry| format!("  {entry}")));
        };
        add_section("guard", self.guard.iter().map(|guard| guard.name.clone()).collect());
        add_section("parameters", explainer.format_parameters());
        add_section(
            "columns",
            self.columns.iter().map(|column| format!("{} {}", column.name, column.data_type)).collect(),
        );
        add_section("plan", explainer.format_plan());
        add_section("indexes", explainer.format_indexes());
        add_section("streams", explainer.format_streams());
        lines.join("\n") + "\n"
    }

    /// Returns one line per reference to a partitioned table that reads all partitions, with the remedy.
    pub fn list_replicated_references(&self, schema: &Schema) -> Vec<String> {
        let explainer = Explainer::new(self, schema);
        let lines: BTreeSet<String> =
            self.plan.list_scans().into_iter().filter_map(|scan| explainer.format_replication(scan)).collect();
        Vec::from_iter(lines)
    }
}

struct Explainer<'a> {
    query: &'a Query,
    schema: &'a Schema,
    /// Unique among the variables that the plan uses.
    names: BTreeMap<Variable, String>,
}

impl<'a> Explainer<'a> {
    fn new(query: &'a Query, schema: &'a Schema) -> Self {
        let mut variables: BTreeSet<Variable> = query.plan.parameters.iter().copied().collect();
        let mut stack = vec![&query.plan.root];
        while let Some(node) = stack.pop() {
            variables.extend(&node.columns);
            if let Operator::Scan(scan) = &node.operator {
                variables.extend(scan.columns.iter().map(|(_, variable)| variable));
            }
            stack.extend(node.list_inputs());
        }
        let mut use_counts: BTreeMap<&str, usize> = BTreeMap::new();
        let names = variables.into_iter().map(|variable| {
            let name = query.plan.variables[variable.get_index()].name.as_str();
            let use_count = use_counts.entry(name).and_modify(|count| *count += 1).or_insert(1);
            (variable, if *use_count == 1 { name.to_owned() } else { format!("{name}#{use_count}") })
        });
        Self { query, schema, names: names.collect() }
    }

    fn get_table(&self, scan: &Scan) -> &'a Table {
        self.schema.get_table(scan.table).expect("the query was compiled against this schema")
    }

    fn format_scalar(&self, expression: &Scalar) -> String {
        expression.map_columns(&mut |variable| &self.names[variable]).to_string()
    }

    fn format_variables(&self, variables: &[Variable]) -> String {
        join_entries(variables.iter().map(|variable| self.names[variable].clone()))
    }

    fn format_order(&self, order: &[SortKey]) -> String {
        join_entries(order.iter().map(|SortKey { column, is_descending, is_nulls_first }| {
            let suffix = match (is_descending, is_nulls_first) {
                (false, false) => "",
                (false, true) => " NULLS FIRST",
                (true, true) => " DESC",
                (true, false) => " DESC NULLS LAST",
            };
            format!("{}{suffix}", self.names[column])
        }))
    }

    fn format_parameters(&self) -> Vec<String> {
        let entries = self.query.parameters.iter().map(|parameter| {
            let source = parameter.claim.as_ref().map(|claim| format!(" (claim {claim})")).unwrap_or_default();
            format!(":{} {}{source}", parameter.name, parameter.data_type)
        });
        entries.collect()
    }

    fn format_plan(&self) -> Vec<String> {
        let plan = &self.query.plan;
        let order = format_clause("order by", plan.order.as_ref().map(|order| self.format_order(order)));
        let mut lines = vec![format!("Output {}{order}", self.format_variables(&plan.output))];
        let mut stack = vec![(&plan.root, 1)];
        while let Some((node, depth)) = stack.pop() {
            lines.push(format!("{}{}", "  ".repeat(depth), self.format_operator(node)));
            stack.extend(node.list_inputs().into_iter().rev().map(|input| (input, depth + 1)));
        }
        lines
    }

    fn format_operator(&self, node: &Node) -> String {
        let format_optional = |keyword, value: &Option<Scalar>| {
            format_clause(keyword, value.as_ref().map(|value| self.format_scalar(value)))
        };
        match &node.operator {
            Operator::Scan(scan) => {
                let table = self.get_table(scan);
                let key = scan
                    .key
                    .iter()
                    .map(|(index, value)| format!("{} = {}", table.columns[*index].name, self.format_scalar(value)));
                let key = format_clause("by", Some(join_entries(key)));
                format!("Scan {}{key}{}", self.format_reference(scan), format_optional("filter", &scan.filter))
            }
            Operator::SingleRow => "SingleRow".to_owned(),
            Operator::Elements { array, output } => {
                let name = self.names.get(output).map_or("element", String::as_str);
                format!("Elements {name} of {}", self.format_scalar(array))
            }
            Operator::Filter { predicate, .. } => format!("Filter {}", self.format_scalar(predicate)),
            Operator::Map { columns, .. } => {
                let format_column = |(variable, value): &(Variable, Scalar)| {
                    format!("{} := {}", self.names[variable], self.format_scalar(value))
                };
                format!("Map {}", join_entries(columns.iter().map(format_column)))
            }
            Operator::Join { kind: JoinKind::Inner, .. } => "Join".to_owned(),
            Operator::Join { kind: JoinKind::Left, .. } => "LeftJoin".to_owned(),
            Operator::Reduce { group_key, aggregates, .. } => {
                let aggregates = join_entries(aggregates.iter().map(|aggregate| self.format_aggregate(aggregate)));
                format!(
                    "{}{}",
                    format!("Reduce {aggregates}").trim_end(),
                    format_clause("group by", Some(self.format_variables(group_key)))
                )
            }
            Operator::TopK { order, limit, offset, .. } => {
                let order = format_clause("order by", Some(self.format_order(order)));
                format!("TopK{order}{}{}", format_optional("limit", limit), format_optional("offset", offset))
            }
            Operator::UnionAll { outputs, .. } => {
                format!("UnionAll {}", self.format_variables(outputs)).trim_end().to_owned()
            }
            Operator::MaxOneRow { .. } => "MaxOneRow".to_owned(),
        }
    }

    fn format_aggregate(
        &self,
        Aggregate { output, function, argument, is_distinct, filter, order }: &Aggregate,
    ) -> String {
        let argument = argument.as_ref().map_or("*".to_owned(), |argument| self.format_scalar(argument));
        let distinct = if *is_distinct { "DISTINCT " } else { "" };
        let order = format_clause("ORDER BY", Some(self.format_order(order)));
        let filter = format_clause("FILTER", filter.as_ref().map(|filter| format!("({})", self.format_scalar(filter))));
        format!("{} := {}({distinct}{argument}{order}){filter}", self.names[output], function.get_name())
    }

    fn format_reference(&self, scan: &Scan) -> String {
        let name = &self.get_table(scan).name;
        if scan.alias == *name { name.clone() } else { format!("{name} {}", scan.alias) }
    }

    fn format_indexes(&self) -> Vec<String> {
        let entries = self.query.plan.list_scans().into_iter().map(|scan| {
            let table = self.get_table(scan);
            let indexes: BTreeSet<usize> = scan.key.iter().map(|(index, _)| *index).collect();
            let columns = join_entries(indexes.iter().map(|index| table.columns[*index].name.clone()));
            if indexes.is_empty() {
                format!("{}: none, every row is read", table.name)
            } else if indexes == table.primary_key.iter().copied().collect() {
                format!("{} ({columns}), the primary key", table.name)
            } else {
                format!("{} ({columns})", table.name)
            }
        });
        Vec::from_iter(entries.collect::<BTreeSet<_>>())
    }

    fn format_streams(&self) -> Vec<String> {
        let entries = self.query.plan.list_scans().into_iter().map(|scan| {
            let reference = self.format_reference(scan);
            match &self.query.partition_value {
                Some(value) if scan.is_confined => {
                    format!("{reference}: confined to the partition of {} (1 stream)", self.format_scalar(value))
                }
                _ => self
                    .format_replication(scan)
                    .unwrap_or_else(|| format!("{reference}: unpartitioned, replicated (1 stream)")),
            }
        });
        Vec::from_iter(entries.collect::<BTreeSet<_>>())
    }

    fn format_replication(&self, scan: &Scan) -> Option<String> {
        let table = self.get_table(scan);
        let column = &table.columns[table.partition_column.filter(|_| !scan.is_confined)?].name;
        let value = self
            .query
            .partition_value
            .as_ref()
            .map_or_else(|| format!(":jwt_{column}"), |value| self.format_scalar(value));
        Some(format!(
            "{}: replicated (all {} streams); to confine it, add {}.{column} = {value}",
            self.format_reference(scan),
            self.schema.partition_count,
            scan.alias,
        ))
    }
}

fn join_entries(entries: impl Iterator<Item = String>) -> String {
    entries.collect::<Vec<_>>().join(", ")
}

/// Returns ` keyword text`, or nothing if `text` is absent or empty.
fn format_clause(keyword: &str, text: Option<String>) -> String {
    text.filter(|text| !text.is_empty()).map(|text| format!(" {keyword} {text}")).unwrap_or_default()
}

//! Describes a query's plan, indexes and streams as text.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{Collation, Schema, Table, unescape_reserved_keys};

use crate::pages::PagedScan;
use crate::plan::{
    Aggregate, Frame, JoinKind, Node, Operator, Recursion, Scalar, Scan, SortKey, Variable, Window, WindowCall,
    WindowFunction,
};
use crate::query::Query;
use crate::ranges::ScanRange;
use crate::routing_report::format_route;
use crate::{TimeBound, TimeComparison};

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

    /// Returns one line per `ORDER BY` with a `LIMIT` that no index serves.
    pub fn list_unindexed_orders(&self, schema: &Schema) -> Vec<String> {
        let explainer = Explainer::new(self, schema);
        let mut lines = Vec::new();
        let mut stack = Vec::from_iter(self.plan.iter_roots());
        while let Some(node) = stack.pop() {
            lines.extend(explainer.format_unindexed_order(node));
            stack.extend(node.list_inputs());
        }
        lines
    }
}

struct Explainer<'a> {
    query: &'a Query,
    schema: &'a Schema,
    /// Unique among the variables that the plan uses.
    names: BTreeMap<Variable, String>,
    paged_scans: Vec<PagedScan<'a>>,
}

impl<'a> Explainer<'a> {
    fn new(query: &'a Query, schema: &'a Schema) -> Self {
        let mut variables: BTreeSet<Variable> = query.plan.parameters.iter().copied().collect();
        variables.extend(query.plan.list_time_bounds().iter().flat_map(|bound| [bound.now, bound.low, bound.high]));
        let mut paged_scans = Vec::new();
        let mut stack = Vec::from_iter(query.plan.iter_roots());
        while let Some(node) = stack.pop() {
            variables.extend(&node.columns);
            paged_scans.extend(node.list_paged_scans(&query.plan));
            if let Operator::Scan(scan) = &node.operator {
                variables.extend(scan.columns.iter().map(|(_, variable)| variable));
            }
            if let Operator::Recursion(recursion) = &node.operator {
                variables.extend(recursion.columns.iter().map(|column| column.output));
            }
            stack.extend(node.list_inputs());
        }
        let mut use_counts: BTreeMap<&str, usize> = BTreeMap::new();
        let names = variables.into_iter().map(|variable| {
            let name = query.plan.variables[variable.get_index()].name.as_str();
            let use_count = use_counts.entry(name).and_modify(|count| *count += 1).or_insert(1);
            (variable, if *use_count == 1 { name.to_owned() } else { format!("{name}#{use_count}") })
        });
        Self { query, schema, names: names.collect(), paged_scans }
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
        join_entries(order.iter().map(|key| format_sort_key(&self.names[&key.column], key)))
    }

    /// Returns the order in which `scan` reads its first rows, unless it reads all. `format_value` formats one key.
    fn format_page_order(&self, scan: &Scan, format_value: impl Fn(&Scalar) -> String) -> Option<String> {
        let page = self.paged_scans.iter().find(|page| std::ptr::eq(page.scan, scan))?;
        Some(join_entries(page.order.iter().map(|(value, key)| format_sort_key(&format_value(value), key))))
    }

    fn find_read_range(&self, scan: &Scan) -> Option<ScanRange> {
        let is_keyed = |column: &usize| scan.key.iter().any(|(other, _)| other == column);
        scan.find_range().filter(|_| !self.get_table(scan).primary_key.iter().all(is_keyed))
    }

    fn format_parameters(&self) -> Vec<String> {
        let entries = self.query.parameters.iter().map(|parameter| {
            let source = parameter.claim.as_ref().map(|claim| format!(" (claim {claim})")).unwrap_or_default();
            let default = self.query.get_default(&parameter.name);
            let default =
                default.map(|json| format!(" default {}", unescape_reserved_keys(json.get()))).unwrap_or_default();
            format!(":{} {}{source}{default}", parameter.name, parameter.data_type)
        });
        entries.collect()
    }

    fn format_plan(&self) -> Vec<String> {
        let plan = &self.query.plan;
        let order = format_clause("order by", plan.order.as_ref().map(|order| self.format_order(order)));
        let mut lines = self.format_tree(format!("Output {}{order}", self.format_variables(&plan.output)), &plan.root);
        lines.extend(plan.policy_checks.iter().flat_map(|root| self.format_tree("PolicyCheck".to_owned(), root)));
        lines
    }

    fn format_tree(&self, title: String, root: &Node) -> Vec<String> {
        let (mut lines, mut stack) = (vec![title], vec![(root, 1)]);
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
                let order = self.format_page_order(scan, |value| self.format_scalar(value));
                let range = self.find_read_range(scan).filter(|_| order.is_none());
                let name = match (&order, &range) {
                    (Some(_), _) => "PagedScan",
                    (None, Some(_)) => "RangeScan",
                    (None, None) => "Scan",
                };
                let order = order.or(range.map(|range| self.format_order(&[range.key])));
                let (order, filter) = (format_clause("order by", order), format_optional("filter", &scan.filter));
                format!("{name} {}{key}{order}{filter}", self.format_reference(scan))
            }
            Operator::SingleRow => "SingleRow".to_owned(),
            Operator::Unnest(unnest) => {
                let arrays = unnest.list_arrays().into_iter().map(|array| self.format_scalar(array));
                format!("Unnest {}", Vec::from_iter(arrays).join(", "))
            }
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
            Operator::TimeWindow { bounds } => {
                let format_bound = |TimeBound { value, low, high, .. }: &TimeBound| {
                    format!("{} <= {} <= {}", self.names[low], self.format_scalar(value), self.names[high])
                };
                format!("TimeWindow {}", join_entries(bounds.iter().map(format_bound)))
            }
            Operator::CompareTime { comparison, .. } => {
                let TimeComparison { output, operand, comparison, bound } = &**comparison;
                let [operand, bound] = [operand, &bound.value].map(|value| self.format_scalar(value));
                format!("CompareTime {} := {operand} {} {bound}", self.names[output], comparison.get_symbol())
            }
            Operator::MaxOneRow { .. } => "MaxOneRow".to_owned(),
            Operator::Window { window, .. } => self.format_window(window),
            Operator::Recursion(recursion) => self.format_recursion(recursion),
            Operator::PreviousRows { .. } => {
                format!("PreviousRows {}", self.format_variables(&node.columns)).trim_end().to_owned()
            }
        }
    }

    fn format_window(&self, Window { partition, order, calls, limit }: &Window) -> String {
        let calls = join_entries(calls.iter().map(|call| self.format_window_call(call)));
        let limit = limit.as_ref().map(|it| format!("{} <= {}", it.ranking.get_name(), self.format_scalar(&it.count)));
        format!(
            "{}{}{}{}",
            format!("Window {calls}").trim_end(),
            format_clause("partition by", Some(self.format_variables(partition))),
            format_clause("order by", Some(self.format_order(order))),
            format_clause("limit", limit)
        )
    }

    fn format_window_call(&self, WindowCall { output, function }: &WindowCall) -> String {
        let call = match function {
            WindowFunction::Ranking(ranking) => format!("{}()", ranking.get_name()),
            WindowFunction::Neighbor { argument, offset, default } => {
                let name = if *offset < 0 { "lag" } else { "lead" };
                let default = default.map(|default| format!(", {}", self.names[&default])).unwrap_or_default();
                format!("{name}({}, {}{default})", self.names[argument], offset.abs())
            }
            WindowFunction::FirstValue(argument) => format!("first_value({})", self.names[argument]),
            WindowFunction::Aggregate(aggregate, frame) => {
                let frame = match frame {
                    Frame::CurrentRow => " to the current row".to_owned(),
                    Frame::LastPeer => " to the last peer".to_owned(),
                    Frame::Partition => String::new(),
                    Frame::Moving { first, last } => format!(" of the rows {first} to {last}"),
                };
                return self.format_aggregate(&Aggregate { output: *output, ..aggregate.clone() }) + &frame;
            }
        };
        format!("{} := {call}", self.names[output])
    }

    fn format_recursion(&self, Recursion { name, columns, is_distinct, .. }: &Recursion) -> String {
        let outputs = join_entries(columns.iter().map(|column| self.names[&column.output].clone()));
        format!("Recursion {name} ({outputs}){}", if *is_distinct { " distinct" } else { "" })
    }

    fn format_aggregate(
        &self,
        Aggregate { output, function, argument, is_distinct, filter, collation, order }: &Aggregate,
    ) -> String {
        let argument = argument.as_ref().map_or("*".to_owned(), |argument| self.format_scalar(argument));
        let argument = argument + &format_collation(*collation);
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
            let get_name = |variable: &Variable| {
                let column = scan.columns.iter().find(|(_, other)| other == variable);
                &table.columns[column.expect("an index reads only its table").0].name
            };
            let order = self.format_page_order(scan, |value| value.map_columns(&mut &get_name).to_string());
            let format_range = |range: ScanRange| format_sort_key(&table.columns[range.column].name, &range.key);
            let order = order.or_else(|| self.find_read_range(scan).map(format_range));
            if order.is_some() {
                format!("{} ({columns}){}", table.name, format_clause("order by", order))
            } else if indexes.is_empty() {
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
            match (&self.query.partition_value, scan.get_single_route()) {
                (Some(value), Some(route)) => format!(
                    "{reference}: confined to the partition of {} (1 stream) in the routing by {}",
                    self.format_scalar(value),
                    format_route(self.schema, route),
                ),
                (Some(value), None) if scan.is_confined && scan.route.is_none() => {
                    format!("{reference}: confined to the partition of {} (1 stream)", self.format_scalar(value))
                }
                _ => {
                    let replication = self.format_replication(scan);
                    let fan_out = scan.route.as_ref().map(|route| {
                        format!("; if large and not widely referenced, routed by {}", format_route(self.schema, route))
                    });
                    replication.unwrap_or_else(|| format!("{reference}: unpartitioned, replicated (1 stream)"))
                        + &fan_out.unwrap_or_default()
                }
            }
        });
        Vec::from_iter(entries.collect::<BTreeSet<_>>())
    }

    fn format_replication(&self, scan: &Scan) -> Option<String> {
        let table = self.get_table(scan);
        let may_be_replicated = scan.route.as_ref().map_or(!scan.is_confined, |route| route.has_fan_out());
        let column = &table.columns[table.partition_column.filter(|_| may_be_replicated)?].name;
        let is_declared = |scan: &&Scan| scan.is_confined && scan.route.is_none();
        let has_declared_scan = self.query.plan.list_scans().iter().any(is_declared);
        let declared_value = self.query.partition_value.as_ref().filter(|_| has_declared_scan);
        let value = declared_value.map_or_else(|| format!(":jwt_{column}"), |value| self.format_scalar(value));
        Some(format!(
            "{}: replicated (all {} streams); to confine it, add {}.{column} = {value}",
            self.format_reference(scan),
            self.schema.partition_count,
            scan.alias,
        ))
    }

    fn format_unindexed_order(&self, node: &Node) -> Option<String> {
        let Operator::TopK { input, order, limit: Some(_), .. } = &node.operator else { return None };
        let first_key = order.first().filter(|_| self.query.plan.is_order_indexed && !input.has_at_most_one_row)?;
        let mut stack = vec![node];
        let mut tables = BTreeSet::new();
        while let Some(node) = stack.pop() {
            // An inner limit is reported by itself.
            if !node.list_paged_scans(&self.query.plan).is_empty() {
                continue;
            }
            if let Operator::Scan(scan) = &node.operator
                && !node.has_at_most_one_row
            {
                tables.insert(self.get_table(scan).name.clone());
            }
            stack.extend(node.list_inputs());
        }
        (!tables.is_empty()).then(|| {
            format!(
                "a view reads all its rows of {} before the LIMIT, because the plan has no index in the order of {}",
                join_entries(tables.into_iter()),
                self.names[&first_key.column],
            )
        })
    }
}

fn join_entries(entries: impl Iterator<Item = String>) -> String {
    entries.collect::<Vec<_>>().join(", ")
}

fn format_sort_key(value: &str, key: &SortKey) -> String {
    let suffix = match (key.is_descending, key.is_nulls_first) {
        (false, false) => "",
        (false, true) => " NULLS FIRST",
        (true, true) => " DESC",
        (true, false) => " DESC NULLS LAST",
    };
    format!("{value}{}{suffix}", format_collation(key.collation))
}

fn format_collation(collation: Collation) -> String {
    format_clause("COLLATE", (!collation.is_c()).then(|| collation.to_string()))
}

/// Returns ` keyword text`, or nothing if `text` is absent or empty.
fn format_clause(keyword: &str, text: Option<String>) -> String {
    text.filter(|text| !text.is_empty()).map(|text| format!(" {keyword} {text}")).unwrap_or_default()
}

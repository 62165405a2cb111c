//! Describes what an application costs in copies: its routings, and the tables that stay replicated.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{Route, Schema, Table, TableId};

use crate::Application;
use crate::plan::Scan;

/// A line of the report.
struct Entry<'a> {
    table: &'a Table,
    text: String,
}

impl Application {
    /// Returns the text of `livejoin check`, which is empty if every reference is confined without a copy.
    ///
    /// `row_counts` has estimates by table name, if any are known. The largest tables come first.
    pub fn describe_routings(&self, row_counts: &BTreeMap<String, u64>) -> String {
        let sections = [
            ("routings, each one more copy of the listed columns in the log", self.list_routing_entries(false)),
            ("replicated while small or widely referenced, and otherwise routed", self.list_routing_entries(true)),
            ("replicated, so every engine receives all their changes", self.list_replication_entries()),
        ];
        let mut text = String::new();
        for (title, mut entries) in sections.into_iter().filter(|(_, entries)| !entries.is_empty()) {
            entries.sort_by_key(|entry| Reverse(row_counts.get(&entry.table.name)));
            text += &format!("{title}:\n");
            for entry in entries {
                let size = row_counts.get(&entry.table.name).map(|count| format!("; about {count} rows"));
                text += &format!("  {}{}\n", entry.text, size.unwrap_or_default());
            }
        }
        text
    }

    fn list_routing_entries(&self, has_fan_out: bool) -> Vec<Entry<'_>> {
        let schema = self.get_schema();
        let create_entry = |(route, columns): (Route, BTreeSet<usize>)| {
            let table = get_table(schema, route.table);
            let text = format!(
                "{} ({}) by {}, for {}",
                table.name,
                format_columns(table, columns),
                format_route(schema, &route),
                self.format_query_names(|scan| scan.route.as_ref() == Some(&route)),
            );
            Entry { table, text }
        };
        let routings = self.list_required_routings().into_iter();
        routings.filter(|(route, _)| route.has_fan_out() == has_fan_out).map(create_entry).collect()
    }

    fn list_replication_entries(&self) -> Vec<Entry<'_>> {
        let required = self.list_required_routings();
        let is_replicated =
            |scan: &Scan| scan.route.as_ref().map_or(!scan.is_confined, |it| !required.contains_key(it));
        let entries = self.get_schema().tables.iter().filter_map(|table| {
            let names = self.format_query_names(|scan| scan.get_source_table() == table.id && is_replicated(scan));
            (!names.is_empty()).then(|| Entry { table, text: format!("{}, for {names}", table.name) })
        });
        entries.collect()
    }

    fn format_query_names(&self, is_match: impl Fn(&Scan) -> bool) -> String {
        let queries = self.list_queries().iter().filter(|query| query.list_scans().any(&is_match));
        queries.map(|query| query.name.as_str()).collect::<Vec<_>>().join(", ")
    }
}

/// Returns text such as `issue_id -> issues.id <- watchers.issue_id, watchers.user_id`, where `->` leads to a parent and
/// `<-` to referrers.
pub(crate) fn format_route(schema: &Schema, route: &Route) -> String {
    let format_key = |id: TableId, columns: &[usize], is_qualified: bool| {
        let table = get_table(schema, id);
        let prefix = if is_qualified { format!("{}.", table.name) } else { String::new() };
        let names = format_columns(table, columns.iter().copied());
        if columns.len() == 1 { format!("{prefix}{names}") } else { format!("{prefix}({names})") }
    };
    let (mut text, mut table) = (String::new(), route.table);
    for hop in &route.hops {
        text += &format_key(table, &hop.columns, !text.is_empty());
        text += &match &hop.fan_out {
            Some(fan_out) => format!(" <- {}, ", format_key(hop.table, &fan_out.referrer_columns, true)),
            None => " -> ".to_owned(),
        };
        table = hop.table;
    }
    text + &format_key(table, &[route.column], !route.hops.is_empty())
}

fn format_columns(table: &Table, indexes: impl IntoIterator<Item = usize>) -> String {
    indexes.into_iter().map(|index| table.columns[index].name.as_str()).collect::<Vec<_>>().join(", ")
}

fn get_table(schema: &Schema, id: TableId) -> &Table {
    schema.get_table(id).expect("the queries were compiled against this schema")
}

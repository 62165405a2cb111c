//! Window functions and `DISTINCT ON`. A function that depends on the position of a row gets a total order.

use super::pages::Source;
use super::query::{DIRECTIONS, format_clause};
use super::scope::{Family, Generator, Operand, Origin, Scope};

const WHOLE_FRAME: &str = " ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING";
const ROW_FRAMES: &[&str] = &[
    " ROWS UNBOUNDED PRECEDING",
    " ROWS BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW",
    " ROWS 2 PRECEDING",
    " ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING",
    " ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING",
    " ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING",
];

/// The keys of a window, which several calls may share.
struct WindowKeys {
    partition: Vec<Operand>,
    /// With directions.
    order: Vec<String>,
    is_total: bool,
}

impl WindowKeys {
    fn format_partition(&self) -> String {
        format_clause("PARTITION BY ", &Vec::from_iter(self.partition.iter().map(|key| key.sql.clone())), ", ")
    }

    fn format_window(&self) -> String {
        self.format_partition() + &format_clause(" ORDER BY ", &self.order, ", ")
    }
}

fn format_columns(columns: &[Operand]) -> String {
    let items = columns.iter().zip(1..).map(|(column, number)| format!("{} AS c{number}", column.sql));
    items.collect::<Vec<_>>().join(", ")
}

fn list_key_columns(scope: &Scope) -> Vec<String> {
    let keys = scope.local.iter().filter(|it| matches!(it.origin, Origin::KeyColumn | Origin::TenantColumn));
    keys.map(|key| key.sql.clone()).collect()
}

/// The result of a window function cannot be an operand of a subquery's aggregate, like that of an aggregate.
fn create_result(sql: String, family: Family) -> Operand {
    Operand { sql, family, origin: Origin::Grouping }
}

impl Generator<'_> {
    /// Returns calls over `scope`, whose rows `key_columns` identify unless they are empty.
    pub fn generate_window_calls(&mut self, scope: &Scope, key_columns: &[String]) -> Vec<Operand> {
        let mut keys = self.generate_window_keys(scope, key_columns);
        let mut calls = vec![self.generate_window_call(scope, &keys)];
        while self.random.draw_percent(40) {
            if self.random.draw_percent(30) {
                keys = self.generate_window_keys(scope, key_columns);
            }
            calls.push(self.generate_window_call(scope, &keys));
        }
        calls
    }

    /// Returns a page in the order of its window, or beside aggregates over its partitions.
    pub fn generate_window_page(&mut self) -> String {
        let (Source { sql, .. }, scope, key_columns) = self.generate_window_source(&Scope::default());
        let mut keys = self.generate_window_keys(&scope, &key_columns);
        let mut columns = self.choose_columns(&scope);
        if self.random.draw_percent(50) {
            keys.partition.clear();
            columns.push(self.generate_window_call(&scope, &keys));
        }
        while columns.iter().all(|it| !it.sql.contains(" OVER ")) || self.random.draw_percent(25) {
            columns.push(self.generate_total(&scope, &keys));
        }
        let order = [keys.order, if keys.is_total { Vec::new() } else { key_columns }].concat();
        format!(
            "SELECT {}{sql}{}{}",
            format_columns(&columns),
            format_clause(" ORDER BY ", &order, ", "),
            self.generate_limit()
        )
    }

    /// Returns the first rows of each group, by a condition on a ranking or by `DISTINCT ON`. The columns are named `c1`,
    /// `c2` and so on, and start with the group's key.
    pub fn generate_first_rows(&mut self, outer: &Scope) -> (String, Vec<Family>) {
        let (Source { sql, .. }, scope, key_columns) = self.generate_window_source(outer);
        let mut keys = self.generate_window_keys(&scope, &key_columns);
        let mut columns = [keys.partition.clone(), self.choose_columns(&scope)].concat();
        let list_families = |columns: &[Operand]| columns.iter().map(|column| column.family).collect();
        if !keys.partition.is_empty() && self.random.draw_percent(30) {
            let distinct: Vec<String> = keys.partition.iter().map(|key| key.sql.clone()).collect();
            let mut order: Vec<_> = distinct.iter().map(|key| key.clone() + self.choose_text(DIRECTIONS)).collect();
            order.extend(keys.order.into_iter().chain(key_columns));
            let (distinct, order) = (distinct.join(", "), order.join(", "));
            let sql = format!("SELECT DISTINCT ON ({distinct}) {}{sql} ORDER BY {order}", format_columns(&columns));
            return (sql, list_families(&columns));
        }
        let function = self.choose_text(&["row_number", "row_number", "rank", "dense_rank"]);
        if function == "row_number" && !keys.is_total {
            keys.order.extend(key_columns);
            keys.is_total = true;
        }
        match self.random.draw_index(10) {
            0 | 1 => columns.push(self.generate_total(&scope, &keys)),
            2 | 3 => columns.push(self.generate_window_call(&scope, &keys)),
            _ => {}
        }
        columns.push(create_result(format!("{function}() OVER main"), Family::Integer));
        let inner = format!("SELECT {}{sql} WINDOW main AS ({})", format_columns(&columns), keys.format_window());
        let mut conditions = vec![self.generate_ranking_condition(&format!("c{}", columns.len()))];
        if self.random.draw_percent(30) {
            let first = Operand { sql: "c1".to_owned(), family: columns[0].family, origin: Origin::DerivedColumn };
            conditions.push(self.generate_condition(&Scope { local: vec![first], outer: Vec::new() }, 1));
        }
        columns.truncate(columns.len() - self.random.draw_index(2));
        let names: Vec<_> = (1..=columns.len()).map(|number| format!("c{number}")).collect();
        let sql = format!("SELECT {} FROM ({inner}) ranked WHERE {}", names.join(", "), conditions.join(" AND "));
        (sql, list_families(&columns))
    }

    /// Also returns the scope after `WHERE`, and the columns that identify a row.
    fn generate_window_source(&mut self, outer: &Scope) -> (Source, Scope, Vec<String>) {
        let mut source = self.generate_lookup_source();
        let mut scope = Scope { local: source.tables.concat(), outer: outer.outer.clone() };
        for equality in self.generate_equalities(&scope.outer, &source.tables[0]) {
            source.add_condition(&equality);
        }
        let mut key_columns = list_key_columns(&scope);
        // A grouping by all primary keys leaves the other columns usable.
        if self.random.draw_percent(12) {
            let grouped_tables = &source.tables[..1 + self.random.draw_index(source.tables.len())];
            scope.local = grouped_tables.concat();
            key_columns = list_key_columns(&scope);
            source.sql += &format_clause(" GROUP BY ", &key_columns, ", ");
            scope.local.push(create_result("count(*)".to_owned(), Family::Integer));
        }
        (source, scope, key_columns)
    }

    fn choose_columns(&mut self, scope: &Scope) -> Vec<Operand> {
        (0..1 + self.random.draw_index(2)).map(|_| self.random.choose_item(&scope.local).clone()).collect()
    }

    fn generate_ranking_condition(&mut self, column: &str) -> String {
        let bound = match self.random.draw_index(10) {
            0..3 => self.generate_typed_parameter(Family::Integer),
            _ => self.choose_text(&["0", "1", "1", "1", "2", "2", "3", "5"]).to_owned(),
        };
        let templates =
            ["# <= $", "# <= $", "# <= $", "# = $", "# < $", "$ >= #", "$ > #", "# BETWEEN 2 AND $", "# > $"];
        self.choose_text(&templates).replace('#', column).replace('$', &bound)
    }

    fn generate_window_key(&mut self, scope: &Scope) -> Operand {
        let key = self.random.choose_item(&scope.local).clone();
        // A subquery is not recognized as the same key in two clauses of PostgreSQL's DISTINCT ON.
        let subquery_budget = std::mem::take(&mut self.subquery_budget);
        let is_computed = self.random.draw_percent(12);
        let sql = if is_computed { self.generate_key_expression(scope, key.family) } else { key.sql.clone() };
        self.subquery_budget = subquery_budget;
        Operand { sql, origin: if is_computed { Origin::DerivedColumn } else { key.origin }, ..key }
    }

    fn generate_window_keys(&mut self, scope: &Scope, key_columns: &[String]) -> WindowKeys {
        let partition_length = *self.random.choose_item(&[0, 1, 1, 1, 1, 2]);
        let partition = (0..partition_length).map(|_| self.generate_window_key(scope)).collect();
        let mut order: Vec<_> =
            (0..1 + self.random.draw_index(2)).map(|_| self.generate_window_key(scope).sql).collect();
        let is_total = !key_columns.is_empty() && self.random.draw_percent(55);
        order.extend(key_columns.iter().filter(|_| is_total).cloned());
        order.iter_mut().for_each(|key| *key += self.choose_text(DIRECTIONS));
        WindowKeys { partition, order, is_total }
    }

    fn generate_window_call(&mut self, scope: &Scope, keys: &WindowKeys) -> Operand {
        let (window, family) = (keys.format_window(), self.choose_family(scope));
        let (call, family, frame) = match self.random.draw_index(if keys.is_total { 13 } else { 5 }) {
            0 => ("rank()".to_owned(), Family::Integer, ""),
            1 => ("dense_rank()".to_owned(), Family::Integer, ""),
            2 => return self.generate_total(scope, keys),
            3 | 4 => {
                let Operand { sql, family, .. } = self.generate_window_aggregate(scope, true);
                (sql, family, self.choose_text(&["", "", " RANGE UNBOUNDED PRECEDING", " GROUPS UNBOUNDED PRECEDING"]))
            }
            5 => ("row_number()".to_owned(), Family::Integer, ""),
            6 | 7 => {
                let mut arguments = vec![self.generate_expression(scope, family, 1)];
                if self.random.draw_percent(50) {
                    arguments.push(self.choose_text(&["0", "1", "2", "3", "-1"]).to_owned());
                    arguments.extend(self.random.draw_percent(50).then(|| self.generate_expression(scope, family, 0)));
                }
                (format!("{}({})", self.choose_text(&["lag", "lead"]), arguments.join(", ")), family, "")
            }
            8 => (format!("first_value({})", self.generate_expression(scope, family, 1)), family, ""),
            9 => {
                let argument = self.generate_expression(scope, Family::Text, 1);
                (format!("string_agg(({argument})::text, ',')"), Family::Text, WHOLE_FRAME)
            }
            _ => {
                let Operand { sql, family, .. } = self.generate_window_aggregate(scope, true);
                (sql, family, self.choose_text(ROW_FRAMES))
            }
        };
        create_result(format!("{call} OVER ({window}{frame})"), family)
    }

    /// Returns an aggregate over the whole partition, or over all rows.
    fn generate_total(&mut self, scope: &Scope, keys: &WindowKeys) -> Operand {
        let Operand { sql, family, .. } = self.generate_window_aggregate(scope, false);
        let window = match self.random.draw_index(10) {
            0..3 => String::new(),
            3 if family != Family::Float => keys.format_window() + WHOLE_FRAME,
            _ => keys.format_partition(),
        };
        create_result(format!("{sql} OVER ({window})"), family)
    }

    /// Returns a call without `OVER` whose result does not depend on the order of its rows.
    fn generate_window_aggregate(&mut self, scope: &Scope, is_ordered: bool) -> Operand {
        let family = self.choose_family(scope);
        let (function, result_family) = match (family, self.random.draw_index(10)) {
            (_, 0..3) | (Family::Uuid | Family::Jsonb, _) => ("count", Family::Integer),
            (Family::Boolean, _) => (self.choose_text(&["bool_and", "bool_or"]), family),
            (Family::Integer, 3..7) => (self.choose_text(&["sum", "avg"]), Family::Numeric),
            (Family::Float, 3..7) if is_ordered => ("min", family),
            (Family::Numeric | Family::Float | Family::Interval, 3..7) => ("sum", family),
            _ => (self.choose_text(&["min", "max"]), family),
        };
        let is_row_count = function == "count" && self.random.draw_percent(60);
        let argument = if is_row_count { "*".to_owned() } else { self.generate_expression(scope, family, 1) };
        let needs_cast = function == "sum" && family == Family::Float;
        let argument = if needs_cast { format!("({argument})::double precision") } else { argument };
        let mut filter_scope = scope.clone();
        filter_scope.local.retain(|operand| operand.origin != Origin::Grouping);
        let filter = self.random.draw_percent(20).then(|| self.generate_condition(&filter_scope, 1));
        let filter = filter.map(|filter| format!(" FILTER (WHERE {filter})")).unwrap_or_default();
        create_result(format!("{function}({argument}){filter}"), result_family)
    }
}

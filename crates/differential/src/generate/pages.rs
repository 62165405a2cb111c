//! The queries that applications mostly write, and that the planner rewrites most: pages and aggregates of joined tables
//! that lookups select.

use super::query::{DIRECTIONS, format_clause};
use super::scope::{Family, Generator, Operand, Origin, Scope};

/// `FROM` and `WHERE` over tables only.
pub struct Source {
    pub sql: String,
    /// The columns of each table.
    pub tables: Vec<Vec<Operand>>,
    has_where_clause: bool,
}

impl Source {
    pub fn add_condition(&mut self, condition: &str) {
        let keyword = if std::mem::replace(&mut self.has_where_clause, true) { "AND" } else { "WHERE" };
        self.sql += &format!(" {keyword} {condition}");
    }
}

impl Generator<'_> {
    pub fn generate_lookup_statement(&mut self) -> String {
        match self.random.draw_index(16) {
            0..5 => self.generate_page(),
            5 => self.generate_union_page(),
            6 | 7 => self.generate_window_page(),
            8..10 => self.generate_first_rows(&Scope::default()).0,
            10..12 => self.generate_recursive_query(&Scope::default()).0,
            _ => self.generate_summary(),
        }
    }

    fn generate_page(&mut self) -> String {
        let Source { sql, tables, .. } = self.generate_lookup_source();
        let scope = Scope { local: tables.concat(), outer: Vec::new() };
        let mut keys = Vec::new();
        for _ in 0..1 + self.random.draw_index(2) {
            let key = self.random.choose_item(&scope.local).clone();
            if self.random.draw_percent(12) {
                let (flag, number) =
                    (self.generate_typed_parameter(Family::Boolean), self.generate_typed_parameter(Family::Integer));
                let other = self.random.choose_item(&scope.local);
                keys.push(format!("CASE WHEN {number} = 1 OR {number} = 2 AND {flag} THEN {} END", key.sql));
                keys.push(format!("CASE WHEN {number} = 2 THEN NULL WHEN NOT {flag} THEN {} END", other.sql));
                continue;
            }
            let is_computed = self.random.draw_percent(20);
            keys.push(if is_computed { self.generate_key_expression(&scope, key.family) } else { key.sql });
        }
        // The rows that tie are equal if only the sort keys are selected.
        if self.random.draw_percent(60) {
            let is_key = |it: &&Operand| matches!(it.origin, Origin::KeyColumn | Origin::TenantColumn);
            keys.extend(scope.local.iter().rev().filter(is_key).map(|it| it.sql.clone()));
        }
        let columns: Vec<_> = keys.iter().zip(1..).map(|(key, number)| format!("{key} AS c{number}")).collect();
        format!("SELECT {}{sql}{}", columns.join(", "), self.generate_order_and_limit(keys.len()))
    }

    fn generate_union_page(&mut self) -> String {
        let branches = [1, 2].map(|number| {
            let Source { sql, tables, .. } = self.generate_lookup_source();
            let column = self.choose_operand(&tables.concat(), |it| it.family == Family::Integer);
            format!("SELECT {} AS c1, {number} AS c2{sql}", column.expect("every table has an integer column").sql)
        });
        branches.join(" UNION ALL ") + &self.generate_order_and_limit(2)
    }

    fn generate_order_and_limit(&mut self, key_count: usize) -> String {
        let keys: Vec<_> = (1..=key_count).map(|number| format!("{number}{}", self.choose_text(DIRECTIONS))).collect();
        format_clause(" ORDER BY ", &keys, ", ") + &self.generate_limit()
    }

    /// Aggregates one table, and groups by columns of any.
    fn generate_summary(&mut self) -> String {
        let Source { sql, tables, .. } = self.generate_lookup_source();
        let scope = Scope { local: self.random.choose_item(&tables).clone(), outer: Vec::new() };
        let key_count = self.random.draw_index(3);
        let keys: Vec<_> = (0..key_count).map(|_| self.random.choose_item(&tables.concat()).sql.clone()).collect();
        let mut columns = keys.clone();
        for _ in 0..1 + self.random.draw_index(3) {
            let column = self.random.choose_item(&scope.local).clone();
            let function = match column.family {
                Family::Integer | Family::Numeric => self.choose_text(&["sum", "avg", "min", "max", "count"]),
                Family::Boolean => self.choose_text(&["bool_and", "bool_or"]),
                Family::Uuid | Family::Jsonb => "count",
                _ => self.choose_text(&["min", "max"]),
            };
            let call =
                if self.random.draw_percent(20) { "count(*)".into() } else { format!("{function}({})", column.sql) };
            let filter = self.random.draw_percent(20).then(|| self.generate_condition(&scope, 1));
            columns.push(call + &filter.map_or_else(String::new, |filter| format!(" FILTER (WHERE {filter})")));
        }
        let columns: Vec<_> =
            columns.iter().zip(1..).map(|(column, number)| format!("{column} AS c{number}")).collect();
        format!("SELECT {}{sql}{}", columns.join(", "), format_clause(" GROUP BY ", &keys, ", "))
    }

    pub fn generate_lookup_source(&mut self) -> Source {
        let (mut from, mut tables, mut conditions) = (String::new(), Vec::<Vec<Operand>>::new(), Vec::new());
        for index in 0..*self.random.choose_item(&[1, 2, 2, 2, 3]) {
            let alias = self.create_name("r");
            let (item, operands) = self.generate_table_item(&alias);
            let mut equalities = self.generate_equalities(&tables.concat(), &operands);
            let mut lookups = Vec::new();
            while self.random.draw_percent(if index == 0 { 55 } else { 20 }) {
                lookups.push(self.generate_lookup(&operands));
            }
            if index == 0 {
                from = item;
                conditions.extend(lookups);
            } else {
                equalities.extend(lookups);
                equalities.extend(equalities.is_empty().then(|| "true".to_owned()));
                let kind = self.choose_text(&["JOIN", "JOIN", "LEFT JOIN"]);
                from += &format!(" {kind} {item} ON {}", equalities.join(" AND "));
            }
            tables.push(operands);
        }
        let scope = Scope { local: tables.concat(), outer: Vec::new() };
        conditions.extend(self.random.draw_percent(30).then(|| self.generate_condition(&scope, 1)));
        Source {
            sql: format!(" FROM {from}{}", format_clause(" WHERE ", &conditions, " AND ")),
            tables,
            has_where_clause: !conditions.is_empty(),
        }
    }

    /// Returns a condition on the columns of one table that an index can serve.
    pub fn generate_lookup(&mut self, columns: &[Operand]) -> String {
        if let Some(condition) = self.generate_time_condition(columns) {
            return condition;
        }
        let column = self.random.choose_item(columns).clone();
        let number = self.choose_operand(columns, |it| it.sql.ends_with(".number")).expect("the column exists").sql;
        let table = &self.random.choose_item(&self.schema.tables).name;
        match self.random.draw_index(15) {
            0 | 1 => {
                let keys = columns.iter().filter(|it| it.origin == Origin::KeyColumn);
                keys.map(|key| self.generate_parameter_equality(key)).collect::<Vec<_>>().join(" AND ")
            }
            2 => self.generate_parameter_equality(&column),
            3 | 4 => {
                let other = self.random.choose_item(columns);
                format!(
                    "({} OR {})",
                    self.generate_parameter_equality(&column),
                    self.generate_parameter_equality(other)
                )
            }
            5 => format!("{number} = ANY({})", self.generate_typed_parameter(Family::IntegerArray)),
            6 => format!("{number} = (SELECT DISTINCT number / 100 + 2 FROM {table} WHERE number BETWEEN 0 AND 4)"),
            7 => format!("{number} >= (SELECT {}(number) FROM {table})", self.choose_text(&["min", "max"])),
            8 => format!("{}EXISTS (SELECT 1 FROM {table} WHERE number = {number})", self.choose_text(&["", "NOT "])),
            9..12 if column.family != Family::Jsonb => {
                let (operator, value) =
                    (self.choose_text(&["<", "<=", ">", ">="]), self.generate_typed_parameter(column.family));
                let prefix = if self.random.draw_percent(30) { format!("{value} IS NULL OR ") } else { String::new() };
                format!("({prefix}{} {operator} {value})", column.sql)
            }
            _ => {
                // `nullif` makes the value NULL in many views.
                let value = self.generate_typed_parameter(column.family);
                let value = if column.family == Family::Integer { format!("nullif({value}, 1)") } else { value };
                format!("({value} IS NULL OR {} = {value})", column.sql)
            }
        }
    }

    pub fn generate_parameter_equality(&mut self, column: &Operand) -> String {
        format!("{} = {}", column.sql, self.generate_typed_parameter(column.family))
    }

    pub fn generate_typed_parameter(&mut self, family: Family) -> String {
        let data_type = family.get_type(self.schema);
        format!("{}::{data_type}", self.create_parameter(data_type.clone()))
    }
}

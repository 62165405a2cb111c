//! Queries: `WITH`, `UNION`, joins, grouping, order and limits.

use livejoin_data::{DataType, Schema, Table};
use livejoin_sql::Parameter;

use super::Random;
use super::database::TENANT_COLUMN;
use super::scope::{Family, Generator, Operand, Origin, Scope};
use super::values::generate_arguments;
use crate::QueryCase;

const VIEW_COUNT: usize = 4;
pub const DIRECTIONS: &[&str] = &["", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"];

/// A `SELECT` without order and limit, or a union. Its columns are named `c1`, `c2` and so on.
struct Block {
    sql: String,
    families: Vec<Family>,
    /// What `ORDER BY` may refer to, besides the columns.
    order_scope: Option<Scope>,
    /// Columns that identify a row, or none if they are not known.
    key_columns: Vec<String>,
}

pub fn generate_query(random: &mut Random, schema: &Schema) -> QueryCase {
    let (subquery_budget, allows_errors) = (*random.choose_item(&[0, 1, 2, 3, 4, 6]), random.draw_percent(8));
    let (parameters, common_tables) = Default::default();
    let mut generator =
        Generator { random, schema, parameters, common_tables, subquery_budget, allows_errors, name_count: 0 };
    let is_lookup = generator.random.draw_percent(45);
    let sql = if is_lookup { generator.generate_lookup_statement() } else { generator.generate_statement() };
    let mut generate_view = |index: usize| {
        // Optional filters need views with NULL.
        let null_percent = if is_lookup && index == 0 { 50 } else { 7 };
        generate_arguments(generator.random, &generator.parameters, null_percent)
    };
    let views = (0..VIEW_COUNT).map(&mut generate_view).collect();
    let infallible_sql = sql.contains("/*").then(|| sql.replace("/*", "").replace("*/", ""));
    QueryCase { sql, views, infallible_sql, ..QueryCase::default() }
}

impl Generator<'_> {
    fn generate_statement(&mut self) -> String {
        if self.random.draw_percent(10) {
            return self.generate_whole_row_statement();
        }
        let mut definitions = Vec::new();
        while self.take_subquery(15) {
            let (name, (sql, families)) = (self.create_name("w"), self.generate_subquery(&Scope::default(), None));
            definitions.push(format!("{name} AS ({sql})"));
            self.common_tables.push((name, families));
        }
        let prefix = if definitions.is_empty() { String::new() } else { format!("WITH {} ", definitions.join(", ")) };
        if self.random.draw_percent(5) {
            return prefix + &self.generate_failing_select();
        }
        let block = self.generate_block(&Scope::default(), None);
        prefix
            + &match self.random.draw_index(10) {
                0..4 => block.sql,
                4..7 => self.append_order(block),
                _ => self.append_order(block) + &self.generate_limit(),
            }
    }

    /// Both systems evaluate the outermost select list for exactly the result's rows, so they must fail alike.
    fn generate_failing_select(&mut self) -> String {
        let (from, scope) = self.generate_source(&Scope::default());
        let column =
            self.choose_operand(&scope.local, |it| it.family == Family::Integer && it.origin != Origin::DerivedColumn);
        let (column, table) =
            (column.map_or("1".into(), |it| it.sql), &self.random.choose_item(&self.schema.tables).name);
        let expression = match self.random.draw_index(3) {
            0 => format!("12 / ({column} - 5)"),
            1 => format!("({column} % 100 * 6000::bigint)::smallint"),
            _ => format!("(SELECT number FROM {table} WHERE number = {column} + 3)"),
        };
        format!("SELECT {expression} AS c1{from}")
    }

    pub fn generate_subquery(&mut self, outer: &Scope, families: Option<&[Family]>) -> (String, Vec<Family>) {
        let block = self.generate_block(outer, families);
        let families = block.families.clone();
        let has_limit = self.random.draw_percent(30);
        (if has_limit { self.append_order(block) + &self.generate_limit() } else { block.sql }, families)
    }

    pub fn generate_scalar_subquery(&mut self, scope: &Scope, family: Family) -> String {
        let child = scope.create_child();
        if family == Family::Integer && self.random.draw_percent(50) {
            return format!("(SELECT count(*){})", self.generate_source(&child).0);
        }
        if family == Family::TextArray {
            let subquery = self.generate_subquery(&child, Some(&[Family::Text])).0;
            return format!("ARRAY(SELECT c1::text FROM ({subquery}) elements ORDER BY 1)");
        }
        let block = self.generate_block(&child, Some(&[family]));
        if self.allows_errors && self.random.draw_percent(30) {
            return format!("(/*SELECT * FROM (*/{}/*) first_row LIMIT 1*/)", block.sql);
        }
        format!("({} LIMIT 1)", self.append_order(block))
    }

    fn generate_block(&mut self, outer: &Scope, families: Option<&[Family]>) -> Block {
        let mut block = self.generate_select(outer, families);
        while self.take_subquery(8) {
            let (operand, _) = self.generate_subquery(outer, Some(&block.families));
            let sql = format!("{} {} ({operand})", block.sql, self.choose_text(&["UNION ALL", "UNION ALL", "UNION"]));
            block = Block { sql, families: block.families, order_scope: None, key_columns: Vec::new() };
        }
        block
    }

    fn generate_select(&mut self, outer: &Scope, families: Option<&[Family]>) -> Block {
        let (mut clauses, mut scope) = self.generate_source(outer);
        let has_only_tables = scope.local.iter().all(|operand| operand.origin != Origin::DerivedColumn);
        let keys = scope.local.iter().filter(|it| matches!(it.origin, Origin::KeyColumn | Origin::TenantColumn));
        let mut key_columns: Vec<_> = keys.filter(|_| has_only_tables).map(|operand| operand.sql.clone()).collect();
        if self.random.draw_percent(30) {
            clauses += &self.generate_grouping(&mut scope, &key_columns);
            key_columns.clear();
        }
        if self.random.draw_percent(10) {
            let calls = self.generate_window_calls(&scope, &key_columns);
            // The repetitions make it likely that a column uses a call.
            scope.local.extend(calls.iter().cycle().take(calls.len().max(scope.local.len())).cloned());
        }
        let families = families.map_or_else(
            || (0..1 + self.random.draw_index(4)).map(|_| self.choose_family(&scope)).collect(),
            <[Family]>::to_vec,
        );
        let generate_column =
            |(&family, number)| format!("{} AS c{number}", self.generate_expression(&scope, family, 2));
        let columns = families.iter().zip(1..).map(generate_column).collect::<Vec<_>>().join(", ");
        if self.random.draw_percent(12) {
            let sql = format!("SELECT DISTINCT {columns}{clauses}");
            return Block { sql, families, order_scope: None, key_columns: Vec::new() };
        }
        Block { sql: format!("SELECT {columns}{clauses}"), families, order_scope: Some(scope), key_columns }
    }

    /// Returns `GROUP BY` and `HAVING`, and leaves only the groups' values in `scope`.
    fn generate_grouping(&mut self, scope: &mut Scope, key_columns: &[String]) -> String {
        let aggregates: Vec<_> = (0..1 + self.random.draw_index(3)).map(|_| self.generate_aggregate(scope)).collect();
        let mut keys = Vec::new();
        if !key_columns.is_empty() && self.random.draw_percent(15) {
            keys = key_columns.to_vec();
        } else {
            let local_scope = Scope { local: std::mem::take(&mut scope.local), outer: Vec::new() };
            for _ in 0..*self.random.choose_item(&[0, 1, 1, 1, 2]) {
                let mut key = self.random.choose_item(&local_scope.local).clone();
                if self.random.draw_percent(25) {
                    // A grouped subquery is recognized only as a whole item of the select list.
                    let subquery_budget = std::mem::take(&mut self.subquery_budget);
                    key.sql = self.generate_key_expression(&local_scope, key.family);
                    self.subquery_budget = subquery_budget;
                }
                if !key.sql.chars().all(|character| character.is_alphanumeric() || character == '.') {
                    key.origin = Origin::Grouping;
                }
                keys.push(key.sql.clone());
                scope.local.push(key);
            }
        }
        // Without GROUP BY, only an aggregate makes the query a grouped one.
        let mut conditions = if keys.is_empty() { vec!["count(*) >= 0".to_owned()] } else { Vec::new() };
        scope.local.extend(aggregates);
        conditions.extend(self.random.draw_percent(25).then(|| self.generate_condition(scope, 1)));
        format_clause(" GROUP BY ", &keys, ", ") + &format_clause(" HAVING ", &conditions, " AND ")
    }

    fn append_order(&mut self, Block { sql, families, order_scope, key_columns }: Block) -> String {
        let mut keys = Vec::new();
        if let Some(scope) = &order_scope {
            for _ in 0..self.random.draw_index(3) {
                let family = self.choose_family(scope);
                keys.push(self.generate_key_expression(scope, family));
            }
        }
        if !key_columns.is_empty() && self.random.draw_percent(50) {
            keys.extend(key_columns);
        } else {
            let prefix = self.choose_text(&["", "c"]);
            keys.extend((1..=families.len()).map(|number| format!("{prefix}{number}")));
        }
        keys.iter_mut().for_each(|key| *key += self.choose_text(DIRECTIONS));
        sql + &format_clause(" ORDER BY ", &keys, ", ")
    }

    pub fn generate_limit(&mut self) -> String {
        let mut generate_count = |counts: &[&'static str]| match self.random.draw_percent(35) {
            true => self.create_parameter(DataType::BigInt),
            false => self.choose_text(counts).to_owned(),
        };
        let limit = format!(" LIMIT {}", generate_count(&["1", "1", "2", "3", "3", "5", "8", "ALL"]));
        let offset = format!(" OFFSET {}", generate_count(&["0", "1", "1", "2"]));
        if self.random.draw_percent(25) { limit + &offset } else { limit }
    }

    /// Returns `FROM` and `WHERE`, and the scope after them.
    fn generate_source(&mut self, outer: &Scope) -> (String, Scope) {
        let (mut from, local) = self.generate_join(outer);
        let (mut scope, mut conditions) = (Scope { local, outer: outer.outer.clone() }, Vec::new());
        if self.random.draw_percent(8) {
            let (item, operands) = self.generate_from_item(&scope);
            conditions.extend(self.generate_equalities(&scope.local, &operands));
            from += &format!(", {item}");
            scope.local.extend(operands);
        }
        if self.random.draw_percent(80) {
            conditions.extend(self.generate_equalities(&scope.outer, &scope.local));
        }
        if let Some(tenant) = self.choose_operand(&scope.local, |operand| operand.origin == Origin::TenantColumn)
            && self.random.draw_percent(55)
        {
            let (name, data_type) =
                (self.choose_text(&["jwt_a", "jwt_a", "jwt_a", "jwt_b"]), tenant.family.get_type(self.schema));
            conditions.push(format!("{} = :{name}::{data_type}", tenant.sql));
            self.parameters.push(Parameter { name: name.to_owned(), data_type, claim: Some(name.to_owned()) });
        }
        for _ in 0..*self.random.choose_item(&[0, 0, 1, 1, 1, 2]) {
            conditions.push(self.generate_condition(&scope, 2));
        }
        (format!(" FROM {from}{}", format_clause(" WHERE ", &conditions, " AND ")), scope)
    }

    fn generate_join(&mut self, outer: &Scope) -> (String, Vec<Operand>) {
        let (mut sql, local) = self.generate_from_item(outer);
        let mut scope = Scope { local, outer: outer.outer.clone() };
        let join_counts: &[usize] = if outer.outer.is_empty() { &[0, 0, 1, 1, 1, 2] } else { &[0, 0, 0, 1] };
        for _ in 0..*self.random.choose_item(join_counts) {
            let kind = self.choose_text(&["JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"]);
            let (item, operands) = self.generate_from_item(if kind == "RIGHT JOIN" { outer } else { &scope });
            if [&sql, &item].iter().all(|it| it.starts_with("table") && !it.contains("JOIN"))
                && self.random.draw_percent(10)
            {
                sql += &format!(" {kind} {item} USING (number)");
                scope.local.extend(operands);
                continue;
            }
            let is_lateral = item.starts_with("LATERAL");
            let mut conditions =
                if is_lateral { Vec::new() } else { self.generate_equalities(&scope.local, &operands) };
            scope.local.extend(operands);
            conditions.extend(self.random.draw_percent(25).then(|| self.generate_condition(&scope, 1)));
            conditions.extend(conditions.is_empty().then(|| "true".to_owned()));
            sql += &format!(" {kind} {item} ON {}", conditions.join(" AND "));
        }
        (sql, scope.local)
    }

    /// Returns equalities between the two sides: mostly one of the tenants and one of other columns.
    pub fn generate_equalities(&mut self, left: &[Operand], right: &[Operand]) -> Vec<String> {
        let mut equalities = Vec::new();
        for (is_tenant, percent) in [(true, 65), (false, 90), (false, 8)] {
            let is_candidate = |operand: &Operand| (operand.origin == Origin::TenantColumn) == is_tenant;
            let is_match = |one: &Operand, other: &Operand| is_candidate(other) && one.family == other.family;
            let has_match = |one: &Operand| is_candidate(one) && left.iter().any(|other| is_match(one, other));
            if let Some(one) = self.choose_operand(right, has_match).filter(|_| self.random.draw_percent(percent)) {
                let other = self.choose_operand(left, |other| is_match(&one, other)).expect("a match exists");
                equalities.push(format!("{} = {}", one.sql, other.sql));
            }
        }
        equalities
    }

    /// `scope.local` holds the preceding items, which a lateral subquery may refer to.
    fn generate_from_item(&mut self, scope: &Scope) -> (String, Vec<Operand>) {
        let (alias, outer) = (self.create_name("r"), Scope { local: Vec::new(), outer: scope.outer.clone() });
        let (sql, families) = if !self.common_tables.is_empty() && self.random.draw_percent(45) {
            self.random.choose_item(&self.common_tables).clone()
        } else if !scope.local.is_empty() && self.take_subquery(25) {
            let (sql, families) = self.generate_subquery(&scope.create_child(), None);
            (format!("LATERAL ({sql})"), families)
        } else if self.take_subquery(20) {
            let (sql, families) = self.generate_subquery(&outer, None);
            (format!("({sql})"), families)
        } else if self.take_subquery(14) {
            let is_lateral = !scope.local.is_empty() && self.random.draw_percent(30);
            let outer = if is_lateral { scope.create_child() } else { outer };
            let (sql, families) = match self.random.draw_percent(60) {
                true => self.generate_first_rows(&outer),
                false => self.generate_recursive_query(&outer),
            };
            (format!("{}({sql})", if is_lateral { "LATERAL " } else { "" }), families)
        } else if !scope.local.is_empty() && self.take_subquery(10) {
            let (sql, operands) = self.generate_join(&outer);
            return (format!("({sql} CROSS JOIN (SELECT 1) {alias})"), operands);
        } else if self.take_subquery(6) {
            return self.generate_full_join(&alias);
        } else if self.take_subquery(8) {
            let (call, family) = self.generate_set_call(&scope.create_child());
            let sql = format!("LATERAL (SELECT * FROM {call} WITH ORDINALITY elements (c1, c2))");
            (sql, vec![family, Family::Integer])
        } else if self.random.draw_percent(3) {
            let rows = [(); 3].map(|()| format!("({})", self.generate_expression(&outer, Family::Integer, 0)));
            (format!("(SELECT * FROM (VALUES {}) list (c1))", rows.join(", ")), vec![Family::Integer])
        } else {
            return self.generate_table_item(&alias);
        };
        let create_operand =
            |(family, number)| Operand { sql: format!("{alias}.c{number}"), family, origin: Origin::DerivedColumn };
        (format!("{sql} {alias}"), families.into_iter().zip(1..).map(create_operand).collect())
    }

    /// PostgreSQL needs an equality in the condition.
    fn generate_full_join(&mut self, alias: &str) -> (String, Vec<Operand>) {
        let [(left, left_operands), (right, right_operands)] =
            ["a", "b"].map(|suffix| self.generate_table_item(&format!("{alias}{suffix}")));
        let mut conditions = self.generate_equalities(&left_operands, &right_operands);
        let scope = Scope { local: [left_operands, right_operands].concat(), outer: Vec::new() };
        let subquery_budget = std::mem::take(&mut self.subquery_budget);
        if !conditions.is_empty() && self.random.draw_percent(25) {
            conditions.extend([format!("{alias}a.number = {alias}b.number"), self.generate_condition(&scope, 1)]);
        }
        self.subquery_budget = subquery_budget;
        let constraint = if conditions.is_empty() {
            "USING (number)".to_owned()
        } else {
            format_clause("ON ", &conditions, " AND ")
        };
        (format!("({left} FULL JOIN {right} {constraint})"), scope.local)
    }

    fn generate_set_call(&mut self, scope: &Scope) -> (String, Family) {
        let (template, argument_family, family) = *self.random.choose_item(&[
            ("unnest({a})", Family::IntegerArray, Family::Integer),
            ("unnest({a})", Family::TextArray, Family::Text),
            ("generate_series(2, {a} % 5, -1)", Family::Integer, Family::Integer),
            ("jsonb_array_elements('[]' || {a})", Family::Jsonb, Family::Jsonb),
            ("jsonb_array_elements_text('[]' || {a})", Family::Jsonb, Family::Text),
        ]);
        (template.replace("{a}", &self.generate_expression(scope, argument_family, 1)), family)
    }

    pub fn generate_table_item(&mut self, alias: &str) -> (String, Vec<Operand>) {
        let table = self.random.choose_item(&self.schema.tables);
        (format!("{} {alias}", table.name), list_operands(table, alias))
    }
}

pub fn list_operands(table: &Table, alias: &str) -> Vec<Operand> {
    let operands = table.list_columns().map(|(index, column)| {
        let origin = match column.name.as_str() {
            TENANT_COLUMN => Origin::TenantColumn,
            _ if table.primary_key.contains(&index) => Origin::KeyColumn,
            _ => Origin::TableColumn,
        };
        let cast = if column.data_type == DataType::Json { "::jsonb" } else { "" };
        Operand { sql: format!("{alias}.{}{cast}", column.name), family: Family::from_type(&column.data_type), origin }
    });
    operands.collect()
}

/// Returns an empty string if there are no `items`.
pub fn format_clause(keyword: &str, items: &[String], separator: &str) -> String {
    if items.is_empty() { String::new() } else { format!("{keyword}{}", items.join(separator)) }
}

//! `WITH RECURSIVE` over the graph that two columns of a table form. Values collide, so the graph has many cycles, and
//! each query has its own way to end despite them.

use super::query::format_clause;
use super::scope::{Family, Generator, Operand, Origin, Scope};

/// One column of a recursive query.
struct Column {
    base: String,
    step: String,
    family: Family,
}

impl Generator<'_> {
    /// The result's columns are named `c1`, `c2` and so on.
    pub fn generate_recursive_query(&mut self, outer: &Scope) -> (String, Vec<Family>) {
        let [name, base_alias, step_alias] = ["tree", "r", "r"].map(|prefix| self.create_name(prefix));
        let (base_item, base_operands) = self.generate_table_item(&base_alias);
        let (mut step_from, mut step_operands) = self.generate_table_item(&step_alias);
        let create_previous =
            |number: usize, family, origin| Operand { sql: format!("{name}.c{number}"), family, origin };
        let is_link = |it: &Operand| {
            it.origin != Origin::TenantColumn
                && matches!(it.family, Family::Integer | Family::Numeric | Family::Uuid | Family::Date | Family::Enum)
        };
        let has_counterpart =
            |it: &Operand| base_operands.iter().any(|other| is_link(other) && other.family == it.family);
        let source =
            self.choose_operand(&step_operands, |it| is_link(it) && has_counterpart(it)).expect("number qualifies");
        let is_same_family = |it: &Operand| is_link(it) && it.family == source.family;
        let start = self.choose_operand(&base_operands, is_same_family).expect("the source has a counterpart");
        let target = self.choose_operand(&step_operands, |it| is_same_family(it) && it.sql != source.sql);
        let target = match target {
            Some(target) => target.sql,
            None if source.family == Family::Integer => format!("({} % 7 + 1)", source.sql),
            None => source.sql.clone(),
        };
        let mut columns = vec![self.create_column(&start.sql, &target, source.family)];
        let mut link = format!("{} = {name}.c1", source.sql);
        let mut previous = vec![create_previous(1, source.family, Origin::DerivedColumn)];

        let mut base_conditions = self.generate_equalities(&outer.outer, &base_operands);
        let find_tenant = |operands: &[Operand]| operands.iter().find(|it| it.origin == Origin::TenantColumn).cloned();
        if let (Some(base), Some(step)) = (find_tenant(&base_operands), find_tenant(&step_operands))
            && self.random.draw_percent(50)
        {
            // The tenant stays that of the base only with both the equality and one of these columns.
            let is_equated = self.random.draw_percent(80);
            let next = if self.random.draw_percent(70) { step.sql.clone() } else { format!("{name}.c2") };
            base_conditions.push(self.generate_parameter_equality(&base));
            link += &if is_equated { format!(" AND {} = {name}.c2", step.sql) } else { String::new() };
            columns.push(self.create_column(&base.sql, &next, base.family));
        }
        if self.random.draw_percent(50) {
            base_conditions.push(self.generate_lookup(&base_operands));
        }
        if self.random.draw_percent(20) {
            let alias = self.create_name("r");
            let (item, operands) = self.generate_table_item(&alias);
            let mut equalities = self.generate_equalities(&step_operands, &operands);
            equalities.push(format!("{alias}.number = {step_alias}.number"));
            let kind = self.choose_text(&["JOIN", "LEFT JOIN"]);
            step_from = format!("({step_from} {kind} {item} ON {})", equalities.join(" AND "));
            step_operands.extend(operands);
        }
        let base_scope = Scope { local: base_operands, outer: outer.outer.clone() };
        let mut step_scope = Scope { local: step_operands, outer: outer.outer.clone() };
        for _ in 0..self.random.draw_index(3) {
            let family = self.choose_family(&step_scope);
            let base = self.generate_expression(&base_scope, family, 1);
            previous.push(create_previous(columns.len() + 1, family, Origin::DerivedColumn));
            let is_inherited = self.random.draw_percent(30);
            let step = match previous.last().filter(|_| is_inherited) {
                Some(column) => column.sql.clone(),
                None => self.generate_expression(&step_scope, family, 1),
            };
            columns.push(self.create_column(&base, &step, family));
        }
        step_scope.local.extend(previous);
        let mut step_conditions =
            Vec::from_iter(self.random.draw_percent(35).then(|| self.generate_condition(&step_scope, 1)));

        let is_distinct = self.random.draw_percent(45);
        if !is_distinct || self.random.draw_percent(20) {
            let depth = format!("{name}.c{}", columns.len() + 1);
            step_conditions.push(format!("{depth} < {}", self.choose_text(&["1", "2", "2", "3"])));
            columns.push(Column { base: "0".to_owned(), step: format!("{depth} + 1"), family: Family::Integer });
        }
        if source.family == Family::Integer && !is_distinct && self.random.draw_percent(40) {
            let path = format!("{name}.c{}", columns.len() + 1);
            let [first, next] = [&start.sql, &target].map(|value| format!("({value} % 100)::integer"));
            step_conditions.push(format!("{next} <> ALL({path})"));
            columns.push(Column {
                base: format!("ARRAY[{first}]"),
                step: format!("{path} || {next}"),
                family: Family::IntegerArray,
            });
        }

        let from = match self.random.draw_index(10) {
            0..4 => format!("{name} JOIN {step_from} ON {link}"),
            4..8 => format!("{step_from} JOIN {name} ON {link}"),
            8 => format!("{name} LEFT JOIN {step_from} ON {link}"),
            _ => {
                step_conditions.push(link);
                format!("{step_from}, {name}")
            }
        };
        let join_columns = |format: &dyn Fn(usize, &Column) -> String| {
            (1..).zip(&columns).map(|(number, column)| format(number, column)).collect::<Vec<_>>().join(", ")
        };
        let sql = format!(
            "WITH RECURSIVE {name} ({}) AS (SELECT {} FROM {base_item}{} UNION {}SELECT {} FROM {from}{}) SELECT * FROM {name}",
            join_columns(&|number, _| format!("c{number}")),
            join_columns(&|_, column| column.base.clone()),
            format_clause(" WHERE ", &base_conditions, " AND "),
            if is_distinct { "" } else { "ALL " },
            join_columns(&|_, column| column.step.clone()),
            format_clause(" WHERE ", &step_conditions, " AND "),
        );
        (sql, columns.iter().map(|column| column.family).collect())
    }

    /// Casts the base to the widest type of `family`, since it alone determines the column's type and collation.
    fn create_column(&self, base: &str, step: &str, family: Family) -> Column {
        let base = match family {
            Family::Integer => format!("({base})::bigint"),
            Family::Text => format!(r#"({base})::text COLLATE "sv-x-icu""#),
            _ => format!("({base})::{}", family.get_type(self.schema)),
        };
        Column { base, step: step.to_owned(), family }
    }
}

//! Scalar expressions, conditions and aggregates.
//!
//! Templates name their operands in braces: `{i}` integer, `{n}` numeric, `{f}` float, `{t}` text, `{b}` boolean,
//! `{c}` a condition, `{u}` uuid, `{d}` date, `{s}` timestamp, `{v}` interval, `{j}` jsonb, `{e}` enum, `{I}` and `{T}` arrays, and `{x}` the
//! family that the template is used for. Types whose equal values have several text forms are never cast to text.

use livejoin_data::DataType;

use super::scope::{Family, Generator, Operand, Origin, Scope};
use super::values::{generate_literal, generate_value};

const COMPARISONS: &[&str] = &["=", "<>", "<>", "<", "<=", "<=", ">", ">=", ">="];

#[rustfmt::skip]
const GENERIC_TEMPLATES: &[&str] = &[
    "coalesce({x}, {x})", "CASE WHEN {c} THEN {x} ELSE {x} END", "CASE WHEN {c} THEN {x} END", "nullif({x}, {x})",
    "CASE {i} WHEN 1 THEN {x} WHEN 2 THEN {x} ELSE {x} END", "greatest({x}, {x})", "least({x}, {x})",
];

#[rustfmt::skip]
const CONDITION_TEMPLATES: &[&str] = &[
    "({x} IS NULL)", "({x} IS NOT NULL)", "({x} IS NOT NULL)", "({x} IS DISTINCT FROM {x})",
    "({x} IS NOT DISTINCT FROM {x})", "({x} BETWEEN {x} AND {x})", "({x} NOT BETWEEN {x} AND {x})",
    "({x} IN ({x}, {x}, {x}))", "({x} NOT IN ({x}, {x}))", "(({x}, {i}) <= ({x}, {i}))", "(({i}, {x}) > ({i}, {x}))",
    "({c} OR {c})", "({c} OR {c})", "({c} OR {c} OR {c})", "({c} AND {c})", "(NOT {c})", "({c} IS NOT TRUE)",
    "({c} IS NOT FALSE)", "({t} LIKE {t} || '%')", "({t} ILIKE '%' || {t} || '%')", "({t} NOT LIKE '_')",
    "({t} ~ '^[a-c].*|é$')", "({t} !~ '(a|B)+.?$')",
    "({i} = ANY({I}))", "({t} = ANY({T}))", "({i} <> ALL({I}))", "({I} && {I})", "({T} @> {T})", "({j} ? 'a')",
    "({j} @> {j})", "({i} <= {n})", "({i} = {n})", "({d} <= {s})", "({i} = {f})",
];

/// With the text of their comments they cannot fail, and have the same values otherwise.
const FAILING_TEMPLATES: &[&str] = &[
    "(6 / /*nullif(*/({i} - 3)/*, 0)*/)",
    "({i} % /*nullif(*/({i} - 2)/*, 0)*/)",
    "(/*int8smaller(6, int8larger(-6, */{i}/*))*/ * 5000)::smallint",
];

#[rustfmt::skip]
fn list_templates(family: Family) -> &'static [&'static str] {
    match family {
        Family::Boolean => CONDITION_TEMPLATES,
        Family::Integer => &[
            "({i} + {i})", "({i} - {i})", "({i} * 2)", "({i} % 3)", "({i} / nullif({i}, 0))", "abs({i})", "(- {i})",
            "length({t})", "cardinality({I})", "({I})[1]", "({d} - {d})", "({b})::integer", "({i})::bigint",
        ],
        Family::Numeric => &["({n} + {n})", "({n} * {i})", "round({n}, 1)", "({i})::numeric", "extract(day FROM {s})"],
        Family::Float => &["({f} + {f})", "({f} * 0.5::real)", "({i} % 10)::double precision", "floor({f})"],
        Family::Text => &[
            r#"(({t})::text COLLATE "sv-x-icu")"#, "initcap({t})",
            "({t} || {t})", "lower({t})", "upper({t})", "substr({t}, 1, 1)", "({i})::text", "({e})::text",
            "({j} ->> 'b')", "concat({t}, {i})", "({T})[2]", "replace({t}, 'a', 'b')", "({u})::text",
            "({s})::text", "to_char({s}, 'Dy HH24 OF')",
        ],
        Family::Date => &["({d} + 1)", "({s})::date"],
        Family::Timestamp => &[
            "({s} + {v})", "({s} - interval '1 day')", "date_trunc('day', {s})", "({d})::timestamp", "({d})::timestamptz",
            "({s} AT TIME ZONE 'Europe/Berlin')", "date_trunc('week', {s}, 'Asia/Kathmandu')",
        ],
        Family::Interval => &["({s} - {s})", "({v} + {v})"],
        Family::Jsonb => &["({j} -> 'a')", "jsonb_build_object('a', {i}, 'b', {t})", "to_jsonb({T})"],
        Family::IntegerArray => &["ARRAY[({i} % 10)::integer, 2]", "({I} || {I})"],
        Family::TextArray => &["ARRAY[({t})::text, 'a']", "array_remove({T}, 'a')"],
        Family::Uuid | Family::Enum => GENERIC_TEMPLATES,
    }
}

/// `{a}` is the argument. An aggregate that depends on the order of rows is ordered by its argument.
#[rustfmt::skip]
fn list_aggregates(family: Family) -> &'static [(&'static str, Family)] {
    use Family::*;
    match family {
        Boolean => &[("bool_and({a})", Boolean), ("bool_or({a})", Boolean), ("every({a})", Boolean)],
        Integer => &[
            ("sum({a})", Numeric), ("sum(({a} % 100)::integer)", Integer), ("avg({a})", Numeric), ("min({a})", Integer),
            ("max({a})", Integer), ("array_agg(({a} % 100)::integer ORDER BY ({a} % 100)::integer DESC)", IntegerArray),
            ("json_agg({a} ORDER BY {a})::text", Text),
        ],
        Numeric => &[("sum({a})", Numeric), ("max({a})", Numeric), ("min({a})", Numeric)],
        Float => &[("sum(({a})::double precision)", Float), ("floor(avg({a}))", Float), ("min({a})", Float), ("max({a})", Float)],
        Text => &[
            ("min({a})", Text), ("max({a})", Text), ("string_agg(({a})::text, ',' ORDER BY ({a})::text)", Text),
            ("array_agg(({a})::text ORDER BY ({a})::text NULLS FIRST)", TextArray),
            ("jsonb_agg({a} ORDER BY {a} DESC)", Jsonb),
        ],
        Date => &[("min({a})", Date), ("json_agg({a} ORDER BY {a})::text", Text)],
        Timestamp => &[("max({a})", Timestamp), ("jsonb_agg({a} ORDER BY {a})", Jsonb)],
        Interval => &[("sum({a})", Interval), ("min({a})", Interval)],
        Enum => &[("min({a})", Enum), ("max({a})", Enum), ("jsonb_agg({a} ORDER BY {a})", Jsonb)],
        Uuid | Jsonb => &[("jsonb_agg({a} ORDER BY {a})", Jsonb)],
        IntegerArray => &[("max({a})", IntegerArray)],
        TextArray => &[("min({a})", TextArray)],
    }
}

fn parse_family(code: &str) -> Option<Family> {
    use Family::*;
    let families =
        [Boolean, Integer, Numeric, Float, Text, Uuid, Date, Timestamp, Interval, Jsonb, Enum, IntegerArray, TextArray];
    "binftudsvjeIT".find(code).map(|index| families[index])
}

impl Generator<'_> {
    pub fn generate_expression(&mut self, scope: &Scope, family: Family, depth: usize) -> String {
        if family == Family::Boolean && depth > 0 {
            // PostgreSQL 15 takes `x = ANY(array)` to be NULL if `x` is, although it is false for an empty array, and
            // then drops the unmatched rows of an outer join. It assumes the same of `x <> ALL(array)` in a subquery on the
            // nullable side, and evaluates it on the row of NULLs. COALESCE keeps its planner from both conclusions.
            let condition = self.generate_condition(scope, depth);
            let has_array_test = condition.contains("ANY(") || condition.contains("ALL(");
            return if has_array_test { format!("coalesce({condition}, NULL)") } else { condition };
        }
        if depth > 0 && self.take_subquery(10) {
            return self.generate_scalar_subquery(scope, family);
        }
        let templates = match self.random.draw_index(100) {
            _ if depth == 0 => return self.generate_leaf(scope, family),
            0..55 => return self.generate_leaf(scope, family),
            55..70 if family == Family::Integer && self.allows_errors => FAILING_TEMPLATES,
            55..60 if family == Family::Integer => return self.generate_guarded_division(scope),
            55..82 => list_templates(family),
            _ => GENERIC_TEMPLATES,
        };
        let template = self.choose_text(templates);
        self.expand_template(template, scope, family, depth - 1)
    }

    /// Returns a division whose `CASE` prevents its error, wherever a planner moves it.
    fn generate_guarded_division(&mut self, scope: &Scope) -> String {
        match self.choose_operand(&scope.local, |it| it.family == Family::Integer && it.origin != Origin::DerivedColumn)
        {
            Some(Operand { sql, .. }) => format!("CASE WHEN {sql} <> 2 THEN 6 / ({sql} - 2) END"),
            None => self.generate_leaf(scope, Family::Integer),
        }
    }

    /// Returns an expression that `ORDER BY` and `GROUP BY` do not read as the number of a column.
    pub fn generate_key_expression(&mut self, scope: &Scope, family: Family) -> String {
        let sql = self.generate_expression(scope, family, 1);
        if sql.trim_matches(['(', ')', '-', ' ']).parse::<u64>().is_ok() { format!("({sql} + 0)") } else { sql }
    }

    fn expand_template(&mut self, template: &str, scope: &Scope, family: Family, depth: usize) -> String {
        let mut pieces = template.split('{');
        let mut sql = pieces.next().unwrap_or_default().to_owned();
        for (code, text) in pieces.filter_map(|piece| piece.split_once('}')) {
            sql += &match code {
                "c" => self.generate_condition(scope, depth.max(1)),
                _ => self.generate_expression(scope, parse_family(code).unwrap_or(family), depth),
            };
            sql += text;
        }
        sql
    }

    fn generate_leaf(&mut self, scope: &Scope, family: Family) -> String {
        let operands =
            if self.random.draw_percent(15) && !scope.outer.is_empty() { &scope.outer } else { &scope.local };
        let data_type = family.get_type(self.schema);
        match (self.choose_operand(operands, |operand| operand.family == family), self.random.draw_index(100)) {
            (Some(operand), 0..78) => operand.sql,
            (_, 99) => format!("NULL::{data_type}"),
            (_, number) if number % 3 == 0 => format!("{}::{data_type}", self.choose_parameter(data_type.clone())),
            _ if family == Family::Integer => generate_value(self.random, &data_type),
            _ => format!("{}::{data_type}", generate_literal(self.random, &data_type)),
        }
    }

    /// Returns a parameter that other expressions may also use. It needs a cast.
    fn choose_parameter(&mut self, data_type: DataType) -> String {
        let existing = self.parameters.iter().find(|it| it.data_type == data_type && it.name.starts_with("shared"));
        if let Some(parameter) = existing.filter(|_| self.random.draw_percent(50)) {
            return format!(":{}", parameter.name);
        }
        let name = self.create_name("shared");
        self.parameters.push(livejoin_sql::Parameter { name: name.clone(), data_type, claim: None });
        format!(":{name}")
    }

    pub fn generate_condition(&mut self, scope: &Scope, depth: usize) -> String {
        if let Some(condition) = self.generate_time_condition(&scope.local) {
            return condition;
        }
        let family = self.choose_family(scope);
        if self.take_subquery(25) {
            return self.generate_subquery_condition(scope, family);
        }
        let column = self.choose_operand(&scope.local, |operand| operand.family == family);
        match (self.random.draw_index(100), column) {
            (0..25, Some(column)) => self.generate_parameter_condition(&column),
            (0..55, column) => {
                let left = column.map_or_else(|| self.generate_leaf(scope, family), |column| column.sql);
                format!(
                    "({left} {} {})",
                    self.choose_text(COMPARISONS),
                    self.generate_expression(scope, family, depth - 1)
                )
            }
            _ => {
                let template = self.choose_text(CONDITION_TEMPLATES);
                self.expand_template(template, scope, family, depth - 1)
            }
        }
    }

    /// Returns a lookup, a range, a list or an optional filter, with parameters whose types must be inferred.
    fn generate_parameter_condition(&mut self, Operand { sql, family, origin }: &Operand) -> String {
        // The sum of narrow integers is a bigint.
        let may_be_integer = *family == Family::Numeric && matches!(origin, Origin::Grouping | Origin::DerivedColumn);
        let data_type = if may_be_integer { DataType::Integer } else { family.get_type(self.schema) };
        match self.random.draw_index(10) {
            0..3 if data_type.get_element_type().is_none() && *family != Family::Jsonb => {
                format!("({sql} = ANY({}))", self.create_parameter(data_type.into_array()))
            }
            3 => {
                let parameter = self.create_parameter(data_type);
                format!("({sql} = {parameter} OR {parameter} IS NULL)")
            }
            4 => {
                let [lower, upper] = [(); 2].map(|()| self.create_parameter(data_type.clone()));
                format!("({sql} BETWEEN {lower} AND {upper})")
            }
            _ => format!("({sql} {} {})", self.choose_text(COMPARISONS), self.create_parameter(data_type)),
        }
    }

    fn generate_subquery_condition(&mut self, scope: &Scope, family: Family) -> String {
        let negation = self.choose_text(&["", "", "NOT "]);
        let (child, kind) = (scope.create_child(), self.random.draw_index(10));
        if kind < 4 {
            return format!("({negation}EXISTS ({}))", self.generate_subquery(&child, None).0);
        }
        let families = if kind == 4 { vec![family, Family::Integer] } else { vec![family] };
        let operands: Vec<_> = families.iter().map(|&family| self.generate_expression(scope, family, 0)).collect();
        let operator = match kind {
            4..8 => format!("{negation}IN"),
            _ => format!("{} {}", self.choose_text(COMPARISONS), self.choose_text(&["ANY", "ALL"])),
        };
        format!("(({}) {operator} ({}))", operands.join(", "), self.generate_subquery(&child, Some(&families)).0)
    }

    /// The argument refers to no outer query, so that the aggregate belongs to the query of `scope`.
    pub fn generate_aggregate(&mut self, scope: &Scope) -> Operand {
        let local_scope = Scope { local: scope.local.clone(), outer: Vec::new() };
        let family = self.choose_family(&local_scope);
        let (template, result_family) = match self.random.draw_index(10) {
            0..2 => ("count(*)", Family::Integer),
            2 => ("count({a})", Family::Integer),
            _ => *self.random.choose_item(list_aggregates(family)),
        };
        let mut sql = template.to_owned();
        if template.contains("{a}") {
            let is_float_sum = family == Family::Float && template.starts_with("sum(");
            if self.random.draw_percent(20) && !template.starts_with("floor") && !is_float_sum {
                sql = sql.replacen('(', "(DISTINCT ", 1);
            }
            sql = sql.replace("{a}", &self.generate_expression(&local_scope, family, 1));
        }
        if self.random.draw_percent(25) && !template.starts_with("floor") && !template.ends_with("::text") {
            sql = format!("{sql} FILTER (WHERE {})", self.generate_condition(&local_scope, 1));
        }
        Operand { sql, family: result_family, origin: Origin::Grouping }
    }
}

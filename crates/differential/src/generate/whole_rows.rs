//! Whole rows of tables and subqueries, converted to JSON, counted and tested for NULL.

use super::scope::{Family, Generator, Operand, Origin};

/// `{r}` is a row. Every result is text, since that also compares the formatting of `json`.
#[rustfmt::skip]
const CONVERSIONS: &[&str] = &[
    "row_to_json({r})::text", "row_to_json({r}.*)::text", "to_json({r})::text", "(to_jsonb({r}) - 'id')::text",
    "json_build_object('row', {r}, 'list', json_build_array(1, {r}))::text", "jsonb_build_array({r}.*)::text",
    "({r} IS NULL)::text", "({r} IS NOT NULL)::text", "to_json(({r}.number, 'a'::text))::text",
];

/// `{k}` orders the rows totally.
#[rustfmt::skip]
const AGGREGATES: &[&str] = &[
    "json_agg({r} ORDER BY {k})::text", "json_agg({r}.* ORDER BY {k})::text", "jsonb_agg({r} ORDER BY {k})::text",
    "coalesce(json_agg({r} ORDER BY {k}) FILTER (WHERE {r}.id IS NOT NULL), '[]')::text", "count({r})::text",
    "json_agg(row_to_json({r}) ORDER BY {k})::text", "count({r}.*)::text",
];

/// `{t}` is a table. Each has the columns `id` and `number`, which are NULL in some rows of the last.
#[rustfmt::skip]
const SOURCES: &[&str] = &[
    "{t} {r}", "{t} {r}", "(SELECT * FROM {t}) {r}", "(SELECT value0 AS \"a \"\"b\"\"\", 1, id, number FROM {t}) {r}",
    "(SELECT number, id, value1 FROM {t} WHERE number > 1) {r} (number, id, other)", "w {r}",
    "(SELECT NULL::integer AS id, nullif(number, 2) AS number FROM {t}) {r}",
];

impl Generator<'_> {
    pub fn generate_whole_row_statement(&mut self) -> String {
        let (left, columns) = self.generate_table_item("l");
        let table = &self.random.choose_item(&self.schema.tables).name;
        let (source, lookup) = (self.choose_text(SOURCES).replace("{t}", table), self.generate_lookup(&columns));
        let is_key = |it: &&Operand| it.origin == Origin::KeyColumn && it.family == Family::Integer;
        let group = columns.iter().find(is_key).map_or("l.number", |it| &it.sql);
        let condition =
            self.choose_text(&["{r}.number = l.number", "coalesce({r}.number, 2) = l.number", "{r}.number < l.number"]);
        let join = format!("{left} {} {source} ON {condition}", self.choose_text(&["JOIN", "LEFT JOIN", "LEFT JOIN"]));
        let [conversion, aggregate] = [CONVERSIONS, AGGREGATES].map(|templates| self.choose_text(templates));
        let select = match self.random.draw_index(4) {
            0 => format!(
                "SELECT {conversion} AS c1, {} AS c2 FROM {join} WHERE {lookup}",
                conversion.replace("{r}", "l")
            ),
            1 => format!("SELECT {conversion} AS c1 FROM {source} RIGHT JOIN {left} ON {condition}"),
            2 => format!("SELECT {group} AS c1, {aggregate} AS c2 FROM {join} WHERE {lookup} GROUP BY 1"),
            _ => {
                format!("SELECT (SELECT {aggregate} FROM {source} WHERE {condition}) AS c1 FROM {left} WHERE {lookup}")
            }
        };
        let sql = format!("WITH w (number, id) AS (SELECT number, id FROM {table}) {select}");
        sql.replace("{k}", "to_json({r})::text COLLATE \"C\"").replace("{r}", "r")
    }
}

//! Lists the objects that a statement uses, from the parse tree that `debug_print_parse` sends. It needs no DDL, but
//! PostgreSQL also writes the tree to its own log.

use std::collections::BTreeSet;

use crate::connection::{Connection, wrap_in_path};
use crate::error::{Result, SourceError};

const PRINT_SETTINGS_SQL: &str =
    "SET LOCAL client_min_messages = log; SET LOCAL debug_pretty_print = off; SET LOCAL debug_print_parse = on";

/// The start of the tree of a `SELECT`.
const SELECT_PREFIX: &str = "{QUERY :commandType 1 ";

/// The fields for which a view would get an entry in `pg_depend`.
const FUNCTION_FIELDS: [&str; 3] = [":funcid", ":aggfnoid", ":winfnoid"];
const OPERATOR_FIELDS: [&str; 4] = [":opno", ":opnos", ":eqop", ":sortop"];
const TYPE_FIELDS: [&str; 4] = [":consttype", ":resulttype", ":funcresulttype", ":row_typeid"];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct UsedIds {
    pub function_ids: BTreeSet<u32>,
    pub operator_ids: BTreeSet<u32>,
    pub type_ids: BTreeSet<u32>,
    pub column_type_ids: BTreeSet<u32>,
}

/// Has PostgreSQL analyze `statement` on `search_path`, without running any part of it.
pub(crate) async fn analyze_statement(connection: &mut Connection, search_path: &str, statement: &str) -> Result<()> {
    connection.execute(&build_prepare_sql(search_path, statement)).await.map(drop)
}

/// As `analyze_statement`, and returns the result. `connection` must not be in a transaction.
pub(crate) async fn read_used_ids(connection: &mut Connection, search_path: &str, statement: &str) -> Result<UsedIds> {
    let sql = format!("{PRINT_SETTINGS_SQL}; {}", build_prepare_sql(search_path, statement));
    let details = connection.execute_with_log_details(&sql).await?;
    let tree = details.iter().find(|detail| detail.starts_with(SELECT_PREFIX));
    Ok(parse_used_ids(tree.ok_or_else(|| SourceError::Response("debug_print_parse has sent no tree".to_owned()))?))
}

fn build_prepare_sql(search_path: &str, statement: &str) -> String {
    wrap_in_path(search_path, &format!("PREPARE livejoin_query AS {statement}; DEALLOCATE livejoin_query"))
}

/// A name in `tree` has its spaces escaped, and a constant is printed as bytes.
fn parse_used_ids(tree: &str) -> UsedIds {
    let (mut ids, mut field) = (UsedIds::default(), "");
    // A join lists every column of its tables between these two fields.
    let mut is_in_join_columns = false;
    for token in tree.split_ascii_whitespace() {
        if token.starts_with(':') {
            field = token;
            is_in_join_columns = token == ":joinaliasvars" || is_in_join_columns && token != ":joinleftcols";
        } else if let Ok(id) = token.trim_end_matches([')', '}']).parse() {
            match field {
                _ if FUNCTION_FIELDS.contains(&field) => ids.function_ids.insert(id),
                _ if OPERATOR_FIELDS.contains(&field) => ids.operator_ids.insert(id),
                _ if TYPE_FIELDS.contains(&field) => ids.type_ids.insert(id),
                ":vartype" if !is_in_join_columns => ids.column_type_ids.insert(id),
                _ => false,
            };
        }
    }
    ids
}

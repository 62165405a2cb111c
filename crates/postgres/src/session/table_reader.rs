//! Reads the rows of one table in the snapshot of the connection's transaction.

use livejoin_data::Bump;

use crate::connection::{Connection, quote_identifier};
use crate::error::{Result, SourceError};
use crate::mapping::TableMapping;
use crate::rows::Cell;
use crate::tables::CopiedRow;

const FETCH_BYTES_TARGET: usize = 2 << 20;
const FETCH_ROW_COUNT_INITIAL: usize = 16;

pub(super) struct TableReader<'a> {
    mapping: &'a TableMapping,
    fetch_row_count: usize,
}

impl<'a> TableReader<'a> {
    pub async fn open(connection: &mut Connection, mapping: &'a TableMapping) -> Result<Self> {
        let columns = mapping.copied_columns.iter().map(|&index| quote_identifier(&mapping.table.columns[index].name));
        let (columns, name) = (columns.collect::<Vec<_>>().join(", "), &mapping.upstream.qualified_name);
        connection.execute(&format!("DECLARE snapshot NO SCROLL CURSOR FOR SELECT {columns} FROM {name}")).await?;
        Ok(Self { mapping, fetch_row_count: FETCH_ROW_COUNT_INITIAL })
    }

    /// Limits the rows of the next fetch.
    pub fn limit_fetch(&mut self, row_count_max: usize) {
        self.fetch_row_count = self.fetch_row_count.min(row_count_max);
    }

    /// Returns `None`, and closes the cursor, after the last row.
    pub async fn fetch_rows(&mut self, connection: &mut Connection) -> Result<Option<Vec<CopiedRow>>> {
        let result = connection.fetch_rows(&format!("FETCH {} FROM snapshot", self.fetch_row_count)).await?;
        let mut arena = Bump::new();
        let encode_row = |row_index| {
            arena.reset();
            let get_cell = |cell_index| result.get_bytes(row_index, cell_index).map_or(Cell::Null, Cell::Text);
            let row = self.mapping.encode_row(get_cell, None, &arena)?;
            Ok(CopiedRow { key: self.mapping.extract_key(&row), row })
        };
        let rows: Vec<CopiedRow> = (0..result.get_row_count()).map(encode_row).collect::<Result<_>>()?;
        if rows.is_empty() {
            return connection.execute("CLOSE snapshot").await.map(|_| None);
        }
        let mean_row_bytes = rows.iter().map(|row| row.row.len()).sum::<usize>().div_ceil(rows.len());
        self.fetch_row_count = (FETCH_BYTES_TARGET / mean_row_bytes).clamp(1, 4 * self.fetch_row_count);
        Ok(Some(rows))
    }
}

/// Fails unless the transaction of `connection`, which has copied the tables and partitions of the SQL array `ids`, read
/// the rows of its snapshot.
///
/// A table that was truncated or rewritten after the snapshot looks empty. And names and partitions are resolved in
/// the current catalog, so the copy may have read other tables, which its locks name.
pub(super) async fn check_copied_tables(connection: &mut Connection, ids: &str) -> Result<()> {
    let sql = format!(
        "SELECT (
            SELECT count(*) FROM pg_class
            WHERE oid = ANY({ids}) AND relkind = 'r' AND pg_relation_filenode(oid) IS DISTINCT FROM relfilenode
        ) + (
            SELECT count(*) FROM unnest({ids}) expected FULL JOIN (
                SELECT relation FROM pg_locks, pg_identify_object('pg_class'::regclass, relation, 0) object
                WHERE pid = pg_backend_pid() AND type IN ('table', 'foreign table') AND schema <> 'pg_catalog'
            ) locked ON relation = expected
            WHERE relation IS NULL OR expected IS NULL)"
    );
    if connection.query_text(&sql).await? == "0" { Ok(()) } else { Err(SourceError::CatalogChanged) }
}

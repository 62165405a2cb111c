//! Encodes PostgreSQL's text values as rows and keys. The snapshot and the stream share it, so their rows are equal.

use livejoin_data::{Bump, Datum, Row, append_datum, append_key, parse_text};

use crate::error::Reload;
use crate::mapping::TableMapping;

/// One value as PostgreSQL sent it.
#[derive(Clone, Copy)]
pub(crate) enum Cell<'a> {
    Null,
    Text(&'a [u8]),
    /// A TOAST value that an update left alone.
    Unchanged,
}

/// An error asks for a reload, which succeeds once the offending value has been changed in PostgreSQL.
impl TableMapping {
    /// `get_cell` takes an index into `copied_columns`. `old_row` supplies the unchanged values.
    pub fn encode_row<'a>(
        &'a self,
        get_cell: impl Fn(usize) -> Cell<'a>,
        old_row: Option<Row<'a>>,
        arena: &'a Bump,
    ) -> Result<Vec<u8>, Reload> {
        let value_count = self.list_stored_columns().max().map_or(0, |index| index + 1);
        let datums = arena.alloc_slice_fill_copy(value_count, Datum::Null);
        let mut capacity = value_count;
        for (cell_index, &index) in self.copied_columns.iter().enumerate() {
            let cell = get_cell(cell_index);
            capacity += if let Cell::Text(text) = cell { text.len() + 1 } else { 0 };
            datums[index] = self.parse_cell(index, cell, old_row, arena)?;
        }
        for (index, expression) in &self.generated_columns {
            let datum = expression.evaluate(&|&input| datums[input], arena);
            datums[*index] = datum.map_err(|error| self.create_error(*index, &error))?;
        }
        let mut row = Vec::with_capacity(capacity);
        datums.iter().for_each(|datum| append_datum(&mut row, *datum));
        Ok(row)
    }

    pub fn encode_key<'a>(&self, get_cell: impl Fn(usize) -> Cell<'a>, arena: &'a Bump) -> Result<Vec<u8>, Reload> {
        let mut key = Vec::new();
        for &index in &self.table.primary_key {
            let cell_index = self.copied_columns.binary_search(&index).expect("key columns are copied");
            append_key(&mut key, self.parse_cell(index, get_cell(cell_index), None, arena)?);
        }
        Ok(key)
    }

    pub fn extract_key(&self, row: &[u8]) -> Vec<u8> {
        let mut key = Vec::new();
        self.table.append_primary_key(&mut key, Row::new(row));
        key
    }

    fn parse_cell<'a>(
        &self,
        index: usize,
        cell: Cell<'a>,
        old_row: Option<Row<'a>>,
        arena: &'a Bump,
    ) -> Result<Datum<'a>, Reload> {
        match cell {
            Cell::Null => Ok(Datum::Null),
            Cell::Text(bytes) => {
                let text = str::from_utf8(bytes).map_err(|error| self.create_error(index, &error))?;
                parse_text(text, &self.table.columns[index].data_type, arena)
                    .map_err(|error| self.create_error(index, &error))
            }
            Cell::Unchanged => old_row
                .map(|row| row.get(index))
                .ok_or_else(|| self.create_error(index, &"it is marked as unchanged, and the previous row is unknown")),
        }
    }

    fn create_error(&self, index: usize, cause: &dyn std::fmt::Display) -> Reload {
        let (column_name, table_name) = (&self.table.columns[index].name, &self.table.name);
        Reload::new(format!("cannot read a value of column \"{column_name}\" of \"{table_name}\": {cause}"))
    }
}

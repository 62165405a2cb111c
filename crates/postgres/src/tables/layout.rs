//! Finds a table's copied columns in the tuples of one relation.

use pg_walstream::ColumnInfo;
use smallvec::SmallVec;

use crate::catalog::CatalogType;
use crate::mapping::TableMapping;
use crate::row_change::Tuple;
use crate::rows::Cell;

/// `FirstGenbkiObjectId`. No domain has a lower id.
const FIRST_GENERATED_TYPE_ID: u32 = 10_000;
/// `text` and `varchar`.
const STRING_TYPE_IDS: [u32; 2] = [25, 1043];

/// Returns whether the stream's `type_id` is a built-in type with other output than `current`. The type of an array's
/// elements changes only with a rewrite.
fn has_other_text_form(type_id: u32, current: &CatalogType) -> bool {
    let are_strings = STRING_TYPE_IDS.contains(&type_id) && STRING_TYPE_IDS.contains(&current.id);
    type_id < FIRST_GENERATED_TYPE_ID && !current.is_array && type_id != current.id && !are_strings
}

/// The index in a relation's tuples of each of `TableMapping::copied_columns`.
pub(super) struct TupleLayout(Vec<usize>);

impl TupleLayout {
    /// The stream names columns as they were named at the time of the change, and lists them in the order of their
    /// numbers. A name that belonged to another column then is out of place, and is refused.
    pub fn build(mapping: &TableMapping, relation_id: u32, columns: &[ColumnInfo]) -> Result<Self, String> {
        let relation = mapping.upstream.relations.iter().find(|relation| relation.id == relation_id);
        let find_column_index =
            |column: &ColumnInfo| relation?.column_names.iter().position(|name| name.as_deref() == Some(&*column.name));
        let find_tuple_index = |index: &usize| {
            let name = &mapping.table.columns[*index].name;
            let is_key = mapping.table.primary_key.contains(index);
            let tuple_index = columns.iter().position(|column| *column.name == **name && (column.is_key() || !is_key));
            let tuple_index = tuple_index.ok_or_else(|| format!("its changes lack column \"{name}\""))?;
            if has_other_text_form(columns[tuple_index].type_id, &mapping.upstream.get_column(*index).data_type) {
                return Err(format!("column \"{name}\" had another type for a while"));
            }
            let Some(column_index) = find_column_index(&columns[tuple_index]) else { return Ok(tuple_index) };
            let (earlier, later) = columns.split_at(tuple_index);
            let is_in_order = tuple_index <= column_index
                && earlier.iter().filter_map(find_column_index).all(|other| other < column_index)
                && later.iter().filter_map(find_column_index).all(|other| other >= column_index);
            if is_in_order { Ok(tuple_index) } else { Err(format!("another column was named \"{name}\" for a while")) }
        };
        mapping.copied_columns.iter().map(find_tuple_index).collect::<Result<_, _>>().map(Self)
    }

    /// Returns the copied cells of `tuple`. A TOAST value that it omits is taken from `old_tuple`, if that has it.
    pub fn list_cells<'a>(
        &self,
        tuple: Tuple<'a>,
        old_tuple: Option<Tuple<'a>>,
    ) -> impl ExactSizeIterator<Item = Cell<'a>> {
        let cells = SmallVec::<[_; 16]>::from_iter(tuple);
        self.0.iter().map(move |&index| match cells.get(index) {
            Some(Cell::Unchanged) => {
                let old_cell = old_tuple.and_then(|mut tuple| tuple.nth(index));
                old_cell.filter(|cell| matches!(cell, Cell::Text(_))).unwrap_or(Cell::Unchanged)
            }
            cell => cell.copied().unwrap_or(Cell::Null),
        })
    }
}

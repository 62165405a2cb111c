//! The part of staging a snapshot's rows that needs no access to the source, and so runs on any thread.

use std::borrow::Cow;
use std::sync::Arc;

use livejoin_data::{PartitionId, Row, TableId};
use livejoin_writer::{LoadBatch, LoadRouter, LoadedRow, LoadedTable, RowCodec};

use crate::mapping::TableMapping;
use crate::tables::CopiedRow;

pub(crate) struct StagedRows {
    pub(super) mapping: Arc<TableMapping>,
    pub(super) batch: LoadBatch,
    /// The rows that change the table's revision: those with a stale or an unreadable value.
    pub(super) irregular_rows: Vec<CopiedRow>,
}

impl StagedRows {
    pub fn build(mapping: Arc<TableMapping>, mut rows: Vec<CopiedRow>, router: &LoadRouter, codec: &RowCodec) -> Self {
        let loaded_rows = Vec::from_iter(rows.iter().map(|it| LoadedRow { key: &it.key, row: &it.row }));
        let batch = LoadBatch::build(&*mapping, &loaded_rows, router, codec);
        rows.retain(|it| it.has_stale_value || Row::new(&it.row).iter_encoded().any(|value| value.is_unreadable()));
        Self { mapping, batch, irregular_rows: rows }
    }
}

impl LoadedTable for TableMapping {
    fn get_id(&self) -> TableId {
        self.table.id
    }

    fn get_partition(&self, row: &[u8]) -> PartitionId {
        self.get_partition(row)
    }

    fn get_logged_row<'a>(&self, row: &'a [u8]) -> Cow<'a, [u8]> {
        self.remove_private_values(row)
    }
}

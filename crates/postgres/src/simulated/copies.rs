//! The simulated session's copies of tables. Each reads its snapshot at once, and delivers a few rows per step.

use std::sync::Arc;

use livejoin_data::{Bump, TableId};
use rand::Rng;
use rand::rngs::StdRng;

use super::ServerConnection;
use crate::error::Result;
use crate::mapping::TableMapping;
use crate::rows::Cell;
use crate::source::{BackfillStart, CopyState, Ingest};
use crate::tables::{CopiedRow, CopySnapshot};

const STEP_ROW_COUNT_MAX: usize = 12;

pub(super) struct TableCopy {
    pub mapping: Arc<TableMapping>,
    rows: Vec<CopiedRow>,
}

impl TableCopy {
    pub fn read_table(connection: &dyn ServerConnection, mapping: &Arc<TableMapping>) -> Result<Self> {
        let encode_row = |values: Vec<Option<String>>| {
            let get_text = |cell_index: usize| values[mapping.copied_columns[cell_index]].as_ref();
            let get_cell = |cell_index| get_text(cell_index).map_or(Cell::Null, |text| Cell::Text(text.as_bytes()));
            let row = mapping.encode_row(get_cell, None, &Bump::new())?;
            Ok(CopiedRow { key: mapping.extract_key(&row), row, has_stale_value: false })
        };
        let rows = connection.read_rows(&mapping.table.name).into_iter().map(encode_row).collect::<Result<_>>()?;
        Ok(Self { mapping: mapping.clone(), rows })
    }

    /// Returns `None` after the last row.
    pub fn fetch_rows(&mut self, random: &mut StdRng) -> Option<Vec<CopiedRow>> {
        let row_count = self.rows.len().min(random.random_range(1..=STEP_ROW_COUNT_MAX));
        (row_count > 0).then(|| self.rows.split_off(self.rows.len() - row_count))
    }
}

/// The counterpart of `session::backfill`.
#[derive(Default)]
pub(super) struct Backfills {
    /// The tables whose earlier writers have ended.
    requested_tables: Vec<Arc<TableMapping>>,
    copies: Vec<(TableId, TableCopy)>,
}

impl Backfills {
    pub fn run_step(
        &mut self,
        ingest: &mut Ingest<'_>,
        connection: &dyn ServerConnection,
        random: &mut StdRng,
    ) -> Result<()> {
        self.copies.retain_mut(|(id, copy)| {
            if ingest.get_copy_state(*id) == CopyState::Discarded {
                return false;
            }
            let rows = copy.fetch_rows(random);
            match &rows {
                Some(rows) => ingest.add_copied_rows(*id, rows),
                None => ingest.finish_copy(*id, Ok(())),
            }
            rows.is_some()
        });
        let Some(requested) = self.requested_tables.pop() else {
            if !connection.has_open_writers() {
                self.requested_tables = ingest.list_missing_tables();
            }
            return Ok(());
        };
        let state = connection.get_server_state();
        let snapshot = CopySnapshot { xids: state.snapshot_text.parse()?, lsn_max: state.flush_lsn };
        match ingest.start_backfill(&requested, snapshot) {
            BackfillStart::Started(id, mapping) => self.copies.push((id, TableCopy::read_table(connection, &mapping)?)),
            BackfillStart::SnapshotTooOld => self.requested_tables.push(requested),
            BackfillStart::Cancelled => {}
        }
        Ok(())
    }
}

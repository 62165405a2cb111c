//! Bases as sorted arrays in memory.

use std::collections::BTreeMap;

use livejoin_data::{Change, ChangeReader, InputId, append_change};
use livejoin_dataflow::{Dataflow, IndexEntry, ReadRequest, ReadResponse};

pub struct Store {
    /// The encoded puts of each input.
    rows: BTreeMap<InputId, Vec<u8>>,
    /// By input and index fingerprint: each entry with the offset of its put.
    runs: BTreeMap<(InputId, u64), Vec<(IndexEntry, usize)>>,
}

impl Store {
    pub fn new(rows: BTreeMap<InputId, Vec<u8>>, dataflow: &Dataflow) -> Self {
        let mut runs = BTreeMap::new();
        for (&input, changes) in &rows {
            for index in dataflow.get_stored_layout(input).list_indexes() {
                let (mut reader, mut entries) = (ChangeReader::new(changes), Vec::new());
                while let offset = changes.len() - reader.get_remaining_bytes()
                    && let Some(Change { key, row: Some(row), .. }) = reader.next()
                {
                    let mut entry = IndexEntry::default();
                    if index.compute_entry(key, row, &mut entry) {
                        entries.push((entry, offset));
                    }
                }
                entries.sort_unstable();
                runs.insert((input, index.get_fingerprint()), entries);
            }
        }
        Self { rows, runs }
    }

    pub fn list_inputs(&self) -> impl Iterator<Item = InputId> {
        self.rows.keys().copied()
    }

    /// Adds the rows of the response to `row_count`.
    #[inline(never)]
    pub fn read_rows(&self, request: &ReadRequest, row_count: &mut usize) -> ReadResponse {
        let (run, mut response) =
            (&self.runs[&(request.input, request.index.get_fingerprint())], ReadResponse::default());
        for (start_index, start) in request.starts.iter().enumerate() {
            let later_entries = &run[run.partition_point(|(entry, _)| entry < start)..];
            let mut entries = later_entries.iter().take_while(|(entry, _)| entry.key == start.key);
            for (_, offset) in entries.by_ref().take(request.row_count.max(1)) {
                let change = ChangeReader::new(&self.rows[&request.input][*offset..]).next().unwrap();
                append_change(&mut response.rows, change);
                *row_count += 1;
            }
            response.finish_range(start_index, entries.next().map(|(entry, _)| entry.position.to_vec()));
        }
        response
    }
}

//! Bases in memory. The rows of a key are adjacent, so that a read evicts little from the caches.

use std::collections::{BTreeMap, HashMap};

use livejoin_data::{ChangeReader, InputId, append_change};
use livejoin_dataflow::{Dataflow, IndexEntry, ReadRequest, ReadResponse};

/// The encoded puts of each key, in the order of one index.
type Run = HashMap<Vec<u8>, Vec<u8>>;

pub struct Store {
    inputs: Vec<InputId>,
    /// By input and index fingerprint.
    runs: BTreeMap<(InputId, u64), Run>,
}

impl Store {
    /// `rows` are the encoded puts of each input.
    pub fn new(rows: BTreeMap<InputId, Vec<u8>>, dataflow: &Dataflow) -> Self {
        let mut runs = BTreeMap::<_, Run>::new();
        for (&input, changes) in &rows {
            for index in dataflow.get_stored_layout(input).list_indexes() {
                let mut entries = Vec::from_iter(ChangeReader::new(changes).filter_map(|change| {
                    let mut entry = IndexEntry::default();
                    index.compute_entry(change.key, change.row?, &mut entry).then_some((entry, change))
                }));
                entries.sort_unstable_by(|left, right| left.0.cmp(&right.0));
                let run = runs.entry((input, index.get_fingerprint())).or_default();
                entries
                    .into_iter()
                    .for_each(|(entry, change)| append_change(run.entry(entry.key).or_default(), change));
            }
        }
        Self { inputs: rows.into_keys().collect(), runs }
    }

    pub fn list_inputs(&self) -> impl Iterator<Item = InputId> {
        self.inputs.iter().copied()
    }

    /// Adds the rows of the response to `row_count`.
    #[inline(never)]
    pub fn read_rows(&self, request: &ReadRequest, row_count: &mut usize) -> ReadResponse {
        let run = &self.runs[&(request.input, request.index.get_fingerprint())];
        let compute_position = |change: livejoin_data::Change<'_>| {
            let mut entry = IndexEntry::default();
            request.index.compute_entry(change.key, change.row.unwrap(), &mut entry);
            entry.position
        };
        let mut response = ReadResponse::default();
        for (start_index, start) in request.starts.iter().enumerate() {
            let mut changes = ChangeReader::new(run.get(&start.key).map_or(&[], Vec::as_slice))
                .skip_while(|change| !start.position.is_empty() && compute_position(*change) < start.position);
            for change in changes.by_ref().take(request.row_count.max(1)) {
                append_change(&mut response.rows, change);
                *row_count += 1;
            }
            response.finish_range(start_index, changes.next().map(compute_position));
        }
        response
    }
}

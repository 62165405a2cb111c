//! A model of the store of bases.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{Change, ChangeReader, InputId, append_change};

use crate::{Dataflow, IndexEntry, ReadRequest, ReadResponse, StoredLayout};

#[derive(Default)]
pub struct Store {
    /// The rows of each base by primary key.
    bases: BTreeMap<InputId, BTreeMap<Vec<u8>, Vec<u8>>>,
    /// The changes of the merges that have started.
    merges: BTreeMap<InputId, Vec<u8>>,
    /// Computed when they were requested, so that a merge can overtake them.
    pub responses: Vec<(ReadRequest, ReadResponse)>,
    /// `start_merge` ignores these.
    pub unmergeable_inputs: BTreeSet<InputId>,
    pub read_row_count: usize,
    pub answers_all_starts: bool,
    /// The number of next requests of steps that it answers within the step.
    pub immediate_answer_count: usize,
}

impl Store {
    pub fn create_base<'a>(&mut self, input: InputId, changes: impl IntoIterator<Item = Change<'a>>) {
        self.bases.insert(input, BTreeMap::new());
        self.merges.remove(&input);
        self.apply_changes(input, changes);
    }

    pub fn has_base(&self, input: InputId) -> bool {
        self.bases.contains_key(&input)
    }

    pub fn remove_base(&mut self, input: InputId) {
        self.bases.remove(&input);
        self.merges.remove(&input);
    }

    /// Drops the other columns from the base of `input`, if it has one.
    pub fn set_layout(&mut self, input: InputId, layout: &StoredLayout) {
        for row in self.bases.get_mut(&input).into_iter().flat_map(BTreeMap::values_mut) {
            *row = layout.select_columns(row, &mut Vec::new()).to_vec();
        }
    }

    pub fn accept_requests(&mut self, dataflow: &mut Dataflow) {
        for request in dataflow.take_read_requests() {
            let response = self.read_rows(&request);
            self.responses.push((request, response));
        }
    }

    pub fn start_read(&mut self, request: ReadRequest) -> Option<(ReadRequest, ReadResponse)> {
        let response = self.read_rows(&request);
        if self.immediate_answer_count == 0 {
            self.responses.push((request, response));
            return None;
        }
        self.immediate_answer_count -= 1;
        Some((request, response))
    }

    /// Returns whether there was any request.
    pub fn answer_requests(&mut self, dataflow: &mut Dataflow) -> bool {
        self.accept_requests(dataflow);
        self.responses.drain(..).map(|(request, response)| dataflow.complete_read(&request, &response)).count() > 0
    }

    pub fn start_merge(&mut self, input: InputId, dataflow: &mut Dataflow) {
        if !self.unmergeable_inputs.contains(&input)
            && let Some(unmerged) = dataflow.start_merge(input)
        {
            self.merges.entry(input).or_default().extend(unmerged.parts.concat());
        }
    }

    pub fn finish_merge(&mut self, input: InputId, dataflow: &mut Dataflow) {
        if let Some(changes) = self.merges.remove(&input) {
            self.apply_changes(input, ChangeReader::new(&changes));
            dataflow.finish_merge(input);
        }
    }

    fn apply_changes<'a>(&mut self, input: InputId, changes: impl IntoIterator<Item = Change<'a>>) {
        let rows = self.bases.get_mut(&input).unwrap();
        for Change { key, row, .. } in changes {
            match row {
                Some(row) => rows.insert(key.to_vec(), row.to_vec()),
                None => rows.remove(key),
            };
        }
    }

    /// Answers only the last two starts by default, in reverse.
    fn read_rows(&mut self, request: &ReadRequest) -> ReadResponse {
        let mut response = ReadResponse::default();
        for (start_index, start) in
            request.starts.iter().enumerate().rev().take(if self.answers_all_starts { usize::MAX } else { 2 })
        {
            let entries = self.bases.get(&request.input).into_iter().flatten().filter_map(|(key, row)| {
                let mut entry = IndexEntry::default();
                let is_selected = request.index.compute_entry(key, row, &mut entry);
                (is_selected && entry.key == start.key && entry >= *start).then_some((entry.position, (key, row)))
            });
            let mut entries = entries.collect::<BTreeMap<_, _>>().into_iter();
            for (_, (key, row)) in entries.by_ref().take(request.row_count.max(1)) {
                append_change(&mut response.rows, Change { position: 0, key, row: Some(row) });
                self.read_row_count += 1;
            }
            response.finish_range(start_index, entries.next().map(|(position, _)| position));
        }
        response
    }
}

//! Reloads an input that lacks a column of the application, while its current rows keep serving the other queries.
//!
//! A *replacement* is a snapshot of the input at its frontier, and a copy of every record that the input receives from
//! then on. Once the snapshot is in memory or on disk, one poll drops the input, applies the snapshot and queues the records.
//! Those are the events of an ordinary reload as of that frontier, so the result is as exact. The input's views end at
//! that point, and their fetches find it loaded.
//!
//! A replacement needs room for a second copy of the input. Where that is lacking, the input is dropped first.

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use livejoin_cluster::{MemoryPool, Priority};
use livejoin_data::{ChangeReader, InputId};
use livejoin_dataflow::StoredLayout;
use livejoin_progress::{Frontiers, Version};
use livejoin_protocol::view::EndCause;
use livejoin_reader::{InvalidationCause, LogReader, SnapshotId, SnapshotOutcome};
use livejoin_store::BaseVersion;

use crate::backlog::VersionRange;
use crate::gateways::Gateways;
use crate::input_manager::create_source;
use crate::record_routing::RecordKind;
use crate::replica::EngineReplica;

/// The memory that a kept record takes besides its changes.
const RECORD_OVERHEAD_BYTES: usize = 160;

struct Replacement {
    snapshot: SnapshotId,
    version: Version,
    layout: StoredLayout,
    /// Set when all rows of the snapshot have arrived.
    base: Option<BaseVersion>,
    /// The records above `version`, in order. Only a rewind has no parts.
    records: Vec<(VersionRange, Vec<Bytes>)>,
    record_bytes: usize,
}

pub(crate) struct Replacements {
    inputs: BTreeMap<InputId, Replacement>,
    /// Above this total, the input with the most bytes of records is dropped and loaded again.
    record_bytes_max: usize,
}

impl Replacements {
    pub fn new(record_bytes_max: usize) -> Self {
        Self { inputs: BTreeMap::new(), record_bytes_max }
    }

    pub fn has_snapshot(&self, input: InputId, snapshot: SnapshotId) -> bool {
        self.inputs.get(&input).is_some_and(|replacement| replacement.snapshot == snapshot)
    }

    /// Keeps a record if `input` has a replacement that lacks it.
    #[inline]
    pub fn add_record(&mut self, input: InputId, range: VersionRange, parts: &[Bytes]) {
        if let Some(replacement) = self.inputs.get_mut(&input).filter(|it| it.version < range.version) {
            replacement.record_bytes += RECORD_OVERHEAD_BYTES + parts.iter().map(Bytes::len).sum::<usize>();
            replacement.records.push((range, parts.to_vec()));
        }
    }

    fn list_inputs(&self, predicate: impl Fn(InputId, &Replacement) -> bool) -> Vec<InputId> {
        self.inputs.iter().filter(|(input, it)| predicate(**input, it)).map(|(input, _)| *input).collect()
    }

    fn find_overflowing_input(&self) -> Option<InputId> {
        let total_bytes = self.inputs.values().map(|it| it.record_bytes).sum::<usize>();
        let (input, _) = self.inputs.iter().max_by_key(|(_, it)| it.record_bytes)?;
        (total_bytes > self.record_bytes_max).then_some(*input)
    }
}

impl EngineReplica {
    /// Starts, abandons and applies replacements. Returns whether an input was replaced, which creates work.
    ///
    /// This may reload an input, so the reader's events must be applied before the dataflow runs again.
    pub fn reload_stale_inputs(
        &mut self,
        reader: &mut LogReader,
        gateways: &mut Gateways,
        memory_pool: &MemoryPool,
        now: Instant,
    ) -> bool {
        let has_room = match &mut self.bases {
            Some(bases) => !bases.get_store_mut().are_writes_paused(),
            None => memory_pool.has_room(Priority::Cache),
        };
        while let Some(input) = self.inputs.pop_stale_input() {
            if !self.replacements.inputs.contains_key(&input) && !self.start_replacement(reader, input) {
                reader.reload_input(input, InvalidationCause::Requested);
            }
        }
        let overflowing_input = self.replacements.find_overflowing_input();
        for input in self.replacements.list_inputs(|input, _| !has_room || overflowing_input == Some(input)) {
            tracing::warn!(?input, has_room, "no room for a second copy: dropping the input before its reload");
            self.abandon_replacement(reader, input);
        }
        let mut has_replaced = false;
        // An input that is not loaded has an invalidation among the reader's events.
        for input in self.replacements.list_inputs(|input, it| it.base.is_some() && reader.is_input_loaded(input)) {
            has_replaced |= self.try_apply_replacement(gateways, input, now);
        }
        has_replaced
    }

    /// Returns false, and changes nothing, if `input` is still loading or is below a fork.
    fn start_replacement(&mut self, reader: &mut LogReader, input: InputId) -> bool {
        if !reader.is_input_loaded(input) {
            return false;
        }
        let version = reader.get_frontier(input).get_complete_version();
        if version < self.newest_fork {
            return false;
        }
        let layout = self.dataflow.get_stored_layout(input);
        match &mut self.bases {
            Some(bases) => {
                if !bases.get_store_mut().start_replacement(input, &layout) {
                    return false;
                }
            }
            None => self.dataflow.load_replacement_rows(input, []),
        }
        let snapshot = reader.read_snapshot([create_source(self.application.get_schema(), input)], version, None);
        let replacement = Replacement { snapshot, version, layout, base: None, records: Vec::new(), record_bytes: 0 };
        self.replacements.inputs.insert(input, replacement);
        true
    }

    pub fn load_replacement_rows(&mut self, input: InputId, rows: Bytes) {
        match &mut self.bases {
            Some(bases) => bases.get_store_mut().add_rows(input, rows),
            None => self.dataflow.load_replacement_rows(input, ChangeReader::new(&rows)),
        }
    }

    pub fn finish_replacement_load(&mut self, reader: &mut LogReader, input: InputId, outcome: SnapshotOutcome) {
        let SnapshotOutcome::Complete { last_change_position } = outcome else {
            return self.abandon_replacement(reader, input);
        };
        let Replacement { version, base, .. } = self.replacements.inputs.get_mut(&input).expect("it has a snapshot");
        let proof = reader.create_proof(input, *version);
        let base = *base.insert(BaseVersion { version: *version, last_change_position, proof });
        self.bases.iter_mut().for_each(|bases| bases.get_store_mut().finish_load(input, base));
    }

    /// Returns false, and changes nothing, while the store is still writing the replacement.
    fn try_apply_replacement(&mut self, gateways: &mut Gateways, input: InputId, now: Instant) -> bool {
        let stored_rows = self.bases.as_mut().and_then(|bases| bases.get_store_mut().take_replacement(input));
        if self.bases.is_some() && stored_rows.is_none() {
            return false;
        }
        let Replacement { base, records, .. } = self.replacements.inputs.remove(&input).expect("it is listed");
        let base = base.expect("all rows have arrived");
        let ended_views = self.discard_input(input);
        let has_views = !ended_views.is_empty();
        self.end_views(gateways, ended_views, &EndCause::Invalidated);
        self.inputs.handle_input_invalidated(input);
        match self.bases.as_mut().zip(stored_rows) {
            Some((bases, stored_rows)) => bases.apply_replacement(&mut self.dataflow, input, stored_rows, base),
            None => {
                self.dataflow.apply_replacement(input);
                self.dataflow.finish_load(input, base.version, base.last_change_position);
            }
        }
        self.metrics.loaded_inputs.inc();
        self.inputs.handle_input_loaded(input);
        // A passive input combines its records, and the ended views resume at a position between them.
        if has_views {
            self.activate_input(input, now);
        }
        // The journal received these records when they arrived.
        for (range, parts) in records {
            let kind = if parts.is_empty() { RecordKind::Rewind } else { RecordKind::Replayed };
            self.route_record(input, range, &parts, kind, now);
        }
        true
    }

    /// After a deploy, cancels the replacements that lack a column, or whose input is not in the sorted `stale_inputs`.
    pub fn cancel_outdated_replacements(&mut self, reader: &mut LogReader, stale_inputs: &[InputId]) {
        let inputs = self.replacements.list_inputs(|input, it| {
            stale_inputs.binary_search(&input).is_err()
                || !it.layout.has_columns_of(&self.dataflow.get_stored_layout(input))
        });
        self.requeue_replacements(reader, inputs);
    }

    /// Cancels the replacements whose version `fork` has discarded.
    pub fn cancel_discarded_replacements(&mut self, reader: &mut LogReader, fork: Version) {
        let inputs = self.replacements.list_inputs(|_, it| it.version.position > fork.position);
        self.requeue_replacements(reader, inputs);
    }

    fn requeue_replacements(&mut self, reader: &mut LogReader, inputs: Vec<InputId>) {
        for input in inputs {
            self.cancel_replacement(reader, input);
            self.inputs.handle_reload_cancelled(input);
        }
    }

    fn abandon_replacement(&mut self, reader: &mut LogReader, input: InputId) {
        self.cancel_replacement(reader, input);
        reader.reload_input(input, InvalidationCause::Requested);
    }

    pub fn cancel_replacement(&mut self, reader: &mut LogReader, input: InputId) {
        let Some(replacement) = self.replacements.inputs.remove(&input) else { return };
        reader.cancel_snapshot(replacement.snapshot);
        match &mut self.bases {
            Some(bases) => bases.get_store_mut().cancel_replacement(input),
            None => self.dataflow.cancel_replacement(input),
        }
    }
}

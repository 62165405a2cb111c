//! Loads the inputs that a pending deploy is the first to read, while the deployed queries stay in use.
//!
//! They are leased, so they affect neither the engine's readiness nor the availability of a partition. The deploy makes them owned.
//! If it is abandoned, their leases expire.

use std::time::Instant;

use livejoin_data::{InputId, PartitionId, Schema};
use livejoin_reader::LogReader;

use crate::bases::Bases;
use crate::ownership::Ownership;
use crate::replacements::get_loading_count_max;
use crate::replica::EngineReplica;

/// Inputs with fewer bytes on average are loaded in proportionally larger numbers, since round trips and fsyncs take their time.
const LARGE_INPUT_BYTES_MIN: u64 = 1 << 20;
const CONCURRENCY_FACTOR_MAX: u64 = 32;

/// Invariant: no input in `queued` or `loading` is owned.
#[derive(Default)]
pub(crate) struct Preloads {
    upcoming: Ownership,
    /// The last is started first.
    queued: Vec<InputId>,
    loading: Vec<InputId>,
    /// The size of all their rows so far, from which a writer sees that its deploy makes progress.
    pub loaded_bytes: u64,
    /// The loads that have finished since the last time that none remained, and `loaded_bytes` at that time.
    finished_count: u64,
    initial_loaded_bytes: u64,
}

impl Preloads {
    /// Must follow each change of `owned`, which belongs to `schema` and `partitions`.
    pub fn set_inputs(&mut self, schema: &Schema, partitions: &[PartitionId], owned: &Ownership) {
        if self.get_unfinished_count() == 0 {
            (self.finished_count, self.initial_loaded_bytes) = (0, self.loaded_bytes);
        }
        self.upcoming = Ownership::from_upcoming_inputs(schema, partitions);
        self.loading.retain(|input| self.upcoming.contains(*input) && !owned.contains(*input));
        self.queued = self.upcoming.list_difference(owned);
        self.queued.retain(|input| !self.loading.contains(input));
        self.queued.reverse();
    }

    /// Returns whether the pending deploy reads `input`, whose lease must then continue.
    pub fn has_input(&self, input: InputId) -> bool {
        self.upcoming.contains(input)
    }

    pub fn get_unfinished_count(&self) -> usize {
        self.queued.len() + self.loading.len()
    }

    pub fn count_sorting_inputs(&self, bases: &Bases) -> usize {
        self.loading.iter().filter(|input| bases.is_sorting(**input)).count()
    }

    pub fn count_loaded_bytes(&mut self, input: InputId, byte_count: usize) {
        if self.loading.contains(&input) {
            self.loaded_bytes += byte_count as u64;
        }
    }

    fn compute_concurrency_factor(&self) -> usize {
        let recent_bytes = (self.loaded_bytes - self.initial_loaded_bytes).max(1);
        (LARGE_INPUT_BYTES_MIN * self.finished_count / recent_bytes).clamp(1, CONCURRENCY_FACTOR_MAX) as usize
    }
}

impl EngineReplica {
    /// Starts the next loads. An event of the reader or the store ends each, so this needs no deadline.
    pub fn preload_inputs(&mut self, reader: &mut LogReader, now: Instant) {
        let Self { preloads, inputs, bases, application, load_level, .. } = self;
        if preloads.get_unfinished_count() == 0 {
            return;
        }
        let is_loading = |reader: &LogReader, input| {
            !reader.is_input_loaded(input) || bases.as_ref().is_some_and(|bases| bases.is_sorting(input))
        };
        preloads.finished_count += preloads.loading.extract_if(.., |input| !is_loading(reader, *input)).count() as u64;
        let loading_count_max = get_loading_count_max(*load_level) * preloads.compute_concurrency_factor();
        while preloads.loading.len() < loading_count_max
            && let Some(input) = preloads.queued.pop()
        {
            inputs.lease_input(reader, application.get_schema(), input, now);
            preloads.loading.extend(is_loading(reader, input).then_some(input));
        }
    }
}

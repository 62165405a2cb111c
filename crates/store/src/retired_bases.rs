//! The bases that an input had before a deploy changed its columns, or before a rewind reloaded it. They serve only reads of
//! past versions, and no later process.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use livejoin_data::InputId;

use crate::catalog::{Base, BaseVersion};
use crate::layout::RowFormat;

struct Generation {
    format: RowFormat,
    /// Oldest first.
    bases: Vec<Base>,
}

#[derive(Default)]
pub(crate) struct RetiredBases {
    /// Oldest first. No queue is empty.
    generations: BTreeMap<InputId, VecDeque<Generation>>,
    /// One entry per generation, in time order.
    expirations: VecDeque<(Instant, InputId)>,
}

impl RetiredBases {
    /// `expires_at` must not decrease between calls.
    pub fn add_bases(&mut self, input: InputId, format: RowFormat, bases: Vec<Base>, expires_at: Instant) {
        self.generations.entry(input).or_default().push_back(Generation { format, bases });
        self.expirations.push_back((expires_at, input));
    }

    /// Returns the newest base with `columns` for which `is_usable` holds.
    pub fn find_base(
        &self,
        input: InputId,
        columns: &[usize],
        is_usable: impl Fn(&BaseVersion) -> bool,
    ) -> Option<Base> {
        let generations = self.generations.get(&input)?.iter().filter(|it| it.format.has_columns(columns));
        generations.flat_map(|it| &it.bases).rfind(|base| is_usable(&base.version)).cloned()
    }

    pub fn count_generations(&self, input: InputId) -> usize {
        self.generations.get(&input).map_or(0, VecDeque::len)
    }

    pub fn get_next_expiration(&self) -> Option<Instant> {
        self.expirations.front().map(|(time, _)| *time)
    }

    /// Drops the bases that expire by `time`.
    pub fn expire_bases(&mut self, time: Instant) {
        while let Some((_, input)) = self.expirations.pop_front_if(|(expires_at, _)| *expires_at <= time) {
            let generations = self.generations.get_mut(&input).expect("an expiration has a generation");
            generations.pop_front();
            if generations.is_empty() {
                self.generations.remove(&input);
            }
        }
    }
}

//! Keeps the bases that a replacement has superseded, for the resumes from before it of the queries that read no further column.
//!
//! They are not in the manifest, so a later process lacks them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use livejoin_data::InputId;

use crate::catalog::{Base, BaseVersion};
use crate::layout::Layout;

/// Only the largest inputs are kept, which bounds the disk space of a table with many partitions. The log sends a small one quickly.
const INPUT_COUNT_MAX: usize = 16;

pub(crate) struct ReplacedInput {
    pub layout: Arc<Layout>,
    /// Oldest first. Never empty.
    pub bases: Vec<Base>,
    /// The replacement holds the rows from this position on.
    pub end_position: u64,
    pub expires_at: Instant,
}

impl ReplacedInput {
    fn get_file_bytes(&self) -> u64 {
        self.bases.last().iter().flat_map(|base| base.layers.iter()).map(|layer| layer.get_total_file_bytes()).sum()
    }
}

#[derive(Default)]
pub(crate) struct ReplacedBases(BTreeMap<InputId, ReplacedInput>);

impl ReplacedBases {
    pub fn add_input(&mut self, input: InputId, replaced: ReplacedInput) {
        self.0.insert(input, replaced);
        if self.0.len() > INPUT_COUNT_MAX {
            let (&smallest_input, _) =
                self.0.iter().min_by_key(|(_, it)| it.get_file_bytes()).expect("it is not empty");
            self.0.remove(&smallest_input);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn remove_input(&mut self, input: InputId) {
        self.0.remove(&input);
    }

    pub fn find_layout(&self, input: InputId, position: u64) -> Option<&Layout> {
        self.0.get(&input).filter(|it| position < it.end_position).map(|it| &*it.layout)
    }

    /// As `Catalog::find_base`.
    pub fn find_base(
        &self,
        input: InputId,
        columns: &[usize],
        is_usable: impl Fn(&BaseVersion) -> bool,
    ) -> Option<Base> {
        let replaced = self.0.get(&input).filter(|it| it.layout.format.has_columns(columns))?;
        replaced.bases.iter().rfind(|base| is_usable(&base.version)).cloned()
    }

    pub fn get_next_expiration(&self) -> Option<Instant> {
        self.0.values().map(|it| it.expires_at).min()
    }

    pub fn expire_inputs(&mut self, time: Instant) {
        self.0.retain(|_, it| it.expires_at > time);
    }
}

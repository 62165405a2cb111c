//! The rows from which a recursive `UNION` continues: each distinct one once, at its lowest depth.
//!
//! Counting derivations is not enough, because the rows of a cycle derive each other after the last path to them is
//! gone. So a row stays only while it has a derivation at its own depth or lower, whose parent is strictly lower still.
//! Otherwise it is retracted at once. Rows are inserted, or inserted again, only when the recursive term has no work
//! left. All retractions have then arrived, and each remaining derivation stems from the base.
//!
//! Once no work is left, each row has its lowest depth. So the limit on the depth does not depend on the order of changes.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use super::{Feedback, RecursionDefinition, encode_columns, finish_feedback_row, read_integer};
use crate::collections::{Slot, add_count};
use crate::operator::{Context, INSERT, RETRACT};
use crate::tuple::{RowChange, RowId, Source};

/// A binding, and the id of a distinct row: a keyed hash of its read columns.
type RowKey = (Slot, RowId);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Derivation {
    depth: i64,
    /// The read columns. Equal values can have several encodings, such as 1.0 and 1.00, and the lowest represents them.
    values: SmallVec<[u8; 24]>,
}

#[derive(Clone, Default)]
struct DistinctRow {
    derivation_counts: BTreeMap<Derivation, i64>,
    /// The derivation that was fed back, or whose excessive depth was counted as an error.
    emitted: Option<Derivation>,
}

#[derive(Clone, Default)]
pub(super) struct DistinctRows {
    rows: BTreeMap<RowKey, DistinctRow>,
    /// The rows whose first derivation may not be the emitted one.
    dirty_rows: BTreeSet<RowKey>,
    /// Whether the feedback holds retractions, which the circuit does not know as work of the recursive term yet.
    has_untaken_retractions: bool,
}

impl DistinctRows {
    pub fn remove_binding(&mut self, binding: Slot) {
        let keys = (binding, 0)..=(binding, RowId::MAX);
        self.rows.extract_if(keys.clone(), |_, _| true).for_each(drop);
        self.dirty_rows.extract_if(keys, |_| true).for_each(drop);
    }

    /// Records that the circuit has taken the feedback.
    pub fn confirm_retractions(&mut self) {
        self.has_untaken_retractions = false;
    }

    pub fn apply_change(
        &mut self,
        definition: &RecursionDefinition,
        change: &RowChange,
        feedback: &mut Feedback,
        context: &mut Context<'_>,
    ) {
        if let Some(tuple) = &change.new {
            self.count_derivation(definition, change.binding, tuple, INSERT, context);
        }
        let Some(tuple) = &change.old else { return };
        let key = self.count_derivation(definition, change.binding, tuple, RETRACT, context);
        let row = self.rows.get_mut(&key).expect("a counted row exists");
        let lowest_depth = row.derivation_counts.keys().next().map_or(i64::MAX, |derivation| derivation.depth);
        if let Some(emitted) = row.emitted.take_if(|emitted| emitted.depth < lowest_depth) {
            // A row beyond the depth limit was never fed back, so no retraction follows from it.
            self.has_untaken_retractions |= definition.check_depth(emitted.depth).is_ok();
            replace_derivation(definition, key, Some(&emitted), None, feedback, context);
        }
    }

    /// Feeds back the first derivation of one dirty row. Returns false if none is left, or retractions must go first.
    pub fn flush_row(
        &mut self,
        definition: &RecursionDefinition,
        feedback: &mut Feedback,
        context: &mut Context<'_>,
    ) -> bool {
        if self.has_untaken_retractions {
            return false;
        }
        let Some(key) = self.dirty_rows.pop_first() else { return false };
        let row = self.rows.get_mut(&key).expect("a dirty row exists");
        let first = row.derivation_counts.keys().next();
        if row.emitted.as_ref() != first {
            replace_derivation(definition, key, row.emitted.as_ref(), first, feedback, context);
            row.emitted = first.cloned();
        }
        if first.is_none() {
            self.rows.remove(&key);
        }
        true
    }

    fn count_derivation(
        &mut self,
        definition: &RecursionDefinition,
        binding: Slot,
        tuple: &[Source],
        weight: i64,
        context: &mut Context<'_>,
    ) -> RowKey {
        let bytes = &mut context.buffers.bytes;
        bytes.clear();
        definition.read_columns.iter().for_each(|location| location.read(tuple).append_key(bytes));
        let key = (binding, context.hasher.hash_bytes(bytes));
        encode_columns(&definition.read_columns, tuple, bytes);
        let derivation =
            Derivation { depth: read_integer(definition.depth, tuple), values: SmallVec::from_slice(bytes) };
        add_count(&mut self.rows.entry(key).or_default().derivation_counts, derivation, weight);
        self.dirty_rows.insert(key);
        key
    }
}

fn replace_derivation(
    definition: &RecursionDefinition,
    (binding, id): RowKey,
    old: Option<&Derivation>,
    new: Option<&Derivation>,
    feedback: &mut Feedback,
    context: &mut Context<'_>,
) {
    let mut create_row = |derivation: &Derivation, weight| {
        context.try_compute(binding, &[], weight, |_, buffers| {
            definition.check_depth(derivation.depth)?;
            buffers.bytes.clear();
            buffers.bytes.extend_from_slice(&derivation.values);
            Ok(finish_feedback_row(&mut buffers.bytes, derivation.depth, 0))
        })
    };
    let old = old.and_then(|derivation| create_row(derivation, RETRACT));
    let new = new.and_then(|derivation| create_row(derivation, INSERT));
    feedback.push_change(RowChange::new(binding, id, old, new));
}

//! Prefetches the rows of several keys, in any arrangements, with one pass per level of dependent loads.

use smallvec::SmallVec;

use super::Arrangement;
use crate::collections::{BATCH_LENGTH, MultiIndex, NO_SLOT, Slot, prefetch_element};
use crate::hash::KeyHash;

/// Later rows of a key are prefetched by the read itself.
const ROWS_PER_KEY_MAX: usize = 8;

struct KeyProbe<'a> {
    arrangement: &'a Arrangement,
    /// `None` for the primary index.
    index: Option<&'a MultiIndex>,
    hash: u32,
    slot: Slot,
}

#[derive(Default)]
pub(crate) struct KeyProbes<'a>(SmallVec<[KeyProbe<'a>; 2 * BATCH_LENGTH]>);

impl<'a> KeyProbes<'a> {
    #[inline]
    pub fn add_key(&mut self, arrangement: &'a Arrangement, index_number: usize, hash: KeyHash) {
        let index = arrangement.indexes[index_number].as_ref();
        if let Some(index) = index {
            index.filled_keys.prefetch_key(hash);
        }
        let index = index.and_then(|index| index.slots.as_ref());
        self.0.push(KeyProbe { arrangement, index, hash: hash as u32, slot: NO_SLOT });
    }

    /// Starts loading what [`Arrangement::visit_rows`] reads for each key.
    pub fn prefetch_rows(&mut self) {
        let mut probes = &mut self.0[..];
        for KeyProbe { arrangement, index, hash, .. } in &*probes {
            index.map_or_else(|| arrangement.primary_index.prefetch(*hash), |index| index.prefetch_list(*hash));
        }
        probes = advance_probes(probes, |probe| match probe.index {
            Some(index) => index.get_first(probe.hash),
            None => probe.arrangement.primary_index.find(probe.hash, |_| true),
        });
        for _ in 0..ROWS_PER_KEY_MAX {
            probes = advance_probes(probes, |probe| {
                probe.arrangement.get_row(probe.slot).prefetch();
                probe.index?.get_links().get_next(probe.slot)
            });
        }
    }
}

/// Moves each probe to its next slot and prefetches that. Returns the probes that have one.
#[inline]
fn advance_probes<'p, 'a>(
    probes: &'p mut [KeyProbe<'a>],
    find_next_slot: impl Fn(&KeyProbe<'a>) -> Option<Slot>,
) -> &'p mut [KeyProbe<'a>] {
    let mut length = 0;
    for position in 0..probes.len() {
        let probe = &probes[position];
        if let Some(slot) = find_next_slot(probe) {
            prefetch_element(&probe.arrangement.rows, slot);
            probe.index.into_iter().for_each(|index| index.get_links().prefetch(slot));
            probes[length] = KeyProbe { slot, ..*probe };
            length += 1;
        }
    }
    &mut probes[..length]
}

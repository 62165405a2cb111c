//! Finds the searches that a changed row may concern, in time that follows the row's text and not their number.
//!
//! Each search is listed under one trigram of each of its required substrings: the one that the fewest others use.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::substrings::{RequiredSubstrings, SearchedTexts};
use crate::collections::Slot;
use crate::stored_row::StoredRow;

const TRIGRAM_LENGTH: usize = 3;

/// Looking up this many trigrams counts as one row of work.
const LOOKUPS_PER_WORK: usize = 32;

pub(super) type Candidates = SmallVec<[Slot; 8]>;

/// The hash of a key, the low byte of a text's index, and a trigram. Collisions only add candidates.
type Term = u64;

#[derive(Default)]
pub(super) struct TrigramIndex {
    bindings_by_term: FxHashMap<Term, SmallVec<[Slot; 2]>>,
    terms_by_binding: FxHashMap<Slot, SmallVec<[Term; 2]>>,
}

impl TrigramIndex {
    /// Adds `binding`, unless a substring has no trigram. Returns whether it did.
    pub fn insert_binding(&mut self, binding: Slot, key_hash: u32, substrings: &RequiredSubstrings) -> bool {
        if substrings.0.is_empty() || substrings.get_shortest_length() < TRIGRAM_LENGTH {
            return false;
        }
        for substring in &substrings.0 {
            let terms = iter_terms(key_hash, substring.text_index, substring.get_bytes());
            // The end of a substring differs more often from the rows' common words than its start.
            let term = terms.rev().min_by_key(|term| self.bindings_by_term.get(term).map_or(0, SmallVec::len));
            let term = term.expect("the substring has a trigram");
            self.bindings_by_term.entry(term).or_default().push(binding);
            self.terms_by_binding.entry(binding).or_default().push(term);
        }
        true
    }

    pub fn remove_binding(&mut self, binding: Slot) {
        for term in self.terms_by_binding.remove(&binding).into_iter().flatten() {
            let mut bindings = self.bindings_by_term.remove(&term).unwrap_or_default();
            bindings.retain(|other| *other != binding);
            self.bindings_by_term.extend((!bindings.is_empty()).then_some((term, bindings)));
        }
    }

    /// Adds a superset of the bindings whose substrings `row` contains to `candidates`. Returns the work that it did.
    pub fn add_candidates(
        &self,
        key_hash: u32,
        row: &StoredRow,
        texts: &mut SearchedTexts,
        candidates: &mut Candidates,
    ) -> usize {
        let mut lookup_count = 0;
        for text_index in 0..texts.get_count() {
            let text = texts.read_text(text_index, row);
            let terms = iter_terms(key_hash, text_index, text).filter(|term| self.bindings_by_term.contains_key(term));
            let mut terms: SmallVec<[Term; 8]> = terms.collect();
            // A long text repeats its trigrams.
            terms.sort_unstable();
            terms.dedup();
            candidates.extend(terms.iter().flat_map(|term| &self.bindings_by_term[term]).copied());
            lookup_count += text.len();
        }
        lookup_count.div_ceil(LOOKUPS_PER_WORK)
    }
}

fn iter_terms(key_hash: u32, text_index: usize, text: &[u8]) -> impl DoubleEndedIterator<Item = Term> {
    text.windows(TRIGRAM_LENGTH).map(move |bytes| {
        u64::from(key_hash) << u32::BITS
            | u64::from(u32::from_le_bytes([bytes[0], bytes[1], bytes[2], text_index as u8]))
    })
}

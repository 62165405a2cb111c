//! Reproduces a libc collation with another release of glibc than the database's.
//!
//! Releases from 2.28 on share their comparison and nearly all of their weights, so the order is accepted if it is equal
//! for single characters and for the probe's strings. Their case tables differ, so the database's are used.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::case::{CaseMapping, CaseTable};
use super::{ProbeResult, TextOrder};

/// Earlier releases have other weights and another comparison.
const VERSION_MIN: [u32; 2] = [2, 28];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GlibcFallback {
    order_checksum: u64,
    lowercase_pairs: String,
    uppercase_pairs: String,
}

impl GlibcFallback {
    /// Lists the Basic Multilingual Plane without its private use area, and the emoji. glibc takes about 20 times as long to
    /// compare a character of another plane, so the probe only samples those.
    pub fn list_characters() -> Vec<char> {
        ['\u{1}'..='\u{d7ff}', '\u{f900}'..='\u{fffd}', '\u{1f300}'..='\u{1f64f}'].into_iter().flatten().collect()
    }

    /// Accepts a vendor's suffix, as in `2.26-59.amzn2`.
    pub fn supports_version(version: &str) -> bool {
        let numbers = version.split(['.', '-']).map_while(|number| number.parse::<u32>().ok());
        numbers.take(2).ge(VERSION_MIN)
    }

    /// `character_order` holds [`Self::list_characters`] in the database's order.
    pub fn new(probe: &ProbeResult, character_order: &[char]) -> Self {
        let [lowercase_pairs, uppercase_pairs] = probe.list_case_pairs();
        Self { order_checksum: compute_order_checksum(probe, character_order), lowercase_pairs, uppercase_pairs }
    }

    /// Returns whether `order`, whose results are `probe`, is that of the database.
    pub(super) fn has_order(&self, order: &TextOrder, probe: &ProbeResult) -> bool {
        let mut characters = Self::list_characters();
        characters.sort_by_cached_key(|character| {
            let mut key = Vec::new();
            order.append_key(&mut key, character.encode_utf8(&mut [0; 4]).as_bytes());
            key
        });
        compute_order_checksum(probe, &characters) == self.order_checksum
    }

    pub(super) fn build_case_mapping(&self) -> CaseMapping {
        CaseMapping::Tables {
            lowercase: CaseTable::parse(&self.lowercase_pairs),
            uppercase: CaseTable::parse(&self.uppercase_pairs),
        }
    }
}

fn compute_order_checksum(probe: &ProbeResult, character_order: &[char]) -> u64 {
    let mut hasher = Xxh3::new();
    let numbers = probe.order.iter().copied().chain(character_order.iter().map(|&character| character.into()));
    numbers.for_each(|number| hasher.update(&number.to_le_bytes()));
    hasher.digest()
}

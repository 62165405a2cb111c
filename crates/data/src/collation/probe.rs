//! A fixed set of strings whose order and case mappings identify a collation's behavior.
//!
//! Stored schemas hold checksums of the results, so a change of the strings needs a new application format version.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use serde::Deserialize;
use xxhash_rust::xxh3::Xxh3;

use super::case::CaseMapping;
use super::{CaseConversion, CollationProvider, TextOrder};

/// Contains every character that has a case mapping in Unicode 17.
#[rustfmt::skip]
const CASED_RANGES: [RangeInclusive<char>; 17] = [
    '\u{1}'..='\u{58f}', '\u{10a0}'..='\u{10ff}', '\u{13a0}'..='\u{13ff}', '\u{1c80}'..='\u{1cbf}',
    '\u{1d00}'..='\u{1fff}', '\u{2100}'..='\u{218f}', '\u{24b6}'..='\u{24e9}', '\u{2c00}'..='\u{2d2f}',
    '\u{a640}'..='\u{a7ff}', '\u{ab30}'..='\u{abbf}', '\u{fb00}'..='\u{fb17}', '\u{ff21}'..='\u{ff5a}',
    '\u{10400}'..='\u{105bf}', '\u{10c80}'..='\u{10d8f}', '\u{118a0}'..='\u{118df}', '\u{16e40}'..='\u{16edf}',
    '\u{1e900}'..='\u{1e94f}',
];
/// Every string of two or three of these is ordered. They differ at each level, and in their direction.
const COMBINED_CHARACTERS: &str = "aAé1 -\u{301}中";
/// Contractions, expansions, numbers, and case mappings that depend on the context.
const WORDS: &str = "aa ab ae az ch ci cz dz dzs ij IJssel ll lz ny oe ss sz th ue cote coté côte côté a2 a10 a02 \
    o'neil foo_bar ΟΔΟΣ ΣΑΣ άλφα İstanbul ISPARTA straße ǆungla и\u{306} เก กเ かー カア ｶﾞ 한글";
const CODE_POINT_STRIDE: usize = 211;

pub struct Probe {
    /// Distinct strings to sort.
    pub order_texts: Vec<String>,
    /// The argument of `lower`, `upper` and `initcap`.
    pub case_text: String,
}

#[derive(Debug, Deserialize)]
pub struct ProbeResult {
    /// The indexes of [`Probe::order_texts`] in ascending order of their strings, with ties ordered by bytes.
    pub order: Vec<u32>,
    pub lower: String,
    pub upper: String,
    /// Empty for the builtin provider.
    pub initcap: String,
}

impl Probe {
    pub fn get() -> &'static Self {
        static PROBE: LazyLock<Probe> = LazyLock::new(Probe::build);
        &PROBE
    }

    fn build() -> Self {
        let sampled_characters = ('\u{300}'..='\u{323af}').step_by(CODE_POINT_STRIDE);
        let characters = ('\u{1}'..='\u{17f}').chain('\u{386}'..='\u{45f}').chain(sampled_characters);
        let mut order_texts: Vec<String> = characters.map(String::from).collect();
        for first in COMBINED_CHARACTERS.chars() {
            for second in COMBINED_CHARACTERS.chars() {
                order_texts.push(format!("{first}{second}"));
                for third in COMBINED_CHARACTERS.chars() {
                    order_texts.extend([format!("{first}{second}{third}"), format!("{first}{second}{third}a")]);
                }
            }
        }
        order_texts.extend(WORDS.split(' ').map(str::to_owned));
        order_texts.sort();
        order_texts.dedup();
        let case_text = CASED_RANGES.into_iter().flatten().chain([' ']).chain(WORDS.chars()).collect();
        Self { order_texts, case_text }
    }

    /// Fails if the sort keys disagree with the library's comparison.
    pub(super) fn run_locally(&self, text_order: &TextOrder, mapping: &CaseMapping) -> Result<ProbeResult, String> {
        let get_text = |index: u32| &self.order_texts[index as usize];
        let mut order: Vec<u32> = (0..self.order_texts.len() as u32).collect();
        order.sort_by_cached_key(|&index| {
            let mut key = Vec::new();
            text_order.append_key(&mut key, get_text(index).as_bytes());
            key
        });
        for pair in order.windows(2) {
            let (left, right) = (get_text(pair[0]), get_text(pair[1]));
            if text_order.compare_text(left.as_bytes(), right.as_bytes()).is_ge() {
                return Err(format!("this machine's library compares {left:?} and {right:?} unlike their sort keys"));
            }
        }
        Ok(ProbeResult {
            order,
            lower: mapping.convert_case(CaseConversion::Lower, &self.case_text),
            upper: mapping.convert_case(CaseConversion::Upper, &self.case_text),
            initcap: match mapping {
                CaseMapping::Tables { .. } => String::new(),
                _ => mapping.convert_case(CaseConversion::InitCap, &self.case_text),
            },
        })
    }
}

impl ProbeResult {
    pub fn compute_checksum(&self) -> u64 {
        let mut hasher = Xxh3::new();
        self.order.iter().for_each(|index| hasher.update(&index.to_le_bytes()));
        for text in [&self.lower, &self.upper, &self.initcap] {
            hasher.update(text.as_bytes());
            hasher.update(&[0]);
        }
        hasher.digest()
    }

    /// Returns the provider whose case tables are these results, which must map each character to one character.
    pub fn build_builtin_provider(&self) -> CollationProvider {
        let [lowercase_pairs, uppercase_pairs] = self.list_case_pairs();
        CollationProvider::Builtin { lowercase_pairs, uppercase_pairs }
    }

    /// Returns each character that `lower` changes followed by its mapping, and the same for `upper`.
    fn list_case_pairs(&self) -> [String; 2] {
        [&self.lower, &self.upper].map(|mapped_text| {
            let pairs = CASED_RANGES.into_iter().flatten().zip(mapped_text.chars());
            pairs.filter(|(source, target)| source != target).flat_map(<[char; 2]>::from).collect()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cover_every_character_with_a_case_mapping() {
        for character in '\0'..=char::MAX {
            let is_cased = !character.to_lowercase().eq([character]) || !character.to_uppercase().eq([character]);
            assert!(!is_cased || CASED_RANGES.iter().any(|range| range.contains(&character)), "{character:?}");
        }
    }
}

//! Sort keys that order as glibc's `strcoll`, which PostgreSQL calls.
//!
//! `strxfrm` does not give that order, because the two functions traverse a run of backward elements differently (see
//! journal/collations.md). This module reads the locale's own tables through `nl_langinfo_l`, and writes the weights
//! in the sequence in which `strcoll` compares them. Loading a collation checks the keys against `strcoll`.
//!
//! A string is a sequence of collating elements. Each has a rule set, and a list of nonzero weight bytes per level.
//! Strings compare level by level, and an element without weights is ignored at that level.

use std::ffi::c_int;
use std::slice;

use smallvec::SmallVec;

// The flags of a rule.
const IS_BACKWARD: u8 = 2;
const COMPARES_POSITION: u8 = 4;

/// The `LC_COLLATE` tables of a locale that is never freed.
pub(super) struct WeightTables {
    level_count: usize,
    /// One byte of flags per rule set and level.
    rules: *const u8,
    /// Per first byte: an element, or the negated offset of a list in `sequences`.
    first_bytes: *const i32,
    /// Per element and level: a length byte and that many weight bytes.
    weights: *const u8,
    /// Lists of the byte sequences, and ranges of sequences, that can follow a first byte. The last entry of each list
    /// is the empty sequence.
    sequences: *const u8,
    /// The elements of the ranges.
    range_elements: *const i32,
}

/// One collating element at the current level.
#[derive(Clone, Copy)]
struct Element<'a> {
    rules: &'a [u8],
    weights: &'a [u8],
}

/// Writes the weights of one level.
struct LevelWriter<'a> {
    output: &'a mut Vec<u8>,
    compares_position: bool,
    /// The number of elements since the last one with weights.
    distance: usize,
}

impl WeightTables {
    /// Returns `None` if the locale orders by bytes.
    ///
    /// # Safety
    ///
    /// `get_item` returns the `LC_COLLATE` item with the given index, of a glibc locale that is never freed.
    pub unsafe fn read(get_item: impl Fn(c_int) -> *const u8) -> Option<Self> {
        // The count is a 32-bit member of a union with the pointer.
        let count_bytes = get_item(0).addr().to_ne_bytes();
        let level_count = u32::from_ne_bytes(*count_bytes.first_chunk().expect("a pointer has 4 bytes")) as usize;
        (level_count > 0).then(|| Self {
            level_count,
            rules: get_item(1),
            first_bytes: get_item(2).cast(),
            weights: get_item(3),
            sequences: get_item(4),
            range_elements: get_item(5).cast(),
        })
    }

    /// Appends each level of `text`, followed by a zero byte.
    pub fn append_key(&self, output: &mut Vec<u8>, mut text: &[u8]) {
        let mut elements = SmallVec::<[Element<'_>; 64]>::new();
        while !text.is_empty() {
            elements.push(self.read_element(&mut text));
        }
        for level in 0..self.level_count {
            if level > 0 {
                for element in &mut elements {
                    // SAFETY: the weights of the next level follow those of the previous one.
                    element.weights = unsafe { read_weights(element.weights.as_ptr_range().end) };
                }
            }
            let compares_position = elements.first().is_some_and(|first| first.rules[level] & COMPARES_POSITION != 0);
            write_level(&elements, level, LevelWriter { output, compares_position, distance: 0 });
            output.push(0);
        }
    }

    /// Removes the first element from `text`, which is not empty.
    #[inline]
    fn read_element(&self, text: &mut &[u8]) -> Element<'_> {
        let first_byte = text[0];
        *text = &text[1..];
        // SAFETY: `first_bytes` has 256 entries, and every other offset comes from the tables.
        unsafe {
            let mut code = *self.first_bytes.add(first_byte.into());
            if code < 0 {
                code = self.match_sequence(self.sequences.add(code.unsigned_abs() as usize), text);
            }
            let (rule_set, weight_offset) = (code as usize >> 24, code as usize & 0xff_ffff);
            Element {
                rules: slice::from_raw_parts(self.rules.add(rule_set * self.level_count), self.level_count),
                weights: read_weights(self.weights.add(weight_offset)),
            }
        }
    }

    /// Removes the first matching sequence of the list at `entry` from `text`, and returns its element.
    ///
    /// An entry is aligned to 4 bytes. It has an `i32`, a length byte, and either one sequence or, if the `i32` is
    /// negative, the first and the last sequence of a range.
    ///
    /// # Safety
    ///
    /// `entry` is the start of a list in `sequences`.
    unsafe fn match_sequence(&self, mut entry: *const u8, text: &mut &[u8]) -> i32 {
        // SAFETY: the last entry of the list matches every text, so the loop stays inside the list.
        unsafe {
            loop {
                let code = entry.cast::<i32>().read();
                let length = usize::from(*entry.add(4));
                let bounds = slice::from_raw_parts(entry.add(5), if code < 0 { 2 * length } else { length });
                let (first, last) = (&bounds[..length], &bounds[bounds.len() - length..]);
                if let Some((prefix, rest)) = text.split_at_checked(length)
                    && first.iter().le(prefix)
                    && prefix.iter().le(last)
                {
                    *text = rest;
                    if code >= 0 {
                        return code;
                    }
                    let differences = prefix.iter().zip(first).map(|(&byte, &base)| byte as isize - base as isize);
                    let offset = differences.fold(0, |offset, difference| (offset << 8) + difference);
                    return *self.range_elements.offset(offset - code as isize);
                }
                entry = entry.add((5 + bounds.len()).next_multiple_of(4));
            }
        }
    }
}

/// # Safety
///
/// `address` is that of a length byte in the weight table.
#[inline]
unsafe fn read_weights<'a>(address: *const u8) -> &'a [u8] {
    // SAFETY: that many bytes follow a length byte.
    unsafe { slice::from_raw_parts(address.add(1), usize::from(*address)) }
}

/// Visits the elements as `strcoll` does: a run of backward elements in reverse, with two deviations.
///
/// 1. If a forward element follows the run, the second to last element of the run is omitted.
/// 2. All but the last element of the run are indexed from `scan_start`, which is before the run if ignored forward
///    elements directly precede it.
fn write_level(elements: &[Element<'_>], level: usize, mut writer: LevelWriter<'_>) {
    let is_backward = |element: &&Element<'_>| element.rules[level] & IS_BACKWARD != 0;
    let (mut index, mut scan_start) = (0, 0);
    while index < elements.len() {
        let run_length = elements[index..].iter().take_while(is_backward).count();
        index += run_length;
        let forward_element = elements.get(index);
        if run_length > 0 {
            writer.write_element(&elements[index - 1]);
            let remaining_count = run_length.saturating_sub(1 + usize::from(forward_element.is_some()));
            elements[scan_start..][..remaining_count].iter().rev().for_each(|element| writer.write_element(element));
        }
        index += 1;
        if let Some(element) = forward_element {
            writer.write_element(element);
            if run_length > 0 || !element.weights.is_empty() {
                scan_start = index;
            }
        }
    }
}

impl LevelWriter<'_> {
    /// A level that compares positions orders elements by their distance, then by their own weights. Any other level
    /// compares the concatenated weights.
    #[inline]
    fn write_element(&mut self, element: &Element<'_>) {
        self.distance += 1;
        if element.weights.is_empty() {
            return;
        }
        if self.compares_position {
            self.output.push(self.distance.min(u8::MAX.into()) as u8);
            if self.distance >= u8::MAX.into() {
                self.output.extend_from_slice(&(self.distance as u64).to_be_bytes());
            }
        }
        // Most lists have one byte, for which a call of `memcpy` would dominate.
        element.weights.iter().for_each(|&byte| self.output.push(byte));
        if self.compares_position {
            self.output.push(0);
        }
        self.distance = 0;
    }
}

//! Writes a short text as a Zstandard frame that has only Huffman-coded literals (RFC 8878, sections 3.1.1.3.1 and 4.2).
//!
//! Most deltas have one row, whose text has no matches worth their description. The library still takes 41,000 instructions
//! to search for them and to build its tables (journal/steady-state.md). The code is built from the text alone, so no state
//! is shared between frames.

use std::sync::LazyLock;

/// A Huffman code of 12 bits needs 377 symbols, the 14th Fibonacci number. So no code exceeds `CODE_BITS_MAX`.
pub(super) const SHORT_TEXT_BYTES_MAX: usize = 376;
const CODE_BITS_MAX: usize = 11;

const FRAME_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const SINGLE_SEGMENT_FLAG: u8 = 1 << 5;
/// With this flag, the content size has two bytes, and excludes 256.
const TWO_BYTE_SIZE_FLAG: u8 = 1 << 6;
const LAST_COMPRESSED_BLOCK: usize = 0b101;
const SINGLE_STREAM_LITERALS: usize = 0b0010;
/// Of the block, and of its literals.
const HEADER_BYTES: usize = 3;
/// A larger first byte of the weights means that they are not compressed.
const WEIGHT_BYTES_MAX: usize = 127;

/// The weights are FSE-coded with a fixed distribution, in 64ths. Weight 0 is that of the bytes which the text lacks.
const WEIGHT_PROBABILITIES: [u8; CODE_BITS_MAX + 1] = [43, 3, 3, 3, 3, 3, 1, 1, 1, 1, 1, 1];
const STATE_BITS: u32 = 6;
const STATE_COUNT: usize = 1 << STATE_BITS;

/// Holds the longest weights and codes, and the 8 bytes that a flush writes.
const BUFFER_BYTES: usize = 1024;

static WEIGHT_TABLE: LazyLock<WeightTable> = LazyLock::new(WeightTable::new);

/// Appends a frame with `text` if that is shorter than `text`, and returns whether it did.
pub(super) fn append_short_frame(output: &mut Vec<u8>, text: &[u8]) -> bool {
    assert!(text.len() <= SHORT_TEXT_BYTES_MAX, "a text of {} bytes is not short", text.len());
    let Some(code) = HuffmanCode::from_text(text) else { return false };
    let mut writer = BitWriter::new();
    // The decoder derives the last weight from the others.
    WEIGHT_TABLE.write_weights(&mut writer, &code.weights[..code.last_byte]);
    let weight_bytes = writer.length;
    code.write_text(&mut writer, text);

    let literal_bytes = 1 + writer.length;
    let block_bytes = HEADER_BYTES + literal_bytes + 1;
    let start = output.len();
    output.extend_from_slice(&FRAME_MAGIC);
    match u8::try_from(text.len()) {
        Ok(length) => output.extend_from_slice(&[SINGLE_SEGMENT_FLAG, length]),
        Err(_) => output.extend_from_slice(&[SINGLE_SEGMENT_FLAG | TWO_BYTE_SIZE_FLAG, text.len() as u8, 0]),
    }
    if weight_bytes > WEIGHT_BYTES_MAX || output.len() - start + HEADER_BYTES + block_bytes >= text.len() {
        output.truncate(start);
        return false;
    }
    for header in
        [block_bytes << 3 | LAST_COMPRESSED_BLOCK, literal_bytes << 14 | text.len() << 4 | SINGLE_STREAM_LITERALS]
    {
        output.extend_from_slice(&header.to_le_bytes()[..HEADER_BYTES]);
    }
    output.push(weight_bytes as u8);
    output.extend_from_slice(&writer.bytes[..writer.length]);
    let sequence_count = 0;
    output.push(sequence_count);
    true
}

/// Writes bits from the lowest of each byte on.
struct BitWriter {
    bytes: [u8; BUFFER_BYTES],
    /// The complete bytes.
    length: usize,
    pending_bits: u64,
    pending_count: u32,
}

impl BitWriter {
    fn new() -> Self {
        Self { bytes: [0; BUFFER_BYTES], length: 0, pending_bits: 0, pending_count: 0 }
    }

    /// At most 56 bits may be added between two flushes.
    #[inline]
    fn add_bits(&mut self, bits: u64, bit_count: u32) {
        self.pending_bits |= bits << self.pending_count;
        self.pending_count += bit_count;
    }

    #[inline]
    fn flush_bits(&mut self) {
        self.bytes[self.length..][..8].copy_from_slice(&self.pending_bits.to_le_bytes());
        self.length += self.pending_count as usize / 8;
        self.pending_bits >>= self.pending_count & !7;
        self.pending_count %= 8;
    }

    fn pad_to_byte(&mut self) {
        self.pending_count = self.pending_count.next_multiple_of(8);
        self.flush_bits();
    }

    /// A decoder reads a stream backward from its highest set bit.
    fn finish_stream(&mut self) {
        self.add_bits(1, 1);
        self.pad_to_byte();
    }
}

struct HuffmanCode {
    /// By byte: 0 if the text lacks it, 1 for the longest codes, and one more for each bit less.
    weights: [u8; 256],
    /// By byte: its code in the bits from 4 on, and the code's length below them.
    codes: [u16; 256],
    last_byte: usize,
}

impl HuffmanCode {
    /// Returns `None` if the format cannot describe the code, which needs two distinct bytes and two stated weights.
    fn from_text(text: &[u8]) -> Option<Self> {
        let mut counts = [0u16; 256];
        text.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
        let last_byte = usize::from(*text.iter().max().filter(|&&byte| byte >= 2)?);
        // Each is a count followed by its byte.
        let (mut leaves, mut leaf_count) = ([0u32; 256], 0);
        for (byte, &count) in counts[..=last_byte].iter().enumerate() {
            leaves[leaf_count % 256] = u32::from(count) << 8 | byte as u32;
            leaf_count += usize::from(count > 0);
        }
        let leaves = Some(&mut leaves[..leaf_count]).filter(|leaves| leaves.len() >= 2)?;
        let mut bytes = [0; 256];
        bytes.iter_mut().zip(&*leaves).for_each(|(byte, &leaf)| *byte = leaf as u8);
        leaves.sort_unstable();
        let length_counts = count_code_lengths(leaves);
        let length_max = length_counts.iter().rposition(|&count| count > 0)?;

        // Codes ascend from the longest ones, and with their bytes.
        let (mut weights, mut next_codes) = ([0; 256], [0u16; CODE_BITS_MAX + 1]);
        let (mut rarest_leaves, mut first_code) = (leaves.iter(), 0);
        for length in (1..=length_max).rev() {
            let weight = length_max + 1 - length;
            let leaves = rarest_leaves.by_ref().take(length_counts[length].into());
            leaves.for_each(|&leaf| weights[usize::from(leaf as u8)] = weight as u8);
            next_codes[weight] = first_code << 4 | length as u16;
            first_code = (first_code + length_counts[length]) / 2;
        }
        let mut codes = [0; 256];
        for &byte in &bytes[..leaf_count] {
            let next_code = &mut next_codes[usize::from(weights[usize::from(byte)])];
            codes[usize::from(byte)] = *next_code;
            *next_code += 1 << 4;
        }
        Some(Self { weights, codes, last_byte })
    }

    fn write_text(&self, writer: &mut BitWriter, text: &[u8]) {
        let mut write_bytes = |bytes: &[u8]| {
            for code in bytes.iter().rev().map(|&byte| self.codes[usize::from(byte)]) {
                writer.add_bits((code >> 4).into(), (code & 15).into());
            }
            writer.flush_bits();
        };
        let (first_bytes, chunks) = text.as_rchunks::<{ 56 / CODE_BITS_MAX }>();
        chunks.iter().rev().for_each(|chunk| write_bytes(chunk));
        write_bytes(first_bytes);
        writer.finish_stream();
    }
}

/// Returns how many codes have each length, given at least two ascending `leaves`.
fn count_code_lengths(leaves: &[u32]) -> [u16; CODE_BITS_MAX + 1] {
    // Inner nodes are created with ascending counts, so the two lightest trees are at the fronts of two queues.
    let (mut node_counts, mut parents) = ([u16::MAX; 256], [0u8; 256]);
    let (mut next_leaf, mut next_node) = (0, 0u8);
    let root = (leaves.len() - 2) as u8;
    for node in 0..root + 1 {
        let mut take_lightest = || {
            let leaf_count = leaves.get(next_leaf).map_or(u16::MAX, |leaf| (leaf >> 8) as u16);
            let node_count = node_counts[usize::from(next_node)];
            // This is written again until the node is taken.
            parents[usize::from(next_node)] = node;
            next_leaf += usize::from(leaf_count <= node_count);
            next_node += u8::from(leaf_count > node_count);
            leaf_count.min(node_count)
        };
        node_counts[usize::from(node)] = take_lightest() + take_lightest();
    }
    // Each inner node replaces one code of its depth by two longer ones.
    let (mut depths, mut length_counts) = ([0u8; 256], [0; CODE_BITS_MAX + 1]);
    length_counts[1] = 2;
    for node in (0..usize::from(root)).rev() {
        depths[node] = depths[usize::from(parents[node])] + 1;
        length_counts[usize::from(depths[node])] -= 1;
        length_counts[usize::from(depths[node]) + 1] += 2;
    }
    length_counts
}

/// The inverse of the decoder's table for `WEIGHT_PROBABILITIES`.
struct WeightTable {
    description: Vec<u8>,
    /// By weight and next state: the state that decodes the weight, and how many low bits of the next state it reads.
    transitions: [[(u8, u8); STATE_COUNT]; CODE_BITS_MAX + 1],
    /// By weight, its lowest state. That reads at least one bit, by whose absence the decoder detects the end.
    final_states: [u8; CODE_BITS_MAX + 1],
}

impl WeightTable {
    fn new() -> Self {
        const SPREAD_STEP: usize = STATE_COUNT / 2 + STATE_COUNT / 8 + 3;
        let mut spread_states = (0..STATE_COUNT).map(|index| (index * SPREAD_STEP % STATE_COUNT) as u8);
        let (mut transitions, mut final_states) = ([[(0, 0); STATE_COUNT]; _], [0; _]);
        for (weight, probability) in WEIGHT_PROBABILITIES.map(usize::from).into_iter().enumerate() {
            let mut states = Vec::from_iter(spread_states.by_ref().take(probability));
            states.sort_unstable();
            final_states[weight] = states[0];
            for (rank, state) in (probability..).zip(states) {
                let bit_count = STATE_BITS - rank.ilog2();
                let first_state = (rank << bit_count) - STATE_COUNT;
                transitions[weight][first_state..][..1 << bit_count].fill((state, bit_count as u8));
            }
        }
        Self { description: describe_probabilities(), transitions, final_states }
    }

    /// Two states alternate. `weights` must have at least two elements.
    fn write_weights(&self, writer: &mut BitWriter, weights: &[u8]) {
        writer.bytes[..self.description.len()].copy_from_slice(&self.description);
        writer.length = self.description.len();
        let (weights, last_weights) = weights.split_last_chunk::<2>().expect("the last byte is at least 2");
        let [mut state, mut next_state] = last_weights.map(|weight| self.final_states[usize::from(weight)]);
        for chunk in weights.rchunks(56 / STATE_BITS as usize) {
            for &weight in chunk.iter().rev() {
                let (previous_state, bit_count) =
                    self.transitions[usize::from(weight)][usize::from(next_state) % STATE_COUNT];
                writer.add_bits(u64::from(next_state) & ((1 << bit_count) - 1), bit_count.into());
                (state, next_state) = (previous_state, state);
            }
            writer.flush_bits();
        }
        writer.add_bits(next_state.into(), STATE_BITS);
        writer.add_bits(state.into(), STATE_BITS);
        writer.finish_stream();
    }
}

/// Encodes `WEIGHT_PROBABILITIES`, none of which is 0 (RFC 8878, section 4.1.1).
fn describe_probabilities() -> Vec<u8> {
    let mut writer = BitWriter::new();
    writer.add_bits((STATE_BITS - 5).into(), 4);
    let mut value_max = STATE_COUNT as u64 + 1;
    for value in WEIGHT_PROBABILITIES.map(|probability| u64::from(probability) + 1) {
        let bit_count = value_max.ilog2() + 1;
        let short_value_count = (1 << bit_count) - 1 - value_max;
        if value < short_value_count {
            writer.add_bits(value, bit_count - 1);
        } else {
            writer.add_bits(value + if value >> (bit_count - 1) == 0 { 0 } else { short_value_count }, bit_count);
        }
        writer.flush_bits();
        value_max -= value - 1;
    }
    writer.pad_to_byte();
    writer.bytes[..writer.length].to_vec()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Returns the size of the frame, after the library has decoded it.
    fn check_round_trip(text: &[u8]) -> Option<usize> {
        let mut frame = Vec::new();
        let is_appended = append_short_frame(&mut frame, text);
        assert_eq!(is_appended, !frame.is_empty());
        is_appended.then(|| {
            assert!(frame.len() < text.len());
            assert_eq!(zstd::zstd_safe::get_frame_content_size(&frame).ok(), Some(Some(text.len() as u64)));
            assert_eq!(zstd::bulk::decompress(&frame, text.len()).unwrap(), text);
            frame.len()
        })
    }

    #[test]
    fn decode_texts_of_any_length_alphabet_and_skew() {
        let (rng, mut frame_count) = (&mut StdRng::seed_from_u64(1), 0);
        for _ in 0..30_000 {
            let mut alphabet = Vec::from_iter(0..=*[1, 2, 3, 127, 254, 255].choose(rng).unwrap());
            alphabet.shuffle(rng);
            alphabet.truncate(1 << rng.random_range(0..9));
            let (length, skew) = (rng.random_range(0..=SHORT_TEXT_BYTES_MAX), rng.random_range(1..8));
            let draw_byte = |_| alphabet[(rng.random::<f64>().powi(skew) * alphabet.len() as f64) as usize];
            frame_count += usize::from(check_round_trip(&Vec::from_iter((0..length).map(draw_byte))).is_some());
        }
        assert!(frame_count > 15_000, "only {frame_count} texts were compressed");
    }

    #[test]
    fn decode_the_text_with_the_longest_code() {
        let counts = [1, 1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144];
        let text = Vec::from_iter((b'a'..).zip(counts).flat_map(|(byte, count)| std::iter::repeat_n(byte, count)));
        assert_eq!(text.len(), SHORT_TEXT_BYTES_MAX);
        assert_eq!(usize::from(HuffmanCode::from_text(&text).unwrap().codes[usize::from(b'a')] & 15), CODE_BITS_MAX);
        assert!(check_round_trip(&text).is_some());
    }

    #[test]
    fn compress_prose_within_five_percent_of_the_library() {
        let prose = include_bytes!("../../../../LICENSE").split(u8::is_ascii_whitespace).filter(|it| !it.is_empty());
        let prose = Vec::from_iter(prose).join(&b' ');
        let (mut own_bytes, mut library_bytes) = (0, 0);
        for text in [100, 200, 300].into_iter().flat_map(|length| prose.chunks_exact(length)) {
            own_bytes += check_round_trip(text).unwrap_or(text.len());
            library_bytes += zstd::bulk::compress(text, 1).unwrap().len().min(text.len());
        }
        assert!(own_bytes * 100 <= library_bytes * 105, "{own_bytes} bytes against {library_bytes}");
    }
}

//! Random edits of byte strings.

use rand::prelude::*;

/// Boundaries of integers and of their variable-length encoding.
pub const BINARY_TOKENS: &[&[u8]] = &[
    &[0],
    &[0x7f],
    &[0x80],
    &[0; 8],
    &[0xff; 8],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

pub fn choose_item<'a, T>(random: &mut StdRng, items: &'a [T]) -> &'a T {
    items.choose(random).expect("the list is not empty")
}

/// Applies one to four edits, each of which replaces a range by a token, a random byte or a slice of `corpus`.
pub fn mutate_bytes(random: &mut StdRng, input: &[u8], corpus: &[Vec<u8>], tokens: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = input.to_vec();
    for _ in 0..*choose_item(random, &[1, 1, 2, 4]) {
        let start = random.random_range(0..=bytes.len());
        let replacement = match random.random_range(0..8) {
            0 => Vec::new(),
            1 => vec![random.random()],
            2 => vec![bytes.get(start).unwrap_or(&0) ^ (1 << random.random_range(0..8))],
            3 | 4 => {
                let source = choose_item(random, corpus);
                let source_start = random.random_range(0..=source.len());
                source[source_start..random.random_range(source_start..=source.len())].to_vec()
            }
            5 => choose_item(random, tokens).as_ref().repeat(random.random_range(1..200)),
            _ => choose_item(random, tokens).as_ref().to_vec(),
        };
        let lengths = [0, replacement.len(), replacement.len(), random.random_range(0..8), bytes.len()];
        let end = bytes.len().min(start + choose_item(random, &lengths));
        bytes.splice(start..end, replacement);
    }
    bytes
}

//! Estimates the garbage of a stream from a sample of its puts, in one pass that can be continued with newer blocks.
//!
//! A put is sampled with the probability `byte_count / interval_bytes`, and then represents `interval_bytes`, or itself if it is
//! larger. A later change of its key makes those bytes garbage. The estimate is unbiased whatever the sizes of the rows are.

use livejoin_data::{Change, ChangeReader};
use livejoin_progress::{TimelineHistory, Version};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::data_file::StoredPart;
use super::history::{StreamHistory, count_position_bytes, count_varint_bytes};

const SAMPLED_PUT_COUNT_MAX: usize = 8192;
/// Garbage of this many intervals is missed with a probability of 2%.
const ERROR_INTERVAL_COUNT: u64 = 4;

struct SampledPut {
    byte_count: u64,
    /// The put stays in the sample while `KeySample::interval_bytes` is at most this.
    interval_bytes_max: u64,
}

/// All sizes are uncompressed, and exclude `count_position_bytes`.
#[derive(Default)]
pub struct KeySample {
    /// By the hash of the key.
    puts: FxHashMap<u64, SampledPut>,
    interval_bytes: u64,
    input_bytes: u64,
    garbage_bytes: u64,
}

impl KeySample {
    pub fn add_snapshot_rows(&mut self, rows: &[u8]) {
        ChangeReader::new(rows).for_each(|row| self.add_change(row));
    }

    /// The changes that `head` does not contain are garbage.
    pub fn add_part(&mut self, history: &StreamHistory, part: &StoredPart, timelines: &TimelineHistory, head: Version) {
        let mut invisible_bytes = part.changes.len() as u64;
        for change in history.list_visible_changes(part, timelines, head) {
            let encoded_bytes = count_change_bytes(change) + count_position_bytes(change.position) as u64;
            invisible_bytes = invisible_bytes.saturating_sub(encoded_bytes);
            self.add_change(change);
        }
        self.input_bytes += invisible_bytes;
        self.garbage_bytes += invisible_bytes;
    }

    fn add_change(&mut self, change: Change<'_>) {
        let (key_hash, byte_count) = (xxh3_64(change.key), count_change_bytes(change));
        self.input_bytes += byte_count;
        if let Some(put) = self.puts.remove(&key_hash) {
            self.garbage_bytes += put.byte_count.max(self.interval_bytes);
        }
        if change.row.is_none() {
            self.garbage_bytes += byte_count;
            return;
        }
        // The seed makes the puts of one key independent.
        let random_value = u128::from(xxh3_64_with_seed(&key_hash.to_le_bytes(), self.input_bytes)) + 1;
        let scaled_bytes = u128::from(byte_count) << 64;
        if random_value * u128::from(self.interval_bytes) <= scaled_bytes {
            let interval_bytes_max = (scaled_bytes / random_value).try_into().unwrap_or(u64::MAX);
            self.puts.insert(key_hash, SampledPut { byte_count, interval_bytes_max });
        }
        while self.puts.len() > SAMPLED_PUT_COUNT_MAX {
            self.interval_bytes = (2 * self.interval_bytes).max(1);
            self.puts.retain(|_, put| put.interval_bytes_max >= self.interval_bytes);
        }
    }

    pub fn get_input_bytes(&self) -> u64 {
        self.input_bytes
    }

    /// Returns the estimate of the garbage, plus a margin for its error.
    pub fn get_garbage_bytes_max(&self) -> u64 {
        self.garbage_bytes + ERROR_INTERVAL_COUNT * self.interval_bytes
    }
}

/// Returns the size of `change` as `append_change` encodes it at position 0.
fn count_change_bytes(change: Change<'_>) -> u64 {
    let row_bytes = change.row.map_or(1, |row| count_varint_bytes(row.len() as u64 + 1) + row.len());
    (count_varint_bytes(0) + count_varint_bytes(change.key.len() as u64) + change.key.len() + row_bytes) as u64
}

#[cfg(test)]
mod tests {
    use livejoin_data::append_change;

    use super::*;

    const ROW_COUNT: u64 = 200_000;

    /// Adds `ROW_COUNT` puts of 40 bytes, and then `changes` as key numbers and row sizes.
    fn check_estimate(changes: impl Iterator<Item = (u64, Option<usize>)>) {
        let (mut sample, mut row_sizes, row) = (KeySample::default(), FxHashMap::default(), [0; 5000]);
        for (key_number, row_bytes) in (0..ROW_COUNT).map(|key_number| (key_number, Some(40))).chain(changes) {
            let change = Change { position: 0, key: &key_number.to_le_bytes(), row: row_bytes.map(|it| &row[..it]) };
            let mut encoded_change = Vec::new();
            append_change(&mut encoded_change, change);
            row_sizes.insert(key_number, row_bytes.map_or(0, |_| encoded_change.len() as u64));
            sample.add_change(change);
        }
        let expected_bytes = sample.input_bytes - row_sizes.values().sum::<u64>();
        let error_bytes = sample.garbage_bytes.abs_diff(expected_bytes);
        assert!(error_bytes <= expected_bytes / 8, "garbage_bytes={}, expected {expected_bytes}", sample.garbage_bytes);
    }

    #[test]
    fn estimate_the_garbage_of_overwrites_and_deletes_of_any_size() {
        check_estimate(std::iter::empty());
        check_estimate((0..ROW_COUNT / 10).map(|index| (index * 10, Some(40))));
        check_estimate((0..ROW_COUNT / 10).map(|index| (index, None)));
        check_estimate((0..ROW_COUNT / 10).map(|index| (index, Some(1))));
        check_estimate((0..ROW_COUNT / 10).map(|_| (7, Some(40))));
        check_estimate((0..200).map(|index| (index % 3, Some(5000))));
    }
}

//! Allocates byte ranges of a file: best fit, with adjacent free ranges joined.

use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct ExtentAllocator {
    /// The lengths of the free ranges, by offset. None is adjacent to another, or to `end_offset`.
    free_lengths: BTreeMap<u64, u64>,
    /// The same ranges, as length and offset.
    free_by_length: BTreeSet<(u64, u64)>,
    end_offset: u64,
}

impl ExtentAllocator {
    /// Returns the end of the last allocated range.
    pub fn get_end_offset(&self) -> u64 {
        self.end_offset
    }

    /// Returns the offset of the new range.
    pub fn allocate_range(&mut self, length: u64) -> u64 {
        let Some(&(free_length, offset)) = self.free_by_length.range((length, 0)..).next() else {
            self.end_offset += length;
            return self.end_offset - length;
        };
        self.remove_free_range(offset);
        if free_length > length {
            self.insert_free_range(offset + length, free_length - length);
        }
        offset
    }

    pub fn free_range(&mut self, mut offset: u64, length: u64) {
        let mut end_offset = offset + length;
        end_offset += self.remove_free_range(end_offset);
        if let Some((&previous_offset, &previous_length)) = self.free_lengths.range(..offset).next_back()
            && previous_offset + previous_length == offset
        {
            offset -= self.remove_free_range(previous_offset);
        }
        if end_offset == self.end_offset {
            self.end_offset = offset;
        } else {
            self.insert_free_range(offset, end_offset - offset);
        }
    }

    fn insert_free_range(&mut self, offset: u64, length: u64) {
        self.free_lengths.insert(offset, length);
        self.free_by_length.insert((length, offset));
    }

    /// Returns the length of the free range that starts at `offset`, or 0.
    fn remove_free_range(&mut self, offset: u64) -> u64 {
        self.free_lengths
            .remove(&offset)
            .inspect(|&length| _ = self.free_by_length.remove(&(length, offset)))
            .unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn allocate_disjoint_ranges_and_join_the_freed_ones() {
        let (mut random, mut allocator) = (StdRng::seed_from_u64(1), ExtentAllocator::default());
        let mut ranges: Vec<(u64, u64)> = Vec::new();
        for step in 0..20_000 {
            // Every range is replaced by a longer one in time, as the leaves of an index are.
            let length = 10 + step / 1000 + random.random_range(0..4);
            let offset = allocator.allocate_range(length);
            assert!(
                ranges.iter().all(|(other, other_length)| offset + length <= *other || other + other_length <= offset)
            );
            ranges.push((offset, length));
            if ranges.len() > 200 {
                let (offset, length) = ranges.swap_remove(random.random_range(0..ranges.len()));
                allocator.free_range(offset, length);
            }
        }
        assert!(allocator.get_end_offset() < ranges.iter().map(|(_, length)| length).sum::<u64>() * 3 / 2);
        ranges.into_iter().for_each(|(offset, length)| allocator.free_range(offset, length));
        assert_eq!(allocator.get_end_offset(), 0);
    }
}

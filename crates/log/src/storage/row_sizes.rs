//! The distribution of a stream's row sizes, which bounds the garbage that a number of changes can cause.

#[derive(Clone, Copy, Default)]
struct Bucket {
    row_count: u64,
    byte_count: u64,
}

/// A histogram with one bucket per power of two.
#[derive(Default)]
pub struct RowSizes {
    buckets: [Bucket; 32],
}

impl RowSizes {
    pub fn add_row(&mut self, row_bytes: usize) {
        let bucket = &mut self.buckets[row_bytes.max(1).ilog2().min(31) as usize];
        bucket.row_count += 1;
        bucket.byte_count += row_bytes as u64;
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.buckets.iter().map(|bucket| bucket.byte_count).sum()
    }

    /// Returns about how many of the largest rows fit into `byte_count`.
    pub fn count_largest_rows(&self, mut byte_count: u64) -> u64 {
        let mut row_count = 0;
        for bucket in self.buckets.iter().rev() {
            if bucket.byte_count > byte_count {
                return row_count + byte_count / bucket.byte_count.div_ceil(bucket.row_count);
            }
            row_count += bucket.row_count;
            byte_count -= bucket.byte_count;
        }
        row_count
    }
}

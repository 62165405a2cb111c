//! Equality of short byte strings, such as keys and values.

/// As `==`, which calls `memcmp`. Its vector loads also wait for the cache line after a short operand.
#[inline]
pub(crate) fn are_bytes_equal(left: &[u8], right: &[u8]) -> bool {
    left.len() == right.len()
        && match left.len() {
            0..2 => left.first() == right.first(),
            2..4 => are_ends_equal::<2>(left, right),
            4..8 => are_ends_equal::<4>(left, right),
            8..16 => are_ends_equal::<8>(left, right),
            16..32 => are_ends_equal::<16>(left, right),
            _ => left == right,
        }
}

#[inline]
fn are_ends_equal<const N: usize>(left: &[u8], right: &[u8]) -> bool {
    left.first_chunk::<N>() == right.first_chunk() && left.last_chunk::<N>() == right.last_chunk()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detect_a_difference_at_every_index_of_every_length() {
        let zeros = [0; 41];
        for length in 0..40 {
            assert!(are_bytes_equal(&zeros[..length], &zeros[1..=length]));
            assert!(!are_bytes_equal(&zeros[..length], &zeros[..=length]));
            for index in 0..length {
                let mut bytes = zeros;
                bytes[index] = 1;
                assert!(!are_bytes_equal(&zeros[..length], &bytes[..length]));
            }
        }
    }
}

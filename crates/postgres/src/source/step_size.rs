//! Keeps a step of background work short, although a row costs a thousand times more on a cold disk than in memory.
//!
//! The source sends no heartbeat during a step, so a step as long as the writer's lease would never be committed.

use std::time::Duration;

const DURATION_MAX: Duration = Duration::from_millis(100);

/// The smallest step, which is also the first, is one part in this many of the largest.
const DIVISOR_MAX: usize = 256;

pub(super) struct StepSize {
    size_max: usize,
    divisor: usize,
}

impl StepSize {
    pub fn new(size_max: usize) -> Self {
        Self { size_max, divisor: DIVISOR_MAX }
    }

    pub fn get_size(&self) -> usize {
        self.size_max / self.divisor
    }

    pub fn record_step(&mut self, duration: Duration) {
        if duration > DURATION_MAX {
            let factor = duration.div_duration_f64(DURATION_MAX).ceil() as usize;
            self.divisor = self.divisor.saturating_mul(factor).min(DIVISOR_MAX);
        } else if duration < DURATION_MAX / 2 {
            self.divisor = self.divisor.div_ceil(2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_the_cost_of_a_row() {
        let mut step = StepSize::new(25_600);
        for (row_duration_us, expected_size) in [(1, 25_600), (100, 984), (5000, 100), (1, 25_600)] {
            (0..10).for_each(|_| step.record_step(Duration::from_micros(row_duration_us * step.get_size() as u64)));
            assert_eq!(step.get_size(), expected_size, "{row_duration_us} µs per row");
        }
    }
}

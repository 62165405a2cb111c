//! Creates each transaction at its arrival time, and keeps it until it is acknowledged.

use std::collections::VecDeque;

use crate::check::Checker;
use crate::workload::{CommitArrivals, Shard, TransactionGenerator, WorkloadOptions};

/// At this bound new arrivals are dropped, and the run misses its rate.
const UNACKNOWLEDGED_BYTES_MAX: usize = 256 << 20;
/// Limits how long a generator that is catching up keeps the thread from its sockets.
const ARRIVALS_PER_TICK_MAX: usize = 200;
const BULK_ROW_COUNT: usize = 1_000;
const BULK_INTERVAL_US: u64 = 10_000_000;

pub struct CommitSource {
    arrivals: CommitArrivals,
    generator: TransactionGenerator,
    idempotency_key_prefix: u64,
    /// The next large transaction is the first arrival at or after this time. Only shard 0 has them.
    next_bulk_time_us: Option<u64>,
    /// Lines of the transaction stream, oldest first.
    unacknowledged: VecDeque<String>,
    unacknowledged_bytes: usize,
}

impl CommitSource {
    pub fn new(shard: &Shard, options: &WorkloadOptions) -> Self {
        Self {
            arrivals: CommitArrivals::new(shard, options),
            generator: TransactionGenerator::new(options.create_random("transactions", shard.index)),
            idempotency_key_prefix: if shard.is_replicated { options.seed } else { rand::random() },
            next_bulk_time_us: (shard.index == 0).then_some(BULK_INTERVAL_US / 2),
            unacknowledged: VecDeque::new(),
            unacknowledged_bytes: 0,
        }
    }

    /// Generates the transactions that arrive up to `limit_us` after `origin_us`. Returns whether none is left.
    pub fn generate_transactions(&mut self, checker: &mut Checker, origin_us: u64, limit_us: u64, now_us: u64) -> bool {
        for _ in 0..ARRIVALS_PER_TICK_MAX {
            let Some(offset_us) = self.arrivals.process.take_arrival(limit_us) else { return true };
            let scheduled_time_us = origin_us + offset_us;
            if checker.recorder.schedule.is_measured(scheduled_time_us) {
                checker.recorder.statistics.workload.scheduled_commit_count += 1;
                checker.recorder.statistics.generator_lag.record_value(now_us - scheduled_time_us);
            }
            if self.unacknowledged_bytes < UNACKNOWLEDGED_BYTES_MAX {
                self.write_transaction(checker, offset_us);
                checker.finish_transaction(scheduled_time_us);
            }
        }
        false
    }

    fn write_transaction(&mut self, checker: &mut Checker, offset_us: u64) {
        let model = &mut checker.model;
        match &mut self.next_bulk_time_us {
            Some(bulk_time_us) if *bulk_time_us <= offset_us => {
                *bulk_time_us += BULK_INTERVAL_US;
                self.generator.write_bulk_transaction(model, self.arrivals.draw_target(offset_us), BULK_ROW_COUNT);
            }
            _ => self.generator.write_transaction(model, || self.arrivals.draw_target(offset_us)),
        }
        let (prefix, sequence) = (self.idempotency_key_prefix, model.get_sequence());
        let line = self.generator.take_transaction(format_args!("{prefix:016x}-{sequence}"));
        self.unacknowledged_bytes += line.len();
        self.unacknowledged.push_back(line);
    }

    pub fn list_unacknowledged(&self) -> &VecDeque<String> {
        &self.unacknowledged
    }

    pub fn remove_oldest(&mut self) -> Option<String> {
        self.unacknowledged.pop_front().inspect(|line| self.unacknowledged_bytes -= line.len())
    }
}

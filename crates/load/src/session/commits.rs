//! Creates each transaction at its arrival time, and keeps it until it is acknowledged.

use std::collections::VecDeque;

use crate::check::Checker;
use crate::model::{PAGED_PROJECT, Sequence};
use crate::workload::{CommitArrivals, Shard, Surge, Target, Tenant, TransactionGenerator, WorkloadOptions};

/// At this bound new arrivals are dropped, and the run misses its rate.
const UNACKNOWLEDGED_BYTES_MAX: usize = 256 << 20;
/// Limits how long a generator that is catching up keeps the thread from its sockets.
const ARRIVALS_PER_TICK_MAX: usize = 200;
const BULK_ROW_COUNT: usize = 1_000;
const BULK_INTERVAL_US: u64 = 10_000_000;
const GIANT_TEAM_BULK_ROW_COUNT: usize = 100_000;
/// The large transactions of a variant's tenant start this long into the measured window.
const TENANT_BULK_DELAY_US: u64 = 1_000_000;
const TENANT_BULK_INTERVAL_US: u64 = 20_000_000;

/// The periodic large transaction of a variant's tenant.
#[derive(Clone, Copy)]
enum TenantBulk {
    Update {
        row_count: usize,
    },
    ReplaceTitles,
    /// The primary may refuse it, so no transaction is generated until it is answered.
    Import {
        row_count: usize,
    },
}

pub struct CommitSource {
    arrivals: CommitArrivals,
    generator: TransactionGenerator,
    idempotency_key_prefix: u64,
    /// The next large transaction is the first arrival at or after this time. Only shard 0 has them.
    next_bulk_time_us: Option<u64>,
    tenant_bulk: Option<TenantBulk>,
    tenant_bulk_count: u64,
    /// Lines of the transaction stream, oldest first.
    unacknowledged: VecDeque<String>,
    unacknowledged_bytes: usize,
}

impl CommitSource {
    pub fn new(shard: &Shard, options: &WorkloadOptions) -> Self {
        let tenant_bulk = match shard.tenant.filter(|_| !options.no_commits) {
            Some(Tenant::GiantTeam) if shard.teams[0].has_paged_project() => {
                Some(TenantBulk::Update { row_count: GIANT_TEAM_BULK_ROW_COUNT })
            }
            Some(Tenant::Antagonist(plan)) if plan.imported_row_count > 0 => {
                Some(TenantBulk::Import { row_count: plan.imported_row_count })
            }
            Some(Tenant::Antagonist(plan)) if plan.rewrites_titles => Some(TenantBulk::ReplaceTitles),
            _ => None,
        };
        Self {
            arrivals: CommitArrivals::new(shard, options),
            generator: TransactionGenerator::new(options.create_random("transactions", shard.index), shard),
            idempotency_key_prefix: if shard.is_replicated { options.seed } else { rand::random() },
            next_bulk_time_us: (shard.index == 0).then_some(BULK_INTERVAL_US / 2),
            tenant_bulk,
            tenant_bulk_count: 0,
            unacknowledged: VecDeque::new(),
            unacknowledged_bytes: 0,
        }
    }

    /// Generates the transactions that arrive up to `limit_us` after `origin_us`. Returns whether none is left.
    pub fn generate_transactions(&mut self, checker: &mut Checker, origin_us: u64, limit_us: u64, now_us: u64) -> bool {
        self.generate_tenant_bulk(checker, origin_us + limit_us);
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

    pub fn add_surge(&mut self, surge: Surge) {
        self.arrivals.process.add_surge(surge);
    }

    pub fn has_imports(&self) -> bool {
        matches!(self.tenant_bulk, Some(TenantBulk::Import { .. }))
    }

    fn generate_tenant_bulk(&mut self, checker: &mut Checker, limit_time_us: u64) {
        let Some(bulk) = self.tenant_bulk else { return };
        let offset_us = TENANT_BULK_DELAY_US + self.tenant_bulk_count * TENANT_BULK_INTERVAL_US;
        let scheduled_time_us = checker.recorder.schedule.start_us + offset_us;
        if scheduled_time_us >= limit_time_us {
            return;
        }
        match bulk {
            TenantBulk::Update { row_count } => {
                let target = Target { team: 0, project: PAGED_PROJECT, is_automated: true };
                self.generator.write_bulk_transaction(&mut checker.model, target, row_count);
            }
            TenantBulk::ReplaceTitles => self.generator.write_title_updates(&mut checker.model),
            TenantBulk::Import { .. } if !self.unacknowledged.is_empty() => return,
            TenantBulk::Import { row_count } => self.generator.write_import(&mut checker.model, row_count),
        }
        self.tenant_bulk_count += 1;
        checker.recorder.statistics.workload.scheduled_commit_count += 1;
        self.queue_transaction(checker.model.get_sequence());
        checker.finish_transaction(scheduled_time_us);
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
        self.queue_transaction(model.get_sequence());
    }

    fn queue_transaction(&mut self, sequence: Sequence) {
        let prefix = self.idempotency_key_prefix;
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

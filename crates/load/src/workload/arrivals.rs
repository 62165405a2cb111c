//! Open-loop arrival times, and the project that each commit writes to.

use std::ops::Range;

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::weighted::WeightedIndex;
use rand_distr::{Distribution, Exp1};

use super::plan::{Shard, WorkloadOptions, specified};
use super::transaction::Target;

/// The share of the viewed projects in which people are active at one time.
const ACTIVE_SHARE: f64 = 0.12;
/// The time in which the active set passes over all viewed projects.
const ROTATION_PERIOD_US: f64 = 1_800e6;
/// The share of people's commits that go to any viewed project. They are the main source of commits to idle streams.
const OUTSIDE_ACTIVE_SET_SHARE: f64 = 0.003;

/// A period in which a rate is multiplied by `factor`, which is positive.
#[derive(Clone)]
pub struct Surge {
    pub period_us: Range<f64>,
    pub factor: f64,
}

/// Arrival times in microseconds since the start of the load. They do not depend on when they are taken.
pub struct PoissonProcess {
    random: SmallRng,
    mean_interval_us: f64,
    /// The next arrival, on a clock that runs `factor` times as fast during each surge.
    next_time_us: f64,
    /// Sorted and disjoint.
    surges: Vec<Surge>,
}

impl PoissonProcess {
    pub fn new(rate_per_s: f64, mut random: SmallRng) -> Self {
        let mean_interval_us = 1e6 / rate_per_s;
        let next_time_us = random.sample::<f64, _>(Exp1) * mean_interval_us;
        Self { random, mean_interval_us, next_time_us, surges: Vec::new() }
    }

    /// `surge` must follow the earlier surges and every arrival that has been taken.
    pub fn add_surge(&mut self, surge: Surge) {
        self.surges.push(surge);
    }

    /// Removes and returns the next arrival time if it is at most `limit_us`.
    pub fn take_arrival(&mut self, limit_us: u64) -> Option<u64> {
        let mut time_us = self.next_time_us;
        for Surge { period_us, factor } in &self.surges {
            let elapsed_us = ((time_us - period_us.start) / factor).clamp(0.0, period_us.end - period_us.start);
            time_us -= elapsed_us * (factor - 1.0);
        }
        (time_us <= limit_us as f64).then(|| {
            self.next_time_us += self.random.sample::<f64, _>(Exp1) * self.mean_interval_us;
            time_us as u64
        })
    }
}

/// The commits of one shard.
pub struct CommitArrivals {
    pub process: PoissonProcess,
    random: SmallRng,
    /// The projects with a rate of their own.
    automated_targets: Vec<Target>,
    /// Indexes `automated_targets`; the index after the last one stands for the commits by people.
    source_distribution: Option<WeightedIndex<f64>>,
    /// The other viewed projects, grouped by partition. The active set is a sliding range of it.
    viewed_targets: Vec<Target>,
}

impl CommitArrivals {
    pub fn new(shard: &Shard, options: &WorkloadOptions) -> Self {
        let (mut automated_targets, mut viewed_targets, mut rates) = (Vec::new(), Vec::new(), Vec::new());
        for (team, plan) in shard.teams.iter().enumerate() {
            for (project, project_plan) in (0..).zip(&plan.projects) {
                if project_plan.commit_rate > 0.0 {
                    automated_targets.push(Target { team, project, is_automated: true });
                    rates.push(project_plan.commit_rate);
                } else if project_plan.tab_count > 0 {
                    viewed_targets.push(Target { team, project, is_automated: false });
                }
            }
        }
        if !viewed_targets.is_empty() {
            let share = shard.activity_share * (1.0 - options.hot_team_share);
            rates.push(specified::HUMAN_COMMITS_PER_S * options.scale * share);
        }
        let total_rate = if options.no_commits { 0.0 } else { rates.iter().fold(0.0, |sum, rate| sum + rate) };
        Self {
            process: PoissonProcess::new(
                total_rate * options.commit_rate_factor,
                options.create_random("commit times", shard.index),
            ),
            random: options.create_random("commit targets", shard.index),
            automated_targets,
            source_distribution: WeightedIndex::new(rates).ok(),
            viewed_targets,
        }
    }

    /// Draws the project of the commit that arrives at `time_us`.
    pub fn draw_target(&mut self, time_us: u64) -> Target {
        let distribution = self.source_distribution.as_ref().expect("a shard with arrivals has a positive rate");
        if let Some(target) = self.automated_targets.get(distribution.sample(&mut self.random)) {
            return *target;
        }
        let range_share = if self.random.random_bool(OUTSIDE_ACTIVE_SET_SHARE) { 1.0 } else { ACTIVE_SHARE };
        let offset = time_us as f64 / ROTATION_PERIOD_US + self.random.random::<f64>() * range_share;
        let target_count = self.viewed_targets.len();
        self.viewed_targets[(offset * target_count as f64) as usize % target_count]
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn multiply_the_rate_only_during_each_surge() {
        let mut process = PoissonProcess::new(10_000.0, SmallRng::seed_from_u64(1));
        process.add_surge(Surge { period_us: 1e6..2e6, factor: 3.0 });
        process.add_surge(Surge { period_us: 3e6..4e6, factor: 0.5 });
        for (second, expected_count) in (1..).zip([10_000, 30_000, 10_000, 5_000, 10_000]) {
            let arrival_count = std::iter::from_fn(|| process.take_arrival(second * 1_000_000)).count();
            assert!(arrival_count.abs_diff(expected_count) < 500, "{arrival_count} arrivals in second {second}");
        }
    }
}

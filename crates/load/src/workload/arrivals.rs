//! Open-loop arrival times, and the project that each commit writes to.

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

/// Arrival times in microseconds since the start of the load. They do not depend on when they are taken.
pub struct PoissonProcess {
    random: SmallRng,
    mean_interval_us: f64,
    next_time_us: f64,
}

impl PoissonProcess {
    pub fn new(rate_per_s: f64, mut random: SmallRng) -> Self {
        let mean_interval_us = 1e6 / rate_per_s;
        let next_time_us = random.sample::<f64, _>(Exp1) * mean_interval_us;
        Self { random, mean_interval_us, next_time_us }
    }

    /// Removes and returns the next arrival time if it is at most `limit_us`.
    pub fn take_arrival(&mut self, limit_us: u64) -> Option<u64> {
        let time_us = self.next_time_us;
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

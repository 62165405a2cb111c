//! The teams, their viewers and their commit rates, and the division of the teams among workers.
//!
//! Every worker computes the same plan. A partition belongs to one worker, so that worker knows every commit that can
//! change its subscriptions or touch their streams.

use std::collections::BTreeMap;

use livejoin_data::{Datum, get_partition};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, LogNormal, Pareto};

use super::schema::Schema;
use super::tenant::{Tenant, TenantOptions};
use crate::model::PAGED_PROJECT;

/// The peak workload at scale 1.
pub mod specified {
    pub const TEAM_COUNT: f64 = 40_000.0;
    pub const PARTITION_COUNT: u32 = 10_000;
    pub const CONNECTION_COUNT: f64 = 400_000.0;
    pub const HOT_BOARD_COUNT: f64 = 10.0;
    pub const HOT_BOARD_TAB_COUNT: f64 = 2_000.0;
    pub const AUTOMATED_PROJECT_COUNT: f64 = 3_000.0;
    pub const AUTOMATION_COMMITS_PER_S: f64 = 55_000.0;
    pub const HUMAN_COMMITS_PER_S: f64 = 5_000.0;
    pub const NEW_SUBSCRIPTIONS_PER_S: f64 = 10_000.0;
    pub const NEW_CONNECTIONS_PER_S: f64 = 220.0;
    pub const HOT_PARTITION_SHARE: f64 = 0.05;
}

const TEAM_SIZE_MEDIAN: f64 = 11.0;
/// Puts the 99th percentile at 225 users, and the mean at 25.
const TEAM_SIZE_SIGMA: f64 = 1.297;
const TEAM_SIZE_MAX: f64 = 2_500.0;
const USERS_PER_PROJECT: f64 = 5.3;
const TABS_PER_ONLINE_USER: f64 = 1.5;
const PROJECT_COMMITS_PER_S_MAX: f64 = 100.0;
/// The mean number of tabs on the project of an automated commit. It yields the specified 500,000 deliveries/s.
const TABS_PER_AUTOMATED_COMMIT: f64 = 3.75;
const PAIRING_CANDIDATE_COUNT: usize = 200;
const HOT_BOARD_COMMITS_PER_S: f64 = 1.0;
const HOT_VIEW_USER_COUNT: u32 = 100;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadOptions {
    /// Multiplies the peak workload: 400,000 connections, 60,000 commits/s and 160M rows
    #[arg(long, default_value = "0.01", value_parser = |text: &str| parse_number(text, 0.0005, 10.0))]
    pub scale: f64,
    /// Also multiplies the rows that no board shows: closed issues, projects without a viewer, and their comments
    #[arg(long, default_value = "1", value_parser = |text: &str| parse_number(text, 0.0, 10.0))]
    pub history_scale: f64,
    /// Open only this share of the tabs, with the same data and commits
    #[arg(long, default_value = "1", value_parser = |text: &str| parse_number(text, 0.0001, 1.0))]
    pub tab_share: f64,
    /// Multiplies only the commit rate, with the same data and tabs
    #[arg(long, default_value = "1", value_parser = |text: &str| parse_number(text, 0.001, 1000.0))]
    pub commit_rate_factor: f64,
    /// Determines the data, the viewers and the arrivals
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The application's partition count [default: 10,000 x scale, or 10,000 with --cluster]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub partition_count: Option<u32>,
    /// Commit nothing and keep every subscription, to measure the idle cost
    #[arg(long)]
    pub no_commits: bool,
    /// The share of the tabs that are visible. A hidden tab asks for a heartbeat every 29 s instead of every 5 s
    #[arg(long, default_value = "1", value_parser = |text: &str| parse_number(text, 0.0, 1.0))]
    pub visible_share: f64,
    /// Do not request resets as differences, so that a rewind sends whole results
    #[arg(long)]
    pub whole_resets: bool,
    /// Receive results as JSON instead of binary messages
    #[arg(long)]
    pub json_protocol: bool,
    /// Move this share of all commits to the team with the most projects
    #[arg(long, default_value = "0", value_parser = |text: &str| parse_number(text, 0.0, 1.0))]
    pub hot_team_share: f64,
    /// Add one board with this many tabs and 1 commit/s
    #[arg(long, default_value_t = 0)]
    pub hot_view_tabs: u32,
    /// The SQL schema that stores the data
    #[arg(long, default_value = "boards", help_heading = "Variants")]
    pub schema: Schema,

    #[command(flatten)]
    pub tenant: TenantOptions,
}

pub(super) fn parse_number(text: &str, minimum: f64, maximum: f64) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (minimum..=maximum).contains(number));
    number.ok_or_else(|| format!("expected a number from {minimum} to {maximum}"))
}

impl WorkloadOptions {
    pub fn new(scale: f64, seed: u64) -> Self {
        Self {
            scale,
            history_scale: 1.0,
            tab_share: 1.0,
            commit_rate_factor: 1.0,
            seed,
            partition_count: None,
            no_commits: false,
            visible_share: 1.0,
            whole_resets: false,
            json_protocol: false,
            hot_team_share: 0.0,
            hot_view_tabs: 0,
            schema: Schema::Boards,
            tenant: TenantOptions::default(),
        }
    }

    /// Multiplies a count by the scale. The result is at least 1.
    pub fn scale_count(&self, count: f64) -> usize {
        (count * self.scale).round().max(1.0) as usize
    }

    pub fn get_commit_rate(&self) -> f64 {
        let peak_rate = specified::AUTOMATION_COMMITS_PER_S + specified::HUMAN_COMMITS_PER_S;
        if self.no_commits { 0.0 } else { peak_rate * self.scale }
    }

    /// Returns the generator of one independent random sequence.
    pub fn create_random(&self, purpose: &str, index: u64) -> SmallRng {
        let purpose_seed = xxhash_rust::xxh3::xxh3_64_with_seed(purpose.as_bytes(), self.seed);
        SmallRng::seed_from_u64(purpose_seed.wrapping_add(index))
    }
}

#[derive(Clone, Debug, Default)]
pub struct ProjectPlan {
    pub tab_count: u32,
    /// Commits per second in addition to those of the rotating set of active projects.
    pub commit_rate: f64,
    /// The size of a paged project. It is 0 for a board, whose size is random.
    pub paged_issue_count: u32,
}

#[derive(Clone, Debug)]
pub struct TeamPlan {
    pub id: u64,
    pub partition: u32,
    pub user_count: u32,
    pub projects: Vec<ProjectPlan>,
}

impl TeamPlan {
    pub fn count_tabs(&self) -> u32 {
        self.projects.iter().map(|project| project.tab_count).sum()
    }

    pub fn count_online_users(&self) -> u32 {
        ((f64::from(self.count_tabs()) / TABS_PER_ONLINE_USER).round() as u32).min(self.user_count)
    }

    pub fn has_paged_project(&self) -> bool {
        self.projects[usize::from(PAGED_PROJECT)].paged_issue_count > 0
    }

    fn sum_commit_rates(&self) -> f64 {
        self.projects.iter().map(|project| project.commit_rate).sum()
    }
}

/// The teams of one session.
pub struct Shard {
    /// Teams of one partition are adjacent.
    pub teams: Vec<TeamPlan>,
    /// Exceeds every team id. A row's id is its number within its team times `id_stride`, plus the team's id.
    pub id_stride: u64,
    /// Is added to the row ids of a team that several shards share.
    pub id_offset: u64,
    /// This shard's share of the commits by people and of the churn.
    pub activity_share: f64,
    /// Distinguishes the random sequences of different shards.
    pub index: u64,
    /// Every worker models a replicated shard, and submits the same transactions with the same idempotency keys.
    pub is_replicated: bool,
    /// `None` for a shard of the default workload.
    pub tenant: Option<Tenant>,
    pub schema: Schema,
}

pub struct Plan {
    /// The teams of each non-empty partition, in random order.
    partitions: Vec<Vec<TeamPlan>>,
    team_count: u64,
    partition_count: u32,
    schema: Schema,
}

impl Plan {
    pub fn new(options: &WorkloadOptions, partition_count: u32) -> Self {
        let mut random = options.create_random("plan", 0);
        let team_count = options.scale_count(specified::TEAM_COUNT) as u64;
        let mut teams: Vec<_> = (1..=team_count).map(|id| create_team(id, partition_count, &mut random)).collect();
        teams.sort_by_key(|team| std::cmp::Reverse(team.user_count));
        assign_viewers(&mut teams, options, &mut random);
        assign_hot_team_rate(&mut teams[0], options);
        let mut teams_by_partition = BTreeMap::<u32, Vec<TeamPlan>>::new();
        teams.into_iter().for_each(|team| teams_by_partition.entry(team.partition).or_default().push(team));
        let mut partitions: Vec<_> = teams_by_partition.into_values().collect();
        partitions.shuffle(&mut random);
        assign_automation_rates(&mut partitions, options, &mut random);
        Self { partitions, team_count, partition_count, schema: options.schema }
    }

    pub fn iterate_teams(&self) -> impl Iterator<Item = &TeamPlan> {
        self.partitions.iter().flatten()
    }

    /// Exceeds the id of every team, including that of `--hot-view-tabs`.
    pub(super) fn get_id_stride(&self) -> u64 {
        self.team_count + 2
    }

    pub(super) fn get_partition_count(&self) -> u32 {
        self.partition_count
    }

    /// Returns the number of partitions that hold a team.
    pub fn count_partitions(&self) -> usize {
        self.partitions.len()
    }

    /// Returns the shard of worker `worker_index`. Shards are balanced by commit rate first, then by tabs.
    pub fn create_shard(&self, worker_index: usize, worker_count: usize) -> Shard {
        let sum_loads = |teams: &[TeamPlan]| -> (u64, u32) {
            let commit_rate: f64 = teams.iter().map(TeamPlan::sum_commit_rates).sum();
            (commit_rate as u64, teams.iter().map(TeamPlan::count_tabs).sum())
        };
        let mut loads: Vec<_> = self.partitions.iter().map(|teams| sum_loads(teams)).enumerate().collect();
        loads.sort_by_key(|(_, load)| std::cmp::Reverse(*load));
        let mut worker_loads = vec![(0, 0); worker_count];
        let mut is_owned = vec![false; self.partitions.len()];
        for (partition_index, (commit_rate, tab_count)) in loads {
            let get_cost = |load: (u64, u32)| if commit_rate > 1 { load } else { (0, load.1) };
            let owner = (0..worker_count).min_by_key(|index| get_cost(worker_loads[*index])).unwrap_or(0);
            worker_loads[owner] = (worker_loads[owner].0 + commit_rate, worker_loads[owner].1 + tab_count);
            is_owned[partition_index] = owner == worker_index;
        }
        let owned_partitions = self.partitions.iter().zip(is_owned).filter(|(_, is_owned)| *is_owned);
        let teams: Vec<_> = owned_partitions.flat_map(|(teams, _)| teams.clone()).collect();
        let total_tab_count: u32 = worker_loads.iter().map(|load| load.1).sum();
        let activity_share = f64::from(worker_loads[worker_index].1) / f64::from(total_tab_count);
        Shard {
            teams,
            id_stride: self.get_id_stride(),
            id_offset: 0,
            activity_share,
            index: worker_index as u64,
            is_replicated: false,
            tenant: None,
            schema: self.schema,
        }
    }

    /// Returns a shard with one board and `tab_count` of its tabs. One process cannot hold all tabs of such a board.
    pub fn create_hot_view_shard(&self, tab_count: u32) -> Shard {
        let id = self.team_count + 1;
        let team = TeamPlan {
            id,
            partition: get_partition(Datum::Integer(id as i64), self.partition_count).0,
            user_count: HOT_VIEW_USER_COUNT,
            projects: vec![ProjectPlan { tab_count, commit_rate: HOT_BOARD_COMMITS_PER_S, paged_issue_count: 0 }],
        };
        Shard {
            teams: vec![team],
            id_stride: self.get_id_stride(),
            id_offset: 0,
            activity_share: 0.0,
            index: u64::MAX,
            is_replicated: true,
            tenant: None,
            schema: self.schema,
        }
    }
}

fn create_team(id: u64, partition_count: u32, random: &mut SmallRng) -> TeamPlan {
    let user_count = draw_lognormal(random, TEAM_SIZE_MEDIAN, TEAM_SIZE_SIGMA).clamp(1.0, TEAM_SIZE_MAX).round();
    let project_count = (user_count / USERS_PER_PROJECT + random.random::<f64>()).max(1.0) as usize;
    let partition = get_partition(Datum::Integer(id as i64), partition_count).0;
    TeamPlan { id, partition, user_count: user_count as u32, projects: vec![ProjectPlan::default(); project_count] }
}

pub(super) fn draw_lognormal(random: &mut SmallRng, median: f64, sigma: f64) -> f64 {
    LogNormal::new(median.ln(), sigma).expect("sigma is finite").sample(random)
}

/// Draws the tabs of one viewed project: median 3, mean 3.45, 99th percentile 20, maximum 100.
pub(super) fn draw_tab_count(random: &mut SmallRng) -> u32 {
    if random.random_bool(0.03) {
        return Pareto::new(10.0f64, 1.585).expect("parameters are positive").sample(random).min(100.0) as u32;
    }
    let weights = [(1, 24), (2, 24), (3, 22), (4, 14), (5, 8), (6, 5), (7, 3)];
    weights.choose_weighted(random, |entry| entry.1).expect("weights are positive").0
}

/// Gives the hot boards to the first `teams`, and distributes the remaining tabs over random projects.
fn assign_viewers(teams: &mut [TeamPlan], options: &WorkloadOptions, random: &mut SmallRng) {
    let hot_board_count = options.scale_count(specified::HOT_BOARD_COUNT);
    let hot_tab_count = options.scale_count(specified::HOT_BOARD_COUNT * specified::HOT_BOARD_TAB_COUNT);
    let tab_count = (hot_tab_count / hot_board_count) as u32;
    for team in &mut teams[..hot_board_count] {
        team.projects[0] = ProjectPlan { tab_count, commit_rate: HOT_BOARD_COMMITS_PER_S, paged_issue_count: 0 };
    }
    let mut remaining_count =
        options.scale_count(specified::CONNECTION_COUNT) as u32 - tab_count * hot_board_count as u32;
    let mut projects: Vec<_> =
        teams.iter_mut().flat_map(|team| &mut team.projects).filter(|project| project.tab_count == 0).collect();
    projects.shuffle(random);
    let project_count = projects.len();
    let mut project_indexes = (0..project_count).cycle();
    while let (1.., Some(index)) = (remaining_count, project_indexes.next()) {
        let tab_count = draw_tab_count(random).min(remaining_count);
        projects[index].tab_count += tab_count;
        remaining_count -= tab_count;
    }
}

fn assign_hot_team_rate(team: &mut TeamPlan, options: &WorkloadOptions) {
    // Project 0 is a hot board, whose rate is specified separately.
    let first_index = usize::from(team.projects.len() > 1);
    let projects = &mut team.projects[first_index..];
    let project_rate = options.hot_team_share * options.get_commit_rate() / projects.len() as f64;
    projects.iter_mut().for_each(|project| project.commit_rate += project_rate);
}

/// Spreads the automation commits, with a lognormal skew, over viewed projects of the first `partitions`.
fn assign_automation_rates(partitions: &mut [Vec<TeamPlan>], options: &WorkloadOptions, random: &mut SmallRng) {
    let hot_partition_count = (partitions.len() as f64 * specified::HOT_PARTITION_SHARE).round() as usize;
    let project_count = options.scale_count(specified::AUTOMATED_PROJECT_COUNT);
    let mut projects = Vec::new();
    for (index, teams) in partitions.iter_mut().enumerate() {
        if index >= hot_partition_count && projects.len() >= project_count {
            break;
        }
        let partition_projects = teams.iter_mut().flat_map(|team| &mut team.projects);
        projects.extend(partition_projects.filter(|project| project.tab_count > 0 && project.commit_rate == 0.0));
    }
    let total_rate = specified::AUTOMATION_COMMITS_PER_S * options.scale * (1.0 - options.hot_team_share);
    let rates = draw_commit_rates(project_count.min(projects.len()), total_rate, random);
    // Tabs and rates are both heavy-tailed, so at a small scale one pairing can multiply the delivery rate.
    let mut indexes: Vec<_> = (0..projects.len()).collect();
    let pairings = (0..PAIRING_CANDIDATE_COUNT).map(|_| {
        let pairing = indexes.partial_shuffle(random, rates.len()).0.to_vec();
        let tab_rates = pairing.iter().zip(&rates).map(|(index, rate)| f64::from(projects[*index].tab_count) * rate);
        ((tab_rates.sum::<f64>() - TABS_PER_AUTOMATED_COMMIT * total_rate).abs(), pairing)
    });
    let (_, pairing) = pairings.min_by(|left, right| left.0.total_cmp(&right.0)).unwrap_or_default();
    pairing.into_iter().zip(rates).for_each(|(index, rate)| projects[index].commit_rate = rate);
}

/// Draws `project_count` lognormal rates whose sum is `total_rate`.
fn draw_commit_rates(project_count: usize, total_rate: f64, random: &mut SmallRng) -> Vec<f64> {
    let mut rates: Vec<_> = (0..project_count).map(|_| draw_lognormal(random, 1.0, 1.0)).collect();
    // Clamping and normalizing alternate until the maximum holds approximately and the total exactly.
    for _ in 0..8 {
        rates.iter_mut().for_each(|rate| *rate = rate.min(PROJECT_COMMITS_PER_S_MAX));
        let factor = total_rate / rates.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        rates.iter_mut().for_each(|rate| *rate *= factor);
    }
    rates
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_the_specified_totals_at_scale_1() {
        let plan = Plan::new(&WorkloadOptions::new(1.0, 7), specified::PARTITION_COUNT);
        let sum = |get_value: &dyn Fn(&TeamPlan) -> f64| plan.iterate_teams().map(get_value).sum::<f64>();
        let viewed_count = sum(&|team| team.projects.iter().filter(|project| project.tab_count > 0).count() as f64);
        let totals = [
            ("users", sum(&|team| team.user_count.into()), 1_000_000.0),
            ("online users", sum(&|team| team.count_online_users().into()), 250_000.0),
            ("projects", sum(&|team| team.projects.len() as f64), 200_000.0),
            ("viewed projects", viewed_count, 110_000.0),
            ("automation commits/s", sum(&TeamPlan::sum_commit_rates), 55_000.0),
        ];
        for (name, actual, expected) in totals {
            assert!((actual / expected - 1.0).abs() < 0.05, "{name}: expected about {expected}, got {actual}");
        }
    }

    #[test]
    fn assign_each_tab_to_one_worker_within_the_descriptor_limit() {
        let plan = Plan::new(&WorkloadOptions::new(1.0, 7), specified::PARTITION_COUNT);
        let count_tabs = |index| plan.create_shard(index, 25).teams.iter().map(TeamPlan::count_tabs).sum::<u32>();
        let tab_counts: Vec<_> = (0..25).map(count_tabs).collect();
        assert_eq!(tab_counts.iter().sum::<u32>(), 400_000);
        assert!(tab_counts.iter().all(|count| *count <= 16_100), "tab counts: {tab_counts:?}");
    }
}

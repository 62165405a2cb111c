//! The extra tenant of a variant: a giant team, or an antagonist.
//!
//! It is added to the default workload, which stays the same, and has workers and statistics of its own. A giant team
//! is divided among its workers by projects and users, so each worker knows every commit that can change its views.

use livejoin_data::{Datum, get_partition};

use super::antagonist::{Antagonist, AntagonistPlan};
use super::plan::{Plan, ProjectPlan, Shard, TeamPlan, WorkloadOptions, draw_tab_count, parse_number, specified};
use super::rows::estimate_issue_count;

/// The giant team's size relative to all other teams, which makes it a fifth of the total.
const GIANT_TEAM_RATIO: f64 = 0.25;
/// The paged project's share of the giant team's issues and commits. It has half of the first worker's tabs.
const PAGED_PROJECT_SHARE: f64 = 0.5;
const GIANT_TEAM_TABS_PER_WORKER: usize = 8_000;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Variants")]
pub struct TenantOptions {
    /// Add a team with 20% of all rows, commits and tabs, which pages through one project with a tenth of all issues
    #[arg(long, conflicts_with = "antagonist")]
    pub giant_team: bool,
    /// Add a tenant that strains the service in this way
    #[arg(long, value_name = "NAME")]
    pub antagonist: Option<Antagonist>,
    /// Multiplies the antagonist's rows, commits, tabs and views, which --scale does not
    #[arg(long, default_value = "1", requires = "antagonist", value_parser = |text: &str| parse_number(text, 0.0001, 1.0))]
    pub antagonist_scale: f64,
}

impl Default for TenantOptions {
    fn default() -> Self {
        Self { giant_team: false, antagonist: None, antagonist_scale: 1.0 }
    }
}

#[derive(Clone, Copy)]
pub enum Tenant {
    GiantTeam,
    Antagonist(AntagonistPlan),
}

impl Tenant {
    pub fn get_antagonist(self) -> Option<AntagonistPlan> {
        match self {
            Self::GiantTeam => None,
            Self::Antagonist(plan) => Some(plan),
        }
    }
}

impl WorkloadOptions {
    pub fn get_tenant(&self) -> Option<Tenant> {
        let TenantOptions { giant_team, antagonist, antagonist_scale } = self.tenant;
        let antagonist = antagonist.map(|kind| Tenant::Antagonist(AntagonistPlan::new(kind, antagonist_scale)));
        antagonist.or(giant_team.then_some(Tenant::GiantTeam))
    }

    pub fn count_tenant_workers(&self) -> usize {
        match self.get_tenant() {
            None => 0,
            Some(Tenant::GiantTeam) => self.count_giant_team_tabs().div_ceil(GIANT_TEAM_TABS_PER_WORKER),
            Some(Tenant::Antagonist(_)) => 1,
        }
    }

    pub fn count_giant_team_tabs(&self) -> usize {
        if self.tenant.giant_team { self.scale_count(specified::CONNECTION_COUNT * GIANT_TEAM_RATIO) } else { 0 }
    }
}

impl Plan {
    /// Returns the shard of the `index`th worker of the tenant that `options` adds.
    pub fn create_tenant_shard(&self, options: &WorkloadOptions, index: usize) -> Shard {
        let tenant = options.get_tenant().expect("only a variant has tenant workers");
        // The row ids of no other team are multiples of the stride.
        let id = self.get_id_stride();
        let partition = get_partition(Datum::Integer(id as i64), self.get_partition_count()).0;
        let mut team = TeamPlan { id, partition, user_count: 1, projects: Vec::new() };
        let mut activity_share = 0.0;
        match tenant {
            Tenant::GiantTeam => {
                self.plan_giant_team(&mut team, options, index);
                activity_share = f64::from(team.count_tabs()) / (specified::CONNECTION_COUNT * options.scale);
            }
            Tenant::Antagonist(AntagonistPlan { issue_count, commit_rate, tab_count, .. }) => {
                team.projects.push(ProjectPlan { tab_count, commit_rate, paged_issue_count: issue_count });
            }
        }
        Shard {
            teams: vec![team],
            id_stride: id * options.count_tenant_workers() as u64,
            id_offset: id * index as u64,
            activity_share,
            index: u64::from(u32::MAX) + index as u64,
            is_replicated: false,
            tenant: Some(tenant),
            schema: options.schema,
        }
    }

    /// Fills in the users and projects of the `index`th worker. The first worker has the paged project.
    fn plan_giant_team(&self, team: &mut TeamPlan, options: &WorkloadOptions, index: usize) {
        let worker_count = options.count_tenant_workers();
        let worker_ratio = GIANT_TEAM_RATIO / worker_count as f64;
        let sum_teams = |get_value: &dyn Fn(&TeamPlan) -> f64| self.iterate_teams().map(get_value).sum::<f64>();
        team.user_count = (sum_teams(&|team| team.user_count.into()) * worker_ratio).ceil() as u32;
        let commit_rate = options.get_commit_rate() * GIANT_TEAM_RATIO;
        let mut remaining_tab_count = ((options.count_giant_team_tabs() + index) / worker_count) as u32;
        if index == 0 {
            let count_issues = |project: &ProjectPlan| estimate_issue_count(project, options.history_scale);
            let issue_count = sum_teams(&|team| team.projects.iter().map(count_issues).sum()) * GIANT_TEAM_RATIO;
            let tab_count = (f64::from(remaining_tab_count) * PAGED_PROJECT_SHARE) as u32;
            remaining_tab_count -= tab_count;
            let paged_issue_count = (issue_count * PAGED_PROJECT_SHARE) as u32;
            team.projects.push(ProjectPlan {
                tab_count,
                commit_rate: commit_rate * PAGED_PROJECT_SHARE,
                paged_issue_count,
            });
        }

        let project_count = sum_teams(&|team| team.projects.len() as f64) * worker_ratio * (1.0 - PAGED_PROJECT_SHARE);
        let mut projects = vec![ProjectPlan::default(); project_count.ceil() as usize];
        let mut random = options.create_random("giant team", index as u64);
        let mut project_indexes = (0..projects.len()).cycle();
        while let (1.., Some(project_index)) = (remaining_tab_count, project_indexes.next()) {
            let tab_count = draw_tab_count(&mut random).min(remaining_tab_count);
            projects[project_index].tab_count += tab_count;
            remaining_tab_count -= tab_count;
        }
        let viewed_count = projects.iter().filter(|project| project.tab_count > 0).count();
        let project_rate = commit_rate * (1.0 - PAGED_PROJECT_SHARE) / (worker_count * viewed_count) as f64;
        projects[..viewed_count].iter_mut().for_each(|project| project.commit_rate = project_rate);
        team.projects.extend(projects);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_the_giant_team_a_fifth_of_the_workload_and_its_project_a_tenth_of_the_issues() {
        let tenant = TenantOptions { giant_team: true, ..TenantOptions::default() };
        let options = WorkloadOptions { tenant, ..WorkloadOptions::new(0.2, 7) };
        let plan = Plan::new(&options, 2_000);
        let shards =
            Vec::from_iter((0..options.count_tenant_workers()).map(|it| plan.create_tenant_shard(&options, it)));
        assert_eq!(shards.len(), 3);
        let giant_projects = || shards.iter().flat_map(|shard| &shard.teams[0].projects);
        let all_projects = || giant_projects().chain(plan.iterate_teams().flat_map(|team| &team.projects));
        let count_issues = |project: &ProjectPlan| estimate_issue_count(project, 1.0);
        let count_tabs = |project: &ProjectPlan| f64::from(project.tab_count);
        let issue_count: f64 = all_projects().map(count_issues).sum();
        let commit_rate: f64 = giant_projects().map(|project| project.commit_rate).sum();
        for (name, actual, expected) in [
            ("issues", giant_projects().map(count_issues).sum::<f64>() / issue_count, 0.2),
            ("tabs", giant_projects().map(count_tabs).sum::<f64>() / all_projects().map(count_tabs).sum::<f64>(), 0.2),
            ("commits", commit_rate / (commit_rate + options.get_commit_rate()), 0.2),
            ("paged issues", count_issues(&shards[0].teams[0].projects[0]) / issue_count, 0.1),
        ] {
            assert!((actual / expected - 1.0).abs() < 0.01, "{name}: expected a share of {expected}, got {actual}");
        }
    }
}

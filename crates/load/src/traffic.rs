//! The workload's data and commits without its tabs, for demonstrations.

use std::rc::Rc;
use std::time::Duration;

use anyhow::Context;

use crate::session::{Endpoints, PrimaryClient, SessionHandle, Timing, load_shard};
use crate::workload::{Plan, WorkloadOptions, specified};

/// The commit rate of the featured board: visible changes at a pace that a person can follow.
const FEATURED_COMMITS_PER_S: f64 = 4.0;

/// A project that receives commits, and a member of its team.
#[derive(Clone, Copy, Debug)]
pub struct FeaturedBoard {
    pub team_id: u64,
    pub project_id: u64,
    pub user_id: u64,
}

pub struct Traffic {
    session: SessionHandle,
    featured_board: FeaturedBoard,
}

impl Traffic {
    /// Loads the data of the peak workload at `scale`, with a tenth of its history, into an empty cluster.
    pub async fn load(endpoints: Endpoints, scale: f64, seed: u64) -> anyhow::Result<Self> {
        let options = WorkloadOptions { history_scale: 0.1, ..WorkloadOptions::new(scale, seed) };
        let shard = Plan::new(&options, specified::PARTITION_COUNT).create_shard(0, 1);
        let primary = Rc::new(PrimaryClient::new(endpoints)?);
        let loaded_shard = load_shard(&shard, &options, Some(&primary), || {}).await?;
        let boards = loaded_shard.teams.iter().zip(&shard.teams).flat_map(|(team, plan)| {
            (0u16..).zip(&plan.projects).map(|(index, project)| {
                let board =
                    FeaturedBoard { team_id: team.id, project_id: team.get_id(index), user_id: team.get_id(0u16) };
                ((project.commit_rate / FEATURED_COMMITS_PER_S).ln().abs(), board)
            })
        });
        let featured_board = boards.min_by(|left, right| left.0.total_cmp(&right.0)).context("no project exists")?.1;
        Ok(Self { session: SessionHandle::new(&shard, loaded_shard, &options, primary).await?, featured_board })
    }

    pub fn get_featured_board(&self) -> FeaturedBoard {
        self.featured_board
    }

    /// Commits at the workload's rate until the future is dropped or the primary rejects a transaction.
    pub async fn run(&self) -> anyhow::Result<()> {
        let unlimited_warmup = Duration::from_secs(u32::MAX.into());
        let timing = Timing { warmup: unlimited_warmup, duration: Duration::ZERO, faults: &[] };
        tokio::select! {
            error = self.session.run_writer() => Err(error),
            () = self.session.generate_load(&timing) => Ok(()),
        }
    }
}

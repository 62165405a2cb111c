//! Generates a shard's initial rows and bulk-loads them. Memory for row text is a few batches.

use anyhow::Context;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::primary::PrimaryClient;
use crate::model::Team;
use crate::postgres::copy_batch;
use crate::workload::{LoadBatches, RowGenerator, Schema, Shard, WorkloadOptions, populate_normalized_tables};

const BATCH_ROW_COUNT: usize = 5_000;
const CONCURRENT_REQUEST_COUNT: usize = 4;

#[derive(Default)]
pub struct LoadedShard {
    pub teams: Vec<Team>,
    pub row_count: u64,
    pub request_bytes: u64,
}

pub enum LoadTarget<'a> {
    Primary(&'a PrimaryClient),
    Postgres(tokio_postgres::Client),
}

impl LoadTarget<'_> {
    async fn send_batch(&self, body: Vec<u8>) -> anyhow::Result<()> {
        match self {
            Self::Primary(primary) => primary.post_request("/v1/load", body).await.map(drop),
            Self::Postgres(client) => copy_batch(client, &body).await,
        }
    }
}

/// Generates the rows of `shard`, and sends them to `target` if it is given. Calls `report_team` after each team.
pub async fn load_shard(
    shard: &Shard,
    options: &WorkloadOptions,
    target: Option<&LoadTarget<'_>>,
    mut report_team: impl FnMut(),
) -> anyhow::Result<LoadedShard> {
    let (mut loaded_shard, mut batches) = (LoadedShard::default(), LoadBatches::new(shard.schema));
    let mut requests = FuturesUnordered::new();
    let mut send_batches = async |batches: &mut LoadBatches, row_count_min, pending_count_max| {
        while let Some((row_count, body)) = batches.take_batch(row_count_min) {
            let Some(target) = target else { continue };
            loaded_shard.row_count += row_count as u64;
            loaded_shard.request_bytes += body.len() as u64;
            requests.push(target.send_batch(body));
        }
        while requests.len() > pending_count_max {
            requests.next().await.transpose().context("the bulk load failed; the cluster must be empty")?;
        }
        anyhow::Ok(())
    };
    for plan in &shard.teams {
        let mut team =
            Team::new(plan.id, shard.id_stride, shard.id_offset, plan.user_count as usize, plan.projects.len());
        let mut rows = RowGenerator::new(options.create_random("rows", plan.id + shard.id_offset), shard);
        if plan.has_paged_project() {
            team.enable_pages();
        }
        if shard.schema == Schema::Normalized {
            team.enable_normalized_schema();
            populate_normalized_tables(&team, &mut batches);
        }
        rows.populate_users(&mut team, &mut batches);
        for project in 0..plan.projects.len() as u16 {
            for index in 0..plan.projects[usize::from(project)].paged_issue_count {
                rows.populate_paged_issue(&mut team, index, &mut batches);
                send_batches(&mut batches, BATCH_ROW_COUNT, CONCURRENT_REQUEST_COUNT - 1).await?;
            }
            if !team.is_project_paged(project) {
                rows.populate_project(&mut team, plan, project, options.history_scale, &mut batches);
            }
            send_batches(&mut batches, BATCH_ROW_COUNT, CONCURRENT_REQUEST_COUNT - 1).await?;
        }
        loaded_shard.teams.push(team);
        report_team();
    }
    send_batches(&mut batches, 1, 0).await?;
    Ok(loaded_shard)
}

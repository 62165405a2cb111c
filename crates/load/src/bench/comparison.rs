//! The workload that a run achieved, beside the specified one.

use serde::Serialize;

use super::options::BenchOptions;
use crate::model::View;
use crate::statistics::Statistics;
use crate::workload::{Plan, TeamPlan, specified};

#[derive(Serialize)]
pub struct Comparison {
    pub name: String,
    /// At the run's scale, with the whole history. `None` where the specification gives only a range.
    pub specified: Option<f64>,
    pub achieved: f64,
}

pub fn compare_workload(options: &BenchOptions, statistics: &Statistics) -> Vec<Comparison> {
    let plan = Plan::new(&options.workload, options.get_partition_count());
    let sum_teams = |get_count: fn(&TeamPlan) -> usize| plan.iterate_teams().map(get_count).sum::<usize>() as f64;
    let (counts, final_counts) = (&statistics.workload, &statistics.final_counts);
    let scale = |value: f64| Some(value * options.workload.scale);
    let per_second = |count: u64| count as f64 / f64::from(options.duration);
    let per_commit = |count: u64| divide_counts(count, counts.scheduled_commit_count);

    let partition_count = plan.count_partitions();
    let mut commit_counts = final_counts.partition_commit_counts.0.clone();
    commit_counts.sort_unstable_by_key(|count| std::cmp::Reverse(*count));
    let hot_partition_count = (partition_count as f64 * specified::HOT_PARTITION_SHARE).ceil() as usize;
    let stream_count = partition_count * options.workload.schema.list_written_tables().len();
    let idle_share = 1.0 - divide_counts(final_counts.active_stream_count, stream_count as u64);

    let rows = [
        ("users", scale(1e6), sum_teams(|team| team.user_count as usize)),
        ("online_users", scale(250e3), sum_teams(|team| team.count_online_users() as usize)),
        ("projects", scale(200e3), sum_teams(|team| team.projects.len())),
        (
            "viewed_projects",
            scale(110e3),
            sum_teams(|team| team.projects.iter().filter(|entry| entry.tab_count > 0).count()),
        ),
        ("loaded_rows", scale(161e6), counts.loaded_row_count as f64),
        ("loaded_json_bytes", scale(37e9), counts.loaded_bytes as f64),
        ("distinct_views", scale(1e6), final_counts.view_count as f64),
        (
            "first_result_bytes_per_tab",
            Some(34e3),
            divide_counts(counts.initial_result_bytes, options.get_connection_count() as u64),
        ),
        ("commits_per_s", Some(options.workload.get_commit_rate()), per_second(counts.commit_count)),
        ("deliveries_per_s", scale(500e3), per_second(counts.delivery_count)),
        (
            "new_subscriptions_per_s",
            scale(specified::NEW_SUBSCRIPTIONS_PER_S),
            per_second(counts.new_subscription_count),
        ),
        ("new_connections_per_s", scale(specified::NEW_CONNECTIONS_PER_S), per_second(counts.new_connection_count)),
        ("rows_per_transaction", Some(3.0), per_commit(counts.row_count)),
        ("multi_stream_share", Some(0.5), per_commit(counts.multi_stream_commit_count)),
        ("multi_team_share", Some(0.02), per_commit(counts.multi_team_commit_count)),
        ("hot_partition_commit_share", Some(0.92), per_commit(commit_counts.iter().take(hot_partition_count).sum())),
        ("idle_stream_share", Some(0.7), idle_share),
    ];
    let result_sizes =
        View::QUERY_NAMES.iter().zip(&final_counts.result_row_counts).zip(&final_counts.subscription_counts);
    let result_sizes = result_sizes.map(|((query, row_count), subscription_count)| Comparison {
        name: format!("{query}_rows"),
        specified: (*query == "board").then_some(80.0),
        achieved: divide_counts(*row_count, *subscription_count),
    });
    let rows = rows.map(|(name, specified, achieved)| Comparison { name: name.to_owned(), specified, achieved });
    rows.into_iter().chain(result_sizes).collect()
}

/// Returns 0 if `divisor` is 0.
pub fn divide_counts(dividend: u64, divisor: u64) -> f64 {
    if divisor == 0 { 0.0 } else { dividend as f64 / divisor as f64 }
}

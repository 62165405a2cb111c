//! `livejoin bench`: one coordinator process, which owns the cluster, the faults and the report, and its workers.

mod comparison;
mod coordinator;
mod deploy;
mod fault;
mod fault_report;
mod injector;
mod link;
mod local_cluster;
mod manifest;
mod opening;
mod options;
mod postgres;
mod report;
mod resources;
mod restarts;
mod series;
mod summary;
mod tenant_report;
mod worker;

use std::cell::Cell;
use std::fs::File;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use futures_util::future::OptionFuture;
use indicatif::{ProgressBar, ProgressStyle};
use tokio::net::TcpListener;
use tokio::process::Child;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use crate::postgres::{Database, PostgresSample};
use crate::session::{PrimaryClient, create_http_client};
use crate::workload::{specified, write_application};
use coordinator::{MergedStatistics, Workers};
pub use fault::{Fault, FaultAction, SurgeKind};
use injector::Injector;
use link::Progress;
use local_cluster::LocalCluster;
use manifest::{ClusterAccess, Manifest};
use opening::EngineTotals;
pub use options::BenchOptions;
use options::Upstream;
use postgres::{PostgresReport, PostgresRun};
use report::{Measurements, Report};
use resources::ResourceSamples;
pub use resources::find_metric;
use restarts::Restarter;
use series::SeriesWriter;

/// The time in which all workers learn of an early end of the window.
const EARLY_END_DELAY: Duration = Duration::from_secs(3);

/// Runs the benchmark, or one of its workers. Fails if a check fails or the rate is not met.
///
/// Must run inside a `LocalSet`, in an executable that has the `up` and `bench` subcommands.
pub async fn run_bench(mut options: BenchOptions) -> anyhow::Result<()> {
    options.validate()?;
    if let Some(directory) = &options.application_directory {
        let partition_count = options.workload.partition_count.unwrap_or(specified::PARTITION_COUNT);
        return write_application(directory, &options.workload, partition_count)
            .with_context(|| format!("cannot write {}", directory.display()));
    }
    if let Some(manifest_path) = &options.cluster {
        let access = ClusterAccess::from_environment(manifest_path)?;
        return match (&options.coordinator, options.worker_index) {
            (Some(coordinator), Some(index)) => worker::run_worker(&options, index, coordinator, &access).await,
            _ => run_coordinator(&options, &access, None).await,
        };
    }
    let (mut interrupts, mut terminations) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let termination = async {
        tokio::select! {
            _ = interrupts.recv() => anyhow!("interrupted"),
            _ = terminations.recv() => anyhow!("terminated"),
        }
    };
    if options.upstream == Upstream::Simulated {
        return run_local_cluster(&options, None, termination).await;
    }
    let connection_count = options.get_shard_count() + options.get_total_worker_count();
    let database = Database::create(options.postgres.as_ref(), connection_count, options.count_failovers() > 0).await?;
    let run_on_database = async {
        database.create_tables(options.workload.schema).await?;
        run_local_cluster(&options, Some(&database), termination).await
    };
    run_on_database.await.and(database.remove_database().await)
}

async fn run_local_cluster(
    options: &BenchOptions,
    database: Option<&Database>,
    termination: impl Future<Output = anyhow::Error>,
) -> anyhow::Result<()> {
    let mut cluster = LocalCluster::start(options, database)?;
    let run_on_cluster = async {
        cluster.wait_until_ready().await?;
        run_coordinator(options, &cluster.access, database).await
    };
    let result = tokio::select! {
        result = run_on_cluster => result,
        error = termination => Err(error),
    };
    let stop_result = cluster.stop(result.is_ok()).await;
    result.and(stop_result)
}

async fn run_coordinator(
    options: &BenchOptions,
    access: &ClusterAccess,
    database: Option<&Database>,
) -> anyhow::Result<()> {
    // Created first, so that an unwritable path does not cost a whole run.
    let report_file = create_output_file("--report", options.report.as_deref())?;
    let report = Report::new(options, measure_cluster(options, access, database).await?);
    if let Some(file) = report_file {
        serde_json::to_writer_pretty(std::io::BufWriter::new(file), &report)?;
    }
    print!("{}", summary::Summary(&report));
    ensure!(report.failures.is_empty(), "the benchmark failed: {}", report.failures.join("; "));
    Ok(())
}

fn create_output_file(option_name: &str, path: Option<&Path>) -> anyhow::Result<Option<File>> {
    path.map(|path| File::create(path).with_context(|| format!("cannot create {option_name} {path:?}"))).transpose()
}

async fn measure_cluster(
    options: &BenchOptions,
    access: &ClusterAccess,
    database: Option<&Database>,
) -> anyhow::Result<Measurements> {
    let series_file = create_output_file("--series", options.series.as_deref())?;
    let mut early_end_requests = signal(SignalKind::user_defined1())?;
    let manifest = Manifest::read_file(&access.manifest_path)?;
    injector::validate_node_selectors(&options.faults, &manifest)?;
    let (primary, http) = (PrimaryClient::new(access.read_endpoints()?)?, create_http_client()?);
    let address = options.listen.unwrap_or(SocketAddr::from(([127, 0, 0, 1], 0)));
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    let _worker_processes = start_local_workers(options, access, database, listener.local_addr()?)?;
    let mut workers = Workers::accept(&listener, options).await?;

    let team_count = options.workload.scale_count(specified::TEAM_COUNT);
    let postgres = OptionFuture::from(database.map(|it| PostgresRun::connect(it, &primary))).await.transpose()?;
    let (mut loaded_totals, mut opened_totals) = (None, None);
    let finish_load = async {
        OptionFuture::from(postgres.as_ref().map(PostgresRun::finish_load)).await.transpose()?;
        loaded_totals = EngineTotals::fetch_totals(&http, &manifest.nodes).await;
        Ok(())
    };
    let load_time =
        run_stage(&mut workers, "Loading teams", team_count, |progress| progress.loaded_team_count, finish_load)
            .await?;
    let tab_count = options.get_connection_count();
    let mut load_position = 0;
    let mut paused_sources = Vec::new();
    let prepare_window = async {
        opened_totals = EngineTotals::fetch_totals(&http, &manifest.nodes).await;
        load_position = primary.fetch_status().await?.version.position;
        for source in manifest.select_nodes("primary").iter().filter(|_| options.backlog) {
            paused_sources.push(source.pause_process()?);
        }
        Ok(())
    };
    let open_time =
        run_stage(&mut workers, "Opening tabs", tab_count, |progress| progress.open_tab_count, prepare_window).await?;

    let start_time = Instant::now() + options.get_timing().warmup;
    let start_unix_time = UNIX_EPOCH.elapsed()? + options.get_timing().warmup;
    workers.series = series_file.map(|file| SeriesWriter::new(file, start_unix_time));
    let duration_s = Cell::new(options.duration);
    let bar = create_progress_bar("Measuring", options.duration as usize)?;
    let show_progress = |progress: &[Progress]| {
        let sum = |get_count: fn(&Progress) -> u64| progress.iter().map(get_count).sum::<u64>();
        let (commit_count, delivery_count) = (sum(|entry| entry.commit_count), sum(|entry| entry.delivery_count));
        bar.set_position(start_time.elapsed().as_secs().min(options.duration.into()));
        bar.set_message(format!(
            "{commit_count} commits, {delivery_count} deliveries, {} wrong",
            sum(|entry| entry.checks.wrong_result_count)
        ));
    };
    let injector = Injector {
        options,
        access,
        primary: &primary,
        http: &http,
        restarter: Restarter::new(&access.manifest_path, &http),
        load_position,
        database,
    };
    let mut backlog = None;
    let collect_statistics = async {
        if let Some(postgres) = postgres.as_ref().filter(|_| options.backlog) {
            let drain = postgres.drain_backlog(load_position, || drop(paused_sources));
            backlog = Some(workers.pass_barrier(&show_progress, drain).await?);
        }
        tokio::select! {
            statistics = workers.collect_statistics(&show_progress) => return statistics,
            _ = early_end_requests.recv() => {}
        }
        let earliest_end_time = options.faults.iter().map(Fault::get_end_time).fold(start_time.elapsed(), Ord::max);
        duration_s.set(options.duration.min((earliest_end_time + EARLY_END_DELAY).as_secs() as u32));
        workers.shorten_window(duration_s.get()).await?;
        workers.collect_statistics(&show_progress).await
    };
    let mut series = Vec::new();
    let sample_postgres = postgres.as_ref().map(|it| it.collect_samples(start_time, &duration_s, &mut series));
    let (MergedStatistics { statistics, tenant_statistics }, _, injected_faults, resources) = tokio::try_join!(
        collect_statistics,
        async { OptionFuture::from(sample_postgres).await.transpose() },
        injector.inject_faults(&options.faults, start_time),
        async { Ok(ResourceSamples::collect(&http, manifest.nodes, start_time, &duration_s).await) },
    )?;
    bar.finish_and_clear();
    Ok(Measurements {
        postgres: postgres.map(|_| PostgresReport {
            usage: PostgresSample::summarize_samples(&series),
            series,
            backlog,
        }),
        statistics,
        tenant_statistics,
        resources,
        injected_faults,
        load_time,
        open_time,
        open_engine_cpu_us_per_view: opened_totals
            .zip(loaded_totals)
            .and_then(|(end, start)| end.compute_cpu_us_per_view(start)),
        start_unix_time,
        gateway_urls: manifest.gateway_urls.clone(),
        duration_s: duration_s.get(),
    })
}

/// Starts the workers with this process's own arguments, unless the user starts them.
fn start_local_workers(
    options: &BenchOptions,
    access: &ClusterAccess,
    database: Option<&Database>,
    address: SocketAddr,
) -> anyhow::Result<Vec<Child>> {
    let start_worker = |index| {
        let mut command = access.create_command(None)?;
        // `livejoin` has replaced the user's `--postgres` by a placeholder. Workers get the run's database instead.
        let arguments =
            std::env::args_os().skip(1).filter(|argument| argument != "--postgres" && argument != "(hidden)");
        command.args(arguments).arg("--cluster").arg(&access.manifest_path);
        command.arg(format!("--partition-count={}", options.get_partition_count()));
        command.arg(format!("--coordinator={address}")).arg(format!("--worker-index={index}"));
        if let Some(database) = database {
            database.address.add_arguments(&mut command);
        }
        command.kill_on_drop(true).spawn().context("cannot start a worker")
    };
    if options.listen.is_some() {
        eprintln!("Waiting for {} workers on {address}", options.get_total_worker_count());
        return Ok(Vec::new());
    }
    (0..options.get_total_worker_count()).map(start_worker).collect()
}

/// Shows the workers' progress up to the next barrier, and returns the time that they took.
async fn run_stage(
    workers: &mut Workers,
    title: &'static str,
    total: usize,
    get_count: fn(&Progress) -> u64,
    final_action: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<Duration> {
    let bar = create_progress_bar(title, total)?;
    workers.pass_barrier(|progress| bar.set_position(progress.iter().map(get_count).sum()), final_action).await?;
    bar.finish_and_clear();
    eprintln!("{title}: {total} in {:.1} s", bar.elapsed().as_secs_f64());
    Ok(bar.elapsed())
}

fn create_progress_bar(title: &'static str, total: usize) -> anyhow::Result<ProgressBar> {
    let style = ProgressStyle::with_template("{prefix:>14} [{bar:30}] {pos}/{len} {msg}")?.progress_chars("=> ");
    Ok(ProgressBar::new(total as u64).with_style(style).with_prefix(title))
}

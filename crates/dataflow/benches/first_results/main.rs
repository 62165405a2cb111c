//! The CPU time that the dataflow takes to open and close the views of `examples/boards` on stored inputs, per query.
//!
//! Tabs open in random order, several at a time, and responses arrive in batches. The time of the store and of page
//! faults is excluded.
//!
//! Usage: `cargo bench -p livejoin-dataflow --bench first_results [-- TEAM_COUNT [HISTORY_SCALE [QUERY]]]`.

mod store;
mod workload;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use livejoin_data::encode_row;
use livejoin_dataflow::{Dataflow, Limits, PlanId, ViewEvent};
use livejoin_progress::{Frontier, Version};
use livejoin_sql::{Application, ApplicationSource};
use rustix::time::{ClockId, clock_gettime};
use store::Store;
use workload::{Tab, Workload};

#[global_allocator]
static ALLOCATOR: livejoin_allocator::Allocator = livejoin_allocator::Allocator;

const UNFINISHED_VIEW_COUNT_MAX: usize = 512;
const RESPONSES_PER_STEP: usize = 16;
const STEP_FUEL: usize = 16_384;

#[derive(Default)]
struct Measurement {
    view_count: usize,
    request_count: usize,
    key_count: usize,
    /// The sum of the checksums of all results.
    checksum_sum: u64,
    create_time: Duration,
    step_time: Duration,
    fill_time: Duration,
    snapshot_time: Duration,
}

fn add_cpu_time(total: &mut Duration, run: impl FnOnce()) {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = read_clock();
    run();
    *total += read_clock() - start;
}

fn create_dataflow(application: &Arc<Application>) -> Dataflow {
    Dataflow::new(application.clone(), [1; 16], Limits::default())
}

/// Returns the plan and the parameters of each view of `tabs`, for all queries or only for `query_name`.
fn list_views(application: &Application, tabs: &[Tab], query_name: Option<&str>) -> VecDeque<(PlanId, Vec<u8>)> {
    let queries = application.list_queries().iter().filter(|query| query_name.is_none_or(|name| name == query.name));
    let views = tabs.iter().flat_map(|tab| {
        queries.clone().map(|query| {
            let parameters = encode_row(query.parameters.iter().map(|it| tab.get_argument(&it.name).into()));
            (PlanId { fingerprint: query.fingerprint, partition: query.get_partition(&parameters) }, parameters)
        })
    });
    views.collect()
}

#[inline(never)]
fn measure_views(application: &Arc<Application>, store: &Store, tabs: &[Tab], query_name: Option<&str>) {
    let initial_bytes = livejoin_allocator::get_allocated_bytes();
    let (mut dataflow, mut measurement) = (create_dataflow(application), Measurement::default());
    for input in store.list_inputs() {
        dataflow.finish_load(input, Version::INITIAL, 0);
        dataflow.attach_base(input, false);
    }
    let mut queued_views = list_views(application, tabs, query_name);
    let (mut requests, mut views, mut read_row_count) = (VecDeque::new(), Vec::new(), 0);
    let Measurement {
        view_count,
        request_count,
        key_count,
        checksum_sum,
        create_time,
        step_time,
        fill_time,
        snapshot_time,
    } = &mut measurement;
    while !queued_views.is_empty() || views.len() < *view_count {
        add_cpu_time(create_time, || {
            while *view_count - views.len() < UNFINISHED_VIEW_COUNT_MAX
                && let Some((plan, parameters)) = queued_views.pop_front()
            {
                *view_count += usize::from(dataflow.find_view(plan, &parameters).is_none());
                dataflow.create_view(plan, &parameters, &"".into()).unwrap();
            }
        });
        let previous_count = views.len();
        add_cpu_time(step_time, || {
            dataflow.step(&|_| Frontier::after(Version::INITIAL), STEP_FUEL, &mut |view, event| match event {
                ViewEvent::Hydrated { .. } => views.push(view),
                event => panic!("unexpected event {event:?}"),
            });
            requests.extend(dataflow.take_read_requests());
        });
        add_cpu_time(snapshot_time, || {
            for &view in &views[previous_count..] {
                *checksum_sum = checksum_sum.wrapping_add(dataflow.get_result(view).checksum);
            }
        });
        let answered_requests = requests.drain(..requests.len().min(RESPONSES_PER_STEP));
        let reads = Vec::from_iter(answered_requests.map(|it| (store.read_rows(&it, &mut read_row_count), it)));
        *request_count += reads.len();
        *key_count += reads.iter().map(|(response, _)| response.iter_ranges().len()).sum::<usize>();
        add_cpu_time(fill_time, || {
            reads.into_iter().for_each(|(response, request)| dataflow.complete_read(&request, &response));
        });
    }
    let held_bytes = livejoin_allocator::get_allocated_bytes() - initial_bytes;
    let (statistics, mut close_time) = (dataflow.get_statistics(), Duration::ZERO);
    add_cpu_time(&mut close_time, || {
        views.iter().for_each(|&view| dataflow.drop_view(view));
        while dataflow.step(&|_| Frontier::after(Version::INITIAL), STEP_FUEL, &mut |_, _| {}) {}
        (0..2).for_each(|_| while !dataflow.evict_rows(STEP_FUEL) {});
    });

    let per_view = |count: usize| count as f64 / views.len() as f64;
    let times = [*create_time, *step_time, *fill_time, *snapshot_time];
    let [create, step, fill, snapshot] = times.map(|time| per_view(time.as_nanos() as usize) / 1000.0);
    println!(
        "{:13} {:6} views: open {:6.1} µs (create {create:3.1}, step {step:5.1}, fill {fill:5.1}, snapshot {snapshot:3.1}), \
         close {:5.1} µs; {:3.1} requests, {:5.1} keys, {:5.1} rows read, {:5.1} rows and {:5.0} B held; checksum {:016x}",
        query_name.unwrap_or("all"),
        views.len(),
        create + step + fill + snapshot,
        per_view(close_time.as_nanos() as usize) / 1000.0,
        per_view(*request_count),
        per_view(*key_count),
        per_view(read_row_count),
        per_view(statistics.row_count),
        per_view(held_bytes),
        checksum_sum,
    );
}

fn main() {
    livejoin_allocator::retain_freed_memory(None);
    let arguments: Vec<String> = std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let parse_argument = |index: usize, default| arguments.get(index).map_or(default, |it| it.parse().unwrap());
    let (team_count, history_scale) = (parse_argument(0, 800), parse_argument(1, 1));
    let source = ApplicationSource {
        schema_sql: include_str!("../../../../examples/boards/schema.sql").into(),
        queries_sql: include_str!("../../../../examples/boards/queries.sql").into(),
        config_toml: Some(format!("[partitioning]\ncolumn = \"team_id\"\ncount = {}", team_count / 4)),
    };
    let application = Arc::new(Application::compile(&source, None).unwrap());
    let Workload { rows, tabs } = Workload::generate(application.get_schema(), team_count, history_scale);
    let store = Store::new(rows, &create_dataflow(&application));
    // The time of a first page fault varies by a factor of 30 on a virtual machine.
    drop(std::hint::black_box(vec![vec![1_u8; 32 << 10]; (team_count * history_scale * 24) as usize]));
    let query_names = application.list_queries().iter().map(|query| Some(query.name.as_str())).chain([None]);
    for query_name in query_names.filter(|name| arguments.get(2).is_none_or(|it| it == name.unwrap_or("all"))) {
        measure_views(&application, &store, &tabs, query_name);
    }
}

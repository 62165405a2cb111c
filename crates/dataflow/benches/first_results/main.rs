//! The CPU time that the dataflow takes to open and close the views of `examples/boards` on stored inputs, per query.
//!
//! Tabs open in random order, several at a time. The time of the store and of page
//! faults is excluded.
//!
//! Usage: `cargo bench -p livejoin-dataflow --bench first_results [-- TEAM_COUNT [HISTORY_SCALE [QUERY]]]`.

mod store;
mod workload;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use livejoin_data::encode_row;
use livejoin_dataflow::{Dataflow, Limits, PlanId, ReadRequest, ReadResponse, ViewEvent};
use livejoin_progress::{Frontier, Version};
use livejoin_sql::{Application, ApplicationSource};
use rustix::time::{ClockId, clock_gettime};
use store::Store;
use workload::{Tab, Workload};

#[global_allocator]
static ALLOCATOR: livejoin_allocator::Allocator = livejoin_allocator::Allocator;

const UNFINISHED_VIEW_COUNT_MAX: usize = 128;
const STEP_FUEL: usize = 4096;

#[derive(Default)]
struct ReadCounts {
    request_count: usize,
    key_count: usize,
    row_count: usize,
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
    let mut dataflow = create_dataflow(application);
    for input in store.list_inputs() {
        dataflow.finish_load(input, Version::INITIAL, 0);
        dataflow.attach_base(input, false);
    }
    let mut queued_views = list_views(application, tabs, query_name);
    let (mut views, mut view_count, mut checksum_sum, mut counts) = (Vec::new(), 0, 0_u64, ReadCounts::default());
    let [mut open_time, mut store_time, mut close_time] = [Duration::ZERO; 3];
    let mut read_rows = |request: ReadRequest| {
        let mut response = ReadResponse::default();
        add_cpu_time(&mut store_time, || response = store.read_rows(&request, &mut counts.row_count));
        counts.request_count += 1;
        counts.key_count += request.starts.len();
        (request, response)
    };
    add_cpu_time(&mut open_time, || {
        while !queued_views.is_empty() || views.len() < view_count {
            while view_count - views.len() < UNFINISHED_VIEW_COUNT_MAX
                && let Some((plan, parameters)) = queued_views.pop_front()
            {
                view_count += usize::from(dataflow.find_view(plan, &parameters).is_none());
                dataflow.create_view(plan, &parameters, &"".into()).unwrap();
            }
            let previous_count = views.len();
            let sink = &mut |view, event: ViewEvent<'_>| match event {
                ViewEvent::Hydrated { .. } => views.push(view),
                event => panic!("unexpected event {event:?}"),
            };
            let frontiers = &|_| Frontier::after(Version::INITIAL);
            dataflow.step_with_reads(frontiers, STEP_FUEL, &mut |request| Some(read_rows(request)), sink);
            for &view in &views[previous_count..] {
                checksum_sum = checksum_sum.wrapping_add(dataflow.get_result(view).checksum);
            }
            for (request, response) in dataflow.take_read_requests().into_iter().map(&mut read_rows) {
                dataflow.complete_read(&request, &response);
            }
        }
    });
    let held_bytes = livejoin_allocator::get_allocated_bytes().saturating_sub(initial_bytes);
    let held_row_count = dataflow.get_statistics().row_count;
    add_cpu_time(&mut close_time, || {
        views.iter().for_each(|&view| dataflow.drop_view(view));
        while dataflow.step(&|_| Frontier::after(Version::INITIAL), STEP_FUEL, &mut |_, _| {}) {}
        (0..2).for_each(|_| while !dataflow.evict_rows(STEP_FUEL) {});
    });

    let [open_us, close_us] = [open_time - store_time, close_time].map(|time| time.as_micros() as usize);
    let [open_us, close_us, request_count, key_count, read_row_count, held_row_count, held_bytes] =
        [open_us, close_us, counts.request_count, counts.key_count, counts.row_count, held_row_count, held_bytes]
            .map(|total| total as f64 / view_count as f64);
    println!(
        "{:13} {view_count:6} views: open {open_us:6.1} µs, close {close_us:5.1} µs; {request_count:3.1} requests, \
         {key_count:5.1} keys, {read_row_count:5.1} rows read, {held_row_count:5.1} rows and {held_bytes:5.0} B held; \
         checksum {checksum_sum:016x}",
        query_name.unwrap_or("all"),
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

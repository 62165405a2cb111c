//! Drives a [`Dataflow`] from integer rows, and measures the CPU time of the calling thread.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use livejoin_data::{Change, ChangeReader, Datum, InputId, Row, append_change, encode_key, encode_row};
use livejoin_dataflow::{Dataflow, Limits, PlanId, ViewEvent, ViewId};
use livejoin_progress::{Frontier, Version};
use livejoin_sql::{Application, ApplicationSource};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: livejoin_allocator::Allocator = livejoin_allocator::Allocator;

/// Records older than this many are compacted, so that freeing history is part of the measured work.
const RETAINED_RECORD_COUNT: u64 = 16;

/// The encoded changes of one commit record, by input.
pub type Record = BTreeMap<InputId, Vec<u8>>;

pub fn measure_cpu_time(run: impl FnOnce()) -> Duration {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = read_clock();
    run();
    read_clock() - start
}

pub struct Driver {
    pub dataflow: Dataflow,
    pub application: Arc<Application>,
    position: u64,
    pub delta_count: usize,
}

impl Driver {
    /// `sql` is the only query. Each table's primary key is its first column.
    pub fn new(schema_sql: &str, sql: &str, config_toml: Option<String>) -> Self {
        let queries_sql = format!("-- name: main\n{sql};");
        let source = ApplicationSource { schema_sql: schema_sql.into(), queries_sql, config_toml };
        let application = Arc::new(Application::compile(&source, None).unwrap());
        let limits = Limits { result_rows_max: usize::MAX, result_bytes_max: usize::MAX, ..Limits::default() };
        let dataflow = Dataflow::new(application.clone(), [1; 16], limits);
        Self { dataflow, application, position: 0, delta_count: 0 }
    }

    /// Appends a put of `values`, or a delete of their key, to `record`.
    pub fn append_change(&self, record: &mut Record, table: &str, values: &[Option<i64>], is_put: bool) {
        let schema = self.application.get_schema();
        let table = schema.find_table(table).unwrap();
        let row = encode_row(values.iter().map(|&value| Datum::from(value)));
        let input = match table.partition_column {
            Some(_) => InputId::Stream(schema.get_stream(table, Row::new(&row))),
            None => InputId::Table(table.id),
        };
        let change = Change { position: 0, key: &encode_key([values[0].into()]), row: is_put.then_some(&row) };
        append_change(record.entry(input).or_default(), change);
    }

    pub fn load_rows(&mut self, rows: &Record) {
        for (&input, changes) in rows {
            self.dataflow.load_rows(input, ChangeReader::new(changes));
            self.dataflow.finish_load(input, Version::INITIAL, 0);
        }
    }

    /// Creates and hydrates a view.
    pub fn create_view(&mut self, parameters: &[i64]) -> ViewId {
        let query = &self.application.list_queries()[0];
        let parameters = encode_row(parameters.iter().map(|&value| value.into()));
        let plan = PlanId { fingerprint: query.fingerprint, partition: query.get_partition(&parameters) };
        let view = self.dataflow.create_view(plan, &parameters, &"".into()).unwrap();
        self.run_until_idle();
        view
    }

    pub fn apply_record(&mut self, record: &Record) {
        let previous = Version::new(1, self.position);
        self.position += 1;
        for (&input, changes) in record {
            self.dataflow
                .apply_changes(input, previous, Version::new(1, self.position), ChangeReader::new(changes))
                .unwrap();
        }
        self.run_until_idle();
        self.dataflow.compact(Version::new(1, self.position.saturating_sub(RETAINED_RECORD_COUNT)), usize::MAX);
    }

    fn run_until_idle(&mut self) {
        let frontier = Frontier::after(Version::new(1, self.position));
        let sink = &mut |_, event: ViewEvent<'_>| match event {
            ViewEvent::Changed { .. } => self.delta_count += 1,
            ViewEvent::Hydrated { .. } | ViewEvent::DeltaSlice(_) => {}
            event => panic!("unexpected event {event:?}"),
        };
        while self.dataflow.step(&|_| frontier, usize::MAX, sink) {}
    }
}

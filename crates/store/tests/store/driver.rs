//! Runs a store on a simulated disk, with the layouts of real queries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_data::{
    Change, ChangeReader, Datum, InputId, PartitionId, StreamId, append_change, encode_key, encode_row,
};
use livejoin_dataflow::{
    Dataflow, IndexEntry, Limits, RangeRows, ReadRequest, ReadResponse, StoredIndex, StoredLayout,
};
use livejoin_disk::{FileSystem, MemoryDisk};
use livejoin_progress::Version;
use livejoin_sql::{Application, ApplicationSource};
use livejoin_store::{BaseVersion, Store, StoreConfig, StoreEvent};

const SCHEMA: &str = "CREATE TABLE items (
    id bigint PRIMARY KEY, team_id bigint NOT NULL, list_id bigint NOT NULL, rank bigint NOT NULL, title text NOT NULL);";
const CONFIG: &str = "[partitioning]\ncolumn = \"team_id\"\ncount = 8";
pub const BY_LIST: &str = "SELECT * FROM items WHERE team_id = :team AND list_id = :list";
pub const BY_RANK: &str = "SELECT * FROM items WHERE team_id = :team ORDER BY rank DESC LIMIT 5";
pub const BY_TITLE: &str =
    "SELECT * FROM items WHERE team_id = :team AND list_id = :list AND rank > 3 ORDER BY title LIMIT 5";
pub const IDENTITY: [u8; 16] = [7; 16];

/// The encoded rows of an input, by primary key.
pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

pub struct Item<'a> {
    pub id: i64,
    pub list_id: i64,
    pub rank: i64,
    pub title: &'a str,
}

impl Item<'_> {
    pub fn append_put(&self, changes: &mut Vec<u8>) {
        let row = encode_row([
            self.id.into(),
            1i64.into(),
            self.list_id.into(),
            self.rank.into(),
            Datum::Text(self.title.as_bytes()),
        ]);
        append_change(changes, Change { position: 0, key: &encode_key([self.id.into()]), row: Some(&row) });
    }
}

pub fn append_delete(changes: &mut Vec<u8>, id: i64) {
    append_change(changes, Change { position: 0, key: &encode_key([id.into()]), row: None });
}

/// Returns puts of the items with `ids`, ten to a list.
pub fn encode_items(ids: impl IntoIterator<Item = i64>, title: &str) -> Vec<u8> {
    let mut changes = Vec::new();
    ids.into_iter().for_each(|id| Item { id, list_id: id / 10, rank: id, title }.append_put(&mut changes));
    changes
}

pub fn apply_changes(rows: &mut Rows, changes: &[u8]) {
    for Change { key, row, .. } in ChangeReader::new(changes) {
        match row {
            Some(row) => rows.insert(key.to_vec(), row.to_vec()),
            None => rows.remove(key),
        };
    }
}

fn compile_application(queries: &[&str]) -> Arc<Application> {
    let queries_sql = queries.iter().enumerate().map(|(index, sql)| format!("-- name: q{index}\n{sql};\n")).collect();
    let source = ApplicationSource { schema_sql: SCHEMA.into(), queries_sql, config_toml: Some(CONFIG.into()) };
    Arc::new(Application::compile(&source, None).unwrap())
}

pub fn list_inputs() -> [InputId; 3] {
    let table = compile_application(&[BY_LIST]).get_schema().find_table("items").unwrap().id;
    [0, 1, 2].map(|partition| InputId::Stream(StreamId { table, partition: PartitionId(partition) }))
}

pub fn create_layout(queries: &[&str]) -> StoredLayout {
    create_layout_with_secret(queries, [1; 16])
}

pub fn create_layout_with_secret(queries: &[&str], secret: [u8; 16]) -> StoredLayout {
    Dataflow::new(compile_application(queries), secret, Limits::default()).get_stored_layout(list_inputs()[0])
}

pub fn create_version(position: u64) -> BaseVersion {
    BaseVersion { version: Version::new(1, position), last_change_position: position, proof: None }
}

pub fn compute_entry(index: &StoredIndex, key: &[u8], row: &[u8]) -> Option<IndexEntry> {
    let mut entry = IndexEntry::default();
    index.compute_entry(key, row, &mut entry).then_some(entry)
}

/// Answers `request` by sorting all rows.
pub fn compute_response(rows: &Rows, request: &ReadRequest) -> ReadResponse {
    let entries: BTreeMap<_, _> =
        rows.iter().filter_map(|(key, row)| Some((compute_entry(&request.index, key, row)?, (key, row)))).collect();
    let mut response = ReadResponse::default();
    for (start_index, start) in request.starts.iter().enumerate() {
        let mut entries = entries.range(start..).take_while(|(entry, _)| entry.key == start.key);
        for (_, (key, row)) in entries.by_ref().take(request.row_count) {
            append_change(&mut response.rows, Change { position: 0, key, row: Some(row) });
        }
        response.finish_range(start_index, entries.next().map(|(entry, _)| entry.position.clone()));
    }
    response
}

pub fn list_ranges(response: &ReadResponse) -> Vec<RangeRows<'_>> {
    let mut ranges: Vec<_> = response.iter_ranges().collect();
    ranges.sort_by_key(|range| range.start_index);
    ranges
}

pub struct Driver {
    pub store: Store,
    pub disk: MemoryDisk,
    pub config: StoreConfig,
    pub now: Instant,
    pub input: InputId,
}

impl Driver {
    pub fn new(config: StoreConfig) -> Self {
        let disk = MemoryDisk::default();
        let store = Store::new(Box::new(disk.clone()), config.clone());
        let mut driver = Self { store, disk, config, now: Instant::now(), input: list_inputs()[0] };
        assert_eq!(driver.restart(IDENTITY), []);
        driver
    }

    /// Starts a new store on the present files, and returns the bases that it finds.
    pub fn restart(&mut self, identity: [u8; 16]) -> Vec<(InputId, BaseVersion)> {
        self.disk = self.disk.copy_files();
        self.store = Store::new(Box::new(self.disk.clone()), self.config.clone());
        self.store.open(identity);
        match self.run_jobs().pop() {
            Some(StoreEvent::Opened { bases, .. }) => bases,
            _ => panic!("the store did not open"),
        }
    }

    pub fn run_jobs(&mut self) -> Vec<StoreEvent> {
        let mut events = self.store.poll(self.now);
        while self.disk.get_queued_job_count() > 0 || self.store.get_next_deadline() == Some(self.now) {
            if self.disk.get_queued_job_count() > 0 {
                self.disk.run_job(0);
            }
            events.extend(self.store.poll(self.now));
        }
        events
    }

    /// Polls only at the store's deadlines.
    pub fn run_for(&mut self, duration: Duration) -> Vec<StoreEvent> {
        let end = self.now + duration;
        let mut events = self.run_jobs();
        while let Some(deadline) = self.store.get_next_deadline().filter(|deadline| *deadline <= end) {
            self.now = self.now.max(deadline);
            events.extend(self.run_jobs());
        }
        self.now = end;
        events
    }

    pub fn load_rows(&mut self, layout: &StoredLayout, rows: Vec<u8>) -> Vec<StoreEvent> {
        self.store.start_load(self.input, layout);
        self.store.add_rows(self.input, Bytes::from(rows));
        self.store.finish_load(self.input, create_version(1));
        self.run_jobs()
    }

    pub fn merge_changes(&mut self, changes: Vec<u8>, position: u64) {
        self.store.merge(self.input, vec![changes.into()], create_version(position));
        assert!(matches!(self.run_jobs()[..], [StoreEvent::Merged { .. }]));
    }

    /// Returns a request for the first rows with the same key as the item with `id` in `encode_items`.
    pub fn create_request(&self, index: &StoredIndex, id: i64, row_count: usize) -> ReadRequest {
        let item = encode_items([id], "");
        let Change { key, row, .. } = ChangeReader::new(&item).next().unwrap();
        let key = compute_entry(index, key, row.unwrap()).unwrap().key;
        ReadRequest::new(self.input, index.clone(), IndexEntry { key, position: Vec::new() }, row_count)
    }

    pub fn read_rows(&mut self, request: ReadRequest) -> Vec<u8> {
        self.store.read(request);
        match self.run_jobs().pop() {
            Some(StoreEvent::Read { response, .. }) => response.rows,
            _ => panic!("the read was not answered"),
        }
    }

    pub fn list_run_files(&self) -> Vec<String> {
        self.disk.list_files().unwrap().into_iter().filter(|name| name != "manifest").collect()
    }
}

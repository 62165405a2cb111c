//! A model of the log: the result of every view at every record.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use livejoin_data::{Datum, Routing, Schema, Subscriber};
use livejoin_progress::{TimelineHistory, Version};
use livejoin_protocol::change::{ChangeWriter, RowKey};
use livejoin_protocol::view::{Handle, ResultChange};
use livejoin_sql::{Application, ApplicationSource, JsonObject, Query};
use serde_json::json;

pub const LIST_COUNT: i64 = 8;

const SCHEMA: &str = "
    CREATE TABLE items (id bigint PRIMARY KEY, list_id bigint NOT NULL, title text, rank integer);
    CREATE TABLE members (id bigint PRIMARY KEY, list_id bigint NOT NULL, role text, rank integer);";

pub const QUERIES: &str = r#"
-- name: items
SELECT title AS "ti""tle", rank FROM items WHERE list_id = :list_id ORDER BY rank;
-- name: my_items
SELECT title, rank FROM items WHERE list_id = :jwt_list_id;
-- name: is_member
SELECT 'member' AS role, 2 AS rank FROM members WHERE list_id = :list_id;
-- name: private_items
-- allow: is_member
SELECT title, rank FROM items WHERE list_id = :list_id ORDER BY title;
"#;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Table {
    Items,
    Members,
}

/// A key and the values of the two columns. The model does not evaluate SQL: a list's rows are in the query's order.
pub type Row = (u32, [i64; 2]);

#[derive(Clone)]
pub struct Record {
    pub version: Version,
    pub lists: BTreeMap<(Table, i64), Vec<Row>>,
    pub application: Rc<Application>,
    queries: Rc<str>,
    pub waiting_table: Option<Table>,
    pub timelines: TimelineHistory,
    /// The index of the newest fork or deploy.
    pub context_index: usize,
}

pub struct Log {
    pub tag: u32,
    pub records: Vec<Record>,
}

pub fn compile_application(queries: &str) -> Rc<Application> {
    let config_toml = Some("[partitioning]\ncolumn = \"list_id\"\ncount = 1000".to_owned());
    let source = ApplicationSource { schema_sql: SCHEMA.to_owned(), queries_sql: queries.to_owned(), config_toml };
    Rc::new(Application::compile(&source, None).unwrap())
}

pub fn encode_parameters(query: &Query, list_id: i64) -> Vec<u8> {
    let values: JsonObject = serde_json::from_value(json!({"list_id": list_id})).unwrap();
    let params = if query.parameters[0].claim.is_some() { JsonObject::new() } else { values.clone() };
    query.bind_parameters(&params, &values).unwrap()
}

fn get_table(query_name: &str) -> Table {
    if query_name == "is_member" { Table::Members } else { Table::Items }
}

impl Record {
    pub fn get_rows(&self, query_name: &str, list_id: i64) -> &[Row] {
        self.lists.get(&(get_table(query_name), list_id)).map_or(&[], Vec::as_slice)
    }

    pub fn is_waiting(&self, query_name: &str) -> bool {
        self.waiting_table == Some(get_table(query_name))
    }
}

impl Log {
    pub fn new(tag: u32) -> Self {
        let record = Record {
            version: Version::INITIAL,
            lists: BTreeMap::new(),
            application: compile_application(QUERIES),
            queries: QUERIES.into(),
            waiting_table: None,
            timelines: TimelineHistory::default(),
            context_index: 0,
        };
        Self { tag, records: vec![record] }
    }

    pub fn get_head(&self) -> &Record {
        self.records.last().unwrap()
    }

    pub fn find_record(&self, version: Version) -> &Record {
        &self.records[self.records.partition_point(|record| record.version <= version) - 1]
    }

    /// Positions are not dense, so a version that is not the end of a record is detected.
    pub fn append_record(&mut self, edit_record: impl FnOnce(&mut Record)) -> Version {
        let mut record = self.get_head().clone();
        record.version.position += 10;
        edit_record(&mut record);
        self.records.push(record);
        self.get_head().version
    }

    pub fn deploy_queries(&mut self, queries: &str) -> Version {
        self.deploy_application(queries.to_owned(), self.get_head().waiting_table)
    }

    /// Deploys the same queries with all the routings that they require.
    pub fn complete_routings(&mut self) -> Version {
        let (application, context_index) = (self.get_head().application.clone(), self.records.len());
        let mut schema = Schema::clone(application.get_schema());
        for (route, columns) in application.list_required_routings() {
            let (id, complete_columns) = (schema.next_table_id, columns.clone());
            schema.routings.push(Routing {
                id,
                route,
                columns,
                complete_columns,
                complete_position: 0,
                earlier_positions: Default::default(),
            });
            schema.next_table_id.0 += 1;
        }
        assert!(!schema.routings.is_empty());
        self.append_record(|record| {
            record.application = Rc::new(application.replace_schema(schema));
            record.context_index = context_index;
        })
    }

    /// Deploys the same queries with a role for row level security.
    pub fn add_subscriber_role(&mut self) -> Version {
        let (application, context_index) = (self.get_head().application.clone(), self.records.len());
        let mut schema = Schema::clone(application.get_schema());
        let subscriber = Subscriber { role: "authenticated".to_owned(), setting_claims: BTreeMap::new() };
        std::sync::Arc::make_mut(&mut schema.definitions).subscriber = Some(subscriber);
        self.append_record(|record| {
            record.application = Rc::new(application.replace_schema(schema));
            record.context_index = context_index;
        })
    }

    pub fn set_waiting_table(&mut self, table: Option<Table>) -> Version {
        self.deploy_application(self.get_head().queries.to_string(), table)
    }

    fn deploy_application(&mut self, queries: String, waiting_table: Option<Table>) -> Version {
        let context_index = self.records.len();
        let mut schema = Schema::clone(compile_application(&queries).get_schema());
        if let Some(table) = waiting_table {
            schema.tables[table as usize].wait_reason = Some("it is being copied again".to_owned());
        }
        let application = Rc::new(Application::compile_queries(schema, &queries).unwrap());
        self.append_record(|record| {
            record.application = application;
            record.queries = queries.into();
            record.waiting_table = waiting_table;
            record.context_index = context_index;
        })
    }

    pub fn rewind_to(&mut self, position: u64) -> Version {
        let (timelines, context_index) = (&self.get_head().timelines, self.records.len());
        let is_kept = |record: &&Record| record.version.position <= position && !timelines.is_discarded(record.version);
        let lists = self.records.iter().rfind(is_kept).unwrap().lists.clone();
        self.append_record(|record| {
            record.version = Version::new(record.version.timeline + 1, position);
            record.timelines.add_fork(record.version);
            (record.lists, record.context_index) = (lists, context_index);
        })
    }

    pub fn compute_handle(&self, query: &Query, list_id: i64, rows: &[Row]) -> Handle {
        let mut hasher = DefaultHasher::new();
        (query.fingerprint, list_id, rows).hash(&mut hasher);
        Handle { log_tag: self.tag, query_tag: query.fingerprint as u32, checksum: hasher.finish() }
    }

    /// Marks every row as moved whose old index is below that of an earlier row.
    pub fn encode_change(&self, query: &Query, list_id: i64, old_rows: &[Row], new_rows: &[Row]) -> ResultChange {
        let mut writer = ChangeWriter::default();
        let mut last_unmoved_index = None;
        for ((key, values), new_index) in new_rows.iter().zip(0..) {
            let Some(old_index) = old_rows.iter().position(|(old_key, _)| old_key == key) else {
                writer.append_insert(&encode_key(*key), new_index, 2, values.map(Datum::Integer).into_iter());
                continue;
            };
            let changed = (0..2).filter(|&column| old_rows[old_index].1[column] != values[column]);
            let columns = changed.map(|column| (column, Datum::Integer(values[column])));
            writer.append_update(&encode_key(*key), old_index as u32, columns);
            if Some(old_index) > last_unmoved_index {
                last_unmoved_index = Some(old_index);
            } else {
                writer.append_move(&encode_key(*key), old_index as u32, new_index);
            }
        }
        let deleted_rows = old_rows.iter().zip(0..).filter(|(old, _)| new_rows.iter().all(|new| new.0 != old.0));
        deleted_rows.for_each(|((key, _), old_index)| writer.append_delete(&encode_key(*key), old_index));
        ResultChange {
            handle: self.compute_handle(query, list_id, new_rows),
            row_count: new_rows.len() as u32,
            body: writer.finish_body(),
        }
    }
}

/// Returns the key whose text is `k` and `number`, after the underscores that `shorten_keys` removes.
fn encode_key(number: u32) -> RowKey {
    URL_SAFE_NO_PAD.decode(format!("{:_>16}", format!("k{number}"))).unwrap().try_into().unwrap()
}

pub fn shorten_keys(message: &str) -> String {
    let shorten_key = |text: &'_ str| match text.trim_start_matches('_') {
        key if text.len() == 16 && key.starts_with('k') => key.to_owned(),
        _ => text.to_owned(),
    };
    message.split('"').map(shorten_key).collect::<Vec<_>>().join("\"")
}

//! A model of the log: the result of every view at every record.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use livejoin_data::{Routing, Schema};
use livejoin_progress::{TimelineHistory, Version};
use livejoin_protocol::change::{ChangeWriter, ColumnNames};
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
            schema.routings.push(Routing { id, route, columns, complete_columns, complete_position: 0 });
            schema.next_table_id.0 += 1;
        }
        assert!(!schema.routings.is_empty());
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
        let column_names = ColumnNames::new(query.columns.iter().map(|column| &*column.name));
        let append_json = |output: &mut Vec<u8>, value| serde_json::to_writer(output, &value).unwrap();
        let mut writer = ChangeWriter::default();
        let mut unmoved_indexes = BTreeSet::new();
        for (new_index, (key, values)) in new_rows.iter().enumerate() {
            let old_index = old_rows.iter().position(|(old_key, _)| old_key == key);
            let key = format!("k{key}").into_bytes();
            match old_index.map(|index| old_rows[index].1) {
                None => writer.append_insert(&key, values.iter().copied(), append_json),
                Some(old_values) if old_values == *values => {}
                Some(old_values) => {
                    let changed = (0..2).filter(|&column| old_values[column] != values[column]);
                    let columns = changed.map(|column| (column, values[column]));
                    writer.append_update(&key, columns, &column_names, append_json);
                }
            }
            match old_index.filter(|index| Some(index) > unmoved_indexes.last()) {
                Some(index) => drop(unmoved_indexes.insert(index)),
                None if query.is_ordered() => writer.append_index(&key, new_index as u32),
                None => {}
            }
        }
        let is_removed = |index: &usize| query.is_ordered() && !unmoved_indexes.contains(index);
        let removed_indexes: Vec<u32> = (0..old_rows.len()).filter(is_removed).map(|index| index as u32).collect();
        let deleted_rows = old_rows.iter().filter(|(key, _)| new_rows.iter().all(|(new_key, _)| new_key != key));
        deleted_rows.for_each(|(key, _)| writer.append_delete(format!("k{key}").as_bytes()));
        ResultChange {
            handle: self.compute_handle(query, list_id, new_rows),
            row_count: new_rows.len() as u32,
            body: writer.finish_body(&removed_indexes),
        }
    }
}

//! A model of the log: the result of every view at every record.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use livejoin_progress::{TimelineHistory, Version};
use livejoin_protocol::view::{Handle, ResultChange};
use livejoin_sql::{Application, ApplicationSource, Query};
use serde_json::{Map, Value, json};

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
SELECT role, rank FROM members WHERE list_id = :list_id;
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
    let values = json!({"list_id": list_id}).as_object().unwrap().clone();
    let params = if query.name == "my_items" { Map::new() } else { values.clone() };
    query.bind_parameters(&params, &values).unwrap()
}

impl Record {
    pub fn get_rows(&self, query_name: &str, list_id: i64) -> &[Row] {
        let table = if query_name == "is_member" { Table::Members } else { Table::Items };
        self.lists.get(&(table, list_id)).map_or(&[], Vec::as_slice)
    }
}

impl Log {
    pub fn new(tag: u32) -> Self {
        let record = Record {
            version: Version::INITIAL,
            lists: BTreeMap::new(),
            application: compile_application(QUERIES),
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
        let context_index = self.records.len();
        let application = compile_application(queries);
        self.append_record(|record| (record.application, record.context_index) = (application, context_index))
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
        let (mut inserts, mut updates, mut indexes) = (Map::new(), Map::new(), Map::new());
        let mut unmoved_indexes = BTreeSet::new();
        for (new_index, (key, values)) in new_rows.iter().enumerate() {
            let old_index = old_rows.iter().position(|(old_key, _)| old_key == key);
            match old_index.map(|index| old_rows[index].1) {
                None => drop(inserts.insert(format!("k{key}"), json!(values))),
                Some(old_values) if old_values == *values => {}
                Some(old_values) => {
                    let changed = (0..2).filter(|&column| old_values[column] != values[column]);
                    let columns = changed.map(|column| (query.columns[column].name.clone(), json!(values[column])));
                    updates.insert(format!("k{key}"), Value::Object(columns.collect()));
                }
            }
            match old_index.filter(|index| Some(index) > unmoved_indexes.last()) {
                Some(index) => drop(unmoved_indexes.insert(index)),
                None => drop(indexes.insert(format!("k{key}"), json!(new_index))),
            }
        }
        let mut removed_indexes: Vec<u32> =
            (0..old_rows.len()).filter(|index| !unmoved_indexes.contains(index)).map(|index| index as u32).collect();
        if !query.is_ordered() {
            (indexes, removed_indexes) = Default::default();
        }
        let deleted_rows = old_rows.iter().filter(|(key, _)| new_rows.iter().all(|(new_key, _)| new_key != key));
        let deletes: Vec<String> = deleted_rows.map(|(key, _)| format!("k{key}")).collect();
        let members = [
            ("insert", json!(inserts)),
            ("update", json!(updates)),
            ("delete", json!(deletes)),
            ("index", json!(indexes)),
        ];
        let members = members.into_iter().filter(|(_, value)| value.to_string().len() > 2);
        ResultChange {
            handle: self.compute_handle(query, list_id, new_rows),
            row_count: new_rows.len() as u32,
            members: members.map(|(name, value)| format!(",\"{name}\":{value}")).collect::<String>().into(),
            removed_indexes,
        }
    }
}

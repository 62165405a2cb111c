//! A model of the upstream database and its log. Record `n` ends at position `10 * n`.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use livejoin_data::{
    Bump, CLOCK_KEY, CLOCK_STREAM, CLOCK_TABLE, Change, Datum, InputId, Row, Schema, StreamId, TableId,
    build_unreadable, encode_clock_row, encode_key, encode_row, parse_text,
};
use livejoin_progress::Version;

pub fn get_record_version(record: usize) -> Version {
    Version::new(1, 10 * record as u64)
}

pub fn get_record_number(version: Version) -> usize {
    assert_eq!(version.position % 10, 0, "version {version} is not the end of a record");
    version.position as usize / 10
}

type Bytes = Rc<[u8]>;

#[derive(Clone, Default)]
pub struct Snapshot {
    rows: BTreeMap<(TableId, Bytes), Bytes>,
    pub initial_time_us: Option<i64>,
}

impl Snapshot {
    pub fn iter_rows(&self, table: TableId) -> impl Iterator<Item = Row<'_>> {
        self.rows.iter().filter(move |((row_table, _), _)| *row_table == table).map(|(_, row)| Row::new(row))
    }
}

struct Write {
    position: u64,
    stream: StreamId,
    key: Bytes,
    row: Option<Bytes>,
}

pub struct Database {
    pub schema: Arc<Schema>,
    /// By record. Record 0 is the empty database.
    pub snapshots: Vec<Snapshot>,
    /// Whether each statement of a record is a commit with a position of its own.
    pub has_commit_per_statement: bool,
    writes: Vec<Vec<Write>>,
}

fn is_part_of(stream: StreamId, input: InputId) -> bool {
    input == InputId::Stream(stream) || input == InputId::Table(stream.table)
}

impl Database {
    pub fn new(schema: Arc<Schema>) -> Self {
        Self { schema, snapshots: vec![Snapshot::default()], has_commit_per_statement: false, writes: vec![Vec::new()] }
    }

    pub fn get_newest_record(&self) -> usize {
        self.snapshots.len() - 1
    }

    /// Appends one record. Its statements, separated by `;`, are `put TABLE VALUE...` and `delete TABLE KEY...`.
    /// Missing trailing values are NULL, and `?` is an unreadable value.
    /// `tick SECONDS` sets the clock to that Unix time, and `tick NULL` deletes its row.
    pub fn commit(&mut self, statements: &str) {
        let (mut snapshot, mut writes) = (self.snapshots[self.get_newest_record()].clone(), Vec::new());
        let [start, end] = [0, 1].map(|offset| get_record_version(self.get_newest_record() + offset).position);
        for (statement, position) in statements.split_terminator(';').zip(start + 1..) {
            let position = if self.has_commit_per_statement { position.min(end) } else { end };
            let words: Vec<_> = statement.split_whitespace().collect();
            if let ["tick", seconds] = words[..] {
                let row: Option<Bytes> = seconds.parse().ok().map(|it: i64| encode_clock_row(it * 1_000_000).into());
                snapshot.rows.remove(&(CLOCK_TABLE, CLOCK_KEY.into()));
                snapshot.rows.extend(row.clone().map(|row| ((CLOCK_TABLE, CLOCK_KEY.into()), row)));
                writes.push(Write { position, stream: CLOCK_STREAM, key: CLOCK_KEY.into(), row });
                continue;
            }
            let table = self.schema.find_table(words[1]).expect("the table exists");
            let (is_put, arena) = (words[0] == "put", Bump::new());
            let columns = if is_put { (0..table.columns.len()).collect() } else { table.primary_key.clone() };
            let values = columns.iter().zip(&words[2..]).map(|(&column, &word)| match word {
                "NULL" | "?" => Datum::Null,
                _ => parse_text(word, &table.columns[column].data_type, &arena).unwrap(),
            });
            let encode_value = |(value, &word)| match word {
                "?" => build_unreadable("too large", 0, &arena).as_bytes().to_vec(),
                _ => encode_row([value]),
            };
            let row: Option<Bytes> = is_put.then(|| values.clone().zip(&words[2..]).flat_map(encode_value).collect());
            let key: Bytes = match &row {
                Some(row) => encode_key(table.primary_key.iter().map(|&column| Row::new(row).get(column))).into(),
                None => encode_key(values).into(),
            };
            let get_stream = |row: &Bytes| self.schema.get_stream(table, Row::new(row));
            let old_stream = snapshot.rows.remove(&(table.id, key.clone())).as_ref().map(get_stream);
            let new_stream = row.as_ref().map(get_stream);
            let deleted_stream = old_stream.filter(|_| old_stream != new_stream);
            writes.extend(deleted_stream.map(|stream| Write { position, stream, key: key.clone(), row: None }));
            writes.extend(new_stream.map(|stream| Write { position, stream, key: key.clone(), row: row.clone() }));
            snapshot.rows.extend(row.map(|row| ((table.id, key), row)));
        }
        self.snapshots.push(snapshot);
        self.writes.push(writes);
    }

    pub fn list_changes(&self, record: usize, input: InputId) -> Vec<Change<'_>> {
        let writes = self.writes[record].iter().filter(|write| is_part_of(write.stream, input));
        writes.map(|write| Change { position: write.position, key: &write.key, row: write.row.as_deref() }).collect()
    }
}

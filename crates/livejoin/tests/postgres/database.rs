//! A PostgreSQL server at a fixed address, and the end LSNs of its commits as its own WAL records them.

use std::collections::BTreeMap;

use livejoin_runtime::ReservedPort;
use livejoin_test_postgres::postgres::{Client, NoTls};
use livejoin_test_postgres::{TestPostgres, query_text_rows};
use serde_json::Value;

use crate::recorder::{Rows, convert_rows};

const SETTINGS: [(&str, &str); 3] = [("wal_level", "logical"), ("wal_keep_size", "1GB"), ("shared_buffers", "32MB")];

/// Forces a reload that creates a slot. A running source may take the slot again before it is dropped.
pub const DROP_SLOT_SQL: &str = "DO $$ BEGIN LOOP BEGIN
    PERFORM pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = 'livejoin';
    PERFORM pg_sleep(0.005), pg_drop_replication_slot('livejoin');
    EXIT;
    EXCEPTION WHEN object_in_use THEN END; END LOOP; END $$";

pub struct Database {
    pub server: TestPostgres,
    /// Stays the same when another server takes over.
    pub port: ReservedPort,
}

impl Database {
    pub fn start(schema_sql: &str) -> Self {
        let (mut server, port) = (TestPostgres::start_with_settings(&SETTINGS), ReservedPort::reserve(0).unwrap());
        server
            .connect()
            .batch_execute(&format!("CREATE EXTENSION pg_walinspect SCHEMA pg_catalog; {schema_sql}"))
            .unwrap();
        server.stop("fast");
        server.resume_on_port(port.get_address().port());
        Self { server, port }
    }

    /// Commits `sql` with a new replication origin, whose time is `now()` plus the interval `clock_offset`.
    pub fn commit_with_origin(&self, clock_offset: &str, sql: &str) {
        self.execute("SELECT pg_replication_origin_create('publisher')");
        self.execute(&format!(
            "SELECT pg_replication_origin_session_setup('publisher');
            SELECT pg_replication_origin_xact_setup('0/1', now() + interval '{clock_offset}'); {sql}"
        ));
    }

    pub fn execute(&self, sql: &str) {
        self.server.connect().batch_execute(sql).unwrap();
    }
}

pub fn try_connect(url: &str) -> Option<Client> {
    Client::connect(url, NoTls).ok()
}

pub fn query_text(client: &mut Client, sql: &str) -> String {
    query_text_rows(client, sql).unwrap().pop().unwrap().remove(0).unwrap()
}

pub fn query_integer(client: &mut Client, sql: &str) -> u64 {
    query_text(client, sql).parse().unwrap()
}

pub fn query_flush_lsn(client: &mut Client) -> u64 {
    query_integer(client, "SELECT pg_current_wal_flush_lsn() - '0/0'")
}

/// Returns PostgreSQL's own result of `sql`.
pub fn query_rows(client: &mut Client, sql: &str) -> Rows {
    let row_sql = "SELECT json_agg(value) FROM json_each(to_json(result))";
    let json = query_text(client, &format!("SELECT coalesce(json_agg(({row_sql})), '[]') FROM ({sql}) result"));
    convert_rows(serde_json::from_str::<Vec<Vec<Value>>>(&json).unwrap().iter().map(Vec::as_slice))
}

/// Returns the end LSN of each transaction that committed after `start_lsn`, by its 32-bit id.
pub fn read_commit_lsns(client: &mut Client, start_lsn: u64) -> BTreeMap<u32, u64> {
    // In PostgreSQL 15, `end_lsn` is the record's last byte, and in later versions the one after it.
    let sql = format!(
        "SELECT xid, (end_lsn - '0/0' + 7)::bigint / 8 * 8
         FROM pg_get_wal_records_info('0/0'::pg_lsn + {start_lsn}, pg_current_wal_flush_lsn())
         WHERE record_type = 'COMMIT'"
    );
    let parse_row = |row: Vec<Option<String>>| {
        (row[0].as_ref().unwrap().parse().unwrap(), row[1].as_ref().unwrap().parse().unwrap())
    };
    query_text_rows(client, &sql).unwrap().into_iter().map(parse_row).collect()
}

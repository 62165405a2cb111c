//! The time that `now()` returns, as the only row of a hidden table.
//!
//! The writer changes the row in ordinary commits. So the time is a function of the version, and resumes, rewinds, restarts
//! and backups treat it like any other row.

use std::sync::LazyLock;

use crate::{Column, DataType, Datum, InputId, PartitionId, Row, StreamId, Table, TableId, encode_row};

/// No schema lists it. It is part of the log's format.
pub const CLOCK_TABLE: TableId = TableId(u32::MAX);

pub const CLOCK_STREAM: StreamId = StreamId { table: CLOCK_TABLE, partition: PartitionId(0) };

pub const CLOCK_INPUT: InputId = InputId::Table(CLOCK_TABLE);

/// The key encoding of `true`.
pub const CLOCK_KEY: &[u8] = &[crate::row::TRUE];

pub fn get_clock_table() -> &'static Table {
    static TABLE: LazyLock<Table> = LazyLock::new(|| Table {
        id: CLOCK_TABLE,
        name: "now()".to_owned(),
        columns: vec![Column::new("time", DataType::TimestampTz(None))],
        primary_key: Vec::new(),
        partition_column: None,
        wait_reason: None,
        original_id: None,
        equal_copies: Vec::new(),
        has_unreadable_values: false,
        unreadable_columns: Vec::new(),
    });
    &TABLE
}

pub fn encode_clock_row(unix_time_us: i64) -> Vec<u8> {
    encode_row([Datum::TimestampTz(unix_time_us)])
}

/// Returns the Unix time in microseconds.
pub fn decode_clock_row(row: Row<'_>) -> Option<i64> {
    if let Datum::TimestampTz(unix_time_us) = row.get(0) { Some(unix_time_us) } else { None }
}

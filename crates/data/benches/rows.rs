//! The cost of the innermost row operations, beside the layouts that the tagged encoding was chosen over.
//!
//! Run with `cargo bench -p livejoin-data`. Prints the minimum and the median of many short passes, per row. The rows
//! fit in the L2 cache, so the figures exclude memory latency.

use std::hint::black_box;
use std::time::Instant;

use livejoin_data::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const ROW_COUNT: usize = 4000;
const PASS_COUNT: usize = 501;
const COLUMN_COUNT: usize = 8;
const TITLE_INDEX: usize = 4;
const STATUS_INDEX: usize = 5;
const LAST_INDEX: usize = COLUMN_COUNT - 1;

/// An issue: id, team, project, optional assignee, title, status, priority and modification time.
fn generate_row(random: &mut StdRng) -> Vec<u8> {
    let title = "Crash when saving a large project with unsaved attachments open";
    encode_row([
        random.random_range(1..30_000_000_i64).into(),
        random.random_range(1..10_000_i64).into(),
        random.random_range(1..100_000_i64).into(),
        random.random_bool(0.75).then(|| random.random_range(1..1_000_000_i64)).into(),
        title[..random.random_range(20..60)].into(),
        ["open", "started", "done"][random.random_range(0..3)].into(),
        random.random_range(0..5_i64).into(),
        Datum::TimestampTz(random.random_range(0..1 << 51)),
    ])
}

/// The alternative with random access: a 16-bit offset per column, then the values.
fn add_offset_table(row: Row<'_>) -> Vec<u8> {
    let offsets = (0..COLUMN_COUNT).map(|index| (2 * COLUMN_COUNT + row.split_at(index).0.as_bytes().len()) as u16);
    offsets.flat_map(u16::to_le_bytes).chain(row.as_bytes().iter().copied()).collect()
}

fn read_with_offset_table(bytes: &[u8], index: usize) -> Datum<'_> {
    Row::new(&bytes[usize::from(u16::from_le_bytes([bytes[2 * index], bytes[2 * index + 1]]))..]).get(0)
}

fn measure_operation<T>(name: &str, inputs: &[T], mut operation: impl FnMut(&T, &mut Vec<u8>)) {
    let mut output = Vec::new();
    let mut nanoseconds = [0.0; PASS_COUNT].map(|_| {
        let start = Instant::now();
        for input in inputs {
            output.clear();
            operation(black_box(input), &mut output);
            black_box(&output);
        }
        start.elapsed().as_nanos() as f64 / ROW_COUNT as f64
    });
    nanoseconds.sort_by(f64::total_cmp);
    println!("{name:<42}{:>7.1} ns, median {:>6.1} ns", nanoseconds[0], nanoseconds[PASS_COUNT / 2]);
}

fn measure_encodings(rows: &[Row<'_>]) {
    let offset_rows: Vec<Vec<u8>> = rows.iter().copied().map(add_offset_table).collect();
    let mean_bytes = rows.iter().map(|row| row.as_bytes().len()).sum::<usize>() / ROW_COUNT;
    println!("bytes per row: {mean_bytes}, with offset table: {}", mean_bytes + 2 * COLUMN_COUNT);
    measure_operation("read first column", rows, |row, _| _ = black_box(row.get(0)));
    measure_operation("read last column", rows, |row, _| _ = black_box(row.get(black_box(LAST_INDEX))));
    measure_operation("read last column, offset table", &offset_rows, |bytes, _| {
        black_box(read_with_offset_table(bytes, black_box(LAST_INDEX)));
    });
    measure_operation("read title", rows, |row, _| _ = black_box(row.get(TITLE_INDEX)));
    measure_operation("read title, UTF-8 validated", rows, |row, _| _ = black_box(row.get(TITLE_INDEX).as_str()));
    measure_operation("decode all columns", rows, |row, _| row.iter().for_each(|datum| _ = black_box(datum)));
    measure_operation("copy all columns as bytes", rows, |row, output| {
        row.iter_encoded().for_each(|value| output.extend_from_slice(value.as_bytes()));
    });
    measure_operation("copy all columns by decoding", rows, |row, output| {
        row.iter().for_each(|datum| append_datum(output, datum))
    });
    measure_operation("key of one column", rows, |row, output| row.get_encoded(2).append_key(output));
    measure_operation("sort key of one column", rows, |row, output| {
        append_sort_key(output, row.get(0), &DataType::BigInt, SortOrder::DESCENDING);
    });
    measure_operation("JSON of all columns", rows, |row, output| append_json_row(output, *row));
    measure_operation("validate", rows, |row, _| _ = black_box(Row::validate(row.as_bytes())));
}

fn measure_predicates(rows: &[Row<'_>]) -> Result<(), TypeError> {
    let create_test = |operator, index, data_type, literal| {
        resolve_operator(operator, vec![Expr::new_column(index, data_type), Expr::new_string(literal)])
    };
    let conjunction =
        vec![create_test(">", 1, DataType::BigInt, "0")?, create_test("<>", STATUS_INDEX, DataType::Text, "done")?];
    let arena = Bump::new();
    for predicate in [Expr::new_and(conjunction), create_test("~~*", TITLE_INDEX, DataType::Text, "%Attach%")?] {
        let name = predicate.map_columns(&mut |index| format!("c{index}")).to_string();
        measure_operation(&name, rows, |row, _| {
            _ = black_box(predicate.evaluate_predicate(&|&index| row.get(index), &arena))
        });
    }
    Ok(())
}

fn main() -> Result<(), TypeError> {
    let mut random = StdRng::seed_from_u64(1);
    let encoded_rows: Vec<Vec<u8>> = (0..ROW_COUNT).map(|_| generate_row(&mut random)).collect();
    let rows: Vec<Row<'_>> = encoded_rows.iter().map(|bytes| Row::new(bytes)).collect();
    measure_encodings(&rows);
    measure_predicates(&rows)
}

use rand::prelude::*;
use serde_json::json;

use super::*;

const STRINGS: [&str; 5] = ["", "open", "a \"quoted\"\n\u{1}word", "\u{feff}看板 🚀", "done"];

type Row = (RowKey, [Value<'static>; 2]);

fn create_change(body: ChangeBody) -> ResultChange {
    ResultChange { handle: Handle { log_tag: 0, query_tag: 0, checksum: 0 }, row_count: 0, body }
}

fn generate_value(random: &mut StdRng) -> Value<'static> {
    match random.random_range(0..6) {
        0 => Value::Null,
        1 => Value::Integer(*[0, 31, 32, Value::INTEGER_MAX].choose(random).unwrap()),
        2 => Value::Json(b"{\"a\": [1.50]}"),
        _ => Value::String(STRINGS.choose(random).unwrap().as_bytes()),
    }
}

/// Keys are few, so rows are often deleted and inserted again.
fn generate_next_rows(random: &mut StdRng, old_rows: &[Row]) -> Vec<Row> {
    let mut rows = old_rows.to_vec();
    for _ in 0..random.random_range(1..6) {
        let key = [random.random_range(0..24); 12];
        let row = (key, [generate_value(random), generate_value(random)]);
        match (rows.iter().position(|row| row.0 == key), random.random_range(0..3)) {
            (None, _) => rows.insert(random.random_range(..=rows.len()), row),
            (Some(index), 0) => drop(rows.remove(index)),
            (Some(index), 1) => rows[index] = row,
            (Some(index), _) => {
                let row = rows.remove(index);
                rows.insert(random.random_range(..=rows.len()), row);
            }
        }
    }
    rows
}

fn encode_difference(writer: &mut ChangeWriter, old_rows: &[Row], new_rows: &[Row]) -> ResultChange {
    let mut last_unmoved_index = None;
    for ((key, values), new_index) in new_rows.iter().zip(0..) {
        let Some(old_index) = old_rows.iter().position(|row| row.0 == *key) else {
            writer.append_insert(key, new_index, values.len(), values.iter().copied());
            continue;
        };
        let columns = values.iter().copied().enumerate();
        writer.append_update(key, old_index as u32, columns.filter(|(i, value)| old_rows[old_index].1[*i] != *value));
        if Some(old_index) > last_unmoved_index {
            last_unmoved_index = Some(old_index);
        } else {
            writer.append_move(key, old_index as u32, new_index);
        }
    }
    let deleted_rows = old_rows.iter().zip(0..).filter(|(old, _)| new_rows.iter().all(|new| new.0 != old.0));
    deleted_rows.for_each(|(row, old_index)| writer.append_delete(&row.0, old_index));
    create_change(writer.finish_body())
}

fn check_change(change: &ResultChange, old_rows: &[Row], expected_rows: &[Row]) {
    let arena = Bump::new();
    let mut rows: Vec<(RowKey, [Value<'_>; 2])> = old_rows.to_vec();
    let (mut removed_keys, mut inserted_rows, mut moves) = (Vec::new(), Vec::new(), Vec::new());
    let outcome = change.body.visit_operations(&arena, |key, operation| {
        let check_index = |index: u32| assert_eq!(old_rows[index as usize].0, *key);
        match operation {
            Operation::Insert { new_index, values, .. } => {
                inserted_rows.push((new_index, (*key, values.try_into().unwrap())));
            }
            Operation::Update { old_index, column_indexes, values } => {
                check_index(old_index);
                column_indexes.iter().zip(values).for_each(|(&i, &value)| rows[old_index as usize].1[i] = value);
            }
            Operation::Delete { old_index } => {
                check_index(old_index);
                removed_keys.push(*key);
            }
            Operation::Move { old_index, new_index } => {
                check_index(old_index);
                removed_keys.push(*key);
                moves.push((old_index, new_index));
            }
        }
        Ok(())
    });
    assert_eq!(outcome, Ok(()));
    inserted_rows.extend(moves.iter().map(|&(old_index, new_index)| (new_index, rows[old_index as usize])));
    inserted_rows.sort_by_key(|row| row.0);
    rows.retain(|row| !removed_keys.contains(&row.0));
    inserted_rows.into_iter().for_each(|(index, row)| rows.insert(index as usize, row));
    assert_eq!(rows, expected_rows);
}

#[test]
fn merge_changes_in_any_grouping_into_their_composition() {
    let writer = &mut ChangeWriter::default();
    for seed in 0..500 {
        let random = &mut StdRng::seed_from_u64(seed);
        let results = std::iter::successors(Some(Vec::new()), |rows| Some(generate_next_rows(random, rows)));
        let results: Vec<_> = results.take(30).collect();
        // Each change, with the index of the result that it starts from.
        let mut changes: Vec<_> =
            (0..29).map(|i| (i, encode_difference(writer, &results[i], &results[i + 1]))).collect();
        while changes.len() > 1 {
            let start = random.random_range(..changes.len() - 1);
            let end = changes.len().min(start + random.random_range(1..6));
            let merged = create_change(merge_changes(changes[start..end].iter().map(|it| &it.1)).unwrap());
            let (old_index, new_index) = (changes[start].0, changes.get(end).map_or(29, |it| it.0));
            check_change(&merged, &results[old_index], &results[new_index]);
            changes.splice(start..end, [(old_index, merged)]);
        }
    }
}

#[test]
fn write_the_json_members_of_a_change() {
    let mut writer = ChangeWriter::default();
    let values = [Value::Integer(1), Value::String(b"\"a\"")];
    writer.append_insert(&[0; 12], 1000, values.len(), values.into_iter());
    writer.append_delete(&[1; 12], 3);
    writer.append_update(&[2; 12], 4, [(1, Value::Json(b"1.50")), (0, Value::Null)].into_iter());
    writer.append_move(&[2; 12], 4, 0);
    let (body, column_names) = (writer.finish_body(), ColumnNames::new(["id", "a \"b\""].into_iter()));
    let rows = r#","insert":{"AAAAAAAAAAAAAAAA":[1,"\"a\""]},"update":{"AgICAgICAgICAgIC":{"a \"b\"":1.50,"id":null}},"delete":["AQEBAQEBAQEBAQEB"]"#;
    for (is_ordered, indexes) in [(true, r#","index":{"AgICAgICAgICAgIC":0,"AAAAAAAAAAAAAAAA":1000}"#), (false, "")] {
        let mut json = Vec::new();
        JsonWriter::default().append_members(&mut json, &body, &column_names, is_ordered).unwrap();
        assert_eq!(String::from_utf8(json).unwrap(), format!("{rows}{indexes}"));
    }
    assert!(writer.finish_body().is_empty());
}

#[test]
fn keep_every_value_of_a_result_with_several_compressed_blocks() {
    let mut writer = ChangeWriter::default();
    let integers = [-1, Value::INTEGER_MAX as i64, Value::INTEGER_MAX as i64 + 1, i64::MAX];
    let mut expected_rows = Vec::new();
    for index in 0..20_000_u32 {
        let (title, integer) = (format!("The title of issue {index}"), integers[index as usize % 4]);
        let status = STRINGS[index as usize % 5];
        let values = [title.as_str().into(), status.into(), livejoin_data::Datum::Integer(integer)];
        writer.append_insert(u128::from(index).to_le_bytes().first_chunk().unwrap(), index, 3, values.into_iter());
        let integer = if integer == i64::MAX { json!(integer.to_string()) } else { json!(integer) };
        expected_rows.push(json!([title, status, integer]));
    }
    let (change, mut json) = (create_change(writer.finish_body()), Vec::new());
    append_json_rows(&mut json, [&change].into_iter()).unwrap();
    assert!(serde_json::from_slice::<Vec<serde_json::Value>>(&json).unwrap() == expected_rows);
    assert!(change.body.get_size_bytes() < json.len() / 2);
    assert!(change.body.get_expanded_bytes() > json.len());
}

/// The titles have no repetitions, so only a Huffman code shortens them.
#[test]
fn shorten_text_and_keep_its_values_with_each_compression() {
    let random = &mut StdRng::seed_from_u64(0);
    let titles = Vec::from_iter((0..80).map(|_| String::from_iter((0..100).map(|_| random.random_range('a'..='p')))));
    let [plain_bytes, fast_bytes, default_bytes] =
        [Compression::None, Compression::Fast, Compression::Default].map(|compression| {
            let mut writer = ChangeWriter::default();
            for (index, title) in (0..).zip(&titles) {
                writer.append_insert(&[index; 12], index.into(), 1, [Value::String(title.as_bytes())].into_iter());
            }
            let (change, mut json) = (create_change(writer.finish_body_with(compression)), Vec::new());
            append_json_rows(&mut json, [&change].into_iter()).unwrap();
            assert_eq!(serde_json::from_slice::<Vec<Vec<String>>>(&json).unwrap().concat(), titles);
            change.body.get_size_bytes()
        });
    assert!(fast_bytes.max(default_bytes) < plain_bytes * 2 / 3, "{plain_bytes}, {fast_bytes}, {default_bytes}");
}

#[test]
fn decode_a_mutated_change_without_a_panic() {
    let (random, writer) = (&mut StdRng::seed_from_u64(0), &mut ChangeWriter::default());
    let column_names = ColumnNames::new(["a", "b"].into_iter());
    let (mut rows, mut error_count) = (Vec::new(), 0);
    for _ in 0..5_000 {
        let next_rows = generate_next_rows(random, &rows);
        let mut changes = [encode_difference(writer, &[], &rows), encode_difference(writer, &rows, &next_rows)];
        changes.choose_mut(random).unwrap().body.wrap_buffer(|bytes| {
            let mut bytes = bytes.to_vec();
            bytes.choose_mut(random).into_iter().for_each(|byte| *byte = random.random());
            bytes.truncate(random.random_range(..=8 * bytes.len()));
            bytes.into()
        });
        _ = JsonWriter::default().append_members(&mut Vec::new(), &changes[1].body, &column_names, true);
        error_count += usize::from(merge_changes(changes.iter()).is_err());
        rows = next_rows;
    }
    assert!(error_count > 500, "only {error_count} mutations were detected");
}

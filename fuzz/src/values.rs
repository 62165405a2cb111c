//! Mutates values of every type, in their text form and in their stored form.

use livejoin_data::{
    Bump, Change, ChangeReader, DataType, Datum, Row, SortOrder, append_change, append_json, append_json_row,
    append_sort_key, append_text, encode_key, encode_row, parse_json, parse_text,
};
use rand::prelude::*;

use crate::mutation::{BINARY_TOKENS, choose_item, mutate_bytes};

const INPUT_COUNT: usize = 20_000;

const TEXT_TOKENS: &str = r#"0 9 - + . : , e E T Z é 😀 " \ { } [ ] \u0000 \ud800 null NULL NaN infinity BC AD ago @ P PT
    2147483647 2147483648 9223372036854775807 9223372036854775808 1e308 1e-400 e2147483647 294276 5874897 4714 24:00:00
    23:59:60 +15:59:59 .9999995 years months weeks days hours seconds microseconds millennium epoch UTC"#;

fn list_examples() -> Vec<(DataType, &'static str)> {
    use DataType::*;
    vec![
        (Boolean, "true"),
        (SmallInt, "-32768"),
        (BigInt, "9007199254740993"),
        (Numeric(None), "-12.50e3"),
        (Numeric(Some((10, -2))), "12345.6"),
        (Real, "1.5e-3"),
        (Double, "0.30000000000000004"),
        (Text, "a \"é\"\n"),
        (Varchar(Some(3)), "aé  "),
        (Uuid, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
        (Date, "2024-02-29"),
        (Timestamp(Some(2)), "2024-02-29 23:59:59.999"),
        (TimestampTz(None), "2024-02-29T23:59:59.123456+05:30"),
        (Interval, "1 year 2 mons -3.5 days 04:05:06.7"),
        (Interval, "P1Y2M3DT4H5M6.7S"),
        (Json, r#"{"a": [1, 2.0e3, null], "b": "\u00e9"}"#),
        (Jsonb, r#"{"b": {"c": [true, 1.50e2]}, "a": "\n"}"#),
        (Array(Text.into()), r#"{a,"b \" c",NULL}"#),
        (Array(Jsonb.into()), r#"{"[1]","{\"a\":2}"}"#),
        (Array(Interval.into()), r#"{"1 day",NULL}"#),
    ]
}

pub fn fuzz_values(random: &mut StdRng) -> usize {
    let examples = list_examples();
    let corpus: Vec<Vec<u8>> = examples.iter().map(|(_, text)| text.as_bytes().to_vec()).collect();
    let tokens: Vec<&str> = TEXT_TOKENS.split_whitespace().chain([" "]).collect();
    for _ in 0..INPUT_COUNT {
        let ((data_type, example), arena) = (choose_item(random, &examples), Bump::new());
        let mut input = example.as_bytes().to_vec();
        let is_json = random.random_bool(0.3);
        if is_json {
            input.clear();
            append_json(&mut input, parse_text(example, data_type, &arena).expect("the example is valid"));
        }
        let text = String::from_utf8_lossy(&mutate_bytes(random, &input, &corpus, &tokens)).into_owned();
        let datum = match is_json {
            true => serde_json::from_str(&text).ok().and_then(|json| parse_json(json, data_type, &arena).ok()),
            false => parse_text(&text, data_type, &arena).ok(),
        };
        if let Some(datum) = datum.filter(|datum| !matches!(datum, Datum::Null)) {
            check_value(datum, data_type, &text);
        }
    }
    INPUT_COUNT
}

/// An accepted value has a valid encoding, and its text form parses to the same value.
fn check_value(datum: Datum<'_>, data_type: &DataType, input: &str) {
    let (row, mut text, arena) = (encode_row([datum]), Vec::new(), Bump::new());
    read_row(Row::validate(&row).unwrap_or_else(|error| panic!("{data_type} {input:?}: {error}")));
    append_sort_key(&mut Vec::new(), datum, data_type, SortOrder::ASCENDING);
    append_text(&mut text, datum);
    let text = String::from_utf8(text).expect("a text form is UTF-8");
    let parsed_key = parse_text(&text, data_type, &arena).map(|datum| encode_key([datum]));
    assert_eq!(parsed_key, Ok(encode_key([datum])), "{data_type} {input:?} prints as {text:?}");
}

pub fn fuzz_rows(random: &mut StdRng) -> usize {
    let arena = Bump::new();
    let encode_example = |(data_type, text): &(DataType, &'static str)| {
        encode_row([parse_text(text, data_type, &arena).expect("the example is valid")])
    };
    let corpus: Vec<Vec<u8>> = list_examples().iter().map(encode_example).collect();
    for _ in 0..INPUT_COUNT {
        let (key, row) = (choose_item(random, &corpus), choose_item(random, &corpus));
        let mut changes = Vec::new();
        append_change(&mut changes, Change { position: random.random(), key, row: Some(row) });
        let changes = mutate_bytes(random, &changes, &corpus, BINARY_TOKENS);
        let mut rows = vec![mutate_bytes(random, row, &corpus, BINARY_TOKENS)];
        if ChangeReader::new(&changes).validate().is_ok() {
            rows.extend(ChangeReader::new(&changes).filter_map(|change| change.row.map(<[u8]>::to_vec)));
        }
        rows.iter().filter_map(|row| Row::validate(row).ok()).for_each(read_row);
    }
    INPUT_COUNT
}

fn read_row(row: Row<'_>) {
    assert_eq!(encode_row(row.iter()), row.as_bytes());
    encode_key(row.iter());
    append_json_row(&mut Vec::new(), row);
}

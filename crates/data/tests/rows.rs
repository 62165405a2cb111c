//! The row encoding, its validation, partitioning, and the JSON form that clients see.

use livejoin_data::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::value::RawValue;

fn parse_value(text: &str, type_name: &str) -> Value {
    Value::new(parse_text(text, &parse_type(type_name), &Bump::new()).unwrap())
}

fn parse_type(name: &str) -> DataType {
    name.strip_suffix("[]")
        .map_or_else(|| DataType::from_name(name, &[]).unwrap(), |name| parse_type(name).into_array())
}

/// Text form, type, and the stored bytes in hexadecimal. Changing these bytes changes the log's format.
const STORED_VALUES: [(&str, &str, &str); 16] = [
    ("t", "bool", "02"),
    ("63", "int2", "5f"),
    ("-1", "int4", "03ff"),
    ("128", "int8", "048000"),
    ("é", "text", "62c3a9"),
    ("1.5", "real", "100000c03f"),
    ("1.5", "float8", "11000000000000f83f"),
    ("1.50", "numeric", "1304312e3530"),
    ("00000000-0000-0000-0000-0000000000ff", "uuid", "0b000000000000000000000000000000ff"),
    ("1970-01-02", "date", "0c01000000"),
    ("1970-01-01 00:00:00.000001", "timestamp", "0d0100000000000000"),
    ("1970-01-01 00:00:00.000001+00", "timestamptz", "0e0100000000000000"),
    ("1 mon 2 days 00:00:00.000003", "interval", "1201000000020000000300000000000000"),
    (" 1", "json", "14022031"),
    ("[1]", "jsonb", "15035b315d"),
    ("{1,NULL}", "int4[]", "16022100"),
];

#[test]
fn keep_the_stored_format() {
    for (text, type_name, expected) in STORED_VALUES {
        let value = parse_value(text, type_name);
        assert_eq!(value.as_bytes().iter().map(|byte| format!("{byte:02x}")).collect::<String>(), expected);
        assert_eq!(value.as_datum().to_string(), text);
    }
}

#[test]
fn decode_every_integer_and_text_length() {
    let powers = (0..64).map(|shift| 1_i64 << shift);
    let integers = powers.flat_map(|power| [power, power.wrapping_sub(1), !power, power.wrapping_neg()]);
    let text = "x".repeat(20_000);
    let texts = (0..300).chain([16_383, 16_384]).map(|length| Datum::from(&text[..length]));
    let datums: Vec<Datum<'_>> = integers.map(Datum::Integer).chain(texts).collect();
    let bytes = encode_row(datums.iter().copied());
    let row = Row::validate(&bytes).unwrap();
    assert_eq!(row.iter().collect::<Vec<_>>(), datums);
    assert!(datums.iter().enumerate().all(|(index, datum)| row.get(index) == *datum));
    assert_eq!([row.get(datums.len()), row.get(usize::MAX)], [Datum::Null; 2]);
}

#[test]
fn accept_only_bytes_that_the_encoder_produces() {
    let mut random = StdRng::seed_from_u64(1);
    let values = STORED_VALUES.map(|(text, type_name, _)| parse_value(text, type_name));
    let mut accepted_count = 0;
    for _ in 0..200_000 {
        let mut bytes = encode_row((0..3).map(|_| values[random.random_range(0..values.len())].as_datum()));
        for _ in 0..random.random_range(1..3) {
            let index = random.random_range(0..bytes.len());
            bytes[index] = random.random::<u8>() >> random.random_range(0..4);
        }
        if let Ok(row) = Row::validate(&bytes) {
            accepted_count += 1;
            assert_eq!(encode_row(row.iter()), bytes);
            let mut json = Vec::new();
            append_json_row(&mut json, row);
            serde_json::from_slice::<&RawValue>(&json).unwrap();
            assert!(Row::validate(&encode_key(row.iter())).is_ok());
        }
    }
    assert!((10_000..190_000).contains(&accepted_count));
}

#[test]
fn spread_sequential_and_strided_ids_over_partitions() {
    for (stride, expected_range) in [(1, 100..=100), (100, 60..=140), (4096, 60..=140)] {
        let mut counts = [0; 100];
        (0..10_000).for_each(|index| counts[get_partition(Datum::Integer(index * stride), 100).0 as usize] += 1);
        assert!(counts.iter().all(|count| expected_range.contains(count)), "stride {stride}: {counts:?}");
    }
}

/// Changing these partitions makes existing logs unreadable.
#[test]
fn keep_the_partition_function() {
    let (scaled, unscaled) = (parse_value("1.50", "numeric"), parse_value("1.5", "numeric"));
    let datums =
        [Datum::Null, 1.into(), (-1).into(), "a".into(), Datum::Uuid([1; 16]), scaled.as_datum(), unscaled.as_datum()];
    assert_eq!(datums.map(|datum| get_partition(datum, 10_000).0), [0, 3949, 9940, 8719, 6702, 5098, 5098]);
}

fn convert_json(json: &str, type_name: &str) -> String {
    let (arena, json) = (Bump::new(), RawValue::from_string(json.into()).unwrap());
    let mut output = Vec::new();
    match parse_json(&json, &parse_type(type_name), &arena) {
        Ok(datum) => append_json(&mut output, datum),
        Err(error) => return error.to_string(),
    }
    String::from_utf8(output).unwrap()
}

#[test]
fn convert_json_input_to_the_client_form() {
    for (input, type_name, expected) in [
        ("9007199254740991", "int8", "9007199254740991"),
        ("9007199254740993", "int8", r#""9007199254740993""#),
        (r#"["-9007199254740992", null, "7"]"#, "int8[]", r#"["-9007199254740992",null,7]"#),
        (r#""{a, \"b c\"}""#, "text[]", r#"["a","b c"]"#),
        ("0.10000000000000000000010", "numeric", r#""0.10000000000000000000010""#),
        (r#""-inf""#, "float8", r#""-Infinity""#),
        (r#""2024-03-01T01:30:00.250+02:00""#, "timestamptz", r#""2024-02-29T23:30:00.25+00:00""#),
        (r#"{"bb":1e2,"c":"x"}"#, "jsonb", r#"{"c": "x", "bb": 100}"#),
        (r#""{}""#, "jsonb", r#""{}""#),
        ("1.5", "int4", r#"invalid input syntax for type integer: "1.5""#),
        ("32768", "int2", r#"value "32768" is out of range for type smallint"#),
        ("7", "text", "expected type text, got JSON number 7"),
        ("[[1]]", "int4[]", "expected type integer, got JSON array [1]"),
        (r#""\u0000""#, "text", r#"invalid byte sequence for encoding "UTF8": 0x00"#),
        (r#""now""#, "date", r#""now" is not supported as a date: it depends on the current time"#),
    ] {
        assert_eq!(convert_json(input, type_name), expected);
    }
}

#[test]
fn refuse_input_beyond_the_limits() {
    let nest = |depth: usize| format!("{}1{}", "[".repeat(depth), "]".repeat(depth));
    assert_eq!(convert_json(&nest(JSON_DEPTH_MAX), "jsonb"), nest(JSON_DEPTH_MAX));
    assert_eq!(convert_json(&nest(10_000), "json"), "JSON nesting exceeds 100 levels");
    assert!(convert_json("1e2000", "numeric").starts_with("value overflows numeric format"));
    assert!(convert_json(&format!("[{}0]", "1e1999,".repeat(10_000)), "jsonb").contains("exceeds the limit"));
    assert!(convert_json(r#""\ud800""#, "text").starts_with("invalid input syntax for type json"));
}

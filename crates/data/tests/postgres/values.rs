//! Generates the text form of values of every type: boundary values, and random ones.

use std::sync::Arc;

use livejoin_data::{Bump, DataType, Datum, EnumType, Value, parse_text};
use livejoin_test_postgres::quote_literal;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

pub fn list_types() -> Vec<DataType> {
    use DataType::*;
    let labels = ["low", "medium", "high"].map(String::from).to_vec();
    let priority = Enum(Arc::new(EnumType { name: "priority".into(), labels }));
    let arrays = [Integer, Numeric(None), Text, priority.clone()].map(DataType::into_array);
    let numbers = [SmallInt, Integer, BigInt, Numeric(None), Real, Double];
    let times = [Date, Timestamp(None), TimestampTz(None), Interval];
    [&[Boolean, Text, Varchar(None), Uuid, Json, Jsonb, priority][..], &numbers, &times, &arrays].concat()
}

/// A typed value, with the SQL that denotes it.
#[derive(Clone)]
pub struct Operand {
    pub sql: String,
    pub value: Value,
    pub data_type: DataType,
}

pub fn generate_operand(random: &mut StdRng, data_type: &DataType) -> Operand {
    let text = random.random_ratio(14, 15).then(|| generate_text(random, data_type));
    create_operand(text.as_deref(), data_type)
}

pub fn create_operand(text: Option<&str>, data_type: &DataType) -> Operand {
    let arena = Bump::new();
    let datum = text.map_or(Datum::Null, |text| {
        parse_text(text, data_type, &arena).unwrap_or_else(|error| panic!("{text:?}::{data_type}: {error}"))
    });
    let literal = text.map_or("NULL".into(), quote_literal);
    let sql = if *data_type == DataType::Unknown { literal } else { format!("({literal}::{data_type})") };
    Operand { sql, value: Value::new(datum), data_type: data_type.clone() }
}

/// Chooses among the `|`-separated `alternatives`.
pub fn choose_text(random: &mut StdRng, alternatives: &str) -> String {
    (*alternatives.split('|').collect::<Vec<_>>().choose(random).unwrap()).to_owned()
}

fn repeat_text(random: &mut StdRng, count_max: usize, mut generate: impl FnMut(&mut StdRng) -> String) -> Vec<String> {
    (0..random.random_range(0..=count_max)).map(|_| generate(random)).collect()
}

pub fn generate_text(random: &mut StdRng, data_type: &DataType) -> String {
    use DataType::*;
    let is_boundary = random.random_ratio(1, 3);
    match data_type {
        Boolean => choose_text(random, "true|false| T |no|ON|0"),
        SmallInt if is_boundary => choose_text(random, "32767|-32768|255|-129| +7 "),
        Integer if is_boundary => choose_text(random, "2147483647|-2147483648|63|64|128|1000"),
        BigInt if is_boundary => choose_text(random, "9223372036854775807|-9223372036854775808|9007199254740993"),
        BigInt => (random.random::<i64>() >> random.random_range(0..64)).to_string(),
        SmallInt | Integer => random.random_range(-4..8).to_string(),
        Numeric(_) if is_boundary => {
            choose_text(random, "0|0.00|-0|1|1.0|2.5|-2.5|.5|5.|9999|1e4|1e-20|1e30|NaN|inf|-Infinity")
        }
        Real if is_boundary => choose_text(random, "0|-0|1|2.5|3.5|1e6|123456|3e38|1e-38|NaN|Infinity|-inf"),
        Double if is_boundary => {
            choose_text(random, "0|-0|1|2|-2.5|1e15|1e14|1e-4|1e-5|1e308|5e-324|NaN|Infinity|-inf")
        }
        Numeric(_) => generate_decimal(random, 1),
        Real => generate_decimal(random, 44),
        Double => generate_decimal(random, 16),
        Text | Varchar(_) | Unknown if is_boundary => {
            choose_text(random, "|a|b|1|0|-1|NULL|high|Straße ΑΒΓ|\u{ff61}|😀|a\n\t\u{1}\"'")
        }
        Text | Varchar(_) | Unknown => {
            repeat_text(random, 5, |random| choose_text(random, "a|a|b|A|é|É| |,|%|%|_|\\")).concat()
        }
        Bytea if is_boundary => choose_text(random, r"|\x|\x00|\xFF 0a|a\\\001|é|\377"),
        Bytea => format!("\\x{:04x}", random.random::<u16>()),
        Uuid if is_boundary => {
            choose_text(random, "{A0EEBC99-9C0B4EF8-BB6D6BB9-BD380A11}|a0eebc999c0b4ef8bb6d6bb9bd380a11")
        }
        Uuid => format!("{:032x}", random.random::<u128>()),
        Date | Timestamp(_) | TimestampTz(_) if is_boundary => choose_text(random, BOUNDARY_TIMESTAMPS),
        Date | Timestamp(_) | TimestampTz(_) if random.random() => generate_time_near_transition(random),
        Date | Timestamp(_) | TimestampTz(_) => generate_timestamp(random),
        Interval if is_boundary => choose_text(random, BOUNDARY_INTERVALS),
        Interval => {
            let mut fields = Vec::new();
            for unit in ["years", "mons", "weeks", "days", "hours", "min", "s"] {
                if random.random_ratio(1, 3) || (unit == "s" && fields.is_empty()) {
                    fields.push(format!("{}{} {unit}", random.random_range(-20..40), choose_text(random, "|||.5|.37")));
                }
            }
            fields.join(" ")
        }
        Json if random.random_ratio(1, 4) => {
            choose_text(random, r#""\u0000"|"\\u0000"|["a","\\\u0000"]|{"a":1,"b\u0000":2}|{"a":"\u0000","b":[]}"#)
        }
        Json | Jsonb => generate_json(random, 2),
        Enum(enum_type) => enum_type.labels.choose(random).unwrap().clone(),
        Array(element_type) => {
            let elements = repeat_text(random, 3, |random| match generate_text(random, element_type) {
                _ if random.random_ratio(1, 8) => " null ".into(),
                text => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
            });
            format!("{{{}}}", elements.join(","))
        }
    }
}

const BOUNDARY_TIMESTAMPS: &str = "infinity|-infinity|epoch|2000-01-01|2024-02-29 24:00|2024-01-31 23:59:60|\
    0001-01-01|0001-12-31 BC|0144-03-15 12:00 BC|10000-01-01|1969-12-31 23:59:59.9999995|2021-01-03|2024-1-2 3:04";
const BOUNDARY_INTERVALS: &str = "0|1 mon|30 days|1 day|24:00|-1 days +02:03:04.5|1 02:03|P1Y2M3DT4H5M6.5S|PT-1M|P2W|\
    @ 1 hour ago|1.5 centuries|10ms|15 minutes|1 us";

fn generate_decimal(random: &mut StdRng, shift_min: u32) -> String {
    format!("{}e{}", random.random::<i64>() >> random.random_range(shift_min..64), random.random_range(-12..1))
}

fn generate_timestamp(random: &mut StdRng) -> String {
    let [year, month, day, hour, minute, second] =
        [1890..2110, 1..13, 1..29, 0..24, 0..60, 0..60].map(|range| random.random_range(range));
    let [separator, fraction, offset] = [" |T", "|.5|.125|.000001|.9996", "|Z| UTC|+02|-0330|+05:45"]
        .map(|alternatives| choose_text(random, alternatives));
    format!("{year}-{month:02}-{day:02}{separator}{hour:02}:{minute:02}:{second:02}{fraction}{offset}")
}

/// Dates of transitions in the tested zones, with the day before and the month before some of them.
const TRANSITION_DATES: &str = "2024-03-10|2024-03-09|2024-02-10|2024-11-03|2024-11-02|2024-04-07|2024-04-06|2024-10-06|\
    2024-10-05|2018-11-04|2018-11-03|2018-02-17|2018-02-18|2017-10-15|2011-12-29|2011-12-30|2011-12-31|1883-11-18|\
    2040-03-11|2100-03-14|2400-11-05|9999-03-14|9999-10-03";

fn generate_time_near_transition(random: &mut StdRng) -> String {
    let [date, hour, rest, offset] = [
        TRANSITION_DATES,
        "00|01|01|02|02|03|09|10|12|15|23",
        "00|30|45|59:59.999999",
        "|||Z|-08|-07|+11|+10:30|-03|-02",
    ]
    .map(|alternatives| choose_text(random, alternatives));
    format!("{date} {hour}:{rest}{offset}")
}

fn generate_json(random: &mut StdRng, depth_max: usize) -> String {
    match random.random_range(0..3) {
        0 if depth_max > 0 => {
            format!(" [{}]", repeat_text(random, 3, |random| generate_json(random, depth_max - 1)).join(" ,"))
        }
        1 if depth_max > 0 => {
            let members = repeat_text(random, 3, |random| {
                format!("\"{}\":{}", choose_text(random, "a|a|b|aa|\\u00e9|"), generate_json(random, depth_max - 1))
            });
            format!("{{{}}}", members.join(","))
        }
        _ => {
            choose_text(random, r#"null|true|false|1|1.0|-2.50|1e2|12345678901234567890|"a"|"b"|""|"\n\ud83d\ude00\/""#)
        }
    }
}

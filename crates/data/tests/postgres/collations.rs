//! Order, sort keys and case mapping under libc and ICU collations.

use livejoin_data::*;
use livejoin_test_postgres::quote_literal;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::oracle::Oracle;

#[rustfmt::skip]
const COLLATION_NAMES: [&str; 9] = [
    "en_US.utf8", "fr_CA.utf8", "cs_CZ.utf8", "tr_TR.utf8", "C.utf8", "en-US-x-icu", "cs-x-icu", "tr-x-icu", "ja-x-icu",
];
/// Letters of several scripts, contractions, digits, punctuation, and ignorable and unassigned characters.
const CHARACTERS: &str =
    "aAbéÉeèiIİıchCHlßs12½²１ -_.!·\u{a0}\u{1}\u{300}\u{301}\u{306}\u{200b}\u{378}яЯйиΣσςǆ中文가กเｱアー😀אع";

fn load_collation(name: &str) -> Collation {
    let collation = Collation::load(&CollationDefinition::from_system_name(name).unwrap());
    assert_eq!(collation.get_problem(), None, "{name}");
    collation
}

/// Each string differs from the previous one by one edit, so that many pairs differ only at the last levels.
fn generate_texts(random: &mut StdRng, text_count: usize) -> Vec<String> {
    let alphabet: Vec<char> = CHARACTERS.chars().collect();
    let mut characters: Vec<char> = Vec::new();
    let mut generate_text = |_| {
        let (length, index) = (characters.len(), random.random_range(0..=characters.len()));
        match random.random_range(0..20) {
            _ if index < length && random.random_range(0..12) < length => _ = characters.remove(index),
            0..4 if index < length => characters.swap(index, random.random_range(0..length)),
            4 => characters.insert(index, random.random_range('\u{1}'..='\u{3400}')),
            5 => characters.insert(index, random.random_range('\u{1}'..=char::MAX)),
            _ => characters.insert(index, *alphabet.choose(random).unwrap()),
        }
        String::from_iter(&characters)
    };
    let long_runs = [253, 254, 255, 256, 300].map(|length| format!("a{}b", "\u{378}中".repeat(length)));
    (0..text_count).map(&mut generate_text).chain(long_runs).collect()
}

fn build_sort_key(datum: Datum<'_>, data_type: &DataType, collation: Collation) -> Vec<u8> {
    let mut key = Vec::new();
    append_sort_key(&mut key, datum, data_type, SortOrder { collation, ..SortOrder::ASCENDING });
    key
}

#[test]
fn order_sort_keys_as_comparisons_do() {
    let mut oracle = Oracle::connect();
    for name in
        COLLATION_NAMES.into_iter().chain(["en-u-kn-x-icu", "en-u-ks-level1-x-icu", "de-u-co-phonebk-kf-upper-x-icu"])
    {
        let collation = load_collation(name);
        let mut texts = generate_texts(&mut oracle.random, 20_000 * oracle.scale);
        // ICU 72 compares these unlike their sort keys.
        texts.extend(["и\u{c3c}\u{306}", "и😀\u{c3c}\u{306}", "a", "b"].map(str::to_owned));
        let mut keyed: Vec<(Vec<u8>, &str)> = texts
            .iter()
            .map(|text| (build_sort_key(text.as_str().into(), &DataType::Text, collation), &**text))
            .collect();
        // Neighbors in the order of generation, then in the order of their keys.
        for _ in 0..2 {
            for window in keyed.windows(4) {
                let (left_key, left) = &window[0];
                for (right_key, right) in &window[1..] {
                    let expected = collation.compare_text(left.as_bytes(), right.as_bytes());
                    assert_eq!(left_key.cmp(right_key), expected, "{name}: {left:?} and {right:?}");
                    assert!(left == right || !right_key.starts_with(left_key), "{name}: {left:?} and {right:?}");
                }
            }
            keyed.sort();
        }
    }
}

#[test]
fn order_and_convert_case_as_postgres_does() {
    let mut oracle = Oracle::connect();
    for name in COLLATION_NAMES {
        let collation = load_collation(name);
        let definition = CollationDefinition::from_system_name(name).unwrap();
        let version_sql = format!("SELECT pg_collation_actual_version('\"{name}\"'::regcollation)");
        let version = oracle.query_column(&version_sql).pop();
        // The order of another ICU version differs, so a query that uses it must be refused.
        if name.ends_with("-x-icu") && version != definition.version {
            let problem = Collation::load(&CollationDefinition { version, ..definition }).get_problem();
            assert!(problem.unwrap().contains("needs ICU's collator version"), "{name}");
            continue;
        }
        let mut texts = generate_texts(&mut oracle.random, 2_000 * oracle.scale);
        let json = quote_literal(&serde_json::to_string(&texts).unwrap());
        let from = format!("FROM (SELECT value COLLATE \"{name}\" AS v FROM json_array_elements_text({json})) t");
        for (function, conversion) in
            [("lower", CaseConversion::Lower), ("upper", CaseConversion::Upper), ("initcap", CaseConversion::InitCap)]
        {
            for (text, expected) in texts.iter().zip(oracle.query_column(&format!("SELECT {function}(v) {from}"))) {
                let actual = collation.convert_case(conversion, text);
                oracle.compare_results(&format!("{function} {name}"), text, actual, expected);
            }
        }
        texts.sort_by_cached_key(|text| build_sort_key(text.as_str().into(), &DataType::Text, collation));
        for (actual, expected) in texts.into_iter().zip(oracle.query_column(&format!("SELECT v {from} ORDER BY v"))) {
            oracle.compare_results(&format!("ORDER BY {name}"), "", actual, expected);
        }
    }
    oracle.assert_no_differences();
}

#[test]
fn report_a_library_that_differs_from_the_definition() {
    let find_problem = |definition: CollationDefinition| Collation::load(&definition).get_problem().unwrap();
    for (name, library) in [("en_US.utf8", "needs glibc 0.1"), ("en-x-icu", "needs ICU's collator version 0.1")] {
        let definition = CollationDefinition::from_system_name(name).unwrap();
        assert!(
            find_problem(CollationDefinition { version: Some("0.1".into()), ..definition.clone() }).contains(library)
        );
        assert!(find_problem(CollationDefinition { probe_checksum: Some(1), ..definition }).contains("probe strings"));
    }
    assert!(find_problem(CollationDefinition::from_system_name("fr-CA-x-icu").unwrap()).contains("accents backward"));
    assert!(find_problem(CollationDefinition::from_system_name("th-x-icu").unwrap()).contains("ignores punctuation"));
    let provider = CollationProvider::from_libc_locales("xx_XX.UTF-8".into(), "C".into());
    assert!(find_problem(CollationDefinition::new(provider)).contains("localedef -i xx_XX -f UTF-8 xx_XX.UTF-8"));
}

#[test]
fn use_the_case_tables_of_another_glibc_under_a_byte_order() {
    let provider = CollationProvider::Builtin { lowercase_pairs: "Éé".into(), uppercase_pairs: "éÉ".into() };
    let other = Collation::load(&CollationDefinition {
        probe_checksum: Some(0),
        fallback_provider: Some(provider),
        ..CollationDefinition::from_system_name("C.utf8").unwrap()
    });
    assert_eq!(other.convert_case(CaseConversion::Lower, "ÉⰀ"), "éⰀ");
    assert!(other.compare_text(b"Bob", b"alice").is_lt() && !other.supports_initcap());
}

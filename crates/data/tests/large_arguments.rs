//! The cost of a function is near the size of its arguments, or it fails with an error that names the cause.
//!
//! An algorithm that costs the product of the sizes would take 10^11 or more steps on each of these cases.

use livejoin_data::*;
use rand::prelude::*;

const LENGTH: usize = 1_000_000;

/// Returns the result's text form, or the error. Each argument is a type name and a text form.
fn evaluate_call(name: &str, arguments: &[(&str, &str)]) -> String {
    let arena = Bump::new();
    let types: Vec<_> = arguments.iter().map(|(type_name, _)| parse_type(type_name)).collect();
    let values = arguments.iter().zip(&types).map(|((_, text), data_type)| parse_text(text, data_type, &arena));
    let values: Vec<_> = values.map(Result::unwrap).collect();
    let mut columns: Vec<_> = types.into_iter().enumerate().map(|(index, it)| Expr::new_column(index, it)).collect();
    let call = match name.strip_suffix(" ANY") {
        Some(operator) => resolve_quantified(operator, false, columns.remove(0), columns.remove(0)),
        None if name.starts_with(char::is_alphabetic) => resolve_function(name, columns),
        None => resolve_operator(name, columns),
    };
    let mut text = Vec::new();
    match call.unwrap().evaluate(&|&index| values[index], &arena) {
        Ok(result) => append_text(&mut text, result),
        Err(error) => return error.to_string(),
    }
    String::from_utf8(text).unwrap()
}

fn parse_type(name: &str) -> DataType {
    match name.strip_suffix("[]") {
        Some(element_name) => parse_type(element_name).into_array(),
        None => DataType::from_name(name, &[]).unwrap(),
    }
}

fn evaluate_text_call(name: &str, texts: &[&str]) -> String {
    evaluate_call(name, &Vec::from_iter(texts.iter().map(|&text| ("text", text))))
}

fn join_numbers(count: usize, format_number: impl Fn(usize) -> String) -> String {
    (0..count).map(format_number).collect::<Vec<_>>().join(",")
}

#[test]
fn match_long_patterns_against_long_texts() {
    let (text, run, wildcards) = ("a".repeat(4 * LENGTH) + "b", "a".repeat(LENGTH), "_".repeat(LENGTH));
    for (pattern, expected) in [
        (format!("%{run}c%"), "f"),
        (format!("%{run}b%"), "t"),
        (format!("%{run}"), "f"),
        (format!("%{run}_b"), "t"),
        (format!("%{wildcards}c%"), "f"),
        (format!("%{}c%", "\\a".repeat(LENGTH)), "f"),
        (format!("{}c%", "%a".repeat(LENGTH)), "f"),
        (format!("%{}c%", "a_".repeat(31)), "f"),
    ] {
        for operator in ["~~", "~~*"] {
            assert_eq!(evaluate_text_call(operator, &[&text, &pattern]), expected, "{operator} {pattern:.20}");
        }
    }
}

#[test]
fn refuse_a_match_that_needs_many_passes_over_its_text() {
    let text = "a".repeat(LENGTH);
    let message = evaluate_text_call("~~", &[&text, &format!("%{}c%", "a_".repeat(LENGTH / 4))]);
    assert!(message.contains("LIKE pattern") && message.contains("64 passes over a value of 1000000 bytes"));
    let patterns = format!("{{{}}}", join_numbers(LENGTH / 10, |number| format!("%{number}%")));
    let message = evaluate_call("~~ ANY", &[("text", &text), ("text[]", &patterns)]);
    assert!(message.contains("matching 100000 patterns against a value of 1000000 bytes"), "{message}");
}

fn match_by_backtracking(text: &[char], pattern: &[char]) -> bool {
    match (pattern, text) {
        ([], _) => text.is_empty(),
        (['%', rest @ ..], _) => (0..=text.len()).any(|start| match_by_backtracking(&text[start..], rest)),
        (_, []) => false,
        (['_', rest @ ..], _) => match_by_backtracking(&text[1..], rest),
        (['\\', literal, rest @ ..] | [literal, rest @ ..], _) => {
            *literal == text[0] && match_by_backtracking(&text[1..], rest)
        }
    }
}

#[test]
fn match_random_patterns_as_backtracking_does() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut generate_text =
        |parts: &[&str]| -> String { (0..rng.random_range(0..8)).map(|_| *parts.choose(rng).unwrap()).collect() };
    for _ in 0..50_000 {
        let text = generate_text(&["a", "a", "é", "%"]);
        let pattern = generate_text(&["a", "a", "é", "%", "%", "_", "\\%", "\\é"]);
        let expected = match_by_backtracking(&Vec::from_iter(text.chars()), &Vec::from_iter(pattern.chars()));
        assert_eq!(evaluate_text_call("~~", &[&text, &pattern]) == "t", expected, "{text} LIKE {pattern}");
    }
}

#[test]
fn search_trim_and_translate_with_long_arguments() {
    let (text, needle) = ("a".repeat(2 * LENGTH), "a".repeat(LENGTH) + "b");
    let characters = "b".repeat(LENGTH) + "a";
    assert_eq!(evaluate_text_call("strpos", &[&text, &needle]), "0");
    assert!(evaluate_text_call("replace", &[&text, &needle, ""]) == text);
    assert_eq!(evaluate_text_call("btrim", &[&text, &characters]), "");
    assert_eq!(evaluate_text_call("translate", &[&text, &characters, "c"]), "");
}

#[test]
fn compare_long_arrays_and_documents() {
    let strings = join_numbers(LENGTH / 2, |number| format!("\"{number}\""));
    let (array, list) = (format!("{{{strings}}}"), format!("[{strings}]"));
    let object = format!("{{{}}}", join_numbers(LENGTH / 2, |number| format!("\"{number}\": 1")));
    assert_eq!(evaluate_call("@>", &[("text[]", &array), ("text[]", &array)]), "t");
    for (document, empty_document) in [(&list, "[]"), (&object, "{}")] {
        assert_eq!(evaluate_call("@>", &[("jsonb", document), ("jsonb", document)]), "t");
        assert_eq!(evaluate_call("?&", &[("jsonb", document), ("text[]", &array)]), "t");
        assert_eq!(evaluate_call("-", &[("jsonb", document), ("text[]", &array)]), empty_document);
    }
    let nested_list = format!("[{}]", join_numbers(LENGTH / 2, |number| format!("[{number}]")));
    let message = evaluate_call("@>", &[("jsonb", &nested_list), ("jsonb", &nested_list)]);
    assert!(message.contains("too many objects or arrays inside arrays"), "{message}");
}

#[test]
fn treat_only_the_containment_of_a_small_literal_as_infallible() {
    let column = Expr::new_column(0, DataType::Jsonb);
    let is_fallible = |content| resolve_operator("@>", vec![column.clone(), content]).unwrap().is_fallible();
    assert!(!is_fallible(Expr::new_string(r#"[{"a": 1}]"#)));
    assert!(is_fallible(Expr::new_string(&format!("[{}]", join_numbers(100, |number| format!("[{number}]"))))));
    assert!(is_fallible(column.clone()));
}

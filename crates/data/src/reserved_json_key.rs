//! Lets `RawValue` hold an object whose first key is `$serde_json::private::RawValue`, which the library refuses.
//!
//! Such a key gets a prefix before the text is parsed, and loses it when the value is read. A key that already has the
//! prefix gets another, so the escape is reversible.

use std::borrow::Cow;

const RESERVED_KEY: &str = "$serde_json::private::RawValue";
const PREFIX: &str = r"\u0000";

/// Returns JSON text that `RawValue` accepts. [`crate::parse_json`] reverses the change.
pub fn escape_reserved_keys(json: &str) -> Cow<'_, str> {
    edit_reserved_keys(json, |key| format!("{PREFIX}{key}"))
}

pub fn unescape_reserved_keys(json: &str) -> Cow<'_, str> {
    edit_reserved_keys(json, |key| key.strip_prefix(PREFIX).unwrap_or(key).to_owned())
}

/// `edit_key` receives the text of a key after its opening quote.
fn edit_reserved_keys(json: &str, edit_key: impl Fn(&str) -> String) -> Cow<'_, str> {
    if !json.contains('$') && !json.contains(r"\u0024") {
        return json.into();
    }
    let mut output = String::new();
    let mut copied_end = 0;
    for (brace_offset, _) in json.match_indices('{') {
        let members = json[brace_offset + 1..].trim_ascii_start();
        if let Some(length) = measure_reserved_key(members) {
            let quote_offset = json.len() - members.len();
            output += &json[copied_end..=quote_offset];
            output += &edit_key(&members[1..length]);
            copied_end = quote_offset + length;
        }
    }
    if output.is_empty() { json.into() } else { (output + &json[copied_end..]).into() }
}

/// Returns the length of the string that starts `text`, if it is the reserved key after any number of prefixes.
fn measure_reserved_key(text: &str) -> Option<usize> {
    // Neither character can follow a closing quote, so a brace inside a string never matches.
    text.strip_prefix('"')?.strip_prefix(['$', '\\'])?;
    let mut strings = serde_json::Deserializer::from_str(text).into_iter::<String>();
    (strings.next()?.ok()?.trim_start_matches('\0') == RESERVED_KEY).then(|| strings.byte_offset())
}

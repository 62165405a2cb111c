//! A `bytea` is stored as its hexadecimal text form, whose bytes have the same order as the value's.

use std::fmt::Write;

/// Returns the form `\x0a` of `text`, which has PostgreSQL's hexadecimal or escape format.
pub(crate) fn canonicalize_bytea(text: &str) -> Option<String> {
    let mut output = String::from("\\x");
    if let Some(digits) = text.strip_prefix("\\x") {
        for group in digits.split([' ', '\t', '\n', '\r']) {
            (group.len() % 2 == 0 && group.bytes().all(|byte| byte.is_ascii_hexdigit())).then_some(())?;
            output += group;
        }
        output.make_ascii_lowercase();
        return Some(output);
    }
    let mut rest = text.as_bytes();
    while !rest.is_empty() {
        let byte;
        (byte, rest) = match rest {
            [b'\\', b'\\', rest @ ..] => (b'\\', rest),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', rest @ ..] => {
                ((high - b'0') << 6 | (middle - b'0') << 3 | (low - b'0'), rest)
            }
            [b'\\', ..] | [] => return None,
            [byte, rest @ ..] => (*byte, rest),
        };
        write!(output, "{byte:02x}").expect("a string accepts every write");
    }
    Some(output)
}

//! Prepares PEM files for the parser of rustls.

/// The parser silently skips a block that follows a byte order mark, which concatenated files can have before each block.
pub fn remove_byte_order_marks(contents: &[u8]) -> Vec<u8> {
    String::from_utf8_lossy(contents).replace('\u{feff}', "").into_bytes()
}

//! SQL parsing, type checks and query plans. No I/O.

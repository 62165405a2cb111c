//! Seeded differential tests against a real PostgreSQL.
//!
//! `LIVEJOIN_TEST_SEED` selects the seed, and `LIVEJOIN_TEST_SCALE` multiplies the number of generated values.

mod aggregates;
mod collations;
mod encodings;
mod expressions;
mod oracle;
mod regex;
mod values;

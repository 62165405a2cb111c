//! The recent commits of clients' mutations, as the rows of a hidden table.
//!
//! A client subscribes to its own rows. All its subscriptions are at one version, so a row arrives in the update that first
//! includes its commit, also after a resume, a failover or a rewind.

use std::sync::LazyLock;

use uuid::Uuid;

use crate::{Column, DataType, Table, TableId};

/// No schema lists it. It is part of the log's format.
pub const MUTATION_TABLE: TableId = TableId(u32::MAX - 1);

pub fn get_mutation_table() -> &'static Table {
    static TABLE: LazyLock<Table> = LazyLock::new(|| {
        let create_column = |name, data_type| Column { is_nullable: false, ..Column::new(name, data_type) };
        let integer_columns = ["sequence", "timeline", "position"].map(|name| create_column(name, DataType::BigInt));
        Table {
            id: MUTATION_TABLE,
            name: "livejoin_mutations".to_owned(),
            columns: [create_column("client_id", DataType::Uuid)].into_iter().chain(integer_columns).collect(),
            primary_key: vec![0, 1],
            partition_column: Some(0),
            ..crate::get_clock_table().clone()
        }
    });
    &TABLE
}

/// A mutation id of the form `UUID:SEQUENCE`, which is the primary key of `MUTATION_TABLE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientMutation {
    pub client_id: [u8; 16],
    pub sequence: u32,
}

impl ClientMutation {
    /// Accepts only the lowercase, hyphenated UUID and the shortest decimal number, so that each row has one id.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let text = str::from_utf8(text).ok()?;
        let (client_id, sequence) = text.split_once(':')?;
        let (client_id, sequence) = (Uuid::try_parse(client_id).ok()?, sequence.parse().ok()?);
        (text == format!("{client_id}:{sequence}")).then(|| Self { client_id: client_id.into_bytes(), sequence })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_only_the_canonical_form() {
        let client_id = "000000ab-0000-4000-8000-000000000000";
        let parse_sequence = |text: String| ClientMutation::parse(text.as_bytes()).map(|mutation| mutation.sequence);
        assert_eq!(parse_sequence(format!("{client_id}:12")), Some(12));
        for suffix in ["", ":", ":012", ":+1", ":-1", ":4294967296", ":1:2"] {
            assert_eq!(parse_sequence(format!("{client_id}{suffix}")), None, "{suffix}");
        }
        assert_eq!(parse_sequence(format!("{}:1", client_id.to_uppercase())), None);
    }
}

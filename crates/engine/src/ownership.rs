//! The inputs that placement and the application assign to an engine.

use std::collections::BTreeSet;

use livejoin_data::{InputId, PartitionId, Schema, StreamId, TableId};
use livejoin_sql::Application;

/// A set of inputs whose size is that of its partitions plus its tables, not their product.
#[derive(Default)]
pub(crate) struct Ownership {
    partitions: BTreeSet<PartitionId>,
    /// The tables of which every partition has a stream.
    confined_tables: BTreeSet<TableId>,
    whole_tables: BTreeSet<TableId>,
}

impl Ownership {
    pub fn new(application: &Application, partitions: &[PartitionId]) -> Self {
        let mut ownership = Self { partitions: partitions.iter().copied().collect(), ..Self::default() };
        for query in application.list_queries() {
            for input in query.get_inputs(PartitionId(0)) {
                let is_confined = matches!(input, InputId::Stream(_));
                ownership.add_table(input.get_table(), is_confined, query.find_only_partition());
            }
        }
        ownership
    }

    /// Returns those of `Schema::upcoming_inputs` that an engine with `partitions` will own.
    pub fn from_upcoming_inputs(schema: &Schema, partitions: &[PartitionId]) -> Self {
        let mut ownership = Self { partitions: partitions.iter().copied().collect(), ..Self::default() };
        for input in &schema.upcoming_inputs {
            ownership.add_table(input.table, input.is_confined, input.view_partition);
        }
        ownership
    }

    /// `view_partition` is `None` if every partition can have views that read `table`.
    fn add_table(&mut self, table: TableId, is_confined: bool, view_partition: Option<PartitionId>) {
        if is_confined {
            self.confined_tables.insert(table);
        } else if view_partition.map_or(!self.partitions.is_empty(), |it| self.partitions.contains(&it)) {
            self.whole_tables.insert(table);
        }
    }

    pub fn contains(&self, input: InputId) -> bool {
        match input {
            InputId::Stream(stream) => {
                self.partitions.contains(&stream.partition) && self.confined_tables.contains(&stream.table)
            }
            InputId::Table(table) => self.whole_tables.contains(&table),
        }
    }

    pub fn has_partitions(&self, partitions: &[PartitionId]) -> bool {
        self.partitions == BTreeSet::from_iter(partitions.iter().copied())
    }

    /// Returns the streams of `partition` that a query reads, whether or not the partition is owned.
    pub fn list_streams(&self, partition: PartitionId) -> impl Iterator<Item = InputId> {
        self.confined_tables.iter().map(move |&table| InputId::Stream(StreamId { table, partition }))
    }

    /// Returns the inputs that `other` lacks: whole tables first, since every partition may need them.
    pub fn list_difference(&self, other: &Self) -> Vec<InputId> {
        let mut inputs: Vec<_> =
            self.whole_tables.difference(&other.whole_tables).copied().map(InputId::Table).collect();
        let other_tables = &self.confined_tables - &other.confined_tables;
        for &partition in &self.partitions {
            let tables = if other.partitions.contains(&partition) { &other_tables } else { &self.confined_tables };
            inputs.extend(tables.iter().map(|&table| InputId::Stream(StreamId { table, partition })));
        }
        inputs
    }
}

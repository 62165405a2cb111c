//! The stores that are compared.

use std::hint::black_box;
use std::path::Path;
use std::time::{Duration, Instant};

use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use livejoin_data::{Change, PartitionId, StreamId, TableId};
use livejoin_writer::{RowAccess, RowFile, RowFileConfig, RowStore, WritePressure};

const TABLE: TableId = TableId(1);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum CandidateKind {
    Memory,
    Disk,
    Fjall,
}

pub struct Write<'a> {
    pub partition: u32,
    pub key: [u8; 8],
    pub row: &'a [u8],
}

impl Write<'_> {
    fn get_stream(&self) -> StreamId {
        StreamId { table: TABLE, partition: PartitionId(self.partition) }
    }
}

pub trait Candidate {
    fn write_rows(&mut self, writes: &[Write<'_>]);
}

impl CandidateKind {
    pub fn open_store(self, directory: &Path) -> anyhow::Result<Box<dyn Candidate>> {
        let (mut store, config) = (RowStore::new(1), RowFileConfig::default());
        match self {
            Self::Memory => {}
            Self::Disk => store.set_file(RowFile::create_in_directory(directory, config, || {})?),
            Self::Fjall => {
                let builder = Database::builder(directory).cache_size(config.cache_bytes as u64 / 2);
                let database = builder.manual_journal_persist(true).open()?;
                let rows =
                    database.keyspace("rows", || KeyspaceCreateOptions::default().manual_journal_persist(true))?;
                return Ok(Box::new(FjallStore { rows, _database: database }));
            }
        }
        store.set_tables(&[TABLE]);
        Ok(Box::new(store))
    }
}

impl Candidate for RowStore {
    fn write_rows(&mut self, writes: &[Write<'_>]) {
        for batch in writes.chunks(Self::PREFETCH_ROW_COUNT) {
            self.prefetch_rows(batch.iter().map(|write| RowAccess::new(write.get_stream(), &write.key)));
            for write in batch {
                black_box(self.get_row(TABLE, &write.key));
                self.apply_change(write.get_stream(), Change { position: 1, key: &write.key, row: Some(write.row) });
            }
        }
        while let Some(file) = self.get_file() {
            file.poll(Instant::now());
            if file.get_write_pressure() == WritePressure::None {
                break;
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// It lacks the enumeration of a stream's rows, which would need a second entry per row.
struct FjallStore {
    rows: Keyspace,
    _database: Database,
}

impl Candidate for FjallStore {
    fn write_rows(&mut self, writes: &[Write<'_>]) {
        for write in writes {
            black_box(self.rows.get(write.key).expect("the disk works"));
            self.rows.insert(write.key, [&write.partition.to_le_bytes(), write.row].concat()).expect("the disk works");
        }
    }
}

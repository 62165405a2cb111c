//! The Wuxi Boards workload: teams, viewers, initial rows and transactions, all derived from one seed. No I/O.

mod arrivals;
mod plan;
mod rows;
mod text;
mod transaction;

use std::path::Path;

pub use arrivals::{CommitArrivals, PoissonProcess};
pub use plan::{Plan, Shard, TeamPlan, WorkloadOptions, specified};
pub use rows::{LoadBatches, RowGenerator};
pub use transaction::TransactionGenerator;

/// The names and contents of the files of the Wuxi Boards application directory.
pub const BOARDS_FILES: [(&str, &str); 3] = [
    ("schema.sql", include_str!("../../../../examples/boards/schema.sql")),
    ("queries.sql", include_str!("../../../../examples/boards/queries.sql")),
    ("livejoin.toml", include_str!("../../../../examples/boards/livejoin.toml")),
];

/// Writes the Wuxi Boards application to `directory`, with `partition_count` partitions.
pub fn write_boards_application(directory: &Path, partition_count: u32) -> std::io::Result<()> {
    std::fs::create_dir_all(directory)?;
    for (name, content) in BOARDS_FILES {
        let default_count = format!("count = {}", specified::PARTITION_COUNT);
        std::fs::write(directory.join(name), content.replace(&default_count, &format!("count = {partition_count}")))?;
    }
    Ok(())
}

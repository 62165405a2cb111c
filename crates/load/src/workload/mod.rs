//! The Wuxi Boards workload: teams, viewers, initial rows and transactions, all derived from one seed. No I/O.

mod antagonist;
mod arrivals;
mod plan;
mod rows;
mod schema;
mod screens;
mod tenant;
mod text;
mod transaction;

use std::path::Path;

pub use antagonist::{Antagonist, AntagonistPlan, TabAction};
pub use arrivals::{CommitArrivals, PoissonProcess, Surge};
pub use plan::{Plan, Shard, TeamPlan, WorkloadOptions, specified};
pub use rows::{LoadBatches, RowGenerator, populate_normalized_tables};
pub use schema::Schema;
pub use screens::{PROJECT_VIEW_COUNT, TAB_VIEW_COUNT, TAB_VIEW_COUNT_MAX, draw_tab_views};
pub use tenant::Tenant;
pub use transaction::{Target, TransactionGenerator};

pub const CONFIGURATION_FILE_NAME: &str = "livejoin.toml";

/// The names and contents of the files of the Wuxi Boards application directory.
pub const BOARDS_FILES: [(&str, &str); 3] = [
    ("schema.sql", include_str!("../../../../examples/boards/schema.sql")),
    ("queries.sql", include_str!("../../../../examples/boards/queries.sql")),
    (CONFIGURATION_FILE_NAME, include_str!("../../../../examples/boards/livejoin.toml")),
];

const NORMALIZED_FILES: [(&str, &str); 2] = [
    ("schema.sql", include_str!("../../../../examples/normalized/schema.sql")),
    ("queries.sql", include_str!("../../../../examples/normalized/queries.sql")),
];

/// Writes the Wuxi Boards application to `directory`, with `partition_count` partitions.
pub fn write_boards_application(directory: &Path, partition_count: u32) -> std::io::Result<()> {
    std::fs::create_dir_all(directory)?;
    for (name, content) in BOARDS_FILES {
        std::fs::write(directory.join(name), replace_partition_count(content, partition_count))?;
    }
    Ok(())
}

pub fn replace_partition_count(configuration: &str, partition_count: u32) -> String {
    configuration.replace(&format!("count = {}", specified::PARTITION_COUNT), &format!("count = {partition_count}"))
}

/// Writes the application of the variant that `options` selects.
pub fn write_application(directory: &Path, options: &WorkloadOptions, partition_count: u32) -> std::io::Result<()> {
    if options.schema == Schema::Normalized {
        std::fs::create_dir_all(directory)?;
        return NORMALIZED_FILES.iter().try_for_each(|(name, content)| std::fs::write(directory.join(name), content));
    }
    write_boards_application(directory, partition_count)?;
    if options.get_tenant().is_some() {
        let path = directory.join("queries.sql");
        std::fs::write(&path, std::fs::read_to_string(&path)? + "\n" + include_str!("page_queries.sql"))?;
    }
    Ok(())
}

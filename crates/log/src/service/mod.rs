//! What a log server does for writers, readers and peers, on top of its `Replica`.

mod early_records;
mod feeds;
mod leader;
mod pacing;
mod read_tasks;
mod reads;
mod repair;
mod retention;
mod subscriptions;
mod writers;

pub use early_records::PartReport;
pub use feeds::Feeds;
pub use read_tasks::{CopyTask, FetchTask, LoadTask, ReadTask};
pub use reads::Reads;
pub use repair::Repair;
pub use retention::Retention;
pub use writers::Writers;

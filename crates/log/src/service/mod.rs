//! What a log server does for writers, readers and peers, on top of its `LogReplica`.

mod admission;
mod copy_task;
mod early_records;
mod feeds;
mod leader;
mod load_task;
mod pacing;
mod progress_pacer;
mod read_tasks;
mod read_timeout;
mod reads;
mod repair;
mod retention;
mod subscriptions;
mod writers;

pub use admission::Admission;
pub use copy_task::CopyTask;
pub use early_records::PartReport;
pub use feeds::Feeds;
pub use load_task::LoadTask;
pub use read_tasks::{FetchTask, ReadTask};
pub use reads::Reads;
pub use repair::Repair;
pub use retention::Retention;
pub use writers::Writers;

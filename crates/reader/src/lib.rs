//! Follows the log on behalf of an engine or a writer. No I/O.
//!
//! For each followed input, a [`LogReader`] yields the rows as of one commit record and then the changes of every later
//! record, in order, with a frontier. It survives lost parts and failing log servers by asking other replicas. Timers
//! decide only whom to ask: a frontier moves when a record or a part arrives, and at no other time.

mod comparison;
mod event;
mod feed;
mod held_rows;
mod inputs;
mod loads;
mod metrics;
mod parts;
mod reader;
mod record_times;
mod servers;
mod throttles;

pub use event::{InvalidationCause, ReaderEvent, RestartCause, SnapshotId, SnapshotOutcome, StalledInput};
pub use held_rows::HeldRows;
pub use inputs::{InputSource, Priority};
pub use metrics::ReaderMetrics;
pub use reader::{LogReader, ReaderConfig};
pub use record_times::{RecordTime, RecordTimes};

//! Shared multi-version arrangements and incremental operators. No I/O.
//!
//! | Term | Meaning |
//! | --- | --- |
//! | arrangement | The indexed rows and recent updates of one input, shared by all plans. |
//! | program | A query's plan, compiled to operators in topological order. |
//! | lane | One of a plan's instances: the one that tenants share, or one for the expensive views of a tenant. |
//! | instance | A program's state for one partition and lane. It has its own frontier: the minimum of its inputs' frontiers. |
//! | binding | Values for the outer variables of a subplan. Operators keep state only for demanded bindings. |
//! | base | The rows of a stored input at one version, which the caller keeps. Memory holds only a part of them. |
//! | view | A binding of the query's parameters, with its result. |
//!
//! Evaluation is driven by demand. A view's scans look up their keys and register them, each left row of a join
//! demands a binding of the right side, and an update reaches only the bindings that registered its key. A join
//! whose right side is one lookup needs no binding: it reads the arrangement, and registers the keys of its left rows.
//! [`Dataflow`] is the entry point.

mod arrangement;
mod bindings;
mod bytes;
mod circuit;
mod clock_watchers;
mod collections;
mod compaction;
mod dataflow;
mod delta;
mod empty_input;
mod error;
mod evaluation;
mod eviction;
mod fair_queue;
mod hash;
mod immediate_reads;
mod inputs;
mod instance;
mod interleave;
mod lanes;
mod operator;
mod program;
mod row_allocator;
mod scheduler;
mod storage;
mod stored_row;
#[cfg(test)]
mod tests;
mod tuple;
mod view;

pub use arrangement::WideningOutcome;
pub use dataflow::{
    Dataflow, Hydration, HydrationId, HydrationState, LaneSize, PastPlans, PastView, PendingPlan, Statistics, ViewSize,
    WorkSample,
};
pub use delta::{Delta, IndexedKey, RowKey};
pub use error::{DataflowError, ViewError};
pub use evaluation::Evaluation;
pub use fair_queue::{FairQueue, Tenant, Turn};
pub use immediate_reads::StartRead;
pub use instance::choose_target_position;
pub use storage::{IndexEntry, RangeRows, ReadRequest, ReadResponse, StoredIndex, StoredLayout, UnmergedChanges};
pub use tuple::RowId;
pub use view::{Lane, Limits, PlanId, ViewEvent, ViewId};

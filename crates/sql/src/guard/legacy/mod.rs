//! The analyses of `540a432` that refuse some statements which the present ones accept. They must not change.
//!
//! While the cluster version admits that release, a query must pass both. Delete this module with protocol version 12.

mod joins;
mod optional_claims;

pub(super) use self::joins::find_unjoined_table;
pub(super) use self::optional_claims::can_widen_access;

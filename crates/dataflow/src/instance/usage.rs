//! The work of an instance that has not caught up, from which lanes and turns are chosen.

use crate::Tenant;

#[derive(Default)]
pub(crate) struct Usage {
    /// The tenant for which the lane is reserved. `None` in the shared lane.
    pub owner: Option<Tenant>,
    /// Whether the lane takes the new standbys of `owner`, instead of its other new views.
    pub is_for_standbys: bool,
    /// The number of views when the lane was last checked for a large tenant.
    pub reviewed_view_count: usize,
    /// The work since the instance last had nothing to do.
    pub busy_work: usize,
    /// The highest `busy_work` during a hydration, whose rows stay in memory even if no operator holds them.
    pub(super) hydration_work_max: usize,
    /// The memory that its reads have added since it last had nothing to do and no unfinished view.
    pub read_bytes: usize,
    /// Whether `Dataflow::list_hydrations` has it.
    pub is_hydration_listed: bool,
    pub is_hydration_paused: bool,
    /// Whether a hydration has been cancelled since one last finished a view.
    pub is_hydration_cancelled: bool,
    /// From `Dataflow::request_rebuilds` until the end of that rebuild: the rows that the operators will then hold.
    pub rebuilt_row_count: Option<usize>,
}

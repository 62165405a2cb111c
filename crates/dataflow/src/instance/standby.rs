//! An instance that has only standbys trails the log, and applies its records as one. Once a view of it is served, it catches up.

use livejoin_data::InputId;
use livejoin_progress::{Frontiers, Version};

use super::Instance;
use super::progress::TaskKind;
use crate::circuit::Resources;

#[derive(Default)]
pub(super) struct CatchUp {
    target: Target,
    /// The lowest version at which a promotion needs the results. No gap spans it.
    pub promotion_version: Option<Version>,
}

/// The results are withheld below this version, since they would be older than those of a new instance.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Target {
    #[default]
    None,
    /// The frontier of the inputs at the next run.
    NextFrontier,
    Version(Version),
}

impl Instance {
    #[inline]
    pub(super) fn find_standby_version(&self, resources: &Resources) -> Option<Version> {
        self.views.has_only_standbys().then_some(resources.standby_version)
    }

    /// Must follow a change of `Views::has_only_standbys`.
    pub fn handle_class_change(&mut self) {
        let is_behind = !self.views.has_only_standbys() && self.is_pending();
        self.catch_up =
            CatchUp { target: if is_behind { Target::NextFrontier } else { Target::None }, ..CatchUp::default() };
    }

    pub fn add_promotion(&mut self, version: Version) {
        let pending_version = self.catch_up.promotion_version.filter(|it| self.progress.has_record_through(*it));
        self.catch_up.promotion_version = Some(pending_version.map_or(version, |it| it.min(version)));
    }

    #[inline]
    pub(super) fn start_catch_up(&mut self, frontiers: &impl Frontiers<InputId>) {
        if self.catch_up.target == Target::NextFrontier {
            self.catch_up.target =
                self.find_lowest_frontier(frontiers).map_or(Target::None, |it| Target::Version(it.0));
        }
    }

    /// Returns whether the instance has only standbys, or was promoted so recently that it may still work off their records,
    /// and further promotions may follow. Its work is then no reason to change its lanes.
    pub fn is_trailing(&self, resources: &Resources) -> bool {
        self.views.has_only_standbys()
            || self.is_catching_up()
            || self.catch_up.promotion_version > Some(resources.standby_version)
    }

    pub fn is_applying_records(&self) -> bool {
        self.progress.running_task.is_some_and(|task| task.kind != TaskKind::Hydration)
    }

    pub fn is_catching_up(&self) -> bool {
        match self.catch_up.target {
            Target::None => false,
            Target::NextFrontier => true,
            Target::Version(version) => self.has_record_through(version),
        }
    }
}

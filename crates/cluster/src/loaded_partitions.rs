//! Chooses the partitions that an engine keeps loaded while the member list changes.
//!
//! A joining engine normally loads what would be routed to it if it were the next to become ready. In a *mass join* that is
//! a multiple of its final share, so it loads only the latter, and the ready engines keep their partitions until the join
//! has ended. Gateways route by the engines' availability reports meanwhile.

use livejoin_data::PartitionId;

use crate::{MemberState, Placement};

/// A join is a mass join if a joining engine would load more than this percentage of its final share.
const JOINING_SHARE_PERCENT_MAX: usize = 150;

#[derive(Default)]
pub struct LoadedPartitions {
    /// In ascending order.
    partitions: Vec<PartitionId>,
    /// Stays set until no engine is joining.
    is_mass_join: bool,
}

impl LoadedPartitions {
    /// Returns, in ascending order, the partitions below `partition_count` that engine `name` keeps loaded from now on.
    pub fn update_partitions(&mut self, placement: &Placement, name: &str, partition_count: u32) -> &[PartitionId] {
        let members = placement.get_members();
        let count_members = |state| members.iter().filter(|member| member.state == state).count();
        let [ready_count, joining_count] = [MemberState::Ready, MemberState::Joining].map(count_members);
        let share_percent = 100 * (ready_count + joining_count) / (ready_count + 1);
        self.is_mass_join =
            ready_count > 0 && joining_count > 0 && (self.is_mass_join || share_percent > JOINING_SHARE_PERCENT_MAX);
        if !self.is_mass_join {
            self.partitions = placement.compute_loaded_partitions(name, partition_count);
            return &self.partitions;
        }
        let is_serving = members.iter().any(|member| member.name == name && member.state != MemberState::Joining);
        self.partitions.retain(|partition| is_serving && partition.0 < partition_count);
        self.partitions.extend(placement.compute_final_partitions(name, partition_count));
        self.partitions.sort_unstable();
        self.partitions.dedup();
        &self.partitions
    }
}

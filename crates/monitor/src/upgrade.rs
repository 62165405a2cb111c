//! Decides whether an upgrade can be finalized.

use livejoin_progress::ProtocolVersion;

use crate::{NodeState, Snapshot};

impl Snapshot {
    /// Returns the newest protocol version of any running node, if all members and all log servers have reported that
    /// they support it, and no node has failed, since that may only be paused. Otherwise returns a message that names the others.
    pub fn find_upgrade_target(&self) -> Result<ProtocolVersion, String> {
        let nodes = || self.nodes.iter().filter(|node| node.state != NodeState::Stopped);
        let silent_names = nodes().filter(|node| node.protocol_range.is_none()).map(|node| node.name.clone());
        let absent_servers = self.absent_log_servers.iter().map(|server| format!("log server {server}"));
        let unknown_names = Vec::from_iter(silent_names.chain(self.failed_nodes.iter().cloned()).chain(absent_servers));
        if !unknown_names.is_empty() {
            return Err(format!("these nodes have not reported their release: {}", unknown_names.join(", ")));
        }
        let versions = || nodes().filter_map(|node| Some((node.name.as_str(), node.protocol_range?.max)));
        let target_version = versions().map(|(_, version)| version).max().ok_or("no node is running")?;
        let old_names =
            Vec::from_iter(versions().filter(|(_, version)| *version < target_version).map(|(name, _)| name));
        if !old_names.is_empty() {
            return Err(format!("these nodes do not support protocol {target_version} yet: {}", old_names.join(", ")));
        }
        Ok(target_version)
    }
}

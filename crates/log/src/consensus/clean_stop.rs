//! Lets a voter that has stopped cleanly rejoin with the report of one peer, while the third voter is down.
//!
//! A stopping voter journals a `CleanStop` that names one peer as its witness, and sends nothing afterwards. The directory
//! then has all that this process acknowledged or voted for. It may still be an old copy, but only if a later process has
//! joined since. The first such process has registered with the witness: either with both peers, or by this rule from the
//! same `CleanStop`. It cannot have used an earlier one, whose witness by induction knows of a successor.
//!
//! So the directory is current if, in the registry of the witness, the new process directly follows the stopped one. The
//! witness must have finished its own recovery, since its disk may be old too.

use livejoin_protocol::replication::{ServerReport, VoterProcess};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CleanStop {
    pub process: VoterProcess,
    pub witness_index: usize,
}

impl CleanStop {
    /// Returns whether the witness, by its `report`, knows of no other process of `server_index` since, except `successor`.
    pub fn is_confirmed(&self, report: &ServerReport, server_index: usize, successor: Option<VoterProcess>) -> bool {
        let Some((registry, predecessors)) = report.registry.zip(report.predecessors) else { return false };
        let newest = registry.processes[server_index];
        match successor {
            None => newest == self.process,
            Some(successor) => newest == successor && predecessors[server_index] == self.process,
        }
    }
}

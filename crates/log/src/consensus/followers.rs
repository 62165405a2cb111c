//! The processes that have answered this leader in its term.
//!
//! An acknowledgement of parts counts only if its process has run after this leader's election, and the leader knows of
//! no successor. An answer proves the first, and so does the writer's `PartHolder::leadership_id`.
//!
//! A server whose disk was replaced is ready once it holds the parts of every record that a leader had proposed when it
//! confirmed that server's start. A copy of the previous process must therefore count for no later proposal:
//!
//! - A leader that has confirmed the start has received the new incarnation, and counts the previous one no longer.
//! - A leader of an earlier term can commit nothing further.
//! - A leader of a later term may know only the previous incarnation, but that had ended before its election.

use std::collections::BTreeMap;

use raft::eraftpb::{Message, MessageType};

#[derive(Default)]
pub struct Followers {
    /// By server index: the newest term in which the server's present incarnation has answered this server as its leader.
    terms: BTreeMap<usize, u64>,
}

impl Followers {
    pub fn observe_message(&mut self, sender_index: usize, message: &Message) {
        let is_answer = match message.get_msg_type() {
            MessageType::MsgHeartbeatResponse => true,
            // Without an index, it only announces the sender's term to a leader of an earlier one.
            MessageType::MsgAppendResponse => message.index > 0,
            _ => false,
        };
        if is_answer {
            self.terms.insert(sender_index, message.term);
        }
    }

    pub fn handle_peer_restart(&mut self, server_index: usize) {
        self.terms.remove(&server_index);
    }

    pub fn has_answered(&self, server_index: usize, term: u64) -> bool {
        self.terms.get(&server_index) == Some(&term)
    }
}

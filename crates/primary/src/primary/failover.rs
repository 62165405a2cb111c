//! Makes a failover with a lag idempotent.
//!
//! Its fork would discard a stored row, but keeps the application. So a deploy first stores the key and the intended fork
//! there. The fork is the commit point: a retry finds the intent, and the log has that fork or not.

use livejoin_cluster::Environment;
use livejoin_progress::Version;
use livejoin_sql::{Application, FailoverIntent};
use xxhash_rust::xxh3::xxh3_64;

use super::Primary;
use super::mutation_rows::withdraw_derived_rows;
use crate::{ApiError, Outcome};

const INTENT_COUNT_MAX: usize = 100;

impl<Caller> Primary<Caller> {
    /// Returns `None` if it has started to store the intent, after which the request must be executed again.
    pub(super) fn continue_failover(
        &mut self,
        environment: &dyn Environment,
        lag_origin: u64,
        lag: u64,
        key: &[u8],
    ) -> Option<Outcome> {
        let current = self.node.replica.get_application().expect("an application is deployed").clone();
        let (head, key_hash) = (self.node.writer.get_version(), Some(xxh3_64(key)));
        let mut fork_position = lag_origin.saturating_sub(lag);
        if let Some(intent) = current.writer_state.failovers.iter().find(|intent| intent.key_hash == key_hash) {
            let fork = Version::new(intent.fork_timeline, intent.fork_position);
            if self.node.writer.get_committed_state().timelines.get_forks().contains(&fork) {
                return Some(if intent.lag == lag {
                    Ok(fork)
                } else {
                    Err(ApiError::IdempotencyKeyReused { version: fork })
                });
            }
            // After further commits, the stored fork would discard more than `lag` of them.
            let last_version = current.writer_state.position_gaps.skip_trailing_gaps(head);
            if intent.lag == lag
                && last_version.timeline < fork.timeline
                && last_version.position == intent.record_position
            {
                if fork.timeline == self.node.writer.get_next_timeline() {
                    return Some(Ok(self.start_fork(environment, fork, true)));
                }
                // The log has restarted, so the intent is stored again with another timeline.
                fork_position = fork.position;
            }
        }
        if self.is_expired(fork_position) {
            return Some(Err(ApiError::PositionNotRetained { position: fork_position, version: head }));
        }
        let mut application =
            withdraw_derived_rows(&current, fork_position).unwrap_or_else(|| Application::clone(&current));
        let intents = &mut application.writer_state.failovers;
        intents.retain(|intent| intent.key_hash != key_hash);
        let record_position = self.get_deploy_position();
        intents.push(FailoverIntent {
            key_hash,
            lag,
            fork_timeline: self.node.writer.get_next_timeline(),
            fork_position,
            record_position,
        });
        intents.drain(..intents.len().saturating_sub(INTENT_COUNT_MAX));
        self.start_deploy(environment, application);
        None
    }
}

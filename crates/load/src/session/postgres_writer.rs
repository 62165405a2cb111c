//! Commits a session's transactions to PostgreSQL, whose answer to `COMMIT` is the acknowledgement.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::ensure;
use livejoin_progress::Version;

use super::{Session, SessionHandle};
use crate::postgres::CommitConnection;

/// Keeps the backend busy between two ticks.
const IN_FLIGHT_COUNT_MAX: usize = 64;
const FORK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl SessionHandle {
    pub(super) async fn write_to_postgres(&self, mut connection: CommitConnection) -> anyhow::Result<Infallible> {
        let mut in_flight_count = 0;
        let mut fork_checks = tokio::time::interval(FORK_CHECK_INTERVAL);
        loop {
            ensure!(
                !self.borrow_session().checker.is_awaiting_fork(),
                "the source reloaded, but PostgreSQL had no fault"
            );
            for line in self
                .borrow_session()
                .commits
                .list_unacknowledged()
                .iter()
                .take(IN_FLIGHT_COUNT_MAX)
                .skip(in_flight_count)
            {
                connection.queue_transaction(line)?;
                in_flight_count += 1;
            }
            let answers = tokio::select! {
                biased;
                answers = connection.exchange_messages() => answers?,
                () = self.writer_wakeup.notified() => continue,
                _ = fork_checks.tick() => continue,
            };
            let Session { checker, commits, .. } = &mut *self.borrow_session();
            for (end_lsn, arrival_time) in answers {
                let version = Version::new(checker.get_timeline(), end_lsn);
                checker.handle_acknowledgement(
                    version,
                    self.clock.convert_instant(arrival_time),
                    self.clock.get_time_us(),
                )?;
                commits.remove_oldest();
                in_flight_count -= 1;
            }
        }
    }
}

//! Commits a session's transactions to PostgreSQL, whose answer to `COMMIT` is the acknowledgement.
//!
//! The model needs its commits in order, so they share one connection, which could commit only once per fsync. Those that
//! arrive during one fsync therefore form a *group*, of which only the last waits for the next. A commit counts once its
//! group is durable, but its deliveries are timed from its own, earlier answer.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::ensure;
use livejoin_progress::Version;

use super::{Session, SessionHandle};
use crate::postgres::{Answer, CommitConnection};

const GROUP_SIZE_MAX: usize = 256;
const FORK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl SessionHandle {
    pub(super) async fn write_to_postgres(&self, mut connection: CommitConnection) -> anyhow::Result<Infallible> {
        let (mut group_size, mut answers, mut acknowledged_lsn) = (0, Vec::new(), 0);
        let mut fork_checks = tokio::time::interval(FORK_CHECK_INTERVAL);
        loop {
            ensure!(
                !self.borrow_session().checker.is_awaiting_fork(),
                "the source reloaded, but PostgreSQL lost nothing"
            );
            if answers.len() == group_size {
                acknowledged_lsn = answers.last().map_or(acknowledged_lsn, |answer: &Answer| answer.end_lsn);
                self.acknowledge_commits(answers.drain(..))?;
                group_size = self.queue_group(&mut connection)?;
            }
            let new_answers = tokio::select! {
                biased;
                answers = connection.exchange_messages() => answers?,
                () = self.writer_wakeup.notified(), if group_size == 0 => continue,
                _ = fork_checks.tick() => continue,
            };
            if let Some(new_answers) = new_answers {
                answers.extend(new_answers);
                continue;
            }
            connection = connection.connect_to_standby().await?;
            let surviving_lsn = connection.initial_lsn;
            ensure!(surviving_lsn >= acknowledged_lsn, "the standby lacks the commit that ended at {acknowledged_lsn}");
            answers.retain(|answer| answer.end_lsn <= surviving_lsn);
            // A backend sends each answer before it starts the next transaction, so at most one commit has none.
            if surviving_lsn > answers.last().map_or(acknowledged_lsn, |answer| answer.end_lsn) {
                answers.push(Answer { end_lsn: surviving_lsn, arrival_time: Instant::now() });
            }
            group_size = answers.len();
        }
    }

    /// Returns the size of the group.
    fn queue_group(&self, connection: &mut CommitConnection) -> anyhow::Result<usize> {
        let session = self.borrow_session();
        let lines = session.commits.list_unacknowledged().iter().take(GROUP_SIZE_MAX);
        let group_size = lines.len();
        for (index, line) in lines.enumerate() {
            connection.queue_transaction(line, index + 1 == group_size)?;
        }
        Ok(group_size)
    }

    fn acknowledge_commits(&self, answers: impl Iterator<Item = Answer>) -> anyhow::Result<()> {
        let Session { checker, commits, .. } = &mut *self.borrow_session();
        for Answer { end_lsn, arrival_time } in answers {
            let version = Version::new(checker.get_timeline(), end_lsn);
            checker.handle_acknowledgement(
                version,
                self.clock.convert_instant(arrival_time),
                self.clock.get_time_us(),
            )?;
            commits.remove_oldest();
        }
        Ok(())
    }
}

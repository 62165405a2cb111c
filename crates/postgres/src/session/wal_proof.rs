//! Looks for the log's past anchors in the physical WAL of a promoted, restored or restarted server.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use tokio::time::timeout;

use super::target::Target;
use crate::connection::{Connection, PostgresUrl};
use crate::decoder::{Commit, DATA_HEADER_BYTES, KEEPALIVE_TAG};
use crate::error::{Result, SourceError, TOO_MANY_CONNECTIONS};
use crate::source::{PastAnchor, WalProof};

const SENDER_EXIT_TIMEOUT: Duration = Duration::from_secs(5);
const SENDER_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The requested WAL is flushed, so a server that is silent for this long is lost.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

/// How often a scan is repeated after its connection was closed.
const SCAN_RETRY_COUNT_MAX: u32 = 2;

// The format, from `xlog_internal.h` and `xlogrecord.h`. Records and page headers are aligned to a word.
const WORD_BYTES: usize = 8;
const SHORT_PAGE_HEADER_WORD_COUNT: usize = 3;
const LONG_PAGE_HEADER_WORD_COUNT: usize = 5;
const XLP_LONG_HEADER: u8 = 0x02;
/// Set after a crash within a record.
const XLP_FIRST_IS_OVERWRITE_CONTRECORD: u8 = 0x08;
const RECORD_XID_OFFSET: usize = 4;
/// Includes the local time of a commit record, with or without a replication origin.
const RECORD_PREFIX_BYTES: usize = 48;
/// Includes the unaligned last field of a commit record with a replication origin: the time that `pgoutput` then sends.
const RECORD_SUFFIX_BYTES: usize = 2 * WORD_BYTES;

/// Compares `anchors`, the newest first, with the server's WAL of `timeline`, until it has one of them, has removed that WAL,
/// or refuses to send it.
///
/// Uses one WAL sender at a time, and fails if it gets none.
pub(super) async fn search_anchors(
    url: &PostgresUrl,
    target: &Target,
    timeline: u32,
    anchors: &[PastAnchor],
    proof: &mut WalProof,
) -> Result<()> {
    let mut retry_count = 0;
    while let Some(anchor) = anchors.iter().find(|anchor| proof.is_undecided(anchor)) {
        let connection = wait_for_wal_sender(url, target, "livejoin-history").await?;
        match WalScan::new(anchor.commit).find_commit(connection, timeline).await {
            Ok(is_in_wal) => proof.add_result(anchor, is_in_wal),
            Err(error) => {
                tracing::warn!("cannot read the WAL that precedes the failover or restart: {error}");
                let is_timeout =
                    matches!(&error, SourceError::Connection(cause) if cause.kind() == ErrorKind::TimedOut);
                if is_timeout || !is_connection_lost(&error) || retry_count == SCAN_RETRY_COUNT_MAX {
                    break;
                }
                retry_count += 1;
            }
        }
    }
    Ok(())
}

/// Returns false if `error` is the server's refusal to send its WAL.
fn is_connection_lost(error: &SourceError) -> bool {
    // The SQLSTATE classes "connection exception" and "operator intervention".
    matches!(error, SourceError::Connection(_) | SourceError::Response(_))
        || error.get_sql_state().is_some_and(|state| state.starts_with("08") || state.starts_with("57"))
}

/// Opens a replication connection to `target`. Its only WAL sender may still belong to one that was just closed, and the
/// connection then fails or reaches the URL's next host.
pub(super) async fn wait_for_wal_sender(
    url: &PostgresUrl,
    target: &Target,
    application_name: &str,
) -> Result<Connection> {
    let deadline = Instant::now() + SENDER_EXIT_TIMEOUT;
    loop {
        let error = match Connection::open_for_replication(url, application_name).await {
            Ok(mut connection) => match target.check_equal(&Target::read(&mut connection).await?) {
                Ok(()) => return Ok(connection),
                Err(error) => error,
            },
            Err(error) if error.is_login_refused_with(TOO_MANY_CONNECTIONS) => error,
            Err(error) => return Err(error),
        };
        if Instant::now() >= deadline {
            return Err(error);
        }
        tokio::time::sleep(SENDER_POLL_INTERVAL).await;
    }
}

/// Reads the record at the LSN of one commit.
struct WalScan {
    commit: Commit,
    /// Of the next word.
    lsn: u64,
    /// The unread words of the current page header and of the record.
    header_word_count: usize,
    record_word_count: usize,
    /// The prefix and the suffix of the record.
    record_excerpt: Vec<u8>,
}

impl WalScan {
    fn new(commit: Commit) -> Self {
        Self { commit, lsn: commit.start_lsn, header_word_count: 0, record_word_count: 0, record_excerpt: Vec::new() }
    }

    /// Returns whether the WAL has the commit. Requires a server that has flushed its `end_lsn`.
    async fn find_commit(mut self, mut connection: Connection, timeline: u32) -> Result<bool> {
        let page_bytes = connection.query_json("SHOW wal_block_size").await?;
        let start = connection.start_physical_replication(self.lsn, timeline);
        timeout(RESPONSE_TIMEOUT, start).await.map_err(std::io::Error::from)??;
        loop {
            let message =
                timeout(RESPONSE_TIMEOUT, connection.receive_copy_data()).await.map_err(std::io::Error::from)??;
            let wal = message.get(DATA_HEADER_BYTES..).filter(|_| message[0] != KEEPALIVE_TAG).unwrap_or_default();
            if let Some(is_in_wal) = wal.as_chunks().0.iter().find_map(|word| self.scan_word(word, page_bytes)) {
                return Ok(is_in_wal);
            }
        }
    }

    /// Returns whether the record is the commit, or `None` if that needs a further word.
    fn scan_word(&mut self, word: &[u8; WORD_BYTES], page_bytes: u64) -> Option<bool> {
        if self.lsn.is_multiple_of(page_bytes) {
            let page_flags = word[2];
            if page_flags & XLP_FIRST_IS_OVERWRITE_CONTRECORD != 0 {
                return Some(false);
            }
            let is_long = page_flags & XLP_LONG_HEADER != 0;
            self.header_word_count = if is_long { LONG_PAGE_HEADER_WORD_COUNT } else { SHORT_PAGE_HEADER_WORD_COUNT };
        }
        self.lsn += WORD_BYTES as u64;
        if self.header_word_count > 0 {
            self.header_word_count -= 1;
        } else if self.add_record_word(word) {
            return Some(self.is_record_equal());
        }
        // Other WAL in place of the commit can have any record length.
        (self.lsn >= self.commit.end_lsn).then_some(false)
    }

    /// Returns whether the record is complete.
    fn add_record_word(&mut self, word: &[u8; WORD_BYTES]) -> bool {
        if self.record_excerpt.is_empty() {
            let record_bytes = u64::from_le_bytes(*word) as u32 as usize;
            self.record_word_count = record_bytes.div_ceil(WORD_BYTES).max(1);
        }
        if self.record_excerpt.len() == RECORD_PREFIX_BYTES + RECORD_SUFFIX_BYTES {
            self.record_excerpt.drain(RECORD_PREFIX_BYTES..RECORD_PREFIX_BYTES + WORD_BYTES);
        }
        self.record_excerpt.extend(word);
        self.record_word_count -= 1;
        self.record_word_count == 0
    }

    fn is_record_equal(&self) -> bool {
        let (excerpt, Commit { end_lsn, transaction_id, time_us, .. }) = (&self.record_excerpt, self.commit);
        let has_field = |offset, bytes: &[u8]| excerpt.get(offset..).is_some_and(|rest: &[u8]| rest.starts_with(bytes));
        // The header of a `COMMIT PREPARED` has no transaction id.
        self.lsn == end_lsn
            && [transaction_id, 0].iter().any(|id| has_field(RECORD_XID_OFFSET, &id.to_le_bytes()))
            && (0..excerpt.len()).any(|offset| has_field(offset, &time_us.to_le_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use livejoin_runtime::block_on_local;
    use livejoin_test_postgres::TestPostgres;

    use super::*;

    #[test]
    fn read_no_wal_from_another_server_than_that_of_the_session() {
        let servers = [TestPostgres::start(), TestPostgres::start()];
        let run_check = async {
            let target =
                Target::read(&mut Connection::open_for_queries(&servers[0].get_url().parse()?, "test").await?).await?;
            let result = wait_for_wal_sender(&servers[1].get_url().parse()?, &target, "test").await.map(drop);
            assert!(matches!(result, Err(SourceError::TargetChanged(_))), "{result:?}");
            Ok(())
        };
        block_on_local(run_check).unwrap();
    }

    #[test]
    fn convert_no_wal_of_a_database_with_a_single_byte_encoding() {
        let server = TestPostgres::start();
        server.connect().batch_execute("CREATE DATABASE latin ENCODING LATIN1 LOCALE 'C' TEMPLATE template0").unwrap();
        let run_check = async {
            let url = format!("{}/latin", server.get_url().rsplit_once('/').unwrap().0).parse()?;
            let mut connection = Connection::open_for_replication(&url, "test").await?;
            connection.execute("SET synchronous_commit = on; SELECT pg_switch_wal()").await?;
            // `R` is a tag of `pgoutput`.
            let sql = "SELECT pg_logical_emit_message(true, 'test', repeat('R', 200)) - '0/0'";
            let end_lsn: u64 = connection.query_json(sql).await?;
            connection.start_physical_replication(end_lsn - 104, 1).await?;
            assert!(connection.receive_copy_data().await?[DATA_HEADER_BYTES..].starts_with(&[b'R'; 64]));
            Ok(())
        };
        block_on_local(run_check).unwrap();
    }

    #[test]
    fn recognize_a_prepared_commit_by_its_time() {
        for (time_us, is_expected) in [(99, true), (98, false)] {
            let mut scan = WalScan::new(Commit { start_lsn: 80, end_lsn: 120, transaction_id: 7, time_us: 99 });
            let result =
                [40, 0, 0x0130, 0, time_us].map(u64::to_le_bytes).iter().find_map(|word| scan.scan_word(word, 8192));
            assert_eq!(result, Some(is_expected));
        }
    }

    #[test]
    fn recognize_a_replicated_commit_by_the_time_of_its_origin() {
        for (origin_time_us, is_expected) in [(99_i64, true), (98, false)] {
            let mut scan = WalScan::new(Commit { start_lsn: 80, end_lsn: 176, transaction_id: 7, time_us: 99 });
            let mut record = [0; 96];
            record[..8].copy_from_slice(&u64::to_le_bytes(93 | 7 << 32));
            record[85..93].copy_from_slice(&origin_time_us.to_le_bytes());
            let result = record.as_chunks().0.iter().find_map(|word| scan.scan_word(word, 8192));
            assert_eq!(result, Some(is_expected));
        }
    }
}

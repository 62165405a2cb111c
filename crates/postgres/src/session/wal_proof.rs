//! Proves how much of the log's history a promoted or restored server has, by reading its physical WAL.
//!
//! Neither the switch point of a timeline nor a restored slot shows that: a restored disk keeps its timeline, and writes other
//! commits at the same LSNs. A commit record that the log has seen proves the WAL up to that record. The WAL after it is from
//! the same run up to the next shutdown checkpoint or end of recovery, one of which precedes every start and promotion.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use pg_walstream::format_lsn;
use tokio::time::timeout;

use super::TOO_MANY_CONNECTIONS;
use super::target::Target;
use crate::connection::{Connection, PostgresUrl};
use crate::decoder::{Commit, DATA_HEADER_BYTES, KEEPALIVE_TAG};
use crate::error::{Reload, Result, SourceError};
use crate::source::SampledCommit;

const SENDER_EXIT_TIMEOUT: Duration = Duration::from_secs(5);
const SENDER_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The requested WAL is flushed, so a server that is silent for this long is lost.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

/// A server that is slower only costs markers: see `Ingest::apply_progress`.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// How often a scan is repeated after its connection was closed.
const SCAN_RETRY_COUNT_MAX: u32 = 2;

/// Bounds the delay of the reload.
const SCANNED_BYTES_MAX: u64 = 1 << 30;

// The format, from `xlog_internal.h` and `xlogrecord.h`. Records and page headers are aligned to a word.
const WORD_BYTES: usize = 8;
const SHORT_PAGE_HEADER_WORD_COUNT: usize = 3;
const LONG_PAGE_HEADER_WORD_COUNT: usize = 5;
const XLP_LONG_HEADER: u8 = 0x02;
/// Set after a crash within a record.
const XLP_FIRST_IS_OVERWRITE_CONTRECORD: u8 = 0x08;
const RECORD_XID_OFFSET: usize = 4;
/// Of `xl_info`, which `xl_rmid` follows.
const RECORD_TYPE_OFFSET: usize = 16;
/// `XLOG_CHECKPOINT_SHUTDOWN` and `XLOG_END_OF_RECOVERY`.
const RUN_BOUNDARY_TYPES: [[u8; 2]; 2] = [[0, 0], [0x90, 0]];
const RM_XACT_ID: u8 = 1;
const XLOG_XACT_OPMASK: u8 = 0x70;
/// `XLOG_XACT_COMMIT` and `XLOG_XACT_COMMIT_PREPARED`.
const COMMIT_OPERATIONS: [u8; 2] = [0, 0x30];
const RECORD_HEADER_BYTES: usize = 24;
const XLR_BLOCK_ID_DATA_SHORT: u8 = 255;
const XLR_BLOCK_ID_DATA_LONG: u8 = 254;
const XLR_BLOCK_ID_ORIGIN: u8 = 253;
/// Includes the local time of a commit record, with or without a replication origin.
const RECORD_PREFIX_BYTES: usize = 48;
/// Includes the unaligned last field of a commit record with a replication origin: the time that `pgoutput` then sends.
const RECORD_SUFFIX_BYTES: usize = 2 * WORD_BYTES;

/// What the server's WAL shows of the log's history.
#[derive(Clone, Copy, Default)]
pub(crate) struct WalProof {
    /// Where the server's timeline left that of the checkpoint. `None` if it is the same, or no descendant.
    pub switch_lsn: Option<u64>,
    /// The result of `read_proven_lsn`, or 0 if the WAL was not read.
    pub proven_lsn: u64,
    /// The last commit that the scan found. No other one ends between it and `proven_lsn`.
    pub last_commit: Option<Commit>,
    /// Whether the WAL was proven up to its end, so that the server has not restarted since the log's commit.
    pub is_same_run: bool,
}

/// Compares `commits`, the newest first, with a server's WAL, until one of them is part of it.
pub(crate) struct CommitSearch {
    end_lsn: u64,
    /// The start of the oldest commit so far that the WAL lacks.
    disproved_lsn: u64,
}

impl CommitSearch {
    pub fn new(end_lsn: u64) -> Self {
        Self { end_lsn, disproved_lsn: u64::MAX }
    }

    /// `run_end_lsn` is where the WAL of the run that wrote `sample` ends, or 0 if the server lacks `sample`. Returns the
    /// proven LSN, or `None` if the next commit has to be compared.
    pub fn add_result(&mut self, sample: SampledCommit, run_end_lsn: u64) -> Option<u64> {
        if run_end_lsn == 0 {
            self.disproved_lsn = sample.commit.start_lsn;
            return None;
        }
        // The log has left this run, at an unknown LSN, if the run has other WAL in place of a later commit.
        let proven_lsn = run_end_lsn.min(self.end_lsn);
        Some(if proven_lsn > self.disproved_lsn { proven_lsn.min(sample.get_covered_lsn()) } else { proven_lsn })
    }
}

/// Returns the LSN, at most `end_lsn`, up to which the server's WAL of `timeline` is that of the run which wrote the
/// first of `commits` that it has, and `WalProof::last_commit`. The LSN is 0 if it has none of them, has removed that WAL,
/// or refuses to send it.
///
/// Uses one WAL sender at a time, and fails if it gets none.
pub(super) async fn read_proven_lsn(
    url: &PostgresUrl,
    target: &Target,
    timeline: u32,
    commits: &[SampledCommit],
    end_lsn: u64,
) -> Result<(u64, Option<Commit>)> {
    let mut search = CommitSearch::new(end_lsn);
    for &sample in commits {
        let scan_end_lsn = end_lsn.min(sample.commit.end_lsn + SCANNED_BYTES_MAX);
        let (scan, error) = scan_wal(url, target, timeline, sample.commit, scan_end_lsn).await?;
        if let Some(proven_lsn) = search.add_result(sample, scan.proven_lsn).or(error.map(|_| 0)) {
            return Ok((proven_lsn, scan.last_commit));
        }
    }
    Ok((0, None))
}

/// Returns whether the server of `connection` accepts physical replication.
pub(super) async fn probe_physical_replication(mut connection: Connection, timeline: u32, flush_lsn: u64) -> bool {
    let result = timeout(PROBE_TIMEOUT, connection.start_physical_replication(flush_lsn, timeline)).await;
    let result = result.unwrap_or_else(|elapsed| Err(std::io::Error::from(elapsed).into()));
    result
        .inspect_err(|error| tracing::info!("physical replication failed, so only commits advance the log: {error}"))
        .is_ok()
}

/// Returns the end of the WAL that the log has followed up to `head_lsn`. The positions of a deploy are between two words,
/// and have no WAL.
pub(super) fn get_wal_end_lsn(head_lsn: u64) -> u64 {
    head_lsn - head_lsn % WORD_BYTES as u64
}

/// Returns whether a restore before the run `server_start_us` may have lost WAL between `anchor` and `head_lsn`. If the
/// checkpoint names no run, only the anchor's time shows whether the server has restarted.
pub(super) fn needs_check_above_anchor(
    anchor: Commit,
    head_lsn: u64,
    is_run_known: bool,
    server_start_us: i64,
) -> bool {
    anchor.end_lsn < head_lsn && (is_run_known || anchor.get_unix_time_us() < server_start_us)
}

/// Returns a reload if the run that wrote `anchor` ends below `end_lsn` in the server's WAL, or if that WAL cannot be read.
/// The replay of `anchor` proves no later commit, such as one of an unpublished table.
pub(super) async fn find_loss_above_anchor(
    url: &PostgresUrl,
    target: &Target,
    timeline: u32,
    anchor: Commit,
    end_lsn: u64,
) -> Result<Option<Reload>> {
    let (WalScan { proven_lsn, .. }, error) = scan_wal(url, target, timeline, anchor, end_lsn).await?;
    let message = match error {
        Some(error) => format!("cannot read the WAL that precedes the restart: {error}"),
        None if (anchor.end_lsn..end_lsn).contains(&proven_lsn) => {
            format!("the server's WAL differs from the log's history below {}", format_lsn(end_lsn))
        }
        // If the server lacks `anchor`, its replay fails.
        None => return Ok(None),
    };
    Ok(Some(Reload { message, surviving_lsn: proven_lsn.max(anchor.end_lsn) }))
}

/// Returns the last attempt to scan the WAL from `commit` to `end_lsn`, and the error that ended it.
async fn scan_wal(
    url: &PostgresUrl,
    target: &Target,
    timeline: u32,
    commit: Commit,
    end_lsn: u64,
) -> Result<(WalScan, Option<SourceError>)> {
    let mut retry_count = 0;
    loop {
        let connection = wait_for_wal_sender(url, target, "livejoin-history").await?;
        let mut scan = WalScan::new(commit, end_lsn);
        let Err(error) = scan.read_wal(connection, timeline).await else { return Ok((scan, None)) };
        tracing::warn!("cannot read the WAL that precedes the failover or restart: {error}");
        let is_timeout = matches!(&error, SourceError::Connection(cause) if cause.kind() == ErrorKind::TimedOut);
        if is_timeout || !is_connection_lost(&error) || retry_count == SCAN_RETRY_COUNT_MAX {
            return Ok((scan, Some(error)));
        }
        retry_count += 1;
    }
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
            Err(error) if error.to_string().contains(TOO_MANY_CONNECTIONS) => error,
            Err(error) => return Err(error),
        };
        if Instant::now() >= deadline {
            return Err(error);
        }
        tokio::time::sleep(SENDER_POLL_INTERVAL).await;
    }
}

struct WalScan {
    commit: Commit,
    end_lsn: u64,
    /// Of the next word.
    lsn: u64,
    record_start_lsn: u64,
    /// The unread words of the current page header and record.
    header_word_count: usize,
    record_word_count: usize,
    /// The prefix and the suffix of the current record.
    record_excerpt: Vec<u8>,
    /// 0 until `commit` is found.
    proven_lsn: u64,
    /// The last commit that ends at or below `proven_lsn` and `end_lsn`, unless its record has an unknown format.
    last_commit: Option<Commit>,
}

impl WalScan {
    fn new(commit: Commit, end_lsn: u64) -> Self {
        Self {
            commit,
            end_lsn,
            lsn: commit.start_lsn,
            record_start_lsn: commit.start_lsn,
            header_word_count: 0,
            record_word_count: 0,
            record_excerpt: Vec::new(),
            proven_lsn: 0,
            last_commit: None,
        }
    }

    async fn read_wal(&mut self, mut connection: Connection, timeline: u32) -> Result<()> {
        let page_bytes = connection.query_json("SHOW wal_block_size").await?;
        let start = connection.start_physical_replication(self.lsn, timeline);
        timeout(RESPONSE_TIMEOUT, start).await.map_err(std::io::Error::from)??;
        while self.lsn < self.end_lsn {
            let message =
                timeout(RESPONSE_TIMEOUT, connection.receive_copy_data()).await.map_err(std::io::Error::from)??;
            let wal = message.get(DATA_HEADER_BYTES..).filter(|_| message[0] != KEEPALIVE_TAG).unwrap_or_default();
            if !wal.as_chunks().0.iter().all(|word| self.scan_word(word, page_bytes)) {
                return Ok(());
            }
        }
        // `end_lsn` may be within a record.
        if self.proven_lsn > 0 {
            self.proven_lsn = self.end_lsn;
        }
        Ok(())
    }

    /// Returns false once nothing further can be proven.
    fn scan_word(&mut self, word: &[u8; WORD_BYTES], page_bytes: u64) -> bool {
        if self.lsn.is_multiple_of(page_bytes) {
            let page_flags = word[2];
            if page_flags & XLP_FIRST_IS_OVERWRITE_CONTRECORD != 0 {
                return false;
            }
            let is_long = page_flags & XLP_LONG_HEADER != 0;
            self.header_word_count = if is_long { LONG_PAGE_HEADER_WORD_COUNT } else { SHORT_PAGE_HEADER_WORD_COUNT };
        }
        self.lsn += WORD_BYTES as u64;
        // Other WAL in place of the commit can have any record length.
        if self.proven_lsn == 0 && self.lsn > self.commit.end_lsn {
            return false;
        }
        if self.header_word_count > 0 {
            self.header_word_count -= 1;
            return true;
        }
        if self.record_word_count == 0 {
            // The zeros that follow a switch of the WAL file count as records of one word.
            let record_bytes = u64::from_le_bytes(*word) as u32 as usize;
            self.record_word_count = record_bytes.div_ceil(WORD_BYTES).max(1);
            self.record_excerpt.clear();
            self.record_start_lsn = self.lsn - WORD_BYTES as u64;
        }
        if self.record_excerpt.len() == RECORD_PREFIX_BYTES + RECORD_SUFFIX_BYTES {
            self.record_excerpt.drain(RECORD_PREFIX_BYTES..RECORD_PREFIX_BYTES + WORD_BYTES);
        }
        self.record_excerpt.extend(word);
        self.record_word_count -= 1;
        self.record_word_count > 0 || self.finish_record()
    }

    /// Returns whether the record that ends at `lsn` is proven.
    fn finish_record(&mut self) -> bool {
        let (excerpt, Commit { end_lsn, transaction_id, time_us, .. }) = (&self.record_excerpt, self.commit);
        let has_field = |offset, bytes: &[u8]| excerpt.get(offset..).is_some_and(|rest: &[u8]| rest.starts_with(bytes));
        let is_proven = if self.proven_lsn == 0 {
            // The header of a `COMMIT PREPARED` has no transaction id.
            self.lsn == end_lsn
                && [transaction_id, 0].iter().any(|id| has_field(RECORD_XID_OFFSET, &id.to_le_bytes()))
                && (0..excerpt.len()).any(|offset| has_field(offset, &time_us.to_le_bytes()))
        } else {
            !RUN_BOUNDARY_TYPES.iter().any(|record_type| has_field(RECORD_TYPE_OFFSET, record_type))
        };
        let is_commit = matches!(excerpt.get(RECORD_TYPE_OFFSET..), Some(&[info, RM_XACT_ID, ..])
            if COMMIT_OPERATIONS.contains(&(info & XLOG_XACT_OPMASK)));
        if is_proven && is_commit && self.lsn <= self.end_lsn {
            self.last_commit = self.parse_commit();
        }
        if is_proven {
            self.proven_lsn = self.lsn;
        }
        is_proven
    }

    /// Parses the commit record that ends at `lsn`. Its data starts with the local time.
    fn parse_commit(&self) -> Option<Commit> {
        let data = match self.record_excerpt.get(RECORD_HEADER_BYTES..)? {
            [XLR_BLOCK_ID_ORIGIN, _, _, rest @ ..] | rest => rest,
        };
        let ([XLR_BLOCK_ID_DATA_SHORT, _, data @ ..] | [XLR_BLOCK_ID_DATA_LONG, _, _, _, _, data @ ..]) = data else {
            return None;
        };
        Some(Commit {
            start_lsn: self.record_start_lsn,
            end_lsn: self.lsn,
            transaction_id: u32::from_le_bytes(*self.record_excerpt[RECORD_XID_OFFSET..].first_chunk()?),
            time_us: i64::from_le_bytes(*data.first_chunk()?),
        })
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
            let commit = Commit { start_lsn: 80, end_lsn: 120, transaction_id: 7, time_us: 99 };
            let result =
                read_proven_lsn(&servers[1].get_url().parse()?, &target, 1, &[SampledCommit::new(commit)], 200).await;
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
    fn find_the_last_commit_by_which_a_later_scan_recognizes_the_wal() {
        let server = TestPostgres::start_with_settings(&[("autovacuum", "off"), ("max_prepared_transactions", "1")]);
        let run_check = async {
            let url = server.get_url().parse()?;
            let mut connection = Connection::open_for_queries(&url, "test").await?;
            let target = Target::read(&mut connection).await?;
            connection.execute("SET synchronous_commit = on; SET default_transaction_read_only = off").await?;
            let lsn_sql = "SELECT pg_current_wal_flush_lsn() - '0/0'";
            let origin_sql = "SELECT pg_replication_origin_create('a'), pg_replication_origin_session_setup('a')";
            for statements in [
                &["CREATE TABLE public.items ()"][..],
                &["BEGIN; INSERT INTO public.items SELECT; PREPARE TRANSACTION 'a'", "COMMIT PREPARED 'a'"],
                &[origin_sql, "INSERT INTO public.items SELECT"],
            ] {
                let start_lsn = connection.query_json(lsn_sql).await?;
                for sql in statements {
                    connection.execute(sql).await?;
                }
                let commit_lsn: u64 = connection.query_json(lsn_sql).await?;
                connection.execute("CHECKPOINT").await?;
                let end_lsn = connection.query_json(lsn_sql).await?;
                let start = Commit { start_lsn, end_lsn: start_lsn, transaction_id: 0, time_us: 0 };
                let mut scan = WalScan { proven_lsn: start_lsn, ..WalScan::new(start, end_lsn) };
                scan.read_wal(wait_for_wal_sender(&url, &target, "test").await?, 1).await?;
                let commit = scan.last_commit.unwrap();
                assert!((start_lsn + 1..=commit_lsn).contains(&commit.end_lsn), "{statements:?}: {commit:?}");
                let proof = read_proven_lsn(&url, &target, 1, &[SampledCommit::new(commit)], end_lsn).await?;
                assert_eq!(proof, (end_lsn, Some(commit)), "{statements:?}");
            }
            Ok(())
        };
        block_on_local(run_check).unwrap();
    }

    #[test]
    fn check_the_wal_above_the_anchor_of_a_checkpoint_without_a_run_after_a_restart() {
        let anchor = Commit { start_lsn: 80, end_lsn: 120, transaction_id: 7, time_us: 99 };
        let needs_check =
            |offset_us| needs_check_above_anchor(anchor, 200, false, anchor.get_unix_time_us() + offset_us);
        assert_eq!([-1, 1].map(needs_check), [false, true]);
    }

    #[test]
    #[should_panic(expected = "N1011: the old time of an origin counts as a restart")]
    fn check_no_wal_above_an_anchor_with_an_old_origin_time() {
        // The current run has written the anchor, with the earlier time of its origin.
        let anchor = Commit { start_lsn: 80, end_lsn: 120, transaction_id: 7, time_us: 99 };
        let needs_check = needs_check_above_anchor(anchor, 200, false, anchor.get_unix_time_us() + 1_000_000);
        assert!(!needs_check, "N1011: the old time of an origin counts as a restart");
    }

    #[test]
    fn recognize_a_prepared_commit_by_its_time() {
        for (time_us, expected_lsn) in [(99, 120), (98, 0)] {
            let mut scan =
                WalScan::new(Commit { start_lsn: 80, end_lsn: 120, transaction_id: 7, time_us: 99 }, u64::MAX);
            [40, 0, 0x0130, 0, time_us].map(u64::to_le_bytes).iter().for_each(|word| _ = scan.scan_word(word, 8192));
            assert_eq!(scan.proven_lsn, expected_lsn);
        }
    }

    #[test]
    fn recognize_a_replicated_commit_by_the_time_of_its_origin() {
        for (origin_time_us, expected_lsn) in [(99_i64, 176), (98, 0)] {
            let mut scan =
                WalScan::new(Commit { start_lsn: 80, end_lsn: 176, transaction_id: 7, time_us: 99 }, u64::MAX);
            let mut record = [0; 96];
            record[..8].copy_from_slice(&u64::to_le_bytes(93 | 7 << 32));
            record[85..93].copy_from_slice(&origin_time_us.to_le_bytes());
            record.as_chunks().0.iter().for_each(|word| _ = scan.scan_word(word, 8192));
            assert_eq!(scan.proven_lsn, expected_lsn);
        }
    }

    #[test]
    fn end_the_proof_at_a_restart_or_a_promotion() {
        let encode_record = |record_type: [u8; 2]| {
            [40 | 7 << 32, 0, u16::from_le_bytes(record_type).into(), 0, 99].map(u64::to_le_bytes)
        };
        // An online checkpoint, a shutdown checkpoint and an end of recovery.
        for (info, expected_lsn) in [(0x10, 200), (0, 120), (0x90, 120)] {
            let mut scan =
                WalScan::new(Commit { start_lsn: 80, end_lsn: 120, transaction_id: 7, time_us: 99 }, u64::MAX);
            let records = [[0, 1], [info, 0], [0, 1]].map(encode_record);
            let is_complete = records.as_flattened().iter().all(|word| scan.scan_word(word, 8192));
            assert_eq!((scan.proven_lsn, is_complete), (expected_lsn, expected_lsn == 200));
        }
    }
}

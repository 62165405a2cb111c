//! Shares a gateway's connections and result bytes among the subjects of tokens.
//!
//! A subject is refused once it holds as much as remains free. So one subject gets at most half, a second one half of the
//! rest, and a new subject finds room, without a fixed quota that an idle gateway would enforce for nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_cluster::{MemoryPool, Priority};
use livejoin_protocol::change::ChangeBody;
use livejoin_protocol::client::error_code;
use livejoin_sql::JsonObject;
use slotmap::SecondaryMap;
use xxhash_rust::xxh3::xxh3_128;

use crate::account::{Account, BufferCounter, Charge};
use crate::request_memory::RequestCharge;
use crate::{ClientError, ConnectionId, GatewayConfig};

/// Smaller buffers are counted only if they are fetch answers, so that ordinary deliveries cost nothing.
pub(crate) const CHARGED_BYTES_MIN: usize = 16 << 10;

/// A subject may hold this much even if no bytes remain free, so that its small results still load.
const HELD_BYTES_LIMIT_MIN: usize = 64 << 10;

/// Above `Priority::Cache`, a subject's results take at most one part in this many of the pool's free bytes.
const SMALL_RESULT_DIVISOR: usize = 16;

/// A subject's new connections and one-shot queries per second, as a multiple of `GatewayConfig::max_request_rate`.
const ADMISSION_RATE_FACTOR: u32 = 5;

/// The admissions of this period are granted at once. Those of a second one are delayed, and further ones refused.
const ADMISSION_BURST_PERIOD: Duration = Duration::from_secs(5);

/// Each view and fetch has a copy of its tenant's name, so a longer value is replaced by its hash.
const CLAIM_BYTES_MAX: usize = 256;

/// Returns `name=value`, with the value as JSON.
pub(crate) fn format_claim(claims: &JsonObject, name: &str) -> Option<Arc<str>> {
    let text = match claims.get(name)?.get() {
        value if value.len() > CLAIM_BYTES_MAX => format!("{name}=#{:032x}", xxh3_128(value.as_bytes())),
        value => format!("{name}={value}"),
    };
    Some(text.into())
}

/// A token without `sub` is its own subject.
pub(crate) fn format_subject(claims: &JsonObject, token: &str) -> Arc<str> {
    format_claim(claims, "sub").unwrap_or_else(|| format!("token={:032x}", xxh3_128(token.as_bytes())).into())
}

#[derive(Default)]
pub(crate) struct Subjects {
    /// Randomly seeded, because clients may choose their subject.
    accounts: HashMap<Arc<str>, Arc<Account>>,
    /// When each recently admitted subject has its whole burst again, as in the generic cell rate algorithm.
    admission_clocks: HashMap<Arc<str>, Instant>,
    /// The authenticated connections.
    connections: SecondaryMap<ConnectionId, Arc<Account>>,
    all_buffers: Arc<BufferCounter>,
    pub memory_pool: MemoryPool,
}

impl Subjects {
    /// Counts `connection` toward `subject`, instead of its previous one.
    pub fn admit_connection(
        &mut self,
        connection: ConnectionId,
        subject: Arc<str>,
        config: &GatewayConfig,
    ) -> Result<(), ClientError> {
        if self.connections.get(connection).is_some_and(|account| account.subject == subject) {
            return Ok(());
        }
        self.remove_connection(connection);
        let create_account = |subject: &Arc<str>| Arc::new(Account::new(subject.clone(), self.all_buffers.clone()));
        let account = self.accounts.entry(subject).or_insert_with_key(create_account);
        let free_count = config.max_connections.saturating_sub(self.connections.len());
        let limit = config.max_subject_connections.unwrap_or(free_count);
        let count = account.connection_count.load(Relaxed);
        if count >= limit {
            let message = format!("the token's subject has {count} connections to this gateway; its limit is {limit}");
            return Err(ClientError::new(error_code::RATE_LIMITED, message));
        }
        account.connection_count.fetch_add(1, Relaxed);
        self.connections.insert(connection, account.clone());
        Ok(())
    }

    /// Returns when a new connection or one-shot query of `subject` may be served.
    pub fn reserve_admission(
        &mut self,
        subject: Arc<str>,
        now: Instant,
        config: &GatewayConfig,
    ) -> Result<Instant, ClientError> {
        let rate = config.max_request_rate.max(1).saturating_mul(ADMISSION_RATE_FACTOR);
        let clock = self.admission_clocks.entry(subject).or_insert(now);
        let backlog = clock.saturating_duration_since(now) + Duration::from_secs(1) / rate;
        if backlog > 2 * ADMISSION_BURST_PERIOD {
            let message = format!("the token's subject starts over {rate} connections and one-shot queries per second");
            return Err(ClientError::new(error_code::RATE_LIMITED, message));
        }
        *clock = now + backlog;
        Ok(now + backlog.saturating_sub(ADMISSION_BURST_PERIOD))
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if let Some(account) = self.connections.remove(connection) {
            account.connection_count.fetch_sub(1, Relaxed);
        }
    }

    /// Visits the accounts only once they far outnumber the connections.
    pub fn remove_unused_accounts(&mut self, now: Instant) {
        self.admission_clocks.retain(|_, clock| *clock > now);
        if self.accounts.len() > 2 * self.connections.len() {
            self.accounts.retain(|_, account| Arc::strong_count(account) > 1);
        }
    }

    pub fn get_account(&self, connection: ConnectionId) -> Option<&Arc<Account>> {
        self.connections.get(connection)
    }

    pub fn get_connection_count(&self) -> usize {
        self.connections.len()
    }

    pub fn get_held_bytes(&self) -> usize {
        self.all_buffers.get_byte_count()
    }

    pub fn count_request_bytes(&self) -> usize {
        self.accounts.values().map(|account| account.request_bytes.load(Relaxed)).sum()
    }

    /// As `RequestCharge::try_new`, for the subject of the authenticated `connection`.
    pub fn charge_request(
        &self,
        connection: ConnectionId,
        byte_count: usize,
        replaced: Option<&RequestCharge>,
    ) -> Result<RequestCharge, ClientError> {
        RequestCharge::try_new(&self.connections[connection], &self.memory_pool, byte_count, replaced)
    }

    /// Returns `bytes`, which count toward the subject of `connection` if they are large.
    pub fn charge_bytes(&self, connection: ConnectionId, bytes: Bytes) -> Bytes {
        match (bytes.len() >= CHARGED_BYTES_MIN).then(|| self.get_account(connection)).flatten() {
            Some(account) => account.charge_bytes(bytes),
            None => bytes,
        }
    }

    /// Like `charge_bytes`, for a `body` that no other connection uses.
    pub fn charge_change(&self, connection: ConnectionId, body: &mut ChangeBody) {
        body.wrap_buffer(|bytes| self.charge_bytes(connection, bytes));
    }

    /// Counts a `body` that other connections may hold too, even a small one, while the returned value exists.
    pub fn charge_shared_change(&self, connection: ConnectionId, body: &ChangeBody) -> Option<Charge> {
        let account = self.get_account(connection).filter(|_| body.get_size_bytes() > 0)?;
        Some(account.create_charge(body.share_buffer()))
    }

    /// As for requests, the range above `Priority::Cache` is left to subjects that hold little.
    fn get_result_bytes_max(&self) -> usize {
        let small_limit = self.memory_pool.get_free_bytes(Priority::Update) / SMALL_RESULT_DIVISOR;
        self.memory_pool.get_free_bytes(Priority::Cache).max(small_limit)
    }

    /// Fails if the subject of `connection` holds more bytes than remain free.
    pub fn check_held_bytes(&self, connection: ConnectionId, config: &GatewayConfig) -> Result<(), ClientError> {
        let held_bytes = self.get_account(connection).map_or(0, |account| account.get_held_bytes());
        let limit = config.max_unsent_bytes.saturating_sub(self.get_held_bytes());
        let limit = limit.min(self.get_result_bytes_max()).max(HELD_BYTES_LIMIT_MIN);
        if held_bytes > limit {
            let message = format!("the token's subject has {held_bytes} bytes of unsent results; its limit is {limit}");
            return Err(ClientError::new(error_code::RATE_LIMITED, message));
        }
        Ok(())
    }

    /// Fails if one write has allocated `encoded_bytes`, and fewer remain free. JSON can be many times the size of the
    /// results that `check_held_bytes` has admitted.
    pub fn check_encoded_bytes(&self, encoded_bytes: usize) -> Result<(), ClientError> {
        if encoded_bytes <= HELD_BYTES_LIMIT_MIN {
            return Ok(());
        }
        let limit = self.get_result_bytes_max();
        if encoded_bytes > limit {
            let message = format!("a message has {encoded_bytes} bytes of results; the free memory allows {limit}");
            return Err(ClientError::new(error_code::RATE_LIMITED, message));
        }
        Ok(())
    }

    /// Fails if the pool needs the unsent bytes of a `connection` whose client does not read.
    pub fn check_blocked_connection(
        &self,
        connection: ConnectionId,
        config: &GatewayConfig,
    ) -> Result<(), ClientError> {
        if self.memory_pool.has_room(Priority::Cache) {
            Ok(())
        } else if self.memory_pool.has_room(Priority::Update) {
            self.check_held_bytes(connection, config)
        } else {
            // Small writes are not charged.
            let message = "the gateway is at its memory budget, and the client does not read its results";
            Err(ClientError::new(error_code::UNAVAILABLE, message))
        }
    }
}

#[cfg(test)]
mod tests {
    use livejoin_progress::Version;
    use livejoin_protocol::change::{ChangeWriter, Value};
    use livejoin_protocol::view::Handle;
    use slotmap::SlotMap;

    use super::*;
    use crate::catalog::PreparedQuery;
    use crate::output::{MessageFormat, ResultEntry, ResultsMessage};
    use crate::{MessageBuffer, MessagePart};

    #[test]
    fn hold_one_copy_of_a_result_for_all_its_subscriptions_and_refuse_only_its_subject() {
        let config = GatewayConfig { max_unsent_bytes: 1 << 20, ..GatewayConfig::default() };
        let (mut subjects, mut ids) = (Subjects::default(), SlotMap::<ConnectionId, ()>::default());
        let [reader, other] = ["a", "b"].map(|subject| {
            let id = ids.insert(());
            subjects.admit_connection(id, subject.into(), &config).map(|()| id).unwrap()
        });
        let mut writer = ChangeWriter::default();
        (0..27_000).for_each(|index| writer.append_insert(&[0; 12], index % 2048, 0, std::iter::empty::<Value>()));
        let mut body = writer.finish_body();
        subjects.charge_change(reader, &mut body);
        let (query, mut output) = (PreparedQuery::default(), MessageBuffer::default());
        for format in &mut [false, true].map(MessageFormat::new) {
            output.start_results(format, ResultsMessage::Update, Version::INITIAL);
            for id in 0..256 {
                let (handle, body) = (Handle { log_tag: 0, query_tag: 0, checksum: 0 }, &body);
                let (kind, is_first, is_rewound) = (None, false, false);
                let entry = ResultEntry { id, query: &query, handle, kind, is_first, is_rewound, body };
                output.append_result(format, entry).unwrap();
            }
            output.finish_results(format);
        }
        for message in output.iter() {
            let (mut copied_bytes, mut shared_parts) = (0, Vec::new());
            message.visit_parts(|part| match part {
                MessagePart::Inline(bytes) => copied_bytes += bytes.len(),
                MessagePart::Shared(bytes) => shared_parts.push(bytes.as_ptr_range()),
            });
            assert!(copied_bytes < 32 << 10);
            assert_eq!(shared_parts, vec![shared_parts[0].clone(); 256]);
            assert_eq!(shared_parts[0] == body.get_operations().as_ptr_range(), message.is_binary());
        }
        assert_eq!(subjects.check_held_bytes(reader, &config), Ok(()));

        let _second_result = subjects.charge_bytes(reader, vec![b' '; 400 << 10].into());
        assert_eq!(subjects.check_held_bytes(reader, &config).unwrap_err().code, error_code::RATE_LIMITED);
        assert_eq!(subjects.check_held_bytes(other, &config), Ok(()));
        let excess_result = subjects.charge_bytes(reader, vec![b' '; 1 << 20].into());
        let _small_result = subjects.charge_bytes(other, vec![b' '; HELD_BYTES_LIMIT_MIN].into());
        assert_eq!(subjects.check_held_bytes(other, &config), Ok(()));
        drop(excess_result);
        drop((output, body));
        assert_eq!(subjects.check_held_bytes(reader, &config), Ok(()));
    }

    #[test]
    fn leave_connections_for_others_however_many_a_subject_opens() {
        let config = GatewayConfig { max_connections: 64, ..GatewayConfig::default() };
        let (mut subjects, mut ids) = (Subjects::default(), SlotMap::<ConnectionId, ()>::default());
        let admitted_counts = ["a", "b", "c"].map(|subject| {
            (0..100).filter(|_| subjects.admit_connection(ids.insert(()), subject.into(), &config).is_ok()).count()
        });
        assert_eq!(admitted_counts, [32, 16, 8]);
        ids.keys().for_each(|id| subjects.remove_connection(id));
        subjects.remove_unused_accounts(Instant::now());
        assert!(subjects.accounts.is_empty());
    }
}

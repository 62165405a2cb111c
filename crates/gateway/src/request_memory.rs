//! Charges a subject for the memory that its requests keep allocated: connections, claims, subscriptions and parameters.
//!
//! A charge is an estimate, but the free bytes that it is compared with are measured. So the estimates decide only who is
//! refused, and the pool decides when. A subject may hold as much as remains free below `Priority::Cache`. The range from there
//! to `Priority::FirstResult` is left to small subjects, which therefore still find room after many large ones.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use livejoin_cluster::{MemoryPool, Priority};
use livejoin_protocol::client::{SubscriptionRequest, error_code};

use crate::ClientError;
use crate::account::Account;

/// A small subject holds at most one part in this many of the bytes that remain free for first results.
const SMALL_SUBJECT_DIVISOR: usize = 256;

/// A WebSocket's task, buffers and state.
pub(crate) const WEBSOCKET_BYTES: usize = 4 << 10;

/// The same for an HTTP connection.
pub(crate) const HTTP_CONNECTION_BYTES: usize = 24 << 10;

/// A cursor with a view and a fetch of its own, or an unbound entry with its group.
pub(crate) const CURSOR_BYTES: usize = 1 << 10;

/// An entry of `Connection::sync_versions`.
pub(crate) const SYNC_VERSION_BYTES: usize = 32;

/// Counts toward an account until it is dropped.
pub(crate) struct RequestCharge {
    account: Arc<Account>,
    byte_count: usize,
}

impl RequestCharge {
    /// The caller drops `replaced` afterwards. Admitted work thus keeps its bytes, and a small subject's may grow in a full pool.
    pub fn try_new(
        account: &Arc<Account>,
        pool: &MemoryPool,
        byte_count: usize,
        replaced: Option<&Self>,
    ) -> Result<Self, ClientError> {
        // A refresh can move a connection to another subject.
        let replaced_bytes = replaced.filter(|old| Arc::ptr_eq(&old.account, account)).map_or(0, |old| old.byte_count);
        if byte_count > replaced_bytes {
            let total_bytes = account.request_bytes.load(Relaxed) + (byte_count - replaced_bytes);
            let priority = if replaced.is_some() { Priority::Update } else { Priority::FirstResult };
            let limit = pool.get_free_bytes(Priority::Cache).max(pool.get_free_bytes(priority) / SMALL_SUBJECT_DIVISOR);
            if total_bytes > limit {
                let message = format!(
                    "the requests of the token's subject need {total_bytes} bytes of this gateway's memory; its limit is {limit}"
                );
                return Err(ClientError::new(error_code::UNAVAILABLE, message));
            }
        }
        Ok(Self::new(account, byte_count))
    }

    fn new(account: &Arc<Account>, byte_count: usize) -> Self {
        account.request_bytes.fetch_add(byte_count, Relaxed);
        Self { account: account.clone(), byte_count }
    }
}

/// Never refused, so the clone should replace the original.
impl Clone for RequestCharge {
    fn clone(&self) -> Self {
        Self::new(&self.account, self.byte_count)
    }
}

impl Drop for RequestCharge {
    fn drop(&mut self) {
        self.account.request_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

/// Returns the size of the members of `request` whose length its client chooses.
pub(crate) fn count_request_bytes(request: &SubscriptionRequest) -> usize {
    let handle_bytes = request.resume.as_ref().map_or(0, |token| token.handle.len());
    request.query.len() + request.params.get_size_bytes() + handle_bytes
}

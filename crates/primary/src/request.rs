//! The requests and responses of the primary's state machine.

use std::num::NonZeroU64;

use livejoin_progress::Version;
use livejoin_sql::ApplicationSource;

use crate::{ApiError, Transaction};

#[derive(Debug)]
pub enum Request {
    /// Applies the transactions in order, each on its own. Answered by `Reply::Transactions`.
    Commit { transactions: Vec<Transaction>, precondition: Precondition },
    /// Answered by `Reply::Status`.
    GetStatus,
    /// Answered by `Reply::Version`, as are the requests below. `allowed_drops` names the stored tables and columns
    /// that `source` may lack, as `TABLE` or `TABLE.COLUMN`. Only with `allow_breaking` may it end subscriptions.
    Deploy { source: ApplicationSource, allowed_drops: Vec<String>, allow_breaking: bool },
    /// Discards the commits above `position`.
    Rewind { timeline: u32, position: u64 },
    /// Lets a standby take over.
    StepDown,
    /// Discards the newest `lag` positions, and then steps down. Does neither if a request with `idempotency_key` has done so.
    Failover { lag: NonZeroU64, idempotency_key: Vec<u8> },
}

impl Request {
    /// Returns `StepDown` if `lag` is 0.
    pub fn create_failover(lag: u64, idempotency_key: impl Into<Vec<u8>>) -> Self {
        NonZeroU64::new(lag)
            .map_or(Self::StepDown, |lag| Self::Failover { lag, idempotency_key: idempotency_key.into() })
    }
}

/// Restricts when the transactions of a pipelined connection may be applied.
#[derive(Clone, Copy, Debug, Default)]
pub struct Precondition {
    /// A transaction gets `timeline_not_current` unless this timeline is current.
    pub timeline: Option<u32>,
    /// The request gets `unavailable` unless `Primary::get_generation` still returns this value. No transaction of a
    /// connection can therefore commit after an earlier one was dropped.
    pub generation: Option<u64>,
}

/// The version of a transaction, or why it changed nothing.
pub type Outcome = Result<Version, ApiError>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Transactions(Vec<Outcome>),
    Status { version: Version, forks: Vec<Version> },
    Version(Version),
}

/// `ApiError::Unavailable` always covers a whole request.
pub type Response = Result<Reply, ApiError>;

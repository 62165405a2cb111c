//! The ways in which a session with PostgreSQL ends.

use livejoin_sql::CompileError;
use pg_walstream::ReplicationError;

use crate::connection::ServerError;

pub(crate) type Result<T, E = SourceError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub(crate) enum SourceError {
    #[error("{0}")]
    Server(ServerError),
    #[error("the connection to PostgreSQL failed: {0}")]
    Connection(#[from] std::io::Error),
    /// A setting, privilege, table or value that an operator has to change.
    #[error("{0}")]
    Setup(String),
    #[error("PostgreSQL sent an unexpected response: {0}")]
    Response(String),
    #[error("{}", .0.message)]
    Reload(Reload),
    #[error("the definition of a replicated table has changed")]
    CatalogChanged,
    #[error("a statement waits for an exclusive lock on the table, so the copy is abandoned")]
    LockRequested,
    #[error("the slot has retained {bytes_max} bytes of WAL during the snapshot")]
    WalLimit { bytes_max: u64 },
    #[error("a new connection has another server or other settings: {0}")]
    TargetChanged(String),
    #[error("this source is no longer active")]
    Deactivated,
}

/// The SQLSTATE of a server that has no free connection.
pub(crate) const TOO_MANY_CONNECTIONS: &str = "53300";

/// A server that runs has no free connection, refuses the role or its password, or admits nobody to the database.
const LOGIN_REFUSAL_STATES: [&str; 5] = [TOO_MANY_CONNECTIONS, "28000", "28P01", "42501", "55000"];

impl SourceError {
    pub fn is_login_refused(&self) -> bool {
        LOGIN_REFUSAL_STATES.iter().any(|state| self.is_login_refused_with(state))
    }

    /// Returns whether a server has refused a connection attempt with `sql_state`. The attempt's message has the errors
    /// of all hosts.
    pub fn is_login_refused_with(&self, sql_state: &str) -> bool {
        matches!(self, Self::Setup(message) if message.contains(&format!("SQLSTATE {sql_state}")))
    }

    pub fn get_sql_state(&self) -> Option<&str> {
        if let Self::Server(error) = self { Some(&error.sql_state) } else { None }
    }
}

impl From<ReplicationError> for SourceError {
    fn from(error: ReplicationError) -> Self {
        Self::Response(error.to_string())
    }
}

impl From<CompileError> for SourceError {
    fn from(error: CompileError) -> Self {
        Self::Setup(error.to_string())
    }
}

impl From<Reload> for SourceError {
    fn from(reload: Reload) -> Self {
        Self::Reload(reload)
    }
}

/// Why the log cannot be continued from the replication stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Reload {
    pub message: String,
    /// Whether the database may lack commits of the log. Only a `WalProof` shows which.
    pub suggests_loss: bool,
}

/// Within a stream, the cause of a reload discards the rows of one table only.
impl From<Reload> for String {
    fn from(reload: Reload) -> Self {
        reload.message
    }
}

impl Reload {
    /// Creates a reload that discards no commit.
    pub fn new(message: impl Into<String>) -> Self {
        Self { message: message.into(), suggests_loss: false }
    }

    pub fn after_possible_loss(message: String) -> Self {
        Self { message, suggests_loss: true }
    }
}

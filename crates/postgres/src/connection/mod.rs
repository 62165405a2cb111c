//! Connections to PostgreSQL, with the session settings that fix the text form of values.

mod confirmation;
mod encoding;
mod lease;
mod liveness;
mod parameters;
mod receive_buffer;
mod startup;
mod tls;
mod wire;

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fallible_iterator::FallibleIterator;
use pg_walstream::{format_lsn, parse_lsn, system_time_to_postgres_timestamp};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::Instant;

use self::confirmation::Confirmation;
use self::encoding::Converter;
pub(crate) use self::lease::renew_leases_during;
use self::lease::{Lease, STREAM_SETTINGS_SQL, build_lease_sql};
use self::parameters::Parameters;
pub(crate) use self::wire::ServerError;
use self::wire::Wire;
use crate::error::{Reload, Result, SourceError, TOO_MANY_CONNECTIONS};

/// Otherwise a statement could resolve to a function or operator of another role, and run it with livejoin's privileges.
const SAFE_SEARCH_PATH: &str = "search_path = pg_catalog, pg_temp";

/// `transaction_timeout` exists from PostgreSQL 17 on. A setting that is set to its own value keeps it when the server
/// reloads its configuration. If PostgreSQL streamed every transaction, no marker could become the anchor.
const SESSION_SETTINGS: &str = "SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = UTC;
    SET extra_float_digits = 3; SET standard_conforming_strings = on; SET row_security = off; SET jit = off;
    SET statement_timeout = 0; SET lock_timeout = 0;
    SET default_transaction_isolation = 'read committed'; SET synchronous_commit = local;
    SET quote_all_identifiers = off;
    SELECT set_config(name, current_setting(name), false) FROM unnest('{bytea_output,lc_monetary}'::text[]) name;
    SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('idle_session_timeout', 'transaction_timeout');
    SELECT set_config(name, 'buffered', false) FROM pg_settings WHERE name = 'debug_logical_replication_streaming'";

/// Selects the `application_name` of the startup message that the backend has received. It changes nothing beyond its
/// transaction.
const STARTUP_NAME_SQL: &str = "SET LOCAL statement_timeout = 0;
    SELECT reset_val FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.=) 'application_name'";

const PROBE_NAME: &str = "livejoin-probe";

const SETUP_TIMEOUT: Duration = Duration::from_secs(30);

/// Turns the server's conversion of text off.
const UNCONVERTED_SQL: &str = "SET client_encoding = SQL_ASCII";

/// A libpq connection string: a URL, or pairs of keywords and values. It may hold a password, so it is never formatted.
#[derive(Clone)]
pub struct PostgresUrl {
    text: String,
    host_states: Arc<std::sync::Mutex<startup::HostStates>>,
}

impl PostgresUrl {
    pub fn expose_text(&self) -> &str {
        &self.text
    }
}

/// Accepts any text, because an argument parser would print a rejected value with its password.
impl FromStr for PostgresUrl {
    type Err = std::convert::Infallible;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self { text: text.to_owned(), host_states: Default::default() })
    }
}

impl fmt::Debug for PostgresUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PostgresUrl(..)")
    }
}

/// The hosts of a URL, each as `ADDRESS:PORT`.
#[derive(Clone)]
pub(crate) struct HostChoice {
    pub connected_host: String,
    pub other_hosts: Vec<String>,
}

pub(crate) struct Connection {
    wire: Wire,
    url: PostgresUrl,
    host_choice: HostChoice,
    /// The index of the connected host in `url`.
    host_index: usize,
    /// Why the earlier hosts of `url` were skipped, as far as they have responded. `None` if `url` has one host.
    skipped_host_error: Option<SourceError>,
    /// `None` until the connection is set up.
    backend_pid: Option<u32>,
    confirmation: Confirmation,
    lease: Lease,
    /// When a statement or a renewal last had its response.
    responded_at: watch::Sender<Instant>,
    converter: Option<Arc<Converter>>,
    /// See [`Converter::convert_message`].
    is_in_segment: bool,
}

/// The rows of the last statement that returns any, with values in text form.
#[derive(Default)]
pub(crate) struct QueryResult {
    column_count: usize,
    values: Vec<Option<Bytes>>,
    pub byte_count: usize,
    /// Whether the statement may have further rows, which must be received before the next statement.
    pub is_partial: bool,
}

impl QueryResult {
    pub fn get_row_count(&self) -> usize {
        self.values.len() / self.column_count.max(1)
    }

    /// Returns `None` for NULL, and outside the result.
    pub fn get_bytes(&self, row: usize, column: usize) -> Option<&[u8]> {
        self.values.get(row * self.column_count + column).filter(|_| column < self.column_count)?.as_deref()
    }

    pub fn get_value(&self, row: usize, column: usize) -> Option<String> {
        self.get_bytes(row, column).map(|bytes| String::from_utf8_lossy(bytes).into_owned())
    }
}

impl Connection {
    pub async fn open_for_queries(url: &PostgresUrl, application_name: &str) -> Result<Self> {
        Self::open(url, application_name, "false").await
    }

    /// Opens a connection for a few queries. WAL senders have a limit of their own, so one is usually free when an
    /// application has reached `max_connections`.
    pub async fn open_for_probe(url: &PostgresUrl) -> Result<Self> {
        let is_full = |error: &SourceError| error.is_login_refused_with(TOO_MANY_CONNECTIONS);
        match Self::open_for_queries(url, PROBE_NAME).await {
            Err(error) if is_full(&error) => Self::open_for_replication(url, PROBE_NAME).await.map_err(|_| error),
            // The full host may be the primary, and this one its predecessor.
            Ok(connection) if connection.get_skipped_host_error().is_some_and(is_full) => {
                Ok(Self::open_for_replication(url, PROBE_NAME).await.unwrap_or(connection))
            }
            result => result,
        }
    }

    /// Opens a connection that accepts replication commands as well as SQL.
    pub async fn open_for_replication(url: &PostgresUrl, application_name: &str) -> Result<Self> {
        Self::open(url, application_name, "database").await.map_err(|error| {
            SourceError::Setup(format!(
                "cannot open a replication connection: {error}\n\
                 It needs a role with the REPLICATION attribute (ALTER ROLE ... REPLICATION), a free slot under \
                 max_wal_senders, and no connection pooler in between."
            ))
        })
    }

    /// While `is_refused` holds, new connections prefer every other host of the URL to this connection's.
    pub fn set_host_refused(&self, is_refused: bool) {
        let indexes = &mut self.url.host_states.lock().expect("no holder panics").refused_indexes;
        _ = if is_refused { indexes.insert(self.host_index) } else { indexes.remove(&self.host_index) };
    }

    async fn open(url: &PostgresUrl, application_name: &str, replication_mode: &str) -> Result<Self> {
        let parameters = Parameters::parse(&url.text, |name| std::env::var(name).ok())
            .map_err(|cause| SourceError::Setup(format!("invalid connection parameters for PostgreSQL: {cause}")))?;
        let settings =
            [("replication", replication_mode), ("client_encoding", "UTF8"), ("application_name", application_name)];
        let settings = settings.map(|(name, value)| (name, value.to_owned()));
        let has_several_hosts = parameters.hosts.len() > 1;
        let mut hosts = Vec::from_iter(parameters.hosts.iter().map(|host| format!("{}:{}", host.address, host.port)));
        let session = startup::open_session(Arc::new(parameters), &settings, &url.host_states).await;
        let (wire, host_index, skipped_host_errors) = session.map_err(|error| SourceError::Setup(error.to_string()))?;
        let mut connection = Self {
            wire,
            url: url.clone(),
            host_choice: HostChoice { connected_host: hosts.remove(host_index), other_hosts: hosts },
            host_index,
            skipped_host_error: has_several_hosts.then_some(SourceError::Setup(skipped_host_errors)),
            backend_pid: None,
            confirmation: Confirmation::new(url, application_name),
            lease: Lease::new(),
            responded_at: watch::Sender::new(Instant::now()),
            converter: None,
            is_in_segment: false,
        };
        let setup = tokio::time::timeout(SETUP_TIMEOUT, connection.configure_session(application_name)).await;
        connection.backend_pid = Some(setup.map_err(std::io::Error::from)??);
        connection.converter = Converter::read(&mut connection).await?;
        Ok(connection)
    }

    /// Applies the session settings, and returns the backend's process id. Refuses a backend that a pooler has started,
    /// since the pooler's other clients would inherit the settings.
    async fn configure_session(&mut self, application_name: &str) -> Result<u32> {
        let startup_name = self.query_text(STARTUP_NAME_SQL).await?;
        if startup_name != application_name {
            return Err(SourceError::Setup(format!(
                "the URL leads to a connection pooler: its backend was started with application_name \
                 \"{startup_name}\", not \"{application_name}\"; use the host and port of PostgreSQL itself"
            )));
        }
        let lease_sql = build_lease_sql();
        self.query_json(&format!("SET {SAFE_SEARCH_PATH}; {SESSION_SETTINGS}; {lease_sql}; SELECT pg_backend_pid()"))
            .await
    }

    #[cfg(test)]
    pub fn get_url(&self) -> &PostgresUrl {
        &self.url
    }

    pub fn get_host_choice(&self) -> &HostChoice {
        &self.host_choice
    }

    /// Returns `None` if the URL has one host.
    pub fn get_skipped_host_error(&self) -> Option<&SourceError> {
        self.skipped_host_error.as_ref()
    }

    pub fn get_backend_pid(&self) -> u32 {
        self.backend_pid.expect("the connection is set up")
    }

    /// After an error of the statement, the connection stays usable.
    pub async fn execute(&mut self, sql: &str) -> Result<QueryResult> {
        self.send_statement(sql).await?;
        self.receive_result(usize::MAX).await
    }

    /// Returns the details of the `LOG` notices that `sql` causes.
    pub async fn execute_with_log_details(&mut self, sql: &str) -> Result<Vec<String>> {
        self.wire.log_details = Some(Vec::new());
        let result = self.execute(sql).await;
        let details = self.wire.log_details.take().unwrap_or_default();
        result.map(|_| details)
    }

    async fn receive_result(&mut self, bytes_target: usize) -> Result<QueryResult> {
        let mut result = QueryResult::default();
        let mut statement_error = None;
        loop {
            match self.receive_response().await {
                Ok(Message::RowDescription(_)) => {
                    (result, self.lease.is_receiving_rows) = (QueryResult::default(), true)
                }
                Ok(Message::DataRow(body)) => {
                    let mut ranges = body.ranges();
                    result.column_count = ranges.size_hint().0;
                    while let Some(range) = ranges.next()? {
                        result.values.push(range.map(|range| body.buffer_bytes().slice(range)));
                    }
                    result.byte_count += body.buffer().len();
                    if result.byte_count >= bytes_target {
                        return Ok(QueryResult { is_partial: true, ..result });
                    }
                }
                Ok(Message::ReadyForQuery(_)) => {
                    self.lease.is_receiving_rows = false;
                    return statement_error.map_or(Ok(result), Err);
                }
                Ok(_) => {}
                Err(SourceError::Server(error)) if error.is_recoverable() => {
                    statement_error = Some(SourceError::Server(error));
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Sends a statement that reads a table. `receive_rows` must follow until its result is not partial.
    pub async fn request_rows(&mut self, sql: &str) -> Result<()> {
        let sql = match self.converter {
            Some(_) => &format!("{UNCONVERTED_SQL}; {sql}; SET client_encoding = UTF8"),
            None => sql,
        };
        self.send_statement(sql).await
    }

    /// Returns the next rows, which exceed `bytes_target` by less than one row. Text that has no UTF-8 form is returned as
    /// invalid UTF-8.
    pub async fn receive_rows(&mut self, bytes_target: usize) -> Result<QueryResult> {
        let mut result = self.receive_result(bytes_target).await?;
        if let Some(converter) = &self.converter {
            result.values.iter_mut().flatten().for_each(|value| *value = converter.convert_text(value.clone()));
        }
        Ok(result)
    }

    /// Starts the stream of `slot_name`. `options` are those of its output plugin.
    pub async fn start_replication(&mut self, slot_name: &str, lsn: u64, options: &[(&str, &str)]) -> Result<()> {
        if self.converter.is_some() {
            self.execute(UNCONVERTED_SQL).await?;
        }
        let options: Vec<_> = options.iter().map(|(name, value)| format!("{name} {}", quote_literal(value))).collect();
        let slot_name = quote_identifier(slot_name);
        let command =
            format!("START_REPLICATION SLOT {slot_name} LOGICAL {} ({})", format_lsn(lsn), options.join(", "));
        self.start_copy(&command).await
    }

    /// Starts the stream of the WAL's bytes, which are not text.
    pub async fn start_physical_replication(&mut self, lsn: u64, timeline: u32) -> Result<()> {
        self.converter = None;
        self.start_copy(&format!("START_REPLICATION PHYSICAL {} TIMELINE {timeline}", format_lsn(lsn))).await
    }

    /// Sends `command`, a `START_REPLICATION`. `receive_copy_data` then returns its messages.
    async fn start_copy(&mut self, command: &str) -> Result<()> {
        self.execute(STREAM_SETTINGS_SQL).await?;
        self.send_statement(command).await?;
        while !matches!(self.wire.receive_message().await?, Message::CopyOutResponse(_)) {}
        Ok(())
    }

    /// Returns the next message of the replication stream. Cancellation-safe.
    ///
    /// An error that would recur at the same LSN asks for a reload, whose new slot starts after it.
    pub async fn receive_copy_data(&mut self) -> Result<Bytes> {
        loop {
            let message = self.wire.receive_message().await.map_err(|error| match error {
                SourceError::Server(error) if error.is_deterministic() => {
                    Reload::new(format!("PostgreSQL cannot decode its WAL: {error}")).into()
                }
                error => error,
            });
            match message? {
                Message::CopyData(body) => {
                    let Some(converter) = &self.converter else { return Ok(body.into_bytes()) };
                    return converter.convert_message(body.into_bytes(), &mut self.is_in_segment);
                }
                Message::ParameterStatus(_) => {}
                _ => return Err(SourceError::Response("the replication stream has ended".to_owned())),
            }
        }
    }

    /// Returns the size of the socket's receive buffer, if that is fixed.
    pub fn get_receive_buffer_bytes(&self) -> Option<usize> {
        self.wire.receive_buffer_bytes
    }

    /// Resets `wal_sender_timeout`. Repeated calls advance the slot to `durable_lsn`, which may be 0.
    pub async fn send_status(&mut self, durable_lsn: u64) -> Result<()> {
        let mut flush_lsns = self.confirmation.poll_lsn(durable_lsn).into_iter().chain([0]);
        let time_us = system_time_to_postgres_timestamp(SystemTime::now()) as u64;
        let append_status = |flush_lsn: u64, output: &mut _| {
            // The write, flush and apply LSNs, the time, and no request for a reply.
            let status = [b"r", [0, flush_lsn, 0, time_us].map(u64::to_be_bytes).as_flattened(), &[0]].concat();
            frontend::CopyData::new(&status[..]).map(|message| message.write(output))
        };
        self.wire.send_messages(|output| flush_lsns.try_for_each(|lsn| append_status(lsn, output))).await
    }

    /// Returns the first value of the last row.
    pub async fn query_text(&mut self, sql: &str) -> Result<String> {
        let result = self.execute(sql).await?;
        get_text(&result, result.get_row_count().saturating_sub(1), 0)
    }

    pub async fn query_json<T: DeserializeOwned>(&mut self, sql: &str) -> Result<T> {
        serde_json::from_str(&self.query_text(sql).await?).map_err(|error| SourceError::Response(error.to_string()))
    }

    /// As `query_json`, for a query that reports names and their visibility as the role's `search_path` has them. The
    /// query's own names are resolved before that path is set.
    pub async fn query_json_on_role_path<T: DeserializeOwned>(&mut self, sql: &str) -> Result<T> {
        self.query_json_on_path("DEFAULT", sql).await
    }

    /// As `query_json_on_role_path`, with the value `search_path` of a `SET` statement.
    pub async fn query_json_on_path<T: DeserializeOwned>(&mut self, search_path: &str, sql: &str) -> Result<T> {
        let fetch_sql = wrap_in_path(search_path, "FETCH ALL FROM catalog");
        self.query_json(&format!("DECLARE catalog NO SCROLL CURSOR FOR\n{sql}\n; {fetch_sql}; CLOSE catalog")).await
    }
}

/// Returns statements that run `sql` with the role's `search_path`. `sql` must evaluate no expression that it names.
pub(crate) fn wrap_in_role_path(sql: &str) -> String {
    wrap_in_path("DEFAULT", sql)
}

/// As `wrap_in_role_path`, with the value `search_path` of a `SET` statement.
pub(crate) fn wrap_in_path(search_path: &str, sql: &str) -> String {
    format!("SET LOCAL search_path TO {search_path}; {sql}\n; SET LOCAL {SAFE_SEARCH_PATH}")
}

pub(crate) fn get_text(result: &QueryResult, row: usize, column: usize) -> Result<String> {
    result.get_value(row, column).ok_or_else(|| SourceError::Response(format!("row {row} has no column {column}")))
}

pub(crate) fn get_lsn(result: &QueryResult, column: usize) -> Result<u64> {
    Ok(parse_lsn(&get_text(result, 0, column)?)?)
}

pub(crate) fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub(crate) fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub(crate) fn format_id_array(ids: impl Iterator<Item = u32>) -> String {
    format!("'{{{}}}'::oid[]", ids.map(|id| id.to_string()).collect::<Vec<_>>().join(","))
}

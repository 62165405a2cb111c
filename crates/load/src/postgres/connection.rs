//! One pipelined connection that commits transactions in order, and reports the end LSN of each.
//!
//! That LSN is the commit's position in the log, and the checker needs it exactly. `pg_current_wal_lsn` also moves with
//! other connections. But PostgreSQL stores the end LSN of a session's last commit in the session's replication origin,
//! so each connection has an origin, and reads it after `COMMIT`. No version comes from the system under test.
//!
//! The library does the handshake. It would flush after each statement, so the messages are then written directly.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use bytes::BytesMut;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use rustc_hash::FxHashMap;
use serde::Deserialize;
use serde_json::Value;
use tokio::net::TcpStream;
use tokio_postgres::NoTls;
use tokio_postgres::fallible_iterator::FallibleIterator;

use super::DatabaseAddress;
use crate::client::receive::{enable_timestamps, poll_receive};

const READ_BUFFER_BYTES: usize = 64 << 10;
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(60);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);

/// PostgreSQL's answer to `COMMIT`.
#[derive(Clone, Copy)]
pub struct Answer {
    pub end_lsn: u64,
    pub arrival_time: Instant,
}

/// A line of the simulated primary's transaction stream.
#[derive(Deserialize)]
struct Transaction<'a> {
    #[serde(borrow)]
    operations: Vec<Operation<'a>>,
}

#[derive(Deserialize)]
struct Operation<'a> {
    op: &'a str,
    table: &'a str,
    #[serde(borrow, default, alias = "set")]
    row: BTreeMap<&'a str, Value>,
    #[serde(borrow, default)]
    key: BTreeMap<&'a str, Value>,
}

impl Operation<'_> {
    /// The parameters are the values of `row`, and then those of `key`.
    fn format_statement(&self) -> String {
        let columns: Vec<_> = self.row.keys().chain(self.key.keys()).copied().collect();
        let table = self.table;
        if self.op == "insert" {
            let parameters: Vec<_> = (1..=columns.len()).map(|number| format!("${number}")).collect();
            return format!("INSERT INTO {table} ({}) VALUES ({})", columns.join(", "), parameters.join(", "));
        }
        let terms: Vec<_> = columns.iter().zip(1..).map(|(column, number)| format!("{column} = ${number}")).collect();
        let (assignments, conditions) = terms.split_at(self.row.len());
        match self.op {
            "delete" => format!("DELETE FROM {table} WHERE {}", conditions.join(" AND ")),
            _ => format!("UPDATE {table} SET {} WHERE {}", assignments.join(", "), conditions.join(" AND ")),
        }
    }
}

pub struct CommitConnection {
    address: DatabaseAddress,
    origin_name: String,
    /// The end of the origin's last commit when the connection was opened, or 0.
    pub initial_lsn: u64,
    stream: TcpStream,
    lsn_query: String,
    /// The names of the prepared statements, by their text.
    statement_names: FxHashMap<String, String>,
    output: BytesMut,
    input: BytesMut,
    read_buffer: Vec<u8>,
}

impl CommitConnection {
    /// `origin_index` must be unique among the connections of a run.
    pub async fn connect(address: &DatabaseAddress, origin_index: u64) -> anyhow::Result<Self> {
        let origin_name = format!("{}_{origin_index}", address.name);
        address.connect_client().await?.execute("SELECT pg_replication_origin_create($1)", &[&origin_name]).await?;
        Self::open(address, address.ports[0], origin_name).await
    }

    /// Returns a connection with the same origin to the standby, once that is promoted.
    pub async fn connect_to_standby(&self) -> anyhow::Result<Self> {
        ensure!(self.address.has_standby(), "PostgreSQL closed the connection");
        let deadline = Instant::now() + FAILOVER_TIMEOUT;
        loop {
            match Self::open(&self.address, self.address.ports[1], self.origin_name.clone()).await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(RECONNECT_INTERVAL).await,
                result => return result,
            }
        }
    }

    /// Fails on a standby, which sets up no origin.
    async fn open(address: &DatabaseAddress, port: u16, origin_name: String) -> anyhow::Result<Self> {
        let mut stream = TcpStream::connect((address.host.as_str(), port)).await?;
        stream.set_nodelay(true)?;
        enable_timestamps(&stream)?;
        let (client, connection) = address.create_config().connect_raw(&mut stream, NoTls).await?;
        let set_up_origin = async {
            client.execute("SELECT pg_replication_origin_session_setup($1)", &[&origin_name]).await?;
            client.batch_execute("SET synchronous_commit = on").await?;
            let sql =
                "SELECT local_id, (local_lsn - '0/0')::bigint FROM pg_replication_origin_status WHERE external_id = $1";
            let row = client.query_one(sql, &[&origin_name]).await?;
            anyhow::Ok((row.get::<_, u32>(0), row.get::<_, i64>(1).cast_unsigned()))
        };
        let (origin_id, initial_lsn) = tokio::select! {
            result = set_up_origin => result.context("cannot set up a replication origin")?,
            result = connection => bail!("PostgreSQL closed the connection: {result:?}"),
        };
        Ok(Self {
            address: address.clone(),
            origin_name,
            initial_lsn,
            stream,
            lsn_query: format!(
                "SELECT local_lsn - '0/0' FROM pg_show_replication_origin_status() WHERE local_id = {origin_id}"
            ),
            statement_names: FxHashMap::default(),
            output: BytesMut::new(),
            input: BytesMut::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
        })
    }

    /// With `is_synchronous`, the answer proves that this transaction and all earlier ones are durable.
    pub fn queue_transaction(&mut self, line: &str, is_synchronous: bool) -> anyhow::Result<()> {
        self.queue_statement("BEGIN".to_owned(), [])?;
        if !is_synchronous {
            self.queue_statement("SET LOCAL synchronous_commit = off".to_owned(), [])?;
        }
        for operation in serde_json::from_str::<Transaction<'_>>(line)?.operations {
            self.queue_statement(operation.format_statement(), operation.row.values().chain(operation.key.values()))?;
        }
        self.queue_statement("COMMIT".to_owned(), [])?;
        self.queue_statement(self.lsn_query.clone(), [])?;
        frontend::sync(&mut self.output);
        Ok(())
    }

    fn queue_statement<'a>(&mut self, sql: String, values: impl IntoIterator<Item = &'a Value>) -> anyhow::Result<()> {
        if !self.statement_names.contains_key(&sql) {
            let name = format!("statement_{}", self.statement_names.len());
            frontend::parse(&name, &sql, [], &mut self.output)?;
            self.statement_names.insert(sql.clone(), name);
        }
        let write_text = |value: &Value, output: &mut BytesMut| {
            match value {
                Value::Null => return Ok(IsNull::Yes),
                Value::String(text) => output.extend_from_slice(text.as_bytes()),
                number => output.extend_from_slice(number.to_string().as_bytes()),
            }
            Ok(IsNull::No)
        };
        frontend::bind("", &self.statement_names[&sql], [], values, write_text, [], &mut self.output)
            .map_err(|_| anyhow!("the parameters of {sql:?} are too large"))?;
        Ok(frontend::execute("", 0, &mut self.output)?)
    }

    /// Writes or reads once. Returns the new answers, or `None` after the last one of a closed connection. Cancellation-safe.
    pub async fn exchange_messages(&mut self) -> anyhow::Result<Option<Vec<Answer>>> {
        let (reader, mut writer) = self.stream.split();
        let received = tokio::select! {
            biased;
            result = tokio::io::AsyncWriteExt::write_buf(&mut writer, &mut self.output), if !self.output.is_empty() => {
                if result.is_err() {
                    self.output.clear();
                }
                return Ok(Some(Vec::new()));
            }
            result = poll_fn(|context| poll_receive(reader.as_ref(), context, &mut self.read_buffer)) => result,
        };
        let Ok((byte_count @ 1.., arrival_time)) = received else { return Ok(None) };
        self.input.extend_from_slice(&self.read_buffer[..byte_count]);
        let mut answers = Vec::new();
        while let Some(message) = Message::parse(&mut self.input)? {
            match message {
                Message::DataRow(row) => {
                    let range = row.ranges().next()?.flatten().context("the replication origin has no LSN")?;
                    answers.push(Answer { end_lsn: str::from_utf8(&row.buffer()[range])?.parse()?, arrival_time });
                }
                Message::CommandComplete(body) => {
                    ensure!(!body.tag()?.ends_with(" 0"), "PostgreSQL lacks a row of the model: {}", body.tag()?);
                }
                Message::ErrorResponse(body) => {
                    let field = body.fields().find(|field| Ok(field.type_() == b'M'))?.context("no error message")?;
                    bail!("PostgreSQL refused a transaction: {}", String::from_utf8_lossy(field.value_bytes()));
                }
                _ => {}
            }
        }
        Ok(Some(answers))
    }
}

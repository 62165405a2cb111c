//! The messages of PostgreSQL's protocol on one socket. A message may be as large as PostgreSQL can send: 1 GiB.

use std::{fmt, io};

use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::message::backend::{ErrorFields, Header, Message};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::error::{Result, SourceError};

/// `postgres_protocol` does not parse this message, with which a replication stream starts.
const COPY_BOTH_RESPONSE_TAG: u8 = b'W';
const READ_BYTES_MIN: usize = 16 << 10;
const BUFFER_BYTES: usize = 256 << 10;
const MESSAGE_BYTES_MAX: usize = (1 << 30) + 4;

pub(super) trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

pub(super) struct Wire {
    socket: Box<dyn Socket>,
    input: BytesMut,
    /// The message of the last `WARNING`.
    pub warning: Option<String>,
    /// Collects the detail of each `LOG` notice while it is set.
    pub log_details: Option<Vec<String>>,
    pub received_bytes: u64,
    /// The size of the socket's receive buffer, if that is fixed.
    pub receive_buffer_bytes: Option<usize>,
}

/// An error or notice from PostgreSQL.
#[derive(Debug, Default)]
pub(crate) struct ServerError {
    pub sql_state: String,
    severity: String,
    message: String,
    detail: Option<String>,
}

impl Wire {
    pub fn new(socket: impl Socket + 'static, receive_buffer_bytes: Option<usize>) -> Self {
        Self {
            socket: Box::new(socket),
            input: BytesMut::new(),
            warning: None,
            log_details: None,
            received_bytes: 0,
            receive_buffer_bytes,
        }
    }

    /// Sends the messages that `encode` appends, in one write.
    pub async fn send_messages(&mut self, encode: impl FnOnce(&mut BytesMut) -> io::Result<()>) -> Result<()> {
        let mut output = BytesMut::new();
        encode(&mut output)?;
        self.socket.write_all(&output).await?;
        Ok(self.socket.flush().await?)
    }

    /// Returns the next message other than a notice, and an error message as an error. Cancellation-safe.
    pub async fn receive_message(&mut self) -> Result<Message> {
        loop {
            match self.parse_message()? {
                Some(Message::ErrorResponse(body)) => {
                    return Err(SourceError::Server(ServerError::parse(body.fields())?));
                }
                Some(Message::NoticeResponse(body)) => {
                    let notice = ServerError::parse(body.fields())?;
                    tracing::debug!("PostgreSQL: {notice}");
                    if notice.severity == "WARNING" {
                        self.warning = Some(notice.message);
                    } else if let Some(details) = self.log_details.as_mut().filter(|_| notice.severity == "LOG") {
                        details.extend(notice.detail);
                    }
                }
                Some(message) => return Ok(message),
                None => self.read_socket().await?,
            }
        }
    }

    fn parse_message(&mut self) -> Result<Option<Message>> {
        let Some(header) = Header::parse(&self.input)? else { return Ok(None) };
        let byte_count = header.len() as usize + 1;
        if byte_count > MESSAGE_BYTES_MAX {
            return Err(SourceError::Response(format!("a message has {byte_count} bytes")));
        }
        if header.tag() == COPY_BOTH_RESPONSE_TAG {
            // `CopyOutResponse` has the same fields.
            self.input[0] = b'H';
        }
        let message = Message::parse(&mut self.input)?;
        if message.is_some() && byte_count > BUFFER_BYTES {
            // Otherwise the buffer would keep the allocation of the largest message.
            self.input = BytesMut::from(&self.input[..]);
        }
        Ok(message)
    }

    async fn read_socket(&mut self) -> Result<()> {
        if self.input.capacity() - self.input.len() < READ_BYTES_MIN && self.input.len() < BUFFER_BYTES {
            self.input.reserve(BUFFER_BYTES);
        }
        match self.socket.read_buf(&mut self.input).await? {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the server closed the connection").into()),
            byte_count => {
                self.received_bytes += byte_count as u64;
                Ok(())
            }
        }
    }
}

impl ServerError {
    fn parse(mut fields: ErrorFields<'_>) -> io::Result<Self> {
        let mut error = Self::default();
        while let Some(field) = fields.next()? {
            let value = String::from_utf8_lossy(field.value_bytes()).into_owned();
            match field.type_() {
                b'V' => error.severity = value,
                b'C' => error.sql_state = value,
                b'M' => error.message = value,
                b'D' => error.detail = Some(value),
                _ => {}
            }
        }
        Ok(error)
    }

    /// Returns whether the cause is a value, a size limit, a missing object or file, or corruption, as opposed to load
    /// or an operator's action.
    pub fn is_deterministic(&self) -> bool {
        ["22", "54", "42704", "58P01", "XX"].iter().any(|prefix| self.sql_state.starts_with(prefix))
    }

    /// Returns whether the server continues the session.
    pub fn is_recoverable(&self) -> bool {
        self.severity == "ERROR"
    }
}

impl fmt::Display for ServerError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} (SQLSTATE {})", self.message, self.sql_state)?;
        self.detail.iter().try_for_each(|detail| write!(formatter, ": {detail}"))
    }
}

//! A client WebSocket that holds no buffer while it is idle.
//!
//! The library does the handshake and the frame headers. Its stream type is not used afterwards, because it keeps a read
//! buffer as large as the largest message so far: about 34 kB per tab, or 14 GB for 400,000 tabs. Here all sockets of a
//! thread read into one buffer, and only an incomplete frame is copied.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, Cursor};
use std::pin::Pin;
use std::task::{Poll, ready};
use std::time::Instant;

use anyhow::Context;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Control, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::frame::{Frame, FrameHeader};

use super::connect::connect_stream;
use super::receive::{enable_timestamps, poll_receive};

const READ_BUFFER_BYTES: usize = 256 << 10;
/// A larger message fails the connection.
const MESSAGE_BYTES_MAX: u64 = 1 << 30;

enum Stream {
    Plain(TcpStream),
    /// Has no arrival times from the kernel.
    Tls(Box<TlsStream<TcpStream>>),
}

pub struct Socket {
    stream: Stream,
    incomplete_frame: Vec<u8>,
    /// The payload so far of a fragmented message.
    incomplete_message: Vec<u8>,
    output: Vec<u8>,
}

impl Socket {
    /// Opens the WebSocket at `path` of the server `base_url`, which must not send a message first. An `https://` or `wss://`
    /// URL needs `tls`.
    pub async fn connect(
        base_url: &str,
        path: &str,
        bearer_token: Option<&str>,
        tls: Option<&TlsConnector>,
    ) -> anyhow::Result<Self> {
        let (authority, tls, default_port) = match base_url.split_once("://") {
            Some(("http" | "ws", authority)) => (authority, None, 80),
            Some(("https" | "wss", authority)) => {
                (authority, Some(tls.context("this command does not support TLS")?), 443)
            }
            _ => anyhow::bail!("URL {base_url:?} must start with http://, https://, ws:// or wss://"),
        };
        let mut request = format!("ws://{}{path}", authority.trim_end_matches('/')).into_client_request()?;
        if let Some(token) = bearer_token {
            request.headers_mut().insert("authorization", format!("Bearer {token}").parse()?);
        }
        let host = request.uri().host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
        let mut stream = connect_stream(&host, request.uri().port_u16().unwrap_or(default_port)).await?;
        stream.set_nodelay(true)?;
        enable_timestamps(&stream)?;
        // Closing with a reset leaves no TIME_WAIT entry, so reconnect storms do not exhaust the ephemeral ports.
        stream.set_zero_linger()?;
        let stream = if let Some(tls) = tls {
            let mut stream = Box::new(Box::pin(tls.connect(host.try_into()?, stream)).await?);
            Box::pin(tokio_tungstenite::client_async(request, &mut stream)).await?;
            Stream::Tls(stream)
        } else {
            Box::pin(tokio_tungstenite::client_async(request, &mut stream)).await?;
            Stream::Plain(stream)
        };
        Ok(Self { stream, incomplete_frame: Vec::new(), incomplete_message: Vec::new(), output: Vec::new() })
    }

    /// Queues a text message until the next `flush_output`.
    pub fn queue_text(&mut self, text: &str) {
        self.queue_frame(OpCode::Data(Data::Text), text.as_bytes());
    }

    pub fn queue_ping(&mut self) {
        self.queue_frame(OpCode::Control(Control::Ping), &[]);
    }

    fn queue_frame(&mut self, opcode: OpCode, payload: &[u8]) {
        let header = FrameHeader { opcode, mask: Some(rand::random()), ..FrameHeader::default() };
        let frame = Frame::from_payload(header, payload.to_vec().into());
        frame.format(&mut self.output).expect("writing to a Vec cannot fail");
    }

    /// Writes the queued frames. Cancellation-safe.
    pub async fn flush_output(&mut self) -> io::Result<()> {
        while !self.output.is_empty() {
            let written_bytes = match &mut self.stream {
                Stream::Plain(stream) => stream.write(&self.output).await?,
                Stream::Tls(stream) => stream.write(&self.output).await?,
            };
            self.output.drain(..written_bytes);
        }
        self.output = Vec::new();
        if let Stream::Tls(stream) = &mut self.stream {
            stream.flush().await?;
        }
        Ok(())
    }

    /// Reads once, and passes each complete message to `handle_payload` with its arrival time. Cancellation-safe.
    pub async fn receive_messages(&mut self, mut handle_payload: impl FnMut(&[u8], Instant)) -> io::Result<()> {
        thread_local! {
            static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
        }
        let read_once = poll_fn(|context| {
            READ_BUFFER.with_borrow_mut(|buffer| {
                let (byte_count, arrival_time) = match &mut self.stream {
                    Stream::Plain(stream) => ready!(poll_receive(stream, context, buffer))?,
                    Stream::Tls(stream) => {
                        let mut buffer = ReadBuf::new(buffer);
                        ready!(Pin::new(stream).poll_read(context, &mut buffer))?;
                        (buffer.filled().len(), Instant::now())
                    }
                };
                Poll::Ready(
                    self.handle_input(&buffer[..byte_count], &mut |payload| handle_payload(payload, arrival_time)),
                )
            })
        });
        tokio::task::coop::cooperative(read_once).await
    }

    fn handle_input(&mut self, input: &[u8], handle_payload: &mut impl FnMut(&[u8])) -> io::Result<()> {
        if input.is_empty() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if self.incomplete_frame.is_empty() {
            let consumed_bytes = self.handle_frames(input, handle_payload)?;
            self.incomplete_frame = input[consumed_bytes..].to_vec();
        } else {
            let mut buffered_input = std::mem::take(&mut self.incomplete_frame);
            buffered_input.extend_from_slice(input);
            self.incomplete_frame = match self.handle_frames(&buffered_input, handle_payload)? {
                0 => buffered_input,
                consumed_bytes => buffered_input[consumed_bytes..].to_vec(),
            };
        }
        Ok(())
    }

    /// Handles the complete frames at the start of `input`, and returns their length.
    fn handle_frames(&mut self, input: &[u8], handle_payload: &mut impl FnMut(&[u8])) -> io::Result<usize> {
        let mut remaining_input = input;
        loop {
            let mut cursor = Cursor::new(remaining_input);
            let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(io::Error::other)? else { break };
            if length.saturating_add(self.incomplete_message.len() as u64) > MESSAGE_BYTES_MAX {
                return Err(io::Error::other(format!("a message exceeds {MESSAGE_BYTES_MAX} bytes")));
            }
            let body = &remaining_input[cursor.position() as usize..];
            let Some((payload, rest)) = body.split_at_checked(length as usize) else { break };
            self.handle_frame(&header, payload, handle_payload)?;
            remaining_input = rest;
        }
        Ok(input.len() - remaining_input.len())
    }

    fn handle_frame(
        &mut self,
        header: &FrameHeader,
        payload: &[u8],
        handle_payload: &mut impl FnMut(&[u8]),
    ) -> io::Result<()> {
        match header.opcode {
            OpCode::Data(Data::Text | Data::Binary) if header.is_final => handle_payload(payload),
            OpCode::Data(Data::Text | Data::Binary | Data::Continue) => {
                self.incomplete_message.extend_from_slice(payload);
                if header.is_final {
                    handle_payload(&std::mem::take(&mut self.incomplete_message));
                }
            }
            OpCode::Control(Control::Ping) => self.queue_frame(OpCode::Control(Control::Pong), payload),
            OpCode::Control(Control::Pong) => {}
            OpCode::Control(Control::Close) => return Err(io::ErrorKind::ConnectionAborted.into()),
            opcode => return Err(io::Error::other(format!("unexpected frame with opcode {opcode}"))),
        }
        Ok(())
    }
}

//! Opens a session: chooses the host, negotiates TLS, and authenticates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream, lookup_host};

use super::parameters::{Host, Parameters};
use super::receive_buffer::fix_receive_buffer;
use super::tls::{compute_channel_binding, connect_tls};
use super::wire::Wire;

/// Unlike libpq's, these defaults notice a dead peer within about 15 s.
const CONNECT_TIMEOUT_S: u32 = 10;
const KEEPALIVE_IDLE_S: u32 = 5;
const KEEPALIVE_INTERVAL_S: u32 = 2;
const KEEPALIVE_COUNT: u32 = 5;
const TCP_USER_TIMEOUT_MS: u32 = 15_000;

/// How long the later hosts wait for one whose last attempt has timed out, and for one that has failed otherwise. Both are
/// well below the duration after which a probe pauses the stream.
const SILENT_HOST_DELAY: Duration = Duration::from_millis(250);
const FAILED_HOST_DELAY: Duration = Duration::from_millis(750);

/// What earlier connections have shown about the hosts of one URL, by their indexes.
#[derive(Default)]
pub(super) struct HostStates {
    /// That delay, for each host whose last connection attempt has failed.
    delays: BTreeMap<usize, Duration>,
    /// The hosts from which the source has refused to reload. They are used only if no other host accepts a session. A failed
    /// attempt removes a host, since it may be rebuilt as a standby, and then be promoted.
    pub refused_indexes: BTreeSet<usize>,
}

/// Tries each host in order. `settings` are sent with the startup message. Also returns the index of the host, and the errors of
/// the skipped ones.
///
/// An attempt that outlasts its delay continues in the background, so the host regains its rank once it accepts a session.
pub(super) async fn open_session(
    parameters: Arc<Parameters>,
    settings: &[(&'static str, String)],
    host_states: &Arc<Mutex<HostStates>>,
) -> Result<(Wire, usize, String)> {
    let mut errors = Vec::new();
    let mut deferred_attempts = Vec::new();
    let mut refused_session = None;
    let lock_states = || host_states.lock().expect("no holder panics");
    for index in 0..parameters.hosts.len() {
        let delay = lock_states().delays.get(&index).copied().unwrap_or(Duration::MAX);
        let mut attempt = tokio::spawn(try_host(parameters.clone(), index, settings.to_vec(), host_states.clone()));
        match tokio::time::timeout(delay, &mut attempt).await.ok().transpose()? {
            Some(Ok(wire)) if lock_states().refused_indexes.contains(&index) => {
                refused_session.get_or_insert((wire, index));
            }
            Some(Ok(wire)) => return Ok((wire, index, errors.join("\n"))),
            Some(Err(error)) => errors.push(error),
            None => deferred_attempts.push((index, attempt)),
        }
    }
    for (index, attempt) in deferred_attempts {
        match attempt.await? {
            Ok(wire) => return Ok((wire, index, errors.join("\n"))),
            Err(error) => errors.push(error),
        }
    }
    let Some((wire, index)) = refused_session else { bail!(errors.join("\n")) };
    Ok((wire, index, errors.join("\n")))
}

async fn try_host(
    parameters: Arc<Parameters>,
    index: usize,
    settings: Vec<(&'static str, String)>,
    host_states: Arc<Mutex<HostStates>>,
) -> Result<Wire, String> {
    let timeout = match parameters.get_integer("connect_timeout", CONNECT_TIMEOUT_S) {
        0 => Duration::MAX,
        seconds => Duration::from_secs(seconds.into()),
    };
    let host = &parameters.hosts[index];
    let startup = Startup { parameters: &parameters, host, settings: &settings };
    let result = tokio::time::timeout(timeout, startup.try_tls_modes()).await;
    let mut states = host_states.lock().expect("no holder panics");
    match result {
        Ok(Ok(_)) => states.delays.remove(&index),
        Ok(Err(_)) => states.delays.insert(index, FAILED_HOST_DELAY),
        Err(_) => states.delays.insert(index, SILENT_HOST_DELAY),
    };
    let result = result.unwrap_or_else(|_| Err(anyhow!("timed out after {timeout:?}")));
    if result.is_err() {
        states.refused_indexes.remove(&index);
    }
    result.map_err(|error| format!("cannot connect to {}, port {}: {error:#}", host.address, host.port))
}

struct Startup<'a> {
    parameters: &'a Parameters,
    host: &'a Host,
    settings: &'a [(&'static str, String)],
}

impl Startup<'_> {
    async fn try_tls_modes(&self) -> Result<Wire> {
        let Host { address, port, .. } = self.host;
        if address.starts_with('/') {
            let socket = UnixStream::connect(format!("{address}/.s.PGSQL.{port}")).await?;
            return self.start_session(Wire::new(socket, None), None).await;
        }
        let mode = self.parameters.get_value("sslmode").unwrap_or_default();
        let mut socket = self.connect_socket().await?;
        let uses_tls = !matches!(mode, "disable" | "allow") && self.request_tls(&mut socket).await?;
        if !uses_tls && !matches!(mode, "disable" | "allow" | "prefer") {
            return Err(self.add_tls_alternatives(anyhow!("sslmode is {mode}, and the server has no TLS")));
        }
        let first_error = match self.start_tcp_session(socket, uses_tls).await {
            Err(error) if mode == "allow" || mode == "prefer" && uses_tls => error,
            result => return result,
        };
        let mut socket = self.connect_socket().await?;
        if !uses_tls && !self.request_tls(&mut socket).await? {
            return Err(first_error);
        }
        let result = self.start_tcp_session(socket, !uses_tls).await;
        result.with_context(|| format!("{first_error:#}; and {} TLS", if uses_tls { "without" } else { "with" }))
    }

    fn add_tls_alternatives(&self, error: anyhow::Error) -> anyhow::Error {
        if !self.parameters.is_verified_by_default {
            return error;
        }
        anyhow!(
            "{error:#}\nsslmode defaults to verify-full for a host that is not local. Set sslrootcert=FILE to trust the \
             server's certificate authority, channel_binding=require to verify the server by the password, or, on a \
             trusted network, sslmode=require or sslmode=disable."
        )
    }

    async fn connect_socket(&self) -> Result<TcpStream> {
        let addresses = Vec::from_iter(lookup_host((self.host.address.as_str(), self.host.port)).await?);
        let socket = TcpStream::connect(&addresses[..]).await?;
        socket.set_nodelay(true)?;
        // A value of 0 selects the system's default.
        let find_value = |keyword, default| Some(self.parameters.get_integer(keyword, default)).filter(|&it| it != 0);
        let mut keepalive = TcpKeepalive::new();
        if let Some(seconds) = find_value("keepalives_idle", KEEPALIVE_IDLE_S) {
            keepalive = keepalive.with_time(Duration::from_secs(seconds.into()));
        }
        if let Some(seconds) = find_value("keepalives_interval", KEEPALIVE_INTERVAL_S) {
            keepalive = keepalive.with_interval(Duration::from_secs(seconds.into()));
        }
        if let Some(count) = find_value("keepalives_count", KEEPALIVE_COUNT) {
            keepalive = keepalive.with_retries(count);
        }
        if find_value("keepalives", 1).is_some() {
            SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        }
        #[cfg(target_os = "linux")]
        SockRef::from(&socket).set_tcp_user_timeout(
            find_value("tcp_user_timeout", TCP_USER_TIMEOUT_MS).map(|value| Duration::from_millis(value.into())),
        )?;
        Ok(socket)
    }

    /// Returns whether the server expects a TLS handshake. Reads one byte, so that no later one bypasses TLS.
    async fn request_tls(&self, socket: &mut TcpStream) -> Result<bool> {
        if self.parameters.get_value("sslnegotiation") == Some("direct") {
            return Ok(true);
        }
        let mut request = BytesMut::new();
        frontend::ssl_request(&mut request);
        socket.write_all(&request).await?;
        match socket.read_u8().await? {
            b'S' => Ok(true),
            b'N' => Ok(false),
            byte => bail!("the server answered the request for TLS with byte {byte:#04x}"),
        }
    }

    async fn start_tcp_session(&self, socket: TcpStream, uses_tls: bool) -> Result<Wire> {
        let is_replication = self.settings.iter().any(|(name, value)| *name == "replication" && value == "database");
        let buffer_bytes = if is_replication { fix_receive_buffer(&socket)? } else { None };
        if !uses_tls {
            return self.start_session(Wire::new(socket, buffer_bytes), None).await;
        }
        let socket = connect_tls(socket, self.parameters, self.host).await;
        let socket = socket.map_err(|error| self.add_tls_alternatives(error))?;
        let binding = compute_channel_binding(&socket);
        self.start_session(Wire::new(socket, buffer_bytes), binding).await
    }

    async fn start_session(&self, mut wire: Wire, channel_binding: Option<Vec<u8>>) -> Result<Wire> {
        let Parameters { user, database, settings, .. } = self.parameters;
        let mut fields = vec![("user", user.as_str()), ("database", database)];
        fields.extend(self.parameters.get_value("options").map(|options| ("options", options)));
        fields.extend(settings.iter().map(|(name, value)| (*name, value.as_str())));
        fields.extend(self.settings.iter().map(|(name, value)| (*name, value.as_str())));
        wire.send_messages(|output| frontend::startup_message(fields, output)).await?;
        self.authenticate_user(&mut wire, channel_binding).await?;

        let mut status = BTreeMap::new();
        loop {
            match wire.receive_message().await? {
                Message::ParameterStatus(body) => {
                    _ = status.insert(body.name()?.to_owned(), body.value().is_ok_and(|it| it == "on"))
                }
                Message::BackendKeyData(_) => {}
                Message::ReadyForQuery(_) => break,
                _ => bail!("the server sent an unexpected message after authentication"),
            }
        }
        let is_on = |name: &str| status.get(name) == Some(&true);
        match self.parameters.get_value("target_session_attrs") {
            Some("primary" | "read-write") if is_on("in_hot_standby") => bail!("the server is a standby"),
            Some("read-write") if is_on("default_transaction_read_only") => bail!("the session is read-only"),
            _ => Ok(wire),
        }
    }

    /// Checks the server's method against `require_auth` and `channel_binding` before it sends any secret.
    async fn authenticate_user(&self, wire: &mut Wire, channel_binding: Option<Vec<u8>>) -> Result<()> {
        let binding_mode = self.parameters.get_value("channel_binding");
        let channel_binding = channel_binding.filter(|_| binding_mode != Some("disable"));
        let request = wire.receive_message().await?;
        let (method, is_bound) = match &request {
            Message::AuthenticationOk => ("none", false),
            Message::AuthenticationCleartextPassword => ("password", false),
            Message::AuthenticationMd5Password(_) => ("md5", false),
            Message::AuthenticationSasl(body)
                if body.mechanisms().any(|name| Ok(name.starts_with(SCRAM_SHA_256)))? =>
            {
                (
                    "scram-sha-256",
                    channel_binding.is_some() && body.mechanisms().any(|name| Ok(name == SCRAM_SHA_256_PLUS))?,
                )
            }
            _ => bail!("the server asks for an authentication method other than SCRAM, md5, password and cert"),
        };
        let is_allowed = self.parameters.is_method_allowed(method).map_err(anyhow::Error::msg)?;
        ensure!(is_allowed, "the server's authentication method is {method}, which require_auth excludes");
        ensure!(
            is_bound || binding_mode != Some("require"),
            "channel_binding is require, and the server's authentication method {method} has no binding to a TLS connection"
        );
        ensure!(
            method != "password" || self.parameters.allows_cleartext_password(self.host),
            "the server asks for the password in clear text, and is not verified; set sslmode=verify-full, or \
             require_auth=password to send it to any server"
        );
        if method == "none" {
            return Ok(());
        }
        let mut password = self.parameters.find_password(self.host).map_err(anyhow::Error::msg)?;
        if let Message::AuthenticationMd5Password(body) = &request {
            password = md5_hash(self.parameters.user.as_bytes(), password.as_bytes(), body.salt());
        }
        if let Message::AuthenticationSasl(_) = request {
            let (mechanism, binding) = match channel_binding {
                Some(hash) if is_bound => (SCRAM_SHA_256_PLUS, ChannelBinding::tls_server_end_point(hash)),
                Some(_) => (SCRAM_SHA_256, ChannelBinding::unrequested()),
                None => (SCRAM_SHA_256, ChannelBinding::unsupported()),
            };
            exchange_scram(wire, mechanism, ScramSha256::new(password.as_bytes(), binding)).await?;
        } else {
            wire.send_messages(|output| frontend::password_message(password.as_bytes(), output)).await?;
        }
        ensure!(
            matches!(wire.receive_message().await?, Message::AuthenticationOk),
            "the server did not accept the password"
        );
        Ok(())
    }
}

async fn exchange_scram(wire: &mut Wire, mechanism: &str, mut scram: ScramSha256) -> Result<()> {
    wire.send_messages(|output| frontend::sasl_initial_response(mechanism, scram.message(), output)).await?;
    let Message::AuthenticationSaslContinue(body) = wire.receive_message().await? else {
        bail!("the server did not continue the SCRAM exchange")
    };
    scram.update(body.data())?;
    wire.send_messages(|output| frontend::sasl_response(scram.message(), output)).await?;
    let Message::AuthenticationSaslFinal(body) = wire.receive_message().await? else {
        bail!("the server did not finish the SCRAM exchange")
    };
    Ok(scram.finish(body.data())?)
}

#[cfg(test)]
mod tests {
    use livejoin_test_postgres::TestPostgres;

    use super::*;

    #[test]
    fn name_the_alternatives_if_a_remote_host_has_no_tls() {
        let server = TestPostgres::start();
        let mut parameters = Parameters::parse(&server.get_url().replace("127.0.0.1", "db"), |_| None).unwrap();
        parameters.hosts[0].address = "127.0.0.1".to_owned();
        let connect = async { open_session(Arc::new(parameters), &[], &Arc::default()).await.map(drop) };
        let message = livejoin_runtime::block_on_local(connect).unwrap_err().to_string();
        assert!(message.contains("the server has no TLS") && message.contains("sslmode=disable"), "{message}");
    }
}

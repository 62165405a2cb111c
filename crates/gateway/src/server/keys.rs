//! The sources of the keys that verify tokens: options, files, and a JSON Web Key Set that is fetched periodically.

use std::path::PathBuf;
use std::rc::Rc;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::header::USER_AGENT;
use hyper::{Request, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use livejoin_runtime::Secret;
use tokio_rustls::rustls::crypto::aws_lc_rs;

use super::Server;
use crate::Authenticator;

const REFRESH_INTERVAL: Duration = Duration::from_secs(300);

/// The shortest time between two fetches. Any client can cause one, with a token that names an unknown key.
const REFRESH_INTERVAL_MIN: Duration = Duration::from_secs(5);

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const KEY_SET_BYTES_MAX: usize = 1 << 20;

type HttpClient = Client<HttpsConnector<HttpConnector>, Empty<Bytes>>;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Authentication")]
pub struct AuthenticationOptions {
    /// File with a secret of at least 32 bytes for HS256, HS384 and HS512 tokens; the variable holds the secret itself
    #[arg(long = "jwt-secret-file", env = "LIVEJOIN_JWT_SECRET", hide_env_values = true, value_name = "FILE")]
    pub jwt_secret: Option<Secret>,

    /// PEM file with RSA, ECDSA or Ed25519 public keys that verify tokens; repeatable
    #[arg(long, env = "LIVEJOIN_JWT_PUBLIC_KEY", value_name = "FILE", value_delimiter = ',')]
    #[arg(value_parser = parse_list_entry::<PathBuf>)]
    pub jwt_public_key: Vec<PathBuf>,

    /// URL of a JSON Web Key Set, fetched every 5 minutes and when a token names an unknown key
    #[arg(long, env = "LIVEJOIN_JWKS_URL", value_name = "URL", value_parser = parse_key_set_url)]
    pub jwks_url: Option<Uri>,

    /// Accepted value of the `iss` claim; repeatable, or one per line [default: any]
    #[arg(long, env = "LIVEJOIN_JWT_ISSUER", value_name = "ISSUER", value_delimiter = '\n')]
    #[arg(value_parser = parse_list_entry::<String>)]
    pub jwt_issuer: Vec<String>,

    /// Accepted value of the `aud` claim; repeatable, or one per line [default: only tokens without `aud`]
    #[arg(long, env = "LIVEJOIN_JWT_AUDIENCE", value_name = "AUDIENCE", value_delimiter = '\n')]
    #[arg(value_parser = parse_list_entry::<String>)]
    pub jwt_audience: Vec<String>,
}

impl AuthenticationOptions {
    pub(super) fn create_authenticator(&self) -> anyhow::Result<Authenticator> {
        let mut authenticator = Authenticator::new(self.jwt_issuer.clone(), self.jwt_audience.clone());
        if let Some(secret) = &self.jwt_secret {
            authenticator.add_secret(secret.expose_text().as_bytes())?;
        }
        for path in self.jwt_public_key.iter().filter(|path| !path.as_os_str().is_empty()) {
            let describe_file = || format!("cannot use --jwt-public-key {}", path.display());
            let pem = std::fs::read(path).with_context(describe_file)?;
            authenticator.add_public_key(&pem).with_context(describe_file)?;
        }
        if self.jwks_url.is_some() {
            authenticator.expect_key_set();
        }
        ensure!(
            authenticator.has_keys() || self.jwks_url.is_some(),
            "no key verifies clients: set LIVEJOIN_JWT_SECRET, --jwt-public-key or --jwks-url"
        );
        Ok(authenticator)
    }
}

fn parse_list_entry<T: FromStr>(text: &str) -> Result<T, T::Err> {
    text.trim().parse()
}

fn parse_key_set_url(text: &str) -> anyhow::Result<Uri> {
    let url: Uri = text.parse()?;
    let is_loopback = matches!(url.host(), Some("localhost" | "127.0.0.1" | "[::1]"));
    ensure!(
        url.scheme_str() == Some("https") || (url.scheme_str() == Some("http") && is_loopback),
        "expected an https URL, or an http URL of localhost"
    );
    Ok(url)
}

/// The client follows no redirects.
pub(super) fn create_http_client() -> anyhow::Result<HttpClient> {
    let builder = HttpsConnectorBuilder::new().with_provider_and_native_roots(aws_lc_rs::default_provider());
    let connector = builder.context("--jwks-url needs the system's root certificates")?.https_or_http().enable_http1();
    Ok(Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build(connector.build()))
}

pub(super) async fn refresh_key_set(server: Rc<Server>, client: HttpClient, url: Uri) {
    let mut next_refresh_at = Instant::now();
    loop {
        let has_unknown_key = server.gateway.call(|gateway, _| gateway.get_authenticator_mut().take_unknown_key_flag());
        if has_unknown_key || Instant::now() >= next_refresh_at {
            next_refresh_at = Instant::now();
            match load_key_set(&server, &client, &url).await {
                Ok(0) => tracing::warn!(%url, "the key set holds no public signature key, so it verifies no token"),
                Ok(key_count) => {
                    tracing::debug!(key_count, "loaded the key set");
                    next_refresh_at += REFRESH_INTERVAL;
                }
                Err(error) => {
                    tracing::warn!(%url, error = format!("{error:#}"), "cannot load the key set");
                    let now = Instant::now();
                    server.gateway.call(|gateway, _| gateway.get_authenticator_mut().record_key_set_failure(now));
                }
            }
        }
        tokio::time::sleep(REFRESH_INTERVAL_MIN).await;
    }
}

async fn load_key_set(server: &Server, client: &HttpClient, url: &Uri) -> anyhow::Result<usize> {
    let download = async {
        let request = Request::get(url).header(USER_AGENT, "livejoin").body(Empty::new())?;
        let response = client.request(request).await?;
        ensure!(response.status().is_success(), "the response has status {}", response.status());
        Limited::new(response.into_body(), KEY_SET_BYTES_MAX).collect().await.map_err(anyhow::Error::from_boxed)
    };
    let json = tokio::time::timeout(REQUEST_TIMEOUT, download).await??.to_bytes();
    Ok(server.gateway.call(|gateway, _| gateway.get_authenticator_mut().replace_key_set(&json))?)
}

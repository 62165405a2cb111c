//! How an operator's command reaches the HTTP endpoints of a cluster.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use livejoin_runtime::build_client_tls_config;
use reqwest::{Client, Url};
use tokio_rustls::rustls::ClientConfig;

use crate::local::{ADMIN_TOKEN_VARIABLE, DEFAULT_DATA_DIRECTORY, Manifest, read_secret};

const ADMIN_URL_VARIABLE: &str = "LIVEJOIN_ADMIN_URL";
const DATA_DIRECTORY_VARIABLE: &str = "LIVEJOIN_DATA_DIR";

// Both `--url` and `--data-dir` select a cluster, and either overrides both variables. So clap must not merge those in.
#[derive(Debug, clap::Args)]
pub struct ConnectionOptions {
    /// A node's --http-listen, as an http or https URL; repeatable [default: those of --data-dir if it is given, or else
    /// LIVEJOIN_ADMIN_URL, or else those of the local cluster]
    #[arg(long = "url", value_name = "URL", value_delimiter = ',')]
    urls: Vec<String>,

    /// PEM file with the certificate authorities to trust [default: those of the system]
    #[arg(long, env = "LIVEJOIN_CA_CERTIFICATE", value_name = "FILE")]
    ca_certificate: Option<PathBuf>,

    /// Data directory of `livejoin up`, which holds the admin token unless LIVEJOIN_ADMIN_TOKEN is set
    /// [default: LIVEJOIN_DATA_DIR, or else state]
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: Option<PathBuf>,
}

pub struct Connection {
    pub client: Client,
    /// Without a trailing slash.
    pub urls: Vec<String>,
    pub admin_token: String,
}

impl Connection {
    /// For the supervisor of the cluster in `data_directory`.
    pub fn open_local(data_directory: &Path, urls: Vec<String>) -> anyhow::Result<Self> {
        let client = Client::builder().tls_certs_only([]).no_proxy().build()?;
        Ok(Self { client, urls, admin_token: read_secret(data_directory, ADMIN_TOKEN_VARIABLE)? })
    }
}

impl ConnectionOptions {
    /// `list_local_urls` selects the nodes of a local cluster, and applies without `--url`.
    pub fn resolve_connection(self, list_local_urls: fn(Manifest) -> Vec<String>) -> anyhow::Result<Connection> {
        let environment_urls = std::env::var(ADMIN_URL_VARIABLE).ok().filter(|_| self.data_directory.is_none());
        let data_directory =
            self.data_directory.or_else(|| std::env::var_os(DATA_DIRECTORY_VARIABLE).map(PathBuf::from));
        let data_directory = data_directory.unwrap_or_else(|| DEFAULT_DATA_DIRECTORY.into());
        let urls = match environment_urls {
            _ if !self.urls.is_empty() => self.urls,
            Some(urls) if !urls.is_empty() => urls.split(',').map(str::to_owned).collect(),
            _ => list_local_urls(Manifest::read(&data_directory)?),
        };
        let mut urls: Vec<_> = urls.iter().map(|url| url.trim().trim_end_matches('/').to_owned()).collect();
        urls.retain(|url| !url.is_empty());
        ensure!(!urls.is_empty(), "--url or {ADMIN_URL_VARIABLE} has no URL");
        let mut builder = Client::builder();
        if let Some(path) = self.ca_certificate {
            builder = builder.tls_backend_preconfigured(read_ca_certificate(&path)?);
        } else if urls.iter().all(|url| url.starts_with("http:")) {
            // Loading the system's certificates fails on a machine that has none.
            builder = builder.tls_certs_only([]);
        }
        if !urls.iter().all(|url| can_use_proxy(url)) {
            builder = builder.no_proxy();
        }
        let admin_token = read_secret(&data_directory, ADMIN_TOKEN_VARIABLE)?;
        Ok(Connection { client: builder.build()?, urls, admin_token })
    }
}

/// Returns whether a proxy of the environment could reach `url` without seeing the admin token.
fn can_use_proxy(url: &str) -> bool {
    let is_local = |host: &str| {
        host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok_and(|it| it.is_loopback())
    };
    Url::parse(url).is_ok_and(|url| url.scheme() == "https" && !url.host_str().is_some_and(is_local))
}

/// Returns a configuration that trusts only the file of `--ca-certificate`.
pub fn read_ca_certificate(path: &Path) -> anyhow::Result<ClientConfig> {
    let describe_file = || format!("cannot read --ca-certificate {}", path.display());
    build_client_tls_config(&std::fs::read(path).with_context(describe_file)?).with_context(describe_file)
}

//! How an operator's command reaches the HTTP endpoints of a cluster.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use reqwest::{Certificate, Client};

use crate::local::{ADMIN_TOKEN_VARIABLE, DEFAULT_DATA_DIRECTORY, Manifest, read_secret};

#[derive(Debug, clap::Args)]
pub struct ConnectionOptions {
    /// A node's --http-listen, as an http or https URL; repeatable [default: those of the local cluster]
    #[arg(long = "url", env = "LIVEJOIN_ADMIN_URL", value_name = "URL", value_delimiter = ',')]
    urls: Vec<String>,

    /// PEM file with the certificate authorities to trust [default: those of the system]
    #[arg(long, env = "LIVEJOIN_CA_CERTIFICATE", value_name = "FILE")]
    ca_certificate: Option<PathBuf>,

    /// Data directory of `livejoin up`, which holds the admin token unless LIVEJOIN_ADMIN_TOKEN is set
    #[arg(long = "data-dir", env = "LIVEJOIN_DATA_DIR", value_name = "DIR", default_value = DEFAULT_DATA_DIRECTORY)]
    data_directory: PathBuf,
}

pub struct Connection {
    pub client: Client,
    /// Without a trailing slash.
    pub urls: Vec<String>,
    pub admin_token: String,
}

impl ConnectionOptions {
    /// `list_local_urls` selects the nodes of a local cluster, and applies without `--url`.
    pub fn resolve_connection(self, list_local_urls: fn(Manifest) -> Vec<String>) -> anyhow::Result<Connection> {
        let urls =
            if self.urls.is_empty() { list_local_urls(Manifest::read(&self.data_directory)?) } else { self.urls };
        let urls: Vec<_> = urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect();
        let mut builder = Client::builder();
        if let Some(path) = self.ca_certificate {
            let describe_file = || format!("cannot read --ca-certificate {}", path.display());
            let pem = std::fs::read(&path).with_context(describe_file)?;
            let certificates = Certificate::from_pem_bundle(&pem).with_context(describe_file)?;
            ensure!(!certificates.is_empty(), "--ca-certificate {} holds no certificate", path.display());
            builder = builder.tls_certs_only(certificates);
        } else if urls.iter().all(|url| url.starts_with("http:")) {
            // Loading the system's certificates fails on a machine that has none.
            builder = builder.tls_certs_only([]);
        }
        let admin_token = read_secret(&self.data_directory, ADMIN_TOKEN_VARIABLE)?;
        Ok(Connection { client: builder.build()?, urls, admin_token })
    }
}

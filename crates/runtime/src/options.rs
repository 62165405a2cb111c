//! The command-line options that all roles share.

use std::net::{Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use livejoin_protocol::Address;

use crate::{Secret, ServerTls};

const NAME_BYTES_MAX: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LinkEncryption {
    /// Links to other IP addresses
    Remote,
    /// All links
    Always,
    /// No link, for a network that already encrypts
    Never,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Node options")]
pub struct NodeOptions {
    /// Name of this node: unique in the cluster, and the same after a restart
    #[arg(long, env = "LIVEJOIN_NAME", value_parser = parse_name)]
    pub name: String,

    /// Failure domain of this node; the replicas of a partition are placed in different ones
    #[arg(long, env = "LIVEJOIN_MACHINE", default_value_t = get_host_name(), value_parser = parse_name)]
    pub machine: String,

    /// Failure domain above --machine; with several, the replicas of a partition are placed in different ones
    #[arg(long, env = "LIVEJOIN_ZONE", value_name = "NAME", default_value = "default", value_parser = parse_name)]
    pub zone: String,

    /// Address on which to accept other nodes' links (TCP) and gossip (UDP)
    #[arg(long, env = "LIVEJOIN_LISTEN", value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    pub listen: SocketAddr,

    /// Address at which other nodes reach --listen [default: the bound address]
    #[arg(long, env = "LIVEJOIN_ADVERTISE", value_name = "HOST:PORT", value_parser = parse_address)]
    pub advertise: Option<Address>,

    /// Address on which to serve HTTP: the role's API, /metrics, /healthz and /readyz
    #[arg(long, env = "LIVEJOIN_HTTP_LISTEN", value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    pub http_listen: SocketAddr,

    /// PEM file with the certificate chain for --http-listen; enables TLS
    #[arg(long, env = "LIVEJOIN_HTTP_TLS_CERTIFICATE", value_name = "FILE", requires = "http_tls_key")]
    pub http_tls_certificate: Option<PathBuf>,

    /// PEM file with the private key of --http-tls-certificate
    #[arg(long, env = "LIVEJOIN_HTTP_TLS_KEY", value_name = "FILE", requires = "http_tls_certificate")]
    pub http_tls_key: Option<PathBuf>,

    /// Serve HTTP and clients on a non-loopback address without a certificate, as behind a proxy that ends TLS
    #[arg(long, env = "LIVEJOIN_ALLOW_PLAINTEXT")]
    pub allow_plaintext: bool,

    /// Link addresses of all log servers, in the same order on every node; also the seeds of membership
    #[arg(long, env = "LIVEJOIN_LOG_SERVERS", value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    #[arg(value_parser = parse_address)]
    pub log_servers: Vec<Address>,

    /// File with the secret that authenticates the links and gossip of all nodes; the variable holds the secret itself
    #[arg(long = "cluster-secret-file", env = "LIVEJOIN_CLUSTER_SECRET", hide_env_values = true, value_name = "FILE")]
    pub cluster_secret: Secret,

    /// Links on which this node requires TLS; a link is encrypted if either end requires it
    #[arg(long, env = "LIVEJOIN_LINK_ENCRYPTION", value_name = "LINKS", default_value = "remote")]
    pub link_encryption: LinkEncryption,

    /// File with the bearer token that the primary's API and the operator's view require; the variable holds the token itself
    #[arg(long = "admin-token-file", env = "LIVEJOIN_ADMIN_TOKEN", hide_env_values = true, value_name = "FILE")]
    pub admin_token: Option<Secret>,
}

impl NodeOptions {
    /// Refuses a listener at which tokens would arrive unencrypted from other machines, unless `allow_plaintext` is set.
    pub fn check_listener_encryption(
        &self,
        address: SocketAddr,
        tls: Option<&ServerTls>,
        certificate_option: &str,
    ) -> anyhow::Result<()> {
        anyhow::ensure!(
            tls.is_some() || address.ip().to_canonical().is_loopback() || self.allow_plaintext,
            "tokens would reach {address} unencrypted: set {certificate_option}, \
             or --allow-plaintext if a proxy or the network encrypts the traffic"
        );
        Ok(())
    }
}

/// How a command that is no member of the cluster reaches the log.
#[derive(Clone, Debug, clap::Args)]
pub struct ClientOptions {
    /// Link addresses of all log servers
    #[arg(long, env = "LIVEJOIN_LOG_SERVERS", value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    #[arg(value_parser = parse_address)]
    pub log_servers: Vec<Address>,

    /// File with the secret that all nodes share; the variable holds the secret itself
    #[arg(long = "cluster-secret-file", env = "LIVEJOIN_CLUSTER_SECRET", hide_env_values = true, value_name = "FILE")]
    pub cluster_secret: Secret,

    /// Links on which this command requires TLS
    #[arg(long, env = "LIVEJOIN_LINK_ENCRYPTION", value_name = "LINKS", default_value = "remote")]
    pub link_encryption: LinkEncryption,
}

fn get_host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

fn parse_name(text: &str) -> Result<String, String> {
    if text.is_empty() || text.len() > NAME_BYTES_MAX {
        return Err(format!("expected 1 to {NAME_BYTES_MAX} bytes, got {}", text.len()));
    }
    Ok(text.to_owned())
}

fn parse_address(text: &str) -> Result<Address, String> {
    let text = text.trim();
    match text.rsplit_once(':') {
        Some((host, port)) if is_valid_host(host) && port.parse::<u16>().is_ok_and(|port| port != 0) => {
            Ok(text.to_owned())
        }
        // An unset shell variable has the same effect, so ignoring the entry could start a log with too few servers.
        _ if text.is_empty() => Err("the address is empty; add it, or remove the extra comma".to_owned()),
        _ => Err("expected HOST:PORT with a port from 1 to 65535, and an ASCII comma between addresses".to_owned()),
    }
}

fn is_valid_host(host: &str) -> bool {
    let is_name_character = |character: char| character.is_ascii_alphanumeric() || "-._".contains(character);
    let unscoped_host = host.split_once('%').map_or(host, |(address, _)| address);
    unscoped_host.trim_matches(['[', ']']).parse::<Ipv6Addr>().is_ok()
        || (!host.is_empty() && host.chars().all(is_name_character))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trim_an_address_and_refuse_one_that_cannot_resolve() {
        for address in ["10.0.0.1:7", "log_0.example-1.:7", "[::1]:7", "::1:7", "[fe80::1%2]:7"] {
            assert_eq!(parse_address(&format!(" {address}\r\n")).as_deref(), Ok(address));
        }
        for text in ["", "a:7 b:7", "a:7;b:7", "a:7，b:7", "a:7\nb:7", "http://a:7", "\"a:7", "a:0", ":7"] {
            assert!(parse_address(text).is_err(), "{text}");
        }
    }
}

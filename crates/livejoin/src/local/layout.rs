//! The nodes of a local cluster, with their ports and command lines.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::value_parser;
use livejoin_cluster::Role;
use livejoin_postgres::{PostgresUrl, SlotName, URL_VARIABLE};
use livejoin_runtime::ReservedPort;

#[derive(Clone, Debug, clap::Parser)]
pub struct ClusterOptions {
    /// Application directory, with schema.sql and queries.sql
    #[arg(long = "app", value_name = "DIR")]
    pub app_directory: PathBuf,

    #[command(flatten)]
    pub upstream: UpstreamOptions,

    /// Directory for the log, the generated secrets and cluster.json; created if missing
    #[arg(long = "data-dir", env = "LIVEJOIN_DATA_DIR", value_name = "DIR", default_value = super::DEFAULT_DATA_DIRECTORY)]
    pub data_directory: PathBuf,

    /// Port of the first gateway; the primaries and the other gateways take the next ones. 0 picks free ports
    #[arg(long, default_value_t = 7400)]
    pub port: u16,

    /// Number of log servers: 1 (no replication), or 3 and more
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    pub log_servers: u16,

    /// Number of primaries, or of PostgreSQL sources; all but one stand by
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u16).range(1..))]
    pub primaries: u16,

    /// Number of engines
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u16).range(1..))]
    pub engines: u16,

    /// Number of gateways
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    pub gateways: u16,

    /// Number of simulated machines; node I of each role is on machine I mod N
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    pub machines: u16,

    /// Number of simulated zones; machine I is in zone I mod N, and each zone has at least one machine
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    pub zones: u16,

    /// Directory for rehearsing an upgrade: a symbolic link named like a node makes it run the link's target from
    /// its next restart on, an engine with an empty disk
    #[arg(long = "upgrade-dir", value_name = "DIR")]
    pub upgrade_directory: Option<PathBuf>,

    /// Extra argument for each log server, such as --log-arg=--retention=10m; repeatable
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    pub log_arg: Vec<OsString>,

    /// Extra argument for each primary; repeatable
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    pub primary_arg: Vec<OsString>,

    /// Extra argument for each engine; repeatable
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    pub engine_arg: Vec<OsString>,

    /// Extra argument for each gateway; repeatable
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    pub gateway_arg: Vec<OsString>,
}

#[derive(Clone, Debug, clap::Args)]
pub struct UpstreamOptions {
    /// Use this PostgreSQL database, which makes schema.sql optional; the password may be in PGPASSWORD
    #[arg(long, value_name = "URL", hide_env_values = true)]
    pub postgres: Option<PostgresUrl>,

    /// Name of the replication slot and of the publication; each cluster needs its own
    #[arg(long, value_name = "NAME", default_value = SlotName::DEFAULT, requires = "postgres")]
    pub postgres_slot: SlotName,
}

impl ClusterOptions {
    /// Reserves the port `offset` above `--port` for the API of node `name`.
    fn reserve_api_port(&self, name: &str, offset: u32) -> anyhow::Result<ReservedPort> {
        let port = if self.port == 0 { 0 } else { u32::from(self.port) + offset };
        let port =
            u16::try_from(port).ok().with_context(|| format!("--port {} leaves no port for {name}", self.port))?;
        ReservedPort::reserve(port)
            .with_context(|| format!("port {port} for {name} is not available (choose another --port, or 0 for any)"))
    }
}

/// A node's ports stay reserved, and so the same, for as long as this value exists.
pub struct PlannedNode {
    pub name: String,
    pub role: Role,
    pub machine: String,
    pub zone: String,
    /// The node's entry in `--upgrade-dir`, which need not exist.
    pub upgrade_link: Option<PathBuf>,
    pub data_directory: PathBuf,
    pub http_port: ReservedPort,
    /// Where a gateway accepts clients.
    pub client_port: Option<ReservedPort>,
    pub arguments: Vec<OsString>,
    /// The variables that differ between nodes, and secrets that only this one needs.
    pub environment: Vec<(&'static str, String)>,
    link_port: ReservedPort,
}

/// Returns the nodes in the order in which they become ready.
pub fn plan_nodes(options: &ClusterOptions, data_directory: &Path) -> anyhow::Result<Vec<PlannedNode>> {
    ensure!(options.log_servers != 2, "--log-servers 2 tolerates no failure and doubles the cost; use 1 or 3");
    let mut nodes = Vec::new();
    for (role, node_count, extra_arguments) in [
        (Role::Log, options.log_servers, &options.log_arg),
        (Role::Primary, options.primaries, &options.primary_arg),
        (Role::Engine, options.engines, &options.engine_arg),
        (Role::Gateway, options.gateways, &options.gateway_arg),
    ] {
        for index in 0..node_count {
            let mut node = plan_node(options, data_directory, role, index)?;
            node.arguments.extend_from_slice(extra_arguments);
            nodes.push(node);
        }
    }
    let log_servers = nodes.iter().filter(|node| node.role == Role::Log);
    let addresses: Vec<_> = log_servers.map(|node| node.link_port.get_address().to_string()).collect();
    for node in &mut nodes {
        node.arguments.push(format!("--log-servers={}", addresses.join(",")).into());
    }
    Ok(nodes)
}

fn plan_node(options: &ClusterOptions, data_directory: &Path, role: Role, index: u16) -> anyhow::Result<PlannedNode> {
    let name = format!("{}-{index}", role.get_name());
    let machine_index = index % options.machines.max(options.zones);
    let machine = format!("machine-{machine_index}");
    let zone = format!("zone-{}", machine_index % options.zones);
    let upgrade_link = options.upgrade_directory.as_ref().map(|directory| directory.join(&name));
    let data_directory = data_directory.join(&name);
    let reserve_any_port = || ReservedPort::reserve(0).with_context(|| format!("cannot reserve a port for {name}"));
    let link_port = reserve_any_port()?;
    let http_port = match role {
        Role::Primary => options.reserve_api_port(&name, 1 + u32::from(index))?,
        _ => reserve_any_port()?,
    };
    let (mut client_port, mut environment) = (None, vec![("LIVEJOIN_ZONE", zone.clone())]);
    let mut arguments: Vec<OsString> = vec![
        role.get_name().into(),
        format!("--name={name}").into(),
        format!("--machine={machine}").into(),
        format!("--listen={}", link_port.get_address()).into(),
        format!("--advertise={}", link_port.get_address()).into(),
        format!("--http-listen={}", http_port.get_address()).into(),
    ];
    match role {
        Role::Log => arguments.extend([
            format!("--server-index={index}").into(),
            "--data-dir".into(),
            data_directory.clone().into(),
        ]),
        Role::Primary => {
            arguments.extend(["--app".into(), options.app_directory.canonicalize()?.into()]);
            if let Some(url) = &options.upstream.postgres {
                arguments[0] = "postgres-source".into();
                arguments.extend(["--data-dir".into(), data_directory.clone().into()]);
                arguments.push(format!("--postgres-slot={}", options.upstream.postgres_slot.as_str()).into());
                environment.push((URL_VARIABLE, url.expose_text().to_owned()));
            }
            // The first of `primary_urls` is then normally the active one.
            arguments.extend((index > 0).then(|| "--standby-delay=2s".into()));
        }
        Role::Engine => arguments.extend(["--data-dir".into(), data_directory.clone().into()]),
        Role::Gateway => {
            let offset = if index == 0 { 0 } else { u32::from(options.primaries) + u32::from(index) };
            let port = client_port.insert(options.reserve_api_port(&name, offset)?);
            arguments.push(format!("--client-listen={}", port.get_address()).into());
        }
    }
    Ok(PlannedNode {
        name,
        role,
        machine,
        zone,
        upgrade_link,
        data_directory,
        http_port,
        client_port,
        arguments,
        environment,
        link_port,
    })
}

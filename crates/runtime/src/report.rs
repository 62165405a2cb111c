//! A node's description of itself, for its HTTP endpoints and for the collectors of other nodes.
//!
//! A collector sends one byte per report on a connection to the link port, and receives length-prefixed JSON. The link's
//! handshake authenticates and encrypts that connection, so no other node needs a reachable `--http-listen`.

use anyhow::ensure;
use livejoin_cluster::{Node, Role};
use livejoin_monitor::NodeReport;
use livejoin_protocol::versioning::ProtocolRange;
use prometheus_client::registry::Registry;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::membership::MemberList;
use crate::monitor::MemberSource;
use crate::transport::Connection;
use crate::{NodeOptions, NodeStoppedError, RemoteHandle};

const REPORT_BYTES_MAX: u32 = 16 << 20;

pub(crate) struct Reporter<N> {
    pub options: NodeOptions,
    pub role: Role,
    pub registry: Registry,
    pub handle: RemoteHandle<N>,
    pub members: MemberSource,
}

impl<N: Node + 'static> Reporter<N> {
    pub fn encode_metrics(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry).expect("writing to a String cannot fail");
        text
    }

    pub async fn describe_node(&self) -> Result<Value, NodeStoppedError> {
        let (is_ready, application_version, status) = self
            .handle
            .call(|node, environment| {
                (node.can_replace_peer(), node.get_application_version(), node.get_status(environment))
            })
            .await?;
        let protocol_range = ProtocolRange::get_supported();
        Ok(json!({
            "name": self.options.name,
            "role": self.role,
            "zone": self.options.zone,
            "machine": self.options.machine,
            "version": env!("CARGO_PKG_VERSION"),
            "protocol_range": protocol_range,
            "cluster_version": application_version.and_then(|version| protocol_range.resolve_cluster_version(version)),
            "is_ready": is_ready,
            "is_draining": self.handle.is_draining(),
            "status": status,
        }))
    }

    /// Answers requests until the connection closes or the node stops.
    pub async fn serve_reports(&self, mut connection: Connection) -> anyhow::Result<()> {
        loop {
            connection.read_u8().await?;
            let (mut report, metrics) = (self.describe_node().await?, self.encode_metrics());
            report["metrics"] =
                metrics.split_inclusive('\n').filter(|line| !line.starts_with('#')).collect::<String>().into();
            let MemberList { starts, failed_node_roles, .. } = self.members.list_members().await?;
            report["failed_node_roles"] = json!(failed_node_roles);
            report["failed_nodes"] = starts.into_iter().filter(|(_, it)| it.has_failed).map(|(name, _)| name).collect();
            let payload = report.to_string();
            connection.write_all(&[&u32::try_from(payload.len())?.to_le_bytes(), payload.as_bytes()].concat()).await?;
            connection.flush().await?;
        }
    }
}

pub(crate) async fn request_report(connection: &mut Connection) -> anyhow::Result<NodeReport> {
    connection.write_u8(0).await?;
    connection.flush().await?;
    let length = connection.read_u32_le().await?;
    ensure!(length <= REPORT_BYTES_MAX, "report of {length} bytes exceeds the limit of {REPORT_BYTES_MAX}");
    let mut payload = vec![0; length as usize];
    connection.read_exact(&mut payload).await?;
    Ok(serde_json::from_slice(&payload)?)
}

//! `cluster.json`, which describes a running local cluster. It exists only between readiness and shutdown.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use livejoin_cluster::Role;
use livejoin_runtime::ReservedPort;
use serde::{Deserialize, Serialize};

use super::directory_lock::is_data_directory_locked;
use super::layout::PlannedNode;

const FILE_NAME: &str = "cluster.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    format_version: u32,
    pub primary_urls: Vec<String>,
    pub gateway_urls: Vec<String>,
    pub nodes: Vec<ManifestNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestNode {
    pub name: String,
    pub role: Role,
    pub machine: String,
    /// Absent in the files of earlier releases.
    pub zone: Option<String>,
    pub pid: u32,
    pub data_dir: PathBuf,
    pub http_url: String,
}

impl Manifest {
    /// The process ids are filled in as the nodes start.
    pub(super) fn new(planned_nodes: &[PlannedNode]) -> Self {
        let describe_node = |node: &PlannedNode| ManifestNode {
            name: node.name.clone(),
            role: node.role,
            machine: node.machine.clone(),
            zone: Some(node.zone.clone()),
            pid: 0,
            data_dir: node.data_directory.clone(),
            http_url: format_url(&node.http_port),
        };
        let nodes: Vec<_> = planned_nodes.iter().map(describe_node).collect();
        let primaries = nodes.iter().filter(|node| node.role == Role::Primary);
        let primary_urls = primaries.map(|node| node.http_url.clone()).collect();
        let gateway_urls = planned_nodes.iter().filter_map(|node| node.client_port.as_ref()).map(format_url).collect();
        Self { format_version: FORMAT_VERSION, primary_urls, gateway_urls, nodes }
    }

    /// Refuses the file of a killed supervisor or a copied directory, since its URLs may belong to another cluster.
    pub fn read(data_directory: &Path) -> anyhow::Result<Self> {
        let manifest = Self::read_file(data_directory)?;
        ensure!(
            is_data_directory_locked(data_directory)?,
            "no `livejoin up` is running with --data-dir {}; its {FILE_NAME} is outdated or a copy",
            data_directory.display()
        );
        Ok(manifest)
    }

    fn read_file(data_directory: &Path) -> anyhow::Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let json = fs::read(&path).with_context(|| {
            format!("cannot read {} (is `livejoin up` running with this --data-dir?)", path.display())
        })?;
        let manifest: Self =
            serde_json::from_slice(&json).with_context(|| format!("{} is malformed", path.display()))?;
        let version = manifest.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "{} has format version {version}, expected {FORMAT_VERSION}",
            path.display()
        );
        Ok(manifest)
    }

    /// Replaces the file atomically.
    pub(super) fn write(&self, data_directory: &Path) -> anyhow::Result<()> {
        let path = data_directory.join(FILE_NAME);
        let temporary_path = path.with_added_extension("tmp");
        fs::write(&temporary_path, serde_json::to_string_pretty(self)? + "\n")
            .and_then(|()| fs::rename(&temporary_path, &path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub(super) fn remove(data_directory: &Path) -> anyhow::Result<()> {
        let path = data_directory.join(FILE_NAME);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot remove {}", path.display())),
        }
    }
}

fn format_url(port: &ReservedPort) -> String {
    format!("http://{}", port.get_address())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_a_released_manifest() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/76a3214");
        let manifest = Manifest::read_file(&directory).unwrap();
        let names: Vec<&str> = manifest.nodes.iter().map(|node| node.name.as_str()).collect();
        assert_eq!(names, ["log-0", "log-1", "log-2", "primary-0", "engine-0", "gateway-0"]);
        assert_eq!(manifest.primary_urls, [manifest.nodes[3].http_url.clone()]);
        assert_eq!(manifest.gateway_urls.len(), 1);
    }
}

//! The operator's view: turns the reports of all nodes into one snapshot, for the dashboard and `livejoin status`.
//!
//! No I/O and no clock: `livejoin-runtime` fetches the reports and serves the result.

mod collector;
mod metrics;
mod problems;
mod report;
mod snapshot;
mod summary;
mod upgrade;
mod zones;

pub use collector::{Collector, NodeStarts, RESTART_WINDOW, Round};
pub use problems::LAG_WARNING_MS;
pub use report::{Answer, NodeReport};
pub use snapshot::{
    Cost, DelayCause, DelayedStream, Figures, NodeState, NodeSummary, Percentiles, Problem, QueryCost, Severity,
    Snapshot, TenantCost,
};

pub struct DashboardFile {
    pub name: &'static str,
    pub content_type: &'static str,
    pub contents: &'static str,
}

macro_rules! embed_files {
    ($($name:literal: $content_type:literal,)*) => {
        &[$(DashboardFile {
            name: $name,
            content_type: concat!($content_type, "; charset=utf-8"),
            contents: include_str!(concat!("../dashboard/", $name)),
        }),*]
    };
}

/// The dashboard's static files. They hold no data of the cluster.
pub const DASHBOARD_FILES: &[DashboardFile] = embed_files! {
    "index.html": "text/html",
    "style.css": "text/css",
    "main.js": "text/javascript",
    "chart.js": "text/javascript",
    "dom.js": "text/javascript",
    "format.js": "text/javascript",
    "panels.js": "text/javascript",
};

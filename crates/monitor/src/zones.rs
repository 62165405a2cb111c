//! Finds the replicas that share a zone, in a cluster that has several.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_protocol::record::{REPLICA_COUNT, list_shard_replicas};

use crate::summary::{Reports, Sample};
use crate::{Problem, Severity};

pub(crate) fn find_zone_problems(reports: &Reports<'_>, log_server_count: usize) -> Vec<Problem> {
    let zone_count = list_zones(reports.0.iter()).len();
    if zone_count < 2 {
        return Vec::new();
    }
    // Placement separates the two engines of a partition whenever engines are in two zones.
    let roles = [("primary", "primaries"), ("engine", "engines"), ("gateway", "gateways")];
    let role_problems = roles.into_iter().filter_map(|(role, plural)| {
        let zones = list_zones(reports.list_samples(role));
        let zone = zones.first().filter(|_| zones.len() == 1)?;
        let severity = if reports.list_samples(role).count() > 1 { Severity::Warning } else { Severity::Notice };
        Some(Problem { severity, message: format!("All {plural} are in the zone {zone}") })
    });
    // With fewer zones than replicas, no placement avoids it.
    let severity = if zone_count < REPLICA_COUNT { Severity::Notice } else { Severity::Warning };
    let log_problem = find_colocated_log_servers(reports, log_server_count).map(|(first, second)| {
        let (names, zone) = (format!("{} and {}", first.name, second.name), &first.report.zone);
        Problem { severity, message: format!("{names} store the same shards, and are both in the zone {zone}") }
    });
    role_problems.chain(log_problem).collect()
}

fn list_zones<'a>(samples: impl Iterator<Item = &'a Sample<'a>>) -> BTreeSet<&'a str> {
    samples.map(|sample| sample.report.zone.as_str()).collect()
}

/// The replicas of shard 0 are also the voters.
fn find_colocated_log_servers<'a>(
    reports: &'a Reports<'a>,
    server_count: usize,
) -> Option<(&'a Sample<'a>, &'a Sample<'a>)> {
    let servers: BTreeMap<_, _> =
        reports.list_samples("log").filter_map(|sample| Some((sample.report.status.server_index?, sample))).collect();
    (0..server_count as u32).find_map(|shard| {
        let mut servers_by_zone = BTreeMap::new();
        let mut replicas = list_shard_replicas(shard, server_count).filter_map(|index| servers.get(&index).copied());
        replicas.find_map(|server| Some((servers_by_zone.insert(&server.report.zone, server)?, server)))
    })
}

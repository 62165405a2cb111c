//! The strict check of the time that tabs spend without a connection.

use std::collections::BTreeMap;

use serde_json::Value;

use super::deadlines::DELIVERY_LIMIT;
use super::{Guarantee, Reference, Report};
use crate::event::{Entry, Event};

/// Checks that healthy gateways accept connections, and that a tab that lost its connection resumes in time.
/// `destruction_times` has the URLs of the gateways that were lost for good.
pub fn check_reconnects(
    entries: &[Entry],
    reference: &Reference,
    destruction_times: &BTreeMap<String, f64>,
    report: &mut Report,
) {
    let mut disconnect_times: BTreeMap<usize, f64> = BTreeMap::new();
    for &Entry { time, ref event } in entries {
        match event {
            Event::ConnectFailed { tab, url, start_time, reason } => {
                report.increment_count("failed_connections");
                let is_destroyed = destruction_times.get(url).is_some_and(|&destruction_time| destruction_time <= time);
                if !is_destroyed && !reference.get_gateway_deadlines(url).overlaps_fault(*start_time, time) {
                    let description = format!("tab {tab} cannot connect to {url}: {reason}");
                    report.add_violation(Guarantee::Availability, time, description);
                }
            }
            Event::Disconnected { tab, reason } if reason != "churn" => {
                disconnect_times.entry(*tab).or_insert(time);
            }
            // The tab goes offline by choice, so only its wait until now counts.
            Event::Disconnected { tab, .. } => {
                if let Some(disconnect_time) = disconnect_times.remove(tab) {
                    check_resume(*tab, disconnect_time, time, reference, report);
                }
            }
            Event::MessageReceived { tab, text } if disconnect_times.contains_key(tab) && answers_subscribe(text) => {
                let disconnect_time = disconnect_times.remove(tab).expect("the guard found `tab`");
                check_resume(*tab, disconnect_time, time, reference, report);
            }
            Event::Finished { .. } => {
                for (&tab, &disconnect_time) in &disconnect_times {
                    check_resume(tab, disconnect_time, time, reference, report);
                }
            }
            _ => {}
        }
    }
}

fn answers_subscribe(text: &str) -> bool {
    let message: Value = serde_json::from_str(text).unwrap_or_default();
    message["type"] == "subscribed" || message["code"] == "forbidden"
}

fn check_resume(tab: usize, disconnect_time: f64, time: f64, reference: &Reference, report: &mut Report) {
    let deadlines = &reference.deadlines;
    report.record_duration("resume_since_disconnect", time - disconnect_time);
    let deadline = deadlines.get_deadline(disconnect_time, DELIVERY_LIMIT);
    if time > deadline {
        let description =
            format!("tab {tab} lost its connection at {disconnect_time:.3} s; its resume was due at {deadline:.3} s");
        report.add_violation(Guarantee::ResumeDeadline, time, description);
    }
}

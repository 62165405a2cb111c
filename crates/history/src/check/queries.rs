//! Checks of one-shot queries, including those that read the final state.

use std::collections::BTreeSet;

use serde_json::Value;

use super::oracle::View;
use super::rows::format_rows;
use super::{Guarantee, Reference, Report};
use crate::FINAL_QUERY;
use crate::event::{Claims, Entry, Event, Response, Version, parse_version};

impl Reference {
    /// Returns the guarantee that `rows` violates as the result of `view` at `version`, with a description.
    pub(super) fn compare_rows(
        &self,
        view: &View,
        version: Version,
        rows: &str,
        report: &mut Report,
    ) -> Result<(), (Guarantee, String)> {
        match view.get_rows(version) {
            Some(expected) if expected == rows => report.increment_count("verified_results"),
            _ if self.log.is_indeterminate(version) => report.increment_count("indeterminate_results"),
            Some(expected) => {
                return Err((Guarantee::ExactResult, format!("at {version:?}: expected {expected}, received {rows}")));
            }
            None => return Err((Guarantee::Guard, format!("the guard returns no row at {version:?}"))),
        }
        Ok(())
    }

    /// Returns whether the guard of `view` may have returned no row at a version from `minimum_version` until `time`.
    pub(super) fn is_forbidden_possible(&self, view: &View, minimum_version: Version, time: f64) -> bool {
        let commits = self.log.commits.range(minimum_version..);
        let mut versions = commits.take_while(|(_, commit)| commit.sent_time <= time).map(|(version, _)| *version);
        let snapshots = view.list_snapshots_from(minimum_version);
        let is_sent = |version| self.log.commits.get(&version).is_none_or(|commit| commit.sent_time <= time);
        snapshots.iter().any(|snapshot| snapshot.rows.is_none() && is_sent(snapshot.version))
            || versions.any(|version| self.log.is_indeterminate(version))
    }
}

pub fn check_queries(entries: &[Entry], reference: &Reference, report: &mut Report) {
    let mut unread_team_ids: BTreeSet<i64> = crate::record::TEAM_IDS.collect();
    for entry in entries {
        let Event::QueryAnswered { url, sent_time, claims, request, response } = &entry.event else { continue };
        let outcome = if response.is_indeterminate() {
            let deadlines = reference.get_gateway_deadlines(url);
            let is_healthy = deadlines.get_deadline(*sent_time, entry.time - sent_time) <= entry.time + 1e-6;
            if is_healthy { Err((Guarantee::Availability, format!("{response:?}"))) } else { Ok(()) }
        } else if request["query"] == FINAL_QUERY {
            unread_team_ids.remove(&claims.team_id);
            check_receipts(reference, *claims, request, response)
        } else {
            report.increment_count("one_shot_queries");
            check_query(reference, reference.oracle.get_view(request, *claims), entry.time, request, response, report)
        };
        if let Err((guarantee, description)) = outcome {
            report.add_violation(guarantee, entry.time, format!("query {request} with {claims:?}: {description}"));
        }
    }
    if !unread_team_ids.is_empty() {
        let description = format!("the final state of teams {unread_team_ids:?} was not read");
        report.add_violation(Guarantee::Availability, entries.last().map_or(0.0, |entry| entry.time), description);
    }
}

fn list_rows(response: &Response) -> &[Value] {
    response.body["rows"].as_array().map_or(&[], Vec::as_slice)
}

fn check_query(
    reference: &Reference,
    view: &View,
    time: f64,
    request: &Value,
    response: &Response,
    report: &mut Report,
) -> Result<(), (Guarantee, String)> {
    let minimum_version = parse_version(&request["minimum_version"]).unwrap_or((1, 0));
    match (response.status, parse_version(&response.body["version"])) {
        (200, Some(version)) if version >= minimum_version && reference.log.is_included(minimum_version, version.0) => {
            reference.compare_rows(view, version, &format_rows(list_rows(response), view.is_ordered), report)
        }
        (200, version) => Err((Guarantee::ReadYourWrites, format!("the answer is at {version:?}"))),
        (403, _) if reference.is_forbidden_possible(view, minimum_version, time) => Ok(()),
        (403, _) => Err((Guarantee::Guard, "forbidden although the guard returns a row".to_owned())),
        (409, _) if !reference.log.is_included(minimum_version, u32::MAX) => Ok(()),
        _ => Err((Guarantee::Availability, format!("{response:?}"))),
    }
}

/// Checks that the team's receipts are exactly those of the acknowledged commits that no rewind discarded.
fn check_receipts(
    reference: &Reference,
    claims: Claims,
    request: &Value,
    response: &Response,
) -> Result<(), (Guarantee, String)> {
    let collect_ids = |rows: &[Value]| rows.iter().filter_map(|row| row[0].as_i64()).collect::<BTreeSet<_>>();
    let expected_rows = reference
        .oracle
        .compute_final_rows(request, claims)
        .map_err(|error| (Guarantee::Durability, error.to_string()))?;
    if response.status == 200 && expected_rows == list_rows(response) {
        return Ok(());
    }
    let (expected, actual) = (collect_ids(&expected_rows), collect_ids(list_rows(response)));
    let description = format!(
        "status {}; lost transactions: {:?}; unacknowledged or discarded transactions: {:?}",
        response.status,
        &expected - &actual,
        &actual - &expected
    );
    Err((Guarantee::Durability, description))
}

//! Asks other nodes whether an outage affects them too. The gateway's own links cannot tell failed engines from its own
//! isolation.

use std::time::{Duration, Instant};

use livejoin_cluster::Role;
use livejoin_runtime::{LocalHandle, Peers};

use super::socket::SocketTransport;
use crate::Gateway;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const REPORT_TIMEOUT: Duration = Duration::from_millis(400);

/// A gateway that does not answer, but is still a member after this time, is reached by other nodes and may be current.
const MEMBER_REMOVAL_TIME: Duration = Duration::from_secs(6);

/// The other gateways in one round of requests.
struct GatewayRound {
    /// Per request, whether that gateway follows the log, or `None` if it did not answer.
    answers: Vec<Option<bool>>,
    member_count: usize,
}

#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    Shared,
    NotShared,
    /// The outage is shared if a majority of the log servers answer.
    DependsOnLog,
}

/// One period in which the gateway reaches no engine that follows the log.
#[derive(Default)]
struct Outage {
    /// Since when some member has failed to answer in every round.
    unanswered_since: Option<Instant>,
}

impl Outage {
    fn judge_round(&mut self, GatewayRound { answers, member_count }: &GatewayRound, now: Instant) -> Verdict {
        let answer_count = answers.iter().flatten().count();
        self.unanswered_since = (*member_count > answer_count).then(|| self.unanswered_since.unwrap_or(now));
        let has_hidden_member = self.unanswered_since.is_some_and(|since| now >= since + MEMBER_REMOVAL_TIME);
        if answers.contains(&Some(true)) || has_hidden_member {
            Verdict::NotShared
        } else if !answers.is_empty() && 2 * (answer_count + 1) > answers.len() + 1 {
            Verdict::Shared
        } else {
            Verdict::DependsOnLog
        }
    }
}

/// Never returns.
pub(super) async fn detect_shared_outages(gateway: LocalHandle<Gateway<SocketTransport>>, mut peers: Peers) {
    let mut outage = Outage::default();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        peers.update_members();
        if gateway.inspect_node(Gateway::is_log_followed) {
            peers.remove_departed_nodes();
            outage = Outage::default();
        } else if is_outage_shared(&peers, &mut outage).await {
            gateway.call(|gateway, environment| gateway.handle_shared_outage(environment.get_time()));
        }
    }
}

/// Returns whether no gateway seems to be current, although this one reaches a majority of the gateways or log servers.
async fn is_outage_shared(peers: &Peers, outage: &mut Outage) -> bool {
    let reports = peers.request_reports(Role::Gateway, REPORT_TIMEOUT).await;
    let answers = reports.iter().map(|report| report.as_ref().map(|report| report.is_log_followed())).collect();
    let round = GatewayRound { answers, member_count: peers.count_members(Role::Gateway) };
    match outage.judge_round(&round, Instant::now()) {
        Verdict::Shared => true,
        Verdict::NotShared => false,
        Verdict::DependsOnLog => {
            let reports = peers.request_reports(Role::Log, REPORT_TIMEOUT).await;
            2 * reports.iter().flatten().count() > reports.len()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::{DependsOnLog, NotShared, Shared};
    use super::*;

    const STALE: Option<bool> = Some(false);

    /// Each round has its time in seconds, its answers, the member count and the expected verdict.
    #[track_caller]
    fn check_rounds(rounds: &[(u64, &[Option<bool>], usize, Verdict)]) {
        let (mut outage, started_at) = (Outage::default(), Instant::now());
        for (time_s, answers, member_count, expected_verdict) in rounds {
            let round = GatewayRound { answers: answers.to_vec(), member_count: *member_count };
            let verdict = outage.judge_round(&round, started_at + Duration::from_secs(*time_s));
            assert_eq!(verdict, *expected_verdict, "at {time_s} s");
        }
    }

    #[test]
    fn end_a_shared_outage_if_the_only_other_gateway_stays_an_unreachable_member() {
        check_rounds(&[(0, &[None], 1, DependsOnLog), (5, &[None], 1, DependsOnLog), (6, &[None], 1, NotShared)]);
    }

    #[test]
    fn end_the_shared_outage_of_a_majority_if_another_gateway_stays_an_unreachable_member() {
        check_rounds(&[(0, &[STALE, None], 2, Shared), (6, &[STALE, None], 2, NotShared)]);
    }

    #[test]
    fn continue_a_shared_outage_while_a_gateway_fails_during_it() {
        check_rounds(&[(0, &[STALE], 1, Shared), (20, &[None], 1, DependsOnLog), (30, &[None], 0, DependsOnLog)]);
    }

    #[test]
    fn end_a_shared_outage_once_another_gateway_is_current() {
        check_rounds(&[(0, &[STALE, STALE], 2, Shared), (1, &[STALE, Some(true)], 2, NotShared)]);
    }
}

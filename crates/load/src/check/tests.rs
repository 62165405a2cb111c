use futures_util::FutureExt;
use livejoin_progress::Version;

use super::{Checker, Observation, SubscriptionKey};
use crate::client::{Outcome, ResetReason};
use crate::model::{Change, Digest, Issue, Model, PAGED_PROJECT, Page, ValueHash, View};
use crate::session::load_shard;
use crate::statistics::{Schedule, Statistics, WorkloadCounts};
use crate::workload::{
    CommitArrivals, Plan, Schema, Shard, Target, TransactionGenerator, WorkloadOptions, draw_tab_views,
};

const BOARD: View = View::Board { project: 0 };
const TRANSACTION_COUNT: u64 = 4_000;
const REWIND_RESET: Outcome = Outcome::Reset(ResetReason::Rewind);

/// A checker with one subscription to `BOARD` of team 0, which has its first result at [1, 10].
struct Fixture {
    options: WorkloadOptions,
    shard: Shard,
    checker: Checker,
    key: SubscriptionKey,
    initial_digest: Digest,
}

impl Fixture {
    fn new() -> Self {
        Self::with_schema(Schema::Boards)
    }

    fn with_schema(schema: Schema) -> Self {
        let options = WorkloadOptions { schema, history_scale: 0.0, ..WorkloadOptions::new(0.002, 3) };
        let shard = Plan::new(&options, 10_000).create_shard(0, 1);
        let loaded_shard = load_shard(&shard, &options, None, || {}).now_or_never().unwrap().unwrap();
        let mut checker = Checker::new(&shard, Model::new(loaded_shard.teams), Version::new(1, 10));
        checker.recorder.schedule =
            Schedule { start_us: 0, end_us: 1 << 40, fault_times_us: Vec::new(), query_changes: Vec::new() };
        let (key, initial_digest) =
            (checker.open_subscription(0, BOARD), checker.model.get_team(0).evaluate_view(BOARD));
        let mut fixture = Self { options, shard, checker, key, initial_digest };
        fixture.observe_result((1, 10), Some(initial_digest), Outcome::FirstResult, 0);
        fixture
    }

    /// Generates a transaction that sets the title of an issue on `BOARD` of `team`, and returns the board's digest.
    fn write_title(&mut self, team: usize, title: &str) -> Digest {
        let number = self.checker.model.get_team(team).list_open_issues(0)[0];
        let issue = Issue {
            title: ValueHash::from_text(title),
            ..*self.checker.model.get_team(team).get_issue(number).unwrap()
        };
        self.checker.model.apply_change(team, Change::Issue { number, issue: Some(issue) });
        self.checker.finish_transaction(0);
        self.checker.model.get_team(team).evaluate_view(BOARD)
    }

    fn commit_change(&mut self, change: Change, version: (u32, u64)) {
        self.checker.model.apply_change(0, change);
        self.checker.finish_transaction(0);
        self.checker.handle_acknowledgement(version.into(), 0, 0).unwrap();
    }

    fn commit_title(&mut self, team: usize, title: &str, version: (u32, u64), time_us: u64) -> Digest {
        let digest = self.write_title(team, title);
        self.checker.handle_acknowledgement(version.into(), time_us, time_us).unwrap();
        digest
    }

    fn observe_result(&mut self, version: (u32, u64), digest: Option<Digest>, outcome: Outcome, time_us: u64) {
        let observation = Observation {
            version: version.into(),
            digest,
            outcome,
            arrival_time_us: time_us,
            time_us,
            stall_end_us: 0,
            gateway_index: 0,
        };
        self.checker.observe_result(self.key, observation);
    }

    fn get_statistics(&self) -> &Statistics {
        &self.checker.recorder.statistics
    }

    fn assert_errors(&self, expected_texts: &[&str]) {
        let messages = &self.get_statistics().error_messages.0;
        let is_match = messages.iter().zip(expected_texts).all(|(message, text)| message.contains(text));
        assert!(is_match && messages.len() == expected_texts.len(), "expected {expected_texts:?}, got {messages:?}");
    }
}

#[test]
fn count_a_coalesced_update_from_each_commit() {
    let mut fixture = Fixture::new();
    fixture.commit_title(0, "a", (1, 11), 100);
    let digest = fixture.commit_title(0, "b", (1, 15), 150);
    fixture.observe_result((1, 20), Some(digest), Outcome::Changed, 200);
    let latency = fixture.get_statistics().latency.compute_percentiles();
    assert_eq!((latency.count, latency.p50, latency.max), (2, Some(0.05), Some(0.1)));
    fixture.assert_errors(&[]);
}

#[test]
fn report_the_generator_queue_beside_the_latency_between_arrivals() {
    let mut fixture = Fixture::new();
    let digest = Some(fixture.write_title(0, "a"));
    let (version, outcome) = (Version::new(1, 11), Outcome::Changed);
    fixture.checker.handle_acknowledgement(version, 100, 140).unwrap();
    let observation =
        Observation { version, digest, outcome, arrival_time_us: 150, time_us: 200, stall_end_us: 0, gateway_index: 0 };
    fixture.checker.observe_result(fixture.key, observation);
    let Statistics { latency, read_latency, ack_latency, ack_read_latency, phases, .. } = fixture.get_statistics();
    let maxima_ms = [latency, read_latency, &phases[0].latency, ack_latency, ack_read_latency]
        .map(|histogram| histogram.compute_percentiles().max);
    assert_eq!(maxima_ms, [0.05, 0.1, 0.1, 0.1, 0.14].map(Some));
}

#[test]
fn defer_a_delivery_that_precedes_its_acknowledgement() {
    let mut fixture = Fixture::new();
    let digest = fixture.write_title(0, "a");
    fixture.observe_result((1, 12), Some(digest), Outcome::Changed, 100);
    assert!(fixture.checker.has_pending_events());
    fixture.checker.handle_acknowledgement(Version::new(1, 12), 200, 200).unwrap();
    assert_eq!(fixture.get_statistics().workload.early_delivery_count, 1);
    fixture.assert_errors(&[]);
}

#[test]
fn reject_a_result_from_after_its_version() {
    let mut fixture = Fixture::new();
    let digest = fixture.commit_title(0, "a", (1, 12), 100);
    fixture.observe_result((1, 11), Some(digest), Outcome::Changed, 200);
    fixture.assert_errors(&["the result at [1, 11] (Changed) differs"]);
}

#[test]
fn reject_an_update_that_omits_a_change() {
    let mut fixture = Fixture::new();
    fixture.commit_title(0, "a", (1, 12), 100);
    assert!(!fixture.checker.is_current(fixture.key));
    fixture.observe_result((1, 12), None, Outcome::Unchanged, 200);
    fixture.assert_errors(&["the result at [1, 12] (Unchanged) differs"]);
}

#[test]
fn accept_an_omitted_change_that_a_later_commit_reverts() {
    let mut fixture = Fixture::new();
    let digest = fixture.commit_title(0, "a", (1, 11), 100);
    fixture.observe_result((1, 11), Some(digest), Outcome::Changed, 200);
    fixture.commit_title(0, "b", (1, 12), 300);
    fixture.commit_title(0, "a", (1, 13), 300);
    assert!(fixture.checker.is_current(fixture.key));
    fixture.observe_result((1, 90), None, Outcome::Unchanged, 20_000_000);
    assert_eq!(fixture.get_statistics().workload.reverted_delivery_count, 2);
    assert_eq!(fixture.get_statistics().latency.compute_percentiles().max, Some(0.1));
    fixture.assert_errors(&[]);
}

#[test]
fn record_an_overdue_delivery_of_a_closed_subscription() {
    let mut fixture = Fixture::new();
    fixture.commit_title(0, "a", (1, 11), 0);
    fixture.checker.close_subscription(fixture.key, 5_000_000);
    assert!(fixture.get_statistics().latency.compute_percentiles().max >= Some(5_000.0));
}

#[test]
fn require_a_reset_after_a_discarded_change() {
    for (outcome, expected_texts) in [(REWIND_RESET, &[][..]), (Outcome::Changed, &["without a reset"])] {
        let mut fixture = Fixture::new();
        let digest = fixture.commit_title(0, "a", (1, 12), 100);
        fixture.observe_result((1, 12), Some(digest), Outcome::Changed, 200);
        fixture.observe_result((2, 11), Some(fixture.initial_digest), outcome, 300);
        assert!(fixture.checker.is_awaiting_fork());
        assert!(!fixture.checker.handle_fork(Version::new(2, 11), 400).unwrap());
        fixture.assert_errors(expected_texts);
    }
}

#[test]
fn compare_an_unverifiable_result_only_with_later_forks() {
    let mut fixture = Fixture::new();
    fixture.commit_title(0, "a", (1, 12), 100);
    fixture.checker.handle_fork(Version::new(2, 11), 200).unwrap();
    let digest = fixture.commit_title(0, "b", (2, 12), 300);
    fixture.commit_title(1, "c", (2, 14), 300);
    fixture.write_title(1, "d");
    fixture.checker.handle_fork(Version::new(3, 13), 400).unwrap();
    fixture.observe_result((2, 15), Some(digest), Outcome::Changed, 500);
    fixture.observe_result((3, 13), None, Outcome::Unchanged, 600);
    assert_eq!(fixture.get_statistics().checks.unverifiable_result_count, 1);
    fixture.assert_errors(&[]);
}

#[test]
fn reject_a_reset_of_a_partition_that_the_rewind_did_not_touch() {
    let mut fixture = Fixture::new();
    fixture.commit_title(1, "a", (1, 12), 100);
    fixture.checker.handle_fork(Version::new(2, 11), 200).unwrap();
    fixture.observe_result((2, 11), Some(fixture.initial_digest), REWIND_RESET, 300);
    fixture.assert_errors(&["unnecessary reset"]);
}

#[test]
fn follow_a_second_rewind_below_the_first() {
    let mut fixture = Fixture::new();
    let surviving_digest = fixture.commit_title(0, "a", (1, 11), 0);
    fixture.commit_title(0, "b", (1, 12), 0);
    fixture.commit_title(0, "c", (1, 13), 0);
    fixture.checker.handle_fork(Version::new(2, 12), 0).unwrap();
    fixture.commit_title(0, "d", (2, 13), 0);
    fixture.write_title(0, "unacknowledged");
    fixture.checker.handle_fork(Version::new(3, 11), 0).unwrap();
    fixture.observe_result((3, 11), Some(surviving_digest), Outcome::Changed, 0);
    assert!(fixture.checker.is_current(fixture.key));
    fixture.assert_errors(&[]);
}

#[test]
fn reject_an_acknowledgement_below_the_previous_one() {
    let mut fixture = Fixture::new();
    fixture.commit_title(0, "a", (1, 12), 0);
    fixture.write_title(0, "b");
    assert!(fixture.checker.handle_acknowledgement(Version::new(1, 12), 0, 0).is_err());
}

/// Covers the list of affected views, the undo log, and the JSON of the transaction mix. Returns the counts of the mix.
fn track_views_through_transactions(schema: Schema) -> WorkloadCounts {
    let Fixture { options, shard, mut checker, .. } = Fixture::with_schema(schema);
    let mut arrivals = CommitArrivals::new(&shard, &options);
    let mut generator = TransactionGenerator::new(options.create_random("test", 0), &shard);
    let target = arrivals.draw_target(0);
    let (team, project) = (target.team, target.project);
    let issue_number = checker.model.get_team(team).list_open_issues(project)[0];
    let mut views = vec![
        View::Board { project },
        View::StatusCounts { project },
        View::IssueDetail { issue_number },
        View::MyIssues { user: 0 },
        View::Inbox { user: 0 },
    ];
    if schema == Schema::Normalized {
        views
            .extend((0..checker.model.get_team(team).get_user_count().min(3)).map(|user| View::WatchedIssues { user }));
    }
    let open_views =
        |checker: &mut Checker| Vec::from_iter(views.iter().map(|view| checker.open_subscription(team, *view)));
    let keys = open_views(&mut checker);
    let mut observations = Vec::new();
    for position in 11..11 + TRANSACTION_COUNT {
        generator.write_transaction(&mut checker.model, || arrivals.draw_target(0));
        serde_json::from_str::<serde_json::Value>(&generator.take_transaction(format_args!("key"))).unwrap();
        checker.finish_transaction(0);
        checker.handle_acknowledgement(Version::new(1, position), 0, 0).unwrap();
        let digests = views.iter().map(|view| checker.model.get_team(team).evaluate_view(*view));
        observations.push((position, Vec::from_iter(digests)));
    }
    let replay_observations = |checker: &mut Checker, keys: Vec<SubscriptionKey>| {
        for (position, digests) in &observations {
            for (&key, &digest) in keys.iter().zip(digests) {
                let (version, outcome) = (Version::new(1, *position), Outcome::Changed);
                checker.observe_result(
                    key,
                    Observation {
                        version,
                        digest: Some(digest),
                        outcome,
                        arrival_time_us: 0,
                        time_us: 0,
                        stall_end_us: 0,
                        gateway_index: 0,
                    },
                );
            }
        }
        keys.into_iter().for_each(|key| checker.close_subscription(key, 0));
    };
    replay_observations(&mut checker, keys);
    // These views are created after the commits, so their history comes from the undo log.
    let late_keys = open_views(&mut checker);
    replay_observations(&mut checker, late_keys);
    let Statistics { checks, workload, error_messages, .. } = checker.take_statistics();
    assert_eq!(error_messages.0, Vec::<String>::new());
    assert_eq!(checks.verified_result_count, 1 + 2 * views.len() as u64 * TRANSACTION_COUNT);
    workload
}

#[test]
fn track_every_view_through_the_transaction_mix() {
    let workload = track_views_through_transactions(Schema::Boards);
    let per_transaction = |count| count as f64 / TRANSACTION_COUNT as f64;
    assert!((2.7..3.3).contains(&per_transaction(workload.row_count)), "{} rows", workload.row_count);
    assert!((0.46..0.54).contains(&per_transaction(workload.multi_stream_commit_count)));
}

#[test]
fn track_every_view_through_moves_and_changes_of_labels_and_watchers() {
    let workload = track_views_through_transactions(Schema::Normalized);
    assert!(
        (3.2..3.9).contains(&(workload.row_count as f64 / TRANSACTION_COUNT as f64)),
        "{} rows",
        workload.row_count
    );
}

#[test]
fn load_the_same_issues_and_comments_with_both_schemas() {
    let evaluate_inbox =
        |schema| Fixture::with_schema(schema).checker.model.get_team(0).evaluate_view(View::Inbox { user: 0 });
    assert_ne!(evaluate_inbox(Schema::Boards).row_count, 0);
    assert_eq!(evaluate_inbox(Schema::Boards), evaluate_inbox(Schema::Normalized));
}

/// Returns a normalized fixture whose subscription shows an issue that was inserted at [1, 11], and the issue's number.
fn create_guarded_fixture() -> (Fixture, u32) {
    let mut fixture = Fixture::with_schema(Schema::Normalized);
    let team = fixture.checker.model.get_team_mut(0);
    let issue = team.get_issue(team.list_open_issues(0)[0]).copied();
    let number = team.allocate_number();
    fixture.commit_change(Change::Issue { number, issue }, (1, 11));
    let view = View::IssueDetail { issue_number: number };
    fixture.key = fixture.checker.open_subscription(0, view);
    let digest = fixture.checker.model.get_team(0).evaluate_view(view);
    fixture.observe_result((1, 11), Some(digest), Outcome::FirstResult, 0);
    (fixture, number)
}

#[test]
fn accept_a_denial_only_if_the_issue_was_deleted_or_rewound() {
    type Cause = fn(&mut Fixture, u32);
    let deny_after_delete: Cause = |fixture, number| {
        fixture.commit_change(Change::Issue { number, issue: None }, (1, 12));
        fixture.checker.deny_subscription(fixture.key, 0);
    };
    let deny_before_fork: Cause = |fixture, _| {
        fixture.checker.deny_subscription(fixture.key, 0);
        fixture.checker.handle_fork(Version::new(2, 10), 0).unwrap();
    };
    let deny_without_cause: Cause = |fixture, _| fixture.checker.deny_subscription(fixture.key, 0);
    for (deny, expected_wrong_count) in [(deny_after_delete, 0), (deny_before_fork, 0), (deny_without_cause, 1)] {
        let (mut fixture, number) = create_guarded_fixture();
        deny(&mut fixture, number);
        let checks = fixture.checker.take_statistics().checks;
        assert_eq!(checks.wrong_result_count, expected_wrong_count);
        assert_eq!(checks.verified_denial_count, 1 - expected_wrong_count);
    }
}

#[test]
fn reject_an_empty_result_of_a_deleted_issue_under_a_guard() {
    let (mut fixture, number) = create_guarded_fixture();
    fixture.commit_change(Change::Issue { number, issue: None }, (1, 12));
    fixture.observe_result((1, 12), Some(Digest::from_cells(&[], 4, true)), Outcome::Changed, 0);
    assert!(!fixture.checker.is_current(fixture.key));
    assert_eq!(fixture.checker.take_statistics().checks.wrong_result_count, 1);
}

/// Returns a checker of a giant team at [1, 10], with a generator of its transactions.
fn create_giant_team_checker() -> (Checker, TransactionGenerator) {
    let mut options = WorkloadOptions::new(0.001, 3);
    options.tenant.giant_team = true;
    let shard = Plan::new(&options, 10).create_tenant_shard(&options, 0);
    let loaded_shard = load_shard(&shard, &options, None, || {}).now_or_never().unwrap().unwrap();
    let checker = Checker::new(&shard, Model::new(loaded_shard.teams), Version::new(1, 10));
    (checker, TransactionGenerator::new(options.create_random("test", 0), &shard))
}

fn observe_change(checker: &mut Checker, key: SubscriptionKey, position: u64, digest: Digest) {
    let (version, outcome) = (Version::new(1, position), Outcome::Changed);
    let observation = Observation {
        version,
        digest: Some(digest),
        outcome,
        arrival_time_us: 0,
        time_us: 0,
        stall_end_us: 0,
        gateway_index: 0,
    };
    checker.observe_result(key, observation);
}

/// Covers the ranges that select the pages to recompute, and the replay of only the issues near a page.
#[test]
fn track_pages_through_the_transaction_mix_and_a_large_update() {
    let (mut checker, mut generator) = create_giant_team_checker();
    let mut random = WorkloadOptions::new(1.0, 3).create_random("test", 1);
    let draw_views = |_| draw_tab_views(checker.model.get_team(0), PAGED_PROJECT, 0, &mut random);
    let pages: Vec<View> = (0..20).flat_map(draw_views).filter(|view| matches!(view, View::Page(_))).collect();
    let open_pages =
        |checker: &mut Checker| Vec::from_iter(pages.iter().map(|page| checker.open_subscription(0, *page)));
    let mut keys = open_pages(&mut checker);
    let target = Target { team: 0, project: PAGED_PROJECT, is_automated: true };
    let mut observations = Vec::new();
    for position in 11..500 {
        if position == 250 {
            generator.write_bulk_transaction(&mut checker.model, target, 5_000);
        } else {
            generator.write_transaction(&mut checker.model, || target);
        }
        checker.finish_transaction(0);
        checker.handle_acknowledgement(Version::new(1, position), 0, 0).unwrap();
        let digests = pages.iter().map(|page| checker.model.get_team(0).evaluate_view(*page));
        observations.push((position, Vec::from_iter(digests)));
    }
    assert_ne!(observations[0].1, observations[200].1);
    // The views of the second pass are created after the commits, so their history comes from the undo log.
    for _ in 0..2 {
        for (position, digests) in &observations {
            keys.iter().zip(digests).for_each(|(key, digest)| observe_change(&mut checker, *key, *position, *digest));
        }
        keys.into_iter().for_each(|key| checker.close_subscription(key, 0));
        keys = open_pages(&mut checker);
    }
    let Statistics { checks, error_messages, .. } = checker.take_statistics();
    assert_eq!(error_messages.0, Vec::<String>::new());
    assert_eq!(checks.verified_result_count as usize, 2 * pages.len() * observations.len());
}

#[test]
fn expect_no_row_of_a_refused_transaction() {
    let (mut checker, mut generator) = create_giant_team_checker();
    let page = View::Page(Page::Newest { number: u32::MAX, status_filter: None });
    let key = checker.open_subscription(0, page);
    let initial_digest = checker.model.get_team(0).evaluate_view(page);
    generator.write_import(&mut checker.model, 10);
    checker.finish_transaction(0);
    let imported_digest = checker.model.get_team(0).evaluate_view(page);
    checker.handle_refused_transaction(0);
    observe_change(&mut checker, key, 10, initial_digest);
    assert!(checker.is_current(key));
    observe_change(&mut checker, key, 11, imported_digest);
    assert_eq!(checker.take_statistics().checks.wrong_result_count, 1);
}

#[test]
fn attribute_a_delivery_to_its_gateway_unless_the_tab_has_resumed() {
    for (outcome, gateway_index, expected) in [
        (Outcome::Changed, 0, vec![3_000_000]),
        (Outcome::Resumed, 0, Vec::new()),
        (Outcome::Resumed, 1, Vec::new()),
        (REWIND_RESET, 1, Vec::new()),
    ] {
        let mut fixture = Fixture::new();
        let digest = Some(fixture.commit_title(0, "a", (1, 11), 0));
        let (version, time_us) = (Version::new(1, 11), 3_000_000);
        let observation =
            Observation { version, digest, outcome, arrival_time_us: time_us, time_us, stall_end_us: 0, gateway_index };
        fixture.checker.observe_result(fixture.key, observation);
        let second = &fixture.checker.recorder.statistics.seconds[3];
        assert_eq!(second.latency.compute_percentiles().count, 1);
        assert_eq!(Vec::from_iter(second.gateways.iter().map(|gateway| gateway.latency_max.0)), expected);
    }
}

//! The work that precedes one tenant's results does not grow with the work of another.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use livejoin_data::{Change, Datum, InputId, encode_key, encode_row};
use livejoin_progress::{Frontier, Version};
use livejoin_sql::Query;

use super::fixture::compile_application;
use crate::{Dataflow, Limits, PastView, PlanId, ViewEvent, ViewId};

/// No row matches, so a view reads its whole project.
const SEARCH: &str = "SELECT id FROM issues WHERE project_id = :project AND id % 1000000 + :term = 0";
const LARGE_PROJECT: i64 = 1;
const SMALL_PROJECT: i64 = 2;
const LARGE_PROJECT_ISSUE_COUNT: i64 = 50_000;

const SHARED_WORK_MAX: usize = 1000;
const STEP_FUEL: usize = 200;
/// Metering starts after one `SHARED_WORK_MAX`, and a tenant is moved after another.
const DELAY_WORK_MAX: u64 = 4 * SHARED_WORK_MAX as u64;

/// All views of one query in one plan.
struct Tenants {
    query: Arc<Query>,
    input: InputId,
    dataflow: Dataflow,
    version: Version,
    invalidated_views: Vec<ViewId>,
    /// The version of each view's newest event.
    event_versions: BTreeMap<ViewId, Version>,
    skip_count: usize,
}

impl Tenants {
    fn new(sql: &str) -> Self {
        let application = compile_application(&format!("-- name: main\n{sql};"));
        let limits = Limits { slice_rows_max: 64, shared_work_max: SHARED_WORK_MAX, ..Limits::default() };
        let mut tenants = Self {
            query: application.list_queries()[0].clone(),
            input: InputId::Table(application.get_schema().find_table("issues").unwrap().id),
            dataflow: Dataflow::new(application, [7; 16], limits),
            version: Version::INITIAL,
            invalidated_views: Vec::new(),
            event_versions: BTreeMap::new(),
            skip_count: 0,
        };
        tenants.dataflow.finish_load(tenants.input, Version::INITIAL, 0);
        tenants.put_issues(LARGE_PROJECT, 1..LARGE_PROJECT_ISSUE_COUNT);
        tenants
    }

    fn put_issues(&mut self, project: i64, ids: Range<i64>) {
        self.put_titled_issues(project, ids, "a");
    }

    fn put_titled_issues(&mut self, project: i64, ids: Range<i64>, title: &str) {
        let previous = self.version;
        self.version.position += 1;
        let encode_issue = |id: i64| {
            encode_row([id.into(), 1.into(), project.into(), Datum::Null, "open".into(), 0.into(), title.into()])
        };
        let rows: Vec<_> = ids.map(|id| (encode_key([id.into()]), encode_issue(id))).collect();
        let position = self.version.position;
        let changes = rows.iter().map(|(key, row)| Change { position, key, row: Some(row) });
        self.dataflow.apply_changes(self.input, previous, self.version, changes).unwrap();
    }

    fn get_plan(&self) -> PlanId {
        PlanId { fingerprint: self.query.fingerprint, partition: livejoin_data::PartitionId(0) }
    }

    fn open_view(&mut self, tenant: &str, project: i64, term: i64) -> ViewId {
        self.create_view(tenant, project, term, false)
    }

    fn open_standby(&mut self, tenant: &str, project: i64, term: i64) -> ViewId {
        self.create_view(tenant, project, term, true)
    }

    fn create_view(&mut self, tenant: &str, project: i64, term: i64, is_standby: bool) -> ViewId {
        let get_argument = |name: &str| if name == "project" { project } else { term };
        let parameters = encode_row(self.query.parameters.iter().map(|it| get_argument(&it.name).into()));
        let view = self.dataflow.find_or_create_view(self.get_plan(), &parameters, &tenant.into(), is_standby).unwrap();
        self.event_versions.remove(&view);
        view
    }

    /// Runs steps until `is_done` or no work is left, and returns the work.
    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> u64 {
        let (frontier, fingerprint) = (Frontier::after(self.version), self.query.fingerprint);
        let start = self.dataflow.get_processed_row_count(fingerprint);
        let mut has_work = true;
        while has_work && !is_done(self) {
            has_work = self.dataflow.step(&|_| frontier, STEP_FUEL, &mut |view, event| match event {
                ViewEvent::Hydrated { version } | ViewEvent::Changed { version, .. } => {
                    self.event_versions.insert(view, version);
                }
                ViewEvent::Skipped { .. } => self.skip_count += 1,
                ViewEvent::DeltaSlice(_) => {}
                ViewEvent::Invalidated => self.invalidated_views.push(view),
                _ => panic!("unexpected {event:?}"),
            });
        }
        self.dataflow.get_processed_row_count(fingerprint) - start
    }

    /// Checks the work until `view` has an event at the newest version.
    #[track_caller]
    fn check_delay(&mut self, view: ViewId) {
        let has_event = |tenants: &Self| tenants.event_versions.get(&view) == Some(&tenants.version);
        let work = self.run_until(has_event);
        assert!(has_event(self) && work <= DELAY_WORK_MAX, "the view waited for {work} rows of work");
    }

    fn list_busy_tenants(&self) -> Vec<String> {
        self.dataflow.list_busy_tenants().iter().map(|tenant| tenant.to_string()).collect()
    }
}

#[test]
fn deliver_first_results_and_updates_beside_a_burst_of_searches() {
    let mut tenants = Tenants::new(SEARCH);
    let live_view = tenants.open_view("small", SMALL_PROJECT, -100_001);
    tenants.run_until(|_| false);
    (0..256).for_each(|term| _ = tenants.open_view("large", LARGE_PROJECT, term));
    let new_view = tenants.open_view("other", SMALL_PROJECT, 0);
    tenants.check_delay(new_view);
    tenants.put_issues(SMALL_PROJECT, 100_001..100_002);
    tenants.check_delay(live_view);
    assert_eq!(tenants.invalidated_views, []);
}

#[test]
fn yield_after_each_update_of_a_large_computed_row() {
    let mut tenants = Tenants::new("SELECT id, upper(title) FROM issues WHERE project_id = :project AND id > :term");
    tenants.put_titled_issues(SMALL_PROJECT, 100_001..100_005, &"a".repeat(64 << 10));
    (0..10).for_each(|term| _ = tenants.open_view("large", SMALL_PROJECT, term));
    tenants.run_until(|_| false);
    tenants.put_titled_issues(SMALL_PROJECT, 100_001..100_005, &"b".repeat(64 << 10));
    let step_count = Cell::new(0);
    tenants.run_until(|tenants| {
        step_count.update(|count| count + 1);
        tenants.event_versions.values().any(|version| *version == tenants.version)
    });
    assert!(step_count.get() >= 4 * 10, "40 rows of 64 KiB were computed in {step_count:?} steps");
}

#[test]
fn keep_the_work_of_a_tenant_that_was_alone_and_stop_it_with_its_view() {
    let mut tenants = Tenants::new(SEARCH);
    let search = tenants.open_view("large", LARGE_PROJECT, 0);
    tenants.run_until(|tenants| tenants.list_busy_tenants() == ["large"]);
    let view = tenants.open_view("small", SMALL_PROJECT, 0);
    tenants.check_delay(view);
    assert_eq!(tenants.dataflow.get_tenant_move_count(), 0);
    assert!(tenants.dataflow.is_view_busy(search) && !tenants.dataflow.is_view_busy(view));

    tenants.dataflow.drop_view(search);
    assert_eq!(tenants.run_until(|_| false), 0);
    assert!(tenants.list_busy_tenants().is_empty());
}

#[test]
fn move_the_live_views_whose_updates_keep_a_shared_lane_busy() {
    const BUSY_PROJECT: i64 = 3;
    let mut tenants = Tenants::new(SEARCH);
    let view = tenants.open_view("small", SMALL_PROJECT, -300_000);
    let open_searches =
        |tenants: &mut Tenants| Vec::from_iter((0..100).map(|term| tenants.open_view("large", BUSY_PROJECT, term)));
    let mut searches = open_searches(&mut tenants);
    tenants.run_until(|_| false);
    (100_000..100_500).for_each(|id| tenants.put_issues(BUSY_PROJECT, id..id + 1));
    tenants.put_issues(SMALL_PROJECT, 300_000..300_001);
    tenants.check_delay(view);
    searches.sort();
    tenants.invalidated_views.sort();
    assert_eq!(tenants.invalidated_views, searches);

    let searches = open_searches(&mut tenants);
    assert_ne!(tenants.dataflow.get_view_lane(searches[0]), tenants.dataflow.get_view_lane(view));
    tenants.run_until(|_| false);
    (101_000..101_500).for_each(|id| tenants.put_issues(BUSY_PROJECT, id..id + 1));
    tenants.put_issues(SMALL_PROJECT, 1_300_000..1_300_001);
    tenants.check_delay(view);
    assert_eq!(tenants.invalidated_views.len(), searches.len());
}

#[test]
fn give_a_tenant_with_many_views_a_lane_before_it_is_busy() {
    let mut tenants = Tenants::new(SEARCH);
    let view = tenants.open_view("small", SMALL_PROJECT, -1);
    let views = Vec::from_iter((0..1000).map(|term| {
        let view = tenants.open_view("large", SMALL_PROJECT, term);
        tenants.run_until(|_| false);
        view
    }));
    let shared_lane = tenants.dataflow.get_view_lane(view);
    assert_eq!(views.iter().filter(|view| tenants.dataflow.get_view_lane(**view) == shared_lane).count(), 126);
    assert_eq!(tenants.invalidated_views, []);
    assert_eq!(tenants.dataflow.get_statistics().instance_count, 2);
}

#[test]
fn update_served_views_before_the_standbys_of_their_tenant() {
    const BUSY_PROJECT: i64 = 3;
    let mut tenants = Tenants::new(SEARCH);
    let view = tenants.open_view("large", SMALL_PROJECT, -300_000);
    let open_standbys = |tenants: &mut Tenants| {
        let views = Vec::from_iter((0..100).map(|term| tenants.open_standby("large", BUSY_PROJECT, term)));
        tenants.run_until(|_| false);
        views
    };
    let commit_and_check_delay = |tenants: &mut Tenants, first_id: i64| {
        (first_id..first_id + 500).for_each(|id| tenants.put_issues(BUSY_PROJECT, id..id + 1));
        let id = first_id * 1_000_000 + 300_000;
        tenants.put_issues(SMALL_PROJECT, id..id + 1);
        tenants.dataflow.set_standby_version(tenants.version);
        tenants.check_delay(view);
    };
    let standbys = open_standbys(&mut tenants);
    commit_and_check_delay(&mut tenants, 100_000);
    assert_eq!(tenants.invalidated_views, standbys);

    let standbys = open_standbys(&mut tenants);
    commit_and_check_delay(&mut tenants, 101_000);
    let frontier = Frontier::after(tenants.version);
    let get_standby_version = |tenants: &Tenants| tenants.dataflow.get_view_version(standbys[0], &|_| frontier);
    assert!(get_standby_version(&tenants) < Some(tenants.version));
    assert_eq!(tenants.dataflow.list_pending_plans(&|_| frontier).count(), 0);

    tenants.dataflow.set_view_standby(standbys[0], false);
    assert_eq!(get_standby_version(&tenants), None);
    assert_eq!(tenants.dataflow.list_pending_plans(&|_| frontier).count(), 1);
    tenants.run_until(|_| false);
    assert_eq!(get_standby_version(&tenants), Some(tenants.version));
    assert_eq!(tenants.invalidated_views.len(), standbys.len());
}

#[test]
fn share_work_by_tenant_whatever_the_number_of_its_resumes() {
    let mut tenants = Tenants::new(SEARCH);
    let (plan, position) = (tenants.get_plan(), tenants.version.position);
    let parameters = encode_row([LARGE_PROJECT.into(), LARGE_PROJECT.into()]);
    let mut start_evaluation = |tenant: &str| {
        tenants
            .dataflow
            .start_evaluation(PastView { plans: None, plan, parameters: &parameters, position }, &tenant.into())
            .unwrap()
    };
    let _evaluations: Vec<_> = (0..32).map(|_| start_evaluation("many")).collect();
    let evaluation = start_evaluation("one");
    let shared_work = tenants.run_until(|_| evaluation.has_output());
    let work_per_evaluation = (shared_work + tenants.run_until(|_| false)) / 33;
    assert!(shared_work <= 2 * work_per_evaluation + DELAY_WORK_MAX, "{shared_work} against {work_per_evaluation}");
}

#[test]
fn keep_a_subquery_shared_when_it_serves_many_tenants() {
    let mut tenants =
        Tenants::new("SELECT :term::bigint AS term, (SELECT count(*) FROM issues WHERE project_id = :project) AS n");
    (0..30).for_each(|term| _ = tenants.open_view(&term.to_string(), LARGE_PROJECT, term));
    tenants.run_until(|_| false);
    let statistics = tenants.dataflow.get_statistics();
    assert_eq!((statistics.instance_count, tenants.event_versions.len()), (1, 30));
    assert!(statistics.intermediate_row_count < 2 * LARGE_PROJECT_ISSUE_COUNT as usize);
}

#[test]
fn update_a_live_view_during_the_first_results_of_its_own_tenant() {
    for sql in [SEARCH.to_owned(), format!("{SEARCH} ORDER BY id LIMIT 5")] {
        let mut tenants = Tenants::new(&sql);
        let live_view = tenants.open_view("large", SMALL_PROJECT, -100_001);
        tenants.run_until(|_| false);
        let searches = Vec::from_iter((0..3).map(|term| tenants.open_view("large", LARGE_PROJECT, -40_000 - term)));
        tenants.run_until(|tenants| tenants.list_busy_tenants() == ["large"]);
        for id in (0..5).map(|index| index * 1_000_000 + 100_001) {
            (0..20).for_each(|offset| tenants.put_issues(LARGE_PROJECT, id + offset + 1..id + offset + 2));
            tenants.put_issues(SMALL_PROJECT, id..id + 1);
            tenants.check_delay(live_view);
        }
        let new_view = tenants.open_view("large", SMALL_PROJECT, 0);
        tenants.run_until(|tenants| tenants.event_versions.contains_key(&new_view));
        assert!(searches.iter().all(|search| !tenants.event_versions.contains_key(search)));

        // The searches have lost none of their work.
        assert!(tenants.run_until(|_| false) < 3 * LARGE_PROJECT_ISSUE_COUNT as u64 * 2);
        assert!(searches.iter().all(|&search| tenants.dataflow.get_result(search).row_count == 1));
    }
}

#[test]
fn skip_the_records_that_cost_more_than_computing_the_views_again() {
    const BUSY_PROJECT: i64 = 3;
    let [short_work, long_work] = [2_000, 20_000].map(|record_count| {
        let mut tenants = Tenants::new(SEARCH);
        tenants.put_issues(BUSY_PROJECT, 100_000..100_020);
        let views = Vec::from_iter((0..50).map(|term| tenants.open_view("large", BUSY_PROJECT, -100_000 - term)));
        tenants.run_until(|_| false);
        // One issue leaves the project and enters it again, and the last record leaves it outside.
        for index in 0..=record_count {
            tenants.put_issues(if index % 2 == 0 { SMALL_PROJECT } else { BUSY_PROJECT }, 100_000..100_001);
        }
        let work = tenants.run_until(|_| false);
        assert!(tenants.skip_count > 0 && tenants.invalidated_views.is_empty());
        assert_eq!([0, 1].map(|index| tenants.dataflow.get_result(views[index]).row_count), [0, 1]);
        work
    });
    assert!(long_work < 2 * short_work, "{long_work} against {short_work}");
}

#[test]
fn replay_a_backlog_that_costs_less_than_computing_the_views_again() {
    let mut tenants = Tenants::new(SEARCH);
    tenants.open_view("large", LARGE_PROJECT, 0);
    tenants.run_until(|_| false);
    (100_000..110_000).for_each(|id| tenants.put_issues(LARGE_PROJECT, id..id + 1));
    tenants.run_until(|_| false);
    assert_eq!(tenants.skip_count, 0);
}

#[test]
fn end_no_live_view_for_a_change_of_its_lane_during_a_backlog_of_fetches() {
    const BUSY_PROJECT: i64 = 3;
    let mut tenants = Tenants::new(SEARCH);
    tenants.open_view("small", SMALL_PROJECT, 0);
    (0..100).for_each(|term| _ = tenants.open_view("large", BUSY_PROJECT, term));
    tenants.run_until(|_| false);
    tenants.dataflow.is_congested = true;
    (100_000..100_500).for_each(|id| tenants.put_issues(BUSY_PROJECT, id..id + 1));
    tenants.run_until(|_| false);
    assert_eq!(tenants.invalidated_views, []);
}

//! Drives a [`Dataflow`] as an engine does, and compares every view with the reference at every version.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{Bump, Datum, InputId, Schema, encode_row, parse_text};
use livejoin_progress::{Frontier, Frontiers, Version};
use livejoin_sql::{Application, ApplicationSource, Query};

use super::client::ClientResult;
use super::database::{Database, get_record_number, get_record_version};
use super::reference::{Failure, evaluate_plan};
use super::store::Store;
use crate::{Dataflow, DataflowError, Delta, Limits, PastView, PlanId, ViewError, ViewEvent, ViewId};

pub const SCHEMA: &str = "
    CREATE TABLE users (id bigint PRIMARY KEY, team_id bigint NOT NULL, name text, manager_id bigint);
    CREATE TABLE issues (id bigint PRIMARY KEY, team_id bigint NOT NULL, project_id bigint, assignee_id bigint,
                         status text, priority integer, title text, points numeric);
    CREATE TABLE comments (id bigint PRIMARY KEY, team_id bigint NOT NULL, issue_id bigint, author_id bigint, body text);
    CREATE TABLE labels (id bigint PRIMARY KEY, name text);
    CREATE TABLE issue_labels (issue_id bigint, label_id bigint, team_id bigint NOT NULL, PRIMARY KEY (label_id, issue_id));";

pub fn compile_application(queries_sql: &str) -> Arc<Application> {
    let config_toml = Some("[partitioning]\ncolumn = \"team_id\"\ncount = 2".into());
    let source = ApplicationSource { schema_sql: SCHEMA.into(), queries_sql: queries_sql.into(), config_toml };
    Arc::new(Application::compile(&source, None).unwrap_or_else(|error| panic!("{error}")))
}

/// Applies to the columns of `issues` and `comments` that are not ids.
pub fn permit_unreadable_values(application: &Application) -> Arc<Application> {
    let mut schema = Schema::clone(application.get_schema());
    for table in schema.tables.iter_mut().filter(|table| ["issues", "comments"].contains(&table.name.as_str())) {
        table.set_unreadable_columns((4..table.columns.len()).collect());
    }
    application.replace_schema(schema).into()
}

/// Checks that `slices` are the consecutive slices of `delta`, or none if it fits one.
fn check_slices(slices: &[Delta], delta: &Delta, limits: &Limits) {
    let slice_length = delta.find_slice_length(limits);
    let length = slice_length.map_or(0, |_| delta.get_longest_list_length());
    let slice_length = slice_length.unwrap_or(1);
    let starts = (0..length).step_by(slice_length);
    assert_eq!(slices, starts.map(|start| delta.copy_slice(start..start + slice_length)).collect::<Vec<_>>());
}

pub struct Subscription {
    pub query: Arc<Query>,
    pub parameters: Vec<u8>,
    /// The client's result at each record from the hydration on.
    pub results: BTreeMap<usize, ClientResult>,
    pub deltas: Vec<(Version, Delta)>,
    hydration_version: Option<Version>,
    /// The slices of the next delta.
    slices: Vec<Delta>,
    /// The end of the last skip. The view has no result between that record and the one before it in `results`.
    skipped_to: Option<usize>,
}

impl Subscription {
    pub fn get_plan(&self) -> PlanId {
        PlanId { fingerprint: self.query.fingerprint, partition: self.query.get_partition(&self.parameters) }
    }

    fn set_result(&mut self, record: usize, result: ClientResult, database: &Database) {
        let expected = evaluate_plan(&self.query.plan, &self.parameters, &database.snapshots[record]);
        let expected = expected.map(|rows| result.normalize_rows(rows));
        assert_eq!(Ok(result.list_rows()), expected, "query {} at record {record}", self.query.name);
        self.results.insert(record, result);
    }

    /// Checks that the newest result also holds at every record through `last_record`.
    fn extend_result(&mut self, last_record: usize, database: &Database) {
        let Some((&record, result)) = self.results.last_key_value() else { return };
        assert!(record <= last_record, "query {} went back from record {record} to {last_record}", self.query.name);
        let result = result.clone();
        let first_record = self.skipped_to.unwrap_or(0).max(record + 1);
        (first_record..=last_record).for_each(|record| self.set_result(record, result.clone(), database));
    }

    fn apply_delta(&mut self, version: Version, previous_checksum: u64, delta: &Delta, database: &Database) {
        let record = get_record_number(version);
        self.extend_result(record - 1, database);
        let previous_result = self.results.last_key_value().expect("the client has a result").1;
        let mut result = previous_result.clone();
        assert_eq!(previous_checksum, result.checksum);
        result.apply_delta(delta);
        assert!(!result.has_same_rows(previous_result), "a delta changes the result");
        self.set_result(record, result, database);
        self.deltas.push((version, delta.clone()));
    }

    /// The results between `previous` and `version` are unknown, and that at `version` is checked once it is complete.
    fn skip_records(&mut self, previous: Version, version: Version, database: &Database) {
        if !self.results.is_empty() {
            self.extend_result(get_record_number(previous), database);
            self.skipped_to = Some(get_record_number(version));
        }
    }

    fn check_failure(&mut self, version: Version, error: &ViewError, may_skip: bool, database: &Database) {
        let record = get_record_number(version);
        if !may_skip {
            self.extend_result(record.saturating_sub(1), database);
        }
        if error.get_code() == "query_failed" {
            let expected = evaluate_plan(&self.query.plan, &self.parameters, &database.snapshots[record]);
            assert_eq!(expected, Err(Failure), "query {} failed at {version}: {error}", self.query.name);
        }
    }
}

/// Where the rows of an input are after its load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Residence {
    Memory,
    Stored,
    Both,
}

pub struct Fixture {
    pub application: Arc<Application>,
    pub database: Database,
    pub dataflow: Dataflow,
    pub store: Store,
    pub residence: Residence,
    /// Whether each list of arguments is a tenant of its own.
    pub has_tenants: bool,
    /// The newest record that each loaded input has received.
    pub delivered_records: BTreeMap<InputId, usize>,
    pub subscriptions: BTreeMap<ViewId, Subscription>,
    pub failures: Vec<(ViewId, Version, ViewError)>,
    pub invalidated_views: Vec<ViewId>,
    pub emptied_views: Vec<ViewId>,
    pub skip_count: usize,
}

fn create_frontiers(delivered_records: &BTreeMap<InputId, usize>) -> impl Frontiers<InputId> {
    |input| Frontier::after(get_record_version(delivered_records[&input]))
}

impl Fixture {
    /// Creates a fixture whose only query is named `main`.
    pub fn from_query(sql: &str) -> Self {
        Self::new(compile_application(&format!("-- name: main\n{sql};")), Limits::default())
    }

    pub fn new(application: Arc<Application>, limits: Limits) -> Self {
        let mut database = Database::new(application.get_schema().clone());
        database.snapshots[0].initial_time_us = application.initial_time_us;
        Self {
            database,
            dataflow: Dataflow::new(application.clone(), [7; 16], limits),
            application,
            store: Store::default(),
            residence: Residence::Memory,
            has_tenants: false,
            delivered_records: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
            failures: Vec::new(),
            invalidated_views: Vec::new(),
            emptied_views: Vec::new(),
            skip_count: 0,
        }
    }

    pub fn get_frontiers(&self) -> impl Frontiers<InputId> {
        create_frontiers(&self.delivered_records)
    }

    /// Returns the loaded inputs of `table`.
    pub fn list_inputs(&self, table: &str) -> Vec<InputId> {
        let table = self.application.get_schema().find_table(table).unwrap().id;
        self.delivered_records.keys().copied().filter(|input| input.get_table() == table).collect()
    }

    /// Creates a view, and loads its missing inputs. `get_argument` gives the text of each parameter by name.
    pub fn create_view(&mut self, query: &str, mut get_argument: impl FnMut(&str) -> String) -> ViewId {
        let (query, arena) = (self.application.get_query(query).unwrap().clone(), Bump::new());
        let arguments: Vec<_> = query.parameters.iter().map(|parameter| get_argument(&parameter.name)).collect();
        let parameters = encode_row(query.parameters.iter().zip(&arguments).map(|(parameter, text)| match &**text {
            "NULL" => Datum::Null,
            _ => parse_text(text, &parameter.data_type, &arena).unwrap(),
        }));
        let subscription = Subscription {
            query,
            parameters,
            results: BTreeMap::new(),
            deltas: Vec::new(),
            hydration_version: None,
            slices: Vec::new(),
            skipped_to: None,
        };
        let plan = subscription.get_plan();
        subscription.query.get_inputs(plan.partition).into_iter().for_each(|input| self.ensure_loaded(input));
        let tenant = if self.has_tenants { arguments.join(" ") } else { String::new() };
        let view = self.dataflow.create_view(plan, &subscription.parameters, &tenant.into()).unwrap();
        self.subscriptions.entry(view).or_insert(subscription);
        view
    }

    /// Creates a view from `name=value` pairs, and runs until no work is left.
    pub fn subscribe(&mut self, query: &str, arguments: &str) -> ViewId {
        let arguments: BTreeMap<_, _> = arguments.split_whitespace().filter_map(|it| it.split_once('=')).collect();
        let view = self.create_view(query, |name| arguments[name].to_owned());
        self.run_until_idle();
        view
    }

    /// Returns the number of views that end.
    pub fn deploy_application(&mut self, application: Arc<Application>) -> usize {
        self.application = application.clone();
        let ended_views = self.dataflow.set_application(application);
        ended_views.iter().for_each(|view| assert!(self.subscriptions.remove(view).is_some()));
        for &input in self.delivered_records.keys() {
            self.store.set_layout(input, &self.dataflow.get_readable_layout(input));
        }
        ended_views.len()
    }

    pub fn drop_view(&mut self, view: ViewId) {
        self.subscriptions.remove(&view);
        self.dataflow.drop_view(view);
    }

    pub fn drop_input(&mut self, input: InputId) -> Vec<ViewId> {
        self.delivered_records.remove(&input);
        self.store.remove_base(input);
        let ended_views = self.dataflow.drop_input(input);
        ended_views.iter().for_each(|view| assert!(self.subscriptions.remove(view).is_some()));
        ended_views
    }

    /// Commits a record, delivers it to all inputs, and runs until no work is left.
    pub fn commit(&mut self, statements: &str) {
        self.database.commit(statements);
        self.deliver_except(&[]);
        self.run_until_idle();
    }

    pub fn deliver_except(&mut self, withheld_inputs: &[InputId]) {
        for input in self.delivered_records.clone().into_keys().filter(|input| !withheld_inputs.contains(input)) {
            while self.deliver_record(input) {}
        }
    }

    /// Advances `input` by one record. Returns false if it has received all.
    pub fn deliver_record(&mut self, input: InputId) -> bool {
        let record = self.delivered_records[&input] + 1;
        if record > self.database.get_newest_record() {
            return false;
        }
        let changes = self.database.list_changes(record, input);
        if !changes.is_empty() {
            let (previous, version) = (get_record_version(record - 1), get_record_version(record));
            self.dataflow.apply_changes(input, previous, version, changes).unwrap();
        }
        self.delivered_records.insert(input, record);
        true
    }

    pub fn run_until_idle(&mut self) {
        while self.step(usize::MAX) || self.store.answer_requests(&mut self.dataflow) {}
    }

    pub fn step(&mut self, fuel: usize) -> bool {
        let frontiers = create_frontiers(&self.delivered_records);
        let limits = *self.dataflow.get_limits();
        let reads_in_step = self.store.immediate_answer_count > 0;
        let sink = &mut |view, event: ViewEvent<'_>| match event {
            ViewEvent::Hydrated { version } => {
                assert!(self.subscriptions.get_mut(&view).unwrap().hydration_version.replace(version).is_none());
            }
            ViewEvent::Skipped { previous, version } => {
                self.subscriptions.get_mut(&view).unwrap().skip_records(previous, version, &self.database);
                self.skip_count += 1;
            }
            ViewEvent::Emptied { .. } => self.emptied_views.push(view),
            ViewEvent::DeltaSlice(slice) => self.subscriptions.get_mut(&view).unwrap().slices.push(slice.clone()),
            ViewEvent::Changed { version, previous_checksum, delta } => {
                let subscription = self.subscriptions.get_mut(&view).unwrap();
                assert!(subscription.hydration_version.is_some());
                check_slices(&std::mem::take(&mut subscription.slices), delta, &limits);
                // The client fetches its first result after a step that leaves the view with a version.
                if !subscription.results.is_empty() {
                    subscription.apply_delta(version, previous_checksum, delta, &self.database);
                }
            }
            ViewEvent::Failed { version, error } => {
                // A view that fails at the end of a skip gets no other event.
                let mut subscription = self.subscriptions.remove(&view).unwrap();
                subscription.check_failure(version, &error, self.has_tenants, &self.database);
                self.failures.push((view, version, error));
            }
            ViewEvent::Invalidated => {
                self.subscriptions.remove(&view).unwrap();
                self.invalidated_views.push(view);
            }
        };
        let has_work = match reads_in_step {
            true => {
                self.dataflow.step_with_reads(&frontiers, fuel, &mut |request| self.store.start_read(request), sink)
            }
            false => self.dataflow.step(&frontiers, fuel, sink),
        };
        drop(frontiers);
        self.check_views();
        has_work
    }

    /// Returns the rows of `view` as text, with `;` between rows.
    pub fn format_result(&self, view: ViewId) -> String {
        let rows = self.subscriptions[&view].results.last_key_value().expect("the view is hydrated").1.list_rows();
        let rows = rows.iter().map(|row| row.iter().map(|it| it.as_datum().to_string()).collect::<Vec<_>>().join(" "));
        rows.collect::<Vec<_>>().join("; ")
    }

    /// Runs steps until an evaluation has its result, which also advances the views.
    pub fn evaluate_at(&mut self, plan: PlanId, parameters: &[u8], position: u64) -> Result<Delta, DataflowError> {
        let view = PastView { plans: None, plan, parameters, position };
        if let Some((input, _)) = self.dataflow.list_past_inputs(view)?.pop() {
            return Err(DataflowError::NotRetained { input, position });
        }
        let evaluation = self.dataflow.start_evaluation(view, &"".into())?;
        loop {
            let has_work = self.step(5) | self.store.answer_requests(&mut self.dataflow);
            match evaluation.take_result() {
                Some(result) => return result,
                None => assert!(has_work, "the evaluation at position {position} is stuck"),
            }
        }
    }

    /// Resumes `view` from `record` as a failover does. Returns false if that state is not retained.
    pub fn check_resume(&mut self, view: ViewId, record: usize) -> bool {
        let (plan, parameters) = (self.subscriptions[&view].get_plan(), self.subscriptions[&view].parameters.clone());
        let old = match self.evaluate_at(plan, &parameters, get_record_version(record).position) {
            Err(DataflowError::NotRetained { .. }) => return false,
            old => old.unwrap(),
        };
        // The steps of the evaluation may have ended the view.
        let Some(subscription) = self.subscriptions.get(&view) else { return true };
        let mut result = ClientResult::new(subscription.query.is_ordered(), &old);
        assert_eq!(result, subscription.results[&record]);
        if self.dataflow.get_view_version(view, &self.get_frontiers()).is_none() {
            // The newest result is being updated, so a fetch would wait.
            return true;
        }
        let newest_result = subscription.results.last_key_value().unwrap().1;
        let delta = Delta::between(&old, &self.dataflow.get_result(view));
        assert_eq!(result.has_same_rows(newest_result), delta.is_empty());
        assert_eq!(result.has_same_rows(newest_result), result.checksum == newest_result.checksum);
        result.apply_delta(&delta);
        assert_eq!(result, *newest_result);
        true
    }

    fn ensure_loaded(&mut self, input: InputId) {
        if self.delivered_records.contains_key(&input) {
            return;
        }
        let newest_record = self.database.get_newest_record();
        let changes: Vec<_> =
            (0..=newest_record).flat_map(|record| self.database.list_changes(record, input)).collect();
        let last_change_position = changes.last().map_or(0, |change| change.position);
        if self.residence != Residence::Memory {
            self.store.create_base(input, changes.iter().copied());
            self.store.set_layout(input, &self.dataflow.get_stored_layout(input));
        }
        self.dataflow.load_rows(input, changes.into_iter().filter(|_| self.residence != Residence::Stored));
        self.dataflow.finish_load(input, get_record_version(newest_record), last_change_position);
        if self.residence != Residence::Memory {
            self.dataflow.attach_base(input, self.residence == Residence::Both);
        }
        self.delivered_records.insert(input, newest_record);
    }

    /// Checks the version and the stored result of every view, and the progress that the dataflow reports.
    fn check_views(&mut self) {
        let frontiers = create_frontiers(&self.delivered_records);
        let pending_plans: BTreeMap<_, _> =
            self.dataflow.list_pending_plans(&frontiers).map(|it| ((it.plan, it.lane), it)).collect();
        for (&view, subscription) in &mut self.subscriptions {
            let Some(version) = self.dataflow.get_view_version(view, &frontiers) else { continue };
            let plan = subscription.get_plan();
            let inputs = subscription.query.get_inputs(plan.partition);
            let lowest_record = inputs.iter().map(|input| self.delivered_records[input]).min();
            let frontier = get_record_version(lowest_record.unwrap_or(0));
            assert!(version <= frontier);
            let pending_plan = pending_plans.get(&(plan, self.dataflow.get_view_lane(view)));
            assert_eq!(version, pending_plan.map_or(frontier, |pending| pending.complete_version));

            let record = get_record_number(version);
            let result = ClientResult::new(subscription.query.is_ordered(), &self.dataflow.get_result(view));
            if subscription.results.is_empty() {
                assert!(subscription.hydration_version.unwrap() <= version);
                subscription.set_result(record, result, &self.database);
            } else {
                subscription.extend_result(record, &self.database);
                assert_eq!(result, subscription.results[&record]);
            }
        }
    }
}

/// Evaluates a view in a dataflow whose views have no work left, and whose inputs are in memory.
pub fn evaluate_in_memory(dataflow: &mut Dataflow, plan: PlanId, parameters: &[u8], position: u64) -> Delta {
    let evaluation =
        dataflow.start_evaluation(PastView { plans: None, plan, parameters, position }, &"".into()).unwrap();
    while dataflow.step(&|_| Frontier::after(Version::INITIAL), usize::MAX, &mut |_, event| panic!("{event:?}")) {}
    evaluation.take_result().unwrap().unwrap()
}

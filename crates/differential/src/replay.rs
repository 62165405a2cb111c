//! The livejoin side: feeds records to a dataflow as an engine does, and applies deltas as a client does.
//!
//! Views start at different versions, and the dataflow runs after a random number of records and with random fuel.
//! A view that fails is created again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use livejoin_data::{Bump, Change, Datum, InputId, Table, encode_row};
use livejoin_dataflow::{Dataflow, Delta, IndexedKey, Limits, PlanId, RowKey, ViewEvent, ViewId};
use livejoin_progress::{Frontier, Version};
use livejoin_sql::Application;

use crate::oracle::{Outcome, Record, TextRow, encode_table_rows, parse_datum};
use crate::{Arguments, Random};

/// The replays in which a view skips records whenever several are complete.
const SKIPPING_REPLAY_PERCENT: usize = 15;

/// By record index. An index that the view skipped, or at which it did not exist, has no entry.
pub type Outcomes = BTreeMap<usize, Outcome>;

struct Subscription {
    plan: PlanId,
    parameters: Vec<u8>,
    view: Option<ViewId>,
    /// `None` until the first result.
    rows: Option<Vec<(RowKey, TextRow)>>,
    /// Also has entries at `skipped_indexes`, which are meaningless.
    outcomes: Outcomes,
    skipped_indexes: BTreeSet<usize>,
}

fn get_version(record_index: usize) -> Version {
    Version::new(1, record_index as u64 + 1)
}

fn format_datum(datum: Datum<'_>) -> Option<String> {
    (!datum.is_null()).then(|| datum.to_string())
}

fn apply_delta(rows: &mut Vec<(RowKey, TextRow)>, delta: &Delta) {
    let mut old_rows: Vec<_> = rows.drain(..).map(Some).collect();
    let mut indexed_rows = BTreeMap::new();
    for (key, columns) in delta.iter_updated() {
        let row =
            old_rows[key.index as usize].as_mut().filter(|row| row.0 == key.key).expect("the key is at its index");
        columns.for_each(|(column, datum)| row.1[column] = format_datum(datum));
    }
    for (key, row) in delta.iter_inserted() {
        assert!(old_rows.iter().flatten().all(|row| row.0 != key.key), "an inserted key is new");
        indexed_rows.insert(key.index, (key.key, row.iter().map(format_datum).collect()));
    }
    let mut take_row = |key: IndexedKey| {
        old_rows[key.index as usize].take_if(|row| row.0 == key.key).expect("the key is at its index")
    };
    delta.deleted.iter().for_each(|&key| drop(take_row(key)));
    indexed_rows.extend(delta.moved.iter().map(|&(key, index)| (index, take_row(key))));
    rows.extend(old_rows.into_iter().flatten());
    indexed_rows.into_iter().for_each(|(index, row)| rows.insert(index as usize, row));
    assert_eq!(rows.len(), delta.row_count as usize);
}

impl Subscription {
    fn into_outcomes(mut self) -> Outcomes {
        self.outcomes.retain(|index, _| !self.skipped_indexes.contains(index));
        self.outcomes
    }

    /// Records the current rows for every record index from the last recorded one to `end`, exclusive.
    fn extend_outcomes(&mut self, end: usize) {
        if let (Some(rows), Some((&last_index, _))) = (&self.rows, self.outcomes.last_key_value()) {
            let outcome = Outcome::Rows(rows.iter().map(|(_, row)| row.clone()).collect());
            self.outcomes.extend((last_index + 1..end).map(|index| (index, outcome.clone())));
        }
    }

    fn apply_result(&mut self, record_index: usize, delta: &Delta) {
        self.extend_outcomes(record_index);
        let rows = self.rows.get_or_insert_default();
        apply_delta(rows, delta);
        let previous = self.outcomes.insert(record_index, Outcome::Rows(rows.iter().map(|it| it.1.clone()).collect()));
        assert_eq!(previous, None, "a version has one delta");
    }

    fn handle_event(&mut self, event: &ViewEvent<'_>, newest_index: usize) {
        match event {
            ViewEvent::Changed { version, delta, .. } if self.rows.is_some() => {
                self.apply_result(version.position as usize - 1, delta);
            }
            ViewEvent::Hydrated { .. }
            | ViewEvent::DeltaSlice(_)
            | ViewEvent::Emptied { .. }
            | ViewEvent::Changed { .. } => {}
            ViewEvent::Failed { version, error } => {
                // A query that reads no table fails at the initial version.
                let record_index = (version.position as usize).checked_sub(1).unwrap_or(newest_index);
                self.extend_outcomes(record_index);
                let is_too_large = error.get_code() == "result_too_large";
                let outcome = if is_too_large { Outcome::TooLarge } else { Outcome::Error(error.to_string()) };
                self.outcomes.insert(record_index, outcome);
                (self.view, self.rows) = (None, None);
            }
            ViewEvent::Skipped { previous, version } => {
                self.skipped_indexes.extend(previous.position as usize..version.position as usize - 1);
            }
            ViewEvent::Invalidated => panic!("a view is invalidated although no history was discarded"),
        }
    }
}

fn list_changes(record: &Record, record_index: usize, input: InputId) -> Vec<Change<'_>> {
    let position = get_version(record_index).position;
    let entries = record
        .iter()
        .filter(|((stream, _), _)| [InputId::Stream(*stream), InputId::Table(stream.table)].contains(&input));
    let mut changes: Vec<_> = entries.map(|((_, key), row)| Change { position, key, row: row.as_deref() }).collect();
    changes.sort_by_key(|change| change.row.is_some());
    changes
}

/// Returns the result of the application's only query, which has no parameter. `list_rows` returns the rows of a table.
pub fn evaluate_query(application: &Arc<Application>, list_rows: impl Fn(&Table) -> Vec<TextRow>) -> Outcome {
    let schema = application.get_schema();
    let record = schema.tables.iter().flat_map(|table| encode_table_rows(schema, table, list_rows(table))).collect();
    let mut outcomes = replay_records(application, [&Arguments::new()].into_iter(), &[record], &mut Random::new(0));
    outcomes[0].remove(&0).expect("the first view starts at the first record")
}

/// Returns the outcomes of each of `views` of the application's only query.
pub fn replay_records<'a>(
    application: &Arc<Application>,
    views: impl Iterator<Item = &'a Arguments>,
    records: &[Record],
    random: &mut Random,
) -> Vec<Outcomes> {
    let (query, arena) = (&application.list_queries()[0], Bump::new());
    let create_subscription = |arguments: &Arguments| {
        let values = query.parameters.iter().map(|parameter| {
            let parse = |data_type: &_| Ok(parse_datum(&arguments[&parameter.name], data_type, &arena));
            application.get_schema().settings.parse_parameter(&parameter.data_type, parse, &arena).unwrap()
        });
        let parameters = encode_row(values);
        let plan = PlanId { fingerprint: query.fingerprint, partition: query.get_partition(&parameters) };
        Subscription {
            plan,
            parameters,
            view: None,
            rows: None,
            outcomes: Outcomes::new(),
            skipped_indexes: BTreeSet::new(),
        }
    };
    let mut subscriptions: Vec<_> = views.map(create_subscription).collect();
    let mut inputs: Vec<_> = subscriptions.iter().flat_map(|it| query.get_inputs(it.plan.partition)).collect();
    inputs.sort();
    inputs.dedup();
    let mut limits = Limits { slice_rows_max: 3, ..Limits::default() };
    if random.draw_percent(SKIPPING_REPLAY_PERCENT) {
        limits.shared_work_max = 1;
        limits.skip_gain_min = 0;
    }
    let mut dataflow = Dataflow::new(application.clone(), [7; 16], limits);
    for (index, record) in records.iter().enumerate() {
        for &input in &inputs {
            let changes = list_changes(record, index, input);
            if index == 0 {
                dataflow.load_rows(input, changes);
                dataflow.finish_load(input, get_version(0), 1);
            } else if !changes.is_empty() {
                dataflow.apply_changes(input, get_version(index - 1), get_version(index), changes).unwrap();
            }
        }
        for (view_index, subscription) in subscriptions.iter_mut().enumerate() {
            if subscription.view.is_none() && (view_index == 0 || random.draw_percent(60)) {
                subscription.view =
                    Some(dataflow.create_view(subscription.plan, &subscription.parameters, &"".into()).unwrap());
            }
        }
        if index == 0 || index + 1 == records.len() || random.draw_percent(70) {
            run_dataflow(&mut dataflow, &mut subscriptions, index, *random.choose_item(&[1, 10, usize::MAX]));
        }
    }
    subscriptions.into_iter().map(Subscription::into_outcomes).collect()
}

fn run_dataflow(dataflow: &mut Dataflow, subscriptions: &mut [Subscription], newest_index: usize, fuel: usize) {
    let frontiers = |_: InputId| Frontier::after(get_version(newest_index));
    while dataflow.step(&frontiers, fuel, &mut |view, event| {
        let subscribers = subscriptions.iter_mut().filter(|subscription| subscription.view == Some(view));
        subscribers.for_each(|subscription| subscription.handle_event(&event, newest_index));
    }) {}
    for subscription in subscriptions {
        match subscription.view {
            Some(view) if subscription.rows.is_none() => {
                subscription.apply_result(newest_index, &dataflow.get_result(view));
            }
            _ => subscription.extend_outcomes(newest_index + 1),
        }
    }
}

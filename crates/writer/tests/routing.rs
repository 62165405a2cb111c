//! Compares the routings in a model of the log with their definition, under random commits, deploys and rewinds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use livejoin_data::{Change, Datum, PartitionId, Route, Row, Schema, StreamId, Table, TableId, encode_key, encode_row};
use livejoin_disk::MemoryDisk;
use livejoin_sql::{Application, ApplicationSource};
use livejoin_writer::{
    FanOutLimits, Footprint, LoadedRow, Router, RoutingDeploy, RowFile, RowFileConfig, RowStore, UndoLog,
    withdraw_routings,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Every column is an integer, so that one generator serves all tables.
const SCHEMA_SQL: &str = "
    CREATE TABLE projects (id int PRIMARY KEY, team_id int, name int);
    CREATE TABLE issues (id int PRIMARY KEY, project_id int, assignee_id int, parent_id int, title int, rank int);
    CREATE TABLE comments (issue_id int, number int, body int, PRIMARY KEY (number, issue_id));
    CREATE TABLE reactions (id int PRIMARY KEY, issue_id bigint, number smallint, team_id int);";

const QUERIES: &[&str] = &[
    "SELECT i.title FROM issues i WHERE i.project_id = :project_id",
    "SELECT i.rank, c.body FROM issues i JOIN comments c ON c.issue_id = i.id WHERE i.project_id = :project_id",
    "SELECT c.number FROM issues i JOIN comments c ON c.issue_id = i.id WHERE i.assignee_id = :user_id",
    "SELECT s.title FROM issues i JOIN issues s ON s.parent_id = i.id WHERE i.assignee_id = :user_id",
    "SELECT r.id FROM projects p LEFT JOIN issues i ON i.project_id = p.id LEFT JOIN comments c ON c.issue_id = i.id
     LEFT JOIN reactions r ON r.issue_id = c.issue_id AND r.number = c.number WHERE p.team_id = :team_id",
    "SELECT i.title, c.body FROM reactions r JOIN issues i ON i.id = r.issue_id JOIN comments c ON c.issue_id = i.id
     WHERE r.team_id = :team_id",
    "SELECT p.name, o.name AS other_name FROM issues i JOIN projects p ON p.id = i.project_id JOIN projects o ON o.team_id = p.team_id
     WHERE i.assignee_id = :user_id",
    "SELECT s.rank FROM projects p JOIN issues i ON i.project_id = p.id JOIN comments c ON c.issue_id = i.id
     JOIN issues s ON s.rank = c.body AND s.title = c.number WHERE p.team_id = :team_id",
];

/// Small enough for routings to be built late, to be rejected and to overflow.
const LOW_LIMITS: FanOutLimits = FanOutLimits {
    row_count_min: 3,
    referrers_per_row_max: 4,
    work_per_lookup: 3,
    burst_work_max: 4,
    ..FanOutLimits::UNLIMITED
};

const VALUE_COUNT: i64 = 5;

/// The rows of all routings.
type LogRows = BTreeMap<(StreamId, Vec<u8>), Vec<u8>>;

type Writes = BTreeMap<(TableId, Vec<u8>), Option<Vec<u8>>>;

struct Model {
    random: StdRng,
    application: Application,
    store: RowStore,
    undo_log: UndoLog,
    router: Router,
    /// By position.
    history: Vec<LogRows>,
    limits: FanOutLimits,
    coverage: Coverage,
}

#[derive(Debug, Default)]
struct Coverage {
    checked_row_count: usize,
    checked_fan_out_row_count: usize,
    rejection_count: usize,
    overflow_count: usize,
}

fn compile_application(random: &mut StdRng, previous: Option<&Application>) -> Application {
    let queries = QUERIES.iter().enumerate().filter(|_| random.random_bool(0.6));
    let source = ApplicationSource {
        schema_sql: SCHEMA_SQL.to_owned(),
        queries_sql: queries.map(|(index, sql)| format!("-- name: query{index}\n{sql};\n")).collect(),
        config_toml: Some("[partitioning]\ncolumn = \"team_id\"\ncount = 3".to_owned()),
    };
    Application::compile(&source, previous).unwrap()
}

/// Collects the changes of one commit, and checks that it has at most one per stream and key.
struct Commit {
    rows: LogRows,
    changed_keys: BTreeSet<(StreamId, Vec<u8>)>,
}

impl Commit {
    fn add_change(&mut self, stream: StreamId, change: Change<'_>) {
        let key = (stream, change.key.to_vec());
        assert!(self.changed_keys.insert(key.clone()), "a commit changes {key:?} twice");
        match change.row {
            Some(row) => self.rows.insert(key, row.to_vec()),
            None => self.rows.remove(&key),
        };
    }
}

impl Model {
    fn new(seed: u64, coverage: Coverage) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let application = compile_application(&mut random, None);
        let mut store = RowStore::new(seed);
        if seed % 2 == 1 {
            let config = RowFileConfig { cache_bytes: 500, block_bytes: 64, ..RowFileConfig::default() };
            store.set_file(RowFile::create(Box::new(MemoryDisk::default()), config).unwrap());
        }
        store.set_tables(&application.get_schema().tables.iter().map(|table| table.id).collect::<Vec<_>>());
        let limits = if seed % 4 < 2 { FanOutLimits::UNLIMITED } else { LOW_LIMITS };
        let (undo_log, mut router) = (UndoLog::new(0), Router::new(seed));
        router.set_fan_out_limits(limits);
        Self { random, application, store, undo_log, router, history: vec![LogRows::new()], limits, coverage }
    }

    fn get_schema(&self) -> Arc<Schema> {
        self.application.get_schema().clone()
    }

    fn get_log_rows(&self) -> &LogRows {
        self.history.last().expect("position 0 is never discarded")
    }

    fn deploy_application(&mut self, target: &Application) {
        let (previous, position) = (&self.get_schema(), self.history.len() as u64);
        let mut schema = Schema::clone(target.get_schema());
        RoutingDeploy { previous, router: &self.router, store: &self.store, position }
            .plan_routings(&mut schema, &target.list_required_routings());
        let is_rejected = |route| previous.find_routing(route).is_some() && schema.find_routing(route).is_none();
        self.coverage.rejection_count += schema.replicated_routes.iter().filter(|it| is_rejected(&it.route)).count();
        self.deploy_schema(target, schema);
        assert!(!self.router.is_fan_out_change_due(&self.store), "a deploy leaves a choice open");
    }

    fn deploy_schema(&mut self, target: &Application, schema: Schema) {
        self.application = target.replace_schema(schema);
        self.store.set_child_indexes(self.application.get_schema());
        self.router.set_schema(self.application.get_schema(), &self.store);
        self.history.push(self.get_log_rows().clone());
    }

    fn write_random_row(&mut self, schema: &Schema, position: u64) {
        let table = &schema.tables[self.random.random_range(0..schema.tables.len())];
        let (key, new_row) = self.generate_write(table);
        self.write_row(table, key, new_row, position);
    }

    fn generate_write(&mut self, table: &Table) -> (Vec<u8>, Option<Vec<u8>>) {
        let generate_value = |index| match table.primary_key.contains(&index) || self.random.random_bool(0.9) {
            true => Datum::Integer(self.random.random_range(0..VALUE_COUNT)),
            false => Datum::Null,
        };
        let mut values: Vec<_> = (0..table.columns.len()).map(generate_value).collect();
        let key = encode_key(table.primary_key.iter().map(|&index| values[index]));
        let old_row = self.store.get_row(table.id, &key).map(|stored| stored.row.into_owned());
        for (value, old_value) in values.iter_mut().zip(Row::new(old_row.as_deref().unwrap_or_default()).iter()) {
            if self.random.random_bool(0.7) {
                *value = old_value;
            }
        }
        (key, self.random.random_bool(0.85).then(|| encode_row(values)))
    }

    fn write_row(&mut self, table: &Table, key: Vec<u8>, new_row: Option<Vec<u8>>, position: u64) {
        let (schema, old_row) = (self.get_schema(), self.store.get_row(table.id, &key).map(|it| it.row.into_owned()));
        let get_stream = |row: &Vec<u8>| schema.get_stream(table, Row::new(row));
        let (old_stream, new_stream) = (old_row.as_ref().map(get_stream), new_row.as_ref().map(get_stream));
        let delete = old_stream.filter(|_| old_stream != new_stream).map(|stream| (stream, None));
        for (stream, row) in delete.into_iter().chain(new_stream.map(|stream| (stream, new_row.as_deref()))) {
            self.router.observe_change(&self.store, table.id, &key, row);
            self.undo_log.apply_change(&mut self.store, stream, Change { position, key: &key, row }, None);
        }
    }

    fn commit_transaction(&mut self) {
        if self.router.is_fan_out_change_due(&self.store) {
            self.deploy_application(&self.application.clone());
        }
        let (schema, position) = (self.get_schema(), self.history.len() as u64);
        (0..self.random.random_range(0..6)).for_each(|_| self.write_random_row(&schema, position));
        let mut commit = Commit { rows: self.get_log_rows().clone(), changed_keys: BTreeSet::new() };
        while !self.router.resolve_commit(&self.store, position, 2, |stream, change| commit.add_change(stream, change))
            && !self.router.has_overflowed()
        {}
        self.store.build_child_indexes(self.random.random_range(0..20));
        let bytes_target = self.random.random_range(0..1000);
        self.router.continue_backfills(&self.store, position, bytes_target, |stream, it| commit.add_change(stream, it));
        if self.router.has_overflowed() {
            self.coverage.overflow_count += 1;
            self.undo_log.restore_position(&mut self.store, position - 1);
            self.router.reset_routings();
            self.router.inherit_schema(&schema, &self.store);
        } else {
            self.history.push(commit.rows);
        }
    }

    /// Replaces all routings by those that a load of the stored rows computes. Returns how many of them it has abandoned.
    fn load_routings(&mut self) -> usize {
        let (mut schema, required) = (Schema::clone(&self.get_schema()), self.application.list_required_routings());
        let router = self.router.plan_load(&mut schema, &required, |id| self.store.get_row_count(id));
        let mut commit = Commit { rows: LogRows::new(), changed_keys: BTreeSet::new() };
        let mut tables = Vec::from_iter(&schema.tables);
        tables.sort_by_key(|table| router.get_table_rank(table.id));
        for table in tables {
            let rows = self.list_rows(table.id);
            let encode = |row: &Vec<u8>| encode_key(table.primary_key.iter().map(|&index| Row::new(row).get(index)));
            let keys = Vec::from_iter(rows.iter().map(encode));
            let rows = Vec::from_iter(keys.iter().zip(&rows).map(|(key, row)| LoadedRow { key, row }));
            for batch in rows.chunks(3) {
                router.route_rows(table.id, batch, |stream, LoadedRow { key, row }| {
                    commit.add_change(stream, Change { position: 0, key, row: Some(row) });
                });
            }
            router.finish_table(table.id);
        }
        let abandoned_count = schema.routings.extract_if(.., |it| !router.is_routing_complete(it.id)).count();
        self.store.set_child_indexes(&schema);
        self.store.build_child_indexes(usize::MAX);
        self.history.push(commit.rows);
        self.deploy_schema(&self.application.clone(), schema);
        abandoned_count
    }

    /// Commits `writes`, and returns the rows of the routings afterwards.
    fn commit_writes(&mut self, writes: &Writes) -> LogRows {
        let (schema, position) = (self.get_schema(), self.history.len() as u64);
        for ((table, key), row) in writes {
            self.write_row(schema.get_table(*table).unwrap(), key.clone(), row.clone(), position);
        }
        let mut commit = Commit { rows: self.get_log_rows().clone(), changed_keys: BTreeSet::new() };
        assert!(
            self.router.resolve_commit(&self.store, position, usize::MAX, |stream, it| commit.add_change(stream, it))
        );
        self.history.push(commit.rows.clone());
        commit.rows
    }

    /// As `commit_writes`, but undoes the commit.
    fn preview_writes(&mut self, writes: &Writes) -> LogRows {
        let rows = self.commit_writes(writes);
        self.history.pop();
        self.undo_log.restore_position(&mut self.store, self.history.len() as u64 - 1);
        self.router.restart_backfills();
        rows
    }

    fn rewind_log(&mut self) {
        let position = self.history.len().saturating_sub(self.random.random_range(1..20));
        if let Some(schema) = withdraw_routings(&self.get_schema(), position as u64) {
            self.deploy_schema(&self.application.clone(), schema);
        }
        self.history.truncate(position + 1);
        self.undo_log.restore_position(&mut self.store, position as u64);
        self.router.restart_backfills();
    }

    fn change_limits(&mut self) {
        let without_credit = FanOutLimits { work_per_lookup: 0, burst_work_max: 1, ..LOW_LIMITS };
        self.limits = [FanOutLimits::UNLIMITED, LOW_LIMITS, without_credit][self.random.random_range(0..3)];
        self.router.set_fan_out_limits(self.limits);
    }

    fn replace_writer(&mut self) {
        self.store.build_child_indexes(usize::MAX);
        self.router = Router::new(self.random.random());
        self.router.set_fan_out_limits(self.limits);
        self.router.inherit_schema(&self.get_schema(), &self.store);
    }

    fn list_rows(&self, table: TableId) -> Vec<Vec<u8>> {
        let schema = self.get_schema();
        let keys = schema.list_streams(schema.get_table(table).unwrap()).flat_map(|it| self.store.iterate_keys(it));
        keys.map(|key| self.store.get_row(table, &key).unwrap().row.into_owned()).collect()
    }

    /// Evaluates the definition of `route` by nested loops.
    fn compute_partitions(&self, route: &Route, row: &[u8]) -> BTreeSet<PartitionId> {
        let (schema, row) = (self.get_schema(), Row::new(row));
        let Some(joined_route) = route.get_joined_route() else {
            let value = row.get(route.column);
            return (!value.is_null()).then(|| schema.get_partition(value)).into_iter().collect();
        };
        let hop = &route.hops[0];
        let primary_key = &schema.get_table(hop.table).unwrap().primary_key;
        let joined_columns = hop.fan_out.as_ref().map_or(primary_key, |fan_out| &fan_out.referrer_columns);
        let is_joined = |other: &Vec<u8>| {
            let mut pairs = hop.columns.iter().zip(joined_columns);
            pairs.all(|(&own, &joined)| !row.get(own).is_null() && row.get(own) == Row::new(other).get(joined))
        };
        let joined_rows = self.list_rows(hop.table).into_iter().filter(is_joined);
        joined_rows.flat_map(|other| self.compute_partitions(&joined_route, &other)).collect()
    }

    fn check_routings(&mut self) {
        let schema = self.get_schema();
        for routing in &schema.routings {
            let project_row = |row: &[u8]| encode_row(routing.complete_columns.iter().map(|&it| Row::new(row).get(it)));
            let table = schema.get_table(routing.id).unwrap();
            let mut expected = LogRows::new();
            for row in self.list_rows(table.id) {
                let key = encode_key(table.primary_key.iter().map(|&index| Row::new(&row).get(index)));
                for partition in self.compute_partitions(&routing.route, &row) {
                    expected.insert((StreamId { table: routing.id, partition }, key.clone()), project_row(&row));
                }
            }
            let rows = self.get_log_rows().iter().filter(|((stream, _), _)| stream.table == routing.id);
            let actual: LogRows = rows.map(|(key, row)| (key.clone(), project_row(row))).collect();
            if routing.complete_columns.is_empty() {
                // One that has overflowed is wrong until the due deploy removes it.
                if routing.route.has_fan_out() && self.router.is_fan_out_change_due(&self.store) {
                    continue;
                }
                assert!(actual.keys().all(|key| expected.contains_key(key)), "{routing:?} has a stale row");
            } else {
                assert_eq!(actual, expected, "{routing:?}");
                self.coverage.checked_row_count += actual.len();
                self.coverage.checked_fan_out_row_count += if routing.route.has_fan_out() { actual.len() } else { 0 };
            }
        }
    }

    fn finish_backfills(&mut self) {
        while self.router.has_unfinished_backfill() || self.router.is_fan_out_change_due(&self.store) {
            self.commit_transaction();
            if !self.router.has_unfinished_backfill() && self.router.is_fan_out_change_due(&self.store) {
                self.deploy_application(&self.application.clone());
            }
        }
        let old_schema = self.get_schema();
        self.deploy_application(&self.application.clone());
        let schema = self.get_schema();
        let complete_routings = schema.routings.iter().map(|it| (it.route.clone(), it.complete_columns.clone()));
        let mut required = self.application.list_required_routings();
        required.retain(|route, _| !schema.replicated_routes.iter().any(|it| it.route == *route));
        assert_eq!(BTreeMap::from_iter(complete_routings), required);
        for removed in old_schema.routings.iter().filter(|routing| schema.get_routing(routing.id).is_none()) {
            assert!(self.get_log_rows().keys().all(|(stream, _)| stream.table != removed.id), "{removed:?} has rows");
        }
    }
}

#[test]
fn keep_routings_exact_across_commits_deploys_rewinds_and_failovers() {
    let mut coverage = Coverage::default();
    for seed in 0..48 {
        println!("seed {seed}");
        let mut model = Model::new(seed, coverage);
        model.deploy_application(&model.application.clone());
        for _ in 0..300 {
            match model.random.random_range(0..100) {
                0..4 => {
                    let target = compile_application(&mut model.random, Some(&model.application));
                    model.deploy_application(&target);
                }
                4..12 => model.deploy_application(&model.application.clone()),
                12..15 => model.rewind_log(),
                15..17 => model.replace_writer(),
                17..19 => model.finish_backfills(),
                19 => model.change_limits(),
                _ => model.commit_transaction(),
            }
            model.check_routings();
        }
        coverage = model.coverage;
    }
    println!("{coverage:?}");
    assert!(coverage.checked_row_count > 100_000 && coverage.checked_fan_out_row_count > 20_000);
    assert!(coverage.rejection_count > 20 && coverage.overflow_count > 10);
}

#[test]
fn keep_no_stale_row_if_a_failover_precedes_the_removal_of_a_rejected_routing() {
    for seed in 0..48 {
        println!("seed {seed}");
        let mut model = Model::new(seed, Coverage::default());
        model.deploy_application(&model.application.clone());
        for _ in 0..200 {
            if model.random.random_bool(0.1) {
                let target = compile_application(&mut model.random, Some(&model.application));
                model.deploy_application(&target);
            }
            model.change_limits();
            model.commit_transaction();
            if model.router.is_fan_out_change_due(&model.store) {
                model.replace_writer();
            }
            model.check_routings();
        }
    }
}

#[test]
fn compute_the_routings_of_a_load_and_backfill_the_others() {
    let (mut coverage, mut abandoned_count) = (Coverage::default(), 0);
    for seed in 0..96 {
        println!("seed {seed}");
        let mut model = Model::new(seed, coverage);
        (0..100).for_each(|_| model.commit_transaction());
        abandoned_count += model.load_routings();
        model.check_routings();
        coverage = std::mem::take(&mut model.coverage);
        model.deploy_application(&model.application.clone());
        model.finish_backfills();
        model.check_routings();
    }
    assert!(coverage.checked_row_count > 2000 && coverage.checked_fan_out_row_count > 300, "{coverage:?}");
    assert!(abandoned_count > 10, "{abandoned_count}");
}

#[test]
fn change_no_stream_outside_the_footprint_of_unapplied_writes() {
    let (mut changed_count, mut outside_count) = (0, 0);
    // These seeds have no limits on fan-outs.
    for seed in (0..120).filter(|seed| seed % 4 < 2) {
        let mut model = Model::new(seed, Coverage::default());
        model.deploy_application(&model.application.clone());
        (0..seed / 2).for_each(|_| model.commit_transaction());
        model.finish_backfills();
        let schema = model.get_schema();
        for table in schema.tables.iter().cycle().take(20) {
            let (mut footprint, mut unapplied) = (Footprint::new(&model.router, table.id), Writes::new());
            for step in 0..12 {
                let is_committed = step >= 3;
                if !is_committed {
                    let (key, row) = model.generate_write(table);
                    let old_row = model.store.get_row(table.id, &key).map(|stored| stored.row);
                    footprint.add_write(&model.router, &model.store, [old_row.as_deref(), row.as_deref()]);
                    unapplied.insert((table.id, key), row);
                }
                let mut writes = Writes::new();
                for _ in 0..model.random.random_range(0..4) {
                    let other = &schema.tables[model.random.random_range(0..schema.tables.len())];
                    let (key, row) = model.generate_write(other);
                    writes.insert((other.id, key), row);
                }
                // An open transaction locks its rows, and a committed one is superseded.
                writes.retain(|key, _| is_committed || !unapplied.contains_key(key));
                unapplied.retain(|key, _| !writes.contains_key(key));
                writes.extend((step >= 10).then(|| unapplied.pop_first()).flatten());
                let changes = writes.iter().map(|((table, key), row)| (*table, &key[..], row.as_deref()));
                footprint.follow_moves(&model.router, &model.router.list_moves(&model.store, changes), step >= 8);

                let (actual, expected) = (model.commit_writes(&writes), model.preview_writes(&unapplied));
                let streams = footprint.list_streams(&schema);
                let is_waiting = |stream: &StreamId| {
                    streams.iter().any(|it| it.table == stream.table && it.has_partition(stream.partition))
                };
                for key in actual.keys().chain(expected.keys()) {
                    let is_changed = actual.get(key) != expected.get(key);
                    assert!(
                        !is_changed || is_waiting(&key.0),
                        "seed {seed}, step {step}: {key:?} is outside {streams:?}"
                    );
                    let is_routed =
                        schema.get_routing(key.0.table).unwrap().route.list_tables().any(|id| id == table.id);
                    changed_count += usize::from(is_changed);
                    outside_count += usize::from(is_routed && !is_waiting(&key.0));
                }
            }
        }
    }
    assert!(changed_count > 5000 && outside_count > 5000, "{changed_count} changed, {outside_count} outside");
}

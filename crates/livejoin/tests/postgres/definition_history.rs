//! Changes views, functions, policies and privileges while the source is behind. Each delivered version must equal
//! PostgreSQL's result under `SET ROLE` after its commit.

use std::collections::BTreeMap;
use std::fs;
use std::process::{Child, Stdio};

use livejoin_test_postgres::postgres::Client;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::{Cluster, Release, SMALL_CLUSTER, create_application, create_command, send_signal};
use crate::database::{Database, query_flush_lsn, query_integer, query_rows, read_commit_lsns};
use crate::recorder::{Recorder, Rows};

const SCHEMA_SQL: &str = "
    CREATE ROLE member; CREATE ROLE contractor; CREATE ROLE reporter BYPASSRLS;
    CREATE ROLE livejoin LOGIN REPLICATION BYPASSRLS;
    CREATE TABLE docs (id int PRIMARY KEY, title text, a int DEFAULT 1, b int DEFAULT 1);
    CREATE TABLE notes (id int PRIMARY KEY, title text);
    INSERT INTO docs (id, title) SELECT id, '' FROM generate_series(1, 9) id;
    INSERT INTO notes VALUES (1, '');
    CREATE FUNCTION get_limit() RETURNS int LANGUAGE sql RETURN 8;
    CREATE FUNCTION label(title varchar) RETURNS text LANGUAGE sql RETURN upper(title);
    CREATE VIEW reports AS SELECT id, title FROM docs;
    ALTER VIEW reports OWNER TO reporter;
    ALTER TABLE docs ENABLE ROW LEVEL SECURITY;
    CREATE POLICY visible ON docs USING (id <= get_limit());
    CREATE POLICY external ON docs AS RESTRICTIVE TO contractor USING (id <> 1);
    GRANT SELECT ON docs, notes, reports TO member, reporter, livejoin;
    CREATE PUBLICATION livejoin FOR TABLE docs, notes";

/// Each has a condition that all rows pass, which a deploy varies.
const QUERIES: [(&str, &str); 3] = [
    ("result", "SELECT id, title FROM docs WHERE id > -1 ORDER BY id"),
    ("reports", "SELECT id, lower(title::varchar) FROM reports WHERE id > -1 ORDER BY id"),
    ("notes", "SELECT id, label(title) FROM notes WHERE id > -1 ORDER BY id"),
];

/// A statement and its reversal.
type Migration = [&'static str; 2];

const NEW_POLICY: Migration =
    ["CREATE POLICY embargo ON docs AS RESTRICTIVE USING (id <> 2)", "DROP POLICY embargo ON docs"];
const ROLE_ATTRIBUTE: Migration = ["ALTER ROLE reporter NOBYPASSRLS", "ALTER ROLE reporter BYPASSRLS"];
const PRIVILEGE: Migration = ["REVOKE SELECT ON reports FROM member", "GRANT SELECT ON reports TO member"];
const FUNCTION_BODY: Migration = [
    "CREATE OR REPLACE FUNCTION get_limit() RETURNS int LANGUAGE sql RETURN 7",
    "CREATE OR REPLACE FUNCTION get_limit() RETURNS int LANGUAGE sql RETURN 8",
];
/// The policy reads a further column, so the table is copied.
const COPYING_POLICY: Migration =
    ["CREATE POLICY by_a ON docs AS RESTRICTIVE USING (id <> a + 2)", "DROP POLICY by_a ON docs"];

/// PostgreSQL runs it, and the source refuses its queries.
const BUILT_IN_OVERLOAD_SQL: &str =
    "CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN 0; END'";

const MIGRATIONS: [Migration; 14] = [
    NEW_POLICY,
    ROLE_ATTRIBUTE,
    PRIVILEGE,
    FUNCTION_BODY,
    COPYING_POLICY,
    ["CREATE POLICY by_b ON docs AS RESTRICTIVE USING (id <> b + 3)", "DROP POLICY by_b ON docs"],
    [
        "ALTER POLICY visible ON docs USING (id <= get_limit() AND id <> 5)",
        "ALTER POLICY visible ON docs USING (id <= get_limit())",
    ],
    [BUILT_IN_OVERLOAD_SQL, "DROP FUNCTION public.lower(varchar)"],
    ["GRANT contractor TO member", "REVOKE contractor FROM member"],
    ["ALTER TABLE notes ENABLE ROW LEVEL SECURITY", "ALTER TABLE notes DISABLE ROW LEVEL SECURITY"],
    ["ALTER VIEW reports SET (security_invoker = on)", "ALTER VIEW reports RESET (security_invoker)"],
    [
        "CREATE OR REPLACE VIEW reports AS SELECT id, title FROM docs WHERE id <> 6",
        "CREATE OR REPLACE VIEW reports AS SELECT id, title FROM docs",
    ],
    ["CREATE FUNCTION label(title text) RETURNS text LANGUAGE sql RETURN 'hidden'", "DROP FUNCTION label(text)"],
    ["REVOKE EXECUTE ON FUNCTION label(varchar) FROM PUBLIC", "GRANT EXECUTE ON FUNCTION label(varchar) TO PUBLIC"],
];

/// Exceeds the size of the source's batches, so that the previous commit gets a version of its own.
const PADDING_SQL: &str = "SELECT pg_logical_emit_message(false, 'padding', repeat(' ', 2200000))";

const BACKLOG_BATCH_COUNT: usize = 12;

const BUSY_SOURCE_BACKEND_COUNT_SQL: &str = "SELECT count(*) FROM pg_stat_activity
    WHERE application_name LIKE 'livejoin%' AND backend_type = 'client backend' AND state <> 'idle'";

/// The statement that ends a check while a refusal is delayed.
const BLOCKED_CHECK_COUNT_SQL: &str = "SELECT count(*) FROM pg_stat_activity
    WHERE state = 'idle' AND query LIKE 'SELECT coalesce(json_object_agg(object_id, hash)%'";

/// What happens to the paused source.
#[derive(Clone, Copy, Debug)]
enum Recovery {
    Resume,
    Restart,
    Deploy,
}

struct History {
    recorders: Vec<Recorder>,
    cluster: Cluster,
    client: Client,
    database: Database,
    /// By the end LSN of each commit: the result of each query, unless it must be refused.
    expected_results: BTreeMap<u64, Vec<Option<Rows>>>,
    /// The migrations that have not been reverted.
    applied_migrations: Vec<Migration>,
}

fn format_queries(revision: usize) -> String {
    let format_query = |(name, sql): &(&str, &str)| format!("-- name: {name}\n{sql};\n");
    String::from_iter(QUERIES.iter().map(format_query)).replace("> -1", &format!("> -{revision}"))
}

impl History {
    fn start(source_role: &str, release: Release) -> Self {
        Self::start_with_argument(source_role, release, "--primary-arg=--migration-timeout=50ms")
    }

    fn start_with_argument(source_role: &str, release: Release, argument: &str) -> Self {
        let (database, directory) = (Database::start(SCHEMA_SQL), create_application(""));
        fs::write(directory.path().join("queries.sql"), format_queries(1)).unwrap();
        fs::write(directory.path().join("livejoin.toml"), "[row_level_security]\nrole = 'member'").unwrap();
        let url = format!("postgresql://{source_role}@{}/postgres", database.port.get_address());
        let arguments = [SMALL_CLUSTER, &[argument]].concat();
        let mut cluster = Cluster::spawn_release(directory, &url, &arguments, release);
        cluster.wait_for_manifest();
        if release == Release::Previous {
            cluster.wait_for_source("streaming");
            cluster.release = Release::Current;
            cluster.restart_with_files(|| {});
        }
        let recorders = Vec::from_iter(QUERIES.map(|(name, _)| Recorder::start_for_query(&cluster, name)));
        recorders.iter().for_each(Recorder::expect_refusal);
        let mut history = Self {
            recorders,
            cluster,
            client: database.server.connect(),
            database,
            expected_results: BTreeMap::new(),
            applied_migrations: Vec::new(),
        };
        history.client.batch_execute("SET lock_timeout = '60s'").unwrap();
        history.record_results(0);
        history
    }

    fn record_results(&mut self, lsn: u64) {
        self.client.batch_execute("SET ROLE member").unwrap();
        let results =
            QUERIES.map(|(_, sql)| self.client.batch_execute(sql).ok().map(|()| query_rows(&mut self.client, sql)));
        self.client.batch_execute("RESET ROLE").unwrap();
        let mut results = results.to_vec();
        results[1].take_if(|_| self.applied_migrations.iter().any(|migration| migration[0] == BUILT_IN_OVERLOAD_SQL));
        self.expected_results.insert(lsn, results);
    }

    fn commit_transaction(&mut self, sql: &str) {
        let start_lsn = query_flush_lsn(&mut self.client);
        let xid = query_integer(&mut self.client, &format!("BEGIN; {sql}; SELECT txid_current(); COMMIT"));
        let lsn = read_commit_lsns(&mut self.client, start_lsn)[&(xid as u32)];
        println!("{lsn}: {sql}");
        self.record_results(lsn);
    }

    /// Gives every result rows that no other version has.
    fn update_rows(&mut self) {
        let title = self.expected_results.len();
        self.commit_transaction(&format!("UPDATE docs SET title = 'v{title}'; UPDATE notes SET title = 'v{title}'"));
    }

    /// Applies or reverts `migration`, and commits a version that shows its effect.
    fn toggle_migration(&mut self, migration: Migration) {
        let is_applied = self.applied_migrations.extract_if(.., |applied| *applied == migration).count() > 0;
        self.applied_migrations.extend((!is_applied).then_some(migration));
        self.commit_transaction(migration[usize::from(is_applied)]);
        self.update_rows();
        self.client.batch_execute(PADDING_SQL).unwrap();
    }

    /// Commits versions that take the source longer than a deploy or the copy of a table.
    fn add_backlog(&mut self) {
        for _ in 0..BACKLOG_BATCH_COUNT {
            self.update_rows();
            self.client.batch_execute(PADDING_SQL).unwrap();
        }
    }

    /// Toggles `migration` after the snapshot of a copy that the stream has yet to reach.
    fn toggle_during_copy(&mut self, migration: Migration) {
        if self.applied_migrations.contains(&COPYING_POLICY) {
            self.toggle_migration(COPYING_POLICY);
        }
        self.wait_for_results();
        let copy_count = self.cluster.count_copies();
        self.run_backlog(Recovery::Resume, |history| {
            history.toggle_migration(COPYING_POLICY);
            history.add_backlog();
        });
        // A refused query keeps the columns of its tables.
        if self.get_newest_results().iter().all(Option::is_some) {
            self.cluster.wait_until("a table is copied", || self.cluster.count_copies() > copy_count);
        }
        self.run_backlog(Recovery::Resume, |history| {
            history.add_backlog();
            history.toggle_migration(migration);
        });
    }

    fn spawn_deploy(&self, queries_sql: &str) -> Child {
        fs::write(self.cluster.get_path("queries.sql"), queries_sql).unwrap();
        let mut command = create_command(&self.cluster.get_path(""));
        command.args(["deploy", "--app=."]).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    }

    /// Pauses the source between its transactions, whose locks would block the migrations.
    fn pause_source(&mut self) -> Value {
        let source = self.cluster.wait_for_source("streaming");
        self.cluster.wait_until("the paused source has no transaction", || {
            self.cluster.pause_node(&source);
            let is_idle = query_integer(&mut self.client, BUSY_SOURCE_BACKEND_COUNT_SQL) == 0;
            if !is_idle {
                send_signal(&source, Signal::CONT);
            }
            is_idle
        });
        source
    }

    /// Calls `commit_changes` while the source is paused.
    fn run_backlog(&mut self, recovery: Recovery, commit_changes: impl FnOnce(&mut Self)) {
        println!("pausing the source before {recovery:?}");
        let source = self.pause_source();
        let deploy = matches!(recovery, Recovery::Deploy)
            .then(|| self.spawn_deploy(&format_queries(self.expected_results.len())));
        self.update_rows();
        self.client.batch_execute(PADDING_SQL).unwrap();
        commit_changes(self);
        send_signal(&source, if matches!(recovery, Recovery::Restart) { Signal::KILL } else { Signal::CONT });
        if let Some(mut deploy) = deploy {
            let is_valid = self.get_newest_results().iter().all(Option::is_some);
            assert_eq!(deploy.wait().unwrap().success(), is_valid);
        }
    }

    fn toggle_in_backlog(&mut self, recovery: Recovery, migrations: &[Migration]) {
        self.run_backlog(recovery, |history| migrations.iter().for_each(|it| history.toggle_migration(*it)));
    }

    fn get_newest_results(&self) -> &[Option<Rows>] {
        self.expected_results.last_key_value().unwrap().1
    }

    fn wait_for_results(&mut self) {
        self.update_rows();
        for (recorder, rows) in self.recorders.iter().zip(self.get_newest_results()) {
            rows.iter().for_each(|rows| recorder.wait_for_rows(&self.cluster, rows));
        }
    }

    fn check_results(mut self) {
        self.wait_for_results();
        for (index, recorder) in self.recorders.into_iter().enumerate() {
            let get_rows = |_, lsn| {
                let results = self.expected_results.range(..=lsn).next_back().unwrap().1;
                results[index].clone().unwrap_or_else(|| vec![vec!["permission denied".to_owned()]])
            };
            recorder.check_results(&self.cluster, get_rows);
        }
    }
}

fn check_random_history(seed: u64, release: Release) {
    let read_number = |name| std::env::var(name).map_or(1, |text| text.parse::<u64>().unwrap());
    let mut random = StdRng::seed_from_u64(seed * read_number("LIVEJOIN_TEST_SEED"));
    let mut history = History::start("postgres", release);
    for _ in 0..10 * read_number("LIVEJOIN_TEST_SCALE") {
        let mut migrations = Vec::from_iter(
            (0..random.random_range(1..=2)).map(|_| MIGRATIONS[random.random_range(..MIGRATIONS.len())]),
        );
        let reverted = Vec::from_iter(migrations.iter().copied().filter(|_| random.random_ratio(2, 3)));
        migrations.extend(reverted);
        match random.random_range(0..8) {
            0 => history.toggle_in_backlog(Recovery::Restart, &migrations),
            1 | 2 => history.toggle_in_backlog(Recovery::Deploy, &migrations),
            3 => migrations.into_iter().for_each(|migration| history.toggle_migration(migration)),
            4 => history.toggle_during_copy(migrations[0]),
            _ => history.toggle_in_backlog(Recovery::Resume, &migrations),
        }
        if random.random_ratio(2, 3) {
            history.wait_for_results();
        }
    }
    history.check_results();
}

#[test]
fn equal_postgres_at_each_version_of_a_random_history() {
    check_random_history(1, Release::Current);
}

#[cfg(debug_assertions)]
#[test]
fn equal_postgres_at_each_version_of_a_random_history_before_the_upgrade_is_finalized() {
    check_random_history(2, Release::Previous);
}

#[test]
fn publish_no_version_between_a_migration_and_its_reversal_and_reset_no_subscription() {
    let mut history = History::start("postgres", Release::Current);
    for migration in MIGRATIONS {
        history.toggle_in_backlog(Recovery::Resume, &[migration, migration]);
        history.wait_for_results();
    }
    assert!(history.recorders.iter().all(|recorder| recorder.get_reset_count() == 0));
    history.check_results();
}

#[test]
fn apply_a_grant_to_no_earlier_version_of_a_refused_query() {
    let mut history = History::start("postgres", Release::Current);
    history.toggle_migration(PRIVILEGE);
    history.cluster.wait_until("the query is refused", || history.recorders[1].get_refusal().is_some());
    history.run_backlog(Recovery::Resume, |history| {
        history.add_backlog();
        history.toggle_migration(PRIVILEGE);
    });
    history.check_results();
}

#[test]
fn apply_a_function_to_no_earlier_version_of_a_table_that_is_being_copied() {
    let mut history = History::start("postgres", Release::Current);
    history.toggle_during_copy(FUNCTION_BODY);
    history.check_results();
}

#[test]
fn apply_a_function_to_no_earlier_version_of_a_query_that_is_deployed_during_a_backlog() {
    let mut history = History::start("postgres", Release::Current);
    history.commit_transaction("CREATE FUNCTION is_public() RETURNS boolean LANGUAGE sql RETURN false");
    let source = history.pause_source();
    let added_sql = "-- name: added\nSELECT title FROM notes WHERE is_public();";
    let mut deploy = history.spawn_deploy(&(format_queries(1) + added_sql));
    history.add_backlog();
    history.commit_transaction(
        "UPDATE notes SET title = 'redacted'; CREATE OR REPLACE FUNCTION is_public() RETURNS boolean LANGUAGE sql RETURN true",
    );
    send_signal(&source, Signal::CONT);
    let added = Recorder::start_for_query(&history.cluster, "added");
    let expected_rows = vec![vec!["redacted".to_owned()]];
    added.wait_for_rows(&history.cluster, &expected_rows);
    added.check_rows(|rows| assert_eq!(*rows, expected_rows));
    assert!(deploy.wait().unwrap().success());
}

#[test]
fn notice_a_dropped_policy_whose_creation_was_uncommitted_at_the_previous_check() {
    let mut history = History::start("postgres", Release::Current);
    let count_deploys =
        |history: &History| history.cluster.read_file("up.log").matches("deploying an application").count();
    let (mut session, deploy_count) = (history.database.server.connect(), count_deploys(&history));
    let xid = query_integer(&mut session, &format!("BEGIN; {}; SELECT txid_current()", NEW_POLICY[0]));
    history.cluster.wait_until("a wait has started and ended", || count_deploys(&history) >= deploy_count + 2);
    let source = history.pause_source();
    let start_lsn = query_flush_lsn(&mut history.client);
    session.batch_execute("COMMIT").unwrap();
    let lsn = read_commit_lsns(&mut history.client, start_lsn)[&(xid as u32)];
    history.record_results(lsn);
    history.applied_migrations.push(NEW_POLICY);
    history.update_rows();
    history.client.batch_execute(PADDING_SQL).unwrap();
    history.toggle_migration(NEW_POLICY);
    send_signal(&source, Signal::CONT);
    history.check_results();
}

#[test]
fn assume_a_reverted_role_attribute_after_seconds_without_a_check() {
    let mut history = History::start("livejoin", Release::Current);
    history.run_backlog(Recovery::Resume, |history| {
        history.toggle_migration(ROLE_ATTRIBUTE);
        history.toggle_migration(ROLE_ATTRIBUTE);
        history.client.batch_execute("SELECT pg_sleep(2.1)").unwrap();
    });
    history.check_results();
}

#[test]
fn assume_a_reverted_role_attribute_in_a_gap_whose_commits_are_dated_in_the_future() {
    let mut history = History::start("livejoin", Release::Current);
    let origin_sql =
        "SELECT pg_replication_origin_create('clock'); SELECT pg_replication_origin_session_setup('clock');
        SELECT pg_replication_origin_xact_setup('0/1', now() + interval '1 day')";
    history.client.batch_execute(origin_sql).unwrap();
    for recovery in [Recovery::Resume, Recovery::Restart] {
        history.wait_for_results();
        history.run_backlog(recovery, |history| {
            history.toggle_migration(ROLE_ATTRIBUTE);
            history.client.batch_execute("SELECT pg_sleep(2.1)").unwrap();
            history.toggle_migration(ROLE_ATTRIBUTE);
        });
    }
    history.check_results();
}

/// A round is inconclusive if its checks are over 2 s apart, so the source is paused for one round trip only.
#[test]
fn apply_a_role_attribute_that_is_reverted_between_two_checks() {
    let mut history = History::start("livejoin", Release::Current);
    let [statement, reversal] = ROLE_ATTRIBUTE;
    let transactions_sql = format!(
        "SET synchronous_commit = off; BEGIN; {statement}; INSERT INTO docs VALUES (10, 'hidden'); COMMIT;
        {PADDING_SQL}; COMMIT; {PADDING_SQL}; RESET synchronous_commit; DELETE FROM docs WHERE id = 10; {reversal}"
    );
    for _ in 0..60 {
        history.wait_for_results();
        let source = history.pause_source();
        history.client.batch_execute(&transactions_sql).unwrap();
        send_signal(&source, Signal::CONT);
        history.wait_for_results();
        history.recorders[1].check_rows(|rows| {
            assert!(
                rows.iter().all(|row| row[1] != "hidden"),
                "LEAK6: a role attribute that is reverted between two checks is not applied"
            );
        });
    }
}

#[test]
fn publish_no_version_of_a_query_that_a_reverted_role_attribute_denied_within_the_migration_timeout() {
    let mut history =
        History::start_with_argument("livejoin", Release::Current, "--primary-arg=--migration-timeout=5m");
    history.commit_transaction("ALTER ROLE reporter SUPERUSER; REVOKE SELECT ON docs FROM reporter");
    history.wait_for_results();
    let migration = ["ALTER ROLE reporter NOSUPERUSER", "ALTER ROLE reporter SUPERUSER"];
    let sender_pid = query_integer(&mut history.client, "SELECT max(active_pid) FROM pg_replication_slots");
    let wal_sender = json!({"pid": sender_pid});
    history.cluster.pause_node(&wal_sender);
    history.toggle_migration(migration);
    history.add_backlog();
    let client = &mut history.client;
    history.cluster.wait_until("a check has seen the refusal", || query_integer(client, BLOCKED_CHECK_COUNT_SQL) > 0);
    history.toggle_migration(migration);
    send_signal(&wal_sender, Signal::CONT);
    history.check_results();
}

#[test]
fn apply_the_label_of_an_enum_that_only_a_policy_uses_to_no_other_version() {
    let mut history = History::start("postgres", Release::Current);
    history.commit_transaction(
        "CREATE TYPE level AS ENUM ('0'); CREATE TABLE unread (id int PRIMARY KEY, value level);
        CREATE POLICY by_label ON docs AS RESTRICTIVE USING (id::text <> '0'::level::text)",
    );
    let migration = ["ALTER TYPE level RENAME VALUE '0' TO '2'", "ALTER TYPE level RENAME VALUE '2' TO '0'"];
    for migrations in [&[migration, migration][..], &[migration], &[migration]] {
        history.wait_for_results();
        history.toggle_in_backlog(Recovery::Resume, migrations);
    }
    history.check_results();
}

#[test]
fn apply_a_renamed_collation_to_no_other_version() {
    let mut history = History::start("postgres", Release::Current);
    history.commit_transaction(
        "CREATE COLLATION first FROM \"C\"; CREATE COLLATION second FROM \"en-x-icu\";
        CREATE FUNCTION has_byte_order() RETURNS boolean LANGUAGE sql STABLE AS $$SELECT 'B' < 'a' COLLATE first$$;
        CREATE POLICY ordered ON docs AS RESTRICTIVE USING (id <> 2 OR has_byte_order())",
    );
    let migration = ["ALTER COLLATION first RENAME TO other; ALTER COLLATION second RENAME TO first;
        ALTER COLLATION other RENAME TO second"; 2];
    for migrations in [&[migration, migration][..], &[migration], &[migration]] {
        history.wait_for_results();
        history.toggle_in_backlog(Recovery::Resume, migrations);
    }
    history.check_results();
}

#[test]
fn notice_a_reverted_rename_of_an_unread_column_to_the_parameter_of_a_function() {
    let mut history = History::start("postgres", Release::Current);
    history.commit_transaction(
        "ALTER TABLE notes ADD unread int DEFAULT 2;
        CREATE FUNCTION is_listed(doc_id int) RETURNS boolean LANGUAGE sql STABLE
            AS 'SELECT EXISTS (SELECT 1 FROM notes WHERE doc_id <> 2)';
        CREATE POLICY listed ON docs AS RESTRICTIVE USING (is_listed(id))",
    );
    history.wait_for_results();
    let migration = ["ALTER TABLE notes RENAME unread TO doc_id", "ALTER TABLE notes RENAME doc_id TO unread"];
    history.toggle_in_backlog(Recovery::Resume, &[migration, migration]);
    history.check_results();
}

#[cfg(debug_assertions)]
#[test]
fn deliver_beside_a_query_that_is_refused_at_a_takeover_before_the_upgrade_is_finalized() {
    let mut history =
        History::start_with_argument("postgres", Release::Previous, "--primary-arg=--migration-timeout=5m");
    history.toggle_in_backlog(Recovery::Restart, &[PRIVILEGE]);
    let expected_rows = history.get_newest_results()[2].clone().unwrap();
    history.recorders[2].wait_for_rows(&history.cluster, &expected_rows);
    history.toggle_migration(PRIVILEGE);
    history.check_results();
}

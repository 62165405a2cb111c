//! A lock, a migration or a shortage of connections delays only the queries that depend on it, and no unchanged table is copied.

use std::fs;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use livejoin_test_postgres::postgres::Client;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application, create_command, write_query};
use crate::database::{Database, query_integer, query_rows, try_connect};
use crate::recorder::Recorder;
use crate::snapshot_races::OpenTransaction;

const SCHEMA_SQL: &str = "
    CREATE ROLE member; CREATE ROLE analysts; CREATE ROLE analyst; CREATE SCHEMA private;
    CREATE TABLE users (id int PRIMARY KEY, team_id int, name text);
    CREATE TABLE private.issues (id int PRIMARY KEY, team_id int, user_id int, title text);
    CREATE TABLE labels (id int PRIMARY KEY, name text);
    CREATE FUNCTION get_limit() RETURNS int LANGUAGE sql RETURN 100;
    CREATE VIEW board AS SELECT i.id, title, u.name, l.name AS label
        FROM private.issues i JOIN users u ON u.id = user_id LEFT JOIN labels l ON l.id = i.id WHERE i.id < get_limit();
    ALTER VIEW board SET (security_invoker = on);
    ALTER TABLE private.issues ENABLE ROW LEVEL SECURITY;
    CREATE POLICY visible ON private.issues USING (id > 0);
    GRANT SELECT ON users, private.issues, labels, board TO member;
    INSERT INTO users VALUES (1, 1, '');
    INSERT INTO private.issues VALUES (1, 1, 1, 'first')";

/// Shares a table with `BOARD_QUERY`, and nothing else.
const USERS_QUERY: &str = "SELECT id, name FROM users";
const BOARD_QUERY: &str = "SELECT id, title, name, label FROM board";

/// Far above the time of a delivery on an idle machine, and far below `--migration-timeout`.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);

/// A busy machine can delay any one delivery, so a case has to keep this limit in one of `ATTEMPT_COUNT_MAX` attempts.
const PROMISED_DELAY_MAX: Duration = Duration::from_secs(2);
const ATTEMPT_COUNT_MAX: usize = 8;

/// What the source does while the board is unavailable.
#[derive(Clone, Copy, Debug)]
enum Event {
    None,
    Restart,
    Deploy,
}

struct Fixture {
    users: Recorder,
    board: Recorder,
    cluster: Cluster,
    client: Client,
    database: Database,
    deploy_count: usize,
}

fn format_queries(comment: usize) -> String {
    format!("{USERS_QUERY};\n-- name: board\n-- {comment}\n{BOARD_QUERY}")
}

impl Fixture {
    fn start(migration_timeout: &str) -> Self {
        let (database, directory) = (Database::start(SCHEMA_SQL), create_application(&format_queries(0)));
        let config_path = directory.path().join("livejoin.toml");
        fs::write(&config_path, fs::read_to_string(&config_path).unwrap() + "[row_level_security]\nrole = 'member'")
            .unwrap();
        let timeout_argument = format!("--primary-arg=--migration-timeout={migration_timeout}");
        let cluster =
            Cluster::spawn(directory, &database.server.get_url(), &[SMALL_CLUSTER, &[&timeout_argument]].concat());
        cluster.wait_for_manifest();
        let (users, board) = (Recorder::start(&cluster), Recorder::start_for_query(&cluster, "board"));
        Self { users, board, cluster, client: database.server.connect(), database, deploy_count: 0 }
    }

    /// Returns the delay of one commit.
    fn check_users_are_live(&mut self, description: &str) -> Duration {
        let started_at = Instant::now();
        self.client.batch_execute("UPDATE users SET name = name || '.'").unwrap();
        let expected_rows = query_rows(&mut self.client, USERS_QUERY);
        self.cluster.wait_until(description, || {
            assert!(started_at.elapsed() < DELIVERY_TIMEOUT, "an unrelated query waits for {description}");
            self.users.get_rows() == expected_rows
        });
        started_at.elapsed()
    }

    /// Returns the command of a deploy.
    fn cause_event(&mut self, event: Event) -> Option<Child> {
        match event {
            Event::None => None,
            Event::Restart => {
                self.cluster.kill_source(|| {});
                None
            }
            Event::Deploy => {
                self.deploy_count += 1;
                write_query(&self.cluster.get_path(""), &format_queries(self.deploy_count));
                let mut command = create_command(&self.cluster.get_path(""));
                let deploy = command.args(["deploy", "--app=."]).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
                self.cluster.wait_until("the deploy is pending", || {
                    self.cluster.read_file("up.log").matches("a deploy is pending").count() >= self.deploy_count
                });
                Some(deploy.unwrap())
            }
        }
    }

    /// Crosses the state that `start_fault` causes with each event. `end_fault` gets its result.
    fn check_fault<T>(
        &mut self,
        description: &str,
        start_fault: impl Fn(&mut Self) -> T,
        end_fault: impl Fn(&mut Self, T),
    ) {
        for event in [Event::None, Event::Restart, Event::Deploy] {
            let description = format!("{description} and {event:?}");
            let mut delays = Vec::new();
            while delays.last().is_none_or(|delay| *delay > PROMISED_DELAY_MAX) {
                assert!(delays.len() < ATTEMPT_COUNT_MAX, "an unrelated query took {delays:?} beside {description}");
                let fault = start_fault(self);
                let mut delay = self.check_users_are_live(&description);
                let deploy = self.cause_event(event);
                (0..2).for_each(|_| delay = delay.max(self.check_users_are_live(&description)));
                end_fault(self, fault);
                deploy.into_iter().for_each(|mut deploy| _ = deploy.wait().unwrap());
                delays.push(delay.max(self.check_users_are_live(&description)));
                self.board.wait_for_rows(&self.cluster, &query_rows(&mut self.client, BOARD_QUERY));
                assert_eq!((self.cluster.count_copies(), self.users.get_reset_count()), (1, 0), "{description}");
            }
        }
    }

    /// Runs `sql` in a transaction that is active, like a long migration, and is rolled back later.
    fn check_running_migration(&mut self, sql: &str) {
        let start_migration = |fixture: &mut Self| {
            let lock_holder = OpenTransaction::start(&fixture.database, "SELECT pg_advisory_xact_lock(1)");
            let mut client = fixture.database.server.connect();
            let sql = format!("BEGIN; {sql}; SELECT pg_advisory_xact_lock(1); ROLLBACK");
            let thread = std::thread::spawn(move || client.batch_execute(&sql).unwrap());
            let waiter_count_sql = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
            fixture
                .cluster
                .wait_until("the migration runs", || query_integer(&mut fixture.client, waiter_count_sql) > 0);
            (lock_holder, thread)
        };
        self.check_fault(sql, start_migration, |_, (lock_holder, thread)| {
            lock_holder.commit();
            thread.join().unwrap();
        });
    }
}

#[test]
fn deliver_beside_a_running_migration_of_a_function_or_a_role() {
    let mut fixture = Fixture::start("1h");
    fixture.check_running_migration("CREATE OR REPLACE FUNCTION get_limit() RETURNS int LANGUAGE sql RETURN 0");
    fixture.check_running_migration("GRANT analysts TO analyst; REVOKE SELECT ON board FROM member");
    assert_eq!(fixture.board.get_reset_count(), 0);
}

#[test]
fn delay_no_query_for_the_memberships_of_other_roles() {
    let mut fixture = Fixture::start("1h");
    let count_waits = |cluster: &Cluster| cluster.read_file("up.log").matches("may have changed").count();
    // A pause of the source on a busy machine also causes a wait, so one attempt without any suffices.
    let has_attempt_without_wait = (0..5).any(|_| {
        fixture.check_users_are_live("the first results");
        let wait_count = count_waits(&fixture.cluster);
        fixture.database.execute("GRANT analysts TO analyst; REVOKE analysts FROM analyst");
        (0..2).for_each(|_| _ = fixture.check_users_are_live("a membership of another role"));
        count_waits(&fixture.cluster) == wait_count
    });
    assert!(has_attempt_without_wait);
}

#[test]
fn deliver_beside_a_lock_or_a_running_migration_of_a_view_or_a_policy() {
    let mut fixture = Fixture::start("1h");
    fixture.check_running_migration("LOCK private.issues, labels");
    fixture.check_running_migration("ALTER VIEW board RESET (security_invoker)");
    fixture.check_running_migration("ALTER POLICY visible ON private.issues USING (false)");
    assert_eq!(fixture.board.get_reset_count(), 0);
}

#[test]
fn keep_the_subscription_and_the_tables_of_a_query_between_two_transactions_of_a_migration() {
    let mut fixture = Fixture::start("1h");
    fixture.check_fault(
        "a renamed view",
        |fixture| fixture.database.execute("ALTER VIEW board RENAME TO old_board"),
        |fixture, ()| fixture.database.execute("ALTER VIEW old_board RENAME TO board"),
    );
    assert_eq!(fixture.board.get_reset_count(), 0);
}

#[test]
fn keep_the_tables_of_a_query_that_has_failed() {
    let mut fixture = Fixture::start("0s");
    fixture.board.expect_refusal();
    for [migration, repair] in [
        ["REVOKE SELECT ON labels FROM member", "GRANT SELECT ON labels TO member"],
        ["ALTER VIEW board RENAME TO old_board", "ALTER VIEW old_board RENAME TO board"],
    ] {
        let break_query = |fixture: &mut Fixture| {
            let count_failures = |cluster: &Cluster| cluster.read_file("up.log").matches("is refused by").count();
            let failure_count = count_failures(&fixture.cluster);
            fixture.database.execute(migration);
            fixture.cluster.wait_until("the query fails", || count_failures(&fixture.cluster) > failure_count);
            fixture.database.execute("UPDATE private.issues SET title = title || '.'");
        };
        fixture.check_fault(migration, break_query, |fixture, ()| fixture.database.execute(repair));
    }
}

/// A restarted source has only the connections that its predecessor has freed.
#[test]
fn deliver_while_the_application_has_every_other_connection() {
    let mut fixture = Fixture::start("1h");
    let take_connections = |fixture: &mut Fixture| {
        let url = fixture.database.server.get_url();
        Vec::from_iter(std::iter::from_fn(|| try_connect(&url)))
    };
    fixture.check_fault("a shortage of connections", take_connections, |_, clients| drop(clients));
    assert_eq!(fixture.board.get_reset_count(), 0);
}

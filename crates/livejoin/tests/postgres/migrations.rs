//! Migrations, deploys and large transactions of the table `items`, beside a query of another table that must not notice.

use std::collections::BTreeMap;
use std::process::{Child, Stdio};

use livejoin_progress::Version;
use livejoin_test_postgres::postgres::Client;
use rustix::process::Signal;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_command, send_signal, write_query};
use crate::database::{Database, query_flush_lsn, query_integer, query_rows, read_commit_lsns};
use crate::recorder::{Recorder, Rows, check_sync, query_result_version};
use crate::script::Script;
use crate::stored_rows::count_tables_with_rows;

const SCHEMA: &str = "
    CREATE TYPE status AS ENUM ('open', 'done');
    CREATE TABLE items (
        id bigint PRIMARY KEY, team_id bigint, status status, title varchar(10), price numeric(6, 2), amount integer,
        unread integer, body text);
    ALTER TABLE items ALTER body SET STORAGE EXTERNAL;
    CREATE TABLE notes (id bigint PRIMARY KEY, team_id bigint, revision bigint);
    CREATE TABLE labels (id bigint PRIMARY KEY, team_id bigint);
    INSERT INTO items SELECT id, 1, 'open', 'title', 1.5, id, 0, 'text' FROM generate_series(1, 3) id;
    INSERT INTO notes VALUES (1, 1, 0);
    INSERT INTO labels VALUES (1, 1);";
const QUERY: &str = "SELECT id, status, title, price::text, amount FROM items WHERE team_id = 1 ORDER BY id";
const TOTAL_QUERY: &str = "SELECT count(*), sum(amount) AS total FROM items";
const NOTES_QUERY: &str = "SELECT revision FROM notes WHERE team_id = 1";
const BODY_QUERY: &str = "SELECT count(*), sum(amount) AS total, sum(id * length(body))::text AS size FROM items";
const SMALL_TRANSACTIONS: &[&str] = &["--primary-arg=--transaction-bytes-max=1000000"];
const COPY_WAIT_MESSAGE: &str = "waits for a transaction that writes to it";

struct Migration {
    script: Script,
    notes: Recorder,
    /// By the end LSN of each commit.
    expected_notes: BTreeMap<u64, Rows>,
}

fn join_queries(query_sql: &str, added_sql: Option<&str>) -> String {
    let added_sql = added_sql.map(|sql| format!(";\n-- name: added\n{sql}")).unwrap_or_default();
    format!("{query_sql};\n-- name: notes\n{NOTES_QUERY}{added_sql}")
}

impl Migration {
    fn start(setup_sql: &str, query_sql: &'static str, arguments: &[&str]) -> Self {
        Self::start_cluster(setup_sql, query_sql, &[SMALL_CLUSTER, arguments].concat())
    }

    fn start_cluster(setup_sql: &str, query_sql: &'static str, arguments: &[&str]) -> Self {
        let database = Database::start(&format!("{SCHEMA} {setup_sql}"));
        let cluster = Cluster::start(&database.server.get_url(), &join_queries(query_sql, None), arguments);
        let mut script = Script::attach(database, cluster, query_sql);
        let expected_notes = BTreeMap::from([(0, query_rows(&mut script.client, NOTES_QUERY))]);
        Self { notes: Recorder::start_for_query(&script.cluster, "notes"), script, expected_notes }
    }

    /// Commits a change of `notes` on a connection of its own, and waits for its delivery.
    fn check_notes_are_live(&mut self) {
        let mut client = self.script.database.server.connect();
        let start_lsn = query_flush_lsn(&mut client);
        let xid = query_integer(&mut client, "UPDATE notes SET revision = revision + 1 RETURNING txid_current()");
        let rows = query_rows(&mut client, NOTES_QUERY);
        self.notes.wait_for_rows(&self.script.cluster, &rows);
        self.expected_notes.insert(read_commit_lsns(&mut client, start_lsn)[&(xid as u32)], rows);
    }

    fn open_transaction(&self, sql: &str) -> Client {
        let mut client = self.script.database.server.connect();
        client.batch_execute(&format!("BEGIN; {sql}")).unwrap();
        client
    }

    /// Commits the open transaction of `client`, and records the result after it.
    fn commit_open_transaction(&mut self, mut client: Client) -> u64 {
        std::mem::swap(&mut self.script.client, &mut client);
        self.script.commit_transaction("SELECT")
    }

    /// Starts `livejoin deploy` with a further query named `added`. The sources' own directory stays as it is.
    fn spawn_deploy(&self, added_sql: &str) -> Child {
        let (cluster, directory) = (&self.script.cluster, self.script.cluster.get_path("next"));
        std::fs::create_dir_all(&directory).unwrap();
        std::fs::copy(cluster.get_path("livejoin.toml"), directory.join("livejoin.toml")).unwrap();
        write_query(&directory, &join_queries(self.script.query_sql, Some(added_sql)));
        let mut command = create_command(&cluster.get_path(""));
        command.args(["deploy", "--app=next"]).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
    }

    #[track_caller]
    fn check_deployed(&mut self, deploy: Child, added_sql: &str) {
        let output = deploy.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        self.check_added_query(added_sql);
    }

    fn check_added_query(&mut self, added_sql: &str) {
        let Script { cluster, client, .. } = &mut self.script;
        Recorder::start_for_query(cluster, "added").wait_for_rows(cluster, &query_rows(client, added_sql));
    }

    fn wait_for_log_count(&self, message: &str, count: usize) {
        let cluster = &self.script.cluster;
        cluster.wait_until(message, || cluster.read_file("up.log").matches(message).count() >= count);
    }

    fn check_results(mut self) -> (Database, Cluster) {
        self.check_notes_are_live();
        assert_eq!((self.notes.get_reset_count(), self.script.cluster.get_timeline()), (0, 1));
        let get_rows = |_, lsn| self.expected_notes.range(..=lsn).next_back().unwrap().1.clone();
        self.notes.check_results(&self.script.cluster, get_rows);
        self.script.check_results()
    }
}

#[test]
fn follow_statements_that_change_no_stored_value_while_other_transactions_are_open() {
    let mut migration = Migration::start("CREATE ROLE auditor", QUERY, &[]);
    let _unrelated = migration.open_transaction("INSERT INTO labels VALUES (2, 1)");
    for sql in [
        "ALTER TYPE status ADD VALUE 'archived'",
        "UPDATE items SET status = 'archived' WHERE id = 1",
        "ALTER TYPE status ADD VALUE 'draft' BEFORE 'open'",
        "INSERT INTO items (id, team_id, status, amount) VALUES (4, 1, 'draft', 4)",
        "ALTER TABLE items ALTER amount SET DEFAULT 7, ALTER title SET DEFAULT 'new'",
        "ALTER TABLE items ALTER amount DROP DEFAULT",
        "ALTER TABLE items ALTER title SET STATISTICS 500, ALTER title SET STORAGE MAIN, ALTER id SET (n_distinct = -1)",
        "ALTER TABLE items ALTER amount SET NOT NULL",
        "ALTER TABLE items ALTER amount DROP NOT NULL; UPDATE items SET amount = NULL WHERE id = 2",
        "ALTER TABLE items ALTER title TYPE varchar(40); UPDATE items SET title = repeat('t', 40)",
        "ALTER TABLE items ALTER title TYPE text; UPDATE items SET title = repeat('u', 50) WHERE id = 3",
        "ALTER TABLE items ALTER price TYPE numeric(12, 2); UPDATE items SET price = 123456789.25",
        "GRANT SELECT (title), UPDATE (amount) ON items TO auditor",
        "REVOKE ALL ON items FROM auditor; COMMENT ON COLUMN items.title IS 'shown'",
        "ALTER TABLE items ADD CHECK (id > 0), ADD FOREIGN KEY (team_id) REFERENCES notes, ADD UNIQUE (id, title)",
        "ALTER TABLE items ALTER id ADD GENERATED BY DEFAULT AS IDENTITY",
        "ALTER TABLE items RENAME unread TO ignored; ALTER TYPE status RENAME TO state",
        "ALTER TABLE items ADD added_at timestamptz DEFAULT clock_timestamp()",
        "ALTER TABLE items ALTER ignored TYPE bigint; UPDATE items SET amount = 9",
    ] {
        migration.script.check_followed(sql);
    }
    migration.check_results();
}

#[test]
fn follow_a_dropped_not_null_that_a_plan_relied_on() {
    let query_sql = "SELECT count(amount) AS amount_count, count(*) FILTER (WHERE id + 1 NOT IN (SELECT amount FROM items)) AS gap_count FROM items";
    let mut migration = Migration::start("ALTER TABLE items ALTER amount SET NOT NULL", query_sql, &[]);
    migration
        .script
        .check_followed("ALTER TABLE items ALTER amount DROP NOT NULL; UPDATE items SET amount = NULL WHERE id = 1");
    migration.check_results();
}

#[test]
fn follow_new_partitions_that_start_empty() {
    let schema_sql = "
        CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, amount integer) PARTITION BY RANGE (id);
        CREATE TABLE first PARTITION OF items FOR VALUES FROM (0) TO (100);";
    let mut script = Script::start(schema_sql, TOTAL_QUERY, &[]);
    for sql in [
        "CREATE TABLE second PARTITION OF items FOR VALUES FROM (100) TO (200)",
        "INSERT INTO items VALUES (1, 1, 1), (101, 2, 2)",
        "CREATE TABLE third PARTITION OF items FOR VALUES FROM (200) TO (300); INSERT INTO items VALUES (201, 1, 3)",
        "CREATE TABLE fourth (amount integer, team_id bigint, id bigint NOT NULL)",
        "ALTER TABLE items ATTACH PARTITION fourth FOR VALUES FROM (300) TO (400); UPDATE items SET id = 301 WHERE id = 1",
        "CREATE TABLE nested PARTITION OF items DEFAULT PARTITION BY HASH (id);
            CREATE TABLE leaf PARTITION OF nested FOR VALUES WITH (MODULUS 1, REMAINDER 0);
            INSERT INTO items VALUES (900, 1, 4); ALTER TABLE items ALTER amount SET DEFAULT 0",
    ] {
        script.check_followed(sql);
    }
    script.check_copied(&["CREATE TABLE filled AS SELECT 401::bigint AS id, 1::bigint AS team_id, 5 AS amount;
        ALTER TABLE filled ALTER id SET NOT NULL; ALTER TABLE items ATTACH PARTITION filled FOR VALUES FROM (400) TO (500)"]);
    script.check_followed("TRUNCATE items");
    script.check_results();
}

#[test]
fn copy_only_a_rewritten_table_while_transactions_are_open_elsewhere() {
    let mut migration = Migration::start("", QUERY, &[]);
    migration.script.database.execute("CREATE DATABASE second");
    let url = migration.script.database.server.get_url();
    let mut other_database =
        crate::database::try_connect(&format!("{}/second", url.rsplit_once('/').unwrap().0)).unwrap();
    other_database.batch_execute("BEGIN; CREATE TABLE scratch AS SELECT 1").unwrap();
    let _other_table = migration.open_transaction("INSERT INTO notes VALUES (2, 2, 0)");
    migration.script.check_copied(&["ALTER TABLE items ALTER amount TYPE bigint USING amount * 100"]);
    migration.script.check_followed("UPDATE items SET amount = amount + 1");

    let log = migration.script.cluster.read_file("up.log");
    assert!(log.contains(r#""table":"items","cause":"column \"amount\" has another type""#), "{log}");
    assert_eq!(migration.script.cluster.count_copies(), 2);
    let (_database, cluster) = migration.check_results();
    cluster.wait_until("the replaced rows are deleted", || count_tables_with_rows(&cluster.get_client_options()) == 2);
}

#[test]
fn delay_at_most_the_table_that_an_open_transaction_has_altered() {
    let mut migration = Migration::start("", QUERY, &[]);
    for (index, sql) in ["GRANT SELECT ON items TO PUBLIC", "ALTER TABLE items ADD extra integer"].iter().enumerate() {
        // The source sees that this session is idle, so even `items` advances.
        let mut transaction = migration.open_transaction(sql);
        migration.check_notes_are_live();
        let version = Version::new(1, query_flush_lsn(&mut migration.script.client));
        check_sync(&migration.script.cluster, version);

        transaction.batch_execute("SET track_activities = off").unwrap();
        migration.wait_for_log_count("an open transaction has altered it", index + 1);
        migration.check_notes_are_live();
        let lsn = migration.commit_open_transaction(transaction);
        migration.script.wait_until_settled(lsn);
        migration.script.check_followed("UPDATE items SET amount = amount + 1");
    }
    assert_eq!((migration.script.cluster.count_copies(), migration.script.recorder.get_reset_count()), (1, 0));
    migration.check_results();
}

#[test]
fn follow_a_change_while_a_table_with_a_generated_column_is_locked() {
    let setup_sql = "ALTER TABLE labels ADD doubled bigint GENERATED ALWAYS AS (id * 2) STORED";
    let mut migration = Migration::start(setup_sql, QUERY, &[]);
    let mut holder = migration.open_transaction("LOCK labels");
    let lsn = migration
        .script
        .commit_transaction("ALTER TABLE items ALTER amount SET DEFAULT 0; UPDATE items SET amount = 5");
    migration.check_notes_are_live();
    holder.batch_execute("COMMIT").unwrap();
    migration.script.wait_until_settled(lsn);
    assert_eq!(migration.script.cluster.count_copies(), 1);
    migration.check_results();
}

#[test]
fn deploy_a_new_column_and_a_new_table_without_a_restart_or_a_reset() {
    let mut migration = Migration::start("", QUERY, &[]);
    let added_sql = "SELECT i.id, i.unread FROM items i JOIN labels l ON l.id = i.id ORDER BY i.id";
    // The stream will never have this row, since its table is not yet published.
    let transaction = migration.open_transaction("INSERT INTO labels VALUES (2, 1)");
    let deploy = migration.spawn_deploy(added_sql);
    migration.wait_for_log_count(COPY_WAIT_MESSAGE, 1);
    migration.wait_for_log_count("\"copying a table\"", 1);
    migration.script.check_followed("UPDATE items SET amount = 0, unread = id");
    migration.check_notes_are_live();
    migration.commit_open_transaction(transaction);
    migration.check_deployed(deploy, added_sql);
    migration.script.check_followed("UPDATE items SET amount = 1, unread = 1");
    assert_eq!((migration.script.cluster.count_copies(), migration.script.recorder.get_reset_count()), (3, 0));

    let output = migration.spawn_deploy("SELECT missing FROM items").wait_with_output().unwrap();
    assert!(!output.status.success() && String::from_utf8(output.stderr).unwrap().contains("\"missing\""));
    migration.check_added_query(added_sql);

    // A restart with the unedited directory does not undo the deploy.
    let (database, mut cluster) = migration.check_results();
    cluster.restart(&join_queries(QUERY, None), || database.execute("UPDATE items SET unread = 2"));
    let expected_rows = query_rows(&mut database.server.connect(), added_sql);
    Recorder::start_for_query(&cluster, "added").wait_for_rows(&cluster, &expected_rows);
    assert_eq!(cluster.count_copies(), 3);
}

/// An unreadable number can equal a readable one, so a lookup could omit the row.
#[test]
fn refuse_a_deploy_that_looks_rows_up_by_a_stored_unreadable_value() {
    const SETUP_SQL: &str = "ALTER TABLE items ADD early numeric[] DEFAULT '{1}', ADD late numeric[] DEFAULT '{1}';
        UPDATE items SET early = '[0:0]={0}' WHERE id = 1";
    const READING_QUERY: &str = "SELECT early IS NULL AS a, late IS NULL AS b FROM items WHERE id = 2";
    let mut migration = Migration::start(SETUP_SQL, READING_QUERY, &[]);
    migration.script.check_followed("UPDATE items SET late = '[0:0]={0}' WHERE id = 3");
    let Migration { script, notes, .. } = &mut migration;
    let version = notes.get_version();
    send_signal(&script.cluster.wait_for_source("streaming"), Signal::KILL);
    script.cluster.wait_until("the source has restarted", || {
        script.cluster.read_file("up.log").matches("following the replication stream").count() > 1
            && script.cluster.find_status("").is_some_and(|status| status.version > version)
    });
    for column in ["early", "late"] {
        let output = migration.spawn_deploy(&format!("SELECT id FROM items WHERE {column} = '{{0}}'"));
        let message = String::from_utf8(output.wait_with_output().unwrap().stderr).unwrap();
        assert!(message.contains(&format!("cannot read a value of column \"{column}\"")), "{message}");
    }
    migration.script.commit_transaction("UPDATE items SET late = '{0}' WHERE id = 3");
    let added_sql = "SELECT id FROM items WHERE late = '{0}'";
    let deploy = migration.spawn_deploy(added_sql);
    migration.check_deployed(deploy, added_sql);
    migration.check_results();
}

#[test]
fn backfill_under_writes_that_omit_toast_values_and_change_keys() {
    let setup_sql = "INSERT INTO items (id, team_id, amount, body)
        SELECT id, id % 5, 0, repeat('b', CASE WHEN id % 100 = 0 THEN 3000 + id % 7 ELSE 3 END) FROM generate_series(100, 200000) id";
    let mut migration = Migration::start(setup_sql, "SELECT id FROM items WHERE id <= 3 ORDER BY id", &[]);
    let mut client = migration.script.database.server.connect();
    let mut deploy = migration.spawn_deploy(BODY_QUERY);
    let mut step = 0;
    while deploy.try_wait().unwrap().is_none() {
        step += 1;
        let id = 200_000 - step % 40 * 100;
        let sql = match step % 7 {
            0 => format!("DELETE FROM items WHERE id = {}", 200_001 - step),
            1 => format!("UPDATE items SET id = 400000 + {step} WHERE id = {}", 100_000 + step * 100),
            2 => format!("UPDATE items SET id = id + 400000, team_id = 9 WHERE id = 400000 + {step} - 1"),
            3 => format!("INSERT INTO items (id, amount, body) VALUES (1000000 + {step}, 1, repeat('c', 4000))"),
            _ => format!("UPDATE items SET amount = amount + 1, team_id = {step} WHERE id = {id}"),
        };
        client.batch_execute(&sql).unwrap();
    }
    migration.check_deployed(deploy, BODY_QUERY);
    assert_eq!((migration.script.cluster.count_copies(), migration.script.recorder.get_reset_count()), (2, 0));
    migration.check_results();
}

#[test]
fn finish_a_copy_after_a_failover_and_after_a_blocked_migration() {
    let setup_sql = "INSERT INTO items (id, team_id, amount) SELECT id, id, 1 FROM generate_series(100, 400000) id";
    let mut migration = Migration::start_cluster(setup_sql, TOTAL_QUERY, &["--log-servers=1", "--engines=1"]);
    let source = migration.script.cluster.wait_for_source("streaming");
    migration.script.commit_transaction("ALTER TABLE items ALTER amount TYPE integer USING amount * 2");
    migration.wait_for_log_count("\"copying a table\"", 1);
    send_signal(&source, Signal::KILL);
    migration.check_notes_are_live();
    migration.wait_for_log_count("\"copying a table\"", 2);
    let lsn = migration.script.commit_transaction("ALTER TABLE items ALTER amount TYPE integer USING amount + 1");
    migration.script.wait_until_settled(lsn);
    let (_database, cluster) = migration.check_results();
    cluster
        .wait_until("the unfinished copies are deleted", || count_tables_with_rows(&cluster.get_client_options()) == 2);
}

#[test]
fn apply_large_transactions_and_truncations_whole_without_a_copy() {
    let mut migration = Migration::start("", TOTAL_QUERY, SMALL_TRANSACTIONS);
    for sql in [
        "INSERT INTO items (id, team_id, amount) SELECT id, id, 1 FROM generate_series(100, 200000) id",
        "UPDATE items SET amount = 2, team_id = team_id + 1",
        "DELETE FROM items WHERE id % 2 = 0; UPDATE items SET id = -id WHERE id % 3 = 0",
        "UPDATE items SET amount = 3 WHERE id = 1; TRUNCATE items; INSERT INTO items (id, team_id, amount) VALUES (1, 2, 4)",
    ] {
        migration.script.check_followed(sql);
        migration.check_notes_are_live();
    }
    migration.wait_for_log_count("a large transaction is being applied", 4);
    migration.check_results();
}

#[test]
fn write_nothing_for_a_large_update_of_unread_columns() {
    let setup_sql = "INSERT INTO items (id, team_id, amount) SELECT id, id, 1 FROM generate_series(100, 200000) id";
    let mut migration = Migration::start(setup_sql, TOTAL_QUERY, SMALL_TRANSACTIONS);
    migration.script.check_followed("UPDATE items SET unread = 1");
    migration.script.check_followed("ALTER TABLE items REPLICA IDENTITY FULL; UPDATE items SET unread = 2");
    let source = migration.script.cluster.wait_for_source("streaming");
    let url = format!("{}/metrics", source["http_url"].as_str().unwrap());
    assert!(crate::cluster::get_text(&url).contains("livejoin_postgres_changes_total 0\n"));
    assert!(!migration.script.cluster.read_file("up.log").contains("is staged"));
    migration.check_results();
}

#[test]
fn pass_an_open_large_transaction_and_undo_its_rollbacks() {
    let insert_sql =
        "INSERT INTO items (id, team_id, amount, body) SELECT id, id, 1, repeat('b', 500) FROM generate_series";
    let mut migration = Migration::start("", TOTAL_QUERY, &[]);
    let sql = format!(
        "{insert_sql}(100, 40000) id; SAVEPOINT s; UPDATE items SET amount = 5, body = body || 'c' WHERE id >= 100"
    );
    let mut transaction = migration.open_transaction(&sql);
    migration.script.check_followed("UPDATE items SET amount = 10 WHERE id = 1");
    transaction.batch_execute("ROLLBACK TO s").unwrap();
    let lsn = migration.commit_open_transaction(transaction);
    migration.script.wait_until_settled(lsn);
    migration.open_transaction(&format!("{insert_sql}(100000, 150000) id; ROLLBACK"));
    // A new session does not get this commit again, since none of its changes remain.
    migration.script.check_followed(&format!("SAVEPOINT s; {insert_sql}(100000, 150000) id; ROLLBACK TO s"));
    migration.script.client.batch_execute("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots").unwrap();
    migration.script.check_followed("UPDATE items SET amount = 11 WHERE id = 1");
    let streamed_count_sql = "SELECT stream_txns FROM pg_stat_replication_slots";
    assert!(query_integer(&mut migration.script.client, streamed_count_sql) >= 2);
    migration.check_results();
}

#[test]
fn pass_a_staged_transaction_and_forget_it_after_a_rollback() {
    let mut migration = Migration::start("", TOTAL_QUERY, SMALL_TRANSACTIONS);
    let sql = "INSERT INTO items (id, team_id, amount) SELECT id, id, 1 FROM generate_series(100, 300000) id";
    let mut transaction = migration.open_transaction(sql);
    migration.check_notes_are_live();
    migration.wait_for_log_count("is staged", 1);
    migration.script.check_followed("UPDATE items SET amount = 10 WHERE id = 1");
    transaction.batch_execute("ROLLBACK").unwrap();
    migration.script.check_followed("UPDATE items SET amount = 11 WHERE id = 1");
    migration.check_results();
}

#[test]
fn undo_a_staged_savepoint_and_delay_only_the_changed_partition() {
    let mut migration = Migration::start("", TOTAL_QUERY, SMALL_TRANSACTIONS);
    migration.script.check_followed(
        "INSERT INTO items (id, team_id, amount) SELECT id, 2, 1 FROM generate_series(100, 5000) id;
        SAVEPOINT kept; UPDATE items SET amount = 2 WHERE id > 4000;
        SAVEPOINT undone; DELETE FROM items WHERE id > 4500;
        INSERT INTO items (id, team_id, amount) SELECT id, 2, 3 FROM generate_series(4600, 150000) id;
        ROLLBACK TO undone; UPDATE items SET amount = amount + 4 WHERE id > 4900",
    );
    migration.wait_for_log_count("\"waiting_stream_count\":1,", 1);
    migration.check_results();
}

#[test]
fn fail_only_the_query_that_no_longer_compiles_and_wait_for_a_table_that_cannot_be_replicated() {
    let mut migration = Migration::start("", QUERY, &[]);
    migration.script.recorder.expect_refusal();
    migration.script.database.execute("ALTER TABLE items RENAME amount TO quantity");
    let Script { cluster, recorder, .. } = &migration.script;
    assert!(cluster.wait_for("the query fails", || recorder.get_refusal()).contains("\"amount\""));
    migration.check_notes_are_live();
    migration.script.check_copied(&["ALTER TABLE items RENAME quantity TO amount; UPDATE items SET amount = 0"]);

    let lsn = migration.script.commit_transaction(
        "ALTER TABLE items REPLICA IDENTITY NOTHING; INSERT INTO items (id, team_id) VALUES (9, 1)",
    );
    migration.script.cluster.wait_for_log_message("REPLICA IDENTITY DEFAULT");
    migration.check_notes_are_live();
    assert!(query_result_version(&migration.script.cluster).is_none_or(|version| version.position < lsn));
    migration.script.check_copied(&["ALTER TABLE items REPLICA IDENTITY DEFAULT"]);
    migration.check_results();
}

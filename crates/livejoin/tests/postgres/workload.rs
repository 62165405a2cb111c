//! Concurrent writers, and the expected result at every LSN.
//!
//! Triggers record each row image with its transaction id, and the WAL gives that transaction's end LSN. Neither
//! involves logical decoding.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use livejoin_test_postgres::postgres::Client;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::database::{read_commit_lsns, try_connect};
use crate::recorder::Rows;

pub const SCHEMA_SQL: &str = "
    CREATE TABLE users (id bigint PRIMARY KEY, team_id bigint NOT NULL, score bigint NOT NULL);
    CREATE TABLE issues (id bigint PRIMARY KEY, team_id bigint NOT NULL, score bigint NOT NULL);
    CREATE TABLE archive (id bigint PRIMARY KEY);
    CREATE TABLE audit (sequence bigserial, xid bigint, is_user boolean, id bigint, team_id bigint, score bigint);
    CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO audit (xid, is_user, id, team_id, score)
        VALUES (txid_current(), TG_TABLE_NAME = 'users', coalesce(NEW.id, OLD.id), NEW.team_id, NEW.score);
        RETURN NULL;
    END $$;
    CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON users FOR EACH ROW EXECUTE FUNCTION audit_row();
    CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON issues FOR EACH ROW EXECUTE FUNCTION audit_row();
    INSERT INTO users SELECT id, 1, 0 FROM generate_series(0, 3) id;
    INSERT INTO issues SELECT id, 1, 0 FROM generate_series(0, 15) id;";

/// `archive` never changes, so a part of a snapshot would show in its count.
pub const QUERY_SQL: &str = "
    SELECT i.id, i.score, u.score AS user_score, (SELECT count(*) FROM archive) AS archived_count
    FROM issues i JOIN users u ON u.team_id = i.team_id AND u.id = i.id % 4
    WHERE i.team_id = 1 ORDER BY i.id";

const WRITER_COUNT: u64 = 4;
const WRITER_DURATION_MAX: Duration = Duration::from_secs(300);
const WRITE_INTERVAL: Duration = Duration::from_millis(5);

pub struct Writers {
    is_stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Writers {
    /// The writers reconnect after any error.
    pub fn start(url: &str) -> Self {
        let is_stopped = Arc::new(AtomicBool::new(false));
        let spawn_writer = |seed| {
            let (url, is_stopped) = (url.to_owned(), is_stopped.clone());
            std::thread::spawn(move || {
                let (mut random, mut client) = (StdRng::seed_from_u64(seed), None);
                let deadline = Instant::now() + WRITER_DURATION_MAX;
                while !is_stopped.load(Ordering::Relaxed) && Instant::now() < deadline {
                    client = client.or_else(|| try_connect(&url));
                    client.take_if(|client| client.batch_execute(&create_transaction(&mut random)).is_err());
                    std::thread::sleep(WRITE_INTERVAL);
                }
            })
        };
        Self { threads: (0..WRITER_COUNT).map(spawn_writer).collect(), is_stopped }
    }
}

impl Drop for Writers {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

/// Changes both sides of the join. The pause makes the commit order differ from the order of the changes.
fn create_transaction(random: &mut StdRng) -> String {
    let (issue_id, user_id) = (random.random_range(0..16), random.random_range(0..4));
    let (team_id, score) = (random.random_range(1..5) / 4 + 1, random.random_range(0..1_000_000));
    let issue_sql = match random.random_range(0..8) {
        0 => format!("DELETE FROM issues WHERE id = {issue_id}"),
        _ => format!(
            "INSERT INTO issues VALUES ({issue_id}, {team_id}, {score})
             ON CONFLICT (id) DO UPDATE SET team_id = {team_id}, score = {score}"
        ),
    };
    let (pause_s, end) =
        (random.random_range(0.0..0.003), if random.random_ratio(1, 10) { "ROLLBACK" } else { "COMMIT" });
    format!(
        "BEGIN; {issue_sql}; SELECT pg_sleep({pause_s}); UPDATE users SET score = score + 1 WHERE id = {user_id}; {end}"
    )
}

/// The result of `QUERY_SQL` after each commit of one server, by end LSN.
pub struct History(BTreeMap<u64, Rows>);

impl History {
    /// Commits up to `start_lsn` count as LSN 0.
    pub fn read(client: &mut Client, start_lsn: u64) -> Self {
        let commit_lsns = read_commit_lsns(client, start_lsn);
        let archived_count: i64 = client.query_one("SELECT count(*) FROM archive", &[]).unwrap().get(0);
        let mut images =
            client.query("SELECT xid, is_user, id, team_id, score FROM audit ORDER BY sequence", &[]).unwrap();
        let get_lsn = |xid: i64| commit_lsns.get(&(xid as u32)).copied().unwrap_or(0);
        images.sort_by_key(|image| get_lsn(image.get(0)));
        let (mut users, mut issues, mut results) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for image in images {
            let table = if image.get(1) { &mut users } else { &mut issues };
            match image.get(3) {
                Some(1_i64) => table.insert(image.get::<_, i64>(2), image.get::<_, i64>(4)),
                _ => table.remove(&image.get(2)),
            };
            let join_user = |(id, score): (&i64, &i64)| Some([*id, *score, *users.get(&(id % 4))?, archived_count]);
            let rows = issues.iter().filter_map(join_user).map(|row| row.map(|value| value.to_string()).to_vec());
            results.insert(get_lsn(image.get(0)), rows.collect());
        }
        Self(results)
    }

    pub fn get_rows(&self, lsn: u64) -> Rows {
        self.0.range(..=lsn).next_back().unwrap().1.clone()
    }
}

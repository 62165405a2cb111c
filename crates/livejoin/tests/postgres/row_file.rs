//! The source's rows on a real disk, with a cache that holds few of them.

use std::fs;
use std::path::Path;

use crate::script::Script;

const SCHEMA_SQL: &str = "
    CREATE TABLE issues (id bigint PRIMARY KEY, team_id bigint);
    CREATE TABLE comments (id bigint PRIMARY KEY, issue_id bigint, score bigint, body text);
    ALTER TABLE comments ALTER body SET STORAGE EXTERNAL;
    INSERT INTO issues SELECT id, id % 7 FROM generate_series(1, 200) id;
    INSERT INTO comments SELECT id, id % 200 + 1, 0, repeat(md5(id::text), CASE WHEN id % 100 = 0 THEN 200 ELSE 1 END)
        FROM generate_series(1, 20000) id";
const QUERY: &str = "SELECT count(*) AS comment_count, sum(c.id * c.score) AS score, sum(length(c.body)) AS body_length
    FROM issues i JOIN comments c ON c.issue_id = i.id WHERE i.team_id = 1";

#[test]
fn follow_changes_of_rows_on_disk_and_restart_after_corruption() {
    let mut script = Script::start(SCHEMA_SQL, QUERY, &["--primary-arg=--cache-bytes=64KiB"]);
    script.check_followed("UPDATE comments SET score = 1 WHERE id % 10 = 0");
    script.check_followed("UPDATE issues SET team_id = 1 WHERE team_id = 2");
    script.check_followed("DELETE FROM comments WHERE id % 3 = 0; UPDATE comments SET issue_id = 1 WHERE id % 50 = 0");

    let source = script.cluster.wait_for_source("streaming");
    let path = Path::new(source["data_dir"].as_str().unwrap()).join("source-rows/blocks-1");
    let byte_count = fs::metadata(&path).unwrap().len();
    assert!(byte_count > 20_000 * 32, "{byte_count}");
    fs::write(&path, vec![1; byte_count as usize]).unwrap();
    let lsn = script.commit_transaction("UPDATE comments SET score = score + 1");
    script.cluster.wait_for_log_message("a restart loads the rows again");
    script.wait_until_settled(lsn);
    assert_eq!((script.cluster.count_copies(), script.recorder.get_reset_count()), (1, 0));
    script.check_results();
}

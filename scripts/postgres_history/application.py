"""The schema, the queries and the transactions of the recorded workload."""

import random

TEAM_COUNT = 40
USER_COUNT = 30
LABEL_COUNT = 20
ISSUE_COUNT = 4000
COMMENT_COUNT = 120_000
# Beside those, the first few issues have many comments, so that a large transaction can change few partitions.
BUSY_ISSUE_COUNT = 12
BUSY_COMMENT_IDS = range(1_000_000, 1_060_000)
DOCUMENT_COUNT = 300

SCHEMA = """
CREATE ROLE subscriber;
CREATE TABLE teams (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE members (user_id int, team_id int, PRIMARY KEY (user_id, team_id));
CREATE TABLE issues (id int PRIMARY KEY, team_id int NOT NULL, assignee_id int, priority int NOT NULL, unread int,
  note int);
CREATE TABLE labels (issue_id int, label_id int, PRIMARY KEY (issue_id, label_id));
CREATE TABLE comments (id int PRIMARY KEY, issue_id int NOT NULL, amount int NOT NULL, body text NOT NULL, note int);
CREATE TABLE documents (id bytea PRIMARY KEY, team_id int NOT NULL, level int NOT NULL, content bytea);
-- No query reads this table. It tells the model about DDL, which logical decoding omits.
CREATE TABLE migrations (id serial PRIMARY KEY, kind text NOT NULL, argument int NOT NULL);
CREATE INDEX ON comments (issue_id);
GRANT SELECT ON ALL TABLES IN SCHEMA public TO subscriber;
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY member ON documents USING (team_id IN (
  SELECT team_id FROM members WHERE user_id = (current_setting('request.jwt.claims')::jsonb ->> 'sub')::int));
CREATE POLICY clearance ON documents AS RESTRICTIVE USING (level <> 0);
"""

BUSY_COMMENTS = f"""INSERT INTO comments SELECT n, n % {BUSY_ISSUE_COUNT}, 1, repeat('x', 250)
  FROM generate_series({BUSY_COMMENT_IDS[0]}, {BUSY_COMMENT_IDS[-1]}) n"""

INITIAL_ROWS = f"""
{BUSY_COMMENTS};
INSERT INTO teams SELECT n, 'team ' || n FROM generate_series(0, {TEAM_COUNT - 1}) n;
INSERT INTO members SELECT n / 3, n * 7 % {TEAM_COUNT} FROM generate_series(0, {USER_COUNT * 3 - 1}) n;
INSERT INTO issues SELECT n, n % {TEAM_COUNT}, n * 7 % 301, n * 13 % 50 FROM generate_series(0, {ISSUE_COUNT - 1}) n;
INSERT INTO labels SELECT id, id * 3 % {LABEL_COUNT} FROM issues WHERE id < 400;
INSERT INTO comments SELECT n, n % {ISSUE_COUNT}, n % 9, repeat(md5(n::text), 4)
  FROM generate_series(0, {COMMENT_COUNT - 1}) n;
INSERT INTO documents SELECT int4send(n), n % {TEAM_COUNT}, n % 4, sha256(int4send(n))
  FROM generate_series(0, {DOCUMENT_COUNT - 1}) n;
ANALYZE;
"""

CONFIGURATION = '[row_level_security]\nrole = "subscriber"\n'

COMMENT_TOTALS = "count(c.id)::int AS comment_count, coalesce(sum(c.amount), 0)::int AS amount"
QUERIES = {
    "is_member": "SELECT 1 FROM members WHERE user_id = :jwt_user AND team_id = :team_id",
    "board": f"""SELECT i.id, t.name, i.priority, {COMMENT_TOTALS} FROM issues i JOIN teams t ON t.id = i.team_id
        LEFT JOIN comments c ON c.issue_id = i.id WHERE i.team_id = :team_id
        GROUP BY i.id, t.name ORDER BY i.priority DESC, i.id LIMIT 20""",
    "totals": f"""SELECT {COMMENT_TOTALS}, coalesce(sum(length(c.body)), 0)::int AS body_length
        FROM issues i JOIN comments c ON c.issue_id = i.id WHERE i.team_id = :team_id""",
    "assigned": f"""SELECT i.id, i.team_id, {COMMENT_TOTALS} FROM issues i LEFT JOIN comments c ON c.issue_id = i.id
        WHERE i.assignee_id = :jwt_user GROUP BY i.id ORDER BY i.id""",
    "labelled": f"""SELECT {COMMENT_TOTALS} FROM labels l JOIN issues i ON i.id = l.issue_id
        JOIN comments c ON c.issue_id = i.id WHERE l.label_id = :label_id""",
    "guarded": "-- allow: is_member\nSELECT count(*)::int AS issue_count FROM issues WHERE team_id = :team_id",
    "filtered": """-- filter: priority = i.priority
-- filter: assignee = i.assignee_id
-- filter: label = EXISTS (SELECT 1 FROM labels l WHERE l.issue_id = i.id AND l.label_id = :value)
-- order: priority = i.priority
-- order: assignee = i.assignee_id
SELECT i.id, i.priority, i.assignee_id FROM issues i WHERE i.team_id = :team_id AND :filter
        ORDER BY :order, i.id LIMIT 8""",
    "documents": "SELECT id, team_id, level, content FROM documents ORDER BY id DESC",
    "documents_after": "SELECT id, content FROM documents WHERE id > :after ORDER BY id LIMIT 3",
}
# A deploy adds one of these in place of the previous one. Most read a further column, for which a table is copied.
ADDED_QUERIES = [
    "SELECT count(*) FROM teams",
    "SELECT id, note FROM issues WHERE team_id = :team_id",
    "SELECT id, note FROM comments WHERE issue_id = :issue_id",
]


def format_queries(queries: dict[str, str]) -> str:
    return "".join(f"-- name: {name}\n{text};\n" for name, text in queries.items())


def choose_skewed(generator: random.Random, count: int) -> int:
    return int(count * generator.random() ** 3)


def create_small_statement(generator: random.Random) -> str:
    number = generator.randrange
    issue_id, team_id, user_id = choose_skewed(generator, ISSUE_COUNT), number(TEAM_COUNT), number(USER_COUNT)
    comment_id, document_id = issue_id + ISSUE_COUNT * number(30), f"int4send({number(DOCUMENT_COUNT)})"
    comment_id = generator.choice([comment_id, comment_id, generator.choice(BUSY_COMMENT_IDS)])
    random_text = f"(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, {generator.choice([1, 200])}))"
    weights = {
        f"UPDATE comments SET amount = amount + 1 WHERE id = {comment_id}": 10,
        f"UPDATE comments SET issue_id = {choose_skewed(generator, ISSUE_COUNT)} WHERE id = {comment_id}": 3,
        f"UPDATE comments SET body = {random_text} WHERE id = {comment_id}": 3,
        f"UPDATE comments SET id = -1 - id WHERE id IN ({comment_id}, {-1 - comment_id})": 2,
        f"DELETE FROM comments WHERE id = {comment_id}": 2,
        f"INSERT INTO comments VALUES ({comment_id}, {issue_id}, 5, 'new') ON CONFLICT DO NOTHING": 3,
        f"UPDATE issues SET team_id = {team_id} WHERE id = {issue_id}": 3,
        f"UPDATE issues SET assignee_id = {generator.choice([user_id, 99, 'NULL'])} WHERE id = {issue_id}": 3,
        f"UPDATE issues SET priority = {number(55)} WHERE id = {issue_id}": 5,
        f"DELETE FROM issues WHERE id = {issue_id}": 0.5,
        f"INSERT INTO issues VALUES ({issue_id}, {team_id}, {user_id}, 50) ON CONFLICT DO NOTHING": 2,
        f"INSERT INTO labels VALUES ({issue_id}, {number(LABEL_COUNT)}) ON CONFLICT DO NOTHING": 2,
        f"DELETE FROM labels WHERE issue_id = {issue_id}": 1,
        f"INSERT INTO members VALUES ({user_id}, {team_id % 8}) ON CONFLICT DO NOTHING": 0.5,
        f"DELETE FROM members WHERE user_id = {user_id} AND team_id = {team_id % 8}": 0.5,
        f"UPDATE documents SET team_id = {team_id}, level = {number(4)} WHERE id = {document_id}": 2,
        f"UPDATE documents SET content = decode({random_text}, 'hex') WHERE id = {document_id}": 0.5,
        f"UPDATE documents SET content = {generator.choice(['NULL', repr(''), 'int4send(92)'])}"
        f" WHERE id = {document_id}": 1,
    }
    return generator.choices(list(weights), list(weights.values()))[0]


def create_large_transaction(generator: random.Random, name_prefix: str) -> tuple[str, str]:
    """Returns a name and the statements of a transaction that changes thousands of rows."""
    number = generator.randrange
    half = f"abs(id) % 2 = {number(2)} AND abs(id) < {BUSY_COMMENT_IDS[0]}"
    update = f"UPDATE comments SET amount = (amount + 1) % 100 WHERE {half}"
    move = f"UPDATE comments SET issue_id = (issue_id + {1 + number(99)}) % {ISSUE_COUNT} WHERE {half}"
    small = create_small_statement(generator)
    busy = f"id >= {BUSY_COMMENT_IDS[0]} AND issue_id <= {generator.choice([1, 3, BUSY_ISSUE_COUNT])}"
    transactions = {
        "update": update,
        "move": move,
        "open": f"{update}; SELECT pg_sleep(3); {small}",
        "rollback": f"{move}; SELECT pg_sleep(1); ROLLBACK; BEGIN",
        "savepoint": f"{small}; SAVEPOINT s; {move}; SELECT pg_sleep(1); ROLLBACK TO s; SELECT pg_sleep(1); {small}",
        "nested_savepoints": f"SAVEPOINT a; {update}; SAVEPOINT b; {move}; RELEASE b; SAVEPOINT c;"
        f" DELETE FROM comments WHERE {half}; ROLLBACK TO {generator.choice('acc')}; {small}",
        "move_parents": f"{update}; UPDATE issues SET team_id = (team_id + 1) % {TEAM_COUNT} WHERE {half}",
        "parents": f"UPDATE issues SET team_id = (team_id + 1) % {TEAM_COUNT}, assignee_id = id % 90 WHERE {half}",
        "parents_and_labels": f"DELETE FROM labels WHERE issue_id % 2 = 0; {move};"
        f" INSERT INTO labels SELECT id, {number(LABEL_COUNT)} FROM issues WHERE id % 2 = 0 AND id > 20",
        "change_keys": f"UPDATE comments SET id = -1 - id WHERE {half} AND id > 0"
        " AND NOT EXISTS (SELECT FROM comments c WHERE c.id = -1 - comments.id)",
        "busy_update": f"UPDATE comments SET amount = (amount + 1) % 100 WHERE {busy}; SELECT pg_sleep({number(3)})",
        "busy_bodies": f"UPDATE comments SET body = repeat('y', {number(300)}) WHERE {busy}",
        "busy_move": f"UPDATE comments SET issue_id = (issue_id + 1) % {BUSY_ISSUE_COUNT} WHERE {busy};"
        f" SELECT pg_sleep({number(3)}); {small}",
        "busy_savepoint": f"UPDATE comments SET amount = amount + 1 WHERE {busy}; SAVEPOINT s;"
        f" DELETE FROM comments WHERE {busy}; {small}; ROLLBACK TO s",
        "busy_replace": f"DELETE FROM comments WHERE id >= {BUSY_COMMENT_IDS[0]}; {BUSY_COMMENTS}",
        "truncate": "CREATE TEMPORARY TABLE copied ON COMMIT DROP AS SELECT * FROM comments WHERE id <> 7;"
        " TRUNCATE comments; INSERT INTO comments SELECT * FROM copied",
    }
    return generator.choice([item for item in transactions.items() if item[0].startswith(name_prefix)])


def create_migration(generator: random.Random) -> tuple[str, str]:
    """Returns a name and the statements of a transaction with DDL."""
    level, small = generator.randrange(4), create_small_statement(generator)
    record = "INSERT INTO migrations (kind, argument) VALUES"
    migrations = {
        "policy": f"ALTER POLICY clearance ON documents USING (level <> {level}); {record} ('policy', {level})",
        "rewrite": f"ALTER TABLE issues ALTER priority TYPE int USING (priority + 1) % 55; {record} ('rewrite', 0)",
        "unread_column": f"ALTER TABLE issues DROP unread; ALTER TABLE issues ADD unread int; {small}",
    }
    return generator.choice(list(migrations.items()))

-- Takes the variables row_count and team_count. Each team's list 0 has ten rows of each table.
CREATE TYPE status AS ENUM ('open', 'done');
CREATE TABLE issues (
    id bigint, team_id bigint NOT NULL, list_id bigint NOT NULL, status status, title varchar(40), points integer,
    priority integer, unread integer, touched_ms bigint);
CREATE TABLE comments (id bigint, team_id bigint NOT NULL, list_id bigint NOT NULL, body text, touched_ms bigint);
CREATE TABLE events (id bigint, team_id bigint NOT NULL, list_id bigint NOT NULL, touched_ms bigint) PARTITION BY RANGE (id);
CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (1000000000);

INSERT INTO issues
SELECT id, id % :team_count, id / :team_count / 10, 'open', 'issue ' || id, id % 13, id % 5, 0, 0
FROM generate_series(0, :row_count / 10 * 6 - 1) id;
INSERT INTO comments
SELECT id, id % :team_count, id / :team_count / 10, md5(id::text), 0 FROM generate_series(0, :row_count / 10 * 3 - 1) id;
INSERT INTO events SELECT id, id % :team_count, id / :team_count / 10, 0 FROM generate_series(0, :row_count / 10 - 1) id;

ALTER TABLE issues ADD PRIMARY KEY (id);
ALTER TABLE comments ADD PRIMARY KEY (id);
ALTER TABLE events ADD PRIMARY KEY (id);
CREATE ROLE auditor;
CREATE DATABASE other;
VACUUM ANALYZE;

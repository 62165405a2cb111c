CREATE TABLE accounts (id bigint PRIMARY KEY, team_id bigint NOT NULL, name text NOT NULL, balance integer NOT NULL);
CREATE TABLE tasks (id bigint PRIMARY KEY, team_id bigint NOT NULL, account_id bigint, state text NOT NULL, priority integer NOT NULL);
CREATE TABLE notes (id bigint PRIMARY KEY, team_id bigint NOT NULL, task_id bigint NOT NULL, label_id bigint NOT NULL, body text NOT NULL);
CREATE TABLE members (id bigint PRIMARY KEY, team_id bigint NOT NULL, user_id bigint NOT NULL);
-- Unpartitioned, and idle for most of a run.
CREATE TABLE labels (id bigint PRIMARY KEY, name text NOT NULL);
-- Each transaction inserts one row, so a lost or unacknowledged commit stays visible until the end of the run.
CREATE TABLE receipts (id bigint PRIMARY KEY, team_id bigint NOT NULL);

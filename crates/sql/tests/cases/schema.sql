CREATE TYPE status AS ENUM ('open', 'done');
CREATE TABLE teams (id bigint PRIMARY KEY, name text NOT NULL);
CREATE TABLE users (id bigint PRIMARY KEY, team_id bigint NOT NULL, name varchar(80) NOT NULL, email text);
CREATE TABLE issues (
    id bigint PRIMARY KEY, team_id bigint NOT NULL, project_id integer NOT NULL, creator_id bigint NOT NULL,
    assignee_id bigint, title text NOT NULL, status status NOT NULL, points integer, tags text[], fields jsonb,
    due_at timestamptz
);
CREATE TABLE comments (
    id bigint PRIMARY KEY, team_id bigint NOT NULL, issue_id bigint NOT NULL, author_id bigint NOT NULL, body text
);
CREATE TABLE members (team_id bigint, project_id bigint, user_id bigint, PRIMARY KEY (project_id, user_id));
CREATE TABLE "Audit Log" ("Id" uuid PRIMARY KEY, "order" json);
CREATE TABLE attachments (id uuid PRIMARY KEY, comment_id bigint, name text);
CREATE TABLE grants (project_id bigint, user_id bigint, role text, PRIMARY KEY (role, project_id, user_id));

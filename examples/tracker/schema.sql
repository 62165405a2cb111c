-- An issue tracker with project membership, sub-issues, labels, comments and reactions.

CREATE TYPE issue_status AS ENUM ('backlog', 'todo', 'in_progress', 'done', 'canceled');

CREATE TABLE users (
    id bigint PRIMARY KEY,
    workspace_id bigint NOT NULL,
    name text NOT NULL,
    avatar_url text
);

CREATE TABLE projects (
    id bigint PRIMARY KEY,
    workspace_id bigint NOT NULL,
    name text NOT NULL
);

CREATE TABLE project_members (
    workspace_id bigint NOT NULL,
    project_id bigint REFERENCES projects,
    user_id bigint REFERENCES users,
    PRIMARY KEY (project_id, user_id)
);

CREATE TABLE issues (
    id bigint PRIMARY KEY,
    workspace_id bigint NOT NULL,
    project_id bigint NOT NULL REFERENCES projects,
    creator_id bigint NOT NULL REFERENCES users,
    assignee_id bigint REFERENCES users,
    title text NOT NULL,
    description text NOT NULL DEFAULT '',
    status issue_status NOT NULL DEFAULT 'backlog',
    points integer,
    rank text NOT NULL,
    modified_at timestamptz NOT NULL,
    parent_id bigint REFERENCES issues
);

CREATE TABLE labels (
    id bigint PRIMARY KEY,
    workspace_id bigint NOT NULL,
    name text NOT NULL
);

CREATE TABLE issue_labels (
    workspace_id bigint NOT NULL,
    issue_id bigint REFERENCES issues,
    label_id bigint REFERENCES labels,
    PRIMARY KEY (issue_id, label_id)
);

CREATE TABLE issue_views (
    workspace_id bigint NOT NULL,
    issue_id bigint REFERENCES issues,
    user_id bigint REFERENCES users,
    viewed_at timestamptz NOT NULL,
    PRIMARY KEY (issue_id, user_id)
);

CREATE TABLE comments (
    id bigint PRIMARY KEY,
    workspace_id bigint NOT NULL,
    issue_id bigint NOT NULL REFERENCES issues,
    author_id bigint NOT NULL REFERENCES users,
    body text NOT NULL,
    created_at timestamptz NOT NULL
);

CREATE TABLE reactions (
    workspace_id bigint NOT NULL,
    comment_id bigint REFERENCES comments,
    user_id bigint REFERENCES users,
    emoji text,
    PRIMARY KEY (comment_id, user_id, emoji)
);

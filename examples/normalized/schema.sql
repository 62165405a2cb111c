CREATE TABLE users (
    id bigint PRIMARY KEY,
    display_name text NOT NULL,
    avatar_url text
);

CREATE TABLE memberships (
    team_id bigint NOT NULL,
    user_id bigint NOT NULL,
    PRIMARY KEY (team_id, user_id)
);

CREATE TABLE projects (
    id bigint PRIMARY KEY,
    team_id bigint NOT NULL,
    name text NOT NULL
);

CREATE TABLE issues (
    id bigint PRIMARY KEY,
    project_id bigint NOT NULL,
    assignee_id bigint,
    title text NOT NULL,
    description text,
    status text NOT NULL,
    priority integer NOT NULL
);

CREATE TABLE comments (
    id bigint PRIMARY KEY,
    issue_id bigint NOT NULL,
    author_id bigint NOT NULL,
    body text NOT NULL
);

CREATE TABLE labels (
    id bigint PRIMARY KEY,
    name text NOT NULL
);

CREATE TABLE issue_labels (
    issue_id bigint NOT NULL,
    label_id bigint NOT NULL,
    PRIMARY KEY (issue_id, label_id)
);

CREATE TABLE watchers (
    issue_id bigint NOT NULL,
    user_id bigint NOT NULL,
    PRIMARY KEY (issue_id, user_id)
);

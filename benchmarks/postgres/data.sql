-- Follows the schema of examples/boards. Each team has one project with 50 open issues of two comments each.
INSERT INTO users SELECT id, id / 10, 'user ' || id, 'https://example.com/' || id FROM generate_series(0, 1999) id;
INSERT INTO issues SELECT id, id / 50, 1, id / 5, 'initial', repeat('description ', 10), 'open', id % 5
    FROM generate_series(0, 9999) id;
CREATE SEQUENCE comment_ids CACHE 100;
INSERT INTO comments SELECT nextval('comment_ids'), id / 100, id / 2, id / 10, 'comment' FROM generate_series(0, 19999) id;

-- Zero copies these indexes to its replica. livejoin ignores them.
CREATE INDEX ON issues (team_id, project_id, priority, id);
CREATE INDEX ON comments (issue_id, id);
CREATE PUBLICATION benchmark FOR TABLE users, issues, comments;
ANALYZE;

-- The page's queries in addition to those of examples/boards.

-- name: issue
SELECT id, title, description, status, priority, assignee_id
FROM issues
WHERE team_id = :jwt_team_id AND id = :issue_id;

-- name: team_members
SELECT id, display_name, id = :jwt_sub AS is_viewer
FROM users
WHERE team_id = :jwt_team_id
ORDER BY display_name, id;

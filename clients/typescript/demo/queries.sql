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

-- name: issue_comments
SELECT c.id, c.body, u.display_name AS author_name
FROM comments c
LEFT JOIN users u ON u.team_id = c.team_id AND u.id = c.author_id
WHERE c.team_id = :jwt_team_id AND c.issue_id = :issue_id
ORDER BY c.id DESC
LIMIT :limit;

-- name: issue_list
-- filter: status = i.status
-- filter: assignee = i.assignee_id
-- filter: title = i.title
-- order: priority = i.priority
-- order: title = i.title
SELECT i.id, i.title, i.status, i.priority
FROM issues i
WHERE i.team_id = :jwt_team_id AND i.project_id = :project_id AND :filter
ORDER BY :order, i.id DESC
LIMIT :limit;

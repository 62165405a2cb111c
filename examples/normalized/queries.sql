-- name: can_read_project
SELECT 1 AS found
FROM projects p
JOIN memberships m ON m.team_id = p.team_id
WHERE p.id = :project_id AND m.user_id = :jwt_sub;

-- name: can_read_issue
SELECT 1 AS found
FROM issues i
JOIN projects p ON p.id = i.project_id
JOIN memberships m ON m.team_id = p.team_id
WHERE i.id = :issue_id AND m.user_id = :jwt_sub;

-- name: board
-- allow: can_read_project
SELECT i.id, i.title, i.status, i.priority,
       u.display_name AS assignee_name, u.avatar_url AS assignee_avatar_url,
       COUNT(c.id) AS comment_count,
       (SELECT string_agg(l.name, ',' ORDER BY l.id)
        FROM issue_labels il
        JOIN labels l ON l.id = il.label_id
        WHERE il.issue_id = i.id) AS label_names
FROM issues i
LEFT JOIN users u ON u.id = i.assignee_id
LEFT JOIN comments c ON c.issue_id = i.id
WHERE i.project_id = :project_id AND i.status <> 'done'
GROUP BY i.id, u.id
ORDER BY i.priority, i.id
LIMIT 500;

-- name: status_counts
-- allow: can_read_project
SELECT status, COUNT(*) AS issue_count
FROM issues
WHERE project_id = :project_id
GROUP BY status;

-- name: issue_detail
-- allow: can_read_issue
SELECT i.title, c.id AS comment_id, c.body, u.display_name AS author_name
FROM issues i
LEFT JOIN comments c ON c.issue_id = i.id
LEFT JOIN users u ON u.id = c.author_id
WHERE i.id = :issue_id
ORDER BY c.id DESC
LIMIT 50;

-- name: my_issues
SELECT id, project_id, title, status, priority
FROM issues
WHERE assignee_id = :jwt_sub AND status <> 'done'
ORDER BY priority, id
LIMIT 50;

-- name: inbox
SELECT c.id, i.title, c.body, u.display_name AS author_name
FROM issues i
JOIN comments c ON c.issue_id = i.id
JOIN users u ON u.id = c.author_id
WHERE i.assignee_id = :jwt_sub AND c.author_id <> :jwt_sub
ORDER BY c.id DESC
LIMIT 20;

-- name: watched_issues
SELECT i.id, i.title, i.status, COUNT(c.id) AS comment_count
FROM watchers w
JOIN issues i ON i.id = w.issue_id
LEFT JOIN comments c ON c.issue_id = i.id
WHERE w.user_id = :jwt_sub
GROUP BY i.id
ORDER BY i.id DESC
LIMIT 50;

-- name: newest_page
SELECT id, title, status, priority FROM issues
WHERE team_id = :jwt_team_id AND project_id = :project_id AND id < :id AND (:status IS NULL OR status = :status)
ORDER BY id DESC
LIMIT 50;

-- name: priority_page
SELECT id, title, status, priority FROM issues
WHERE team_id = :jwt_team_id AND project_id = :project_id AND (priority, id) > (:priority, :id)
  AND status <> 'done' AND (:assignee_id IS NULL OR assignee_id = :assignee_id)
ORDER BY priority, id
LIMIT 50;

-- name: status_page
SELECT id, title, status, priority FROM issues
WHERE team_id = :jwt_team_id AND project_id = :project_id AND (status, id) > (:status, :id) AND priority <= :priority_max
ORDER BY status, id
LIMIT 50;

-- name: search
SELECT id, title, status, priority FROM issues
WHERE team_id = :jwt_team_id AND project_id = :project_id AND title ILIKE '%' || :text || '%'
ORDER BY id DESC
LIMIT 50;

-- name: export
SELECT id, title, status, priority FROM issues
WHERE team_id = :jwt_team_id AND project_id = :project_id
ORDER BY id DESC;

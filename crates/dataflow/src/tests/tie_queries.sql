-- name: tied_rows
SELECT priority FROM issues WHERE team_id = :team ORDER BY priority;

-- name: tied_page
SELECT priority FROM issues WHERE team_id = :team ORDER BY priority LIMIT 3;

-- name: tied_join_page
SELECT c.body FROM issues i JOIN comments c ON c.issue_id = i.id WHERE i.team_id = :team ORDER BY c.body LIMIT 3;

-- name: tied_union_page
SELECT title FROM issues WHERE team_id = :team UNION ALL SELECT body FROM comments WHERE team_id = :team
ORDER BY title LIMIT 3;

-- name: tied_groups
SELECT count(*) AS issue_count FROM issues WHERE team_id = :team GROUP BY assignee_id ORDER BY issue_count LIMIT 2;

-- name: tied_first_rows
SELECT DISTINCT ON (status) status, priority FROM issues WHERE team_id = :team ORDER BY status, priority;

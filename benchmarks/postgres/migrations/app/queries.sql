-- The name of each query starts with the one table that it reads.

-- name: issues_list
SELECT id, status, title, points, touched_ms FROM issues WHERE team_id = :jwt_team_id AND list_id = 0;

-- name: issues_total
SELECT team_id AS id, count(*) AS issue_count, sum(points) AS point_count
FROM issues WHERE team_id = :jwt_team_id GROUP BY team_id;

-- name: comments_list
SELECT id, body, touched_ms FROM comments WHERE team_id = :jwt_team_id AND list_id = 0;

-- name: events_list
SELECT id, touched_ms FROM events WHERE team_id = :jwt_team_id AND list_id = 0;

-- The tests replace SECONDS by the current Unix time, so that it is comparable with the schema's integers.

-- name: entering
SELECT id FROM issues WHERE team_id = :team AND priority <= SECONDS;

-- name: expiring_with_parameter
SELECT id, title FROM issues WHERE team_id = :team AND priority > SECONDS - :low;

-- name: equal_and_unequal
SELECT id FROM issues WHERE priority = SECONDS OR (assignee_id <> SECONDS AND project_id = :project);

-- name: slow_bound
SELECT id FROM issues WHERE team_id = :team AND priority >= SECONDS / 600;

-- name: decreasing_and_periodic_bounds
SELECT id, priority < 3 - SECONDS AS is_early, priority >= SECONDS % 3 AS is_late FROM issues WHERE team_id = :team;

-- name: page_in_the_order_of_the_bound
SELECT id, priority FROM issues WHERE team_id = :team AND priority > SECONDS ORDER BY priority, id LIMIT :limit;

-- name: page_in_another_order
SELECT i.id, u.name FROM issues i LEFT JOIN users u ON u.id = i.assignee_id AND u.manager_id < SECONDS
WHERE i.team_id = :team AND NOT i.priority >= SECONDS ORDER BY i.id DESC LIMIT 2;

-- name: page_over_joined_keys
SELECT c.id FROM issues i JOIN comments c ON c.issue_id = i.id AND c.author_id > SECONDS
WHERE i.id = :issue ORDER BY c.id LIMIT 2;

-- name: filtered_counts
SELECT count(*) FILTER (WHERE priority < SECONDS) AS overdue_count, count(*) AS issue_count FROM issues WHERE team_id = :team;

-- name: groups
SELECT priority < SECONDS AS is_overdue, count(*) FROM issues GROUP BY 1 HAVING max(assignee_id) > SECONDS - 2;

-- name: correlated_subqueries
SELECT i.id, (SELECT min(c.author_id) FROM comments c WHERE c.issue_id = i.id AND c.author_id >= SECONDS) AS next_author
FROM issues i WHERE i.team_id = :team AND NOT EXISTS (SELECT FROM users u WHERE u.id = i.assignee_id AND i.priority = SECONDS);

-- name: lookup_key
SELECT i.id, l.name FROM issues i JOIN labels l ON l.id = CASE WHEN i.priority < SECONDS THEN 1 ELSE 2 END
WHERE i.team_id = :team;

-- name: without_tables
SELECT :low::integer < SECONDS AS is_past;

-- name: guarded_operand
SELECT id, CASE WHEN priority <> 0 THEN 3 / priority > SECONDS END AS is_later FROM issues WHERE team_id = :team;

-- name: failing_operand
SELECT id FROM issues WHERE id = :issue AND 3 / priority > SECONDS;

-- name: failing_bound
SELECT id FROM issues WHERE team_id = :team AND priority < 6 / (4 - SECONDS);

-- name: board
SELECT i.id, i.title, i.status, u.name, COUNT(c.id) AS comment_count
FROM issues i
LEFT JOIN users u ON u.team_id = i.team_id AND u.id = i.assignee_id
LEFT JOIN comments c ON c.team_id = i.team_id AND c.issue_id = i.id
WHERE i.team_id = :team AND i.project_id = :project AND i.status <> 'done'
GROUP BY i.id, u.id ORDER BY i.priority, i.id LIMIT 4;

-- name: status_counts
SELECT status, COUNT(*) AS issue_count FROM issues WHERE team_id = :team AND project_id = :project GROUP BY status;

-- name: issue_detail
SELECT i.title, c.id AS comment_id, c.body, u.name
FROM issues i
LEFT JOIN comments c ON c.team_id = i.team_id AND c.issue_id = i.id
LEFT JOIN users u ON u.team_id = i.team_id AND u.id = c.author_id
WHERE i.team_id = :team AND i.id = :id ORDER BY c.id DESC LIMIT 3;

-- name: inbox
SELECT c.id, i.title, c.body, u.name
FROM issues i
JOIN comments c ON c.team_id = i.team_id AND c.issue_id = i.id
JOIN users u ON u.team_id = i.team_id AND u.id = c.author_id
WHERE i.team_id = :team AND i.assignee_id = :user AND c.author_id <> :user ORDER BY c.id DESC LIMIT 3;

-- name: page
SELECT id, status FROM issues WHERE team_id = :team ORDER BY title DESC NULLS LAST, id LIMIT :limit OFFSET :offset;

-- name: hidden_order
SELECT status FROM issues ORDER BY priority NULLS FIRST, title, id DESC;

-- name: duplicates
SELECT i.status, c.body FROM issues i JOIN comments c ON c.author_id = i.assignee_id;

-- name: range
SELECT id, priority FROM issues WHERE team_id = :team AND priority > :low AND priority <= :high;

-- name: computed_range
SELECT id FROM issues WHERE priority BETWEEN :low AND :low + 1;

-- name: open_range
SELECT id FROM issues WHERE :low <= priority AND status <> 'done' ORDER BY id;

-- name: optional_filters
SELECT id FROM issues WHERE team_id = :team AND (:low::integer IS NULL OR priority >= :low) AND id = ANY(:ids);

-- name: cursor
SELECT id, title FROM issues
WHERE team_id = :team AND (title > :title OR (title = :title AND id > :id) OR (:title IS NULL AND priority = 1))
ORDER BY title, id LIMIT 3;

-- name: inequality_join
SELECT a.id, b.id AS other_id FROM issues a LEFT JOIN issues b ON b.project_id = a.project_id AND b.priority < a.priority
WHERE a.team_id = :team;

-- name: self_join
SELECT u.id, m.name, t.name AS top_name FROM users u JOIN users m ON m.id = u.manager_id
LEFT JOIN users t ON t.id = m.manager_id WHERE u.team_id = :team;

-- name: nested_left_join
SELECT i.id, x.body, x.name, x.marker FROM issues i
LEFT JOIN (SELECT c.issue_id, c.body, u.name, 1 AS marker FROM comments c JOIN users u ON u.id = c.author_id) x
  ON x.issue_id = i.id
WHERE i.team_id = :team;

-- name: wide_join
SELECT i.id, u.name, c.body, a.name AS author, l.name AS label, i.priority + 1 AS next_priority
FROM issues i
LEFT JOIN users u ON u.team_id = i.team_id AND u.id = i.assignee_id
LEFT JOIN comments c ON c.team_id = i.team_id AND c.issue_id = i.id
LEFT JOIN users a ON a.id = c.author_id
LEFT JOIN issue_labels il ON il.team_id = i.team_id AND il.issue_id = i.id
LEFT JOIN labels l ON l.id = il.label_id
WHERE i.team_id = :team ORDER BY l.name, i.id, c.id, il.label_id LIMIT 9;

-- name: label_lists
SELECT i.id, array_agg(l.name ORDER BY l.id DESC) AS names, json_agg(l.id ORDER BY l.name, l.id) AS ids
FROM issues i JOIN issue_labels il ON il.team_id = i.team_id AND il.issue_id = i.id JOIN labels l ON l.id = il.label_id
WHERE i.team_id = :team GROUP BY i.id;

-- name: totals
SELECT COUNT(*) AS a, COUNT(DISTINCT assignee_id) AS b, SUM(priority) FILTER (WHERE status <> 'done') AS c,
       MIN(title) AS d, MAX(priority) AS e, AVG(points) AS f, SUM(DISTINCT priority) AS g,
       bool_and(priority > 0) AS h, bool_or(status = 'done') AS i, array_agg(DISTINCT status) AS j,
       string_agg(title, ',' ORDER BY id) AS k, COUNT(DISTINCT points) AS l
FROM issues WHERE team_id = :team AND project_id = :project;

-- name: having
SELECT project_id, status, MAX(id) AS newest FROM issues GROUP BY project_id, status HAVING COUNT(*) > 1
ORDER BY COUNT(*) DESC, project_id, status;

-- name: group_of_groups
SELECT comment_count, COUNT(*) AS issue_count
FROM (SELECT issue_id, COUNT(*) AS comment_count FROM comments WHERE team_id = :team GROUP BY issue_id) counts
GROUP BY comment_count;

-- name: numeric_groups
SELECT COUNT(*) AS issue_count, MIN(id) AS first_id FROM issues GROUP BY points;

-- name: numeric_join
SELECT a.id, b.id AS other_id, b.points FROM issues a JOIN issues b ON b.points = a.points WHERE a.project_id = :project;

-- name: distinct
SELECT DISTINCT status, assignee_id FROM issues WHERE team_id = :team;

-- name: exists
SELECT i.id FROM issues i WHERE i.team_id = :team
  AND EXISTS (SELECT 1 FROM comments c WHERE c.team_id = i.team_id AND c.issue_id = i.id AND c.body = 'a')
  AND NOT EXISTS (SELECT 1 FROM issue_labels il WHERE il.issue_id = i.id AND il.label_id = 1);

-- name: not_in
SELECT id FROM users WHERE id NOT IN (SELECT assignee_id FROM issues WHERE project_id = :project AND team_id = :team);

-- name: union
SELECT id, title FROM issues WHERE team_id = :team AND assignee_id = :user
UNION ALL SELECT id, body FROM comments WHERE team_id = :team
UNION ALL SELECT :user, 'constant';

-- name: lateral
SELECT i.id, newest.id AS comment_id, newest.body FROM issues i
LEFT JOIN LATERAL (SELECT id, body FROM comments c WHERE c.issue_id = i.id ORDER BY id DESC LIMIT 2) newest ON true
WHERE i.team_id = :team ORDER BY i.id, newest.id;

-- name: newest_comment
SELECT i.id, (SELECT body FROM comments c WHERE c.issue_id = i.id ORDER BY id DESC LIMIT 1) AS body
FROM issues i WHERE i.team_id = :team;

-- name: only_comment
SELECT i.id, (SELECT body FROM comments c WHERE c.issue_id = i.id AND c.author_id = :user) AS body
FROM issues i WHERE i.team_id = :team AND i.project_id = :project;

-- name: division
SELECT i.id, 12 / (i.priority + u.manager_id - 5) AS quotient FROM issues i JOIN users u ON u.id = i.assignee_id
WHERE i.team_id = :team AND i.project_id = :project;

-- name: shared_division
SELECT i.id, (SELECT 12 / (COUNT(*) - 3) FROM comments c WHERE c.author_id = i.assignee_id) AS quotient
FROM issues i WHERE i.team_id = :team AND i.project_id = :project AND i.status = 'open';

-- name: constant
SELECT :user::bigint AS id;

-- name: filtered_counts
SELECT i.id, (SELECT COUNT(c.author_id) FROM comments c WHERE c.author_id = i.assignee_id AND c.body <> 'b') AS a,
       (SELECT COUNT(*) FILTER (WHERE o.priority > 0) FROM issues o WHERE o.points = i.points) AS b,
       (SELECT COUNT(title) FROM issues o WHERE o.team_id = :team) AS c
FROM issues i WHERE i.team_id = :team ORDER BY i.title, i.id LIMIT 2;

-- name: lookups_in_one_table
SELECT i.id, a.title, b.status FROM issues i
LEFT JOIN issues a ON a.id = i.assignee_id AND a.priority <= i.priority
JOIN issues b ON b.id = i.project_id AND b.status <> 'done'
WHERE i.team_id = :team;

-- name: limited_range
SELECT id, title FROM issues WHERE priority >= :low AND status <> 'done' ORDER BY title, id LIMIT 3;

-- name: correlated_count
SELECT i.id, (SELECT COUNT(*) FROM comments c WHERE c.issue_id = i.id AND c.author_id <> i.assignee_id) AS others
FROM issues i WHERE i.team_id = :team;

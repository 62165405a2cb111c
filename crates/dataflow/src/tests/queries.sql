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
UNION ALL SELECT :user, 'constant' ORDER BY 1, 2;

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

-- name: descending_cursor
SELECT id, priority FROM issues WHERE team_id = :team AND (:id::bigint IS NULL OR (priority, id) < (:high, :id))
ORDER BY priority DESC, id DESC LIMIT 2;

-- name: mixed_cursor
SELECT id FROM issues WHERE (priority < :high OR (priority = :high AND id >= :id)) AND :low <= priority
ORDER BY priority DESC NULLS LAST, id LIMIT :limit;

-- name: computed_order
SELECT id FROM issues WHERE status = 'open' ORDER BY coalesce(priority, 2), title IS NULL, id DESC LIMIT 2 OFFSET :offset;

-- name: page_below_exists
SELECT i.id, i.title FROM issues i
WHERE NOT EXISTS (SELECT 1 FROM comments c WHERE c.issue_id = i.id AND c.body = 'a') AND i.priority IS DISTINCT FROM :low
ORDER BY i.title, i.id LIMIT 2;

-- name: page_below_join
SELECT i.id, c.id AS comment_id FROM issues i JOIN comments c ON c.author_id = i.assignee_id
WHERE i.team_id = :team ORDER BY i.priority, c.id DESC, i.id LIMIT :limit OFFSET :offset;

-- name: nested_pages
SELECT i.id, c.id AS comment_id FROM issues i,
LATERAL (SELECT c.id FROM comments c JOIN users u ON u.id = c.author_id AND u.name <> 'b'
         WHERE c.team_id = i.team_id AND c.id > i.id ORDER BY c.id LIMIT 1) c
WHERE i.team_id = :team ORDER BY i.id DESC LIMIT 2;

-- name: search
SELECT id FROM issues WHERE title LIKE '%' || :title || '%' ORDER BY id DESC LIMIT 1 OFFSET :offset;

-- name: joined_page
SELECT c.id, i.title, c.body, u.name FROM issues i JOIN comments c ON c.issue_id = i.id JOIN users u ON u.id = c.author_id
WHERE i.project_id = :project AND c.author_id IS DISTINCT FROM :user ORDER BY c.id DESC LIMIT 1;

-- name: joined_page_with_shared_keys
SELECT i.id, c.id AS comment_id, c.body FROM issues i JOIN comments c ON c.author_id = i.assignee_id
WHERE i.team_id = :team AND c.body LIKE '%' ORDER BY c.body, i.id, c.id LIMIT :limit OFFSET :offset;

-- name: joined_page_after_cursor
SELECT u.id, i.id AS issue_id FROM users u JOIN issues i ON i.assignee_id = u.manager_id
WHERE u.team_id = :team AND i.priority BETWEEN :low AND :high AND i.status = 'open'
ORDER BY i.priority DESC, i.id, u.id LIMIT 1;

-- name: joined_page_of_elements
SELECT id FROM comments WHERE issue_id = ANY(:ids) ORDER BY body, id LIMIT 2;

-- name: page_of_alternatives
SELECT i.id, u.name FROM issues i JOIN users u ON u.id = i.assignee_id
WHERE i.project_id = :project OR i.priority = :low ORDER BY i.title, i.id LIMIT 1;

-- name: page_with_optional_filters
SELECT id FROM issues WHERE (:user::bigint IS NULL OR assignee_id = :user) AND (:low::integer IS NULL OR priority = :low)
ORDER BY title DESC, id LIMIT 2;

-- name: count_of_range
SELECT count(*) FROM issues WHERE project_id = :project AND title LIKE '%' AND priority > :low AND priority <= :high + 1;

-- name: selected_order
SELECT id FROM issues WHERE team_id = :team
ORDER BY CASE WHEN :low = 1 THEN title END DESC, CASE WHEN :low = 2 THEN priority END, id LIMIT 2;

-- name: search_ignoring_case
SELECT id, title FROM issues WHERE project_id = :project AND title ILIKE '%' || upper(:title) || '%' ORDER BY priority, id LIMIT 2;

-- name: optional_search_of_two_columns
SELECT id, priority FROM issues
WHERE (:title::text IS NULL OR upper(title) LIKE '%' || upper(:title) OR status LIKE '_pen' || :title OR status ILIKE 'DON_') AND priority >= :low
ORDER BY id DESC LIMIT 3;

-- name: rankings
SELECT id, row_number() OVER (PARTITION BY status ORDER BY title DESC, id) AS a, rank() OVER main AS b
FROM issues WHERE team_id = :team WINDOW main AS (ORDER BY title) ORDER BY 1, 2;

-- name: dense_ranks
SELECT id, dense_rank() OVER (PARTITION BY project_id ORDER BY points) FROM issues ORDER BY 1, 2;

-- name: neighbors
SELECT id, lag(title) OVER main, lead(priority, 2, -id::integer) OVER main, first_value(status) OVER main
FROM issues WHERE team_id = :team WINDOW main AS (ORDER BY priority, id) ORDER BY 1, 2;

-- name: running_aggregates
SELECT id, sum(points) OVER (ORDER BY priority) AS a, max(title) FILTER (WHERE status = 'open') OVER (ORDER BY priority) AS b,
       avg(priority) OVER (PARTITION BY status ORDER BY id ROWS UNBOUNDED PRECEDING) AS c
FROM issues WHERE team_id = :team ORDER BY 1, 2;

-- name: moving_aggregates
SELECT id, sum(priority) OVER (main ROWS 2 PRECEDING), min(title) OVER (main ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING),
       count(*) OVER (main ROWS BETWEEN 4 PRECEDING AND 2 PRECEDING)
FROM issues WHERE team_id = :team WINDOW main AS (ORDER BY priority, id) ORDER BY priority, id LIMIT :limit;

-- name: partition_totals
SELECT id, count(*) OVER main, min(title) OVER main,
       array_agg(id) OVER (main ORDER BY id DESC ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
FROM issues WINDOW main AS (PARTITION BY points) ORDER BY 1, 2;

-- name: page_with_total
SELECT id, count(*) OVER () AS total, sum(priority) OVER (PARTITION BY status) FROM issues WHERE team_id = :team
ORDER BY title, id LIMIT :limit;

-- name: first_rows_per_group
SELECT * FROM (SELECT id, status, row_number() OVER (PARTITION BY status ORDER BY priority, id) FROM issues WHERE team_id = :team) ranked
WHERE row_number <= :limit ORDER BY 1, 2;

-- name: first_ranks_per_group
SELECT * FROM (SELECT id, rank() OVER (PARTITION BY project_id ORDER BY priority) FROM issues) ranked WHERE rank <= :limit ORDER BY 1, 2;

-- name: first_dense_ranks
SELECT * FROM (SELECT id, dense_rank() OVER (ORDER BY title) FROM issues) ranked WHERE dense_rank < :limit ORDER BY 1, 2;

-- name: first_ranks_of_a_join
SELECT * FROM (
    SELECT c.id, dense_rank() OVER (ORDER BY c.author_id) FROM issues i JOIN comments c ON c.issue_id = i.id
    WHERE i.project_id = :project) ranked
WHERE dense_rank <= 2 ORDER BY 1, 2;

-- name: first_rows_per_computed_group
SELECT * FROM (
    SELECT id, rank() OVER main, count(*) OVER main FROM issues WINDOW main AS (PARTITION BY id % 2 ORDER BY priority)) ranked
WHERE rank <= :limit ORDER BY 1, 2;

-- name: first_row_per_computed_group
SELECT DISTINCT ON (lower(status)) id, title FROM issues ORDER BY lower(status), title, id;

-- name: newest_comment_per_issue
SELECT DISTINCT ON (c.issue_id) c.id, i.title FROM issues i JOIN comments c ON c.issue_id = i.id
WHERE i.team_id = :team ORDER BY c.issue_id, c.id DESC;

-- name: descendants
-- Here and below, `issue_id` and `author_id` of a comment serve as references to other comments.
WITH RECURSIVE tree AS (
    SELECT id, body, 0 AS depth, ARRAY[id] AS path FROM comments WHERE id = :id + 3
    UNION ALL
    SELECT c.id, c.body, depth + 1, path || c.id FROM tree JOIN comments c ON c.issue_id = tree.id)
SELECT * FROM tree ORDER BY path;

-- name: ancestors
WITH RECURSIVE chain AS (
    SELECT id, team_id, issue_id, ARRAY[id] AS path FROM comments WHERE team_id = :team AND body = 'a'
    UNION ALL
    SELECT c.id, c.team_id, c.issue_id, path || c.id FROM chain JOIN comments c ON c.team_id = chain.team_id AND c.id = chain.issue_id
    WHERE c.id <> ALL(path))
SELECT path FROM chain ORDER BY path;

-- name: reachable_rows
WITH RECURSIVE graph AS (
    SELECT id, body FROM comments WHERE id = :id
    UNION
    SELECT c.id, c.body FROM graph JOIN comments c ON c.issue_id = graph.id OR c.author_id = graph.id)
SELECT * FROM graph ORDER BY id;

-- name: reachable_rows_with_depth
WITH RECURSIVE graph AS (
    SELECT id, 0 AS depth FROM users WHERE id = :id
    UNION
    SELECT u.id, depth + 1 FROM graph JOIN users u ON u.manager_id = graph.id)
SELECT * FROM graph ORDER BY depth, id;

-- name: recursion_per_row
SELECT i.id, (
    WITH RECURSIVE chain AS (
        SELECT i.assignee_id AS id
        UNION
        SELECT newest.issue_id FROM chain,
        LATERAL (SELECT issue_id FROM comments WHERE author_id = chain.id ORDER BY id DESC LIMIT 2) newest)
    SELECT sum(id) FROM chain)
FROM issues i WHERE team_id = :team;

-- name: own_rank
SELECT * FROM (SELECT id, assignee_id, rank() OVER (ORDER BY priority) FROM issues WHERE team_id = :team) ranked
WHERE assignee_id = :user ORDER BY id;

-- name: outside_a_tree
WITH RECURSIVE tree AS (SELECT id FROM comments WHERE id = :id UNION SELECT c.id FROM tree JOIN comments c ON c.issue_id = tree.id)
SELECT i.id, tree.id IS NULL AS is_missing FROM issues i LEFT JOIN tree ON tree.id = i.priority
WHERE i.team_id = :team AND i.assignee_id NOT IN (SELECT id FROM tree) ORDER BY 1;

-- name: join_of_two_windows
SELECT a.id, b.id AS other_id, a.rank, b.count
FROM (SELECT id, points, rank() OVER (ORDER BY title) FROM issues WHERE project_id = :project) a
JOIN (SELECT id, points, count(*) OVER () FROM issues WHERE team_id = :team) b ON b.points = a.points ORDER BY 1, 2;

-- Tokens carry the claims `sub` (a user id) and `workspace_id`.

-- name: is_project_member
-- The guard of the project queries. They do not read the user id, so all members share their views.
SELECT 1 AS is_member
FROM project_members
WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id AND user_id = :jwt_sub;

-- name: can_read_issue
SELECT 1 AS is_member
FROM issues i
JOIN project_members m USING (workspace_id, project_id)
WHERE i.workspace_id = :jwt_workspace_id AND i.id = :issue_id AND m.user_id = :jwt_sub;

-- name: issue_search
-- allow: is_project_member
-- A NULL filter matches every issue. An issue must have all of :label_ids, which has no duplicates.
SELECT i.id, i.title, i.status, i.assignee_id, i.modified_at
FROM issues i
WHERE i.workspace_id = :jwt_workspace_id AND i.project_id = :project_id
  AND (:statuses IS NULL OR i.status = ANY(:statuses))
  AND (:creator_id IS NULL OR i.creator_id = :creator_id)
  AND (:assignee_id IS NULL OR i.assignee_id = :assignee_id)
  AND (:label_ids IS NULL OR (
        SELECT count(*) FROM issue_labels il
        WHERE il.workspace_id = i.workspace_id AND il.issue_id = i.id AND il.label_id = ANY(:label_ids)
      ) = cardinality(:label_ids))
  AND (:search IS NULL
       OR i.title ILIKE '%' || :search || '%'
       OR i.description ILIKE '%' || :search || '%'
       OR EXISTS (
         SELECT 1 FROM comments c
         WHERE c.workspace_id = i.workspace_id AND c.issue_id = i.id AND c.body ILIKE '%' || :search || '%'))
ORDER BY i.modified_at DESC, i.id DESC
LIMIT :page_size;

-- name: newest_issues_after_cursor
-- allow: is_project_member
-- The first page has a NULL cursor.
SELECT i.id, i.title, i.modified_at, u.name AS assignee_name
FROM issues i
LEFT JOIN users u ON u.workspace_id = i.workspace_id AND u.id = i.assignee_id
WHERE i.workspace_id = :jwt_workspace_id AND i.project_id = :project_id
  AND (:cursor_id IS NULL OR (i.modified_at, i.id) < (:cursor_modified_at, :cursor_id))
ORDER BY i.modified_at DESC, i.id DESC
LIMIT :page_size;

-- name: oldest_issues_at_offset
-- allow: is_project_member
SELECT i.id, i.title, i.modified_at, u.name AS assignee_name
FROM issues i
LEFT JOIN users u ON u.workspace_id = i.workspace_id AND u.id = i.assignee_id
WHERE i.workspace_id = :jwt_workspace_id AND i.project_id = :project_id
ORDER BY i.modified_at, i.id
LIMIT :page_size OFFSET :page_start;

-- name: issues_with_labels
-- allow: is_project_member
SELECT i.id, i.title, v.viewed_at,
       array_agg(l.name ORDER BY l.name) FILTER (WHERE l.id IS NOT NULL) AS label_names
FROM issues i
LEFT JOIN issue_views v ON v.workspace_id = i.workspace_id AND v.issue_id = i.id AND v.user_id = :jwt_sub
LEFT JOIN (issue_labels il JOIN labels l ON l.workspace_id = il.workspace_id AND l.id = il.label_id)
       ON il.workspace_id = i.workspace_id AND il.issue_id = i.id
WHERE i.workspace_id = :jwt_workspace_id AND i.project_id = :project_id
GROUP BY i.id, v.issue_id, v.user_id
ORDER BY i.modified_at DESC, i.id DESC
LIMIT 100;

-- name: adjacent_issues
-- allow: is_project_member
WITH project_issues AS (
    SELECT id, title, modified_at FROM issues WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id
)
(SELECT 'next' AS direction, id, title FROM project_issues
 WHERE (modified_at, id) < (:modified_at, :issue_id) ORDER BY modified_at DESC, id DESC LIMIT 1)
UNION ALL
(SELECT 'previous', id, title FROM project_issues
 WHERE (modified_at, id) > (:modified_at, :issue_id) ORDER BY modified_at, id LIMIT 1);

-- name: issue_detail
-- allow: can_read_issue
SELECT i.title, i.description, i.status, p.name AS project_name,
       creator.name AS creator_name, assignee.name AS assignee_name,
       ARRAY(
         SELECT l.name FROM issue_labels il
         JOIN labels l ON l.workspace_id = il.workspace_id AND l.id = il.label_id
         WHERE il.workspace_id = i.workspace_id AND il.issue_id = i.id
         ORDER BY l.name
       ) AS label_names
FROM issues i
JOIN projects p ON p.workspace_id = i.workspace_id AND p.id = i.project_id
JOIN users creator ON creator.workspace_id = i.workspace_id AND creator.id = i.creator_id
LEFT JOIN users assignee ON assignee.workspace_id = i.workspace_id AND assignee.id = i.assignee_id
WHERE i.workspace_id = :jwt_workspace_id AND i.id = :issue_id;

-- name: issue_comments
-- allow: can_read_issue
SELECT c.id, c.body, c.created_at, u.name AS author_name,
       (SELECT jsonb_agg(jsonb_build_object('emoji', r.emoji, 'user_id', r.user_id) ORDER BY r.emoji, r.user_id)
        FROM reactions r WHERE r.workspace_id = c.workspace_id AND r.comment_id = c.id) AS reactions
FROM comments c
LEFT JOIN users u ON u.workspace_id = c.workspace_id AND u.id = c.author_id
WHERE c.workspace_id = :jwt_workspace_id AND c.issue_id = :issue_id
ORDER BY c.created_at DESC, c.id DESC
LIMIT 50;

-- name: recent_issues_with_comments
-- allow: is_project_member
SELECT i.id, i.title, c.id AS comment_id, c.body
FROM (
    SELECT * FROM issues
    WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id
    ORDER BY modified_at DESC, id DESC LIMIT 1000
) i
LEFT JOIN LATERAL (
    SELECT id, body, created_at FROM comments
    WHERE workspace_id = i.workspace_id AND issue_id = i.id
    ORDER BY created_at DESC, id DESC LIMIT 10
) c ON true
ORDER BY i.modified_at DESC, i.id DESC, c.created_at DESC, c.id DESC;

-- name: board
-- allow: is_project_member
SELECT s.status, i.id, i.title, i.assignee_id
FROM (VALUES ('backlog'::issue_status), ('todo'), ('in_progress'), ('done')) AS s (status)
CROSS JOIN LATERAL (
    SELECT id, title, assignee_id, rank FROM issues
    WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id AND status = s.status
    ORDER BY rank, id LIMIT :column_size
) i
ORDER BY s.status, i.rank, i.id;

-- name: board_with_totals
-- allow: is_project_member
-- The first cards of each column, and how many cards that column has.
SELECT status, position, id, title, column_total
FROM (
    SELECT status, id, title,
           row_number() OVER (board_column ORDER BY rank, id) AS position,
           count(*) OVER board_column AS column_total
    FROM issues
    WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id
    WINDOW board_column AS (PARTITION BY status)
) cards
WHERE position <= :column_size
ORDER BY status, position;

-- name: issue_page_with_total
-- allow: is_project_member
SELECT id, title, count(*) OVER () AS total_count
FROM issues
WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id
ORDER BY id DESC
LIMIT :page_size OFFSET :page_start;

-- name: largest_issues_per_assignee
-- allow: is_project_member
-- All issues that tie for the most points are listed. The unassigned issues form a group too.
WITH ranked AS (
    SELECT assignee_id, id, points, rank() OVER (PARTITION BY assignee_id ORDER BY points DESC) AS size_rank
    FROM issues
    WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id AND points IS NOT NULL
)
SELECT assignee_id, id, points FROM ranked WHERE size_rank = 1 ORDER BY assignee_id, id;

-- name: latest_comment_per_issue
-- allow: is_project_member
SELECT DISTINCT ON (c.issue_id) c.issue_id, i.title, c.body
FROM issues i
JOIN comments c ON c.workspace_id = i.workspace_id AND c.issue_id = i.id
WHERE i.workspace_id = :jwt_workspace_id AND i.project_id = :project_id
ORDER BY c.issue_id, c.created_at DESC, c.id DESC;

-- name: burn_up
-- allow: is_project_member
SELECT modified_at::date AS day, sum(sum(points)) OVER (ORDER BY modified_at::date) AS done_points
FROM issues
WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id AND status = 'done'
GROUP BY modified_at::date
ORDER BY day;

-- name: sub_issue_tree
-- allow: can_read_issue
-- The test of the path ends a cycle of parents, which would otherwise fail the subscription.
WITH RECURSIVE tree AS (
    SELECT id, project_id, title, status, 0 AS depth, ARRAY[id] AS path
    FROM issues WHERE workspace_id = :jwt_workspace_id AND id = :issue_id
    UNION ALL
    SELECT i.id, i.project_id, i.title, i.status, tree.depth + 1, tree.path || i.id
    FROM tree JOIN issues i ON i.parent_id = tree.id AND i.project_id = tree.project_id
    WHERE i.workspace_id = :jwt_workspace_id AND i.id <> ALL(tree.path)
)
SELECT id, title, status, depth FROM tree ORDER BY path;

-- name: issue_ancestors
-- allow: can_read_issue
-- UNION ends a cycle by itself.
WITH RECURSIVE chain AS (
    SELECT id, project_id, parent_id, title FROM issues WHERE workspace_id = :jwt_workspace_id AND id = :issue_id
    UNION
    SELECT i.id, i.project_id, i.parent_id, i.title
    FROM chain JOIN issues i ON i.id = chain.parent_id AND i.project_id = chain.project_id
    WHERE i.workspace_id = :jwt_workspace_id
)
SELECT id, title FROM chain;

-- name: project_participants
-- allow: is_project_member
SELECT u.id, u.name, u.avatar_url
FROM users u
WHERE u.workspace_id = :jwt_workspace_id AND u.id IN (
    SELECT creator_id FROM issues WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id
    UNION ALL
    SELECT assignee_id FROM issues WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id)
ORDER BY u.name, u.id;

-- name: my_projects_issues
SELECT i.id, i.project_id, i.title, i.status
FROM issues i
WHERE i.workspace_id = :jwt_workspace_id AND EXISTS (
    SELECT 1 FROM project_members m
    WHERE m.workspace_id = i.workspace_id AND m.project_id = i.project_id AND m.user_id = :jwt_sub)
ORDER BY i.modified_at DESC, i.id DESC
LIMIT 100;

-- name: project_totals
-- allow: is_project_member
SELECT count(*) FILTER (WHERE status IN ('todo', 'in_progress')) AS open_count,
       coalesce(sum(points) FILTER (WHERE status NOT IN ('done', 'canceled')), 0) AS remaining_points
FROM issues
WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id;

-- name: recently_modified_issues
-- allow: is_project_member
-- :age is an interval such as "7 days". An issue leaves the result by itself.
SELECT id, title, modified_at
FROM issues
WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id AND modified_at > now() - :age::interval
ORDER BY modified_at DESC, id DESC
LIMIT 50;

-- name: project_activity
-- allow: is_project_member
SELECT count(*) FILTER (WHERE modified_at >= current_date) AS modified_today_count,
       count(*) FILTER (WHERE status = 'in_progress' AND modified_at < now() - interval '1 month') AS stalled_count
FROM issues
WHERE workspace_id = :jwt_workspace_id AND project_id = :project_id;

-- name: issue_with_comments
-- allow: can_read_issue
-- Whole rows as JSON. The assignee is null if there is none.
SELECT i.title, row_to_json(u) AS assignee,
       (SELECT json_agg(c) FROM (
            SELECT id, body FROM comments
            WHERE workspace_id = i.workspace_id AND issue_id = i.id
            ORDER BY created_at DESC, id DESC LIMIT 20
        ) c) AS comments
FROM issues i
LEFT JOIN users u ON u.workspace_id = i.workspace_id AND u.id = i.assignee_id
WHERE i.workspace_id = :jwt_workspace_id AND i.id = :issue_id;

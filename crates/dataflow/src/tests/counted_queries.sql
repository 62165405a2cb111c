-- Each table has a count that reads few columns, beside readers of the others.

-- name: comment_counts
SELECT i.id, (SELECT COUNT(*) FROM comments c WHERE c.issue_id = i.id) AS comment_count
FROM issues i WHERE i.project_id = :project;

-- name: issue_counts
SELECT u.id, (SELECT COUNT(*) FROM issues i WHERE i.assignee_id = u.id AND i.status <> 'done') AS issue_count FROM users u;

-- name: newest_comments
SELECT id, body FROM comments WHERE issue_id = :issue ORDER BY id DESC LIMIT 1;

-- name: comment
SELECT body, author_id FROM comments WHERE id = :id;

-- name: inbox
SELECT c.id, i.title, c.body FROM issues i JOIN comments c ON c.issue_id = i.id
WHERE i.assignee_id = :user ORDER BY c.id DESC LIMIT 2;

-- name: commented_issues
SELECT c.body, i.title, i.points FROM comments c JOIN issues i ON i.id = c.issue_id WHERE c.id < 4;

-- name: search
SELECT id FROM issues WHERE title IS NOT DISTINCT FROM :title ORDER BY id LIMIT 2;

-- name: comment_search
SELECT id FROM comments WHERE author_id IS NOT DISTINCT FROM :user ORDER BY id LIMIT 2;

-- name: todos
SELECT id, title, is_done FROM todos
WHERE owner = :jwt_sub AND (:includes_done OR NOT is_done)
ORDER BY created_at, id;

-- name: open_count
SELECT count(*) AS count FROM todos WHERE owner = :jwt_sub AND NOT is_done;

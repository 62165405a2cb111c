-- name: task_list
SELECT t.id, t.state, t.priority, a.name AS account_name, COUNT(n.id) AS note_count
FROM tasks t
LEFT JOIN accounts a ON a.team_id = t.team_id AND a.id = t.account_id
LEFT JOIN notes n ON n.team_id = t.team_id AND n.task_id = t.id
WHERE t.team_id = :jwt_team_id AND t.state <> :hidden_state
GROUP BY t.id, a.id
ORDER BY t.priority, t.id
LIMIT 6;

-- name: state_counts
SELECT state, COUNT(*) AS task_count FROM tasks WHERE team_id = :jwt_team_id GROUP BY state;

-- name: recent_notes
SELECT n.id, n.body, t.state, l.name AS label_name
FROM notes n
JOIN tasks t ON t.team_id = n.team_id AND t.id = n.task_id
JOIN labels l ON l.id = n.label_id
WHERE n.team_id = :jwt_team_id
ORDER BY n.id DESC
LIMIT 5;

-- name: recent_receipts
SELECT id FROM receipts WHERE team_id = :jwt_team_id ORDER BY id DESC LIMIT 3;

-- name: is_member
SELECT 1 AS found FROM members WHERE team_id = :jwt_team_id AND user_id = :jwt_sub;

-- name: team_balances
-- allow: is_member
SELECT id, balance FROM accounts WHERE team_id = :jwt_team_id;

-- name: total_balance
SELECT COUNT(*) AS account_count, SUM(balance) AS balance, MAX(balance) AS largest_balance FROM accounts;

-- name: all_receipts
SELECT id FROM receipts WHERE team_id = :jwt_team_id ORDER BY id;

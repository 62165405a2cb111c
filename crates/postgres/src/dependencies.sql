-- Items of a FROM clause: one row per dependency in the arrays :dependencies, with its schema `n`, its relation `c`, and in
-- `role_ids` the role and those of which it is a member. `OFFSET 0` keeps each lookup on its index.
unnest(:dependencies) dependency (object_id, kind, schema_name, name)
LEFT JOIN LATERAL (SELECT oid, xmin, xmax FROM pg_namespace WHERE nspname = schema_name OFFSET 0) n ON true
LEFT JOIN LATERAL (
    SELECT oid, xmin, xmax, relkind FROM pg_class WHERE kind = 'relation' AND relname = name AND relnamespace = n.oid OFFSET 0
) c ON true
CROSS JOIN LATERAL (
    SELECT CASE kind WHEN 'role' THEN ARRAY(
        WITH RECURSIVE role (id) AS (
            SELECT oid FROM pg_roles WHERE rolname = name
            UNION SELECT roleid FROM role, LATERAL (SELECT roleid FROM pg_auth_members WHERE member = id OFFSET 0) membership)
        TABLE role) END OFFSET 0
) closure (role_ids)

-- An expression: describes the generation expression `d` of the column `a`, whose copies in partitions are `copies`.
--
-- Only the stored node tree has the function and the collation that PostgreSQL resolved for each call.
json_build_object(
    'expression', CASE WHEN d.adrelid NOT IN (TABLE locked) THEN pg_get_expr(d.adbin, d.adrelid) END,
    'is_stored', a.attgenerated = 's',
    'partition_expressions', coalesce(copies.expressions, '{}'),
    'calls', ARRAY(
        SELECT json_build_object(
            'name', name,
            'is_built_in', coalesce(pronamespace = 'pg_catalog'::regnamespace, true),
            'has_deterministic_collation', coalesce(collisdeterministic, true),
            'has_c_collation', CASE WHEN collprovider = 'd'
                THEN datlocprovider = 'c' AND ARRAY[datcollate, datctype] <@ '{C,POSIX}'
                ELSE coalesce(collname IN ('C', 'POSIX'), true) END)
        -- The node's tag, its leading fields, and its collations.
        FROM regexp_matches(d.adbin::text, '\{(\w+) ([^{]*):inputcollids? (?:\(o )?([\d ]+)', 'g') node
        -- A row comparison has one operator and one collation per field.
        CROSS JOIN unnest(
            string_to_array(substring(node[2] FROM 'opnos \(o ([\d ]+)'), ' ')::oid[],
            string_to_array(trim(node[3]), ' ')::oid[]) field (operator_id, collation_id)
        LEFT JOIN pg_operator o ON o.oid = operator_id
        LEFT JOIN pg_proc f ON f.oid = coalesce(oprcode::oid, substring(node[2] FROM 'funcid (\d+)')::oid)
        CROSS JOIN coalesce(proname::text, node[1]) name
        -- `jsonb` (type 3802, array type 3807) orders its strings under the default collation, which no node records.
        LEFT JOIN pg_collation l ON l.oid = CASE
            WHEN collation_id = 0 AND (name ~ '^jsonb_' OR node[2] ~ 'minmaxtype 380[27] '
                OR name ~ '^array_' AND d.adbin::text ~ 'type 380[27] ')
            THEN 'pg_catalog."default"'::regcollation::oid ELSE collation_id END
        JOIN pg_database ON datname = current_database()))

-- Describes the default collation, those of the columns, and those in the JSON array :names, as one JSON value.
--
-- Fields that later versions added or renamed are read through `to_jsonb`.
WITH named AS (
    SELECT c.*, to_jsonb(c) AS fields, format('%I.%I', nspname, collname) AS qualified_name, name
    FROM pg_collation c
    JOIN pg_namespace n ON n.oid = collnamespace
    CROSS JOIN LATERAL (VALUES (collname::text), (nspname || '.' || collname)) names (name)
    WHERE collprovider <> 'd' AND collencoding IN (-1, pg_char_to_encoding(getdatabaseencoding()))
        AND (name IN (SELECT json_array_elements_text(:names))
            -- A function or the subscribers' role can find any of these on its own search path.
            OR collname IN (SELECT json_array_elements_text(:names)) AND (nspname <> 'pg_catalog' OR NOT pg_collation_is_visible(c.oid))
            OR c.oid IN (SELECT attcollation FROM pg_attribute)
            AND (name = collname) = pg_collation_is_visible(c.oid))
        AND (name <> collname OR pg_collation_is_visible(c.oid))
)
SELECT json_build_object(
    'encoding', nullif(current_setting('server_encoding'), 'UTF8'),
    'default', json_build_object(
        'name', 'default',
        'qualified_name', 'pg_catalog."default"',
        'provider', datlocprovider,
        'is_deterministic', true,
        'is_schema_usable', true,
        'collate', datcollate,
        'ctype', datctype,
        'locale', coalesce(fields ->> 'datlocale', fields ->> 'daticulocale'),
        'has_rules', fields ->> 'daticurules' IS NOT NULL,
        'version', pg_database_collation_actual_version(d.oid)),
    'named', ARRAY(
        SELECT json_build_object(
            'name', name,
            'qualified_name', qualified_name,
            'provider', collprovider,
            'is_deterministic', collisdeterministic,
            'is_schema_usable', has_schema_privilege(collnamespace, 'USAGE') IS TRUE,
            'collate', collcollate,
            'ctype', collctype,
            'locale', coalesce(named.fields ->> 'colllocale', named.fields ->> 'colliculocale'),
            'has_rules', named.fields ->> 'collicurules' IS NOT NULL,
            'version', pg_collation_actual_version(named.oid))
        FROM named),
    'text_cast_type_ids', ARRAY(
        -- A binary cast yields the stored text, which an output function such as `xml_out` may change.
        SELECT castsource::bigint FROM pg_cast JOIN pg_type t ON t.oid = castsource JOIN pg_proc p ON p.oid = typoutput
        WHERE casttarget = 'text'::regtype
            AND (castmethod = 'f' OR castmethod = 'b' AND prosrc NOT IN ('textout', 'varcharout'))),
    'non_string_json_type_ids', ARRAY(
        SELECT castsource::bigint FROM pg_cast WHERE casttarget IN ('json'::regtype, 'jsonb'::regtype)))
FROM pg_database d CROSS JOIN LATERAL to_jsonb(d) fields
WHERE datname = current_database()

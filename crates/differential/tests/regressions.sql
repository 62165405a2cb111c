-- Text is filtered and sorted by UTF-8 bytes, and ILIKE folds only ASCII letters.
CREATE TABLE labels (id integer PRIMARY KEY, name text)
INSERT INTO labels VALUES (1, '😀'), (2, '｡'), (3, 'Σα'), (4, 'σα'), (5, 'B')
UPDATE labels SET name = 'ς' WHERE id = 5
SELECT name, name ILIKE 'σ%' AS is_sigma, name > '｡' AS is_after FROM labels ORDER BY name

-- A grouped expression is the left operand of IN.
CREATE TABLE items (id integer PRIMARY KEY, amount integer)
INSERT INTO items VALUES (1, 1), (2, 1), (3, 4), (4, NULL)
UPDATE items SET id = 5 WHERE id = 2
SELECT amount + 1 AS total, amount + 1 IN (SELECT id FROM items) AS is_id FROM items GROUP BY amount + 1 HAVING amount + 1 < ALL (SELECT id + 5 FROM items)

-- The argument of a DISTINCT aggregate and its sort key are the same subquery.
CREATE TABLE items (id integer PRIMARY KEY, amount integer)
INSERT INTO items VALUES (1, 1), (2, 1), (3, 4)
DELETE FROM items WHERE id = 2
SELECT array_agg(DISTINCT (SELECT count(*) FROM items o WHERE o.amount = i.amount) ORDER BY (SELECT count(*) FROM items o WHERE o.amount = i.amount) DESC) FROM items i

-- GROUP BY and the ORDER BY of SELECT DISTINCT repeat a selected subquery.
CREATE TABLE items (id integer PRIMARY KEY, amount integer)
INSERT INTO items VALUES (1, 1), (2, 1), (3, 4)
DELETE FROM items WHERE id = 2
SELECT DISTINCT (SELECT max(id) FROM items o WHERE o.amount = i.amount), count(*) FROM items i GROUP BY (SELECT max(id) FROM items o WHERE o.amount = i.amount) ORDER BY (SELECT max(id) FROM items o WHERE o.amount = i.amount)

-- A grouped widening cast is the left operand of IN.
CREATE TABLE items (id integer PRIMARY KEY, amount integer)
INSERT INTO items VALUES (1, 1), (2, 1), (3, 4), (4, NULL)
UPDATE items SET id = 6 WHERE id = 1
SELECT amount::bigint IN (SELECT id FROM items) AS is_id, '1' IN (SELECT amount FROM items) AS has_one FROM items GROUP BY amount::bigint

-- NOT applies to the whole test that EXISTS starts.
CREATE TABLE items (id integer PRIMARY KEY, is_open boolean)
INSERT INTO items VALUES (1, true), (2, false), (3, NULL)
SELECT id, NOT EXISTS (SELECT 1 FROM items o WHERE (o.id > i.id)) IS NULL AS a, NOT EXISTS (SELECT 1) < is_open AS b FROM items i

-- Columns have the names of keywords, and an element has the name of its array.
CREATE TABLE plans (id integer PRIMARY KEY, interval interval, grace interval, "isnull" boolean, prices integer[])
INSERT INTO plans VALUES (1, '30 days', '2 days', true, '{5,6}')
SELECT interval - grace AS due, '1 day'::interval + INTERVAL '1 hour' AS constant, p.isnull, p.prices[1] FROM plans p

-- The branches of a union are converted pairwise, from the left.
CREATE TABLE items (id integer PRIMARY KEY, weight real, name varchar(5))
INSERT INTO items VALUES (16777217, 1.5, 'c')
SELECT id, 'a' AS name FROM items UNION ALL SELECT weight, 'b' FROM items UNION ALL SELECT 1::float8, name FROM items

-- Repeated signs are part of a number, also of a column number.
CREATE TABLE items (id integer PRIMARY KEY, amount integer)
INSERT INTO items VALUES (1, 3), (2, 1), (3, 2)
SELECT id, amount, -(-2147483648) AS constant FROM items ORDER BY - -2, id

-- The merged column of an inner join comes from the side that needs no cast.
CREATE TABLE items (id integer PRIMARY KEY, amount numeric)
INSERT INTO items VALUES (1, 2.00), (2, 1.0)
SELECT id::text FROM items JOIN (SELECT amount AS id FROM items) o USING (id)

-- AT TIME ZONE binds tighter than arithmetic and concatenation, and less tightly than a cast.
CREATE TABLE items (id integer PRIMARY KEY, created_at timestamptz, zone text)
INSERT INTO items VALUES (1, '2024-03-30 23:30Z', 'Europe/Berlin'), (2, '2024-11-03 05:30Z', 'america/new_york'), (3, '2024-01-01Z', NULL)
SELECT created_at AT TIME ZONE zone, created_at AT TIME ZONE 'Europe/Berlin' + interval '1 day' AS a, interval '1 day' + created_at AT TIME ZONE zone AS b, created_at AT TIME ZONE 'CET'::text || '!' AS c, created_at::date AT TIME ZONE 'Asia/Tokyo' AS d, created_at AT TIME ZONE INTERVAL '-02:30' - interval '1 hour' AS e, created_at - created_at AT TIME ZONE 'UTC+3' AT TIME ZONE zone AS f, timezone('Asia/' || 'Kolkata', created_at) AS g, extract(timezone_hour FROM created_at) AS h, created_at AT TIME ZONE zone < created_at AS i FROM items

-- WITH RECURSIVE also holds queries that are not recursive, in any order, and a column takes the type of the first term.
CREATE TABLE items (id integer PRIMARY KEY, parent_id integer, name varchar(5))
INSERT INTO items VALUES (1, NULL, 'a'), (2, 1, 'b'), (3, 2, 'c'), (4, 9, 'd')
UPDATE items SET parent_id = 3 WHERE id = 4
WITH RECURSIVE tree (id, path, note) AS ((SELECT id, name::text, NULL FROM roots UNION ALL SELECT 9, 'x', 'y') UNION ALL (WITH children AS (SELECT * FROM items) SELECT c.id::smallint, path || '/' || name, 'child' FROM tree t JOIN children c ON c.parent_id = t.id)), roots AS (SELECT * FROM items WHERE parent_id IS NULL UNION SELECT * FROM items WHERE id = 2 ORDER BY 1 LIMIT 1) SELECT a.*, (SELECT count(*) FROM tree b WHERE b.path LIKE a.path || '%') FROM tree a

-- One recursive query continues another, and a third is inside its recursive term.
CREATE TABLE items (id integer PRIMARY KEY, parent_id integer)
INSERT INTO items VALUES (1, NULL), (2, 1), (3, 2), (4, 1), (5, 4)
UPDATE items SET parent_id = 5 WHERE id = 1
WITH RECURSIVE up AS (SELECT * FROM items WHERE id = 3 UNION SELECT i.* FROM up JOIN items i ON i.id = up.parent_id), down (id, total) AS (SELECT id, 0::bigint FROM up UNION SELECT i.id, (WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < i.id) SELECT sum(n) FROM numbers) FROM down JOIN items i ON i.parent_id = down.id) SELECT * FROM down

-- Window functions over groups, in ORDER BY, below DISTINCT, and in the keys of DISTINCT ON.
CREATE TABLE items (id integer PRIMARY KEY, kind text, amount integer)
INSERT INTO items VALUES (1, 'a', 5), (2, 'b', 5), (3, 'c', 1), (4, NULL, 2), (5, 'c', 1)
DELETE FROM items WHERE id = 5
SELECT DISTINCT ON (rank() OVER totals) kind, round(100 * sum(amount) / sum(sum(amount)) OVER (), 1) AS share, (SELECT DISTINCT count(*) OVER (PARTITION BY o.id / 9) FROM items o) FROM items GROUP BY kind WINDOW everything AS (), totals AS (everything ORDER BY sum(amount) DESC) ORDER BY rank() OVER totals, 1

-- A condition on a partition column must not tell equal values apart before the window.
CREATE TABLE items (id integer PRIMARY KEY, amount numeric)
INSERT INTO items VALUES (1, 1.0), (2, 1.00), (3, 2)
SELECT id, n FROM (SELECT id, amount, count(*) OVER (PARTITION BY amount) AS n FROM items OFFSET 0) s WHERE amount::text = '1.0'

-- A table's fields keep their names under column aliases, and a subquery's row of NULLs is not a missing row.
CREATE TABLE items (id int PRIMARY KEY, note text)
INSERT INTO items VALUES (1, NULL), (2, 'a')
SELECT to_json(t)::text AS c1, to_json(s)::text AS c2, (json_agg(t) OVER (PARTITION BY x))::text AS c3 FROM items t (x, y) LEFT JOIN (SELECT note FROM items) s (z) ON z IS NULL AND x = 1

-- A page that may choose among ties must not choose a row whose successor it has not read.
CREATE TABLE items (id integer PRIMARY KEY, kind integer)
INSERT INTO items SELECT id, CASE WHEN id < 30 THEN 1 ELSE 2 END FROM generate_series(1, 40) id
DELETE FROM items WHERE id < 9
SELECT lead(id, 8) OVER (ORDER BY kind, id) - id AS distance FROM items ORDER BY kind LIMIT 4

-- Subqueries are indexed by the columns of an equality, whatever the width and the scale of equal values.
CREATE TABLE items (id bigint PRIMARY KEY, size smallint, amount numeric, name varchar(5))
INSERT INTO items VALUES (1, 2, 1.0, 'a'), (2, NULL, 1.00, 'a'), (3, 1, NULL, 'b'), (4, 4, 2, NULL)
UPDATE items SET size = 3, amount = 2.0 WHERE id < 3
SELECT a.id, b.size, (SELECT count(*) FROM (SELECT amount, name::text FROM items ORDER BY id LIMIT 3) c WHERE c.amount = a.amount AND c.name = a.name) FROM (SELECT * FROM items LIMIT 9) a JOIN (SELECT max(size) AS size FROM items GROUP BY id / 2) b ON b.size = a.id

-- Set functions of arrays and JSON, with their default column names.
CREATE TABLE items (id integer PRIMARY KEY, tags text[], document jsonb, source json)
INSERT INTO items VALUES (1, '{a,NULL,a}', '{"bb": [1, null, "x"], "c": null}', '{"b": [ 1 ,"\u00e9"], "b": {}}'), (2, NULL, NULL, NULL)
UPDATE items SET tags = '{b}', document = '{"a": "q\"", "bb": []}' WHERE id = 2
SELECT id, ARRAY(SELECT concat(tag, n, ordinality) FROM unnest(tags, ARRAY[7, 8]) WITH ORDINALITY t (tag, n)) AS zipped, ARRAY(SELECT tag FROM unnest(tags) tag) AS tags, ARRAY(SELECT k FROM jsonb_object_keys(document) k) AS keys, (SELECT json_object_agg(key, value)::text FROM json_each(source)) AS members, (SELECT jsonb_object_agg(key, value) FROM jsonb_each_text(document)) AS texts, e.* FROM items LEFT JOIN jsonb_array_elements_text(document -> 'bb') e ON true

-- A series of months loses days, and a series ends at the largest integer.
CREATE TABLE items (id integer PRIMARY KEY, due date)
INSERT INTO items VALUES (1, '2024-01-31'), (2, NULL)
UPDATE items SET due = '2024-03-30' WHERE id = 2
SELECT id, month, day, n FROM items, generate_series(due, date '2024-04-30', '1 month') month, generate_series(due::timestamp, due - 1, '-13 hours') day, generate_series(9223372036854775806, 9223372036854775807, id) n

-- Percentiles.
CREATE TABLE items (id integer PRIMARY KEY, amount numeric, duration interval, name text)
INSERT INTO items VALUES (1, 1.5, '1 mon', 'b'), (2, 7, '3 days 01:00', 'a'), (3, NULL, NULL, NULL), (4, -2, '00:00:07', 'c'), (6, 0.1, '-1 day', 'd')
DELETE FROM items WHERE id = 4
SELECT id % 2 AS parity, percentile_cont(0.3) WITHIN GROUP (ORDER BY amount DESC) AS a, percentile_cont(0.9) WITHIN GROUP (ORDER BY duration) AS b, percentile_disc(0.5) WITHIN GROUP (ORDER BY name) FILTER (WHERE id > 1) AS c, percentile_disc(0) WITHIN GROUP (ORDER BY id) AS d FROM items GROUP BY 1

-- USING of a chain of full joins.
CREATE TABLE items (id integer PRIMARY KEY, amount integer)
INSERT INTO items VALUES (1, 1), (2, 1), (3, 4), (4, NULL)
UPDATE items SET amount = 9 WHERE id = 3
SELECT id, to_jsonb(a) AS a, to_jsonb(b) AS b FROM items a FULL JOIN (SELECT amount AS id FROM items) b USING (id) FULL JOIN (SELECT id * 3 AS id FROM items) c USING (id)

-- bytea is compared, sorted and grouped by its bytes.
CREATE TABLE files (id integer PRIMARY KEY, content bytea)
INSERT INTO files VALUES (1, '\xFF'), (2, 'a'), (3, '\x61'), (4, ''), (5, NULL), (6, '\x6100')
UPDATE files SET content = '\000' WHERE id = 4
SELECT content, count(*), content > 'a' AS is_after, content::text AS text, to_jsonb(content) AS json FROM files GROUP BY content ORDER BY content

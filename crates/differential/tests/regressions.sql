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

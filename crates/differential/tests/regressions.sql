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

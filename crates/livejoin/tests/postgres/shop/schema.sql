CREATE TYPE order_status AS ENUM ('cart', 'paid', 'shipped', 'refunded');
CREATE DOMAIN money_amount AS numeric(12, 2) CHECK (VALUE >= 0);
CREATE TABLE shops (id integer PRIMARY KEY, name text NOT NULL, time_zone text NOT NULL);
CREATE TABLE customers (
    id integer PRIMARY KEY, shop_id integer NOT NULL, name varchar(80) NOT NULL, nickname text COLLATE "sv-x-icu",
    email text, born_on date, profile jsonb NOT NULL, created_at timestamptz NOT NULL);
CREATE TABLE products (
    id integer PRIMARY KEY, shop_id integer NOT NULL, title text NOT NULL, sku text COLLATE "C", price money_amount NOT NULL,
    weight real, tags text[] NOT NULL, gross numeric(12, 2) GENERATED ALWAYS AS (price * 1.19) STORED);
CREATE TABLE orders (
    id integer PRIMARY KEY, shop_id integer NOT NULL, customer_id integer, status order_status NOT NULL,
    placed_at timestamptz NOT NULL, pickup_at timestamp, delay interval);
CREATE TABLE order_items (id integer PRIMARY KEY, order_id integer NOT NULL, product_id integer NOT NULL, quantity smallint NOT NULL);
CREATE TABLE messages (id integer PRIMARY KEY, order_id integer NOT NULL, author text, body text NOT NULL, sent_at timestamptz(3) NOT NULL);

CREATE FUNCTION pick(choices anyarray) RETURNS anyelement LANGUAGE sql
    AS 'SELECT choices[1 + floor(random() * cardinality(choices))]';
CREATE FUNCTION pick_id(count integer) RETURNS integer RETURN 1 + floor(random() * count);
CREATE FUNCTION pick_text() RETURNS text RETURN
    pick(ARRAY['alice', 'Alice', 'Émile', 'emile', 'Zoe', 'Ärger', 'ßeta', 'İpek', 'de la Cruz', 'De-La', '_tmp', '10', '9', '王', 'Юля', 'ΣΑΣ', '😀', ' ', ''])
    || pick(ARRAY['', '', ' 2', '-b', ' Ö', '%', 'é']);
-- Within a day of a transition of America/Los_Angeles or Europe/Berlin, or of a new year.
CREATE FUNCTION pick_time() RETURNS timestamptz RETURN
    pick('{2024-03-10 10:00Z, 2024-03-31 01:00Z, 2024-10-27 01:00Z, 2024-11-03 09:00Z, 2025-01-01 00:00Z}'::timestamptz[])
    + (pick_id(96) - 48) * interval '30 minutes' + pick('{0, 0, 0.123456}'::interval[]);
-- Replaces or deletes about `row_count` rows of each table.
CREATE PROCEDURE change_rows(row_count integer) LANGUAGE plpgsql AS $$
DECLARE
    row_id integer;
BEGIN
    FOR step IN 1..row_count LOOP
        row_id := pick_id(200);
        DELETE FROM customers WHERE id = row_id;
        DELETE FROM products WHERE id = row_id;
        DELETE FROM orders WHERE id = row_id;
        DELETE FROM order_items WHERE id IN (row_id, row_id + 200);
        DELETE FROM messages WHERE id = row_id;
        UPDATE customers SET name = pick_text() WHERE id = (SELECT pick_id(200));
        UPDATE products SET title = pick_text(), price = pick_id(9999) / 100.0 WHERE id = (SELECT pick_id(200));
        UPDATE orders SET shop_id = pick_id(2), placed_at = pick_time() WHERE id = (SELECT pick_id(200));
        CONTINUE WHEN random() < 0.1;
        INSERT INTO customers VALUES (row_id, pick_id(2), pick_text(), nullif(pick_text(), ''), pick_text() || '@Example.com',
            date '1999-12-01' + pick_id(120), jsonb_build_object('city', pick_text(), 'score', pick_id(50) / 4.0, 'vip', random() < 0.3), pick_time());
        INSERT INTO products VALUES (row_id, pick_id(2), pick_text(), pick_text(), pick_id(9999) / 100.0, nullif(pick_id(9), 1) / 8.0,
            ARRAY[pick_text(), pick_text()]);
        INSERT INTO orders VALUES (row_id, pick_id(2), nullif(pick_id(40), 1), pick(enum_range(NULL::order_status)), pick_time(),
            pick_time()::timestamp, pick('{1 day, 24 hours, 1 mon, 90 minutes, NULL}'::interval[]));
        INSERT INTO order_items SELECT id, pick_id(200), pick_id(200), pick_id(5) FROM unnest(ARRAY[row_id, row_id + 200]) id;
        INSERT INTO messages VALUES (row_id, pick_id(10), nullif(pick_text(), ''), pick_text() || ' ' || pick_text(), pick_time());
    END LOOP;
END $$;
INSERT INTO shops VALUES (1, 'Zoë', 'Europe/Berlin'), (2, 'acme', 'Asia/Kathmandu');
SELECT setseed(0.5);
CALL change_rows(400);

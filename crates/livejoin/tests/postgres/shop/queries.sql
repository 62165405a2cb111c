-- name: customer_page
SELECT id, name FROM customers WHERE shop_id = :shop_id ORDER BY name, id LIMIT 10;
-- name: customer_cursor
SELECT id, name FROM customers WHERE shop_id = :shop_id AND (name, id) > (:text, :id) ORDER BY name, id LIMIT 10;
-- name: customer_previous_page
SELECT id, name FROM customers WHERE shop_id = :shop_id AND (name < :text OR name = :text AND id < :id) ORDER BY name DESC, id DESC LIMIT 10;
-- name: customer_caseless_cursor
SELECT id, name FROM customers WHERE shop_id = :shop_id AND lower(name) >= lower(:text) ORDER BY lower(name), id LIMIT 10;
-- name: nickname_page
SELECT id, nickname FROM customers WHERE shop_id = :shop_id AND nickname > :text ORDER BY nickname NULLS FIRST, id LIMIT 10 OFFSET 3;
-- name: mixed_collation_page
SELECT id, name FROM customers WHERE shop_id = :shop_id AND name COLLATE "C" > :text ORDER BY name, id LIMIT 10;
-- name: customer_search
SELECT id, name FROM customers WHERE shop_id = :shop_id AND name ILIKE '%' || :text || '%' ORDER BY name, id LIMIT 20;
-- name: customer_prefix
SELECT id, name FROM customers WHERE shop_id = :shop_id AND name LIKE :text || '%' ORDER BY name, id LIMIT 20;
-- name: customer_initials
SELECT upper(left(name, 1)) AS initial, count(*), min(name), max(nickname) FROM customers WHERE shop_id = :shop_id GROUP BY 1 ORDER BY 1;
-- name: customer_cities
SELECT DISTINCT profile ->> 'city' AS city FROM customers WHERE shop_id = :shop_id AND profile @> '{"vip": true}' ORDER BY 1 DESC LIMIT 8;
-- name: customer_scores
SELECT id, (profile ->> 'score')::numeric AS score, profile FROM customers WHERE shop_id = :shop_id ORDER BY profile -> 'city', id LIMIT 8;
-- name: birthdays
SELECT id, to_char(born_on, 'FMDay, FMMonth FMDDth') AS label, :day::date - born_on AS age_days FROM customers
WHERE shop_id = :shop_id AND extract(month FROM born_on) = extract(month FROM :day::date) ORDER BY born_on, id;
-- name: catalog
SELECT id, title, price, gross, weight FROM products WHERE shop_id = :shop_id AND price BETWEEN :amount AND :amount * 3
ORDER BY title DESC, id LIMIT 12;
-- name: catalog_by_price
SELECT id, title, price FROM products WHERE shop_id = :shop_id AND (price, title, id) > (:amount, :text, :id) ORDER BY price, title, id LIMIT 12;
-- name: catalog_by_sku
SELECT id, sku, upper(sku), title FROM products WHERE shop_id = :shop_id AND sku >= :text ORDER BY sku, id LIMIT 12;
-- name: catalog_by_tag
SELECT id, tags, array_to_string(tags, ', ') AS label FROM products WHERE shop_id = :shop_id AND :text <= ALL(tags) ORDER BY tags, id LIMIT 12;
-- name: catalog_by_choice
SELECT id FROM products WHERE shop_id = :shop_id
ORDER BY CASE WHEN :id::integer % 2 = 0 THEN title END, CASE WHEN :id::integer % 2 = 1 THEN price END DESC, id LIMIT 12;
-- name: best_sellers
SELECT p.id, p.title, sum(i.quantity) AS sold, sum(i.quantity * p.price) AS revenue, round(avg(i.quantity), 2) AS mean
FROM products p JOIN order_items i ON i.product_id = p.id WHERE p.shop_id = :shop_id GROUP BY p.id ORDER BY sold DESC, p.title, p.id LIMIT 10;
-- name: unsold_products
SELECT id, initcap(title) AS title FROM products p
WHERE shop_id = :shop_id AND NOT EXISTS (SELECT FROM order_items WHERE product_id = p.id) ORDER BY p.title, id LIMIT 10;
-- name: daily_orders
SELECT placed_at::date AS day, count(*), count(*) FILTER (WHERE status >= 'shipped') AS done FROM orders WHERE shop_id = :shop_id GROUP BY 1 ORDER BY 1;
-- name: weekly_orders
SELECT date_trunc('week', placed_at) AS week, to_char(min(placed_at), 'IYYY-IW HH24:MI OF') AS label, avg(delay) AS delay
FROM orders WHERE shop_id = :shop_id GROUP BY 1 ORDER BY 1;
-- name: orders_of_day
SELECT id, placed_at FROM orders WHERE shop_id = :shop_id AND placed_at >= :day::date AND placed_at < :day::date + 1 ORDER BY placed_at, id LIMIT 10;
-- name: orders_by_local_hour
SELECT extract(hour FROM o.placed_at AT TIME ZONE s.time_zone) AS hour, count(*) FROM orders o JOIN shops s ON s.id = o.shop_id
WHERE s.id = :shop_id GROUP BY 1 ORDER BY 1;
-- name: order_cursor
SELECT id, placed_at, status FROM orders WHERE shop_id = :shop_id AND (placed_at, id) < (:time, :id) AND status <> 'cart'
ORDER BY placed_at DESC, id DESC LIMIT 10;
-- name: due_orders
SELECT id, placed_at + delay AS due_at, pickup_at - placed_at AS wait FROM orders
WHERE shop_id = :shop_id AND placed_at + delay > pickup_at ORDER BY placed_at + delay, id LIMIT 10;
-- name: pickups
SELECT id, pickup_at, pickup_at::timestamptz AS instant FROM orders WHERE shop_id = :shop_id AND pickup_at >= :time::timestamptz
ORDER BY pickup_at, id LIMIT 10;
-- name: orders_by_customer
SELECT o.id, coalesce(c.name, 'Guest') AS name FROM orders o LEFT JOIN customers c ON c.id = o.customer_id
WHERE o.shop_id = :shop_id ORDER BY coalesce(c.name, 'Guest'), o.id LIMIT 15;
-- name: order_details
SELECT o.id, (
    SELECT json_agg(json_build_object('title', p.title, 'total', i.quantity * p.price, 'at', o.placed_at) ORDER BY p.title, i.id)
    FROM order_items i JOIN products p ON p.id = i.product_id WHERE i.order_id = o.id) AS items
FROM orders o WHERE o.shop_id = :shop_id ORDER BY o.id DESC LIMIT 10;
-- name: board
SELECT status, count(*), string_agg(DISTINCT c.name, '; ' ORDER BY c.name) AS names
FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.shop_id = :shop_id GROUP BY status ORDER BY status;
-- name: inbox
SELECT o.id, m.author, m.sent_at::text AS sent_at FROM orders o
CROSS JOIN LATERAL (SELECT * FROM messages WHERE order_id = o.id ORDER BY sent_at DESC, id LIMIT 1) m
WHERE o.shop_id = :shop_id ORDER BY m.sent_at DESC, o.id;
-- name: conversation
SELECT id, concat(author, ': ', body) AS line, date_trunc('day', sent_at) AS day FROM messages
WHERE order_id = :id AND sent_at > :time::timestamptz - interval '1 month' ORDER BY sent_at, id LIMIT 20;
-- name: quick_search
SELECT * FROM (
    (SELECT 'customer' AS kind, id, name::text AS label FROM customers WHERE shop_id = :shop_id AND name >= :text ORDER BY name, id LIMIT 5)
    UNION ALL
    (SELECT 'product', id, title FROM products WHERE shop_id = :shop_id AND title >= :text ORDER BY title, id LIMIT 5)) hits
ORDER BY label, kind, id;
-- name: first_titles
WITH sorted AS (SELECT title FROM products WHERE shop_id = :shop_id ORDER BY title) SELECT * FROM sorted LIMIT 4;

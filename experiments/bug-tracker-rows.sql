-- Rows for the bug tracker of the query corpus: keys of 21 characters, and text of words with a Zipf distribution.
SELECT setseed(0.5);
CREATE FUNCTION make_key(kind text, index float8) RETURNS text RETURN left(md5(kind || floor(index)), 21);
CREATE FUNCTION make_text(word_count int) RETURNS text VOLATILE RETURN (
    SELECT string_agg(left(md5(rank::text), 2 + rank % 7), ' ')
    FROM (SELECT floor(20000 ^ random())::int AS rank FROM generate_series(1, word_count)) words);
INSERT INTO member SELECT make_key('m', i), 'user' || i, make_text(2), 'https://example.com/' || md5(i::text), 'user' FROM generate_series(0, 1999) i;
INSERT INTO product SELECT make_key('p', i), make_text(2), 'product-' || i FROM generate_series(0, 19) i;
INSERT INTO tag SELECT make_key('g', i), make_text(1), make_key('p', i % 20) FROM generate_series(0, 399) i;
INSERT INTO ticket SELECT make_key('t', i), i, make_text(8), random() < 0.3, 17e11 + floor(random() * 1e10), 17e11 + i * 1e5, make_key('m', random() * 2000),
    make_key('m', random() * 2000), make_text(80), 'public', make_key('p', i % 20) FROM generate_series(0, 99999) i;
INSERT INTO reply SELECT make_key('r', i), make_key('t', random() ^ 2 * 100000), 17e11 + i * 1e4, make_text(30), make_key('m', random() * 2000) FROM generate_series(0, 399999) i;
INSERT INTO "ticketTag" SELECT make_key('g', i % 20 + 20 * floor(random() * 20)), make_key('t', i / 20 / 2 * 20 + i % 20), make_key('p', i % 20) FROM generate_series(0, 199999) i ON CONFLICT DO NOTHING;
INSERT INTO reaction SELECT make_key('e', i), '+1', make_key('r', random() * 400000), make_key('m', random() * 2000), 17e11 + i FROM generate_series(0, 99999) i;
INSERT INTO "readMarker" SELECT make_key('m', random() * 2000), make_key('t', random() * 100000), 17e11 + i FROM generate_series(0, 199999) i ON CONFLICT DO NOTHING;

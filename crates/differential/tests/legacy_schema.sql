-- Objects that livejoin does not store, next to those that it does.
CREATE SCHEMA audit;
CREATE TYPE address AS (street text, city text);
CREATE TYPE weight_range AS RANGE (subtype = double precision);
CREATE DOMAIN host AS inet NOT NULL;
CREATE TABLE "Accounts" (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    avatar varbit NOT NULL DEFAULT '0',
    "displayName" text COLLATE "C" DEFAULT 'a' || chr(10),
    sorted_name text COLLATE ucs_basic,
    last_address host,
    search tsvector GENERATED ALWAYS AS (to_tsvector('simple', "displayName")) STORED,
    opens_at time(3) DEFAULT '09:00', closes_at timetz, country char(2), flags bit varying(8), kind "char",
    home address, weights weight_range, active_during tstzrange, balance money, document xml, location point,
    notice interval day to second(3), grace interval(2), networks cidr[],
    matrix integer[][] DEFAULT '{{1,2},{3,4}}',
    created_at timestamptz DEFAULT (now() AT TIME ZONE 'utc'), valid_until date DEFAULT 'infinity',
    token text DEFAULT encode(sha256(random()::text::bytea), 'hex'), settings jsonb DEFAULT '{"a": [1]}',
    is_internal boolean GENERATED ALWAYS AS ("displayName" ~* '^admin' OR "displayName" SIMILAR TO 'x%') STORED,
    pattern boolean DEFAULT ('a' ~ 'b' AND point(1, 2) <@ box '(0,0),(3,3)'),
    EXCLUDE USING gist (active_during WITH &&)
);
ALTER TABLE "Accounts" ALTER COLUMN avatar SET STORAGE EXTERNAL;
CREATE INDEX ON "Accounts" USING gin (search);
CREATE TABLE sessions (id serial PRIMARY KEY, account_id bigint REFERENCES "Accounts", country text);
CREATE TABLE audit.events (at timestamptz DEFAULT now(), payload jsonb);
CREATE TABLE blocked_hosts (address inet PRIMARY KEY, reason text);
CREATE TABLE vehicles (id serial PRIMARY KEY, name text NOT NULL DEFAULT '');
CREATE TABLE trucks (axle_count integer, PRIMARY KEY (id)) INHERITS (vehicles);
CREATE TABLE archived_vehicles () INHERITS (vehicles);
CREATE TABLE addresses OF address;
CREATE TABLE placeholder ();
CREATE UNLOGGED TABLE cache (key text PRIMARY KEY, value bytea);
CREATE TABLE measurements (at date, value real) PARTITION BY RANGE (at);
CREATE TABLE measurements_2024 PARTITION OF measurements FOR VALUES FROM ('2024-01-01') TO ('2025-01-01');
CREATE MATERIALIZED VIEW session_counts AS SELECT count(*) FROM sessions;
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
CREATE TRIGGER touch BEFORE UPDATE ON sessions FOR EACH ROW EXECUTE FUNCTION touch();

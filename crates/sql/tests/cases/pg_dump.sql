--
-- PostgreSQL database dump
--

\restrict example

-- Dumped from database version 15.18 (Debian 15.18-0+deb12u1)
-- Dumped by pg_dump version 15.18 (Debian 15.18-0+deb12u1)

SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;

--
-- Name: audit; Type: SCHEMA; Schema: -; Owner: postgres
--

CREATE SCHEMA audit;


ALTER SCHEMA audit OWNER TO postgres;

--
-- Name: Priority; Type: TYPE; Schema: public; Owner: postgres
--

CREATE TYPE public."Priority" AS ENUM (
    'low',
    'it''s urgent'
);


ALTER TYPE public."Priority" OWNER TO postgres;

--
-- Name: email; Type: DOMAIN; Schema: public; Owner: postgres
--

CREATE DOMAIN public.email AS character varying(200)
	CONSTRAINT email_check CHECK (((VALUE)::text ~~ '%@%'::text));


ALTER DOMAIN public.email OWNER TO postgres;

--
-- Name: pair; Type: TYPE; Schema: public; Owner: postgres
--

CREATE TYPE public.pair AS (
	a integer,
	b integer
);


ALTER TYPE public.pair OWNER TO postgres;

--
-- Name: sign_of(integer); Type: FUNCTION; Schema: public; Owner: postgres
--

CREATE FUNCTION public.sign_of(x integer) RETURNS integer
    LANGUAGE sql
    BEGIN ATOMIC
 SELECT 1;
 SELECT
         CASE
             WHEN (x > 0) THEN 1
             ELSE 0
         END AS "case";
END;


ALTER FUNCTION public.sign_of(x integer) OWNER TO postgres;

--
-- Name: touch(); Type: FUNCTION; Schema: public; Owner: postgres
--

CREATE FUNCTION public.touch() RETURNS trigger
    LANGUAGE plpgsql
    AS $$ BEGIN NEW.created_at := now(); RETURN NEW; END; $$;


ALTER FUNCTION public.touch() OWNER TO postgres;

SET default_tablespace = '';

--
-- Name: events; Type: TABLE; Schema: audit; Owner: postgres
--

CREATE TABLE audit.events (
    day date NOT NULL,
    sequence bigint NOT NULL,
    payload json
)
PARTITION BY RANGE (day);


ALTER TABLE audit.events OWNER TO postgres;

SET default_table_access_method = heap;

--
-- Name: events_2030; Type: TABLE; Schema: audit; Owner: postgres
--

CREATE TABLE audit.events_2030 (
    day date NOT NULL,
    sequence bigint NOT NULL,
    payload json
);


ALTER TABLE audit.events_2030 OWNER TO postgres;

--
-- Name: Issues; Type: TABLE; Schema: public; Owner: postgres
--

CREATE TABLE public."Issues" (
    id integer NOT NULL,
    owner_id bigint,
    priority public."Priority" DEFAULT 'low'::public."Priority" NOT NULL,
    points numeric(6,2) DEFAULT '-1'::integer,
    doubled numeric GENERATED ALWAYS AS ((points * (2)::numeric)) STORED,
    tags character varying(20)[] DEFAULT ARRAY[]::character varying[],
    fields jsonb DEFAULT '{"a": 1}'::jsonb,
    created_at timestamp(3) without time zone DEFAULT CURRENT_TIMESTAMP,
    estimate interval DEFAULT '1 day'::interval,
    score double precision,
    CONSTRAINT "Issues_points_check" CHECK ((points >= ('-1'::integer)::numeric))
)
WITH (fillfactor='80');


ALTER TABLE public."Issues" OWNER TO postgres;

--
-- Name: Issues_id_seq; Type: SEQUENCE; Schema: public; Owner: postgres
--

ALTER TABLE public."Issues" ALTER COLUMN id ADD GENERATED ALWAYS AS IDENTITY (
    SEQUENCE NAME public."Issues_id_seq"
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1
);


--
-- Name: open_issues; Type: VIEW; Schema: public; Owner: postgres
--

CREATE VIEW public.open_issues AS
 SELECT "Issues".id
   FROM public."Issues";


ALTER TABLE public.open_issues OWNER TO postgres;

--
-- Name: totals; Type: MATERIALIZED VIEW; Schema: public; Owner: postgres
--

CREATE MATERIALIZED VIEW public.totals AS
 SELECT count(*) AS count
   FROM public."Issues"
  WITH NO DATA;


ALTER TABLE public.totals OWNER TO postgres;

--
-- Name: users; Type: TABLE; Schema: public; Owner: postgres
--

CREATE TABLE public.users (
    id bigint NOT NULL,
    address public.email NOT NULL,
    "displayName" text DEFAULT 'anonymous'::text COLLATE pg_catalog."C",
    token uuid DEFAULT gen_random_uuid(),
    is_admin boolean DEFAULT false NOT NULL
);
ALTER TABLE ONLY public.users ALTER COLUMN address SET STATISTICS 500;

ALTER TABLE ONLY public.users REPLICA IDENTITY FULL;


ALTER TABLE public.users OWNER TO postgres;

--
-- Name: TABLE users; Type: COMMENT; Schema: public; Owner: postgres
--

COMMENT ON TABLE public.users IS 'People; one row each';


--
-- Name: users_id_seq; Type: SEQUENCE; Schema: public; Owner: postgres
--

CREATE SEQUENCE public.users_id_seq
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;


ALTER TABLE public.users_id_seq OWNER TO postgres;

--
-- Name: users_id_seq; Type: SEQUENCE OWNED BY; Schema: public; Owner: postgres
--

ALTER SEQUENCE public.users_id_seq OWNED BY public.users.id;


--
-- Name: events_2030; Type: TABLE ATTACH; Schema: audit; Owner: postgres
--

ALTER TABLE ONLY audit.events ATTACH PARTITION audit.events_2030 FOR VALUES FROM ('2030-01-01') TO ('2031-01-01');


--
-- Name: users id; Type: DEFAULT; Schema: public; Owner: postgres
--

ALTER TABLE ONLY public.users ALTER COLUMN id SET DEFAULT nextval('public.users_id_seq'::regclass);


--
-- Name: events events_pkey; Type: CONSTRAINT; Schema: audit; Owner: postgres
--

ALTER TABLE ONLY audit.events
    ADD CONSTRAINT events_pkey PRIMARY KEY (day, sequence);


--
-- Name: events_2030 events_2030_pkey; Type: CONSTRAINT; Schema: audit; Owner: postgres
--

ALTER TABLE ONLY audit.events_2030
    ADD CONSTRAINT events_2030_pkey PRIMARY KEY (day, sequence);


--
-- Name: Issues Issues_pkey; Type: CONSTRAINT; Schema: public; Owner: postgres
--

ALTER TABLE ONLY public."Issues"
    ADD CONSTRAINT "Issues_pkey" PRIMARY KEY (id);


--
-- Name: users users_address_key; Type: CONSTRAINT; Schema: public; Owner: postgres
--

ALTER TABLE ONLY public.users
    ADD CONSTRAINT users_address_key UNIQUE (address);


--
-- Name: users users_pkey; Type: CONSTRAINT; Schema: public; Owner: postgres
--

ALTER TABLE ONLY public.users
    ADD CONSTRAINT users_pkey PRIMARY KEY (id);


--
-- Name: events_sequence_idx; Type: INDEX; Schema: audit; Owner: postgres
--

CREATE INDEX events_sequence_idx ON ONLY audit.events USING btree (sequence);


--
-- Name: events_2030_sequence_idx; Type: INDEX; Schema: audit; Owner: postgres
--

CREATE INDEX events_2030_sequence_idx ON audit.events_2030 USING btree (sequence);


--
-- Name: Issues_owner_id_idx; Type: INDEX; Schema: public; Owner: postgres
--

CREATE INDEX "Issues_owner_id_idx" ON public."Issues" USING btree (owner_id) WHERE (points > (0)::numeric);


--
-- Name: events_2030_pkey; Type: INDEX ATTACH; Schema: audit; Owner: postgres
--

ALTER INDEX audit.events_pkey ATTACH PARTITION audit.events_2030_pkey;


--
-- Name: events_2030_sequence_idx; Type: INDEX ATTACH; Schema: audit; Owner: postgres
--

ALTER INDEX audit.events_sequence_idx ATTACH PARTITION audit.events_2030_sequence_idx;


--
-- Name: Issues touch; Type: TRIGGER; Schema: public; Owner: postgres
--

CREATE TRIGGER touch BEFORE UPDATE ON public."Issues" FOR EACH ROW EXECUTE FUNCTION public.touch();


--
-- Name: Issues Issues_owner_id_fkey; Type: FK CONSTRAINT; Schema: public; Owner: postgres
--

ALTER TABLE ONLY public."Issues"
    ADD CONSTRAINT "Issues_owner_id_fkey" FOREIGN KEY (owner_id) REFERENCES public.users(id) ON DELETE CASCADE;


--
-- Name: users own; Type: POLICY; Schema: public; Owner: postgres
--

CREATE POLICY own ON public.users USING ((id = 1));


--
-- Name: users; Type: ROW SECURITY; Schema: public; Owner: postgres
--

ALTER TABLE public.users ENABLE ROW LEVEL SECURITY;

--
-- Name: changes; Type: PUBLICATION; Schema: -; Owner: postgres
--

CREATE PUBLICATION changes WITH (publish = 'insert, update, delete, truncate');


ALTER PUBLICATION changes OWNER TO postgres;

--
-- Name: changes users; Type: PUBLICATION TABLE; Schema: public; Owner: postgres
--

ALTER PUBLICATION changes ADD TABLE ONLY public.users;


--
-- Name: TABLE users; Type: ACL; Schema: public; Owner: postgres
--

GRANT SELECT ON TABLE public.users TO PUBLIC;


--
-- PostgreSQL database dump complete
--

\unrestrict example

CREATE ACCESS METHOD archive TYPE TABLE HANDLER heap_tableam_handler;
CREATE DEFAULT CONVERSION public.latin FOR 'LATIN1' TO 'UTF8' FROM iso8859_1_to_utf8;
ALTER CONVERSION public.latin OWNER TO postgres;
CREATE OR REPLACE TRUSTED PROCEDURAL LANGUAGE sample HANDLER public.sample_handler;
CREATE TRANSFORM FOR integer LANGUAGE sample (FROM SQL WITH FUNCTION public.from_integer(internal));
ALTER LARGE OBJECT 16400 OWNER TO postgres;

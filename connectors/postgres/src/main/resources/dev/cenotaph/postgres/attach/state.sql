-- The database's copy of the fences, its lease, and the agent's progress, as format 1 has them.
-- A new database gets these and then format-2.sql, so that it equals an upgraded one.
CREATE SCHEMA cenotaph;

-- One row. It is restored together with the rows that it describes.
CREATE TABLE cenotaph.state (
  format integer PRIMARY KEY,
  node text,
  agent_pid integer,
  serial bigint NOT NULL DEFAULT 0,
  position bigint NOT NULL DEFAULT 0,
  hash bytea NOT NULL DEFAULT '',
  installed_by xid8,
  progress bytea NOT NULL DEFAULT '',
  purged bytea NOT NULL DEFAULT ''
);
INSERT INTO cenotaph.state (format) VALUES (1);

-- A subject with no row is live at generation 1. Even generations are tombstones.
CREATE TABLE cenotaph.fence (
  subject text COLLATE "C" NOT NULL,
  generation bigint NOT NULL,
  position bigint PRIMARY KEY,
  erased boolean GENERATED ALWAYS AS (generation % 2 = 0) STORED,
  -- Each row that is read or written is looked up here. A hash index reads one page, a B-tree three.
  EXCLUDE USING hash (subject WITH =)
);

-- Sequences ignore snapshots, so every isolation level sees their newest values. Format 5 makes them logged.
CREATE UNLOGGED SEQUENCE cenotaph.lease MINVALUE -9223372036854775808;
CREATE UNLOGGED SEQUENCE cenotaph.installed_by;

-- Backups that the team has declared, so that certificates can list them.
CREATE TABLE cenotaph.backup (
  id text PRIMARY KEY,
  taken_at timestamptz NOT NULL,
  expires_at timestamptz NOT NULL CHECK (expires_at > taken_at),
  swept bytea NOT NULL,
  purged bytea NOT NULL
);

CREATE FUNCTION cenotaph.now_ms() RETURNS bigint
RETURN (date_part('epoch', clock_timestamp()) * 1000)::bigint;

CREATE TABLE cenotaph.refusal (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  boot_id bigint NOT NULL,
  at_ms bigint NOT NULL DEFAULT cenotaph.now_ms(),
  subject text NOT NULL,
  reason text NOT NULL,
  expected bigint NOT NULL,
  observed bigint NOT NULL
);

CREATE SCHEMA cenotaph_link;
CREATE EXTENSION IF NOT EXISTS dblink SCHEMA cenotaph_link;
CREATE TABLE cenotaph_link.login (role name PRIMARY KEY, password text NOT NULL);

-- The database's copy of the fences, its lease, and the agent's progress.
CREATE SCHEMA cenotaph;
GRANT USAGE ON SCHEMA cenotaph TO PUBLIC;

-- One row. It is restored together with the rows that it describes.
CREATE TABLE cenotaph.state (
  format integer PRIMARY KEY,
  node text,
  serial bigint NOT NULL DEFAULT 0,
  position bigint NOT NULL DEFAULT 0,
  hash bytea NOT NULL DEFAULT '',
  installed_by xid8,
  progress bytea NOT NULL DEFAULT '',
  purged bytea NOT NULL DEFAULT ''
);
INSERT INTO cenotaph.state (format) VALUES (1);

CREATE TABLE cenotaph.attached (relation regclass PRIMARY KEY, subject name NOT NULL);

-- A subject with no row is live at generation 1. Even generations are tombstones.
CREATE TABLE cenotaph.fence (
  subject text COLLATE "C" PRIMARY KEY,
  generation bigint NOT NULL,
  position bigint NOT NULL,
  erased boolean GENERATED ALWAYS AS (generation % 2 = 0) STORED
);
CREATE INDEX ON cenotaph.fence (position);
GRANT SELECT ON cenotaph.fence TO PUBLIC;

-- While the table is small, the planner would read all of it for each row that is checked. These
-- rows make it use the index. They change nothing, and no valid id holds a space.
INSERT INTO cenotaph.fence SELECT 'padding ' || n, 1, 0 FROM generate_series(1, 2000) n;

-- Sequences ignore snapshots, so every isolation level sees their newest values. Unlogged ones are
-- reset by a crash, and reach neither a base backup nor a standby.
CREATE UNLOGGED SEQUENCE cenotaph.lease MINVALUE -9223372036854775808;
CREATE UNLOGGED SEQUENCE cenotaph.installed_by;
GRANT SELECT ON SEQUENCE cenotaph.lease, cenotaph.installed_by TO PUBLIC;

-- Differs for each start of the server and each copy of the database. A lease is stored as this
-- plus its end, so one that was carried over by a dump or a cold copy is a meaningless number.
CREATE FUNCTION cenotaph.epoch() RETURNS bigint STABLE
RETURN hashtextextended(pg_relation_filepath('cenotaph.lease') COLLATE "C",
  (date_part('epoch', pg_postmaster_start_time()) * 1000000)::bigint) >> 2;

CREATE FUNCTION cenotaph.now_ms() RETURNS bigint
RETURN (date_part('epoch', clock_timestamp()) * 1000)::bigint;

-- No lease is longer than 60.5 s.
CREATE FUNCTION cenotaph.leased() RETURNS boolean
RETURN (width_bucket(
  (pg_sequence_last_value('cenotaph.lease') - cenotaph.epoch() - cenotaph.now_ms())::float8,
  1, 61000, 1) = 1) IS TRUE;

-- Whether the caller's snapshot shows every installed fence.
CREATE FUNCTION cenotaph.sees_all() RETURNS boolean
RETURN pg_visible_in_snapshot(
  pg_sequence_last_value('cenotaph.installed_by')::text::xid8, pg_current_snapshot());

-- Called after fences have been committed. The lock keeps a late call from setting an older value.
CREATE FUNCTION cenotaph.publish() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('cenotaph.installed_by'::regclass::oid::integer, 0);
  PERFORM setval('cenotaph.installed_by', installed_by::text::bigint) FROM cenotaph.state;
END $$;

-- For an app that has passed a barrier: fails unless this database has the fences that it gave.
CREATE FUNCTION cenotaph.require(least_position bigint) RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT cenotaph.leased() THEN
    PERFORM cenotaph.closed();
  END IF;
  IF (SELECT max(position) FROM cenotaph.fence) < least_position
      AND cenotaph.newest('SELECT max(position) FROM cenotaph.fence')::bigint < least_position THEN
    PERFORM cenotaph.closed();
  END IF;
END $$;

-- Backups that the team has declared, so that certificates can list them.
CREATE TABLE cenotaph.backup (
  id text PRIMARY KEY,
  taken_at timestamptz NOT NULL,
  expires_at timestamptz NOT NULL CHECK (expires_at > taken_at),
  swept bytea NOT NULL,
  purged bytea NOT NULL
);

CREATE FUNCTION cenotaph.note_backup(id text, kept_for interval) RETURNS void LANGUAGE sql AS $$
  INSERT INTO cenotaph.backup SELECT id, now(), now() + kept_for, progress, purged FROM cenotaph.state
$$;

-- The database's copy of the fences, its lease, and the agent's progress.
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

CREATE TABLE cenotaph.attached (relation regclass PRIMARY KEY, subject name NOT NULL);

-- A subject with no row is live at generation 1. Even generations are tombstones.
CREATE TABLE cenotaph.fence (
  subject text COLLATE "C" NOT NULL,
  generation bigint NOT NULL,
  position bigint PRIMARY KEY,
  erased boolean GENERATED ALWAYS AS (generation % 2 = 0) STORED,
  -- Each row that is read or written is looked up here. A hash index reads one page, a B-tree three.
  EXCLUDE USING hash (subject WITH =)
);

-- While the table is small, the planner would read all of it for each row that is checked. These
-- rows make it use the index. They change nothing, and no valid id holds a space.
CREATE FUNCTION cenotaph.pad() RETURNS void LANGUAGE sql AS $$
  INSERT INTO cenotaph.fence SELECT 'padding ' || n, 1, -n FROM generate_series(0, 1999) n
  ON CONFLICT DO NOTHING;
  ANALYZE (SKIP_LOCKED) cenotaph.fence
$$;
SELECT cenotaph.pad();

-- Sequences ignore snapshots, so every isolation level sees their newest values. Unlogged ones are
-- reset by a crash, and reach neither a base backup nor a standby.
CREATE UNLOGGED SEQUENCE cenotaph.lease MINVALUE -9223372036854775808;
CREATE UNLOGGED SEQUENCE cenotaph.installed_by;

-- Differs for each start of the server and each copy of the database. A lease is stored as this
-- plus its end, so one that was carried over by a dump or a cold copy is a meaningless number.
CREATE FUNCTION cenotaph.epoch() RETURNS bigint STABLE
RETURN hashtextextended(pg_relation_filepath('cenotaph.lease') COLLATE "C",
  (date_part('epoch', pg_postmaster_start_time()) * 1000000)::bigint) >> 2;

-- The same, worked out once for each plan. A plan ends with its server's start, and one that names
-- the sequence is made again when the sequence is.
CREATE FUNCTION cenotaph.planned_epoch() RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN cenotaph.epoch();
END $$;

CREATE FUNCTION cenotaph.now_ms() RETURNS bigint
RETURN (date_part('epoch', clock_timestamp()) * 1000)::bigint;

-- From 1 to 65,536 ms are left. No lease is longer than 60.5 s.
CREATE FUNCTION cenotaph.leased() RETURNS boolean
RETURN ((pg_sequence_last_value('cenotaph.lease') - (cenotaph.planned_epoch() + 1)
  - cenotaph.now_ms()) >> 16 = 0) IS TRUE;

-- A database that is closed opens only after a sweep, so the triggers and foreign keys that a sweep
-- sets off need no lease.
CREATE FUNCTION cenotaph.sweeping() RETURNS boolean STABLE
RETURN (current_setting('cenotaph.sweeping', true) = 'on'
  AND current_setting('is_superuser') = 'on') IS TRUE;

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

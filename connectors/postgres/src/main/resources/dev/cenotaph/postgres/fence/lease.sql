-- The lease, and which agent may grant it.

-- Differs for each start of the server and each copy of the database. A lease is stored as this
-- plus its end, so one that was carried over by a dump or a cold copy is a meaningless number.
CREATE OR REPLACE FUNCTION cenotaph.epoch() RETURNS bigint STABLE
RETURN hashtextextended(pg_relation_filepath('cenotaph.lease') COLLATE "C",
  (date_part('epoch', pg_postmaster_start_time()) * 1000000)::bigint) >> 2;

-- The same, worked out once for each plan. A plan ends with its server's start, and one that names
-- the sequence is made again when the sequence is.
CREATE OR REPLACE FUNCTION cenotaph.planned_epoch() RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN cenotaph.epoch();
END $$;

-- From 1 to 65,536 ms are left. No lease is longer than 60.5 s.
CREATE OR REPLACE FUNCTION cenotaph.is_running(lease bigint) RETURNS boolean
RETURN ((lease - (cenotaph.planned_epoch() + 1) - cenotaph.now_ms()) >> 16 = 0) IS TRUE;

-- A backend's crash leaves the epoch as it is, and has a standby replay its older leases again. The server sets this
-- time whenever it sets up its shared memory.
CREATE OR REPLACE FUNCTION cenotaph_private.recovery_epoch() RETURNS bigint
RETURN (SELECT hashint8extended((date_part('epoch', stats_reset) * 1000000)::bigint, 0) >> 3 FROM pg_stat_get_recovery_prefetch());

-- A standby's lease comes through the WAL, in one of these sequences. Each means something to one start of one
-- server only. See Standbys.java.
CREATE OR REPLACE FUNCTION cenotaph.leased_as_standby() RETURNS boolean LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  recovery bigint := cenotaph_private.recovery_epoch();
BEGIN
  FOR slot IN 0..7 LOOP
    IF cenotaph.is_running(pg_sequence_last_value(('cenotaph.standby_lease_' || slot)::regclass) - recovery) THEN
      -- A step of the clock could revive that lease, and a standby can write nothing to end it. So the agent also holds
      -- this lock here until the lease's end.
      RETURN NOT pg_try_advisory_xact_lock_shared('cenotaph.standby_ticket'::regclass::oid::integer, 0);
    END IF;
  END LOOP;
  RETURN false;
END $$;

-- A backend's crash can lose commits, and leaves the epoch as it is. It empties this table. See note_run in history.sql.
CREATE OR REPLACE FUNCTION cenotaph.run_is_noted() RETURNS boolean
RETURN pg_relation_size('cenotaph.run') > 0;

-- The same, worked out once for each plan. Once true, it stays so until a crash ends the session.
CREATE OR REPLACE FUNCTION cenotaph.run_was_noted() RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN cenotaph.run_is_noted();
END $$;

CREATE OR REPLACE FUNCTION cenotaph.leased() RETURNS boolean
RETURN CASE WHEN pg_is_in_recovery() THEN cenotaph.leased_as_standby()
  ELSE cenotaph.is_running(pg_sequence_last_value('cenotaph.lease')) AND (cenotaph.run_was_noted() OR cenotaph.run_is_noted())
    -- The time is read last, or a pause in between would look like a step back.
    AND (pg_sequence_last_value('cenotaph.clock') > cenotaph.now_ms()) IS NOT TRUE END;

-- Notes how far the clock has come, and ends the lease if it has gone back by more than 100 ms. The agent calls this
-- with each heartbeat, and so does whoever finds the database closed. Only a new lease starts afresh.
CREATE OR REPLACE FUNCTION cenotaph_private.mind_clock(afresh boolean DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  passed bigint;
BEGIN
  IF current_setting('transaction_read_only') = 'off' THEN
    passed := CASE WHEN NOT afresh THEN pg_sequence_last_value('cenotaph.clock') END;
    PERFORM setval('cenotaph.clock', greatest(passed, cenotaph.now_ms() - 100, CASE WHEN cenotaph.now_ms() < passed
      THEN least(pg_sequence_last_value('cenotaph.lease') - cenotaph.epoch(), passed + 65536) END));
  END IF;
END $$;

-- Sleeps for up to 0.1 s by the monotonic clock, as a throttled ANALYZE does between pages. pg_sleep goes by the time of
-- day, so after a step back it would not return until the clock had caught up.
CREATE OR REPLACE FUNCTION cenotaph_private.nap() RETURNS void LANGUAGE plpgsql
SET vacuum_cost_delay = 12 SET vacuum_cost_limit = 1 SET vacuum_cost_page_hit = 4 SET vacuum_cost_page_miss = 4 AS $$
BEGIN
  ANALYZE cenotaph.pillow;
END $$;

-- Destroys a lease once its time is up, so that no step of the clock revives it. The server goes on with this after
-- the agent has died. It returns then, or once a later agent has granted a lease.
CREATE OR REPLACE PROCEDURE cenotaph_private.time_leases(by_owner bigint) LANGUAGE plpgsql AS $$
DECLARE
  lease bigint;
  timed bigint;
  left_ms float8;
  nap json;
BEGIN
  LOOP
    lease := pg_sequence_last_value('cenotaph.lease');
    EXIT WHEN lease IS NULL;
    IF lease IS DISTINCT FROM timed THEN
      EXIT WHEN timed IS NOT NULL AND EXISTS (SELECT FROM cenotaph.state WHERE owner <> by_owner);
      timed := lease;
      left_ms := 65536;
    END IF;
    PERFORM cenotaph_private.mind_clock() WHERE pg_sequence_last_value('cenotaph.clock') > cenotaph.now_ms();
    left_ms := least(left_ms, lease - cenotaph.epoch() - greatest(cenotaph.now_ms(), pg_sequence_last_value('cenotaph.clock')));
    -- Each grant takes this lock too.
    IF left_ms <= 0 AND pg_try_advisory_xact_lock('cenotaph.clock'::regclass::oid::integer, 0) THEN
      PERFORM setval('cenotaph.lease', cenotaph.epoch()) WHERE pg_sequence_last_value('cenotaph.lease') = timed;
      EXIT WHEN FOUND;
    END IF;
    COMMIT;
    -- This is the only time that SQL can have from the monotonic clock.
    EXECUTE 'EXPLAIN (ANALYZE, FORMAT JSON) SELECT cenotaph_private.nap()' INTO nap;
    left_ms := left_ms - (nap -> 0 ->> 'Execution Time')::float8;
    COMMIT;
    -- It must not spin if someone has emptied that table.
    PERFORM pg_sleep(0.1) WHERE (nap -> 0 ->> 'Execution Time')::float8 < 10;
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION cenotaph.is_agent() RETURNS boolean STABLE LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT pg_has_role(session_user, nspowner, 'USAGE') FROM pg_namespace WHERE nspname = 'cenotaph');
END $$;

-- A database that is closed opens only after a sweep, so the triggers and foreign keys that a sweep
-- sets off need no lease.
CREATE OR REPLACE FUNCTION cenotaph.sweeping() RETURNS boolean STABLE
RETURN (current_setting('cenotaph.sweeping', true) IS NOT DISTINCT FROM 'on'
  AND cenotaph.is_agent()) IS TRUE;

-- On a standby, pg_current_snapshot() does not list the transactions that were running.
CREATE OR REPLACE FUNCTION cenotaph.sees_all_as_standby() RETURNS boolean STABLE LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT installed_by::text::bigint FROM cenotaph.state) >= pg_sequence_last_value('cenotaph.standby_installed_by');
END $$;

-- Whether the caller's snapshot shows every installed fence.
CREATE OR REPLACE FUNCTION cenotaph.sees_all() RETURNS boolean
RETURN CASE WHEN pg_is_in_recovery() THEN cenotaph.sees_all_as_standby() ELSE pg_visible_in_snapshot(
  xid8in(int8out(pg_sequence_last_value('cenotaph.installed_by'))), pg_current_snapshot()) END;

-- Called after fences have been committed. The lock keeps a late call from setting an older value.
CREATE OR REPLACE FUNCTION cenotaph.publish() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock('cenotaph.installed_by'::regclass::oid::integer, 0);
  PERFORM setval('cenotaph.installed_by', installed_by::text::bigint),
    setval('cenotaph.standby_installed_by', installed_by::text::bigint) FROM cenotaph.state;
END $$;

-- A standby that crashes serves while it replays its WAL again, which could take it back to before a table was fenced.
-- It never goes back past a commit that deletes a file, so this has the transaction delete one.
CREATE OR REPLACE FUNCTION cenotaph_private.pin_standbys() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  CREATE SEQUENCE cenotaph_private.pin;
  DROP SEQUENCE cenotaph_private.pin;
END $$;

-- Whether no later agent has claimed the database, which none can until this transaction ends.
CREATE OR REPLACE FUNCTION cenotaph.still_owned(by_owner bigint) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock_shared('cenotaph.lease'::regclass::oid::integer, 0);
  RETURN NOT EXISTS (SELECT FROM cenotaph.state WHERE owner > by_owner);
END $$;

-- Every table that a sweep, a count or an export can touch. It reads cenotaph.attached.
CREATE OR REPLACE VIEW cenotaph_private.touched AS
SELECT oid::regclass AS relation FROM pg_class WHERE relkind IN ('r', 'p') AND (
  relnamespace IN ('cenotaph'::regnamespace, 'cenotaph_private'::regnamespace, 'cenotaph_link'::regnamespace)
  OR oid IN (SELECT relation FROM cenotaph.attached));

-- Locks these tables, or all of those, as a transaction's first step. It holds none while it waits,
-- so it cannot deadlock with a statement that locks several, and have that one cancelled.
CREATE OR REPLACE FUNCTION cenotaph_private.lock_together(tables text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  deadline timestamptz := clock_timestamp() + '2 s';
BEGIN
  LOOP
    BEGIN
      LOCK cenotaph.state, cenotaph_private.fence, cenotaph.attached IN ACCESS SHARE MODE NOWAIT;
      EXECUTE format('LOCK %s IN ACCESS SHARE MODE NOWAIT',
        coalesce(nullif(tables, ''), (SELECT string_agg(relation::text, ', ') FROM cenotaph_private.touched)));
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      IF clock_timestamp() > deadline THEN
        RAISE;
      END IF;
    END;
    PERFORM pg_sleep(0.01);
  END LOOP;
END $$;

-- Ends the transactions of earlier agents, because one that is paused would never let go.
CREATE OR REPLACE FUNCTION cenotaph.end_other_agents() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  lock oid := 'cenotaph.lease'::regclass;
BEGIN
  FOR attempt IN 1..1000 LOOP
    IF pg_try_advisory_xact_lock(lock::integer, 0) THEN
      RETURN;
    END IF;
    BEGIN
      PERFORM pg_terminate_backend(pid) FROM pg_locks
      WHERE locktype = 'advisory' AND (classid, objid, objsubid) = (lock, 0::oid, 2) AND granted
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
    EXCEPTION WHEN insufficient_privilege THEN
      -- The earlier agent was a superuser, so this one can only wait for its transaction to end.
    END;
    PERFORM pg_sleep(0.005);
  END LOOP;
  RAISE 'an earlier agent still has a transaction open';
END $$;

-- While the fences are few, the planner would read them all for each row that is checked.
-- These rows make it use the index. They change nothing, and a real fence takes the place of its own.
CREATE OR REPLACE FUNCTION cenotaph.pad() RETURNS void LANGUAGE sql AS $$
  INSERT INTO cenotaph_private.fence SELECT 'padding ' || n, 1, -n FROM generate_series(0, 1999) n
  ON CONFLICT DO NOTHING;
  ANALYZE (SKIP_LOCKED) cenotaph_private.fence
$$;

-- Lists a backup on certificates.
CREATE OR REPLACE FUNCTION cenotaph.note_backup(id text, kept_for interval) RETURNS void LANGUAGE sql AS $$
  INSERT INTO cenotaph.backup SELECT id, now(), now() + kept_for, progress, purged FROM cenotaph.state
$$;

-- Takes it off them again, even if a restore has lost its note.
CREATE OR REPLACE FUNCTION cenotaph.note_backup_deleted(id text) RETURNS void LANGUAGE sql AS $$
  DELETE FROM cenotaph.backup b WHERE b.id = note_backup_deleted.id;
  INSERT INTO cenotaph.deleted_backup VALUES (id, clock_timestamp())
  ON CONFLICT (id) DO UPDATE SET at = excluded.at
$$;

CREATE OR REPLACE FUNCTION cenotaph_private.backup_deleted() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM cenotaph.note_backup_deleted(OLD.id);
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER deleted AFTER DELETE ON cenotaph.backup
FOR EACH ROW EXECUTE FUNCTION cenotaph_private.backup_deleted();

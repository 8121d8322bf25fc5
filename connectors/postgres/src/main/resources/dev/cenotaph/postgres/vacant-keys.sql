-- A key that its holder has left, and that has no rows, is nobody's. See VacantKeys.java.

-- Whether this transaction has announced the name.
CREATE OR REPLACE FUNCTION cenotaph_private.has_announced(name text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN hashtextextended(name COLLATE "C", 0) = ANY (concat('{0', current_setting('cenotaph.announced', true), '}')::bigint[])
    OR EXISTS (SELECT FROM cenotaph.listed
      WHERE writer = (pg_current_xact_id()::text::bigint & 2147483647)::integer AND hash = cenotaph.listing(name));
END $$;

-- The other open transactions that have announced any of the names, and not the exception. It may be asked about some only.
CREATE OR REPLACE FUNCTION cenotaph_private.announcers(names text[], exception text, among text[]) RETURNS text[]
LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(
    SELECT id FROM (
      SELECT virtualtransaction, array_agg(objid::integer) FILTER (WHERE classid = 'cenotaph.heartbeat'::regclass),
        min(objid::integer) FILTER (WHERE classid = 'cenotaph.listed'::regclass)
      FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND pid IS DISTINCT FROM pg_backend_pid()
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND (among IS NULL OR virtualtransaction = ANY (among))
      GROUP BY virtualtransaction) writer (id, locks, lists)
    WHERE (SELECT bool_and(name <> exception) FROM unnest(names || exception) name
      WHERE CASE WHEN cenotaph.announcement(name) = ANY (locks) THEN true
        WHEN lists IS NOT NULL THEN cenotaph_private.has_listed(lists, ARRAY[cenotaph.listing(name)]) END));
EXCEPTION WHEN serialization_failure THEN
  -- One that lists has committed while an old snapshot was probing it.
  RETURN cenotaph_private.announcers(names, exception, among);
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.patience() RETURNS interval RETURN interval '500 ms';

-- Whether there is any such transaction. One may be just about to announce the exception, so this gives each a
-- moment, once.
CREATE OR REPLACE FUNCTION cenotaph_private.others_announce(names text[], exception text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  others text[] := cenotaph_private.announcers(names, exception, NULL);
  awaited text[] := nullif(current_setting('cenotaph.awaited', true), '');
  deadline timestamptz := clock_timestamp() + cenotaph_private.patience();
BEGIN
  WHILE others <> '{}' LOOP
    IF others && awaited THEN
      RETURN true;
    ELSIF clock_timestamp() > deadline THEN
      PERFORM set_config('cenotaph.awaited', (awaited || others)::text, true);
      RETURN true;
    END IF;
    PERFORM pg_sleep(0.002);
    others := cenotaph_private.announcers(names, exception, others);
  END LOOP;
  RETURN false;
END $$;

-- For the judge of a row whose key shows no other. It voids the key's former holders, of which this is the last,
-- unless its rows are only out of sight. The question says whether the tables have a row under the key.
CREATE OR REPLACE FUNCTION cenotaph_private.vacate(
  entry cenotaph.former_holder, names text[], tables integer[], question text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  -- Whoever leaves the key during these checks gets a higher number, and keeps the claim.
  number bigint := nextval('cenotaph.key_order');
  -- Two writers that have both found the key empty must not each take the other's row for the holder's.
  found_empty text := 'found empty ' || entry.n;
  truncated_at pg_snapshot;
BEGIN
  IF EXISTS (SELECT FROM unnest(names) name WHERE cenotaph_private.has_announced('removed ' || name)) THEN
    RETURN;
  END IF;
  FOR truncated_at IN SELECT nullif(current_setting('cenotaph.truncated_' || id, true), '') FROM unnest(tables) id LOOP
    IF truncated_at IS NOT NULL
        AND (entry.left_by = pg_current_xact_id() OR NOT pg_visible_in_snapshot(entry.left_by, truncated_at)) THEN
      RETURN;
    END IF;
  END LOOP;
  PERFORM cenotaph_private.announce(found_empty);
  IF cenotaph_private.others_announce(names, found_empty) THEN
    RETURN;
  END IF;
  -- A writer may have committed since the judge looked.
  IF current_setting('transaction_isolation') = 'read committed' THEN
    IF cenotaph_private.answer(question, to_jsonb(entry))::boolean THEN
      RETURN;
    END IF;
  ELSIF EXISTS (SELECT FROM pg_locks JOIN cenotaph.member USING (relation)
      WHERE id = ANY (tables) AND pid = pg_backend_pid() AND mode = 'AccessExclusiveLock') THEN
    -- The link would wait for this transaction.
    RETURN;
  ELSIF cenotaph_private.ask_anew(question, to_jsonb(entry))::boolean THEN
    RETURN;
  END IF;
  INSERT INTO cenotaph.retaken VALUES (entry.hash, number);
END $$;

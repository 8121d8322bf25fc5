-- A subscription copies its tables side by side, so a joined row can come before its owner's.

CREATE OR REPLACE VIEW cenotaph_private.unnoted_copy AS SELECT srrelid, srsubstate, srsublsn FROM pg_subscription_rel
WHERE srsubstate <> 'r' OR (srsublsn IS NOT NULL
  AND NOT EXISTS (SELECT FROM cenotaph.copied WHERE relation = srrelid AND lsn = srsublsn));

-- Whether any of these tables is being copied, or has a copy that nothing has vouched for. It may be
-- asked only about copies that came after an erasure. See FirstCopies.java.
CREATE OR REPLACE FUNCTION cenotaph_private.in_doubt(tables integer[], only_after_erasure boolean) RETURNS boolean
STABLE LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM cenotaph_private.unnoted_copy) AND NOT EXISTS (SELECT FROM cenotaph.unvouched) THEN
    RETURN false;
  END IF;
  RETURN EXISTS (SELECT FROM cenotaph.unvouched WHERE attached = ANY (tables) AND (after_erasure OR NOT only_after_erasure))
    OR (EXISTS (SELECT FROM cenotaph_private.unnoted_copy JOIN cenotaph.member ON relation = srrelid WHERE id = ANY (tables))
      AND (NOT only_after_erasure OR EXISTS (SELECT FROM cenotaph.fence WHERE generation > 1)));
END $$;

-- Whether a copy into any of these tables has yet to commit.
CREATE OR REPLACE FUNCTION cenotaph_private.copying(tables integer[]) RETURNS boolean
STABLE LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_subscription_rel JOIN cenotaph.member ON relation = srrelid
    WHERE srsubstate IN ('i', 'd') AND id = ANY (tables));
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.doubt(id integer) RETURNS void LANGUAGE sql AS $$
  INSERT INTO cenotaph.unvouched AS u VALUES (id, EXISTS (SELECT FROM cenotaph.fence WHERE generation > 1))
  ON CONFLICT (attached) DO UPDATE SET after_erasure = u.after_erasure OR excluded.after_erasure
$$;

-- It runs at the end of a copy, so that the agent's own note does not wait for this one.
CREATE OR REPLACE FUNCTION cenotaph_private.note_copy() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF cenotaph_private.replicating() AND cenotaph_private.copying(ARRAY[TG_ARGV[0]::integer]) THEN
    PERFORM cenotaph_private.doubt(TG_ARGV[0]::integer);
  END IF;
  RETURN NULL;
END $$;

-- A sweep waits for the subscriptions (CatchUp.java), so one that fails for want of a sweep must say
-- whose. This holds that fence's position, because a sequence outlasts the error.
CREATE UNLOGGED SEQUENCE IF NOT EXISTS cenotaph.stalled_by;

-- The subscription tries again and again, and so comes to name each of the subjects.
CREATE OR REPLACE FUNCTION cenotaph_private.stall(subjects text[]) RETURNS bigint
RETURN (SELECT setval('cenotaph.stalled_by', position) FROM (
  SELECT position FROM cenotaph.fence WHERE subject = ANY (subjects) ORDER BY random() LIMIT 1) f);

-- Failing a read of a shared row that still has an erased owner. See SharedRowGuard.java.

-- The positions of the fences whose subjects may be in this snapshot's shared rows. Those are the fences from
-- the first unswept one on, since a subject's later fence replaces its earlier one. They are all the fences while
-- rows have come in unjudged, or a kept row has been due for longer than the agent takes to clear it.
-- A statement that has a snapshot of its own is spared those that cannot have been acknowledged yet.
CREATE OR REPLACE FUNCTION cenotaph_private.uncleared(own_snapshot boolean) RETURNS int8multirange STABLE
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce((SELECT int8multirange(int8range(0, CASE WHEN own_snapshot AND cenotaph.now_ms() < spared_until_ms
      THEN spared_after ELSE (SELECT greatest(0, max(f.position)) FROM cenotaph.fence f) END, '(]'))
    - CASE WHEN EXISTS (TABLE cenotaph.taken_in) OR (SELECT min(due_ms) FROM cenotaph.reminder) < cenotaph.now_ms() - 5000
      THEN '{}' ELSE cleared END
    FROM cenotaph.state), '{(,)}');
END $$;

-- Whether the running query may be one that an earlier statement began.
CREATE OR REPLACE FUNCTION cenotaph_private.has_cursors() RETURNS boolean STABLE LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_cursors WHERE name <> '' AND creation_time < statement_timestamp());
END $$;

-- Whether a subject has a fence that the snapshot lacks. The second argument is what unseen() gave.
CREATE OR REPLACE FUNCTION cenotaph_private.fenced_since(subject text, unseen jsonb) RETURNS boolean STABLE
LANGUAGE plpgsql AS $$
BEGIN
  IF unseen IS NOT NULL THEN
    RETURN unseen ? subject;
  END IF;
  RETURN cenotaph.generation(subject) <> coalesce(
    (SELECT generation FROM cenotaph.fence f WHERE f.subject = fenced_since.subject COLLATE "C"), 1);
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.not_yet_cleared(relation regclass) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'cenotaph: a shared row of % still has an erased owner, as this transaction sees it', relation
    USING ERRCODE = 'serialization_failure', HINT = 'Retry the transaction. If that goes on failing, the agent '
      'cannot clear the row: end the transaction that holds it, resume the store, or mend what "cenotaph postgres doctor" names.';
END $$;

-- Whether any of these owners of a shared row is erased, and may have been acknowledged. The other arguments are
-- what uncleared() and unseen() gave, and whether the row may have been cleared since the snapshot with no new fence.
CREATE OR REPLACE FUNCTION cenotaph_private.owes(owners text[], uncleared int8multirange, unseen jsonb, touched boolean)
RETURNS boolean STABLE LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  owner text;
BEGIN
  FOREACH owner IN ARRAY array_remove(owners, '?') LOOP
    IF cenotaph_private.fenced_since(cenotaph_private.subject_of(owner), unseen) OR EXISTS (
        SELECT FROM cenotaph_private.fence f WHERE f.subject = cenotaph_private.subject_of(owner) COLLATE "C"
          AND f.live <> cenotaph_private.generation_of(owner) AND (touched OR f.position <@ uncleared)) THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

-- Failing a read of a shared row that still has an erased owner. See SharedRowGuard.java.

-- Asked once for each statement, and null if no shared row needs a look.
--
-- "uncleared" has the positions of the fences whose subjects may be in this snapshot's shared rows. Those are the fences
-- from the first unswept one on, since a subject's later fence replaces its earlier one. They are all the fences while
-- rows have come in unjudged, or a kept row has been due for longer than the agent takes to clear it. A statement that
-- has a snapshot of its own is spared those that cannot have been acknowledged yet.
--
-- "unseen" is what unseen() gives. A cursor keeps its snapshot over many statements, so it counts as an older one.
-- A sweep's own triggers must be able to read what it is clearing.
CREATE OR REPLACE FUNCTION cenotaph_private.doubts() RETURNS jsonb STABLE
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  own_snapshot boolean := current_setting('transaction_isolation') LIKE 'read %committed' AND NOT cenotaph_private.in_cursor();
  uncleared int8multirange;
  unseen jsonb := '{}';
BEGIN
  SELECT int8multirange(int8range(0, CASE WHEN own_snapshot AND cenotaph.now_ms() < spared_until_ms
      THEN spared_after ELSE (SELECT greatest(0, max(f.position)) FROM cenotaph.fence f) END, '(]'))
    - CASE WHEN EXISTS (TABLE cenotaph.taken_in) OR (SELECT min(due_ms) FROM cenotaph.reminder) < cenotaph.now_ms() - 5000
      THEN '{}' ELSE cleared END
  INTO uncleared FROM cenotaph.state;
  IF NOT own_snapshot THEN
    unseen := cenotaph_private.unseen(0);
  END IF;
  IF (own_snapshot AND isempty(uncleared) AND unseen = '{}') OR cenotaph.sweeping() THEN
    RETURN NULL;
  END IF;
  RETURN jsonb_build_object('own_snapshot', own_snapshot, 'uncleared', coalesce(uncleared, '{(,)}'), 'unseen', unseen);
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

-- Whether any of these owners of a shared row is erased, and may have been acknowledged. An older snapshot's row that
-- has been locked or changed since may have been cleared with no new fence, as when it fell due. The version of a row
-- that is being written has no place or no table yet.
CREATE OR REPLACE FUNCTION cenotaph_private.owes(doubts jsonb, owners text[], part oid, place tid, changer xid)
RETURNS boolean STABLE STRICT LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  touched boolean := doubts -> 'own_snapshot' = 'false' AND changer <> 0;
  owner text;
BEGIN
  IF part = 0 OR place = '(4294967295,0)' OR (NOT touched AND doubts ->> 'uncleared' = '{}' AND doubts -> 'unseen' = '{}') THEN
    RETURN false;
  END IF;
  FOREACH owner IN ARRAY array_remove(owners, '?') LOOP
    IF cenotaph_private.fenced_since(cenotaph_private.subject_of(owner), nullif(doubts -> 'unseen', 'null')) OR EXISTS (
        SELECT FROM cenotaph_private.fence f WHERE f.subject = cenotaph_private.subject_of(owner) COLLATE "C"
          AND f.live <> cenotaph_private.generation_of(owner)
          AND (touched OR f.position <@ (doubts ->> 'uncleared')::int8multirange)) THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN false;
END $$;

-- The owners of a link, if none of them is live.
CREATE OR REPLACE FUNCTION cenotaph_private.if_all_erased(owners text[]) RETURNS text[] STABLE
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF cenotaph.sees_all() THEN
    RETURN CASE WHEN owners <@ cenotaph_private.erased(owners) THEN owners ELSE '{}' END;
  END IF;
  RETURN CASE WHEN cenotaph_private.shows(owners, NULL) THEN '{}' ELSE owners END;
END $$;

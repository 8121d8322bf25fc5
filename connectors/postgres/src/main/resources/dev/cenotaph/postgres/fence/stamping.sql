-- The rules by which a write gets its stamps. Each table's judge calls them, with what its rows say.
-- A function that gives a stamp gives null, and one that gives a boolean gives false, for a row that a sweep's
-- trigger writes and that is to be dropped. Any other write that may not be made is refused with an error.

CREATE OR REPLACE FUNCTION cenotaph_private.carried(subject text) RETURNS bigint STABLE
RETURN (nullif(current_setting('cenotaph.carried', true), '')::jsonb ->> subject)::bigint;

-- The subjects that the transaction has named in calls of cenotaph.carry.
CREATE OR REPLACE FUNCTION cenotaph_private.declared(setting text DEFAULT 'cenotaph.declared') RETURNS text[] STABLE
RETURN ARRAY(SELECT value || ':' || key FROM jsonb_each_text(nullif(current_setting(setting, true), '')::jsonb)
  WHERE value IS NOT NULL);

-- Whom a refusal concerns if its row does not say: the one subject that the transaction has carried.
CREATE OR REPLACE FUNCTION cenotaph_private.presumed() RETURNS text STABLE
RETURN CASE WHEN cardinality(cenotaph_private.declared()) = 1 THEN (cenotaph_private.declared())[1] END;

-- Puts a refusal on record that is not about a generation.
CREATE OR REPLACE FUNCTION cenotaph_private.audit_owner(owner text, reason text, attached integer) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  subject text := cenotaph_private.subject_of(owner);
BEGIN
  PERFORM cenotaph_private.audit(coalesce(subject, '(unknown)'), concat_ws('/', reason, attached),
    cenotaph.generation(subject), cenotaph_private.generation_of(owner));
END $$;

-- For a write to an anonymized row, or under one. The owner is the one that it had, if that is on record.
CREATE OR REPLACE FUNCTION cenotaph_private.refuse_anonymized(attached integer, owner text DEFAULT NULL) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF cenotaph.sweeping() THEN
    RETURN false;
  END IF;
  PERFORM cenotaph_private.admit_all(cenotaph_private.declared());
  PERFORM cenotaph_private.audit_owner(owner, 'erased', attached);
  RAISE 'cenotaph: write refused: erased' USING ERRCODE = 'CE001',
    DETAIL = 'The row, or its parent, has been anonymized.', HINT = 'Drop this write.';
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.refuse_move(owner text, attached integer, why text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF cenotaph_private.let_off('CE006', 'owner_changed') THEN
    RETURN;
  END IF;
  PERFORM cenotaph_private.audit_owner(owner, 'owner_changed', attached);
  RAISE 'cenotaph: write refused: owner_changed' USING ERRCODE = 'CE006', DETAIL = why,
    HINT = 'A subject keeps their id. If rows pass between subjects, list the table with "moves": true.';
END $$;

-- Requires each owner that a write states to be live.
CREATE OR REPLACE FUNCTION cenotaph_private.admit_all(owners text[]) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  owner text;
BEGIN
  FOREACH owner IN ARRAY coalesce(owners, '{}') LOOP
    IF (owner COLLATE "C" ~ '^(0|[1-9][0-9]{0,17}):') IS NOT TRUE THEN
      RAISE 'cenotaph: an owner is written GENERATION:SUBJECT, such as 1:ann' USING ERRCODE = 'invalid_parameter_value';
    ELSIF NOT cenotaph_private.admit(cenotaph_private.subject_of(owner), cenotaph_private.generation_of(owner)) THEN
      RETURN false;
    END IF;
  END LOOP;
  RETURN true;
END $$;

-- Requires that a writer under a key which can be reused knows whose key it is. One of the live owners will do.
CREATE OR REPLACE FUNCTION cenotaph_private.prove(live text[], reuse text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  owner text;
  subject text := cenotaph_private.subject_of(live[1]);
BEGIN
  IF reuse = 'never' OR live = '{}' THEN
    RETURN true;
  END IF;
  FOREACH owner IN ARRAY live LOOP
    IF owner = '?' OR cenotaph_private.generation_of(owner) = coalesce(
        cenotaph_private.carried(cenotaph_private.subject_of(owner)), CASE reuse WHEN 'trust' THEN 1 END) THEN
      RETURN true;
    END IF;
  END LOOP;
  -- If the writer meant an erased subject, the event names that one, and not the key's new holder.
  RETURN cenotaph_private.admit_all(cenotaph_private.declared())
    AND cenotaph_private.admit(subject, coalesce(cenotaph_private.carried(subject), CASE reuse WHEN 'trust' THEN 1 END));
END $$;

-- The live ones of a parent's owners. It refuses if there were some, and none is live.
CREATE OR REPLACE FUNCTION cenotaph_private.inherit(owners text[], reuse text, attached integer) RETURNS text[]
LANGUAGE plpgsql AS $$
DECLARE
  live text[];
BEGIN
  IF owners = '{0:}' THEN
    PERFORM cenotaph_private.refuse_anonymized(attached);
    RETURN NULL;
  END IF;
  live := cenotaph_private.live(owners);
  IF live = '{}' AND owners <> '{}' THEN
    PERFORM cenotaph_private.admit_all(owners);
    RETURN NULL;
  END IF;
  RETURN CASE WHEN cenotaph_private.prove(live, reuse) THEN live END;
END $$;

-- For a trigger's insert: the owners of the parent that was deleted last, if it had this key. See table/deleted.sql.
CREATE OR REPLACE FUNCTION cenotaph_private.deleted_parent(setting text, key jsonb) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  parent jsonb := nullif(current_setting(setting, true), '');
BEGIN
  RETURN CASE WHEN pg_trigger_depth() > 1 AND parent -> 0 = key THEN ARRAY(SELECT jsonb_array_elements_text(parent -> 1)) END;
END $$;

-- The stamp for a new key. "joined" is null if the key leads to no row, and "stated" came with the row.
CREATE OR REPLACE FUNCTION cenotaph_private.resolve(has_key boolean, joined text[], stated text[], reuse text, attached integer)
RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
  stated := CASE WHEN '?' = ANY (stated) THEN NULL ELSE cenotaph_private.minus(stated, '{}') END;
  IF NOT cenotaph_private.admit_all(stated) THEN
    RETURN NULL;
  ELSIF joined IS NULL THEN
    RETURN coalesce(stated, CASE WHEN has_key THEN '{?}' ELSE '{}' END::text[]);
  ELSIF reuse = 'never' OR coalesce(stated, '{}') = '{}' THEN
    RETURN cenotaph_private.inherit(joined, reuse, attached);
  ELSIF stated = cenotaph_private.live(joined) THEN
    RETURN stated;
  END IF;
  -- The key has another holder now, and the row may be a copy that was given this key.
  RETURN CASE WHEN stated && cenotaph_private.declared() THEN stated
    ELSE cenotaph_private.inherit(joined, 'carry', attached) END;
END $$;

-- Records who gets a row, and from whom, which is "?" if it was nobody's. See date_moves in history.sql.
CREATE OR REPLACE FUNCTION cenotaph_private.record_move(was text[], now text[], attached integer) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO cenotaph.new_move SELECT receiver, coalesce(giver, '?'), attached
  FROM unnest(now) receiver LEFT JOIN unnest(was) giver ON true WHERE receiver <> ALL (was || '{?}');
  -- So a mere crash loses no move that an app was told of.
  IF FOUND AND current_setting('synchronous_commit') = 'off' THEN
    PERFORM set_config('synchronous_commit', 'local', true);
  END IF;
END $$;

-- Refuses a change of owners that nothing has declared. Only a sweep takes an erased owner off a row.
CREATE OR REPLACE FUNCTION cenotaph_private.allow_move(was text[], now text[], moves boolean, attached integer)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF was <> now AND (moves OR was = '{}') THEN
    PERFORM cenotaph_private.record_move(was, now, attached);
  END IF;
  IF was = now OR was <@ '{?}' THEN
    RETURN true;
  ELSIF NOT cenotaph_private.admit_all(cenotaph_private.minus(was, cenotaph_private.live(was))) THEN
    RETURN false;
  ELSIF NOT (moves AND pg_trigger_depth() = 1) AND now <> cenotaph_private.tidy(was) THEN
    PERFORM cenotaph_private.refuse_move(was[1], attached, CASE WHEN moves
      THEN 'Only the app''s own statement moves a row, and not a trigger or a foreign key.'
      ELSE 'The write would give the row to another owner.' END);
  END IF;
  RETURN true;
END $$;

-- For an update that leaves a link's "owned" columns as they were. No erasure would find them once their subject has
-- left the link. A new generation is the same person.
CREATE OR REPLACE FUNCTION cenotaph_private.require_owners_stay(was text[], now text[], attached integer, columns text)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  leaver text := (SELECT min(owner) FROM unnest(was) owner
    WHERE owner <> '?' AND cenotaph_private.subject_of(owner) NOT IN (SELECT cenotaph_private.subject_of(o) FROM unnest(now) o));
BEGIN
  IF leaver IS NOT NULL AND NOT cenotaph.sweeping() AND NOT cenotaph_private.replicating() THEN
    IF cenotaph_private.let_off('CE006', 'owner_changed') THEN
      RETURN;
    END IF;
    PERFORM cenotaph_private.audit_owner(leaver, 'owner_changed', attached);
    RAISE 'cenotaph: write refused: owner_changed' USING ERRCODE = 'CE006',
      DETAIL = format('A subject would leave a row, and leave behind their own %s.', columns),
      HINT = 'Clear or change those columns first, or in the same update.';
  END IF;
END $$;

-- The stamp of a row whose key has changed.
CREATE OR REPLACE FUNCTION cenotaph_private.relink(was text[], joined text[], reuse text, moves boolean, attached integer)
RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  now text[];
BEGIN
  IF was = cenotaph_private.tidy(joined) OR nullif(cenotaph_private.live(was), '{}') = cenotaph_private.live(joined) THEN
    RETURN was;
  END IF;
  now := cenotaph_private.resolve(true, joined, NULL, reuse, attached);
  RETURN CASE WHEN now IS NOT NULL AND cenotaph_private.allow_move(was, now, moves, attached) THEN now END;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.refuse_referrer(owner text, attached integer) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM cenotaph_private.audit_owner(owner, 'key_in_use', attached);
  RAISE 'cenotaph: this row refers to one that is an erased subject''s' USING ERRCODE = 'CE004',
    HINT = 'Write a new row to refer to. The erased one goes with its sweep, unless it is kept.';
END $$;

-- The stamp of a row that its referrers own: their live owners, and the erased ones that it has yet to be swept for.
-- With no referrer, it keeps its last owners. "gained" are those of the referrer that has just come.
-- "held" are the row's owners by all such links.
CREATE OR REPLACE FUNCTION cenotaph_private.reclaim(was text[], held text[], referrers text[], gained text[], attached integer)
RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  live text[] := nullif(cenotaph_private.minus(cenotaph_private.live(referrers), '{?}'), '{}');
  erased text[] := cenotaph_private.minus(was, cenotaph_private.live(was));
BEGIN
  IF was IS NULL THEN
    -- The back-fill has not come by yet.
    RETURN nullif(cenotaph_private.minus(referrers, '{?}'), '{}');
  ELSIF erased = was AND (erased <> '{}' OR (held <> '{}' AND cenotaph_private.live(held) = '{}'))
      AND cenotaph_private.minus(cenotaph_private.live(gained), '{?}') <> '{}' THEN
    PERFORM cenotaph_private.refuse_referrer(live[1], attached);
  END IF;
  IF held = '{}' THEN
    PERFORM cenotaph_private.record_move(held, gained, attached);
  END IF;
  -- A referrer whose owner was erased after it was judged still takes a row of nobody's along.
  RETURN CASE WHEN live IS NOT NULL THEN cenotaph_private.tidy(erased || live)
    WHEN held = '{}' AND gained <@ referrers THEN cenotaph_private.minus(gained, '{?}') ELSE was END;
END $$;

-- The stamp that a pending row gets at the commit. "id" is its key, if that is a subject's id.
CREATE OR REPLACE FUNCTION cenotaph_private.settled(joined text[], strangers boolean, reuse text, id text, attached integer, relation regclass)
RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  meant text := coalesce(cenotaph_private.carried(id), 1) || ':' || id;
BEGIN
  IF joined IS NOT NULL THEN
    RETURN cenotaph_private.inherit(joined, reuse, attached);
  END IF;
  -- The parent may be missing because it has been swept.
  PERFORM cenotaph_private.admit_all(array_remove(cenotaph_private.declared() || meant, NULL));
  IF strangers OR cenotaph_private.let_off('CE005', 'no_owner') THEN
    RETURN '{}';
  END IF;
  PERFORM cenotaph_private.audit_owner(coalesce(meant, cenotaph_private.presumed()), 'no_owner', attached);
  RAISE 'cenotaph: write refused: no_owner' USING ERRCODE = 'CE005',
    DETAIL = format('A row of %s has a key that leads to no owner, who may have been erased.', relation),
    HINT = 'Write the row in the same transaction as the one that gives it its owner, or drop this write.';
END $$;

-- The generation that an UPDATE carries for a subject link. The row's own is inherited, so it counts only if the
-- statement has set the column. The place is that of the old row.
CREATE OR REPLACE FUNCTION cenotaph_private.observed(subject text, was bigint, now bigint, link text, place text)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  note text := format('cenotaph.stated_%s_%s', link, pg_trigger_depth());
BEGIN
  IF now <> was OR (now IS NOT NULL AND current_setting(note, true) = place) THEN
    PERFORM set_config(note, '', true);
    RETURN now;
  END IF;
  -- An earlier write that stated a generation speaks for the triggers that follow it, but not for the app's next update.
  RETURN coalesce(CASE WHEN pg_trigger_depth() > 1 THEN cenotaph_private.carried(subject)
    ELSE (nullif(current_setting('cenotaph.declared', true), '')::jsonb ->> subject)::bigint END, 1);
END $$;

-- A transaction that has declared a generation which is not live writes nothing, whoever the row is for. Each
-- generation is judged once, and again whenever there are new fences.
CREATE OR REPLACE FUNCTION cenotaph_private.admit_declared() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  fences text;
BEGIN
  IF current_setting('cenotaph.declared', true) <> '' THEN
    fences := concat(pg_sequence_last_value('cenotaph.installed_by'), ' ', (SELECT max(position) FROM cenotaph.fence));
    PERFORM cenotaph_private.admit_all(cenotaph_private.declared(
      CASE current_setting('cenotaph.judged_by', true) WHEN fences THEN 'cenotaph.unjudged' ELSE 'cenotaph.declared' END));
    PERFORM set_config('cenotaph.judged_by', fences, true), set_config('cenotaph.unjudged', '', true);
  END IF;
END $$;

-- Judges a mention. Its generation may be one that the fence filled in, so it speaks for no other write.
CREATE OR REPLACE FUNCTION cenotaph_private.admit_mention(subject text, observed bigint) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  carried text := concat(current_setting('cenotaph.carried', true));
  admitted boolean := cenotaph_private.admit(subject, observed);
BEGIN
  PERFORM set_config('cenotaph.carried', carried, true);
  RETURN admitted;
END $$;

-- Refuses a write to a live owner's row, if its transaction has carried another generation of that subject.
CREATE OR REPLACE FUNCTION cenotaph_private.admit_carried(owners text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM cenotaph_private.admit(subject, cenotaph_private.carried(subject))
  FROM unnest(owners) owner, cenotaph_private.subject_of(owner) subject
  WHERE CASE WHEN cenotaph_private.carried(subject) <> cenotaph_private.generation_of(owner)
    THEN cenotaph_private.current(subject, cenotaph_private.generation_of(owner)) END;
END $$;

-- Whether a policy lets a row through. See withhold in link.sql for the first case. The server also asks about a new
-- row, which has no place yet. If a fence has overtaken that one since it was judged, the refusal must be on record.
CREATE OR REPLACE FUNCTION cenotaph_private.passes(attached integer, place tid, owners text[], unseen jsonb)
RETURNS boolean STABLE LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  context text;
BEGIN
  IF current_setting('cenotaph.withheld', true) <> '' THEN
    GET DIAGNOSTICS context = PG_CONTEXT;
    RETURN cenotaph_private.withhold(attached, owners, context);
  END IF;
  RETURN cenotaph_private.shows(owners, unseen)
    OR (place = '(4294967295,0)' AND cenotaph_private.inherit(owners, 'never', NULL) IS NOT NULL);
END $$;

-- An upsert locks the row that it meets, and then fails by the policy if that row is hidden, before
-- any trigger sees it. So a policy that comes earlier refuses a hidden row which the caller has locked.
CREATE OR REPLACE FUNCTION cenotaph_private.admit_conflict(locker xid, owners text[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT cenotaph_private.shows(owners, NULL) THEN
    PERFORM cenotaph_private.admit_all(owners) FROM pg_locks
    WHERE transactionid = locker AND pid = pg_backend_pid() AND mode = 'ExclusiveLock' AND granted;
  END IF;
  RETURN true;
END $$;

-- For a trigger that is there only for the server to track the columns that it names.
CREATE OR REPLACE FUNCTION cenotaph_private.nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';

-- Judges a delete as an update is judged, by the owners of one link. It is the condition of a trigger that never runs.
-- A foreign key's action is part of someone else's write, and the context's second line is the statement that deletes.
CREATE OR REPLACE FUNCTION cenotaph_private.refuse_stale_delete(owners text[]) RETURNS boolean LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  context text;
BEGIN
  IF cenotaph.sweeping() OR NOT EXISTS (SELECT FROM unnest(owners) owner WHERE cenotaph_private.generation_of(owner) > 1) THEN
    RETURN false;
  END IF;
  GET DIAGNOSTICS context = PG_CONTEXT;
  IF NOT (cenotaph_private.replicating() OR cenotaph_private.carries_each_row()
      OR pg_trigger_depth() > 0 AND split_part(context, chr(10), 2) LIKE '% WHERE $_%OPERATOR(%') THEN
    PERFORM cenotaph_private.prove(cenotaph_private.live(owners), 'trust');
  END IF;
  RETURN false;
END $$;

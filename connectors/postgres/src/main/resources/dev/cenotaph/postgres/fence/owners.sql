-- Owners and stamps. An owner is 'GENERATION:SUBJECT', and a stamp is a sorted array of owners. The owner '?' stands
-- for those of a row that its transaction has yet to write, and '0:' for those that an anonymized row has lost.

CREATE SCHEMA IF NOT EXISTS cenotaph_rules;

CREATE OR REPLACE FUNCTION cenotaph_private.subject_of(owner text) RETURNS text IMMUTABLE
RETURN substr(owner, strpos(owner COLLATE "C", ':') + 1);

CREATE OR REPLACE FUNCTION cenotaph_private.generation_of(owner text) RETURNS bigint IMMUTABLE
RETURN nullif(split_part(owner COLLATE "C", ':', 1), '?')::bigint;

-- The owner that a subject link gives. It runs under an app's search path, so it names the schema of all that it uses.
CREATE OR REPLACE FUNCTION cenotaph_private.named(subject text, generation bigint, stamp text[]) RETURNS text[]
STABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN CASE WHEN subject IS NULL THEN coalesce(stamp, '{}') ELSE ARRAY[pg_catalog.concat(generation, ':', subject)] END;
END $$;

-- A missing stamp never means that the row is nobody's. The argument keeps the planner from calling this.
CREATE OR REPLACE FUNCTION cenotaph_private.unstamped(part regclass) RETURNS text[] STABLE LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'cenotaph: a row of % has no stamp, as this transaction sees it', part USING ERRCODE = 'serialization_failure',
    HINT = 'Retry the transaction, which may be older than the table''s rule. If that goes on failing, attach again.';
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.minus(owners text[], others text[]) RETURNS text[]
IMMUTABLE STRICT LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT DISTINCT owner COLLATE "C" FROM unnest(owners) owner WHERE owner <> ALL (others) ORDER BY 1);
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.tidy(owners text[]) RETURNS text[] IMMUTABLE STRICT LANGUAGE plpgsql AS $$
BEGIN
  IF cardinality(owners) < 2 THEN
    RETURN owners;
  END IF;
  RETURN cenotaph_private.minus(owners, '{}');
END $$;

-- Those that are not live, by the fences in the query's own snapshot.
CREATE OR REPLACE FUNCTION cenotaph_private.erased(owners text[]) RETURNS text[] STABLE STRICT LANGUAGE plpgsql AS $$
DECLARE
  owner text;
  erased text[] := '{}';
BEGIN
  FOREACH owner IN ARRAY owners LOOP
    IF cenotaph_private.generation_of(owner) <> coalesce((SELECT f.live FROM cenotaph_private.fence f
        WHERE f.subject = cenotaph_private.subject_of(owner) COLLATE "C"), 1) THEN
      erased := erased || owner;
    END IF;
  END LOOP;
  RETURN erased;
END $$;

-- Those that are live by the newest fences, for a writer. A sweep of any of them waits for it from here on.
CREATE OR REPLACE FUNCTION cenotaph_private.live(owners text[]) RETURNS text[] STRICT LANGUAGE plpgsql AS $$
DECLARE
  owner text;
  live text[] := '{}';
BEGIN
  FOREACH owner IN ARRAY cenotaph_private.tidy(owners) LOOP
    IF owner = '?' THEN
      live := live || owner;
    ELSIF cenotaph_private.announce(cenotaph_private.subject_of(owner))
        AND cenotaph_private.current(cenotaph_private.subject_of(owner), cenotaph_private.generation_of(owner)) THEN
      live := live || owner;
    END IF;
  END LOOP;
  RETURN live;
END $$;

-- Whether a row shows: it has a live owner, or none at all. The second argument is what unseen() gave.
CREATE OR REPLACE FUNCTION cenotaph_private.shows(owners text[], unseen jsonb) RETURNS boolean STABLE LANGUAGE plpgsql AS $$
DECLARE
  owner text;
  who text;
  live bigint;
BEGIN
  IF unseen IS NULL AND NOT cenotaph_private.open() THEN
    PERFORM cenotaph_private.cannot_judge();
  END IF;
  FOREACH owner IN ARRAY owners LOOP
    who := cenotaph_private.subject_of(owner);
    IF owner = '?' THEN
      RETURN true;
    ELSIF (unseen ? who) IS FALSE THEN
      SELECT f.live INTO live FROM cenotaph_private.fence f WHERE f.subject = who COLLATE "C";
      IF coalesce(live, 1) = cenotaph_private.generation_of(owner) THEN
        RETURN true;
      END IF;
    ELSIF cenotaph_private.current(who, cenotaph_private.generation_of(owner)) THEN
      RETURN true;
    END IF;
  END LOOP;
  RETURN owners = '{}';
END $$;

-- The short way for nearly every write: there are owners, and none of them was ever erased. It never refuses.
CREATE OR REPLACE FUNCTION cenotaph_private.plain(owners text[]) RETURNS boolean STRICT LANGUAGE plpgsql AS $$
DECLARE
  owner text;
BEGIN
  FOREACH owner IN ARRAY owners LOOP
    IF (starts_with(owner, '1:') AND cenotaph_private.announce(substr(owner, 3))) IS NOT TRUE THEN
      RETURN false;
    ELSIF (cenotaph.leased() AND cenotaph.sees_all()) IS NOT TRUE THEN
      RETURN false;
    END IF;
    PERFORM FROM cenotaph_private.fence f WHERE f.subject = substr(owner, 3) COLLATE "C";
    IF FOUND THEN
      RETURN false;
    END IF;
  END LOOP;
  RETURN owners <> '{}';
END $$;

-- Whether the parent has a live owner that the child's stamp lacks.
CREATE OR REPLACE FUNCTION cenotaph_private.disagree(stamp text[], parent text[]) RETURNS boolean STABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN parent IS NOT NULL AND NOT parent <@ stamp AND NOT parent <@ (stamp || cenotaph_private.erased(parent));
END $$;

-- When the last of these owners was erased, for a row of this table. A fence moves at a reopening, so the record
-- of each erasure comes first.
CREATE OR REPLACE FUNCTION cenotaph_private.erased_at(owners text[], attached integer) RETURNS timestamptz
STABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT max(coalesce((SELECT e.at FROM cenotaph.erasure e
      WHERE e.subject = f.subject AND e.generation > cenotaph_private.generation_of(owner) AND e.last_table_id >= attached
      ORDER BY e.generation LIMIT 1), f.erased_at))
    FROM unnest(owners) owner, LATERAL (SELECT * FROM cenotaph_private.fence f
      WHERE f.subject = cenotaph_private.subject_of(owner) COLLATE "C" OFFSET 0) f
    WHERE f.live <> cenotaph_private.generation_of(owner));
END $$;

-- When a row of these owners may go, if its rule says "due". An erasure with a reminder may be under a legal hold, so
-- its rows wait for the authority's word. A reminder of -T says that there was no hold at T, in epoch milliseconds.
-- A row that waits is due at the agent's next question. Those times are on a grid, so that its owners' questions meet.
-- A row with no date of its own is due at -infinity, and waits only for a reminder that is near enough to be on the grid.
-- A restore can take the reminder. So a row also waits to be "changed" while an owner's erasure is one that the
-- database may have lost (n = 0), and that has not been asked about since. That is no reason to show it.
CREATE OR REPLACE FUNCTION cenotaph_private.unless_held(due timestamptz, owners text[], changed boolean) RETURNS timestamptz
STABLE LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  now_s numeric := extract(epoch FROM clock_timestamp());
  due_s numeric := extract(epoch FROM due);
  step numeric;
BEGIN
  IF due_s > now_s OR NOT EXISTS (SELECT FROM unnest(owners) owner, LATERAL (SELECT e.* FROM cenotaph.erasure e
        WHERE e.subject = cenotaph_private.subject_of(owner) COLLATE "C" AND e.generation > cenotaph_private.generation_of(owner)
        OFFSET 0) e
      WHERE (SELECT -due_ms FROM cenotaph.reminder r WHERE r.position = e.position
          AND (isfinite(due) OR due_ms < (now_s + 300) * 1000)) < greatest(due_s * 1000, 1)
        OR changed AND e.n = 0 AND e.generation <= (SELECT f.generation FROM cenotaph.fence f WHERE f.subject = e.subject)) THEN
    RETURN due;
  END IF;
  step := 2 ^ floor(log(2, least(greatest(now_s - due_s, 2), 256)));
  RETURN to_timestamp(ceil((now_s + 1) / step) * step);
END $$;

-- Until speak() or the end of the transaction, the caller's statements change stamps with the team's triggers off,
-- and are not judged. The triggers that hand a change on to other rows still run.
-- Changing the role drops all of the session's cached plans. So a trigger names the one table that it will update,
-- and the role stays if that has no trigger or rule of the team's.
CREATE OR REPLACE FUNCTION cenotaph_private.hush(only_table regclass DEFAULT NULL) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  was text[] := ARRAY[current_setting('session_replication_role'), concat(current_setting('cenotaph.hushed_at', true)),
    concat(current_setting('cenotaph.apps_role', true))];
  silent boolean := pg_trigger_depth() > 0 AND EXISTS (
    SELECT FROM pg_class c WHERE c.oid = only_table AND NOT (relhassubclass OR relispartition OR relhasrules)
      AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = only_table AND NOT tgisinternal
        AND tgname !~ '^((aaa|zzz)_cen|(!|PK_|RI_|Unique_)[cC]enotaph)'));
BEGIN
  PERFORM cenotaph_private.speak(ARRAY[CASE WHEN silent THEN was[1] ELSE 'replica' END, pg_trigger_depth()::text,
    CASE WHEN silent OR was[1] = 'replica' OR pg_trigger_depth() = 0 THEN was[3] ELSE was[1] END]);
  RETURN was;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.speak(was text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('session_replication_role', was[1], true), set_config('cenotaph.hushed_at', was[2], true),
    set_config('cenotaph.apps_role', concat(was[3]), true);
END $$;

-- The server checks foreign keys and deferred unique constraints by triggers, which hush() silences too. If this
-- transaction wrote the row, a check may be waiting, and the server drops it along with the old version. So the app's
-- role comes back while the server decides on those triggers. This is the condition of the ones that stand on either
-- side of them by name, and is never true. See Followers.aroundTheServersChecks.
CREATE OR REPLACE FUNCTION cenotaph_private.let_check(begins boolean, writer xid) RETURNS boolean
RETURN CASE WHEN current_setting('cenotaph.apps_role', true) <> '' AND age(writer) <= 0 THEN set_config(
  'session_replication_role', CASE WHEN begins THEN current_setting('cenotaph.apps_role') ELSE 'replica' END, true) = '' END;

-- For a trigger: whether its row comes from such a statement, or from a publisher that has judged it.
CREATE OR REPLACE FUNCTION cenotaph_private.needs_no_judge() RETURNS boolean STABLE LANGUAGE plpgsql AS $$
BEGIN
  RETURN (current_setting('cenotaph.hushed_at', true) IS NOT DISTINCT FROM (pg_trigger_depth() - 1)::text
      AND (pg_trigger_depth() > 1 OR current_setting('session_replication_role') = 'replica'))
    OR cenotaph_private.replicating();
END $$;

-- Holds, requests and backups know a person by their id, and would not follow a new one.
CREATE OR REPLACE FUNCTION cenotaph.rename(old text, new text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'cenotaph: a subject keeps their id' USING ERRCODE = 'feature_not_supported',
    HINT = 'Make a key that never changes the table''s "subject", and join by the name with "via".';
END $$;

-- For the agent's role. It gives each row that disagrees with its parent that parent's owners, and counts them.
CREATE OR REPLACE FUNCTION cenotaph.restamp(relation regclass) RETURNS bigint LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
  attached integer := (SELECT m.id FROM cenotaph.member m WHERE m.relation = restamp.relation);
  changed bigint;
BEGIN
  IF attached IS NULL THEN
    RAISE 'cenotaph: % is not attached', relation USING ERRCODE = 'wrong_object_type';
  END IF;
  EXECUTE format('SELECT cenotaph_rules.restamp_%s()', attached) INTO changed;
  RETURN changed;
END $$;

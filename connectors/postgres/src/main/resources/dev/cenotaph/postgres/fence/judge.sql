-- Judging reads and writes. Each table's own rules, in the schema cenotaph_rules, come here when a
-- row is anything but plainly live.

CREATE OR REPLACE FUNCTION cenotaph.closed() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'cenotaph: this database cannot verify its fences, so it is closed'
    USING ERRCODE = 'CE002', HINT = 'Retrying is safe. It opens once its agent has caught up.';
END $$;

CREATE OR REPLACE FUNCTION cenotaph.generation(subject text) RETURNS bigint LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce(cenotaph_private.newest('generation', jsonb_build_array(subject))::bigint, 1);
END $$;

-- For an app that has passed a barrier: fails unless this database has the fences that it gave.
CREATE OR REPLACE FUNCTION cenotaph.require(least_position bigint) RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT cenotaph.leased() THEN
    PERFORM cenotaph.closed();
  END IF;
  IF (SELECT max(position) FROM cenotaph.fence) < least_position
      AND cenotaph_private.newest('position', NULL)::bigint < least_position THEN
    PERFORM cenotaph.closed();
  END IF;
END $$;

-- Adds a subject's generation to those in a setting, until the transaction ends.
CREATE OR REPLACE FUNCTION cenotaph.note_generation(setting text, subject text, generation bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM set_config(setting, (
    coalesce(nullif(current_setting(setting, true), ''), '{}')::jsonb
      || jsonb_build_object(subject, generation))::text, true);
END $$;

-- States a reopened subject's generation until the transaction ends, for the writes that have no
-- column to state it in: those that triggers make, those to a table without one, and some MERGEs.
-- A write that states a generation carries it too, but only this call declares it.
CREATE OR REPLACE FUNCTION cenotaph.carry(subject text, generation bigint) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM cenotaph.note_generation('cenotaph.carried', subject, generation),
    cenotaph.note_generation('cenotaph.declared', subject, generation);
END $$;

-- Asked once for each statement: the subjects whose fences its snapshot cannot see. Null sends
-- every row the slow way. The argument is a row of the padding, so a policy that sees no fence gets null.
-- Setting the search path would slow every statement, so it names the schema of all that it uses.
CREATE OR REPLACE FUNCTION cenotaph_private.unseen(padding bigint) RETURNS jsonb STABLE LANGUAGE plpgsql
SECURITY DEFINER AS $$
BEGIN
  IF cenotaph.leased() AND cenotaph.sees_all() THEN
    RETURN '{}'::pg_catalog.jsonb;
  END IF;
  RETURN cenotaph_private.fenced_since_snapshot();
END $$;

-- For the policies of format 2, which a restored table brings back.
CREATE OR REPLACE FUNCTION cenotaph_private.unseen() RETURNS jsonb STABLE RETURN NULL::jsonb;

CREATE OR REPLACE FUNCTION cenotaph_private.fenced_since_snapshot() RETURNS jsonb STABLE
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- A member of this role can call unseen() by name.
  IF cenotaph.leased() AND NOT pg_has_role(session_user, 'pg_read_all_data', 'MEMBER') THEN
    RETURN cenotaph_private.newest('fenced after', to_jsonb((SELECT max(position) FROM cenotaph.fence)));
  END IF;
  RETURN NULL;
END $$;

-- The lock by which a writer shows the agent a subject or a join key.
CREATE OR REPLACE FUNCTION cenotaph.announcement(name text) RETURNS integer IMMUTABLE
RETURN (hashtextextended(name COLLATE "C", 0) & 1048575) + 1;

-- Past its share of the server's locks, a writer lists them here. Nobody else can see these rows before
-- it ends, but whoever inserts an equal one has to wait. The agent deletes those that it can see.
-- It is logged, because a prepared transaction outlasts a crash.
CREATE TABLE IF NOT EXISTS cenotaph.listed (writer integer, hash integer, PRIMARY KEY (writer, hash));
ALTER TABLE cenotaph.listed ENABLE ROW LEVEL SECURITY;

CREATE OR REPLACE FUNCTION cenotaph.listing(name text) RETURNS integer IMMUTABLE
RETURN hashtextextended(name COLLATE "C", 0) >> 32;

-- Its last lock gives the number under which it lists. Like unseen(), it names the schema of all that it uses.
CREATE OR REPLACE FUNCTION cenotaph.list(name text) RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  me pg_catalog.int4 := pg_catalog.int8and(pg_catalog.pg_current_xact_id()::pg_catalog.text::pg_catalog.int8, 2147483647);
  locked pg_catalog.text := pg_catalog.pg_advisory_xact_lock_shared('cenotaph.listed'::pg_catalog.regclass::pg_catalog.int4, me);
BEGIN
  INSERT INTO cenotaph.listed VALUES (me, cenotaph.listing(name)) ON CONFLICT DO NOTHING;
  RETURN locked;
END $$;

-- Whether an open writer may have listed any of these. Past 10,000, looking costs more than waiting.
CREATE OR REPLACE FUNCTION cenotaph_private.has_listed(writer integer, hashes integer[]) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '20ms' AS $$
BEGIN
  IF cardinality(hashes) > 10000 THEN
    RETURN true;
  END IF;
  INSERT INTO cenotaph.listed SELECT has_listed.writer, unnest(hashes) ON CONFLICT DO NOTHING;
  RAISE 'undo';
EXCEPTION WHEN lock_not_available THEN
  RETURN true;
WHEN raise_exception THEN
  RETURN false;
END $$;

-- Shows the agent whose rows this transaction writes, before they are judged. See Announcements.java.
-- It returns true, for a trigger's condition. Like unseen(), it names the schema of all that it uses.
CREATE OR REPLACE FUNCTION cenotaph_private.announce(VARIADIC names text[]) RETURNS boolean STABLE
LANGUAGE plpgsql AS $$
DECLARE
  noted pg_catalog.text := pg_catalog.current_setting('cenotaph.announced', true);
  known pg_catalog.int8[] := pg_catalog.concat('{0', noted, '}')::pg_catalog.int8[];
  name pg_catalog.text;
  hash pg_catalog.int8;
BEGIN
  FOREACH name IN ARRAY names LOOP
    hash := pg_catalog.hashtextextended(name COLLATE pg_catalog."C", 0);
    CONTINUE WHEN hash IS NULL OR hash OPERATOR(pg_catalog.=) ANY (known);
    -- The server has room for about 64 locks for each connection.
    IF pg_catalog.cardinality(known) OPERATOR(pg_catalog.>) 32 THEN
      noted := cenotaph.list(name);
      CONTINUE;
    END IF;
    known := pg_catalog.array_append(known, hash);
    -- An assignment costs less than PERFORM, and the lock's function gives an empty text.
    noted := pg_catalog.set_config('cenotaph.announced', pg_catalog.concat(noted, ',', hash,
      pg_catalog.pg_advisory_xact_lock_shared('cenotaph.heartbeat'::pg_catalog.regclass::pg_catalog.int4,
        cenotaph.announcement(name))), true);
  END LOOP;
  RETURN true;
END $$;

-- Whether PostgreSQL itself is reading the table to validate a foreign key, for its owner. It must
-- see the hidden rows, or it would accept a key that they break.
CREATE OR REPLACE FUNCTION cenotaph_private.validating(relation regclass) RETURNS boolean STABLE
LANGUAGE plpgsql AS $$
DECLARE
  context pg_catalog.text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  IF context OPERATOR(pg_catalog.!~~) '%SELECT fk.% pk ON %' THEN
    RETURN false;
  END IF;
  RETURN (SELECT pg_catalog.pg_has_role(relowner, 'USAGE') FROM pg_catalog.pg_class
    WHERE oid OPERATOR(pg_catalog.=) relation);
END $$;

-- Whether a claim of this generation is the subject's live one.
CREATE OR REPLACE FUNCTION cenotaph_private.current(subject text, observed bigint) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT (cenotaph.leased() OR cenotaph.sweeping()) THEN
    PERFORM cenotaph_private.cannot_judge();
  END IF;
  RETURN subject IS NULL OR (observed % 2 = 1 AND observed = cenotaph.generation(subject));
END $$;

-- The full id of the transaction in a row's xmax, which is within two billion of the present one.
CREATE OR REPLACE FUNCTION cenotaph_private.widen(changer xid) RETURNS xid8 STABLE
RETURN (SELECT greatest(0, top + ((changer::text::bigint - top + 2147483648) & 4294967295) - 2147483648)::text::xid8
  FROM CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS bigint) top);

CREATE OR REPLACE FUNCTION cenotaph_private.committed(changer xid) RETURNS boolean STABLE LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN changer <> 0 AND (pg_xact_status(cenotaph_private.widen(changer)) = 'committed') IS TRUE;
EXCEPTION WHEN invalid_parameter_value THEN
  -- The number stands for a group of lockers, and no transaction has had it yet.
  RETURN false;
END $$;

-- Whether the best claim to a row is an erased subject's.
CREATE OR REPLACE FUNCTION cenotaph_private.dead(claim jsonb) RETURNS boolean IMMUTABLE
RETURN (claim -> 'live' = 'false') IS TRUE;

-- An update that moves a row to another partition inserts it there, with no sign of where it came
-- from. So an update that was allowed for what the row was before leaves a note for that insert.
CREATE OR REPLACE FUNCTION cenotaph_private.note_move(fields jsonb) RETURNS text
RETURN set_config('cenotaph.moving', encode(sha256(convert_to(fields::text, 'UTF8')), 'hex'), true);

CREATE OR REPLACE FUNCTION cenotaph_private.moved(fields jsonb) RETURNS boolean
RETURN CASE WHEN current_setting('cenotaph.moving', true) <> ''
  THEN current_setting('cenotaph.moving') = encode(sha256(convert_to(fields::text, 'UTF8')), 'hex') ELSE false END;

-- Whether a join key belonged to a subject who was erased after the row was written.
CREATE OR REPLACE FUNCTION cenotaph_private.predates(key text[], since bigint) RETURNS boolean STABLE
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM cenotaph.key k WHERE k.position > since
    AND k.hash = sha256((SELECT secret FROM cenotaph.secret) || convert_to(predates.key::text, 'UTF8')));
END $$;

-- A subscriber applies everyone's changes in one stream, and an error would stop it for good.
CREATE OR REPLACE FUNCTION cenotaph_private.replicating() RETURNS boolean STABLE
RETURN current_setting('session_replication_role') = 'replica'
  AND EXISTS (SELECT FROM pg_stat_get_subscription(NULL) WHERE pid = pg_backend_pid());

-- Whether the running SQL may be a MERGE with several updates. The server fires a column's trigger for
-- them all, and only the text shows that there are several. It skips no string or comment, and takes any
-- function or prepared statement whose name occurs, so it can only err towards yes.
CREATE OR REPLACE FUNCTION cenotaph.may_merge_updates(context text) RETURNS boolean STABLE
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
BEGIN
  RETURN EXISTS (
    WITH running (code) AS (
      VALUES (context), (current_query())
      UNION ALL SELECT concat(prosrc, pg_get_function_sqlbody(oid)) FROM pg_proc
      WHERE strpos(context, chr(10)) > 0 AND provolatile = 'v' AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql')
        AND CASE WHEN strpos(context, proname) > 0 THEN context ~ ('\W' || regexp_replace(proname, '(\W)', '\\\1', 'g') || '\W') END)
    SELECT FROM (TABLE running
      UNION ALL SELECT statement FROM running, pg_prepared_statements
      WHERE from_sql AND code ~* 'execute'
        AND (code ~* 'u&"' OR strpos(lower(replace(code, '"', '')), lower(replace(name, '"', ''))) > 0)) sources
    WHERE code ~* '\mmerge\M(?:.*\mmatched\M.*then\s*(?:update|--|/\*)){2}');
END $$;

-- The same, but a no is remembered for the statement's other rows, since its text may be long.
CREATE OR REPLACE FUNCTION cenotaph.merges_updates(context text) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  running text := format('%s %s', extract(epoch FROM statement_timestamp()), sha256(convert_to(context, 'UTF8')));
BEGIN
  IF current_setting('cenotaph.unmerged', true) = running THEN
    RETURN false;
  ELSIF cenotaph.may_merge_updates(context) THEN
    RETURN true;
  END IF;
  PERFORM set_config('cenotaph.unmerged', running, true);
  RETURN false;
END $$;

-- Fires only for an UPDATE that sets a generation column, and notes that for observed(). Otherwise
-- a stale UPDATE could not be told from a current one, since it inherits the row's generation.
CREATE OR REPLACE FUNCTION cenotaph_private.note_stated() RETURNS trigger LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  fields jsonb := to_jsonb(NEW);
  context text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  IF fields -> TG_ARGV[2] = to_jsonb(OLD) -> TG_ARGV[2] AND fields -> TG_ARGV[2] IS DISTINCT FROM
        nullif(current_setting('cenotaph.declared', true), '')::jsonb -> (fields ->> TG_ARGV[1])
      AND cenotaph.merges_updates(context) THEN
    RAISE WARNING 'cenotaph: in a MERGE with several updates, setting % does not state a generation', TG_ARGV[2]
      USING HINT = 'Call cenotaph.carry(subject, generation) earlier in the transaction.';
    RETURN NEW;
  END IF;
  PERFORM set_config(format('cenotaph.stated_%s_%s', TG_ARGV[0], pg_trigger_depth()),
    TG_RELID || OLD.ctid::text, true);
  IF fields ->> TG_ARGV[1] IS NOT NULL THEN
    PERFORM cenotaph.note_generation('cenotaph.carried', fields ->> TG_ARGV[1], (fields ->> TG_ARGV[2])::bigint);
  END IF;
  RETURN NEW;
END $$;

-- The generation that a write carries. The place is that of the row which an UPDATE changes, and
-- the link is null if the table has no generation column. The stored generation is not the subject's
-- own in a new row, or in one that was another subject's.
DROP FUNCTION IF EXISTS cenotaph_private.observed(text, bigint, text, text);
CREATE OR REPLACE FUNCTION cenotaph_private.observed(
  subject text, stored bigint, link text, place text, own boolean DEFAULT true)
RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  nested boolean := pg_trigger_depth() > 1;
  note text := format('cenotaph.stated_%s_%s', link, pg_trigger_depth());
  context text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  IF nested AND context LIKE '%UPDATE % WHERE $_%OPERATOR(%' THEN
    -- A foreign key's action changes the row as it stands, and brings no data of its own.
    IF own OR (link IS NOT NULL AND place IS NULL AND stored <> 1) THEN
      RETURN stored;
    END IF;
  ELSIF link IS NULL THEN
    IF cenotaph_private.replicating() THEN
      RETURN cenotaph.generation(subject);
    END IF;
  ELSIF place IS NULL THEN
    IF NOT nested OR stored <> 1 THEN
      RETURN stored;
    END IF;
  ELSIF stored IS NULL OR stored = 1 OR current_setting(note, true) = place THEN
    PERFORM set_config(note, '', true);
    RETURN stored;
  ELSIF NOT nested THEN
    RETURN 1;
  END IF;
  RETURN coalesce((nullif(current_setting('cenotaph.carried', true), '')::jsonb ->> subject)::bigint, 1);
END $$;

-- Why a write that carries this generation is refused, or null if it is not.
CREATE OR REPLACE FUNCTION cenotaph_private.reason(expected bigint, observed bigint) RETURNS text IMMUTABLE
RETURN CASE WHEN expected % 2 = 0 THEN 'erased'
  WHEN coalesce(observed, 0) < 1 THEN 'missing_generation'
  WHEN observed < expected THEN 'stale_generation'
  WHEN observed > expected THEN 'future_generation' END;

-- The whole rule for a write. It returns true, or records the refusal and raises it. It returns
-- false, so that the row is dropped, for a write that a sweep has set off or a subscriber applies.
CREATE OR REPLACE FUNCTION cenotaph_private.admit(subject text, observed bigint) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  expected bigint;
  reason text;
BEGIN
  IF subject IS NULL THEN
    RETURN true;
  ELSIF cenotaph.leased() OR cenotaph.sweeping() THEN
    expected := cenotaph.generation(subject);
    reason := cenotaph_private.reason(expected, observed);
  ELSE
    expected := coalesce(cenotaph_private.answer('generation', jsonb_build_array(subject))::bigint, 1);
    reason := 'unverified';
  END IF;
  IF reason IS NULL AND observed > 1 THEN
    PERFORM cenotaph.note_generation('cenotaph.carried', subject, observed);
  END IF;
  IF reason IS NULL OR cenotaph.sweeping() THEN
    RETURN reason IS NULL;
  END IF;
  PERFORM cenotaph_private.audit(subject, reason, expected, observed);
  IF reason = 'unverified' THEN
    PERFORM cenotaph.closed();
  ELSIF reason IN ('erased', 'stale_generation') AND cenotaph_private.replicating() THEN
    RETURN false;
  END IF;
  RAISE 'cenotaph: write refused: %', reason USING ERRCODE = 'CE001',
    DETAIL = format('The subject is at generation %s, and the write carries %s.', expected, observed),
    HINT = 'Drop this write. Do not retry it with a newer generation.';
END $$;

-- Refuses a write on account of a dead claim.
CREATE OR REPLACE FUNCTION cenotaph_private.admit_claim(claim jsonb) RETURNS boolean
RETURN cenotaph_private.admit(claim ->> 'subject', (claim -> 'generation')::bigint);

-- Refuses a write to a live row, if its transaction has stated another generation of that subject.
CREATE OR REPLACE FUNCTION cenotaph_private.admit_carried(subject text, live bigint) RETURNS boolean
RETURN (SELECT CASE WHEN carried <> live THEN cenotaph_private.admit(subject, carried) ELSE true END
  FROM CAST(current_setting('cenotaph.carried')::jsonb ->> subject AS bigint) carried);

-- Whether the statement may be an INSERT ... ON CONFLICT.
CREATE OR REPLACE FUNCTION cenotaph_private.upserting() RETURNS boolean STABLE LANGUAGE plpgsql AS $$
DECLARE
  context pg_catalog.text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  RETURN pg_catalog.concat(context, pg_catalog.current_query()) OPERATOR(pg_catalog.~*) 'on\s+conflict';
END $$;

-- An upsert locks the row that it meets, and then fails by the policy if that row is hidden, before
-- any trigger sees it. So a policy that comes earlier refuses a dead row which the caller has locked.
CREATE OR REPLACE FUNCTION cenotaph_private.admit_conflict(locker xid, claim jsonb) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF cenotaph_private.dead(claim) THEN
    PERFORM cenotaph_private.admit_claim(claim) FROM pg_locks
    WHERE transactionid = locker AND pid = pg_backend_pid() AND mode = 'ExclusiveLock' AND granted;
  END IF;
  RETURN true;
END $$;

-- A row whose key leads to no owner is stale if the key is an erased subject's id, if its transaction has declared
-- an old generation, or if an erased subject had the key before someone who has left it since.
CREATE OR REPLACE FUNCTION cenotaph_private.admit_ownerless(id text, hashes bytea[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF id IS NOT NULL AND NOT cenotaph_private.admit(id, cenotaph_private.observed(id, 1, NULL, NULL, false)) THEN
    RETURN false;
  END IF;
  RETURN NOT EXISTS (SELECT FROM (
      SELECT key, value::bigint FROM jsonb_each_text(nullif(current_setting('cenotaph.declared', true), '')::jsonb)
      UNION ALL SELECT subject, generation FROM cenotaph.key
      WHERE hash = ANY (hashes) AND released AND id IS NULL AND NOT cenotaph_private.replicating() OFFSET 0) c (subject, generation)
    WHERE NOT cenotaph_private.admit(subject, generation));
END $$;

DROP FUNCTION IF EXISTS cenotaph_private.admit_joined(text, jsonb, bytea, boolean);

-- The same for a row that has its owners by a join. The question gives the best claim to the row:
-- a live one if there is any. A dead one is excused if the row is a live owner's by another link.
-- A join by the subject's id has the same key in every generation, recorded or not.
CREATE OR REPLACE FUNCTION cenotaph_private.admit_joined(
  question text, fields jsonb, hashes bytea[], excused boolean, id text, newly_keyed boolean)
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  open boolean := cenotaph.leased() OR cenotaph.sweeping();
  claim jsonb := cenotaph_private.answer(question, fields || to_jsonb(open));
  newest jsonb;
  reopened boolean;
BEGIN
  IF NOT open AND claim IS NULL THEN
    PERFORM cenotaph_private.cannot_judge();
  ELSIF open AND NOT cenotaph.sees_all() THEN
    -- The joined rows may have been written, and even swept, since this snapshot was taken.
    newest := cenotaph_private.newest(question, fields || 'true');
    IF claim -> 'live' = 'true' AND newest -> 'live' = 'false' THEN
      RAISE 'cenotaph: this row''s owner has changed since the transaction began'
        USING ERRCODE = 'serialization_failure';
    END IF;
    reopened := claim -> 'subject' = newest -> 'subject' AND claim -> 'generation' < newest -> 'generation';
    claim := coalesce(newest, claim);
  END IF;
  IF claim -> 'live' = 'true' THEN
    -- A trigger may be copying a kept row that has fallen due, under a key that has changed hands.
    IF cenotaph.sweeping() AND EXISTS (SELECT FROM cenotaph.key k WHERE k.hash = ANY (hashes)
        AND k.subject IN (SELECT jsonb_array_elements_text(current_setting('cenotaph.swept')::jsonb))) THEN
      RETURN false;
    END IF;
    -- A key that its owner also had before an erasure does not say which generation is writing.
    IF claim -> 'generation' > '1' AND (id IS NOT NULL OR reopened OR EXISTS (SELECT FROM cenotaph.key k WHERE k.hash = ANY (hashes)
        AND k.subject = claim ->> 'subject' AND k.generation < (claim -> 'generation')::bigint)) THEN
      IF NOT cenotaph_private.admit(claim ->> 'subject',
          cenotaph_private.observed(claim ->> 'subject', (claim -> 'generation')::bigint, NULL, NULL)) THEN
        RETURN false;
      END IF;
    END IF;
    UPDATE cenotaph.key SET released = true WHERE hash = ANY (hashes) AND NOT released;
    RETURN true;
  ELSIF claim IS NULL AND newly_keyed AND NOT excused THEN
    RETURN cenotaph_private.admit_ownerless(id, hashes);
  END IF;
  RETURN excused OR cenotaph_private.admit_claim(claim);
END $$;

-- Refuses a live subject's write that would give it an erased subject's rows. A subscriber only
-- puts such a write off, so it records nothing.
CREATE OR REPLACE FUNCTION cenotaph_private.key_in_use(relation regclass, claim jsonb, joined text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  generation bigint := coalesce((claim -> 'generation')::bigint, 1);
BEGIN
  IF NOT cenotaph_private.replicating() THEN
    PERFORM cenotaph_private.audit(coalesce(claim ->> 'subject', '(unknown)'), 'key_in_use', generation, generation);
  END IF;
  RAISE 'cenotaph: this row of % has a key that still leads to an erased subject''s rows in %', relation, joined
    USING ERRCODE = 'CE004', HINT = 'Retrying is safe. The key is free once the erasure has swept them. '
      'If they are kept, and their foreign key has been dropped, attach again.';
END $$;

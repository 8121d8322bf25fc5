-- Judging a subject's generation, for reads and writes. Each table's own rules, in the schema cenotaph_rules, come
-- here when a row is anything but plainly live.

CREATE OR REPLACE FUNCTION cenotaph_private.attaching() RETURNS boolean STABLE LANGUAGE plpgsql AS $$
BEGIN
  -- An old snapshot still sees the flag, and the sequence shows it that an agent has come since.
  RETURN pg_sequence_last_value('cenotaph.standby_installed_by') IS NULL AND EXISTS (SELECT FROM cenotaph.state s WHERE s.attaching);
END $$;

-- Whether the fences here can be trusted.
CREATE OR REPLACE FUNCTION cenotaph_private.open() RETURNS boolean
RETURN cenotaph.leased() OR cenotaph.sweeping() OR cenotaph_private.attaching();

-- The role that has sent the statement, as a function that runs with its owner's rights sees it.
CREATE OR REPLACE FUNCTION cenotaph_private.caller() RETURNS name STABLE
RETURN coalesce(nullif(current_setting('role'), 'none')::name, session_user);

CREATE OR REPLACE FUNCTION cenotaph.closed() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'cenotaph: this database cannot verify its fences, so it is closed'
    USING ERRCODE = 'CE002', HINT = CASE WHEN pg_is_in_recovery()
      THEN 'Retrying is safe. A standby serves while it is in the agent''s "standbys", and keeps up with its primary.'
      ELSE 'Retrying is safe. It opens once its agent has caught up.' END;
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

-- States whose rows the transaction writes, and at which generation, until it ends. A write that states a generation
-- in its column carries it too, but only this call declares it.
CREATE OR REPLACE FUNCTION cenotaph.carry(subject text, generation bigint) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM cenotaph.note_generation('cenotaph.carried', subject, generation),
    cenotaph.note_generation('cenotaph.declared', subject, generation),
    cenotaph.note_generation('cenotaph.unjudged', subject, generation);
END $$;

-- Whether the running query may be a cursor's, which goes on after later erasures. A driver that fetches in batches has
-- one too. A function's loop is part of its statement, and a cursor WITH HOLD runs no query after its commit.
-- It names the schema of all that it uses.
CREATE OR REPLACE FUNCTION cenotaph_private.in_cursor() RETURNS boolean STABLE LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM pg_catalog.pg_cursor() WHERE name OPERATOR(pg_catalog.<>) '' AND CASE
    WHEN creation_time OPERATOR(pg_catalog.=) pg_catalog.statement_timestamp()
    THEN NOT (is_holdable OR pg_catalog.starts_with(name, '<unnamed portal'))
    ELSE NOT is_holdable OR creation_time OPERATOR(pg_catalog.>=) pg_catalog.now() END;
  RETURN FOUND AND cenotaph_private.caller_is_bound();
END $$;

-- Asked once for each statement: the subjects whose fences its snapshot cannot see. Null sends
-- every row the slow way. The argument is a row of the padding, so a policy that sees no fence gets null.
-- Setting the search path would slow every statement, so it names the schema of all that it uses.
CREATE OR REPLACE FUNCTION cenotaph_private.unseen(padding bigint) RETURNS jsonb STABLE LANGUAGE plpgsql
SECURITY DEFINER AS $$
BEGIN
  IF cenotaph.leased() AND cenotaph.sees_all() AND NOT cenotaph_private.in_cursor() THEN
    RETURN '{}'::pg_catalog.jsonb;
  END IF;
  RETURN cenotaph_private.fenced_since_snapshot();
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.fenced_since_snapshot() RETURNS jsonb STABLE
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- An attach that changes stamps makes this schema anew. The earlier stamps may not name the subject of a new fence.
  IF NOT EXISTS (SELECT FROM pg_namespace WHERE oid = to_regnamespace('cenotaph_rules')) THEN
    RAISE 'cenotaph: the rules have changed since this transaction began' USING ERRCODE = 'serialization_failure';
  END IF;
  -- A member of this role can call unseen() by name.
  IF cenotaph.leased() AND NOT pg_has_role(session_user, 'pg_read_all_data', 'MEMBER') AND NOT cenotaph_private.in_cursor() THEN
    RETURN cenotaph_private.newest('fenced after', to_jsonb((SELECT max(position) FROM cenotaph.fence)));
  END IF;
  RETURN NULL;
END $$;

-- The lock by which a writer shows the agent a subject.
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

-- Whether an open writer may have listed the subject.
CREATE OR REPLACE FUNCTION cenotaph_private.has_listed(lister integer, subject text) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '20ms' AS $$
BEGIN
  INSERT INTO cenotaph.listed VALUES (lister, cenotaph.listing(subject)) ON CONFLICT DO NOTHING;
  RAISE 'undo';
EXCEPTION WHEN lock_not_available THEN
  RETURN true;
WHEN raise_exception THEN
  RETURN false;
END $$;

-- Shows the agent whose rows this transaction writes, before it reads that subject's fence. The agent publishes a
-- fence, and only then lists the locks. So either the agent sees the lock, or the writer meets the fence.
CREATE OR REPLACE FUNCTION cenotaph_private.announce(subject text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  -- Each lock that it holds, as a comma and then seven digits.
  noted text := concat(current_setting('cenotaph.announced', true));
  lock integer := cenotaph.announcement(subject);
BEGIN
  IF strpos(noted COLLATE "C", (lock + 1000000)::text) > 0 THEN
    RETURN true;
  -- The server has room for about 64 locks for each connection.
  ELSIF octet_length(noted) >= 32 * 8 THEN
    noted := cenotaph.list(subject);
  ELSE
    -- An assignment costs less than PERFORM, and the lock's function gives an empty text.
    noted := set_config('cenotaph.announced', concat(noted, ',', lock + 1000000,
      pg_advisory_xact_lock_shared('cenotaph.heartbeat'::regclass::integer, lock)), true);
  END IF;
  RETURN true;
END $$;

-- Whether PostgreSQL itself is reading the table to validate a foreign key, for its owner. It must
-- see the hidden rows, or it would accept a key that they break. The event triggers set cenotaph.whole only while a
-- statement alters a table, and the text tells the server's query from any that such a statement runs for the team.
CREATE OR REPLACE FUNCTION cenotaph_private.validating(relation regclass) RETURNS boolean STABLE
LANGUAGE plpgsql AS $$
DECLARE
  context pg_catalog.text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  IF pg_catalog.concat(pg_catalog.current_setting('cenotaph.whole', true)) OPERATOR(pg_catalog.=) ''
      OR context OPERATOR(pg_catalog.!~~) '%SELECT fk."%" FROM %" fk %JOIN %" pk ON ( pk."% OPERATOR(%' THEN
    RETURN false;
  END IF;
  RETURN (SELECT pg_catalog.pg_has_role(relowner, 'USAGE') FROM pg_catalog.pg_class
    WHERE oid OPERATOR(pg_catalog.=) relation);
END $$;

-- Whether this generation is the subject's live one.
CREATE OR REPLACE FUNCTION cenotaph_private.current(subject text, observed bigint) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT cenotaph_private.open() THEN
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

-- An update that moves a row to another partition inserts it there, with no sign of where it came
-- from. So an update that was allowed for what the row was before leaves a note for that insert.
-- The owner is given if the row is leaving that one, and has children that would not follow.
-- The trigger zzz_cen_moved takes the note away once the row is stored.
CREATE OR REPLACE FUNCTION cenotaph_private.note_move(attached integer, part regclass, links text, owner text) RETURNS text
RETURN CASE WHEN pg_partition_root(part) IS NOT NULL THEN set_config('cenotaph.moving_' || attached, links, true)
  || set_config('cenotaph.moving_owner_' || attached, coalesce(owner, ''), true) END;

-- A subscriber stores what its publisher has judged, and decides nothing.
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
  subject text;
  was bigint;
  now bigint;
  context text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  EXECUTE format('SELECT ($2).%I::text, ($1).%2$I, ($2).%2$I', TG_ARGV[1], TG_ARGV[2]) INTO subject, was, now USING OLD, NEW;
  IF was = now AND to_jsonb(now) IS DISTINCT FROM nullif(current_setting('cenotaph.declared', true), '')::jsonb -> subject
      AND cenotaph.merges_updates(context) THEN
    RAISE WARNING 'cenotaph: in a MERGE with several updates, setting % does not state a generation', TG_ARGV[2]
      USING HINT = 'Call cenotaph.carry(subject, generation) earlier in the transaction.';
    RETURN NEW;
  END IF;
  PERFORM set_config(format('cenotaph.stated_%s_%s', TG_ARGV[0], pg_trigger_depth()),
    TG_RELID || OLD.ctid::text, true);
  IF subject IS NOT NULL THEN
    PERFORM cenotaph.note_generation('cenotaph.carried', subject, now);
  END IF;
  RETURN NEW;
END $$;

-- Why a write that carries this generation is refused, or null if it is not.
CREATE OR REPLACE FUNCTION cenotaph_private.reason(expected bigint, observed bigint) RETURNS text IMMUTABLE
RETURN CASE WHEN expected % 2 = 0 THEN 'erased'
  WHEN coalesce(observed, 0) < 1 THEN 'missing_generation'
  WHEN observed < expected THEN 'stale_generation'
  WHEN observed > expected THEN 'future_generation' END;

-- The whole rule for a write. It returns true, or records the refusal and raises it. It returns
-- false, so that the row is dropped, for a write that a sweep has set off.
CREATE OR REPLACE FUNCTION cenotaph_private.admit(subject text, observed bigint) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  expected bigint;
  reason text;
BEGIN
  IF subject IS NULL THEN
    RETURN true;
  ELSIF cenotaph_private.announce(subject) AND cenotaph_private.open() THEN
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
  ELSIF cenotaph_private.let_off('CE001', reason) THEN
    RETURN true;
  END IF;
  PERFORM cenotaph_private.audit(subject, reason, expected, observed);
  IF reason = 'unverified' THEN
    PERFORM cenotaph.closed();
  END IF;
  RAISE 'cenotaph: write refused: %', reason USING ERRCODE = 'CE001',
    DETAIL = format('The subject is at generation %s, and the write carries %s.', expected, coalesce(observed::text, 'none')),
    HINT = CASE WHEN observed IS NULL THEN 'Under a key that can be reused, call cenotaph.carry(subject, generation) first.'
      ELSE 'Drop this write. Do not retry it with a newer generation.' END;
END $$;

-- Whether the statement may be an INSERT ... ON CONFLICT.
CREATE OR REPLACE FUNCTION cenotaph_private.upserting() RETURNS boolean STABLE LANGUAGE plpgsql AS $$
DECLARE
  context pg_catalog.text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  RETURN pg_catalog.concat(context, pg_catalog.current_query()) OPERATOR(pg_catalog.~*) 'on\s+conflict';
END $$;

-- An INSERT with no list of columns puts the value for a column that was added after the fence's into one of the fence's.
-- The row looks the same as one that states its generation, so only the statement's text shows it. A whole row, as by
-- SELECT *, fits.
CREATE OR REPLACE FUNCTION cenotaph_private.require_named_columns(part regclass) RETURNS void LANGUAGE plpgsql
SET standard_conforming_strings = on AS $$
DECLARE
  context text;
  running text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  running := format('%s %s %s', extract(epoch FROM statement_timestamp()), part::oid, hashtextextended(context, 0));
  IF current_setting('cenotaph.columns_named', true) = running THEN
    RETURN;
  ELSIF (context || current_query()) ~* 'execute' THEN
    context := concat_ws(';', context, (SELECT string_agg(statement, ';') FROM pg_prepared_statements
      WHERE from_sql AND cenotaph_private.mentions(context || current_query(), name::name)));
  END IF;
  IF cenotaph_private.caller_is_bound() AND EXISTS (
      SELECT FROM pg_class c WHERE c.oid = ANY (ARRAY[part, pg_partition_root(part)]::oid[]) AND CASE WHEN (
        SELECT max(attnum) FILTER (WHERE attname !~ '^cenotaph_') > min(attnum) FILTER (WHERE attname ~ '^cenotaph_')
        FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped)
      THEN replace(context || ';' || current_query(), '"', '') ~* ('\minsert\s+into\s+([^\s;(]+\.)?'
        || regexp_replace(replace(relname, '"', ''), '(\W)', '\\\1', 'g')
        || '(\s+as\s+\w+)?(\s+overriding\s+\w+\s+value)?\s+(values\M(?![^;]*\.\*\s*[,)])|select\M(?!([^;]*[.,]|\s+all|\s+distinct(\s+on\M[^;]*\))?)?\s*\*))')
        AND (context || current_query()) !~* 'cenotaph_(generation|owner)' END) THEN
    RAISE 'cenotaph: this INSERT would put a value of yours into one of the fence''s columns of %', part
      USING ERRCODE = 'invalid_column_reference', HINT = 'The table has a column that was added after those. List the columns.';
  END IF;
  PERFORM set_config('cenotaph.columns_named', running, true);
END $$;

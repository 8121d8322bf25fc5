-- Following the team's changes to its tables, inside the statements that make them.

-- The other functions here have a search path of their own, so this runs first, with the caller's.
CREATE OR REPLACE FUNCTION cenotaph_private.note_path() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_catalog.set_config('cenotaph.path', pg_catalog.current_schemas(true)::pg_catalog.text, true);
END $$;

-- Every word that follows these keywords in a statement, as a name with its schema, which may be empty.
CREATE OR REPLACE FUNCTION cenotaph_private.names_after(keywords text, statements text)
RETURNS TABLE (schema text, name text) ROWS 3 LANGUAGE sql SET standard_conforming_strings = on AS $$
  SELECT concat(replace(word[1], '""', '"'), lower(word[2])), concat(replace(word[3], '""', '"'), lower(word[4]))
  FROM regexp_matches(statements, '(?:' || keywords || ')\s([^;]*)', 'gi') statement,
    regexp_matches(statement[1], '(?:(?:"((?:[^"]|"")+)"|([\w$]+))\s*\.\s*)?(?:"((?:[^"]|"")+)"|([\w$]+))', 'g') word
$$;

-- A partition that is dropped or detached takes its keys with it, and runs no trigger. An event trigger
-- is told which it was only afterwards, so this goes by the names in the statements. Noting too much
-- does no harm, and the agent looks for ownerless rows after any partition that this has missed.
CREATE OR REPLACE FUNCTION cenotaph_private.note_leaving(statements text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  -- Each is "schema.name", or ".name" if it has no schema.
  names text[] := ARRAY(SELECT n.schema || '.' || n.name
    FROM cenotaph_private.names_after('drop\s+table|detach\s+partition', statements) n);
  path name[] := nullif(current_setting('cenotaph.path', true), '');
  item record;
BEGIN
  -- A concurrent detach must take no such lock, so it is left to the agent.
  IF names = '{}' OR '.concurrently' = ANY (names) THEN
    RETURN;
  END IF;
  FOR item IN WITH RECURSIVE part (id, relation) AS (
        SELECT id, relation FROM cenotaph.member JOIN pg_class c ON c.oid = relation JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relation <> root AND pg_has_role(session_user, relowner, 'MEMBER') AND (nspname || '.' || relname = ANY (names)
          OR '.' || relname = ANY (names) AND (path IS NULL OR nspname = (
            SELECT s.nspname FROM pg_class same JOIN pg_namespace s ON s.oid = same.relnamespace
            WHERE same.relname = c.relname AND s.nspname = ANY (path) ORDER BY array_position(path, s.nspname) LIMIT 1)))
        UNION SELECT id, inhrelid::regclass FROM part JOIN pg_inherits ON inhparent = relation)
      SELECT id, relation, inhparent::regclass AS parent, to_regproc('cenotaph_rules.leave_all_' || id) AS note
      FROM part JOIN pg_inherits ON inhrelid = relation LOOP
    BEGIN
      IF item.note IS NOT NULL THEN
        -- The statement's own locks, which wait for whoever is writing rows under these keys.
        EXECUTE format('LOCK ONLY %s, ONLY %s', item.parent, item.relation);
        EXECUTE format('SELECT %s($1, true)', item.note) USING item.relation;
      END IF;
      UPDATE cenotaph.judged SET leaving = true WHERE relation = item.relation;
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
      -- A broken fence must not stop the statement.
    END;
  END LOOP;
END $$;

-- The fence has already turned row-level security on, so the team's own ALTER TABLE changes nothing
-- in the catalogue. Only the statement's text shows what was meant.
CREATE OR REPLACE FUNCTION cenotaph_private.follow_ddl() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
  statements text;
  item record;
BEGIN
  IF current_setting('cenotaph.changing', true) = 'on' THEN
    RETURN;
  ELSIF TG_EVENT = 'sql_drop' THEN
    PERFORM cenotaph_private.require_kept();
    -- Apps may drop temporary tables all the time, so only a cascade that reaches the fence costs anything.
    IF EXISTS (SELECT FROM pg_event_trigger_dropped_objects()
        WHERE object_type IN ('policy', 'trigger') AND address_names[3] ~ '^(cenotaph_|aaa_cen|zzz_cen)') THEN
      PERFORM cenotaph_private.repair_all();
    END IF;
    RETURN;
  END IF;
  GET DIAGNOSTICS statements = PG_CONTEXT;
  statements := statements || ';' || current_query();
  IF TG_EVENT = 'ddl_command_start' THEN
    -- This reads whole tables, so it comes before any lock that would keep apps waiting.
    PERFORM cenotaph_private.note_kept(statements) WHERE TG_TAG = 'DROP TABLE';
    IF TG_TAG IN ('DROP TABLE', 'ALTER TABLE') THEN
      PERFORM cenotaph_private.note_leaving(statements);
    END IF;
    IF TG_TAG = 'DROP TABLE' THEN
      RETURN;
    END IF;
    -- Turning it on again for these only repairs the fence.
    PERFORM set_config('cenotaph.unsecured', ARRAY(SELECT c.oid FROM cenotaph.member
      JOIN pg_class c ON c.oid = relation WHERE NOT (relrowsecurity AND relforcerowsecurity))::text, true);
    PERFORM set_config('cenotaph.whole', ARRAY(SELECT relation::oid FROM cenotaph.member
      EXCEPT SELECT relation::oid FROM cenotaph_private.damaged)::text, true);
    RETURN;
  END IF;
  PERFORM set_config('cenotaph.changing', 'on', true);
  IF current_setting('cenotaph.whole', true) <> '' THEN
    PERFORM cenotaph_private.undo_damage(current_setting('cenotaph.whole')::oid[]);
    PERFORM set_config('cenotaph.whole', '', true);
  END IF;
  PERFORM cenotaph_private.seal_strays();
  PERFORM cenotaph_private.mend();
  statements := replace(statements, '"', '');
  FOR item IN SELECT DISTINCT relation, '\malter\s+table\s+(if\s+exists\s+)?(only\s+)?([^\s;]+\.)?'
        || regexp_replace(replace(relname, '"', ''), '(\W)', '\\\1', 'g') || '\s([^;]*,)?\s*' AS prefix
      FROM pg_event_trigger_ddl_commands() JOIN cenotaph.member ON relation = objid
      JOIN pg_class c ON c.oid = objid
      WHERE TG_TAG = 'ALTER TABLE' AND objid <> ALL (nullif(current_setting('cenotaph.unsecured', true), '')::oid[]) LOOP
    IF statements ~* (item.prefix || 'enable\s+row\s+level\s+security') THEN
      PERFORM cenotaph_private.hand_over(item.relation);
    END IF;
    IF statements ~* (item.prefix || 'force\s+row\s+level\s+security') THEN
      PERFORM cenotaph_private.hand_over(item.relation);
      EXECUTE format('DROP POLICY IF EXISTS cenotaph_owner ON %s', item.relation);
    END IF;
  END LOOP;
  PERFORM set_config('cenotaph.changing', '', true);
END $$;

-- Only a superuser, or a hosted database's administrator, may create event triggers.
CREATE OR REPLACE FUNCTION cenotaph.watch_ddl() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  DROP EVENT TRIGGER IF EXISTS cenotaph;
  DROP EVENT TRIGGER IF EXISTS cenotaph_start;
  DROP EVENT TRIGGER IF EXISTS cenotaph_drop;
  DROP EVENT TRIGGER IF EXISTS cenotaph_path;
  DROP EVENT TRIGGER IF EXISTS cenotaph_labels_start;
  DROP EVENT TRIGGER IF EXISTS cenotaph_labels;
  CREATE EVENT TRIGGER cenotaph_labels_start ON ddl_command_start WHEN TAG IN ('ALTER TYPE')
  EXECUTE FUNCTION cenotaph_private.keep_labels();
  CREATE EVENT TRIGGER cenotaph_labels ON ddl_command_end WHEN TAG IN ('ALTER TYPE')
  EXECUTE FUNCTION cenotaph_private.keep_labels();
  CREATE EVENT TRIGGER cenotaph_path ON ddl_command_start WHEN TAG IN ('ALTER TABLE', 'DROP TABLE')
  EXECUTE FUNCTION cenotaph_private.note_path();
  CREATE EVENT TRIGGER cenotaph_drop ON sql_drop WHEN TAG IN ('DROP TABLE', 'DROP VIEW', 'DROP FUNCTION', 'DROP SCHEMA')
  EXECUTE FUNCTION cenotaph_private.follow_ddl();
  CREATE EVENT TRIGGER cenotaph_start ON ddl_command_start
  WHEN TAG IN ('ALTER TABLE', 'ALTER POLICY', 'DROP POLICY', 'CREATE TRIGGER', 'ALTER TRIGGER', 'DROP TRIGGER', 'DROP TABLE')
  EXECUTE FUNCTION cenotaph_private.follow_ddl();
  CREATE EVENT TRIGGER cenotaph ON ddl_command_end
  WHEN TAG IN ('ALTER TABLE', 'ALTER POLICY', 'DROP POLICY', 'CREATE TRIGGER', 'ALTER TRIGGER', 'DROP TRIGGER',
    'CREATE TABLE', 'CREATE SCHEMA', 'CREATE POLICY', 'CREATE RULE')
  EXECUTE FUNCTION cenotaph_private.follow_ddl();
  ALTER EVENT TRIGGER cenotaph_labels_start ENABLE ALWAYS;
  ALTER EVENT TRIGGER cenotaph_labels ENABLE ALWAYS;
  ALTER EVENT TRIGGER cenotaph_path ENABLE ALWAYS;
  ALTER EVENT TRIGGER cenotaph_drop ENABLE ALWAYS;
  ALTER EVENT TRIGGER cenotaph_start ENABLE ALWAYS;
  ALTER EVENT TRIGGER cenotaph ENABLE ALWAYS;
END $$;

DO $$
BEGIN
  PERFORM cenotaph.watch_ddl();
EXCEPTION WHEN insufficient_privilege THEN
  -- The agent follows changes by itself, within a second.
END $$;

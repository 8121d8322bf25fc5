-- Following the team's changes to its tables, inside the statements that make them.

-- Every word that follows these keywords in a statement, as a name with its schema, which may be empty.
CREATE OR REPLACE FUNCTION cenotaph_private.names_after(keywords text, statements text)
RETURNS TABLE (schema text, name text) ROWS 3 LANGUAGE sql SET standard_conforming_strings = on AS $$
  SELECT concat(replace(word[1], '""', '"'), lower(word[2])), concat(replace(word[3], '""', '"'), lower(word[4]))
  FROM regexp_matches(statements, '(?:' || keywords || ')\s([^;]*)', 'gi') statement,
    regexp_matches(statement[1], '(?:(?:"((?:[^"]|"")+)"|([\w$]+))\s*\.\s*)?(?:"((?:[^"]|"")+)"|([\w$]+))', 'g') word
$$;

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
    IF TG_TAG IN ('DROP TABLE', 'DROP SCHEMA', 'DROP OWNED') THEN
      -- This reads whole tables, so it comes before any lock that would keep apps waiting.
      PERFORM cenotaph_private.note_kept(TG_TAG, statements);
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
  DROP EVENT TRIGGER IF EXISTS cenotaph_views;
  DROP EVENT TRIGGER IF EXISTS cenotaph_views_start;
  CREATE EVENT TRIGGER cenotaph_views_start ON ddl_command_start
  WHEN TAG IN ('CREATE VIEW', 'ALTER VIEW', 'ALTER TABLE', 'CREATE RULE', 'CREATE SCHEMA', 'GRANT')
  EXECUTE FUNCTION cenotaph_private.follow_views();
  CREATE EVENT TRIGGER cenotaph_views ON ddl_command_end
  WHEN TAG IN ('CREATE VIEW', 'ALTER VIEW', 'ALTER TABLE', 'CREATE RULE', 'CREATE SCHEMA', 'GRANT')
  EXECUTE FUNCTION cenotaph_private.follow_views();
  CREATE EVENT TRIGGER cenotaph_drop ON sql_drop
  WHEN TAG IN ('DROP TABLE', 'DROP VIEW', 'DROP FUNCTION', 'DROP SCHEMA', 'DROP OWNED')
  EXECUTE FUNCTION cenotaph_private.follow_ddl();
  CREATE EVENT TRIGGER cenotaph_start ON ddl_command_start
  WHEN TAG IN ('ALTER TABLE', 'ALTER POLICY', 'DROP POLICY', 'CREATE TRIGGER', 'ALTER TRIGGER', 'DROP TRIGGER',
    'DROP TABLE', 'DROP SCHEMA', 'DROP OWNED')
  EXECUTE FUNCTION cenotaph_private.follow_ddl();
  CREATE EVENT TRIGGER cenotaph ON ddl_command_end
  WHEN TAG IN ('ALTER TABLE', 'ALTER POLICY', 'DROP POLICY', 'CREATE TRIGGER', 'ALTER TRIGGER', 'DROP TRIGGER',
    'CREATE TABLE', 'CREATE SCHEMA', 'CREATE POLICY', 'CREATE RULE')
  EXECUTE FUNCTION cenotaph_private.follow_ddl();
  ALTER EVENT TRIGGER cenotaph_views_start ENABLE ALWAYS;
  ALTER EVENT TRIGGER cenotaph_views ENABLE ALWAYS;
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

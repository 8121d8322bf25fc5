-- Following the team's changes to its tables, inside the statements that make them.

-- All the SQL that the running statement may be a part of. A context quotes no statement of a function that is written in SQL.
CREATE OR REPLACE FUNCTION cenotaph_private.running_sql(context text) RETURNS text STABLE
RETURN concat_ws(';', context, current_query(), (SELECT string_agg(prosrc, ';') FROM pg_proc
  WHERE strpos(context, chr(10)) > 0 AND oid >= 16384 AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql')
    AND strpos(context, '"' || proname || '"') > 0));

-- The server changes no table for which a trigger waits. So before such a statement, the triggers that wait to settle
-- pending rows step aside, and a row here waits in their place. At the commit it queues them again.
CREATE UNLOGGED TABLE IF NOT EXISTS cenotaph.postponed (attached integer NOT NULL, part oid NOT NULL);

CREATE OR REPLACE FUNCTION cenotaph_private.postpone() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  triggers text := (SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ', ') FROM pg_constraint
    WHERE contype = 't' AND conname IN ('zzz_cen_settle', '!cenotaph_late_at_commit'));
BEGIN
  IF triggers IS NOT NULL THEN
    PERFORM set_config('cenotaph.postponed', '{}', true);
    EXECUTE format('SET CONSTRAINTS %1$s IMMEDIATE; SET CONSTRAINTS %1$s DEFERRED', triggers);
    PERFORM set_config('cenotaph.postponed', '', true), set_config('cenotaph.pending', '', true);
  END IF;
END $$;

-- For those triggers: whether they are to step aside. The setting lists the tables that have been noted.
CREATE OR REPLACE FUNCTION cenotaph_private.steps_aside(attached integer, part oid) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  noted oid[] := nullif(current_setting('cenotaph.postponed', true), '');
BEGIN
  IF part <> ALL (noted) THEN
    INSERT INTO cenotaph.postponed VALUES (attached, part);
    PERFORM set_config('cenotaph.postponed', (noted || part)::text, true);
  END IF;
  RETURN noted IS NOT NULL;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.queue_again() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  any_pending boolean;
BEGIN
  PERFORM set_config('cenotaph.postponed', '', true);
  DELETE FROM cenotaph.postponed WHERE ctid = NEW.ctid;
  IF pg_relation_filenode(NEW.part) IS NOT NULL THEN
    EXECUTE format('SELECT cenotaph_rules.touch_pending_%s($1)', NEW.attached) INTO any_pending USING NEW.part;
  END IF;
  IF any_pending AND NEW.part NOT IN (SELECT relation FROM cenotaph.member) THEN
    RAISE 'cenotaph: % was detached with new rows that had yet to get their owners', NEW.part::regclass
      USING ERRCODE = 'object_in_use', HINT = 'Commit those rows first, or run SET CONSTRAINTS ALL IMMEDIATE.';
  END IF;
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'cenotaph.postponed'::regclass) THEN
    CREATE CONSTRAINT TRIGGER queue_again AFTER INSERT ON cenotaph.postponed DEFERRABLE INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION cenotaph_private.queue_again();
    ALTER TABLE cenotaph.postponed ENABLE ALWAYS TRIGGER queue_again;
  END IF;
END $$;

-- The fence has already turned row-level security on, so the team's own ALTER TABLE changes nothing
-- in the catalogue. Only the statement's text shows what was meant.
CREATE OR REPLACE FUNCTION cenotaph_private.follow_ddl() RETURNS event_trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
  statements text;
  item record;
BEGIN
  -- The function is missing only while the fence is being replaced or taken out.
  IF to_regproc('cenotaph.changing') IS NULL THEN
    RETURN;
  ELSIF cenotaph.changing() THEN
    RETURN;
  ELSIF TG_EVENT = 'sql_drop' THEN
    PERFORM cenotaph_private.require_kept();
    -- Apps may drop temporary tables all the time, so only a cascade that reaches the fence costs anything.
    IF TG_TAG <> 'ALTER TABLE' AND EXISTS (SELECT FROM pg_event_trigger_dropped_objects()
        WHERE object_type IN ('policy', 'trigger') AND 
          (starts_with(address_names[3], 'cenotaph_') OR address_names[3] ~ '^((aaa|zzz)_cen|(!|PK_|RI_|Unique_)[cC]enotaph)')) THEN
      PERFORM cenotaph_private.repair_all();
    END IF;
    RETURN;
  ELSIF TG_TAG = 'ALTER TYPE' THEN
    FOR item IN SELECT l.* FROM cenotaph_private.missing_label l JOIN pg_event_trigger_ddl_commands() ON objid IN (type, base_type) LOOP
      RAISE 'cenotaph: % is linked where % is %, so its new rows would be nobody''s', item.relation, item.tested, quote_literal(item.label)
        USING ERRCODE = 'dependent_objects_still_exist',
          HINT = 'Put the new value in the file, and run this statement with "cenotaph postgres attach --after".';
    END LOOP;
    RETURN;
  END IF;
  IF TG_EVENT = 'ddl_command_start' AND current_setting('cenotaph.pending', true) = 'on' THEN
    PERFORM cenotaph_private.postpone();
  END IF;
  IF TG_TAG = 'CREATE INDEX' THEN
    RETURN;
  END IF;
  GET DIAGNOSTICS statements = PG_CONTEXT;
  statements := cenotaph_private.running_sql(statements);
  IF TG_EVENT = 'ddl_command_start' THEN
    IF TG_TAG !~ 'POLICY|TRIGGER' THEN
      -- This reads whole tables, so it comes before any lock that would keep apps waiting.
      PERFORM cenotaph_private.note_kept(TG_TAG, statements);
    END IF;
    IF TG_TAG !~ 'ALTER TABLE|POLICY|TRIGGER' THEN
      RETURN;
    END IF;
    PERFORM cenotaph_private.fit_older_partitions(statements);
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
  FOR item IN SELECT o.* FROM cenotaph_private.new_owner o JOIN pg_event_trigger_ddl_commands() ON objid = relation LOOP
    RAISE 'cenotaph: the agent needs the rights of the new owner of %', item.relation
      USING ERRCODE = 'insufficient_privilege', HINT = format('First run GRANT %s TO %I.', item.owner, current_user);
  END LOOP;
  -- What looks like a comment may be part of a string, so the text is searched both with and without them.
  statements := replace(statements || ';' || regexp_replace(statements, '--[^\n]*|/\*([^*]|\*(?!/))*\*/', ' ', 'g'), '"', '');
  FOR item IN SELECT DISTINCT relation, '\malter\s+table\s+(if\s+exists\s+)?(only\s+)?([^;.]+\.\s*){0,2}'
        || regexp_replace(replace(relname, '"', ''), '(\W)', '\\\1', 'g') || '[\s*]+(([^;'']|''[^'']*'')*,)?\s*' AS prefix
      FROM pg_event_trigger_ddl_commands() JOIN cenotaph.member ON relation = objid
      JOIN pg_class c ON c.oid = objid
      WHERE TG_TAG = 'ALTER TABLE' AND objid <> ALL (nullif(current_setting('cenotaph.unsecured', true), '')::oid[]) LOOP
    -- If the text leaves a doubt, a table's own policies take effect.
    IF statements ~* (CASE WHEN EXISTS (SELECT FROM pg_policy WHERE polrelid = item.relation AND polname !~ '^cenotaph_')
        THEN '' ELSE item.prefix END || 'enable\s+row\s+level\s+security') THEN
      PERFORM cenotaph_private.hand_over(item.relation);
    END IF;
    IF statements ~* (item.prefix || 'force\s+row\s+level\s+security') THEN
      PERFORM cenotaph_private.hand_over(item.relation);
      EXECUTE format('DROP POLICY IF EXISTS cenotaph_owner ON %s', item.relation);
    END IF;
  END LOOP;
  PERFORM set_config('cenotaph.changing', '', true);
END $$;

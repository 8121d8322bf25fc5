-- Fencing tables. Row-level security hides rows from the roles that it binds, inside their own query
-- plans. Triggers judge the writes that it does not, those of superusers included.

-- The attached tables, and their partitions and children.
CREATE OR REPLACE VIEW cenotaph.member AS
WITH RECURSIVE tree (id, root, relation) AS (
  SELECT id, relation, relation FROM cenotaph.attached
  UNION
  SELECT id, root, inhrelid::regclass FROM tree JOIN pg_inherits ON inhparent = relation)
SELECT * FROM tree;

-- Those, and the partitions that were detached from them. These keep their policies, and may have hidden rows.
CREATE OR REPLACE VIEW cenotaph_private.hiding AS
SELECT relation::oid FROM cenotaph.member UNION SELECT polrelid FROM pg_policy WHERE polname = 'cenotaph_fence';

-- The tables that still exempt a former owner from the team's own policies.
CREATE OR REPLACE VIEW cenotaph_private.new_owner AS
SELECT polrelid::regclass AS relation, relowner::regrole AS owner FROM pg_policy JOIN pg_class c ON c.oid = polrelid
WHERE polname = 'cenotaph_owner' AND polroles <> ARRAY[relowner];

-- The views that the agent has given security_invoker at their readers' cost, until their owners are bound again.
CREATE TABLE IF NOT EXISTS cenotaph.closed_view (relation regclass PRIMARY KEY);

CREATE OR REPLACE FUNCTION cenotaph_private.has_invokers_rights(view_options text[]) RETURNS boolean STABLE
RETURN (view_options::text COLLATE "C" ~* 'security_invoker=([ty1]|on)') IS TRUE;

-- Views that read fenced rows with the rights of an owner who bypasses row-level security, and the
-- roles which it binds that can use them, directly or through other views. A closed one still counts.
CREATE OR REPLACE VIEW cenotaph_private.open_view AS
WITH RECURSIVE reads AS NOT MATERIALIZED (
  SELECT v.oid, v.relowner, v.relnamespace, v.reloptions, d.refobjid AS source
  FROM pg_depend d JOIN pg_rewrite r ON r.oid = d.objid AND d.classid = 'pg_rewrite'::regclass
  JOIN pg_class v ON v.oid = r.ev_class AND v.oid <> d.refobjid AND v.relkind = 'v'
  WHERE d.refclassid = 'pg_class'::regclass AND r.ev_type = '1'),
entrance (open, entrance) AS (
  SELECT v.oid, v.oid FROM cenotaph_private.hiding m JOIN reads v ON v.source = m.relation
  JOIN pg_roles o ON o.oid = v.relowner AND (rolsuper OR rolbypassrls)
  WHERE v.relnamespace::regnamespace::text <> 'cenotaph_rules' AND (v.oid IN (TABLE cenotaph.closed_view) OR NOT cenotaph_private.has_invokers_rights(v.reloptions))
  UNION
  SELECT open, v.oid FROM entrance JOIN reads v ON v.source = entrance)
SELECT DISTINCT open::regclass AS relation, u.oid AS role, privilege,
  ARRAY(SELECT source FROM reads WHERE oid = open) AS sources
FROM entrance, pg_roles u, unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE']) privilege
WHERE NOT (u.rolsuper OR u.rolbypassrls) AND u.rolname !~ '^pg_'
  AND CASE privilege WHEN 'DELETE' THEN has_table_privilege(u.oid, entrance, privilege)
    ELSE has_any_column_privilege(u.oid, entrance, privilege) END;

-- Those of them that can use their caller's rights, and take nothing else from any caller.
CREATE OR REPLACE VIEW cenotaph_private.bindable_view AS
SELECT relation FROM cenotaph_private.open_view v, unnest(sources) source
GROUP BY relation HAVING bool_and(has_table_privilege(role, source, privilege) AND (
  NOT (SELECT relrowsecurity FROM pg_class WHERE oid = source)
  OR EXISTS (SELECT FROM pg_policy WHERE polrelid = source AND polname = 'cenotaph_anyone')));

CREATE OR REPLACE FUNCTION cenotaph_private.bind_views() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  open regclass;
BEGIN
  FOR open IN SELECT relation FROM cenotaph_private.bindable_view JOIN pg_class c ON c.oid = relation
      WHERE pg_has_role(relowner, 'USAGE') LOOP
    EXECUTE format('ALTER VIEW %s SET (security_invoker)', open);
    INSERT INTO cenotaph.bound_view VALUES (open) ON CONFLICT DO NOTHING;
    DELETE FROM cenotaph.closed_view WHERE relation = open;
  END LOOP;
END $$;

-- For the agent, once it has bound those that it can.
CREATE OR REPLACE FUNCTION cenotaph_private.close_views() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  item record;
BEGIN
  DELETE FROM cenotaph.closed_view WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation);
  FOR item IN WITH open AS (SELECT relation FROM cenotaph_private.open_view WHERE privilege = 'SELECT')
      SELECT relation, relation IN (TABLE open) AS is_open, 'security_invoker=true' = ANY (reloptions) AS is_closed
      FROM (TABLE open UNION TABLE cenotaph.closed_view) v JOIN pg_class c ON c.oid = relation WHERE pg_has_role(relowner, 'USAGE') LOOP
    IF NOT item.is_open THEN
      PERFORM cenotaph_private.change(format('ALTER VIEW %s RESET (security_invoker)', item.relation));
      DELETE FROM cenotaph.closed_view WHERE relation = item.relation;
    ELSIF item.is_closed IS NOT TRUE THEN
      PERFORM cenotaph_private.change(format('ALTER VIEW %s SET (security_invoker = true)', item.relation));
      INSERT INTO cenotaph.closed_view VALUES (item.relation) ON CONFLICT DO NOTHING;
    END IF;
  END LOOP;
  PERFORM cenotaph_private.guard_plans(ARRAY(TABLE cenotaph_private.hiding));
END $$;

-- Whether the running statement is the fence's own. Anyone can change the setting, so it counts only for the agent's
-- role, or inside one of the event triggers.
CREATE OR REPLACE FUNCTION cenotaph.changing() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  context text;
BEGIN
  IF current_setting('cenotaph.changing', true) IS DISTINCT FROM 'on' THEN
    RETURN false;
  END IF;
  GET DIAGNOSTICS context = PG_CONTEXT;
  RETURN (SELECT pg_has_role(session_user, nspowner, 'MEMBER') FROM pg_namespace WHERE nspname = 'cenotaph')
    OR regexp_count(context, 'cenotaph_private[.]follow_(ddl|views)[(]') > 1;
END $$;

-- Runs statements that the event trigger must not take for the team's.
CREATE OR REPLACE FUNCTION cenotaph_private.change(statements text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  changing text := current_setting('cenotaph.changing', true);
BEGIN
  PERFORM set_config('cenotaph.changing', 'on', true);
  EXECUTE statements;
  PERFORM set_config('cenotaph.changing', coalesce(changing, ''), true);
END $$;

-- Runs a script, which is a format, for a table and for each child that does not inherit its triggers.
CREATE OR REPLACE FUNCTION cenotaph_private.for_tree(root regclass, script text) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
BEGIN
  PERFORM cenotaph_private.change(format(script, c.oid::regclass)) FROM pg_class c WHERE NOT relispartition AND c.oid IN (
    WITH RECURSIVE tree (relation) AS (
      SELECT root::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
    TABLE tree);
END $$;

-- Gives a table the fence's policies, in place of what is left of them.
CREATE OR REPLACE FUNCTION cenotaph_private.secure(relation regclass, attached integer) RETURNS void
LANGUAGE plpgsql SET client_min_messages = warning AS $$
DECLARE
  was pg_class := (SELECT c FROM pg_class c WHERE oid = relation);
  policies name[] := ARRAY(SELECT polname FROM pg_policy WHERE polrelid = relation);
  script text := format('DROP POLICY IF EXISTS cenotaph_fence ON %1$s;'
    || 'DROP POLICY IF EXISTS cenotaph_conflict ON %1$s; DROP POLICY IF EXISTS cenotaph_twin ON %1$s;'
    || 'DROP POLICY IF EXISTS cenotaph_shared ON %1$s;'
    || (SELECT policy_script FROM cenotaph.attached WHERE id = secure.attached)
    || '; ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;', relation);
BEGIN
  -- Whoever was exempt from the table's own policies stays exempt from them.
  IF NOT was.relrowsecurity AND 'cenotaph_anyone' <> ALL (policies) THEN
    script := script || format('DROP POLICY IF EXISTS cenotaph_owner ON %1$s;
      CREATE POLICY cenotaph_anyone ON %1$s USING (true)', relation);
  ELSIF NOT was.relforcerowsecurity AND NOT policies && '{cenotaph_anyone, cenotaph_owner}' THEN
    script := script || format('CREATE POLICY cenotaph_owner ON %s TO %s USING (true)', relation, was.relowner::regrole);
  END IF;
  PERFORM cenotaph_private.change(script), cenotaph_private.guard_plans(ARRAY[relation::oid]);
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.guard(relation regclass, attached integer) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM cenotaph_private.secure(relation, attached);
  -- A partition inherits its parent's triggers.
  IF NOT (SELECT relispartition FROM pg_class WHERE oid = relation) THEN
    EXECUTE format((SELECT trigger_script FROM cenotaph.attached WHERE id = guard.attached), relation);
  END IF;
END $$;

-- Has every erasure verified again, if the table has rows that the fence may not have judged.
CREATE OR REPLACE FUNCTION cenotaph_private.take_in(relation regclass, attached integer) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('INSERT INTO cenotaph.taken_in (attached, relation) SELECT $1, $2 FROM ONLY %s LIMIT 1', relation)
    USING attached, relation;
  -- A write to a parent is judged by the parent's policy, and lands in a partition.
  PERFORM cenotaph_private.take_in(inhrelid, attached) FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid
  WHERE inhparent = relation AND relkind <> 'f';
END $$;

-- A parent can move to another subject, and be erased with that one, while its child's partition is away. Nothing would
-- then lead from that erasure to the child, which would show as the former owner's.
CREATE OR REPLACE FUNCTION cenotaph_private.require_no_missed_move(relation regclass, attached integer) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  doubtful boolean;
BEGIN
  IF EXISTS (SELECT FROM cenotaph.fence WHERE generation > 1) AND relation::text NOT IN (TABLE cenotaph.accepted) THEN
    EXECUTE format('SELECT cenotaph_rules.may_have_missed_a_move_%s($1)', attached) INTO doubtful USING relation;
  END IF;
  IF doubtful THEN
    RAISE 'cenotaph: % has rows whose parents have gone, and may have moved to a subject who was then erased', relation
      USING ERRCODE = 'foreign_key_violation',
        HINT = 'Delete those rows first. If their stamps are right, name this table in "accept", and attach.';
  END IF;
END $$;

-- A dump attaches a partition before it loads it. Its session is known by these settings, which no app has together.
CREATE OR REPLACE FUNCTION cenotaph_private.is_restoring() RETURNS boolean STABLE
RETURN current_setting('check_function_bodies') = 'off' AND current_setting('row_security') = 'off'
  AND (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = cenotaph_private.caller());

-- Whether this session has attached the partition for such a load. Its rows are then taken in, as if they had come with it.
CREATE OR REPLACE FUNCTION cenotaph_private.load(relation regclass, attached integer) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF relation::oid <> ALL (current_setting('cenotaph.loading')::oid[]) OR NOT cenotaph_private.is_restoring() THEN
    RETURN false;
  ELSIF current_setting('cenotaph.loaded', true) IS DISTINCT FROM relation::oid::text THEN
    INSERT INTO cenotaph.taken_in (attached, relation, from_dump) VALUES (attached, relation, true);
    PERFORM set_config('cenotaph.loaded', relation::oid::text, true);
  END IF;
  RETURN true;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.at_end_of_load() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM cenotaph_private.require_no_missed_move(NEW.relation, NEW.attached);
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'cenotaph.taken_in'::regclass) THEN
    CREATE CONSTRAINT TRIGGER loaded AFTER INSERT ON cenotaph.taken_in DEFERRABLE INITIALLY DEFERRED
    FOR EACH ROW WHEN (NEW.from_dump) EXECUTE FUNCTION cenotaph_private.at_end_of_load();
  END IF;
END $$;

-- Lets the team's own row-level security take effect, as if the fence had not turned it on first.
CREATE OR REPLACE FUNCTION cenotaph_private.hand_over(relation regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_policy WHERE polrelid = relation AND polname = 'cenotaph_anyone') THEN
    EXECUTE format('DROP POLICY cenotaph_anyone ON %1$s;
      CREATE POLICY cenotaph_owner ON %1$s TO %2$s USING (true)',
      relation, (SELECT relowner::regrole FROM pg_class WHERE oid = relation));
  END IF;
END $$;

-- Takes the fence off every table, and leaves row-level security as the team would have it.
CREATE OR REPLACE FUNCTION cenotaph_private.unguard_all() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  item record;
  policy name;
BEGIN
  PERFORM cenotaph_private.unseal(polrelid) FROM pg_policy WHERE polname = 'cenotaph_seal';
  FOR item IN SELECT polrelid::regclass AS relation, array_agg(polname) AS ours FROM pg_policy
      WHERE polname IN ('cenotaph_fence', 'cenotaph_twin', 'cenotaph_insert', 'cenotaph_conflict', 'cenotaph_shared',
        'cenotaph_anyone', 'cenotaph_owner')
      GROUP BY polrelid LOOP
    FOREACH policy IN ARRAY item.ours LOOP
      EXECUTE format('DROP POLICY %I ON %s', policy, item.relation);
    END LOOP;
    IF 'cenotaph_anyone' = ANY (item.ours) THEN
      EXECUTE format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY, NO FORCE ROW LEVEL SECURITY', item.relation);
    ELSIF 'cenotaph_owner' = ANY (item.ours) THEN
      EXECUTE format('ALTER TABLE %s NO FORCE ROW LEVEL SECURITY', item.relation);
    END IF;
  END LOOP;
  FOR item IN SELECT tgname, tgrelid::regclass AS relation FROM pg_trigger
      WHERE tgparentid = 0 AND tgfoid IN (SELECT oid FROM pg_proc WHERE pronamespace = 'cenotaph_private'::regnamespace)
        AND tgname ~ '^((aaa|zzz)_cen|(!|PK_|RI_|Unique_)[cC]enotaph)' LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', item.tgname, item.relation);
  END LOOP;
  FOR item IN SELECT oid::regclass AS index FROM pg_class
      WHERE relnamespace = 'cenotaph_private'::regnamespace AND relname LIKE 'spelling\_%' LOOP
    EXECUTE format('DROP INDEX %s', item.index);
  END LOOP;
  DROP SCHEMA IF EXISTS cenotaph_rules CASCADE;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.has_rules() RETURNS boolean STABLE LANGUAGE sql AS $$
  SELECT EXISTS (SELECT FROM pg_catalog.pg_rewrite JOIN cenotaph.member ON relation = ev_class)
$$;

-- Whether a sweep could change more than the rows that it names: by a trigger, by a rule, or by the
-- action of a key to a column that it sets to null. Bits 8 and 16 are DELETE and UPDATE.
CREATE OR REPLACE FUNCTION cenotaph_private.sweep_runs_triggers() RETURNS boolean STABLE LANGUAGE sql AS $$
  SELECT cenotaph_private.has_rules()
    OR EXISTS (SELECT FROM cenotaph.member JOIN pg_trigger ON tgrelid = relation
      WHERE NOT tgisinternal AND tgtype & 24 <> 0 AND tgname !~ '^((aaa|zzz)_cen|(!|PK_|RI_|Unique_)[cC]enotaph)')
    OR EXISTS (SELECT FROM cenotaph.member m JOIN cenotaph.attached a USING (id)
      JOIN pg_constraint ON confrelid = m.relation AND confupdtype IN ('c', 'n', 'd')
      JOIN pg_attribute ON attrelid = confrelid AND attnum = ANY (confkey)
      WHERE attname = ANY (a.columns) AND NOT attnotnull)
$$;

-- The tables that need the trigger which watches such changes, and lack it.
CREATE OR REPLACE VIEW cenotaph_private.unwatched AS
SELECT m.relation, a.sweep_script, relispartition
FROM cenotaph.member m JOIN cenotaph.attached a USING (id) JOIN pg_class c ON c.oid = m.relation
WHERE (SELECT cenotaph_private.sweep_runs_triggers()) AND NOT EXISTS (
  SELECT FROM pg_trigger WHERE tgrelid = m.relation AND tgname = 'zzz_cen_sweep' AND tgenabled = 'A');

-- For the rest of the transaction. A role named cenotaph would have that schema first on its path.
CREATE OR REPLACE FUNCTION cenotaph_private.use_teams_path() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('search_path', NULL, true);
  PERFORM pg_catalog.set_config('search_path', coalesce(pg_catalog.string_agg(pg_catalog.quote_ident(name), ', '), ''), true)
  FROM pg_catalog.unnest(pg_catalog.current_schemas(false)) name WHERE name OPERATOR(pg_catalog.<>) 'cenotaph';
END $$;

-- Starts a batch of a sweep. The team's own triggers get the settings that they expect.
CREATE OR REPLACE FUNCTION cenotaph_private.begin_sweep() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('cenotaph.sweeping', 'on', true), set_config('row_security', 'on', true),
    set_config('cenotaph.ruled', cenotaph_private.has_rules()::text, true),
    set_config('cenotaph.may_copy', cenotaph_private.sweep_runs_triggers()::text, true);
  PERFORM cenotaph_private.use_teams_path();
END $$;

-- Asked at the end of a batch, whose locks keep triggers and rules from being added to its tables.
CREATE OR REPLACE FUNCTION cenotaph_private.sweep_was_watched() RETURNS boolean STABLE LANGUAGE sql AS $$
  SELECT NOT EXISTS (TABLE cenotaph_private.unwatched)
    AND (current_setting('cenotaph.ruled')::boolean OR NOT cenotaph_private.has_rules())
    AND (current_setting('cenotaph.may_copy')::boolean OR NOT cenotaph_private.sweep_runs_triggers())
$$;

-- For a trigger that has outlived the table whose stamps it changes. That table may have been renamed, or restored.
CREATE OR REPLACE FUNCTION cenotaph_private.was_dropped(table_id integer, name text) RETURNS boolean STABLE LANGUAGE plpgsql AS $$
BEGIN
  IF to_regclass(name) IS NOT NULL THEN
    RETURN false;
  END IF;
  RETURN EXISTS (SELECT FROM cenotaph.attached WHERE id = table_id AND relation::text = relation::oid::text);
END $$;

-- A function names its tables as text, so each is made again when one is renamed. Apps' writes would fail otherwise.
CREATE OR REPLACE FUNCTION cenotaph_private.follow_names() RETURNS void LANGUAGE plpgsql
SET standard_conforming_strings = on AS $$
DECLARE
  item record;
BEGIN
  FOR item IN SELECT DISTINCT p.oid, named[1] AS was, format('/* table %s */ %s ', id, relation) AS now
      FROM pg_proc p, regexp_matches(prosrc, '(/\* table ([0-9]+) \*/ ((?:"[^"]*"|[^\s"])+) )', 'g') named,
        cenotaph.attached JOIN pg_class c ON c.oid = relation
      WHERE pronamespace = to_regnamespace('cenotaph_rules') AND id::text = named[2] AND relation::text <> named[3] LOOP
    EXECUTE replace(pg_get_functiondef(item.oid), item.was, item.now);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.watch(member cenotaph_private.unwatched) RETURNS void LANGUAGE plpgsql
SET client_min_messages = warning AS $$
BEGIN
  PERFORM cenotaph_private.change(format(CASE WHEN member.relispartition THEN 'ALTER TABLE %1$s ENABLE ALWAYS TRIGGER zzz_cen_sweep'
    ELSE 'DROP TRIGGER IF EXISTS zzz_cen_sweep ON %1$s;' || member.sweep_script END, member.relation));
END $$;

-- For a sweep: gives one table that trigger, and says whether any lacked it.
CREATE OR REPLACE FUNCTION cenotaph_private.watch_one() RETURNS boolean LANGUAGE plpgsql SET lock_timeout = '500ms' AS $$
BEGIN
  PERFORM cenotaph_private.watch(u) FROM (SELECT u FROM cenotaph_private.unwatched u ORDER BY relispartition LIMIT 1) first;
  RETURN FOUND;
END $$;

-- Follows the team's changes. The event trigger calls this, and so does the agent every second.
CREATE OR REPLACE FUNCTION cenotaph_private.mend() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
  member record;
  unwatched cenotaph_private.unwatched;
  changing text := current_setting('cenotaph.changing', true);
BEGIN
  PERFORM set_config('cenotaph.changing', 'on', true);
  PERFORM cenotaph_private.number_columns();
  -- Row-level security is not inherited, so each new partition needs its own.
  FOR member IN SELECT m.*, fenced FROM cenotaph.member m JOIN pg_class c ON c.oid = relation, LATERAL (
        SELECT EXISTS (SELECT FROM pg_policy
          WHERE polrelid = relation AND polname IN ('cenotaph_fence', 'cenotaph_seal'))) p (fenced)
      WHERE relation <> root AND relkind <> 'f' AND pg_has_role(relowner, 'USAGE')
        AND NOT (fenced AND relation IN (SELECT j.relation FROM cenotaph.judged j)) LOOP
    -- The agent cannot see the new table yet, so this is how a sweep knows to wait for its rows.
    EXECUTE format('LOCK ONLY %s IN ROW EXCLUSIVE MODE', member.root);
    PERFORM cenotaph_private.require_no_missed_move(member.relation, member.id);
    PERFORM cenotaph_private.take_in(member.relation, member.id);
    INSERT INTO cenotaph.judged VALUES (member.relation, member.id);
    PERFORM set_config('cenotaph.loading', (nullif(current_setting('cenotaph.loading', true), '')::oid[] || member.relation::oid)::text, false)
    WHERE cenotaph_private.is_restoring();
    IF member.fenced THEN
      -- Its policies may be those of an earlier attach.
      PERFORM cenotaph_private.secure(member.relation, member.id);
    ELSE
      PERFORM cenotaph_private.guard(member.relation, member.id);
    END IF;
  END LOOP;
  DELETE FROM cenotaph.judged WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation);
  PERFORM cenotaph_private.change(format('ALTER POLICY cenotaph_owner ON %s TO %s', relation, owner))
  FROM cenotaph_private.new_owner WHERE pg_has_role(owner, 'USAGE');
  PERFORM cenotaph_private.follow_names();
  -- This trigger costs each update and delete a little, so it is added only where it is needed. A migration would
  -- keep the locks until its end, so it gets only the tables that it has locked already, and sweeps see to the rest.
  FOR unwatched IN SELECT * FROM cenotaph_private.unwatched u WHERE u.relation IN (SELECT l.relation FROM pg_locks l
      WHERE pid = pg_backend_pid() AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock')) AND NOT relispartition LOOP
    PERFORM cenotaph_private.watch(unwatched);
  END LOOP;
  PERFORM set_config('cenotaph.changing', coalesce(changing, ''), true);
END $$;

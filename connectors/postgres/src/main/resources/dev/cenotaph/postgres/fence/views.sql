-- A view reads its tables with its owner's rights, so a superuser's view skips the fence. A statement that opens such
-- a view to apps makes it use its caller's rights, or fails if a caller would lose access by that.

CREATE OR REPLACE FUNCTION cenotaph_private.refuse_view(open regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'cenotaph: the view % would show erased rows, because its owner bypasses row-level security', open
    USING ERRCODE = 'insufficient_privilege',
      HINT = 'Give it an owner that row-level security binds, such as its tables'' owner, or set security_invoker on it.';
END $$;

-- The views that the running statement has opened, and that are to be bound. Only an event trigger can ask.
CREATE OR REPLACE FUNCTION cenotaph.opened_views(event text) RETURNS SETOF regclass LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  open oid[] := ARRAY(SELECT DISTINCT relation FROM cenotaph_private.open_view WHERE privilege = 'SELECT');
  opened regclass;
BEGIN
  IF event = 'ddl_command_start' THEN
    PERFORM set_config('cenotaph.open_views', open::text, true);
    RETURN;
  END IF;
  PERFORM FROM pg_event_trigger_ddl_commands();
  PERFORM cenotaph_private.guard_plans(ARRAY(TABLE cenotaph_private.hiding));
  FOR opened IN SELECT unnest(open) EXCEPT SELECT unnest(nullif(current_setting('cenotaph.open_views', true), '')::oid[]) LOOP
    IF opened NOT IN (TABLE cenotaph_private.bindable_view) THEN
      PERFORM cenotaph_private.refuse_view(opened);
    END IF;
    INSERT INTO cenotaph.bound_view VALUES (opened) ON CONFLICT DO NOTHING;
    RETURN NEXT opened;
  END LOOP;
END $$;

-- It runs as the statement's own role, since the agent's may not alter a superuser's view.
CREATE OR REPLACE FUNCTION cenotaph_private.follow_views() RETURNS event_trigger LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  opened regclass;
BEGIN
  -- The function is missing only while the fence is being replaced or taken out.
  IF to_regproc('cenotaph.changing') IS NULL THEN
    RETURN;
  ELSIF cenotaph.changing() THEN
    RETURN;
  END IF;
  PERFORM set_config('cenotaph.changing', 'on', true);
  FOR opened IN SELECT * FROM cenotaph.opened_views(TG_EVENT) LOOP
    EXECUTE format('ALTER VIEW %s SET (security_invoker)', opened);
    RAISE NOTICE 'cenotaph: the view % now has security_invoker, so that it hides erased rows', opened;
  END LOOP;
  PERFORM set_config('cenotaph.changing', '', true);
END $$;

-- An open view on which a process has a lock, if there is one. Until it has found one, it locks none of Cenotaph's tables.
CREATE OR REPLACE FUNCTION cenotaph_private.open_view_of(process integer) RETURNS oid LANGUAGE plpgsql
SET jit = off SET enable_seqscan = off AS $$
DECLARE
  suspect oid;
BEGIN
  FOR suspect IN SELECT v.oid FROM pg_statistic_ext s, LATERAL (
        SELECT DISTINCT objid FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = stxrelid
          AND classid = 'pg_rewrite'::regclass) d, LATERAL (
        SELECT v.* FROM pg_rewrite r JOIN pg_class v ON v.oid = ev_class WHERE r.oid = objid AND relkind = 'v'
          AND NOT cenotaph_private.has_invokers_rights(reloptions) OFFSET 0) v
      WHERE stxnamespace = 'cenotaph_private'::regnamespace AND (SELECT rolsuper OR rolbypassrls FROM pg_roles o WHERE o.oid = relowner) LOOP
    CONTINUE WHEN NOT (EXISTS (SELECT FROM pg_roles u WHERE NOT (rolsuper OR rolbypassrls) AND rolname !~ '^pg_'
      AND has_any_column_privilege(u.oid, suspect, 'SELECT')) OR EXISTS (
      SELECT FROM pg_depend JOIN pg_rewrite r ON r.oid = objid AND ev_class <> suspect
      WHERE refclassid = 'pg_class'::regclass AND refobjid = suspect AND classid = 'pg_rewrite'::regclass));
    CONTINUE WHEN NOT EXISTS (SELECT FROM pg_locks WHERE pid = process AND relation = suspect);
    IF EXISTS (SELECT FROM cenotaph_private.open_view WHERE relation = suspect AND privilege = 'SELECT') THEN
      RETURN suspect;
    END IF;
  END LOOP;
  RETURN NULL;
END $$;

-- Whether this transaction has a lock on a view of the team's, or on a relation that its snapshot lacks.
CREATE OR REPLACE FUNCTION cenotaph_private.may_have_read_view() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384 AND (
    SELECT relkind = 'v' AND relnamespace NOT IN ('cenotaph'::regnamespace, 'cenotaph_private'::regnamespace)
      AND relnamespace IS DISTINCT FROM to_regnamespace('cenotaph_rules') FROM pg_class WHERE oid = relation) IS NOT FALSE);
END $$;

-- A change to a role can open a view too, and fires no event trigger. No policy runs for a read through that view, but
-- the planner works out the constant expressions in a table's statistics, whoever reads it. So this runs for each plan,
-- and fails one that has come through such a view. The planner goes by the newest roles, which a transaction that keeps
-- its snapshot can read only through the link.
CREATE OR REPLACE FUNCTION cenotaph_private.refuse_open_views() RETURNS boolean IMMUTABLE LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  open oid;
BEGIN
  IF NOT cenotaph_private.caller_is_bound() THEN
    RETURN true;
  END IF;
  open := cenotaph_private.open_view_of(pg_backend_pid());
  IF open IS NULL AND current_setting('transaction_isolation') NOT LIKE 'read %committed' AND cenotaph_private.may_have_read_view() THEN
    open := CASE WHEN NOT cenotaph_private.attaching() THEN cenotaph_private.ask_anew('open view', to_jsonb(pg_backend_pid())) END;
  END IF;
  IF open IS NOT NULL THEN
    PERFORM cenotaph_private.refuse_view(open);
  END IF;
  RETURN true;
END $$;

-- Gives that expression to each table that a view reads with its owner's rights.
CREATE OR REPLACE FUNCTION cenotaph_private.guard_plans(tables oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM cenotaph_private.change(format('CREATE STATISTICS cenotaph_private.%I ON (cenotaph_private.refuse_open_views()) FROM %s',
    'views ' || gen_random_uuid(), c.oid::regclass))
  FROM pg_class c WHERE c.oid = ANY (tables) AND pg_has_role(relowner, 'USAGE')
    AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = c.oid AND stxnamespace = 'cenotaph_private'::regnamespace)
    AND EXISTS (SELECT FROM pg_depend JOIN pg_rewrite r ON r.oid = objid JOIN pg_class v ON v.oid = ev_class
      WHERE refclassid = 'pg_class'::regclass AND refobjid = c.oid AND classid = 'pg_rewrite'::regclass
        AND v.relkind = 'v' AND v.relpersistence <> 't' AND NOT cenotaph_private.has_invokers_rights(v.reloptions));
END $$;

-- A view reads its tables with its owner's rights, so a superuser's view skips the fence. A statement that opens such
-- a view to apps makes it use its caller's rights, or fails if a caller would lose access by that.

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
  FOR opened IN SELECT unnest(open) EXCEPT SELECT unnest(nullif(current_setting('cenotaph.open_views', true), '')::oid[]) LOOP
    IF opened NOT IN (TABLE cenotaph_private.bindable_view) THEN
      RAISE 'cenotaph: the view % would show erased rows, because its owner bypasses row-level security', opened
        USING ERRCODE = 'insufficient_privilege',
          HINT = 'Give it an owner that row-level security binds, such as its tables'' owner, or set security_invoker on it.';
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

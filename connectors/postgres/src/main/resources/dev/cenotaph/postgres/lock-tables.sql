-- An attach changes Cenotaph's own tables and views, which an app's statement uses after it has locked its
-- own, and through a second connection that hides a deadlock from the server. So the apps' tables are
-- locked first. Apps take those in any order, so a lock that does not come soon lets go of the others,
-- before the server would end an app's transaction for it, and is the first in the next try.
DO $$
DECLARE
  tables regclass[] := ARRAY(SELECT relation FROM cenotaph.attached JOIN pg_class c ON c.oid = relation);
  next regclass;
  patience text;
BEGIN
  FOREACH patience IN ARRAY '{50ms, 100ms, 200ms, 400ms, 400ms, 800ms, 800ms, 2s}'::text[] LOOP
    BEGIN
      FOREACH next IN ARRAY tables LOOP
        EXECUTE format('LOCK %s', next);
        PERFORM set_config('lock_timeout', patience, true);
      END LOOP;
      PERFORM set_config('lock_timeout', '2s', true);
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      IF next = tables[1] OR patience = '2s' THEN
        RAISE;
      END IF;
      tables := next || array_remove(tables, next);
    END;
  END LOOP;
END $$;


-- Drops an older release's views and functions. One that an event trigger, a table or an object of the
-- team's depends on stays, and is replaced in place.
DO $$
DECLARE
  schemas oid[] := ARRAY(SELECT oid FROM pg_namespace WHERE nspname IN ('cenotaph', 'cenotaph_private', 'cenotaph_link'));
  statement text;
  dropped boolean := true;
BEGIN
  WHILE dropped LOOP
    dropped := false;
    FOR statement IN
        SELECT format('DROP %s %s', kind, name) FROM (
          SELECT 'pg_proc'::regclass, oid, 'FUNCTION', oid::regprocedure::text FROM pg_proc
          WHERE pronamespace = ANY (schemas) AND proname <> 'now_ms'
          UNION ALL
          SELECT 'pg_class'::regclass, oid, 'VIEW', oid::regclass::text FROM pg_class
          WHERE relnamespace = ANY (schemas) AND relkind = 'v' AND relname <> 'fence') old (class, oid, kind, name)
        WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (class, old.oid) AND deptype = 'e')
        ORDER BY kind, oid DESC LOOP
      BEGIN
        EXECUTE statement;
        dropped := true;
      EXCEPTION WHEN dependent_objects_still_exist THEN
        -- The next round may have freed it.
      END;
    END LOOP;
  END LOOP;
END $$;

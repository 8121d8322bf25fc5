UPDATE cenotaph.state SET owner = owner + 1;
DROP SEQUENCE IF EXISTS cenotaph.stalled_by;
-- The old triggers and event triggers whose functions this transaction has not defined again go with them.
DO $$
DECLARE
  old regprocedure;
BEGIN
  FOR old IN SELECT oid FROM pg_proc WHERE pronamespace = 'cenotaph_private'::regnamespace AND age(xmin) > 0
      AND prorettype IN ('trigger'::regtype, 'event_trigger'::regtype) LOOP
    EXECUTE format('DROP FUNCTION %s CASCADE', old);
  END LOOP;
END $$;

DO $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
      SELECT format('DROP FUNCTION %s CASCADE', oid::regprocedure) FROM pg_proc
      WHERE pronamespace = to_regnamespace('cenotaph_rules') AND proname LIKE 'upgrade\_%'
      UNION ALL
      SELECT format('DROP TABLE %s', oid::regclass) FROM pg_class
      WHERE relnamespace = 'cenotaph'::regnamespace AND relname LIKE 'upgrade\_%' AND relkind = 'r' LOOP
    EXECUTE statement;
  END LOOP;
END $$;

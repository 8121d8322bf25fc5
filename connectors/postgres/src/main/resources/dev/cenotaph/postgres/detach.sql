DROP EVENT TRIGGER IF EXISTS cenotaph;
SELECT cenotaph.unguard(polrelid) FROM pg_policy
WHERE polname IN ('cenotaph_fence', 'cenotaph_anyone', 'cenotaph_owner') GROUP BY polrelid;
DO $$
DECLARE
  item record;
BEGIN
  FOR item IN SELECT relation FROM cenotaph.attached JOIN pg_class ON oid = relation LOOP
    PERFORM cenotaph.unguard(item.relation);
    EXECUTE format('ALTER TABLE %s DROP COLUMN IF EXISTS cenotaph_generation', item.relation);
  END LOOP;
  FOR item IN SELECT rolname FROM pg_roles, pg_database d
      WHERE datname = current_database() AND rolname = 'cenotaph_' || d.oid LOOP
    EXECUTE format('DROP OWNED BY %1$I; DROP ROLE %1$I', item.rolname);
  END LOOP;
END $$;
DROP SCHEMA cenotaph, cenotaph_link CASCADE;

SET LOCAL cenotaph.changing = on;
SELECT cenotaph_private.unguard_all();
DO $$
DECLARE
  item record;
BEGIN
  FOR item IN SELECT relation, attname FROM cenotaph.attached JOIN pg_attribute ON attrelid = relation
      WHERE attname ~ '^cenotaph_(generation(_.*)?|since|row|loose(_[0-9]+)?)$' LOOP
    EXECUTE format('ALTER TABLE %s DROP COLUMN %I', item.relation, item.attname);
  END LOOP;
  FOR item IN SELECT relation FROM cenotaph.bound_view JOIN pg_class ON oid = relation LOOP
    EXECUTE format('ALTER VIEW %s RESET (security_invoker)', item.relation);
  END LOOP;
  FOR item IN SELECT rolname FROM pg_roles, pg_database d
      WHERE datname = current_database() AND rolname = 'cenotaph_' || d.oid LOOP
    EXECUTE format('REVOKE ALL ON DATABASE %I FROM %2$I; DROP ROLE %2$I', current_database(), item.rolname);
  END LOOP;
END $$;
-- The event triggers go with their function.
DROP SCHEMA cenotaph_private, cenotaph, cenotaph_link CASCADE;

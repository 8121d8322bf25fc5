SELECT cenotaph_private.unguard_all();
DO $$
DECLARE
  tables oid[] := ARRAY(SELECT relation FROM cenotaph.attached UNION SELECT relation FROM cenotaph.preparing);
  item record;
BEGIN
  FOR item IN SELECT conrelid::regclass AS relation, conname FROM pg_constraint
      WHERE conrelid = ANY (tables) AND contype = 'c' AND conname ~ '^cenotaph_owner_' LOOP
    EXECUTE format('ALTER TABLE %s DROP CONSTRAINT %I', item.relation, item.conname);
  END LOOP;
  FOR item IN SELECT indexrelid::regclass AS index FROM pg_index JOIN pg_class c ON c.oid = indexrelid
      WHERE indrelid = ANY (tables) AND relname ~ '^cenotaph_[0-9]+_[0-9a-f]{8}' LOOP
    EXECUTE format('DROP INDEX %s', item.index);
  END LOOP;
  FOR item IN SELECT attrelid::regclass AS relation, attname FROM pg_attribute
      WHERE attrelid = ANY (tables) AND attname ~ '^cenotaph_(generation(_.*)?|owner(_[0-9]+)?|anonymized)$' LOOP
    EXECUTE format('ALTER TABLE %s DROP COLUMN %I', item.relation, item.attname);
  END LOOP;
  FOR item IN SELECT relation FROM (TABLE cenotaph.bound_view UNION TABLE cenotaph.closed_view) v JOIN pg_class ON oid = relation LOOP
    EXECUTE format('ALTER VIEW %s RESET (security_invoker)', item.relation);
  END LOOP;
  FOR item IN SELECT rolname FROM pg_roles, pg_database d
      WHERE datname = current_database() AND rolname = 'cenotaph_' || d.oid LOOP
    EXECUTE format('REVOKE ALL ON DATABASE %I FROM %I', current_database(), item.rolname);
    BEGIN
      EXECUTE format('DROP ROLE %I', item.rolname);
    EXCEPTION WHEN insufficient_privilege THEN
      -- From version 16, CREATEROLE reaches no role that an upgrade has brought over.
    END;
  END LOOP;
END $$;
-- The event triggers go with their function.
DROP SCHEMA cenotaph_private, cenotaph, cenotaph_link CASCADE;

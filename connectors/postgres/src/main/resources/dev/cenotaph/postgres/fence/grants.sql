-- The rights that the fence's policies and triggers need of every role. The agent gives back any that is missing, as
-- after pg_restore --no-acl.
DO $$
BEGIN
  IF NOT has_schema_privilege('public', 'cenotaph', 'USAGE') OR EXISTS (
      SELECT FROM unnest('{cenotaph.lease, cenotaph.clock, cenotaph.installed_by, cenotaph_private.fence}'::regclass[]) relation
      WHERE NOT has_table_privilege('public', relation, 'SELECT')) THEN
    GRANT USAGE ON SCHEMA cenotaph TO PUBLIC;
    GRANT SELECT ON cenotaph.lease, cenotaph.clock, cenotaph.installed_by TO PUBLIC;
    -- Policies use these with the rights of whoever queries, who has no USAGE with which to name them.
    GRANT SELECT ON cenotaph_private.fence TO PUBLIC;
    GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA cenotaph, cenotaph_private, cenotaph_rules TO PUBLIC;
  END IF;
END $$;

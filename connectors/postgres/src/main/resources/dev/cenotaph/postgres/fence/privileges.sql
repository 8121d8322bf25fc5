-- A database's default privileges apply to these objects too, and could give or take anything.
DO $$
DECLARE
  grantee text;
BEGIN
  FOR grantee IN SELECT 'PUBLIC' UNION SELECT a.grantee::regrole::text
      FROM pg_default_acl, aclexplode(defaclacl) a WHERE a.grantee NOT IN (0, defaclrole)
        AND defaclrole = (SELECT oid FROM pg_roles WHERE rolname = current_user) LOOP
    EXECUTE format('REVOKE ALL ON SCHEMA %2$s FROM %1$s;
      REVOKE ALL ON ALL TABLES IN SCHEMA %2$s FROM %1$s;
      REVOKE ALL ON ALL SEQUENCES IN SCHEMA cenotaph FROM %1$s',
      grantee, 'cenotaph, cenotaph_link, cenotaph_private, cenotaph_rules');
  END LOOP;
END $$;
GRANT USAGE ON SCHEMA cenotaph TO PUBLIC;
GRANT SELECT ON cenotaph.lease, cenotaph.clock, cenotaph.installed_by TO PUBLIC;
-- Policies use these with the rights of whoever queries, who has no USAGE with which to name them.
GRANT SELECT ON cenotaph_private.fence TO PUBLIC;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA cenotaph, cenotaph_private, cenotaph_rules TO PUBLIC;

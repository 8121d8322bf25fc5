-- A database's default privileges apply to these objects too, and could give or take anything.
DO $$
DECLARE
  grantee text;
BEGIN
  FOR grantee IN SELECT 'PUBLIC' UNION SELECT a.grantee::regrole::text
      FROM pg_default_acl, aclexplode(defaclacl) a WHERE a.grantee NOT IN (0, defaclrole)
        AND defaclrole = (SELECT oid FROM pg_roles WHERE rolname = current_user) LOOP
    EXECUTE format('REVOKE ALL ON SCHEMA cenotaph, cenotaph_link FROM %1$s;
      REVOKE ALL ON ALL TABLES IN SCHEMA cenotaph, cenotaph_link FROM %1$s;
      REVOKE ALL ON ALL SEQUENCES IN SCHEMA cenotaph FROM %1$s', grantee);
  END LOOP;
END $$;
GRANT USAGE ON SCHEMA cenotaph TO PUBLIC;
GRANT SELECT ON cenotaph.fence, cenotaph.lease, cenotaph.installed_by TO PUBLIC;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA cenotaph TO PUBLIC;
REVOKE ALL ON FUNCTION cenotaph.newest FROM PUBLIC;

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
